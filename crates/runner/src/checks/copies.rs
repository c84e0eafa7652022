//! The second copies of a history, which a client writes to a log or another file beside its output.
//!
//! The threads of one process may take turns in any way, so the order of lines is compared for each
//! [client](client_of) by itself.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_consistency::Printed;
use tidelock_protocol::Instant;
use tidelock_protocol::record::{HISTORY_PREFIX, Stream};
use tidelock_protocol::text::STRAY_LINE_BYTES;

/// A line in a file that is no log.
pub struct Filed {
    pub at: Instant,
    pub writer: u32,
    pub file: u64,
    pub line: Vec<u8>,
}

/// Returns the `process` of a line's operation, as JSON.
fn client_of(line: &[u8]) -> Option<String> {
    let operation: serde_json::Value =
        serde_json::from_slice(line.strip_prefix(HISTORY_PREFIX)?).ok()?;
    Some(operation.get("process")?.to_string())
}

/// Returns the first of the `filed` lines that its writer had not `printed` when its client filed the next.
/// A writer that has not `exited` may have been ended between the two copies of a client's last line.
pub fn first_unprinted<'a>(
    filed: &'a [Filed],
    printed: &[(Stream, Printed)],
    exited: &BTreeSet<u32>,
) -> Option<&'a Filed> {
    let filers = BTreeSet::from_iter(filed.iter().map(|copy| copy.writer));
    let (mut times, mut printers) = (BTreeMap::<_, Vec<Instant>>::new(), BTreeSet::new());
    for (_, line) in printed.iter().filter(|(_, line)| filers.contains(&line.writer)) {
        let beginning = &line.line[..line.line.len().min(STRAY_LINE_BYTES)];
        times.entry((line.writer, beginning)).or_default().push(line.at);
        printers.insert(line.writer);
    }
    times.values_mut().for_each(|times| times.sort_unstable());
    let (mut counts, mut latest) = (BTreeMap::<_, usize>::new(), BTreeMap::new());
    for copy @ Filed { at, writer, file, line } in filed {
        let count = counts.entry((writer, file, line)).or_default();
        let printed_at = times.get(&(*writer, &line[..])).and_then(|times| times.get(*count));
        *count += 1;
        if let Some((earlier, printed_at)) =
            latest.insert((writer, file, client_of(line)), (copy, printed_at))
            && printed_at.is_none_or(|printed_at| at < printed_at)
        {
            return Some(earlier);
        }
    }
    let unprinted = latest.into_values().filter(|(copy, printed_at)| {
        printed_at.is_none() && (exited.contains(&copy.writer) || !printers.contains(&copy.writer))
    });
    unprinted.map(|(copy, _)| copy).min_by_key(|copy| copy.at)
}

/// A client may write each line both to a log and to its output. So the logs are left out if they have just the
/// lines of the host's output. A fault may have ended a client between the two, so else each client is asked.
pub fn drop_second_copies(lines: &mut Vec<(Stream, Printed)>) {
    let way_of = |stream: &Stream| usize::from(*stream == Stream::Log);
    let mut balances = BTreeMap::<&[u8], isize>::new();
    for (stream, printed) in &*lines {
        *balances.entry(&printed.line).or_default() += if *stream == Stream::Log { -1 } else { 1 };
    }
    if balances.values().all(|&balance| balance == 0) {
        return lines.retain(|(stream, _)| *stream != Stream::Log);
    }
    let owner = |printed: &Printed| (printed.writer, client_of(&printed.line));
    let mut clients = BTreeMap::<_, [Vec<&Printed>; 2]>::new();
    for (stream, printed) in &*lines {
        clients.entry(owner(printed)).or_default()[way_of(stream)].push(printed);
    }
    let copies =
        clients.into_iter().filter_map(|(client, ways)| Some((client, copy_among(&ways)?)));
    let copies = BTreeSet::from_iter(copies);
    lines.retain(|(stream, printed)| !copies.contains(&(owner(printed), way_of(stream))));
}

/// The shorter of a client's output and its logs, if each of that one's lines went both ways before the next did.
fn copy_among([printed, logged]: &[Vec<&Printed>; 2]) -> Option<usize> {
    let pairs = printed.iter().zip(logged);
    let times = pairs.clone().flat_map(|(one, other)| [one.at.min(other.at), one.at.max(other.at)]);
    let is_copy = times.is_sorted() && pairs.clone().all(|(one, other)| one.line == other.line);
    is_copy.then_some(usize::from(logged.len() <= printed.len()))
}
