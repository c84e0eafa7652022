//! Messages about routes.

use core::net::IpAddr;

use linux_raw_sys::netlink::rtattr_type_t::*;
use linux_raw_sys::netlink::*;
use tidelock_net::routing::{NextHop, Prefix, Query, Route, RouteKind, scope, table};
use tidelock_net::{LOOPBACK_INDEX, routing};

use super::{address_in, address_of, allow_only, family_of, is_v4, lacking, octets, unspecified};
use crate::prelude::*;
use crate::socket::interfaces;
use crate::socket::netlink::wire::{Record, Request, attribute_in, attributes_in, nest};

/// `rtmsg`. A rule's `fib_rule_hdr` has the same shape.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct RtMsg {
    pub family: u8,
    pub prefix_bits: u8,
    pub source_prefix_bits: u8,
    pub traffic_class: u8,
    pub table: u8,
    pub protocol: u8,
    pub scope: u8,
    pub kind: u8,
    pub flags: u32,
}

/// `rtnexthop`, which its attributes follow.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct RtNextHop {
    length: u16,
    flags: u8,
    extra_weight: u8,
    interface: u32,
}

/// The number of a table, as the one byte of a fixed part has it: `RT_TABLE_COMPAT` stands for all higher ones.
pub fn short_table(table: u32) -> u8 {
    u8::try_from(table).unwrap_or(252)
}

/// `versions` says for each family that is asked for whether it is IPv4.
pub fn list(
    kernel: &Kernel,
    request: &Request,
    versions: impl Iterator<Item = bool> + Clone,
    is_strict: bool,
) -> Vec<Record> {
    let asked = request.fixed::<RtMsg>().unwrap_or_default();
    let number = |name| request.number::<RtMsg>(name as u16).ok().flatten();
    let passes = |route: &&Route| {
        let pairs = [
            (number(RTA_TABLE).unwrap_or(asked.table.into()), route.table),
            (asked.kind.into(), route.kind as u32),
            (asked.protocol.into(), route.protocol.into()),
        ];
        // No route is ever a cached one.
        asked.flags & RTM_F_CLONED == 0
            && number(RTA_OIF).is_none_or(|index| index == 0 || route.uses(index))
            && pairs.iter().all(|&(asked, own)| [0, own].contains(&asked))
    };
    let all = interfaces::routing(kernel).routes().iter();
    let chosen =
        all.filter(|route| versions.clone().any(|is_v4| is_v4 == route.to.address.is_ipv4()));
    chosen.filter(|route| !is_strict || passes(route)).map(|route| record(kernel, route)).collect()
}

/// The way that a packet would take.
pub fn get(kernel: &Kernel, request: &Request) -> Result<Record> {
    let asked: RtMsg = request.fixed()?;
    let is_v4 = is_v4(request, asked.family)?;
    let address = |name| address_of::<RtMsg>(request, name as u16, is_v4);
    let number = |name| request.number::<RtMsg>(name as u16).map(Option::unwrap_or_default);
    let to = address(RTA_DST)?.unwrap_or(unspecified(is_v4));
    let query = Query {
        destination: if is_v4 && to.is_unspecified() { [127, 0, 0, 1].into() } else { to },
        source: address(RTA_SRC)?.filter(|source| !source.is_unspecified()),
        interface: number(RTA_OIF)?,
        arrival: number(RTA_IIF)?,
        mark: number(RTA_MARK)?,
    };
    let routing = interfaces::routing(kernel);
    let (way, found) = (routing.way(query)?, routing.route(&query));
    if asked.flags & RTM_F_FIB_MATCH != 0 {
        return Ok(record(kernel, found?.0));
    }
    let to = Prefix::host(query.destination);
    let (route, hop) =
        found.map_or((Route::to(to), NextHop::by(0)), |(route, hop)| (route.clone(), hop));
    let interface = if way.kind == RouteKind::Local { LOOPBACK_INDEX } else { way.interface };
    let taken = Route {
        to,
        kind: way.kind,
        hop: NextHop { gateway: hop.gateway.filter(|_| way.has_gateway), ..NextHop::by(interface) },
        more_hops: Box::default(),
        next_hop_id: 0,
        source: Some(way.source)
            .filter(|source| query.source.is_none() && !source.is_unspecified()),
        mtu: routing.path_mtu(to.address).map_or(route.mtu, |(mtu, _)| mtu),
        ..route
    };
    // IPv4 tells nothing more of the entry, and looks in its local and main tables as in one.
    let table = if taken.table == table::LOCAL { table::MAIN } else { taken.table };
    let bare = || Route { table, metric: 0, protocol: 0, scope: scope::UNIVERSE, ..taken.clone() };
    let record =
        if is_v4 { encode(kernel, &bare(), RTM_F_CLONED) } else { encode(kernel, &taken, 0) };
    Ok(record.with_any(RTA_SRC as u16, query.source.map(octets).as_deref()))
}

