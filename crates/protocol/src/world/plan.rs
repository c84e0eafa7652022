//! A host's own part of the scenario. Every path is as guests see it.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::{Instant, Span};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostPlan {
    pub name: String,
    pub working_directory: String,
    /// A folder of the lower layer. The working directory starts with its contents.
    pub template: Option<String>,
    /// The scenario names a root folder or an image, whose accounts are no part of the machine.
    pub has_own_root: bool,
    pub cpus: u32,
    /// Who owns the working directory.
    pub uid: u32,
    /// Further users, each with a group of its name.
    pub accounts: Vec<String>,
    /// How long a file may stay dirty before it is written back.
    pub dirty_expire: Span,
    /// Features to report as missing, such as `io_uring_setup` or `setsockopt:TCP_FASTOPEN`.
    pub absent: Vec<String>,
    /// What the buffers of IP sockets start as, in place of Linux's defaults.
    pub send_buffer: Option<SocketBuffer>,
    pub receive_buffer: Option<SocketBuffer>,
    /// Places in loops that make no call, at which a thread gives way to others.
    pub preemption_points: Vec<CodePlace>,
    /// In the scenario's order, which is not always that of their start times.
    pub processes: Vec<ProcessPlan>,
    /// In order of time.
    pub faults: Vec<TimedFault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketBuffer {
    /// As `getsockopt` reports it.
    pub bytes: u32,
    /// Whether TCP may let it grow.
    pub autotunes: bool,
}

/// An instruction, as backtraces name it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodePlace {
    /// A program's or library's path, or only its last part.
    pub file: String,
    /// As the file was linked.
    pub address: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessPlan {
    /// Absolute.
    pub path: String,
    /// The first is the program's name.
    pub arguments: Vec<String>,
    /// Each is `NAME=value`.
    pub environment: Vec<String>,
    /// The group has the same number.
    pub uid: u32,
    pub start: Instant,
    pub shutdown: Option<Shutdown>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shutdown {
    pub at: Instant,
    pub signal: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedFault {
    pub at: Instant,
    pub fault: HostFault,
}

/// `process` is a place in [`HostPlan::processes`]. A fault that finds nothing to act on, such as
/// the killing of a process that has ended, does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostFault {
    Kill {
        process: u32,
        signal: u8,
    },
    Pause {
        process: u32,
    },
    Resume {
        process: u32,
    },
    /// Starts the process again, killing it first if it still runs.
    Restart {
        process: u32,
    },
    /// All processes and connections vanish, unsynced writes are lost, and the host falls silent.
    Crash,
    /// A crashed host comes back, and starts the processes whose start time has passed.
    Reboot,
    /// Steps the calendar clock.
    ClockJump {
        by_ns: i64,
    },
    /// From now on the host's clocks run this much fast, or slow.
    ClockSkew {
        parts_per_billion: i64,
    },
}
