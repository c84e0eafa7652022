//! Stores through a shared mapping of a file, which give it a time and blocks.
//!
//! As on Linux, each address space has the file's *clean* pages really read-only. The first store into one
//! faults, dates the file and leaves the page *dirty*, and so writable, until it is written back. That
//! fault takes no time and leaves no record. A hole for which there is no room stays clean, and so the
//! access ends in `SIGBUS`, or in `EFAULT` if a call makes it.
//!
//! tmpfs has no writeback, so Linux maps a page writable at its first load too, and gives a hole a page then.
//! There a clean page is really inaccessible, and only a store that is the first *touch* dates the file.
//!
//! Each run of dirty pages takes real mappings, of which a process may have only so many. So at
//! [`MAX_RUNS`] all become clean, as if they had been written back. But a loop that has made so many within
//! one jiffy might then fault at every store, with no end. So the watch is then *crowded*: a store makes the
//! whole run of blocks around it dirty, for a jiffy in which the clock that dates files stands still, so that
//! every store has its date already. Holes stay closed, so that each gets its block, or its `SIGBUS`, at its
//! own first store. They may split the dirty pages into more runs than there are real mappings. Then a few runs
//! become clean for each few that are made, and the loop only gets slower.
//!
//! Slower stores that are scattered widely would reach [`MAX_RUNS`] again and again, and nearly all fault. So after
//! [`EXACT_OVERFLOWS`] a store also makes dirty the written pages near it, again as a large folio would.

use core::cell::{Cell, OnceCell, RefCell};
use core::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::footprint::{self, Footprint, Footprints};
use super::mapping::{Mapping, VmFlags};
use crate::filesystem::Dentry;
use crate::filesystem::room::{self, Supply};
use crate::page::page_up;
use crate::platform::{BadAddress, Exception, Platform, Protection};
use crate::prelude::*;
use crate::time::Clocks;
use crate::user::{AdmittedStore, StoreAdmitter};

/// Each takes two real mappings, of the 65,530 that a process usually may have.
const MAX_RUNS: usize = 8192;
/// A process with more mappings than this has room for only half the runs.
const MANY_MAPPINGS: usize = 32_768;
/// What a process's own mappings and the runs of a crowded watch may take together.
const MAX_REAL_MAPPINGS: usize = 57_344;
/// At that limit, one run in so many becomes clean.
const RUNS_AN_EVICTION: usize = 61;
/// From this many writebacks for want of runs on, each doubles how far a store reaches.
const EXACT_OVERFLOWS: u32 = 2;
/// The largest folio, and on tmpfs the most that one fault maps.
pub(super) const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// Linux's default for `fault_around_bytes`.
const FAULT_AROUND_BYTES: u64 = 64 << 10;
/// Linux's default for `vm.dirty_expire_centisecs`.
const DIRTY_EXPIRE: Span = Span::from_secs(30);

/// What one address space may do to files unseen. All ranges are addresses.
#[derive(Default)]
pub(super) struct Watch {
    /// A copy of those mappings, since a handler reaches the caller's memory without their list.
    views: RefCell<RangeMap<u64, Mapping>>,
    dirty: RefCell<RangeSet<u64>>,
    /// Clean pages that may still be really writable. They are protected before the next store.
    unprotected: RefCell<RangeSet<u64>>,
    /// The pages on tmpfs that Linux would have mapped. They stay so when they become clean.
    touched: RefCell<RangeSet<u64>>,
    /// When all on the disk become clean.
    expiry: Cell<Option<Instant>>,
    /// The time of the first store since all were clean, and whether that was over a jiffy ago.
    first_store: Cell<Option<Instant>>,
    is_past_burst: Cell<bool>,
    /// How many mappings the process has, and how often its runs have left it no room for more.
    mapping_count: Cell<usize>,
    evictions: Cell<usize>,
    /// See [`EXACT_OVERFLOWS`].
    overflows: Cell<u32>,
    /// Whether the process has ever had [`MANY_MAPPINGS`].
    is_cramped: Cell<bool>,
    /// It is renewed before each step of the address space's threads.
    supply: RefCell<Supply>,
    /// The file for which the present step has found no room.
    refused: Cell<Option<Dentry>>,
    /// First stores into memory that is no file's come the same way, if they are followed.
    pub(super) footprint: OnceCell<Footprint>,
}

