//! Finds the lines that a stream has if it is read as UTF-16 or UTF-32, in either order and from any offset.
//!
//! They come beside its narrow lines, and never replace them. Each is read backwards from its newline, for as
//! long as that gives text. Shifted by a byte, wide ASCII is the same text in the other order, so several
//! readings may share a newline. Patterns get them all, but whoever quotes or counts lines gets each once.

use alloc::vec::Vec;
use core::ops::Range;

use super::{BYTE_ORDER_MARK, Wide, finder, is_control, is_text, last_line_start};

const NEWLINE: u32 = b'\n' as u32;
/// A longer line is given in parts that overlap.
const PART_BYTES: usize = 32 << 10;
/// A line reaches back over so many bytes with no ASCII character in them. All narrow text is like that.
const MAX_GAP_BYTES: usize = 4 << 10;
/// So much of a narrow prefix is sure to stay in its line.
const PREFIX_BYTES: usize = 256;
/// A line may begin after so many of its last bytes 0x0A, which may be newlines of another encoding.
const MAX_STARTS: usize = 256;
/// Two of the widest units.
const SLACK_BYTES: usize = 8;

/// What ends at one newline in one encoding.
pub struct WideLine {
    /// Where the stream has it, with its newline.
    pub place: Range<usize>,
    /// The offset of that newline's byte 0x0A, or of its end if it has none.
    pub newline: usize,
    /// The line in UTF-8, unless it has been given before, or nothing shows that it is wide text.
    pub text: Option<Vec<u8>>,
    /// All else that it may say.
    pub rivals: Vec<Vec<u8>>,
}

#[derive(Default)]
pub struct WideLines {
    /// The end of the stream.
    raw: Vec<u8>,
    /// How much of the stream came before that.
    dropped_bytes: usize,
    /// How much was left when that was last dropped.
    kept_bytes: usize,
    latest: Latest,
}

/// The latest line. Its offsets are those of the stream.
#[derive(Clone, Default)]
struct Latest {
    /// From the end of the line before it.
    place: Range<usize>,
    newline: Option<usize>,
    /// If it was wide from its first byte.
    encoding: Option<Wide>,
    text: Option<Vec<u8>>,
    /// Where the latest line ends that had an `encoding`. Later ends may have been within a character.
    sure_end: usize,
}

/// Whether no narrow text can give this unit.
fn is_surely_wide(unit: u32) -> bool {
    unit < 0x7f || unit == BYTE_ORDER_MARK
}

fn is_narrow_text(bytes: &[u8]) -> bool {
    !bytes.iter().copied().any(is_control) && str::from_utf8(bytes).is_ok()
}

impl WideLines {
    /// How long the stream is.
    pub fn bytes(&self) -> usize {
        self.dropped_bytes + self.raw.len()
    }

    /// Returns the lines that `bytes` complete, in the same way however writes cut the stream.
    pub fn add(&mut self, mut bytes: &[u8]) -> Vec<WideLine> {
        let mut lines = Vec::new();
        while let room = PART_BYTES - self.bytes() % PART_BYTES
            && let Some(piece @ [_, ..]) = bytes.split_off(..room.min(bytes.len()))
        {
            let known_bytes = self.raw.len();
            self.raw.extend_from_slice(piece);
            if self.ends_with_nul_within(piece.len() + SLACK_BYTES) {
                self.find_lines(known_bytes, &mut lines);
            }
            if piece.len() == room {
                lines.extend(self.unfinished().filter(|line| line.place.len() >= PART_BYTES));
            }
            self.trim();
        }
        lines
    }

    /// Returns the line that the stream ends in, if it is wide.
    pub fn unfinished(&mut self) -> Option<WideLine> {
        let latest = self.ends_with_nul_within(MAX_GAP_BYTES).then(|| self.latest.clone())?;
        let line = self.break_off(self.raw.len());
        self.latest = latest;
        line
    }

    /// Frees the room that its largest write took.
    pub fn shrink(&mut self) {
        super::drop_spare_room(&mut self.raw);
    }

    /// Frees its memory. A line that has been begun loses its beginning.
    pub fn forget(&mut self) {
        *self = Self { dropped_bytes: self.bytes(), ..Self::default() };
    }

    fn ends_with_nul_within(&self, bytes: usize) -> bool {
        finder(0).find(&self.raw[self.raw.len().saturating_sub(bytes)..]).is_some()
    }

