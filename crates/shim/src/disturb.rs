//! `--disturb`: makes the accidents of real time frequent, so that tests can show that none of them
//! changes a result.
//!
//! - The host pauses at extra horizons of its own, which may be only a nanosecond apart.
//! - A second timer interrupts each process thousands of times a second, and often has the
//!   [`watchdog`] inspect whatever the guest is doing.
//! - Now and then that timer has a process metered, as if it had computed for long.
//! - A process that has a code cache flushes it now and then.
//! - The engine [parks](crate::parking) any pages of any process, at any moment.
//! - A host whose files grow spills them now and then.
//! - The runner saves the run at random times, ends its processes, and restores it.

use core::cell::Cell;
use core::sync::atomic::Ordering::SeqCst;
use core::sync::atomic::{AtomicBool, AtomicUsize};

use linux_raw_sys::general::{CLOCK_MONOTONIC, SIGPWR};
use tidelock_protocol::profile::Activity;
use tidelock_protocol::{Instant, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::process::{host, this};
use crate::trap::{SignalContext, SignalInfo};
use crate::{counted, doorbell, gate, linux, profiler, watchdog};

/// Of two pending signals, only the handler of the lower is shown the guest's context. That must be the watchdog's.
pub const SIGNAL: u32 = SIGPWR;
/// Longer than a tick takes, or the guest would never get on.
const MIN_GAP_NS: u64 = 30_000;
/// A gap is that plus up to 2¹⁹ ns, and a cut comes up to 2²⁰ ns after the next event.
const GAP_BITS: u64 = 19;
const CUT_BITS: u64 = 20;
/// The first flush comes after up to 2¹⁰ entries to the cache.
const FLUSH_BITS: u64 = 10;
/// An inspection gets this many steps, and twice as many half as often.
const MIN_STEPS: usize = 4;
const MAX_DOUBLINGS: u32 = 10;
const TICKS_A_SUSPICION: u64 = 256;
const GROWTHS_A_SPILL: u64 = 16;

#[derive(Clone, Copy)]
struct Timer {
    id: i32,
    is_set: bool,
    /// A counter, whose hashes are the random numbers.
    draws: u64,
}

pub struct Disturbance {
    /// `None` unless the run is disturbed.
    timer: Cell<Option<Timer>>,
    /// Set while a tick sets the timer for the next. On a slow machine that one may come at once, and
    /// were it to set the timer too, frames would pile up until they overwrote the stepper's stack.
    is_in_tick: AtomicBool,
    /// The length of an inspection that waits for generated code to be entered again, or zero.
    late_steps: AtomicUsize,
}

impl Disturbance {
    pub const fn new() -> Self {
        Self {
            timer: Cell::new(None),
            is_in_tick: AtomicBool::new(false),
            late_steps: AtomicUsize::new(0),
        }
    }
}

pub fn is_on() -> bool {
    doorbell::control_block().setup.is_disturbed
}

/// Every new process calls this: timers are not inherited.
pub fn start() {
    if is_on() {
        let id = linux::create_timer(CLOCK_MONOTONIC, SIGNAL);
        let draws = u64::from(linux::own_pid()) << 32;
        store(Timer { id, is_set: false, draws });
    }
}

fn timer() -> Option<Timer> {
    // SAFETY: the process has one thread. A tick that changes it meanwhile costs at most one tick.
    unsafe { this().disturbance.timer.as_ptr().read_volatile() }
}

fn store(timer: Timer) {
    // SAFETY: the process has one thread, and no tick comes while the timer isn't set.
    unsafe { this().disturbance.timer.as_ptr().write_volatile(Some(timer)) };
}

/// The timer stops when it finds its process asleep, or still in the last tick. This starts it again.
#[inline]
pub fn keep_ticking() {
    if let Some(timer) = timer().filter(|timer| !timer.is_set) {
        set(timer);
    }
}

fn set(timer: Timer) {
    store(Timer { is_set: true, draws: timer.draws + 1, ..timer });
    let gap_ns = MIN_GAP_NS + of_any_magnitude(GAP_BITS, timer.draws);
    linux::set_timer(timer.id, gap_ns as i64, 0);
}

pub extern "C" fn on_tick(_: i32, _: &SignalInfo, context: &mut SignalContext) {
    gate::allow_unaligned_access();
    let Some(timer) = timer() else { return };
    let is_asleep = matches!(profiler::activity(&context.registers), Activity::Switching);
    if is_asleep || this().disturbance.is_in_tick.swap(true, SeqCst) {
        return store(Timer { is_set: false, ..timer });
    }
    set(timer);
    this().disturbance.is_in_tick.store(false, SeqCst);
    if hash(timer.draws.rotate_left(32)).is_multiple_of(TICKS_A_SUSPICION) {
        watchdog::suspect_now(context);
    }
    // Half of the ticks only come and go.
    if let Some(doublings) = hash(!timer.draws).trailing_zeros().checked_sub(1) {
        let steps = MIN_STEPS << doublings.min(MAX_DOUBLINGS);
        if counted::is_in_cache(context.registers.rip) {
            let is_urgent = this().disturbance.late_steps.swap(steps, SeqCst) > 0;
            crate::generated::interrupt(context, is_urgent);
        } else {
            watchdog::inspect_now(context, steps);
        }
    }
}

pub fn has_late_tick() -> bool {
    this().disturbance.late_steps.load(SeqCst) > 0
}

/// A guest is about to enter the code cache, where it can't be inspected.
pub fn take_late_tick(context: &mut SignalContext) {
    if let steps @ 1.. = this().disturbance.late_steps.swap(0, SeqCst) {
        watchdog::inspect_now(context, steps);
    }
}

/// The horizon that a host sets for itself before its first turn.
pub fn first_cut() -> Instant {
    if is_on() { Instant::ZERO } else { Instant::NEVER }
}

/// The host has stopped short of the engine's horizon. This lets it go on a little.
#[cold]
pub fn cut_again(next_event: Instant) {
    let gap_ns = 1 + of_any_magnitude(CUT_BITS, next_event.as_nanos());
    host().cut.set(next_event + Span::from_nanos(gap_ns));
}

/// The host's files have just grown to `bytes`.
pub fn wants_spill(bytes: u64) -> bool {
    timer().is_some_and(|timer| hash(hash(timer.draws) ^ bytes).is_multiple_of(GROWTHS_A_SPILL))
}

/// When a counted process throws its translations away. The gaps double, or it might never get on.
#[derive(Clone, Copy)]
pub struct Flushes {
    gap: u64,
    entries_left: u64,
}

impl Flushes {
    pub fn new() -> Self {
        let gap = 1 + timer().map_or(0, |timer| of_any_magnitude(FLUSH_BITS, timer.draws));
        Self { gap, entries_left: gap }
    }

    /// The cache is about to be entered.
    pub fn is_due(flushes: &Cell<Self>) -> bool {
        let Self { gap, entries_left } = flushes.get();
        flushes.set(match entries_left {
            0 => Self { gap: 2 * gap, entries_left: 2 * gap },
            _ => Self { gap, entries_left: entries_left - 1 },
        });
        entries_left == 0
    }
}

/// A number of up to `max_bits` bits. Short ones are as likely as long ones.
fn of_any_magnitude(max_bits: u64, key: u64) -> u64 {
    let drawn = hash(key);
    (drawn >> 32) % (1 << (drawn % (max_bits + 1)))
}

fn hash(key: u64) -> u64 {
    xxh3_64(&key.to_le_bytes())
}
