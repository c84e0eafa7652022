//! The fold of one sweep's blobs and copies: what is where, and which copies count.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use crate::{Blob, BlobCopy, Body, Fact, Hash, Id, Reason};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing<'a> {
    /// As far as the ledger knows. Only such a copy counts.
    Sound,
    /// With the problem that was found.
    Lost(&'a str),
    /// Its deletion has been ordered, and may not have been carried out.
    Doomed(Reason),
    Deleted(Reason),
}

/// The ledger's order to delete a copy. Only a fold of its facts makes one.
#[derive(Clone, Debug)]
pub struct DeletionOrder(pub(crate) BlobCopy);

impl DeletionOrder {
    pub fn copy(&self) -> &BlobCopy {
        &self.0
    }
}

/// A blob, and all the copies that it has ever had.
#[derive(Clone, Debug, Default)]
pub struct Holding {
    /// With every run that any fact has placed in it, rightly or not. `None` if only a copy's fact has come so far.
    pub blob: Option<Blob>,
    pub copies: Vec<BlobCopy>,
}

/// What has befallen a copy. Most have nothing.
#[derive(Clone, Debug, Default)]
struct Fate {
    losses: BTreeMap<Id, String>,
    refuted: BTreeSet<Id>,
    doom: Option<Reason>,
    is_deleted: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Holdings {
    blobs: BTreeMap<Hash, Holding>,
    blob_of_copy: BTreeMap<Id, Hash>,
    fates: BTreeMap<Id, Fate>,
    /// For each beginning, the blobs that continue it.
    continuations: BTreeMap<Hash, BTreeSet<Hash>>,
}

impl Holdings {
    /// Returns the blob that the fact bears on, if that is known by now.
    pub fn apply(&mut self, fact: &Fact) -> Option<Hash> {
        let copy = match &fact.body {
            Body::Blob(blob) => {
                match &mut self.blobs.entry(blob.hash).or_default().blob {
                    Some(known) => known.merge(blob),
                    unknown => *unknown = Some(blob.clone()),
                }
                return Some(blob.hash);
            }
            Body::Continues { blob, beginning } => {
                self.continuations.entry(*beginning).or_default().insert(*blob);
                return Some(*blob);
            }
            Body::Copy(copy) => {
                if let Entry::Vacant(unknown) = self.blob_of_copy.entry(copy.id) {
                    unknown.insert(copy.blob);
                    let copies = &mut self.blobs.entry(copy.blob).or_default().copies;
                    copies.reserve_exact(1);
                    copies.insert(copies.partition_point(|other| other.id < copy.id), copy.clone());
                }
                &copy.id
            }
            Body::Lost { copy, loss, problem } => {
                self.fate(copy).losses.insert(*loss, problem.clone());
                copy
            }
            Body::Found { copy, loss } => {
                self.fate(copy).refuted.insert(*loss);
                copy
            }
            Body::Delete { copy, reason } => {
                let doom = &mut self.fate(copy).doom;
                *doom = (*doom).max(Some(*reason));
                copy
            }
            Body::Deleted { copy } => {
                self.fate(copy).is_deleted = true;
                copy
            }
            _ => return None,
        };
        self.blob_of_copy.get(copy).copied()
    }

    fn fate(&mut self, copy: &Id) -> &mut Fate {
        self.fates.entry(*copy).or_default()
    }

    pub fn get(&self, blob: Hash) -> Option<&Holding> {
        self.blobs.get(&blob)
    }

    pub fn blobs(&self) -> impl Iterator<Item = (Hash, &Holding)> {
        self.blobs.iter().map(|(hash, holding)| (*hash, holding))
    }

    /// The blob that holds what the runs in `blob` lack.
    pub fn beginning_of(&self, blob: Hash) -> Option<Hash> {
        self.continuations.iter().find(|(_, blobs)| blobs.contains(&blob)).map(|(hash, _)| *hash)
    }

    pub fn continuations_of(&self, beginning: Hash) -> impl Iterator<Item = Hash> {
        self.continuations.get(&beginning).into_iter().flatten().copied()
    }

    /// Every copy that there has been, whatever its standing.
    pub fn copies(&self) -> impl Iterator<Item = &BlobCopy> {
        self.blobs.values().flat_map(|holding| &holding.copies)
    }

    /// The copies of `blob` that count.
    pub fn sound_copies(&self, blob: Hash) -> impl Iterator<Item = &BlobCopy> {
        let copies = self.get(blob).into_iter().flat_map(|holding| &holding.copies);
        copies.filter(|copy| self.standing(copy.id) == Standing::Sound)
    }

    pub fn standing(&self, copy: Id) -> Standing<'_> {
        match self.fates.get(&copy) {
            Some(&Fate { doom: Some(reason), is_deleted: true, .. }) => Standing::Deleted(reason),
            Some(&Fate { doom: Some(reason), .. }) => Standing::Doomed(reason),
            _ => self.losses(copy).next().map_or(Standing::Sound, |(_, why)| Standing::Lost(why)),
        }
    }

    /// Whether any fact has ever called the copy lost, or ordered its deletion.
    pub fn was_ever_doubted(&self, copy: Id) -> bool {
        self.fates.contains_key(&copy)
    }

    /// The findings that the copy is lost, other than those that a [`Body::Found`] has refuted.
    pub fn losses(&self, copy: Id) -> impl Iterator<Item = (Id, &str)> {
        self.fates.get(&copy).into_iter().flat_map(|fate| {
            let standing = fate.losses.iter().filter(|(loss, _)| !fate.refuted.contains(loss));
            standing.map(|(loss, problem)| (*loss, problem.as_str()))
        })
    }

    /// The deletions that have been ordered, and not yet reported as done.
    pub fn deletion_orders(&self) -> impl Iterator<Item = DeletionOrder> {
        self.copies().filter_map(|copy| self.deletion_order(copy))
    }

    /// The order to delete `copy`, which is one of ours, if that is still to be carried out.
    pub fn deletion_order(&self, copy: &BlobCopy) -> Option<DeletionOrder> {
        matches!(self.standing(copy.id), Standing::Doomed(_)).then(|| DeletionOrder(copy.clone()))
    }
}
