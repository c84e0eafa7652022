//! Job control: stopping and continuing, and process groups that have lost their shell.

use linux_raw_sys::general::SA_NOCLDSTOP;

use super::{Change, Process};
use crate::prelude::*;
use crate::signal::{self, Info, Signal};

pub fn stop(kernel: &mut Kernel, pid: Pid, signal: Signal) {
    let group = kernel.process_of(pid).group;
    // Nobody would continue an orphaned group, so the terminal's stops don't apply to it.
    if signal == Signal::SIGSTOP || !is_orphaned(kernel, group) {
        change(kernel, pid, Change::Stopped(signal));
    }
}

/// What `SIGCONT` does as it is sent, whether or not it is blocked or ignored.
pub fn resume(kernel: &mut Kernel, pid: Pid) {
    if kernel.process_of(pid).is_stopped {
        change(kernel, pid, Change::Continued);
    }
}

fn change(kernel: &mut Kernel, pid: Pid, change: Change) {
    let process = kernel.process_of(pid);
    process.is_stopped = change != Change::Continued;
    process.unreported = Some(change);
    let parent_pid = process.parent;
    update_threads(kernel, pid);
    let Some(parent) = kernel.tasks.process(parent_pid) else { return };
    let wants_signal = !parent.signals.action(Signal::SIGCHLD).has(SA_NOCLDSTOP);
    kernel.notify(parent.channel, Events::PRI);
    if wants_signal {
        let info = change.info(kernel, pid, Signal::SIGCHLD);
        signal::send_to_process(kernel, parent_pid, info);
    }
}

/// Makes a living process's threads follow [`Process::is_suspended`].
pub(super) fn update_threads(kernel: &mut Kernel, pid: Pid) {
    let process = kernel.process_of(pid);
    let is_suspended = process.is_suspended();
    for tid in process.threads.clone() {
        let is_inspected = kernel.thread_of(tid).inspection.is_some();
        kernel.set_suspended(tid, is_suspended || is_inspected);
        if !is_suspended {
            signal::alert(kernel, tid);
        }
    }
}

/// Whether `process` has a parent that could control its group: outside it, in the same session.
pub(super) fn anchors_group(kernel: &Kernel, process: &Process) -> bool {
    let parent = kernel.tasks.process(process.parent);
    !process.is_zombie()
        && parent.is_some_and(|it| it.group != process.group && it.session == process.session)
}

pub fn is_orphaned(kernel: &Kernel, group: Pid) -> bool {
    let mut members = kernel.tasks.processes().filter(|(_, process)| process.group == group);
    !members.any(|(_, process)| anchors_group(kernel, process))
}

/// `group` has lost an anchor. If that was the last, its stopped members would never go on.
pub(super) fn hang_up_if_orphaned(kernel: &mut Kernel, group: Pid) {
    let stopped = kernel.tasks.select(|process| process.group == group && process.is_stopped);
    if !stopped.is_empty() && is_orphaned(kernel, group) {
        signal::send_to_group(kernel, group, Info::kernel(Signal::SIGHUP));
        signal::send_to_group(kernel, group, Info::kernel(Signal::SIGCONT));
    }
}
