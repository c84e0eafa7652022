//! One process of the scenario, through all its starts.
//!
//! Each start has a [`family`], which faults may [strike](super::strikes), and is ended by its [`sequel`].

use tidelock_protocol::record::{Action, DiskError, Event, Hold, State};
use tidelock_protocol::world::ProcessPlan;
use tidelock_protocol::world::lifecycle::Runs;

use super::family::{self, Drain};
use super::holds::Holds;
use super::readiness::{self, Progress};
use super::sequel::{self, Outcome, Reason};
use super::strikes::Strike;
use super::{barrier, state};
use crate::prelude::*;
use crate::process;
use crate::signal::Signal;

#[derive(Default)]
pub struct Service {
    pub phase: Phase,
    /// What the trace was last told.
    pub recorded: Option<State>,
    pub progress: Progress,
    pub container: super::container::Watch,
    pub start: Start,
    pub has_started: bool,
    pub restarted_at: Option<Instant>,
    /// Its shutdown time has come, so it never starts again.
    pub is_shut_down: bool,
    /// It has told a barrier that it has ended for good.
    pub is_done: bool,
    pub is_paused: bool,
}

/// What has happened to a service since it was last started.
#[derive(Default)]
pub struct Start {
    pub began: Instant,
    /// One of the family has sent on a socket.
    pub has_sent: bool,
    /// The latest end of the kills that have sent it `SIGSTOP`.
    pub stopped_until: Instant,
    /// Since when a pause or such a kill has kept it from running.
    pub frozen_since: Option<Instant>,
    /// When it was frozen before, or had a thread stalled.
    pub holds: Holds,
    /// The signals that faults have sent to it.
    pub strikes: Vec<Strike>,
    /// When a graceful restart stops waiting for it to end.
    pub forced_at: Option<Instant>,
    /// Those whose ends it waits for while it is [`Phase::Ending`].
    pub awaited: BTreeSet<Pid>,
    /// Those of them that read a pipe, and get this signal only once the others have ended.
    pub deferred: BTreeMap<Pid, u8>,
    /// Those whose parent has died of a request to end while the service was to end, and so hasn't passed it on.
    pub untold: BTreeSet<Pid>,
    /// Those that have listened or written the line of `ready`, and their ancestors.
    pub servers: BTreeSet<Pid>,
    /// Its [main process](super::servers), which may have ended.
    pub main: Option<Pid>,
    /// A daemon has failed, and no server has come up since.
    pub has_lost_daemon: bool,
    pub drain: Option<Drain>,
    /// The worst that has happened so far.
    pub outcome: Outcome,
    /// Those that are being killed for breaking a lasting limit on their memory.
    pub over_budget: BTreeMap<Pid, super::memory::Charge>,
    /// The family as it was at the latest signal.
    pub elders: Vec<Pid>,
    /// The processes that were sent the shutdown signal, and have not ended.
    pub stopping: BTreeSet<Pid>,
    /// The latest injected disk error that any of the family has had.
    pub disk_error: Option<DiskError>,
    /// The same, if a descendant has ended soon after it.
    pub lost_child_to: Option<DiskError>,
    /// Those that a fault's `SIGBUS` has reached, probes included.
    pub bus_errors: BTreeMap<Pid, super::bus_errors::BusError>,
    /// What the leader, or the last of these to end, has left. A job that one has cast off since is none.
    pub daemons: Vec<Pid>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// It starts as soon as it is due and no fault holds it down. `reason` is its state until then.
    Pending {
        not_before: Instant,
        reason: State,
    },
    Running(Pid),
    /// The process that was started has left daemons running.
    Detached,
    /// A leader has answered a signal by ending. The others who were told to end have `until` then.
    Ending {
        until: Instant,
        ends_outage: bool,
    },
    /// It has ended as expected.
    Finished,
    /// It has ended in some other way of its own. A reboot or a `restart` starts it again.
    Failed,
}

impl Default for Phase {
    fn default() -> Self {
        Self::Pending { not_before: Instant::ZERO, reason: State::INITIAL }
    }
}

impl Service {
    pub fn pid(&self) -> Option<Pid> {
        if let Phase::Running(pid) = self.phase { Some(pid) } else { None }
    }

