//! Gathers the lines that belong with one that has a [cue](tidelock_protocol::world::Cue).

use core::ops::Range;

use tidelock_protocol::record::Event;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cutter::{CONTEXT_BYTES, last_line_start};
use crate::prelude::*;

/// Beyond this length a passage leaves out indented lines that have no cue, and beyond twice this it ends.
const FULL_BYTES: usize = 16 << 10;
/// Of a line that is longer, only the beginning and the parts around its cues are kept.
const LONG_LINE_BYTES: usize = 8 << 10;
const BYTES_BEFORE_CUE: usize = 256;
const BYTES_AFTER_CUE: usize = 1024;
/// Stands for what is left out of such a line, so that no part looks like the start of one.
const GAP: &[u8] = b"...";

/// What the cues of a line ask for.
#[derive(Clone, Copy)]
pub struct Role {
    pub begins: bool,
    pub carries_on: bool,
    pub takes: u8,
    pub is_shared: bool,
}

pub struct Passage {
    pub process: Pid,
    /// Where in the text each cue's line begins, and when it was written. The first begins with the text.
    times: Vec<(usize, Instant)>,
    pub text: Vec<u8>,
    /// How many more lines that are not indented belong to it.
    owed_lines: u8,
}

impl Role {
    /// That of a line with both cues.
    fn with(self, other: Self) -> Self {
        Self {
            begins: self.begins || other.begins,
            carries_on: self.carries_on || other.carries_on,
            is_shared: self.is_shared || other.is_shared,
            takes: self.takes.max(other.takes),
        }
    }
}

/// Gives `visit` a `line` with these `cues`, or the parts of it that matter if it is long.
pub fn for_each_part(
    line: &[u8],
    cues: &[(usize, Role)],
    mut visit: impl FnMut(&[u8], Option<Role>),
) {
    if line.len() <= LONG_LINE_BYTES {
        return visit(line, cues.iter().map(|(_, role)| *role).reduce(Role::with));
    }
    let mut parts: Vec<(Range<usize>, Option<Role>)> = vec![(0..BYTES_AFTER_CUE, None)];
    for &(at, role) in cues {
        let around = at.saturating_sub(BYTES_BEFORE_CUE)..line.len().min(at + BYTES_AFTER_CUE);
        match parts.last_mut() {
            Some((part, known)) if around.start <= part.end && part.len() < LONG_LINE_BYTES => {
                (part.end, *known) = (around.end, Some(known.map_or(role, |it| it.with(role))));
            }
            _ => parts.push((around, Some(role))),
        }
    }
    for (part, role) in parts {
        visit(&[if part.start > 0 { GAP } else { b"" }, &line[part]].concat(), role);
    }
}

/// Blank lines count as indented. Colours at the start of a line don't count.
fn is_indented(mut line: &[u8]) -> bool {
    while let [b'\x1b', b'[' | b'(', rest @ ..] = line
        && let Some(last) = rest.iter().position(u8::is_ascii_alphabetic)
    {
        line = &rest[last + 1..];
    }
    line.first().is_none_or(u8::is_ascii_whitespace)
}

/// Where a `word` with a digit has `quote`: nowhere, inside, at its start, at its end, or as a whole.
fn likeness(word: &[u8], quote: &[u8]) -> Option<u8> {
    word.iter().any(u8::is_ascii_digit).then(|| {
        let has_it = word.windows(quote.len()).any(|part| part == quote);
        let facts = [has_it, word.starts_with(quote), word.ends_with(quote), word == quote];
        facts.into_iter().fold(0, |bits, fact| bits << 1 | u8::from(fact))
    })
}

impl Passage {
    /// Begins with the last indented lines of the stream `before` it.
    pub fn new(process: Pid, since: Instant, before: &[u8]) -> Self {
        let mut start = before.len();
        while let Some(earlier) = before[..start].strip_suffix(b"\n") {
            let near = before.len().saturating_sub(CONTEXT_BYTES)..earlier.len();
            let line_start = near.start + last_line_start(earlier.get(near).unwrap_or_default());
            if before.len() - line_start >= CONTEXT_BYTES || !is_indented(&earlier[line_start..]) {
                break;
            }
            start = line_start;
        }
        Self { process, times: vec![(0, since)], text: before[start..].to_vec(), owed_lines: 0 }
    }

    /// Whether the next line of its writer is a part of it.
    pub fn is_continued_by(&self, line: &[u8], role: Option<Role>) -> bool {
        match role {
            _ if self.text.len() >= 2 * FULL_BYTES => false,
            _ if self.owed_lines > 0 => true,
            Some(Role { carries_on: true, .. }) => true,
            Some(_) => is_indented(line) && self.text.len() < FULL_BYTES,
            None => is_indented(line),
        }
    }

    pub fn add(&mut self, line: &[u8], role: Option<Role>, at: Instant) {
        if role.is_some_and(|role| role.begins)
            && self.times.last().is_some_and(|(_, latest)| *latest < at)
        {
            self.times.push((self.text.len(), at));
        }
        if !is_indented(line) {
            self.owed_lines = self.owed_lines.saturating_sub(1);
        } else if role.is_none() && self.text.len() >= FULL_BYTES {
            return;
        }
        self.owed_lines = match role {
            Some(Role { is_shared: true, takes, .. }) => self.owed_lines.saturating_add(takes),
            _ => self.owed_lines.max(role.map_or(0, |role| role.takes)),
        };
        self.text.extend(line.iter().chain(b"\n"));
    }

    /// Its records, which give each cue its own time.
    pub fn events(&self) -> impl Iterator<Item = Event<'_>> {
        self.times.iter().enumerate().map(|(place, &(start, since))| {
            let end = self.times.get(place + 1).map(|(next, _)| *next);
            let text = &self.text[start..end.unwrap_or(self.text.len())];
            Event::Passage { process: self.process.0, since, goes_on: end.is_some(), text }
        })
    }

    /// The same for the passages of one process that differ only in their numbers, be they decimal or
    /// hexadecimal, unless `allow` may tell those apart by one of the words that it has `quoted`.
    pub fn fingerprint(&self, quoted: &[Box<[u8]>]) -> u64 {
        let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
        let mut shape = Vec::with_capacity(self.text.len());
        for word in self.text.chunk_by(|first, second| is_letter(first) == is_letter(second)) {
            shape.extend(quoted.iter().filter_map(|quote| likeness(word, quote)));
            let digits = word.strip_prefix(b"0x").unwrap_or(word);
            let is_number = digits.iter().any(u8::is_ascii_digit)
                && digits.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
            for &byte in if is_number { b"0" } else { word } {
                match byte.is_ascii_digit() {
                    true if shape.last() == Some(&b'0') => {}
                    true => shape.push(b'0'),
                    false => shape.push(byte),
                }
            }
        }
        xxh3_64_with_seed(&shape, self.process.0.into())
    }
}
