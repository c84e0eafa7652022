//! The list of files that a sweep's guests may see. It grows as runs ask for more paths, in
//! numbered layers, each of which only adds answers for new paths.
//!
//! A submitter checks a new layer against all the earlier ones, and then claims the next number
//! with an atomic put-if-absent. So the store never has two answers for one path, however many
//! submitters race. A worker that lacks a layer may have to wait for it, but can never see a
//! different file.
//!
//! Somebody may empty the store but for its head, or put an older copy in its place. Other layers can
//! then take the same numbers. So whoever holds layers checks that the store still has those very
//! objects, before it reads more and before it stores a result.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use tidelock_inputs::{Hash, Listing, Source};

use crate::identity::USE_ANOTHER;
use crate::records::Objects;
use crate::store::Object;
use crate::{Error, Result, RunName, Sweep, blocking};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layer {
    /// The seeds whose runs asked for these paths. Running them again recovers the files.
    pub seeds: Vec<u64>,
    /// The same for runs that are branches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<RunName>,
    pub listing: Listing,
}

impl Layer {
    pub fn add_run(&mut self, run: &RunName) {
        if run.branches.is_empty() {
            self.seeds.push(run.seed);
        } else {
            self.branches.push(run.clone());
        }
    }

    pub fn runs(&self) -> impl Iterator<Item = RunName> {
        self.seeds.iter().map(|&seed| seed.into()).chain(self.branches.iter().cloned())
    }
}

/// The scenario and its files, on the submitter's machine.
#[derive(Clone)]
pub(crate) struct Origin {
    pub scenario: PathBuf,
    pub source: Source,
    /// The hashes of the listings that have been found to match `source`. They stay trusted even if
    /// a program is rebuilt afterwards.
    vetted: Arc<Mutex<BTreeSet<Hash>>>,
}

impl Origin {
    pub fn new(scenario: PathBuf, source: Source) -> Self {
        Self { scenario, source, vetted: Arc::default() }
    }

    /// Trusts `listing` from now on.
    pub fn vouch_for(&self, listing: &Listing) {
        self.with_vetted(listing, |vetted, hash| vetted.insert(hash));
    }

    /// Fails unless `listing` matches this machine's files. Guests that run here can read this
    /// machine, so they must never be given a file that somebody else put in the store: it could be
    /// a program that reads our secrets, which we would then upload as inputs.
    async fn vet(&self, listing: &Listing, sweep: &Sweep) -> Result<()> {
        if self.with_vetted(listing, |vetted, hash| vetted.contains(&hash)) {
            return Ok(());
        }
        let (theirs, source) = (listing.clone(), self.source.clone());
        let changes = blocking(move || theirs.changes(&source)).await?;
        if changes.is_empty() {
            self.vouch_for(listing);
            return Ok(());
        }
        let listed: String = changes.iter().take(20).map(|it| format!("\n  {it}")).collect();
        Err(Error::refused(
            format!("the sweep in {} was started with other files:{listed}", sweep.store),
            format!("{USE_ANOTHER}, or leave out the scenario to go on with the stored files"),
        ))
    }

    fn with_vetted(&self, listing: &Listing, act: fn(&mut BTreeSet<Hash>, Hash) -> bool) -> bool {
        let hash = Hash::of(&serde_json::to_vec(listing).expect("it is plain data"));
        act(&mut self.vetted.lock().unwrap_or_else(PoisonError::into_inner), hash)
    }
}

pub(crate) struct Layers {
    sweep: Sweep,
    origin: Option<Origin>,
    /// The definition's inputs, and all the layers so far.
    pub listing: Arc<Listing>,
    pub held: Held,
}

/// Which layers a listing was made of.
#[derive(Clone, Default)]
pub(crate) struct Held {
    /// How often the store has turned out to have other layers.
    pub generation: u64,
    /// Each as it was listed before it was read.
    objects: Vec<Option<Object>>,
}

impl Held {
    pub async fn is_stored(&self, sweep: &Sweep) -> Result<bool> {
        Ok(self.objects.is_empty() || self.is_among(&list_layers(sweep).await?))
    }

    fn is_among(&self, listed: &Objects) -> bool {
        self.objects.iter().all(|it| it.as_ref().is_some_and(|it| listed.get(&it.key) == Some(it)))
    }
}

