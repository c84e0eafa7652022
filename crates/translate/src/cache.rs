//! The blocks that have been translated, by the guest's address, and the links between them.

use core::num::NonZeroU32;

use xxhash_rust::xxh3::xxh3_64;

use crate::decode::{self, Decoded, code, page_of};
use crate::emit::{Edge, Emitter, RESERVE_ITEMS};
use crate::least;
use crate::pages::Page;
use crate::region::{Region, RegionAllocator, Table};
use crate::rewrite::{self, Entries};
use crate::{Process, Stop};

/// The jump table starts small, since filling it is most of what a short-lived process costs.
const SMALL_JUMP_TABLE_BITS: u32 = 13;
const LARGE_JUMP_TABLE_BITS: u32 = 16;
/// After this many misses the cache starts again with the large one.
const MAX_MISSES_WHILE_SMALL: u32 = 1 << 13;
/// Each page that we make read-only may split a real mapping in three, and Linux allows 65,530.
const MAX_PROTECTED_PAGES: usize = 1 << 13;
const MIN_BUCKETS: usize = 1 << 11;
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
    hash: u64,
    bytes: u16,
    pub health: Health,
    entries: Entries,
    next_in_bucket: Option<BlockId>,
    /// The next block in its first page, and in its second.
    pub next_in_page: [Option<BlockId>; 2],
    /// The first of the exits that are linked to it, and may have to be unlinked.
    first_incoming: Option<NonZeroU32>,
}

impl Block {
    pub fn is_in_two_pages(&self) -> bool {
        page_of(self.guest) != page_of(self.guest + u64::from(self.bytes) - 1)
    }

    pub fn has_changed(&self) -> bool {
        xxh3_64(code(self.guest, self.bytes.into())) != self.hash
    }
}

pub struct Cache {
    pub out: Emitter,
    pub blocks: Table<Block>,
    buckets: Table<Option<BlockId>>,
    /// In order of address.
    pub pages: Table<Page>,
    pub protected_pages: usize,
    misses: u32,
}

impl Cache {
    pub fn new(region: Region, allocator: &mut RegionAllocator, is_counted: bool) -> Self {
        let mut cache = Self {
            out: Emitter::new(region, allocator, is_counted),
            blocks: allocator.table(MAX_BLOCKS),
            buckets: allocator.table(MAX_BLOCKS),
            pages: allocator.table(1 << 18),
            protected_pages: 0,
            misses: 0,
        };
        cache.reset();
        cache
    }

    fn reset(&mut self) {
        let is_large = self.misses >= MAX_MISSES_WHILE_SMALL;
        self.out.reset(if is_large { LARGE_JUMP_TABLE_BITS } else { SMALL_JUMP_TABLE_BITS });
        self.blocks.truncate(0);
        self.pages.truncate(0);
        self.rehash(MIN_BUCKETS);
    }

    pub fn needs_flush(&self) -> bool {
        let is_small = self.out.jump_table_bits == SMALL_JUMP_TABLE_BITS;
        is_small && self.misses >= MAX_MISSES_WHILE_SMALL
            || self.out.is_nearly_full()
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
        // The misses of many small programs don't call for the large jump table.
        if self.out.jump_table_bits == SMALL_JUMP_TABLE_BITS {
            self.misses = 0;
        }
        true
    }

    fn rehash(&mut self, buckets: usize) {
        self.buckets.truncate(0);
        (0..buckets).for_each(|_| _ = self.buckets.push(None));
        (0..self.blocks.len()).for_each(|index| self.add_to_bucket(index));
    }

    fn bucket_of(&self, guest: u64) -> usize {
        // The addresses of one program on the hosts of a pack differ only in their high bits.
        (guest ^ guest >> 17 ^ guest >> 33) as usize & (self.buckets.len() - 1)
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
            let Block { health, next_in_bucket, guest: start, .. } = self.blocks[id.index()];
            match (health, previous) {
                (Health::Dead, None) => self.buckets[bucket] = next_in_bucket,
                (Health::Dead, Some(it)) => self.blocks[it.index()].next_in_bucket = next_in_bucket,
                _ if start == guest => return Some(id),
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
        let not_executable = |address| Stop::NotExecutable { address };
        let mut found = self.find(guest);
        if found.is_some_and(|id| self.blocks[id.index()].health == Health::Suspect) {
            self.watch(guest, process).map_err(not_executable)?;
            found = self.find(guest);
        }
        let id = match found {
            Some(id) => id,
            None if !process.wants_block(guest) => return Err(Stop::Declined),
            None => self.translate(guest, edge, decoded, process).map_err(not_executable)?,
        };
        let entries = &mut self.blocks[id.index()].entries;
        let entry = match edge {
            Edge::Plain => entries.plain,
            Edge::Forward => entries.forward,
            Edge::Counted | Edge::Indirect => entries.counted,
        };
        if edge == Edge::Indirect {
            if entries.indirect == 0 {
                entries.indirect = rewrite::indirect_entry(&mut self.out, guest, entry);
            }
            self.out.set_jump_target(guest, entries.indirect);
            self.misses = self.misses.saturating_add(1);
        } else if let Some(exit) = exit {
            self.link(exit, id, entry);
        }
        Ok(entry)
    }

    fn translate(
        &mut self,
        guest: u64,
        edge: Edge,
        decoded: &mut Table<Decoded>,
        process: &mut impl Process,
    ) -> Result<BlockId, u64> {
        let mut is_aliased = false;
        decode::decode_block(guest, usize::MAX, decoded, |address| {
            self.watch(address, process).map(|page| is_aliased |= page.is_aliased)
        })?;
        if !self.out.is_counted {
            least::cut(decoded, is_aliased);
        }
        let bytes = (decode::end_of(decoded) - guest) as usize;
        process.count_block();
        let index = self.blocks.push(Block {
            guest,
            hash: xxh3_64(code(guest, bytes)),
            bytes: bytes as u16,
            health: Health::Live,
            entries: rewrite::block(&mut self.out, decoded, edge, is_aliased, process),
            next_in_bucket: None,
            next_in_page: [None; 2],
            first_incoming: None,
        }) as usize;
        match index < self.buckets.len() {
            true => self.add_to_bucket(index),
            false => self.rehash((4 * index).min(MAX_BLOCKS)),
        }
        self.add_to_pages(BlockId::at(index));
        Ok(BlockId::at(index))
    }

    fn link(&mut self, number: NonZeroU32, id: BlockId, entry: u32) {
        let (exit, block) =
            (&mut self.out.exits[number.get() as usize], &mut self.blocks[id.index()]);
        if !exit.is_local || block.is_in_two_pages() {
            exit.next_incoming = block.first_incoming.replace(number);
        }
        let site = exit.site;
        self.out.aim(site, entry);
    }

    /// Afterwards only blocks of its own page lead to it.
    pub fn unlink(&mut self, id: BlockId) {
        let block = &mut self.blocks[id.index()];
        let mut next = block.first_incoming.take();
        while let Some(number) = next {
            let exit = self.out.exits[number.get() as usize];
            self.out.aim(exit.site, exit.stub);
            next = exit.next_incoming;
        }
        if block.entries.indirect != 0 {
            self.out.set_jump_target(block.guest, Emitter::MISS);
        }
    }
}
