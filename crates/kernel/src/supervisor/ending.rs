//! What the end of a process means for its service, and for the verdict.

use tidelock_protocol::record::{Action, Status};
use tidelock_protocol::world::lifecycle::{Readiness, Runs};

use super::service::{self, State, record, service, view};
use super::{barrier, readiness};
use crate::filesystem::disk;
use crate::prelude::*;
use crate::signal::Signal;

/// How long a program may take to give up after an error from the disk.
const GRACE_AFTER_DISK_ERROR: Span = Span::from_secs(10);
/// A process that a repair kills at its end has died by this much later.
const EXIT_TIME: Span = Span::from_millis(1);

/// An error that a fault of the disk has given to a call.
#[derive(Clone, Copy)]
pub struct DiskError {
    pub at: Instant,
    /// The end of that fault, or of a repair that is under way if that comes later.
    pub fault_ends: Instant,
}

/// The power fails while `pid` lives.
pub fn on_power_cut(kernel: &mut Kernel, pid: Pid) {
    if let Some(place) = kernel.supervisor.place_of(pid) {
        record(kernel, place, Some(pid), Action::EndedByFault);
    }
}

/// Any process is ending, and that is about to be recorded.
pub fn on_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    let place = kernel.process_of(pid).origin;
    let is_leader = service::leaders(kernel, place).contains(&pid);
    let was_struck = service(kernel, place).struck.remove(&pid);
    if (is_leader || was_struck) && is_ended_by_fault(kernel, place, status) {
        record(kernel, place, Some(pid), Action::EndedByFault);
        if is_leader {
            start_again(kernel, place);
        }
    } else if let Some(error) = disk_error_behind(kernel, place, is_leader, status) {
        record(kernel, place, Some(pid), Action::GaveUp);
        if is_leader {
            start_again(kernel, place);
            let service = service(kernel, place);
            service.not_before = service.not_before.max(error.fault_ends);
            kernel.supervisor.faults.has_process_given_up = true;
        }
    } else {
        end_by_itself(kernel, place, pid, status);
    }
    let service = service(kernel, place);
    if service.is_pending() {
        super::wake_at(kernel, kernel.now);
    } else if service.pid().is_none() {
        become_done(kernel, place);
    }
}

/// The service has ended for good.
pub fn become_done(kernel: &mut Kernel, place: u32) {
    if let Some(barrier) = view(kernel, place).1.lifecycle.when_done
        && !core::mem::replace(&mut service(kernel, place).is_done, true)
    {
        barrier::arrive(kernel, barrier);
    }
}

/// Also brings into force the lasting kills of which the process has died.
fn is_ended_by_fault(kernel: &mut Kernel, place: u32, status: Status) -> bool {
    let (now, supervisor) = (kernel.now, &mut *kernel.supervisor);
    let strikes = &supervisor.services[place as usize].strikes;
    let mut causes = strikes.iter().filter(|strike| strike.explains(status, now));
    for fault in causes.clone().filter_map(|strike| strike.lasting) {
        supervisor.faults.keep(fault, Instant::NEVER);
    }
    causes.next().is_some()
}

/// To exit or abort is a correct answer to an error from the disk. To die of `SIGSEGV` is not.
fn disk_error_behind(
    kernel: &Kernel,
    place: u32,
    is_leader: bool,
    status: Status,
) -> Option<DiskError> {
    let (service, plan) = view(kernel, place);
    let has_given_up = match status {
        Status::Exited(_) => is_leader && !plan.expects(status),
        _ => status == Status::Signalled(Signal::SIGABRT.number()),
    };
    service
        .disk_error
        .filter(|error| has_given_up && kernel.now <= error.at + GRACE_AFTER_DISK_ERROR)
}

/// An outage with an end of its own replaces the restart policy's delay. Otherwise the service would
/// still be down when chaos strikes the next host.
fn start_again(kernel: &mut Kernel, place: u32) {
    let (state, plan) = view(kernel, place);
    let has_disk_outage =
        state.disk_error.is_some_and(|it| kernel.now <= it.fault_ends + EXIT_TIME);
    let is_in_outage = kernel.supervisor.faults.hold_down(place) || has_disk_outage;
    let policy = plan.lifecycle.restart.filter(|_| !is_in_outage);
    let not_before = kernel.now + policy.map_or(Span::ZERO, |policy| policy.delay);
    let service = service(kernel, place);
    (service.state, service.not_before) = (State::Pending, not_before);
}

fn end_by_itself(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) {
    let (service, plan) = view(kernel, place);
    let (is_main, is_probe) =
        (service.pid() == Some(pid), service.progress.probe_pid() == Some(pid));
    let (is_expected, is_detached) =
        (is_main && plan.expects(status), service.state == State::Detached);
    let is_final = status == Status::Exited(0) || is_expected;
    let policy = plan.lifecycle.restart.filter(|_| is_main && !service.is_shut_down);
    let restarts = policy.is_some_and(|policy| policy.always || !is_final);

    let excuse = match status.is_crash() {
        // Its own final state is the scenario's to expect, whatever its children of one name may do.
        true if is_main && !restarts => None,
        true => may_crash(kernel, pid).then_some(Action::CrashAllowed),
        false => restarts.then_some(Action::WillRestart),
    };
    match excuse {
        Some(action) => record(kernel, place, Some(pid), action),
        None if !is_expected && (is_main || status.is_crash()) => barrier::report_failure(kernel),
        None => {}
    }

    if is_probe {
        readiness::on_probe_exit(kernel, place, status);
    } else if restarts {
        start_again(kernel, place);
    } else if is_expected || is_detached {
        finish(kernel, place, pid);
    } else if is_main {
        service::service(kernel, place).state = State::Failed;
    }
}

fn may_crash(kernel: &mut Kernel, pid: Pid) -> bool {
    let program = kernel.process_of(pid).program.clone();
    kernel.plan.lets_crash(service::file_name(&program))
}

/// The service has ended as expected, and `pid`, one of its family, is ending now.
fn finish(kernel: &mut Kernel, place: u32, pid: Pid) {
    let runs_once = view(kernel, place).1.lifecycle.runs == Runs::Once;
    if runs_once {
        // Nothing would redo the step's work if a power cut lost it.
        disk::sync_all(kernel);
    }
    let lives_on = !runs_once && service::survivors(kernel, place) != [pid];
    service(kernel, place).state = if lives_on { State::Detached } else { State::Finished };
    readiness::observe(kernel, place, &Readiness::Finished);
}
