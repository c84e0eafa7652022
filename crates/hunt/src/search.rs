//! Fresh seeds, which may be mixed with branches from the moments that few runs have had.
//!
//! A failure that needs three steps, each with a chance of 1 in 100, takes a million fresh seeds. If
//! each step shows in the output, a branch can begin just after it, and some hundreds of runs do.
//! On the corpus that gained nothing (`journal/search.md`), so the user must ask for it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fastrand::Rng;
use tidelock_protocol::{Instant, Span};
use tidelock_runner::{MAX_MOMENTS, Moment};
use tidelock_scenario::Branch;
use tidelock_sweep::{Choice, RunName};

use crate::{FreshSeeds, Strategy};

/// Of the runs, while there is a rare kind. If no branch helps, a hunt still finds what seeds find.
const BRANCH_SHARE: f64 = 0.5;
/// A kind is rare while less than this share of the runs have had it.
const RARE_SHARE: f64 = 0.25;
/// A branch from a kind counts as this much of a run that had it, so a dead end is soon left alone.
const BRANCH_FAMILIARITY: f64 = 0.25;
const MAX_KINDS: usize = 1 << 14;
const MAX_WITNESSES: usize = 8;
const MAX_BRANCHES: usize = 16;

pub struct Search {
    /// A branch from this time on would vary nothing.
    end: Instant,
    may_branch: bool,
    seeds: FreshSeeds,
    /// The fresh seeds that have results. A hunt that resumes passes over them.
    tried: BTreeSet<u64>,
    random: Rng,
    kinds: BTreeMap<u32, Kind>,
    runs: u64,
    /// How many runs there had been when one last showed a new kind.
    runs_at_last_find: u64,
}

/// What is known of a kind of moment.
#[derive(Default)]
struct Kind {
    /// How many runs have had it.
    runs: u64,
    /// How many branches have begun at it.
    branches: u64,
    /// A fair sample of those runs, each with its time.
    witnesses: Vec<(Rc<RunName>, Instant)>,
}

impl Search {
    pub fn new(seed: u64, runs: u64, end: Instant, may_branch: bool) -> Self {
        let (seeds, random) = (FreshSeeds::new(seed, runs), Rng::with_seed(seed));
        Self {
            end,
            may_branch,
            seeds,
            tried: BTreeSet::new(),
            random,
            kinds: BTreeMap::new(),
            runs: 0,
            runs_at_last_find: 0,
        }
    }

    /// One of the rare kinds, if there are any. The rarer it is, the likelier.
    fn choose_kind(&mut self) -> Option<u32> {
        let weights = self.kinds.iter().filter_map(|(&name, kind)| {
            let familiarity = kind.runs as f64 + BRANCH_FAMILIARITY * kind.branches as f64;
            (familiarity < RARE_SHARE * self.runs as f64).then_some((name, familiarity.powi(-2)))
        });
        let mut left = self.random.f64() * weights.clone().map(|(_, weight)| weight).sum::<f64>();
        let mut chosen = weights.skip_while(|(_, weight)| {
            left -= weight;
            left > 0.0
        });
        chosen.next().map(|(name, _)| name)
    }

    /// Siblings, which share their past up to a rare moment.
    fn branch(&mut self, count: usize) -> Option<Vec<RunName>> {
        let name = self.choose_kind()?;
        let kind = self.kinds.get_mut(&name)?;
        kind.branches += count as u64;
        let (parent, at) = self.random.choice(&kind.witnesses)?;
        let sibling = |_| {
            let mut run = RunName::clone(parent);
            let at = *at + Span::from_nanos(self.random.u64(1..100_000));
            run.branches.push(Branch { at, seed: Some(self.random.u32(..).into()) });
            run
        };
        Some((0..count).map(sibling).collect())
    }
}

impl Strategy for Search {
    fn owns(&self, _run: &RunName) -> bool {
        true
    }

    fn choice(&self) -> Choice {
        let (seeds, may_branch) = (self.seeds.clone(), self.may_branch);
        Choice::new(seeds.first().into(), move |run| {
            seeds.includes(run.seed) && (may_branch || run.branches.is_empty())
        })
    }

    fn learn(&mut self, run: &RunName, moments: &[Moment]) {
        self.runs += 1;
        self.tried.extend(run.branches.is_empty().then_some(run.seed));
        if run.branches.len() >= MAX_BRANCHES {
            return;
        }
        let run = Rc::new(run.clone());
        for moment in moments.iter().take(MAX_MOMENTS).filter(|it| it.at < self.end) {
            if !self.kinds.contains_key(&moment.kind) {
                self.runs_at_last_find = self.runs;
                if self.kinds.len() >= MAX_KINDS {
                    continue;
                }
            }
            let kind = self.kinds.entry(moment.kind).or_default();
            let witness = (run.clone(), moment.at);
            kind.runs += 1;
            // A branch shows this machine's files to its seed, so the store may not choose that.
            if !self.seeds.includes(run.seed) {
                continue;
            }
            if kind.witnesses.len() < MAX_WITNESSES {
                kind.witnesses.push(witness);
            } else if let Some(old) = kind.witnesses.get_mut(self.random.u64(..kind.runs) as usize)
            {
                *old = witness;
            }
        }
    }

    fn propose(&mut self, count: usize) -> Vec<RunName> {
        if self.may_branch
            && self.random.f64() < BRANCH_SHARE
            && let Some(branches) = self.branch(count)
        {
            return branches;
        }
        let untried = self.seeds.by_ref().filter(|seed| !self.tried.contains(seed));
        untried.take(count).map(Into::into).collect()
    }

    fn outlook(&self) -> Option<String> {
        let (kinds, last) = (self.kinds.len(), self.runs_at_last_find);
        Some(match kinds {
            0 => "no output to guide it".into(),
            _ if last * 2 > self.runs => format!("{kinds} kinds of line, and still finding more"),
            _ => format!("{kinds} kinds of line, and none new since run {last}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use tidelock_protocol::HostId;

    use super::*;

    /// A search that has seen seeds 1 to 1,000, all with kind 0, and seed 7 with `rare` too.
    fn search(rare: Option<Instant>) -> Search {
        let mut search = Search::new(0, u64::MAX, Instant::from_nanos(1_000_000), true);
        let moment = |kind, at| Moment { kind, at, host: HostId(0) };
        for seed in 1..=1000 {
            let rare = rare.filter(|_| seed == 7).map(|at| moment(1, at));
            search.learn(
                &seed.into(),
                &Vec::from_iter(rare.into_iter().chain([moment(0, Instant::ZERO)])),
            );
        }
        search
    }

    #[test]
    fn half_of_the_runs_branch_from_a_rare_moment_and_the_rest_are_untried_seeds() {
        let at = Instant::from_nanos(500_000);
        let mut search = search(Some(at));
        let (seeds, branches): (Vec<_>, Vec<_>) =
            (0..200).flat_map(|_| search.propose(1)).partition(|run| run.branches.is_empty());
        assert!((80..120).contains(&seeds.len()));
        assert!(seeds.iter().zip(1001..).all(|(run, seed)| run.seed == seed));
        assert!(branches.iter().all(|run| run.seed == 7 && run.branches[0].at > at));
    }

    #[test]
    fn nothing_branches_from_what_is_common_or_comes_after_the_chaos() {
        for mut search in [search(None), search(Some(Instant::from_nanos(1_000_000)))] {
            assert!((0..200).flat_map(|_| search.propose(1)).all(|run| run.branches.is_empty()));
        }
    }
}
