//! Whether a host's services did in time what the scenario expects: started, got ready, got ready again
//! and ended. What a fault did to them is read from the trace, where their supervisor has said so.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::notice::EndReason;
use tidelock_protocol::record::{Hold, State, Status};
use tidelock_protocol::world::lifecycle::Lifecycle;
use tidelock_protocol::world::{HostPlan, ProcessPlan, World};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::FinalState;
use tidelock_trace::summary::Process;
use tidelock_trace::{Failure, HostSummary};

use crate::cause::service_name;
use crate::findings::{Finding, Symptom};
use crate::service::{Overrun, Service};

/// What a later start is given to get ready, besides twice what the first one took.
pub const RECOVERY_TIME: Span = Span::from_secs(60);

/// When and how the run ended.
pub struct RunEnd {
    pub at: Instant,
    /// A failure or a named error ended it, so nobody is blamed for what was still to come.
    pub is_interrupted: bool,
    /// The processes, by host and place in its plan, whose time to start had not come.
    pub not_due: BTreeSet<(HostId, u32)>,
}

impl RunEnd {
    /// The hosts were run no further than `until`.
    pub fn of(world: World<'_>, hosts: &[HostSummary], until: Instant) -> Self {
        let early_ends = hosts.iter().filter_map(|host| host.early_end);
        let early_end = early_ends.chain([(until, EndReason::Failure)]).min();
        let early_end = early_end.filter(|&(at, _)| at < world.stop_time());
        let at = early_end.map_or(world.stop_time(), |(at, _)| at);
        let is_interrupted = matches!(early_end, Some((_, EndReason::Failure)))
            || hosts.iter().any(|host| host.stop.is_some());
        Self {
            at,
            is_interrupted,
            not_due: early_end.map(|_| not_due(&world, hosts, at)).unwrap_or_default(),
        }
    }
}

/// The processes whose `start_time` or `creation_time` is not over before `end`, and those that start `after` one of them.
fn not_due(world: &World<'_>, hosts: &[HostSummary], end: Instant) -> BTreeSet<(HostId, u32)> {
    let (mut processes, mut barriers) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let known = processes.len();
        for host in world.hosts() {
            for (place, planned) in (0..).zip(&world.plan(host).processes) {
                let Lifecycle { after_own, after_barrier, when_ready, when_started, .. } =
                    &planned.lifecycle;
                let is_being_created = planned.lifecycle.container.is_some()
                    && Service::of(&hosts[host.index()], place).last_state() == State::INITIAL;
                if planned.start >= end
                    || is_being_created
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
    calm_since: &dyn Fn(Instant) -> Instant,
) -> Vec<Finding> {
    let mut findings = Vec::new();
    for (place, planned) in (0..).zip(&plan.processes) {
        let (service, is_cut_short) = (Service::of(summary, place), summary.early_end.is_some());
        let subject = Subject { host: &plan.name, planned };
        let mut failures = Vec::from_iter(still_running(subject, &service, run_end, is_cut_short));
        failures.extend(never_stopped(subject, &service, run_end));
        failures.extend(never_succeeded(subject, &service, run_end));
        failures.extend(crash_loop(subject, &service, run_end));
        let is_due = planned.start < run_end.at && !run_end.not_due.contains(&(host, place));
        let lacks_sign = planned.lifecycle.ready.is_shown()
            && service.starts.iter().all(|start| start.ready_at.is_none());
        let is_away = service.last_state() == State::HeldDown(Hold::Away);
        match service.starts.last() {
            None if is_due && !service.is_kept_down() => failures.push(never_started(subject)),
            Some(_) if lacks_sign && is_hurried(planned, &service, run_end) => {}
            Some(_) if is_due && lacks_sign && service.is_kept_down() && !is_away => {
                failures.push(halted_before_ready(subject));
            }
            Some(_) if is_due && lacks_sign => {
                failures.push(subject.failure(Some(run_end.at), "was never ready", ""));
            }
            _ => failures.extend(slow_recovery(subject, &service, run_end, calm_since)),
        }
        findings.extend(failures.into_iter().map(|failure| Finding {
            failure,
            service: Some((host, place)),
            symptom: Symptom::Wait,
            leaves_service_down: lacks_sign,
        }));
    }
    findings
}

/// Churn excuses a start that it has cut short. But if no start of a program, on any host, has ever got ready or
/// finished, the run shows nothing of that program.
pub fn never_seen_to_work(
    world: World<'_>,
    hosts: &[HostSummary],
    run_end: &RunEnd,
) -> Vec<Failure> {
    if hosts.iter().all(|host| host.absences.is_empty()) {
        return Vec::new();
    }
    let (mut working, mut excused) = (BTreeSet::new(), BTreeMap::new());
    for (host, summary) in world.hosts().zip(hosts) {
        let plan = world.plan(host);
        for (place, planned) in (0..).zip(&plan.processes) {
            let (service, subject) =
                (Service::of(summary, place), Subject { host: &plan.name, planned });
            if service.first_ready().is_some() {
                working.insert((subject.name(), place));
            } else if is_hurried(planned, &service, run_end) {
                excused.entry((subject.name(), place)).or_insert(planned.path.clone());
            }
        }
    }
    excused.retain(|program, _| !working.contains(program));
    let cut_short =
        |name: &str| format!("churn cut every start of {name} short before it was ready or done");
    let failure = |((name, _), path): ((String, u32), String)| {
        never_shown(&cut_short(&path), cut_short(&name), "make `online` longer")
    };
    excused.into_iter().map(failure).collect()
}

/// The service that a failure is about.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    pub host: &'a str,
    pub planned: &'a ProcessPlan,
}

impl Subject<'_> {
    pub fn name(self) -> String {
        service_name(self.host, self.planned.path.rsplit('/').next().unwrap_or_default())
    }

    fn late_recovery(self, what: &str, began: Instant, at: Instant) -> Failure {
        let details = format!(
            " after it started at {began}; if it needs longer, raise `recovery_time` in its `ready`"
        );
        self.failure(Some(at), what, &details)
    }

    /// `what` is said of it in the signature too, and `details` only in the text.
    fn failure(self, at: Option<Instant>, what: &str, details: &str) -> Failure {
        let text = format!("{} {what}{details}", self.planned.path);
        Failure::new(Some(self.host.into()), at, text, format!("{} {what}", self.name()))
    }
}

