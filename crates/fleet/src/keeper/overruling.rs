//! Keeps a returning journal from deleting a store that has been used since.
//!
//! The other keepers may have gone back to before a deletion, and gone on without the one journal that has it. Users
//! may then have started or ordered that store anew. A keeper that is brought such a deletion refuses it, and has
//! its holders drop it from their journals, so that all journals can still become equal.
//!
//! A deletion that is made while a journal is skipped also lists every skipping so far. Unless a keeper knows of a
//! further one, that deletion is the later word, and takes the uses that only a skipped journal had. The facts alone
//! show this, so neither a crash nor the order in which journals are merged changes it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use tidelock_ledger::{Body, Cursor, Deletion, Error, Fact, Hash, Result, SkippedJournal, Topic};
use tracing::warn;

use super::facts::{Facts, Reader};
use super::index::{Entry, Part};
use super::ledger::OwnLedger;
use super::peers::{Overrule, Peers};
use super::{Keeper, State};
use crate::{locked, wire};

/// Returns the sweep that `fact` deletes, and how, unless the journal has deleted that sweep already.
fn new_deletion(fact: &Bytes, facts: &Facts) -> Result<Option<(Hash, Deletion)>> {
    if Entry::of(0, fact)?.deleted_sweep().is_none() {
        return Ok(None);
    }
    Ok(match Fact::decode_checksummed(fact)? {
        Fact { sweep: Some(sweep), body: Body::StoreDeleted(deletion) }
            if !facts.is_deleted(sweep, facts.position())? =>
        {
            Some((sweep, deletion))
        }
        _ => None,
    })
}

/// Returns a number that stands for the fact in [`Deletion::uses`], if it notes that a journal was skipped.
fn skipping_of(fact: &Fact) -> Option<u64> {
    let Body::JournalSkipped(SkippedJournal { keeper, founding }) = &fact.body else { return None };
    let hash = blake3::hash(format!("{keeper} {founding}").as_bytes());
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

/// Fails if a `page` of another journal would delete a store that `facts` has used since. For a keeper with no cluster.
pub async fn judge_page(page: &[Bytes], facts: &Arc<Facts>, peers: &Peers) -> Result<()> {
    for (place, fact) in page.iter().enumerate() {
        let Some((sweep, deletion)) = new_deletion(fact, facts)? else { continue };
        if deletion.knew_all(&numbers_in(Topic::Entry(sweep), facts, Fact::use_of_store).await?) {
            continue;
        }
        let mut skippings = numbers_in(Topic::Fleet, facts, skipping_of).await?;
        let earlier = page[..place].iter().filter_map(|fact| Fact::decode_checksummed(fact).ok());
        skippings.extend(earlier.filter_map(|fact| skipping_of(&fact)));
        if skippings.is_empty() || !skippings.iter().all(|number| deletion.uses.contains(number)) {
            return Err(overrule(fact, &deletion, peers).await);
        }
    }
    Ok(())
}

/// Returns the numbers that stand for the journal's facts of `topic`.
async fn numbers_in(
    topic: Topic,
    facts: &Arc<Facts>,
    number_of: fn(&Fact) -> Option<u64>,
) -> Result<BTreeSet<u64>> {
    let (part, mut numbers, mut from) = (Part::Topic(topic), BTreeSet::new(), Cursor::default());
    while facts.has_more(part, from, Reader::Duty) {
        let page = facts.read_part(part, from, Reader::Duty, facts.position()).await?;
        for fact in &page.facts {
            numbers.extend(number_of(&Fact::decode_checksummed(fact)?));
        }
        from = page.next;
    }
    Ok(numbers)
}

/// Returns the error with which the merge ends. It is tried again, and so is this.
async fn overrule(fact: &Bytes, deletion: &Deletion, peers: &Peers) -> Error {
    let call = Overrule(fact.clone());
    join_all(peers.others().map(|keeper| peers.ask(keeper, &call))).await;
    let problem = format!(
        "another journal's deletion of {} is not merged, since the store has been used again",
        deletion.name
    );
    warn!("{problem}");
    wire::unavailable(problem)
}

impl OwnLedger {
    /// Returns the skippings that a deletion is to list now, which are none while no journal is skipped.
    pub(super) async fn skippings_to_list(&self) -> Result<BTreeSet<u64>> {
        match self.as_ledger().catalog_of_fleet().await?.skipped_journals().next() {
            Some(_) => numbers_in(Topic::Fleet, &self.facts, skipping_of).await,
            None => Ok(BTreeSet::new()),
        }
    }

    /// Commits a `page` of a joining keeper's journal, or fails as [`judge_page`] does.
    pub(super) async fn take_contribution(&self, page: Vec<Bytes>) -> Result<()> {
        let mut plain = Vec::new();
        for fact in page {
            if let Some((sweep, deletion)) = new_deletion(&fact, &self.facts)? {
                self.commit(std::mem::take(&mut plain)).await?;
                if !self.delete_unless_used(sweep, &deletion).await? {
                    return Err(overrule(&fact, &deletion, &self.keeper.peers).await);
                }
            }
            plain.push(fact);
        }
        self.commit(plain).await.map(drop)
    }
}

impl Keeper {
    /// Answers [`Overrule`]: the keeper opens its journal again, and leaves that `deletion` out.
    pub(super) fn drop_deletion(&self, deletion: Bytes) {
        let state = self.state.borrow().clone();
        if let State::Waiting { facts, .. } | State::Joining(facts) = state
            && facts.lacking(vec![deletion.clone()]).is_empty()
        {
            *locked(&self.overruled) = Some(deletion);
            facts.fail(&wire::unavailable("the others have overruled a deletion in its journal"));
        }
    }
}

/// Returns a test of whether a fact stays in a journal that drops `deletion`.
pub fn outlives(deletion: Bytes) -> Result<impl Fn(&Bytes) -> bool> {
    let sweep = Fact::decode(&deletion)?.sweep;
    let is_clearing =
        move |fact: Fact| fact.sweep == sweep && matches!(fact.body, Body::StoreCleared { .. });
    Ok(move |fact: &Bytes| {
        *fact != deletion && !Fact::decode_checksummed(fact).is_ok_and(is_clearing)
    })
}
