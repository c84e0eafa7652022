//! Holds a measure against a check's bounds.

use tidelock_protocol::Instant;
use tidelock_scenario::Check;
use tidelock_scenario::measures::{Bound, Statistic};
use tidelock_trace::{Failure, Measured, Tally, Unit, Verdict};

use super::Taken;

/// Begins the claim that a run has given a checked measure its input.
pub const MEASURE_CLAIM: &str = "there is a sample of the measure";

/// Returns one of the figures of `measured`, unless it takes a sample and there is none.
pub fn figure(measured: &Measured, statistic: Statistic) -> Option<f64> {
    match statistic {
        Statistic::Percentile(percent) => measured.percentile(percent),
        Statistic::Mean => (measured.tally.count > 0).then_some(measured.mean),
        Statistic::Count => Some(measured.tally.count as f64),
        Statistic::Reached => measured.reached(),
    }
}

pub fn show_figure(value: f64, statistic: Statistic, unit: Unit) -> String {
    match statistic {
        Statistic::Percentile(_) | Statistic::Mean => unit.show(value),
        Statistic::Count => format!("{}", (value * 10.0).round() / 10.0),
        // Rounded down, so that only all is 100%.
        Statistic::Reached => format!("{}%", (value * 1e4 + 1e-9).floor() / 100.0),
    }
}

/// Adds to the `verdict` what `check` finds in a run that `ended` then.
pub fn judge(
    check: &Check,
    taken: &Taken,
    bounds: &[Bound],
    ended: Instant,
    verdict: &mut Verdict,
) {
    let Taken { measured, is_run_too_short } = taken;
    let Measured { name, tally: Tally { count, missed, unreadable, cut_off, .. }, .. } = measured;
    let failure = |problem: String| {
        let text = format!("check `{}`: {problem}", check.name);
        Failure::new(None, Some(ended), text, check.signature())
    };
    let breach = |Bound { statistic, range, text }: &Bound| {
        let value = figure(measured, *statistic).filter(|value| !range.contains(value))?;
        let value = show_figure(value, *statistic, measured.unit);
        Some(format!("{statistic} is {value}, which is not within {text}"))
    };
    let breaches = Vec::from_iter(bounds.iter().filter_map(breach));
    let rests_on_cut_off = |bound: &Bound| {
        bound.statistic == Statistic::Reached
            && !bound.range.contains(&(*count as f64 / (count + cut_off) as f64))
    };
    let finding = if !breaches.is_empty() {
        Some(failure(format!("{} ({count} samples, {missed} missed)", breaches.join("; "))))
    } else if *unreadable > 0 {
        Some(failure(format!("{unreadable} values of {name} are no numbers")).undecided())
    } else if *count == 0 && *missed > 0 {
        Some(failure(format!("{name} has no sample, and {missed} were missed")).undecided())
    } else if *is_run_too_short && *count > 0 && bounds.iter().any(rests_on_cut_off) {
        let problem = format!(
            "the run ended before any span of {name} had had its `within`, with {count} ended and {cut_off} still open"
        );
        Some(failure(problem).undecided())
    } else {
        None
    };
    verdict.sometimes.insert(format!("{MEASURE_CLAIM} `{name}`"), *count > 0);
    verdict.failures.extend(finding);
}
