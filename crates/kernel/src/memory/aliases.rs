//! Swept pages that show a file or shared memory, and so can change with no store to their address.
//!
//! Only bookkeeping: [`super::generated`] guards their *aliases*, which are the writable views of the
//! same bytes in the same address space. What calls and other processes do to the bytes is found by
//! comparing them before the next thread runs here.

use alloc::rc::Weak;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use xxhash_rust::xxh3::xxh3_64;

use crate::memory_file::Extent;
use crate::prelude::*;

/// The id of an extent, and an offset in it.
pub type Place = (u64, u64);

#[derive(Clone, Default)]
pub struct Aliases {
    /// By address, with the hash of the bytes that were swept.
    swept: BTreeMap<u64, (Place, u64)>,
    /// The pages that are guarded for the sake of those.
    guards: BTreeMap<u64, Place>,
    /// By id, with their counts of writes at the last review.
    extents: BTreeMap<u64, (Weak<Extent>, u64)>,
    /// What has got a new alias since then.
    exposed: Vec<Range<Place>>,
    switches: u64,
}

fn hash_page(extent: &Extent, offset: u64) -> u64 {
    let mut bytes = vec![0; PAGE_BYTES as usize];
    extent.read(offset, &mut bytes);
    xxh3_64(&bytes)
}

impl Aliases {
    pub fn is_empty(&self) -> bool {
        self.swept.is_empty()
    }

    /// `page`, which shows `extent` at `offset`, has been swept, and the `guards` are read-only for it.
    pub fn note_sweep(&mut self, page: u64, extent: &Rc<Extent>, offset: u64, guards: &[u64]) {
        let place = (extent.id(), offset);
        self.swept.insert(page, (place, hash_page(extent, offset)));
        self.guards.extend(guards.iter().map(|&guard| (guard, place)));
        self.extents.entry(place.0).or_insert_with(|| (Rc::downgrade(extent), extent.writes()));
    }

    pub fn note_alias(&mut self, places: Range<Place>) {
        if !self.is_empty() {
            self.exposed.push(places);
        }
    }

    pub fn forget(&mut self, pages: Range<u64>) {
        self.swept.extract_if(pages.clone(), |_, _| true).for_each(drop);
        self.guards.extract_if(pages, |_, _| true).for_each(drop);
    }

    pub fn is_guard(&self, page: u64) -> bool {
        self.guards.contains_key(&page)
    }

    /// The swept pages that a store into `page` would change.
    pub fn behind(&self, page: u64) -> impl Iterator<Item = u64> {
        let place = self.guards.get(&page);
        self.swept.iter().filter(move |(_, (own, _))| Some(own) == place).map(|(&page, _)| page)
    }

    /// `pages` are guarded no more. Returns the swept pages that must be swept again.
    pub fn take_behind(&mut self, pages: Range<u64>) -> Vec<u64> {
        let places = Vec::from_iter(self.guards.extract_if(pages, |_, _| true).map(|it| it.1));
        self.take(|place, _| places.contains(&place))
    }

    /// Returns the swept pages that have changed or got an alias since the last review. `switches` is
    /// how often the host has gone from one address space to another.
    pub fn review(&mut self, switches: u64) -> Vec<u64> {
        let has_been_away = core::mem::replace(&mut self.switches, switches) != switches;
        let (exposed, mut doubted) = (core::mem::take(&mut self.exposed), BTreeMap::new());
        self.extents.retain(|&id, (extent, writes)| {
            let Some(extent) = extent.upgrade() else { return false };
            if core::mem::replace(writes, extent.writes()) != extent.writes() || has_been_away {
                doubted.insert(id, extent);
            }
            true
        });
        if exposed.is_empty() && doubted.is_empty() {
            return Vec::new();
        }
        self.take(|place, hash| {
            exposed.iter().any(|it| it.contains(&place))
                || doubted.get(&place.0).is_some_and(|it| hash_page(it, place.1) != hash)
        })
    }

    fn take(&mut self, is_stale: impl Fn(Place, u64) -> bool) -> Vec<u64> {
        let stale = self.swept.extract_if(.., |_, &mut (place, hash)| is_stale(place, hash));
        stale.map(|(page, _)| page).collect()
    }
}
