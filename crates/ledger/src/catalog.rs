//! The fold of [`Topic::Catalog`](crate::Topic::Catalog), or of some excerpts from it: which sweeps there are, and
//! what is asked of them.

use std::collections::{BTreeMap, BTreeSet};

use crate::{BlobCopy, DeletionOrder, Note};
use crate::{Body, DamagedFact, Fact, Hash, Id, Naming, Order, Retentions, SkippedJournal};

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// In the order in which they were read.
    namings: Vec<(Hash, Naming)>,
    /// Where each sweep is among those.
    places: BTreeMap<Hash, Vec<usize>>,
    orders: BTreeMap<(Hash, Id), Order>,
    withdrawn: BTreeSet<Id>,
    skipped: BTreeSet<SkippedJournal>,
    settled: BTreeSet<SkippedJournal>,
    /// The address of each shelf that has started.
    shelves: BTreeMap<String, String>,
    retired: BTreeSet<String>,
    /// With the names that they had.
    deleted: BTreeMap<Hash, String>,
    retentions: Retentions,
    /// In the order in which they were read.
    pub(crate) foundings: Vec<u64>,
    pub(crate) overruled: BTreeSet<u64>,
    pub(crate) damage: Vec<DamagedFact>,
}

impl Catalog {
    pub fn apply(&mut self, fact: &Fact) {
        match (fact.sweep, &fact.body) {
            (Some(sweep), Body::Named(naming)) => {
                let places = self.places.entry(sweep).or_default();
                if places.iter().all(|&place| self.namings[place].1 != *naming) {
                    places.push(self.namings.len());
                    self.namings.push((sweep, naming.clone()));
                }
            }
            (Some(sweep), Body::Order(order)) => {
                self.orders.insert((sweep, order.id), order.clone());
            }
            (_, Body::Withdrawn { orders }) => self.withdrawn.extend(orders),
            (_, Body::JournalSkipped(journal)) => _ = self.skipped.insert(journal.clone()),
            (_, Body::JournalMerged(journal) | Body::JournalGivenUp(journal)) => {
                self.settled.insert(journal.clone());
            }
            (_, Body::ShelfJoined { name, address }) => {
                self.shelves.insert(name.clone(), address.clone());
            }
            (_, Body::ShelfRetired { name }) => _ = self.retired.insert(name.clone()),
            (Some(sweep), Body::StoreDeleted(deletion)) => {
                self.deleted.insert(sweep, deletion.name.clone());
            }
            (None, &Body::Note(Note::Founded { founding })) => self.foundings.push(founding),
            (None, &Body::Note(Note::Overruled { deletion })) => {
                self.overruled.insert(deletion);
            }
            (None, Body::Retention(_) | Body::Note(_)) => self.retentions.apply(fact),
            _ => {}
        }
    }

    /// Every sweep that has asked for a name, whether or not it got it.
    pub fn sweeps(&self) -> BTreeSet<Hash> {
        self.places.keys().copied().collect()
    }

    /// The sweeps that have `name`. Submitters that race for a name all commit it, and read it back. Only
    /// the first goes on to place an order, so it keeps the name even if ledgers merge in another order.
    /// There are several only if ledgers that were apart have each given it away.
    pub fn named(&self, name: &str) -> Vec<(Hash, &Naming)> {
        let rivals = self.rivals_for(name);
        let ordered = rivals.clone().filter(|(sweep, _)| self.orders_of(*sweep).next().is_some());
        // Of one sweep's namings, the first is left.
        let ordered = BTreeMap::from_iter(ordered.rev());
        if ordered.is_empty() { rivals.take(1).collect() } else { ordered.into_iter().collect() }
    }

    /// The sweeps that have asked for `name` and are not deleted, in that order.
    pub fn rivals_for(
        &self,
        name: &str,
    ) -> impl DoubleEndedIterator<Item = (Hash, &Naming)> + Clone {
        let all = self.namings.iter().map(|(sweep, naming)| (*sweep, naming));
        all.filter(move |(sweep, naming)| naming.name == name && !self.is_deleted(*sweep))
    }

    pub fn is_deleted(&self, sweep: Hash) -> bool {
        self.deleted.contains_key(&sweep)
    }

    /// Returns the order to delete `copy`, which is of `sweep` alone, if that has been deleted.
    pub fn deletion_order(&self, sweep: Hash, copy: BlobCopy) -> Option<DeletionOrder> {
        self.is_deleted(sweep).then_some(DeletionOrder(copy))
    }

    /// How many sweeps of that `name` have been deleted.
    pub fn deletions_of(&self, name: &str) -> u64 {
        self.deleted.values().filter(|deleted| *deleted == name).count() as u64
    }

    pub fn retentions(&self) -> &Retentions {
        &self.retentions
    }

    /// A name that the sweep has asked for.
    pub fn naming_of(&self, sweep: Hash) -> Option<&Naming> {
        Some(&self.namings[*self.places.get(&sweep)?.first()?].1)
    }

    /// All that were ever placed for `sweep`, withdrawn or not.
    pub fn orders_of(&self, sweep: Hash) -> impl Iterator<Item = &Order> {
        self.orders.range((sweep, Id([0; 16]))..=(sweep, Id([!0; 16]))).map(|(_, order)| order)
    }

    /// The orders that have not been withdrawn, each with its sweep.
    pub fn standing(&self) -> impl Iterator<Item = (Hash, &Order)> {
        let all = self.orders.iter().map(|(&(sweep, _), order)| (sweep, order));
        all.filter(|(_, order)| !self.withdrawn.contains(&order.id))
    }

    /// The host that `shelf` is on, unless it is retired. One of no known address is a machine of its own.
    pub fn machine_of<'a>(&'a self, shelf: &'a str) -> Option<&'a str> {
        let address = self.shelves.get(shelf).and_then(|address| address.rsplit_once(':'));
        let machine = address.map_or(shelf, |(host, _port)| host.trim_end_matches('.'));
        (!self.retired.contains(shelf)).then_some(machine)
    }

    /// The orders of `sweep` that could not be read.
    pub fn damage_of(&self, sweep: Hash) -> impl Iterator<Item = DamagedFact> {
        self.damage.iter().copied().filter(move |damaged| damaged.sweep == Some(sweep))
    }

    /// The journals that have been neither merged nor given up. While there is one, any sweep may have
    /// facts that the ledger lacks.
    pub fn skipped_journals(&self) -> impl Iterator<Item = &SkippedJournal> {
        self.skipped.difference(&self.settled)
    }
}
