//! Finds the [`crate::revealing`] instructions in native code that has come from no ELF file.
//!
//! Such code holds data too, and nothing says where. A trap in data would corrupt the program, so one
//! needs proof: control reaches the instruction from the address at which a thread is entering the
//! code, it lies deep in a run of instructions such as compilers write, or its bytes are rare in data
//! and its result is used at once. Other bytes that could be run are a [`Doubt`], which the kernel settles
//! by watching what does run.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;
use core::cell::LazyCell;
use core::ops::Range;

use iced_x86::{
    Code, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, Register, RflagsBits,
};
use tidelock_protocol::generated::{Doubt, Findings};

use crate::revealing::{is_emulated, loads_selector, prefix_count, reads_system_tables, trap_for};

/// Decoding starts this far before the page, to fall into step with the real instructions.
const RUN_UP_BYTES: usize = 512;
/// A trap needs a run of so many usual instructions, of which so many come before it. Two in three
/// instructions that are decoded from random bytes are usual.
const PROVING_RUN: usize = 48;
const PROVING_RUN_UP: usize = 16;
/// A table that repeats a few bytes may be usual throughout, but has fewer kinds of instruction than this.
const MIN_KINDS: usize = 8;
/// Bytes are taken for the inside of an instruction that has so many usual ones before it.
const COVERING_RUN_UP: usize = 4;
/// How many instructions are tried after a doubtful one.
const MAX_TRIED: usize = 32;
/// The result of `rdrand` is tested or returned within so many instructions.
const MAX_IDIOM: usize = 5;

/// Sweeps the part `wanted` of `code`, which is being entered at the offset `entry`.
pub fn sweep_generated_code(code: &[u8], wanted: Range<usize>, entry: usize) -> Findings {
    let reached = LazyCell::new(|| reached_from(code, entry));
    let line = LazyCell::new(|| decode_in_line(code, &wanted));
    let mut findings = Findings::default();
    for (at, trap) in wanted.clone().filter_map(|at| Some((at, trap_for(&code[at..])?))) {
        let is_random = is_random(&code[at..]);
        let place = reached[at].or_else(|| leads_on(code, at).then(|| judge(code, &line, at)));
        let doubt = match place {
            Some(Place::Proved) => {
                findings.traps.push((at, trap));
                continue;
            }
            Some(Place::Unknown) if is_random => Doubt::Grave,
            Some(Place::Unknown) => Doubt::Slight,
            _ if is_random => Doubt::Disguised,
            _ => Doubt::None,
        };
        findings.doubt = findings.doubt.max(doubt);
    }
    findings
}

/// Whether `code` begins with an instruction that must not run as it is.
pub fn needs_trap(code: &[u8]) -> bool {
    is_wanted(&decode(code, 0))
}

/// How many bytes at the start of `code` load `ss`. A single step runs the next instruction as well.
pub fn stack_load_bytes(code: &[u8]) -> usize {
    let first = decode(code, 0);
    let is_load = first.mnemonic() == Mnemonic::Mov && first.op0_register() == Register::SS;
    if is_load { first.len() } else { 0 }
}

/// Linux traps the time stamp counter for us.
fn is_wanted(instruction: &Instruction) -> bool {
    is_emulated(instruction)
        && !matches!(instruction.mnemonic(), Mnemonic::Rdtsc | Mnemonic::Rdtscp)
}

fn decode(code: &[u8], at: usize) -> Instruction {
    Decoder::with_ip(64, code.get(at..).unwrap_or_default(), at as u64, DecoderOptions::NONE)
        .decode()
}

fn opcode_of(code: &[u8], instruction: &Instruction) -> usize {
    instruction.ip() as usize + prefix_count(&code[instruction.ip() as usize..])
}

