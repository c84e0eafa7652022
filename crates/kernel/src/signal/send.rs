//! Making a signal pending, and choosing the thread that takes it. None of this touches user
//! memory or needs a current thread, so timers may do it too.

use linux_raw_sys::general::{RLIMIT_SIGPENDING, SI_USER};

use super::{DefaultAction, FatalSignals, Info, Pending, Signal, SignalSet, job};
use crate::prelude::*;
use crate::task::{Change, Life, Tasks};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Process(Pid),
    Thread(Tid),
}

/// Sends the caller a signal that its own call has earned, such as `SIGPIPE`.
pub fn raise(kernel: &mut Kernel, signal: Signal) {
    if kernel.context().call().is_some_and(|call| call.is_offloaded) {
        return;
    }
    let info = Info::from_caller(kernel, signal, SI_USER as i32);
    let _only_real_time_signals_overflow = send(kernel, Target::Thread(kernel.tid()), info);
}

/// Harmless if the process is gone.
pub fn send_to_process(kernel: &mut Kernel, pid: Pid, info: Info) {
    let _nobody_to_tell_of_overflow = send(kernel, Target::Process(pid), info);
}

pub fn send_to_group(kernel: &mut Kernel, group: Pid, info: Info) {
    for pid in kernel.tasks.select(|process| process.group == group) {
        send_to_process(kernel, pid, info);
    }
}

/// Returns whether the signal was queued. A timer has at most one in a queue.
pub fn send_from_timer(kernel: &mut Kernel, target: Target, info: Info) -> bool {
    let is_waiting = |queue: &mut Pending| info.timer().is_some_and(|id| queue.has_timer(id));
    !queue_of(&mut kernel.tasks, target).is_some_and(is_waiting)
        && generate(kernel, target, info, info.timer()) == Ok(true)
}

pub fn withdraw_timer_signal(tasks: &mut Tasks, target: Target, id: i32) {
    if let Some(queue) = queue_of(tasks, target) {
        queue.discard(|_, timer| timer == Some(id));
    }
}

/// Returns whether the signal was queued, as opposed to being dropped or acted on at once.
pub fn send(kernel: &mut Kernel, target: Target, info: Info) -> Result<bool, Errno> {
    generate(kernel, target, info, None)
}

/// A POSIX `timer` has its own place in the queue, so its signal is neither merged nor refused.
fn generate(
    kernel: &mut Kernel,
    target: Target,
    mut info: Info,
    timer: Option<i32>,
) -> Result<bool, Errno> {
    let signal = info.signal();
    let Some(pid) = living_process(&kernel.tasks, target) else { return Ok(false) };
    if signal == Signal::SIGCONT {
        discard(kernel, pid, SignalSet::STOPS);
        job::resume(kernel, pid);
    } else if SignalSet::STOPS.contains(signal) {
        discard(kernel, pid, Signal::SIGCONT.into());
    }

    let taker = choose_thread(&kernel.tasks, target, signal);
    // A thread that has it blocked was chosen because it waits for it, and so takes it as it is.
    let actor = taker.filter(|&tid| !kernel.thread_of(tid).signals.mask.contains(signal));
    let process = kernel.process_of(pid);
    if let Some(sender) = info.sender().filter(|&sender| sender != pid) {
        process.history.note_signal(sender, SignalSet::from(signal).0);
    }
    if info.sender() != Some(pid) {
        process.signals.from_others |= signal;
    } else if process.signals.from_others.contains(signal) {
        // A runtime raises a signal again in order to die of it. Go would otherwise exit with 2, and be blamed.
        process.signals.expose_to(signal);
    }
    let can_act = (actor.is_some() && !process.is_suspended()) || signal == Signal::SIGKILL;
    match process.signals.fate(signal) {
        Some(DefaultAction::Ignore) if actor.is_some() => return Ok(false),
        // No thread may run another instruction, so this doesn't wait for one to take the signal.
        Some(DefaultAction::Terminate) if can_act => {
            kill(kernel, pid, signal);
            return Ok(false);
        }
        _ => {}
    }

    info = info.with_ids(|id| kernel.process_of(pid).view.show(id));
    let is_limited = timer.is_none() && (signal.is_real_time() || info.code < 0);
    let is_full = is_limited && !has_room(&kernel.tasks, pid);
    let Some(queue) = queue_of(&mut kernel.tasks, target) else { return Ok(false) };
    if is_full && signal.is_real_time() && info.code != SI_USER as i32 {
        return Err(Errno::EAGAIN);
    }
    if timer.is_none() && queue.set().contains(signal) && (is_full || !signal.is_real_time()) {
        return Ok(false);
    }
    if is_full {
        // The signal arrives, but not who sent it.
        info = Info::new(signal, SI_USER as i32, [0; 4]);
    }
    queue.push(info, timer);
    kernel.notify(Channel::SIGNALS, Events::READABLE);
    if let Some(tid) = taker {
        alert(kernel, tid);
    }
    Ok(true)
}

