//! A packet's way out: from the stack to its next host, across the uplink, and along the path.

use tidelock_protocol::record::{Crossing, Dropped, Packet, Record, Sent};
use tidelock_protocol::world::strike::Direction;
use tidelock_protocol::world::{Link, LinkPart, Path};
use tidelock_protocol::{Envelope, HostId, Instant, Span};

use super::recall::Leaving;
use super::resolution::Resolution;
use super::{Node, Outside, edges, load};
use crate::dns::Resolver;
use crate::filter::Flow;
use crate::link::Load;
use crate::wire::IpHeader;

/// The host to which a packet is handed, and the packet's flow if faults may be aimed at that.
type Hop<'a> = (HostId, Option<&'a Flow>);

impl Node<'_> {
    /// Sends what the stack has to send. Call it after using the stack.
    pub fn flush(&mut self, now: Instant, outside: &mut impl Outside) {
        self.follow_link(now, outside);
        self.filter.iter_mut().for_each(|filter| filter.release_outgoing(now));
        let (world, host) = (self.world, self.host);
        let rate = || world.link(host, now).up_bits_per_second;
        while let Some(sender) =
            self.filter.as_mut().and_then(|it| it.outgoing.take_paced(now, rate))
        {
            self.stack.let_go(sender);
        }
        self.flush_stack(now, outside);
        while self.filter.is_some() && self.send_released(now, outside) {
            self.flush_stack(now, outside);
        }
    }

    fn flush_stack(&mut self, now: Instant, outside: &mut impl Outside) {
        self.send_resolved(now, outside);
        let mut packet = core::mem::take(&mut self.packet);
        while self.stack.poll_transmit(now, self.room(now), &mut packet) {
            self.filter.iter_mut().for_each(|filter| filter.outgoing.note_new(packet.len()));
            // A raw socket can send a packet that ends within an extension header.
            let Some((header, _)) = IpHeader::parse(&packet) else { continue };
            if let Some(firewall) = &mut self.firewall {
                firewall.note_sent(now, &packet);
            }
            let neighbour = self.stack.latest_neighbour();
            let hop = neighbour.unwrap_or(header.destination);
            if self.stack.routing().is_resolver(header.destination) {
                let (world, host) = (self.world, self.host);
                self.resolver.get_or_insert_with(|| Resolver::new(world, host)).hear(now, &packet);
            } else if let Some(resolution) = self.resolve(now, neighbour, hop, &packet, outside) {
                if let Resolution::Holder(peer) = resolution {
                    self.recent_peer = Some(peer);
                    self.hand_to(now, peer, &packet, outside);
                }
            } else if let Some(peer) =
                self.next_hop(hop).or_else(|| self.nat_towards(neighbour, hop))
            {
                self.recent_peer = Some(peer);
                if self.neighbours.is_some() {
                    self.solicit(now, hop, &packet);
                }
                self.hand_to(now, peer, &packet, outside);
            } else if self.stack.routing().is_group(header.destination) {
                self.flood(now, header.destination, &packet, outside);
            } else {
                self.solicit(now, hop, &packet);
                self.discard(self.host, &packet, Dropped::NoRoute, outside);
            }
        }
        while self.stack.poll_dropped(&mut packet) {
            let Some((header, _)) = IpHeader::parse(&packet) else { continue };
            let peer = self.hop_from(self.host, header.destination).unwrap_or(self.host);
            self.discard(peer, &packet, Dropped::QueueFull, outside);
        }
        self.packet = packet;
        self.send_resolved(now, outside);
    }

    /// Sends a packet to `peer`, unless one of this host's faults stops it.
    #[inline]
    pub(super) fn hand_to(
        &mut self,
        now: Instant,
        peer: HostId,
        packet: &[u8],
        outside: &mut impl Outside,
    ) {
        let flow = self.flow_of(Direction::Out, peer, packet);
        if !flow.is_some_and(|flow| self.stops(now, flow, packet, outside)) {
            self.send(now, (peer, flow.as_ref()), packet, outside);
        }
    }

    pub(super) fn send(
        &mut self,
        now: Instant,
        hop: Hop<'_>,
        packet: &[u8],
        outside: &mut impl Outside,
    ) {
        if self.transmit(now, hop, packet, outside) {
            self.transmit(now, hop, packet, outside);
        }
    }

    /// Returns whether the packet should be duplicated. A duplicate takes its own time on both links.
    pub(super) fn transmit(
        &mut self,
        now: Instant,
        hop: Hop<'_>,
        bytes: &[u8],
        outside: &mut impl Outside,
    ) -> bool {
        match self.cross_uplink(now, bytes, outside) {
            Ok(up) => self.propagate(now, up, hop, bytes, outside),
            Err(why) => {
                self.discard(hop.0, bytes, why, outside);
                false
            }
        }
    }

    #[inline]
    pub(super) fn cross_uplink(
        &mut self,
        now: Instant,
        bytes: &[u8],
        outside: &mut impl Outside,
    ) -> Result<Crossing, Dropped> {
        if !self.stack.routing().has_link() {
            return Err(Dropped::HostDown);
        }
        let rate = |link: Link| link.up_bits_per_second;
        // A host's own flows have taken turns already. Those that a NAT passes on have not.
        let load = match self.is_router {
            false => Load { flow: 0, bytes: bytes.len() as u64 },
            true => load(self.host, bytes),
        };
        let up = self.steady.carry((&self.world, self.host), &mut self.uplink, now, load, rate)?;
        if !self.steady.has_link() {
            self.note_use((self.host, LinkPart::Uplink), now..=up.end, outside);
        }
        Ok(up)
    }

    /// Decides and records what happens to a packet from the end of the uplink until it reaches
    /// `destination`'s queue. Returns whether it should be duplicated.
    #[inline]
    pub(super) fn propagate(
        &mut self,
        now: Instant,
        up: Crossing,
        (destination, flow): Hop<'_>,
        bytes: &[u8],
        outside: &mut impl Outside,
    ) -> bool {
        let (peer, destination) =
            (destination, self.edge_between(self.host, destination).unwrap_or(destination));
        let mut path = self.path_to(destination, up.end, outside);
        if peer != destination && self.world.path(self.host, peer, up.end).cut {
            // A partition is between the packet's ends, whatever lies between them.
            path = self.path_to(peer, up.end, outside);
        }
        if let Some(flow) = flow {
            path = self.impaired(path, now, flow);
        }
        let (sequence, delay) = (self.next_sequence(), self.draw_delay(&path));
        if outside.records_packets() {
            let (packet, dropped) = (Packet::new(bytes), delay.err());
            outside.record(&Record::Sent(Sent {
                destination,
                sequence,
                packet,
                up: Some(up),
                dropped,
            }));
        }
        if let Ok(delay) = delay {
            self.recalls.note(now, Leaving { left_at: up.end, destination, peer, sequence, path });
            let envelope =
                Envelope { arrival: up.end + delay, sequence, source: self.host, destination };
            if peer == destination && self.sender == self.host {
                outside.send(envelope, bytes);
            } else {
                outside.send(envelope, &edges::with_ends(bytes, [self.sender, peer]));
            }
        }
        path.duplication.happens(&mut self.fate)
    }

    pub(super) fn draw_delay(&mut self, path: &Path) -> Result<Span, Dropped> {
        if path.cut {
            return Err(Dropped::Partition);
        }
        if path.loss.happens(&mut self.fate) {
            return Err(Dropped::Loss);
        }
        let held = if path.reordering.happens(&mut self.fate) { path.latency } else { Span::ZERO };
        Ok(match (path.jitter + held).as_nanos() {
            0 => path.latency,
            most => path.latency + Span::from_nanos(self.fate.below(most.saturating_add(1))),
        })
    }

    /// Records a packet that never got onto the uplink.
    pub(super) fn discard(
        &mut self,
        destination: HostId,
        bytes: &[u8],
        why: Dropped,
        outside: &mut impl Outside,
    ) {
        let (sequence, packet) = (self.next_sequence(), Packet::new(bytes));
        outside.record(&Record::Sent(Sent {
            destination,
            sequence,
            packet,
            up: None,
            dropped: Some(why),
        }));
    }

    fn next_sequence(&mut self) -> u64 {
        self.sent += 1;
        self.sent - 1
    }
}
