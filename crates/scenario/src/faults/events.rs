//! The faults that a host's own supervisor carries out.

use tidelock_protocol::world::lifecycle::{LineWatch, Meaning};
use tidelock_protocol::world::strike::{self, Peers, TriggeredFault};
use tidelock_protocol::world::{DiskFault, HostFault, TimedFault};
use tidelock_protocol::{HostId, Instant, Span};

use super::{matching, quiet_start, triggers};
use crate::document::units::{Quantity, Time};
use crate::document::{Direction, Document, Fault, FaultKind, Located, Process, Signal};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::lifecycle::pattern;

/// How long a program may take to shut down when it is asked to. Kubernetes gives it as long.
const GRACE_TO_SHUT_DOWN: Span = Span::from_secs(30);
/// Any other signal may only ask it to reload, so an exit is put down to that only if it is prompt.
const GRACE_OTHERWISE: Span = Span::from_secs(1);

pub fn usual_grace(signal: Signal) -> Span {
    if signal.asks_to_end() { GRACE_TO_SHUT_DOWN } else { GRACE_OTHERWISE }
}

/// One host's part of the faults.
#[derive(Clone, Default)]
pub struct HostEvents {
    /// In order of time.
    pub timed: Vec<TimedFault>,
    /// For each of those, where its entry begins in the scenario's text.
    pub timed_written_at: Vec<usize>,
    pub triggered: Vec<TriggeredFault>,
    /// For each of those, where its entry begins in the scenario's text.
    pub written_at: Vec<usize>,
    pub watches: Vec<LineWatch>,
}

/// For each host.
pub fn host_events(
    document: &Document,
    hosts: &Hosts,
    drawn: &[Located<Fault>],
) -> Result<Vec<HostEvents>> {
    let mut events = vec![HostEvents::default(); hosts.all.len()];
    let over_by = quiet_start(document).instant();
    for fault in drawn {
        let (at, lasts) = (fault.start(), fault.lasts.map(|lasts| lasts.low.span()));
        let written_at = fault.bytes.start;
        let (trigger, nth) = (triggers::trigger(fault)?, fault.nth.map(u64::from));
        let until = fault.between.map_or(Instant::NEVER, |between| between.high.instant());
        let pattern = fault.on_output.as_ref().map(pattern::for_hosts).transpose()?;
        let peers = match &fault.peers {
            Some(names) => peer_ranges(hosts, &hosts.select(Some(names))?),
            None => vec![Peers::ALL],
        };
        for host in hosts.select(fault.hosts.as_ref())? {
            let processes = &hosts.all[host.index()].written(document).processes;
            let own = &mut events[host.index()];
            for fault in parts(fault, processes, &peers) {
                let Some(trigger) = trigger else {
                    own.timed.push(TimedFault { at, lasts, fault });
                    own.timed_written_at.push(written_at);
                    continue;
                };
                own.watches.extend(pattern.clone().map(|pattern| LineWatch {
                    reads_assertions: false,
                    patterns: vec![pattern],
                    meaning: Meaning::Trigger(own.triggered.len() as u32),
                }));
                let triggered =
                    TriggeredFault { trigger, nth, from: at, until, over_by, lasts, fault };
                own.triggered.push(triggered);
                own.written_at.push(written_at);
            }
        }
    }
    Ok(events)
}

/// The runs of consecutive ids in `peers`, which are in order.
pub fn peer_ranges(hosts: &Hosts, peers: &[HostId]) -> Vec<Peers> {
    if peers.len() == hosts.all.len() {
        return vec![Peers::ALL];
    }
    let runs = peers.chunk_by(|first, second| first.0 + 1 == second.0);
    runs.map(|run| Peers { first: run[0].0, end: run[0].0 + run.len() as u32 }).collect()
}

