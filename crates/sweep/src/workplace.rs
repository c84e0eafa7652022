//! What the runs of one process share, whichever sweeps they belong to.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::thread::sched_getaffinity;
use tidelock_runner::{PackMode, own_cpu};
use tokio::sync::Semaphore;

use crate::admission::{Admission, JobSlot, Parallelism, Room};
use crate::backpressure::{Activity, Backpressure};
use crate::dispatch::{Allowed, Profile};
use crate::job::WorkerId;

pub struct Workplace {
    pub id: WorkerId,
    /// The machine's name and the process's id.
    pub name: String,
    /// How much of this process's own processor time is in some run's cost, or was used before this was made.
    billed_cpu_us: AtomicU64,
    pub(crate) room: Arc<Room>,
    /// Bounds the jobs that are being stored at once. A job that waits for this keeps its slot, so
    /// a slow store can't make finished runs fill the disk.
    pub(crate) uploads: Semaphore,
    pub(crate) backpressure: Backpressure,
}

impl Workplace {
    pub fn new(parallelism: impl Into<Parallelism>) -> Arc<Self> {
        Self::of_worker(
            fastrand::u64(..),
            format!("{}/{}", machine_name(), std::process::id()),
            parallelism,
        )
    }

    /// For a process that makes runs on behalf of that worker.
    pub fn of_worker(id: WorkerId, name: String, parallelism: impl Into<Parallelism>) -> Arc<Self> {
        let room = Room::on_this_machine(parallelism.into());
        let uploads = Semaphore::new(room.parallelism.jobs);
        let billed_cpu_us = AtomicU64::new(own_cpu().as_micros() as u64);
        Arc::new(Self {
            id,
            name,
            billed_cpu_us,
            room,
            uploads,
            backpressure: Backpressure::default(),
        })
    }

    /// The most that a run can have which is alone.
    pub fn memory_bytes(&self) -> u64 {
        self.room.memory_bytes()
    }

    /// Those of each run, if the user has said.
    pub fn workers(&self) -> Option<usize> {
        self.room.parallelism.workers
    }

    /// Returns the processor time since the last call that is no run's own: that of watching and storing
    /// runs, and of those that left no record.
    pub(crate) fn take_overhead(&self) -> Duration {
        let own_us = own_cpu().as_micros() as u64;
        let more_us = own_us.saturating_sub(self.billed_cpu_us.fetch_max(own_us, Relaxed));
        Duration::from_micros(more_us + self.room.unbilled_cpu_us.swap(0, Relaxed))
    }

    pub async fn reserve(&self) -> JobSlot {
        self.room.reserve().await
    }

    /// Waits until there is room for runs that another process makes, and that take so much memory.
    pub async fn admit(&self, slot: JobSlot, memory_bytes: u64) -> JobSlot {
        let admission = Admission::new(&self.room, 0, false);
        admission.expect(memory_bytes);
        admission.admit(slot, PackMode::Never).await
    }

    /// Counts the time of `work` as simulation.
    pub async fn simulating<T>(&self, work: impl Future<Output = T>) -> T {
        let _simulating = self.backpressure.doing(Activity::Simulation);
        work.await
    }

    /// What its dispatcher is told. It is sent no run that takes more than `memory_bytes`.
    pub fn profile(&self, allowed: Allowed, memory_bytes: Option<u64>) -> Profile {
        let processors = sched_getaffinity(None).expect("a process may ask about itself");
        let numbers =
            (0..rustix::thread::CpuSet::MAX_CPU).filter(|&number| processors.is_set(number));
        Profile {
            id: self.id,
            name: self.name.clone(),
            machine: format!("{}/{}", machine_name(), numbers.min().unwrap_or(0)),
            processors: processors.count() as usize,
            jobs: self.room.parallelism.jobs,
            memory_bytes,
            allowed,
            certificate: None,
            probe_us: 0,
        }
    }
}

fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
