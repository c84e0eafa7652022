//! A host's interfaces as guests see them. Their tables are the IP stack's.

use core::net::IpAddr;

use linux_raw_sys::if_arp;
use linux_raw_sys::net::net_device_flags::*;
use tidelock_net::routing::{Address, Interface, InterfaceKind, Routing};
use tidelock_protocol::packet::MTU;

use super::{netlink, tunnel};
use crate::prelude::*;

/// Linux's `IFNAMSIZ`, which counts the final zero.
pub const NAME_BYTES: usize = 16;
/// Linux's `ETH_MIN_MTU`.
const MIN_MTU: u32 = 68;

/// Those that root may turn on and off, besides `IFF_UP`.
const SETTABLE_FLAGS: u32 = IFF_DEBUG as u32
    | IFF_NOTRAILERS as u32
    | IFF_NOARP as u32
    | IFF_DYNAMIC as u32
    | IFF_MULTICAST as u32
    | IFF_PORTSEL as u32
    | IFF_AUTOMEDIA as u32
    | IFF_PROMISC as u32
    | IFF_ALLMULTI as u32;

pub fn routing(kernel: &Kernel) -> &Routing {
    kernel.network.stack.routing()
}

/// Changes the tables. The main loop then has [`pass_on_own_news`] announce that.
pub fn reconfigure<T>(kernel: &mut Kernel, change: impl FnOnce(&mut Routing) -> T) -> T {
    kernel.network.stack.reconfigure(kernel.now, change)
}

/// Tells programs what has happened to the interfaces: changes to the tables, and packets in tunnels.
#[inline]
pub fn pass_on_own_news(kernel: &mut Kernel) {
    pass_on_news(kernel, None);
}

/// The same, after a request that netlink has had from a port.
#[inline]
pub(super) fn pass_on_news(kernel: &mut Kernel, cause: Option<(&netlink::Request, u32)>) {
    if let Some(news) = kernel.network.stack.take_device_news() {
        netlink::announce(kernel, &news.changes, cause);
        tunnel::wake_readers(kernel, &news.readable);
    }
}

pub fn with_index(kernel: &Kernel, index: u32) -> Option<&Interface> {
    routing(kernel).interface(index)
}

pub fn named<'a>(kernel: &'a Kernel, name: &[u8]) -> Option<&'a Interface> {
    routing(kernel).interface_named(name)
}

/// Each address of one family with its interface, in the order of Linux's listings.
pub fn addresses(kernel: &Kernel, is_v4: bool) -> impl Iterator<Item = (&Interface, &Address)> {
    let routing = routing(kernel);
    let all = routing.interfaces().iter().flat_map(|interface| {
        routing.addresses_on(interface.index).map(move |address| (interface, address))
    });
    all.filter(move |(_, address)| address.local.is_ipv4() == is_v4 && is_callers(kernel, address))
}

/// A container sees no address of the others on its machine.
pub fn is_callers(kernel: &Kernel, address: &Address) -> bool {
    !kernel.network.stack.is_of_other_tenant(kernel.tenant_number(), address.local)
}

pub fn first_v4(kernel: &Kernel, index: u32) -> Option<IpAddr> {
    routing(kernel).addresses_on(index).map(|address| address.local).find(IpAddr::is_ipv4)
}

pub fn label<'a>(interface: &'a Interface, address: &'a Address) -> &'a str {
    address.label.as_ref().unwrap_or(&interface.name)
}

fn first_flags(interface: &Interface) -> u32 {
    match interface.kind {
        InterfaceKind::Loopback => IFF_LOOPBACK as u32,
        InterfaceKind::Ethernet => IFF_BROADCAST as u32 | IFF_MULTICAST as u32,
        InterfaceKind::Dummy => IFF_BROADCAST as u32 | IFF_NOARP as u32,
        InterfaceKind::Tunnel(_) => {
            IFF_POINTOPOINT as u32 | IFF_NOARP as u32 | IFF_MULTICAST as u32
        }
    }
}

pub fn flags(interface: &Interface) -> u32 {
    let up = if interface.is_up { IFF_UP as u32 } else { 0 };
    let running = if interface.is_running() { IFF_RUNNING as u32 | IFF_LOWER_UP as u32 } else { 0 };
    (first_flags(interface) ^ interface.toggled_flags) | up | running
}

