//! What a manifest says beyond its digest: the verdict, the tables, and the files that the hosts left. Anybody can
//! change those and keep the digest, so a replay compares them too.

use std::collections::BTreeSet;
use std::path::Path;

use tidelock_scenario::{Check, Requirement};
use tidelock_trace::{Failure, Manifest, Outcome, Verdict, layout};
use tidelock_untrusted::Escaped;

use crate::Original;
use crate::verdict::faultless;

/// The first thing that `original` says and that `replayed`, which has the same digest, doesn't.
pub fn false_claim(original: &Original, replayed: &Manifest) -> Option<String> {
    let (scenario, stored) = (&original.recipe.scenario, original.manifest());
    let (before, now) = (&stored.verdict, &replayed.verdict);
    let was_skipped = |check: &&Check| {
        let admits_it = before.outcome.is_failure() && before.skipped.contains(&check.name);
        matches!(check.requirement, Requirement::Checker(_))
            && (admits_it || now.skipped.contains(&check.name))
    };
    let unknown = scenario.checks().iter().filter(was_skipped).map(Check::signature).collect();
    let ((said, claimed), (found, seen)) = (without(before, &unknown), without(now, &unknown));
    if (said, signatures(&claimed)) != (found, signatures(&seen)) {
        let (first, second) = (before.signatures(), now.signatures());
        let (then, outcome) = (before.outcome, now.outcome);
        return Some(format!("failures {first:?} ({then}), and now {second:?} ({outcome})"));
    }
    let place =
        |failure: &Failure| (failure.host.clone(), failure.at_ns, failure.signature.clone());
    if !claimed.into_iter().map(place).eq(seen.into_iter().map(place)) {
        return Some("the failures were on other hosts or at other times".into());
    }
    if before.signature.as_ref() != before.failures.first().map(|first| &first.signature) {
        return Some("its signature is not that of its first failure".into());
    }
    if stored.ended_ns != replayed.ended_ns {
        return Some(format!("it ended at {}, and now at {}", stored.ended_ns, replayed.ended_ns));
    }
    if before.sometimes != now.sometimes {
        return Some("other assertions were met".into());
    }
    if !before.allowed.is_empty() && before.allowed != now.allowed {
        return Some("other entries of `allow` were used".into());
    }
    if !before.tested.is_empty() && before.tested != now.tested {
        return Some("other faults struck, or other assertions were reached".into());
    }
    if before.measures != now.measures {
        return Some("its measures have other figures".into());
    }
    let paths = stored.files.keys().chain(replayed.files.keys());
    // Tables in different formats differ even if they say the same.
    let has_tables = original.trace().is_some() && stored.format == replayed.format;
    let mut claimed = paths.filter(|path| {
        let is_table = [layout::WORLD, layout::TALKS].contains(&path.as_str());
        Path::new(path).starts_with(layout::HOSTS) || (is_table && has_tables)
    });
    let changed = claimed.find(|&path| stored.files.get(path) != replayed.files.get(path))?;
    Some(format!("{} differs", Escaped::field(changed)))
}

fn signatures<'a>(failures: &[&'a Failure]) -> BTreeSet<&'a str> {
    failures.iter().map(|failure| failure.signature.as_str()).collect()
}

/// The outcome and the failures that a run would have without the checkers that have `signatures`.
fn without<'a>(verdict: &'a Verdict, signatures: &BTreeSet<String>) -> (Outcome, Vec<&'a Failure>) {
    let is_theirs = |failure: &&Failure| {
        failure.host.is_none()
            && signatures.iter().any(|check| failure.signature.starts_with(check))
    };
    let (theirs, others): (Vec<_>, Vec<_>) = verdict.failures.iter().partition(is_theirs);
    let outcome = match verdict.outcome {
        Outcome::Unchecked if !signatures.is_empty() => faultless(verdict),
        Outcome::Failed if others.is_empty() && !theirs.is_empty() => faultless(verdict),
        outcome => outcome,
    };
    (outcome, others)
}
