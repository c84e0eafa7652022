//! UDP (RFC 768), and ping sockets, which differ only in the header that they send.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::net::SocketAddr;
use core::ops::Range;

use tidelock_protocol::Instant;

use super::groups::{Membership, stays_on_the_node};
use super::output::Charge;
use super::ports::Claim;
use super::socket::{Kind, Socket};
use super::{Stack, icmp};
use crate::LOOPBACK_INDEX;
use crate::collections::PacketQueue;
use crate::routing::{Exit, Way};
use crate::wire::{self, DATAGRAM_HEADER_BYTES, IpHeader, u16_at};
use crate::{
    DATAGRAM_BUFFER_BYTES, Error, Events, Fault, Incoming, LentParts, Options, Origin, Outgoing,
    Protocol, QueuedError, Queues, SocketId,
};

/// Linux's `UDP_MAX_SEGMENTS`.
const MAX_SEGMENTS: usize = 128;

#[derive(Default)]
pub struct ReceiveQueue {
    received: PacketQueue<Incoming>,
    /// The payloads in `received` as a stream: where that starts and ends, and what is lent of it.
    positions: Range<u64>,
    lent: LentParts,
    pub errors: VecDeque<QueuedError>,
    /// What the two queues take of the receive buffer.
    pub received_bytes: u32,
    pub dropped: u32,
    /// When the datagram arrived that was last read or peeked at.
    last_arrival: Option<Instant>,
    /// What datagrams that wait for the link take of the send buffer.
    pub sending_bytes: u32,
    /// Zero until it has sent over the link.
    serial: u64,
    /// A payload that is still being added to.
    corked: Option<(DatagramHeader, Vec<u8>, LentParts)>,
    pub groups: Vec<Membership>,
    /// A bit for each type of ICMP message that a raw socket doesn't want.
    pub icmp_filter: [u8; 32],
    pub read_shut: bool,
    pub write_shut: bool,
}

#[derive(Clone, Copy)]
struct DatagramHeader {
    header: IpHeader,
    way: Way,
    port: u16,
    segment_bytes: usize,
    /// It comes by `lo`, even if its destination is an address of `eth0`.
    is_by_lo: bool,
}

impl ReceiveQueue {
    /// Takes room in the receive buffer for `length` bytes, unless it is full.
    pub fn reserve(&mut self, options: &Options, length: usize) -> bool {
        let wanted = self.received_bytes.saturating_add(footprint(length));
        let has_room = self.received_bytes == 0 || wanted <= self.queues(options).receive_capacity;
        if has_room {
            self.received_bytes = wanted;
        }
        has_room
    }

    pub fn readiness(&self, options: &Options) -> Events {
        let mut events = Events::empty();
        events.set(Events::READABLE, self.read_shut || !self.received.is_empty());
        events.set(Events::WRITABLE, self.sending_bytes < self.queues(options).send_capacity / 2);
        events.set(Events::ERROR, !self.errors.is_empty());
        events.set(Events::READ_HANG_UP, self.read_shut);
        events.set(Events::HANG_UP, self.read_shut && self.write_shut);
        events
    }

    pub fn queues(&self, options: &Options) -> Queues {
        Queues {
            readable: self.received.label().map_or(0, |incoming| incoming.length),
            unacknowledged: self.sending_bytes as usize,
            unsent: self.sending_bytes as usize,
            send_capacity: options.send_buffer_bytes.unwrap_or(DATAGRAM_BUFFER_BYTES),
            receive_capacity: options.receive_buffer_bytes.unwrap_or(DATAGRAM_BUFFER_BYTES),
        }
    }
}

/// What Linux charges a buffer for a datagram, so that ours holds about as many.
pub const fn footprint(length: usize) -> u32 {
    match length as u32 {
        0..192 => 832,
        length @ ..16_000 => (length + 384).next_power_of_two() + 256,
        length => length + 832,
    }
}

impl Socket {
    pub(super) fn receive_queue(&mut self) -> Result<(&mut ReceiveQueue, &Options), Error> {
        match &mut self.kind {
            Kind::Datagram(receive_queue) => Ok((receive_queue, &self.options)),
            _ => Err(Error::NotSupported),
        }
    }
}

