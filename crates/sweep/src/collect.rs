//! Garbage collection: frees what dead, late and duplicate attempts have left in the store.
//!
//! A copy of a run is deleted only after a *later* copy with the same result has been read in full.
//! Nothing is concluded from age, or from what a listing lacks. So the latest complete copy is
//! never deleted, whatever a listing misses, a late worker commits, or another collector does.
//!
//! Three kinds of leftover have no later copy, and so are first given one:
//!
//! - The parts of an attempt that began after the one that finished. It may be dead or about to
//!   commit, and we can't tell which. So the finished run is stored once more, under a later
//!   attempt id.
//! - A damaged copy that is later than the whole one. It gets the same treatment.
//! - A batch of which only some runs are obsolete. The others are stored once more, as a new batch.

use std::collections::{BTreeMap, BTreeSet};

use crate::attempt::{AttemptId, AttemptRecord, Event, RunCopy};
use crate::batch;
use crate::history::{CheckLevel, Entry, History};
use crate::records::{Reading, seeds_of};
use crate::store::Object;
use crate::{Result, Seeds, State, Survey, Sweep, traces};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collected {
    pub objects: u64,
    pub bytes: u64,
}

/// For the key of each record object, the entries in it, each with its run's history.
type ByObject<'a> = BTreeMap<&'a str, Vec<(&'a Entry, &'a History)>>;
/// The parts of each seed.
type Parts<'a> = BTreeMap<u64, Vec<(RunCopy, &'a Object)>>;

impl Sweep {
    /// Stores the later copies that let [`collect`](Self::collect) delete the three kinds of
    /// leftover.
    pub async fn obsolete_leftovers(&self) -> Result<()> {
        let mut reading = self.read_leftovers().await?;
        let (parts, mut has_stored) = (parts_in(&reading), false);
        for history in reading.survey.values() {
            let Some(entry) = history.entries.iter().rfind(|it| it.has_trace) else { continue };
            let Some((whole, _)) = entry.result() else { continue };
            let parts = parts.get(&whole.seed).into_iter().flatten();
            let named = history.entries.iter().filter_map(Entry::result);
            let named = named.filter(|(_, it)| !it.parts.is_empty()).map(|(copy, _)| copy);
            let copies = parts.map(|(copy, _)| *copy).chain(named);
            let last = copies.filter(|copy| copy.is_like(whole)).map(|copy| copy.attempt).max();
            if let Some(last) = last.filter(|&last| last > whole.attempt) {
                tolerate_damage(self.store_again(entry, AttemptId::after(last)).await)?;
                has_stored = true;
            }
        }
        if has_stored {
            reading = self.read_leftovers().await?;
        }
        for entries in by_object(&reading.survey).into_values() {
            let rest = entries.iter().filter(|(entry, history)| !history.obsoletes(entry));
            let rest: Vec<&Entry> = rest.map(|(entry, _)| *entry).collect();
            if rest.len() < entries.len() {
                tolerate_damage(self.store_batch_again(&rest).await)?;
            }
        }
        Ok(())
    }

    async fn store_again(&self, entry: &Entry, attempt: AttemptId) -> Result<()> {
        let Some((whole, result)) = entry.result() else { return Ok(()) };
        for &part in &result.parts {
            let bytes = traces::get_part(&self.store, whole, part).await?;
            self.store.put(&RunCopy { attempt, ..whole }.key(part.hash), bytes.into()).await?;
        }
        self.put_record(&AttemptRecord { attempt, ..entry.record.clone() }).await.map(drop)
    }

    /// Stores these entries of one batch as a new and later one.
    async fn store_batch_again(&self, entries: &[&Entry]) -> Result<()> {
        let Some(last) = entries.iter().map(|it| it.record.attempt).max() else { return Ok(()) };
        let (attempt, mut runs) = (AttemptId::after(last), Vec::new());
        for entry in entries {
            let packed = match entry.result().map(|(copy, it)| (copy, it.parts.first())) {
                Some((copy, Some(&part))) => traces::get_part(&self.store, copy, part).await?,
                _ => Vec::new(),
            };
            runs.push((AttemptRecord { attempt, ..entry.record.clone() }, packed));
        }
        batch::put(&self.store, &runs).await.map(drop)
    }

    pub async fn collect(&self) -> Result<Collected> {
        self.store.remove_abandoned_probes().await?;
        let (drafts, reading) =
            (self.store.remove_unfinished_writes(), self.read_leftovers().await?);
        let mut doomed: Vec<&Object> = Vec::new();
        for (key, entries) in by_object(&reading.survey) {
            let is_obsoleted = entries.iter().all(|(entry, history)| history.obsoletes(entry));
            doomed.extend(is_obsoleted.then(|| &reading.objects[key]));
        }
        let parts = parts_in(&reading);
        for history in reading.survey.values() {
            let parts = parts.get(&history.name.seed).into_iter().flatten();
            doomed.extend(parts.filter(|(copy, _)| history.can_spare(*copy)).map(|it| it.1));
            // A damaged object is kept only as evidence that a record was lost, which stops
            // mattering once the run has a trace, and each other that it may have held has a result.
            let has_result = |seed: &u64| {
                let state = reading.survey.get(&(*seed).into()).map(History::state);
                matches!(state, Some(State::Finished(_) | State::Screened(_) | State::Diverged(_)))
            };
            for object in &history.damaged_objects {
                if matches!(history.state(), State::Finished(_))
                    && self.may_have_held(object).await?.0.iter().all(has_result)
                {
                    doomed.push(object);
                }
            }
        }
        self.delete_all(&doomed).await?;
        let bytes = drafts + doomed.iter().map(|object| object.bytes).sum::<u64>();
        Ok(Collected { objects: doomed.len() as u64, bytes })
    }

