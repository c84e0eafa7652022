//! Keeps an old deletion from taking a store that has been used since.
//!
//! Keepers may have gone back to before a deletion that another journal still has, and users may then have started or
//! ordered that store anew. A keeper that [objects](Deletion::objection) to a deletion refuses it, and has its holders
//! drop it from their journals, so that all journals can still become equal. A use and its notes are always in one
//! journal, so neither a crash nor the order in which journals are merged changes the outcome.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use tidelock_ledger::{Body, Catalog, Cursor, Deletion, Error, Fact, Hash, Objection};
use tidelock_ledger::{Result, Topic, Uses};
use tracing::warn;

use super::Keeper;
use super::facts::{Conditional, Facts, Reader};
use super::index::{Entry, Part};
use super::ledger::OwnLedger;
use super::peers::{Overrule, Peers};
use crate::wire::Position;
use crate::{locked, wire};

/// A deletion that this keeper's journal lacks, with what the journal has of its store.
pub(super) struct Candidate {
    pub fact: Bytes,
    sweep: Hash,
    pub deletion: Deletion,
    pub uses: Uses,
    /// Where the store's entry ends.
    end: Cursor,
}

/// Returns the deletions among `page` whose stores `facts` has not deleted at the position `at`.
async fn candidates(page: &[Bytes], facts: &Arc<Facts>, at: Position) -> Result<Vec<Candidate>> {
    let mut found = Vec::new();
    for fact in page {
        if let Some(sweep) = Entry::of(0, fact)?.deleted_sweep()
            && !facts.is_deleted(sweep, at)?
            && let Body::StoreDeleted(deletion) = Fact::decode_checksummed(fact)?.body
        {
            let mut uses = Uses::default();
            let end = read(Topic::Entry(sweep), facts, at, |fact| uses.apply(fact)).await?;
            found.push(Candidate { fact: fact.clone(), sweep, deletion, uses, end });
        }
    }
    Ok(found)
}

/// Shows `each` the journal's facts of `topic` up to the position `at`. Returns the cursor after them.
async fn read(
    topic: Topic,
    facts: &Arc<Facts>,
    at: Position,
    mut each: impl FnMut(&Fact),
) -> Result<Cursor> {
    let (mut from, mut is_last) = (Cursor::default(), false);
    while !is_last {
        let page = facts.read_part(Part::Topic(topic), from, Reader::Duty, at).await?;
        for fact in &page.facts {
            each(&Fact::decode_checksummed(fact)?);
        }
        (from, is_last) = (page.next, page.is_last);
    }
    Ok(from)
}

/// Fails if `facts` has an objection that `counts` to a deletion in a `page` of another journal. For a keeper that
/// doesn't vote.
pub async fn judge_page(
    page: &[Bytes],
    facts: &Arc<Facts>,
    peers: &Peers,
    counts: fn(Objection, &Uses) -> bool,
) -> Result<()> {
    let (at, mut fleet) = (facts.position(), Catalog::default());
    let candidates = candidates(page, facts, at).await?;
    if !candidates.is_empty() {
        read(Topic::Fleet, facts, at, |fact| fleet.apply(fact)).await?;
    }
    for candidate in candidates {
        if let Some(objection) = candidate.deletion.objection(&candidate.uses, &fleet)
            && counts(objection, &candidate.uses)
        {
            return Err(overrule(candidate.fact, &candidate.deletion.name, objection, peers).await);
        }
    }
    Ok(())
}

/// Returns the error with which the merge ends. It is tried again, and so is this.
async fn overrule(deletion: Bytes, name: &str, objection: Objection, peers: &Peers) -> Error {
    let call = Overrule(deletion);
    join_all(peers.others().map(|keeper| peers.ask(keeper, &call))).await;
    let problem = format!("a deletion of {name} is overruled, since {objection}");
    warn!("{problem}");
    wire::unavailable(problem)
}

