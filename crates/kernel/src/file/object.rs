//! What can be behind a descriptor. The defaults are Linux's answers for a file that lacks the
//! operation.

use core::any::Any;
use tidelock_protocol::prefetch::PrefetchBudget;

use super::{ChangedAttributes, OpenFile, OpenFiles};
use crate::lent_page::LentPage;
use crate::memory_file::Extent;
use crate::prelude::*;

/// One `read` or `write`. If it blocks, the next attempt gets the same, with the buffer as it was left.
pub struct Transfer {
    pub buffer: Buffer,
    /// From `pread` and `pwrite`. Without it, a seekable object uses and moves the position.
    pub offset: Option<u64>,
    pub is_nonblocking: bool,
}

impl Transfer {
    /// Reads the file's `O_NONBLOCK` again. Most files go by the flag as it was when the call
    /// began, but on Linux some look at it at every wake-up.
    pub fn reread_flag(&mut self, files: &OpenFiles, file: FileId) {
        self.is_nonblocking |= files[file].is_nonblocking();
    }

    /// The result of a transfer that can't move any bytes yet: `EAGAIN` if it is non-blocking, and
    /// otherwise a wait on `channel`.
    pub fn wait(&self, kernel: &mut Kernel, channel: Channel, interest: Events) -> Error {
        if self.is_nonblocking { Errno::EAGAIN.into() } else { kernel.block_on(channel, interest) }
    }

    /// The same for a write that goes on until all is written.
    pub fn wait_for_room(&self, kernel: &mut Kernel, channel: Channel) -> SyscallResult {
        let done = self.buffer.done() as u64;
        if done > 0 && (self.is_nonblocking || crate::signal::is_interrupted(kernel)) {
            return Ok(done);
        }
        Err(self.wait(kernel, channel, Events::OUT))
    }

    /// An error is only reported if no byte has been moved.
    pub fn end_with(&self, error: impl Into<Error>) -> SyscallResult {
        if self.buffer.done() > 0 { Ok(self.buffer.done() as u64) } else { Err(error.into()) }
    }
}

/// What Linux can do with some kinds of file only, although they can be read or written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Facility {
    SpliceFrom,
    SpliceTo,
    /// `RWF_NOWAIT`.
    NoWait,
    /// Transfers by `io_submit`.
    Aio,
}

/// The operations on one kind of file: Linux's `file_operations`. Methods get the whole kernel, so
/// an object keeps its state in a cell, or in its subsystem. They block in the same way as a
/// syscall's handler.
pub trait Object: Any {
    /// What the link in `/proc/PID/fd` reads, such as `pipe:[12]` or `anon_inode:[eventfd]`.
    fn describe(&self, kernel: &Kernel) -> Vec<u8>;

    fn read(&self, _: &mut Kernel, _: FileId, _: &mut Transfer) -> SyscallResult {
        Err(Errno::EINVAL.into())
    }

    fn write(&self, _: &mut Kernel, _: FileId, _: &mut Transfer) -> SyscallResult {
        Err(Errno::EINVAL.into())
    }

    fn has(&self, _: Facility) -> bool {
        true
    }

    /// The page of `bytes`, which have just been read at `offset` for `splice`, if it has one to lend.
    fn lend(&self, _: &OpenFile, _offset: u64, _bytes: &[u8]) -> Option<Rc<LentPage>> {
        None
    }

    /// Whether `lseek`, `pread` and `pwrite` apply.
    fn is_seekable(&self) -> bool {
        false
    }

    fn seek(&self, _: &mut Kernel, _: FileId, _offset: i64, _whence: u32) -> SyscallResult {
        Err(Errno::ESPIPE.into())
    }

    /// Where changes of readiness are announced. `None` for a file that is always ready, which
    /// `epoll` refuses.
    fn channel(&self) -> Option<Channel> {
        None
    }

    /// Whether it takes `O_ASYNC`. One that does has a channel.
    fn can_signal_owner(&self) -> bool {
        false
    }

    /// For a call that has had `EAGAIN` from it, and may wait.
    fn wait_for(&self, kernel: &mut Kernel, interest: Events) -> Error {
        self.channel().map_or(Errno::EAGAIN.into(), |channel| kernel.block_on(channel, interest))
    }

    fn readiness(&self, _: &mut Kernel, _: FileId) -> Events {
        Events::READABLE | Events::WRITABLE
    }

    fn ioctl(&self, _: &mut Kernel, _: FileId, _request: u32, _argument: u64) -> SyscallResult {
        Err(Errno::ENOTTY.into())
    }

    /// The type and permissions, and the inode number, that `fstat` reports for an object that
    /// is not in the file system.
    fn mode_and_inode(&self) -> (u32, u64) {
        (0o600, 1)
    }

    /// The size that `fstat` reports for it.
    fn size(&self) -> u64 {
        0
    }

    /// `None` for one that shares its inode with all of its kind.
    fn changed_attributes(&self) -> Option<&ChangedAttributes> {
        None
    }

    /// The lines that it adds to `/proc/PID/fdinfo`.
    fn details(&self, _: &Kernel) -> String {
        String::new()
    }

    /// For `mmap` of an object that is not in the file system: the memory that `offset` names, and
    /// its length.
    fn memory_at(&self, _offset: u64) -> Result<(Rc<Extent>, u64), Errno> {
        Err(Errno::ENODEV)
    }

    /// Something has happened on a channel that it watches under `key`.
    fn on_event(&self, _: &mut Kernel, _key: u64, _: Events) {}

    /// Whether `SCM_RIGHTS` takes it. One that holds other files open could make a cycle with a socket.
    fn can_be_sent(&self) -> bool {
        true
    }

    /// Opens it anew, through `/proc/PID/fd`.
    fn reopen(self: Rc<Self>, _: &mut Kernel, _flags: u32) -> Result<FileId> {
        Err(Errno::ENXIO.into())
    }

    /// One of the process's descriptors for the file has been closed.
    fn flush(&self, _: &mut Kernel, _: FileId, _: Pid) {}

    /// The references to other open files that it holds, for checking their counts.
    fn held_files(&self) -> Vec<FileId> {
        Vec::new()
    }

    /// The last reference to the open file is gone.
    fn release(&self, _: &mut Kernel, _: FileId) {}

    /// A thread that waits on it is likely to wake.
    fn prefetch(&self, _: PrefetchBudget) {}
}
