//! The list of an address space's mappings, and of the gaps between them. Only bookkeeping: no
//! real mapping changes here.

use alloc::collections::btree_map::Entry;
use alloc::rc::Weak;
use core::cell::Cell;
use core::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tidelock_protocol::layout::{PAGE_BYTES, SHIM, USER_END};

use super::footprint::Footprint;
use super::growth::STACK_GAP_BYTES;
use super::mapping::{Mapping, VmFlags};
use super::residency::Residency;
use super::watch::Watch;
use crate::lent_page::Loans;
use crate::memory_file::Extent;
use crate::platform::{Platform, Protection};
use crate::prelude::*;
use crate::user::StoreAdmitter;

/// `vm.mmap_min_addr`, as distributions set it. The real kernel may refuse anything lower.
pub const LOWEST_ADDRESS: u64 = 0x1_0000;

/// All that a guest may map. The seccomp filter sees the address after a `syscall`, so it would
/// take one at the very end of the page below the shim for the shim's own.
pub const GUEST_RANGES: [Range<u64>; 2] =
    [LOWEST_ADDRESS..SHIM.start - PAGE_BYTES, SHIM.end..USER_END];

/// Cloned by `fork`; the default is an address space with nothing in it.
#[derive(Clone)]
pub struct AddressSpace {
    mappings: RangeMap<u64, Mapping>,
    /// Where each extent of the memory file is mapped, by its id.
    views: BTreeMap<u64, RangeSet<u64>>,
    gaps: RangeSet<u64>,
    small_gaps: Cell<SmallGaps>,
    /// The mappings that grow down.
    stacks: RangeSet<u64>,
    /// The room below each of them under these limits, until any mapping changes.
    pub(super) stack_rooms: Option<(super::growth::Limits, Vec<crate::user::StackRoom>)>,
    mapped_bytes: u64,
    committed_bytes: u64,
    shared_bytes: u64,
    /// The most that those two have been.
    pub peak_mapped_bytes: u64,
    pub peak_committed_bytes: u64,
    pub residency: Residency,
    pub(super) merged: super::merged::Merged,
    /// Mappings with no address of their own are placed downwards from here.
    pub(super) ceiling: u64,
    /// Whether its code runs from translations. Then no file is patched.
    pub is_counted: bool,
    /// From the start of the heap to the break.
    pub heap: Range<u64>,
    /// What `mlockall` asked of all later mappings.
    pub future_vm_flags: VmFlags,
    /// It asked to lock their pages only as they are touched.
    pub locks_on_fault: bool,
    /// The mode that `set_mempolicy` set.
    pub policy: u16,
    pub auxiliary_vector: Vec<[u64; 2]>,
    /// Where the strings of the arguments and of the environment are.
    pub arguments: Range<u64>,
    pub environment: Range<u64>,
    /// Those strings as the linker found them. A program may overwrite them with its title.
    pub(super) first_strings: Rc<[u8]>,
    /// The two as they were when they were last fetched, for other processes to read.
    pub strings: [Rc<[u8]>; 2],
    pub executable: Option<crate::filesystem::Dentry>,
    /// Where the program's dynamic linker was loaded.
    pub linker: Range<u64>,
    /// The stack pointer with which the program started.
    pub stack_start: u64,
    /// The contexts of `io_setup`, by address. A forked child has none.
    pub completions: BTreeMap<u64, crate::file::AioContext>,
    /// The pages that Linux would have pinned, until they are replaced. A forked child has none.
    pub(super) pins: Vec<Rc<Range<u64>>>,
    /// What `vmsplice` has lent of its private memory.
    pub(super) loans: Loans,
    /// Whether an answer has depended on which of its private pages have had a store.
    pub(super) needs_first_stores: bool,
    /// While any mapping can change a file. A forked child has its own.
    pub(super) watch: Option<Rc<Watch>>,
    /// For each [`Library`](super::stdout::Library).
    pub(super) stdout: [super::stdout::StdoutBuffer; 2],
}

/// No gap between `start` and the ceiling has more than `most_bytes`, so a search for more may begin below them.
#[derive(Clone, Copy)]
struct SmallGaps {
    start: u64,
    most_bytes: u64,
}

impl SmallGaps {
    const NONE: Self = Self { start: USER_END, most_bytes: 0 };
}

