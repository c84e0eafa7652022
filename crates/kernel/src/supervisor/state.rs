//! The one function that says which state a service is in, and tells the trace when that changes.

use tidelock_protocol::record::{Action, State, Wait};

use super::readiness;
use super::service::{self, Phase, view};
use crate::prelude::*;

/// Call it after anything has happened to the service.
pub fn settle(kernel: &mut Kernel, place: u32) {
    enter(kernel, place, state_of(kernel, place));
    super::container::pod::publish(kernel);
}

pub fn enter(kernel: &mut Kernel, place: u32, state: State) {
    let service = service::service(kernel, place);
    if service.recorded.replace(state).unwrap_or(State::INITIAL) != state {
        let pid = service.pid();
        service::record(kernel, place, pid, Action::Enters(state));
        super::targets::on_new_state(kernel, place, state);
        super::sharers::on_new_state(kernel, place, state);
        super::orders::tasks::on_new_state(kernel, place);
    }
}

fn state_of(kernel: &Kernel, place: u32) -> State {
    let ((service, plan), now) = (view(kernel, place), kernel.now);
    let is_frozen = service.start.frozen_since.is_some();
    match service.phase {
        _ if service.is_up() && is_frozen => State::Frozen,
        _ if !service.start.stopping.is_empty() => State::Stopping,
        _ if service.is_shut_down => State::ShutDown,
        Phase::Pending { .. } if now < plan.start || service.container.is_being_created(now) => {
            State::Waiting(Wait::StartTime)
        }
        Phase::Pending { not_before, reason } => match kernel.supervisor.faults.hold_on(place) {
            Some(hold) => State::HeldDown(hold),
            None if now < not_before || readiness::may_start(kernel, place) => reason,
            None => State::Waiting(Wait::Others),
        },
        Phase::Failed => State::Failed,
        Phase::Finished if service.progress.is_ready => State::Finished,
        // The sign may still come from a probe, or from a daemon that is no longer supervised.
        Phase::Finished if is_frozen => State::Frozen,
        _ if service.progress.is_ready => State::Ready,
        _ => State::Starting,
    }
}
