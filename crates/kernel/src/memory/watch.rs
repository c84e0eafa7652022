//! Stores through a shared mapping of a file, which give it a time and blocks.
//!
//! As on Linux, each address space has the file's *clean* pages really read-only. The first store into one
//! faults, dates the file and leaves the page *dirty*, and so writable, until it is written back. That
//! fault takes no time and leaves no record.
//!
//! Each run of dirty pages takes real mappings, of which a process may have only so many. So at
//! [`MAX_RUNS`] all become clean, as if they had been written back. But a loop that has made so many within
//! one jiffy might then fault at every store, with no end. Its whole mapping becomes dirty instead, for a
//! jiffy in which the clock that dates files stands still, so that every store has its date already.

use core::cell::{Cell, RefCell};
use core::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tidelock_protocol::layout::USER_END;

use super::mapping::{Mapping, VmFlags};
use crate::filesystem::Dentry;
use crate::page::{page_down, page_up};
use crate::platform::{Exception, Platform, Protection};
use crate::prelude::*;
use crate::time::Clocks;
use crate::user::{AdmittedStore, StoreAdmitter};

/// Each takes two real mappings, of the 65,530 that a process usually may have.
const MAX_RUNS: usize = 8192;
/// Lost pages stay clean, and may split even a whole mapping into any number of runs.
const MAX_RUNS_IN_BURST: usize = MAX_RUNS * 3 / 2;
/// Linux's default for `vm.dirty_expire_centisecs`.
const DIRTY_EXPIRE: Span = Span::from_secs(30);

/// What one address space may store into files. All ranges are addresses.
#[derive(Default)]
pub(super) struct Watch {
    /// A copy of those mappings, since a handler reaches the caller's memory without their list.
    views: RefCell<RangeMap<u64, Mapping>>,
    dirty: RefCell<RangeSet<u64>>,
    /// Clean pages that may still be really writable. They are protected before the next store.
    unprotected: RefCell<RangeSet<u64>>,
    /// When all become clean.
    expiry: Cell<Option<Instant>>,
    /// The time of the first store since all were clean, and whether that was over a jiffy ago.
    first_store: Cell<Option<Instant>>,
    is_past_burst: Cell<bool>,
}

impl Kernel {
    /// Lets `attempt` grow the caller's stacks, and follows up what it has stored.
    #[inline]
    pub(crate) fn admitting_stores<T>(&mut self, attempt: impl FnOnce(&mut Self) -> T) -> T {
        let result = self.growing_stacks(attempt);
        self.settle_stores();
        if self.user.has_lent() {
            super::renew_loans(self);
        }
        result
    }

    /// Dates the stores that have been admitted, and protects the pages that have become clean. It comes
    /// between a store and the next move of the clock, and between that and the next store.
    #[inline]
    pub(crate) fn settle_stores(&mut self) {
        if self.user.has_admitter() || self.spaces.memory_here().watch.is_some() {
            settle_stores(self);
        }
    }
}

#[cold]
fn settle_stores(kernel: &mut Kernel) {
    kernel.user.take_admitted_stores().into_iter().for_each(|finish| finish(kernel));
    let watch = kernel.spaces.memory_here().watch.clone();
    if let Some(watch) = &watch {
        if watch.expiry.get().is_some_and(|expiry| expiry <= kernel.now) {
            watch.clean_all();
        }
        watch
            .is_past_burst
            .set(watch.first_store.get().is_some_and(|it| it + Clocks::JIFFY < kernel.now));
        watch.protect(kernel.platform);
    }
    kernel.user.set_admitter(watch.map(|watch| watch as _));
}

/// If `exception` is the first store into a clean page, lets it work when it is tried again.
#[cold]
pub fn admit_store(kernel: &mut Kernel, exception: &Exception) -> bool {
    let &Exception { trap_number, error_code, address, .. } = exception;
    let is_store = trap_number == Exception::PAGE_FAULT && error_code & Exception::WRITE != 0;
    let is_admitted =
        is_store && address < USER_END && kernel.user.admit_store(address..address + 1);
    kernel.settle_stores();
    is_admitted
}

/// The pages around the `bytes` of `file`, or of every file on the disk, are clean in all processes.
pub(super) fn clean_everywhere(kernel: &Kernel, file: Option<&Dentry>, bytes: Range<u64>) {
    let is_meant = |it: &Dentry| file.map_or(it.is_on_disk(), |file| it.is_same_file(file));
    for watch in kernel.spaces.in_use().filter_map(|(_, space)| space.watch.as_ref()) {
        for (pages, view) in watch.views.borrow().iter() {
            if view.dentry().is_some_and(is_meant) {
                let end = view.address_of(page_up(bytes.end), pages);
                watch.clean(view.address_of(bytes.start, pages)..end);
            }
        }
    }
}

