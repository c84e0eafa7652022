//! The way out. Flows take turns on the link, a packet each, and a flow's next segment isn't built
//! until its turn. So a host never drops its own data, a small flow never waits behind a large
//! one's window, and what the application writes meanwhile is merged into full segments.
//!
//! Acknowledgments, resets and ICMP don't wait for a turn, unless they have had their share of the
//! link. Then a connection's acknowledgment takes a turn like data, and is merged with later ones.
//!
//! A socket's buffer bounds what it has waiting. What no socket pays for has bounds of its own.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::packet::MTU;
use tidelock_protocol::{Instant, prefetch};

use super::Stack;
use super::counters::Counters;
use super::datagram::footprint;
use super::socket::Socket;
use crate::collections::PacketQueue;
use crate::routing::{Exit, RouteKind, Way};
use crate::tcp::{Connection, Transmission};
use crate::wire::{self, Flags, Fragment, IpHeader, Segment};
use crate::{Room, SocketId};

const ECN_BITS: u8 = 0b11;

/// Linux's `txqueuelen`.
const MAX_QUEUED_PACKETS: usize = 1000;
/// What as many full datagrams take of a send buffer.
const MAX_ORPHANED_BYTES: u64 = MAX_QUEUED_PACKETS as u64 * footprint(MTU) as u64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    Stream(SocketId),
    Datagrams,
}

/// What a waiting datagram takes of its socket's send buffer.
#[derive(Clone, Copy)]
pub struct Charge {
    pub socket: SocketId,
    /// Tells the socket from a later one with the same id.
    pub serial: u64,
    pub bytes: u32,
}

/// A socket that waits for a packet which has left the stack, and not yet the host.
pub enum Detained {
    /// It gets no turn.
    Stream(SocketId),
    /// The packet still takes up its send buffer.
    Datagram(Charge),
}

#[derive(Default)]
pub struct Output {
    /// Something has been queued since `poll_transmit` last gave nothing.
    pub has_news: bool,
    turns: VecDeque<Turn>,
    /// Who can be made to wait for the latest packet.
    latest_sender: Option<Detained>,
    /// The [`Way::neighbour`] of the latest packet. Queued packets are labelled with theirs.
    latest_neighbour: Option<IpAddr>,
    datagrams: PacketQueue<(Charge, Option<IpAddr>)>,
    /// The charges in `datagrams` whose sockets have been closed.
    pub orphaned_bytes: u64,
    /// Packets and connections that need no turn.
    prompt_packets: PacketQueue<Option<IpAddr>>,
    prompt_streams: VecDeque<SocketId>,
    /// `prompt_packets` has used up its share of the link, and has not been empty since.
    is_backed_up: bool,
    resolver_packets: PacketQueue<()>,
    /// Those that found their queue full, until they have been recorded.
    dropped: PacketQueue<()>,
    /// Each with its way's interface.
    loopback_packets: PacketQueue<u32>,
    /// Connections whose segments don't leave the host: they loop back, enter a tunnel, or have no route.
    loopback_streams: VecDeque<SocketId>,
    /// For each peer, so that reassembly there sees an identification again as late as can be.
    fragmented: BTreeMap<IpAddr, u32>,
    pub serials: u64,
    pub built: Vec<u8>,
    looping: Vec<u8>,
}

impl Stack {
    /// Puts the next packet that should leave the host into `packet`, if there is one.
    pub fn poll_transmit(&mut self, now: Instant, room: Room, packet: &mut Vec<u8>) -> bool {
        self.output.latest_sender = None;
        let has_packet = self.next_packet(now, room, packet);
        if has_packet {
            self.counters.ethernet.sent.add(packet.len());
        }
        has_packet
    }

    #[inline]
    fn next_packet(&mut self, now: Instant, room: Room, packet: &mut Vec<u8>) -> bool {
        let output = &mut self.output;
        let gives_way = output.is_backed_up && room == Room::ForAll;
        if output.resolver_packets.pop_into(packet).is_some()
            || (!gives_way && output.pop_prompt(room, packet))
        {
            return true;
        }
        while room == Room::ForAll
            && let Some(turn) = self.output.turns.pop_front()
        {
            if self.take_turn(now, turn, packet) {
                return true;
            }
        }
        if gives_way && self.output.pop_prompt(room, packet) {
            return true;
        }
        while let Some(id) = self.output.prompt_streams.pop_front() {
            if room == Room::None && self.defer_to_turn(id) {
                continue;
            }
            if self.pull_without_turn(now, id, false, packet).is_some() {
                return true;
            }
        }
        self.output.has_news = false;
        false
    }

