//! The bytes that are no news when they reach a log: those that a file had when the run began, those
//! that another host has appended, and those that were copied from a log, as in its rotation.
//! They are followed through files and pipes.
//!
//! A write is a copy if it has exactly the bytes that its process last read from another file. That is
//! how `read` and `write` copy, and how `copy_file_range`, `sendfile` and `splice` are carried out.
//! It is also one if it has several lines, and its process has just read them all in that order, as a
//! filter has. One line alone may well be written anew by a server that has looked at its old log.

use alloc::collections::VecDeque;
use core::ops::Range;

use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::prelude::*;

/// A filter may write this much less than it has read.
const WINDOW_BYTES: usize = 1 << 20;
/// A filter that writes this much may be in the middle of one long line.
const BUFFER_BYTES: usize = 4096;

/// A file by its inode number, or a pipe by its channel. A pipe's offsets count all that it has carried.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    File(u64),
    Pipe(u64),
}

#[derive(Default)]
pub struct Copies {
    /// The processes that have read such bytes.
    readers: BTreeMap<Pid, Reader>,
    /// Where each place has such bytes. A file may become a log later.
    old: BTreeMap<Place, RangeSet<u64>>,
    /// Where the latest of each place's bytes have come from: the place itself, unless that is a pipe.
    sources: BTreeMap<Place, Place>,
    /// The files that had bytes when the run began, and have been opened for writing.
    installed: BTreeSet<u64>,
}

struct Reader {
    source: Place,
    /// The pieces of its last read that it has not written yet.
    pieces: VecDeque<Piece>,
    /// What comes from a pipe may be written more than once, as by `tee`.
    is_from_pipe: bool,
    /// The latest old bytes that it has read, since it last wrote anything else.
    window: Vec<u8>,
    /// For each place to which it is copying lines, how far it has come.
    cursors: BTreeMap<Place, Cursor>,
}

struct Piece {
    hash: u64,
    /// The parts of it that are no news.
    old: Vec<Range<u64>>,
}

#[derive(Default)]
struct Cursor {
    /// In the window, the end of the last whole line that was copied.
    offset: usize,
    /// What has been written of the next.
    half_line: Vec<u8>,
}

impl Reader {
    fn remember(&mut self, bytes: &[u8]) {
        self.window.extend(bytes);
        if self.window.len() > 2 * WINDOW_BYTES {
            let dropped = self.window.drain(..self.window.len() - WINDOW_BYTES).len();
            self.cursors.values_mut().for_each(|it| it.offset = it.offset.saturating_sub(dropped));
        }
    }

    /// The parts of `bytes` that are no news, if writing them is a copy.
    fn copies(&mut self, to: Place, offset: u64, bytes: &[u8]) -> Option<Vec<Range<u64>>> {
        let is_elsewhere = self.source != to;
        let is_filtered = (is_elsewhere || offset == 0 || self.cursors.contains_key(&to))
            && self.filters(to, bytes);
        let piece = self.pieces.front().filter(|it| is_elsewhere && it.hash == xxh3_64(bytes));
        let old = piece.map(|piece| piece.old.clone());
        self.pieces.pop_front_if(|_| old.is_some() && !self.is_from_pipe);
        old.or(is_filtered.then(|| Vec::from_iter(core::iter::once(0..bytes.len() as u64))))
    }

    fn filters(&mut self, to: Place, bytes: &[u8]) -> bool {
        let lines = |bytes| <[u8]>::split_inclusive(bytes, |&byte| byte == b'\n');
        let is_batch = bytes.len() >= BUFFER_BYTES || lines(bytes).nth(1).is_some();
        let Some(mut cursor) = self.cursors.remove(&to).or(is_batch.then(Cursor::default)) else {
            return false;
        };
        let text = [&core::mem::take(&mut cursor.half_line), bytes].concat();
        let (mut read, mut offset) = (lines(&self.window[cursor.offset..]), cursor.offset);
        for line in lines(&text) {
            if !read.by_ref().inspect(|it| offset += it.len()).any(|it| it.starts_with(line)) {
                return false;
            }
            match line.ends_with(b"\n") {
                true => cursor.offset = offset,
                false => cursor.half_line = line.to_vec(),
            }
        }
        self.cursors.insert(to, cursor);
        true
    }
}