impl Layers {
    /// With an `origin`, fails now or later if the store has other files than that.
    pub async fn read(sweep: &Sweep, origin: Option<Origin>) -> Result<Self> {
        let mut layers = Self::unread(sweep, origin).await?;
        layers.refresh().await.map(|()| layers)
    }

    /// Has only the definition's inputs until it is refreshed.
    pub async fn unread(sweep: &Sweep, origin: Option<Origin>) -> Result<Self> {
        let (listing, held) = Default::default();
        let mut layers = Self { sweep: sweep.clone(), origin, listing, held };
        layers.merge(&sweep.definition.inputs).await.map(|()| layers)
    }

    pub async fn refresh(&mut self) -> Result<()> {
        let (stored, listed) = Self::list_stored(&self.sweep).await?;
        if !self.held.is_among(&listed) {
            self.listing = self.sweep.definition.inputs.clone().into();
            self.held = Held { generation: self.held.generation + 1, objects: Vec::new() };
        }
        while self.count() < stored {
            let key = self.next_key();
            let layer: Layer = self.sweep.store.get_claim(&key).await?;
            self.merge(&layer.listing).await?;
            self.held.objects.push(listed.get(&key).cloned());
        }
        Ok(())
    }

    /// Tries to add `layer` as the next one. If another submitter has claimed that number first,
    /// merges its layer instead.
    pub async fn push(&mut self, layer: &Layer) -> Result<()> {
        Listing::clone(&self.listing).merge(&layer.listing)?;
        self.origin.iter().for_each(|origin| origin.vouch_for(&layer.listing));
        self.sweep.store.claim(&self.next_key(), layer).await?;
        let witness = format!("{}/{}", witnesses(&self.sweep), self.count());
        self.sweep.store.put(&witness, Default::default()).await?;
        self.refresh().await
    }

    async fn merge(&mut self, listing: &Listing) -> Result<()> {
        if let Some(origin) = &self.origin {
            origin.vet(listing, &self.sweep).await?;
        }
        let merged = Arc::make_mut(&mut self.listing).merge(listing);
        merged.map_err(|_| Error::Damaged(self.next_key()))
    }

    /// How the bundle differs from what the runs of one seed saw.
    pub async fn disagreement(&mut self, seen: &[Listing]) -> Result<Option<String>> {
        let find = |layers: &Self| {
            seen.iter().flat_map(Listing::iter).find_map(|(question, path, fact)| {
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
    pub fn contents(&self) -> BTreeSet<Hash> {
        self.listing.contents().into_keys().chain(self.sweep.definition.files()).collect()
    }

    /// How many layers the store has, or has had.
    pub async fn count_stored(sweep: &Sweep) -> Result<u64> {
        Ok(Self::list_stored(sweep).await?.0)
    }

    /// The same number, and the layers that are there.
    async fn list_stored(sweep: &Sweep) -> Result<(u64, Objects)> {
        let witnesses = witnesses(sweep);
        let (layers, witnesses) =
            tokio::try_join!(list_layers(sweep), sweep.store.list(&witnesses))?;
        let numbers = layers.values().chain(&witnesses).filter_map(|object| {
            object.key.rsplit('/').next()?.trim_end_matches(".json").parse::<u32>().ok()
        });
        Ok((numbers.max().map_or(0, |last| u64::from(last) + 1), layers))
    }

    pub fn key(sweep: &Sweep, number: u64) -> String {
        format!("{}/{number}.json", folder(sweep))
    }

    fn next_key(&self) -> String {
        Self::key(&self.sweep, self.count())
    }

    fn count(&self) -> u64 {
        self.held.objects.len() as u64
    }
}

async fn list_layers(sweep: &Sweep) -> Result<Objects> {
    let objects = sweep.store.list(&folder(sweep)).await?;
    Ok(objects.into_iter().map(|object| (object.key.clone(), object)).collect())
}

fn folder(sweep: &Sweep) -> String {
    format!("inputs/{}", sweep.id)
}

/// An empty object for each layer. Without it the loss of the last layer would leave no gap, and
/// another version of its files could take its place.
fn witnesses(sweep: &Sweep) -> String {
    format!("witnesses/{}", sweep.id)
}