impl Kernel {
    /// Lets `attempt` grow the caller's stacks, and follows up what it has stored.
    #[inline]
    pub(crate) fn admitting_stores<T>(&mut self, attempt: impl FnOnce(&mut Self) -> T) -> T {
        let result = self.growing_stacks(attempt);
        self.settle_stores();
        if self.user.has_admitter() {
            report_refusal(self);
            footprint::guard(self);
        }
        if self.user.has_lent() {
            super::renew_loans(self);
        }
        result
    }

    /// Whether a handler that has run outside [`Self::admitting_stores`] has left that something to do.
    #[inline]
    pub(crate) fn has_stores_to_follow_up(&mut self) -> bool {
        self.user.has_admitter() && footprint::has_uncounted_stores(self)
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
        watch.supply.replace(Supply::now(kernel));
        watch.mapping_count.set(kernel.spaces.memory_here().mapping_count());
        watch.is_cramped.update(|was| was || watch.mapping_count.get() > MANY_MAPPINGS);
        while watch.dirty.borrow().len() > watch.max_crowded_runs() {
            watch.evict();
        }
        if watch.expiry.get().is_some_and(|expiry| expiry <= kernel.now) {
            watch.write_back();
        }
        watch
            .is_past_burst
            .set(watch.first_store.get().is_some_and(|it| it + Clocks::JIFFY < kernel.now));
        watch.protect(kernel.platform);
    }
    kernel.user.set_admitter(watch.map(|watch| watch as _));
}

/// Records it if the caller has just found no room for a page, unless the caller is gone.
fn report_refusal(kernel: &mut Kernel) {
    let refused = kernel.spaces.memory_here().watch.as_ref().and_then(|watch| watch.refused.take());
    if let Some(file) = refused.filter(|_| kernel.scheduler.get(kernel.tid()).is_some()) {
        room::refuse(kernel, &file);
    }
}

/// If `exception` is only due to a clean page, lets the access work when it is tried again.
#[cold]
pub fn admit_access(kernel: &mut Kernel, exception: &Exception) -> bool {
    let &Exception { trap_number, error_code, address, .. } = exception;
    let is_admitted = trap_number == Exception::PAGE_FAULT
        && address < USER_END
        && match error_code & Exception::WRITE {
            0 => kernel.user.admit_load(address..address + 1),
            _ => kernel.user.admit_store(address..address + 1),
        };
    kernel.settle_stores();
    footprint::guard(kernel);
    is_admitted
}

/// Linux would now bring in those of `pages` that can be read, as for `MAP_POPULATE` or `mlock`.
/// Private pages that it only reads aren't `charged` to the container.
pub(super) fn populate(kernel: &mut Kernel, pages: Range<u64>, charged: bool) {
    let Some(watch) = &kernel.spaces.memory_here().watch else { return };
    if let Some(own) = watch.footprint.get().filter(|_| charged) {
        own.open(kernel.platform, &pages);
    }
    for (whole, view) in watch.views.borrow().overlapping(&pages) {
        let part = overlap(&(whole.start..view.end_of_source(whole)), &pages);
        if view.is_on_tmpfs() && !view.protection.is_empty() && !part.is_empty() {
            view.watched_file().fill_holes(view.offsets(&part));
            watch.touch(part);
        }
    }
}

/// The pages around the `bytes` of `file`, or of every file on the disk, are clean in all processes.
pub(super) fn clean_everywhere(kernel: &Kernel, file: Option<&Dentry>, bytes: Range<u64>) {
    let extent = file.and_then(Dentry::mapped_extent);
    for (_, space) in kernel.spaces.in_use() {
        let Some(watch) = &space.watch else { continue };
        let forget = |(pages, view): (&Range<u64>, &Mapping)| {
            let end = view.address_of(page_up(bytes.end), pages);
            watch.forget(view.address_of(bytes.start, pages)..end);
        };
        if let Some(extent) = &extent {
            space.views_of(extent).filter(|(_, view)| view.is_watched()).for_each(forget);
        } else if file.is_none() {
            let views = watch.views.borrow();
            views.iter().filter(|(_, view)| view.watched_file().is_on_disk()).for_each(forget);
        }
    }
}

