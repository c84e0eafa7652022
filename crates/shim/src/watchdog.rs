//! Deals with a thread that runs without ever making a syscall.
//!
//! Only one thread of a host runs at a time, and threads are switched only at syscalls. So a thread
//! that spins on a flag in memory would wait for ever for a thread that can't run. It must be
//! preempted, but a real timer fires at a different instruction in every run, and so would break
//! determinism. The way out is that real time decides only *when we look*, and never what the guest
//! can observe:
//!
//! 1. A CPU-time timer ticks every few milliseconds. If the guest has made no syscall since the
//!    last tick, we remember a *sample*: a hash of its registers and the top of its stack.
//! 2. If a sample is seen again, the thread is probably in a loop that changes nothing, since real
//!    computation hardly ever repeats a state. We then *inspect* it by single-stepping
//!    ([`crate::stepper`]).
//! 3. If its registers and memory come back to exactly the same state, it is provably in a
//!    [`cycle`]. We step it to a point on that cycle that is chosen by the states' contents alone,
//!    and the kernel parks it there until another thread has run. The result is the same wherever
//!    the tick landed.
//! 4. Otherwise the thread has merely run a few instructions slowly, and goes on. Nothing is
//!    recorded.
//!
//! Stepping is a thousand times slower than running, so an [`Account`] rations it. A loop that
//! counts its iterations never repeats a state. The ticks have it [metered](crate::meter), and in the end
//! counted. Under `execution: native` it ends the attempt when its [`crate::budget`] is used up.

use alloc::vec::Vec;
use core::cell::Cell;
use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::{ITIMER_PROF, SI_USER, itimerval, timeval};
use tidelock_kernel::platform::Registers;
use tidelock_kernel::{Platform, Stall, Trap};
use tidelock_protocol::counted::Cycle;
use tidelock_protocol::layout::SHIM;
use tidelock_protocol::{Instant, Span};
use xxhash_rust::xxh3::xxh3_64;

use crate::budget::Judgement;
use crate::cycle::Effort;
use crate::linux::{self, real};
use crate::platform::RealPlatform;
use crate::process::{host, space, this};
use crate::stepper::{self, Step, Stepper};
use crate::trap::{self, SignalContext, SignalInfo};
use crate::{counted, cycle, doorbell, gate, host, meter, missed_ticks, parking};

pub const TICK: Span = Span::from_millis(4);
/// The single steps that each tick earns. At 18 µs a step in a virtual machine, these and the tick
/// itself take 1.6% of the tick's period.
const STEPS_A_TICK: usize = 2;
/// A thread that executes `pause` is waiting, so there is no computation that stepping could slow
/// down.
const STEPS_A_TICK_AT_PAUSE: usize = 256;
const MIN_STEPS: usize = 1 << 10;
/// No longer cycle is ever parked.
const MAX_STEPS: usize = 1 << 14;
/// What a loop gets that shows the same sample at two ticks in a row, while the account is saving up
/// for a longer inspection. Such a loop is probably short, whatever the one before it was.
const SHORT_LOOP_STEPS: usize = 64;
/// An earlier loop may have left the account saving up for minutes. So every so many silent ticks, a
/// thread is given an inspection: of [`MIN_STEPS`], and of twice as many half as often.
const TICKS_A_GIFT: u64 = 1024;
const MAX_GIFT_DOUBLINGS: u32 = (MAX_STEPS / MIN_STEPS).ilog2();
/// A loop is taken to be doing work if its general registers come back this often while the rest of its
/// state doesn't. Giving up at the first such return would miss cycles that pass the same registers twice.
const MAX_RETURNS: usize = 16;
const MAX_PENALTY_TICKS: usize = 256;

/// The watchdog's state for one address space: how long it has been silent, and how many single
/// steps may be spent on it.
#[derive(Clone, Copy)]
pub struct Account {
    /// The kernel's [`progress`](tidelock_kernel::Kernel::progress) at the last tick.
    progress: Instant,
    /// The CPU time since that last changed.
    quiet: Span,
    /// The length of an inspection that needn't be paid for, or zero.
    gift_steps: usize,
    /// Steps that ticks have earned, and no failed inspection has spent. All but the first
    /// inspection are paid for beforehand, so that a short computation doesn't end in debt.
    saved_steps: usize,
    /// Ticks to wait before the next inspection. Even a short one is costly, because it
    /// write-protects all memory.
    idle_ticks: usize,
    /// The value that `idle_ticks` was last given. It doubles with every failed inspection.
    penalty_ticks: usize,
    /// How often an inspection has run out of steps. Each time doubles the steps that the next one
    /// gets.
    shortfalls: u32,
    last_sample: u64,
}

