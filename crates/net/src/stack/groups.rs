//! Multicast and broadcast: which interface they are sent by, and which sockets hear them.
//!
//! What is sent by `eth0` is copied to the host's own sockets, and goes to every other host on the
//! LAN, whose stack drops it unless it is a member. So there is no IGMP or MLD, as behind a switch
//! that doesn't snoop. What is sent by `lo` has a loopback source, and is known by that.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use super::Stack;
use super::routes::Route;
use super::socket::{Kind, Socket};
use crate::wire::IpHeader;
use crate::{ETHERNET_INDEX, Error, LOOPBACK_INDEX, Outgoing, Protocol, SocketId};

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

impl Membership {
    fn for_packet(group: IpAddr, source: IpAddr) -> Self {
        Self {
            group,
            interface: if source.is_loopback() { LOOPBACK_INDEX } else { ETHERNET_INDEX },
        }
    }
}

impl Stack {
    /// An `interface` of zero is that of the default route.
    pub fn join_group(&mut self, id: SocketId, group: IpAddr, interface: u32) -> Result<(), Error> {
        let (receive_queue, _) = self.sockets[id].receive_queue()?;
        let interface = if interface == 0 { ETHERNET_INDEX } else { interface };
        if !group.is_multicast() {
            return Err(Error::Invalid);
        }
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

    /// The index of the only interface by which [`Self::send_datagram`] could send. There is none
    /// for the host's own address and for groups, which either interface reaches.
    pub fn only_interface(&self, id: SocketId, outgoing: &Outgoing) -> Option<u32> {
        match self.route_datagram(id, outgoing).ok()?.0.destination {
            to if to.is_loopback() => Some(LOOPBACK_INDEX),
            to if self.addresses.is_own(to) || self.addresses.is_group(to) => None,
            _ => Some(ETHERNET_INDEX),
        }
    }

    /// The way that a datagram takes, apart from the copy that the host's own sockets may get.
    pub(super) fn route_of(&self, header: &IpHeader) -> Route {
        // A name server's stack may have a loopback address for its own, and must answer from it.
        let is_by_lo = header.source.is_loopback() && header.source != self.addresses.v4;
        match is_by_lo || stays_on_the_node(header) {
            true => Route::Loopback,
            false => self.addresses.route(header.destination),
        }
    }

    /// Whether the host is in the multicast `group` on the interface that `source` is behind.
    pub(super) fn is_member(&self, group: IpAddr, source: IpAddr) -> bool {
        let wanted = Membership::for_packet(group, source);
        ALL_NODES.contains(&group) || self.sockets.iter().any(|(_, it)| it.has_joined(wanted))
    }

    /// The sockets that get a datagram from `remote` to the port in `local` of a group that the host is in.
    pub(super) fn members(&self, local: SocketAddr, remote: SocketAddr) -> Vec<SocketId> {
        let wanted @ Membership { interface, .. } = Membership::for_packet(local.ip(), remote.ip());
        let is_broadcast = self.addresses.is_broadcast(wanted.group);
        let hears = |socket: &Socket| {
            let overhears = socket.options.multicast_all.towards(wanted.group);
            [0, interface].contains(&socket.options.device)
                && (is_broadcast || overhears || socket.has_joined(wanted))
        };
        self.receivers(Protocol::Udp, local, remote)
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

    /// Whether it sends to `group` by `lo`. `asked` is the interface that one datagram names, or zero.
    pub(super) fn casts_by_loopback(&self, group: IpAddr, asked: u32) -> bool {
        let preferred = self.options.multicast_interface.towards(group).into();
        let choices =
            [asked, self.options.device, if group.is_multicast() { preferred } else { 0 }];
        choices.into_iter().find(|&index| index != 0) == Some(LOOPBACK_INDEX)
    }
}

/// A multicast with no hops to go, or of IPv6's interface-local scope (RFC 4291, 2.7).
fn stays_on_the_node(header: &IpHeader) -> bool {
    let is_interface_local =
        matches!(header.destination, IpAddr::V6(group) if group.segments()[0] & 0xf <= 1);
    header.destination.is_multicast() && (header.hop_limit == 0 || is_interface_local)
}
