//! Native code that the patcher has not seen: a JIT compiler's, or a program's that unpacks itself.
//!
//! Its pages are really not executable at first. When a thread enters one, the page is *swept*: the
//! instructions in it that would show the machine get traps. If it is writable too, it is then really
//! read-only until the next store, after which it must be swept again. So are its [aliases](super::aliases).
//! These faults take no virtual time and leave no record.

use core::cell::RefCell;
use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::aliases::Aliases;
use super::mapping::{Mapping, VmFlags};
use super::shared::views_of;
use super::{AddressSpace, page_down};
use crate::platform::{Exception, Platform, Protection};
use crate::prelude::*;
use crate::user::StoreAdmitter;

/// A page that has been swept this often holds variables. It is left both writable and executable.
const MAX_SWEEPS: u32 = 1 << 16;
/// Each run of swept pages may split a real mapping in three, and Linux allows 65,530.
const MAX_RUNS: usize = 1 << 12;

const MAX_INSTRUCTION_BYTES: u64 = 15;

/// One address space's. A call's [`StoreAdmitter`] shares it.
#[derive(Default)]
pub struct GeneratedCode(Rc<RefCell<Pages>>);

#[derive(Clone, Default)]
struct Pages {
    unswept: RangeSet<u64>,
    /// Swept, or an alias of a page that is, and read-only for that reason.
    guarded: RangeSet<u64>,
    sweeps: BTreeMap<u64, u32>,
    aliases: Aliases,
}

impl Clone for GeneratedCode {
    fn clone(&self) -> Self {
        Self(Rc::new(RefCell::clone(&self.0)))
    }
}

impl Pages {
    fn admit_store(&mut self, platform: &dyn Platform, bytes: Range<u64>) {
        let pages = page_down(bytes.start)..bytes.end.next_multiple_of(PAGE_BYTES);
        let cut = |part: &Range<u64>| part.start.max(pages.start)..part.end.min(pages.end);
        let parts = Vec::from_iter(self.guarded.overlapping(&pages).map(cut));
        parts.into_iter().for_each(|part| self.unguard(platform, part));
    }

    /// Makes `pages` writable. Neither they nor what they are aliases of can then run.
    fn unguard(&mut self, platform: &dyn Platform, pages: Range<u64>) {
        platform.protect(pages.clone(), Protection::READ | Protection::WRITE);
        self.guarded.remove(pages.clone());
        self.unswept.insert(pages.clone());
        let stale = self.aliases.take_behind(pages);
        self.unsweep(platform, stale);
    }

    /// Each of the `stale` pages is guarded, if it is writable and can run.
    fn unsweep(&mut self, platform: &dyn Platform, stale: Vec<u64>) {
        for page in stale {
            if !self.unswept.contains(&page) {
                platform.protect(page..page + PAGE_BYTES, Protection::READ);
                self.unswept.insert(page..page + PAGE_BYTES);
            }
        }
    }
}

impl GeneratedCode {
    pub(super) fn admitter(&self, platform: &'static dyn Platform) -> StoreAdmitter {
        let pages = self.0.clone();
        Box::new(move |bytes| pages.borrow_mut().admit_store(platform, bytes))
    }

    /// The parts of `pages` that are really writable, each with its real protection.
    pub(super) fn writable_parts(
        &self,
        pages: Range<u64>,
        protection: Protection,
    ) -> Vec<(Range<u64>, Protection)> {
        let Pages { unswept, guarded, .. } = &*self.0.borrow();
        let mut parts = Vec::new();
        for part in guarded.gaps(&pages) {
            let cut = |it: &Range<u64>| it.start.max(part.start)..it.end.min(part.end);
            parts.extend(
                unswept.overlapping(&part).map(|it| (cut(it), protection - Protection::EXECUTE)),
            );
            parts.extend(unswept.gaps(&part).map(|it| (it, protection)));
        }
        parts
    }

