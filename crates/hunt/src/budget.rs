//! How many more runs a hunt may choose. It stops choosing early enough for all that it has chosen to end,
//! since a run that must be dropped leaves the hunt with no pass.
//!
//! The budget covers all CPU, storing and wasted runs included. Until a run has ended, one starts for each 10 min of it.
//! Runs are dropped at 5% or 1 s over, whichever is more. On a fleet, a job that is under way counts once it has taken 10 s,
//! and twice the usual time.

use std::time::{Duration, Instant};

use tidelock_sweep::cpu_of_family;
use tokio::sync::watch;

/// Runs that are under way may go past the core time by this share of it, or by the least time if that is more.
const OVERRUN_SHARE: u32 = 20;
const MIN_OVERRUN: Duration = Duration::from_secs(1);
/// Until a run has ended, each is taken to cost this much. Many at once could use up the core time with no result.
const UNKNOWN_COST: Duration = Duration::from_secs(600);
/// A fleet's runs can't be watched, and the first few may have been cheap by chance. So it has at most this many under
/// way for each that has ended, or one for each such share of the core time if those are more.
const FLEET_GROWTH: u64 = 4;
const FLEET_SHARE: Duration = Duration::from_secs(60);
/// The processor time of all the runs is read no more often than this.
const READING_PERIOD: Duration = Duration::from_millis(100);

pub struct Budget {
    core_time: Duration,
    max_runs: u64,
    /// These three are of the runs that have ended, with or without a result, in any invocation.
    runs: u64,
    spent: Duration,
    dearest: Duration,
    /// What earlier invocations have spent beyond the core time. This one has its overrun all the same.
    earlier_excess: Duration,
    is_on_fleet: bool,
}

impl Budget {
    pub fn new(core_time: Duration, max_runs: u64) -> Self {
        let (runs, spent, dearest, earlier_excess, is_on_fleet) = Default::default();
        Self { core_time, max_runs, runs, spent, dearest, earlier_excess, is_on_fleet }
    }

    /// Marks the end of earlier invocations' runs.
    pub fn begin(&mut self, is_on_fleet: bool) {
        (self.earlier_excess, self.is_on_fleet) =
            (self.spent.saturating_sub(self.core_time), is_on_fleet);
    }

    pub fn charge(&mut self, cost: Duration) {
        self.runs += 1;
        self.spent = self.spent.saturating_add(cost);
        self.dearest = self.dearest.max(cost);
    }

    pub fn mean_cost(&self) -> Option<Duration> {
        (self.runs > 0).then(|| self.spent.div_f64(self.runs as f64))
    }

    /// Returns how much more processor time may be used before all runs are dropped.
    pub fn allowance(&self) -> Duration {
        let overrun = MIN_OVERRUN.max(self.core_time / OVERRUN_SHARE);
        self.core_time.saturating_add(overrun).saturating_sub(self.spent - self.earlier_excess)
    }

    /// Returns how many more runs may be chosen beside the `outstanding` ones, up to `wanted`. `left` is
    /// what a [`Meter`] shows, which also counts work that no run is charged with.
    pub fn affords(
        &self,
        wanted: usize,
        outstanding: usize,
        mut left: impl FnMut() -> Duration,
    ) -> usize {
        let mean = self.mean_cost().unwrap_or(UNKNOWN_COST.min(self.core_time));
        let most_on_fleet =
            (self.runs * FLEET_GROWTH).max(self.core_time.as_secs() / FLEET_SHARE.as_secs());
        let fits_after = |&before: &usize| {
            self.runs + (before as u64) < self.max_runs
                && (!self.is_on_fleet || (before as u64) < most_on_fleet.max(1))
                && mean.saturating_mul(before as u32) < self.core_time.saturating_sub(self.spent)
                && mean.as_secs_f64() * (before + 1) as f64 + self.reserve_s(before)
                    <= self.allowance().min(left()).as_secs_f64()
        };
        (outstanding..outstanding + wanted).take_while(fits_after).count()
    }

