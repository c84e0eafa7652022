//! The options of level `SOL_SOCKET`, which every family has.

use linux_raw_sys::general::{CAP_NET_ADMIN, CAP_NET_RAW};
use linux_raw_sys::net::*;
use tidelock_protocol::table;

use super::{Level, Rule, Setting, timestamps};
use super::{bytes_of, configure, flag, number, value_of};
use crate::prelude::*;
use crate::socket::transfer::Waiting;
use crate::socket::tuning::{self, Tunable};
use crate::socket::{Socket, interfaces, unix};
use crate::task::seccomp::program::Program;
use crate::time::Timeval;
use crate::user::text_of;

const MIN_SEND_BUFFER_BYTES: u32 = 4608;
const MIN_RECEIVE_BUFFER_BYTES: u32 = 2304;

/// `struct linger` keeps its time while it is off, so that is stored apart, under this name.
const LINGER_SECONDS: u32 = u32::MAX;

pub static LEVEL: Level = Level {
    settings: SETTINGS,
    get,
    set,
    missing: table![
        SO_ATTACH_FILTER SO_DETACH_FILTER SO_LOCK_FILTER SO_ATTACH_BPF SO_ATTACH_REUSEPORT_CBPF
        SO_ATTACH_REUSEPORT_EBPF SO_DETACH_REUSEPORT_BPF SO_BPF_EXTENSIONS SO_PEEK_OFF
        SO_TXTIME SO_PASSPIDFD SO_PEERPIDFD SO_PASSRIGHTS
        SO_WIFI_STATUS SO_NOFCS SO_CNX_ADVICE SO_PREFER_BUSY_POLL SO_BUSY_POLL_BUDGET
        SO_NETNS_COOKIE SO_BUF_LOCK SO_RESERVE_MEM SO_TXREHASH SO_RCVMARK SO_RCVPRIORITY SO_INQ
    ],
};

const SETTINGS: &[Setting] = &[
    flag(SO_REUSEADDR).sets(|options, on| options.reuse_address = on != 0),
    flag(SO_REUSEPORT).sets(|options, on| options.reuse_port = on != 0),
    flag(SO_BROADCAST).sets(|options, on| options.broadcast = on != 0),
    flag(SO_DONTROUTE).sets(|options, on| options.dont_route = on != 0),
    flag(SO_KEEPALIVE).sets(|options, on| options.keepalive = on != 0),
    flag(SO_OOBINLINE).sets(|options, on| options.urgent_inline = on != 0),
    number(SO_PASSCRED, 0, Rule::Custom(pass_credentials)),
    flag(SO_SELECT_ERR_QUEUE),
    number(SO_TIMESTAMPING_OLD, 0, Rule::Custom(|_, _, flags| timestamps::check_flags(flags))),
    number(SO_TIMESTAMPING_NEW, 0, Rule::Custom(|_, _, flags| timestamps::check_flags(flags))),
    number(SO_RCVLOWAT, 1, Rule::Custom(low_water))
        .sets(|options, bytes| options.receive_low_water_bytes = bytes as u32),
    flag(SO_RXQ_OVFL),
    number(SO_ZEROCOPY, 0, Rule::Custom(zero_copy)),
    number(SO_BINDTOIFINDEX, 0, Rule::Custom(device))
        .sets(|options, index| options.device = index as u32),
    number(SO_INCOMING_CPU, -1, Rule::Between(i32::MIN, i32::MAX))
        .sets(|options, cpu| options.on_incoming_cpu = cpu == 0),
    number(SO_MARK, 0, Rule::Custom(|kernel, _, mark| administer(kernel).map(|()| mark)))
        .sets(|options, mark| options.mark = mark as u32),
    flag(SO_NO_CHECK),
    // Linux itself ignores these two.
    number(SO_DEBUG, 0, Rule::Custom(debug)),
    number(SO_BSDCOMPAT, 0, Rule::Custom(|_, _, _| Ok(0))),
    // Nor would it act on these, on a host like ours: no security module
    // is loaded, the driver doesn't poll, and no queue looks at a priority.
    flag(SO_PASSSEC),
    number(SO_BUSY_POLL, 0, Rule::Between(0, i32::MAX)),
    number(SO_PRIORITY, 0, Rule::Custom(priority)),
];

