//! Reads and writes. Each is tried without blocking, whatever the file's own flags say, and polls
//! its file if that gives `EAGAIN`. So a write to a pipe or a socket may be short.

use linux_raw_sys::general::{CAP_SYS_ADMIN, O_DIRECT, RWF_HIPRI, RWF_NOWAIT};
use syscalls::Sysno;
use tidelock_protocol::io_uring::Opcode;

use super::abi::{Setup, Sqe, SqeFlags, require};
use super::calls::{self, FILE_ARGUMENT};
use super::request::{Action, Completion, FILE, Request};
use super::ring::Ring;
use crate::prelude::*;
use crate::socket::Socket;
use crate::syscall::allow_only;
use crate::syscall::transfer::{self, Direction};
use crate::user::IoVec;

/// The descriptor by which `splice` and `tee` find their source.
const SOURCE: Fd = Fd(FILE.0 + 1);
const SPLICE_F_FD_IN_FIXED: u32 = 1 << 31;
const SPLICE_F_ALL: u32 = 0xf;

pub fn single(kernel: &mut Kernel, sqe: &Sqe, direction: Direction) -> Result<Action> {
    check_priority(kernel, sqe.ioprio)?;
    let range = IoVec { base: sqe.addr, length: sqe.len.into() };
    Ok(Box::new(move |kernel, ring, request| move_range(kernel, ring, request, direction, range)))
}

pub fn fixed(kernel: &mut Kernel, sqe: &Sqe, direction: Direction) -> Result<Action> {
    let mut action = single(kernel, sqe, direction)?;
    Ok(Box::new(move |kernel, ring, request| {
        if !request.has_waited {
            ring.fixed_buffers.begin_use(kernel, request)?;
        }
        match action(kernel, ring, request) {
            // Its pages have been protected since, which Linux would not notice.
            Err(Error::Errno(Errno::EFAULT)) => {
                Err(Error::unsupported("io_uring_enter:remapped_buffer", Errno::EFAULT))
            }
            outcome => outcome,
        }
    }))
}

pub fn vectored(kernel: &mut Kernel, sqe: &Sqe, direction: Direction) -> Result<Action> {
    let (ranges, count) = (UserPtr::<IoVec>::new(sqe.addr), sqe.len as usize);
    if sqe.has(SqeFlags::BUFFER_SELECT) {
        require(count == 1)?;
        let len = kernel.user.read(ranges)?.length.min(u32::MAX.into()) as u32;
        return single(kernel, &Sqe { len, ..*sqe }, direction);
    }
    check_priority(kernel, sqe.ioprio)?;
    let length = Buffer::gather(&kernel.user, ranges, count)?.remaining() as u64;
    let ranges = UserPtr::new(calls::bytes(kernel, sqe.addr, count * size_of::<IoVec>())?);
    Ok(Box::new(move |kernel, ring, request| {
        let moved = attempt(kernel, ring, request, direction, |kernel, offset, flags| {
            transfer::vectored(kernel, direction, FILE, ranges, count, offset, flags)
        })?;
        Ok(Completion::of(moved).failed_if(moved < length))
    }))
}

pub fn read_multishot(_: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    require(sqe.has(SqeFlags::BUFFER_SELECT))?;
    let mut is_first = true;
    Ok(Box::new(move |kernel, ring, request| {
        kernel.files[request.file()].object.channel().ok_or(Errno::EBADFD)?;
        if !core::mem::take(&mut is_first) {
            request.await_readiness(kernel, Events::IN)?;
        }
        let read = move_range(kernel, ring, request, Direction::Read, IoVec::new_zeroed())?;
        Ok(read.failed_if(false).more_if(read.result > 0, ring))
    }))
}

fn check_priority(kernel: &Kernel, priority: u16) -> Result<(), Errno> {
    const CLASS_SHIFT: u32 = 13;
    match (priority >> CLASS_SHIFT, priority & 7) {
        (1, _) if !kernel.credentials().can(CAP_SYS_ADMIN) => Err(Errno::EPERM),
        (0, 0) | (1..=3, _) => Ok(()),
        _ => Err(Errno::EINVAL),
    }
}

