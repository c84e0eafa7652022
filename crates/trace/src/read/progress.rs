//! How far this process has come with the traces that it reads, for whoever shows progress.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static READ_BYTES: AtomicU64 = AtomicU64::new(0);
static AHEAD_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the stored bytes that all cursors have read, and those that the open ones have before them.
pub fn bytes_read_and_ahead() -> (u64, u64) {
    (READ_BYTES.load(Relaxed), AHEAD_BYTES.load(Relaxed))
}

/// The stored bytes that one cursor has before it.
pub(super) struct Ahead(u64);

impl Ahead {
    pub fn new(bytes: u64) -> Self {
        AHEAD_BYTES.fetch_add(bytes, Relaxed);
        Self(bytes)
    }

    pub fn advance(&mut self, bytes: u64) {
        self.0 -= bytes;
        AHEAD_BYTES.fetch_sub(bytes, Relaxed);
        READ_BYTES.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        AHEAD_BYTES.fetch_sub(self.0, Relaxed);
    }
}
