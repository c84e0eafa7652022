//! Output as whole lines, however its writers cut and interleaved their writes.

use std::collections::BTreeMap;

use tidelock_protocol::Instant;

/// A line that reaches this length is given in parts, so that output with no newline can't fill the
/// memory.
pub const MAX_LINE_BYTES: usize = 64 << 20;

/// For each writer, the line that it has begun and when it last added to that.
pub struct Lines<Writer>(BTreeMap<Writer, (Instant, Vec<u8>)>);

impl<Writer> Default for Lines<Writer> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Writer: Ord> Lines<Writer> {
    /// Gives the lines that `bytes` complete, without their newlines.
    pub fn add(
        &mut self,
        writer: Writer,
        at: Instant,
        bytes: &[u8],
    ) -> impl Iterator<Item = Vec<u8>> {
        let (latest, line) = self.0.entry(writer).or_default();
        *latest = at;
        bytes.split_inclusive(|&byte| byte == b'\n').filter_map(|piece| {
            line.extend_from_slice(piece);
            let is_over = line.pop_if(|last| *last == b'\n').is_some();
            (is_over || line.len() >= MAX_LINE_BYTES).then(|| std::mem::take(line))
        })
    }

    /// The lines that never got a newline, in order of time.
    pub fn unfinished(self) -> Vec<(Instant, Writer, Vec<u8>)> {
        let begun = self.0.into_iter().filter(|(_, (_, line))| !line.is_empty());
        let mut lines: Vec<_> = begun.map(|(writer, (at, line))| (at, writer, line)).collect();
        lines.sort();
        lines
    }
}
