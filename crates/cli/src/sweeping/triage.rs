//! A store's failures with all that is known of them: what the store has, and what `shrink` has found here.

use std::collections::BTreeMap;

use tidelock_hunt::findings::{Unmet, result_of};
use tidelock_hunt::{Known, Sorted};
use tidelock_report::triage::Triage;
use tidelock_sweep::Sweep;

use super::junit::Runs;
use crate::provenance;

/// `is_partial` if some of the store's runs were left out. With `reads_examples` this reads a few traces for each failure.
pub async fn triage(
    sweep: &Sweep,
    runs: Runs<'_>,
    is_partial: bool,
    known: Option<&Known>,
    reads_examples: bool,
) -> Triage {
    if known.is_none() && !reads_examples {
        return Triage::default();
    }
    let unmet = known.map(|_| Unmet::of(runs(), is_partial)).unwrap_or_default();
    let mut sorted = Sorted::of(sweep, runs(), &unmet, known);
    if reads_examples {
        sorted.read_examples(sweep).await;
    }
    let mut triage = sorted.triage;
    add_shrunk(&mut triage, runs);
    triage
}

/// Gives each finding the result with the fewest faults, of those that were made from one of the `runs`.
pub fn add_shrunk(triage: &mut Triage, runs: Runs<'_>) {
    let records = triage.findings.iter().map(|finding| provenance::shrunk_runs(&finding.signature));
    let mut by_digest = BTreeMap::<_, Vec<_>>::new();
    for (place, (digest, shrunk)) in
        (0..).zip(records).flat_map(|(place, all)| all.into_iter().map(move |one| (place, one)))
    {
        by_digest.entry(digest).or_default().push((place, shrunk));
    }
    if by_digest.is_empty() {
        return;
    }
    for digest in runs().filter_map(|run| Some(result_of(&run)?.digest.to_string())) {
        for (place, shrunk) in by_digest.remove(&digest).unwrap_or_default() {
            let best = &mut triage.findings[place].shrunk;
            if best.as_ref().is_none_or(|best| shrunk.faults.len() < best.faults.len()) {
                *best = Some(shrunk);
            }
        }
    }
}
