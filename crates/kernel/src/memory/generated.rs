//! Native code that the patcher has not seen: a JIT compiler's, or a program's that unpacks itself.
//!
//! Its pages are really not executable at first. When a thread enters one, the page is *swept*: the
//! instructions in it that would show the machine get traps. If it is writable too, it is then really
//! read-only until the next store, after which it must be swept again. So are its [aliases](super::aliases).
//!
//! The processor tells of no other entry to a page than the first. So while a sweep leaves a [`Doubt`], the
//! page stays as it was, and is *stepped*: each instruction is looked at, and then run alone. These faults
//! take no virtual time and leave no record.

use core::cell::RefCell;
use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::generated::{Doubt, Findings};
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::aliases::Aliases;
use super::mapping::{Mapping, VmFlags};
use super::shared::views_of;
use super::{AddressSpace, page_down};
use crate::platform::{Exception, Platform, Protection};
use crate::prelude::*;

/// A page that has been swept this often holds variables. It is left both writable and executable.
const MAX_SWEEPS: u32 = 1 << 16;
/// A slight doubt about a page is dropped after so many steps. A JVM leaves one about a page in fifty.
const MAX_STEPS: u64 = 1 << 12;
/// A page that is stepped isn't guarded, so only a new sweep can show that its doubt is gone.
const STEPS_A_SWEEP: u64 = 1 << 7;
/// Each run of swept pages may split a real mapping in three, and Linux allows 65,530.
const MAX_RUNS: usize = 1 << 12;

const MAX_INSTRUCTION_BYTES: u64 = 15;

/// One address space's. A call's [`StoreAdmitter`](crate::user::StoreAdmitter) shares it.
#[derive(Default)]
pub struct GeneratedCode(Rc<RefCell<Pages>>);

#[derive(Clone, Default)]
struct Pages {
    unswept: RangeSet<u64>,
    /// Swept, or an alias of a page that is, and read-only for that reason.
    guarded: RangeSet<u64>,
    histories: BTreeMap<u64, History>,
    /// How often each page has been stepped. A compiler may protect a page anew for every function.
    steps: BTreeMap<u64, u64>,
    aliases: Aliases,
    /// The page into which the present step stores, if that is guarded.
    stored_into: Option<u64>,
    /// The pages that can run for the present step alone.
    opened: Vec<u64>,
}

#[derive(Clone, Copy, Default)]
struct History {
    sweeps: u32,
    is_stepped: bool,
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

