//! The audit: a duty of the elected keeper, which compares the shelves with the ledger and mends them.
//!
//! It follows the ledger and probes each shelf, and keeps what it learns in an [`Inventory`]. The
//! rules in [`steps`] say what is to be done for a blob, and [`chores`] does that. A blob is held against
//! the rules only when something has changed for it, and only a few [`sweeps`] are in memory at a time.
//! A keeper goes through all sweeps once, and checks every copy's size, when it begins to vote. It keeps that up while it
//! stands by, so an election costs only the sweeps that need mending.
//!
//! It also lists and deletes [`stores`], applies the [`retention`], does the [`clearing`] after that, and looks for [`strays`].

mod calls;
mod chores;
mod claims;
mod clearing;
mod confirming;
mod divergence;
mod inventory;
mod mirrors;
mod report;
pub(crate) mod retention;
mod ring;
mod rotation;
mod screening;
mod shelves;
mod steps;
mod stores;
mod strays;
mod sweeps;
#[cfg(test)]
mod tests;
mod work;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::FutureExt;
use tidelock_ledger::{
    Body, CopyMark, Fact, Follower, Hash, Id, Ledger, OnDamage, Result, Shelves, Topic,
};
use tidelock_store::Census;
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

pub use self::calls::{checked_report, read_everything, report, retire};
pub(crate) use self::calls::{join, list, mirror};
use self::inventory::Inventory;
use self::mirrors::Mirrors;
pub use self::report::{Condition, Report, ShelfReport};
pub use self::retention::{pattern_of, suspension};
use self::ring::Ring;
use self::screening::BucketListing;
pub use self::stores::{Contents, StoreReport, delete, retain, stores};
use crate::keeper::{Duty, Inputs, MakeDuty, OwnLedger, Standby, Term};
use crate::shelves::Wire;
use crate::wire::Position;
use crate::{Plan, Server, locked};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_PATIENCE: Duration = Duration::from_secs(3);
/// How soon a shelf that has joined is probed.
const JOIN_INTERVAL: Duration = Duration::from_millis(200);
const READINESS_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// So many small copies are made at once for each shelf. A large one counts as several.
const TRANSFERS_PER_SHELF: usize = 8;
const LARGE_TRANSFER: u32 = 4;
/// So many of all copies pass through the keeper.
const RELAYS_AT_ONCE: usize = 4;

struct Audit {
    ledger: Arc<dyn Ledger>,
    /// The same ledger, which also tells which sweeps have changed.
    own: Arc<OwnLedger>,
    /// The fleet's bucket, if it has no shelves.
    bucket: Option<Arc<dyn Shelves>>,
    /// What the ids of this fleet's copies in that bucket begin with.
    mark: CopyMark,
    bucket_listing: tokio::sync::Mutex<Option<BucketListing>>,
    wire: Wire,
    /// Whoever holds it may take the other locks, but not the other way round.
    inventory: Mutex<Inventory>,
    /// How far the catalog has been applied.
    catalog: Mutex<Follower>,
    catalog_read: SetOnce<()>,
    /// The same for each open sweep.
    followers: Mutex<BTreeMap<Hash, Follower>>,
    /// Up to here in the keeper's journal it has heard which sweeps the facts are about.
    heard: Mutex<Position>,
    /// The sweeps that are to be read at once.
    urgent: Mutex<Ring>,
    has_work: Notify,
    /// When each status first asked that is still waiting for sizes to be checked.
    size_demands: Mutex<HashMap<Id, Instant>>,
    transfers: Semaphore,
    relays: Semaphore,
    census: Census,
    inputs: Inputs,
    /// Has the retention applied, and deleted stores cleared away, at once.
    chores_of_stores: Notify,
    retention: Mutex<retention::Memory>,
    strays: Mutex<strays::Schedule>,
    mirrors: Mirrors,
    /// Has each shelf probed again at once.
    probe_now: Notify,
    /// Held from the check that a shelf can be spared until it is retired.
    retiring: tokio::sync::Mutex<()>,
}

/// The audit of the fleet of `plan`, which is a keeper's. `bucket` is the one that it names, if any.
pub fn duty(plan: &Plan, bucket: Option<Arc<dyn Shelves>>) -> std::io::Result<MakeDuty> {
    let (wire, planned) = (Wire::new(&plan.credentials)?, plan.shelves.clone());
    let mark = CopyMark::of_fleet(&plan.fleet);
    Ok(Box::new(move |term: Term| {
        let audit = Arc::new(Audit {
            mirrors: Mirrors::new(term.ledger.clone(), wire.clone()),
            catalog: term.ledger.follow(Topic::Catalog).on_damage(OnDamage::GoOn).into(),
            catalog_read: SetOnce::new(),
            heard: term.own.facts.position().into(),
            census: Census::new(term.ledger.clone()),
            inputs: term.inputs,
            chores_of_stores: Notify::new(),
            retention: Mutex::default(),
            strays: Mutex::default(),
            ledger: term.ledger,
            own: term.own,
            inventory: Inventory::new(&planned, bucket.is_some(), Instant::now()).into(),
            bucket: bucket.clone(),
            mark,
            bucket_listing: None.into(),
            wire: wire.clone(),
            followers: Mutex::default(),
            urgent: Mutex::default(),
            has_work: Notify::new(),
            size_demands: Mutex::default(),
            transfers: Semaphore::new(0),
            relays: Semaphore::new(RELAYS_AT_ONCE),
            probe_now: Notify::new(),
            retiring: tokio::sync::Mutex::default(),
        });
        let task = audit.clone().stand_by().boxed();
        let begin_term = Box::new(move || {
            let seat = Seat { audit: audit.clone(), taken_at: Instant::now() };
            Duty { routes: calls::routes(audit.clone()), task: seat.hold().boxed() }
        });
        Standby { task, begin_term }
    }))
}

