//! The faults that a host's own supervisor carries out.

use tidelock_protocol::Span;
use tidelock_protocol::world::{HostFault, TimedFault};

use super::matching;
use crate::document::units::{Quantity, Time};
use crate::document::{Document, Fault, FaultKind, Located, Process, Signal};
use crate::error::Result;
use crate::hosts::Hosts;

/// How long a program may take to shut down when it is asked to. Kubernetes gives it as long.
const GRACE_TO_SHUT_DOWN: Span = Span::from_secs(30);
/// Any other signal may only ask it to reload, so an exit is put down to that only if it is prompt.
const GRACE_OTHERWISE: Span = Span::from_secs(1);

/// For each host, in order of time.
pub fn host_events(
    document: &Document,
    hosts: &Hosts,
    drawn: &[Located<Fault>],
) -> Result<Vec<Vec<TimedFault>>> {
    let mut events = vec![Vec::new(); hosts.all.len()];
    for fault in drawn {
        let (at, lasts) = (fault.start(), fault.lasts.map(|lasts| lasts.low.span()));
        for host in hosts.select(fault.hosts.as_ref())? {
            let parts = parts(fault, &hosts.all[host.index()].written(document).processes);
            events[host.index()].extend(parts.iter().map(|&fault| TimedFault { at, lasts, fault }));
        }
    }
    Ok(events)
}

/// What a fault does to a host that has these processes.
fn parts(fault: &Fault, processes: &[Process]) -> Vec<HostFault> {
    use HostFault::{ClockJump, ClockSkew, Crash, Kill, Pause, Restart};

    let processes = matching(processes, fault.process.as_ref());
    match fault.kind {
        FaultKind::Partition | FaultKind::Link | FaultKind::DnsFailure => Vec::new(),
        FaultKind::Kill => {
            let signal = fault.signal.unwrap_or(Signal::KILL);
            let usual = if signal.asks_to_end() { GRACE_TO_SHUT_DOWN } else { GRACE_OTHERWISE };
            let grace = fault.grace.map_or(usual, Time::span);
            processes.map(|process| Kill { process, signal: signal.0, grace }).collect()
        }
        FaultKind::Restart => processes.map(|process| Restart { process }).collect(),
        FaultKind::Pause => processes.map(|process| Pause { process }).collect(),
        FaultKind::Crash => vec![Crash],
        FaultKind::ClockJump => {
            vec![ClockJump { by_ns: fault.by.map_or(0, |by| by.low.number() as i64) }]
        }
        FaultKind::ClockSkew => {
            let parts_per_billion = fault.rate.map_or(0, |rate| rate.low.number() as i64);
            vec![ClockSkew { parts_per_billion }]
        }
    }
}
