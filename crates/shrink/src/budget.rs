//! The processor time that a search may take.

use std::time::Duration;

/// What is spent of a longer budget is not worth reading.
const ENDLESS: Duration = Duration::from_secs(u32::MAX as u64);

#[derive(Clone, Copy)]
pub struct Budget<'a> {
    pub core_time: Duration,
    /// Returns what has been used so far, by the runs that are under way too. It is called often.
    pub spent: &'a (dyn Fn() -> Duration + Sync),
}

impl Budget<'_> {
    pub fn left(&self) -> Duration {
        if self.core_time > ENDLESS {
            return self.core_time;
        }
        self.core_time.saturating_sub((self.spent)())
    }
}
