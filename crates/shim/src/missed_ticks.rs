//! Makes up for the ticks that the [`watchdog`](crate::watchdog) is denied.
//!
//! Linux may charge CPU time only to the process that has the core at its own tick. Beside a neighbour that
//! keeps step with that, a process would get no ticks, and they would be no bound of its work. So each tick
//! compares that account with the exact one, and so does each of the engine's beats (`engine/src/beats.rs`).
//!
//! An engine that is stopped gives no beats. A look that finds so much unseen time that it could hide a limit has
//! the run begin again, and each process takes a last look, at its own end or at the run's.
//!
//! A virtual machine that stalls also gives the running process time and no ticks, but the process does no work in that time.
//! To miss a tick while it works, a process must be off its core when the tick comes. So no more ticks are made up for than
//! the process has had context switches.

use alloc::vec::Vec;
use core::cell::Cell;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicI64, AtomicU32};

use linux_raw_sys::general::CLOCK_THREAD_CPUTIME_ID;
use tidelock_protocol::Instant;
use tidelock_protocol::counted::UnseenTime;

use crate::linux::{clock_ns, context_switches};
use crate::process::{host, space, this};
use crate::{host, mailbox, meter, pack, watchdog};

/// The calling thread's `CPUCLOCK_PROF`: its user and system time, as Linux has charged them. The watchdog's timer runs on it.
pub const CHARGED_CLOCK: i32 = -4;
/// With the ticks that raise no suspicion, fewer than this are too few for a stretch to reach its limit.
const TOO_MANY_MISSED: i64 = 12;
/// That many ticks last for at least so many beats.
const BEATS_IN_TOO_MANY: u32 = 3;
/// A stretch that has had no tick may still have had a part of one at each end, and a part of one that was missed.
const PARTS_OF_TICKS: u64 = 3;

pub struct MissedTicks {
    /// The ticks of the looks that have found [`TOO_MANY_MISSED`], of which the kernel has yet to be told.
    blind_ticks: AtomicU32,
    /// The host's time at the last look of which it has been told.
    told_at: Cell<Instant>,
    /// The lead of the exact clock over the charged one that has been made up for.
    lead_ns: AtomicI64,
    /// When the last tick was due, on the [`CHARGED_CLOCK`].
    last_due_ns: AtomicI64,
    /// The process's context switches before the last look.
    switches: AtomicI64,
}

impl MissedTicks {
    pub const fn new() -> Self {
        Self {
            blind_ticks: AtomicU32::new(0),
            told_at: Cell::new(Instant::ZERO),
            lead_ns: AtomicI64::new(0),
            last_due_ns: AtomicI64::new(0),
            switches: AtomicI64::new(0),
        }
    }
}

fn state() -> &'static MissedTicks {
    &this().missed_ticks
}

/// Every new process calls this, before the engine can signal it.
pub fn start() {
    state().switches.store(context_switches(), Relaxed);
    state().lead_ns.store(lead_ns(), Relaxed);
    state().last_due_ns.store(clock_ns(CHARGED_CLOCK), Relaxed);
}

/// A guest is about to go on after others have run. A beat may have come meanwhile.
#[inline(always)]
pub fn heed_beats() {
    #[cold]
    fn catch_up() {
        watchdog::heed_interruption();
        watchdog::postpone(0, take());
        report_blindness();
        note_look();
    }
    let beats = mailbox::beats();
    if space().beats.get() != beats {
        space().beats.set(beats);
        catch_up();
    }
}

/// Returns whether a tick has come due since the last call. Linux drops the timer's signal while a beat's is
/// pending, as one is whenever the process has lost its core at a tick and has waited long for it.
pub fn take_due_tick() -> bool {
    let (now, last_due) = (clock_ns(CHARGED_CLOCK), &state().last_due_ns);
    let due = now - (now - last_due.load(Relaxed)) % watchdog::TICK.as_nanos() as i64;
    last_due.fetch_max(due, Relaxed) < due
}

/// Returns the whole ticks of CPU time that have gone uncharged since the last call.
pub fn take() -> u32 {
    let (switches_before, switches) = (state().switches.load(Relaxed), context_switches());
    let (lead, tick) = (lead_ns(), watchdog::TICK.as_nanos() as i64);
    let known = state().lead_ns.load(Relaxed).min(lead);
    let mut missed = (lead - known) / tick;
    state().lead_ns.store(known + missed * tick, Relaxed);
    // This comes second, since a tick's handler may look in between.
    state().switches.store(switches, Relaxed);
    if missed >= TOO_MANY_MISSED {
        let stays_on_core = context_switches() - switches_before + 1;
        let most_ns = stays_on_core * meter::longest_tick().as_nanos() as i64;
        // Rounded up, and with the part of a tick that the last look has left over.
        missed = missed.min(most_ns / tick + 2);
    }
    if missed >= TOO_MANY_MISSED {
        state().blind_ticks.fetch_add(missed as u32, Relaxed);
    }
    missed as u32
}

/// Does `work` in which no guest runs. A process that sleeps gets no beats, so what Linux missed of such work
/// could add up to [`TOO_MANY_MISSED`].
pub fn leaving_out(work: impl FnOnce()) {
    let unseen_ns = lead_ns() - state().lead_ns.load(Relaxed);
    work();
    state().lead_ns.store(lead_ns() - unseen_ns, Relaxed);
}

/// Doesn't return if the ticks have failed to bound some work of this process that matters.
pub fn report_blindness() {
    // A packed host is run again alone, and judged there.
    if could_hide_limit(state().blind_ticks.swap(0, Relaxed)) && !pack::is_packed() {
        host::kernel().distrust_ticks();
    }
}

/// All that has been missed so far has been [taken](take) and [reported](report_blindness).
pub fn note_look() {
    state().told_at.set(host::kernel().note_look());
}

fn could_hide_limit(blind_ticks: u32) -> bool {
    let most = watchdog::TICK * u64::from(blind_ticks) + meter::longest_tick() * PARTS_OF_TICKS;
    blind_ticks > 0
        && host::kernel().could_hide_limit(UnseenTime { since: state().told_at.get(), most })
}

/// Whether the run may have to begin again for this process's sake.
pub fn was_blind() -> bool {
    if pack::is_packed() {
        return false;
    }
    watchdog::postpone(0, take());
    could_hide_limit(state().blind_ticks.load(Relaxed))
}

/// This process is about to end.
pub fn look_last() {
    take();
    report_blindness();
}

/// The same for all the host's processes, at the end of the run.
pub fn look_last_everywhere() {
    fn look() -> Vec<u8> {
        Vec::from_iter(was_blind().then_some(1))
    }
    if pack::is_packed() {
        return;
    }
    look_last();
    let is_in_doubt = host().spaces.any(|other| {
        other.id.get() != host::here()
            && mailbox::beats().wrapping_sub(other.beats.get()) >= BEATS_IN_TOO_MANY
            && !host::remote_call(other.id.get(), look).is_empty()
    });
    if is_in_doubt {
        host::kernel().distrust_ticks();
    }
}

fn lead_ns() -> i64 {
    clock_ns(CLOCK_THREAD_CPUTIME_ID as i32) - clock_ns(CHARGED_CLOCK)
}
