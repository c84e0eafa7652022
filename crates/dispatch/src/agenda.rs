//! What is still to do in one sweep. It follows from the sweep's facts and from the jobs that
//! workers have, and each fact or job changes it only for the runs that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelock_inputs::Listing;
use tidelock_store::shared_reruns::Cover;
use tokio::time::Instant;

use super::crowding::Limits;
use super::queue::RunQueue;
use super::size::Costs;
use crate::feed::SharedFold;
use crate::history::Need;
use crate::job::SUSPECT_AFTER;
use crate::job::{Job, Order, OrderId, Passes, Terms};
use crate::{History, RunName};

/// The order that nobody has placed: to make again every run that was once ordered, and whose copies are all lost.
pub(super) const REPAIRS: OrderId = tidelock_ledger::Id([0; 16]);
/// When a dispatcher takes over, so many runs are taken to have been with workers that died.
const SUSPECTED_RUNS: usize = 16;

#[derive(Default)]
pub(super) struct Agenda {
    pub name: String,
    fold: SharedFold,
    /// Since when the fold has the ledger's facts. `None` while the sweep is dormant.
    pub awake_since: Option<Instant>,
    /// Enough of the sweep's inputs to tell which runs need wait no longer.
    inputs: Arc<Listing>,
    pub lanes: BTreeMap<OrderId, Lane>,
    /// An order may be learnt after its withdrawal.
    pub withdrawn: BTreeSet<OrderId>,
    /// All that was ever asked for, withdrawn or not. Any worker can give a result for another run.
    pub ordered_seeds: BTreeSet<(u64, u64)>,
    pub ordered_runs: BTreeSet<RunName>,
    /// How many jobs have each run.
    held: BTreeMap<RunName, u32>,
    pub abandoned: BTreeMap<RunName, Abandoned>,
    /// The runs that wait for an input which the store lacks.
    pub waiting: BTreeSet<RunName>,
    /// The runs of whose traces no copy is left.
    pub lost: BTreeSet<RunName>,
    /// The runs for which no machine was fit, and since when. `None` if that was before the sweep was woken.
    pub postponed: BTreeMap<RunName, Option<Instant>>,
    pub costs: Costs,
    pub limits: Limits,
    /// A run that has had a result.
    pub control: Option<RunName>,
    pub passes: Passes,
    /// The lowest failing run that gets a rerun.
    pub first_failure: Option<RunName>,
    /// Whether a screen has disagreed with its exact run. No order gets screens then, whatever it asks.
    distrusts_screens: bool,
}

/// What workers that went silent have left of a run.
#[derive(Clone, Copy, Default)]
pub(super) struct Abandoned {
    pub times: u64,
    /// Whether it gets jobs of its own, so that no other run shares its blame.
    pub is_alone: bool,
}

/// The queue of one order. It may name runs that have since been made, and is checked as it is read.
pub(super) struct Lane {
    pub terms: Terms,
    seeds: Vec<(u64, u64)>,
    runs: BTreeSet<RunName>,
    pub state: LaneState,
    /// The runs that this order has not handed out yet.
    pub fresh: RunQueue,
    /// How many those were at first.
    pub ordered: usize,
    /// The runs that have had a turn and need another, each with the time since when. They come first.
    pub again: BTreeMap<RunName, Instant>,
    /// Whether it lacked nothing when its sweep went dormant.
    is_finished: bool,
    /// When it last got a job, by the dispatcher's count.
    pub turn: u64,
    /// When it last got a job, or was opened.
    pub moved: Option<Instant>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum LaneState {
    /// It has yet to be compared with the results.
    #[default]
    New,
    /// The same, and an earlier dispatcher may have handed out its runs.
    Inherited,
    Open,
}

impl Lane {
    fn new(terms: Terms, state: LaneState) -> Self {
        let (seeds, runs, fresh, again) = Default::default();
        Self {
            terms,
            seeds,
            runs,
            state,
            fresh,
            ordered: 0,
            again,
            is_finished: false,
            turn: 0,
            moved: None,
        }
    }

    pub fn includes(&self, run: &RunName) -> bool {
        let range = self.seeds.get(self.seeds.partition_point(|&(_, last)| last < run.seed));
        run.branches.is_empty() && range.is_some_and(|&(first, _)| first <= run.seed)
            || self.runs.contains(run)
    }

    fn all_runs(&self) -> impl Iterator<Item = RunName> {
        let seeds = self.seeds.iter().flat_map(|&(first, last)| first..=last);
        seeds.map(RunName::from).chain(self.runs.iter().cloned())
    }

    pub fn queued(&self) -> usize {
        self.fresh.len() + self.again.len()
    }

