//! Whether a record was made with the sweep's files. A worker may stall just before its write, while
//! somebody gives the store other layers. So each record has the *mark* of the layers that its worker
//! held (`layers.rs`), and every reader passes its records through here.
//!
//! A record counts if the store's layers give that mark, or, for as long as a layer is damaged, if its
//! witness has it. A repair may rebuild a layer with other answers, and so end a mark. A run with any
//! other mark is therefore judged by its manifest, which lists all that its guests saw. A screened run
//! has none, and is made again.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidelock_inputs::{Hash, Listing};
use tokio::sync::Mutex;

use crate::attempt::AttemptRecord;
use crate::history::{Damage, Entry};
use crate::layers::Layers;
use crate::{History, Result, Sweep, joined, traces};

/// What the store said of its layers at one time.
pub(crate) struct Provenance {
    /// Up to the first layer that is damaged.
    listing: Arc<Listing>,
    is_damaged: bool,
    marks: BTreeSet<Hash>,
    /// Those that the store has had, as well.
    witnessed: BTreeSet<Hash>,
}

/// So that each layer is read once, for any number of records.
pub(crate) type LatestProvenance = Arc<Mutex<Option<(Layers, Arc<Provenance>)>>>;

impl Provenance {
    async fn read(layers: &mut Layers) -> Result<Self> {
        let is_damaged = match layers.refresh().await {
            Err(error) if !error.is_damage() => return Err(error),
            refreshed => refreshed.is_err(),
        };
        let unread = layers.witnesses.iter().filter(|it| it.number >= layers.count());
        let standing = unread.filter(|it| !it.is_former).filter_map(|it| it.mark);
        Ok(Self {
            listing: layers.listing.clone(),
            is_damaged,
            marks: layers.held.marks.iter().copied().chain(standing).collect(),
            witnessed: layers.witnesses.iter().filter_map(|it| it.mark).collect(),
        })
    }

    pub fn has_mark_of(&self, record: &AttemptRecord) -> bool {
        record.layers.is_none_or(|mark| self.marks.contains(&mark))
    }
}

impl Sweep {
    /// Asks the store, unless its last answer has all of some `marks`. A record is stored after its
    /// layers, so this must come after the records have been listed.
    pub(crate) async fn provenance(
        &self,
        marks: Option<BTreeSet<Hash>>,
    ) -> Result<Arc<Provenance>> {
        let mut sweep = self.clone();
        let latest = std::mem::take(&mut sweep.latest_provenance);
        // A task of its own gives the lock back even if the caller is no longer polled.
        joined(tokio::spawn(async move {
            let mut latest = latest.lock().await;
            if let Some(((_, provenance), marks)) = latest.as_ref().zip(marks)
                && provenance.marks.is_superset(&marks)
            {
                return Ok(provenance.clone());
            }
            let mut layers = latest.take().map_or_else(|| Layers::unread(&sweep), |it| it.0);
            let provenance = Arc::new(Provenance::read(&mut layers).await?);
            *latest = Some((layers, provenance.clone()));
            Ok(provenance)
        }))
        .await
    }

    /// What counts of `histories`, each of which comes from one record.
    pub(crate) async fn sift(
        &self,
        histories: Vec<History>,
        provenance: &Provenance,
    ) -> Result<Vec<History>> {
        let mut counted = Vec::new();
        for history in histories {
            match history.entries.iter().find(|it| !provenance.has_mark_of(&it.record)).cloned() {
                Some(entry) => counted.extend(self.judge(history, entry, provenance).await?),
                None => counted.push(history),
            }
        }
        Ok(counted)
    }

    /// For the one `entry` of a `history`, if its mark is not the store's.
    async fn judge(
        &self,
        history: History,
        entry: Entry,
        provenance: &Provenance,
    ) -> Result<Option<History>> {
        let was_ours = entry.record.layers.is_some_and(|it| provenance.witnessed.contains(&it));
        let Some((copy, result)) = entry.result().filter(|(_, it)| !it.parts.is_empty()) else {
            // Any other record can only ask for more runs, or keep a seed from passing.
            let is_screened = entry.record.result().is_some_and(|it| !it.is_rerun);
            return Ok((was_ours && !is_screened).then_some(history));
        };
        let problem = match traces::inputs(&self.store, copy, &result.parts).await {
            Err(error) if !error.is_damage() => return Err(error),
            Err(error) if was_ours => return Ok(Some(History::of_entry(entry, Err(error)))),
            Err(error) => error.to_string(),
            Ok(seen) => {
                let news = seen.beyond(&provenance.listing);
                if !provenance.listing.differences(&news).is_empty() {
                    return Ok(None);
                }
                let lacking = news.iter().next().filter(|_| !(was_ours && provenance.is_damaged));
                let Some((_, path, _)) = lacking else { return Ok(Some(history)) };
                format!("it read {path}, which the sweep's inputs lack")
            }
        };
        let damage = vec![Damage { is_of_unlisted: true, ..Damage::new(problem) }];
        Ok(Some(History { damage, unlisted: vec![entry], ..History::of(history.name) }))
    }
}