/// With `IOSQE_BUFFER_SELECT`, only the length of `range` counts.
fn move_range(
    kernel: &mut Kernel,
    ring: &Ring,
    request: &Request,
    direction: Direction,
    range: IoVec,
) -> Result<Completion> {
    let selected = ring.provided_buffers.select(kernel, &request.sqe, range.length)?;
    let IoVec { base, length } = selected.map_or(range, |selected| selected.range);
    let moved = attempt(kernel, ring, request, direction, |kernel, offset, flags| {
        transfer::single(
            kernel,
            direction,
            FILE,
            UserPtr::new(base),
            length as usize,
            offset,
            flags,
        )
    })?;
    let selected = selected.filter(|_| moved > 0 || !request.is(Opcode::READ_MULTISHOT));
    Ok(Completion::of(moved)
        .failed_if(moved < length)
        .with(ring.provided_buffers.consume(selected)))
}

/// Calls `transfer` with the request's offset, if the file has use for one, and its `RWF_*` flags.
fn attempt(
    kernel: &mut Kernel,
    ring: &Ring,
    request: &Request,
    direction: Direction,
    transfer: impl FnOnce(&mut Kernel, Option<i64>, u32) -> SyscallResult,
) -> SyscallResult {
    let (open, flags) = (&kernel.files[request.file()], request.sqe.op_flags);
    let offset = match request.sqe.off as i64 {
        -1 => None,
        offset if offset < 0 => Some(offset),
        offset if offset > 0 && open.object_as::<Socket>().is_some() => Some(offset),
        offset => open.object.is_seekable().then_some(offset),
    };
    match ring.flags.contains(Setup::IOPOLL) {
        true if open.flags & O_DIRECT == 0 => return Err(Errno::EOPNOTSUPP.into()),
        true => {}
        false => require(flags & RWF_HIPRI == 0)?,
    }
    transfer::check_no_wait(kernel, direction, FILE, flags)?;
    // The request has polled, and not slept in the transfer, which therefore starts afresh.
    kernel.call().has_blocked = false;
    let moved = transfer(kernel, offset, flags | RWF_NOWAIT);
    match direction {
        _ if flags & RWF_NOWAIT != 0 => moved,
        Direction::Read => request.poll_if_refused(kernel, Events::IN, moved),
        Direction::Write => request.poll_if_refused(kernel, Events::OUT, moved),
    }
}

/// `splice` or `tee`. Linux gives these to a worker thread, which blocks as the syscall does.
pub fn splice(kernel: &mut Kernel, sqe: &Sqe) -> Result<Action> {
    allow_only(sqe.op_flags, SPLICE_F_FD_IN_FIXED | SPLICE_F_ALL)?;
    let [from_offset, to_offset] = [sqe.addr, sqe.off]
        .map(|offset| if offset == u64::MAX { 0 } else { kernel.user.stage(offset.as_bytes()) });
    Ok(Box::new(move |kernel, ring, request| {
        let Sqe { op_flags, file_index, len, .. } = request.sqe;
        if !request.has_waited {
            let is_fixed = op_flags & SPLICE_F_FD_IN_FIXED != 0;
            let source = ring.file_at(kernel, file_index as i32, is_fixed)?;
            kernel.hold_file_as(SOURCE, source);
        }
        let (from, to) = (SOURCE.0 as u64, FILE_ARGUMENT);
        let (length, flags) = (len.into(), (op_flags & SPLICE_F_ALL).into());
        let moved = match request.is(Opcode::TEE) {
            true => calls::run(kernel, Sysno::tee, [from, to, length, flags]),
            false => {
                calls::run(kernel, Sysno::splice, [from, from_offset, to, to_offset, length, flags])
            }
        }?;
        Ok(Completion::of(moved).failed_if(moved < length))
    }))
}
