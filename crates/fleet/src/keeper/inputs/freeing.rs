//! Frees the inputs of deleted stores, and never one that a new store has just come to need.
//!
//! The elected keeper has each keeper *mark* the files, then reads the ledger, and then has those deleted that no
//! store needs and that are still marked. A submitter commits the fact that names its inputs, and then *holds* them,
//! which takes away any mark. If the hold comes before a mark, the elected keeper reads that fact. If it comes after,
//! the file stays, or the submitter learns that it is gone and stores it again. No pause of anybody changes that.
//! Only then does the submitter commit the layer or the order that needs them, so it may also be killed at any point.

use std::collections::{BTreeSet, HashSet};
use std::fs;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tidelock_ledger::{Hash, Id, Result, blocking};
use tracing::info;

use super::Inputs;
use crate::keeper::peers::{FreeInputs, HoldInputs, MarkInputs};
use crate::{locked, wire};

/// A round frees no more, so that its messages stay small.
const MAX_MARKS: usize = 50_000;

/// The files that the latest round may delete.
#[derive(Default)]
pub struct Marks {
    round: Option<Id>,
    pub(super) hashes: HashSet<Hash>,
}

impl Inputs {
    /// Has every keeper that answers delete those of its inputs that are `unneeded`. That takes the inputs that there
    /// are, and must read the ledger anew at each call.
    pub async fn free<F: Future<Output = Result<Vec<Hash>>>>(
        &self,
        unneeded: impl Fn(Vec<Hash>) -> F,
    ) -> Result<()> {
        let (own, keepers) = (self.list().await?, || 0..self.peers.all.len());
        let lists = join_all(keepers().map(|keeper| self.list_of(keeper, &own))).await;
        let others = lists.iter().flatten().filter(|list| list.digest != own.digest);
        let others = others.flat_map(|list| &list.hashes).filter(|hash| !own.has(**hash));
        let all = own.hashes.iter().chain(BTreeSet::from_iter(others)).copied().collect();
        let (round, mut hashes) = (Id::random(), unneeded(all).await?);
        hashes.truncate(MAX_MARKS);
        if hashes.is_empty() {
            return Ok(());
        }
        let mark = MarkInputs { round, hashes };
        join_all(keepers().map(|keeper| self.peers.ask(keeper, &mark))).await;
        let free = FreeInputs { round, hashes: unneeded(mark.hashes).await? };
        join_all(keepers().map(|keeper| self.peers.ask(keeper, &free))).await;
        Ok(())
    }

    pub async fn mark(&self, MarkInputs { round, hashes }: MarkInputs) {
        let marks = Marks { round: Some(round), hashes: hashes.into_iter().collect() };
        let naming = self.naming.clone();
        blocking(move || *locked(&naming) = marks).await
    }

    pub async fn free_marked(&self, FreeInputs { round, hashes }: FreeInputs) {
        let this = self.clone();
        let is_freed = move |&hash: &Hash| {
            let mut marks = locked(&this.naming);
            let is_marked = marks.round == Some(round) && marks.hashes.remove(&hash);
            is_marked && [this.path(hash), this.aside(hash)].map(fs::remove_file)[0].is_ok()
        };
        let inputs = blocking(move || hashes.into_iter().filter(is_freed).count()).await;
        if inputs > 0 {
            info!(inputs, "freed inputs of deleted stores");
        }
    }

    /// Takes away the marks of `hashes`. Returns whether this keeper has them all.
    pub async fn hold(&self, hashes: Vec<Hash>) -> bool {
        let this = self.clone();
        blocking(move || {
            for hash in &hashes {
                locked(&this.naming).hashes.remove(hash);
            }
            hashes.iter().all(|&hash| this.path(hash).exists())
        })
        .await
    }

    /// Returns whether a majority of the keepers has all of `hashes`, and is to keep them.
    pub async fn hold_on_majority(&self, hashes: Vec<Hash>) -> Result<bool> {
        let (hold, majority) = (HoldInputs(hashes), self.peers.majority());
        let ask = |keeper| self.peers.ask(keeper, &hold);
        let mut answers = FuturesUnordered::from_iter((0..self.peers.all.len()).map(ask));
        let (mut answered, mut holders) = (0, 0);
        while holders < majority
            && let Some(answer) = answers.next().await
        {
            answered += usize::from(answer.is_ok());
            holders += usize::from(matches!(answer, Ok(true)));
        }
        if answered < majority {
            return Err(wire::unavailable("too few keepers answer"));
        }
        Ok(holders >= majority)
    }
}
