//! A queue in which nothing waits twice, and what keeps coming back holds up nothing else.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use tidelock_ledger::Hash;

/// It goes round its hashes in their order.
#[derive(Default)]
pub struct Ring {
    hashes: BTreeSet<Hash>,
    last: Option<Hash>,
}

impl Ring {
    pub fn push(&mut self, hash: Hash) {
        self.hashes.insert(hash);
    }

    pub fn remove(&mut self, hash: Hash) {
        self.hashes.remove(&hash);
    }

    pub fn pop(&mut self) -> Option<Hash> {
        let later =
            self.last.and_then(|last| self.hashes.range((Excluded(last), Unbounded)).next());
        let next = *later.or(self.hashes.first())?;
        self.hashes.remove(&next);
        self.last = Some(next);
        Some(next)
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Hash> {
        self.hashes.iter().copied()
    }
}
