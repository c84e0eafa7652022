//! The lists of sockets that `ss` asks for: see sock_diag(7).

use core::net::{IpAddr, SocketAddr};

use linux_raw_sys::net::{AF_INET, AF_INET6, AF_NETLINK, AF_UNIX, SOL_RAW, SOL_TCP, SOL_UDP};
use tidelock_net::{Family, Listing, Protocol, State};

use super::wire::{Record, Request};
use crate::prelude::*;
use crate::socket::tcp_info::LinuxTcpInfo;
use crate::socket::{Sockets, inode_of};

const BY_FAMILY: u16 = 20;
/// The attribute of a request that holds a filter.
const BYTECODE: u16 = 1;
/// The one that holds a protocol whose number needs more than a byte.
const PROTOCOL: u16 = 3;
/// The attribute of an answer that holds a `tcp_info`.
const INFO: u16 = 2;
/// The one that holds the `SK_MEMINFO_*` figures.
const MEMORY: u16 = 7;

/// `inet_diag_sockid`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct InetDiagSockId {
    ports: [[u8; 2]; 2],
    addresses: [[u8; 16]; 2],
    interface: u32,
    cookie: [u32; 2],
}

/// `inet_diag_req_v2`.
#[derive(FromBytes)]
#[repr(C)]
struct InetDiagReq {
    family: u8,
    protocol: u8,
    /// A bit for each optional attribute, from 1.
    extensions: u8,
    padding: u8,
    /// A bit for each state.
    states: u32,
    ends: InetDiagSockId,
}

/// `inet_diag_msg`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct InetDiagMsg {
    family: u8,
    state: u8,
    timer: [u8; 2],
    ends: InetDiagSockId,
    expires_ms: u32,
    /// To be read, and to be acknowledged. For a listener: to be accepted, and the backlog.
    queues: [u32; 2],
    uid: u32,
    inode: u32,
}

fn missing(feature: &str) -> Error {
    Error::unsupported(format!("sendmsg:{feature}"), Errno::ENOENT)
}

pub fn answer(kernel: &Kernel, request: &Request) -> Result<Vec<Record>> {
    if request.kind() != BY_FAMILY || !request.is_dump() {
        return Err(missing("SOCK_DIAG_SINGLE"));
    }
    let family = match u32::from(request.fixed::<u8>()?) {
        AF_INET => Family::V4,
        AF_INET6 => Family::V6,
        AF_UNIX => return list_unix(&kernel.sockets, request),
        AF_NETLINK => return Err(missing("NETLINK_DIAG")),
        // A socket of any other family would have stopped the run.
        _ => return Ok(Vec::new()),
    };
    let query: InetDiagReq = request.fixed()?;
    let wide =
        request.attribute::<InetDiagReq>(PROTOCOL).and_then(|it| u32::read_from_bytes(it).ok());
    let protocol = match wide.unwrap_or(query.protocol.into()) {
        SOL_TCP => Protocol::Tcp,
        SOL_UDP => Protocol::Udp,
        SOL_RAW => Protocol::Raw,
        _ => return Ok(Vec::new()),
    };
    let filter = request.attribute::<InetDiagReq>(BYTECODE).unwrap_or_default();
    let mut records = Vec::new();
    for socket in kernel.network.stack.list() {
        let mut ports = query.ends.ports.iter().zip([socket.local, socket.remote]);
        if (socket.family, socket.protocol) == (family, protocol)
            && query.states >> socket.state as u8 & 1 != 0
            && ports.all(|(&asked, end)| [0, end.port()].contains(&u16::from_be_bytes(asked)))
            && passes(filter, &socket)?
        {
            records.push(describe(kernel, &query, &socket));
        }
    }
    Ok(records)
}

fn describe(kernel: &Kernel, query: &InetDiagReq, socket: &Listing) -> Record {
    let inode = socket.id.map_or(0, |id| inode_of(&kernel.sockets, id)) as u32;
    let tcp = socket.id.filter(|_| socket.protocol == Protocol::Tcp);
    let info = tcp.map(|id| kernel.network.stack.tcp_info(kernel.now, id));
    let ends = [socket.local, socket.remote];
    let description = InetDiagMsg {
        family: query.family,
        state: socket.state as u8,
        timer: socket.timer.map_or([0; 2], |timer| [timer.kind, timer.attempts]),
        ends: InetDiagSockId {
            ports: ends.map(|end| end.port().to_be_bytes()),
            addresses: ends.map(|end| padded(end.ip())),
            interface: 0,
            cookie: [inode, 0],
        },
        expires_ms: socket.timer.map_or(0, |timer| (timer.at - kernel.now).as_millis() as u32),
        queues: match &info {
            Some(info) if socket.state == State::Listen => [info.unacknowledged, info.sacked],
            _ => [socket.queues.readable as u32, socket.queues.unacknowledged as u32],
        },
        uid: socket.user,
        inode,
    };
    let is_asked = |attribute: u16| query.extensions >> (attribute - 1) & 1 != 0;
    let mut record = Record::new(BY_FAMILY, &description);
    if is_asked(MEMORY) && socket.state != State::TimeWait {
        record = record.with(MEMORY, &memory_of(socket));
    }
    match info.filter(|_| is_asked(INFO)) {
        Some(info) => record.with(INFO, &LinuxTcpInfo::from(info)),
        None => record,
    }
}

