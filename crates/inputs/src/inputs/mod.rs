//! Answers the guests' questions, each once, and writes the answers down.

mod saved;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};

use tidelock_protocol::lower::{Answer, Content, Question, push_entry};

pub use self::saved::{Refuted, SavedInputs};
use crate::source::Found;
use crate::{Change, Covered, Error, Fact, Hash, Listing, Name, Pool, Result, Source, lock};

/// Locked while its answer is found, so that a big file holds up only those who want it.
type Slot = Arc<Mutex<Option<Answer>>>;

/// The inputs of one run.
#[derive(Debug)]
pub struct Inputs {
    source: Source,
    /// Only restoring replaces it.
    pool: Mutex<Arc<Pool>>,
    /// The contents that guests have been given, and for each whether a guest wrote it.
    given: Mutex<BTreeMap<Hash, bool>>,
    slots: Mutex<BTreeMap<(Question, Name), Slot>>,
    listing: Mutex<Listing>,
    is_lenient: bool,
}

impl Inputs {
    pub fn new(source: Source, pool: Arc<Pool>) -> Self {
        pool.begin_run();
        Self::in_pool(source, pool)
    }

    fn in_pool(source: Source, pool: Arc<Pool>) -> Self {
        let (given, slots, listing) = Default::default();
        Self { source, pool: Mutex::new(pool), given, slots, listing, is_lenient: false }
    }

    /// For a run that nobody will repeat. What can't be read is then denied, and answers may disagree.
    pub fn lenient(self) -> Self {
        Self { is_lenient: true, ..self }
    }

    pub fn pool(&self) -> Arc<Pool> {
        lock(&self.pool).clone()
    }

    /// The pool, for a content that guests are about to be given.
    fn pool_for(&self, hash: Hash, is_written: bool) -> Arc<Pool> {
        *lock(&self.given).entry(hash).or_default() |= is_written;
        self.pool()
    }

    /// Says that so many more processes map the answers. That decides what is worth making fast.
    pub fn count_processes(&self, more: u64) {
        self.pool().memory.count_processes(more);
    }

    /// The memory in which the answers' extents lie: read-only, and closed on `exec`.
    pub fn descriptor(&self) -> io::Result<OwnedFd> {
        self.pool().memory.read_only().try_clone_to_owned()
    }

    /// The descriptors of so many [mirrors](tidelock_protocol::layout::MAX_MIRRORS) of that memory. They are open for as
    /// long as the pool lasts. There are none if `perf` is to name what guests map.
    pub fn mirrors(&self, count: usize) -> io::Result<Vec<std::os::fd::RawFd>> {
        self.pool().memory.mirrors(if self.pool().has_symbols { 0 } else { count })
    }

    pub fn answer(&self, question: Question, path: &[u8]) -> Result<Answer> {
        let path = Name::from(path);
        let slot = Arc::clone(lock(&self.slots).entry((question, path.clone())).or_default());
        let mut slot = lock(&slot);
        if let Some(answer) = *slot {
            return Ok(answer);
        }
        if let Some((hash, content)) = self.find_without_reading(question, &path) {
            self.record(question, &path, &Fact::Blake3(hash), content.original.length)?;
            return Ok(*slot.insert(Answer::Content(content)));
        }
        let found = self.source.look(question, &path).and_then(|found| {
            match self.record(question, &path, &found.fact, found.bytes.len() as u64) {
                // The kernel relies on a file's size.
                Err(error) if !self.is_lenient || question == Question::Content => Err(error),
                _ => Ok(found),
            }
        });
        let found = if self.is_lenient { found.unwrap_or(Fact::Denied.into()) } else { found? };
        Ok(*slot.insert(self.publish(found)?))
    }

    /// What a file holds, off the record. Nothing may depend on that until [`Self::record_content`] has agreed.
    pub fn peek(&self, path: &Name) -> Result<(Fact, Vec<u8>)> {
        self.source.look(Question::Content, path).map(|found| (found.fact, found.bytes))
    }

    /// Adds a file to the run's inputs, for a reader that is no guest.
    pub fn record_content(&self, path: &Name) -> Result<Fact> {
        let (fact, bytes) = self.peek(path)?;
        self.record(Question::Content, path, &fact, bytes.len() as u64).map(|()| fact)
    }

