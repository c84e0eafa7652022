//! Native code that the patcher has not seen: a JIT compiler's, or a program's that unpacks itself.
//!
//! Its pages are really not executable at first. When a thread enters one, the page is *swept*: the
//! instructions in it that would show the machine get traps. If it is writable too, it is then really
//! read-only until the next store, after which it must be swept again. These faults take no virtual time
//! and leave no record.

use core::cell::RefCell;
use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use super::mapping::{Mapping, VmFlags};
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
    /// Swept, and read-only for that reason.
    guarded: RangeSet<u64>,
    sweeps: BTreeMap<u64, u32>,
}

impl Clone for GeneratedCode {
    fn clone(&self) -> Self {
        Self(Rc::new(RefCell::clone(&self.0)))
    }
}

impl Pages {
    /// Returns whether any of `bytes` were guarded.
    fn admit_store(&mut self, platform: &dyn Platform, bytes: Range<u64>) -> bool {
        let pages = page_down(bytes.start)..bytes.end.next_multiple_of(PAGE_BYTES);
        let cut = |part: &Range<u64>| part.start.max(pages.start)..part.end.min(pages.end);
        let parts = Vec::from_iter(self.guarded.overlapping(&pages).map(cut));
        for part in &parts {
            platform.protect(part.clone(), Protection::READ | Protection::WRITE);
            self.guarded.remove(part.clone());
            self.unswept.insert(part.clone());
        }
        !parts.is_empty()
    }
}

impl GeneratedCode {
    pub(super) fn admitter(&self, platform: &'static dyn Platform) -> StoreAdmitter {
        let pages = self.0.clone();
        Box::new(move |bytes| _ = pages.borrow_mut().admit_store(platform, bytes))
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
        let Pages { unswept, guarded, sweeps } = &mut *self.0.borrow_mut();
        if !unswept.is_empty() || !sweeps.is_empty() {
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
    if space.is_counted || !mapping.is_unpatched_code(platform) {
        return;
    }
    platform.note_unpatched_code();
    let mut held = mapping.clone();
    held.protection = mapping.protection.in_effect() - Protection::EXECUTE;
    held.realise_protection(platform, pages.clone());
    space.generated.0.borrow_mut().unswept.insert(pages);
}

/// How a thread goes on after a fault that only a sweep or a guard has caused.
pub enum Resumption {
    Freely,
    /// Its instruction stores into its own page, which has both rights until [`close_code_page`].
    ForOneInstruction,
}

/// The instruction that stores into its own `page` has run.
pub fn close_code_page(kernel: &mut Kernel, page: u64) {
    let pages = page..page + PAGE_BYTES;
    kernel.platform.protect(pages.clone(), Protection::READ | Protection::WRITE);
    kernel.spaces.memory_here().generated.0.borrow_mut().unswept.insert(pages);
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
    let space = kernel.spaces.memory_here();
    let state = space.generated.0.clone();
    if exception.error_code & Exception::WRITE != 0 {
        let pages = page..page.checked_add(PAGE_BYTES)?;
        state.borrow_mut().admit_store(platform, pages.clone()).then_some(())?;
        if !(page.saturating_sub(MAX_INSTRUCTION_BYTES)..pages.end).contains(&rip) {
            return Some(Resumption::Freely);
        }
        platform.protect(pages.clone(), Protection::all());
        state.borrow_mut().unswept.remove(pages);
        return Some(Resumption::ForOneInstruction);
    }
    let is_due =
        exception.error_code & Exception::FETCH != 0 && state.borrow().unswept.contains(&page);
    let found = space.at(page).filter(|(pages, it)| is_due && page < it.end_of_source(pages));
    let (pages, mapping) = found.map(|(pages, it)| (pages.clone(), it.clone()))?;
    if state.borrow().unswept.len() + state.borrow().guarded.len()
        > 2 * MAX_RUNS + space.mapping_count()
    {
        for (pages, mapping) in space.within(0..USER_END) {
            withhold(space, platform, pages, mapping);
        }
    }
    sweep(kernel, &mapping, page, rip);

    let (page, state) = (page..page + PAGE_BYTES, &mut *state.borrow_mut());
    let sweeps = state.sweeps.entry(page.start).or_default();
    *sweeps += 1;
    // The kernel writes signal frames to a stack, and other processes write to shared memory.
    let may_guard = *sweeps <= MAX_SWEEPS
        && !pages.contains(&rsp)
        && !mapping.vm_flags.intersects(VmFlags::SHARED | VmFlags::GROWS_DOWN);
    state.unswept.remove(page.clone());
    if may_guard && mapping.protection.contains(Protection::WRITE) {
        platform.protect(page.clone(), mapping.protection - Protection::WRITE);
        state.guarded.insert(page);
        kernel.user.note_guarded_code();
    } else {
        mapping.realise_protection(platform, page);
    }
    Some(Resumption::Freely)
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
