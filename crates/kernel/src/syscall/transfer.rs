//! `read`, `write` and their many variants, and `lseek`.

use linux_raw_sys::general::{
    O_APPEND, O_DIRECT, O_DSYNC, O_SYNC, RWF_APPEND, RWF_DSYNC, RWF_HIPRI, RWF_NOWAIT, RWF_SYNC,
    SEEK_MAX,
};

use super::texts;
use crate::file::{EventFd, Facility, Transfer};
use crate::filesystem::disk::{delays, transfers};
use crate::ipc::mqueue::Queue;
use crate::prelude::*;
use crate::user::IoVec;

syscalls![
    read(_, Data, _),
    write(_, Data, _),
    pread64(_, Data, _, _),
    pwrite64(_, Data, _, _),
    readv(_, IoVecs, _),
    writev(_, IoVecs, _),
    preadv(_, IoVecs, _, _),
    pwritev(_, IoVecs, _, _),
    preadv2(_, IoVecs, _, _, _, _),
    pwritev2(_, IoVecs, _, _, _, _),
    lseek(_, _, Whence)
];

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Read,
    Write,
}

use Direction::{Read, Write};

/// The open file, if it allows such a transfer.
#[inline]
fn file_for(
    kernel: &mut Kernel,
    direction: Direction,
    fd: Fd,
    offset: Option<i64>,
) -> Result<FileId, Errno> {
    if offset.is_some_and(i64::is_negative) {
        return Err(Errno::EINVAL);
    }
    let file = kernel.usable_file(fd)?;
    let open = &kernel.files[file];
    match direction {
        _ if offset.is_some() && !open.object.is_seekable() => Err(Errno::ESPIPE),
        Read if open.is_readable() => Ok(file),
        Write if open.is_writable() => Ok(file),
        _ => Err(Errno::EBADF),
    }
}

#[inline]
fn begin(
    kernel: &Kernel,
    file: FileId,
    buffer: Buffer,
    offset: Option<i64>,
    flags: u32,
) -> Transfer {
    let is_nonblocking = flags & RWF_NOWAIT != 0 || kernel.files[file].is_nonblocking();
    Transfer { buffer, offset: offset.map(|offset| offset as u64), is_nonblocking }
}

#[inline]
fn attempt(
    kernel: &mut Kernel,
    direction: Direction,
    (fd, file): (Fd, FileId),
    transfer: &mut Transfer,
    flags: u32,
) -> SyscallResult {
    let open = &mut kernel.files[file];
    let (object, usual_flags) = (open.object.clone(), open.flags);
    open.flags |= file_flags(flags)?;
    let ends = match direction {
        _ if transfer.buffer.done() + transfer.buffer.remaining() == 0 => (None, None),
        Read => {
            let (offset, bytes) = (transfer.offset, transfer.buffer.remaining());
            (Some(transfers::Source { file, offset, bytes }), None)
        }
        Write => (None, Some(file)),
    };
    if ends.1.is_some() {
        let history = &mut kernel.process().history;
        history.has_printed |= fd == Fd(1);
        if fd == Fd(2) && !history.has_printed {
            transfer.buffer.rest().overhear(
                kernel,
                transfer.buffer.remaining(),
                |kernel, bytes| {
                    kernel.process().history.note_stderr(bytes);
                },
            );
        } else {
            history.deeds.has_written = true;
        }
    }
    let outcome = transfers::with_delays(kernel, ends, |kernel| match direction {
        Read => object.read(kernel, file, transfer),
        Write if texts::may_matter(kernel, (fd, file)) => {
            texts::follow_write(kernel, (fd, file), transfer, |kernel, transfer| {
                object.write(kernel, file, transfer)
            })
        }
        Write => object.write(kernel, file, transfer),
    });
    kernel.files[file].flags = usual_flags;
    outcome
}

/// Most of a call's own flags stand for flags of the file, for the length of that call.
#[inline]
pub(super) fn file_flags(flags: u32) -> Result<u32, Errno> {
    if flags & !(RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_NOWAIT | RWF_APPEND) != 0 {
        return Err(Errno::EOPNOTSUPP);
    }
    let pairs = [(RWF_DSYNC, O_DSYNC), (RWF_SYNC, O_SYNC), (RWF_APPEND, O_APPEND)];
    Ok(pairs.into_iter().filter(|(flag, _)| flags & flag != 0).fold(0, |all, (_, flag)| all | flag))
}

/// Fails if the program asks not to wait for a file that can't promise that.
pub(super) fn check_no_wait(
    kernel: &mut Kernel,
    direction: Direction,
    fd: Fd,
    flags: u32,
) -> Result<(), Errno> {
    if flags & RWF_NOWAIT == 0 {
        return Ok(());
    }
    let Ok(file) = file_for(kernel, direction, fd, None) else { return Ok(()) };
    let open = &kernel.files[file];
    let is_cached =
        open.flags & O_DIRECT == 0 && open.dentry.as_ref().is_some_and(|it| it.regular().is_some());
    match direction {
        // It has no `write` at all, which Linux finds first.
        Write if open.is::<Queue>() => Ok(()),
        Write if is_cached || open.is::<EventFd>() => Err(Errno::EOPNOTSUPP),
        Read if is_cached && open.dentry.iter().any(|it| delays::may_hold_up_read(kernel, it)) => {
            Err(Errno::EAGAIN)
        }
        _ if open.object.has(Facility::NoWait) => Ok(()),
        _ => Err(Errno::EOPNOTSUPP),
    }
}

