//! The numbers of ICMP (RFC 792) and ICMPv6 (RFC 4443), which are all that the two differ in.

use core::net::IpAddr;

use super::{ICMP, ICMPV6};
use crate::Error;

/// A message's first two bytes are its type and code.
pub struct IcmpVersion {
    pub protocol: u8,
    pub echo_request: [u8; 2],
    pub echo_reply: [u8; 2],
    pub port_unreachable: [u8; 2],
    pub host_unreachable: [u8; 2],
    pub network_unreachable: [u8; 2],
    pub prohibited: [u8; 2],
    pub time_exceeded: [u8; 2],
    /// Its second word is the MTU.
    pub too_big: [u8; 2],
    /// The longest packet that carries an error.
    pub error_bytes: usize,
}

const V4: IcmpVersion = IcmpVersion {
    protocol: ICMP,
    echo_request: [8, 0],
    echo_reply: [0, 0],
    port_unreachable: [3, 3],
    host_unreachable: [3, 1],
    network_unreachable: [3, 0],
    prohibited: [3, 13],
    time_exceeded: [11, 0],
    too_big: [3, 4],
    error_bytes: 576,
};

const V6: IcmpVersion = IcmpVersion {
    protocol: ICMPV6,
    echo_request: [128, 0],
    echo_reply: [129, 0],
    port_unreachable: [1, 4],
    host_unreachable: [1, 3],
    network_unreachable: [1, 0],
    prohibited: [1, 1],
    time_exceeded: [3, 0],
    too_big: [2, 0],
    error_bytes: 1280,
};

impl IcmpVersion {
    /// What a message of this `kind` tells a sender, if it is an error, and whether that is final: Linux's
    /// `icmp_err_convert` and `icmpv6_err_convert`.
    pub fn error(&self, kind: [u8; 2]) -> Option<(Error, bool)> {
        let is_v4 = self.protocol == ICMP;
        Some(match kind {
            _ if kind == self.port_unreachable => (Error::ConnectionRefused, true),
            _ if kind == self.too_big => (Error::MessageTooLong, true),
            _ if kind == self.network_unreachable => (Error::NetworkUnreachable, false),
            [3, 2] if is_v4 => (Error::ProtocolUnavailable, true),
            [3, 6 | 9] if is_v4 => (Error::NetworkUnreachable, true),
            [3, 10 | 13..=15] if is_v4 => (Error::HostUnreachable, true),
            [1, 1 | 5 | 6] if !is_v4 => (Error::AccessDenied, true),
            [kind, _] if kind == self.host_unreachable[0] || kind == self.time_exceeded[0] => {
                (Error::HostUnreachable, false)
            }
            _ => return None,
        })
    }
}

pub fn version_of(address: IpAddr) -> &'static IcmpVersion {
    if address.is_ipv4() { &V4 } else { &V6 }
}
