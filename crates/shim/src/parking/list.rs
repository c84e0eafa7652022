//! A list of parked pages, and the real calls that take them away and bring them back.

use core::cell::Cell;
use core::ops::Range;
use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::{PROT_NONE, PROT_READ, PROT_WRITE};
use syscalls::{Errno, Sysno};
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{ListHeader, OWN_LIST, Page, ParkedPage, Slot, State};
use xxhash_rust::xxh3::xxh3_64;

use super::{board, charged, state};
use crate::linux::{self, blame_machine};
use crate::place;

pub const READ_WRITE: u32 = PROT_READ | PROT_WRITE;
/// Each fault that follows on from the last brings back twice as many pages, up to this.
const MAX_PAGES_A_FAULT: usize = 16;
/// Only one fault in so many is timed, since that takes two more real calls.
const FAULTS_A_SAMPLE: u64 = 31;

/// Parked pages that lie side by side.
pub type Run = &'static [Cell<ParkedPage>];

#[derive(Clone, Copy)]
pub struct List {
    pub header: &'static Cell<ListHeader>,
    /// The address of the entries.
    pub start: u64,
}

impl List {
    /// That of the process's private pages. A fork copies it with them.
    pub fn own() -> Self {
        Self { header: &state().header, start: place::at(OWN_LIST) }
    }

    pub fn entries(self) -> &'static [Cell<ParkedPage>] {
        // SAFETY: so many are accessible, and only a visit replaces them, which no user of a list lets in.
        unsafe { core::slice::from_raw_parts(self.start as _, self.header.get().length as usize) }
    }

    /// The pages that hold the entries.
    pub fn room(self) -> Range<u64> {
        let bytes = self.header.get().length as usize * size_of::<ParkedPage>();
        self.start..self.start + (bytes as u64).next_multiple_of(PAGE_BYTES)
    }

    fn index_of(self, address: u64) -> usize {
        self.entries().partition_point(|entry| entry.get().address() < address)
    }

    /// The runs of parked pages among `pages`.
    pub fn runs(self, pages: Range<u64>) -> impl Iterator<Item = Run> {
        let entries = &self.entries()[self.index_of(pages.start)..self.index_of(pages.end)];
        entries.chunk_by(are_joined).filter(|run| is_parked(&run[0]))
    }

    /// The addresses around `page` that lie between two parked pages.
    pub fn gap_around(self, page: u64) -> Range<u64> {
        let (below, above) = self.entries().split_at(self.index_of(page));
        let start = below.iter().rfind(|entry| is_parked(entry));
        let end = above.iter().find(|entry| is_parked(entry));
        start.map_or(0, |entry| entry.get().address() + PAGE_BYTES)
            ..end.map_or(u64::MAX, |entry| entry.get().address())
    }

    /// Brings `page` back, and returns whether it was parked.
    pub fn fault(self, page: u64) -> bool {
        let (entries, at) = (self.entries(), self.index_of(page));
        if !entries.get(at).is_some_and(|entry| entry.get().address() == page && is_parked(entry)) {
            return false;
        }
        let splits_run = |index: usize| {
            (1..entries.len()).contains(&index) && are_joined(&entries[index - 1], &entries[index])
        };
        let (last_end, last_count) = state().last_fault.get();
        let count = if page == last_end { (2 * last_count).min(MAX_PAGES_A_FAULT) } else { 1 };
        let end = (at + 1..at + count).find(|&index| !splits_run(index)).unwrap_or(at + count);
        let mut chosen = at..end;
        // A hole in a run costs two real mappings. With none to spare, the run is shortened from its nearer end.
        if splits_run(at) && splits_run(end) {
            let header = self.header.get();
            if let Some(spare_mappings) = header.spare_mappings.checked_sub(2) {
                self.header.set(ListHeader { spare_mappings, ..header });
            } else {
                let is_inside = |&more: &usize| splits_run(at - more) && splits_run(end + more);
                let more = (0..=at).take_while(is_inside).count();
                chosen = if splits_run(end + more) { at - more..end } else { at..end + more };
            }
        }
        let run = &entries[chosen];
        state().last_fault.set((pages_of(run).end, run.len()));
        state().faults.update(|faults| faults + 1);
        let work = || _ = linux::must(Sysno::mprotect, bring_back(run));
        match state().faults.get().is_multiple_of(FAULTS_A_SAMPLE) {
            true => charged(FAULTS_A_SAMPLE, work),
            false => work(),
        }
        true
    }

    /// Makes the pages that are [`State::Leaving`] inaccessible, and has `release` free their memory.
    pub fn give_up(self, release: fn(Range<u64>)) {
        let is_leaving = |entry: &Cell<ParkedPage>| entry.get().state() == State::Leaving;
        for run in self.runs(0..u64::MAX).filter(|run| run.iter().any(is_leaving)) {
            linux::must(Sysno::mprotect, protect(pages_of(run), PROT_NONE));
            release(pages_of(run));
            set_state(run, State::Parked);
        }
    }
}

