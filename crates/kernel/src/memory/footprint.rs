//! The memory that a container with a limit has written, which is what Linux would charge to its control group.
//!
//! Only the real machine knows which pages are resident. So committed memory is really read-only until a first
//! store, which opens the chunk around it and counts that. After a fork both sides begin again, and what neither
//! has stored into since counts once. That is never less than Linux's count, so a run is exact until it passes the
//! limit. There the caller is killed if it alone is sure to have filled that, and otherwise the run stops.

use core::cell::{Cell, RefCell};
use core::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::mapping::Mapping;
use super::watch::{HUGE_PAGE_BYTES, aligned, overlap};
use crate::platform::{Platform, Protection};
use crate::prelude::*;

/// A limit has at most this many chunks, up to huge ones. Each takes a fault, and may take two real mappings.
const MAX_CHUNKS: u64 = 4096;
/// A hole in a written run takes two real mappings too. So with this many runs, one that is smaller than a
/// chunk closes the part of its run in that chunk, and counts again with the next store there.
const MAX_RUNS: usize = 8192;

/// Linux also charges stacks, page tables and its own objects, so a process that lacks only this part of its limit has reached it.
const OVERHEAD_SHARE: u64 = 64;

/// Stands for one address space between two of its forks. Shared memory has none.
type Writer = Option<u64>;

/// What all the footprints of a host have in common.
#[derive(Default)]
pub struct Footprints {
    writers: u64,
    /// By its place, how much a container can surely write before it must be counted again.
    room: BTreeMap<u32, u64>,
}

/// All ranges are addresses.
#[derive(Clone, Default)]
pub(super) struct Footprint {
    place: u32,
    limit_bytes: u64,
    writer: Cell<Writer>,
    /// A copy of the mappings that count, since a handler reaches the caller's memory without their list.
    views: RefCell<RangeMap<u64, Mapping>>,
    written: RefCell<RangeMap<u64, Writer>>,
    /// The pages of `written` whose own stores were seen, and not only their chunk's.
    stored: RefCell<RangeSet<u64>>,
    /// The parts of `written` that are closed for want of real mappings, and in those the pages that are gone.
    shut: RefCell<RangeSet<u64>>,
    holes: RefCell<RangeSet<u64>>,
    /// These get their real protection before the next store.
    unsettled: RefCell<RangeSet<u64>>,
    uncounted_bytes: Cell<u64>,
}

impl Footprints {
    fn new_writer(&mut self) -> Writer {
        self.writers += 1;
        Some(self.writers)
    }
}

/// This address space and its forks are of the container at `place`, unless they are known to be already.
pub fn limit_footprint(kernel: &mut Kernel, place: u32, limit_bytes: u64) {
    let space = kernel.spaces.memory_here();
    space.watch.get_or_insert_default().clone().footprint.get_or_init(|| {
        let writer = kernel.footprints.new_writer().into();
        let own = Footprint { place, limit_bytes, writer, ..Footprint::default() };
        space.iter().for_each(|(pages, mapping)| own.replace(pages, Some(mapping)));
        own
    });
}

/// Returns what all the processes of the container at `place` have written.
pub fn footprint_bytes(kernel: &Kernel, place: u32) -> u64 {
    let (mut private, mut shared) = (BTreeMap::<_, RangeSet<_>>::new(), BTreeMap::new());
    let all = kernel.spaces.in_use().filter_map(|(_, space)| space.footprint());
    for own in all.filter(|own| own.place == place) {
        for (pages, writer) in own.written.borrow().iter().filter(|(_, writer)| writer.is_some()) {
            private.entry(*writer).or_default().extend(own.holes.borrow().gaps(pages));
        }
        for extent in own.views.borrow().iter().filter_map(|(_, view)| view.extent()) {
            shared.entry(extent.id()).or_insert_with(|| bytes_in(extent.charged.borrow().iter()));
        }
    }
    bytes_in(private.values().flat_map(RangeSet::iter)) + shared.values().sum::<u64>()
}

/// Whether [`guard`] has anything to count.
pub(super) fn has_uncounted_stores(kernel: &mut Kernel) -> bool {
    kernel.spaces.memory_here().footprint().is_some_and(|own| own.uncounted_bytes.get() > 0)
}

