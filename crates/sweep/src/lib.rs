//! Runs many seeds, on one machine or a thousand, so that each gets exactly one result.
//!
//! ```text
//!   Submitter ──jobs──► Queue ──jobs──► Worker ─► Runner ─► a child process runs the seed
//!       ▲                                            │
//!       └────────────── reads ── Store ◄── writes ───┘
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
//! 1. **Objects are immutable, and named by their checksum.** So writers never conflict, and any
//!    request can be repeated. There are four exceptions. A sweep's head, its layers of inputs and
//!    the turn to rebuild its queue are claimed with an atomic put-if-absent (`identity.rs`,
//!    `layers.rs`, `recovery.rs`), and one stamp is overwritten before any deletion (`records.rs`).
//! 2. **An attempt commits by writing its record last.** It stores the parts of the trace and reads
//!    each back, and only then writes an *attempt record* that names them and the run's digest
//!    (`commit.rs`). Many short runs are committed together, with their records, as one *batch*
//!    object (`batch.rs`). A worker that dies half way leaves only parts that nothing names.
//! 3. **Readers decide the result.** All the records of a run are its [`History`], which gives one
//!    [`State`]. Records with equal digests are one result. Unequal digests are never merged or
//!    chosen between: the run is reported as diverged (`history.rs`). A record counts only if it
//!    was made with the sweep's files (`provenance.rs`).
//! 4. **The queue is only a hint.** A [`Submitter`] compares the store with the seeds that were
//!    asked for, and queues what is missing. It keeps no state of its own, so it may die too, and
//!    another can take over. It leaves an *order* in the store (`orders.rs`), from which the workers
//!    build the queue again if it is lost while no submitter is there (`recovery.rs`).
//! 5. **Garbage collection deletes a copy only after reading a later, complete copy of the same
//!    run** (`collect.rs`). It concludes nothing from age or absence, so it is safe at any time.
//!
//! `sweep.rs` has the layout of the keys, and `docs/sweeps.md` is the user's guide.

mod admission;
mod archive;
mod attempt;
mod audit;
mod backpressure;
mod batch;
mod blame;
mod bundle;
mod choice;
mod collect;
mod commit;
mod contents;
mod definition;
pub mod dispatch;
mod error;
mod history;
mod identity;
mod job;
mod layers;
mod local;
mod location;
mod name;
mod origin;
mod packing;
mod provenance;
mod records;
mod repair;
mod runner;
mod scratch;
mod seeds;
mod simulator;
mod store;
mod submitter;
mod sweep;
#[cfg(test)]
mod tests;
mod traces;
#[cfg(not(feature = "fleet"))]
mod without_fleet;
mod worker;
mod workplace;

pub use admission::JobSlot;
pub use attempt::RunResult;
pub use audit::Audit;
pub use backpressure::{Activity, Bottleneck};
pub use bundle::InputRequest;
pub use choice::Choice;
pub use collect::Collected;
pub use definition::{Definition, Proposal};
pub use error::{Error, Result};
pub use history::{CheckLevel, History, State};
pub use job::{Build, Job, Order, OrderId, Policy, Terms, WorkerId};
pub use name::RunName;
pub use records::Survey;
pub use runner::{Runner, Setup};
pub use seeds::Seeds;
pub use simulator::{CHILD_COMMAND, ChildProcess, serve_parent};
pub use store::Store;
pub use submitter::{Guide, Submitter};
pub use sweep::Sweep;
pub use traces::CopiedInputs;
pub use worker::{Executor, Line, Worker};
pub use workplace::Workplace;

/// Gives a worker's metrics their help, and shows those that are still zero.
pub fn describe_metrics() {
    let counters = [
        ("tidelock_nondeterministic_seeds_total", "Runs whose digest differed from an earlier one"),
        ("tidelock_queue_errors_total", "Requests for a job that failed"),
        ("tidelock_store_retries_total", "Requests to the store that had to be repeated"),
        ("tidelock_stored_bytes_total", "Bytes of packed runs that were stored and read back"),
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

/// Does slow work on a thread of its own, so that leases are still renewed meanwhile.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work)).await
}

async fn joined<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(done) => done,
        Err(failure) if failure.is_panic() => std::panic::resume_unwind(failure.into_panic()),
        // The program is ending.
        Err(_) => std::future::pending().await,
    }
}
