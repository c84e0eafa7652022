//! The two interfaces that every host has, as netlink and the ioctls report them.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use linux_raw_sys::if_arp;
use linux_raw_sys::net::net_device_flags::*;

pub use tidelock_net::{ETHERNET_INDEX, LOOPBACK_INDEX};

use tidelock_protocol::world::{ipv6_for, link_local_for};

use crate::prelude::*;

pub const TRANSMIT_QUEUE_PACKETS: u32 = 1000;

/// The next hops of the default routes. They are link-local, since hosts may have every address of a /24.
pub const GATEWAY_V4: Ipv4Addr = Ipv4Addr::new(169, 254, 0, 1);
pub const GATEWAY_V6: Ipv6Addr = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 1);

const ARPHRD_ETHER: u16 = if_arp::ARPHRD_ETHER as u16;
const ARPHRD_LOOPBACK: u16 = if_arp::ARPHRD_LOOPBACK as u16;
const RUNNING: u32 = IFF_UP as u32 | IFF_RUNNING as u32 | IFF_LOWER_UP as u32;

#[derive(Clone, Copy)]
pub struct Interface {
    pub index: u32,
    pub name: &'static str,
    pub flags: u32,
    pub mtu: u32,
    pub hardware_type: u16,
    pub hardware_address: [u8; 6],
    pub v4: Ipv4Addr,
    pub v4_prefix_bits: u8,
    pub v6: Ipv6Addr,
    pub v6_prefix_bits: u8,
    pub secondary: Option<Ipv4Addr>,
}

impl Interface {
    pub fn is_loopback(&self) -> bool {
        self.index == LOOPBACK_INDEX
    }

    pub fn netmask(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(u32::MAX << (32 - self.v4_prefix_bits))
    }

    pub fn broadcast(&self) -> Option<Ipv4Addr> {
        (!self.is_loopback()).then(|| self.v4 | !self.netmask())
    }

    /// Each address, with the length of its prefix. The primary ones come first.
    pub fn addresses(&self) -> impl Iterator<Item = (IpAddr, u8)> + use<> {
        let Self { v4, v6, v4_prefix_bits, v6_prefix_bits, secondary, .. } = *self;
        let pairs = [(v4, v6)].into_iter().chain(secondary.map(|v4| (v4, ipv6_for(v4))));
        let link_local = (!self.is_loopback()).then(|| (link_local_for(v4).into(), 64));
        pairs
            .flat_map(move |(v4, v6)| [(v4.into(), v4_prefix_bits), (v6.into(), v6_prefix_bits)])
            .chain(link_local)
    }
}

pub fn all(kernel: &Kernel) -> [Interface; 2] {
    let (v4, v6) = kernel.network.stack.addresses();
    let [a, b, c, d] = v4.octets();
    let loopback = Interface {
        index: LOOPBACK_INDEX,
        name: "lo",
        flags: RUNNING | IFF_LOOPBACK as u32,
        mtu: tidelock_net::LOOPBACK_MTU as u32,
        hardware_type: ARPHRD_LOOPBACK,
        hardware_address: [0; 6],
        v4: Ipv4Addr::LOCALHOST,
        v4_prefix_bits: 8,
        v6: Ipv6Addr::LOCALHOST,
        v6_prefix_bits: 128,
        secondary: None,
    };
    let ethernet = Interface {
        index: ETHERNET_INDEX,
        name: "eth0",
        flags: RUNNING | IFF_BROADCAST as u32 | IFF_MULTICAST as u32,
        mtu: tidelock_protocol::packet::MTU as u32,
        hardware_type: ARPHRD_ETHER,
        // Locally administered, and as unique as the host's address.
        hardware_address: [2, 0, a, b, c, d],
        v4,
        v4_prefix_bits: 24,
        v6,
        v6_prefix_bits: 64,
        secondary: kernel.plan.network.secondary_address,
    };
    [loopback, ethernet]
}

pub fn with_index(kernel: &Kernel, index: u32) -> Option<Interface> {
    all(kernel).into_iter().find(|interface| interface.index == index)
}

pub fn named(kernel: &Kernel, name: &[u8]) -> Option<Interface> {
    all(kernel).into_iter().find(|interface| interface.name.as_bytes() == name)
}

/// The interface that has `address` as its own.
pub fn owning(kernel: &Kernel, address: IpAddr) -> Option<Interface> {
    let [loopback, ethernet] = all(kernel);
    match address.is_loopback() {
        true => Some(loopback),
        false => ethernet.addresses().any(|(own, _)| own == address).then_some(ethernet),
    }
}
