//! The lines of a history that go through a pipe, as in `client | tee log`. The relay may be slow, so the
//! checks need to know when each line was first written, and by whom.

use memchr::memmem;
use tidelock_protocol::record::{Event, HISTORY_PREFIX};
use tidelock_protocol::text::finder;

use crate::prelude::*;

const MAX_LINE_BYTES: usize = 64 << 20;
/// So much fits a record of the trace.
const PIECE_BYTES: usize = 32 << 10;
/// Fewer bytes are gone through line by line, which is quicker than preparing a search.
const MIN_SEARCHED_BYTES: usize = 256;

/// What one pipe has carried.
#[derive(Default)]
pub struct PipedHistory {
    /// When it got its first such line. Its number alone may come again after a reboot.
    since: Option<Instant>,
    /// The unfinished line, unless it is of another kind.
    line: Vec<u8>,
    is_other_line: bool,
}

impl PipedHistory {
    pub fn on_write(&mut self, kernel: &mut Kernel, pipe: u64, mut bytes: &[u8]) {
        while let Some(piece) = self.next_piece(&mut bytes) {
            let wanted = HISTORY_PREFIX.get(self.line.len()..).unwrap_or_default();
            self.is_other_line |= piece.iter().zip(wanted).any(|(byte, wanted)| byte != wanted)
                || self.line.len() > MAX_LINE_BYTES;
            if !self.is_other_line {
                self.line.extend_from_slice(piece);
            }
            if piece.ends_with(b"\n") {
                let line = core::mem::take(&mut self.line);
                if !core::mem::take(&mut self.is_other_line) {
                    let (writer, since) = (kernel.pid().0, *self.since.get_or_insert(kernel.now));
                    for bytes in line.chunks(PIECE_BYTES) {
                        kernel.record_event(Event::PipedHistory { writer, pipe, since, bytes });
                    }
                }
            }
        }
    }

    /// Splits off the next line of `bytes`, or what they have of it, after those that lack the prefix.
    fn next_piece<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        if self.line.is_empty() && bytes.len() >= MIN_SEARCHED_BYTES {
            let plain_bytes = memmem::find(bytes, HISTORY_PREFIX).unwrap_or(bytes.len());
            if let Some(newline) = finder(b'\n').rfind(&bytes[..plain_bytes]) {
                (*bytes, self.is_other_line) = (&bytes[newline + 1..], false);
            }
        }
        let length = finder(b'\n').find(bytes).map_or(bytes.len(), |newline| newline + 1);
        bytes.split_off(..length).filter(|piece| !piece.is_empty())
    }

    pub fn on_read(&self, kernel: &mut Kernel, pipe: u64) {
        if let Some(since) = self.since {
            kernel.record_event(Event::HistoryRead { reader: kernel.pid().0, pipe, since });
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn no_line_of_a_history_is_skipped(text in "((history:)?(a{0,300}|ahistory:)\n){0,9}(hist|a)") {
        let (mut history, mut rest) = (PipedHistory::default(), text.as_bytes());
        let pieces = core::iter::from_fn(|| history.next_piece(&mut rest));
        let may_matter = |line: &&[u8]| line.starts_with(b"hist");
        let lines = text.split_inclusive('\n').map(str::as_bytes);
        assert!(pieces.filter(may_matter).eq(lines.filter(may_matter)));
    }
}
