//! Chooses the bytes before a site that become the jump to its trampoline.
//!
//! No branch may land inside that jump, and we can't know every branch. So it takes the place of
//! one whole instruction of five bytes or more. The exception is a function whose branches we do know,
//! for Go's `Syscall6` and for the x87 unit's code, which have only short instructions.

use std::ops::Range;

use iced_x86::{Code as Opcode, FlowControl, Instruction, Mnemonic, OpKind, Register};
use tidelock_protocol::xsave;
use tidelock_translate::may_fault;

use crate::elf::{Code, Image, RegionKind};
use crate::site::Site;
use crate::sweep::{LinearSweep, jump_target};
use crate::trampoline::JUMP_BYTES;

const MAX_DISPLACED: usize = 16;
/// Code for the x87 unit has few long instructions.
const MAX_DISPLACED_FOR_COMPUTATION: usize = 32;

/// `mov rax, 15`. Unwinders and debuggers recognise a signal frame by these very bytes.
const BEFORE_SIGRETURN: &[u8] = &[0x48, 0xc7, 0xc0, 0x0f, 0, 0, 0];

pub(crate) const VECTOR_COMPONENTS: u32 = (xsave::SSE | xsave::AVX) as u32;

pub(crate) struct Detour<'a> {
    pub code: Code<'a>,
    /// From the one that the jump replaces, up to the site. Empty if it replaces the site itself.
    pub displaced: Vec<Instruction>,
    pub site: Instruction,
    pub work: Work,
}

/// What the trampoline does in place of the site.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    Syscall,
    Fence,
    Cpuid,
    ReadTime,
    Computation,
    /// The same, where the jump covers the site, and perhaps the `ret` after it. The kernel emulates a copy.
    CopiedComputation {
        returns: bool,
    },
    /// A dynamic linker saves and restores the vector registers around each symbol that it binds,
    /// with a constant `mask` in `eax`, in an `area` at a fixed distance from `rsp`.
    SaveVectors {
        mask: u32,
        area: u16,
    },
    RestoreVectors {
        mask: u32,
    },
}

impl<'a> Detour<'a> {
    /// The address of the jump.
    pub fn start(&self) -> u64 {
        self.displaced.first().unwrap_or(&self.site).ip()
    }

    pub fn plan(image: &Image, sweep: &LinearSweep<'a>, index: usize, kind: Site) -> Option<Self> {
        let lead_up = || Self::lead_up_to(image, sweep, index, kind);
        match kind {
            // Code with no table for unwinding may be meant for copying, as V8's is, and only a trap survives that.
            Site::Computation if !image.can_unwind(sweep.region.addresses.start) => None,
            Site::Computation => Self::cover(image, sweep, index).or_else(lead_up),
            _ => lead_up(),
        }
    }

    /// A jump over the site and its short neighbours, if no branch lands among them. Code for the x87 unit has no
    /// long instruction for many a branch before the site.
    fn cover(image: &Image, sweep: &LinearSweep<'a>, index: usize) -> Option<Self> {
        let (all, site) = (&sweep.instructions, sweep.instructions[index]);
        [false, true].into_iter().find_map(|returns| {
            let last = index + usize::from(returns);
            let end = all
                .get(last)
                .filter(|last| !returns || last.code() == Opcode::Retnq && last.len() == 1)?
                .next_ip();
            let first = (0..=index).rfind(|&first| end - all[first].ip() >= JUMP_BYTES as u64)?;
            let displaced = all[first..index].to_vec();
            // Nothing could go on after a page fault inside the jump.
            let fits = sweep.is_code(first)
                && !may_be_stepped(&all[..first])
                && !has_memory_operand(&site)
                && displaced.iter().all(|each| {
                    is_movable(each) && !each.is_jcc_short_or_near() && !has_memory_operand(each)
                })
                && (first == last || sweep.is_sealed(image, all[first].ip() + 1..end));
            let work = Work::CopiedComputation { returns };
            fits.then_some(Self { code: sweep.code, displaced, site, work })
        })
    }

    /// The end of what the trampoline stands for.
    pub fn end(&self) -> u64 {
        self.site.next_ip()
            + u64::from(matches!(self.work, Work::CopiedComputation { returns: true }))
    }

    fn lead_up_to(
        image: &Image,
        sweep: &LinearSweep<'a>,
        index: usize,
        kind: Site,
    ) -> Option<Self> {
        let site = sweep.instructions[index];
        if kind == Site::Fence {
            return Some(Self { code: sweep.code, displaced: Vec::new(), site, work: Work::Fence });
        }
        let most =
            if kind == Site::Computation { MAX_DISPLACED_FOR_COMPUTATION } else { MAX_DISPLACED };
        let movable = (0..index).rev().take(most).take_while(|&before| {
            sweep.is_plausible(before)
                && is_movable(&sweep.instructions[before])
                && !may_be_stepped(&sweep.instructions[..before])
        });
        let earliest = movable.last()?;
        let before = &sweep.instructions[earliest..index];
        let (first, work) = match kind {
            // The shim works out where the site is from its end.
            Site::Syscall if site.len() != 2 => return None,
            Site::Syscall => (plan_entry(image, sweep, earliest, before)?, Work::Syscall),
            Site::Cpuid => (plan_entry(image, sweep, earliest, before)?, Work::Cpuid),
            Site::ReadTime => (plan_entry(image, sweep, earliest, before)?, Work::ReadTime),
            Site::Computation => (plan_entry(image, sweep, earliest, before)?, Work::Computation),
            Site::Xsave | Site::Xrstor => plan_vectors(before, &site, kind)?,
            Site::Fence | Site::Revealing => return None,
        };
        let displaced = before[first..].to_vec();
        sweep.is_code(earliest + first).then_some(Self { code: sweep.code, displaced, site, work })
    }
}

