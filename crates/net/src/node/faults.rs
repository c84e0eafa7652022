//! Which of the packets that a host exchanges meet the faults that it carries out itself.
//!
//! The host that is struck does it all, in both directions, so no peer has to be told in time. Wherever a
//! packet is about to go on, it meets the faults that are then in force and are aimed at its [`Flow`].

use alloc::vec::Vec;
use core::iter::successors;

use tidelock_protocol::world::strike::{Direction, Flows, Peers};
use tidelock_protocol::world::{HostFault, Path, network};
use tidelock_protocol::{HostId, Instant};

use super::{Node, Outside};
use crate::filter::{Flow, Rule};
use crate::stack::OpenConnection;

/// What firewalls and holds do to a packet. The greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Action {
    Pass,
    HoldUntil(Instant),
    Drop,
}

impl Node<'_> {
    /// Ends all these faults at once.
    pub fn heal(&mut self, now: Instant) {
        self.moderated_until = self.moderated_until.min(now);
        self.filter.iter_mut().for_each(|filter| filter.heal(now));
    }

    /// Begins a fault of the host's traffic or of its DNS. Returns whether it has met its target at once.
    pub fn strike(&mut self, now: Instant, fault: HostFault, until: Instant) -> bool {
        if let HostFault::Reset { peers, flows } = fault {
            let struck = self.connections(peers, flows);
            struck.iter().for_each(|connection| self.stack.reset(now, connection.id));
            return !struck.is_empty();
        }
        let at_connection = fault.traffic().filter(|(.., flows)| flows.connection.is_some());
        let chosen = at_connection.map(|(peers, _, flows)| self.connections(peers, flows).pop());
        let connection = match chosen {
            Some(None) => return false,
            Some(Some(OpenConnection { local, remote, .. })) => Some((local.port(), remote)),
            None => None,
        };
        let is_met = connection.is_some()
            || fault == HostFault::HoldIn
                && self.inbound.label().is_some_and(|first| first.crossed < until);
        let rule = Rule { fault, connection, until, awaits_target: !is_met };
        self.filter.get_or_insert_default().add_rule(now, rule);
        self.follow_inward_holds(now);
        is_met
    }

    pub fn begin_survey(&mut self, peers: Peers) {
        self.filter().surveys.push((peers, 0));
    }

    /// Returns how many packets have gone to the `peers` since their oldest survey began.
    pub fn end_survey(&mut self, peers: Peers) -> u32 {
        let surveys = &mut self.filter().surveys;
        let place = surveys.iter().position(|&(surveyed, _)| surveyed == peers);
        place.map_or(0, |place| surveys.remove(place).1)
    }

    /// Keeps all packets from the stack until the last [`HostFault::HoldIn`] ends.
    pub(super) fn follow_inward_holds(&mut self, now: Instant) {
        let Some(filter) = &mut self.filter else { return };
        let ends = filter.in_force(now, HostFault::HoldIn).map(|hold| hold.until);
        self.moderated_until = ends.fold(self.moderated_until, Instant::max);
    }

    /// The open connections to other hosts at which a fault is aimed.
    fn connections(&self, peers: Peers, flows: Flows) -> Vec<OpenConnection> {
        let mut all = self.stack.open_connections();
        all.retain(|OpenConnection { local, remote, .. }| {
            self.stands_for(self.holder_of(remote.ip()), peers)
                && [local, remote].iter().any(|end| flows.ports.contains(end.port()))
        });
        match (flows.connection, all.len()) {
            (Some(number), count @ 1..) => Vec::from([all[(number as usize + count - 1) % count]]),
            _ => all,
        }
    }

    /// Whether the `owner` of an address is one of `peers`, or another NAT that hides one from this host. Like
    /// a real firewall, ours can't tell apart the hosts that share a NAT's address.
    fn stands_for(&self, owner: Option<HostId>, peers: Peers) -> bool {
        let Some(owner) = owner.filter(|&owner| owner != self.host) else {
            return false;
        };
        let gateway = |host| self.gateway_of(host);
        let each = (peers.first..peers.end.min(self.world.host_count() as u32)).map(HostId);
        let hidden = each.filter(|&peer| !network::is_one_hop([self.host, peer], gateway));
        let mut fronts = hidden.flat_map(|peer| successors(Some(peer), |&host| gateway(host)));
        peers.contains(owner) || self.has_hosts_behind_nats() && fronts.any(|front| front == owner)
    }

    fn is_aimed_at(&self, rule: &Rule, flow: &Flow) -> bool {
        let Flow { way, peer, neighbour, is_tcp, local_port, remote } = *flow;
        let Some((peers, direction, flows)) = rule.fault.traffic() else {
            return match rule.fault {
                HostFault::HoldIn => way == Direction::In,
                HostFault::HoldOut { peers } => way == Direction::Out && peers.contains(peer),
                _ => false,
            };
        };
        let has_ends = || match rule.connection {
            Some(connection) => is_tcp && connection == (local_port, remote),
            None => {
                (flows.ports.contains(local_port) || flows.ports.contains(remote.port()))
                    && (peers.contains(peer)
                        || self.stands_for(self.other_end(remote.ip(), neighbour), peers))
            }
        };
        [way, Direction::Both].contains(&direction) && has_ends()
    }

    fn rules(&self) -> &[Rule] {
        self.filter.as_ref().map_or(&[], |filter| &filter.rules)
    }

    /// Returns `None` if no fault has ever struck the host.
    #[inline]
    pub(super) fn flow_of(&mut self, way: Direction, peer: HostId, packet: &[u8]) -> Option<Flow> {
        self.filter.as_mut()?.flows.read(way, peer, packet)
    }

    /// A packet of `flow` meets the faults in force. Tells the trace of each for which it is the first.
    pub(super) fn meet(&mut self, now: Instant, flow: &Flow, outside: &mut impl Outside) -> Action {
        let Some(mut filter) = self.filter.take() else { return Action::Pass };
        let in_force = filter.rules.iter_mut().filter(|rule| now < rule.until);
        let actions = in_force.filter(|rule| self.is_aimed_at(rule, flow)).map(|rule| {
            rule.meet(outside);
            match rule.fault {
                HostFault::Firewall { .. } => Action::Drop,
                _ if rule.holds() => Action::HoldUntil(rule.until),
                _ => Action::Pass,
            }
        });
        let action = actions.max().unwrap_or(Action::Pass);
        self.filter = Some(filter);
        action
    }

    /// Whether a hold that is aimed at `flow` has caught packets. It may have ended.
    pub(super) fn was_held(&self, flow: &Flow) -> bool {
        let mut holds = self.rules().iter().filter(|rule| rule.holds() && !rule.awaits_target);
        holds.any(|hold| self.is_aimed_at(hold, flow))
    }

    #[inline(never)]
    pub(super) fn impaired(&self, path: Path, now: Instant, flow: &Flow) -> Path {
        self.rules().iter().fold(path, |path, rule| match rule.fault {
            HostFault::Impair { by, .. } if now < rule.until && self.is_aimed_at(rule, flow) => {
                by.added_to(path)
            }
            _ => path,
        })
    }
}
