//! What the kubelet or Docker does for a service that is a container: it probes it for as long as it runs, and
//! ends a start that a probe has given up on. A [`pod`] also tells the other hosts whether it is ready.

mod grpc;
mod http;
pub mod memory;
pub mod pod;
pub mod retries;
mod tries;

use tidelock_protocol::record::{Action, Status};
use tidelock_protocol::world::container::{Container, ProbeRole, ProbeRules};
use tidelock_protocol::world::lifecycle::Readiness;

use self::tries::Try;
use super::service::{self, Phase, view};
use super::{family, readiness, strikes};
use crate::prelude::*;

/// The kubelet's first back-off. A start that a probe has ended is followed by no other for this long from its beginning.
const BACK_OFF: Span = Span::from_secs(10);

#[derive(Default)]
pub struct Watch {
    /// Only a container has this, from its first start on.
    pub started_at: Option<Instant>,
    retries_used: u32,
    /// How many of those have come in a row.
    doublings: u32,
    /// The end of its `creation_time`, once that has begun, or of its latest back-off.
    created_at: Option<Instant>,
    /// One for each probe of the plan.
    probers: Vec<Prober>,
    /// In this boot, a start has got through the probes that come first.
    lets_next_start: bool,
    /// The signal that follows the `preStop` hook which is under way.
    owed_signal: Option<u8>,
}

struct Prober {
    rules: ProbeRules,
    step: Step,
    /// The latest result, and how many in a row have been like it.
    row: (bool, u32),
    /// The latest row that was long enough was one of successes.
    holds: bool,
    has_passed: bool,
}

enum Step {
    /// For the probes that come first.
    Waits,
    Due(Instant),
    Tries {
        since: Instant,
        attempt: Try,
    },
    Over,
}

impl Watch {
    pub fn lose_power(&mut self) {
        (self.probers, self.lets_next_start) = (Vec::new(), false);
    }

    pub fn next_event(&self, now: Instant) -> Instant {
        let of_prober = |prober: &Prober| match &prober.step {
            Step::Waits | Step::Over => Instant::NEVER,
            Step::Due(at) => *at,
            Step::Tries { since, attempt } => {
                attempt.next_look().min(*since + prober.rules.timeout)
            }
        };
        let creation = self.created_at.filter(|&at| at > now).unwrap_or(Instant::NEVER);
        self.probers.iter().map(of_prober).fold(creation, Instant::min)
    }

    pub fn is_being_created(&self, now: Instant) -> bool {
        self.started_at.is_none() && Some(now) < self.created_at
    }

    fn has_got_going(&self) -> bool {
        self.probers.iter().all(|prober| prober.holds || !prober.rules.role.comes_first())
    }

    fn is_ready(&self) -> bool {
        self.probers.iter().all(|prober| {
            prober.holds || matches!(prober.rules.role, ProbeRole::Liveness | ProbeRole::PreStop)
        })
    }
}

fn plan_of(kernel: &Kernel, place: u32) -> Option<&Container> {
    view(kernel, place).1.lifecycle.container.as_deref()
}

fn watch(kernel: &mut Kernel, place: u32) -> &mut Watch {
    &mut service::service(kernel, place).container
}

/// Whether the container has been made, and the one before it in its pod has got going.
pub fn may_start(kernel: &Kernel, place: u32) -> bool {
    let Some(plan) = plan_of(kernel, place) else { return true };
    let created_at = view(kernel, place).0.container.created_at;
    let creation_time = plan.creation_time + super::sharers::start_delay(kernel);
    let is_created = created_at.map_or(creation_time == Span::ZERO, |at| at <= kernel.now);
    let earlier = (0..place).rfind(|&other| kernel.plan.is_pod && plan_of(kernel, other).is_some());
    is_created
        && earlier.map(|other| view(kernel, other).0).is_none_or(|other| {
            other.container.lets_next_start || !other.is_up() && !other.is_pending()
        })
}

