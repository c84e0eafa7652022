//! A debugger's hold on the host. A breakpoint or a step halts the running thread here, between two
//! of its instructions and without a visit to the scheduler, and it goes on from here too.

use alloc::vec::Vec;

use linux_raw_sys::general::{SI_KERNEL, SIGTRAP, TRAP_TRACE};
use tidelock_protocol::debug::{self, Cause, Request};
use tidelock_protocol::layout::SHIM;
use tidelock_protocol::mailbox::TurnReport;

use crate::process::this;
use crate::stepper::{self, PUSH_FLAGS, TRAP_FLAG};
use crate::trap::{self, SignalContext, SignalInfo};
use crate::{counted, gate, guard, host, mailbox, meter};

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    None,
    /// The debugger has asked for one.
    Wanted,
    Running,
    /// The instruction leaves the trap flag on the guest's stack.
    PushingFlags,
}

fn replace_step(step: Step) -> Step {
    this().debugger_step.replace(step)
}

pub fn is_stepping() -> bool {
    this().debugger_step.get() != Step::None
}

/// Answers requests for as long as the host is woken for those.
#[cold]
pub fn answer_requests() {
    while let Some(request) = mailbox::request() {
        if let Request::Direct { steps, .. } = request {
            replace_step(if steps { Step::Wanted } else { Step::None });
        }
        let place = host::kernel().place_for(request);
        match place {
            Some(space) if space != host::here() => {
                mailbox::reply(&host::remote_call(space, answer))
            }
            _ => mailbox::reply(&answer()),
        }
    }
}

fn answer() -> Vec<u8> {
    let request = mailbox::request().expect("one is being answered");
    match request {
        Request::Guard { process, page } => {
            let protection = host::kernel().writable(host::here(), process, page);
            protection.into_iter().for_each(|protection| guard::set(page, protection));
        }
        Request::Unguard { .. } => guard::lift_all(),
        Request::InsertBreakpoint { .. } => counted::flush(),
        _ => {}
    }
    host::kernel().answer(request, host::here())
}

/// Holds the thread whose registers are in the frame. It runs on when this returns.
#[cold]
pub fn halt(cause: Cause) {
    // SAFETY: the frame is ours until we return to the gate.
    let registers = unsafe { *gate::registers() };
    let halt = host::kernel().halt(cause, &registers);
    meter::end();
    replace_step(Step::None);
    mailbox::tell_debugger(&debug::encode(&halt));
    host::yield_turn(TurnReport::HALTED, halt.at);
    if replace_step(Step::None) == Step::Wanted {
        step(registers.rip);
    }
}

/// A step into the kernel ends when the thread comes back, which the debugger watches for.
fn step(rip: u64) {
    if counted::is_on() {
        return counted::step_for_debugger();
    }
    replace_step(match stepper::opcode_at(rip) {
        // These would hand the trap flag on in `r11`.
        [Some(0x0f), Some(0x05 | 0x34)] => return,
        [Some(PUSH_FLAGS), _] => Step::PushingFlags,
        _ => Step::Running,
    });
    // SAFETY: the frame holds the guest, and nothing of the shim's is left to finish.
    unsafe { gate::leave_for_one_instruction() }
}

/// Deals with a signal that is the debugger's doing. Returns true if the guest is simply to go on.
#[inline]
pub fn intercept(info: &SignalInfo, context: &mut SignalContext) -> bool {
    let step = replace_step(Step::None);
    if step != Step::None {
        context.registers.flags &= !TRAP_FLAG;
    }
    if let Some(page) = guard::catch(info, context) {
        this().stored_page.set(page);
        trap::go_in(context, before_store)
    }
    if info.signal as u32 != SIGTRAP {
        return false;
    }
    if info.code as u32 == TRAP_TRACE && matches!(step, Step::Running | Step::PushingFlags) {
        if step == Step::PushingFlags {
            stepper::clear_pushed_trap_flag(context);
        }
        // The vDSO jumps straight to the gate.
        if SHIM.contains(&context.registers.rip) {
            return true;
        }
        trap::go_in(context, after_step)
    }
    let address = context.registers.rip.wrapping_sub(1);
    if info.code as u32 == SI_KERNEL && host::kernel().has_breakpoint(host::here(), address) {
        context.registers.rip = address;
        trap::go_in(context, at_breakpoint)
    }
    false
}

pub extern "C" fn after_step() {
    halt(Cause::Stepped);
}

extern "C" fn before_store() {
    halt(Cause::Store { page: this().stored_page.get() });
}

extern "C" fn at_breakpoint() {
    halt(Cause::Breakpoint);
}
