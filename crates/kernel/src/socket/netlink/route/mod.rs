//! Routing netlink: requests that list and change a host's links, addresses, routes and rules.

mod address;
mod link;
mod next_hop;
mod routes;
mod rule;

use core::net::IpAddr;

use linux_raw_sys::net::{AF_INET, AF_INET6, AF_UNSPEC};
use linux_raw_sys::netlink::rtnetlink_groups::*;
use linux_raw_sys::netlink::*;
use tidelock_net::routing::{Change, Entry, Insertion};
use tidelock_protocol::constants::{Table, feature, name_in};
use tidelock_protocol::table;

use super::wire::{Record, Request};
use crate::prelude::*;
use crate::socket::options::administer;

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
    RTM_GETNEIGH RTM_GETTCLASS RTM_GETTFILTER RTM_GETCHAIN RTM_GETMDB RTM_GETNSID
];

/// Under `NETLINK_GET_STRICT_CHK`, what a request for a dump fills in narrows it.
pub fn answer(kernel: &mut Kernel, request: &Request, is_strict: bool) -> Result<Vec<Record>> {
    const MPLS: u32 = 28;
    const MULTICAST_ROUTING: u32 = 128;
    let kind = request.kind();
    if !request.asks_only() {
        administer(kernel)?;
    }
    // A family that has no such table of its own gets those of all the others.
    let family = request.body.first().map_or(AF_UNSPEC, |&family| family.into());
    let is_choosy = matches!(family, AF_INET | AF_INET6 | MPLS | MULTICAST_ROUTING..);
    let families = [AF_INET, AF_INET6].into_iter().filter(|&own| !is_choosy || family == own);
    let versions = families.map(|family| family == AF_INET);
    let done = |outcome: Result<()>| outcome.map(|()| Vec::new());
    match (name_in(MESSAGE_TYPES, kind.into()).unwrap_or_default(), request.is_dump()) {
        ("RTM_GETLINK", true) => Ok(link::list(kernel)),
        ("RTM_GETLINK", false) => Ok(vec![link::get(kernel, request)?]),
        ("RTM_NEWLINK" | "RTM_SETLINK", _) => done(link::set(kernel, request)),
        ("RTM_DELLINK", _) => done(link::delete(kernel, request)),
        ("RTM_GETADDR", true) => address::list(kernel, request, versions, is_strict),
        ("RTM_NEWADDR", _) => done(address::add(kernel, request)),
        ("RTM_DELADDR", _) => done(address::delete(kernel, request)),
        ("RTM_GETROUTE", true) => Ok(routes::list(kernel, request, versions, is_strict)),
        ("RTM_GETROUTE", false) => Ok(vec![routes::get(kernel, request)?]),
        ("RTM_NEWROUTE", _) => done(routes::add(kernel, request)),
        ("RTM_DELROUTE", _) => done(routes::delete(kernel, request)),
        ("RTM_GETNEXTHOP", true) => Ok(next_hop::list(kernel)),
        ("RTM_GETNEXTHOP", false) => Ok(vec![next_hop::get(kernel, request)?]),
        ("RTM_NEWNEXTHOP", _) => done(next_hop::add(kernel, request)),
        ("RTM_DELNEXTHOP", _) => done(next_hop::delete(kernel, request)),
        ("RTM_GETNETCONF", true) => Ok(link::list_settings(kernel, versions)),
        ("RTM_NEWNEIGH", _) if asks_to_resolve(request) => Ok(Vec::new()),
        ("RTM_GETRULE", true) => Ok(rule::list(kernel, versions)),
        ("RTM_NEWRULE", _) => done(rule::add(kernel, request)),
        ("RTM_DELRULE", _) => done(rule::delete(kernel, request)),
        (_, true) if name_in(EMPTY_TABLES, kind.into()).is_some() => Ok(Vec::new()),
        _ => Err(lacking(request)),
    }
}

