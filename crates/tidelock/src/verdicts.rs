//! What the verdicts of many runs have beside their failures: which of those follow from another, and
//! how much the entries of the scenario's `allow` have permitted.

use std::collections::BTreeMap;

use tidelock_sweep::RunResult;
use tidelock_untrusted::Escaped;

/// Whether a summary has `cause`, which is escaped, beneath another failure of that run.
pub fn is_consequence(result: &RunResult, cause: &str) -> bool {
    result.consequences.keys().any(|effect| Escaped::field(effect).to_string() == cause)
}

/// A line for each failure that follows in some of the `results` from `cause`, which is escaped.
pub fn consequences<'a>(results: impl Iterator<Item = &'a RunResult>, cause: &str) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for (effect, root) in results.flat_map(|result| &result.consequences) {
        if Escaped::field(root).to_string() == cause {
            *counts.entry(effect).or_default() += 1;
        }
    }
    let line =
        |(effect, runs)| format!("  and then, in {runs} of them: {}\n", Escaped::field(effect));
    counts.into_iter().map(|(effect, runs)| line((effect.as_str(), runs))).collect()
}

/// A line for each entry, with its uses in all the `results`.
pub fn allowed<'a>(results: impl Iterator<Item = &'a RunResult>) -> String {
    let mut totals = BTreeMap::<_, u64>::new();
    for (entry, &uses) in results.flat_map(|result| &result.allowed) {
        let total = totals.entry(entry).or_default();
        *total = total.saturating_add(uses);
    }
    totals.into_iter().map(|(entry, uses)| uses_of(entry, uses) + "\n").collect()
}

/// An entry that permits nothing may be misspelt or outdated, and could one day hide a failure.
pub fn uses_of(entry: &str, uses: u64) -> String {
    let entry = Escaped::field(entry);
    match uses {
        0 => format!("never used: {entry}"),
        1 => format!("allowed once: {entry}"),
        _ => format!("allowed {uses} times: {entry}"),
    }
}