impl Default for Account {
    fn default() -> Self {
        Self {
            progress: Instant::ZERO,
            quiet: Span::ZERO,
            gift_steps: 0,
            saved_steps: MIN_STEPS,
            idle_ticks: 0,
            penalty_ticks: 0,
            shortfalls: 0,
            last_sample: 0,
        }
    }
}

/// The watchdog's state for the real process.
#[repr(C)]
pub struct Inspector {
    is_inspecting: Cell<bool>,
    /// Carries the length of an inspection past the change of stack.
    granted_steps: Cell<usize>,
    /// The same for the reason to give up.
    stall: Cell<Option<Stall>>,
    /// A hash table of samples, from silent ticks and from the cycles that were found.
    seen: [Cell<u32>; 1024],
}

fn inspector() -> &'static Inspector {
    &this().inspector
}

fn account() -> Account {
    space().watchdog.get()
}

/// Every new process calls this: timers are not inherited.
pub fn start() {
    let tick = timeval { tv_sec: 0, tv_usec: TICK.as_micros() as i64 };
    let setting = itimerval { it_interval: tick, it_value: tick };
    // SAFETY: it reads only the setting.
    unsafe { real!(setitimer, ITIMER_PROF, &raw const setting) };
}

pub extern "C" fn on_tick(_: i32, info: &SignalInfo, context: &mut SignalContext) {
    gate::allow_unaligned_access();
    parking::wait_for_room();
    // A beat comes from the engine, and stands for no time of its own, unless it has hidden the timer's signal.
    let is_tick = missed_ticks::take_due_tick() || info.code != SI_USER as i32;
    let (charged, missed) = (u32::from(is_tick), missed_ticks::take());
    let ticks @ 1.. = charged + missed else { return };
    crate::profiler::count_ticks(&context.registers, ticks);
    if is_running_freely(context) {
        meter::count_ticks(ticks);
        look(context, ticks);
    } else if counted::is_in_cache(context.registers.rip) {
        let is_urgent = has_late_ticks();
        postpone(0, ticks);
        crate::generated::interrupt(context, is_urgent);
    } else {
        postpone(charged, missed);
    }
}

/// Keeps ticks for when the kernel can be looked at: those that the shim has had, and those that the guest may have.
pub fn postpone(shims: u32, guests: u32) {
    if !inspector().is_inspecting.get() {
        this().ticks_in_shim.fetch_add(shims + guests, Relaxed);
        meter::count_ticks(guests);
        meter::count_ticks_in_shim(shims);
    }
}

/// The process has been restored. The time since its last tick was lost with its timer, so it is charged a whole one.
pub fn make_up_for_lost_tick() {
    if !has_late_ticks() {
        postpone(0, 1);
    }
}

/// For `--disturb`: has the guest metered without any reason to.
pub fn suspect_now(context: &mut SignalContext) {
    if is_running_freely(context) && !host::kernel().is_metered() {
        meter::count_suspicious_ticks();
        meter::report_ticks();
        meter::go_on(context);
    }
}

/// The guest in `context` has run for this many more `ticks`.
fn look(context: &mut SignalContext, ticks: u32) {
    if heed_interruption() {
        stepper::take_over(context, |stepper| trap::enter(Trap::Interrupted, stepper.context()));
    }
    meter::report_ticks();
    let (mut account, progress) = (account(), host::kernel().progress());
    let is_quiet = core::mem::replace(&mut account.progress, progress) == progress;
    account.quiet = if is_quiet { account.quiet + TICK * u64::from(ticks) } else { Span::ZERO };
    let silent_ticks = account.quiet.as_nanos() / TICK.as_nanos();
    if is_quiet && silent_ticks % TICKS_A_GIFT < u64::from(ticks) {
        let doublings = (silent_ticks / TICKS_A_GIFT).trailing_zeros().min(MAX_GIFT_DOUBLINGS);
        account.gift_steps = MIN_STEPS << doublings;
    }
    account.saved_steps += ticks as usize
        * if has_paused(&context.registers) { STEPS_A_TICK_AT_PAUSE } else { STEPS_A_TICK };
    account.idle_ticks = account.idle_ticks.saturating_sub(ticks as usize);
    let seen = sample(&context.registers);
    let is_short_loop = core::mem::replace(&mut account.last_sample, seen) == seen;
    space().watchdog.set(account);

    if let Some(stall) = charge(ticks, account.quiet, meter::is_on()) {
        inspector().stall.set(Some(stall));
        stepper::take_over(context, |stepper| {
            give_up(inspector().stall.get().expect("the tick has left it"), &stepper.registers())
        });
    }
    let steps = account.affordable_steps(is_short_loop);
    if let Some(steps) = steps.filter(|_| context.is_64_bit() && inspector().has_seen(seen)) {
        inspector().granted_steps.set(steps);
        stepper::take_over(context, inspect);
    } else if is_quiet {
        inspector().remember(seen);
    }
    meter::go_on(context);
}

