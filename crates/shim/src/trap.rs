//! Handles real signals, the slow way into the shim. A syscall from code that wasn't patched
//! arrives as `SIGSYS`. A guest's faults, and the instructions that we trap, arrive as `SIGSEGV`
//! and the like.

use core::ffi::c_void;

use linux_raw_sys::general::*;
use tidelock_kernel::Trap;
use tidelock_kernel::platform::{Exception, Registers};
use tidelock_protocol::layout::SHIM;
use tidelock_protocol::parking::SUMMONS;
use tidelock_protocol::profile::Cost;

use crate::linux::{blame_machine, real};
use crate::process::this;
use crate::{
    bytes, cause, counted, debug, displaced, disturb, gate, generated, guard, host, meter, parking,
    place, profiler, stepper, watchdog,
};

/// The start of `siginfo_t`, with the fields of a fault and of `SIGSYS`.
#[repr(C)]
pub struct SignalInfo {
    pub signal: i32,
    errno: i32,
    pub code: i32,
    pub address: u64,
    pub syscall: i32,
    pub architecture: u32,
}

impl SignalInfo {
    pub fn is_write(&self, context: &SignalContext) -> bool {
        self.signal as u32 == SIGSEGV
            && context.trap_number == Exception::PAGE_FAULT
            && context.error_code & Exception::WRITE != 0
    }
}

/// The start of `ucontext_t`.
#[repr(C)]
pub struct SignalContext {
    flags_link_and_stack: [u64; 5],
    pub registers: Registers,
    segments: u64,
    pub error_code: u64,
    pub trap_number: u64,
    old_mask_and_cr2: [u64; 2],
    pub vector_state: *const u8,
}

impl SignalContext {
    /// A far jump can take a guest to 32-bit mode, which the shim can't return to.
    pub fn is_64_bit(&self) -> bool {
        const CODE_SEGMENT: u16 = 0x33;
        self.segments as u16 == CODE_SEGMENT
    }

    /// The area in which Linux has saved the vector registers.
    pub fn vector_area(&mut self) -> &mut [u8] {
        /// `_fpx_sw_bytes.xstate_size`.
        const SIZE_AT: usize = gate::SAVED_COMPONENTS_AT + 8;
        // SAFETY: Linux has written an area of that size, which belongs to this context.
        unsafe {
            let bytes = self.vector_state.add(SIZE_AT).cast::<u32>().read();
            core::slice::from_raw_parts_mut(self.vector_state.cast_mut(), bytes as usize)
        }
    }
}

pub fn install() {
    let stack = gate::stack();
    let stack = stack_t { ss_sp: stack.cast::<c_void>(), ss_flags: 0, ss_size: stack.len() as u64 };
    let flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER | SA_RESTORER | SA_RESTART;
    let action = [on_signal as *const () as u64, flags.into(), sigreturn as *const () as u64, 0];
    let tick_action = [watchdog::on_tick as *const () as u64, action[1], action[2], 0];
    let sample_action = [profiler::on_tick as *const () as u64, action[1], action[2], 0];
    let disturb_action = [disturb::on_tick as *const () as u64, action[1], action[2], 0];
    let all_but_faults = !(1 << (SIGSEGV - 1) | 1 << (SIGBUS - 1));
    let summons_action =
        [parking::on_summons as *const () as u64, action[1], action[2], all_but_faults];
    let no_signals = 0_u64;
    // SAFETY: the calls read only their arguments. The real kernel puts a frame on the shim's
    // stack below the stack pointer, or at its top when the shim isn't using it.
    unsafe {
        real!(sigaltstack, &raw const stack);
        for signal in [SIGSYS, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP] {
            real!(rt_sigaction, signal, &raw const action, 0, size_of_val(&no_signals));
        }
        real!(rt_sigaction, SIGPROF, &raw const tick_action, 0, size_of_val(&no_signals));
        real!(
            rt_sigaction,
            profiler::SIGNAL,
            &raw const sample_action,
            0,
            size_of_val(&no_signals)
        );
        real!(
            rt_sigaction,
            disturb::SIGNAL,
            &raw const disturb_action,
            0,
            size_of_val(&no_signals)
        );
        real!(rt_sigaction, SUMMONS, &raw const summons_action, 0, size_of_val(&no_signals));
        real!(rt_sigprocmask, SIG_SETMASK, &raw const no_signals, 0, size_of_val(&no_signals));
    }
}

#[unsafe(naked)]
extern "C" fn sigreturn() {
    core::arch::naked_asm!("mov eax, {}", "jmp {}", const __NR_rt_sigreturn, sym gate::real_syscall);
}

