//! The control messages of datagrams: those that override a socket's options for one send, and
//! those that tell a receiver what was in the headers.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use linux_raw_sys::net::*;
use tidelock_net::{self as net, Family, Origin};
use tidelock_protocol::constants::{IPV6_LEVEL, feature};

use super::{Inet, address};
use crate::prelude::*;
use crate::socket::Address;
use crate::socket::control::{self, ControlMessage, ControlWriter};
use crate::socket::interfaces;
use crate::socket::options::{Settings, UDP_SEGMENT, timestamps};

/// `in_pktinfo`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PacketInfoV4 {
    interface: u32,
    local: [u8; 4],
    destination: [u8; 4],
}

/// `in6_pktinfo`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PacketInfoV6 {
    address: [u8; 16],
    interface: u32,
}

/// `sock_extended_err`.
#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct SockExtendedErr {
    errno: u32,
    origin: u8,
    icmp_type: u8,
    icmp_code: u8,
    padding: u8,
    info: u32,
    data: u32,
}

/// As on Linux, messages for the other version of IP are ignored.
pub fn apply(
    kernel: &Kernel,
    control: &[u8],
    is_v6: bool,
    outgoing: &mut net::Outgoing,
) -> Result<()> {
    for message in control::parse(control) {
        let message = message?;
        match (message.level, message.kind) {
            (SOL_UDP, UDP_SEGMENT) => outgoing.segment_bytes = message.value()?,
            (SOL_UDP, _) => return Err(Errno::EINVAL.into()),
            (SOL_IPV6, IPV6_PKTINFO) => {
                let (info, _) =
                    PacketInfoV6::read_from_prefix(message.data).map_err(|_| Errno::EINVAL)?;
                let source = Ipv6Addr::from(info.address).to_canonical();
                choose_source(outgoing, source, info.interface);
            }
            (SOL_IPV6, _) if is_v6 => apply_v6(&message, outgoing)?,
            (SOL_IP, _) if !is_v6 => apply_v4(&message, outgoing)?,
            _ => check_socket_level(&message)?,
        }
    }
    if outgoing.interface != 0 {
        interfaces::with_index(kernel, outgoing.interface).ok_or(Errno::ENODEV)?;
    }
    Ok(())
}

fn apply_v4(message: &ControlMessage, outgoing: &mut net::Outgoing) -> Result<()> {
    let byte = || u8::try_from(message.value::<i32>()?).map_err(|_| Errno::EINVAL);
    match message.kind {
        IP_PKTINFO => {
            let info: PacketInfoV4 = message.value()?;
            choose_source(outgoing, info.local.into(), info.interface);
        }
        IP_TOS => outgoing.traffic_class = Some(message.value().or_else(|_| byte())?),
        IP_TTL if byte()? != 0 => outgoing.hop_limit = Some(byte()?),
        IP_RETOPTS => return Err(Error::unsupported("sendmsg:IP_RETOPTS", Errno::EINVAL)),
        _ => return Err(Errno::EINVAL.into()),
    }
    Ok(())
}

fn apply_v6(message: &ControlMessage, outgoing: &mut net::Outgoing) -> Result<()> {
    let byte_or_default = || match message.value::<i32>()? {
        -1 => Ok(None),
        value => u8::try_from(value).map(Some).map_err(|_| Errno::EINVAL),
    };
    match message.kind {
        IPV6_TCLASS => outgoing.traffic_class = byte_or_default()?,
        IPV6_HOPLIMIT | IPV6_2292HOPLIMIT => outgoing.hop_limit = byte_or_default()?,
        IPV6_2292PKTINFO..=IPV6_2292RTHDR
        | IPV6_FLOWINFO
        | IPV6_HOPOPTS
        | IPV6_RTHDRDSTOPTS
        | IPV6_RTHDR
        | IPV6_DSTOPTS
        | IPV6_DONTFRAG => {
            return Err(Error::unsupported(
                feature("sendmsg", IPV6_LEVEL, message.kind),
                Errno::EINVAL,
            ));
        }
        _ => return Err(Errno::EINVAL.into()),
    }
    Ok(())
}

fn choose_source(outgoing: &mut net::Outgoing, source: IpAddr, interface: u32) {
    if interface != 0 {
        outgoing.interface = interface;
    }
    outgoing.source = Some(source).filter(|source| !source.is_unspecified());
}

