//! Admission control: how many seeds a machine runs at once, given its memory and its free process
//! ids.
//!
//! What a run needs is known only by running it, so the limit rests on a guess until the first run
//! has ended. It falls as runs are seen to grow. If too many are then running, the youngest are
//! aborted and handed out again. The runs of all sweeps share one [`Room`], and each sweep has an
//! [`Admission`] to it, which remembers what its runs take.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use tidelock_engine::machine::{spare_memory_bytes, spare_processes};
use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// A run that is over before it can be measured is taken to need this much.
const MIN_BYTES_PER_RUN: u64 = 64 << 20;
const GUESS_BYTES_PER_PROCESS: u64 = 1 << 20;
/// A run that ends before it is measured can't have started more real processes than this.
const MAX_UNSEEN_PROCESSES: u64 = 256;
/// The ids that a run takes besides its guests': the simulator's threads, and a checker.
const OWN_PROCESSES: u64 = 8;
/// How soon to look again when other programs hold the process ids that a run needs.
const CROWDED_WAIT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub struct Usage {
    pub memory_bytes: u64,
    pub processes: u64,
}

pub(crate) struct Room {
    max_jobs: usize,
    /// For all runs together.
    budget: Usage,
    /// How many more process ids the machine has now.
    spare_processes: fn() -> u64,
    /// Numbered in the order of entry.
    slots: watch::Sender<BTreeMap<u64, Occupant>>,
}

#[derive(Default)]
struct Occupant {
    /// That of its job's sweep. `None` until the slot has been admitted for a job.
    appetite: Option<Arc<Appetite>>,
    /// What its run was last seen to have.
    processes: u64,
}

/// What the runs of one sweep take.
struct Appetite(Mutex<Estimate>);

struct Estimate {
    /// The most that any run has been seen to take.
    peak: Usage,
    guess: Usage,
}

pub(crate) struct Admission {
    room: Arc<Room>,
    appetite: Arc<Appetite>,
    /// In a packed sweep, the few unpacked runs take their ids from the quarter that is left over.
    unpacked_runs: Semaphore,
}

/// Permission to run one seed at a time.
pub struct JobSlot {
    room: Arc<Room>,
    number: u64,
    has_unpacked_run: AtomicBool,
    peak_bytes: AtomicU64,
    /// Ends with the slot.
    life: Arc<()>,
}

/// Permission to make an unpacked run, such as a rerun, in a packed sweep.
pub(crate) struct UnpackedRun<'a> {
    slot: &'a JobSlot,
    _permit: SemaphorePermit<'a>,
}

impl Appetite {
    fn estimate(&self) -> MutexGuard<'_, Estimate> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn per_run(&self) -> Usage {
        let Estimate { peak, guess } = *self.estimate();
        Usage {
            memory_bytes: peak.memory_bytes.max(guess.memory_bytes),
            processes: peak.processes.max(guess.processes).saturating_add(OWN_PROCESSES),
        }
    }
}

fn appetites(slots: &BTreeMap<u64, Occupant>) -> impl Iterator<Item = Usage> {
    slots.values().filter_map(|occupant| Some(occupant.appetite.as_ref()?.per_run()))
}

impl Room {
    /// A quarter of what is spare is left for runs to grow in between two looks at them.
    pub fn on_this_machine(jobs: usize) -> Arc<Self> {
        Self::new(jobs, spare_memory_bytes() / 4 * 3, spare_processes)
    }

    fn new(max_jobs: usize, memory_bytes: u64, spare_processes: fn() -> u64) -> Arc<Self> {
        let budget = Usage { memory_bytes, processes: spare_processes() / 4 * 3 };
        Arc::new(Self { max_jobs, budget, spare_processes, slots: watch::Sender::default() })
    }

    /// The most that a run can have which is alone.
    pub fn memory_bytes(&self) -> u64 {
        self.budget.memory_bytes / 3 * 4
    }

