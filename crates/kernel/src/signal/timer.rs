//! A process's interval timers and POSIX timers, which differ only in the signal that they send.
//!
//! A timer's expiry is a reading of its own clock. The scheduler's timer merely says when to look,
//! which serves skewed clocks and CPU clocks alike.

use linux_raw_sys::general::RLIMIT_CPU;

use super::{Info, Signal, Target};
use crate::prelude::*;
use crate::task::Limits;
use crate::time::{Clock, Deadline, catch_up};
use crate::timers::TimerId;

/// While a timer's signal is pending or ignored its expiries are only counted, no more often than
/// this, so that a tiny interval costs little.
const COUNTING_PERIOD: Span = Span::from_millis(1);
/// A faster timer leaves this much time after each signal, as a real interrupt would, so that its
/// handler doesn't starve the program. Its overruns are still exact.
const MIN_SIGNAL_GAP: Span = Span::from_micros(10);

/// POSIX timers have their ids, from zero, and the three interval timers the keys just below.
pub type Key = i32;
const REAL_INTERVAL_TIMER: Key = -1;
const SOFT_CPU_LIMIT: Key = -4;
const HARD_CPU_LIMIT: Key = -5;

#[derive(Default)]
pub struct Timers {
    all: BTreeMap<Key, Timer>,
    next_id: Key,
}

pub struct Timer {
    pub clock: Clock,
    notice: Option<(Target, Info)>,
    /// The clock that `reading` is on, which for a relative time is a steady one.
    expiry: Option<(Clock, Span)>,
    interval: Span,
    look: Option<TimerId>,
    /// Its next look has been put off by [`COUNTING_PERIOD`].
    is_counting: bool,
    overruns: u64,
    /// Of the signal that was last delivered.
    pub reported_overruns: i32,
}

impl Timer {
    pub fn new(clock: Clock, notice: Option<(Target, Info)>) -> Self {
        let interval = Span::ZERO;
        Self {
            clock,
            notice,
            expiry: None,
            interval,
            look: None,
            is_counting: false,
            overruns: 0,
            reported_overruns: 0,
        }
    }
}

impl Timers {
    pub fn get(&mut self, key: Key) -> Option<&mut Timer> {
        self.all.get_mut(&key)
    }

    pub(super) fn posix_count(&self) -> usize {
        self.all.len() - self.all.range(..0).count()
    }

    pub fn unused_id(&mut self) -> Key {
        loop {
            let id = self.next_id;
            self.next_id = id.checked_add(1).unwrap_or(0);
            if !self.all.contains_key(&id) {
                return id;
            }
        }
    }

    pub fn add(&mut self, key: Key, timer: Timer) {
        self.all.entry(key).or_insert(timer);
    }
}

/// The caller is taking the signal that `info` describes. If a `timer` has sent it, its overruns are
/// counted up to now, and its next expiry is signalled on time.
pub(super) fn on_signal_taken(kernel: &mut Kernel, info: &mut Info, timer: Option<Key>) {
    let key = timer.or((info.signal() == Signal::SIGALRM).then_some(REAL_INTERVAL_TIMER));
    let (pid, Some(key)) = (kernel.pid(), key) else { return };
    let Some(&mut Timer { expiry, interval, is_counting, .. }) = kernel.process().timers.get(key)
    else {
        return;
    };
    if let Some((clock, reading)) = expiry.filter(|_| is_counting) {
        let (expiries, next) = catch_up(reading, interval, kernel.clock(clock));
        let timer = timer_of(kernel, pid, key);
        timer.overruns = timer.overruns.saturating_add(expiries);
        timer.expiry = Some((clock, next));
        arm(kernel, pid, key, if interval < MIN_SIGNAL_GAP { MIN_SIGNAL_GAP } else { Span::ZERO });
    }
    if timer.is_some() {
        let timer = timer_of(kernel, pid, key);
        timer.reported_overruns =
            core::mem::take(&mut timer.overruns).try_into().unwrap_or(i32::MAX);
        info.set_overruns(timer.reported_overruns);
    }
}

/// The time left and the interval of one of the caller's timers; zeros if it isn't running.
pub fn setting(kernel: &mut Kernel, key: Key) -> (Span, Span) {
    let Some(&mut Timer { expiry: Some((clock, reading)), interval, .. }) =
        kernel.process().timers.get(key)
    else {
        return (Span::ZERO, Span::ZERO);
    };
    let now = kernel.clock(clock);
    let (_, next) = catch_up(reading, interval, now);
    ((next - now).max(Span::from_nanos(1)), interval)
}

/// Starts or stops a timer.
pub fn set(kernel: &mut Kernel, pid: Pid, key: Key, expiry: Option<(Clock, Span)>, interval: Span) {
    let Some(timer) = kernel.process_of(pid).timers.get(key) else { return };
    (timer.expiry, timer.interval) = (expiry, interval);
    (timer.overruns, timer.reported_overruns) = (0, 0);
    if let Some((target, _)) = timer.notice {
        super::withdraw_timer_signal(&mut kernel.tasks, target, key);
    }
    arm(kernel, pid, key, Span::ZERO);
}

