//! Whether a host's processes ended as the scenario expects. What a fault did to them is read from
//! the trace, where their supervisor has said so.

use std::collections::BTreeSet;

use tidelock_protocol::record::Status;
use tidelock_protocol::world::lifecycle::Lifecycle;
use tidelock_protocol::world::{HostPlan, ProcessPlan, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::FinalState;
use tidelock_trace::summary::{End, Excuse, Process};
use tidelock_trace::{Failure, HostSummary};

use crate::cause::Causes;
use crate::defects;

/// What a later start is given to get ready, besides twice what the first one took.
const RECOVERY_TIME: Span = Span::from_secs(60);

/// When and how the run ended.
pub struct RunEnd {
    pub at: Instant,
    /// A failure or a named error ended it, so nobody is blamed for what was still to come.
    pub is_interrupted: bool,
    /// The processes, by host and place in its plan, whose time to start had not come.
    pub not_due: BTreeSet<(HostId, u32)>,
}

/// The processes whose `start_time` is not before `end`, and those that start `after` one of them.
pub fn not_due(world: &World<'_>, end: Instant) -> BTreeSet<(HostId, u32)> {
    let (mut processes, mut barriers) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let known = processes.len();
        for host in world.hosts() {
            for (place, planned) in (0..).zip(&world.plan(host).processes) {
                let Lifecycle { after_own, after_barrier, when_ready, when_started, .. } =
                    &planned.lifecycle;
                if planned.start >= end
                    || after_own.iter().any(|&other| processes.contains(&(host, other)))
                    || after_barrier.is_some_and(|id| barriers.contains(&id))
                {
                    processes.insert((host, place));
                    barriers
                        .extend(when_ready.iter().chain(when_started).map(|barrier| barrier.id));
                }
            }
        }
        if processes.len() == known {
            return processes;
        }
    }
}

pub fn judge(
    host: HostId,
    plan: &HostPlan,
    summary: &HostSummary,
    run_end: &RunEnd,
    causes: &Causes,
) -> Vec<Failure> {
    let (mut failures, mut of_the_run) = (Vec::new(), Vec::new());
    for (place, planned) in (0..).zip(&plan.processes) {
        let starts = Vec::from_iter(summary.processes.iter().filter(|it| it.planned == place));
        let is_held_down = summary.held_down.contains(&place);
        for (number, process) in (1..).zip(&starts) {
            let is_last = number == starts.len() && !is_held_down;
            let end =
                unexpected_end(planned, process, is_last, run_end, summary.early_end.is_some());
            failures.extend(end.map(|end| wrong_state(planned, process, &end, causes)));
        }
        let is_due = planned.start < run_end.at && !run_end.not_due.contains(&(host, place));
        let lacks_sign =
            planned.lifecycle.ready.is_shown() && starts.iter().all(|it| it.ready_at.is_none());
        match starts.last() {
            None if is_due && !is_held_down => failures.push(never_started(planned)),
            Some(last) if is_due && lacks_sign && (is_held_down || is_halted_by_fault(last)) => {
                of_the_run.push(halted_before_ready(planned, &plan.name));
            }
            Some(_) if is_due && lacks_sign => {
                let text = format!("{} was never ready", planned.path);
                failures.push(failure(run_end.at, text.clone(), text));
            }
            _ => failures.extend(never_recovered(planned, &starts, is_held_down, run_end)),
        }
    }
    let crashes = summary.crashes.iter().filter(|(_, end)| end.excuse.is_none());
    failures.extend(crashes.map(|(id, end)| crash(summary, *id, end, causes)));
    for (id, program, end) in provisionally_excused(summary) {
        let is_defect = causes.reason(id, end).is_some_and(|it| defects::shows_one(it, end.excuse));
        if is_defect && !plan.lets_crash(program) {
            let failure = defect(&summary.label(id), program, end, &causes.of(id, end));
            failures.retain(|it| (it.at_ns, &it.signature) != (failure.at_ns, &failure.signature));
            failures.push(failure);
        }
    }
    failures.iter_mut().for_each(|failure| failure.host = Some(plan.name.clone()));
    failures.extend(of_the_run);
    failures
}

/// The ends whose excuse holds only if the process reported no defect, each with its id and program.
pub fn provisionally_excused(summary: &HostSummary) -> impl Iterator<Item = (u32, &str, &End)> {
    let starts = summary.processes.iter();
    let starts = starts.filter_map(|it| Some((it.id, it.program.as_str(), it.end.as_ref()?)));
    let descendants = summary.crashes.iter().map(|(id, end)| (*id, summary.program_of(*id), end));
    starts.chain(descendants).filter(|(.., end)| {
        matches!(end.excuse, Some(Excuse::GaveUp | Excuse::Restart))
            && end.status != Status::Exited(0)
    })
}

fn defect(label: &str, program: &str, end: &End, cause: &str) -> Failure {
    let (status, advice) =
        (end.status, format!("if that is meant, add `{program}` to `may_crash`"));
    failure_at_end(program, end, format!("{label}: {status}, reporting a defect; {advice}"), cause)
}

