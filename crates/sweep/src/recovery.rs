//! What a worker does when it gets no jobs. It makes sure that the store still holds its sweep. And
//! if the store has orders while the queue stays empty, lost or stuck, it builds the queue again.
//!
//! A submitter would do that sooner, so workers wait until any that is there has had its chance. They
//! then take turns, so that a thousand of them don't all read the store and send the same jobs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::attempt::Event;
use crate::blame::has_failed_widely;
use crate::orders::{Order, Orders};
use crate::queue::{Job, Lane, Queue};
use crate::window::{self, Window};
use crate::{CheckLevel, Error, History, Result, RunName, Runner, Sweep, dispatch, unix_time_ms};

const REBUILDS: &str = "rebuilds";
/// The mean pause between two looks, for a worker that is idle.
const IDLE_PERIOD: Duration = Duration::from_secs(3);
/// While the queue works, a worker asks the store no more often than this.
const BUSY_PERIOD: Duration = Duration::from_secs(60);
/// A submitter builds a failing queue again after one and a half.
const PATIENCE_LEASES: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Working,
    Empty,
    Closed,
    /// It doesn't answer, or has jobs and hands out none.
    Stuck,
}

pub(crate) struct Recovery<'a> {
    runner: &'a Runner,
    queue: &'a dyn Queue,
    store_was_asked: Instant,
    /// By the key of each order, for how long this worker has seen it beside a queue that doesn't work.
    neglect: BTreeMap<String, Duration>,
    reported: BTreeSet<String>,
}

impl<'a> Recovery<'a> {
    pub fn new(runner: &'a Runner, queue: &'a dyn Queue) -> Self {
        let (neglect, reported) = Default::default();
        Self { runner, queue, store_was_asked: Instant::now(), neglect, reported }
    }

    /// `idleness` is notified whenever the worker has asked for a job in vain. Returns only if the
    /// store has been emptied or replaced.
    pub async fn run(mut self, idleness: &Notify) -> Error {
        loop {
            let pause = IDLE_PERIOD.mul_f64(0.5 + fastrand::f64());
            sleep(pause).await;
            let is_idle = timeout(BUSY_PERIOD, idleness.notified()).await.is_ok();
            match self.look(is_idle, pause).await {
                Err(error @ Error::Replaced(_)) => return error,
                Err(error) => warn!(%error, "can't tell whether the queue needs building again"),
                Ok(()) => {}
            }
        }
    }

    /// Only the `pause` since the last look counts as neglect. In any more time than that, as when
    /// this worker has stalled, the queue may well have worked.
    async fn look(&mut self, is_idle: bool, pause: Duration) -> Result<()> {
        let (sweep, before) = (&self.runner.sweep, std::mem::take(&mut self.neglect));
        let is_working = !is_idle || self.health().await == Health::Working;
        if !is_working || self.store_was_asked.elapsed() > BUSY_PERIOD {
            self.store_was_asked = Instant::now();
            sweep.require_current(true).await?;
        }
        let orders = if is_working { Orders::default() } else { sweep.orders().await? };
        let news = orders.problems().filter(|problem| self.reported.insert(problem.clone()));
        news.for_each(|problem| warn!("{problem}"));
        let orders = orders.standing;
        let Some(lease) = orders.iter().map(|(_, order)| order.policy.lease).max() else {
            return Ok(());
        };
        let neglect = |key: &String| before.get(key).map_or(Duration::ZERO, |it| *it + pause);
        let patience = lease * PATIENCE_LEASES;
        if orders.iter().all(|(key, _)| neglect(key) < patience) {
            self.neglect =
                orders.into_iter().map(|(key, _)| (key.clone(), neglect(&key))).collect();
        } else if self.take_turn(patience).await? {
            self.rebuild(orders, lease).await?;
        }
        Ok(())
    }

