//! The bytes of written files and of shared memory. Each gets an extent of the host's sparse
//! memory file, so that any process of the host can map it.
//!
//! When files take too much memory they are *spilled* to a real disk. The platform says when, by what
//! all hosts hold, so nothing that a guest can see may depend on where bytes lie.

mod contents;
mod spill;
mod table;

use alloc::rc::Rc;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::Content;

use self::contents::Contents;
use self::spill::Spiller;
use crate::lent_page::{LentPage, Loans};
use crate::page::page_down;
use crate::platform::{Backing, Platform};

pub struct MemoryFile {
    spiller: Rc<Spiller>,
    /// How many extents have been taken from the start of the memory file, and from its end.
    extents: u64,
    hidden_extents: u64,
}

/// Zeros until written. Files and mappings share it, and the last of them frees its memory.
pub struct Extent {
    start: u64,
    bytes: u64,
    contents: Rc<RefCell<Contents>>,
    spiller: Rc<Spiller>,
    /// Whether a private mapping may be running a copy of this file's code, which no write reaches.
    pub is_code_copied: Cell<bool>,
    /// The epoch to end when its bytes can change in a new way, if some of its code is [watched](crate::Kernel::sole_alias).
    pub alias_epoch: Cell<Option<Rc<Cell<u64>>>>,
    pub loans: RefCell<Loans>,
    /// Whether some bytes have been erased. If none has, a page that has had a store is no hole.
    was_erased: Cell<bool>,
    /// The offsets that count against a container's limit, if it is shared memory.
    pub charged: RefCell<rangemap::RangeSet<u64>>,
}

impl MemoryFile {
    /// The memory file has room for this many extents. They are not reused.
    const EXTENTS: u64 = 1 << 26;

    pub fn new(platform: &'static dyn Platform) -> Self {
        Self { spiller: Spiller::new(platform), extents: 0, hidden_extents: 0 }
    }

    pub fn allocate(&mut self) -> Rc<Extent> {
        self.allocate_at_least(Extent::BYTES)
    }

    pub fn allocate_at_least(&mut self, bytes: u64) -> Rc<Extent> {
        let (first, count) = (self.extents + 1, bytes.div_ceil(Extent::BYTES));
        self.extents += count;
        self.extent(first, count, false)
    }

    pub fn allocate_on_disk(&mut self) -> Rc<Extent> {
        self.extents += 1;
        self.extent(self.extents, 1, true)
    }

    /// Allocates an extent for the simulator's own copy of a file. Guests can see extents' ids in
    /// `/proc/PID/maps`, so this one comes from a separate range, and changes no other's id.
    pub fn allocate_hidden(&mut self) -> Rc<Extent> {
        self.hidden_extents += 1;
        self.extent(Self::EXTENTS - self.hidden_extents, 1, true)
    }

    fn extent(&self, first: u64, count: u64, may_be_spilled: bool) -> Rc<Extent> {
        if self.extents + self.hidden_extents >= Self::EXTENTS {
            self.spiller.platform.give_up("the host has created too many files");
        }
        let (start, bytes) = (first * Extent::BYTES, count * Extent::BYTES);
        let (is_code_copied, alias_epoch, loans, was_erased) = Default::default();
        let spiller = self.spiller.clone();
        let contents = Rc::new(RefCell::new(Contents::new(
            spiller.clone(),
            start..start + bytes,
            may_be_spilled,
        )));
        Rc::new(Extent {
            start,
            bytes,
            contents,
            spiller,
            is_code_copied,
            alias_epoch,
            loans,
            was_erased,
            charged: RefCell::default(),
        })
    }

    pub fn spill_common(&self, is_common: fn(&[u8]) -> bool) {
        self.spiller.spill_common(is_common);
    }

    pub fn has_stranded(&self) -> bool {
        !self.spiller.stranded.borrow().is_empty()
    }

    /// The extents that a spill has left in memory, because they were mapped.
    pub fn take_stranded(&self) -> Vec<Rc<Extent>> {
        self.spiller.stranded.take().into_values().filter_map(|extent| extent.upgrade()).collect()
    }
}

