//! An order may end with its submitter. A submitter that lives asks how its order fares, so one that has
//! been silent for a few leases is taken for dead. If it isn't, it finds its order withdrawn, and places it again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Fact};

use crate::job::{Order, OrderId};

const SILENT_LEASES: u32 = 3;

#[derive(Default)]
pub(super) struct Attendance(BTreeMap<(Hash, OrderId), Attendant>);

struct Attendant {
    patience: Duration,
    silence: Duration,
}

impl Attendance {
    pub fn place(&mut self, sweep: Hash, order: &Order) {
        if order.terms.ends_with_submitter {
            let patience = order.terms.policy.lease * SILENT_LEASES;
            self.0.insert((sweep, order.id), Attendant { patience, silence: Duration::ZERO });
        }
    }

    pub fn withdraw(&mut self, sweep: Hash, order: OrderId) {
        self.0.remove(&(sweep, order));
    }

    pub fn hear(&mut self, sweep: Hash, order: OrderId) {
        if let Some(attendant) = self.0.get_mut(&(sweep, order)) {
            attendant.silence = Duration::ZERO;
        }
    }

    /// The dispatcher has listened for so much longer. Returns the facts that withdraw the forsaken orders.
    pub fn pass(&mut self, time: Duration) -> impl Iterator<Item = Fact> {
        let forsaken = self.0.extract_if(.., move |_, attendant| {
            attendant.silence += time;
            attendant.silence > attendant.patience
        });
        forsaken.map(|((sweep, order), _)| {
            Fact::of_sweep(sweep, Body::Withdrawn { orders: vec![order] })
        })
    }
}
