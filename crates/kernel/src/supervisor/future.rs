//! Lets one snapshot serve all the runs that have the same past, whatever their futures are.
//!
//! [`past_of`] leaves out of a table what no host can have looked at by some time, and [`Kernel::adopt`] renews
//! whatever a host has copied from those parts. The two must agree. Any field that is not named here counts as
//! past, so a new one can only make snapshots serve fewer runs. But code that looks ahead in one of the
//! lists that are cut short here must add what it learns to [`foreknowledge`].

use tidelock_protocol::counted::Metering;
use tidelock_protocol::world::{DiskFault, HostPlan, World};

use super::faults;
use crate::chaos;
use crate::prelude::*;

/// Returns bytes that are equal for two worlds only if their runs are the same before `at`.
pub fn past_of(world: World<'_>, at: Instant) -> Vec<u8> {
    let (mut bytes, mut links_until) = (Vec::new(), Instant::ZERO);
    for host in world.hosts() {
        let mut plan = world.plan(host);
        let is_before_fork = plan.fork.is_some_and(|fork| at <= fork.at);
        // Faults that count from readiness can only come later than their times say.
        let are_faults_unknown = is_before_fork && world.fault_origin().is_none();
        if !are_faults_unknown {
            let new = world.new_link(host).filter(|_| !is_before_fork);
            let links = new.map(|new| (Instant::ZERO, new.link)).into_iter();
            let links = links.chain(world.timeline(host).map(|change| (change.since, change.link)));
            links_until =
                links_until.max(tidelock_net::booked_until(plan.network.queue, links, at));
        }
        bytes.extend(foreknowledge(&plan));
        plan.faults.retain(|timed| timed.at < at && !are_faults_unknown);
        chaos::cut_triggers(&mut plan.triggered, at);
        chaos::cut_rules(&mut plan.chaos.rules, at);
        plan.sound_disk_from.take_if(|from| *from >= at);
        plan.calm_from.take_if(|from| *from >= at);
        if let Metering::From(_) = plan.metering {
            // It is only a hint, which no program can notice.
            plan.metering = Metering::default();
        }
        match &mut plan.fork {
            Some(fork) if is_before_fork => {
                fork.seed_after = 0;
                // The supervisor wakes for the fork, and only then looks at what is due later.
                plan.processes.iter_mut().for_each(|one| one.start = one.start.min(fork.at));
            }
            _ => bytes.extend(world.seed().to_le_bytes()),
        }
        bytes.extend(plan.encode());
    }
    bytes.extend(world.outline(links_until));
    bytes
}

/// What a host takes from faults that are still to come.
fn foreknowledge(plan: &HostPlan) -> impl Iterator<Item = u8> + use<> {
    let may_fail_syncs =
        plan.possible_faults().any(|fault| fault.disk_fault() == Some(DiskFault::FailedSync));
    let may_lose_power = plan.may_lose_power();
    let answers = [may_lose_power, may_lose_power || may_fail_syncs, plan.chaos.rules.is_empty()];
    answers.into_iter().chain(chaos::counted_passes(&plan.triggered)).map(u8::from)
}

impl Kernel {
    /// Goes on as if the host had always been in `world`. It has done all that is due before some time, and
    /// nothing else, and the [past](past_of) of `world` at that time is that of its old world. The old table
    /// is not read.
    pub fn adopt(&mut self, world: World<'static>) {
        let (world, origin) = (world.with_seed(self.world.seed()), self.world.fault_origin());
        let unplanned = faults::take_unplanned(self);
        self.world = origin.map_or(world, |origin| world.with_faults_from(origin));
        self.plan = world.plan(self.host);
        super::amend_plan(self);
        self.network.adopt(self.world);
        faults::schedule_anew(self, unplanned);
        chaos::follow_plan(self);
        self.supervisor.timer.take().into_iter().for_each(|timer| self.timers.cancel(timer));
        super::arm(self);
    }
}
