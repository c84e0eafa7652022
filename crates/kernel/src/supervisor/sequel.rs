//! How a start ends, and what follows it.
//!
//! The end of a leader ends the start, unless it leaves a successor or daemons. After a fault's signal or the
//! shutdown, all who were signalled are [awaited](Phase::Ending) first. Then [`end_start`] alone chooses the next
//! phase, by the [`Reason`] and the restart policy. Nothing here asks whether anybody is blamed.

use tidelock_protocol::record::{Action, DiskError, Hold, State, Status, Wait};
use tidelock_protocol::world::lifecycle::{Readiness, Restart, Runs};

use super::container::retries;
use super::ending::{Exit, recent_disk_error};
use super::service::{Phase, record, service, view};
use super::strikes::Strike;
use super::{family, readiness, stops};
use crate::filesystem::disk;
use crate::prelude::*;

/// What a start has come to by itself, the best first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    #[default]
    Expected,
    /// The process that was started has exited with 0, which the scenario doesn't expect.
    Unexpected,
    /// It has ended in another way that isn't expected, or a server among its daemons has failed.
    Failure,
}

/// Why a start is over.
#[derive(Clone, Copy)]
pub enum Reason {
    Own(Outcome),
    /// A fault's signal, or the shutdown.
    Stop {
        ends_outage: bool,
    },
    Disk(DiskError),
}

pub fn on_exit(kernel: &mut Kernel, exit: Exit) {
    let Exit { place, pid, status, .. } = exit;
    let (own, strikes) = (view(kernel, place).0, answered_strikes(kernel, exit));
    let may_reload =
        status == Status::Exited(0) && !strikes.is_empty() && !strikes.iter().any(Strike::is_stop);
    if own.start.awaited.contains(&pid) {
        stops::on_answer(kernel, exit, &strikes);
    } else if !exit.leads {
    } else if let Some(error) = exit.gives_up {
        end_start(kernel, place, Reason::Disk(error), Some(pid));
    } else if let Some(heir) = successor(kernel, place, pid).filter(|_| may_reload) {
        hand_over(kernel, exit, heir);
    } else if !strikes.is_empty() || own.start.stopping.contains(&pid) {
        stops::on_answer(kernel, exit, &strikes);
    } else {
        end_by_itself(kernel, exit);
    }
}

/// The signals that this end answers. Any end answers a stop, and then no reload has had a part in it.
fn answered_strikes(kernel: &Kernel, Exit { place, pid, status, .. }: Exit) -> Vec<Strike> {
    let start = &view(kernel, place).0.start;
    let is_answered = |strike: &&Strike| match strike.told.contains(&pid) {
        true => strike.explains(status, kernel.now) || Some(kernel.now) <= strike.end_by(),
        false => strike.explains(status, kernel.now) && strike.is_relayed,
    };
    let mut strikes = Vec::from_iter(start.strikes.iter().filter(is_answered).cloned());
    let is_meant = |strike: &Strike| strike.is_stop() || strike.ends_outage;
    if strikes.iter().any(is_meant) {
        strikes.retain(is_meant);
    }
    strikes
}

/// A process that has been started since the latest signal, and has no parent once `pid` is gone.
fn successor(kernel: &Kernel, place: u32, pid: Pid) -> Option<Pid> {
    let elders = &view(kernel, place).0.start.elders;
    family::left_by(kernel, place, pid).into_iter().find(|other| !elders.contains(other))
}

/// The leader has only reloaded.
fn hand_over(kernel: &mut Kernel, exit @ Exit { place, pid, status, .. }: Exit, heir: Pid) {
    let (own, plan) = view(kernel, place);
    if own.pid().is_none() {
        service(kernel, place).start.daemons = family::left_by(kernel, place, pid);
    } else if plan.expects(status) {
        end_by_itself(kernel, exit);
    } else {
        service(kernel, place).phase = Phase::Running(heir);
        record(kernel, place, Some(heir), Action::TakesOver);
    }
}