    async fn health(&self) -> Health {
        let is_stuck = |window: &Window| window.pending > 0 && window.in_flight == 0;
        match self.queue.backlog().await {
            Ok(None) => Health::Closed,
            Ok(Some(0)) => Health::Empty,
            Ok(_)
                if self.queue.window().await.is_ok_and(|it| !it.as_ref().is_some_and(is_stuck)) =>
            {
                Health::Working
            }
            _ => Health::Stuck,
        }
    }

    /// Whether this worker is the first to ask in the present `period`. One whose clock is wrong gets
    /// a turn of its own, which only repeats some jobs.
    async fn take_turn(&self, period: Duration) -> Result<bool> {
        let store = &self.runner.sweep.store;
        let key = format!("{REBUILDS}/{}", u128::from(unix_time_ms()) / period.as_millis());
        Ok(store.claim(&key, &self.runner.id).await? == self.runner.id)
    }

    async fn rebuild(&self, orders: Vec<(String, Order)>, lease: Duration) -> Result<()> {
        let (sweep, mut jobs) = (&self.runner.sweep, Vec::new());
        let mut covered = BTreeSet::new();
        for (key, order) in orders {
            match self.jobs_for(&order, &mut covered).await? {
                Some(some) => jobs.push((key, some)),
                None => sweep.withdraw(&key).await?,
            }
        }
        // Reading the store takes time, in which a submitter may have come or gone.
        let orders = sweep.orders().await?.standing;
        jobs.retain(|(key, _)| orders.iter().any(|(standing, _)| standing == key));
        let jobs = Vec::from_iter(jobs.into_iter().flat_map(|(_, some)| some));
        let health = self.health().await;
        if jobs.is_empty() || health == Health::Working {
            return Ok(());
        }
        warn!(jobs = jobs.len(), "no submitter has filled the queue; building it again");
        if health != Health::Empty {
            self.queue.reset(lease).await?;
            self.queue.set_window(window::MIN_SIZE).await?;
        }
        self.queue.send(&jobs, Lane::Back).await
    }

    /// `None` if the order has been carried out. A run that waits for a submitter gets no job, nor does
    /// one that is `covered` by the jobs of another order.
    async fn jobs_for(
        &self,
        order: &Order,
        covered: &mut BTreeSet<RunName>,
    ) -> Result<Option<Vec<Job>>> {
        let (seeds, policy) = (order.seeds(), order.policy);
        let mut survey = self.runner.sweep.survey(Some(&seeds), CheckLevel::Quick).await?;
        let mut awaits_a_fit_worker = false;
        for history in survey.values_mut().filter(|it| it.is_postponed() && !has_failed_widely(it))
        {
            self.resume_if_untried(history).await?;
            awaits_a_fit_worker |= history.given_up(&policy).is_some();
        }
        let needy = Vec::from_iter(survey.values().filter(|it| it.need(&policy).is_some()));
        let mut runnable = Vec::new();
        for &history in &needy {
            if !self.runner.waits_for_a_submitter(history).await?
                && covered.insert(history.name.clone())
            {
                runnable.push(history);
            }
        }
        let size = dispatch::job_size(&survey, runnable.len(), &policy).map_or(1, |it| it.runs);
        let mut jobs = dispatch::jobs_again(runnable.into_iter(), size, policy);
        jobs.iter_mut().for_each(|job| job.is_fresh = false);
        Ok((awaits_a_fit_worker || !needy.is_empty()).then_some(jobs))
    }

    /// A postponed run gets another chance from each worker that hasn't had it.
    async fn resume_if_untried(&self, history: &mut History) -> Result<()> {
        if history.failed_attempts().any(|it| it.worker == self.runner.id) {
            return Ok(());
        }
        self.runner.sweep.delete_events(history, |event| matches!(event, Event::Postponed(_))).await
    }
}

impl Sweep {
    /// If the present turn is among them, that only lets a second worker have it too.
    pub(crate) async fn remove_rebuilding_turns(&self) -> Result<()> {
        for object in self.store.list(REBUILDS).await? {
            if object.key[REBUILDS.len() + 1..].parse::<u64>().is_ok() {
                self.store.delete(&object.key).await?;
            }
        }
        Ok(())
    }
}