impl Default for AddressSpace {
    fn default() -> Self {
        Self {
            mappings: RangeMap::new(),
            views: BTreeMap::new(),
            gaps: GUEST_RANGES.into_iter().collect(),
            small_gaps: Cell::new(SmallGaps::NONE),
            stacks: RangeSet::new(),
            stack_rooms: None,
            mapped_bytes: 0,
            committed_bytes: 0,
            shared_bytes: 0,
            peak_mapped_bytes: 0,
            peak_committed_bytes: 0,
            residency: Residency::default(),
            merged: Default::default(),
            ceiling: USER_END,
            is_counted: false,
            heap: 0..0,
            future_vm_flags: VmFlags::empty(),
            locks_on_fault: false,
            policy: 0,
            auxiliary_vector: Vec::new(),
            arguments: 0..0,
            environment: 0..0,
            first_strings: Rc::default(),
            strings: Default::default(),
            executable: None,
            linker: 0..0,
            stack_start: 0,
            completions: BTreeMap::new(),
            pins: Vec::new(),
            loans: Loans::default(),
            needs_first_stores: false,
            watch: None,
            stdout: Default::default(),
        }
    }
}

impl AddressSpace {
    pub fn mapped_bytes(&self) -> u64 {
        self.mapped_bytes
    }

    /// The memory that the process could fill without another call, stacks apart.
    pub fn committed_bytes(&self) -> u64 {
        self.committed_bytes
    }

    pub(super) fn footprint(&self) -> Option<&Footprint> {
        self.watch.as_ref()?.footprint.get()
    }

    /// Whether any mapping shows what other processes store.
    pub fn has_shared_memory(&self) -> bool {
        self.shared_bytes > 0
    }

    /// How much of `pages` is mapped in a way that `counts`.
    pub fn bytes_where(&self, pages: Range<u64>, counts: impl Fn(&Mapping) -> bool) -> u64 {
        self.within(pages).filter(|it| counts(it.1)).map(|(part, _)| part.end - part.start).sum()
    }

    /// The pages that can be written, with their real protection.
    pub fn writable(
        &self,
        platform: &dyn Platform,
    ) -> impl Iterator<Item = (Range<u64>, Protection)> {
        self.iter().flat_map(move |(pages, mapping)| {
            let parts = self.freely_writable(pages, mapping).into_iter();
            parts.map(move |part| (part, mapping.real_protection(platform)))
        })
    }

    /// Which of `pages`, which are `mapping`'s, a store may change without the kernel's knowledge.
    pub fn freely_writable(&self, pages: &Range<u64>, mapping: &Mapping) -> Vec<Range<u64>> {
        let backed = pages.start..mapping.end_of_source(pages);
        match &self.watch {
            _ if !mapping.protection.contains(Protection::WRITE) || backed.is_empty() => Vec::new(),
            Some(watch) if mapping.is_watched() => watch.dirty_within(&backed),
            _ if let Some(own) = self.footprint().filter(|_| mapping.counts_when_written()) => {
                own.closed_within(&backed, mapping).gaps(&backed).collect()
            }
            _ => vec![backed],
        }
    }

    /// Whether the page at `address` is inaccessible until its first touch, which may be to run its code.
    pub(super) fn awaits_touch(&self, address: u64) -> bool {
        self.watch.as_ref().is_some_and(|watch| {
            self.at(address).is_some_and(|(_, mapping)| mapping.hides_clean_pages())
                && watch.dirty_within(&(address..address + 1)).is_empty()
        })
    }

    /// Reads the memory of this space, which is the present one, and leaves no mark of that.
    pub fn read_unseen(&self, platform: &dyn Platform, address: u64, into: &mut [u8]) -> bool {
        match &self.watch {
            Some(watch) => watch.read_unseen(platform, address, into).is_ok(),
            None => platform.read(address, into).is_ok(),
        }
    }

    pub fn at(&self, address: u64) -> Option<(&Range<u64>, &Mapping)> {
        self.mappings.get_key_value(&address)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Range<u64>, &Mapping)> {
        self.mappings.iter()
    }

