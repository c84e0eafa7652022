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
use crate::{History, Result, Sweep, traces};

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
    /// Asks the store, unless its last answer `suffices`. A record is stored after its layers, so this
    /// must come after the records have been listed.
    pub(crate) async fn provenance(
        &self,
        suffices: impl Fn(&Provenance) -> bool,
    ) -> Result<Arc<Provenance>> {
        let mut latest = self.latest_provenance.lock().await;
        if let Some((_, provenance)) = latest.as_ref().filter(|it| suffices(&it.1)) {
            return Ok(provenance.clone());
        }
        let unread = || Layers::unread(&Self { latest_provenance: Arc::default(), ..self.clone() });
        let mut layers = latest.take().map_or_else(unread, |it| it.0);
        let provenance = Arc::new(Provenance::read(&mut layers).await?);
        *latest = Some((layers, provenance.clone()));
        Ok(provenance)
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
        let Some((copy, result)) = entry.result().filter(|_| entry.has_trace) else {
            // Any other record can only ask for more runs, or keep a seed from passing.
            let is_screened =
                entry.record.result().is_some_and(|it| it.parts.is_empty() && !it.is_rerun);
            return Ok((was_ours && !is_screened).then_some(history));
        };
        let news = match traces::inputs(&self.store, copy, &result.parts).await {
            Ok(seen) => seen.beyond(&provenance.listing),
            Err(error) if error.is_damage() => {
                return Ok(was_ours.then(|| History::of_entry(entry, Err(error))));
            }
            Err(error) => return Err(error),
        };
        if !provenance.listing.differences(&news).is_empty() {
            return Ok(None);
        }
        let lacking = news.iter().next().filter(|_| !(was_ours && provenance.is_damaged));
        let Some((_, path, _)) = lacking else { return Ok(Some(history)) };
        let problem = format!("it read {path}, which the sweep's inputs lack");
        let damage = vec![Damage { problem, incomplete: None }];
        Ok(Some(History { damage, unlisted: vec![entry], ..History::of(history.name) }))
    }
}
