//! Deletes the stores that the retention lets go. In doubt it keeps them.
//!
//! A store is idle from the time at which keepers noted that it had its present orders and results, and never from before
//! a doubt or a restore. The date of a submitter or a worker can only make that later, but for a store that has not been
//! used since keepers of 0.11.0 held it.

use std::collections::HashSet;
use std::time::Duration;

use glob::Pattern;
use tidelock_ledger::{Body, Catalog, Error, Fact, Hash, Id, Note, Result, Retention};
use tidelock_ledger::{Topic, number_of};
use tidelock_store::{StoreEntry, is_letter_of_name};
use tokio::time::Instant;
use tracing::{info, warn};

use super::Audit;
use super::stores::{Contents, DELETIONS_AT_ONCE};
use crate::keeper::FleetTime;
use crate::locked;

/// After its start a keeper deletes nothing for so long, or for the retention's age if that is less. Its disk may be an
/// old snapshot, which only the receipts of a shelf or a client can show.
const GRACE: Duration = Duration::from_hours(1);
/// The keepers' date may gain this part of the retention's age at once, and at least [`LEAST_STEP`].
const STEP_PART: u32 = 10;
const LEAST_STEP: Duration = Duration::from_secs(2);
/// The ledger gets the date after each such step, but no more often than this.
const LEAST_DATING_PERIOD: Duration = Duration::from_hours(1);
/// After a restore every store needs a note.
const NOTES_AT_ONCE: usize = 1024;

/// What the retention remembers between its looks.
#[derive(Default)]
pub(super) struct Memory {
    /// Whether the owner has set it through this keeper.
    is_fresh: bool,
    /// The fleet's time at the last look, and when that was asked for.
    last_look: Option<(FleetTime, Instant)>,
}

/// A retention that is in force.
pub(crate) struct Rule {
    pub after: Duration,
    kept: Vec<Pattern>,
}

/// Parses one pattern of `--keep`. Refuses one that no store's name can match, since it would keep nothing.
pub fn pattern_of(text: &str) -> std::result::Result<Pattern, String> {
    let pattern =
        Pattern::new(text).map_err(|error| format!("{text:?} is no pattern: {}", error.msg))?;
    let is_possible = |letter: &char| is_letter_of_name(*letter) || "@*?[!]".contains(*letter);
    match text.chars().find(|letter| !is_possible(letter)) {
        None if text.is_empty() => Err("an empty pattern matches no store".into()),
        None => Ok(pattern),
        Some(letter) => Err(format!("{text:?} matches no store, since no name has {letter:?}")),
    }
}

/// Says why the retention of `fleet` deletes nothing, though it is set to.
pub fn suspension(fleet: &Catalog) -> Option<String> {
    Rule::of(fleet).err()
}

impl Rule {
    /// Returns `None` if the retention is off, and an error if it is suspended.
    pub fn of(fleet: &Catalog) -> std::result::Result<Option<Self>, String> {
        let Retention { delete_after, kept, .. } = fleet.retentions().merged();
        let Some(after) = delete_after else { return Ok(None) };
        if fleet.retentions().is_doubted() {
            return Err("the keepers were restored or long down, or their date has jumped".into());
        }
        let kept =
            kept.iter().map(|text| pattern_of(text)).collect::<std::result::Result<_, _>>()?;
        Ok(Some(Self { after, kept }))
    }

    /// Returns the Unix time from which it lets `store` go, if that has been idle since `idle_ms`.
    pub fn deadline_ms(&self, store: &StoreEntry, idle_ms: u64) -> Option<u64> {
        let name = store.name.split('@').next().unwrap_or_default();
        let (id, whole) = (store.id.to_string(), format!("{name}@{}", store.id));
        let matches = |pattern: &Pattern| {
            let digits = pattern.as_str().strip_prefix(name).and_then(|it| it.strip_prefix('@'));
            [name, &store.name, &whole].iter().any(|name| pattern.matches(name))
                || digits.is_some_and(|digits| id.starts_with(digits))
                || pattern.matches(&tidelock_store::name_with_id(name, store.id))
        };
        let is_kept = store.standing_orders > 0 || self.kept.iter().any(matches);
        let after_ms = self.after.as_millis().try_into().unwrap_or(u64::MAX);
        (!is_kept).then(|| idle_ms.saturating_add(after_ms))
    }
}