    /// Drops what no later line can reach.
    fn trim(&mut self) {
        let length = self.raw.len();
        if length <= 2 * self.kept_bytes.max(MAX_GAP_BYTES) {
            return;
        }
        let starts = Wide::alignments().map(|(wide, shift)| self.run_start(wide, length - shift));
        let earliest = match self.ends_with_nul_within(MAX_GAP_BYTES + SLACK_BYTES) {
            true => starts.fold(length, usize::min),
            false => length - MAX_GAP_BYTES,
        };
        self.dropped_bytes +=
            self.raw.drain(..earliest.saturating_sub(PREFIX_BYTES + SLACK_BYTES)).len();
        self.kept_bytes = self.raw.len();
    }

    /// Adds the `lines` that end after the `known_bytes` of `raw`.
    fn find_lines(&mut self, known_bytes: usize, lines: &mut Vec<WideLine>) {
        let mut searched = known_bytes.saturating_sub(3);
        while let Some(newline) = finder(b'\n').find(&self.raw[searched..]).map(|at| searched + at)
        {
            searched = newline + 1;
            // A relay ends big-endian text with a narrow newline.
            if known_bytes <= newline
                && matches!(self.raw[..newline], [.., 0, _, 0, 1..=0x7e])
                && self.awaited(newline, self.latest.place.end).is_none()
            {
                lines.extend(self.break_off(newline));
            }
            for wide in Wide::ALL {
                let end = if wide.is_big_endian() { searched } else { newline + wide.unit_bytes() };
                let unit = end.saturating_sub(wide.unit_bytes())..end;
                let bytes = self.raw.get(unit.clone()).unwrap_or_default();
                if known_bytes < end && wide.units(bytes).next() == Some(NEWLINE) {
                    lines.push(self.end_line(wide, unit, newline));
                }
            }
        }
    }

    /// Ends a line `at` a place that has no wide newline, in the reading that has the most ASCII.
    fn break_off(&mut self, at: usize) -> Option<WideLine> {
        let since = self.latest.place.end.saturating_sub(self.dropped_bytes);
        let ends = Wide::alignments().filter(|(_, shift)| since + shift < at);
        let (wide, end) =
            ends.map(|(wide, shift)| (wide, at - shift)).max_by_key(|&(wide, end)| {
                let start = aligned(wide, since.max(self.run_start(wide, end))..end);
                (
                    wide.units(&self.raw[start..end]).filter(|&unit| is_surely_wide(unit)).count(),
                    end,
                )
            })?;
        Some(self.end_line(wide, end..at, at)).filter(|line| line.text.is_some())
    }

    /// Where the text begins that has no newline, and goes on until this `end`. Half of a surrogate pair
    /// is no text, which is what keeps this short in random bytes.
    fn run_start(&self, wide: Wide, end: usize) -> usize {
        let earliest = aligned(wide, end.saturating_sub(2 * PART_BYTES + SLACK_BYTES)..end);
        let (mut gap_bytes, mut later) = (0, None);
        let run = wide.units(&self.raw[earliest..end]).rev().take_while(|&unit| {
            gap_bytes = if unit < 0x80 { 0 } else { gap_bytes + wide.unit_bytes() };
            let is_paired = later.replace(unit).is_none_or(|later| {
                (0xd800..0xdc00).contains(&unit) == (0xdc00..0xe000).contains(&later)
            });
            is_text(unit) && is_paired && unit != NEWLINE && gap_bytes <= MAX_GAP_BYTES
        });
        end - run.count() * wide.unit_bytes()
    }

    /// Reads the line before the `unit` that has its `newline`.
    fn end_line(&mut self, wide: Wide, unit: Range<usize>, newline: usize) -> WideLine {
        let (end, offset) = (unit.start, self.dropped_bytes);
        let is_twin = self.latest.newline == Some(offset + newline);
        let since = if is_twin { self.latest.place.start } else { self.latest.place.end };
        let run = self.run_start(wide, end);
        let start = self.line_start(run..newline, since);
        let carried_on = self.latest.encoding.filter(|_| !is_twin && offset + start == since);
        let is_outdone = is_twin && self.latest.encoding.is_some()
            || self.awaited(newline, since).is_some_and(|other| other != wide);

        let (start, mut text) = (start.min(end), None);
        let mut rivals = self.readings(wide, run..end, start);
        if !is_outdone {
            let (read, is_whole) = self.read(wide, start..end, run, carried_on == Some(wide));
            let earlier = self.latest.text.take().filter(|_| is_twin);
            text = read.clone().filter(|_| read != earlier);
            let encoding =
                (is_whole && read.is_some() && self.follows_a_line(start, since)).then_some(wide);
            self.latest = Latest {
                place: since..offset + unit.end,
                newline: Some(offset + newline),
                encoding,
                sure_end: encoding.map_or(self.latest.sure_end, |_| offset + unit.end),
                text: read.or(earlier),
            };
        }
        rivals.retain(|rival| Some(rival) != text.as_ref());
        WideLine {
            place: offset + start..offset + unit.end,
            newline: offset + newline,
            text,
            rivals,
        }
    }

