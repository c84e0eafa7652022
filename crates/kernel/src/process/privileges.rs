//! What a container's engine takes from the processes that it starts. A visitor is the tester's, and keeps all.

use tidelock_protocol::world::container::Privileges;

use crate::prelude::*;
use crate::task::{Credentials, Limit, Limits, Owner};

pub fn of(kernel: &Kernel, origin: u32, owner: Owner) -> Privileges {
    let container = kernel.plan.processes[origin as usize].lifecycle.container.as_ref();
    let own = container.filter(|_| owner.is_of_service());
    own.map(|container| container.privileges.clone()).unwrap_or_default()
}

pub fn confined(mut credentials: Credentials, privileges: &Privileges) -> Credentials {
    let sets = &mut credentials.capabilities;
    for set in [&mut sets.bounding, &mut sets.permitted, &mut sets.effective] {
        *set &= !privileges.dropped_capabilities;
    }
    Credentials { has_no_new_privileges: privileges.has_no_new_privileges, ..credentials }
}

pub fn set_limits(limits: &mut Limits, privileges: &Privileges) {
    for &(resource, both) in &privileges.limits {
        let is_descriptors = resource == linux_raw_sys::general::RLIMIT_NOFILE;
        let most = if is_descriptors { Limits::MAX_DESCRIPTORS } else { Limits::UNLIMITED };
        let [current, maximum] = both.map(|limit| limit.min(both[1]).min(most));
        limits.set(resource, Limit { current, maximum });
    }
}
