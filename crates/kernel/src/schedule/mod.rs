//! Threads as the processor sees them: which are ready, which runs next, what each waits for, and
//! what its calls cost in virtual time.
//!
//! The [`Scheduler`] knows nothing of processes, files or syscalls. Higher layers block and wake
//! threads through it, and the run loop asks it whose turn it is. `current` has the shorthands that
//! handlers use for the calling thread.

mod affinity;
mod attempt;
mod churn;
mod context;
mod counters;
mod current;
mod detached;
mod glimpse;
mod idle;
mod pace;
mod park;
mod proof_budget;
mod recent;
mod recurrence;
mod round;
mod spaces;
mod stall;
mod threads;
mod work;

pub use affinity::Affinity;
pub use churn::Look;
pub use context::{Call, ThreadContext};
pub use counters::Counters;
pub use current::WatchingFiles;
pub use detached::DetachedCall;
pub use idle::{Proof, Quiet, Vain, is_vain_poll};
pub use pace::{CALL_COST, CLOCK_READ_COST, is_clock_read};
pub use spaces::{DeferredWork, Spaces};
pub use threads::{Scheduler, Step};
pub use work::Processors;
