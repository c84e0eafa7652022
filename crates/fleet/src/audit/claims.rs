//! Which sweep names each copy. A worker can name another sweep's copy as its own.
//!
//! This is all that the audit keeps of each copy for good, so it takes only about 10 bytes: 56 bits of a keyed
//! hash of the copy's id, and the sweep's number. If two hashes meet by chance, one spare copy is kept while this keeper audits.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use tidelock_ledger::{BlobCopy, Hash, Id};

const NUMBER_BITS: u32 = 24;

#[derive(Default)]
pub struct Claims {
    hasher: RandomState,
    /// By the lowest 16 bits of the hash. Each is in order, and has the highest 40 bits above the first sweep's number.
    lists: HashMap<u16, Vec<u64>>,
    count: usize,
    contested: BTreeSet<Id>,
    numbers: BTreeMap<Hash, u64>,
}

impl Claims {
    /// Returns whether `sweep` was known to name `copy`, and no other does.
    pub fn add(&mut self, sweep: Hash, copy: Id) -> bool {
        let next = self.numbers.len() as u64 % (1 << NUMBER_BITS);
        let (number, hash) =
            (*self.numbers.entry(sweep).or_insert(next), self.hasher.hash_one(copy));
        let (list, high) = (self.lists.entry(hash as u16).or_default(), hash >> NUMBER_BITS);
        let claim = high << NUMBER_BITS | number;
        match list.binary_search_by_key(&high, |claim| claim >> NUMBER_BITS) {
            Ok(place) => {
                self.contested.extend((list[place] != claim).then_some(copy));
                !self.contested.contains(&copy)
            }
            Err(place) => {
                if list.len() == list.capacity() {
                    list.reserve_exact(1 + list.len() / 8);
                }
                list.insert(place, claim);
                self.count += 1;
                false
            }
        }
    }

    /// Returns where the claim on `copy` is, if there is one.
    fn find(&self, copy: Id) -> Option<(u16, usize)> {
        let hash = self.hasher.hash_one(copy);
        let list = self.lists.get(&(hash as u16))?;
        let place = list.binary_search_by_key(&(hash >> NUMBER_BITS), |claim| claim >> NUMBER_BITS);
        Some((hash as u16, place.ok()?))
    }

    /// Whether some sweep may name `copy`.
    pub fn has(&self, copy: Id) -> bool {
        self.find(copy).is_some()
    }

    /// `None` if it names no copy.
    pub fn number_of(&self, sweep: Hash) -> Option<u64> {
        self.numbers.get(&sweep).copied()
    }

    /// Returns the number of the first sweep that has named `copy`.
    pub fn first_claimant(&self, copy: Id) -> Option<u64> {
        let (list, place) = self.find(copy)?;
        Some(self.lists[&list][place] % (1 << NUMBER_BITS))
    }

    /// A keyed hash of its name and its size.
    pub fn fingerprint(&self, copy: &BlobCopy) -> u64 {
        self.hasher.hash_one((copy.id, copy.blob, copy.bytes))
    }

    /// Drops the claims of deleted `sweeps` that another keeper clears away, but for those that are contested.
    pub fn release_all_of(&mut self, sweeps: impl Iterator<Item = Hash>) {
        let numbers = HashSet::<u64>::from_iter(sweeps.filter_map(|sweep| self.number_of(sweep)));
        if numbers.is_empty() {
            return;
        }
        let high = |copy| self.hasher.hash_one(copy) >> NUMBER_BITS;
        let contested = HashSet::<u64>::from_iter(self.contested.iter().map(high));
        for list in self.lists.values_mut() {
            list.retain(|claim| {
                !numbers.contains(&(claim % (1 << NUMBER_BITS)))
                    || contested.contains(&(claim >> NUMBER_BITS))
            });
            if list.len() < list.capacity() / 2 {
                list.shrink_to_fit();
            }
        }
        self.count = self.lists.values().map(Vec::len).sum();
    }

    /// Drops the claim of the deleted `sweep` on `copy`. Returns whether no other sweep names that.
    pub fn release(&mut self, sweep: Hash, copy: Id) -> bool {
        let Some((list, place)) = self.find(copy) else { return true };
        let list = self.lists.get_mut(&list).expect("it has just been found");
        let is_own = self.numbers.get(&sweep) == Some(&(list[place] % (1 << NUMBER_BITS)));
        if !is_own || self.contested.contains(&copy) {
            return false;
        }
        list.remove(place);
        if list.len() < list.capacity() / 2 {
            list.shrink_to_fit();
        }
        self.count -= 1;
        true
    }

    /// Whether more than one sweep names `copy`. What is spare to one may be the other's last.
    pub fn is_contested(&self, copy: Id) -> bool {
        self.contested.contains(&copy)
    }

    /// How many copies are known.
    pub fn len(&self) -> usize {
        self.count
    }
}