/// Kills the caller, or stops the run, if its stores have taken its container past its limit.
pub(super) fn guard(kernel: &mut Kernel) {
    let own = kernel.spaces.memory_here().footprint();
    let Some(own) = own.filter(|own| own.uncounted_bytes.get() > 0) else { return };
    let (place, limit, added) = (own.place, own.limit_bytes, own.uncounted_bytes.take());
    let room = kernel.footprints.room.get(&place).unwrap_or(&0).checked_sub(added);
    match room.or_else(|| limit.checked_sub(footprint_bytes(kernel, place))) {
        Some(room) => _ = kernel.footprints.room.insert(place, room),
        None if kernel
            .spaces
            .memory_here()
            .footprint()
            .is_some_and(|own| own.is_full(kernel.platform)) =>
        {
            kernel.on_full_container(limit);
        }
        None => {
            let text = format!("a container has used more than its {} MiB", limit >> 20);
            kernel.stop("MemoryLimit", &text);
        }
    }
}

fn bytes_in<'a>(ranges: impl Iterator<Item = &'a Range<u64>>) -> u64 {
    ranges.map(|range| range.end - range.start).sum()
}

impl Footprint {
    pub(super) fn bytes(&self) -> u64 {
        bytes_in(self.written.borrow().iter().map(|(pages, _)| pages))
            - bytes_in(self.holes.borrow().iter())
    }

    /// Whether the private pages that are sure to be resident reach the limit. This is the present address space.
    fn is_full(&self, platform: &dyn Platform) -> bool {
        let (written, stored) = (self.written.borrow(), self.stored.borrow());
        let runs = written.iter().filter(|(_, writer)| writer.is_some());
        let pages = runs.flat_map(|(run, _)| run.clone().step_by(PAGE_BYTES as usize));
        let sure = pages.filter(|page| stored.contains(page) || platform.has_data(*page));
        sure.count() as u64 * PAGE_BYTES >= self.limit_bytes - self.limit_bytes / OVERHEAD_SHARE
    }

    /// `mapping`, or nothing, is at `pages` from now on.
    pub(super) fn replace(&self, pages: &Range<u64>, mapping: Option<&Mapping>) {
        match mapping.filter(|mapping| mapping.counts_when_written()) {
            Some(view) => {
                self.views.borrow_mut().insert(pages.clone(), view.clone());
                self.unsettled.borrow_mut().insert(pages.clone());
                self.reopen_code(pages);
            }
            None => self.views.borrow_mut().remove(pages.clone()),
        }
    }

    /// The contents of `pages` are gone.
    pub(super) fn forget(&self, pages: Range<u64>) {
        self.written.borrow_mut().remove(pages.clone());
        self.stored.borrow_mut().remove(pages.clone());
        self.reopen(pages.clone());
        self.unsettled.borrow_mut().insert(pages);
    }

    /// The same for `pages` that stay mapped. See [`MAX_RUNS`].
    pub(super) fn discard(&self, pages: Range<u64>) {
        let around = pages.start.saturating_sub(1)..pages.end + 1;
        let is_one_too_many = self.written.borrow().len() >= MAX_RUNS
            && pages.end - pages.start < self.chunk_bytes()
            && self.written.borrow().gaps(&around).next().is_none();
        if !is_one_too_many {
            return self.forget(pages);
        }
        let mut part = aligned(&pages, self.chunk_bytes());
        for gap in self.written.borrow().gaps(&part.clone()) {
            match gap.end <= pages.start {
                true => part.start = gap.end,
                false => part.end = part.end.min(gap.start),
            }
        }
        self.stored.borrow_mut().remove(pages.clone());
        self.shut.borrow_mut().insert(part.clone());
        self.holes.borrow_mut().insert(pages);
        self.reopen_code(&part);
        self.unsettled.borrow_mut().insert(part);
    }

    /// `pages` are no longer shut, so their holes count, here or where they have moved to.
    fn reopen(&self, pages: Range<u64>) {
        for hole in self.holes.borrow().overlapping(&pages) {
            let Range { start, end } = overlap(hole, &pages);
            self.uncounted_bytes.update(|bytes| bytes + (end - start));
        }
        self.shut.borrow_mut().remove(pages.clone());
        self.holes.borrow_mut().remove(pages);
    }

