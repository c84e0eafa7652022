//! Which pages are resident, as far as every machine would agree.
//!
//! Only the real machine sees a page being touched. So when a guest asks, the kernel *looks* at the anonymous
//! memory: a page is resident from the first look that finds a byte in it that isn't zero, or from a call that
//! brings it in, until it is unmapped or discarded. Committed pages that go away unseen may have been touched, and
//! count for peaks and faults. Pages that were filled with zeros count [once they are many](add_stored_zeros).
//!
//! A server may ask ten times a second, so the zeros that looks read are rationed by virtual time. Past its
//! ration a look reads only the ends of each stretch of zeros, which still follows a heap or a stack that grows.

use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::mapping::Mapping;
use super::{AddressSpace, HOST_BYTES};
use crate::platform::{Platform, Protection};
use crate::prelude::*;

/// A host's memory that is free while its processes have none.
const IDLE_FREE_BYTES: u64 = HOST_BYTES / 4 * 3;
/// To read so many zeros takes about a ten-thousandth of a real second.
const BYTES_A_SECOND: u64 = 8 << 20;
/// Looks may run ahead of that by so many of the largest so far, but by 128 MiB at least and 1 GiB at most.
const LOOKS_AHEAD: u64 = 16;
const MIN_ADVANCE: Span = Span::from_secs(16);
const MAX_ADVANCE: Span = Span::from_secs(128);
/// What it costs to add one address space to the host's total.
const BYTES_A_SPACE: u64 = 64 << 10;

/// To read fewer zeros costs less than to ask the real machine about them.
const MIN_VOUCHED_BYTES: u64 = 1 << 20;

/// Pages that were filled with zeros count once they take this much, and this share of what else is resident.
const MIN_STORED_ZERO_BYTES: u64 = 32 << 20;
const STORED_ZERO_SHARE: u64 = 4;

/// All ranges are addresses.
#[derive(Clone, Default)]
pub struct Residency {
    touched: RangeSet<u64>,
    peak_bytes: u64,
    /// The committed memory that has gone away unseen since the last look.
    unseen_bytes: u64,
    faults: u64,
    /// Pages that have just been looked at or have moved, and are about to go.
    leaving: Range<u64>,
    /// For a fork: the first address space of its family, and what it has inherited.
    heritage: Option<(SpaceId, RangeSet<u64>)>,
    whole_looks: Ration,
    quick_looks: Ration,
    /// The CPU time of its threads at the last whole look.
    cpu_time: Option<Span>,
}

/// The last count of all that a host's processes have.
#[derive(Default)]
pub struct HostResidency {
    bytes: u64,
    counts: Ration,
}

#[derive(Clone, Copy, Default)]
struct Ration {
    paid_until: Instant,
    highest_price: Span,
}

impl Ration {
    fn is_left(self, now: Instant) -> bool {
        self.paid_until <= now + (self.highest_price * LOOKS_AHEAD).clamp(MIN_ADVANCE, MAX_ADVANCE)
    }

    fn spend(&mut self, bytes: u64, now: Instant) {
        let price = Span::from_micros(bytes * 1_000_000 / BYTES_A_SECOND);
        self.paid_until = self.paid_until.max(now) + price;
        self.highest_price = self.highest_price.max(price);
    }
}

impl Residency {
    /// What the looks so far have found in `pages`.
    pub fn bytes_in(&self, pages: &Range<u64>) -> u64 {
        pages.end - pages.start - bytes_of(self.touched.gaps(pages))
    }

    /// As many as the pages that have become resident, or may have.
    pub fn faults(&self) -> u64 {
        self.faults
    }

    /// `pages` are about to move `to` that address, so nothing of them goes away. Returns what will be resident there.
    pub(super) fn begin_move(&mut self, pages: &Range<u64>, to: u64) -> Vec<Range<u64>> {
        if pages.is_empty() {
            return Vec::new();
        }
        let moved = |address: u64| address.clamp(pages.start, pages.end) - pages.start + to;
        let runs = self.touched.overlapping(pages).map(|run| moved(run.start)..moved(run.end));
        let runs = Vec::from_iter(runs);
        self.touched.remove(pages.clone());
        self.leaving = pages.clone();
        runs
    }

    /// `pages` have moved, and their old place is about to be unmapped.
    pub(super) fn end_move(&mut self, pages: Range<u64>, resident: Vec<Range<u64>>) {
        self.touched.extend(resident);
        self.leaving = pages;
    }