/// The message that tells of a change, and the number of the group that hears it.
pub fn announcement(kernel: &Kernel, change: &Change) -> (Record, u32) {
    let by_family = |is_v4, v4, v6| if is_v4 { v4 } else { v6 };
    let (record, group) = match &change.entry {
        Entry::Interface(interface) => (link::record(kernel, interface), RTNLGRP_LINK),
        Entry::Address(own) => (
            address::record(kernel, own),
            by_family(own.local.is_ipv4(), RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR),
        ),
        Entry::Route(route) => (
            routes::record(kernel, route),
            by_family(route.to.address.is_ipv4(), RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE),
        ),
        Entry::NextHop(object) => (next_hop::record(object), RTNLGRP_NEXTHOP),
        Entry::Rule(own) => (
            rule::record(own),
            by_family(own.family == tidelock_net::Family::V4, RTNLGRP_IPV4_RULE, RTNLGRP_IPV6_RULE),
        ),
    };
    // The type that deletes an entry follows the type that adds it.
    (Record { kind: record.kind + u16::from(change.is_gone), ..record }, group as u32)
}

/// Whether a request about a neighbour only has Linux look for its hardware address, which a host needn't do.
fn asks_to_resolve(request: &Request) -> bool {
    const NTF_USE: u8 = 1;
    // The flags of an `ndmsg`.
    request.body.get(10).is_some_and(|flags| flags & NTF_USE != 0)
}

fn insertion(request: &Request) -> Insertion {
    Insertion {
        creates: request.has(NLM_F_CREATE),
        is_exclusive: request.has(NLM_F_EXCL),
        replaces: request.has(NLM_F_REPLACE),
        appends: request.has(NLM_F_APPEND),
    }
}

/// Stops the run at a request, or at a part of one, that we can't carry out.
fn lacking(request: &Request) -> Error {
    Error::unsupported(feature("sendmsg", MESSAGE_TYPES, request.kind().into()), Errno::EOPNOTSUPP)
}

/// Stops the run if a request with a fixed part of type `T` has an attribute that we would have to obey, and can't.
fn allow_only<T>(request: &Request, known: &[u16]) -> Result<()> {
    let is_known = request.attributes::<T>().all(|(kind, _)| known.contains(&kind));
    if is_known { Ok(()) } else { Err(lacking(request)) }
}

/// Whether the number of a family is IPv4's, and not IPv6's.
fn is_v4(request: &Request, family: u8) -> Result<bool> {
    match family.into() {
        AF_INET => Ok(true),
        AF_INET6 => Ok(false),
        AF_UNSPEC => Err(Errno::EOPNOTSUPP.into()),
        _ => Err(lacking(request)),
    }
}

fn family_of(address: IpAddr) -> u8 {
    (if address.is_ipv4() { AF_INET } else { AF_INET6 }) as u8
}

fn unspecified(is_v4: bool) -> IpAddr {
    if is_v4 { [0; 4].into() } else { [0_u8; 16].into() }
}

fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(v4) => v4.octets().to_vec(),
        IpAddr::V6(v6) => v6.octets().to_vec(),
    }
}

fn address_in(bytes: &[u8], is_v4: bool) -> Result<IpAddr, Errno> {
    let address = match is_v4 {
        true => bytes.first_chunk::<4>().map(|&octets| octets.into()),
        false => bytes.first_chunk::<16>().map(|&octets| octets.into()),
    };
    address.ok_or(Errno::ERANGE)
}

/// The address in an attribute that follows a fixed part of type `T`.
fn address_of<T>(request: &Request, attribute: u16, is_v4: bool) -> Result<Option<IpAddr>, Errno> {
    request.attribute::<T>(attribute).map(|bytes| address_in(bytes, is_v4)).transpose()
}

fn with_zero(text: &str) -> Vec<u8> {
    [text.as_bytes(), &[0]].concat()
}
