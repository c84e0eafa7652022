//! Folds a sweep's facts into the [`History`] of each run, and follows the ledger for more.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_inputs::Hash;
use tidelock_ledger::{Attempt, BlobCopy, Body, Fact, Follower, Held, Holdings, Id, Ledger};
use tidelock_ledger::{DamagedFact, OnDamage, Reading};
use tidelock_ledger::{Order, Reason, Runs, Standing, Subject, Topic};

use crate::attempt::{Entry, digest_of};
use crate::feed::Feed;
use crate::history::Keeping;
use crate::reach::{OnLoss, PARALLEL_LOOKS};
use crate::store::SHELF_PATIENCE;
use crate::{Error, History, Result, RunName, Survey, Sweep};

/// Its futures may be dropped at any point, and lose nothing by that. A new one reads around [`damage`](Self::damage).
pub struct Watch {
    follower: Follower,
    fold: Fold,
}

#[derive(Default)]
pub struct Fold {
    pub survey: Survey,
    /// Its blobs list only the runs that are `located`.
    pub holdings: Holdings,
    located: Located,
    /// The blobs of which no shelf showed a copy when this process last asked.
    unreachable: BTreeSet<Hash>,
    /// The runs that have changed since that was last told. `None` while nobody wants to know.
    changed: Option<BTreeSet<RunName>>,
}

/// The runs whose places in their blobs are remembered, which takes more memory than all else.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Located {
    #[default]
    None,
    Seed(u64),
    All,
}

impl Watch {
    /// It has read nothing yet.
    pub fn new(ledger: &Arc<dyn Ledger>, sweep: Hash) -> Self {
        Self::locating(Located::All, ledger, sweep)
    }

    pub fn locating(located: Located, ledger: &Arc<dyn Ledger>, sweep: Hash) -> Self {
        Self {
            follower: ledger.follow(Topic::Runs(sweep)).on_damage(OnDamage::GoOn),
            fold: Fold { located, ..Fold::default() },
        }
    }

    pub fn damage(&self) -> impl Iterator<Item = DamagedFact> {
        self.follower.damage()
    }

    pub fn has_given_up_facts(&self) -> bool {
        self.follower.given_up() > 0
    }

    /// For a command that gives a verdict or deletes, and so fails if any fact is damaged, now or later.
    fn requiring_all_facts(self) -> Result<Self> {
        if let Some(damaged) = self.damage().next() {
            return Err(damaged.error().into());
        }
        Ok(Self { follower: self.follower.on_damage(OnDamage::Fail), ..self })
    }

    /// A seed that is only requested takes no memory, and is not among these.
    pub fn survey(&self) -> &Survey {
        &self.fold.survey
    }

    pub fn into_survey(self) -> Survey {
        self.fold.survey
    }

    pub fn into_parts(self) -> (Follower, Fold) {
        (self.follower, self.fold)
    }

    pub fn history(&self, run: &RunName) -> History {
        Arc::unwrap_or_clone(self.survey().history(run))
    }

    pub fn holdings(&self) -> &Holdings {
        &self.fold.holdings
    }

    /// Reads all that has been committed. Returns the whole histories of the runs that have changed.
    pub async fn catch_up(&mut self) -> Result<Vec<History>> {
        self.fold.changed.get_or_insert_default();
        self.read().await.map(|()| self.news())
    }

    /// The same, but waits until some run has changed.
    pub async fn more(&mut self) -> Result<Vec<History>> {
        while self.fold.changed.get_or_insert_default().is_empty() {
            self.follower.more().await?.into_iter().for_each(|fact| self.fold.apply(fact));
        }
        Ok(self.news())
    }

    pub async fn read(&mut self) -> Result<()> {
        Ok(self.follower.catch_up(|fact| self.fold.apply(fact)).await?)
    }

    /// Reads at least the facts that bear on `subject`. What it then says of anything else may be incomplete.
    pub(crate) async fn read_about(&mut self, sweep: &Sweep, subject: Subject) -> Result<()> {
        let Some(facts) = sweep.store.ledger.look_up(sweep.id, subject).await? else {
            return self.read().await;
        };
        for fact in facts.into_iter().filter(|fact| fact.check().is_ok()) {
            self.fold.apply(fact);
        }
        Ok(())
    }

    fn news(&mut self) -> Vec<History> {
        self.fold.take_changed().iter().map(|run| self.history(run)).collect()
    }

