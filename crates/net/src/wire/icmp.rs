//! The numbers of ICMP (RFC 792) and ICMPv6 (RFC 4443), which are all that the two differ in.

use core::net::IpAddr;

use super::{ICMP, ICMPV6};

/// A message's first two bytes are its type and code.
pub struct IcmpVersion {
    pub protocol: u8,
    pub echo_request: [u8; 2],
    pub echo_reply: [u8; 2],
    pub port_unreachable: [u8; 2],
    pub host_unreachable: [u8; 2],
    /// The longest packet that carries an error.
    pub error_bytes: usize,
}

const V4: IcmpVersion = IcmpVersion {
    protocol: ICMP,
    echo_request: [8, 0],
    echo_reply: [0, 0],
    port_unreachable: [3, 3],
    host_unreachable: [3, 1],
    error_bytes: 576,
};

const V6: IcmpVersion = IcmpVersion {
    protocol: ICMPV6,
    echo_request: [128, 0],
    echo_reply: [129, 0],
    port_unreachable: [1, 4],
    host_unreachable: [1, 3],
    error_bytes: 1280,
};

pub fn version_of(address: IpAddr) -> &'static IcmpVersion {
    if address.is_ipv4() { &V4 } else { &V6 }
}
