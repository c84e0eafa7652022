//! Where a run of a sweep saves snapshots for the others.

use tidelock_protocol::{Instant, Span};
use tidelock_runner::Snapshots;
use tidelock_scenario::Fork;

use crate::{Definition, RunName};

/// Chaos chooses a strike up to this long before it begins. Branches from one moment differ a little in their times, so
/// they share a snapshot from the whole second before that.
const LEAD_OF_CHAOS: Span = Span::from_millis(500);

/// Returns `None` if the run shares its past with no other run.
pub(super) fn snapshots_of(run: &RunName, definition: &Definition) -> Option<Snapshots> {
    let branch = run.branches.last().map(|branch| {
        let settled = (branch.at - Instant::ZERO).max(LEAD_OF_CHAOS) - LEAD_OF_CHAOS;
        Instant::ZERO + Span::from_secs(settled.as_secs())
    });
    let fork = definition.course.fork.map(Fork::at);
    let branch = branch.filter(|&at| at > fork.unwrap_or_default());
    let save_at = Vec::from_iter(fork.into_iter().chain(branch));
    let waits_for_others = branch.is_none();
    (!save_at.is_empty()).then(|| Snapshots { save_at, waits_for_others, ..Snapshots::default() })
}
