//! The spilled pages of a file, by their offsets. It stays in memory however much is spilled, so it is
//! kept in groups, which take less than half of what a map of single pages would.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::spill::SpilledPage;

const GROUP_PAGES: usize = 32;
const GROUP_BYTES: u64 = GROUP_PAGES as u64 * PAGE_BYTES;

#[derive(Default)]
pub struct PageTable(BTreeMap<u64, Box<[Option<SpilledPage>; GROUP_PAGES]>>);

impl PageTable {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn set(&mut self, offset: u64, page: Option<SpilledPage>) {
        let group = self.0.entry(offset / GROUP_BYTES).or_default();
        group[(offset % GROUP_BYTES / PAGE_BYTES) as usize] = page;
        if page.is_none() && group.iter().all(Option::is_none) {
            self.0.remove(&(offset / GROUP_BYTES));
        }
    }

    /// The pages that hold any of `bytes`, in order.
    pub fn around(&self, bytes: Range<u64>) -> impl Iterator<Item = (u64, SpilledPage)> {
        let groups = self.0.range(bytes.start / GROUP_BYTES..bytes.end.div_ceil(GROUP_BYTES));
        groups
            .flat_map(|(number, group)| {
                (number * GROUP_BYTES..).step_by(PAGE_BYTES as usize).zip(group.iter())
            })
            .filter(move |&(start, _)| start.max(bytes.start) < bytes.end.min(start + PAGE_BYTES))
            .filter_map(|(start, page)| Some((start, (*page)?)))
    }
}
