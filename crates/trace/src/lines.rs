//! Output as whole lines, with UTF-16 and UTF-32 decoded, however its writers cut and interleaved their writes.

use std::collections::BTreeMap;
use std::mem::take;

use tidelock_protocol::Instant;
use tidelock_protocol::text::Decoder;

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
    /// The length of that start.
    unpacked_bytes: usize,
    rest: Vec<u8>,
    decoder: Decoder,
}

impl Begun {
    fn bytes(&self) -> usize {
        self.unpacked_bytes + self.rest.len()
    }

    fn pack(&mut self) {
        let kept_bytes = self.decoder.flush(&mut self.rest);
        let (start, kept) = self.rest.split_at(self.rest.len() - kept_bytes);
        self.packed.extend(zstd::bulk::compress(start, 1).expect("it is all in memory"));
        self.unpacked_bytes += start.len();
        self.rest = kept.to_vec();
    }

    /// Takes the start that is packed, and returns it with `rest` behind it.
    fn unpack_before(&mut self, rest: Vec<u8>) -> Vec<u8> {
        if self.packed.is_empty() {
            return rest;
        }
        let (packed, bytes) = (take(&mut self.packed), take(&mut self.unpacked_bytes));
        let mut line = zstd::bulk::decompress(&packed, bytes).expect("we have packed it");
        line.extend(rest);
        line
    }

    fn take(&mut self) -> Vec<u8> {
        take(&mut self.decoder).flush(&mut self.rest);
        self.take_as_it_is()
    }

    fn take_as_it_is(&mut self) -> Vec<u8> {
        self.decoder = Decoder::default();
        let rest = take(&mut self.rest);
        self.unpack_before(rest)
    }

    /// Returns the lines that `bytes` complete, and the one that they make too long.
    fn add(&mut self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut lines = Vec::new();
        if let Some(end) = self.decoder.append(&mut self.rest, bytes) {
            let text = take(&mut self.rest);
            let whole = text[..end - 1].split(|&byte| byte == b'\n');
            lines.extend(whole.map(|line| self.unpack_before(line.to_vec())));
            self.rest = text[end..].to_vec();
        }
        if self.bytes() >= MAX_LINE_BYTES {
            lines.push(self.take_as_it_is());
        }
        lines
    }
}

impl<Writer> Lines<Writer> {
    /// Returns the writers that have begun a line and not ended it.
    pub(crate) fn writers_in_a_line(&self) -> impl Iterator<Item = &Writer> {
        self.begun.iter().filter(|(_, begun)| begun.bytes() > 0).map(|(writer, _)| writer)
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
        line.add(bytes).into_iter()
    }

    /// The lines that never got a newline, in order of time.
    pub fn unfinished(self) -> impl Iterator<Item = (Instant, Writer, Vec<u8>)> {
        let mut lines = Vec::from_iter(self.begun.into_iter().filter(|(_, line)| line.bytes() > 0));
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
