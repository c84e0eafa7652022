//! What the guest's instructions are, where a block of them ends, and what they weigh.
//!
//! A block runs on through forward conditional branches, and never past the end of a page. An
//! instruction that lies across two pages is a block by itself.

use alloc::vec::Vec;
use core::ops::Range;

use iced_x86::{
    Code, Decoder, DecoderError, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind,
    Register, RflagsBits,
};
use tidelock_protocol::counted::Update;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::registers::Registers;

use crate::Process;
use crate::region::Table;
use crate::revealing::{is_emulated, prefix_count};

pub const MAX_INSTRUCTION_BYTES: u64 = 15;
const MAX_SIDE_EXITS: usize = 8;
pub const MAX_LEAN_BRANCHES: usize = 32;

// Roughly how many plain instructions a processor could have run in the same time.
const PAUSE_WEIGHT: u32 = 128;
const LOCKED_WEIGHT: u32 = 20;
const STRING_START_WEIGHT: u32 = 32;
/// A repeated string instruction also weighs one for every so many bytes.
pub const STRING_BYTES_PER_UNIT: u64 = 8;

#[derive(Clone, Copy)]
pub struct Decoded {
    pub instruction: Instruction,
    /// Where in its bytes the displacement is, if its operand is relative to `rip`.
    pub displacement_at: u8,
}

/// The decoder builds half a megabyte of tables on the heap when it is first used. This uses it.
pub fn build_decoder_tables() {
    core::hint::black_box(Decoder::new(64, &[0x90], DecoderOptions::NONE).decode());
}

pub fn page_of(address: u64) -> u64 {
    address & !(PAGE_BYTES - 1)
}

/// The guest's code. Its pages must be watched, and the slice must not be kept.
pub fn code<'a>(address: u64, bytes: usize) -> &'a [u8] {
    // SAFETY: `Process` promises that a watched page can be read.
    unsafe { core::slice::from_raw_parts(address as *const u8, bytes) }
}

/// Where a block ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    Instruction,
    Block,
    /// It also runs on through calls, backward branches, and any branch past which another leads, but only up to this address.
    LeanBlock(u64),
}

pub fn is_call(instruction: &Instruction) -> bool {
    matches!(instruction.code(), Code::Call_rel32_64 | Code::Call_rm64)
}

/// Decodes the block at `start`. `watch` is called for each page
/// before it is read, and fails with an address that can't be executed.
pub fn decode_block(
    start: u64,
    extent: Extent,
    into: &mut Table<Decoded>,
    mut watch: impl FnMut(u64) -> Result<(), u64>,
) -> Result<(), u64> {
    watch(start)?;
    into.truncate(0);
    let page_end = page_of(start) + PAGE_BYTES;
    let decoder_up_to = |end: u64| {
        Decoder::with_ip(64, code(start, (end - start) as usize), start, DecoderOptions::NONE)
    };
    let (mut decoder, mut side_exits) = (decoder_up_to(page_end), 0);
    let mut targets = [0; MAX_LEAN_BRANCHES];
    while decoder.can_decode() {
        let mut instruction = decoder.decode();
        let is_across = decoder.last_error() == DecoderError::NoMoreBytes
            && !is_invalid_alone(code(instruction.ip(), (page_end - instruction.ip()) as usize));
        if is_across && !into.is_empty() {
            break;
        } else if is_across {
            watch(page_end)?;
            decoder = decoder_up_to(page_end + MAX_INSTRUCTION_BYTES);
            instruction = decoder.decode();
        }
        let displacement_at = match instruction.is_ip_rel_memory_operand() {
            true => decoder.get_constant_offsets(&instruction).displacement_offset() as u8,
            false => 0,
        };
        into.push(Decoded { instruction, displacement_at });
        let goes_on = match (extent, instruction.flow_control()) {
            (Extent::Instruction, _) => false,
            (Extent::LeanBlock(end), _) if instruction.next_ip() >= end => false,
            (_, FlowControl::Next) => true,
            (Extent::Block, FlowControl::ConditionalBranch) => {
                side_exits += 1;
                !is_backward(&instruction) && side_exits < MAX_SIDE_EXITS
            }
            (Extent::LeanBlock(_), flow) => {
                let is_reached = flow == FlowControl::ConditionalBranch
                    || is_call(&instruction)
                    || crate::knob(2) != 0
                        && targets[..side_exits].contains(&instruction.next_ip());
                targets[side_exits] = instruction.near_branch_target();
                side_exits += 1;
                is_reached && side_exits < MAX_LEAN_BRANCHES
            }
            _ => false,
        };
        if is_across || !goes_on {
            break;
        }
    }
    Ok(())
}

/// Whether the opcode in `bytes` is invalid whatever follows it. The decoder would read on.
fn is_invalid_alone(bytes: &[u8]) -> bool {
    let opcode = &bytes[prefix_count(bytes)..];
    matches!(opcode, [0x06 | 0x07 | 0x0e | 0x16 | 0x17 | 0x1e | 0x1f | 0x27 | 0x2f | 0x37 | 0x3f])
        || matches!(opcode, [0x60 | 0x61 | 0xce | 0xd6])
}

