//! A keeper's facts: its journal, with an index in memory of about 80 bytes a fact.
//!
//! The journal holds each fact once, in the order in which this keeper got it. Any failure to write
//! or read it is final: the keeper leaves its cluster, and opens the journal again.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use bytes::Bytes;
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::Errno;
use tidelock_ledger::{Cursor, Error, Fact, Hash, Id, Journal, Result, Topic, blocking};
use tokio::sync::{Mutex, watch};
use tracing::warn;

use crate::wire::{self, BATCH_BYTES, Position};

/// To read one fact, so much of the journal may have to be read, or else its whole frame.
const EXTENT_BYTES: u64 = 64 << 10;
/// A voter keeps so much room set aside beyond its journal's end, so that full keepers can still merge.
pub const RESERVE_BYTES: u64 = 8 << 20;
/// Room is set aside in such steps.
const ROOM_STEP_BYTES: u64 = 256 << 10;
/// No fact needs more than this in the journal, beyond its own bytes.
const FRAMING_BYTES: u64 = 64;
const MAX_PAGE_FACTS: usize = 20_000;

/// A fact's place in the journal, counted in facts.
type Ordinal = u64;
type FactId = u128;

pub struct Facts {
    path: PathBuf,
    journal: Journal,
    key: [u8; 32],
    index: RwLock<Index>,
    /// Held by the thread that appends, which goes on even if its caller is dropped.
    writer: Arc<Mutex<()>>,
    failure: watch::Sender<Option<String>>,
    has_served: AtomicBool,
}

#[derive(Default)]
struct Index {
    ids: HashSet<FactId>,
    all: Sums,
    topics: HashMap<Topic, TopicIndex>,
    /// The inputs without which some fact makes no sense.
    needed_inputs: HashSet<Hash>,
    /// Together these are the whole file, in order.
    extents: Vec<Extent>,
}

/// For each fact of a sequence, the sum of the ids up to and with it.
#[derive(Default)]
struct Sums(Vec<u128>);

#[derive(Default)]
struct TopicIndex {
    sums: Sums,
    ordinals: Vec<Ordinal>,
    /// The sums of sets of these facts that receipts have shown to be here, in whatever order.
    subsets: HashSet<u128>,
}

/// What the index needs to know of a fact.
struct Entry {
    id: FactId,
    topic: Topic,
    needed_input: Option<Hash>,
}

impl Entry {
    fn of(id: FactId, fact: &[u8]) -> Result<Self> {
        let fact = Fact::decode_checksummed(fact)?;
        Ok(Self { id, topic: fact.topic(), needed_input: wire::needed_input(&fact) })
    }
}

/// Some whole frames of the journal.
#[derive(Clone)]
struct Extent {
    facts: Range<Ordinal>,
    bytes: Range<u64>,
}

pub struct TopicPage {
    pub facts: Vec<Bytes>,
    pub start: Cursor,
    pub next: Cursor,
    pub is_last: bool,
    /// Whether the page lies before the cursor `kept`.
    pub is_kept: bool,
}

impl Sums {
    fn push(&mut self, id: FactId) {
        self.0.push(self.0.last().unwrap_or(&0).wrapping_add(id));
    }

    fn of_first(&self, count: u64) -> Option<u128> {
        count.checked_sub(1).map_or(Some(0), |last| self.0.get(last as usize).copied())
    }

    fn position(&self, count: u64) -> Position {
        Position { count, digest: self.of_first(count).expect("there are so many facts") }
    }

    fn id(&self, ordinal: Ordinal) -> FactId {
        self.position(ordinal + 1).digest.wrapping_sub(self.position(ordinal).digest)
    }
}

impl TopicIndex {
    /// How many facts precede `cursor`. None do if this journal has never been there.
    fn place(&self, cursor: Cursor) -> usize {
        let is_known = self.sums.of_first(cursor.position) == Some(cursor.check);
        if is_known { cursor.position as usize } else { 0 }
    }

