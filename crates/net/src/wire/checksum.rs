//! The Internet checksum (RFC 1071). No link corrupts a bit, so it is checked only where packets
//! can be mixed up or made up: after reassembly, and at a tunnel.

use core::net::IpAddr;

use super::ip::extent;
use super::{ICMP, ICMPV6, IpHeader, TCP, UDP, put, u16_at};

/// Fills in the checksums of a packet. A fragment's transport checksum covers bytes that aren't
/// here, so it stays as it is.
pub fn fill_checksums(packet: &mut [u8]) {
    let Some((header, payload)) = IpHeader::parse(packet) else { return };
    let (start, _) = extent(&header, packet);
    let field = checksum_field(&header, payload).filter(|_| header.fragment.is_none());
    if let Some((offset, prefix)) = field {
        let (before, after) = (&payload[..offset], &payload[offset + 2..]);
        let checksum = match finish(prefix + sum(before) + sum(after)) {
            // To UDP, zero means that there is no checksum.
            0 if header.protocol == UDP => 0xffff,
            checksum => checksum,
        };
        put(packet, start + offset, checksum.to_be_bytes());
    }
    if header.source.is_ipv4() {
        put(packet, 10, finish(sum(&packet[..10]) + sum(&packet[12..start])).to_be_bytes());
    }
}

/// The header of a packet that is whole and has the right checksums, and the packet without any padding.
pub fn verified(packet: &[u8]) -> Option<(IpHeader, &[u8])> {
    let (header, payload) = IpHeader::parse(packet)?;
    let (start, length) = extent(&header, packet);
    let has_sound_header =
        header.source.is_ipv6() || packet[0] & 0xf >= 5 && finish(sum(&packet[..start])) == 0;
    let is_sound = header.fragment.is_some() || has_valid_checksum(&header, payload);
    (has_sound_header && is_sound).then_some((header, packet.get(..length)?))
}

/// Whether the whole `payload` of a packet has the checksum that it claims.
pub fn has_valid_checksum(header: &IpHeader, payload: &[u8]) -> bool {
    checksum_field(header, payload).is_none_or(|(offset, prefix)| {
        let is_absent = header.protocol == UDP && u16_at(payload, offset) == 0;
        is_absent || finish(prefix + sum(payload)) == 0
    })
}

/// Where the payload has its checksum, and the sum of the pseudo-header that it covers.
fn checksum_field(header: &IpHeader, payload: &[u8]) -> Option<(usize, u64)> {
    let pseudo_header = pseudo_header_sum(header, payload);
    let field = match header.protocol {
        TCP => (16, pseudo_header),
        UDP => (6, pseudo_header),
        ICMP => (2, 0),
        ICMPV6 => (2, pseudo_header),
        _ => return None,
    };
    (field.0 + 2 <= payload.len()).then_some(field)
}

/// Fills in a checksum of the `payload` and its pseudo-header. Returns `None` if the `offset` lies outside.
pub fn fill_checksum_at(header: &IpHeader, payload: &mut [u8], offset: usize) -> Option<()> {
    payload.get_mut(offset..offset + 2)?.fill(0);
    let checksum = finish(pseudo_header_sum(header, payload) + sum(payload));
    put(payload, offset, checksum.to_be_bytes());
    Some(())
}

fn pseudo_header_sum(header: &IpHeader, payload: &[u8]) -> u64 {
    let addresses = address_sum(header.source) + address_sum(header.destination);
    addresses + u64::from(header.protocol) + payload.len() as u64
}

fn address_sum(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => sum(&address.octets()),
        IpAddr::V6(address) => sum(&address.octets()),
    }
}

/// Wider words give the same sum once it is folded: RFC 1071, 2 (C).
fn sum(bytes: &[u8]) -> u64 {
    let ((words, rest), mut last) = (bytes.as_chunks::<4>(), [0; 4]);
    last[..rest.len()].copy_from_slice(rest);
    let word = |word: &[u8; 4]| u64::from(u32::from_be_bytes(*word));
    words.iter().map(word).sum::<u64>() + word(&last)
}

fn finish(mut sum: u64) -> u16 {
    while sum > 0xffff {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    !(sum as u16)
}
