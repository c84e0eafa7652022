//! How the objects of an earlier store are named and encoded.
//!
//! ```text
//! head.json                           the id of the store's one sweep, and its start, sealed
//! sweep/ID.json                       the definition; ID is its hash
//! starts/N                            the start again, in case the head is lost
//! ranges/FIRST..LAST                  seeds that somebody has asked for
//! inputs/ID/N.json                    a layer, sealed
//! witnesses/ID/N.MARK                 says that there is such a layer; ends in .former after a repair
//! contents/HASH                       an input, compressed
//! pieces/HASH                         32 MiB of a larger document, whose own key lists its pieces
//! seeds/SEED[/BRANCH]/HASH.json       a record: a result that names its parts, or why there is none
//! seeds/SEED[/BRANCH]/ATTEMPT.DIGEST.HASH   a part of a run's archive
//! batches/BLOCK/FIRST..LAST.N.HASH    N bytes of records with that hash, and then each run's archive
//! ```

use std::ops::Range;

use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tidelock_ledger::{AttemptId, Error, Hash, Result};

use crate::attempt::{Event, FailedAttempt};
use crate::store::objects::{Object, Objects, WHOLE};
use crate::{InputRequest, RunName, RunResult};

const PIECE_BYTES: usize = 32 << 20;
const LIST_OF_PIECES: &[u8] = b"pieces\n";
const MAX_INDEX_BYTES: u64 = 64 << 20;

#[derive(Deserialize)]
pub struct Head {
    pub sweep: Hash,
    pub start: Option<u64>,
    pub scenario: String,
}

#[derive(Deserialize)]
pub struct Layer {
    pub seeds: Vec<u64>,
    #[serde(default)]
    pub branches: Vec<RunName>,
    pub listing: tidelock_inputs::Listing,
}

#[derive(Deserialize)]
pub struct Record {
    pub sweep: Hash,
    pub start: Option<u64>,
    /// The *mark* of the layers that the run was made with: the hash of their answers.
    pub layers: Option<Hash>,
    #[serde(flatten)]
    pub run: RunName,
    pub attempt: AttemptId,
    pub event: Recorded,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recorded {
    Ran {
        #[serde(flatten)]
        result: Box<RunResult>,
        parts: Vec<Part>,
    },
    Waiting(InputRequest),
    Strayed(InputRequest),
    NoResult(FailedAttempt),
    Failed(String),
    Inherited,
    TookOver(IgnoredAny),
    SetAside(String),
    Postponed(String),
    /// The trace of the record at this key has been found rotten.
    Rotten(String),
}

#[derive(Clone, Copy, Deserialize)]
pub struct Part {
    hash: Hash,
    bytes: u64,
}

/// Some bytes of an object, which are a part of a run's archive.
#[derive(Clone)]
pub struct Extent {
    pub key: String,
    pub range: Range<u64>,
    pub hash: Hash,
}

impl Extent {
    pub async fn read(&self, objects: &(dyn Objects + 'static)) -> Result<Vec<u8>> {
        let bytes = objects.read(&self.key, self.range.clone()).await?;
        if Hash::of(&bytes) == self.hash {
            Ok(bytes)
        } else {
            Err(Error::Damaged(self.key.clone()))
        }
    }
}

impl Record {
    fn parts(&self) -> &[Part] {
        if let Recorded::Ran { parts, .. } = &self.event { parts } else { &[] }
    }

