//! A store that holds a sweep.
//!
//! ```text
//! head.json                           the ID of the store's one sweep, and where it was started
//! sweep/ID.json                       the definition; ID is its hash
//! ranges/FIRST..LAST                  seeds that somebody has asked for
//! inputs/ID/N.json                    a layer: what the bundle has gained since
//! witnesses/ID/N                      says that there is such a layer
//! contents/HASH                       a file that the bundle names, compressed
//! seeds/SEED/HASH.json                a note: a result, or a setback
//! seeds/SEED/ATTEMPT.DIGEST.HASH      a part of a packed run
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::Hash;

use crate::history::{History, Scrutiny};
use crate::identity::USE_ANOTHER;
use crate::note::{AttemptId, Event, Note};
use crate::store::Object;
use crate::{Definition, Error, Result, Seeds, Store};

pub(crate) const RANGES: &str = "ranges";
const SEEDS: &str = "seeds";
pub(crate) const PARALLEL_READS: usize = 64;

#[derive(Clone)]
pub struct Sweep {
    pub store: Store,
    pub id: Hash,
    /// Differs between stores that hold the same sweep, so that they can share a queue.
    pub instance: Hash,
    pub definition: Arc<Definition>,
}

/// What the store says of each seed.
pub type Survey = BTreeMap<u64, History>;

impl Sweep {
    /// For work that is worth more than a prompt error.
    pub(crate) fn patient(&self) -> Self {
        Self { store: self.store.clone().patient(), ..self.clone() }
    }

    pub async fn request(&self, seeds: &Seeds) -> Result<()> {
        let all = [self.requested().await?.ranges(), seeds.ranges()].concat();
        Seeds::of_ranges(all).map_err(|problem| Error::refused(problem, USE_ANOTHER))?;
        for (first, last) in seeds.ranges() {
            self.store.put(&format!("{RANGES}/{first}..{last}"), Default::default()).await?;
        }
        Ok(())
    }

    /// Every seed that has ever been requested.
    pub async fn requested(&self) -> Result<Seeds> {
        let ranges = self.store.list(RANGES).await?;
        let ranges = ranges.iter().filter_map(|it| Seeds::range(it.key.rsplit('/').next()?).ok());
        Seeds::of_ranges(ranges.collect()).map_err(|_| Error::Damaged(RANGES.into()))
    }

    pub(crate) fn folder_of(seed: u64) -> String {
        format!("{SEEDS}/{seed}")
    }

    pub(crate) async fn add_note(&self, seed: u64, attempt: AttemptId, event: Event) -> Result<()> {
        let note = Note { sweep: self.id, seed, attempt, event };
        self.store.put_json(&Self::folder_of(seed), &note).await?;
        note.log();
        Ok(())
    }

    pub async fn history(&self, seed: u64) -> Result<History> {
        let objects = self.store.list(&Self::folder_of(seed)).await?;
        self.read_listed(seed, objects, Scrutiny::Quick).await
    }

    /// What was listed may have been collected since, in favour of a copy that was not listed.
    async fn read_listed(
        &self,
        seed: u64,
        objects: Vec<Object>,
        scrutiny: Scrutiny,
    ) -> Result<History> {
        let history = History::read(self, seed, objects, scrutiny).await?;
        if history.damage.is_empty() || history.copies().next().is_some() {
            return Ok(history);
        }
        History::read(self, seed, self.store.list(&Self::folder_of(seed)).await?, scrutiny).await
    }

    pub(crate) async fn objects_by_seed(&self) -> Result<BTreeMap<u64, Vec<Object>>> {
        let mut by_seed = BTreeMap::<u64, Vec<Object>>::new();
        for object in self.store.list(SEEDS).await? {
            if let Some(seed) = object.key.split('/').nth(1).and_then(|seed| seed.parse().ok()) {
                by_seed.entry(seed).or_default().push(object);
            }
        }
        Ok(by_seed)
    }

    /// Covers `seeds`, or else every seed that was requested or has left a sign.
    pub async fn survey(&self, seeds: Option<&Seeds>, scrutiny: Scrutiny) -> Result<Survey> {
        let listed = match seeds {
            Some(seeds) => seeds,
            None => &self.requested().await?,
        };
        let mut by_seed = self.objects_by_seed().await?;
        by_seed.retain(|seed, _| seeds.is_none() || listed.0.contains(seed));
        for &seed in &listed.0 {
            by_seed.entry(seed).or_default();
        }
        let read = |(seed, objects)| async move {
            Ok((seed, self.read_listed(seed, objects, scrutiny).await?))
        };
        stream::iter(by_seed).map(read).buffer_unordered(PARALLEL_READS).try_collect().await
    }
}
