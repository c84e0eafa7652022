//! The facts by which a fleet's stores end, and the rule for a deletion that comes from another ledger.
//!
//! A [`Deletion`] *absorbs* the other facts of its sweep: a ledger that has it takes no more of them, shows none, and
//! may drop those that it has. So no backup or receipt brings back a part of a store.
//!
//! Keepers may go back to before a deletion, and users may then use that store again. So a deletion names all that it
//! is later than: the store's uses, and the [foundings](crate::note) that had begun. A ledger that has a use which is
//! neither named nor from such a founding [objects](Deletion::objection), and the store is kept.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::id::binary;
use crate::{Body, Catalog, Fact, Hash, Id, Note, Order, number_of};

/// The sweep is gone for good, and its name is free.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    pub name: String,
    /// Who has asked for it. `None` if the fleet's retention has.
    pub by: Option<String>,
    /// Unix time by a keeper's clock.
    pub at_ms: u64,
    /// The [uses](Fact::use_of_store) that the store had had, in order.
    pub uses: Vec<u64>,
    /// It is empty if a keeper of 0.11.0 has committed the deletion.
    #[serde(skip)]
    pub past: Past,
}

/// The foundings that a deletion is later than, as far as they can matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    foundings: BTreeSet<u64>,
    /// All that were [on backups](Note::Restored).
    restores: BTreeSet<u64>,
}

/// The fold of one store's entry: each of its uses, with the foundings in which keepers have noted it.
#[derive(Clone, Debug, Default)]
pub struct Uses(BTreeMap<u64, Use>);

#[derive(Clone, Debug, Default)]
struct Use {
    /// Those in which it was noted.
    foundings: BTreeSet<u64>,
    /// Whether it came before any note of it. A later note is from a journal that has restored it, and changes nothing,
    /// or the verdict on a deletion would depend on the order of merging.
    is_unnoted: bool,
}

/// Why a ledger doesn't take another's deletion. The later ones have the better grounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Objection {
    /// The deletion doesn't name a use of which no keeper has noted the founding.
    UnnotedUse,
    /// The retention made the deletion, and has been set anew after a restore that this doesn't know.
    NewRetention,
    /// The store was used in a founding that the deletion doesn't know.
    NewUse,
    /// The deletion was made in a copy of this fleet, as in a drill.
    MadeInCopy,
}

impl Uses {
    pub fn apply(&mut self, fact: &Fact) {
        if let Body::Note(Note::Used { number, founding, .. }) = fact.body {
            self.0.entry(number).or_default().foundings.insert(founding);
        } else if let Some(number) = fact.use_of_store() {
            self.0.entry(number).or_insert(Use { foundings: BTreeSet::new(), is_unnoted: true });
        }
    }

    fn unlisted_in(&self, deletion: &Deletion) -> impl Iterator<Item = &Use> {
        let listed = BTreeSet::from_iter(&deletion.uses);
        self.0.iter().filter(move |(number, _)| !listed.contains(number)).map(|(_, it)| it)
    }
}

impl Deletion {
    /// A deletion lists only so many uses, so that it is never a large fact. Their foundings stand for the rest.
    pub const MAX_USES: usize = 10_000;
    /// A deletion also names so many of the latest foundings, of which a skipped journal may have more uses.
    const LATEST_FOUNDINGS: usize = 8;

    /// A deletion of a store with these `uses`, from a ledger of which `fleet` has the facts about the whole fleet.
    pub fn new(name: String, by: Option<String>, at_ms: u64, uses: &Uses, fleet: &Catalog) -> Self {
        let mut listed = Vec::from_iter(&uses.0);
        listed.sort_by_key(|(_, it)| !it.is_unnoted);
        let listed = BTreeSet::from_iter(listed.iter().take(Self::MAX_USES).map(|(it, _)| **it));
        let latest = fleet.foundings.iter().rev().take(Self::LATEST_FOUNDINGS);
        let noted = uses.0.values().flat_map(|it| &it.foundings);
        let foundings = BTreeSet::from_iter(noted.chain(latest).copied());
        let past = Past { foundings, restores: fleet.retentions().restores.clone() };
        Self { name, by, at_ms, uses: listed.into_iter().collect(), past }
    }

