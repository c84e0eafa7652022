//! One process of the scenario, through all its starts.
//!
//! A signal goes to the process that the scenario started. A pause or a restart takes its
//! descendants along, as a service manager would. Together they are the service's *family*.

use tidelock_protocol::record::{Action, Event, Status};
use tidelock_protocol::world::lifecycle::Runs;
use tidelock_protocol::world::{HostFault, ProcessPlan};

use super::readiness::{self, Progress};
use crate::prelude::*;
use crate::process;
use crate::signal::{self, Info, Signal, SignalSet, job};

#[derive(Default)]
pub struct Service {
    pub state: State,
    pub progress: Progress,
    pub has_started: bool,
    pub restarted_at: Option<Instant>,
    /// Its restart policy has it wait until then.
    pub not_before: Instant,
    /// Its shutdown time has come, so it never starts again.
    pub is_shut_down: bool,
    /// It has told a barrier that it has ended for good.
    pub is_done: bool,
    is_paused: bool,
    /// The latest end of the kills that have sent it `SIGSTOP`.
    stopped_until: Instant,
    /// Since when a pause or such a kill has kept it from running.
    frozen_since: Option<Instant>,
    /// The signals that faults have sent to the process since it was started.
    pub strikes: Vec<Strike>,
    /// The latest injected disk error that the process or a descendant has had since it was
    /// started.
    pub disk_error: Option<super::ending::DiskError>,
    /// The processes that were sent them. There are several if it has left several daemons.
    pub struck: BTreeSet<Pid>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum State {
    /// It starts as soon as it is due and no fault holds it down.
    #[default]
    Pending,
    /// The same, and the trace has been told that a fault holds it down.
    HeldDown,
    Running(Pid),
    /// It has ended as expected, and left descendants running, as a daemon's first process does.
    Detached,
    /// It has ended as expected. Only `at_each_boot` starts it again.
    Finished,
    /// It has ended in some other way of its own. A reboot or a `restart` starts it again.
    Failed,
}

/// A signal from a fault, which may explain the end of the process.
#[derive(Clone, Copy)]
pub struct Strike {
    signal: u8,
    sent: Instant,
    /// A later end is the process's own doing.
    deadline: Instant,
    /// A kill with no end, which comes into force only if the process dies of it.
    pub lasting: Option<HostFault>,
}

impl Service {
    pub fn pid(&self) -> Option<Pid> {
        if let State::Running(pid) = self.state { Some(pid) } else { None }
    }

    /// Whether any of its code can run.
    pub fn is_active(&self) -> bool {
        matches!(self.state, State::Running(_) | State::Detached) && !self.is_paused
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.state, State::Pending | State::HeldDown) && !self.is_shut_down
    }
}

impl Strike {
    /// A process may also catch the signal, and leave in good order, or as a shell does.
    pub fn explains(&self, status: Status, now: Instant) -> bool {
        let can_be_caught =
            ![Signal::SIGKILL, Signal::SIGSTOP].map(Signal::number).contains(&self.signal);
        let is_answer = match status {
            Status::Exited(code) => can_be_caught && [0, 128 + self.signal].contains(&code),
            _ => status == Status::Signalled(self.signal),
        };
        is_answer && (now <= self.deadline || !can_be_caught)
    }
}

pub fn service(kernel: &mut Kernel, place: u32) -> &mut Service {
    &mut kernel.supervisor.services[place as usize]
}

pub fn view(kernel: &Kernel, place: u32) -> (&Service, &ProcessPlan) {
    (&kernel.supervisor.services[place as usize], &kernel.plan.processes[place as usize])
}

pub fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

pub fn record(kernel: &mut Kernel, planned: u32, pid: Option<Pid>, action: Action) {
    let process = pid.map_or(0, |pid| pid.0);
    kernel.record_event(Event::Supervised { planned, process, action });
}

fn family(kernel: &Kernel, place: u32) -> Vec<Pid> {
    kernel.tasks.select(|process| process.origin == place && process.is_alive())
}