    /// The translator protects pages of code by itself.
    fn reopen_code(&self, pages: &Range<u64>) {
        for (whole, view) in self.views.borrow().overlapping(pages) {
            if view.protection.contains(Protection::EXECUTE) {
                self.reopen(overlap(whole, pages));
            }
        }
    }

    fn chunk_bytes(&self) -> u64 {
        (self.limit_bytes / MAX_CHUNKS).next_power_of_two().clamp(PAGE_BYTES, HUGE_PAGE_BYTES)
    }

    /// Returns what is written in `pages`, as it will be once they have moved `to` that address.
    pub(super) fn moved(&self, pages: &Range<u64>, to: u64) -> Vec<(Range<u64>, Writer)> {
        let moved = |(run, writer): (_, &Writer)| {
            let Range { start, end } = overlap(run, pages);
            (start - pages.start + to..end - pages.start + to, writer.and(self.writer.get()))
        };
        let written = self.written.borrow();
        written.overlapping(pages).map(moved).filter(|(run, _)| !run.is_empty()).collect()
    }

    pub(super) fn restore(&self, moved: Vec<(Range<u64>, Writer)>) {
        self.written.borrow_mut().extend(moved);
    }

    /// Returns the child's.
    pub(super) fn fork(&self, all: &mut Footprints) -> Self {
        self.writer.set(all.new_writer());
        self.unsettled.borrow_mut().insert(0..USER_END);
        Self { writer: all.new_writer().into(), ..self.clone() }
    }

    /// Returns those of the `pages` of `view` in which a store would count. The translator protects pages of code
    /// by itself, so those stay open after a fork.
    pub(super) fn closed_within(&self, pages: &Range<u64>, view: &Mapping) -> RangeSet<u64> {
        let (written, own) = (self.written.borrow(), self.writer.get());
        let is_code = view.protection.contains(Protection::EXECUTE);
        let inherited =
            written.overlapping(pages).filter(|(_, by)| !is_code && ![None, own].contains(by));
        let shut = self.shut.borrow();
        let closed = inherited.map(|(run, _)| run).chain(shut.overlapping(pages));
        written.gaps(pages).chain(closed.map(|run| overlap(run, pages))).collect()
    }

    pub(super) fn protect(&self, platform: &dyn Platform) {
        for run in self.unsettled.take() {
            for (pages, view) in self.views.borrow().overlapping(&run) {
                let (part, protection) = (overlap(pages, &run), view.real_protection(platform));
                let closed = self.closed_within(&part, view);
                closed.gaps(&part).for_each(|open| view.protect_as(platform, open, protection));
                for pages in closed {
                    view.protect_as(platform, pages, protection - Protection::WRITE);
                }
            }
        }
    }

    /// Allows stores into `bytes`. Returns whether any would have failed.
    pub(super) fn open(&self, platform: &dyn Platform, bytes: &Range<u64>) -> bool {
        let mut chunks = aligned(bytes, self.chunk_bytes());
        if let Some(shut) = self.shut.borrow().get(&bytes.start).filter(|it| bytes.end <= it.end) {
            chunks = overlap(&chunks, shut);
        }
        let before = self.uncounted_bytes.get();
        for (pages, view) in self.views.borrow().overlapping(bytes) {
            let backed = pages.start..view.end_of_source(pages);
            let wanted = overlap(&backed, bytes);
            if wanted.is_empty() || self.closed_within(&wanted, view).is_empty() {
                continue;
            }
            self.stored.borrow_mut().insert(aligned(&wanted, PAGE_BYTES));
            for part in self.closed_within(&overlap(&backed, &chunks), view) {
                platform.protect(part.clone(), view.real_protection(platform));
                self.uncounted_bytes.update(|bytes| bytes + (part.end - part.start));
                self.reopen(part.clone());
                let extent = view.extent();
                extent.inspect(|extent| extent.charged.borrow_mut().insert(view.offsets(&part)));
                self.written
                    .borrow_mut()
                    .insert(part, self.writer.get().filter(|_| extent.is_none()));
            }
        }
        self.uncounted_bytes.get() > before
    }
}
