//! The blocks that have been translated, by the guest's address, and the links between them.

use core::num::NonZeroU32;
use core::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::decode::{self, Decoded, Extent, code, page_of};
use crate::emit::{Edge, Emitter, RESERVE_ITEMS};
use crate::heads::{self, Entries};
use crate::marks::MarkKind;
use crate::pages::Page;
use crate::region::{Region, RegionAllocator, Table};
use crate::rewrite;
use crate::{Alias, Process, Stop, exits, lean, least};

/// Each page that we make read-only may split a real mapping in three, and Linux allows 65,530.
const MAX_PROTECTED_PAGES: usize = 1 << 13;
const MIN_BUCKETS: usize = 1 << 11;
/// Fewer blocks take less memory than the tables of the new cache that lean blocks would need.
const MIN_DROPPED_BLOCKS: usize = 1 << 10;
const MAX_BLOCKS: usize = 1 << 21;
/// A cache with more blocks, live or dead, is not kept for the next program. These take some 16 MiB.
const MAX_KEPT_BLOCKS: usize = 1 << 16;

/// One more than an index into [`Cache::blocks`].
#[derive(Clone, Copy)]
pub struct BlockId(NonZeroU32);

impl BlockId {
    fn at(index: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(index as u32))
    }

    pub fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Live,
    /// Its page may have been written. Nothing leads here until its bytes have been compared.
    Suspect,
    Dead,
}

#[derive(Clone, Copy)]
pub struct Block {
    pub guest: u64,
    /// Of the bytes on which it depends, of which so many lie before `guest`.
    hash: u64,
    bytes: u16,
    bytes_before: u16,
    pub health: Health,
    /// A native guest may have two blocks at one address: a [lean](crate::lean) one, and one that counts.
    is_lean: bool,
    entries: Entries,
    first_mark: u32,
    mark_count: u16,
    next_in_bucket: Option<BlockId>,
    /// The next block in its first page, and in its second.
    pub next_in_page: [Option<BlockId>; 2],
    /// The first of the exits that are linked to it from other pages, and of those from its own.
    first_incoming: Option<NonZeroU32>,
    first_local: Option<NonZeroU32>,
}

impl Block {
    fn new(guest: Range<u64>, entries: Entries, is_lean: bool, marks: Range<usize>) -> Self {
        let bytes = (guest.end - guest.start) as u16;
        Self {
            guest: guest.start,
            hash: xxh3_64(code(guest.start, bytes.into())),
            bytes,
            bytes_before: 0,
            health: Health::Live,
            is_lean,
            entries,
            first_mark: marks.start as u32,
            mark_count: marks.len() as u16,
            next_in_bucket: None,
            next_in_page: [None; 2],
            first_incoming: None,
            first_local: None,
        }
    }

    fn bytes(&self) -> Range<u64> {
        let start = self.guest - u64::from(self.bytes_before);
        start..start + u64::from(self.bytes)
    }

    fn marks(&self) -> Range<usize> {
        self.first_mark as usize..self.first_mark as usize + usize::from(self.mark_count)
    }

    pub fn is_in_two_pages(&self) -> bool {
        page_of(self.guest) != page_of(self.bytes().end - 1)
    }

    pub fn has_changed(&self) -> bool {
        xxh3_64(code(self.bytes().start, self.bytes.into())) != self.hash
    }
}

pub struct Cache {
    pub out: Emitter,
    pub blocks: Table<Block>,
    buckets: Table<Option<BlockId>>,
    /// In order of address.
    pub pages: Table<Page>,
    /// Those of watched pages, with each one's page. In order of the alias's address.
    pub aliases: Table<(Alias, u64)>,
    pub protected_pages: usize,
}

impl Cache {
    pub fn new(region: Region, allocator: &mut RegionAllocator, is_counted: bool) -> Self {
        let mut cache = Self {
            out: Emitter::new(region, allocator, is_counted),
            blocks: allocator.table(MAX_BLOCKS),
            buckets: allocator.table(MAX_BLOCKS),
            pages: allocator.table(1 << 18),
            aliases: allocator.table(1 << 18),
            protected_pages: 0,
        };
        cache.reset();
        cache
    }

    fn reset(&mut self) {
        self.out.reset();
        self.blocks.truncate(0);
        self.pages.truncate(0);
        self.rehash(MIN_BUCKETS);
    }

    /// See [`crate::Translator::is_mostly_counting`].
    pub fn is_mostly_counting(&self) -> bool {
        let lean = self.blocks.iter().filter(|block| block.is_lean).count();
        lean == 0 || self.blocks.len() - lean >= MIN_DROPPED_BLOCKS.max(4 * lean)
    }

