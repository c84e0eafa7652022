//! Keeps the queue filled with what the store lacks, until it lacks nothing.
//!
//! It owns no state, so it may die at any moment, and any number may run. Workers' heartbeats only names
//! record objects: every result that it reports was read from the store. It lists the store when it starts,
//! when it ends, and in between only if the queue runs dry or gets stuck. What it has read, it keeps.

mod guided;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tracing::warn;

pub use self::guided::Guide;
use self::guided::More;
use crate::backpressure::RecentHeartbeats;
use crate::choice::ALLOW_FILES;
use crate::dispatch::{self, JobSize, MIN_JOBS};
use crate::orders::{Order, Orders};
use crate::queue::{Job, Lane, Policy, Queue};
use crate::records;
use crate::runner::Done;
use crate::sweep::PARALLEL_READS;
use crate::window::{self, Controller};
use crate::{
    Bottleneck, CheckLevel, Error, History, Result, RunName, Runner, Seeds, State, Survey, Sweep,
};

/// Workers may hold the first jobs of a sweep that is under way, and so must ask the store about them.
const MAX_HELD_JOBS: usize = 2000;
/// A busy store serves its clients in turn, so to keep up with a thousand workers takes many turns.
const MAX_HEARTBEAT_READS: usize = 400;
/// After so many runs in a row for which no machine was fit, the rest would fare no better.
const MAX_POSTPONED_RUNS: u32 = 3;
const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// Is shown each seed once it needs nothing more, and may stop the sweep.
pub type Watcher<'a> = dyn FnMut(&History) -> ControlFlow<()> + 'a;

pub struct Submitter {
    sweep: Sweep,
    queue: Arc<dyn Queue>,
    policy: Policy,
    /// Adds to the bundle what remote workers miss.
    local_runner: Runner,
    pub survey: Survey,
    outstanding: BTreeSet<RunName>,
    /// What it asks of workers that outlive it. A hunt asks nothing.
    order: Option<Order>,
    /// The runs that even a sweep that the watcher has stopped waits for.
    unchecked: BTreeSet<RunName>,
    is_stopping: bool,
    has_found_a_failure: bool,
    postponed_in_a_row: u32,
    /// The keys of objects that workers say are missing or damaged.
    doubted: BTreeSet<String>,
    /// On one machine, the first run that is not queued until it is known how long runs take.
    held_back: Option<RunName>,
    controller: Arc<Controller>,
    recent_heartbeats: RecentHeartbeats,
    bottleneck: watch::Sender<Option<Bottleneck>>,
    /// By run, how many of its waits have been answered.
    supplied: BTreeMap<RunName, usize>,
    /// When the queue is taken for stuck, if no worker has been heard by then.
    give_up: Instant,
    is_queue_failing: bool,
    resets_in_a_row: u32,
    has_sent: bool,
    /// Whether jobs for these seeds have ever been queued.
    is_under_way: bool,
    /// Whether an earlier submitter has asked for all of these seeds.
    is_successor: bool,
}

impl Submitter {
    /// Reads every byte that the store has of `seeds`. One that `repairs_all` also reads the other runs,
    /// and adds those that are damaged.
    pub async fn attach(
        sweep: &Sweep,
        queue: Arc<dyn Queue>,
        mut local_runner: Runner,
        seeds: &Seeds,
        mut policy: Policy,
        repairs_all: bool,
    ) -> Result<Self> {
        let sweep = sweep.patient();
        local_runner.is_alone = true;
        local_runner.confirm_layers().await?;
        let requested = sweep.requested().await?;
        let is_successor = requested.0.is_superset(&seeds.0);
        sweep.request(seeds).await?;
        let mut survey = sweep.survey_noting_rot((!repairs_all).then_some(seeds)).await?;
        if repairs_all {
            let in_doubt = sweep.seeds_in_doubt(&survey).await?;
            records::spread_damage(&mut survey, &in_doubt);
        }
        survey.retain(|name, history| {
            let is_damaged = !history.damage.is_empty() && history.need(&policy).is_some();
            policy.notes_moments |=
                is_damaged && history.results().any(|it| !it.moments.is_empty());
            is_damaged || name.branches.is_empty() && seeds.0.contains(&name.seed)
        });
        // A survey of the whole store lacks the seeds that have no record yet.
        records::merge(&mut survey, seeds.0.iter().map(|&seed| History::of(seed.into())));
        for history in survey.values_mut().filter(|history| history.is_blamed_without_proof()) {
            sweep.reset_attempts(history, true).await?;
        }
        let submitter = Self::new(sweep, queue, local_runner, policy, survey).await?;
        Ok(Self {
            outstanding: submitter.survey.keys().cloned().collect(),
            order: Some(Order::new(seeds, policy)),
            is_under_way: is_successor,
            is_successor,
            ..submitter
        })
    }

