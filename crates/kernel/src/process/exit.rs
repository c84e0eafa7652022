//! How threads and processes end.
//!
//! Ending touches the process's memory (robust mutexes, `pthread_join`), so it is always done as
//! one of the process's own threads. [`signal::kill`] arranges that from outside.

use tidelock_protocol::record::{Event, Status};

use super::{backtrace, context, inspect, usage};
use crate::ipc::semaphores;
use crate::prelude::*;
use crate::signal::{self, DefaultAction, FatalSignals, Info, Signal, job, timer};
use crate::task::{Change, Life, Process, Tasks, futex};

impl FatalSignals for Kernel {
    fn die_of(&mut self, signal: Signal) {
        end_process(self, Change::Killed(signal));
    }
}

/// Ends the caller, and with the last thread, its process.
pub fn end_thread(kernel: &mut Kernel, ending: Change) {
    if kernel.process().threads.len() == 1 {
        return end_process(kernel, ending);
    }
    remove_thread(kernel, kernel.tid());
    signal::hand_over(kernel, kernel.pid());
}

/// Ends the caller's process. `ending` is an exit or a kill.
pub fn end_process(kernel: &mut Kernel, ending: Change) {
    let pid = kernel.pid();
    kernel.process().threads.clone().into_iter().for_each(|tid| kernel.record_if_waiting(tid));
    record_ending(kernel, ending);
    kernel.process().life = Life::Dying(ending);
    timer::delete(kernel, pid, ..);
    close_descriptors(kernel, pid, |_| true);
    for tid in kernel.process().threads.clone() {
        remove_thread(kernel, tid);
    }

    crate::file::terminal::end_session(kernel, pid);
    semaphores::undo(kernel, pid);
    inspect::detach_all(kernel, pid);

    let anchored = anchored_groups(&kernel.tasks, pid);
    let process = kernel.process();
    (process.life, process.is_stopped, process.unreported) = (Life::Zombie(ending), false, None);
    pass_on_children(kernel, pid);
    anchored.into_iter().for_each(|group| job::hang_up_if_orphaned(kernel, group));
    tell_parent(kernel, pid);
}

fn record_ending(kernel: &mut Kernel, ending: Change) {
    let (status, backtrace) = match ending {
        Change::Killed(signal) => {
            let is_crash = signal.default_action() == DefaultAction::Crash;
            (Status::Signalled(signal.number()), is_crash.then(|| backtrace::capture(kernel)))
        }
        _ => (Status::Exited((ending.status_word() >> 8) as u8), None),
    };
    super::site::on_end(kernel, matches!(status, Status::Exited(1..)));
    kernel.on_exit(status);
    let backtrace = backtrace.as_deref().unwrap_or_default();
    kernel.record_event(Event::ProcessEnded { process: kernel.pid().0, status, backtrace });
}

/// Closes those of a process's descriptors that are chosen by their close-on-exec flag.
pub(super) fn close_descriptors(kernel: &mut Kernel, pid: Pid, is_doomed: impl Fn(bool) -> bool) {
    kernel.unshare_descriptors(pid);
    let doomed =
        kernel.process_of(pid).descriptors.iter().filter(|(_, it)| is_doomed(it.close_on_exec));
    for fd in doomed.map(|(fd, _)| fd).collect::<Vec<_>>() {
        let _it_was_open = kernel.close_in(pid, fd);
    }
}

/// `tid` is one of the caller's process.
pub(super) fn remove_thread(kernel: &mut Kernel, tid: Tid) {
    leave_address_space(kernel, tid);
    let (pid, used) = (kernel.pid(), usage::of_thread(kernel, tid));
    kernel.tasks.usage().ended_threads += used;
    let process = kernel.process();
    process.ended += used;
    process.threads.retain(|&other| other != tid);
    let heir = process.threads.first().copied().unwrap_or(tid);
    let thread = kernel.tasks.remove_thread(tid);
    if tid.0 == pid.0 {
        kernel.process().ended_main_thread = Some(thread);
    }
    kernel.signals.forget(tid);
    context::remove(kernel, tid);

    for child in kernel.tasks.select(|child| child.parent == pid && child.parent_thread == tid) {
        let process = kernel.process_of(child);
        process.parent_thread = heir;
        if let Some(signal) = process.parent_death_signal {
            let uid = kernel.process().credentials.uid.real;
            signal::send_to_process(kernel, child, Info::from_process(signal, 0, pid, uid, 0));
        }
    }
}

