//! Reads runs' histories from a store. A *record object* is an object that holds attempt records:
//! either a single one, or a batch.
//!
//! Listing a store is not atomic. While a listing goes on, a run may get a later copy under a key
//! that the listing has passed, and lose its old copy under a key that the listing hasn't reached.
//! The run would then seem to have no result. To prevent that, whoever deletes anything first
//! overwrites the store's *stamp* object with a random value, and a reader that sees the stamp
//! change lists again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::Hash;

use crate::attempt::{AttemptRecord, Part, SEEDS, folder_of};
use crate::batch::{self, BATCHES, BatchKey};
use crate::history::{Damage, Entry};
use crate::store::Object;
use crate::sweep::PARALLEL_READS;
use crate::{CheckLevel, Error, History, Result, RunName, Seeds, Sweep, traces};

/// A batch that was modified more than this long after its last run finished may have been tampered
/// with, so even a quick check reads all of it.
const MAX_WRITE_MS: u64 = 60_000;

const STAMP: &str = "collected";
const PARALLEL_PARTS: usize = 2;

/// What the store says of each run.
pub type Survey = BTreeMap<RunName, History>;
pub(crate) type Objects = BTreeMap<String, Object>;

#[derive(Default)]
pub(crate) struct Reading {
    pub survey: Survey,
    /// All that was listed.
    pub objects: Objects,
}

pub(crate) fn merge(survey: &mut Survey, histories: impl IntoIterator<Item = History>) {
    for history in histories {
        let name = &history.name;
        survey.entry(name.clone()).or_insert_with(|| History::of(name.clone())).merge(history);
    }
}

/// A batch that can't be read is noted under its first seed, but may have held any of the `requested`
/// seeds that its key spans.
pub(crate) fn spread_damage(survey: &mut Survey, requested: &Seeds) {
    let mut lost = Vec::new();
    for object in survey.values().flat_map(|history| &history.damaged_objects) {
        let problem = Error::Damaged(object.key.clone()).to_string();
        let damage = vec![Damage::new(problem)];
        let seeds = seeds_of(&object.key).into_iter().flat_map(|seeds| requested.0.range(seeds));
        lost.extend(seeds.map(|&it| History { damage: damage.clone(), ..History::of(it.into()) }));
    }
    merge(survey, lost);
}

/// The seeds that the record object at `key` may hold. `None` if `key` is not that of a record
/// object.
pub(crate) fn seeds_of(key: &str) -> Option<RangeInclusive<u64>> {
    let of_a_batch = || BatchKey::parse(key).map(|batch| batch.first..=batch.last);
    AttemptRecord::seed_of_key(key).map(|seed| seed..=seed).or_else(of_a_batch)
}

impl Sweep {
    /// The histories of `seeds`, without their branches. With `None`, those of every run that has
    /// a record: a seed that is only requested then takes no memory, and is not among them.
    pub async fn survey(&self, seeds: Option<&Seeds>, check_level: CheckLevel) -> Result<Survey> {
        let wants = |range| seeds.is_none_or(|seeds| seeds.0.range(range).next().is_some());
        let folders = [SEEDS, BATCHES].map(String::from);
        let reading = self.read_steadily(Reading::default(), &folders, wants, check_level);
        let mut survey = reading.await?.survey;
        if let Some(all @ Seeds(seeds)) = seeds {
            spread_damage(&mut survey, all);
            survey.retain(|name, _| name.branches.is_empty() && seeds.contains(&name.seed));
            merge(&mut survey, seeds.iter().map(|&seed| History::of(seed.into())));
        }
        Ok(survey)
    }

    pub(crate) async fn read_everything(&self) -> Result<Reading> {
        self.read_beyond(&Survey::new(), |_| true).await
    }

    /// Reads the record objects that `known` has nothing from, if it `wants` their seeds.
    pub(crate) async fn read_beyond(
        &self,
        known: &Survey,
        wants: impl Fn(RangeInclusive<u64>) -> bool,
    ) -> Result<Reading> {
        let mut reading = Reading::default();
        for Entry { object, .. } in known.values().flat_map(|history| &history.entries) {
            reading.objects.insert(object.key.clone(), Object::clone(object));
        }
        let folders = [SEEDS, BATCHES].map(String::from);
        self.read_steadily(reading, &folders, wants, CheckLevel::Quick).await
    }

