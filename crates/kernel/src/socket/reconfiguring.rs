//! The ioctls that change interfaces, addresses and routes. They are older than netlink, and `ifconfig` and `route` use them.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use linux_raw_sys::ioctl::*;
use linux_raw_sys::net::{AF_INET, AF_INET6};
use tidelock_net::Family;
use tidelock_net::routing::{Address, Insertion, NextHop, Prefix, Route, RouteKind, scope};

use super::inet::address;
use super::interfaces::{self, Edit, NAME_BYTES};
use super::ioctl::{IfReq, labelled};
use super::options::administer;
use crate::prelude::*;
use crate::user::text_of;

pub const REQUESTS: [u32; 12] = [
    SIOCADDRT,
    SIOCDELRT,
    SIOCSIFFLAGS,
    SIOCSIFADDR,
    SIOCDIFADDR,
    SIOCSIFNETMASK,
    SIOCSIFBRDADDR,
    SIOCSIFDSTADDR,
    SIOCSIFMTU,
    SIOCSIFHWADDR,
    SIOCSIFNAME,
    SIOCSIFTXQLEN,
];

pub const RTF_UP: u32 = 0x1;
pub const RTF_GATEWAY: u32 = 0x2;
pub const RTF_HOST: u32 = 0x4;
pub const RTF_REJECT: u32 = 0x200;

/// `struct in6_ifreq`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct In6IfReq {
    address: [u8; 16],
    prefix_bits: u32,
    index: u32,
}

/// The beginning of `struct rtentry`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct RtEntry {
    padding: u64,
    destination: [u8; 16],
    gateway: [u8; 16],
    mask: [u8; 16],
    flags: u16,
    more_padding: [u8; 22],
    /// One more than the route's.
    metric: u16,
    last_padding: [u8; 6],
    device: u64,
}

/// `struct in6_rtmsg`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct In6RtMsg {
    destination: [u8; 16],
    source: [u8; 16],
    gateway: [u8; 16],
    kind: u32,
    prefix_bits: u16,
    source_prefix_bits: u16,
    metric: u32,
    padding: [u32; 3],
    flags: u32,
    index: u32,
}

/// `family` is that of the socket.
pub fn perform(kernel: &mut Kernel, family: u32, request: u32, argument: u64) -> Result<()> {
    administer(kernel)?;
    match (request, family) {
        (SIOCADDRT | SIOCDELRT, AF_INET | AF_INET6) => {
            let read = if family == AF_INET { v4_route } else { v6_route };
            let route = read(kernel, request == SIOCADDRT, argument)?;
            Ok(interfaces::reconfigure(kernel, |routing| match request {
                SIOCADDRT => {
                    routing.add_route(route, Insertion { appends: false, ..Insertion::APPEND })
                }
                _ => routing.remove_route(&route, false),
            })?)
        }
        (SIOCSIFADDR | SIOCDIFADDR, AF_INET6) => {
            let In6IfReq { address, prefix_bits, index } =
                kernel.user.read(UserPtr::new(argument))?;
            let bits = u8::try_from(prefix_bits).ok().filter(|&bits| bits <= 128);
            let address = Address::new(index, address.into(), bits.ok_or(Errno::EINVAL)?);
            let ends = |it: &Address| (it.interface, it.local, it.prefix_bits);
            Ok(interfaces::reconfigure(kernel, |routing| match request {
                SIOCSIFADDR => routing.add_address(address, false),
                _ => routing.remove_address(|own| ends(own) == ends(&address)),
            })?)
        }
        (SIOCSIFADDR | SIOCSIFNETMASK | SIOCSIFBRDADDR | SIOCSIFDSTADDR, AF_INET) => {
            change_v4_address(kernel, request, &kernel.user.read(UserPtr::new(argument))?)
        }
        _ => edit_interface(kernel, request, &kernel.user.read(UserPtr::new(argument))?),
    }
}

fn edit_interface(kernel: &mut Kernel, request: u32, asked: &IfReq) -> Result<()> {
    let (number, _) = u32::read_from_prefix(&asked.value).expect("the value is longer");
    let (interface, alias) = labelled(kernel, text_of(&asked.name))?;
    let (index, is_alias) = (interface.index, interface.name.as_bytes() != text_of(&asked.name));
    let edit = match request {
        // To take an alias such as `eth0:1` down deletes its address.
        SIOCSIFFLAGS if is_alias => {
            let alias = alias.ok_or(Errno::EADDRNOTAVAIL)?.clone();
            let remove = |own: &Address| number & 1 == 0 && *own == alias;
            _ = interfaces::reconfigure(kernel, |routing| routing.remove_address(remove));
            return Ok(());
        }
        SIOCSIFFLAGS => Edit::Flags(number & 0xffff),
        SIOCSIFMTU => Edit::Mtu(number),
        SIOCSIFTXQLEN if number > i32::MAX as u32 => return Err(Errno::EINVAL.into()),
        SIOCSIFTXQLEN => Edit::QueuePackets(number),
        SIOCSIFNAME => Edit::Name(text_of(&asked.value[..NAME_BYTES - 1])),
        SIOCSIFHWADDR => Edit::HardwareAddress(&asked.value[2..]),
        _ => return Err(Errno::ENOTTY.into()),
    };
    Ok(interfaces::edit(kernel, index, edit)?)
}