/// Tells whoever shares this memory that `tid` is done with it, by ending or by exec.
pub(super) fn leave_address_space(kernel: &mut Kernel, tid: Tid) {
    futex::abandon(kernel, tid);
    if !kernel.spaces.is_shared() {
        usage::end_program(kernel);
    }
    let thread = kernel.thread_of(tid);
    let word = core::mem::replace(&mut thread.clear_on_exit, UserPtr::NULL);
    thread.rseq = None;
    if let Some(parent) = thread.vfork_parent.take() {
        kernel.wake(parent);
    }
    if !word.is_null() && kernel.spaces.is_shared() && kernel.user.write(word, &0).is_ok() {
        futex::wake_one_shared(kernel, word);
    }
}

/// The groups that may be orphaned when `pid` ends.
fn anchored_groups(tasks: &Tasks, pid: Pid) -> BTreeSet<Pid> {
    let family = tasks.processes().filter(|&(id, it)| id == pid || it.parent == pid);
    family.filter(|(_, it)| job::anchors_group(tasks, it)).map(|(_, it)| it.group).collect()
}

/// Who becomes the [guardian](Process::guardian) of the children of `pid` when that ends.
pub fn heir_of(tasks: &Tasks, pid: Pid) -> Pid {
    let mut heir = tasks.process(pid).map_or(Pid::INIT, |process| process.parent);
    while let Some(ancestor) = tasks.process(heir)
        && !(ancestor.is_subreaper && ancestor.is_alive())
    {
        heir = ancestor.parent;
    }
    heir
}

fn pass_on_children(kernel: &mut Kernel, pid: Pid) {
    let subreaper = heir_of(&kernel.tasks, pid);
    let is_alive = |&init: &Pid| kernel.tasks.process(init).is_some_and(Process::is_alive);
    let adopter = kernel.view().init().filter(is_alive).filter(|_| subreaper == Pid::INIT);
    let heir = adopter.unwrap_or(subreaper);
    for child in kernel.tasks.select(|child| child.parent == pid) {
        let Some(process) = kernel.tasks.process_mut(child) else { continue };
        (process.parent, process.parent_thread) = (heir, Tid(heir.0));
        process.is_adopted = adopter.is_some();
        process.exit_signal = Some(Signal::SIGCHLD);
        tell_parent(kernel, child);
    }
}

/// Does nothing unless `pid` is a zombie.
fn tell_parent(kernel: &mut Kernel, pid: Pid) {
    let process = kernel.process_of(pid);
    let Life::Zombie(ending) = process.life else { return };
    let (parent_pid, channel, exit_signal) = (process.parent, process.channel, process.exit_signal);
    kernel.notify(channel, Events::READABLE);
    let Some(parent) = kernel.tasks.process(parent_pid) else { return reap(kernel, pid) };
    let is_ordinary = exit_signal == Some(Signal::SIGCHLD);
    let is_unwanted = is_ordinary && parent.signals.wants_no_zombies();
    let is_silent = is_ordinary && parent.signals.ignores(Signal::SIGCHLD);
    kernel.notify(parent.channel, Events::PRI);
    if let Some(signal) = exit_signal.filter(|_| !is_silent) {
        let info = Info::from_child(kernel, pid, ending, signal);
        signal::send_to_process(kernel, parent_pid, info);
    }
    if is_unwanted {
        reap(kernel, pid);
    }
}

/// Forgets a zombie.
pub fn reap(kernel: &mut Kernel, pid: Pid) {
    kernel.tasks.remove_process(pid);
    kernel.filesystem.forget_context(pid);
}
