//! The bytes that are no news when they reach a log: those that a file had when the run began, and
//! those that were copied from a log, as in its rotation.
//!
//! A write is a copy if it has exactly the bytes that its process last read from another file. That is
//! how `read` and `write` copy, and how `copy_file_range`, `sendfile` and `splice` are carried out.

use alloc::collections::VecDeque;
use core::ops::Range;

use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::prelude::*;

#[derive(Default)]
pub struct Copies {
    /// For each process, the pieces of its last read of such bytes that it has not written yet.
    read: BTreeMap<Pid, VecDeque<Piece>>,
    /// Where each file has such bytes, in case it becomes a log later.
    old: BTreeMap<u64, RangeSet<u64>>,
}

struct Piece {
    file: u64,
    hash: u64,
    /// The parts of it that are no news.
    old: Vec<Range<u64>>,
}

impl Copies {
    pub fn note_installed(&mut self, file: u64, size: u64) {
        if size > 0 {
            self.old.entry(file).or_default().insert(0..size);
        }
    }

    /// A call has read `bytes` at `offset`.
    pub fn note_read(
        &mut self,
        process: Pid,
        (file, is_log): (u64, bool),
        offset: u64,
        bytes: &[u8],
        is_first_piece: bool,
    ) {
        let range = offset..offset + bytes.len() as u64;
        let within = |part: &Range<u64>| {
            part.start.max(range.start) - offset..part.end.min(range.end) - offset
        };
        let old = match self.old.get(&file) {
            _ if is_log => vec![within(&range)],
            Some(old) => old.overlapping(&range).map(within).collect(),
            None => return,
        };
        let pieces = self.read.entry(process).or_default();
        if is_first_piece {
            pieces.clear();
        }
        pieces.push_back(Piece { file, hash: xxh3_64(bytes), old });
    }

    pub fn note_write(&mut self, process: Pid, file: u64, offset: u64, bytes: &[u8]) {
        self.old.entry(file).and_modify(|old| old.remove(offset..offset + bytes.len() as u64));
        let is_next = |piece: &mut Piece| piece.file != file && piece.hash == xxh3_64(bytes);
        let copied = self.read.get_mut(&process).and_then(|pieces| pieces.pop_front_if(is_next));
        for part in copied.into_iter().flat_map(|piece| piece.old) {
            self.old.entry(file).or_default().insert(offset + part.start..offset + part.end);
        }
    }

    pub fn new_parts(&self, file: u64, range: Range<u64>) -> Vec<Range<u64>> {
        self.old.get(&file).unwrap_or(&RangeSet::new()).gaps(&range).collect()
    }

    pub fn forget_file(&mut self, file: u64) {
        self.old.remove(&file);
    }

    pub fn forget_reader(&mut self, process: Pid) {
        self.read.remove(&process);
    }

    pub fn forget_readers(&mut self) {
        self.read.clear();
    }
}
