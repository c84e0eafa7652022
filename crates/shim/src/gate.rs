//! The gate: how control passes from a guest into the shim and back. It does for the simulated
//! kernel what `entry_64.S` does for Linux, but within one process and with no change of privilege.
//!
//! # Going in
//!
//! | entry | reached from |
//! |---|---|
//! | `syscall_entry` | the trampoline of a patched `syscall` instruction, with the return address in `rcx` |
//! | `INSTRUCTION_ENTRY`, `COMPUTATION_ENTRY` | the trampoline of an instruction that we emulate, such as `rdtsc` or `fsin` |
//! | `cache_entry` | translated code that leaves the code cache |
//! | `enter_from_signal` | the handler of a real signal: `SIGSYS` for an unpatched syscall, a fault, or the watchdog's timer |
//!
//! Each ends up on the shim's own stack, with the guest's general registers and `xmm0` to `xmm15`
//! saved in the [`Frame`], and calls a handler in Rust. The guest's stack is never touched, so its
//! red zone survives, and a small stack such as a goroutine's can't overflow.
//!
//! ```text
//!   low addresses                              high addresses
//!   | the shim's stack, growing down  <--  | Frame: xmm, registers, scratch |
//! ```
//!
//! # Coming out
//!
//! When the handler returns, `leave_to_guest` loads the registers from the frame and jumps to the
//! saved `rip`. To switch threads, the kernel simply overwrites the frame. Nothing stays on the
//! shim's stack from one entry to the next, which is why one stack serves all threads, and why a
//! signal's frame can be abandoned instead of returned from.
//!
//! The shim never uses the rest of the processor's state: x87, the upper halves of vector
//! registers, and the segment bases. Those stay in the processor, and [`save_cpu`] and [`load_cpu`]
//! move them only when the kernel switches to another thread.
//!
//! The gate also holds `real_syscall`, the one `syscall` instruction that the seccomp filter lets
//! through to the real kernel (see [`crate::filter`]).

use core::arch::{asm, global_asm};
use core::mem::{MaybeUninit, offset_of};

use tidelock_kernel::platform::{CpuState, Registers};
use tidelock_protocol::layout::{
    COMPUTATION_ENTRY, FENCE_COUNT, FENCE_SCRATCH, INSTRUCTION_ENTRY, SYSCALL_ENTRY,
};
use tidelock_protocol::xsave::{self, X87_REGISTERS, XMM, YMM_HIGH};

use crate::extended_state;
use crate::process::this;
use crate::trap::SignalContext;

pub const STACK_BYTES: usize = 512 << 10;

/// The flags that a program controls, but for the trap flag.
const OWN_FLAGS: u64 = 0x24_4cd5;
const ALIGNMENT_CHECK: u64 = 1 << 18;
/// These can be restored cheaply. The rest of [`OWN_FLAGS`] are cleared while the shim runs, and
/// restoring them takes a slow `popfq`.
const ARITHMETIC_FLAGS: u64 = 0x8d5;
const FIXED_FLAGS: u64 = 0x202;

/// `_fpx_sw_bytes.xfeatures`, which Linux puts in the unused end of a signal's legacy `xsave` area.
pub const SAVED_COMPONENTS_AT: usize = 472;

#[repr(C, align(64))]
pub struct Frame {
    xmm: [u8; 256],
    pub registers: Registers,
    /// Scratch space for the guest's `rsp` on the way in, and for its `rip` on the way out, when no
    /// register is free.
    guest_rsp: u64,
    target: u64,
}

#[repr(C)]
struct Stack {
    /// Short of a whole page, so that the busy end of the stack and the frame share one.
    bytes: [u8; STACK_BYTES - 640],
    frame: Frame,
}

#[unsafe(link_section = ".bss.stack")]
// SAFETY: it is all integers.
static mut STACK: Stack = unsafe { core::mem::zeroed() };

