//! Admission control: how many seeds a machine runs at once, and on how many workers each, given its
//! cores, its memory and its free process ids.
//!
//! Many runs on one worker each cost least. So a run gets more workers only when cores would otherwise be
//! idle: because memory or ids admit few runs, because few seeds are left, or because all wait for its start.
//!
//! What a run needs is known only by running it, so the limit rests on a guess until the first run
//! has ended. It falls as runs are seen to grow. If too many are then running, the youngest are
//! aborted and handed out again. The runs of all sweeps share one [`Room`], and each sweep has an
//! [`Admission`] to it, which remembers what its runs take.

mod appetite;
mod room;
mod solitude;
#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use tidelock_engine::machine::{ids_for, spare_memory_bytes};
use tidelock_runner::PackMode;
use tokio::time::Instant;

use self::appetite::Appetite;
pub use self::appetite::Usage;
pub use self::room::Parallelism;
pub(crate) use self::room::Room;
use self::room::{Occupant, Simulation};
use crate::billing::Account;

/// How soon a waiting run looks again, though nothing has changed in the room.
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// A run on more workers than this loses more to their waiting than a packed one does to its confirmation.
const MAX_THRIFTY_WORKERS: usize = 8;
/// One of a sweep's first runs begins again if it could now have this many times its workers.
const RESTART_GAIN: usize = 4;

pub(crate) struct Admission {
    room: Arc<Room>,
    pub account: Arc<Account>,
    unpacked: Arc<Appetite>,
    packed: Arc<Appetite>,
    /// By the dispatcher's latest word.
    jobs_to_come: AtomicUsize,
}

/// Permission to run one seed at a time.
pub struct JobSlot {
    room: Arc<Room>,
    number: u64,
    peak_bytes: AtomicU64,
    cpu_us: AtomicU64,
    /// That of the sweep which it was admitted for. It pays for the runs that leave no record.
    account: OnceLock<Arc<Account>>,
    /// Ends with the slot.
    life: Arc<CpuMeter>,
}

/// The processor time that a job's runs were seen to use while they went on. It misses short runs.
#[derive(Default)]
pub(crate) struct CpuMeter {
    used_us: AtomicU64,
}

impl CpuMeter {
    pub fn read(&self) -> Duration {
        Duration::from_micros(self.used_us.load(Relaxed))
    }
}

/// What one run may use.
#[derive(Clone, Copy)]
pub(crate) struct Allotment {
    pub workers: usize,
    pub processes: u64,
}

impl Admission {
    /// For a scenario that starts so many `processes`. The runs of a fork share their start.
    pub fn new(room: &Arc<Room>, processes: u64, shares_start: bool) -> Self {
        let [unpacked, packed] = [false, true]
            .map(|is_packed| Arc::new(Appetite::guess(processes, is_packed, shares_start)));
        let (room, account) = (room.clone(), Arc::default());
        Self { room, account, unpacked, packed, jobs_to_come: usize::MAX.into() }
    }

    /// Unpacked runs elsewhere have taken this much.
    pub fn expect(&self, memory_bytes: u64) {
        self.unpacked.saw(Usage { memory_bytes, processes: 0 });
    }

    /// `None` if their number is unknown.
    pub fn expect_jobs(&self, jobs_to_come: Option<usize>) {
        self.jobs_to_come.store(jobs_to_come.unwrap_or(usize::MAX), Relaxed);
    }

    fn appetite(&self, mode: PackMode) -> &Arc<Appetite> {
        if mode.is_packed() { &self.packed } else { &self.unpacked }
    }

    /// Counts the job that asks, too.
    fn jobs_left(&self) -> usize {
        self.jobs_to_come.load(Relaxed).saturating_add(1)
    }

    /// Whether process ids admit so few unpacked runs that packed ones would use the cores better.
    pub fn is_short_of_ids(&self) -> bool {
        let (room, run) = (&self.room, self.unpacked.per_run());
        let by_ids = (room.budget().processes / run.processes) as usize;
        let by_the_rest = room.capacity(Usage { processes: 1, ..run }).min(self.jobs_left());
        by_ids < by_the_rest && by_ids * MAX_THRIFTY_WORKERS < room.cores()
    }

    /// Whether the ids for so many `runs` have been amply free, and aren't now. Other workers on this
    /// machine may have taken them.
    pub fn is_crowded_out(&self, runs: u64, mode: PackMode) -> bool {
        let needed = self.appetite(mode).per_run().processes.saturating_mul(runs);
        needed <= self.room.budget().processes / 7 * 6 && self.room.usable_processes() < needed
    }

    /// Whether a run of so many real `processes` could start here, if it were alone.
    pub fn has_ids_for(&self, processes: u64) -> bool {
        ids_for(processes) <= self.room.budget().processes
    }

    /// Returns each run's share of the process ids, if as many run as may.
    pub fn ids_per_run(&self) -> u64 {
        self.room.budget().processes / self.room.parallelism.jobs as u64
    }

    /// Returns for how many hosts a packed run may take process ids, if the machine has so many `runs` at once, or
    /// as many as this process may. A quarter is left for reruns, which aren't packed.
    pub fn ids_to_spare(&self, runs: u64) -> u64 {
        let share = self.room.budget().processes / runs.max(self.room.parallelism.jobs as u64);
        (share / 4 * 3).saturating_sub(appetite::OWN_PROCESSES)
    }

