//! Places an order, and follows the ledger until it lacks nothing that the order asks for.
//!
//! It owns no state, so it may die at any moment, and any number may run. Every result that it reports
//! was read from the ledger, and not heard from a worker.

mod drawn_names;
pub(crate) mod first_run;
mod guided;
mod hold;
mod ordering;
mod review;
mod rollback;
mod screens;
mod second_runs;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use tracing::warn;

pub use self::guided::Guide;
use self::guided::More;
use self::hold::Hold;
use self::ordering::Crew;
pub use self::ordering::{Inquiry, Placement, Workers};
use crate::dispatch::{Desk, Scope, Standing};
use crate::feed::{Feed, News};
use crate::history::Need;
use crate::job::{OrderId, Policy};
use crate::local::Local;
use crate::reach::OnLoss;
use crate::receipt::Receipt;
use crate::watch::Located;
use crate::{Bottleneck, Error, History, Result, RunName, Runner, Seeds, Survey, Sweep};

const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// A submitter that is killed leaves a receipt that is about this old.
const RECEIPT_PERIOD: Duration = Duration::from_secs(10);
/// Long enough for the keepers to take a silent shelf for dead, and its runs for lost.
const REACH_PATIENCE: Duration = Duration::from_secs(45);

/// Is shown each seed once it needs nothing more, and may stop the sweep.
pub type Watcher<'a> = dyn FnMut(&History) -> ControlFlow<()> + 'a;

pub struct Submitter {
    sweep: Sweep,
    policy: Policy,
    crew: Crew,
    order: OrderId,
    /// On a fleet, until the first order is placed.
    hold: Option<Hold>,
    /// Adds to the bundle what the fleet's workers miss.
    local_runner: Runner,
    /// What a run of its own has taken, or zero.
    memory_bytes: u64,
    feed: Arc<Feed>,
    /// The runs whose histories the feed has changed.
    news: mpsc::UnboundedReceiver<Vec<RunName>>,
    /// `None` for a hunt, which speaks of all the store's runs.
    asked: Option<Asked>,
    outstanding: BTreeSet<RunName>,
    /// All that a hunt's guide has been shown, or will be.
    chosen: BTreeSet<RunName>,
    /// The runs that even a sweep that the watcher has stopped waits for.
    unchecked: BTreeSet<RunName>,
    /// The outstanding runs that a hunt's guide has been shown already.
    shown_early: BTreeSet<RunName>,
    /// The runs that checkers had failed before this command began. No later pass overrules those unasked.
    reported: BTreeSet<RunName>,
    /// Whether its order asks for screens, in which it no longer believes.
    has_stale_order: bool,
    is_stopping: bool,
    postponed_in_a_row: u32,
    bottleneck: watch::Sender<Option<Bottleneck>>,
    slow_cpu: watch::Sender<Duration>,
    /// As [`Standing::capacity`].
    capacity: watch::Sender<usize>,
    receipt: Receipt,
    /// Why it has given up on the machines, or else why some of its runs were unreachable in the end.
    outage: Option<Error>,
}

#[derive(Clone)]
struct Asked {
    seeds: Seeds,
    /// Other runs, which are to be repaired.
    lost: BTreeSet<RunName>,
}

/// What a submitter has found in the end.
pub struct Settled {
    pub survey: Survey,
    /// As it was asked for, with the first runs named.
    pub policy: Policy,
    /// Why runs had to be left out of it, were not made, or are unreachable.
    pub refusal: Option<Error>,
}

impl Asked {
    fn runs(&self) -> impl Iterator<Item = RunName> + use<> {
        self.seeds.iter().map(RunName::from).chain(self.lost.clone())
    }

    fn includes(&self, run: &RunName) -> bool {
        run.branches.is_empty() && self.seeds.contains(run.seed) || self.lost.contains(run)
    }
}

