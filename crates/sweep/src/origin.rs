//! The submitter's own files, and whether they are those of the store.
//!
//! Anybody may have written a layer. To compare it with this machine's files would tell its writer
//! whether a guess at one of them is right. So a layer is compared only with what guests have *seen* in
//! runs on this machine, which a sweep uploads in any case. An answer in a layer is *confirmed* once a
//! guest has been given the same one here. The user's cache remembers which answers have been
//! given, and those may be compared again. For any other, those runs of its layer that the user has
//! chosen (`choice.rs`) are made here once more.
//!
//! Guests here are shown no other answer from the store. A forged one could be a program that reads our
//! secrets, which we would then upload as inputs.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidelock_inputs::{Change, Fact, Family, Hash, Listing, Name, Source};
use tidelock_runner::user_cache;
use tracing::warn;

use crate::choice::ALLOW_FILES;
use crate::identity::USE_ANOTHER;
use crate::job::{Job, Policy, Purpose};
use crate::layers::Layers;
use crate::layers::view_of;
use crate::outset::Outset;
use crate::runner::Done;
use crate::{
    Choice, Error, History, Result, RunName, Runner, State, Survey, Sweep, Watch, blocking,
};

/// The scenario and its files, on the submitter's machine.
#[derive(Clone)]
pub(crate) struct Origin {
    pub scenario: PathBuf,
    pub source: Source,
    pub side_files: Arc<[Vec<u8>]>,
    pub choice: Choice,
    outset: Arc<Outset>,
    memory: Arc<Mutex<Memory>>,
}

/// What has been found out on this machine.
#[derive(Default)]
struct Memory {
    /// It holds even if a program is rebuilt afterwards.
    seen: Arc<Listing>,
    /// The [views](view_of) that are part of it.
    views: BTreeSet<Hash>,
    /// The runs that have been made only to see what they read.
    runs: BTreeSet<RunName>,
}

impl Origin {
    /// `named` is what the scenario itself names, which counts as seen.
    pub fn new(
        scenario: PathBuf,
        source: Source,
        named: Listing,
        side_files: Vec<Vec<u8>>,
        choice: Choice,
        outset: Outset,
    ) -> Self {
        let memory = Memory { seen: named.into(), ..Memory::default() };
        Self {
            scenario,
            source,
            side_files: side_files.into(),
            choice,
            outset: outset.into(),
            memory: Arc::new(memory.into()),
        }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn seen(&self) -> Arc<Listing> {
        self.memory().seen.clone()
    }

    pub fn saw(&self, listing: &Listing) -> Result<()> {
        let Memory { seen, views, .. } = &mut *self.memory();
        if listing.iter().any(|(question, path, fact)| seen.get(question, path) != Some(fact)) {
            Arc::make_mut(seen).merge(listing)?;
        }
        views.insert(view_of(listing));
        Ok(())
    }

    /// Fails if a file that guests have seen here has changed since. What `run` is the first to read may
    /// then be of another build, and no plain run would see the two together.
    pub fn require_unchanged(&self, run: &RunName) -> Result<()> {
        let seen = self.seen();
        let mut changes = seen.changes(&self.source)?;
        changes.retain(|change| {
            !is_addition(change)
                && !is_size_of_unread(change, &seen)
                && Family::at(&change.path).is_none()
        });
        if changes.is_empty() {
            return Ok(());
        }
        Err(Error::refused(
            format!(
                "seed {run} needs a file that the sweep doesn't have yet, and others have changed since it began:{}",
                listed(&changes)
            ),
            format!("{USE_ANOTHER}, or put the old files back"),
        ))
    }

    /// Fails if a file of `news`, which `run` is the first to read, has changed since this command began.
    /// It may be the first of another build.
    pub fn require_older(&self, run: &RunName, news: &Listing) -> Result<()> {
        refuse_change(run, self.outset.first_change(news, &self.source))
    }

    /// The sweep's first `run` may find any build. Fails if it has missed a file that was there at the outset.
    pub fn require_no_gap(&self, run: &RunName, news: &Listing) -> Result<()> {
        let mut answers = news.iter();
        let loss =
            answers.find(|&(question, path, fact)| self.outset.is_loss(question, path, fact));
        refuse_change(run, loss.map(|(_, path, _)| path))
    }

    fn has_made(&self, run: &RunName) -> bool {
        self.memory().runs.contains(run)
    }

    fn has_view_of(&self, history: &History) -> bool {
        history.results().filter_map(|it| it.view).any(|it| self.memory().views.contains(&it))
    }

    fn has_seen(&self, listing: &Listing) -> bool {
        listing.beyond(&self.seen()) == Listing::default()
    }

    /// The folder in the user's cache that has what guests have seen here in earlier commands.
    fn memos(&self, sweep: &Sweep) -> Option<PathBuf> {
        let name = format!("{:?}", (&self.scenario, sweep.store.place(), sweep.start, sweep.id));
        Some(user_cache()?.join("seen").join(Hash::of(name.as_bytes()).to_string()))
    }

    /// If this fails, the next sweep only makes a needless run.
    pub fn remember(&self, seen: &Listing, sweep: &Sweep) {
        if let Some(memos) = self.memos(sweep).filter(|_| *seen != Listing::default()) {
            let json = serde_json::to_vec(seen).expect("it is plain data");
            fs::create_dir_all(&memos).ok();
            fs::write(memos.join(Hash::of(&json).to_string()), json).ok();
        }
    }

    /// Leaves out each family of `known` that has a member here for which `stored` has no exception.
    fn without_outgrown_families(&self, known: Listing, stored: &Listing) -> Result<Listing> {
        let mut outgrown = BTreeSet::new();
        for (question, path, _) in known.iter().filter(|(_, path, _)| Family::at(path).is_some()) {
            let mut family = Listing::default();
            family.record(&self.source, question, path)?;
            let is_covered = family.in_terms_of(stored).beyond(stored) == Listing::default();
            outgrown.extend((!is_covered).then_some(path));
        }
        Ok(known.filtered(|path, _| !outgrown.contains(path)))
    }

    /// Compares this machine's files with those answers of `stored` that it has given before.
    fn recall(&self, stored: &Listing, sweep: &Sweep) -> Result<()> {
        let files = self.memos(sweep).and_then(|it| fs::read_dir(it).ok()).into_iter().flatten();
        for bytes in files.filter_map(|file| fs::read(file.ok()?.path()).ok()) {
            let Ok(memo) = serde_json::from_slice::<Listing>(&bytes) else { continue };
            let open = memo.beyond(&self.seen());
            let known = open.beyond(&open.beyond(stored));
            let known = self.without_outgrown_families(known, stored)?;
            refuse(
                &known.filtered(|path, _| Family::at(path).is_none()).changes(&self.source)?,
                sweep,
            )?;
            if known != Listing::default() {
                self.saw(&known)?;
            }
            if self.has_seen(&memo) {
                self.saw(&memo)?;
            }
        }
        Ok(())
    }
}

/// The part of `stored` that is confirmed. Fails if another part contradicts what has been `seen`.
pub(crate) fn confirmed(stored: &Listing, seen: &Listing, sweep: &Sweep) -> Result<Listing> {
    refuse(&stored.differences(seen), sweep)?;
    Ok(stored.beyond(&stored.beyond(seen)))
}

fn refuse_change(run: &RunName, path: Option<&Name>) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    Err(Error::refused(
        format!("seed {run} needs {path}, which has changed since the sweep began"),
        format!("{USE_ANOTHER}, or give the same command again to go on with the new file"),
    ))
}

