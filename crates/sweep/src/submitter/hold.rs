//! Keeps a fleet from deleting a store while its submitter works on it.
//!
//! A submitter may make runs of its own for minutes before it places its order. Meanwhile an order that asks for nothing
//! stands in its place. The keepers withdraw either once it lacks nothing and its submitter is silent.

use std::sync::Arc;
use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_ledger::Body;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Inquiry, Placement, Submitter, tolerate};
use crate::dispatch::HEARTBEAT;
use crate::job::{Order, OrderId, Policy, Terms};
use crate::{Result, Sweep};

const QUICKEST_HEARTBEAT: Duration = Duration::from_millis(50);

pub(super) struct Hold {
    order: OrderId,
    _heartbeat: JoinSet<()>,
}

impl Hold {
    pub async fn place(
        sweep: &Sweep,
        keepers: &Arc<dyn Inquiry>,
        placement: &Placement,
        policy: Policy,
    ) -> Result<Self> {
        let terms = Terms { is_hold: true, ..placement.clone().terms(sweep, policy) };
        let order = Order { id: OrderId::random(), seeds: Vec::new(), runs: Vec::new(), terms };
        while tolerate(sweep.commit(vec![order.to_body()]).await, true)?.is_none() {}
        Ok(Self { order: order.id, _heartbeat: heartbeat_for(keepers.clone(), sweep.id, &order) })
    }
}

impl Submitter {
    /// A failure only leaves the hold to the keepers.
    pub(super) async fn release_store(&mut self) {
        if let Some(hold) = self.hold.take() {
            self.sweep.commit(vec![Body::Withdrawn { orders: vec![hold.order] }]).await.ok();
        }
    }
}

/// Shows the `keepers` that the submitter of `order` lives, until the result is dropped.
pub(super) fn heartbeat_for(keepers: Arc<dyn Inquiry>, sweep: Hash, order: &Order) -> JoinSet<()> {
    let (id, terms) = (order.id, order.terms.clone());
    let period = (terms.policy.lease / 2).clamp(QUICKEST_HEARTBEAT, HEARTBEAT);
    JoinSet::from_iter([async move {
        loop {
            sleep(period).await;
            keepers.standing(sweep, id, &terms).await.ok();
        }
    }])
}
