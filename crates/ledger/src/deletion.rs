//! The facts by which a fleet's stores end.
//!
//! A [`Deletion`] *absorbs* the other facts of its sweep: a ledger that has it takes no more of them, shows none, and
//! may drop those that it has. So two ledgers still merge to the same whatever the order, and no backup or receipt
//! brings back a part of a store. The deletion itself is kept for good.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::binary;
use crate::{Body, Fact, Hash, Id, Order};

/// The sweep is gone for good, and its name is free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    pub name: String,
    /// Who has asked for it. `None` if the fleet's retention has.
    pub by: Option<String>,
    /// Unix time by a keeper's clock.
    pub at_ms: u64,
    /// The [uses](Fact::use_of_store) that the store had had. A ledger that has gone back may have got others since.
    /// While a keeper's journal is skipped, a number for each skipping is among them.
    pub uses: Vec<u64>,
}

impl Deletion {
    /// A deletion lists only the least so many uses, so that it is never a large fact.
    pub const MAX_USES: usize = 10_000;

    /// Whether the store had had all of `uses` when it was deleted, as far as the list can tell.
    pub fn knew_all(&self, uses: &BTreeSet<u64>) -> bool {
        let listed = BTreeSet::from_iter(&self.uses);
        let last = self.uses.get(Self::MAX_USES - 1).copied().unwrap_or(u64::MAX);
        uses.range(..=last).all(|used| listed.contains(used))
    }
}

/// An input that a deleted sweep has named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released(#[serde(with = "binary")] pub Hash);

/// Which stores the keepers delete unasked. The default deletes none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// One more than that of the retention that it replaces.
    pub version: u64,
    /// A store is deleted once it has had no order and no result for so long.
    pub delete_after: Option<Duration>,
    /// A store is kept all the same if its name matches one of these patterns.
    pub kept: Vec<String>,
}

impl Retention {
    /// Whether this keeps every store that `other` keeps.
    pub fn keeps_all_of(&self, other: &Self) -> bool {
        let Some(after) = self.delete_after else { return true };
        other.delete_after.is_some_and(|theirs| theirs <= after)
            && other.kept.iter().all(|pattern| self.kept.contains(pattern))
    }

    /// The later version wins. Two of one version, from ledgers that were apart, keep what either keeps.
    pub(crate) fn merge(&mut self, other: &Self) {
        if other.version > self.version {
            *self = other.clone();
        } else if other.version == self.version {
            let both = self.delete_after.zip(other.delete_after);
            self.delete_after = both.map(|(ours, theirs)| ours.max(theirs));
            self.kept.extend_from_slice(&other.kept);
        }
        self.kept.sort();
        self.kept.dedup();
    }
}

impl Fact {
    /// Returns the sweep whose deletion absorbs this fact.
    pub fn mortal_sweep(&self) -> Option<Hash> {
        let lasts = matches!(self.body, Body::StoreDeleted(_) | Body::StoreCleared { .. });
        self.sweep.filter(|_| !lasts)
    }

    /// Returns a number that stands for the fact, if it shows that somebody has started its store, or has
    /// placed an order there.
    pub fn use_of_store(&self) -> Option<u64> {
        match &self.body {
            Body::Named(naming) => Some(naming.start),
            Body::Order(Order { id: Id(id), .. }) => Some(u128::from_le_bytes(*id) as u64),
            _ => None,
        }
    }
}
