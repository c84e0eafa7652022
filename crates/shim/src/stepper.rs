//! Runs a guest that a real signal has interrupted, one instruction at a time.
//!
//! The guest's state is always the context of the latest signal. [`Stepper::step`] returns to that
//! with the trap flag set, and the handler of the next signal comes back as if from a call. So that
//! those signals' frames don't land on the caller's, it runs lower down on the shim's stack.

use alloc::vec::Vec;
use core::arch::{asm, naked_asm};
use core::mem::offset_of;

use linux_raw_sys::general::SIGTRAP;
use tidelock_kernel::Platform;
use tidelock_kernel::platform::Registers;
use tidelock_protocol::layout::{SHIM, USER_END};
use tidelock_translate::repeated_store;
use tidelock_translate::revealing::{instruction_bytes, runs_as_translated};

use crate::platform::RealPlatform;
use crate::process::{Process, this};
use crate::trap::{SignalContext, SignalInfo};
use crate::{counted, gate, host, meter};

pub const TRAP_FLAG: u64 = 1 << 8;
pub const PUSH_FLAGS: u8 = 0x9c;
/// The largest signal frame, with AMX state, is 12 KiB, and the watchdog's may come on top.
const ROOM_FOR_SIGNALS_BYTES: usize = 64 << 10;

pub struct Stepper(*mut SignalContext);

pub enum Step {
    Done,
    /// The instruction has not run, and will fault again.
    Faulted {
        address: u64,
    },
    /// The instruction would show the trap flag to the guest, load a segment selector, need emulating, overwrite itself, or leave for the shim.
    Refused,
}

/// Abandons the handler that got `context` for `work`, after which the guest goes on from
/// wherever it has been stepped to.
pub fn take_over(context: &mut SignalContext, work: fn(&mut Stepper)) -> ! {
    extern "C" fn start(context: *mut SignalContext, work: *const ()) -> ! {
        let mut stepper = Stepper(context);
        // SAFETY: `take_over` passes such a function.
        (unsafe { core::mem::transmute::<*const (), fn(&mut Stepper)>(work) })(&mut stepper);
        meter::go_on(stepper.context());
        // SAFETY: the context is the guest's, and nothing of the shim's is left to finish.
        unsafe { resume(stepper.0) }
    }
    let stack = gate::stack();
    let lower = (stack.addr() + stack.len() - ROOM_FOR_SIGNALS_BYTES) & !15;
    // SAFETY: a guest was running, so all but the top of the stack is free.
    unsafe {
        asm!("mov rsp, {}", "call {}", in(reg) lower, sym start, in("rdi") context, in("rsi") work, options(noreturn));
    }
}

impl Stepper {
    /// Valid until the next step.
    pub fn context(&mut self) -> &mut SignalContext {
        // SAFETY: only a signal that interrupts the guest overwrites it.
        unsafe { &mut *self.0 }
    }

    pub fn registers(&mut self) -> Registers {
        let registers = self.context().registers;
        Registers { flags: gate::normal_flags(registers.flags), ..registers }
    }

    pub fn step(&mut self) -> Step {
        self.step_after(|| {})
    }

    /// `prepare` is called once the instruction's pages may be run.
    pub fn step_after(&mut self, prepare: impl FnOnce()) -> Step {
        let registers = self.context().registers;
        let rip = registers.rip;
        let is_generated = host::kernel().touches_generated_code(rip);
        if !can_step(rip) || is_generated && (!shows_nothing(rip) || overwrites_itself(&registers))
        {
            return Step::Refused;
        }
        host::kernel().open_generated_code(rip, true);
        prepare();
        self.context().registers.flags |= TRAP_FLAG;
        // SAFETY: the context is the guest's, and the instruction ends in a signal.
        let Caught { context, info } = unsafe { run_guest(self.0) };
        host::kernel().open_generated_code(rip, false);
        self.0 = context;
        self.context().registers.flags &= !TRAP_FLAG;
        // SAFETY: it is in the same frame as the context.
        let info = unsafe { &*info };
        match info.signal as u32 {
            SIGTRAP => Step::Done,
            _ => Step::Faulted { address: info.address },
        }
    }
}

pub fn code_at(rip: u64) -> impl Iterator<Item = u8> {
    (rip..USER_END).take(15).map_while(|address| {
        let mut byte = [0];
        RealPlatform.read(address, &mut byte).ok().map(|()| byte[0])
    })
}

/// The first two bytes of the instruction at `rip` after its prefixes, if they can be read.
pub fn opcode_at(rip: u64) -> [Option<u8>; 2] {
    let mut code = code_at(rip);
    [code.find(|&byte| !is_prefix(byte)), code.next()]
}

/// Whether the valid instruction at `rip` has a byte in generated code.
pub fn is_generated(rip: u64) -> bool {
    let kernel = host::kernel();
    kernel.is_generated(rip)
        || kernel.is_generated(rip + instruction_bytes(&Vec::from_iter(code_at(rip))) - 1)
}

/// Whether a single step from `rip` shows nothing of the machine. After a load of `ss` it runs one more
/// instruction, and processors differ if that is another such load.
pub fn shows_nothing(rip: u64) -> bool {
    counted::prepare();
    let code = |at| Vec::from_iter(code_at(at));
    let loads_segment = |at| opcode_at(at)[0] == Some(0x8e);
    let last = if loads_segment(rip) { rip + instruction_bytes(&code(rip)) } else { rip };
    !loads_segment(last) && [rip, last].into_iter().all(|at| runs_as_translated(&code(at)))
}

