//! Whether a run passed. Every failure has a signature, which leaves out hosts and times so that
//! it is the same for runs that failed in the same way. A run's is that of its earliest failure.

use tidelock_protocol::record::Status;
use tidelock_protocol::world::{HostFault, HostPlan};
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::{FinalState, Resolved, Scenario, Signal};
use tidelock_trace::show::Invocation;
use tidelock_trace::summary::{End, Process, Stop};
use tidelock_trace::{Draft, Failure, HostSummary, Outcome, Verdict};

use crate::{Result, checks};

/// A process that dies this soon after a fault was aimed at it has died of the fault.
const FAULT_GRACE: Span = Span::from_millis(10);

pub struct Finding {
    pub failure: Failure,
    pub signature: String,
}

pub fn judge(
    scenario: &Scenario,
    resolved: &Resolved,
    draft: &Draft,
    summary: &tidelock_engine::Summary,
) -> Result<Verdict> {
    let world = resolved.world();
    if let Some(host) = summary.stopped_by {
        let summary = &draft.hosts[host.index()];
        let stop = summary.stop.iter().map(|stop| named_error(world.name(host), summary, stop));
        return Ok(verdict(Outcome::Stopped, stop.collect()));
    }
    let mut findings = Vec::new();
    for (host, (summary, expected)) in
        world.hosts().zip(draft.hosts.iter().zip(&resolved.expected_final_states))
    {
        findings.extend(final_states(&world.plan(host), summary, expected, world.stop_time()));
    }
    for check in scenario.checks() {
        findings.extend(checks::evaluate(check, resolved, draft)?);
    }
    let outcome = if findings.is_empty() { Outcome::Passed } else { Outcome::Failed };
    Ok(verdict(outcome, findings))
}

fn verdict(outcome: Outcome, mut findings: Vec<Finding>) -> Verdict {
    findings.sort_by_key(|finding| finding.failure.at_ns.unwrap_or(Instant::NEVER));
    Verdict {
        outcome,
        signature: findings.first().map(|first| first.signature.clone()),
        failures: findings.into_iter().map(|finding| finding.failure).collect(),
    }
}

fn named_error(host: &str, summary: &HostSummary, stop: &Stop) -> Finding {
    let Stop { at, name, feature, process, number, arguments, .. } = stop;
    let mut text =
        format!("{name}: {feature}\n  host:    {host}\n  process: {}\n", summary.label(*process));
    if let &Some(number) = number {
        let signatures = tidelock_kernel::syscall::signature;
        let call = Invocation { signatures, number, arguments: *arguments, text: &[] };
        text += &format!("  call:    {call}\n");
    }
    text += &format!("  time:    {at}");
    if name == "UnsupportedSyscall" {
        text +=
            "\nIf the program can do without it, have it reported as absent, as by an older Linux:";
        text += &format!("\n  host_option_defaults:\n    absent: [\"{feature}\"]");
    }
    Finding {
        failure: Failure { host: Some(host.into()), at_ns: Some(*at), text },
        signature: format!("{name}: {feature}"),
    }
}

fn final_states(
    plan: &HostPlan,
    summary: &HostSummary,
    expected: &[FinalState],
    end: Instant,
) -> Vec<Finding> {
    let finding = |at, text, signature| Finding {
        failure: Failure { host: Some(plan.name.clone()), at_ns: Some(at), text },
        signature,
    };
    let mut findings = Vec::new();
    for (index, (planned, &expected)) in (0..).zip(plan.processes.iter().zip(expected)) {
        let mut lives =
            summary.processes.iter().filter(|process| process.planned == index).peekable();
        let was_down = plan.faults.iter().any(|fault| fault.fault == HostFault::Crash);
        if lives.peek().is_none() && planned.start < end && !was_down {
            let text = format!("{} never started", planned.path);
            findings.push(finding(planned.start, text.clone(), text));
        }
        for process in lives {
            let still_running = End { at: end, status: Status::Running, backtrace: String::new() };
            let ending = process.end.as_ref().unwrap_or(&still_running);
            let state = state_of(ending.status);
            if state != expected && !died_of_fault(plan, process, ending) {
                let mut text = format!(
                    "{}: {}, but was expected to be {expected}",
                    process.label(),
                    ending.status
                );
                let mut signature = format!("{}: {state}", process.program);
                text.extend(ending.backtrace.lines().map(|frame| format!("\n  {frame}")));
                signature.extend(
                    ending.backtrace.lines().take(1).map(|frame| format!(" at {}", frame.trim())),
                );
                findings.push(finding(ending.at, text, signature));
            }
        }
    }
    findings
}

fn state_of(status: Status) -> FinalState {
    match status {
        Status::Exited(code) => FinalState::Exited(code),
        Status::Signalled(signal) => FinalState::Signaled(Signal(signal)),
        Status::Running => FinalState::Running,
    }
}

fn died_of_fault(plan: &HostPlan, process: &Process, ending: &End) -> bool {
    const SIGKILL: u8 = 9;
    plan.faults.iter().filter(|fault| (process.started..=ending.at).contains(&fault.at)).any(
        |timed| {
            let was_killed =
                ending.status == Status::Signalled(SIGKILL) && ending.at - timed.at <= FAULT_GRACE;
            match timed.fault {
                HostFault::Crash => was_killed,
                HostFault::Restart { process: target } => target == process.planned && was_killed,
                // A process may also catch the signal, and leave in good order.
                HostFault::Kill { process: target, signal } => {
                    let endings = [Status::Signalled(signal), Status::Exited(0)];
                    target == process.planned && endings.contains(&ending.status)
                }
                _ => false,
            }
        },
    )
}
