//! A document of any size. A large one is stored in pieces, and then its key holds only their hashes.
//!
//! Ceph keeps what an object has beyond 64 MiB apart from its name, and a gateway that was cut off can
//! delete that (`journal/bugs/cut-destroys-large-object.md`).
//!
//! Each piece begins with its document's key and its own number, and all but the last are full. So a
//! forged list can't use any bytes twice, and a document is never larger than what was stored for it.

use bytes::Bytes;
use tidelock_inputs::Hash;

use super::Store;
use crate::{Error, Result};

pub(crate) const PIECE_BYTES: usize = 32 << 20;
/// Neither JSON nor Zstandard data can begin so.
const LIST_START: &[u8] = b"pieces\n";

impl Store {
    /// `document` is JSON, or compressed.
    pub(crate) async fn put_document(&self, key: &str, document: Bytes) -> Result<()> {
        self.put(key, self.put_pieces(key, document).await?).await
    }

    /// Returns what is left to be stored under `key`: a small document itself, or else the list.
    pub(super) async fn put_pieces(&self, key: &str, document: Bytes) -> Result<Bytes> {
        if document.len() <= PIECE_BYTES {
            return Ok(document);
        }
        let mut hashes = Vec::new();
        for (number, bytes) in document.chunks(PIECE_BYTES).enumerate() {
            let piece = [label(key, number).as_bytes(), bytes].concat();
            let hash = Hash::of(&piece);
            self.put(&piece_key(hash), piece.into()).await?;
            hashes.push(hash);
        }
        Ok([LIST_START, &serde_json::to_vec(&hashes).expect("it is plain data")].concat().into())
    }

    /// The caller checks the whole. The list was stored last, so to lack a piece is damage.
    pub(crate) async fn get_document(&self, key: &str) -> Result<Vec<u8>> {
        let (stored, damaged) = (self.get(key).await?, || Error::Damaged(key.into()));
        let Some(list) = stored.strip_prefix(LIST_START) else { return Ok(stored) };
        let hashes: Vec<Hash> = serde_json::from_slice(list).map_err(|_| damaged())?;
        let mut document = Vec::new();
        for (number, hash) in hashes.into_iter().enumerate() {
            if document.len() != number * PIECE_BYTES {
                return Err(damaged());
            }
            let piece = self.find(&piece_key(hash), None).await?;
            let piece = piece.filter(|it| Hash::of(it) == hash).ok_or_else(damaged)?;
            let bytes = piece.strip_prefix(label(key, number).as_bytes()).ok_or_else(damaged)?;
            document.extend_from_slice(bytes);
        }
        Ok(document)
    }
}

fn piece_key(hash: Hash) -> String {
    format!("pieces/{hash}")
}

fn label(key: &str, number: usize) -> String {
    format!("{key} {number}\n")
}