/// Stops the host if the user has interrupted the run, and returns whether that is so.
pub fn heed_interruption() -> bool {
    let is_interrupted = doorbell::control_block().is_interrupted.load(Relaxed) != 0;
    if is_interrupted {
        host::kernel().interrupt_run();
    }
    is_interrupted
}

/// Charges the host for `ticks`, and warns if that is due. Returns a reason to give up, if there is one.
fn charge(ticks: u32, silence: Span, nears_limit: bool) -> Option<Stall> {
    let mut debts = host().debts.get();
    debts.charge(TICK * u64::from(ticks), host::kernel().achievements());
    // A metered stretch comes to an end, however slow the machine is. Time spent in calls brings that no nearer.
    let silence = if nears_limit { Span::ZERO } else { silence };
    if nears_limit {
        debts.excuse(TICK * u64::from(ticks));
    }
    let judgement = debts.judge(silence, doorbell::control_block().setup.cpu_budget);
    host().debts.set(debts);
    match judgement? {
        Judgement::GiveUp(stall) => Some(stall),
        Judgement::Warn(stall) => {
            let warning = host::kernel().describe_long_loop(stall);
            crate::mailbox::warn(&warning);
            None
        }
    }
}

/// Counted work moves the clock, however slowly, so it has no budget.
fn charge_counted(ticks: u32) {
    let mut debts = host().counted_debts.get();
    debts.charge(TICK * u64::from(ticks), host::kernel().achievements());
    if let Some(Judgement::Warn(stall)) = debts.judge(Span::ZERO, Span::from_nanos(u64::MAX)) {
        let warning = host::kernel().describe_slow_counting(stall);
        crate::mailbox::warn(&warning);
    }
    host().counted_debts.set(debts);
}

/// A guest has entered the shim. A tick that interrupts the shim can't look at the kernel, so those are
/// charged here. Otherwise a loop of costly calls would escape.
#[inline(always)]
pub fn charge_for_shim() {
    #[cold]
    fn settle() {
        heed_interruption();
        meter::report_ticks();
        let ticks = this().ticks_in_shim.swap(0, Relaxed);
        if counted::is_on() {
            charge_counted(ticks);
        } else if let Some(stall) = charge(ticks, Span::ZERO, false) {
            // SAFETY: the gate has just filled the frame.
            give_up(stall, &unsafe { *gate::registers() });
        }
    }
    if has_late_ticks() {
        settle();
    }
}

pub fn has_late_ticks() -> bool {
    this().ticks_in_shim.load(Relaxed) > 0
}

/// A guest is about to enter the code cache. The ticks that came while it was last there are looked at now.
pub fn take_late_ticks(context: &mut SignalContext) {
    if is_running_freely(context)
        && let ticks @ 1.. = this().ticks_in_shim.swap(0, Relaxed)
    {
        look(context, ticks);
    }
}

/// Whether a tick has interrupted a guest, and not the shim or a guest that is being stepped.
fn is_running_freely(context: &SignalContext) -> bool {
    let is_being_stepped = context.registers.flags & stepper::TRAP_FLAG != 0;
    !SHIM.contains(&context.registers.rip) && !is_being_stepped && !inspector().is_inspecting.get()
}

/// For `--disturb`: inspects the guest without any reason to, and without charging its [`Account`].
pub fn inspect_now(context: &mut SignalContext, max_steps: usize) {
    if is_running_freely(context) && context.is_64_bit() {
        inspector().granted_steps.set(max_steps);
        stepper::take_over(context, |stepper| _ = park(stepper, granted_effort()));
    }
}

/// A hash of the registers and of the innermost frame, where a loop's other counters usually are.
fn sample(registers: &Registers) -> u64 {
    registers.fingerprint(frame_hash(registers))
}

fn frame_hash(registers: &Registers) -> u64 {
    const RED_ZONE_BYTES: u64 = 128;
    let mut frame = [0; 2 * RED_ZONE_BYTES as usize];
    let _only_a_hint = RealPlatform.read(registers.rsp.wrapping_sub(RED_ZONE_BYTES), &mut frame);
    xxh3_64(&frame)
}

/// `pause` is so slow that most ticks in a loop with it come just after it.
fn has_paused(registers: &Registers) -> bool {
    let mut code = [0; 2];
    RealPlatform.read(registers.rip.wrapping_sub(2), &mut code).is_ok() && code == [0xf3, 0x90]
}

