//! A strike in words.

use std::fmt;

use tidelock_protocol::world::network::Place;
use tidelock_protocol::world::strike::{Cue, Direction, Files, Peers, Phase, Ports, Strike};
use tidelock_protocol::world::{Damage, HostFault, Impairment};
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

/// What an impairment adds, such as "latency 100ms, loss 5%".
fn harms(Impairment { latency, jitter, loss, duplication, reordering }: Impairment) -> String {
    let times = [("latency", latency), ("jitter", jitter)].into_iter();
    let times =
        times.filter(|(_, time)| *time > Span::ZERO).map(|(name, time)| format!("{name} {time}"));
    let chances =
        [("loss", loss), ("duplication", duplication), ("reordering", reordering)].into_iter();
    let chances = chances.filter(|(_, chance)| chance.0 > 0);
    let chances = chances.map(|(name, chance)| format!("{name} {}%", f64::from(chance.0) / 1e7));
    let all = Vec::from_iter(times.chain(chances));
    if all.is_empty() { "nothing".into() } else { all.join(", ") }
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
        use HostFault::{HoldIn, HoldOut, SkewChoices};
        self.strike.cue != Cue::Time
            || self.strike.fault.traffic().is_some()
            || matches!(self.strike.fault, HoldIn | HoldOut { .. } | SkewChoices { .. })
    }

    fn names(&self, peers: Peers) -> String {
        let ids = peers.first..peers.end.min(self.run.world().host_count() as u32);
        if peers == Peers::ALL { "all hosts".into() } else { list_of(self.run, ids.map(HostId)) }
    }

    fn traffic(&self) -> String {
        let Some((peers, direction, flows)) = self.strike.fault.traffic() else {
            return String::new();
        };
        let way = match direction {
            Direction::In => "from",
            Direction::Out => "to",
            Direction::Both => "to and from",
        };
        let ports = match flows.ports {
            Ports::ALL => String::new(),
            Ports { first, last } if first == last => format!(" on port {first}"),
            Ports { first, last } => format!(" on ports {first} to {last}"),
        };
        let connection = flows.connection.map(|number| format!(" (only connection {number})"));
        format!("{way} {}{ports}{}", self.names(peers), connection.unwrap_or_default())
    }

    fn fault(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let thread = self.thread.unwrap_or_default();
        let disk = if self.strike.fault.files() == Files::ALL { "the disk" } else { "some files" };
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
            HostFault::Firewall { .. } => write!(f, "drop packets {}", self.traffic()),
            HostFault::Clog { .. } => write!(f, "hold up packets {}", self.traffic()),
            HostFault::Impair { by, .. } => {
                write!(f, "add {} to packets {}", harms(by), self.traffic())
            }
            HostFault::Reset { .. } => write!(f, "reset connections {}", self.traffic()),
            HostFault::DnsFailure => f.write_str("make DNS fail"),
            HostFault::SlowDisk { latency, .. } => write!(f, "slow {disk} down by {latency}"),
            HostFault::HungDisk { .. } => write!(f, "hang {disk}"),
            HostFault::FileFault { fault, .. } => {
                write!(f, "give {disk} the fault {}", fault.name())
            }
            HostFault::Damage { damage: Damage::Corrupt, .. } => f.write_str("corrupt a file"),
            HostFault::Damage { damage: Damage::Truncate, .. } => f.write_str("truncate a file"),
            HostFault::Damage { damage: Damage::Lose, .. } => f.write_str("lose a file"),
            HostFault::Wipe { .. } => write!(f, "wipe {disk} and cut the power"),
            HostFault::Roam { to: Place::Same, .. } => f.write_str("change the address"),
            HostFault::Roam { to: Place::Outside, .. } => f.write_str("move behind no NAT"),
            HostFault::Roam { to: Place::Behind(nat), .. } => {
                write!(f, "move behind {}", self.run.name(nat))
            }
            HostFault::Move => f.write_str("change the address and cut the power"),
            HostFault::GracefulRestart { process, signal, .. } => {
                write!(f, "restart process {process} of the scenario with signal {signal}")
            }
            HostFault::MemoryLimit { process, bytes } => {
                write!(f, "limit process {process} of the scenario to {} KiB", bytes >> 10)
            }
            HostFault::OomKill { process } => {
                write!(f, "set the OOM killer on process {process} of the scenario")
            }
            HostFault::HoldIn => f.write_str("hold up packets from all hosts"),
            HostFault::HoldOut { peers } => write!(f, "hold up packets to {}", self.names(peers)),
            HostFault::Disk(fault) => write!(f, "give the disk the fault {}", fault.name()),
            HostFault::Repair => f.write_str("repair the disk"),
            HostFault::Heal => f.write_str("heal"),
            HostFault::Quiet => f.write_str("heal, and keep chaos away"),
            HostFault::Upgrade { .. } => f.write_str("upgrade"),
            HostFault::Rollout { .. } => f.write_str("begin to upgrade one host after another"),
            HostFault::DropCache => f.write_str("wait to drop the page cache"),
            HostFault::Sync => f.write_str("sync the disk"),
            HostFault::Survey { peers } => write!(f, "count packets to {}", self.names(peers)),
            HostFault::FlakyDisk { fault, share, .. } => {
                let (name, percent) = (fault.name(), f64::from(share.0) / 1e7);
                write!(f, "give {disk} the fault {name} in {percent}% of its calls")
            }
            HostFault::Evict => f.write_str("evict the clean pages"),
            HostFault::SkewChoices { .. } => f.write_str("skew the SDK's choices"),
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
            Cue::Notice { source } => {
                write!(
                    f,
                    ", set off by {}",
                    self.names(Peers { first: source.0, end: source.0.saturating_add(1) })
                )
            }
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
