//! How soon one host can reach another at best, whatever faults do to their links.

use super::World;
use crate::{HostId, Span};

impl World<'_> {
    /// The node of the graph to which `host` is attached. Hosts of one node have the same routes.
    pub fn node(&self, host: HostId) -> u32 {
        self.row(host).node
    }

    /// The latency between the nodes of two hosts. A path adds that of both hosts' links.
    pub fn route_latency(&self, source: HostId, destination: HostId) -> Span {
        self.route(source, destination).latency
    }

    /// The least latency that `host`'s own link ever has.
    pub fn least_link_latency(&self, host: HostId) -> Span {
        let row = self.row(host);
        let changes = row.changes.of(self.conditions).iter().map(|change| change.get());
        let later = changes.chain(self.new_link(host));
        later.fold(row.first.latency, |least, change| least.min(change.latency))
    }
}