    /// What a further run may take. A run that would be alone is never refused.
    pub fn free_bytes(&self) -> u64 {
        let taken =
            appetites(&self.slots.borrow()).map(|run| run.memory_bytes).reduce(u64::saturating_add);
        taken.map_or(u64::MAX, |taken| self.budget.memory_bytes.saturating_sub(taken))
    }

    /// Whether no run is being made.
    pub fn is_empty(&self) -> bool {
        appetites(&self.slots.borrow()).next().is_none()
    }

    fn holds(&self, runs: impl Iterator<Item = Usage>) -> bool {
        let (mut count, mut memory_bytes, mut processes) = (0, 0_u64, 0_u64);
        for run in runs {
            count += 1;
            memory_bytes = memory_bytes.saturating_add(run.memory_bytes);
            processes = processes.saturating_add(run.processes);
        }
        count <= 1 || memory_bytes <= self.budget.memory_bytes && processes <= self.budget.processes
    }

    /// Whether there is room for `run`, and the ids that are free now suffice for it and for the others
    /// to reach their peak. Other programs may have taken some since the budget was set.
    fn takes(&self, run: Usage) -> bool {
        let slots = self.slots.borrow();
        let promise = |occupant: &Occupant| {
            Some(occupant.appetite.as_ref()?.per_run().processes.saturating_sub(occupant.processes))
        };
        let Some(promised) = slots.values().filter_map(promise).reduce(u64::saturating_add) else {
            return true;
        };
        self.holds(appetites(&slots).chain([run]))
            && (self.spare_processes)() / 8 * 7 >= promised.saturating_add(run.processes)
    }

    /// Waits for a slot whose job is not known yet. No other is given until that one has been admitted.
    pub async fn reserve(self: &Arc<Self>) -> JobSlot {
        let mut changes = self.slots.subscribe();
        loop {
            let mut number = None;
            self.slots.send_if_modified(|slots| {
                if slots.len() < self.max_jobs && appetites(slots).count() == slots.len() {
                    let next = slots.keys().last().map_or(0, |last| last + 1);
                    slots.insert(*number.insert(next), Occupant::default());
                }
                false
            });
            if let Some(number) = number {
                let (has_unpacked_run, peak_bytes, life) = Default::default();
                return JobSlot { room: self.clone(), number, has_unpacked_run, peak_bytes, life };
            }
            changes.changed().await.expect("the sender is here");
        }
    }
}

impl Admission {
    /// For a scenario that starts so many `processes`.
    pub fn new(room: &Arc<Room>, processes: u64) -> Self {
        let memory_bytes = processes.saturating_mul(GUESS_BYTES_PER_PROCESS);
        let memory_bytes = memory_bytes.saturating_add(MIN_BYTES_PER_RUN);
        Self::guessing(room, Usage { memory_bytes, processes })
    }

    fn guessing(room: &Arc<Room>, guess: Usage) -> Self {
        let peak = Usage { memory_bytes: 0, processes: 0 };
        let appetite = Arc::new(Appetite(Estimate { peak, guess }.into()));
        let unpacked_runs = room.budget.processes / 3 / appetite.per_run().processes;
        let unpacked_runs = Semaphore::new((unpacked_runs as usize).min(room.max_jobs).max(1));
        Self { room: room.clone(), appetite, unpacked_runs }
    }

    /// Runs elsewhere have taken this much.
    pub fn expect(&self, memory_bytes: u64) {
        let peak = &mut self.appetite.estimate().peak;
        peak.memory_bytes = peak.memory_bytes.max(memory_bytes);
    }

    /// Whether the ids for so many `runs` were free at the start, and aren't now. Other workers on this
    /// machine may have taken them.
    pub fn is_crowded_out(&self, runs: u64) -> bool {
        let needed = self.appetite.per_run().processes.saturating_mul(runs);
        needed <= self.room.budget.processes && (self.room.spare_processes)() / 8 * 7 < needed
    }

