//! What the runs of one process share, whichever sweeps they belong to.

use std::sync::Arc;

use rustix::thread::sched_getaffinity;
use tidelock_runner::{PackMode, own_cpu};
use tokio::sync::Semaphore;

use crate::admission::{Admission, JobSlot, Parallelism, Room};
use crate::backpressure::{Activity, Backpressure};
use crate::billing::Billing;
use crate::dispatch::{Allowed, Profile};
use crate::job::WorkerId;

pub struct Workplace {
    pub id: WorkerId,
    /// The machine's name and the process's id.
    pub name: String,
    pub(crate) billing: Billing,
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
        Arc::new(Self {
            id,
            name,
            billing: Billing::new(own_cpu),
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
