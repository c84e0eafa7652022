//! Keeps a returning journal from deleting a store that has been used since.
//!
//! The other keepers may have gone back to before a deletion, and gone on without the one journal that has it. Users
//! may then have started or ordered that store anew. A keeper that is brought such a deletion refuses it, and has
//! its holders drop it from their journals, so that all journals can still become equal.
//!
//! A keeper that has just learnt that it was skipped overrules nothing. The others' deletion is then the later word.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use tidelock_ledger::{Body, Cursor, Deletion, Error, Fact, Hash, Result, Topic};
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

/// Fails if a `page` of another journal would delete a store that `facts` has used since. For a keeper with no cluster.
pub async fn judge_page(page: &[Bytes], facts: &Arc<Facts>, peers: &Peers) -> Result<()> {
    for fact in page {
        if let Some((sweep, deletion)) = new_deletion(fact, facts)?
            && !deletion.knew_all(&uses_of(sweep, facts).await?)
        {
            return Err(overrule(fact, &deletion, peers).await);
        }
    }
    Ok(())
}

async fn uses_of(sweep: Hash, facts: &Arc<Facts>) -> Result<BTreeSet<u64>> {
    let (part, mut uses, mut from) =
        (Part::Topic(Topic::Entry(sweep)), BTreeSet::new(), Cursor::default());
    while facts.has_more(part, from, Reader::Duty) {
        let page = facts.read_part(part, from, Reader::Duty, facts.position()).await?;
        for fact in &page.facts {
            uses.extend(Fact::decode_checksummed(fact)?.use_of_store());
        }
        from = page.next;
    }
    Ok(uses)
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