/// Those of the family that have not ended yet, but for the readiness probe.
pub fn survivors(kernel: &Kernel, place: u32) -> Vec<Pid> {
    let mut family = kernel.tasks.select(|it| it.origin == place && !it.is_zombie());
    family.retain(|&pid| Some(pid) != view(kernel, place).0.progress.probe_pid());
    family
}

/// The process that was started or, once that has ended, the daemons that it has left.
pub fn leaders(kernel: &Kernel, place: u32) -> Vec<Pid> {
    match view(kernel, place).0.state {
        State::Running(pid) => vec![pid],
        State::Detached => {
            let mut orphans = survivors(kernel, place);
            orphans
                .retain(|&pid| kernel.tasks.process(pid).is_some_and(|it| it.parent == Pid::INIT));
            orphans
        }
        _ => Vec::new(),
    }
}

fn send(kernel: &mut Kernel, pid: Pid, number: u8) {
    if let Ok(signal) = Signal::new(number.into()) {
        signal::send_to_process(kernel, pid, Info::from_process(signal, 0, Pid::INIT, 0, 0));
    }
}

/// When [`reconcile`] next has something to do, unless a fault or an exit comes first.
pub fn next_event(kernel: &Kernel, place: u32) -> Instant {
    let (service, plan) = view(kernel, place);
    let start = Some(plan.start.max(service.not_before))
        .filter(|&start| service.is_pending() && start > kernel.now);
    let shutdown = plan.shutdown.filter(|_| !service.is_shut_down).map(|shutdown| shutdown.at);
    start.into_iter().chain(shutdown).fold(service.progress.next_event(), Instant::min)
}

/// Shuts the service down or starts it, if that is due.
pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let (now, (state, plan)) = (kernel.now, view(kernel, place));
    if let Some(shutdown) = plan.shutdown.filter(|it| it.at <= now && !state.is_shut_down) {
        service(kernel, place).is_shut_down = true;
        if let Some(pid) = service(kernel, place).pid() {
            send(kernel, pid, shutdown.signal);
        } else {
            super::ending::become_done(kernel, place);
        }
    } else if state.is_pending() && plan.start.max(state.not_before) <= now {
        try_to_start(kernel, place);
    }
}

fn try_to_start(kernel: &mut Kernel, place: u32) {
    if kernel.supervisor.faults.hold_down(place) {
        if is_in_service(kernel, place)
            && core::mem::replace(&mut service(kernel, place).state, State::HeldDown)
                == State::Pending
        {
            record(kernel, place, None, Action::HeldDown);
        }
        return;
    }
    if !readiness::may_start(kernel, place) {
        return;
    }
    // What is left of the last start must be gone first. Its end brings us here again.
    kill_family(kernel, place);
    if kernel.tasks.processes().all(|(_, it)| it.origin != place || it.is_zombie()) {
        let (pid, now) = (process::launch(kernel, place), kernel.now);
        let service = service(kernel, place);
        (service.state, service.strikes) = (State::Running(pid), Vec::new());
        (service.stopped_until, service.frozen_since) = (Instant::ZERO, None);
        service.struck.clear();
        service.disk_error = None;
        service.restarted_at = core::mem::replace(&mut service.has_started, true).then_some(now);
        readiness::on_start(kernel, place);
    }
}

fn kill_family(kernel: &mut Kernel, place: u32) {
    for pid in family(kernel, place) {
        signal::kill(kernel, pid, Signal::SIGKILL);
    }
}

/// Whether the service is running, or would be but for a fault. A kill leaves any other alone.
pub fn is_in_service(kernel: &Kernel, place: u32) -> bool {
    let (service, plan) = view(kernel, place);
    let is_due =
        service.has_started || (plan.start <= kernel.now && readiness::may_start(kernel, place));
    matches!(service.state, State::Running(_) | State::Detached) || (service.is_pending() && is_due)
}

pub fn is_restartable(kernel: &Kernel, place: u32) -> bool {
    let service = view(kernel, place).0;
    !service.is_shut_down && (is_in_service(kernel, place) || service.state == State::Failed)
}

