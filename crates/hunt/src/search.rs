//! Fresh seeds, mixed with branches from the moments that few runs have had.
//!
//! A failure that needs three steps, each with a chance of 1 in 100, takes a million fresh seeds. If
//! each step shows in the output, a branch can begin just after it, and some hundreds of runs do.
//! `journal/search.md` has the figures behind the constants.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use fastrand::Rng;
use tidelock_protocol::{Instant, Span};
use tidelock_runner::{MAX_MOMENTS, Moment};
use tidelock_scenario::Branch;
use tidelock_sweep::RunName;

use crate::{Strategy, fresh_seeds};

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
    /// When chaos may strike.
    chaos: Range<Instant>,
    seeds: Box<dyn Iterator<Item = u64>>,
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
    pub fn new(seed: u64, chaos: Range<Instant>) -> Self {
        let (seeds, random) = (Box::new(fresh_seeds(seed)), Rng::with_seed(seed));
        Self { chaos, seeds, random, kinds: BTreeMap::new(), runs: 0, runs_at_last_find: 0 }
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

    fn learn(&mut self, run: &RunName, moments: &[Moment]) {
        self.runs += 1;
        if run.branches.len() >= MAX_BRANCHES {
            return;
        }
        let run = Rc::new(run.clone());
        for moment in moments.iter().take(MAX_MOMENTS).filter(|it| it.at < self.chaos.end) {
            if !self.kinds.contains_key(&moment.kind) {
                self.runs_at_last_find = self.runs;
                if self.kinds.len() >= MAX_KINDS {
                    continue;
                }
            }
            let kind = self.kinds.entry(moment.kind).or_default();
            let witness = (run.clone(), moment.at);
            kind.runs += 1;
            if kind.witnesses.len() < MAX_WITNESSES {
                kind.witnesses.push(witness);
            } else if let Some(old) = kind.witnesses.get_mut(self.random.u64(..kind.runs) as usize)
            {
                *old = witness;
            }
        }
    }

    fn propose(&mut self, count: usize) -> Vec<RunName> {
        let branches = (self.random.f64() < BRANCH_SHARE).then(|| self.branch(count));
        branches
            .flatten()
            .unwrap_or_else(|| self.seeds.by_ref().take(count).map(Into::into).collect())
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
