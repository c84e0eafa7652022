//! Tells all hosts the state of a pod, so that their names and addresses lead only to its endpoints.

use tidelock_protocol::notice::Notice;
use tidelock_protocol::world::container::PodState;

use crate::prelude::*;
use crate::supervisor::notice;
use crate::supervisor::service::{Phase, view};

/// A cluster takes this long to give up on a silent node: `--node-monitor-grace-period`.
const NODE_MONITOR_GRACE: Span = Span::from_secs(50);

#[derive(Default)]
pub struct Pod {
    published: PodState,
    /// While the power is off: when the cluster notices that.
    missed_at: Option<Instant>,
}

impl Pod {
    pub fn next_event(&self) -> Instant {
        self.missed_at.filter(|_| self.published == PodState::Ready).unwrap_or(Instant::NEVER)
    }
}

/// Call it after anything has happened to a service.
pub fn publish(kernel: &mut Kernel) {
    if !kernel.plan.is_pod {
        return;
    }
    let (now, is_powered, own) = (kernel.now, kernel.supervisor.is_powered, state_of(kernel));
    let pod = &mut kernel.supervisor.pod;
    pod.missed_at = pod.missed_at.or(Some(now + NODE_MONITOR_GRACE)).filter(|_| !is_powered);
    let state = match pod.missed_at {
        None => own,
        Some(missed_at) if now < missed_at => pod.published,
        Some(_) => pod.published.min(PodState::Present),
    };
    if core::mem::replace(&mut pod.published, state) != state {
        for host in kernel.world.hosts() {
            notice::send(kernel, host, Notice::Pod(state));
        }
    }
}

/// The last container is a main one. If that isn't always restarted, those that are are sidecars.
fn state_of(kernel: &Kernel) -> PodState {
    let all = kernel.supervisor.places().map(|place| view(kernel, place));
    let containers = all.filter(|(_, plan)| plan.lifecycle.container.is_some());
    let is_finite =
        containers.clone().next_back().is_some_and(|(_, plan)| !plan.lifecycle.always_restarts());
    let goes_on = containers.clone().any(|(own, plan)| {
        (own.is_up() || own.is_pending()) && !(is_finite && plan.lifecycle.always_restarts())
    });
    let mut services = containers.map(|(own, _)| own);
    if !goes_on || !services.clone().any(|own| own.has_started) {
        PodState::Absent
    } else if services.all(|own| match own.phase {
        Phase::Running(_) => own.container.is_ready() && !own.is_shut_down,
        other => other == Phase::Finished,
    }) {
        PodState::Ready
    } else {
        PodState::Present
    }
}
