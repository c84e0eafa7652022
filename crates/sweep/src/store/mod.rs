//! A folder or an S3 bucket, as objects that are written once and named by their checksums.
//!
//! All that is asked of the server is that a write which it confirms is whole and lasts. There is
//! no conditional write, and a listing or a "not found" may be out of date.

mod canvass;
mod endpoint;
mod folder;
mod s3;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelock_inputs::Hash;
use tokio::time::{Instant, sleep};

pub(crate) use self::endpoint::Endpoint;
use self::endpoint::Try;
use crate::{Error, Result};

/// How long a server may be silent on the first try. Each further try allows twice as much.
const FIRST_SILENCE: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Store {
    location: Arc<str>,
    folder: Option<PathBuf>,
    /// Ways to the same objects. When one fails, the next is used.
    endpoints: Arc<[Endpoint]>,
    current: Arc<AtomicUsize>,
    patience: Duration,
    silences: Option<Arc<canvass::Silences>>,
}

#[derive(Clone, Debug)]
pub(crate) struct Object {
    pub key: String,
    pub bytes: u64,
    pub modified_ms: i64,
}

impl Store {
    /// Whether `location` is meant as a store, and not as a run.
    pub fn is_at(location: &str) -> bool {
        location.contains("://") || Path::new(location).join(crate::sweep::DEFINITIONS).is_dir()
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
        let current = Arc::new(fastrand::usize(..endpoints.len()).into());
        Self {
            location: location.into(),
            folder: None,
            endpoints: endpoints.into(),
            current,
            patience,
            silences: None,
        }
    }

    /// For work that is worth more than a prompt error.
    pub(crate) fn patient(self) -> Self {
        Self { patience: 6 * self.patience, ..self }
    }

    /// Its absolute path, unless it is a bucket.
    pub fn folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    /// Returns once the object is durable, and has been read back.
    pub(crate) async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.persist(|endpoint, silence| endpoint.put(key, &bytes, silence)).await
    }

    pub(crate) async fn get(&self, key: &str) -> Result<Vec<u8>> {
        let mut found = self.persist(|endpoint, silence| endpoint.get(key, silence)).await?;
        if found.is_none() {
            let answers = self.canvass(|endpoint, silence| endpoint.get(key, silence)).await;
            found = answers.into_iter().flatten().next();
        }
        found.ok_or_else(|| Error::Missing(key.into()))
    }

    /// Everything below `folder`, in no order.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let listings = self.canvass(|endpoint, silence| endpoint.list(folder, silence)).await;
        if listings.is_empty() {
            return self.persist(|endpoint, silence| endpoint.list(folder, silence)).await;
        }
        let objects = listings.into_iter().flatten().map(|object| (object.key.clone(), object));
        Ok(objects.collect::<BTreeMap<_, _>>().into_values().collect())
    }

    pub(crate) async fn delete(&self, key: &str) -> Result<()> {
        self.persist(|endpoint, silence| endpoint.delete(key, silence)).await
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

    /// Every request may be repeated, since none changes an object that exists.
    async fn persist<'a, T, F: Future<Output = Try<T>>>(
        &'a self,
        request: impl Fn(&'a Endpoint, Duration) -> F,
    ) -> Result<T> {
        let (give_up, mut tries) = (Instant::now() + self.patience, 0);
        loop {
            let current = self.current.load(Relaxed);
            let chosen = if tries == 0 { self.pass_over_silent(current) } else { current };
            let round = 1 << (tries / self.endpoints.len()).min(5);
            // A disk that is slow is still the only one there is.
            let silence = FIRST_SILENCE * if self.folder.is_some() { 1000 } else { round };
            let problem = match request(&self.endpoints[chosen], silence).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure.to_string(),
            };
            tries += 1;
            if Instant::now() > give_up && tries > self.endpoints.len() {
                return Err(Error::Store { location: self.to_string(), problem });
            }
            metrics::counter!("tidelock_store_retries_total").increment(1);
            tracing::info!(problem, "trying the store again");
            let next = (current + 1) % self.endpoints.len();
            self.current.compare_exchange(current, next, Relaxed, Relaxed).ok();
            // A store that fails from overload recovers only if its clients back off, out of step.
            sleep((PAUSE * (1 << tries.min(8))).mul_f64(fastrand::f64())).await;
        }
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}