    /// `mapping`'s own protection has just been given to `pages`. Takes away again what they may not have.
    fn restrict(&self, platform: &dyn Platform, pages: Range<u64>, mapping: &Mapping) {
        let cut = |part: &Range<u64>| part.start.max(pages.start)..part.end.min(pages.end);
        let without = |part: Range<u64>, rights| {
            let protection = mapping.protection.in_effect() - rights;
            Mapping { protection, ..mapping.clone() }.realise_protection(platform, part);
        };
        self.unswept.overlapping(&pages).for_each(|it| without(cut(it), Protection::EXECUTE));
        for part in self.guarded.overlapping(&pages).map(cut) {
            self.unswept.gaps(&part).for_each(|it| without(it, Protection::WRITE));
            let both = self.unswept.overlapping(&part);
            both.for_each(|it| {
                platform.protect(it.start.max(part.start)..it.end.min(part.end), Protection::READ)
            });
        }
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
    /// Lets a call store into `bytes`.
    pub(super) fn admit_store(&self, platform: &dyn Platform, bytes: Range<u64>) {
        self.0.borrow_mut().admit_store(platform, bytes);
    }

    /// Another handle to the same pages.
    pub(super) fn share(&self) -> Self {
        Self(self.0.clone())
    }

    /// See [`Pages::restrict`].
    pub(super) fn restrict(&self, platform: &dyn Platform, pages: Range<u64>, mapping: &Mapping) {
        self.0.borrow().restrict(platform, pages, mapping);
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

    /// `pages` have been unmapped.
    pub(super) fn remove(&self, pages: Range<u64>) {
        self.0.borrow_mut().steps.extract_if(pages.clone(), |_, _| true).for_each(drop);
        self.forget(pages);
    }

    /// The real mapping of `pages` is gone, or has been made anew.
    fn forget(&self, pages: Range<u64>) {
        let Pages { unswept, guarded, histories, aliases, .. } = &mut *self.0.borrow_mut();
        if !unswept.is_empty() || !guarded.is_empty() || !histories.is_empty() {
            aliases.forget(pages.clone());
            unswept.remove(pages.clone());
            guarded.remove(pages.clone());
            histories.extract_if(pages, |_, _| true).for_each(drop);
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
    /// Its instruction has the rights that it needs until [`end_code_step`]. It is in a page that is stepped, or
    /// it stores into its own page, or into an alias of that.
    ForOneInstruction,
    /// Its instruction would show the machine, and can take no trap.
    Emulated,
}

/// The instruction that was let run alone has run, or has faulted.
pub fn end_code_step(kernel: &mut Kernel) {
    let (platform, space) = (kernel.platform, kernel.spaces.memory_here());
    let state = &mut *space.generated.0.borrow_mut();
    for page in core::mem::take(&mut state.opened) {
        let (_, mapping) = space.at(page).expect("an instruction unmaps nothing");
        state.restrict(platform, page..page + PAGE_BYTES, mapping);
    }
    if let Some(page) = state.stored_into.take() {
        state.unguard(platform, page..page + PAGE_BYTES);
    }
}

/// Lets the instruction at `rip` run in the pages that are stepped, and store into the guarded `target`.
fn start_step(kernel: &mut Kernel, rip: u64, target: Option<u64>) -> Resumption {
    let (platform, space) = (kernel.platform, kernel.spaces.memory_here());
    let state = &mut *space.generated.0.borrow_mut();
    for page in (page_down(rip)..rip + MAX_INSTRUCTION_BYTES).step_by(PAGE_BYTES as usize) {
        let is_stepped = state.histories.get(&page).is_some_and(|it| it.is_stepped);
        let Some((_, mapping)) = space.at(page).filter(|_| is_stepped) else { continue };
        match state.guarded.contains(&page) {
            true => {
                platform.protect(page..page + PAGE_BYTES, Protection::READ | Protection::EXECUTE)
            }
            false => mapping.realise_protection(platform, page..page + PAGE_BYTES),
        }
        state.opened.push(page);
    }
    target.inspect(|&page| platform.protect(page..page + PAGE_BYTES, Protection::all()));
    state.stored_into = target;
    Resumption::ForOneInstruction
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
        let is_running = |page: u64| {
            (page.saturating_sub(MAX_INSTRUCTION_BYTES)..page + PAGE_BYTES).contains(&rip)
        };
        if is_running(page) || state.borrow().aliases.behind(page).any(is_running) {
            return Some(start_step(kernel, rip, Some(page)));
        }
        state.borrow_mut().unguard(platform, page..page + PAGE_BYTES);
        return Some(Resumption::Freely);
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
    let mut history = state.borrow().histories.get(&page).copied().unwrap_or_default();
    let steps = state.borrow().steps.get(&page).copied().unwrap_or(0);
    // The kernel writes signal frames to a stack, so that can't be guarded.
    let is_stack = pages.contains(&rsp) || mapping.vm_flags.contains(VmFlags::GROWS_DOWN);
    if !history.is_stepped || steps.is_multiple_of(STEPS_A_SWEEP) || needs_trap(kernel, rip) {
        let has_steps_left = steps < MAX_STEPS;
        let doubt = sweep(kernel, &mapping, page, rip, has_steps_left);
        if doubt == Doubt::Disguised && !has_steps_left {
            stop_watching(kernel);
        }
        history.is_stepped = match doubt {
            Doubt::None => is_stack && has_steps_left,
            Doubt::Slight | Doubt::Disguised => has_steps_left,
            Doubt::Grave => true,
        };
    }
    history.sweeps += u32::from(!history.is_stepped);
    state.borrow_mut().histories.insert(page, history);
    if history.is_stepped {
        state.borrow_mut().steps.insert(page, steps + 1);
        if hides_trap(kernel, rip) {
            let what = "an instruction such as rdrand just after a load of ss, which needs `execution: counted`";
            kernel.stop("UnsupportedInstruction", what);
        }
        let is_emulated = needs_trap(kernel, rip);
        return Some(if is_emulated {
            Resumption::Emulated
        } else {
            start_step(kernel, rip, None)
        });
    }

    let may_guard = history.sweeps <= MAX_SWEEPS && !is_stack;
    if !may_guard && (mapping.protection.contains(Protection::WRITE) || mapping.is_shared_memory())
    {
        stop_watching(kernel);
    }
    let state = &mut *state.borrow_mut();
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

/// A page is about to run freely, though it holds the bytes of `rdrand`, or may be given them unseen.
fn stop_watching(kernel: &mut Kernel) {
    if kernel.plan.stops_at_unwatched_code {
        let what = "generated code that may hide a rdrand, in a run that has had two digests; it needs `execution: counted`";
        kernel.stop("UnsupportedInstruction", what);
    } else {
        kernel.platform.note_unwatched_code();
    }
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

/// Fills `code` from `start` on, with zeros for the pages that can't be read.
fn read_code(kernel: &mut Kernel, start: u64, code: &mut [u8]) {
    let in_first_page = code.len().min((PAGE_BYTES - start % PAGE_BYTES) as usize);
    let (first, rest) = code.split_at_mut(in_first_page);
    let mut address = start;
    for bytes in [first].into_iter().chain(rest.chunks_mut(PAGE_BYTES as usize)) {
        let is_readable =
            kernel.spaces.memory_here().at(address).is_some_and(|it| !it.1.protection.is_empty());
        if !is_readable || kernel.platform.read(address, bytes).is_err() {
            bytes.fill(0);
        }
        address += bytes.len() as u64;
    }
}

fn instruction_at(kernel: &mut Kernel, rip: u64) -> [u8; MAX_INSTRUCTION_BYTES as usize] {
    let mut code = [0; _];
    read_code(kernel, rip, &mut code);
    code
}

fn needs_trap(kernel: &mut Kernel, rip: u64) -> bool {
    kernel.platform.needs_trap(&instruction_at(kernel, rip))
}

/// Whether a single step from `rip` would run, after a load of `ss`, an instruction that needs a trap.
fn hides_trap(kernel: &mut Kernel, rip: u64) -> bool {
    let mut next = rip;
    while let bytes @ 1.. = kernel.platform.stack_load_bytes(&instruction_at(kernel, next)) {
        next += bytes as u64;
    }
    next != rip && needs_trap(kernel, next)
}

/// Plants the traps in `page`, which a thread is entering at `rip`. Returns the doubt that is left.
fn sweep(kernel: &mut Kernel, mapping: &Mapping, page: u64, rip: u64, may_step: bool) -> Doubt {
    const PAGE: usize = PAGE_BYTES as usize;
    /// An opcode so near the end of the page before may be completed by this one.
    const OVERLAP: usize = 3;
    let (platform, start, mut code) = (kernel.platform, page - PAGE_BYTES, vec![0; 3 * PAGE]);
    read_code(kernel, start, &mut code);
    let entry = rip.wrapping_sub(start) as usize;
    let Findings { traps, mut doubt } = platform.sweep_code(&code, PAGE - OVERLAP..2 * PAGE, entry);
    // A trap in shared memory would change the file.
    let is_shared = mapping.vm_flags.contains(VmFlags::SHARED);
    for (at, trap) in traps {
        let is_random = matches!(code[at..], [0x0f, 0xc7, 0xf0..=0xff, ..] | [0xc7, 0xf8, ..]);
        let is_cpuid = matches!(code[at..], [0x0f, 0xa2, ..]);
        if at < PAGE {
            doubt = doubt.max(if is_random { Doubt::Grave } else { Doubt::Slight });
        } else if !is_shared {
            mapping.poke(platform, start + at as u64, trap);
            let state = &kernel.spaces.memory_here().generated;
            state.restrict(platform, page..page + PAGE_BYTES, mapping);
        } else if is_random || !may_step && !is_cpuid {
            let what = "an instruction such as rdrand or rsqrtps in shared memory, which needs `execution: counted`";
            kernel.stop("UnsupportedInstruction", what);
        } else {
            doubt = doubt.max(Doubt::Slight);
        }
    }
    doubt
}