    /// The neighbour that the latest packet is for, unless the network is to find its destination.
    pub(crate) fn latest_neighbour(&self) -> Option<IpAddr> {
        self.output.latest_neighbour
    }

    /// Makes the sender of the latest packet wait until it is [let go](Self::let_go). Returns `None` if the
    /// packet needed no turn, or its sender waits for it already.
    pub(crate) fn detain_sender(&mut self) -> Option<Detained> {
        let sender = self.output.latest_sender.take()?;
        match sender {
            Detained::Stream(id) => {
                self.sockets.get_mut(id)?.awaits_link = true;
                self.output.turns.pop_back_if(|turn| *turn == Turn::Stream(id));
            }
            Detained::Datagram(charge) => self.charge_again(charge),
        }
        Some(sender)
    }

    pub(crate) fn let_go(&mut self, sender: Detained) {
        match sender {
            Detained::Stream(id) => self.output.turns.push_back(Turn::Stream(id)),
            Detained::Datagram(charge) => self.refund(charge),
        }
    }

    /// Puts the next packet for which a queue had no room into `packet`, if there is one.
    pub fn poll_dropped(&mut self, packet: &mut Vec<u8>) -> bool {
        let has_packet = self.output.dropped.pop_into(packet).is_some();
        if has_packet && let Some((header, _)) = IpHeader::parse(packet) {
            self.counters.towards(header.destination).out_discards += 1;
        }
        has_packet
    }

    /// Whether a packet is waiting for room on the link.
    pub fn wants_link(&self) -> bool {
        !self.output.turns.is_empty() || self.output.is_backed_up
    }

    /// Has a connection's control segment wait for a turn, if it is for the link.
    fn defer_to_turn(&mut self, id: SocketId) -> bool {
        let socket = self.sockets.get_mut(id);
        let Some(socket) = socket.filter(|it| it.awaits_pull && it.way.exit == Exit::Link) else {
            return false;
        };
        socket.awaits_pull = false;
        if !core::mem::replace(&mut socket.awaits_link, true) {
            self.output.turns.push_back(Turn::Stream(id));
        }
        true
    }

    /// Delivers all that the host has sent to itself, and all that this causes.
    pub(super) fn run_loopback(&mut self, now: Instant) {
        while !(self.output.loopback_packets.is_empty() && self.output.loopback_streams.is_empty())
        {
            let mut packet = core::mem::take(&mut self.output.looping);
            if let Some(interface) = self.output.loopback_packets.pop_into(&mut packet) {
                self.input_looped(now, &packet, interface);
            } else if let Some(id) = self.output.loopback_streams.pop_front()
                && let Some(way) = self.pull_without_turn(now, id, true, &mut packet)
            {
                match way {
                    (Exit::Loopback, interface) => self.input_looped(now, &packet, interface),
                    (Exit::Tunnel, interface) => self.send_by_tunnel(interface, &packet),
                    _ => {}
                }
            }
            self.output.looping = packet;
        }
    }

    /// Queues a connection for whatever it has to send.
    pub(super) fn schedule(&mut self, id: SocketId) {
        let socket = &mut self.sockets[id];
        let Some(connection) = socket.connection() else { return };
        let has_control = connection.has_control();
        let has_data = !socket.awaits_link && connection.has_data(&socket.options);
        if !has_control && !has_data {
            return;
        }
        let exit = socket.way.exit;
        self.output.has_news |= leaves_stack(exit);
        if has_data && exit == Exit::Link {
            socket.awaits_link = true;
            self.output.turns.push_back(Turn::Stream(id));
        }
        if (has_control || exit != Exit::Link) && !core::mem::replace(&mut socket.awaits_pull, true)
        {
            match leaves_stack(exit) {
                true => self.output.prompt_streams.push_back(id),
                false => self.output.loopback_streams.push_back(id),
            }
        }
    }

    fn take_turn(&mut self, now: Instant, turn: Turn, packet: &mut Vec<u8>) -> bool {
        let Turn::Stream(id) = turn else {
            let label = self.output.datagrams.pop_into(packet).expect("a turn has a datagram");
            let charge;
            (charge, self.output.latest_neighbour) = label;
            if !self.output.datagrams.is_empty() {
                self.output.turns.push_back(Turn::Datagrams);
            }
            self.refund(charge);
            self.output.latest_sender = Some(Detained::Datagram(charge));
            return true;
        };
        let Some(socket) = self.sockets.get_mut(id).filter(|socket| socket.awaits_link) else {
            return false;
        };
        socket.awaits_link = false;
        let transmission = socket.lend(now, &mut self.pool, Connection::poll_any).flatten();
        self.output.latest_sender = transmission.as_ref().map(|_| Detained::Stream(id));
        self.finish_pull(now, id, transmission, packet)
    }

