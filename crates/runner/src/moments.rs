//! What a run showed of its programs' states, in few enough bytes to be kept beside its result. A
//! hunt branches from the moments that few runs have had.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::world::chaos::words_of;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Lines, Run};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;
use crate::checks::assertions;

/// A run has no more moments than this. Those whose kinds it printed least often are kept.
pub const MAX_MOMENTS: usize = 96;
/// Output with random words in it has no end of kinds. Those beyond this many are passed over.
const MAX_KINDS: usize = 1 << 16;

/// The first time that a run printed a kind of line, or found an assertion true, or false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// A hash of the line's words, or of the assertion's message and result.
    pub kind: u32,
    pub at: Instant,
    pub host: HostId,
}

/// Those after `since`, and before the run's first failure.
pub fn moments_of(run: &Run, since: Instant) -> Result<Vec<Moment>> {
    let failures = run.manifest().verdict.failures.iter();
    let until = failures.filter_map(|failure| failure.at_ns).min().unwrap_or(Instant::NEVER);
    let mut kinds = BTreeMap::<u32, (u64, Moment)>::new();
    for host in run.hosts() {
        let (mut records, mut lines) = (run.records_between(host, since, until), Lines::default());
        while let Some(entry) = records.read()? {
            let (at, record) = (entry.at, entry.record);
            let Record::Event(Event::Output { process, stream, bytes, .. }) = record else {
                continue;
            };
            let lines = lines.add((process, stream), at, bytes);
            for kind in lines.filter_map(|line| kind_of(stream, &line)) {
                if since < at
                    && at < until
                    && (kinds.len() < MAX_KINDS || kinds.contains_key(&kind))
                {
                    let moment = Moment { kind, at, host };
                    let (count, first) = kinds.entry(kind).or_insert((0, moment));
                    *count += 1;
                    *first = if at < first.at { moment } else { *first };
                }
            }
        }
    }
    let mut kinds = Vec::from_iter(kinds.into_values());
    kinds.sort_by_key(|&(count, _)| count);
    Ok(kinds.into_iter().take(MAX_MOMENTS).map(|(_, moment)| moment).collect())
}

fn kind_of(stream: Stream, line: &[u8]) -> Option<u32> {
    let hash = if stream == Stream::Assertions {
        let (message, condition) = assertions::evaluated_in(line)?;
        xxh3_64_with_seed(message.as_bytes(), 1 + u64::from(condition))
    } else {
        words_of(line).fold(0, |hash, word| xxh3_64_with_seed(word, hash))
    };
    Some(hash as u32)
}