    /// Returns its queue as [`RunQueue::spans`] does. A run may be in several.
    pub fn queued_spans(&self) -> impl Iterator<Item = (&RunName, u64)> {
        self.fresh.spans().chain(self.again.keys().map(|run| (run, 0)))
    }

    /// Whether it is a sweep's.
    pub fn has_seeds(&self) -> bool {
        !self.seeds.is_empty()
    }

    pub fn runs_asked(&self) -> usize {
        self.runs.len()
            + self.seeds.iter().map(|(first, last)| (last - first) as usize + 1).sum::<usize>()
    }
}

impl Agenda {
    pub fn history(&self, run: &RunName) -> Arc<History> {
        self.fold.history(run)
    }

    /// What `order` wants done for the run now. `None` while a worker has it, or it lacks an input.
    pub fn need(&self, order: OrderId, run: &RunName) -> Option<Need> {
        self.lack(order, run).filter(|_| !self.held.contains_key(run))
    }

    /// The same, whether or not a worker has it.
    pub fn lack(&self, order: OrderId, run: &RunName) -> Option<Need> {
        let is_free = !self.waiting.contains(run);
        self.fold.read(run, |history| {
            let is_wanted = order != REPAIRS || history.is_lost() && self.was_ordered(run);
            let need = history.need(&self.lanes[&order].terms.policy);
            need.filter(|_| is_free && is_wanted && self.cover_of(order, history) != Cover::Made)
        })
    }

    /// What the lower runs of `order` do for the rerun that `history` asks for.
    pub fn cover_of(&self, order: OrderId, history: &History) -> Cover {
        let lane = &self.lanes[&order];
        if !lane.terms.shares_reruns {
            return Cover::Lacking;
        }
        self.fold.lock().survey.cover_of(history, &lane.terms.policy, |run| lane.includes(run))
    }

    fn was_ordered(&self, run: &RunName) -> bool {
        let has_it = |&(first, last): &(u64, u64)| (first..=last).contains(&run.seed);
        run.branches.is_empty() && self.ordered_seeds.iter().any(has_it)
            || self.ordered_runs.contains(run)
    }

    pub fn wake(&mut self, fold: SharedFold, now: Instant) {
        self.awake_since = Some(now);
        let mut stuck = Vec::new();
        for history in fold.lock().survey.values() {
            self.note_results(&history);
            let is_stuck = history.is_postponed() || history.is_waiting();
            stuck.extend(is_stuck.then(|| history.name.clone()));
        }
        self.fold = fold;
        stuck.iter().for_each(|run| self.review(run, now));
        self.postponed.values_mut().for_each(|since| *since = None);
    }

    /// Forgets all that can be read again, if nothing is to do or being done. Returns whether that is so.
    pub fn let_sleep(&mut self) -> bool {
        let is_done = |lane: &Lane| lane.state == LaneState::Open && lane.queued() == 0;
        let is_idle = !self.has_open_runs() && self.lanes.values().all(is_done);
        if is_idle {
            self.sleep();
        }
        is_idle
    }

    /// Goes dormant, and remembers only which orders are finished.
    pub fn sleep(&mut self) {
        let finished = Vec::from_iter(self.lanes.keys().map(|&order| self.has_finished(order)));
        self.forget();
        for (lane, is_finished) in self.lanes.values_mut().zip(finished) {
            lane.is_finished = is_finished;
        }
    }

    /// Whether `order` wants nothing more of any run, or of the workers that have one.
    pub fn has_finished(&self, order: OrderId) -> bool {
        let Some(lane) = self.lanes.get(&order) else { return true };
        if self.awake_since.is_none() {
            return lane.is_finished;
        }
        // A postponed run is open by its history, since it leaves `postponed` before its pardon is in the ledger.
        let is_done = |run: RunName| {
            self.lack(order, &run).is_none()
                && !self.fold.read(&run, |history| history.is_postponed() || history.is_waiting())
        };
        // The front of its queue most likely lacks something, which saves a walk through its finished runs.
        let mut runs = lane.fresh.front().cloned().into_iter().chain(lane.all_runs());
        !self.held.keys().any(|run| lane.includes(run)) && runs.all(is_done)
    }

    fn has_open_runs(&self) -> bool {
        !(self.held.is_empty() && self.waiting.is_empty() && self.postponed.is_empty())
    }

    /// Whether no order wants anything of any run. It stops at the first run that has no result.
    pub fn lacks_nothing(&self) -> bool {
        let is_done = |(&order, lane): (&OrderId, &Lane)| {
            let mut runs = lane.all_runs().chain(self.lost.iter().cloned());
            runs.all(|run| self.lack(order, &run).is_none())
        };
        !self.has_open_runs() && self.lanes.iter().all(is_done)
    }