    fn add(&mut self, pages: Range<u64>) {
        self.faults += bytes_of(self.touched.gaps(&pages)) / PAGE_BYTES;
        self.touched.insert(pages);
    }
}

impl AddressSpace {
    /// What its container's limit has seen it write, or else what the looks so far have found.
    pub fn resident_bytes(&self) -> u64 {
        match self.footprint() {
            Some(footprint) => footprint.bytes(),
            None => self.residency.bytes_in(&(0..USER_END)),
        }
    }

    pub fn peak_resident_bytes(&self) -> u64 {
        let (Residency { peak_bytes, unseen_bytes, .. }, bytes) =
            (&self.residency, self.resident_bytes());
        self.peak_committed_bytes.min(bytes + unseen_bytes).max(bytes).max(*peak_bytes)
    }

    /// Returns `mincore`'s byte for each of the `pages` of this space. All that is not committed memory is resident.
    /// With a `platform`, which takes the present space, it also finds what was written since the last look.
    pub fn resident_pages(&self, platform: Option<&dyn Platform>, pages: Range<u64>) -> Vec<u8> {
        let mut answers = Vec::new();
        for (part, mapping) in self.within(pages) {
            answers.extend(part.step_by(PAGE_BYTES as usize).map(|page| {
                let is_known = !mapping.is_committed() || self.residency.touched.contains(&page);
                u8::from(is_known || platform.is_some_and(|it| has_data(it, mapping, page)))
            }));
        }
        answers
    }

    /// A call has brought in `pages`, as `mlock` does. So they are resident, whatever they hold.
    pub(super) fn make_resident(&mut self, pages: Range<u64>) {
        let parts = self.within(pages).filter(|(_, mapping)| mapping.is_writable_memory());
        let backed = parts.map(|(part, mapping)| part.start..mapping.end_of_source(&part));
        for part in Vec::from_iter(backed.filter(|part| !part.is_empty())) {
            self.residency.add(part);
        }
    }

    /// The contents of `pages`, which are still mapped, are about to go.
    pub fn forget_residency(&mut self, pages: &Range<u64>) {
        if pages.is_empty() {
            return;
        }
        let is_seen = core::mem::take(&mut self.residency.leaving) == *pages;
        let gaps = self.residency.touched.gaps(pages).filter(|_| !is_seen);
        let unseen = gaps.map(|gap| self.usage(gap).1).sum::<u64>();
        self.residency.faults += unseen / PAGE_BYTES;
        self.residency.unseen_bytes += unseen + self.residency.bytes_in(pages);
        self.residency.touched.remove(pages.clone());
    }

    /// This is a new copy of the address space `parent`.
    pub(super) fn inherit_residency(&mut self, parent: SpaceId) {
        let Residency { touched, heritage, .. } = core::mem::take(&mut self.residency);
        let family = heritage.map_or(parent, |(family, _)| family);
        let own = self.iter().filter(|(_, mapping)| mapping.is_writable_memory());
        let heritage = Some((family, own.map(|(pages, _)| pages.clone()).collect()));
        self.residency = Residency { touched, heritage, ..Residency::default() };
    }
}

impl Mapping {
    /// Whether it is anonymous or shared memory, and can be stored into.
    fn is_writable_memory(&self) -> bool {
        self.is_committed() || self.view.is_none() && self.protection.contains(Protection::WRITE)
    }
}

/// Brings the figures of `space` up to date. Only the caller's memory is within reach, so for another's the call
/// blocks until that has been looked at.
pub fn update_residency(kernel: &mut Kernel, space: SpaceId) -> Result<()> {
    look_at_all(kernel, |_| vec![space])
}

/// Returns how much of the host's memory is free. This may block as [`update_residency`] does.
/// What a family of forks has inherited counts once, even after they have stored into it.
pub fn free_bytes(kernel: &mut Kernel) -> Result<u64> {
    if kernel.host_residency.counts.is_left(kernel.now) {
        look_at_all(kernel, |kernel| kernel.spaces.in_use().map(|(id, _)| id).collect())?;
        let (mut families, mut own_bytes) = (BTreeMap::<_, RangeSet<u64>>::new(), 0);
        for (id, AddressSpace { residency, .. }) in kernel.spaces.in_use() {
            let (family, inherited) =
                residency.heritage.clone().unwrap_or((id, RangeSet::from_iter(Some(0..USER_END))));
            own_bytes +=
                inherited.gaps(&(0..USER_END)).map(|own| residency.bytes_in(&own)).sum::<u64>();
            families.entry(family).or_default().extend(residency.touched.intersection(&inherited));
            kernel.host_residency.counts.spend(BYTES_A_SPACE, kernel.now);
        }
        kernel.host_residency.bytes = own_bytes + bytes_of(families.into_values().flatten());
    }
    Ok(IDLE_FREE_BYTES.saturating_sub(kernel.host_residency.bytes))
}

