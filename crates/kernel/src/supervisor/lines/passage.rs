//! Gathers the lines that belong with one that has a [cue](tidelock_protocol::world::Cue).

use core::ops::Range;

use tidelock_protocol::record::Event;
use tidelock_protocol::text::last_line_start;
use tidelock_protocol::world::CROWDED_SPAN;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cutter::CONTEXT_BYTES;
use crate::prelude::*;

/// Beyond this length a passage leaves out indented lines that have no cue, and beyond twice this it ends.
const FULL_BYTES: usize = 16 << 10;
/// Of a line that is longer, only the beginning and the parts around its cues are kept.
const LONG_LINE_BYTES: usize = 8 << 10;
const BYTES_BEFORE_CUE: usize = 256;
const BYTES_AFTER_CUE: usize = 1024;
/// Stands for what is left out of such a line, so that no part looks like the start of one.
const GAP: &[u8] = b"...";
/// A passage can be carried on after so many lines that are not indented. A relay mixes those of others in.
const MAX_LINES_BETWEEN: u8 = 24;

/// What the cues of a line ask for.
#[derive(Clone, Copy)]
pub struct Role {
    pub begins: bool,
    pub carries_on: bool,
    pub takes: u8,
    pub is_shared: bool,
}

/// A line, or a part of a long one.
pub struct Line<'a> {
    pub text: &'a [u8],
    pub role: Option<Role>,
    pub at: Instant,
    /// For how long faults have held up its service in the last second.
    pub held_up: Span,
    /// The thread that has finished it.
    pub writer: Tid,
    pub has_siblings: bool,
    /// No earlier line came in the same write, so other threads may get in before the next.
    pub is_alone: bool,
    /// If several threads wrote it: where each earlier piece ends, and whose it is.
    pub pieces: &'a [(usize, Tid)],
}

pub struct Passage {
    pub process: Pid,
    /// The path of the file that got it, if that is neither a log nor a standard error, and else empty.
    unlisted: Rc<[u8]>,
    /// Where each piece of the text begins, the time of the latest cue or change of writer, and who wrote it.
    pieces: Vec<(usize, Instant, Tid)>,
    pub text: Vec<u8>,
    /// The text beyond this length is kept only if a line that belongs to the passage follows.
    sure_bytes: usize,
    lines_between: u8,
    /// How many more lines that are not indented belong to it.
    owed_lines: u8,
    /// The same for the lines of certain threads, however much others write. With 0, that thread's next line
    /// that isn't blank may belong to it.
    awaited: BTreeMap<Tid, u8>,
    /// The threads whose latest cue was a shared one. Their next may end its stack, and so belongs to it.
    in_stack: BTreeSet<Tid>,
    /// When the latest line came that could have begun a passage.
    latest_cue: Instant,
    /// Before these times it takes every line, and holds any number. See [`CROWDED_SPAN`].
    takes_until: Instant,
    holds_until: Instant,
}

impl Line<'_> {
    pub fn is_mixed(&self) -> bool {
        !self.pieces.is_empty()
    }

    fn writers(&self) -> impl Iterator<Item = Tid> {
        self.pieces.iter().map(|&(_, thread)| thread).chain([self.writer])
    }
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
pub fn is_indented(mut line: &[u8]) -> bool {
    while let [b'\x1b', b'[' | b'(', rest @ ..] = line
        && let Some(last) = rest.iter().position(u8::is_ascii_alphabetic)
    {
        line = &rest[last + 1..];
    }
    line.first().is_none_or(u8::is_ascii_whitespace)
}

