//! Gives the ledger of a folder or a bucket back what it has lost, from the blobs on its shelf.
//!
//! A blob begins with its results, and each run's manifest lists the files that its guests saw. So a blob
//! that the ledger doesn't know is *adopted*, unless it is another sweep's or has seen other files. Such a blob
//! is left by a command that was killed before its commit, or by a journal that is damaged or has gone back.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;

use tidelock_ledger::{Attempt, BlobCopy, Body, Event, Fact, Holdings, Ledger, MemoryLedger};
use tidelock_ledger::{OnDamage, Standing, Topic};
use tracing::warn;

use crate::blob::{self, Opened};
use crate::error::cannot;
use crate::layers::Layers;
use crate::store::{Draft, Salvaged, key_of};
use crate::traces::{self, Packed};
use crate::{Definition, Result, Store, Sweep, Watch, blocking, identity};

/// The blob, and the file that holds it. `None` unless it has the hash that its name says.
async fn open(store: &Store, copy: &BlobCopy) -> Result<Option<(Opened, std::fs::File)>> {
    let folder = std::env::temp_dir();
    let read = async {
        traces::spool(store.shelves.read_checked(copy, None, copy.blob).await?, &folder).await
    };
    let file = match read.await {
        Err(error) if error.is_damage() => return Ok(None),
        file => file?,
    };
    match blocking(move || Ok::<_, std::io::Error>((blob::open(file.try_clone()?)?, file))).await {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
        opened => opened.map(Some).map_err(cannot("read in", &folder)),
    }
}

fn is_known(copy: &BlobCopy, holdings: &Holdings) -> bool {
    holdings
        .get(copy.blob)
        .is_some_and(|holding| holding.copies.iter().any(|known| known.id == copy.id))
}

impl Store {
    /// Makes a folder's or a bucket's journal whole, if it is damaged or lost. What can't be brought back is
    /// then as if it had never been run.
    pub async fn repair_journal(&self, proposal: Option<&Definition>) -> Result<()> {
        let Some(embedded) = self.embedded() else { return Ok(()) };
        match identity::named(self).await {
            Err(error) if error.is_damage() => warn!("repairing the journal, since {error}"),
            named => return named.map(drop),
        }
        let Salvaged { facts, unbroken } = embedded.log.salvage().await?;
        let draft = Arc::new(Draft { facts: MemoryLedger::default(), inputs: self.ledger.clone() });
        draft.append(&facts).await?;
        let store = self.with_ledger(draft.clone());
        if store.ledger.catalog().await?.named("").is_empty() {
            let naming = store.lost_naming(embedded.shelved().await?, &facts, proposal).await?;
            store.ledger.commit(Vec::from_iter(naming)).await?;
        }
        if let Some(sweep) = Sweep::find_with(&store, proposal).await? {
            // The files of the results that are left come before those of any stray blob.
            sweep.restore_layers().await?;
            sweep.adopt_all().await?;
            sweep.make_up_for_lost_layers(&facts[..unbroken]).await?;
        }
        Ok(embedded.mend(draft.facts.facts().split_off(facts.len())).await?)
    }

    /// The fact that names the sweep: that of one of `copies`, or else a new one for the sweep of the other `facts`,
    /// or of the `proposal`.
    async fn lost_naming(
        &self,
        copies: Vec<BlobCopy>,
        facts: &[Fact],
        proposal: Option<&Definition>,
    ) -> Result<Option<Fact>> {
        for copy in &copies {
            let mut head = open(self, copy).await?.into_iter().flat_map(|(opened, _)| opened.head);
            if let Some(naming) = head.find(|fact| matches!(fact.body, Body::Named(_))) {
                return Ok(Some(naming));
            }
        }
        let naming = identity::naming(self, &Definition::default(), fastrand::u64(..));
        let sweep = match (facts.iter().find_map(|fact| fact.sweep), proposal) {
            (None, Some(proposal)) => Some(proposal.stored_id(self).await?),
            (sweep, _) => sweep,
        };
        Ok(sweep.map(|sweep| Fact::of_sweep(sweep, naming)))
    }
}

