//! A *strike* is one fault on one host, and its *cue* is what set it off: a time, a call or a line of
//! output. The trace records every strike in the same way, whether the scenario lists it or chaos
//! drew it. So a list of a run's strikes, written under `faults`, gives that very run again.

use alloc::string::String;

use serde::{Deserialize, Serialize};

use super::HostFault;
use crate::{HostId, Instant, Span};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    pub cue: Cue,
    pub fault: HostFault,
    /// The fault is undone after this long. With `None` it lasts.
    pub lasts: Option<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cue {
    Time,
    /// Passes count from 1, over all of the host's threads and boots.
    Call {
        site: Site,
        pass: u64,
    },
    /// A line of output was completed this long before.
    Output {
        delay: Span,
    },
    /// A call or a line on `source` set it off, and that host sent a notice.
    Notice {
        source: HostId,
    },
}

/// A call site: the last one to three syscalls of a thread. The address of the instruction would
/// say less, since that is nearly always in the C library.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site {
    pub calls: Calls,
    pub phase: Phase,
}

/// Where a thread is in the newest call of a [`Site`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// The call has had no effect yet.
    Before,
    /// It had blocked, and is about to go on.
    Woken,
    /// It is over, and the program has yet to see its result.
    After,
}

/// Up to three syscall numbers, each stored as one more than it is, with the newest in the low bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Calls(u32);

impl Calls {
    pub const MAX_LENGTH: u32 = 3;
    const BITS: u32 = 10;

    /// With one more call, and without the oldest if there is no room for it.
    pub fn then(self, number: u16) -> Self {
        Self(self.0 << Self::BITS | Self(u32::from(number) + 1).last(1).0).last(Self::MAX_LENGTH)
    }

    pub fn last(self, length: u32) -> Self {
        Self(self.0 & ((1 << (length * Self::BITS)) - 1))
    }

    pub fn length(self) -> u32 {
        (u32::BITS - self.0.leading_zeros()).div_ceil(Self::BITS).min(Self::MAX_LENGTH)
    }

    /// Oldest first.
    pub fn numbers(self) -> impl Iterator<Item = u16> {
        let stored = move |place| Self(self.0 >> (place * Self::BITS)).last(1).0 as u16;
        (0..self.length()).rev().map(move |place| stored(place).wrapping_sub(1))
    }
}

impl Site {
    /// Different for each site.
    pub fn key(self) -> u32 {
        self.calls.0 << 2 | self.phase as u32
    }

    /// Whether the site names fewer calls than a host remembers.
    pub fn is_short(&self) -> bool {
        self.calls.length() < Calls::MAX_LENGTH
    }

    pub fn is_return(&self) -> bool {
        self.phase == Phase::After
    }
}

/// The hosts with ids from `first` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peers {
    pub first: u32,
    pub end: u32,
}

impl Peers {
    pub const ALL: Self = Self { first: 0, end: u32::MAX };

    pub const fn only(host: HostId) -> Self {
        Self { first: host.0, end: host.0 + 1 }
    }

    pub const fn contains(self, host: HostId) -> bool {
        self.first <= host.0 && host.0 < self.end
    }
}

/// The ports from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ports {
    pub first: u16,
    pub last: u16,
}

impl Ports {
    /// A packet that has no ports counts as one between ports 0.
    pub const ALL: Self = Self { first: 0, last: u16::MAX };

    pub const fn contains(self, port: u16) -> bool {
        self.first <= port && port <= self.last
    }
}

/// The part of a host's traffic with its peers at which a fault is aimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows {
    /// At either end.
    pub ports: Ports,
    /// Only one of the TCP connections that are open when the fault begins. The oldest is 1, and the
    /// count goes round.
    pub connection: Option<u32>,
}

impl Flows {
    pub const ALL: Self = Self { ports: Ports::ALL, connection: None };
}

impl Default for Flows {
    fn default() -> Self {
        Self::ALL
    }
}

/// The files at which a fault is aimed: a key into [`HostPlan::fault_files`](super::HostPlan::fault_files).
/// The key is a hash and no index, so that a record stays the same when other faults are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Files(u64);

impl Files {
    pub const ALL: Self = Self(0);

    /// For patterns as the scenario writes them.
    pub fn of(patterns: &[String]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(patterns.join("\0").as_bytes()).max(1))
    }
}

/// Whether a fault is aimed at what a host receives or at what it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    In,
    Out,
    Both,
}

/// A fault of the scenario that waits for a call or a line, and not for a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TriggeredFault {
    pub trigger: Trigger,
    /// Only this pass or matching line sets it off. With `None`, each one does.
    pub nth: Option<u64>,
    /// When it may be set off, counted from the world's origin of faults.
    pub from: Instant,
    pub until: Instant,
    /// The start of the quiet period.
    pub over_by: Instant,
    pub lasts: Option<Span>,
    pub fault: HostFault,
    /// The host to which it is sent as a notice. With `None` it strikes this one, and without a notice.
    pub target: Option<HostId>,
    /// A bit for each pass or matching line, modulo 64, at which its victim is among those picked.
    pub turns: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trigger {
    Call(Site),
    /// One of the host's line watches refers to the fault.
    Output {
        delay: Span,
    },
}

impl HostFault {
    /// Whether it has had no effect until [`Event::TargetFound`](crate::record::Event::TargetFound) says so.
    pub fn needs_target(self) -> bool {
        use HostFault::*;
        match self {
            Kill { .. } | Restart { .. } | GracefulRestart { .. } | Pause { .. } => true,
            OomKill { .. } | MemoryLimit { .. } | Throttle { .. } => true,
            Firewall { .. } | Clog { .. } | Impair { .. } | Reset { .. } => true,
            DnsFailure | HoldIn | HoldOut { .. } => true,
            Disk(_) | FileFault { .. } | SlowDisk { .. } | HungDisk { .. } | Damage { .. } => true,
            FlakyDisk { .. } | SkewChoices { .. } => true,
            Wipe { files } => files != Files::ALL,
            // It is met once its last host is ready with the new version.
            Rollout { .. } => true,
            // These are recorded by the thread that they strike.
            Stall | Starve | ShortRead { .. } | ShortWrite { .. } => false,
            // These change the host as a whole.
            Crash | Move | ClockJump { .. } | ClockSkew { .. } | Upgrade { .. } => false,
            Roam { .. } => false,
            // These mend, and are welcome to find nothing wrong.
            Repair | DropCache | Heal | Quiet | Sync => false,
            Survey { .. } | Evict => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use alloc::vec::Vec;

    use super::Calls;

    #[test]
    fn a_site_keeps_the_last_three_calls() {
        let after = |numbers: &[u16]| numbers.iter().fold(Calls::default(), |it, &n| it.then(n));
        assert_eq!(Vec::from_iter(after(&[0]).numbers()), [0]);
        assert_eq!(Vec::from_iter(after(&[7, 450, 0, 1]).numbers()), [450, 0, 1]);
        assert_eq!(after(&[7, 450, 0, 1]).last(2), after(&[0, 1]));
    }
}
