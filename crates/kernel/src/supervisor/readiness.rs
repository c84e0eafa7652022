//! When a service is ready, and who waits for that.
//!
//! No call shows whether a program that writes a line says so anew, or only passes an old one on. So once
//! anybody has read a file to which a service's sign was written, the trace says of each later start that
//! it may only have repeated that.

use tidelock_protocol::order::Outcome;
use tidelock_protocol::record::{Action, State, Status};
use tidelock_protocol::world::ProcessPlan;
use tidelock_protocol::world::lifecycle::{Meaning, Port, Probe, Readiness};

use super::service::{self, Phase, view};
use super::{Supervisor, barrier, container, servers, state};
use crate::prelude::*;
use crate::process;
use crate::signal::{self, Signal};
use crate::task::{Owner, Process};

/// For each file that has got a service's sign, by its inode number and that service's place: how often
/// the service had then started.
pub type SignedFiles = BTreeMap<(u64, u32), u32>;

#[derive(Default)]
pub struct Progress {
    /// A power cut takes it back, so that a host's processes start in order at each boot.
    pub is_ready: bool,
    pub was_ever_ready: bool,
    starts: u32,
    /// The earliest of them whose sign somebody has read from a file, or 0 for one from before the run.
    first_read_sign: Option<u32>,
    probe: Probing,
}

#[derive(Clone, Copy, Default)]
enum Probing {
    #[default]
    Idle,
    Due(Instant),
    Running {
        pid: Pid,
        deadline: Instant,
    },
}

impl Progress {
    pub fn next_event(&self) -> Instant {
        match self.probe {
            Probing::Idle => Instant::NEVER,
            Probing::Due(at) | Probing::Running { deadline: at, .. } => at,
        }
    }

    /// A service that starts again must get ready again.
    pub fn lose_power(&mut self, starts_again: bool) {
        (self.is_ready, self.probe) = (self.is_ready && !starts_again, Probing::Idle);
    }
}

fn progress(kernel: &mut Kernel, place: u32) -> &mut Progress {
    &mut kernel.supervisor.services[place as usize].progress
}

fn probe_of(kernel: &Kernel, place: u32) -> Option<&Probe> {
    if let Readiness::Probe(probe) = &view(kernel, place).1.lifecycle.ready {
        Some(probe)
    } else {
        None
    }
}

/// Kills the probe's try, if one is under way. What that has put in a session of its own, as Erlang does
/// with `epmd`, may serve the service too, and goes with that.
pub fn end_try(kernel: &mut Kernel, place: u32) {
    let Probing::Running { pid: first, deadline } = &mut progress(kernel, place).probe else {
        return;
    };
    *deadline = Instant::NEVER;
    let first = *first;
    kill_try(kernel, first);
}

/// Kills the try that began with the process `first`.
pub fn kill_try(kernel: &mut Kernel, first: Pid) {
    let of_try = (Owner::Probe(first), Pid::INIT);
    for pid in kernel
        .tasks
        .select(|process| (process.owner, process.session) == of_try && process.is_alive())
    {
        signal::kill(kernel, pid, Signal::SIGKILL);
    }
}

/// Whether some service has started and has never yet been ready, and a first sign depends on that.
pub fn awaits_first_sign(kernel: &Kernel) -> bool {
    (0..).zip(&kernel.supervisor.services).any(|(place, service)| {
        service.has_started && !service.progress.was_ever_ready && leads_to_sign(kernel, place)
    })
}

/// Whether the service shows a sign, or is a step such as `initdb`, for which one that does waits.
fn leads_to_sign(kernel: &Kernel, place: u32) -> bool {
    let waits = |(other, plan): (u32, &ProcessPlan)| {
        plan.lifecycle.after_own.contains(&place) && leads_to_sign(kernel, other)
    };
    view(kernel, place).1.lifecycle.ready.is_shown()
        || kernel.plan.chaos.spares_first_steps && (0..).zip(&kernel.plan.processes).any(waits)
}