fn v4_in(socket_address: &[u8]) -> Result<Ipv4Addr, Errno> {
    match address::decode(Family::V4, socket_address)?.ip() {
        IpAddr::V4(address) => Ok(address),
        IpAddr::V6(_) => Err(Errno::EAFNOSUPPORT),
    }
}

fn bits_of(mask: Ipv4Addr) -> Result<u8, Errno> {
    let bits = mask.to_bits().leading_ones();
    if bits == mask.to_bits().count_ones() { Ok(bits as u8) } else { Err(Errno::EINVAL) }
}

/// As Linux's `devinet_ioctl`, deletes the address that has the request's name, and adds it again as it should be.
fn change_v4_address(kernel: &mut Kernel, request: u32, asked: &IfReq) -> Result<()> {
    let (given, name) = (v4_in(&asked.value).map_err(|_| Errno::EINVAL)?, text_of(&asked.name));
    let (interface, old) = labelled(kernel, name)?;
    let is_point_to_point = interfaces::is_point_to_point(interface);
    let can_broadcast = !is_point_to_point && !interface.is_loopback();
    let usual_broadcast = |address: &Address| match address.network().last() {
        IpAddr::V4(last) if can_broadcast && address.prefix_bits < 31 => Some(last),
        _ => None,
    };
    let mut new = match old {
        _ if request == SIOCSIFADDR => {
            let bits = match given.octets()[0] {
                224..240 => return Err(Errno::EINVAL.into()),
                _ if is_point_to_point => 32,
                0..128 => 8,
                128..192 => 16,
                _ => 24,
            };
            let label =
                (name != interface.name.as_bytes()).then(|| String::from_utf8_lossy(name).into());
            let new = Address { label, ..Address::new(interface.index, given.into(), bits) };
            let new = Address { broadcast: usual_broadcast(&new), ..new };
            old.filter(|old| old.local == given).cloned().unwrap_or(new)
        }
        old => old.ok_or(Errno::EADDRNOTAVAIL)?.clone(),
    };
    match request {
        SIOCSIFNETMASK => {
            let is_usual = new.broadcast == usual_broadcast(&new);
            new.prefix_bits = bits_of(given)?;
            new.broadcast = if is_usual { usual_broadcast(&new) } else { new.broadcast };
        }
        SIOCSIFBRDADDR => new.broadcast = Some(given).filter(|given| !given.is_unspecified()),
        SIOCSIFDSTADDR => new.peer = given.into(),
        _ => {}
    }
    let old = old.cloned();
    if old.as_ref() != Some(&new) {
        interfaces::reconfigure(kernel, |routing| {
            _ = routing.remove_address(|own| Some(own) == old.as_ref());
            routing.add_address(new, false)
        })?;
    }
    Ok(())
}

/// Linux's `rtentry_to_fib_config`.
fn v4_route(kernel: &Kernel, is_new: bool, argument: u64) -> Result<Route> {
    let asked: RtEntry = kernel.user.read(UserPtr::new(argument))?;
    let has = |flag| u32::from(asked.flags) & flag != 0;
    let mask = Ipv4Addr::from(*asked.mask[4..].first_chunk::<4>().expect("it is longer"));
    let bits = if has(RTF_HOST) { 32 } else { bits_of(mask)? };
    let mut route = Route::to(Prefix { address: v4_in(&asked.destination)?.into(), bits });
    (route.metric, route.protocol) =
        (asked.metric.saturating_sub(1).into(), if is_new { Route::BY_BOOT } else { 0 });
    if has(RTF_REJECT) {
        return Ok(Route { kind: RouteKind::Unreachable, scope: scope::HOST, ..route });
    }
    if asked.device != 0 {
        let name: [u8; NAME_BYTES - 1] = kernel.user.read(UserPtr::new(asked.device))?;
        route.hop.interface = labelled(kernel, text_of(&name))?.0.index;
    }
    route.hop.gateway =
        v4_in(&asked.gateway).ok().filter(|it| !it.is_unspecified()).map(IpAddr::V4);
    route.scope = match (has(RTF_GATEWAY), route.hop.gateway) {
        (true, Some(_)) => scope::UNIVERSE,
        _ if !is_new => scope::NOWHERE,
        (true, None) => return Err(Errno::EINVAL.into()),
        (false, _) => scope::LINK,
    };
    Ok(route)
}

fn v6_route(kernel: &Kernel, _is_new: bool, argument: u64) -> Result<Route> {
    let asked: In6RtMsg = kernel.user.read(UserPtr::new(argument))?;
    let bits = u8::try_from(asked.prefix_bits).ok().filter(|&bits| bits <= 128);
    let bits = bits.filter(|_| asked.source_prefix_bits == 0).ok_or(Errno::EINVAL)?;
    let gateway = (asked.flags & RTF_GATEWAY != 0).then(|| Ipv6Addr::from(asked.gateway).into());
    Ok(Route {
        metric: asked.metric,
        kind: if asked.flags & RTF_REJECT == 0 {
            RouteKind::Unicast
        } else {
            RouteKind::Unreachable
        },
        hop: NextHop { gateway, ..NextHop::by(asked.index) },
        ..Route::to(Prefix { address: asked.destination.into(), bits })
    })
}