/// With no time, it is listed after its cause: the process that was never ready.
fn never_started(subject: Subject<'_>) -> Failure {
    let Lifecycle { after_own, after_barrier, .. } = &subject.planned.lifecycle;
    let has_waited = !after_own.is_empty() || after_barrier.is_some();
    let why = if has_waited { ", because what it comes after was never ready" } else { "" };
    subject.failure(None, &format!("never started{why}"), "")
}

/// How long a later start may take, given how long the first one did.
fn recovery_time(planned: &ProcessPlan, first_took: Span) -> Span {
    planned.lifecycle.recovery_time.unwrap_or(RECOVERY_TIME + first_took * 2)
}

/// The same for a `service`, if it has ever been ready.
pub fn time_to_recover(planned: &ProcessPlan, service: &Service<'_>) -> Option<Span> {
    let took = service.starts.iter().find_map(|start| Some(start.ready_at? - start.started))?;
    Some(recovery_time(planned, took))
}

/// Whether churn has never left the service the time in which a later start must be ready, or done.
fn is_hurried(planned: &ProcessPlan, service: &Service<'_>, run_end: &RunEnd) -> bool {
    service.was_hurried_by_churn(recovery_time(planned, Span::ZERO), run_end.at)
}

/// A service that was ready once has started again, and has not got ready in time. Unless the scenario
/// sets the time, it may wait out the run's troubles first, and back off for as long again.
pub fn slow_recovery(
    subject @ Subject { planned, .. }: Subject<'_>,
    service: &Service<'_>,
    run_end: &RunEnd,
    calm_since: &dyn Fn(Instant) -> Instant,
) -> Option<Failure> {
    let overruns = service.overruns(run_end.at, time_to_recover(planned, service)?);
    let is_promised = planned.lifecycle.recovery_time.is_some();
    let Overrun { began, ran_out, ready_at } = overruns.into_iter().find_map(|overrun| {
        let Some(ready_at) = overrun.ready_at.filter(|_| !is_promised) else {
            return Some(overrun);
        };
        let waited = calm_since(ready_at).max(overrun.began) - overrun.began;
        let ran_out = overrun.ran_out + waited * 2;
        (ran_out < ready_at).then_some(Overrun { ran_out, ..overrun })
    })?;
    Some(match ready_at {
        Some(_) => subject.late_recovery("was ready again too late", began, ran_out),
        None => never_ready_again(subject, began, ran_out),
    })
}

pub fn never_ready_again(subject: Subject<'_>, began: Instant, at: Instant) -> Failure {
    subject.late_recovery("was never ready again", began, at)
}

/// A daemon has outlived its shutdown, which its launcher's final state can't show.
fn never_stopped(subject: Subject<'_>, service: &Service<'_>, run_end: &RunEnd) -> Option<Failure> {
    let has_launcher_gone = service.starts.last()?.end.as_ref()?.status != Status::Running;
    (service.is_stopping() && has_launcher_gone).then(|| {
        let failure = subject.failure(Some(run_end.at), "was still running after its shutdown", "");
        let [text, signature] =
            [&failure.text, &failure.signature].map(|rest| format!("the daemon of {rest}"));
        Failure { text, signature, ..failure }
    })
}