    /// Returns the exit and the interface of the segment, if there is one.
    fn pull_without_turn(
        &mut self,
        now: Instant,
        id: SocketId,
        looping: bool,
        packet: &mut Vec<u8>,
    ) -> Option<(Exit, u32)> {
        let socket = self.sockets.get_mut(id).filter(|socket| socket.awaits_pull)?;
        let Way { exit, interface, .. } = socket.way;
        if looping == leaves_stack(exit) {
            // The entry is from an earlier socket with this id, or from an earlier way.
            return None;
        }
        socket.awaits_pull = false;
        let poll = if exit == Exit::Link { Connection::poll_control } else { Connection::poll_any };
        let transmission = socket.lend(now, &mut self.pool, poll).flatten();
        self.finish_pull(now, id, transmission, packet).then_some((exit, interface))
    }

    fn finish_pull(
        &mut self,
        now: Instant,
        id: SocketId,
        transmission: Option<Transmission>,
        packet: &mut Vec<u8>,
    ) -> bool {
        let Some(transmission) = transmission else { return false };
        build(&self.sockets[id], transmission, packet, &mut self.counters);
        self.output.latest_neighbour = self.sockets[id].way.neighbour;
        self.update(now, id);
        true
    }

    /// Sends a segment without data on a connection's behalf, ahead of everything else.
    pub(super) fn emit_segment(&mut self, id: SocketId, segment: Segment) {
        let socket = &self.sockets[id];
        let transmission = Transmission { segment, payload: 0..0, is_retransmission: false };
        build(socket, transmission, &mut self.output.built, &mut self.counters);
        self.queue_built(&{ socket.way }, None);
    }

    /// Sends the stack's own answer to the packet that it is handling: `parts`, joined.
    pub(super) fn emit(&mut self, header: IpHeader, parts: [&[u8]; 2]) {
        if let Ok(way) = self.way_back(Some(header.source), header.destination) {
            self.emit_by(&way, way.mtu as usize, header, parts, None);
        }
    }

    /// Sends `parts`, joined, in fragments if need be. Given a `charge`, it waits for its turns.
    pub(super) fn emit_by(
        &mut self,
        way: &Way,
        mtu: usize,
        header: IpHeader,
        parts: [&[u8]; 2],
        charge: Option<Charge>,
    ) {
        self.output.build(mtu, &header, parts);
        self.count_request(&header, way.kind);
        if self.output.built.len() <= mtu {
            self.counters.towards(header.destination).sent.add(self.output.built.len());
            self.queue_built(way, charge);
        } else {
            self.queue_in_fragments(way, mtu, header, charge);
        }
    }

    /// Cuts up the packet that has been built with this `header`. It may be a fragment itself.
    pub(super) fn queue_in_fragments(
        &mut self,
        way: &Way,
        mtu: usize,
        header: IpHeader,
        charge: Option<Charge>,
    ) {
        self.counters.towards(header.destination).frag_oks += 1;
        let payload = self.output.built.split_off(header.bytes());
        let whole = header.fragment.unwrap_or_else(|| {
            // A random start, as in Linux, keeps a rebooted host from repeating its last numbers.
            let count = self.output.fragmented.entry(header.destination);
            let count = count.or_insert_with(|| self.random.draw() as u32);
            *count = count.wrapping_add(1);
            Fragment { identification: *count, offset_bytes: 0, more: false }
        });
        let mut left_bytes = payload.len();
        for (header, piece) in wire::fragments(header, whole, &payload, mtu) {
            left_bytes -= piece.len();
            let is_last = left_bytes == 0;
            header.emit(&mut self.output.built, piece.len());
            self.output.built.extend_from_slice(piece);
            let counters = self.counters.towards(header.destination);
            counters.frag_creates += 1;
            counters.sent.add(self.output.built.len());
            let share =
                |charge: Charge| Charge { bytes: if is_last { charge.bytes } else { 0 }, ..charge };
            self.queue_built(way, charge.map(share));
        }
    }

    /// Gives the host's own sockets a whole copy of what it sends to a group by this `way`.
    pub(super) fn loop_back(&mut self, way: &Way, header: &IpHeader, parts: [&[u8]; 2]) {
        self.output.build(usize::MAX, header, parts);
        self.queue_built(&Way { exit: Exit::Loopback, ..*way }, None);
    }

    pub(super) fn queue_built(&mut self, way: &Way, charge: Option<Charge>) {
        if way.exit == Exit::Tunnel {
            let packet = core::mem::take(&mut self.output.built);
            self.send_by_tunnel(way.interface, &packet);
            self.output.built = packet;
        } else {
            self.output.queue_built(way, charge);
        }
    }

