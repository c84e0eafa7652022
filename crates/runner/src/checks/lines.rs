//! A search through the lines of a host's output.

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_trace::{Cursor, Lines, MAX_LINE_BYTES};

use crate::Result;

/// A part of a line that was too long to be kept whole. No check can be sure of it.
pub fn is_cut(line: &[u8]) -> bool {
    line.len() >= MAX_LINE_BYTES
}

/// Shows `look` each line of `streams` and when it was complete, until that finds something.
pub fn find<T>(
    mut records: Cursor<'_>,
    streams: &[Stream],
    mut look: impl FnMut(Instant, &[u8]) -> Option<T>,
) -> Result<Option<T>> {
    let mut lines = Lines::default();
    while let Some(entry) = records.read()? {
        if let Record::Event(Event::Output { process, stream, bytes }) = entry.record
            && streams.contains(&stream)
        {
            let mut completed = lines.add((process, stream), entry.at, bytes);
            if let Some(found) = completed.find_map(|line| look(entry.at, &line)) {
                return Ok(Some(found));
            }
        }
    }
    Ok(lines.unfinished().iter().find_map(|(at, _, line)| look(*at, line)))
}