/// What a fault does to a host that has these processes.
fn parts(fault: &Fault, processes: &[Process], peers: &[Peers]) -> Vec<HostFault> {
    use HostFault::*;

    let processes = match fault.is_triggered() && fault.process.is_none() {
        true => vec![HostFault::ANY_PROCESS].into_iter(),
        false => Vec::from_iter(matching(processes, fault.process.as_ref())).into_iter(),
    };
    let bytes = fault.bytes.map_or(0, u32::from);
    match fault.kind {
        FaultKind::Partition | FaultKind::Link | FaultKind::DnsFailure => Vec::new(),
        FaultKind::Kill => {
            let signal = fault.signal.unwrap_or(Signal::KILL);
            let grace = fault.grace.map_or(usual_grace(signal), Time::span);
            processes.map(|process| Kill { process, signal: signal.0, grace }).collect()
        }
        FaultKind::Restart => processes.map(|process| Restart { process }).collect(),
        FaultKind::Pause => processes.map(|process| Pause { process }).collect(),
        FaultKind::Crash => vec![Crash],
        FaultKind::Firewall => {
            let direction = match fault.direction {
                Some(Direction::In) => strike::Direction::In,
                Some(Direction::Out) => strike::Direction::Out,
                None => strike::Direction::Both,
            };
            peers.iter().map(|&peers| Firewall { peers, direction }).collect()
        }
        FaultKind::Hold => {
            let outward = peers.iter().filter(|_| fault.direction != Some(Direction::In));
            let inward = (fault.direction != Some(Direction::Out)).then_some(HoldIn);
            outward.map(|&peers| HoldOut { peers }).chain(inward).collect()
        }
        FaultKind::DiskFull => vec![Disk(DiskFault::Full)],
        FaultKind::IoError => vec![Disk(DiskFault::IoError)],
        FaultKind::FailedSync => vec![Disk(DiskFault::FailedSync)],
        FaultKind::TornWrites => vec![Disk(DiskFault::TornWrites)],
        FaultKind::Repair => vec![Repair],
        FaultKind::DropCache => vec![DropCache],
        FaultKind::Sync => vec![Sync],
        FaultKind::Stall => vec![Stall],
        FaultKind::Starve => vec![Starve],
        FaultKind::ShortRead => vec![ShortRead { bytes }],
        FaultKind::ShortWrite => vec![ShortWrite { bytes }],
        FaultKind::ClockJump => {
            vec![ClockJump { by_ns: fault.by.map_or(0, |by| by.low.number() as i64) }]
        }
        FaultKind::Throttle => {
            Vec::from_iter(fault.cpu_speed.map(|speed| Throttle { cpu_speed: speed.low.0 }))
        }
        FaultKind::ClockSkew => {
            let parts_per_billion = fault.rate.map_or(0, |rate| rate.low.number() as i64);
            vec![ClockSkew { parts_per_billion }]
        }
    }
}

pub fn kind_of(fault: HostFault) -> FaultKind {
    match fault {
        HostFault::Kill { .. } => FaultKind::Kill,
        HostFault::Pause { .. } => FaultKind::Pause,
        HostFault::Restart { .. } => FaultKind::Restart,
        HostFault::Crash => FaultKind::Crash,
        HostFault::ClockJump { .. } => FaultKind::ClockJump,
        HostFault::ClockSkew { .. } => FaultKind::ClockSkew,
        HostFault::Throttle { .. } => FaultKind::Throttle,
        HostFault::Firewall { .. } => FaultKind::Firewall,
        HostFault::HoldIn | HostFault::HoldOut { .. } => FaultKind::Hold,
        HostFault::Repair => FaultKind::Repair,
        HostFault::DropCache => FaultKind::DropCache,
        HostFault::Sync => FaultKind::Sync,
        HostFault::Stall => FaultKind::Stall,
        HostFault::Starve => FaultKind::Starve,
        HostFault::ShortRead { .. } => FaultKind::ShortRead,
        HostFault::ShortWrite { .. } => FaultKind::ShortWrite,
        HostFault::Disk(DiskFault::Full) => FaultKind::DiskFull,
        HostFault::Disk(DiskFault::IoError) => FaultKind::IoError,
        HostFault::Disk(DiskFault::FailedSync) => FaultKind::FailedSync,
        HostFault::Disk(DiskFault::TornWrites) => FaultKind::TornWrites,
    }
}