/// Whether the next instruction is a repeated store that will reach its own bytes. A translation goes on to
/// its end, but a single step does one element, after which the new bytes would run.
fn overwrites_itself(registers: &Registers) -> bool {
    let (rip, code) = (registers.rip, Vec::from_iter(code_at(registers.rip)));
    repeated_store(&code, registers).is_some_and(|stored| {
        (rip..rip + instruction_bytes(&code)).any(|it| host::kernel().store_reaches(&stored, it))
    })
}

/// The instruction that has just been stepped was `pushf`.
pub fn clear_pushed_trap_flag(context: &SignalContext) {
    // SAFETY: the guest has just written there.
    unsafe { *(context.registers.rsp as *mut u8).add(1) &= !((TRAP_FLAG >> 8) as u8) };
}

fn is_prefix(byte: u8) -> bool {
    matches!(byte, 0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf0 | 0xf2 | 0xf3)
}

fn can_step(rip: u64) -> bool {
    !SHIM.contains(&rip)
        && match opcode_at(rip) {
            // A move to a segment register, `pushf`, `popf`, the interrupts and `iret`.
            [None | Some(0x8e | 0x9c | 0x9d | 0xcc | 0xcd | 0xcf | 0xf1), _] => false,
            // A far return, call or jump.
            [Some(0xca | 0xcb), _] => false,
            [Some(0xff), Some(modrm)] if matches!(modrm >> 3 & 7, 3 | 5) => false,
            // `syscall` and `sysenter`.
            [Some(0x0f), Some(0x05 | 0x34)] => false,
            // `pop fs`, `pop gs`, `lss`, `lfs` and `lgs`.
            [Some(0x0f), Some(0xa1 | 0xa9 | 0xb2 | 0xb4 | 0xb5)] => false,
            _ => true,
        }
}

#[repr(C)]
struct Caught {
    context: *mut SignalContext,
    info: *const SignalInfo,
}

/// Ends the step that is under way, if there is one, and then doesn't return.
pub fn catch(info: &SignalInfo, context: &mut SignalContext) {
    // SAFETY: `run_guest` left these registers at that place, and
    // abandoning the signal's frame is sound because no signal was masked.
    unsafe {
        if this().stepper_waits_at.get() != 0 {
            asm!(
                "mov rsp, [rcx]",
                "mov qword ptr [rcx], 0",
                ".irp register, r15, r14, r13, r12, rbp, rbx",
                "pop \\register",
                ".endr",
                "ret",
                in("rcx") this().stepper_waits_at.as_ptr(),
                in("rax") context,
                in("rdx") info,
                options(noreturn),
            );
        }
    }
}

/// Returns by way of [`catch`].
///
/// # Safety
/// `context` is a guest's, and is bound to meet a signal. The caller's frames lie clear of the top
/// of the stack, where that signal's will go.
#[unsafe(naked)]
unsafe extern "C" fn run_guest(context: *mut SignalContext) -> Caught {
    naked_asm!(
        ".irp register, rbx, rbp, r12, r13, r14, r15",
        "push \\register",
        ".endr",
        "mov rax, [rip + {place}]",
        "mov [rax + {waiting_at}], rsp",
        "jmp {resume}",
        place = sym crate::place::shim_place,
        waiting_at = const offset_of!(Process, stepper_waits_at),
        resume = sym resume,
    );
}

/// What `sigreturn` does, without entering the real kernel.
///
/// # Safety
/// `context` is a guest's, in a frame that Linux wrote and nothing has since overwritten.
#[unsafe(naked)]
unsafe extern "C" fn resume(context: *mut SignalContext) -> ! {
    naked_asm!(
        "mov rsi, [rdi + {vector_state}]",
        "mov eax, [rsi + {saved_components}]",
        "xor edx, edx",
        "xrstor64 [rsi]",
        "add rdi, {registers}",
        "jmp {jump_to}",
        vector_state = const offset_of!(SignalContext, vector_state),
        saved_components = const gate::SAVED_COMPONENTS_AT,
        registers = const offset_of!(SignalContext, registers),
        jump_to = sym jump_to,
    );
}

/// `iretq` sets the flags and the instruction pointer together, so that a trap comes after the
/// guest's instruction.
///
/// # Safety
/// The registers are a guest's, and its vector registers have been loaded.
#[unsafe(naked)]
pub unsafe extern "C" fn jump_to(registers: *const Registers) -> ! {
    naked_asm!(
        // With the guest's nested-task flag still set, `iretq` would fault.
        "push 0; popfq",
        "mov eax, ss; push rax",
        "push [rdi + {rsp_at}]",
        "push [rdi + {flags_at}]",
        "mov eax, cs; push rax",
        "push [rdi + {rip_at}]",
        ".irp place, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0",
        "push [rdi + 8 * \\place]",
        ".endr",
        ".irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx",
        "pop \\register",
        ".endr",
        "iretq",
        rsp_at = const offset_of!(Registers, rsp),
        rip_at = const offset_of!(Registers, rip),
        flags_at = const offset_of!(Registers, flags),
    );
}
