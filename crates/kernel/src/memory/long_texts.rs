//! Stacks in text that is too long to be searched at once: a large write, or a log that is written through a mapping.
//! A store is no call, so such a log is searched when its process ends, for what wasn't there when it was mapped.

use crate::filesystem::Dentry;
use crate::prelude::*;

pub const PIECE_BYTES: usize = 32 << 10;
const MAX_FILES: usize = 256;
/// Of each file, only so much data is searched.
const MAX_PIECES: usize = 2048;
/// A file with more pieces than this that are mostly not text is no log.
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

/// The caller has mapped `file` so that it can store into it.
pub fn on_shared_mapping(kernel: &mut Kernel, file: &Dentry) {
    let (path, known) = (file.path(), &kernel.spaces.memory_here().mapped_logs);
    if known.len() < MAX_FILES && !known.contains_key(&path) {
        let mut old = BTreeSet::new();
        for_each_stack(kernel, file, |_, at, text| _ = old.insert((at, text.len())));
        let pid = kernel.pid();
        Rc::make_mut(&mut kernel.spaces.memory_here().mapped_logs).insert(path, (pid, old));
    }
}

/// Visits whatever may be one, with its offset.
pub fn for_each_stack(
    kernel: &mut Kernel,
    file: &Dentry,
    mut visit: impl FnMut(&mut Kernel, u64, &str),
) {
    let (mut buffer, mut offset, mut binary_pieces) = (vec![0; PIECE_BYTES], 0, 0);
    for _ in 0..MAX_PIECES {
        let Some((start, length)) = file.peek_at_data(kernel.platform, offset, &mut buffer) else {
            return;
        };
        let length = if length == PIECE_BYTES { end_of(&buffer) } else { length };
        let piece = &buffer[..length];
        offset = start + length as u64;
        let controls = piece.iter().filter(|it| matches!(it, 1..=8 | 14..=26)).count();
        binary_pieces += usize::from(controls > length / 32);
        if binary_pieces > MAX_BINARY_PIECES {
            return;
        }
        let mut from = 0;
        for to in breaks(piece).chain([length]) {
            let part = &piece[from..to];
            let part = part.strip_suffix(b"\0").unwrap_or(part);
            if !part.is_empty() {
                let text = String::from_utf8_lossy(part);
                if SIGNS.iter().any(|it| text.contains(it)) {
                    visit(kernel, start + from as u64, &text);
                }
            }
            from = to;
        }
    }
}