    /// The seed's plain run, and all its branches.
    pub(crate) async fn survey_seed(&self, seed: u64) -> Result<Survey> {
        let folders = [folder_of(seed, None), batch::folder_of(seed)];
        let wants = |range: RangeInclusive<u64>| range.contains(&seed);
        let reading = self.read_steadily(Reading::default(), &folders, wants, CheckLevel::Quick);
        let mut survey = reading.await?.survey;
        survey.retain(|name, _| name.seed == seed);
        Ok(survey)
    }

    pub async fn history(&self, name: &RunName) -> Result<History> {
        let history = self.survey_seed(name.seed).await?.remove(name);
        Ok(history.unwrap_or_else(|| History::of(name.clone())))
    }

    /// Reads the record objects in `folders`, again and again until the stamp stays the same. So it
    /// misses no run that was finished when it began.
    async fn read_steadily(
        &self,
        mut reading: Reading,
        folders: &[String],
        wants: impl Fn(RangeInclusive<u64>) -> bool,
        check_level: CheckLevel,
    ) -> Result<Reading> {
        let mut stamp = self.store.find(STAMP, None).await?;
        loop {
            self.read_more(&mut reading, folders, &wants, check_level).await?;
            let before = std::mem::replace(&mut stamp, self.store.find(STAMP, None).await?);
            if before == stamp {
                return Ok(reading);
            }
        }
    }