/// Whether all that the service starts after is ready, or has been and is now shut down.
pub fn may_start(kernel: &Kernel, place: u32) -> bool {
    let is_passed = |&other: &u32| {
        let other = view(kernel, other).0;
        other.progress.is_ready || other.is_shut_down && other.progress.was_ever_ready
    };
    let lifecycle = &view(kernel, place).1.lifecycle;
    lifecycle.after_barrier.is_none_or(|it| kernel.supervisor.is_open(it))
        && lifecycle.after_own.iter().all(is_passed)
        && container::may_start(kernel, place)
}

/// Returns what an order that waits for the service is told now, unless it is to wait on. A service that
/// a fault has told to end is not ready meanwhile. If it `is_upgraded`, its earlier starts don't count.
pub fn outcome_of_wait(kernel: &mut Kernel, place: u32, is_upgraded: bool) -> Option<Outcome> {
    let service = view(kernel, place).0;
    if let Some(deadline) = service.told_to_end_by().filter(|&deadline| kernel.now < deadline) {
        super::wake_at(kernel, deadline);
        return None;
    }
    match service.recorded? {
        State::Ready | State::Finished => Some(Outcome::Done),
        State::ShutDown if service.progress.was_ever_ready && !is_upgraded => Some(Outcome::Done),
        State::ShutDown | State::Failed => Some(Outcome::NeverReady),
        _ => None,
    }
    .filter(|_| !super::upgrade::is_coming(kernel, place))
}

/// Whether the service is a step that has never yet got to its end, such as a workload. No upgrade waits for that.
pub fn is_unfinished_step(kernel: &Kernel, place: u32) -> bool {
    let (service, plan) = view(kernel, place);
    plan.lifecycle.ready == Readiness::Finished && !service.progress.was_ever_ready
}

pub fn become_ready(kernel: &mut Kernel, place: u32) {
    if core::mem::replace(&mut progress(kernel, place).is_ready, true) {
        return;
    }
    let (service, plan) = view(kernel, place);
    let (pid, barriers) = (service.pid(), plan.lifecycle.when_ready.clone());
    // The trace shows starts and ends anyway.
    if plan.lifecycle.ready.is_shown() {
        service::record(kernel, place, pid, Action::ShowsSign);
    }
    state::settle(kernel, place);
    if !core::mem::replace(&mut progress(kernel, place).was_ever_ready, true) {
        barriers.into_iter().for_each(|barrier| barrier::arrive(kernel, barrier));
        let took_time = view(kernel, place).1.lifecycle.ready != Readiness::Started;
        if kernel.plan.chaos.spares_first_starts && took_time && leads_to_sign(kernel, place) {
            super::installation::sync_if_complete(kernel);
        }
    }
    wake_waiters(kernel, place);
}

/// The caller has printed the sign of its service.
pub fn on_line(kernel: &mut Kernel, place: u32) {
    servers::on_ready_line(kernel, place);
    if !progress(kernel, place).is_ready && may_repeat_sign(kernel, place) {
        service::record(kernel, place, Some(kernel.pid()), Action::MayRepeatSign);
    }
    become_ready(kernel, place);
}

pub fn may_repeat_sign(kernel: &Kernel, place: u32) -> bool {
    let Progress { starts, first_read_sign, .. } = view(kernel, place).0.progress;
    first_read_sign.is_some_and(|start| start < starts)
}

pub fn on_sign_in_file(kernel: &mut Kernel, file: u64, place: u32) {
    servers::on_ready_line(kernel, place);
    let starts = progress(kernel, place).starts;
    kernel.supervisor.signed_files.entry((file, place)).or_insert(starts);
}

#[inline]
pub fn on_file_read(kernel: &mut Kernel, file: u64) {
    let Supervisor { signed_files, services, .. } = &mut *kernel.supervisor;
    for (&(_, place), &start) in signed_files.range((file, 0)..=(file, u32::MAX)) {
        let first = &mut services[place as usize].progress.first_read_sign;
        *first = Some(first.map_or(start, |first| first.min(start)));
    }
}