    /// Takes in what this process has found, whether or not the ledger has been told.
    pub(crate) fn assume(&mut self, bodies: &[Body]) {
        bodies.iter().for_each(|body| self.fold.apply(Fact::of_fleet(body.clone())));
    }

    /// The copies from which a run could be read, each with the run's place in it. Those that count come
    /// first, and then those that are lost, since they may be back.
    pub(crate) fn copies_of(&self, history: &History) -> Vec<(BlobCopy, Held)> {
        let (holdings, run, mut found) = (self.holdings(), (&history.name).into(), Vec::new());
        for trace in history.valid_traces() {
            let Some(holding) = holdings.get(trace.blob) else { continue };
            for held in
                holding.blob.iter().flat_map(|blob| &blob.runs).filter(|held| held.run == run)
            {
                let has_room =
                    |copy: &&BlobCopy| !held.range.is_empty() && held.range.end <= copy.bytes;
                found.extend(
                    holding.copies.iter().filter(has_room).map(|copy| (copy.clone(), held.clone())),
                );
            }
        }
        found.retain(|(copy, _)| {
            matches!(holdings.standing(copy.id), Standing::Sound | Standing::Lost(_))
        });
        found.sort_by_key(|(copy, _)| holdings.standing(copy.id) != Standing::Sound);
        found
    }
}

impl Fold {
    /// The runs that have changed since the last call.
    pub fn take_changed(&mut self) -> BTreeSet<RunName> {
        self.changed.replace(BTreeSet::new()).unwrap_or_default()
    }

    pub fn apply(&mut self, mut fact: Fact) {
        match fact.body {
            Body::Attempt(Attempt { run, id, event }) => {
                let (Some(entry), run) = (Entry::of_fact(id, event), run.into()) else { return };
                note(&mut self.changed, &run);
                return self.survey.update(run, |history| history.add(entry));
            }
            Body::Order(Order { runs: Runs::Chosen(runs), .. }) => {
                return runs.into_iter().for_each(|run| self.survey.owe(run.into()));
            }
            Body::Blob(ref mut blob) => {
                for Held { run, digest, range, .. } in &blob.runs {
                    let (run, bytes) = (run.clone().into(), range.end.saturating_sub(range.start));
                    note(&mut self.changed, &run);
                    self.survey.add_trace(run, blob.hash, digest_of(*digest), bytes);
                }
                let located = self.located;
                blob.runs
                    .retain(|held| [Located::All, Located::Seed(held.run.seed)].contains(&located));
            }
            _ => {}
        }
        if let Some(blob) = self.holdings.apply(&fact) {
            self.update_keeping(blob);
        }
    }

    pub fn set_unreachable(&mut self, blobs: BTreeSet<Hash>) {
        let changed = &self.unreachable ^ &blobs;
        self.unreachable = blobs;
        changed.into_iter().for_each(|blob| self.update_keeping(blob));
    }

    fn update_keeping(&mut self, blob: Hash) {
        for blob in Vec::from_iter(self.holdings.continuations_of(blob).chain([blob])) {
            let keeping = match (self.own_keeping(blob), self.holdings.beginning_of(blob)) {
                (Keeping::Kept, Some(beginning)) => self.own_keeping(beginning),
                (keeping, _) => keeping,
            };
            self.survey.set_keeping(blob, keeping, |run| note(&mut self.changed, run));
        }
    }

    fn own_keeping(&self, blob: Hash) -> Keeping {
        match keeping_of(&self.holdings, blob) {
            Keeping::Kept if self.unreachable.contains(&blob) => Keeping::Unreachable,
            keeping => keeping,
        }
    }
}

fn note(changed: &mut Option<BTreeSet<RunName>>, run: &RunName) {
    changed.iter_mut().for_each(|changed| _ = changed.insert(run.clone()));
}

/// The best that any copy of `blob` does.
fn keeping_of(holdings: &Holdings, blob: Hash) -> Keeping {
    let copies = holdings.get(blob).into_iter().flat_map(|holding| &holding.copies);
    let each = copies.map(|copy| match holdings.standing(copy.id) {
        Standing::Sound => Keeping::Kept,
        Standing::Doomed(Reason::Expired) | Standing::Deleted(Reason::Expired) => Keeping::Expired,
        Standing::Lost(problem) => Keeping::Lost(problem.into()),
        Standing::Doomed(Reason::Spare) | Standing::Deleted(Reason::Spare) => Keeping::Gone,
    });
    each.min().unwrap_or(Keeping::Gone)
}

