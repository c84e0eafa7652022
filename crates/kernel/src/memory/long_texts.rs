//! Stacks in text that is too long to be searched at once: a large write, or a log that is written through a mapping.
//! A store is no call, so such a log is searched when its process ends, for what wasn't there when it was mapped.

use core::cell::RefCell;

use crate::filesystem::{Dentry, WeakDentry};
use crate::prelude::*;

pub const PIECE_BYTES: usize = 32 << 10;
const MAX_FILES: usize = 256;
const MAX_OLD_STACKS: usize = 1 << 20;
/// So much may come before a stack's first frame.
const MAX_HEADLINE_BYTES: usize = 4 << 10;
/// Of a file that is not searched whole, only so much data is searched.
const MAX_PIECES: usize = 2048;
/// Nor does its search go on after more pieces than this that are mostly not text.
const MAX_BINARY_PIECES: usize = 8;
/// Any stack has one of these, on several lines or with its newlines escaped.
const SIGNS: [&str; 5] = ["\n ", "\n\t", "\\n", "#012", "panicked at "];

/// The places in `bytes` that are surely inside no stack: after a zero, or between two plain lines.
fn breaks(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let is_plain = |line: &[u8]| {
        !line[0].is_ascii_whitespace() && line.ends_with(b"\n") && !line.ends_with(b":\n")
    };
    let (mut at, mut follows_plain) = (0, false);
    bytes.split_inclusive(|it| b"\n\0".contains(it)).filter_map(move |line| {
        let (start, is_between) = (at, follows_plain && is_plain(line));
        (at, follows_plain) = (at + line.len(), is_plain(line));
        if line.ends_with(b"\0") { Some(at) } else { is_between.then_some(start) }
    })
}

/// Where best to cut a piece that more text follows.
pub fn end_of(piece: &[u8]) -> usize {
    let last_line = || piece.iter().rposition(|&it| it == b'\n').map(|it| it + 1);
    breaks(piece).last().or_else(last_line).unwrap_or(piece.len())
}

/// Cuts `text` so that each piece fits a record of the trace.
pub fn pieces(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    core::iter::from_fn(move || {
        let length =
            if text.len() > PIECE_BYTES { end_of(&text[..PIECE_BYTES]) } else { text.len() };
        text.split_off(..length).filter(|it| !it.is_empty())
    })
}

/// A file that a process could store into, and what it had when that mapped it.
pub struct MappedLog {
    pub mapper: Pid,
    /// By the name under which it was last mapped.
    file: RefCell<WeakDentry>,
    /// If not, it is most likely a database, and only its beginning is searched.
    is_whole: bool,
    /// Where the search for old stacks gave up, if it did.
    searched_to: u64,
    /// The offset and the length of each stack.
    old_stacks: BTreeSet<(u64, usize)>,
    /// The hashes of their frames and exceptions. A database moves its records, so among binary data no offset tells what is new.
    old_frames: BTreeSet<u64>,
}

/// What may be a stack.
struct Part<'a> {
    offset: u64,
    text: &'a str,
    is_among_binary: bool,
}

/// The caller has mapped `file` so that it can store into it, at least after an `mprotect`.
/// With `is_whole` it can do so at once, and into most of the file.
pub fn on_shared_mapping(kernel: &mut Kernel, file: &Dentry, is_whole: bool) {
    let known = &kernel.spaces.memory_here().mapped_logs;
    if let Some(log) = known.get(&file.number).filter(|it| it.is_whole || !is_whole) {
        log.file.replace(file.downgrade());
        return;
    }
    // What has been stored through an earlier, smaller mapping is not old.
    let earlier = known.get(&file.number).cloned().filter(|it| {
        let mut has_news = false;
        it.for_each_new_stack(kernel, |_, _| has_news = true);
        has_news
    });
    let (mapper, from, mut old_stacks, mut old_frames) = match earlier {
        Some(it) => (it.mapper, it.searched_to, it.old_stacks.clone(), it.old_frames.clone()),
        None => (kernel.pid(), 0, BTreeSet::new(), BTreeSet::new()),
    };
    let logs = Rc::make_mut(&mut kernel.spaces.memory_here().mapped_logs);
    if logs.len() == MAX_FILES {
        logs.retain(|_, it| it.file.borrow().upgrade().is_some());
    }
    if logs.len() < MAX_FILES {
        let searched_to = for_each_part(kernel, file, is_whole, |_, part| {
            if part.offset >= from && old_stacks.len() < MAX_OLD_STACKS {
                old_stacks.insert((part.offset, part.text.len()));
                old_frames.extend(frames(part.text).take(MAX_OLD_STACKS - old_frames.len()));
            }
        });
        let log = MappedLog {
            mapper,
            file: file.downgrade().into(),
            is_whole,
            searched_to,
            old_stacks,
            old_frames,
        };
        let logs = Rc::make_mut(&mut kernel.spaces.memory_here().mapped_logs);
        logs.insert(file.number, Rc::new(log));
    }
}