    /// The real mapping of `pages` is gone, or has been made anew.
    pub(super) fn forget(&self, pages: Range<u64>) {
        let Pages { unswept, guarded, sweeps, aliases } = &mut *self.0.borrow_mut();
        if !unswept.is_empty() || !guarded.is_empty() || !sweeps.is_empty() {
            aliases.forget(pages.clone());
            unswept.remove(pages.clone());
            guarded.remove(pages.clone());
            sweeps.extract_if(pages, |_, _| true).for_each(drop);
        }
    }
}

/// `mapping` has just been made, moved or protected at `pages`. If it is generated code, no thread can
/// enter it unseen afterwards.
pub(super) fn withhold(
    space: &AddressSpace,
    platform: &dyn Platform,
    pages: Range<u64>,
    mapping: &Mapping,
) {
    space.generated.forget(pages.clone());
    if let Some(extent) = mapping.extent().filter(|_| is_alias(mapping)) {
        let [start, end] = [pages.start, pages.end].map(|at| (extent.id(), mapping.offset_at(at)));
        space.generated.0.borrow_mut().aliases.note_alias(start..end);
    }
    if space.is_counted || !mapping.is_unpatched_code(platform) {
        return;
    }
    platform.note_unpatched_code();
    let mut held = mapping.clone();
    held.protection = mapping.protection.in_effect() - Protection::EXECUTE;
    held.realise_protection(platform, pages.clone());
    space.generated.0.borrow_mut().unswept.insert(pages);
}

fn is_alias(mapping: &Mapping) -> bool {
    mapping.is_shared_memory() && mapping.protection.contains(Protection::WRITE)
}

/// A thread is about to run. It can't enter unseen what a call or another process has rewritten.
#[inline]
pub fn review_code(kernel: &mut Kernel) {
    let switches = kernel.spaces.switches();
    let state = &mut *kernel.spaces.memory_here().generated.0.borrow_mut();
    if !state.aliases.is_empty() {
        let stale = state.aliases.review(switches);
        state.unsweep(kernel.platform, stale);
    }
}

/// How a thread goes on after a fault that only a sweep or a guard has caused.
pub enum Resumption {
    Freely,
    /// Its instruction stores into its own page, or into an alias of that, which has both rights until [`close_code_page`].
    ForOneInstruction,
}

/// The instruction that stores into its own `page` has run.
pub fn close_code_page(kernel: &mut Kernel, page: u64) {
    let state = &kernel.spaces.memory_here().generated.0;
    state.borrow_mut().unguard(kernel.platform, page..page + PAGE_BYTES);
}

