//! The messages by which hosts find the holder of an address: Neighbor Discovery's (RFC 4861, 4.3 and 4.4). They serve
//! for IPv4 too, with a mapped target, since a link carries only IP packets and so no ARP.

use alloc::vec::Vec;
use core::net::{IpAddr, Ipv6Addr};

use super::{ICMPV6, IpHeader, array_at, fill_checksums, put};

/// Tells these messages from any that a program sends, since no socket can set a flow label.
const FLOW_LABEL: [u8; 2] = [0x08, 0x06];
const FLOW_LABEL_OFFSET: usize = 2;
const PACKET_BYTES: usize = 64;
const SOLICITATION: u8 = 135;
const ADVERTISEMENT: u8 = 136;
const SOLICITED: u8 = 0x40;
const OVERRIDE: u8 = 0x20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DiscoveryKind {
    Question,
    Answer,
    /// Nobody has asked: a gratuitous ARP.
    Announcement,
}

#[derive(Clone, Copy)]
pub struct Discovery {
    pub kind: DiscoveryKind,
    /// The sender's link-local address, which stands for its hardware address.
    pub sender: Ipv6Addr,
    pub target: IpAddr,
}

impl Discovery {
    #[inline]
    pub fn is_in(packet: &[u8]) -> bool {
        packet.len() == PACKET_BYTES
            && packet[0] >> 4 == 6
            && array_at(packet, FLOW_LABEL_OFFSET) == FLOW_LABEL
    }

    pub fn parse(packet: &[u8]) -> Option<Self> {
        let (header, message) = IpHeader::parse(packet)?;
        let (IpAddr::V6(sender), ICMPV6) = (header.source, header.protocol) else { return None };
        let (fields, target) = message.split_first_chunk::<8>()?;
        let kind = match (fields[0], fields[4] & SOLICITED) {
            (SOLICITATION, _) => DiscoveryKind::Question,
            (ADVERTISEMENT, SOLICITED) => DiscoveryKind::Answer,
            (ADVERTISEMENT, _) => DiscoveryKind::Announcement,
            _ => return None,
        };
        Some(Self {
            kind,
            sender,
            target: Ipv6Addr::from(*target.first_chunk::<16>()?).to_canonical(),
        })
    }

    pub fn packet_to(self, destination: Ipv6Addr) -> Vec<u8> {
        let (icmp_type, flags) = match self.kind {
            DiscoveryKind::Question => (SOLICITATION, 0),
            DiscoveryKind::Answer => (ADVERTISEMENT, SOLICITED),
            DiscoveryKind::Announcement => (ADVERTISEMENT, OVERRIDE),
        };
        let header = IpHeader {
            source: self.sender.into(),
            destination: destination.into(),
            protocol: ICMPV6,
            traffic_class: 0,
            hop_limit: u8::MAX,
            fragment: None,
            may_fragment: false,
        };
        let mut packet = Vec::new();
        header.emit(&mut packet, PACKET_BYTES - header.bytes());
        put(&mut packet, FLOW_LABEL_OFFSET, FLOW_LABEL);
        packet.extend([icmp_type, 0, 0, 0, flags, 0, 0, 0]);
        packet.extend(super::ip::octets(self.target));
        fill_checksums(&mut packet);
        packet
    }
}