    /// The runs that were postponed get another chance, since the machines may have been mended.
    async fn new(
        sweep: Sweep,
        queue: Arc<dyn Queue>,
        local_runner: Runner,
        policy: Policy,
        mut survey: Survey,
    ) -> Result<Self> {
        for history in survey.values_mut().filter(|history| history.is_postponed()) {
            sweep.reset_attempts(history, false).await?;
        }
        Ok(Self {
            survey,
            outstanding: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            order: None,
            is_stopping: false,
            has_found_a_failure: false,
            postponed_in_a_row: 0,
            doubted: BTreeSet::new(),
            held_back: None,
            controller: Arc::default(),
            recent_heartbeats: RecentHeartbeats::default(),
            bottleneck: watch::Sender::new(None),
            supplied: BTreeMap::new(),
            give_up: Instant::now(),
            is_queue_failing: false,
            resets_in_a_row: 0,
            has_sent: false,
            is_under_way: false,
            is_successor: false,
            sweep,
            queue,
            policy,
            local_runner,
        })
    }

    /// What limits the sweep, while [`complete`](Self::complete) follows it.
    pub fn bottleneck(&self) -> watch::Receiver<Option<Bottleneck>> {
        self.bottleneck.subscribe()
    }

    pub async fn retry_set_aside(&mut self) -> Result<()> {
        for history in self.survey.values_mut() {
            self.sweep.reset_attempts(history, true).await?;
        }
        Ok(())
    }

    /// Queues all that is needed. Workers can then finish without a submitter, unless a seed
    /// looks outside the bundle.
    pub async fn submit(&mut self, watcher: &mut Watcher<'_>) -> Result<ControlFlow<()>> {
        self.local_runner.require_confirmed_layers().await?;
        // This one won't be there to send what the queue turns out to lack.
        self.is_successor = false;
        self.fill_queue(watcher).await
    }

    async fn fill_queue(&mut self, watcher: &mut Watcher<'_>) -> Result<ControlFlow<()>> {
        loop {
            let submitted = self.try_to_submit(watcher).await;
            if let Some(flow) = self.tolerate(submitted)? {
                return Ok(flow);
            }
            sleep(CHECK_PERIOD).await;
        }
    }

    async fn try_to_submit(&mut self, watcher: &mut Watcher<'_>) -> Result<ControlFlow<()>> {
        let is_new = self.survey.values().all(|history| history.results().next().is_none());
        if is_new
            && self.queue.is_shared()
            && let Some(first) = self.outstanding.first().cloned()
        {
            let history = self.run_locally(&first).await?;
            records::merge(&mut self.survey, [history]);
        }
        let flow =
            self.absorb_all(self.outstanding.clone().into_iter().map(History::of), watcher).await?;
        if flow.is_continue() && !self.outstanding.is_empty() {
            self.job_size().into_iter().for_each(|job| self.controller.expect(job));
            let backlog = self.queue.backlog().await.unwrap_or(None);
            if std::mem::take(&mut self.is_successor) && backlog > Some(0) {
                // Sending them all again would only put reruns behind a queue of duplicates.
                self.give_up = Instant::now() + 2 * self.policy.lease;
            } else {
                // If an earlier try failed, the queue may be broken, and holds some of the jobs.
                let resets = std::mem::replace(&mut self.has_sent, true) || backlog.is_none();
                self.send_outstanding(resets, backlog.unwrap_or(0)).await?;
            }
            // Any sooner, and workers could take a queue that is still being filled for a lost one.
            if let Some(order) = self.order.as_ref().filter(|_| self.queue.is_shared()) {
                self.sweep.place(order).await?;
            }
        }
        Ok(flow)
    }

    /// Submits, and then follows the workers to the end.
    pub async fn complete(&mut self, watcher: &mut Watcher<'_>) -> Result<()> {
        self.follow(watcher, &mut |_| Vec::new()).await
    }

