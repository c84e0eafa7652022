//! What the runs of one sweep take of a machine, as far as that is known.

use std::sync::atomic::AtomicUsize;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A run that is over before it can be measured is taken to need this much.
const MIN_BYTES_PER_RUN: u64 = 64 << 20;
/// A little more than a process of Driftnet takes.
const GUESS_BYTES_PER_PROCESS: u64 = 512 << 10;
/// A packed run that needs real processes for more hosts than this asks before it starts them.
const GUESS_UNPACKED_HOSTS: u64 = 16;
/// The ids that a run takes besides its guests': the simulator's threads, and a checker.
pub(super) const OWN_PROCESSES: u64 = 8;
/// A worker for fewer processes than this would mostly wait, unless they have much to do.
const PROCESSES_PER_WORKER: usize = 8;
/// Each worker needs a pack of its own, and a smaller one than this gains nothing.
const PACKED_PROCESSES_PER_WORKER: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub memory_bytes: u64,
    pub processes: u64,
}

pub(super) struct Appetite {
    /// Those that the scenario itself starts.
    planned_processes: usize,
    pub max_workers: usize,
    /// Whether the runs begin at a snapshot, which the first makes while the others wait.
    pub shares_start: bool,
    /// The most runs that may be under way, if one of these is among them.
    pub max_crowd: AtomicUsize,
    estimate: Mutex<Estimate>,
}

struct Estimate {
    /// The most that any run has been seen to take.
    peak: Usage,
    guess: Usage,
    /// The wall time and the workers of the last whole run.
    last_run: Option<(Duration, usize)>,
}

impl Usage {
    /// Returns how many times `run` fits into this.
    pub(super) fn holds(self, run: Self) -> usize {
        (self.memory_bytes / run.memory_bytes.max(1)).min(self.processes / run.processes.max(1))
            as usize
    }

    pub(super) fn plus(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
            processes: self.processes.saturating_add(other.processes),
        }
    }

    pub(super) fn minus(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_sub(other.memory_bytes),
            processes: self.processes.saturating_sub(other.processes),
        }
    }
}

impl Appetite {
    pub fn guess(processes: u64, is_packed: bool, shares_start: bool) -> Self {
        let memory_bytes =
            processes.saturating_mul(GUESS_BYTES_PER_PROCESS).saturating_add(MIN_BYTES_PER_RUN);
        let real = if is_packed { processes.min(GUESS_UNPACKED_HOSTS) } else { processes };
        let per_worker = if is_packed { PACKED_PROCESSES_PER_WORKER } else { 1 };
        let max_workers = (processes as usize / per_worker).max(1);
        Self {
            max_workers,
            shares_start,
            ..Self::new(processes as usize, Usage { memory_bytes, processes: real })
        }
    }

    pub fn new(planned_processes: usize, guess: Usage) -> Self {
        let estimate = Estimate { peak: Usage::default(), guess, last_run: None }.into();
        Self {
            planned_processes,
            max_workers: planned_processes.max(1),
            shares_start: false,
            max_crowd: usize::MAX.into(),
            estimate,
        }
    }

    fn estimate(&self) -> MutexGuard<'_, Estimate> {
        self.estimate.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The same as [`Self::per_run`], but with only the guests' process ids.
    pub fn guests(&self) -> Usage {
        let Estimate { peak, guess, .. } = *self.estimate();
        Usage {
            memory_bytes: peak.memory_bytes.max(guess.memory_bytes),
            processes: peak.processes.max(guess.processes),
        }
    }

    pub fn per_run(&self) -> Usage {
        self.guests().plus(Usage { memory_bytes: 0, processes: OWN_PROCESSES })
    }

    pub fn last_run(&self) -> Option<(Duration, usize)> {
        self.estimate().last_run
    }

    /// Returns how long a run is expected to take on so many `workers`.
    pub fn time_on(&self, workers: usize) -> Option<Duration> {
        self.last_run().map(|(wall, had)| wall * had as u32 / workers as u32)
    }

    /// Returns how many idle cores a run is worth: more for many processes, and one for each second it takes.
    pub fn useful_workers(&self) -> usize {
        let seconds = self.last_run().map_or(0, |(wall, _)| wall.as_secs() as usize);
        (self.planned_processes / PROCESSES_PER_WORKER).max(seconds).clamp(1, self.max_workers)
    }

    pub fn saw(&self, usage: Usage) {
        let peak = &mut self.estimate().peak;
        peak.memory_bytes = peak.memory_bytes.max(usage.memory_bytes);
        peak.processes = peak.processes.max(usage.processes);
    }

    pub fn saw_a_whole_run(&self, wall: Duration, workers: usize) {
        let Estimate { guess, last_run, .. } = &mut *self.estimate();
        guess.memory_bytes = guess.memory_bytes.min(MIN_BYTES_PER_RUN);
        *last_run = Some((wall, workers));
    }
}
