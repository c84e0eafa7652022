//! The options of levels `SOL_IP` and `SOL_IPV6`.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use linux_raw_sys::net::*;
use tidelock_net::{DEFAULT_HOP_LIMIT, Family, SocketId};
use tidelock_protocol::table;

use super::general::administer;
use super::{Level, Rule, Setting, bytes_of, configure, flag, number, value_of};
use crate::network::Network;
use crate::prelude::*;
use crate::socket::inet::{address, ancillary};
use crate::socket::interfaces;
use crate::socket::{Identity, Socket};

const HOP_LIMIT: i32 = DEFAULT_HOP_LIMIT as i32;
const PATH_MTU_MODES: Rule = Rule::Between(IP_PMTUDISC_DONT as i32, IP_PMTUDISC_OMIT as i32);

pub static V4: Level = Level {
    settings: &[
        number(IP_TOS, 0, Rule::Custom(type_of_service))
            .sets(|options, class| options.traffic_class.v4 = class as u8),
        number(IP_TTL, HOP_LIMIT, Rule::BetweenOrDefault(1, 255))
            .sets(|options, hops| options.hop_limit.v4 = hops as u8),
        number(IP_MTU_DISCOVER, IP_PMTUDISC_WANT as i32, PATH_MTU_MODES).sets(|options, mode| {
            options.dont_fragment.v4 = forbids_fragments(mode);
            options.ignores_path_mtu.v4 = mode >= IP_PMTUDISC_PROBE as i32;
            options.routers_may_fragment =
                !(IP_PMTUDISC_WANT..=IP_PMTUDISC_PROBE).contains(&(mode as u32));
        }),
        flag(IP_RECVERR).sets(|options, on| options.queue_errors.v4 = on != 0),
        flag(IP_FREEBIND).sets(|options, on| options.free_bind = on != 0),
        number(IP_TRANSPARENT, 0, Rule::Custom(transparent))
            .sets(|options, on| options.transparent = on != 0),
        number(IP_HDRINCL, 0, Rule::Custom(includes_header))
            .sets(|options, on| options.includes_header = on != 0),
        flag(IP_PKTINFO),
        flag(IP_RECVTTL),
        flag(IP_RECVTOS),
        flag(IP_RECVORIGDSTADDR),
        number(IP_MULTICAST_LOOP, 1, Rule::Flag)
            .sets(|options, on| options.multicast_loop.v4 = on != 0),
        number(IP_MULTICAST_TTL, 1, Rule::BetweenOrDefault(0, 255))
            .sets(|options, hops| options.multicast_hop_limit.v4 = hops as u8),
        number(IP_MULTICAST_ALL, 1, Rule::Between(0, 1))
            .sets(|options, on| options.multicast_all.v4 = on != 0),
        // No packet has options, or an extended ICMP error.
        flag(IP_RECVOPTS),
        flag(IP_RETOPTS),
        flag(IP_RECVERR_RFC4884),
        number(IP_UNICAST_IF, 0, Rule::Custom(unicast_interface)),
        flag(IP_BIND_ADDRESS_NO_PORT).sets(|options, on| options.defer_port = on != 0),
    ],
    get: get_v4,
    set: set_v4,
    missing: table![
        IP_OPTIONS IP_ROUTER_ALERT IP_IPSEC_POLICY IP_XFRM_POLICY IP_PASSSEC IP_MINTTL IP_CHECKSUM
        IP_RECVFRAGSIZE IP_LOCAL_PORT_RANGE IP_PROTOCOL IP_BLOCK_SOURCE IP_UNBLOCK_SOURCE
        IP_ADD_SOURCE_MEMBERSHIP IP_DROP_SOURCE_MEMBERSHIP IP_MSFILTER MCAST_BLOCK_SOURCE
        MCAST_UNBLOCK_SOURCE MCAST_JOIN_SOURCE_GROUP MCAST_LEAVE_SOURCE_GROUP MCAST_MSFILTER
    ],
};

/// A raw socket of IPv6 has it at the level `SOL_RAW` too.
pub(super) const CHECKSUM: Setting = number(IPV6_CHECKSUM, -1, Rule::Custom(checksum_offset))
    .sets(|options, offset| options.checksum_offset = u16::try_from(offset).ok());

