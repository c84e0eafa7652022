//! The graph of which hosts exchange data with which, at one time or in a whole run.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Serialize;
use tidelock_protocol::{HostId, Instant, Span};

use super::forwarding::last_leg;
use super::{Conversation, HostFlows, conversations};
use crate::{Result, Run};

/// UDP has no close. Two hosts stay peers for this long after a datagram, as they would in Linux's connection tracking.
const UDP_TIMEOUT: Span = Span::from_secs(30);

pub struct Overlay {
    /// The hosts that have run a process.
    pub members: Vec<HostId>,
    /// In order of their hosts.
    pub edges: Vec<Edge>,
}

#[derive(Clone, Copy, Default, Serialize)]
pub struct Edge {
    /// In order of id.
    pub hosts: [HostId; 2],
    pub connections: u64,
    pub has_udp: bool,
    /// The payload that each has sent to the other so far, on what makes them peers, without retransmissions.
    pub bytes: [u64; 2],
    /// Whether a NAT or a router lies between them.
    pub is_forwarded: bool,
}

impl Overlay {
    /// With no time, it has all hosts that ever were peers.
    pub fn read(run: &Run, at: Option<Instant>) -> Result<Self> {
        let until = at.unwrap_or(Instant::NEVER).min(run.manifest().ended_ns);
        let hosts = run.hosts().into_par_iter().map(|host| HostFlows::until(run, host, until));
        let hosts = hosts.collect::<Result<Vec<_>>>()?;
        Ok(Self::of(
            &hosts,
            &conversations(&hosts, run.manifest().format, until),
            at.map(|_| until),
        ))
    }

    /// If it is to be of the time `at`, the `hosts` have been read only that far.
    pub fn of(
        hosts: &[HostFlows],
        conversations: &[Conversation<'_>],
        at: Option<Instant>,
    ) -> Self {
        let mut edges = BTreeMap::<[HostId; 2], Edge>::new();
        let mut add = |from: HostId, to: HostId, bytes: u64, is_forwarded: bool, is_udp: bool| {
            let pair = [from.min(to), from.max(to)];
            let edge = edges.entry(pair).or_insert(Edge { hosts: pair, ..Edge::default() });
            edge.bytes[usize::from(from > to)] += bytes;
            edge.connections += u64::from(!is_udp && from < to);
            (edge.has_udp, edge.is_forwarded) =
                (edge.has_udp || is_udp, edge.is_forwarded || is_forwarded);
        };
        for conversation in conversations.iter().filter(|one| one.was_established()) {
            let [opener, other] = conversation.sides;
            let is_open = conversation.closed.or(opener.lost).or(other.lost).is_none();
            for (from, to) in
                [(opener, other), (other, opener)].into_iter().filter(|_| is_open || at.is_none())
            {
                let is_forwarded = conversation.first_leg.next != other.host;
                add(
                    from.host,
                    to.host,
                    from.flow.map_or(0, |flow| flow.bytes),
                    is_forwarded,
                    false,
                );
            }
        }
        let recent = at.map_or(Instant::ZERO, |at| at - UDP_TIMEOUT);
        for host in hosts.iter().filter(|host| host.has_processes) {
            for (&leg, datagrams) in
                host.udp.iter().filter(|(_, datagrams)| datagrams.last >= recent)
            {
                let since = datagrams.first.max(recent);
                let last =
                    last_leg(leg, since, |leg| Some(&hosts.get(leg.next.index())?.forwarding));
                let Some(far) = hosts.get(last.next.index()).filter(|far| far.has_processes) else {
                    continue;
                };
                let Some(&heard) = far.heard.get(&last.sender).filter(|&&heard| heard >= since)
                else {
                    continue;
                };
                let is_over =
                    host.power_cut_since(datagrams.last).or(far.power_cut_since(heard)).is_some();
                if at.is_none() || !is_over {
                    add(host.host, far.host, datagrams.bytes, last != leg, true);
                }
            }
        }
        let members =
            hosts.iter().filter(|host| host.has_processes).map(|host| host.host).collect();
        Self {
            members,
            edges: edges.into_values().filter(|edge| edge.hosts[0] != edge.hosts[1]).collect(),
        }
    }

    /// Returns each member's peers, with the bytes that went either way.
    pub fn peers(&self) -> BTreeMap<HostId, Vec<(HostId, u64)>> {
        let mut peers = BTreeMap::from_iter(self.members.iter().map(|&host| (host, Vec::new())));
        for &Edge { hosts: [one, other], bytes, .. } in &self.edges {
            for (host, peer) in [(one, other), (other, one)] {
                peers.entry(host).or_default().push((peer, bytes[0].saturating_add(bytes[1])));
            }
        }
        peers
    }

    /// Returns the groups of members that can reach each other through their peers, the largest first.
    pub fn components(&self) -> Vec<Vec<HostId>> {
        let (mut unvisited, mut components) = (self.peers(), Vec::new());
        while let Some((first, mut frontier)) = unvisited.pop_first() {
            let mut component = vec![first];
            while let Some((host, _)) = frontier.pop() {
                if let Some(further) = unvisited.remove(&host) {
                    component.push(host);
                    frontier.extend(further);
                }
            }
            component.sort_unstable();
            components.push(component);
        }
        components.sort_by_key(|component| std::cmp::Reverse(component.len()));
        components
    }

    /// Returns a few sentences on its size, its degrees and its components.
    pub fn describe(&self, run: &Run) -> String {
        const MAX_NAMED: usize = 6;
        let mut degrees =
            Vec::from_iter(self.peers().into_iter().map(|(host, peers)| (peers.len(), host)));
        degrees.sort_unstable();
        let (Some(&(least, _)), Some(&(most, busiest))) = (degrees.first(), degrees.last()) else {
            return "No host has run a process.".into();
        };
        let (hosts, pairs, median) =
            (degrees.len(), self.edges.len(), degrees[(degrees.len() - 1) / 2].0);
        let mut text = format!(
            "{hosts} hosts, {pairs} pairs of peers. A host has from {least} to {most} peers ({}), and the median is {median}. ",
            run.name(busiest)
        );
        let components = self.components();
        let mut others = components.iter().skip(1).flatten().map(|&host| run.name(host));
        let named = Vec::from_iter(others.by_ref().take(MAX_NAMED)).join(", ");
        let (count, largest) = (components.len(), components[0].len());
        text += &match others.count() {
            _ if count == 1 => "All are connected.".into(),
            0 => format!("{count} components; the largest has {largest} hosts, and lacks {named}."),
            more => format!(
                "{count} components; the largest has {largest} hosts, and lacks {named} and {more} more."
            ),
        };
        text
    }
}