impl Submitter {
    /// One that `repairs_all` also sees to the lost runs that are not among `seeds`.
    pub async fn attach(
        sweep: &Sweep,
        workers: Workers,
        local_runner: Runner,
        seeds: &Seeds,
        policy: Policy,
        repairs_all: bool,
    ) -> Result<Self> {
        let mut submitter = Self::new(sweep, workers, local_runner, policy).await?;
        sweep.request(seeds).await?;
        let mut asked = Asked { seeds: seeds.clone(), lost: BTreeSet::new() };
        for history in
            submitter.feed.fold.lock().survey.values().filter(|history| history.is_lost())
        {
            let is_asked = asked.includes(&history.name);
            asked.lost.extend((repairs_all && !is_asked).then(|| history.name.clone()));
            let has_moments = history.results().any(|result| !result.moments.is_empty());
            submitter.policy.notes_moments |= has_moments && (is_asked || repairs_all);
        }
        submitter.asked = Some(asked);
        submitter.forgive_machines_faults().await?;
        submitter.keep_reported_failures();
        submitter.name_first_runs();
        Ok(submitter)
    }

    async fn new(
        sweep: &Sweep,
        workers: Workers,
        mut local_runner: Runner,
        policy: Policy,
    ) -> Result<Self> {
        local_runner.is_alone = true;
        local_runner.bundle.refresh().await?;
        let mut hold = None;
        if let Workers::Fleet { keepers, placement } = &workers {
            local_runner.restore_lacking_inputs().await?;
            hold = Some(Hold::place(sweep, keepers, placement, policy).await?);
        }
        local_runner.confirm_layers_and_families().await?;
        let mut receipt = sweep.receipt();
        let mut watch = sweep.watch_noting_losses(Located::None).await?;
        sweep.scrub(&mut watch).await?;
        let (follower, fold) = watch.into_parts();
        if let Some(rollback) = receipt.renew(&fold.survey) {
            warn!("{rollback}");
        }
        local_runner.restore_unfounded_views(&fold.survey).await?;
        let ((sender, news), id) = (mpsc::unbounded_channel(), sweep.id);
        let tell_submitter = move |news: News| _ = sender.send(news.runs);
        let (feed, crew): (Arc<Feed>, _) = match workers {
            Workers::Fleet { keepers, placement } => {
                (Feed::new(follower, fold, tell_submitter).into(), Crew::fleet(keepers, placement))
            }
            Workers::Here(runner) => {
                let desk = Arc::new(Desk::new(Scope::Process));
                let same_desk = desk.clone();
                let feed = Arc::new(Feed::new(follower, fold, move |news| {
                    let runs = News { runs: news.runs.clone(), orders: Vec::new() };
                    same_desk.tell(|dispatcher, now| dispatcher.learn(id, runs, now));
                    tell_submitter(news);
                }));
                (feed.clone(), Crew::Here(Local { desk, feed, runner: *runner }.into()))
            }
        };
        sweep.reach(&feed, |_| false, Duration::ZERO, OnLoss::Commit).await?;
        let refuted = feed.fold.lock().survey.values().find(|run| run.disagreement().is_some());
        let mut submitter = Self {
            sweep: sweep.clone(),
            policy,
            crew,
            order: OrderId::random(),
            hold,
            local_runner,
            memory_bytes: 0,
            feed,
            news,
            asked: None,
            outstanding: BTreeSet::new(),
            chosen: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            shown_early: BTreeSet::new(),
            reported: BTreeSet::new(),
            has_stale_order: false,
            is_stopping: false,
            postponed_in_a_row: 0,
            bottleneck: watch::Sender::new(None),
            slow_cpu: watch::Sender::default(),
            capacity: watch::Sender::default(),
            receipt,
            outage: None,
        };
        if let Some(history) = refuted {
            submitter.heed_screen_of(&history);
        }
        Ok(submitter)
    }

    pub fn asked_runs(&self) -> usize {
        self.asked.as_ref().map_or(0, |asked| asked.seeds.len() + asked.lost.len())
    }

    /// Those of a sweep's runs, as far as they are known.
    pub fn histories(&self) -> impl Iterator<Item = Arc<History>> {
        self.asked.iter().flat_map(Asked::runs).map(|run| self.feed.fold.history(&run))
    }

    /// Returns a function that counts those of a sweep's runs that need no result, whether or not the watcher has been shown them.
    pub fn count_of_done(&self) -> impl Fn() -> usize + use<> {
        let (fold, asked, policy) = (self.feed.fold.clone(), self.asked.clone(), self.policy);
        move || {
            let is_done = |history: &Arc<History>| {
                asked.as_ref().is_some_and(|asked| asked.includes(&history.name))
                    && history.need(&policy) != Some(Need::Result)
            };
            fold.lock().survey.values().filter(is_done).count()
        }
    }