/// A leader ends, and nobody has asked it to. Unless something has failed, the daemons that it leaves go on.
fn end_by_itself(kernel: &mut Kernel, exit @ Exit { place, pid, status, .. }: Exit) {
    let (own, plan) = view(kernel, place);
    let (is_main, runs_once) = (own.pid() == Some(pid), plan.lifecycle.runs == Runs::Once);
    let its_outcome = match status {
        _ if !is_main || plan.expects(status) => Outcome::Expected,
        Status::Exited(0) => Outcome::Unexpected,
        _ => Outcome::Failure,
    };
    // A launcher that has lost its daemon makes the same calls as a step that has put up with a failure.
    let error = match is_main {
        true => own
            .start
            .lost_child_to
            .filter(|_| its_outcome == Outcome::Expected || exit.may_be_launcher),
        false => recent_disk_error(kernel, place, pid, status),
    };
    if let Some(error) = error.filter(|_| !runs_once) {
        return end_start(kernel, place, Reason::Disk(error), Some(pid));
    }
    let outcome = own.start.outcome.max(its_outcome);
    // A server that is always to run again doesn't wait for the helpers that it leaves behind.
    let is_server = is_main
        && !exit.may_be_launcher
        && plan.lifecycle.always_restarts()
        && plan.expected == Status::Running;
    let is_container = plan.lifecycle.container.is_some();
    let daemons = match runs_once || is_server || is_container || outcome == Outcome::Failure {
        true => Vec::new(),
        false => family::left_by(kernel, place, pid),
    };
    if !daemons.is_empty() || !is_main {
        record(kernel, place, Some(pid), Action::LeavesDaemons(daemons.len() as u32));
    }
    if daemons.is_empty() {
        let outcome =
            if view(kernel, place).0.start.has_lost_daemon { Outcome::Failure } else { outcome };
        end_start(kernel, place, Reason::Own(outcome), Some(pid));
    } else {
        let own = service(kernel, place);
        (own.phase, own.start.daemons, own.start.outcome) = (Phase::Detached, daemons, outcome);
        family::begin_drain(kernel, place, Some(pid));
    }
    if is_main && its_outcome == Outcome::Expected && !view(kernel, place).0.is_pending() {
        if runs_once {
            // Nothing would redo the step's work if a power cut lost it.
            disk::sync_all(kernel);
        }
        readiness::observe(kernel, place, &Readiness::Finished);
    }
}

/// Ends the start, perhaps with a process that is `ending` now.
pub fn end_start(kernel: &mut Kernel, place: u32, reason: Reason, ending: Option<Pid>) {
    let phase = next_phase(kernel, place, reason);
    if let (Phase::Pending { reason: State::Waiting(Wait::Retry), .. }, Some(_)) = (phase, ending) {
        record(kernel, place, ending, Action::WillRestart);
        retries::use_one(kernel, place);
    }
    let own = service(kernel, place);
    (own.phase, own.start.forced_at) = (phase, None);
    own.start.awaited.clear();
    own.start.deferred.clear();
    if own.is_down() {
        readiness::end_try(kernel, place);
    }
    family::begin_drain(kernel, place, ending);
}

fn next_phase(kernel: &Kernel, place: u32, reason: Reason) -> Phase {
    let ((own, plan), now) = (view(kernel, place), kernel.now);
    let policy = retries::policy(kernel, place);
    let delayed = |policy: Option<Restart>| now + policy.map_or(Span::ZERO, |policy| policy.delay);
    let held = |not_before, hold| Phase::Pending { not_before, reason: State::HeldDown(hold) };
    let is_retried =
        |outcome| policy.is_some_and(|policy| policy.always || outcome == Outcome::Failure);
    match reason {
        Reason::Disk(error) => held(error.fault_ends, Hold::Disk),
        _ if own.start.forced_at.is_some() => held(now, Hold::Restart),
        Reason::Stop { ends_outage } => {
            held(if ends_outage { now } else { delayed(plan.lifecycle.restart) }, Hold::Restart)
        }
        Reason::Own(outcome) if is_retried(outcome) && !own.is_shut_down => {
            Phase::Pending { not_before: delayed(policy), reason: State::Waiting(Wait::Retry) }
        }
        Reason::Own(Outcome::Expected) => Phase::Finished,
        Reason::Own(_) => Phase::Failed,
    }
}
