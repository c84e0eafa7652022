//! Objects that several writers may race to create. The first to be stored under a key stays there
//! for ever.
//!
//! Such a key can't be the object's checksum, so the object carries its own: it is two lines of
//! JSON, of which the second is the hash of the first.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelock_inputs::Hash;

use super::{Store, StoreEndpoint};
use crate::{Error, Result};

impl Store {
    /// Stores `value` unless `key` is taken, atomically. Returns what `key` holds afterwards.
    pub(crate) async fn claim<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        value: &T,
    ) -> Result<T> {
        let bytes = &self.put_pieces(key, seal(value)).await?;
        let put = |endpoint, silence| StoreEndpoint::put_if_absent(endpoint, key, bytes, silence);
        self.ask(put).await?;
        self.get_claim(key).await
    }

    /// Only for repairing a claim that is damaged.
    pub(crate) async fn replace_claim(&self, key: &str, value: &impl Serialize) -> Result<()> {
        self.put_document(key, seal(value)).await
    }

    pub(crate) async fn get_claim<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        let bytes = self.get_document(key).await?;
        let (body, end) = bytes.split_at(bytes.len().saturating_sub(checksum_line(&[]).len()));
        let value = serde_json::from_slice(body).ok();
        value.filter(|_| end == checksum_line(body)).ok_or_else(|| Error::Damaged(key.into()))
    }
}

fn seal(value: &impl Serialize) -> Bytes {
    let mut bytes = serde_json::to_vec(value).expect("what is stored is plain data");
    bytes.extend(checksum_line(&bytes));
    bytes.into()
}

fn checksum_line(body: &[u8]) -> Vec<u8> {
    format!("\n\"{}\"\n", Hash::of(body)).into()
}
