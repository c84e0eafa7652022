//! Echo, and unreachable ports and hosts, in ICMP (RFC 792) and ICMPv6 (RFC 4443).

use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use tidelock_protocol::Instant;

use super::Stack;
use super::input::reply_to;
use super::ports::Claim;
use crate::tcp::Connection;
use crate::wire::icmp::version_of;
use crate::wire::{self, DATAGRAM_HEADER_BYTES, IpHeader, u16_at};
use crate::{Error, Events, Incoming, Origin, Protocol, QueuedError, SocketId};

pub fn protocol(address: IpAddr) -> u8 {
    version_of(address).protocol
}

const IPTOS_TOS_MASK: u8 = 0x1e;
const IPTOS_PREC_INTERNETCONTROL: u8 = 0xc0;

impl Stack {
    pub(super) fn send_echo(
        &mut self,
        id: SocketId,
        header: IpHeader,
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
            header,
            [&[fields[0], 0, 0, 0, high, low, fields[6], fields[7]], data],
        );
        Ok(())
    }

    /// Raw sockets all have their protocol's number as their port, as on Linux.
    pub(super) fn attach_raw(&mut self, id: SocketId, address: IpAddr) {
        let socket = &mut self.sockets[id];
        socket.bound = SocketAddr::new(address, protocol(address).into());
        socket.local = socket.bound;
        self.set_claim(id, Some(Claim::Receiving));
    }

    pub(super) fn send_raw(
        &mut self,
        id: SocketId,
        header: IpHeader,
        message: &[u8],
    ) -> Result<(), Error> {
        message.first_chunk::<4>().ok_or(Error::Invalid)?;
        self.emit_datagram(id, header, [&[], message]);
        Ok(())
    }

    fn deliver_raw(&mut self, now: Instant, header: &IpHeader, message: &[u8]) {
        let local = SocketAddr::new(header.destination, header.protocol.into());
        let remote = SocketAddr::new(header.source, 0);
        for id in self.receivers(Protocol::RawIcmp, local, remote).collect::<Vec<_>>() {
            if self.sockets[id].remote.is_none_or(|peer| peer.ip() == header.source) {
                let mut packet = Vec::new();
                header.emit(&mut packet, message.len());
                packet.extend_from_slice(message);
                wire::fill_checksums(&mut packet);
                let hidden = if header.source.is_ipv4() { 0 } else { header.bytes() };
                self.deliver(now, id, header, remote, &packet[hidden..]);
            }
        }
    }

    pub(super) fn send_port_unreachable(&mut self, header: &IpHeader, datagram: &[u8]) {
        let kind = version_of(header.source).port_unreachable;
        self.send_error(header.destination, kind, header, datagram);
    }

    /// Nobody has answered for the destination of `packet`, which this host has sent.
    pub(crate) fn report_host_unreachable(&mut self, now: Instant, packet: &[u8]) {
        let Some((mut header, datagram)) = IpHeader::parse(packet) else { return };
        if header.fragment.take().is_none_or(|fragment| fragment.offset_bytes == 0) {
            let kind = version_of(header.source).host_unreachable;
            self.send_error(header.source, kind, &header, datagram);
            self.run_loopback(now);
        }
    }

    fn send_error(
        &mut self,
        source: IpAddr,
        [kind, code]: [u8; 2],
        header: &IpHeader,
        datagram: &[u8],
    ) {
        let version = version_of(header.source);
        let mut quoted = Vec::new();
        header.emit(&mut quoted, datagram.len());
        quoted.extend_from_slice(datagram);
        wire::fill_checksums(&mut quoted);
        quoted.truncate(version.error_bytes - header.bytes() - DATAGRAM_HEADER_BYTES);
        let traffic_class = if source.is_ipv4() {
            header.traffic_class & IPTOS_TOS_MASK | IPTOS_PREC_INTERNETCONTROL
        } else {
            0
        };
        let reply =
            IpHeader { source, traffic_class, protocol: version.protocol, ..reply_to(header) };
        self.emit(reply, [&[kind, code, 0, 0, 0, 0, 0, 0], &quoted], None);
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
            if let Some(id) = self.find_receiver(Protocol::Ping, local, remote) {
                self.deliver(now, id, header, remote, message);
            }
        } else if [version.port_unreachable, version.host_unreachable].contains(&kind) {
            let packet =
                self.incoming(now, header, SocketAddr::new(header.source, 0), message.len());
            if kind == version.port_unreachable {
                self.handle_unreachable(packet, (Error::ConnectionRefused, kind), body);
            } else {
                self.handle_unreachable(packet, (Error::HostUnreachable, kind), body);
                self.tell_connection(now, body);
            }
        }
    }

    /// As by Linux's defaults, a ping to a group is answered over IPv6 and ignored over IPv4.
    fn answer_echo(&mut self, header: &IpHeader, request: &[u8]) {
        let source = match header.source {
            _ if !self.addresses.is_group(header.destination) => header.destination,
            IpAddr::V4(_) => return,
            IpAddr::V6(asker) => self.addresses.v6_towards(asker).into(),
        };
        let reply = IpHeader { source, traffic_class: header.traffic_class, ..reply_to(header) };
        self.emit(reply, [&version_of(source).echo_reply, &request[2..]], None);
    }

    /// The segment that is `quoted` has found no host.
    fn tell_connection(&mut self, now: Instant, quoted: &[u8]) -> Option<()> {
        let (header, segment) =
            IpHeader::parse(quoted).filter(|(header, _)| header.protocol == wire::TCP)?;
        let ports = segment.get(..4)?;
        let local = SocketAddr::new(header.source, u16_at(ports, 0));
        let id =
            self.find_connection(local, SocketAddr::new(header.destination, u16_at(ports, 2)))?;
        self.drive(now, id, Connection::on_host_unreachable)
    }

    fn handle_unreachable(
        &mut self,
        packet: Incoming,
        (error, [icmp_type, code]): (Error, [u8; 2]),
        quoted: &[u8],
    ) -> Option<()> {
        let offender = packet.source.ip();
        let (header, datagram) =
            IpHeader::parse(quoted).filter(|(header, _)| header.protocol == wire::UDP)?;
        let (fields, payload) = datagram.split_at_checked(DATAGRAM_HEADER_BYTES)?;
        let local = SocketAddr::new(header.source, u16_at(fields, 0));
        let remote = SocketAddr::new(header.destination, u16_at(fields, 2));
        let id = self.find_receiver(Protocol::Udp, local, remote)?;
        let socket = &mut self.sockets[id];
        let (destination, is_connected) = (socket.export(remote), socket.remote.is_some());
        let (receive_queue, options) = socket.receive_queue().ok()?;
        if !options.queue_errors.towards(offender) {
            // Without the queue, the user couldn't tell which peer is meant. A host may yet come back.
            (is_connected && error == Error::ConnectionRefused).then_some(())?;
        } else if receive_queue.reserve(options, payload.len()) {
            let payload = payload.to_vec();
            let origin = Origin::Icmp { offender, icmp_type, code, packet };
            receive_queue.errors.push_back(QueuedError { error, origin, destination, payload });
        }
        socket.user_events.error = Some(error);
        self.announce(id, Events::ERROR);
        Some(())
    }
}
