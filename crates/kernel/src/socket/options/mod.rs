//! Socket options, a table for each level.
//!
//! Most options are an integer that reads back as it was set. Each of those is one [`Setting`]:
//! its default, what Linux makes of a value, and what it changes in the IP stack. The rest have
//! code in their level. One that Linux has and we lack is named in `missing`, and stops the run.

mod general;
mod ip;
mod netlink;
mod tcp;
pub(super) mod timestamps;

use core::ops::RangeInclusive;

use linux_raw_sys::net::*;
use tidelock_net::Options;
use tidelock_protocol::constants::{Table, name_in};
use tidelock_protocol::table;

use super::Socket;
use crate::prelude::*;

pub use general::{administer, resize_buffer};

pub const UDP_CORK: u32 = 1;
pub const UDP_SEGMENT: u32 = 103;
const UDP_ENCAP: u32 = 100;
const UDP_NO_CHECK6_TX: u32 = 101;
const UDP_NO_CHECK6_RX: u32 = 102;
const UDP_GRO: u32 = 104;

/// The integer options that have been set on one socket.
#[derive(Clone, Default)]
pub struct Settings {
    values: Vec<((u32, u32), i32)>,
    /// A bit for each of their names, modulo 128. Every send asks for options that are hardly ever set.
    names: [u64; 2],
}

impl Settings {
    pub fn get(&self, level: u32, name: u32) -> Option<i32> {
        if self.names[name as usize / 64 % 2] >> (name % 64) & 1 == 0 {
            return None;
        }
        self.values.iter().find(|(key, _)| *key == (level, name)).map(|&(_, value)| value)
    }

    /// For a flag that is off by default.
    pub fn is_on(&self, level: u32, name: u32) -> bool {
        self.get(level, name).is_some_and(|value| value != 0)
    }

    /// Those of them that an accepted Unix socket takes from its listener.
    pub(super) fn for_unix_connection(&self) -> Self {
        let is_inherited = |key| matches!(key, (SOL_SOCKET, SO_PASSCRED | SO_PASSSEC));
        let values = self.values.iter().copied().filter(|&(key, _)| is_inherited(key)).collect();
        Self { values, names: self.names }
    }

    pub(super) fn set(&mut self, level: u32, name: u32, value: i32) {
        self.names[name as usize / 64 % 2] |= 1 << (name % 64);
        self.values.retain(|(key, _)| *key != (level, name));
        self.values.push(((level, name), value));
    }
}

struct Setting {
    name: u32,
    default: i32,
    rule: Rule,
    effect: Option<fn(&mut Options, i32)>,
}

/// How a value becomes the one that is stored.
enum Rule {
    Flag,
    /// A flag that we can't obey. Turning it on stops the run with this name.
    OnlyOff(&'static str),
    Between(i32, i32),
    /// And -1 restores the default.
    BetweenOrDefault(i32, i32),
    Custom(fn(&mut Kernel, &Socket, i32) -> Result<i32>),
}

const fn flag(name: u32) -> Setting {
    number(name, 0, Rule::Flag)
}

const fn number(name: u32, default: i32, rule: Rule) -> Setting {
    Setting { name, default, rule, effect: None }
}

impl Setting {
    const fn sets(self, effect: fn(&mut Options, i32)) -> Self {
        Self { effect: Some(effect), ..self }
    }

    fn accept(&self, kernel: &mut Kernel, socket: &Socket, value: i32) -> Result<i32> {
        match self.rule {
            Rule::Flag => Ok((value != 0).into()),
            Rule::OnlyOff(_) if value == 0 => Ok(0),
            Rule::OnlyOff(label) => {
                Err(Error::unsupported(format!("setsockopt:{label}"), Errno::ENOPROTOOPT))
            }
            Rule::BetweenOrDefault(..) if value == -1 => Ok(self.default),
            Rule::Between(least, most) | Rule::BetweenOrDefault(least, most) => {
                if (least..=most).contains(&value) { Ok(value) } else { Err(Errno::EINVAL.into()) }
            }
            Rule::Custom(accept) => accept(kernel, socket, value),
        }
    }
}

/// An option that isn't a [`Setting`], as `getsockopt` reports it. `None` if it is no such option.
type Getter = fn(&mut Kernel, &Socket, u32) -> Result<Option<Vec<u8>>>;
/// Likewise for `setsockopt`. Returns whether it was such an option.
type Setter = fn(&mut Kernel, &Socket, u32, &[u8]) -> Result<bool>;

struct Level {
    settings: &'static [Setting],
    get: Getter,
    set: Setter,
    missing: Table,
}

impl Level {
    const fn plain(settings: &'static [Setting], missing: Table) -> Self {
        Self { settings, get: |_, _, _| Ok(None), set: |_, _, _, _| Ok(false), missing }
    }

