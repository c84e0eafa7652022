//! How an attempt ends: it is done, it has failed, or it is to be made again in another way.

use std::fmt;

use tidelock_protocol::Instant;

use crate::{Error, PackFailure, PackLimits};

#[must_use]
pub enum Attempted<T> {
    Done(T),
    Again(Change),
}

/// What the next attempt is to do differently. No change alters the digest. It displays as its reason.
#[derive(Debug)]
pub enum Change {
    Unpack(PackFailure),
    Pack(PackLimits),
    /// A replay has done without the second run of its packed hosts, and has another digest than its original.
    ConfirmPacks,
    Meter {
        host: String,
        from: Instant,
    },
    WatchFirstStores {
        host: String,
    },
    MakeNoBets(LostBet),
    BetOnNoPeers,
    /// Each run of merged pages takes real mappings, and a process has had too few.
    MergeNoPages,
    /// The attempt has had this error, with guesses that none of its own attempts had shown to be needed.
    MakeNoGuesses {
        cause: String,
    },
    /// The snapshot has been removed, so the next attempt can't meet it.
    AvoidSnapshot {
        at: Instant,
        cause: String,
    },
    /// Snapshots take some memory, and a restored process shares no pages with its parent.
    UseNoSnapshots {
        cause: String,
    },
    /// The attempt was only to go on until the snapshot that it has now saved.
    RestoreSaved,
}

/// Why hosts may no longer run further than is known to be safe.
#[derive(Debug)]
pub enum LostBet {
    EarlyStart,
    PastTheEnd,
    /// The attempt has had this error, perhaps in a turn that the true run lacks.
    NoResult(String),
}

/// Why the engine's threads give an attempt up.
pub(crate) enum Abort {
    Failed(Error),
    Again(Change),
}

impl<T> Attempted<T> {
    pub(crate) fn of(result: Result<T, Abort>) -> Result<Self, Error> {
        match result {
            Ok(done) => Ok(Self::Done(done)),
            Err(Abort::Again(change)) => Ok(Self::Again(change)),
            Err(Abort::Failed(error)) => Err(error),
        }
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Attempted<U> {
        match self {
            Self::Done(done) => Attempted::Done(change(done)),
            Self::Again(change) => Attempted::Again(change),
        }
    }

    /// Returns what is done, for a caller that can't begin again.
    pub fn require_done(self) -> Result<T, Error> {
        match self {
            Self::Done(done) => Ok(done),
            Self::Again(change) => Err(change.refuse()),
        }
    }
}

impl Change {
    /// Returns the error of a caller that can't make this change.
    pub fn refuse(self) -> Error {
        Error::CannotBeginAgain(self.to_string())
    }
}

impl Abort {
    /// Returns its error, unless that is only the caller's wish to stop.
    pub fn failure(&self) -> Option<&Error> {
        match self {
            Self::Failed(Error::Interrupted) | Self::Again(_) => None,
            Self::Failed(error) => Some(error),
        }
    }

    /// For a caller that can't begin again.
    pub fn into_error(self) -> Error {
        match self {
            Self::Failed(error) => error,
            Self::Again(change) => change.refuse(),
        }
    }
}

impl<E: Into<Error>> From<E> for Abort {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl From<Change> for Abort {
    fn from(change: Change) -> Self {
        Self::Again(change)
    }
}

impl From<LostBet> for Abort {
    fn from(bet: LostBet) -> Self {
        Change::MakeNoBets(bet).into()
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unpack(failure) => write!(f, "{failure}"),
            Self::Pack(_) => write!(f, "its hosts wake so often that packing them costs less"),
            Self::ConfirmPacks => write!(f, "it had another digest while it was packed"),
            Self::Meter { host, from } => write!(
                f,
                "{host} computed for so long, from {from} on, that its work had to be measured"
            ),
            Self::WatchFirstStores { host } => write!(
                f,
                "{host} lent a private page, wrote to a file that it had mapped privately, or \
                 asked for the size of memory that it had zeroed, so its stores had to be watched"
            ),
            Self::MakeNoBets(LostBet::EarlyStart) => write!(
                f,
                "something happened before a host's start, which had been computed in advance"
            ),
            Self::MakeNoBets(LostBet::PastTheEnd) => {
                write!(f, "it ended early, when some hosts had been computed beyond that end")
            }
            Self::MakeNoBets(LostBet::NoResult(cause)) => write!(
                f,
                "it ended with no result, when some hosts had been computed beyond that end: {cause}"
            ),
            Self::BetOnNoPeers => {
                write!(f, "a client had been computed beyond a packet that it did not ask for")
            }
            Self::MergeNoPages => {
                write!(f, "a program needed the real mappings that its merged pages took")
            }
            Self::MakeNoGuesses { cause } => {
                write!(f, "it had no result with what other runs or hosts had taught it: {cause}")
            }
            Self::AvoidSnapshot { at, cause } => {
                write!(f, "its snapshot at {at} was of no use: {cause}")
            }
            Self::UseNoSnapshots { cause } => {
                write!(f, "it had no result with its snapshots: {cause}")
            }
            Self::RestoreSaved => write!(f, "it was only to go on until its last snapshot"),
        }
    }
}
