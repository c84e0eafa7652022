//! Code that changes. A page with translations is *watched*: if it is writable, it is made read-only.
//!
//! A write, or any change of its mapping, only makes its blocks suspect. When one is next wanted,
//! the page is watched again and their bytes are compared. Most writes are to data or to new code,
//! and cost no block. A page with one other mapping in this process is watched there too. Any other
//! aliased page can't be watched, so its blocks compare their own bytes each time that they run.

use core::ops::Range;

use tidelock_protocol::counted::CodePage;
use tidelock_protocol::layout::PAGE_BYTES;

use crate::cache::{Block, BlockId, Cache, Health};
use crate::decode::page_of;
use crate::{Alias, Process};

/// A page that has been written this often holds variables, and is treated as aliased. That changes no counted work.
const MAX_STORES: u32 = 1 << 12;

#[derive(Clone, Copy)]
pub struct Page {
    address: u64,
    /// As it was when it was last watched.
    kind: CodePage,
    /// With this, the page doesn't count as aliased.
    alias: Option<Alias>,
    is_watched: bool,
    /// How many watches a store has ended.
    stores: u32,
    first_block: Option<BlockId>,
}

impl Page {
    fn is_protected(&self) -> bool {
        self.is_watched && self.kind.is_writable && !self.kind.is_aliased
    }
}

impl Cache {
    fn page_index(&self, address: u64) -> Result<usize, usize> {
        self.pages.binary_search_by_key(&page_of(address), |page| page.address)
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

    /// The live blocks that lie wholly in the page of `address`, which is watched.
    pub fn blocks_in_page(&self, address: u64) -> impl Iterator<Item = &Block> {
        let page = self.pages[self.page_index(address).expect("the page is watched")];
        let block = |id: Option<BlockId>| id.map(|id| &self.blocks[id.index()]);
        let next =
            move |last: &&Block| block(last.next_in_page[usize::from(last.guest < page.address)]);
        let blocks = core::iter::successors(block(page.first_block), next);
        blocks.filter(|block| block.health == Health::Live && !block.is_in_two_pages())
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
        let stores = found.map_or(0, |index| self.pages[index].stores);
        let address = page_of(address);
        let mut alias = None;
        if stores >= MAX_STORES {
            kind.is_aliased |= kind.is_writable;
        } else if kind.is_aliased {
            alias = process.sole_alias(address);
            kind.is_aliased = alias.is_none();
        }
        let page = Page { address, kind, alias, is_watched: true, stores, first_block: None };
        if page.is_protected() {
            self.protect(address, true, process);
        }
        if let Some(alias) = alias {
            self.aliases.insert(self.alias_index(alias.page), (alias, address));
            if alias.is_writable {
                self.protect(alias.page, true, process);
            }
        }
        match found {
            Err(index) => self.pages.insert(index, page),
            Ok(index) => {
                let old = core::mem::replace(&mut self.pages[index], page);
                let is_other_kind = old.kind.is_aliased
                    || kind.is_aliased
                    || old.kind.runs_natively != kind.runs_natively;
                // A block in two pages has died already.
                self.for_blocks(old, |cache, id| {
                    let block = &mut cache.blocks[id.index()];
                    if is_other_kind || block.has_changed() {
                        return cache.kill(id);
                    }
                    block.health = Health::Live;
                    block.next_in_page[0] = cache.pages[index].first_block.replace(id);
                });
            }
        }
        Ok(kind)
    }

    fn alias_index(&self, address: u64) -> usize {
        self.aliases.partition_point(|(alias, _)| alias.page < page_of(address))
    }

    /// The index of a watched page whose alias `range` touches.
    fn aliased_by(&self, range: &Range<u64>) -> Option<usize> {
        let found = self.aliases.get(self.alias_index(range.start));
        let &(_, page) = found.filter(|(alias, _)| alias.page < range.end)?;
        self.page_index(page).ok()
    }

    fn protect(&mut self, page: u64, is_protected: bool, process: &mut impl Process) {
        process.set_writable(page, !is_protected);
        if is_protected {
            self.protected_pages += 1;
        } else {
            self.protected_pages -= 1;
        }
    }

    /// Stops watching the pages that `range` touches, there or at their aliases. Returns whether any had been made read-only.
    pub fn suspect(&mut self, range: Range<u64>, process: &mut impl Process) -> bool {
        let mut was_protected = false;
        while let Some(index) = self.aliased_by(&range) {
            was_protected |= self.end_watch(index, process).1;
        }
        let (Ok(first) | Err(first)) = self.page_index(range.start);
        for index in first..self.pages.partition_point(|page| page.address < range.end) {
            was_protected |= self.end_watch(index, process).0;
        }
        was_protected
    }

    /// Returns whether the page had been made read-only, and whether its alias had.
    fn end_watch(&mut self, index: usize, process: &mut impl Process) -> (bool, bool) {
        let page = self.pages[index];
        if !core::mem::take(&mut self.pages[index].is_watched) {
            return (false, false);
        }
        if page.is_protected() {
            self.protect(page.address, false, process);
        }
        if let Some(alias) = page.alias {
            self.aliases.remove(self.alias_index(alias.page));
            if alias.is_writable {
                self.protect(alias.page, false, process);
            }
        }
        self.for_blocks(page, |cache, id| {
            cache.unlink(id);
            let block = &mut cache.blocks[id.index()];
            // Watching one of its pages again would say nothing of the other.
            block.health = if block.is_in_two_pages() { Health::Dead } else { Health::Suspect };
        });
        (page.is_protected(), page.alias.is_some_and(|alias| alias.is_writable))
    }

    /// As [`Self::suspect`], for the page of a store that has faulted.
    pub fn admit_store(&mut self, address: u64, process: &mut impl Process) -> bool {
        let byte = address..address.saturating_add(1);
        if let Some(index) = self.aliased_by(&byte).or(self.page_index(address).ok()) {
            self.pages[index].stores = self.pages[index].stores.saturating_add(1);
        }
        self.suspect(byte, process)
    }

    /// Stops watching all pages that have an alias, as if each had had a store.
    pub fn suspect_shared(&mut self, process: &mut impl Process) {
        while let Some(&(alias, _)) = self.aliases.last() {
            self.admit_store(alias.page, process);
        }
    }

    /// A block that starts at `guest` has found that its bytes have changed.
    pub fn drop_stale(&mut self, guest: u64, process: &mut impl Process) {
        self.suspect(guest..page_of(guest) + PAGE_BYTES, process);
    }
}
