//! Multicast and broadcast: which interface they are sent by, and which sockets hear them.
//!
//! What is sent by `eth0` is copied to the host's own sockets, and goes to every other host on the
//! LAN, whose stack drops it unless it is a member. So there is no IGMP or MLD, as behind a switch
//! that doesn't snoop.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use super::Stack;
use super::socket::{Kind, Socket};
use crate::routing::Query;
use crate::wire::IpHeader;
use crate::{Error, Protocol, SocketId};

/// Every host is in these groups: RFC 1112, section 4, and RFC 4291, 2.7.1.
const ALL_NODES: [IpAddr; 3] = [
    IpAddr::V4(Ipv4Addr::new(224, 0, 0, 1)),
    IpAddr::V6(Ipv6Addr::new(0xff01, 0, 0, 0, 0, 0, 0, 1)),
    IpAddr::V6(Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1)),
];

/// How many IPv4 groups one socket may join: `net.ipv4.igmp_max_memberships`.
const IGMP_MAX_MEMBERSHIPS: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Membership {
    group: IpAddr,
    interface: u32,
}

impl Stack {
    /// An `interface` of zero is that of the route to the group.
    pub fn join_group(&mut self, id: SocketId, group: IpAddr, interface: u32) -> Result<(), Error> {
        let (receive_queue, _) = self.sockets[id].receive_queue()?;
        if !group.is_multicast() {
            return Err(Error::Invalid);
        }
        let interface = match interface {
            0 => self.routing.route(&Query::to(group)).map_err(|_| Error::NoDevice)?.1.interface,
            named => named,
        };
        if receive_queue.groups.contains(&Membership { group, interface }) {
            return Err(Error::AddressInUse);
        }
        let joined_v4 = receive_queue.groups.iter().filter(|joined| joined.group.is_ipv4());
        if group.is_ipv4() && joined_v4.count() >= IGMP_MAX_MEMBERSHIPS {
            return Err(Error::NoBufferSpace);
        }
        receive_queue.groups.push(Membership { group, interface });
        Ok(())
    }

    /// An `interface` of zero is any.
    pub fn leave_group(
        &mut self,
        id: SocketId,
        group: IpAddr,
        interface: u32,
    ) -> Result<(), Error> {
        let groups = &mut self.sockets[id].receive_queue()?.0.groups;
        let is_meant =
            |it: &Membership| it.group == group && [0, it.interface].contains(&interface);
        groups.remove(groups.iter().rposition(is_meant).ok_or(Error::AddressNotAvailable)?);
        Ok(())
    }

    /// The groups that the host is in on an interface, each with its number of users.
    pub fn groups(&self, interface: u32) -> BTreeMap<IpAddr, u32> {
        let joined = self.sockets.iter().flat_map(|(_, socket)| socket.groups());
        let joined = joined.filter(|it| it.interface == interface).map(|it| it.group);
        let mut users = BTreeMap::new();
        joined.chain(ALL_NODES).for_each(|group| *users.entry(group).or_default() += 1);
        users
    }

    /// Whether the host is in the multicast `group` on the interface that the present packet has come by.
    pub(super) fn is_member(&self, group: IpAddr) -> bool {
        let wanted = Membership { group, interface: self.arrival };
        ALL_NODES.contains(&group) || self.sockets.iter().any(|(_, it)| it.has_joined(wanted))
    }

    /// The sockets that get a datagram from `remote` to the port in `local` of a group that the host is in.
    pub(super) fn members(&self, local: SocketAddr, remote: SocketAddr) -> Vec<SocketId> {
        let wanted = Membership { group: local.ip(), interface: self.arrival };
        let is_broadcast = !wanted.group.is_multicast();
        let hears = |socket: &Socket| {
            let overhears = socket.options.multicast_all.towards(wanted.group);
            is_broadcast || overhears || socket.has_joined(wanted)
        };
        self.receivers(Protocol::Udp, local, remote, self.arrival)
            .filter(|&id| hears(&self.sockets[id]))
            .collect()
    }
}

impl Socket {
    fn groups(&self) -> &[Membership] {
        if let Kind::Datagram(receive_queue) = &self.kind { &receive_queue.groups } else { &[] }
    }

    fn has_joined(&self, membership: Membership) -> bool {
        self.groups().contains(&membership)
    }
}

/// A multicast with no hops to go, or of IPv6's interface-local scope (RFC 4291, 2.7).
pub(super) fn stays_on_the_node(header: &IpHeader) -> bool {
    let is_interface_local =
        matches!(header.destination, IpAddr::V6(group) if group.segments()[0] & 0xf <= 1);
    header.destination.is_multicast() && (header.hop_limit == 0 || is_interface_local)
}
