//! From a failing run to a smaller scenario that fails in the same way, or to the moment at which it
//! went wrong ([`Explainer`]). Both work by running variants of the scenario again.
//!
//! The search is greedy. Each step makes a list of smaller variants and moves to the first that
//! still fails. Several of the list run at once, but the first *in the list* wins, so the result
//! doesn't depend on how many do.

mod budget;
mod downsize;
mod explain;
mod judge;
mod marks;
mod race;
mod search;
mod trials;

use std::io;

pub use crate::budget::Budget;
pub use crate::downsize::downsize;
pub use crate::explain::{Conclusion, Explainer, Explanation, Odds, Place, Step};
pub use crate::search::{Limits, Progress, Search};
pub use crate::trials::{Cast, Launcher, Manner};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("interrupted")]
    Interrupted,
    #[error("the core time is used up")]
    OutOfTime,
    #[error("can't try a smaller scenario")]
    Io(#[from] io::Error),
    /// To count that as a pass would make the result depend on the machine.
    #[error("a smaller scenario gave no result ({status}):\n{said}")]
    NoResult { status: std::process::ExitStatus, said: String },
    #[error("can't read the run of a smaller scenario")]
    Trace(#[from] tidelock_trace::Error),
    #[error(transparent)]
    Scenario(#[from] Box<tidelock_scenario::Error>),
    #[error("the run no longer fails with `{0}`")]
    NotReproduced(String),
}

pub type Result<T> = std::result::Result<T, Error>;
