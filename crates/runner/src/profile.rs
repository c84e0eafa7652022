//! Where a run's wall time went. The engine's own times are measured, the hosts' are sampled, and
//! what is left of the workers' time was spent waiting.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidelock_engine::Summary;
pub use tidelock_protocol::profile::{Activity, Cost};

/// By [`Activity`].
pub type Times = [Duration; Activity::COUNT];

/// Processor time, summed over the workers.
pub struct Profile {
    pub workers: usize,
    /// By [`tidelock_protocol::HostId`].
    pub hosts: Vec<Times>,
    /// By [`Cost`].
    pub costs: [u64; Cost::NAMES.len()],
    /// What guests used when they could take no samples: the first being made, and the last ending.
    pub life_cycle: Duration,
    /// Routing packets, and the engine's side of switching.
    pub engine: Duration,
    /// Reading, hashing and patching files, each once.
    pub inputs: Duration,
    /// Hashing, compressing and writing the trace as it comes.
    pub trace: Duration,
    /// Idle: asleep, or spinning before going to sleep.
    pub waiting: Duration,
    /// The wall time for which the engine ran.
    pub simulating: Duration,
}

pub(crate) struct Profiler {
    started: Instant,
    cpu_before: Duration,
}

impl Profiler {
    pub fn start() -> Self {
        Self { started: Instant::now(), cpu_before: own_cpu() }
    }

    pub fn finish(self, summary: &Summary, workers: usize) -> Profile {
        let (simulating, own) = (self.started.elapsed(), own_cpu() - self.cpu_before);
        let count = summary.ticks.iter().flatten().fold(0, |sum, &ticks| ticks.saturating_add(sum));
        // On a busy machine many turns fall between two ticks, so a sample stands for more than one.
        let tick = summary.guests_cpu.saturating_sub(summary.life_cycle_cpu) / count.max(1);
        let working = own.saturating_sub(summary.idle_cpu);
        Profile {
            workers,
            hosts: summary.ticks.iter().map(|host| host.map(|ticks| tick * ticks)).collect(),
            costs: summary.costs,
            life_cycle: summary.guests_cpu.saturating_sub(tick * count),
            engine: working.saturating_sub(summary.inputs_cpu + summary.sink_cpu),
            inputs: summary.inputs_cpu,
            trace: summary.sink_cpu,
            waiting: (simulating * workers as u32).saturating_sub(working + summary.guests_cpu),
            simulating,
        }
    }
}

pub fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
