//! How translated code finds the translation of an address that it has computed.
//!
//! An indirect branch takes its target in `r11` through a *jump table* to a *landing pad*, which checks that
//! it was meant. Pads whose targets share an entry form a chain, which ends at [`Emitter::MISS`].
//!
//! A [lean](crate::lean) return looks first in the table of [`RETURNS`], which each lean call writes.

use crate::emit::*;
use crate::region::*;

/// The jump tables start small, since filling one is most of what a short-lived process costs.
const SMALL_BITS: u32 = 13;
const LARGE_BITS: u32 = 16;
/// After this many misses they grow.
const MAX_MISSES_WHILE_SMALL: u32 = 1 << 13;
/// Where a landing pad has the displacement that leads to the next.
const NEXT_PAD: u32 = 17;
/// Lean code looks up mostly functions, which are aligned, so it rotates an address by this much first.
const LEAN_ROTATION: u32 = 4;

/// The state of the two jump tables: one for translations that count, and one for lean ones.
pub struct JumpTables {
    is_large: bool,
    is_filled: [bool; 2],
    misses: u32,
    /// The code that reads a small table, and whether it is lean.
    small_look_ups: Table<(u32, bool)>,
}

impl JumpTables {
    pub fn new(allocator: &mut RegionAllocator) -> Self {
        let small_look_ups = allocator.table(1 << 21);
        Self { is_large: false, is_filled: [false; 2], misses: 0, small_look_ups }
    }

    pub fn clear(&mut self) {
        self.is_filled = [false; 2];
        self.small_look_ups.truncate(0);
    }

    pub fn room(&self) -> usize {
        self.small_look_ups.room()
    }

    /// The misses of many small programs don't call for large tables.
    pub fn forget_misses(&mut self) {
        self.misses = 0;
    }

    fn entries(&self) -> u32 {
        1 << if self.is_large { LARGE_BITS } else { SMALL_BITS }
    }
}

fn table(is_lean: bool) -> u32 {
    JUMP_TABLES + u32::from(is_lean) * JUMP_TABLE_BYTES
}

/// What `r11` holds on its way to the pad of `guest`.
fn key(guest: u64, is_lean: bool) -> u64 {
    guest.rotate_right(if is_lean { LEAN_ROTATION } else { 0 })
}

impl Emitter {
    /// Comes before any code runs, and lets it use its tables.
    #[inline]
    pub fn prepare_tables(&mut self) {
        if !self.jump_tables.is_large && self.jump_tables.misses >= MAX_MISSES_WHILE_SMALL {
            self.grow_jump_tables();
        }
        if !self.jump_tables.is_filled[usize::from(self.is_lean)] {
            self.fill_jump_table();
        }
    }

    #[cold]
    fn fill_jump_table(&mut self) {
        self.jump_tables.is_filled[usize::from(self.is_lean)] = true;
        for index in 0..self.jump_tables.entries() {
            self.region.set_word(table(self.is_lean) + 8 * index, self.region.address(Self::MISS));
        }
    }

    /// Both kinds of look-up have the same length, so no block is translated again. Each target misses once more.
    #[cold]
    fn grow_jump_tables(&mut self) {
        self.jump_tables.is_large = true;
        for index in 0..self.jump_tables.small_look_ups.len() {
            let (site, is_lean) = self.jump_tables.small_look_ups[index];
            self.overwrite(site, |out| out.jump_by_table(is_lean));
        }
        self.jump_tables.clear();
    }

    /// Goes on at the address in `r11`. The guest's `r11` and `rcx` are in their slots.
    pub fn look_up(&mut self) {
        self.make_key();
        if !self.jump_tables.is_large {
            self.jump_tables.small_look_ups.push((self.here(), self.is_lean));
        }
        self.jump_by_table(self.is_lean);
    }

    /// The same, but it always leaves the cache.
    pub fn miss(&mut self) {
        self.make_key();
        self.relative(JMP, Self::MISS, &[]);
    }

