//! `sockaddr_in` and `sockaddr_in6`.

use core::net::{IpAddr, SocketAddr};

use linux_raw_sys::net::{AF_INET, AF_INET6, AF_UNSPEC};
use tidelock_net::{Family, has_link_scope};
use zerocopy::network_endian::U16;

use crate::prelude::*;
use crate::socket::Address;
use crate::socket::message::family_of;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SockAddrIn {
    family: u16,
    port: U16,
    address: [u8; 4],
    padding: [u8; 8],
}

/// Without the scope, which RFC 2133's callers don't pass.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SockAddrIn6 {
    family: u16,
    port: U16,
    flow: u32,
    address: [u8; 16],
}

pub fn encode(address: SocketAddr) -> Address {
    encode_on(address, || tidelock_net::ETHERNET_INDEX)
}

/// `interface` gives the index that goes with an address that has the scope of a link.
pub fn encode_on(address: SocketAddr, interface: impl FnOnce() -> u32) -> Address {
    let port = address.port().into();
    match address.ip() {
        IpAddr::V4(ip) => {
            let v4 =
                SockAddrIn { family: AF_INET as u16, port, address: ip.octets(), padding: [0; 8] };
            Address::from_slice(v4.as_bytes())
        }
        IpAddr::V6(ip) => {
            let v6 = SockAddrIn6 { family: AF_INET6 as u16, port, flow: 0, address: ip.octets() };
            let mut bytes = Address::from_slice(v6.as_bytes());
            let scope = if has_link_scope(ip) { interface() } else { 0 };
            bytes.extend_from_slice(scope.as_bytes());
            bytes
        }
    }
}

/// Reads the bytes as `family` lays them out, whatever they say that they are.
fn read_as(family: Family, bytes: &[u8]) -> Result<SocketAddr, Errno> {
    let address = match family {
        Family::V4 => {
            SockAddrIn::read_from_prefix(bytes).ok().map(|(it, _)| (it.address.into(), it.port))
        }
        Family::V6 => {
            SockAddrIn6::read_from_prefix(bytes).ok().map(|(it, _)| (it.address.into(), it.port))
        }
    };
    address.map(|(ip, port)| SocketAddr::new(ip, port.get())).ok_or(Errno::EINVAL)
}

pub fn decode(family: Family, bytes: &[u8]) -> Result<SocketAddr, Errno> {
    let address = read_as(family, bytes)?;
    match (family, family_of(bytes)?) {
        (Family::V4, AF_INET) | (Family::V6, AF_INET6) => Ok(address),
        _ => Err(Errno::EAFNOSUPPORT),
    }
}

/// For `bind`, where old programs leave the family out of IPv4's wildcard.
pub fn decode_local(family: Family, bytes: &[u8]) -> Result<SocketAddr, Errno> {
    let address = read_as(family, bytes)?;
    let is_wildcard = family == Family::V4 && address.ip().is_unspecified();
    if is_wildcard && family_of(bytes)? == AF_UNSPEC { Ok(address) } else { decode(family, bytes) }
}

/// For a datagram, which an IPv6 socket may also send to a plain IPv4 address.
pub fn decode_destination(family: Family, bytes: &[u8]) -> Result<SocketAddr, Errno> {
    match (family, family_of(bytes)?) {
        (_, AF_INET) | (Family::V4, AF_UNSPEC) => read_as(Family::V4, bytes),
        _ => decode(family, bytes),
    }
}

/// What `sin6_scope_id` says, if the address has the scope of a link: an interface's index, or zero.
pub fn scope_of(bytes: &[u8]) -> Option<u32> {
    let (SockAddrIn6 { family, address, .. }, rest) = SockAddrIn6::read_from_prefix(bytes).ok()?;
    let is_scoped = u32::from(family) == AF_INET6 && has_link_scope(address.into());
    is_scoped.then(|| u32::read_from_prefix(rest).map_or(0, |(index, _)| index))
}
