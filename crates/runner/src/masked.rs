//! The masked run, which shows whether a service that has read an old line of readiness gets ready
//! without it. `kernel/src/filesystem/log_signs.rs` says how it differs from the run itself.

use std::collections::BTreeMap;

use tidelock_protocol::Instant;
use tidelock_protocol::record::Status;
use tidelock_protocol::world::{Masking, World};
use tidelock_trace::{Failure, HostSummary};

use crate::Result;
use crate::controls::Simulate;
use crate::endings::{self, RunEnd};
use crate::service::{self, Service};

pub struct Masked {
    masking: Masking,
    /// For each host, what is [in doubt](in_doubt).
    doubts: Vec<BTreeMap<u32, Instant>>,
    hosts: Vec<HostSummary>,
}

/// Those that the run with these `hosts` calls for.
pub fn run(
    world: World<'_>,
    hosts: &[HostSummary],
    simulate: &mut Simulate<'_>,
) -> Result<Vec<Masked>> {
    let mut runs = Vec::<Masked>::new();
    for masking in [Masking::Starting, Masking::All, Masking::Kept] {
        let doubts = hosts
            .iter()
            .enumerate()
            .map(|(index, host)| in_doubt(host, masking, runs.last().map(|it| &it.hosts[index])));
        let doubts = Vec::from_iter(doubts);
        if doubts.iter().any(|it| !it.is_empty()) {
            let draft = simulate(&world.with_plans(|_, plan| plan.masking = Some(masking)))?;
            runs.push(Masked { masking, doubts, hosts: draft.hosts.clone() });
        }
    }
    Ok(runs)
}

/// The places of the services about which such a run is asked, each with the time at which the doubt
/// arose. `masked` is the same host in the latest masked run.
fn in_doubt(
    host: &HostSummary,
    masking: Masking,
    masked: Option<&HostSummary>,
) -> BTreeMap<u32, Instant> {
    let is_ready_later = |&(place, at): &(u32, Instant)| {
        host.processes.iter().any(|it| it.planned == place && it.ready_at > Some(at))
    };
    // A masked run vouches for a keeper only if it has come to the same point in the same way.
    let has_strayed = |place| masked.is_none_or(|it| course(it, place) != course(host, place));
    match masking {
        Masking::Starting => host.old_signs.clone(),
        Masking::All => host.read_signs.clone().into_iter().filter(is_ready_later).collect(),
        Masking::Kept => {
            let starts = host.processes.iter().rev();
            let starts = starts.filter(|it| it.may_repeat_sign && has_strayed(it.planned));
            starts.map(|it| (it.planned, it.started)).collect()
        }
    }
}

/// For each start of a service, whether its sign came from a keeper, and how it ended.
fn course(host: &HostSummary, place: u32) -> Vec<(bool, Option<Status>)> {
    let starts = host.processes.iter().filter(|it| it.planned == place);
    starts.map(|it| (it.may_repeat_sign, it.end.as_ref().map(|end| end.status))).collect()
}

/// A service that is ready in time in only one of the two runs is neither passed nor blamed.
pub fn compare(
    world: World<'_>,
    hosts: &[HostSummary],
    &Masked { masking, ref doubts, hosts: ref masked }: &Masked,
    failures: &mut Vec<Failure>,
) {
    let ends = [hosts, masked].map(|hosts| (hosts, RunEnd::of(world, hosts)));
    let readers = world
        .hosts()
        .zip(doubts)
        .flat_map(|(host, doubts)| doubts.iter().map(move |(&place, &at)| (at, host, place)));
    let differing = readers.filter_map(|(at, host, place)| {
        let planned = world.plan(host).processes.swap_remove(place as usize);
        let [is_in_time, is_so_masked] = ends.each_ref().map(|(hosts, end)| {
            let service = Service::of(&hosts[host.index()], place);
            let calm_since = |at| service::calm_since(world, hosts, at);
            service.starts.iter().any(|it| it.ready_at.is_some())
                && endings::slow_recovery(
                    endings::Subject { host: world.name(host), planned: &planned },
                    &service,
                    end,
                    &calm_since,
                )
                .is_none()
        });
        // Only the service's own read can have had its news taken for a copy.
        let counts = is_in_time || masking == Masking::Starting;
        (counts && is_in_time != is_so_masked).then_some((at, host, planned.path, is_in_time))
    });
    let Some((at, host, path, is_in_time)) = differing.min() else { return };
    let signature = format!("whether {path} was ready could not be decided");
    if failures.iter().any(|it| it.signature == signature) {
        return;
    }
    // All that followed may be for want of that service.
    failures.retain(|it| is_in_time || it.at_ns.is_some_and(|failed_at| failed_at < at));
    let why = match is_in_time {
        true if masking == Masking::Kept => {
            "only a process that may have kept that line printed it"
        }
        true => "it isn't ready in time if that line is masked, so it may only have copied it",
        false => "what it then wrote was taken for a copy, though it writes that unprompted too",
    };
    let text = format!(
        "{signature}: on {} an old line that matches its `prints` was read, and {why}; give its `ready` a port or a probe",
        world.name(host)
    );
    failures.push(Failure { undecided: true, ..Failure::new(None, Some(at), text, signature) });
}
