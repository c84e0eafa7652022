//! How an attempt ends if nothing has gone wrong: it is done, or is to be made again in another way.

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
    StartNoHostEarly,
    RunNoHostAhead,
    BetOnNoPeers,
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

impl<T> Attempted<T> {
    pub(crate) fn of(result: Result<T, Error>) -> Result<Self, Error> {
        match result {
            Err(Error::Abandoned(change)) => Ok(Self::Again(change)),
            result => result.map(Self::Done),
        }
    }

    /// Returns what is done, for a caller that can't begin again.
    pub fn require_done(self) -> Result<T, Error> {
        match self {
            Self::Done(done) => Ok(done),
            Self::Again(change) => Err(change.into()),
        }
    }
}

impl From<Change> for Error {
    fn from(change: Change) -> Self {
        Self::Abandoned(change)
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
            Self::StartNoHostEarly => write!(
                f,
                "something happened before a host's start, which had been computed in advance"
            ),
            Self::RunNoHostAhead => {
                write!(f, "it ended early, when some hosts had been computed beyond that end")
            }
            Self::BetOnNoPeers => {
                write!(f, "a client had been computed beyond a packet that it did not ask for")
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
