//! What tells apart two failures that have one signature: where the process was when it ended, or the line
//! that a check has met. A variant whose failure has other *marks* than the original's may show another bug.

use tidelock_protocol::Span;
use tidelock_protocol::record::{Event, Record, Status, innermost_frames};
use tidelock_trace::{Failure, Run};

use crate::Result;

/// In the text of a failure of `must_not_print`, the line follows this.
const PRINTED: &str = ": printed \"";

#[derive(Default, PartialEq, Eq)]
pub struct Marks {
    site: Option<u16>,
    frames: Vec<String>,
    words: Vec<String>,
    source_line: Option<String>,
}

impl Marks {
    pub fn of(run: &Run, failure: &Failure) -> Result<Self> {
        Ok(Self { source_line: failure.source_line.clone(), ..Self::in_trace(run, failure)? })
    }

    fn in_trace(run: &Run, failure: &Failure) -> Result<Self> {
        if let Some((_, line)) = failure.text.split_once(PRINTED) {
            return Ok(Self { words: words_of(line.as_bytes()), ..Self::default() });
        }
        let (Some(host), Some(at)) = (&failure.host, failure.at_ns) else {
            return Ok(Self::default());
        };
        // What it said last is in the signature.
        let mut records = run.records_between(run.host(host)?, at, at + Span::from_nanos(1));
        let mut site = None;
        while let Some(entry) = records.read()?.filter(|entry| entry.at <= at) {
            let Record::Event(event) = entry.record else { continue };
            match event {
                Event::ExitSite { hash, .. } if entry.at == at => site = Some(hash),
                Event::ProcessEnded { .. } if site.is_some() => {
                    return Ok(Self { site, ..Self::default() });
                }
                Event::ProcessEnded { status: Status::Signalled(_), backtrace, .. }
                    if entry.at == at =>
                {
                    let frames = innermost_frames(backtrace).map(String::from).collect();
                    return Ok(Self { frames, ..Self::default() });
                }
                _ => {}
            }
        }
        Ok(Self::default())
    }
}

/// Those that have no digit. The others, such as times, keys and hosts of a group, differ from run to run.
fn words_of(line: &[u8]) -> Vec<String> {
    let words = line.split(|byte| !byte.is_ascii_alphanumeric());
    let words = words.filter(|word| !word.is_empty() && !word.iter().any(u8::is_ascii_digit));
    words.map(|word| String::from_utf8_lossy(word).into()).collect()
}
