//! The submitter's own files, and whether they are those of the store.
//!
//! Anybody may have written a layer. To compare it with this machine's files would tell its writer
//! whether a guess at one of them is right. So a layer is compared only with what guests have *seen* in
//! runs on this machine, which a sweep uploads in any case. An answer in a layer is *confirmed* once a
//! guest has been given the same one here. The user's cache remembers which layers of a store have been
//! confirmed, and those may be compared again. For any other, its runs are made here once more.
//!
//! Guests here are shown no other answer from the store. A forged one could be a program that reads our
//! secrets, which we would then upload as inputs.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use tidelock_inputs::{Change, Hash, Listing, Source};
use tidelock_runner::user_cache;

use crate::identity::USE_ANOTHER;
use crate::layers::{Layer, Layers};
use crate::queue::{Job, Policy, Purpose, Queue};
use crate::runner::Done;
use crate::{
    Error, History, Result, RunName, Runner, State, Survey, Sweep, blocking, records, traces,
};

/// The scenario and its files, on the submitter's machine.
#[derive(Clone)]
pub(crate) struct Origin {
    pub scenario: PathBuf,
    pub source: Source,
    /// It holds even if a program is rebuilt afterwards.
    seen: Arc<Mutex<Arc<Listing>>>,
}

impl Origin {
    /// `named` is what the scenario itself names, which counts as seen.
    pub fn new(scenario: PathBuf, source: Source, named: Listing) -> Self {
        Self { scenario, source, seen: Arc::new(Arc::new(named).into()) }
    }

    pub fn seen(&self) -> Arc<Listing> {
        self.seen.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn saw(&self, listing: &Listing) -> Result<()> {
        let mut seen = self.seen.lock().unwrap_or_else(PoisonError::into_inner);
        if listing.iter().any(|(question, path, fact)| seen.get(question, path) != Some(fact)) {
            Arc::make_mut(&mut seen).merge(listing)?;
        }
        Ok(())
    }

    fn has_seen(&self, listing: &Listing) -> bool {
        listing.beyond(&self.seen()) == Listing::default()
    }

    /// The file in the user's cache which says that the layer with this mark has been confirmed.
    fn memo(&self, sweep: &Sweep, mark: Hash) -> Option<PathBuf> {
        let name = format!("{:?}", (&self.scenario, sweep.store.place(), sweep.start, mark));
        Some(user_cache()?.join("layers").join(Hash::of(name.as_bytes()).to_string()))
    }

    /// The marks up to which all the answers of `layers` are confirmed.
    fn confirmed_marks(&self, layers: &Layers, sweep: &Sweep) -> BTreeSet<Hash> {
        let listings = layers.each.iter().map(|layer| &layer.listing);
        let listings = [&sweep.definition.inputs].into_iter().chain(listings);
        let marks = listings.take_while(|it| self.has_seen(it)).zip(&layers.held.marks);
        marks.map(|(_, &mark)| mark).collect()
    }

    /// If this fails, the next sweep only makes a needless run.
    pub fn remember_confirmed(&self, layers: &Layers, sweep: &Sweep, first: usize) {
        for (layer, &mark) in layers.each.iter().zip(&layers.held.marks[1..]).skip(first) {
            if let Some(memo) = self.memo(sweep, mark).filter(|_| self.has_seen(&layer.listing)) {
                memo.parent().map(fs::create_dir_all);
                fs::write(memo, "").ok();
            }
        }
    }
}

/// The part of `stored` that is confirmed. Fails if another part contradicts what has been `seen`.
pub(crate) fn confirmed(stored: &Listing, seen: &Listing, sweep: &Sweep) -> Result<Listing> {
    refuse(&stored.differences(seen), sweep)?;
    Ok(stored.beyond(&stored.beyond(seen)))
}

fn refuse(changes: &[Change], sweep: &Sweep) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let listed: String = changes.iter().take(20).map(|it| format!("\n  {it}")).collect();
    Err(Error::refused(
        format!("the sweep in {} was started with other files:{listed}", sweep.store),
        format!("{USE_ANOTHER}, or leave out the scenario to go on with the stored files"),
    ))
}

/// The runs that a layer names. In an honest one, each gives some answer that those before it don't.
pub(crate) struct LayerRuns {
    runs: std::vec::IntoIter<RunName>,
    /// The layer's answers that no run has given yet.
    open: Listing,
}

impl LayerRuns {
    pub fn new(layer: &Layer) -> Self {
        Self { runs: Vec::from_iter(layer.runs()).into_iter(), open: layer.listing.clone() }
    }

