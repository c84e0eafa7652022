//! A store that holds a sweep.
//!
//! ```text
//! head.json                           the ID of the store's one sweep, and where it was started
//! sweep/ID.json                       the definition; ID is its hash
//! starts/N                            the head's random number, in case the head is lost
//! ranges/FIRST..LAST                  seeds that somebody has asked for
//! orders/HASH.json                    seeds that workers are to finish, with or without a submitter
//! orders/HASH.json.withdrawn          says that they no longer are
//! rebuilds/N                          says that a worker is building the queue again
//! inputs/ID/N.json                    a layer: what the bundle has gained since
//! witnesses/ID/N.MARK                 says that there is such a layer; ends in .former after a repair
//! contents/HASH                       a file that the bundle names, compressed
//! pieces/HASH                         32 MiB of a larger file, layer or other document
//! seeds/SEED/HASH.json                an attempt record: a result, or why there is none
//! seeds/SEED/ATTEMPT.DIGEST.HASH      a part of a run's archive
//! seeds/SEED/BRANCH/…                 the same for a branch; BRANCH is the hash of its points
//! batches/BLOCK/FIRST..LAST.N.HASH    the records and the archives of many short runs
//! collected                           changes before any of those is deleted
//! ```

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidelock_inputs::Hash;

use crate::attempt::{AttemptId, AttemptRecord, Event, folder_of};
use crate::identity::USE_ANOTHER;
use crate::provenance::LatestProvenance;
use crate::{Definition, Error, Result, RunName, Seeds, Store};

pub(crate) const RANGES: &str = "ranges";
pub(crate) const PARALLEL_READS: usize = 64;

#[derive(Clone)]
pub struct Sweep {
    pub store: Store,
    pub id: Hash,
    /// Differs each time that the same sweep is started in an empty store. Copies share it.
    pub(crate) start: Option<u64>,
    /// Names the queue. It differs between any two stores, even if one is a copy of the other.
    pub instance: Hash,
    pub definition: Arc<Definition>,
    pub(crate) latest_provenance: LatestProvenance,
}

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
        self.requested_within(0..=u64::MAX).await
    }

    pub(crate) async fn requested_within(&self, span: RangeInclusive<u64>) -> Result<Seeds> {
        let ranges = self.store.list(RANGES).await?;
        let ranges = ranges.iter().filter_map(|it| Seeds::range(it.key.rsplit('/').next()?).ok());
        let ranges = ranges.map(|(first, last)| (first.max(*span.start()), last.min(*span.end())));
        Seeds::of_ranges(ranges.filter(|(first, last)| first <= last).collect())
            .map_err(|_| Error::Damaged(RANGES.into()))
    }

    pub(crate) fn record(&self, run: RunName, attempt: AttemptId, event: Event) -> AttemptRecord {
        AttemptRecord { sweep: self.id, start: self.start, layers: None, run, attempt, event }
    }

    /// A worker may go on writing for a while after its store has been emptied and used again.
    pub(crate) fn owns(&self, record: &AttemptRecord) -> bool {
        record.sweep == self.id && record.start.is_none_or(|start| Some(start) == self.start)
    }

    /// For an event that no file bears on. Returns the record's key.
    pub(crate) async fn add_record(
        &self,
        run: &RunName,
        attempt: AttemptId,
        event: Event,
    ) -> Result<String> {
        self.put_record(&self.record(run.clone(), attempt, event)).await
    }

    pub(crate) async fn put_record(&self, record: &AttemptRecord) -> Result<String> {
        let folder = folder_of(record.run.seed, record.run.branch_id());
        let hash = self.store.put_json(&folder, record).await?;
        record.log();
        Ok(record.key(hash))
    }
}