/// Returns the resident bytes of the caller's address space, by a whole look whatever that costs.
pub fn count_resident_bytes(kernel: &mut Kernel) -> u64 {
    kernel.spaces.memory_here().residency.whole_looks = Ration::default();
    look(kernel);
    kernel.spaces.memory_here().resident_bytes()
}

fn look_at_all(kernel: &mut Kernel, choose: impl FnOnce(&Kernel) -> Vec<SpaceId>) -> Result<()> {
    struct Pending(Vec<SpaceId>);
    let attempt = |kernel: &mut Kernel, Pending(spaces): &mut Pending| {
        let (times, mut must_wait) = (cpu_times(kernel), false);
        for space in spaces.drain(..) {
            let Residency { whole_looks, quick_looks, cpu_time, .. } =
                kernel.spaces.memory(space).residency;
            if space == kernel.spaces.here() {
                look(kernel);
            } else if cpu_time != times.get(&space).copied()
                && (whole_looks.is_left(kernel.now) || quick_looks.is_left(kernel.now))
            {
                kernel.spaces.do_in(space, look);
                must_wait = true;
            }
        }
        if must_wait {
            kernel.wake_at(kernel.now);
            return Err(Error::Block(Interruption::Killable));
        }
        Ok(())
    };
    kernel.with_state(|kernel| Ok(Pending(choose(kernel))), attempt)
}

/// Returns the CPU time of the threads in each address space. Only one in which that has changed has run.
fn cpu_times(kernel: &Kernel) -> BTreeMap<SpaceId, Span> {
    let mut times = BTreeMap::new();
    for (_, context) in kernel.scheduler.threads() {
        *times.entry(context.space()).or_default() += context.cpu_time(kernel.now);
    }
    times
}

/// Looks at the present address space, as far as its rations allow.
fn look(kernel: &mut Kernel) {
    let Residency { whole_looks, quick_looks, .. } = kernel.spaces.memory_here().residency;
    let is_whole = whole_looks.is_left(kernel.now);
    if !is_whole && !quick_looks.is_left(kernel.now) {
        return;
    }
    find_touched(kernel, 0..USER_END, is_whole);
    let cpu_time = is_whole.then(|| cpu_times(kernel).remove(&kernel.spaces.here())).flatten();
    let space = kernel.spaces.memory_here();
    let peak_bytes = space.peak_resident_bytes();
    let residency = &mut space.residency;
    (residency.peak_bytes, residency.unseen_bytes, residency.cpu_time) = (peak_bytes, 0, cpu_time);
}

/// Linux would now bring in `pages`, and store into those that are private and writable, as for `MAP_POPULATE` or `mlock`.
pub fn bring_in(kernel: &mut Kernel, pages: Range<u64>) {
    kernel.platform.note_stores(pages.clone());
    kernel.spaces.memory_here().make_resident(pages.clone());
    super::watch::populate(kernel, pages);
}

/// The caller is about to unmap or discard `pages`. If it has been asked about before, it may be asked for its peak.
pub(super) fn look_before_discard(kernel: &mut Kernel, pages: &Range<u64>) {
    let Residency { whole_looks: ration, leaving, .. } = &kernel.spaces.memory_here().residency;
    if leaving != pages && ration.paid_until > Instant::ZERO && ration.is_left(kernel.now) {
        find_touched(kernel, pages.clone(), true);
        kernel.spaces.memory_here().residency.leaving = pages.clone();
    }
}

