//! Places an order, and follows the store until it lacks nothing that the order asks for.
//!
//! It owns no state, so it may die at any moment, and any number may run.

mod guided;

use std::collections::BTreeSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;

pub use self::guided::Guide;
use self::guided::More;
use crate::choice::ALLOW_FILES;
use crate::job::{Build, Job, Order, OrderId, Policy, Terms};
use crate::local::{Local, STORE};
use crate::runner::Done;
use crate::{
    Bottleneck, Error, History, Result, RunName, Runner, Seeds, State, Survey, Sweep, Watch,
};

/// After so many runs in a row for which no machine was fit, the rest would fare no better.
const MAX_POSTPONED_RUNS: u32 = 3;
const CHECK_PERIOD: Duration = Duration::from_secs(1);

/// Is shown each seed once it needs nothing more, and may stop the sweep.
pub type Watcher<'a> = dyn FnMut(&History) -> ControlFlow<()> + 'a;

pub struct Submitter {
    sweep: Sweep,
    local: Arc<Local>,
    news: mpsc::UnboundedReceiver<Vec<History>>,
    order: OrderId,
    policy: Policy,
    /// Adds to the bundle what remote workers miss.
    local_runner: Runner,
    pub survey: Survey,
    outstanding: BTreeSet<RunName>,
    is_guided: bool,
    /// The runs that even a sweep that the watcher has stopped waits for.
    unchecked: BTreeSet<RunName>,
    is_stopping: bool,
    has_found_a_failure: bool,
    postponed_in_a_row: u32,
    bottleneck: watch::Sender<Option<Bottleneck>>,
}

impl Submitter {
    /// One that `repairs_all` also makes again the lost runs that are not among `seeds`.
    pub async fn attach(
        sweep: &Sweep,
        worker: Runner,
        mut local_runner: Runner,
        seeds: &Seeds,
        mut policy: Policy,
        repairs_all: bool,
    ) -> Result<Self> {
        let sweep = sweep.clone();
        local_runner.is_alone = true;
        local_runner.confirm_layers().await?;
        sweep.request(seeds).await?;
        let watch = sweep.watch_noting_losses().await?;
        let mut survey = watch.survey().clone();
        survey.retain(|name, history| {
            let is_damaged = repairs_all && history.is_lost() && history.need(&policy).is_some();
            policy.notes_moments |=
                is_damaged && history.results().any(|it| !it.moments.is_empty());
            is_damaged || name.branches.is_empty() && seeds.0.contains(&name.seed)
        });
        for run in seeds.0.iter().map(|&seed| RunName::from(seed)) {
            survey.entry(run.clone()).or_insert(History::of(run));
        }
        for history in survey.values_mut().filter(|history| history.is_blamed_without_proof()) {
            sweep.reset_attempts(history, true).await?;
        }
        let submitter = Self::new(sweep, worker, local_runner, policy, survey, watch).await?;
        Ok(Self {
            outstanding: submitter.survey.keys().cloned().collect(),
            is_guided: false,
            ..submitter
        })
    }

