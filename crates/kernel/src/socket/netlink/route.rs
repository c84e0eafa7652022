//! What routing netlink says of a host: its links, addresses and routes.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use linux_raw_sys::net::{AF_INET, AF_INET6, AF_UNSPEC};
use linux_raw_sys::netlink::rt_class_t::{RT_TABLE_LOCAL, RT_TABLE_MAIN};
use linux_raw_sys::netlink::rt_scope_t::{RT_SCOPE_HOST, RT_SCOPE_LINK, RT_SCOPE_UNIVERSE};
use linux_raw_sys::netlink::rtattr_type_t::{
    RTA_DST, RTA_GATEWAY, RTA_OIF, RTA_PREFSRC, RTA_TABLE,
};
use linux_raw_sys::netlink::*;
use tidelock_net::has_link_scope;
use tidelock_protocol::constants::{Table, feature, name_in};
use tidelock_protocol::table;
use tidelock_protocol::world::{IPV6_PREFIX, link_local_for};

use super::wire::{Record, Request};
use crate::prelude::*;
use crate::socket::interfaces::{self, GATEWAY_V4, GATEWAY_V6, Interface, TRANSMIT_QUEUE_PACKETS};
use crate::socket::options::administer;
use crate::socket::statistics;
use crate::user::text_of;

/// `ifinfomsg`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct IfInfoMsg {
    family: u16,
    hardware_type: u16,
    index: u32,
    flags: u32,
    changed: u32,
}

/// `ifaddrmsg`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct IfAddrMsg {
    family: u8,
    prefix_bits: u8,
    flags: u8,
    scope: u8,
    index: u32,
}

/// `rtmsg`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct RtMsg {
    family: u8,
    prefix_bits: u8,
    source_prefix_bits: u8,
    traffic_class: u8,
    table: u8,
    protocol: u8,
    scope: u8,
    kind: u8,
    flags: u32,
}

/// Every type of message that Linux has.
const MESSAGE_TYPES: Table = table![
    RTM_NEWLINK RTM_DELLINK RTM_GETLINK RTM_SETLINK RTM_NEWADDR RTM_DELADDR RTM_GETADDR RTM_NEWROUTE
    RTM_DELROUTE RTM_GETROUTE RTM_NEWNEIGH RTM_DELNEIGH RTM_GETNEIGH RTM_NEWRULE RTM_DELRULE
    RTM_GETRULE RTM_NEWQDISC RTM_DELQDISC RTM_GETQDISC RTM_NEWTCLASS RTM_DELTCLASS RTM_GETTCLASS
    RTM_NEWTFILTER RTM_DELTFILTER RTM_GETTFILTER RTM_NEWACTION RTM_DELACTION RTM_GETACTION
    RTM_NEWPREFIX RTM_NEWMULTICAST RTM_DELMULTICAST RTM_GETMULTICAST RTM_NEWANYCAST RTM_DELANYCAST
    RTM_GETANYCAST RTM_NEWNEIGHTBL RTM_GETNEIGHTBL RTM_SETNEIGHTBL RTM_NEWNDUSEROPT RTM_NEWADDRLABEL
    RTM_DELADDRLABEL RTM_GETADDRLABEL RTM_GETDCB RTM_SETDCB RTM_NEWNETCONF RTM_DELNETCONF
    RTM_GETNETCONF RTM_NEWMDB RTM_DELMDB RTM_GETMDB RTM_NEWNSID RTM_DELNSID RTM_GETNSID RTM_NEWSTATS
    RTM_GETSTATS RTM_SETSTATS RTM_NEWCACHEREPORT RTM_NEWCHAIN RTM_DELCHAIN RTM_GETCHAIN
    RTM_NEWNEXTHOP RTM_DELNEXTHOP RTM_GETNEXTHOP RTM_NEWLINKPROP RTM_DELLINKPROP RTM_GETLINKPROP
    RTM_NEWVLAN RTM_DELVLAN RTM_GETVLAN RTM_NEWNEXTHOPBUCKET RTM_DELNEXTHOPBUCKET
    RTM_GETNEXTHOPBUCKET RTM_NEWTUNNEL RTM_DELTUNNEL RTM_GETTUNNEL
];