pub static V6: Level = Level {
    settings: &[
        number(IPV6_V6ONLY, 0, Rule::Custom(v6_only)).sets(|options, on| options.v6_only = on != 0),
        number(IPV6_TCLASS, 0, Rule::Custom(traffic_class_v6))
            .sets(|options, class| options.traffic_class.v6 = class as u8),
        number(IPV6_UNICAST_HOPS, HOP_LIMIT, Rule::BetweenOrDefault(0, 255))
            .sets(|options, hops| options.hop_limit.v6 = hops as u8),
        number(IPV6_MTU_DISCOVER, IP_PMTUDISC_WANT as i32, Rule::Custom(path_mtu_mode_v6))
            .sets(|options, mode| options.ignores_path_mtu.v6 = mode >= IP_PMTUDISC_PROBE as i32),
        number(IPV6_DONTFRAG, 0, Rule::Custom(dont_fragment_v6)),
        number(IPV6_MTU, 0, Rule::Custom(mtu_v6))
            .sets(|options, mtu| options.v6_mtu = (mtu != 0).then_some(mtu as u32)),
        flag(IPV6_RECVERR).sets(|options, on| options.queue_errors.v6 = on != 0),
        flag(IPV6_FREEBIND).sets(|options, on| options.free_bind = on != 0),
        number(IPV6_TRANSPARENT, 0, Rule::Custom(transparent))
            .sets(|options, on| options.transparent = on != 0),
        CHECKSUM,
        flag(IPV6_RECVPKTINFO),
        flag(IPV6_RECVHOPLIMIT),
        flag(IPV6_RECVTCLASS),
        flag(IPV6_RECVORIGDSTADDR),
        number(IPV6_MULTICAST_LOOP, 1, Rule::Between(0, 1))
            .sets(|options, on| options.multicast_loop.v6 = on != 0),
        number(IPV6_MULTICAST_HOPS, 1, Rule::BetweenOrDefault(0, 255))
            .sets(|options, hops| options.multicast_hop_limit.v6 = hops as u8),
        number(IPV6_MULTICAST_IF, 0, Rule::Custom(interface_index))
            .sets(|options, index| options.multicast_interface.v6 = index as u32),
        number(IPV6_MULTICAST_ALL, 1, Rule::Flag)
            .sets(|options, on| options.multicast_all.v6 = on != 0),
        flag(IPV6_RECVPATHMTU),
        // No packet has extension headers, and nobody can set or see a flow label.
        flag(IPV6_RECVHOPOPTS),
        flag(IPV6_RECVDSTOPTS),
        flag(IPV6_RECVRTHDR),
        flag(IPV6_RECVERR_RFC4884),
        number(IPV6_FLOWINFO, 0, Rule::OnlyOff("IPV6_FLOWINFO")),
        number(IPV6_FLOWINFO_SEND, 0, Rule::OnlyOff("IPV6_FLOWINFO_SEND")),
        flag(IPV6_AUTOFLOWLABEL),
        number(IPV6_UNICAST_IF, 0, Rule::Custom(unicast_interface)),
        // A host has one address to prefer.
        number(IPV6_ADDR_PREFERENCES, 0, Rule::Between(0, i32::MAX)),
    ],
    get: get_v6,
    set: set_v6,
    missing: table![
        IPV6_ADDRFORM IPV6_2292PKTINFO IPV6_2292HOPOPTS IPV6_2292DSTOPTS IPV6_2292RTHDR
        IPV6_2292PKTOPTIONS IPV6_2292HOPLIMIT IPV6_ROUTER_ALERT IPV6_ROUTER_ALERT_ISOLATE
        IPV6_JOIN_ANYCAST IPV6_LEAVE_ANYCAST IPV6_FLOWLABEL_MGR IPV6_IPSEC_POLICY IPV6_XFRM_POLICY
        IPV6_PKTINFO IPV6_HOPOPTS IPV6_RTHDRDSTOPTS IPV6_RTHDR IPV6_DSTOPTS IPV6_PATHMTU
        IPV6_MINHOPCOUNT IPV6_RECVFRAGSIZE MCAST_BLOCK_SOURCE MCAST_UNBLOCK_SOURCE
        MCAST_JOIN_SOURCE_GROUP MCAST_LEAVE_SOURCE_GROUP MCAST_MSFILTER
    ],
};

pub(super) fn id_of(socket: &Socket) -> SocketId {
    socket.endpoint.in_stack().expect("only sockets of the stack have this level")
}

fn get_v4(kernel: &mut Kernel, socket: &Socket, name: u32) -> Result<Option<Vec<u8>>> {
    Ok(Some(match name {
        IP_MTU => bytes_of(kernel.network.stack.path_mtu(id_of(socket))?.min(u16::MAX.into())),
        IP_OPTIONS => Vec::new(),
        IP_MULTICAST_ALL => {
            bytes_of(u32::from(kernel.network.stack.options(id_of(socket)).multicast_all.v4))
        }
        IP_PKTOPTIONS => packet_options(kernel, socket, SOL_IP)?,
        IP_MULTICAST_IF => bytes_of(socket.settings.borrow().get(SOL_IP, name).unwrap_or(0)),
        _ => return Ok(None),
    }))
}

