//! The real disk. It asks for spills often, and now and then refuses a page or a window. Its choices depend
//! on the horizons, so every test that varies those shows that no guest can tell where bytes lie.

use std::collections::BTreeMap;
use std::num::NonZeroU16;

use tidelock_protocol::Instant;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::spill::{MEMORY_FILE_BYTES, SpilledPage};

#[derive(Default)]
pub struct Disk {
    held_bytes: u64,
    random: u64,
    pages: BTreeMap<u64, Vec<u8>>,
    pages_taken: u64,
    window_bytes: u64,
}

impl Disk {
    fn one_in(&mut self, count: u64) -> bool {
        self.random = self.random.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (self.random >> 32).is_multiple_of(count)
    }

    pub fn count(&mut self, more: i64) {
        self.held_bytes =
            self.held_bytes.checked_add_signed(more).expect("less than nothing is held");
    }

    pub fn wants_spill(&mut self, horizon: Instant) -> bool {
        self.random ^= horizon.as_nanos();
        self.one_in(3)
    }

    pub fn spill(&mut self, pages: &[u8]) -> Vec<Option<SpilledPage>> {
        Vec::from_iter(pages.chunks(PAGE_BYTES as usize).map(|page| {
            (!self.one_in(8)).then(|| {
                self.pages_taken += 1;
                self.pages.insert(self.pages_taken, page.to_vec());
                SpilledPage { hash: self.pages_taken, unit: 0, bytes: NonZeroU16::MIN }
            })
        }))
    }

    pub fn page(&self, page: SpilledPage) -> &[u8] {
        &self.pages[&page.hash]
    }

    pub fn release(&mut self, pages: &[SpilledPage]) {
        assert!(pages.iter().all(|page| self.pages.remove(&page.hash).is_some()), "released twice");
    }

    pub fn open_window(&mut self, bytes: u64) -> Option<u64> {
        self.window_bytes += bytes;
        (!self.one_in(8)).then_some(MEMORY_FILE_BYTES + self.window_bytes - bytes)
    }
}
