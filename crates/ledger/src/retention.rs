//! Which stores a fleet deletes unasked.
//!
//! Each setting names the settings and the doubts that it replaces. Those that nothing replaces are the *heads*, and the
//! owner's latest word is among them, whatever order ledgers merge in. So the retention keeps every store that any head
//! keeps, and does nothing while a doubt is a head.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Body, Fact, Note, number_of};

/// One setting. The default deletes no store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// One more than that of the retention that it replaces.
    pub version: u64,
    /// A store is deleted once it has had no order and no result for so long.
    pub delete_after: Option<Duration>,
    /// A store is kept all the same if its name matches one of these patterns.
    pub kept: Vec<String>,
    /// `None` if a keeper of 0.11.0 has committed it. It then replaces the lower versions that have none either.
    #[serde(skip)]
    pub succession: Option<Succession>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The numbers of the heads that it replaces, but for the `restores`.
    heads: Vec<u64>,
    /// The [restores](Note::Restored) after which it is the first setting.
    restores: Vec<u64>,
}

/// The fold of all settings and doubts.
#[derive(Clone, Debug, Default)]
pub struct Retentions {
    /// By the numbers of their facts.
    settings: BTreeMap<u64, Retention>,
    doubts: BTreeSet<u64>,
    pub(crate) restores: BTreeSet<u64>,
    replaced: BTreeSet<u64>,
    /// The last [date](Note::Dated) that was read. A wrong one may be higher.
    pub dated_ms: Option<u64>,
}

impl Retention {
    /// Whether this keeps every store that `other` keeps.
    pub fn keeps_all_of(&self, other: &Self) -> bool {
        let Some(after) = self.delete_after else { return true };
        other.delete_after.is_some_and(|theirs| theirs <= after)
            && other.kept.iter().all(|pattern| self.kept.contains(pattern))
    }
}

impl Retentions {
    pub(crate) fn apply(&mut self, fact: &Fact) {
        match &fact.body {
            Body::Retention(setting) => {
                if let Some(Succession { heads, restores }) = &setting.succession {
                    self.replaced.extend(heads.iter().chain(restores));
                }
                self.settings.insert(number_of(fact.id()), setting.clone());
            }
            &Body::Note(Note::Restored { founding }) => _ = self.restores.insert(founding),
            &Body::Note(Note::RetentionDoubted { doubt }) => _ = self.doubts.insert(doubt),
            &Body::Note(Note::Dated { at_ms }) => self.dated_ms = Some(at_ms),
            _ => {}
        }
    }

    fn heads(&self) -> impl Iterator<Item = (u64, &Retention)> {
        let unlinked = self.settings.values().filter(|setting| setting.succession.is_none());
        let last_unlinked = unlinked.map(|setting| setting.version).max();
        let all = self.settings.iter().map(|(&number, setting)| (number, setting));
        all.filter(move |(number, setting)| {
            !self.replaced.contains(number)
                && (setting.succession.is_some() || Some(setting.version) == last_unlinked)
        })
    }

    /// Returns a retention that keeps what any head keeps, with the highest version of all.
    pub fn merged(&self) -> Retention {
        let ages = Option::<Vec<_>>::from_iter(self.heads().map(|(_, head)| head.delete_after));
        let kept = BTreeSet::from_iter(self.heads().flat_map(|(_, head)| &head.kept));
        Retention {
            version: self.settings.values().map(|setting| setting.version).max().unwrap_or(0),
            delete_after: ages.and_then(|ages| ages.into_iter().max()),
            kept: kept.into_iter().cloned().collect(),
            succession: None,
        }
    }

    /// Whether a later setting may have been lost, so that no store may be deleted until the owner makes another.
    pub fn is_doubted(&self) -> bool {
        !self.doubts.is_subset(&self.replaced) || !self.restores.is_subset(&self.replaced)
    }

    /// Returns a hash of all doubts and restores, replaced or not. It is 0 if there are none.
    pub fn hash_of_doubts(&self) -> u64 {
        self.doubts.iter().chain(&self.restores).copied().fold(0, u64::wrapping_add)
    }

    /// Returns the fact that restores a `lost` setting, so far as no more stores are deleted for it.
    ///
    /// One that would delete more comes back as a head beside the present ones, for the sake of its patterns. That is the
    /// same fact each time, so a pattern that the owner has dropped since doesn't return.
    pub fn restoration(&self, lost: &Fact) -> Option<Fact> {
        let Body::Retention(setting) = &lost.body else { return None };
        if setting.keeps_all_of(&self.merged()) {
            return Some(lost.clone());
        }
        let succession = Succession { heads: vec![number_of(lost.id())], restores: Vec::new() };
        let head = Retention { succession: Some(succession), ..setting.clone() };
        (!head.kept.is_empty()).then(|| Fact::of_fleet(Body::Retention(head)))
    }

    /// Returns the fact by which `wanted` replaces all heads. There is none if its version is
    /// taken, since its sender then hasn't seen the present setting.
    pub fn replacement(&self, wanted: &Retention) -> Option<Fact> {
        let doubts = self.doubts.difference(&self.replaced).copied();
        let heads = self.heads().map(|(number, _)| number).chain(doubts).collect();
        let restores = self.restores.difference(&self.replaced).copied().collect();
        let succession = Some(Succession { heads, restores });
        let fact = Fact::of_fleet(Body::Retention(Retention { succession, ..wanted.clone() }));
        (wanted.version > self.merged().version).then_some(fact)
    }

    /// Whether it has been set after a restore that is not among the `known`.
    pub(crate) fn is_set_after_other_than(&self, known: &BTreeSet<u64>) -> bool {
        let successions = self.settings.values().filter_map(|setting| setting.succession.as_ref());
        successions.flat_map(|it| &it.restores).any(|restore| !known.contains(restore))
    }
}
