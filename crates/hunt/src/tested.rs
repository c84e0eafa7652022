//! What the runs of a sweep or a hunt have tested, by their results in the ledger.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;

use tidelock_report::Tested;
use tidelock_runner::{fault_of_claim, is_about_input};
use tidelock_sweep::History;
use tidelock_untrusted::Escaped;

use crate::findings::result_of;

/// A summary names so many of the assertions that were reached least often.
const SHOWN_ASSERTIONS: usize = 10;
/// And so many of the faults that need not strike, and never did.
const SHOWN_FAULTS: usize = 10;

pub fn count(histories: impl Iterator<Item = impl Borrow<History>>) -> Tested {
    let add =
        |counts: &mut BTreeMap<String, u64>, name: &str, more: bool| match counts.get_mut(name) {
            Some(count) => *count += u64::from(more),
            None => _ = counts.insert(name.into(), more.into()),
        };
    let mut tested = Tested::default();
    for history in histories {
        let Some(result) = result_of(history.borrow()) else { continue };
        tested.runs += 1;
        result.tested.faults.iter().for_each(|kind| add(&mut tested.faults, kind, true));
        let optional = result.tested.optional_assertions.iter();
        for (claim, &has_struck) in optional.clone() {
            if let Some(fault) = fault_of_claim(claim) {
                add(&mut tested.optional_faults, fault, has_struck);
            }
        }
        let optional = optional.filter(|(name, _)| !result.sometimes.contains_key(*name));
        for (name, &is_reached) in result.sometimes.iter().chain(optional) {
            add(&mut tested.assertions, name, is_reached);
        }
    }
    tested.assertions.retain(|claim, _| !is_about_input(claim) && fault_of_claim(claim).is_none());
    tested
}

/// Returns whole lines, of which there are none for runs with neither faults nor assertions.
pub fn summary(Tested { runs, faults, assertions, optional_faults }: &Tested) -> String {
    let (mut text, mut faults) = (String::new(), Vec::from_iter(faults));
    faults.sort_by_key(|&(_, runs)| Reverse(runs));
    if !faults.is_empty() {
        let counts =
            faults.iter().map(|(kind, runs)| format!("{} in {runs}", Escaped::field(kind)));
        writeln!(text, "faults that struck, of {runs} runs: {}", Vec::from_iter(counts).join(", "))
            .ok();
    }
    let mut idle = optional_faults.iter().filter(|&(_, &runs)| runs == 0);
    for (fault, _) in idle.by_ref().take(SHOWN_FAULTS) {
        writeln!(
            text,
            "note: {} struck in no run, and so has tested nothing",
            Escaped::field(fault)
        )
        .ok();
    }
    if let more @ 1.. = idle.count() {
        writeln!(text, "and {more} more such faults").ok();
    }
    let mut assertions = Vec::from_iter(assertions);
    assertions.sort_by_key(|&(_, runs)| runs);
    if !assertions.is_empty() {
        let reached = assertions.iter().filter(|&&(_, &runs)| runs > 0).count();
        let rarest = if assertions.len() > SHOWN_ASSERTIONS { "; the rarest are" } else { "" };
        writeln!(text, "assertions reached: {reached} of {}{rarest}", assertions.len()).ok();
    }
    for (name, count) in assertions.into_iter().take(SHOWN_ASSERTIONS) {
        writeln!(text, "  {name:?} in {count} of {runs} runs").ok();
    }
    text
}