    /// What the guests of the next run see, when they are shown `listing` and the origin's files.
    /// There is none after a run that gave no new answer.
    pub async fn make_next(
        &mut self,
        runner: &Runner,
        listing: Arc<Listing>,
    ) -> Result<Option<Listing>> {
        let Some(run) = self.runs.next() else { return Ok(None) };
        let seen = runner.dry_run(run, listing).await?;
        let open = self.open.beyond(&seen);
        if open == self.open {
            self.runs = Default::default();
        }
        self.open = open;
        Ok(Some(seen))
    }
}

impl Runner {
    /// Finds any file that has changed since a layer was added. Returns the layers.
    pub(crate) async fn confirm_layers(&self) -> Result<Option<Layers>> {
        let Some(origin) = &self.origin else { return Ok(None) };
        let (layers, mut is_misled) = (self.bundle.layers().await?, false);
        for (layer, &mark) in layers.each.iter().zip(&layers.held.marks[1..]) {
            let is_known = origin.memo(&self.sweep, mark).is_some_and(|memo| memo.exists());
            if is_known && !origin.has_seen(&layer.listing) {
                let (ours, source) = (layer.clone(), origin.source.clone());
                refuse(&blocking(move || ours.listing.changes(&source)).await?, &self.sweep)?;
                origin.saw(&layer.listing)?;
            }
            // Only answers that prove right earn runs, or a forged layer could ask for any number.
            let mut runs = LayerRuns::new(layer);
            while !is_misled && !origin.has_seen(&layer.listing) {
                let seen = runs.make_next(self, self.bundle.listing().await?).await?;
                is_misled = seen.is_none();
                origin.saw(&seen.unwrap_or_default())?;
                confirmed(&layers.listing, &origin.seen(), &self.sweep)?;
            }
        }
        origin.remember_confirmed(&layers, &self.sweep, 0);
        Ok(Some(layers))
    }

    /// For a submitter that leaves before the results are there to be confirmed.
    pub(crate) async fn require_confirmed_layers(&self) -> Result<()> {
        let (Some(origin), Some(layers)) = (&self.origin, self.confirm_layers().await?) else {
            return Ok(());
        };
        if origin.has_seen(&layers.listing) {
            return Ok(());
        }
        Err(Error::refused(
            format!("can't tell yet whether the sweep in {} has these files", self.sweep.store),
            "leave out --detach, or leave out the scenario to go on with the stored files",
        ))
    }

    /// A layer may have answers that its runs don't confirm, if it is forged or they are not
    /// deterministic. Any result that may rest on those gets a rerun here.
    pub(crate) async fn confirm_results(
        &self,
        survey: &mut Survey,
        policy: Policy,
        queue: &dyn Queue,
    ) -> Result<()> {
        let (Some(origin), Some(layers)) = (&self.origin, self.confirm_layers().await?) else {
            return Ok(());
        };
        let mut marks = origin.confirmed_marks(&layers, &self.sweep);
        for history in survey.values_mut() {
            let results = history.entries.iter().filter(|it| it.record.result().is_some());
            let is_confirmed =
                results.filter_map(|it| it.record.layers).any(|it| marks.contains(&it));
            if is_confirmed || !self.may_rest_on_others(history, origin).await? {
                continue;
            }
            let purpose = Purpose::Rerun { first_worker: String::new(), since_ms: 0 };
            let job = Job { is_fresh: true, ..Job::new(vec![history.task()], purpose, policy) };
            let (mut done, mut news) = (Done::default(), Survey::new());
            self.attempt(&job, 0, self.admission.enter().await, queue, &mut done).await?;
            for key in &done.records {
                records::merge(&mut news, self.sweep.read_key(key).await?);
            }
            let rerun = news.remove(&history.name).filter(|it| it.was_rerun());
            history.merge(rerun.ok_or_else(|| Error::Machine {
                action: format!("tell whether seed {} was run with these files", history.name),
                cause: std::io::Error::other("it gives no result here"),
            })?);
            marks = origin.confirmed_marks(&layers, &self.sweep);
        }
        Ok(())
    }

    async fn may_rest_on_others(&self, history: &History, origin: &Origin) -> Result<bool> {
        let Some((copy, result)) = history.copies().next() else {
            return Ok(matches!(history.state(), State::Screened(_)));
        };
        match traces::inputs(&self.sweep.store, copy, &result.parts).await {
            Err(error) if error.is_damage() => Ok(true),
            seen => Ok(!origin.has_seen(&seen?)),
        }
    }
}
