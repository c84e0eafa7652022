//! Facts about blobs, and about their copies on shelves.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::id::binary;
use crate::{Hash, Id, RunId};

/// What a blob holds, wherever its copies are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blob {
    #[serde(with = "binary")]
    pub hash: Hash,
    pub bytes: u64,
    pub runs: Vec<Held>,
}

impl Blob {
    /// Adds what another fact says of the same blob. Only its bytes can tell which is right, so both are kept.
    pub(crate) fn merge(&mut self, other: &Self) {
        if self == other {
            return;
        }
        self.bytes = self.bytes.max(other.bytes);
        self.runs.extend_from_slice(&other.runs);
        self.runs.sort_by_cached_key(|Held { run, digest, has_failed, range, hash }| {
            (range.start, range.end, *hash, *digest, *has_failed, run.clone())
        });
        self.runs.dedup();
    }
}

/// One run's archive in a blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub run: RunId,
    #[serde(with = "binary")]
    pub digest: Hash,
    /// A failing run is worth one more copy.
    pub has_failed: bool,
    pub range: Range<u64>,
    /// That of the range, so that one run can be read and believed by itself.
    #[serde(with = "binary")]
    pub hash: Hash,
}

/// Says that a shelf has synced a blob. Another write of the same blob, even there, is another copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobCopy {
    pub id: Id,
    /// Empty for the one shelf of a folder or a bucket.
    pub shelf: String,
    #[serde(with = "binary")]
    pub blob: Hash,
    pub bytes: u64,
}

impl BlobCopy {
    /// A copy that is about to be written.
    pub fn new(shelf: &str, blob: Hash, bytes: u64) -> Self {
        Self { id: Id::random(), shelf: shelf.into(), blob, bytes }
    }

    /// The reverse of [`key`](Self::key). Takes only a key that we could have made.
    pub fn of_key(key: &str, shelf: &str, bytes: u64) -> Option<Self> {
        let (blob, id) = key.split_once('/')?.1.split_once('.')?;
        let copy =
            Self { id: id.parse().ok()?, shelf: shelf.into(), blob: blob.parse().ok()?, bytes };
        (copy.key() == key).then_some(copy)
    }

    /// Its name on its shelf: `3f/3f…(the blob's hash).(the copy's id)`.
    pub fn key(&self) -> String {
        let blob = self.blob.to_string();
        format!("{blob:.2}/{blob}.{}", self.id)
    }
}

/// The start of the id of each copy that one fleet writes to a bucket. Nothing keeps two fleets from being given one
/// bucket, and equal sweeps have equal blobs, so only this tells whose a copy is.
#[derive(Clone, Copy)]
pub struct CopyMark([u8; 6]);

impl CopyMark {
    pub fn of_fleet(fleet: &str) -> Self {
        Self(*blake3::hash(fleet.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }

    pub fn put_on(self, copy: &mut BlobCopy) {
        copy.id.0[..self.0.len()].copy_from_slice(&self.0);
    }

    pub fn is_on(self, copy: &BlobCopy) -> bool {
        copy.id.0.starts_with(&self.0)
    }
}

/// Why a copy is to be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    /// Other copies hold all its runs, and have just been read.
    Spare,
    /// Its owner has let its traces go. A run that is left with no copy is then expired, and not lost.
    Expired,
}