fn get_v6(kernel: &mut Kernel, socket: &Socket, name: u32) -> Result<Option<Vec<u8>>> {
    match name {
        IPV6_MTU => Ok(Some(bytes_of(kernel.network.stack.path_mtu(id_of(socket))?))),
        IPV6_V6ONLY => {
            Ok(Some(bytes_of(u32::from(kernel.network.stack.options(id_of(socket)).v6_only))))
        }
        IPV6_2292PKTOPTIONS => packet_options(kernel, socket, SOL_IPV6).map(Some),
        _ => Ok(None),
    }
}

fn packet_options(kernel: &Kernel, socket: &Socket, level: u32) -> Result<Vec<u8>> {
    let settings = socket.settings.borrow();
    let wants_more = [IP_RECVTTL, IP_RECVTOS, IPV6_RECVHOPLIMIT, IPV6_RECVTCLASS]
        .into_iter()
        .any(|name| settings.is_on(level, name));
    match is_stream(socket) {
        false => Err(Errno::ENOPROTOOPT.into()),
        true if wants_more => {
            Err(Error::unsupported("getsockopt:IP_PKTOPTIONS", Errno::ENOPROTOOPT))
        }
        true => Ok(ancillary::describe_connection(kernel, id_of(socket), &settings, level)),
    }
}

fn set_v4(kernel: &mut Kernel, socket: &Socket, name: u32, bytes: &[u8]) -> Result<bool> {
    match name {
        IP_OPTIONS if bytes.is_empty() => {}
        IP_MULTICAST_TTL | IP_MULTICAST_IF if is_stream(socket) => return Err(Errno::EINVAL.into()),
        IP_MULTICAST_IF => {
            // An `in_addr`, or an `ip_mreq` or `ip_mreqn`, which have it second.
            let request = bytes.get(4..).filter(|rest| rest.len() >= 4).unwrap_or(bytes);
            let local: i32 = value_of(request)?;
            let index = requested_interface(kernel, request).ok_or(Errno::EADDRNOTAVAIL)?;
            socket.settings.borrow_mut().set(SOL_IP, name, local);
            configure(kernel, socket, |options| {
                options.multicast_interface.v4 = index;
                options.multicast_source = local.to_ne_bytes().into();
            });
        }
        IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP => {
            let [group, _local] = value_of::<[[u8; 4]; 2]>(bytes)?;
            let (group, index) =
                (Ipv4Addr::from(group).into(), requested_interface(kernel, &bytes[4..]));
            change_membership(
                &mut kernel.network,
                socket,
                group,
                index.ok_or(Errno::ENODEV)?,
                name == IP_ADD_MEMBERSHIP,
            )?;
        }
        _ => return set_group(kernel, socket, Family::V4, name, bytes),
    }
    Ok(true)
}

/// The interface that the end of an `ip_mreqn` names by its index, or else by its address. Zero if
/// it names none, and `None` if there is no such interface.
fn requested_interface(kernel: &Kernel, request: &[u8]) -> Option<u32> {
    let address = IpAddr::from(value_of::<[u8; 4]>(request).ok()?);
    match value_of::<u32>(&request[4..]).unwrap_or(0) {
        0 if address.is_unspecified() => Some(0),
        0 => interfaces::routing(kernel).owner_of(address),
        index => interfaces::with_index(kernel, index).map(|interface| interface.index),
    }
}

fn set_v6(kernel: &mut Kernel, socket: &Socket, name: u32, bytes: &[u8]) -> Result<bool> {
    match name {
        IPV6_MULTICAST_HOPS | IPV6_MULTICAST_IF if is_stream(socket) => {
            Err(Errno::ENOPROTOOPT.into())
        }
        IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP => {
            let group = Ipv6Addr::from(value_of::<[u8; 16]>(bytes)?).into();
            let index = interface_index(kernel, socket, value_of(&bytes[16..])?)?;
            change_membership(
                &mut kernel.network,
                socket,
                group,
                index as u32,
                name == IPV6_ADD_MEMBERSHIP,
            )
            .map(|()| true)
        }
        _ => set_group(kernel, socket, Family::V6, name, bytes),
    }
}

/// The options that take a `group_req`: an interface's index, and then a socket address.
fn set_group(
    kernel: &mut Kernel,
    socket: &Socket,
    family: Family,
    name: u32,
    bytes: &[u8],
) -> Result<bool> {
    if name != MCAST_JOIN_GROUP && name != MCAST_LEAVE_GROUP {
        return Ok(false);
    }
    if is_stream(socket) {
        // Unlike the older options, these work on a stream too.
        return Err(match name {
            MCAST_JOIN_GROUP => {
                Error::unsupported("setsockopt:SOCK_STREAM+MCAST_JOIN_GROUP", Errno::EPROTO)
            }
            _ => Errno::EADDRNOTAVAIL.into(),
        });
    }
    let group = address::decode(family, bytes.get(8..).unwrap_or_default())?.ip();
    let index = interface_index(kernel, socket, value_of(bytes)?)?;
    change_membership(&mut kernel.network, socket, group, index as u32, name == MCAST_JOIN_GROUP)
        .map(|()| true)
}

