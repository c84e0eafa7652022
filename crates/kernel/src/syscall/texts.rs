//! Tells the [hooks](Hooks::on_text) of the text that neither an output nor a regular file gets: what goes
//! to a standard error that leads elsewhere, what may be a history on its way to a socket or a device, and what
//! may be a sign of readiness on its way to a relay.

use super::transfer::Direction;
use crate::file::{Output, Pipe, Transfer, terminal};
use crate::filesystem::device;
use crate::hooks::Destination;
use crate::prelude::*;
use crate::socket::Socket;
use crate::user::UserMemory;

const STDOUT: Fd = Fd(1);
const STDERR: Fd = Fd(2);

/// Whether [`follow_write`] may have anything to do for a write to `fd`.
#[inline]
pub fn may_matter(kernel: &mut Kernel, (fd, file): (Fd, FileId)) -> bool {
    is_stderr(kernel, (fd, file))
        || kernel.plan.has_history_check
        || fd == STDOUT && kernel.is_server_with_disk_error()
        || kernel.may_write_ready_line() && may_be_relayed(kernel, (fd, file))
}

/// Whether the file is a pipe, or a socket or a terminal that stands in for one.
fn may_be_relayed(kernel: &Kernel, (fd, file): (Fd, FileId)) -> bool {
    kernel.files[file].is::<Pipe>()
        || [STDOUT, STDERR].contains(&fd)
            && (kernel.files[file].is::<Socket>() || terminal::path_of(kernel, file).is_some())
}

/// A copy of descriptor 2 counts too, as glibc's `perror` makes one if that is a terminal. But what goes to
/// stdout may be data, wherever it leads.
#[inline]
fn is_stderr(kernel: &mut Kernel, (fd, file): (Fd, FileId)) -> bool {
    fd == STDERR
        || fd != STDOUT
            && kernel.process().descriptors.get(STDERR).is_ok_and(|stderr| stderr.file == file)
}

/// Makes an attempt to `write`, and tells of what that has moved, or of all if it has failed for good.
#[inline(never)]
pub fn follow_write(
    kernel: &mut Kernel,
    (fd, file): (Fd, FileId),
    transfer: &mut Transfer,
    write: impl FnOnce(&mut Kernel, &mut Transfer) -> SyscallResult,
) -> SyscallResult {
    let (offered, offered_bytes) = (transfer.buffer.rest(), transfer.buffer.remaining());
    let outcome = write(kernel, transfer);
    let bytes = match outcome {
        Err(Error::Errno(errno)) if ![Errno::EAGAIN, Errno::EINTR].contains(&errno) => {
            offered_bytes
        }
        _ => offered_bytes - transfer.buffer.remaining(),
    };
    let is_stderr = is_stderr(kernel, (fd, file));
    let open = &kernel.files[file];
    let regular = open.dentry.as_ref().and_then(|dentry| dentry.regular());
    if open.is::<Output>() || regular.is_some_and(|regular| !regular.is_binary()) {
        return outcome;
    }
    let is_pipe = open.is::<Pipe>();
    if kernel.plan.has_history_check && regular.is_none() && !is_pipe {
        offered.overhear_as(kernel, bytes, Destination::Elsewhere(file));
    }
    if is_stderr {
        let is_null = device::is_null(kernel, file);
        let stderr = if is_null { Destination::Discarded } else { Destination::Stderr(file) };
        offered.overhear_as(kernel, bytes, stderr);
    } else if fd == STDOUT && is_pipe && kernel.is_server_with_disk_error() {
        offered.overhear_as(kernel, bytes, Destination::PipedStdout);
    }
    if kernel.may_write_ready_line() && may_be_relayed(kernel, (fd, file)) {
        offered.overhear_as(kernel, bytes, Destination::Relay(file));
    }
    outcome
}

/// `fd` is not open for the transfer that the caller has tried.
#[cold]
pub(super) fn on_refusal(
    kernel: &mut Kernel,
    direction: Direction,
    fd: Fd,
    buffer: impl FnOnce(&UserMemory) -> Option<Buffer>,
) {
    if let (Direction::Write, STDERR) = (direction, fd)
        && let Some(buffer) = buffer(&kernel.user)
    {
        buffer.rest().overhear_as(kernel, buffer.remaining(), Destination::Discarded);
    }
}

/// The caller is about to send `message` on the socket `fd`.
#[inline]
pub fn on_send(kernel: &mut Kernel, fd: Fd, message: &Buffer) {
    if (fd == STDERR || kernel.plan.has_history_check)
        && let Ok(file) = kernel.usable_file(fd)
    {
        let (rest, bytes) = (message.rest(), message.remaining());
        if fd == STDERR {
            rest.overhear_as(kernel, bytes, Destination::Stderr(file));
        }
        if kernel.plan.has_history_check {
            rest.overhear_as(kernel, bytes, Destination::Elsewhere(file));
        }
    }
}
