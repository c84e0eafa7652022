//! A container engine fills a new volume once, from the first container whose image has anything at its place, and
//! that has no `nocopy`. So all
//! the copies of a shared volume start with that image's directory. A name with a colon is that of a bound folder, which no
//! image fills.

use tidelock_protocol::HostId;
use tidelock_protocol::world::{FileSource, HostPlan, World};

use super::mounts::find_in_image;
use crate::prelude::*;

/// An image, and a path in it.
type Seed = (String, String);

/// Returns what the volume at `place` in the plan starts with, if that is not this host's own image's directory.
pub(super) fn foreign_seed(kernel: &mut Kernel, place: usize) -> Option<Seed> {
    let file = kernel.plan.files[place].clone();
    let (name, world) = (file.shared.as_ref()?, kernel.world);
    let image = world.plan(kernel.host).image;
    if file.source != FileSource::Volume || image.is_empty() || name.contains(':') {
        return None;
    }
    let own = copies_image(&kernel.plan, &file.path).then(|| kernel.plan.in_image(&file.path));
    let is_foreign = |seed: &Seed| Some(seed) != own.as_ref();
    let mut seeds = Vec::new();
    for plan in in_order_of_creation(world).into_iter().filter(|plan| !plan.image.is_empty()) {
        let copies = plan.files.iter().filter(|it| it.shared.as_ref() == Some(name));
        for copy in copies
            .filter(|copy| copy.source == FileSource::Volume && copies_image(&plan, &copy.path))
        {
            let seed = plan.in_image(&copy.path);
            if !seeds.contains(&seed) {
                seeds.push(seed);
            }
        }
    }
    if !seeds.iter().any(is_foreign) {
        return None;
    }
    let mut empty = Vec::new();
    for seed in seeds {
        let dir = find_in_image(kernel, &seed.0, &seed.1);
        match dir.and_then(|dir| dir.list(kernel).ok()) {
            Some(entries) if entries.is_empty() => empty.push(seed),
            Some(_) => return Some(seed).filter(is_foreign),
            None => {}
        }
    }
    // An empty one gives only its mode and owner. Which of several does so is a race.
    empty.first().filter(|_| empty.iter().all(is_foreign)).cloned()
}

/// Whether the host's image may fill its volume at `path`.
pub(super) fn copies_image(plan: &HostPlan, path: &str) -> bool {
    let containers =
        plan.processes.iter().filter_map(|process| process.lifecycle.container.as_ref());
    containers.flat_map(|container| &container.nocopy).all(|own| own != path)
}

/// Each comes after those that it waits for.
fn in_order_of_creation(world: World<'_>) -> Vec<HostPlan> {
    let mut pending = Vec::from_iter(world.hosts().map(|host| (host, world.plan(host))));
    let mut done = Vec::new();
    while !pending.is_empty() {
        let mut awaited = BTreeMap::<u32, BTreeSet<HostId>>::new();
        for (host, plan) in &pending {
            for own in plan.processes.iter().map(|process| &process.lifecycle) {
                for barrier in own.when_started.iter().chain(&own.when_ready).chain(&own.when_done)
                {
                    awaited.entry(barrier.id).or_default().insert(*host);
                }
            }
        }
        let is_free = |(host, plan): &(HostId, HostPlan)| {
            let barriers = plan.processes.iter().filter_map(|it| it.lifecycle.after_barrier);
            barriers.filter_map(|id| awaited.get(&id)).flatten().all(|other| other == host)
        };
        // Hosts may wait for each other, if their processes don't.
        let is_cycle = !pending.iter().any(is_free);
        done.extend(pending.extract_if(.., |it| is_cycle || is_free(it)).map(|(_, plan)| plan));
    }
    done
}