    /// Adds a file to the run's inputs and returns its bytes, unless it may not be read, or is no longer
    /// what guests were told.
    pub fn take_if_unchanged(&self, path: &Name) -> Result<Option<Vec<u8>>> {
        match self.peek(path) {
            Ok((fact @ Fact::Blake3(_), bytes)) => {
                let recorded = self.record(Question::Content, path, &fact, bytes.len() as u64);
                Ok(recorded.is_ok().then_some(bytes))
            }
            Ok(_) | Err(Error::Unrecorded { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Only a listing can give a file's hash unread. A real file is read and hashed by every run,
    /// because it can change while its size and all its times stay the same.
    fn find_without_reading(&self, question: Question, path: &Name) -> Option<(Hash, Content)> {
        let hash = (question == Question::Content).then(|| self.source.recorded_hash(path))??;
        Some((hash, self.pool_for(hash, false).get(hash)?))
    }

    /// The patched copy of a program that a guest has written, or `Missing` if it needs none.
    /// It follows from the run itself, so it is no input and isn't recorded.
    pub fn patch_written(&self, program: Vec<u8>) -> Result<Answer> {
        let hash = Hash::of(&program);
        let content = self.pool_for(hash, true).insert_if_patched(hash, program)?;
        Ok(content.map_or(Answer::Missing, Answer::Content))
    }

    /// Completes the file of a [`Pool::with_symbols`]. It does nothing to any other pool.
    pub fn write_symbols(&self) -> Result<()> {
        self.pool().write_symbols(&lock(&self.listing)).map_err(Error::Memory)
    }

    /// Notes the basic blocks that a host has sent, if the pool is one [with coverage](Pool::with_coverage).
    pub fn add_coverage(&self, blocks: &[u8]) {
        self.pool().coverage.iter().for_each(|coverage| lock(coverage).add(blocks));
    }

    /// Returns what has been noted since the last call.
    pub fn take_coverage(&self) -> Vec<Covered> {
        self.pool()
            .coverage
            .iter()
            .flat_map(|coverage| lock(coverage).take(&self.listing()))
            .collect()
    }

    /// Everything asked so far.
    pub fn listing(&self) -> Listing {
        lock(&self.listing).clone()
    }

    /// Forgets what has been asked since the listing was `earlier`, by guests that are all gone.
    pub fn go_back_to(&self, earlier: Listing) {
        lock(&self.slots).retain(|(question, path), _| earlier.get(*question, path).is_some());
        *lock(&self.listing) = earlier;
        self.take_coverage();
    }

    /// Fails if the files changed under the run in a way that no replay could repeat.
    fn record(&self, question: Question, path: &Name, fact: &Fact, bytes: u64) -> Result<()> {
        let mut listing = lock(&self.listing);
        if let Some(change) = contradiction(&listing, question, path, fact, bytes) {
            return Err(change.into());
        }
        listing.insert(question, path, fact.clone())
    }

    fn publish(&self, found: Found) -> Result<Answer> {
        Ok(match found.fact {
            Fact::Missing => Answer::Missing,
            Fact::Denied => Answer::Denied,
            Fact::File { size, executable, modified } => {
                Answer::File { size, executable, modified }
            }
            Fact::Directory => Answer::Directory,
            Fact::Symlink(target) => {
                Answer::Symlink { target: self.intern(target.as_bytes().into())?.original }
            }
            Fact::Entries(entries) => {
                let mut bytes = Vec::new();
                for (name, kind) in entries {
                    push_entry(&mut bytes, name.as_bytes(), kind);
                }
                Answer::Listing { entries: self.intern(bytes)?.original }
            }
            Fact::Owner { names, mode } => {
                Answer::Owner { names: self.intern(names.into())?.original, mode }
            }
            Fact::Links(others) => {
                let paths = Vec::from_iter(others.iter().map(Name::as_bytes)).join(&0);
                Answer::Links { paths: self.intern(paths)?.original }
            }
            Fact::Blake3(hash) => {
                Answer::Content(self.pool_for(hash, false).insert(hash, found.bytes)?)
            }
        })
    }

    fn intern(&self, bytes: Vec<u8>) -> Result<Content> {
        let hash = Hash::of(&bytes);
        self.pool_for(hash, false).insert(hash, bytes)
    }
}

/// A guest learns of one file by several questions, asked at different times. Finds an answer that
/// no single state of the files could give together with the earlier ones. If `fact` is a
/// content, `bytes` is its size.
fn contradiction(
    listing: &Listing,
    question: Question,
    path: &Name,
    fact: &Fact,
    bytes: u64,
) -> Option<Change> {
    let change =
        |before: &Fact, now| Some(Change { path: path.clone(), before: before.clone(), now });
    match (question, listing.get(Question::Stat, path), fact) {
        (Question::Content, Some(before @ Fact::File { .. }), Fact::Missing)
        | (Question::List, Some(before @ Fact::Directory), Fact::Missing) => {
            change(before, Fact::Missing)
        }
        (_, Some(before @ &Fact::File { size, executable, modified }), Fact::Blake3(_))
            if size != bytes =>
        {
            change(before, Fact::File { size: bytes, executable, modified })
        }
        (Question::Stat, _, now) => listing.disagreement_with_parent(path, now),
        (Question::List, _, Fact::Entries(entries)) => {
            listing.disagreement_with_children(path, entries)
        }
        _ => None,
    }
}
