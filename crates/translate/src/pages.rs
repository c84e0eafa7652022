//! Code that changes. A page with translations is *watched*: if it is writable, it is made read-only.
//! So is the one page through which code in shared memory is written.
//!
//! A write, or any change of its mapping, only makes its blocks suspect. When one is next wanted,
//! the page is watched again and their bytes are compared. Most writes are to data or to new code,
//! and cost no block. An aliased page can't be watched in this way, so its blocks compare their own
//! bytes each time that they run.

use core::ops::Range;

use tidelock_protocol::counted::{CodePage, Writer};
use tidelock_protocol::layout::PAGE_BYTES;

use crate::Process;
use crate::cache::{BlockId, Cache, Health};
use crate::decode::page_of;
use crate::in_place::Scan;

/// A page of a native guest's that has been written this often holds variables, and is treated as aliased.
const MAX_STORES: u32 = 1 << 12;

#[derive(Clone, Copy, Default)]
pub struct Page {
    address: u64,
    /// As it was when it was last watched.
    kind: CodePage,
    is_watched: bool,
    /// Whether it runs [in place](crate::in_place).
    pub is_open: bool,
    pub scan: Option<Scan>,
    /// If it is no code itself: the page of code that a store to it changes.
    writes_to: Option<u64>,
    /// How many watches a store has ended.
    stores: u32,
    first_block: Option<BlockId>,
}

impl Page {
    fn is_protected(&self) -> bool {
        self.is_watched && self.kind.is_writable && !self.kind.is_aliased
    }

    /// Whether it is known to run only from the cache.
    pub fn needs_translating(&self) -> bool {
        !self.kind.runs_natively && !self.is_open
    }

    /// How its real protection differs from its mapping's.
    fn changes(&self) -> [bool; 2] {
        [self.is_protected(), self.is_open]
    }
}

impl Cache {
    fn page_index(&self, address: u64) -> Result<usize, usize> {
        self.pages.binary_search_by_key(&page_of(address), |page| page.address)
    }

    /// The page of `address`, which has been watched.
    pub fn page(&self, address: u64) -> &Page {
        &self.pages[self.page_index(address).expect("the page has been watched")]
    }

    /// Changes what is known of the page of `address`, which may be new.
    pub fn change_page(&mut self, address: u64, change: impl FnOnce(&mut Page)) {
        let index = self.page_index(address).unwrap_or_else(|index| {
            self.pages.insert(index, Page { address: page_of(address), ..Page::default() });
            index
        });
        self.splits -= self.splits_around(index);
        change(&mut self.pages[index]);
        self.splits += self.splits_around(index);
    }

    /// At how many of its two ends we have split the real mapping of a page.
    fn splits_around(&self, index: usize) -> usize {
        let page = &self.pages[index];
        let is_split = |&other: &usize| {
            let is_next = |other: &&Page| other.address.abs_diff(page.address) == PAGE_BYTES;
            self.pages.get(other).filter(is_next).map_or([false; 2], Page::changes)
                != page.changes()
        };
        [index.wrapping_sub(1), index + 1].into_iter().filter(is_split).count()
    }

    /// The addresses at which the live blocks of a page begin.
    pub fn block_starts(&self, page: u64) -> impl Iterator<Item = u64> {
        let block = |id: BlockId| &self.blocks[id.index()];
        let blocks = core::iter::successors(self.page(page).first_block.map(block), move |last| {
            last.next_in_page[usize::from(last.guest < page)].map(block)
        });
        blocks.filter(|block| block.health == Health::Live).map(|block| block.guest)
    }

    /// Visits the blocks of `page` that aren't dead.
    fn for_blocks(&mut self, page: Page, mut visit: impl FnMut(&mut Self, BlockId)) {
        let mut next = page.first_block;
        while let Some(id) = next {
            let block = &self.blocks[id.index()];
            next = block.next_in_page[usize::from(block.guest < page.address)];
            if block.health != Health::Dead {
                visit(self, id);
            }
        }
    }

    pub fn add_to_pages(&mut self, id: BlockId) {
        let block = &self.blocks[id.index()];
        let first = self.page_index(block.guest).expect("the page is watched");
        for place in 0..=usize::from(block.is_in_two_pages()) {
            let next = self.pages[first + place].first_block.replace(id);
            self.blocks[id.index()].next_in_page[place] = next;
        }
    }

