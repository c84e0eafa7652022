//! What the shim may ask of a paused host, to save real memory. Real time decides when, so no guest may be able to tell.

use core::ops::Range;

use crate::platform::Protection;
use crate::prelude::*;

impl Kernel {
    pub fn free_spare_buffers(&mut self) {
        self.network.stack.free_spare_chunks();
    }

    /// Spills the files that have not been written for a while, if `is_common` says that another host has a page of
    /// theirs. The page store keeps equal pages once.
    pub fn spill_common_files(&mut self, is_common: fn(&[u8]) -> bool) {
        self.memory_file.spill_common(is_common);
    }

    /// The pages of this real process that may be replaced by a private mapping of equal ones, with their real protection.
    pub fn mergeable_pages(&mut self) -> Vec<(Range<u64>, Protection)> {
        self.spaces.memory_here().mergeable_pages()
    }

    /// Whether this real process can spare the real mappings of a few hundred more merged runs.
    pub fn has_mappings_for_merging(&mut self) -> bool {
        self.spaces.memory_here().has_mappings_for_merging()
    }

    pub fn note_merged(&mut self, pages: Range<u64>) {
        self.spaces.memory_here().note_merged(pages);
    }
}
