//! What counts of failures before and after a fix do and don't show. All of it is exact: counts as
//! small as these are too small for the normal approximation.

use std::fmt;

use crate::Exposure;

/// One minus the confidence of every bound and every claim.
const DOUBT: f64 = 0.05;

/// Failures among independent runs.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Rate {
    pub failures: u64,
    pub runs: u64,
}

#[derive(Default)]
pub struct Comparison {
    /// `None` if the old programs couldn't be given the same trials.
    pub before: Option<Rate>,
    pub now: Rate,
    /// So many of those runs failed only in other ways, which may be the same bug.
    pub failed_otherwise: u64,
    /// So many more had only known failures, which may have cut them short, and so show nothing.
    pub failed_as_known: u64,
    /// So many of those runs had a check that was not decided, and may have hidden the bug.
    pub undecided: u64,
    /// So many more gave no result, and may be the very ones that fail.
    pub lost: u64,
    /// Whether the hunt exits with 0. Nothing is called fixed otherwise.
    pub has_passed: bool,
    /// Whether the trials were forked from one start, which is then a single sample.
    pub shares_start: bool,
    /// The same two sides, without the trials that lacked the bug's faults.
    pub exposure: Option<Exposure>,
}

/// The logarithm of the number of ways to choose `k` of `n`.
fn log_choose(n: u64, k: u64) -> f64 {
    (0..k.min(n - k)).map(|i| ((n - i) as f64 / (i + 1) as f64).ln()).sum()
}

impl Rate {
    /// The highest chance of failure that would still give so few (Clopper and Pearson, one-sided).
    fn upper_bound(self) -> f64 {
        let Self { failures, runs } = self;
        let chance_of_so_few = |rate: f64| {
            let mut log_term = runs as f64 * (-rate).ln_1p();
            let term = |k| {
                let term = log_term.exp();
                log_term += ((runs - k) as f64 / (k + 1) as f64 * rate / (1.0 - rate)).ln();
                term
            };
            (0..=failures).map(term).sum::<f64>()
        };
        let (mut low, mut high) = (0.0, 1.0);
        for _ in 0..40 {
            let middle = (low + high) / 2.0;
            *(if chance_of_so_few(middle) > DOUBT { &mut low } else { &mut high }) = middle;
        }
        high
    }

    /// The chance of so few failures, if the rate were that of `before` (Fisher, one-sided).
    pub(crate) fn chance_if_same_as(self, before: Self) -> f64 {
        let failures = self.failures + before.failures;
        let all = log_choose(self.runs + before.runs, failures);
        let split =
            |k| (log_choose(self.runs, k) + log_choose(before.runs, failures - k) - all).exp();
        (failures.saturating_sub(before.runs)..=self.failures).map(split).sum::<f64>().min(1.0)
    }
}

fn luck(chance: f64) -> String {
    match chance {
        ..1e-9 => "less than once in a billion times".into(),
        _ => format!("once in {:.0} times", 1.0 / chance),
    }
}

/// Says what it shows that none of so many `runs` had a failure, which an unchanged rate gives with this `chance`.
/// The `others` did not pass, and so show nothing.
pub(crate) fn of_absence(runs: u64, others: u64, chance: f64) -> String {
    let (verdict, luck) = match chance {
        ..DOUBT => ("fixed, or at least rarer", luck(chance)),
        _ => ("it may still be there", format!("{:.0}% of the time", 100.0 * chance)),
    };
    let which = if others > 0 { "passing " } else { "" };
    format!("{verdict}: an unchanged rate would give none in {runs} {which}runs {luck}")
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = 100.0 * self.failures as f64 / self.runs.max(1) as f64;
        write!(f, "{} of {} runs failed in that way ({percent:.1}%)", self.failures, self.runs)
    }
}

impl Comparison {
    /// Whether its text says "fixed, or at least rarer".
    pub fn shows_fix(&self) -> bool {
        let failures = self.now.failures + self.failed_otherwise + self.undecided + self.lost;
        let is_rarer = self.before.is_some_and(|before| self.now.chance_if_same_as(before) < DOUBT);
        failures == 0
            && is_rarer
            && self.has_passed
            && !self.shares_start
            && self.lack_of_faults().is_none()
    }

