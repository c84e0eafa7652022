//! A store whose journal and blob are taken apart into documents that a forger can change, and are then put
//! together again with checksums that agree. It has one blob, of one run.

use tidelock_ledger::{Blob, BlobCopy, Body, Fact, Hash, Held, Journal};

use super::members::Members;
use crate::journals::FolderStore;

const JOURNAL: &str = "ledger.journal";
/// These are members only while the store is apart.
const ID: &str = "apart/id";
const ARCHIVE: &str = "apart/archive";

pub struct StoreApart {
    pub members: Members,
    facts: usize,
    /// The blob's bytes up to the length of its archive.
    head: Vec<u8>,
    blob: Blob,
}

impl StoreApart {
    pub fn new(store: &FolderStore, mut members: Members) -> Self {
        let ((path, blob), facts) = (store.blobs().remove(0), store.facts());
        let bytes = std::fs::read(path).expect("a blob");
        let (head, archive) = bytes.split_at(blob.runs[0].range.start as usize);
        members.0.retain(|name, _| name != JOURNAL && !name.starts_with("blobs/"));
        members.0.insert(ID.into(), store.sweep().to_string().into());
        members.0.insert(ARCHIVE.into(), archive.into());
        for (number, Fact { mut body, .. }) in facts.iter().cloned().enumerate() {
            if let Body::Inputs { listing, .. } | Body::Offered { listing } = &mut body {
                members.0.insert(format!("apart/listing{number}"), std::mem::take(listing).into());
            }
            members.0.insert(
                format!("apart/fact{number}"),
                serde_json::to_vec(&body).expect("plain data"),
            );
        }
        Self { members, facts: facts.len(), head: head[..head.len() - 8].into(), blob }
    }

    /// The store, from `members` that may have been changed. A fact that no longer has its shape is left out.
    pub fn joined(&self, mut members: Members) -> Members {
        let mut take = |name: &str| members.0.remove(name).unwrap_or_default();
        let (sweep, archive) = (String::from_utf8_lossy(&take(ID)).parse().ok(), take(ARCHIVE));
        let bytes = [&self.head[..], &(archive.len() as u64).to_le_bytes(), &archive].concat();
        let (hash, size) = (Hash::of(&bytes), bytes.len() as u64);
        let (mut records, mut keys) = (Vec::new(), Vec::new());
        for number in 0..self.facts {
            let (document, text) =
                (take(&format!("apart/fact{number}")), take(&format!("apart/listing{number}")));
            let Ok(mut body) = serde_json::from_slice(&document) else { continue };
            match &mut body {
                Body::Inputs { listing, .. } | Body::Offered { listing } => {
                    *listing = String::from_utf8_lossy(&text).into()
                }
                Body::Blob(blob) if hash != self.blob.hash => {
                    let original = self.blob.runs[0].clone();
                    let held = Held {
                        range: original.range.start..size,
                        hash: Hash::of(&archive),
                        ..original
                    };
                    *blob = Blob { hash, bytes: size, runs: vec![held] };
                }
                Body::Copy(copy) if hash != self.blob.hash => {
                    *copy = BlobCopy { blob: hash, bytes: size, ..copy.clone() }
                }
                _ => {}
            }
            if let Body::Copy(copy) = &body {
                keys.push(format!("blobs/{}", copy.key()));
            }
            records.push(Fact { sweep, body }.encode());
        }
        // With no fact of its copy, the blob is left for a repair to adopt.
        let key =
            keys.pop().unwrap_or_else(|| format!("blobs/{}", BlobCopy::new("", hash, size).key()));
        members.0.extend([(key, bytes), (JOURNAL.into(), Journal::encode(&records))]);
        members
    }
}