/// Whether files have only been added, such as a report beside the scenario. The sweep goes on without them.
fn is_addition(change: &Change) -> bool {
    match (&change.before, &change.now) {
        (Fact::Entries(before), Fact::Entries(now)) => {
            before.iter().all(|(name, kind)| now.get(name) == Some(kind))
        }
        (before, _) => *before == Fact::Missing,
    }
}

/// Whether only the size has changed of a file that no guest has read, such as a log that `ls -l` has passed.
fn is_size_of_unread(Change { path, before, now }: &Change, seen: &Listing) -> bool {
    let is_plain = |fact| matches!(fact, &Fact::File { executable: false, modified: None, .. });
    let mut answers = seen.iter().filter(|(_, asked, _)| *asked == path);
    is_plain(before) && is_plain(now) && answers.all(|(.., fact)| !matches!(fact, Fact::Blake3(_)))
}

fn listed(changes: &[Change]) -> String {
    changes.iter().take(20).map(|change| format!("\n  {change}")).collect()
}

pub(crate) fn refuse(changes: &[Change], sweep: &Sweep) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    Err(Error::refused(
        format!("the sweep in {} was started with other files:{}", sweep.store, listed(changes)),
        format!("{USE_ANOTHER}, or leave out the scenario to go on with the stored files"),
    ))
}

impl Runner {
    /// Finds any file that has changed since a layer was added. Returns the layers.
    pub(crate) async fn confirm_layers(&self) -> Result<Option<Layers>> {
        self.confirm_layers_showing(async || self.bundle.listing().await).await
    }

