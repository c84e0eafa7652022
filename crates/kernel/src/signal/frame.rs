//! The frame that a handler finds on its stack, laid out as on x86-64 Linux. Runtimes read and
//! edit it, so every field is exact, and every byte that Linux leaves alone is zero.

use core::ops::Range;

use linux_raw_sys::general::{SA_ONSTACK, SA_RESTORER, TRAP_TRACE};
use tidelock_protocol::layout::{SHIM, USER_END};
use tidelock_protocol::xsave;

use super::info::PaddedSigInfo;
use super::{Action, Info, SigAltStack, Signal, SignalSet};
use crate::platform::{BadAddress, CpuState, Exception, Registers};
use crate::prelude::*;
use crate::user::UserMemory;

const RED_ZONE_BYTES: u64 = 128;

const TRAP_FLAG: u64 = 1 << 8;
const DIRECTION_FLAG: u64 = 1 << 10;
const RESUME_FLAG: u64 = 1 << 16;
/// Carry, parity, adjust, zero, sign, direction, overflow and alignment check.
const RESTORED_FLAGS: u64 = 0x4_0cd5;

/// `UC_FP_XSTATE | UC_SIGCONTEXT_SS | UC_STRICT_RESTORE_SS`.
const CONTEXT_FLAGS: u64 = 7;
/// `cs`, `gs`, `fs` and `ss`.
const SELECTORS: [u16; 4] = [0x33, 0, 0, 0x2b];

