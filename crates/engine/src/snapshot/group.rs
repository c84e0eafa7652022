//! Saves one *group*: the real processes of a host, or a pack.
//!
//! It takes all that Linux says a process has mapped, outside the parts that every new shim has anyway. So it needn't
//! know whether a guest is native, counted or packed. Parked pages are saved as if they had come back.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

use rangemap::{RangeMap, RangeSet};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tidelock_protocol::layout::{CODE_CACHE, HEAP, PAGE_BYTES, SHIM, USER_END};
use tidelock_protocol::parking::{HEAP_LIST, MAX_PAGES, OWN_LIST, ParkedPage, State};
use tidelock_protocol::snapshot::{MappedFile, Mapping, Portrait, ProcessPortrait};
use zerocopy::{FromZeros, IntoBytes};

use super::pages::{Blob, PageWriter, StoredPage};
use super::process::Process;
use crate::parking::ParkedPages;

/// Where a shared heap's list of parked pages is in the host's memory file.
pub const HEAP_LIST_OFFSETS: Range<u64> = HEAP_LIST - HEAP.start..HEAP.end - HEAP.start;

#[derive(Serialize, Deserialize)]
pub struct Group {
    /// How much of the heap a process must reach before it can read the rest from the heap itself.
    pub heap_bytes: u64,
    /// In the order of their descriptors.
    pub memory_files: Vec<(i32, Blob)>,
    pub processes: Vec<SavedProcess>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedProcess {
    pub identity: Vec<u8>,
    /// At least as many as the pages of zeros that have had a store, and are left out.
    pub lost_zero_pages: u64,
    /// Both are in the order of their addresses. A pack's heap has pages, and no mapping.
    pub mappings: Vec<Mapping>,
    pub pages: Vec<StoredPage>,
}

/// What is the same all through a mapping, so that neighbours which continue each other are joined.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Traits {
    protection: u32,
    is_shared: bool,
    file: MappedFile,
    /// What is added to an address to give its offset in the file, if there is one.
    shift: Option<u64>,
}

pub struct Saver<'a> {
    pub writer: &'a PageWriter,
    pub parked: &'a ParkedPages,
    pub place: u64,
    pub is_pack: bool,
    /// See [`Process::own_pages`].
    pub may_scan: bool,
}

/// Returns the pages that are parked now, of a list with this `length`, which `read` gives.
fn parked_among(
    length: u32,
    read: impl FnOnce(&mut [u8]) -> io::Result<()>,
) -> io::Result<Vec<ParkedPage>> {
    let mut list = vec![ParkedPage::new_zeroed(); MAX_PAGES.min(length as usize)];
    if length > 0 {
        read(list.as_mut_bytes())?;
    }
    list.retain(|page| page.state() == State::Parked);
    Ok(list)
}

fn is_among(parked: &[ParkedPage], address: u64) -> bool {
    parked.binary_search_by_key(&address, |page| page.address()).is_ok()
}