    /// As it is recorded today, if it still matters.
    pub fn into_event(self) -> Option<(AttemptId, Event)> {
        let mut attempt = self.attempt;
        let event = match self.event {
            Recorded::Ran { result, parts } => {
                // To store a run again gave it a later attempt.
                attempt.started_ms = result.started_ms;
                Event::Ran(RunResult { keeps_trace: !parts.is_empty(), ..*result })
            }
            Recorded::Waiting(input) => Event::Waiting(input),
            Recorded::Strayed(input) => Event::Strayed(input),
            Recorded::NoResult(attempt) => Event::NoResult(attempt),
            Recorded::Failed(reason) => {
                Event::NoResult(FailedAttempt { reason, ..FailedAttempt::default() })
            }
            Recorded::Inherited | Recorded::TookOver(_) => Event::Inherited,
            Recorded::SetAside(reason) => Event::SetAside(reason),
            Recorded::Postponed(reason) => Event::Postponed(reason),
            Recorded::Rotten(_) => return None,
        };
        Some((attempt, event))
    }
}

/// The hash in a key of the form `…/HASH.json`.
pub fn hash_in(key: &str) -> Option<Hash> {
    key.rsplit('/').next()?.strip_suffix(".json")?.parse().ok()
}

/// The caller checks the whole.
pub async fn document(objects: &(dyn Objects + 'static), key: &str) -> Result<Vec<u8>> {
    let (stored, damaged) = (objects.read(key, WHOLE).await?, || Error::Damaged(key.into()));
    let Some(list) = stored.strip_prefix(LIST_OF_PIECES) else { return Ok(stored) };
    let hashes: Vec<Hash> = serde_json::from_slice(list).map_err(|_| damaged())?;
    let mut document = Vec::new();
    for (number, hash) in hashes.into_iter().enumerate() {
        // A piece names its place, and all but the last are full, so a forged list can use no bytes twice.
        let piece = objects.find(&format!("pieces/{hash}")).await?;
        let is_due =
            |piece: &Vec<u8>| Hash::of(piece) == hash && document.len() == number * PIECE_BYTES;
        let piece = piece.filter(is_due).ok_or_else(damaged)?;
        document.extend(
            piece.strip_prefix(format!("{key} {number}\n").as_bytes()).ok_or_else(damaged)?,
        );
    }
    Ok(document)
}

/// Two lines of JSON, of which the second is the hash of the first.
pub async fn sealed<T: DeserializeOwned>(
    objects: &(dyn Objects + 'static),
    key: &str,
) -> Result<T> {
    let seal = |body| format!("\n\"{}\"\n", Hash::of(body));
    let bytes = document(objects, key).await?;
    let (body, end) = bytes.split_at(bytes.len().saturating_sub(seal(&[]).len()));
    let value = serde_json::from_slice(body).ok().filter(|_| end == seal(body).as_bytes());
    value.ok_or_else(|| Error::Damaged(key.into()))
}

/// Whether `key` is that of a record or of a batch.
pub fn has_records(key: &str) -> bool {
    index_of_batch(key).is_some() || hash_in(key).is_some()
}

/// The records in `object`, each with the places of its archive. None if it is no record and no batch.
pub async fn records(
    objects: &(dyn Objects + 'static),
    object: &Object,
) -> Result<Vec<(Record, Vec<Extent>)>> {
    let (key, damaged) = (&object.key, || Error::Damaged(object.key.clone()));
    if let Some((index_bytes, hash)) = index_of_batch(key) {
        let index = Extent { key: key.clone(), range: 0..index_bytes, hash }.read(objects).await?;
        let records: Vec<Record> = serde_json::from_slice(&index).map_err(|_| damaged())?;
        let mut end = index_bytes;
        let mut next = |part: &Part| {
            let range = end..end.saturating_add(part.bytes);
            end = range.end;
            Extent { key: key.clone(), range, hash: part.hash }
        };
        let extents = Vec::from_iter(
            records.iter().map(|record| Vec::from_iter(record.parts().iter().map(&mut next))),
        );
        let records = records.into_iter().zip(extents).collect();
        return if end == object.bytes { Ok(records) } else { Err(damaged()) };
    }
    let Some(hash) = hash_in(key) else { return Ok(Vec::new()) };
    let bytes = document(objects, key).await?;
    let record = serde_json::from_slice::<Record>(&bytes).ok().filter(|_| Hash::of(&bytes) == hash);
    let record = record.ok_or_else(damaged)?;
    let Recorded::Ran { result, parts } = &record.event else {
        return Ok(vec![(record, Vec::new())]);
    };
    let (folder, AttemptId { started_ms, nonce }) =
        (key.rsplit_once('/').ok_or_else(damaged)?.0, record.attempt);
    let extent = |part: &Part| Extent {
        key: format!("{folder}/{started_ms}-{nonce}.{}.{}", result.digest, part.hash),
        range: 0..part.bytes,
        hash: part.hash,
    };
    let extents = Vec::from_iter(parts.iter().map(extent));
    // A part that is named again would earn a budget with bytes that the store doesn't hold.
    let distinct = std::collections::BTreeSet::from_iter(parts.iter().map(|part| part.hash));
    if distinct.len() == extents.len() { Ok(vec![(record, extents)]) } else { Err(damaged()) }
}

/// The size and the hash of a batch's index, if `key` is that of a batch.
fn index_of_batch(key: &str) -> Option<(u64, Hash)> {
    let (_, rest) = key.strip_prefix("batches/")?.split_once("..")?;
    let [_last, bytes, hash] = Vec::from_iter(rest.split('.'))[..] else { return None };
    Some((bytes.parse().ok().filter(|&bytes| bytes < MAX_INDEX_BYTES)?, hash.parse().ok()?))
}
