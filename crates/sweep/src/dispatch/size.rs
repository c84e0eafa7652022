//! How many runs make a job, going by what a sweep's runs have cost so far.

use std::time::Duration;

use crate::RunResult;

/// About how long the runs of one job should take together. A dead worker costs this much, and a
/// result is reported this much later.
pub(crate) const JOB_TIME: Duration = Duration::from_secs(4);
/// About how much one job should store. A busy store has a job from every worker waiting, so larger
/// jobs would only make each one wait longer.
const JOB_BYTES: f64 = (2 << 20) as f64;
const MAX_JOB_RUNS: usize = 100;
/// A sweep is cut into at least this many jobs, so that a small one still spreads over the workers.
const MIN_JOBS: usize = 256;
/// A mean follows about so many of the latest values.
const SAMPLE: u32 = 100;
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
        self.bytes.add(stored_bytes as f64);
    }

    /// Earlier runs may have had several processors, and the next may have only one.
    pub fn time_of(&self, runs: usize) -> Duration {
        Duration::from_secs_f64(self.wall_s.value.max(self.processor_s.value) * runs as f64)
    }

    /// For an order that had so many runs to make when it was opened.
    pub fn job_runs(&self, ordered: usize) -> usize {
        if self.wall_s.count == 0 {
            return 1;
        }
        let by_time = JOB_TIME.div_duration_f64(self.time_of(1));
        let runs = by_time.min(JOB_BYTES / self.bytes.value) as usize;
        runs.min(ordered / MIN_JOBS).clamp(1, MAX_JOB_RUNS)
    }
}
