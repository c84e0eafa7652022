//! The list of files that a sweep's guests may see. It grows as runs ask for more paths, in *layers*, each
//! of which is a fact with answers for new paths.
//!
//! A submitter first *offers* its answers, and reads the ledger back. It adds the layer only if no earlier
//! offer contradicts it. So of submitters that race with other files one is refused, and a worker that lacks
//! a layer may have to wait for it, but never sees a different file.
//!
//! Ledgers that were apart may still merge into two answers for one path. Nobody chooses between those: the
//! sweep is *split*, and makes no more runs.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelock_inputs::{Change, Hash, Listing, Name};
use tidelock_ledger::{Body, Fact, Follower, Ledger, OnDamage, Topic};
use tidelock_protocol::lower::Question;

use crate::{Error, Result, RunName, Sweep};

/// A guest's question about a path, which the bundle could not answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRequest {
    pub question: Question,
    pub path: Name,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layer {
    /// The runs that asked for these paths. To make them again recovers the files.
    pub runs: Vec<RunName>,
    pub listing: Listing,
}

impl Layer {
    pub fn to_body(&self) -> Body {
        self.spelled(json(&self.listing))
    }

    fn spelled(&self, listing: String) -> Body {
        Body::Inputs { runs: self.runs.iter().map(Into::into).collect(), listing }
    }
}

/// Stands for all that the guests of one run have `seen`. Most runs share it with many others.
pub fn view_of(seen: &Listing) -> Hash {
    Hash::of(&serde_json::to_vec(seen).expect("it is plain data"))
}

fn json(listing: &Listing) -> String {
    serde_json::to_string(listing).expect("it is plain data")
}

impl Sweep {
    /// The error that says so, if the sweep is split, or one of its layers is damaged.
    pub async fn split(&self) -> Result<Option<Error>> {
        match Layers::read(self).await {
            Err(flaw @ (Error::Split(_) | Error::Damaged(_))) => Ok(Some(flaw)),
            read => read.map(|_| None),
        }
    }
}

#[derive(Clone)]
pub struct Layers {
    pub follower: Follower,
    /// The definition's inputs, and all the layers so far.
    pub listing: Arc<Listing>,
    pub each: Vec<Arc<Layer>>,
    /// The same with every offer that contradicted nothing before it.
    pub offered: Arc<Listing>,
    /// The hash of each such offer, which is a run's view if the run saw just that.
    pub views: BTreeSet<Hash>,
    /// The ids of the facts that have been read.
    known: BTreeSet<Hash>,
    flaw: Option<Flaw>,
}

#[derive(Clone)]
enum Flaw {
    Split(Change),
    /// With the id of the fact.
    Unreadable(Hash),
}

impl Layers {
    /// Has only the definition's `inputs` until it is refreshed.
    pub fn new(ledger: &Arc<dyn Ledger>, sweep: Hash, inputs: Listing) -> Self {
        let (follower, listing) = (ledger.follow(Topic::Inputs(sweep)), Arc::new(inputs));
        let (offered, (each, views, known, flaw)) = (listing.clone(), Default::default());
        Self { follower, listing, each, offered, views, known, flaw }
    }

    pub fn unread(sweep: &Sweep) -> Self {
        Self::new(&sweep.store.ledger, sweep.id, sweep.definition.inputs.clone())
    }

    pub async fn read(sweep: &Sweep) -> Result<Self> {
        Self::read_with(sweep, OnDamage::Fail).await
    }

    pub async fn read_with(sweep: &Sweep, on_damage: OnDamage) -> Result<Self> {
        let mut layers = Self::unread(sweep);
        layers.follower = layers.follower.on_damage(on_damage);
        layers.refresh().await.map(|()| layers)
    }

    /// Reads the layers that have been added. Fails from the moment that the sweep is split.
    pub async fn refresh(&mut self) -> Result<()> {
        let mut follower = self.follower.clone();
        follower.catch_up(|fact| self.apply(fact)).await?;
        self.follower = follower;
        self.require_whole()
    }

    /// Waits for a new fact, and then does the same. It loses nothing if it is dropped.
    pub async fn more(&mut self) -> Result<()> {
        self.follower.more().await?.into_iter().for_each(|fact| self.apply(fact));
        self.require_whole()
    }

