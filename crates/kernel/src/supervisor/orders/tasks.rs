//! Does this host's part of orders: begins a fault, waits for a service or runs a command.

use tidelock_protocol::HostId;
use tidelock_protocol::notice::Notice;
use tidelock_protocol::order::{Outcome, Task};
use tidelock_protocol::record::{Status, Stream};
use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Strike};

use super::execs;
use crate::prelude::*;
use crate::signal::{self, Signal};
use crate::supervisor::{self, faults, notice, readiness, service};
use crate::task::Owner;
use crate::{file, process};

/// A command that writes more is killed, since the host that ordered it keeps it all in memory.
pub const MAX_OUTPUT_BYTES: usize = 8 << 20;
/// Output travels in notices of up to this size, which is that of a packet.
const PIECE_BYTES: usize = 1400;
pub(super) const OUTPUTS: [(Fd, Stream); 2] = [(Fd(1), Stream::Stdout), (Fd(2), Stream::Stderr)];

pub struct OpenTask {
    source: HostId,
    order: u64,
    deadline: Instant,
    progress: Progress,
}

#[derive(Clone, Copy)]
enum Progress {
    /// The fault begins in this instant.
    Strikes(HostFault),
    AwaitsService {
        place: u32,
        is_upgraded: bool,
    },
    AwaitsCommand {
        pid: Pid,
        output_bytes: usize,
    },
    Over(Outcome),
}

/// The caller wakes the supervisor.
pub fn begin(kernel: &mut Kernel, source: HostId, order: u64, task: Task, words: &str) {
    let (progress, timeout) = match task {
        Task::Strike { fault, lasts } => {
            supervisor::amendments::add_fault_files(kernel, fault.files(), words);
            faults::enqueue(
                kernel,
                kernel.now,
                Strike { cue: Cue::Notice { source }, fault, lasts },
            );
            (Progress::Strikes(fault), None)
        }
        Task::AwaitReady { process, .. }
        | Task::AwaitUpgraded { process, .. }
        | Task::Run { process, .. }
        | Task::Exec { process, .. }
            if !kernel.supervisor.places().contains(&process) =>
        {
            kernel.platform.give_up("a notice from another host is damaged")
        }
        Task::AwaitUpgraded { process, .. } if readiness::is_unfinished_step(kernel, process) => {
            (Progress::Over(Outcome::Done), None)
        }
        Task::AwaitUpgraded { process, .. } if service::is_retired(kernel, process) => {
            (Progress::Over(Outcome::Missed), None)
        }
        Task::AwaitReady { process, timeout } | Task::AwaitUpgraded { process, timeout } => {
            let is_upgraded = matches!(task, Task::AwaitUpgraded { .. });
            (Progress::AwaitsService { place: process, is_upgraded }, timeout)
        }
        Task::Exec { process, timeout } => {
            return execs::begin(
                kernel,
                (source, order),
                process,
                words,
                deadline_after(kernel, timeout),
            );
        }
        Task::Interrupt { process } => {
            execs::interrupt(kernel, source, process, words);
            (Progress::Over(Outcome::Done), None)
        }
        Task::Run { .. } if !kernel.supervisor.is_powered => {
            (Progress::Over(Outcome::HostDown), None)
        }
        Task::Run { process, timeout } => {
            let pid = start_command(kernel, process, words);
            (Progress::AwaitsCommand { pid, output_bytes: 0 }, timeout)
        }
    };
    let deadline = deadline_after(kernel, timeout);
    kernel.supervisor.orders.tasks.push(OpenTask { source, order, deadline, progress });
}

fn deadline_after(kernel: &Kernel, timeout: Option<Span>) -> Instant {
    timeout.map_or(Instant::NEVER, |timeout| kernel.now + timeout)
}

/// `words` have a NUL after each.
pub(super) fn arguments_of(words: &str) -> Vec<String> {
    words.strip_suffix('\0').unwrap_or(words).split('\0').map(String::from).collect()
}

/// `strike`, which may have been ordered, has found no target.
pub fn on_miss(kernel: &mut Kernel, strike: Strike) {
    let task = kernel.supervisor.orders.tasks.iter_mut().rfind(|task| {
        strike.cue == Cue::Notice { source: task.source }
            && matches!(task.progress, Progress::Strikes(fault) if fault == strike.fault)
    });
    if let Some(task) = task {
        task.progress = Progress::Over(Outcome::Missed);
    }
}

