//! The faults that a host's own supervisor carries out.

use std::collections::BTreeMap;

use tidelock_protocol::order::Order;
use tidelock_protocol::world::lifecycle::{LineWatch, Meaning};
use tidelock_protocol::world::strike::{self, Files, Flows, Peers, TriggeredFault};
use tidelock_protocol::world::{self, DiskFault, HostFault, Impairment, TimedFault};
use tidelock_protocol::{HostId, Instant, Span};

use super::ring::Ring;
use super::targets::Traffic;
use super::{matching, quiet_start, triggers};
use crate::document::units::{Quantity, Time};
use crate::document::{Document, Fault, FaultKind, Located, Process, Signal};
use crate::error::Result;
use crate::hosts::Hosts;
use crate::lifecycle::{pattern, versions};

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
    /// What other hosts may set off.
    pub foreign: Vec<HostFault>,
    pub rollouts: Vec<Order>,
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
        let watched = fault.on_hosts.as_ref().map(|names| hosts.select(Some(names))).transpose()?;
        let mut parts = parts_by_turns(
            document,
            hosts,
            fault,
            watched.as_ref().map_or(1, |watched| watched.len()),
        )?;
        if fault.kind == FaultKind::Upgrade
            && let order = versions::rollout(document, hosts, fault, None)?
            && let Some(&first) = order.hosts.first()
        {
            let rollouts = &mut events[first.index()].rollouts;
            parts.push((first, HostFault::Rollout { order: rollouts.len() as u32 }, u64::MAX));
            rollouts.push(Order { over_by: Some(over_by), ..order });
        }
        for (host, fault, turns) in parts {
            let own = &mut events[host.index()];
            let Some(trigger) = trigger else {
                own.timed.push(TimedFault { at, lasts, fault });
                own.timed_written_at.push(written_at);
                continue;
            };
            let target = watched.as_ref().map(|_| host);
            own.foreign.extend(target.map(|_| fault));
            // All have the same turns, so hosts that print a line together strike no more than one pick.
            for watched in watched.as_deref().unwrap_or(&[host]) {
                let own = &mut events[watched.index()];
                own.watches.extend(pattern.clone().map(|pattern| LineWatch {
                    reads_assertions: false,
                    patterns: vec![pattern],
                    meaning: Meaning::Trigger(own.triggered.len() as u32),
                }));
                let triggered = TriggeredFault {
                    trigger,
                    nth,
                    from: at,
                    until,
                    over_by,
                    lasts,
                    fault,
                    target,
                    turns,
                };
                own.triggered.push(triggered);
                own.written_at.push(written_at);
            }
        }
    }
    Ok(events)
}

/// The [parts](parts_on) of a drawn fault, each with its [turns](TriggeredFault::turns). Each of
/// so many `watchers` has a trigger for each part, so a fault with many parts gets fewer different picks.
fn parts_by_turns(
    document: &Document,
    hosts: &Hosts,
    fault: &Fault,
    watchers: usize,
) -> Result<Vec<(HostId, HostFault, u64)>> {
    const MANY_TRIGGERS: usize = 4096;
    let mut parts: Vec<(HostId, HostFault, u64)> = Vec::new();
    let mut places = BTreeMap::<_, Vec<usize>>::new();
    for (turns, picked) in super::draw::by_turns(hosts, fault)? {
        let picks = turns.trailing_zeros();
        if picks > 1 && picks.is_power_of_two() && parts.len() * watchers > MANY_TRIGGERS {
            let repetitions = u64::MAX / (turns - 1);
            parts.iter_mut().for_each(|(.., known_turns)| *known_turns *= repetitions);
            break;
        }
        let earlier = parts.len();
        for (host, part) in parts_on(document, hosts, &picked)? {
            let first_peer = match part {
                HostFault::HoldOut { peers } => Some(peers.first),
                _ => part.traffic().map(|(peers, ..)| peers.first),
            };
            let alike = places.entry((host, first_peer)).or_default();
            match alike.iter().find(|&&place| place < earlier && parts[place].1 == part) {
                Some(&place) => parts[place].2 |= turns,
                None => {
                    alike.push(parts.len());
                    parts.push((host, part, turns));
                }
            }
        }
    }
    Ok(parts)
}

