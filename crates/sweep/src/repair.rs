//! Restores the inputs that a store has lost. A damaged run needs no repair: once a record says that
//! it is damaged, it doesn't count as a result, and so is made again.
//!
//! A layer is rebuilt from the runs' manifests, each of which lists the files that its guests saw.
//! A file is uploaded again from this machine's cache, or else from the submitter's own copy.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::{ContentFolder, Contents, Hash, Listing};
use tracing::warn;

use crate::attempt::{AttemptId, Event};
use crate::choice::ALLOW_FILES;
use crate::layers::{Layer, Layers};
use crate::sweep::PARALLEL_READS;
use crate::{CheckLevel, Error, Proposal, Result, Runner, Seeds, Setup, Survey, Sweep};
use crate::{contents, traces};

/// A store that lacks more layers than this has been forged, and is not repaired.
const MAX_LOST_LAYERS: usize = 100_000;

impl Sweep {
    /// Reads every input, and repairs those that are missing or damaged.
    pub async fn repair_inputs(&self, setup: Setup<'_>) -> Result<()> {
        self.definition.require_this_version()?;
        self.repair_layers().await?;
        let (proposal, cache) = (setup.proposal, setup.cache);
        let runner = Runner::new(self, setup).await?;
        let mut lost = BTreeSet::new();
        for hash in Layers::read(self).await?.contents() {
            if unless_damaged(contents::check(&self.store, hash).await)?.is_none() {
                lost.insert(hash);
            }
        }
        self.repair_from_cache(&mut lost, &runner.bundle.cache).await?;
        if let Some(proposal) = proposal {
            self.repair_from_origin(&mut lost, proposal, &runner).await?;
        }
        let Some(hash) = lost.first() else { return Ok(()) };
        Err(Error::refused(
            format!(
                "the input {hash} is lost from {}, and {} has no copy",
                self.store,
                cache.display()
            ),
            format!(
                "give the scenario too, on a machine that has the files that the sweep began with; and {ALLOW_FILES}"
            ),
        ))
    }

    /// Fails if `key` is one of the sweep's inputs, and is missing or damaged, or if a layer is.
    pub async fn check_input(&self, key: &str) -> Result<()> {
        let inputs = Layers::read(self).await?.contents();
        match inputs.into_iter().find(|&hash| contents::key(hash) == key) {
            Some(hash) => contents::check(&self.store, hash).await,
            None => Ok(()),
        }
    }

    /// A thorough [`survey`](Self::survey). It records which traces are rotten, since workers take only
    /// a quick look.
    pub(crate) async fn survey_noting_rot(&self, seeds: Option<&Seeds>) -> Result<Survey> {
        let mut survey = self.survey(seeds, CheckLevel::Thorough).await?;
        for history in survey.values_mut() {
            let rotten = history.entries.iter().filter(|it| it.is_rotten).map(|it| &it.object.key);
            let news = rotten.filter(|&key| history.rotten_records().all(|known| known != key));
            for key in Vec::from_iter(news.cloned()) {
                let note = self.add_record(&history.name, AttemptId::new(), Event::Rotten(key));
                self.read_key(&note.await?).await?.into_iter().for_each(|it| history.merge(it));
            }
        }
        Ok(survey)
    }

    async fn repair_layers(&self) -> Result<()> {
        // A run is stored after its layer, so a sweep that is going on shows no loss in this order.
        let survey = self.survey(None, CheckLevel::Quick).await?;
        let mut holes = Vec::new();
        let mut known = self.definition.inputs.clone();
        for number in 0..Layers::count_stored(self).await? {
            let key = Layers::key(self, number);
            match unless_damaged(self.store.get_claim::<Layer>(&key).await)? {
                Some(layer) => known.merge(&layer.listing)?,
                None if holes.len() < MAX_LOST_LAYERS => holes.push(key),
                None => return Err(Error::Missing(key)),
            }
        }
        let mut lost = self.seen_beyond(&known, &survey).await?;
        for key in holes {
            warn!("repairing {key}");
            self.store.replace_claim(&key, &std::mem::take(&mut lost)).await?;
        }
        if lost != Layer::default() {
            warn!("repairing the list of the files that the runs read");
            Layers::read(self).await?.push(&lost).await?;
        }
        Layers::read(self).await?.renew_witnesses().await
    }

    /// What the stored runs saw, and `known` doesn't say. Where two disagree, one that counts wins.
    async fn seen_beyond(&self, known: &Listing, survey: &Survey) -> Result<Layer> {
        let whole = survey.values().flat_map(|it| &it.entries).filter(|it| it.has_trace);
        let entries = whole.chain(survey.values().flat_map(|it| &it.unlisted));
        let copies = entries.filter_map(|it| Some((&it.record.run, it.result()?)));
        let reads = stream::iter(copies).map(async |(run, (copy, result))| {
            let seen = unless_damaged(traces::inputs(&self.store, copy, &result.parts).await)?;
            Result::Ok((run, seen.unwrap_or_default()))
        });
        let (mut reads, mut lost) = (reads.buffered(PARALLEL_READS / 8), Layer::default());
        let mut known = known.clone();
        while let Some((run, seen)) = reads.try_next().await? {
            let news = seen.beyond(&known);
            if news != Listing::default() && known.merge(&news).is_ok() {
                lost.listing.merge(&news)?;
                lost.add_run(run);
            }
        }
        Ok(lost)
    }

    async fn repair_from_cache(
        &self,
        lost: &mut BTreeSet<Hash>,
        cache: &ContentFolder,
    ) -> Result<()> {
        // The user's own cache has the files of other sweeps, which this store may not ask for.
        if self.store.folder().is_some_and(|store| cache.place().starts_with(store)) {
            for hash in lost.clone().into_iter().filter(|&hash| cache.contains(hash)) {
                self.restore(lost, &cache.read(hash)?).await?;
            }
        }
        Ok(())
    }

    /// Restores files from the submitter's machine. A forged store could name any path, so its
    /// listing is never a reason to upload a file. We upload only what the scenario itself names,
    /// and what guests read when a seed that the user has chosen is run here.
    async fn repair_from_origin(
        &self,
        lost: &mut BTreeSet<Hash>,
        proposal: &Proposal,
        runner: &Runner,
    ) -> Result<()> {
        for file in &proposal.files {
            runner.bundle.cache.insert(file)?;
            self.restore(lost, file).await?;
        }
        self.restore_listed(lost, &proposal.definition.inputs, proposal).await?;
        if !lost.is_empty() {
            runner.confirm_layers_showing(async || Ok(Default::default())).await?;
        }
        self.restore_listed(lost, &proposal.origin.seen(), proposal).await
    }

    async fn restore_listed(
        &self,
        lost: &mut BTreeSet<Hash>,
        listing: &Listing,
        proposal: &Proposal,
    ) -> Result<()> {
        for (hash, path) in listing.contents() {
            if lost.contains(&hash) {
                self.restore(lost, &proposal.origin.source.read(path, hash)?).await?;
            }
        }
        Ok(())
    }

    async fn restore(&self, lost: &mut BTreeSet<Hash>, bytes: &[u8]) -> Result<()> {
        let hash = Hash::of(bytes);
        if lost.remove(&hash) {
            warn!("repairing the input {hash}");
            contents::put(&self.store, bytes).await?;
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
