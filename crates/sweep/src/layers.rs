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
//! objects, before it reads more and before it stores a result. And each layer has a *mark*, the hash
//! of its answers and of all those before, by which a record says what it was made with
//! (`provenance.rs`).

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelock_inputs::{Hash, Listing};

use crate::records::Objects;
use crate::store::Object;
use crate::{Error, Result, RunName, Sweep};

const FORMER: &str = ".former";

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

    fn mark_after(&self, mark: Hash) -> Hash {
        if self.listing == Listing::default() {
            return mark;
        }
        Hash::of(&serde_json::to_vec(&(mark, &self.listing)).expect("it is plain data"))
    }
}

/// An empty object for each layer, named by its number and its mark. Without it the loss of the last
/// layer would leave no gap, and another version of its files could take its place.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Witness {
    pub number: u64,
    /// Earlier versions had none.
    pub mark: Option<Hash>,
    /// Whether a repair has since given that layer another mark.
    pub is_former: bool,
}

impl Witness {
    fn of_key(key: &str) -> Option<Self> {
        let name = key.rsplit('/').next()?;
        let mut fields = name.split('.');
        let number = fields.next()?.parse::<u32>().ok()?.into();
        let mark = fields.next().map(str::parse).transpose().ok()?;
        Some(Self { number, mark, is_former: name.ends_with(FORMER) })
    }

    fn key(self, sweep: &Sweep) -> String {
        let mark = self.mark.map(|mark| format!(".{mark}")).unwrap_or_default();
        let suffix = if self.is_former { FORMER } else { "" };
        format!("{}/{}{mark}{suffix}", witnesses(sweep), self.number)
    }

    async fn put(self, sweep: &Sweep) -> Result<()> {
        sweep.store.put(&self.key(sweep), Default::default()).await
    }
}

#[derive(Clone)]
pub(crate) struct Layers {
    sweep: Sweep,
    /// The definition's inputs, and all the layers so far.
    pub listing: Arc<Listing>,
    pub each: Vec<Arc<Layer>>,
    pub held: Held,
    /// As they were at the last refresh.
    pub witnesses: Vec<Witness>,
}

/// Which layers a listing was made of.
#[derive(Clone)]
pub(crate) struct Held {
    /// How often the store has turned out to have other layers.
    pub generation: u64,
    /// Each as it was listed before it was read.
    objects: Vec<Option<Object>>,
    /// The sweep's ID, which stands for no layer at all, and then the mark of each.
    pub marks: Vec<Hash>,
}

impl Held {
    pub fn mark(&self) -> Hash {
        *self.marks.last().expect("the first is always there")
    }

    pub async fn is_stored(&self, sweep: &Sweep) -> Result<bool> {
        Ok(self.objects.is_empty() || self.is_among(&list_layers(sweep).await?))
    }

    fn is_among(&self, listed: &Objects) -> bool {
        self.objects.iter().all(|it| it.as_ref().is_some_and(|it| listed.get(&it.key) == Some(it)))
    }
}

impl Layers {
    pub async fn read(sweep: &Sweep) -> Result<Self> {
        let mut layers = Self::unread(sweep);
        layers.refresh().await.map(|()| layers)
    }

    /// Has only the definition's inputs until it is refreshed.
    pub fn unread(sweep: &Sweep) -> Self {
        Self {
            sweep: sweep.clone(),
            listing: sweep.definition.inputs.clone().into(),
            each: Vec::new(),
            held: Held { generation: 0, objects: Vec::new(), marks: vec![sweep.id] },
            witnesses: Vec::new(),
        }
    }

    /// If a layer is damaged, it fails, and holds those before.
    pub async fn refresh(&mut self) -> Result<()> {
        let (stored, listed, witnesses) = Self::list_stored(&self.sweep).await?;
        if !self.held.is_among(&listed) {
            let generation = self.held.generation + 1;
            *self = Self::unread(&self.sweep);
            self.held.generation = generation;
        }
        self.witnesses = witnesses;
        while self.count() < stored {
            let key = self.next_key();
            let layer: Layer = self.sweep.store.get_claim(&key).await?;
            let merged = Arc::make_mut(&mut self.listing).merge(&layer.listing);
            merged.map_err(|_| Error::Damaged(key.clone()))?;
            self.held.objects.push(listed.get(&key).cloned());
            self.held.marks.push(layer.mark_after(self.held.mark()));
            self.each.push(layer.into());
        }
        Ok(())
    }

    /// Tries to add `layer` as the next one. If another submitter has claimed that number first,
    /// merges its layer instead.
    pub async fn push(&mut self, layer: &Layer) -> Result<()> {
        Listing::clone(&self.listing).merge(&layer.listing)?;
        let first = self.sweep.store.claim(&self.next_key(), layer).await?;
        let mark = Some(first.mark_after(self.held.mark()));
        Witness { number: self.count(), mark, is_former: false }.put(&self.sweep).await?;
        self.refresh().await
    }

    /// After a repair, makes the witnesses agree with the layers.
    pub async fn renew_witnesses(&self) -> Result<()> {
        let due = (0..).zip(&self.held.marks[1..]);
        let due = due.map(|(number, &it)| Witness { number, mark: Some(it), is_former: false });
        let due = Vec::from_iter(due);
        for witness in due.iter().filter(|it| !self.witnesses.contains(it)) {
            witness.put(&self.sweep).await?;
        }
        for &witness in self.witnesses.iter().filter(|it| it.mark.is_some() && !it.is_former) {
            if due.get(witness.number as usize).is_some_and(|due| *due != witness) {
                Witness { is_former: true, ..witness }.put(&self.sweep).await?;
                self.sweep.store.delete(&witness.key(&self.sweep)).await?;
            }
        }
        Ok(())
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

    /// The same number, and the layers and the witnesses that are there.
    async fn list_stored(sweep: &Sweep) -> Result<(u64, Objects, Vec<Witness>)> {
        let witnesses = witnesses(sweep);
        let (layers, witnesses) =
            tokio::try_join!(list_layers(sweep), sweep.store.list(&witnesses))?;
        let witnesses = Vec::from_iter(witnesses.iter().filter_map(|it| Witness::of_key(&it.key)));
        let numbers = layers.keys().filter_map(|key| {
            key.rsplit('/').next()?.trim_end_matches(".json").parse::<u32>().ok()
        });
        let last = numbers.map(u64::from).chain(witnesses.iter().map(|it| it.number)).max();
        Ok((last.map_or(0, |last| last + 1), layers, witnesses))
    }

    pub fn key(sweep: &Sweep, number: u64) -> String {
        format!("{}/{number}.json", folder(sweep))
    }

    fn next_key(&self) -> String {
        Self::key(&self.sweep, self.count())
    }

    pub fn count(&self) -> u64 {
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

fn witnesses(sweep: &Sweep) -> String {
    format!("witnesses/{}", sweep.id)
}