/// The part of the `xsave` area in which Linux says that more than the legacy part follows.
const DESCRIPTION: Range<usize> = 464..512;
const FP_XSTATE_MAGIC1: u32 = 0x4650_5853;
const FP_XSTATE_MAGIC2: u32 = 0x4650_5845;
const VECTORS_BYTES: usize = xsave::AREA_BYTES + size_of::<u32>();
/// A byte of the description's padding. It is 1 if [`CpuState::extra`] follows the vector registers.
const HAS_EXTRA_AT: usize = DESCRIPTION.end - 1;

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Frame {
    return_address: u64,
    context: UserContext,
    info: PaddedSigInfo,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct UserContext {
    flags: u64,
    link: u64,
    stack: SigAltStack,
    registers: Registers,
    selectors: [u16; 4],
    error_code: u64,
    trap_number: u64,
    old_mask: SignalSet,
    fault_address: u64,
    vectors: u64,
    reserved: [u64; 8],
    mask: SignalSet,
}

/// Makes the current thread enter a handler, from which it comes back with `mask`.
pub(super) fn push(
    kernel: &mut Kernel,
    info: Info,
    action: Action,
    mask: SignalSet,
) -> Result<(), BadAddress> {
    let registers = kernel.context().registers;
    let signals = &mut kernel.thread().signals;
    signals.entered_handler = Some(info.signal());
    let (stack, exception) = (signals.alternate, signals.last_exception);
    let vectors = describe(kernel.cpu_state());
    let (frame_at, vectors_at) = place(&stack, &action, registers.rsp, vectors.len())?;
    if !action.has(SA_RESTORER) || !is_guests(action.handler) {
        return Err(BadAddress);
    }
    let page_fault = exception.filter(|exception| exception.trap_number == Exception::PAGE_FAULT);
    // The shim has cleared the trap flag. A handler that returns with it stops the run by name.
    let is_stepping = info.signal() == Signal::SIGTRAP && info.code == TRAP_TRACE as i32;
    let context = UserContext {
        flags: CONTEXT_FLAGS,
        link: 0,
        stack,
        registers: Registers {
            flags: registers.flags | if is_stepping { TRAP_FLAG } else { 0 },
            ..registers
        },
        selectors: SELECTORS,
        error_code: exception.map_or(0, |exception| exception.error_code),
        trap_number: exception.map_or(0, |exception| exception.trap_number),
        old_mask: mask,
        fault_address: page_fault.map_or(0, |exception| exception.address),
        vectors: vectors_at,
        reserved: [0; 8],
        mask,
    };
    let frame = Frame { return_address: action.restorer, context, info: info.padded() };
    kernel.user.write_bytes(vectors_at, &vectors)?;
    kernel.user.write(UserPtr::new(frame_at), &frame)?;

    if stack.disarms_itself() {
        kernel.thread().signals.alternate = SigAltStack::default();
    }
    set_vectors(kernel, CpuState::default());
    kernel.context().registers = Registers {
        rdi: info.signal().number().into(),
        rsi: frame_at + core::mem::offset_of!(Frame, info) as u64,
        rdx: frame_at + core::mem::offset_of!(Frame, context) as u64,
        rax: 0,
        rsp: frame_at,
        rip: action.handler,
        flags: registers.flags & !(TRAP_FLAG | DIRECTION_FLAG | RESUME_FLAG),
        ..registers
    };
    Ok(())
}

/// The addresses of the frame and of the vector registers.
fn place(
    stack: &SigAltStack,
    action: &Action,
    from: u64,
    vectors_bytes: usize,
) -> Result<(u64, u64), BadAddress> {
    let below_red_zone = from.wrapping_sub(RED_ZONE_BYTES);
    let entry = stack.entry(below_red_zone).filter(|_| action.has(SA_ONSTACK));
    let vectors = entry.unwrap_or(below_red_zone).wrapping_sub(vectors_bytes as u64) & !63;
    // As if by a call: the stack is aligned above the return address.
    let frame = (vectors.wrapping_sub(size_of::<Frame>() as u64) & !15).wrapping_sub(8);
    let overflows = (entry.is_some() || stack.is_in_use(from)) && !stack.holds(frame);
    if overflows { Err(BadAddress) } else { Ok((frame, vectors)) }
}

/// The segment bases are no part of a frame, and stay as they are.
fn set_vectors(kernel: &mut Kernel, CpuState { xsave, extra, .. }: CpuState) {
    let state = kernel.cpu_state();
    (state.xsave, state.extra) = (xsave, extra);
}

fn describe(CpuState { xsave, extra, .. }: &CpuState) -> Vec<u8> {
    let (components, bytes) = (xsave::COMPONENTS.into(), xsave.len() as u32);
    let description =
        [FP_XSTATE_MAGIC1, VECTORS_BYTES as u32, components, 0, bytes, 0, 0, 0, 0, 0, 0, 0];
    let extra_bytes = extra.as_deref().map_or(&[][..], |extra| extra);
    let mut vectors = [xsave, FP_XSTATE_MAGIC2.as_bytes(), extra_bytes].concat();
    vectors[DESCRIPTION].copy_from_slice(description.as_bytes());
    vectors[HAS_EXTRA_AT] = extra.is_some().into();
    vectors
}

/// For a backtrace: what the frame holds to which a handler returns with `stack_pointer`.
pub fn interrupted_registers(user: &UserMemory, stack_pointer: u64) -> Option<Registers> {
    Some(user.peek(UserPtr::<UserContext>::new(stack_pointer)).ok()?.registers)
}

/// `rt_sigreturn`. The error is the call's: it never has a result.
pub fn pop_frame(kernel: &mut Kernel) -> Error {
    kernel.thread().signals.leave_handler();
    match restore(kernel) {
        Ok(()) => {}
        Err(Error::Errno(_)) => super::deliver::force(kernel, Info::kernel(Signal::SIGSEGV)),
        Err(error) => return error,
    }
    Error::NoReturn
}

fn restore(kernel: &mut Kernel) -> Result<()> {
    let now = kernel.context().registers;
    // Not hashed: it holds flags that the manuals leave undefined, and processors differ on.
    let context: UserContext = kernel.user.peek(UserPtr::new(now.rsp))?;
    if context.registers.flags & TRAP_FLAG != 0 {
        return Err(Error::unsupported("rt_sigreturn:single_step", Errno::EINVAL));
    }
    if !is_guests(context.registers.rip) {
        return Err(BadAddress.into());
    }
    set_vectors(kernel, read_vectors(&kernel.user, context.vectors)?);
    let flags = now.flags & !RESTORED_FLAGS | context.registers.flags & RESTORED_FLAGS;
    kernel.context().registers = Registers { flags, ..context.registers };
    super::set_mask(kernel, context.mask);
    let _linux_ignores_it = kernel.thread().signals.alternate.replace(context.stack, now.rsp);
    Ok(())
}

/// Does what `xrstor` would, so that the processor is only ever given a state that it accepts.
fn read_vectors(user: &UserMemory, address: u64) -> Result<CpuState, BadAddress> {
    let mut state = CpuState::default();
    if address == 0 {
        return Ok(state);
    }
    let mut saved = [0; xsave::AREA_BYTES];
    let (legacy, extended) = saved.split_at_mut(xsave::IN_USE_AT);
    user.read_bytes(address, legacy)?;
    let mut present = xsave::X87 | xsave::SSE;
    if legacy[DESCRIPTION].starts_with(FP_XSTATE_MAGIC1.as_bytes()) {
        user.read_bytes(address + legacy.len() as u64, extended)?;
        present = extended[0];
        if legacy[HAS_EXTRA_AT] == 1 {
            let extra = state.extra.insert(Box::new([0; _]));
            user.read_bytes(address + VECTORS_BYTES as u64, &mut extra[..])?;
        }
    }
    for (_, bytes) in xsave::PARTS.into_iter().filter(|(bit, _)| present & bit != 0) {
        state.xsave[bytes.clone()].copy_from_slice(&saved[bytes]);
    }
    state.xsave[xsave::MXCSR].copy_from_slice(&saved[xsave::MXCSR]);
    match u32::read_from_bytes(&saved[xsave::MXCSR]) {
        Ok(bits) if bits & !xsave::MXCSR_MASK == 0 => Ok(state),
        _ => Err(BadAddress),
    }
}

/// A jump to anywhere else would fault in the shim, not in the guest.
fn is_guests(address: u64) -> bool {
    address < USER_END && !SHIM.contains(&address)
}