impl Watch {
    /// `mapping`, or nothing, is at `pages` from now on.
    pub(super) fn replace(&self, pages: &Range<u64>, mapping: Option<&Mapping>) {
        self.footprint.get().inspect(|own| own.replace(pages, mapping));
        self.dirty.borrow_mut().remove(pages.clone());
        match mapping.filter(|it| it.is_watched()) {
            Some(view) => {
                self.views.borrow_mut().insert(pages.clone(), view.clone());
                self.unprotected.borrow_mut().insert(pages.clone());
            }
            None => self.views.borrow_mut().remove(pages.clone()),
        }
    }

    /// Linux would have unmapped `pages`.
    pub(super) fn forget(&self, pages: Range<u64>) {
        if !pages.is_empty() {
            self.footprint.get().inspect(|own| own.discard(pages.clone()));
            self.touched.borrow_mut().remove(pages.clone());
            self.clean(pages);
        }
    }

    pub(super) fn touched_within(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        let touched = self.touched.borrow();
        touched
            .overlapping(pages)
            .map(|it| overlap(it, pages))
            .filter(|it| !it.is_empty())
            .collect()
    }

    /// Linux would have mapped `pages`, which have their blocks.
    pub(super) fn touch(&self, pages: Range<u64>) {
        self.touched.borrow_mut().insert(pages);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.views.borrow().is_empty() && self.footprint.get().is_none()
    }