/// Whether an instruction that the decoder has refused, after reading `bytes`, is too long. A processor
/// checks that before it looks whether it is valid. `None` if that depends on the length of an invalid
/// instruction, which no manual gives.
pub fn is_too_long(bytes: &[u8]) -> Option<bool> {
    /// With no more than these, any opcode and its operands fit.
    const FEW_PREFIXES: usize = 3;
    const MAX_BYTES: usize = MAX_INSTRUCTION_BYTES as usize;
    let count = prefix_count(bytes);
    if is_invalid_alone(&bytes[..bytes.len().min(count + 1)]) {
        return Some(false);
    }
    // Without the prefixes that can't change its length or make it invalid.
    let matters = |&(at, byte): &(usize, &u8)| match byte {
        _ if at >= count => true,
        0x40..=0x4f => at + 1 == count,
        0x66 | 0x67 | 0xf0 | 0xf2 | 0xf3 => !bytes[at + 1..count].contains(byte),
        _ => false,
    };
    let mut short = Vec::from_iter(bytes.iter().enumerate().filter(matters).map(|it| *it.1));
    let dropped = bytes.len() - short.len();
    short.resize(MAX_BYTES, 0);
    let instruction = Decoder::new(64, &short, DecoderOptions::NONE).decode();
    if count == MAX_BYTES || !instruction.is_invalid() && instruction.len() + dropped > MAX_BYTES {
        return Some(true);
    }
    (count <= FEW_PREFIXES).then_some(false)
}

/// The end of the bytes on which a block depends. One that stops short of an instruction that lies
/// across two pages depends on that instruction too: a shorter one would have been part of it.
pub fn end_of(block: &[Decoded]) -> u64 {
    let last = &block[block.len() - 1].instruction;
    let page_end = last.next_ip().next_multiple_of(PAGE_BYTES);
    let goes_on = matches!(last.flow_control(), FlowControl::Next | FlowControl::ConditionalBranch);
    let is_near = page_end - last.next_ip() < MAX_INSTRUCTION_BYTES;
    if goes_on && is_near { page_end } else { last.next_ip() }
}

/// Whether one of the instructions that begin with `bytes` begins at `address`.
pub fn leads_to(bytes: Range<u64>, address: u64) -> bool {
    let code = code(bytes.start, (bytes.end - bytes.start) as usize);
    let mut decoder = Decoder::with_ip(64, code, bytes.start, DecoderOptions::NONE);
    while decoder.ip() < address && decoder.can_decode() {
        _ = decoder.decode();
    }
    decoder.ip() == address
}

pub fn is_backward(branch: &Instruction) -> bool {
    branch.near_branch_target() <= branch.ip()
}

/// Whether it is a near branch or a `syscall` that all processors take alike. AMD's heed a prefix that cuts
/// a branch to 16 bits, and take the condition of a `loope` from `repne`. `bytes` begin with the instruction.
pub fn is_ordinary_branch(instruction: &Instruction, bytes: &[u8]) -> bool {
    use Mnemonic::*;
    let is_branch = instruction.flow_control() == FlowControl::ConditionalBranch
        || matches!(instruction.mnemonic(), Jmp | Call | Ret | Syscall);
    let repeats = instruction.has_rep_prefix() || instruction.has_repne_prefix();
    is_branch
        && !(instruction.is_loopcc() && repeats)
        && !is_far_branch(instruction)
        && instruction.code() == Decoder::new(64, bytes, DecoderOptions::AMD).decode().code()
}

pub fn is_far_branch(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(instruction.mnemonic(), Retf | Iret | Iretd | Iretq)
        || instruction.is_jmp_far_indirect()
        || instruction.is_call_far_indirect()
}

/// The size of an element, if it is a string instruction that repeats.
pub fn repeated_bytes(instruction: &Instruction) -> Option<u8> {
    let repeats = instruction.has_rep_prefix() || instruction.has_repne_prefix();
    (repeats && instruction.is_string_instruction()).then(|| instruction.memory_size().size() as u8)
}

/// The bits of `rcx` that a repeated string instruction counts in.
pub fn count_mask(instruction: &Instruction) -> u64 {
    let is_short = |operand| {
        matches!(instruction.op_kind(operand), OpKind::MemorySegESI | OpKind::MemoryESEDI)
    };
    if is_short(0) || is_short(1) { u32::MAX.into() } else { u64::MAX }
}

