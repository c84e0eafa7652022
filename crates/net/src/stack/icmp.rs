//! Echo and errors, in ICMP (RFC 792) and ICMPv6 (RFC 4443).

use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use tidelock_protocol::Instant;

use super::Stack;
use super::input::reply_to;
use crate::routing::{Query, Way};
use crate::wire::icmp::version_of;
use crate::wire::{self, DATAGRAM_HEADER_BYTES, IpHeader, u16_at};
use crate::{Error, Events, Incoming, LOOPBACK_INDEX, Origin, Protocol, QueuedError, SocketId};

pub fn protocol(address: IpAddr) -> u8 {
    version_of(address).protocol
}

const IPTOS_TOS_MASK: u8 = 0x1e;
const IPTOS_PREC_INTERNETCONTROL: u8 = 0xc0;

impl Stack {
    pub(super) fn send_echo(
        &mut self,
        id: SocketId,
        (header, way): (IpHeader, &Way),
        message: &[u8],
    ) -> Result<(), Error> {
        let (fields, data) =
            message.split_first_chunk::<DATAGRAM_HEADER_BYTES>().ok_or(Error::Invalid)?;
        if fields[..2] != version_of(header.destination).echo_request {
            return Err(Error::Invalid);
        }
        let [high, low] = self.sockets[id].local.port().to_be_bytes();
        self.emit_datagram(
            id,
            (header, way),
            [&[fields[0], 0, 0, 0, high, low, fields[6], fields[7]], data],
        );
        Ok(())
    }

    pub(super) fn send_port_unreachable(&mut self, header: &IpHeader, datagram: &[u8]) {
        let kind = version_of(header.source).port_unreachable;
        self.send_error(Some(header.destination), (kind, 0), header, &joined(header, datagram));
    }

    /// Nobody has answered for the destination of `packet`, which this host has sent or passed on.
    pub(crate) fn report_host_unreachable(&mut self, now: Instant, packet: &[u8]) {
        let Some((mut header, datagram)) = IpHeader::parse(packet) else { return };
        if header.fragment.take().is_none_or(|fragment| fragment.offset_bytes == 0) {
            let kind = version_of(header.source).host_unreachable;
            let source = Some(header.source).filter(|&source| self.routing.is_own(source));
            self.send_error(source, (kind, 0), &header, &joined(&header, datagram));
            self.run_loopback(now);
        }
    }

    /// Tells the sender of `packet`, which has this `header`, what has become of it. Without a `source`, the route
    /// to the sender gives one. No error answers an error, or a later fragment: RFC 1122, 3.2.2.
    pub(super) fn send_error(
        &mut self,
        source: Option<IpAddr>,
        ([kind, code], mtu): ([u8; 2], u32),
        header: &IpHeader,
        packet: &[u8],
    ) {
        let version = version_of(header.source);
        let message = IpHeader::parse(packet).filter(|_| header.protocol == version.protocol);
        let cause = message.and_then(|(_, message)| version.error(*message.first_chunk()?));
        let routed = || self.routing.way(Query::to(header.source)).ok().map(|way| way.source);
        let Some(source) = source.or_else(routed) else { return };
        if cause.is_some() || header.fragment.is_some_and(|fragment| fragment.offset_bytes != 0) {
            return;
        }
        let mut quoted = packet.to_vec();
        wire::fill_checksums(&mut quoted);
        quoted.truncate(
            version.error_bytes - IpHeader::bytes_towards(source) - DATAGRAM_HEADER_BYTES,
        );
        let traffic_class = if source.is_ipv4() {
            header.traffic_class & IPTOS_TOS_MASK | IPTOS_PREC_INTERNETCONTROL
        } else {
            0
        };
        let reply =
            IpHeader { source, traffic_class, protocol: version.protocol, ..reply_to(header) };
        self.emit(reply, [[[kind, code, 0, 0], mtu.to_be_bytes()].as_flattened(), &quoted]);
    }

    pub(super) fn handle_icmp(&mut self, now: Instant, header: &IpHeader, message: &[u8]) {
        let Some((fields, body)) = message.split_first_chunk::<DATAGRAM_HEADER_BYTES>() else {
            return;
        };
        self.counters.towards(header.source).icmp_in.add(header, message);
        self.deliver_raw(now, header, message);
        let (version, kind) = (version_of(header.source), [fields[0], fields[1]]);
        if kind == version.echo_request {
            self.answer_echo(header, message);
        } else if kind == version.echo_reply {
            let local = SocketAddr::new(header.destination, u16_at(fields, 4));
            let remote = SocketAddr::new(header.source, 0);
            if let Some(id) = self.find_receiver(Protocol::Ping, local, remote, self.arrival) {
                self.deliver(now, id, header, remote, message);
            }
        } else if let Some(meaning) = version.error(kind) {
            let sender = SocketAddr::new(header.source, 0);
            let packet = self.incoming(now, header, sender, message.len());
            let mtu = if kind == version.too_big { u16_at(fields, 6).into() } else { 0 };
            self.handle_error(Complaint { packet, kind, meaning, mtu }, body);
        }
    }

