//! Reads from a run's trace what struck its hosts, in the form that
//! [`Variant::with_strikes`](tidelock_scenario::Variant::with_strikes) writes down as faults.

use std::collections::HashMap;

use regex::bytes::RegexBuilder;
use tidelock_inputs::Source;
use tidelock_protocol::record::{Event, Record};
use tidelock_protocol::world::chaos::words_of;
use tidelock_protocol::world::strike::Cue;
use tidelock_protocol::{HostId, Instant};
use tidelock_scenario::{Resolved, Scenario, Struck, Variant};
use tidelock_trace::{Cursor, Draft, Run};

use crate::checks::lines::{self, Line};
use crate::{Attempt, Result};

/// A pattern has the last so many of a line's words. The first are mostly a logger's.
const WORDS_IN_PATTERN: usize = 4;

/// Each host's are in the order of its trace.
pub fn strikes_of(run: &Run) -> Result<Vec<Struck>> {
    let mut all = Vec::new();
    for host in run.hosts() {
        let origin = run.world_of(host).fault_origin().unwrap_or_default();
        all.extend(strikes_on(host, origin, &|| run.records(host))?);
    }
    Ok(all)
}

/// The table of a scenario that has no chaos, and gives the run in `draft`.
pub fn written_out(
    scenario: &Scenario,
    resolved: &Resolved,
    draft: &Draft,
    source: &Source,
) -> Result<Vec<u8>> {
    if !scenario.has_chaos() {
        return Ok(resolved.table.clone());
    }
    let (world, streams, mut strikes) = (resolved.world(), draft.streams()?, Vec::new());
    let origin = world.fault_origin().or(draft.hosts.iter().find_map(|host| host.fault_origin));
    let origin = origin.unwrap_or_default();
    for host in world.hosts() {
        strikes.extend(strikes_on(host, origin, &|| streams.records(host, world.name(host)))?);
    }
    let text =
        Variant::whole(scenario, world.seed())?.begun_at(origin).with_strikes(strikes).text();
    let written = Scenario::parse(&text, &scenario.absolute_path(), scenario.side_files())?;
    Ok(Attempt::new(&written, world.seed(), source.clone())?.resolved.table)
}

fn strikes_on<'a>(
    host: HostId,
    origin: Instant,
    records: &dyn Fn() -> Cursor<'a>,
) -> Result<Vec<Struck>> {
    let (mut strikes, mut cursor) = (Vec::new(), records());
    while let Some(entry) = cursor.read()? {
        if let Record::Event(Event::Struck { strike, .. }) = entry.record {
            strikes.push(Struck {
                host,
                at: entry.at,
                origin,
                strike,
                line: None,
                printed: Vec::new(),
            });
        }
    }
    name_lines(records(), &mut strikes)?;
    Ok(strikes)
}

/// Finds a pattern for each of a host's strikes that a line set off.
fn name_lines(records: Cursor<'_>, strikes: &mut [Struck]) -> Result<()> {
    let printed_at = |struck: &Struck| match struck.strike.cue {
        Cue::Output { delay } => Some(struck.at - delay),
        _ => None,
    };
    let Some(last) = strikes.iter().filter_map(printed_at).max() else { return Ok(()) };
    let lines = lines_until(records, last)?;
    for struck in strikes {
        struck.line = printed_at(struck).and_then(|at| describe(&lines, at));
        let cued_at = printed_at(struck);
        let causes = cued_at.iter().flat_map(|&at| lines.iter().filter(move |line| line.at == at));
        struck
            .printed
            .extend(causes.flat_map(|line| line.whole.iter().chain([&line.text])).cloned());
    }
    Ok(())
}

/// A line that can set a fault off. One with no newline can't.
struct Cause {
    at: Instant,
    text: Vec<u8>,
    /// If it is the rest of a line that was cut, the whole. A pattern may match either.
    whole: Option<Vec<u8>>,
}

fn lines_until(records: Cursor<'_>, last: Instant) -> Result<Vec<Cause>> {
    let mut causes = Vec::<Cause>::new();
    lines::find(records, |Line { at, text, has_newline, source }| {
        match (source, causes.last_mut()) {
            _ if !has_newline => {}
            _ if at > last => return Some(()),
            (None, Some(rest)) => rest.whole = Some(text),
            _ => causes.push(Cause { at, text, whole: None }),
        }
        None
    })?;
    Ok(causes)
}

/// A pattern for the rarest of the lines that were completed `at` that time, and which match it is.
fn describe(lines: &[Cause], at: Instant) -> Option<(String, u64)> {
    let mut counts = HashMap::<Vec<&[u8]>, u64>::new();
    let so_far = lines.iter().enumerate().take_while(|(_, line)| line.at <= at);
    let counted = so_far.filter_map(|(place, line)| {
        let count = counts.entry(words_of(&line.text).collect()).or_default();
        *count += 1;
        (line.at == at).then_some((*count, place))
    });
    let (_, place) = counted.min()?;
    let line = &lines[place].text;
    let mut words = Vec::from_iter(words_of(line).rev().take(WORDS_IN_PATTERN));
    words.reverse();
    let wordy = String::from_utf8_lossy(&words.join(&b".*"[..])).into_owned();
    // A carriage return between the words defeats that, and every line matches the second.
    [wordy, "^".into()].into_iter().find_map(|text| {
        let pattern = RegexBuilder::new(&text).unicode(false).multi_line(true).crlf(true).build();
        let pattern = pattern.ok().filter(|pattern| pattern.is_match(line))?;
        let is_match =
            |line: &&Cause| line.whole.iter().chain([&line.text]).any(|it| pattern.is_match(it));
        let nth = lines[..=place].iter().filter(is_match).count();
        Some((text, nth as u64))
    })
}