pub fn check_socket_level(message: &ControlMessage) -> Result<()> {
    let feature = match message.kind {
        _ if message.level != SOL_SOCKET => return Ok(()),
        SCM_RIGHTS | SCM_CREDENTIALS => return Ok(()),
        SO_MARK => "sendmsg:SO_MARK",
        SO_PRIORITY => "sendmsg:SO_PRIORITY",
        SO_TIMESTAMPING_OLD | SO_TIMESTAMPING_NEW => {
            return timestamps::check_flags(message.value()?).map(drop);
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    Err(Error::unsupported(feature, Errno::EINVAL))
}

/// Writes the messages that the socket has asked for, in Linux's order.
pub(super) fn describe(
    kernel: &Kernel,
    inet: &Inet,
    settings: &Settings,
    datagram: &net::Incoming,
    control: &mut ControlWriter,
) {
    timestamps::stamp(kernel, settings, datagram.arrival, control);
    if datagram.dropped_before != 0 && settings.is_on(SOL_SOCKET, SO_RXQ_OVFL) {
        control.put(SOL_SOCKET, SO_RXQ_OVFL, &datagram.dropped_before);
    }
    let reply_source = match datagram.destination {
        _ if !settings.is_on(SOL_IP, IP_PKTINFO) => None,
        own if interfaces::routing(kernel).is_own(own) => Some(own),
        _ => interfaces::first_v4(kernel, datagram.interface),
    };
    describe_headers(kernel, inet, settings, (datagram, reply_source), control);
}

/// `reply_source` is `ipi_spec_dst`, which Linux doesn't work out for an error.
fn describe_headers(
    kernel: &Kernel,
    inet: &Inet,
    settings: &Settings,
    (datagram, reply_source): (&net::Incoming, Option<IpAddr>),
    control: &mut ControlWriter,
) {
    let mut put = |level, option, kind, data: &[u8]| {
        if settings.is_on(level, option) {
            control.put(level, kind, data);
        }
    };
    let interface = datagram.interface;
    let info = PacketInfoV6 { address: mapped(datagram.destination).octets(), interface };
    put(SOL_IPV6, IPV6_RECVPKTINFO, IPV6_PKTINFO, info.as_bytes());

    let hop_limit = i32::from(datagram.hop_limit);
    let port = kernel.network.stack.local_address(inet.id).port();
    let original = address::encode_on(SocketAddr::new(datagram.destination, port), || interface);
    if let IpAddr::V4(destination) = datagram.destination {
        let local =
            if let Some(IpAddr::V4(own)) = reply_source { own } else { Ipv4Addr::UNSPECIFIED };
        let info =
            PacketInfoV4 { interface, local: local.octets(), destination: destination.octets() };
        put(SOL_IP, IP_PKTINFO, IP_PKTINFO, info.as_bytes());
        put(SOL_IP, IP_RECVTTL, IP_TTL, hop_limit.as_bytes());
        put(SOL_IP, IP_RECVTOS, IP_TOS, &[datagram.traffic_class]);
        put(SOL_IP, IP_RECVORIGDSTADDR, IP_ORIGDSTADDR, &original);
    } else {
        put(SOL_IPV6, IPV6_RECVHOPLIMIT, IPV6_HOPLIMIT, hop_limit.as_bytes());
        put(SOL_IPV6, IPV6_RECVTCLASS, IPV6_TCLASS, i32::from(datagram.traffic_class).as_bytes());
        put(SOL_IPV6, IPV6_RECVORIGDSTADDR, IPV6_ORIGDSTADDR, &original);
    }
}

/// `IP_PKTOPTIONS` and its IPv6 form: a stream's stand-in for those messages. Servers use it to
/// learn the interface that a connection came by.
pub fn describe_connection(
    kernel: &Kernel,
    id: net::SocketId,
    settings: &Settings,
    level: u32,
) -> Vec<u8> {
    let local = kernel.network.stack.local_address(id).ip().to_canonical();
    let interface = interfaces::routing(kernel).owner_of(local).unwrap_or(0);
    let mut control = ControlWriter { room: usize::MAX, ..ControlWriter::default() };
    match (level, local) {
        (SOL_IP, IpAddr::V4(local)) if settings.is_on(level, IP_PKTINFO) => {
            let (local, destination) = (local.octets(), local.octets());
            control.put(level, IP_PKTINFO, &PacketInfoV4 { interface, local, destination });
        }
        (SOL_IPV6, _) if settings.is_on(level, IPV6_RECVPKTINFO) => {
            let address = mapped(local).octets();
            control.put(level, IPV6_PKTINFO, &PacketInfoV6 { address, interface });
        }
        _ => {}
    }
    control.bytes
}

/// Writes the messages of an entry of the error queue. The error itself comes last.
pub(super) fn describe_error(
    kernel: &Kernel,
    inet: &Inet,
    settings: &Settings,
    error: &net::QueuedError,
    control: &mut ControlWriter,
) {
    let packet = if let Origin::Icmp { packet, .. } = &error.origin { Some(packet) } else { None };
    timestamps::stamp(
        kernel,
        settings,
        packet.map_or(kernel.now, |packet| packet.arrival),
        control,
    );
    if let Some(packet) = packet {
        describe_headers(kernel, inet, settings, (packet, None), control);
    }
    put_extended_error(inet.family, error, control);
}

fn put_extended_error(family: Family, error: &net::QueuedError, control: &mut ControlWriter) {
    const SO_EE_ORIGIN_LOCAL: u8 = 1;
    const SO_EE_ORIGIN_ICMP: u8 = 2;
    const SO_EE_ORIGIN_ICMP6: u8 = 3;
    let (level, kind, mut offender) = match family {
        Family::V4 => (SOL_IP, IP_RECVERR, Address::from_elem(0, size_of::<sockaddr_in>())),
        Family::V6 => (SOL_IPV6, IPV6_RECVERR, Address::from_elem(0, size_of::<sockaddr_in6>())),
    };
    let mut extended = SockExtendedErr { errno: error.error as u32, ..SockExtendedErr::default() };
    match error.origin {
        Origin::Local { mtu } => (extended.origin, extended.info) = (SO_EE_ORIGIN_LOCAL, mtu),
        Origin::Icmp { offender: ip, icmp_type, code, mtu, packet } => {
            extended.info = mtu;
            extended.origin = if ip.is_ipv4() { SO_EE_ORIGIN_ICMP } else { SO_EE_ORIGIN_ICMP6 };
            (extended.icmp_type, extended.icmp_code) = (icmp_type, code);
            let ip = if family == Family::V6 { mapped(ip).into() } else { ip };
            offender = address::encode_on(SocketAddr::new(ip, 0), || packet.interface);
        }
    }
    control.put(level, kind, [extended.as_bytes(), &offender].concat().as_slice());
}

fn mapped(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(v4) => v4.to_ipv6_mapped(),
        IpAddr::V6(v6) => v6,
    }
}
