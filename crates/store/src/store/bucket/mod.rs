//! Objects in an S3 bucket. The server must be strongly consistent, keep a write that it has confirmed, and
//! have an atomic put-if-absent. Replication is its job.

mod address;
mod endpoint;
mod failover;
#[cfg(test)]
mod flawed;
mod journal;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream};
use tidelock_ledger::{Content, Error, Result, Stall, StallWatch};

use self::endpoint::{Failure, StoreEndpoint};
use self::failover::Addresses;
use self::journal::ObjectJournal;
use super::embedded::Log;
use super::objects::{Found, Object, Objects};

/// A large object is read in ranges of this size, so that a failure costs only one.
const READ_BYTES: u64 = 16 << 20;
const TRIAL_KEY: &str = "write-trial";
const TRIAL_BYTES: usize = 4096;

#[derive(Clone)]
struct Bucket {
    location: Arc<str>,
    addresses: Arc<Addresses>,
    has_written: Arc<AtomicBool>,
    writes: Arc<StallWatch>,
}

/// `location` is `s3://BUCKET/PREFIX`.
pub(super) fn open(location: &str) -> crate::Result<(Arc<dyn Objects>, Arc<dyn Log>)> {
    let bucket = Bucket::over(location, address::endpoints(location)?);
    Ok((Arc::new(bucket.clone()), Arc::new(ObjectJournal::new(bucket))))
}

impl Bucket {
    fn over(location: &str, endpoints: Vec<StoreEndpoint>) -> Self {
        let addresses = Addresses::new(endpoints).into();
        let (has_written, writes) = Default::default();
        Self { location: location.into(), addresses, has_written, writes }
    }

    /// Stores `bytes` unless `key` is taken, atomically. `false` if it is, which may be by an earlier try.
    async fn create(&self, key: &str, bytes: &Bytes) -> Result<bool> {
        let is_new = self.ask(|endpoint, silence| endpoint.create(key, bytes, silence)).await?;
        self.has_written.store(true, Relaxed);
        Ok(is_new)
    }

    async fn write(&self, key: &str, content: &Content) -> Result<()> {
        let note = |failure: &Failure| self.writes.failed(format!("{}: {failure}", self.location));
        self.ask(|endpoint, silence| endpoint.put(key, content, silence).inspect_err(note)).await?;
        self.writes.succeeded();
        Ok(())
    }

    async fn get_part(&self, key: &str, start: u64, end: u64) -> Result<Option<(u64, Bytes)>> {
        let range = start..end.min(start.saturating_add(READ_BYTES));
        self.ask(|endpoint, silence| endpoint.get(key, range.clone(), silence)).await
    }
}

#[async_trait]
impl Objects for Bucket {
    async fn put(&self, key: &str, content: Content) -> Result<()> {
        self.write(key, &content).await?;
        self.has_written.store(true, Relaxed);
        Ok(())
    }

    fn stall(&self) -> Option<Stall> {
        self.writes.stall()
    }

    async fn try_writing(&self) -> Result<()> {
        self.write(TRIAL_KEY, &Content::of_bytes(vec![0; TRIAL_BYTES])).await?;
        // Runs are stored even where nothing may be deleted, and the next trial takes this one's place.
        self.delete(TRIAL_KEY).await.ok();
        Ok(())
    }

    /// A bucket shows no object that is not durable.
    async fn sync(&self, _key: &str) -> Result<()> {
        Ok(())
    }

    async fn get(&self, key: &str, range: Range<u64>) -> Result<Option<Found>> {
        if range.is_empty() {
            return Err(Error::Damaged(key.into()));
        }
        let Some((bytes, first)) = self.get_part(key, range.start, range.end).await? else {
            return Ok(None);
        };
        let (bucket, key, end) = (self.clone(), key.to_owned(), range.end.min(bytes));
        let starts = (range.start..end).step_by(READ_BYTES as usize).skip(1);
        let rest = stream::iter(starts).map(move |start| {
            let (bucket, key) = (bucket.clone(), key.clone());
            async move { Ok(bucket.get_part(&key, start, end).await?.ok_or(Error::Missing(key))?.1) }
        });
        Ok(Some(Found { bytes, stream: stream::iter([Ok(first)]).chain(rest.buffered(2)).boxed() }))
    }

    /// After a failure it goes on from the last key that it got, with its patience renewed.
    async fn list(&self, folder: &str, after: &str) -> Result<Vec<Object>> {
        let mut objects = Vec::<Object>::new();
        loop {
            let after = objects.last().map_or(after, |last| &last.key);
            let (more, is_all) =
                self.ask(|endpoint, silence| endpoint.list(folder, after, silence)).await?;
            objects.extend(more);
            if is_all {
                return Ok(objects);
            }
        }
    }

    async fn delete(&self, key: &str) -> Result<()> {
        self.ask(|endpoint, silence| endpoint.delete(key, silence)).await
    }
}
