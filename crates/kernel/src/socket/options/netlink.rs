//! The options of level `SOL_NETLINK`. No reply has an extension.

use core::cell::Cell;

use linux_raw_sys::netlink::*;
use tidelock_protocol::table;

use super::{Level, flag, value_of};
use crate::prelude::*;
use crate::socket::Socket;

pub static LEVEL: Level = Level {
    settings: &[
        flag(NETLINK_PKTINFO),
        flag(NETLINK_BROADCAST_ERROR),
        flag(NETLINK_NO_ENOBUFS),
        flag(NETLINK_CAP_ACK),
        flag(NETLINK_EXT_ACK),
        flag(NETLINK_GET_STRICT_CHK),
    ],
    get,
    set,
    missing: table![NETLINK_LISTEN_ALL_NSID],
};

fn groups_of(socket: &Socket) -> &Cell<Option<u64>> {
    socket.endpoint.netlink_groups().expect("only netlink sockets have this level")
}

/// How many groups the socket's protocol has. They are numbered from 1.
fn group_count(socket: &Socket) -> u32 {
    match socket.identity.protocol {
        NETLINK_ROUTE => rtnetlink_groups::__RTNLGRP_MAX as u32 - 1,
        _ => 32,
    }
}

fn get(_: &mut Kernel, socket: &Socket, name: u32) -> Result<Option<Vec<u8>>> {
    let bytes = 4 * group_count(socket).div_ceil(32) as usize;
    let mask = |groups: u64| groups.as_bytes()[..bytes].to_vec();
    Ok((name == NETLINK_LIST_MEMBERSHIPS).then(|| groups_of(socket).get().map_or(Vec::new(), mask)))
}

fn set(_: &mut Kernel, socket: &Socket, name: u32, bytes: &[u8]) -> Result<bool> {
    if name != NETLINK_ADD_MEMBERSHIP && name != NETLINK_DROP_MEMBERSHIP {
        return Ok(false);
    }
    let group: u32 = value_of(bytes)?;
    if !(1..=group_count(socket)).contains(&group) {
        return Err(Errno::EINVAL.into());
    }
    let (groups, bit) = (groups_of(socket), 1 << (group - 1));
    let others = groups.get().unwrap_or(0) & !bit;
    groups.set(Some(if name == NETLINK_ADD_MEMBERSHIP { others | bit } else { others }));
    Ok(true)
}
