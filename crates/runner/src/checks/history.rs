//! Gathers the history that clients have printed, stamped with virtual time.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;

use tidelock_consistency::{
    Anomaly, AnomalyKind, History, Isolation, Printed, check_linearizable_while,
    check_no_lost_messages, check_no_lost_writes, check_no_repeated_messages, check_transactions,
};
use tidelock_protocol::HostId;
use tidelock_protocol::record::{Event, Stream};
use tidelock_scenario::Consistency;
use tidelock_trace::{Cursor, FORMAT};

use super::copies::drop_second_copies;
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
    let (mut printed, mut orderers) = (Vec::new(), BTreeSet::new());
    for (host, records) in hosts {
        let (mut lines, mut relays) = lines_of(host, records)?;
        if format < FORMAT_WITH_STRAYS {
            relays.forget_strays();
        }
        lines.extend(relays.originals(host));
        drop_second_copies(&mut lines);
        if let Some((at, how)) = relays.first_stray(&lines) {
            let text = format!(
                "the time of a line of the history is unknown: {how}; have clients print to stdout, or list the file in `logs`"
            );
            return Ok(Err(Anomaly {
                kind: AnomalyKind::Undecided,
                name: None,
                place: Some((host, at)),
                text,
            }));
        }
        printed.extend(lines.into_iter().map(|(_, line)| line));
        orderers.extend(relays.orderers.into_iter().map(|process| (host, process)));
    }
    drop_ordered_copies(&mut printed, orderers);
    Ok(History::new(printed))
}

/// `order run` prints what its command has. That is left out if the history has all of it from the command's own host.
fn drop_ordered_copies(printed: &mut Vec<Printed>, mut orderers: BTreeSet<(HostId, u32)>) {
    if orderers.is_empty() {
        return;
    }
    let (copies, originals): (Vec<_>, Vec<_>) =
        printed.iter().partition(|it| orderers.contains(&(it.host, it.writer)));
    let known = BTreeSet::from_iter(originals.iter().map(|original| &original.line));
    for only in copies.iter().filter(|copy| !known.contains(&copy.line)) {
        orderers.remove(&(only.host, only.writer));
    }
    printed.retain(|it| !orderers.contains(&(it.host, it.writer)));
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
