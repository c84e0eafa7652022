//! The entries of a block: what charges for it, and what compares the bytes of one that is aliased.
//!
//! They leave the guest's defined flags alone. The one exception is the count at the start of a block that sets all the
//! flags before it reads any, or can fault. A slice that ends there runs on until they are set, so no guest can see that.

use tidelock_protocol::registers::Registers;

use crate::decode::{self, Decoded, code};
use crate::emit::*;
use crate::exits::Reason;
use crate::least;
use crate::region::*;

const JNS: &[u8] = &[0x0f, 0x89];
const SHORT_JNZ: u8 = 0x75;

/// Where the translation of a block is entered, for each kind of [`Edge`]. It is zero for one that hasn't been needed yet.
#[derive(Clone, Copy, Default)]
pub struct Entries([u32; 4]);

/// Only a lean block is come to by [`Edge::Call`], and only one that counts by [`Edge::Forward`].
fn index_of(edge: Edge) -> usize {
    (if edge == Edge::Call { Edge::Forward } else { edge }) as usize
}

impl core::ops::Index<Edge> for Entries {
    type Output = u32;

    fn index(&self, edge: Edge) -> &u32 {
        &self.0[index_of(edge)]
    }
}

impl core::ops::IndexMut<Edge> for Entries {
    fn index_mut(&mut self, edge: Edge) -> &mut u32 {
        &mut self.0[index_of(edge)]
    }
}

/// The entries of a block, which charge for it and then run on into what is written next.
pub fn head(out: &mut Emitter, block: &[Decoded], edge: Edge, is_aliased: bool) -> Entries {
    let start = block[0].instruction.ip();
    if out.is_lean {
        return lean_head(out, block, edge, is_aliased);
    }
    let steps_to_new_flags = decode::steps_to_new_flags(block);
    let keeps_flags = steps_to_new_flags.is_none();
    // The count that keeps the flags can only branch a short way.
    let near_exit = |out: &mut Emitter| {
        let exit = out.here();
        out.restore(RCX, SAVED_RCX);
        out.exit(JMP, Reason::SliceOver { min_steps: 0 }, start);
        exit
    };
    let (mut counted, mut indirect) = (out.here(), 0);
    let mut exit = None;
    if is_aliased {
        compare(out, block, Edge::Counted);
        exit = keeps_flags.then(|| out.skip(SHORT_JMP, near_exit));
    } else if keeps_flags {
        exit = Some(near_exit(out));
        counted = out.here();
    }
    if keeps_flags {
        out.save(RCX, SAVED_RCX);
    }
    if edge == Edge::Indirect && !is_aliased {
        if keeps_flags {
            indirect = out.skip(SHORT_JMP, |out| out.landing_pad(start));
        } else {
            indirect = out.landing_pad(start);
            out.restore(RCX, SAVED_RCX);
            counted = out.here();
        }
    }
    count(out, block, exit, steps_to_new_flags.unwrap_or(0));
    let is_heavy = !out.is_counted && least::is_heavy(block);
    let mut entries = Entries::default();
    entries[Edge::Plain] = out.here();
    entries[Edge::Forward] = if is_heavy { counted } else { out.here() };
    (entries[Edge::Counted], entries[Edge::Indirect]) = (counted, indirect);
    entries
}

fn lean_head(out: &mut Emitter, block: &[Decoded], edge: Edge, is_aliased: bool) -> Entries {
    let mut entries = Entries::default();
    entries[edge] = out.lean_entry(block[0].instruction.ip(), edge);
    entries[Edge::Plain] = out.here();
    if is_aliased {
        compare(out, block, Edge::Plain);
    }
    entries
}

/// Only charges for a block, as its counted entry does, and leaves the cache. It is to be run once.
pub fn charge(out: &mut Emitter, block: &[Decoded]) -> u32 {
    let entries = head(out, block, Edge::Counted, false);
    out.exit(JMP, Reason::Goto(Edge::Plain), block[0].instruction.ip());
    entries[Edge::Counted]
}