    pub fn is_up(&self) -> bool {
        matches!(self.phase, Phase::Running(_) | Phase::Detached | Phase::Ending { .. })
    }

    /// Whether none of its processes is to live on. Those of a step that `runs: once` do.
    pub fn is_down(&self) -> bool {
        matches!(self.phase, Phase::Pending { .. } | Phase::Failed)
            || self.phase == Phase::Finished && self.container.started_at.is_some()
    }

    /// Whether the start stands and falls with `pid`.
    pub fn is_led_by(&self, pid: Pid) -> bool {
        self.pid() == Some(pid)
            || self.phase == Phase::Detached && self.start.daemons.contains(&pid)
    }

    /// When it stops waiting for the rest, if a leader has answered a signal.
    fn ending_until(&self) -> Option<Instant> {
        if let Phase::Ending { until, .. } = self.phase { Some(until) } else { None }
    }

    /// Whether any of its code can run.
    pub fn is_active(&self) -> bool {
        self.is_up() && !self.is_paused
    }

    pub fn is_pending(&self) -> bool {
        matches!(self.phase, Phase::Pending { .. }) && !self.is_shut_down
    }

    /// Until when it may take to end, if it is up and a fault has told it to.
    pub fn told_to_end_by(&self) -> Option<Instant> {
        let of_strikes = self.start.strikes.iter().filter_map(Strike::end_by);
        of_strikes
            .chain(self.start.forced_at)
            .chain(self.ending_until())
            .max()
            .filter(|_| self.is_up())
    }

    /// Whether it is up, though its shutdown or a fault has told it to end.
    pub fn is_to_end(&self, now: Instant) -> bool {
        self.is_shut_down && self.is_up() || Some(now) <= self.told_to_end_by()
    }

