//! The bytes of written files and of shared memory. Each gets an extent of the host's sparse
//! memory file, so that any process of the host can map it.

use alloc::rc::Rc;
use core::cell::{Cell, RefCell};
use core::ops::Range;

use tidelock_protocol::lower::Content;

use crate::lent_page::{LentPage, Loans};
use crate::page::page_down;
use crate::platform::{Backing, Platform};

pub struct MemoryFile {
    platform: &'static dyn Platform,
    /// How many extents have been taken from the start of the memory file, and from its end.
    extents: u64,
    hidden_extents: u64,
}

/// Zeros until written. Files and mappings share it, and the last of them frees its memory.
pub struct Extent {
    platform: &'static dyn Platform,
    start: u64,
    bytes: u64,
    /// Whether a private mapping may be running a copy of this file's code, which no write reaches.
    pub is_code_copied: Cell<bool>,
    pub loans: RefCell<Loans>,
}

impl MemoryFile {
    /// The memory file has room for this many extents. They are not reused.
    const EXTENTS: u64 = 1 << 26;

    pub fn new(platform: &'static dyn Platform) -> Self {
        Self { platform, extents: 0, hidden_extents: 0 }
    }

    pub fn allocate(&mut self) -> Rc<Extent> {
        self.allocate_at_least(Extent::BYTES)
    }

    pub fn allocate_at_least(&mut self, bytes: u64) -> Rc<Extent> {
        let (first, count) = (self.extents + 1, bytes.div_ceil(Extent::BYTES));
        self.extents += count;
        self.extent(first, count)
    }

    /// Allocates an extent for the simulator's own use. Guests can see extents' ids in
    /// `/proc/PID/maps`, so this one comes from a separate range, and changes no other's id.
    pub fn allocate_hidden(&mut self) -> Rc<Extent> {
        self.hidden_extents += 1;
        self.extent(Self::EXTENTS - self.hidden_extents, 1)
    }

    fn extent(&self, first: u64, count: u64) -> Rc<Extent> {
        if self.extents + self.hidden_extents >= Self::EXTENTS {
            self.platform.give_up("the host has created too many files");
        }
        let (start, bytes) = (first * Extent::BYTES, count * Extent::BYTES);
        let (is_code_copied, loans) = Default::default();
        Rc::new(Extent { platform: self.platform, start, bytes, is_code_copied, loans })
    }
}

impl Extent {
    /// The usual length, and so the most that a file can hold.
    pub const BYTES: u64 = 1 << 36;

    /// Callers keep their offsets below this.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Its offsets in the memory file.
    pub fn place(&self) -> Range<u64> {
        self.start..self.start + self.bytes
    }

    /// Tells extents apart, as for the key of a shared futex.
    pub fn id(&self) -> u64 {
        self.start / Self::BYTES
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) {
        self.platform.read_memory_file(self.start + offset, into);
    }

    pub fn write(&self, offset: u64, from: &[u8]) {
        self.platform.write_memory_file(self.start + offset, from);
    }

    /// See [`Platform::skip_memory_file_hole`].
    pub fn skip_hole(&self, offset: u64) -> u64 {
        self.platform.skip_memory_file_hole(self.start + offset) - self.start
    }

    /// The loan lasts until its whole page is erased.
    pub fn lend(&self, offset: u64, page: &Rc<LentPage>) {
        page.follow(self.platform, self.start + offset);
        self.loans.borrow_mut().add(offset, page);
    }

    pub fn erase(&self, bytes: Range<u64>) {
        self.loans.borrow_mut().end(bytes.start..page_down(bytes.end));
        self.platform.erase_memory_file(self.start + bytes.start..self.start + bytes.end);
    }

    /// See [`Platform::patch_memory_file`].
    pub fn patch(&self, file_bytes: u64) -> Option<Content> {
        self.platform.patch_memory_file(self.start..self.start + file_bytes)
    }

    pub fn backing(&self, offset: u64, shared: bool) -> Backing {
        Backing::MemoryFile { offset: self.start + offset, shared }
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.erase(0..self.bytes);
    }
}
