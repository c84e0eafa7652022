//! Generated code in a native process runs from the code cache, since only a translator sees every
//! instruction that runs. No work is charged for it, and no guest can tell.
//!
//! A thread that enters such a page faults. It then stays in the cache until it enters the kernel, is [interrupted](interrupt),
//! or comes to a file's code that is [not worth translating](wants_block). What the translator can't run is run as a single step.

use linux_raw_sys::general::{SIGSEGV, SIGTRAP, TRAP_TRACE};
use tidelock_kernel::Trap;
use tidelock_kernel::platform::{Exception, Registers};
use tidelock_protocol::debug::Cause;
use tidelock_translate::{Interruption, Stop};

use crate::process::this;
use crate::stepper::{self, TRAP_FLAG};
use crate::trap::{self, SignalContext, SignalInfo};
use crate::{cause, counted, coverage, debug, disturb, gate, host, meter, watchdog};

/// Around a file's page that is in doubt lies code that needs no translating, and each process pays for its own
/// translations in memory. So a block of that code is translated only once so many faults have paid for it.
const FAULTS_A_BLOCK: u32 = 64;
/// A fault in generated code pays for this many, since such code keeps calling its runtime. No stay buys more in a row.
const BLOCKS_A_FAULT: u32 = 16;
/// A stay also outlasts one syscall for so many faults, or a hot page would fault after every call.
const FAULTS_A_CALL: u32 = 128;
const MAX_CALLS: u32 = 64;
/// Metering translates all that a program runs, often only at its start. It is taken to be over after so many faults,
/// and after four times as many for each time that this was wrong.
const FAULTS_AFTER_METERING: u32 = 32;
const TIDYINGS_AFTER_METERING: u32 = 2;
const MAX_DROPS: u8 = 8;
/// The cache is then dropped if this percentage of its blocks count. The others may have to be translated again, which among
/// many hosts is worth the memory sooner. See journal/tors-overhead.md.
const MOSTLY_METERED: usize = 80;
const PARTLY_METERED: usize = 20;

/// What a program's stays in the cache have cost, which decides how far the next one goes.
#[derive(Clone, Copy)]
pub struct Stays {
    faults: u32,
    /// What faults have paid, and no block has cost yet.
    credit: u32,
    /// After how many more faults or tidyings with no metering in between its cache may be dropped, and how often it has been.
    faults_to_drop: u32,
    tidyings_to_drop: u32,
    drops: u8,
    /// How many more blocks this stay may buy.
    blocks_left: u32,
    /// The low half of the address at which the last stay has ended for want of a block, unless a syscall has come since.
    declined_at: Option<u32>,
    /// Whether the thread is being stepped to a place at which its stay can end.
    is_ending: bool,
}

impl Stays {
    pub const NONE: Self = Self {
        faults: 0,
        credit: 0,
        faults_to_drop: 0,
        tidyings_to_drop: 0,
        drops: 0,
        blocks_left: 0,
        declined_at: None,
        is_ending: false,
    };
}

/// Whether to translate the block of a file's code at `address`. If not, the stay ends and the block runs in place.
/// Blocks are bought only from a place at which a stay has ended before, and a fault has followed. So a thread that never
/// comes to generated code, such as a JVM's compiler, buys none. Coverage must see trampolines too.
pub fn wants_block(address: u64) -> bool {
    if coverage::is_on() {
        return true;
    }
    let (mut stays, address) = (this().stays.get(), address as u32);
    if stays.blocks_left == 0 && counted::way_back(address).get() == address {
        stays.blocks_left = BLOCKS_A_FAULT;
    }
    let is_wanted = stays.blocks_left > 0 && stays.credit >= FAULTS_A_BLOCK;
    if is_wanted {
        stays.blocks_left -= 1;
        stays.credit -= FAULTS_A_BLOCK;
    } else {
        stays.declined_at = Some(address);
    }
    this().stays.set(stays);
    is_wanted
}

/// The host [tidies](crate::tidying). A program that has no more use for its cache takes no faults that would drop it.
pub fn tidy(has_many_hosts: bool) {
    let mut stays = this().stays.get();
    let is_due = stays.tidyings_to_drop == 1 && stays.drops < MAX_DROPS;
    let percent = if has_many_hosts { PARTLY_METERED } else { MOSTLY_METERED };
    if is_due && !counted::is_on() && counted::drop_metered_cache(percent) {
        stays.drops += 1;
    }
    stays.tidyings_to_drop = stays.tidyings_to_drop.saturating_sub(1);
    this().stays.set(stays);
}

/// An instruction that is being run alone.
#[derive(Clone, Copy)]
pub struct Step {
    rip: u64,
    /// Whether the guest has set the trap flag itself.
    is_guests: bool,
}

