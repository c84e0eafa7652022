//! What a run showed of its programs' states, in few enough bytes to be kept beside its result. A
//! hunt branches from the moments that few runs have had.

use std::collections::BTreeMap;
use std::path::Path;

use tidelock_protocol::record::{Event, Record, Stream};
use tidelock_protocol::world::World;
use tidelock_protocol::world::chaos::words_of;
use tidelock_protocol::{HostId, Instant};
pub use tidelock_trace::Moment;
use tidelock_trace::{Cursor, Draft, Lines, Manifest, Run};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checks::assertions;
use crate::{Error, Result};

/// A run has no more moments than this. Those whose kinds it printed least often are kept.
pub const MAX_MOMENTS: usize = 96;
/// Output with random words in it has no end of kinds. Those beyond this many are passed over.
const MAX_KINDS: usize = 1 << 16;
const ATTACHMENT: &str = "moments.json";

/// Those after `since`, and before the run's first failure.
pub fn moments_of(run: &Run, since: Instant) -> Result<Vec<Moment>> {
    let failures = run.manifest().verdict.failures.iter();
    let until = failures.filter_map(|failure| failure.at_ns).min().unwrap_or(Instant::NEVER);
    let streams =
        run.hosts().into_iter().map(|host| (host, run.records_between(host, since, until)));
    moments_in(streams, since, until)
}

/// Gives a run that will have no trace its moments after `since`, for [`attached_moments`].
pub(crate) fn attach(draft: &Draft, world: World<'_>, since: Instant) -> Result<()> {
    let streams = draft.streams()?;
    let streams = world.hosts().map(|host| (host, streams.records(host, world.name(host))));
    let moments = moments_in(streams, since, Instant::NEVER)?;
    Ok(draft.attach(ATTACHMENT, &serde_json::to_vec(&moments).expect("it is plain data"))?)
}

pub fn attached_moments(manifest: &Manifest, folder: &Path) -> Result<Vec<Moment>> {
    let moments = serde_json::from_slice(&manifest.attachment(folder, ATTACHMENT)?);
    moments.map_err(|error| Error::Recipe(error.to_string()))
}

fn moments_in<'a>(
    streams: impl Iterator<Item = (HostId, Cursor<'a>)>,
    since: Instant,
    until: Instant,
) -> Result<Vec<Moment>> {
    let mut kinds = BTreeMap::<u32, (u64, Moment)>::new();
    for (host, mut records) in streams {
        let mut lines = Lines::default();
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
