//! Notices a thread that makes no call. Real time decides when we look, and never what comes of it:
//! either the thread is proved to be in a [`cycle`] and is parked, or no trace is left.
//!
//! Stepping is a thousand times slower than running, so it is kept for loops that show the same
//! registers at two ticks of the process's CPU timer. Real computation hardly ever does.

use alloc::vec::Vec;

use linux_raw_sys::general::{ITIMER_VIRTUAL, itimerval, timeval};
use tidelock_kernel::Trap;
use tidelock_protocol::layout::SHIM;
use tidelock_protocol::{Instant, Span};

use crate::linux::{self, real};
use crate::stepper::{self, Step, Stepper};
use crate::trap::{self, SignalContext, SignalInfo};
use crate::{bell, cycle, host};

const TICK: Span = Span::from_millis(4);
/// What 2% of a tick pays for.
const STEPS_A_TICK: usize = 8;
const FEWEST_STEPS: usize = 1 << 10;
const MOST_STEPS: usize = 1 << 20;
const LONGEST_PENALTY_TICKS: usize = 256;

struct Watchdog {
    /// The kernel's [`progress`](tidelock_kernel::Kernel::progress) at the last tick.
    progress: Instant,
    /// The CPU time since that last changed.
    quiet: Span,
    is_inspecting: bool,
    /// No inspection for this many ticks, which pays for the last one that failed.
    debt_ticks: usize,
    /// The least debt. It doubles with every failure.
    penalty_ticks: usize,
    /// How often an inspection has run out of steps. Each time doubles their number.
    shortfalls: u32,
    /// Fingerprints from quiet ticks, and from the cycles that were found.
    seen: [u32; 1024],
}

static mut WATCHDOG: Watchdog = Watchdog {
    progress: Instant::ZERO,
    quiet: Span::ZERO,
    is_inspecting: false,
    debt_ticks: 0,
    penalty_ticks: 0,
    shortfalls: 0,
    seen: [0; _],
};

fn watchdog() -> &'static mut Watchdog {
    // SAFETY: the process has one thread, and a tick that interrupts its user only reads a flag.
    unsafe { &mut *(&raw mut WATCHDOG) }
}

/// Every new process calls this: timers are not inherited.
pub fn start() {
    let tick = timeval { tv_sec: 0, tv_usec: TICK.as_micros() as i64 };
    let setting = itimerval { it_interval: tick, it_value: tick };
    // SAFETY: it reads only the setting.
    unsafe { real!(setitimer, ITIMER_VIRTUAL, &raw const setting) };
}

pub extern "C" fn on_tick(_: i32, _: &SignalInfo, context: &mut SignalContext) {
    if SHIM.contains(&context.registers.rip) || watchdog().is_inspecting {
        return;
    }
    let (watchdog, progress) = (watchdog(), host::kernel().progress());
    let is_quiet = core::mem::replace(&mut watchdog.progress, progress) == progress;
    watchdog.quiet = if is_quiet { watchdog.quiet + TICK } else { Span::ZERO };
    watchdog.debt_ticks = watchdog.debt_ticks.saturating_sub(1);

    let budget = bell::switchboard().setup.cpu_budget;
    if watchdog.quiet > budget {
        stepper::take_over(context, give_up);
    }
    if watchdog.quiet > budget / 4 && watchdog.quiet - TICK <= budget / 4 {
        crate::post::warn(&host::kernel().describe_silence(watchdog.quiet));
    }
    let fingerprint = cycle::fingerprint(&context.registers, 0);
    if watchdog.has_seen(fingerprint) && watchdog.debt_ticks == 0 {
        stepper::take_over(context, inspect);
    } else if is_quiet {
        watchdog.remember(fingerprint);
    }
}

impl Watchdog {
    fn has_seen(&self, fingerprint: u64) -> bool {
        self.seen[fingerprint as usize % self.seen.len()] == (fingerprint >> 32) as u32
    }

    fn remember(&mut self, fingerprint: u64) {
        self.seen[fingerprint as usize % self.seen.len()] = (fingerprint >> 32) as u32;
    }

    fn most_steps(&self) -> usize {
        FEWEST_STEPS << self.shortfalls
    }

    fn pay_for_failure(&mut self, steps: usize) {
        self.shortfalls += u32::from(steps == self.most_steps() && steps < MOST_STEPS);
        self.penalty_ticks = (self.penalty_ticks * 2).clamp(1, LONGEST_PENALTY_TICKS);
        self.debt_ticks = self.penalty_ticks.max(steps / STEPS_A_TICK);
    }
}

fn inspect(stepper: &mut Stepper) {
    watchdog().is_inspecting = true;
    let is_caught = catch_cycle(stepper);
    watchdog().is_inspecting = false;
    if is_caught {
        trap::enter(Trap::Cycle, stepper.context());
    }
}

fn catch_cycle(stepper: &mut Stepper) -> bool {
    let (salt, writable) = (host::kernel().times_parked(), host::kernel().writable_memory());
    let (mut plain, mut salted) = (Vec::new(), Vec::new());
    let is_cycle = cycle::go_round(stepper, writable, watchdog().most_steps(), |registers| {
        plain.push(cycle::fingerprint(registers, 0));
        salted.push(cycle::fingerprint(registers, salt));
    });
    let Some(steps) = is_cycle.then(|| cycle::fixed_point(&salted)).flatten() else {
        watchdog().pay_for_failure(plain.len());
        return false;
    };
    // The next time round, the first tick will know it.
    plain.into_iter().for_each(|fingerprint| watchdog().remember(fingerprint));
    watchdog().penalty_ticks = 0;
    (0..steps).all(|_| matches!(stepper.step(), Step::Done))
}

/// An instruction that faults is left to do so again, which brings the thread to the kernel too.
pub fn pass_preemption_point(stepper: &mut Stepper) {
    watchdog().is_inspecting = true;
    let step = stepper.step();
    watchdog().is_inspecting = false;
    if !matches!(step, Step::Faulted { .. }) {
        trap::enter(
            Trap::PreemptionPoint { is_past: matches!(step, Step::Done) },
            stepper.context(),
        );
    }
}

/// A preemption point must be in a file, so a loop in generated code is followed until it leaves.
fn give_up(stepper: &mut Stepper) {
    watchdog().is_inspecting = true;
    // A step takes some 10 µs, so this adds a small share to a long wait.
    for _ in 0..(watchdog().quiet.as_micros() as usize / 64).max(MOST_STEPS / 4) {
        if host::kernel().is_in_file(stepper.registers().rip)
            || !matches!(stepper.step(), Step::Done)
        {
            break;
        }
    }
    let report = host::kernel().describe_endless_loop(watchdog().quiet, &stepper.registers());
    linux::fail(format_args!("{report}"));
}
