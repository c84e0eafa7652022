//! What faults do to the packets that a host exchanges with some peers, on some ports or in one connection.
//!
//! The host that is struck does it all, in both directions, so no peer has to be told in time. An outgoing
//! packet is delayed on its path. An incoming one has its time of arrival already, and is delayed after the
//! downlink. No packet ever comes sooner than its links allow.

use alloc::vec::Vec;
use core::iter::successors;
use core::net::SocketAddr;

use tidelock_protocol::record::{Dropped, Event, Record, ports_of};
use tidelock_protocol::world::strike::{Direction, Flows, Peers};
use tidelock_protocol::world::{Chance, HostFault, Path};
use tidelock_protocol::{HostId, Instant};

use super::{Inbound, Node, Outside, forwards};
use crate::filter::{FilterAction, Held, Rule};
use crate::stack::OpenConnection;
use crate::wire::{self, IpHeader};

impl Node<'_> {
    pub fn hold_in(&mut self, until: Instant) {
        self.moderated_until = self.moderated_until.max(until);
    }

    pub fn hold_out(&mut self, now: Instant, peers: Peers, until: Instant) {
        let rate = self.world.link(self.host, now).up_bits_per_second;
        self.filter.get_or_insert_default().add_hold(now, peers, until, rate);
    }

    pub fn fail_dns(&mut self, until: Instant) {
        let filter = self.filter.get_or_insert_default();
        filter.dns_fails_until = filter.dns_fails_until.max(until);
    }

    /// Ends all these faults at once.
    pub fn heal(&mut self, now: Instant) {
        self.moderated_until = self.moderated_until.min(now);
        self.filter.iter_mut().for_each(|filter| filter.heal(now));
    }

    /// Begins a fault that is aimed at some [traffic](HostFault::traffic). Returns whether it has found a
    /// connection.
    pub fn strike(&mut self, now: Instant, fault: HostFault, until: Instant) -> bool {
        let Some((peers, _, flows)) = fault.traffic() else { return false };
        if let HostFault::Reset { .. } = fault {
            let struck = self.connections(peers, flows);
            struck.iter().for_each(|connection| self.stack.reset(now, connection.id));
            return !struck.is_empty();
        }
        let chosen = flows.connection.map(|_| self.connections(peers, flows).pop());
        let connection = match chosen {
            Some(None) => return false,
            Some(Some(OpenConnection { local, remote, .. })) => Some((local.port(), remote)),
            None => None,
        };
        let awaits_target = connection.is_none();
        let rule = Rule { fault, connection, until, awaits_target };
        self.filter.get_or_insert_default().add_rule(now, rule);
        connection.is_some()
    }

    /// The open connections to other hosts at which a fault is aimed.
    fn connections(&self, peers: Peers, flows: Flows) -> Vec<OpenConnection> {
        let mut all = self.stack.open_connections();
        all.retain(|OpenConnection { local, remote, .. }| {
            let owner = self.world.host_at(remote.ip()).filter(|&owner| owner != self.host);
            owner.is_some_and(|owner| self.stands_for(owner, peers))
                && [local, remote].iter().any(|end| flows.ports.contains(end.port()))
        });
        match (flows.connection, all.len()) {
            (Some(number), count @ 1..) => Vec::from([all[(number as usize + count - 1) % count]]),
            _ => all,
        }
    }

    /// Whether `owner` is one of `peers`, or a NAT that one is behind. Like a real firewall, ours can't
    /// tell apart the hosts that share a NAT's address.
    fn stands_for(&self, owner: HostId, peers: Peers) -> bool {
        let each = (peers.first..peers.end.min(self.world.host_count() as u32)).map(HostId);
        let mut fronts =
            each.flat_map(|peer| successors(Some(peer), |&host| self.world.gateway(host)));
        peers.contains(owner)
            || self.world.has_hosts_behind_nats() && fronts.any(|front| front == owner)
    }

    /// Whether `rule` is aimed at a packet that comes from `peer` or goes there. `way` is `In` or `Out`.
    fn fits(&self, rule: &Rule, peer: HostId, packet: &[u8], way: Direction) -> bool {
        let aim = rule.fault.traffic().filter(|aim| [way, Direction::Both].contains(&aim.1));
        let (Some((peers, _, flows)), Some((header, _))) = (aim, IpHeader::parse(packet)) else {
            return false;
        };
        let [from, to] = ports_of(packet);
        let (port, remote) = match way {
            Direction::In => (to, SocketAddr::new(header.source, from)),
            _ => (from, SocketAddr::new(header.destination, to)),
        };
        if let Some(connection) = rule.connection {
            return header.protocol == wire::TCP && connection == (port, remote);
        }
        let owner = || self.world.host_at(remote.ip());
        (flows.ports.contains(from) || flows.ports.contains(to))
            && (peers.contains(peer) || owner().is_some_and(|owner| self.stands_for(owner, peers)))
    }

    /// The rules in force that are aimed at the packet.
    fn rules_for(
        &self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        way: Direction,
    ) -> impl Iterator<Item = &Rule> {
        let rules = self.filter.iter().flat_map(|filter| &filter.rules);
        rules.filter(move |rule| now < rule.until && self.fits(rule, peer, packet, way))
    }

    /// Tells the trace of each fault for which this is the first packet.
    fn note_targets(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        way: Direction,
        outside: &mut impl Outside,
    ) {
        let waiting = self.rules_for(now, peer, packet, way).filter(|rule| rule.awaits_target);
        for fault in Vec::from_iter(waiting.map(|rule| rule.fault)) {
            outside.record(&Record::Event(Event::TargetFound { fault }));
            let rules = self.filter.iter_mut().flat_map(|filter| &mut filter.rules);
            rules.for_each(|rule| rule.awaits_target &= rule.fault != fault);
        }
    }

    /// Whether a firewall drops a packet that is exchanged with `peer`.
    #[inline]
    pub(super) fn is_firewalled(
        &self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        way: Direction,
    ) -> bool {
        let is_firewall = |rule: &Rule| matches!(rule.fault, HostFault::Firewall { .. });
        self.filter.is_some() && self.rules_for(now, peer, packet, way).any(is_firewall)
    }

    #[inline(never)]
    pub(super) fn impaired(
        &self,
        path: Path,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        way: Direction,
    ) -> Path {
        self.rules_for(now, peer, packet, way).fold(path, |path, rule| match rule.fault {
            HostFault::Impair { by, .. } => by.added_to(path),
            _ => path,
        })
    }

    /// When no clog keeps the packet any more.
    fn unclogged(&self, now: Instant, peer: HostId, packet: &[u8], way: Direction) -> Instant {
        let rules = self.rules_for(now, peer, packet, way);
        let clogs = rules.filter(|rule| matches!(rule.fault, HostFault::Clog { .. }));
        clogs.fold(now, |latest, clog| latest.max(clog.until))
    }

    /// Whether a fault keeps an outgoing packet from the link for now.
    #[inline]
    pub(super) fn holds_up(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> bool {
        self.filter.is_some() && self.offer(now, peer, packet, outside)
    }

    #[inline(never)]
    fn offer(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> bool {
        self.note_targets(now, peer, packet, Direction::Out, outside);
        let unclogged = self.unclogged(now, peer, packet, Direction::Out);
        match self.filter.as_mut().map(|filter| filter.offer(now, unclogged, peer, packet)) {
            None | Some(FilterAction::Pass) => return false,
            Some(FilterAction::Held) => {}
            Some(FilterAction::NoRoom) => self.discard(peer, packet, Dropped::QueueFull, outside),
        }
        true
    }

    /// Fails if a fault drops a packet that has reached the downlink's queue.
    #[inline]
    pub(super) fn admit(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> Result<(), Dropped> {
        if self.filter.is_none() { Ok(()) } else { self.screen(now, peer, packet, outside) }
    }

    #[inline(never)]
    fn screen(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        outside: &mut impl Outside,
    ) -> Result<(), Dropped> {
        if self.is_misaddressed(packet) {
            return Err(Dropped::HostDown);
        }
        self.note_targets(now, peer, packet, Direction::In, outside);
        let cut = self.is_firewalled(now, peer, packet, Direction::In);
        let Path { loss, .. } = self.impaired(Path::default(), now, peer, packet, Direction::In);
        self.draw_delay(&Path { cut, loss, ..Path::default() }).map(drop)
    }

    /// Whether a fault keeps the first packet on the downlink, which has crossed it, from the stack for now.
    #[inline(never)]
    pub(super) fn intercepts(
        &mut self,
        now: Instant,
        label: Inbound,
        outside: &mut impl Outside,
    ) -> bool {
        let (Inbound { source: peer, sequence, .. }, mut spare) = (label, Vec::new());
        let packet = self.inbound.front(&mut spare);
        if self.rules_for(now, peer, packet, Direction::In).next().is_none() {
            return false;
        }
        let (packet, dropped) = (packet.to_vec(), Event::Firewalled { source: peer, sequence });
        // This firewall has begun since the packet joined the downlink's queue.
        if self.is_firewalled(now, peer, &packet, Direction::In) {
            outside.record(&Record::Event(dropped));
            return true;
        }
        // How far a packet is held back for others to pass depends on the whole latency.
        let served = self.world.path(peer, self.host, now).latency;
        let path = Path { latency: served, ..Path::default() };
        let path =
            Path { loss: Chance::NEVER, ..self.impaired(path, now, peer, &packet, Direction::In) };
        let delay = self.draw_delay(&path).expect("the path loses nothing") - served;
        let release = self.unclogged(now, peer, &packet, Direction::In) + delay;
        // A packet that is due now goes on by itself, and only its duplicate is held.
        let copies =
            usize::from(release > now) + usize::from(path.duplication.happens(&mut self.fate));
        let incoming = &mut self.filter.get_or_insert_default().incoming;
        let held =
            || Held { release, peer, sequence, takes_room: false, packet: packet[..].into() };
        if (0..copies).filter(|_| incoming.hold(held())).count() == 0 && release > now {
            outside.record(&Record::Event(dropped));
        }
        release > now
    }

    /// Gives the stack the incoming packets that faults have kept until now.
    #[inline(never)]
    pub(super) fn deliver_released(&mut self, now: Instant, outside: &mut impl Outside) {
        while let Some(Held { peer, sequence, packet, .. }) =
            self.filter.as_mut().and_then(|filter| filter.incoming.take_released(now))
        {
            if self.is_firewalled(now, peer, &packet, Direction::In) {
                outside.record(&Record::Event(Event::Firewalled { source: peer, sequence }));
            } else if !forwards(&self.nat, &mut self.stack, &packet) {
                self.stack.handle_packet(now, &packet);
            }
        }
    }
}
