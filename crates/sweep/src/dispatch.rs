//! How the runs that a sweep lacks are divided into jobs.

use std::time::Duration;

use crate::batch::BLOCK_SEEDS;
use crate::queue::{Job, Policy, Purpose};
use crate::{History, Survey};

/// About how long the runs of one job should take together. A dead worker costs this much, and a
/// result is reported this much later.
pub(crate) const JOB_TIME: Duration = Duration::from_secs(4);
/// About how much one job should store. A busy store has a job from every worker waiting, so larger
/// jobs would only make each one wait longer.
const JOB_BYTES: u64 = 2 << 20;
const MAX_JOB_RUNS: u64 = 100;
/// A sweep is cut into at least this many jobs, so that a small one still spreads over the workers.
pub(crate) const MIN_JOBS: usize = 256;
/// When a queue is built again, so many runs are taken to have been with workers that died.
const SUSPECTED_RUNS: usize = 16;
const SAMPLE_RUNS: usize = 100;

/// What a job is expected to be like.
#[derive(Clone, Copy)]
pub(crate) struct JobSize {
    pub runs: usize,
    /// Processor time.
    pub simulation: Duration,
    pub bytes: u64,
}

/// Going by the runs that have been made. `None` if none has.
pub(crate) fn job_size(survey: &Survey, outstanding: usize, policy: &Policy) -> Option<JobSize> {
    let results: Vec<_> = survey.values().flat_map(History::results).take(SAMPLE_RUNS).collect();
    let mean = |sum: u64| sum.checked_div(results.len() as u64).map(|mean| mean.max(1));
    let run_ms = mean(results.iter().map(|it| it.run_ms).fold(0, u64::saturating_add))?;
    let cpu_us = mean(results.iter().map(|it| it.cpu_us).fold(0, u64::saturating_add))?;
    let parts = results.iter().flat_map(|it| &it.parts).filter(|_| policy.keeps_passing);
    let run_bytes = mean(parts.map(|part| part.bytes).fold(0, u64::saturating_add))?;
    let runs = MAX_JOB_RUNS.min(JOB_TIME.as_millis() as u64 / run_ms).min(JOB_BYTES / run_bytes);
    let runs = runs.min((outstanding / MIN_JOBS) as u64).max(1);
    // The submitter's own run may have had several processors, or a share of one. A worker's has one.
    let simulation = Duration::from_micros(runs.saturating_mul(cpu_us));
    Some(JobSize { runs: runs as usize, simulation, bytes: runs * run_bytes })
}

/// Reruns come first. A run that has met a failed attempt gets a job of its own.
pub(crate) fn jobs<'a>(
    histories: impl Iterator<Item = &'a History>,
    size: usize,
    policy: Policy,
) -> Vec<Job> {
    let (mut jobs, mut is_open) = (Vec::<Job>::new(), false);
    for (history, job) in histories.filter_map(|it| Some((it, it.job(policy)?))) {
        let is_plain = job.purpose == Purpose::Run && !history.has_failed_attempts();
        let block = job.first_seed() / BLOCK_SEEDS;
        match jobs.last_mut().filter(|last| is_open && is_plain && last.policy == job.policy) {
            Some(last) if last.tasks.len() < size && last.first_seed() / BLOCK_SEEDS == block => {
                last.tasks.extend(job.tasks);
            }
            _ => jobs.push(Job { is_fresh: !history.has_failed_attempts(), ..job }),
        }
        is_open = is_plain;
    }
    jobs.sort_by_key(|job| job.purpose == Purpose::Run);
    jobs
}

/// The same for a shared queue that has lost its jobs, and with them the count of the workers that
/// died of each. A run that kills workers is among the first, or soon will be. So those are sent as
/// abandoned, which makes their workers leave a record, and from then on the store keeps the count.
pub(crate) fn jobs_again<'a>(
    histories: impl Iterator<Item = &'a History>,
    size: usize,
    policy: Policy,
) -> Vec<Job> {
    let (mut suspects, mut others) = (Vec::new(), Vec::new());
    for (place, history) in histories.enumerate() {
        match history.takeovers() {
            0 if place >= SUSPECTED_RUNS => others.push(history),
            takeovers => {
                let abandonments = takeovers + 1;
                suspects.extend(history.job(policy).map(|job| Job { abandonments, ..job }));
            }
        }
    }
    suspects.extend(jobs(others.into_iter(), size, policy));
    suspects
}