/// Whether one of `detours`, which are in order, has a copy of an instruction in `addresses`.
pub(crate) fn any_covers(detours: &[Detour], addresses: Range<u64>) -> bool {
    let next = detours.partition_point(|detour| detour.end() <= addresses.start);
    detours.get(next).is_some_and(|detour| detour.start() < addresses.end)
}

/// For a site whose work the shim does.
fn plan_entry(
    image: &Image,
    sweep: &LinearSweep,
    earliest: usize,
    before: &[Instruction],
) -> Option<usize> {
    let bytes = sweep.code.slice(before.first()?.ip()..before.last()?.next_ip());
    if bytes.ends_with(BEFORE_SIGRETURN) {
        return None;
    }
    // A branch may skip a `lock` prefix, and so land inside an instruction.
    let long = before.iter().rposition(|each| each.len() >= JUMP_BYTES && !each.has_lock_prefix());
    let is_straight =
        bytes.len() >= JUMP_BYTES && !before.iter().any(Instruction::is_jcc_short_or_near);
    // A thread goes on after a fault at the instruction's own address, which must not be inside the jump.
    let mut covered =
        before[1..].iter().take_while(|it| it.ip() < before[0].ip() + JUMP_BYTES as u64);
    long.or_else(|| {
        (is_straight && !covered.any(may_fault) && is_sealed_entry(image, sweep, earliest))
            .then_some(0)
    })
}

/// Whether a function starts here all of whose branches we know, and into whose first bytes no branch
/// of the whole file leads.
fn is_sealed_entry(image: &Image, sweep: &LinearSweep, entry: usize) -> bool {
    let is_entry = match entry.checked_sub(1) {
        None => sweep.region.kind == RegionKind::Function,
        // Only padding between functions is made of `int3`.
        Some(previous) => {
            sweep.instructions[previous].code() == Opcode::Int3
                && sweep.instructions[entry].ip().is_multiple_of(16)
        }
    };
    let start = sweep.instructions[entry].ip();
    let inside_jump = start + 1..start + JUMP_BYTES as u64;
    let body = start..sweep.region.addresses.end;
    let sealed = |(instruction, reached): (&Instruction, bool)| match jump_target(instruction) {
        Some(target) => !reached || body.contains(&target),
        None => !reached || instruction.flow_control() != FlowControl::IndirectBranch,
    };
    is_entry
        && sweep.instructions.iter().zip(sweep.reached_from(entry)).all(sealed)
        && !image.may_branch_into(&sweep.code, &inside_jump, &(0..0))
}

/// Matches `mov eax, MASK; xor edx, edx`, any stores, and a site that addresses the stack.
fn plan_vectors(before: &[Instruction], site: &Instruction, kind: Site) -> Option<(usize, Work)> {
    let first = before.iter().rposition(|each| each.code() == Opcode::Mov_r32_imm32)?;
    let [load, clear, stores @ ..] = &before[first..] else { return None };
    let mask = load.immediate32();
    let fits = load.op0_register() == Register::EAX
        && mask & u32::from(xsave::COMPONENTS) == VECTOR_COMPONENTS
        && clear.mnemonic() == Mnemonic::Xor
        && [clear.op0_register(), clear.op1_register()] == [Register::EDX; 2]
        && stores.iter().all(|store| store.code() == Opcode::Mov_rm64_r64 && is_on_stack(store))
        && is_on_stack(site);
    let area = u16::try_from(site.memory_displacement64()).ok().filter(|_| fits)?;
    match kind {
        Site::Xsave => Some((first, Work::SaveVectors { mask, area })),
        _ => Some((first, Work::RestoreVectors { mask })),
    }
}

fn has_memory_operand(instruction: &Instruction) -> bool {
    instruction.is_stack_instruction()
        || instruction.is_string_instruction()
        || instruction.op_kinds().any(|kind| kind == OpKind::Memory)
}

fn is_on_stack(instruction: &Instruction) -> bool {
    instruction.memory_base() == Register::RSP
        && instruction.memory_index() == Register::None
        && !instruction.has_segment_prefix()
}

/// Whether the trap flag may have been set for the instruction after these. Its trap would come after
/// the jump, and so at another place than under a debugger. A load of `ss` puts the trap off.
fn may_be_stepped(before: &[Instruction]) -> bool {
    before.iter().rfind(|each| each.op0_register() != Register::SS).is_some_and(pops_flags)
}

fn pops_flags(instruction: &Instruction) -> bool {
    matches!(instruction.code(), Opcode::Popfq | Opcode::Popfw)
}

/// Whether a copy elsewhere can do the same.
fn is_movable(instruction: &Instruction) -> bool {
    // The watchdog works out where the copies after a branch came from, and expects no prefix.
    let is_plain_branch = instruction.is_jcc_short_or_near() && matches!(instruction.len(), 2 | 6);
    (instruction.flow_control() == FlowControl::Next || is_plain_branch)
        && instruction.memory_base() != Register::EIP
        && instruction.code() != Opcode::Hlt
        && !pops_flags(instruction)
        && Site::of(instruction).is_none()
}