impl Stack {
    pub(super) fn connect_datagram(
        &mut self,
        id: SocketId,
        address: SocketAddr,
    ) -> Result<(), Error> {
        self.ensure_port(id)?;
        let destination = self.sockets[id].import_peer(address)?;
        let (way @ Way { source, .. }, remote) =
            self.ends(id, &Outgoing::default(), destination)?;
        let socket = &mut self.sockets[id];
        if socket.local.ip().is_unspecified() {
            socket.local.set_ip(source);
        }
        socket.remote = Some(remote);
        // Linux routes IPv4's `connect` in the place where it keeps the ends of a corked datagram.
        if socket.protocol == Protocol::Udp
            && remote.is_ipv4()
            && let Some((envelope, ..)) = &mut socket.receive_queue()?.0.corked
            && envelope.header.destination.is_ipv4()
        {
            (envelope.header.source, envelope.header.destination) = (source, remote.ip());
            (envelope.way, envelope.port) = (way, remote.port());
        }
        Ok(())
    }

    pub fn ensure_port(&mut self, id: SocketId) -> Result<(), Error> {
        match self.sockets[id].claim {
            Some(_) => Ok(()),
            None => self.claim_port(id, Claim::Receiving).map_err(|_| Error::WouldBlock),
        }
    }

    /// Sends `length` bytes, which `fill` writes. A ping socket's begin with the ICMP header.
    pub fn send_datagram(
        &mut self,
        now: Instant,
        id: SocketId,
        length: usize,
        outgoing: Outgoing,
        fill: impl FnMut(&mut [u8]) -> Result<(), Fault>,
    ) -> Result<(), Error> {
        self.send_lent_datagram(now, id, (length, &LentParts::default()), outgoing, fill)
    }

    /// The same, with `lent` among the bytes. A receiver on this host reads those when it takes them.
    pub fn send_lent_datagram(
        &mut self,
        now: Instant,
        id: SocketId,
        (length, lent): (usize, &LentParts),
        outgoing: Outgoing,
        mut fill: impl FnMut(&mut [u8]) -> Result<(), Fault>,
    ) -> Result<(), Error> {
        self.ensure_port(id)?;
        let corked = self.sockets[id].receive_queue()?.0.corked.take();
        let (envelope, mut payload, mut all_lent) = match corked {
            Some(corked) => corked,
            None if outgoing.probe => return self.route_datagram(id, &outgoing).map(drop),
            None => (self.address_datagram(id, outgoing)?, Vec::new(), LentParts::default()),
        };
        let (held, length) = (payload.len(), if outgoing.probe { 0 } else { length });
        self.check_length(id, &envelope, held.saturating_add(length))?;
        payload.resize(held + length, 0);
        if length > 0 {
            fill(&mut payload[held..])?;
        }
        all_lent.append(held as u64, lent, 0..length as u64);
        self.sockets[id].receive_queue()?.0.corked = Some((envelope, payload, all_lent));
        if outgoing.more { Ok(()) } else { self.uncork(now, id) }
    }

    /// Where the datagram that is being held back will go, whatever a later send says.
    pub fn corked_destination(&self, id: SocketId) -> Option<SocketAddr> {
        let Kind::Datagram(receive_queue) = &self.sockets[id].kind else { return None };
        receive_queue
            .corked
            .as_ref()
            .map(|(it, ..)| SocketAddr::new(it.header.destination, it.port))
    }

    /// Sends the datagram that `MSG_MORE` or `UDP_CORK` has held back, if there is one.
    pub fn uncork(&mut self, now: Instant, id: SocketId) -> Result<(), Error> {
        let corked = self.sockets[id].receive_queue()?.0.corked.take();
        let Some((envelope, mut payload, lent)) = corked else { return Ok(()) };
        lent.renew(0, &mut payload);
        match self.sockets[id].protocol {
            Protocol::Ping => self.send_echo(id, (envelope.header, &envelope.way), &payload)?,
            Protocol::Raw => self.send_raw(id, (envelope.header, &envelope.way), &payload)?,
            _ if envelope.segment_bytes == 0 || payload.is_empty() => {
                self.send_udp(id, &envelope, &payload);
                self.looping_lent = lent;
            }
            _ => {
                for (index, part) in payload.chunks(envelope.segment_bytes).enumerate() {
                    self.send_udp(id, &envelope, part);
                    if !lent.is_empty() {
                        let start = (index * envelope.segment_bytes) as u64;
                        self.looping_lent = lent.slice(start..start + part.len() as u64);
                        self.loop_datagrams(now, &envelope);
                    }
                }
            }
        }
        self.loop_datagrams(now, &envelope);
        Ok(())
    }

    fn loop_datagrams(&mut self, now: Instant, envelope: &DatagramHeader) {
        self.is_looping_by_lo = envelope.is_by_lo;
        self.run_loopback(now);
        (self.is_looping_by_lo, self.looping_lent) = Default::default();
    }

