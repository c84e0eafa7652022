//! Writes machine code into the region, and keeps what explains that code afterwards: the exits by
//! which it leaves, and the marks that lead from a fault back to the guest's instruction.

use crate::decode::{self, Decoded};
use crate::exits::{self, Exit, MAX_EXITS, Reason};
use crate::least;
use crate::marks::{Mark, MarkKind, Marks};
use crate::region::*;
use crate::targets::JumpTables;

pub const RAX: u8 = 0;
pub const RCX: u8 = 1;
pub const R11: u8 = 11;
pub const JMP: &[u8] = &[0xe9];
pub const JNZ: &[u8] = &[0x0f, 0x85];
pub const SHORT_JMP: u8 = 0xeb;
pub const JRCXZ: u8 = 0xe3;

/// More than the translation of any block takes: bytes of code, and items of a table.
const RESERVE_BYTES: u32 = 1 << 20;
pub const RESERVE_ITEMS: usize = 1 << 14;

/// How control comes to an address. It depends on the guest's instructions alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Edge {
    /// From the instruction before, from the kernel, or by a counted guest's forward branch. Nothing is charged.
    Plain,
    /// By a native guest's forward branch, or past a branch that it hasn't taken. See [`crate::least`].
    Forward,
    Counted,
    /// Counted too, and looked up in the jump table.
    Indirect,
    /// By a [lean](crate::lean) block's real `call`, with the guest's return address in `r11`.
    Call,
}

pub struct Emitter {
    pub region: Region,
    /// See [`crate::Translator::new`].
    pub is_counted: bool,
    /// Whether the code that runs now, and that is written now, is [lean](crate::lean).
    pub is_lean: bool,
    /// See [`tidelock_protocol::counted::Slice::hastens_pauses`]. The cache is flushed when it changes.
    pub hastens_pauses: bool,
    code_end: u32,
    /// How many stubs have been written. They outlast their exits, since each depends only on its number.
    pub stub_count: u32,
    /// The first is where an indirect branch goes whose target isn't in the jump table.
    pub exits: Table<Exit>,
    pub marks: Marks,
    /// Return addresses, for `push` to read.
    constants: Table<u64>,
    pub jump_tables: JumpTables,
    /// The code that all lean returns share, or zero.
    pub return_routine: u32,
}

/// How much an [`Emitter`] had written at some time.
#[derive(Clone, Copy)]
pub struct Checkpoint {
    code_end: u32,
    lengths: [usize; 3],
}

impl Emitter {
    /// The stub of the first exit.
    pub const MISS: u32 = exits::stub_of(0);

    /// It must be [reset](Self::reset) before it is used.
    pub fn new(region: Region, allocator: &mut RegionAllocator, is_counted: bool) -> Self {
        Self {
            region,
            is_counted,
            is_lean: false,
            hastens_pauses: false,
            code_end: CODE,
            stub_count: 0,
            exits: allocator.table(MAX_EXITS),
            marks: Marks::new(allocator),
            constants: allocator.table(1 << 21),
            jump_tables: JumpTables::new(allocator),
            return_routine: 0,
        }
    }

    pub fn reset(&mut self) {
        // No block starts at zero, which stands for "none".
        self.roll_back(Checkpoint { code_end: CODE + 64, lengths: [0; 3] });
        self.add_exit(Reason::Goto(Edge::Indirect), 0, 0);
        self.jump_tables.clear();
        self.return_routine = 0;
    }

    pub fn is_nearly_full(&self) -> bool {
        self.code_end > STUBS - RESERVE_BYTES
            || self.jump_tables.room() < RESERVE_ITEMS
            || self.exits.room().min(self.marks.room()).min(self.constants.room()) < RESERVE_ITEMS
    }

    pub fn checkpoint(&self) -> Checkpoint {
        let lengths = [self.exits.len(), self.marks.len(), self.constants.len()];
        Checkpoint { code_end: self.code_end, lengths }
    }

    pub fn roll_back(&mut self, Checkpoint { code_end, lengths }: Checkpoint) {
        self.code_end = code_end;
        self.exits.truncate(lengths[0]);
        self.marks.truncate(lengths[1]);
        self.constants.truncate(lengths[2]);
    }

