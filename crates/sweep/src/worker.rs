//! Takes jobs from a dispatcher, and keeps their leases while an [`Executor`] does them.
//!
//! A worker always has one call open, which the dispatcher answers when it has news or a lease is due
//! for renewal. Whenever the worker's own state changes, it makes a new call in place of that one.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use futures_util::future::{BoxFuture, join_all};
use futures_util::{FutureExt, Stream, StreamExt};
use metrics::gauge;
use tidelock_engine::machine::has_idle_processor;
use tidelock_ledger::Stall;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use crate::admission::{CpuMeter, JobSlot};
use crate::dispatch::{Answer, Assignment, Call, JobId, Profile, Report, Wish};
use crate::runner::Done;
use crate::{Activity, Error, Result, Runner, Workplace};

/// A worker that is told to stop tries this long to hand its jobs back. After that, their leases end.
const LEAVING_TIME: Duration = Duration::from_secs(5);
/// How long a worker leaves a sweep to others when other programs hold the process ids that it needs.
const CROWDED_REST: Duration = Duration::from_secs(8);
/// A worker looks no more often than this whether its machine has more room.
const MEASURING_PERIOD: Duration = Duration::from_secs(1);

/// A worker's way to its dispatcher.
#[async_trait]
pub trait Line: Send + Sync + 'static {
    /// Waits through outages. An error ends the worker.
    async fn call(&self, call: Call) -> Result<Answer>;
}

#[async_trait]
pub trait Executor: Send + Sync + 'static {
    /// Dropping the future ends the job. An error ends the worker.
    async fn execute(&self, assignment: &Assignment, slot: JobSlot) -> Result<Report>;

    /// Records that this worker is alive, though a job that was a trial has ended.
    async fn acquit(&self, assignment: &Assignment);

    /// Why its jobs' traces can't be stored at present.
    fn stall(&self) -> Option<Stall> {
        None
    }
}

/// When a worker leaves.
#[derive(Clone, Copy, Default)]
pub struct Stay {
    /// For how long after a notice it goes on with the jobs that it has.
    pub drain: Duration,
    /// After how long without a job it leaves unasked.
    pub idle: Option<Duration>,
}

pub struct Worker {
    workplace: Arc<Workplace>,
    profile: Profile,
    line: Arc<dyn Line>,
    executor: Arc<dyn Executor>,
    sequence: u64,
    /// For the next job.
    slot: Option<JobSlot>,
    tasks: JoinSet<Result<Report>>,
    held: BTreeMap<JobId, Held>,
    /// They are repeated until a call with them has been answered.
    ended: Vec<Report>,
    is_draining: bool,
    /// When it last had a job that it could do.
    last_useful: Instant,
    room_measured: Instant,
}

struct Held {
    assignment: Assignment,
    task: AbortHandle,
    /// A job that has given up its slot is only being stored.
    slot: Weak<CpuMeter>,
    /// What the slot's meter last showed.
    cpu: Duration,
}

impl Worker {
    pub fn new(
        workplace: Arc<Workplace>,
        profile: Profile,
        line: Arc<dyn Line>,
        executor: Arc<dyn Executor>,
    ) -> Self {
        let (tasks, held, ended) = Default::default();
        Self {
            workplace,
            profile,
            line,
            executor,
            sequence: 0,
            slot: None,
            tasks,
            held,
            ended,
            is_draining: false,
            last_useful: Instant::now(),
            room_measured: Instant::now(),
        }
    }

    /// Works until it can't go on, or its `stay` is over. It drains from the first of the `notices` on, and at the
    /// second it waits no longer. It then hands back the jobs that it still has.
    pub async fn serve(mut self, stay: Stay, notices: impl Stream<Item = ()>) -> Result<()> {
        let mut notices = pin!(notices);
        let was_idle = tokio::select! {
            worked = self.work(stay.idle) => worked.map(|()| true)?,
            _ = notices.next() => false,
        };
        if was_idle {
            info!("leaving, for lack of jobs");
        } else if !stay.drain.is_zero() {
            info!(jobs = self.held.len(), "draining");
            (self.is_draining, self.slot) = (true, None);
            tokio::select! {
                drained = self.work(Some(Duration::ZERO)) => drained?,
                () = sleep(stay.drain) => {}
                _ = notices.next() => {}
            }
        }
        self.tasks.shutdown().await;
        if timeout(LEAVING_TIME, self.leave()).await.is_err() {
            if was_idle {
                let cause = io::Error::other("no keeper answers");
                return Err(Error::Machine { action: "get a job".into(), cause });
            }
            warn!("no keeper has answered, so any jobs come free only when their leases end");
        }
        Ok(())
    }

