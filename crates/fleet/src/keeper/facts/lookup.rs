//! Reads the facts that bear on one seed or one blob, and none of the rest of its store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidelock_ledger::{Cursor, Error, Fact, Hash, Result, Subject, Topic};

use super::volume::Volume;
use super::{Facts, TopicPage, count_at};
use crate::keeper::index::{Ordinal, Part};
use crate::wire::{BATCH_BYTES, Position};

/// Each subject costs a search of all the store's keys. A seed with more branches than this is read with its store.
const MAX_SUBJECTS: usize = 1000;

impl Facts {
    /// As [`Ledger::look_up`](tidelock_ledger::Ledger::look_up), within the confirmed position `limit`. The reader has
    /// receipts up to `kept`.
    pub async fn look_up(
        self: &Arc<Self>,
        (sweep, subject): (Hash, Subject),
        kept: Cursor,
        limit: Position,
    ) -> Result<Option<TopicPage>> {
        let (_turn, volume) = (self.readers.acquire().await, self.volume());
        let (count, first_unkept) = {
            let index = volume.index();
            let (view, count) =
                (index.view(Part::Topic(Topic::Runs(sweep))), count_at(&index, limit)?);
            if index.is_deleted(sweep, count) {
                return Err(Error::deleted());
            }
            (count, view.ordinals.get(view.place(kept)).copied().unwrap_or(Ordinal::MAX))
        };
        let found = self.on_disk(move |_| follow_leads(&volume, sweep, subject, count)).await?;
        Ok(found.map(|found| TopicPage {
            is_kept: found.range(first_unkept..).next().is_none(),
            facts: found.into_values().collect(),
            start: Cursor::default(),
            next: Cursor::default(),
            is_last: true,
        }))
    }
}

/// Searches the first `count` facts of `volume`. Returns `None` if the answer would not fit one message.
fn follow_leads(
    volume: &Volume,
    sweep: Hash,
    subject: Subject,
    count: u64,
) -> Result<Option<BTreeMap<Ordinal, Bytes>>> {
    let (mut known, mut new) = (BTreeSet::from([subject]), BTreeSet::from([subject]));
    let (mut found, mut bytes) = (BTreeMap::new(), 0);
    while !new.is_empty() {
        let (subjects, mut candidates) = (std::mem::take(&mut new), BTreeSet::new());
        for &subject in &subjects {
            let Some(more) = volume.index().candidates(sweep, subject) else { return Ok(None) };
            candidates.extend(more.into_iter().filter(|&ordinal| u64::from(ordinal) < count));
        }
        while !candidates.is_empty() {
            for encoded in volume.fetch(candidates.iter().copied())? {
                let ordinal = candidates.pop_first().expect("each fact was asked for");
                let fact = Fact::decode_checksummed(&encoded)?;
                if fact.subjects().any(|its| subjects.contains(&its)) {
                    new.extend(fact.lead().filter(|&lead| known.insert(lead)));
                    bytes += encoded.len();
                    found.insert(ordinal, encoded);
                }
            }
            if bytes > BATCH_BYTES || known.len() > MAX_SUBJECTS {
                return Ok(None);
            }
        }
    }
    Ok(Some(found))
}