    /// The IP header that a datagram would get, its destination's port, and its way.
    pub(super) fn route_datagram(
        &self,
        id: SocketId,
        outgoing: &Outgoing,
    ) -> Result<(IpHeader, u16, Way), Error> {
        let socket = &self.sockets[id];
        let destination = match outgoing.destination {
            Some(address) if address.port() == 0 && socket.protocol == Protocol::Udp => {
                Err(Error::Invalid)
            }
            Some(address) => socket.import_peer(address),
            None => socket.remote.ok_or(Error::DestinationRequired),
        };
        let (mut way @ Way { source, .. }, destination) = self.ends(id, outgoing, destination?)?;
        let protocol = match socket.protocol {
            Protocol::Udp => wire::UDP,
            Protocol::Raw => socket.local.port() as u8,
            _ => icmp::protocol(source),
        };
        let mut header = socket.header(protocol, source, destination.ip());
        header.traffic_class = outgoing.traffic_class.unwrap_or(header.traffic_class);
        header.hop_limit = outgoing.hop_limit.unwrap_or(header.hop_limit);
        if stays_on_the_node(&header) {
            way.exit = Exit::Loopback;
        }
        Ok((header, destination.port(), way))
    }

    fn address_datagram(
        &mut self,
        id: SocketId,
        outgoing: Outgoing,
    ) -> Result<DatagramHeader, Error> {
        let (header, port, way) = self.route_datagram(id, &outgoing)?;
        let socket = &mut self.sockets[id];
        if let Some(error) = socket.user_events.error.take() {
            return Err(error);
        }
        let (receive_queue, options) = socket.receive_queue()?;
        if receive_queue.write_shut {
            return Err(Error::BrokenPipe);
        }
        if receive_queue.sending_bytes >= receive_queue.queues(options).send_capacity {
            return Err(Error::WouldBlock);
        }
        let is_for_any =
            outgoing.destination.is_some_and(|to| to.ip().to_canonical().is_unspecified());
        let asked = [outgoing.interface, options.device].into_iter().find(|&index| index != 0);
        let is_by_lo =
            header.destination.is_ipv4() && asked.map_or(is_for_any, |it| it == LOOPBACK_INDEX);
        Ok(DatagramHeader {
            header,
            way,
            port,
            segment_bytes: outgoing.segment_bytes.into(),
            is_by_lo,
        })
    }

    fn check_length(
        &mut self,
        id: SocketId,
        envelope: &DatagramHeader,
        length: usize,
    ) -> Result<(), Error> {
        let (socket, header) = (&self.sockets[id], &envelope.header);
        let added = if socket.protocol == Protocol::Udp { DATAGRAM_HEADER_BYTES } else { 0 };
        // IPv6's length field leaves its header out.
        let counted = if header.destination.is_ipv4() { header.bytes() } else { 0 };
        let unfragmented =
            self.datagram_mtu(id, header, &envelope.way).saturating_sub(header.bytes() + added);
        let is_segmented = envelope.segment_bytes > 0 && length > envelope.segment_bytes;
        let piece = if is_segmented { envelope.segment_bytes } else { length };
        let must_fit = is_segmented || socket.options.dont_fragment.towards(header.destination);
        if length > usize::from(u16::MAX) - counted - added || (must_fit && piece > unfragmented) {
            let is_refused_at_once = length > u16::MAX.into()
                && (header.destination.is_ipv4() || socket.protocol == Protocol::Ping);
            if !is_segmented && !is_refused_at_once {
                self.queue_too_long(id, envelope);
            }
            Err(Error::MessageTooLong)
        } else if length > piece * MAX_SEGMENTS {
            Err(Error::Invalid)
        } else {
            Ok(())
        }
    }

    /// Tells a socket with `IP_RECVERR` the MTU, which is how programs find it.
    fn queue_too_long(
        &mut self,
        id: SocketId,
        DatagramHeader { header, way, port, .. }: &DatagramHeader,
    ) {
        let origin = Origin::Local { mtu: self.datagram_mtu(id, header, way) as u32 };
        let socket = &mut self.sockets[id];
        // For IPv4, Linux names the port of the socket's peer, not that of the datagram.
        let port = if header.destination.is_ipv4() {
            socket.remote.map_or(0, |peer| peer.port())
        } else {
            *port
        };
        let destination = socket.export(SocketAddr::new(header.destination, port));
        let Ok((receive_queue, options)) = socket.receive_queue() else { return };
        if options.queue_errors.towards(header.destination) && receive_queue.reserve(options, 0) {
            let error = Error::MessageTooLong;
            receive_queue.errors.push_back(QueuedError {
                error,
                origin,
                destination,
                payload: Vec::new(),
            });
            self.announce(id, Events::ERROR);
        }
    }

