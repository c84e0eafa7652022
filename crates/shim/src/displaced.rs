//! A trampoline runs copies of the instructions before a call. A fault in such a copy is given the address of
//! the original, as on Linux, and as under a debugger, which runs the originals.

use alloc::vec::Vec;
use core::ops::Range;

use tidelock_kernel::Platform;
use tidelock_kernel::platform::Registers;
use tidelock_protocol::layout::{
    COMPUTATION_ENTRY, FENCE_SCRATCH, INSTRUCTION_ENTRY, SHIM, SYSCALL_ENTRY, TRAP_LONG_VEX,
    TRAP_OPCODE, TRAP_SHORT_VEX, TRAP_X87,
};
use tidelock_translate::revealing::{instruction_bytes, prefix_count};

use crate::platform::RealPlatform;
use crate::stepper::code_at;
use crate::{counted, gate, host};

const JUMP: u8 = 0xe9;
const JUMP_BYTES: u64 = 5;
const SYSCALL_BYTES: u64 = 2;
/// Places on the way in for a computation.
const AFTER_SAVE: u64 = 10;
const AFTER_LOAD: u64 = 17;

/// Where the instruction at `rip` was copied from, if it is in a trampoline that leads to the shim.
pub fn original_of(rip: u64) -> Option<u64> {
    if !host::kernel().is_in_trampolines(rip) {
        return None;
    }
    let (mut copies, mut at) = (Vec::new(), rip);
    let site = loop {
        if let Some(site) = site_of_call(at) {
            // If the kernel emulates a copy, the jump covers the originals, so the thread must stay here.
            break Some(site).filter(|&site| !host::kernel().is_in_trampolines(site))?;
        }
        // Other trampolines are the same under a debugger.
        let code = Vec::from_iter(code_at(at));
        code.first().filter(|&&first| first != JUMP && !is_trapped(at))?;
        counted::prepare();
        let next = at + instruction_bytes(&code);
        copies.push(at..next);
        at = next;
    };
    Some(copies.into_iter().rfold(site, |end, copy| {
        match (read::<6>(copy.start), read::<2>(end - 2)) {
            // The copy of a short branch is a long one.
            (Some([0x0f, long @ 0x80..=0x8f, far @ ..]), Some([short, near]))
                if short == long - 0x10
                    && end.wrapping_add_signed(near.cast_signed().into())
                        == target(copy.end, far) =>
            {
                end - 2
            }
            _ => end - (copy.end - copy.start),
        }
    }))
}

/// The same for instructions that end with a branch, or with the way into the shim.
pub fn originals_of(copies: &Range<u64>) -> Option<Range<u64>> {
    let start = original_of(copies.start)?;
    let after_call = copies.clone().find_map(site_of_call).map(|site| site + SYSCALL_BYTES);
    Some(start..after_call.or_else(|| original_of(copies.end))?)
}

/// How far `original` lies within the jump to the trampoline that has its copy, if it does in a run with no debugger.
pub fn depth_in_jump(original: u64) -> Option<u64> {
    (0..JUMP_BYTES).find(|&depth| {
        let code = host::kernel().code_with_detours::<5>(original.wrapping_sub(depth));
        matches!(code, Some([JUMP, distance @ ..])
            if original_of(target(original + JUMP_BYTES, distance)) == Some(original))
    })
}

/// If the way into the shim begins at `at`, the instruction that it stands for. That way loads an address
/// with `lea`, and then the entry as a constant.
fn site_of_call(at: u64) -> Option<u64> {
    if let Some(site) = site_of_computation(at) {
        return Some(site);
    }
    let [0x48, 0x8d, _, distance @ ..] = read::<7>(at)? else { return None };
    match u64::from_le_bytes(read(at + 9)?) {
        SYSCALL_ENTRY => Some(target(at + 7, distance) - SYSCALL_BYTES),
        INSTRUCTION_ENTRY => Some(target(at + 7, distance)),
        _ => None,
    }
}

/// The way in for a computation first saves `rax`, and then loads it with the site.
fn site_of_computation(at: u64) -> Option<u64> {
    let [0x48, 0xa3, address @ ..] = read::<10>(at)? else { return None };
    let [0x48, 0x8d, _, distance @ ..] = read::<7>(at + AFTER_SAVE)? else { return None };
    (u64::from_le_bytes(address) == FENCE_SCRATCH).then(|| target(at + AFTER_LOAD, distance))
}

/// If the guest in the frame is on that way, puts it at the site. All threads save `rax` in one place, so none may
/// be switched out on the way.
pub fn finish_way_to_computation() {
    let registers = counted::registers();
    let site = match registers.rip {
        COMPUTATION_ENTRY => Some(registers.rax).filter(|site| !SHIM.contains(site)),
        rip if host::kernel().is_in_trampolines(rip) => {
            [AFTER_SAVE, AFTER_LOAD].into_iter().find_map(|done| site_of_computation(rip - done))
        }
        _ => None,
    };
    if let Some(rip) = site {
        counted::set_registers(Registers { rip, rax: gate::saved_rax(), ..registers });
    }
}

/// Whether the instruction at `rip`, in a trampoline, is one for the kernel to emulate.
fn is_trapped(rip: u64) -> bool {
    let code = Vec::from_iter(code_at(rip));
    matches!(
        code[prefix_count(&code)..],
        [TRAP_OPCODE | TRAP_X87 | TRAP_SHORT_VEX | TRAP_LONG_VEX, ..]
    )
}

fn target(end: u64, distance: [u8; 4]) -> u64 {
    end.wrapping_add_signed(i32::from_le_bytes(distance).into())
}

fn read<const COUNT: usize>(address: u64) -> Option<[u8; COUNT]> {
    let mut bytes = [0; COUNT];
    RealPlatform.read(address, &mut bytes).ok().map(|()| bytes)
}

/// The same for a fault in a trampoline that comes straight back: that of a fence or of moved instructions, or of a linker's `xsave` or
/// `xrstor`. Before those it loads `eax` with our own mask, so the guest's is returned too.
pub fn original_in_detour(rip: u64) -> Option<(u64, Option<u32>)> {
    const LOAD_EAX: u8 = 0xb8;
    if !host::kernel().is_in_trampolines(rip) || is_trapped(rip) {
        return None;
    }
    counted::prepare();
    let length = |at| instruction_bytes(&Vec::from_iter(code_at(at)));
    let (mut at, mut copied_bytes, mut loads) = (rip, 0, Vec::new());
    let end = loop {
        match read::<5>(at)? {
            [JUMP, distance @ ..] => break target(at + 5, distance),
            _ if site_of_call(at).is_some() => return None,
            // A fence's trapped `mfence`.
            [TRAP_OPCODE, ..] => at += 3,
            [LOAD_EAX, mask @ ..] => {
                loads.push((at, u32::from_le_bytes(mask)));
                at += 5;
            }
            _ => (at, copied_bytes) = (at + length(at), copied_bytes + length(at)),
        }
    };
    match loads[..] {
        [] => Some((end - copied_bytes, None)),
        [(_, mask)] => Some((end - length(rip), Some(mask))),
        [(load, _), _] => Some((end - length(load + 5) - (load - rip), None)),
        _ => None,
    }
}
