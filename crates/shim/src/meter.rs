//! Meters a native guest: runs it from the code cache, as if all its code were [`generated`], and tells the
//! kernel how much work it has done. `kernel/src/run/meter.rs` says when and why.
//!
//! Where a slice ends depends on the guest's instructions alone. The [`watchdog`] looks only between two
//! slices, and leaves no trace unless it parks the thread.

use core::cell::Cell;
use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::Relaxed;

use tidelock_kernel::Trap;
use tidelock_protocol::Span;
use tidelock_protocol::counted::{MAX_WORK_A_NANOSECOND, SUSPICIOUS_WORK, Slice};
use tidelock_protocol::layout::SYSCALL_ENTRY;

use crate::process::this;
use crate::stepper::{self, Stepper, TRAP_FLAG};
use crate::trap::{self, SignalContext};
use crate::{counted, disturb, doorbell, generated, guard, host, missed_ticks, watchdog};

pub const SLICE: Slice = Slice::of(1 << 18);

pub struct Meter {
    /// The ticks that have come while a guest ran unmetered, of which the kernel has yet to be told.
    ticks: AtomicU32,
    /// The same for those that have found the shim running.
    ticks_in_shim: AtomicU32,
    /// Whether the running thread is metered. While the shim has interrupted it, whether it is to go on so.
    is_on: Cell<bool>,
    /// Where the guest is while it is sent to [`look_here`].
    rip: Cell<u64>,
}

impl Meter {
    pub const fn new() -> Self {
        Self {
            ticks: AtomicU32::new(0),
            ticks_in_shim: AtomicU32::new(0),
            is_on: Cell::new(false),
            rip: Cell::new(0),
        }
    }
}

pub fn is_on() -> bool {
    this().meter.is_on.get()
}

/// The guest in the frame goes on metered.
#[cold]
pub extern "C" fn begin() {
    guard::lift_all();
    this().meter.is_on.set(true);
    this().is_entry_stepped.set(false);
    counted::start_translating();
    counted::translator().start_slice(SLICE);
}

/// The running thread enters the kernel, which says anew how it is to go on.
#[inline(always)]
pub fn end() {
    this().meter.is_on.set(false);
}

/// A guest has had so many more `ticks`, in its own code or in the cache.
pub fn count_ticks(ticks: u32) {
    this().meter.ticks.fetch_add(if is_on() { 0 } else { ticks }, Relaxed);
}

/// Pretends that a guest has had as many ticks as get it metered.
pub fn count_suspicious_ticks() {
    count_ticks(SUSPICIOUS_WORK.div_ceil(longest_tick().as_nanos() * MAX_WORK_A_NANOSECOND) as u32);
}

/// The most real time that one tick stands for.
pub fn longest_tick() -> Span {
    watchdog::TICK.max(doorbell::control_block().setup.jiffy)
}

/// The shim has had so many more `ticks`. A guest may have run for nearly all the time before each.
pub fn count_ticks_in_shim(ticks: u32) {
    this().meter.ticks_in_shim.fetch_add(ticks, Relaxed);
}

/// The kernel lets a guest go on. No guest has run between the ticks that came during its stay, so they count as one.
#[inline(always)]
pub fn leave_kernel() {
    let ticks = &this().meter.ticks_in_shim;
    if ticks.load(Relaxed) > 1 {
        ticks.store(1, Relaxed);
    }
}

/// Tells the kernel of those ticks, before the thread's stretch can end. It may then want the thread metered.
pub fn report_ticks() {
    let ticks = this().meter.ticks.swap(0, Relaxed) + this().meter.ticks_in_shim.swap(0, Relaxed);
    // The kernel heeds no tick once the stretch is metered, so none may be found later for the time until now.
    let missed = if ticks > 0 { missed_ticks::take() } else { 0 };
    missed_ticks::report_blindness();
    if ticks > 0 {
        missed_ticks::note_look();
        let is_suspicious = host::kernel().suspect(ticks + missed, longest_tick());
        this().meter.is_on.update(|is_on| is_on || is_suspicious);
    }
}

/// A signal has interrupted the guest outside the cache. Doesn't return if it is to go on metered. The
/// translator can't run a guest that has set its trap flag or has left 64-bit mode.
pub fn go_on(context: &SignalContext) {
    go_on_by(begin, context);
}

/// The same after an instruction that had to run outside the cache. It ends the slice, or a loop with one would never be looked at.
pub fn go_on_after_step(context: &SignalContext) {
    go_on_by(end_slice, context);
}

fn go_on_by(next: extern "C" fn(), context: &SignalContext) {
    if is_on() && context.is_64_bit() && context.registers.flags & TRAP_FLAG == 0 {
        trap::go_in(context, next)
    }
    end();
}

/// The gate calls this when the cache has been left. A metered guest that is on its way to a call is served at once,
/// which spares it a search for a translation of the shim, and a second pass through the gate.
pub extern "C" fn on_cache_exit() {
    counted::on_exit();
    let registers = counted::registers();
    if registers.rip == SYSCALL_ENTRY && is_on() && counted::is_translating() {
        generated::leave(&registers);
        counted::set_registers(counted::after_syscall(registers, registers.rcx));
        host::on_syscall();
    }
}

/// The slice of the guest in the frame is over.
pub extern "C" fn end_slice() {
    if !host::kernel().is_metered() {
        return end();
    }
    if !host::kernel().is_at_limit() && !watchdog::has_late_ticks() && !disturb::has_late_tick() {
        return begin();
    }
    let mut registers = counted::registers();
    this().meter.rip.set(core::mem::replace(&mut registers.rip, look_here as *const () as u64));
    counted::set_registers(registers);
}

/// The watchdog needs the context of a signal, which this raises with the guest's registers.
#[unsafe(naked)]
extern "C" fn look_here() {
    core::arch::naked_asm!("ud2");
}

/// Doesn't return if the signal was that one.
pub fn catch_look(context: &mut SignalContext) {
    if context.registers.rip != look_here as *const () as u64 {
        return;
    }
    context.registers.rip = this().meter.rip.get();
    if host::kernel().is_at_limit() {
        stepper::take_over(context, park_or_pass_limit);
    }
    watchdog::take_late_ticks(context);
    disturb::take_late_tick(context);
    go_on(context);
}

/// On another machine the watchdog may have parked the thread by now. If any inspection could, this one does.
fn park_or_pass_limit(stepper: &mut Stepper) {
    watchdog::inspect_fully(stepper);
    if host::kernel().pass_limit() {
        trap::enter(Trap::Limit, stepper.context());
    }
}
