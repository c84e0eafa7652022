//! What runs remember about metering.

use crate::Bench;

impl Bench {
    /// Has the next run find out for itself which hosts to meter.
    pub fn forget_metering(&self) {
        std::fs::remove_dir_all(self.path(Self::CACHE).join("tidelock/metering")).ok();
    }
}