    fn setting(&self, call: &str, name: u32) -> Result<&Setting> {
        if let Some(label) = name_in(self.missing, name) {
            return Err(Error::unsupported(format!("{call}:{label}"), Errno::ENOPROTOOPT));
        }
        Ok(self.settings.iter().find(|setting| setting.name == name).ok_or(Errno::ENOPROTOOPT)?)
    }
}

static UDP: Level = Level::plain(
    &[
        number(UDP_CORK, 0, Rule::Custom(udp_cork)),
        number(UDP_SEGMENT, 0, Rule::Between(0, u16::MAX as i32)),
        // It allows datagrams to be merged, and we never do.
        flag(UDP_GRO),
        // Nobody sends without a checksum, so it makes no difference who would take that.
        number(UDP_NO_CHECK6_TX, 0, Rule::OnlyOff("UDP_NO_CHECK6_TX")),
        flag(UDP_NO_CHECK6_RX),
    ],
    table![UDP_ENCAP],
);

fn udp_cork(kernel: &mut Kernel, socket: &Socket, on: i32) -> Result<i32> {
    if on == 0 {
        kernel.network.stack.uncork(kernel.now, ip::id_of(socket))?;
    }
    Ok((on != 0).into())
}

static SCTP: Level = Level {
    get: |_, _, _| Err(Error::unsupported("getsockopt:SOL_SCTP", Errno::ENOPROTOOPT)),
    set: |_, _, _, _| Err(Error::unsupported("setsockopt:SOL_SCTP", Errno::ENOPROTOOPT)),
    ..Level::plain(&[], &[])
};

static RAW_V6: Level = Level::plain(&[ip::CHECKSUM], &[]);

static RAW_ICMP: Level = Level {
    get: |kernel, socket, name| Ok(Some(icmp_filter(kernel, socket, name)?.to_vec())),
    set: |kernel, socket, name, bytes| {
        let filter = icmp_filter(kernel, socket, name)?;
        let length = filter.len().min(bytes.len());
        filter[..length].copy_from_slice(&bytes[..length]);
        Ok(true)
    },
    ..Level::plain(&[], &[])
};

/// The one option of that level, which is shorter for IPv4.
fn icmp_filter<'a>(kernel: &'a mut Kernel, socket: &Socket, name: u32) -> Result<&'a mut [u8]> {
    const ICMP_FILTER: u32 = 1;
    let length = match socket.identity.protocol {
        _ if name != ICMP_FILTER => return Err(Errno::ENOPROTOOPT.into()),
        protocol if protocol == IPPROTO_ICMP as u32 => 4,
        IPPROTO_ICMPV6 => 32,
        _ => return Err(Errno::EOPNOTSUPP.into()),
    };
    Ok(&mut kernel.network.stack.icmp_filter(ip::id_of(socket))?[..length])
}

/// The default and the range of a TCP option that is a plain number.
pub fn tcp_values(name: u32) -> (u32, RangeInclusive<u32>) {
    match tcp::LEVEL.settings.iter().find(|setting| setting.name == name) {
        Some(&Setting { default, rule: Rule::Between(least, most), .. }) => {
            (default as u32, least as u32..=most as u32)
        }
        _ => unreachable!("only such options have a knob"),
    }
}

/// Has the socket act as if such an option had `value`, unless the program has set it.
pub fn apply_tcp_default(kernel: &mut Kernel, socket: &Socket, name: u32, value: i32) {
    if socket.settings.borrow().get(SOL_TCP, name).is_none()
        && let Ok(Setting { effect: Some(effect), .. }) = tcp::LEVEL.setting("setsockopt", name)
    {
        configure(kernel, socket, |options| effect(options, value));
    }
}

