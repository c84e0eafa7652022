//! The lines of a host's stdout, stderr and logs, as checks and faults go by them.

use std::collections::BTreeMap;

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::text::other_readings;
use tidelock_trace::{Cursor, Lines, MAX_LINE_BYTES, Reading, Result};

pub struct Line {
    /// When it was complete.
    pub at: Instant,
    pub text: Vec<u8>,
    pub has_newline: bool,
    /// `None` for a [rejoined](Event::Rejoined) line, whose parts have been lines already.
    pub source: Option<Source>,
}

#[derive(Clone, Copy)]
pub struct Source {
    pub process: u32,
    pub stream: Stream,
    /// The last process to add to the line.
    pub writer: u32,
}

/// A part of a line that was too long to be kept whole. No check can be sure of it.
pub fn is_cut(line: &[u8]) -> bool {
    line.len() >= MAX_LINE_BYTES
}

/// Shows `look` each line, until that finds something. A line with no newline may be shown after
/// later ones.
pub fn find<T>(records: Cursor<'_>, look: impl FnMut(Line) -> Option<T>) -> Result<Option<T>> {
    find_among(records, |_, _| {}, look)
}

/// Shows `look` each line in every way that a pattern may match it, and tells `note` of the events between the lines.
pub fn for_each_reading(
    records: Cursor<'_>,
    note: impl FnMut(Instant, &Event<'_>),
    mut look: impl FnMut(Line),
) -> Result<()> {
    let look = |line: Line| {
        let others = if is_cut(&line.text) { Vec::new() } else { other_readings(&line.text) };
        for text in [line.text].into_iter().chain(others) {
            look(Line { text, ..line });
        }
        None::<()>
    };
    search(records, |_| true, of_events(note), look).map(drop)
}

/// Shows `look` each line once, and tells `note` of all other records.
pub fn for_each_among_records(
    records: Cursor<'_>,
    note: impl FnMut(Instant, &Record<'_>),
    mut look: impl FnMut(Line),
) -> Result<()> {
    let look = |line: Line| {
        if line.source.is_some() {
            look(line);
        }
        None::<()>
    };
    search(records, |reading| !reading.is_rival, note, look).map(drop)
}

fn of_events(mut note: impl FnMut(Instant, &Event<'_>)) -> impl FnMut(Instant, &Record<'_>) {
    move |at, record| {
        if let Record::Event(event) = record {
            note(at, event);
        }
    }
}

/// The same as [`find`], and it tells `note` of the events between the lines.
pub fn find_among<T>(
    records: Cursor<'_>,
    note: impl FnMut(Instant, &Event<'_>),
    look: impl FnMut(Line) -> Option<T>,
) -> Result<Option<T>> {
    search(records, |reading| !reading.is_rival, of_events(note), look)
}

fn search<T>(
    mut records: Cursor<'_>,
    is_wanted: fn(&Reading) -> bool,
    mut note: impl FnMut(Instant, &Record<'_>),
    mut look: impl FnMut(Line) -> Option<T>,
) -> Result<Option<T>> {
    let (mut lines, mut held_since) = (Lines::default(), None);
    let mut sources = BTreeMap::new();
    while let Some(entry) = records.read()? {
        let (source, bytes) = match entry.record {
            Record::Event(Event::Output { stream: Stream::Assertions, .. }) => continue,
            Record::Event(Event::Output { process, writer, stream, bytes }) => {
                (Some(Source { process, stream, writer }), bytes)
            }
            Record::Event(Event::Rejoined { bytes }) => (None, bytes),
            Record::Event(Event::HeldBack { since }) => {
                held_since = Some(since);
                continue;
            }
            ref other => {
                note(entry.at, other);
                continue;
            }
        };
        let (has_newline, at) = (held_since.is_none(), held_since.take().unwrap_or(entry.at));
        let output = source.map(|it| (it.process, it.stream));
        sources.insert(output, source);
        let found = lines
            .add_readings(output, at, bytes)
            .filter(is_wanted)
            .find_map(|Reading { text, .. }| look(Line { at, text, has_newline, source }));
        if found.is_some() {
            return Ok(found);
        }
    }
    let mut unfinished = lines.unfinished_readings().filter(|(.., reading)| is_wanted(reading));
    Ok(unfinished.find_map(|(at, output, Reading { text, .. })| {
        look(Line { at, text, has_newline: false, source: sources[&output] })
    }))
}