/// What counts against `RLIMIT_SIGPENDING`: the queued signals and the POSIX timers of a real user.
pub fn queued_for(tasks: &Tasks, user: u32) -> usize {
    let threads = tasks.threads().map(|(_, it)| (&it.credentials, it.signals.pending.count()));
    let processes = tasks
        .processes()
        .map(|(_, it)| (&it.credentials, it.signals.pending.count() + it.timers.posix_count()));
    threads.chain(processes).filter(|it| it.0.uid.real == user).map(|it| it.1).sum()
}

/// Whether `pid` may have one more queued signal, or one more timer.
pub fn has_room(tasks: &Tasks, pid: Pid) -> bool {
    tasks.process(pid).is_some_and(|it| {
        (queued_for(tasks, it.credentials.uid.real) as u64) < it.limits.current(RLIMIT_SIGPENDING)
    })
}

/// Has a living process end before any more of its code runs.
pub fn kill(kernel: &mut Kernel, pid: Pid, signal: Signal) {
    let process = kernel.process_of(pid);
    process.life = Life::Dying(Change::Killed(signal));
    let threads = process.threads.clone();
    for &tid in &threads {
        kernel.set_suspended(tid, true);
        alert(kernel, tid);
    }
    kernel.scheduler.divert(threads[0], move |kernel| kernel.die_of(signal));
}

/// Has a thread look for signals before it next blocks or runs.
pub fn alert(kernel: &mut Kernel, tid: Tid) {
    kernel.signals.alerted.insert(tid);
    kernel.wake(tid);
}

/// Finds other threads to take a process's pending signals, when the chosen one has blocked them or
/// ended: Linux's `retarget_shared_pending`.
pub fn hand_over(kernel: &mut Kernel, pid: Pid) {
    for signal in kernel.process_of(pid).signals.pending.set().members() {
        if let Some(tid) = choose_thread(&kernel.tasks, Target::Process(pid), signal) {
            alert(kernel, tid);
        }
    }
}

pub(super) fn discard(kernel: &mut Kernel, pid: Pid, signals: SignalSet) {
    let threads = kernel.process_of(pid).threads.clone();
    for target in threads.into_iter().map(Target::Thread).chain([Target::Process(pid)]) {
        if let Some(queue) = queue_of(&mut kernel.tasks, target) {
            queue.discard(|info, _| signals.contains(info.signal()));
        }
    }
}

fn living_process(tasks: &Tasks, target: Target) -> Option<Pid> {
    let pid = match target {
        Target::Process(pid) => pid,
        Target::Thread(tid) => tasks.thread(tid)?.pid,
    };
    tasks.process(pid)?.is_alive().then_some(pid)
}

fn queue_of(tasks: &mut Tasks, target: Target) -> Option<&mut Pending> {
    Some(match target {
        Target::Process(pid) => &mut tasks.process_mut(pid)?.signals.pending,
        Target::Thread(tid) => &mut tasks.thread_mut(tid)?.signals.pending,
    })
}

/// Like Linux, prefers the main thread.
fn choose_thread(tasks: &Tasks, target: Target, signal: Signal) -> Option<Tid> {
    let accepts = |tid: &Tid| {
        tasks
            .thread(*tid)
            .is_some_and(|it| !(it.signals.mask - it.signals.awaited).contains(signal))
    };
    match target {
        Target::Thread(tid) => Some(tid).filter(accepts),
        Target::Process(pid) => tasks.process(pid)?.threads.iter().copied().find(accepts),
    }
}