/// Doesn't return if the guest has tried to run generated code, unless its own trap flag is in the way.
pub fn catch_entry(info: &SignalInfo, context: &mut SignalContext, is_for_debugger: bool) {
    extern "C" fn enter_generated() {
        enter(false)
    }
    extern "C" fn enter_doubtful() {
        enter(true)
    }
    fn enter(is_in_doubt: bool) {
        let stays = this().stays.get();
        let Stays { faults, credit, declined_at, faults_to_drop, mut drops, .. } = stays;
        if faults_to_drop == 1 && drops < MAX_DROPS && counted::drop_metered_cache(MOSTLY_METERED) {
            drops += 1;
        }
        let faults_to_drop = faults_to_drop.saturating_sub(1);
        let earned = if is_in_doubt { 1 } else { BLOCKS_A_FAULT * FAULTS_A_BLOCK };
        let (faults, credit) = (faults.saturating_add(1), credit.saturating_add(earned));
        let begun = Stays { blocks_left: 0, declined_at: None, is_ending: false, ..stays };
        this().stays.set(Stays { faults, credit, faults_to_drop, drops, ..begun });
        this().calls_to_stay.set(MAX_CALLS.min(faults / FAULTS_A_CALL) as u8);
        counted::start_translating();
        if let Some(address) = declined_at {
            counted::way_back(address).set(address);
        }
        if meter::is_on() {
            counted::translator().start_slice(meter::SLICE);
        } else {
            counted::translator().start_lean_slice();
        }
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
    let is_doubtful = !host::kernel().is_all_generated(info.address);
    trap::go_in(context, if is_doubtful { enter_doubtful } else { enter_generated })
}

/// The guest in the frame comes back from a syscall, and goes on in the cache if its stay still lasts.
#[inline(always)]
pub fn stay_after_call() {
    #[cold]
    fn stay() {
        this().calls_to_stay.update(|calls| calls - 1);
        go_on_in_cache();
    }
    if this().calls_to_stay.get() != 0 {
        stay();
    }
}

/// The guest in the frame comes back from the kernel, and is spared the fault with which a stay begins.
fn go_on_in_cache() {
    this().stays.update(|stays| Stays { blocks_left: 0, declined_at: None, ..stays });
    let is_stepped = counted::registers().flags & TRAP_FLAG != 0
        || debug::is_stepping()
        || this().is_entry_stepped.get();
    let is_outside = this().has_code_cache.get() && !this().is_translated.get();
    if is_outside && !is_stepped && !has_late_ticks() {
        counted::start_translating();
        counted::translator().start_lean_slice();
    }
}

fn has_late_ticks() -> bool {
    watchdog::has_late_ticks() || disturb::has_late_tick()
}

/// Whether the thread, which has just left a lean translation, is to end its stay so that a tick can look at it.
#[inline]
pub fn is_awaited() -> bool {
    has_late_ticks()
        && counted::translator().is_lean()
        && !this().is_entry_stepped.get()
        && !coverage::is_on()
}

/// A tick has come in the cache, where the thread can't be looked at. If nothing else would end its stay, this does,
/// and the thread goes on in place or faults at once. If that `is_urgent`, the thread is stepped to where it can.
pub fn interrupt(context: &mut SignalContext, is_urgent: bool) {
    if !counted::translator().is_lean() {
        return;
    }
    let place = counted::translator().interrupt(context.registers.rip);
    let is_ending = place == Interruption::Between && (is_urgent || this().stays.get().is_ending);
    set_ending(context, is_ending);
    if let Interruption::At(rip) = place {
        context.registers.rip = rip;
        leave(&context.registers);
    }
}

/// No guest's own trap flag is ever set in the cache.
fn set_ending(context: &mut SignalContext, is_ending: bool) {
    this().stays.update(|stays| Stays { is_ending, ..stays });
    context.registers.flags =
        context.registers.flags & !TRAP_FLAG | if is_ending { TRAP_FLAG } else { 0 };
}

/// Returns true if this signal from the cache is only for a step that [`interrupt`] has asked for.
pub fn catch_ending(info: &SignalInfo, context: &mut SignalContext) -> bool {
    if !this().stays.get().is_ending {
        return false;
    }
    let is_step = info.signal as u32 == SIGTRAP && info.code as u32 == TRAP_TRACE;
    if is_step {
        interrupt(context, true);
    } else {
        set_ending(context, false);
    }
    is_step
}

/// The thread has left the cache, with these registers.
pub fn leave(registers: &Registers) {
    let work = counted::translator().end_slice(registers);
    this().is_translated.set(false);
    if meter::is_on() {
        this().stays.update(|stays| Stays {
            faults_to_drop: FAULTS_AFTER_METERING << (2 * stays.drops),
            tidyings_to_drop: TIDYINGS_AFTER_METERING << (2 * stays.drops),
            ..stays
        });
        host::kernel().add_metered_work(work);
    }
}

pub fn serve(stop: Stop) {
    let registers = counted::registers();
    leave(&registers);
    let may_be_generated = || host::kernel().touches_generated_code(registers.rip);
    match stop {
        Stop::SliceOver { .. } if meter::is_on() => meter::end_slice(),
        Stop::SliceOver { .. } | Stop::Declined => {}
        Stop::Stepped => debug::halt(Cause::Stepped),
        Stop::Syscall { next } => {
            counted::set_registers(counted::after_syscall(registers, next));
            host::serve_cold(Trap::Syscall);
            stay_after_call();
        }
        // Other code must do just what it does outside the cache.
        Stop::NotExecutable { .. } if !may_be_generated() => {}
        _ if !may_be_generated() => run_natively(),
        Stop::Emulated | Stop::BadTarget if !stepper::is_generated(registers.rip) => run_natively(),
        Stop::Emulated | Stop::BadTarget => {
            host::serve_cold(Trap::Exception(Exception::PROTECTION_FAULT));
            if host::kernel().is_generated(counted::registers().rip) {
                go_on_in_cache();
            }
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
        meter::go_on_after_step(context);
    }
    has_run
}