pub fn on_start(kernel: &mut Kernel, place: u32) {
    let Some(plan) = plan_of(kernel, place) else { return };
    let new = |rules| Prober {
        rules,
        step: Step::Waits,
        row: (false, 0),
        holds: false,
        has_passed: false,
    };
    let probers = plan.probes.iter().map(|probe| new(probe.rules)).collect();
    stop_probing(kernel, place, |_| true);
    watch(kernel, place).probers = probers;
    watch(kernel, place).owed_signal = None;
    watch(kernel, place).started_at = Some(kernel.now);
}

/// A graceful restart is about to send `signal`. Returns whether a `preStop` hook comes first, and will send it.
pub fn defers_signal(kernel: &mut Kernel, place: u32, signal: u8) -> bool {
    let (now, own) = (kernel.now, watch(kernel, place));
    let mut hooks = own.probers.iter_mut().filter(|prober| prober.rules.role == ProbeRole::PreStop);
    if own.owed_signal.is_none()
        && let Some(next) = hooks.find(|hook| matches!(hook.step, Step::Waits))
    {
        (next.step, own.owed_signal) = (Step::Due(now + next.rules.delay), Some(signal));
    }
    own.owed_signal.is_some()
}

/// A `preStop` hook is over. The grace has been running meanwhile.
fn resume_stop(kernel: &mut Kernel, place: u32) {
    let forced_at = view(kernel, place).0.start.forced_at;
    if let Some((signal, forced_at)) = watch(kernel, place).owed_signal.take().zip(forced_at) {
        strikes::restart_gracefully(kernel, place, signal, forced_at - kernel.now);
    }
}

pub fn on_probe_exit(kernel: &mut Kernel, place: u32, pid: Pid, status: Status) {
    for prober in &mut watch(kernel, place).probers {
        if let Step::Tries { attempt, .. } = &mut prober.step {
            attempt.on_exit(pid, status);
        }
    }
}

pub fn reconcile(kernel: &mut Kernel, place: u32) {
    let Some(&Container { creation_time, .. }) = plan_of(kernel, place) else { return };
    let creation_time = creation_time + super::sharers::start_delay(kernel);
    let ((own, plan), now) = (view(kernel, place), kernel.now);
    let (is_up, has_finished) = (own.pid().is_some(), own.phase == Phase::Finished);
    if own.container.created_at.is_none()
        && plan.lifecycle.after_barrier.is_none_or(|barrier| kernel.supervisor.is_open(barrier))
    {
        let wait = super::sharers::ask_for_views(kernel, place);
        watch(kernel, place).created_at = Some(now + creation_time.max(wait));
    }
    if !is_up || view(kernel, place).0.is_shut_down {
        // A hook is judged even if its container has been quicker.
        stop_probing(kernel, place, |role| role != ProbeRole::PostStart || !has_finished);
    }
    for index in 0..watch(kernel, place).probers.len() {
        advance(kernel, place, index);
    }
    let own = watch(kernel, place);
    own.lets_next_start |= is_up && own.has_got_going();
    if is_up && own.is_ready() {
        readiness::observe(kernel, place, &Readiness::Container);
    }
}

fn stop_probing(kernel: &mut Kernel, place: u32, is_meant: impl Fn(ProbeRole) -> bool) {
    let meant =
        watch(kernel, place).probers.iter_mut().filter(|prober| is_meant(prober.rules.role));
    let steps = meant.map(|prober| core::mem::replace(&mut prober.step, Step::Over));
    for step in Vec::from_iter(steps) {
        if let Step::Tries { attempt, .. } = step {
            attempt.end(kernel);
        }
    }
}

/// Takes one probe through all the steps that are due.
fn advance(kernel: &mut Kernel, place: u32, index: usize) {
    let (now, probers) = (kernel.now, &mut watch(kernel, place).probers);
    let has_turn =
        probers[..index].iter().all(|first| first.holds || !first.rules.role.comes_first());
    let (rules, mut step) =
        (probers[index].rules, core::mem::replace(&mut probers[index].step, Step::Over));
    if matches!(step, Step::Waits) && has_turn && rules.role != ProbeRole::PreStop {
        step = Step::Due(first_try(kernel, place, rules));
    }
    if let (Step::Due(at), Some(plan)) = (&step, plan_of(kernel, place))
        && *at <= now
    {
        let action = plan.probes[index].action.clone();
        step = Step::Tries { since: now, attempt: Try::begin(kernel, place, action) };
    }
    if let Step::Tries { since, mut attempt } = step {
        let result = attempt.result(kernel).or((since + rules.timeout <= now).then_some(false));
        if let Some(has_succeeded) = result {
            attempt.end(kernel);
            return match rules.role {
                ProbeRole::PreStop => resume_stop(kernel, place),
                _ => conclude(kernel, (place, index), since, has_succeeded),
            };
        }
        step = Step::Tries { since, attempt };
    }
    watch(kernel, place).probers[index].step = step;
}

