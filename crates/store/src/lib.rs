//! A sweep's store: what its facts and its blobs mean, and how they are checked, repaired and freed. It makes no run.
//!
//! # The store's protocol
//!
//! Workers may die or stall at any moment, and the dispatcher may lose or repeat jobs. No lock or
//! lease protects a result. The protocol rests instead on runs being deterministic, which makes
//! running a seed twice harmless:
//!
//! 1. **A store is a ledger and shelves** (`tidelock_ledger`, `store/`). Facts are only ever added, and a
//!    blob is written once and believed only by its hash. So any request can be repeated.
//! 2. **An attempt commits by adding its facts last.** It stores the traces of its runs as one blob, and
//!    only then commits their results. A worker that dies half way leaves only a blob that
//!    the ledger doesn't know, which begins with its own results (`blob.rs`, `adopt.rs`).
//! 3. **Readers decide the result.** All the facts of a run are its [`History`], which gives one
//!    [`State`]. Results with equal digests are one. Unequal digests are never merged or chosen between:
//!    the run has diverged. A result with no copy of its trace left is lost (`history.rs`, `watch.rs`).
//! 4. **Jobs are only a hint.** The dispatcher compares the ledger with what was ordered, and hands out
//!    what is missing. It keeps no state of its own, so it may die too, and another can take over.
//! 5. **Only the ledger orders a deletion,** and only after better copies of the same runs have been read
//!    (`collect.rs`). Nothing is concluded from age or absence, so that is safe at any time.

mod adopt;
pub mod archive;
pub mod attempt;
mod audit;
pub mod beginning;
pub mod blob;
pub mod builds;
mod census;
mod collect;
pub mod contents;
mod definition;
pub mod error;
mod examine;
mod expiry;
pub mod feed;
pub mod history;
pub mod identity;
pub mod job;
pub mod layers;
pub mod location;
mod name;
pub mod reach;
mod reading;
pub mod receipt;
mod scrub;
mod seeds;
pub mod shared_reruns;
pub mod store;
mod survey;
pub mod sweep;
pub mod traces;
mod unfounded;
pub mod watch;

use tidelock_ledger::blocking;

pub use attempt::RunResult;
pub use audit::Audit;
pub use builds::fetch_build;
pub use census::{Census, Counted, InputCount, StoreEntry, Usage};
pub use collect::Collected;
pub use definition::Definition;
pub use error::{Error, Result};
pub use expiry::ExpiredRun;
pub use history::{History, State};
pub use identity::{is_letter_of_name, name_with_id};
pub use job::{Build, Job, MAX_LEASE, MIN_LEASE, Order, OrderId, Policy, Terms, WorkerId};
pub use layers::{InputRequest, Layers};
pub use name::RunName;
pub use reach::Auditor;
pub use receipt::receipts_folder;
pub use seeds::Seeds;
pub use store::Store;
#[cfg(feature = "fleet")]
pub use store::bucket_as_shelf;
pub use survey::Survey;
pub use sweep::Sweep;
pub use traces::CopiedInputs;
pub use watch::Watch;

/// By this machine's clock, which other machines need not agree with.
pub fn unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
