//! A socket's ioctls: about its own queues, and about the host's interfaces.

use core::net::{IpAddr, Ipv4Addr, SocketAddr};

use linux_raw_sys::ioctl::*;
use linux_raw_sys::net::{AF_INET, AF_NETLINK, AF_UNIX, SOCK_STREAM};
use tidelock_net::routing::{Address, Interface};
use tidelock_protocol::constants::{
    IOCTLS, SIOCETHTOOL, SIOCGMIIPHY, SIOCGMIIREG, SIOCGSTAMPNS, SIOCOUTQNSD, feature,
};

use super::Socket;
use super::inet::address;
use super::options::administer;
use super::{interfaces, reconfiguring};
use crate::prelude::*;
use crate::time::{Timespec, Timeval};
use crate::user::text_of;

const SOCKET_REQUESTS: core::ops::Range<u32> = 0x8900..0x8a00;
const WIRELESS_REQUESTS: core::ops::Range<u32> = 0x8b00..0x8c00;

/// `struct ifreq`.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct IfReq {
    pub name: [u8; 16],
    pub value: [u8; 24],
}

impl IfReq {
    pub fn about(name: &str, value: &[u8]) -> Self {
        let mut request = Self::default();
        let name = &name.as_bytes()[..name.len().min(interfaces::NAME_BYTES - 1)];
        request.name[..name.len()].copy_from_slice(name);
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
        _ if reconfiguring::REQUESTS.contains(&request) => {
            return reconfiguring::perform(kernel, socket.identity.family, request, argument);
        }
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
    let read: fn(&Interface, Option<&Address>) -> Option<Vec<u8>> = match request {
        SIOCGIFNAME | SIOCGIFINDEX => |interface, _| Some(interface.index.as_bytes().into()),
        SIOCGIFFLAGS => {
            |interface, _| Some((interfaces::flags(interface) as u16).as_bytes().into())
        }
        SIOCGIFMTU => |interface, _| Some(interface.mtu.as_bytes().into()),
        SIOCGIFTXQLEN => |interface, _| Some(interface.queue_packets.as_bytes().into()),
        SIOCGIFMETRIC | SIOCGIFMAP => |_, _| Some(Vec::new()),
        SIOCGIFADDR => |_, address| Some(encode(address?.local)),
        SIOCGIFDSTADDR => |_, address| Some(encode(address?.peer)),
        SIOCGIFNETMASK => |_, address| Some(encode(address?.network().netmask())),
        SIOCGIFBRDADDR => {
            |_, address| Some(encode(address?.broadcast.unwrap_or(Ipv4Addr::UNSPECIFIED).into()))
        }
        SIOCGIFHWADDR => |interface, _| {
            let hardware_type = interfaces::hardware_type(interface);
            Some([hardware_type.as_bytes(), interfaces::hardware_address(interface)].concat())
        },
        // The answer of an interface that has no hardware to ask.
        SIOCETHTOOL => return Err(Errno::EOPNOTSUPP.into()),
        SIOCGMIIPHY | SIOCGMIIREG => return administer(kernel).and(Err(Errno::EOPNOTSUPP.into())),
        _ => return Err(refuse(kernel, request)),
    };
    let asked = kernel.user.read(pointer)?;
    let (interface, address) = match request {
        SIOCGIFNAME => {
            let (index, _) = u32::read_from_prefix(&asked.value).expect("the value is longer");
            (interfaces::with_index(kernel, index).ok_or(Errno::ENODEV)?, None)
        }
        _ => labelled(kernel, text_of(&asked.name))?,
    };
    let name = address.map_or(&*interface.name, |address| interfaces::label(interface, address));
    let answer = IfReq::about(name, &read(interface, address).ok_or(Errno::EADDRNOTAVAIL)?);
    Ok(kernel.user.write(pointer, &answer)?)
}

/// The interface that a name such as `eth0` or `eth0:1` means, and the first IPv4 address that has that name.
pub(super) fn labelled<'a>(
    kernel: &'a Kernel,
    label: &[u8],
) -> Result<(&'a Interface, Option<&'a Address>), Errno> {
    let name = label.split(|&byte| byte == b':').next().unwrap_or_default();
    let interface = interfaces::named(kernel, name).ok_or(Errno::ENODEV)?;
    let mut own = interfaces::routing(kernel).addresses_on(interface.index);
    let has_label = |address: &Address| interfaces::label(interface, address).as_bytes() == label;
    Ok((
        interface,
        own.find(|address| {
            address.local.is_ipv4() && has_label(address) && interfaces::is_callers(kernel, address)
        }),
    ))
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
    let reconfigures = matches!(request, SIOCSARP | SIOCDARP);
    match administer(kernel) {
        Err(refusal) if reconfigures => refusal,
        _ => Error::unsupported(feature("ioctl", IOCTLS, request), Errno::ENOTTY),
    }
}

/// The argument is a `struct ifconf`: the room in bytes, and then where the list goes.
fn list_addresses(kernel: &mut Kernel, argument: u64) -> Result<()> {
    let length = UserPtr::<i32>::new(argument);
    let list: UserPtr<IfReq> = kernel.user.read(UserPtr::new(argument).at(1))?;
    let all = Vec::from_iter(interfaces::addresses(kernel, true).map(|(interface, address)| {
        IfReq::about(interfaces::label(interface, address), &encode(address.local))
    }));
    let mut count = all.len();
    if !list.is_null() {
        count = count.min(kernel.user.read(length)?.max(0) as usize / size_of::<IfReq>());
        for (index, entry) in all[..count].iter().enumerate() {
            kernel.user.write(list.at(index), entry)?;
        }
    }
    Ok(kernel.user.write(length, &((count * size_of::<IfReq>()) as i32))?)
}

fn encode(address: IpAddr) -> Vec<u8> {
    address::encode(SocketAddr::from((address, 0))).to_vec()
}
