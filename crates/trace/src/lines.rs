//! Output as whole lines, however its writers cut and interleaved their writes.

use std::collections::BTreeMap;

use tidelock_protocol::Instant;

/// A line that reaches this length is given in parts, so that output with no newline can't fill the
/// memory.
pub const MAX_LINE_BYTES: usize = 64 << 20;

/// Each time that so much has been added, the lines that are begun are compressed. A small trace can
/// stand for gigabytes of them, but only of such as compress well.
const PACKING_INTERVAL_BYTES: usize = 32 << 20;
const MIN_PACKED_BYTES: usize = 128;

/// For each writer, the line that it has begun.
pub struct Lines<Writer> {
    begun: BTreeMap<Writer, Begun>,
    added_bytes: usize,
}

#[derive(Default)]
struct Begun {
    /// When its writer last added to it.
    latest: Instant,
    /// Its start, as Zstandard frames.
    packed: Vec<u8>,
    rest: Vec<u8>,
    bytes: usize,
}

impl Begun {
    fn pack(&mut self) {
        let frame = zstd::bulk::compress(&self.rest, 1).expect("it is all in memory");
        self.packed.extend(frame);
        self.rest = Vec::new();
    }

    fn take(&mut self) -> Vec<u8> {
        let Self { packed, rest, bytes, .. } =
            std::mem::replace(self, Self { latest: self.latest, ..Self::default() });
        if packed.is_empty() {
            return rest;
        }
        let mut line = zstd::bulk::decompress(&packed, bytes).expect("we have packed it");
        line.extend(rest);
        line
    }
}

impl<Writer> Default for Lines<Writer> {
    fn default() -> Self {
        Self { begun: BTreeMap::new(), added_bytes: 0 }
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
        self.added_bytes += bytes.len();
        if self.added_bytes > PACKING_INTERVAL_BYTES {
            self.added_bytes = 0;
            let long = self.begun.values_mut().filter(|line| line.rest.len() >= MIN_PACKED_BYTES);
            long.for_each(Begun::pack);
        }
        let line = self.begun.entry(writer).or_default();
        line.latest = at;
        bytes.split_inclusive(|&byte| byte == b'\n').filter_map(|piece| {
            let text = piece.strip_suffix(b"\n");
            line.rest.extend_from_slice(text.unwrap_or(piece));
            line.bytes += text.unwrap_or(piece).len();
            (text.is_some() || line.bytes >= MAX_LINE_BYTES).then(|| line.take())
        })
    }

    /// The lines that never got a newline, in order of time.
    pub fn unfinished(self) -> impl Iterator<Item = (Instant, Writer, Vec<u8>)> {
        let mut lines = Vec::from_iter(self.begun.into_iter().filter(|(_, line)| line.bytes > 0));
        lines.sort_by_key(|(_, line)| line.latest);
        lines.into_iter().map(|(writer, mut line)| (line.latest, writer, line.take()))
    }
}

#[test]
fn long_lines_of_many_writers_stay_whole_and_take_little_room() {
    let mut lines = Lines::default();
    let piece = |turn: u8| vec![b'a' + turn; 1 << 20];
    for (turn, writer) in (0..20).flat_map(|turn| (0..8).map(move |writer| (turn, writer))) {
        assert_eq!(lines.add(writer, Instant::ZERO, &piece(turn)).count(), 0);
    }
    let held: usize = lines.begun.values().map(|it| it.packed.len() + it.rest.len()).sum();
    assert!(held < 40 << 20);
    let whole = Vec::from_iter((0..20).map(piece)).concat();
    assert!(lines.add(0, Instant::ZERO, b"\n").eq([whole.clone()]));
    assert_eq!(lines.unfinished().filter(|(.., line)| *line == whole).count(), 7);
}