/// Nobody can say whether the process would have got ready. So no host is blamed, and yet the run
/// can't pass.
fn halted_before_ready(subject @ Subject { host, planned }: Subject<'_>) -> Failure {
    let halted = |name: &str| format!("a fault halted {name} before it was ever ready");
    let what = format!("{}, on {host}", halted(&planned.path));
    never_shown(&what, halted(&subject.name()), "`faults_after` makes faults wait")
}

/// A doubt about a process that never had its chance. No sure failure has its `signature`, so that
/// needs no mark, and stays as stores and lists of known failures have it.
fn never_shown(what: &str, signature: String, advice: &str) -> Failure {
    let text =
        format!("{what}\n  that could not be decided: the run shows nothing of it; {advice}");
    Failure { undecided: true, ..Failure::new(None, None, text, signature) }
}

/// The last start of a process that should have ended has outlasted the run.
fn still_running(
    Subject { host, planned }: Subject<'_>,
    service: &Service<'_>,
    run_end: &RunEnd,
    is_cut_short: bool,
) -> Option<Failure> {
    let last = service.starts.last()?;
    let (at, status) =
        last.end.as_ref().map_or((run_end.at, Status::Running), |end| (end.at, end.status));
    let is_excused = || {
        service.last_state() == State::Frozen
            || is_cut_short && planned.shutdown.is_some_and(|shutdown| shutdown.at >= run_end.at)
            || is_relaunching(planned, service, run_end.at)
            || is_hurried(planned, service, run_end)
    };
    (status == Status::Running && !planned.expects(status) && !is_excused()).then(|| {
        let signature = format!("{}: {}", service_name(host, &last.program), FinalState::Running);
        let text = wrong_state(&last.label(), status, planned);
        Failure::new(Some(host.into()), Some(at), text, signature)
    })
}

/// A process that is to end by itself has failed, and the run has ended before its next try.
fn never_succeeded(
    subject: Subject<'_>,
    service: &Service<'_>,
    run_end: &RunEnd,
) -> Option<Failure> {
    let planned = subject.planned;
    service.awaits_retry(planned, run_end.at)?;
    let is_to_end = planned.expected != Status::Running && planned.shutdown.is_none();
    (is_to_end && !is_relaunching(planned, service, run_end.at))
        .then(|| subject.failure(Some(run_end.at), "was still waiting for its next try", ""))
}

/// A pod's container must be running at the end, and this one is in Kubernetes's `CrashLoopBackOff`, though it exits with 0.
fn crash_loop(subject: Subject<'_>, service: &Service<'_>, run_end: &RunEnd) -> Option<Failure> {
    let planned = subject.planned;
    let backs_off = planned.lifecycle.container.as_ref().is_some_and(|own| own.backs_off);
    let details = ": it keeps exiting with 0. If that is meant, give it `may_exit: true`";
    (backs_off && !planned.expects(Status::Exited(0)) && service.keeps_exiting())
        .then(|| subject.failure(Some(run_end.at), "was backing off at the end", details))
}

/// Whether a launcher or a step that has done its work before, and that a fault has made do it again,
/// is still within its time to recover at `now`. The tries of a restart policy add up.
fn is_relaunching(planned: &ProcessPlan, service: &Service<'_>, now: Instant) -> bool {
    let is_retried = |process: &&&Process| process.end.as_ref().is_some_and(|end| end.is_restarted);
    let mut latest_first = service.starts.iter().rev();
    let (last, first_try) = (latest_first.next(), latest_first.take_while(is_retried).last());
    let time = first_try.or(last).map_or(now, |process| process.started)..now;
    let took = |process: &&Process| {
        let end = process.end.as_ref().filter(|end| end.excuse.is_none() && !end.is_restarted)?;
        planned.expects(end.status).then(|| end.at - process.started)
    };
    let first_took = service.starts.iter().find_map(took).filter(|_| !service.is_stopping());
    first_took.is_some_and(|took| service.running_time(time) <= recovery_time(planned, took))
}

/// Says that the process with this `label` has the `status` in place of the one that is `planned`.
pub fn wrong_state(label: &str, status: Status, planned: &ProcessPlan) -> String {
    let expected = FinalState::from(planned.expected);
    let verb = if matches!(expected, FinalState::Exited(_)) { "have" } else { "be" };
    format!("{label}: {status}, but was expected to {verb} {expected}")
}