global_asm!(
    ".set FRAME, {stack} + {frame}",
    ".set REGISTERS, FRAME + {registers}",
    ".section .text.entry, \"ax\"",
    ".globl syscall_entry, enter_from_signal, leave_to_guest, leave_for_one_instruction",
    ".globl cache_entry, real_syscall, _start",
    //
    "syscall_entry:",
    "    mov [rip + FRAME + {guest_rsp}], rsp",
    "    lea rsp, [rip + REGISTERS + {registers_bytes}]",
    "    pushfq",
    "    mov r11, [rsp]",
    "    push rcx",
    "    push qword ptr [rip + FRAME + {guest_rsp}]",
    "    .irp register, rcx, rax, rdx, rbx, rbp, rsi, rdi, r15, r14, r13, r12, r11, r10, r9, r8",
    "    push \\register",
    "    .endr",
    "    lea rbx, [rip + {on_syscall}]",
    "    test r11d, {rare_flags}",
    "    jz 2f",
    "    push 0",
    "    popfq",
    "2:  lea rsp, [rip + FRAME]",
    "    .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
    "    movaps [rsp + 16 * \\n], xmm\\n",
    "    .endr",
    "    call rbx",
    "leave_to_guest:",
    "    lea rsp, [rip + FRAME]",
    "    mov rax, [rip + REGISTERS + {rip_at}]",
    "    mov rcx, [rip + {place}]",
    "    cmp byte ptr [rcx + {is_translated}], 0",
    "    jne 7f",
    "5:  mov [rip + FRAME + {target}], rax",
    "    .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
    "    movaps xmm\\n, [rsp + 16 * \\n]",
    "    .endr",
    "    mov rax, [rip + REGISTERS + {flags_at}]",
    "    test eax, {rare_flags}",
    "    jnz 4f",
    // `popfq` is slow. This sets the overflow flag, and then the other arithmetic ones.
    "    mov ecx, eax; shr ecx, 11; and ecx, 1; add cl, 0x7f",
    "    mov ah, al; sahf",
    "3:  lea rsp, [rip + REGISTERS]",
    "    .irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp",
    "    pop \\register",
    "    .endr",
    "    jmp [rip + FRAME + {target}]",
    "4:  and eax, {own_flags}",
    "    push rax",
    "    popfq",
    "    jmp 3b",
    "7:  call {resume_counted}",
    "    jmp 5b",
    //
    // Takes the saved vector state and the function to call. It abandons the signal's frame,
    // which is cheaper than `sigreturn`, and sound because no signal was masked.
    "enter_from_signal:",
    "    push 0",
    "    popfq",
    "    mov rbx, rsi",
    "    mov eax, [rdi + {saved_components}]",
    "    xor edx, edx",
    "    xrstor64 [rdi]",
    "    jmp 2b",
    //
    "real_syscall:",
    "    syscall",
    "    jmp r12",
    //
    "_start:",
    "    lea rsp, [rip + FRAME]",
    "    call {learn_place}",
    "    call {create_process}",
    "    call {launch}",
    "    jmp leave_to_guest",
    //
    "leave_for_one_instruction:",
    "    lea rsp, [rip + FRAME]",
    "    .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
    "    movaps xmm\\n, [rsp + 16 * \\n]",
    "    .endr",
    "    lea rdi, [rip + REGISTERS]",
    "    or qword ptr [rdi + {flags_at}], {trap_flag}",
    "    jmp {jump_to}",
    //
    // An entry that keeps all registers, and takes `rdx` for the guest's `rip`.
    ".macro ENTRY handler",
    "    mov [rip + FRAME + {guest_rsp}], rsp",
    "    lea rsp, [rip + REGISTERS + {registers_bytes}]",
    "    pushfq",
    "    push rdx",
    "    push qword ptr [rip + FRAME + {guest_rsp}]",
    "    .irp register, rcx, rax, rdx, rbx, rbp, rsi, rdi, r15, r14, r13, r12, r11, r10, r9, r8",
    "    push \\register",
    "    .endr",
    "    lea rbx, [rip + \\handler]",
    "    test dword ptr [rip + REGISTERS + {flags_at}], {rare_flags}",
    "    jz 2b",
    "    push 0",
    "    popfq",
    "    jmp 2b",
    ".endm",
    ".org {instruction_entry}",
    "    ENTRY {on_instruction}",
    "cache_entry:",
    "    ENTRY {on_cache_exit}",
    ".org {computation_entry}",
    "    ENTRY {on_computation}",
    computation_entry = const COMPUTATION_ENTRY - SYSCALL_ENTRY,
    on_computation = sym crate::trap::on_computation,
    on_cache_exit = sym crate::meter::on_cache_exit,
    resume_counted = sym crate::counted::resume,
    place = sym crate::place::shim_place,
    is_translated = const offset_of!(crate::process::Process, is_translated),
    instruction_entry = const INSTRUCTION_ENTRY - SYSCALL_ENTRY,
    on_instruction = sym crate::trap::on_instruction,
    stack = sym STACK,
    frame = const offset_of!(Stack, frame),
    registers = const offset_of!(Frame, registers),
    registers_bytes = const size_of::<Registers>(),
    guest_rsp = const offset_of!(Frame, guest_rsp),
    target = const offset_of!(Frame, target),
    rip_at = const offset_of!(Registers, rip),
    flags_at = const offset_of!(Registers, flags),
    trap_flag = const crate::stepper::TRAP_FLAG,
    jump_to = sym crate::stepper::jump_to,
    own_flags = const OWN_FLAGS,
    rare_flags = const OWN_FLAGS & !ARITHMETIC_FLAGS,
    saved_components = const SAVED_COMPONENTS_AT,
    on_syscall = sym crate::host::on_syscall,
    learn_place = sym crate::place::learn,
    create_process = sym crate::process::create,
    launch = sym crate::launch::launch,
);

