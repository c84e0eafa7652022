//! An *order* says that workers are to finish some seeds, and how. A submitter leaves one in the store
//! once it has filled a shared queue, and withdraws it when the seeds are done, or when it stops them on
//! purpose. So the queue is never the only place that says what is wanted.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Policy, Result, Seeds, Sweep};

const ORDERS: &str = "orders";
const MIN_LEASE: Duration = Duration::from_secs(1);
const MAX_LEASE: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Order {
    seeds: String,
    pub policy: Policy,
}

impl Order {
    pub fn new(seeds: &Seeds, policy: Policy) -> Self {
        Self { seeds: seeds.to_string(), policy }
    }

    pub fn seeds(&self) -> Seeds {
        self.seeds.parse().unwrap_or_default()
    }
}

impl Sweep {
    pub(crate) async fn place(&self, order: &Order) -> Result<()> {
        self.store.put_json(ORDERS, order).await.map(drop)
    }

    /// Each with its key, by which it is deleted.
    pub(crate) async fn orders(&self) -> Result<Vec<(String, Order)>> {
        let mut orders = Vec::new();
        for object in self.store.list(ORDERS).await? {
            match self.store.get_json::<Order>(&object.key).await {
                Ok((_, order)) if (MIN_LEASE..=MAX_LEASE).contains(&order.policy.lease) => {
                    orders.push((object.key, order));
                }
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
        }
        Ok(orders)
    }
}
