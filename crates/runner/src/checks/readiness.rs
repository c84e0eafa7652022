//! A start whose sign of readiness may be the copy of an old one can neither pass nor be blamed.

use tidelock_protocol::world::World;
use tidelock_trace::{Failure, HostSummary};

/// One for the first such start on each host.
pub fn doubts(world: World<'_>, hosts: &[HostSummary]) -> Vec<Failure> {
    let doubt = |(host, summary): (_, &HostSummary)| {
        let start = summary.processes.iter().find(|start| start.may_repeat_sign)?;
        let path = world.plan(host).processes.swap_remove(start.planned as usize).path;
        let signature = format!("whether {path} was ready");
        let text = format!(
            "{signature} could not be decided: a file with an old line that matches its `prints` had been \
             read, so its new line may be a copy; give its `ready` a port or a probe"
        );
        Some(
            Failure::new(Some(world.name(host).into()), start.ready_at, text, signature)
                .undecided(),
        )
    };
    world.hosts().zip(hosts).filter_map(doubt).collect()
}
