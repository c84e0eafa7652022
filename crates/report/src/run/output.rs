//! As much of what a host printed as the page has room for: the end, and what led up to the first failure.

use std::collections::VecDeque;

use serde::Serialize;
use tidelock_protocol::Instant;
use tidelock_protocol::record::Stream;

/// What a piece takes in the page besides its text.
const PIECE_BYTES: usize = 24;

#[derive(Default, Serialize)]
pub struct Output {
    /// Each has its time, and whether it went to stderr.
    pieces: VecDeque<(Instant, bool, String)>,
    is_cut: bool,
    /// The first and the last time of what is left out, before the focus and after it.
    gaps: Vec<(Instant, Instant)>,
    #[serde(skip)]
    bytes: usize,
}

impl Output {
    /// Drops the oldest pieces beyond the `limit`.
    pub fn push(&mut self, at: Instant, stream: Stream, bytes: &[u8], limit: usize) {
        let kept = &bytes[bytes.len().saturating_sub(limit)..];
        let text = String::from_utf8_lossy(kept).into_owned();
        self.bytes += text.len() + PIECE_BYTES;
        while self.bytes > limit
            && let Some((printed, _, oldest)) = self.pieces.pop_front()
        {
            self.bytes -= oldest.len() + PIECE_BYTES;
            self.leave_out(printed);
        }
        if kept.len() < bytes.len() {
            self.leave_out(at);
        }
        self.pieces.push_back((at, stream == Stream::Stderr, text));
    }

    /// Returns the last line of stderr that was written by then.
    pub fn last_words(&self, by: Instant) -> String {
        let said = self.pieces.iter().filter(|&&(at, is_error, _)| is_error && at <= by);
        let said = String::from_iter(said.map(|(.., text)| text.as_str()));
        said.trim_end().lines().last().unwrap_or_default().into()
    }

    pub fn append(&mut self, later: Self) {
        self.pieces.extend(later.pieces);
        self.is_cut |= later.is_cut;
        self.gaps.extend(later.gaps);
    }

    fn leave_out(&mut self, at: Instant) {
        self.is_cut = true;
        let start = self.gaps.pop().map_or(at, |(start, _)| start);
        self.gaps.push((start, at));
    }
}
