//! A keeper's facts: its journal, with an index in memory.
//!
//! The journal holds each fact once, in the order in which this keeper got it, and none that came after the deletion
//! of its sweep. Any failure to write or read it is final: the keeper leaves its cluster, and opens the journal again.

mod compaction;
mod conditions;
mod lookup;
mod pages;
#[cfg(test)]
mod tests;
mod volume;

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tidelock_ledger::{Cursor, Error, Hash, Result, Topic, blocking};
use tokio::sync::{Mutex, Semaphore, watch};
use tracing::warn;

pub use self::conditions::Conditional;
pub use self::pages::{Reader, TopicPage};
use self::volume::Volume;
pub use self::volume::salvage;
use super::index::{Entry, FactId, Index, Ordinal, Part};
use crate::locked;
use crate::wire::{self, Position};

/// A voter keeps so much room set aside beyond its journal's end, so that full keepers can still merge.
pub const RESERVE_BYTES: u64 = 8 << 20;
/// Room is set aside in such steps.
const ROOM_STEP_BYTES: u64 = 256 << 10;
/// No fact needs more than this in the journal, beyond its own bytes.
const FRAMING_BYTES: u64 = 64;
const MAX_PAGE_FACTS: usize = 20_000;
/// Each thread that has ever read keeps megabytes.
const READS_AT_ONCE: usize = 16;
/// At least so many of the positions that clients have lately named are remembered.
const TOLD_POSITIONS: usize = 4096;

pub struct Facts {
    /// A compaction puts another in its place, so whatever uses ordinals takes it only once.
    volume: std::sync::Mutex<Arc<Volume>>,
    /// Held by the thread that appends, which goes on even if its caller is dropped.
    writer: Arc<Mutex<()>>,
    readers: Semaphore,
    failure: watch::Sender<Option<String>>,
    has_served: AtomicBool,
    /// The latest positions that clients have named, and those before.
    told: std::sync::Mutex<[HashSet<Position>; 2]>,
}

/// The facts that are about to be added with one sync.
#[derive(Default)]
struct Batch {
    facts: Vec<Bytes>,
    entries: Vec<Entry>,
    ids: HashSet<FactId>,
    deleted: HashSet<Hash>,
}

impl Batch {
    /// Leaves `fact` out if `volume` or the batch has it already, or has the deletion of its sweep.
    fn add(&mut self, fact: Bytes, volume: &Volume) -> Result<()> {
        let (entry, index) = (Entry::of(volume.id(&fact), &fact)?, volume.index());
        let is_deleted = |sweep| self.deleted.contains(&sweep) || index.is_deleted(sweep, u64::MAX);
        if !entry.mortal_sweep().is_some_and(is_deleted)
            && !index.contains(entry.id)
            && self.ids.insert(entry.id)
        {
            self.deleted.extend(entry.deleted_sweep());
            self.entries.push(entry);
            self.facts.push(fact);
        }
        Ok(())
    }

    fn write(&mut self, volume: &Volume) -> Result<()> {
        let Self { facts, entries, .. } = std::mem::take(self);
        volume.write(&facts, &entries)
    }
}

impl Facts {
    /// Reads the journal at `path`, and blocks. A damaged one is put aside, and replaced by what
    /// can be read of it. Also returns whether it was whole.
    pub fn open(path: &Path, key: [u8; 32]) -> Result<(Arc<Self>, bool)> {
        let (volume, is_whole) = match Volume::load(path, key) {
            Err(damage @ Error::Damaged(_)) => {
                let aside = salvage(path, |_| true)?;
                warn!(kept_as = %aside.display(), "{damage}; the other keepers will fill the gap");
                (Volume::load(path, key)?, false)
            }
            loaded => (loaded?, true),
        };
        let facts = Self {
            volume: Arc::new(volume).into(),
            writer: Arc::default(),
            readers: Semaphore::new(READS_AT_ONCE),
            failure: watch::Sender::new(None),
            has_served: AtomicBool::new(false),
            told: Default::default(),
        };
        Ok((facts.into(), is_whole))
    }

