//! The runs that a submitter has made again, beyond the sample: its first, its first failure, and those that
//! checkers may have failed only because their machine was sick.

use tracing::warn;

use super::Submitter;
use crate::attempt::{Entry, Event};
use crate::{Error, History, Policy, Result, RunName};

impl Submitter {
    /// Names the first run in the policy. Workers find the first failure themselves, unless an earlier command that
    /// wanted no reruns has stored it.
    pub(super) fn name_first_runs(&mut self) {
        let fold = self.feed.fold.clone();
        let survey = &fold.lock().survey;
        let first_if_none_is_confirmed = |is_chosen: fn(&History) -> bool| {
            let mut runs = survey.values().filter(|run| self.follows(&run.name) && is_chosen(run));
            let first = runs.clone().next()?.name.clone();
            runs.all(|run| !run.was_rerun() && !run.results().any(|result| result.wants_rerun))
                .then_some(first)
        };
        let first_failure = first_if_none_is_confirmed(History::has_failed);
        let first_run = match &self.asked {
            Some(asked) => asked.runs().next(),
            None => first_if_none_is_confirmed(|_| true),
        };
        self.policy.first_run = first_run.as_ref().map(RunName::number);
        self.policy.first_failure = first_failure.as_ref().map(RunName::number);
    }

    /// Whether the run lacks only a rerun, and lower runs with its failures have had theirs.
    pub(super) fn is_covered(&self, history: &History, policy: &Policy) -> bool {
        let survey = &self.feed.fold.lock().survey;
        survey.is_covered(history, policy, |run| self.follows(run))
    }

    /// Returns the runs that may have been [covered](Self::is_covered) by the news of `runs`.
    pub(super) fn covered_by(&self, runs: &[RunName]) -> Vec<RunName> {
        let survey = &self.feed.fold.lock().survey;
        let wishes = survey.rerun_wishes();
        let lowest = runs.iter().filter(|run| wishes.contains(run)).min();
        lowest.map(|lowest| wishes.range(lowest..).cloned().collect()).unwrap_or_default()
    }

    /// A sick machine and then a sound one leave the same records as the other way round, so only the user can say that
    /// the later verdict is the true one.
    pub(super) fn keep_reported_failures(&mut self) {
        if self.sweep.definition.has_checkers() {
            let fold = self.feed.fold.clone();
            let survey = &fold.lock().survey;
            let unvouched = survey.values().filter(|run| run.grounds_for_doubt().is_some());
            self.reported = unvouched.map(|run| run.name.clone()).collect();
        }
        if self.asked.is_some() && self.reported.iter().any(|run| self.follows(run)) {
            warn!(
                "checkers failed seeds before any had passed. If their machine was to blame, give --retry"
            );
        }
    }

    /// Has the runs made again that checkers failed before any run had passed, if one has by now. Otherwise
    /// a command that `is_retrying` tries one of them, since its machines may have been mended. Returns whether
    /// there was any.
    pub(super) async fn doubt_checkers(&self, is_retrying: bool) -> Result<bool> {
        if !self.sweep.definition.has_checkers() {
            return Ok(false);
        }
        let doubts = {
            let survey = &self.feed.fold.lock().survey;
            let runs = survey.values().filter(|run| self.follows(&run.name));
            let has_pass =
                runs.clone().any(|run| run.results().any(|result| result.failures.is_empty()));
            let doubts = runs.filter(|run| !self.reported.contains(&run.name)).filter_map(|run| {
                Some(Entry::now(Event::Doubted(run.grounds_for_doubt()?)).to_body(&run.name))
            });
            Vec::from_iter(doubts.take(if has_pass { usize::MAX } else { is_retrying.into() }))
        };
        if doubts.is_empty() {
            return Ok(false);
        }
        match self.sweep.commit(doubts).await {
            Err(Error::Denied(_)) => return Ok(false),
            committed => committed?,
        }
        self.feed.catch_up().await.map(|()| true)
    }
}
