//! A container with `retries` is started again only so often, after a delay that doubles.

use tidelock_protocol::world::lifecycle::Restart;

use super::plan_of;
use crate::prelude::*;
use crate::supervisor::service::view;

/// The delays of Kubernetes and of Docker stop growing at about 64 times the first.
const MAX_DOUBLINGS: u32 = 6;

/// Returns the restart policy for the end of the service's present start.
pub fn policy(kernel: &Kernel, place: u32) -> Option<Restart> {
    let (own, plan) = view(kernel, place);
    let (policy, used) = (plan.lifecycle.restart?, own.container.retries_used);
    match plan_of(kernel, place).and_then(|container| container.retries) {
        None => Some(policy),
        Some(limit) => (used < limit)
            .then(|| Restart { delay: policy.delay * (1 << used.min(MAX_DOUBLINGS)), ..policy }),
    }
}

/// Whether the service is a Job, whose failed tries only the verdict can judge.
pub fn is_job(kernel: &Kernel, place: u32) -> bool {
    kernel.plan.is_pod && view(kernel, place).1.lifecycle.has_retries()
}
