//! What tells apart two failures that have one signature: where the process was when it ended, and what
//! it said last. A variant whose failure has other *marks* than the original's may show another bug.

use std::collections::BTreeMap;

use tidelock_protocol::record::{Event, Record, Status, innermost_frames};
use tidelock_protocol::{Instant, Span};
use tidelock_trace::{Failure, Run};

use crate::Result;

/// What a process said longer than this before it exited is not about its exit.
const LAST_MOMENT: Span = Span::from_millis(10);
/// In the text of a failure of `must_not_print`, the line follows this.
const PRINTED: &str = ": printed \"";

#[derive(Default, PartialEq, Eq)]
pub struct Marks {
    site: Option<u16>,
    frames: Vec<String>,
    words: Vec<String>,
}

impl Marks {
    pub fn of(run: &Run, failure: &Failure) -> Result<Self> {
        if let Some((_, line)) = failure.text.split_once(PRINTED) {
            return Ok(Self { words: words_of(line.as_bytes()), ..Self::default() });
        }
        let (Some(host), Some(at)) = (&failure.host, failure.at_ns) else {
            return Ok(Self::default());
        };
        let from = Instant::from_nanos(at.as_nanos().saturating_sub(LAST_MOMENT.as_nanos()));
        let mut records = run.records_between(run.host(host)?, from, at + Span::from_nanos(1));
        let mut said = BTreeMap::<u32, Vec<u8>>::new();
        let mut site = None;
        while let Some(entry) = records.read()?.filter(|entry| entry.at <= at) {
            let Record::Event(event) = entry.record else { continue };
            match event {
                Event::Output { writer: process, bytes, .. }
                | Event::Said { process, bytes, .. }
                    if entry.at >= from =>
                {
                    said.entry(process).or_default().extend(bytes);
                }
                Event::ExitSite { process, hash } if entry.at == at => site = Some((process, hash)),
                Event::ProcessEnded { .. } if let Some((process, hash)) = site => {
                    let said = said.remove(&process).unwrap_or_default();
                    let line = said.trim_ascii_end().rsplit(|&byte| byte == b'\n').next();
                    let words = words_of(line.unwrap_or_default());
                    return Ok(Self { site: Some(hash), words, ..Self::default() });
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
