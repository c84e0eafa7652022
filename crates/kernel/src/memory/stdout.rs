//! Reads the text that a program has printed, and that glibc or CPython still holds in its buffer for descriptor 1.
//!
//! The buffers are found by their shapes, so a program needs no symbols. The offsets are those of glibc's
//! `struct _IO_FILE`, which is a part of its ABI, and of `textio` and `buffered` in CPython's `Modules/_io`.
//! All of it is read from the guest, so nothing is trusted, and nothing is changed.

use core::ops::Range;

use super::{AddressSpace, Mapping, VmFlags};
use crate::platform::Protection;
use crate::prelude::*;
use crate::user::UserMemory;

/// A buffer is sought early in a program's life, when the program has far less memory than this.
const MAX_SEARCHED_BYTES: usize = 32 << 20;
const PIECE_BYTES: usize = 64 << 10;
/// A longer buffer is taken for a damaged one.
const MAX_HELD_BYTES: u64 = 1 << 20;

mod glibc {
    /// The upper half of `_flags`.
    pub const MAGIC: u32 = 0xfbad;
    pub const WRITE_BASE: u64 = 32;
    pub const WRITE_PTR: u64 = 40;
    pub const FILENO: u64 = 112;
}

mod cpython {
    // Of every object, and of those with a length.
    pub const TYPE: u64 = 8;
    pub const LENGTH: u64 = 16;
    // Of a type.
    pub const NAME: u64 = 24;
    pub const BASIC_SIZE: u64 = 32;
    // Of a `TextIOWrapper`. The first has `ok` and `detached`.
    pub const STATE: u64 = 16;
    pub const OPEN: u64 = 1;
    pub const CHUNK_SIZE: u64 = 24;
    pub const BUFFER: u64 = 32;
    pub const PENDING_BYTES: u64 = 136;
    pub const PENDING_BYTES_COUNT: u64 = 144;
    // Of a `BufferedWriter`, and of the `FileIO` beneath.
    pub const RAW: u64 = 16;
    pub const DATA: u64 = 56;
    pub const WRITE_POS: u64 = 88;
    pub const WRITE_END: u64 = 96;
    pub const FD: u64 = 16;
    // Of a list, and of `bytes`.
    pub const ITEMS: u64 = 24;
    pub const BYTES: u64 = 32;
    /// The size of `str`'s structure for each version, and where an ASCII one has its text.
    pub const ASCII_TEXTS: [(u64, u64); 2] = [(80, 48), (64, 40)];
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Library {
    Glibc,
    CPython,
}

/// What is known of one library's buffer in an address space.
#[derive(Clone, Copy, Default)]
pub struct StdoutBuffer {
    was_sought: bool,
    /// That of the `FILE`, or of the `TextIOWrapper`.
    address: Option<u64>,
    /// So much of its text has been read. Until the next flush, text is only added.
    known_bytes: u64,
}

/// How a buffer has changed since it was last read.
pub enum News {
    Added(Vec<u8>),
    Replaced(Vec<u8>),
}

impl Library {
    pub const ALL: [Self; 2] = [Self::Glibc, Self::CPython];

    /// Searches the present `space` for its buffer, unless that has been done. Returns whether it was.
    pub fn seek(self, space: &mut AddressSpace, user: &UserMemory) -> bool {
        if space.stdout[self as usize].was_sought {
            return false;
        }
        let mappings = space.iter().filter(|(_, mapping)| self.may_lie_in(mapping));
        let pieces = mappings.flat_map(|(pages, _)| {
            pages
                .clone()
                .step_by(PIECE_BYTES)
                .map(|start| start..pages.end.min(start + PIECE_BYTES as u64))
        });
        let address = pieces
            .take(MAX_SEARCHED_BYTES / PIECE_BYTES)
            .find_map(|piece| self.find_in(Guest(user), piece));
        space.stdout[self as usize] = StdoutBuffer { was_sought: true, address, known_bytes: 0 };
        true
    }

    pub fn is_found(self, space: &AddressSpace) -> bool {
        space.stdout[self as usize].address.is_some()
    }

    /// A `FILE` is static data, and Python's objects are on a heap.
    fn may_lie_in(self, mapping: &Mapping) -> bool {
        mapping.protection.contains(Protection::WRITE)
            && !mapping.vm_flags.intersects(VmFlags::SHARED | VmFlags::SPARSE | VmFlags::GROWS_DOWN)
            && mapping.dentry().is_some() == (self == Self::Glibc)
    }

    fn find_in(self, guest: Guest<'_>, piece: Range<u64>) -> Option<u64> {
        let bytes = guest.bytes(piece.clone())?;
        let words = bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        piece.step_by(size_of::<u64>()).zip(words).find_map(|(address, word)| match self {
            Self::Glibc => (word as u32 >> 16 == glibc::MAGIC
                && guest.field(address, glibc::FILENO)? as u32 == 1)
                .then_some(address),
            Self::CPython => {
                let usual_chunk_sizes = [8 << 10, 128 << 10];
                let wrapper =
                    usual_chunk_sizes.contains(&word).then(|| address - cpython::CHUNK_SIZE)?;
                guest.is_pythons_stdout(wrapper)?.then_some(wrapper)
            }
        })
    }

