//! What a host's processes wrote, as far as a verdict looks at it.

use std::collections::BTreeMap;

use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::{Instant, Span};
use tidelock_trace::Cursor;

use crate::Result;

#[derive(Default)]
pub struct Transcript {
    pub reports: Vec<Report>,
    last_words: BTreeMap<(u32, Instant), Vec<Said>>,
}

#[derive(Clone)]
pub struct Said {
    pub at: Instant,
    pub process: u32,
    pub text: String,
}

#[allow(dead_code)]
pub struct Report {
    pub at: Instant,
    pub process: u32,
    pub program: String,
    pub planned: Option<u32>,
    pub kind: &'static ReportKind,
    pub line: String,
    pub place: Option<String>,
}

#[allow(dead_code)]
pub struct ReportKind {
    pub name: &'static str,
}

impl Transcript {
    pub fn read(mut records: Cursor<'_>) -> Result<Self> {
        let (mut transcript, mut recent) = (Self::default(), Vec::<Said>::new());
        let mut lines = tidelock_trace::Lines::default();
        while let Some(entry) = records.read()? {
            let (at, Record::Event(event)) = (entry.at, entry.record) else { continue };
            recent.retain(|said| at <= said.at + Span::from_secs(1));
            match event {
                Event::Output { writer: process, bytes, .. }
                | Event::LastWords { process, bytes } => {
                    recent.extend(lines.add(process, at, bytes).map(|line| Said {
                        at,
                        process,
                        text: String::from_utf8_lossy(&line).into(),
                    }));
                }
                Event::ProcessEnded { process, .. } => {
                    transcript.last_words.insert((process, at), recent.clone());
                }
                _ => {}
            }
        }
        Ok(transcript)
    }

    pub fn last_words(&self, process: u32, at: Instant) -> &[Said] {
        self.last_words.get(&(process, at)).map_or(&[], Vec::as_slice)
    }
}
