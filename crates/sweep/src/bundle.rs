//! The files that a sweep's guests can see. The store's [`Layers`] list them, and this keeps a
//! local copy of their contents.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{ContentFolder, Hash, Listing};
use tidelock_protocol::lower::Question;
use tokio::sync::Mutex;

use crate::contents::{self, PARALLEL_FILES};
use crate::layers::{Layer, Layers};
use crate::location::CACHE;
use crate::origin::{Origin, confirmed, refuse};
use crate::{CopiedInputs, History, InputRequest, Result, RunName, Sweep, blocking};

const CONTENTS: &str = "contents";
/// A sweep on one machine lists so many missing names one by one, which makes a [namesake](crate::namesakes) harmless.
const MAX_SINGLE_MISSES: usize = 1000;

pub(crate) struct Bundle {
    sweep: Sweep,
    pub cache: ContentFolder,
    /// Whether the cache may have the files of other stores.
    is_shared: bool,
    origin: Option<Origin>,
    state: Mutex<State>,
}

struct State {
    layers: Layers,
    /// The files that are known to be intact in the cache.
    cached: BTreeSet<Hash>,
    ready: Option<Ready>,
}

/// The last listing all of whose files were in the cache.
struct Ready {
    listing: Arc<Listing>,
    /// What it was made of: the layers' listing, and what the origin's guests had seen.
    sources: Vec<Arc<Listing>>,
}

impl Bundle {
    pub async fn open(
        sweep: &Sweep,
        cache: &Path,
        is_shared: bool,
        origin: Option<Origin>,
    ) -> Result<Self> {
        let layers = match origin {
            Some(_) => Layers::read(sweep).await?,
            // Of a thousand workers that join at once, most may never get a job.
            None => Layers::unread(sweep),
        };
        if let Some(origin) = &origin {
            confirmed(&layers.listing, &origin.seen(), sweep)?;
        }
        let cache = match sweep.store.folder().filter(|store| cache == store.join(CACHE)) {
            Some(store) => ContentFolder::create_below(store, &[CACHE, CONTENTS])?,
            None => ContentFolder::create_below(cache, &[CONTENTS])?,
        };
        let state = State { layers, cached: BTreeSet::new(), ready: None };
        Ok(Self { sweep: sweep.clone(), cache, is_shared, origin, state: state.into() })
    }

    /// What guests are shown. Its contents are all in the cache.
    pub async fn listing(&self) -> Result<Arc<Listing>> {
        let state = &mut *self.state.lock().await;
        if state.ready.is_none() {
            state.layers.refresh().await?;
        }
        let (stored, seen) = (&state.layers.listing, self.origin.as_ref().map(Origin::seen));
        let sources = Vec::from_iter([stored].into_iter().chain(&seen).cloned());
        if let Some(ready) = &state.ready
            && ready.sources.iter().map(Arc::as_ptr).eq(sources.iter().map(Arc::as_ptr))
        {
            return Ok(ready.listing.clone());
        }
        let listing = match seen {
            Some(seen) => confirmed(stored, &seen, &self.sweep)?.into(),
            None => stored.clone(),
        };
        let needed = listing.contents().into_keys().chain(self.sweep.definition.files());
        let (needed, folder) = (BTreeSet::from_iter(needed), &self.cache);
        let missing: Vec<Hash> = needed.difference(&state.cached).copied().collect();
        let download =
            |hash| contents::download(&self.sweep.store, hash, folder.clone(), self.is_shared);
        let downloads = stream::iter(missing).map(download);
        downloads.buffer_unordered(PARALLEL_FILES).try_collect::<()>().await?;
        (state.cached, state.ready) = (needed, Some(Ready { listing: listing.clone(), sources }));
        Ok(listing)
    }

    pub async fn refresh(&self) -> Result<()> {
        self.state.lock().await.layers.refresh().await
    }

    /// Whether the store has lately excepted one of the paths that runs have `missed` on a family's word.
    pub async fn has_taken_back(&self, missed: &Listing) -> Result<bool> {
        let layers = &mut self.state.lock().await.layers;
        if !layers.listing.has_families() {
            return Ok(false);
        }
        layers.refresh().await?;
        Ok(missed.beyond(&layers.listing).misses().any(|path| layers.listing.excepts(path)))
    }

    /// As the store has them now.
    pub async fn layers(&self) -> Result<Layers> {
        let layers = &mut self.state.lock().await.layers;
        layers.refresh().await.map(|()| layers.clone())
    }

