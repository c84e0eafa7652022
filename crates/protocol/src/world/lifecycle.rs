//! The parts of a plan that say when processes start again, are ready, and wait for each other.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::{HostId, Instant, Span};

/// How long a program may take to give up after an error from the disk.
pub const GRACE_AFTER_DISK_ERROR: Span = Span::from_secs(10);

/// How far back from an end the lines go that are its service's last words.
pub const LAST_WORDS_SPAN: Span = Span::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    pub runs: Runs,
    pub restart: Option<Restart>,
    pub ready: Readiness,
    /// How long a later start may go without its sign of readiness, if the scenario says.
    pub recovery_time: Option<Span>,
    /// The places of the processes on the same host that must be ready before this one starts.
    pub after_own: Vec<u32>,
    /// A barrier that must open before it starts.
    pub after_barrier: Option<u32>,
    /// The barriers at which it arrives when it is first ready, and when it has ended for good.
    pub when_ready: Vec<Barrier>,
    pub when_done: Option<Barrier>,
    /// Those at which it arrives when it first starts.
    pub when_started: Vec<Barrier>,
    /// Whether it and its descendants may give [orders](crate::order).
    pub may_order: bool,
    pub container: Option<alloc::boxed::Box<super::container::Container>>,
}

impl Lifecycle {
    pub fn has_retries(&self) -> bool {
        self.container.as_ref().is_some_and(|container| container.retries.is_some())
    }

    pub fn always_restarts(&self) -> bool {
        self.restart.is_some_and(|policy| policy.always)
    }
}

/// A time for which churn takes a host away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub from: Instant,
    /// The latest time at which the host's power goes off.
    pub halts_by: Instant,
    /// It may be never. A host that is still stopping by then comes back when it has halted.
    pub until: Instant,
    pub leaving: Leaving,
    /// The host comes back with its disk as it was installed, and with the next of its spare addresses.
    pub renews_identity: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leaving {
    /// Its power is cut.
    Crash,
    /// Its processes get the signal. When they have ended, or after `grace`, its disk is synced and its power cut.
    Stop { signal: u8, grace: Span },
}

/// What a host runs after an upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub name: String,
    /// Given if the host gets a new root, and then `programs` has all its processes.
    pub image: Option<String>,
    pub programs: Vec<Program>,
}

/// What a version puts in the plan of the process at `place`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub place: u32,
    /// The first is the program's absolute path.
    pub arguments: Vec<String>,
    pub environment: Vec<String>,
    pub ready: Readiness,
}

impl Program {
    pub fn put_in(self, process: &mut super::ProcessPlan) {
        process.path = self.arguments[0].clone();
        (process.arguments, process.environment) = (self.arguments, self.environment);
        process.lifecycle.ready = self.ready;
    }
}

/// What becomes of a process that has ended as expected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Runs {
    /// It is started again only if a fault has ended, or may have ended, a daemon of its.
    #[default]
    AsNeeded,
    /// It is never started again, and what it wrote is synced.
    Once,
    AtEachBoot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// Otherwise an exit with 0, or in the expected state, is final.
    pub always: bool,
    pub delay: Span,
}

/// What shows that a process is ready.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    #[default]
    Started,
    /// It has ended as expected.
    Finished,
    /// One of the host's [`LineWatch`]es has seen a line of it.
    Line,
    Port(Port),
    Probe(Probe),
    /// Its container's probes have succeeded.
    Container,
}

impl Readiness {
    /// Whether the process must do something to show it, other than start or end.
    pub fn is_shown(&self) -> bool {
        !matches!(self, Self::Started | Self::Finished)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Port {
    /// Listened on.
    Tcp(u16),
    /// Bound.
    Udp(u16),
}

/// A command that is run beside the process until it exits with 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The first is the program's absolute path.
    pub arguments: Vec<String>,
    /// From the end of one try to the start of the next.
    pub interval: Span,
    pub timeout: Span,
}

/// A point that processes on many hosts must reach. They tell one host, which tells those that
/// wait, so that N members and M waiters cost N + M notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Barrier {
    pub id: u32,
    pub collector: HostId,
}

/// A barrier as its collector knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    pub barrier: u32,
    /// How many must arrive.
    pub needed: u32,
    pub effect: Effect,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    /// On these hosts.
    Start(Vec<HostId>),
    BeginFaults,
    EndRun(crate::notice::EndReason),
}

/// Looks for a line, as it is written, that matches all of some patterns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineWatch {
    /// It reads the assertions file, and not stdout and stderr.
    pub reads_assertions: bool,
    pub patterns: Vec<LinePattern>,
    pub meaning: Meaning,
}

impl LineWatch {
    /// A line that matches has one of these texts, unless there are none.
    pub fn cues(&self) -> &[Vec<u8>] {
        self.patterns.first().filter(|_| !self.reads_assertions).map_or(&[], |first| &first.cues)
    }

    /// `line` has no newline. It may match in any reading.
    pub fn matches(&self, line: &[u8]) -> bool {
        let fits = |line: &[u8]| {
            self.patterns
                .iter()
                .all(|pattern| pattern.accepts[usize::from(pattern.advance(0, line))])
        };
        fits(line) || crate::text::other_readings(line).iter().any(|reading| fits(reading))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Meaning {
    /// The process at this place is ready, if it or a descendant wrote the line.
    Ready(u32),
    Failure,
    /// It may set off the triggered fault at this place in the plan.
    Trigger(u32),
    /// The host arrives at this barrier, whoever wrote the line.
    Arrival(Barrier),
}

/// A regular expression as a deterministic automaton, so that a host needs no compiler.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinePattern {
    /// For each byte, its column in `transitions`.
    pub classes: Vec<u8>,
    /// A row for each state. A line begins in state 0.
    pub transitions: Vec<Vec<u16>>,
    /// For each state, whether a line that ends in it matches.
    pub accepts: Vec<bool>,
    /// A line that matches has one of these texts, unless there are none.
    pub cues: Vec<Vec<u8>>,
}

impl LinePattern {
    pub fn advance(&self, mut state: u16, mut bytes: &[u8]) -> u16 {
        while let [byte, rest @ ..] = bytes {
            let class = self.classes[usize::from(*byte)];
            let next = self.transitions[usize::from(state)][usize::from(class)];
            // Binary data may have gigabytes of NULs, each of which leaves the state as the one before did.
            let skipped =
                if next == state && *byte == 0 { crate::text::leading_nuls(rest) } else { 0 };
            (state, bytes) = (next, &rest[skipped..]);
        }
        state
    }
}