impl Watch {
    /// `mapping`, or nothing, is at `pages` from now on.
    pub(super) fn replace(&self, pages: &Range<u64>, mapping: Option<&Mapping>) {
        self.dirty.borrow_mut().remove(pages.clone());
        match mapping.filter(|it| it.stores_into_file()) {
            Some(view) => {
                self.views.borrow_mut().insert(pages.clone(), view.clone());
                self.unprotected.borrow_mut().insert(pages.clone());
            }
            None => self.views.borrow_mut().remove(pages.clone()),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.views.borrow().is_empty()
    }

    /// A child's first store into each page faults, whatever its parent has stored.
    pub(super) fn for_child(&self) -> Self {
        let child = Self::default();
        self.views.borrow().iter().for_each(|(pages, view)| child.replace(pages, Some(view)));
        child
    }

    pub(super) fn dirty_within(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        self.dirty.borrow().overlapping(pages).map(|run| overlap(run, pages)).collect()
    }

    fn clean(&self, pages: Range<u64>) {
        for run in self.dirty_within(&pages).into_iter().filter(|run| !run.is_empty()) {
            self.dirty.borrow_mut().remove(run.clone());
            self.unprotected.borrow_mut().insert(run);
        }
    }

    fn clean_all(&self) {
        self.clean(0..u64::MAX);
        self.expiry.set(None);
        self.first_store.set(None);
        self.is_past_burst.set(false);
    }

    fn protect(&self, platform: &dyn Platform) {
        if self.unprotected.borrow().is_empty() {
            return;
        }
        for run in self.unprotected.take() {
            for (pages, view) in self.views.borrow().overlapping(&run) {
                view.realise_protection(platform, overlap(pages, &run));
            }
        }
    }

    /// Makes `stored` dirty, and perhaps more of the `backed` pages of `view`.
    fn make_dirty(
        self: &Rc<Self>,
        platform: &dyn Platform,
        (backed, view): (Range<u64>, &Mapping),
        stored: Range<u64>,
    ) -> AdmittedStore {
        let file = view.dentry().expect("a watched mapping has a file").clone();
        let offsets = |pages: &Range<u64>| view.offset_at(pages.start)..view.offset_at(pages.end);
        file.will_be_stored_into(offsets(&stored));
        let is_exact = self.dirty.borrow().len() < MAX_RUNS;
        let mut pages = stored;
        if !is_exact {
            let kept = file.pages_not_lost_around(offsets(&pages).start);
            let end = view.address_of(kept.end, &backed);
            pages = view.address_of(kept.start, &backed)..end;
        }
        platform.protect(pages.clone(), view.real_protection());
        self.dirty.borrow_mut().insert(pages);
        let watch = self.clone();
        Box::new(move |kernel| {
            let expiry = match is_exact {
                true => kernel.now + DIRTY_EXPIRE,
                false => file.expect_unseen_stores(kernel),
            };
            watch.expiry.update(|earlier| Some(earlier.map_or(expiry, |it| it.min(expiry))));
            watch.first_store.update(|earlier| earlier.or(Some(kernel.now)));
            file.date_store(kernel);
        })
    }
}

impl StoreAdmitter for Watch {
    fn admit(self: Rc<Self>, platform: &dyn Platform, bytes: Range<u64>) -> Vec<AdmittedStore> {
        let max_runs = if self.is_past_burst.get() { MAX_RUNS } else { MAX_RUNS_IN_BURST };
        if self.dirty.borrow().len() >= max_runs {
            self.clean_all();
        }
        self.protect(platform);
        let (wanted, mut stores) = (page_down(bytes.start)..page_up(bytes.end), Vec::new());
        for (pages, view) in self.views.borrow().overlapping(&wanted) {
            let backed = pages.start..view.end_of_source(pages);
            let stored = overlap(&backed, &wanted);
            if !stored.is_empty() && self.dirty.borrow().gaps(&stored).next().is_some() {
                stores.push(self.make_dirty(platform, (backed, view), stored));
            }
        }
        stores
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

impl Mapping {
    pub(super) fn stores_into_file(&self) -> bool {
        self.vm_flags.contains(VmFlags::SHARED)
            && self.protection.contains(Protection::WRITE)
            && self.dentry().is_some()
    }
}