/// Whether a `line` that isn't blank is indented, even if a logger has put its own words before it.
fn has_indentation(line: &[u8]) -> bool {
    !line.trim_ascii().is_empty()
        && (is_indented(line)
            || line.contains(&b'\t')
            || line.windows(4).any(|part| part == b"    "))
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
    /// Begins with the last indented lines of the stream `before` its `first` line.
    pub fn new(process: Pid, unlisted: Rc<[u8]>, first: &Line<'_>, before: &[u8]) -> Self {
        let mut start = before.len();
        while let Some(earlier) = before[..start].strip_suffix(b"\n") {
            let near = before.len().saturating_sub(CONTEXT_BYTES)..earlier.len();
            let line_start = near.start + last_line_start(earlier.get(near).unwrap_or_default());
            if before.len() - line_start >= CONTEXT_BYTES || !is_indented(&earlier[line_start..]) {
                break;
            }
            start = line_start;
        }
        let mut passage = Self {
            process,
            unlisted,
            pieces: vec![(0, first.at, first.writers().next().unwrap_or(first.writer))],
            text: before[start..].to_vec(),
            sure_bytes: 0,
            lines_between: 0,
            owed_lines: 0,
            awaited: BTreeMap::new(),
            in_stack: BTreeSet::new(),
            latest_cue: first.at,
            takes_until: Instant::ZERO,
            holds_until: Instant::ZERO,
        };
        passage.add(first);
        passage
    }

    /// Whether the next `line` of its author is a part of it.
    pub fn is_continued_by(&self, line: &Line<'_>) -> bool {
        let (is_adjacent, is_full) =
            (self.sure_bytes == self.text.len(), self.text.len() >= FULL_BYTES);
        let owes =
            |thread| self.awaited.get(&thread).is_some_and(|&owed| owed > 0 || line.is_mixed());
        let awaits_others = self.awaited.keys().any(|&thread| thread != line.writer);
        match line.role {
            _ if self.text.len() >= 2 * FULL_BYTES => false,
            // To end between two reports leaves each the room for its frames.
            _ if self.text.len() >= FULL_BYTES / 2 && !awaits_others && self.is_over_by(line) => {
                false
            }
            _ if self.owed_lines > 0 => true,
            _ if line.writers().any(owes) => true,
            Some(Role { carries_on: true, .. }) => true,
            Some(role) if !role.is_shared && self.in_stack.contains(&line.writer) => true,
            Some(role) if is_full && role.is_shared && !is_indented(line.text) => false,
            _ if line.at < self.takes_until => true,
            Some(role) if is_full && !role.is_shared => false,
            Some(_) if line.is_mixed() || awaits_others => true,
            Some(role) => {
                is_indented(line.text) && (is_adjacent || role.is_shared && role.takes > 0)
            }
            None if is_indented(line.text) && is_adjacent => true,
            None => self.is_prompt(line) && has_indentation(line.text),
        }
    }

    /// Whether `line` is of the thread that wrote the latest one, and so soon after the latest cue that it may be a
    /// part of that report's message or of its stacks.
    fn is_prompt(&self, line: &Line<'_>) -> bool {
        self.pieces.last().is_some_and(|&(.., thread)| thread == line.writer)
            && line.at < self.latest_cue + CROWDED_SPAN + line.held_up
    }

    /// Whether `line` is the heading of another report, long after the latest cue.
    fn is_over_by(&self, line: &Line<'_>) -> bool {
        line.role.is_some_and(|role| role.is_shared && role.takes > 0)
            && !is_indented(line.text)
            && !line.is_mixed()
            && self.latest_cue + CROWDED_SPAN <= line.at
    }

    /// Keeps a `line` that is no part of it, in case it is carried on. Returns false if it can't be.
    pub fn hold(&mut self, line: &Line<'_>) -> bool {
        if line.role.is_some() {
            return false;
        }
        self.await_writers(line);
        self.lines_between += u8::from(
            self.awaited.is_empty()
                && self.holds_until <= line.at
                && !is_indented(line.text)
                && !self.is_prompt(line),
        );
        let may_go_on = self.lines_between <= MAX_LINES_BETWEEN && self.text.len() < 2 * FULL_BYTES;
        if may_go_on {
            self.append(line);
        }
        may_go_on
    }

    pub fn add(&mut self, line: &Line<'_>) {
        let counts = !is_indented(line.text);
        self.await_writers(line);
        if !counts && line.role.is_none() && !line.is_mixed() && self.text.len() >= FULL_BYTES {
            return;
        }
        self.owed_lines = self.owed_lines.saturating_sub(counts.into());
        self.owed_lines = match line.role {
            Some(Role { is_shared: true, takes, .. }) => self.owed_lines.saturating_add(takes),
            role => self.owed_lines.max(role.map_or(0, |role| role.takes)),
        };
        if let Some(role) = line.role.filter(|role| role.is_shared && line.has_siblings) {
            self.holds_until = line.at + CROWDED_SPAN;
            if role.takes > 0 {
                self.takes_until = self.holds_until;
            }
        }
        self.append(line);
        (self.sure_bytes, self.lines_between) = (self.text.len(), 0);
    }

    /// A thread owes the lines that its cue takes, and the rest of one that another has cut short.
    fn await_writers(&mut self, line: &Line<'_>) {
        let counts = !is_indented(line.text);
        if !line.is_mixed()
            && !line.text.trim_ascii().is_empty()
            && let Some(owed) = self.awaited.remove(&line.writer)
            && owed > counts.into()
        {
            self.awaited.insert(line.writer, owed - u8::from(counts));
        }
        if let Some(role) = line.role.filter(|role| role.is_shared || line.is_alone) {
            for thread in line.writers() {
                let owed = self.awaited.entry(thread).or_default();
                *owed = role.takes.max(*owed);
            }
        }
        if line.role.is_some_and(|role| role.is_shared) {
            self.in_stack.extend(line.writers());
        } else if counts && line.role.is_some() {
            self.in_stack.remove(&line.writer);
        }
        for &(_, thread) in line.pieces {
            self.awaited.entry(thread).and_modify(|owed| *owed = owed.saturating_add(1));
        }
    }

    fn append(&mut self, line: &Line<'_>) {
        let begins = line.role.is_some_and(|role| role.begins);
        if begins {
            self.latest_cue = line.at;
        }
        let starts = [0].into_iter().chain(line.pieces.iter().map(|&(end, _)| end));
        for (start, thread) in starts.zip(line.writers()) {
            let &(_, since, latest) = self.pieces.last().expect("a passage begins with a piece");
            let at = if begins || thread != latest { line.at.max(since) } else { since };
            if (at, thread) != (since, latest) {
                self.pieces.push((self.text.len() + start, at, thread));
            }
        }
        self.text.extend(line.text.iter().chain(b"\n"));
    }

    pub fn on_thread_end(&mut self, thread: Tid) {
        self.awaited.remove(&thread);
    }

    /// The passage without the lines that it has held in vain.
    pub fn finished(mut self) -> Self {
        self.text.truncate(self.sure_bytes);
        self.pieces.retain(|(start, ..)| *start < self.sure_bytes);
        self
    }

    /// Its records, which give each cue its own time, and each piece its writer.
    pub fn events(&self) -> impl Iterator<Item = Event<'_>> {
        self.pieces.iter().enumerate().map(|(place, &(start, since, Tid(thread)))| {
            let end = self.pieces.get(place + 1).map(|(next, ..)| *next);
            let text = &self.text[start..end.unwrap_or(self.text.len())];
            let (process, unlisted) = (self.process.0, &*self.unlisted);
            Event::Passage { process, thread, since, goes_on: end.is_some(), text, unlisted }
        })
    }

    /// The same for the passages of one process that differ only in their numbers, be they decimal or
    /// hexadecimal, unless `allow` may tell those apart by one of the words that it has `quoted`. The digits in a
    /// frame's names count, as in `main.func2`.
    pub fn fingerprint(&self, quoted: &[Box<[u8]>]) -> u64 {
        let is_letter = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
        let mut shape = Vec::with_capacity(self.text.len());
        let (mut rest, mut is_in_frame) = (&self.text[..], is_indented(&self.text));
        for word in self.text.chunk_by(|first, second| is_letter(first) == is_letter(second)) {
            if let Some(newline) = word.iter().rposition(|&byte| byte == b'\n') {
                is_in_frame = is_indented(&rest[newline + 1..]);
            }
            rest = &rest[word.len()..];
            shape.extend(quoted.iter().filter_map(|quote| likeness(word, quote)));
            let digits = word.strip_prefix(b"0x").unwrap_or(word);
            let is_number = digits.iter().any(u8::is_ascii_digit)
                && digits.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
            let is_name = word[0].is_ascii_alphabetic() && (is_in_frame || rest.starts_with(b"("));
            for &byte in if is_number { b"0" } else { word } {
                match byte.is_ascii_digit() && !is_name {
                    true if shape.last() == Some(&b'0') => {}
                    true => shape.push(b'0'),
                    false => shape.push(byte),
                }
            }
        }
        // The verdict asks whether the main thread, or several threads, wrote it.
        let turns = self.pieces.chunk_by(|(.., first), (.., second)| first == second);
        shape.extend(turns.map(|turn| u8::from(turn[0].2 == Tid(self.process.0))));
        shape.push(self.unlisted.is_empty().into());
        xxh3_64_with_seed(&shape, self.process.0.into())
    }
}