    /// Adds to the survey all that the store has gained unheard, such as a stalled worker's late
    /// result. Only then does the survey give a verdict. If it had to leave out runs, this returns why.
    pub async fn settle(&mut self) -> Result<Option<Error>> {
        // The store may have got other layers since these were read, and then they are judged afresh.
        let provenance = self.sweep.provenance(None).await?;
        let entries = self.survey.values_mut().map(|history| &mut history.entries);
        let dropped = entries.map(|it| it.extract_if(.., |it| !provenance.has_mark_of(&it.record)));
        let is_outdated = dropped.flatten().count() > 0;
        let known = if is_outdated { &Survey::new() } else { &self.survey };
        let wants = |seeds: RangeInclusive<u64>| {
            let first = self.survey.range(RunName::from(*seeds.start())..).next();
            self.is_guided() || first.is_some_and(|(name, _)| seeds.contains(&name.seed))
        };
        let mut news = self.sweep.read_beyond(known, wants).await?.survey;
        news.retain(|name, _| self.follows(name));
        records::merge(&mut self.survey, news.into_values());
        self.sweep.require_current(false).await?;
        self.local_runner.confirm_results(&mut self.survey, self.policy, &*self.queue).await
    }

    fn is_guided(&self) -> bool {
        self.order.is_none()
    }

    fn follows(&self, name: &RunName) -> bool {
        self.is_guided() || self.survey.contains_key(name)
    }

    async fn follow(&mut self, watcher: &mut Watcher<'_>, more: &mut More<'_>) -> Result<()> {
        let (controller, queue) = (self.controller.clone(), self.queue.clone());
        tokio::select! {
            followed = self.follow_workers(watcher, more) => followed,
            never = controller.run(&*queue), if queue.is_shared() => match never {},
        }
    }

    async fn follow_workers(
        &mut self,
        watcher: &mut Watcher<'_>,
        more: &mut More<'_>,
    ) -> Result<()> {
        let mut heartbeats = self.queue.listen(None).await?;
        self.extend(more);
        let mut flow = self.fill_queue(watcher).await?;
        let (mut to_read, mut reads) = (VecDeque::<String>::new(), FuturesUnordered::new());
        let [mut checks, mut reports] = [(); 2].map(|()| interval(CHECK_PERIOD));
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while flow.is_continue() {
            let groups = self.extend(more);
            self.send_groups(groups).await;
            if self.outstanding.is_empty() {
                break;
            }
            while reads.len() < MAX_HEARTBEAT_READS
                && let Some(key) = to_read.pop_front()
            {
                let sweep = self.sweep.clone();
                reads.push(async move { sweep.read_key(&key).await });
            }
            let step = tokio::select! {
                biased;
                _ = reports.tick() => {
                    self.bottleneck.send_replace(Some(self.recent_heartbeats.bottleneck(self.policy.lease)));
                    continue;
                }
                Some(read) = reads.next() => match read {
                    Ok(additions) => self.add(additions, watcher).await,
                    // It has been collected, or lost. The run is looked for when the queue is empty.
                    Err(error) if error.is_damage() => continue,
                    Err(error) => Err(error),
                },
                Some(heartbeat) = heartbeats.next() => {
                    // A worker on standby doesn't show that the queue hands out jobs.
                    if !heartbeat.is_on_standby {
                        self.heard_a_worker();
                    }
                    self.recent_heartbeats.add(heartbeat.spent);
                    to_read.extend(heartbeat.records);
                    self.doubted.extend(heartbeat.damaged);
                    continue;
                }
                _ = checks.tick(), if reads.is_empty() => self.repair_queue(watcher).await,
            };
            flow = self.tolerate(step)?.unwrap_or(flow);
        }
        self.finish(flow.is_break()).await.unwrap_or_else(|error| warn!("{error}"));
        Ok(())
    }

    /// Takes in what one record object says.
    async fn add(
        &mut self,
        additions: Vec<History>,
        watcher: &mut Watcher<'_>,
    ) -> Result<ControlFlow<()>> {
        let flow = self.absorb_all(additions, watcher).await?;
        if let Some(first) = &self.held_back
            && let Some(size) = self.job_size()
        {
            let rest = self.outstanding.range(first..).map(|name| &self.survey[name]);
            self.queue.send(&dispatch::jobs(rest, size.runs, self.policy), Lane::Back).await?;
            self.held_back = None;
        }
        Ok(flow)
    }

    /// Servers may be away for any length of time.
    fn tolerate(&self, step: Result<ControlFlow<()>>) -> Result<Option<ControlFlow<()>>> {
        match step {
            Err(error) if self.queue.is_shared() && error.is_outage() => warn!("{error}"),
            step => return step.map(Some),
        }
        Ok(None)
    }

    fn heard_a_worker(&mut self) {
        // Workers go on with the jobs that they have, whatever has become of the queue.
        if !self.is_queue_failing {
            self.resets_in_a_row = 0;
            self.give_up = Instant::now() + 2 * self.policy.lease;
        }
    }

