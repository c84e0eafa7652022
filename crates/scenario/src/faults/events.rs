//! The faults that a host's own kernel carries out.

use tidelock_protocol::world::{HostFault, TimedFault};

use super::matching;
use crate::document::units::Quantity;
use crate::document::values::Located;
use crate::document::{Document, Fault, FaultKind, Process, Signal};
use crate::error::Result;
use crate::hosts::Hosts;

/// For each host, in order of time.
pub fn host_events(
    document: &Document,
    hosts: &Hosts,
    drawn: &[Located<Fault>],
) -> Result<Vec<Vec<TimedFault>>> {
    let mut events = vec![Vec::new(); hosts.all.len()];
    for fault in drawn {
        // What lasts until the stop time is not undone, or a process would start as the run ends.
        let end = fault.end().filter(|&end| end < document.stop_time());
        for host in hosts.select(fault.hosts.as_ref())? {
            let processes = &hosts.all[host.index()].written(document).processes;
            let events = &mut events[host.index()];
            for (begin, undo) in steps(fault, processes) {
                events.push(TimedFault { at: fault.start(), fault: begin });
                events.extend(end.map(|at| TimedFault { at, fault: undo }));
            }
        }
    }
    events.iter_mut().for_each(|events| events.sort_by_key(|event| event.at));
    Ok(events)
}

/// Each thing to do, and what undoes it.
fn steps(fault: &Fault, processes: &[Process]) -> Vec<(HostFault, HostFault)> {
    use HostFault::{ClockJump, ClockSkew, Crash, Kill, Pause, Reboot, Restart, Resume};

    let processes = matching(processes, fault.process.as_ref());
    match fault.kind {
        FaultKind::Partition | FaultKind::Link | FaultKind::DnsFailure => Vec::new(),
        FaultKind::Kill | FaultKind::Restart => {
            let signal = fault.signal.unwrap_or(Signal::KILL).0;
            let begin = |process| match fault.kind {
                FaultKind::Kill => Kill { process, signal },
                _ => Restart { process },
            };
            processes.map(|process| (begin(process), Restart { process })).collect()
        }
        FaultKind::Pause => {
            processes.map(|process| (Pause { process }, Resume { process })).collect()
        }
        FaultKind::Crash => vec![(Crash, Reboot)],
        FaultKind::ClockJump => {
            let by_ns = fault.by.map_or(0, |by| by.low.number() as i64);
            vec![(ClockJump { by_ns }, ClockJump { by_ns: -by_ns })]
        }
        FaultKind::ClockSkew => {
            let parts_per_billion = fault.rate.map_or(0, |rate| rate.low.number() as i64);
            vec![(ClockSkew { parts_per_billion }, ClockSkew { parts_per_billion: 0 })]
        }
    }
}
