//! Parks the kernel's heap of a host that isn't packed. All of the host's processes share its pages and its
//! list, but each has its own protections.
//!
//! Only the process that *holds* the heap, which is the one that ran last, parks its pages or brings them back.
//! Another catches up when the turn is handed to it. A page that has come back meanwhile costs it one more fault.

use core::cell::Cell;
use core::ops::Range;

use linux_raw_sys::general::{FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, PROT_NONE};
use syscalls::Sysno;
use tidelock_protocol::layout::{FIRST_MEMORY_FILE_FD, HEAP, PAGE_BYTES};
use tidelock_protocol::parking::{HEAP_LIST, ListHeader};

use super::list::{self, List, READ_WRITE};
use super::{state, unvisited};
use crate::linux::{self, real};
use crate::process::this;
use crate::{heap, place};

/// What the host's processes share. It is in the heap's first page, which is never parked.
pub struct Shared {
    /// How often the list has been replaced.
    visits: Cell<u64>,
    header: Cell<ListHeader>,
}

impl Shared {
    pub const fn new() -> Self {
        Self { visits: Cell::new(0), header: Cell::new(ListHeader::EMPTY) }
    }

    pub fn list_length(&self) -> u32 {
        self.header.get().length
    }

    /// The heap has been restored, but for the pages of the list with this `header`. No process holds it yet.
    pub fn restore(&self, header: ListHeader) {
        self.visits.set((header.length > 0).into());
        self.header.set(header);
    }
}

/// What one process has made of that.
pub struct View {
    is_held: Cell<bool>,
    /// The [`Shared::visits`] with which its protections agree.
    visits: Cell<u64>,
}

impl View {
    pub const fn new() -> Self {
        Self { is_held: Cell::new(false), visits: Cell::new(0) }
    }
}

fn view() -> &'static View {
    &state().heap
}

fn pages() -> Range<u64> {
    place::range(HEAP.start..HEAP.start + this().heap_bytes.get())
}

fn protect(pages: Range<u64>, protection: u32) {
    linux::must(Sysno::mprotect, list::protect(pages, protection));
}

#[inline(always)]
pub(super) fn was_parked() -> bool {
    view().visits.get() != 0
}

/// The heap's list, if this process holds the heap.
pub(super) fn list() -> Option<List> {
    let list = || List { header: &heap::parking().header, start: place::at(HEAP_LIST) };
    view().is_held.get().then(list)
}

/// The host's turn has come to this process.
pub fn hold() {
    #[cold]
    fn catch_up(list: List) {
        open(list);
        protect(pages(), READ_WRITE);
        list.runs(pages()).for_each(|run| protect(list::pages_of(run), PROT_NONE));
    }
    unvisited(|| {
        view().is_held.set(true);
        let visits = heap::parking().visits.get();
        if view().visits.replace(visits) != visits {
            list().into_iter().for_each(catch_up);
        }
    });
}

/// `ring` hands the turn to another of the host's processes, by its last use of the heap.
#[inline(always)]
pub fn hand_over(ring: impl FnOnce()) {
    unvisited(|| {
        ring();
        let_go();
    });
}

pub fn let_go() {
    view().is_held.set(false);
}

fn open(list: List) {
    protect(list.room(), READ_WRITE);
}

/// Makes room for the entries of a new list, whose header is set.
pub(super) fn renew(list: List) {
    open(list);
    heap::parking().visits.update(|visits| visits + 1);
    view().visits.set(heap::parking().visits.get());
}

pub(super) fn release(pages: Range<u64>) {
    let (offset, bytes) = (pages.start - place::at(HEAP.start), pages.end - pages.start);
    let punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    // SAFETY: the pages are in the store.
    unsafe { real!(fallocate, FIRST_MEMORY_FILE_FD, punch, offset, bytes) };
}

/// Returns whether `page` is the heap's, and was inaccessible only because of parking.
pub(super) fn fault(page: u64) -> bool {
    if !was_parked() || !pages().contains(&page) {
        return false;
    }
    match list() {
        Some(list) if list.fault(page) => {}
        Some(list) => {
            let gap = list.gap_around(page);
            protect(gap.start.max(pages().start)..gap.end.min(pages().end), READ_WRITE);
        }
        // Out of its turn a process only waits on its doorbell, which a hole shows as silent too.
        None => {
            protect(page..page + PAGE_BYTES, READ_WRITE);
            view().visits.set(u64::MAX);
        }
    }
    true
}
