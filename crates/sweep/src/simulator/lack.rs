//! Whose fault an error is. That follows from its type, and never from its words.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use tidelock_engine::Error as Engine;
use tidelock_inputs::Error as Input;
use tidelock_runner::Error as Run;
use tidelock_trace::Error as Trace;

use crate::Error;

/// What a machine was short of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lack {
    Disk,
    /// Memory or process ids, or anything else that other runs may have taken.
    Room,
    /// Something that it would also lack with no other run, such as a program or a sound disk.
    Fitness,
}

impl Lack {
    /// Returns `None` if the run may be to blame.
    pub(super) fn of(error: &Error) -> Option<Self> {
        let error = match error {
            Error::Input(error) => return Self::of_input(error),
            Error::Trace(error) => return Self::of_trace(error),
            Error::Simulator(error) => error.downcast_ref()?,
            _ => return None,
        };
        match error {
            Run::Engine(error) => Self::of_engine(error),
            // A checker that was killed, or took too long, may have been driven to that by the run.
            Run::Checker { cause, .. }
                if matches!(cause.kind(), ErrorKind::Other | ErrorKind::TimedOut) =>
            {
                None
            }
            Run::Checker { cause, .. } | Run::Cache(cause) | Run::Completion { cause, .. } => {
                Some(cause.into())
            }
            Run::NoChecker(_) | Run::Processor(_) => Some(Self::Fitness),
            _ => None,
        }
    }

    fn of_engine(error: &Engine) -> Option<Self> {
        match error {
            Engine::Machine(_) | Engine::GuestLost(_) => Some(Self::Room),
            Engine::System { cause, .. } => Some(cause.into()),
            Engine::Input(error) => Self::of_input(error),
            Engine::Trace(error) => {
                error.downcast_ref().map_or(Some(Self::Fitness), Self::of_trace)
            }
            _ => None,
        }
    }

    fn of_input(error: &Input) -> Option<Self> {
        match error {
            Input::Read { cause, .. } | Input::Write { cause, .. } => Some(cause.into()),
            Input::Memory(_) => Some(Self::Room),
            Input::Damaged(_) => Some(Self::Fitness),
            _ => None,
        }
    }

    fn of_trace(error: &Trace) -> Option<Self> {
        match error {
            Trace::Io { source: cause, .. } | Trace::Output(cause) => Some(cause.into()),
            _ => None,
        }
    }
}

impl From<&io::Error> for Lack {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Disk,
            ErrorKind::OutOfMemory | ErrorKind::WouldBlock => Self::Room,
            _ => Self::Fitness,
        }
    }
}
