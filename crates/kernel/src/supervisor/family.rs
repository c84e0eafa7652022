//! The processes of a service: the one that was started, and its descendants.
//!
//! A signal goes to the *leaders*. A pause, a restart or a `SIGKILL` takes the whole family, as a service
//! manager would. When a leader has ended, the rest [drain](Drain) before anything else is done with them.

use super::service::{Phase, service, view};
use super::strikes::REQUESTS_TO_END;
use crate::file::Pipe;
use crate::prelude::*;
use crate::signal::{self, DefaultAction, Info, Signal, Target};
use crate::task::Owner;

/// The least time between two looks at a family that drains.
const MIN_PAUSE: Span = Span::from_micros(10);

/// What is left of a family runs until all of it is blocked, so that a `tee` can pass on the last lines.
/// It gets a second at most, in which stalls and pauses don't count.
#[derive(Clone, Copy)]
pub struct Drain {
    since: Instant,
    pub next_look: Instant,
}

/// Those that have not ended yet. A readiness probe is not among them.
pub fn survivors(kernel: &Kernel, place: u32) -> Vec<Pid> {
    kernel.tasks.select(|process| {
        (process.origin, process.owner) == (place, Owner::Service) && !process.is_zombie()
    })
}

/// The survivors that have no parent once `pid` is gone.
pub fn left_by(kernel: &Kernel, place: u32, pid: Pid) -> Vec<Pid> {
    let mut others = survivors(kernel, place);
    others.retain(|&other| {
        let parent = kernel.tasks.process(other).map(|process| process.guardian());
        other != pid && [Some(pid), Some(Pid::INIT)].contains(&parent)
    });
    others
}

/// Whether `pid` is a later stage of a pipeline, which ends when its input does.
pub fn is_downstream(kernel: &Kernel, pid: Pid) -> bool {
    pipe_at(kernel, pid, Fd(0)).is_some_and(|pipe| pipe.has_writers())
}

pub fn pipe_at(kernel: &Kernel, pid: Pid, fd: Fd) -> Option<Rc<Pipe>> {
    let descriptor = kernel.tasks.process(pid)?.descriptors.get(fd).ok()?;
    kernel.files[descriptor.file].object_as::<Pipe>()
}

/// The process that was started or, once that has ended, the daemons that it has left. Of a pipeline, that is
/// only the first stage.
pub fn leaders(kernel: &Kernel, place: u32) -> Vec<Pid> {
    match view(kernel, place).0.phase {
        Phase::Running(pid) => vec![pid],
        Phase::Detached | Phase::Ending { .. } => {
            let orphans = left_by(kernel, place, Pid::INIT).into_iter();
            let (later, first): (Vec<_>, _) = orphans.partition(|&pid| is_downstream(kernel, pid));
            if first.is_empty() { later } else { first }
        }
        Phase::Pending { .. } | Phase::Finished | Phase::Failed => Vec::new(),
    }
}

/// Whether another process has sent `pid` a request to end, which it doesn't ignore.
pub fn is_asked_to_end(kernel: &mut Kernel, pid: Pid) -> bool {
    let signals = &kernel.process_of(pid).signals;
    REQUESTS_TO_END
        .into_iter()
        .any(|request| signals.from_others.contains(request) && !signals.ignores(request))
}

/// Sends a signal from process 1. Returns false if `pid` has thrown it away.
pub fn send(kernel: &mut Kernel, pid: Pid, number: u8) -> bool {
    let Ok(signal) = Signal::new(number.into()) else { return false };
    let info = Info::from_process(signal, 0, Pid::INIT, 0, 0);
    signal::send(kernel, Target::Process(pid), info) == Ok(true)
        || kernel.process_of(pid).signals.fate(signal) != Some(DefaultAction::Ignore)
}

/// Kills the family, and its probes.
pub fn kill_all(kernel: &mut Kernel, place: u32) {
    for pid in kernel.tasks.select(|process| process.is_of(place) && process.is_alive()) {
        signal::kill(kernel, pid, Signal::SIGKILL);
    }
}

/// Has the family drain, unless it has nobody but the process that is `ending`.
pub fn begin_drain(kernel: &mut Kernel, place: u32, ending: Option<Pid>) {
    if survivors(kernel, place).into_iter().any(|pid| Some(pid) != ending) {
        let since = kernel.now;
        service(kernel, place).start.drain = Some(Drain { since, next_look: since });
    }
}

/// Ends the drain if it is over, and then kills what a service that is down has left.
pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let (now, own) = (kernel.now, view(kernel, place).0);
    let Some(Drain { since, .. }) = own.start.drain else { return };
    let family = survivors(kernel, place);
    let can_run = kernel.scheduler.threads().any(|(_, thread)| {
        family.contains(&thread.pid()) && (thread.is_stalled() || !thread.is_blocked())
    });
    let goes_on = can_run && (own.is_paused || own.start.holds.last_second_began(now) <= since);
    let next_look = now + MIN_PAUSE.max(Span::from_nanos((now - since).as_nanos() / 8));
    service(kernel, place).start.drain = goes_on.then_some(Drain { since, next_look });
    if !goes_on && view(kernel, place).0.is_down() {
        kill_all(kernel, place);
    } else if !goes_on {
        super::stops::tell_deferred(kernel, place);
    }
}
