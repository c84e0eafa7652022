//! Runs many seeds, on one machine or a thousand, so that each gets exactly one result.
//!
//! ```text
//!   Submitter ──orders──► Store ──facts──► Dispatcher ──jobs──► Worker ─► Runner ─► a child runs the seed
//!       ▲                 │   ▲                                             │
//!       └───── results ───┘   └──────────────── traces and results ─────────┘
//! ```
//!
//! On one machine all of these are in one process, and the store is a folder.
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
//!    only then commits their results (`commit.rs`). A worker that dies half way leaves only a blob that
//!    the ledger doesn't know, which begins with its own results (`blob.rs`, `adopt.rs`).
//! 3. **Readers decide the result.** All the facts of a run are its [`History`], which gives one
//!    [`State`]. Results with equal digests are one. Unequal digests are never merged or chosen between:
//!    the run has diverged. A result with no copy of its trace left is lost (`history.rs`, `watch.rs`).
//! 4. **Jobs are only a hint.** The dispatcher compares the ledger with what was ordered, and hands out
//!    what is missing. It keeps no state of its own, so it may die too, and another can take over.
//! 5. **Only the ledger orders a deletion,** and only after better copies of the same runs have been read
//!    (`collect.rs`). Nothing is concluded from age or absence, so that is safe at any time.
//!
//! `docs/sweeps.md` is the user's guide.

mod admission;
mod adopt;
mod archive;
mod attempt;
mod audit;
mod backpressure;
mod beginning;
mod blame;
mod blob;
mod builds;
mod bundle;
mod census;
mod choice;
mod collect;
mod commit;
mod contents;
mod definition;
pub mod dispatch;
mod error;
mod examine;
mod expiry;
mod feed;
mod history;
mod identity;
mod job;
mod layers;
mod local;
mod location;
mod name;
mod origin;
mod outset;
mod packing;
mod reach;
mod receipt;
mod repair;
mod runner;
mod scratch;
mod scrub;
mod seeds;
mod simulator;
mod store;
mod submitter;
mod survey;
mod sweep;
#[cfg(test)]
mod tests;
mod traces;
mod unfounded;
mod watch;
mod worker;
mod workplace;

use tidelock_ledger::blocking;

pub use admission::{JobSlot, Parallelism};
pub use attempt::RunResult;
pub use audit::Audit;
pub use backpressure::{Activity, Bottleneck};
pub use builds::fetch_build;
pub use bundle::InputRequest;
pub use census::{InputCensus, InputCount};
pub use choice::Choice;
pub use collect::Collected;
pub use definition::{Definition, Proposal};
pub use error::{Error, Result};
pub use expiry::ExpiredRun;
pub use history::{History, State};
pub use job::{Build, Job, MAX_LEASE, Order, OrderId, Policy, Terms, WorkerId};
pub use layers::Layers;
pub use name::RunName;
pub use reach::Auditor;
pub use receipt::receipts_folder;
pub use runner::{Runner, Setup};
pub use seeds::Seeds;
pub use simulator::{CHILD_COMMAND, ChildProcess, serve_parent};
pub use store::Store;
#[cfg(feature = "fleet")]
pub use store::bucket_as_shelf;
pub use submitter::{Guide, Inquiry, Settled, Submitter, Workers};
pub use survey::Survey;
pub use sweep::Sweep;
pub use tidelock_engine::machine::cpu_of_family;
pub use tidelock_runner::PackMode;
pub use traces::CopiedInputs;
pub use watch::Watch;
pub use worker::{Executor, Line, Worker};
pub use workplace::Workplace;

/// Gives a worker's metrics their help, and shows those that are still zero.
pub fn describe_metrics() {
    let counters = [
        ("tidelock_nondeterministic_seeds_total", "Runs whose digest differed from an earlier one"),
        ("tidelock_queue_errors_total", "Requests for a job that failed"),
        ("tidelock_store_retries_total", "Requests to the store that had to be repeated"),
        ("tidelock_stored_bytes_total", "Bytes of packed runs that were stored"),
    ];
    for (name, help) in counters {
        metrics::describe_counter!(name, help);
        metrics::counter!(name).increment(0);
    }
    metrics::describe_counter!("tidelock_seeds_total", "Attempts at seeds, by what came of them");
    metrics::describe_gauge!("tidelock_jobs", "Jobs that this worker has taken");
    metrics::gauge!("tidelock_jobs").set(0);
    metrics::describe_histogram!("tidelock_run_seconds", "Time in the simulator, for each seed");
    metrics::describe_histogram!("tidelock_coordination_seconds", "All other time, for each job");
}

/// By this machine's clock, which other machines need not agree with.
fn unix_time_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
