//! Makes the real processes of a [group](super::group) again.
//!
//! The pages of a large process or heap are not copied. They are restored as [parked](crate::parking) pages whose slots
//! are in the snapshot's file, so a run reads only those that it touches.

use std::fs::File;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use tidelock_protocol::Instant;
use tidelock_protocol::layout::{HEAP, PAGE_BYTES};
use tidelock_protocol::parking::{ListHeader, OWN_LIST, ParkedPage};
use tidelock_protocol::snapshot::{Mapping, Step};
use zerocopy::IntoBytes;

use super::errand::Errand;
use super::group::{Group, HEAP_LIST_OFFSETS, SavedProcess};
use super::pages::{Blob, PageReader, StoredPage};
use super::process::Process;
use super::unusable;
use crate::Error;
use crate::parking::ParkedPages;

const READ_WRITE: u32 = (libc::PROT_READ | libc::PROT_WRITE) as u32;
/// After so many pages have been copied, some may be parked again to keep the run within its budget.
const STRIDE_PAGES: usize = 1024;
/// A process or a heap with fewer pages uses most of them at once, and a fault costs twice as much as a copy.
const MIN_PARKED_PAGES: usize = 64;
/// The same goes for a mapping, such as a library's data.
const MIN_PAGES_OF_MAPPING: usize = 4;

#[derive(Clone, Copy)]
pub struct Restorer<'a> {
    pub reader: &'a PageReader,
    /// The run's account, and the number of the file that guests can read, if pages are to be left there.
    pub parking: Option<(&'a ParkedPages, u32)>,
    /// The snapshot's time.
    pub at: Instant,
}

/// How the pages of a process come back.
#[derive(Default)]
struct Division {
    /// These are copied before any page is parked. Linux joins two pieces of a mapping again only if it had a page
    /// before it was split.
    first: Vec<StoredPage>,
    parked: Vec<ParkedPage>,
    /// These are copied afterwards.
    rest: Vec<StoredPage>,
}

