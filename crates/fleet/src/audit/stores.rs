//! A fleet's stores as their owner sees them: the list, a deletion, and the retention.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelock_ledger::{Catalog, Error, Hash, Ledger, Result, Retention};
use tidelock_store::StoreEntry;
use tracing::info;

use super::Audit;
use super::calls::{Answer, CLIENTS, Refusal, admit, refuse, try_again};
use super::retention::{Rule, idle_since_ms};
use crate::jobs::{INCOMPLETE, SHORT_KEEPERS};
use crate::{Client, Member, Role};

const LIST: &str = "/stores/list";
const DELETE: &str = "/stores/delete";
const RETAIN: &str = "/stores/retention";

/// A keeper that has just been elected reads every store's definition first.
const PATIENCE: Duration = Duration::from_secs(120);
/// The retention deletes so many stores with one commit.
pub(super) const DELETIONS_AT_ONCE: usize = 256;

/// One line of `tidelock fleet stores`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreReport {
    #[serde(flatten)]
    pub entry: StoreEntry,
    /// `None` until the audit has read the store, after an election.
    #[serde(flatten)]
    pub contents: Option<Contents>,
    /// The Unix time from which the retention lets it go, unless it is used again.
    pub deleted_from_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// Reruns are left out. A seed that two workers have raced for, or that was lost, may count twice.
    pub results: u64,
    /// Of all the copies of its traces.
    pub bytes: u64,
    pub lost_runs: u64,
    /// Unix time by a worker's clock.
    pub last_result_ms: Option<u64>,
}

impl StoreReport {
    /// The Unix time of its latest order or result.
    pub fn last_used_ms(&self) -> Option<u64> {
        self.entry.last_order_ms.max(self.contents.and_then(|contents| contents.last_result_ms))
    }
}

pub async fn stores(keepers: &Client) -> Result<Vec<StoreReport>> {
    keepers.call(LIST, &(), PATIENCE).await
}

/// Deletes `sweeps`, which have asked for `name`, and keeps the receipt for that. One with a standing order is refused
/// unless the caller `cancels` that.
pub async fn delete(keepers: &Client, name: &str, sweeps: &[Hash], cancels: bool) -> Result<()> {
    // A call may be repeated, so it has the ids. The name may have gone to another store by then.
    keepers.call::<_, ()>(DELETE, &(sweeps, cancels), PATIENCE).await?;
    let ledger: Arc<dyn Ledger> = Arc::new(keepers.clone());
    let catalog = ledger.catalog_of_name(name).await?;
    if sweeps.iter().all(|&sweep| catalog.is_deleted(sweep)) {
        return Ok(());
    }
    Err(Error::Unavailable("the fleet's ledger has gone back meanwhile".into()))
}

/// Has the fleet go by `retention`, unless its version is taken. Returns the facts about the fleet after that.
pub async fn retain(keepers: &Client, retention: &Retention) -> Result<Catalog> {
    keepers.call::<_, ()>(RETAIN, retention, PATIENCE).await?;
    let ledger: Arc<dyn Ledger> = Arc::new(keepers.clone());
    ledger.catalog_of_fleet().await
}

pub(super) fn routes() -> Router<Arc<Audit>> {
    let incomplete = async |State(audit): State<Arc<Audit>>,
                            Extension(caller): Extension<Member>| {
        admit(&caller, &CLIENTS)?;
        Answer::Ok(Json(audit.census.count_inputs().await.map_err(try_again)?.incomplete_sweeps))
    };
    let short = async |State(audit): State<Arc<Audit>>, Extension(caller): Extension<Member>| {
        admit(&caller, &CLIENTS)?;
        let needed = audit.census.count_inputs().await.map_err(try_again)?.kept;
        Answer::Ok(Json(audit.inputs.short_keepers(&needed).await))
    };
    let list = async |State(audit): State<Arc<Audit>>, Extension(caller): Extension<Member>| {
        admit(&caller, &CLIENTS)?;
        audit.stores().await.map(Json).map_err(try_again)
    };
    Router::new()
        .route(INCOMPLETE, post(incomplete))
        .route(SHORT_KEEPERS, post(short))
        .route(LIST, post(list))
        .route(DELETE, post(on_delete))
        .route(RETAIN, post(on_retain))
}

fn failure(error: Error) -> Refusal {
    if let Error::Refused(problem) = error { refuse(problem) } else { try_again(error) }
}

async fn on_delete(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json((sweeps, cancels)): Json<(Vec<Hash>, bool)>,
) -> Answer<()> {
    admit(&caller, &[Role::Owner])?;
    loop {
        let mut stores = audit.snapshots(&sweeps).await.map_err(failure)?;
        stores.retain(|store| store.name.is_some());
        let Some(name) = stores.first().and_then(|store| store.name.clone()) else {
            audit.chores_of_stores.notify_one();
            return Ok(Json(()));
        };
        if !cancels && stores.iter().any(|store| store.standing_orders > 0) {
            return Err(refuse(format!(
                "workers still have an order for {name}; give --cancel to delete it all the same"
            )));
        }
        info!(store = name, by = %caller, "deleting a store");
        audit.own.delete(stores, Some(&caller.name)).await.map_err(failure)?;
    }
}

async fn on_retain(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(retention): Json<Retention>,
) -> Answer<()> {
    admit(&caller, &[Role::Owner])?;
    audit.set_retention(&retention).await.map_err(failure)?;
    audit.chores_of_stores.notify_one();
    Ok(Json(()))
}

impl Audit {
    pub(super) async fn snapshots(&self, sweeps: &[Hash]) -> Result<Vec<crate::keeper::Snapshot>> {
        let snapshots = stream::iter(sweeps.to_vec()).map(|sweep| self.own.snapshot(sweep));
        snapshots.buffered(DELETIONS_AT_ONCE).try_collect().await
    }

    async fn stores(&self) -> Result<Vec<StoreReport>> {
        let (entries, rule) = {
            let census = self.census.with_orders().await?;
            (census.stores(), Rule::of(&census.fleet).ok().flatten())
        };
        let (asked_at, mut stores) = (self.catch_up().await?, Vec::new());
        let (inventory, now_ms) = (self.inventory(), tidelock_store::unix_time_ms());
        for entry in entries {
            let contents = inventory.contents_of(entry.id, asked_at);
            let deleted_from_ms = rule.as_ref().zip(contents).and_then(|(rule, contents)| {
                rule.deadline_ms(&entry, idle_since_ms(&entry, &contents, now_ms).unwrap_or(now_ms))
            });
            stores.push(StoreReport { entry, contents, deleted_from_ms });
        }
        Ok(stores)
    }
}
