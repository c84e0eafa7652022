//! Which run to make next in search of a failure, and what the results say of a fix.
//!
//! Nothing here runs or stores anything: a sweep's submitter and workers do. A [`Strategy`] is shown
//! each result and names further runs, each of which replays from nothing. All that it knows comes
//! from the results, so a hunt goes on from its store alone. `docs/hunting.md` has the rest.

mod like;
mod odds;
mod search;

use tidelock_runner::Moment;
use tidelock_sweep::RunName;

pub use crate::like::Like;
pub use crate::odds::{Comparison, Rate};
pub use crate::search::Search;

/// Hunts with different seeds have no run in common, unless one tries more fresh seeds than this.
const SEEDS_PER_HUNT: u64 = 1_000_000;

pub trait Strategy {
    /// Whether a run that is found in the store counts as one of this hunt's.
    fn owns(&self, run: &RunName) -> bool;

    fn learn(&mut self, run: &RunName, moments: &[Moment]);

    /// Runs that one worker can make in a row. Some may be in the store already.
    fn propose(&mut self, count: usize) -> Vec<RunName>;

    /// A few words on whether the runs still show anything new.
    fn outlook(&self) -> Option<String>;
}

/// The seeds that a hunt with this seed tries, in order.
fn fresh_seeds(hunt: u64) -> impl Iterator<Item = u64> {
    (1..).map(move |count| hunt.wrapping_mul(SEEDS_PER_HUNT).wrapping_add(count))
}