    /// The address that a branch was looking for, which has come to [`Self::MISS`] with this `r11`.
    pub fn missed_target(&self, r11: u64) -> u64 {
        r11.rotate_left(if self.is_lean { LEAN_ROTATION } else { 0 })
    }

    fn make_key(&mut self) {
        if self.is_lean {
            self.put(&[0xc4, 0x43, 0xfb, 0xf0, 0xdb, LEAN_ROTATION as u8]); // rorx r11, r11, bits
        }
    }

    /// Writing only the low 16 bits of `rcx` puts the index beside the table's address, with no third
    /// register and no change to the flags.
    fn jump_by_table(&mut self, is_lean: bool) {
        let table = self.region.address(table(is_lean));
        if self.jump_tables.is_large {
            self.load_constant(RCX, table / 8);
            self.put(&[0x66, 0x44, 0x89, 0xd9]); // mov cx, r11w
            self.put(&[0xff, 0x24, 0xcd, 0, 0, 0, 0]); // jmp [8 * rcx]
        } else {
            self.load_constant(RCX, table);
            self.put(&[0x66, 0x42, 0x8d, 0x0c, 0xdd, 0, 0, 0, 0]); // lea cx, [8 * r11]
            self.put(&[0xff, 0x21]); // jmp [rcx]
        }
    }

    /// Checks that an indirect branch was meant for `guest`. It must keep the flags even if this block
    /// doesn't need them, since another may. `rcx` is left in its slot.
    pub fn landing_pad(&mut self, guest: u64) -> u32 {
        if crate::knob(1) {
            self.relative(JMP, Self::MISS, &[]);
            let pad = self.here();
            self.load_constant(RCX, key(guest, self.is_lean).wrapping_neg().wrapping_add(1));
            self.put(&[0x4a, 0x8d, 0x0c, 0x19]); // lea rcx, [rcx + r11]
            self.branch_back(0xe2, pad - 5);
            self.restore(R11, SAVED_R11);
            return pad;
        }
        let pad = self.here();
        self.load_constant(RCX, key(guest, self.is_lean).wrapping_neg());
        self.put(&[0x4a, 0x8d, 0x0c, 0x19]); // lea rcx, [rcx + r11]
        // With `loop` a hit would take no branch, but on Intel's processors that instruction is slow.
        self.skip(JRCXZ, |out| out.relative(JMP, Self::MISS, &[]));
        self.restore(R11, SAVED_R11);
        pad
    }

    fn entry_in_table(&self, guest: u64, is_lean: bool) -> u32 {
        table(is_lean) + 8 * (key(guest, is_lean) as u32 % self.jump_tables.entries())
    }

    fn first_pad(&self, entry: u32) -> u32 {
        (self.region.word(entry) - self.region.address(0)) as u32
    }

    /// A branch to `guest` has missed. From now on it finds `pad`.
    pub fn add_target(&mut self, guest: u64, pad: u32) {
        self.remove_target(guest, pad, self.is_lean);
        let entry = self.entry_in_table(guest, self.is_lean);
        if self.aim_of(next_of(pad)) != self.first_pad(entry) {
            self.aim(next_of(pad), self.first_pad(entry));
        }
        self.region.set_word(entry, self.region.address(pad));
        self.jump_tables.misses = self.jump_tables.misses.saturating_add(1);
    }

    /// Takes `pad` out of its chain, if it is there.
    pub fn remove_target(&mut self, guest: u64, pad: u32, is_lean: bool) {
        if !self.jump_tables.is_filled[usize::from(is_lean)] {
            return;
        }
        let entry = self.entry_in_table(guest, is_lean);
        let mut at = self.first_pad(entry);
        if at == pad {
            return self.region.set_word(entry, self.region.address(self.aim_of(next_of(pad))));
        }
        while at != Self::MISS {
            let next = self.aim_of(next_of(at));
            if next == pad {
                return self.aim(next_of(at), self.aim_of(next_of(pad)));
            }
            at = next;
        }
    }
}

fn next_of(pad: u32) -> u32 { if crate::knob(1) { pad - 4 } else { pad + NEXT_PAD } }