    /// Returns what is kept spare, in case a run and the `before` others cost more than the mean.
    fn reserve_s(&self, before: usize) -> f64 {
        let Some(mean) = self.mean_cost() else { return 0.0 };
        let (before, mean_s) = (before as f64, mean.as_secs_f64());
        // The mean of a few runs may be far too low. The runs' own excesses add up like independent errors.
        let error_of_mean_s = 2.0 * mean_s / (self.runs as f64).sqrt();
        let excess_s = self.dearest.saturating_sub(mean).as_secs_f64();
        mean_s + before * error_of_mean_s + (before + 1.0).sqrt() * excess_s
    }
}

/// Counts down the processor time of this process and of the runs that it makes.
#[derive(Clone, Copy)]
pub struct Meter {
    limit: Duration,
    used: Duration,
    read_at: Instant,
}

impl Meter {
    pub fn start(allowance: Duration) -> Self {
        let used = cpu_of_family();
        Self { limit: used.saturating_add(allowance), used, read_at: Instant::now() }
    }

    pub fn left(&mut self) -> Duration {
        if self.read_at.elapsed() >= READING_PERIOD {
            (self.used, self.read_at) = (cpu_of_family(), Instant::now());
        }
        self.limit.saturating_sub(self.used)
    }

    /// Returns once nothing is left.
    pub async fn run_out(mut self) {
        let processors = std::thread::available_parallelism().map_or(1, usize::from) as u32;
        while let left = self.left()
            && !left.is_zero()
        {
            tokio::time::sleep(READING_PERIOD.max(left / processors)).await;
        }
    }
}

/// Returns once a fleet's results and slow jobs have used up the `allowance`.
pub async fn run_out_on_fleet(
    mut slow_cpu: watch::Receiver<Duration>,
    allowance: impl Fn() -> Duration,
) {
    // A job that has just ended may count twice for a moment, by its result too.
    const READINGS: u32 = 3;
    let mut in_a_row = 0;
    while in_a_row < READINGS {
        slow_cpu.changed().await.expect("the submitter outlives this");
        in_a_row = if *slow_cpu.borrow() >= allowance() { in_a_row + 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns what a hunt of 600 core-s spends on runs that take each of the `costs_s` in turn.
    fn spending(costs_s: &[f64], jobs: usize) -> f64 {
        let mut budget = Budget::new(Duration::from_secs(600), u64::MAX);
        let (mut costs_s, mut under_way) = (costs_s.iter().cycle(), VecDeque::new());
        loop {
            let more = budget.affords(jobs - under_way.len(), under_way.len(), || Duration::MAX);
            under_way.extend(costs_s.by_ref().take(more).copied());
            let Some(cost_s) = under_way.pop_front() else { return budget.spent.as_secs_f64() };
            budget.charge(Duration::from_secs_f64(cost_s));
        }
    }

    #[tokio::test]
    async fn a_cheap_first_run_floods_no_fleet_and_results_alone_use_up_the_budget() {
        let mut budget = Budget::new(Duration::from_secs(8), u64::MAX);
        budget.begin(true);
        budget.charge(Duration::from_millis(10));
        assert_eq!(budget.affords(1000, 0, || Duration::MAX), 4);
        budget.charge(Duration::from_secs(10));
        let (slow_cpu, readings) = watch::channel(Duration::ZERO);
        let answers = async {
            for _ in 0..1000 {
                slow_cpu.send_replace(Duration::ZERO);
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            () = run_out_on_fleet(readings, || budget.allowance()) => {}
            () = answers => panic!("it never runs out"),
        }
    }

    #[test]
    fn runs_of_uneven_cost_all_end_within_the_overrun_and_near_the_budget() {
        for scale in [0.1, 1.0, 7.0, 20.0, 45.0] {
            for jobs in [1, 4, 48] {
                let spent =
                    spending(&[1.0, 0.6, 1.3, 0.9, 1.5, 0.7].map(|cost| cost * scale), jobs);
                assert!((599.0 - 2.5 * scale..=630.0).contains(&spent), "{scale} {jobs}: {spent}");
            }
        }
    }
}
