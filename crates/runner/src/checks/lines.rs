//! A search through the lines of a host's output.

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_trace::{Cursor, Lines, MAX_LINE_BYTES};

use crate::Result;

/// A part of a line that was too long to be kept whole. No check can be sure of it.
pub fn is_cut(line: &[u8]) -> bool {
    line.len() >= MAX_LINE_BYTES
}

/// Shows `look` each line of `streams` and when it was complete, until that finds something. A line
/// with no newline may be shown after later ones.
pub fn find<T>(
    mut records: Cursor<'_>,
    streams: &[Stream],
    mut look: impl FnMut(Instant, &[u8]) -> Option<T>,
) -> Result<Option<T>> {
    let (mut lines, mut held_since) = (Lines::default(), None);
    while let Some(entry) = records.read()? {
        match entry.record {
            Record::Event(Event::HeldBack { since }) => held_since = Some(since),
            Record::Event(Event::Output { process, stream, bytes, .. }) => {
                let at = held_since.take().unwrap_or(entry.at);
                if streams.contains(&stream)
                    && let Some(found) =
                        lines.add((process, stream), at, bytes).find_map(|line| look(at, &line))
                {
                    return Ok(Some(found));
                }
            }
            _ => {}
        }
    }
    Ok(lines.unfinished().iter().find_map(|(at, _, line)| look(*at, line)))
}
