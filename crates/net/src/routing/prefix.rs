//! A network: an address, and how many of its leading bits count.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    pub address: IpAddr,
    /// At most as many as the address has.
    pub bits: u8,
}

impl Prefix {
    /// The network of `bits` bits that `address` is in.
    pub fn around(address: IpAddr, bits: u8) -> Self {
        Self { address: with_bits(address, leading_bits(address) & mask(bits)), bits }
    }

    pub fn host(address: IpAddr) -> Self {
        Self { address, bits: if address.is_ipv4() { 32 } else { 128 } }
    }

    pub fn contains(self, address: IpAddr) -> bool {
        address.is_ipv4() == self.address.is_ipv4()
            && (leading_bits(address) ^ leading_bits(self.address)) & mask(self.bits) == 0
    }

    /// The highest address in it.
    pub fn last(self) -> IpAddr {
        with_bits(self.address, leading_bits(self.address) | !mask(self.bits))
    }

    pub fn netmask(self) -> IpAddr {
        with_bits(self.address, mask(self.bits))
    }
}

/// An address as a number whose highest bit is the address's first, in either family.
pub(super) fn leading_bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
        IpAddr::V6(address) => address.to_bits(),
    }
}

/// The inverse of [`leading_bits`], in the family of `model`.
fn with_bits(model: IpAddr, bits: u128) -> IpAddr {
    match model {
        IpAddr::V4(_) => Ipv4Addr::from_bits((bits >> 96) as u32).into(),
        IpAddr::V6(_) => Ipv6Addr::from_bits(bits).into(),
    }
}

fn mask(bits: u8) -> u128 {
    !u128::MAX.checked_shr(bits.into()).unwrap_or(0)
}

/// Whether an address means something only on one link, or only on one interface: RFC 4007.
pub fn has_link_scope(address: Ipv6Addr) -> bool {
    address.is_unicast_link_local() || (address.is_multicast() && address.segments()[0] & 0xf <= 2)
}

pub(super) fn is_link_local(address: IpAddr) -> bool {
    matches!(address, IpAddr::V6(address) if address.is_unicast_link_local())
}
