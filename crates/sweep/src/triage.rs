//! What a worker does with a job before it runs anything: which of its tasks are still needed, and
//! whether this worker should be the one, and now.

use std::time::Duration;

use crate::attempt::{AttemptId, Event};
use crate::blame::{SUSPECT_AFTER, repeated_failure};
use crate::history::Need;
use crate::queue::{Holder, Job, Lane, Purpose, Queue, Task};
use crate::runner::Done;
use crate::{History, Result, Runner, State, unix_time_ms};

/// A store that takes longer than this for a request, or for each MiB, is too busy for backup runs.
const MAX_ROOMY_DELAY: Duration = Duration::from_secs(1);

pub(crate) enum Triage {
    /// Each task with whether it is a rerun.
    Run(Vec<(Task, bool)>),
    /// The job goes back into the queue as it is, after a pause.
    Later(Lane),
}

impl Runner {
    /// Adds to `done` what should be announced or queued in any case.
    pub(crate) async fn triage(
        &self,
        job: &Job,
        abandonments: u64,
        queue: &dyn Queue,
        done: &mut Done,
    ) -> Result<Triage> {
        if let Some(holder) = job.backs_up {
            match queue.probe_worker(holder.worker).await {
                Some(claims) if !claims.contains(&holder.claim) => {
                    return Ok(Triage::Run(Vec::new()));
                }
                _ if !self.may_back_up(holder, job.policy.lease) => {
                    return Ok(Triage::Later(Lane::Back));
                }
                _ => {}
            }
        } else if let Purpose::Rerun { first_worker, since_ms } = &job.purpose
            && self.has_peers
            && *first_worker == self.name
            && unix_time_ms().abs_diff(*since_ms) < job.policy.lease.as_millis() as u64
        {
            return Ok(Triage::Later(Lane::Front));
        }
        if job.is_fresh && abandonments == 0 {
            let is_rerun = job.purpose != Purpose::Run;
            return Ok(Triage::Run(job.tasks.iter().map(|it| (it.clone(), is_rerun)).collect()));
        }
        let mut tasks = Vec::new();
        for history in self.histories_of(job).await? {
            done.records.extend(history.entries.iter().map(|entry| entry.object.key.clone()));
            if history.need(&job.policy).is_some() && self.leaves_to_others(&history, queue).await {
                return Ok(Triage::Later(Lane::Back));
            }
            tasks.extend(self.task_for(job, abandonments, &history, queue, done).await?);
        }
        if job.tasks.len() > 1 && abandonments >= SUSPECT_AFTER {
            done.next.extend(tasks.drain(..).map(|(task, _)| job.part(&[task])));
        }
        Ok(Triage::Run(tasks))
    }

    pub(crate) async fn histories_of(&self, job: &Job) -> Result<Vec<History>> {
        self.sweep
            .quick_histories(&job.tasks.iter().map(|task| &task.run).collect::<Vec<_>>())
            .await
    }

    pub(crate) async fn waits_for_a_submitter(&self, history: &History) -> Result<bool> {
        let may_wait =
            !self.sees_origin(&history.name) && matches!(history.state(), State::Waiting(_));
        Ok(may_wait && self.bundle.lacks(history).await?.is_some())
    }

    /// Whether to race the worker that holds a job. That helps only if the holder is slow compared
    /// with this worker, and if the store is not what is holding it up.
    fn may_back_up(&self, holder: Holder, lease: Duration) -> bool {
        let latest = self.backpressure.latest();
        let usual_ms = latest.map_or(0, |(cost, _)| cost.simulation.as_millis() as u64);
        let is_overdue = unix_time_ms() > holder.since_ms.saturating_add(usual_ms * 3 / 2);
        let is_recent = latest.is_some_and(|(cost, ended)| ended.elapsed() < lease + cost.storing);
        let has_room = !is_recent || self.sweep.store.delay() <= MAX_ROOMY_DELAY;
        holder.worker != self.id && is_overdue && has_room
    }

    async fn task_for(
        &self,
        job: &Job,
        abandonments: u64,
        history: &History,
        queue: &dyn Queue,
        done: &mut Done,
    ) -> Result<Option<(Task, bool)>> {
        let Some(need) = history.need(&job.policy) else { return Ok(None) };
        if need == Need::Rerun && job.purpose == Purpose::Run {
            // The worker that finished it may have died before it asked for the rerun.
            done.next.extend(history.job(job.policy).filter(|_| abandonments > 0));
            return Ok(None);
        }
        if self.waits_for_a_submitter(history).await? {
            return Ok(None);
        }
        let mut verdict = repeated_failure(history, self.id);
        if verdict.is_none() && abandonments > 0 && job.tasks.len() == 1 {
            let reason = self.repeated_death(history, job.policy.lease, queue).await;
            verdict = reason.map(Event::SetAside);
        }
        let Some(event) = verdict else { return Ok(Some((history.task(), need == Need::Rerun))) };
        done.records.push(self.sweep.add_record(&history.name, AttemptId::new(), event).await?);
        Ok(None)
    }
}
