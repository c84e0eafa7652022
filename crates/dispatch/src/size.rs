//! How many runs make a job, going by what a sweep's runs have cost so far.

use std::time::Duration;

use super::Profile;
use crate::RunResult;

/// About how long the runs of one job should take together. A dead worker costs this much, and a
/// result is reported this much later.
pub const JOB_TIME: Duration = Duration::from_secs(4);
/// About how much one job should store. A busy store has a job from every worker waiting, so larger
/// jobs would only make each one wait longer.
const JOB_BYTES: f64 = (2 << 20) as f64;
const MAX_JOB_RUNS: usize = 100;
/// A sweep is cut into at least this many jobs, so that a small one still spreads over the workers.
const MIN_JOBS: usize = 256;
/// Lost runs are cut into at least this many jobs for each run that the workers can make at once.
const MIN_REPAIRS_PER_SLOT: usize = 2;
/// A mean follows about so many of the latest values.
const SAMPLE: u32 = 100;
/// The typical time of a run is the median of so many, drawn from all.
const TYPICAL_SAMPLE: usize = 63;
/// Whoever can add a result can claim any time.
const MAX_RUN_S: f64 = 1e6;

#[derive(Clone, Copy, Default)]
pub(super) struct Mean {
    pub value: f64,
    count: u32,
}

/// Of one run.
#[derive(Default)]
pub(super) struct Costs {
    wall_s: Mean,
    processor_s: Mean,
    pub bytes: Mean,
    pub memory_bytes: Mean,
    peak_memory_bytes: u64,
    typical_ms: Median,
}

/// The latest values won't do for a median: the slow machines' results of one round come last, and together.
#[derive(Default)]
struct Median {
    /// They ascend.
    sample: Vec<u64>,
    count: usize,
}

impl Median {
    /// Reservoir sampling, with a hash of the count for chance.
    fn add(&mut self, value: u64) {
        self.count += 1;
        if self.sample.len() == TYPICAL_SAMPLE {
            let place = fastrand::Rng::with_seed(self.count as u64).usize(..self.count);
            if place >= TYPICAL_SAMPLE {
                return;
            }
            self.sample.remove(place);
        }
        self.sample.insert(self.sample.partition_point(|&other| other < value), value);
    }

    fn value(&self) -> u64 {
        self.sample.get(self.sample.len() / 2).copied().unwrap_or(0)
    }
}

impl Mean {
    pub fn add(&mut self, value: f64) {
        self.count = SAMPLE.min(self.count + 1);
        self.value += (value - self.value) / f64::from(self.count);
    }
}

impl Costs {
    pub fn add(&mut self, result: &RunResult, stored_bytes: u64) {
        self.wall_s.add(MAX_RUN_S.min(result.run_ms as f64 / 1e3));
        self.processor_s.add(MAX_RUN_S.min(result.cpu_us as f64 / 1e6));
        self.typical_ms.add(result.run_ms.min(MAX_RUN_S as u64 * 1000));
        self.bytes.add(stored_bytes as f64);
    }

    pub fn add_memory(&mut self, bytes: u64) {
        self.memory_bytes.add(bytes as f64);
        self.peak_memory_bytes = self.peak_memory_bytes.max(bytes);
    }

    /// Returns the memory that `worker` is to keep free for a run, which may be as large as any so far.
    pub fn room_on(&self, worker: &Profile) -> u64 {
        self.peak_memory_bytes.min(worker.memory_bytes.unwrap_or(u64::MAX))
    }

    /// Earlier runs may have had several processors, and the next may have only one.
    pub fn time_of(&self, runs: usize) -> Duration {
        Duration::from_secs_f64(self.wall_s.value.max(self.processor_s.value) * runs as f64)
    }

    /// The mean of the latest runs.
    pub fn wall_time(&self) -> Duration {
        Duration::from_secs_f64(self.wall_s.value)
    }

    /// The same for a run that has only so many `processors`. A store's first run has had all of its submitter's.
    pub fn wall_time_on(&self, processors: f64) -> Duration {
        self.wall_time().max(Duration::from_secs_f64(self.processor_s.value / processors))
    }

    /// What so many runs take on a typical machine.
    pub fn typical_time_of(&self, runs: usize) -> Duration {
        Duration::from_millis(self.typical_ms.value().saturating_mul(runs as u64))
    }

    pub fn runs_in_job_time(&self) -> usize {
        (JOB_TIME.div_duration_f64(self.wall_time()) as usize).max(1)
    }

    /// For an order that had so many runs to make when it was opened.
    pub fn job_runs(&self, ordered: usize) -> usize {
        self.job_runs_up_to(ordered / MIN_JOBS)
    }

    /// For so many runs that are `lost` now, where the workers have so many `slots`.
    pub fn repair_runs(&self, lost: usize, slots: usize) -> usize {
        self.job_runs_up_to(lost / slots.saturating_mul(MIN_REPAIRS_PER_SLOT).clamp(1, MIN_JOBS))
    }

    fn job_runs_up_to(&self, most: usize) -> usize {
        if self.wall_s.count == 0 {
            return 1;
        }
        let by_time = JOB_TIME.div_duration_f64(self.time_of(1));
        let runs = by_time.min(JOB_BYTES / self.bytes.value) as usize;
        runs.min(most).clamp(1, MAX_JOB_RUNS)
    }
}
