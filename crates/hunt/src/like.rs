//! Fresh seeds that have one run's kind of chaos.
//!
//! A rebuilt program takes another path, so to repeat the very same strikes proves little. A branch
//! at time zero keeps the kinds, scales, rates and victims that the run's seed chose, and draws the
//! strikes anew. The trials are then independent, and their failures can be counted as a rate.
//!
//! A race that has only been narrowed may need another kind of strike than the one that first showed
//! it. So every other trial has the chaos of its own seed, even if the run had none.
//!
//! The trials stop after 20 failures with the run's signatures. The old programs' rate is unknown if they are gone, or if the two
//! scenarios differ in more than programs, arguments, variables and files. A trial that gave no result, left a check undecided or
//! failed in another way counts against a fix.

use tidelock_protocol::Instant;
use tidelock_runner::{Moment, Recipe};
use tidelock_scenario::Branch;
use tidelock_sweep::{Choice, RunName};

use crate::{FreshSeeds, Strategy};

#[derive(Clone)]
pub struct Like {
    /// What the trials that are like the run have.
    branches: Vec<Branch>,
    /// Whether a trial has chaos without a branch that brings it.
    has_chaos: bool,
    seeds: FreshSeeds,
    known_to_fail: u64,
}

impl Like {
    /// `has_chaos` tells whether the scenario of the trials begins with chaos.
    pub fn new(seeds: FreshSeeds, run: &Recipe, has_chaos: bool) -> Self {
        let (scenario, known_to_fail) = (&run.scenario, run.seed);
        seeds.make_up_for(known_to_fail);
        let start = scenario.begins_with_chaos().then_some(chaos_of(run.seed));
        Self {
            branches: start.into_iter().chain(scenario.course().branches.clone()).collect(),
            has_chaos,
            seeds,
            known_to_fail,
        }
    }

    fn trial(&self, seed: u64) -> RunName {
        let branches = match seed.is_multiple_of(2) {
            true => Vec::from_iter((!self.has_chaos).then_some(chaos_of(seed))),
            false => self.branches.clone(),
        };
        RunName { seed, branches }
    }
}

fn chaos_of(seed: u64) -> Branch {
    Branch { at: Instant::ZERO, seed: Some(seed) }
}

impl Strategy for Like {
    fn owns(&self, run: &RunName) -> bool {
        *run == self.trial(run.seed)
    }

    fn choice(&self) -> Choice {
        let like = self.clone();
        let includes = move |run: &RunName| like.owns(run) && like.seeds.includes(run.seed);
        Choice::new(self.trial(self.seeds.first()), includes)
    }

    fn learn(&mut self, _run: &RunName, _moments: &[Moment]) {}

    fn propose(&mut self, count: usize) -> Vec<RunName> {
        let seeds =
            Vec::from_iter(self.seeds.by_ref().filter(|&it| it != self.known_to_fail).take(count));
        seeds.into_iter().map(|seed| self.trial(seed)).collect()
    }

    fn outlook(&self) -> Option<String> {
        None
    }
}