    /// A batch that can't be read is noted only under its first seed.
    async fn may_have_held(&self, damaged: &Object) -> Result<Seeds> {
        let Some(span) = seeds_of(&damaged.key).filter(|it| it.start() < it.end()) else {
            return Ok(Seeds(BTreeSet::new()));
        };
        let requested = self.requested_within(span.clone()).await?;
        // A hunt requests no seeds, and takes one after another.
        let is_a_sweeps = [span.start(), span.end()].iter().all(|it| requested.0.contains(it));
        Ok(if is_a_sweeps { requested } else { Seeds(span.collect()) })
    }

    /// The seeds that any damaged batch in `survey` may have held.
    pub(crate) async fn seeds_in_doubt(&self, survey: &Survey) -> Result<Seeds> {
        let mut seeds = BTreeSet::new();
        for object in Vec::from_iter(survey.values().flat_map(|it| &it.damaged_objects)) {
            seeds.extend(self.may_have_held(object).await?.0);
        }
        Ok(Seeds(seeds))
    }

    /// Surveys only the runs that have something to delete, and checks every byte of their objects.
    async fn read_leftovers(&self) -> Result<Reading> {
        let reading = self.read_everything().await?;
        let (parts, mut keys) = (parts_in(&reading), BTreeSet::new());
        let in_doubt = self.seeds_in_doubt(&reading.survey).await?.0;
        for history in reading.survey.values() {
            let is_stray = |copy: RunCopy| {
                history.copies().any(|(it, _)| it.is_like(copy) && it.attempt != copy.attempt)
            };
            if history.entries.iter().any(|entry| history.obsoletes(entry))
                || !history.damage.is_empty()
                || in_doubt.contains(&history.name.seed)
                || parts.get(&history.name.seed).into_iter().flatten().any(|it| is_stray(it.0))
            {
                let records = history.entries.iter().map(|entry| &entry.object);
                keys.extend(records.chain(&history.damaged_objects).map(|it| it.key.clone()));
            }
        }
        let survey = self.read_objects(keys, &reading.objects, CheckLevel::Thorough).await?;
        Ok(Reading { survey, objects: reading.objects })
    }

    /// Deletes the records of a run's failed attempts, so that it is tried afresh: `all` of them, or
    /// else those that were a machine's fault.
    pub(crate) async fn reset_attempts(&self, history: &mut History, all: bool) -> Result<()> {
        let is_void = |event: &Event| match event {
            Event::Postponed(_) => true,
            Event::NoResult(attempt) => all || attempt.is_machines_fault,
            Event::Failed(_)
            | Event::Inherited
            | Event::TookOver { .. }
            | Event::Survived { .. }
            | Event::SetAside(_) => all,
            Event::Ran(_) | Event::Waiting(_) | Event::Strayed(_) | Event::Rotten(_) => false,
        };
        self.delete_events(history, is_void).await
    }

    /// Deletes records that are not results. Those are never in a batch.
    pub(crate) async fn delete_events(
        &self,
        history: &mut History,
        is_void: impl Fn(&Event) -> bool,
    ) -> Result<()> {
        for entry in Vec::from_iter(history.entries.extract_if(.., |it| is_void(&it.record.event)))
        {
            self.store.delete(&entry.object.key).await?;
        }
        Ok(())
    }
}

/// Missing or damaged data is no error here: another collector has been quicker, or there is
/// nothing intact to copy.
fn tolerate_damage(stored: Result<()>) -> Result<()> {
    stored.or_else(|error| if error.is_damage() { Ok(()) } else { Err(error) })
}

/// Leaves out a batch that also has an unlisted run, for as long as that has no other copy.
fn by_object(survey: &Survey) -> ByObject<'_> {
    let mut records = ByObject::new();
    for history in survey.values() {
        for entry in &history.entries {
            records.entry(&entry.object.key).or_default().push((entry, history));
        }
    }
    let unfinished = survey.values().filter(|history| history.copies().next().is_none());
    for entry in unfinished.flat_map(|history| &history.unlisted) {
        records.remove(&*entry.object.key);
    }
    records
}

fn parts_in(reading: &Reading) -> Parts<'_> {
    let mut parts = Parts::new();
    for object in reading.objects.values() {
        if let Some(copy) = RunCopy::of_key(&object.key) {
            parts.entry(copy.seed).or_default().push((copy, object));
        }
    }
    parts
}
