//! Adds up the processor time that the workers spend on one kind of work, in a profiled run. The
//! wall clock would count whatever else a busy machine runs meanwhile.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub struct CpuMeter {
    is_on: bool,
    total_ns: AtomicU64,
}

impl CpuMeter {
    pub fn new(is_on: bool) -> Self {
        Self { is_on, total_ns: AtomicU64::new(0) }
    }

    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let before = self.is_on.then(thread_cpu);
        let result = work();
        if let Some(before) = before {
            self.total_ns.fetch_add((thread_cpu() - before).as_nanos() as u64, Relaxed);
        }
        result
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.total_ns.load(Relaxed))
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
