//! Calls that move bytes between descriptors with no buffer of the caller's.

use linux_raw_sys::general::{
    O_APPEND, RLIMIT_FSIZE, S_IFREG, SPLICE_F_GIFT, SPLICE_F_MORE, SPLICE_F_MOVE, SPLICE_F_NONBLOCK,
};

use crate::file::splice::{Side, duplicate, pump};
use crate::file::{Pipe, Transfer};
use crate::filesystem::disk::transfers;
use crate::filesystem::{self, Dentry, Volume};
use crate::prelude::*;
use crate::socket::Socket;
use crate::user::IoVec;
use crate::{memory, signal};

syscalls![sendfile, splice, tee, vmsplice(_, IoVecs, _, _), copy_file_range];

/// The two files of a call, where the caller keeps their offsets, and how much is to be moved.
struct Sides {
    source: Side,
    sink: Side,
    offsets: [UserPtr<u64>; 2],
    bytes: usize,
    done: usize,
}

impl Sides {
    fn new(
        kernel: &mut Kernel,
        from: (Fd, UserPtr<u64>),
        to: (Fd, UserPtr<u64>),
        bytes: usize,
    ) -> Result<Self> {
        let (source, sink) = (kernel.file(from.0)?, kernel.file(to.0)?);
        if !kernel.files[source].is_readable() || !kernel.files[sink].is_writable() {
            return Err(Errno::EBADF.into());
        }
        Ok(Self {
            source: side(kernel, source, from.1)?,
            sink: side(kernel, sink, to.1)?,
            offsets: [from.1, to.1],
            bytes,
            done: 0,
        })
    }

    /// For `splice` and `tee`, where the flag is about the pipes, and a Unix stream that feeds one.
    fn with_flags(mut self, kernel: &Kernel, is_nonblocking: bool) -> Result<Self> {
        let is_pipe = [&self.source, &self.sink].map(|side| kernel.files[side.file].is_pipe());
        let pipes = self.source.pipe(&kernel.files).zip(self.sink.pipe(&kernel.files));
        if is_pipe == [false; 2] || pipes.is_some_and(|(from, to)| Rc::ptr_eq(&from, &to)) {
            return Err(Errno::EINVAL.into());
        }
        let is_nonblocking = is_nonblocking
            || is_pipe == [true; 2] && (self.source.is_nonblocking || self.sink.is_nonblocking);
        let socket = kernel.files[self.source.file].object_as::<Socket>();
        if socket.is_some_and(|socket| socket.is_unix_stream()) {
            self.source.is_nonblocking |= is_nonblocking || self.sink.is_nonblocking;
        }
        self.source.is_nonblocking |= is_nonblocking && is_pipe[0];
        self.sink.is_nonblocking |= is_nonblocking && is_pipe[1];
        Ok(self)
    }

    fn appends(&self, kernel: &Kernel) -> bool {
        kernel.files[self.sink.file].flags & O_APPEND != 0
            && !kernel.files[self.sink.file].is_pipe()
    }
}

/// Moves bytes between the sides that `enter` gives.
fn move_between(
    kernel: &mut Kernel,
    enter: impl FnOnce(&mut Kernel) -> Result<Sides>,
) -> SyscallResult {
    let enter = |kernel: &mut Kernel| match enter(kernel)? {
        sides if sides.appends(kernel) || isize::try_from(sides.bytes).is_err() => {
            Err(Errno::EINVAL.into())
        }
        mut sides => {
            sides.source.detach_position(kernel)?;
            sides.sink.detach_position(kernel)?;
            Ok(sides)
        }
    };
    kernel.with_state(enter, |kernel, Sides { source, sink, offsets, bytes, done }| {
        if let Some(socket) = kernel.files[source.file].object_as::<Socket>() {
            source.ready_bytes = socket.bytes_to_splice(kernel)?;
        }
        let (file, offset) = (source.file, source.offset);
        let ends = (Some(transfers::Source { file, offset, bytes: *bytes }), Some(sink.file));
        let outcome = transfers::with_delays(kernel, ends, |kernel| {
            pump(kernel, source, sink, Buffer::MAX_BYTES.min(*bytes), done)
        });
        // Bytes that have been moved don't count while their sync lasts, or if it fails.
        let is_over = match outcome {
            Ok(_) => true,
            Err(Error::Block(_)) => *done == 0 && signal::is_interrupted(kernel),
            Err(_) => *done == 0,
        };
        if is_over {
            for (pointer, side) in offsets.iter().rev().zip([sink, source]) {
                if pointer.is_null() && *done > 0 {
                    side.store_position(kernel)?;
                }
                kernel.user.write_optional(*pointer, &side.offset.unwrap_or(0))?;
            }
        }
        outcome
    })
}

fn side(kernel: &Kernel, file: FileId, offset: UserPtr<u64>) -> Result<Side> {
    let side = Side {
        file,
        offset: kernel.user.read_optional(offset)?,
        is_nonblocking: kernel.files[file].is_nonblocking(),
        ready_bytes: 0,
    };
    match side.offset {
        Some(_) if !side.is_seekable(&kernel.files) => Err(Errno::EINVAL.into()),
        Some(offset) if i64::try_from(offset).is_err() => Err(Errno::EINVAL.into()),
        _ => Ok(side),
    }
}

fn is_nonblocking(flags: u32) -> Result<bool, Errno> {
    super::allow_only(flags, SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT)?;
    Ok(flags & SPLICE_F_NONBLOCK != 0)
}

