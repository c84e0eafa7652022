//! A host as the network sees it: a stack, the two directions of its link, and its resolver.
//!
//! The source decides all that happens to a packet until it reaches the destination's queue: its
//! time on the uplink, its delay, and whether it is lost. The destination decides the rest. Each
//! records its half. Everything follows from the host's own history, whenever that is computed.

mod claims;
mod edges;
mod egress;
mod evidence;
mod faults;
mod flood;
mod ingress;
mod neighbours;
mod places;
mod pods;
mod recall;
mod resolution;
mod sending;
mod steady;

use alloc::boxed::Box;
use alloc::vec::Vec;

use tidelock_protocol::packet::MTU;
use tidelock_protocol::prefetch::{self, PrefetchBudget};
use tidelock_protocol::random::Random;
use tidelock_protocol::record::{Crossing, Dropped, Event, Received, Record, ports_of};
use tidelock_protocol::world::network::{Lan, NetworkPlan};
use tidelock_protocol::world::{HostFault, Link, LinkPart, World};
use tidelock_protocol::{Envelope, HostId, Instant, Span};

use self::claims::Claims;
use self::evidence::Evidence;
use self::neighbours::Neighbours;
use self::places::Places;
pub(crate) use self::pods::Pods;
pub use self::recall::Recall;
use self::recall::Recalls;
use self::steady::Steady;
use crate::collections::PacketQueue;
use crate::dns::Resolver;
use crate::filter::Filter;
use crate::link::{Load, Wire};
use crate::nat::{Firewall, Nat, Translation};
use crate::routing::Attachment;
use crate::wire::{self, Discovery, IpHeader};
use crate::{Room, Stack};

/// After a large TCP segment, the stack gets nothing more for this long, and then all that has come.
/// Like a network card's interrupt moderation, it spares a bulk receiver a wake-up and an
/// acknowledgment for every packet, and leaves the timing of small messages and datagrams alone.
const MODERATION: Span = Span::from_micros(250);
const LARGE_PACKET_BYTES: usize = MTU - 100;

/// Where a node's packets and trace records go.
pub trait Outside {
    fn send(&mut self, envelope: Envelope, packet: &[u8]);
    fn record(&mut self, record: &Record);

    /// If this is false, packets needn't be hashed for their records.
    fn records_packets(&self) -> bool {
        true
    }
}

#[derive(Clone, Copy)]
struct Inbound {
    crossed: Instant,
    source: HostId,
    sequence: u64,
    /// The `source`, unless that is an edge.
    origin: HostId,
    /// This host, unless it is an edge.
    receiver: HostId,
}

pub struct Node<'a> {
    pub stack: Stack,
    world: World<'a>,
    host: HostId,
    /// Whose packet is being sent: this host's, unless it is an edge.
    sender: HostId,
    steady: Steady,
    is_down: bool,
    /// The host runs no programs, and what it passes on can't wait.
    is_router: bool,
    uplink: Wire,
    downlink: Wire,
    /// Packets on the downlink.
    inbound: PacketQueue<Inbound>,
    recalls: Recalls,
    /// The stack gets no packet before this, because of moderation or of a hold-up.
    moderated_until: Instant,
    /// Only a host that a fault has struck has one.
    filter: Option<Box<Filter>>,
    evidence: Evidence,
    /// Only a host that is a NAT has one.
    nat: Option<Box<Nat>>,
    recent_peer: Option<HostId>,
    resolver: Option<Box<Resolver>>,
    places: Places,
    /// The first of the hosts that are edges of the graph.
    first_edge: Option<HostId>,
    /// Only a host that drops what it hasn't asked for has one.
    firewall: Option<Box<Firewall>>,
    has_lan: bool,
    /// Only a host that knows of a vacant address has this.
    neighbours: Option<Box<Neighbours>>,
    /// Only a host that knows of an address that a program has added has this.
    claims: Option<Box<Claims>>,
    /// Only a host of a scenario with pods has this.
    pods: Option<Box<Pods>>,
    /// Decides loss, jitter, duplication and reordering.
    fate: Random,
    sent: u64,
    packet: Vec<u8>,
}

