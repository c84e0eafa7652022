//! Tells the trace the circumstances in which a service's processes end. Nothing here judges them.

use tidelock_protocol::record::{Action, Circumstances, Event, ReadyKind, Stage, Status};
use tidelock_protocol::world::lifecycle::{LAST_WORDS_SPAN, Readiness};

use super::service::{Phase, Start, record, view};
use crate::prelude::*;
use crate::task::{Change, Life, Owner};

/// Returns the circumstances of the caller, whose process is ending with this `status`.
pub fn of_caller(kernel: &mut Kernel, status: Status) -> Circumstances {
    let handled_signal = kernel.thread().signals.running_handler();
    let handled_signal = handled_signal.filter(|_| matches!(status, Status::Exited(_)));
    let process = kernel.process();
    let (place, history) = (process.origin, &process.history);
    let (deeds, senders, collected) = (history.deeds, history.senders, history.collected());
    let parent = process.guardian().0;
    let service = view(kernel, place).0;
    let (pid, Start { awaited, deferred, .. }) = (kernel.pid(), &service.start);
    let is_told =
        awaited.contains(&pid) && !deferred.contains_key(&pid) || senders.have_asked_to_end();
    let stage = match service.phase {
        _ if service.is_down() => Stage::Over,
        Phase::Ending { .. } if !is_told => Stage::Over,
        _ if service.is_to_end(kernel.now) => Stage::Stopping,
        _ => Stage::Up,
    };
    Circumstances {
        parent,
        stage,
        ready: ready_kind(kernel, place),
        deeds,
        senders,
        handled_signal: handled_signal.map(|signal| signal.number()),
        collected,
    }
}

pub fn ready_kind(kernel: &Kernel, place: u32) -> ReadyKind {
    match view(kernel, place).1.lifecycle.ready {
        Readiness::Started => ReadyKind::Started,
        Readiness::Finished => ReadyKind::Finished,
        Readiness::Port(_) => ReadyKind::Port,
        Readiness::Line | Readiness::Probe(_) | Readiness::Container => ReadyKind::Other,
    }
}

pub fn record_circumstances(kernel: &mut Kernel, pid: Pid, circumstances: Circumstances) {
    let installed = kernel.process_of(pid).history.installed.clone();
    let (input, names) = match &installed {
        Some(program) => (&*program.input, program.names.each_ref().map(String::as_str)),
        None => ("", ["", ""]),
    };
    kernel.record_event(Event::Ending { process: pid.0, circumstances, input, names });
}

/// Records when the last second of `pid` began, if faults have stretched it.
pub fn record_last_second(kernel: &mut Kernel, pid: Pid) {
    let place = kernel.process_of(pid).origin;
    let Some(service) = kernel.supervisor.services.get(place as usize) else { return };
    let start = &service.start;
    let began = start.holds.last_second_began(start.frozen_since.unwrap_or(kernel.now));
    if began + LAST_WORDS_SPAN < kernel.now {
        record(kernel, place, Some(pid), Action::LastSecondBegan(began));
    }
}

/// The run is over, which ends all that still live.
pub fn record_last_seconds(kernel: &mut Kernel) {
    for pid in
        kernel.tasks.select(|process| process.owner == Owner::Service && !process.is_zombie())
    {
        record_last_second(kernel, pid);
    }
}

/// The caller has waited for the zombie `child`.
pub fn on_collected(kernel: &mut Kernel, child: Pid) {
    let zombie = kernel.process_of(child);
    if zombie.is_adopted {
        return;
    }
    let has_failed = zombie.life != Life::Zombie(Change::Exited(0));
    let (place, owner, started) = (zombie.origin, zombie.owner, zombie.started);
    kernel.process().history.note_collected(child, started);
    if has_failed && owner == Owner::Service {
        record(kernel, place, Some(kernel.pid()), Action::Collects(child.0));
    }
}
