//! The data that one host sent to the next: each TCP stream put together again, and each datagram by itself.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;
use std::rc::Rc;

use etherparse::{IpNumber, Ipv4HeaderSlice, Ipv6HeaderSlice, UdpHeader};
use tidelock_protocol::HostId;

use super::distance;
use super::payloads::{Payloads, Stored};
use crate::Result;
use crate::connections::Leg;
use crate::headers::{Headers, Transport};

/// A segment that is further from the end of a stream belongs to another connection.
const MAX_JUMP_BYTES: i64 = 16 << 20;

pub(super) struct Stream {
    pub leg: Leg,
    /// For TCP, the sequence number of the first byte.
    pub base: u32,
    pub bytes: Vec<u8>,
    /// Each with the bytes that it carried, in order of time.
    pub packets: Vec<(Stored, Range<usize>)>,
}

/// All those from one host to another.
pub(super) type Streams = Vec<Rc<Stream>>;

/// Some bytes on their way from one host to the next.
#[derive(Clone)]
pub(super) struct Piece {
    pub stream: Rc<Stream>,
    pub range: Range<usize>,
}

/// The addresses and the identification that the fragments of one datagram share.
type DatagramId = (IpAddr, IpAddr, u32);

impl Stream {
    fn add(&mut self, packet: Stored, start: usize, payload: &[u8]) {
        let range = start..start + payload.len();
        if !payload.is_empty() {
            self.bytes.resize(self.bytes.len().max(range.end), 0);
            self.bytes[range.clone()].copy_from_slice(payload);
            self.packets.push((packet, range));
        }
    }
}

impl Piece {
    /// A datagram arrives whole or not at all, so a part of one becomes all of it.
    pub fn as_delivered(&self) -> Self {
        let Stream { leg, bytes, .. } = &*self.stream;
        let range = if leg.is_tcp { self.range.clone() } else { 0..bytes.len() };
        Self { stream: self.stream.clone(), range }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.stream.bytes[self.range.clone()]
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let (own, others) = (&self.range, &other.range);
        Rc::ptr_eq(&self.stream, &other.stream) && own.start < others.end && others.start < own.end
    }

    /// The packets that carried any of it.
    pub fn packets(&self) -> impl Iterator<Item = &(Stored, Range<usize>)> {
        let packets = self.stream.packets.iter();
        packets
            .filter(|(_, carried)| carried.start < self.range.end && self.range.start < carried.end)
    }
}

/// If these are the `headers` of a fragment, returns its datagram, and its place in bytes within that.
fn fragment(headers: &[u8]) -> Option<(DatagramId, usize)> {
    if let Some((id, place, _)) = ipv6_fragment(headers) {
        return Some((id, place));
    }
    let ip = Ipv4HeaderSlice::from_slice(headers).ok().filter(|ip| ip.is_fragmenting_payload())?;
    let id = (ip.source_addr().into(), ip.destination_addr().into(), ip.identification().into());
    Some((id, usize::from(ip.fragments_offset().value()) * 8))
}

/// Returns a fragment's datagram, its place, and its protocol (RFC 8200, section 4.5). `etherparse` misreads the place.
fn ipv6_fragment(headers: &[u8]) -> Option<(DatagramId, usize, IpNumber)> {
    let ip = Ipv6HeaderSlice::from_slice(headers).ok()?;
    let &[protocol, _, high, low, number @ ..] = headers[ip.slice().len()..].first_chunk::<8>()?;
    let id = (ip.source_addr().into(), ip.destination_addr().into(), u32::from_be_bytes(number));
    let place = usize::from(u16::from_be_bytes([high, low]) & !7);
    (ip.next_header() == IpNumber::IPV6_FRAGMENTATION_HEADER).then_some((
        id,
        place,
        protocol.into(),
    ))
}

/// Returns a packet's headers and its data. The trace has the UDP header of IPv6's first fragment among its `payload`.
fn parse<'a>(headers: &[u8], payload: &'a [u8]) -> Option<(Headers, &'a [u8])> {
    let mut parsed = Headers::parse(headers)?;
    if !matches!(ipv6_fragment(headers), Some((_, 0, IpNumber::UDP))) {
        return Some((parsed, payload));
    }
    let (udp, data) = UdpHeader::from_slice(payload).ok()?;
    parsed.source.set_port(udp.source_port);
    parsed.destination.set_port(udp.destination_port);
    Some((Headers { transport: Transport::Udp, ..parsed }, data))
}

/// Returns the streams from one host to another.
pub(super) fn read(payloads: &Payloads, pair: [HostId; 2]) -> Result<Streams> {
    let (mut streams, mut latest) = (Vec::<Stream>::new(), BTreeMap::<Leg, usize>::new());
    // Only the first fragment of a datagram has ports, and others may overtake it.
    let (mut fragmented, mut later) = (BTreeMap::<DatagramId, Vec<usize>>::new(), Vec::new());
    payloads.read(pair, |packet, headers, payload| {
        let fragment = fragment(headers);
        if let Some((id, start @ UdpHeader::LEN..)) = fragment {
            later.push((id, packet, start - UdpHeader::LEN, payload.to_vec()));
        }
        let Some((headers, payload)) = parse(headers, payload) else { return };
        let Some(leg) = Leg::of(pair[0], pair[1], &headers) else { return };
        let base = if let Transport::Tcp(tcp) = headers.transport { tcp.sequence } else { 0 };
        let known = latest.get(&leg).and_then(|&place| {
            let Stream { base: first, bytes, .. } = &streams[place];
            let offset = i64::from(base.wrapping_sub(*first) as i32);
            ((offset - bytes.len() as i64).abs() < MAX_JUMP_BYTES).then_some((place, offset))
        });
        let (place, offset) = known.unwrap_or_else(|| {
            latest.extend(leg.is_tcp.then_some((leg, streams.len())));
            streams.push(Stream { leg, base, bytes: Vec::new(), packets: Vec::new() });
            (streams.len() - 1, 0)
        });
        // A retransmission may begin before the first byte that is known.
        let payload = payload.get((-offset).max(0) as usize..).unwrap_or_default();
        streams[place].add(packet, offset.max(0) as usize, payload);
        if let Some((id, _)) = fragment.filter(|_| !leg.is_tcp) {
            fragmented.entry(id).or_default().push(place);
        }
    })?;
    for (id, packet, start, payload) in later {
        // An identification is used again in time.
        let gap = |&place: &usize| distance(streams[place].packets[0].0.at, packet.at);
        if let Some(place) = fragmented.get(&id).into_iter().flatten().copied().min_by_key(gap) {
            streams[place].add(packet, start, &payload);
        }
    }
    Ok(streams.into_iter().map(Rc::new).collect())
}
