//! What a store believes, kept apart from what it merely holds.
//!
//! The *ledger* is a set of small [`Fact`]s that only grows, with the inputs that they name. None of
//! it can be replaced. *Shelves* hold blobs of traces, which are large and can be made again. A blob is
//! believed only if it matches the hash in the ledger, and is deleted only if the ledger orders that.
//!
//! Two ledgers merge by union. So every fold of facts ([`Catalog`], [`Holdings`]) gives the same
//! answer whatever their order, and however often one is repeated. A fact that undoes another names it,
//! and a [`Deletion`] undoes all those of its sweep.
//!
//! [`Ledger`] and [`Shelves`] are what a folder, a bucket and a fleet implement. A [`Journal`] is the
//! file in which a folder or a keeper holds facts.

mod catalog;
mod content;
mod copy;
mod deletion;
mod fact;
mod follower;
mod frame;
mod holdings;
mod id;
mod journal;
mod ledger;
mod memory;
mod note;
mod reading;
mod retention;
mod run;
mod shelves;
mod stall;
mod subject;
#[cfg(test)]
mod tests;
mod values;

pub use catalog::Catalog;
pub use content::{ByteStream, Content, checked, collect};
pub use copy::{Blob, BlobCopy, CopyMark, Held, Reason};
pub use deletion::{Deletion, Objection, Past, Released, Uses};
pub use fact::{
    Body, FORMAT, Fact, MAX_FACT_BYTES, Naming, Order, Revocation, Runs, SkippedJournal, Topic,
};
pub use follower::{DamagedFact, Follower, OnDamage};
pub use holdings::{DeletionOrder, Holding, Holdings, Standing};
pub use id::Id;
pub use journal::{Chunk, Draft, Journal, Salvage};
pub use ledger::{Cursor, Ledger, Page};
pub use memory::{MemoryLedger, MemoryShelves};
pub use note::{Note, number_of};
pub use reading::{Reading, read_stored};
pub use retention::{Retention, Retentions, Succession};
pub use run::{Attempt, AttemptId, Event, Moment, Outcome, Ran, RunId, Tested};
pub use shelves::Shelves;
pub use stall::{Stall, StallWatch};
pub use subject::Subject;
pub use tidelock_inputs::Hash;
pub use values::MAX_TIME_NS;

pub type Result<T> = std::result::Result<T, Error>;

/// Each holds a phrase that names the thing concerned.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nobody answered in time. Whether a write took effect is unknown, and it may be repeated.
    #[error("{0}")]
    Unavailable(String),
    /// To ask again won't help, as with a wrong credential or a newer format.
    #[error("{0}")]
    Refused(String),
    /// It may come back, so this is never a reason to delete anything.
    #[error("{0} is missing from the store")]
    Missing(String),
    #[error("{0} doesn't match its checksum")]
    Damaged(String),
    #[error("the store {0} has been emptied or replaced")]
    Replaced(String),
    #[error("can't {action}: {cause}")]
    Io { action: String, cause: std::io::Error },
}

impl Error {
    /// Whether the store answered, and the answer was not what had been stored.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }

    /// The answer to a client that reads or writes the facts of a deleted sweep.
    pub fn deleted() -> Self {
        Self::Refused("the store has been deleted".into())
    }

    /// `action` completes "can't …".
    pub fn io(action: impl ToString) -> impl Fn(std::io::Error) -> Self {
        move |cause| Self::Io { action: action.to_string(), cause }
    }
}

/// Does slow work on a thread of its own, so that leases are still renewed meanwhile.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work)).await
}

/// What `task` returns. Its panic is passed on.
pub async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(done) => done,
        Err(failure) if failure.is_panic() => std::panic::resume_unwind(failure.into_panic()),
        // The program is ending.
        Err(_) => std::future::pending().await,
    }
}