    /// Waits until a run of this sweep fits beside those that are running.
    pub async fn admit(&self, slot: JobSlot) -> JobSlot {
        let mut changes = self.room.slots.subscribe();
        while !self.room.takes(self.appetite.per_run()) {
            tokio::time::timeout(CROWDED_WAIT, changes.changed()).await.ok();
        }
        let occupant = Occupant { appetite: Some(self.appetite.clone()), processes: 0 };
        self.room.slots.send_modify(|slots| _ = slots.insert(slot.number, occupant));
        slot
    }

    pub async fn enter(&self) -> JobSlot {
        self.admit(self.room.reserve().await).await
    }

    pub async fn for_unpacked_run<'a>(&'a self, slot: &'a JobSlot) -> UnpackedRun<'a> {
        let _permit = self.unpacked_runs.acquire().await.expect("it is never closed");
        slot.has_unpacked_run.store(true, Relaxed);
        UnpackedRun { slot, _permit }
    }
}

impl JobSlot {
    /// Reports what the slot's run is using now. Returns `false` if it must be aborted to make room
    /// for older runs.
    pub fn may_use(&self, mut usage: Usage) -> bool {
        if self.has_unpacked_run.load(Relaxed) {
            usage.processes = 0;
        }
        self.peak_bytes.fetch_max(usage.memory_bytes, Relaxed);
        self.update(usage.processes, |Estimate { peak, .. }| {
            peak.memory_bytes = peak.memory_bytes.max(usage.memory_bytes);
            peak.processes = peak.processes.max(usage.processes);
        });
        let slots = self.room.slots.borrow();
        let older = slots.range(..=self.number).filter_map(|(_, slot)| slot.appetite.as_ref());
        self.room.holds(older.map(|appetite| appetite.per_run()))
    }

    /// It can be upgraded until the slot is given up.
    pub(crate) fn life(&self) -> Weak<()> {
        Arc::downgrade(&self.life)
    }

    /// The most memory that its runs were seen to use.
    pub(crate) fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }

    /// Only a whole run shows how many of the scenario's processes stay packed.
    pub(crate) fn saw_a_packed_run(&self) {
        self.update(0, |Estimate { guess, .. }| {
            guess.processes = guess.processes.min(MAX_UNSEEN_PROCESSES)
        });
    }

    pub fn saw_a_whole_run(&self) {
        self.update(0, |Estimate { guess, .. }| {
            guess.memory_bytes = guess.memory_bytes.min(MIN_BYTES_PER_RUN)
        });
    }

    fn update(&self, processes: u64, change: impl FnOnce(&mut Estimate)) {
        self.room.slots.send_modify(|slots| {
            let occupant = slots.get_mut(&self.number).expect("it stays until the slot is dropped");
            occupant.processes = processes;
            change(&mut occupant.appetite.as_ref().expect("runs follow admission").estimate());
        });
    }
}

impl Drop for UnpackedRun<'_> {
    fn drop(&mut self) {
        self.slot.has_unpacked_run.store(false, Relaxed);
    }
}