    fn send_udp(&mut self, id: SocketId, envelope: &DatagramHeader, payload: &[u8]) {
        let length = (DATAGRAM_HEADER_BYTES + payload.len()) as u16;
        let fields =
            [self.sockets[id].local.port(), envelope.port, length, 0].map(u16::to_be_bytes);
        self.emit_datagram(id, (envelope.header, &envelope.way), [fields.as_flattened(), payload]);
    }

    pub(super) fn emit_datagram(
        &mut self,
        id: SocketId,
        (header, way): (IpHeader, &Way),
        parts: [&[u8]; 2],
    ) {
        let (exit, to) = (way.exit, header.destination);
        // The host hears its own broadcasts, and its multicasts unless the sender says otherwise.
        let is_looped = !to.is_multicast()
            || way.interface == LOOPBACK_INDEX
            || self.sockets[id].options.multicast_loop.towards(to);
        if exit != Exit::Link {
            // Such a datagram leaves the send buffer at once.
            self.announce_room(id);
        }
        if is_looped && exit != Exit::Loopback && way.is_for_group() {
            self.loop_back(way, &header, parts);
        } else if !is_looped && exit == Exit::Loopback {
            return;
        }
        let Ok((receive_queue, _)) = self.sockets[id].receive_queue() else { return };
        let charge = (exit == Exit::Link).then(|| {
            if receive_queue.serial == 0 {
                self.output.serials += 1;
                receive_queue.serial = self.output.serials;
            }
            let bytes = footprint(parts[1].len());
            if !self.output.is_full_of_orphans() {
                receive_queue.sending_bytes += bytes;
            }
            Charge { socket: id, serial: receive_queue.serial, bytes }
        });
        self.emit_by(way, self.datagram_mtu(id, &header, way), header, parts, charge);
    }

    fn datagram_mtu(&self, id: SocketId, header: &IpHeader, way: &Way) -> usize {
        let options = &self.sockets[id].options;
        let asked = options.v6_mtu.filter(|_| header.destination.is_ipv6());
        let ignores_path = options.ignores_path_mtu.towards(header.destination);
        let mtu = if ignores_path { way.interface_mtu } else { way.mtu };
        mtu.min(asked.unwrap_or(u32::MAX)) as usize
    }

    /// A datagram has gone onto the link.
    pub(super) fn refund(&mut self, charge: Charge) {
        match self.sockets.get_mut(charge.socket).map(Socket::receive_queue) {
            Some(Ok((receive_queue, _))) if receive_queue.serial == charge.serial => {
                receive_queue.sending_bytes -= charge.bytes;
                self.announce_room(charge.socket);
            }
            _ => self.output.orphaned_bytes -= u64::from(charge.bytes),
        }
    }

    /// A datagram has left the send buffer, which is an event if that is now under half full.
    fn announce_room(&mut self, id: SocketId) {
        if let Ok((receive_queue, options)) = self.sockets[id].receive_queue() {
            let events = receive_queue.readiness(options) & Events::WRITABLE;
            self.announce(id, events);
        }
    }

    /// Undoes a [refund](Self::refund).
    pub(super) fn charge_again(&mut self, charge: Charge) {
        match self.sockets.get_mut(charge.socket).map(Socket::receive_queue) {
            Some(Ok((queue, _))) if queue.serial == charge.serial => {
                queue.sending_bytes += charge.bytes
            }
            _ => self.output.orphaned_bytes += u64::from(charge.bytes),
        }
    }