// SAFETY: the assembly above defines them, with these signatures.
unsafe extern "C" {
    pub fn syscall_entry();
    /// Where translated code leaves the cache.
    pub fn cache_entry();
    /// The only `syscall` instruction that the filter lets through. Only assembly jumps to it, with
    /// the way back in `r12`: after a long sleep, a `ret` would wait for the stack to be fetched.
    pub fn real_syscall();
    pub fn leave_for_one_instruction() -> !;
    pub fn enter_from_signal(vector_state: *const u8, handler: extern "C" fn()) -> !;
}

pub fn stack() -> *mut [u8] {
    // SAFETY: it only takes an address.
    unsafe { &raw mut STACK.bytes }
}

pub fn is_on_stack(address: u64) -> bool {
    (address as usize).wrapping_sub(stack().addr()) < STACK_BYTES
}

/// The guest's saved registers. They are valid while the shim is handling an entry.
pub fn registers() -> *mut Registers {
    // SAFETY: it only takes an address.
    unsafe { &raw mut STACK.frame.registers }
}

/// Clears the alignment-check flag. Every signal handler calls this first, because Linux enters a
/// handler with that flag as the guest had it. The other flags are left alone, since `sigreturn`
/// doesn't restore them all.
#[inline(always)]
pub fn allow_unaligned_access() {
    // SAFETY: it changes only that flag.
    unsafe {
        asm!(
            "pushfq", "btr qword ptr [rsp], {bit}", "jnc 2f", "push [rsp]", "popfq", "2: add rsp, 8",
            bit = const ALIGNMENT_CHECK.ilog2(),
        );
    }
}

/// The guest's saved `xmm0` to `xmm15`. They are valid while the shim is handling an entry.
pub fn xmm() -> *mut [u8; 256] {
    // SAFETY: it only takes an address.
    unsafe { &raw mut STACK.frame.xmm }
}

/// Drops the flags, such as the resume flag, that would show whether the guest came in by a trap or
/// by a jump.
pub fn normal_flags(flags: u64) -> u64 {
    flags & OWN_FLAGS | FIXED_FLAGS
}

#[repr(C, align(64))]
struct XsaveArea([u8; xsave::AREA_BYTES]);

const X87_CONTROL: core::ops::Range<usize> = 0..5;
pub const INITIAL_X87_CONTROL: [u8; 5] = [0x7f, 0x03, 0, 0, 0];

pub fn save_cpu(state: &mut CpuState) {
    // SAFETY: the frame is ours.
    let in_use = read_model_registers(state, unsafe { &*xmm() });
    state.extra = extended_state::save();
    this().x87_is_initial.set(in_use & xsave::X87 == 0);
}

/// What [`save_cpu`] would give for a guest that a signal has interrupted, and that will go on from `context`.
/// The signal's own area has more in it: the address of the last x87 instruction, which may be a translation's,
/// and gaps that Linux sometimes clears.
pub fn cpu_of(context: &mut SignalContext) -> CpuState {
    // SAFETY: Linux wrote the area. The shim uses only the lower halves of the vector registers, which are declared clobbered.
    unsafe {
        asm!(
            "mov eax, [rdi + {saved_components}]", "xrstor64 [rdi]",
            saved_components = const SAVED_COMPONENTS_AT,
            in("rdi") context.vector_state, in("edx") 0, clobber_abi("C"),
        );
    }
    let mut state = CpuState { extra: extended_state::peek(), ..CpuState::default() };
    read_model_registers(&mut state, &context.vector_area()[XMM]);
    state
}

