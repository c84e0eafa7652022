//! The masked run, which shows whether a service that has read an old line of readiness gets ready
//! without it. `kernel/src/filesystem/log_signs.rs` says how it differs from the run itself.

use tidelock_protocol::world::World;
use tidelock_trace::{Failure, HostSummary};

use crate::checks::UNDECIDED;
use crate::endings::{self, RunEnd};
use crate::service::{self, Service};

pub fn is_needed(hosts: &[HostSummary]) -> bool {
    hosts.iter().any(|host| !host.old_signs.is_empty())
}

/// A service that is ready in time in only one of the two runs is neither passed nor blamed.
pub fn compare(
    world: World<'_>,
    hosts: &[HostSummary],
    masked: &[HostSummary],
    failures: &mut Vec<Failure>,
) {
    let ends = [hosts, masked].map(|hosts| (hosts, RunEnd::of(world, hosts)));
    let readers = world.hosts().zip(hosts).flat_map(|(host, summary)| {
        summary.old_signs.iter().map(move |(&place, &at)| (at, host, place))
    });
    let differing = readers.filter_map(|(at, host, place)| {
        let planned = world.plan(host).processes.swap_remove(place as usize);
        let [is_in_time, is_so_masked] = ends.each_ref().map(|(hosts, end)| {
            let service = Service::of(&hosts[host.index()], place);
            let calm_since = |at| service::calm_since(world, hosts, at);
            service.starts.iter().any(|it| it.ready_at.is_some())
                && endings::slow_recovery(&planned, &service, end, &calm_since).is_none()
        });
        (is_in_time != is_so_masked).then_some((at, host, planned.path, is_in_time))
    });
    let Some((at, host, path, is_in_time)) = differing.min() else { return };
    // All that followed may be for want of that service.
    failures.retain(|it| is_in_time || it.at_ns.is_some_and(|failed_at| failed_at < at));
    let signature = format!("whether {path} was ready{UNDECIDED}");
    let why = match is_in_time {
        true => "it isn't ready in time if that line is masked, so it may only have copied it",
        false => "what it then wrote was taken for a copy, though it writes that unprompted too",
    };
    let text = format!(
        "{signature}: on {} it read an old line that matches `prints`, and {why}; give its `ready` a port or a probe",
        world.name(host)
    );
    failures.push(Failure { host: None, at_ns: Some(at), text, signature });
}
