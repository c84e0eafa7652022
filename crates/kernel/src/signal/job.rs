//! Job control: stopping and continuing, and process groups that have lost their shell.

use linux_raw_sys::general::SA_NOCLDSTOP;

use super::{Info, Signal};
use crate::prelude::*;
use crate::schedule::ThreadContext;
use crate::task::{Change, Process, Tasks};

/// Begins a stop. As on Linux, each blocked thread first leaves its call, and the parent hears of
/// the stop only when all have.
pub fn stop(kernel: &mut Kernel, pid: Pid, signal: Signal) {
    let group = kernel.process_of(pid).group;
    // Nobody would continue an orphaned group, so the terminal's stops don't apply to it.
    if signal == Signal::SIGSTOP || !is_orphaned(&kernel.tasks, group) {
        let process = kernel.process_of(pid);
        (process.is_stopped, process.stopping) = (true, Some(signal));
        update_threads(kernel, pid);
    }
}

/// What `SIGCONT` does as it is sent, whether or not it is blocked or ignored.
pub fn resume(kernel: &mut Kernel, pid: Pid) {
    let process = kernel.process_of(pid);
    if process.is_stopped {
        (process.is_stopped, process.stopping) = (false, None);
        update_threads(kernel, pid);
        report(kernel, pid, Change::Continued);
        kernel.on_continued(pid);
    }
}

fn report(kernel: &mut Kernel, pid: Pid, change: Change) {
    let process = kernel.process_of(pid);
    process.unreported = Some(change);
    let parent_pid = process.parent;
    let Some(parent) = kernel.tasks.process(parent_pid) else { return };
    let wants_signal = !parent.signals.action(Signal::SIGCHLD).has(SA_NOCLDSTOP);
    kernel.notify(parent.channel, Events::PRI);
    if wants_signal {
        let info = Info::from_child(kernel, pid, change, Signal::SIGCHLD);
        super::send_to_process(kernel, parent_pid, info);
    }
}

/// Makes a living process's threads follow [`Process::is_suspended`]. A pause is not a signal, so
/// unlike a stop it interrupts no call.
pub fn update_threads(kernel: &mut Kernel, pid: Pid) {
    let process = kernel.process_of(pid);
    if !process.is_alive() {
        return;
    }
    let (is_stopped, is_paused, mut have_all_stopped) =
        (process.is_stopped, process.is_paused, true);
    for tid in process.threads.clone() {
        let is_inspected = kernel.thread_of(tid).inspection.is_some();
        let is_in_call = kernel.scheduler.get(tid).is_some_and(ThreadContext::is_interruptible);
        have_all_stopped &= !is_in_call || is_inspected;
        kernel.set_suspended(tid, is_paused || is_inspected || (is_stopped && !is_in_call));
        if !is_paused && (!is_stopped || is_in_call) {
            super::alert(kernel, tid);
        }
    }
    if let Some(signal) = kernel.process_of(pid).stopping.take_if(|_| have_all_stopped) {
        report(kernel, pid, Change::Stopped(signal));
    }
}

/// Whether `process` keeps its group from being orphaned: its parent is in another group of the
/// same session.
pub fn anchors_group(tasks: &Tasks, process: &Process) -> bool {
    let parent = tasks.process(process.parent);
    !process.is_zombie()
        && parent.is_some_and(|it| it.group != process.group && it.session == process.session)
}

pub fn is_orphaned(tasks: &Tasks, group: Pid) -> bool {
    let mut members = tasks.processes().filter(|(_, process)| process.group == group);
    !members.any(|(_, process)| anchors_group(tasks, process))
}

/// If `group` has just become orphaned and has stopped members, sends it `SIGHUP` and `SIGCONT`, as
/// POSIX requires.
pub fn hang_up_if_orphaned(kernel: &mut Kernel, group: Pid) {
    let stopped = kernel.tasks.select(|process| process.group == group && process.is_stopped);
    if !stopped.is_empty() && is_orphaned(&kernel.tasks, group) {
        super::send_to_group(kernel, group, Info::kernel(Signal::SIGHUP));
        super::send_to_group(kernel, group, Info::kernel(Signal::SIGCONT));
    }
}
