//! The pages of a file that has been written: their bytes, and which of them have a block or are lost.
//!
//! The first store into a page is [usually seen](crate::memory). If some may not have been, the pages are
//! read whenever a guest asks which have a block, and one that isn't all zeros has.

use core::cell::Cell;
use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::PAGE_BYTES;

use super::image::{PIECE_BYTES, pages_around};
use super::unread::{Part, Unread};
use crate::memory_file::Extent;
use crate::platform::Platform;
use crate::prelude::*;

pub struct Stored {
    pub extent: Rc<Extent>,
    /// The pages that have been written or allocated. They are counted here and in the host's total.
    pub pages: RangeSet<u64>,
    /// Those of them that have only been allocated, and never written.
    pub reserved: RangeSet<u64>,
    /// The pages that came with the host. Each has a block, but those that are zeros or
    /// unread aren't counted.
    pub installed: RangeSet<u64>,
    /// Nothing is unread while a mapping or a loan could show it.
    pub unread: Unread,
    /// The pages whose writeback has failed, and that haven't been written or stored into since. They
    /// count as clean, although the device holds something else.
    pub lost: RangeSet<u64>,
    pub used_bytes: u64,
    total_bytes: Rc<Cell<u64>>,
    /// It has had a shared mapping that could be made writable.
    pub is_mapped_shared: bool,
    /// One has been writable, so that any page may hold data.
    pub is_exposed: bool,
    /// Stores until then may be unseen, and not in `pages` yet.
    pub unseen_until: Option<Instant>,
}

impl Stored {
    pub fn new(extent: Rc<Extent>, total_bytes: Rc<Cell<u64>>) -> Self {
        Self {
            extent,
            pages: RangeSet::new(),
            reserved: RangeSet::new(),
            installed: RangeSet::new(),
            unread: Unread::default(),
            lost: RangeSet::new(),
            used_bytes: 0,
            total_bytes,
            is_mapped_shared: false,
            is_exposed: false,
            unseen_until: None,
        }
    }

    fn charge(&mut self, used_bytes: u64) {
        self.total_bytes.set(self.total_bytes.get() - self.used_bytes + used_bytes);
        self.used_bytes = used_bytes;
    }

    pub fn unwritten_bytes(&self, pages: &Range<u64>) -> u64 {
        self.pages.gaps(pages).map(|gap| gap.end - gap.start).sum()
    }

    /// The first of `pages` that has no block.
    pub fn first_hole(&mut self, pages: Range<u64>) -> Option<u64> {
        if self.unseen_until.is_some() {
            self.scan(pages.clone());
        }
        self.pages.gaps(&pages).find_map(|gap| Some(self.installed.gaps(&gap).next()?.start))
    }

    pub fn allocate(&mut self, bytes: Range<u64>) {
        let pages = pages_around(bytes);
        let fresh_bytes = self.unwritten_bytes(&pages);
        if fresh_bytes > 0 {
            self.charge(self.used_bytes + fresh_bytes);
            self.pages.insert(pages);
        }
    }

    pub fn reserve(&mut self, bytes: Range<u64>) {
        self.reserved.extend(self.pages.gaps(&pages_around(bytes.clone())));
        self.allocate(bytes);
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.will_write(offset..offset + bytes.len() as u64);
        self.unread.remove(offset..offset + bytes.len() as u64);
        self.extent.write(offset, bytes);
    }

    /// The extent has zeros where `part` is to be.
    pub fn add_unread(&mut self, part: Part) {
        self.installed.insert(pages_around(part.bytes.clone()));
        self.unread.insert(part);
    }

    /// The pages that have unread bytes within `range`, in order.
    pub fn unread_pages(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.unread.within(pages_around(range)).map(|part| pages_around(part.bytes))
    }

    /// The first run of pages around `range` that are counted or unread.
    pub fn first_data(&self, range: Range<u64>) -> Option<Range<u64>> {
        let first_from = |start| {
            let counted = self.pages.overlapping(start..range.end).next().cloned();
            let unread = self.unread_pages(start..range.end).next();
            counted.into_iter().chain(unread).min_by_key(|pages| pages.start)
        };
        let mut run = first_from(range.start)?;
        while run.end < range.end
            && let Some(next) = first_from(run.end).filter(|next| next.start <= run.end)
        {
            run.end = next.end;
        }
        Some(run)
    }

    /// Brings in all that is unread. That is no write: it makes no page dirty, or less lost.
    pub fn fetch(&mut self, platform: &dyn Platform) -> Result<(), Errno> {
        let Some(original) = self.unread.original() else { return Ok(()) };
        let input = original.read(platform)?.original;
        let mut buffer = vec![0; PIECE_BYTES as usize];
        for part in core::mem::take(&mut self.unread).within(0..Extent::BYTES) {
            let length =
                input.length.saturating_sub(part.start).min(part.bytes.end - part.bytes.start);
            for done in (0..length).step_by(PIECE_BYTES as usize) {
                let piece = &mut buffer[..PIECE_BYTES.min(length - done) as usize];
                platform.read_input(input.offset + part.start + done, piece);
                if piece.iter().any(|&byte| byte != 0) {
                    let bytes =
                        part.bytes.start + done..part.bytes.start + done + piece.len() as u64;
                    self.allocate(bytes.clone());
                    self.reserved.remove(pages_around(bytes.clone()));
                    self.extent.write(bytes.start, piece);
                }
            }
        }
        Ok(())
    }

    pub fn will_write(&mut self, range: Range<u64>) {
        self.allocate(range.clone());
        for set in [&mut self.lost, &mut self.reserved] {
            if !set.is_empty() && !range.is_empty() {
                set.remove(pages_around(range.clone()));
            }
        }
    }

    pub fn erase(&mut self, bytes: Range<u64>) {
        if !bytes.is_empty() {
            self.extent.erase(bytes.clone());
            self.unread.remove(bytes.clone());
        }
        let pages = bytes.start.next_multiple_of(PAGE_BYTES)..bytes.end / PAGE_BYTES * PAGE_BYTES;
        if !pages.is_empty() {
            self.charge(self.used_bytes + self.unwritten_bytes(&pages) - (pages.end - pages.start));
            for set in [&mut self.pages, &mut self.reserved, &mut self.installed, &mut self.lost] {
                set.remove(pages.clone());
            }
        }
    }

    /// Whether anything has it mapped.
    pub fn is_mapped(&self) -> bool {
        Rc::strong_count(&self.extent) > 1
    }

    /// Brings `pages` up to date.
    pub fn find_stores(&mut self, now: Instant) {
        if self.unseen_until.is_some() {
            self.scan(0..Extent::BYTES);
            self.unseen_until.take_if(|until| *until <= now);
        }
    }

    /// Allocates those of `pages` that aren't all zeros.
    fn scan(&mut self, pages: Range<u64>) {
        const ZEROS: [u8; PAGE_BYTES as usize] = [0; PAGE_BYTES as usize];
        let mut buffer = vec![0; PIECE_BYTES.min(pages.end - pages.start) as usize];
        let mut offset = pages.start;
        while offset < pages.end {
            offset = self.extent.skip_hole(offset).min(pages.end) / PAGE_BYTES * PAGE_BYTES;
            let piece = &mut buffer[..PIECE_BYTES.min(pages.end - offset) as usize];
            self.extent.read(offset, piece);
            for page in piece.chunks(ZEROS.len()) {
                if page != ZEROS {
                    self.allocate(offset..offset + PAGE_BYTES);
                }
                offset += PAGE_BYTES;
            }
        }
    }
}

impl Drop for Stored {
    fn drop(&mut self) {
        self.charge(0);
    }
}
