//! Whom a start still waits for once a leader has ended in answer to a fault's signal, or to the shutdown.

use tidelock_protocol::record::Status;

use super::ending::Exit;
use super::family;
use super::sequel::{Reason, end_start};
use super::service::{Phase, Start, service, view};
use super::strikes::{Strike, asks_to_end};
use crate::prelude::*;

/// The process ends in answer to `strikes`, or to the shutdown. The start does once all who were told have.
pub fn on_answer(kernel: &mut Kernel, exit @ Exit { place, pid, .. }: Exit, strikes: &[Strike]) {
    for fault in strikes.iter().filter_map(|strike| strike.lasting) {
        kernel.supervisor.faults.keep(fault, Instant::NEVER);
    }
    let (own, plan) = view(kernel, place);
    let (mut until, mut ends_outage) = match own.phase {
        Phase::Ending { until, ends_outage } => (until, ends_outage),
        _ if own.is_shut_down => (Instant::NEVER, false),
        _ => (kernel.now, false),
    };
    let of_shutdown = plan.shutdown.filter(|_| own.is_shut_down).map(|shutdown| shutdown.signal);
    // All of a container's processes are killed when its process 1 ends.
    let has_heirs = plan.lifecycle.container.as_ref().is_none_or(|container| !container.is_init);
    let start = &mut service(kernel, place).start;
    start.awaited.extend(&start.stopping);
    for strike in strikes {
        start.awaited.extend(&strike.told);
        (until, ends_outage) = (until.max(strike.deadline), ends_outage || strike.ends_outage);
    }
    let mut signals = strikes.iter().map(|strike| strike.signal).chain(of_shutdown);
    if let Some(signal) = signals.rfind(|&signal| has_heirs && asks_to_end(signal)) {
        pass_on(kernel, exit, signal);
    }
    let own = service(kernel, place);
    own.start.awaited.remove(&pid);
    own.start.deferred.remove(&pid);
    own.phase = Phase::Ending { until, ends_outage };
    if own.start.awaited.is_empty() {
        end_start(kernel, place, Reason::Stop { ends_outage }, Some(pid));
    } else if own.start.awaited.iter().eq(own.start.deferred.keys()) {
        family::begin_drain(kernel, place, Some(pid));
    }
}

/// A process that dies of a request to end while its service is to end can't pass that on, as the shell below `su`
/// can't. But a script that ends a subshell of its own, such as a loop, doesn't mean to end the job of that.
pub fn note_untold(kernel: &mut Kernel, Exit { place, pid, status, .. }: Exit) {
    let drops_request = matches!(status, Status::Signalled(signal) if asks_to_end(signal));
    if drops_request && view(kernel, place).0.is_to_end(kernel.now) {
        let has_execed = kernel.process_of(pid).has_execed;
        let children = kernel.tasks.select(|child| child.guardian() == pid && !child.is_zombie());
        let Start { untold, servers, .. } = &mut service(kernel, place).start;
        untold.extend(children.iter().filter(|child| has_execed || servers.contains(child)));
    }
}

/// Sees to those whom the process leaves without a parent. A start script may have told its server to end, or
/// may have died of the `signal` with no chance to. A later stage of a pipeline is told only after the earlier.
fn pass_on(kernel: &mut Kernel, Exit { place, pid, status, .. }: Exit, signal: u8) {
    for orphan in family::left_by(kernel, place, pid) {
        let is_child = kernel.process_of(orphan).guardian() == pid;
        let is_downstream = family::is_downstream(kernel, orphan);
        let is_asked = family::is_asked_to_end(kernel, orphan);
        let start = &mut service(kernel, place).start;
        let is_owed = start.untold.remove(&orphan) && !is_asked
            || is_child && status == Status::Signalled(signal)
            || start.daemons.contains(&orphan) && is_downstream;
        if start.awaited.contains(&orphan) {
            continue;
        } else if is_owed && is_downstream {
            start.awaited.insert(orphan);
            start.deferred.insert(orphan, signal);
        } else if is_owed {
            tell(kernel, place, orphan, signal);
        } else if is_asked {
            expect_end(kernel, place, orphan, signal);
        }
    }
}

/// Sends `pid` the `signal` of the shutdown or of a fault, as if it were a leader. A server must obey its shutdown.
fn tell(kernel: &mut Kernel, place: u32, pid: Pid, signal: u8) {
    let (is_heeded, own) = (family::send(kernel, pid, signal), service(kernel, place));
    if is_heeded || own.is_shut_down && own.start.servers.contains(&pid) {
        expect_end(kernel, place, pid, signal);
    } else {
        own.start.awaited.remove(&pid);
    }
}

/// `pid` has been asked to end because of that `signal`, and is judged by how it does.
fn expect_end(kernel: &mut Kernel, place: u32, pid: Pid, signal: u8) {
    let own = service(kernel, place);
    own.start.awaited.insert(pid);
    own.start.stopping.extend(own.is_shut_down.then_some(pid));
    if let Some(strike) = own.start.strikes.iter_mut().rfind(|strike| strike.signal == signal) {
        strike.told.insert(pid);
    }
}

/// The family has drained. So the later stages of pipelines that are left don't end with their input.
pub fn tell_deferred(kernel: &mut Kernel, place: u32) {
    for (pid, signal) in core::mem::take(&mut service(kernel, place).start.deferred) {
        tell(kernel, place, pid, signal);
    }
    let own = view(kernel, place).0;
    if let (Phase::Ending { ends_outage, .. }, true) = (own.phase, own.start.awaited.is_empty()) {
        end_start(kernel, place, Reason::Stop { ends_outage }, None);
    }
}
