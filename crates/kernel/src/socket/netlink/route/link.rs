//! Messages about interfaces.

use linux_raw_sys::net::AF_INET6;
use linux_raw_sys::netlink::*;
use tidelock_net::Family;
use tidelock_net::routing::{ALL_INTERFACES, Interface, InterfaceKind, NEW_INTERFACES, TunnelMode};

use super::{allow_only, family_of, lacking, unspecified, with_zero};
use crate::prelude::*;
use crate::socket::interfaces::{self, Edit};
use crate::socket::netlink::wire::{Record, Request, attribute_in, attributes_in, nest};
use crate::socket::{statistics, tunnel};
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

/// Linux's `IN6_ADDR_GEN_MODE_NONE`.
const NO_LINK_LOCAL: u8 = 1;

pub fn list(kernel: &Kernel) -> Vec<Record> {
    interfaces::routing(kernel).interfaces().iter().map(|each| record(kernel, each)).collect()
}

/// `RTM_GETNETCONF`: whether each interface forwards. `versions` says for each family that is asked for whether it is IPv4.
pub fn list_settings(kernel: &Kernel, versions: impl Iterator<Item = bool>) -> Vec<Record> {
    const NETCONFA_IFINDEX: u16 = 1;
    const NETCONFA_FORWARDING: u16 = 2;
    let routing = interfaces::routing(kernel);
    let of_family = |is_v4| {
        let (family, number) = (Family::of(unspecified(is_v4)), family_of(unspecified(is_v4)));
        let each = routing.interfaces().iter().map(|it| (it.index as i32, it.index));
        each.chain([(-1, ALL_INTERFACES), (-2, NEW_INTERFACES)]).map(move |(index, key)| {
            let is_on =
                routing.settings(key).is_some_and(|mut settings| *settings.forwards.of_mut(family));
            let record = Record::new(RTM_NEWNETCONF as u16, &u32::from(number));
            record.with(NETCONFA_IFINDEX, &index).with(NETCONFA_FORWARDING, &u32::from(is_on))
        })
    };
    versions.flat_map(of_family).collect()
}

pub fn get(kernel: &Kernel, request: &Request) -> Result<Record, Errno> {
    Ok(record(kernel, find(kernel, request)?))
}

fn name_in<'a>(request: &Request<'a>) -> Option<&'a [u8]> {
    request.attribute::<IfInfoMsg>(IFLA_IFNAME as u16).map(text_of)
}

fn find<'a>(kernel: &'a Kernel, request: &Request) -> Result<&'a Interface, Errno> {
    match request.fixed::<IfInfoMsg>()?.index {
        0 => interfaces::named(kernel, name_in(request).ok_or(Errno::EINVAL)?),
        index => interfaces::with_index(kernel, index),
    }
    .ok_or(Errno::ENODEV)
}

/// Changes what the request names, in Linux's order. Only a dummy interface can be made.
pub fn set(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let known = [
        IFLA_IFNAME,
        IFLA_MTU,
        IFLA_TXQLEN,
        IFLA_ADDRESS,
        IFLA_AF_SPEC,
        IFLA_LINKINFO,
        IFLA_EXT_MASK,
    ];
    let may_create = request.kind() == RTM_NEWLINK as u16 && request.has(NLM_F_CREATE);
    let asked: IfInfoMsg = request.fixed()?;
    let found = find(kernel, request).map(|interface| interface.index);
    let found = found
        .map_err(|errno| if request.kind() == RTM_NEWLINK as u16 { Errno::ENODEV } else { errno });
    if found.is_ok() && request.kind() == RTM_NEWLINK as u16 && request.has(NLM_F_EXCL) {
        return Err(Errno::EEXIST.into());
    }
    allow_only::<IfInfoMsg>(request, &known.map(|name| name as u16))?;
    let index = if found.is_err() && may_create { create(kernel, request)? } else { found? };
    let attribute = |name| request.attribute::<IfInfoMsg>(name as u16);
    let number = |name| request.number::<IfInfoMsg>(name as u16);
    let flags = interfaces::with_index(kernel, index).map_or(0, interfaces::flags);
    let changed = if asked.changed == 0 && asked.flags != 0 { u32::MAX } else { asked.changed };
    let edits = [
        attribute(IFLA_ADDRESS).map(Edit::HardwareAddress),
        number(IFLA_MTU)?.map(Edit::Mtu),
        name_in(request).filter(|_| asked.index != 0).map(Edit::Name),
        Some(Edit::Flags(flags & !changed | asked.flags & changed)),
        number(IFLA_TXQLEN)?.map(Edit::QueuePackets),
        attribute(IFLA_AF_SPEC).map(|bytes| link_local_edit(request, bytes)).transpose()?,
    ];
    for edit in edits.into_iter().flatten() {
        interfaces::edit(kernel, index, edit)?;
    }
    Ok(())
}

