//! A worker's part in finding out whether a run is to blame for having no result. The rules are in
//! [`tidelock_dispatch::blame`].

mod second_try;

pub(crate) use tidelock_dispatch::blame::{MAX_TRIES, give_up};
use tokio::time::{Instant, sleep};
use tracing::info;

pub(crate) use self::second_try::{Made, Making, discard, move_run};
use crate::admission::JobSlot;
use crate::attempt::Event;
use crate::job::Job;
use crate::simulator::{Ending, Lack};
use crate::{Result, RunName, Runner};

impl Runner {
    /// Prepares to make a run that workers have abandoned.
    pub(crate) async fn take_over(&self, run: &RunName, job: &Job, slot: &JobSlot) -> Result<()> {
        info!(seed = run.seed, "taking over from a silent worker");
        if !job.is_trial() || job.control_runs == 0 {
            return self.sweep.add_event(run, Event::Inherited).await;
        }
        self.sweep.add_event(run, Event::BeganControl { worker: self.id }).await?;
        let has_passed = self.passes_control(job, slot).await?;
        let event = if has_passed { Event::TookOver { worker: self.id } } else { Event::Inherited };
        self.sweep.add_event(run, event).await
    }

    /// A machine may be sick in a way that no error shows, as when it is too slow for a checker.
    pub(crate) async fn blame(
        &self,
        run: &RunName,
        ending: Ending,
        slot: &JobSlot,
    ) -> Result<Ending> {
        let Ending::Failed(reason) = &ending else { return Ok(ending) };
        if self.control.get() != Some(run) && self.fails_control(slot).await? {
            let reason = format!("{reason}; a run that has had a result gave none either");
            return Ok(Ending::Unfit(Lack::Fitness, reason));
        }
        Ok(ending)
    }

    async fn passes_control(&self, job: &Job, slot: &JobSlot) -> Result<bool> {
        let began = Instant::now();
        if self.fails_control(slot).await? {
            return Ok(false);
        }
        // A machine that fails at regular times must not always do so at the same point.
        sleep(
            began.elapsed() * (job.control_runs - 1)
                + job.policy.lease.mul_f64(1.0 + fastrand::f64()),
        )
        .await;
        Ok(true)
    }

    async fn fails_control(&self, slot: &JobSlot) -> Result<bool> {
        let Some(control) = self.control.get() else { return Ok(false) };
        info!(seed = control.seed, runs = 1, purpose = "Control", "started");
        Ok(self.rehearse(control, slot).await?.is_err())
    }
}