impl Inspector {
    pub const fn new() -> Self {
        let seen = [const { Cell::new(0) }; _];
        Self {
            is_inspecting: Cell::new(false),
            granted_steps: Cell::new(0),
            stall: Cell::new(None),
            seen,
        }
    }

    fn has_seen(&self, sample: u64) -> bool {
        self.seen[sample as usize % self.seen.len()].get() == (sample >> 32) as u32
    }

    fn remember(&self, sample: u64) {
        self.seen[sample as usize % self.seen.len()].set((sample >> 32) as u32);
    }
}

impl Account {
    fn max_steps(&self) -> usize {
        MIN_STEPS << self.shortfalls
    }

    /// How long an inspection it can pay for now.
    fn affordable_steps(&self, is_short_loop: bool) -> Option<usize> {
        if self.gift_steps > 0 {
            return Some(self.gift_steps);
        }
        let mut lengths =
            [self.max_steps()].into_iter().chain(is_short_loop.then_some(SHORT_LOOP_STEPS));
        lengths.find(|&steps| self.idle_ticks == 0 && self.saved_steps >= steps)
    }

    /// The next inspection can afford a cycle of this many `steps`.
    fn after_success(mut self, steps: usize) -> Self {
        self.shortfalls =
            self.shortfalls.max(steps.div_ceil(MIN_STEPS).next_power_of_two().ilog2());
        if steps > MIN_STEPS {
            self.saved_steps = self.saved_steps.max(self.max_steps());
        }
        Self { penalty_ticks: 0, ..self }
    }

    fn after_failure(mut self, steps: usize) -> Self {
        if core::mem::take(&mut self.gift_steps) > 0 {
            return self;
        }
        self.shortfalls += u32::from(steps == self.max_steps() && steps < MAX_STEPS);
        self.penalty_ticks = (self.penalty_ticks * 2).clamp(1, MAX_PENALTY_TICKS);
        self.idle_ticks = self.penalty_ticks;
        self.saved_steps -= steps;
        self
    }
}

fn inspect(stepper: &mut Stepper) {
    let steps = park(stepper, granted_effort());
    space().watchdog.set(account().after_failure(steps));
}

fn granted_effort() -> Effort {
    Effort { steps: inspector().granted_steps.get(), returns: MAX_RETURNS }
}

/// Parks the guest if any inspection could, at whichever point of its cycle that began.
pub fn inspect_fully(stepper: &mut Stepper) {
    park(stepper, Effort { steps: MAX_STEPS, returns: MAX_STEPS });
}

/// If the guest is in a cycle, enters the kernel to park it and doesn't return. Otherwise returns
/// the number of steps that were spent.
fn park(stepper: &mut Stepper, effort: Effort) -> usize {
    inspector().is_inspecting.set(true);
    let caught = catch_cycle(stepper, effort);
    inspector().is_inspecting.set(false);
    match caught {
        Ok(()) => trap::enter(Trap::Cycle(Cycle::default()), stepper.context()),
        Err(steps) => steps,
    }
}

/// Steps the guest to the canonical point of its cycle. The error is the number of steps that were spent in vain.
fn catch_cycle(stepper: &mut Stepper, effort: Effort) -> Result<(), usize> {
    let salt = host::kernel().times_parked();
    let writable = host::kernel().writable_memory();
    let mut states = Vec::new();
    let written = cycle::find_period(stepper, writable, effort, |registers| {
        states.push((*registers, frame_hash(registers)));
    });
    let spent = states.len();
    let written = written.ok_or(spent)?;
    let places = cycle::original_places(&Vec::from_iter(states.iter().map(|state| state.0.rip)));
    let fingerprints = states.iter().zip(&places).map(|(&(registers, _), place)| {
        place.map(|rip| Registers { rip, ..registers }.fingerprint(salt))
    });
    let steps = cycle::fixed_point(&Vec::from_iter(fingerprints))
        .or_else(|| cycle::fixed_point(&cycle::full_fingerprints(stepper, written, &places, salt)?))
        .ok_or(spent)?;
    // If the guest enters this cycle again, the very first tick will recognize it.
    states
        .iter()
        .for_each(|(registers, frame)| inspector().remember(registers.fingerprint(*frame)));
    space().watchdog.set(account().after_success(spent));
    let is_there = (0..steps).all(|_| matches!(stepper.step(), Step::Done));
    stepper.context().registers.rip = places[steps].filter(|_| is_there).ok_or(spent)?;
    Ok(())
}

fn give_up(stall: Stall, registers: &Registers) {
    inspector().is_inspecting.set(true);
    let report = host::kernel().describe_endless_loop(stall, registers);
    linux::fail(format_args!("{report}"));
}
