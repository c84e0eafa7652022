//! Where the simulated Linux meets what stands outside it: the supervisor, and chaos.
//!
//! Subsystems report here what those two watch for, and ask which faults are in force. Like Linux's
//! tracepoints and fault injection, the hooks are declared below all who call them.

use core::net::Ipv4Addr;
use core::ops::Range;

use tidelock_protocol::record::{Status, Stream};
use tidelock_protocol::world::container::SharedChange;
use tidelock_protocol::world::lifecycle::Port;
use tidelock_protocol::world::{DiskFault, HostFault};

use crate::prelude::*;

/// Where a process writes text that the trace has no copy of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Destination {
    /// Descriptor 2, and what it leads to, unless that is an output or a text file.
    Stderr(FileId),
    /// Descriptor 2, if it is closed or leads to `/dev/null`.
    Discarded,
    /// A server's descriptor 1, which is a pipe. It is told of only after an error of the disk, for its last words.
    PipedStdout,
    /// A pipe, or what stands in for one. It is told of only for the line of `ready` that a relay may take from it.
    Relay(FileId),
    Syslog,
    /// The regular file with this inode number.
    File {
        number: u64,
        is_log: bool,
        /// The writer's descriptor 2 leads to it.
        is_stderr: bool,
    },
    /// A socket or a device. Only a host whose history is checked tells of those.
    Elsewhere(FileId),
}

pub trait Hooks {
    /// The place in the host's plan for which `pid` was started, unless it is only a descendant.
    fn place_in_plan(&self, pid: Pid) -> Option<u32>;
    /// Whether the caller belongs to a readiness probe or to the user's shell, whose output counts for nothing.
    fn is_probe(&self) -> bool;
    /// Whether the caller is a server, and a fault of the disk has given an error to its service's present start.
    fn is_server_with_disk_error(&self) -> bool;
    /// Whether the caller's service has a line of `ready`, which the caller has not written so far.
    fn may_write_ready_line(&self) -> bool;
    /// Whether the caller's execution is counted by now.
    fn is_counted(&self) -> bool;

    /// The caller has set a timer or a limit on the CPU time of `pid`.
    fn on_cpu_timer(&mut self, pid: Pid);
    /// The host's primary address, which a fault may have changed.
    fn own_address(&self) -> Ipv4Addr;

    /// The caller has written `bytes` to the `stream` that the trace files under `process`.
    fn on_output(&mut self, process: Pid, stream: Stream, bytes: &[u8]);
    /// The same for any other `destination` but a regular file.
    fn on_text(&mut self, destination: Destination, bytes: &[u8]);
    /// The same for the regular `file` at `path`. Returns whether the bytes complete a sign of readiness.
    fn on_file_text(&mut self, file: Destination, path: &dyn Fn() -> Vec<u8>, bytes: &[u8])
    -> bool;
    /// The caller has read or mapped the regular file with this inode number.
    fn on_file_read(&mut self, file: u64);
    /// The caller has read `bytes` that a log had when the run began.
    fn on_old_log_read(&mut self, bytes: &[u8]);
    /// The caller has put `bytes` into a pipe, after `offset` others. Only a host with logs says so.
    fn on_pipe_write(&mut self, pipe: u64, offset: u64, bytes: &[u8]);
    /// The same for what it takes out.
    fn on_pipe_read(&mut self, pipe: u64, offset: u64, bytes: &[u8]);
    /// The line that `process` has begun in a log gets no newline.
    fn on_abandoned_line(&mut self, process: Pid);
    /// The caller has completed a `line` of a log whose first `cut_bytes` had been abandoned. The rest
    /// has been reported as a line of its own.
    fn on_rejoined_line(&mut self, line: &[u8], cut_bytes: usize);
    /// `SIGCONT` has ended the stop of `pid`.
    fn on_continued(&mut self, pid: Pid);
    /// The caller has bound a UDP port, or has begun to listen: on a TCP port, or on a socket that has none.
    fn on_port(&mut self, port: Option<Port>);
    /// The caller is about to send on a socket, and not to the kernel.
    fn on_send(&mut self);

    /// `eth0` has got an address, or has lost it.
    fn on_ethernet_address(&mut self, address: core::net::IpAddr, is_new: bool);

    /// Opens `/dev/net/tun`.
    fn open_tunnel(&mut self, flags: u32) -> FileId;
    /// Opens the device through which the caller gives orders.
    fn open_order_channel(&mut self, flags: u32) -> FileId;
    /// The caller has written `bytes` to a `stream` of a `command` that an order has started.
    fn relay_output(&mut self, command: Pid, stream: Stream, bytes: &[u8]);

    /// The caller is about to become another program.
    fn on_exec(&mut self);
    /// A thread has ended, or has become another program.
    fn on_thread_end(&mut self, tid: Tid);
    /// The caller's process is ending.
    fn on_exit(&mut self, status: Status);
    /// The caller has waited for the zombie `child`, which is about to be reaped.
    fn on_collected(&mut self, child: Pid);

    /// The faults in force that make the disk fail, or make it slow.
    fn disk_faults(&self) -> impl Iterator<Item = HostFault>;
    /// One of them has met a file that it is aimed at.
    fn on_target_found(&mut self, fault: HostFault);
    /// They have kept the caller waiting `since` then.
    fn on_disk_wait(&mut self, since: Instant);
    /// The caller gets an error because of `fault`.
    fn on_disk_error(&mut self, fault: DiskFault);
    /// Returns what the Antithesis SDK gets in place of the random number `fair`.
    fn skew_choice(&mut self, fair: u64) -> u64;
    /// The caller's write waits for the device, as a sync does.
    fn on_synchronous_write(&mut self);

    /// Tells the other hosts that have the volume of `path` of a `change` there, which has appended the `bytes`.
    /// Returns its number, unless this host tells no more.
    fn tell_sharers(&mut self, path: &[u8], change: SharedChange, bytes: &[u8]) -> Option<u64>;
    /// This host's copy of a shared volume has something new to show.
    fn on_shared_change(&mut self);

    /// The caller's address space is about to grow to so many committed bytes.
    fn on_memory_growth(&mut self, bytes: u64);
    /// The caller alone has written all the `bytes` that its container may have.
    fn on_full_container(&mut self, bytes: u64);

    /// If not, the next two needn't be asked.
    fn may_cut_transfers(&self) -> bool;
    /// How many bytes a read from a TCP socket gets, if that is to be fewer than `lengths.end`.
    fn cut_read(&mut self, lengths: Range<usize>, segment_ends: &[usize]) -> Option<usize>;
    /// The same for a write of `lengths.end` bytes, of which Linux would take at least `lengths.start`.
    fn cut_write(&mut self, lengths: Range<usize>) -> Option<usize>;
}