fn get(kernel: &mut Kernel, socket: &Socket, name: u32) -> Result<Option<Vec<u8>>> {
    let stored = |name| socket.settings.borrow().get(SOL_SOCKET, name).unwrap_or(0);
    let timeout = |timeout: Option<Span>| bytes_of(Timeval::from(timeout.unwrap_or_default()));
    Ok(Some(match name {
        SO_DOMAIN => bytes_of(socket.identity.family),
        SO_TYPE => bytes_of(socket.identity.kind),
        SO_PROTOCOL => bytes_of(socket.identity.protocol),
        SO_COOKIE => bytes_of(socket.channel.number()),
        SO_ERROR => bytes_of(socket.endpoint.take_error(kernel).map_or(0, Errno::into_raw)),
        SO_ACCEPTCONN => bytes_of(u32::from(socket.endpoint.is_listening(kernel))),
        SO_MEMINFO => memory_info(kernel, socket).as_bytes().to_vec(),
        SO_MAX_PACING_RATE => bytes_of(max_pacing_rate(kernel, socket)?),
        SO_SNDLOWAT => bytes_of(1_u32),
        // As for a driver that doesn't poll.
        SO_INCOMING_NAPI_ID => bytes_of(0_u32),
        SO_SNDBUF | SO_RCVBUF if stored(name) != 0 => bytes_of(stored(name)),
        SO_SNDBUF => bytes_of(socket.endpoint.queues(kernel).send_capacity),
        SO_RCVBUF => bytes_of(socket.endpoint.queues(kernel).receive_capacity),
        SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW => timeout(socket.waiting.get().send_timeout),
        SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW => timeout(socket.waiting.get().receive_timeout),
        SO_LINGER => bytes_of([stored(SO_LINGER), stored(LINGER_SECONDS)]),
        SO_PEERNAME => socket.endpoint.peer_name(kernel)?.to_vec(),
        SO_PEERCRED => bytes_of(
            unix::peer_credentials(&kernel.sockets, socket.channel).shown_in(kernel.view()),
        ),
        SO_PEERGROUPS => unix::peer_groups(&kernel.sockets, socket.channel)?.as_bytes().to_vec(),
        SO_BINDTOIFINDEX => bytes_of(bound_device(kernel, socket)),
        SO_BINDTODEVICE => interfaces::with_index(kernel, bound_device(kernel, socket))
            .map_or_else(Vec::new, |interface| [interface.name.as_bytes(), &[0]].concat()),
        _ if timestamps::SIMPLE.contains(&name) => bytes_of(stored(name)),
        _ => return Ok(None),
    }))
}

