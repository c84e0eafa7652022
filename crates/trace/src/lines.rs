//! Output as whole lines, with UTF-16 and UTF-32 decoded, however its writers cut and interleaved their writes.

use std::collections::BTreeMap;
use std::mem::take;

use tidelock_protocol::Instant;
use tidelock_protocol::text::{WideLines, has_wide_units, last_line_start, newline_rest_bytes};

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
    wide: WideLines,
}

/// One way to read a line.
pub struct Reading {
    pub text: Vec<u8>,
    /// It is only for patterns, since another reading has the same bytes.
    pub is_rival: bool,
}

impl Begun {
    fn bytes(&self) -> usize {
        self.unpacked_bytes + self.rest.len()
    }

    fn pack(&mut self) {
        let start = take(&mut self.rest);
        self.packed.extend(zstd::bulk::compress(&start, 1).expect("it is all in memory"));
        self.unpacked_bytes += start.len();
    }

    fn is_in_a_line(&self) -> bool {
        self.bytes() > newline_rest_bytes(&self.rest)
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

    /// Returns the readings of the line that has no newline.
    fn take(&mut self) -> Vec<Reading> {
        let rest = take(&mut self.rest);
        let (narrow, wide) = (self.unpack_before(rest), self.wide.unfinished());
        let narrow = Reading::narrow(narrow, wide.is_some());
        let wide = wide.and_then(|line| line.text);
        let wide = wide.map(|text| Reading { text, is_rival: !narrow.is_rival });
        wide.into_iter().chain([narrow]).collect()
    }

    /// Returns the readings of the lines that `bytes` complete, and the line that they make too long.
    fn add(&mut self, bytes: &[u8]) -> Vec<Reading> {
        let (mut end, wide_lines) = (self.wide.bytes(), self.wide.add(bytes));
        let quoted = wide_lines.iter().filter(|line| line.text.is_some());
        let mut quoted = quoted.map(|line| &line.place).peekable();
        let ((whole, begun), mut lines) = (bytes.split_at(last_line_start(bytes)), Vec::new());
        for line in whole.split_inclusive(|&byte| byte == b'\n') {
            let mut text = take(&mut self.rest);
            text.extend(&line[..line.len() - 1]);
            end += line.len();
            while quoted.next_if(|place| place.end + 1 < end).is_some() {}
            let is_in_wide_line = quoted.peek().is_some_and(|place| place.start < end);
            lines.push((end, Reading::narrow(self.unpack_before(text), is_in_wide_line)));
        }
        self.rest.extend(begun);
        for line in wide_lines {
            let quoted = line.text.map(|text| Reading { text, is_rival: false });
            let rivals = line.rivals.into_iter().map(|text| Reading { text, is_rival: true });
            lines.extend(quoted.into_iter().chain(rivals).map(|reading| (line.newline, reading)));
        }
        lines.sort_by_key(|(end, _)| *end);
        let long = if self.bytes() >= MAX_LINE_BYTES { self.take() } else { Vec::new() };
        lines.into_iter().map(|(_, reading)| reading).chain(long).collect()
    }
}

impl Reading {
    fn narrow(mut text: Vec<u8>, is_in_wide_line: bool) -> Self {
        let is_rival = is_in_wide_line && (text.contains(&0) || has_wide_units(&text));
        if text.len() < MAX_LINE_BYTES {
            text.drain(..newline_rest_bytes(&text));
        }
        Self { text, is_rival }
    }
}

impl<Writer> Lines<Writer> {
    /// Returns the writers that have begun a line and not ended it.
    pub(crate) fn writers_in_a_line(&self) -> impl Iterator<Item = &Writer> {
        self.begun.iter().filter(|(_, begun)| begun.is_in_a_line()).map(|(writer, _)| writer)
    }
}

impl<Writer> Default for Lines<Writer> {
    fn default() -> Self {
        Self { begun: BTreeMap::new(), added_bytes: 0 }
    }
}

impl<Writer: Ord + Copy> Lines<Writer> {
    /// Gives the lines that `bytes` complete, without their newlines.
    pub fn add(
        &mut self,
        writer: Writer,
        at: Instant,
        bytes: &[u8],
    ) -> impl Iterator<Item = Vec<u8>> {
        self.add_readings(writer, at, bytes).filter(|line| !line.is_rival).map(|line| line.text)
    }

    /// The same, in every reading.
    pub fn add_readings(
        &mut self,
        writer: Writer,
        at: Instant,
        bytes: &[u8],
    ) -> impl Iterator<Item = Reading> {
        self.added_bytes += bytes.len();
        if self.added_bytes > PACKING_INTERVAL_BYTES {
            self.added_bytes = 0;
            let long = self.begun.values_mut().filter(|line| line.rest.len() >= MIN_PACKED_BYTES);
            long.for_each(Begun::pack);
            let others = self.begun.iter_mut().filter(|(other, _)| **other != writer);
            others.for_each(|(_, line)| line.wide.forget());
        }
        let line = self.begun.entry(writer).or_default();
        line.latest = at;
        line.add(bytes).into_iter()
    }

    /// The lines that never got a newline, in order of time.
    pub fn unfinished(self) -> impl Iterator<Item = (Instant, Writer, Vec<u8>)> {
        let quoted = self.unfinished_readings().filter(|(.., line)| !line.is_rival);
        quoted.map(|(at, writer, line)| (at, writer, line.text))
    }

    /// The same, in every reading.
    pub fn unfinished_readings(self) -> impl Iterator<Item = (Instant, Writer, Reading)> {
        let mut lines =
            Vec::from_iter(self.begun.into_iter().filter(|(_, line)| line.is_in_a_line()));
        lines.sort_by_key(|(_, line)| line.latest);
        lines.into_iter().flat_map(|(writer, mut line)| {
            let at = line.latest;
            line.take().into_iter().map(move |reading| (at, writer, reading))
        })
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