impl Drop for JobSlot {
    fn drop(&mut self) {
        self.room.slots.send_modify(|slots| _ = slots.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn admission(jobs: usize, memory_bytes: u64, spare: fn() -> u64, guess: Usage) -> Admission {
        Admission::guessing(&Room::new(jobs, memory_bytes, spare), guess)
    }

    /// How many of its runs the room holds.
    fn capacity(admission: &Admission) -> usize {
        let runs = |count| std::iter::repeat_n(admission.appetite.per_run(), count);
        (1..=admission.room.max_jobs).take_while(|&count| admission.room.holds(runs(count))).count()
    }

    #[tokio::test]
    async fn the_runs_of_two_sweeps_share_the_room() {
        let large = admission(8, 100, || 1000, bytes(60));
        let small = Admission::guessing(&large.room, bytes(30));
        let first = large.enter().await;
        assert!(large.enter().now_or_never().is_none());
        let _second = small.enter().await;
        assert!(small.enter().now_or_never().is_none() && large.room.free_bytes() == 10);
        drop(first);
        let _third = large.enter().await;
    }

    fn bytes(memory_bytes: u64) -> Usage {
        Usage { memory_bytes, processes: 1 }
    }

    fn processes(processes: u64) -> Usage {
        Usage { memory_bytes: 1, processes }
    }

    #[tokio::test]
    async fn the_youngest_runs_give_way_and_the_oldest_never() {
        let admission = admission(3, 100, || 1000, bytes(10));
        let [first, second, third] =
            [admission.enter().await, admission.enter().await, admission.enter().await];
        assert!(admission.enter().now_or_never().is_none());
        assert!(first.may_use(bytes(40)) && second.may_use(bytes(1)) && !third.may_use(bytes(1)));
        drop(third);
        assert!(admission.enter().now_or_never().is_none());
        assert!(first.may_use(bytes(1000)) && !second.may_use(bytes(1)));
    }

    #[tokio::test]
    async fn a_guess_that_was_too_high_ends_with_the_first_whole_run() {
        let admission = admission(8, 8 << 30, || 1000, bytes(4 << 30));
        let capacity = || capacity(&admission);
        let [first, second] = [admission.enter().await, admission.enter().await];
        assert!(first.may_use(bytes(2 << 30)));
        drop(second);
        assert_eq!(capacity(), 2);
        first.saw_a_whole_run();
        assert_eq!(capacity(), 4);
    }

    #[tokio::test]
    async fn runs_that_fork_leave_room_for_fewer() {
        let admission = admission(32, 100, || 32_000, processes(3900));
        assert_eq!(capacity(&admission), 6);
        let [first, second] = [admission.enter().await, admission.enter().await];
        assert!(first.may_use(processes(13_000)) && !second.may_use(processes(1)));
    }

    #[tokio::test]
    async fn no_run_starts_while_other_programs_hold_the_ids_that_it_needs() {
        static SPARE: AtomicU64 = AtomicU64::new(32_000);
        let admission = admission(32, 100, || SPARE.load(Relaxed), processes(3900));
        let first = admission.enter().await;
        SPARE.store(6000, Relaxed);
        assert!(
            admission.enter().now_or_never().is_none(),
            "the first run has yet to take its own"
        );
        assert!(first.may_use(processes(3900)));
        let _second = admission.enter().await;
        assert!(admission.enter().now_or_never().is_none());
    }

    #[test]
    fn a_run_that_never_had_room_is_not_crowded_out() {
        static SPARE: AtomicU64 = AtomicU64::new(32_000);
        let [small, huge] =
            [3900, 40_000].map(|count| admission(1, 100, || SPARE.load(Relaxed), processes(count)));
        assert!(!small.is_crowded_out(2));
        SPARE.store(700, Relaxed);
        assert!(small.is_crowded_out(1) && !huge.is_crowded_out(1));
    }

    #[tokio::test]
    async fn packed_runs_fill_the_machine_and_its_unpacked_reruns_take_turns() {
        let admission = admission(32, 100, || 32_000, processes(3900));
        let capacity = || capacity(&admission);
        let [first, second, third] =
            [admission.enter().await, admission.enter().await, admission.enter().await];
        assert!(first.may_use(processes(3)) && capacity() == 6);
        first.saw_a_packed_run();
        let reruns =
            [admission.for_unpacked_run(&first).await, admission.for_unpacked_run(&second).await];
        assert!(admission.for_unpacked_run(&third).now_or_never().is_none());
        assert!(first.may_use(processes(3900)) && capacity() == 32);
        drop(reruns);
        assert!(first.may_use(processes(3900)) && capacity() == 6);
    }
}