    /// Returns once it has had no job for `max_idle`.
    async fn work(&mut self, max_idle: Option<Duration>) -> Result<()> {
        // A call that has been replaced is left to end by itself, which keeps its connection.
        let mut replaced = JoinSet::new();
        let room = self.workplace.room.clone();
        loop {
            let max_idle = max_idle.filter(|_| self.held.is_empty());
            let patience = max_idle.map(|time| time.saturating_sub(self.last_useful.elapsed()));
            if patience.is_some_and(|time| time.is_zero()) {
                return Ok(());
            }
            if !self.is_draining {
                self.slot = self.slot.take().or_else(|| room.reserve().now_or_never());
            }
            if self.room_measured.elapsed() >= MEASURING_PERIOD {
                room.measure_again();
                self.profile.memory_bytes = self.profile.memory_bytes.map(|_| room.memory_bytes());
                self.room_measured = Instant::now();
            }
            let free_bytes = room.free_bytes();
            let wish = self.slot.as_ref().map(|_| Wish::Job { free_bytes });
            let wish = wish.or(self.is_draining.then_some(Wish::Drain));
            let (mut call, began) = (self.call(wish.unwrap_or(Wish::Nothing)), Instant::now());
            tokio::select! {
                biased;
                answer = &mut call => {
                    self.accept(answer?, began);
                    continue;
                }
                Some(ended) = self.tasks.join_next() => match ended {
                    Ok(report) => self.end(report?),
                    Err(failure) if failure.is_panic() => std::panic::resume_unwind(failure.into_panic()),
                    Err(_overtaken) => {}
                },
                slot = room.reserve(), if self.slot.is_none() && !self.is_draining => self.slot = Some(slot),
                () = sleep(patience.unwrap_or_default()), if patience.is_some() => {}
                () = room.frees_more_than(free_bytes), if self.slot.is_some() => {}
            }
            replaced.abort_all();
            while replaced.try_join_next().is_some() {}
            replaced.spawn(call);
        }
    }

    fn call(&mut self, wish: Wish) -> BoxFuture<'static, Result<Answer>> {
        for held in self.held.values_mut() {
            held.cpu = held.slot.upgrade().map_or(held.cpu, |meter| meter.read());
        }
        self.sequence += 1;
        gauge!("tidelock_jobs").set(self.held.len() as f64);
        let storing = self.held.iter().filter(|(_, held)| held.slot.strong_count() == 0);
        let call = Call {
            worker: self.profile.clone(),
            sequence: self.sequence,
            wish,
            held: self.held.values().map(|held| held.assignment.clone()).collect(),
            storing: storing.map(|(&job, _)| job).collect(),
            cpu: self.held.iter().map(|(&job, held)| (job, held.cpu)).collect(),
            ended: self.ended.clone(),
            spent: self.workplace.backpressure.take_spent(),
            has_idle_processor: has_idle_processor(),
            stall: self.executor.stall(),
        };
        let line = self.line.clone();
        Box::pin(async move { line.call(call).await })
    }

    fn accept(&mut self, answer: Answer, began: Instant) {
        self.ended.clear();
        if let Some(report) = answer.declined {
            warn!(obstacle = ?report.obstacle, "putting the job back");
            self.ended.push(report);
        }
        // A worker that gets no job has lost no time to the keepers, however late they say so.
        if answer.job.is_some() {
            let delay = began.elapsed().saturating_sub(answer.waited);
            self.workplace.backpressure.add(Activity::Queue, delay);
        }
        for Held { assignment, task, .. } in
            answer.overtaken.iter().filter_map(|job| self.held.remove(job))
        {
            info!(
                seed = assignment.job.first_seed(),
                "another worker finished first, or the job is called off"
            );
            task.abort();
            self.last_useful = Instant::now();
            if assignment.job.is_trial() {
                let executor = self.executor.clone();
                tokio::spawn(async move { executor.acquit(&assignment).await });
            }
        }
        if let Some(assignment) = answer.job
            && let Some(slot) = self.slot.take()
        {
            let (executor, job, life) = (self.executor.clone(), assignment.clone(), slot.life());
            let task = self.tasks.spawn(async move {
                let report = executor.execute(&job, slot).await?;
                if job.job.is_trial() {
                    executor.acquit(&job).await;
                }
                Ok(Report { job: job.id, ..report })
            });
            self.held
                .insert(assignment.id, Held { assignment, task, slot: life, cpu: Duration::ZERO });
        }
    }

    fn end(&mut self, report: Report) {
        self.held.remove(&report.job);
        if report.obstacle.is_none() {
            self.last_useful = Instant::now();
        }
        self.ended.push(report);
    }

    async fn leave(&mut self) {
        let held = Vec::from_iter(
            std::mem::take(&mut self.held).into_values().map(|held| held.assignment),
        );
        let trials = held.iter().filter(|assignment| assignment.job.is_trial());
        join_all(trials.map(|assignment| self.executor.acquit(assignment))).await;
        if self.call(Wish::Leave).await.is_ok() && !held.is_empty() {
            info!(jobs = held.len(), "handed back");
        }
    }
}

impl Runner {
    /// Does a job of this runner's sweep, as soon as the machine has room for it.
    pub async fn execute(&self, assignment: &Assignment, slot: JobSlot) -> Result<Report> {
        self.admission.expect_jobs(assignment.jobs_to_come);
        self.packing.expect_company(self.workplace.room.parallelism.jobs, assignment.neighbours);
        let mode = self.packing.mode_for(&assignment.job, &self.admission);
        if self.has_peers
            && self.workplace.room.is_empty()
            && self.admission.is_crowded_out(1, mode)
        {
            info!("waiting for other programs on this machine to give up process ids");
            let rest = CROWDED_REST.mul_f64(0.5 + fastrand::f64());
            return Ok(Report { rest, ..Report::default() });
        }
        if !mode.is_packed() {
            self.admission.expect(assignment.memory_bytes);
        }
        let mut done = Done::default();
        self.attempt(&assignment.job, self.admission.admit(slot, mode).await, &mut done).await?;
        let Done { cost, memory_bytes } = done;
        // Workers that don't pack would go by a figure that is too low.
        let memory_bytes = if mode.is_packed() { 0 } else { memory_bytes };
        let rest = self.rest().unwrap_or_default();
        let was_crowded = self.was_crowded.swap(false, Relaxed);
        Ok(Report { cost, memory_bytes, rest, was_crowded, ..Report::default() })
    }
}
