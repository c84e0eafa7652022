//! Stores through a shared mapping into pages whose writeback has failed.
//!
//! Stores usually go unseen, and are found by comparing a file with the device. That can't tell a page
//! that has been lost, and is clean, from one that a program has filled again with the same bytes. So
//! after a failed sync the lost pages are *watched*: really read-only, as Linux has all clean pages,
//! until the first store into each. That store takes no time, since a process may or may not have to
//! stop for one that another process has ended the watch on.

use core::ops::Range;

use rangemap::RangeSet;
use tidelock_protocol::layout::USER_END;

use super::mapping::{Mapping, VmFlags};
use crate::memory_file::Extent;
use crate::page::{page_down, page_up};
use crate::platform::{Exception, Platform, Protection};
use crate::prelude::*;
use crate::user::StoreAdmitter;

impl Kernel {
    /// Lets `attempt` store into the watched pages of the present address space, and grow its stacks.
    #[inline]
    pub(crate) fn admitting_stores<T>(&mut self, attempt: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.has_lost_pages().then(|| {
            let admitter = store_admitter(self);
            self.user.replace_admitter(Some(admitter))
        });
        let result = self.growing_stacks(attempt);
        if let Some(outer) = outer {
            self.user.replace_admitter(outer);
        }
        if self.user.has_lent() {
            super::renew_loans(self);
        }
        result
    }
}

#[cold]
fn store_admitter(kernel: &mut Kernel) -> StoreAdmitter {
    let (platform, mut mappings) =
        (kernel.platform, kernel.spaces.memory_here().pieces(0..USER_END));
    mappings.retain(|(_, mapping)| mapping.stores_into_file());
    Box::new(move |bytes| {
        for (pages, mapping) in &mappings {
            mapping.admit_store(platform, pages, bytes.clone());
        }
    })
}

/// The file in `extent` has new watched pages, which every process that maps it must protect.
pub(super) fn protect_everywhere(kernel: &mut Kernel, extent: &Extent) {
    let mut affected = Vec::new();
    for (id, space) in kernel.spaces.in_use() {
        let views = super::shared::views_of(space, extent).filter(|it| it.1.stores_into_file());
        affected.extend(views.map(|(pages, _)| (id, pages.clone())));
    }
    for (id, pages) in affected {
        kernel.spaces.do_in(id, move |kernel| {
            let space = kernel.spaces.memory_here();
            for (pages, mapping) in space.within(pages) {
                mapping.realise_protection(kernel.platform, pages);
            }
        });
    }
}

/// If `exception` is a store that only a watch has stopped, lets it work when it is tried again.
#[cold]
pub fn admit_store(kernel: &mut Kernel, exception: &Exception) -> bool {
    let &Exception { trap_number, error_code, address, .. } = exception;
    let is_store = trap_number == Exception::PAGE_FAULT && error_code & Exception::WRITE != 0;
    let space = kernel.spaces.memory_here();
    let Some((pages, mapping)) = space.at(address) else { return false };
    let is_allowed =
        is_store && mapping.stores_into_file() && address < mapping.end_of_source(pages);
    if is_allowed {
        mapping.admit_store(kernel.platform, pages, address..address + 1);
        mapping.dentry().cloned().inspect(|file| file.limit_lost_runs(kernel));
    }
    is_allowed
}

impl Mapping {
    fn stores_into_file(&self) -> bool {
        self.vm_flags.contains(VmFlags::SHARED)
            && self.protection.contains(Protection::WRITE)
            && self.dentry().is_some()
    }

    /// Which of `pages`, which are this mapping's, are watched.
    fn watched(&self, pages: &Range<u64>) -> RangeSet<u64> {
        let Some(file) = self.dentry().filter(|_| self.stores_into_file()) else {
            return RangeSet::new();
        };
        let pages = pages.start..self.end_of_source(pages);
        let addresses = |offsets: Range<u64>| {
            self.address_of(offsets.start, &pages)..self.address_of(offsets.end, &pages)
        };
        let offsets = self.offset_at(pages.start)..self.offset_at(pages.end);
        file.lost_pages(offsets).into_iter().map(addresses).filter(|it| !it.is_empty()).collect()
    }

    /// Which of `pages` a store may change without the kernel's knowledge.
    pub fn freely_writable(&self, pages: &Range<u64>) -> Vec<Range<u64>> {
        let backed = pages.start..self.end_of_source(pages);
        match self.protection.contains(Protection::WRITE) && !backed.is_empty() {
            true => self.watched(pages).gaps(&backed).collect(),
            false => Vec::new(),
        }
    }

    pub(super) fn protect_watched_pages(
        &self,
        platform: &dyn Platform,
        pages: &Range<u64>,
        protection: Protection,
    ) {
        for part in self.watched(pages) {
            platform.protect(part, protection.in_effect() - Protection::WRITE);
        }
    }

    /// Ends the watch on those of `bytes` that lie within `pages`, which are this mapping's. Another
    /// process may have ended it already, and then only the real protection is left to change.
    fn admit_store(&self, platform: &dyn Platform, pages: &Range<u64>, bytes: Range<u64>) {
        let part = page_down(bytes.start).max(pages.start)
            ..page_up(bytes.end).min(self.end_of_source(pages));
        let Some(file) = self.dentry().filter(|_| !part.is_empty()) else { return };
        let is_any_left = file.unwatch(self.offset_at(part.start)..self.offset_at(part.end));
        let freed = if is_any_left { part } else { pages.clone() };
        self.realise_protection(platform, freed);
    }
}
