//! A slot may claim the whole room for a while, to show whether other runs were what made its own fail.
//!
//! Claims are served in their order, and no other run begins while there is one. Runs that are under way get
//! some time to end. After that they give way, since one of them may hang.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

use super::JobSlot;
use super::room::Occupant;

#[derive(Default)]
pub(super) struct Claims(Mutex<VecDeque<Claim>>);

#[derive(Clone, Copy)]
struct Claim {
    slot: u64,
    patience_ends: Instant,
}

/// The slot's runs are made alone until this is dropped.
pub(crate) struct Solitude<'a>(&'a JobSlot);

impl Claims {
    fn lock(&self) -> MutexGuard<'_, VecDeque<Claim>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the number of the slot whose turn it is.
    pub fn first(&self) -> Option<u64> {
        self.lock().front().map(|claim| claim.slot)
    }

    /// Whether the run in that `slot` has kept another waiting for too long.
    pub fn evict(&self, slot: u64) -> bool {
        let first = self.lock().front().copied();
        first.is_some_and(|claim| claim.slot != slot && Instant::now() >= claim.patience_ends)
    }
}

impl JobSlot {
    /// Has this slot's next runs wait until they are alone. Others get `patience` to end by themselves.
    pub(crate) fn claim_solitude(&self, patience: Duration) -> Solitude<'_> {
        let claim = Claim { slot: self.number, patience_ends: Instant::now() + patience };
        self.room.claims.lock().push_back(claim);
        self.update(|occupant| *occupant = Occupant::Waiting);
        Solitude(self)
    }
}

impl Drop for Solitude<'_> {
    fn drop(&mut self) {
        let JobSlot { room, number, .. } = self.0;
        room.claims.lock().retain(|claim| claim.slot != *number);
        room.slots.send_modify(|_| {});
    }
}
