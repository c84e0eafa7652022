//! Making one keeper's journal the union of itself and another's.

use std::sync::Arc;

use bytes::Bytes;
use tidelock_ledger::{Body, Fact, Objection, Result, SkippedJournal};

use super::decision::{Founding, KeeperIndex};
use super::facts::Facts;
use super::overruling;
use super::peers::{Contribute, JournalPage, Mark, Peers, ReadJournal};
use super::witness::ends_by_return;
use crate::wire::{self, Position};

pub struct Merge<'a> {
    peers: &'a Peers,
    other: KeeperIndex,
    facts: &'a Arc<Facts>,
    /// Where the other journal may be read on from.
    resume: Vec<Position>,
    /// The other keeper is known to have this journal's facts up to here.
    shared: Option<Position>,
    is_original: bool,
}

impl<'a> Merge<'a> {
    pub fn new(peers: &'a Peers, other: KeeperIndex, facts: &'a Arc<Facts>) -> Self {
        Self {
            peers,
            other,
            facts,
            resume: facts.past_positions(),
            shared: None,
            is_original: false,
        }
    }

    /// A keeper whose journal [is an original](super::witness) may note that it is merged, if it learns that it
    /// was skipped. That note follows all its other facts wherever they go.
    pub fn into_original(self, is_original: bool) -> Self {
        Self { is_original, ..self }
    }

    /// Adds all that the other journal has, unless a deletion there is [overruled](overruling).
    pub async fn pull(&mut self) -> Result<()> {
        loop {
            let page = self.peers.ask(self.other, &ReadJournal(self.resume.clone())).await?;
            overruling::judge_page(&page.facts, self.facts, self.peers, |_, _| true).await?;
            if self.add(page).await? {
                return Ok(());
            }
        }
    }

    /// The same from a voter of `cluster`, and from nobody else. Returns where that voter is.
    pub async fn pull_from_voter(&mut self, cluster: &Founding) -> Result<Mark> {
        loop {
            let mut page = self.peers.ask(self.other, &ReadJournal(self.resume.clone())).await?;
            let vote = page.vote.take().filter(|(its_cluster, _)| its_cluster == cluster);
            let (_, mark) =
                vote.ok_or_else(|| wire::unavailable("a keeper has left the cluster"))?;
            overruling::judge_page(&page.facts, self.facts, self.peers, Objection::stops_cluster)
                .await?;
            if self.add(page).await? {
                return Ok(mark);
            }
        }
    }

    /// Has the cluster commit all that only this journal has, and adds all that it lacks. Returns
    /// a mark whose facts are exactly the journal's.
    pub async fn equalize(&mut self, cluster: &Founding) -> Result<Mark> {
        loop {
            let mark = self.pull_from_voter(cluster).await?;
            let own = self.facts.position();
            if mark.ledger == own {
                return Ok(mark);
            }
            let mut shared = self.shared.expect("a page has been read");
            while shared != own {
                let facts;
                (facts, shared) = self.facts.read((shared, own), None).await?;
                self.peers.ask(self.other, &Contribute(facts)).await?;
            }
            self.shared = Some(shared);
        }
    }

    /// Returns whether the page was the last.
    async fn add(&mut self, page: JournalPage) -> Result<bool> {
        let skippings = self.own_skippings(&page.facts);
        let ended = skippings.into_iter().filter(|note| self.is_original && ends_by_return(note));
        let notes = ended.map(|note| Fact::of_fleet(Body::JournalMerged(note)).encode().into());
        let groups = vec![page.facts, notes.collect()];
        self.facts.make_room(&groups, 0).await?;
        self.facts.append(groups).await?;
        let start = self.resume.iter().find(|position| position.count == page.start);
        self.shared.get_or_insert(start.copied().unwrap_or_default());
        self.resume = vec![page.next];
        Ok(page.is_last)
    }

    /// The occasions on which this keeper was skipped, and of which `facts` first tell it.
    fn own_skippings(&self, facts: &[Bytes]) -> Vec<SkippedJournal> {
        let note = |fact: &Bytes| match Fact::decode_checksummed(fact).ok()?.body {
            Body::JournalSkipped(skipped) if skipped.keeper == self.peers.name(self.peers.me) => {
                Some(skipped)
            }
            _ => None,
        };
        let rare = facts.iter().filter(|fact| Fact::sweep_if_routine(fact, drop).is_none());
        self.facts.lacking(rare.cloned().collect()).iter().filter_map(note).collect()
    }
}

/// Answers [`ReadJournal`]. A voter gives the facts up to its mark, and any other keeper all.
pub async fn journal_page(
    facts: &Arc<Facts>,
    known: &[Position],
    vote: Option<(Founding, Mark)>,
) -> Result<JournalPage> {
    let end = vote.as_ref().map_or_else(|| facts.position(), |(_, mark)| mark.ledger);
    let is_shared =
        |position: &&Position| position.count <= end.count && facts.has_been_at(**position);
    let start = known.iter().find(is_shared).copied().unwrap_or_default();
    let (page, next) = facts.read((start, end), None).await?;
    Ok(JournalPage { start: start.count, facts: page, next, is_last: next == end, vote })
}