impl MappedLog {
    /// Visits whatever may be a stack, and wasn't there when the file was mapped. One with no name is no log.
    pub fn for_each_new_stack(
        &self,
        kernel: &mut Kernel,
        mut visit: impl FnMut(&mut Kernel, &str),
    ) {
        let file = self.file.borrow().upgrade();
        let Some(file) = file.filter(|it| it.attributes.get().links > 0) else { return };
        // Beyond those that were noted, nothing is known to be new.
        let is_full = self.old_stacks.len() == MAX_OLD_STACKS;
        let last = self.old_stacks.last().filter(|_| is_full).map_or(u64::MAX, |it| it.0);
        for_each_part(kernel, &file, self.is_whole, |kernel, part| {
            let is_old = part.offset > last
                || self.old_stacks.contains(&(part.offset, part.text.len()))
                || part.is_among_binary
                    && frames(part.text).next().is_some()
                    && frames(part.text).all(|it| self.old_frames.contains(&it));
            if !is_old {
                visit(kernel, part.text);
            }
        });
    }
}

/// The hashes of what may be frames in `text`, and the names of exceptions. A line at either end may have other data in it.
fn frames(text: &str) -> impl Iterator<Item = u64> {
    let is_frame = |line: &str| line.starts_with([' ', '\t', '\\', '#']);
    let mut marks = Vec::new();
    for newline in ["\n", "\\n", "#012"] {
        let lines = Vec::from_iter(text.split(newline).skip(1));
        let lines = &lines[..lines.len().saturating_sub(1)];
        marks.extend(lines.iter().filter(|it| is_frame(it)).map(|it| it.as_bytes()));
        let exceptions = lines.windows(2).filter(|it| it[0].starts_with(' ') && !is_frame(it[1]));
        marks.extend(exceptions.filter_map(|it| Some(it[1].split(':').next()?.as_bytes())));
    }
    // Java and Node.js have the name in the first line, where only its end can be told from that data.
    let names = ["Error", "Exception"].into_iter().flat_map(|it| text.match_indices(it));
    marks.extend(names.map(|(at, _)| &text.as_bytes()[at.saturating_sub(3)..=at]));
    let panics = text.split("panicked at ").skip(1).filter_map(|it| it.split(['\n', ' ']).next());
    marks.into_iter().chain(panics.map(str::as_bytes)).map(xxhash_rust::xxh3::xxh3_64)
}

/// Whether `piece` has a part of a frame or of a panic in some language. It has no branch, for speed.
fn may_have_frame(piece: &[u8]) -> bool {
    const PARTS: [&[u8; 4]; 7] = [b" Fil", b"  at", b"\tat ", b"tat ", b"1at ", b"nick", b"nic("];
    // A control changes the case of a letter.
    let is = |byte: u8, other: u8| byte | 0x20 == other | 0x20;
    let later = |bytes| piece.get(bytes..).unwrap_or_default();
    let words = piece.iter().zip(later(1)).zip(later(2).iter().zip(later(3)));
    words.fold(false, |found, ((&a, &b), (&c, &d))| {
        PARTS.iter().fold(found, |found, it| {
            found | (is(a, it[0]) & is(b, it[1]) & is(c, it[2]) & is(d, it[3]))
        })
    })
}

/// Returns the offset at which it gave up, or `u64::MAX`.
fn for_each_part(
    kernel: &mut Kernel,
    file: &Dentry,
    is_whole: bool,
    mut visit: impl FnMut(&mut Kernel, Part<'_>),
) -> u64 {
    let (mut buffer, mut offset, mut binary_pieces) = (vec![0; PIECE_BYTES], 0, 0);
    for _ in 0..if is_whole { usize::MAX } else { MAX_PIECES } {
        let Some((start, length)) = file.peek_at_data(kernel.platform, offset, &mut buffer) else {
            return u64::MAX;
        };
        let is_last = length < PIECE_BYTES;
        if is_whole && !is_last && !may_have_frame(&buffer) {
            offset = start + (PIECE_BYTES - MAX_HEADLINE_BYTES) as u64;
            continue;
        }
        let length = if is_last { length } else { end_of(&buffer) };
        let piece = &buffer[..length];
        offset = start + length as u64;
        let controls = piece.iter().filter(|it| matches!(it, 1..=8 | 14..=26)).count();
        let is_among_binary = controls > length / 32;
        binary_pieces += usize::from(is_among_binary);
        if !is_whole && binary_pieces > MAX_BINARY_PIECES {
            return start;
        }
        let mut from = 0;
        for to in breaks(piece).chain([length]) {
            let part = &piece[from..to];
            let part = part.strip_suffix(b"\0").unwrap_or(part);
            if may_have_frame(part) {
                let text = &String::from_utf8_lossy(part);
                if SIGNS.iter().any(|it| text.contains(it)) {
                    visit(kernel, Part { offset: start + from as u64, text, is_among_binary });
                }
            }
            from = to;
        }
    }
    offset
}
