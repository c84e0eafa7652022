//! Restores the large facts that a store has lost from its blobs, and other inputs from this machine's cache, or else
//! from the submitter's own files. A damaged run needs no repair: once the ledger says that it is lost, it is made again.

use std::collections::BTreeSet;

use tidelock_inputs::{ContentFolder, Contents, Hash};
use tidelock_ledger::{Body, DamagedFact, OnDamage};
use tracing::warn;

use crate::choice::ALLOW_FILES;
use crate::layers::Layers;
use crate::origin::Origin;
use crate::{Error, Result, Runner, Setup, Sweep, contents};

/// Reads all that is stored. Adopts the blobs that the ledger lacks, tells it which copies are lost, and
/// repairs the inputs that are missing or damaged.
pub async fn repair(sweep: &Sweep, setup: Setup<'_>) -> Result<()> {
    sweep.definition.require_version(tidelock_runner::version())?;
    sweep.check_copies().await?;
    sweep.restore_layers().await?;
    sweep.adopt_all().await?;
    give_up_damaged_facts(sweep).await?;
    let survey = sweep.watch().await?.into_survey();
    if survey.has_expired_runs() {
        sweep.keep_this_build().await?;
    }
    if let Some(rollback) = sweep.receipt().reset(&survey) {
        warn!("{rollback}; they now count as never run");
    }
    let cache = setup.cache;
    let runner = Runner::new(sweep, setup).await?;
    let mut lost = BTreeSet::new();
    for hash in Layers::read(sweep).await?.contents(sweep) {
        if unless_damaged(contents::check(&sweep.store, hash).await)?.is_none() {
            lost.insert(hash);
        }
    }
    repair_from_cache(sweep, &mut lost, &runner.bundle.cache).await?;
    if let Some(origin) = &runner.origin {
        runner.repair_from_origin(&mut lost, origin).await?;
    }
    let Some(hash) = lost.first() else { return Ok(()) };
    Err(Error::refused(
        format!(
            "the input {hash} is lost from {}, and {} has no copy",
            sweep.store,
            cache.display()
        ),
        format!(
            "give the scenario too, on a machine that has the files that the sweep began with; and {ALLOW_FILES}"
        ),
    ))
}

/// Lets commands go on without the large facts that no blob has brought back.
async fn give_up_damaged_facts(sweep: &Sweep) -> Result<()> {
    let mut layers = Layers::read_with(sweep, OnDamage::GoOn).await?;
    if layers.follower.damage().next().is_some() {
        sweep.make_up_for_lost_layers(&[]).await?;
        layers.refresh().await?;
    }
    let (watch, catalog) = (sweep.watch_around_damage().await?, sweep.catalog().await?);
    let damage = layers.follower.damage().chain(watch.damage()).chain(catalog.damage_of(sweep.id));
    let give_up = |damaged: DamagedFact| {
        warn!("repairing the ledger, since {}", damaged.error());
        Body::LargeGivenUp { input: damaged.input, topic: damaged.topic }
    };
    sweep.commit(damage.map(give_up).collect()).await
}

async fn repair_from_cache(
    sweep: &Sweep,
    lost: &mut BTreeSet<Hash>,
    cache: &ContentFolder,
) -> Result<()> {
    // The user's own cache has the files of other sweeps, which this store may not ask for.
    if sweep.store.folder().is_some_and(|store| cache.place().starts_with(store)) {
        for hash in lost.clone().into_iter().filter(|&hash| cache.contains(hash)) {
            restore(sweep, lost, &cache.read(hash)?).await?;
        }
    }
    Ok(())
}

async fn restore(sweep: &Sweep, lost: &mut BTreeSet<Hash>, bytes: &[u8]) -> Result<()> {
    let hash = Hash::of(bytes);
    if lost.remove(&hash) {
        warn!("repairing the input {hash}");
        contents::put(&sweep.store, bytes).await?;
    }
    Ok(())
}

impl Runner {
    /// Gives a fleet's keepers those inputs that they lack, as after a rollback, and that the submitter has.
    pub(crate) async fn restore_lacking_inputs(&self) -> Result<()> {
        let Some(origin) = &self.origin else { return Ok(()) };
        let needed = Vec::from_iter(self.bundle.layers().await?.contents(&self.sweep));
        // The submitter that named the sweep may have been killed before it could hold them.
        self.sweep.store.ledger.holds_inputs(needed.clone()).await?;
        let mut lost = BTreeSet::from_iter(self.sweep.store.ledger.lacking_inputs(needed).await?);
        self.repair_from_origin(&mut lost, origin).await?;
        if !lost.is_empty() {
            warn!("the keepers still lack {} of the sweep's inputs; {ALLOW_FILES}", lost.len());
        }
        Ok(())
    }

    /// Restores files from the submitter's machine. A forged store could name any path, so its
    /// listing is never a reason to upload a file. We upload only what the scenario itself names,
    /// and what guests read when a seed that the user has chosen is run here.
    async fn repair_from_origin(&self, lost: &mut BTreeSet<Hash>, origin: &Origin) -> Result<()> {
        if lost.is_empty() {
            return Ok(());
        }
        for file in origin.side_files.iter() {
            self.bundle.cache.insert(file)?;
            restore(&self.sweep, lost, file).await?;
        }
        self.restore_seen(lost, origin).await?;
        if !lost.is_empty() {
            self.confirm_layers_showing(async || Ok(Default::default())).await?;
        }
        self.restore_seen(lost, origin).await
    }

    async fn restore_seen(&self, lost: &mut BTreeSet<Hash>, origin: &Origin) -> Result<()> {
        for (hash, path) in origin.seen().contents() {
            if lost.contains(&hash) {
                restore(&self.sweep, lost, &origin.source.read(path, hash)?).await?;
            }
        }
        Ok(())
    }
}

fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}
