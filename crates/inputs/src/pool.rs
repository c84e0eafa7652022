//! The contents that have been read, patched and put in shared memory, by their hash.
//!
//! Runs that follow each other in one process share a pool, so only the first pays for a file. A
//! pool knows no paths and no times. Each run finds the hashes of its own files, and what a hash
//! stands for can't change, so a run can't tell what was there before it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tidelock_patch::{Calls, Edit, Patch};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::{Content, Extent, Patched, TrapSite};
use zerocopy::IntoBytes;

use crate::coverage::Coverage;
use crate::memory::Memory;
use crate::symbols::{HEADER_BYTES, Symbols};
use crate::{Error, Hash, Listing, PatchCache, Result, lock};

/// Locked while it is filled, so that a big file holds up only those who want it.
type Slot = Arc<Mutex<Option<Entry>>>;

/// For each content, where its original and the parts of its patch lie, in the order in which they are made.
pub(crate) type Layout = BTreeMap<Hash, Vec<Extent>>;

#[derive(Debug)]
pub struct Pool {
    pub(crate) memory: Memory,
    calls: Calls,
    patches: Arc<Option<PatchCache>>,
    slots: Mutex<BTreeMap<Hash, Slot>>,
    /// It also has the places that are kept for the contents of a snapshot.
    layout: Mutex<Layout>,
    /// The number of the latest run.
    run: AtomicU64,
    pub(crate) has_symbols: bool,
    pub(crate) coverage: Option<Mutex<Coverage>>,
}

#[derive(Debug)]
struct Entry {
    content: Content,
    last_run: u64,
}

impl Pool {
    pub fn new(calls: Calls, patches: Option<PatchCache>) -> Result<Arc<Self>> {
        Ok(Arc::new(Self::over(Memory::new().map_err(Error::Memory)?, calls, patches)))
    }

    /// A pool in an empty file, from which `perf` can name guests' functions once
    /// [`crate::Inputs::write_symbols`] has been called.
    pub fn with_symbols(
        file: File,
        calls: Calls,
        patches: Option<PatchCache>,
    ) -> Result<Arc<Self>> {
        let memory = Memory::in_file(file).map_err(Error::Memory)?;
        memory.append(&[0; HEADER_BYTES]).map_err(Error::Memory)?;
        Ok(Arc::new(Self { has_symbols: true, ..Self::over(memory, calls, patches) }))
    }

    /// A pool whose programs with tables of lines have no page that runs natively, so that the translator sees
    /// all that runs of them.
    pub fn with_coverage(patches: Option<PatchCache>) -> Result<Arc<Self>> {
        let pool = Self::over(Memory::new().map_err(Error::Memory)?, Calls::Direct, patches);
        Ok(Arc::new(Self { coverage: Some(Mutex::default()), ..pool }))
    }

    fn over(memory: Memory, calls: Calls, patches: impl Into<Arc<Option<PatchCache>>>) -> Self {
        let (slots, layout, run) = Default::default();
        Self {
            memory,
            calls,
            patches: patches.into(),
            slots,
            layout,
            run,
            has_symbols: false,
            coverage: None,
        }
    }

    pub(crate) fn layout_of(&self, contents: impl Iterator<Item = Hash>) -> Layout {
        let layout = lock(&self.layout);
        contents.filter_map(|hash| Some((hash, layout.get(&hash)?.clone()))).collect()
    }

    /// Returns a pool in which the `wanted` contents lie just so, or will once they are inserted. That is this
    /// one, unless it has put one of them elsewhere, or something else in its place.
    pub(crate) fn laid_out_as(self: &Arc<Self>, wanted: &Layout) -> io::Result<Arc<Self>> {
        let mut layout = lock(&self.layout);
        let new =
            || wanted.iter().filter(|(hash, _)| !layout.contains_key(hash)).flat_map(|new| new.1);
        let start = new().map(|extent| extent.offset).min();
        let end = new().map(|extent| extent.offset + extent.length).max();
        if wanted
            .iter()
            .all(|(hash, extents)| layout.get(hash).is_none_or(|known| known == extents))
            && start
                .zip(end)
                .map_or(Ok(true), |(start, end)| self.memory.reserve_range(start..end))?
        {
            layout.extend(wanted.clone());
            return Ok(self.clone());
        }
        Arc::new(Self::over(Memory::new()?, self.calls, self.patches.clone())).laid_out_as(wanted)
    }

    /// `listing` has the files' names, but for those that guests wrote.
    pub(crate) fn write_symbols(&self, listing: &Listing) -> io::Result<()> {
        if !self.has_symbols {
            return Ok(());
        }
        let (paths, mut symbols) = (listing.contents(), Symbols::new());
        for (hash, slot) in lock(&self.slots).iter() {
            let Some(Entry { content, .. }) = *lock(slot) else { continue };
            let name = paths.get(hash).and_then(|path| path.as_path().file_name());
            let name = name.map_or("written by a guest".into(), OsStr::to_string_lossy);
            symbols.add_file(&name, &self.memory.read(content.original)?, content);
        }
        symbols.finish(&self.memory)
    }

    pub(crate) fn begin_run(&self) {
        self.run.fetch_add(1, Relaxed);
    }

    /// About how much memory the contents take that the latest run did not ask for.
    pub fn unused_bytes(&self) -> u64 {
        let unused = |entry: &Entry| entry.last_run != self.run.load(Relaxed);
        let bytes = |Entry { content, .. }: &Entry| {
            let copies = content.patched.map_or(0, |patched| 2 * patched.code.length);
            content.original.length.next_multiple_of(PAGE_BYTES) + copies
        };
        let slots = lock(&self.slots);
        slots
            .values()
            .filter_map(|slot| lock(slot).as_ref().filter(|it| unused(it)).map(bytes))
            .sum()
    }