fn is_parked(entry: &Cell<ParkedPage>) -> bool {
    matches!(entry.get().state(), State::Leaving | State::Parked)
}

fn are_joined(one: &Cell<ParkedPage>, next: &Cell<ParkedPage>) -> bool {
    is_parked(one) && is_parked(next) && one.get().address() + PAGE_BYTES == next.get().address()
}

pub fn pages_of(run: Run) -> Range<u64> {
    let start = run[0].get().address();
    start..start + run.len() as u64 * PAGE_BYTES
}

pub fn set_state(run: Run, state: State) {
    for entry in run {
        entry.update(|page| page.with_state(state));
    }
}

pub fn protect(pages: Range<u64>, protection: u32) -> Result<usize, Errno> {
    let arguments = [pages.start as usize, (pages.end - pages.start) as usize, protection as usize];
    // SAFETY: it changes no byte, and whoever then faults on a parked page gets it back.
    if pages.is_empty() { Ok(0) } else { unsafe { linux::direct(Sysno::mprotect, &arguments) } }
}

/// Gives the pages, which all have the protection `current`, the ones that they should have.
pub fn restore_protections(run: Run, current: u32) -> Result<usize, Errno> {
    for part in run.chunk_by(|one, next| one.get().protection() == next.get().protection()) {
        if part[0].get().protection() != current {
            protect(pages_of(part), part[0].get().protection())?;
        }
    }
    Ok(0)
}

/// If the process has too many real mappings to begin, this fails and the run stays parked.
pub fn bring_back(run: Run) -> Result<usize, Errno> {
    protect(pages_of(run), READ_WRITE)?;
    let now_ms = board().now_ms.load(Relaxed);
    // Another process may be watching a word of a shared page, and must not see the decoder's scribbles.
    let mut bytes = [0; _];
    for entry in run {
        let mut page = entry.get();
        read(page, &mut bytes);
        // SAFETY: the page is writable, and gets the bytes that all its users believe it to have.
        unsafe { (page.address() as *mut Page).copy_from_nonoverlapping(&bytes, 1) };
        page.hash = now_ms.into();
        entry.set(page.with_state(State::CameBack));
    }
    Ok(linux::must(Sysno::mprotect, restore_protections(run, READ_WRITE)))
}

fn read(ParkedPage { slot, hash, .. }: ParkedPage, page: &mut Page) {
    let mut buffer: Page = [0; _];
    let stored = &mut buffer[..slot.bytes.into()];
    let files = state().files.get().expect("a process with no store parks nothing");
    let fd = files[usize::from(slot.file)] as usize;
    let arguments = [fd, stored.as_mut_ptr() as usize, stored.len(), slot.offset() as usize];
    // SAFETY: it writes only the slice.
    let is_read = stored.is_empty() || unsafe { linux::direct(Sysno::pread64, &arguments) }.is_ok();
    if !is_read || !Slot::decode(stored, page) || xxh3_64(page) != hash {
        if slot.file == Slot::IN_SNAPSHOT {
            board().is_snapshot_damaged.store(1, Relaxed);
        }
        blame_machine(format_args!(
            "a parked page came back damaged; check this machine's disk and memory"
        ));
    }
}
