//! What follows when damage may have taken a layer, so that other files could take its place.
//!
//! The layers are restored from the traces and the offers that are left. A result whose view is that of
//! none of them is then *unfounded*: it counts as lost, and is never replaced. Until a run has had that view again,
//! no submitter may add files.

use std::collections::BTreeSet;

use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Fact, OnDamage};

use crate::attempt::{Entry, Event};
use crate::layers::{Layers, view_of};
use crate::{History, Result, RunResult, State, Survey, Sweep};

/// Expiry adds offers only up to this number, since each run may have a view of its own.
const MAX_OFFERS: usize = 100;

impl Sweep {
    /// Reads one trace for each view, and adds what it has seen beyond the layers. Returns the views that the
    /// layers are now known to cover.
    pub async fn restore_layers(&self) -> Result<BTreeSet<Hash>> {
        self.restore_layers_offering(|_| false).await
    }

    /// Also offers all that each run which `is_expiring` has seen, so that a repair can do without its trace.
    pub(crate) async fn restore_layers_offering(
        &self,
        is_expiring: impl Fn(&History) -> bool,
    ) -> Result<BTreeSet<Hash>> {
        let (watch, mut views) = (self.watch_around_damage().await?, BTreeSet::new());
        let mut layers = Layers::read_with(self, OnDamage::GoOn).await?;
        let expiring = watch.survey().values().filter(|history| is_expiring(history));
        let wanted =
            &BTreeSet::from_iter(expiring.filter_map(|history| history.view())) - &layers.views;
        let room = MAX_OFFERS.saturating_sub(layers.views.len());
        let mut wanted = BTreeSet::from_iter(wanted.into_iter().take(room));
        for history in watch.survey().values() {
            if !history.results().all(|result| result.is_among(&views))
                && let Some(seen) = self.seen_by(&history, &watch).await?
                && layers.restore(vec![history.name.clone()], &seen, self).await?
            {
                let view = view_of(&seen);
                views.insert(view);
                if wanted.remove(&view) {
                    layers.offer(&seen, self).await?;
                }
            }
        }
        Ok(views)
    }

    /// A screened result among the `unbroken` facts, which came before any damage, is kept. Either its layers came
    /// before it, or an earlier repair kept it for a trace with its view, and that trace's result guards the view.
    /// No result with a trace is trusted for its place, since a repair restores layers after those that rest on them.
    pub async fn make_up_for_lost_layers(&self, unbroken: &[Fact]) -> Result<()> {
        let mut views = self.restore_layers().await?;
        let mut layers = Layers::read_with(self, OnDamage::GoOn).await?;
        let offered = layers.offered.clone();
        if layers.restore(Vec::new(), &offered, self).await? {
            views.extend(&layers.views);
        }

        let earlier = BTreeSet::from_iter(unbroken.iter().filter_map(|fact| match &fact.body {
            Body::Attempt(attempt) => Some(attempt.id),
            _ => None,
        }));
        let is_unfounded = |entry: &&Entry| {
            let apart = entry.result().filter(|result| !result.is_among(&views));
            apart.is_some_and(|result| {
                result.keeps_trace || !result.is_rerun && !earlier.contains(&entry.attempt)
            })
        };
        let (mut pardons, mut expired_views) = (Vec::new(), BTreeSet::new());
        for history in self.watch_around_damage().await?.survey().values() {
            let unfounded = history.entries.iter().filter(is_unfounded);
            let attempts = Vec::from_iter(unfounded.map(|entry| entry.attempt));
            // One expired run stands for all that have its view, or a repair would make them all again.
            let is_due = match history.state() {
                _ if attempts.is_empty() => false,
                State::Expired(result) => expired_views.insert(result.view),
                _ => true,
            };
            pardons.extend(
                is_due.then(|| Entry::now(Event::Forgiven(attempts)).to_body(&history.name)),
            );
        }
        self.commit(pardons).await
    }
}

impl Survey {
    /// The views of unfounded results that no finished run has.
    pub fn unfounded_views(&self) -> BTreeSet<Hash> {
        let unfounded = self.values().filter(|history| history.is_unfounded());
        let mut views = BTreeSet::from_iter(unfounded.filter_map(|history| history.view()));
        if !views.is_empty() {
            let finished = self.values().filter(|run| matches!(run.state(), State::Finished(_)));
            finished.filter_map(|history| history.view()).for_each(|view| _ = views.remove(&view));
        }
        views
    }
}

impl RunResult {
    fn is_among(&self, views: &BTreeSet<Hash>) -> bool {
        self.view.is_some_and(|view| views.contains(&view))
    }
}