    fn require_whole(&self) -> Result<()> {
        match &self.flaw {
            None => Ok(()),
            Some(Flaw::Split(change)) => Err(Error::Split(change.clone().into())),
            Some(Flaw::Unreadable(id)) => Err(Error::Damaged(format!("the fact {id}"))),
        }
    }

    fn apply(&mut self, fact: Fact) {
        let id = fact.id();
        let (Body::Inputs { listing, .. } | Body::Offered { listing }) = &fact.body else { return };
        let view = Hash::of(listing.trim_end().as_bytes());
        let listing = match serde_json::from_str::<Listing>(listing) {
            _ if !self.known.insert(id) => return,
            Ok(listing) => listing,
            Err(_) => {
                self.flaw.get_or_insert(Flaw::Unreadable(id));
                return;
            }
        };
        if Arc::make_mut(&mut self.offered).merge(&listing).is_ok() {
            self.views.insert(view);
        }
        let Body::Inputs { runs, .. } = fact.body else { return };
        if Arc::make_mut(&mut self.listing).merge(&listing).is_ok() {
            self.each
                .push(Layer { runs: runs.into_iter().map(Into::into).collect(), listing }.into());
        } else {
            let change = self.listing.differences(&listing).into_iter().next();
            self.flaw.get_or_insert(change.map_or(Flaw::Unreadable(id), Flaw::Split));
        }
    }

    /// Whether the layers so far answer `input`.
    pub fn answers(&self, input: &InputRequest) -> bool {
        self.listing.get(input.question, &input.path).is_some()
    }

    /// Returns `listing` as the ledger has it.
    pub(crate) async fn offer(&self, listing: &Listing, sweep: &Sweep) -> Result<String> {
        // The spaces keep it apart from an equal fact that was given up, and for which nobody looks any more.
        let listing = json(listing) + &" ".repeat(self.follower.given_up());
        sweep.commit(vec![Body::Offered { listing: listing.clone() }]).await.map(|()| listing)
    }

    /// Adds `layer`, unless another has offered other answers first. Returns how those differ. `hold_files` is awaited
    /// between the offer, which keeps a fleet from freeing the layer's files, and the layer, which needs them.
    pub async fn push(
        &mut self,
        layer: &Layer,
        sweep: &Sweep,
        hold_files: impl Future<Output = Result<()>>,
    ) -> Result<Vec<Change>> {
        let listing = self.offer(&layer.listing, sweep).await?;
        self.refresh().await?;
        let changes = self.offered.differences(&layer.listing);
        if changes.is_empty() {
            Listing::clone(&self.offered).merge(&layer.listing)?;
            hold_files.await?;
            sweep.commit(vec![layer.spelled(listing)]).await?;
            self.refresh().await?;
        }
        Ok(changes)
    }

    /// Makes sure that the layers have all that `runs` have `seen`. `false` if they say otherwise.
    pub async fn restore(
        &mut self,
        runs: Vec<RunName>,
        seen: &Listing,
        sweep: &Sweep,
    ) -> Result<bool> {
        let layer = Layer { runs, listing: seen.beyond(&self.listing) };
        if layer.listing == Listing::default() {
            return Ok(true);
        }
        let admits = |known: &Listing| known.clone().merge(&layer.listing).is_ok();
        Ok(admits(&self.offered)
            && admits(&self.listing)
            && self.push(&layer, sweep, async { Ok(()) }).await?.is_empty())
    }

    /// How the bundle differs from what the guests of a run have `seen`.
    pub(crate) async fn disagreement(&mut self, seen: &Listing) -> Result<Option<String>> {
        let find = |layers: &Self| {
            seen.iter().find_map(|(question, path, fact)| {
                match layers.listing.get(question, path) {
                    None => Some(format!("it read {path}, which the sweep's inputs lack")),
                    Some(other) if other == fact => None,
                    Some(other) => {
                        Some(format!("it saw {path} as {fact}, and the sweep has {other}"))
                    }
                }
            })
        };
        if find(self).is_some() {
            // The sweep may be going on.
            self.refresh().await?;
        }
        Ok(find(self))
    }

    /// The files that workers need.
    pub fn contents(&self, sweep: &Sweep) -> BTreeSet<Hash> {
        self.listing.contents().into_keys().chain(sweep.definition.files()).collect()
    }
}
