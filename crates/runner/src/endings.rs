//! Whether a host's processes ended as the scenario expects. What a fault did to them is read from
//! the trace, where their supervisor has said so.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::notice::EndReason;
use tidelock_protocol::record::{State, Status};
use tidelock_protocol::world::lifecycle::{GRACE_AFTER_DISK_ERROR, Lifecycle};
use tidelock_protocol::world::{HostPlan, ProcessPlan, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::FinalState;
use tidelock_trace::summary::{End, Excuse, Process};
use tidelock_trace::{Failure, HostSummary};

use crate::Result;
use crate::cause::{Cause, Causes, Outlived};
use crate::checks::UNDECIDED;
use crate::controls::{Wrapper, Wrappers};
use crate::defects;
use crate::service::{Overrun, Service};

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

impl RunEnd {
    pub fn of(world: World<'_>, hosts: &[HostSummary]) -> Self {
        let early_end = hosts.iter().filter_map(|host| host.early_end).min();
        let early_end = early_end.filter(|&(at, _)| at < world.stop_time());
        let at = early_end.map_or(world.stop_time(), |(at, _)| at);
        let is_interrupted = matches!(early_end, Some((_, EndReason::Failure)))
            || hosts.iter().any(|host| host.stop.is_some());
        Self {
            at,
            is_interrupted,
            not_due: early_end.map(|_| not_due(&world, at)).unwrap_or_default(),
        }
    }
}

/// The processes whose `start_time` is not before `end`, and those that start `after` one of them.
fn not_due(world: &World<'_>, end: Instant) -> BTreeSet<(HostId, u32)> {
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
    calm_since: &dyn Fn(Instant) -> Instant,
) -> Vec<Failure> {
    let (mut failures, mut of_the_run) = (Vec::new(), Vec::new());
    for (place, planned) in (0..).zip(&plan.processes) {
        let service = Service::of(summary, place);
        let is_cut_short = summary.early_end.is_some();
        for process in &service.starts {
            let end = unexpected_end(planned, &service, process, run_end, is_cut_short);
            failures.extend(end.map(|end| wrong_state(planned, process, &end, causes)));
        }
        if !is_cut_short {
            failures.extend(never_stopped(planned, &service, run_end));
        }
        let is_due = planned.start < run_end.at && !run_end.not_due.contains(&(host, place));
        let lacks_sign = planned.lifecycle.ready.is_shown()
            && service.starts.iter().all(|it| it.ready_at.is_none());
        match service.starts.last() {
            None if is_due && !service.is_kept_down() => failures.push(never_started(planned)),
            Some(_) if is_due && lacks_sign && service.is_kept_down() => {
                of_the_run.push(halted_before_ready(planned, &plan.name));
            }
            Some(_) if is_due && lacks_sign => {
                let text = format!("{} was never ready", planned.path);
                failures.push(failure(run_end.at, text.clone(), text));
            }
            _ => failures.extend(slow_recovery(planned, &service, run_end, calm_since)),
        }
    }
    let crashes = summary.crashes.iter().filter(|(_, end)| end.excuse.is_none());
    failures.extend(crashes.map(|(id, end)| crash(summary, *id, end, causes)));
    for (id, program, end) in provisionally_excused(summary) {
        let reason = causes.get(id, end).and_then(|it| it.reason.as_ref());
        let is_defect = reason.is_some_and(|it| defects::shows_one(it, end.excuse));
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

/// Adds the reports of defects that [`judge`] has let pass, since they are not plainly a service's end.
/// None may pass: `test-for-feature; server` is the same program as `server; cleanup`.
pub fn add_doubts(
    host: HostId,
    plan: &HostPlan,
    summary: &HostSummary,
    causes: &Causes,
    wrappers: &mut Wrappers<'_>,
    failures: &mut Vec<Failure>,
) -> Result<()> {
    let (wrapper_of, mut seen) = (failed_wrappers(summary, causes), BTreeSet::new());
    for (id, program, end) in provisionally_excused(summary) {
        let Some(cause) = causes.get(id, end).filter(|_| !plan.lets_crash(program)) else {
            continue;
        };
        // A readiness probe is meant to fail until its server is up.
        let excuse = end.excuse.filter(|&it| it != Excuse::Child || cause.planned.is_none());
        let find = |excuse| {
            let mut reasons = cause.reason.iter().chain(&cause.possible_reason);
            reasons.find(|it| defects::shows_one(it, excuse))
        };
        let may_answer_disk = excuse == Some(Excuse::GaveUp) && cause.planned.is_some();
        let reason = match (find(excuse), find(None).filter(|_| may_answer_disk)) {
            (Some(reason), _) => reason,
            (_, Some(it)) if wrappers.comes_anyway((host, summary), end.at, cause, it)? => it,
            _ => continue,
        };
        let is_own = cause.reason.as_ref() == Some(reason);
        let wrapper = wrapper_of.get(&(id, end.at)).copied();
        let is_named_at = |end: &End| {
            failures.iter().any(|it| it.at_ns == Some(end.at) && it.signature.ends_with(reason))
        };
        if is_own && defects::shows_one(reason, end.excuse)
            || wrapper.is_some_and(|it| is_named_at(it.end))
            || !seen.insert((program, reason))
        {
            continue;
        }
        let label = summary.label(id);
        let is_start =
            summary.processes.iter().any(|it| it.end.as_ref() == Some(end) && it.leader == id);
        let is_heeded = match wrapper {
            _ if !is_own => false,
            _ if is_start || end.status.is_crash() => true,
            Some(wrapper) => wrappers.heeds(host, wrapper)?,
            None => false,
        };
        let failure = match is_heeded {
            true => defect(&label, program, end, &causes.of(id, end)),
            false => undecided(&label, program, end, reason),
        };
        failures.push(Failure { host: Some(plan.name.clone()), ..failure });
    }
    add_unprovoked((host, summary), plan, causes, wrappers, failures)?;
    add_outlived((host, summary), plan, causes, wrappers, failures)?;
    failures.iter_mut().for_each(|failure| note_near_miss(plan, failure));
    Ok(())
}

/// Adds the ends that followed an error of the disk, but are the same without it.
fn add_unprovoked(
    host: (HostId, &HostSummary),
    plan: &HostPlan,
    causes: &Causes,
    wrappers: &mut Wrappers<'_>,
    failures: &mut Vec<Failure>,
) -> Result<()> {
    let summary = host.1;
    let is_in_doubt = |end: &End| {
        end.excuse == Some(Excuse::GaveUp) && failures.iter().all(|it| it.at_ns != Some(end.at))
    };
    let is_same = |end: &End, other: &End| {
        other.excuse.is_none()
            && other.status == end.status
            && end.at <= other.at + GRACE_AFTER_DISK_ERROR
            && other.at < end.at + GRACE_AFTER_DISK_ERROR
    };
    let starts = summary.processes.iter().filter_map(|process| {
        let (planned, end) = (&plan.processes[process.planned as usize], process.end.as_ref()?);
        let would_fail = end.status.is_crash() || planned.lifecycle.restart.is_none();
        (would_fail && !planned.expects(end.status) && is_in_doubt(end))
            .then_some((planned, process, end))
    });
    let crashes = summary.crashes.iter().filter(|(id, end)| {
        end.status.is_crash() && !plan.lets_crash(summary.program_of(*id)) && is_in_doubt(end)
    });
    let all = starts.clone().map(|it| it.2.at).chain(crashes.clone().map(|it| it.1.at));
    let (all, mut found) = (Vec::from_iter(all), None);
    for (planned, process, end) in starts {
        if found.is_none() {
            let control = wrappers.with_sound_disk(host, end.at, &all)?;
            let starts = control.processes.iter().filter(|it| it.planned == process.planned);
            let mut ends = starts.filter_map(|it| it.end.as_ref());
            found =
                ends.any(|it| is_same(end, it)).then(|| wrong_state(planned, process, end, causes));
        }
    }
    for (id, end) in crashes {
        if found.is_none() {
            let program = summary.program_of(*id);
            let control = wrappers.with_sound_disk(host, end.at, &all)?;
            let mut alike = control.crashes.iter().filter(|it| control.program_of(it.0) == program);
            found = alike.any(|it| is_same(end, &it.1)).then(|| crash(summary, *id, end, causes));
        }
    }
    failures.extend(found.map(|it| Failure { host: Some(plan.name.clone()), ..it }));
    Ok(())
}

/// A text that was copied from the program's output has its numbers, and a report has none.
fn note_near_miss(plan: &HostPlan, failure: &mut Failure) {
    for text in &plan.harmless_reports {
        let (meant, signature) = (defects::describe(text, None), &failure.signature);
        if signature.contains(&meant) && !signature.contains(text) {
            failure.text += &format!("\n  in `harmless_reports`, write `{meant}` for `{text}`");
        }
    }
}

/// Adds the defects that have ended only a thread, or nothing.
fn add_outlived(
    host: (HostId, &HostSummary),
    plan: &HostPlan,
    causes: &Causes,
    wrappers: &mut Wrappers<'_>,
    failures: &mut Vec<Failure>,
) -> Result<()> {
    let failed = BTreeSet::from_iter(failures.iter().filter_map(|it| it.at_ns));
    let mut seen = BTreeSet::new();
    for (id, ended, cause) in causes.all() {
        let Cause { program, planned, outlived, .. } = cause;
        if planned.is_none() || plan.lets_crash(program) || failed.contains(&ended) {
            continue;
        }
        for Outlived { at, report: reason, is_excused } in outlived {
            if *is_excused && !wrappers.comes_anyway(host, *at, cause, reason)?
                || !seen.insert((program, reason))
            {
                continue;
            }
            let text = doubt(&format!("{program}.{id}: ran on"), program, reason);
            let signature = format!("{program}: ran on: whether {reason} matters{UNDECIDED}");
            failures
                .push(Failure { host: Some(plan.name.clone()), ..failure(*at, text, signature) });
        }
    }
    Ok(())
}

/// The failed leader or daemon that each failed descendant has, by the latter's id and the time of its end.
fn failed_wrappers<'a>(
    summary: &'a HostSummary,
    causes: &'a Causes,
) -> BTreeMap<(u32, Instant), Wrapper<'a>> {
    let starts = summary.processes.iter().filter_map(|it| Some((it.leader, it.end.as_ref()?)));
    let daemons = summary.crashes.iter().filter(|it| it.1.excuse == Some(Excuse::Daemon));
    let ends = starts.chain(daemons.map(|(id, end)| (*id, end))).filter(|(_, end)| {
        !matches!(end.status, Status::Exited(0) | Status::Running)
            && end.excuse != Some(Excuse::Fault)
    });
    let ends = ends.filter_map(|(id, end)| Some((id, end, causes.get(id, end)?)));
    ends.flat_map(|(id, end, cause)| {
        let failed = cause.failed.iter().enumerate();
        failed.map(move |(place, it)| ((it.id, it.at), Wrapper { id, end, cause, place }))
    })
    .collect()
}

fn doubt(what: &str, program: &str, reason: &str) -> String {
    format!(
        "{what} after reporting a defect: {reason}; whether that matters{UNDECIDED}. \
         If it is harmless, add a part of that report to `harmless_reports`, or `{program}` to `may_crash`"
    )
}

fn undecided(label: &str, program: &str, end: &End, reason: &str) -> Failure {
    let text = doubt(&format!("{label}: {}", end.status), program, reason);
    failure_at_end(program, end, text, &format!(": whether {reason} matters{UNDECIDED}"))
}

/// The ends whose excuse holds only if the process reported no defect, each with its id and program.
pub fn provisionally_excused(summary: &HostSummary) -> impl Iterator<Item = (u32, &str, &End)> {
    let starts = summary.processes.iter();
    let starts = starts.filter_map(|it| Some((it.leader, it.program.as_str(), it.end.as_ref()?)));
    let descendants = summary.crashes.iter().map(|(id, end)| (*id, summary.program_of(*id), end));
    starts.chain(descendants).filter(|(.., end)| end.excuse.is_some_and(Excuse::is_provisional))
}

fn defect(label: &str, program: &str, end: &End, cause: &str) -> Failure {
    let (status, advice) =
        (end.status, format!("if that is meant, add `{program}` to `may_crash`"));
    let text = format!("{label}: {status}, reporting a defect{cause}; {advice}");
    failure_at_end(program, end, text, cause)
}

/// With no time, it is listed after its cause: the process that was never ready.
fn never_started(planned: &ProcessPlan) -> Failure {
    let Lifecycle { after_own, after_barrier, .. } = &planned.lifecycle;
    let has_waited = !after_own.is_empty() || after_barrier.is_some();
    let why = if has_waited { ", because what it comes after was never ready" } else { "" };
    let text = format!("{} never started{why}", planned.path);
    Failure { host: None, at_ns: None, signature: text.clone(), text }
}

/// How long a later start may take, given how long the first one did.
fn recovery_time(planned: &ProcessPlan, first_took: Span) -> Span {
    planned.lifecycle.recovery_time.unwrap_or(RECOVERY_TIME + first_took * 2)
}

/// A service that was ready once has started again, and has not got ready in time. Unless the scenario
/// sets the time, it may wait out the run's troubles first, and back off for as long again.
pub fn slow_recovery(
    planned: &ProcessPlan,
    service: &Service<'_>,
    run_end: &RunEnd,
    calm_since: &dyn Fn(Instant) -> Instant,
) -> Option<Failure> {
    let (started, ready) = service.starts.iter().find_map(|it| Some((it.started, it.ready_at?)))?;
    let overruns = service.overruns(ready..run_end.at, recovery_time(planned, ready - started));
    let is_promised = planned.lifecycle.recovery_time.is_some();
    let Overrun { began, ran_out, ready_at } = overruns.into_iter().find_map(|overrun| {
        let Some(ready_at) = overrun.ready_at.filter(|_| !is_promised) else {
            return Some(overrun);
        };
        let waited = calm_since(ready_at).max(overrun.began) - overrun.began;
        let ran_out = overrun.ran_out + waited * 2;
        (ran_out < ready_at).then_some(Overrun { ran_out, ..overrun })
    })?;
    let what = if ready_at.is_some() { "ready again too late" } else { "never ready again" };
    let signature = format!("{} was {what}", planned.path);
    let text = format!(
        "{signature} after it started at {began}; if it needs longer, raise `recovery_time` in its `ready`"
    );
    Some(failure(ran_out, text, signature))
}

/// A daemon has outlived its shutdown, which its launcher's final state can't show.
fn never_stopped(
    planned: &ProcessPlan,
    service: &Service<'_>,
    run_end: &RunEnd,
) -> Option<Failure> {
    let has_launcher_gone = service.starts.last()?.end.as_ref()?.status != Status::Running;
    (service.is_stopping() && has_launcher_gone).then(|| {
        let text = format!("the daemon of {} was still running after its shutdown", planned.path);
        failure(run_end.at, text.clone(), text)
    })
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
    service: &Service<'_>,
    process: &Process,
    run_end: &RunEnd,
    is_cut_short: bool,
) -> Option<End> {
    let running =
        End { at: run_end.at, status: Status::Running, backtrace: String::new(), excuse: None };
    let end = process.end.clone().unwrap_or(running);
    let is_excused = match end.excuse {
        // Otherwise a process that does nothing but fail and restart would pass.
        Some(Excuse::Restart | Excuse::Allowed) => {
            let is_last = service.starts.last() == Some(&process) && !service.is_kept_down();
            !is_last || run_end.is_interrupted || end.status == Status::Exited(0)
        }
        Some(Excuse::Fault | Excuse::GaveUp | Excuse::Daemon | Excuse::Child) => true,
        None if end.status == Status::Running => {
            service.last_state() == State::Frozen
                || is_cut_short && planned.shutdown.is_some_and(|it| it.at >= run_end.at)
                || is_relaunching(planned, service, run_end.at)
        }
        None => false,
    };
    (!planned.expects(end.status) && !is_excused).then_some(end)
}

/// Whether a launcher or a step that has done its work before, and that a fault has made do it again,
/// is still within its time to recover at `now`. The tries of a restart policy add up.
fn is_relaunching(planned: &ProcessPlan, service: &Service<'_>, now: Instant) -> bool {
    let is_retried = |process: &&&Process| {
        let excuse = process.end.as_ref().and_then(|end| end.excuse);
        matches!(excuse, Some(Excuse::Restart | Excuse::Allowed))
    };
    let mut latest_first = service.starts.iter().rev();
    let (last, first_try) = (latest_first.next(), latest_first.take_while(is_retried).last());
    let time = first_try.or(last).map_or(now, |process| process.started)..now;
    let took = |process: &&Process| {
        let end = process.end.as_ref().filter(|end| end.excuse.is_none())?;
        planned.expects(end.status).then(|| end.at - process.started)
    };
    let first_took = service.starts.iter().find_map(took).filter(|_| !service.is_stopping());
    first_took.is_some_and(|took| service.running_time(time) <= recovery_time(planned, took))
}

fn wrong_state(planned: &ProcessPlan, process: &Process, end: &End, causes: &Causes) -> Failure {
    let expected = FinalState::from(planned.expected);
    let verb = if matches!(expected, FinalState::Exited(_)) { "have" } else { "be" };
    let text =
        format!("{}: {}, but was expected to {verb} {expected}", process.label(), end.status);
    failure_at_end(&process.program, end, text, &causes.of(process.leader, end))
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
