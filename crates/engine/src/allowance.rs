//! How much memory the restoring of a snapshot may fill before the [guard](crate::memory) has looked again. It fills
//! memory far sooner than guests do, so it would outrun a guard that only looked now and then.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub struct Allowance {
    bytes: AtomicU64,
}

impl Allowance {
    /// For as long as there is no guard.
    pub const UNLIMITED: u64 = u64::MAX;

    pub fn new() -> Self {
        Self { bytes: Self::UNLIMITED.into() }
    }

    pub fn set(&self, bytes: u64) {
        self.bytes.store(bytes, Relaxed);
    }

    pub fn spend(&self, bytes: u64) {
        _ = self.bytes.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(bytes)));
    }

    pub fn is_spent(&self) -> bool {
        self.bytes.load(Relaxed) == 0
    }
}
