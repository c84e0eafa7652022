//! The cores, memory and process ids that one process has for runs, and who holds them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelock_engine::machine::{spare_memory_bytes, spare_processes};
use tokio::sync::watch;
use tokio::time::Instant;

use super::JobSlot;
use super::appetite::{Appetite, Usage};
use super::solitude::Claims;
use crate::feed::lock;

/// How much of a machine's processors to use.
#[derive(Clone, Copy)]
pub struct Parallelism {
    /// The most runs at once. Unless `workers` is given, also the most workers of all runs together.
    pub jobs: usize,
    /// Those of each run, if the user has said.
    pub workers: Option<usize>,
}

pub(crate) struct Room {
    pub parallelism: Parallelism,
    /// For all runs together.
    budget: Mutex<Usage>,
    /// How many more process ids the machine has now.
    spare_processes: fn() -> u64,
    pub(super) slots: watch::Sender<Slots>,
    pub(super) claims: Claims,
}

/// Numbered in the order of entry.
type Slots = BTreeMap<u64, Occupant>;

pub(super) enum Occupant {
    /// For a job, or for room. It holds nothing.
    Waiting,
    Simulating(Simulation),
    /// Its run has no guests any more.
    Finishing {
        memory_bytes: u64,
    },
}

pub(super) struct Simulation {
    pub appetite: Arc<Appetite>,
    pub workers: usize,
    /// What [`Room::fair_workers`] was when it was seated.
    pub fair_workers: usize,
    pub since: Instant,
    /// What it was last seen to have.
    pub processes: u64,
}

impl From<usize> for Parallelism {
    fn from(jobs: usize) -> Self {
        Self { jobs, workers: None }
    }
}

impl Occupant {
    fn simulation(&self) -> Option<&Simulation> {
        if let Self::Simulating(run) = self { Some(run) } else { None }
    }

    fn usage(&self) -> Option<Usage> {
        match self {
            Self::Waiting => None,
            Self::Simulating(run) => Some(run.appetite.per_run()),
            &Self::Finishing { memory_bytes } => Some(Usage { memory_bytes, processes: 0 }),
        }
    }
}

impl Simulation {
    /// Returns the share of it that is probably still to do.
    fn share_left(&self) -> f64 {
        let expected = self.appetite.time_on(self.workers);
        expected.map_or(1.0, |time| (1.0 - self.since.elapsed().div_duration_f64(time)).max(0.0))
    }
}

fn simulations(slots: &Slots) -> impl Iterator<Item = &Simulation> {
    slots.values().filter_map(Occupant::simulation)
}

fn usage_of<'a>(runs: impl Iterator<Item = &'a Simulation>) -> Usage {
    runs.map(|run| run.appetite.per_run()).fold(Usage::default(), Usage::plus)
}

/// A quarter of the spare memory is left for runs to grow in between two looks at them.
fn usable_memory_bytes() -> u64 {
    spare_memory_bytes() / 4 * 3
}

impl Room {
    /// An eighth of the process ids is left for other programs.
    pub fn on_this_machine(parallelism: Parallelism) -> Arc<Self> {
        Self::new(parallelism, usable_memory_bytes(), spare_processes)
    }

    pub(super) fn new(
        parallelism: Parallelism,
        memory_bytes: u64,
        spare_processes: fn() -> u64,
    ) -> Arc<Self> {
        let budget = Usage { memory_bytes, processes: spare_processes() / 8 * 7 }.into();
        let (slots, claims) = Default::default();
        Arc::new(Self { parallelism, budget, spare_processes, slots, claims })
    }

    pub(super) fn budget(&self) -> Usage {
        *lock(&self.budget)
    }

    /// Takes up what other programs have freed. A lower reading says nothing, since runs of its own may have the rest.
    pub fn measure_again(&self) {
        let (memory_bytes, processes) = (usable_memory_bytes(), self.usable_processes());
        let mut budget = lock(&self.budget);
        budget.memory_bytes = budget.memory_bytes.max(memory_bytes);
        budget.processes = budget.processes.max(processes);
    }

    /// The most that a run can have which is alone.
    pub fn memory_bytes(&self) -> u64 {
        self.budget().memory_bytes / 3 * 4
    }

    /// What a further run may take. A run that would be alone is never refused.
    pub fn free_bytes(&self) -> u64 {
        let taken = self.slots.borrow().values().filter_map(Occupant::usage).reduce(Usage::plus);
        taken.map_or(u64::MAX, |taken| self.budget().minus(taken).memory_bytes)
    }

    /// Waits until a run that has [made way](JobSlot::make_way) leaves more than so many `bytes` free.
    pub async fn frees_more_than(&self, bytes: u64) {
        let mut changes = self.slots.subscribe();
        let is_finishing = |occupant: &Occupant| matches!(occupant, Occupant::Finishing { .. });
        let has_made_way = || self.slots.borrow().values().any(is_finishing);
        while !has_made_way() || self.free_bytes() <= bytes {
            changes.changed().await.expect("the sender is here");
        }
    }

    /// Whether no run is being made.
    pub fn is_empty(&self) -> bool {
        simulations(&self.slots.borrow()).next().is_none()
    }

    pub(super) fn cores(&self) -> usize {
        self.parallelism.jobs * self.parallelism.workers.unwrap_or(1)
    }

    fn free_cores(&self, slots: &Slots) -> usize {
        self.cores().saturating_sub(simulations(slots).map(|run| run.workers).sum())
    }

    pub(super) fn usable_processes(&self) -> u64 {
        (self.spare_processes)() / 8 * 7
    }

    /// Returns how many such runs can go at once, if there are no others.
    pub(super) fn capacity(&self, run: Usage) -> usize {
        self.budget().holds(run).clamp(1, self.parallelism.jobs)
    }