/// Of the settings for each family, only IPv6's `addr_gen_mode` can be changed.
fn link_local_edit<'a>(request: &Request, families: &[u8]) -> Result<Edit<'a>> {
    let is_alone = attributes_in(families).count() == 1;
    let settings = attribute_in(families, AF_INET6 as u16).filter(|_| is_alone);
    match settings.and_then(|bytes| attribute_in(bytes, IFLA_INET6_ADDR_GEN_MODE as u16)) {
        Some(&[mode, ..]) => Ok(Edit::MakesLinkLocal(mode != NO_LINK_LOCAL)),
        _ => Err(lacking(request)),
    }
}

fn create(kernel: &mut Kernel, request: &Request) -> Result<u32> {
    let info = request.attribute::<IfInfoMsg>(IFLA_LINKINFO as u16).unwrap_or_default();
    if text_of(attribute_in(info, IFLA_INFO_KIND as u16).ok_or(Errno::EOPNOTSUPP)?) != b"dummy" {
        return Err(lacking(request));
    }
    let name = interfaces::free_name(kernel, name_in(request).unwrap_or(b"dummy%d"))?;
    Ok(interfaces::reconfigure(kernel, |routing| {
        routing.add_interface(&name, InterfaceKind::Dummy)
    }))
}

pub fn delete(kernel: &mut Kernel, request: &Request) -> Result<()> {
    match *find(kernel, request)? {
        Interface { kind: InterfaceKind::Loopback | InterfaceKind::Ethernet, .. } => {
            return Err(Errno::EOPNOTSUPP.into());
        }
        Interface { index, .. } => tunnel::delete(kernel, index),
    }
    Ok(())
}

pub fn record(kernel: &Kernel, interface: &Interface) -> Record {
    let (index, flags) = (interface.index, interfaces::flags(interface));
    let hardware_type = interfaces::hardware_type(interface);
    let header = IfInfoMsg { family: 0, hardware_type, index, flags, changed: 0 };
    let counters = statistics::of_link(kernel, index);
    let hardware = Some(interfaces::hardware_address(interface)).filter(|it| !it.is_empty());
    let broadcast = [if interface.is_loopback() { 0 } else { u8::MAX }; 6];
    let kind = |name| nest(IFLA_INFO_KIND as u16, &with_zero(name));
    let info = match interface.kind {
        InterfaceKind::Tunnel(mode) => {
            Some([kind("tun"), nest(IFLA_INFO_DATA as u16, &tunnel_info(mode))].concat())
        }
        InterfaceKind::Dummy => Some(kind("dummy")),
        InterfaceKind::Loopback | InterfaceKind::Ethernet => None,
    };
    Record::new(RTM_NEWLINK as u16, &header)
        .with(IFLA_IFNAME as u16, &*with_zero(&interface.name))
        .with(IFLA_TXQLEN as u16, &interface.queue_packets)
        .with(IFLA_OPERSTATE as u16, &interfaces::operational_state(interface).0)
        .with(IFLA_MTU as u16, &interface.mtu)
        .with(IFLA_CARRIER as u16, &u8::from(interface.has_carrier))
        .with_any(IFLA_ADDRESS as u16, hardware)
        .with_any(IFLA_BROADCAST as u16, hardware.and(Some(&broadcast)))
        .with(IFLA_STATS64 as u16, &counters)
        .with(IFLA_STATS as u16, &*Vec::from_iter(counters[..24].iter().map(|&it| it as u32)))
        .with_any(IFLA_LINKINFO as u16, info.as_deref())
}

fn tunnel_info(TunnelMode { flags, owner, group }: TunnelMode) -> Vec<u8> {
    let has = |flag| u8::from(flags & flag != 0);
    let bytes = [
        (IFLA_TUN_TYPE, tunnel::IFF_TUN as u8),
        (IFLA_TUN_PI, 1 - has(tunnel::IFF_NO_PI)),
        (IFLA_TUN_VNET_HDR, has(tunnel::IFF_VNET_HDR)),
        (IFLA_TUN_PERSIST, has(tunnel::IFF_PERSIST)),
        (IFLA_TUN_MULTI_QUEUE, has(tunnel::IFF_MULTI_QUEUE)),
    ];
    let ids = [(IFLA_TUN_OWNER, owner), (IFLA_TUN_GROUP, group)].into_iter();
    let ids = ids.filter_map(|(name, id)| Some(nest(name as u16, id?.as_bytes())));
    ids.chain(bytes.map(|(name, byte)| nest(name as u16, &[byte]))).flatten().collect()
}