    /// Deletes record objects and parts whose runs have later copies. Those must have been stored already.
    pub(crate) async fn delete_all(&self, objects: &[&Object]) -> Result<()> {
        if !objects.is_empty() {
            self.store.put(STAMP, format!("{:032x}\n", fastrand::u128(..)).into()).await?;
        }
        // Record objects go first, so that none is left naming a part that is gone.
        for are_record_objects in [true, false] {
            let some =
                objects.iter().filter(|it| seeds_of(&it.key).is_some() == are_record_objects);
            let deletions = stream::iter(some).map(|object| self.store.delete(&object.key));
            deletions.buffer_unordered(PARALLEL_READS / 8).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Lists `folders`, and reads the record objects that `reading` hasn't seen.
    async fn read_more(
        &self,
        reading: &mut Reading,
        folders: &[String],
        wants: impl Fn(RangeInclusive<u64>) -> bool,
        check_level: CheckLevel,
    ) -> Result<()> {
        let listings = try_join_all(folders.iter().map(|folder| self.store.list(folder))).await?;
        let mut new = BTreeSet::new();
        for object in listings.into_iter().flatten() {
            let key = object.key.clone();
            let is_new = reading.objects.insert(key.clone(), object).is_none();
            new.extend((is_new && seeds_of(&key).is_some_and(&wants)).then_some(key));
        }
        let Reading { survey, objects } = reading;
        merge(survey, self.read_objects(new, objects, check_level).await?.into_values());
        Ok(())
    }

    /// Every one of `keys` must be in `listed`.
    pub(crate) async fn read_objects(
        &self,
        keys: BTreeSet<String>,
        listed: &Objects,
        check_level: CheckLevel,
    ) -> Result<Survey> {
        if keys.is_empty() {
            return Ok(Survey::new());
        }
        let provenance = &self.provenance(None).await?;
        let parallel = PARALLEL_READS / if check_level == CheckLevel::Quick { 1 } else { 8 };
        let reads = stream::iter(keys).map(|key| async move {
            self.sift(self.read_object(&listed[&key], listed, check_level).await?, provenance).await
        });
        let (mut reads, mut survey) = (reads.buffer_unordered(parallel), Survey::new());
        while let Some(histories) = reads.try_next().await? {
            merge(&mut survey, histories);
        }
        Ok(survey)
    }

    /// What one record object adds to the histories of its runs, found without a listing.
    pub(crate) async fn read_key(&self, key: &str) -> Result<Vec<History>> {
        let histories = if let Some(batch) = BatchKey::parse(key) {
            self.read_batch(batch, None, CheckLevel::Quick).await?
        } else {
            let object = if seeds_of(key).is_some() { self.store.head(key).await? } else { None };
            let object = object.ok_or_else(|| Error::Missing(key.into()))?;
            self.read_object(&object, &Objects::new(), CheckLevel::Quick).await?
        };
        let entries = histories.iter().flat_map(|history| &history.entries);
        let marks = entries.filter_map(|it| it.record.layers).collect();
        let provenance = self.provenance(Some(marks)).await?;
        self.sift(histories, &provenance).await
    }

    async fn read_object(
        &self,
        object: &Object,
        listed: &Objects,
        check_level: CheckLevel,
    ) -> Result<Vec<History>> {
        let object = Arc::new(object.clone());
        let read = match BatchKey::parse(&object.key) {
            Some(_) if object.bytes == 0 => Err(Error::Damaged(object.key.clone())),
            Some(batch) => self.read_batch(batch, Some(&object), check_level).await,
            None => self.read_record(&object, listed, check_level).await.map(Vec::from_iter),
        };
        let read = match read {
            Err(Error::Missing(_)) if self.store.holds_unreadable(&object.key).await? => {
                Err(Error::Damaged(object.key.clone()))
            }
            read => read,
        };
        match read {
            // It has been collected since it was listed.
            Err(Error::Missing(_)) => Ok(Vec::new()),
            Err(error @ Error::Damaged(_)) => {
                let seed = seeds_of(&object.key).map_or(0, |seeds| *seeds.start());
                let damage = vec![Damage::new(error.to_string())];
                Ok(vec![History {
                    damage,
                    damaged_objects: vec![object],
                    ..History::of(seed.into())
                }])
            }
            read => read,
        }
    }

    async fn read_record(
        &self,
        object: &Arc<Object>,
        listed: &Objects,
        check_level: CheckLevel,
    ) -> Result<Option<History>> {
        let (hash, record) = self.store.get_json::<AttemptRecord>(&object.key).await?;
        if !self.owns(&record) || record.key(hash) != object.key {
            return Ok(None);
        }
        let entry = Entry::new(object.clone(), record, None);
        let trusted_ms = (check_level == CheckLevel::Quick).then_some(object.modified_ms);
        match self.check_parts(&entry, listed, trusted_ms).await {
            Err(error) if !error.is_damage() => Err(error),
            checked => Ok(Some(History::of_entry(entry, checked))),
        }
    }

    /// A part that has its size, and was not modified after `trusted_ms`, is taken on trust.
    async fn check_parts(
        &self,
        entry: &Entry,
        listed: &Objects,
        trusted_ms: Option<i64>,
    ) -> Result<()> {
        let Some((copy, result)) = entry.result() else { return Ok(()) };
        let check = |part: Part| async move {
            let key = copy.key(part.hash);
            // A listing that began before the part was written may lack it, yet have its record.
            let object = match listed.get(&key) {
                Some(object) => object.clone(),
                None => self.store.head(&key).await?.ok_or(Error::Missing(key))?,
            };
            if object.bytes != part.bytes {
                return Err(Error::Damaged(object.key));
            } else if Some(object.modified_ms) > trusted_ms {
                traces::get_part(&self.store, copy, part).await?;
            }
            Ok(())
        };
        stream::iter(result.parts.clone()).map(check).buffered(PARALLEL_PARTS).try_collect().await
    }

    async fn read_batch(
        &self,
        batch: BatchKey,
        listed: Option<&Object>,
        check_level: CheckLevel,
    ) -> Result<Vec<History>> {
        let (object, index) = batch.read_index(&self.store).await?;
        let object = Arc::new(object);
        let finished_ms = index.iter().filter_map(|(record, _)| Some(record.result()?.finished_ms));
        let written_by_ms = finished_ms.max().unwrap_or(0).saturating_add(MAX_WRITE_MS);
        let modified_ms = object.modified_ms.max(listed.map_or(0, |it| it.modified_ms));
        let is_modified = u64::try_from(modified_ms).is_ok_and(|ms| ms > written_by_ms);
        let whole = match check_level {
            CheckLevel::Quick if !is_modified => None,
            _ => Some(self.store.get(&object.key).await?),
        };
        let ours = index.into_iter().filter(|(record, _)| self.owns(record));
        let histories = ours.map(|(record, slot)| {
            let part = record.result().and_then(|result| result.parts.first().copied());
            let is_sound = whole.as_ref().zip(part).is_none_or(|(whole, part)| {
                let range = slot.range(part);
                whole.get(range.start as usize..range.end as usize).map(Hash::of) == Some(part.hash)
            });
            let checked = if is_sound { Ok(()) } else { Err(Error::Damaged(object.key.clone())) };
            History::of_entry(Entry::new(object.clone(), record, Some(slot)), checked)
        });
        Ok(histories.collect())
    }
}
