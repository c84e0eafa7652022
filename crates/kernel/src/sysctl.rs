//! The limits under `/proc/sys` that root can change, until the host reboots. Each is enforced by the
//! subsystem that it limits.

use crate::prelude::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    AioMaxNr,
    EpollMaxUserWatches,
    InotifyMaxUserInstances,
    InotifyMaxUserWatches,
    MaxMapCount,
    ShmAll,
    ShmMax,
}

impl Limit {
    pub fn default(self) -> u64 {
        match self {
            Self::AioMaxNr => 65_536,
            Self::EpollMaxUserWatches => 3_670_016,
            Self::InotifyMaxUserInstances => 1024,
            Self::InotifyMaxUserWatches | Self::MaxMapCount => 1 << 20,
            Self::ShmAll | Self::ShmMax => u64::MAX - (1 << 24),
        }
    }
}

#[derive(Default)]
pub struct Sysctl {
    written: BTreeMap<Limit, u64>,
    /// Whether this boot has been given the scenario's `sysctls`.
    has_planned_values: bool,
}

impl Sysctl {
    /// Returns true once in each boot, when the scenario's `sysctls` are to be written.
    pub fn begin_planned_values(&mut self) -> bool {
        !core::mem::replace(&mut self.has_planned_values, true)
    }

    pub fn get(&self, limit: Limit) -> u64 {
        self.written.get(&limit).copied().unwrap_or(limit.default())
    }

    pub fn set(&mut self, limit: Limit, value: u64) {
        self.written.insert(limit, value);
    }
}
