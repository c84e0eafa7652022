//! The values that a fact may have. Others are refused when they are committed, and since a ledger may hold some
//! already, they are left out when it is read.

use crate::{Body, Error, Fact, Held, Order, Result, RunId, Runs, Topic};

/// No scenario can name a later time.
pub const MAX_TIME_NS: u64 = i64::MAX as u64;

impl Fact {
    pub fn check(&self) -> Result<()> {
        let is_possible = match &self.body {
            Body::Attempt(attempt) => attempt.run.is_possible(),
            Body::Blob(blob) => blob.runs.iter().all(|Held { run, .. }| run.is_possible()),
            Body::Inputs { runs, .. } | Body::Order(Order { runs: Runs::Chosen(runs), .. }) => {
                runs.iter().all(RunId::is_possible)
            }
            Body::Large { topic, .. } | Body::LargeGivenUp { topic, .. } => match *topic {
                Topic::Inputs(sweep) | Topic::Runs(sweep) => self.sweep == Some(sweep),
                Topic::Catalog => true,
                _ => false,
            },
            Body::StoreDeleted(_) | Body::StoreCleared { .. } => self.sweep.is_some(),
            Body::Retention(_) => self.sweep.is_none(),
            _ => true,
        };
        require(is_possible, "a fact names a time that no run reaches, or another sweep's topic")
    }

    /// The same for a large fact, which must also be what its `reference` says.
    pub fn check_against(&self, reference: &Self) -> Result<()> {
        let is_as_claimed = (self.sweep, self.topic()) == (reference.sweep, reference.topic())
            && !matches!(self.body, Body::Large { .. });
        require(is_as_claimed, "a large fact is not what it claims to be")?;
        self.check()
    }
}

impl RunId {
    fn is_possible(&self) -> bool {
        self.branches.iter().all(|&(at_ns, _)| at_ns <= MAX_TIME_NS)
    }
}

fn require(holds: bool, problem: &str) -> Result<()> {
    holds.then_some(()).ok_or_else(|| Error::Refused(problem.into()))
}
