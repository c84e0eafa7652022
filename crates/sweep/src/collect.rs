//! Frees what dead, late and duplicate attempts have left.
//!
//! A copy of a run is deleted only on seeing a *later* copy with the same digest, and reading all
//! of that. Nothing is concluded from what is absent, or from age. So the latest whole copy is never
//! deleted, whatever a stale store node hides, a late worker commits, or another collector does.
//!
//! An attempt that died after another had finished has no later copy to give way to, and can't be
//! told from one that is about to commit. So it is given one: the finished run is stored once more.

use std::collections::BTreeMap;

use crate::history::{History, Scrutiny};
use crate::note::{AttemptId, Event, RunCopy};
use crate::store::Object;
use crate::{Answer, Result, State, Sweep, traces};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collected {
    pub objects: u64,
    pub bytes: u64,
}

impl Sweep {
    /// Copies each whole run that has a later attempt's parts beside it, so that those can go.
    pub async fn outrank_leftovers(&self) -> Result<()> {
        for (seed, objects) in self.seeds_with_leftovers().await? {
            let copies = copies_among(seed, &objects);
            let history = History::read(self, seed, objects, Scrutiny::Quick).await?;
            let Some((whole, answer)) = history.copies().last() else { continue };
            let rivals = copies.iter().filter(|copy| copy.digest == whole.digest);
            let last = rivals.map(|copy| copy.attempt).max();
            if let Some(last) = last.filter(|&last| last > whole.attempt) {
                match self.store_again(whole, answer, AttemptId::after(last)).await {
                    // Another collector has been quicker, or there is nothing sound to copy.
                    Err(error) if error.is_damage() => {}
                    stored => stored?,
                }
            }
        }
        Ok(())
    }

    async fn store_again(&self, whole: RunCopy, answer: &Answer, attempt: AttemptId) -> Result<()> {
        for &part in &answer.parts {
            let bytes = traces::get_part(&self.store, whole, part).await?;
            self.store.put(&RunCopy { attempt, ..whole }.key(part.hash), bytes.into()).await?;
        }
        self.add_note(whole.seed, attempt, Event::Ran(answer.clone())).await
    }

    pub async fn collect(&self) -> Result<Collected> {
        self.store.remove_abandoned_probes().await?;
        let mut collected = Collected { objects: 0, bytes: self.store.remove_unfinished_writes() };
        for (seed, objects) in self.seeds_with_leftovers().await? {
            let copy_of = |key| RunCopy::of_key(seed, key);
            let history = History::read(self, seed, objects.clone(), Scrutiny::Thorough).await?;
            let is_superseded = |copy| history.supersedes(copy);
            // Notes go first, so that none is left naming a part that is gone.
            let notes = history.entries.iter().filter(|entry| {
                let answer = entry.note.answer();
                answer.is_some_and(|(copy, it)| !it.parts.is_empty() && is_superseded(copy))
            });
            let parts = objects.iter().filter(|it| copy_of(&it.key).is_some_and(is_superseded));
            // A damaged note says nothing. It only shows, until there is a result, that one was lost.
            let has_result = matches!(history.state(), State::Finished(_) | State::Screened(_));
            let damaged = history.damaged_notes.iter().filter(|_| has_result);
            for object in notes.map(|entry| &entry.object).chain(damaged).chain(parts) {
                self.store.delete(&object.key).await?;
                collected.objects += 1;
                collected.bytes += object.bytes;
            }
        }
        Ok(collected)
    }

    /// Those that have more than one note, or more than one copy.
    async fn seeds_with_leftovers(&self) -> Result<BTreeMap<u64, Vec<Object>>> {
        let mut by_seed = self.objects_by_seed().await?;
        by_seed.retain(|&seed, objects| {
            let copies = copies_among(seed, objects);
            objects.len() - copies.len() > 1 || copies.iter().any(|copy| *copy != copies[0])
        });
        Ok(by_seed)
    }

    /// Forgets a seed's setbacks, so that it is tried afresh.
    pub(crate) async fn forgive(&self, history: &mut History) -> Result<()> {
        let is_setback = |event: &Event| {
            matches!(event, Event::Failed(_) | Event::TookOver | Event::SetAside(_))
        };
        let setbacks: Vec<_> =
            history.entries.extract_if(.., |it| is_setback(&it.note.event)).collect();
        for entry in setbacks {
            self.store.delete(&entry.object.key).await?;
        }
        Ok(())
    }
}

/// For each object that is a part, its copy.
fn copies_among(seed: u64, objects: &[Object]) -> Vec<RunCopy> {
    objects.iter().filter_map(|object| RunCopy::of_key(seed, &object.key)).collect()
}
