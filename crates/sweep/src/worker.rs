//! Takes jobs from the queue, and keeps their leases while [`Runner`] does them.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use metrics::{counter, gauge};
use tidelock_engine::machine::has_idle_processor;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::admission::JobSlot;
use crate::backpressure::Activity;
use crate::blame::SUSPECT_AFTER;
use crate::history::Need;
use crate::queue::{Claim, Claims, Heartbeat, Holder, Job, Lane, Purpose, Queue};
use crate::recovery::Recovery;
use crate::runner::{Done, Runner};
use crate::window::Standby;
use crate::{Error, Result, blocking, unix_time_ms};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const CROWDED_PAUSE: Duration = Duration::from_secs(8);

pub struct Worker {
    runner: Runner,
    queue: Arc<dyn Queue>,
    claims: Claims,
    /// False while it leaves this machine's processors or process ids to others.
    takes_jobs: AtomicBool,
    idleness: Notify,
}

impl Worker {
    pub fn new(runner: Runner, queue: Arc<dyn Queue>) -> Self {
        Self {
            runner,
            queue,
            claims: Claims::default(),
            takes_jobs: true.into(),
            idleness: Notify::new(),
        }
    }

    /// Works until it is dropped, which ends its runs, or until it can't go on.
    pub async fn serve(self) -> Error {
        let worker = Arc::new(self);
        let (runner, queue) = (&worker.runner, &*worker.queue);
        tokio::select! {
            never = queue.answer_probes(runner.id, &worker.claims) => match never {},
            never = queue.answer_roll_calls(runner.id, &worker.takes_jobs) => match never {},
            error = Recovery::new(runner, queue).run(&worker.idleness), if queue.is_shared() => error,
            error = worker.take_jobs() => error,
        }
    }

    async fn take_jobs(self: &Arc<Self>) -> Error {
        let mut jobs = JoinSet::new();
        loop {
            let next = self.next();
            tokio::pin!(next);
            let (claim, slot) = loop {
                tokio::select! {
                    next = &mut next => break next,
                    Some(done) = jobs.join_next() => match done {
                        Ok(Ok(())) => {}
                        Ok(Err(error)) => return error,
                        Err(failure) => std::panic::resume_unwind(failure.into_panic()),
                    },
                }
            };
            if claim.abandonments < SUSPECT_AFTER {
                jobs.spawn(self.clone().work(claim, slot));
            } else if let Err(error) = self.clone().work(claim, slot).await {
                return error;
            }
        }
    }