/// The entry for `edge` of a block at `guest` that was translated without one.
pub fn late_entry(out: &mut Emitter, guest: u64, edge: Edge, entries: &Entries) -> u32 {
    let entry = out.here();
    if out.is_lean {
        out.lean_entry(guest, edge);
    } else {
        out.landing_pad(guest);
        out.restore(RCX, SAVED_RCX);
    }
    out.relative(JMP, entries[if out.is_lean { Edge::Plain } else { Edge::Counted }], &[]);
    entry
}

/// Charges the block's weight, and ends the slice when the counter is no longer negative. With a
/// `near_exit`, it keeps the flags, and `rcx` is in its slot.
fn count(out: &mut Emitter, block: &[Decoded], near_exit: Option<u32>, min_steps: u8) {
    let (start, weight) = (block[0].instruction.ip(), out.weight(block));
    let index = (start.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize % COUNTER_COUNT;
    let counter = COUNTERS + 4 * index as u32;
    let Some(near_exit) = near_exit else {
        match i8::try_from(weight) {
            Ok(small) => out.relative(&[0x83, 0x05], counter, &small.to_le_bytes()),
            Err(_) => out.relative(&[0x81, 0x05], counter, &weight.to_le_bytes()),
        }
        return out.exit(JNS, Reason::SliceOver { min_steps }, start);
    };
    out.relative(&[0x8b, 0x0d], counter, &[]); // mov ecx, [counter]
    out.put(&[0x8d, 0x89]); // lea ecx, [rcx + weight]
    out.put(&weight.to_le_bytes());
    out.relative(&[0x89, 0x0d], counter, &[]); // mov [counter], ecx
    out.put(&[0x0f, 0xc9, 0x0f, 0xb6, 0xc9]); // bswap ecx; movzx ecx, cl
    out.branch_back(JRCXZ, near_exit);
    out.restore(RCX, SAVED_RCX);
}

/// Leaves the cache unless the guest's bytes are still those that were translated. It reads aligned
/// words, which stay within the page and pass an alignment check. [`undo_comparison`] follows such an exit.
pub fn compare(out: &mut Emitter, run: &[Decoded], edge: Edge) {
    let (start, end) = (run[0].instruction.ip(), decode::end_of(run));
    out.mark_if_lean(start);
    out.save(RAX, SAVED_RCX);
    out.save(R11, SAVED_R11);
    out.put(&[0x9f, 0x0f, 0x90, 0xc0]); // lahf; seto al
    let first = start & !3;
    let words = code(first, (end.next_multiple_of(4) - first) as usize).as_chunks::<4>().0;
    for (base, words) in (first..).step_by(128).zip(words.chunks(32)) {
        out.load_constant(R11, base);
        for (offset, word) in (0..128).step_by(4).zip(words) {
            if offset > 0 {
                out.put(&[SHORT_JNZ, 8]); // To the next such branch.
            }
            out.put(&[0x41, 0x81, 0x7b, offset]); // cmp dword [r11 + offset], word
            out.put(word);
        }
        out.exit(JNZ, Reason::Stale(edge), start);
    }
    out.put(&[0x04, 0x7f, 0x9e]); // add al, 127; sahf
    out.restore(RAX, SAVED_RCX);
    out.restore(R11, SAVED_R11);
}

/// Gives back the registers and the flags that a failed [`compare`] has borrowed.
pub fn undo_comparison(region: Region, registers: &mut Registers) {
    const IN_AH: u64 = 0xd5;
    const OVERFLOW_BIT: u32 = 11;
    let saved = registers.rax >> 8 & IN_AH | (registers.rax & 1) << OVERFLOW_BIT;
    registers.flags = registers.flags & !(IN_AH | 1 << OVERFLOW_BIT) | saved;
    (registers.rax, registers.r11) = (region.word(SAVED_RCX), region.word(SAVED_R11));
}
