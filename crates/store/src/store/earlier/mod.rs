//! A store in the layout of the versions that had no ledger, shown as a ledger and a shelf.
//!
//! Only the version that began a sweep can add to it, so such a store is never written, and needs no
//! migration. Its records are turned into facts each time that it is opened (`reading.rs`). Each run's
//! archive is shown as a blob, and is believed by the hashes of its parts.

mod layout;
mod reading;

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::{StreamExt, stream};
use tidelock_ledger::{
    BlobCopy, ByteStream, Content, Cursor, DeletionOrder, Error, Fact, Hash, Id,
};
use tidelock_ledger::{Ledger, MemoryLedger, Page, Result, Shelves, Topic, blocking};
use tidelock_untrusted::budget;

use self::layout::{Extent, Head};
use self::reading::Reading;
use super::objects::Objects;

pub(crate) const HEAD: &str = "head.json";
pub(crate) const DEFINITIONS: &str = "sweep";

pub(super) struct Earlier {
    location: String,
    objects: Arc<dyn Objects>,
    sweep: Hash,
    facts: Arc<dyn Ledger>,
    archives: BTreeMap<Id, Vec<Extent>>,
    pub problems: Vec<String>,
}

impl Earlier {
    /// Whether there are objects of such a store.
    pub async fn is_among(objects: &dyn Objects) -> Result<bool> {
        Ok(!Self::sweeps(objects).await?.is_empty() || objects.get(HEAD, 0..1).await?.is_some())
    }

    async fn sweeps(objects: &dyn Objects) -> Result<Vec<Hash>> {
        let definitions = objects.list(DEFINITIONS, "").await?;
        Ok(definitions.iter().filter_map(|object| layout::hash_in(&object.key)).collect())
    }

    pub async fn open(location: &str, objects: &Arc<dyn Objects>) -> Result<Self> {
        let ids = Self::sweeps(&**objects).await?;
        let mut problems = Vec::new();
        let head = match (layout::sealed::<Head>(&**objects, HEAD).await, &ids[..]) {
            (Err(error), &[sweep]) if error.is_damage() => {
                problems.push(error.to_string());
                let starts = objects.list("starts", "").await?;
                let start =
                    starts.first().and_then(|only| only.key.rsplit('/').next()?.parse().ok());
                Head { sweep, start, scenario: String::new() }
            }
            (head, _) => head?,
        };
        let sweep = head.sweep;
        let Reading { bodies, archives, problems, .. } =
            Reading::of(&**objects, head, problems).await?;
        let facts: Arc<dyn Ledger> = Arc::new(MemoryLedger::default());
        facts.commit(bodies.into_iter().map(|body| Fact::of_sweep(sweep, body)).collect()).await?;
        let (location, objects) = (location.into(), objects.clone());
        Ok(Self { location, objects, sweep, facts, archives, problems })
    }

    fn refusal(&self) -> Error {
        let location = &self.location;
        Error::Refused(format!(
            "{location} was made by an earlier Tidelock, so this one only reads it; use that version, or another store"
        ))
    }
}

#[async_trait]
impl Ledger for Earlier {
    async fn append(&self, _: &[Fact]) -> Result<()> {
        Err(self.refusal())
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> Result<Page> {
        self.facts.read(topic, from, wait).await
    }

    async fn put_input(&self, _: Content) -> Result<()> {
        Err(self.refusal())
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        if let Ok(large_fact) = self.facts.get_input(hash).await {
            return Ok(large_fact);
        }
        if hash == self.sweep {
            let key = format!("{DEFINITIONS}/{hash}.json");
            return Ok(Content::of_bytes(layout::document(&*self.objects, &key).await?).stream());
        }
        let key = format!("contents/{hash}");
        let packed = layout::document(&*self.objects, &key).await?;
        // The file itself may be far larger, so it never lies in memory.
        let unpack = move || {
            let mut file = tempfile::tempfile().map_err(Error::io("make a temporary file"))?;
            let limit = budget::document_limit(packed.len() as u64);
            let copied = budget::decoder(&*packed)
                .and_then(|plain| io::copy(&mut plain.take(limit), &mut file));
            let bytes = copied.map_err(|cause| match cause.raw_os_error() {
                Some(_) => Error::Io { action: format!("unpack {key}"), cause },
                None => Error::Damaged(key.clone()),
            })?;
            Ok(Content::stream_file(file.into(), 0..bytes, &key))
        };
        blocking(unpack).await
    }
}

#[async_trait]
impl Shelves for Earlier {
    async fn store(&self, _: Content, _: bool) -> Result<Vec<BlobCopy>> {
        Err(self.refusal())
    }

    /// A blob here is one run, so any range is all of it.
    async fn read(&self, copy: &BlobCopy, _: Option<Range<u64>>) -> Result<ByteStream> {
        let extents =
            self.archives.get(&copy.id).cloned().ok_or_else(|| Error::Missing(copy.key()))?;
        let objects = self.objects.clone();
        let read = move |extent: Extent| {
            let objects = objects.clone();
            async move { Ok(extent.read(&*objects).await?.into()) }
        };
        Ok(stream::iter(extents).then(read).boxed())
    }

    /// Each part is checked as it is read, and nobody knows a hash of the whole.
    async fn read_checked(
        &self,
        copy: &BlobCopy,
        range: Option<Range<u64>>,
        _: Hash,
    ) -> Result<ByteStream> {
        Shelves::read(self, copy, range).await
    }

    async fn delete(&self, _: &DeletionOrder) -> Result<()> {
        Err(self.refusal())
    }
}