    /// Counts the datagram that has just been built.
    fn count_request(&mut self, header: &IpHeader, kind: RouteKind) {
        let (built, counters) = (&self.output.built, self.counters.towards(header.destination));
        counters.out_requests += 1;
        match header.protocol {
            wire::UDP => counters.udp.out_datagrams += 1,
            wire::ICMP | wire::ICMPV6 => counters.icmp_out.add(header, &built[header.bytes()..]),
            _ => {}
        }
        match kind {
            RouteKind::Multicast => counters.out_mcast.add(built.len()),
            RouteKind::Broadcast => counters.out_bcast.add(built.len()),
            _ => {}
        }
    }
}

impl Output {
    pub(super) fn build(&mut self, mtu: usize, header: &IpHeader, parts: [&[u8]; 2]) {
        header.emit(&mut self.built, parts[0].len() + parts[1].len());
        parts.iter().for_each(|part| self.built.extend_from_slice(part));
        // A program can see ICMP's checksum, and a capture can't fill in that of a fragment.
        if self.built.len() > mtu || !matches!(header.protocol, wire::TCP | wire::UDP) {
            wire::fill_checksums(&mut self.built);
        }
    }

    pub fn prefetch(&self) {
        prefetch::ends(&self.turns);
        prefetch::ends(&self.prompt_streams);
    }

    /// For sending a short one.
    pub fn prefetch_for_datagram(&self) {
        self.datagrams.prefetch(2 * prefetch::LINE_BYTES);
        prefetch::lines(self.built.as_ptr(), 2);
    }

    fn pop_prompt(&mut self, room: Room, packet: &mut Vec<u8>) -> bool {
        let label = if room == Room::None { None } else { self.prompt_packets.pop_into(packet) };
        self.latest_neighbour = label.flatten();
        self.is_backed_up =
            (self.is_backed_up || room == Room::None) && !self.prompt_packets.is_empty();
        label.is_some()
    }

    /// Whether closed sockets have left so many datagrams that the next one is dropped.
    pub fn is_full_of_orphans(&self) -> bool {
        self.orphaned_bytes >= MAX_ORPHANED_BYTES
    }

    fn queue_built(&mut self, way: &Way, charge: Option<Charge>) {
        self.has_news |= leaves_stack(way.exit);
        match (way.exit, charge) {
            (Exit::Tunnel | Exit::Nowhere, _) => {}
            (Exit::Loopback, _) => self.loopback_packets.push(way.interface, &[&self.built]),
            (Exit::Resolver, _) => self.resolver_packets.push((), &[&self.built]),
            (_, None) if self.is_backed_up && self.prompt_packets.len() >= MAX_QUEUED_PACKETS => {
                self.dropped.push((), &[&self.built]);
            }
            (_, None) => self.prompt_packets.push(way.neighbour, &[&self.built]),
            (_, Some(_)) if self.is_full_of_orphans() => self.dropped.push((), &[&self.built]),
            (_, Some(charge)) => {
                if self.datagrams.is_empty() {
                    self.turns.push_back(Turn::Datagrams);
                }
                self.datagrams.push((charge, way.neighbour), &[&self.built]);
            }
        }
    }
}

/// Whether [`Stack::poll_transmit`] gives such packets.
fn leaves_stack(exit: Exit) -> bool {
    matches!(exit, Exit::Link | Exit::Resolver)
}

fn build(
    socket: &Socket,
    transmission: Transmission,
    packet: &mut Vec<u8>,
    counters: &mut Counters,
) {
    let Transmission { mut segment, payload, is_retransmission } = transmission;
    let (connection, remote) = socket.connection().zip(socket.remote).expect("it made the segment");
    (segment.source_port, segment.destination_port) = (socket.local.port(), remote.port());
    let mut header = socket.header(wire::TCP, socket.local.ip(), remote.ip());
    header.traffic_class &= !ECN_BITS;
    header.emit(packet, segment.header_bytes() + (payload.end - payload.start) as usize);
    segment.emit(packet);
    connection.payload(payload).for_each(|piece| packet.extend_from_slice(piece));
    if is_retransmission {
        counters.tcp.retrans_segs += 1;
        counters.tcp.syn_retrans += u64::from(segment.has(Flags::SYN));
    } else {
        counters.tcp.out_segs += 1;
    }
    if segment.has(Flags::RST) {
        counters.tcp.out_rsts += 1;
    }
    let counters = counters.towards(remote.ip());
    counters.out_requests += 1;
    counters.sent.add(packet.len());
}
