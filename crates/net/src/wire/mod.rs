//! Packets as bytes. Parsers take anything and never panic; emitters leave checksums zero.

mod checksum;
mod discovery;
pub(crate) mod icmp;
mod ip;
mod offload;
mod tcp;

pub use tidelock_protocol::packet::{ICMP, ICMPV6, TCP, UDP};

pub use self::checksum::{fill_checksum_at, fill_checksums, has_valid_checksum, verified};
pub use self::discovery::{Discovery, DiscoveryKind};
pub use self::ip::{Fragment, IpHeader, fragments, packets_in, set_hop_limit};
pub use self::offload::segments;
pub use self::tcp::{
    Flags, MAX_SACK_BLOCKS, Segment, TCP_FIXED_BYTES, TCP_HEADER_BYTES, Timestamps,
};

/// The length of UDP's header, and of ICMP's.
pub const DATAGRAM_HEADER_BYTES: usize = 8;

/// The big-endian field at `offset`, which the caller has checked to be there.
pub(crate) fn u16_at(bytes: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes(array_at(bytes, offset))
}

fn u32_at(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(array_at(bytes, offset))
}

fn array_at<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the length was checked")
}

pub(crate) fn put<const N: usize>(bytes: &mut [u8], offset: usize, field: [u8; N]) {
    bytes[offset..offset + N].copy_from_slice(&field);
}
