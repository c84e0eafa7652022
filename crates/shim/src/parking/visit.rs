//! The process's side of a visit. It is a signal handler, which may have interrupted a guest, the shim or a
//! sleep, so it touches nothing but the lists and the pages that the engine names.

use core::cell::Cell;
use core::mem::offset_of;
use core::ops::Range;
use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use linux_raw_sys::general::*;
use syscalls::Sysno;
use tidelock_protocol::layout::{PAGE_BYTES, RUN_FD};
use tidelock_protocol::parking::{Area, Desk, ListHeader, Page, Papers, WINDOW};

use super::list::{self, List, READ_WRITE};
use super::{board, charged, shared_heap, state, unvisited};
use crate::linux::{self, attempt, real};
use crate::process::this;
use crate::{doorbell, gate, missed_ticks, place};

/// Ticks wait while this runs. A fault doesn't: a page of the heap may have come back in another process.
pub extern "C" fn on_summons() {
    gate::allow_unaligned_access();
    if state().is_busy.load(Relaxed) {
        return;
    }
    let pid = linux::own_pid();
    let accept = |word: &AtomicU32| word.compare_exchange(pid, 0, AcqRel, Relaxed).is_ok();
    if let Some(index) = board().summoned.iter().position(accept) {
        let offset = offset_of!(Area, desks) + index * size_of::<Desk>();
        // SAFETY: the engine has given the desk to this process.
        let visit = || with_area(offset, |desk| unsafe { attend(desk) });
        unvisited(|| missed_ticks::leaving_out(|| charged(1, visit)));
    }
}

/// Maps the `T` that is `offset` bytes into the [`Area`], for as long as `work` takes.
fn with_area<T>(offset: usize, work: impl FnOnce(*mut T)) {
    let offset = board().area_offset.load(Relaxed) + offset as u64;
    let (start, within) = (place::at(WINDOW.start), offset % PAGE_BYTES);
    let bytes = within + size_of::<T>() as u64;
    // SAFETY: nothing else uses the window.
    unsafe {
        linux::map(start..start + bytes, READ_WRITE, MAP_SHARED, RUN_FD, offset - within);
        work((start + within) as *mut T);
        real!(munmap, start, bytes);
    }
}

/// Tells the engine that so many more processes have this one's list.
pub fn count_holder(change: i32) {
    if let number @ 1.. = state().header.get().number as usize {
        let offset = offset_of!(Area, holders) + number * size_of::<AtomicU32>();
        // SAFETY: the count is mapped, and atomic.
        with_area(offset, |count: *mut AtomicU32| unsafe {
            (*count).fetch_add(change.cast_unsigned(), AcqRel);
        });
    }
}

/// # Safety
/// The desk is mapped, and its papers are this process's.
unsafe fn attend(desk: *mut Desk) {
    // SAFETY: the papers are borrowed anew each time that the engine has given them back.
    let (owner, papers) = unsafe { (&(*desk).owner, || &mut (*desk).papers) };
    let list = if papers().is_for_heap != 0 { shared_heap::list() } else { Some(List::own()) };
    let list = list.filter(|_| state().files.get().is_some());
    (papers().names, papers().has_declined) = (state().names.get(), list.is_none().into());
    if let Some(list) = list {
        show(list, papers());
        ask_engine(owner);
        while papers().wanted_count > 0 {
            copy_wanted(papers());
            ask_engine(owner);
        }
        replace(list, papers());
    }
    doorbell::ring(owner, Desk::ENGINE);
}

fn ask_engine(owner: &AtomicU32) {
    doorbell::ring(owner, Desk::ENGINE);
    while owner.load(Acquire) == Desk::ENGINE {
        // SAFETY: it only reads the word.
        let _look_again = unsafe { attempt!(futex, owner.as_ptr(), FUTEX_WAIT, Desk::ENGINE) };
    }
}

fn show(list: List, papers: &mut Papers) {
    (papers.place, papers.heap_bytes) = (place::at(0), this().heap_bytes.get());
    papers.header = list.header.get();
    for (shown, entry) in papers.list.iter_mut().zip(list.entries().iter().map(Cell::get)) {
        *shown = entry;
    }
}

fn copy_wanted(papers: &mut Papers) {
    let wanted = &papers.wanted[..papers.wanted_count as usize];
    for (copy, &address) in papers.copies.iter_mut().zip(wanted) {
        // SAFETY: the engine has seen that the page is readable, and no mapping has changed since.
        unsafe { (address as *const Page).copy_to_nonoverlapping(copy, 1) };
    }
}

fn replace(list: List, papers: &Papers) {
    fn release_private(pages: Range<u64>) {
        let arguments = [pages.start, pages.end - pages.start, MADV_DONTNEED.into()];
        // SAFETY: the pages are in the store.
        let result = unsafe { linux::direct(Sysno::madvise, &arguments.map(|word| word as usize)) };
        linux::must(Sysno::madvise, result);
    }
    let is_for_heap = papers.is_for_heap != 0;
    let old_end = list.room().end;
    list.header.set(papers.header);
    if is_for_heap {
        shared_heap::renew(list);
    } else {
        map_own_list(old_end..list.room().end);
    }
    list.entries().iter().zip(&papers.list).for_each(|(entry, &new)| entry.set(new));
    list.give_up(if is_for_heap { shared_heap::release } else { release_private });
}

fn map_own_list(pages: Range<u64>) {
    if let bytes @ 1.. = pages.end.saturating_sub(pages.start) {
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE;
        let arguments = [pages.start, bytes, READ_WRITE.into(), flags.into(), u64::MAX];
        // SAFETY: those addresses are kept for the list.
        let result = unsafe { linux::direct(Sysno::mmap, &arguments.map(|word| word as usize)) };
        linux::must(Sysno::mmap, result);
    }
}

/// Makes room for a list of this `length`, in a process that is being restored.
pub fn open_list(length: u32) {
    let list = List::own();
    // It may have inherited parked pages of the shim's own.
    for run in list.runs(0..u64::MAX) {
        linux::must(Sysno::mprotect, list::bring_back(run));
    }
    count_holder(-1);
    list.header.set(ListHeader { length, ..ListHeader::EMPTY });
    let room = list.room();
    list.header.set(ListHeader::EMPTY);
    map_own_list(room);
}

/// The engine has written the entries of the list with this `header`. None of their pages has been touched.
pub fn adopt_list(header: ListHeader) {
    let list = List::own();
    list.header.set(header);
    for run in list.runs(0..u64::MAX) {
        linux::must(Sysno::mprotect, list::protect(list::pages_of(run), PROT_NONE));
    }
}