pub fn on_old_log_read(kernel: &mut Kernel, bytes: &[u8]) {
    for watch in kernel.plan.watches.iter().filter(|watch| !watch.reads_assertions) {
        if let Meaning::Ready(place) = watch.meaning
            && bytes.split(|&byte| byte == b'\n').any(|line| watch.matches(line))
        {
            kernel.supervisor.services[place as usize].progress.first_read_sign = Some(0);
        }
    }
}

pub fn wake_waiters(kernel: &mut Kernel, place: u32) {
    if kernel.plan.processes.iter().any(|other| other.lifecycle.after_own.contains(&place)) {
        super::wake_at(kernel, kernel.now);
    }
}

/// The service has just started. Each start must show the sign anew, so that one which hangs in
/// its recovery is noticed.
pub fn on_start(kernel: &mut Kernel, place: u32) {
    progress(kernel, place).is_ready = false;
    progress(kernel, place).starts += 1;
    if view(kernel, place).0.restarted_at.is_none() {
        let barriers = view(kernel, place).1.lifecycle.when_started.clone();
        barriers.into_iter().for_each(|barrier| barrier::arrive(kernel, barrier));
    }
    observe(kernel, place, &Readiness::Started);
}

/// Something has happened to the service, which makes it ready if that is its `sign`.
pub fn observe(kernel: &mut Kernel, place: u32, sign: &Readiness) {
    if view(kernel, place).1.lifecycle.ready == *sign {
        become_ready(kernel, place);
    }
}

/// The caller has bound a UDP port, or has begun to listen: on a TCP port, or on a socket that has none.
pub fn on_port(kernel: &mut Kernel, port: Option<Port>) {
    let place = kernel.process().origin;
    if kernel.process().owner == Owner::Service && servers::on_listen(kernel, place, port) {
        become_ready(kernel, place);
    }
}

/// The caller sends on a socket, and so may have served somebody.
pub fn on_send(kernel: &mut Kernel) {
    let &mut Process { origin, owner, .. } = kernel.process();
    if owner == Owner::Service {
        service::service(kernel, origin).start.has_sent = true;
    }
}

/// Starts, times or kills the service's probe. It is tried while the service runs, and after it has
/// finished, since what it has set going may take longer.
pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let Some(&Probe { interval, timeout, .. }) = probe_of(kernel, place) else { return };
    if matches!(view(kernel, place).0.progress.probe, Probing::Running { deadline, .. } if deadline <= kernel.now)
    {
        end_try(kernel, place);
    }
    let (now, service) = (kernel.now, view(kernel, place).0);
    let is_over = service.phase == Phase::Finished && !service.is_paused && !service.is_shut_down;
    let is_wanted = (service.is_active() || is_over && kernel.supervisor.is_powered)
        && !service.progress.is_ready;
    progress(kernel, place).probe = match service.progress.probe {
        running @ Probing::Running { .. } => running,
        _ if !is_wanted => Probing::Idle,
        Probing::Idle => Probing::Due(now + interval),
        Probing::Due(at) if at <= now => {
            let arguments = probe_of(kernel, place).map(|it| it.arguments.clone());
            let pid = process::launch_beside(kernel, place, arguments.unwrap_or_default());
            Probing::Running { pid, deadline: now + timeout }
        }
        due @ Probing::Due(_) => due,
    };
}

pub fn on_probe_exit(kernel: &mut Kernel, place: u32, ended: Pid, status: Status) {
    container::on_probe_exit(kernel, place, ended, status);
    if matches!(progress(kernel, place).probe, Probing::Running { pid, .. } if pid == ended) {
        progress(kernel, place).probe = Probing::Idle;
        if status == Status::Exited(0) {
            servers::on_probe_passed(kernel, place);
            become_ready(kernel, place);
        }
    }
    super::wake_at(kernel, kernel.now);
}