/// Carries out `fault`, which is a kill that ends at `until`.
pub fn kill(kernel: &mut Kernel, place: u32, fault: HostFault, until: Instant) {
    let HostFault::Kill { signal, grace, .. } = fault else { return };
    let lasting = if until < Instant::NEVER {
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
    };
    let sent = kernel.now;
    service(kernel, place).strikes.push(Strike { signal, sent, deadline: sent + grace, lasting });
    for pid in leaders(kernel, place) {
        let service = service(kernel, place);
        service.struck.insert(pid);
        match Signal::new(signal.into()) {
            Ok(Signal::SIGSTOP) => service.stopped_until = service.stopped_until.max(until),
            Ok(Signal::SIGCONT) => service.stopped_until = sent,
            _ => {}
        }
        send(kernel, pid, signal);
    }
    follow_freezes(kernel, place);
}

/// A kill has ended. If its signal stopped the process, that goes on, unless another stop lasts longer.
pub fn undo_signal(kernel: &mut Kernel, place: u32, number: u8) {
    if Signal::new(number.into()).is_ok_and(|signal| SignalSet::STOPS.contains(signal))
        && view(kernel, place).0.stopped_until <= kernel.now
    {
        for pid in leaders(kernel, place) {
            send(kernel, pid, Signal::SIGCONT.number());
        }
        follow_freezes(kernel, place);
    }
}

pub fn restart(kernel: &mut Kernel, place: u32) {
    kernel.supervisor.faults.lift_lasting_kills(place);
    let (now, signal) = (kernel.now, Signal::SIGKILL.number());
    let service = service(kernel, place);
    service.strikes.iter_mut().for_each(|strike| strike.lasting = None);
    service.strikes.push(Strike { signal, sent: now, deadline: now, lasting: None });
    if matches!(service.state, State::Detached | State::Failed) {
        service.state = State::Pending;
    }
    kill_family(kernel, place);
}

/// Returns whether that changes anything.
pub fn set_paused(kernel: &mut Kernel, place: u32, is_paused: bool) -> bool {
    if core::mem::replace(&mut service(kernel, place).is_paused, is_paused) == is_paused {
        return false;
    }
    follow_freezes(kernel, place);
    for pid in family(kernel, place) {
        kernel.process_of(pid).is_paused = is_paused;
        job::update_threads(kernel, pid);
    }
    view(kernel, place).0.state != State::Finished
}

/// A frozen process can neither end nor answer a signal, so that time doesn't count against it.
fn follow_freezes(kernel: &mut Kernel, place: u32) {
    let (now, service) = (kernel.now, service(kernel, place));
    let is_frozen = service.is_paused || now < service.stopped_until;
    if service.frozen_since.is_some() == is_frozen {
        return;
    }
    if let Some(since) = core::mem::replace(&mut service.frozen_since, is_frozen.then_some(now)) {
        let open = service.strikes.iter_mut().filter(|strike| strike.deadline >= since);
        open.for_each(|strike| strike.deadline += now - since.max(strike.sent));
    }
    // With no process of its own, it may have left a daemon that is still to get ready.
    let pid = service.pid();
    if pid.is_some() || service.has_started && !service.progress.is_ready {
        record(kernel, place, pid, if is_frozen { Action::Paused } else { Action::Resumed });
    }
}

/// The power has failed, and no process is left.
pub fn lose_power(kernel: &mut Kernel, place: u32) {
    let at_each_boot = view(kernel, place).1.lifecycle.runs == Runs::AtEachBoot;
    let service = service(kernel, place);
    let starts_again = service.state != State::Finished || at_each_boot;
    service.progress.lose_power(starts_again && !service.is_shut_down);
    if starts_again && service.state != State::HeldDown {
        (service.state, service.not_before) = (State::Pending, Instant::ZERO);
    }
    if service.is_shut_down {
        super::ending::become_done(kernel, place);
    }
}
