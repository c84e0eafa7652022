//! Where the simulated Linux meets what stands outside it: the supervisor, and chaos.
//!
//! Subsystems report here what those two watch for, and ask which faults are in force. Like Linux's
//! tracepoints and fault injection, the hooks are declared below all who call them.

use core::ops::Range;

use tidelock_protocol::record::{Status, Stream};
use tidelock_protocol::world::DiskFault;
use tidelock_protocol::world::lifecycle::{LineWatch, Port};

use crate::prelude::*;

pub trait Hooks {
    /// The place in the host's plan for which `pid` was started, unless it is only a descendant.
    fn place_in_plan(&self, pid: Pid) -> Option<u32>;
    /// Whether the caller belongs to a readiness probe, whose output counts for nothing.
    fn is_probe(&self) -> bool;

    /// The caller has written `bytes` to the `stream` that the trace files under `process`.
    fn on_output(&mut self, process: Pid, stream: Stream, bytes: &[u8]);
    /// The same for bytes that its service had written to a log before, which can't make it ready.
    fn on_old_output(&mut self, process: Pid, stream: Stream, bytes: &[u8]);
    /// Whether the `bytes` that the caller writes to this stdout or stderr are such.
    fn is_own_old_output(&mut self, pipe: u64, bytes: &[u8]) -> bool;
    /// The line that would make the caller's service ready, unless it is.
    fn awaited_line(&self) -> Option<&LineWatch>;
    /// The caller has read the sign of the service at `place` from a log, and may be waiting to show it.
    fn on_old_sign(&mut self, place: u32, is_awaited: bool);
    /// The caller has put `bytes` into a pipe, after `offset` others. Only a host with logs says so.
    fn on_pipe_write(&mut self, pipe: u64, offset: u64, bytes: &[u8]);
    /// The same for what it takes out.
    fn on_pipe_read(&mut self, pipe: u64, offset: u64, bytes: &[u8]);
    /// A terminal too may carry an old line of readiness.
    fn on_terminal_write(&mut self);
    fn on_terminal_read(&mut self);
    /// The line that `process` has begun in a log gets no newline.
    fn on_abandoned_line(&mut self, process: Pid);
    /// The caller has completed a `line` of a log whose first `cut_bytes` had been abandoned. The rest
    /// has been reported as a line of its own.
    fn on_rejoined_line(&mut self, line: &[u8], cut_bytes: usize);
    /// The caller has begun to listen on a port.
    fn on_port(&mut self, port: Port);
    /// A thread has ended, or has become another program.
    fn on_thread_end(&mut self, tid: Tid);
    /// The caller's process is ending.
    fn on_exit(&mut self, status: Status);

    fn disk_has(&self, fault: DiskFault) -> bool;
    /// The caller gets an error because of `fault`.
    fn on_disk_error(&mut self, fault: DiskFault);
    /// Whether the caller's service has just had such an error.
    fn may_give_up(&mut self) -> bool;
    /// The caller's write waits for the device, as a sync does.
    fn on_synchronous_write(&mut self);

    /// If not, the next two needn't be asked.
    fn may_cut_transfers(&self) -> bool;
    /// How many bytes a read from a TCP socket gets, if that is to be fewer than those `available`.
    fn cut_read(&mut self, available: usize, segment_ends: &[usize]) -> Option<usize>;
    /// The same for a write of `lengths.end` bytes, of which Linux would take at least `lengths.start`.
    fn cut_write(&mut self, lengths: Range<usize>) -> Option<usize>;
}