    /// Reads the cache, which anybody may have cleaned. Returns whether it has lost any file, which
    /// the next [`listing`](Self::listing) then fetches again.
    pub async fn has_lost_files(&self) -> Result<bool> {
        let state = &mut *self.state.lock().await;
        let (mut intact, folder) = (state.cached.clone(), self.cache.clone());
        let intact =
            blocking(move || (intact.retain(|&hash| folder.contains(hash)), intact).1).await;
        let has_lost = intact.len() < state.cached.len();
        state.cached = intact;
        state.ready.take_if(|_| has_lost);
        Ok(has_lost)
    }

    /// Any input that the run has waited for, and that the store still can't answer. Entries are in
    /// the order of their workers' clocks, so the last one need not be the latest.
    pub async fn lacks<'a>(&self, history: &'a History) -> Result<Option<&'a InputRequest>> {
        for input in Vec::from_iter(history.waits()) {
            if !self.can_answer(input).await? {
                return Ok(Some(input));
            }
        }
        Ok(None)
    }

    /// Whether the store can answer `input` by now.
    pub async fn can_answer(&self, input: &InputRequest) -> Result<bool> {
        let layers = &mut self.state.lock().await.layers;
        if !layers.answers(input) {
            layers.refresh().await?;
        }
        Ok(layers.answers(input))
    }

    /// Adds what `run` on this machine has seen of the origin. That is the only way by
    /// which a file leaves this machine once the sweep has begun. Fails if it contradicts the store,
    /// or may be of another build than the rest.
    pub async fn add(&self, run: &RunName, seen: &Listing, origin: &Origin) -> Result<()> {
        let seen = &origin.take_in(run, seen, &self.sweep).await?;
        let layers = &mut self.state.lock().await.layers;
        let beyond = |layers: &Layers| {
            Some(seen.beyond(&layers.listing)).filter(|news| *news != Listing::default())
        };
        if beyond(layers).is_some() {
            layers.refresh().await?;
        }
        if let Some(listing) = beyond(layers) {
            confirmed(&layers.offered, seen, &self.sweep)?;
            let (ours, reader) = (origin.clone(), run.clone());
            let (is_first, news) = (layers.each.is_empty(), listing.clone());
            blocking(move || {
                ours.require_unchanged(&reader)?;
                match is_first {
                    true => ours.require_no_gap(&reader, &news),
                    false => ours.require_older(&reader, &news),
                }
            })
            .await?;
            contents::put_all(&self.sweep.store, &listing, &origin.source).await?;
            let layer = Layer { runs: vec![run.clone()], listing };
            let (store, files) =
                (&self.sweep.store, layer.listing.contents().into_keys().collect());
            let hold_files = async {
                if !store.ledger.holds_inputs(files).await? {
                    contents::put_all(store, &layer.listing, &origin.source).await?;
                }
                Ok(())
            };
            refuse(&layers.push(&layer, &self.sweep, hold_files).await?, &self.sweep)?;
        }
        Ok(())
    }
}

impl Origin {
    /// Returns the [families](tidelock_inputs::Family) of names that first show in what `run` has `seen` here.
    /// Fails if their folders have lost a file since the command began, which a build may be about to put back.
    pub(crate) async fn new_families(&self, run: &RunName, seen: &Listing) -> Result<Listing> {
        let earlier = self.seen();
        if seen.misses().all(|path| earlier.get(Question::Stat, path).is_some()) {
            return Ok(Listing::default());
        }
        let (origin, run, seen) = (self.clone(), run.clone(), seen.clone());
        blocking(move || {
            let (families, folders) = seen.families_since(&earlier, &origin.source)?;
            origin.require_older(&run, &folders).map(|()| families)
        })
        .await
    }

    /// Notes what `run` has `seen` here, and returns that with its new families. A fleet's workers need those.
    /// Elsewhere they only keep the listing from growing with every seed.
    async fn take_in(&self, run: &RunName, seen: &Listing, sweep: &Sweep) -> Result<Listing> {
        let needs_families =
            sweep.store.fleet().is_some() || self.seen().misses().nth(MAX_SINGLE_MISSES).is_some();
        let mut all =
            if needs_families { self.new_families(run, seen).await? } else { Listing::default() };
        all.merge(seen)?;
        self.remember(&all.beyond(&self.seen()), sweep);
        self.saw(seen)?;
        self.saw(&all).map(|()| all)
    }
}

/// The files of the sweep's bundle, copied into `cache`.
pub async fn copy_inputs(sweep: &Sweep, cache: &Path) -> Result<CopiedInputs> {
    let bundle = Bundle::open(sweep, &sweep.own_part_of(cache), false, None).await?;
    Ok(CopiedInputs { listing: (*bundle.listing().await?).clone(), folder: bundle.cache })
}