impl<'a> Node<'a> {
    pub fn new(world: World<'a>, host: HostId, plan: &NetworkPlan) -> Self {
        let random = |purpose| Random::new(world.seed(), world.name(host), purpose);
        let attachment = Attachment {
            resolver: Some(world.zone().resolver),
            secondaries: Vec::from_iter(plan.secondary_address),
            mtu: plan.mtu.unwrap_or(MTU as u32),
            has_ipv6: !plan.lacks_ipv6,
            is_router: plan.nat.is_some(),
            ..Attachment::new(world.ipv4(host), world.ipv6(host))
        };
        let attachment = places::at(&world, world.ipv4(host), plan.gateway.is_some(), attachment);
        let forwarded =
            Vec::from_iter(plan.forwarded_ports.iter().map(|&port| (port, world.ipv4(port.to))));
        let nat = plan.nat.map(|nat| Nat::new(nat, world.ipv4(host), forwarded, random("NAT")));
        let is_edge = plan.first_edge.is_some_and(|first| host >= first);
        Self {
            stack: Stack::attached(attachment, random("ports")),
            world,
            host,
            sender: host,
            steady: Steady::new(&world, host),
            is_down: false,
            is_router: nat.is_some() || is_edge,
            // A host waits for room on its uplink. A NAT can't, so it needs a real queue there too.
            uplink: if nat.is_some() { Wire::new(plan.queue) } else { Wire::paced() },
            downlink: Wire::new(plan.queue),
            nat: nat.map(Box::new),
            inbound: PacketQueue::default(),
            recalls: Recalls::default(),
            moderated_until: Instant::ZERO,
            filter: None,
            evidence: Evidence::default(),
            recent_peer: None,
            resolver: None,
            places: Places::default(),
            first_edge: plan.first_edge,
            firewall: plan.drops_inbound.then(Box::default),
            has_lan: plan.lan != Lan::NONE,
            neighbours: None,
            claims: None,
            pods: plan.follows_pods.then(Box::default),
            fate: random("packets"),
            sent: 0,
            packet: Vec::new(),
        }
    }

    /// Goes on in a `world` that has been the same so far.
    pub fn adopt(&mut self, world: World<'a>) {
        (self.world, self.steady) = (world, Steady::new(&world, self.host));
    }

    /// `stream` gives the new random stream for a purpose.
    pub fn rekey(&mut self, stream: impl Fn(&str) -> Random) {
        self.fate = stream("packets");
        self.stack.rekey(stream("ports"));
    }

    /// For a turn in which so many bytes arrive.
    pub fn prefetch(&self, prefetch_budget: PrefetchBudget, arriving_bytes: usize) {
        self.stack.prefetch_tables(prefetch_budget);
        self.inbound.prefetch(arriving_bytes.min(MTU));
        let sent_bytes = if prefetch_budget.has_calls { MTU / 2 } else { 1 };
        prefetch::bytes(self.packet.as_ptr(), self.packet.capacity().min(sent_bytes));
        self.downlink.prefetch();
        self.uplink.prefetch();
    }

    /// Loses every socket, and hears nothing until `boot`. The links stay busy with the packets that
    /// were queued for them, though nobody gets those: see [`Self::recall_all`] for the uplink's. Returns
    /// how many the downlink has, with those that a hold-up kept in the host.
    pub fn crash(&mut self, now: Instant) -> u32 {
        self.stack.crash(now);
        self.stop_soliciting();
        self.claims.iter_mut().for_each(|claims| claims.crash());
        self.pods.iter_mut().for_each(|pods| pods.forget_sockets());
        self.nat.iter_mut().for_each(|nat| nat.crash(now));
        self.firewall = self.firewall.take().map(|_| Box::default());
        (self.is_down, self.resolver, self.moderated_until) = (true, None, Instant::ZERO);
        self.follow_inward_holds(now);
        let inbound = core::iter::from_fn(|| self.inbound.pop()).filter(|it| it.crossed > now);
        (inbound.count() + self.filter.as_mut().map_or(0, |filter| filter.lose_held())) as u32
    }

    /// The host to which the latest packet went.
    pub fn recent_peer(&self) -> Option<HostId> {
        self.recent_peer
    }

