//! Which host is behind which NAT, and what follows from that for addresses and faults.

use std::collections::BTreeSet;
use std::iter::successors;

use tidelock_protocol::HostId;

use crate::document::{Direction, Document, Fault, FaultKind};
use crate::error::Result;
use crate::hosts::{HostInstance, Hosts};

/// So many NATs may stand behind each other. It also catches those that are behind themselves.
const MAX_DEPTH: usize = 8;

impl Hosts {
    pub(crate) fn assign_gateways(&mut self, document: &Document) -> Result<()> {
        for (key, entry) in &document.hosts.0 {
            let Some(behind) = &entry.behind else { continue };
            let nats = self.select(Some(behind))?;
            let mut named = nats.iter().map(|id| &self.all[id.index()]);
            if let Some(other) = named.find(|host| host.written(document).nat.is_none()) {
                let help = "give it a `nat`, such as `nat: port_restricted_cone`";
                return Err(behind.mistake(format!("{} is not a NAT", other.name), help));
            }
            if nats.is_empty() && !self.named(key).is_empty() {
                return Err(behind.mistake("this names no host", "raise the NAT's `count`"));
            }
            for (id, nat) in self.named(key).zip(nats.into_iter().cycle()) {
                self.all[id as usize].gateway = Some(nat);
            }
        }
        for (id, host) in (0..).map(HostId).zip(&self.all) {
            if let Some(behind) = &host.written(document).behind
                && self.gateways(id).nth(MAX_DEPTH).is_some()
            {
                let message = format!("{} has no way out through {MAX_DEPTH} NATs", host.name);
                return Err(behind.mistake(message, "no NAT may be behind itself"));
            }
        }
        Ok(())
    }

    /// The NATs between a host and the outside, the nearest first.
    pub(crate) fn gateways(&self, host: HostId) -> impl Iterator<Item = HostId> {
        successors(Some(host), |id| self.all[id.index()].gateway).skip(1)
    }

    /// Returns the host whose node goes for `host`: itself, or else the nearest NAT that has one.
    pub(crate) fn placed_with<'a>(&'a self, mut host: &'a HostInstance) -> &'a HostInstance {
        while let (None, Some(nat)) = (host.draws.node, host.gateway) {
            host = &self.all[nat.index()];
        }
        host
    }

    /// Names the first host that the scenario puts on another node than its NAT. A carrier's NAT may
    /// be far away, but a home's is only by mistake.
    pub(crate) fn notice_of_distant_nat(&self) -> Option<String> {
        let node = |host| self.placed_with(host).draws.node;
        self.all.iter().find_map(|host| {
            let nat = &self.all[host.gateway?.index()];
            let (own_node, nat_node) = (node(host)?, node(nat)?);
            (own_node != nat_node).then(|| format!(
                "{} is on node {own_node}, and its NAT {} on node {nat_node}, so all its packets travel between those. \
                 Without a `network_node_id`, a host is on its NAT's node",
                host.name, nat.name
            ))
        })
    }

    /// A fault acts on packets that one host hands to another. So one between `hosts` and `peers` does
    /// nothing to a pair whose packets pass a NAT that it doesn't name. This says so, if there is one.
    pub(crate) fn notice_of_unnamed_nat(&self, fault: &Fault) -> Option<String> {
        // Any other fault goes by addresses, and so sees through a NAT.
        let holds_all_sent = (fault.kind, fault.direction)
            == (FaultKind::Hold, Some(Direction::Out))
            && fault.ports.is_none()
            && fault.connection.is_none();
        let peers = fault.peers.as_ref().filter(|_| fault.is_laid_out() || holds_all_sent)?;
        let sides = [fault.hosts.as_ref(), Some(peers)];
        let sides = sides.map(|names| self.select(names).unwrap_or_default());
        // A partition takes a host's own router with it.
        let outside =
            |id: HostId| if fault.kind == FaultKind::Partition { self.outside_of(id) } else { id };
        let gateway = |id: &HostId| self.all[outside(*id).index()].gateway;
        let [first, second] =
            sides.each_ref().map(|it| BTreeSet::from_iter(it.iter().map(gateway)));
        let is_named = |nat| sides.iter().any(|side| side.binary_search(nat).is_ok());
        let is_between =
            |nat: &HostId| first.iter().chain(&second).any(|other| *other != Some(*nat));
        let nat = first.union(&second).flatten().find(|nat| is_between(nat) && !is_named(nat))?;
        Some(format!(
            "a fault acts on each hop, and so misses packets that pass through {}: add that NAT to its `hosts` or `peers`",
            self.all[nat.index()].name
        ))
    }
}