    async fn next(&self) -> (Claim, JobSlot) {
        let slot = self.runner.admission.enter().await;
        if let Some(rest) = self.runner.rest() {
            sleep(rest).await;
        }
        // Time in which the queue is known to be empty is nobody's fault.
        let mut since = Instant::now();
        // Only a worker that comes straight from a job may ask without a look at the window.
        let mut standby = self.runner.backpressure.latest().is_none().then(Standby::default);
        loop {
            match self.take(&mut standby).await {
                Ok(Some(mut claim)) => {
                    claim.abandonments = claim.abandonments.saturating_add(claim.job.abandonments);
                    claim.job.abandonments = claim.abandonments;
                    self.runner.backpressure.add(Activity::Queue, since.elapsed());
                    return (claim, slot);
                }
                Ok(None) => {
                    (since, standby) = (Instant::now(), standby.or(Some(Standby::default())))
                }
                Err(error) => {
                    counter!("tidelock_queue_errors_total").increment(1);
                    warn!(%error, "waiting for the queue");
                    self.idleness.notify_one();
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn take(&self, standby: &mut Option<Standby>) -> Result<Option<Claim>> {
        let has_room = !self.runner.has_peers || self.has_room_on_this_machine().await?;
        self.takes_jobs.store(has_room, Relaxed);
        if !has_room {
            sleep(CROWDED_PAUSE.mul_f64(0.5 + fastrand::f64())).await;
            return Ok(None);
        }
        if let Some(standby) = standby
            && let Some(pause) = standby.wait(&*self.queue).await?
        {
            self.runner.backpressure.add(Activity::Store, pause);
            self.announce(0, Heartbeat { is_on_standby: true, ..Heartbeat::default() }).await;
            return Ok(None);
        }
        let claim = self.queue.take().await?;
        if claim.is_none() {
            self.idleness.notify_one();
        }
        Ok(claim)
    }

    async fn has_room_on_this_machine(&self) -> Result<bool> {
        if self.runner.admission.is_crowded_out(1) {
            info!("waiting for other programs on this machine to give up process ids");
            return Ok(false);
        }
        // While the queue is empty every processor is idle, and the workers with permits are enough.
        let permit = self.runner.permit.clone();
        Ok(permit.is_held()
            || blocking(move || permit.try_take()).await
            || has_idle_processor() && self.queue.backlog().await? > Some(0))
    }

    async fn work(self: Arc<Self>, claim: Claim, slot: JobSlot) -> Result<()> {
        let number = fastrand::u64(..);
        gauge!("tidelock_jobs").increment(1);
        self.claims.send_modify(|claims| _ = claims.insert(number));
        let done = tokio::select! {
            done = self.see_through(&claim, number, slot) => done,
            never = self.keep_lease(&claim) => match never {},
        };
        self.claims.send_modify(|claims| _ = claims.remove(&number));
        gauge!("tidelock_jobs").decrement(1);
        done
    }

    async fn see_through(&self, claim: &Claim, number: u64, slot: JobSlot) -> Result<()> {
        let (job, mut done) = (&claim.job, Done::default());
        let attempted = tokio::select! {
            it = self.runner.attempt(job, claim.abandonments, slot, &*self.queue, &mut done) => it,
            () = self.overtaken(job, number) => Ok(()),
        };
        let mut damaged = None;
        match attempted {
            Err(error) if self.queue.is_shared() && error.may_pass() => {
                warn!(seed = job.first_seed(), %error, "putting the job back");
                if let Error::Missing(key) | Error::Damaged(key) = error {
                    damaged = Some(key);
                }
                sleep(RETRY_PAUSE).await;
                done.next = vec![Job { is_fresh: false, ..job.clone() }];
            }
            attempted => attempted?,
        }
        done.records.sort();
        done.records.dedup();
        if done.is_deferred {
            // Workers that put jobs back in step would each get their own again.
            sleep((job.policy.lease / 10).mul_f64(0.5 + fastrand::f64())).await;
        }
        let Done { records, cost: stored, vouched, next, lane, .. } = done;
        let heartbeat = Heartbeat { records, stored, vouched, damaged, ..Heartbeat::default() };
        self.announce(job.topic(), heartbeat).await;
        // If the queue can't take the next jobs, this one must come round again.
        if next.is_empty() || self.queue.send(&next, lane).await.is_ok() {
            claim.lease.release().await;
        }
        Ok(())
    }

    async fn announce(&self, topic: u64, heartbeat: Heartbeat) {
        let spent = self.runner.backpressure.take_spent();
        self.queue.announce(topic, Heartbeat { spent, ..heartbeat }).await;
    }

    async fn keep_lease(&self, claim: &Claim) -> Infallible {
        if claim.abandonments > 0 {
            self.announce(claim.job.topic(), Heartbeat::default()).await;
        }
        loop {
            sleep(claim.job.policy.lease / 4).await;
            claim.lease.renew().await;
            self.announce(claim.job.topic(), Heartbeat::default()).await;
        }
    }

    /// Offers a job that takes long to idle workers, and returns if another has finished it first.
    async fn overtaken(&self, job: &Job, claim: u64) {
        if self.queue.is_shared() && !job.tasks.is_empty() {
            let holder = Holder { worker: self.runner.id, claim, since_ms: unix_time_ms() };
            if job.backs_up.is_none() {
                sleep(job.policy.lease.max(job.expected.saturating_mul(2))).await;
                // When the store is slow for every job, none is a straggler.
                let latest = self.runner.backpressure.latest();
                sleep(latest.map_or(Duration::ZERO, |(cost, _)| 2 * cost.storing)).await;
            }
            let mut heartbeat = self.queue.listen(Some(job.topic())).await.ok();
            if job.backs_up.is_none() {
                self.offer(job, holder).await;
            }
            while let Some(heartbeat) = &mut heartbeat
                && let Some(heartbeat) = heartbeat.next().await
            {
                if !heartbeat.records.is_empty() && self.is_done(job).await {
                    return info!(seed = job.first_seed(), "another worker finished first");
                }
            }
        }
        std::future::pending().await
    }

    /// At the back of the queue, it is reached only by workers that have nothing else to do.
    async fn offer(&self, job: &Job, holder: Holder) {
        info!(seed = job.first_seed(), "offering the job to idle workers");
        let backup = [Job { is_fresh: false, backs_up: Some(holder), ..job.clone() }];
        while self.queue.send(&backup, Lane::Back).await.is_err() {
            sleep(job.policy.lease).await;
        }
    }

    async fn is_done(&self, job: &Job) -> bool {
        let need = if job.purpose == Purpose::Run { Need::Result } else { Need::Rerun };
        self.runner.histories_of(job).await.is_ok_and(|histories| {
            let is_done = |it: &crate::History| it.need(&job.policy) != Some(need);
            histories.iter().all(|it| it.results().next().is_some() && is_done(it))
        })
    }
}