impl Copies {
    pub fn note_installed(&mut self, file: u64, size: u64) {
        if size > 0 {
            self.old.entry(Place::File(file)).or_default().insert(0..size);
            self.installed.insert(file);
        }
    }

    pub fn note_foreign(&mut self, file: u64, bytes: Range<u64>) {
        if !bytes.is_empty() {
            self.old.entry(Place::File(file)).or_default().insert(bytes);
        }
    }

    pub fn has_installed_bytes(&self, file: u64) -> bool {
        self.installed.contains(&file)
            && self.old.get(&Place::File(file)).is_some_and(|old| !old.is_empty())
    }

    pub fn note_news(&mut self, log: u64) {
        self.sources.insert(Place::File(log), Place::File(log));
    }

    /// A call has read `bytes` at `offset`.
    pub fn note_read(
        &mut self,
        process: Pid,
        (from, is_log): (Place, bool),
        offset: u64,
        bytes: &[u8],
        is_first_piece: bool,
    ) {
        let (range, is_from_pipe) =
            (offset..offset + bytes.len() as u64, matches!(from, Place::Pipe(_)));
        let within = |part: &Range<u64>| {
            part.start.max(range.start) - offset..part.end.min(range.end) - offset
        };
        let old = match self.old.get(&from) {
            _ if is_log => vec![within(&range)],
            Some(old) => old.overlapping(&range).map(within).collect(),
            None => return,
        };
        let source = self.sources.get(&from).copied().unwrap_or(from);
        let reader = self.readers.entry(process).or_insert_with(|| Reader {
            source,
            is_from_pipe,
            pieces: VecDeque::new(),
            window: Vec::new(),
            cursors: BTreeMap::new(),
        });
        (reader.source, reader.is_from_pipe) = (source, is_from_pipe);
        if is_first_piece {
            reader.pieces.clear();
        }
        old.iter().for_each(|it| reader.remember(&bytes[it.start as usize..it.end as usize]));
        reader.pieces.push_back(Piece { hash: xxh3_64(bytes), old });
    }

    /// Returns whether it is a copy.
    pub fn note_write(&mut self, process: Pid, to: Place, offset: u64, bytes: &[u8]) -> bool {
        self.old.entry(to).and_modify(|old| old.remove(offset..offset + bytes.len() as u64));
        let Some((source, old)) = self.copied(process, to, offset, bytes) else {
            return false;
        };
        for part in old {
            self.old.entry(to).or_default().insert(offset + part.start..offset + part.end);
            let file = if matches!(to, Place::File(_)) { to } else { source };
            self.sources.insert(to, file);
        }
        true
    }

    fn copied(
        &mut self,
        process: Pid,
        to: Place,
        offset: u64,
        bytes: &[u8],
    ) -> Option<(Place, Vec<Range<u64>>)> {
        let reader = self.readers.get_mut(&process)?;
        let old = reader.copies(to, offset, bytes).filter(|old| !old.is_empty());
        if old.is_none() {
            reader.pieces.retain(|_| !reader.is_from_pipe);
            (reader.window, reader.cursors) = Default::default();
        }
        Some((reader.source, old?))
    }

    /// Whether a guest has logged anything in `file`, or copied a log to it.
    pub fn is_written(&self, file: u64) -> bool {
        self.sources.contains_key(&Place::File(file))
    }

    pub fn new_parts(&self, file: u64, range: Range<u64>) -> Vec<Range<u64>> {
        self.old.get(&Place::File(file)).unwrap_or(&RangeSet::new()).gaps(&range).collect()
    }

    pub fn forget_file(&mut self, file: u64) {
        self.old.remove(&Place::File(file));
    }

    pub fn forget_reader(&mut self, process: Pid) {
        self.readers.remove(&process);
    }

    /// No process is left, and so no pipe either.
    pub fn forget_readers(&mut self) {
        self.readers.clear();
        self.old.retain(|place, _| matches!(place, Place::File(_)));
    }
}