fn set(kernel: &mut Kernel, socket: &Socket, name: u32, bytes: &[u8]) -> Result<bool> {
    let store = |name, value| socket.settings.borrow_mut().set(SOL_SOCKET, name, value);
    let waiting = socket.waiting.get();
    match name {
        SO_SNDBUF | SO_RCVBUF => {
            let most = if name == SO_SNDBUF {
                Tunable::MostSendBuffer
            } else {
                Tunable::MostReceiveBuffer
            };
            let asked = value_of::<u32>(bytes)?.min(tuning::get(kernel, most));
            set_buffer(kernel, socket, name, asked);
        }
        SO_SNDBUFFORCE | SO_RCVBUFFORCE => {
            let asked = value_of::<i32>(bytes)?.clamp(0, i32::MAX / 2) as u32;
            administer(kernel)?;
            let name = if name == SO_SNDBUFFORCE { SO_SNDBUF } else { SO_RCVBUF };
            set_buffer(kernel, socket, name, asked);
        }
        SO_MAX_PACING_RATE => {
            max_pacing_rate(kernel, socket)?;
            let narrow = value_of::<u32>(bytes)?;
            let rate = value_of(bytes).unwrap_or(if narrow == u32::MAX {
                u64::MAX
            } else {
                narrow.into()
            });
            configure(kernel, socket, |options| options.max_pacing_rate = rate);
        }
        SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW => {
            socket.waiting.set(Waiting { send_timeout: timeout_of(bytes)?, ..waiting });
        }
        SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW => {
            socket.waiting.set(Waiting { receive_timeout: timeout_of(bytes)?, ..waiting });
        }
        SO_LINGER => {
            let [on, seconds] = value_of::<[u32; 2]>(bytes)?;
            store(SO_LINGER, (on != 0).into());
            if on != 0 {
                store(LINGER_SECONDS, seconds as i32);
            }
            let linger = (on != 0).then_some(Span::from_secs(seconds.into()));
            configure(kernel, socket, |options| options.linger = linger);
        }
        // Only routing daemons use it so, to spare themselves the announcements of their own changes.
        SO_ATTACH_FILTER if socket.identity.family == AF_NETLINK => {
            let [length, address] = value_of::<[u64; 2]>(bytes)?;
            let code = (0..usize::from(length as u16))
                .map(|at| kernel.user.read(UserPtr::new(address).at(at)));
            let program = Program::decode_for_packets(&code.collect::<Result<Vec<_>, _>>()?);
            socket.filter.replace(Some(Box::new(program.ok_or(Errno::EINVAL)?)));
        }
        SO_DETACH_FILTER if socket.identity.family == AF_NETLINK => {
            socket.filter.take().ok_or(Errno::ENOENT)?;
        }
        SO_BINDTODEVICE => {
            let index = match text_of(bytes) {
                [] => 0,
                name => interfaces::named(kernel, name).ok_or(Errno::ENODEV)?.index,
            };
            super::set(kernel, socket, SOL_SOCKET, SO_BINDTOIFINDEX, index.as_bytes())?;
        }
        _ if timestamps::SIMPLE.contains(&name) => {
            let on = value_of::<i32>(bytes)? != 0;
            timestamps::SIMPLE
                .into_iter()
                .for_each(|other| store(other, (on && other == name).into()));
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// The `SK_MEMINFO_*`: what each buffer holds and may hold, and at the end how many packets were dropped.
fn memory_info(kernel: &Kernel, socket: &Socket) -> [u32; 9] {
    let (queues, id) = (socket.endpoint.queues(kernel), socket.endpoint.in_stack());
    let listed = id.and_then(|_| kernel.network.stack.list().find(|listed| listed.id == id));
    let (unread, drops) = listed.map_or((queues.readable, 0), |it| (it.receive_queue, it.drops));
    let unsent = queues.unacknowledged as u32;
    let [sending, queued] =
        if socket.identity.kind == SOCK_STREAM { [0, unsent] } else { [unsent, 0] };
    [unread as u32, queues.receive_capacity, sending, queues.send_capacity, 0, queued, 0, 0, drops]
}

/// Only TCP is paced.
fn max_pacing_rate(kernel: &Kernel, socket: &Socket) -> Result<u64> {
    let id = socket.endpoint.in_stack().filter(|_| socket.identity.protocol == SOL_TCP);
    let lacking = || Error::unsupported("setsockopt:SO_MAX_PACING_RATE", Errno::ENOPROTOOPT);
    Ok(kernel.network.stack.options(id.ok_or_else(lacking)?).max_pacing_rate)
}

/// Linux doubles what is asked for, to allow for its own bookkeeping.
fn set_buffer(kernel: &mut Kernel, socket: &Socket, name: u32, asked_bytes: u32) {
    let least = if name == SO_SNDBUF { MIN_SEND_BUFFER_BYTES } else { MIN_RECEIVE_BUFFER_BYTES };
    resize_buffer(kernel, socket, name, (asked_bytes * 2).max(least));
}

/// `name` is `SO_SNDBUF` or `SO_RCVBUF`.
pub fn resize_buffer(kernel: &mut Kernel, socket: &Socket, name: u32, bytes: u32) {
    socket.settings.borrow_mut().set(SOL_SOCKET, name, bytes as i32);
    if name == SO_SNDBUF {
        configure(kernel, socket, |options| options.send_buffer_bytes = Some(bytes));
        unix::set_send_capacity(kernel, socket.channel, bytes);
    } else {
        configure(kernel, socket, |options| options.receive_buffer_bytes = Some(bytes));
    }
}

/// Zero means to wait for ever, and a negative time not to wait at all.
fn timeout_of(bytes: &[u8]) -> Result<Option<Span>, Errno> {
    match value_of::<[i64; 2]>(bytes)? {
        [_, ..0 | 1_000_000..] => Err(Errno::EDOM),
        [0, 0] => Ok(None),
        [..0, _] => Ok(Some(Span::ZERO)),
        [seconds, micros] => {
            Ok(Some(Span::from_secs(seconds as u64) + Span::from_micros(micros as u64)))
        }
    }
}

fn low_water(_: &mut Kernel, socket: &Socket, asked: i32) -> Result<i32> {
    /// Half of the most that TCP's receive buffer grows to, so that the mark can be reached.
    const MAX_FOR_TCP: i32 = 3 << 20;
    let buffer_bytes = socket.settings.borrow().get(SOL_SOCKET, SO_RCVBUF);
    let most = match socket.identity.protocol {
        SOL_TCP => buffer_bytes.map_or(MAX_FOR_TCP, |bytes| bytes / 2),
        _ => i32::MAX,
    };
    let bytes = if asked < 0 { most } else { asked.clamp(1, most) };
    socket.waiting.set(Waiting { low_water_bytes: bytes as u32, ..socket.waiting.get() });
    Ok(bytes)
}

/// The IP stack knows best, since an address with the scope of a link binds its interface too.
fn bound_device(kernel: &Kernel, socket: &Socket) -> u32 {
    match socket.endpoint.in_stack() {
        Some(id) => kernel.network.stack.options(id).device,
        None => socket.settings.borrow().get(SOL_SOCKET, SO_BINDTOIFINDEX).unwrap_or(0) as u32,
    }
}

fn pass_credentials(kernel: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    unix::set_passes_credentials(&mut kernel.sockets, socket.channel, on != 0);
    Ok((on != 0).into())
}

/// Anyone may bind a socket to an interface, but not change that afterwards.
fn device(kernel: &mut Kernel, socket: &Socket, index: i32) -> Result<i32> {
    if bound_device(kernel, socket) != 0 {
        kernel.credentials().require(CAP_NET_RAW)?;
    }
    if index < 0 { Err(Errno::EINVAL.into()) } else { Ok(index) }
}

/// It only allows `MSG_ZEROCOPY`, and gRPC sets it whether or not it will send so.
fn zero_copy(_: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    match (socket.identity.family, socket.identity.protocol, on) {
        (AF_INET | AF_INET6, SOL_TCP | SOL_UDP, 0 | 1) => Ok(on),
        (AF_INET | AF_INET6, SOL_TCP | SOL_UDP, _) => Err(Errno::EINVAL.into()),
        _ => Err(Errno::EOPNOTSUPP.into()),
    }
}

fn debug(kernel: &mut Kernel, _: &Socket, on: i32) -> Result<i32> {
    let is_allowed = on == 0 || kernel.credentials().can(CAP_NET_ADMIN);
    if is_allowed { Ok((on != 0).into()) } else { Err(Errno::EACCES.into()) }
}

fn priority(kernel: &mut Kernel, _: &Socket, priority: i32) -> Result<i32> {
    if !(0..=6).contains(&priority) {
        administer(kernel)?;
    }
    Ok(priority)
}

pub fn administer(kernel: &Kernel) -> Result<()> {
    Ok(kernel.credentials().require(CAP_NET_ADMIN)?)
}
