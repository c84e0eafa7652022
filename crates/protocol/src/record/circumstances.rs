//! What a host knows of a process as that ends. These are facts, and the verdict judges them.

use serde::{Deserialize, Serialize};

use super::Status;
use crate::Instant;

/// `SIGINT`, `SIGQUIT` and `SIGTERM`. Any other signal that can be caught may only ask a process to reload.
const REQUESTS_TO_END: [u8; 3] = [2, 3, 15];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circumstances {
    /// Process 1, if it has outlived its parent.
    pub parent: u32,
    pub stage: Stage,
    /// The kind of `ready` that its service has at present.
    pub ready: ReadyKind,
    pub deeds: Deeds,
    pub senders: Senders,
    /// The signal inside whose handler it exits.
    pub handled_signal: Option<u8>,
    /// The child that it has collected last, and the youngest that it has collected. 0 stands for none.
    pub collected: [u32; 2],
}

/// How far a start has come, as it concerns one of its processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Up,
    /// A fault or the shutdown has told the service to end.
    Stopping,
    /// The start has ended, and nobody has told this process to end.
    Over,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadyKind {
    #[default]
    Started,
    Finished,
    Port,
    /// A line or a probe.
    Other,
}

/// What a process has done itself. A child inherits none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deeds {
    pub has_listened: bool,
    pub holds_ready_port: bool,
    /// To an output, a file, a pipe or syslog.
    pub has_written_ready_line: bool,
    /// Anything at all since it last called `exec` or collected a child, or else words on its standard output or error.
    pub has_written: bool,
}

/// The signals that have been sent to a process, by their senders. The bit for signal `n` is `1 << (n - 1)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Senders {
    pub supervisor: u64,
    /// The process that forked it, the one that forked that, and so on.
    pub ancestors: u64,
    /// Any other process but itself.
    pub others: u64,
}

/// An error that a fault of the disk has given to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskError {
    pub at: Instant,
    /// The end of that fault, or of a repair that is under way if that comes later.
    pub fault_ends: Instant,
    /// The worst of this error, and of those that its start has had before.
    pub harm: DiskHarm,
    /// It came within the first second in which its start was free to run.
    pub is_early: bool,
}

/// What an error of the disk has done, the least first. Only the last can have left anything half written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskHarm {
    SawNoRoom,
    FailedRead,
    FailedChange,
}

/// The state of a start in which a process gives up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivingUp {
    pub error: DiskError,
    pub ready: ReadyKind,
    pub is_ready: bool,
    /// One of the service's processes has sent on a socket.
    pub has_sent: bool,
}

fn includes(signals: u64, signal: u8) -> bool {
    (1..=64).contains(&signal) && signals >> (signal - 1) & 1 != 0
}

impl Senders {
    pub fn all(self) -> u64 {
        self.supervisor | self.ancestors | self.others
    }

    pub fn have_asked_to_end(self) -> bool {
        REQUESTS_TO_END.iter().any(|&request| includes(self.all(), request))
    }
}

impl Circumstances {
    /// Whether a process with this `status` dies of an ancestor's signal, or of the one that stops its service.
    /// That may have come by way of any process, such as `pkill`.
    pub fn dies_as_told(&self, status: Status) -> bool {
        let Some(signal) = status.fatal_signal() else { return false };
        let Senders { supervisor, ancestors, others } = self.senders;
        let is_passed_on = REQUESTS_TO_END.contains(&signal) && includes(others, signal);
        includes(ancestors, signal)
            || self.stage != Stage::Up && (includes(supervisor, signal) || is_passed_on)
    }

    pub fn exits_in_handler_for_ancestor(&self) -> bool {
        self.handled_signal.is_some_and(|signal| includes(self.senders.ancestors, signal))
    }

    pub fn is_server(&self) -> bool {
        match self.ready {
            ReadyKind::Port => self.deeds.holds_ready_port,
            _ => self.deeds.has_listened || self.deeds.has_written_ready_line,
        }
    }
}

impl Status {
    /// The signal of which a process has died, or which it names as a shell does: by 128 plus its number.
    pub fn fatal_signal(self) -> Option<u8> {
        match self {
            Self::Signalled(signal) => Some(signal),
            Self::Exited(code @ 129..=192) => Some(code - 128),
            _ => None,
        }
    }
}
