//! A keeper's facts: its journal, with an [`Index`] in memory.
//!
//! The journal holds each fact once, in the order in which this keeper got it. Any failure to write
//! or read it is final: the keeper leaves its cluster, and opens the journal again.

use std::collections::HashSet;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::{fs, thread};

use bytes::Bytes;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::Errno;
use tidelock_ledger::{Chunk, Cursor, Error, Hash, Id, Journal, Result, Topic, blocking};
use tokio::sync::{Mutex, Semaphore, watch};
use tracing::warn;

use super::index::{EXTENT_BYTES, Entry, FactId, Index, Ordinal, Part};
use crate::wire::{self, BATCH_BYTES, Position};

/// A voter keeps so much room set aside beyond its journal's end, so that full keepers can still merge.
pub const RESERVE_BYTES: u64 = 8 << 20;
/// Room is set aside in such steps.
const ROOM_STEP_BYTES: u64 = 256 << 10;
/// No fact needs more than this in the journal, beyond its own bytes.
const FRAMING_BYTES: u64 = 64;
const MAX_PAGE_FACTS: usize = 20_000;
/// Each thread that has ever read keeps megabytes.
const READS_AT_ONCE: usize = 16;
/// At the start, so many threads each decode so many extents at a time.
const LOADING_THREADS: usize = 4;
const EXTENTS_PER_THREAD: usize = 16;

pub struct Facts {
    path: PathBuf,
    journal: Journal,
    key: [u8; 32],
    index: RwLock<Index>,
    /// Held by the thread that appends, which goes on even if its caller is dropped.
    writer: Arc<Mutex<()>>,
    readers: Semaphore,
    failure: watch::Sender<Option<String>>,
    has_served: AtomicBool,
}

pub struct TopicPage {
    pub facts: Vec<Bytes>,
    pub start: Cursor,
    pub next: Cursor,
    pub is_last: bool,
    /// Whether the page lies before the cursor `kept`.
    pub is_kept: bool,
}

impl Facts {
    /// Reads the journal at `path`, and blocks. A damaged one is put aside, and replaced by what
    /// can be read of it. Also returns whether it was whole.
    pub fn open(path: &Path, key: [u8; 32]) -> Result<(Arc<Self>, bool)> {
        match Self::load(path, key) {
            Err(damage @ Error::Damaged(_)) => {
                let aside = salvage(path)?;
                warn!(kept_as = %aside.display(), "{damage}; the other keepers will fill the gap");
                Ok((Self::load(path, key)?, false))
            }
            loaded => Ok((loaded?, true)),
        }
    }

    fn load(path: &Path, key: [u8; 32]) -> Result<Arc<Self>> {
        let facts = Self {
            path: path.into(),
            journal: Journal::open(path)?,
            key,
            index: RwLock::default(),
            writer: Arc::default(),
            readers: Semaphore::new(READS_AT_ONCE),
            failure: watch::Sender::new(None),
            has_served: AtomicBool::new(false),
        };
        // Whatever restored it from a backup need not have synced it.
        facts.journal.file().sync_all().map_err(Error::io("sync the journal"))?;
        // After a failed sync, Linux's cache shows bytes that the disk lacks.
        fadvise(facts.journal.file(), 0, None, Advice::DontNeed).ok();
        let (index, prepared) = thread::scope(|scope| {
            let prepared = scope.spawn(|| facts.journal.prepare_to_append());
            (facts.read_index(), joined(prepared))
        });
        let mut index = index?;
        prepared?;
        if !index.complete() {
            return Err(Error::Damaged(format!("{}, which repeats itself,", path.display())));
        }
        Ok(Arc::new(Self { index: RwLock::new(index), ..facts }))
    }