/// What a drawn fault does, and to which host. One that is laid out in timelines has no parts.
pub fn parts_on(
    document: &Document,
    hosts: &Hosts,
    fault: &Fault,
) -> Result<Vec<(HostId, HostFault)>> {
    if fault.is_laid_out() {
        return Ok(Vec::new());
    }
    if fault.roams() {
        return super::roaming::parts(hosts, fault);
    }
    if fault.kind == FaultKind::Ring {
        let members = hosts.select(fault.hosts.as_ref())?;
        let ring = Ring::new(hosts, &members, fault.draw.map_or(0, |draw| draw.low.0));
        let of_host = |host| ring.firewalls(hosts, host).into_iter().map(move |part| (host, part));
        return Ok(members.into_iter().flat_map(of_host).collect());
    }
    let traffic = Traffic::of(hosts, fault)?;
    let of_host = |host: HostId| {
        let processes = &hosts.all[host.index()].written(document).processes;
        parts(fault, processes, traffic.on(host)).into_iter().map(move |part| (host, part))
    };
    Ok(hosts.select(fault.hosts.as_ref())?.into_iter().flat_map(of_host).collect())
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
fn parts(
    fault: &Fault,
    processes: &[Process],
    traffic: Vec<(Peers, strike::Direction, Flows)>,
) -> Vec<HostFault> {
    use HostFault::*;

    let processes = match fault.is_set_off_by_victim() && fault.process.is_none() {
        true => vec![HostFault::ANY_PROCESS].into_iter(),
        false => Vec::from_iter(matching(processes, fault.process.as_ref())).into_iter(),
    };
    let bytes = fault.bytes.map_or(0, u32::from);
    let (traffic, moves) = (traffic.into_iter(), fault.new_address == Some(true));
    let files = fault.files.as_ref().map_or(Files::ALL, |patterns| Files::of(&patterns.0));
    let draw = fault.draw.map_or(0, |draw| draw.low.0 as u32);
    let share = fault.share.map(|share| share.low.chance());
    let disk = |fault| match share {
        Some(share) => vec![FlakyDisk { fault, files, share, draw }],
        None if files == Files::ALL => vec![Disk(fault)],
        None => vec![FileFault { fault, files }],
    };
    let damage = |damage| {
        vec![Damage {
            damage,
            files,
            draw,
            offset: fault.offset,
            bytes: fault.bytes.map(u32::from),
        }]
    };
    match fault.kind {
        FaultKind::DnsFailure => vec![DnsFailure],
        FaultKind::Kill => {
            let signal = fault.signal.unwrap_or(Signal::KILL);
            let grace = fault.grace.map_or(usual_grace(signal), Time::span);
            processes.map(|process| Kill { process, signal: signal.0, grace }).collect()
        }
        FaultKind::Restart if fault.signal.is_some() || fault.grace.is_some() => {
            let Signal(signal) = fault.signal.unwrap_or(Signal::TERMINATE);
            let grace = fault.grace.map_or(GRACE_TO_SHUT_DOWN, Time::span);
            processes.map(|process| GracefulRestart { process, signal, grace }).collect()
        }
        FaultKind::Restart => processes.map(|process| Restart { process }).collect(),
        FaultKind::Pause => processes.map(|process| Pause { process }).collect(),
        FaultKind::MemoryLimit => {
            let bytes = fault.size.map_or(0, |size| size.low.0);
            processes.map(|process| MemoryLimit { process, bytes }).collect()
        }
        FaultKind::OomKill => processes.map(|process| OomKill { process }).collect(),
        FaultKind::Crash => vec![if moves { Move } else { Crash }],
        FaultKind::Wipe => [Wipe { files }].into_iter().chain(moves.then_some(Move)).collect(),
        FaultKind::Partition | FaultKind::Firewall => {
            traffic.map(|(peers, direction, flows)| Firewall { peers, direction, flows }).collect()
        }
        FaultKind::Link => {
            let by = impairment(fault);
            traffic
                .map(|(peers, direction, flows)| Impair { peers, direction, flows, by })
                .collect()
        }
        FaultKind::Hold => traffic.flat_map(hold).collect(),
        FaultKind::Reset => traffic.map(|(peers, _, flows)| Reset { peers, flows }).collect(),
        FaultKind::DiskFull => disk(DiskFault::Full),
        FaultKind::IoError => disk(DiskFault::IoError),
        FaultKind::FailedSync => disk(DiskFault::FailedSync),
        FaultKind::ReadOnlyDisk => disk(DiskFault::ReadOnly),
        FaultKind::Evict => vec![Evict],
        FaultKind::SkewChoices => vec![SkewChoices { draw }],
        FaultKind::Ring => unreachable!("its parts depend on all its hosts"),
        FaultKind::TornWrites => disk(DiskFault::TornWrites),
        FaultKind::SlowDisk => vec![SlowDisk { latency: impairment(fault).latency, files }],
        FaultKind::HungDisk => vec![HungDisk { files }],
        FaultKind::Corrupt => damage(world::Damage::Corrupt),
        FaultKind::Truncate => damage(world::Damage::Truncate),
        FaultKind::LoseFile => damage(world::Damage::Lose),
        FaultKind::NewAddress | FaultKind::Move => Vec::new(),
        FaultKind::Repair => vec![Repair],
        FaultKind::DropCache => vec![DropCache],
        FaultKind::Sync => vec![Sync],
        FaultKind::Heal => vec![Heal],
        FaultKind::Quiet => vec![Quiet],
        FaultKind::Survey => traffic.map(|(peers, ..)| Survey { peers }).collect(),
        // Its first host sends each its part when that is due.
        FaultKind::Upgrade => Vec::new(),
        // A document keeps it apart from the faults.
        FaultKind::Churn => Vec::new(),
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

fn impairment(fault: &Fault) -> Impairment {
    let [latency, jitter] =
        [fault.latency, fault.jitter].map(|time| time.map_or(Span::ZERO, |time| time.low.span()));
    let [loss, duplication, reordering] = [fault.loss, fault.duplication, fault.reordering]
        .map(|fraction| fraction.map(|fraction| fraction.low.chance()).unwrap_or_default());
    Impairment { latency, jitter, loss, duplication, reordering }
}

/// A host that holds up all that it receives, or all that it sends to a peer, needn't look into packets.
pub fn hold((peers, direction, flows): (Peers, strike::Direction, Flows)) -> Vec<HostFault> {
    use HostFault::{Clog, HoldIn, HoldOut};

    match (peers, direction, flows) {
        (_, strike::Direction::Out, Flows::ALL) => vec![HoldOut { peers }],
        (Peers::ALL, strike::Direction::In, Flows::ALL) => vec![HoldIn],
        (Peers::ALL, strike::Direction::Both, Flows::ALL) => vec![HoldOut { peers }, HoldIn],
        _ => vec![Clog { peers, direction, flows }],
    }
}

pub fn kind_of(fault: HostFault) -> FaultKind {
    match fault {
        HostFault::Kill { .. } => FaultKind::Kill,
        HostFault::Pause { .. } => FaultKind::Pause,
        HostFault::Restart { .. } | HostFault::GracefulRestart { .. } => FaultKind::Restart,
        HostFault::Crash | HostFault::Move => FaultKind::Crash,
        HostFault::ClockJump { .. } => FaultKind::ClockJump,
        HostFault::ClockSkew { .. } => FaultKind::ClockSkew,
        HostFault::Throttle { .. } => FaultKind::Throttle,
        HostFault::Firewall { .. } => FaultKind::Firewall,
        HostFault::HoldIn | HostFault::HoldOut { .. } | HostFault::Clog { .. } => FaultKind::Hold,
        HostFault::Roam { to: world::network::Place::Same, .. } => FaultKind::NewAddress,
        HostFault::Roam { .. } => FaultKind::Move,
        HostFault::Repair => FaultKind::Repair,
        HostFault::DropCache => FaultKind::DropCache,
        HostFault::Sync => FaultKind::Sync,
        HostFault::Heal => FaultKind::Heal,
        HostFault::Quiet => FaultKind::Quiet,
        HostFault::Survey { .. } => FaultKind::Survey,
        HostFault::Upgrade { .. } | HostFault::Rollout { .. } => FaultKind::Upgrade,
        HostFault::Stall => FaultKind::Stall,
        HostFault::Starve => FaultKind::Starve,
        HostFault::ShortRead { .. } => FaultKind::ShortRead,
        HostFault::ShortWrite { .. } => FaultKind::ShortWrite,
        HostFault::Impair { .. } => FaultKind::Link,
        HostFault::Reset { .. } => FaultKind::Reset,
        HostFault::DnsFailure => FaultKind::DnsFailure,
        HostFault::SlowDisk { .. } => FaultKind::SlowDisk,
        HostFault::HungDisk { .. } => FaultKind::HungDisk,
        HostFault::Wipe { .. } => FaultKind::Wipe,
        HostFault::MemoryLimit { .. } => FaultKind::MemoryLimit,
        HostFault::OomKill { .. } => FaultKind::OomKill,
        HostFault::Damage { damage, .. } => match damage {
            world::Damage::Corrupt => FaultKind::Corrupt,
            world::Damage::Truncate => FaultKind::Truncate,
            world::Damage::Lose => FaultKind::LoseFile,
        },
        HostFault::Evict => FaultKind::Evict,
        HostFault::SkewChoices { .. } => FaultKind::SkewChoices,
        HostFault::Disk(fault)
        | HostFault::FileFault { fault, .. }
        | HostFault::FlakyDisk { fault, .. } => match fault {
            DiskFault::ReadOnly => FaultKind::ReadOnlyDisk,
            DiskFault::Full => FaultKind::DiskFull,
            DiskFault::IoError => FaultKind::IoError,
            DiskFault::FailedSync => FaultKind::FailedSync,
            DiskFault::TornWrites => FaultKind::TornWrites,
        },
    }
}
