//! IPv4 (RFC 791) and IPv6 (RFC 8200) headers, as one type.

use alloc::vec::Vec;
use core::net::IpAddr;

use tidelock_protocol::packet::V6_FRAGMENT;

use super::{array_at, put, u16_at, u32_at};

const V4_BYTES: usize = 20;
const V6_BYTES: usize = 40;
const V6_FRAGMENT_BYTES: usize = 8;
const V4_DONT_FRAGMENT: u16 = 0x4000;
const V4_MORE_FRAGMENTS: u16 = 0x2000;

/// Both addresses are of one family.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IpHeader {
    pub source: IpAddr,
    pub destination: IpAddr,
    pub protocol: u8,
    pub traffic_class: u8,
    pub hop_limit: u8,
    pub fragment: Option<Fragment>,
    /// Whether a router may cut it into fragments: it is of IPv4, and lacks the bit that forbids that.
    pub may_fragment: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// IPv4 keeps the low 16 bits.
    pub identification: u32,
    /// A multiple of 8.
    pub offset_bytes: u16,
    pub more: bool,
}

impl IpHeader {
    /// The header and its payload. A packet that ICMP has quoted in part gives a short payload.
    pub fn parse(packet: &[u8]) -> Option<(Self, &[u8])> {
        match packet.first()? >> 4 {
            4 => Self::parse_v4(packet),
            6 => Self::parse_v6(packet),
            _ => None,
        }
    }

    /// The same for a packet of IPv4 whose sender has left it to the stack to fill in the length.
    pub fn parse_unfinished(packet: &[u8]) -> Option<(Self, &[u8])> {
        let mut fixed: [u8; V4_BYTES] = *packet.first_chunk()?;
        let payload =
            packet.get(usize::from(fixed[0] & 0xf) * 4..).filter(|_| fixed[0] & 0xf >= 5)?;
        put(&mut fixed, 0, [0x45]);
        put(&mut fixed, 2, (V4_BYTES as u16).to_be_bytes());
        Some((Self::parse_v4(&fixed)?.0, payload))
    }

    fn parse_v4(packet: &[u8]) -> Option<(Self, &[u8])> {
        let fixed: &[u8; V4_BYTES] = packet.first_chunk()?;
        let place = u16_at(fixed, 6) & !V4_DONT_FRAGMENT;
        let header = Self {
            source: array_at::<4>(fixed, 12).into(),
            destination: array_at::<4>(fixed, 16).into(),
            protocol: fixed[9],
            traffic_class: fixed[1],
            hop_limit: fixed[8],
            fragment: (place != 0).then(|| Fragment {
                identification: u16_at(fixed, 4).into(),
                offset_bytes: place << 3,
                more: place & V4_MORE_FRAGMENTS != 0,
            }),
            may_fragment: u16_at(fixed, 6) & V4_DONT_FRAGMENT == 0,
        };
        let start = (usize::from(fixed[0] & 0xf) * 4).max(V4_BYTES);
        Some((header, packet.get(start..usize::from(u16_at(fixed, 2)).min(packet.len()))?))
    }

    fn parse_v6(packet: &[u8]) -> Option<(Self, &[u8])> {
        let (fixed, rest) = packet.split_first_chunk::<V6_BYTES>()?;
        let payload = &rest[..usize::from(u16_at(fixed, 4)).min(rest.len())];
        let header = Self {
            source: array_at::<16>(fixed, 8).into(),
            destination: array_at::<16>(fixed, 24).into(),
            protocol: fixed[6],
            traffic_class: (u16_at(fixed, 0) >> 4) as u8,
            hop_limit: fixed[7],
            fragment: None,
            may_fragment: false,
        };
        if header.protocol != V6_FRAGMENT {
            return Some((header, payload));
        }
        let (extension, payload) = payload.split_first_chunk::<V6_FRAGMENT_BYTES>()?;
        let fragment = Fragment {
            identification: u32_at(extension, 4),
            offset_bytes: u16_at(extension, 2) & !7,
            more: extension[3] & 1 != 0,
        };
        Some((Self { protocol: extension[0], fragment: Some(fragment), ..header }, payload))
    }

    /// The length of the header of a whole packet to `destination`.
    pub const fn bytes_towards(destination: IpAddr) -> usize {
        if destination.is_ipv4() { V4_BYTES } else { V6_BYTES }
    }

    pub const fn bytes(&self) -> usize {
        let extended = self.destination.is_ipv6() && self.fragment.is_some();
        Self::bytes_towards(self.destination) + if extended { V6_FRAGMENT_BYTES } else { 0 }
    }