/// The bytes that the first instruction of `code` has yet to write, if it is a repeated store.
pub fn repeated_store(code: &[u8], registers: &Registers) -> Option<Range<u64>> {
    const DIRECTION_FLAG: u64 = 1 << 10;
    let instruction = Decoder::new(64, code, DecoderOptions::NONE).decode();
    let is_store = matches!(instruction.op0_kind(), OpKind::MemoryESEDI | OpKind::MemoryESRDI);
    let element_bytes = u64::from(repeated_bytes(&instruction).filter(|_| is_store)?);
    let mask = count_mask(&instruction);
    let (first, bytes) =
        (registers.rdi & mask, (registers.rcx & mask).saturating_mul(element_bytes));
    if registers.flags & DIRECTION_FLAG == 0 {
        return Some(first..first.saturating_add(bytes));
    }
    let end = first.saturating_add(element_bytes);
    Some(end.saturating_sub(bytes)..end)
}

/// The zero flag with which a repeated comparison goes on.
pub fn repeat_condition(instruction: &Instruction) -> Option<bool> {
    (instruction.rflags_modified() != 0).then(|| instruction.has_repe_prefix())
}

/// Errs on the side of yes.
pub fn may_store(instruction: &Instruction) -> bool {
    let is_memory_first =
        !matches!(instruction.op0_kind(), OpKind::Register | OpKind::NearBranch64)
            && !matches!(instruction.mnemonic(), Mnemonic::Cmp | Mnemonic::Test | Mnemonic::Nop);
    is_memory_first || instruction.is_stack_instruction() || stores_implicitly(instruction)
}

pub fn stores_implicitly(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(instruction.mnemonic(), Clzero | Movdir64b | Enqcmd | Enter)
}

pub fn weight(block: &[Decoded], hastens_pauses: bool) -> u32 {
    let weight_of = |Decoded { instruction, .. }: &Decoded| match instruction.mnemonic() {
        Mnemonic::Pause if !hastens_pauses => PAUSE_WEIGHT,
        Mnemonic::Xchg if instruction.op0_kind() == OpKind::Memory => LOCKED_WEIGHT,
        _ if instruction.has_lock_prefix() => LOCKED_WEIGHT,
        _ if repeated_bytes(instruction).is_some() => STRING_START_WEIGHT,
        _ => 1,
    };
    block.iter().map(weight_of).sum()
}

/// How many instructions it takes the block to set all the arithmetic flags, if it does so before it
/// reads any, and before it can branch, fault or enter the kernel.
pub fn steps_to_new_flags(block: &[Decoded]) -> Option<u8> {
    use Mnemonic::*;
    use RflagsBits as Flag;
    let mut unset = Flag::OF | Flag::SF | Flag::ZF | Flag::AF | Flag::CF | Flag::PF;
    for (steps, Decoded { instruction, .. }) in (1..=u8::MAX).zip(block) {
        let goes_on = instruction.flow_control() == FlowControl::Next && !is_emulated(instruction);
        if instruction.rflags_read() & unset != 0 || !goes_on || may_fault(instruction) {
            return None;
        }
        // Others may leave a flag alone that they are said to change, as a shift by zero does.
        if matches!(
            instruction.mnemonic(),
            Add | Sub | Cmp | Neg | Inc | Dec | And | Or | Xor | Test
        ) {
            unset &= !instruction.rflags_modified();
        }
        if unset == 0 {
            return Some(steps);
        }
    }
    None
}

/// Errs on the side of yes.
pub fn may_fault(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    let is_plain = |operand| match instruction.op_kind(operand) {
        OpKind::Register => instruction.op_register(operand).is_gpr(),
        _ => instruction.try_immediate(operand).is_ok(),
    };
    match instruction.mnemonic() {
        Lea | Nop | Endbr64 => false,
        Mov | Movzx | Movsx | Movsxd | Add | Sub | Cmp | Neg | Inc | Dec | And | Or | Xor
        | Test | Not | Shl | Shr | Sar | Rol | Ror | Imul => {
            !(0..instruction.op_count()).all(is_plain)
        }
        _ => true,
    }
}

/// The address of the first operand, unless it takes a vector register to work that out.
pub fn destination(
    instruction: &Instruction,
    registers: &Registers,
    process: &mut impl Process,
) -> Option<u64> {
    instruction.virtual_address(0, 0, |register, _, _| match register {
        Register::FS => Some(process.segment_bases()[0]),
        Register::GS => Some(process.segment_bases()[1]),
        _ if register.is_segment_register() => Some(0),
        _ => register.is_gpr().then(|| registers.get(register.full_register().number() as u8)),
    })
}

/// What the instruction loads, changes and stores, if another processor could get in between.
pub fn unlocked_update(
    instruction: &Instruction,
    registers: &Registers,
    process: &mut impl Process,
) -> Option<Update> {
    use Mnemonic::*;
    let mnemonic = instruction.mnemonic();
    let is_update = matches!(mnemonic, Add | Adc | Sub | Sbb | Inc | Dec | Neg | Xadd)
        || matches!(mnemonic, And | Or | Xor | Not | Cmpxchg);
    if !is_update || instruction.op0_kind() != OpKind::Memory || instruction.has_lock_prefix() {
        return None;
    }
    let address = destination(instruction, registers, process)?;
    Some(Update { address, bytes: instruction.memory_size().size() as u8 })
}
