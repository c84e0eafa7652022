//! What can go wrong with a sweep.

use std::io;
use std::path::Path;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The user asked for something that must not be done.
    #[error("{problem}")]
    Refused { problem: String, help: String },
    /// A run that the user has not chosen needs a file of this machine.
    #[error("{problem}")]
    Unasked { problem: String, help: String },
    /// It has not answered.
    #[error("{0}")]
    Store(String),
    /// The store has refused, and to ask again won't help.
    #[error("{0}")]
    Denied(String),
    #[error("the sweep is SPLIT, since its inputs have two answers for one path: {0}")]
    Split(Box<tidelock_inputs::Change>),
    /// With the words that name each of them.
    #[error("the name is SPLIT, since ledgers that were apart gave it to several sweeps: {}", .0.join(", "))]
    SplitName(Vec<String>),
    /// It may come back, so this is never a reason to delete anything.
    #[error("{0} is missing from the store")]
    Missing(String),
    #[error("{0} doesn't match its checksum")]
    Damaged(String),
    #[error("the store {0} has been emptied or replaced")]
    Replaced(String),
    #[error(
        "the store {store} has gone back: it lacks results that it had for the seeds {seeds:.20}"
    )]
    GoneBack { store: String, seeds: crate::Seeds },
    #[error("the trace of seed {} has expired", .0.run)]
    Expired(Box<crate::ExpiredRun>),
    #[error("NONDETERMINISM: seed {0} gave another result when it was run again")]
    Diverged(crate::RunName),
    #[error("can't {action}: {cause}")]
    Machine { action: String, cause: io::Error },
    #[error(transparent)]
    Input(#[from] tidelock_inputs::Error),
    #[error(transparent)]
    Scenario(#[from] tidelock_scenario::Error),
    #[error(transparent)]
    Trace(#[from] tidelock_trace::Error),
    /// Any other error of whatever makes a run, which a store knows nothing of.
    #[error(transparent)]
    Simulator(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    pub fn refused(problem: impl ToString, help: impl ToString) -> Self {
        Self::Refused { problem: problem.to_string(), help: help.to_string() }
    }

    pub(crate) fn silent_shelf(name: &str) -> Self {
        Self::Store(match name {
            "" => "the bucket doesn't answer".into(),
            name => format!("the shelf {name} doesn't answer"),
        })
    }

    /// Whether the store answered, and the answer was not what had been stored.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }

    /// Whether a server failed to answer.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Store(_))
    }

    /// Whether servers that are starting, or being repaired, could be the cause.
    pub fn may_pass(&self) -> bool {
        self.is_damage() || self.is_outage()
    }
}

/// `verb` completes "can't … this path". An [`Error`] that travelled through a stream comes out.
pub fn cannot(verb: &str, path: &Path) -> impl Fn(io::Error) -> Error + use<> {
    let action = format!("{verb} {}", path.display());
    move |cause| {
        cause.downcast().unwrap_or_else(|cause| Error::Machine { action: action.clone(), cause })
    }
}

impl From<tidelock_ledger::Error> for Error {
    fn from(error: tidelock_ledger::Error) -> Self {
        use tidelock_ledger::Error as Ledger;
        match error {
            Ledger::Unavailable(problem) => Self::Store(problem),
            Ledger::Refused(problem) => Self::Denied(problem),
            Ledger::Missing(what) => Self::Missing(what),
            Ledger::Damaged(what) => Self::Damaged(what),
            Ledger::Replaced(store) => Self::Replaced(store),
            Ledger::Io { action, cause } => Self::Machine { action, cause },
        }
    }
}