    /// Forgets all that follows from the sweep's facts, until it is woken again.
    pub fn forget(&mut self) {
        (self.fold, self.awake_since, self.inputs, self.abandoned, self.limits) =
            Default::default();
        (self.ordered_runs, self.lost, self.waiting, self.postponed) = Default::default();
        for lane in self.lanes.values_mut() {
            (lane.state, lane.runs, lane.fresh, lane.again, lane.is_finished) = Default::default();
        }
    }

    pub fn holders(&self, run: &RunName) -> u32 {
        self.held.get(run).copied().unwrap_or(0)
    }

    pub fn place(&mut self, mut order: Order, state: LaneState) {
        order.terms.policy.screens &= !self.distrusts_screens;
        if order.terms.memory_bytes > 0 && self.costs.memory_bytes.value == 0.0 {
            self.costs.add_memory(order.terms.memory_bytes);
        }
        self.ordered_seeds.extend(&order.seeds);
        self.ordered_runs.extend(order.runs.iter().cloned());
        if self.withdrawn.contains(&order.id) || order.id == REPAIRS {
            return;
        }
        let lane =
            self.lanes.entry(order.id).or_insert_with(|| Lane::new(order.terms.clone(), state));
        lane.terms = order.terms;
        lane.is_finished = false;
        // An order's further runs are in another topic, and may be read before its seeds.
        if lane.seeds.is_empty() && !order.seeds.is_empty() {
            (lane.seeds, lane.state) = (order.seeds, state);
        }
        lane.fresh.extend(order.runs.into_iter().filter(|run| lane.runs.insert(run.clone())));
    }

    /// Lost runs are from now on made again on these terms, whether or not any order stands.
    pub fn repair_on(&mut self, terms: &Terms, state: LaneState) {
        let mut terms = Terms { job_runs: None, ends_with_submitter: false, ..terms.clone() };
        terms.policy.screens &= !self.distrusts_screens;
        let lane = self.lanes.entry(REPAIRS).or_insert_with(|| Lane::new(terms.clone(), state));
        lane.terms = terms;
    }

    pub fn withdraw(&mut self, order: OrderId) {
        if order != REPAIRS {
            self.withdrawn.insert(order);
            self.lanes.remove(&order);
        }
    }

    /// Finds what the order lacks. This is the only work that grows with a sweep's results, and is done
    /// once. A seed of which nothing is known yet costs nothing.
    pub fn open(&mut self, order: OrderId, now: Instant) {
        let lane = &self.lanes[&order];
        let (mut known, mut lost) =
            (Vec::from_iter(self.held.keys().map(|run| run.seed)), Vec::new());
        if order == REPAIRS || !lane.seeds.is_empty() {
            for history in self.fold.lock().survey.values() {
                known.extend(lane.includes(&history.name).then_some(history.name.seed));
                lost.extend((order == REPAIRS && history.is_lost()).then(|| history.name.clone()));
            }
        }
        known.sort_unstable();
        let is_needed = |run: &RunName| self.need(order, run).is_some();
        let (tried, settled): (Vec<_>, Vec<_>) =
            known.iter().partition(|&&seed| is_needed(&seed.into()));
        let runs = Vec::from_iter(lane.runs.iter().cloned().chain(lost).filter(is_needed));
        let mut fresh = RunQueue::of_seeds(&lane.seeds, &settled);
        fresh.extend(runs.clone());
        if lane.state == LaneState::Inherited {
            let first = fresh.iter().take(SUSPECTED_RUNS);
            self.suspect(first.chain(tried.into_iter().map(RunName::from)).chain(runs));
        }
        let lane = self.lanes.get_mut(&order).expect("it was there above");
        (lane.ordered, lane.fresh, lane.state) = (fresh.len(), fresh, LaneState::Open);
        lane.moved = Some(now);
    }

    /// The count of the workers that died of each run was lost with the last dispatcher. A run that
    /// kills workers is among the first, or soon will be. So those are handed out as abandoned, which
    /// makes their workers leave a record, and from then on the ledger keeps the count.
    fn suspect(&mut self, runs: impl Iterator<Item = RunName>) {
        for (place, run) in runs.enumerate() {
            let takeovers = self.fold.read(&run, History::takeovers);
            if takeovers > 0 || place < SUSPECTED_RUNS {
                self.abandoned.insert(run, Abandoned { times: takeovers + 1, is_alone: true });
            }
        }
    }

    /// The fold has something new of the run.
    pub fn learn(&mut self, run: &RunName, now: Instant) {
        self.fold.clone().read(run, |history| self.note_results(history));
        self.review(run, now);
    }