    /// What limits the sweep, while [`complete`](Self::complete) follows it.
    pub fn bottleneck(&self) -> watch::Receiver<Option<Bottleneck>> {
        self.bottleneck.subscribe()
    }

    /// As [`Standing::slow_cpu`]. It is sent anew with each answer of the dispatcher.
    pub fn slow_cpu(&self) -> watch::Receiver<Duration> {
        self.slow_cpu.subscribe()
    }

    /// Gives another chance to the runs that were set aside, and to those that checkers failed before any had passed.
    pub async fn retry_set_aside(&mut self) -> Result<()> {
        self.reported.clear();
        self.doubt_checkers(true).await?;
        self.name_first_runs();
        self.forgive(History::has_failed_attempts, true).await
    }

    /// Gives another chance to each run that may have been given up only for a machine's fault.
    async fn forgive_machines_faults(&self) -> Result<()> {
        self.forgive(History::is_blamed_without_proof, true).await?;
        self.forgive(History::is_postponed, false).await
    }

    /// Gives the runs that are `chosen` another chance, since the machines may have been mended. It
    /// forgives `all` their failures, or only those that were a machine's.
    async fn forgive(&self, is_chosen: impl Fn(&History) -> bool, all: bool) -> Result<()> {
        let is_chosen = |history: &Arc<History>| self.follows(&history.name) && is_chosen(history);
        let chosen = Vec::from_iter(
            self.feed.fold.lock().survey.values().filter(is_chosen).map(Arc::unwrap_or_clone),
        );
        for mut history in chosen {
            self.sweep.reset_attempts(&mut history, all).await?;
        }
        self.feed.catch_up().await
    }

    fn follows(&self, run: &RunName) -> bool {
        self.asked.as_ref().is_none_or(|asked| asked.includes(run))
    }

    /// Places the order. A fleet can then finish without a submitter, unless a seed looks outside the bundle.
    pub async fn submit(&mut self, watcher: &mut Watcher<'_>) -> Result<()> {
        self.local_runner.require_confirmed_layers().await?;
        self.begin(watcher, false).await?;
        if let Some(outage) = self.outage.take() {
            self.withdraw(true).await;
            return Err(outage);
        }
        while !self.outstanding.is_empty() && self.check().await?.refusal.is_some() {
            sleep(CHECK_PERIOD).await;
        }
        self.find_drawn_names().await
    }

    /// Places the order, and then follows the workers to the end. Runs that are lost meanwhile are made again.
    pub async fn complete(&mut self, watcher: &mut Watcher<'_>) -> Result<()> {
        self.follow(watcher, &mut |_| Vec::new()).await?;
        if self.outage.is_none() && self.doubt_checkers(false).await? {
            self.follow_quietly().await?;
        }
        // The failure that was run twice may have been overruled since.
        self.name_first_runs();
        if !self.is_stopping
            && self.policy.rerun_percent > 0.0
            && self.policy.first_failure.is_some()
        {
            self.follow_quietly().await?;
        }
        while !self.is_stopping && self.has_lost_a_run() {
            self.follow_quietly().await?;
        }
        Ok(())
    }

    /// For runs that the watcher has been shown already.
    async fn follow_quietly(&mut self) -> Result<()> {
        self.follow(&mut |_| ControlFlow::Continue(()), &mut |_| Vec::new()).await
    }

    fn has_lost_a_run(&self) -> bool {
        self.feed.fold.lock().survey.values().any(|history| {
            let can_be_made = history.need(&self.policy).is_some() && !history.is_waiting();
            history.is_lost() && self.follows(&history.name) && can_be_made
        })
    }

    /// Reads the ledger once more, for what has come late, such as a stalled worker's result. Only then
    /// is there a verdict.
    pub async fn settle(mut self) -> Result<Settled> {
        self.release_store().await;
        self.feed.catch_up().await?;
        self.sweep.require_current().await?;
        if self.crew.is_fleet() {
            rollback::require_results(&self.sweep, self.asked.as_ref(), &self.feed).await?;
        }
        self.local_runner.bundle.refresh().await?;
        let mut survey = std::mem::take(&mut *self.feed.fold.lock()).survey;
        self.receipt.renew(&survey);
        survey.retain(|run| self.follows(run));
        let asked = self.asked.iter().flat_map(Asked::runs);
        asked.chain(std::mem::take(&mut self.chosen)).for_each(|run| survey.owe(run));
        self.local_runner.confirm_layers_and_families().await?;
        let refusal = self.local_runner.confirm_results(&mut survey, self.policy).await?;
        Ok(Settled { survey, policy: self.policy, refusal: refusal.or(self.outage) })
    }

