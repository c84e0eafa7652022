//! Frees what dead, late and duplicate attempts have left.
//!
//! A copy of a run is deleted only on seeing a *later* copy with the same digest, and reading all
//! of that. Nothing is concluded from what is absent, or from age. So the latest whole copy is never
//! deleted, whatever a stale store node hides, a late worker commits, or another collector does.

use crate::history::{History, Scrutiny};
use crate::note::{Event, RunCopy};
use crate::{Result, Sweep};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collected {
    pub objects: u64,
    pub bytes: u64,
}

impl Sweep {
    pub async fn collect(&self) -> Result<Collected> {
        let mut collected = Collected { objects: 0, bytes: self.store.remove_unfinished_writes() };
        for (seed, objects) in self.objects_by_seed().await? {
            let copy_of = |key| RunCopy::of_key(seed, key);
            let copies: Vec<RunCopy> = objects.iter().filter_map(|it| copy_of(&it.key)).collect();
            let notes = objects.len() - copies.len();
            if notes <= 1 && copies.iter().all(|copy| *copy == copies[0]) {
                continue;
            }
            let history = History::read(self, seed, objects.clone(), Scrutiny::Thorough).await?;
            let is_superseded = |copy| history.supersedes(copy);
            // Notes go first, so that none is left naming a part that is gone.
            let notes = history.entries.iter().filter(|entry| {
                let answer = entry.note.answer();
                answer.is_some_and(|(copy, it)| !it.parts.is_empty() && is_superseded(copy))
            });
            let parts = objects.iter().filter(|it| copy_of(&it.key).is_some_and(is_superseded));
            for object in notes.map(|entry| &entry.object).chain(parts) {
                self.store.delete(&object.key).await?;
                collected.objects += 1;
                collected.bytes += object.bytes;
            }
        }
        Ok(collected)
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