fn start_command(kernel: &mut Kernel, place: u32, words: &str) -> Pid {
    let pid = process::launch_visitor(kernel, place, Owner::Order, arguments_of(words), [None; 3]);
    for (fd, stream) in OUTPUTS {
        let file = file::open_relayed_output(kernel, pid, stream);
        let descriptor = crate::task::Descriptor { file, close_on_exec: false };
        kernel.process_of(pid).descriptors.set(fd, Some(descriptor));
    }
    pid
}

fn task_of(kernel: &mut Kernel, command: Pid) -> Option<&mut OpenTask> {
    let mut tasks = kernel.supervisor.orders.tasks.iter_mut();
    tasks
        .find(|task| matches!(task.progress, Progress::AwaitsCommand { pid, .. } if pid == command))
}

/// `command` or a descendant has written `bytes`. Once the command has ended, they go nowhere.
pub fn relay(kernel: &mut Kernel, command: Pid, stream: Stream, bytes: &[u8]) {
    let Some(task) = task_of(kernel, command) else { return };
    let (source, order) = (task.source, task.order);
    if let Progress::AwaitsCommand { output_bytes, .. } = &mut task.progress {
        *output_bytes += bytes.len();
        if *output_bytes > MAX_OUTPUT_BYTES {
            return supervisor::wake_at(kernel, kernel.now);
        }
    }
    for bytes in bytes.chunks(PIECE_BYTES) {
        notice::send(kernel, source, Notice::Output { order, stream, bytes });
    }
}

pub fn on_visitor_exit(kernel: &mut Kernel, pid: Pid, status: Status) {
    if let Some(task) = task_of(kernel, pid) {
        task.progress = Progress::Over(match task.progress {
            Progress::AwaitsCommand { output_bytes: ..=MAX_OUTPUT_BYTES, .. } => {
                Outcome::Ended(status)
            }
            _ => Outcome::TooMuchOutput,
        });
        supervisor::wake_at(kernel, kernel.now);
    }
}

/// The service at `place` has entered another state.
pub fn on_new_state(kernel: &mut Kernel, place: u32) {
    execs::on_new_state(kernel, place);
    let mut tasks = kernel.supervisor.orders.tasks.iter();
    if tasks
        .any(|task| matches!(task.progress, Progress::AwaitsService { place: awaited, .. } if awaited == place))
    {
        supervisor::wake_at(kernel, kernel.now);
    }
}

pub(super) fn lose_power(kernel: &mut Kernel) {
    for task in &mut kernel.supervisor.orders.tasks {
        if let Progress::AwaitsCommand { .. } = task.progress {
            task.progress = Progress::Over(Outcome::HostDown);
        }
    }
}

pub fn next_event(kernel: &Kernel) -> Instant {
    kernel
        .supervisor
        .orders
        .tasks
        .iter()
        .fold(execs::next_event(kernel), |next, task| next.min(task.deadline))
}

pub(super) fn reconcile(kernel: &mut Kernel) {
    for task in core::mem::take(&mut kernel.supervisor.orders.tasks) {
        let outcome = match task.progress {
            Progress::Strikes(_) => Some(Outcome::Done),
            Progress::AwaitsService { place, is_upgraded } => {
                readiness::outcome_of_wait(kernel, place, is_upgraded)
            }
            Progress::AwaitsCommand { output_bytes, .. } => {
                (output_bytes > MAX_OUTPUT_BYTES).then_some(Outcome::TooMuchOutput)
            }
            Progress::Over(outcome) => Some(outcome),
        };
        let Some(outcome) = outcome.or((task.deadline <= kernel.now).then_some(Outcome::TimedOut))
        else {
            kernel.supervisor.orders.tasks.push(task);
            continue;
        };
        if let Progress::AwaitsCommand { pid, .. } = task.progress {
            for member in kernel.tasks.select(|process| process.group == pid && process.is_alive())
            {
                signal::kill(kernel, member, Signal::SIGKILL);
            }
        }
        notice::send(kernel, task.source, Notice::Outcome { order: task.order, outcome });
    }
}