    /// Reviews what the ledger has, and orders the rest. It `stays` unless it is about to detach.
    async fn begin(&mut self, watcher: &mut Watcher<'_>, stays: bool) -> Result<()> {
        let first =
            self.asked.iter().flat_map(Asked::runs).chain(self.outstanding.first().cloned()).next();
        let has_result = |history: Arc<History>| history.results().next().is_some();
        let is_new = !self.feed.fold.lock().survey.values().any(has_result);
        if self.policy.first_run.is_none() && is_new {
            self.policy.first_run = first.as_ref().map(RunName::number);
        }
        // The first run gives workers the files that all runs read.
        if let Some(first) =
            first.filter(|run| self.crew.is_fleet() && self.local_runner.sees_origin(run) && is_new)
        {
            self.give_terms_for(&first).await?;
            self.make_first_run(&first, stays).await?;
            // A sweep of one seed needs no worker.
            if self.asked_runs() == 1 {
                self.run_here(&first, Need::Rerun).await?;
            }
        }
        let asked = self.asked.as_ref().map(Asked::runs).into_iter().flatten();
        for run in self.outstanding.clone().into_iter().chain(asked) {
            self.outstanding.insert(run.clone());
            self.review(&run, watcher).await?;
        }
        self.place().await
    }

    async fn follow(&mut self, watcher: &mut Watcher<'_>, more: &mut More<'_>) -> Result<()> {
        let (feed, is_fleet, serving) =
            (self.feed.clone(), self.crew.is_fleet(), self.crew.serve());
        let following = async {
            loop {
                match tolerate(feed.more().await, is_fleet) {
                    Ok(Some(())) => {}
                    Ok(None) => sleep(CHECK_PERIOD).await,
                    Err(error) => return error,
                }
            }
        };
        tokio::select! {
            followed = self.follow_workers(watcher, more) => followed,
            error = serving => Err(error),
            error = following => Err(error),
        }
    }

    async fn follow_workers(
        &mut self,
        watcher: &mut Watcher<'_>,
        more: &mut More<'_>,
    ) -> Result<()> {
        self.extend(more);
        self.begin(watcher, true).await?;
        let (mut check, mut receipt_due) = (self.inquire_now(), Instant::now());
        while !self.has_stopped() {
            if self.has_stale_order && !self.is_stopping {
                self.withdraw(false).await;
                self.place().await?;
                check = self.inquire();
            }
            let groups = self.extend(more);
            let mut known = groups.concat();
            known.retain(|run| self.feed.fold.lock().survey.contains(run));
            self.order_more(groups).await?;
            // Somebody else has ordered these too, so their news may have come already.
            if !known.is_empty() {
                self.review_all(known, watcher).await?;
                continue;
            }
            if self.outstanding.is_empty() {
                break;
            }
            tokio::select! {
                Some(runs) = self.news.recv() => self.review_all(runs, watcher).await?,
                standing = &mut check => {
                    self.heed(standing).await?;
                    check = self.inquire();
                    if Instant::now() >= receipt_due {
                        self.receipt.renew(&self.feed.fold.lock().survey);
                        receipt_due = Instant::now() + RECEIPT_PERIOD;
                    }
                }
            }
        }
        self.withdraw(self.is_stopping).await;
        self.await_copies().await
    }

    /// Waits a while for those of its runs that are unreachable.
    async fn await_copies(&mut self) -> Result<()> {
        let outage = self
            .sweep
            .reach(&self.feed, |run| self.follows(run), REACH_PATIENCE, OnLoss::Commit)
            .await?;
        self.outage = self.outage.take().or(outage);
        Ok(())
    }

    async fn check(&mut self) -> Result<Standing> {
        let standing = self.inquire_now().await;
        self.heed(standing).await
    }
}

/// A fleet's servers may be away for any length of time.
fn tolerate<T>(result: Result<T>, is_fleet: bool) -> Result<Option<T>> {
    match result {
        Err(error) if is_fleet && error.is_outage() => warn!("{error}"),
        result => return result.map(Some),
    }
    Ok(None)
}
