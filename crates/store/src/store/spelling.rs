//! A bucket's prefix is stored as a URL encodes it, so `a b` and `a%20b` lead to the same objects. A store
//! with such a prefix records how its maker spelt it, and opens by no other spelling.

use tidelock_ledger::Content;
use url::Url;

use super::{Embedded, Store};
use crate::{Error, Result};

const KEY: &str = "prefix";
/// S3's limit for a whole key.
const MAX_PREFIX_BYTES: u64 = 1024;

impl Store {
    /// Records the spelling of a store that is still empty.
    pub(crate) async fn record_spelling(&self) -> Result<()> {
        if let Some((bucket, prefix)) = self.encoded_prefix()
            && !bucket.log.exists().await?
        {
            bucket.objects.put(KEY, Content::of_bytes(prefix.into_bytes())).await?;
        }
        Ok(())
    }

    /// Fails if the store has recorded another spelling of this prefix.
    pub(crate) async fn require_spelling(&self) -> Result<()> {
        let Some((bucket, prefix)) = self.encoded_prefix() else { return Ok(()) };
        let recorded = match bucket.objects.read(KEY, 0..MAX_PREFIX_BYTES).await {
            Err(tidelock_ledger::Error::Missing(_)) => return Ok(()),
            recorded => recorded?,
        };
        let other = String::from_utf8_lossy(&recorded);
        // A store that was copied here has the record of another place.
        if other == prefix || place_of(&other) != place_of(&prefix) {
            return Ok(());
        }
        Err(Error::refused(
            format!("{self} would share its objects with the store whose prefix is {other:?}"),
            "write that prefix, or choose another",
        ))
    }

    /// The bucket and the prefix, if that has a character which a URL may encode.
    fn encoded_prefix(&self) -> Option<(&Embedded, String)> {
        let bucket = self.embedded().filter(|_| self.folder.is_none())?;
        let parts = self.location.split('/').filter(|part| !part.is_empty()).skip(2);
        let prefix = Vec::from_iter(parts).join("/");
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "/._-".contains(letter);
        (!prefix.chars().all(is_plain)).then_some((bucket, prefix))
    }
}

/// Where the objects of a store with that `prefix` are, in any bucket.
fn place_of(prefix: &str) -> Option<Url> {
    Url::parse(&format!("s3://bucket/{prefix}/")).ok()
}
