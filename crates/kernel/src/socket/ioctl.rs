//! A socket's ioctls: about its own queues, and about the host's interfaces.

use core::net::{Ipv4Addr, SocketAddr};

use linux_raw_sys::ioctl::*;
use linux_raw_sys::net::{AF_INET, AF_NETLINK, AF_UNIX, SOCK_STREAM};
use tidelock_protocol::constants::{
    IOCTLS, SIOCETHTOOL, SIOCGMIIPHY, SIOCGMIIREG, SIOCGSTAMPNS, SIOCOUTQNSD, feature,
};

use super::Socket;
use super::inet::address;
use super::interfaces::{self, Interface, TRANSMIT_QUEUE_PACKETS};
use super::options::administer;
use crate::prelude::*;
use crate::time::{Timespec, Timeval};
use crate::user::text_of;

const SOCKET_REQUESTS: core::ops::Range<u32> = 0x8900..0x8a00;
const WIRELESS_REQUESTS: core::ops::Range<u32> = 0x8b00..0x8c00;

/// `struct ifreq`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct IfReq {
    name: [u8; 16],
    value: [u8; 24],
}

impl IfReq {
    fn about(interface: &Interface, value: &[u8]) -> Self {
        let mut request = Self::default();
        request.name[..interface.name.len()].copy_from_slice(interface.name.as_bytes());
        request.value[..value.len()].copy_from_slice(value);
        request
    }
}

pub fn perform(kernel: &mut Kernel, socket: &Socket, request: u32, argument: u64) -> Result<()> {
    let endpoint = &socket.endpoint;
    let tcp = endpoint.in_stack().filter(|_| socket.identity.kind == SOCK_STREAM);
    let count = match (request, tcp) {
        (FIONREAD | TIOCOUTQ, _) if socket.identity.family == AF_NETLINK => {
            return Err(Errno::ENOTTY.into());
        }
        (FIONREAD | TIOCOUTQ | SIOCOUTQNSD, _) if endpoint.is_listening(kernel) => {
            return Err(Errno::EINVAL.into());
        }
        (FIONREAD, _) => {
            socket.is_measured.set(true);
            endpoint.queues(kernel).readable
        }
        (TIOCOUTQ, id) => {
            id.into_iter().for_each(|id| kernel.network.stack.promise_room(id));
            endpoint.queues(kernel).unacknowledged
        }
        (SIOCOUTQNSD, Some(_)) => endpoint.queues(kernel).unsent,
        (SIOCATMARK, Some(id)) => kernel.network.stack.at_urgent_mark(id).into(),
        (SIOCATMARK, None) if socket.identity.family == AF_UNIX => 0,
        (SIOCOUTQNSD | SIOCATMARK, None) => return Err(Errno::ENOTTY.into()),
        (SIOCGSTAMP | SIOCGSTAMP_NEW | SIOCGSTAMPNS | SIOCGSTAMPNS_NEW, _) => {
            return tell_arrival(kernel, socket, request, argument);
        }
        (SIOCGIFCONF, _) => return list_addresses(kernel, argument),
        (SIOCGARP, _) => return ask_neighbour(kernel, UserPtr::new(argument)),
        _ if SOCKET_REQUESTS.contains(&request) => {
            return ask_interface(kernel, request, UserPtr::new(argument));
        }
        _ if WIRELESS_REQUESTS.contains(&request) => return Err(Errno::EOPNOTSUPP.into()),
        _ => return Err(Errno::ENOTTY.into()),
    };
    Ok(kernel.user.write(UserPtr::new(argument), &(count as u32))?)
}

/// When the datagram arrived that the socket's user was last given.
fn tell_arrival(kernel: &mut Kernel, socket: &Socket, request: u32, argument: u64) -> Result<()> {
    let id = socket.endpoint.in_stack().ok_or(Errno::ENOTTY)?;
    let arrival = kernel.network.stack.last_arrival(id).ok_or(Errno::ENOENT)?;
    let time = kernel.realtime() - (kernel.now - arrival);
    Ok(match request {
        SIOCGSTAMP | SIOCGSTAMP_NEW => {
            kernel.user.write(UserPtr::new(argument), &Timeval::from(time))
        }
        _ => kernel.user.write(UserPtr::new(argument), &Timespec::from(time)),
    }?)
}