    fn cursor(&self, place: usize) -> Cursor {
        let Position { count, digest } = self.sums.position(place as u64);
        Cursor { position: count, check: digest }
    }

    fn count_within(&self, limit: Position) -> usize {
        self.ordinals.partition_point(|&ordinal| ordinal < limit.count)
    }

    fn holds(&self, cursor: Cursor) -> bool {
        self.sums.of_first(cursor.position) == Some(cursor.check)
            || self.subsets.contains(&cursor.check)
    }
}

impl Index {
    fn count(&self) -> u64 {
        self.all.0.len() as u64
    }

    fn end(&self) -> u64 {
        self.extents.last().map_or(0, |extent| extent.bytes.end)
    }

    /// Notes the facts in the file from its known end up to `end`.
    fn extend(&mut self, facts: Vec<Entry>, end: u64) {
        let (first, start) = (self.count(), self.end());
        for Entry { id, topic, needed_input } in facts {
            self.needed_inputs.extend(needed_input);
            let ordinal = self.count();
            self.ids.insert(id);
            self.all.push(id);
            let topic = self.topics.entry(topic).or_default();
            topic.sums.push(id);
            topic.ordinals.push(ordinal);
        }
        let count = self.count();
        match self.extents.last_mut() {
            Some(last) if end - last.bytes.start <= EXTENT_BYTES => {
                (last.facts.end, last.bytes.end) = (count, end)
            }
            _ => self.extents.push(Extent { facts: first..count, bytes: start..end }),
        }
    }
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
            failure: watch::Sender::new(None),
            has_served: AtomicBool::new(false),
        };
        // Whatever restored it from a backup need not have synced it.
        facts.journal.file().sync_all().map_err(Error::io("sync the journal"))?;
        // After a failed sync, Linux's cache shows bytes that the disk lacks.
        fadvise(facts.journal.file(), 0, None, Advice::DontNeed).ok();
        let mut index = Index::default();
        loop {
            let chunk = facts.journal.read(index.end(), EXTENT_BYTES)?;
            let entry = |fact: &Bytes| Entry::of(facts.id(fact), fact);
            index.extend(chunk.records.iter().map(entry).collect::<Result<_>>()?, chunk.next);
            if chunk.is_last {
                break;
            }
        }
        if index.ids.len() as u64 != index.count() {
            return Err(Error::Damaged(format!("{}, which repeats itself,", path.display())));
        }
        Ok(Arc::new(Self { index: RwLock::new(index), ..facts }))
    }

    fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read().expect("nothing panics while it writes the index")
    }

    fn id(&self, fact: &[u8]) -> FactId {
        let hash = blake3::keyed_hash(&self.key, fact);
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    pub fn position(&self) -> Position {
        let index = self.index();
        index.all.position(index.count())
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
        self.index().all.position(count)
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
        counts.map(|count| index.all.position(count)).collect()
    }

    /// Whether the journal begins with exactly the facts of `position`.
    pub fn has_been_at(&self, position: Position) -> bool {
        self.index().all.of_first(position.count) == Some(position.digest)
    }

    pub fn needs_input(&self, hash: Hash) -> bool {
        self.index().needed_inputs.contains(&hash)
    }

    /// Those of `facts` that the journal lacks, each once.
    pub fn lacking(&self, facts: Vec<Bytes>) -> Vec<Bytes> {
        self.unknown(facts, &mut HashSet::new()).into_iter().map(|(_, fact)| fact).collect()
    }

    fn unknown(&self, facts: Vec<Bytes>, seen: &mut HashSet<FactId>) -> Vec<(FactId, Bytes)> {
        let mut facts: Vec<_> = facts.into_iter().map(|fact| (self.id(&fact), fact)).collect();
        let index = self.index();
        facts.retain(|(id, _)| !index.ids.contains(id) && seen.insert(*id));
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
        let entries = new.iter().map(|(id, fact)| Entry::of(*id, fact)).collect::<Result<_>>()?;
        self.journal.append(&Vec::from_iter(new.iter().map(|(_, fact)| fact)))?;
        let end = self.length_in_place()?;
        self.index.write().expect("nothing panics while it writes the index").extend(entries, end);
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
    pub async fn read(self: &Arc<Self>, range: Range<Ordinal>) -> Result<Vec<Bytes>> {
        self.on_disk(move |this| this.fetch(range.take(MAX_PAGE_FACTS))).await
    }

    /// Whether the journal has a fact of `topic` after `from`.
    pub fn has_more(&self, topic: Topic, from: Cursor) -> bool {
        self.index()
            .topics
            .get(&topic)
            .is_some_and(|topic| topic.place(from) < topic.ordinals.len())
    }

    /// Returns facts of `topic` that follow `from` and lie within `limit`. No page spans `kept`.
    pub async fn read_topic(
        self: &Arc<Self>,
        topic: Topic,
        from: Cursor,
        kept: Cursor,
        limit: Position,
    ) -> Result<TopicPage> {
        let none = TopicIndex::default();
        let (start, kept, end, wanted) = {
            let index = self.index();
            let topic = index.topics.get(&topic).unwrap_or(&none);
            let (start, kept) = (topic.place(from), topic.place(kept));
            let end = topic.count_within(limit).max(start);
            let page_end =
                end.min(start + MAX_PAGE_FACTS).min(if start < kept { kept } else { end });
            (start, kept, end, topic.ordinals[start..page_end].to_vec())
        };
        let facts = self.on_disk(move |this| this.fetch(wanted)).await?;
        let after = start + facts.len();
        let index = self.index();
        let topic = index.topics.get(&topic).unwrap_or(&none);
        let (is_last, is_kept) = (after == end, start < kept);
        Ok(TopicPage {
            facts,
            start: topic.cursor(start),
            next: topic.cursor(after),
            is_last,
            is_kept,
        })
    }

    /// The cursor after the facts of `topic` that lie within `limit`, unless the topic is unknown.
    pub fn end_of(&self, topic: Topic, limit: Position) -> Option<Cursor> {
        self.index().topics.get(&topic).map(|topic| topic.cursor(topic.count_within(limit)))
    }

    /// Whether the journal is known to have all that preceded `cursor` in the journal that gave it.
    pub fn holds(&self, topic: Topic, cursor: Cursor) -> bool {
        self.index().topics.get(&topic).unwrap_or(&TopicIndex::default()).holds(cursor)
    }

    /// Learns the cursors that another journal had in a `page` from `start`, as far as this one holds them.
    pub fn retrace(&self, topic: Topic, start: Cursor, page: &[Bytes]) {
        let page = Vec::from_iter(page.iter().map(|fact| self.id(fact)));
        let Index { ids, topics, .. } =
            &mut *self.index.write().expect("nothing panics while it writes the index");
        let Some(topic) = topics.get_mut(&topic).filter(|topic| topic.holds(start)) else { return };
        let mut sum = start.check;
        for id in page.into_iter().take_while(|id| ids.contains(id)) {
            sum = sum.wrapping_add(id);
            topic.subsets.insert(sum);
        }
    }

    /// Reads the first of the `wanted` facts, which ascend, and checks each against the index.
    fn fetch(&self, wanted: impl IntoIterator<Item = Ordinal>) -> Result<Vec<Bytes>> {
        self.length_in_place()?;
        let (mut facts, mut bytes) = (Vec::new(), 0);
        let (mut loaded, mut records) = (0..0, Vec::new());
        for ordinal in wanted {
            if !loaded.contains(&ordinal) {
                let extent = {
                    let extents = &self.index().extents;
                    extents[extents.partition_point(|extent| extent.facts.end <= ordinal)].clone()
                };
                records = self
                    .journal
                    .read(extent.bytes.start, extent.bytes.end - extent.bytes.start)?
                    .records;
                loaded = extent.facts;
            }
            let id = self.index().all.id(ordinal);
            let fact =
                records.get((ordinal - loaded.start) as usize).filter(|fact| self.id(fact) == id);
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