    /// Says why trials that have all passed have not met the bug's faults often enough, if they haven't.
    fn lack_of_faults(&self) -> Option<String> {
        let Exposure { before, runs_now } = self.exposure?;
        let chance = Rate { failures: 0, runs: runs_now }.chance_if_same_as(before);
        (chance >= DOUBT).then(|| {
            format!("only {runs_now} had the kinds of fault that struck in an old failure")
        })
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { before, now, failed_otherwise, undecided, lost, has_passed, .. } = *self;
        let failures = now.failures + failed_otherwise + undecided + lost;
        let at_worst = Rate { failures, runs: now.runs + lost };
        match before {
            Some(before) => writeln!(f, "before: {before}")?,
            None => writeln!(f, "before: one run failed, and the rate is unknown")?,
        }
        writeln!(f, "now:    {now}")?;
        if let left_out @ 1.. = self.failed_as_known {
            writeln!(
                f,
                "        {left_out} more don't count, since a known failure may have cut them short"
            )?;
        }
        let chance = before.map_or(1.0, |before| at_worst.chance_if_same_as(before));
        let unchanged = format!("an unchanged rate would give so few failures {}", luck(chance));
        match (now.failures > 0, chance < DOUBT, before) {
            (true, true, _) => return write!(f, "not fixed, only rarer: {unchanged}"),
            (true, false, None) => return write!(f, "not fixed"),
            (true, false, _) => return write!(f, "not fixed, and not shown to be any rarer"),
            _ if self.shows_fix() => writeln!(f, "fixed, or at least rarer: {unchanged}")?,
            _ if self.shares_start => {
                return write!(f, "not shown: all trials shared one start, so leave out the fork");
            }
            _ if lost > 0 => {
                writeln!(f, "not shown: {lost} more gave no result, and may be failures")?
            }
            _ if failed_otherwise > 0 => {
                writeln!(f, "not shown: {failed_otherwise} failed in other ways")?
            }
            _ if undecided > 0 => writeln!(f, "not shown: {undecided} left a check undecided")?,
            _ if now.runs == 0 => return write!(f, "not shown: no trial passed"),
            _ if !has_passed => {
                writeln!(f, "not shown: the trials did not test all that they must")?
            }
            (false, true, _) => {
                writeln!(f, "not shown: {}", self.lack_of_faults().unwrap_or_default())?
            }
            (false, false, None) => writeln!(f, "not shown: the old programs may pass as often")?,
            (false, false, _) => writeln!(f, "not shown, so hunt for longer: {unchanged}")?,
        }
        let (confidence, runs) = (100.0 * (1.0 - DOUBT), (1.0 / at_worst.upper_bound()).floor());
        write!(f, "with {confidence}% confidence, at most 1 such run in {runs} still fails")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rate(failures: u64, runs: u64) -> Rate {
        Rate { failures, runs }
    }

    #[test]
    fn the_figures_are_those_of_the_textbooks() {
        let is_near = |a: f64, b: f64| (a / b - 1.0).abs() < 1e-3;
        assert!(is_near(rate(0, 100).upper_bound(), 1.0 - DOUBT.powf(0.01)));
        assert!(is_near(rate(1, 10).upper_bound(), 0.3942));
        assert_eq!([rate(5, 5), rate(0, 0)].map(Rate::upper_bound), [1.0; 2]);
        // The lady tasting tea.
        assert!(is_near(rate(0, 4).chance_if_same_as(rate(4, 4)), 1.0 / 70.0));
        assert!(is_near(rate(1, 4).chance_if_same_as(rate(3, 4)), 17.0 / 70.0));
    }

    #[test]
    fn trials_that_gave_no_result_or_failed_otherwise_count_against_a_fix() {
        let before = Some(rate(20, 50));
        for (runs, failed_otherwise, undecided, lost) in
            [(70, 0, 0, 30), (100, 30, 0, 0), (100, 0, 30, 0)]
        {
            let text = Comparison {
                before,
                now: rate(0, runs),
                failed_otherwise,
                undecided,
                lost,
                ..Comparison::default()
            }
            .to_string();
            assert!(text.contains("not shown") && text.contains("1 such run in 2 "), "{text}");
        }
    }

    #[test]
    fn only_trials_with_the_faults_of_an_old_failure_show_a_fix() {
        let kinds =
            |names: &str| crate::Kinds::of(&names.split_whitespace().map(Into::into).collect());
        let is_fixed = |failures: [&str; 2], struck: &str, runs: usize| {
            let mut old = crate::Baseline::default();
            failures.repeat(10).into_iter().for_each(|names| old.add(kinds(names), true));
            (0..20).for_each(|_| old.add(kinds(failures[0]), false));
            let exposure = Some(old.exposure(&vec![kinds(struck); runs]));
            let (before, now) = (Some(old.rate()), rate(0, 100));
            let comparison =
                Comparison { before, now, has_passed: true, exposure, ..Comparison::default() };
            comparison.to_string().contains("fixed, or")
        };
        assert!(is_fixed(["crash stall", "crash hold"], "crash starve", 50));
        assert!(!is_fixed(["crash stall", "crash hold"], "crash starve", 1));
        assert!(!is_fixed(["crash stall", "crash hold"], "stall hold", 100));
        assert!(is_fixed(["crash", "kill"], "kill", 50));
        assert!(!is_fixed(["crash stall", "kill stall"], "stall", 100));
        assert!(is_fixed(["crash", ""], "", 100));
    }

    #[test]
    fn too_few_runs_show_nothing() {
        let says = |before, now, words| {
            let text =
                Comparison { before, now, has_passed: true, ..Comparison::default() }.to_string();
            assert!(text.contains(words), "{text}");
        };
        says(Some(rate(1, 50)), rate(0, 100), "not shown");
        says(Some(rate(0, 50)), rate(0, 10_000), "not shown");
        says(None, rate(0, 10_000), "not shown");
        says(Some(rate(20, 50)), rate(0, 100), "fixed, or at least rarer");
        says(Some(rate(20, 50)), rate(1, 100), "not fixed, only rarer");
        says(Some(rate(20, 50)), rate(20, 60), "not shown to be any rarer");
    }
}