    /// Fails with `address` if the guest may not execute there.
    pub fn watch(&mut self, address: u64, process: &mut impl Process) -> Result<CodePage, u64> {
        let found = self.page_index(address);
        if let Ok(index) = found
            && self.pages[index].is_watched
        {
            return Ok(self.pages[index].kind);
        }
        let mut kind = process.code_page(page_of(address)).ok_or(address)?;
        let old = found.map_or(Page::default(), |index| self.pages[index]);
        let may_change = kind.is_writable || kind.is_shared;
        kind.is_aliased |= may_change && old.stores >= MAX_STORES && !self.out.is_counted;
        let mut has_changed =
            old.kind.is_aliased || kind.is_aliased || old.kind.runs_natively != kind.runs_natively;
        self.for_blocks(old, |cache, id| {
            has_changed = has_changed || cache.blocks[id.index()].has_changed();
        });
        let health = if has_changed { Health::Dead } else { Health::Live };
        self.for_blocks(old, |cache, id| cache.blocks[id.index()].health = health);
        let first_block = old.first_block.filter(|_| !has_changed);
        let address = page_of(address);
        self.begin_watch(Page { address, kind, first_block, writes_to: None, ..old }, process);
        if let Some(Writer { page, is_writable }) = kind.writer.filter(|_| !kind.is_aliased) {
            let (kind, writes_to) =
                (CodePage { is_writable, ..CodePage::default() }, Some(address));
            // Code that used to be there keeps its blocks, which are suspect.
            let old = self.page_index(page).map_or(Page::default(), |index| self.pages[index]);
            self.begin_watch(Page { address: page, kind, writes_to, ..old }, process);
        }
        Ok(kind)
    }

    fn begin_watch(&mut self, page: Page, process: &mut impl Process) {
        let page = Page { is_watched: true, ..page };
        if page.is_protected() {
            process.set_writable(page.address, false);
        }
        self.change_page(page.address, |known| *known = page);
    }

    /// Stops watching the pages that `range` touches. Returns whether any had been made read-only.
    pub fn suspect(&mut self, range: Range<u64>, process: &mut impl Process) -> bool {
        let (Ok(first) | Err(first)) = self.page_index(range.start);
        let mut was_protected = false;
        for index in first..self.pages.partition_point(|page| page.address < range.end) {
            was_protected |= self.pages[index].is_protected();
            self.end_watch(index, process);
        }
        was_protected
    }

    /// The same for all code in shared memory, which may be about to change in some other way than by a store.
    pub fn suspect_shared(&mut self, process: &mut impl Process) {
        for index in (0..self.pages.len()).rev() {
            let page = self.pages[index];
            if page.is_watched && page.kind.is_shared {
                self.admit_store(page.address, process);
            }
        }
    }

    fn end_watch(&mut self, index: usize, process: &mut impl Process) {
        let page = self.pages[index];
        if !page.is_watched {
            return;
        }
        if page.is_protected() || page.is_open {
            process.set_writable(page.address, page.is_protected());
        }
        self.change_page(page.address, |page| (page.is_watched, page.is_open) = (false, false));
        self.for_blocks(page, |cache, id| {
            cache.unlink(id);
            let block = &mut cache.blocks[id.index()];
            // Watching one of its pages again would say nothing of the other.
            block.health = if block.is_in_two_pages() { Health::Dead } else { Health::Suspect };
        });
        if let Some(code) = page.writes_to {
            self.suspect(code..code + 1, process);
        }
    }

    /// As [`Self::suspect`], for the page of a store that has faulted.
    pub fn admit_store(&mut self, address: u64, process: &mut impl Process) -> bool {
        if let Ok(index) = self.page_index(address) {
            let code = self.pages[index].writes_to.unwrap_or(address);
            self.change_page(code, |page| page.stores = page.stores.saturating_add(1));
        }
        self.suspect(address..address.saturating_add(1), process)
    }

    /// A block that starts at `guest` has found that its bytes have changed.
    pub fn drop_stale(&mut self, guest: u64, process: &mut impl Process) {
        self.suspect(guest..page_of(guest) + PAGE_BYTES, process);
    }
}