/// The audit mends for as long as this lasts. A step that is under way then is finished.
struct Seat {
    audit: Arc<Audit>,
    taken_at: Instant,
}

impl Seat {
    /// Returns only if one of its tasks has panicked.
    async fn hold(self) {
        self.audit.inventory().take_office(self.taken_at);
        self.audit.has_work.notify_one();
        let mut tasks = JoinSet::new();
        tasks.spawn(self.audit.clone().clear_forever());
        tasks.spawn(self.audit.clone().find_strays_forever());
        tasks.join_next().await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        // The next term may have begun already.
        self.audit.inventory().elected_at.take_if(|at| *at == self.taken_at);
    }
}

impl Audit {
    fn inventory(&self) -> MutexGuard<'_, Inventory> {
        locked(&self.inventory)
    }

    /// Returns only if one of its tasks has panicked.
    async fn stand_by(self: Arc<Self>) {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().work());
        tasks.spawn(self.clone().follow_catalog());
        tasks.spawn(self.clone().follow_deletions());
        tasks.spawn(self.clone().keep_ready());
        let mut probed = BTreeSet::new();
        while tasks.try_join_next().is_none() {
            for shelf in self.inventory().shelves.values() {
                if probed.insert(shelf.server.name.clone()) {
                    self.transfers.add_permits(TRANSFERS_PER_SHELF);
                    tasks.spawn(self.clone().probe(shelf.server.clone()));
                    tasks.spawn(self.clone().confirm_forever(shelf.server.clone()));
                }
            }
            sleep(JOIN_INTERVAL).await;
        }
    }

    /// Reads what the first status of a term would have to wait for, and frees what the elected keeper has cleared away.
    async fn keep_ready(self: Arc<Self>) {
        let mut released = 0;
        loop {
            drop(self.census.with_needs().await);
            sleep(READINESS_INTERVAL).await;
            let mut inventory = self.inventory();
            let forgotten = inventory.deleted.len() - inventory.departing.len();
            if inventory.elected_at.is_none()
                && std::mem::replace(&mut released, forgotten) != forgotten
            {
                inventory.release_deleted();
            }
        }
    }

    fn apply(&self, fact: &Fact) {
        let (mut inventory, now) = (self.inventory(), Instant::now());
        match (fact.sweep, &fact.body) {
            (Some(sweep), _) if inventory.has_forgotten(sweep) => {}
            (Some(sweep), Body::Named(_)) if !inventory.is_known(sweep) => {
                inventory.fall_behind(sweep, now);
                inventory.overdue.push(sweep);
                if self.catalog_read.initialized() {
                    self.read_soon(&mut inventory, sweep);
                }
            }
            _ => inventory.apply(fact, now),
        }
    }

    async fn commit(&self, facts: Vec<Fact>) -> Result<()> {
        self.ledger.commit(facts.clone()).await?;
        facts.iter().for_each(|fact| self.apply(fact));
        Ok(())
    }

    /// Applies every fact of the catalog that has been committed by now.
    async fn read_catalog(&self) -> Result<()> {
        let mut follower = locked(&self.catalog).clone();
        follower.catch_up(|fact| self.apply(&fact)).await?;
        *locked(&self.catalog) = follower;
        self.catalog_read.set(()).ok();
        self.has_work.notify_one();
        Ok(())
    }

    async fn follow_catalog(self: Arc<Self>) {
        loop {
            let Err(error) = self.follow_catalog_until_error().await;
            warn!(%error, "the audit can't read the ledger");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow_catalog_until_error(&self) -> Result<std::convert::Infallible> {
        self.read_catalog().await?;
        let mut follower = locked(&self.catalog).clone();
        loop {
            follower.more().await?.iter().for_each(|fact| self.apply(fact));
            *locked(&self.catalog) = follower.clone();
        }
    }

    /// Returns a time by which it had heard of every fact that was committed before the call.
    async fn catch_up(&self) -> Result<Instant> {
        // At the start of a term, a thousand callers would each read the whole catalog.
        self.catalog_read.wait().await;
        self.read_catalog().await?;
        self.hear_news();
        Ok(Instant::now())
    }

    async fn probe(self: Arc<Self>, shelf: Server) {
        loop {
            let (wanted, began) = (self.probe_now.notified(), Instant::now());
            let answer = self.wire.state(&shelf, PROBE_PATIENCE).await;
            let answer = answer.map_err(|error| error.to_string());
            self.inventory().probed(&shelf.name, answer, began, Instant::now());
            timeout(PROBE_INTERVAL, wanted).await.ok();
        }
    }
}
