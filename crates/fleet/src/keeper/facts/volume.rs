//! One file of facts, with its [`Index`]. Every method blocks.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard, mpsc};
use std::{fs, thread};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use tidelock_ledger::{Chunk, Error, Id, Journal, Result};

use crate::keeper::index::{EXTENT_BYTES, Entry, FactId, Index, LOADING_THREADS, Ordinal};
use crate::wire::{self, BATCH_BYTES};

/// At the start, each thread decodes so many extents at a time.
const EXTENTS_PER_TURN: usize = 16;

pub struct Volume {
    pub path: PathBuf,
    pub journal: Journal,
    key: [u8; 32],
    index: RwLock<Index>,
    /// Set once a compacted file is to take its name. The reads that are under way go on.
    pub is_superseded: AtomicBool,
}

impl Volume {
    pub fn load(path: &Path, key: [u8; 32]) -> Result<Self> {
        let volume = Self::new(path, Journal::open(path)?, key, Index::default());
        // Whatever restored it from a backup need not have synced it.
        volume.journal.file().sync_all().map_err(Error::io("sync the journal"))?;
        // After a failed sync, Linux's cache shows bytes that the disk lacks.
        fadvise(volume.journal.file(), 0, None, Advice::DontNeed).ok();
        let mut index = volume.read_index()?;
        if !index.complete() {
            return Err(Error::Damaged(format!("{}, which repeats itself,", path.display())));
        }
        Ok(Self { index: index.into(), ..volume })
    }

    fn new(path: &Path, journal: Journal, key: [u8; 32], index: Index) -> Self {
        Self { path: path.into(), journal, key, index: index.into(), is_superseded: false.into() }
    }

    /// The volume that is to take this one's place.
    pub fn successor(&self, journal: Journal, index: Index) -> Self {
        Self::new(&self.path, journal, self.key, index)
    }

    /// Reads the file once. One thread checks its frames, others hash their facts in turn, and this one indexes them.
    fn read_index(&self) -> Result<Index> {
        thread::scope(|scope| {
            let (mut inboxes, mut outboxes) = (Vec::new(), Vec::new());
            for _ in 0..LOADING_THREADS {
                let (inbox, batches) = mpsc::sync_channel::<Result<Vec<Chunk>>>(1);
                let (done, outbox) = mpsc::sync_channel(1);
                let decode = |chunk: Chunk| Ok((self.entries(&chunk.records)?, chunk.next));
                scope.spawn(move || {
                    batches.into_iter().try_for_each(|batch| {
                        done.send(batch.and_then(|batch| {
                            Result::<Vec<_>>::from_iter(batch.into_iter().map(decode))
                        }))
                    })
                });
                inboxes.push(inbox);
                outboxes.push(outbox);
            }
            scope.spawn(move || {
                let mut offset = Some(0);
                for inbox in inboxes.iter().cycle() {
                    let Some(from) = offset else { return };
                    let batch = self.read_batch(from);
                    let last = batch.iter().flatten().last();
                    offset = last.filter(|last| !last.is_last).map(|last| last.next);
                    if inbox.send(batch).is_err() {
                        return;
                    }
                }
            });
            let mut index = Index::default();
            for batch in outboxes.iter().cycle().map_while(|outbox| outbox.recv().ok()) {
                for (entries, end) in batch? {
                    index.extend(&entries, end);
                }
            }
            Ok(index)
        })
    }

    fn read_batch(&self, offset: u64) -> Result<Vec<Chunk>> {
        let mut batch = vec![self.journal.read_once(offset, EXTENT_BYTES)?];
        while batch.len() < EXTENTS_PER_TURN
            && let Some(&Chunk { is_last: false, next, .. }) = batch.last()
        {
            batch.push(self.journal.read_once(next, EXTENT_BYTES)?);
        }
        Ok(batch)
    }

    pub fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read().expect("nothing panics while it writes the index")
    }

    pub fn index_mut(&self) -> RwLockWriteGuard<'_, Index> {
        self.index.write().expect("nothing panics while it writes the index")
    }

    pub fn id(&self, fact: &[u8]) -> FactId {
        let hash = blake3::keyed_hash(&self.key, fact);
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    pub fn entries(&self, facts: &[Bytes]) -> Result<Vec<Entry>> {
        facts.iter().map(|fact| Entry::of(self.id(fact), fact)).collect()
    }

    /// Adds `facts`, which are new, with one sync.
    pub fn write(&self, facts: &[Bytes], entries: &[Entry]) -> Result<()> {
        if !facts.is_empty() {
            self.journal.append(facts)?;
            let end = self.length_in_place()?;
            self.index_mut().extend(entries, end);
        }
        Ok(())
    }

    /// The file's length, unless it has been cut short, or its name now leads to another.
    pub fn length_in_place(&self) -> Result<u64> {
        let known_end = self.index().end();
        let held = self.journal.file().metadata().map_err(Error::io("look at the journal"))?;
        let named = self.path.metadata().map(|named| (named.dev(), named.ino()));
        let has_name = named.ok() == Some((held.dev(), held.ino()));
        if !has_name && !self.is_superseded.load(SeqCst) || held.len() < known_end {
            return Err(Error::Replaced(self.path.display().to_string()));
        }
        Ok(held.len())
    }

    /// Reads the first of the `wanted` facts, which ascend, and checks each against the index.
    pub fn fetch(&self, wanted: impl IntoIterator<Item = Ordinal>) -> Result<Vec<Bytes>> {
        self.length_in_place()?;
        let (mut facts, mut bytes) = (Vec::new(), 0);
        let (mut loaded, mut records) = (0..0, Vec::new());
        for ordinal in wanted {
            if !loaded.contains(&u64::from(ordinal)) {
                let extent = self.index().extent_of(ordinal);
                let length = extent.bytes.end - extent.bytes.start;
                records = self.journal.read(extent.bytes.start, length)?.records;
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
}

/// Replaces the journal by one with all that can be read of it, and `is_wanted`. Returns the old file's new name.
pub fn salvage(path: &Path, is_wanted: impl Fn(&Bytes) -> bool) -> Result<PathBuf> {
    let failed = Error::io(format!("replace {}", path.display()));
    let (mut records, mut seen, mut deleted) = (Vec::new(), HashSet::new(), HashSet::new());
    for record in Journal::open(path)?.salvage()?.records.into_iter().filter(is_wanted) {
        let entry = Entry::of(0, &record)?;
        deleted.extend(entry.deleted_sweep());
        if entry.mortal_sweep().is_none_or(|sweep| !deleted.contains(&sweep))
            && seen.insert(record.clone())
        {
            records.push(record);
        }
    }
    let draft = path.with_extension("new");
    fs::write(&draft, []).map_err(&failed)?;
    let journal = Journal::open(&draft)?;
    wire::batches(&records, BATCH_BYTES).try_for_each(|batch| journal.append(batch).map(drop))?;
    let aside = path.with_extension(format!("damaged-{}", Id::random()));
    fs::hard_link(path, &aside).and_then(|()| fs::rename(&draft, path)).map_err(&failed)?;
    Ok(aside)
}
