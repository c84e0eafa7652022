//! How `explain` makes its runs, and how many it can afford.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tempfile::NamedTempFile;
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::Variant;

use super::suspects::{self, Suspect};
use super::{Explainer, INSTANT, RUNS_FOR_ODDS, has_failure};
use crate::trials::{Manner, Trial};
use crate::{Result, race};

/// A whole run that is expected to fail is cut short so long after the latest trial did.
const MARGIN: Span = Span::from_millis(500);

/// What has not gone into whole runs, and so says nothing of their cost.
#[derive(Default)]
pub struct Aside {
    runs: u32,
    time: Duration,
    /// What the latest such step took.
    latest: Duration,
}

impl<'a> Explainer<'a, '_> {
    fn spent(&self) -> Duration {
        (self.budget.spent)()
    }

    /// Returns whether runs are too dear for the odds and for the last fault, which take dozens.
    pub(super) fn is_dear(&self) -> bool {
        self.found_in.is_some() && self.runs_left() < RUNS_FOR_ODDS
    }

    /// Notes what is still in doubt, in case the search goes no further.
    pub(super) fn note_doubt(&mut self, suspects: &[Suspect]) {
        if self.found.turning_point.is_none() {
            let ends = suspects.first().zip(suspects.last());
            let between = ends.map(|(first, last)| [first.event.at, last.event.at + INSTANT]);
            self.likeliest = between.zip(suspects::likeliest(suspects).copied());
        }
    }

    /// How many more whole runs can be afforded. The first always can.
    pub(super) fn runs_left(&self) -> u32 {
        if self.trials.launcher.is_interrupted.load(Relaxed) {
            return 0;
        }
        let (spent, runs) = (self.spent(), self.trials.made.load(Relaxed) - self.aside.runs);
        let Some(mean) = spent.saturating_sub(self.aside.time).checked_div(runs) else { return 1 };
        // Some runs cost more than the mean, so budget for half a run is kept back.
        (self.budget.core_time.saturating_sub(spent).div_duration_f64(mean) - 0.5) as u32
    }

    pub(super) fn may_run(&self, variant: &Variant<'_>) -> bool {
        self.runs_left() > 0 || self.trials.knows(variant)
    }

    /// Whether one more step of a bisection can be afforded.
    pub(super) fn may_bisect(&self) -> bool {
        match self.excerpt {
            Some(_) => self.spent() + self.aside.latest < self.budget.core_time,
            None => self.runs_left() > 0,
        }
    }

    pub(super) fn aside<T>(&mut self, step: impl FnOnce(&Self) -> T) -> T {
        let (runs, began) = (self.trials.made.load(Relaxed), self.spent());
        let result = step(self);
        self.aside.runs += self.trials.made.load(Relaxed) - runs;
        self.aside.latest = self.spent() - began;
        self.aside.time += self.aside.latest;
        result
    }

    /// For one of so many runs `at_once`, which is the explained run until it `departs`.
    pub(super) fn manner(&self, at_once: usize, departs: Option<Instant>) -> Manner {
        Manner {
            is_screened: true,
            more_workers: self.trials.launcher.more_workers(self.whole.hosts.len(), at_once),
            save_at: Vec::from_iter(departs),
            ..Manner::default()
        }
    }

    /// `None` if the variant is no valid scenario.
    pub(super) fn run_once(
        &mut self,
        variant: &Variant<'_>,
        departs: Option<Instant>,
    ) -> Result<Option<Arc<Trial>>> {
        let trial = self.trials.run_as(variant, &self.manner(1, departs), &|| false)?;
        self.count(&trial);
        Ok(trial)
    }

    /// Returns whether the whole run of `variant` has the failure. If it is expected to, it need not go on after that.
    pub(super) fn fails(&mut self, variant: &Variant<'_>) -> Result<bool> {
        let until = self.last_failed_at.map(|at| at.max(self.failed_at) + MARGIN);
        if until.is_some_and(|until| until < variant.stop_time) && !self.trials.knows(variant) {
            let manner = Manner { until, ..self.manner(1, None) };
            let trial = self.trials.run_as(variant, &manner, &|| false)?;
            if has_failure(&trial) {
                self.count(&trial);
                return Ok(true);
            }
        }
        Ok(has_failure(&self.run_once(variant, None)?))
    }

    /// The same as [`Self::run_once`] for a step of a bisection, which is made in the excerpt if there is one.
    pub(super) fn run_step(
        &mut self,
        future: &Variant<'_>,
        at: Instant,
    ) -> Result<Option<Arc<Trial>>> {
        let Some(excerpt) = self.excerpt.clone() else { return self.run_once(future, Some(at)) };
        let trial = self.aside(|this| {
            let file = NamedTempFile::new_in(this.trials.launcher.scratch)?;
            let cast = Some(excerpt.until(at, &file)?);
            this.trials.run_as(
                future,
                &Manner { is_screened: true, cast, ..Manner::default() },
                &|| false,
            )
        })?;
        self.found.excerpt_runs += u32::from(trial.is_some());
        self.count(&trial);
        Ok(trial)
    }

    /// Runs `variants` at once if there are jobs and time for them all, so that their trials are known when they
    /// are asked for. No answer depends on that.
    pub(super) fn run_ahead(&self, variants: &[Variant<'a>], departs: Instant) -> Result<()> {
        let (trials, count) = (&self.trials, variants.len());
        if (2..=trials.launcher.jobs.min(self.runs_left() as usize)).contains(&count) {
            let manner = self.manner(count, Some(departs));
            race::all(variants, count, |variant| trials.run_as(variant, &manner, &|| false))?;
        }
        Ok(())
    }

    pub(super) fn count(&mut self, trial: &Option<Arc<Trial>>) {
        self.found.runs += u32::from(trial.is_some());
        self.found.unconfined_runs +=
            u32::from(trial.as_ref().is_some_and(|trial| !trial.is_confined));
        if let Some(trial) = trial.as_ref().filter(|_| has_failure(trial)) {
            self.last_failed_at = Some(trial.failed_at());
        }
        let likeliest = self.likeliest.map(|(_, suspect)| suspect.event);
        (self.progress)(
            self.found.runs,
            likeliest.map(|event| (self.run.name(event.host), event.at)),
        );
    }
}
