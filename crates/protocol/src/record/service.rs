//! What a supervisor tells the trace about a *service*: a process of the scenario with all its
//! descendants, through all its starts. A verdict reads this, and needn't guess it from the faults.

use core::fmt;

use serde::{Deserialize, Serialize};

use super::{DiskHarm, GivingUp};
use crate::Instant;
use crate::world::container::ProbeRole;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// The service is in this state until it enters another.
    Enters(State),
    /// It has shown the sign of readiness that the scenario gives it.
    ShowsSign,
    /// The process takes the place of the one that the scenario started, which has reloaded.
    TakesOver,
    /// The process, whose end is recorded next, ends because of a fault.
    EndedByFault,
    /// The process, whose end is recorded next, ends soon after an error from a fault of the disk.
    /// With [`Self::EndedByFault`] too, it ends of the `SIGBUS` which that fault has raised.
    GaveUp,
    /// Comes with [`Self::GaveUp`], and says what its start had met and done by then.
    HasMet(GivingUp),
    /// The process, whose end is recorded next, is to be started again by its restart policy.
    WillRestart,
    /// The process has waited for this child, which had failed.
    Collects(u32),
    /// This descendant holds the port of `ready`, or was the first to write its line. With any other kind of
    /// `ready`, it is the latest to listen.
    BecomesMain,
    /// The process that was to run on exits with 0, and one of the daemons that it leaves is or may become its server.
    MayBeLauncher,
    /// The sign that is recorded next may be the copy of an old one, which somebody has read from a file.
    MayRepeatSign,
    /// The process that the scenario started ends as expected, or a daemon ends, and so many run on.
    LeavesDaemons(u32),
    /// The process ends next. Faults have held its service up, so its last second began as early as this.
    LastSecondBegan(Instant),
    /// The process, whose end is recorded next, is killed for breaking a lasting limit on its memory.
    BreaksBudget,
    /// With [`Self::BreaksBudget`]: the pages that it is known to have touched are within that limit.
    MayFitBudget,
    /// A container's probe has succeeded, for the first time in this start.
    PassesProbe(ProbeRole),
    /// It has failed so often that the container's engine gives this start up.
    FailsProbe(ProbeRole),
    /// The process, which has just started, is the command of an `exec` order.
    Executes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Waiting(Wait),
    HeldDown(Hold),
    /// It has started, and is not ready yet.
    Starting,
    Ready,
    /// It has started, and a pause or a `SIGSTOP` from a fault keeps it from running.
    Frozen,
    /// A process that was sent its shutdown signal has not ended yet.
    Stopping,
    /// Its shutdown time has passed, so it never starts again.
    ShutDown,
    /// It has got ready, and has ended as expected.
    Finished,
    /// It has ended in some other way of its own.
    Failed,
}

/// What the scenario has a service wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    StartTime,
    /// Those that it comes `after`.
    Others,
    /// The next try of its restart policy.
    Retry,
}

/// The fault that keeps a service from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    PowerCut,
    Kill,
    Pause,
    /// It has given up after an error of the disk.
    Disk,
    /// A fault has ended it, and only its restart delay or the last of its processes is in the way.
    Restart,
    /// No fault: its host has left, by the scenario's churn.
    Away,
}

impl State {
    /// The state that a service is in until its first record.
    pub const INITIAL: Self = Self::Waiting(Wait::StartTime);

    /// Whether a fault keeps it from getting anything done.
    pub fn is_halted(self) -> bool {
        matches!(self, Self::HeldDown(_) | Self::Frozen)
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Enters(State::Waiting(Wait::StartTime)) => "waits for its start time",
            Self::Enters(State::Waiting(Wait::Others)) => "waits for what it comes after",
            Self::Enters(State::Waiting(Wait::Retry)) => "waits for its next try",
            Self::Enters(State::HeldDown(Hold::PowerCut)) => "is held down by a power cut",
            Self::Enters(State::HeldDown(Hold::Kill)) => "is held down by a kill",
            Self::Enters(State::HeldDown(Hold::Pause)) => "is held down by a pause",
            Self::Enters(State::HeldDown(Hold::Disk)) => "is held down by a fault of the disk",
            Self::Enters(State::HeldDown(Hold::Restart)) => "is held down until its restart",
            Self::Enters(State::HeldDown(Hold::Away)) => "is away with its host",
            Self::Enters(State::Starting) => "is starting",
            Self::Enters(State::Ready) => "is ready",
            Self::Enters(State::Frozen) => "is frozen",
            Self::Enters(State::Stopping) => "is stopping",
            Self::Enters(State::ShutDown) => "is shut down",
            Self::Enters(State::Finished) => "has finished",
            Self::Enters(State::Failed) => "has failed",
            Self::ShowsSign => "shows its sign of readiness",
            Self::MayRepeatSign => "may only be repeating an old sign of readiness",
            Self::TakesOver => "hands over to this successor",
            Self::EndedByFault => "ends because of a fault",
            Self::GaveUp => "gives up after an error of the disk",
            Self::Collects(child) => return write!(f, "collects the failure of {child}"),
            Self::BecomesMain => "takes this for its main process",
            Self::MayBeLauncher => "may have put its server in the background",
            Self::LeavesDaemons(0) => "leaves no daemon",
            Self::LeavesDaemons(1) => "leaves a daemon",
            Self::LeavesDaemons(count) => return write!(f, "leaves {count} daemons"),
            Self::LastSecondBegan(at) => {
                return write!(f, "was held up, so its last second began at {at}");
            }
            Self::BreaksBudget => "loses a process to its budget of memory",
            Self::MayFitBudget => "may not have touched all the memory that is held against it",
            Self::HasMet(giving_up) => match giving_up.error.harm {
                DiskHarm::SawNoRoom => "has only been shown a full disk",
                DiskHarm::FailedRead => "has only had reads fail",
                DiskHarm::FailedChange => "has had a change to the disk fail",
            },
            Self::PassesProbe(role) => return write!(f, "passes its {}", role.name()),
            Self::Executes => "is the command of an `exec` order",
            Self::FailsProbe(role) => return write!(f, "fails its {}", role.name()),
            Self::WillRestart => "will be restarted",
        })
    }
}