    /// The mappings of `extent`, in order.
    pub(super) fn views_of<'a>(
        &'a self,
        extent: &Extent,
    ) -> impl Iterator<Item = (&'a Range<u64>, &'a Mapping)> + use<'a> {
        let runs = self.views.get(&extent.id()).into_iter().flat_map(RangeSet::iter);
        runs.flat_map(|run| self.mappings.overlapping(run))
    }

    /// The mappings that overlap `pages`, cut to fit.
    pub fn within(&self, pages: Range<u64>) -> impl Iterator<Item = (Range<u64>, &Mapping)> {
        let (start, end) = (pages.start, pages.end);
        let cut = self
            .mappings
            .overlapping(pages)
            .map(move |(range, mapping)| (range.start.max(start)..range.end.min(end), mapping));
        cut.filter(|(range, _)| !range.is_empty())
    }

    /// The same, for a caller that will change them.
    pub fn pieces(&self, pages: Range<u64>) -> Vec<(Range<u64>, Mapping)> {
        self.within(pages).map(|(range, mapping)| (range, mapping.clone())).collect()
    }

    /// How much of `pages` is mapped before the first hole.
    pub fn mapped_prefix(&self, pages: Range<u64>) -> Range<u64> {
        let hole = self.mappings.gaps(&pages).next();
        pages.start..hole.map_or(pages.end, |hole| hole.start)
    }

    /// Linux's answer to most calls on a range with a hole in it.
    pub fn require_mapped(&self, pages: Range<u64>) -> Result<(), Errno> {
        if self.mapped_prefix(pages.clone()) == pages { Ok(()) } else { Err(Errno::ENOMEM) }
    }

    pub(super) fn gap_at(&self, address: u64) -> Option<&Range<u64>> {
        self.gaps.get(&address)
    }

    pub(super) fn stack_starts(&self) -> impl Iterator<Item = u64> {
        self.stacks.iter().map(|pages| pages.start)
    }

    pub(super) fn is_free(&self, pages: &Range<u64>) -> bool {
        self.gap_at(pages.start).is_some_and(|gap| pages.end <= gap.end)
    }

    /// Whether a mapping that needn't be at `pages` may be put there.
    pub(super) fn has_room_at(&self, pages: &Range<u64>) -> bool {
        self.gap_at(pages.start).is_some_and(|gap| pages.end <= self.usable_end(gap))
    }

    /// Only a mapping with a fixed address may come right below a stack.
    fn usable_end(&self, gap: &Range<u64>) -> u64 {
        gap.end.saturating_sub(if self.stacks.contains(&gap.end) { STACK_GAP_BYTES } else { 0 })
    }

    /// The highest multiple of `alignment` in `bounds` with `above` free bytes from it on and
    /// `below` before it.
    pub(super) fn highest_room(
        &self,
        bounds: Range<u64>,
        below: u64,
        above: u64,
        alignment: u64,
    ) -> Option<u64> {
        let is_usual = bounds == (0..self.ceiling);
        let known = Some(self.small_gaps.get()).filter(|it| is_usual && it.most_bytes < above);
        let mut skipped = known.unwrap_or(SmallGaps::NONE);
        for gap in self.gaps.overlapping(bounds.start..bounds.end.min(skipped.start)).rev() {
            let highest = self.usable_end(gap).min(bounds.end).saturating_sub(above);
            let address = highest & !(alignment - 1);
            if address.checked_sub(below).is_some_and(|start| start >= gap.start.max(bounds.start))
            {
                // A small mapping that fits into one of the small gaps must not make them forgotten.
                if is_usual && (known.is_some() || skipped.start <= self.small_gaps.get().start) {
                    self.small_gaps.set(skipped);
                }
                return Some(address);
            }
            let bytes = gap.end.min(bounds.end) - gap.start;
            skipped = SmallGaps { start: gap.start, most_bytes: skipped.most_bytes.max(bytes) };
        }
        None
    }

    /// Replaces whatever is at `pages`, which lie within one of [`GUEST_RANGES`].
    pub fn set(&mut self, pages: Range<u64>, mapping: Mapping) {
        self.discount(pages.clone());
        let bytes = pages.end - pages.start;
        self.mapped_bytes += bytes;
        self.committed_bytes += if mapping.is_committed() { bytes } else { 0 };
        self.shared_bytes += if mapping.is_shared_memory() { bytes } else { 0 };
        self.peak_mapped_bytes = self.peak_mapped_bytes.max(self.mapped_bytes);
        self.peak_committed_bytes = self.peak_committed_bytes.max(self.committed_bytes);
        self.gaps.remove(pages.clone());
        if mapping.vm_flags.contains(VmFlags::GROWS_DOWN) {
            self.stacks.insert(pages.clone());
        }
        if let Some(extent) = mapping.extent() {
            self.views.entry(extent.id()).or_default().insert(pages.clone());
        }
        self.update_watch(&pages, Some(&mapping));
        self.mappings.insert(pages, mapping);
    }

    /// `pages` lie within one of [`GUEST_RANGES`].
    pub(super) fn clear(&mut self, pages: Range<u64>) {
        self.break_pins(&pages);
        self.discount(pages.clone());
        self.gaps.insert(pages.clone());
        let gap = self.gaps.get(&pages.start).expect("it was just added");
        let small = self.small_gaps.get_mut();
        if gap.end > small.start {
            let bytes = gap.end.min(self.ceiling).saturating_sub(gap.start);
            small.most_bytes = small.most_bytes.max(bytes);
        }
        self.update_watch(&pages, None);
        self.mappings.remove(pages);
    }

    fn update_watch(&mut self, pages: &Range<u64>, mapping: Option<&Mapping>) {
        if mapping.is_some_and(Mapping::is_watched) {
            self.watch.get_or_insert_default();
        }
        self.watch.iter().for_each(|watch| watch.replace(pages, mapping));
        self.watch.take_if(|watch| watch.is_empty());
    }

    /// Gives a reference that lasts until any of `pages` is unmapped, discarded or mapped over.
    pub fn pin(&mut self, pages: Range<u64>) -> Weak<Range<u64>> {
        if self.pins.len() == self.pins.capacity() {
            self.pins.retain(|pin| Rc::weak_count(pin) > 0);
        }
        let pin = Rc::new(pages);
        self.pins.push(pin.clone());
        Rc::downgrade(&pin)
    }

    /// Other memory, or none, is at `pages` from now on.
    pub(super) fn break_pins(&mut self, pages: &Range<u64>) {
        self.note_discard(pages);
        self.footprint().filter(|_| !pages.is_empty()).inspect(|own| own.forget(pages.clone()));
    }

    /// The same for `pages` that lose only their contents.
    pub(super) fn note_discard(&mut self, pages: &Range<u64>) {
        self.forget_residency(pages);
        self.pins.retain(|pin| pin.end <= pages.start || pages.end <= pin.start);
        self.loans.end(pages.clone());
        self.watch.iter().for_each(|watch| watch.forget(pages.clone()));
    }

    pub fn mapping_count(&self) -> usize {
        self.mappings.len()
    }

    /// The mapped and the committed bytes in `pages`.
    pub(super) fn usage(&self, pages: Range<u64>) -> (u64, u64) {
        self.within(pages).fold((0, 0), |(mapped, committed), (range, mapping)| {
            let bytes = range.end - range.start;
            (mapped + bytes, committed + if mapping.is_committed() { bytes } else { 0 })
        })
    }

    pub fn check_invariants(&self) {
        assert_eq!((self.mapped_bytes, self.committed_bytes), self.usage(0..USER_END));
        let gaps = GUEST_RANGES.iter().flat_map(|range| self.mappings.gaps(range));
        assert!(gaps.eq(self.gaps.iter().cloned()), "the gaps are what the mappings leave");
        let mut views = BTreeMap::<_, RangeSet<_>>::new();
        for (pages, extent) in self.iter().filter_map(|(pages, it)| Some((pages, it.extent()?))) {
            views.entry(extent.id()).or_default().insert(pages.clone());
        }
        assert!(views == self.views, "the views are the mappings of extents");
        let SmallGaps { start, most_bytes } = self.small_gaps.get();
        let is_small =
            |gap: &Range<u64>| gap.end.min(self.ceiling).saturating_sub(gap.start) <= most_bytes;
        assert!(
            self.gaps.overlapping(start..USER_END).all(is_small),
            "a large gap would be skipped"
        );
        assert!(self.iter().all(|(pages, _)| is_guests(pages)), "a mapping is not the guest's");
    }

    /// Fetches what every call reads.
    pub fn prefetch(&self) {
        tidelock_protocol::prefetch::value(&self.stack_rooms);
        tidelock_protocol::prefetch::value(&self.watch);
    }

    fn discount(&mut self, pages: Range<u64>) {
        let (mapped, committed) = self.usage(pages.clone());
        if self.has_shared_memory() {
            self.shared_bytes -= self.bytes_where(pages.clone(), Mapping::is_shared_memory);
        }
        if !self.views.is_empty() {
            for extent in self.mappings.overlapping(&pages).filter_map(|(_, it)| it.extent()) {
                if let Entry::Occupied(mut views) = self.views.entry(extent.id()) {
                    views.get_mut().remove(pages.clone());
                    if views.get().is_empty() {
                        views.remove();
                    }
                }
            }
        }
        self.stacks.remove(pages);
        self.stack_rooms = None;
        self.mapped_bytes -= mapped;
        self.committed_bytes -= committed;
    }
}

pub fn is_guests(pages: &Range<u64>) -> bool {
    GUEST_RANGES.iter().any(|range| range.start <= pages.start && pages.end <= range.end)
}
