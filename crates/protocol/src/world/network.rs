//! How a host is attached to the network: its LAN, its NAT, its link's queue and its TCP.

use alloc::vec::Vec;
use core::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::{HostId, Span};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkPlan {
    /// A second address on the host's interface. It has an IPv6 form too, like the first.
    pub secondary_address: Option<Ipv4Addr>,
    pub lan: Lan,
    /// The NAT through which the host reaches all hosts that are not behind that NAT too.
    pub gateway: Option<HostId>,
    /// Present if the host is itself a NAT.
    pub nat: Option<NatPlan>,
    pub queue: Qdisc,
    pub congestion_control: CongestionControl,
    /// Whether some names or addresses lead to pods by their states.
    pub follows_pods: bool,
    /// Whether `eth0` has only IPv4.
    pub lacks_ipv6: bool,
    /// The first of the world's last hosts, each of which is one direction of an edge that has a bandwidth.
    pub first_edge: Option<HostId>,
    /// Of the host's line, if that is less than usual.
    pub mtu: Option<u32>,
    /// Whether a firewall lets in only the answers to what the host has sent.
    pub drops_inbound: bool,
    /// The ports that a NAT always lets in.
    pub forwarded_ports: Vec<ForwardedPort>,
    /// What a host that moves has in place of its spare addresses: private ones while it is behind a NAT, if it began
    /// behind none, and otherwise public ones while it is behind none.
    pub addresses_elsewhere: Vec<Ipv4Addr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedPort {
    /// The number of TCP or of UDP.
    pub protocol: u8,
    pub port: u16,
    pub to: HostId,
    pub to_port: u16,
}

/// Where a host is after a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    /// Only its address changes.
    Same,
    /// Behind no NAT.
    Outside,
    Behind(HostId),
}

/// Whether two hosts hand each other packets with no NAT between them. `gateway` gives the NAT that a host is behind.
pub fn is_one_hop([one, other]: [HostId; 2], gateway: impl Fn(HostId) -> Option<HostId>) -> bool {
    gateway(one) == gateway(other) || gateway(one) == Some(other) || gateway(other) == Some(one)
}

/// Whether two addresses are in one /24.
pub fn share_subnet(one: Ipv4Addr, other: Ipv4Addr) -> bool {
    one.octets()[..3] == other.octets()[..3]
}

/// A broadcast domain: the hosts that have the same one hear each other's multicasts and broadcasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lan(pub u32);

impl Lan {
    /// That of a host which hears nobody, and which nobody hears.
    pub const NONE: Self = Self(u32::MAX);
}

/// A NAT's behaviour, in the terms of RFC 4787.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NatPlan {
    /// Which destinations of one internal endpoint share an external port (section 4.1).
    pub mapping: Dependence,
    /// Who may send to an external port, given where packets have gone from it (section 5).
    pub filtering: Dependence,
    pub ports: PortAssignment,
    /// How long a UDP mapping lasts after the last packet that went out through it.
    pub udp_timeout: Span,
    /// How long an established TCP connection may be idle.
    pub tcp_timeout: Span,
    /// Whether internal hosts can reach each other at their external ports (section 6).
    pub hairpinning: bool,
    /// Whether an unsolicited packet is answered with a reset or an ICMP error.
    pub rejects: bool,
    /// Whether its hosts may ask for ports by NAT-PMP, and by UPnP.
    pub has_nat_pmp: bool,
    pub has_upnp: bool,
}

/// How much of a remote endpoint a NAT takes into account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Dependence {
    EndpointIndependent,
    AddressDependent,
    AddressAndPortDependent,
}

/// How a NAT chooses the external port of a new mapping (RFC 4787, 4.2.1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PortAssignment {
    /// The internal port if that is free, and otherwise a random one.
    Preserve,
    Sequential,
    Random,
}

/// A queueing discipline: which packets the queue before a link drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Qdisc {
    /// The arrivals of the flows that hold most of the queue.
    #[default]
    Fair,
    /// Whatever arrives when the queue is full.
    Fifo(QueueLimit),
    /// RFC 8289, and whatever arrives when the queue is full.
    Codel { limit: QueueLimit, target: Span, interval: Span },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueueLimit {
    Packets(u32),
    Bytes(u32),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CongestionControl {
    #[default]
    Cubic,
    Reno,
    Bbr,
}

impl CongestionControl {
    /// In the order in which Linux lists them.
    pub const ALL: [Self; 3] = [Self::Reno, Self::Cubic, Self::Bbr];

    /// As `TCP_CONGESTION` has it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Cubic => "cubic",
            Self::Reno => "reno",
            Self::Bbr => "bbr",
        }
    }

    pub fn named(name: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name().as_bytes() == name)
    }
}
