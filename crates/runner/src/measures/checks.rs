//! Holds a measure against a check's bounds.

use tidelock_protocol::Instant;
use tidelock_scenario::measures::{Bound, Statistic};
use tidelock_scenario::{Check, Requirement};
use tidelock_trace::{Failure, Measured, Tally, Unit, Verdict};

use super::{Doubts, Taken};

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

/// Adds to the `verdict` what `check`, one of the scenario's `checks`, finds in a run that `ended` then.
pub fn judge(
    (check, checks): (&Check, &[Check]),
    taken: &Taken,
    bounds: &[Bound],
    ended: Instant,
    verdict: &mut Verdict,
) {
    let Taken { measured, at_least, doubts: Doubts { is_run_too_short, overdue, merged }, .. } =
        taken;
    let Measured { name, tally: Tally { count, missed, unreadable, cut_off, .. }, .. } = measured;
    let chances = if taken.is_of_spans { "spans" } else { "scrapes" };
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
    let already_over = |Bound { statistic, range, text }: &Bound| {
        let is_of_values = matches!(statistic, Statistic::Percentile(_) | Statistic::Mean);
        let value = figure(at_least.as_ref().filter(|_| is_of_values)?, *statistic)?;
        let shown = show_figure(value, *statistic, measured.unit);
        (value > *range.end())
            .then(|| format!("{statistic} is at least {shown}, which is not within {text}"))
    };
    let is_counted = checks.iter().any(|other| counts_samples(other, check));
    // Whether a bound on `reached` would break if so many more spans were missed.
    let rests_on = |excused: &u64| {
        let reached = *count as f64 / (count + missed + excused) as f64;
        let mut own = bounds.iter().filter(|bound| bound.statistic == Statistic::Reached);
        *count > 0 && own.any(|bound| !bound.range.contains(&reached))
    };
    let finding = if !breaches.is_empty() {
        Some(failure(format!("{} ({count} samples, {missed} missed)", breaches.join("; "))))
    } else if *unreadable > 0 {
        Some(failure(format!("{unreadable} values of {name} are no numbers")).undecided())
    } else if *count == 0 && *missed > 0 {
        Some(failure(format!("{name} has no sample, and {missed} were missed")).undecided())
    } else if *is_run_too_short && rests_on(cut_off) {
        let problem = format!(
            "the run ended before any span of {name} had had its `within`, with {count} ended and {cut_off} still open"
        );
        Some(failure(problem).undecided())
    } else if rests_on(overdue) {
        let problem = format!(
            "{overdue} spans of {name} were overdue when their hosts went down or the run ended, and {count} have ended. \
             Set `within` to the time that one may take"
        );
        Some(failure(problem).undecided())
    } else if let Some(breach) = bounds.iter().find_map(already_over) {
        let problem =
            format!("with what was under way when a host went down or the run ended, {breach}");
        Some(failure(problem).undecided())
    } else if *missed > 0 && !is_counted {
        let problem = format!(
            "{missed} {chances} of {name} were missed, and its figures leave those out. Bound `reached` too"
        );
        Some(failure(problem).undecided())
    } else if *merged > 0 && (!is_counted || rests_on(&(merged + overdue))) {
        let problem = format!(
            "{merged} lines began a span of {name} while one was open, and may have been missed. \
             Give each span its own id, in a group of `from` and `to`"
        );
        Some(failure(problem).undecided())
    } else {
        None
    };
    verdict.sometimes.insert(format!("{MEASURE_CLAIM} `{name}`"), *count > 0);
    verdict.failures.extend(finding);
}

/// Whether `other` would notice that samples are missing from the measure of this `check`.
fn counts_samples(other: &Check, check: &Check) -> bool {
    let (Requirement::Measure { place, bounds }, Requirement::Measure { place: own, .. }) =
        (&other.requirement, &check.requirement)
    else {
        return false;
    };
    let counts = |bound: &Bound| {
        matches!(bound.statistic, Statistic::Count | Statistic::Reached)
            && bound.range.start().is_finite()
    };
    place == own && bounds.iter().any(counts)
}