pub fn loss_of(copy: Id, problem: impl ToString) -> Body {
    Body::Lost { copy, loss: Id::random(), problem: problem.to_string() }
}

impl Sweep {
    /// What a user is to be told of each run. Also returns any damage to its facts, the store's rollback, or the outage that makes
    /// some runs unreachable.
    pub async fn survey(&self) -> Result<(Survey, Option<Error>)> {
        let mut receipt = self.receipt();
        let (mut watch, _) = self.watch_with_losses(Located::None).await?;
        self.scrub(&mut watch).await?;
        let (follower, fold) = watch.into_parts();
        let damage = follower.damage().next().map(|damaged| damaged.error().into());
        let feed = Feed::new(follower, fold, drop);
        let outage = self.reach(&feed, |_| true, SHELF_PATIENCE, OnLoss::Remember).await?;
        let survey = std::mem::take(&mut feed.fold.lock().survey);
        let rollback = receipt.renew(&survey);
        Ok((survey, damage.or(rollback).or(outage)))
    }

    /// Reads the ledger, and no trace. It writes nothing.
    pub async fn watch(&self) -> Result<Watch> {
        self.watch_around_damage().await?.requiring_all_facts()
    }

    /// The same, for a repair.
    pub async fn watch_around_damage(&self) -> Result<Watch> {
        Ok(self.watch_with_losses(Located::All).await?.0)
    }

    /// The same, for a command that makes lost runs again. It tells the ledger of any that it finds.
    pub async fn watch_noting_losses(&self, located: Located) -> Result<Watch> {
        let (watch, losses) = self.watch_with_losses(located).await?;
        let watch = watch.requiring_all_facts()?;
        self.commit(losses).await.map(|()| watch)
    }

    /// No keeper audits the shelf of a folder or a bucket, so each command compares its names and sizes with
    /// the ledger. This also returns the losses that it has found so.
    pub(crate) async fn watch_with_losses(&self, located: Located) -> Result<(Watch, Vec<Body>)> {
        let mut watch = Watch::locating(located, &self.store.ledger, self.id);
        watch.read().await?;
        let Some(embedded) = self.store.embedded() else { return Ok((watch, Vec::new())) };
        let identity = |copy: &BlobCopy| (copy.id, copy.blob, copy.bytes);
        let listed = BTreeSet::from_iter(embedded.shelved().await?.iter().map(identity));
        let is_sound = |watch: &Watch, copy| watch.holdings().standing(copy) == Standing::Sound;
        let is_doubted =
            |copy: &&BlobCopy| is_sound(&watch, copy.id) && !listed.contains(&identity(copy));
        let doubted = watch.holdings().copies().filter(is_doubted).cloned().collect();
        let mut flawed = self.flaws_among(doubted).await?;
        if !flawed.is_empty() {
            // A deletion may have been ordered, and carried out, while the shelf was listed.
            watch.read().await?;
        }
        flawed.retain(|(copy, _)| is_sound(&watch, *copy));
        let losses =
            Vec::from_iter(flawed.into_iter().map(|(copy, problem)| loss_of(copy, problem)));
        watch.assume(&losses);
        Ok((watch, losses))
    }

    /// Asks for each of `copies` by name, since a listing may end early. Returns those that are missing, or of another size.
    async fn flaws_among(
        &self,
        copies: Vec<BlobCopy>,
    ) -> Result<Vec<(Id, tidelock_ledger::Error)>> {
        let look = |copy: BlobCopy| async move {
            match self.store.shelves.read(&copy, Some(0..1)).await.into() {
                Reading::Sound(_) => Ok(None),
                Reading::Damaged(problem) => Ok(Some((copy.id, problem))),
                Reading::Unknown(error) => Err(error),
            }
        };
        let looks: Vec<_> =
            stream::iter(copies).map(look).buffered(PARALLEL_LOOKS).try_collect().await?;
        Ok(looks.into_iter().flatten().collect())
    }

    /// It may read all the sweep's facts, so a caller that wants several histories keeps a [`Watch`].
    pub async fn history(&self, run: &RunName) -> Result<History> {
        let mut watch = Watch::locating(Located::None, &self.store.ledger, self.id);
        watch.read_about(self, Subject::Seed(run.seed)).await.map(|()| watch.history(run))
    }
}
