//! Barriers across hosts, such as "all servers are ready". Each host reports its arrival at a
//! [`Barrier`] to the one host that collects it, and that host acts when enough have arrived.

use tidelock_net::max_crossing;
use tidelock_protocol::notice::{EndReason, LAST_MOMENT, Notice};
use tidelock_protocol::world::lifecycle::{Barrier, Effect};
use tidelock_protocol::world::network::Qdisc;
use tidelock_protocol::world::{Conditions, World};

use super::notice;
use crate::prelude::*;

pub fn arrive(kernel: &mut Kernel, barrier: Barrier) {
    notice::send(kernel, barrier.collector, Notice::Arrive { barrier: barrier.id });
}

/// Keeps the `barrier` closed until this host [arrives](arrive) once more.
pub fn hold(kernel: &mut Kernel, barrier: Barrier) {
    notice::send(kernel, barrier.collector, Notice::Hold { barrier: barrier.id });
}

/// A host holds a barrier that this one collects.
pub fn expect_another(kernel: &mut Kernel, barrier: u32) {
    *kernel.supervisor.arrivals.entry(barrier).or_default() -= 1;
}

/// The host has met something that fails the run, which may have to end now.
pub fn report_failure(kernel: &mut Kernel) {
    if let Some(barrier) = kernel.plan.when_failed
        && !core::mem::replace(&mut kernel.supervisor.has_reported_failure, true)
    {
        arrive(kernel, barrier);
    }
}

/// One more has arrived at a barrier that this host collects.
pub fn count(kernel: &mut Kernel, barrier: u32) {
    let arrived = kernel.supervisor.arrivals.entry(barrier).or_default();
    *arrived += 1;
    let mut collections = kernel.plan.collections.iter();
    let Some(complete) =
        collections.find(|it| it.barrier == barrier && i64::from(it.needed) == *arrived)
    else {
        return;
    };
    let everyone = || kernel.world.hosts().collect();
    let (hosts, news) = match complete.effect {
        Effect::Start(ref hosts) => (hosts.clone(), Notice::Open { barrier }),
        Effect::BeginFaults => {
            let origin = heard_by_all(kernel) + time_to_drain(&kernel.world);
            (everyone(), Notice::BeginFaults { origin })
        }
        Effect::EndRun(reason) => {
            let last_moment = if reason == EndReason::Done { LAST_MOMENT } else { Span::ZERO };
            (everyone(), Notice::EndRun { at: heard_by_all(kernel) + last_moment, reason })
        }
    };
    hosts.into_iter().for_each(|host| notice::send(kernel, host, news));
}

/// The first time at which all hosts can act together on a notice that is sent now.
fn heard_by_all(kernel: &Kernel) -> Instant {
    let latencies = kernel.world.hosts().map(|host| notice::latency_to(kernel, host));
    kernel.now + latencies.max().unwrap_or_default() + Span::from_nanos(1)
}

/// A packet's times are fixed when it joins a queue. Those that joined before the faults were known
/// can be recalled if a partition or more loss would drop them. But they must have crossed before any
/// other change that they would meet, or they would break the links' promises. Returns how much longer
/// the faults must wait for that.
fn time_to_drain(world: &World<'_>) -> Span {
    let world = world.with_faults_from(Instant::ZERO);
    let (mut wait, mut slowest_uplink, mut first_change_of_path) =
        (Span::ZERO, Span::ZERO, Instant::NEVER);
    for host in world.hosts() {
        let Some(normal) = world.timeline(host).next() else { continue };
        let first = |differs: &dyn Fn(&Conditions) -> bool| {
            world.timeline(host).find(differs).map_or(Instant::NEVER, |it| it.since)
        };
        let network = world.plan(host).network;
        let up_queue = if network.nat.is_some() { network.queue } else { Qdisc::Fair };
        let (up_rate, down_rate) =
            (normal.link.up_bits_per_second, normal.link.down_bits_per_second);
        let new = world.new_link(host).unwrap_or(normal).link;
        let crossing = |queue, old, new| max_crossing(queue, old).max(max_crossing(queue, new));
        let up = crossing(up_queue, up_rate, new.up_bits_per_second);
        let down = crossing(network.queue, down_rate, new.down_bits_per_second);
        wait = wait
            .max(Instant::ZERO + up - first(&|it| it.link.up_bits_per_second != up_rate))
            .max(Instant::ZERO + down - first(&|it| it.link.down_bits_per_second != down_rate));
        // Any host may be sending to this one.
        let path = |it: &Conditions| (it.latency, it.jitter, it.duplication, it.reordering);
        let change = first(&|it| path(it) != path(&normal) || it.loss < normal.loss);
        (slowest_uplink, first_change_of_path) =
            (slowest_uplink.max(up), first_change_of_path.min(change));
    }
    wait.max(Instant::ZERO + slowest_uplink - first_change_of_path)
}
