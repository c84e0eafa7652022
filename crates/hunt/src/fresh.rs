//! The seeds that a hunt tries, in order.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Hunts with different seeds have no run in common, unless one tries more fresh seeds than this.
const SEEDS_PER_HUNT: u64 = 1_000_000;

#[derive(Clone)]
pub struct FreshSeeds {
    before_first: u64,
    taken: u64,
    /// How many of them the user has asked for. It grows if more are taken from any clone.
    asked: Arc<AtomicU64>,
}

impl FreshSeeds {
    /// Of the hunt with this `seed`, which makes at most so many `runs`.
    pub fn new(seed: u64, runs: u64) -> Self {
        let asked = Arc::new(runs.min(SEEDS_PER_HUNT).into());
        Self { before_first: seed.wrapping_mul(SEEDS_PER_HUNT), taken: 0, asked }
    }

    /// Makes up for `seed`, which is not to be tried.
    pub(crate) fn make_up_for(&self, seed: u64) {
        self.asked.fetch_add(self.includes(seed).into(), Relaxed);
    }

    pub(crate) fn first(&self) -> u64 {
        self.before_first.wrapping_add(1)
    }

    pub(crate) fn includes(&self, seed: u64) -> bool {
        seed.wrapping_sub(self.first()) < self.asked.load(Relaxed)
    }
}

impl Iterator for FreshSeeds {
    type Item = u64;

    fn next(&mut self) -> Option<u64> {
        self.taken += 1;
        self.asked.fetch_max(self.taken, Relaxed);
        Some(self.before_first.wrapping_add(self.taken))
    }
}
