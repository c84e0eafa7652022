//! The files that a sweep's guests see. The store holds them as layers, each of which only adds
//! answers, so a worker that lacks a layer may have to wait but can never see a different file.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelock_inputs::{ContentFolder, Fact, Hash, Listing, Name, Source};
use tidelock_protocol::lower::Question;
use tokio::sync::Mutex;

use crate::{Error, Result, Store, Sweep, blocking};

const PARALLEL_FILES: usize = 8;

/// A question that a guest had about a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Look {
    pub question: Question,
    pub path: Name,
}

pub(crate) struct Layers {
    pub listing: Arc<Listing>,
    keys: BTreeSet<String>,
}

impl Layers {
    pub async fn read(sweep: &Sweep) -> Result<Self> {
        let listing = Arc::new(sweep.definition.inputs.clone());
        let mut layers = Self { listing, keys: BTreeSet::new() };
        layers.refresh(sweep).await.map(|()| layers)
    }

    async fn refresh(&mut self, sweep: &Sweep) -> Result<()> {
        for object in sweep.store.list(&folder_of(sweep)).await? {
            if !self.keys.contains(&object.key) {
                let (_, layer) = sweep.store.get_json(&object.key).await?;
                Arc::make_mut(&mut self.listing).merge(&layer)?;
                self.keys.insert(object.key);
            }
        }
        Ok(())
    }

    pub fn contents(&self, sweep: &Sweep) -> BTreeSet<Hash> {
        self.listing.contents().into_keys().chain(sweep.definition.files()).collect()
    }
}

/// The bundle, with a copy of its contents on this machine.
pub(crate) struct Bundle {
    sweep: Sweep,
    pub cache: PathBuf,
    state: Mutex<State>,
}

struct State {
    layers: Layers,
    /// Known to be whole in the cache.
    cached: BTreeSet<Hash>,
    /// The listing, as of when all its contents were.
    ready: Option<Arc<Listing>>,
}

impl Bundle {
    pub async fn open(sweep: &Sweep, cache: &Path) -> Result<Self> {
        let state =
            State { layers: Layers::read(sweep).await?, cached: BTreeSet::new(), ready: None };
        Ok(Self { sweep: sweep.clone(), cache: cache.join("contents"), state: state.into() })
    }

    /// A listing whose contents are all in the cache.
    pub async fn listing(&self) -> Result<Arc<Listing>> {
        let state = &mut *self.state.lock().await;
        if state.ready.as_ref().is_none_or(|ready| !Arc::ptr_eq(ready, &state.layers.listing)) {
            let contents = state.layers.contents(&self.sweep);
            let missing: Vec<Hash> = contents.difference(&state.cached).copied().collect();
            let downloads = stream::iter(missing).map(|hash| self.download(hash));
            downloads.buffer_unordered(PARALLEL_FILES).try_collect::<()>().await?;
            (state.cached, state.ready) = (contents, Some(state.layers.listing.clone()));
        }
        Ok(state.layers.listing.clone())
    }

    async fn download(&self, hash: Hash) -> Result<()> {
        let folder = ContentFolder::create(&self.cache)?;
        let same_folder = folder.clone();
        if !blocking(move || same_folder.contains(hash)).await {
            let bytes = get_content(&self.sweep.store, hash).await?;
            blocking(move || folder.insert(&bytes)).await?;
        }
        Ok(())
    }

    /// Whether the store can answer `look` by now.
    pub async fn answers(&self, look: &Look) -> Result<bool> {
        let layers = &mut self.state.lock().await.layers;
        if layers.listing.get(look.question, &look.path).is_none() {
            layers.refresh(&self.sweep).await?;
        }
        Ok(layers.listing.get(look.question, &look.path).is_some())
    }

    /// Adds what a run has seen of `source`. Fails if that contradicts the bundle.
    pub async fn add(&self, seen: &Listing, source: &Source) -> Result<()> {
        let layers = &mut self.state.lock().await.layers;
        if seen.beyond(&layers.listing) == Listing::default() {
            return Ok(());
        }
        layers.refresh(&self.sweep).await?;
        let (layer, mut merged) = (seen.beyond(&layers.listing), Listing::clone(&layers.listing));
        merged.merge(&layer)?;
        put_contents(&self.sweep.store, &layer, source).await?;
        self.sweep.store.put_json(&folder_of(&self.sweep), &layer).await?;
        layers.listing = Arc::new(merged);
        Ok(())
    }

    /// Adds the answer to `look`. A guest that finds a file is about to read it, so that too.
    pub async fn supply(&self, look: &Look, source: &Source) -> Result<()> {
        let mut seen = Listing::clone(&self.state.lock().await.layers.listing);
        if let Fact::File { .. } = seen.record(source, look.question, &look.path)? {
            seen.record(source, Question::Content, &look.path)?;
        }
        self.add(&seen, source).await
    }
}

fn folder_of(sweep: &Sweep) -> String {
    format!("inputs/{}", sweep.id)
}

pub(crate) async fn put_contents(store: &Store, listing: &Listing, source: &Source) -> Result<()> {
    let contents: Vec<(Hash, Name)> =
        listing.contents().into_iter().map(|(hash, path)| (hash, path.clone())).collect();
    let uploads = stream::iter(contents)
        .map(|(hash, path)| async move { put_content(store, &source.read(&path, hash)?).await });
    uploads.buffer_unordered(PARALLEL_FILES).try_collect().await
}

pub(crate) async fn put_content(store: &Store, bytes: &[u8]) -> Result<()> {
    let (key, bytes) = (format!("contents/{}", Hash::of(bytes)), bytes.to_vec());
    let packed = blocking(move || zstd::encode_all(&*bytes, 1)).await;
    store.put(&key, packed.expect("it is all in memory").into()).await
}

pub(crate) async fn get_content(store: &Store, hash: Hash) -> Result<Vec<u8>> {
    let key = format!("contents/{hash}");
    let packed = store.get(&key).await?;
    let unpack = move || zstd::decode_all(&*packed).ok().filter(|bytes| Hash::of(bytes) == hash);
    blocking(unpack).await.ok_or(Error::Damaged(key))
}