#[inline]
pub(super) fn single(
    kernel: &mut Kernel,
    direction: Direction,
    fd: Fd,
    start: UserPtr<u8>,
    bytes: usize,
    offset: Option<i64>,
    flags: u32,
) -> SyscallResult {
    let file = file_for(kernel, direction, fd, offset).inspect_err(|_| {
        texts::on_refusal(kernel, direction, fd, |_| Some(Buffer::new(start, bytes)));
    })?;
    if isize::try_from(bytes).is_err() {
        return Err(Errno::EFAULT.into());
    }
    kernel.with_state(
        |kernel| Ok(begin(kernel, file, Buffer::new(start, bytes).in_user_space()?, offset, flags)),
        |kernel, transfer| attempt(kernel, direction, (fd, file), transfer, flags),
    )
}

pub(super) fn vectored(
    kernel: &mut Kernel,
    direction: Direction,
    fd: Fd,
    ranges: UserPtr<IoVec>,
    count: usize,
    offset: Option<i64>,
    flags: u32,
) -> SyscallResult {
    let file = file_for(kernel, direction, fd, offset).inspect_err(|_| {
        texts::on_refusal(kernel, direction, fd, |user| Buffer::gather(user, ranges, count).ok());
    })?;
    kernel.with_state(
        |kernel| {
            let buffer = Buffer::gather(&kernel.user, ranges, count)?.in_user_space()?;
            Ok(begin(kernel, file, buffer, offset, flags))
        },
        |kernel, transfer| match transfer.buffer.done() + transfer.buffer.remaining() {
            0 => Ok(0),
            _ => attempt(kernel, direction, (fd, file), transfer, flags),
        },
    )
}

fn read(kernel: &mut Kernel, fd: Fd, into: UserPtr<u8>, bytes: usize) -> SyscallResult {
    single(kernel, Read, fd, into, bytes, None, 0)
}

fn write(kernel: &mut Kernel, fd: Fd, from: UserPtr<u8>, bytes: usize) -> SyscallResult {
    single(kernel, Write, fd, from, bytes, None, 0)
}

fn pread64(
    kernel: &mut Kernel,
    fd: Fd,
    into: UserPtr<u8>,
    bytes: usize,
    offset: i64,
) -> SyscallResult {
    single(kernel, Read, fd, into, bytes, Some(offset), 0)
}

fn pwrite64(
    kernel: &mut Kernel,
    fd: Fd,
    from: UserPtr<u8>,
    bytes: usize,
    offset: i64,
) -> SyscallResult {
    single(kernel, Write, fd, from, bytes, Some(offset), 0)
}

fn readv(kernel: &mut Kernel, fd: Fd, into: UserPtr<IoVec>, count: usize) -> SyscallResult {
    vectored(kernel, Read, fd, into, count, None, 0)
}

fn writev(kernel: &mut Kernel, fd: Fd, from: UserPtr<IoVec>, count: usize) -> SyscallResult {
    vectored(kernel, Write, fd, from, count, None, 0)
}

fn preadv(
    kernel: &mut Kernel,
    fd: Fd,
    into: UserPtr<IoVec>,
    count: usize,
    offset: i64,
) -> SyscallResult {
    vectored(kernel, Read, fd, into, count, Some(offset), 0)
}

fn pwritev(
    kernel: &mut Kernel,
    fd: Fd,
    from: UserPtr<IoVec>,
    count: usize,
    offset: i64,
) -> SyscallResult {
    vectored(kernel, Write, fd, from, count, Some(offset), 0)
}

// In these two an offset of -1 means the file's position, and its high half is for 32-bit callers.

fn preadv2(
    kernel: &mut Kernel,
    fd: Fd,
    into: UserPtr<IoVec>,
    count: usize,
    offset: i64,
    _high: i64,
    flags: u32,
) -> SyscallResult {
    check_no_wait(kernel, Read, fd, flags)?;
    vectored(kernel, Read, fd, into, count, (offset != -1).then_some(offset), flags)
}

fn pwritev2(
    kernel: &mut Kernel,
    fd: Fd,
    from: UserPtr<IoVec>,
    count: usize,
    offset: i64,
    _high: i64,
    flags: u32,
) -> SyscallResult {
    check_no_wait(kernel, Write, fd, flags)?;
    vectored(kernel, Write, fd, from, count, (offset != -1).then_some(offset), flags)
}

fn lseek(kernel: &mut Kernel, fd: Fd, offset: i64, whence: i32) -> SyscallResult {
    let file = kernel.usable_file(fd)?;
    if whence as u32 > SEEK_MAX {
        return Err(Errno::EINVAL.into());
    }
    crate::filesystem::sharing::on_seek(kernel, file, whence as u32);
    kernel.files[file].object.clone().seek(kernel, file, offset, whence as u32)
}