    pub fn needs_flush(&self) -> bool {
        self.out.is_nearly_full()
            || self.protected_pages > MAX_PROTECTED_PAGES
            || self.blocks.room().min(self.pages.room()) < RESERVE_ITEMS
    }

    pub fn flush(&mut self, process: &mut impl Process) {
        self.suspect(0..u64::MAX, process);
        self.reset();
    }

    /// See [`crate::Translator::end_program`].
    pub fn end_program(&mut self, process: &mut impl Process) -> bool {
        if self.blocks.len() > MAX_KEPT_BLOCKS {
            return false;
        }
        self.suspect(0..u64::MAX, process);
        self.out.jump_tables.forget_misses();
        true
    }

    fn rehash(&mut self, buckets: usize) {
        self.buckets.truncate(0);
        (0..buckets).for_each(|_| _ = self.buckets.push(None));
        (0..self.blocks.len()).for_each(|index| self.add_to_bucket(index));
    }

    fn bucket_of(&self, guest: u64) -> usize {
        // Functions are aligned, and the addresses of one program on the hosts of a pack differ only in their high bits.
        (guest ^ guest >> 5 ^ guest >> 17 ^ guest >> 33) as usize & (self.buckets.len() - 1)
    }

    fn add_to_bucket(&mut self, index: usize) {
        let bucket = self.bucket_of(self.blocks[index].guest);
        self.blocks[index].next_in_bucket = self.buckets[bucket].replace(BlockId::at(index));
    }

    /// The block that starts at `guest`, unless it is dead. Dead ones on the way are dropped.
    fn find(&mut self, guest: u64) -> Option<BlockId> {
        let bucket = self.bucket_of(guest);
        let (mut previous, mut id) = (None::<BlockId>, self.buckets[bucket]?);
        loop {
            let Block { health, next_in_bucket, guest: start, is_lean, .. } =
                self.blocks[id.index()];
            match (health, previous) {
                (Health::Dead, None) => self.buckets[bucket] = next_in_bucket,
                (Health::Dead, Some(it)) => self.blocks[it.index()].next_in_bucket = next_in_bucket,
                _ if start == guest && is_lean == self.out.is_lean => return Some(id),
                _ => previous = Some(id),
            }
            id = next_in_bucket?;
        }
    }

    /// Where control goes that comes to `guest` by `edge`, from `exit` if it comes from the cache.
    /// The next time, it goes there by itself.
    pub fn entry(
        &mut self,
        guest: u64,
        edge: Edge,
        exit: Option<NonZeroU32>,
        decoded: &mut Table<Decoded>,
        process: &mut impl Process,
    ) -> Result<u32, Stop> {
        let mut found = self.find(guest);
        if found.is_some_and(|id| self.blocks[id.index()].health == Health::Suspect) {
            self.watch(guest, process).map_err(|address| Stop::NotExecutable { address })?;
            found = self.find(guest);
        }
        let id = found.map_or_else(|| self.add_block(guest, edge, decoded, process), Ok)?;
        let entries = &mut self.blocks[id.index()].entries;
        if entries[edge] == 0 {
            entries[edge] = heads::late_entry(&mut self.out, guest, edge, entries);
        }
        let entries = *entries;
        if edge == Edge::Indirect {
            self.out.add_target(guest, entries[edge]);
        } else if let Some(exit) = exit {
            self.link(exit, id, entries[edge]);
        }
        // The stub has done the rest of what that entry does.
        Ok(match edge {
            _ if self.out.is_lean => entries[Edge::Plain],
            Edge::Indirect => entries[Edge::Counted],
            _ => entries[edge],
        })
    }

    fn add_block(
        &mut self,
        guest: u64,
        edge: Edge,
        decoded: &mut Table<Decoded>,
        process: &mut impl Process,
    ) -> Result<BlockId, Stop> {
        let not_executable = |address| Stop::NotExecutable { address };
        let mut extent = Extent::Block;
        let page = self.watch(guest, process).map_err(not_executable)?;
        if self.out.is_lean && !page.is_aliased {
            let (mut next_start, mut tail) = (u64::MAX, None);
            for block in self.blocks_in_page(guest).filter(|block| block.is_lean) {
                if block.guest > guest {
                    next_start = next_start.min(block.guest);
                } else if let found @ Some(_) = self.tail_of(block, guest) {
                    tail = found;
                    break;
                }
            }
            if let Some(tail) = tail {
                return Ok(self.insert(tail));
            }
            // An instruction that reaches into the next page may not be able to run natively.
            let is_inside = page_of(guest + decode::MAX_INSTRUCTION_BYTES) == page_of(guest);
            if page.runs_natively && is_inside && !process.wants_block(guest) {
                return Err(Stop::Declined);
            }
            extent = Extent::LeanBlock(next_start);
        }
        let block =
            self.translate(guest, edge, extent, decoded, process).map_err(not_executable)?;
        Ok(self.insert(block))
    }

