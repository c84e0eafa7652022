//! Sees the first store into each page, where Linux would give the process a page of its own, or fill a hole of shared memory. Only
//! a host that [needs to know](tidelock_kernel::Platform::require_first_stores) is watched so.
//!
//! A page is really read-only until its first store since it was mapped, and again after each fork. As with
//! a parked page, the fault is served beneath the rest of the shim, so neither the guest nor its kernel can tell.
//! Every change to the real protection of a guest's pages passes through [`protect`].
//!
//! The guest's own mappings come first: a real call that Linux refuses is made again [with all runs closed](with_room).
//! So no real call is made while the state is borrowed, and the state is true before each.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::ops::Range;

use linux_raw_sys::general::{MADV_DONTNEED, PROT_READ, PROT_WRITE};
use rangemap::{RangeMap, RangeSet};
use syscalls::{Errno, Sysno};
use tidelock_protocol::layout::PAGE_BYTES;

use crate::linux::{self, attempt, real};
use crate::process::{space, this};
use crate::trap::{SignalContext, SignalInfo};

/// Each open run takes two real mappings. With so many, all are closed, and open again at their next store.
const MAX_OPEN_RUNS: usize = 4096;
/// A smaller mapping can't be split into enough pieces to matter.
const MIN_UNITED_BYTES: u64 = 1 << 20;

const ALL: Range<u64> = 0..u64::MAX;

/// Pages, and the protection that the rest of the shim has asked for.
type Parts = Vec<(Range<u64>, u32)>;

/// Each set lies within the one before.
#[derive(Clone, Default)]
pub struct FirstStores {
    /// With the protection that the rest of the shim has asked for.
    mapped: RangeMap<u64, u32>,
    /// They have had a store since they were mapped or discarded.
    own: RangeSet<u64>,
    /// They have had one since the last fork.
    exclusive: RangeSet<u64>,
    /// They really have their protection. All others lack the right to write.
    open: RangeSet<u64>,
}

/// Returns `None` unless this address space is watched.
#[inline]
fn with_state<T>(visit: impl FnOnce(&mut FirstStores) -> T) -> Option<T> {
    this().space.get()?.first_stores.borrow_mut().as_deref_mut().map(visit)
}

/// The address space is empty.
pub fn start() {
    space().first_stores.replace(Some(Box::default()));
}

pub fn is_on() -> bool {
    with_state(|_| ()).is_some()
}

/// Makes a real `call` that changes the guest's mappings. If Linux has too few, the open runs give theirs back.
#[inline(always)]
pub fn with_room(call: impl Fn() -> Result<usize, Errno>) -> Result<usize, Errno> {
    match call() {
        Err(Errno::ENOMEM) if close_within(&ALL) => call(),
        result => result,
    }
}

/// Does what `mprotect` would to `pages`, which are the guest's.
#[inline]
pub fn protect(pages: Range<u64>, protection: u32) {
    really_protect(&pages, protection);
    let closed = with_state(|state| {
        let parts = Vec::from_iter(state.mapped_within(&pages).map(|(part, _)| part));
        state.mapped.extend(parts.iter().map(|part| (part.clone(), protection)));
        Vec::from_iter(parts.iter().flat_map(|part| state.open.gaps(part)))
    });
    for part in closed.unwrap_or_default() {
        close(&part, protection);
    }
}

/// `pages` have just been mapped. They are private, and hold no bytes of the shim's, if they `are_zeros`.
#[inline]
pub fn on_mapping(pages: Range<u64>, protection: u32, are_zeros: bool) {
    if with_state(|state| state.mapped.insert(pages.clone(), protection)).is_none() {
        return;
    }
    if are_zeros && pages.end - pages.start >= MIN_UNITED_BYTES {
        unite(pages.start..pages.start + PAGE_BYTES, protection);
    }
    close(&pages, protection);
}

/// Linux never joins two pieces of a mapping if each had its first store while they were apart. So a new
/// mapping of zeros gets one store, into its `first` page, before it is ever split.
fn unite(first: Range<u64>, protection: u32) {
    really_protect(&first, PROT_READ | PROT_WRITE);
    // SAFETY: the page is the guest's, is writable, and stays all zeros.
    unsafe {
        (first.start as *mut u8).write_volatile(0);
        real!(madvise, first.start, PAGE_BYTES, MADV_DONTNEED);
    }
    really_protect(&first, protection);
}

/// What was mapped at `pages` is gone.
#[inline]
pub fn forget(pages: &Range<u64>) {
    with_state(|state| {
        if !pages.is_empty() {
            state.mapped.remove(pages.clone());
            state.forget_stores(pages);
        }
    });
}

/// `pages` have lost their private changes.
pub fn on_discard(pages: &Range<u64>) {
    if is_on() && !pages.is_empty() {
        close_within(pages);
        with_state(|state| state.forget_stores(pages));
    }
}

