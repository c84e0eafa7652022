//! What a load or a store through a mapping does to its file's blocks and times. `memory` sees the first of each.

use core::ops::Range;

use super::content::Regular;
use super::dentry::Dentry;
use super::inode::Timestamp;
use super::{Mappings, disk};
use crate::prelude::*;

impl Dentry {
    /// A mapping is about to make its first store into `pages`, or on tmpfs its first load.
    pub fn will_be_touched(&self, pages: Range<u64>) {
        self.with_pages(|stored| stored.will_write(pages));
    }

    /// A mapping may store into `pages` unseen, until they are written back. So none of them may pass for a hole.
    pub fn allow_stores(&self, pages: Range<u64>) {
        self.with_pages(|stored| {
            stored.reserved.remove(pages.clone());
            if self.is_on_disk() {
                stored.writable.insert(pages.clone());
                stored.stored_into.insert(pages);
            }
        });
    }

    /// The holes among `pages` get blocks, although they may never be touched.
    pub fn fill_holes(&self, pages: Range<u64>) {
        self.with_pages(|stored| stored.allocate_spare(pages));
    }

    pub fn has_hole_in(&self, bytes: Range<u64>) -> bool {
        let bytes = bytes.start..bytes.end.min(self.size());
        let first = |it: Regular| it.content.borrow_mut().image.hole_after(bytes.clone(), 0);
        !bytes.is_empty() && self.regular().and_then(first).is_some()
    }

    /// See [`Stored::blocks_around`].
    pub fn blocks_around(&self, offset: u64) -> Range<u64> {
        self.with_pages(|stored| stored.blocks_around(offset)).unwrap_or(offset..offset)
    }

    /// See [`Stored::data_around`].
    pub fn data_around(&self, offset: u64) -> Range<u64> {
        self.with_pages(|stored| stored.data_around(offset)).unwrap_or(offset..offset)
    }

    /// Follows a first store, before the clock moves.
    pub fn date_store(&self, kernel: &mut Kernel) {
        let (attributes, now) = (self.attributes.get(), Timestamp::now(kernel));
        if attributes.modified != now || attributes.changed != now {
            self.touch(kernel);
        }
    }

    /// A mapping may store into any of its blocks, unseen, until the time that is returned.
    pub fn expect_unseen_stores(&self, kernel: &mut Kernel) -> Instant {
        let until = kernel.clocks.hold_tick(kernel.now);
        self.with_pages(|stored| stored.unseen_until = Some(until));
        until
    }

    /// Comes before its times are set, which any later store into a clean page must undo.
    pub fn end_unseen_stores(&self, kernel: &Kernel) {
        if self.with_pages(|stored| stored.unseen_until > Some(kernel.now)) == Some(true) {
            kernel.pages_cleaned(Some(self), disk::WHOLE_FILE);
        }
    }
}
