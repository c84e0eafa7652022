//! What a submitter does about one run when the ledger has news of it: it shows the run, goes on waiting, or makes it here.

use std::io;
use std::sync::Arc;

use tracing::warn;

use super::{Submitter, Watcher, tolerate};
use crate::choice::ALLOW_FILES;
use crate::history::Need;
use crate::job::{Job, Purpose};
use crate::runner::Done;
use crate::{Error, History, Result, RunName, blame};

/// After so many runs in a row for which no machine was fit, the rest would fare no better.
const MAX_POSTPONED_RUNS: u32 = 3;

impl Submitter {
    pub(super) fn has_stopped(&mut self) -> bool {
        self.is_stopping && {
            self.unchecked.retain(|run| self.feed.fold.read(run, awaits_second_run));
            self.unchecked.is_empty()
        }
    }

    /// Takes in all the news that there is, so that a hunt orders its next runs together.
    pub(super) async fn review_all(
        &mut self,
        mut runs: Vec<RunName>,
        watcher: &mut Watcher<'_>,
    ) -> Result<()> {
        runs.extend(std::iter::from_fn(|| self.news.try_recv().ok()).flatten());
        runs.extend(self.covered_by(&runs));
        for run in runs {
            if self.outstanding.contains(&run) {
                self.review(&run, watcher).await?;
            }
        }
        Ok(())
    }

    /// Acts on what is known of an outstanding run.
    pub(super) async fn review(&mut self, run: &RunName, watcher: &mut Watcher<'_>) -> Result<()> {
        let mut history = self.feed.fold.history(run);
        self.heed_screen_of(&history);
        let can_go_on = !history.is_waiting() || self.supply(&mut history).await?;
        if can_go_on
            && history.need(&self.policy).is_some()
            && !self.is_covered(&history, &self.policy)
        {
            self.unchecked.extend(awaits_second_run(&history).then(|| run.clone()));
            // A hunt orders little until it has seen one run, so it doesn't wait for that run's rerun.
            if self.asked.is_none()
                && self.policy.names_as_first(run)
                && history.need(&self.policy) == Some(Need::Rerun)
                && !history.has_failed()
                && self.shown_early.insert(run.clone())
            {
                self.is_stopping |= watcher(&history).is_break();
            }
            return Ok(());
        }
        if self.unchecked.contains(run) && history.is_overruled() {
            warn!(
                "a checker failed seed {run} before any seed had passed, and passes it now, which counts"
            );
        }
        self.outstanding.remove(run);
        self.unchecked.remove(run);
        if !self.shown_early.remove(run) || history.has_failed() {
            self.is_stopping |= watcher(&history).is_break();
        }
        let reason = history.given_up(&self.policy).filter(|_| history.is_postponed());
        self.postponed_in_a_row = reason.map_or(0, |_| self.postponed_in_a_row + 1);
        if let Some(reason) = reason.filter(|_| self.postponed_in_a_row >= MAX_POSTPONED_RUNS) {
            let (action, cause) = ("run seeds on any machine".into(), io::Error::other(reason));
            // The workers would only go on to postpone every other seed.
            (self.is_stopping, self.outage) = (true, Some(Error::Machine { action, cause }));
        }
        Ok(())
    }

    /// Adds what a waiting run lacks. Returns whether that could be done.
    async fn supply(&mut self, history: &mut Arc<History>) -> Result<bool> {
        let run = history.name.clone();
        let Some(input) = self.local_runner.bundle.lacks(history).await? else {
            self.crew.tell_inputs(self.sweep.id, self.local_runner.bundle.layers().await?.listing);
            return Ok(true);
        };
        if !self.local_runner.sees_origin(&run) {
            if self.local_runner.origin.is_some() {
                warn!("you didn't ask for seed {run}, which is waiting; {ALLOW_FILES}");
            } else if let Some(loss) = history.loss() {
                warn!("seed {run} can't be run again: {loss}");
            }
            return Ok(false);
        }
        // Anybody may have written that record. Only a run here shows what guests really read.
        warn!("seed {run} is waiting for {}; running it here", input.path);
        *history = self.run_here(&run, Need::Result).await?;
        Ok(true)
    }

    /// Runs a seed here, where the bundle can grow as it goes, until it has no such `need`.
    pub(super) async fn run_here(&mut self, run: &RunName, need: Need) -> Result<Arc<History>> {
        let mut may_restore = self.crew.is_fleet();
        loop {
            let history = self.feed.fold.history(run);
            if history.need(&self.policy) != Some(need) {
                return Ok(history);
            }
            let purpose = if need == Need::Result { Purpose::Run } else { Purpose::Rerun };
            let purpose = blame::give_up(&history, self.local_runner.id).unwrap_or(purpose);
            let job = Job::new(vec![history.task()], purpose, history.policy(self.policy));
            let job = Job { is_retry: history.has_failed_attempts(), ..job };
            let (slot, mut done) = (self.local_runner.admission.enter().await, Done::default());
            let attempted = self.local_runner.attempt(&job, slot, &mut done).await;
            self.memory_bytes = self.memory_bytes.max(done.memory_bytes);
            let attempted = match attempted {
                Err(error) if error.is_damage() && may_restore => self
                    .local_runner
                    .restore_lacking_inputs()
                    .await
                    .inspect(|()| may_restore = false),
                attempted => attempted,
            };
            tolerate(attempted, self.crew.is_fleet())?;
            while tolerate(self.feed.catch_up().await, self.crew.is_fleet())?.is_none() {}
        }
    }
}

/// Whether the run is to be confirmed. Even a submitter that is stopping sees that through.
pub(super) fn awaits_second_run(history: &History) -> bool {
    history.is_in_doubt() || history.results().any(|result| result.wants_rerun)
}
