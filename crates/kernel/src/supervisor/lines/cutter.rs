//! Cuts one stream of writes into lines, in the same way however the writes have cut it, and keeps its end.

use core::ops::Range;

use tidelock_protocol::text::{Decoder, finder};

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
    decoder: Decoder,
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

/// Where the line begins that goes on after `text`.
pub fn last_line_start(text: &[u8]) -> usize {
    finder(b'\n').rfind(text).map_or(0, |newline| newline + 1)
}

impl Cutter {
    pub fn new(max_line_bytes: usize) -> Self {
        assert!(max_line_bytes > OVERLAP_BYTES);
        Self {
            max_line_bytes,
            text: Vec::new(),
            decoder: Decoder::default(),
            dropped_bytes: 0,
            line_start: 0,
            times: VecDeque::new(),
        }
    }

    /// Shows `look` the end of the stream, and where in that the lines are that `bytes` complete. Only
    /// bytes that come with a `time` can become last words. Beside that is the time before which none can now.
    pub fn add(
        &mut self,
        mut bytes: &[u8],
        time: Option<(Instant, Instant)>,
        mut look: impl FnMut(&[u8], Range<usize>),
    ) {
        self.trim(if time.is_some() { LAST_WORDS_BYTES } else { CONTEXT_BYTES });
        if let Some((now, since)) = time {
            let offset = self.dropped_bytes + self.line_start;
            self.times.pop_back_if(|(latest, _)| *latest == offset);
            self.times.push_back((offset, now));
            while self.times.pop_front_if(|(_, at)| *at < since).is_some() {}
        }
        while let Some(piece) = bytes.split_off(..self.room().max(1).min(bytes.len()))
            && !piece.is_empty()
        {
            if let Some(end) = self.decoder.append(&mut self.text, piece) {
                look(&self.text, self.line_start..end);
                self.line_start = end;
            } else if self.room() == 0 {
                self.flush();
                look(&self.text, self.line_start..self.text.len());
                self.line_start =
                    self.line_start.max(self.text.len().saturating_sub(OVERLAP_BYTES));
            }
        }
    }

    /// Decodes the unfinished line, to which its writer adds no more.
    pub fn flush(&mut self) {
        self.decoder.flush(&mut self.text);
    }

    fn room(&self) -> usize {
        self.max_line_bytes.saturating_sub(self.text.len() - self.line_start)
    }

    fn trim(&mut self, kept_bytes: usize) {
        if self.line_start > 4 * kept_bytes {
            self.dropped_bytes += self.text.drain(..self.line_start - kept_bytes).len();
            self.line_start = kept_bytes;
            while self.times.get(1).is_some_and(|(offset, _)| *offset <= self.dropped_bytes) {
                self.times.pop_front();
            }
        }
    }

    /// The end of the stream, and where in that the line is that has no newline yet.
    pub fn unfinished(&self) -> (&[u8], Range<usize>) {
        (&self.text, self.line_start..self.text.len())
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