fn activity_of(store: &StoreEntry, contents: &Contents) -> u64 {
    store.usage.orders.wrapping_add(contents.results).wrapping_add(store.usage.doubts)
}

/// Returns the Unix time from which `store` counts as idle, or `None` if keepers must note that first. It is about
/// `now_ms`.
pub(crate) fn idle_since_ms(store: &StoreEntry, contents: &Contents, now_ms: u64) -> Option<u64> {
    let dates = [store.last_order_ms, contents.last_result_ms].into_iter().flatten();
    match store.usage.idle {
        Some((activity, since_ms)) => (activity == activity_of(store, contents))
            .then(|| dates.filter(|&at_ms| at_ms <= now_ms).fold(since_ms, u64::max)),
        None if store.usage.is_noted || store.usage.doubts != 0 => None,
        None => dates.max().filter(|&at_ms| at_ms <= now_ms),
    }
}

/// Returns the note that `store` is idle `now`, which must be no earlier than the reading of the store.
pub(crate) fn note_of_idleness(store: &StoreEntry, contents: &Contents, now: FleetTime) -> Fact {
    let note = Note::Idle { activity: activity_of(store, contents), since_ms: now.latest_ms };
    Fact::of_sweep(store.id, Body::Note(note))
}

impl Audit {
    /// Makes `wanted` the retention, unless its version is taken.
    pub(super) async fn set_retention(&self, wanted: &Retention) -> Result<()> {
        for text in wanted.kept.iter().filter(|_| wanted.delete_after.is_some()) {
            pattern_of(text).map_err(Error::Refused)?;
        }
        self.own.note_restore().await?;
        loop {
            let end = (Topic::Fleet, self.own.end_of(Topic::Fleet).await?);
            let fleet = self.ledger.catalog_of_fleet().await?;
            let Some(fact) = fleet.retentions().replacement(wanted) else {
                return Ok(());
            };
            if fact.encode().len() > tidelock_ledger::MAX_FACT_BYTES {
                return Err(Error::Refused("the patterns are too long".into()));
            }
            let date = Note::Dated { at_ms: self.own.fleet_time().await?.latest_ms }.of_fleet();
            self.own.commit_unless_changed(&[fact, date], end).await?;
            *locked(&self.retention) = Memory { is_fresh: true, last_look: None };
        }
    }

    /// Returns the stores that have no standing order, and of which the audit has read all.
    async fn idle_stores(&self) -> Result<Vec<(StoreEntry, Contents)>> {
        let mut stores = self.census.with_orders().await?.stores();
        stores.retain(|store| store.standing_orders == 0);
        let heard = self.catch_up().await?;
        let inventory = self.inventory();
        stores.retain(|store| !inventory.is_behind(store.id, heard));
        let with_contents = |store: StoreEntry| {
            let contents = inventory.results_of(store.id)?;
            Some((store, contents))
        };
        Ok(stores.into_iter().filter_map(with_contents).collect())
    }

    /// Notes the time for each store that has fallen idle, whether or not a retention is set.
    pub(super) async fn note_idle_stores(&self) -> Result<()> {
        let (mut stores, now_ms) = (self.idle_stores().await?, tidelock_store::unix_time_ms());
        stores.retain(|(store, contents)| idle_since_ms(store, contents, now_ms).is_none());
        if stores.is_empty() {
            return Ok(());
        }
        let now = self.own.fleet_time().await?;
        for stores in stores.chunks(NOTES_AT_ONCE) {
            let notes =
                stores.iter().map(|(store, contents)| note_of_idleness(store, contents, now));
            self.ledger.commit(notes.collect()).await?;
        }
        Ok(())
    }

