//! Judges the recoveries that the end of the run, or a shutdown, has cut off. A server that will be ready in a second
//! and one that never will look the same then, so a control goes on until their time has run out.

use std::collections::BTreeSet;

use tidelock_protocol::record::State;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_trace::HostSummary;
use tidelock_trace::summary::Process;

use crate::Result;
use crate::contract::is_launch;
use crate::controls::{Control, Simulate};
use crate::endings::{RunEnd, Subject, never_ready_again, time_to_recover};
use crate::findings::{Finding, Symptom};
use crate::service::{self, Recovery, Service};

/// The control is made at most so often, each time for longer.
const MAX_CONTROLS: usize = 4;

/// A recovery that was still within its time when it was cut off.
struct Open {
    host: HostId,
    place: u32,
    recovery: Recovery,
    /// When it must be over, if nothing holds it up.
    least_due: Instant,
    /// Whether the scenario gives its `recovery_time`.
    is_promised: bool,
}

impl Open {
    /// Returns when it must be over, by a run of these `hosts` that has lasted until `end`, and been `calm` since then.
    /// As in any recovery, a pause doesn't count, and it may wait out the run's troubles and back off for as long again.
    fn due(&self, hosts: &[HostSummary], end: Instant, calm: Instant) -> Instant {
        let Recovery { began, cut_off, .. } = self.recovery;
        let running = Service::of(&hosts[self.host.index()], self.place).running_time(cut_off..end);
        let paused = (end.max(cut_off) - cut_off) - running;
        let waited = if self.is_promised { Span::ZERO } else { calm.max(began) - began };
        self.least_due + paused + waited * 2
    }
}

pub fn judge(
    world: World<'_>,
    hosts: &[HostSummary],
    run_end: &RunEnd,
    simulate: &mut Simulate<'_>,
) -> Result<Vec<Finding>> {
    let open = if run_end.is_interrupted { Vec::new() } else { find(world, hosts, run_end.at) };
    let Some(first) = open.iter().map(|open| open.recovery.began).min() else {
        return Ok(Vec::new());
    };
    let with_dues = |hosts: &[HostSummary], end| {
        let calm = service::calm_since(world, hosts, end);
        Vec::from_iter(open.iter().map(|open| (open, open.due(hosts, end, calm))))
    };
    let (mut left, mut controls) = (with_dues(hosts, run_end.at), 0);
    // A control may meet faults of its own, which put the time off.
    let (control, until) = loop {
        let until = left.iter().fold(first, |last, &(_, due)| last.max(due)) + Span::from_nanos(1);
        let control =
            simulate(Control { table: &world.going_on(first, until), until, save_at: &[] })?;
        let stops = control.hosts.iter().filter_map(|host| host.stop.as_ref());
        let stopped_at = stops.map(|stop| stop.at).min();
        left = with_dues(&control.hosts, stopped_at.unwrap_or(until));
        left.retain(|&(open, due)| {
            let service = Service::of(&control.hosts[open.host.index()], open.place);
            !service.is_cleared(&open.recovery, due.min(stopped_at.unwrap_or(due)))
        });
        controls += 1;
        if controls == MAX_CONTROLS
            || stopped_at.is_some()
            || left.iter().all(|&(_, due)| due < until)
        {
            break (control, until);
        }
    };
    let stops = control.hosts.iter().filter_map(|host| host.stop.as_ref());
    let stop = stops.min_by_key(|stop| stop.at);
    let mut findings = Vec::new();
    for (&Open { host, place, ref recovery, .. }, due) in left {
        // The scenario has paused it for good.
        if due >= until
            && Service::of(&control.hosts[host.index()], place).last_state() == State::Frozen
        {
            continue;
        }
        let due = due.min(until);
        let plan = world.plan(host);
        let subject = Subject { host: &plan.name, planned: &plan.processes[place as usize] };
        let mut failure = never_ready_again(subject, recovery.began, recovery.cut_off);
        if let Some(stop) = stop.filter(|stop| stop.at < due) {
            failure = failure.undecided();
            failure.text += &format!(
                "\n  that could not be decided: a control that went on was stopped at {} by {}: {}",
                stop.at, stop.name, stop.feature
            );
        } else {
            failure.text += &format!("\n  nor was it in a control that went on until {due}");
        }
        let service = Some((host, place));
        findings.push(Finding { service, ..Finding::new(failure, Symptom::Wait) });
    }
    Ok(findings)
}

/// Leaves out a service whose own `recovery_time` outlasts the run, since that says that it may stay unready.
/// Under churn somebody has always just come back, so such a return is left out too, once its program has recovered anywhere.
fn find(world: World<'_>, hosts: &[HostSummary], end: Instant) -> Vec<Open> {
    let (mut open, mut recovered) = (Vec::new(), BTreeSet::new());
    for (host, summary) in world.hosts().zip(hosts) {
        if summary.processes.len() < 2 {
            continue;
        }
        let plan = world.plan(host);
        for (place, planned) in (0..).zip(&plan.processes) {
            let service = Service::of(summary, place);
            let program = (Subject { host: &plan.name, planned }.name(), place);
            if service.starts.iter().filter(|start| start.ready_at.is_some()).count() > 1 {
                recovered.insert(program.clone());
            }
            // The contract judges an exit that leaves no server behind, and may allow it.
            let is_alive =
                |start: &&Process| !start.may_be_launcher || is_launch(start, planned, summary);
            let promised = planned.lifecycle.recovery_time;
            if promised.is_none_or(|time| Instant::ZERO + time < world.stop_time())
                && let Some(allowed) = time_to_recover(planned, &service)
                && let Some(recovery) = service.open_recovery(end)
                && recovery.taken <= allowed
                && service.starts.last().is_some_and(is_alive)
            {
                let least_due = recovery.cut_off + (allowed - recovery.taken);
                open.push((
                    Open { host, place, recovery, least_due, is_promised: promised.is_some() },
                    program,
                ));
            }
        }
    }
    open.retain(|(open, program)| !(open.recovery.is_return && recovered.contains(program)));
    open.into_iter().map(|(open, _)| open).collect()
}