    fn volume(&self) -> Arc<Volume> {
        locked(&self.volume).clone()
    }

    fn ask<T>(&self, question: impl FnOnce(&Index) -> T) -> T {
        question(&self.volume().index())
    }

    pub fn position(&self) -> Position {
        self.ask(|index| index.position(index.count()))
    }

    pub fn journal_bytes(&self) -> u64 {
        self.ask(Index::end)
    }

    /// Notes that a round has shown this journal to have every fact that was confirmed before it.
    pub fn note_serving(&self) {
        self.has_served.store(true, SeqCst);
    }

    /// The position, if that has happened since the journal was opened, and it is still sound.
    pub fn served_position(&self) -> Option<Position> {
        (self.has_served.load(SeqCst) && !self.has_failed()).then(|| self.position())
    }

    /// The position once every append that has begun has ended.
    pub async fn settled_position(&self) -> Position {
        let _writer = self.writer.lock().await;
        self.position()
    }

    /// Positions that the journal has been at, from the latest back in steps that double.
    pub fn past_positions(&self) -> Vec<Position> {
        self.ask(|index| {
            let counts =
                (0..u64::BITS).map_while(|step| index.count().checked_sub((1 << step) - 1));
            counts.map(|count| index.position(count)).collect()
        })
    }

    /// Whether the journal begins with exactly the facts of `position`. A compaction forgets the positions
    /// before its deletions.
    pub fn has_been_at(&self, position: Position) -> bool {
        self.ask(|index| index.count_at(position).is_some())
    }

    /// The same for a position that a client was told. Those of idle workers outlast a compaction, or all of them
    /// would offer their receipts at once.
    pub fn knows(&self, position: Position) -> bool {
        let has_been_at = self.has_been_at(position);
        let [latest, earlier] = &mut *locked(&self.told);
        let knows = has_been_at || latest.contains(&position) || earlier.contains(&position);
        if knows && latest.insert(position) && latest.len() >= TOLD_POSITIONS {
            *earlier = std::mem::take(latest);
        }
        knows
    }

    pub fn needs_input(&self, hash: Hash) -> bool {
        self.ask(|index| index.needs_input(hash))
    }

    /// Whether `sweep` had been deleted at the confirmed position `limit`.
    pub fn is_deleted(&self, sweep: Hash, limit: Position) -> Result<bool> {
        self.ask(|index| Ok(index.is_deleted(sweep, count_at(index, limit)?)))
    }

    /// Those of `facts` that the journal would take, each once.
    pub fn lacking(&self, facts: Vec<Bytes>) -> Vec<Bytes> {
        let (volume, mut batch) = (self.volume(), Batch::default());
        for fact in facts {
            // What can't be decoded is for the write to judge.
            if batch.add(fact.clone(), &volume).is_err() {
                batch.facts.push(fact);
            }
        }
        batch.facts
    }

    /// Sets aside room for `groups` of facts and `spare_bytes` more. Fails if the disk is full, which does the journal no harm.
    pub async fn make_room(
        self: &Arc<Self>,
        groups: &[Vec<Bytes>],
        spare_bytes: u64,
    ) -> Result<()> {
        let bytes: u64 =
            groups.iter().flatten().map(|fact| fact.len() as u64 + FRAMING_BYTES).sum();
        let (volume, failed) = (self.volume(), Error::io("make room in the journal"));
        let start = volume.index().end();
        let end = start + bytes + spare_bytes;
        if volume.journal.file().metadata().map_err(&failed)?.blocks() * 512 >= end {
            return Ok(());
        }
        let length = end + ROOM_STEP_BYTES - start;
        match blocking(move || {
            fallocate(volume.journal.file(), FallocateFlags::KEEP_SIZE, start, length)
        })
        .await
        {
            Err(full @ (Errno::NOSPC | Errno::DQUOT)) => Err(failed(full.into())),
            // The write will meet any other error that matters.
            _ => Ok(()),
        }
    }

