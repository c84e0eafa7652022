//! Messages about next hops that are objects of their own.

use linux_raw_sys::netlink::{RTM_NEWNEXTHOP, RTNH_F_ONLINK};
use tidelock_net::Family;
use tidelock_net::routing::{NextHop, NextHopObject, Target, scope};

use super::{address_of, allow_only, family_of, is_v4, octets, unspecified};
use crate::prelude::*;
use crate::socket::interfaces;
use crate::socket::netlink::wire::{Record, Request};

const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_BLACKHOLE: u16 = 4;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;

/// `nhmsg`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct NhMsg {
    family: u8,
    scope: u8,
    protocol: u8,
    reserved: u8,
    flags: u32,
}

pub fn list(kernel: &Kernel) -> Vec<Record> {
    interfaces::routing(kernel).next_hop_objects().map(record).collect()
}

pub fn get(kernel: &Kernel, request: &Request) -> Result<Record, Errno> {
    let id = request.number::<NhMsg>(NHA_ID)?.ok_or(Errno::EINVAL)?;
    let mut all = interfaces::routing(kernel).next_hop_objects();
    all.find(|object| object.id == id).map(record).ok_or(Errno::ENOENT)
}

pub fn add(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let asked: NhMsg = request.fixed()?;
    allow_only::<NhMsg>(request, &[NHA_ID, NHA_GROUP, NHA_BLACKHOLE, NHA_OIF, NHA_GATEWAY])?;
    let (family, target) = if let Some(members) = request.attribute::<NhMsg>(NHA_GROUP) {
        let member =
            |&[a, b, c, d, weight, ..]: &[u8; 8]| (u32::from_ne_bytes([a, b, c, d]), weight);
        (None, Target::Group(members.as_chunks().0.iter().map(member).collect()))
    } else {
        let is_v4 = is_v4(request, asked.family)?;
        let target = match request.number::<NhMsg>(NHA_OIF)? {
            None => request
                .attribute::<NhMsg>(NHA_BLACKHOLE)
                .map(|_| Target::Blackhole)
                .ok_or(Errno::EINVAL)?,
            Some(interface) => {
                interfaces::with_index(kernel, interface).ok_or(Errno::EINVAL)?;
                let gateway = address_of::<NhMsg>(request, NHA_GATEWAY, is_v4)?;
                Target::Hop(NextHop {
                    gateway,
                    is_on_link: asked.flags & RTNH_F_ONLINK != 0,
                    ..NextHop::by(interface)
                })
            }
        };
        (Some(Family::of(unspecified(is_v4))), target)
    };
    let id = request.number::<NhMsg>(NHA_ID)?.unwrap_or(0);
    let (object, how) =
        (NextHopObject { id, family, protocol: asked.protocol, target }, super::insertion(request));
    Ok(interfaces::reconfigure(kernel, |routing| routing.add_next_hop_object(object, how))?)
}

pub fn delete(kernel: &mut Kernel, request: &Request) -> Result<()> {
    let id = request.number::<NhMsg>(NHA_ID)?.ok_or(Errno::EINVAL)?;
    let was_there = interfaces::reconfigure(kernel, |routing| {
        routing.remove_next_hop_objects(|it| it.id == id)
    });
    if was_there { Ok(()) } else { Err(Errno::ENOENT.into()) }
}

pub fn record(object: &NextHopObject) -> Record {
    let family = object.family.map_or(0, |family| family_of(unspecified(family == Family::V4)));
    let hop = if let Target::Hop(hop) = &object.target { Some(hop) } else { None };
    let header = NhMsg {
        family,
        scope: hop.map_or(0, |hop| if hop.gateway.is_some() { scope::LINK } else { scope::HOST }),
        protocol: object.protocol,
        flags: if hop.is_some_and(|hop| hop.is_on_link) { RTNH_F_ONLINK } else { 0 },
        ..NhMsg::default()
    };
    let record = Record::new(RTM_NEWNEXTHOP as u16, &header).with(NHA_ID, &object.id);
    match &object.target {
        Target::Hop(hop) => record
            .with(NHA_OIF, &hop.interface)
            .with_any(NHA_GATEWAY, hop.gateway.map(octets).as_deref()),
        Target::Blackhole => record.with(NHA_BLACKHOLE, &()),
        Target::Group(members) => record.with(
            NHA_GROUP,
            &*Vec::from_iter(members.iter().map(|&(id, weight)| [id, weight.into()])),
        ),
    }
}