impl Extent {
    /// The usual length, and so the most that a file can hold.
    pub const BYTES: u64 = 1 << 36;

    /// Callers keep their offsets below this.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Tells extents apart, as for the key of a shared futex.
    pub fn id(&self) -> u64 {
        self.start / Self::BYTES
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) {
        self.contents.borrow().read(offset, into);
    }

    pub fn write(self: &Rc<Self>, offset: u64, from: &[u8]) {
        self.end_alias_epoch();
        self.change(|contents| contents.write(offset, from));
    }

    /// Comes before each change by the kernel, and before each new mapping.
    #[inline]
    pub fn end_alias_epoch(&self) {
        if let Some(epoch) = self.alias_epoch.take() {
            epoch.update(|epoch| epoch + 1);
        }
    }

    /// These bytes may take memory from now on.
    pub fn hold(self: &Rc<Self>, bytes: Range<u64>) {
        self.change(|contents| contents.hold(bytes));
    }

    fn change(self: &Rc<Self>, change: impl FnOnce(&mut Contents)) {
        let bytes_before = self.contents.borrow().counted_bytes();
        change(&mut self.contents.borrow_mut());
        if self.contents.borrow().counted_bytes() > bytes_before {
            self.spiller.on_growth(self);
        }
    }

    /// Comes before each mapping of a file. Any touch of a mapping takes a page, so the whole file is held.
    pub fn prepare_mapping(self: &Rc<Self>, file_bytes: u64) {
        self.hold(0..file_bytes);
        if Rc::strong_count(self) == 1 && self.contents.borrow().was_spilled() {
            self.move_to_windows();
        }
    }

    /// Moves the bytes to where they can be mapped from a real disk. The caller makes all real mappings of
    /// them anew, before anything touches those.
    pub fn move_to_windows(&self) {
        self.contents.borrow_mut().move_to_windows();
    }

    /// It reads as zero from `offset` up to the result. See [`Platform::skip_memory_file_hole`].
    pub fn skip_hole(&self, offset: u64) -> u64 {
        self.contents.borrow().skip_hole(offset)
    }

    /// Returns at least as many bytes as the pages among `offsets` that have had a store. It need not be repeatable.
    pub fn most_stored_bytes(&self, offsets: Range<u64>) -> u64 {
        if self.was_erased.get() {
            return offsets.end - offsets.start;
        }
        let (mut bytes, mut offset) = (0, page_down(self.skip_hole(offsets.start)));
        while offset < offsets.end {
            bytes += PAGE_BYTES;
            offset = page_down(self.skip_hole(offset + PAGE_BYTES));
        }
        bytes
    }

    /// The loan lasts until its whole page is erased.
    pub fn lend(&self, offset: u64, page: &Rc<LentPage>) {
        page.follow(self.contents.clone(), offset);
        self.loans.borrow_mut().add(offset, page);
    }

    pub fn erase(self: &Rc<Self>, bytes: Range<u64>) {
        self.end_alias_epoch();
        self.was_erased.set(true);
        self.loans.borrow_mut().end(bytes.start..page_down(bytes.end));
        self.change(|contents| contents.erase(bytes.clone()));
        // A mapping can fill the hole again, unseen.
        if Rc::strong_count(self) == 1 {
            self.contents.borrow_mut().let_go(bytes);
        }
    }

    /// See [`Platform::patch_written`].
    pub fn patch(&self, file_bytes: u64) -> Option<Content> {
        self.spiller.platform.patch_written(file_bytes, &|offset, into| self.read(offset, into))
    }

    pub fn backing(&self, offset: u64, shared: bool) -> Backing {
        Backing::MemoryFile { offset: self.contents.borrow_mut().place_for(offset), shared }
    }

    /// How many bytes from `offset` on have one [`Self::backing`].
    pub fn contiguous_bytes(&self, offset: u64) -> u64 {
        self.contents.borrow().end_of_run(offset) - offset
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.loans.get_mut().end(0..self.bytes);
        self.spiller.forget(self);
    }
}