/// Tables that are empty on a host like ours. Links are point to point, so there are no neighbours.
const EMPTY_TABLES: Table = table![
    RTM_GETNEIGH RTM_GETTCLASS RTM_GETTFILTER RTM_GETCHAIN RTM_GETMDB RTM_GETNSID RTM_GETNEXTHOP
];

/// Under `NETLINK_GET_STRICT_CHK`, what a request for a dump fills in narrows it.
pub fn answer(kernel: &mut Kernel, request: &Request, is_strict: bool) -> Result<Vec<Record>> {
    const LINK: u16 = RTM_GETLINK as u16;
    const ADDRESS: u16 = RTM_GETADDR as u16;
    const ROUTE: u16 = RTM_GETROUTE as u16;
    const MPLS: u32 = 28;
    const MULTICAST_ROUTING: u32 = 128;
    let all = interfaces::all(kernel);
    let family = request.body.first().map_or(AF_UNSPEC, |&family| family.into());
    // A family that has no such table of its own gets those of all the others.
    let is_choosy = matches!(family, AF_INET | AF_INET6 | MPLS | MULTICAST_ROUTING..);
    let is_asked = |address: IpAddr| !is_choosy || family == family_of(address).into();
    match (request.kind(), request.is_dump()) {
        (LINK, true) => Ok(all.iter().map(|it| link(kernel, it)).collect()),
        (LINK, false) => Ok(vec![link(kernel, &find_link(kernel, request)?)]),
        (ADDRESS, true) => {
            let index = if is_strict { request.fixed::<IfAddrMsg>()?.index } else { 0 };
            if index != 0 {
                interfaces::with_index(kernel, index).ok_or(Errno::ENODEV)?;
            }
            let chosen = all.into_iter().filter(|it| [0, it.index].contains(&index));
            let each = chosen.flat_map(|it| it.addresses().map(move |own| (it, own)));
            let mut asked = Vec::from_iter(each.filter(|(_, (address, _))| is_asked(*address)));
            asked.sort_by_key(|(_, (address, _))| address.is_ipv6());
            Ok(asked
                .into_iter()
                .map(|(it, (ip, prefix_bits))| address(&it, ip, prefix_bits))
                .collect())
        }
        (ROUTE, true) => {
            let asked = routes(all).filter(|route| is_asked(route.destination));
            let asked = asked.filter(|route| !is_strict || route.passes(request));
            Ok(asked.map(|route| route.record(0)).collect())
        }
        (ROUTE, false) => Ok(vec![find_route(kernel, request)?.record(RTM_F_CLONED)]),
        (kind, true) if name_in(EMPTY_TABLES, kind.into()).is_some() => Ok(Vec::new()),
        (kind, _) => {
            if kind % 4 != LINK % 4 {
                administer(kernel)?;
            }
            Err(Error::unsupported(
                feature("sendmsg", MESSAGE_TYPES, kind.into()),
                Errno::EOPNOTSUPP,
            ))
        }
    }
}

fn find_link(kernel: &Kernel, request: &Request) -> Result<Interface, Errno> {
    let name = request.attribute::<IfInfoMsg>(IFLA_IFNAME as u16);
    match request.fixed::<IfInfoMsg>()?.index {
        0 => interfaces::named(kernel, text_of(name.ok_or(Errno::EINVAL)?)),
        index => interfaces::with_index(kernel, index),
    }
    .ok_or(Errno::ENODEV)
}