    /// Gives `drain` the next whole payload. `None` means that it is shut for reading, and empty.
    pub fn receive_datagram(
        &mut self,
        id: SocketId,
        peek: bool,
        drain: impl FnOnce(&[u8]) -> Result<(), Fault>,
    ) -> Result<Option<Incoming>, Error> {
        if let Some(error) = self.take_error(id) {
            return Err(error);
        }
        let (receive_queue, _) = self.sockets[id].receive_queue()?;
        let Some(&incoming) = receive_queue.received.label() else {
            return if receive_queue.read_shut { Ok(None) } else { Err(Error::WouldBlock) };
        };
        let drained = if receive_queue.lent.is_empty() {
            drain(receive_queue.received.front(&mut Vec::new()))
        } else {
            let mut payload = receive_queue.received.front(&mut Vec::new()).to_vec();
            receive_queue.lent.renew(receive_queue.positions.start, &mut payload);
            drain(&payload)
        };
        receive_queue.last_arrival = Some(incoming.arrival);
        if !peek {
            receive_queue.received.pop();
            receive_queue.positions.start += incoming.length as u64;
            receive_queue.lent.give_back_before(receive_queue.positions.start);
            receive_queue.received_bytes -= footprint(incoming.length);
            self.counters.towards(incoming.destination).udp.in_datagrams +=
                u64::from(self.sockets[id].protocol == Protocol::Udp);
        }
        drained?;
        Ok(Some(incoming))
    }

    /// `SIOCGSTAMP`.
    pub fn last_arrival(&mut self, id: SocketId) -> Option<Instant> {
        self.sockets[id].receive_queue().ok()?.0.last_arrival
    }

    /// `MSG_ERRQUEUE`.
    pub fn take_queued_error(&mut self, id: SocketId) -> Option<QueuedError> {
        let (receive_queue, _) = self.sockets[id].receive_queue().ok()?;
        let taken = receive_queue.errors.pop_front()?;
        receive_queue.received_bytes -= footprint(taken.payload.len());
        let is_icmp = |queued: &QueuedError| matches!(queued.origin, Origin::Icmp { .. });
        let next = receive_queue.errors.front().filter(|next| is_icmp(next)).map(|next| next.error);
        if next.is_some() || is_icmp(&taken) {
            self.sockets[id].user_events.error = next;
        }
        Some(taken)
    }

    /// What turning `IP_RECVERR` off does. The socket's pending error stays.
    pub(super) fn discard_queued_errors(&mut self, id: SocketId) {
        let pending = self.take_error(id);
        while self.take_queued_error(id).is_some() {}
        self.sockets[id].user_events.error = pending;
    }

    pub(super) fn handle_udp(&mut self, now: Instant, header: &IpHeader, bytes: &[u8]) {
        let Some((fields, payload)) = bytes.split_at_checked(DATAGRAM_HEADER_BYTES) else { return };
        let remote = SocketAddr::new(header.source, u16_at(fields, 0));
        let local = SocketAddr::new(header.destination, u16_at(fields, 2));
        if self.routing.is_group(header.destination) {
            let members = self.members(local, remote);
            self.counters.towards(header.source).udp.ignored_multi += u64::from(members.is_empty());
            for id in members {
                self.deliver(now, id, header, remote, payload);
            }
        } else if let Some(id) = self.find_receiver(Protocol::Udp, local, remote, self.arrival) {
            self.deliver(now, id, header, remote, payload);
        } else {
            self.counters.towards(header.source).udp.no_ports += 1;
            self.send_port_unreachable(header, bytes);
        }
    }

    /// Returns what a socket may learn of a packet that has just come.
    pub(super) fn incoming(
        &self,
        now: Instant,
        header: &IpHeader,
        source: SocketAddr,
        length: usize,
    ) -> Incoming {
        Incoming {
            source,
            destination: header.destination,
            length,
            traffic_class: header.traffic_class,
            hop_limit: header.hop_limit,
            interface: self.arrival,
            dropped_before: 0,
            arrival: now,
        }
    }

    pub(super) fn deliver(
        &mut self,
        now: Instant,
        id: SocketId,
        header: &IpHeader,
        source: SocketAddr,
        payload: &[u8],
    ) {
        let incoming = self.incoming(now, header, self.sockets[id].export(source), payload.len());
        let Ok((receive_queue, options)) = self.sockets[id].receive_queue() else { return };
        if !receive_queue.reserve(options, payload.len()) {
            receive_queue.dropped = receive_queue.dropped.wrapping_add(1);
            self.counters.towards(header.source).udp.rcvbuf_errors +=
                u64::from(header.protocol == wire::UDP);
            return;
        }
        let incoming = Incoming { dropped_before: receive_queue.dropped, ..incoming };
        receive_queue.received.push(incoming, &[payload]);
        if header.protocol == wire::UDP && !self.looping_lent.is_empty() {
            let (position, length) = (receive_queue.positions.end, payload.len() as u64);
            receive_queue.lent.append(position, &self.looping_lent, 0..length);
        }
        receive_queue.positions.end += payload.len() as u64;
        self.announce(id, Events::READABLE);
    }
}