    /// Returns the retention, unless it is off or suspended, or a journal is skipped.
    pub(super) async fn rule_in_force(&self) -> Result<Option<Rule>> {
        self.own.note_restore().await?;
        let census = self.census.now().await?;
        Ok(Rule::of(&census.fleet).ok().flatten().filter(|_| !census.is_in_doubt()))
    }

    /// Returns the fleet's time, unless that has jumped since the last look. It then suspends the retention.
    ///
    /// A keeper's first look has only the ledger's last date to go by. A long gap there may also mean that the keepers
    /// were down, so that nobody could use a store, or that their disks are old snapshots.
    async fn steady_time(&self, rule: &Rule) -> Result<Option<FleetTime>> {
        let (asked_at, now) = (Instant::now(), self.own.fleet_time().await?);
        let dated_ms = self.census.now().await?.fleet.retentions().dated_ms;
        let gain_on = |then_ms| Duration::from_millis(now.earliest_ms.saturating_sub(then_ms));
        let step = rule.after / STEP_PART;
        let period = step.max(LEAST_DATING_PERIOD);
        let last_look = locked(&self.retention).last_look;
        let has_jumped = match last_look {
            Some((then, at)) => gain_on(then.latest_ms) > at.elapsed() + step.max(LEAST_STEP),
            None => dated_ms.is_some_and(|then_ms| gain_on(then_ms) > 2 * period),
        };
        let is_dated =
            |then_ms: u64| Duration::from_millis(then_ms.abs_diff(now.latest_ms)) < period;
        if has_jumped {
            warn!("the keepers' date has jumped, so the retention is suspended");
            let doubt = number_of(Hash::of(&Id::random().0));
            self.ledger.commit(vec![Note::RetentionDoubted { doubt }.of_fleet()]).await?;
        } else if !dated_ms.is_some_and(is_dated) {
            self.ledger.commit(vec![Note::Dated { at_ms: now.latest_ms }.of_fleet()]).await?;
        }
        locked(&self.retention).last_look = Some((now, asked_at));
        Ok((!has_jumped).then_some(now))
    }

    /// Returns the sweeps that the retention lets go now. Those that have lost the race for a name precede its holder.
    async fn due_sweeps(&self) -> Result<Vec<Hash>> {
        let Some(rule) = self.rule_in_force().await? else { return Ok(Vec::new()) };
        let Some(now) = self.steady_time(&rule).await? else { return Ok(Vec::new()) };
        let is_fresh = locked(&self.retention).is_fresh;
        if !is_fresh && self.inventory().began.elapsed() < GRACE.min(rule.after) {
            return Ok(Vec::new());
        }
        let mut due = Vec::new();
        for (store, contents) in self.idle_stores().await? {
            let idle_ms = idle_since_ms(&store, &contents, now.earliest_ms);
            let deadline_ms = idle_ms.and_then(|idle_ms| rule.deadline_ms(&store, idle_ms));
            if deadline_ms.is_some_and(|deadline_ms| deadline_ms <= now.earliest_ms) {
                due.extend(store.rivals.into_iter().chain([store.id]));
            }
        }
        Ok(due)
    }

    /// Deletes some of the stores that the retention lets go. Returns whether there were any.
    pub(super) async fn apply_retention(&self) -> Result<bool> {
        let mut due = self.due_sweeps().await?;
        due.truncate(DELETIONS_AT_ONCE);
        if due.is_empty() {
            return Ok(false);
        }
        // The decision that counts comes after the snapshots, so the commit fails if any of its grounds has changed.
        let (fleet, stores) = (self.own.end_of(Topic::Fleet).await?, self.snapshots(&due).await?);
        let still_due = HashSet::<Hash>::from_iter(self.due_sweeps().await?);
        let stores = stores.into_iter().zip(due).filter(|(_, sweep)| still_due.contains(sweep));
        let stores = Vec::from_iter(stores.map(|(store, _)| store.and_fleet(fleet)));
        for store in &stores {
            info!(store = store.name, "deleting a store by the retention");
        }
        self.own.delete(stores, None).await.map(|()| true)
    }
}