fn change_membership(
    network: &mut Network,
    socket: &Socket,
    group: IpAddr,
    interface: u32,
    joins: bool,
) -> Result<()> {
    let stack = &mut network.stack;
    match joins {
        _ if is_stream(socket) => Err(Errno::EPROTO.into()),
        true => Ok(stack.join_group(id_of(socket), group, interface)?),
        false => Ok(stack.leave_group(id_of(socket), group, interface)?),
    }
}

fn is_stream(socket: &Socket) -> bool {
    socket.identity.kind == SOCK_STREAM
}

/// TCP keeps the two bits of ECN for itself.
fn traffic_class(socket: &Socket, class: i32) -> i32 {
    class & if is_stream(socket) { 0xfc } else { 0xff }
}

/// A change sets `SO_PRIORITY` too: Linux's `rt_tos2priority`.
fn type_of_service(_: &mut Kernel, socket: &Socket, class: i32) -> Result<i32> {
    let (class, mut settings) = (traffic_class(socket, class), socket.settings.borrow_mut());
    if settings.get(SOL_IP, IP_TOS).unwrap_or(0) != class {
        settings.set(SOL_SOCKET, SO_PRIORITY, [0, 2, 6, 4][class as usize >> 3 & 3]);
    }
    Ok(class)
}

fn traffic_class_v6(_: &mut Kernel, socket: &Socket, class: i32) -> Result<i32> {
    match class {
        -1..=255 => Ok(traffic_class(socket, class.max(0))),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn includes_header(_: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    let is_raw = (socket.identity.family, socket.identity.kind) == (AF_INET, SOCK_RAW);
    if is_raw { Ok((on != 0).into()) } else { Err(Errno::ENOPROTOOPT.into()) }
}

/// RFC 3542, 3.1.
fn checksum_offset(_: &mut Kernel, socket: &Socket, offset: i32) -> Result<i32> {
    match socket.identity {
        Identity { kind: SOCK_RAW, protocol, .. }
            if protocol == IPPROTO_ICMPV6 || offset > 0 && offset % 2 == 1 =>
        {
            Err(Errno::EINVAL.into())
        }
        Identity { kind: SOCK_RAW, .. } => Ok(offset.max(-1)),
        _ => Err(Errno::ENOPROTOOPT.into()),
    }
}

fn v6_only(kernel: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    match kernel.network.stack.local_address(id_of(socket)).port() {
        0 => Ok((on != 0).into()),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn transparent(kernel: &mut Kernel, _: &Socket, on: i32) -> Result<i32> {
    if on == 0 { Ok(0) } else { administer(kernel).map(|()| 1) }
}

fn interface_index(kernel: &mut Kernel, _: &Socket, index: i32) -> Result<i32> {
    let exists = index == 0 || interfaces::with_index(kernel, index as u32).is_some();
    if exists { Ok(index) } else { Err(Errno::ENODEV.into()) }
}

/// This one index is in network byte order.
fn unicast_interface(kernel: &mut Kernel, socket: &Socket, index: i32) -> Result<i32> {
    let exists = interface_index(kernel, socket, i32::from_be(index)).is_ok();
    if exists { Ok(index) } else { Err(Errno::EADDRNOTAVAIL.into()) }
}

/// RFC 8200, section 5.
fn mtu_v6(_: &mut Kernel, _: &Socket, mtu: i32) -> Result<i32> {
    if matches!(mtu, 0 | 1280..) { Ok(mtu) } else { Err(Errno::EINVAL.into()) }
}

fn forbids_fragments(mode: i32) -> bool {
    [IP_PMTUDISC_DO, IP_PMTUDISC_PROBE, IP_PMTUDISC_INTERFACE].contains(&(mode as u32))
}

// In IPv6, either of two options forbids fragments.

fn path_mtu_mode_v6(kernel: &mut Kernel, socket: &Socket, mode: i32) -> Result<i32> {
    let mode = number(IPV6_MTU_DISCOVER, 0, PATH_MTU_MODES).accept(kernel, socket, mode)?;
    let forbids =
        forbids_fragments(mode) || socket.settings.borrow().is_on(SOL_IPV6, IPV6_DONTFRAG);
    configure(kernel, socket, |options| options.dont_fragment.v6 = forbids);
    Ok(mode)
}

fn dont_fragment_v6(kernel: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    let mode = socket.settings.borrow().get(SOL_IPV6, IPV6_MTU_DISCOVER);
    let forbids = on != 0 || mode.is_some_and(forbids_fragments);
    configure(kernel, socket, |options| options.dont_fragment.v6 = forbids);
    Ok((on != 0).into())
}
