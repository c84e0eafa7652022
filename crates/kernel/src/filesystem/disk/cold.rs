//! The pages of written files that are *cold*: on the device, and not in the page cache. That shows only when
//! a read of one has to [wait](super::delays) for a slow or hung disk.
//!
//! A file that is as it was installed is never cold, so programs can still start. Nor is a mapped page,
//! because an access to memory can't wait.

use core::ops::Range;

use super::WHOLE_FILE;
use super::faults::is_written;
use crate::filesystem::dentry::Dentry;
use crate::page::{page_down, page_up};

/// Linux's default `read_ahead_kb`.
const READAHEAD_BYTES: u64 = 128 << 10;

/// Whether any page around `bytes` is cold.
pub fn touches(dentry: &Dentry, bytes: Range<u64>) -> bool {
    let bytes = bytes.start..bytes.end.min(dentry.size());
    let file = dentry.regular().filter(|_| !bytes.is_empty());
    file.is_some_and(|file| file.content.borrow().cold.overlaps(&bytes))
}

/// The pages around `bytes` are in the page cache.
#[inline]
pub fn warm(dentry: &Dentry, bytes: Range<u64>) {
    let Some(file) = dentry.regular() else { return };
    let cold = &mut file.content.borrow_mut().cold;
    if !cold.is_empty() && !bytes.is_empty() {
        cold.remove(page_down(bytes.start)..page_up(bytes.end.min(i64::MAX as u64)));
    }
}

/// A read of `bytes` has come from the page cache. If it missed there, Linux has read ahead.
#[inline]
pub fn note_read(dentry: &Dentry, bytes: Range<u64>) {
    if touches(dentry, bytes.clone()) {
        warm(dentry, bytes.start..bytes.end.saturating_add(READAHEAD_BYTES));
    }
}

/// The clean ones of these `pages`, which nothing maps, leave the page cache.
pub(super) fn evict(dentry: &Dentry, pages: Range<u64>) {
    let pages = pages.start..pages.end.min(page_up(dentry.size()));
    let file = dentry.regular().filter(|_| is_written(dentry) && !pages.is_empty());
    let Some(file) = file else { return };
    let content = &mut *file.content.borrow_mut();
    if let Some(blocks) = &content.blocks {
        content.cold.extend(blocks.clean_pages(&pages));
    }
}

/// The host has booted.
pub fn evict_all(dentry: &Dentry) {
    warm(dentry, WHOLE_FILE);
    evict(dentry, WHOLE_FILE);
}
