//! Keeps a fleet from deleting a store while its submitter works on it.
//!
//! A submitter may make runs of its own for minutes before it places its order. Meanwhile an order that asks for nothing
//! stands in its place. The keepers withdraw either once it lacks nothing and its submitter is silent. If that
//! still lives, it places another.

use std::sync::Arc;
use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_ledger::Body;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Inquiry, Placement, Submitter, tolerate};
use crate::dispatch::HEARTBEAT;
use crate::job::{Order, OrderId, Policy, Terms};
use crate::{Result, Sweep};

const QUICKEST_HEARTBEAT: Duration = Duration::from_millis(50);

pub(super) struct Hold {
    /// The latest that has been placed.
    order: watch::Receiver<OrderId>,
    heartbeat: JoinSet<Result<()>>,
}

impl Hold {
    pub async fn place(
        sweep: &Sweep,
        keepers: &Arc<dyn Inquiry>,
        placement: &Placement,
        policy: Policy,
    ) -> Result<Self> {
        let terms = Terms { is_hold: true, ..placement.clone().terms(sweep, policy) };
        let mut order = Order { id: OrderId::random(), seeds: Vec::new(), runs: Vec::new(), terms };
        commit(sweep, &order).await?;
        let (sweep, keepers, (sender, latest)) =
            (sweep.clone(), keepers.clone(), watch::channel(order.id));
        let heartbeat = async move {
            loop {
                sleep(period_of(&order.terms)).await;
                let standing = keepers.standing(sweep.id, order.id, &order.terms).await;
                if standing.is_ok_and(|standing| standing.is_withdrawn) {
                    order.id = OrderId::random();
                    sender.send_replace(order.id);
                    commit(&sweep, &order).await?;
                }
            }
        };
        Ok(Self { order: latest, heartbeat: JoinSet::from_iter([heartbeat]) })
    }
}

async fn commit(sweep: &Sweep, order: &Order) -> Result<()> {
    while tolerate(sweep.commit(vec![order.to_body()]).await, true)?.is_none() {}
    Ok(())
}

impl Submitter {
    /// A failure only leaves the hold to the keepers.
    pub(super) async fn release_store(&mut self) {
        if let Some(mut hold) = self.hold.take() {
            hold.heartbeat.shutdown().await;
            let orders = vec![*hold.order.borrow()];
            self.sweep.commit(vec![Body::Withdrawn { orders }]).await.ok();
        }
    }
}

fn period_of(terms: &Terms) -> Duration {
    (terms.policy.lease / 2).clamp(QUICKEST_HEARTBEAT, HEARTBEAT)
}

/// Shows the `keepers` that the submitter of `order` lives, until the result is dropped.
pub(super) fn heartbeat_for(keepers: Arc<dyn Inquiry>, sweep: Hash, order: &Order) -> JoinSet<()> {
    let (id, terms) = (order.id, order.terms.clone());
    let period = period_of(&terms);
    JoinSet::from_iter([async move {
        loop {
            sleep(period).await;
            keepers.standing(sweep, id, &terms).await.ok();
        }
    }])
}