fn link(kernel: &Kernel, interface: &Interface) -> Record {
    const UNKNOWN: u8 = 0;
    const UP: u8 = 6;
    let Interface { index, flags, hardware_type, .. } = *interface;
    let header = IfInfoMsg { family: 0, hardware_type, index, flags, changed: 0 };
    let (state, broadcast) = if interface.is_loopback() { (UNKNOWN, 0) } else { (UP, u8::MAX) };
    let counters = statistics::of_link(kernel, index);
    Record::new(RTM_NEWLINK as u16, &header)
        .with(IFLA_IFNAME as u16, label(interface).as_bytes())
        .with(IFLA_TXQLEN as u16, &TRANSMIT_QUEUE_PACKETS)
        .with(IFLA_OPERSTATE as u16, &state)
        .with(IFLA_MTU as u16, &interface.mtu)
        .with(IFLA_CARRIER as u16, &1_u8)
        .with(IFLA_ADDRESS as u16, &interface.hardware_address)
        .with(IFLA_BROADCAST as u16, &[broadcast; 6])
        .with(IFLA_STATS64 as u16, &counters)
        .with(IFLA_STATS as u16, &*Vec::from_iter(counters[..24].iter().map(|&it| it as u32)))
}

fn address(interface: &Interface, address: IpAddr, prefix_bits: u8) -> Record {
    let header = IfAddrMsg {
        family: family_of(address),
        prefix_bits,
        flags: IFA_F_PERMANENT as u8,
        scope: match address {
            _ if interface.is_loopback() => RT_SCOPE_HOST,
            IpAddr::V6(address) if address.is_unicast_link_local() => RT_SCOPE_LINK,
            _ => RT_SCOPE_UNIVERSE,
        } as u8,
        index: interface.index,
    };
    let mut record =
        Record::new(RTM_NEWADDR as u16, &header).with(IFA_ADDRESS as u16, &*octets(address));
    if let IpAddr::V4(v4) = address {
        record = record.with(IFA_LOCAL as u16, &*octets(address));
        if let Some(broadcast) = (Interface { v4, ..*interface }).broadcast() {
            record = record.with(IFA_BROADCAST as u16, &broadcast.octets());
        }
        record = record.with(IFA_LABEL as u16, label(interface).as_bytes());
    }
    let valid_for_ever = [u32::MAX, u32::MAX, 0, 0];
    record.with(IFA_FLAGS as u16, &IFA_F_PERMANENT).with(IFA_CACHEINFO as u16, &valid_for_ever)
}

struct Route {
    destination: IpAddr,
    prefix_bits: u8,
    interface: Interface,
    /// It leads to the host itself.
    is_local: bool,
    has_gateway: bool,
}

/// Only the default routes have a gateway. Packets take the same way with it or without.
fn routes([loopback, ethernet]: [Interface; 2]) -> impl Iterator<Item = Route> {
    let route = |destination, prefix_bits, interface, is_local| Route {
        destination,
        prefix_bits,
        interface,
        is_local,
        has_gateway: prefix_bits == 0,
    };
    let network = |interface: Interface| IpAddr::from(interface.v4 & interface.netmask());
    [
        route(Ipv4Addr::UNSPECIFIED.into(), 0, ethernet, false),
        route(network(ethernet), ethernet.v4_prefix_bits, ethernet, false),
        route(ethernet.v4.into(), 32, ethernet, true),
        route(network(loopback), loopback.v4_prefix_bits, loopback, true),
        route(Ipv6Addr::UNSPECIFIED.into(), 0, ethernet, false),
        route(IPV6_PREFIX.into(), ethernet.v6_prefix_bits, ethernet, false),
        route(link_local_for(Ipv4Addr::UNSPECIFIED).into(), 64, ethernet, false),
        route(loopback.v6.into(), 128, loopback, true),
        route(ethernet.v6.into(), 128, ethernet, true),
    ]
    .into_iter()
}