impl Sweep {
    /// The copies on a folder's or a bucket's shelf that the ledger doesn't know.
    pub(crate) async fn strays(&self) -> Result<Vec<BlobCopy>> {
        let (mut copies, watch) = self.undeleted_copies().await?;
        copies.retain(|copy| !is_known(copy, watch.holdings()));
        Ok(copies)
    }

    /// Those on such a shelf whose deletion has not been ordered.
    async fn undeleted_copies(&self) -> Result<(Vec<BlobCopy>, Watch)> {
        let mut watch = Watch::new(&self.store.ledger, self.id);
        let Some(embedded) = self.store.embedded() else { return Ok((Vec::new(), watch)) };
        let mut copies = embedded.shelved().await?;
        watch.read().await?;
        copies.retain(|copy| {
            matches!(watch.holdings().standing(copy.id), Standing::Sound | Standing::Lost(_))
        });
        Ok((copies, watch))
    }

    pub async fn adopt(&self) -> Result<()> {
        self.adopt_each(self.strays().await?, &Holdings::default(), OnDamage::Fail).await
    }

    /// For a repair, which can't tell which facts were lost, and so derives them all again.
    pub async fn adopt_all(&self) -> Result<()> {
        let (copies, watch) = self.undeleted_copies().await?;
        self.adopt_each(copies, watch.holdings(), OnDamage::GoOn).await
    }

    /// Commits those facts of `copies` that the ledger lacks.
    async fn adopt_each(
        &self,
        copies: Vec<BlobCopy>,
        holdings: &Holdings,
        on_damage: OnDamage,
    ) -> Result<()> {
        let Some(embedded) = self.store.embedded().filter(|_| !copies.is_empty()) else {
            return Ok(());
        };
        let (mut layers, mut known) = (Layers::read_with(self, on_damage).await?, BTreeSet::new());
        let mut follower = self.store.ledger.follow(Topic::Runs(self.id)).on_damage(on_damage);
        follower.catch_up(|fact| _ = known.insert(fact.id())).await?;
        for copy in copies {
            let key = key_of(&copy);
            let Some(mut bodies) = self.facts_of(&copy, &mut layers).await? else {
                if !is_known(&copy, holdings) {
                    warn!("{key} is left alone: it is damaged, or not of this sweep and its files");
                }
                continue;
            };
            bodies.retain(|body| known.insert(Fact::of_sweep(self.id, body.clone()).id()));
            if !bodies.is_empty() {
                embedded.objects.sync(&key).await?;
                self.commit(bodies).await?;
            }
        }
        Ok(())
    }

    /// Returns all the facts that follow from `copy`, once `layers` have what its runs saw. `None` if it can't be adopted.
    async fn facts_of(&self, copy: &BlobCopy, layers: &mut Layers) -> Result<Option<Vec<Body>>> {
        let Some((Opened { blob, head, .. }, file)) = open(&self.store, copy).await? else {
            return Ok(None);
        };
        if head.iter().any(|fact| fact.sweep != Some(self.id)) {
            return Ok(None);
        }
        layers.refresh().await?;
        let mut bodies = Vec::new();
        for held in &blob.runs {
            let (manifest, beginning) = match Packed::in_blob(&file, held)?.head().await {
                Err(error) if error.is_damage() => return Ok(None),
                head => head?,
            };
            bodies
                .extend(beginning.map(|beginning| Body::Continues { blob: blob.hash, beginning }));
            let seen = traces::inputs_of(&manifest)?;
            if !layers.restore(vec![held.run.clone().into()], &seen, self).await? {
                return Ok(None);
            }
        }
        let results = head.into_iter().map(|fact| fact.body);
        let results = results.filter(|body| {
            matches!(
                body,
                Body::Attempt(Attempt {
                    event: Event::Ran(_) | Event::Unvouched | Event::Doubted { .. },
                    ..
                })
            )
        });
        bodies.extend([Body::Blob(blob), Body::Copy(copy.clone())].into_iter().chain(results));
        Ok(Some(bodies))
    }
}
