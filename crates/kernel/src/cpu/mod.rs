//! The simulated processor: one fixed model, and the instructions that would show the real one.
//!
//! Those instructions fault, because the patcher made them privileged or because the real kernel was
//! asked to trap them. Either way we carry them out here, and the guest can't tell which it was.

mod approximate;
mod decode;
mod model;
mod real;
mod save;
mod x87;

use linux_raw_sys::general::{ILL_ILLOPN, SEGV_ACCERR, SEGV_MAPERR, SI_KERNEL, SIGILL, SIGSEGV};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::xsave;

use self::decode::{Instruction, MAX_BYTES, Memory, Operand, Operation, Question, Segment};
use crate::platform::Exception;
use crate::prelude::*;
use crate::schedule::CLOCK_READ_COST;
use crate::signal;
use crate::task::rseq;
use crate::user::UserMemory;

pub use model::{HWCAP, HWCAP2, cpuinfo};

const CARRY: u64 = 1;
const ZERO: u64 = 1 << 6;
const ARITHMETIC_FLAGS: u64 = 0x8d5;
const DATA_SEGMENT: u16 = 0x2b;

/// Why an emulated instruction fails, as the real one would.
enum Fault {
    Invalid,
    Protection,
    Page { address: u64, is_write: bool },
}

/// So many of a thread's instructions between two of its calls can be [`Emulated::Unseen`]. A loop that has more may
/// be waiting for another thread.
const MAX_UNSEEN: u32 = 1 << 16;

/// What kind of instruction has been carried out.
pub enum Emulated {
    /// An instruction of generated code that no processor can trap, such as `xgetbv`. It leaves only its result, so
    /// the host does the same if that code [runs in place](crate::Platform::runs_code_in_place).
    Unseen,
    /// A fence, or computation. It tells the thread nothing that it didn't know.
    Inert,
    Other,
}

/// Carries out the current thread's faulting instruction, if it is one that is trapped on purpose.
/// `is_trap` says whether the byte at an address is the patcher's, if that can be told. `is_generated` says whether
/// the instruction is in a native process's generated code.
pub fn emulate(
    kernel: &mut Kernel,
    exception: &Exception,
    is_trap: impl Fn(&Kernel, u64) -> Option<bool>,
    is_generated: bool,
) -> Option<Emulated> {
    if !matches!(exception.trap_number, Exception::INVALID_OPCODE | Exception::GENERAL_PROTECTION) {
        return None;
    }
    let Instruction { operation, next, trap } = fetch(kernel)?;
    match trap.map_or(Some(true), |address| is_trap(kernel, address)) {
        Some(true) => {}
        Some(false) => return None,
        None => {
            kernel.stop("UnsupportedInstruction", "a forbidden byte that may be a copy of a patch");
            return Some(Emulated::Other);
        }
    }
    let may_go_unseen = is_generated && trap.is_none() && has_usual_result(operation);
    let unseen_so_far = kernel.context().unseen_instructions();
    let is_unseen = may_go_unseen && unseen_so_far < MAX_UNSEEN;
    let is_computation = matches!(
        operation,
        Operation::Approximate(_) | Operation::Transcend(_) | Operation::SaveX87 { .. }
    );
    // A loop may spin on an instruction as well as on a call.
    match operation {
        Operation::ReadTime { .. } => kernel.charge_for_time_stamp(),
        _ if is_computation || is_unseen => {}
        _ => _ = kernel.scheduler.charge(CLOCK_READ_COST, None, kernel.now, &mut kernel.recorder),
    }
    if may_go_unseen {
        kernel.context().set_unseen_instructions(unseen_so_far + u32::from(is_unseen));
    }
    match execute(kernel, operation) {
        Ok(()) => kernel.context().registers.rip = next,
        Err(fault) => {
            let exception = fault.exception(kernel);
            signal::raise_exception(kernel, &exception);
            kernel.scheduler.give_way();
            return Some(Emulated::Other);
        }
    }
    if is_unseen {
        return Some(Emulated::Unseen);
    }
    if operation == Operation::Fence {
        kernel.scheduler.give_way();
        return Some(Emulated::Inert);
    }
    if !rseq::extends_turn(kernel) && kernel.scheduler.running() == Some(kernel.tid()) {
        kernel.scheduler.count_against_turn();
    }
    Some(if is_computation { Emulated::Inert } else { Emulated::Other })
}