    /// Decodes a `run` from each place at which a line may begin, such as `start`.
    fn readings(&self, wide: Wide, run: Range<usize>, start: usize) -> Vec<Vec<u8>> {
        let first = self.after_narrow_lines(run.clone());
        let newlines = finder(b'\n');
        let later = newlines.iter(&self.raw[first..run.end]).rev().map(|at| first + at + 1);
        let starts = later.take(MAX_STARTS).chain([run.start, first, start.max(run.start)]);
        let mut starts = Vec::from_iter(starts.map(|start| aligned(wide, start..run.end)));
        starts.sort_unstable();
        starts.dedup();
        starts.retain(|&start| start < run.end);
        starts.into_iter().map(|start| wide.decode(&self.raw[start..run.end])).collect()
    }

    /// Where the line begins that has this `run` of wide text, with its prefix. The line before has ended at the
    /// offset `since`, unless that is deep in the run, and may have been within a character.
    fn line_start(&self, run: Range<usize>, since: usize) -> usize {
        let prefix = self.raw[..run.start].iter().rev().take(PREFIX_BYTES);
        let prefix_bytes = prefix.take_while(|&&byte| !is_control(byte)).count();
        let is_deep = since >= self.dropped_bytes + run.start + size_of::<u32>();
        let since = if is_deep { self.latest.sure_end } else { since };
        let reach = (run.start - prefix_bytes).max(since.saturating_sub(self.dropped_bytes));
        self.after_narrow_lines(reach.min(run.end)..run.end)
    }

    fn follows_a_line(&self, start: usize, since: usize) -> bool {
        self.dropped_bytes + start == since || self.raw[..start].ends_with(b"\n")
    }

    fn after_narrow_lines(&self, place: Range<usize>) -> usize {
        let bytes = &self.raw[place.clone()];
        place.start + last_line_start(&bytes[..finder(0).find(bytes).unwrap_or(bytes.len())])
    }

    /// The encoding in which the byte at `newline` is the low one of a unit, if its line has that mark, or directly
    /// follows a line in it. No shifted twin may end the line first. A big-endian line that begins with ASCII
    /// needs neither, since no narrow prefix begins with a NUL.
    fn awaited(&self, newline: usize, since: usize) -> Option<Wide> {
        Wide::ALL.into_iter().find(|&wide| {
            let high_bytes = if wide.is_big_endian() { wide.unit_bytes() - 1 } else { 0 };
            let Some(end) = newline.checked_sub(high_bytes) else { return false };
            let run = self.run_start(wide, end);
            let start = self.line_start(run..newline, since);
            let is_marked = wide.units(&self.raw[start..newline]).next().is_some_and(|first| {
                first == BYTE_ORDER_MARK
                    || wide.is_big_endian()
                        && is_surely_wide(first)
                        && self.follows_a_line(start, since)
            });
            let goes_on = self.latest.encoding == Some(wide) && self.dropped_bytes + start == since;
            (is_marked || goes_on)
                && (run..=end).contains(&start)
                && aligned(wide, start..end) == start
        })
    }

    /// Returns the text of a `line` that may be wide from `run` on, if anything shows that it is, and whether
    /// it is so from its start. A relay's prefix stays as it is.
    fn read(
        &self,
        wide: Wide,
        line: Range<usize>,
        run: usize,
        follows_its_like: bool,
    ) -> (Option<Vec<u8>>, bool) {
        let first = aligned(wide, line.start.max(run)..line.end);
        let units = || wide.units(&self.raw[first..line.end]).map(is_surely_wide);
        if follows_its_like && first == line.start {
            return (Some(wide.decode(&self.raw[line])), true);
        }
        if !units().zip(units().skip(1)).any(|(one, next)| one && next) {
            return (None, false);
        }
        let sure = first + units().take_while(|is_sure| !is_sure).count() * wide.unit_bytes();
        let (prefix, start) = match &self.raw[line.start..sure] {
            prefix if is_narrow_text(prefix) => (prefix, sure),
            _ => (&[][..], first),
        };
        (Some([prefix, &wide.decode(&self.raw[start..line.end])].concat()), sure == line.start)
    }
}

/// The first offset of a `place` from which whole units lead to its end.
fn aligned(wide: Wide, place: Range<usize>) -> usize {
    place.start + place.len() % wide.unit_bytes()
}
