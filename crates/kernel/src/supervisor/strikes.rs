//! The signals and pauses with which faults strike a service, and which of its ends those account for.

use tidelock_protocol::record::{Hold, State, Status};
use tidelock_protocol::world::HostFault;

use super::sequel::{self, Reason};
use super::service::{Phase, service, view};
use super::{family, state};
use crate::prelude::*;
use crate::signal::{self, Signal, SignalSet, job};
use crate::task::Owner;

/// How long a script may take to end because its child was killed.
const GRACE_TO_RELAY: Span = Span::from_secs(1);

/// A signal from a fault.
#[derive(Clone)]
pub struct Strike {
    pub signal: u8,
    sent: Instant,
    /// A later end is the process's own doing.
    pub deadline: Instant,
    /// The processes to which it was delivered, and that have not ended. One that ignores it is not among them.
    pub told: BTreeSet<Pid>,
    /// The fault ends the outage by itself, so no restart delay follows. Otherwise the service would
    /// still be down when chaos strikes the next host.
    pub ends_outage: bool,
    /// A kill with no end, which comes into force only if the service dies of it.
    pub lasting: Option<HostFault>,
    /// The signal went to a descendant, whose end a leader may pass on as its own.
    pub is_relayed: bool,
}

/// Any other signal that can be caught may only ask a process to reload.
pub const REQUESTS_TO_END: [Signal; 3] = [Signal::SIGTERM, Signal::SIGINT, Signal::SIGQUIT];

pub fn asks_to_end(signal: u8) -> bool {
    REQUESTS_TO_END.map(Signal::number).contains(&signal)
}

/// Whether a process with this `status` has died of `signal`, or says so of its child, as a shell does.
pub fn dies_of(status: Status, signal: u8) -> bool {
    status.fatal_signal() == Some(signal)
}

impl Strike {
    fn new(signal: u8, sent: Instant, grace: Span, ends_outage: bool) -> Self {
        let (deadline, told) = (sent + grace, BTreeSet::new());
        Self { signal, sent, deadline, told, ends_outage, lasting: None, is_relayed: false }
    }

    fn kills(&self) -> bool {
        self.signal == Signal::SIGKILL.number()
    }

    /// Whether an end like this is no failure. A process may also catch the signal, and leave in good order.
    pub fn explains(&self, status: Status, now: Instant) -> bool {
        match (self.is_relayed, self.kills() || self.freezes()) {
            (true, _) => dies_of(status, self.signal) && now <= self.deadline,
            (false, true) => status == Status::Signalled(self.signal),
            (false, false) => {
                (dies_of(status, self.signal) || status == Status::Exited(0))
                    && now <= self.deadline
            }
        }
    }

    pub fn freezes(&self) -> bool {
        self.signal == Signal::SIGSTOP.number()
    }

    /// Whether it means the service to end, and not to reload.
    pub fn is_stop(&self) -> bool {
        self.kills() || asks_to_end(self.signal)
    }

    /// Until when the service may take to end, if this is a stop.
    pub fn end_by(&self) -> Option<Instant> {
        let is_certain = self.kills() && !self.is_relayed;
        self.is_stop().then_some(if is_certain { Instant::NEVER } else { self.deadline })
    }
}

/// Has a kill hold the service down `until` then. Returns it if that is to happen only once the service dies of it.
fn hold_down(
    kernel: &mut Kernel,
    place: u32,
    fault: HostFault,
    until: Instant,
) -> Option<HostFault> {
    let HostFault::Kill { signal, .. } = fault else { return None };
    if until < Instant::NEVER {
        kernel.supervisor.faults.keep(fault, until);
        None
    } else if view(kernel, place).1.lifecycle.restart.is_some() {
        // The restart policy undoes it.
        None
    } else if signal == Signal::SIGKILL.number() {
        kernel.supervisor.faults.keep(fault, until);
        None
    } else {
        // A signal that may be survived, such as one to reload, mustn't hold anything down for ever.
        Some(fault)
    }
}

