//! A container with `retries` is started again only so often, after a delay that doubles. One that backs off is
//! started again for ever, as by the kubelet's `doBackOff`.

use tidelock_protocol::world::lifecycle::Restart;

use super::{BACK_OFF, plan_of, watch};
use crate::prelude::*;
use crate::supervisor::service::view;

/// The delays of Kubernetes and of Docker stop growing at about 64 times the first.
const MAX_DOUBLINGS: u32 = 6;
/// Docker goes back to its first delay after a start that has lasted this long. A Job's controller never does.
const LONG_START: Span = Span::from_secs(10);
const MAX_BACK_OFF: Span = Span::from_secs(300);

/// Returns how often the delay after the present start is doubled.
fn doublings(kernel: &Kernel, place: u32) -> u32 {
    let own = &view(kernel, place).0.container;
    let has_lasted = |span| own.started_at.is_some_and(|at| at + span <= kernel.now);
    let is_forgotten = if plan_of(kernel, place).is_some_and(|plan| plan.backs_off) {
        has_lasted(MAX_BACK_OFF * 2)
    } else {
        has_lasted(LONG_START) && !kernel.plan.is_pod
    };
    if is_forgotten { 0 } else { own.doublings.min(MAX_DOUBLINGS) }
}

pub fn use_one(kernel: &mut Kernel, place: u32) {
    watch(kernel, place).doublings = doublings(kernel, place) + 1;
    watch(kernel, place).retries_used += 1;
}

/// Returns the restart policy for the end of the service's present start.
pub fn policy(kernel: &Kernel, place: u32) -> Option<Restart> {
    let (own, plan) = view(kernel, place);
    let (policy, used) = (plan.lifecycle.restart?, own.container.retries_used);
    let Some(container) = plan_of(kernel, place) else { return Some(policy) };
    let delay = match (doublings(kernel, place), container.retries) {
        (_, Some(limit)) if used >= limit => return None,
        (count @ 1.., _) if container.backs_off => MAX_BACK_OFF.min(BACK_OFF * (1 << (count - 1))),
        (count, Some(_)) => policy.delay * (1 << count),
        (_, None) => policy.delay,
    };
    Some(Restart { delay, ..policy })
}

/// Whether the service is a Job, whose failed tries only the verdict can judge.
pub fn is_job(kernel: &Kernel, place: u32) -> bool {
    kernel.plan.is_pod && view(kernel, place).1.lifecycle.has_retries()
}
