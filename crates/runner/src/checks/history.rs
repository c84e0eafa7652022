//! Gathers the history that clients have printed, stamped with virtual time.

use tidelock_consistency::{Anomaly, History, Printed, check_linearizable, check_no_lost_writes};
use tidelock_protocol::HostId;
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_scenario::Consistency;
use tidelock_trace::{Cursor, Lines};

use crate::Result;

/// A line with no newline counts only if it is whole: its process may have been killed while it
/// wrote that.
pub fn read<'a>(
    hosts: impl Iterator<Item = (HostId, Cursor<'a>)>,
) -> tidelock_trace::Result<std::result::Result<History, Anomaly>> {
    let mut printed = Vec::new();
    for (host, mut records) in hosts {
        let mut lines = Lines::default();
        while let Some(entry) = records.read()? {
            if let Record::Event(Event::Output { process, stream, bytes }) = entry.record
                && matches!(stream, Stream::Stdout | Stream::Stderr)
            {
                let lines = lines.add((process, stream), entry.at, bytes);
                let lines = lines.filter(|line| Printed::is_history(line));
                printed.extend(lines.map(|line| Printed {
                    at: entry.at,
                    host,
                    pid: process,
                    line,
                }));
            }
        }
        let whole = lines.unfinished().into_iter().filter(|(.., line)| Printed::is_whole(line));
        printed.extend(whole.map(|(at, (pid, _), line)| Printed { at, host, pid, line }));
    }
    Ok(History::new(printed))
}

pub fn judge<'a>(
    hosts: impl Iterator<Item = (HostId, Cursor<'a>)>,
    consistency: Consistency,
) -> Result<Vec<Anomaly>> {
    Ok(match (read(hosts)?, consistency) {
        (Ok(history), Consistency::Linearizable) => check_linearizable(&history),
        (Ok(history), Consistency::NoLostWrites) => check_no_lost_writes(&history),
        (Err(malformed), _) => vec![malformed],
    })
}
