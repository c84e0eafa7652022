//! Native code that the patcher has not seen: a JIT compiler's, or a program's that unpacks itself.
//! The pages of a file that the patcher has left in doubt are treated in the same way.
//!
//! Nothing says which of its bytes are instructions, so none can be given a trap. Its pages are really
//! not executable, and the shim runs them from the translator's cache. That takes no virtual time and
//! leaves no record. Only a screen [runs such code in place](crate::Platform::runs_code_in_place).

use core::ops::Range;

use tidelock_protocol::counted::CodePage;
use tidelock_protocol::layout::PAGE_BYTES;

use super::mapping::Mapping;
use super::page_down;
use crate::platform::{Backing, Protection};
use crate::prelude::*;

const MAX_INSTRUCTION_BYTES: u64 = 15;

/// The pages in which the instruction at `rip` may lie.
fn pages_of(rip: u64) -> impl Iterator<Item = u64> {
    (page_down(rip)..rip.saturating_add(MAX_INSTRUCTION_BYTES)).step_by(PAGE_BYTES as usize)
}

impl Kernel {
    fn executable_at(&self, address: u64) -> Option<&Mapping> {
        let (pages, mapping) = self.spaces.memory(self.spaces.here()).at(address)?;
        let is_backed = address < mapping.end_of_source(pages);
        (is_backed && mapping.protection.contains(Protection::EXECUTE)).then_some(mapping)
    }

    fn generated_at(&self, address: u64) -> Option<&Mapping> {
        let page = page_down(address);
        self.executable_at(address).filter(|it| {
            it.generated_parts(self.platform, page..page + PAGE_BYTES).next().is_some()
        })
    }

    /// Whether the whole mapping at `address` is generated code, and not just some pages of a file.
    pub fn is_all_generated(&self, address: u64) -> bool {
        self.executable_at(address).is_some_and(Mapping::is_all_generated)
    }

    pub fn is_generated(&self, address: u64) -> bool {
        self.generated_at(address).is_some()
    }

    /// The pages of generated code in which the instruction at `rip` may have a byte.
    pub fn generated_pages(&self, rip: u64) -> impl Iterator<Item = u64> {
        pages_of(rip).filter(|&page| self.is_generated(page))
    }

    pub fn touches_generated_code(&self, rip: u64) -> bool {
        self.generated_pages(rip).next().is_some()
    }

    /// Whether a store to `bytes` may change the byte at `address`, there or through a second mapping.
    pub fn store_reaches(&self, bytes: &Range<u64>, address: u64) -> bool {
        let memory = self.spaces.memory(self.spaces.here());
        let Some((_, target)) = memory.at(address) else { return false };
        let is_alias = |(part, mapping): (Range<u64>, &Mapping)| {
            mapping.writes_through()
                && mapping.extent().zip(target.extent()).is_some_and(|(a, b)| Rc::ptr_eq(a, b))
                && (mapping.offset_at(part.start)..mapping.offset_at(part.end))
                    .contains(&target.offset_at(address))
        };
        bytes.contains(&address) || memory.within(bytes.clone()).any(is_alias)
    }

    /// Lets the processor itself run the instruction at `rip`, or takes that right away again.
    pub fn open_generated_code(&self, rip: u64, is_open: bool) {
        let space = self.spaces.memory(self.spaces.here());
        let touched = pages_of(rip).filter(|&page| !space.awaits_touch(page));
        for (page, mapping) in touched.filter_map(|it| Some((it, self.generated_at(it)?))) {
            let pages = page..page + PAGE_BYTES;
            let mut protection = mapping.protection.in_effect();
            protection.set(Protection::EXECUTE, is_open);
            if space.freely_writable(&pages, mapping).is_empty() {
                protection = protection.in_effect() - Protection::WRITE;
            }
            mapping.protect_as(self.platform, pages, protection);
        }
    }

    /// If only this process's stores can change the aliased code at `page`, there and through at most one other
    /// mapping, returns the page in that mapping, and whether it is really writable. With no other, that is `page`
    /// itself. The answer holds until the [epoch](Self::alias_epoch) changes.
    pub fn sole_alias(&self, page: u64) -> Option<(u64, bool)> {
        let (here, space) = (self.spaces.here(), self.spaces.memory(self.spaces.here()));
        let mapping = self.generated_at(page).filter(|_| !self.platform.runs_code_in_place())?;
        let (extent, offset) = (mapping.extent()?, mapping.offset_at(page));
        let is_open = |page: u64, mapping| {
            !space.freely_writable(&(page..page + PAGE_BYTES), mapping).is_empty()
        };
        // The translator would lift the kernel's own protection with its own.
        if mapping.protection.contains(Protection::WRITE) && !is_open(page, mapping) {
            return None;
        }
        let mut alias = None;
        for (id, other) in self.spaces.in_use() {
            for (pages, view) in other.views_of(extent) {
                let address = offset.wrapping_sub(view.offset_at(0));
                if !view.is_shared_memory()
                    || !pages.contains(&address)
                    || (id, address) == (here, page)
                {
                    continue;
                }
                if id != here || alias.is_some() || view.protection.contains(Protection::EXECUTE) {
                    return None;
                }
                alias = Some((address, is_open(address, view)));
            }
        }
        //HOOK
        Some(alias.unwrap_or((page, false)))
    }

    /// It changes with each fork, and when a file with such code is written by a call or is mapped again.
    #[inline]
    pub fn alias_epoch(&self) -> u64 {
        self.spaces.alias_epoch.get()
    }

    /// As [`Self::code_page`], for a native process. Its patched code changes only by being mapped anew.
    pub fn native_code_page(&self, page: u64) -> Option<CodePage> {
        let is_touched = !self.spaces.memory(self.spaces.here()).awaits_touch(page);
        let mapping = self.executable_at(page).filter(|_| is_touched)?;
        if self.platform.runs_code_in_place() && mapping.is_all_generated() {
            // Only a doubling is metered then. The page keeps its protection, so no store to it is seen.
            return Some(CodePage { is_writable: false, is_aliased: true, runs_natively: true });
        }
        let is_generated = self.is_generated(page);
        let is_copy = matches!(mapping.backing_at(page), Backing::Input { .. });
        Some(CodePage {
            is_writable: mapping.protection.contains(Protection::WRITE),
            is_aliased: mapping.extent().is_some() && is_generated && !is_copy,
            runs_natively: !is_generated,
        })
    }
}