/// Adds the pages with data among `pages`: all if the look `is_whole`, and else those at the ends of each gap.
fn find_touched(kernel: &mut Kernel, pages: Range<u64>, is_whole: bool) {
    let (platform, space) = (kernel.platform, kernel.spaces.memory_here());
    let (mut residency, mut zero_pages) = (core::mem::take(&mut space.residency), 0);
    let parts = space.within(pages.clone());
    for (part, mapping) in parts.filter(|(_, mapping)| mapping.is_writable_memory()) {
        let backed = part.start..mapping.end_of_source(&part);
        for gap in Vec::from_iter(residency.touched.gaps(&backed)) {
            let mut take = |number: u64| {
                let is_touched = has_data(platform, mapping, number * PAGE_BYTES);
                if is_touched {
                    residency.add(number * PAGE_BYTES..(number + 1) * PAGE_BYTES);
                }
                zero_pages += u64::from(!is_touched);
                is_touched
            };
            let mut numbers = gap.start / PAGE_BYTES..gap.end / PAGE_BYTES;
            while numbers.next().is_some_and(&mut take) {}
            while numbers.next_back().is_some_and(&mut take) {}
            // A stack or a reservation is mostly zeros, and may be vast.
            if !is_whole || !mapping.is_committed() {
                continue;
            }
            if is_untouched(platform, space, mapping, &numbers) {
                zero_pages += numbers.end - numbers.start;
                continue;
            }
            for number in numbers {
                take(number);
            }
        }
    }
    let ration = if is_whole { &mut residency.whole_looks } else { &mut residency.quick_looks };
    ration.spend(zero_pages * PAGE_BYTES, kernel.now);
    space.residency = residency;
    if is_whole && zero_pages * PAGE_BYTES >= MIN_STORED_ZERO_BYTES {
        add_stored_zeros(kernel, pages);
    }
}

/// Adds the pages of anonymous or shared memory among `pages` that hold only zeros and have had a store, if those are many.
///
/// To see stores costs a fault for each page, and a second attempt. So the real machine is asked first whether there
/// can be enough of them. Its answer decides only whether they are watched: too few add nothing either way.
fn add_stored_zeros(kernel: &mut Kernel, pages: Range<u64>) {
    let (platform, space) = (kernel.platform, kernel.spaces.memory_here());
    let (mut private, mut shared) = (Vec::new(), Vec::new());
    for (part, mapping) in space.within(pages).filter(|(_, mapping)| mapping.is_committed()) {
        let backed = part.start..mapping.end_of_source(&part);
        for gap in space.residency.touched.gaps(&backed) {
            match mapping.extent() {
                Some(extent) => shared.push((extent.clone(), mapping.offset_at(gap.start), gap)),
                None => private.push(gap),
            }
        }
    }
    let zeros = Vec::from_iter(private.iter().chain(shared.iter().map(|(.., gap)| gap)).cloned());
    let resident_bytes = space.residency.bytes_in(&(0..USER_END));
    let least_bytes = MIN_STORED_ZERO_BYTES.max(resident_bytes / STORED_ZERO_SHARE);
    if bytes_of(zeros.iter().cloned()) < least_bytes {
        return;
    }
    super::record_need_of_first_stores(kernel);
    let mut missing_bytes = least_bytes;
    for (extent, offset, gap) in shared {
        let offsets = offset..offset + (gap.end - gap.start);
        missing_bytes = missing_bytes.saturating_sub(extent.most_stored_bytes(offsets));
    }
    if platform.may_have_stores(&private, missing_bytes) {
        platform.require_first_stores();
        let stored = Vec::from_iter(zeros.into_iter().flat_map(|run| platform.own_pages(run)));
        if bytes_of(stored.iter().cloned()) >= least_bytes {
            for run in stored {
                kernel.spaces.memory_here().residency.add(run);
            }
        }
    }
}

/// Whether the real machine vouches that the pages with these `numbers` hold only zeros. To read one would take a fault.
fn is_untouched(
    platform: &dyn Platform,
    space: &AddressSpace,
    mapping: &Mapping,
    numbers: &Range<u64>,
) -> bool {
    let pages = numbers.start * PAGE_BYTES..numbers.end * PAGE_BYTES;
    pages.start + MIN_VOUCHED_BYTES <= pages.end
        && mapping.source().is_none()
        && !space.merged.has_any_of(&pages)
        && !platform.may_have_data(pages)
}

/// Whether a `page` of `mapping`, in the present address space, has a byte that isn't zero.
fn has_data(platform: &dyn Platform, mapping: &Mapping, page: u64) -> bool {
    let Some(extent) = mapping.extent().filter(|_| mapping.is_shared_memory()) else {
        return platform.has_data(page);
    };
    // To read a hole through the mapping would fill it.
    let offset = mapping.offset_at(page);
    if extent.skip_hole(offset) >= offset + PAGE_BYTES {
        return false;
    }
    let mut words = [0_u64; PAGE_BYTES as usize / size_of::<u64>()];
    extent.read(offset, words.as_mut_bytes());
    words.iter().fold(0, |any, word| any | word) != 0
}

fn bytes_of(ranges: impl Iterator<Item = Range<u64>>) -> u64 {
    ranges.map(|range| range.end - range.start).sum()
}
