//! The two records that a packet between hosts leaves: one at its source, and one at its
//! destination if it gets there. Source and sequence number tie them together.
//!
//! A multicast or broadcast leaves such a pair for each host that it is copied to. The copies follow
//! each other, in the order of their destinations, and share one crossing of the uplink.

use serde::{Deserialize, Serialize};

use super::DataHash;
use crate::packet::{ICMP, ICMPV6, TCP, UDP, V6_FRAGMENT};
use crate::{HostId, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent<'a> {
    pub destination: HostId,
    /// As in the envelope. A packet that is dropped takes a number too.
    pub sequence: u64,
    pub packet: Packet<'a>,
    /// `None` if it was dropped before the uplink.
    pub up: Option<Crossing>,
    pub dropped: Option<Dropped>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Received {
    pub source: HostId,
    /// See [`ports_of`].
    pub ports: [u16; 2],
    pub sequence: u64,
    /// Of the whole IP packet.
    pub length: u16,
    /// When it reached the downlink's queue.
    pub arrival: Instant,
    /// `None` if it was dropped before the downlink.
    pub down: Option<Crossing>,
    pub dropped: Option<Dropped>,
}

/// When a packet's first bit went onto a link, and when its last had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossing {
    pub start: Instant,
    pub end: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dropped {
    Loss,
    QueueFull,
    Partition,
    HostDown,
    NoRoute,
    /// A NAT would not pass it on.
    Nat,
    /// CoDel found that packets had been waiting too long.
    Codel,
}

impl Dropped {
    pub const ALL: [Self; 7] = [
        Self::Loss,
        Self::QueueFull,
        Self::Partition,
        Self::HostDown,
        Self::NoRoute,
        Self::Nat,
        Self::Codel,
    ];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Loss => "loss",
            Self::QueueFull => "queue_full",
            Self::Partition => "partition",
            Self::HostDown => "host_down",
            Self::NoRoute => "no_route",
            Self::Nat => "nat",
            Self::Codel => "codel",
        }
    }
}

/// What the trace keeps of an IP packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet<'a> {
    /// The IP header and, where there is one, the TCP or UDP header: whole 32-bit words.
    pub(super) headers: &'a [u8],
    pub(super) payload_bytes: u16,
    pub(super) payload_hash: DataHash,
    pub(super) payload: Option<&'a [u8]>,
}

/// IPv6 and TCP with every option.
pub(super) const MAX_HEADER_BYTES: usize = 100;

impl<'a> Packet<'a> {
    /// `bytes` is the whole IP packet.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let header_bytes = header_bytes(bytes).unwrap_or(0).min(MAX_HEADER_BYTES).min(bytes.len());
        let (headers, payload) = bytes.split_at(header_bytes & !3);
        let payload = &payload[..payload.len().min(usize::from(u16::MAX))];
        Self {
            headers,
            payload_bytes: payload.len() as u16,
            payload_hash: if payload.is_empty() { DataHash(0) } else { DataHash::of(payload) },
            payload: Some(payload),
        }
    }

    pub const fn headers(&self) -> &'a [u8] {
        self.headers
    }

    /// Of the whole IP packet.
    pub const fn length(&self) -> usize {
        self.headers.len() + self.payload_bytes as usize
    }

    pub const fn payload_bytes(&self) -> usize {
        self.payload_bytes as usize
    }

    pub const fn payload_hash(&self) -> DataHash {
        self.payload_hash
    }

    /// `None` in a trace that was stored without payloads.
    pub const fn payload(&self) -> Option<&'a [u8]> {
        self.payload
    }

    /// The hash that its own record has. See [`DataHash::MIN_DATA_BYTES`].
    #[inline]
    pub(super) fn shown_hash(&self) -> DataHash {
        let is_short = u64::from(self.payload_bytes) < DataHash::MIN_DATA_BYTES;
        if is_short { DataHash(0) } else { self.payload_hash }
    }

    /// Whether what follows the headers is the payload that was hashed.
    pub fn payload_is_intact(&self) -> bool {
        let shown = |payload_hash| Self { payload_hash, ..*self }.shown_hash().stored();
        let matches = |bytes| shown(DataHash::of(bytes)) == shown(self.payload_hash);
        self.payload.is_none_or(|bytes| bytes.is_empty() || matches(bytes))
    }
}

/// The source and destination ports of an IP packet, or zeros if it shows none.
#[inline]
pub fn ports_of(packet: &[u8]) -> [u16; 2] {
    let header = transport(packet).filter(|(_, protocol)| matches!(protocol, Some(TCP | UDP)));
    match header.and_then(|(start, _)| packet.get(start..)) {
        Some(&[a, b, c, d, ..]) => [[a, b], [c, d]].map(u16::from_be_bytes),
        _ => [0; 2],
    }
}

/// Where the transport header starts and which protocol it has, unless this is a later fragment.
#[inline]
pub(super) fn transport(bytes: &[u8]) -> Option<(usize, Option<u8>)> {
    let fixed: &[u8; 20] = bytes.first_chunk()?;
    if fixed[0] >> 4 == 6 {
        return Some((40, Some(fixed[6])));
    }
    let is_first_fragment = fixed[6] & 0x1f == 0 && fixed[7] == 0;
    Some((usize::from(fixed[0] & 0xf) * 4, is_first_fragment.then_some(fixed[9])))
}

fn header_bytes(bytes: &[u8]) -> Option<usize> {
    let (start, protocol) = transport(bytes)?;
    Some(match protocol {
        Some(TCP) => start + usize::from(bytes.get(start + 12)? >> 4) * 4,
        // An ICMP header and an IPv6 fragment header are as long as UDP's.
        Some(UDP | ICMP | ICMPV6 | V6_FRAGMENT) => start + 8,
        _ => start,
    })
}
