//! Whether a host's processes ended as the scenario expects. What a fault did to them is read from
//! the trace, where their supervisor has said so.

use tidelock_protocol::Instant;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::{HostPlan, ProcessPlan};
use tidelock_scenario::FinalState;
use tidelock_trace::summary::{End, Process};
use tidelock_trace::{Failure, HostSummary};

use crate::cause::Causes;

/// `run_end` is when the run ended.
pub fn judge(
    plan: &HostPlan,
    summary: &HostSummary,
    run_end: Instant,
    causes: &Causes,
) -> Vec<Failure> {
    let mut failures = Vec::new();
    for (place, planned) in (0..).zip(&plan.processes) {
        let mut starts = summary.processes.iter().filter(|it| it.planned == place).peekable();
        if starts.peek().is_none() && planned.start < run_end && !summary.held_down.contains(&place)
        {
            let text = format!("{} never started", planned.path);
            failures.push(failure(planned.start, text.clone(), text));
        }
        failures
            .extend(starts.filter_map(|process| final_state(planned, process, run_end, causes)));
    }
    let crashes = summary.crashes.iter().filter(|(_, end)| end.excuse.is_none());
    failures.extend(crashes.map(|(id, end)| crash(summary, *id, end, causes)));
    failures.iter_mut().for_each(|failure| failure.host = Some(plan.name.clone()));
    failures
}

fn final_state(
    planned: &ProcessPlan,
    process: &Process,
    run_end: Instant,
    causes: &Causes,
) -> Option<Failure> {
    let running =
        End { at: run_end, status: Status::Running, backtrace: String::new(), excuse: None };
    let end = process.end.as_ref().unwrap_or(&running);
    let is_frozen = end.status == Status::Running && process.is_paused;
    if end.status == planned.expected || end.excuse.is_some() || is_frozen {
        return None;
    }
    let expected = FinalState::from(planned.expected);
    let verb = if matches!(expected, FinalState::Exited(_)) { "have" } else { "be" };
    let text =
        format!("{}: {}, but was expected to {verb} {expected}", process.label(), end.status);
    Some(failure_at_end(&process.program, end, text, &causes.of(process.id, end)))
}

/// A descendant of one of the scenario's processes has crashed.
fn crash(summary: &HostSummary, id: u32, end: &End, causes: &Causes) -> Failure {
    let program = summary.program_of(id);
    let (label, status) = (summary.label(id), end.status);
    let text = format!("{label}: {status}; if that is meant, add `{program}` to `may_crash`");
    failure_at_end(program, end, text, &causes.of(id, end))
}

fn failure_at_end(program: &str, end: &End, mut text: String, cause: &str) -> Failure {
    let signature = format!("{program}: {}{cause}", FinalState::from(end.status));
    text.extend(end.backtrace.lines().map(|frame| format!("\n  {frame}")));
    failure(end.at, text, signature)
}

fn failure(at: Instant, text: String, signature: String) -> Failure {
    Failure { host: None, at_ns: Some(at), text, signature }
}