/// Carries out `fault`, which is a kill that ends at `until`. Returns false if it was to end a service that is up,
/// and every process has thrown its signal away.
pub fn kill(kernel: &mut Kernel, place: u32, fault: HostFault, until: Instant) -> bool {
    let HostFault::Kill { signal, grace, .. } = fault else { return false };
    let lasting = hold_down(kernel, place, fault, until);
    let strike = Strike::new(signal, kernel.now, grace, until < Instant::NEVER);
    let is_delivered = deliver(kernel, place, Strike { lasting, ..strike });
    follow_job_control(kernel, place, signal, until);
    is_delivered || !asks_to_end(signal) || !view(kernel, place).0.is_up()
}

/// Signals the service, and kills it if it hasn't ended within `grace`. It starts again with no delay.
pub fn restart_gracefully(kernel: &mut Kernel, place: u32, signal: u8, grace: Span) {
    if !view(kernel, place).0.is_up() {
        return restart(kernel, place, true);
    }
    lift_lasting_kills(kernel, place);
    let (deadline, start) = (kernel.now + grace, &mut service(kernel, place).start);
    start.forced_at = Some(start.forced_at.map_or(deadline, |earlier| earlier.min(deadline)));
    if super::container::defers_signal(kernel, place, signal) {
        return;
    }
    // A stalled process dies of the signal only once the kill wakes it, so no answer comes too late.
    deliver(kernel, place, Strike::new(signal, kernel.now, Span::MAX, true));
    follow_job_control(kernel, place, signal, deadline);
}

/// With `ends_outage`, as at the end of a repair, the restart policy's delay doesn't apply.
pub fn restart(kernel: &mut Kernel, place: u32, ends_outage: bool) {
    lift_lasting_kills(kernel, place);
    let strike = Strike::new(Signal::SIGKILL.number(), kernel.now, Span::ZERO, ends_outage);
    deliver(kernel, place, strike);
    if view(kernel, place).0.phase == Phase::Failed {
        sequel::end_start(kernel, place, Reason::Stop { ends_outage }, None);
    }
    if !view(kernel, place).0.is_up() {
        state::enter(kernel, place, State::HeldDown(Hold::Restart));
    }
}

fn lift_lasting_kills(kernel: &mut Kernel, place: u32) {
    kernel.supervisor.faults.lift_lasting_kills(place);
    service(kernel, place).start.strikes.iter_mut().for_each(|strike| strike.lasting = None);
}

/// `pid`, of the service's family, is about to get `SIGKILL` from a fault that ends at `until`. If the service
/// ends of that, it is down as after a kill.
pub fn excuse_kill(kernel: &mut Kernel, place: u32, pid: Pid, until: Instant) {
    let (signal, grace) = (Signal::SIGKILL.number(), GRACE_TO_RELAY);
    let fault = HostFault::Kill { process: place, signal, grace };
    let strike = Strike::new(signal, kernel.now, grace, until < Instant::NEVER);
    let is_relayed = !view(kernel, place).0.is_led_by(pid);
    let lasting = match is_relayed && !strike.ends_outage {
        true => view(kernel, place).1.lifecycle.restart.is_none().then_some(fault),
        false => hold_down(kernel, place, fault, until),
    };
    let strike = Strike { told: [pid].into(), lasting, is_relayed, ..strike };
    service(kernel, place).start.strikes.push(strike);
}

/// A fault kills `pid`, which is left over from a start that has ended.
pub fn kill_leftover(kernel: &mut Kernel, pid: Pid) {
    let strike = Strike::new(Signal::SIGKILL.number(), kernel.now, Span::ZERO, true);
    let process = kernel.process_of(pid);
    if let (Owner::Service, place) = (process.owner, process.origin) {
        service(kernel, place).start.strikes.push(Strike { told: [pid].into(), ..strike });
    }
    signal::kill(kernel, pid, Signal::SIGKILL);
}

