//! Lets one snapshot serve all the runs that have the same past, whatever their futures are.
//!
//! `engine/src/snapshot/past.rs` leaves out of a table what no host can have looked at by some time, and
//! [`Kernel::adopt`] renews whatever a host has copied from those parts. The two must agree. Code that looks ahead in
//! one of the lists that are cut short there must add what it learns to `foreknowledge`, in that file.

use tidelock_protocol::world::World;

use super::faults;
use crate::chaos;
use crate::prelude::*;

impl Kernel {
    /// Goes on as if the host had always been in `world`. It has done all that is due before some time, and
    /// nothing else, and the past of `world` at that time is that of its old world. The old table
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
