//! What the runs of one process share, whichever sweeps they belong to.

use std::sync::Arc;

use rustix::thread::sched_getaffinity;
use tokio::sync::Semaphore;

use crate::admission::Room;
use crate::backpressure::Backpressure;
use crate::dispatch::{Allowed, Profile};
use crate::job::WorkerId;

pub struct Workplace {
    pub id: WorkerId,
    /// The machine's name and the process's id.
    pub name: String,
    jobs: usize,
    pub(crate) room: Arc<Room>,
    /// Bounds the jobs that are being stored at once. A job that waits for this keeps its slot, so
    /// a slow store can't make finished runs fill the disk.
    pub(crate) uploads: Semaphore,
    pub(crate) backpressure: Backpressure,
}

impl Workplace {
    /// For at most so many runs at a time.
    pub fn new(jobs: usize) -> Arc<Self> {
        Self::of_worker(
            fastrand::u64(..),
            format!("{}/{}", machine_name(), std::process::id()),
            jobs,
        )
    }

    /// For a process that makes runs on behalf of that worker.
    pub fn of_worker(id: WorkerId, name: String, jobs: usize) -> Arc<Self> {
        let (room, uploads) = (Room::on_this_machine(jobs), Semaphore::new(jobs));
        Arc::new(Self { id, name, jobs, room, uploads, backpressure: Backpressure::new() })
    }

    /// What its dispatcher is told. A worker that `packs` needs less memory than others do.
    pub fn profile(&self, allowed: Allowed, packs: bool) -> Profile {
        let processors = sched_getaffinity(None).expect("a process may ask about itself");
        let numbers =
            (0..rustix::thread::CpuSet::MAX_CPU).filter(|&number| processors.is_set(number));
        Profile {
            id: self.id,
            name: self.name.clone(),
            machine: format!("{}/{}", machine_name(), numbers.min().unwrap_or(0)),
            processors: processors.count() as usize,
            jobs: self.jobs,
            memory_bytes: (!packs).then(|| self.room.memory_bytes()),
            allowed,
        }
    }
}

fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
