//! The *marks*, which lead from a place in the cache back to the guest's instruction.
//!
//! A lean block has one for nearly every branch, and every process has its own. So a mark is kept in four bytes, as its
//! distances from an *anchor*, which it shares with its neighbours.

use core::ops::Range;

use crate::decode::page_of;
use crate::region::{RegionAllocator, Table};

const MAX_MARKS: usize = 1 << 23;
/// Of each of a mark's two distances. Its kind has the other six bits.
const DISTANCE_BITS: u32 = 13;
const REACH: u32 = 1 << DISTANCE_BITS;

/// What a fault means in the code from `offset` up to the next mark. In a lean block each instruction's translation
/// begins with a mark or lies among copies, and the registers there are the guest's, unless the mark says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub guest: u64,
    pub offset: u32,
    pub kind: MarkKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkKind {
    /// Instructions that were copied as they are.
    Copies,
    /// One instruction, with the guest's registers.
    Rewritten,
    /// The same, for a repeated string instruction in a block that compares its own bytes after each store.
    AliasedString,
    /// One instruction. The guest's value of this register is in [`SAVED_BASE`](crate::region::SAVED_BASE).
    Borrowed(u8),
    /// A call, a return or an indirect jump. The guest's `r11` is in its slot.
    Branch {
        /// Whether `rcx` is in its slot too.
        borrows_rcx: bool,
        /// For a real call, the length of the guest's instruction. Else zero.
        call_bytes: u8,
    },
    /// No instruction of the guest's. It can't fault, and the registers are never the guest's.
    Own,
}

impl MarkKind {
    /// Returns six bits. Both a register's number and an instruction's length are below 16.
    fn to_bits(self) -> u8 {
        match self {
            Self::Copies => 0,
            Self::Rewritten => 1,
            Self::AliasedString => 2,
            Self::Own => 3,
            Self::Borrowed(register) => 0x10 | register,
            Self::Branch { borrows_rcx, call_bytes } => {
                0x20 | u8::from(borrows_rcx) << 4 | call_bytes
            }
        }
    }

    fn from_bits(bits: u8) -> Self {
        match bits {
            0 => Self::Copies,
            1 => Self::Rewritten,
            2 => Self::AliasedString,
            3..0x10 => Self::Own,
            0x10..0x20 => Self::Borrowed(bits & 0xf),
            _ => Self::Branch { borrows_rcx: bits & 0x10 != 0, call_bytes: bits & 0xf },
        }
    }
}

/// What the marks from `first_mark` up to the next anchor's are measured from. `offset` is the first one's.
#[derive(Clone, Copy)]
struct Anchor {
    page: u64,
    offset: u32,
    first_mark: u32,
}

impl Anchor {
    /// Returns `None` if `mark` is out of reach.
    fn pack(self, mark: Mark) -> Option<u32> {
        let (in_guest, in_cache) = (mark.guest.wrapping_sub(self.page), mark.offset - self.offset);
        let kind = u32::from(mark.kind.to_bits());
        (in_guest < REACH.into() && in_cache < REACH)
            .then_some((kind << DISTANCE_BITS | in_guest as u32) << DISTANCE_BITS | in_cache)
    }

    fn unpack(self, bits: u32) -> Mark {
        Mark {
            guest: self.page.wrapping_add(((bits >> DISTANCE_BITS) % REACH).into()),
            offset: self.offset + bits % REACH,
            kind: MarkKind::from_bits((bits >> (2 * DISTANCE_BITS)) as u8),
        }
    }
}

/// All marks, in the order of their offsets.
pub struct Marks {
    packed: Table<u32>,
    anchors: Table<Anchor>,
}

impl Marks {
    pub fn new(allocator: &mut RegionAllocator) -> Self {
        Self { packed: allocator.table(MAX_MARKS), anchors: allocator.table(MAX_MARKS) }
    }

    pub fn len(&self) -> usize {
        self.packed.len()
    }

    pub fn room(&self) -> usize {
        self.packed.room()
    }

    pub fn push(&mut self, mark: Mark) {
        let bits = self.anchors.last().and_then(|anchor| anchor.pack(mark)).unwrap_or_else(|| {
            let first_mark = self.len() as u32;
            let anchor = Anchor { page: page_of(mark.guest), offset: mark.offset, first_mark };
            self.anchors.push(anchor);
            anchor.pack(mark).expect("a mark is within reach of its own anchor")
        });
        self.packed.push(bits);
    }

    pub fn truncate(&mut self, length: usize) {
        self.packed.truncate(length);
        while self.anchors.last().is_some_and(|anchor| anchor.first_mark as usize >= length) {
            self.anchors.truncate(self.anchors.len() - 1);
        }
    }

    pub fn last(&self) -> Option<Mark> {
        Some(self.anchors.last()?.unpack(*self.packed.last()?))
    }

    /// The last mark at or before `offset`.
    pub fn at(&self, offset: u32) -> Mark {
        let next = self.anchors.partition_point(|anchor| anchor.offset <= offset);
        let end = self.anchors.get(next).map_or(self.len(), |next| next.first_mark as usize);
        let anchor = self.anchors[next - 1];
        let packed = &self.packed[anchor.first_mark as usize..end];
        let count = packed.partition_point(|bits| anchor.offset + bits % REACH <= offset);
        anchor.unpack(packed[count - 1])
    }

    /// The marks with these `indices`.
    pub fn range(&self, indices: Range<usize>) -> impl Iterator<Item = Mark> {
        let has_begun = |anchor: &Anchor, index| anchor.first_mark as usize <= index;
        // The block that is being translated mostly has the last anchor.
        let mut next = match self.anchors.last() {
            Some(last) if has_begun(last, indices.start) => self.anchors.len(),
            _ => self.anchors.partition_point(|anchor| has_begun(anchor, indices.start)),
        };
        indices.map(move |index| {
            next += usize::from(self.anchors.get(next).is_some_and(|next| has_begun(next, index)));
            self.anchors[next - 1].unpack(self.packed[index])
        })
    }
}
