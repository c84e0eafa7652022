//! What differs for a process whose container shares the machine with others.

use tidelock_protocol::world::container::Tenant;

use crate::prelude::*;

impl Kernel {
    pub(crate) fn tenant(&self) -> Option<&Tenant> {
        self.plan.tenant_at(self.tasks.process(self.pid())?.origin)
    }

    /// The number of the caller's tenant, or 0.
    pub(crate) fn tenant_number(&self) -> u8 {
        self.tenant().map_or(0, |tenant| tenant.number)
    }

    /// The caller's.
    pub(crate) fn hostname(&mut self) -> Vec<u8> {
        let own = self.tenant().map(|tenant| tenant.hostname.clone().into());
        own.unwrap_or_else(|| self.tasks.names().host.clone())
    }
}
