//! What a call's pointers point to, as strace would write it. The trace doesn't hold that: it comes
//! from the [`Access`]es of a replay. Whatever the kernel didn't touch stays a pointer.

use std::net::IpAddr;

use linux_raw_sys::net::{AF_INET, AF_INET6, AF_UNIX};
use tidelock_protocol::call::{Access, Names, Pointee};
use tidelock_protocol::record::Returned;

use super::call::Argument;
use super::names::Named;
use crate::Run;

/// As much is shown of a buffer, and of an array.
const SHOWN_BYTES: u64 = 64;
const SHOWN_ITEMS: u64 = 16;

/// The caller's memory, as far as one call read or wrote it.
#[derive(Clone, Copy)]
pub(super) struct Memory<'a> {
    pub run: &'a Run,
    pub accesses: &'a [Access<'a>],
    pub result: Returned,
    /// Whether to see it as the call found it, and not as the call left it.
    pub is_as_given: bool,
}

impl Memory<'_> {
    /// `next` is the argument after the pointer, which is the length of a buffer or an array.
    pub fn show(&self, pointee: Pointee, address: u64, next: u64) -> Option<String> {
        let field = |offset| self.number(address.wrapping_add(offset), 8);
        Some(match pointee {
            Pointee::Data => self.data(address, self.returned().unwrap_or(next).min(next))?,
            Pointee::Value => self.value(address)?,
            Pointee::Int => format!("[{}]", self.int(address)?),
            Pointee::Descriptors => {
                self.list(address, 2, 4, |at| Some(self.int(at)?.to_string()))?
            }
            Pointee::Strings => self.strings(address)?,
            Pointee::IoVecs => self.io_vectors(address, next)?,
            Pointee::Message => self.message(address)?,
            Pointee::Address => self.socket_address(address)?,
            Pointee::Timespec => format!("{{tv_sec={}, tv_nsec={}}}", field(0)?, field(8)?),
            Pointee::Timeval => format!("{{tv_sec={}, tv_usec={}}}", field(0)?, field(8)?),
            Pointee::Limit => format!("{{rlim_cur={}, rlim_max={}}}", field(0)?, field(8)?),
            Pointee::Stat => {
                format!("{{st_mode=0{:o}, st_size={}, ...}}", field(24)? as u32, field(48)?)
            }
            Pointee::SignalSet => signal_set(field(0)?),
            Pointee::SignalAction => {
                let (handler, flags, mask) = (field(0)?, field(8)?, signal_set(field(24)?));
                let handler = match handler {
                    0 => "SIG_DFL".into(),
                    1 => "SIG_IGN".into(),
                    _ => format!("{handler:#x}"),
                };
                format!("{{sa_handler={handler}, sa_mask={mask}, sa_flags={flags:#x}}}")
            }
            Pointee::PollFds => self.list(address, next, 8, |at| self.poll_entry(at))?,
            Pointee::EpollEvent => self.epoll_event(address)?,
            Pointee::EpollReady => {
                self.list(address, self.returned()?, 12, |at| self.epoll_event(at))?
            }
        })
    }

    fn returned(&self) -> Option<u64> {
        if let Returned::Value(value) = self.result { Some(value) } else { None }
    }

    fn byte(&self, address: u64) -> Option<u8> {
        let within =
            |it: &Access<'_>| it.bytes.get(address.checked_sub(it.address)? as usize).copied();
        let mut known = self.accesses.iter().filter_map(within);
        if self.is_as_given { known.next() } else { known.next_back() }
    }

    /// Up to `count`, as far as they are known.
    fn bytes(&self, address: u64, count: u64) -> Vec<u8> {
        (0..count).map_while(|offset| self.byte(address.wrapping_add(offset))).collect()
    }

    fn array<const COUNT: usize>(&self, address: u64, offset: u64) -> Option<[u8; COUNT]> {
        self.bytes(address.wrapping_add(offset), COUNT as u64).try_into().ok()
    }

    fn number(&self, address: u64, count: u64) -> Option<u64> {
        let bytes = Some(self.bytes(address, count)).filter(|it| it.len() as u64 == count)?;
        Some(bytes.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    fn int(&self, address: u64) -> Option<i32> {
        self.array(address, 0).map(i32::from_le_bytes)
    }

    fn data(&self, address: u64, length: u64) -> Option<String> {
        let bytes = self.bytes(address, length.min(SHOWN_BYTES));
        let more = if (bytes.len() as u64) < length { "..." } else { "" };
        (length == 0 || !bytes.is_empty()).then(|| format!("\"{}\"{more}", bytes.escape_ascii()))
    }

    /// An `int`, or else as many bytes as the kernel took or gave.
    fn value(&self, address: u64) -> Option<String> {
        match self.accesses.iter().rfind(|access| access.address == address)?.bytes.len() {
            4 => Some(format!("[{}]", self.int(address)?)),
            length => self.data(address, length as u64),
        }
    }

    fn text(&self, address: u64) -> Option<String> {
        let bytes = self.bytes(address, SHOWN_BYTES + 1);
        let length = bytes.iter().position(|&byte| byte == 0).unwrap_or(bytes.len());
        self.data(address, length as u64).filter(|_| !bytes.is_empty())
    }

    fn list(
        &self,
        address: u64,
        count: u64,
        item_bytes: u64,
        item: impl FnMut(u64) -> Option<String>,
    ) -> Option<String> {
        let places =
            (0..count.min(SHOWN_ITEMS)).map(|index| address.wrapping_add(index * item_bytes));
        let items: Vec<String> = places.map_while(item).collect();
        let more = if (items.len() as u64) < count { ", ..." } else { "" };
        (count == 0 || !items.is_empty()).then(|| format!("[{}{more}]", items.join(", ")))
    }

    fn strings(&self, address: u64) -> Option<String> {
        let is_end = |&index: &u64| self.number(address.wrapping_add(8 * index), 8) == Some(0);
        let count = (0..=SHOWN_ITEMS).find(is_end).unwrap_or(u64::MAX);
        self.list(address, count, 8, |at| self.text(self.number(at, 8)?))
    }

    fn io_vectors(&self, address: u64, count: u64) -> Option<String> {
        let mut left = self.returned().unwrap_or(u64::MAX);
        self.list(address, count, 16, |at| {
            let (base, length) = (self.number(at, 8)?, self.number(at.wrapping_add(8), 8)?);
            let moved = length.min(left);
            left -= moved;
            let data = self.data(base, moved).unwrap_or_else(|| pointer(base));
            Some(format!("{{iov_base={data}, iov_len={length}}}"))
        })
    }

    fn message(&self, address: u64) -> Option<String> {
        let field = |offset, bytes| self.number(address.wrapping_add(offset), bytes);
        let (name, vectors, control_bytes) = (field(0, 8)?, field(16, 8)?, field(40, 8)?);
        let name = self.socket_address(name).unwrap_or_else(|| pointer(name));
        let vectors = self.io_vectors(vectors, field(24, 8)?).unwrap_or_else(|| pointer(vectors));
        Some(format!("{{msg_name={name}, msg_iov={vectors}, msg_controllen={control_bytes}}}"))
    }

    fn socket_address(&self, address: u64) -> Option<String> {
        let family = self.number(address, 2)? as u32;
        let (prefix, ip) = match family {
            AF_INET => ("sin", IpAddr::from(self.array::<4>(address, 4)?)),
            AF_INET6 => ("sin6", IpAddr::from(self.array::<16>(address, 8)?)),
            AF_UNIX => {
                let is_abstract = self.byte(address.wrapping_add(2)) == Some(0);
                let path = self.text(address.wrapping_add(2 + u64::from(is_abstract)));
                let sign = if is_abstract { "@" } else { "" };
                let path = path.map(|path| format!(", sun_path={sign}{path}"));
                return Some(format!("{{sa_family=AF_UNIX{}}}", path.unwrap_or_default()));
            }
            _ => return Some(format!("{{sa_family={}, ...}}", Named::new(Names::Family, family))),
        };
        let (family, port) = (Named::new(Names::Family, family), self.array(address, 2)?);
        let host = self.run.world().host_at(ip.to_canonical());
        let host = host.map(|host| format!(" /* {} */", self.run.name(host))).unwrap_or_default();
        let port = u16::from_be_bytes(port);
        Some(format!("{{sa_family={family}, {prefix}_port={port}, {prefix}_addr={ip}{host}}}"))
    }

    fn poll_entry(&self, address: u64) -> Option<String> {
        let events = |offset| {
            Some(Named::new(Names::PollEvents, u16::from_le_bytes(self.array(address, offset)?)))
        };
        Some(format!(
            "{{fd={}, events={}, revents={}}}",
            self.int(address)?,
            events(4)?,
            events(6)?
        ))
    }

    fn epoll_event(&self, address: u64) -> Option<String> {
        let events = Named::new(Names::EpollEvents, self.int(address)? as u32);
        Some(format!("{{events={events}, data={:#x}}}", self.number(address.wrapping_add(4), 8)?))
    }
}

fn pointer(address: u64) -> String {
    Argument::Pointer(address).to_string()
}

/// A set that has most signals is shown by those that it lacks.
fn signal_set(set: u64) -> String {
    let (sign, set) = if set.count_ones() > 32 { ("~", !set) } else { ("", set) };
    let signals = (1..=64_u32).filter(|number| set >> (number - 1) & 1 != 0);
    let names =
        signals.map(|number| Named::new(Names::Signal, number).to_string().replace("SIG", ""));
    format!("{sign}[{}]", names.collect::<Vec<_>>().join(" "))
}
