//! An *order* says that workers are to finish some seeds, and how. A submitter leaves one in the store
//! once it has filled a shared queue, and withdraws it when the seeds are done, or when it stops them on
//! purpose. So the queue is never the only place that says what is wanted.
//!
//! An order is withdrawn by an empty object beside it, and only `collect` deletes the two.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use tidelock_inputs::Hash;

use crate::{Error, Policy, Result, Seeds, Sweep};

const ORDERS: &str = "orders";
const WITHDRAWN: &str = ".withdrawn";
const MIN_LEASE: Duration = Duration::from_secs(1);
const MAX_LEASE: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    seeds: String,
    pub policy: Policy,
    /// Tells it from an equal order that has been withdrawn.
    nonce: u64,
}

/// Those that have not been withdrawn, by their keys.
#[derive(Default)]
pub(crate) struct Orders {
    pub standing: Vec<(String, Order)>,
    /// Each may have been for any of the seeds that were ever requested.
    pub damaged: Vec<String>,
}

impl Orders {
    pub fn problems(&self) -> impl Iterator<Item = String> {
        let help = "workers may not finish its seeds; sweep all the store's seeds again";
        self.damaged.iter().map(move |key| format!("{}, so {help}", Error::Damaged(key.clone())))
    }
}

impl Order {
    pub fn new(seeds: &Seeds, policy: Policy) -> Self {
        Self { seeds: seeds.to_string(), policy, nonce: fastrand::u64(..) }
    }

    pub fn seeds(&self) -> Seeds {
        self.seeds.parse().unwrap_or_default()
    }
}

impl Sweep {
    pub(crate) async fn place(&self, order: &Order) -> Result<()> {
        self.store.put_json(ORDERS, order).await.map(drop)
    }

    pub(crate) async fn withdraw(&self, key: &str) -> Result<()> {
        self.store.put(&format!("{key}{WITHDRAWN}"), Default::default()).await
    }

    pub(crate) async fn remove_withdrawn_orders(&self) -> Result<()> {
        for object in self.store.list(ORDERS).await? {
            if let Some(order) = object.key.strip_suffix(WITHDRAWN).filter(|key| is_order(key)) {
                // In this sequence, a reader that misses the mark can't read the order either.
                self.store.delete(order).await?;
                self.store.delete(&object.key).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn orders(&self) -> Result<Orders> {
        let keys = BTreeSet::from_iter(self.store.list(ORDERS).await?.into_iter().map(|it| it.key));
        let stands = |key: &&String| is_order(key) && !keys.contains(&format!("{key}{WITHDRAWN}"));
        let mut orders = Orders::default();
        for key in Vec::from_iter(keys.iter().filter(stands)) {
            match self.store.get_json::<Order>(key).await {
                Ok((_, order)) if (MIN_LEASE..=MAX_LEASE).contains(&order.policy.lease) => {
                    orders.standing.push((key.clone(), order));
                }
                Ok(_) | Err(Error::Damaged(_)) => orders.damaged.push(key.clone()),
                // It has been collected since it was listed.
                Err(Error::Missing(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(orders)
    }
}

fn is_order(key: &str) -> bool {
    let name = key.strip_prefix(ORDERS).and_then(|it| it.strip_prefix('/')?.strip_suffix(".json"));
    name.is_some_and(|name| name.parse::<Hash>().is_ok())
}