/// The kubelet's ticks count from when it heard of the pod, so the seed says where a start falls between two.
fn first_try(kernel: &mut Kernel, place: u32, rules: ProbeRules) -> Instant {
    let (now, role) = (kernel.now, rules.role);
    match role {
        ProbeRole::PostStart => now + rules.delay,
        ProbeRole::Health => next_try(kernel, place, rules, now),
        _ => {
            let mut random = kernel.stream(&format!("{} of {place} at {now}", role.name()));
            let phase = Span::from_nanos(random.below(rules.period.as_nanos()));
            now.max(end_of_delay(kernel, place, rules)) + phase
        }
    }
}

/// Docker's period begins at the end of a try, and the kubelet's at its beginning.
fn next_try(kernel: &Kernel, place: u32, rules: ProbeRules, last_began: Instant) -> Instant {
    let now = kernel.now;
    match rules.role {
        ProbeRole::Health if now < end_of_delay(kernel, place, rules) => now + rules.first_period,
        ProbeRole::Health => now + rules.period,
        _ => now.max(last_began + rules.period),
    }
}

fn end_of_delay(kernel: &Kernel, place: u32, rules: ProbeRules) -> Instant {
    view(kernel, place).0.container.started_at.unwrap_or_default() + rules.delay
}

/// Counts the result of a try that `began` then.
fn conclude(
    kernel: &mut Kernel,
    (place, index): (u32, usize),
    began: Instant,
    has_succeeded: bool,
) {
    let rules @ ProbeRules { role, .. } = watch(kernel, place).probers[index].rules;
    let (next, own) = (next_try(kernel, place, rules, began), view(kernel, place).0);
    // Compose waits for a service's health only once, and Docker doesn't check one that is paused.
    let is_excused = began < end_of_delay(kernel, place, rules)
        || role == ProbeRole::Health && (own.progress.was_ever_ready || own.is_paused);
    let (pid, prober) = (own.pid(), &mut watch(kernel, place).probers[index]);
    prober.step = Step::Due(next);
    if is_excused && !has_succeeded {
        return;
    }
    let earlier = if prober.row.0 == has_succeeded { prober.row.1 } else { 0 };
    prober.row = (has_succeeded, earlier.saturating_add(1));
    if prober.row.1 < if has_succeeded { rules.successes } else { rules.failures } {
        return;
    }
    prober.holds = has_succeeded;
    if !matches!(role, ProbeRole::Readiness | ProbeRole::Liveness) {
        prober.step = Step::Over;
    }
    if has_succeeded && !core::mem::replace(&mut prober.has_passed, true) {
        service::record(kernel, place, pid, Action::PassesProbe(role));
    } else if !has_succeeded && role != ProbeRole::Readiness {
        service::record(kernel, place, pid, Action::FailsProbe(role));
        if role != ProbeRole::Health && pid.is_some() {
            end_start(kernel, place);
        }
    }
}

/// A container with no restart policy stays down, and nothing excuses its end.
fn end_start(kernel: &mut Kernel, place: u32) {
    stop_probing(kernel, place, |role| role != ProbeRole::PreStop);
    match (plan_of(kernel, place), view(kernel, place).1.lifecycle.restart) {
        (Some(&Container { stop_signal, grace, .. }), Some(_)) => {
            let own = watch(kernel, place);
            own.created_at = own.started_at.map(|at| at + BACK_OFF);
            strikes::restart_gracefully(kernel, place, stop_signal, grace);
        }
        _ => family::kill_all(kernel, place),
    }
}
