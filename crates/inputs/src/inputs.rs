//! Answers the guests' questions, each once, and writes the answers down.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidelock_patch::{Calls, Edit, Patch};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::{Answer, Content, Extent, Patched, Question, push_entry};

use crate::memory::Memory;
use crate::source::Found;
use crate::{Change, Error, Fact, Hash, Listing, Name, Result, Source};

/// Choices that change speed, never a result.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whether call sites jump straight into the shim. If not, every call traps.
    pub fast_path: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self { fast_path: true }
    }
}

/// Locked while its answer is found, so that a big file holds up only those who want it.
type Slot = Arc<Mutex<Option<Answer>>>;

#[derive(Debug)]
pub struct Inputs {
    source: Source,
    calls: Calls,
    memory: Memory,
    slots: Mutex<BTreeMap<(Question, Name), Slot>>,
    written: Mutex<BTreeMap<Hash, Slot>>,
    listing: Mutex<Listing>,
}

impl Inputs {
    pub fn new(source: Source, options: Options) -> Result<Self> {
        Self::with_calls(source, if options.fast_path { Calls::Direct } else { Calls::Trapped })
    }

    /// Leaves the code before each `syscall` where it is, for breakpoints and steps.
    pub fn for_debugging(source: Source) -> Result<Self> {
        Self::with_calls(source, Calls::InPlace)
    }

    fn with_calls(source: Source, calls: Calls) -> Result<Self> {
        let memory = Memory::new().map_err(Error::Memory)?;
        let (slots, written, listing) = Default::default();
        Ok(Self { source, calls, memory, slots, written, listing })
    }

    /// Says that so many more processes map the answers. That decides what is worth making fast.
    pub fn count_processes(&self, more: u64) {
        self.memory.count_processes(more);
    }

    /// The memory in which the answers' extents lie: read-only, and closed on `exec`.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.memory.read_only()
    }

    pub fn answer(&self, question: Question, path: &[u8]) -> Result<Answer> {
        let path = Name::from(path);
        let slot = Arc::clone(lock(&self.slots).entry((question, path.clone())).or_default());
        let mut slot = lock(&slot);
        if let Some(answer) = *slot {
            return Ok(answer);
        }
        let found = self.source.look(question, &path)?;
        self.record(question, &path, &found)?;
        Ok(*slot.insert(self.publish(found).map_err(Error::Memory)?))
    }

    /// The patched copy of a program that a guest has written, or `Missing` if it needs none.
    /// It follows from the run itself, so it is no input and isn't recorded.
    pub fn patch_written(&self, program: Vec<u8>) -> Result<Answer> {
        let slot = Arc::clone(lock(&self.written).entry(Hash::of(&program)).or_default());
        let mut slot = lock(&slot);
        if let Some(answer) = *slot {
            return Ok(answer);
        }
        let patch = tidelock_patch::patch(&program, self.calls);
        let content = patch.map(|patch| self.publish_file(program, Some(patch))).transpose();
        Ok(*slot.insert(content.map_err(Error::Memory)?.map_or(Answer::Missing, Answer::Content)))
    }

    /// Everything asked so far.
    pub fn listing(&self) -> Listing {
        lock(&self.listing).clone()
    }

    /// Fails if the files changed under the run in a way that no replay could repeat.
    fn record(&self, question: Question, path: &Name, found: &Found) -> Result<()> {
        let mut listing = lock(&self.listing);
        if let Some(change) = contradiction(&listing, question, path, found) {
            return Err(change.into());
        }
        listing.insert(question, path, found.fact.clone())
    }

    fn publish(&self, found: Found) -> io::Result<Answer> {
        Ok(match found.fact {
            Fact::Missing => Answer::Missing,
            Fact::Denied => Answer::Denied,
            Fact::File { size, executable, modified } => {
                Answer::File { size, executable, modified }
            }
            Fact::Directory => Answer::Directory,
            Fact::Symlink(target) => {
                Answer::Symlink { target: self.memory.append(target.as_bytes())? }
            }
            Fact::Entries(entries) => {
                let mut bytes = Vec::new();
                for (name, kind) in entries {
                    push_entry(&mut bytes, name.as_bytes(), kind);
                }
                Answer::Listing { entries: self.memory.append(&bytes)? }
            }
            Fact::Blake3(_) => {
                let patch = tidelock_patch::patch(&found.bytes, self.calls);
                Answer::Content(self.publish_file(found.bytes, patch)?)
            }
        })
    }

    fn publish_file(&self, mut bytes: Vec<u8>, patch: Option<Patch>) -> io::Result<Content> {
        let original = self.memory.append(&bytes)?;
        let Some(patch) = patch else {
            return Ok(Content { original, patched: None });
        };
        let page = PAGE_BYTES as usize;
        let code = patch.code.start / page * page..patch.code.end.next_multiple_of(page);
        let mut edited = |edits: &[Edit], unedited| {
            edits.iter().for_each(|edit| edit.apply(&mut bytes));
            let copy = &bytes[code.start..code.end.min(bytes.len())];
            io::Result::Ok(if edits.is_empty() {
                unedited
            } else {
                self.memory.append(copy)?.offset
            })
        };
        let standalone = edited(&patch.traps, original.offset + code.start as u64)?;
        let patched = Patched {
            code: Extent { offset: code.start as u64, length: code.len() as u64 },
            standalone,
            fast: edited(&patch.detours, standalone)?,
            trampolines: self.memory.append(&patch.trampolines)?,
            trampolines_address: patch.trampolines_address,
        };
        Ok(Content { original, patched: Some(patched) })
    }
}

/// A guest learns of one file by several questions, asked at different times. Finds an answer that
/// no single state of the files could give together with the earlier ones.
fn contradiction(
    listing: &Listing,
    question: Question,
    path: &Name,
    found: &Found,
) -> Option<Change> {
    let change =
        |before: &Fact, now| Some(Change { path: path.clone(), before: before.clone(), now });
    match (question, listing.get(Question::Stat, path), &found.fact) {
        (Question::Content, Some(before @ Fact::File { .. }), Fact::Missing)
        | (Question::List, Some(before @ Fact::Directory), Fact::Missing) => {
            change(before, Fact::Missing)
        }
        (_, Some(before @ &Fact::File { size, executable, modified }), Fact::Blake3(_))
            if size != found.bytes.len() as u64 =>
        {
            change(before, Fact::File { size: found.bytes.len() as u64, executable, modified })
        }
        (Question::Stat, _, now) => listing.disagreement_with_parent(path, now),
        (Question::List, _, Fact::Entries(entries)) => {
            listing.disagreement_with_children(path, entries)
        }
        _ => None,
    }
}

/// A thread that panicked under one of these locks left its value whole.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
