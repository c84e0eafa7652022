//! Reads the tables of a function's `switch` statements, to learn where its indirect branches may lead.

use iced_x86::{Code as Opcode, FlowControl, Instruction, Mnemonic, Register};

use crate::elf::Image;

/// How far a compiler may spread the three instructions that branch by a table of distances.
const SPREAD: usize = 12;

/// Each address that an indirect branch of `function` may lead to, and perhaps more, since nothing says where a
/// table ends. `None` if one of them is no `switch`.
pub(crate) fn cases(image: &Image, function: &[Instruction]) -> Option<Vec<u64>> {
    let (mut cases, mut bases) = (Vec::new(), Vec::new());
    let mut add = |found: Vec<u64>| (!found.is_empty()).then(|| cases.extend(found));
    for (index, branch) in function.iter().enumerate() {
        if branch.flow_control() != FlowControl::IndirectBranch {
            continue;
        }
        if branch.memory_base() == Register::None && branch.memory_index_scale() == 8 {
            add(Vec::from_iter(table(image, branch.memory_displacement64(), u64::from_le_bytes)))?;
        } else {
            bases.push(base_of(branch, &function[index.saturating_sub(SPREAD)..index])?);
        }
    }
    bases.sort_unstable();
    bases.dedup();
    for base in bases {
        let loads = function.iter().filter(|each| {
            each.code() == Opcode::Lea_r64_m
                && each.is_ip_rel_memory_operand()
                && each.op0_register() == base
        });
        add(Vec::from_iter(loads.map(Instruction::ip_rel_memory_address).flat_map(|start| {
            let target = move |entry| start.wrapping_add_signed(i32::from_le_bytes(entry).into());
            table(image, start, target)
        })))?;
    }
    Some(cases)
}

/// Matches `movsxd target, [base + 4 * index]; add target, base; jmp target`.
fn base_of(branch: &Instruction, before: &[Instruction]) -> Option<Register> {
    let target = Some(branch.op0_register()).filter(|&target| target != Register::None)?;
    let mut writers = before.iter().rev().filter(|each| each.op0_register() == target);
    let (sum, load) = (writers.next()?, writers.next()?);
    let fits = sum.mnemonic() == Mnemonic::Add
        && load.code() == Opcode::Movsxd_r64_rm32
        && load.memory_base() == sum.op1_register()
        && load.memory_index_scale() == 4
        && load.memory_displacement64() == 0;
    fits.then(|| load.memory_base())
}

/// The targets of the entries from `start` on, up to the first that leads to no code.
fn table<const BYTES: usize>(
    image: &Image,
    start: u64,
    target: impl Fn([u8; BYTES]) -> u64,
) -> impl Iterator<Item = u64> {
    let (entries, _) = image.bytes_from(start).as_chunks();
    entries.iter().copied().map(target).take_while(|&target| image.holds_code(target))
}
