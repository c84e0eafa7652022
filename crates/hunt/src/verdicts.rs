//! What the verdicts of many runs have beside their failures: which of those follow from another, and
//! how much the entries of the scenario's `allow` have permitted.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidelock_sweep::{History, RunResult};
use tidelock_untrusted::Escaped;

use crate::findings::result_of;

/// Whether a summary has `cause`, which is escaped, beneath another failure of that run.
pub fn is_consequence(result: &RunResult, cause: &str) -> bool {
    result.consequences.keys().any(|effect| Escaped::field(effect).to_string() == cause)
}

/// A line for each failure that follows in some of the `runs` from `cause`, which is escaped.
pub fn consequences(runs: impl Iterator<Item = Arc<History>>, cause: &str) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for run in runs {
        for (effect, root) in result_of(&run).into_iter().flat_map(|result| &result.consequences) {
            if Escaped::field(root).to_string() == cause {
                *counts.entry(effect.clone()).or_default() += 1;
            }
        }
    }
    let line =
        |(effect, runs)| format!("  and then, in {runs} of them: {}\n", Escaped::field(effect));
    counts.iter().map(|(effect, runs)| line((effect.as_str(), runs))).collect()
}

/// A line for each entry, with its uses in all the `runs`.
pub fn allowed(runs: impl Iterator<Item = Arc<History>>) -> String {
    let mut totals = BTreeMap::<_, u64>::new();
    for run in runs {
        for (entry, &uses) in result_of(&run).into_iter().flat_map(|result| &result.allowed) {
            let total = totals.entry(entry.clone()).or_default();
            *total = total.saturating_add(uses);
        }
    }
    totals.into_iter().map(|(entry, uses)| uses_of(&entry, uses) + "\n").collect()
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