/// Fills in all but `extra` from the processor and `xmm`. Returns the components that are in use.
#[inline(always)]
fn read_model_registers(state: &mut CpuState, xmm: &[u8]) -> u8 {
    let mut area = MaybeUninit::<XsaveArea>::uninit();
    // SAFETY: the area is aligned, and holds the components asked for. Afterwards it has plain
    // bytes, of which only those written are used.
    let area = unsafe {
        asm!("xsave64 [{}]", in(reg) area.as_mut_ptr(), in("eax") u32::from(xsave::COMPONENTS), in("edx") 0);
        &area.assume_init_ref().0
    };
    state.xsave[XMM].copy_from_slice(xmm);
    [state.fs_base, state.gs_base] = segment_bases();
    // Copy only what means something: not the pointers to the last x87 instruction, which some
    // processors leave out, and no component that is marked as being in its initial state.
    let in_use = area[xsave::IN_USE_AT];
    state.xsave[..xsave::MXCSR_AT].fill(0);
    state.xsave[X87_CONTROL].copy_from_slice(&INITIAL_X87_CONTROL);
    state.xsave[X87_REGISTERS].fill(0);
    state.xsave[YMM_HIGH].fill(0);
    let mut keep = |part: core::ops::Range<usize>| {
        state.xsave[part.clone()].copy_from_slice(&area[part]);
    };
    keep(xsave::MXCSR_AT..xsave::MXCSR_AT + 2);
    if in_use & xsave::X87 != 0 {
        keep(X87_CONTROL);
        X87_REGISTERS.step_by(16).for_each(|register| keep(register..register + 10));
    }
    if in_use & xsave::AVX != 0 {
        keep(YMM_HIGH);
    }
    in_use
}

pub fn load_cpu(state: &CpuState) {
    let bytes = &state.xsave;
    let uses_x87 = bytes[X87_CONTROL] != INITIAL_X87_CONTROL || !is_zero(&bytes[X87_REGISTERS]);
    // Upper halves that count as in use slow SSE code down on some processors.
    let uses_avx = !is_zero(&bytes[YMM_HIGH]);
    // SAFETY: the kernel has checked the state. The shim uses no x87, floating point, segment base
    // or upper half of a vector register, and the lower halves are declared clobbered where they
    // change. The frame is ours.
    unsafe {
        if this().x87_is_initial.take() && !uses_x87 && !uses_avx {
            asm!("vzeroupper", "ldmxcsr [{}]", in(reg) &raw const bytes[xsave::MXCSR_AT]);
        } else {
            let mut area = XsaveArea(*bytes);
            area.0[xsave::IN_USE_AT] =
                xsave::SSE | (xsave::X87 * u8::from(uses_x87)) | (xsave::AVX * u8::from(uses_avx));
            asm!(
                "xrstor64 [{}]", in(reg) &raw const area,
                in("eax") u32::from(xsave::COMPONENTS), in("edx") 0, clobber_abi("C"),
            );
        }
        asm!("wrfsbase {}", "wrgsbase {}", in(reg) state.fs_base, in(reg) state.gs_base);
        (*xmm()).copy_from_slice(&bytes[XMM]);
    }
    extended_state::load(state.extra.as_deref());
}

/// The guest's `fs` and `gs` bases. Neither the shim nor a real signal changes them.
pub fn segment_bases() -> [u64; 2] {
    let (fs, gs);
    // SAFETY: the engine has checked that the machine allows these instructions.
    unsafe { asm!("rdfsbase {}", "rdgsbase {}", out(reg) fs, out(reg) gs, options(nostack)) };
    [fs, gs]
}

pub fn set_segment_bases([fs, gs]: [u64; 2]) {
    // SAFETY: as above, and the shim uses neither.
    unsafe { asm!("wrfsbase {}", "wrgsbase {}", in(reg) fs, in(reg) gs, options(nostack)) };
}

/// The counter that the trampolines of patched fence instructions update.
pub fn fence_count() -> u32 {
    // SAFETY: the linker script reserves it, and the guest, which writes it, isn't running.
    unsafe { (FENCE_COUNT as *const u32).read_volatile() }
}

pub fn set_fence_count(count: u32) {
    // SAFETY: as above.
    unsafe { (FENCE_COUNT as *mut u32).write_volatile(count) };
}

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |all, byte| all | byte) == 0
}

/// The `rax` that a trampoline has saved on its way to [`COMPUTATION_ENTRY`].
pub fn saved_rax() -> u64 {
    // SAFETY: the linker script reserves it, and the guest, which writes it, isn't running.
    unsafe { (FENCE_SCRATCH as *const u64).read_volatile() }
}