    /// Has `write` replace the code at `offset`.
    pub fn overwrite(&mut self, offset: u32, write: impl FnOnce(&mut Self)) {
        let end = core::mem::replace(&mut self.code_end, offset);
        write(self);
        self.code_end = end;
    }

    /// Where the displacement at `site` points.
    pub fn aim_of(&self, site: u32) -> u32 {
        u32::from_le_bytes(self.region.read(site)).wrapping_add(site + 4)
    }

    /// Points the displacement at `site` to `target`.
    pub fn aim(&mut self, site: u32, target: u32) {
        self.region.write(site, &target.wrapping_sub(site + 4).to_le_bytes());
    }

    /// What is charged where a counted edge leads to `block`.
    pub fn weight(&self, block: &[Decoded]) -> u32 {
        match self.is_counted {
            true => decode::weight(block, self.hastens_pauses),
            false => least::work(block),
        }
    }

    /// The edge of a forward branch.
    pub fn forward(&self) -> Edge {
        if self.is_counted { Edge::Plain } else { Edge::Forward }
    }

    pub fn here(&self) -> u32 {
        self.code_end
    }

    #[inline]
    pub fn put(&mut self, bytes: &[u8]) {
        self.region.write(self.code_end, bytes);
        self.code_end += bytes.len() as u32;
    }

    /// An instruction with a displacement to `target`, and then `immediate`.
    #[inline]
    pub fn relative(&mut self, head: &[u8], target: u32, immediate: &[u8]) {
        self.put(head);
        self.put(&target.wrapping_sub(self.here() + 4 + immediate.len() as u32).to_le_bytes());
        self.put(immediate);
    }

    /// A branch with a displacement of one byte, over what `skipped` writes.
    pub fn skip<T>(&mut self, opcode: u8, skipped: impl FnOnce(&mut Self) -> T) -> T {
        self.put(&[opcode, 0]);
        let start = self.here();
        let result = skipped(self);
        let distance = i8::try_from(self.here() - start).expect("only a little is skipped");
        self.region.write(start - 1, &distance.to_le_bytes());
        result
    }

    /// The same kind of branch, back to `target`.
    pub fn branch_back(&mut self, opcode: u8, target: u32) {
        let distance = target.wrapping_sub(self.here() + 2) as i32;
        self.put(&[opcode, i8::try_from(distance).expect("the target is near") as u8]);
    }

    /// `mov [slot], register`
    pub fn save(&mut self, register: u8, slot: u32) {
        self.relative(&[0x48 | register >> 3 << 2, 0x89, (register & 7) << 3 | 5], slot, &[]);
    }

    /// `mov register, [slot]`
    pub fn restore(&mut self, register: u8, slot: u32) {
        self.relative(&[0x48 | register >> 3 << 2, 0x8b, (register & 7) << 3 | 5], slot, &[]);
    }

    /// `mov register, value`
    pub fn load_constant(&mut self, register: u8, value: u64) {
        self.put(&[0x48 | register >> 3, 0xb8 | register & 7]);
        self.put(&value.to_le_bytes());
    }

    /// `push value`, as one store, so that a fault leaves nothing half done.
    pub fn push_constant(&mut self, value: u64) {
        if let Ok(small) = i32::try_from(value) {
            self.put(&[0x68]);
            self.put(&small.to_le_bytes());
        } else {
            let index = self.constants.push(value) as usize;
            let offset = &raw const self.constants[index] as u64 - self.region.address(0);
            self.relative(&[0xff, 0x35], offset as u32, &[]);
        }
    }

    pub fn mark(&mut self, guest: u64, kind: MarkKind) {
        let offset = self.here();
        let is_implied = self.marks.last().is_some_and(|last| {
            [last.kind, kind] == [MarkKind::Copies; 2]
                && last.guest + u64::from(offset - last.offset) == guest
        });
        if !is_implied {
            self.marks.push(Mark { guest, offset, kind });
        }
    }

    /// What follows is the translation of the instruction at `guest`, and can't fault.
    pub fn mark_if_lean(&mut self, guest: u64) {
        if self.is_lean {
            self.mark(guest, MarkKind::Rewritten);
        }
    }
}
