//! The way in: from an IP packet to the socket that it is for.

use alloc::vec::Vec;
use core::net::SocketAddr;

use tidelock_protocol::Instant;
use tidelock_protocol::packet::MTU;

use super::Stack;
use crate::routing::RouteKind;
use crate::tcp::{Connection, Disposition};
use crate::wire::icmp::version_of;
use crate::wire::{self, Flags, IpHeader, Segment};
use crate::{DEFAULT_HOP_LIMIT, ETHERNET_INDEX, LOOPBACK_INDEX, Protocol, SocketId, State};

impl Stack {
    /// Takes a packet from outside the host. Any bytes at all are safe.
    pub fn handle_packet(&mut self, now: Instant, packet: &[u8]) {
        self.counters.ethernet.received.add(packet.len());
        match self.too_long_for_line(packet) {
            Some(header) => {
                let (too_big, mtu) =
                    (version_of(header.source).too_big, self.routing.attachment().mtu);
                self.send_error(None, (too_big, mtu), &header, packet);
            }
            None => self.input(now, packet, Some(ETHERNET_INDEX)),
        }
        self.run_loopback(now);
    }

    /// The header of a packet that the router at the far end of the host's line would turn away.
    #[inline]
    pub(crate) fn too_long_for_line(&self, packet: &[u8]) -> Option<IpHeader> {
        let is_long = (self.routing.attachment().mtu as usize + 1..=MTU).contains(&packet.len());
        let (header, _) = is_long.then(|| IpHeader::parse(packet))??;
        (!header.may_fragment && !self.routing.is_resolver(header.source)).then_some(header)
    }

    /// Takes a packet that the host has sent to itself, by a way with this `interface`.
    pub(super) fn input_looped(&mut self, now: Instant, packet: &[u8], interface: u32) {
        let is_copy =
            || IpHeader::parse(packet).is_some_and(|it| self.routing.is_group(it.0.destination));
        // A host's own copy of what it sends to a group by another interface passes none.
        if interface == LOOPBACK_INDEX || !is_copy() {
            self.counters.loopback.sent.add(packet.len());
            self.counters.loopback.received.add(packet.len());
        }
        self.arrival = if self.is_looping_by_lo { LOOPBACK_INDEX } else { interface };
        self.input(now, packet, None);
    }

    /// `from_outside` is the interface that the packet has come by, unless the host has sent it to itself.
    pub(super) fn input(&mut self, now: Instant, packet: &[u8], from_outside: Option<u32>) {
        let Some((header, payload)) = IpHeader::parse(packet) else { return };
        self.arrival = from_outside.unwrap_or(self.arrival);
        self.counters.towards(header.destination).received.add(packet.len());
        if from_outside
            .is_some_and(|arrival| self.routing.filters(header.source, header.destination, arrival))
        {
            return;
        }
        match self.routing.kind_of(header.destination) {
            Some(RouteKind::Local) => {}
            Some(_) if self.admit_for_group(&header, packet.len(), from_outside) => {}
            None if from_outside.is_some() => return self.forward(packet, header, payload),
            _ => return,
        }
        if header.fragment.is_none() {
            return self.dispatch(now, &header, payload);
        }
        self.counters.towards(header.destination).reasm_reqds += 1;
        if let Some(joined) = self.reassembly.add(now, &header, payload) {
            self.counters.towards(header.destination).reasm_oks += 1;
            let header = IpHeader { fragment: None, may_fragment: false, ..header };
            self.dispatch(now, &header, &joined.payload);
        }
    }

    /// Counts a multicast or broadcast, and returns whether it is for this host.
    fn admit_for_group(&mut self, header: &IpHeader, bytes: usize, by: Option<u32>) -> bool {
        let group = header.destination;
        let interface = by.and_then(|index| self.routing.interface(index));
        if group.is_ipv6() && interface.is_some_and(|interface| !interface.can_have_ipv6()) {
            return false;
        }
        self.counters.ethernet.multicasts +=
            u64::from(group.is_multicast() && by == Some(ETHERNET_INDEX));
        match group.is_multicast() {
            true if !self.is_member(group) => return false,
            true => self.counters.towards(group).in_mcast.add(bytes),
            false => self.counters.towards(group).in_bcast.add(bytes),
        }
        true
    }

