//! Where hosts differ from the containers that they stand for: they have copies of a shared volume, and all reach
//! each other. A run in which that has mattered is stopped by name, as of the moment at which it first did.

use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Failure, HostSummary};

/// Returns the earliest such named error.
pub fn first_difference(
    scenario: &tidelock_scenario::Scenario,
    world: World<'_>,
    hosts: &[HostSummary],
    run_end: Instant,
) -> Option<Failure> {
    super::shared_volumes::missed_change(scenario, world, hosts)
        .or_else(|| crossed_networks(world, hosts, run_end))
}

/// A summary doesn't have the time at which two hosts first talked.
fn crossed_networks(world: World<'_>, hosts: &[HostSummary], run_end: Instant) -> Option<Failure> {
    let networks_of = |host| {
        let containers =
            world.plan(host).processes.into_iter().filter_map(|own| own.lifecycle.container);
        let networks = Vec::from_iter(containers.flat_map(|container| container.networks));
        (!networks.is_empty()).then_some((host, networks))
    };
    let members = Vec::from_iter(world.hosts().filter_map(networks_of));
    let sends = |from: &HostId, to| hosts[from.index()].destinations.contains(to);
    let mut pairs = members.iter().flat_map(|one| members.iter().map(move |other| (one, other)));
    let ((one, _), (other, _)) = pairs.find(|((one, ours), (other, theirs))| {
        sends(one, other) && sends(other, one) && ours.iter().all(|name| !theirs.contains(name))
    })?;
    let (one, other) = (world.name(*one), world.name(*other));
    let signature =
        String::from("SeparateNetworks: containers with no network in common have talked");
    let text = format!(
        "{signature}\nThey are {one} and {other}. If that is meant, remove their `networks`."
    );
    Some(Failure::new(Some(one.into()), Some(run_end), text, signature))
}