/// `pages` have moved `to` that address, with their real protection.
pub fn on_move(pages: &Range<u64>, to: u64) {
    let moved = |part: Range<u64>| part.start - pages.start + to..part.end - pages.start + to;
    forget(&moved(pages.clone()));
    with_state(|state| {
        let mapped = state.mapped_within(pages).map(|(part, protection)| (moved(part), protection));
        state.mapped.extend(Vec::from_iter(mapped));
        for set in [&mut state.own, &mut state.exclusive, &mut state.open] {
            set.extend(Vec::from_iter(within(set, pages).map(moved)));
        }
    });
    forget(pages);
}

/// Comes before a fork, after which both sides share all pages. Returns the child's state.
pub fn share() -> Option<Box<FirstStores>> {
    close_within(&ALL);
    with_state(|state| {
        state.exclusive.clear();
        Box::new(state.clone())
    })
}

/// Counts the pages among `pages` that are writable as stored into.
pub fn note_stores(pages: &Range<u64>) {
    with_state(|state| {
        let writable = state.mapped_within(pages).filter(|(_, it)| it & PROT_WRITE != 0);
        for (part, _) in Vec::from_iter(writable) {
            state.own.insert(part.clone());
            state.exclusive.insert(part);
        }
    });
}

pub fn own_pages(pages: &Range<u64>) -> Vec<Range<u64>> {
    with_state(|state| within(&state.own, pages).collect()).unwrap_or_default()
}

pub fn is_exclusive(address: u64) -> bool {
    with_state(|state| state.exclusive.contains(&address)) == Some(true)
}

/// Returns whether the signal was for a store into a closed page, which is now open.
pub fn catch(info: &SignalInfo, context: &SignalContext) -> bool {
    if !info.is_write(context) {
        return false;
    }
    let Some(protection) = with_state(|state| state.admit(info.address)).flatten() else {
        return false;
    };
    if with_state(|state| state.open.len() >= MAX_OPEN_RUNS) == Some(true) {
        close_within(&ALL);
    }
    let closed = with_state(|state| state.closed_around(info.address)).expect("it is watched");
    really_protect(&closed, protection);
    with_state(|state| state.open.insert(closed));
    true
}

/// Returns whether any of `pages` was open.
#[inline(never)]
fn close_within(pages: &Range<u64>) -> bool {
    let parts = with_state(|state| state.take_open(pages)).unwrap_or_default();
    for (part, protection) in &parts {
        close(part, *protection);
    }
    !parts.is_empty()
}

impl FirstStores {
    /// Notes a store at `address` and returns its page's protection, if only the watch has made it fault.
    fn admit(&mut self, address: u64) -> Option<u32> {
        let &protection = self.mapped.get(&address)?;
        if protection & PROT_WRITE == 0 || self.open.contains(&address) {
            return None;
        }
        let start = address - address % PAGE_BYTES;
        self.own.insert(start..start + PAGE_BYTES);
        self.exclusive.insert(start..start + PAGE_BYTES);
        Some(protection)
    }

    /// Returns a range with all the closed pages that may be opened along with the one just admitted at `address`.
    fn closed_around(&self, address: u64) -> Range<u64> {
        let (mapping, _) = self.mapped.get_key_value(&address).expect("it has been admitted");
        let run = overlap(self.exclusive.get(&address).expect("it has been admitted"), mapping);
        self.open.gaps(&run).reduce(|first, last| first.start..last.end).expect("it is closed")
    }

    fn mapped_within(&self, pages: &Range<u64>) -> impl Iterator<Item = (Range<u64>, u32)> {
        let parts = self.mapped.overlapping(pages).map(|(run, &it)| (overlap(run, pages), it));
        parts.filter(|(part, _)| !part.is_empty())
    }

    /// Returns the open parts of `pages`, which the caller must close.
    fn take_open(&mut self, pages: &Range<u64>) -> Parts {
        let runs = Vec::from_iter(within(&self.open, pages));
        self.open.remove(pages.clone());
        runs.iter().flat_map(|run| self.mapped_within(run)).collect()
    }

    fn forget_stores(&mut self, pages: &Range<u64>) {
        for set in [&mut self.own, &mut self.exclusive, &mut self.open] {
            set.remove(pages.clone());
        }
    }
}

fn within(set: &RangeSet<u64>, pages: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    set.overlapping(pages).map(|run| overlap(run, pages)).filter(|part| !part.is_empty())
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// `pages` really have `protection`, and lose the right to write.
fn close(pages: &Range<u64>, protection: u32) {
    if protection & PROT_WRITE != 0 {
        really_protect(pages, protection & !PROT_WRITE);
    }
}

#[inline]
fn really_protect(pages: &Range<u64>, protection: u32) {
    // SAFETY: the pages are the guest's.
    let call = || unsafe { attempt!(mprotect, pages.start, pages.end - pages.start, protection) };
    linux::must(Sysno::mprotect, with_room(call));
}