fn sendfile(
    kernel: &mut Kernel,
    to: Fd,
    from: Fd,
    offset: UserPtr<u64>,
    bytes: usize,
) -> SyscallResult {
    move_between(kernel, |kernel| {
        let source = kernel.usable_file(from)?;
        let source = &kernel.files[source];
        if source.is_readable() && !source.object.is_seekable() && !offset.is_null() {
            return Err(Errno::ESPIPE.into());
        }
        let sides = Sides::new(kernel, (from, offset), (to, UserPtr::NULL), bytes)?;
        let feeds_a_pipe =
            kernel.files[sides.sink.file].is_pipe() && !kernel.files[sides.source.file].is_pipe();
        if !sides.source.is_seekable(&kernel.files) && !feeds_a_pipe {
            return Err(Errno::EINVAL.into());
        }
        Ok(sides)
    })
}

fn splice(
    kernel: &mut Kernel,
    from: Fd,
    from_offset: UserPtr<u64>,
    to: Fd,
    to_offset: UserPtr<u64>,
    bytes: usize,
    flags: u32,
) -> SyscallResult {
    if bytes == 0 {
        return Ok(0);
    }
    move_between(kernel, |kernel| {
        let is_nonblocking = is_nonblocking(flags)?;
        let files = [kernel.usable_file(from)?, kernel.usable_file(to)?];
        let mut places = files.into_iter().zip([from_offset, to_offset]);
        if places.any(|(file, offset)| kernel.files[file].is_pipe() && !offset.is_null()) {
            return Err(Errno::ESPIPE.into());
        }
        Sides::new(kernel, (from, from_offset), (to, to_offset), bytes)?
            .with_flags(kernel, is_nonblocking)
    })
}

fn tee(kernel: &mut Kernel, from: Fd, to: Fd, bytes: usize, flags: u32) -> SyscallResult {
    let is_nonblocking = is_nonblocking(flags)?;
    if bytes == 0 {
        return Ok(0);
    }
    let enter = |kernel: &mut Kernel| {
        Sides::new(kernel, (from, UserPtr::NULL), (to, UserPtr::NULL), bytes)?
            .with_flags(kernel, is_nonblocking)
    };
    kernel.with_state(enter, |kernel, Sides { source, sink, .. }| {
        match (source.pipe(&kernel.files), kernel.files[sink.file].is_pipe()) {
            (Some(_), true) => Ok(duplicate(kernel, source, sink, bytes, false)? as u64),
            _ => Err(Errno::EINVAL.into()),
        }
    })
}

fn vmsplice(
    kernel: &mut Kernel,
    fd: Fd,
    ranges: UserPtr<IoVec>,
    count: usize,
    flags: u32,
) -> SyscallResult {
    let is_nonblocking = is_nonblocking(flags)?;
    let file = kernel.usable_file(fd)?;
    let (object, pipe) =
        (kernel.files[file].object.clone(), kernel.files[file].object_as::<Pipe>());
    let enter = |kernel: &mut Kernel| {
        let buffer = Buffer::gather(&kernel.user, ranges, count)?.in_user_space()?;
        Ok(Transfer { buffer, offset: None, is_nonblocking })
    };
    kernel.with_state(enter, |kernel, transfer| {
        if !kernel.files[file].is_pipe() {
            return if transfer.buffer.remaining() == 0 { Ok(0) } else { Err(Errno::EBADF.into()) };
        }
        if !kernel.files[file].is_writable() {
            return object.read(kernel, file, transfer);
        }
        let Some(pipe) = &pipe else { return object.write(kernel, file, transfer) };
        pipe.borrow_pages(kernel, transfer, memory::lend)
    })
}

fn copy_file_range(
    kernel: &mut Kernel,
    from: Fd,
    from_offset: UserPtr<u64>,
    to: Fd,
    to_offset: UserPtr<u64>,
    bytes: usize,
    flags: u32,
) -> SyscallResult {
    move_between(kernel, |kernel| {
        let files = [kernel.usable_file(from)?, kernel.usable_file(to)?];
        let [source, sink] = files.map(|file| filesystem::dentry_of(kernel, file));
        let is_regular = |it: &Dentry| it.kind() == S_IFREG && it.volume != Volume::Foreign;
        if flags == 0 && (source.is_dir() || sink.is_dir()) {
            return Err(Errno::EISDIR.into());
        } else if flags != 0 || !is_regular(&source) || !is_regular(&sink) {
            return Err(Errno::EINVAL.into());
        }
        let sides = Sides::new(kernel, (from, from_offset), (to, to_offset), bytes)?;
        if sides.appends(kernel) {
            return Err(Errno::EBADF.into());
        }
        if source.volume != sink.volume {
            return Err(Errno::EXDEV.into());
        }
        let (read_at, write_at) = (sides.source.position(kernel)?, sides.sink.position(kernel)?);
        let bytes = source.size().saturating_sub(read_at).min(bytes as u64);
        // Only a copy that starts at the limit raises `SIGXFSZ`.
        let room = kernel.process().limits.current(RLIMIT_FSIZE).saturating_sub(write_at);
        let bytes = if room > 0 { bytes.min(room) } else { bytes };
        if source.is_same_file(&sink) && read_at.abs_diff(write_at) < bytes {
            return Err(Errno::EINVAL.into());
        }
        Ok(Sides { bytes: bytes as usize, ..sides })
    })
}
