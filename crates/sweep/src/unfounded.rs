//! What follows when damage may have taken a layer, so that other files could take its place.
//!
//! The layers are restored from the traces and the offers that are left. A result whose view is that of
//! none of them is then *unfounded*: it counts as lost, and is never replaced. Until a run has had that view again,
//! no submitter may add files.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::{Body, Fact, OnDamage};

use crate::attempt::{Entry, Event};
use crate::choice::{self, ALLOW_FILES};
use crate::identity::USE_ANOTHER;
use crate::layers::Layers;
use crate::origin::view_of;
use crate::simulator::Ending;
use crate::{Error, History, Result, RunName, RunResult, Runner, State, Survey, Sweep};

/// Expiry adds offers only up to this number, since each run may have a view of its own.
const MAX_OFFERS: usize = 100;

impl Sweep {
    /// Reads one trace for each view, and adds what it has seen beyond the layers. Returns the views that the
    /// layers are now known to cover.
    pub(crate) async fn restore_layers(&self) -> Result<BTreeSet<Hash>> {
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
    pub(crate) async fn make_up_for_lost_layers(&self, unbroken: &[Fact]) -> Result<()> {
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
    pub(crate) fn unfounded_views(&self) -> BTreeSet<Hash> {
        let unfounded = self.values().filter(|history| history.is_unfounded());
        let mut views = BTreeSet::from_iter(unfounded.filter_map(|history| history.view()));
        if !views.is_empty() {
            let finished = self.values().filter(|run| matches!(run.state(), State::Finished(_)));
            finished.filter_map(|history| history.view()).for_each(|view| _ = views.remove(&view));
        }
        views
    }
}

impl Runner {
    /// Makes one run for each unfounded view, and adds its files to the bundle. Fails unless it has that view again.
    pub(crate) async fn restore_unfounded_views(&self, survey: &Survey) -> Result<()> {
        let Some(origin) = &self.origin else { return Ok(()) };
        let (views, mut runs) = (survey.unfounded_views(), BTreeMap::<Hash, RunName>::new());
        for history in survey.values().take_while(|_| !views.is_empty()) {
            if let Some(view) = history.view().filter(|view| views.contains(view))
                && runs.get(&view).is_none_or(|run| !origin.choice.includes(run))
            {
                runs.insert(view, history.name.clone());
            }
        }
        // The others can look only where the chosen runs have.
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|(_, run)| !origin.choice.includes(run));
        for (view, run) in runs {
            let seen = match self.dry_run(run.clone(), self.bundle.listing().await?).await? {
                Ok(seen) => seen,
                // The store has that answer, but this machine hasn't confirmed it.
                Err(Ending::Unrecorded(input)) if self.bundle.can_answer(&input).await? => {
                    return Err(choice::refusal(&run, input.path));
                }
                Err(_) => Listing::default(),
            };
            if view_of(&seen) != view {
                return Err(self.other_files(&run));
            }
            self.bundle.add(&run, &seen, origin).await?;
        }
        Ok(())
    }

    fn other_files(&self, run: &RunName) -> Error {
        let loss =
            format!("{} has lost the list of the files that seed {run} saw", self.sweep.store);
        match self.sees_origin(run) {
            true => Error::refused(
                format!("{loss}, and that seed sees other files here"),
                format!("put back the files that the sweep was started with, or {USE_ANOTHER}"),
            ),
            false => Error::Unasked {
                problem: loss,
                help: format!("ask for that seed too; or, {ALLOW_FILES}"),
            },
        }
    }
}

impl RunResult {
    fn is_among(&self, views: &BTreeSet<Hash>) -> bool {
        self.view.is_some_and(|view| views.contains(&view))
    }
}