fn find_route(kernel: &Kernel, request: &Request) -> Result<Route, Errno> {
    let asked = request.attribute::<RtMsg>(RTA_DST as u16).unwrap_or(&[0; 16]);
    let (destination, prefix_bits) = match request.fixed::<RtMsg>()?.family.into() {
        AF_INET => (asked.first_chunk::<4>().map(|&it| IpAddr::from(it)), 32),
        AF_INET6 => (asked.first_chunk::<16>().map(|&it| IpAddr::from(it)), 128),
        _ => return Err(Errno::EOPNOTSUPP),
    };
    let destination = destination.ok_or(Errno::EINVAL)?;
    let is_local = interfaces::owning(kernel, destination).is_some();
    let [loopback, ethernet] = interfaces::all(kernel);
    let interface = if is_local { loopback } else { ethernet };
    let is_on_link = kernel.network.stack.is_group(destination)
        || routes([loopback, ethernet])
            .any(|route| !route.has_gateway && route.covers(destination));
    Ok(Route {
        destination,
        prefix_bits,
        interface,
        is_local,
        has_gateway: !is_local && !is_on_link,
    })
}

impl Route {
    /// Every prefix here is of whole bytes.
    fn covers(&self, address: IpAddr) -> bool {
        let prefix = &octets(self.destination)[..usize::from(self.prefix_bits / 8)];
        address.is_ipv4() == self.destination.is_ipv4() && octets(address).starts_with(prefix)
    }

    fn protocol(&self) -> u32 {
        if self.has_gateway { RTPROT_BOOT } else { RTPROT_KERNEL }
    }

    /// Its table and its type.
    fn class(&self) -> (u32, u32) {
        match self.is_local {
            true => (RT_TABLE_LOCAL as u32, RTN_LOCAL as u32),
            false => (RT_TABLE_MAIN as u32, RTN_UNICAST as u32),
        }
    }

    /// Whether it is all that a request for a dump names. No route is ever a cached one.
    fn passes(&self, request: &Request) -> bool {
        let (asked, (table, kind)) = (request.fixed::<RtMsg>().unwrap_or_default(), self.class());
        let number = |name| u32::read_from_bytes(request.attribute::<RtMsg>(name as u16)?).ok();
        let pairs = [
            (number(RTA_TABLE).unwrap_or(asked.table.into()), table),
            (number(RTA_OIF).unwrap_or(0), self.interface.index),
            (asked.kind.into(), kind),
            (asked.protocol.into(), self.protocol()),
        ];
        asked.flags & RTM_F_CLONED == 0
            && pairs.iter().all(|&(asked, own)| [0, own].contains(&asked))
    }

    fn record(&self, flags: u32) -> Record {
        let (table, kind) = self.class();
        let scope = match (self.is_local, self.has_gateway) {
            (true, _) => RT_SCOPE_HOST,
            (false, true) => RT_SCOPE_UNIVERSE,
            (false, false) => RT_SCOPE_LINK,
        };
        let header = RtMsg {
            family: family_of(self.destination),
            prefix_bits: self.prefix_bits,
            table: table as u8,
            protocol: self.protocol() as u8,
            scope: if self.destination.is_ipv4() { scope } else { RT_SCOPE_UNIVERSE } as u8,
            kind: kind as u8,
            flags,
            ..RtMsg::default()
        };
        let mut record = Record::new(RTM_NEWROUTE as u16, &header).with(RTA_TABLE as u16, &table);
        if self.prefix_bits > 0 {
            record = record.with(RTA_DST as u16, &*octets(self.destination));
        }
        if self.has_gateway {
            let gateway =
                if self.destination.is_ipv4() { GATEWAY_V4.into() } else { GATEWAY_V6.into() };
            record = record.with(RTA_GATEWAY as u16, &*octets(gateway));
        }
        let Interface { v4, v6, .. } = self.interface;
        let source = match self.destination {
            IpAddr::V4(_) => v4.into(),
            IpAddr::V6(to) if has_link_scope(to) && !self.is_local => link_local_for(v4).into(),
            IpAddr::V6(_) => v6.into(),
        };
        record
            .with(RTA_PREFSRC as u16, &*octets(source))
            .with(RTA_OIF as u16, &self.interface.index)
    }
}

fn label(interface: &Interface) -> String {
    format!("{}\0", interface.name)
}

fn family_of(address: IpAddr) -> u8 {
    (if address.is_ipv4() { AF_INET } else { AF_INET6 }) as u8
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(v4) => v4.octets().to_vec(),
        IpAddr::V6(v6) => v6.octets().to_vec(),
    }
}
