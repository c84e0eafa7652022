//! A correct program may need a host only while another is down: the third of three replicas, or a
//! backup. A run with no faults can't show that, so such hosts are told by what they run.

use std::collections::BTreeSet;

use tidelock_protocol::HostId;

use super::Variant;
use super::simplify::DELAYS;
use crate::chaos;
use crate::document::{Fault, FaultKind};

impl Variant<'_> {
    /// Whether a host is left out that might stand in for one that a fault strikes. That is one of
    /// its group, or one that runs the same programs and uses the network. `talkers` are the hosts
    /// that do. Nobody can miss a host that doesn't.
    pub fn lacks_a_stand_in(&self, talkers: &BTreeSet<HostId>) -> bool {
        let (hosts, document) = (&self.scenario.hosts, &self.scenario.document);
        let faults = self
            .faults
            .iter()
            .filter(|it| !it.sets_date() && it.fault.edge.is_none())
            .map(|it| &it.fault)
            .filter(|it| self.fault(it).is_some() && !self.is_brief_delay(it));
        let sides = faults.flat_map(|it| [Some(it.hosts.as_ref()), it.peers.as_ref().map(Some)]);
        let mut struck: BTreeSet<HostId> =
            sides.flatten().flat_map(|names| hosts.select(names).unwrap_or_default()).collect();
        struck.retain(|id| talkers.contains(id) && self.hosts.binary_search(id).is_ok());

        let entry = |id: HostId| self.host(id).written(document);
        let programs = |id| Vec::from_iter(entry(id).processes.iter().map(|it| it.path.as_str()));
        let groups: BTreeSet<_> = struck.iter().map(|&id| std::ptr::from_ref(entry(id))).collect();
        let roles: BTreeSet<_> = struck.iter().map(|&id| programs(id)).collect();
        // An order may name any host, and would be refused if that were left out.
        let has_orders = document.has_orders();
        self.left_out().any(|id| {
            has_orders
                || groups.contains(&std::ptr::from_ref(entry(id)))
                || talkers.contains(&id) && roles.contains(&programs(id))
        })
    }

    /// A correct program waits for a host that is delayed no longer than chaos may delay any.
    pub(super) fn is_brief_delay(&self, fault: &Fault) -> bool {
        let longest = chaos::longest_delay(&self.scenario.document);
        match fault.kind {
            FaultKind::ShortRead | FaultKind::ShortWrite => true,
            kind if kind == FaultKind::Pause || DELAYS.contains(&kind) => {
                fault.lasts.is_some_and(|lasts| lasts.high.span() <= longest)
            }
            _ => false,
        }
    }
}