/// With no time, it is listed after its cause: the process that was never ready.
fn never_started(planned: &ProcessPlan) -> Failure {
    let Lifecycle { after_own, after_barrier, .. } = &planned.lifecycle;
    let has_waited = !after_own.is_empty() || after_barrier.is_some();
    let why = if has_waited { ", because what it comes after was never ready" } else { "" };
    let text = format!("{} never started{why}", planned.path);
    Failure { host: None, at_ns: None, signature: text.clone(), text }
}

/// A process that was ready once, has started again, and has not got ready before the run or a fault ended
/// it, though it has had time enough. The tries of its `restart` policy and their delays add up, and a
/// fault that ends it sooner begins the count anew.
fn never_recovered(
    planned: &ProcessPlan,
    starts: &[&Process],
    is_held_down: bool,
    run_end: &RunEnd,
) -> Option<Failure> {
    let first_took = starts.iter().find_map(|it| Some(it.ready_at? - it.started))?;
    let allowed = planned.lifecycle.recovery_time.unwrap_or(RECOVERY_TIME + first_took * 2);
    let limit = planned.shutdown.map_or(run_end.at, |shutdown| shutdown.at.min(run_end.at));
    let delay = planned.lifecycle.restart.map_or(Span::ZERO, |policy| policy.delay);
    // The first of the tries that are being added up, their time, and when that ran out.
    let (mut first_try, mut taken, mut ran_out) = (None, Span::ZERO, None);
    for (number, process) in (1..).zip(starts).skip_while(|(_, it)| it.ready_at.is_none()) {
        if process.ready_at.is_some() {
            (first_try, taken, ran_out) = (None, Span::ZERO, None);
            continue;
        }
        first_try.get_or_insert(process.started);
        let excuse = process.end.as_ref().and_then(|end| end.excuse);
        // The sign may still come from a daemon that it has left behind.
        let goes_on = number == starts.len()
            && !is_held_down
            && !matches!(excuse, Some(Excuse::Fault | Excuse::GaveUp));
        let end = process.halted_at.or(process.end.as_ref().map(|end| end.at));
        let until = end.filter(|_| !goes_on).map_or(limit, |at| at.min(limit));
        let running_time = process.running_time(until);
        taken += running_time;
        if taken > allowed {
            ran_out.get_or_insert(until - (taken - allowed).min(running_time));
        }
        match excuse {
            Some(Excuse::Restart | Excuse::Allowed) if process.halted_at.is_none() => {
                taken += delay;
            }
            _ if ran_out.is_some() => break,
            _ => (first_try, taken) = (None, Span::ZERO),
        }
    }
    let (at, started) = ran_out.zip(first_try)?;
    let signature = format!("{} was never ready again", planned.path);
    let text = format!(
        "{signature} after it started at {started}; if it needs longer, raise `recovery_time` in its `ready`"
    );
    Some(failure(at, text, signature))
}

/// Whether a fault has ended the process, or keeps it paused at the end of the run.
fn is_halted_by_fault(process: &Process) -> bool {
    let end = process.end.as_ref().filter(|end| end.status != Status::Running);
    end.map_or(process.is_paused, |end| matches!(end.excuse, Some(Excuse::Fault | Excuse::GaveUp)))
}

/// Nobody can say whether the process would have got ready. So no host is blamed, and yet the run
/// can't pass.
fn halted_before_ready(planned: &ProcessPlan, host: &str) -> Failure {
    let signature = format!("a fault halted {} before it was ever ready", planned.path);
    let text = format!(
        "{signature}, on {host}, so the run shows nothing of it; `faults_after` makes faults wait"
    );
    Failure { host: None, at_ns: None, text, signature }
}

/// How one start of a process ended, if it is to be blamed for that.
fn unexpected_end(
    planned: &ProcessPlan,
    process: &Process,
    is_last: bool,
    run_end: &RunEnd,
    is_cut_short: bool,
) -> Option<End> {
    let running =
        End { at: run_end.at, status: Status::Running, backtrace: String::new(), excuse: None };
    let end = process.end.clone().unwrap_or(running);
    let is_excused = match end.excuse {
        // Otherwise a process that does nothing but fail and restart would pass.
        Some(Excuse::Restart | Excuse::Allowed) => {
            !is_last || run_end.is_interrupted || end.status == Status::Exited(0)
        }
        Some(Excuse::Fault | Excuse::GaveUp) => true,
        None => {
            let awaits_shutdown =
                is_cut_short && planned.shutdown.is_some_and(|it| it.at >= run_end.at);
            end.status == Status::Running && (process.is_paused || awaits_shutdown)
        }
    };
    (!planned.expects(end.status) && !is_excused).then_some(end)
}

fn wrong_state(planned: &ProcessPlan, process: &Process, end: &End, causes: &Causes) -> Failure {
    let expected = FinalState::from(planned.expected);
    let verb = if matches!(expected, FinalState::Exited(_)) { "have" } else { "be" };
    let text =
        format!("{}: {}, but was expected to {verb} {expected}", process.label(), end.status);
    failure_at_end(&process.program, end, text, &causes.of(process.id, end))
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
