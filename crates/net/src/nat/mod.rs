//! A network address and port translator, for UDP (RFC 4787), TCP (RFC 5382) and ICMP (RFC 5508).
//!
//! A NAT is a host with no processes, to which the hosts behind it hand all packets for the outside.
//! So its table is the state of one host, and follows from the packets that reach it like any other.
//! It treats IPv6 as it does IPv4, so that a program can't get around it by changing family.

mod connections;
mod datagram;
mod firewall;
mod forwards;
mod nat_pmp;
mod services;
mod session;
mod table;
mod upnp;

use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};

use tidelock_protocol::Instant;
use tidelock_protocol::random::Random;
use tidelock_protocol::world::ipv6_for;
use tidelock_protocol::world::network::{ForwardedPort, NatPlan};

use self::connections::{InnerEnds, OuterEnds};
use self::datagram::{Flow, Role};
pub use self::firewall::Firewall;
use self::forwards::Forward;
use self::services::Services;
use self::table::Table;
pub use self::upnp::SSDP_GROUP;
use crate::stack::Reassembly;
use crate::wire::{self, Fragment, IpHeader};

pub struct Nat {
    plan: NatPlan,
    external: (Ipv4Addr, Ipv6Addr),
    table: Table,
    services: Services,
    /// Only the first fragment has ports, so packets are made whole first, as Linux does.
    reassembly: Reassembly,
    packet: Vec<u8>,
}

enum Fate {
    Pass,
    Reject,
}

/// What becomes of a packet. If it came in fragments, the bytes are all its new fragments, [back to back](wire::packets_in).
pub enum Translation<'a> {
    /// It is to be sent on, or is for the NAT itself.
    Pass(&'a [u8]),
    /// It is a fragment, and others have yet to come.
    Incomplete,
    Drop,
    /// It is unsolicited, and its sender is to be told so.
    Reject(&'a [u8]),
}

impl Nat {
    /// Each of the `forwarded` ports comes with its host's address. `random` chooses ports.
    pub fn new(
        plan: NatPlan,
        address: Ipv4Addr,
        forwarded: Vec<(ForwardedPort, Ipv4Addr)>,
        random: Random,
    ) -> Self {
        let mut table = Table::new(plan, random);
        for (ForwardedPort { protocol, port, to_port, .. }, to) in forwarded {
            let (to, description) = (SocketAddrV4::new(to, to_port), Default::default());
            let forward = Forward { to, expires: Instant::NEVER, is_fixed: true, description };
            table.forwards.insert((protocol, port), forward);
        }
        Self {
            plan,
            external: (address, ipv6_for(address)),
            table,
            services: Services::default(),
            reassembly: Reassembly::default(),
            packet: Vec::new(),
        }
    }

    /// Forgets every mapping, and all that its hosts have asked for.
    pub fn crash(&mut self, now: Instant) {
        self.table.clear();
        self.table.forwards.delete(|_, _| true);
        self.services = Services::since(now);
        self.reassembly = Reassembly::default();
    }

    /// Its line has got another address, which ends every mapping.
    pub fn readdress(&mut self, address: Ipv4Addr) {
        self.external = (address, ipv6_for(address));
        self.table.clear();
    }

    pub fn follow_move(&mut self, old: Ipv4Addr, new: Ipv4Addr) {
        self.table.follow_move(old, new);
    }

    pub fn is_external(&self, address: IpAddr) -> bool {
        address == self.external.0 || address == self.external.1
    }

    /// A packet from inside comes with the `inner` address under which its sender knows the NAT. Any bytes at all
    /// are safe. `now` never goes back.
    #[inline(never)]
    pub fn translate(
        &mut self,
        now: Instant,
        inner: Option<Ipv4Addr>,
        packet: &[u8],
    ) -> Translation<'_> {
        let Some((mut header, payload)) = IpHeader::parse(packet) else {
            return Translation::Drop;
        };
        let fate = if let Some(Fragment { identification, .. }) = header.fragment {
            let Some(joined) = self.reassembly.add(now, &header, payload) else {
                return Translation::Incomplete;
            };
            header.fragment = None;
            let fate = self.translate_whole(now, inner, header, &joined.payload);
            self.cut_again(identification, joined.longest_fragment_bytes);
            fate
        } else {
            self.translate_whole(now, inner, header, payload)
        };
        match fate {
            Some(Fate::Pass) => Translation::Pass(&self.packet),
            Some(Fate::Reject) => Translation::Reject(&self.packet),
            None => Translation::Drop,
        }
    }

    /// Leaves the result in `self.packet`, unless it is dropped.
    fn translate_whole(
        &mut self,
        now: Instant,
        inner: Option<Ipv4Addr>,
        header: IpHeader,
        payload: &[u8],
    ) -> Option<Fate> {
        header.emit(&mut self.packet, payload.len());
        self.packet.extend_from_slice(payload);
        let flow = Flow::of(&header, payload)?;
        let (is_from_inside, is_for_nat) = (inner.is_some(), self.is_external(header.destination));
        if let Some(inner) =
            inner.filter(|&inner| header.destination == inner || header.destination.is_multicast())
        {
            self.services.wanted_at.push(inner);
            return Some(Fate::Pass);
        }
        if flow.role == Role::EchoRequest && is_for_nat {
            return Some(Fate::Pass);
        }
        if header.hop_limit <= 1 {
            // The stack tells a sender inside that its packet has expired.
            return (is_from_inside && !is_for_nat).then_some(Fate::Pass);
        }
        let Some(translated) = self.map(now, is_from_inside, flow) else {
            return (self.plan.rejects && !is_from_inside && is_for_nat).then_some(Fate::Reject);
        };
        translated.rewrite(header, payload, &mut self.packet);
        Some(Fate::Pass)
    }

    /// Cuts the joined packet into fragments no longer than those that it came in, as Linux does by `frag_max_size`. So a
    /// sender that has found the path's MTU still fits it.
    fn cut_again(&mut self, identification: u32, longest_bytes: usize) {
        let mut whole = core::mem::take(&mut self.packet);
        wire::fill_checksums(&mut whole);
        let Some((header, payload)) = IpHeader::parse(&whole) else { return };
        let (place, mut start) =
            (Fragment { identification, offset_bytes: 0, more: false }, Vec::new());
        for (header, piece) in wire::fragments(header, place, payload, longest_bytes) {
            header.emit(&mut start, piece.len());
            self.packet.extend(start.iter().chain(piece));
        }
    }

    /// A packet from inside to the NAT's own address goes out and comes in again: hairpinning.
    fn map(&mut self, now: Instant, is_from_inside: bool, mut flow: Flow) -> Option<Flow> {
        let comes_in = self.is_external(flow.destination.ip());
        if is_from_inside && (self.plan.hairpinning || !comes_in) {
            let (v4, v6) = self.external;
            let address = if flow.source.is_ipv4() { v4.into() } else { v6.into() };
            let OuterEnds { external, remote } = self.table.outbound(now, &flow)?;
            (flow.source, flow.destination) = (SocketAddr::new(address, external.port), remote);
        } else if is_from_inside || !comes_in {
            return None;
        }
        if comes_in {
            let InnerEnds { internal, remote, .. } = self.table.inbound(now, &flow)?;
            (flow.source, flow.destination) = (remote, internal);
        }
        Some(flow)
    }
}