impl Restorer<'_> {
    /// None of the `group`'s processes exists yet.
    pub fn restore(self, group: &Group, mut errand: Errand<'_>) -> Result<(), Error> {
        if errand.is_for_pack() {
            for &(fd, _) in &group.memory_files {
                errand.add_step(&Step::CreateMemoryFile(fd))?;
            }
        }
        errand.add_step(&Step::OpenHeap(group.heap_bytes))?;
        for (index, saved) in group.processes.iter().enumerate() {
            if index > 0 {
                errand.add_step(&Step::Fork)?;
            }
            for mapping in &saved.mappings {
                let protection = saved.protection_while_filled(mapping);
                errand.add_step(&Step::Map(Mapping { protection, ..mapping.clone() }))?;
            }
            let division = self.divide(saved);
            errand.add_step(&Step::OpenList(division.parked.len() as u32))?;
            let process = Process::new(errand.take_steps()?).map_err(unusable)?;
            let mut heap_list = ListHeader::EMPTY;
            for (fd, blob) in group.memory_files.iter().filter(|_| index == 0) {
                let heap = (!errand.is_for_pack()).then_some(errand.shared().place + HEAP.start);
                let file = process.memory_file(*fd).map_err(unusable)?;
                heap_list = self.fill_memory_file(blob, &file, heap).map_err(unusable)?;
            }
            self.fill_process(saved, division, &process, &mut errand)?;
            if index == 0 {
                errand.add_step(&Step::ParkHeap(heap_list))?;
            }
            for mapping in &saved.mappings {
                if saved.protection_while_filled(mapping) != mapping.protection {
                    errand.add_step(&Step::Protect(mapping.pages.clone(), mapping.protection))?;
                }
            }
            errand.add_step(&Step::NoteLostZeros(saved.lost_zero_pages))?;
            errand.add_step(&Step::Become(&saved.identity))?;
        }
        errand.add_step(&Step::Resume(self.at))?;
        errand.take_steps().map(drop)
    }

    /// If the `file` begins with a shared heap, that is at the address `heap`. Returns the header of the heap's list.
    fn fill_memory_file(
        self,
        blob: &Blob,
        file: &File,
        heap: Option<u64>,
    ) -> io::Result<ListHeader> {
        if let Some(((account, number), heap)) = self.parking.zip(heap) {
            let (mut parked, mut rest) = (Vec::new(), Blob { pages: Vec::new(), ..*blob });
            for &page in &blob.pages {
                match page.parked_in(number, heap.wrapping_add(page.address), READ_WRITE) {
                    Some(entry)
                        if (PAGE_BYTES..HEAP_LIST_OFFSETS.start).contains(&page.address) =>
                    {
                        parked.push(entry)
                    }
                    _ => rest.pages.push(page),
                }
            }
            if parked.len() >= MIN_PARKED_PAGES
                && let Some(header) = account.add_restored(&parked, None)
            {
                self.reader.load_file(&rest, file)?;
                file.write_all_at(parked.as_bytes(), HEAP_LIST_OFFSETS.start)?;
                return Ok(header);
            }
        }
        self.reader.load_file(blob, file).map(|()| ListHeader::EMPTY)
    }

    fn divide(self, saved: &SavedProcess) -> Division {
        let mut division = Division::default();
        let Some((_, number)) = self.parking else { return division };
        for mapping in &saved.mappings {
            let pages = saved.pages_in(&mapping.pages);
            let copied = if pages.len() < MIN_PAGES_OF_MAPPING { pages.len() } else { 1 };
            division.first.extend(&pages[..copied]);
            let protection = saved.protection_while_filled(mapping);
            for &page in &pages[copied..] {
                match page.parked_in(number, page.address, protection) {
                    Some(entry) => division.parked.push(entry),
                    None => division.rest.push(page),
                }
            }
        }
        if division.parked.len() < MIN_PARKED_PAGES { Division::default() } else { division }
    }

    fn fill_process(
        self,
        saved: &SavedProcess,
        Division { first, parked, rest }: Division,
        process: &Process,
        errand: &mut Errand<'_>,
    ) -> Result<(), Error> {
        let place = errand.shared().place;
        let copy = |pages| {
            self.reader.load(pages, |ranges, bytes| process.write(ranges, bytes)).map_err(unusable)
        };
        // A pack's heap has huge pages, of which parking could take parts that have yet to be written.
        let heap = place + HEAP.start..place + HEAP.end;
        copy(saved.pages_in(&heap))?;
        let mut uncounted_pages = saved.pages_in(&heap).len();
        let mut to_copy = [saved.pages_in(&(0..heap.start)), saved.pages_in(&(heap.end..u64::MAX))];
        if let Some((account, _)) = self.parking.filter(|_| !parked.is_empty())
            && let Some(header) = account.add_restored(&parked, Some(saved.mappings.len() as u64))
        {
            copy(&first)?;
            let (start, bytes) = (place + OWN_LIST, parked.as_bytes());
            let list = start..start + bytes.len() as u64;
            process.write(&[list], bytes).map_err(unusable)?;
            errand.add_step(&Step::Park(header))?;
            errand.take_steps()?;
            uncounted_pages += first.len() + bytes.len() / PAGE_BYTES as usize;
            to_copy = [&rest, &[]];
        }
        for pages in to_copy.iter().flat_map(|pages| pages.chunks(STRIDE_PAGES)).chain([&[][..]]) {
            copy(pages)?;
            errand.account_for((pages.len() + take(&mut uncounted_pages)) as u64 * PAGE_BYTES);
        }
        Ok(())
    }
}

impl SavedProcess {
    fn pages_in(&self, addresses: &Range<u64>) -> &[StoredPage] {
        let index_of = |address| self.pages.partition_point(|page| page.address < address);
        &self.pages[index_of(addresses.start)..index_of(addresses.end)]
    }

    /// Pages can only be written to a `mapping` that allows it.
    fn protection_while_filled(&self, mapping: &Mapping) -> u32 {
        let is_writable = mapping.protection & libc::PROT_WRITE as u32 != 0;
        if is_writable || self.pages_in(&mapping.pages).is_empty() {
            mapping.protection
        } else {
            READ_WRITE
        }
    }
}