/// Nobody can pass a `SIGKILL` on, so that goes to the whole family. Any other signal goes to the leaders.
/// Returns whether any process has got the signal.
fn deliver(kernel: &mut Kernel, place: u32, mut strike: Strike) -> bool {
    let (elders, signal) = (family::survivors(kernel, place), strike.signal);
    let targets = if strike.kills() { elders.clone() } else { family::leaders(kernel, place) };
    strike.told.extend(targets.into_iter().filter(|&pid| family::send(kernel, pid, signal)));
    let is_delivered = !strike.told.is_empty();
    if is_delivered {
        let start = &mut service(kernel, place).start;
        start.strikes.push(strike);
        start.elders = elders;
    }
    is_delivered
}

/// A fault that lasts `until` then has sent `signal`, which may stop the service or let it go on.
fn follow_job_control(kernel: &mut Kernel, place: u32, signal: u8, until: Instant) {
    let (now, own) = (kernel.now, service(kernel, place));
    match Signal::new(signal.into()) {
        _ if !own.is_up() => {}
        Ok(Signal::SIGSTOP) => own.start.stopped_until = own.start.stopped_until.max(until),
        Ok(Signal::SIGCONT) => own.start.stopped_until = now,
        _ => {}
    }
    follow_freezes(kernel, place);
}

/// Whoever continues a leader that a fault has stopped lets the whole service go on.
pub fn on_continued(kernel: &mut Kernel, pid: Pid) {
    let (now, place) = (kernel.now, kernel.process_of(pid).origin);
    if now < view(kernel, place).0.start.stopped_until
        && family::leaders(kernel, place).contains(&pid)
    {
        follow_job_control(kernel, place, Signal::SIGCONT.number(), now);
        super::wake_at(kernel, now);
    }
}

/// A kill has ended. If its signal stopped the process, that goes on, unless another stop lasts longer.
pub fn undo_signal(kernel: &mut Kernel, place: u32, number: u8) {
    if Signal::new(number.into()).is_ok_and(|signal| SignalSet::STOPS.contains(signal))
        && view(kernel, place).0.start.stopped_until <= kernel.now
    {
        for pid in family::leaders(kernel, place) {
            family::send(kernel, pid, Signal::SIGCONT.number());
        }
        follow_freezes(kernel, place);
    }
}

/// Returns whether that changes anything.
pub fn set_paused(kernel: &mut Kernel, place: u32, is_paused: bool) -> bool {
    if core::mem::replace(&mut service(kernel, place).is_paused, is_paused) == is_paused {
        return false;
    }
    follow_freezes(kernel, place);
    view(kernel, place).0.phase != Phase::Finished
}

/// A frozen process can neither end nor answer a signal, so that time doesn't count against it.
fn follow_freezes(kernel: &mut Kernel, place: u32) {
    let (now, service) = (kernel.now, service(kernel, place));
    let (is_paused, start) = (service.is_paused, &mut service.start);
    let is_frozen = is_paused || now < start.stopped_until;
    if start.frozen_since.is_some() != is_frozen
        && let Some(since) = core::mem::replace(&mut start.frozen_since, is_frozen.then_some(now))
    {
        start.holds.add(since..now, now);
        let open = start.strikes.iter_mut().filter(|strike| strike.deadline >= since);
        open.for_each(|strike| strike.deadline += now - since.max(strike.sent));
    }
    // No script can pass a `SIGSTOP` on, and one that heard of its child's would act on it. So the rest are paused.
    let leaders = family::leaders(kernel, place);
    for pid in kernel.tasks.select(|process| process.is_of(place) && process.is_alive()) {
        let process = kernel.process_of(pid);
        let follows = process.owner == Owner::Service && !leaders.contains(&pid);
        let is_held = is_paused || is_frozen && follows;
        if core::mem::replace(&mut process.is_paused, is_held) != is_held {
            job::update_threads(kernel, pid);
        }
    }
}
