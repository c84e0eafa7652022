//! The output of the guest that runs Antithesis's test commands.

use tidelock_composer::Line;
use tidelock_protocol::record::{Event, Record, Stream};

use crate::{Cursor, Result};

/// What the composer has printed.
pub struct ComposerLog(String);

impl ComposerLog {
    /// `records` are those of the composer's host.
    pub fn read(mut records: Cursor<'_>) -> Result<Self> {
        let mut text = Vec::new();
        while let Some(entry) = records.read()? {
            if let Record::Event(Event::Output { stream: Stream::Stdout, bytes, .. }) = entry.record
            {
                text.extend_from_slice(bytes);
            }
        }
        Ok(Self(String::from_utf8_lossy(&text).into()))
    }

    pub fn lines(&self) -> impl Iterator<Item = Line<'_>> {
        self.0.lines().filter_map(Line::parse)
    }
}