    pub(crate) fn get(&self, hash: Hash) -> Option<Content> {
        let slot = Arc::clone(lock(&self.slots).get(&hash)?);
        lock(&slot).as_mut().map(|entry| self.touch(entry))
    }

    /// `hash` must be that of `bytes`.
    pub(crate) fn insert(&self, hash: Hash, bytes: Vec<u8>) -> Result<Content> {
        let slot = self.slot(hash);
        match &mut *lock(&slot) {
            Some(entry) => Ok(self.touch(entry)),
            empty => self.fill(empty, hash, self.patch(hash, &bytes, self.calls), bytes),
        }
    }

    /// Takes no memory for a program that needs no patch.
    pub(crate) fn insert_if_patched(
        &self,
        hash: Hash,
        program: Vec<u8>,
    ) -> Result<Option<Content>> {
        self.coverage.iter().for_each(|coverage| _ = lock(coverage).admit(hash, &program));
        let slot = self.slot(hash);
        match &mut *lock(&slot) {
            Some(entry) => Ok(entry.content.patched.map(|_| self.touch(entry))),
            empty => {
                let patch = self.patch(hash, &program, self.calls).filter(Patch::changes_code);
                patch.map(|patch| self.fill(empty, hash, Some(patch), program)).transpose()
            }
        }
    }

    fn slot(&self, hash: Hash) -> Slot {
        Arc::clone(lock(&self.slots).entry(hash).or_default())
    }

    fn patch(&self, hash: Hash, bytes: &[u8], calls: Calls) -> Option<Patch> {
        match &*self.patches {
            Some(cache) => cache.patch(hash, bytes, calls),
            None => tidelock_patch::patch(bytes, calls),
        }
    }

    fn fill(
        &self,
        slot: &mut Option<Entry>,
        hash: Hash,
        mut patch: Option<Patch>,
        bytes: Vec<u8>,
    ) -> Result<Content> {
        let coverage = self.coverage.as_ref().filter(|coverage| lock(coverage).admit(hash, &bytes));
        if let Some(patch) = patch.as_mut().filter(|_| coverage.is_some()) {
            (patch.native, patch.native_with_detours) = Default::default();
        }
        let kept = lock(&self.layout).get(&hash).cloned().unwrap_or_default();
        let made = RefCell::new(Vec::new());
        let put = |part: &[u8]| {
            let extent = match kept.get(made.borrow().len()) {
                None => self.memory.append(part)?,
                Some(kept) if kept.length == part.len() as u64 => {
                    self.memory.write_reserved(kept.offset, part)?
                }
                Some(_) => return Err(io::Error::other("a file is patched otherwise than before")),
            };
            made.borrow_mut().push(extent);
            Ok(extent)
        };
        let content = self.publish(hash, bytes, patch, &put).map_err(Error::Memory)?;
        lock(&self.layout).insert(hash, made.into_inner());
        coverage.iter().for_each(|coverage| lock(coverage).place(hash, content));
        Ok(self.touch(slot.insert(Entry { content, last_run: 0 })))
    }

    fn touch(&self, entry: &mut Entry) -> Content {
        entry.last_run = self.run.load(Relaxed);
        entry.content
    }

    fn publish(
        &self,
        hash: Hash,
        mut bytes: Vec<u8>,
        patch: Option<Patch>,
        put: &dyn Fn(&[u8]) -> io::Result<Extent>,
    ) -> io::Result<Content> {
        let original = put(&bytes)?;
        let patch = patch.unwrap_or_default();
        let append_runs = |runs: &[std::ops::Range<usize>]| {
            let bounds = runs.iter().flat_map(|pages| [pages.start, pages.end]);
            put(Vec::from_iter(bounds).as_bytes())
        };
        let native = append_runs(&patch.native)?;
        if !patch.changes_code() {
            return Ok(Content { original, patched: None, native });
        }
        let page = PAGE_BYTES as usize;
        let code = patch.code.start / page * page..patch.code.end.next_multiple_of(page);
        let direct =
            (self.calls == Calls::InPlace).then(|| self.patch(hash, &bytes, Calls::Direct));
        let mut sites = Vec::new();
        let mut edited = |edits: &[Edit], unedited| {
            edits.iter().for_each(|edit| edit.apply(&mut bytes));
            sites.extend(patch.traps.iter().map(|trap| trap_site(&bytes, trap.offset)));
            let copy = &bytes[code.start..code.end.min(bytes.len())];
            io::Result::Ok(if edits.is_empty() { unedited } else { put(copy)?.offset })
        };
        let standalone = edited(&patch.traps, original.offset + code.start as u64)?;
        let fast = edited(&patch.detours, standalone)?;
        let direct = direct.flatten().map_or(Ok(fast), |direct| edited(&direct.detours, fast))?;
        sites.sort_by_key(|site| site.offset);
        sites.dedup_by_key(|site| (site.offset, site.bytes));
        let patched = Patched {
            code: Extent { offset: code.start as u64, length: code.len() as u64 },
            standalone,
            fast,
            direct,
            fast_native: append_runs(&patch.native_with_detours)?,
            traps: put(sites.as_bytes())?,
            trampolines: put(&patch.trampolines)?,
            trampolines_address: patch.trampolines_address,
        };
        Ok(Content { original, patched: Some(patched), native })
    }
}

fn trap_site(file: &[u8], offset: usize) -> TrapSite {
    let byte =
        |at: usize| *file.get((offset + at).wrapping_sub(TrapSite::BYTES_BEFORE)).unwrap_or(&0);
    TrapSite { offset: offset as u64, bytes: std::array::from_fn(byte) }
}
