//! The engine's side of [merging](tidelock_protocol::merging): which hashes hosts have shown, and which pages the
//! merge area holds. A wrong answer costs only memory. journal/equal-pages.md has the figures.

use std::iter::repeat_n;
use std::ops::Range;

use rustc_hash::FxHashMap;
use tidelock_protocol::HostId;
use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::merging::{NO_HASH, Twin};

/// A run splits a real mapping in three, so a shorter one is not worth it.
const MIN_RUN_PAGES: usize = 4;
/// About twice as many as a small program has pages.
const SIGHTINGS_PER_HOST: usize = 2048;
/// The low bits of a sighting are those of the host's number, and the others are of the hash.
const HOST_MASK: u32 = 0xfff;

pub struct Twins {
    /// For each hash, the host that has shown it first. A later hash with the same place takes it.
    sightings: Vec<u32>,
    /// The offsets of the merge area, which only fills, and the hash of each page that it has.
    area: Range<u64>,
    hashes: Vec<u64>,
    /// The first of those with each hash.
    indices: FxHashMap<u64, u32>,
    /// A disturbed run is a test, and merges short runs whether or not another host has them.
    is_disturbed: bool,
}

impl Twins {
    pub fn new(hosts: usize, area: Range<u64>, is_disturbed: bool) -> Self {
        let (hashes, indices) = Default::default();
        Self { sightings: vec![0; hosts * SIGHTINGS_PER_HOST], area, hashes, indices, is_disturbed }
    }

    pub fn held_bytes(&self) -> u64 {
        self.hashes.len() as u64 * PAGE_BYTES
    }

    /// Returns whether another host has shown this `hash`, and notes that `host` has.
    pub fn is_common(&mut self, host: HostId, hash: u64) -> bool {
        if self.is_disturbed {
            return !hash.is_multiple_of(4);
        }
        let (place, own) = ((hash >> 32) as usize % self.sightings.len(), host.0 & HOST_MASK);
        let sighting = &mut self.sightings[place];
        if (*sighting ^ hash as u32) & !HOST_MASK != 0 {
            *sighting = hash as u32 & !HOST_MASK | own;
        }
        hash != NO_HASH && *sighting & HOST_MASK != own
    }

    /// Returns the twin of each page of a row that has these `hashes`. New pages are wanted only if the area `may_grow`.
    pub fn find(&mut self, host: HostId, hashes: &[u64], may_grow: bool) -> Vec<Twin> {
        let min_pages = if self.is_disturbed { 2 } else { MIN_RUN_PAGES };
        let are_common = Vec::from_iter(hashes.iter().map(|&hash| self.is_common(host, hash)));
        let mut twins = Vec::with_capacity(hashes.len());
        while let rest @ [_, ..] = &hashes[twins.len()..] {
            let held = self.held_run(rest);
            if held.len() >= min_pages {
                twins.extend(held.map(|index| Twin::At(self.offset_of(index))));
                continue;
            }
            let is_new = |&page: &usize| {
                are_common[twins.len() + page] && self.held_run(&rest[page..]).len() < min_pages
            };
            let new_pages = (0..rest.len()).take_while(is_new).count();
            let end = self.hashes.len() + new_pages;
            if new_pages >= min_pages && may_grow && self.offset_of(end) <= self.area.end {
                twins.extend(rest[..new_pages].iter().map(|&hash| Twin::Wanted(self.add(hash))));
            } else {
                twins.extend(repeat_n(Twin::None, new_pages.max(1)));
            }
        }
        twins
    }

    /// The indices of the area's pages with which `hashes` begin.
    fn held_run(&self, hashes: &[u64]) -> Range<usize> {
        let Some(first) = self.indices.get(&hashes[0]).map(|&index| index as usize) else {
            return 0..0;
        };
        let pairs = self.hashes[first..].iter().zip(hashes);
        first..first + pairs.take_while(|(held, shown)| held == shown).count()
    }

    fn add(&mut self, hash: u64) -> u64 {
        let index = self.hashes.len();
        self.indices.entry(hash).or_insert(index as u32);
        self.hashes.push(hash);
        self.offset_of(index)
    }

    fn offset_of(&self, index: usize) -> u64 {
        self.area.start + index as u64 * PAGE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    const START: u64 = 1 << 40;

    /// Shows pages with these `numbers`, and returns how many twins are held and how many wanted.
    fn show(twins: &mut Twins, host: u32, numbers: impl Iterator<Item = u64>) -> (usize, usize) {
        let hashes = Vec::from_iter(numbers.map(|number| xxh3_64(&number.to_le_bytes())));
        let found = twins.find(HostId(host), &hashes, true);
        assert_eq!(found.len(), hashes.len());
        let held = found.iter().filter(|twin| matches!(twin, Twin::At(_))).count();
        (held, found.iter().filter(|twin| matches!(twin, Twin::Wanted(_))).count())
    }

    #[test]
    fn a_run_is_kept_once_a_second_host_has_it_and_is_then_found_in_any_part() {
        let twins = &mut Twins::new(100, START..2 * START, false);
        assert_eq!(show(twins, 0, 0..50), (0, 0));
        assert_eq!(show(twins, 0, 0..50), (0, 0));
        assert_eq!(show(twins, 1, 20..40), (0, 20));
        assert_eq!(show(twins, 2, (100..110).chain(25..35).chain(110..120)), (10, 0));
        assert_eq!(show(twins, 3, 0..50), (20, 30));
        assert_eq!(show(twins, 0, 0..50), (50, 0));
    }

    #[test]
    fn neither_a_short_run_is_kept_nor_more_than_the_area_holds() {
        let twins = &mut Twins::new(100, START..START + 16 * PAGE_BYTES, false);
        show(twins, 0, 0..100);
        assert_eq!(show(twins, 1, 0..3), (0, 0));
        assert_eq!(show(twins, 1, 10..20), (0, 10));
        assert_eq!(show(twins, 1, 30..40), (0, 0));
    }
}