pub fn is_point_to_point(interface: &Interface) -> bool {
    flags(interface) & IFF_POINTOPOINT as u32 != 0
}

pub fn hardware_type(interface: &Interface) -> u16 {
    (match interface.kind {
        InterfaceKind::Loopback => if_arp::ARPHRD_LOOPBACK,
        InterfaceKind::Ethernet | InterfaceKind::Dummy => if_arp::ARPHRD_ETHER,
        InterfaceKind::Tunnel(_) => if_arp::ARPHRD_NONE,
    }) as u16
}

/// A tunnel's is empty.
pub fn hardware_address(interface: &Interface) -> &[u8] {
    if is_point_to_point(interface) { &[] } else { &interface.hardware_address }
}

/// RFC 2863's number for it, and its name under `/sys`.
pub fn operational_state(interface: &Interface) -> (u8, &'static str) {
    match interface.kind {
        _ if !interface.is_running() => (2, "down"),
        InterfaceKind::Ethernet => (6, "up"),
        _ => (0, "unknown"),
    }
}

/// One thing that root may change about an interface, by netlink or by an ioctl.
pub enum Edit<'a> {
    Flags(u32),
    Mtu(u32),
    QueuePackets(u32),
    Name(&'a [u8]),
    HardwareAddress(&'a [u8]),
    MakesLinkLocal(bool),
}

pub fn edit(kernel: &mut Kernel, index: u32, edit: Edit) -> Result<(), Errno> {
    let mut interface = with_index(kernel, index).ok_or(Errno::ENODEV)?.clone();
    match edit {
        Edit::Flags(flags) => {
            interface.is_up = flags & IFF_UP as u32 != 0;
            interface.toggled_flags = (flags ^ first_flags(&interface)) & SETTABLE_FLAGS;
        }
        Edit::Mtu(mtu) => {
            let most = match interface.kind {
                InterfaceKind::Ethernet => MTU as u32,
                InterfaceKind::Tunnel(_) => u16::MAX.into(),
                InterfaceKind::Loopback | InterfaceKind::Dummy => i32::MAX as u32,
            };
            interface.mtu =
                Some(mtu).filter(|mtu| (MIN_MTU..=most).contains(mtu)).ok_or(Errno::EINVAL)?;
        }
        Edit::QueuePackets(packets) => interface.queue_packets = packets,
        Edit::Name(name) if name == interface.name.as_bytes() => {}
        Edit::Name(_) if interface.is_up => return Err(Errno::EBUSY),
        Edit::Name(name) => interface.name = free_name(kernel, name)?.into(),
        Edit::HardwareAddress(_) if is_point_to_point(&interface) => return Err(Errno::EOPNOTSUPP),
        Edit::HardwareAddress(address) => {
            let address = *address.first_chunk().ok_or(Errno::EINVAL)?;
            let is_unicast = address[0] & 1 == 0 && address != [0; 6];
            interface.hardware_address =
                is_unicast.then_some(address).ok_or(Errno::EADDRNOTAVAIL)?;
        }
        Edit::MakesLinkLocal(makes) => interface.settings.makes_link_local = makes,
    }
    reconfigure(kernel, |routing| routing.change_interface(index, |old| *old = interface));
    Ok(())
}

/// Checks a name for an interface, and gives a `%d` in it the lowest free number: Linux's `dev_get_valid_name`.
pub fn free_name(kernel: &Kernel, asked: &[u8]) -> Result<String, Errno> {
    let is_barred = |byte: &u8| b"/:".contains(byte) || byte.is_ascii_whitespace();
    let is_valid = (1..NAME_BYTES).contains(&asked.len()) && !asked.iter().any(is_barred);
    let asked = str::from_utf8(asked).ok().filter(|name| is_valid && ![".", ".."].contains(name));
    let is_free = |name: &String| named(kernel, name.as_bytes()).is_none();
    match asked.ok_or(Errno::EINVAL)? {
        name if !name.contains('%') => Some(name.into()).filter(is_free).ok_or(Errno::EEXIST),
        pattern if pattern.matches('%').count() == 1 && pattern.contains("%d") => {
            let name =
                (0_u32..).map(|number| pattern.replace("%d", &format!("{number}"))).find(is_free);
            name.filter(|name| name.len() < NAME_BYTES).ok_or(Errno::ENFILE)
        }
        _ => Err(Errno::EINVAL),
    }
}
