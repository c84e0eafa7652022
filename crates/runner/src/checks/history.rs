//! Gathers the history that clients have printed, stamped with virtual time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use tidelock_consistency::{
    Anomaly, AnomalyKind, History, Isolation, Printed, check_linearizable_while,
    check_no_lost_messages, check_no_lost_writes, check_no_repeated_messages, check_transactions,
};
use tidelock_protocol::HostId;
use tidelock_protocol::record::{Event, Stream};
use tidelock_scenario::Consistency;
use tidelock_trace::{Cursor, FORMAT};

use super::lines::{self, Line, Source};
use super::relays::Relays;
use crate::Result;

/// The first format whose build left a history undecided for a line that it couldn't follow.
const FORMAT_WITH_STRAYS: u64 = 5;

/// The history of a run in that `format`, as the run's own verdict had it.
pub fn read<'a>(
    hosts: impl Iterator<Item = (HostId, Cursor<'a>)>,
    format: u64,
) -> tidelock_trace::Result<std::result::Result<History, Anomaly>> {
    let mut printed = Vec::new();
    for (host, records) in hosts {
        let (mut lines, mut relays) = lines_of(host, records)?;
        if format < FORMAT_WITH_STRAYS {
            relays.forget_strays();
        }
        if let Some((at, how)) = relays.first_stray() {
            let text = format!(
                "the time of a line of the history is unknown: {how}; have clients print to stdout, or list the file in `logs`"
            );
            return Ok(Err(Anomaly {
                kind: AnomalyKind::Undecided,
                place: Some((host, at)),
                text,
            }));
        }
        lines.extend(relays.originals(host));
        drop_second_copies(&mut lines);
        printed.extend(lines.into_iter().map(|(_, line)| line));
    }
    Ok(History::new(printed))
}

/// A line with no newline counts only if it is whole: its process may have been killed while it
/// wrote that.
fn lines_of(
    host: HostId,
    records: Cursor<'_>,
) -> tidelock_trace::Result<(Vec<(Stream, Printed)>, Relays)> {
    let (mut printed, relays) = (Vec::new(), RefCell::new(Relays::default()));
    let note = |at, event: &Event<'_>| relays.borrow_mut().note(at, event);
    lines::find_among(records, note, |Line { at, text: line, has_newline, source }| {
        let Source { process: pid, stream, writer } = source?;
        if Printed::is_history(&line) && (has_newline || Printed::is_whole(&line)) {
            let mut relays = relays.borrow_mut();
            let client = if has_newline { None } else { relays.client_of(writer) };
            let line = Printed { at, host, pid, writer, line };
            if !relays.take_copy(stream, &line) {
                printed.push((stream, Printed { writer: client.unwrap_or(writer), ..line }));
            }
        }
        None::<()>
    })?;
    Ok((printed, relays.into_inner()))
}

/// A client may write each line both to a log and to its output. So the logs are left out if they have just the
/// lines of the host's output. A fault may have ended a client between the two, so else each writer is asked.
fn drop_second_copies(lines: &mut Vec<(Stream, Printed)>) {
    let way_of = |stream: &Stream| usize::from(*stream == Stream::Log);
    let mut balances = BTreeMap::<&[u8], isize>::new();
    let mut writers = BTreeMap::<u32, [Vec<&Printed>; 2]>::new();
    for (stream, printed) in &*lines {
        *balances.entry(&printed.line).or_default() += if *stream == Stream::Log { -1 } else { 1 };
        writers.entry(printed.writer).or_default()[way_of(stream)].push(printed);
    }
    if balances.values().all(|&balance| balance == 0) {
        return lines.retain(|(stream, _)| *stream != Stream::Log);
    }
    let copies = writers.iter().filter_map(|(&writer, ways)| Some((writer, copy_among(ways)?)));
    let copies = BTreeSet::from_iter(copies);
    lines.retain(|(stream, printed)| !copies.contains(&(printed.writer, way_of(stream))));
}

/// The shorter of a writer's output and its logs, if each of that one's lines went both ways before the next did.
fn copy_among([printed, logged]: &[Vec<&Printed>; 2]) -> Option<usize> {
    let pairs = printed.iter().zip(logged);
    let times = pairs.clone().flat_map(|(one, other)| [one.at.min(other.at), one.at.max(other.at)]);
    let is_copy = times.is_sorted() && pairs.clone().all(|(one, other)| one.line == other.line);
    is_copy.then_some(usize::from(logged.len() <= printed.len()))
}

pub fn judge<'a>(
    hosts: impl Iterator<Item = (HostId, Cursor<'a>)>,
    consistency: Consistency,
    watch: &mut dyn FnMut() -> ControlFlow<()>,
) -> Result<Vec<Anomaly>> {
    let history = &match read(hosts, FORMAT)? {
        Ok(history) => history,
        Err(malformed) => return Ok(vec![malformed]),
    };
    let mut isolates = |isolation| check_transactions(history, isolation, watch);
    let anomalies = match consistency {
        Consistency::ReadCommitted => isolates(Isolation::ReadCommitted),
        Consistency::SnapshotIsolation => isolates(Isolation::Snapshot),
        Consistency::Serializable => isolates(Isolation::Serializable),
        Consistency::StrictSerializable => isolates(Isolation::StrictSerializable),
        Consistency::Linearizable => check_linearizable_while(history, watch),
        Consistency::NoLostWrites => Some(check_no_lost_writes(history)),
        Consistency::NoLostMessages => Some(check_no_lost_messages(history)),
        Consistency::NoRepeatedMessages => Some(check_no_repeated_messages(history)),
    };
    Ok(anomalies.ok_or(tidelock_engine::Error::Interrupted)?)
}
