//! What a manifest says beyond its digest: the verdict, and the files that the hosts left. Anybody can
//! change those and keep the digest, so a replay compares them too.

use std::collections::BTreeSet;
use std::path::Path;

use tidelock_scenario::{Check, Requirement, Scenario};
use tidelock_trace::{Failure, Manifest, Outcome, Verdict, layout};

/// The first thing that `stored` says and that `replayed`, which has the same digest, doesn't.
pub fn false_claim(scenario: &Scenario, stored: &Manifest, replayed: &Manifest) -> Option<String> {
    let (before, now) = (&stored.verdict, &replayed.verdict);
    let was_skipped = |check: &&Check| {
        let admits_it = before.outcome != Outcome::Passed && before.skipped.contains(&check.name);
        matches!(check.requirement, Requirement::Checker(_))
            && (admits_it || now.skipped.contains(&check.name))
    };
    let unknown = scenario.checks().iter().filter(was_skipped).map(Check::signature).collect();
    if without(before, &unknown) != without(now, &unknown) {
        let (first, second) = (before.signatures(), now.signatures());
        let (then, outcome) = (before.outcome, now.outcome);
        return Some(format!("failures {first:?} ({then}), and now {second:?} ({outcome})"));
    }
    if before.sometimes != now.sometimes {
        return Some("other assertions were met".into());
    }
    let paths = stored.files.keys().chain(replayed.files.keys());
    let mut outputs = paths.filter(|path| Path::new(path).starts_with(layout::HOSTS));
    let changed = outputs.find(|&path| stored.files.get(path) != replayed.files.get(path))?;
    Some(format!("{changed} differs"))
}

/// The outcome and the signatures that a run would have without the checkers that have `signatures`.
fn without<'a>(
    verdict: &'a Verdict,
    signatures: &BTreeSet<String>,
) -> (Outcome, BTreeSet<&'a str>) {
    let is_theirs = |it: &&Failure| it.host.is_none() && signatures.contains(&it.signature);
    let (theirs, others): (Vec<_>, Vec<_>) = verdict.failures.iter().partition(is_theirs);
    let outcome = match verdict.outcome {
        Outcome::Unchecked if !signatures.is_empty() => Outcome::Passed,
        Outcome::Failed if others.is_empty() && !theirs.is_empty() => Outcome::Passed,
        outcome => outcome,
    };
    (outcome, others.iter().map(|failure| failure.signature.as_str()).collect())
}