impl OwnLedger {
    /// Commits together all the deletions among `facts` to which `judge` has no objection. Returns the others.
    pub(super) async fn take_deletions(
        &self,
        facts: &[Bytes],
        judge: impl Fn(&Candidate, &Catalog) -> Option<Objection>,
    ) -> Result<Vec<(Candidate, Objection)>> {
        loop {
            let (at, mut fleet) = (self.barrier().await?, Catalog::default());
            let candidates = candidates(facts, &self.facts, at).await?;
            let fleet_end = read(Topic::Fleet, &self.facts, at, |fact| fleet.apply(fact)).await?;
            let (mut taken, mut refused) = (Vec::new(), Vec::new());
            for candidate in candidates {
                if let Some(objection) = judge(&candidate, &fleet) {
                    refused.push((candidate, objection));
                    continue;
                }
                let Candidate { fact, sweep, end, .. } = candidate;
                let ends = vec![(Topic::Entry(sweep), end), (Topic::Fleet, fleet_end)];
                taken.push(Conditional::of_encoded(Some(sweep), fact, ends));
            }
            if taken.is_empty() {
                return Ok(refused);
            }
            self.commit_if(taken).await?;
        }
    }

    /// Fails if the receipts' `facts` show a use that is later than a deletion in this ledger. All keepers then drop
    /// that deletion, and the client offers its receipts again to their next cluster.
    pub(super) async fn overrule_for(&self, facts: impl Iterator<Item = &Bytes>) -> Result<()> {
        let (at, mut entries) = (self.facts.position(), BTreeMap::<Hash, Vec<Fact>>::new());
        for fact in facts.filter(|fact| Fact::sweep_if_routine(fact, drop).is_none()) {
            let fact = Fact::decode_checksummed(fact)?;
            if let (Some(sweep), Topic::Catalog) = (fact.sweep, fact.topic())
                && self.facts.is_deleted(sweep, at)?
            {
                entries.entry(sweep).or_default().push(fact);
            }
        }
        for (sweep, receipts) in entries {
            let mut verdicts = Vec::new();
            let judge = |fact: &Fact| {
                if let Body::StoreDeleted(deletion) = &fact.body {
                    let note = deletion.overruling_by(&receipts);
                    verdicts.push(note.map(|note| (note, fact.encode(), deletion.name.clone())));
                }
            };
            read(Topic::Entry(sweep), &self.facts, at, judge).await?;
            // If the store was deleted twice, one deletion that knew the use is enough.
            if let Some((note, deletion, name)) =
                Option::<Vec<_>>::from_iter(verdicts).and_then(|mut all| all.pop())
            {
                self.commit(vec![note.encode().into()]).await?;
                let error =
                    overrule(deletion.clone().into(), &name, Objection::NewUse, &self.keeper.peers)
                        .await;
                self.keeper.drop_deletion(deletion.into());
                return Err(error);
            }
        }
        Ok(())
    }

    /// Commits a `page` of a joining keeper's journal, or fails as [`judge_page`] does. Its deletions come first, since
    /// all else that the page has is either known to them or later.
    pub(super) async fn take_contribution(&self, page: Vec<Bytes>) -> Result<()> {
        let judge = |it: &Candidate, fleet: &Catalog| it.deletion.objection(&it.uses, fleet);
        if let Some((Candidate { fact, deletion, .. }, objection)) =
            self.take_deletions(&page, judge).await?.pop()
        {
            return Err(overrule(fact, &deletion.name, objection, &self.keeper.peers).await);
        }
        self.commit(page).await.map(drop)
    }
}

impl Keeper {
    /// Answers [`Overrule`]: the keeper opens its journal again, and leaves that `deletion` out.
    pub(super) fn drop_deletion(&self, deletion: Bytes) {
        let facts = self.state.borrow().facts().cloned();
        if let Some(facts) = facts
            && facts.lacking(vec![deletion.clone()]).is_empty()
        {
            *locked(&self.overruled) = Some(deletion);
            facts.fail(&wire::unavailable("the others have overruled a deletion in its journal"));
        }
    }
}

/// Returns a test of whether a fact stays in a journal that drops `deletion`.
pub fn outlives(deletion: Bytes) -> Result<impl Fn(&Bytes) -> bool> {
    let sweep = Fact::decode_checksummed(&deletion)?.sweep;
    let is_clearing =
        move |fact: Fact| fact.sweep == sweep && matches!(fact.body, Body::StoreCleared { .. });
    Ok(move |fact: &Bytes| {
        *fact != deletion && !Fact::decode_checksummed(fact).is_ok_and(is_clearing)
    })
}
