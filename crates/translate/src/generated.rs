//! Finds the [`crate::revealing`] instructions in native code that has come from no ELF file.
//!
//! Such code holds data too, and nothing says where. So an instruction counts on one of two grounds.
//! Either control reaches it from the address at which a thread is entering the code. Or it is one that
//! gives another result in each run, its three bytes are rare in data, and it stands among the
//! instructions that go with it.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, RflagsBits};

use crate::revealing::{is_emulated, loads_selector, prefix_count, trap_for};

/// Decoding from this far back has nearly always fallen into step with the real instructions.
const RUN_UP_BYTES: usize = 64;
/// The result of `rdrand` is tested or returned within so many instructions.
const MAX_IDIOM: usize = 5;

/// The traps to plant in the part `wanted` of `code`, which is being entered at the offset `entry`.
pub fn traps_in_generated_code(
    code: &[u8],
    wanted: Range<usize>,
    entry: usize,
) -> Vec<(usize, u8)> {
    let mut traps = Vec::from_iter(wanted.filter_map(|at| Some((at, trap_for(&code[at..])?))));
    if !traps.is_empty() {
        let reached = reached_from(code, entry);
        traps.retain(|&(at, _)| reached.contains(&at) || is_in_its_idiom(code, at));
    }
    traps
}

fn decode(code: &[u8], at: usize) -> Instruction {
    Decoder::with_ip(64, code.get(at..).unwrap_or_default(), at as u64, DecoderOptions::NONE)
        .decode()
}

/// The offsets of the opcodes of the emulated instructions to which direct branches lead from `entry`.
fn reached_from(code: &[u8], entry: usize) -> BTreeSet<usize> {
    use FlowControl::*;
    let (mut is_seen, mut pending, mut found) =
        (vec![false; code.len()], vec![entry], BTreeSet::new());
    while let Some(at) = pending.pop() {
        if is_seen.get_mut(at).is_none_or(|is_seen| core::mem::replace(is_seen, true)) {
            continue;
        }
        let instruction = decode(code, at);
        if is_emulated(&instruction) {
            // Linux traps the first two for us. The rest are far more often a table after a call.
            let is_left = matches!(instruction.mnemonic(), Mnemonic::Rdtsc | Mnemonic::Rdtscp)
                || matches!(instruction.mnemonic(), Mnemonic::Fnstenv | Mnemonic::Fnsave)
                || loads_selector(&instruction);
            if !is_left {
                found.insert(at + prefix_count(&code[at..]));
            }
        } else if instruction.is_privileged() || code[at..].starts_with(&[0, 0]) {
            continue;
        }
        let flow = instruction.flow_control();
        if matches!(flow, ConditionalBranch | UnconditionalBranch) || instruction.is_call_near() {
            pending.push(instruction.near_branch_target() as usize);
        }
        if matches!(flow, Next | ConditionalBranch | Call | IndirectCall) {
            pending.push(at + instruction.len());
        }
    }
    found
}

fn is_in_its_idiom(code: &[u8], opcode: usize) -> bool {
    use Mnemonic::*;
    if !matches!(code[opcode..], [0x0f, 0xc7, 0xf0..=0xff, ..] | [0x0f, 0x01, 0xd0, ..]) {
        return false;
    }
    let is_plain = |it: &Instruction| {
        matches!(
            it.mnemonic(),
            Mov | Movzx | Lea | Push | Pop | Xor | And | Or | Shl | Nop | Endbr64
        )
    };
    let (mut at, mut may_lead_in) = (opcode.saturating_sub(RUN_UP_BYTES), true);
    while at + prefix_count(&code[at..]) < opcode {
        let instruction = decode(code, at);
        let is_padding = code[at] == 0;
        may_lead_in = is_padding
            || is_plain(&instruction)
            || matches!(instruction.mnemonic(), Add | Sub | Pause)
            || !matches!(instruction.flow_control(), FlowControl::Next | FlowControl::Exception);
        at += if is_padding || instruction.is_invalid() { 1 } else { instruction.len() };
    }
    let first = decode(code, at);
    let after = |it: &Instruction| Some(decode(code, it.next_ip() as usize));
    let mut following = core::iter::successors(after(&first), after).take(MAX_IDIOM);
    let uses_result = |it: Instruction| {
        it.code() == Code::Retnq || it.rflags_read() == RflagsBits::CF && it.rflags_modified() == 0
    };
    at <= opcode
        && may_lead_in
        && is_emulated(&first)
        && following.find(|it| !is_plain(it)).is_some_and(uses_result)
}

#[test]
fn data_and_the_insides_of_instructions_are_left_alone() {
    let found = |code: &[u8]| {
        Vec::from_iter(traps_in_generated_code(code, 0..code.len(), 0).iter().map(|it| it.0))
    };
    assert_eq!(found(b"\x48\x0f\xc7\xf0\xc3"), [1], "rdrand at the entry");
    assert_eq!(found(b"\xeb\x02\x0f\x52\xc5\xfc\x53\xc1\xc3"), [4], "vrcpps beyond data");
    assert_eq!(found(b"\xc3\0\0\0\x0f\xc7\xf0\x73\xfb\xc3"), [4], "rdrand in the next function");
    assert_eq!(found(b"\xb8\x0f\xc7\xf0\xc3\xc3"), [], "an immediate");
    assert_eq!(found(b"\xc3\0\0\x0f\xc7\xff\x7f\0\0\xc3"), [], "a pointer");
}