    /// A queue that has lost one server may never elect a leader among the other two. It gets a little
    /// longer for that than its leases last.
    async fn backlog(&mut self) -> Result<Option<u64>> {
        let backlog = self.queue.backlog().await;
        if backlog.is_err() && !self.is_queue_failing {
            self.give_up = Instant::now() + self.policy.lease * 3 / 2;
        }
        let has_recovered = self.is_queue_failing && backlog.is_ok();
        self.is_queue_failing = backlog.is_err();
        if has_recovered {
            self.give_up = Instant::now() + 2 * self.policy.lease;
        }
        backlog
    }

    async fn absorb_all(
        &mut self,
        additions: impl IntoIterator<Item = History>,
        watcher: &mut Watcher<'_>,
    ) -> Result<ControlFlow<()>> {
        let mut names = Vec::new();
        for addition in additions {
            if self.follows(&addition.name) {
                names.push(addition.name.clone());
                records::merge(&mut self.survey, [addition]);
            }
        }
        for name in names {
            if self.outstanding.contains(&name) {
                self.review(name, watcher).await?;
            }
        }
        let (survey, has_found_a_failure) = (&self.survey, self.has_found_a_failure);
        if self.is_stopping {
            self.unchecked.retain(|name| is_worth_waiting_for(&survey[name], has_found_a_failure));
        }
        let stops = self.is_stopping && self.unchecked.is_empty();
        Ok(if stops { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    /// Acts on what has been learnt of an outstanding run.
    async fn review(&mut self, name: RunName, watcher: &mut Watcher<'_>) -> Result<()> {
        let can_go_on = self.supply(&name).await?;
        let history = &self.survey[&name];
        if can_go_on && history.need(&self.policy).is_some() {
            self.unchecked.extend(is_worth_waiting_for(history, false).then_some(name));
            return Ok(());
        }
        self.outstanding.remove(&name);
        self.unchecked.remove(&name);
        self.has_found_a_failure |= history.has_failed();
        self.is_stopping |= watcher(history).is_break();
        let reason = history.given_up(&self.policy).filter(|_| history.is_postponed());
        self.postponed_in_a_row = reason.map_or(0, |_| self.postponed_in_a_row + 1);
        if let Some(reason) = reason.filter(|_| self.postponed_in_a_row >= MAX_POSTPONED_RUNS) {
            let (action, cause) = ("run seeds on any machine".into(), io::Error::other(reason));
            // The workers would only go on to postpone every other seed.
            self.finish(true).await.unwrap_or_else(|error| warn!("{error}"));
            return Err(Error::Machine { action, cause });
        }
        Ok(())
    }

    /// Adds what a waiting run lacks. Returns whether that could be done.
    async fn supply(&mut self, name: &RunName) -> Result<bool> {
        let history = &self.survey[name];
        let waits = history.waits().count();
        if !matches!(history.state(), State::Waiting(_)) || self.supplied.get(name) >= Some(&waits)
        {
            return Ok(true);
        }
        if let Some(input) = self.local_runner.bundle.lacks(history).await? {
            if !self.local_runner.sees_origin(name) {
                if self.local_runner.origin.is_some() {
                    warn!("you didn't ask for seed {name}, which is waiting; {ALLOW_FILES}");
                }
                return Ok(false);
            }
            // Anybody may have written that record. Only a run here shows what guests really read.
            warn!("seed {name} is waiting for {}; running it here", input.path);
            let history = self.run_locally(name).await?;
            records::merge(&mut self.survey, [history]);
        }
        self.supplied.insert(name.clone(), waits);
        // If the queue can't take it now, a repair will send it.
        self.queue.send(self.survey[name].job(self.policy).as_slice(), Lane::Front).await.ok();
        Ok(true)
    }

    /// Runs a seed here, where the bundle can grow as it goes.
    async fn run_locally(&self, run: &RunName) -> Result<History> {
        let policy = self.survey[run].policy(self.policy);
        let mut job = self.local_runner.sees_origin(run).then(|| Job::run(run.clone(), policy));
        while let Some(again) = job {
            let (slot, mut done) = (self.local_runner.admission.enter().await, Done::default());
            self.local_runner.attempt(&again, 0, slot, &*self.queue, &mut done).await?;
            job = done.next.into_iter().find(|next| next.purpose == again.purpose);
        }
        self.sweep.history(run).await
    }

    fn job_size(&self) -> Option<JobSize> {
        dispatch::job_size(&self.survey, self.outstanding.len(), &self.policy)
    }

    /// The queue may hold `backlog` jobs already, and those may be for the same runs.
    async fn send_outstanding(&mut self, resets: bool, backlog: u64) -> Result<()> {
        self.give_up = Instant::now() + 2 * self.policy.lease;
        if resets {
            self.queue.reset(self.policy.lease).await?;
            self.queue.set_window(window::MIN_SIZE).await?;
        }
        let (size, is_shared) = (self.job_size(), self.queue.is_shared());
        let first_held_back = self.outstanding.iter().nth(MIN_JOBS).cloned();
        self.held_back = first_held_back.filter(|_| size.is_none() && !is_shared);
        let names = self.outstanding.iter().take_while(|&it| Some(it) != self.held_back.as_ref());
        let histories = names.map(|name| &self.survey[name]);
        let (runs, is_again) = (size.map_or(1, |it| it.runs), is_shared && self.is_under_way);
        let mut jobs = match backlog {
            0 if is_again => dispatch::jobs_again(histories, runs, self.policy),
            _ => dispatch::jobs(histories, runs, self.policy),
        };
        jobs.iter_mut()
            .for_each(|job| job.expected = size.map_or(Duration::ZERO, |it| it.simulation));
        let stale = match backlog {
            0 if is_again => MAX_HELD_JOBS,
            0 => 0,
            _ => usize::MAX,
        };
        jobs.iter_mut().take(stale).for_each(|job| job.is_fresh = false);
        self.is_under_way = true;
        self.queue.send(&jobs, Lane::Back).await?;
        self.give_up = Instant::now() + self.policy.lease * (2 << self.resets_in_a_row.min(2));
        Ok(())
    }

    /// If the queue is empty, gone or stuck while seeds are outstanding, it has lost heartbeats or jobs.
    async fn repair_queue(&mut self, watcher: &mut Watcher<'_>) -> Result<ControlFlow<()>> {
        // Workers put a job back for as long as an input is damaged, and can't mend it.
        while let Some(key) = self.doubted.pop_first() {
            self.sweep.check_input(&key).await?;
        }
        let is_silent = self.queue.is_shared() && Instant::now() > self.give_up;
        let backlog = if is_silent { None } else { self.backlog().await? };
        if backlog > Some(0) {
            return Ok(ControlFlow::Continue(()));
        }
        self.sweep.require_current(self.queue.is_shared()).await?;
        if self.absorb_all(self.read_outstanding().await?, watcher).await?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if !self.outstanding.is_empty() {
            if is_silent {
                warn!("the queue hands out no jobs; building the queue again");
                self.resets_in_a_row += 1;
            }
            self.send_outstanding(backlog.is_none(), 0).await?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// One listing gives a thousand objects, so many seeds are found quicker by listing them all.
    async fn read_outstanding(&self) -> Result<Vec<History>> {
        let are_seeds = self.outstanding.iter().all(|name| name.branches.is_empty());
        if are_seeds && self.outstanding.len() > self.survey.len() / 100 {
            let seeds = Seeds(self.outstanding.iter().map(|name| name.seed).collect());
            return Ok(self
                .sweep
                .survey(Some(&seeds), CheckLevel::Quick)
                .await?
                .into_values()
                .collect());
        }
        let reads = stream::iter(&self.outstanding).map(|name| self.sweep.history(name));
        reads.buffer_unordered(PARALLEL_READS).try_collect().await
    }

    /// Withdraws the orders that this sweep has carried out, or has stopped on purpose. The queue stays
    /// open for any others. A sweep that `is_stopped` must drop its own jobs all the same, and the
    /// workers then queue those of the others again.
    async fn finish(&self, is_stopped: bool) -> Result<()> {
        let Orders { mut standing, damaged } = self.sweep.orders().await?;
        standing.retain(|_| self.queue.is_shared());
        for key in damaged {
            standing.push((key, Order::new(&self.sweep.requested().await?, self.policy)));
        }
        let mut is_needed = false;
        for (key, order) in standing {
            let is_over = |seed: &u64| {
                let history = self.survey.get(&RunName::from(*seed));
                history.is_some_and(|it| is_stopped || it.need(&order.policy).is_none())
            };
            let is_ours = self.order.as_ref() == Some(&order);
            if is_ours || !self.is_guided() && order.seeds().0.iter().all(is_over) {
                self.sweep.withdraw(&key).await?;
            } else {
                is_needed |= self.queue.is_shared();
            }
        }
        if is_needed && (self.is_guided() || !is_stopped) {
            Ok(())
        } else {
            self.queue.close().await
        }
    }
}

/// Whether a submitter that is stopping should still see the run through. A packed run that has failed
/// awaits its unpacked rerun. A run that is in doubt may be the only one that fails.
fn is_worth_waiting_for(history: &History, has_found_a_failure: bool) -> bool {
    history.results().any(|result| result.wants_rerun)
        || !has_found_a_failure && history.is_in_doubt()
}
