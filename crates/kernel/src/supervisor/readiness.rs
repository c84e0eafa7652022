//! When a service is ready, and who waits for that.

use tidelock_protocol::record::{Action, Status};
use tidelock_protocol::world::Masking;
use tidelock_protocol::world::lifecycle::{LineWatch, Meaning, Port, Probe, Readiness};

use super::service::{self, Phase, view};
use super::{barrier, state};
use crate::filesystem::log_keepers;
use crate::prelude::*;
use crate::process;
use crate::signal::{self, Signal};

#[derive(Default)]
pub struct Progress {
    /// A power cut takes it back, so that a host's processes start in order at each boot.
    pub is_ready: bool,
    was_ever_ready: bool,
    /// In this start.
    has_read_old_sign: bool,
    /// By anybody else than itself in a start.
    was_sign_read: bool,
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
    pub fn probe_pid(&self) -> Option<Pid> {
        if let Probing::Running { pid, .. } = self.probe { Some(pid) } else { None }
    }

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

/// Whether `pid` is the service's probe, or a descendant of that.
pub fn is_probing(kernel: &Kernel, place: u32, pid: Pid) -> bool {
    let parent = |&pid: &Pid| Some(kernel.tasks.process(pid).filter(|_| pid != Pid::INIT)?.parent);
    let probe = view(kernel, place).0.progress.probe_pid();
    probe.is_some_and(|probe| core::iter::successors(Some(pid), parent).any(|it| it == probe))
}

/// Whether some service has started, and has never yet shown its sign.
pub fn awaits_first_sign(kernel: &Kernel) -> bool {
    kernel.supervisor.services.iter().zip(&kernel.plan.processes).any(|(service, plan)| {
        service.has_started && !service.progress.was_ever_ready && plan.lifecycle.ready.is_shown()
    })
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
        if kernel.plan.chaos.spares_first_starts && view(kernel, place).1.lifecycle.ready.is_shown()
        {
            super::installation::sync_if_complete(kernel);
        }
    }
    wake_waiters(kernel, place);
}

/// The caller has printed the sign of its service.
pub fn on_line(kernel: &mut Kernel, place: u32) {
    if !progress(kernel, place).is_ready && log_keepers::is_keeper(kernel, place) {
        if kernel.plan.masking == Some(Masking::Kept) {
            return;
        }
        service::record(kernel, place, Some(kernel.pid()), Action::MayRepeatSign);
    }
    become_ready(kernel, place);
}

pub fn awaited_line(kernel: &Kernel) -> Option<&LineWatch> {
    let place = kernel.tasks.process(kernel.pid())?.origin;
    let is_ready = kernel.supervisor.services.get(place as usize)?.progress.is_ready;
    let mut watches = kernel.plan.watches.iter().filter(|it| !is_ready && !it.reads_assertions);
    watches.find(|watch| watch.meaning == Meaning::Ready(place))
}

pub fn on_old_sign(kernel: &mut Kernel, place: u32, is_awaited: bool) {
    let (pid, progress) = (kernel.pid(), progress(kernel, place));
    let (is_known, action) = match is_awaited {
        true => (&mut progress.has_read_old_sign, Action::ReadsOldSign),
        false => (&mut progress.was_sign_read, Action::SignIsRead),
    };
    if !core::mem::replace(is_known, true) {
        service::record(kernel, place, Some(pid), action);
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
    progress(kernel, place).has_read_old_sign = false;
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

/// The caller has begun to listen on a TCP port, or has bound a UDP port.
pub fn on_port(kernel: &mut Kernel, port: Port) {
    let place = kernel.process().origin;
    observe(kernel, place, &Readiness::Port(port));
}

/// Starts, times or kills the service's probe. It is tried while the service runs, and after it has
/// finished, since what it has set going may take longer.
pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let Some(&Probe { interval, timeout, .. }) = probe_of(kernel, place) else { return };
    let (now, service) = (kernel.now, view(kernel, place).0);
    let is_over = service.phase == Phase::Finished && !service.is_paused && !service.is_shut_down;
    let is_wanted = (service.is_active() || is_over && kernel.supervisor.is_powered)
        && !service.progress.is_ready;
    progress(kernel, place).probe = match service.progress.probe {
        Probing::Running { pid, deadline } if deadline <= now => {
            if kernel.process_of(pid).is_alive() {
                signal::kill(kernel, pid, Signal::SIGKILL);
            }
            Probing::Running { pid, deadline: Instant::NEVER }
        }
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

pub fn on_probe_exit(kernel: &mut Kernel, place: u32, status: Status) {
    progress(kernel, place).probe = Probing::Idle;
    if status == Status::Exited(0) {
        become_ready(kernel, place);
    }
    super::wake_at(kernel, kernel.now);
}