    /// Reads each batch of extents while other threads decode the batch before it.
    fn read_index(&self) -> Result<Index> {
        let entries = |chunks: &[Chunk]| -> Result<Vec<_>> {
            let entries = |chunk: &Chunk| -> Result<Vec<Entry>> {
                chunk.records.iter().map(|fact| Entry::of(self.id(fact), fact)).collect()
            };
            chunks.iter().map(|chunk| Ok((entries(chunk)?, chunk.next))).collect()
        };
        let (mut index, mut batch) = (Index::default(), self.read_batch(0)?);
        while let Some(last) = batch.last() {
            batch = thread::scope(|scope| {
                let shares = batch.chunks(EXTENTS_PER_THREAD);
                let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| entries(share))));
                let next = if last.is_last { Ok(Vec::new()) } else { self.read_batch(last.next) };
                for thread in threads {
                    for (entries, end) in joined(thread)? {
                        index.extend(&entries, end);
                    }
                }
                next
            })?;
        }
        Ok(index)
    }

    fn read_batch(&self, offset: u64) -> Result<Vec<Chunk>> {
        let mut batch = vec![self.journal.read(offset, EXTENT_BYTES)?];
        while batch.len() < LOADING_THREADS * EXTENTS_PER_THREAD
            && let Some(&Chunk { is_last: false, next, .. }) = batch.last()
        {
            batch.push(self.journal.read(next, EXTENT_BYTES)?);
        }
        Ok(batch)
    }

    fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read().expect("nothing panics while it writes the index")
    }

    fn id(&self, fact: &[u8]) -> FactId {
        let hash = blake3::keyed_hash(&self.key, fact);
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    pub fn position(&self) -> Position {
        let count = self.index().count();
        self.position_after(count)
    }

    /// Notes that a round has shown this journal to have every fact that was confirmed before it.
    pub fn note_serving(&self) {
        self.has_served.store(true, SeqCst);
    }

    /// The position, if that has happened since the journal was opened, and it is still sound.
    pub fn served_position(&self) -> Option<Position> {
        (self.has_served.load(SeqCst) && !self.has_failed()).then(|| self.position())
    }

    pub fn position_after(&self, count: u64) -> Position {
        self.index().position(count).expect("there are so many facts")
    }

    /// The position once every append that has begun has ended.
    pub async fn settled_position(&self) -> Position {
        let _writer = self.writer.lock().await;
        self.position()
    }

    /// Positions that the journal has been at, from the latest back in steps that double.
    pub fn past_positions(&self) -> Vec<Position> {
        let index = self.index();
        let counts = (0..u64::BITS).map_while(|step| index.count().checked_sub((1 << step) - 1));
        counts.filter_map(|count| index.position(count)).collect()
    }

    /// Whether the journal begins with exactly the facts of `position`.
    pub fn has_been_at(&self, position: Position) -> bool {
        self.index().position(position.count) == Some(position)
    }

    pub fn needs_input(&self, hash: Hash) -> bool {
        self.index().needs_input(hash)
    }

    /// Those of `facts` that the journal lacks, each once.
    pub fn lacking(&self, facts: Vec<Bytes>) -> Vec<Bytes> {
        self.unknown(facts, &mut HashSet::new()).into_iter().map(|(_, fact)| fact).collect()
    }

    fn unknown(&self, facts: Vec<Bytes>, seen: &mut HashSet<FactId>) -> Vec<(FactId, Bytes)> {
        let mut facts: Vec<_> = facts.into_iter().map(|fact| (self.id(&fact), fact)).collect();
        let index = self.index();
        facts.retain(|(id, _)| !index.contains(*id) && seen.insert(*id));
        facts
    }

    /// Sets aside room for `groups` of facts and `spare_bytes` more. Fails if the disk is full, which does the journal no harm.
    pub async fn make_room(
        self: &Arc<Self>,
        groups: &[Vec<Bytes>],
        spare_bytes: u64,
    ) -> Result<()> {
        let bytes: u64 =
            groups.iter().flatten().map(|fact| fact.len() as u64 + FRAMING_BYTES).sum();
        let (start, failed) = (self.index().end(), Error::io("make room in the journal"));
        let end = start + bytes + spare_bytes;
        if self.journal.file().metadata().map_err(&failed)?.blocks() * 512 >= end {
            return Ok(());
        }
        let (this, length) = (self.clone(), end + ROOM_STEP_BYTES - start);
        match blocking(move || {
            fallocate(this.journal.file(), FallocateFlags::KEEP_SIZE, start, length)
        })
        .await
        {
            Err(full @ (Errno::NOSPC | Errno::DQUOT)) => Err(failed(full.into())),
            // The write will meet any other error that matters.
            _ => Ok(()),
        }
    }

    /// Adds the facts that are new with one sync. Returns the position after each of the `groups`.
    pub async fn append(self: &Arc<Self>, groups: Vec<Vec<Bytes>>) -> Result<Vec<Position>> {
        let writer = self.writer.clone().lock_owned().await;
        self.on_disk(move |this| {
            let _writer = writer;
            let (mut new, mut seen, mut counts) = (Vec::new(), HashSet::new(), Vec::new());
            for group in groups {
                new.extend(this.unknown(group, &mut seen));
                counts.push(this.index().count() + new.len() as u64);
            }
            if !new.is_empty() {
                this.write(&new)?;
            }
            Ok(counts.into_iter().map(|count| this.position_after(count)).collect())
        })
        .await
    }

    fn write(&self, new: &[(FactId, Bytes)]) -> Result<()> {
        let entries = new.iter().map(|(id, fact)| Entry::of(*id, fact));
        let entries: Vec<_> = entries.collect::<Result<_>>()?;
        self.journal.append(&Vec::from_iter(new.iter().map(|(_, fact)| fact)))?;
        let end = self.length_in_place()?;
        self.index.write().expect("nothing panics while it writes the index").extend(&entries, end);
        Ok(())
    }

    /// The file's length, unless it has been cut short, or its name now leads to another.
    fn length_in_place(&self) -> Result<u64> {
        let known_end = self.index().end();
        let held = self.journal.file().metadata().map_err(Error::io("look at the journal"))?;
        let named = self.path.metadata().map(|named| (named.dev(), named.ino()));
        if named.ok() != Some((held.dev(), held.ino())) || held.len() < known_end {
            return Err(Error::Replaced(self.path.display().to_string()));
        }
        Ok(held.len())
    }

    /// Returns the first facts of `range`, about one message's worth.
    pub async fn read(self: &Arc<Self>, range: Range<u64>) -> Result<Vec<Bytes>> {
        let wanted = range.take(MAX_PAGE_FACTS).map(|ordinal| ordinal as Ordinal);
        self.on_disk(move |this| this.fetch(wanted)).await
    }

    /// Whether the journal has a fact of `part` after `from`.
    pub fn has_more(&self, part: Part, from: Cursor) -> bool {
        let index = self.index();
        let view = index.view(part);
        view.place(from) < view.ordinals.len()
    }

    pub fn count_of(&self, topic: Topic) -> usize {
        self.index().view(Part::Topic(topic)).ordinals.len()
    }

    /// Returns the sweeps of whose runs there is a fact beyond the first `count`, and moves that to the end.
    pub fn take_changed_sweeps(&self, count: &mut u64) -> Vec<Hash> {
        let index = self.index();
        index.sweeps_changed_since(std::mem::replace(count, index.count())).collect()
    }

    /// Returns facts of `part` that follow `from` and lie within `limit`. No page spans `kept`.
    pub async fn read_part(
        self: &Arc<Self>,
        part: Part,
        from: Cursor,
        kept: Cursor,
        limit: Position,
    ) -> Result<TopicPage> {
        let _turn = self.readers.acquire().await;
        let (start, kept, end, wanted) = {
            let index = self.index();
            let view = index.view(part);
            let (start, kept) = (view.place(from), view.place(kept));
            let end = view.count_within(limit).max(start);
            let page_end =
                end.min(start + MAX_PAGE_FACTS).min(if start < kept { kept } else { end });
            (start, kept, end, view.ordinals[start..page_end].to_vec())
        };
        let facts = self.on_disk(move |this| this.fetch(wanted)).await?;
        let (after, index) = (start + facts.len(), self.index());
        let (view, is_last, is_kept) = (index.view(part), after == end, start < kept);
        Ok(TopicPage {
            facts,
            start: view.cursor(start),
            next: view.cursor(after),
            is_last,
            is_kept,
        })
    }

    /// The cursor after the facts of `topic` that lie within `limit`, unless the topic is unknown.
    pub fn end_of(&self, topic: Topic, limit: Position) -> Option<Cursor> {
        let index = self.index();
        let view = index.view(Part::Topic(topic));
        (!view.ordinals.is_empty()).then(|| view.cursor(view.count_within(limit)))
    }

    /// As [`Index::holds`].
    pub fn holds(&self, topic: Topic, cursor: Cursor) -> bool {
        self.index().holds(topic, cursor)
    }

    /// As [`Index::retrace`].
    pub fn retrace(&self, topic: Topic, start: Cursor, page: &[Bytes]) {
        let page = Vec::from_iter(page.iter().map(|fact| self.id(fact)));
        let mut index = self.index.write().expect("nothing panics while it writes the index");
        index.retrace(topic, start, &page);
    }

    /// Reads the first of the `wanted` facts, which ascend, and checks each against the index.
    fn fetch(&self, wanted: impl IntoIterator<Item = Ordinal>) -> Result<Vec<Bytes>> {
        self.length_in_place()?;
        let (mut facts, mut bytes) = (Vec::new(), 0);
        let (mut loaded, mut records) = (0..0, Vec::new());
        for ordinal in wanted {
            if !loaded.contains(&u64::from(ordinal)) {
                let extent = self.index().extent_of(ordinal);
                records = self
                    .journal
                    .read(extent.bytes.start, extent.bytes.end - extent.bytes.start)?
                    .records;
                loaded = extent.facts;
            }
            let id = self.index().id(ordinal);
            let fact = records
                .get((u64::from(ordinal) - loaded.start) as usize)
                .filter(|fact| self.id(fact) == id);
            let fact = fact.ok_or_else(|| Error::Damaged(self.path.display().to_string()))?;
            // A slice would keep its whole extent in memory.
            facts.push(Bytes::copy_from_slice(fact));
            bytes += fact.len();
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        Ok(facts)
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let this = self.clone();
        let fail =
            |this: &Self, error: &Error| _ = this.failure.send_replace(Some(error.to_string()));
        blocking(move || {
            let failure = this.failure.borrow().clone();
            failure.map_or_else(
                || work(&this).inspect_err(|error| fail(&this, error)),
                |failure| Err(wire::unavailable(failure)),
            )
        })
        .await
    }

    /// Returns when the journal has failed, with the cause.
    pub async fn failed(&self) -> Error {
        let mut failure = self.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await.expect("the sender is in `self`");
        wire::unavailable(failure.as_deref().unwrap_or_default())
    }

    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
    }
}

fn joined<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Replaces the journal by one with all that can be read of it. Returns the old file's new name.
fn salvage(path: &Path) -> Result<PathBuf> {
    let failed = Error::io(format!("replace {}", path.display()));
    let mut records = Journal::open(path)?.salvage()?.records;
    let mut seen = HashSet::new();
    records.retain(|record| seen.insert(record.clone()));
    let draft = path.with_extension("new");
    fs::write(&draft, []).map_err(&failed)?;
    let journal = Journal::open(&draft)?;
    wire::batches(&records, BATCH_BYTES).try_for_each(|batch| journal.append(batch).map(drop))?;
    let aside = path.with_extension(format!("damaged-{}", Id::random()));
    fs::hard_link(path, &aside).and_then(|()| fs::rename(&draft, path)).map_err(&failed)?;
    Ok(aside)
}
