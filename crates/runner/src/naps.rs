//! A daemon that polls and changes its memory is made to nap, though it may be working and not waiting
//! (`kernel/src/run/spin.rs`). Nobody is blamed for what that may have made late.

use tidelock_protocol::Instant;
use tidelock_protocol::world::World;
use tidelock_scenario::{Check, Requirement};
use tidelock_trace::{Failure, HostSummary};

use crate::checks::UNDECIDED;

/// Marks the failures that came while a thread was napping, or after its loop had proved to be a job.
pub fn excuse(
    world: World<'_>,
    hosts: &[HostSummary],
    checks: &[Check],
    end: Instant,
    failures: &mut [Failure],
) {
    let all = world.hosts().zip(hosts).flat_map(|(host, it)| it.naps().map(move |it| (host, it)));
    let all = Vec::from_iter(all);
    for failure in failures {
        let at = failure.at_ns.unwrap_or(end);
        let Some((host, naps)) = all.iter().find(|(_, it)| it.since <= at && at <= it.until) else {
            continue;
        };
        if !failure.signature.ends_with(UNDECIDED)
            && !is_wrong_at_any_speed(world, hosts, checks, failure)
        {
            failure.signature += UNDECIDED;
            failure.text += &format!(
                "; this{UNDECIDED}, because {} on {} kept polling and was slowed down, though it may have been working: give that host `execution: counted`",
                naps.label,
                world.name(*host)
            );
        }
    }
}

/// No slow machine excuses a crash, or an inconsistent history.
fn is_wrong_at_any_speed(
    world: World<'_>,
    hosts: &[HostSummary],
    checks: &[Check],
    failure: &Failure,
) -> bool {
    let host = failure.host.as_ref().and_then(|name| world.resolve(name));
    let mut ends = host.into_iter().map(|host| &hosts[host.index()]).flat_map(|host| {
        let starts = host.processes.iter().filter_map(|it| it.end.as_ref());
        starts.chain(host.crashes.iter().map(|it| &it.1))
    });
    let mut histories =
        checks.iter().filter(|it| matches!(it.requirement, Requirement::History(_)));
    ends.any(|end| end.status.is_crash() && Some(end.at) == failure.at_ns)
        || histories.any(|check| check.signature() == failure.signature)
}