/// Whether a real processor runs `operation` with no trap, and with a result that most programs take as they do ours.
fn has_usual_result(operation: Operation) -> bool {
    use Operation::*;
    matches!(operation, ReadControl | Approximate(_) | Transcend(_))
        || matches!(operation, Save { .. } | SaveX87 { .. } | Restore(_))
}

fn fetch(kernel: &mut Kernel) -> Option<Instruction> {
    let registers = kernel.context().registers;
    let mut bytes = [0; MAX_BYTES];
    let in_page = MAX_BYTES.min((PAGE_BYTES - registers.rip % PAGE_BYTES) as usize);
    let length = [MAX_BYTES, in_page]
        .into_iter()
        .find(|&length| kernel.user.peek_bytes(registers.rip, &mut bytes[..length]).is_ok())?;
    decode::decode(&bytes[..length], &registers)
}

fn execute(kernel: &mut Kernel, operation: Operation) -> Result<(), Fault> {
    let (now, cpus) = (kernel.now, kernel.plan.cpus);
    let registers = &mut kernel.context().registers;
    match operation {
        Operation::Identify => {
            let words = model::cpuid(registers.rax as u32, registers.rcx as u32, cpus);
            [registers.rax, registers.rbx, registers.rcx, registers.rdx] = words.map(u64::from);
        }
        Operation::Fence => {}
        Operation::Absent => return Err(Fault::Invalid),
        Operation::ReadControl if registers.rcx as u32 != 0 => return Err(Fault::Protection),
        Operation::ReadControl => (registers.rax, registers.rdx) = (xsave::COMPONENTS.into(), 0),
        Operation::ReadTime { with_processor } => {
            let ticks = now.as_nanos().wrapping_mul(model::TICKS_PER_NANOSECOND);
            (registers.rax, registers.rdx) = (u64::from(ticks as u32), ticks >> 32);
            if with_processor {
                kernel.context().registers.rcx = kernel.thread().scheduling.cpu().into();
            }
        }
        Operation::ReadProcessor(into) => {
            let processor = kernel.thread().scheduling.cpu();
            into.set(&mut kernel.context().registers, processor.into());
        }
        Operation::Random(into) => {
            let value = kernel.entropy().draw();
            let registers = &mut kernel.context().registers;
            into.set(registers, value);
            registers.flags = registers.flags & !ARITHMETIC_FLAGS | CARRY;
        }
        Operation::Transcend(opcode) => x87::transcend(&mut kernel.cpu_state().xsave, opcode),
        Operation::Privileged => return Err(Fault::Protection),
        Operation::Approximate(instruction) => approximate::approximate(kernel, instruction)?,
        Operation::AskSegment { question, selector } => ask_segment(kernel, question, selector)?,
        Operation::LoadSegment { selector, has_base } => load_segment(kernel, selector, has_base)?,
        Operation::StoreWord { into: Operand::Register(into), value } => {
            into.set(registers, value.into())
        }
        Operation::StoreWord { into: Operand::Memory(into), value } => {
            let address = locate(kernel, into);
            write(&kernel.user, address, (value as u16).as_bytes())?;
        }
        Operation::StoreTable { into, base } => {
            let address = locate(kernel, into);
            write(&kernel.user, address, (u128::from(base) << 16).to_le_bytes().split_at(10).0)?;
        }
        Operation::Save { into, format } => {
            let address = locate(kernel, into);
            save::save(kernel, address, format)?;
        }
        Operation::SaveX87 { into, is_short, with_registers } => {
            let (address, mut state) = (locate(kernel, into), kernel.cpu_state().xsave);
            write(&kernel.user, address, &x87::save(&mut state, is_short, with_registers))?;
            kernel.cpu_state().xsave = state;
        }
        Operation::Restore(from) => {
            let address = locate(kernel, from);
            save::restore(kernel, address)?;
        }
    }
    Ok(())
}

