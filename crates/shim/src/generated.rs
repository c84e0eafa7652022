//! Generated code in a native process. No work is charged for it, and no guest can tell how it runs.
//!
//! A thread that enters a closed page faults. If the translator's scan finds the page clean, it is opened, and runs in
//! place until it is written. Otherwise the thread *visits* the code cache, since only a translator sees every instruction
//! that runs. It stays until it enters the kernel, comes to clean code that has no translation, or has run only
//! clean code for a while. What the translator can't run is run as a single step.

use linux_raw_sys::general::{SIGSEGV, SIGTRAP, TRAP_TRACE};
use tidelock_kernel::Trap;
use tidelock_kernel::platform::{Exception, Registers};
use tidelock_protocol::counted::CodePage;
use tidelock_protocol::debug::Cause;
use tidelock_translate::Stop;

use crate::platform::RealPlatform;
use crate::process::this;
use crate::stepper::{self, TRAP_FLAG};
use crate::trap::{self, SignalContext, SignalInfo};
use crate::{
    cause, counted, debug, disturb, doorbell, gate, host, meter, shared_code, stay, watchdog,
};

/// The work of a visit's first slice, which takes about as long as the fault that a longer stay might save.
const MIN_VISIT_WORK: u32 = 1 << 9;
/// Each slice has twice the work of the last, up to this. That is usually far shorter than the watchdog's tick,
/// which must wait for its end.
const MAX_VISIT_WORK: u32 = 1 << 18;

/// An instruction that is being run alone.
#[derive(Clone, Copy)]
pub struct Step {
    rip: u64,
    /// Whether the guest has set the trap flag itself.
    is_guests: bool,
}

/// Doesn't return if the guest has tried to run generated code, unless its own trap flag is in the way.
pub fn catch_entry(info: &SignalInfo, context: &mut SignalContext, is_for_debugger: bool) {
    extern "C" fn enter() {
        counted::start_translating();
        let rip = counted::registers().rip;
        let opens = |address| counted::translator().open(address, rip, &mut RealPlatform);
        if this().page_to_open.take().is_some_and(opens) {
            return this().is_translated.set(false);
        }
        stay::count_fault(rip);
        visit(MIN_VISIT_WORK);
        if this().is_entry_stepped.get() {
            counted::step_for_debugger();
        }
    }
    extern "C" fn step_for_guest() {
        step(true)
    }
    let is_fetch = info.signal as u32 == SIGSEGV
        && context.trap_number == Exception::PAGE_FAULT
        && context.error_code & Exception::FETCH != 0;
    if !is_fetch || !context.is_64_bit() || !host::kernel().is_generated(info.address) {
        return;
    }
    if context.registers.flags & TRAP_FLAG != 0 {
        if stepper::shows_nothing(context.registers.rip) {
            trap::go_in(context, step_for_guest)
        }
        return;
    }
    this().is_entry_stepped.set(is_for_debugger);
    if !is_for_debugger {
        watchdog::take_late_ticks(context);
        disturb::take_late_tick(context);
        meter::go_on(context);
    }
    // A store that has closed its own page would only close it again.
    let has_closed_page = this().last_store.take() == context.registers.rip;
    this().page_to_open.set((!has_closed_page && !is_for_debugger).then_some(info.address));
    trap::go_in(context, enter)
}

pub fn visit(work: u32) {
    counted::start_translating();
    this().visit_work.set(work);
    counted::translator().start_visit(work);
}

/// The watchdog can look only at a thread that is outside the cache.
pub fn is_awaited() -> bool {
    watchdog::has_late_ticks() || disturb::has_late_tick() || this().is_entry_stepped.get()
}

/// A visit's slice is over.
fn prolong_visit() {
    if !is_awaited() && counted::translator().was_needed() {
        visit(MAX_VISIT_WORK.min(2 * this().visit_work.get()));
    } else {
        stay::go_on();
    }
}

/// What the translator must know of a native guest's `page`.
pub fn code_page(page: u64) -> Option<CodePage> {
    let kernel = host::kernel();
    let mut kind = kernel.native_code_page(page)?;
    kind.may_be_opened &=
        doorbell::control_block().setup.runs_in_place && !disturb::wants_translated(page);
    if kind.may_be_opened
        && kind.is_aliased
        && let Some((extent, writer)) = kernel.only_writer(page)
    {
        shared_code::rely_on(extent);
        kind = CodePage { is_aliased: false, is_shared: true, writer, ..kind };
    }
    Some(kind)
}

/// The thread has left the cache, with these registers.
pub fn leave(registers: &Registers) {
    let work = counted::translator().end_slice(registers);
    this().is_translated.set(false);
    if meter::is_on() {
        host::kernel().add_metered_work(work);
    } else if counted::translator().was_needed() {
        stay::earn();
    }
}

pub fn serve(stop: Stop) {
    let registers = counted::registers();
    leave(&registers);
    let may_be_generated = || host::kernel().touches_generated_code(registers.rip);
    match stop {
        Stop::SliceOver { .. } if meter::is_on() => meter::end_slice(),
        Stop::SliceOver { .. } => prolong_visit(),
        Stop::Departed => {}
        Stop::Stepped => debug::halt(Cause::Stepped),
        Stop::Syscall { next } => {
            counted::set_registers(counted::after_syscall(registers, next));
            host::serve_cold(Trap::Syscall);
        }
        // Other code must do just what it does outside the cache.
        Stop::NotExecutable { .. } if !may_be_generated() => {}
        _ if !may_be_generated() => run_natively(),
        Stop::Emulated | Stop::BadTarget if !stepper::is_generated(registers.rip) => run_natively(),
        Stop::Emulated | Stop::BadTarget => {
            host::serve_cold(Trap::Exception(Exception::PROTECTION_FAULT))
        }
        Stop::LongInvalid => host::serve_cold(cause::LONG_INVALID),
        Stop::NotExecutable { address } if host::kernel().is_generated(registers.rip) => {
            host::serve_cold(Trap::Exception(cause::fetch_fault(address)))
        }
        _ => step(false),
    }
}

/// A metered thread must come back after one instruction.
fn run_natively() {
    if meter::is_on() {
        step(false)
    }
}

fn step(is_guests: bool) -> ! {
    let rip = counted::registers().rip;
    host::kernel().open_generated_code(rip, true);
    this().generated_step.set(Some(Step { rip, is_guests }));
    // SAFETY: the frame holds the guest, and nothing of the shim's is left to finish.
    unsafe { gate::leave_for_one_instruction() }
}

/// The instruction has run, or has faulted. Returns true if the guest is simply to go on.
pub fn end_step(step: Step, info: &SignalInfo, context: &mut SignalContext) -> bool {
    host::kernel().open_generated_code(step.rip, false);
    if step.is_guests {
        return false;
    }
    let has_run = info.signal as u32 == SIGTRAP && info.code as u32 == TRAP_TRACE;
    // `popf` and `iret`.
    if !has_run || !matches!(stepper::opcode_at(step.rip), [Some(0x9d | 0xcf), _]) {
        context.registers.flags &= !TRAP_FLAG;
    }
    let is_plain = context.is_64_bit() && context.registers.flags & TRAP_FLAG == 0;
    if has_run && is_plain && this().is_entry_stepped.get() {
        trap::go_in(context, debug::after_step);
    }
    if has_run {
        meter::go_on(context);
    }
    has_run
}
