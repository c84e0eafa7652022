//! A window of a byte stream, addressed by position in the stream.
//!
//! The bytes lie in small chunks, so that growing moves nothing, a segment that comes early is
//! written straight to its final place, and an idle connection holds no memory at all.

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::cell::RefCell;
use core::ops::Range;

use tidelock_protocol::prefetch;

use super::{LentParts, release_if_empty};
use crate::Fault;

const CHUNK_BYTES: usize = 2048;
const POOLED_CHUNKS: usize = 512;
/// How much of a chunk is prefetched: enough for a short message. The processor's own prefetcher
/// handles a long one.
const HEAD_LINES: usize = 9;
const IS_HELD: &str = "a position that is in use has a chunk";

type Chunk = Box<[u8; CHUNK_BYTES]>;

/// Chunks that no buffer holds. Reusing one saves clearing it.
#[derive(Default)]
pub struct SpareChunks(RefCell<Vec<Chunk>>);

/// Where a host's buffers get their chunks.
#[derive(Default)]
pub struct Pool {
    own: SpareChunks,
    /// Those of all hosts on its heap, if there are others. The last one's are still in the cache.
    pub shared: Option<&'static SpareChunks>,
}

impl Pool {
    fn spares(&self) -> &RefCell<Vec<Chunk>> {
        &self.shared.unwrap_or(&self.own).0
    }

    /// The chunk that is taken next.
    pub fn prefetch(&self) {
        self.spares().borrow().last().inspect(|chunk| prefetch::lines(chunk.as_ptr(), HEAD_LINES));
    }

    pub fn free_own_spares(&mut self) {
        self.own = SpareChunks::default();
    }

    fn take(&mut self) -> Chunk {
        self.spares().borrow_mut().pop().unwrap_or_else(|| Box::new([0; CHUNK_BYTES]))
    }

    fn give(&mut self, chunk: Chunk) {
        let mut spares = self.spares().borrow_mut();
        if spares.len() < POOLED_CHUNKS {
            prefetch::lines(chunk.as_ptr(), 1);
            spares.push(chunk);
        }
    }
}

/// The owner knows which positions hold data. The others hold left-overs.
pub struct Buffer {
    /// The position of the first chunk's first byte.
    base: u64,
    earlier: VecDeque<Chunk>,
    /// Most buffers have no other chunk, and so need no list. It is `None` only if there is none at all.
    last: Option<Chunk>,
    pub lent: LentParts,
}

impl Buffer {
    pub fn starting_at(position: u64) -> Self {
        Self { base: position, earlier: VecDeque::new(), last: None, lent: LentParts::default() }
    }

    /// For a short write at `position`, which is the end of the data.
    pub fn prefetch(&self, position: u64) {
        if let Some(last) = &self.last {
            let start = (position - self.base) as usize % CHUNK_BYTES;
            prefetch::slice(
                &last[start..CHUNK_BYTES.min(start + HEAD_LINES * prefetch::LINE_BYTES)],
            );
        }
    }

    fn chunk_count(&self) -> usize {
        self.earlier.len() + usize::from(self.last.is_some())
    }

    /// Has `fill` write `range` piece by piece. Returns the position that it reached.
    pub fn fill(
        &mut self,
        pool: &mut Pool,
        range: Range<u64>,
        mut fill: impl FnMut(&mut [u8]) -> Result<(), Fault>,
    ) -> u64 {
        let mut position = range.start;
        while position < range.end {
            let (index, within) = self.locate(position..range.end);
            while self.chunk_count() <= index {
                if let Some(full) = self.last.replace(pool.take()) {
                    self.earlier.push_back(full);
                }
            }
            let chunk = self.earlier.get_mut(index).or(self.last.as_mut()).expect(IS_HELD);
            if fill(&mut chunk[within.clone()]).is_err() {
                break;
            }
            position += within.len() as u64;
        }
        position
    }

    pub fn write(&mut self, pool: &mut Pool, position: u64, mut bytes: &[u8]) {
        self.fill(pool, position..position + bytes.len() as u64, |piece| {
            let (first, rest) = bytes.split_at(piece.len());
            piece.copy_from_slice(first);
            bytes = rest;
            Ok(())
        });
    }

    /// Reads anew what is lent in `range`, which is about to be used.
    pub fn renew(&mut self, mut range: Range<u64>) {
        while !self.lent.is_empty() && !range.is_empty() {
            let (index, within) = self.locate(range.clone());
            assert!(index < self.chunk_count(), "{IS_HELD}");
            let chunk = self.earlier.get_mut(index).or(self.last.as_mut()).expect(IS_HELD);
            self.lent.renew(range.start, &mut chunk[within.clone()]);
            range.start += within.len() as u64;
        }
    }

    /// All of `range` must have been written, and not discarded.
    pub fn pieces(&self, mut range: Range<u64>) -> impl Iterator<Item = &[u8]> {
        core::iter::from_fn(move || {
            if range.is_empty() {
                return None;
            }
            let (index, within) = self.locate(range.clone());
            range.start += within.len() as u64;
            assert!(index < self.chunk_count(), "{IS_HELD}");
            Some(&self.earlier.get(index).or(self.last.as_ref())?[within])
        })
    }

    /// Gives up every chunk that holds nothing of `needed`, which must run to the last byte.
    pub fn keep(&mut self, pool: &mut Pool, needed: Range<u64>) {
        let spent =
            if needed.is_empty() { self.chunk_count() } else { self.locate(needed.clone()).0 };
        for _ in 0..spent {
            pool.give(self.earlier.pop_front().or_else(|| self.last.take()).expect(IS_HELD));
        }
        self.base =
            if needed.is_empty() { needed.start } else { self.base + (spent * CHUNK_BYTES) as u64 };
        self.lent.give_back_before(needed.start);
        release_if_empty(&mut self.earlier, 64);
    }

    /// The chunk in which `range` starts, and the part of it that `range` covers.
    fn locate(&self, range: Range<u64>) -> (usize, Range<usize>) {
        let offset = (range.start - self.base) as usize;
        let start = offset % CHUNK_BYTES;
        let length = ((range.end - range.start) as usize).min(CHUNK_BYTES - start);
        (offset / CHUNK_BYTES, start..start + length)
    }
}
