//! A probe that ends a container is no failure if the restart helps, since that is what probes are for.
//! It is one if the probe has never succeeded, or has ended two starts since it last did.

use tidelock_protocol::world::World;
use tidelock_trace::{Failure, HostSummary};

pub fn failures(world: World<'_>, hosts: &[HostSummary]) -> Vec<Failure> {
    let mut failures = Vec::new();
    for (host, summary) in world.hosts().zip(hosts) {
        for (&(place, role), results) in &summary.probes {
            let last_pass = results.iter().rposition(|&(_, has_passed)| has_passed);
            let (at, how) = match (last_pass, &results[last_pass.map_or(0, |pass| pass + 1)..]) {
                (None, [(at, _), ..]) => (at, "never passed"),
                (Some(_), [(at, _), _, ..]) => (at, "keeps failing"),
                _ => continue,
            };
            let path = world.plan(host).processes.swap_remove(place as usize).path;
            let text = format!("{path} {how} its {}", role.name());
            failures.push(Failure::new(
                Some(world.name(host).into()),
                Some(*at),
                text.clone(),
                text,
            ));
        }
    }
    failures
}