pub extern "C" fn on_signal(signal: i32, info: &mut SignalInfo, context: &mut SignalContext) {
    gate::allow_unaligned_access();
    if info.code <= 0 {
        blame_machine(format_args!("a guest was sent signal {signal} from outside"));
    }
    // Pages past the end of a guest's file are inaccessible, so this is never the guest's doing.
    if signal as u32 == SIGBUS
        && matches!(info.code as u32, BUS_ADRERR | BUS_MCEERR_AR | BUS_MCEERR_AO)
    {
        blame_machine(format_args!(
            "this machine could not provide a page of a mapped file; free memory or disk space"
        ));
    }
    if parking::catch(info, context)
        || place::open_piece(info, context)
        || crate::first_stores::catch(info, context)
    {
        return;
    }
    let is_fault = signal as u32 == SIGSEGV && context.trap_number == Exception::PAGE_FAULT;
    // The watchdog's steps are rationed by real time, so they would only blur the counts.
    if this().stepper_waits_at.get() == 0 {
        profiler::count(if is_fault { Cost::Faults } else { Cost::Traps });
    }
    meter::catch_look(context);
    if this().generated_step.take().is_some_and(|step| generated::end_step(step, info, context)) {
        return;
    }
    if counted::on_signal(info, context) {
        return;
    }
    let rip = context.registers.rip;
    if let Some(recovery) = bytes::recovery_from(rip) {
        if guard::catch(info, context).is_some() {
            return;
        }
        context.registers.rip = recovery;
        return;
    }
    stepper::catch(info, context);
    let is_for_debugger = debug::is_stepping();
    if debug::intercept(info, context) {
        return;
    }
    // After a bad return, only the stack says that it was the shim that was running.
    if SHIM.contains(&rip) || gate::is_on_stack(context.registers.rsp) {
        panic!("signal {signal} at {rip:#x}, for address {:#x}", info.address);
    }
    generated::catch_entry(info, context, is_for_debugger);
    let original = if signal as u32 == SIGSYS { None } else { displaced::original_of(rip) };
    if signal as u32 == SIGTRAP && info.code as u32 == TRAP_TRACE {
        match displaced::depth_in_jump(original.unwrap_or(rip)) {
            // The guest's trap flag has stepped only our jump. Its own instruction comes next.
            Some(0) if original.is_some() => return,
            Some(1..) => {
                context.registers.rip = original.unwrap_or(rip);
                enter(Trap::Unsupported("a single step into a patch"), context)
            }
            _ => {}
        }
    }
    if let Some(original) = original {
        context.registers.rip = original;
        info.address = if info.address == rip { original } else { info.address };
    } else if matches!(signal as u32, SIGSEGV | SIGBUS | SIGFPE | SIGILL)
        && (info.address != rip || matches!(signal as u32, SIGFPE | SIGILL))
        && let Some((original, mask)) = displaced::original_in_detour(rip)
    {
        context.registers.rip = original;
        info.address = if info.address == rip { original } else { info.address };
        context.registers.rax = mask.map_or(context.registers.rax, u64::from);
    }
    enter(cause::of(info, context), context)
}

/// Takes the guest that a signal has interrupted into the kernel.
pub fn enter(cause: Trap, context: &SignalContext) -> ! {
    this().cause.set(cause);
    go_in(context, on_trap)
}

/// Moves the interrupted guest's registers into the gate's frame, and calls `handler` as if the
/// guest had come in by a jump. The guest is resumed through the gate, and not by `sigreturn`.
pub fn go_in(context: &SignalContext, handler: extern "C" fn()) -> ! {
    let flags = gate::normal_flags(context.registers.flags);
    let registers = Registers { flags, ..context.registers };
    // SAFETY: a guest was running, so the shim is using neither the frame nor its stack.
    unsafe {
        gate::registers().write(registers);
        gate::enter_from_signal(context.vector_state, handler)
    }
}

extern "C" fn on_trap() {
    if counted::is_on() {
        counted::end_slice();
    }
    if let Trap::Exception(exception) = this().cause.get() {
        cause::refuse_if_machines_differ(&exception, counted::registers().rip);
    }
    host::serve_cold(this().cause.get());
}

/// The guest has reached a patched instruction, whose trampoline saves the cost of a real trap. The
/// kernel sees the fault that the instruction would have raised. With `--no-fast-path` it does raise it.
pub extern "C" fn on_instruction() {
    if !this().wants_traps.get() {
        host::serve(Trap::Exception(Exception::PROTECTION_FAULT));
    }
}

pub extern "C" fn on_computation() {
    let registers = counted::registers();
    counted::set_registers(Registers { rip: registers.rax, rax: gate::saved_rax(), ..registers });
    on_instruction();
}
