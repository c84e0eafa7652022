//! A submitter whose runs are not known in advance: a [`Guide`] chooses them from the results so far.
//!
//! A chosen run is in the ledger before it begins, and is *owed* until it needs nothing more. Every hunt in
//! that store first takes up the runs that are owed, whatever is left of its budget.

use std::cell::RefCell;
use std::ops::ControlFlow;

use super::review::awaits_second_run;
use super::{Submitter, Workers};
use crate::job::Policy;
use crate::{History, Result, RunName, Runner, Sweep};

/// A worker can claim any number of slots, so no fleet has more runs than this queued.
const MAX_OUTSTANDING: usize = 50_000;

pub trait Guide {
    /// Is shown each run once it needs nothing more, but the first run once it has passed, and again if its rerun differs.
    fn learn(&mut self, history: &History);

    /// Whether to stop now, without the runs that are outstanding, since they can't bring a pass.
    fn is_satisfied(&self) -> bool;

    fn job_size(&self) -> usize;

    /// Further runs, or none if those that are outstanding may be enough.
    fn propose(&mut self, outstanding: usize) -> Vec<RunName>;
}

impl Submitter {
    /// Shows `guide` all that the store has, in the order in which it was made.
    pub async fn guided(
        sweep: &Sweep,
        workers: Workers,
        local_runner: Runner,
        policy: Policy,
        guide: &RefCell<impl Guide>,
    ) -> Result<Self> {
        let mut submitter = Self::new(sweep, workers, local_runner, policy).await?;
        submitter.forgive_machines_faults().await?;
        submitter.keep_reported_failures();
        submitter.name_first_runs();
        let policy = submitter.policy;
        let fold = submitter.feed.fold.clone();
        let fold = fold.lock();
        let (mut known, owed): (Vec<_>, Vec<_>) =
            fold.survey.values().partition(|history| history.need(&policy).is_none());
        known.sort_by_key(|history| history.entries.last().map(|entry| entry.attempt));
        known.iter().for_each(|history| guide.borrow_mut().learn(history));
        submitter.outstanding = owed.iter().map(|history| history.name.clone()).collect();
        submitter.chosen = known.iter().chain(&owed).map(|history| history.name.clone()).collect();
        Ok(submitter)
    }

    /// Follows `guide` until it wants no more. At least `jobs` jobs are outstanding meanwhile.
    pub async fn explore(&mut self, guide: &RefCell<impl Guide>, jobs: usize) -> Result<()> {
        if guide.borrow().is_satisfied() {
            self.outstanding.retain(|run| self.feed.fold.read(run, awaits_second_run));
            self.is_stopping = true;
            if self.outstanding.is_empty() {
                return self.await_copies().await;
            }
        }
        let (capacity, is_shared) = (self.capacity.subscribe(), self.crew.is_fleet());
        let watcher = &mut |history: &History| {
            guide.borrow_mut().learn(history);
            if guide.borrow().is_satisfied() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        let more = &mut |outstanding| {
            let size = guide.borrow().job_size();
            // A run that is chosen early can't learn from those before it. But a fleet's next jobs must be
            // queued before the results of the last are here.
            let wanted = if is_shared {
                capacity.borrow().max(jobs * size).min(MAX_OUTSTANDING / 2) * 2
            } else {
                (jobs + jobs / 2) * size
            };
            if outstanding + size <= wanted {
                guide.borrow_mut().propose(outstanding)
            } else {
                Vec::new()
            }
        };
        self.follow(watcher, more).await
    }

    /// Makes outstanding what `more` asks for, and returns it as it was asked for.
    pub(super) fn extend(&mut self, more: &mut More<'_>) -> Vec<Vec<RunName>> {
        let mut groups = Vec::new();
        while !self.is_stopping
            && let mut names = more(self.outstanding.len() - self.shown_early.len())
            && !names.is_empty()
        {
            names.retain(|run| self.chosen.insert(run.clone()));
            self.outstanding.extend(names.iter().cloned());
            groups.push(names);
        }
        groups
    }
}

/// Is told how many runs are outstanding, and may ask for some more.
pub(super) type More<'a> = dyn FnMut(usize) -> Vec<RunName> + 'a;