/// Linux counts what a stream has yet to deliver as queued, and datagrams as allocated.
fn memory_of(socket: &Listing) -> [u32; 9] {
    let Listing { queues, drops, .. } = *socket;
    let received = if socket.state == State::Listen { 0 } else { socket.receive_queue as u32 };
    let sent = queues.unacknowledged as u32;
    let (allocated, queued) = if socket.protocol.is_stream() { (0, sent) } else { (sent, 0) };
    [received, queues.receive_capacity, allocated, queues.send_capacity, 0, queued, 0, 0, drops]
}

/// Names, peers and queues are told whether or not the request asks for them.
fn list_unix(sockets: &Sockets, request: &Request) -> Result<Vec<Record>> {
    const NAME: u16 = 0;
    const PEER: u16 = 2;
    const QUEUES: u16 = 4;
    let [_, states] = request.fixed::<[u32; 2]>()?;
    let records = sockets.unix.summaries().filter_map(|socket| {
        let state = match socket.peer_inode {
            _ if socket.is_listening => State::Listen,
            Some(_) => State::Established,
            None => State::Closed,
        } as u8;
        let head = u32::from_ne_bytes([AF_UNIX as u8, socket.kind as u8, state, 0]);
        let inode = socket.inode as u32;
        let mut record = Record::new(BY_FAMILY, &[head, inode, inode, 0]);
        if let Some(name) = socket.name {
            record = record.with(NAME, name);
        }
        if let Some(peer) = socket.peer_inode {
            record = record.with(PEER, &(peer as u32));
        }
        (states >> state & 1 != 0).then(|| record.with(QUEUES, &socket.queues.map(|it| it as u32)))
    });
    Ok(records.collect())
}

fn padded(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(address) => address.octets(),
    }
}

/// Each operation tests one thing and jumps. To land exactly on the filter's end is to pass.
fn passes(filter: &[u8], socket: &Listing) -> Result<bool> {
    let mut at = 0;
    while let Some(&[code, if_true, low, high, ref operand @ ..]) = filter.get(at..) {
        // A port is in the last field of what looks like a second operation.
        let port = || <[u16; 2]>::read_from_prefix(operand).map(|(it, _)| it[1]).unwrap_or(0);
        let holds = match code {
            0 => true,
            1 => false,
            2 => socket.local.port() >= port(),
            3 => socket.local.port() <= port(),
            4 => socket.remote.port() >= port(),
            5 => socket.remote.port() <= port(),
            7 => meets(operand, socket.local)?,
            8 => meets(operand, socket.remote)?,
            11 => socket.local.port() == port(),
            12 => socket.remote.port() == port(),
            _ => return Err(missing("INET_DIAG_BYTECODE")),
        };
        match if holds { if_true.into() } else { u16::from_ne_bytes([low, high]) } {
            ..4 => return Err(Errno::EINVAL.into()),
            jump => at += usize::from(jump),
        }
    }
    Ok(at == filter.len())
}

/// `condition` is an `inet_diag_hostcond`: a family, a prefix's length, a port, and the prefix.
fn meets(condition: &[u8], end: SocketAddr) -> Result<bool, Errno> {
    let ([head, port], prefix) =
        <[i32; 2]>::read_from_prefix(condition).map_err(|_| Errno::EINVAL)?;
    let [family, prefix_bits, ..] = head.to_ne_bytes();
    let address = if u32::from(family) == AF_INET { end.ip().to_canonical() } else { end.ip() };
    let bit = |bytes: &[u8], at: u8| bytes.get(usize::from(at / 8)).map(|it| it << (at % 8) >> 7);
    let is_within = address.is_ipv4() == (u32::from(family) == AF_INET)
        && (0..prefix_bits).all(|at| bit(prefix, at) == bit(&padded(address), at));
    Ok((port == -1 || port == end.port().into()) && (family == 0 || is_within))
}