    /// Has each order that asked for screens compared with the results anew, since its screened passes no longer count.
    fn stop_screening(&mut self) {
        self.distrusts_screens = true;
        for lane in self.lanes.values_mut().filter(|lane| lane.terms.policy.screens) {
            lane.terms.policy.screens = false;
            if lane.state == LaneState::Open {
                (lane.state, lane.fresh, lane.again) = Default::default();
            }
        }
    }

    fn note_results(&mut self, history: &History) {
        if !self.distrusts_screens && history.disagreement().is_some() {
            self.stop_screening();
        }
        let Some(result) = history.results().next() else { return };
        self.costs.add(result, history.stored_bytes(result));
        self.abandoned.remove(&history.name);
        match history.is_lost() {
            true => _ = self.lost.insert(history.name.clone()),
            false => _ = self.lost.remove(&history.name),
        }
        // A submitter's own worker may make only the runs that were ordered.
        let is_ordered = |run: &RunName| self.lanes.values().any(|lane| lane.includes(run));
        if self
            .control
            .as_ref()
            .is_none_or(|control| !is_ordered(control) && is_ordered(&history.name))
        {
            self.control = Some(history.name.clone());
        }
        if result.wants_rerun
            && history.has_failed()
            && self
                .first_failure
                .as_ref()
                .is_none_or(|first| history.name < *first || !is_ordered(first))
        {
            self.first_failure = Some(history.name.clone());
        }
        if history.results().any(|result| result.failures.is_empty())
            && !history.has_failed()
            && (is_ordered(&history.name) || !self.passes.iter().any(is_ordered))
        {
            self.passes.add(&history.name);
        }
    }

    pub fn learn_inputs(&mut self, inputs: Arc<Listing>, now: Instant) {
        if !Arc::ptr_eq(&std::mem::replace(&mut self.inputs, inputs), &self.inputs) {
            self.waiting.clone().iter().for_each(|run| self.review(run, now));
        }
    }

    /// Queues the run for each order that wants something more of it.
    fn review(&mut self, run: &RunName, now: Instant) {
        let (is_waiting, is_postponed) = self.fold.read(run, |history| {
            let lacks_input =
                history.waits().any(|input| self.inputs.get(input.question, &input.path).is_none());
            (lacks_input && history.is_waiting(), history.is_postponed())
        });
        match is_waiting {
            true => _ = self.waiting.insert(run.clone()),
            false => _ = self.waiting.remove(run),
        }
        match is_postponed {
            true => _ = self.postponed.entry(run.clone()).or_insert(Some(now)),
            false => _ = self.postponed.remove(run),
        }
        let wants = |(&order, lane): (&OrderId, &Lane)| {
            let is_its = lane.state == LaneState::Open && (order == REPAIRS || lane.includes(run));
            (is_its && self.need(order, run).is_some()).then_some(order)
        };
        for order in Vec::from_iter(self.lanes.iter().filter_map(wants)) {
            let lane = self.lanes.get_mut(&order).expect("it was there above");
            lane.again.entry(run.clone()).or_insert(now);
        }
    }

    /// The other orders that ask for the job's runs queue them again if its `order` leaves them anything to do.
    pub fn hold(&mut self, order: OrderId, job: &Job) {
        for run in job.runs() {
            *self.held.entry(run.clone()).or_default() += 1;
            for (_, lane) in self.lanes.iter_mut().filter(|(other, _)| **other != order) {
                if lane.includes(run) && lane.again.remove(run).is_none() {
                    lane.fresh.remove(run);
                }
            }
        }
    }

    pub fn release(&mut self, job: &Job, now: Instant) {
        for run in job.runs() {
            let holders = self.held.get_mut(run).expect("the job was held");
            *holders -= 1;
            if *holders == 0 {
                self.held.remove(run);
                self.review(run, now);
            }
        }
    }

    /// A job of several runs that is abandoned too often is split, and its runs start afresh.
    pub fn abandon(&mut self, job: &Job) {
        for run in job.runs() {
            let abandoned = self.abandoned.entry(run.clone()).or_default();
            abandoned.times = abandoned.times.max(job.abandonments).saturating_add(1);
            if job.tasks.len() > 1 && abandoned.times >= SUSPECT_AFTER {
                *abandoned = Abandoned { times: 0, is_alone: true };
            }
        }
    }

    /// The job's worker has spoken after all, so its silence counts against no run.
    pub fn pardon(&mut self, job: &Job) {
        for run in job.runs() {
            if let Some(abandoned) = self.abandoned.get_mut(run) {
                abandoned.times = abandoned.times.saturating_sub(1);
            }
        }
    }
}
