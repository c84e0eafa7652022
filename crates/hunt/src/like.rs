//! Fresh seeds that have one run's kind of chaos.
//!
//! A rebuilt program takes another path, so to repeat the very same strikes proves little. A branch
//! at time zero keeps the kinds, scales, rates and victims that the run's seed chose, and draws the
//! strikes anew. The trials are then independent, and their failures can be counted as a rate.
//!
//! A race that has only been narrowed may need another kind of strike than the one that first showed
//! it. So every other trial has the chaos of its own seed.

use tidelock_protocol::Instant;
use tidelock_runner::{Moment, Recipe};
use tidelock_scenario::Branch;
use tidelock_sweep::RunName;

use crate::{Strategy, fresh_seeds};

pub struct Like {
    /// What the trials that are like the run have. There are none if it had no chaos.
    branches: Vec<Branch>,
    has_chaos_of_its_own: bool,
    seeds: Box<dyn Iterator<Item = u64>>,
}

impl Like {
    pub fn new(seed: u64, run: &Recipe) -> Self {
        let (scenario, known_to_fail) = (&run.scenario, run.seed);
        let start = Branch { at: Instant::ZERO, seed: Some(run.seed) };
        let start = scenario.begins_with_chaos().then_some(start);
        Self {
            branches: start.into_iter().chain(scenario.course().branches.clone()).collect(),
            has_chaos_of_its_own: start.is_some(),
            seeds: Box::new(fresh_seeds(seed).filter(move |&seed| seed != known_to_fail)),
        }
    }

    fn trial(&self, seed: u64) -> RunName {
        match self.has_chaos_of_its_own && seed.is_multiple_of(2) {
            true => seed.into(),
            false => RunName { seed, branches: self.branches.clone() },
        }
    }
}

impl Strategy for Like {
    fn owns(&self, run: &RunName) -> bool {
        *run == self.trial(run.seed)
    }

    fn learn(&mut self, _run: &RunName, _moments: &[Moment]) {}

    fn propose(&mut self, count: usize) -> Vec<RunName> {
        let seeds = Vec::from_iter(self.seeds.by_ref().take(count));
        seeds.into_iter().map(|seed| self.trial(seed)).collect()
    }

    fn outlook(&self) -> Option<String> {
        None
    }
}