    /// A child's first store into each page faults, whatever its parent has stored.
    pub(super) fn for_child(&self, footprints: &mut Footprints) -> Self {
        let footprint = self.footprint.get().map(|own| own.fork(footprints).into());
        let child = Self { footprint: footprint.unwrap_or_default(), ..Self::default() };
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

    fn write_back(&self) {
        for (pages, _) in self.views.borrow().iter().filter(|(_, view)| !view.is_on_tmpfs()) {
            self.clean(pages.clone());
        }
        self.expiry.set(None);
        self.first_store.set(None);
        self.is_past_burst.set(false);
    }

    fn protect(&self, platform: &dyn Platform) {
        self.footprint.get().inspect(|own| own.protect(platform));
        if self.unprotected.borrow().is_empty() {
            return;
        }
        for run in self.unprotected.take() {
            for (pages, view) in self.views.borrow().overlapping(&run) {
                view.realise_protection(platform, overlap(pages, &run));
            }
        }
    }

    /// Cleans pages if there are too many runs for a fault in `view`.
    fn make_room(&self, view: &Mapping) {
        let runs = self.dirty.borrow().len();
        if self.is_past_burst.get() && !view.is_on_tmpfs() && runs >= self.max_runs() {
            self.overflows.update(|count| count.saturating_add(1));
            self.write_back();
            self.clean(0..u64::MAX);
        } else if runs >= self.max_crowded_runs() {
            self.evict();
        }
    }

    /// Cleans a few runs from all over. To clean the oldest, or all, would have a loop fault at every store.
    fn evict(&self) {
        let first = self.evictions.replace(self.evictions.get() + 1) * 23 % RUNS_AN_EVICTION;
        let dirty = self.dirty.borrow();
        let chosen = Vec::from_iter(dirty.iter().skip(first).step_by(RUNS_AN_EVICTION).cloned());
        drop(dirty);
        for run in chosen {
            self.clean(run);
        }
    }

    /// A footprint takes real mappings too, and leaves the runs only their least share.
    fn max_crowded_runs(&self) -> usize {
        let free = MAX_REAL_MAPPINGS.saturating_sub(self.mapping_count.get());
        (self.max_runs() * 3 / 2).max(if self.footprint.get().is_some() { 0 } else { free / 2 })
    }

    fn max_runs(&self) -> usize {
        if self.is_cramped.get() { MAX_RUNS / 2 } else { MAX_RUNS }
    }

    /// Returns the start of the `pages` of `view` for which its file can have blocks.
    fn part_that_fits(&self, view: &Mapping, pages: Range<u64>) -> Range<u64> {
        let Some(end) = view.first_refused_page(&self.supply.borrow(), &pages) else {
            return pages;
        };
        self.refused.set(view.dentry().cloned());
        pages.start..end
    }

    /// Makes `wanted` dirty, and perhaps more of the `backed` pages of `view`.
    fn make_dirty(
        self: &Rc<Self>,
        platform: &dyn Platform,
        (backed, view): (Range<u64>, &Mapping),
        wanted: Range<u64>,
        is_store: bool,
    ) -> AdmittedStore {
        let (file, offsets) = (view.watched_file().clone(), view.offsets(&wanted));
        let addresses =
            |it: Range<u64>| view.address_of(it.start, &backed)..view.address_of(it.end, &backed);
        let is_crowded = self.dirty.borrow().len() >= self.max_runs();
        file.will_be_touched(offsets.clone());
        let mut around = wanted.clone();
        if is_crowded {
            around = addresses(file.blocks_around(offsets.start));
        } else if !view.is_on_tmpfs() && self.overflows.get() > EXACT_OVERFLOWS {
            let order = (self.overflows.get() - EXACT_OVERFLOWS)
                .min((HUGE_PAGE_BYTES / PAGE_BYTES).ilog2());
            let folio = aligned(&offsets, PAGE_BYTES << order);
            around = addresses(overlap(&file.data_around(offsets.start), &folio));
        }
        let mut is_dated = is_store && view.stores_into_file();
        if view.is_on_tmpfs() {
            if is_crowded {
                around = overlap(&around, &aligned(&wanted, HUGE_PAGE_BYTES));
            } else if !is_store {
                around = addresses(file.data_around(offsets.start));
                around = overlap(&around, &aligned(&wanted, FAULT_AROUND_BYTES));
            }
            let touched = &mut *self.touched.borrow_mut();
            is_dated &= touched.gaps(&wanted).next().is_some();
            touched.extend([wanted.clone(), around]);
            around = overlap(touched.get(&wanted.start).expect("it was just added"), &backed);
        }
        let pages = around.start.min(wanted.start)..around.end.max(wanted.end);
        // To protect a page again would make its translations suspect.
        for clean in self.dirty.borrow().gaps(&pages) {
            platform.protect(clean, view.real_protection(platform));
        }
        file.allow_stores(view.offsets(&pages));
        self.dirty.borrow_mut().insert(pages);
        let (watch, may_store) = (self.clone(), view.stores_into_file());
        Box::new(move |kernel| {
            if file.is_on_disk() {
                let expiry = match is_crowded {
                    true => file.expect_unseen_stores(kernel),
                    false => kernel.now + DIRTY_EXPIRE,
                };
                watch.expiry.update(|earlier| Some(earlier.map_or(expiry, |it| it.min(expiry))));
                watch.first_store.update(|earlier| earlier.or(Some(kernel.now)));
            }
            if may_store {
                crate::filesystem::sharing::on_change(kernel, &file);
            }
            crate::filesystem::sizes::guard(kernel, &file);
            if is_dated {
                file.date_store(kernel);
            }
        })
    }
}

impl StoreAdmitter for Watch {
    fn admit(
        self: Rc<Self>,
        platform: &dyn Platform,
        bytes: Range<u64>,
        access: Protection,
    ) -> Vec<AdmittedStore> {
        let (wanted, is_store) = (aligned(&bytes, PAGE_BYTES), access == Protection::WRITE);
        let views = self.views.borrow();
        let parts = Vec::from_iter(views.overlapping(&wanted).filter_map(|(pages, view)| {
            let backed = pages.start..view.end_of_source(pages);
            let part = overlap(&backed, &wanted);
            let is_allowed = view.protection.in_effect().contains(access);
            let is_refused = is_store || view.hides_clean_pages();
            (is_allowed && is_refused && !part.is_empty()).then_some((backed, view, part))
        }));
        let is_clean = |part: &Range<u64>| self.dirty.borrow().gaps(part).next().is_some();
        if let Some((_, view, _)) = parts.iter().find(|(.., part)| is_clean(part)) {
            self.make_room(view);
        }
        self.protect(platform);
        let admit = |(backed, view, part): (_, _, Range<u64>)| {
            let part = self.part_that_fits(view, part);
            (!part.is_empty() && is_clean(&part))
                .then(|| self.make_dirty(platform, (backed, view), part, is_store))
        };
        let opens = is_store && self.footprint.get().is_some_and(|own| own.open(platform, &wanted));
        let of_files = parts.into_iter().filter(|(.., part)| is_clean(part)).filter_map(admit);
        of_files.chain(opens.then(|| Box::new(|_: &mut Kernel| {}) as AdmittedStore)).collect()
    }