/// If only a sweep that is due, or a guard, has caused `exception` at `rip`, lets the instruction work
/// when it is tried again.
#[cold]
pub fn resolve_code_fault(
    kernel: &mut Kernel,
    exception: &Exception,
    rip: u64,
    rsp: u64,
) -> Option<Resumption> {
    let (platform, page) = (kernel.platform, page_down(exception.address));
    let state = kernel.spaces.memory_here().generated.0.clone();
    if exception.error_code & Exception::WRITE != 0 {
        state.borrow().guarded.contains(&page).then_some(())?;
        if kernel.has_lost_pages() && state.borrow().aliases.is_guard(page) {
            super::admit_store(kernel, exception);
        }
        let (pages, state) = (page..page + PAGE_BYTES, &mut *state.borrow_mut());
        let is_running = |page: u64| {
            (page.saturating_sub(MAX_INSTRUCTION_BYTES)..page + PAGE_BYTES).contains(&rip)
        };
        if !is_running(page) && !state.aliases.behind(page).any(is_running) {
            state.unguard(platform, pages);
            return Some(Resumption::Freely);
        }
        platform.protect(pages, Protection::all());
        return Some(Resumption::ForOneInstruction);
    }
    let space = kernel.spaces.memory_here();
    let is_due =
        exception.error_code & Exception::FETCH != 0 && state.borrow().unswept.contains(&page);
    let found = space.at(page).filter(|(pages, it)| {
        is_due && it.protection.contains(Protection::EXECUTE) && page < it.end_of_source(pages)
    });
    let (pages, mapping) = found.map(|(pages, it)| (pages.clone(), it.clone()))?;
    if state.borrow().unswept.len() + state.borrow().guarded.len()
        > 2 * MAX_RUNS + space.mapping_count()
    {
        state.borrow_mut().admit_store(platform, 0..USER_END);
        for (pages, mapping) in space.within(0..USER_END) {
            withhold(space, platform, pages, mapping);
        }
    }
    sweep(kernel, &mapping, page, rip);

    let state = &mut *state.borrow_mut();
    let sweeps = state.sweeps.entry(page).or_default();
    *sweeps += 1;
    // The kernel writes signal frames to a stack.
    let may_guard = *sweeps <= MAX_SWEEPS
        && !pages.contains(&rsp)
        && !mapping.vm_flags.contains(VmFlags::GROWS_DOWN);
    state.unswept.remove(page..page + PAGE_BYTES);
    state.guarded.remove(page..page + PAGE_BYTES);
    if !may_guard || !mapping.protection.contains(Protection::WRITE) {
        mapping.realise_protection(platform, page..page + PAGE_BYTES);
    }
    if may_guard {
        guard(kernel, state, &mapping, page);
    }
    Some(Resumption::Freely)
}

/// Stops the stores that would change `page`, which has just been swept.
fn guard(kernel: &mut Kernel, state: &mut Pages, mapping: &Mapping, page: u64) {
    let mut doors = BTreeMap::new();
    if mapping.protection.contains(Protection::WRITE) {
        doors.insert(page, mapping.protection);
    }
    if let Some(extent) = mapping.extent() {
        let offset = mapping.offset_at(page);
        for (pages, view) in views_of(kernel.spaces.memory_here(), extent) {
            let alias = offset.wrapping_sub(view.offset_at(0));
            if is_alias(view) && (pages.start..view.end_of_source(pages)).contains(&alias) {
                doors.insert(alias, view.protection);
            }
        }
        state.aliases.note_sweep(page, extent, offset, &Vec::from_iter(doors.keys().copied()));
    }
    for (door, protection) in doors {
        let real = match state.unswept.contains(&door) {
            true => Protection::READ,
            false => protection.in_effect() - Protection::WRITE,
        };
        kernel.platform.protect(door..door + PAGE_BYTES, real);
        state.guarded.insert(door..door + PAGE_BYTES);
        kernel.user.note_guarded_code();
    }
}

/// Plants the traps in `page`, which a thread is entering at `rip`.
fn sweep(kernel: &mut Kernel, mapping: &Mapping, page: u64, rip: u64) {
    const PAGE: usize = PAGE_BYTES as usize;
    let (start, mut code) = (page - PAGE_BYTES, vec![0; 3 * PAGE]);
    for (address, bytes) in (start..).step_by(PAGE).zip(code.chunks_mut(PAGE)) {
        let is_readable =
            kernel.spaces.memory_here().at(address).is_some_and(|it| !it.1.protection.is_empty());
        if is_readable && kernel.platform.read(address, bytes).is_err() {
            bytes.fill(0);
        }
    }
    for (at, trap) in
        kernel.platform.find_traps(&code, PAGE..2 * PAGE, rip.wrapping_sub(start) as usize)
    {
        if !mapping.vm_flags.contains(VmFlags::SHARED) {
            mapping.poke(kernel.platform, start + at as u64, trap);
        } else if matches!(code[at..], [0x0f, 0xc7, 0xf0..=0xff, ..] | [0xc7, 0xf8, ..]) {
            // A trap would change the file, and these give another result in each run.
            let what = "rdrand, rdseed, rdpid or xbegin in shared memory, which needs `execution: counted`";
            kernel.stop("UnsupportedInstruction", what);
        }
    }
}