    /// The runs that were postponed get another chance, since the machines may have been mended.
    async fn new(
        sweep: Sweep,
        worker: Runner,
        local_runner: Runner,
        policy: Policy,
        mut survey: Survey,
        watch: Watch,
    ) -> Result<Self> {
        for history in survey.values_mut().filter(|history| history.is_postponed()) {
            sweep.reset_attempts(history, false).await?;
        }
        let (local, news) = Local::new(worker, watch);
        Ok(Self {
            survey,
            outstanding: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            order: fastrand::u64(1..),
            is_guided: true,
            is_stopping: false,
            has_found_a_failure: false,
            postponed_in_a_row: 0,
            bottleneck: watch::Sender::new(None),
            sweep,
            local,
            news,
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

    /// Submits, and then follows the workers to the end.
    pub async fn complete(&mut self, watcher: &mut Watcher<'_>) -> Result<()> {
        self.follow(watcher, &mut |_| Vec::new()).await
    }

    /// Adds to the survey all that the store has gained unheard, such as a stalled worker's late
    /// result. Only then does the survey give a verdict. If it had to leave out runs, this returns why.
    pub async fn settle(&mut self) -> Result<Option<Error>> {
        self.local.catch_up().await?;
        while let Ok(changed) = self.news.try_recv() {
            changed.into_iter().for_each(|history| _ = self.learn(history));
        }
        self.sweep.require_current().await?;
        self.local_runner.confirm_results(&mut self.survey, self.policy).await
    }

    /// Returns the run's name, if it is one that this submitter follows.
    fn learn(&mut self, history: History) -> Option<RunName> {
        let name = Some(history.name.clone())
            .filter(|name| self.is_guided || self.survey.contains_key(name))?;
        self.survey.insert(name.clone(), history);
        Some(name)
    }

    async fn follow(&mut self, watcher: &mut Watcher<'_>, more: &mut More<'_>) -> Result<()> {
        let serving = self.local.clone().serve();
        tokio::select! {
            followed = self.follow_workers(watcher, more) => followed,
            error = serving => Err(error),
        }
    }

    async fn follow_workers(
        &mut self,
        watcher: &mut Watcher<'_>,
        more: &mut More<'_>,
    ) -> Result<()> {
        let known = Vec::from_iter(self.outstanding.iter().map(|name| self.survey[name].clone()));
        let mut flow = self.absorb_all(known, watcher).await?;
        self.local.desk.tell(|dispatcher, now| {
            self.survey.values().for_each(|history| dispatcher.learn(STORE, history.clone(), now));
        });
        self.place(self.outstanding.iter().cloned().collect(), None);
        let mut checks = interval(CHECK_PERIOD);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while flow.is_continue() {
            for runs in self.extend(more) {
                let job_runs = Some(runs.len());
                self.place(runs, job_runs);
            }
            if self.outstanding.is_empty() {
                break;
            }
            tokio::select! {
                Some(additions) = self.news.recv() => flow = self.absorb_all(additions, watcher).await?,
                _ = checks.tick() => {
                    let terms = self.terms(None);
                    let standing = self.local.desk.ask(|dispatcher, now| dispatcher.standing(STORE, &terms, now));
                    self.bottleneck.send_replace(standing.bottleneck);
                }
            }
        }
        Ok(())
    }

    fn terms(&self, job_runs: Option<usize>) -> Terms {
        let build = Build { version: self.sweep.definition.version.clone(), binary: None };
        let (user, policy) = (String::new(), self.policy);
        Terms { user, policy, build, has_checkers: false, memory_bytes: 0, job_runs }
    }

    fn place(&self, runs: Vec<RunName>, job_runs: Option<usize>) {
        let order = Order { id: self.order, seeds: Vec::new(), runs, terms: self.terms(job_runs) };
        self.local.desk.tell(|dispatcher, _| dispatcher.place(STORE, order));
    }

    async fn absorb_all(
        &mut self,
        additions: impl IntoIterator<Item = History>,
        watcher: &mut Watcher<'_>,
    ) -> Result<ControlFlow<()>> {
        let names = Vec::from_iter(additions.into_iter().filter_map(|history| self.learn(history)));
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
            return Err(Error::Machine { action, cause });
        }
        Ok(())
    }

    /// Adds what a waiting run lacks. Returns whether that could be done.
    async fn supply(&mut self, name: &RunName) -> Result<bool> {
        let history = &self.survey[name];
        if !matches!(history.state(), State::Waiting(_)) {
            return Ok(true);
        }
        let lacking = self.local_runner.bundle.lacks(history).await?;
        if let Some(input) = lacking {
            if !self.local_runner.sees_origin(name) {
                if self.local_runner.origin.is_some() {
                    warn!("you didn't ask for seed {name}, which is waiting; {ALLOW_FILES}");
                }
                return Ok(false);
            }
            // Anybody may have written that record. Only a run here shows what guests really read.
            warn!("seed {name} is waiting for {}; running it here", input.path);
        }
        self.run_locally(name).await?;
        let changed = self.local.catch_up().await?;
        changed
            .into_iter()
            .find(|history| history.name == *name)
            .map(|history| self.learn(history));
        Ok(!matches!(self.survey[name].state(), State::Waiting(_)))
    }

    /// Runs a seed here, where the bundle can grow as it goes.
    async fn run_locally(&self, run: &RunName) -> Result<()> {
        let job = Job::run(run.clone(), self.survey[run].policy(self.policy));
        let slot = self.local_runner.admission.enter().await;
        self.local_runner.attempt(&job, slot, &mut Done::default()).await
    }
}

/// Whether a submitter that is stopping should still see the run through. A packed run that has failed
/// awaits its unpacked rerun. A run that is in doubt may be the only one that fails.
fn is_worth_waiting_for(history: &History, has_found_a_failure: bool) -> bool {
    history.results().any(|result| result.wants_rerun)
        || !has_found_a_failure && history.is_in_doubt()
}