/// What a request to add or delete says. A `kind` of zero is read as unicast.
fn parse(request: &Request) -> Result<(RtMsg, Route)> {
    let known = [
        RTA_DST,
        RTA_OIF,
        RTA_GATEWAY,
        RTA_VIA,
        RTA_PRIORITY,
        RTA_PREFSRC,
        RTA_METRICS,
        RTA_MULTIPATH,
        RTA_TABLE,
        RTA_PREF,
        RTA_CACHEINFO,
        RTA_FLOW,
        RTA_NH_ID,
    ];
    let asked: RtMsg = request.fixed()?;
    let is_v4 = is_v4(request, asked.family)?;
    allow_only::<RtMsg>(request, &known.map(|name| name as u16))?;
    // IPv6's high and low preferences, which we lack. Linux takes any other for the medium one.
    if !is_v4 && matches!(request.attribute::<RtMsg>(RTA_PREF as u16), Some([1 | 3, ..])) {
        return Err(lacking(request));
    }
    let kind = RouteKind::numbered(asked.kind.max(1)).filter(|_| asked.traffic_class == 0);
    let address = |name| address_of::<RtMsg>(request, name as u16, is_v4);
    let number = |name| request.number::<RtMsg>(name as u16);
    let to = address(RTA_DST)?.unwrap_or(unspecified(is_v4));
    if asked.prefix_bits > Prefix::host(to).bits {
        return Err(Errno::EINVAL.into());
    }
    let mut hops = Vec::new();
    let mut rest = request.attribute::<RtMsg>(RTA_MULTIPATH as u16).unwrap_or_default();
    while let Ok((RtNextHop { length, flags, extra_weight, interface }, _)) =
        RtNextHop::read_from_prefix(rest)
    {
        let attributes = rest.get(size_of::<RtNextHop>()..length.into()).ok_or(Errno::EINVAL)?;
        hops.push(NextHop { extra_weight, ..hop_in(attributes, is_v4, interface, flags.into())? });
        rest = rest.get(usize::from(length).next_multiple_of(4)..).unwrap_or_default();
    }
    if hops.is_empty() {
        let attributes = &request.body[size_of::<RtMsg>()..];
        hops.push(hop_in(attributes, is_v4, number(RTA_OIF)?.unwrap_or(0), asked.flags)?);
    }
    let mut route = Route {
        table: Some(number(RTA_TABLE)?.unwrap_or(asked.table.into()))
            .filter(|&it| it != 0)
            .unwrap_or(table::MAIN),
        metric: number(RTA_PRIORITY)?.unwrap_or(0),
        kind: kind.ok_or_else(|| lacking(request))?,
        scope: asked.scope,
        protocol: asked.protocol,
        hop: hops.remove(0),
        more_hops: hops.into(),
        next_hop_id: number(RTA_NH_ID)?.unwrap_or(0),
        source: address(RTA_PREFSRC)?.filter(|source| !source.is_unspecified()),
        ..Route::to(Prefix { address: to, bits: asked.prefix_bits })
    };
    let metrics = request.attribute::<RtMsg>(RTA_METRICS as u16).unwrap_or_default();
    for (name, bytes) in attributes_in(metrics) {
        let value = u32::read_from_prefix(bytes).map(|it| it.0).map_err(|_| Errno::EINVAL);
        match name {
            _ if name == RTAX_MTU as u16 => route.mtu = value?.min(65_520),
            _ if name == RTAX_ADVMSS as u16 => route.advertised_mss = value?.min(65_495),
            _ => return Err(lacking(request)),
        }
    }
    Ok((asked, route))
}