    fn read_unseen(
        &self,
        platform: &dyn Platform,
        mut address: u64,
        mut into: &mut [u8],
    ) -> Result<(), BadAddress> {
        while !into.is_empty() {
            let bytes = into.len().min((PAGE_BYTES - address % PAGE_BYTES) as usize);
            let (piece, rest) = into.split_at_mut(bytes);
            if platform.read(address, piece).is_err() {
                let views = self.views.borrow();
                let (pages, view) = views.get_key_value(&address).ok_or(BadAddress)?;
                if view.protection.is_empty() || address >= view.end_of_source(pages) {
                    return Err(BadAddress);
                }
                if let Some(extent) = view.extent().filter(|_| view.is_shared_memory()) {
                    extent.read(view.offset_at(address), piece);
                } else {
                    let page = aligned(&(address..address + 1), PAGE_BYTES);
                    platform.protect(page.clone(), Protection::READ);
                    let read = platform.read(address, piece);
                    view.realise_protection(platform, page);
                    read?;
                }
            }
            (address, into) = (address + bytes as u64, rest);
        }
        Ok(())
    }
}

/// The whole multiples of `unit` around `bytes`.
pub(super) fn aligned(bytes: &Range<u64>, unit: u64) -> Range<u64> {
    bytes.start / unit * unit..bytes.end.saturating_add(unit - 1) / unit * unit
}

pub(super) fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

impl Mapping {
    pub(super) fn is_watched(&self) -> bool {
        self.stores_into_file() || self.is_on_tmpfs()
    }

    /// Whether its clean pages are really inaccessible. Patched code is left alone: it runs from a copy.
    pub(super) fn hides_clean_pages(&self) -> bool {
        self.is_on_tmpfs()
            && (!self.protection.contains(Protection::EXECUTE) || self.is_all_generated())
    }

    /// Whether this `access` to `pages` would need a block that its file can't have.
    pub(super) fn lacks_room(
        &self,
        supply: &Supply,
        pages: &Range<u64>,
        access: Protection,
    ) -> bool {
        let needs_blocks =
            self.hides_clean_pages() || access == Protection::WRITE && self.is_watched();
        needs_blocks && self.first_refused_page(supply, pages).is_some()
    }

    fn first_refused_page(&self, supply: &Supply, pages: &Range<u64>) -> Option<u64> {
        let offset = supply.first_refused_page(self.watched_file(), self.offsets(pages))?;
        Some(self.address_of(offset, pages))
    }

    fn is_on_tmpfs(&self) -> bool {
        self.vm_flags.contains(VmFlags::TOUCHES_TMPFS)
    }

    fn watched_file(&self) -> &Dentry {
        self.dentry().expect("a watched mapping has a file")
    }

    pub(super) fn offsets(&self, pages: &Range<u64>) -> Range<u64> {
        self.offset_at(pages.start)..self.offset_at(pages.end)
    }

    pub(super) fn stores_into_file(&self) -> bool {
        self.vm_flags.contains(VmFlags::SHARED)
            && self.protection.contains(Protection::WRITE)
            && self.dentry().is_some()
    }
}
