//! A sweep in its store, and what is asked of it.

use std::sync::Arc;

use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Catalog, Fact, Id, Order, Runs};

use crate::attempt::{Entry, Event};
use crate::identity::USE_ANOTHER;
use crate::{Definition, Error, History, Result, RunName, Seeds, Store, job};

#[derive(Clone)]
pub struct Sweep {
    pub store: Store,
    /// The hash of the definition.
    pub id: Hash,
    /// Differs each time that the same sweep is started in an empty store. Copies share it.
    pub start: u64,
    pub definition: Arc<Definition>,
}

/// Says that somebody has asked for the seeds of `ranges`, or has stored that `build`. It gives no worker anything to do.
pub fn request_of(ranges: Vec<(u64, u64)>, build: Option<Hash>) -> [Body; 2] {
    let (id, runs, (user, policy)) = (Id::random(), Runs::Seeds(ranges), Default::default());
    let order = Order { id, user, runs, policy, build, placed_ms: 0 };
    [Body::Withdrawn { orders: vec![id] }, Body::Order(order)]
}

impl Sweep {
    /// Returns once all are durable.
    pub async fn commit(&self, bodies: Vec<Body>) -> Result<()> {
        let facts = bodies.into_iter().map(|body| Fact::of_sweep(self.id, body));
        Ok(self.store.ledger.commit(facts.collect()).await?)
    }

    /// Returns its names and its orders. Fails if it has been deleted.
    pub async fn catalog(&self) -> Result<Catalog> {
        self.store.catalog_of(self.id).await
    }

    pub async fn request(&self, seeds: &Seeds) -> Result<()> {
        let requested = self.requested().await?;
        let all = requested.union(seeds);
        if all == requested {
            return Ok(());
        }
        Seeds::of_ranges(all.ranges()).map_err(|problem| Error::refused(problem, USE_ANOTHER))?;
        self.commit(request_of(seeds.ranges(), None).into()).await
    }

    /// Every seed that has ever been requested.
    pub async fn requested(&self) -> Result<Seeds> {
        let catalog = self.catalog().await?;
        let ranges = catalog.orders_of(self.id).flat_map(|order| match &order.runs {
            Runs::Seeds(ranges) => &ranges[..],
            Runs::Chosen(_) => &[],
        });
        Seeds::of_ranges(ranges.copied().filter(|(first, last)| first <= last).collect())
            .map_err(|_| Error::Damaged("the list of requested seeds".into()))
    }

    pub async fn add_event(&self, run: &RunName, event: Event) -> Result<()> {
        let entry = Entry::now(event);
        self.commit(vec![entry.to_body(run)]).await.inspect(|()| entry.log(run))
    }

    /// Forgives a run's failed attempts, so that it is tried afresh: `all` of them, or else those that were
    /// a machine's fault.
    pub async fn reset_attempts(&self, history: &mut History, all: bool) -> Result<()> {
        let void = history.forgivable(all);
        if !void.is_empty() {
            let pardon = Entry::now(Event::Forgiven(void));
            self.commit(vec![pardon.to_body(&history.name)]).await?;
            history.add(pardon);
        }
        Ok(())
    }

    /// Reasons why the ledger may not say all that is true of this sweep.
    pub async fn doubts(&self) -> Result<Vec<String>> {
        let (catalog, fleet) = tokio::try_join!(self.catalog(), async {
            Ok(self.store.ledger.catalog_of_fleet().await?)
        })?;
        let skipped = fleet.skipped_journals().map(|journal| {
            format!(
                "the journal of keeper {} has not been merged, and may hold more results",
                journal.keeper
            )
        });
        let damage = catalog.damage_of(self.id).map(|damaged| damaged.error().to_string());
        Ok(skipped.chain(damage).chain(self.store.unreadable.iter().cloned()).collect())
    }

    /// Withdraws the standing orders that are `chosen`. Returns how many those were.
    pub async fn withdraw(&self, is_chosen: impl Fn(&job::Order) -> bool) -> Result<usize> {
        let catalog = self.catalog().await?;
        let standing = catalog.standing().filter(|(sweep, _)| *sweep == self.id);
        let chosen = standing.filter_map(|(_, order)| job::Order::of_fact(order)).filter(is_chosen);
        let orders = Vec::from_iter(chosen.map(|order| order.id));
        let count = orders.len();
        self.commit(Vec::from_iter((count > 0).then_some(Body::Withdrawn { orders })))
            .await
            .map(|()| count)
    }
}
