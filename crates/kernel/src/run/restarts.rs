//! [Meters](super::meter) a service from its restart on, if its host has had a long stretch before and is one of many.
//!
//! A Tor relay makes a key at each start, and now and then that comes near the limit. By then its host has had
//! too many packets to be measured alone, and for the whole run to begin again would cost far more than the metering.

use tidelock_protocol::counted::Metering;
use tidelock_protocol::home::MANY_HOSTS;

use super::stretch::Stretch;
use crate::prelude::*;
use crate::supervisor;

const METERED_RESTART: Span = Span::from_secs(3);

impl Kernel {
    /// The running thread has moved new data.
    #[inline]
    pub(super) fn begin_new_stretch(&mut self) {
        self.meter.end_stretch(self.spaces.here());
        if self.meter.exposure.has_had_long_stretch() && self.is_in_metered_restart() {
            let period = self.period();
            *self.meter.stretches.get_or_default(self.spaces.here()) = Stretch::exact(period);
            self.meter.begin_metering();
        }
    }

    fn is_in_metered_restart(&self) -> bool {
        let origin = self.tasks.process(self.pid()).map(|process| process.origin);
        let restarted_at = origin.and_then(|origin| supervisor::restarted_at(self, origin));
        restarted_at.is_some_and(|at| self.now < at + METERED_RESTART)
            && self.world.host_count() >= MANY_HOSTS
            && matches!(self.plan.metering, Metering::OnSuspicion | Metering::From(_))
            && !self.platform.runs_code_in_place()
            && self.is_in_stretch()
    }
}
