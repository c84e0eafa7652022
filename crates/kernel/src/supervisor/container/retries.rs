//! A container with `retries` is started again only so often, after a delay that doubles.

use tidelock_protocol::world::lifecycle::Restart;

use super::{plan_of, watch};
use crate::prelude::*;
use crate::supervisor::service::view;

/// The delays of Kubernetes and of Docker stop growing at about 64 times the first.
const MAX_DOUBLINGS: u32 = 6;
/// Docker goes back to its first delay after a start that has lasted this long. A Job's controller never does.
const LONG_START: Span = Span::from_secs(10);

/// Returns how often the delay after the present start is doubled.
fn doublings(kernel: &Kernel, place: u32) -> u32 {
    let own = &view(kernel, place).0.container;
    let has_lasted = own.started_at.is_some_and(|at| at + LONG_START <= kernel.now);
    if has_lasted && !kernel.plan.is_pod { 0 } else { own.doublings.min(MAX_DOUBLINGS) }
}

pub fn use_one(kernel: &mut Kernel, place: u32) {
    watch(kernel, place).doublings = doublings(kernel, place) + 1;
    watch(kernel, place).retries_used += 1;
}

/// Returns the restart policy for the end of the service's present start.
pub fn policy(kernel: &Kernel, place: u32) -> Option<Restart> {
    let (own, plan) = view(kernel, place);
    let (policy, used) = (plan.lifecycle.restart?, own.container.retries_used);
    match plan_of(kernel, place).and_then(|container| container.retries) {
        None => Some(policy),
        Some(limit) => (used < limit)
            .then(|| Restart { delay: policy.delay * (1 << doublings(kernel, place)), ..policy }),
    }
}

/// Whether the service is a Job, whose failed tries only the verdict can judge.
pub fn is_job(kernel: &Kernel, place: u32) -> bool {
    kernel.plan.is_pod && view(kernel, place).1.lifecycle.has_retries()
}
