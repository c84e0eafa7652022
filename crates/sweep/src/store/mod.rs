//! A folder or an S3 bucket, as objects that are written once and named by their checksums.
//!
//! All that is asked of the server is that a write which it confirms is whole and lasts, and that
//! a put-if-absent is atomic. A listing or a "not found" may be out of date.

mod asking;
mod claims;
mod endpoint;
mod files;
mod folder;
mod s3;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelock_inputs::Hash;

use self::asking::Standing;
pub(crate) use self::endpoint::Endpoint;
use self::endpoint::Try;
use crate::{Error, Result};

const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Store {
    location: Arc<str>,
    folder: Option<PathBuf>,
    /// Ways to the same objects.
    endpoints: Arc<[Endpoint]>,
    standing: Arc<Mutex<Standing>>,
    patience: Duration,
    is_canvassing: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Object {
    pub key: String,
    pub bytes: u64,
    pub modified_ms: i64,
    /// How many endpoints listed it.
    listings: usize,
}

impl Store {
    /// Whether `location` is meant as a store, and not as a run.
    pub fn is_at(location: &str) -> bool {
        location.contains("://") || folder::is_store(location.as_ref())
    }

    /// As [`open`](Self::open), but makes a folder if there is none.
    pub fn create(location: &str) -> Result<Self> {
        if !location.contains("://") {
            folder::create(location.as_ref())?;
        }
        Self::open(location)
    }

    pub fn open(location: &str) -> Result<Self> {
        if location.contains("://") {
            return Ok(Self::over(location, s3::endpoints(location)?, Duration::from_secs(20)));
        }
        let (path, objects) = folder::open(location.as_ref())?;
        Ok(Self {
            folder: Some(path),
            ..Self::over(location, vec![Endpoint::plain(objects)], 4 * PAUSE)
        })
    }

    pub(crate) fn over(location: &str, endpoints: Vec<Endpoint>, patience: Duration) -> Self {
        Self {
            location: location.into(),
            folder: None,
            standing: Standing::new(endpoints.len()).into(),
            endpoints: endpoints.into(),
            patience,
            is_canvassing: false,
        }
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
            Endpoint::put(endpoint, key, bytes, silence).await?;
            let is_whole = self.get(key).await? == *bytes;
            if is_whole { Ok(()) } else { Err(format!("{key} read back changed").into()) }
        };
        self.ask_one(put).await
    }

    pub(crate) async fn get(&self, key: &str) -> Result<Vec<u8>> {
        let get = |endpoint, silence| Endpoint::get(endpoint, key, silence);
        let mut found = self.ask_one(get).await?;
        if found.is_none() && self.endpoints.len() > 1 {
            found = self.ask_around(get).await?.into_iter().flatten().next();
        }
        found.ok_or_else(|| Error::Missing(key.into()))
    }

    /// Everything below `folder`, in no order.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let listings = self.ask_around(|endpoint, silence| endpoint.list(folder, silence)).await?;
        let mut objects = BTreeMap::<_, Object>::new();
        for object in listings.into_iter().flatten() {
            objects.entry(object.key.clone()).and_modify(|it| it.listings += 1).or_insert(object);
        }
        Ok(objects.into_values().collect())
    }

    pub(crate) async fn delete(&self, key: &str) -> Result<()> {
        self.ask_one(|endpoint, silence| endpoint.delete(key, silence)).await
    }

    /// Stores `value` as `prefix/HASH.json`.
    pub(crate) async fn put_json(&self, prefix: &str, value: &impl Serialize) -> Result<Hash> {
        let bytes = serde_json::to_vec(value).expect("what a sweep stores is plain data");
        let hash = Hash::of(&bytes);
        self.put(&format!("{prefix}/{hash}.json"), bytes.into()).await?;
        Ok(hash)
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, key: &str) -> Result<(Hash, T)> {
        let bytes = self.get(key).await?;
        let hash = Hash::of(&bytes);
        let is_whole = key.ends_with(&format!("/{hash}.json"));
        let value = serde_json::from_slice(&bytes).ok().filter(|_| is_whole);
        Ok((hash, value.ok_or_else(|| Error::Damaged(key.into()))?))
    }

    /// Removes what writers to a folder left when they were killed. Returns its size.
    pub(crate) fn remove_unfinished_writes(&self) -> u64 {
        self.folder().map_or(0, folder::remove_unfinished_writes)
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}
