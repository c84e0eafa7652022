//! Ends the orders that nobody is there to withdraw.
//!
//! A submitter that lives asks how its order fares. Once it is silent, an order that lacks nothing is withdrawn, and after
//! a few leases so is one that is to end with it. If it still lives, it finds its order withdrawn, and places it again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelock_inputs::Hash;
use tidelock_ledger::{Body, Fact};

use crate::job::{Order, OrderId};

const SILENT_LEASES: u32 = 3;
/// A submitter asks how its order fares at least this often.
pub const HEARTBEAT: Duration = Duration::from_secs(2);
/// After each so much silence, an order is asked whether it lacks anything.
const LOOK_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Attendance(BTreeMap<(Hash, OrderId), Attendant>);

struct Attendant {
    /// `None` if the order outlasts its submitter.
    patience: Option<Duration>,
    silence: Duration,
    /// The silence at which it is next looked at.
    next_look: Duration,
}

impl Attendance {
    pub fn place(&mut self, sweep: Hash, order: &Order) {
        let terms = &order.terms;
        let patience = terms.ends_with_submitter.then(|| terms.policy.lease * SILENT_LEASES);
        let attendant = Attendant { patience, silence: Duration::ZERO, next_look: LOOK_PERIOD };
        self.0.insert((sweep, order.id), attendant);
    }

    pub fn withdraw(&mut self, sweep: Hash, order: OrderId) {
        self.0.remove(&(sweep, order));
    }

    pub fn hear(&mut self, sweep: Hash, order: OrderId) {
        if let Some(attendant) = self.0.get_mut(&(sweep, order)) {
            (attendant.silence, attendant.next_look) = (Duration::ZERO, LOOK_PERIOD);
        }
    }

    /// The dispatcher has listened for so much longer. Returns the facts that withdraw the forsaken orders.
    pub fn pass(
        &mut self,
        time: Duration,
        is_finished: impl Fn(Hash, OrderId) -> bool,
    ) -> impl Iterator<Item = Fact> {
        let forsaken = self.0.extract_if(.., move |&(sweep, order), attendant| {
            attendant.silence += time;
            let is_looked_at = attendant.silence > attendant.next_look;
            if is_looked_at {
                attendant.next_look += LOOK_PERIOD;
            }
            attendant.patience.is_some_and(|patience| attendant.silence > patience)
                || is_looked_at && is_finished(sweep, order)
        });
        forsaken.map(|((sweep, order), _)| {
            Fact::of_sweep(sweep, Body::Withdrawn { orders: vec![order] })
        })
    }
}
