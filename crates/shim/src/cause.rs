//! Why a guest has trapped, in terms that are the same on every machine. What the real kernel
//! reports depends on how it was built and booted, on its paging, and on the processor.

use linux_raw_sys::general::*;
use linux_raw_sys::ptrace::AUDIT_ARCH_X86_64;
use syscalls::Sysno;
use tidelock_kernel::platform::{Exception, Registers};
use tidelock_kernel::{Platform, Trap};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_translate::revealing;

use crate::linux::blame_machine;
use crate::platform::RealPlatform;
use crate::stepper::TRAP_FLAG;
use crate::trap::{SignalContext, SignalInfo};

const USER_FETCH: u64 = Exception::USER | Exception::FETCH;
/// The rest of a page fault's code says whether the page was present.
const WRITE_USER_FETCH: u64 = Exception::WRITE | USER_FETCH;
/// The code of the fault for `int 0x80`, where Linux runs no 32-bit programs.
const NO_GATE_0X80: u64 = 0x80 << 3 | 2;

/// Addresses that exist only with five levels of page tables.
const BEYOND_48_BITS: core::ops::Range<u64> = 1 << 47..(1_u64 << 47).wrapping_neg();

const VSYSCALL_PAGE: u64 = 0xffff_ffff_ff60_0000;

pub const LONG_INVALID: Trap = Trap::Unsupported("an invalid instruction with many prefixes");

/// Also brings the registers to the state that goes with the cause.
pub fn of(info: &SignalInfo, context: &mut SignalContext) -> Trap {
    let is_call = info.signal as u32 == SIGSYS;
    let is_protection_fault = !is_call && context.trap_number == Exception::GENERAL_PROTECTION;
    if !context.is_64_bit() || is_call && info.architecture != AUDIT_ARCH_X86_64 {
        return Trap::Syscall32;
    }
    // The kernel knows of a guest's trap flag only from the trap that it has raised.
    let is_step = info.signal as u32 == SIGTRAP && info.code as u32 == TRAP_TRACE;
    if context.registers.flags & TRAP_FLAG != 0 && !is_step {
        return Trap::Unsupported("a single step into the kernel");
    }
    let registers = &mut context.registers;
    if is_call && is_in_vsyscall_page(info.address) {
        // Linux has already returned to the caller. Other machines stop at the entry.
        (registers.rip, registers.rsp) = (info.address, registers.rsp.wrapping_sub(8));
    } else if is_call && info.syscall < 0 {
        // Linux takes a number such as -512 for the result of a call that it must restart or interrupt.
        registers.rip = info.address;
        if registers.rax as i32 != info.syscall {
            registers.rax = i64::from(info.syscall).cast_unsigned();
        }
    }
    if is_in_vsyscall_page(registers.rip) {
        vsyscall(registers)
    } else if is_call {
        Trap::Syscall
    } else if is_protection_fault && context.error_code == NO_GATE_0X80 {
        registers.rip += 2;
        Trap::Syscall32
    } else {
        Trap::Exception(exception(info, context))
    }
}

/// Ends the attempt if another machine would not have raised this exception at `rip`. The guest would go on
/// there, so a signal here would give a second digest.
pub fn refuse_if_machines_differ(exception: &Exception, rip: u64) {
    if exception.trap_number == Exception::INVALID_OPCODE {
        let mut code = [0; 15];
        let in_page = code.len().min((PAGE_BYTES - rip % PAGE_BYTES) as usize);
        let is_read = |&bytes: &usize| RealPlatform.read(rip, &mut code[..bytes]).is_ok();
        let bytes = [15, in_page].into_iter().find(is_read).unwrap_or(0);
        if !revealing::could_be_extension(&code[..bytes]) {
            return;
        }
        crate::counted::prepare();
        if let Some(extension) = revealing::missing_extension(&code[..bytes]) {
            blame_machine(format_args!(
                "a guest ran an instruction of {extension:?} at {rip:#x} without asking `cpuid`, and this \
                 machine's processor lacks that; use a machine that has it, or build with `-march=x86-64-v3`"
            ));
        }
    } else if exception.trap_number == Exception::PAGE_FAULT
        && exception.error_code == Exception::USER
        && is_in_vsyscall_page(exception.address)
    {
        blame_machine(format_args!(
            "a guest read the vsyscall page at {rip:#x}, which only a Linux that was booted with \
             `vsyscall=emulate` allows"
        ));
    }
}

/// Returns the cause for an instruction that the translator can't fetch from `address`.
pub fn of_fetch(address: u64, registers: &mut Registers) -> Trap {
    match address {
        _ if is_in_vsyscall_page(address) => vsyscall(registers),
        _ if BEYOND_48_BITS.contains(&address) => Trap::Exception(Exception::PROTECTION_FAULT),
        _ => Trap::Exception(fetch_fault(address)),
    }
}

pub fn fetch_fault(address: u64) -> Exception {
    let (signal, code) = (SIGSEGV as i32, SEGV_MAPERR as i32);
    Exception { signal, code, address, trap_number: Exception::PAGE_FAULT, error_code: USER_FETCH }
}

fn is_in_vsyscall_page(address: u64) -> bool {
    address & !(PAGE_BYTES - 1) == VSYSCALL_PAGE
}

fn vsyscall(registers: &mut Registers) -> Trap {
    let call = match registers.rip - VSYSCALL_PAGE {
        0 => Some(Sysno::gettimeofday),
        0x400 => Some(Sysno::time),
        0x800 => Some(Sysno::getcpu),
        _ => None,
    };
    let mut caller = [0; 8];
    let Some(call) = call.filter(|_| RealPlatform.read(registers.rsp, &mut caller).is_ok()) else {
        return Trap::Exception(fetch_fault(registers.rip));
    };
    (registers.rax, registers.rip) = (call as u64, u64::from_le_bytes(caller));
    registers.rsp += 8;
    Trap::Syscall
}

fn exception(info: &SignalInfo, context: &SignalContext) -> Exception {
    let (trap_number, address) = (context.trap_number, info.address);
    let kept = if trap_number == Exception::PAGE_FAULT { WRITE_USER_FETCH } else { u64::MAX };
    if trap_number == Exception::PAGE_FAULT && BEYOND_48_BITS.contains(&address) {
        return Exception::PROTECTION_FAULT;
    }
    let error_code = context.error_code & kept;
    Exception { signal: info.signal, code: info.code, address, trap_number, error_code }
}
