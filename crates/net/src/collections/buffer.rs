//! A window of a byte stream, addressed by position in the stream.
//!
//! The bytes lie in small chunks, so that growing moves nothing, a segment that comes early is
//! written straight to its final place, and an idle connection holds no memory at all.

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::ops::Range;

use tidelock_protocol::prefetch;

use super::{LentParts, release_if_empty};
use crate::Fault;

const CHUNK_BYTES: usize = 2048;
const POOLED_CHUNKS: usize = 512;
/// How much of a chunk is prefetched: enough for a short message. The processor's own prefetcher
/// handles a long one.
const HEAD_LINES: usize = 9;

type Chunk = Box<[u8; CHUNK_BYTES]>;

/// Spare chunks, shared by a host's buffers. Reusing one saves clearing it.
#[derive(Default)]
pub struct Pool(Vec<Chunk>);

impl Pool {
    /// The chunk that is taken next.
    pub fn prefetch(&self) {
        self.0.last().into_iter().for_each(|chunk| prefetch::lines(chunk.as_ptr(), HEAD_LINES));
    }

    fn take(&mut self) -> Chunk {
        let chunk = self.0.pop().unwrap_or_else(|| Box::new([0; CHUNK_BYTES]));
        self.prefetch();
        chunk
    }

    fn give(&mut self, chunk: Chunk) {
        if self.0.len() < POOLED_CHUNKS {
            prefetch::lines(chunk.as_ptr(), HEAD_LINES);
            self.0.push(chunk);
        }
    }
}

/// The owner knows which positions hold data. The others hold left-overs.
pub struct Buffer {
    /// The position of the first chunk's first byte.
    base: u64,
    chunks: VecDeque<Chunk>,
    pub lent: LentParts,
}

impl Buffer {
    pub fn starting_at(position: u64) -> Self {
        Self { base: position, chunks: VecDeque::new(), lent: LentParts::default() }
    }

    pub fn prefetch(&self) {
        prefetch::ends(&self.chunks);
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
            while self.chunks.len() <= index {
                self.chunks.push_back(pool.take());
            }
            if fill(&mut self.chunks[index][within.clone()]).is_err() {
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
            self.lent.renew(range.start, &mut self.chunks[index][within.clone()]);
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
            Some(&self.chunks[index][within])
        })
    }

    /// Gives up every chunk that holds nothing of `needed`, which must run to the last byte.
    pub fn keep(&mut self, pool: &mut Pool, needed: Range<u64>) {
        let spent =
            if needed.is_empty() { self.chunks.len() } else { self.locate(needed.clone()).0 };
        self.chunks.drain(..spent).for_each(|chunk| pool.give(chunk));
        self.base =
            if needed.is_empty() { needed.start } else { self.base + (spent * CHUNK_BYTES) as u64 };
        self.lent.give_back_before(needed.start);
        release_if_empty(&mut self.chunks, 64);
    }

    /// The chunk in which `range` starts, and the part of it that `range` covers.
    fn locate(&self, range: Range<u64>) -> (usize, Range<usize>) {
        let offset = (range.start - self.base) as usize;
        let start = offset % CHUNK_BYTES;
        let length = ((range.end - range.start) as usize).min(CHUNK_BYTES - start);
        (offset / CHUNK_BYTES, start..start + length)
    }
}