    /// Returns the workers that each run needs, for as many as fit to use all the cores.
    pub(super) fn fair_workers(&self, appetite: &Appetite) -> usize {
        let fair = self.cores().div_ceil(self.capacity(appetite.per_run()));
        self.parallelism.workers.unwrap_or(fair.min(appetite.max_workers))
    }

    /// Whether the run in the slot with that `number` fits beside the older ones.
    pub(super) fn holds_up_to(&self, number: u64) -> bool {
        let slots = self.slots.borrow();
        let runs = || slots.range(..=number).filter_map(|(_, occupant)| occupant.simulation());
        runs().count() <= 1 || self.budget().holds(usage_of(runs())) > 0
    }

    /// Whether there is room for `run`, and the ids that are free now suffice for it and for the others
    /// to reach their peak. Other programs may have taken some since the budget was set.
    fn takes(&self, slots: &Slots, run: Usage) -> bool {
        let Some(taken) = slots.values().filter_map(Occupant::usage).reduce(Usage::plus) else {
            return true;
        };
        let seen: u64 = simulations(slots).map(|run| run.processes).sum();
        let needed = taken.plus(run);
        self.budget().holds(needed) > 0
            && self.usable_processes() >= needed.processes.saturating_sub(seen)
    }

    /// Whether the slot with that `number` has little enough company, and no other is to be alone first.
    fn has_turn(&self, slots: &Slots, number: u64, appetite: &Appetite) -> bool {
        let others = slots.iter().filter(|(other, _)| **other != number);
        let company = others.filter(|(_, occupant)| !matches!(occupant, Occupant::Waiting)).count();
        match self.claims.first() {
            Some(lone) => lone == number && company == 0,
            None => company < appetite.max_crowd.load(Relaxed),
        }
    }

    /// Begins a run in the slot with that `number`, if it need wait no longer. Returns its workers.
    pub(super) fn seat(
        &self,
        number: u64,
        appetite: &Arc<Appetite>,
        jobs_left: usize,
        waited: Duration,
    ) -> Option<usize> {
        let mut seated = None;
        self.slots.send_if_modified(|slots| {
            let (since, has_turn) = (Instant::now(), self.has_turn(slots, number, appetite));
            if let Some(Occupant::Simulating(last)) = slots.get_mut(&number)
                && has_turn
                && Arc::ptr_eq(&last.appetite, appetite)
            {
                (last.since, seated) = (since, Some(last.workers));
                return false;
            }
            let was_waiting =
                matches!(slots.insert(number, Occupant::Waiting), Some(Occupant::Waiting));
            seated = self
                .workers_for(slots, appetite, jobs_left, waited)
                .filter(|_| has_turn && self.takes(slots, appetite.per_run()));
            if let Some(workers) = seated {
                let (fair_workers, appetite) = (self.fair_workers(appetite), appetite.clone());
                let run = Simulation { appetite, workers, fair_workers, since, processes: 0 };
                slots.insert(number, Occupant::Simulating(run));
            }
            seated.is_some() || !was_waiting
        });
        seated
    }

    /// Shares the free cores among the runs that can still start. Returns `None` if it is better to wait.
    ///
    /// The last runs should all end together. So each is *due* the share of the cores that it has of the work
    /// that is left. It waits for that many, but only for a quarter of the time that they would save it.
    fn workers_for(
        &self,
        slots: &Slots,
        appetite: &Appetite,
        jobs_left: usize,
        waited: Duration,
    ) -> Option<usize> {
        let (run, free) = (appetite.per_run(), self.free_cores(slots));
        if self.parallelism.workers.is_some() || free == 0 {
            return self.parallelism.workers;
        }
        let is_alike = |run: &Simulation| std::ptr::eq(&*run.appetite, appetite);
        // Any other run would only wait for the start that this one makes.
        if appetite.shares_start
            && appetite.last_run().is_none()
            && !simulations(slots).any(is_alike)
        {
            return Some(appetite.useful_workers().max(self.fair_workers(appetite)).min(free));
        }
        let work_left =
            jobs_left as f64 + simulations(slots).map(Simulation::share_left).sum::<f64>();
        let most = appetite.useful_workers().max(self.fair_workers(appetite));
        let due = (self.cores() as f64 / work_left.min(self.capacity(run) as f64)).min(most as f64);
        let time_on = |workers| appetite.time_on(workers).unwrap_or_default();
        if waited < time_on(free).saturating_sub(time_on(due as usize)) / 4 {
            return None;
        }
        let starters =
            self.budget().minus(usage_of(simulations(slots))).holds(run).clamp(1, jobs_left);
        Some(free.div_ceil(starters).clamp(due as usize, due.ceil() as usize).min(free))
    }

    /// Waits for a free core, and for a slot whose job is not known yet. No other is given until that one has
    /// been admitted.
    pub async fn reserve(self: &Arc<Self>) -> JobSlot {
        let mut changes = self.slots.subscribe();
        loop {
            let mut number = None;
            self.slots.send_if_modified(|slots| {
                let is_any_waiting =
                    slots.values().any(|occupant| matches!(occupant, Occupant::Waiting));
                if slots.len() < self.parallelism.jobs
                    && !is_any_waiting
                    && self.free_cores(slots) > 0
                {
                    let next = slots.keys().last().map_or(0, |last| last + 1);
                    slots.insert(*number.insert(next), Occupant::Waiting);
                }
                false
            });
            if let Some(number) = number {
                let (peak_bytes, cpu_us, account, life) = Default::default();
                return JobSlot { room: self.clone(), number, peak_bytes, cpu_us, account, life };
            }
            changes.changed().await.expect("the sender is here");
        }
    }
}