    /// As by Linux's defaults, a ping to a group is answered over IPv6 and ignored over IPv4.
    fn answer_echo(&mut self, header: &IpHeader, request: &[u8]) {
        let source = match header.source {
            _ if !self.routing.is_group(header.destination) => Ok(header.destination),
            IpAddr::V4(_) => return,
            IpAddr::V6(_) => self.way_back(None, header.source).map(|way| way.source),
        };
        let Ok(source) = source else { return };
        let reply = IpHeader { source, traffic_class: header.traffic_class, ..reply_to(header) };
        self.emit(reply, [&version_of(source).echo_reply, &request[2..]]);
    }

    /// The way of an answer to the packet that is being handled.
    pub(super) fn way_back(&self, source: Option<IpAddr>, asker: IpAddr) -> Result<Way, Error> {
        let is_link_local = matches!(asker, IpAddr::V6(asker) if asker.is_unicast_link_local());
        let interface = Some(self.arrival).filter(|&by| is_link_local && by != LOOPBACK_INDEX);
        self.routing.way(Query { source, interface: interface.unwrap_or(0), ..Query::to(asker) })
    }

    /// Somebody complains of the packet that is `quoted`.
    fn handle_error(&mut self, complaint: Complaint, quoted: &[u8]) -> Option<()> {
        let (header, datagram) = IpHeader::parse(quoted)?;
        let (fields, payload) = datagram.split_at_checked(DATAGRAM_HEADER_BYTES)?;
        let ends = |local, remote| {
            (SocketAddr::new(header.source, local), SocketAddr::new(header.destination, remote))
        };
        let (local, remote) = ends(u16_at(fields, 0), u16_at(fields, 2));
        let (now, (error, _)) = (complaint.packet.arrival, complaint.meaning);
        if error == Error::MessageTooLong
            && self.routing.is_own(header.source)
            && self.routing.lower_path_mtu(now, header.destination, complaint.mtu)
        {
            self.follow_path_mtu(now, header.destination);
        }
        match header.protocol {
            wire::TCP if error == Error::MessageTooLong => None,
            wire::TCP => {
                let sequence = u32::from(u16_at(fields, 4)) << 16 | u32::from(u16_at(fields, 6));
                let id = self.find_connection(local, remote)?;
                self.sockets[id].connection().filter(|it| it.has_in_flight(sequence))?;
                self.drive(now, id, |connection, context| connection.on_unreachable(context, error))
            }
            wire::UDP => self.tell_sender(complaint, Protocol::Udp, (local, remote), payload),
            _ if fields[..2] == version_of(header.source).echo_request => {
                self.tell_sender(complaint, Protocol::Ping, ends(u16_at(fields, 4), 0), datagram)
            }
            _ => None,
        }
    }

    fn tell_sender(
        &mut self,
        Complaint { packet, kind: [icmp_type, code], meaning: (error, is_final), mtu }: Complaint,
        protocol: Protocol,
        (local, remote): (SocketAddr, SocketAddr),
        payload: &[u8],
    ) -> Option<()> {
        let offender = packet.source.ip();
        let id = self.find_receiver(protocol, local, remote, self.arrival)?;
        let socket = &mut self.sockets[id];
        let (destination, is_connected) = (socket.export(remote), socket.remote.is_some());
        let (receive_queue, options) = socket.receive_queue().ok()?;
        if !options.queue_errors.towards(offender) {
            // Without the queue, the user couldn't tell which peer is meant. A host may yet come back.
            (is_connected && is_final).then_some(())?;
        } else if receive_queue.reserve(options, payload.len()) {
            let payload = payload.to_vec();
            let origin = Origin::Icmp { offender, icmp_type, code, mtu, packet };
            receive_queue.errors.push_back(QueuedError { error, origin, destination, payload });
        }
        socket.user_events.error = Some(error);
        self.announce(id, Events::ERROR);
        Some(())
    }
}

/// An ICMP error.
#[derive(Clone, Copy)]
struct Complaint {
    packet: Incoming,
    kind: [u8; 2],
    /// The error, and whether it is final.
    meaning: (Error, bool),
    mtu: u32,
}

pub(super) fn joined(header: &IpHeader, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    header.emit(&mut packet, payload.len());
    packet.extend_from_slice(payload);
    packet
}
