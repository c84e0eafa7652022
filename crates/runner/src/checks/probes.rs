//! A probe that ends a container is no failure if the restart helps, since that is what probes are for.
//! It is one if the probe has never succeeded, or has ended two starts since it last did. Short of that, the run
//! is undecided if a start has had its time and has not passed, and no later one has.

use tidelock_protocol::Instant;
use tidelock_protocol::record::{State, Status};
use tidelock_protocol::world::World;
use tidelock_protocol::world::container::{ProbeRole, ProbeRules};
use tidelock_trace::{Failure, HostSummary};

use crate::endings::RECOVERY_TIME;
use crate::service::Service;

pub fn failures(world: World<'_>, hosts: &[HostSummary], run_end: Instant) -> Vec<Failure> {
    let mut failures = Vec::new();
    for (host, summary) in world.hosts().zip(hosts) {
        for (place, planned) in (0..).zip(world.plan(host).processes) {
            for probe in planned.lifecycle.container.iter().flat_map(|own| &own.probes) {
                let history = History { summary, place, rules: probe.rules };
                let Some((at, objection)) = history.objection(run_end) else { continue };
                let text = format!(
                    "{} {} its {}",
                    planned.path,
                    objection.verb(),
                    probe.rules.role.name()
                );
                let failure =
                    Failure::new(Some(world.name(host).into()), Some(at), text.clone(), text);
                let is_sure = objection != Objection::Unproven;
                failures.push(if is_sure { failure } else { failure.undecided() });
            }
        }
    }
    failures
}

#[derive(Clone, Copy, PartialEq)]
enum Objection {
    NeverPassed,
    KeepsFailing,
    Unproven,
}

impl Objection {
    fn verb(self) -> &'static str {
        match self {
            Self::NeverPassed => "never passed",
            Self::KeepsFailing => "keeps failing",
            Self::Unproven => "has started, and has not since passed",
        }
    }
}

/// What one probe of the container at `place` has found in all its starts.
struct History<'a> {
    summary: &'a HostSummary,
    place: u32,
    rules: ProbeRules,
}

impl History<'_> {
    /// Returns when the probe with this `role` first succeeded in a start, and when it gave one up.
    fn results(&self, role: ProbeRole) -> &[(Instant, bool)] {
        self.summary.probes.get(&(self.place, role)).map_or(&[], Vec::as_slice)
    }

    fn objection(&self, run_end: Instant) -> Option<(Instant, Objection)> {
        let (results, service) =
            (self.results(self.rules.role), Service::of(self.summary, self.place));
        let last_pass = results.iter().rposition(|&(_, has_passed)| has_passed);
        let passed_at = last_pass.map(|pass| results[pass].0);
        let mut starts = service.starts.iter().map(|start| start.started);
        let first_unproven = starts.find(|&started| Some(started) > passed_at);
        match results[last_pass.map_or(0, |pass| pass + 1)..] {
            [(at, _), ..] if last_pass.is_none() => Some((at, Objection::NeverPassed)),
            [(at, _), _, ..] => Some((at, Objection::KeepsFailing)),
            _ if service.last_state() == State::Finished => None,
            [(at, _)] if first_unproven? < at => Some((at, Objection::Unproven)),
            _ => first_unproven
                .filter(|_| self.is_overdue(&service, run_end))
                .map(|_| (run_end, Objection::Unproven)),
        }
    }

    /// Whether it is a liveness probe that the last start has long been tried by. The others count for `ready`.
    fn is_overdue(&self, service: &Service<'_>, run_end: Instant) -> bool {
        let ProbeRules { role, delay, period, .. } = self.rules;
        let earlier = [ProbeRole::PostStart, ProbeRole::Startup];
        let turns = earlier.into_iter().filter_map(|role| Some(self.results(role).last()?.0));
        service.starts.last().filter(|_| role == ProbeRole::Liveness).is_some_and(|last| {
            last.end.as_ref().is_none_or(|end| end.status == Status::Running)
                && service.last_state() == State::Ready
                && service.running_time(
                    turns.fold(last.started + delay, Instant::max).min(run_end)..run_end,
                ) > period * 2 + RECOVERY_TIME
        })
    }
}