fn level_of(socket: &Socket, level: u32) -> Option<&'static Level> {
    let identity = socket.identity;
    match (level, identity.family) {
        (SOL_SOCKET, _) => Some(&general::LEVEL),
        (SOL_IP, AF_INET | AF_INET6) => Some(&ip::V4),
        (SOL_IPV6, AF_INET6) => Some(&ip::V6),
        (SOL_TCP, AF_INET | AF_INET6) if identity.protocol == level => Some(&tcp::LEVEL),
        (SOL_UDP, AF_INET | AF_INET6) if identity.protocol == level => Some(&UDP),
        (SOL_RAW, AF_INET) | (SOL_ICMPV6, AF_INET6) if identity.kind == SOCK_RAW => Some(&RAW_ICMP),
        (SOL_RAW, AF_INET6) if identity.kind == SOCK_RAW => Some(&RAW_V6),
        (SOL_SCTP, AF_INET | AF_INET6) if identity.protocol == level => Some(&SCTP),
        (SOL_NETLINK, AF_NETLINK) => Some(&netlink::LEVEL),
        _ => None,
    }
}

/// Whether `getsockopt` gives the length of the whole value, and succeeds, even if only a part fits.
pub fn reports_whole_length(level: u32, name: u32) -> bool {
    (level, name) == (SOL_NETLINK, linux_raw_sys::netlink::NETLINK_LIST_MEMBERSHIPS)
}

/// The option's value, cut to `room` bytes unless it is a list, which is all or nothing.
pub fn get(
    kernel: &mut Kernel,
    socket: &Socket,
    level: u32,
    name: u32,
    room: usize,
) -> Result<Vec<u8>> {
    let table = level_of(socket, level).ok_or(match socket.identity.family {
        AF_INET | AF_UNIX => Errno::EOPNOTSUPP,
        _ => Errno::ENOPROTOOPT,
    })?;
    let mut value = match (table.get)(kernel, socket, name)? {
        Some(value) => value,
        None => {
            let default = table.setting("getsockopt", name)?.default;
            let tuned = kernel.sockets.tuning.tcp_default(name).filter(|_| level == SOL_TCP);
            bytes_of(socket.settings.borrow().get(level, name).or(tuned).unwrap_or(default))
        }
    };
    if (level, name) == (SOL_SOCKET, SO_PEERGROUPS) || reports_whole_length(level, name) {
        return Ok(value);
    }
    let is_byte = level == SOL_IP && room < 4 && matches!(value[..], [_, 0, 0, 0]);
    value.truncate(if is_byte { room.min(1) } else { room });
    Ok(value)
}

pub fn set(
    kernel: &mut Kernel,
    socket: &Socket,
    level: u32,
    name: u32,
    bytes: &[u8],
) -> Result<()> {
    let table = level_of(socket, level).ok_or(match socket.identity.family {
        AF_UNIX => Errno::EOPNOTSUPP,
        _ => Errno::ENOPROTOOPT,
    })?;
    socket.settle_heirs(kernel);
    if (table.set)(kernel, socket, name, bytes)? {
        return Ok(());
    }
    let setting = table.setting("setsockopt", name)?;
    let value = match bytes {
        // IPv4's options date from when they were single bytes.
        [byte] | [byte, _] | [byte, _, _] if level == SOL_IP => i32::from(*byte),
        _ => value_of(bytes)?,
    };
    let value = setting.accept(kernel, socket, value)?;
    socket.settings.borrow_mut().set(level, name, value);
    if let Some(effect) = setting.effect {
        configure(kernel, socket, |options| effect(options, value));
    }
    Ok(())
}

/// Does nothing for a socket that isn't in the IP stack.
fn configure(kernel: &mut Kernel, socket: &Socket, change: impl FnOnce(&mut Options)) {
    if let Some(id) = socket.endpoint.in_stack() {
        kernel.network.stack.configure(kernel.now, id, change);
    }
}

fn bytes_of(value: impl IntoBytes + Immutable) -> Vec<u8> {
    value.as_bytes().to_vec()
}

fn value_of<T: FromBytes>(bytes: &[u8]) -> Result<T, Errno> {
    Ok(T::read_from_prefix(bytes).map_err(|_| Errno::EINVAL)?.0)
}
