//! The pages of a file that has been written: their bytes, and which of them have a block or are lost.

use core::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tidelock_protocol::layout::PAGE_BYTES;

use super::image::{PIECE_BYTES, overlap, pages_around};
use super::room::Account;
use super::unread::{Part, Unread};
use crate::memory_file::Extent;
use crate::platform::Platform;
use crate::prelude::*;

pub struct Stored {
    pub extent: Rc<Extent>,
    /// The pages that have been written or allocated. Those that aren't spare or installed take room.
    pub pages: RangeSet<u64>,
    /// Those of them that have only been allocated, and never written.
    pub reserved: RangeSet<u64>,
    /// Those of them that `MAP_POPULATE` or the like has given a page on tmpfs. They
    /// may never take memory, so no write may be refused for them.
    spare: RangeSet<u64>,
    /// The pages that came with the host. Each has a block, but those that are zeros or
    /// unread aren't counted.
    pub installed: RangeSet<u64>,
    /// Nothing is unread while a mapping or a loan could show it.
    pub unread: Unread,
    /// The pages whose writeback has failed, and that haven't been written or stored into since. They
    /// count as clean, although the device holds something else.
    pub lost: RangeSet<u64>,
    pub used_bytes: u64,
    account: Account,
    /// It has had a shared mapping that could be made writable.
    pub is_mapped_shared: bool,
    /// One has been writable, so that any page may hold data.
    pub is_exposed: bool,
    /// What a mapping stores beyond the end, in the last page, stays there when the file grows, as on tmpfs.
    pub keeps_tail: bool,
    /// Stores until then may be unseen, though only into `pages`.
    pub unseen_until: Option<Instant>,
    /// On the disk, the pages that some mapping may be able to store into unseen.
    pub writable: RangeSet<u64>,
    /// The pages that have been so since they were last compared with the device's.
    pub stored_into: RangeSet<u64>,
}

/// Why a page has a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BlockKind {
    Written,
    Reserved,
    Installed,
}

impl Stored {
    pub fn new(extent: Rc<Extent>, account: Account) -> Self {
        Self {
            extent,
            pages: RangeSet::new(),
            reserved: RangeSet::new(),
            spare: RangeSet::new(),
            installed: RangeSet::new(),
            unread: Unread::default(),
            lost: RangeSet::new(),
            used_bytes: 0,
            account,
            is_mapped_shared: false,
            is_exposed: false,
            keeps_tail: false,
            unseen_until: None,
            writable: RangeSet::new(),
            stored_into: RangeSet::new(),
        }
    }

    /// Returns how much room `pages` take.
    fn charged_bytes(&self, pages: &Range<u64>) -> u64 {
        let not_spare = |run| self.spare.gaps(&run).map(|gap| gap.end - gap.start).sum::<u64>();
        let runs = self.pages.overlapping(pages).filter_map(|run| overlap(run, pages));
        runs.map(|run| self.installed.gaps(&run).map(not_spare).sum::<u64>()).sum()
    }

    /// Every `change` to which of `pages` have a block, or why, comes this way and so keeps the account.
    fn change_blocks(&mut self, pages: Range<u64>, change: impl FnOnce(&mut Self, Range<u64>)) {
        let (old_bytes, old_holes) = (self.charged_bytes(&pages), self.unwritten_bytes(&pages));
        change(self, pages.clone());
        self.used_bytes = self.used_bytes + old_holes - self.unwritten_bytes(&pages);
        self.account.adjust(old_bytes, self.charged_bytes(&pages));
    }

    pub fn mark_installed(&mut self, pages: Range<u64>) {
        self.change_blocks(pages, |stored, pages| stored.installed.insert(pages));
    }

    pub fn unwritten_bytes(&self, pages: &Range<u64>) -> u64 {
        self.pages.gaps(pages).map(|gap| gap.end - gap.start).sum()
    }

    /// Returns the first of `pages` that has no block, once the first `skipped_bytes` of such pages have.
    pub fn hole_after(&self, pages: Range<u64>, mut skipped_bytes: u64) -> Option<u64> {
        let mut page_in = |hole: Range<u64>| {
            let page = hole.start + skipped_bytes;
            skipped_bytes = page.saturating_sub(hole.end);
            (page < hole.end).then_some(page)
        };
        self.pages.gaps(&pages).find_map(|gap| self.installed.gaps(&gap).find_map(&mut page_in))
    }