/// The place of each byte that is in an instruction to which direct branches lead from `entry`.
/// A call may never return, and have a table after it.
fn reached_from(code: &[u8], entry: usize) -> Vec<Option<Place>> {
    use FlowControl::*;
    let (mut is_seen, mut pending, mut found) =
        (vec![false; code.len()], vec![entry], vec![None; code.len()]);
    while let Some(at) = pending.pop() {
        if is_seen.get_mut(at).is_none_or(|is_seen| core::mem::replace(is_seen, true)) {
            continue;
        }
        let instruction = decode(code, at);
        if is_wanted(&instruction) {
            found[opcode_of(code, &instruction)] = Some(Place::Proved);
        } else if !is_possible(code, &instruction) {
            continue;
        }
        for place in &mut found[at..at + instruction.len()] {
            place.get_or_insert(Place::InsideAnother);
        }
        let flow = instruction.flow_control();
        if matches!(flow, ConditionalBranch | UnconditionalBranch) || instruction.is_call_near() {
            pending.push(instruction.near_branch_target() as usize);
        }
        if matches!(flow, Next | ConditionalBranch) {
            pending.push(at + instruction.len());
        }
    }
    found
}

/// It neither faults wherever it stands, nor is it zeros.
fn is_possible(code: &[u8], instruction: &Instruction) -> bool {
    !instruction.is_invalid()
        && !instruction.is_privileged()
        && !code[instruction.ip() as usize..].starts_with(&[0, 0])
}

/// A program may hold the others too, but data far more often does.
fn is_usual(code: &[u8], instruction: &Instruction) -> bool {
    is_possible(code, instruction)
        && !reads_system_tables(instruction)
        && !loads_selector(instruction)
        && !crate::decode::is_far_branch(instruction)
        && match code[opcode_of(code, instruction)..] {
            // Arithmetic on a byte of memory.
            [opcode @ ..0x38, ..0xc0, ..] => opcode & 5 != 0,
            // `mov` from a segment register, `xchg`, absolute addresses, `ret` with a count, and `enter`.
            [0x8c | 0x91..=0x97 | 0xa0..=0xa3 | 0xc2 | 0xc8, ..] => false,
            // `int`, `xlat`, `loop` and `int1`.
            [0xcd | 0xd7 | 0xe0..=0xe2 | 0xf1, ..] => false,
            _ => true,
        }
}

/// Whether a wanted instruction at `at` would have usual ones after it, up to a branch that leads somewhere.
fn leads_on(code: &[u8], at: usize) -> bool {
    let first = decode(code, at);
    let after = |it: &Instruction| Some(decode(code, it.next_ip() as usize));
    let following = core::iter::successors(Some(first), after).take(MAX_TRIED);
    let verdict = |it: Instruction| match it.flow_control() {
        _ if is_emulated(&it) => None,
        _ if !is_usual(code, &it) => Some(false),
        FlowControl::Next | FlowControl::ConditionalBranch => None,
        FlowControl::Exception | FlowControl::Interrupt => Some(false),
        _ if it.is_call_near() || it.is_jmp_short_or_near() => {
            let target = it.near_branch_target() as usize;
            Some(target >= code.len() || is_possible(code, &decode(code, target)))
        }
        _ => Some(true),
    };
    is_wanted(&first) && following.filter_map(verdict).next().unwrap_or(true)
}

/// Decodes one instruction after another, around `wanted`. `None` stands for what is not usual.
fn decode_in_line(code: &[u8], wanted: &Range<usize>) -> Vec<(usize, Option<Instruction>)> {
    let (mut at, mut line) = (wanted.start.saturating_sub(RUN_UP_BYTES), Vec::new());
    while at < code.len().min(wanted.end + RUN_UP_BYTES) {
        let instruction = Some(decode(code, at)).filter(|it| is_usual(code, it));
        line.push((at, instruction));
        at += instruction.map_or(1, |it| it.len());
    }
    line
}

/// What the bytes of a wanted instruction are known to be.
#[derive(Clone, Copy)]
enum Place {
    Proved,
    InsideAnother,
    Unknown,
}

