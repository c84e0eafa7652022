//! The audit: a duty of the elected keeper, which compares the shelves with the ledger and mends them.
//!
//! It follows the ledger and probes each shelf, and keeps what it learns in an [`Inventory`]. The
//! rules in [`steps`] say what is to be done for a blob, and [`chores`] does that. Nothing but facts
//! outlasts a term, so a new keeper begins by looking at every copy's size.

mod calls;
mod chores;
mod divergence;
mod inventory;
mod mirrors;
mod report;
mod rotation;
mod steps;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::FutureExt;
use tidelock_ledger::{Catalog, Fact, Follower, Ledger, OnDamage, Result, Shelves, Topic};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

pub(crate) use self::calls::{join, list, mirror};
pub use self::calls::{read_everything, report, retire};
use self::inventory::{BlobKey, Inventory};
use self::mirrors::Mirrors;
pub use self::report::{Condition, Report, ShelfReport};
use self::rotation::Rotation;
use self::steps::Case;
use crate::keeper::{Duty, MakeDuty, Term};
use crate::shelves::Wire;
use crate::{Plan, Server, locked};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_PATIENCE: Duration = Duration::from_secs(3);
/// The least time between two searches for work. A long search is followed by a longer rest.
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const BLOBS_AT_ONCE: usize = 32;
const TRANSFERS_AT_ONCE: usize = 4;

struct Audit {
    ledger: Arc<dyn Ledger>,
    /// The fleet's bucket, if it has no shelves.
    bucket: Option<Arc<dyn Shelves>>,
    wire: Wire,
    inventory: Mutex<Inventory>,
    catalog: Mutex<Catalog>,
    /// How far each topic has been applied. One is here only once it has been read to its end.
    followers: Mutex<BTreeMap<Topic, Follower>>,
    transfers: Semaphore,
    mirrors: Mirrors,
    /// Has each shelf probed again at once.
    probe_now: Notify,
    /// Held from the check that a shelf can be spared until it is retired.
    retiring: tokio::sync::Mutex<()>,
}

/// The audit of the fleet of `plan`, which is a keeper's. `bucket` is the one that it names, if any.
pub fn duty(plan: &Plan, bucket: Option<Arc<dyn Shelves>>) -> std::io::Result<MakeDuty> {
    let (wire, planned) = (Wire::new(&plan.credentials)?, plan.shelves.clone());
    Ok(Box::new(move |term: Term| {
        let audit = Arc::new(Audit {
            mirrors: Mirrors::new(term.ledger.clone(), wire.clone()),
            ledger: term.ledger,
            inventory: Inventory::new(&planned, bucket.is_some(), Instant::now()).into(),
            bucket: bucket.clone(),
            wire: wire.clone(),
            catalog: Mutex::default(),
            followers: Mutex::default(),
            transfers: Semaphore::new(TRANSFERS_AT_ONCE),
            probe_now: Notify::new(),
            retiring: tokio::sync::Mutex::default(),
        });
        Duty { routes: calls::routes(audit.clone()), task: audit.run().boxed() }
    }))
}

