//! One process of the scenario, through all its starts.
//!
//! A signal goes to the process that the scenario started. A pause or a restart takes its
//! descendants along, as a service manager would. Together they are the service's *family*.

use tidelock_protocol::record::{Action, Event, Status};
use tidelock_protocol::world::{HostFault, ProcessPlan};

use crate::prelude::*;
use crate::signal::{self, Info, Signal, SignalSet};
use crate::task::{self, job};

#[derive(Default)]
pub struct Service {
    state: State,
    /// Its shutdown time has come, so it never starts again.
    is_shut_down: bool,
    paused_since: Option<Instant>,
    /// The signals that faults have sent to it since it was started.
    strikes: Vec<Strike>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    /// It starts as soon as it is due and no fault holds it down.
    #[default]
    Pending,
    /// The same, and the trace has been told that a fault holds it down.
    HeldDown,
    Running(Pid),
    /// It has ended as expected, and left descendants running, as a daemon's first process does.
    Detached,
    /// It has ended as expected. Nothing starts it again.
    Finished,
    /// It has ended in some other way of its own. A reboot or a `restart` starts it again.
    Failed,
}

/// A signal from a fault, which may explain the end of the process.
#[derive(Clone, Copy)]
struct Strike {
    signal: u8,
    sent: Instant,
    /// A later end is the process's own doing.
    deadline: Instant,
    /// A kill with no end, which comes into force only if the process dies of it.
    lasting: Option<HostFault>,
}

impl Service {
    pub fn pid(&self) -> Option<Pid> {
        if let State::Running(pid) = self.state { Some(pid) } else { None }
    }

    fn is_pending(&self) -> bool {
        matches!(self.state, State::Pending | State::HeldDown) && !self.is_shut_down
    }
}

impl Strike {
    /// A process may also catch the signal, and leave in good order, or as a shell does.
    fn explains(&self, status: Status, now: Instant) -> bool {
        let can_be_caught = self.signal != Signal::SIGKILL.number();
        let is_answer = match status {
            Status::Exited(code) => can_be_caught && [0, 128 + self.signal].contains(&code),
            _ => status == Status::Signalled(self.signal),
        };
        is_answer && (now <= self.deadline || !can_be_caught)
    }
}

fn service(kernel: &mut Kernel, place: u32) -> &mut Service {
    &mut kernel.supervisor.services[place as usize]
}

fn view(kernel: &Kernel, place: u32) -> (&Service, &ProcessPlan) {
    (&kernel.supervisor.services[place as usize], &kernel.plan.processes[place as usize])
}

pub fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

fn record(kernel: &mut Kernel, planned: u32, pid: Option<Pid>, action: Action) {
    let process = pid.map_or(0, |pid| pid.0);
    kernel.record_event(Event::Supervised { planned, process, action });
}

fn family(kernel: &Kernel, place: u32) -> Vec<Pid> {
    kernel.tasks.select(|process| process.origin == place && process.is_alive())
}

/// The process that was started or, once that has ended, the daemons that it has left.
fn leaders(kernel: &Kernel, place: u32) -> Vec<Pid> {
    match view(kernel, place).0.state {
        State::Running(pid) => vec![pid],
        State::Detached => kernel
            .tasks
            .select(|it| it.origin == place && it.parent == Pid::INIT && !it.is_zombie()),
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
    let start = Some(plan.start).filter(|&start| service.is_pending() && start > kernel.now);
    let shutdown = plan.shutdown.filter(|_| !service.is_shut_down).map(|shutdown| shutdown.at);
    start.into_iter().chain(shutdown).min().unwrap_or(Instant::NEVER)
}

/// Shuts the service down or starts it, if that is due.
pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let (now, (state, plan)) = (kernel.now, view(kernel, place));
    if let Some(shutdown) = plan.shutdown.filter(|it| it.at <= now && !state.is_shut_down) {
        service(kernel, place).is_shut_down = true;
        if let Some(pid) = service(kernel, place).pid() {
            send(kernel, pid, shutdown.signal);
        }
    } else if state.is_pending() && plan.start <= now {
        try_to_start(kernel, place);
    }
}

fn try_to_start(kernel: &mut Kernel, place: u32) {
    if kernel.supervisor.faults.hold_down(place) {
        if core::mem::replace(&mut service(kernel, place).state, State::HeldDown) == State::Pending
        {
            record(kernel, place, None, Action::HeldDown);
        }
        return;
    }
    // What is left of the last start must be gone first. Its end brings us here again.
    kill_family(kernel, place);
    if kernel.tasks.processes().all(|(_, it)| it.origin != place || it.is_zombie()) {
        let pid = task::launch(kernel, place);
        let service = service(kernel, place);
        (service.state, service.strikes) = (State::Running(pid), Vec::new());
    }
}