fn judge(code: &[u8], line: &[(usize, Option<Instruction>)], at: usize) -> Place {
    let index = line.partition_point(|&(start, _)| start <= at) - 1;
    let before = line[..index].iter().rev().map_while(|it| it.1).take(PROVING_RUN);
    let onward = line[index..].iter().map_while(|it| it.1).take(PROVING_RUN);
    let (run_up, Some(here)) = (before.clone().count(), line[index].1) else {
        return Place::Unknown;
    };
    if opcode_of(code, &here) != at {
        // The first jump after a JVM's padding may go back so far that its distance reads as `rdseed`.
        let is_constant = is_random(&code[at..]) && at + 3 <= here.next_ip() as usize;
        // And the `jle` that begins each function of Erlang's holds a load of a segment register.
        let is_covered = run_up >= COVERING_RUN_UP || is_constant || here.is_jcc_near();
        return if is_covered { Place::InsideAnother } else { Place::Unknown };
    }
    let is_rare = is_random(&code[at..]) || here.mnemonic() == Mnemonic::Xgetbv;
    if is_rare && uses_result(onward.clone().skip(1)) {
        return Place::Proved;
    }
    let run = before.chain(onward);
    let is_proved = run_up >= PROVING_RUN_UP
        && run.clone().count() >= PROVING_RUN
        && BTreeSet::from_iter(run.map(|it| it.code())).len() >= MIN_KINDS;
    if is_proved { Place::Proved } else { Place::Unknown }
}

/// `rdrand`, `rdseed` or `rdpid`.
fn is_random(code: &[u8]) -> bool {
    matches!(code, [0x0f, 0xc7, 0xf0..=0xff, ..])
}

/// Whether the `following` instructions test the carry flag, or return, before they do anything else of note.
fn uses_result(following: impl Iterator<Item = Instruction>) -> bool {
    use Mnemonic::*;
    let is_plain = |it: &Instruction| {
        matches!(it.mnemonic(), Mov | Movzx | Lea | Push | Pop | Xor | And | Or | Shl | Nop)
    };
    following.take(MAX_IDIOM).find(|it| !is_plain(it)).is_some_and(|it| {
        it.code() == Code::Retnq || it.rflags_read() == RflagsBits::CF && it.rflags_modified() == 0
    })
}

#[test]
fn data_and_the_insides_of_instructions_are_left_alone() {
    let found = |code: &[u8]| {
        let Findings { traps, doubt } = sweep_generated_code(code, 0..code.len(), 0);
        (Vec::from_iter(traps.iter().map(|it| it.0)), doubt)
    };
    assert_eq!(found(b"\x48\x0f\xc7\xf0\xc3"), (vec![1], Doubt::None), "rdrand at the entry");
    assert_eq!(found(b"\xeb\x02\x0f\x52\xc5\xfc\x53\xc1\xc3").0, [4], "vrcpps beyond data");
    assert_eq!(found(b"\xc3\0\0\0\x0f\xc7\xf0\x73\xfb\xc3"), (vec![4], Doubt::None), "an idiom");
    assert_eq!(found(b"\xc3\0\0\0\x0f\xc7\xf0\x85\xc0\xc3"), (vec![], Doubt::Grave), "a function");
    assert_eq!(found(b"\xb8\x0f\xc7\xf0\xc3\xc3"), (vec![], Doubt::Disguised), "an immediate");
    assert_eq!(
        found(b"\xc3\0\0\x0f\xc7\xff\x7f\0\0\0\0\xc3"),
        (vec![], Doubt::Disguised),
        "a pointer"
    );
    assert_eq!(found(b"\xff\xd0\x0f\x52\xc0\0\0"), (vec![], Doubt::None), "a table after a call");
    assert_eq!(found(b"\xc3\0\0\x0f\x8e\x80\xfe\xff\xff\x90\xc3"), (vec![], Doubt::None), "jle");
}
