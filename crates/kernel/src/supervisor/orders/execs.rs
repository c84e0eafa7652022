//! The commands of `exec` orders. Each belongs to a service, as one of `docker exec` does to its container:
//! it waits until the service is up, is paused with it, and goes down with it.

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::order::Outcome;
use tidelock_protocol::record::{Action, Status};

use crate::prelude::*;
use crate::signal::{self, Signal};
use crate::supervisor::service::{record, view};
use crate::supervisor::{self, ending, notice};
use crate::task::{Descriptor, Owner};
use crate::{file, process};

/// What an order is told of a command that has not come to an end of its own.
const KILLED: Outcome = Outcome::Ended(Status::Signalled(9));

pub struct Exec {
    source: HostId,
    order: u64,
    place: u32,
    words: String,
    deadline: Instant,
    /// It has none while it waits for its service.
    pid: Option<Pid>,
    /// The command has been killed, or has met a fault of the disk, so any failure is not its own.
    is_excused: bool,
    outcome: Option<Outcome>,
}

fn all(kernel: &mut Kernel) -> &mut Vec<Exec> {
    &mut kernel.supervisor.orders.execs
}

fn of(kernel: &mut Kernel, first: Pid) -> Option<&mut Exec> {
    all(kernel).iter_mut().find(|exec| exec.pid == Some(first))
}

/// The caller wakes the supervisor.
pub fn begin(
    kernel: &mut Kernel,
    (source, order): (HostId, u64),
    place: u32,
    words: &str,
    deadline: Instant,
) {
    let (words, pid, is_excused, outcome) = (words.into(), None, false, None);
    all(kernel).push(Exec { source, order, place, words, deadline, pid, is_excused, outcome });
}

/// Kills the commands with these `words` that `source` has ordered in the service at `place`.
pub fn interrupt(kernel: &mut Kernel, source: HostId, place: u32, words: &str) {
    for number in 0..all(kernel).len() {
        let exec = &all(kernel)[number];
        if (exec.source, exec.place, &*exec.words) == (source, place, words) {
            kill(kernel, number);
        }
    }
}

fn kill(kernel: &mut Kernel, number: usize) {
    let exec = &mut all(kernel)[number];
    exec.is_excused = true;
    let Some(first) = exec.pid else {
        exec.outcome.get_or_insert(KILLED);
        return;
    };
    let family = kernel.tasks.select(|one| one.owner == Owner::Exec(first) && one.is_alive());
    for pid in family {
        signal::kill(kernel, pid, Signal::SIGKILL);
    }
}

/// A process of the command that began as `first` has got an error from a fault of the disk.
pub fn on_disk_error(kernel: &mut Kernel, first: Pid) {
    if let Some(exec) = of(kernel, first) {
        exec.is_excused = true;
    }
}

/// The first process of a command is ending, and that is about to be recorded.
pub fn on_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    let Some(&mut Exec { place, is_excused, deadline, .. }) = of(kernel, pid) else { return };
    let service = view(kernel, place).0;
    let is_excused = is_excused || service.is_down() || service.is_to_end(kernel.now);
    let outcome = if status == Status::Exited(0) {
        Outcome::Ended(status)
    } else if is_excused {
        record(kernel, place, Some(pid), Action::EndedByFault);
        if deadline <= kernel.now { Outcome::TimedOut } else { KILLED }
    } else {
        ending::report_failure(kernel, place, status);
        Outcome::Ended(status)
    };
    if let Some(exec) = of(kernel, pid) {
        exec.outcome = Some(outcome);
    }
    supervisor::wake_at(kernel, kernel.now);
}

/// The service at `place` has entered another state.
pub fn on_new_state(kernel: &mut Kernel, place: u32) {
    if all(kernel).iter().any(|exec| exec.place == place) {
        supervisor::wake_at(kernel, kernel.now);
    }
}

/// The power fails while the first process of a command lives.
pub fn on_power_cut(kernel: &mut Kernel, pid: Pid) {
    if let Some(exec) = of(kernel, pid).filter(|exec| exec.outcome.is_none()) {
        exec.outcome = Some(KILLED);
        let place = exec.place;
        record(kernel, place, Some(pid), Action::EndedByFault);
    }
}

pub fn next_event(kernel: &Kernel) -> Instant {
    let deadlines = kernel.supervisor.orders.execs.iter().map(|exec| exec.deadline);
    deadlines.filter(|&deadline| deadline > kernel.now).min().unwrap_or(Instant::NEVER)
}

pub(super) fn reconcile(kernel: &mut Kernel) {
    for number in 0..all(kernel).len() {
        let Exec { place, deadline, pid, outcome, .. } = kernel.supervisor.orders.execs[number];
        let (service, is_late) = (view(kernel, place).0, deadline <= kernel.now);
        if outcome.is_some() {
        } else if pid.is_some() {
            if is_late || service.is_down() {
                kill(kernel, number);
            }
        } else if is_late {
            all(kernel)[number].outcome = Some(Outcome::TimedOut);
        } else if service.is_down() && !service.is_pending() {
            all(kernel)[number].outcome = Some(Outcome::NeverReady);
        } else if kernel.supervisor.is_powered
            && !(service.is_down() || service.is_paused || service.is_to_end(kernel.now))
            // Its first readiness may depend on this very command.
            && (service.progress.is_ready || !service.progress.was_ever_ready)
        {
            start(kernel, number);
        }
    }
    for exec in Vec::from_iter(all(kernel).extract_if(.., |exec| exec.outcome.is_some())) {
        let outcome = exec.outcome.unwrap_or(KILLED);
        notice::send(kernel, exec.source, Notice::Outcome { order: exec.order, outcome });
    }
}

fn start(kernel: &mut Kernel, number: usize) {
    let Exec { place, ref words, .. } = kernel.supervisor.orders.execs[number];
    let words = super::tasks::arguments_of(words);
    let pid = process::launch_visitor(kernel, place, Owner::Exec(Pid::INIT), words, [None; 3]);
    kernel.process_of(pid).owner = Owner::Exec(pid);
    for (fd, stream) in super::tasks::OUTPUTS {
        let file = file::open_output(kernel, pid, stream);
        kernel.process_of(pid).descriptors.set(fd, Some(Descriptor { file, close_on_exec: false }));
    }
    record(kernel, place, Some(pid), Action::Executes);
    all(kernel)[number].pid = Some(pid);
}
