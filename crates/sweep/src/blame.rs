//! Whether a run that gives no result is to blame for that, or the machines that had it.
//!
//! **Failures.** A worker leaves a run that it has failed to any worker that hasn't. So one sick
//! machine can't use up a run's tries. A failure that is plainly a machine's, such as a full disk, never
//! counts against the run, nor does one after which a control run fails too. If no machine is fit for
//! it, it is *postponed* until the next submitter.
//!
//! **Deaths.** Workers die for many reasons, and hardly ever of a run. So a worker that takes over
//! a suspect first makes a *control run*, which is known to be harmless, and then waits for a while.
//! Whatever else is killing workers will as a rule strike in that time. Only a death after it counts.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;
use tracing::info;

use crate::admission::JobSlot;
use crate::attempt::{AttemptId, Event};
use crate::queue::{Queue, WorkerId};
use crate::runner::MAX_TRIES;
use crate::simulator::Ending;
use crate::{CheckLevel, History, Result, RunName, Runner};

/// A job that has been abandoned this often may be what kills the workers. It is split into single
/// runs, and a worker takes no other job while it makes such a run, so that no innocent seed is
/// blamed.
pub(crate) const SUSPECT_AFTER: u64 = 2;
/// A run for which so many machines were unfit is not offered to all the others.
const MAX_UNFIT_WORKERS: usize = 16;

impl Runner {
    /// Whether this worker has failed the run before, and another is there that hasn't.
    pub(crate) async fn leaves_to_others(&self, history: &History, queue: &dyn Queue) -> bool {
        let tried = BTreeSet::from_iter(history.failed_attempts().map(|it| it.worker));
        self.has_peers
            && tried.contains(&self.id)
            && !has_failed_widely(history)
            && queue.has_other_worker(&tried).await
    }

    /// Prepares to make a run that workers have abandoned. Returns the key of the record that says so.
    pub(crate) async fn take_over(
        &self,
        run: &RunName,
        abandonments: u64,
        lease: Duration,
        slot: &JobSlot,
    ) -> Result<String> {
        info!(seed = run.seed, "taking over from a silent worker");
        let is_on_trial = abandonments >= SUSPECT_AFTER && self.passes_control(lease, slot).await?;
        let event =
            if is_on_trial { Event::TookOver { worker: self.id } } else { Event::Inherited };
        self.sweep.add_record(run, AttemptId::new(), event).await
    }

    /// A machine may be sick in a way that no error shows, as when it is too slow for a checker.
    pub(crate) async fn blame(
        &self,
        run: &RunName,
        ending: Ending,
        slot: &JobSlot,
    ) -> Result<Ending> {
        let Ending::Failed(reason) = &ending else { return Ok(ending) };
        // Where no seed can be run, to look each time would read the store once for every seed.
        self.has_sought_control.get_or_try_init(|| self.seek_control()).await?;
        if self.control.get() != Some(run) && self.fails_control(slot).await? {
            let reason = format!("{reason}; a run that has had a result gave none either");
            return Ok(Ending::Unfit(reason));
        }
        Ok(ending)
    }

    async fn passes_control(&self, lease: Duration, slot: &JobSlot) -> Result<bool> {
        self.seek_control().await?;
        if self.fails_control(slot).await? {
            return Ok(false);
        }
        // A machine that fails at regular times must not always do so at the same point.
        sleep(lease.mul_f64(1.0 + fastrand::f64())).await;
        Ok(true)
    }

    async fn seek_control(&self) -> Result<()> {
        if self.control.get().is_none() {
            let mut histories = self.sweep.survey(None, CheckLevel::Quick).await?.into_values();
            let can_run = |run: &RunName| self.origin.is_none() || self.sees_origin(run);
            if let Some(history) =
                histories.find(|it| it.results().next().is_some() && can_run(&it.name))
            {
                self.control.get_or_init(|| history.name);
            }
        }
        Ok(())
    }

    async fn fails_control(&self, slot: &JobSlot) -> Result<bool> {
        let Some(control) = self.control.get() else { return Ok(false) };
        info!(seed = control.seed, runs = 1, purpose = "Control", "started");
        Ok(!self.rehearse(control, slot).await?)
    }

    /// The reason to set a run aside, if it has killed too many workers. A lease can also expire
    /// because the queue is overloaded, so a worker counts as dead only if it misses two liveness
    /// probes that this worker does answer.
    pub(crate) async fn repeated_death(
        &self,
        history: &History,
        lease: Duration,
        queue: &dyn Queue,
    ) -> Option<String> {
        let worker = |event: &Event| match event {
            &Event::TookOver { worker } => Some(worker),
            _ => None,
        };
        let mut silent = BTreeSet::from_iter(history.events().filter_map(worker));
        for pause in [Duration::ZERO, lease] {
            if silent.len() < MAX_TRIES {
                return None;
            }
            sleep(pause).await;
            let answers = join_all(silent.iter().map(|&worker| queue.probe_worker(worker)));
            let (ours, answers) = tokio::join!(queue.probe_worker(self.id), answers);
            let mut answers = ours.map(|_| answers.into_iter())?;
            silent.retain(|_| answers.next().flatten().is_none());
        }
        let reason = "workers died or stalled while they ran it, though not in a control run";
        (silent.len() >= MAX_TRIES).then(|| format!("{} {reason}", silent.len()))
    }
}

/// The record that gives a run up, if it has failed too often. `worker` has no other to leave it to.
pub(crate) fn repeated_failure(history: &History, worker: WorkerId) -> Option<Event> {
    let has_tried = history.failed_attempts().any(|it| it.worker == worker);
    if !has_tried && !has_failed_widely(history) {
        return None;
    }
    let last_of_enough = |is_machines_fault| {
        let some = history.failed_attempts().filter(|it| it.is_machines_fault == is_machines_fault);
        some.skip(MAX_TRIES - 1).last().map(|it| it.reason.clone())
    };
    last_of_enough(false).map(Event::SetAside).or(last_of_enough(true).map(Event::Postponed))
}

/// Whether it has failed on so many workers that no other need try it.
pub(crate) fn has_failed_widely(history: &History) -> bool {
    let workers = |is_machines_fault| {
        let some = history.failed_attempts().filter(|it| it.is_machines_fault == is_machines_fault);
        BTreeSet::from_iter(some.map(|it| it.worker)).len()
    };
    workers(false) >= MAX_TRIES || workers(true) >= MAX_UNFIT_WORKERS
}