impl Audit {
    fn inventory(&self) -> MutexGuard<'_, Inventory> {
        locked(&self.inventory)
    }

    /// Returns only if one of its tasks has panicked.
    async fn run(self: Arc<Self>) {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().work());
        let (mut followed, mut probed) = (BTreeSet::new(), BTreeSet::new());
        while tasks.try_join_next().is_none() {
            for topic in self.topics().into_iter().filter(|topic| followed.insert(*topic)) {
                tasks.spawn(self.clone().follow(topic));
            }
            for shelf in self.inventory().shelves.values() {
                if probed.insert(shelf.server.name.clone()) {
                    tasks.spawn(self.clone().probe(shelf.server.clone()));
                }
            }
            sleep(SEARCH_INTERVAL).await;
        }
    }

    fn topics(&self) -> Vec<Topic> {
        let sweeps = locked(&self.catalog).sweeps();
        [Topic::Catalog].into_iter().chain(sweeps.into_iter().map(Topic::Runs)).collect()
    }

    fn apply(&self, facts: &[Fact]) {
        let (mut catalog, mut inventory) = (locked(&self.catalog), self.inventory());
        let now = Instant::now();
        for fact in facts {
            catalog.apply(fact);
            inventory.apply(fact, now);
        }
    }

    async fn commit(&self, facts: Vec<Fact>) -> Result<()> {
        self.ledger.commit(facts.clone()).await?;
        self.apply(&facts);
        Ok(())
    }

    /// Applies every fact of `topic` that has been committed by now.
    async fn catch_up(&self, topic: Topic) -> Result<Follower> {
        let known = locked(&self.followers).get(&topic).cloned();
        let mut follower =
            known.unwrap_or_else(|| self.ledger.follow(topic).on_damage(OnDamage::GoOn));
        follower.catch_up(|fact| self.apply(&[fact])).await?;
        locked(&self.followers).insert(topic, follower.clone());
        Ok(follower)
    }

    async fn follow(self: Arc<Self>, topic: Topic) {
        loop {
            let Err(error) = self.follow_until_error(topic).await;
            warn!(%error, "the audit can't read the ledger");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow_until_error(&self, topic: Topic) -> Result<std::convert::Infallible> {
        let mut follower = self.catch_up(topic).await?;
        loop {
            self.apply(&follower.more().await?);
            locked(&self.followers).insert(topic, follower.clone());
        }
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

    /// Tends the blobs that need it, several at a time.
    async fn work(self: Arc<Self>) {
        let (now, is_bucket) = (Instant::now(), self.bucket.is_some());
        let mut rotations = [Rotation::of_sizes(is_bucket, now), Rotation::of_bytes(now)];
        let (mut chores, mut busy, mut waiting) = (JoinSet::new(), HashSet::new(), VecDeque::new());
        let mut next_search = now;
        loop {
            if Instant::now() >= next_search {
                let began = Instant::now();
                rotations
                    .iter_mut()
                    .for_each(|rotation| rotation.turn(&mut self.inventory(), began));
                waiting = self.needy_blobs(began).concat().into();
                next_search = Instant::now() + SEARCH_INTERVAL.max(20 * began.elapsed());
            }
            while chores.len() < BLOBS_AT_ONCE
                && let Some(key) = waiting.pop_front()
            {
                if busy.insert(key) {
                    chores.spawn(self.clone().tend_or_rest(key));
                }
            }
            tokio::select! {
                Some(ended) = chores.join_next() => match ended {
                    Ok(key) => _ = busy.remove(&key),
                    Err(_) => return,
                },
                () = sleep_until(next_search) => {}
            }
        }
    }

    async fn tend_or_rest(self: Arc<Self>, key: BlobKey) -> BlobKey {
        if let Err(error) = self.tend(key).await {
            warn!(%error, blob = %key.blob, "the audit will try a blob again");
            sleep(RETRY_PAUSE).await;
        }
        key
    }

    /// The blobs for which there is a promising step, and those for which there is only another try. Both are
    /// shuffled, so that neither a long repair nor some that keep failing hold up the others.
    fn needy_blobs(&self, now: Instant) -> [Vec<BlobKey>; 2] {
        let known = BTreeSet::from_iter(locked(&self.followers).keys().copied());
        let inventory = self.inventory();
        let capacity = inventory.capacity();
        let case = |key: &BlobKey| Case::new(&inventory, &capacity, *key, now);
        let is_needy = |key: &BlobKey| {
            known.contains(&Topic::Runs(key.sweep)) && case(key).next_step().is_some()
        };
        let mut needy = Vec::from_iter(inventory.blobs().filter(is_needy));
        fastrand::shuffle(&mut needy);
        needy.into_iter().partition(|key| case(key).promising_step().is_some()).into()
    }
}
