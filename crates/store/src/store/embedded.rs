//! A store with no servers of its own: one journal, and one shelf, in a folder or a bucket.
//!
//! ```text
//! ledger.journal      a folder's journal
//! journal/N           a bucket's
//! inputs/HASH         a definition, or a file that guests may see
//! blobs/XX/HASH.ID    a copy of a blob
//! damaged/…           what a repair of the journal has replaced
//! ```

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use tidelock_ledger::{BlobCopy, ByteStream, Content, Cursor, DeletionOrder, Error, Fact, Hash};
use tidelock_ledger::{CopyMark, Ledger, Page, Result, Shelves, Stall, Topic};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::objects::{Objects, WHOLE};

pub(crate) const BLOBS: &str = "blobs";
const INPUTS: &str = "inputs";
/// The name of the one shelf.
const SHELF: &str = "";

/// A journal, whether a file or objects. All its readers see its facts in one order.
#[async_trait]
pub trait Log: Send + Sync {
    /// Whether anything of it is there, whole or not.
    async fn exists(&self) -> Result<bool>;

    /// All or nothing.
    async fn append(&self, facts: &[Fact]) -> Result<()>;

    /// The facts of every topic.
    async fn read(&self, from: Cursor) -> Result<Page>;

    /// The same, but it may leave out the facts of [`Topic::Runs`].
    async fn skim(&self, from: Cursor) -> Result<Page> {
        self.read(from).await
    }

    /// How often a reader that waits should look for the facts of other processes.
    fn poll_period(&self) -> Duration;

    /// Fails if the journal that has been read is no longer the store's.
    async fn require_current(&self) -> Result<()>;

    /// All that can be read around any damage.
    async fn salvage(&self) -> Result<Salvaged>;

    /// Makes the journal whole, with what can be salvaged. It can't be read again without `additions`.
    async fn mend(&self, additions: Vec<Fact>) -> Result<()>;
}

pub struct Salvaged {
    pub facts: Vec<Fact>,
    /// How many of them come before the first damage.
    pub unbroken: usize,
}

pub struct Embedded {
    pub objects: Arc<dyn Objects>,
    pub log: Arc<dyn Log>,
    /// Set if this is a fleet's shelf.
    pub mark: Option<CopyMark>,
    appended: Notify,
    small_topics: Mutex<Excerpt>,
}

/// The facts of all topics but those of runs. They are few, and a command reads them several times, so
/// the journal is searched for them only once.
#[derive(Default)]
struct Excerpt {
    facts: Vec<Fact>,
    /// How far the journal has been searched.
    cursor: Cursor,
}

impl Embedded {
    pub fn new(objects: Arc<dyn Objects>, log: Arc<dyn Log>) -> Self {
        Self { objects, log, mark: None, appended: Notify::new(), small_topics: Mutex::default() }
    }

    fn small_topics(&self) -> MutexGuard<'_, Excerpt> {
        self.small_topics.lock().expect("no holder panics")
    }

    /// As [`Log::mend`], after which the facts have other places.
    pub async fn mend(&self, additions: Vec<Fact>) -> Result<()> {
        self.log.mend(additions).await.map(|()| *self.small_topics() = Excerpt::default())
    }

    /// A page that may also hold the facts of other topics.
    async fn page(&self, topic: Topic, from: Cursor) -> Result<Page> {
        if let Topic::Runs(_) = topic {
            return self.log.read(from).await;
        }
        let searched = self.small_topics().cursor;
        let Page { facts, next, is_last } = self.log.skim(searched).await?;
        let excerpt = &mut *self.small_topics();
        // Another reader may have searched meanwhile, and perhaps not as far.
        let is_ours = excerpt.cursor == searched;
        if is_ours {
            let is_small = |fact: &Fact| !matches!(fact.topic(), Topic::Runs(_));
            excerpt.facts.extend(facts.into_iter().filter(is_small));
            excerpt.cursor = next;
        }
        Ok(Page {
            facts: excerpt.facts.get(from.position as usize..).unwrap_or_default().into(),
            next: Cursor { position: excerpt.facts.len() as u64, check: 0 },
            is_last: is_last && is_ours,
        })
    }

    /// What the shelf has, whether or not the ledger knows of it.
    pub async fn shelved(&self) -> Result<Vec<BlobCopy>> {
        self.shelved_in(BLOBS).await
    }

    async fn shelved_in(&self, folder: &str) -> Result<Vec<BlobCopy>> {
        let objects = self.objects.list(folder, "").await?.into_iter();
        let copies = objects.filter_map(|object| {
            BlobCopy::of_key(
                object.key.strip_prefix(BLOBS)?.strip_prefix('/')?,
                SHELF,
                object.bytes,
            )
        });
        Ok(copies.collect())
    }
}

pub fn key_of(copy: &BlobCopy) -> String {
    format!("{BLOBS}/{}", copy.key())
}

#[async_trait]
impl Ledger for Embedded {
    async fn append(&self, facts: &[Fact]) -> Result<()> {
        self.log.append(facts).await.inspect(|()| self.appended.notify_waiters())
    }

    async fn read(&self, topic: Topic, mut from: Cursor, wait: Duration) -> Result<Page> {
        let deadline = Instant::now() + wait;
        loop {
            let appended = self.appended.notified();
            let mut page = self.page(topic, from).await?;
            page.facts.retain(|fact| fact.topic() == topic);
            if !page.facts.is_empty() || !page.is_last || Instant::now() >= deadline {
                return Ok(page);
            }
            from = page.next;
            timeout_at(deadline.min(Instant::now() + self.log.poll_period()), appended).await.ok();
        }
    }

    async fn put_input(&self, content: Content) -> Result<()> {
        self.objects.put(&format!("{INPUTS}/{}", content.hash), content).await
    }

    async fn get_input(&self, hash: Hash) -> Result<ByteStream> {
        Ok(self.objects.open(&format!("{INPUTS}/{hash}"), WHOLE).await?.stream)
    }
}

#[async_trait]
impl Shelves for Embedded {
    async fn store(&self, blob: Content, _is_precious: bool) -> Result<Vec<BlobCopy>> {
        let mut copy = BlobCopy::new(SHELF, blob.hash, blob.bytes);
        if let Some(mark) = self.mark {
            mark.put_on(&mut copy);
        }
        self.objects.put(&key_of(&copy), blob).await.map(|()| vec![copy])
    }

    fn stall(&self) -> Option<Stall> {
        self.objects.stall()
    }

    async fn try_writing(&self) -> Result<()> {
        self.objects.try_writing().await
    }

    async fn read(&self, copy: &BlobCopy, range: Option<Range<u64>>) -> Result<ByteStream> {
        let key = key_of(copy);
        let found = self.objects.open(&key, range.unwrap_or(WHOLE)).await?;
        if found.bytes == copy.bytes { Ok(found.stream) } else { Err(Error::Damaged(key)) }
    }

    async fn list(&self, first_byte: u8) -> Result<Vec<BlobCopy>> {
        self.shelved_in(&format!("{BLOBS}/{first_byte:02x}")).await
    }

    async fn delete(&self, order: &DeletionOrder) -> Result<()> {
        self.objects.delete(&key_of(order.copy())).await
    }
}
