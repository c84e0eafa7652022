//! What a folder and a bucket have in common: objects that are written whole, under keys.

use std::ops::Range;

use async_trait::async_trait;
use tidelock_ledger::{ByteStream, Content, Error, Result, Stall, collect};
use tidelock_untrusted::Readers;

#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    pub key: String,
    pub bytes: u64,
    /// The same for all objects that are names of one file.
    pub linked: Option<(u64, u64)>,
}

pub struct Found {
    /// The size of the whole object.
    pub bytes: u64,
    pub stream: ByteStream,
}

#[async_trait]
pub trait Objects: Send + Sync {
    /// Returns once the object is durable.
    async fn put(&self, key: &str, content: Content) -> Result<()>;

    /// As [`Shelves::stall`](tidelock_ledger::Shelves::stall).
    fn stall(&self) -> Option<Stall> {
        None
    }

    /// As [`Shelves::try_writing`](tidelock_ledger::Shelves::try_writing).
    async fn try_writing(&self) -> Result<()> {
        Ok(())
    }

    /// Makes an object durable that has been read, and whose writer may have been killed.
    async fn sync(&self, key: &str) -> Result<()>;

    /// As much of `range` as the object has.
    async fn get(&self, key: &str, range: Range<u64>) -> Result<Option<Found>>;

    /// Everything below `folder` whose key comes `after` that one, in the order of the keys.
    async fn list(&self, folder: &str, after: &str) -> Result<Vec<Object>>;

    async fn delete(&self, key: &str) -> Result<()>;

    /// Closes what is put from now on to all but `readers`. A bucket has its own policy.
    fn confine_to(&self, _readers: Readers) {}
}

pub(crate) const WHOLE: Range<u64> = 0..u64::MAX;

impl dyn Objects {
    pub async fn open(&self, key: &str, range: Range<u64>) -> Result<Found> {
        self.get(key, range).await?.ok_or_else(|| Error::Missing(key.into()))
    }

    /// Into memory.
    pub async fn read(&self, key: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let Found { bytes, stream } = self.open(key, range).await?;
        collect(stream, bytes, key).await
    }

    pub async fn find(&self, key: &str) -> Result<Option<Vec<u8>>> {
        match self.read(key, WHOLE).await {
            Err(Error::Missing(_)) => Ok(None),
            read => read.map(Some),
        }
    }
}
