//! Makes up for the ticks that the [`watchdog`](crate::watchdog) is denied.
//!
//! Linux may charge CPU time only to the process that has the core at its own tick. Beside a neighbour that
//! keeps step with that, a process would get no ticks, and they would be no bound of its work. So each tick
//! compares that account with the exact one, and a timer of real time makes sure that a tick comes.

use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicI64};

use linux_raw_sys::general::{CLOCK_MONOTONIC, CLOCK_THREAD_CPUTIME_ID, SIGVTALRM, timespec};
use tidelock_protocol::profile::Activity;

use crate::linux::{self, real};
use crate::process::this;
use crate::trap::SignalContext;
use crate::{host, profiler, watchdog};

/// A stretch that isn't suspected has had under 24 ms up to its last tick, and this much after it. No processor
/// reaches the limit in under 71 ms. A process that sleeps is woken once by the timer, so shorter is dearer.
const PERIOD_NS: i64 = 32_000_000;
/// A larger world goes without the timer, which made 650 hosts 55% dearer. See `journal/bugs/periodic-neighbour.md`.
const MAX_HOSTS: usize = 64;
/// The calling thread's `CPUCLOCK_PROF`: its user and system time, as Linux has charged them.
pub const CHARGED_CLOCK: i32 = -4;

pub struct MissedTicks {
    timer: AtomicI32,
    /// Whether the timer has stopped, and is to be set again.
    is_due: AtomicBool,
    /// The lead of the exact clock over the charged one that has been made up for.
    lead_ns: AtomicI64,
}

impl MissedTicks {
    pub const fn new() -> Self {
        Self {
            timer: AtomicI32::new(0),
            is_due: AtomicBool::new(false),
            lead_ns: AtomicI64::new(0),
        }
    }
}

fn state() -> &'static MissedTicks {
    &this().missed_ticks
}

/// Every new process calls this: timers are not inherited.
pub fn start() {
    state().lead_ns.store(lead_ns(), Relaxed);
    state().is_due.store(false, Relaxed);
    if host::kernel().host_count() <= MAX_HOSTS
        && let Ok(timer) = linux::try_create_timer(CLOCK_MONOTONIC, SIGVTALRM)
    {
        state().timer.store(timer as i32, Relaxed);
        set_timer();
    }
}

/// The timer stops when it finds its process asleep. This starts it again.
#[inline(always)]
pub fn keep_watching() {
    if state().is_due.load(Relaxed) {
        set_timer();
    }
}

#[cold]
fn set_timer() {
    state().is_due.store(false, Relaxed);
    linux::set_timer(state().timer.load(Relaxed), PERIOD_NS, 0);
}

/// The timer has interrupted `context`. Returns whether the process is awake.
pub fn on_timer(context: &SignalContext) -> bool {
    let is_awake = !matches!(profiler::activity(&context.registers), Activity::Switching);
    match is_awake {
        true => set_timer(),
        false => state().is_due.store(true, Relaxed),
    }
    is_awake
}

/// Returns the whole ticks of CPU time that have gone uncharged since the last call.
pub fn take() -> u32 {
    let (lead, tick) = (lead_ns(), watchdog::TICK.as_nanos() as i64);
    let known = state().lead_ns.load(Relaxed).min(lead);
    let missed = (lead - known) / tick;
    state().lead_ns.store(known + missed * tick, Relaxed);
    missed as u32
}

fn lead_ns() -> i64 {
    let read = |clock: i32| {
        let mut time = timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: it writes only the time.
        unsafe { real!(clock_gettime, clock, &raw mut time) };
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    read(CLOCK_THREAD_CPUTIME_ID as i32) - read(CHARGED_CLOCK)
}
