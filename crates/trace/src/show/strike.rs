//! A strike in words.

use std::fmt;

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::strike::{Cue, Direction, Peers, Phase, Strike};
use tidelock_protocol::{HostId, Span};

use super::call_name;
use crate::Run;

const MAX_NAMES: usize = 8;

/// The names of the first few hosts, and how many more there are.
pub fn list_of(run: &Run, mut hosts: impl Iterator<Item = HostId>) -> String {
    let names = Vec::from_iter(hosts.by_ref().take(MAX_NAMES).map(|id| run.name(id))).join(", ");
    match hosts.count() {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

pub struct Described<'a> {
    pub run: &'a Run,
    pub strike: Strike,
    pub thread: Option<u32>,
}

impl Described<'_> {
    /// Whether the strike's record says more than the supervisor's record of the fault, which
    /// follows it.
    pub fn is_news(&self) -> bool {
        use HostFault::{Firewall, HoldIn, HoldOut};
        self.strike.cue != Cue::Time
            || matches!(self.strike.fault, Firewall { .. } | HoldIn | HoldOut { .. })
    }

    fn names(&self, peers: Peers) -> String {
        let ids = peers.first..peers.end.min(self.run.world().host_count() as u32);
        if peers == Peers::ALL { "all hosts".into() } else { list_of(self.run, ids.map(HostId)) }
    }

    fn fault(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let thread = self.thread.unwrap_or_default();
        match self.strike.fault {
            HostFault::Kill { process, signal, .. } => {
                write!(f, "kill process {process} of the scenario with signal {signal}")
            }
            HostFault::Pause { process } => write!(f, "pause process {process} of the scenario"),
            HostFault::Restart { process } => {
                write!(f, "restart process {process} of the scenario")
            }
            HostFault::Crash => f.write_str("cut the power"),
            HostFault::ClockJump { by_ns } => {
                let way = if by_ns < 0 { "back" } else { "forward" };
                write!(f, "set the clock {way} by {}", Span::from_nanos(by_ns.unsigned_abs()))
            }
            HostFault::ClockSkew { parts_per_billion } => {
                write!(f, "skew the clock by {parts_per_billion} ppb")
            }
            HostFault::Throttle { cpu_speed } => write!(f, "throttle the CPUs to {cpu_speed} Hz"),
            HostFault::Firewall { peers, direction } => {
                let way = match direction {
                    Direction::In => "from",
                    Direction::Out => "to",
                    Direction::Both => "to and from",
                };
                write!(f, "drop packets {way} {}", self.names(peers))
            }
            HostFault::HoldIn => f.write_str("hold up packets from all hosts"),
            HostFault::HoldOut { peers } => write!(f, "hold up packets to {}", self.names(peers)),
            HostFault::Disk(fault) => write!(f, "give the disk the fault {}", fault.name()),
            HostFault::Repair => f.write_str("repair the disk"),
            HostFault::DropCache => f.write_str("wait to drop the page cache"),
            HostFault::Sync => f.write_str("sync the disk"),
            HostFault::Stall => write!(f, "stall thread {thread}"),
            HostFault::Starve => write!(f, "starve thread {thread}"),
            HostFault::ShortRead { bytes } => {
                write!(f, "cut thread {thread}'s read to {bytes} bytes")
            }
            HostFault::ShortWrite { bytes } => {
                write!(f, "cut thread {thread}'s write to {bytes} bytes")
            }
        }
    }
}

impl fmt::Display for Described<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fault(f)?;
        self.strike.lasts.iter().try_for_each(|lasts| write!(f, " for {lasts}"))?;
        match self.strike.cue {
            Cue::Time => Ok(()),
            Cue::Output { delay } => write!(f, ", {delay} after a line of output"),
            Cue::Call { site, pass } => {
                let phase = match site.phase {
                    Phase::Before => "before",
                    Phase::Woken => "woken in",
                    Phase::After => "after",
                };
                let calls = Vec::from_iter(site.calls.numbers().map(call_name)).join(" ");
                write!(f, ", {phase} [{calls}], pass {pass}")
            }
        }
    }
}