    /// Judges a deletion in another keeper's journal, for a ledger in which the store has these `uses`.
    pub fn objection(&self, uses: &Uses, fleet: &Catalog) -> Option<Objection> {
        if !fleet.overruled.is_empty() && fleet.overruled.contains(&self.number()) {
            return Some(Objection::NewUse);
        }
        let of_use = |it: &Use| {
            if !it.foundings.is_subset(&self.past.foundings) {
                return Some(Objection::NewUse);
            }
            it.is_unnoted.then_some(Objection::UnnotedUse)
        };
        let is_set_anew =
            self.by.is_none() && fleet.retentions().is_set_after_other_than(&self.past.restores);
        let of_uses = uses.unlisted_in(self).filter_map(of_use);
        of_uses.chain(is_set_anew.then_some(Objection::NewRetention)).max()
    }

    /// The same for a deletion in a receipt, which is offered to the cluster `founding`.
    ///
    /// A receipt may be from a copy of the fleet, whose past has not ended here. A cluster loses no fact while it runs,
    /// so one that lacks a deletion from its own time is such an original. So is one that has had only some of the
    /// deletion's restores, and none of its own.
    pub fn objection_to_receipt(
        &self,
        uses: &Uses,
        fleet: &Catalog,
        founding: u64,
    ) -> Option<Objection> {
        let (ours, theirs) = (&fleet.retentions().restores, &self.past.restores);
        if self.past.foundings.contains(&founding) || ours.is_subset(theirs) && ours != theirs {
            return Some(Objection::MadeInCopy);
        }
        let lacks_use = self.uses.len() < Self::MAX_USES && uses.unlisted_in(self).next().is_some();
        self.objection(uses, fleet).or(lacks_use.then_some(Objection::NewUse))
    }

    /// Returns the note that overrules this deletion, which the ledger has, if the `receipts` for its store's entry show
    /// a later use. Clients keep receipts for good, and so have many for uses that a rollback lost before the deletion.
    /// So here a date must agree too: the submitter's, or that of the keeper which took the order.
    pub fn overruling_by(&self, receipts: &[Fact]) -> Option<Fact> {
        let mut uses = Uses::default();
        for fact in receipts {
            uses.apply(fact);
        }
        let later_use = |fact: &Fact| match fact.body {
            Body::Order(Order { placed_ms, .. }) if placed_ms > self.at_ms => fact.use_of_store(),
            Body::Note(Note::Used { number, at_ms, .. }) if at_ms > self.at_ms => Some(number),
            _ => None,
        };
        let later = BTreeSet::from_iter(receipts.iter().filter_map(later_use));
        uses.0.retain(|number, _| later.contains(number));
        let is_overruled = self.objection(&uses, &Catalog::default()) == Some(Objection::NewUse);
        is_overruled.then(|| Note::Overruled { deletion: self.number() }.of_fleet())
    }

    fn number(&self) -> u64 {
        number_of(Hash::of(&postcard::to_allocvec(self).expect("it is plain data")))
    }
}

impl Objection {
    /// Whether a keeper that joins a cluster has its voters drop the deletion, for which they must all leave it. Its
    /// journal has these `uses` of the store. An unnoted one is from before the upgrade, and older voters drop nothing.
    pub fn stops_cluster(self, uses: &Uses) -> bool {
        self != Self::UnnotedUse && !uses.0.is_empty()
    }
}

impl std::fmt::Display for Objection {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(match self {
            Self::UnnotedUse | Self::NewUse => "the store has been used again",
            Self::NewRetention => "the retention has been set again",
            Self::MadeInCopy => "it was made in a copy of this fleet",
        })
    }
}

/// An input that a deleted sweep has named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released(#[serde(with = "binary")] pub Hash);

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