fn kill_family(kernel: &mut Kernel, place: u32) {
    for pid in family(kernel, place) {
        task::kill(kernel, pid, Signal::SIGKILL);
    }
}

/// Whether the service is running, or would be but for a fault. A kill leaves any other alone.
pub fn is_in_service(kernel: &Kernel, place: u32) -> bool {
    let (service, plan) = view(kernel, place);
    matches!(service.state, State::Running(_) | State::Detached)
        || (service.is_pending() && plan.start <= kernel.now)
}

pub fn is_restartable(kernel: &Kernel, place: u32) -> bool {
    let service = view(kernel, place).0;
    !service.is_shut_down && (is_in_service(kernel, place) || service.state == State::Failed)
}

/// Carries out `fault`, which is a kill that ends at `until`.
pub fn kill(kernel: &mut Kernel, place: u32, fault: HostFault, until: Instant) {
    let HostFault::Kill { signal, grace, .. } = fault else { return };
    // A signal that may be survived, such as one to reload, mustn't hold anything down for ever.
    let is_conditional = until == Instant::NEVER && signal != Signal::SIGKILL.number();
    if !is_conditional {
        kernel.supervisor.faults.keep(fault, until);
    }
    let (sent, lasting) = (kernel.now, is_conditional.then_some(fault));
    service(kernel, place).strikes.push(Strike { signal, sent, deadline: sent + grace, lasting });
    for pid in leaders(kernel, place) {
        send(kernel, pid, signal);
    }
}

/// A kill has ended. If its signal stopped the process, that goes on.
pub fn undo_signal(kernel: &mut Kernel, place: u32, number: u8) {
    if Signal::new(number.into()).is_ok_and(|signal| SignalSet::STOPS.contains(signal)) {
        for pid in leaders(kernel, place) {
            send(kernel, pid, Signal::SIGCONT.number());
        }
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
    let (now, service) = (kernel.now, service(kernel, place));
    if service.paused_since.is_some() == is_paused {
        return false;
    }
    // A frozen process can't answer a signal, so that time doesn't count against it.
    if let Some(since) = core::mem::replace(&mut service.paused_since, is_paused.then_some(now)) {
        let open = service.strikes.iter_mut().filter(|strike| strike.deadline >= since);
        open.for_each(|strike| strike.deadline += now - since.max(strike.sent));
    }
    if let Some(pid) = service.pid() {
        record(kernel, place, Some(pid), if is_paused { Action::Paused } else { Action::Resumed });
    }
    for pid in family(kernel, place) {
        kernel.process_of(pid).is_paused = is_paused;
        job::update_threads(kernel, pid);
    }
    view(kernel, place).0.state != State::Finished
}

/// The power fails while `pid` lives.
pub fn on_power_cut(kernel: &mut Kernel, pid: Pid) {
    if let Some(place) = kernel.supervisor.place_of(pid) {
        record(kernel, place, Some(pid), Action::EndedByFault);
    }
}

/// The power has failed, and no process is left.
pub fn lose_power(kernel: &mut Kernel, place: u32) {
    let service = service(kernel, place);
    if matches!(service.state, State::Running(_) | State::Detached | State::Failed) {
        service.state = State::Pending;
    }
}

/// Any process is ending, and that is about to be recorded.
pub fn on_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    let place = kernel.process_of(pid).origin;
    if leaders(kernel, place).contains(&pid) && is_ended_by_fault(kernel, place, status) {
        record(kernel, place, Some(pid), Action::EndedByFault);
        service(kernel, place).state = State::Pending;
    } else {
        if status.is_crash() && may_crash(kernel, pid) {
            record(kernel, place, Some(pid), Action::CrashAllowed);
        }
        end_by_itself(kernel, place, pid, status);
    }
    if service(kernel, place).is_pending() {
        super::wake_at(kernel, kernel.now);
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

fn may_crash(kernel: &mut Kernel, pid: Pid) -> bool {
    let program = kernel.process_of(pid).program.clone();
    kernel.plan.may_crash.iter().any(|name| name == "*" || name == file_name(&program))
}

fn end_by_itself(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) {
    let (state, plan) = view(kernel, place);
    let is_expected = match state.state {
        State::Running(started) if started == pid => status == plan.expected,
        State::Detached => true,
        _ => return,
    };
    let lives_on = kernel
        .tasks
        .processes()
        .any(|(other, process)| other != pid && process.origin == place && !process.is_zombie());
    service(kernel, place).state = match (is_expected, lives_on) {
        (false, _) => State::Failed,
        (true, true) => State::Detached,
        (true, false) => State::Finished,
    };
}
