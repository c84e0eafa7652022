//! Whether a run passed. Every failure has a signature, which leaves out hosts and times so that
//! it is the same for runs that failed in the same way. A run's is that of its earliest failure.

use tidelock_protocol::record::Status;
use tidelock_protocol::world::{HostFault, HostPlan};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::{FinalState, Requirement, Signal};
use tidelock_trace::show::Invocation;
use tidelock_trace::summary::{End, Process, Stop};
use tidelock_trace::{Failure, HostSummary, Outcome, Verdict};

use crate::Result;
use crate::cause::Causes;
use crate::checks::{self, Evidence};

/// A process that dies this soon after a fault was aimed at it has died of the fault.
const FAULT_GRACE: Span = Span::from_millis(10);

pub fn judge(stopped_by: Option<HostId>, evidence: &mut Evidence<'_>) -> Result<Verdict> {
    let (resolved, hosts) = (evidence.resolved, &evidence.draft.hosts);
    let world = resolved.world();
    let (mut verdict, streams) = (Verdict::default(), evidence.draft.streams()?);
    for (host, (summary, expected)) in
        world.hosts().zip(hosts.iter().zip(&resolved.expected_final_states))
    {
        let plan = world.plan(host);
        let judge = |causes| final_states(&plan, summary, expected, world.stop_time(), causes);
        // Finding causes takes a pass over the host's trace, which one that passed is spared.
        if !judge(Causes::default()).is_empty() {
            let records = streams.records(host, world.name(host));
            verdict.failures.extend(judge(Causes::read(records)?));
        }
    }
    let scenario = evidence.scenario;
    // A checker expects the files of a whole run.
    let runs_checkers = scenario.are_checkers_allowed() && stopped_by.is_none();
    for check in scenario.checks() {
        match check.requirement {
            Requirement::Checker(_) if !runs_checkers => verdict.skipped.push(check.name.clone()),
            _ => checks::evaluate(check, evidence, &mut verdict)?,
        }
    }
    if let Some(host) = stopped_by {
        let summary = &hosts[host.index()];
        if let Some(stop) = &summary.stop {
            // What was still to come, such as an exit or a line that must be printed, is unknown.
            verdict.failures.retain(|failure| failure.at_ns.is_some_and(|at| at < stop.at));
            verdict.failures.push(named_error(world.name(host), summary, stop));
        }
        return Ok(conclude(Outcome::Stopped, verdict));
    }
    let outcome = match (verdict.failures.is_empty(), verdict.skipped.is_empty()) {
        (false, _) => Outcome::Failed,
        (true, false) => Outcome::Unchecked,
        (true, true) => Outcome::Passed,
    };
    Ok(conclude(outcome, verdict))
}

fn conclude(outcome: Outcome, mut verdict: Verdict) -> Verdict {
    verdict.failures.sort_by_key(|failure| failure.at_ns.unwrap_or(Instant::NEVER));
    let signature = verdict.failures.first().map(|first| first.signature.clone());
    Verdict { outcome, signature, ..verdict }
}

fn named_error(host: &str, summary: &HostSummary, stop: &Stop) -> Failure {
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
        text += "\nAn entry of '*' does that for everything that would stop the run.";
    }
    let signature = format!("{name}: {feature}");
    Failure { host: Some(host.into()), at_ns: Some(*at), text, signature }
}

fn final_states(
    plan: &HostPlan,
    summary: &HostSummary,
    expected: &[FinalState],
    end: Instant,
    causes: Causes,
) -> Vec<Failure> {
    let failure = |at, text, signature| Failure {
        host: Some(plan.name.clone()),
        at_ns: Some(at),
        text,
        signature,
    };
    let mut failures = Vec::new();
    for (index, (planned, &expected)) in (0..).zip(plan.processes.iter().zip(expected)) {
        let mut lives =
            summary.processes.iter().filter(|process| process.planned == index).peekable();
        let was_down = plan.faults.iter().any(|fault| fault.fault == HostFault::Crash);
        if lives.peek().is_none() && planned.start < end && !was_down {
            let text = format!("{} never started", planned.path);
            failures.push(failure(planned.start, text.clone(), text));
        }
        for process in lives {
            let still_running = End { at: end, status: Status::Running, backtrace: String::new() };
            let ending = process.end.as_ref().unwrap_or(&still_running);
            let state = state_of(ending.status);
            if state != expected && !is_work_of_fault(plan, process, ending) {
                let verb = if matches!(expected, FinalState::Exited(_)) { "have" } else { "be" };
                let mut text = format!(
                    "{}: {}, but was expected to {verb} {expected}",
                    process.label(),
                    ending.status
                );
                let mut signature = format!("{}: {state}", process.program);
                text.extend(ending.backtrace.lines().map(|frame| format!("\n  {frame}")));
                signature += &causes.of(process.id, ending);
                failures.push(failure(ending.at, text, signature));
            }
        }
    }
    failures
}

fn state_of(status: Status) -> FinalState {
    match status {
        Status::Exited(code) => FinalState::Exited(code),
        Status::Signalled(signal) => FinalState::Signaled(Signal(signal)),
        Status::Running => FinalState::Running,
    }
}

/// A process is not blamed for a state that a fault put it in.
fn is_work_of_fault(plan: &HostPlan, process: &Process, ending: &End) -> bool {
    if ending.status != Status::Running {
        return died_of_fault(plan, process, ending);
    }
    let mut in_its_life = plan.faults.iter().rev().take_while(|it| it.at >= process.started);
    let is_paused = in_its_life.find_map(|timed| match timed.fault {
        HostFault::Pause { process: target } if target == process.planned => Some(true),
        HostFault::Resume { process: target } if target == process.planned => Some(false),
        _ => None,
    });
    is_paused == Some(true)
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
                // A process may also catch the signal, and leave in good order, or as a shell does.
                HostFault::Kill { process: target, signal } => {
                    let endings = [
                        Status::Signalled(signal),
                        Status::Exited(0),
                        Status::Exited(128 + signal),
                    ];
                    target == process.planned && endings.contains(&ending.status)
                }
                _ => false,
            }
        },
    )
}