impl Saver<'_> {
    pub fn save(&self, mut portrait: Portrait) -> io::Result<Group> {
        if portrait.processes.iter().any(|process| process.was_blind) {
            return Err(io::Error::other("a process has computed while Tidelock was stopped"));
        }
        let first = Process::new(portrait.processes.first().map_or(0, |first| first.pid))?;
        let (mut inodes, mut memory_files) = (Vec::new(), Vec::new());
        portrait.memory_files.sort_unstable();
        for fd in portrait.memory_files {
            let file = first.memory_file(fd)?;
            inodes.push((file.metadata()?.ino(), fd));
            memory_files.push((fd, self.save_memory_file(&file, portrait.heap_list_length)?));
        }
        let mut group = Group { heap_bytes: PAGE_BYTES, memory_files, processes: Vec::new() };
        for process in portrait.processes {
            let mut process = self.save_process(process, &inodes)?;
            let heap = self.place + HEAP.start..self.place + HEAP.end;
            for part in
                process.mappings.extract_if(.., |mapping| heap.contains(&mapping.pages.start))
            {
                if part.protection != 0 {
                    group.heap_bytes = part.pages.end - heap.start;
                }
            }
            group.processes.push(process);
        }
        Ok(group)
    }

    fn save_memory_file(&self, file: &File, list_length: u32) -> io::Result<Blob> {
        let parked =
            parked_among(list_length, |list| file.read_exact_at(list, HEAP_LIST_OFFSETS.start))?;
        let heap_start = self.place + HEAP.start;
        let is_wanted = |offset| {
            !HEAP_LIST_OFFSETS.contains(&offset) && !is_among(&parked, heap_start + offset)
        };
        let mut blob = self.writer.store_file(file, is_wanted)?;
        blob.pages.retain(|page| !page.is_zero() || page.address >= HEAP_LIST_OFFSETS.end);
        for mut page in self.save_parked(&parked)?.into_iter().filter(|page| !page.is_zero()) {
            page.address = page.address.wrapping_sub(heap_start);
            blob.pages.push(page);
        }
        blob.pages.sort_by_key(|page| page.address);
        Ok(blob)
    }

    fn save_parked(&self, parked: &[ParkedPage]) -> io::Result<Vec<StoredPage>> {
        self.writer.store(
            &Vec::from_iter(parked.iter().map(|page| page.address())),
            |ranges, into| {
                let first = parked.partition_point(|page| page.address() < ranges[0].start);
                let mut pages = into.as_chunks_mut().0.iter_mut().zip(&parked[first..]);
                pages.try_for_each(|(page, parked)| {
                    self.parked.read(*parked).map(|bytes| *page = bytes)
                })
            },
        )
    }

    /// The addresses at which a new shim has nothing, or not all.
    fn saved_addresses(&self) -> RangeSet<u64> {
        let mut addresses = RangeSet::from([0..SHIM.start, self.place + CODE_CACHE..USER_END]);
        if self.is_pack {
            addresses.insert(self.place + HEAP.start..self.place + HEAP.end);
        }
        addresses
    }

    fn save_process(
        &self,
        portrait: ProcessPortrait,
        inodes: &[(u64, i32)],
    ) -> io::Result<SavedProcess> {
        let (process, wanted) = (Process::new(portrait.pid)?, self.saved_addresses());
        let mut parked = parked_among(portrait.list_length, |list| {
            let entries = self.place + OWN_LIST..self.place + OWN_LIST + list.len() as u64;
            process.read(&[entries], list)
        })?;
        parked.retain(|page| wanted.contains(&page.address()));
        let layout = unparked_layout(process.mappings(&wanted, inodes)?, &parked);

        let is_unused_heap = |pages: &Range<u64>| pages.end == self.place + HEAP.end;
        let private =
            layout.iter().filter(|(pages, traits)| !traits.is_shared && !is_unused_heap(pages));
        let private = private.map(|(pages, _)| pages.clone()).collect();
        let mut own = process.own_pages(&private, self.may_scan)?;
        own.retain(|&address| !is_among(&parked, address));

        let mut pages = self.writer.store(&own, |ranges, into| process.read(ranges, into))?;
        let zeros = pages.iter().filter(|page| page.is_zero());
        let zeros = zeros.map(|page| page.address..page.address + PAGE_BYTES).collect();
        let mut lost_zero_pages =
            process.count_stored(&zeros, self.may_scan, portrait.has_forked)?;
        let parked = self.save_parked(&parked)?;
        lost_zero_pages += parked.iter().filter(|page| page.is_zero()).count() as u64;
        lost_zero_pages = lost_zero_pages.saturating_add(portrait.lost_zero_pages);
        pages.extend(parked);
        // Zeros must be kept where they hide a file's bytes.
        let is_in_file =
            |address| layout.get(&address).is_some_and(|traits| traits.file != MappedFile::None);
        pages.retain(|page| !page.is_zero() || is_in_file(page.address));
        pages.sort_by_key(|page| page.address);

        let mappings =
            layout.into_iter().map(|(pages, Traits { protection, is_shared, file, shift })| {
                let offset = shift.map_or(0, |shift| pages.start.wrapping_add(shift));
                Mapping { pages, protection, is_shared, file, offset }
            });
        let (identity, mappings) = (portrait.identity, mappings.collect());
        Ok(SavedProcess { identity, lost_zero_pages, mappings, pages })
    }
}

/// The `mappings` as they would be if no page were `parked`.
fn unparked_layout(mappings: Vec<Mapping>, parked: &[ParkedPage]) -> RangeMap<u64, Traits> {
    let mut layout = RangeMap::new();
    for Mapping { pages, protection, is_shared, file, offset } in mappings {
        let shift = (file != MappedFile::None).then(|| offset.wrapping_sub(pages.start));
        layout.insert(pages, Traits { protection, is_shared, file, shift });
    }
    for page in parked {
        if let Some(&traits) = layout.get(&page.address()) {
            let protection = page.protection();
            layout.insert(
                page.address()..page.address() + PAGE_BYTES,
                Traits { protection, ..traits },
            );
        }
    }
    layout
}

impl Group {
    pub fn pages(&self) -> impl Iterator<Item = &StoredPage> {
        let of_files = self.memory_files.iter().flat_map(|(_, blob)| &blob.pages);
        of_files.chain(self.processes.iter().flat_map(|process| &process.pages))
    }

    /// Returns how much more memory it may take once it is restored, when its processes share no page.
    pub fn unshared_bytes(&self) -> u64 {
        let pages = self.processes.iter().flat_map(|process| &process.pages);
        let mut seen = FxHashSet::default();
        pages.filter(|page| !seen.insert(page.address_and_key())).count() as u64 * PAGE_BYTES
    }
}
