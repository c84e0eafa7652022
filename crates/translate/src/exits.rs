//! The *exits* by which translations leave the cache, and the *stubs* that say which one was taken.
//!
//! A block has three exits on average, and most are never taken, so both are small. A stub may touch no register, flag or
//! stack. It stores its place in a *row* of stubs, and jumps back to the row's head, which stores the rest of its number.

use core::num::NonZeroU32;

use crate::emit::*;
use crate::region::*;

pub const MAX_EXITS: usize = 1 << 23;
const HEAD_BYTES: u32 = 16;
const STUB_BYTES: u32 = 9;
/// A short jump from one more would not reach the head.
const ROW_STUBS: u32 = 12;
const ROW_BYTES: u32 = HEAD_BYTES + ROW_STUBS * STUB_BYTES;
const _: () = assert!(stub_of(MAX_EXITS as u32) < JUMP_TABLES && size_of::<Exit>() == 16);
const IS_LOCAL: u32 = 1 << 31;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    Goto(Edge),
    /// The code at the target has changed behind an alias.
    Stale(Edge),
    Syscall {
        bytes: u8,
    },
    Emulated,
    FarBranch,
    TrapFlag,
    OverlongShift,
    LongInvalid,
    Doubtful,
    /// The instruction at the target is to be run as a step.
    Step,
    /// The flags are spoiled until this many more instructions have run.
    SliceOver {
        min_steps: u8,
    },
    Breakpoint,
}

#[derive(Clone, Copy)]
pub struct Exit {
    pub reason: Reason,
    /// The low bytes of a signed number. No direct branch leads far from a canonical address.
    target: [u8; 7],
    next_incoming: [u8; 3],
    /// Its [site](Self::site), perhaps with [`IS_LOCAL`].
    site: u32,
}

impl Exit {
    pub fn target(&self) -> u64 {
        let mut bytes = [0; 8];
        bytes[1..].copy_from_slice(&self.target);
        (i64::from_le_bytes(bytes) >> 8).cast_unsigned()
    }

    /// The offset of the displacement that leads to the stub, or zero if the exit may not be linked.
    pub fn site(&self) -> u32 {
        self.site & !IS_LOCAL
    }

    /// Whether the exit stays within a page, whose blocks become suspect together, so that only its target's death unlinks it.
    pub fn is_local(&self) -> bool {
        self.site & IS_LOCAL != 0
    }

    /// The next exit that is linked to the same block.
    pub fn next_incoming(&self) -> Option<NonZeroU32> {
        let [low, middle, high] = self.next_incoming;
        NonZeroU32::new(u32::from_le_bytes([low, middle, high, 0]))
    }

    pub fn set_next_incoming(&mut self, number: Option<NonZeroU32>) {
        let [bytes @ .., _] = number.map_or(0, NonZeroU32::get).to_le_bytes();
        self.next_incoming = bytes;
    }
}

/// The offset of the stub of the exit with this `number`.
pub const fn stub_of(number: u32) -> u32 {
    STUBS + number / ROW_STUBS * ROW_BYTES + HEAD_BYTES + number % ROW_STUBS * STUB_BYTES
}

/// The number of the exit that was last taken.
pub fn last_taken(region: Region) -> u32 {
    u32::from_le_bytes(region.read(EXIT_ROW)) + u32::from(region.read::<1>(EXIT_IN_ROW)[0])
}

impl Emitter {
    /// A branch that leaves the cache for good.
    pub fn exit(&mut self, opcode: &[u8], reason: Reason, target: u64) {
        let stub = self.add_exit(reason, target, 0);
        self.relative(opcode, stub, &[]);
    }

    /// Stands for the instruction at `guest`, which is left to the caller of the translator.
    pub fn refuse(&mut self, reason: Reason, guest: u64) {
        self.mark_if_lean(guest);
        self.exit(JMP, reason, guest);
    }

    /// A branch that leaves the cache until it is linked to its target's block.
    pub fn linkable_exit(&mut self, opcode: &[u8], edge: Edge, target: u64, is_local: bool) {
        let site = (self.here() + opcode.len() as u32) | if is_local { IS_LOCAL } else { 0 };
        let stub = self.add_exit(Reason::Goto(edge), target, site);
        self.relative(opcode, stub, &[]);
    }

    /// Returns the offset of the new exit's stub.
    pub fn add_exit(&mut self, reason: Reason, target: u64, site: u32) -> u32 {
        let [target @ .., _] = target.to_le_bytes();
        let number = self.exits.push(Exit { reason, target, next_incoming: [0; 3], site });
        // A store to a page of code is slow, so a whole row is written at once, and only once.
        if number == self.stub_count {
            self.overwrite(stub_of(number) - HEAD_BYTES, |out| out.write_row(number));
            self.stub_count += ROW_STUBS;
        }
        stub_of(number)
    }

    fn write_row(&mut self, first_number: u32) {
        let head = self.here();
        self.relative(&[0xc7, 0x05], EXIT_ROW, &first_number.to_le_bytes()); // mov dword [row], number
        self.relative(&[0xff, 0x25], GATE, &[]); // jmp [gate]
        for place in 0..ROW_STUBS as u8 {
            self.relative(&[0xc6, 0x05], EXIT_IN_ROW, &[place]); // mov byte [in row], place
            self.branch_back(SHORT_JMP, head);
        }
    }
}