    /// The part of a lean block from the instruction at `guest` on, as a block that shares its code and dies with it.
    fn tail_of(&self, block: &Block, guest: u64) -> Option<Block> {
        let bytes = block.bytes();
        if guest >= bytes.end {
            return None;
        }
        let (offset, known) = lean::find(self.out.marks.range(block.marks()), guest)?;
        let mut entries = Entries::default();
        entries[Edge::Plain] = offset;
        let (bytes_before, first_incoming, first_local) =
            ((guest - bytes.start) as u16, None, None);
        let tail = Block { guest, bytes_before, entries, first_incoming, first_local, ..*block };
        (known == guest || decode::leads_to(known..bytes.end, guest)).then_some(tail)
    }

    fn translate(
        &mut self,
        guest: u64,
        edge: Edge,
        extent: Extent,
        decoded: &mut Table<Decoded>,
        process: &mut impl Process,
    ) -> Result<Block, u64> {
        let mut kind = self.watch(guest, process)?;
        decode::decode_block(guest, extent, decoded, |address| {
            self.watch(address, process).map(|page| kind.is_aliased |= page.is_aliased)
        })?;
        let is_lean = self.out.is_lean;
        if is_lean && process.notes_coverage() {
            let first_run = least::runs(decoded).next().map_or(0, <[_]>::len);
            decoded.truncate(first_run);
        } else if !is_lean && !self.out.is_counted {
            least::cut(decoded, kind.is_aliased);
        }
        let last = &decoded[decoded.len() - 1].instruction;
        let end = if is_lean { last.next_ip() } else { decode::end_of(decoded) };
        process.count_block();
        let first_mark = self.out.marks.len();
        let entries = rewrite::block(&mut self.out, decoded, edge, kind, process);
        Ok(Block::new(guest..end, entries, is_lean, first_mark..self.out.marks.len()))
    }

    fn insert(&mut self, block: Block) -> BlockId {
        let index = self.blocks.push(block) as usize;
        if index < self.buckets.len() {
            self.add_to_bucket(index);
        } else {
            self.rehash((4 * index).min(MAX_BLOCKS));
        }
        self.add_to_pages(BlockId::at(index));
        BlockId::at(index)
    }

    fn link(&mut self, number: NonZeroU32, id: BlockId, entry: u32) {
        let (exit, block) =
            (&mut self.out.exits[number.get() as usize], &mut self.blocks[id.index()]);
        let is_local = exit.is_local() && !block.is_in_two_pages();
        let first = if is_local { &mut block.first_local } else { &mut block.first_incoming };
        exit.set_next_incoming(first.replace(number));
        let site = exit.site();
        self.out.aim(site, entry);
    }

    fn unlink_exits(&mut self, mut next: Option<NonZeroU32>) {
        while let Some(number) = next {
            let exit = self.out.exits[number.get() as usize];
            self.out.aim(exit.site(), exits::stub_of(number.get()));
            next = exit.next_incoming();
        }
    }

    /// Afterwards only blocks of its own page lead to it.
    pub fn unlink(&mut self, id: BlockId) {
        let first = self.blocks[id.index()].first_incoming.take();
        self.unlink_exits(first);
        let block = &self.blocks[id.index()];
        if block.entries[Edge::Indirect] != 0 {
            self.out.remove_target(block.guest, block.entries[Edge::Indirect], block.is_lean);
        }
        if !block.is_lean {
            return;
        }
        for mark in self.out.marks.range(block.marks()) {
            if let MarkKind::Branch { call_bytes: bytes @ 1.., .. } = mark.kind {
                self.out.forget_return(mark.guest + u64::from(bytes));
            }
        }
    }

    /// The block has been unlinked. Afterwards nothing leads to it.
    pub fn kill(&mut self, id: BlockId) {
        let block = &mut self.blocks[id.index()];
        block.health = Health::Dead;
        let first = block.first_local.take();
        self.unlink_exits(first);
    }
}