    fn filter(&mut self) -> &mut Filter {
        self.filter.get_or_insert_default()
    }

    fn room(&self, now: Instant) -> Room {
        let gives_way = self.filter.as_ref().is_some_and(|filter| filter.outgoing.is_next());
        match self.uplink.has_room(now) {
            _ if gives_way && !self.is_router => Room::None,
            true => Room::ForAll,
            false if self.uplink.may_overdraw(now) || self.is_router => Room::ForControl,
            false => Room::None,
        }
    }

    pub fn boot(&mut self) {
        self.is_down = false;
    }

    /// A packet reaches the downlink's queue. Calls must come in [`Envelope::order`].
    pub fn arrive(&mut self, envelope: Envelope, packet: &[u8], outside: &mut impl Outside) {
        let Envelope { arrival, sequence, source, .. } = envelope;
        let rate = |link: Link| link.down_bits_per_second;
        let (packet, [origin, receiver]) = self.without_ends(source, packet);
        let down = match self.recalls.take(source, sequence) {
            Some(why) => Err(why),
            None if self.is_down || !self.stack.routing().has_link() => Err(Dropped::HostDown),
            None => self.admit(arrival, origin, packet, outside).and_then(|()| {
                let load = load(origin, packet);
                self.steady.carry((&self.world, self.host), &mut self.downlink, arrival, load, rate)
            }),
        };
        let label =
            |down: Crossing| Inbound { crossed: down.end, source, sequence, origin, receiver };
        let dropped = down.and_then(|down| self.take_in(label(down), packet)).err();
        let length = packet.len() as u16;
        let (ports, down) = (ports_of(packet), down.ok());
        let received = Received { source, ports, sequence, length, arrival, down, dropped };
        outside.record(&Record::Received(received));
        if let Some(down) = down.filter(|_| !self.steady.has_link()) {
            self.note_use((self.host, LinkPart::Downlink), arrival..=down.end, outside);
        }
    }

    /// Keeps a packet for the time at which it has crossed the downlink. A NAT translates it at once,
    /// as of that time, so that the record of its arrival can say whether the NAT dropped it.
    #[inline]
    fn take_in(&mut self, label: Inbound, packet: &[u8]) -> Result<(), Dropped> {
        if Discovery::is_in(packet) {
            self.inbound.push(label, &[packet]);
            return Ok(());
        }
        if self.firewall.as_mut().is_some_and(|firewall| !firewall.admits(label.crossed, packet)) {
            return Err(Dropped::Partition);
        }
        let is_from_inside = self.nat.is_some() && self.is_inside(label.origin);
        let inner = is_from_inside
            .then(|| places::inner_address(&self.world, self.address_of(label.origin)));
        let Some(nat) =
            self.nat.as_mut().filter(|_| self.stack.too_long_for_line(packet).is_none())
        else {
            self.inbound.push(label, &[packet]);
            return Ok(());
        };
        match nat.translate(label.crossed, inner, packet) {
            Translation::Pass(packet) => self.inbound.push(label, &[packet]),
            Translation::Incomplete => {}
            Translation::Drop => return Err(Dropped::Nat),
            Translation::Reject(packet) => {
                // The NAT's own stack has no sockets at its external address, so it refuses whatever it is given.
                self.inbound.push(label, &[packet]);
                return Err(Dropped::Nat);
            }
        }
        Ok(())
    }

    /// When `advance` is next due. It holds from one `flush` until the stack is used again.
    pub fn next_deadline(&self) -> Instant {
        let refill = if self.stack.wants_link() { self.uplink.refill_at() } else { Instant::NEVER };
        let resolver =
            self.resolver.as_ref().map_or(Instant::NEVER, |resolver| resolver.next_deadline());
        let release = self.filter.as_ref().map_or(Instant::NEVER, |filter| {
            let outgoing = match filter.outgoing.is_draining() {
                true => self.uplink.refill_at(),
                false => filter.outgoing.next_release(),
            };
            let incoming = filter.incoming.next_release().max(self.moderated_until);
            outgoing.min(filter.outgoing.next_paced()).min(incoming)
        });
        let soliciting =
            self.neighbours.as_deref().map_or(Instant::NEVER, Neighbours::next_deadline);
        let resolving =
            self.claims.as_ref().map_or(Instant::NEVER, |it| it.next_deadline(&self.uplink));
        let usual = self.delivery_at().min(self.stack.next_deadline()).min(refill);
        usual.min(resolver).min(release).min(soliciting).min(resolving)
    }