fn ask_interface(kernel: &mut Kernel, request: u32, pointer: UserPtr<IfReq>) -> Result<()> {
    let read: fn(&Interface) -> Vec<u8> = match request {
        SIOCGIFNAME | SIOCGIFINDEX => |interface| interface.index.as_bytes().to_vec(),
        SIOCGIFFLAGS => |interface| (interface.flags as u16).as_bytes().to_vec(),
        SIOCGIFMTU => |interface| interface.mtu.as_bytes().to_vec(),
        SIOCGIFTXQLEN => |_| TRANSMIT_QUEUE_PACKETS.as_bytes().to_vec(),
        SIOCGIFMETRIC | SIOCGIFMAP => |_| Vec::new(),
        SIOCGIFADDR | SIOCGIFDSTADDR => |interface| encode(interface.v4),
        SIOCGIFNETMASK => |interface| encode(interface.netmask()),
        SIOCGIFBRDADDR => {
            |interface| encode(interface.broadcast().unwrap_or(Ipv4Addr::UNSPECIFIED))
        }
        SIOCGIFHWADDR => {
            |interface| [interface.hardware_type.as_bytes(), &interface.hardware_address].concat()
        }
        // The answer of an interface that has no hardware to ask.
        SIOCETHTOOL => return Err(Errno::EOPNOTSUPP.into()),
        SIOCGMIIPHY | SIOCGMIIREG => return administer(kernel).and(Err(Errno::EOPNOTSUPP.into())),
        _ => return Err(refuse(kernel, request)),
    };
    let asked = kernel.user.read(pointer)?;
    let interface = match request {
        SIOCGIFNAME => {
            let (index, _) = u32::read_from_prefix(&asked.value).expect("the value is longer");
            interfaces::with_index(kernel, index)
        }
        _ => interfaces::named(kernel, text_of(&asked.name)),
    };
    let interface = interface.ok_or(Errno::ENODEV)?;
    Ok(kernel.user.write(pointer, &IfReq::about(&interface, &read(&interface)))?)
}

/// `struct arpreq`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct ArpReq {
    family: u16,
    addresses_and_flags: [u8; 50],
    interface: [u8; 16],
}

/// Hosts reach each other with no ARP, so none is ever in the table.
fn ask_neighbour(kernel: &mut Kernel, pointer: UserPtr<ArpReq>) -> Result<()> {
    let asked = kernel.user.read(pointer)?;
    if u32::from(asked.family) != AF_INET {
        return Err(Errno::EPFNOSUPPORT.into());
    }
    interfaces::named(kernel, text_of(&asked.interface)).ok_or(Errno::ENODEV)?;
    Err(Errno::ENXIO.into())
}

fn refuse(kernel: &mut Kernel, request: u32) -> Error {
    let reconfigures = matches!(
        request,
        SIOCADDRT
            | SIOCDELRT
            | SIOCSIFFLAGS
            | SIOCSIFADDR
            | SIOCDIFADDR
            | SIOCSIFNETMASK
            | SIOCSIFBRDADDR
            | SIOCSIFDSTADDR
            | SIOCSIFMTU
            | SIOCSIFHWADDR
            | SIOCSIFNAME
            | SIOCSIFTXQLEN
            | SIOCSARP
            | SIOCDARP
    );
    match administer(kernel) {
        Err(refusal) if reconfigures => refusal,
        _ => Error::unsupported(feature("ioctl", IOCTLS, request), Errno::ENOTTY),
    }
}

/// The argument is a `struct ifconf`: the room in bytes, and then where the list goes.
fn list_addresses(kernel: &mut Kernel, argument: u64) -> Result<()> {
    let length = UserPtr::<i32>::new(argument);
    let list: UserPtr<IfReq> = kernel.user.read(UserPtr::new(argument).at(1))?;
    let all = interfaces::all(kernel);
    let mut count = all.len();
    if !list.is_null() {
        count = count.min(kernel.user.read(length)?.max(0) as usize / size_of::<IfReq>());
        for (index, interface) in all[..count].iter().enumerate() {
            kernel.user.write(list.at(index), &IfReq::about(interface, &encode(interface.v4)))?;
        }
    }
    Ok(kernel.user.write(length, &((count * size_of::<IfReq>()) as i32))?)
}

fn encode(address: Ipv4Addr) -> Vec<u8> {
    address::encode(SocketAddr::from((address, 0))).to_vec()
}