    /// Adds the facts that are new with one sync, and one more for each record of [`Conditional`] facts. Returns the
    /// position after each of the `groups`.
    pub async fn append(self: &Arc<Self>, groups: Vec<Vec<Bytes>>) -> Result<Vec<Position>> {
        let writer = self.writer.clone().lock_owned().await;
        self.on_disk(move |volume| {
            let _writer = writer;
            let (mut batch, mut counts) = (Batch::default(), Vec::new());
            for group in groups {
                for record in group {
                    let Some(conditionals) = Conditional::decode_all(&record) else {
                        batch.add(record, volume)?;
                        continue;
                    };
                    batch.write(volume)?;
                    for conditional in conditionals? {
                        let fact = conditional.fact_if_met(&volume.index());
                        fact.map_or(Ok(()), |fact| batch.add(fact, volume))?;
                    }
                }
                counts.push(volume.index().count() + batch.facts.len() as u64);
            }
            batch.write(volume)?;
            Ok(counts.into_iter().map(|count| volume.index().position(count)).collect())
        })
        .await
    }

    /// Returns the first facts after the position `from`, about one message's worth, and the position after them. They
    /// end at `to`, or after `at_most` facts.
    pub async fn read(
        self: &Arc<Self>,
        (from, to): (Position, Position),
        at_most: Option<usize>,
    ) -> Result<(Vec<Bytes>, Position)> {
        let volume = self.volume();
        let (start, end) = {
            let index = volume.index();
            let end = count_at(&index, to)?;
            (index.count_at_most(from).min(end), end)
        };
        let wanted = (start as Ordinal..end as Ordinal).take(at_most.unwrap_or(MAX_PAGE_FACTS));
        let facts = self.fetch(&volume, wanted.collect()).await?;
        let next = volume.index().position(start + facts.len() as u64);
        Ok((facts, next))
    }

    pub fn count_of(&self, topic: Topic) -> usize {
        self.ask(|index| index.view(Part::Topic(topic)).ordinals.len())
    }

    /// Returns the sweeps of whose runs there is a fact beyond the position `heard`, and moves that to the end.
    pub fn take_changed_sweeps(&self, heard: &mut Position) -> Vec<Hash> {
        self.ask(|index| {
            let before = std::mem::replace(heard, index.position(index.count()));
            index.sweeps_changed_since(index.count_at_most(before)).collect()
        })
    }

    /// The cursor after the facts of `topic` that lie within `limit`, unless the topic is unknown.
    pub fn end_of(&self, topic: Topic, limit: Position) -> Result<Option<Cursor>> {
        self.ask(|index| {
            let (view, count) = (index.view(Part::Topic(topic)), count_at(index, limit)?);
            Ok((!view.ordinals.is_empty()).then(|| view.cursor(view.count_within(count))))
        })
    }

    /// As [`Index::holds`].
    pub fn holds(&self, topic: Topic, cursor: Cursor) -> bool {
        self.ask(|index| index.holds(topic, cursor))
    }

    /// As [`Index::retrace`].
    pub fn retrace(&self, topic: Topic, start: Cursor, page: &[Bytes]) {
        let volume = self.volume();
        let page = Vec::from_iter(page.iter().map(|fact| volume.id(fact)));
        volume.index_mut().retrace(topic, start, &page);
    }

    /// As [`Volume::fetch`].
    async fn fetch(
        self: &Arc<Self>,
        volume: &Arc<Volume>,
        wanted: Vec<Ordinal>,
    ) -> Result<Vec<Bytes>> {
        let volume = volume.clone();
        self.on_disk(move |_| volume.fetch(wanted)).await
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Volume) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let this = self.clone();
        blocking(move || {
            let failure = this.failure.borrow().clone();
            failure.map_or_else(
                || work(&this.volume()).inspect_err(|error| this.fail(error)),
                |failure| Err(wire::unavailable(failure)),
            )
        })
        .await
    }

    /// Makes the keeper open the journal again.
    pub fn fail(&self, error: &Error) {
        self.failure.send_replace(Some(error.to_string()));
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

/// As [`Index::count_at`], for a position that the journal has had a moment ago.
fn count_at(index: &Index, position: Position) -> Result<u64> {
    index.count_at(position).ok_or_else(|| wire::unavailable("its journal has just been compacted"))
}