    /// The pages around `bytes` that have a block.
    pub fn blocks_in(&self, bytes: Range<u64>) -> RangeMap<u64, BlockKind> {
        let (range, mut blocks) = (pages_around(bytes), RangeMap::new());
        for (set, kind) in [
            (&self.pages, BlockKind::Written),
            (&self.reserved, BlockKind::Reserved),
            (&self.installed, BlockKind::Installed),
        ] {
            let pages = set.overlapping(&range).filter_map(|it| overlap(it, &range));
            blocks.extend(pages.map(|pages| (pages, kind)));
        }
        blocks
    }

    pub fn add_blocks(&mut self, pages: Range<u64>, kind: BlockKind) {
        match kind {
            BlockKind::Written => self.will_write(pages),
            BlockKind::Reserved => self.reserve(pages),
            BlockKind::Installed => self.mark_installed(pages),
        }
    }

    pub fn allocate(&mut self, bytes: Range<u64>) {
        let pages = pages_around(bytes);
        let is_spare = !self.spare.is_empty() && self.spare.overlaps(&pages);
        if !pages.is_empty() && (self.unwritten_bytes(&pages) > 0 || is_spare) {
            self.change_blocks(pages, |stored, pages| {
                stored.spare.remove(pages.clone());
                stored.pages.insert(pages);
            });
        }
    }

    pub fn allocate_spare(&mut self, pages: Range<u64>) {
        self.change_blocks(pages, |stored, pages| {
            stored.spare.extend(stored.pages.gaps(&pages));
            stored.pages.insert(pages);
        });
    }

    /// Returns those of `pages` that mappings may have changed, and that aren't lost. The caller compares them.
    pub fn take_stored_into(&mut self, pages: Range<u64>) -> Vec<Range<u64>> {
        let within = |run| overlap(run, &pages);
        let mut taken = Vec::new();
        for run in self.stored_into.overlapping(&pages).filter_map(within) {
            taken.extend(self.lost.gaps(&run));
        }
        self.stored_into.remove(pages.clone());
        let writable = self.writable.overlapping(&pages);
        self.stored_into.extend(writable.filter_map(|run| overlap(run, &pages)));
        taken
    }

    /// The run around `offset`, which has a block, of pages that have one and are not lost.
    pub fn blocks_around(&self, offset: u64) -> Range<u64> {
        let blocks = self.pages.get(&offset).expect("the page has a block");
        let kept = gap_around(&self.lost, offset);
        blocks.start.max(kept.start)..blocks.end.min(kept.end)
    }

    /// The same, without those that have never been written.
    pub fn data_around(&self, offset: u64) -> Range<u64> {
        let (blocks, written) = (self.blocks_around(offset), gap_around(&self.reserved, offset));
        blocks.start.max(written.start)..blocks.end.min(written.end)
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
        self.mark_installed(pages_around(part.bytes.clone()));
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

    /// The runs around `range` that have only been allocated. Unread bytes are data, whatever is allocated over them.
    pub fn unwritten_in(&self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.reserved.overlapping(range).flat_map(|run| {
            let unread = RangeSet::from_iter(self.unread_pages(run.clone()));
            Vec::from_iter(unread.gaps(run))
        })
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
            self.change_blocks(pages, |stored, freed| {
                let Self { pages, reserved, spare, installed, lost, .. } = stored;
                for set in [pages, reserved, spare, installed, lost] {
                    set.remove(freed.clone());
                }
            });
        }
    }

    /// Whether anything has it mapped.
    pub fn is_mapped(&self) -> bool {
        Rc::strong_count(&self.extent) > 1
    }
}

/// From the last of `set` before `offset` to the first after it.
fn gap_around(set: &RangeSet<u64>, offset: u64) -> Range<u64> {
    let start = set.overlapping(0..offset).next_back().map_or(0, |run| run.end);
    start..set.overlapping(offset..Extent::BYTES).next().map_or(Extent::BYTES, |run| run.start)
}

impl Drop for Stored {
    fn drop(&mut self) {
        self.account.adjust(self.charged_bytes(&(0..u64::MAX)), 0);
    }
}