    /// Starts `packet` afresh with this header.
    pub fn emit(&self, packet: &mut Vec<u8>, payload_bytes: usize) {
        packet.clear();
        match (self.source, self.destination) {
            (IpAddr::V4(source), IpAddr::V4(destination)) => {
                let mut fixed = self.v4_fields(payload_bytes);
                put(&mut fixed, 12, source.octets());
                put(&mut fixed, 16, destination.octets());
                packet.extend_from_slice(&fixed);
            }
            _ => self.emit_v6(packet, payload_bytes),
        }
    }

    fn v4_fields(&self, payload_bytes: usize) -> [u8; V4_BYTES] {
        // A packet that can't be fragmented needs no identification: RFC 6864.
        // Nor does one that can, since our routers choose their own.
        let whole = if self.may_fragment { 0 } else { V4_DONT_FRAGMENT };
        let (identification, place) = self.fragment.map_or((0, whole), |fragment| {
            let more = if fragment.more { V4_MORE_FRAGMENTS } else { 0 };
            (fragment.identification as u16, fragment.offset_bytes >> 3 | more)
        });
        let mut fixed = [0; V4_BYTES];
        put(&mut fixed, 0, [0x45, self.traffic_class]);
        put(&mut fixed, 2, ((V4_BYTES + payload_bytes) as u16).to_be_bytes());
        put(&mut fixed, 4, identification.to_be_bytes());
        put(&mut fixed, 6, place.to_be_bytes());
        put(&mut fixed, 8, [self.hop_limit, self.protocol]);
        fixed
    }

    fn emit_v6(&self, packet: &mut Vec<u8>, payload_bytes: usize) {
        let next = if self.fragment.is_some() { V6_FRAGMENT } else { self.protocol };
        let mut fixed = [0; V6_BYTES];
        put(&mut fixed, 0, (0x6000 | u16::from(self.traffic_class) << 4).to_be_bytes());
        put(&mut fixed, 4, ((self.bytes() - V6_BYTES + payload_bytes) as u16).to_be_bytes());
        put(&mut fixed, 6, [next, self.hop_limit]);
        put(&mut fixed, 8, octets(self.source));
        put(&mut fixed, 24, octets(self.destination));
        packet.extend_from_slice(&fixed);
        if let Some(fragment) = self.fragment {
            packet.extend([self.protocol, 0]);
            packet.extend((fragment.offset_bytes | u16::from(fragment.more)).to_be_bytes());
            packet.extend(fragment.identification.to_be_bytes());
        }
    }
}

/// Cuts a `payload` for packets of at most `mtu` bytes. `whole` is its own place, since it may be a fragment already.
pub fn fragments(
    header: IpHeader,
    whole: Fragment,
    payload: &[u8],
    mtu: usize,
) -> impl Iterator<Item = (IpHeader, &[u8])> {
    let header_bytes = IpHeader { fragment: Some(whole), ..header }.bytes();
    let piece_bytes = (mtu.saturating_sub(header_bytes) & !7).max(8);
    payload.chunks(piece_bytes).enumerate().map(move |(index, piece)| {
        let offset = index * piece_bytes;
        let offset_bytes = whole.offset_bytes.wrapping_add(offset as u16);
        let more = whole.more || offset + piece.len() < payload.len();
        (IpHeader { fragment: Some(Fragment { offset_bytes, more, ..whole }), ..header }, piece)
    })
}

/// The packets that lie back to back in `bytes`.
pub fn packets_in(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    core::iter::from_fn(move || {
        let (header, _) = IpHeader::parse(bytes)?;
        bytes.split_off(..extent(&header, bytes).1.min(bytes.len()))
    })
}

/// Changes a packet whose header can be parsed. IPv4's header checksum stays as it is.
pub fn set_hop_limit(packet: &mut [u8], hop_limit: u8) {
    packet[if packet[0] >> 4 == 4 { 8 } else { 7 }] = hop_limit;
}

/// Where the payload begins in a packet that has this `header`, and how long the packet says that it is.
pub(super) fn extent(header: &IpHeader, packet: &[u8]) -> (usize, usize) {
    match header.source {
        IpAddr::V4(_) => {
            ((usize::from(packet[0] & 0xf) * 4).max(V4_BYTES), u16_at(packet, 2).into())
        }
        IpAddr::V6(_) => (header.bytes(), V6_BYTES + usize::from(u16_at(packet, 4))),
    }
}

pub(super) fn octets(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    }
}
