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
//! This crate has the submitter and the worker. [`tidelock_store`] has the store and its protocol, and
//! [`tidelock_dispatch`] the dispatcher.
//!
//! `docs/sweeps.md` is the user's guide.

mod admission;
mod billing;
mod blame;
mod bundle;
mod choice;
mod commit;
mod forked;
mod local;
mod lost_views;
mod namesakes;
mod origin;
mod outset;
mod packing;
mod proposal;
mod remake;
mod repair;
mod runner;
mod scratch;
mod screen;
mod simulator;
mod submitter;
#[cfg(test)]
mod tests;
mod worker;
mod workplace;

use tidelock_dispatch::{self as dispatch, backpressure};
use tidelock_ledger::blocking;
use tidelock_store::{
    archive, attempt, beginning, blob, builds, contents, error, feed, history, identity, job,
    layers, location, reach, receipt, traces, unix_time_ms, watch,
};

pub use admission::{JobSlot, Parallelism};
pub use bundle::copy_inputs;
pub use choice::Choice;
pub use proposal::Proposal;
pub use repair::repair;
pub use runner::{Runner, Setup};
pub use simulator::{CHILD_ROLE, ChildProcess, serve_parent};
pub use submitter::{Guide, Inquiry, Placement, Settled, Submitter, Workers};
pub use tidelock_dispatch::backpressure::{Activity, Bottleneck};
pub use tidelock_engine::machine::cpu_of_family;
pub use tidelock_runner::PackMode;
pub use tidelock_store::{
    Audit, Auditor, Build, Collected, CopiedInputs, Definition, Error, ExpiredRun, History,
    InputRequest, Job, Layers, MAX_LEASE, MIN_LEASE, Order, OrderId, Policy, Result, RunName,
    RunResult, Seeds, State, Store, Survey, Sweep, Terms, Watch, WorkerId, fetch_build,
    receipts_folder,
};
#[cfg(feature = "fleet")]
pub use tidelock_store::{bucket_as_shelf, is_letter_of_name};
pub use worker::{Executor, Line, Stay, Worker};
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
