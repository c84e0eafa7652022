//! An upper bound on the anonymous pages that have had a store, for a process whose
//! [first stores](crate::first_stores) are not watched.
//!
//! Such a page is the process's own in Linux's tables, or is parked, or was one of the zeros that a snapshot left out.

use alloc::vec::Vec;
use core::cell::Cell;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::parking::{MAX_RANGES_A_QUESTION, OwnPages};

use super::list::List;
use super::{state, unvisited};
use crate::{linux, mailbox};

/// What has happened to the process's memory since its program was loaded.
#[derive(Clone, Copy)]
pub struct Past {
    /// Whether it may share pages with another process.
    pub has_forked: bool,
    /// The pages of zeros that were its own when a snapshot was saved, and that were not restored.
    pub lost_zero_pages: u64,
}

impl Past {
    pub const NONE: Self = Self { has_forked: false, lost_zero_pages: 0 };
}

pub fn past() -> &'static Cell<Past> {
    &state().past
}

/// Returns false only if less than `bytes` of `pages` have had a store.
pub fn may_reach(pages: &[Range<u64>], bytes: u64) -> bool {
    let count = count_own(pages).saturating_add(past().get().lost_zero_pages);
    // A watch also sees a store that then fails, such as one that runs into an inaccessible page.
    count >= (bytes - bytes / 8) / PAGE_BYTES
}

/// Returns false only if all the `pages` hold zeros.
pub fn may_have_any(pages: Range<u64>) -> bool {
    count_own(&[pages]) > 0
}

/// Returns how many of `pages` are the process's own in Linux's tables, or are parked.
fn count_own(pages: &[Range<u64>]) -> u64 {
    let (has_forked, mut count) = (past().get().has_forked, 0_u64);
    for ranges in pages.chunks(MAX_RANGES_A_QUESTION) {
        let question = OwnPages { pid: linux::own_pid(), has_forked, ranges: Vec::from(ranges) };
        unvisited(|| {
            let parked = ranges.iter().flat_map(|range| List::own().runs(range.clone()));
            count = count.saturating_add(parked.map(|run| run.len() as u64).sum());
            count = count.saturating_add(mailbox::count_own_pages(&question));
        });
    }
    count
}