/// The caller has set this timer. If it is to signal after some CPU time, work must take time from now on.
pub fn announce(kernel: &mut Kernel, pid: Pid, key: Key) {
    if let Some(&mut Timer { expiry: Some((clock, reading)), notice: Some(_), .. }) =
        kernel.process_of(pid).timers.get(key)
    {
        announce_deadline(kernel, Deadline::at(clock, reading));
    }
}

/// The same for any `deadline` that the caller is to wait for.
pub fn announce_deadline(kernel: &mut Kernel, deadline: Deadline) {
    let pid = match deadline.clock {
        Clock::ProcessCpu(pid) => pid,
        Clock::ThreadCpu(_) => kernel.pid(),
        _ => return,
    };
    if kernel.instant_of(deadline.clock, deadline.reading) != Instant::NEVER {
        kernel.on_cpu_timer(pid);
    }
}

/// Deletes those of a process's timers whose keys lie in `keys`.
pub fn delete(kernel: &mut Kernel, pid: Pid, keys: impl core::ops::RangeBounds<Key>) {
    let doomed: Vec<Key> =
        kernel.process_of(pid).timers.all.range(keys).map(|(&key, _)| key).collect();
    for key in doomed {
        set(kernel, pid, key, None, Span::ZERO);
        kernel.process_of(pid).timers.all.remove(&key);
    }
}

/// The host's clocks have changed.
pub fn rearm_all(kernel: &mut Kernel) {
    let timers = kernel.tasks.processes();
    let timers =
        timers.flat_map(|(pid, process)| process.timers.all.keys().map(move |&key| (pid, key)));
    for (pid, key) in timers.collect::<Vec<_>>() {
        arm(kernel, pid, key, Span::ZERO);
    }
}

fn timer_of(kernel: &mut Kernel, pid: Pid, key: Key) -> &mut Timer {
    kernel.process_of(pid).timers.get(key).expect("a timer is disarmed before it is deleted")
}

fn arm(kernel: &mut Kernel, pid: Pid, key: Key, min_delay: Span) {
    let timer = timer_of(kernel, pid, key);
    let expiry = timer.expiry;
    timer.is_counting = min_delay == COUNTING_PERIOD;
    if let Some(look) = timer.look.take() {
        kernel.timers.cancel(look);
    }
    if let Some((clock, reading)) = expiry {
        let at = kernel.instant_of(clock, reading).max(kernel.now + min_delay);
        let both = u64::from(pid.0) << 32 | u64::from(key as u32);
        let callback =
            |kernel: &mut Kernel, both| look(kernel, Pid((both >> 32) as u32), both as Key);
        timer_of(kernel, pid, key).look = Some(kernel.timers.arm(at, callback, both));
    }
}

fn look(kernel: &mut Kernel, pid: Pid, key: Key) {
    let &mut Timer { expiry, interval, notice, .. } = timer_of(kernel, pid, key);
    let Some((clock, reading)) = expiry else { return };
    let (expiries, next) = catch_up(reading, interval, kernel.clock(clock));
    if expiries == 0 {
        return arm(kernel, pid, key, Span::ZERO);
    }
    let is_queued =
        notice.is_some_and(|(target, info)| super::send_from_timer(kernel, target, info));
    let timer = timer_of(kernel, pid, key);
    timer.overruns = timer.overruns.saturating_add(expiries - u64::from(is_queued));
    timer.expiry = (interval != Span::ZERO).then_some((clock, next));
    arm(kernel, pid, key, if is_queued { Span::ZERO } else { COUNTING_PERIOD });
}

/// The caller has set the `RLIMIT_CPU` of `pid`, or has been started with one.
pub fn limit_cpu_time(kernel: &mut Kernel, pid: Pid) {
    watch_cpu_time(kernel, pid);
    announce(kernel, pid, SOFT_CPU_LIMIT);
}

/// Sets the timers behind `RLIMIT_CPU`: a warning every second from the soft limit on, and death
/// at the hard one.
pub fn watch_cpu_time(kernel: &mut Kernel, pid: Pid) {
    let limit = kernel.process_of(pid).limits.get(RLIMIT_CPU).expect("it is a resource");
    let clock = Clock::ProcessCpu(pid);
    let alarms = [
        (HARD_CPU_LIMIT, Signal::SIGKILL, limit.maximum),
        (SOFT_CPU_LIMIT, Signal::SIGXCPU, limit.current),
    ];
    for (key, signal, seconds) in alarms {
        delete(kernel, pid, key..=key);
        if seconds != Limits::UNLIMITED && kernel.process_of(pid).is_alive() {
            let notice = (Target::Process(pid), Info::kernel(signal));
            kernel.process_of(pid).timers.add(key, Timer::new(clock, Some(notice)));
            set(kernel, pid, key, Some((clock, Span::from_secs(seconds))), Span::from_secs(1));
        }
    }
}
