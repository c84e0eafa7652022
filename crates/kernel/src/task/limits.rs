//! Resource limits. They start the same on every machine.

use linux_raw_sys::general as linux;

use crate::prelude::*;

/// `struct rlimit`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Limit {
    pub current: u64,
    pub maximum: u64,
}

#[derive(Clone)]
pub struct Limits([Limit; linux::RLIM_NLIMITS as usize]);

impl Limits {
    pub const UNLIMITED: u64 = u64::MAX;
    /// Linux's `fs.nr_open`, which not even root can exceed.
    pub const MAX_DESCRIPTORS: u64 = 1 << 20;

    /// `resource` is one of `RLIMIT_*`.
    pub fn current(&self, resource: u32) -> u64 {
        self.0[resource as usize].current
    }

    pub fn get(&self, resource: u32) -> Option<Limit> {
        self.0.get(resource as usize).copied()
    }

    pub fn set(&mut self, resource: u32, limit: Limit) {
        self.0[resource as usize] = limit;
    }
}

impl Default for Limits {
    fn default() -> Self {
        let unlimited = Limit { current: Self::UNLIMITED, maximum: Self::UNLIMITED };
        let mut limits = Self([unlimited; _]);
        for (resource, current, maximum) in [
            (linux::RLIMIT_STACK, 8 << 20, Self::UNLIMITED),
            (linux::RLIMIT_CORE, 0, Self::UNLIMITED),
            // Enough for a busy server that never raises it, yet few enough to close one by one.
            (linux::RLIMIT_NOFILE, 16_384, Self::MAX_DESCRIPTORS),
            (linux::RLIMIT_SIGPENDING, 32_768, 32_768),
            (linux::RLIMIT_MSGQUEUE, 819_200, 819_200),
            (linux::RLIMIT_NICE, 0, 0),
            (linux::RLIMIT_RTPRIO, 0, 0),
        ] {
            limits.set(resource, Limit { current, maximum });
        }
        limits
    }
}
