//! A Job starts together with the servers that it needs, and relies on its retries until they are ready. After
//! that it may be the run's workload, whose failure no later try must hide.

use tidelock_protocol::Instant;
use tidelock_protocol::record::State;
use tidelock_protocol::world::{HostPlan, ProcessPlan, World};
use tidelock_trace::HostSummary;

use super::{Ending, Role};

/// The terms for the Jobs of one host.
pub struct Jobs {
    /// When the last of all pods' servers was first ready. A host with no Job has none.
    cluster_ready_at: Option<Instant>,
}

impl Jobs {
    pub fn of(plan: &HostPlan, world: World<'_>, hosts: &[HostSummary]) -> Self {
        let has_job = plan.is_pod && plan.processes.iter().any(|own| own.lifecycle.has_retries());
        let times = world.hosts().zip(hosts).map(|(id, host)| ready_at(&world.plan(id), host));
        Self { cluster_ready_at: has_job.then(|| times.fold(Instant::ZERO, Instant::max)) }
    }

    /// Whether it is the exit of a try that had begun its last second before the cluster was ready.
    pub(super) fn excuse(&self, Ending { role, end, .. }: &Ending<'_>) -> bool {
        matches!(role, Role::Leader { planned, .. } if planned.lifecycle.has_retries())
            && end.is_restarted
            && !end.status.is_crash()
            && !end.breaks_budget
            && Some(end.last_second) <= self.cluster_ready_at
    }
}

/// Returns when all of a pod's servers had been ready. The sidecars of a pod that ends are none.
fn ready_at(plan: &HostPlan, summary: &HostSummary) -> Instant {
    let is_server = |planned: &ProcessPlan| planned.lifecycle.always_restarts();
    let main = plan.processes.iter().rfind(|planned| planned.lifecycle.container.is_some());
    let all = (0..).zip(&plan.processes);
    let servers = all.filter(|(_, planned)| is_server(planned) && main.is_some_and(is_server));
    let first_ready = |(place, _)| {
        let mut states = summary.states.get(&place).into_iter().flatten();
        states.find(|(_, state)| *state == State::Ready).map_or(Instant::NEVER, |&(at, _)| at)
    };
    servers.map(first_ready).fold(Instant::ZERO, Instant::max)
}
