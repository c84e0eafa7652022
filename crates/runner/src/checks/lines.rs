//! A host's output as whole lines, however its processes cut and interleaved their writes.

use std::collections::BTreeMap;

use tidelock_protocol::Instant;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_trace::Cursor;

use crate::Result;

/// A longer line is judged in pieces, so that output with no newline can't fill the memory.
const LONGEST_LINE_BYTES: usize = 1 << 20;

/// Shows `look` each line of `streams` and when it was complete, until that finds something.
pub fn find<T>(
    mut records: Cursor<'_>,
    streams: &[Stream],
    mut look: impl FnMut(Instant, &[u8]) -> Option<T>,
) -> Result<Option<T>> {
    let mut unfinished = BTreeMap::<_, (Instant, Vec<u8>)>::new();
    while let Some(entry) = records.read()? {
        let Record::Event(Event::Output { process, stream, bytes }) = entry.record else {
            continue;
        };
        if !streams.contains(&stream) {
            continue;
        }
        let (at, line) = unfinished.entry((process, stream)).or_default();
        *at = entry.at;
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            line.extend_from_slice(piece);
            if line.ends_with(b"\n") || line.len() > LONGEST_LINE_BYTES {
                if let Some(found) = look(*at, line.strip_suffix(b"\n").unwrap_or(line)) {
                    return Ok(Some(found));
                }
                line.clear();
            }
        }
    }
    let mut last_lines: Vec<_> =
        unfinished.into_values().filter(|(_, line)| !line.is_empty()).collect();
    last_lines.sort();
    Ok(last_lines.iter().find_map(|(at, line)| look(*at, line)))
}
