//! One way to a store's objects, and one try at each request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::time::timeout;

use super::Object;

/// Garage reads a whole page of objects, however few of them have the prefix. Most listings are of
/// one seed, so pages start small.
const PAGE_SIZES: std::ops::RangeInclusive<usize> = 6..=1000;

pub type Try<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub(crate) struct Endpoint {
    pub objects: Arc<dyn ObjectStore>,
    /// The same objects, if the server lists them a page at a time.
    pub pages: Option<Arc<dyn PaginatedListStore>>,
    /// What every key starts with.
    pub root: Path,
}

/// `silence` is how long the server may take to answer, and again for each MiB.
impl Endpoint {
    pub fn plain(objects: Arc<dyn ObjectStore>) -> Self {
        Self { objects, pages: None, root: Path::default() }
    }

    pub async fn put(&self, key: &str, bytes: &Bytes, silence: Duration) -> Try<()> {
        let (path, limit) = (self.path(key), allowing_for(bytes.len() as u64, silence));
        timeout(limit, self.objects.put(&path, bytes.clone().into())).await??;
        match self.get(key, silence).await? {
            Some(stored) if stored == *bytes => Ok(()),
            _ => Err(format!("{key} did not read back as it was written").into()),
        }
    }

    pub async fn get(&self, key: &str, silence: Duration) -> Try<Option<Vec<u8>>> {
        let found = match timeout(silence, self.objects.get(&self.path(key))).await? {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?,
        };
        Ok(Some(timeout(allowing_for(found.meta.size, silence), found.bytes()).await??.into()))
    }

    pub async fn delete(&self, key: &str, silence: Duration) -> Try<()> {
        match timeout(silence, self.objects.delete(&self.path(key))).await? {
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
            let page = timeout(silence, pages.list_paginated(Some(&prefix), options)).await??;
            objects.extend(page.result.objects.iter().map(|found| self.object(found)));
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(objects);
            }
        }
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

fn allowing_for(bytes: u64, silence: Duration) -> Duration {
    silence * (1 + (bytes >> 20) as u32)
}
