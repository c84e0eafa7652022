//! The lines of a history that go through a pipe, as in `client | tee log`. The relay may be slow, so the
//! checks need to know when each line was first written, and by whom.

use tidelock_protocol::record::{Event, HISTORY_PREFIX};

use crate::prelude::*;

const MAX_LINE_BYTES: usize = 64 << 20;
/// So much fits a record of the trace.
const PIECE_BYTES: usize = 32 << 10;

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
    pub fn on_write(&mut self, kernel: &mut Kernel, pipe: u64, bytes: &[u8]) {
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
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

    pub fn on_read(&self, kernel: &mut Kernel, pipe: u64) {
        if let Some(since) = self.since {
            kernel.record_event(Event::HistoryRead { reader: kernel.pid().0, pipe, since });
        }
    }
}
