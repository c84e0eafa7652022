//! The shelves as their clients see them.

use std::ops::Range;

use async_trait::async_trait;
use futures_util::TryStreamExt;

use crate::{BlobCopy, ByteStream, Content, DeletionOrder, Hash, Result, Stall, checked};

/// Shelves know nothing of runs, and write no facts: whoever calls them commits what they return.
#[async_trait]
pub trait Shelves: Send + Sync {
    /// Returns the new copies once all are synced: as many as make a run finished here, and one more, if
    /// there is room for it, for a blob that `is_precious`.
    async fn store(&self, blob: Content, is_precious: bool) -> Result<Vec<BlobCopy>>;

    /// Why [`store`](Self::store) has to try again at present.
    fn stall(&self) -> Option<Stall> {
        None
    }

    /// Writes a few bytes, and deletes them. Only a bucket needs that, since a shelf tries its own disk.
    async fn try_writing(&self) -> Result<()> {
        Ok(())
    }

    /// The bytes of that very copy, or of a range of it, unchecked. [`Missing`](crate::Error::Missing)
    /// means that the shelf has said so, and [`Damaged`](crate::Error::Damaged) that the copy's size is wrong.
    /// A shelf that is silent is only [`Unavailable`](crate::Error::Unavailable).
    async fn read(&self, copy: &BlobCopy, range: Option<Range<u64>>) -> Result<ByteStream>;

    /// The same, as a stream that ends in an error unless it has that `hash`.
    async fn read_checked(
        &self,
        copy: &BlobCopy,
        range: Option<Range<u64>>,
        hash: Hash,
    ) -> Result<ByteStream> {
        Ok(checked(self.read(copy, range).await?, hash, &format!("the blob {}", copy.key())))
    }

    /// The copies that are there, of the blobs whose hashes begin with `first_byte`. Only a store with one shelf can tell.
    async fn list(&self, _first_byte: u8) -> Result<Vec<BlobCopy>> {
        Err(crate::Error::Refused("these shelves can't be listed".into()))
    }

    /// Succeeds also if the copy is gone already.
    async fn delete(&self, order: &DeletionOrder) -> Result<()>;
}

impl dyn Shelves {
    /// Reads all of the copy, and fails unless it matches its hash.
    pub async fn check(&self, copy: &BlobCopy) -> Result<()> {
        let stream = self.read_checked(copy, None, copy.blob).await?;
        stream.try_for_each(async |_| Ok(())).await
    }
}