    /// When the stack next gets packets from the downlink.
    pub fn delivery_at(&self) -> Instant {
        self.inbound.label().map_or(Instant::NEVER, |it| it.crossed.max(self.moderated_until))
    }

    /// Does what is due, and flushes.
    pub fn advance(&mut self, now: Instant, outside: &mut impl Outside) {
        self.follow_link(now, outside);
        if self.filter.is_some() && self.moderated_until <= now {
            self.deliver_released(now, outside);
        }
        if self.delivery_at() <= now {
            self.deliver(now, outside);
        }
        self.resolve_names(now, outside);
        if self.neighbours.is_some() {
            self.give_up_soliciting(now);
        }
        if self.claims.is_some() {
            self.probe_holders(now, outside);
        }
        self.stack.handle_timeout(now);
        if let Some(nat) = &mut self.nat {
            nat.serve(now, &mut self.stack);
        }
        self.flush(now, outside);
    }

    fn resolve_names(&mut self, now: Instant, outside: &mut impl Outside) {
        let Some(resolver) = &mut self.resolver else { return };
        let filter = self.filter.iter_mut();
        let mut failures =
            filter.flat_map(|filter| filter.in_force(now, HostFault::DnsFailure)).peekable();
        let (pods, is_failing) = (self.pods.as_deref(), failures.peek().is_some());
        if resolver.advance(
            now,
            self.world,
            &self.places.addresses,
            pods,
            is_failing,
            &mut self.stack,
        ) {
            failures.for_each(|failure| failure.meet(outside));
        }
    }

    fn deliver(&mut self, now: Instant, outside: &mut impl Outside) {
        if self.is_edge(self.host) {
            return self.relay(now, outside);
        }
        while let Some(&label) = self.inbound.label()
            && label.crossed <= now
        {
            if !self.stack.routing().has_link() {
                let Inbound { source, sequence, .. } = label;
                outside.record(&Record::Event(Event::Firewalled { source, sequence }));
                self.inbound.pop();
                continue;
            }
            if self.filter.is_some() && self.intercepts(now, label, outside) {
                self.inbound.pop();
                continue;
            }
            let packet = self.inbound.front(&mut self.packet);
            let is_tcp = |(header, _): (IpHeader, _)| header.protocol == wire::TCP;
            let is_large = packet.len() >= LARGE_PACKET_BYTES && !self.is_router;
            if is_large && IpHeader::parse(packet).is_some_and(is_tcp) {
                self.moderated_until = now + MODERATION;
            }
            if let Some(message) = hand_up(now, packet, &mut self.nat, &mut self.stack) {
                self.hear(now, message);
            }
            self.inbound.pop();
        }
    }
}

/// Gives the stack what has come off the downlink. Returns a message of address resolution, which is for the node.
#[inline]
fn hand_up(
    now: Instant,
    bytes: &[u8],
    nat: &mut Option<Box<Nat>>,
    stack: &mut Stack,
) -> Option<Discovery> {
    if Discovery::is_in(bytes) {
        return Discovery::parse(bytes);
    }
    if let Some(nat) = nat {
        nat.open_services(now, stack);
        for packet in wire::packets_in(bytes) {
            stack.handle_packet(now, packet);
        }
    } else {
        stack.handle_packet(now, bytes);
    }
    None
}

/// A flow is a source, and the ports if the packet shows any.
fn load(source: HostId, packet: &[u8]) -> Load {
    let has_ports = |header: &IpHeader| {
        header.fragment.is_none() && matches!(header.protocol, wire::TCP | wire::UDP)
    };
    let transport = IpHeader::parse(packet).filter(|(header, _)| has_ports(header));
    let ports = transport
        .and_then(|(_, payload)| payload.first_chunk().copied())
        .map_or(0, u32::from_be_bytes);
    Load { flow: u64::from(source.0) << 32 | u64::from(ports), bytes: packet.len() as u64 }
}