    /// Reads what its buffer in the present `space` has got since the last time.
    pub fn read(self, space: &mut AddressSpace, user: &UserMemory) -> Option<News> {
        let (buffer, guest) = (&mut space.stdout[self as usize], Guest(user));
        let address = buffer.address?;
        let (older, pending_bytes) = match self {
            Self::Glibc => (
                guest.field(address, glibc::WRITE_BASE)?..guest.field(address, glibc::WRITE_PTR)?,
                0,
            ),
            Self::CPython => guest.pythons_text(address)?,
        };
        let held_bytes = older.end.checked_sub(older.start)?.checked_add(pending_bytes)?;
        if held_bytes == buffer.known_bytes || held_bytes > MAX_HELD_BYTES {
            return None;
        }
        let is_replaced = held_bytes < buffer.known_bytes;
        let new_bytes = held_bytes - if is_replaced { 0 } else { buffer.known_bytes };
        let mut text =
            guest.bytes(older.end - new_bytes.saturating_sub(pending_bytes)..older.end)?;
        if pending_bytes > 0 {
            text.extend(guest.end_of_pending(address, new_bytes.min(pending_bytes))?);
        }
        buffer.known_bytes = held_bytes;
        Some(if is_replaced { News::Replaced(text) } else { News::Added(text) })
    }

    /// Its buffer may be being flushed, so all that it holds next time is new. Returns whether it held any text.
    pub fn forget(self, space: &mut AddressSpace) -> bool {
        core::mem::take(&mut space.stdout[self as usize].known_bytes) > 0
    }
}

#[derive(Clone, Copy)]
struct Guest<'a>(&'a UserMemory);

impl Guest<'_> {
    fn field(self, object: u64, offset: u64) -> Option<u64> {
        let mut word = [0; 8];
        self.0.overhear(object.checked_add(offset)?, &mut word).ok()?;
        Some(u64::from_le_bytes(word))
    }

    fn bytes(self, range: Range<u64>) -> Option<Vec<u8>> {
        let length =
            range.end.checked_sub(range.start).filter(|&length| length <= MAX_HELD_BYTES)?;
        let mut bytes = vec![0; length as usize];
        (length == 0 || self.0.overhear(range.start, &mut bytes).is_ok()).then_some(bytes)
    }

    /// Whether the type of a Python `object` has this `name`, which ends in a NUL.
    fn is_a(self, object: u64, name: &[u8]) -> Option<bool> {
        let start = self.field(self.field(object, cpython::TYPE)?, cpython::NAME)?;
        Some(self.bytes(start..start.checked_add(name.len() as u64)?)? == name)
    }

    fn is_pythons_stdout(self, wrapper: u64) -> Option<bool> {
        let writer = self.field(wrapper, cpython::BUFFER)?;
        Some(
            self.field(wrapper, cpython::STATE)? == cpython::OPEN
                && self.is_a(wrapper, b"_io.TextIOWrapper\0")?
                && self.is_a(writer, b"_io.BufferedWriter\0")?
                && self.field(self.field(writer, cpython::RAW)?, cpython::FD)? as u32 == 1,
        )
    }

    /// Where the `BufferedWriter` beneath a `wrapper` has its text, and how much more the wrapper has kept back.
    fn pythons_text(self, wrapper: u64) -> Option<(Range<u64>, u64)> {
        if self.field(wrapper, cpython::STATE)? != cpython::OPEN {
            return None;
        }
        let writer = self.field(wrapper, cpython::BUFFER)?;
        let older = match self.field(writer, cpython::WRITE_END)? {
            u64::MAX => 0..0,
            end => {
                let data = self.field(writer, cpython::DATA)?;
                data.checked_add(self.field(writer, cpython::WRITE_POS)?)?..data.checked_add(end)?
            }
        };
        Some((older, self.field(wrapper, cpython::PENDING_BYTES_COUNT)?))
    }

    /// The last `wanted_bytes` that a `wrapper` has kept back, as one piece or in a list of pieces.
    fn end_of_pending(self, wrapper: u64, wanted_bytes: u64) -> Option<Vec<u8>> {
        let pending = self.field(wrapper, cpython::PENDING_BYTES)?;
        let (items, count) = if self.is_a(pending, b"list\0")? {
            (self.field(pending, cpython::ITEMS)?, self.field(pending, cpython::LENGTH)?)
        } else {
            (wrapper + cpython::PENDING_BYTES, 1)
        };
        let (mut pieces, mut left_bytes) = (Vec::new(), wanted_bytes);
        for place in (0..count.min(MAX_HELD_BYTES)).rev() {
            let text = self.text_of(self.field(items, place * size_of::<u64>() as u64)?)?;
            let length = left_bytes.min(text.end - text.start);
            pieces.push(self.bytes(text.end - length..text.end)?);
            left_bytes -= length;
            if left_bytes == 0 {
                return Some(pieces.into_iter().rev().flatten().collect());
            }
        }
        None
    }

    /// Where `bytes`, or a `str` of ASCII, has its text.
    fn text_of(self, object: u64) -> Option<Range<u64>> {
        let offset = if self.is_a(object, b"bytes\0")? {
            cpython::BYTES
        } else {
            let size = self.field(self.field(object, cpython::TYPE)?, cpython::BASIC_SIZE)?;
            cpython::ASCII_TEXTS.into_iter().find(|&(known, _)| known == size)?.1
        };
        let start = object.checked_add(offset)?;
        Some(start..start.checked_add(self.field(object, cpython::LENGTH)?)?)
    }
}