    /// Guests get the answers that are `shown` before those of this machine.
    pub(crate) async fn confirm_layers_showing(
        &self,
        shown: impl AsyncFn() -> Result<Arc<Listing>>,
    ) -> Result<Option<Layers>> {
        let Some(origin) = &self.origin else { return Ok(None) };
        let (layers, mut is_misled) = (self.bundle.layers().await?, false);
        let exceptions = layers.listing.exceptions();
        if !origin.has_seen(&exceptions) {
            Arc::make_mut(&mut origin.memory().seen).merge(&exceptions)?;
        }
        if origin.has_seen(&layers.listing) {
            return Ok(Some(layers));
        }
        let (ours, stored, sweep) = (origin.clone(), layers.listing.clone(), self.sweep.clone());
        blocking(move || ours.recall(&stored, &sweep)).await?;
        let mut given = Listing::default();
        for layer in &layers.each {
            for run in
                layer.runs.iter().filter(|run| origin.choice.includes(run) && !origin.has_made(run))
            {
                if is_misled || origin.has_seen(&layer.listing) {
                    break;
                }
                let seen = self.look(origin, run, shown().await?, &layers).await?;
                // Only answers that prove right earn runs, or a forged layer could ask for any number.
                // One that was known before counts, since the next run may give the rest.
                let open = layer.listing.beyond(&given);
                is_misled = open.beyond(&seen) == open;
                given.merge(&seen)?;
            }
        }
        // The files that every run reads may be listed under somebody else's seed.
        if !origin.has_seen(&layers.listing) && origin.memory().views.is_empty() {
            self.look(origin, &origin.choice.sample, shown().await?, &layers).await?;
        }
        Ok(Some(layers))
    }

    /// Makes `run` only to find what its guests see. Fails if `layers` say otherwise.
    async fn look(
        &self,
        origin: &Origin,
        run: &RunName,
        shown: Arc<Listing>,
        layers: &Layers,
    ) -> Result<Listing> {
        let seen = self.dry_run(run.clone(), shown).await?.unwrap_or_default();
        confirmed(&layers.listing, &seen, &self.sweep)?;
        origin.remember(&seen, &self.sweep);
        origin.memory().runs.insert(run.clone());
        origin.saw(&seen).map(|()| seen)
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
            format!(
                "leave out --detach, or the scenario to go on with the stored files; or, {ALLOW_FILES}"
            ),
        ))
    }

    /// A layer may have answers that its runs don't confirm, if it is forged, or they are not
    /// deterministic or not chosen. A result that may rest on those is made again here, which also
    /// confirms all that have its view. If it has another view here, it gets a rerun.
    ///
    /// Results that can't be confirmed without `--allow-files` leave the survey, and the reason is returned.
    pub(crate) async fn confirm_results(
        &self,
        survey: &mut Survey,
        policy: Policy,
    ) -> Result<Option<Error>> {
        let (Some(origin), Some(layers)) = (&self.origin, self.confirm_layers().await?) else {
            return Ok(None);
        };
        let (mut refusal, mut unconfirmed) = (None, BTreeSet::new());
        if origin.has_seen(&layers.listing) {
            return Ok(None);
        }
        let mut watch = self.sweep.watch().await?;
        // The others can look only where the chosen runs have.
        let mut runs = Vec::from_iter(survey.values().map(|history| history.name.clone()));
        runs.sort_by_key(|run| !origin.choice.includes(run));
        for run in runs {
            let history = &*survey.history(&run);
            if origin.has_view_of(history)
                || !self.may_rest_on_others(history, origin, &watch).await?
            {
                continue;
            }
            if refusal.is_some() {
                unconfirmed.insert(history.name.clone());
                continue;
            }
            self.look(origin, &history.name, self.bundle.listing().await?, &layers).await?;
            if origin.has_view_of(history) {
                continue;
            }
            let job = Job::new(vec![history.task()], Purpose::Rerun, policy);
            match self.attempt(&job, self.admission.enter().await, &mut Done::default()).await {
                Err(error @ Error::Unasked { .. }) => {
                    refusal = Some(error);
                    unconfirmed.insert(history.name.clone());
                    continue;
                }
                attempted => attempted?,
            }
            let is_remade = |news: &History| news.name == history.name && origin.has_view_of(news);
            let remade = watch.catch_up().await?.into_iter().find(is_remade).ok_or_else(|| {
                Error::Machine {
                    action: format!("tell whether seed {} was run with these files", history.name),
                    cause: std::io::Error::other("it gives no result here"),
                }
            })?;
            survey.update(run, |history| *history = remade);
        }
        survey.retain(|name| !unconfirmed.contains(name));
        if let count @ 1.. = unconfirmed.len() {
            warn!(
                "the summary leaves out {count} of the store's runs, which may have seen other files"
            );
        }
        Ok(refusal)
    }

    async fn may_rest_on_others(
        &self,
        history: &History,
        origin: &Origin,
        watch: &Watch,
    ) -> Result<bool> {
        match history.state() {
            State::Screened(_) | State::Expired(_) | State::Unreachable(_) => return Ok(true),
            State::Finished(_) | State::Diverged(_) if !history.traces.is_empty() => {}
            _ => return Ok(false),
        }
        match self.sweep.seen_by(history, watch).await? {
            Some(seen) if origin.has_seen(&seen) => origin.saw(&seen).map(|()| false),
            _ => Ok(true),
        }
    }
}