fn read_selector(kernel: &mut Kernel, from: Operand) -> Result<u16, Fault> {
    Ok(match from {
        Operand::Register(from) => from.get(&kernel.context().registers) as u16,
        Operand::Memory(from) => {
            let (address, mut bytes) = (locate(kernel, from), [0; 2]);
            read(&kernel.user, address, &mut bytes)?;
            u16::from_le_bytes(bytes)
        }
    })
}

/// A segment's limit and rights. Linux keeps the number of the current processor in one limit.
fn descriptor(kernel: &mut Kernel, selector: u16) -> Option<(u32, u64)> {
    match selector | 3 {
        0x23 => Some((u32::MAX, 0xcf_fb00)),
        DATA_SEGMENT => Some((u32::MAX, 0xcf_f300)),
        0x33 => Some((u32::MAX, 0xaf_fb00)),
        0x7b => Some((kernel.thread().scheduling.cpu(), 0x40_f500)),
        _ => None,
    }
}

/// Every guest's `ds`, `es`, `fs` and `gs` hold 0, and only a load that leaves all as it is can be repeated.
fn load_segment(kernel: &mut Kernel, from: Option<Operand>, has_base: bool) -> Result<(), Fault> {
    match from.map(|from| read_selector(kernel, from)).transpose()? {
        Some(0) if !has_base => {}
        Some(selector @ 4..) if descriptor(kernel, selector).is_none() => {
            return Err(Fault::Protection);
        }
        _ => kernel.stop("UnsupportedInstruction", "a load of a segment register"),
    }
    Ok(())
}

fn ask_segment(kernel: &mut Kernel, question: Question, selector: Operand) -> Result<(), Fault> {
    let selector = read_selector(kernel, selector)?;
    let descriptor = descriptor(kernel, selector);
    let registers = &mut kernel.context().registers;
    registers.flags &= !ZERO;
    let Some((limit, rights)) = descriptor else { return Ok(()) };
    match question {
        Question::Limit(into) => into.set(registers, limit.into()),
        Question::Rights(into) => into.set(registers, rights),
        Question::IsWritable if selector | 3 != DATA_SEGMENT => return Ok(()),
        Question::IsReadable | Question::IsWritable => {}
    }
    registers.flags |= ZERO;
    Ok(())
}

fn locate(kernel: &mut Kernel, memory: Memory) -> u64 {
    memory.offset.wrapping_add(match memory.segment {
        Segment::Flat => 0,
        Segment::Fs => kernel.cpu_state().fs_base,
        Segment::Gs => kernel.cpu_state().gs_base,
    })
}

fn read(user: &UserMemory, address: u64, into: &mut [u8]) -> Result<(), Fault> {
    user.peek_bytes(address, into).map_err(|_| Fault::Page { address, is_write: false })
}

fn write(user: &UserMemory, address: u64, from: &[u8]) -> Result<(), Fault> {
    user.write_bytes(address, from).map_err(|_| Fault::Page { address, is_write: true })
}

impl Fault {
    fn exception(self, kernel: &mut Kernel) -> Exception {
        let rip = kernel.context().registers.rip;
        let (signal, code, address, trap_number, error_code) = match self {
            Self::Invalid => (SIGILL, ILL_ILLOPN, rip, Exception::INVALID_OPCODE, 0),
            Self::Protection => (SIGSEGV, SI_KERNEL, 0, Exception::GENERAL_PROTECTION, 0),
            Self::Page { address, is_write } => {
                let is_mapped = kernel.user.peek_bytes(address, &mut [0]).is_ok();
                let code = if is_mapped { SEGV_ACCERR } else { SEGV_MAPERR };
                (
                    SIGSEGV,
                    code,
                    address,
                    Exception::PAGE_FAULT,
                    if is_write { Exception::USER | Exception::WRITE } else { Exception::USER },
                )
            }
        };
        Exception { signal: signal as i32, code: code as i32, address, trap_number, error_code }
    }
}
