//! Cuts one stream of writes into lines, in the same way however the writes have cut it, and keeps its end.

use core::ops::Range;

use tidelock_protocol::text::{drop_spare_room, finder, last_line_start};

use crate::prelude::*;

/// The parts of a long line overlap, so that no cue is lost between them.
const OVERLAP_BYTES: usize = 256;
/// At least so much of what comes before a line is at hand.
pub const CONTEXT_BYTES: usize = 1 << 10;
const LAST_WORDS_BYTES: usize = 32 << 10;

pub struct Cutter {
    /// A line that reaches this length is given in parts.
    max_line_bytes: usize,
    /// The end of the stream.
    text: Vec<u8>,
    /// How much of the stream came before that.
    dropped_bytes: usize,
    /// Where `text` has the line that is not finished yet.
    line_start: usize,
    /// The lines from each of these offsets in the stream to the next were written at that time.
    times: VecDeque<(usize, Instant)>,
}

pub fn first_newline(text: &[u8]) -> Option<usize> {
    finder(b'\n').find(text)
}

/// Some lines of a stream.
pub struct Cut<'a> {
    /// The end of the stream, and where in that they are.
    pub text: &'a [u8],
    pub range: Range<usize>,
    /// How much of the stream came before `text`.
    pub offset: usize,
}

impl Cutter {
    pub fn new(max_line_bytes: usize) -> Self {
        assert!(max_line_bytes > OVERLAP_BYTES);
        Self {
            max_line_bytes,
            text: Vec::new(),
            dropped_bytes: 0,
            line_start: 0,
            times: VecDeque::new(),
        }
    }

    /// Shows `look` the lines that `bytes` complete. Only
    /// bytes that come with a `time` can become last words. Beside that is the time before which none can now.
    pub fn add(
        &mut self,
        mut bytes: &[u8],
        time: Option<(Instant, Instant)>,
        mut look: impl FnMut(Cut<'_>),
    ) {
        self.trim(if time.is_some() { LAST_WORDS_BYTES } else { CONTEXT_BYTES });
        if let Some((now, since)) = time {
            let offset = self.dropped_bytes + self.line_start;
            self.times.pop_back_if(|(latest, _)| *latest == offset);
            self.times.push_back((offset, now));
            self.forget_times_before(since);
        }
        while let Some(piece) = bytes.split_off(..self.room().max(1).min(bytes.len()))
            && !piece.is_empty()
        {
            self.text.extend_from_slice(piece);
            if let whole_bytes @ 1.. = last_line_start(piece) {
                let end = self.text.len() - piece.len() + whole_bytes;
                look(Cut { range: self.line_start..end, ..self.unfinished() });
                self.line_start = end;
            } else if self.room() == 0 {
                look(self.unfinished());
                self.line_start =
                    self.line_start.max(self.text.len().saturating_sub(OVERLAP_BYTES));
            }
        }
    }

    fn room(&self) -> usize {
        self.max_line_bytes.saturating_sub(self.text.len() - self.line_start)
    }

    fn trim(&mut self, kept_bytes: usize) {
        if self.line_start > 4 * kept_bytes {
            self.keep_only(kept_bytes);
        }
    }

    /// Drops all but `kept_bytes` of the finished lines.
    fn keep_only(&mut self, kept_bytes: usize) {
        self.dropped_bytes += self.text.drain(..self.line_start - kept_bytes).len();
        self.line_start = kept_bytes;
        while self.times.get(1).is_some_and(|(offset, _)| *offset <= self.dropped_bytes) {
            self.times.pop_front();
        }
    }

    /// What was written before `since` can no longer be among the last words.
    pub fn forget_times_before(&mut self, since: Instant) {
        while self.times.pop_front_if(|(_, at)| *at < since).is_some() {}
    }

    /// Frees all memory but that of the last words, the unfinished line and its context.
    pub fn shrink(&mut self) {
        let kept_bytes = if self.times.is_empty() { CONTEXT_BYTES } else { LAST_WORDS_BYTES };
        if self.line_start > kept_bytes {
            self.keep_only(kept_bytes);
        }
        drop_spare_room(&mut self.text);
        self.times.shrink_to_fit();
    }

    /// The line that has no newline yet.
    pub fn unfinished(&self) -> Cut<'_> {
        Cut {
            text: &self.text,
            range: self.line_start..self.text.len(),
            offset: self.dropped_bytes,
        }
    }

    /// The lines `since` then that have not been taken before, each run of them with its time.
    pub fn take_last_words(&mut self, since: Instant) -> Vec<(Instant, Vec<u8>)> {
        let (times, mut end) = (core::mem::take(&mut self.times), self.text.len());
        let (earliest, mut runs) = (end.saturating_sub(LAST_WORDS_BYTES), Vec::new());
        for (offset, at) in times.into_iter().rev() {
            let start = offset.saturating_sub(self.dropped_bytes).max(earliest);
            if start < end && since <= at {
                runs.push((at, self.text[start..end].to_vec()));
            }
            end = start;
        }
        runs.reverse();
        runs
    }
}
