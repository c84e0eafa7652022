//! A folder or an S3 bucket, as objects that are written once and named by their checksums.
//!
//! The server must be strongly consistent, keep a write that it has confirmed, and have an atomic
//! put-if-absent. Replication is its job. If it loses an object all the same, that costs a rerun.
//!
//! Nothing here knows what the keys mean. The layout of a sweep is in `sweep.rs`.

mod claims;
mod endpoint;
mod failover;
mod files;
mod pieces;
mod probe;
#[cfg(feature = "fleet")]
mod s3;

use std::fmt;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelock_inputs::Hash;

use self::endpoint::Failure;
pub(crate) use self::endpoint::StoreEndpoint;
use self::failover::Addresses;
use self::files::Files;
pub(crate) use self::pieces::PIECE_BYTES;
#[cfg(feature = "fleet")]
use self::s3::endpoints;
use crate::error::cannot;
#[cfg(not(feature = "fleet"))]
use crate::without_fleet::endpoints;
use crate::{Error, Result};

const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Store {
    location: Arc<str>,
    folder: Option<PathBuf>,
    addresses: Arc<Addresses>,
    patience: Duration,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Object {
    pub key: String,
    pub bytes: u64,
    pub modified_ms: i64,
}

impl Store {
    /// `location` is `s3://BUCKET/PREFIX`.
    pub(crate) fn in_bucket(location: &str) -> Result<Self> {
        Ok(Self::over(location, endpoints(location)?, Duration::from_secs(20)))
    }

    /// `location` is what the user calls the folder, and `path` is its canonical path.
    pub(crate) fn in_folder(location: &str, path: PathBuf) -> Result<Self> {
        let files = Arc::new(Files::open(&path).map_err(cannot("read", &path))?);
        let endpoints = vec![StoreEndpoint::plain(files)];
        Ok(Self { folder: Some(path), ..Self::over(location, endpoints, 4 * PAUSE) })
    }

    pub(crate) fn over(location: &str, endpoints: Vec<StoreEndpoint>, patience: Duration) -> Self {
        Self {
            location: location.into(),
            folder: None,
            addresses: Addresses::new(endpoints).into(),
            patience,
        }
    }

    /// A folder is held open, so this is the way to one that has since taken its place.
    pub fn reopened(&self) -> Self {
        let again = self.folder.clone().and_then(|path| Self::in_folder(&self.location, path).ok());
        again.map_or_else(|| self.clone(), |again| Self { patience: self.patience, ..again })
    }

    /// Tells the object at `key` from a copy of it in another store. It is the same for every client,
    /// whichever address it uses, and wherever it has mounted the folder.
    pub(crate) async fn imprint(&self, key: &str) -> Result<String> {
        let inode = |path: &Path| path.symlink_metadata().ok().map(|it| it.ino());
        let imprint = match &self.folder {
            // A copy that is made of hard links has the same files, but a folder of its own.
            Some(folder) => {
                let inodes = inode(folder).zip(inode(&folder.join(key)));
                inodes.map(|(folder, file)| format!("{folder} {file}"))
            }
            None => self.head(key).await?.map(|it| it.modified_ms.to_string()),
        };
        imprint.ok_or_else(|| Error::Missing(key.into()))
    }

    /// Where it is, as seen from this machine.
    pub(crate) fn place(&self) -> String {
        let bucket = || self.location.trim_end_matches('/').into();
        self.folder().map_or_else(bucket, |path| path.display().to_string())
    }

    pub(crate) fn patient(self) -> Self {
        Self { patience: 6 * self.patience, ..self }
    }

    /// Its absolute path, unless it is a bucket.
    pub fn folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    /// Returns once the object is durable, and has been read back.
    pub(crate) async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        let bytes = &bytes;
        let put = |endpoint, silence| async move {
            StoreEndpoint::put(endpoint, key, bytes, silence).await?;
            let is_whole = endpoint.get(key, None, silence).await?.is_some_and(|it| it.1 == *bytes);
            if is_whole { Ok(()) } else { Err(Failure::Other(format!("{key} read back changed"))) }
        };
        self.ask(put).await
    }

    pub(crate) async fn get(&self, key: &str) -> Result<Vec<u8>> {
        self.find(key, None).await?.ok_or_else(|| Error::Missing(key.into()))
    }

    /// The range must begin within the object.
    pub(crate) async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> Result<(Object, Vec<u8>)> {
        let found = self.ask(|endpoint, silence| endpoint.get(key, Some(range.clone()), silence));
        found.await?.ok_or_else(|| Error::Missing(key.into()))
    }

    pub(crate) async fn head(&self, key: &str) -> Result<Option<Object>> {
        self.ask(|endpoint, silence| endpoint.head(key, silence)).await
    }

    pub(crate) async fn find(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Vec<u8>>> {
        let found = self.ask(|endpoint, silence| endpoint.get(key, range.clone(), silence)).await?;
        Ok(found.map(|(_, bytes)| bytes))
    }

    /// Everything below `folder`, in the order of the keys.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let mut objects = self.ask(|endpoint, silence| endpoint.list(folder, silence)).await?;
        objects.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(objects)
    }

    /// Whether a folder lists `key` and yet won't give it, as with a large file of holes. A bucket's
    /// listing may lag behind a deletion, so it shows no such thing.
    pub(crate) async fn holds_unreadable(&self, key: &str) -> Result<bool> {
        let Some((folder, _)) = key.rsplit_once('/').filter(|_| self.folder.is_some()) else {
            return Ok(false);
        };
        let is_listed = self.list(folder).await?.iter().any(|object| object.key == key);
        Ok(is_listed && self.head(key).await?.is_none())
    }

    pub(crate) async fn delete(&self, key: &str) -> Result<()> {
        self.ask(|endpoint, silence| endpoint.delete(key, silence)).await
    }

    /// Stores `value` as `prefix/HASH.json`.
    pub(crate) async fn put_json(&self, prefix: &str, value: &impl Serialize) -> Result<Hash> {
        let bytes = serde_json::to_vec(value).expect("what is stored is plain data");
        let hash = Hash::of(&bytes);
        self.put_document(&format!("{prefix}/{hash}.json"), bytes.into()).await?;
        Ok(hash)
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, key: &str) -> Result<(Hash, T)> {
        let bytes = self.get_document(key).await?;
        let hash = Hash::of(&bytes);
        let is_whole = key.ends_with(&format!("/{hash}.json"));
        let value = serde_json::from_slice(&bytes).ok().filter(|_| is_whole);
        Ok((hash, value.ok_or_else(|| Error::Damaged(key.into()))?))
    }

    /// Removes what writers to a folder left when they were killed. Returns its size.
    pub(crate) fn remove_unfinished_writes(&self) -> u64 {
        let files = self.folder().and_then(|path| Files::open(path).ok());
        files.and_then(|files| files.remove_abandoned_drafts().ok()).unwrap_or(0)
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}