fn hop_in(attributes: &[u8], is_v4: bool, interface: u32, flags: u32) -> Result<NextHop, Errno> {
    let gateway = match attribute_in(attributes, RTA_VIA as u16) {
        Some([family, _, address @ ..]) if is_v4 => {
            Some(address_in(address, *family == family_of(unspecified(true)))?)
        }
        Some(_) => return Err(Errno::EINVAL),
        None => attribute_in(attributes, RTA_GATEWAY as u16)
            .map(|it| address_in(it, is_v4))
            .transpose()?,
    };
    let gateway = gateway.filter(|gateway| !gateway.is_unspecified());
    Ok(NextHop { gateway, is_on_link: flags & RTNH_F_ONLINK != 0, ..NextHop::by(interface) })
}

pub fn add(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let (_, route) = parse(request)?;
    let insertion = super::insertion(request);
    Ok(interfaces::reconfigure(kernel, |routing| routing.add_route(route, insertion))?)
}

pub fn delete(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let (asked, pattern) = parse(request)?;
    let remove = |routing: &mut routing::Routing| routing.remove_route(&pattern, asked.kind != 0);
    Ok(interfaces::reconfigure(kernel, remove)?)
}

pub fn record(kernel: &Kernel, route: &Route) -> Record {
    encode(kernel, route, 0)
}

fn encode(kernel: &Kernel, route: &Route, flags: u32) -> Record {
    let is_v4 = route.to.address.is_ipv4();
    let flags_of = |hop: &NextHop| {
        let interface = interfaces::with_index(kernel, hop.interface);
        let is_down = interface.is_some_and(|it| !it.has_carrier) && route.kind != RouteKind::Local;
        (if hop.is_on_link { RTNH_F_ONLINK } else { 0 }) | if is_down { RTNH_F_LINKDOWN } else { 0 }
    };
    let gateway_of = |hop: &NextHop| match hop.gateway {
        Some(gateway @ IpAddr::V6(_)) if is_v4 => {
            nest(RTA_VIA as u16, &[&[family_of(gateway), 0][..], &octets(gateway)].concat())
        }
        Some(gateway) => nest(RTA_GATEWAY as u16, &octets(gateway)),
        None => Vec::new(),
    };
    let only_hop = Some(&route.hop).filter(|_| route.more_hops.is_empty());
    let header = RtMsg {
        family: family_of(route.to.address),
        prefix_bits: route.to.bits,
        table: short_table(route.table),
        protocol: route.protocol,
        scope: route.scope,
        kind: route.kind as u8,
        flags: flags | only_hop.map_or(0, flags_of),
        ..RtMsg::default()
    };
    let metrics = [(RTAX_MTU, route.mtu), (RTAX_ADVMSS, route.advertised_mss)].into_iter();
    let metrics = metrics.filter(|&(_, value)| value != 0);
    let metrics =
        Vec::from_iter(metrics.flat_map(|(name, value)| nest(name as u16, value.as_bytes())));
    let hops = Vec::from_iter(route.hops().flat_map(
        |hop @ &NextHop { interface, extra_weight, .. }| {
            let (gateway, flags) = (gateway_of(hop), flags_of(hop) as u8);
            let length = (size_of::<RtNextHop>() + gateway.len()) as u16;
            [RtNextHop { length, flags, extra_weight, interface }.as_bytes(), &gateway].concat()
        },
    ));
    let mut record = Record::new(RTM_NEWROUTE as u16, &header)
        .with(RTA_TABLE as u16, &route.table)
        .with_any(RTA_DST as u16, Some(&*octets(route.to.address)).filter(|_| route.to.bits > 0))
        .with_any(RTA_PRIORITY as u16, Some(&route.metric).filter(|&&metric| metric != 0 || !is_v4))
        .with_any(RTA_METRICS as u16, Some(&*metrics).filter(|bytes| !bytes.is_empty()))
        .with_any(RTA_NH_ID as u16, Some(&route.next_hop_id).filter(|&&id| id != 0))
        .with_any(RTA_PREFSRC as u16, route.source.map(octets).as_deref())
        .with_any(RTA_MULTIPATH as u16, Some(&*hops).filter(|_| only_hop.is_none()));
    record.body.extend(only_hop.map(gateway_of).unwrap_or_default());
    record
        .with_any(RTA_OIF as u16, only_hop.map(|hop| &hop.interface).filter(|&&index| index != 0))
        .with_any(RTA_PREF as u16, Some(&0_u8).filter(|_| !is_v4))
}
