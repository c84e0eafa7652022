//! One address of a store, and one try at each request.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::time::{Instant, timeout};

use super::Object;

/// No object has this key, but only a server that can reach its disks knows that.
const PING_KEY: &str = "ping";

pub type Try<T> = Result<T, Failure>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it doesn't answer")]
    Silent,
    #[error("one of its addresses doesn't answer, though another does")]
    Dead,
    #[error("it says that it is too busy")]
    Busy,
    #[error("it refuses a write as too large, as `tidelock store` does while it is full")]
    Full,
    #[error("it doesn't implement a request that we need: {0}")]
    Unsupported(String),
    #[error("{0}")]
    Other(String),
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        match http_status(&error) {
            Some(429 | 503) => Self::Busy,
            Some(400) if error.to_string().contains("EntityTooLarge") => Self::Full,
            Some(501) => Self::Unsupported(error.to_string()),
            _ => Self::Other(error.to_string()),
        }
    }
}

#[cfg(feature = "fleet")]
fn http_status(error: &dyn std::error::Error) -> Option<u16> {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    let status =
        causes.find_map(|cause| cause.downcast_ref::<object_store::RetryError>()?.status());
    status.map(|status| status.as_u16())
}

#[cfg(not(feature = "fleet"))]
fn http_status(_: &dyn std::error::Error) -> Option<u16> {
    None
}

pub(crate) struct StoreEndpoint {
    objects: Arc<dyn ObjectStore>,
    /// What every key starts with.
    root: Path,
    /// About the longest that it has lately taken to answer.
    delay_ms: AtomicU64,
}

impl StoreEndpoint {
    pub fn plain(objects: Arc<dyn ObjectStore>) -> Self {
        Self::below(objects, Path::default())
    }

    pub fn below(objects: Arc<dyn ObjectStore>, root: Path) -> Self {
        Self { objects, root, delay_ms: 0.into() }
    }

    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms.load(Relaxed))
    }

    /// Waits for as long as it takes.
    pub async fn ping(&self) -> Try<()> {
        match self.objects.head(&self.path(PING_KEY)).await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn put(&self, key: &str, bytes: &Bytes, silence: Duration) -> Try<()> {
        let (path, size) = (self.path(key), bytes.len() as u64);
        self.within(silence, size, self.objects.put(&path, bytes.clone().into())).await??;
        Ok(())
    }

    /// Succeeds too if the key is taken, and then changes nothing.
    pub async fn put_if_absent(&self, key: &str, bytes: &Bytes, silence: Duration) -> Try<()> {
        let (path, size) = (self.path(key), bytes.len() as u64);
        let put = self.objects.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
        match self.within(silence, size, put).await? {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        silence: Duration,
    ) -> Try<Option<(Object, Vec<u8>)>> {
        let (path, options) = (self.path(key), GetOptions::new().with_range(range));
        let found = self.within(silence, 0, self.objects.get_opts(&path, options)).await?;
        let Some(found) = unless_absent(found)? else { return Ok(None) };
        let (object, size) = (self.object(&found.meta), found.range.end - found.range.start);
        Ok(Some((object, self.within(silence, size, found.bytes()).await??.into())))
    }

    pub async fn head(&self, key: &str, silence: Duration) -> Try<Option<Object>> {
        let found = self.within(silence, 0, self.objects.head(&self.path(key))).await?;
        match found {
            // The answer to a HEAD has no body, and so doesn't show who gave it.
            Err(error) if http_status(&error) == Some(404) => {
                Ok(self.get(key, Some(0..1), silence).await?.map(|(object, _)| object))
            }
            found => Ok(unless_absent(found)?.map(|found| self.object(&found))),
        }
    }

    pub async fn delete(&self, key: &str, silence: Duration) -> Try<()> {
        unless_absent(self.within(silence, 0, self.objects.delete(&self.path(key))).await?)
            .map(drop)
    }

    pub async fn list(&self, folder: &str, silence: Duration) -> Try<Vec<Object>> {
        let (mut listing, mut objects) = (self.objects.list(Some(&self.path(folder))), Vec::new());
        while let Some(found) =
            timeout(silence, listing.try_next()).await.map_err(|_| Failure::Silent)??
        {
            objects.push(self.object(&found));
        }
        Ok(objects)
    }

    /// The server may take `silence` to answer, and as long again for each MiB. A connection on which
    /// nothing moves at all is ended sooner, by TCP.
    async fn within<T>(
        &self,
        silence: Duration,
        bytes: u64,
        call: impl Future<Output = T>,
    ) -> Try<T> {
        let (started, shares) = (Instant::now(), 1 + (bytes >> 20) as u32);
        let answer = timeout(silence.saturating_mul(shares), call).await;
        let took_ms = (started.elapsed() / shares).as_millis() as u64;
        self.delay_ms.store(took_ms.max(self.delay_ms.load(Relaxed) * 3 / 4), Relaxed);
        answer.map_err(|_| Failure::Silent)
    }

    fn path(&self, key: &str) -> Path {
        self.root.parts().chain(Path::from(key).parts()).collect()
    }

    fn object(&self, found: &ObjectMeta) -> Object {
        let key: Path = found.location.parts().skip(self.root.parts().count()).collect();
        let modified_ms = found.last_modified.timestamp_millis();
        Object { key: key.into(), bytes: found.size, modified_ms }
    }
}

/// A proxy that has lost its backend answers 404 too, but only a bucket says what is missing.
fn unless_absent<T>(answer: object_store::Result<T>) -> Try<Option<T>> {
    match answer {
        Err(error @ object_store::Error::NotFound { .. })
            if http_status(&error).is_none() || error.to_string().contains("<Code>NoSuch") =>
        {
            Ok(None)
        }
        answer => Ok(Some(answer?)),
    }
}