    /// When it may start, if it is waiting to.
    fn due_at(&self, plan: &ProcessPlan) -> Option<Instant> {
        let Phase::Pending { not_before, .. } = self.phase else { return None };
        (!self.is_shut_down).then_some(plan.start.max(not_before))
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

/// When [`reconcile`] next has something to do, unless a fault or an exit comes first.
pub fn next_event(kernel: &Kernel, place: u32) -> Instant {
    let (service, plan) = view(kernel, place);
    let start = service.due_at(plan).filter(|&start| start > kernel.now);
    let shutdown = plan.shutdown.filter(|_| !service.is_shut_down).map(|shutdown| shutdown.at);
    start
        .into_iter()
        .chain(shutdown)
        .chain(service.start.forced_at)
        .chain([service.container.next_event(kernel.now)])
        .chain(service.ending_until())
        .chain(service.start.drain.map(|drain| drain.next_look))
        .fold(service.progress.next_event(), Instant::min)
}

/// Ends a start whose grace is over, and what is left of one that has drained.
pub fn end_if_due(kernel: &mut Kernel, place: u32) {
    let now = kernel.now;
    if service(kernel, place).start.forced_at.take_if(|at| *at <= now).is_some()
        && is_restartable(kernel, place)
    {
        let name = file_name(&view(kernel, place).1.path);
        let text = format!("restart {name} by force, since its grace is over");
        kernel.record_event(Event::Fault { text: &text });
        super::strikes::restart(kernel, place, true);
    }
    if let Phase::Ending { until, ends_outage } = view(kernel, place).0.phase
        && until <= now
    {
        sequel::end_start(kernel, place, Reason::Stop { ends_outage }, None);
    }
    family::reconcile(kernel, place);
}

/// Shuts the service down or starts it, if that is due.
pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let ((service, plan), now) = (view(kernel, place), kernel.now);
    if let Some(shutdown) = plan.shutdown.filter(|it| it.at <= now && !service.is_shut_down) {
        shut_down(kernel, place, shutdown.signal);
    } else if service.due_at(plan).is_some_and(|at| at <= now)
        && service.start.drain.is_none()
        && kernel.supervisor.faults.hold_on(place).is_none()
        && !super::upgrade::is_coming(kernel, place)
        && readiness::may_start(kernel, place)
    {
        try_to_start(kernel, place);
    }
    report_if_done(kernel, place);
}

fn shut_down(kernel: &mut Kernel, place: u32, signal: u8) {
    service(kernel, place).is_shut_down = true;
    for pid in family::leaders(kernel, place) {
        service(kernel, place).start.stopping.insert(pid);
        // An engine would kill a process 1 that never learns of the signal, so that needs no grace.
        if let Ok(signal) = Signal::new(signal.into()) {
            kernel.process_of(pid).signals.expose_to(signal);
        }
        family::send(kernel, pid, signal);
    }
    readiness::wake_waiters(kernel, place);
}

fn try_to_start(kernel: &mut Kernel, place: u32) {
    // What is left of the last start must be gone first. Its end brings us here again.
    family::kill_all(kernel, place);
    if kernel.tasks.processes().all(|(_, process)| !process.is_of(place) || process.is_zombie()) {
        let (pid, now) = (process::launch(kernel, place), kernel.now);
        let service = service(kernel, place);
        (service.phase, service.start) =
            (Phase::Running(pid), Start { began: now, ..Start::default() });
        service.restarted_at = core::mem::replace(&mut service.has_started, true).then_some(now);
        super::container::on_start(kernel, place);
        readiness::on_start(kernel, place);
    }
}

/// Whether the service is running, or would be but for a fault. A kill leaves any other alone.
pub fn is_in_service(kernel: &Kernel, place: u32) -> bool {
    let (service, plan) = view(kernel, place);
    let is_due =
        service.has_started || (plan.start <= kernel.now && readiness::may_start(kernel, place));
    service.is_up() || (service.is_pending() && is_due)
}

pub fn is_restartable(kernel: &Kernel, place: u32) -> bool {
    let service = view(kernel, place).0;
    !service.is_shut_down && (is_in_service(kernel, place) || service.phase == Phase::Failed)
}

/// Whether not even a new version would start the service again.
pub fn is_retired(kernel: &Kernel, place: u32) -> bool {
    let (own, plan) = view(kernel, place);
    own.is_shut_down || own.phase == Phase::Finished && plan.lifecycle.runs == Runs::Once
}

/// The service has got a new program, or a new root. So it is to run again if it has finished.
pub fn renew(kernel: &mut Kernel, place: u32) {
    let (own, plan) = view(kernel, place);
    if own.phase == Phase::Finished && plan.lifecycle.runs != Runs::Once {
        service(kernel, place).progress.is_ready = false;
        sequel::end_start(kernel, place, Reason::Stop { ends_outage: true }, None);
    }
}

/// Tells `stop_after` once the service has ended for good, and has drained. Its daemons may run on.
pub fn report_if_done(kernel: &mut Kernel, place: u32) {
    let (own, plan) = view(kernel, place);
    let has_ended = match own.phase {
        Phase::Running(_) => false,
        Phase::Pending { .. } | Phase::Ending { .. } => own.is_shut_down,
        Phase::Detached => own.is_shut_down || !plan.lifecycle.always_restarts(),
        Phase::Finished | Phase::Failed => true,
    };
    let is_done = has_ended && own.start.drain.is_none() && own.start.stopping.is_empty();
    if let Some(barrier) = plan.lifecycle.when_done.filter(|_| is_done && !own.is_done) {
        service(kernel, place).is_done = true;
        barrier::arrive(kernel, barrier);
    }
}

/// The power has failed, and no process is left.
pub fn lose_power(kernel: &mut Kernel, place: u32) {
    let at_each_boot = view(kernel, place).1.lifecycle.runs == Runs::AtEachBoot;
    let service = service(kernel, place);
    let starts_again = service.phase != Phase::Finished || at_each_boot;
    service.progress.lose_power(starts_again);
    service.container.lose_power();
    service.start.stopping.clear();
    (service.start.forced_at, service.start.drain) = (None, None);
    if starts_again && service.has_started {
        let reason = State::HeldDown(Hold::Restart);
        service.phase = Phase::Pending { not_before: Instant::ZERO, reason };
        let hold =
            if kernel.supervisor.faults.churn.has_left() { Hold::Away } else { Hold::PowerCut };
        state::enter(kernel, place, State::HeldDown(hold));
    }
    report_if_done(kernel, place);
}

/// The host has lost its power and its disk, so even a step that had finished must be done again.
pub fn lose_disk(kernel: &mut Kernel, place: u32) {
    if view(kernel, place).0.phase == Phase::Finished {
        service(kernel, place).phase = Phase::default();
        lose_power(kernel, place);
    }
}
