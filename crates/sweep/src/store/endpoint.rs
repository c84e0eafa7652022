//! One way to a store's objects, and one try at each request.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use tokio::time::{Instant, timeout};

use super::Object;

/// Garage reads a whole page of objects, however few of them have the prefix. Most listings are of
/// one seed, so pages start small.
const PAGE_SIZES: std::ops::RangeInclusive<usize> = 6..=1000;
const MOST_EARNED: Duration = Duration::from_secs(30);

pub type Try<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub(crate) struct Endpoint {
    objects: Arc<dyn ObjectStore>,
    /// The same objects, if the server lists them a page at a time.
    pages: Option<Arc<dyn PaginatedListStore>>,
    /// What every key starts with.
    root: Path,
    /// The longest that it has lately taken to answer.
    slowest_ms: AtomicU64,
}

impl Endpoint {
    pub fn plain(objects: Arc<dyn ObjectStore>) -> Self {
        Self { objects, pages: None, root: Path::default(), slowest_ms: 0.into() }
    }

    pub fn paged(bucket: Arc<impl ObjectStore + PaginatedListStore>, root: Path) -> Self {
        Self { pages: Some(bucket.clone()), root, ..Self::plain(bucket) }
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

    pub async fn get(&self, key: &str, silence: Duration) -> Try<Option<Vec<u8>>> {
        let found = match self.within(silence, 0, self.objects.get(&self.path(key))).await? {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?,
        };
        Ok(Some(self.within(silence, found.meta.size, found.bytes()).await??.into()))
    }

    pub async fn delete(&self, key: &str, silence: Duration) -> Try<()> {
        match self.within(silence, 0, self.objects.delete(&self.path(key))).await? {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    pub async fn list(&self, folder: &str, silence: Duration) -> Try<Vec<Object>> {
        let folder = self.path(folder);
        let Some(pages) = &self.pages else {
            let objects = self.objects.list(Some(&folder));
            return Ok(objects.map_ok(|found| self.object(&found)).try_collect().await?);
        };
        let (prefix, mut objects, mut page_token) = (format!("{folder}/"), Vec::new(), None);
        loop {
            let max_keys = Some((16 * objects.len()).clamp(*PAGE_SIZES.start(), *PAGE_SIZES.end()));
            let options = PaginatedListOptions { max_keys, page_token, ..Default::default() };
            let page =
                self.within(silence, 0, pages.list_paginated(Some(&prefix), options)).await??;
            objects.extend(page.result.objects.iter().map(|found| self.object(found)));
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(objects);
            }
        }
    }

    /// The server may take `silence` to answer, and as long again for each MiB. One that has been
    /// slow gets longer: giving up on a busy server, and asking again, only makes it busier.
    async fn within<T>(
        &self,
        silence: Duration,
        bytes: u64,
        call: impl Future<Output = T>,
    ) -> Try<T> {
        let (started, shares) = (Instant::now(), 1 + (bytes >> 20) as u32);
        let earned = 4 * Duration::from_millis(self.slowest_ms.load(Relaxed));
        let answer = timeout(shares * silence.max(earned.min(MOST_EARNED)), call).await?;
        let took_ms = (started.elapsed() / shares).as_millis() as u64;
        self.slowest_ms.store(took_ms.max(self.slowest_ms.load(Relaxed) * 15 / 16), Relaxed);
        Ok(answer)
    }

    fn path(&self, key: &str) -> Path {
        self.root.parts().chain(Path::from(key).parts()).collect()
    }

    fn object(&self, found: &ObjectMeta) -> Object {
        let key: Path = found.location.parts().skip(self.root.parts().count()).collect();
        let modified_ms = found.last_modified.timestamp_millis();
        Object { key: key.into(), bytes: found.size, modified_ms, listings: 1 }
    }
}
