//! Private pages that the shim has [merged](tidelock_protocol::merging) with equal ones of other hosts. They are really a
//! mapping of a file, so to discard them would bring that file's bytes back, and not zeros. Nothing else differs.

use core::ops::Range;

use rangemap::RangeSet;

use super::AddressSpace;
use super::mapping::{Mapping, Source, VmFlags};
use super::watch::overlap;
use crate::platform::{Platform, Protection};
use crate::prelude::*;

/// Each run may take two more real mappings, of which Linux allows some 65,000. So only an address space that has few
/// mappings of its own gets more runs, up to a limit.
const MAX_MAPPINGS: usize = 8192;
const MAX_RUNS: usize = 2048;
/// It would take long even to find the resident pages of a larger mapping, such as a sanitizer's shadow.
const MAX_MAPPING_BYTES: u64 = 16 << 30;

#[derive(Clone, Default)]
pub(super) struct Merged {
    /// Some of them may have been replaced since.
    pages: RangeSet<u64>,
    runs: usize,
}

impl Merged {
    pub fn forget(&mut self, pages: Range<u64>) {
        if !self.pages.is_empty() {
            self.pages.remove(pages);
            self.runs = if self.pages.is_empty() { 0 } else { self.runs };
        }
    }

    pub fn has_any_of(&self, pages: &Range<u64>) -> bool {
        self.pages.overlaps(pages)
    }

    /// The real pages have moved `to` that address.
    pub fn follow(&mut self, pages: &Range<u64>, to: u64) {
        let runs = Vec::from_iter(self.pages.overlapping(pages).map(|run| overlap(run, pages)));
        for run in runs {
            self.pages.insert(run.start - pages.start + to..run.end - pages.start + to);
        }
    }
}

impl Mapping {
    /// Code is left alone, since the translator protects it by itself.
    fn may_be_merged(&self) -> bool {
        let may_have_own_pages = match self.source() {
            None => true,
            Some(Source::Input { .. }) => self.vm_flags.contains(VmFlags::WAS_WRITABLE),
            Some(_) => false,
        };
        may_have_own_pages
            && !self.vm_flags.intersects(VmFlags::SHARED | VmFlags::GROWS_DOWN | VmFlags::VDSO)
            && !self.protection.is_empty()
            && !self.protection.contains(Protection::EXECUTE)
            && !self.is_watched()
    }
}

impl AddressSpace {
    pub fn has_mappings_for_merging(&self) -> bool {
        self.mapping_count() <= MAX_MAPPINGS && self.merged.runs <= MAX_RUNS
    }

    pub fn mergeable_pages(&self) -> Vec<(Range<u64>, Protection)> {
        let mut parts = Vec::new();
        // A footprint gives pages other real protections than their mapping has.
        if self.footprint().is_some() || !self.has_mappings_for_merging() {
            return parts;
        }
        for (pages, mapping) in self.iter().filter(|(_, mapping)| mapping.may_be_merged()) {
            let backed = pages.start..mapping.end_of_source(pages);
            if !backed.is_empty() && backed.end - backed.start <= MAX_MAPPING_BYTES {
                let own = self.merged.pages.gaps(&backed);
                parts.extend(own.map(|part| (part, mapping.protection.in_effect())));
            }
        }
        parts
    }

    pub fn note_merged(&mut self, pages: Range<u64>) {
        self.merged.pages.insert(pages);
        self.merged.runs += 1;
    }

    /// Drops the private changes to `pages`, which are `mapping`'s.
    pub(super) fn discard(
        &mut self,
        platform: &dyn Platform,
        pages: Range<u64>,
        mapping: &Mapping,
    ) {
        mapping.discard(platform, pages.clone());
        if mapping.source().is_none() {
            for run in self.merged.pages.overlapping(&pages) {
                mapping.realise(platform, overlap(run, &pages));
            }
        }
        self.merged.forget(pages);
    }
}