    /// Returns how many runs may be under way now.
    pub fn crowd(&self) -> usize {
        self.room.slots.borrow().len().min(self.unpacked.max_crowd.load(Relaxed))
    }

    /// A run has failed in such a `crowd`, and not alone. It takes more than was measured, so fewer are admitted.
    pub fn thin_out(&self, crowd: usize) {
        for appetite in [&self.unpacked, &self.packed].into_iter().filter(|_| crowd > 1) {
            appetite.max_crowd.fetch_min(crowd * 2 / 3, Relaxed);
        }
    }

    /// Waits until a run of this sweep fits beside those that are running. A slot keeps what it was
    /// allotted for its next run, if that is alike.
    pub async fn allot(&self, slot: &JobSlot, mode: PackMode) -> Allotment {
        let (appetite, began) = (self.appetite(mode), Instant::now());
        slot.account.get_or_init(|| self.account.clone());
        let mut changes = self.room.slots.subscribe();
        loop {
            if let Some(workers) =
                self.room.seat(slot.number, appetite, self.jobs_left(), began.elapsed())
            {
                return Allotment { workers, processes: appetite.guests().processes };
            }
            tokio::time::timeout(LOOK_PERIOD, changes.changed()).await.ok();
        }
    }

    pub async fn admit(&self, slot: JobSlot, mode: PackMode) -> JobSlot {
        self.allot(&slot, mode).await;
        slot
    }

    pub async fn enter(&self) -> JobSlot {
        self.admit(self.room.reserve().await, PackMode::Never).await
    }
}

impl JobSlot {
    /// Reports what the slot's run is using now. Returns `false` if it must be aborted, to make room
    /// for older runs or a lone one, or to begin again on the cores that younger ones have left.
    pub fn may_use(&self, usage: Usage) -> bool {
        self.peak_bytes.fetch_max(usage.memory_bytes, Relaxed);
        let mut is_too_narrow = None;
        self.update(|occupant| match occupant {
            Occupant::Simulating(Simulation {
                appetite, processes, workers, fair_workers, ..
            }) => {
                appetite.saw(usage);
                *processes = usage.processes;
                let gain = self.room.fair_workers(appetite) / *workers.max(fair_workers);
                is_too_narrow = Some(appetite.last_run().is_none() && gain >= RESTART_GAIN);
            }
            Occupant::Finishing { memory_bytes } => *memory_bytes = usage.memory_bytes,
            Occupant::Waiting => {}
        });
        !self.room.claims.evict(self.number)
            && is_too_narrow
                .is_none_or(|is_too_narrow| !is_too_narrow && self.room.holds_up_to(self.number))
    }

    /// Whether its run is to be alone, or memory is so short that none may lie idle.
    pub(crate) fn needs_all_room(&self) -> bool {
        self.room.claims.first() == Some(self.number)
            || spare_memory_bytes() < self.room.budget().memory_bytes
    }

    /// A measurement of its run that is too high does no harm, up to this.
    pub(crate) fn harmless_bytes(&self) -> u64 {
        self.room.budget().memory_bytes / self.room.parallelism.jobs as u64
    }

    /// It can be upgraded until the slot is given up.
    pub(crate) fn life(&self) -> Weak<CpuMeter> {
        Arc::downgrade(&self.life)
    }

    /// Its run has been seen to use so much more processor time.
    pub(crate) fn meter(&self, cpu: Duration) {
        self.life.used_us.fetch_add(cpu.as_micros() as u64, Relaxed);
    }

    /// The most memory that its runs were seen to use.
    pub(crate) fn peak_bytes(&self) -> u64 {
        self.peak_bytes.load(Relaxed)
    }

    pub(crate) fn add_cpu(&self, cpu: Duration) {
        self.cpu_us.fetch_add(cpu.as_micros() as u64, Relaxed);
    }

    /// Returns the processor time that its runs have used since the last call.
    pub(crate) fn take_cpu(&self) -> Duration {
        Duration::from_micros(self.cpu_us.swap(0, Relaxed))
    }

    /// Its run could not start with fewer `processes`, and must be allotted them first.
    pub(crate) fn needs_processes(&self, processes: u64) {
        self.may_use(Usage { memory_bytes: 0, processes });
        self.update(|occupant| *occupant = Occupant::Waiting);
    }

    pub fn saw_a_whole_run(&self) {
        self.update(|occupant| {
            if let Occupant::Simulating(run) = occupant {
                run.appetite.saw_a_whole_run(run.since.elapsed(), run.workers);
            }
        });
    }

    /// Its run has no guests any more, and takes only `memory_bytes`. The next can have its cores and its
    /// process ids while this one is written out, judged and stored, which keeps at most one core busy.
    pub(crate) fn make_way(&self, memory_bytes: u64) {
        self.saw_a_whole_run();
        self.update(|occupant| *occupant = Occupant::Finishing { memory_bytes });
    }

    fn update(&self, change: impl FnOnce(&mut Occupant)) {
        self.room.slots.send_modify(|slots| {
            change(slots.get_mut(&self.number).expect("it stays until the slot is dropped"));
        });
    }
}

impl Drop for JobSlot {
    fn drop(&mut self) {
        if let Some(account) = self.account.get() {
            account.charge(self.take_cpu());
        }
        self.room.slots.send_modify(|slots| _ = slots.remove(&self.number));
    }
}
