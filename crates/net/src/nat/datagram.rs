//! The addresses and ports of an IP datagram, as a NAT reads and rewrites them.

use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use crate::wire::icmp::version_of;
use crate::wire::{self, DATAGRAM_HEADER_BYTES, Flags, IpHeader, Segment, put, u16_at};

/// Where an echo message has its identifier, which stands for the port of the host that asks.
const ECHO_IDENTIFIER: usize = 4;

#[derive(Clone, Copy)]
pub struct Flow {
    pub protocol: u8,
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Udp,
    Tcp(Flags),
    EchoRequest,
    EchoReply,
    /// An ICMP error about a packet, from whichever router. Its flow is that of an answer to that packet.
    Error,
}

impl Flow {
    /// `None` if the datagram is of a kind that can't be translated.
    pub fn of(header: &IpHeader, payload: &[u8]) -> Option<Self> {
        let (fields, body) = payload.split_first_chunk::<DATAGRAM_HEADER_BYTES>()?;
        let (icmp, kind) = (version_of(header.source), [fields[0], fields[1]]);
        let (ports, identifier) =
            ([u16_at(fields, 0), u16_at(fields, 2)], u16_at(fields, ECHO_IDENTIFIER));
        let (role, [source, destination]) = match header.protocol {
            wire::UDP => (Role::Udp, ports),
            wire::TCP => (Role::Tcp(Segment::parse(payload)?.0.flags), ports),
            other if other != icmp.protocol => return None,
            _ if kind == icmp.echo_request => (Role::EchoRequest, [identifier, 0]),
            _ if kind == icmp.echo_reply => (Role::EchoReply, [0, identifier]),
            _ if icmp.error(kind).is_some() => return Self::of_error(header, body),
            _ => return None,
        };
        Some(Self {
            protocol: header.protocol,
            source: SocketAddr::new(header.source, source),
            destination: SocketAddr::new(header.destination, destination),
            role,
        })
    }

    fn of_error(header: &IpHeader, quoted: &[u8]) -> Option<Self> {
        let (cause, payload) = IpHeader::parse(quoted)?;
        let is_first = cause.fragment.is_none_or(|fragment| fragment.offset_bytes == 0);
        let fields = payload.first_chunk::<DATAGRAM_HEADER_BYTES>().filter(|_| is_first)?;
        // A quoted segment may end before its header does, and an error is never about another.
        let ports = match cause.protocol {
            _ if cause.source != header.destination => return None,
            wire::TCP | wire::UDP => [u16_at(fields, 0), u16_at(fields, 2)],
            _ if fields[..2] == version_of(cause.source).echo_request => {
                [u16_at(fields, ECHO_IDENTIFIER), 0]
            }
            _ => return None,
        };
        let (source, destination) =
            (SocketAddr::new(cause.source, ports[0]), SocketAddr::new(cause.destination, ports[1]));
        let protocol = cause.protocol;
        Some(Self { protocol, source: destination, destination: source, role: Role::Error })
    }

    /// Makes `packet` the datagram that this flow was read from, with the ends that the flow now has.
    pub fn rewrite(&self, header: IpHeader, payload: &[u8], packet: &mut Vec<u8>) {
        let Self { source, destination, .. } = *self;
        // An error from a router outside keeps that router's address.
        let is_same_source = self.role == Role::Error
            && Self::of(&header, payload).is_some_and(|old| old.source.ip() == source.ip());
        IpHeader {
            source: if is_same_source { header.source } else { source.ip() },
            destination: destination.ip(),
            ..header
        }
        .emit(packet, payload.len());
        packet.extend_from_slice(payload);
        let payload = &mut packet[header.bytes()..];
        match self.role {
            Role::Udp => put_udp_ports(payload, source, destination),
            Role::Tcp(_) => put_ports(payload, source, destination),
            Role::EchoRequest => put(payload, ECHO_IDENTIFIER, source.port().to_be_bytes()),
            Role::EchoReply => put(payload, ECHO_IDENTIFIER, destination.port().to_be_bytes()),
            Role::Error => {
                rewrite_quoted(&mut payload[DATAGRAM_HEADER_BYTES..], destination, source)
            }
        }
    }
}

fn put_ports(payload: &mut [u8], source: SocketAddr, destination: SocketAddr) {
    put(payload, 0, source.port().to_be_bytes());
    put(payload, 2, destination.port().to_be_bytes());
}

/// A datagram that came in fragments has a checksum, which would now be wrong.
fn put_udp_ports(payload: &mut [u8], source: SocketAddr, destination: SocketAddr) {
    put_ports(payload, source, destination);
    put(payload, 6, [0, 0]);
}

/// The header is changed in place, because its length is that of the datagram before it was cut short.
fn rewrite_quoted(quoted: &mut [u8], source: SocketAddr, destination: SocketAddr) {
    let Some((header, _)) = IpHeader::parse(quoted) else { return };
    let start =
        if source.is_ipv4() { usize::from(quoted[0] & 0xf).max(5) * 4 } else { header.bytes() };
    match (source.ip(), destination.ip()) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            put(quoted, 12, source.octets());
            put(quoted, 16, destination.octets());
        }
        (IpAddr::V6(source), IpAddr::V6(destination)) => {
            put(quoted, 8, source.octets());
            put(quoted, 24, destination.octets());
        }
        _ => unreachable!("a packet's addresses are of one family"),
    }
    match header.protocol {
        wire::UDP => put_udp_ports(&mut quoted[start..], source, destination),
        wire::TCP => put_ports(&mut quoted[start..], source, destination),
        _ => put(&mut quoted[start..], ECHO_IDENTIFIER, source.port().to_be_bytes()),
    }
    wire::fill_checksums(quoted);
}
