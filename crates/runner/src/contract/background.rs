//! A process that is to run on may exit with 0 if it has put its server in the background. That *main process*
//! is then held to the expected state in its place. The exit is undecided unless the facts show that this is the server.

use tidelock_protocol::record::{Stage, State};
use tidelock_protocol::world::ProcessPlan;
use tidelock_protocol::world::lifecycle::{LAST_WORDS_SPAN, Readiness};
use tidelock_trace::HostSummary;
use tidelock_trace::summary::{Descendant, Excuse, Process};

use crate::service::Service;

/// Whether the exit of the process that began this `start` is a launcher's.
pub fn is_launch(start: &Process, planned: &ProcessPlan, summary: &HostSummary) -> bool {
    if !start.may_be_launcher {
        return false;
    }
    if start.main.is_some() {
        return has_left_server(start, planned, summary);
    }
    // A fault or the end of the run may have come before the server's time.
    let service = Service::of(summary, start.planned);
    let is_untried = service.starts.iter().all(|other| other.ready_at.is_none());
    let is_known = planned.lifecycle.ready.is_shown() && is_untried
        || service.starts.iter().any(|other| has_left_server(other, planned, summary));
    let is_waiting = start.ready_at.is_none();
    let outcome = service.state_that_ended(start);
    is_known && is_waiting && !matches!(outcome, Some(State::Failed | State::Finished))
}

/// Whether the process that a launched `start` leaves is known to be the server: `ready` names what that process
/// was the first to do. A helper may listen or answer a probe too, and a worker inherits a socket as a daemon does.
pub fn is_proven(start: &Process, planned: &ProcessPlan) -> bool {
    let (Some(main), Some(end)) = (start.main, &start.end) else {
        return matches!(planned.lifecycle.ready, Readiness::Port(_) | Readiness::Line);
    };
    let is_first = start.ready_at.is_none_or(|ready| main.since <= ready);
    match planned.lifecycle.ready {
        Readiness::Port(_) => is_first && main.since != end.at,
        // A launcher that outlives the line may have written it as well.
        Readiness::Line => is_first && end.at < main.since,
        _ => false,
    }
}

/// Returns the main process of a launched `start`, if that has ended while nothing had told the service to.
pub fn lost_server<'a>(start: &Process, summary: &'a HostSummary) -> Option<&'a Descendant> {
    let main = &summary.descendants[start.main?.descendant?];
    let is_up = main.end.circumstances?.stage == Stage::Up;
    (is_up && main.end.excuse != Some(Excuse::Fault)).then_some(main)
}

fn has_left_server(start: &Process, planned: &ProcessPlan, summary: &HostSummary) -> bool {
    let (Some(main), Some(end)) = (start.main, &start.end) else { return false };
    let ended = main.descendant.map(|index| summary.descendants[index].end.at);
    // Unless `ready` names it, a listener that has long run beside the process may be a mere helper.
    let is_named = matches!(planned.lifecycle.ready, Readiness::Port(_) | Readiness::Line);
    let is_soon_after =
        |time| end.at.min(end.last_second + LAST_WORDS_SPAN) <= time + LAST_WORDS_SPAN;
    let is_in_time = if main.since == end.at {
        // The fork that inherits its socket may be a mere worker, if the process has served by itself.
        start.ready_at.is_none_or(is_soon_after)
    } else {
        is_named || is_soon_after(start.ready_at.map_or(main.since, |ready| ready.max(main.since)))
    };
    start.may_be_launcher && ended.is_none_or(|at| end.at <= at) && is_in_time
}
