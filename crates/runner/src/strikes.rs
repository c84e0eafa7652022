//! Reads from a run's trace what struck its hosts, in the form that
//! [`Variant::with_strikes`](tidelock_scenario::Variant::with_strikes) writes down as faults.

use std::collections::HashMap;

use regex::bytes::RegexBuilder;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::world::chaos::words_of;
use tidelock_protocol::world::strike::Cue;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::Struck;
use tidelock_trace::{Lines, Run};

use crate::Result;

/// A pattern has the last so many of a line's words. The first are mostly a logger's.
const WORDS_IN_PATTERN: usize = 4;

/// Each host's are in the order of its trace.
pub fn strikes_of(run: &Run) -> Result<Vec<Struck>> {
    let mut all = Vec::new();
    for host in run.hosts() {
        let (first, mut records) = (all.len(), run.records(host));
        let origin = run.world_of(host).fault_origin().unwrap_or_default();
        while let Some(entry) = records.read()? {
            if let Record::Event(Event::Struck { strike, .. }) = entry.record {
                all.push(Struck { host, at: entry.at, origin, strike, line: None });
            }
        }
        name_lines(run, host, &mut all[first..])?;
    }
    Ok(all)
}

/// Finds a pattern for each of a host's strikes that a line set off.
fn name_lines(run: &Run, host: HostId, strikes: &mut [Struck]) -> Result<()> {
    let printed_at = |struck: &Struck| match struck.strike.cue {
        Cue::Output { delay } => Some(struck.at - delay),
        _ => None,
    };
    let Some(last) = strikes.iter().filter_map(printed_at).max() else { return Ok(()) };
    let lines = lines_until(run, host, last)?;
    for struck in strikes {
        struck.line = printed_at(struck).and_then(|at| describe(&lines, at));
    }
    Ok(())
}

fn lines_until(run: &Run, host: HostId, last: Instant) -> Result<Vec<(Instant, Vec<u8>)>> {
    let (mut records, mut pieces, mut lines) = (run.records(host), Lines::default(), Vec::new());
    while let Some(entry) = records.read()?.filter(|entry| entry.at <= last) {
        if let Record::Event(Event::Output { process, stream, bytes, .. }) = entry.record
            && stream != Stream::Assertions
        {
            let completed = pieces.add((process, stream), entry.at, bytes);
            lines.extend(completed.map(|line| (entry.at, line)));
        }
    }
    Ok(lines)
}

/// A pattern for the rarest of the lines that were completed `at` that time, and which match it is.
fn describe(lines: &[(Instant, Vec<u8>)], at: Instant) -> Option<(String, u64)> {
    let mut counts = HashMap::<Vec<&[u8]>, u64>::new();
    let so_far = lines.iter().enumerate().take_while(|(_, (completed, _))| *completed <= at);
    let counted = so_far.filter_map(|(place, (completed, line))| {
        let count = counts.entry(words_of(line).collect()).or_default();
        *count += 1;
        (*completed == at).then_some((*count, place))
    });
    let (_, place) = counted.min()?;
    let line = &lines[place].1;
    let mut words = Vec::from_iter(words_of(line).rev().take(WORDS_IN_PATTERN));
    words.reverse();
    let wordy = String::from_utf8_lossy(&words.join(&b".*"[..])).into_owned();
    // A carriage return between the words defeats that, and every line matches the second.
    [wordy, "^".into()].into_iter().find_map(|text| {
        let pattern = RegexBuilder::new(&text).unicode(false).multi_line(true).crlf(true).build();
        let pattern = pattern.ok().filter(|pattern| pattern.is_match(line))?;
        let nth = lines[..=place].iter().filter(|(_, line)| pattern.is_match(line)).count();
        Some((text, nth as u64))
    })
}
