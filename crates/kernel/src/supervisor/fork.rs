//! At a fork, a host begins to draw from the run's own seed. What names the machine and its boot stays.

use tidelock_protocol::random::Random;
use tidelock_protocol::world::lifecycle::Effect;

use super::barrier;
use crate::filesystem::disk;
use crate::prelude::*;

pub fn next_event(kernel: &Kernel) -> Instant {
    let coming = kernel.plan.fork.filter(|_| !kernel.supervisor.has_forked);
    coming.map_or(Instant::NEVER, |fork| fork.at)
}

pub fn reconcile(kernel: &mut Kernel) {
    if next_event(kernel) > kernel.now {
        return;
    }
    kernel.supervisor.has_forked = true;
    rekey(kernel);
    // The fork is one of the things that `faults_after` waits for.
    let mut collections = kernel.plan.collections.iter();
    if let Some(faults) = collections.find(|collection| collection.effect == Effect::BeginFaults) {
        barrier::count(kernel, faults.barrier);
    }
}

/// The seed from which new draws are made.
pub fn present_seed(kernel: &Kernel) -> u64 {
    let passed = kernel.plan.fork.filter(|_| kernel.supervisor.has_forked);
    passed.map_or(kernel.world.seed(), |fork| fork.seed_after)
}

/// Gives the present boot its streams, if the fork has come.
pub fn rekey(kernel: &mut Kernel) {
    let Some(fork) = kernel.plan.fork.filter(|_| kernel.supervisor.has_forked) else { return };
    let (name, boot) = (&kernel.plan.name, kernel.boot.0);
    let stream = |purpose: &str| {
        Random::new(fork.seed_after, name, &format!("{purpose} after the fork, in boot {boot}"))
    };
    kernel.entropy.switch_to(stream("entropy"));
    kernel.scheduler.rekey(stream);
    kernel.network.rekey(stream);
    disk::rekey(&mut kernel.filesystem, stream("disk"));
}