    fn dispatch(&mut self, now: Instant, header: &IpHeader, payload: &[u8]) {
        self.counters.towards(header.destination).in_delivers += 1;
        match (header.protocol, header.source.is_ipv4()) {
            (wire::TCP, _) => self.handle_tcp(now, header, payload),
            (wire::UDP, _) => self.handle_udp(now, header, payload),
            (wire::ICMP, true) | (wire::ICMPV6, false) => self.handle_icmp(now, header, payload),
            _ => self.deliver_raw(now, header, payload),
        }
    }

    fn handle_tcp(&mut self, now: Instant, header: &IpHeader, bytes: &[u8]) {
        let segment = Segment::parse(bytes).filter(|_| !self.routing.is_group(header.destination));
        let Some((segment, payload)) = segment else { return };
        self.counters.tcp.in_segs += 1;
        let local = SocketAddr::new(header.destination, segment.destination_port);
        let remote = SocketAddr::new(header.source, segment.source_port);
        let opens = segment.has(Flags::SYN) && !segment.has(Flags::ACK | Flags::RST);
        let mut found = self.find_connection(local, remote);
        if let Some(id) = found.take_if(|&mut id| opens && self.gives_way(id, &segment)) {
            self.retire(id);
        }
        let verdict = match found {
            Some(id) => self.hand_to_connection(now, id, &segment, payload),
            None => match self
                .find_receiver(Protocol::Tcp, local, remote, self.arrival)
                .filter(|_| opens)
            {
                Some(listener) => return self.handle_syn(now, listener, (local, remote), &segment),
                None => Disposition::Refuse,
            },
        };
        if verdict == Disposition::Refuse && !segment.has(Flags::RST) {
            self.counters.tcp.out_segs += 1;
            self.counters.tcp.out_rsts += 1;
            let mut refusal = Vec::new();
            segment.refusal(payload.len()).emit(&mut refusal);
            self.emit(reply_to(header), [&refusal, &[]]);
        }
    }

    /// Whether `syn` may reopen a connection that is in TIME_WAIT: RFC 1122, 4.2.2.13.
    fn gives_way(&self, id: SocketId, syn: &Segment) -> bool {
        let is_spent = |old: &Connection| old.state() == State::TimeWait && !old.was_opened_by(syn);
        self.sockets[id].connection().is_some_and(is_spent)
    }

    fn hand_to_connection(
        &mut self,
        now: Instant,
        id: SocketId,
        segment: &Segment,
        payload: &[u8],
    ) -> Disposition {
        let is_bare = payload.is_empty() && !segment.has(Flags::FIN);
        if !segment.has(Flags::SYN | Flags::RST) && self.holds_back(now, id, is_bare) {
            return Disposition::Done;
        }
        let handled = self.sockets[id].lend(now, &mut self.pool, |connection, context| {
            let verdict = connection.handle_segment(context, segment, payload);
            let answer =
                (verdict == Disposition::AnswerNow).then(|| connection.poll_control(context));
            (verdict, answer.flatten())
        });
        let (verdict, answer) = handled.expect("only connections are hashed");
        if let Some(answer) = answer {
            self.emit_segment(id, answer.segment);
        }
        self.update(now, id);
        verdict
    }
}

/// The header for the stack's own answer to a packet.
pub fn reply_to(header: &IpHeader) -> IpHeader {
    IpHeader {
        source: header.destination,
        destination: header.source,
        protocol: header.protocol,
        traffic_class: 0,
        hop_limit: DEFAULT_HOP_LIMIT,
        fragment: None,
        may_fragment: false,
    }
}
