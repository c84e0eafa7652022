//! The bytes that are no news when they reach a log: those that a file had when the run began, and
//! those that were copied from a log, as in its rotation. They are followed through files and pipes.
//!
//! A write is a copy if it has exactly the bytes that its process last read from another file. That is
//! how `read` and `write` copy, and how `copy_file_range`, `sendfile` and `splice` are carried out.
//! It is also one if it has several lines, and its process has just read them all in that order, as a
//! filter has. One line alone may well be written anew by a server that has looked at its old log.
//!
//! For a line that makes a service ready, it also counts [who has said it](Voice) before. All this is
//! a guess, which [a masked run](super::log_signs) checks.

use alloc::collections::VecDeque;
use core::ops::Range;

use rangemap::RangeSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::prelude::*;

/// A filter may write this much less than it has read.
const WINDOW_BYTES: usize = 1 << 20;
/// A filter that writes this much may be in the middle of one long line.
const BUFFER_BYTES: usize = 4096;
const MAX_SIGNS: usize = 1024;

/// A file by its inode number, or a pipe by its channel. A pipe's offsets count all that it has carried.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    File(u64),
    Pipe(u64),
}

/// A write that has a line which would make its writer's service ready.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sign {
    pub service: u32,
    /// A hash of the program's path.
    pub program: u64,
    /// A hash of the bytes, and of the path to which they go.
    pub write: u64,
}

/// What the signs that were no copies say of another.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Voice {
    /// The program has made this very write, so it needs no log for that.
    Own,
    /// Only other programs have made the service ready, so this one is a filter even of a single line.
    Foreign,
    Unknown,
}

#[derive(Default)]
pub struct Copies {
    /// Those that were no copies.
    signs: BTreeSet<Sign>,
    /// The processes that have read such bytes.
    readers: BTreeMap<Pid, Reader>,
    /// Where each place has such bytes. A file may become a log later.
    old: BTreeMap<Place, RangeSet<u64>>,
    sources: BTreeMap<Place, Source>,
    /// Each log with each service that has written news to it.
    authors: BTreeSet<(u64, u32)>,
}

/// Where the latest of a place's bytes have come from.
#[derive(Clone, Copy)]
struct Source {
    /// The place itself, unless that is a pipe.
    file: Place,
    /// The service that wrote them first.
    author: Option<u32>,
}

struct Reader {
    source: Source,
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
    fn copies(
        &mut self,
        to: Place,
        offset: u64,
        bytes: &[u8],
        voice: Voice,
    ) -> Option<Vec<Range<u64>>> {
        // In the middle of a copy, a line may happen to be written as it first was.
        if voice == Voice::Own && !self.cursors.contains_key(&to) {
            return None;
        }
        let is_elsewhere = self.source.file != to;
        let is_filtered = (is_elsewhere
            || offset == 0
            || self.cursors.contains_key(&to)
            || voice == Voice::Foreign)
            && self.filters(to, bytes, voice);
        let piece = self.pieces.front().filter(|it| is_elsewhere && it.hash == xxh3_64(bytes));
        let old = piece.map(|piece| piece.old.clone());
        self.pieces.pop_front_if(|_| old.is_some() && !self.is_from_pipe);
        old.or(is_filtered.then(|| Vec::from_iter(core::iter::once(0..bytes.len() as u64))))
    }

    fn filters(&mut self, to: Place, bytes: &[u8], voice: Voice) -> bool {
        let lines = |bytes| <[u8]>::split_inclusive(bytes, |&byte| byte == b'\n');
        let is_batch =
            voice == Voice::Foreign || bytes.len() >= BUFFER_BYTES || lines(bytes).nth(1).is_some();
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
        }
    }

    pub fn note_author(&mut self, log: u64, service: u32) {
        self.authors.insert((log, service));
        let file = Place::File(log);
        self.sources.insert(file, Source { file, author: Some(service) });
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
        let source =
            self.sources.get(&from).copied().unwrap_or(Source { file: from, author: None });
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
    pub fn note_write(
        &mut self,
        process: Pid,
        to: Place,
        offset: u64,
        bytes: &[u8],
        sign: Option<Sign>,
    ) -> bool {
        self.old.entry(to).and_modify(|old| old.remove(offset..offset + bytes.len() as u64));
        let Some((source, old)) = self.copied(process, to, offset, bytes, sign) else {
            return false;
        };
        for part in old {
            self.old.entry(to).or_default().insert(offset + part.start..offset + part.end);
            let file = if matches!(to, Place::File(_)) { to } else { source.file };
            self.sources.insert(to, Source { file, ..source });
        }
        true
    }

    /// Whether `process` prints nothing but old bytes, which no other than `service` has written.
    pub fn is_reprint(
        &mut self,
        process: Pid,
        service: u32,
        to: Place,
        bytes: &[u8],
        sign: Option<Sign>,
    ) -> bool {
        self.copied(process, to, 0, bytes, sign).is_some_and(|(source, old)| {
            source.author.is_none_or(|author| author == service)
                && old.first() == Some(&(0..bytes.len() as u64))
        })
    }

    fn copied(
        &mut self,
        process: Pid,
        to: Place,
        offset: u64,
        bytes: &[u8],
        sign: Option<Sign>,
    ) -> Option<(Source, Vec<Range<u64>>)> {
        let voice = sign.map_or(Voice::Unknown, |sign| self.voice_of(sign));
        if let Some(reader) = self.readers.get_mut(&process) {
            if let Some(old) = reader.copies(to, offset, bytes, voice).filter(|old| !old.is_empty())
            {
                return Some((reader.source, old));
            }
            reader.pieces.retain(|_| !reader.is_from_pipe);
            (reader.window, reader.cursors) = Default::default();
        }
        self.signs.extend(sign.filter(|_| self.signs.len() < MAX_SIGNS));
        None
    }

    fn voice_of(&self, sign: Sign) -> Voice {
        let mut earlier = self.signs.iter().filter(|it| it.service == sign.service);
        match earlier.clone().next() {
            _ if self.signs.contains(&sign) => Voice::Own,
            Some(_) if earlier.all(|it| it.program != sign.program) => Voice::Foreign,
            _ => Voice::Unknown,
        }
    }

    /// Whether `file` has what `service` has logged, or is a log that came with the run.
    pub fn is_past_of(&self, service: u32, file: u64, is_log: bool) -> bool {
        let author = self.sources.get(&Place::File(file)).and_then(|source| source.author);
        self.authors.contains(&(file, service)) || author.map_or(is_log, |it| it == service)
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
