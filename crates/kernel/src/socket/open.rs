//! Which endpoint the arguments of `socket` ask for.

use linux_raw_sys::general::CAP_NET_RAW;
use linux_raw_sys::net::*;
use tidelock_net::{Family, Protocol};
use tidelock_protocol::constants::{FAMILIES, Table, feature};
use tidelock_protocol::table;

use super::{Endpoint, Identity, Socket, inet, netlink, tuning, unix};
use crate::prelude::*;
use crate::task::Credentials;

const SOCK_DCCP: u32 = 6;
const SOCK_PACKET: u32 = 10;

pub fn open(kernel: &mut Kernel, family: u32, kind: u32, protocol: u32) -> Result<Socket> {
    let mut identity = Identity { family, kind, protocol };
    let channel = kernel.waits.channel();
    let endpoint = match family {
        AF_UNSPEC | AF_MAX.. => return Err(Errno::EAFNOSUPPORT.into()),
        _ if kind > SOCK_PACKET => return Err(Errno::EINVAL.into()),
        AF_INET | AF_INET6 => open_inet(kernel, &mut identity, channel)?,
        AF_UNIX => {
            identity = unix_identity(identity)?;
            unix::open(&mut kernel.sockets, channel, identity.kind)
        }
        AF_NETLINK => open_netlink(identity, channel)?,
        AF_PACKET => return Err(refuse_raw(kernel.credentials(), "socket:AF_PACKET")),
        _ => {
            return Err(Error::unsupported(
                feature("socket", FAMILIES, family),
                Errno::EAFNOSUPPORT,
            ));
        }
    };
    let socket = Socket::new(identity, channel, endpoint);
    tuning::apply(kernel, &socket);
    Ok(socket)
}

pub fn open_pair(
    kernel: &mut Kernel,
    family: u32,
    kind: u32,
    protocol: u32,
) -> Result<[Socket; 2]> {
    let first = open(kernel, family, kind, protocol)?;
    if family != AF_UNIX {
        first.endpoint.close(kernel);
        return Err(Errno::EOPNOTSUPP.into());
    }
    let second = open(kernel, family, kind, protocol)?;
    unix::join(kernel, first.channel, second.channel);
    Ok([first, second])
}

fn open_inet(
    kernel: &mut Kernel,
    identity: &mut Identity,
    channel: Channel,
) -> Result<Box<dyn Endpoint>> {
    const TCP: u32 = IPPROTO_TCP as u32;
    const UDP: u32 = IPPROTO_UDP as u32;
    const SCTP: u32 = IPPROTO_SCTP as u32;
    const UDP_LITE: u32 = IPPROTO_UDPLITE as u32;
    const MULTIPATH_TCP: u32 = IPPROTO_MPTCP as u32;
    let (family, icmp) = match identity.family {
        AF_INET => (Family::V4, IPPROTO_ICMP as u32),
        _ => (Family::V6, IPPROTO_ICMPV6),
    };
    let lacking = |feature| Err(Error::unsupported(feature, Errno::EPROTONOSUPPORT));
    let protocol;
    (protocol, identity.protocol) = match (identity.kind, identity.protocol) {
        (_, number) if number > MULTIPATH_TCP => return Err(Errno::EINVAL.into()),
        (SOCK_STREAM, 0 | TCP) => (Protocol::Tcp, TCP),
        (SOCK_DGRAM, 0 | UDP) => (Protocol::Udp, UDP),
        (SOCK_DGRAM, number) if number == icmp => (Protocol::Ping, icmp),
        (SOCK_RAW, number @ 1..255)
            if ![TCP, UDP].contains(&number) && kernel.credentials().can(CAP_NET_RAW) =>
        {
            (Protocol::Raw, number)
        }
        // As with `net.mptcp.enabled = 0`. Programs that ask for it fall back to TCP.
        (SOCK_STREAM, MULTIPATH_TCP) => return Err(Errno::ENOPROTOOPT.into()),
        (SOCK_STREAM, SCTP) if !kernel.is_absent("socket:IPPROTO_SCTP") => (Protocol::Sctp, SCTP),
        (SOCK_STREAM, SCTP) | (SOCK_SEQPACKET, 0 | SCTP) => return lacking("socket:IPPROTO_SCTP"),
        (SOCK_DGRAM, UDP_LITE) => return lacking("socket:IPPROTO_UDPLITE"),
        (SOCK_DCCP, _) => return lacking("socket:SOCK_DCCP"),
        (SOCK_STREAM | SOCK_DGRAM | SOCK_SEQPACKET, _) | (SOCK_RAW, 0) => {
            return Err(Errno::EPROTONOSUPPORT.into());
        }
        (SOCK_RAW | SOCK_PACKET, _) => {
            return Err(refuse_raw(kernel.credentials(), "socket:SOCK_RAW"));
        }
        _ => return Err(Errno::ESOCKTNOSUPPORT.into()),
    };
    Ok(inet::open(kernel, channel, family, (protocol, identity.protocol)))
}

fn unix_identity(asked: Identity) -> Result<Identity, Errno> {
    if ![0, AF_UNIX].contains(&asked.protocol) {
        return Err(Errno::EPROTONOSUPPORT);
    }
    let kind = match asked.kind {
        SOCK_STREAM | SOCK_SEQPACKET => asked.kind,
        SOCK_DGRAM | SOCK_RAW => SOCK_DGRAM,
        _ => return Err(Errno::ESOCKTNOSUPPORT),
    };
    Ok(Identity { family: AF_UNIX, kind, protocol: 0 })
}

fn open_netlink(identity: Identity, channel: Channel) -> Result<Box<dyn Endpoint>> {
    use linux_raw_sys::netlink::*;
    if ![SOCK_RAW, SOCK_DGRAM].contains(&identity.kind) {
        return Err(Errno::ESOCKTNOSUPPORT.into());
    }
    const PROTOCOLS: Table = table![
        NETLINK_USERSOCK NETLINK_FIREWALL NETLINK_NFLOG NETLINK_XFRM NETLINK_SELINUX NETLINK_ISCSI
        NETLINK_FIB_LOOKUP NETLINK_CONNECTOR NETLINK_NETFILTER NETLINK_IP6_FW NETLINK_DNRTMSG
        NETLINK_KOBJECT_UEVENT NETLINK_GENERIC NETLINK_SCSITRANSPORT NETLINK_ECRYPTFS NETLINK_RDMA
        NETLINK_CRYPTO NETLINK_SMC
    ];
    match identity.protocol {
        NETLINK_ROUTE | NETLINK_AUDIT | NETLINK_SOCK_DIAG => {
            Ok(netlink::open(channel, identity.protocol))
        }
        MAX_LINKS.. => Err(Errno::EPROTONOSUPPORT.into()),
        other => {
            Err(Error::unsupported(feature("socket", PROTOCOLS, other), Errno::EPROTONOSUPPORT))
        }
    }
}

/// Only a caller whom Linux would have served has met a gap of ours.
fn refuse_raw(credentials: &Credentials, feature: &str) -> Error {
    match credentials.can(CAP_NET_RAW) {
        true => Error::unsupported(feature, Errno::EPERM),
        false => Errno::EPERM.into(),
    }
}
