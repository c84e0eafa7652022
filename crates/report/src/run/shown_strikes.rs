//! Which strikes a host's lane shows. A fault of the whole disk or link is shown for as long as it is in force, and
//! one of a service goes by the service's states, which runs of every format have.

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Hold, State, Wait};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Strike};
use tidelock_runner::finds_target;
use tidelock_trace::HostSummary;

/// A kill, a restart or a pause needs a service that has started and is not over, or one whose start it delays.
pub fn is_shown(
    summary: &HostSummary,
    at: Instant,
    strike @ Strike { cue, fault, lasts }: Strike,
) -> bool {
    let until = lasts.map_or(Instant::NEVER, |lasts| at + lasts);
    if fault.may_miss() {
        return finds_target(summary, at, strike);
    }
    let (HostFault::Kill { process, .. }
    | HostFault::GracefulRestart { process, .. }
    | HostFault::Restart { process }
    | HostFault::Pause { process }) = fault
    else {
        return true;
    };
    let states = summary.states.get(&process).map_or(&[][..], Vec::as_slice);
    let (before, after) = states.split_at(states.partition_point(|&(entered, _)| entered < at));
    let is_in_service = |state| {
        use State::{Failed, Finished, ShutDown, Waiting};
        !matches!(state, Waiting(Wait::StartTime | Wait::Others) | Finished | Failed | ShutDown)
    };
    let is_met = |&(entered, state): &(Instant, State)| match state {
        State::HeldDown(Hold::Pause) if fault == (HostFault::Pause { process }) => entered < until,
        State::HeldDown(_) => entered == at,
        // A timed fault comes before the starts of its instant, and any other after them.
        _ => entered == at && cue != Cue::Time && is_in_service(state),
    };
    before.last().is_some_and(|&(_, state)| is_in_service(state)) || after.iter().any(is_met)
}
