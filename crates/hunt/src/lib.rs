//! Which run to make next in search of a failure, and what the results of many runs say.
//!
//! Nothing here runs or stores anything: a sweep's submitter and workers do. A [`Strategy`] is shown
//! each result and names further runs, each of which replays from nothing. All that it knows comes
//! from the results, so a hunt goes on from its store alone. `docs/hunting.md` has the rest.

pub mod budget;
mod examples;
mod exposure;
pub mod findings;
mod fresh;
mod grep;
mod known;
mod like;
mod odds;
mod search;
mod tally;
pub mod tested;
mod triage;
pub mod verdicts;

use tidelock_runner::Moment;
use tidelock_sweep::{Choice, RunName};

pub use crate::exposure::{Baseline, Exposure, Kinds, OldTrial};
pub use crate::fresh::FreshSeeds;
pub use crate::grep::Query;
pub use crate::known::{Entry, Known, with_entries};
pub use crate::like::Like;
pub use crate::odds::{Comparison, Rate};
pub use crate::search::Search;
pub use crate::tally::{Goal, Tally};
pub use crate::triage::Sorted;

/// What the runs of a hunt or a sweep come to as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Passed,
    Failed,
    /// No run failed, but a named error has stopped one.
    Stopped,
    /// No run failed or was stopped, but one has no result.
    NoResult,
}

pub trait Strategy {
    /// Whether a run that is found in the store counts as one of this hunt's.
    fn owns(&self, run: &RunName) -> bool;

    /// The runs that it could come to make, whatever the store says. Only those count towards its budget.
    fn choice(&self) -> Choice;

    fn learn(&mut self, run: &RunName, moments: &[Moment]);

    /// Runs that one worker can make in a row. Some may be in the store already.
    fn propose(&mut self, count: usize) -> Vec<RunName>;

    /// A few words on whether the runs still show anything new.
    fn outlook(&self) -> Option<String>;
}
