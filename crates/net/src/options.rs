//! A socket's options, already validated. An accepted socket inherits its listener's.

use core::net::{IpAddr, Ipv4Addr};

use tidelock_protocol::Span;
use tidelock_protocol::world::network::CongestionControl;

use crate::Family;

/// Linux's `net.core.rmem_default` and `wmem_default`, which datagram sockets start with.
pub const DATAGRAM_BUFFER_BYTES: u32 = 212_992;

/// Linux's `net.ipv4.ip_default_ttl`.
pub const DEFAULT_HOP_LIMIT: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// The uid that opened or accepted it.
    pub user: u32,
    /// Which of the machine's containers has it.
    pub tenant: u8,
    /// What `shutdown` was asked for before there was a connection. Linux fails that call, and
    /// then obeys it as far as it can without telling the peer.
    pub read_shut: bool,
    pub write_shut: bool,
    /// `SO_REUSEADDR`.
    pub reuse_address: bool,
    /// `SO_REUSEPORT`.
    pub reuse_port: bool,
    /// `IPV6_V6ONLY`.
    pub v6_only: bool,
    /// `IP_FREEBIND`: an address that isn't the host's may be bound.
    pub free_bind: bool,
    /// `IP_TRANSPARENT`, which allows the same.
    pub transparent: bool,
    /// `IP_BIND_ADDRESS_NO_PORT`: `bind` leaves the choice of a port to `connect`.
    pub defer_port: bool,
    /// `SO_BINDTODEVICE`: the index of the one interface that the socket uses, or zero.
    pub device: u32,
    /// `SO_MARK`, which rules may ask for.
    pub mark: u32,
    /// `SO_BROADCAST`.
    pub broadcast: bool,
    /// `SO_DONTROUTE`.
    pub dont_route: bool,
    /// `SO_SNDBUF` as `getsockopt` reports it, so doubled. `None` leaves it to autotuning.
    pub send_buffer_bytes: Option<u32>,
    /// `SO_RCVBUF`, likewise.
    pub receive_buffer_bytes: Option<u32>,
    /// Where TCP's autotuning starts: the middle values of Linux's `tcp_wmem` and `tcp_rmem`.
    pub initial_send_buffer_bytes: u32,
    pub initial_receive_buffer_bytes: u32,
    /// Where it ends: their last values.
    pub max_send_buffer_bytes: u32,
    pub max_receive_buffer_bytes: u32,
    /// `tcp_slow_start_after_idle`.
    pub starts_slowly_after_idle: bool,
    /// The host's queue is `fq`, which paces every connection.
    pub is_paced: bool,
    /// `SO_MAX_PACING_RATE`, in bytes a second.
    pub max_pacing_rate: u64,
    /// `SO_RCVLOWAT`, at least 1. It affects readiness only.
    pub receive_low_water_bytes: u32,
    /// Whether a connection remembers where its unread segments end. That changes nothing that it does.
    pub notes_segments: bool,
    /// `SO_LINGER`. With zero, `close` resets the connection.
    pub linger: Option<Span>,
    /// `SO_OOBINLINE`.
    pub urgent_inline: bool,
    /// `IP_TOS`, and `IPV6_TCLASS` for IPv6 packets. The low two bits are ECN's.
    pub traffic_class: PerFamily<u8>,
    /// `IP_TTL`, and `IPV6_UNICAST_HOPS` for IPv6 packets.
    pub hop_limit: PerFamily<u8>,
    /// `IP_PMTUDISC_DO` or `_PROBE`, or `IPV6_DONTFRAG`: a datagram over the MTU is refused.
    pub dont_fragment: PerFamily<bool>,
    /// `IP_PMTUDISC_PROBE`, `_INTERFACE` or `_OMIT`: only the interface's MTU counts, and not the path's.
    pub ignores_path_mtu: PerFamily<bool>,
    /// `IP_PMTUDISC_DONT`, `_INTERFACE` or `_OMIT`: routers may cut its IPv4 datagrams into fragments.
    pub routers_may_fragment: bool,
    /// `IPV6_MTU`: IPv6 datagrams are fragmented to this, even if the path takes more.
    pub v6_mtu: Option<u32>,
    /// `IP_RECVERR` and `IPV6_RECVERR`: ICMP errors are queued, and reach unconnected sockets.
    pub queue_errors: PerFamily<bool>,
    /// `SO_INCOMING_CPU` names the CPU that takes all packets, which is the first.
    pub on_incoming_cpu: bool,
    /// `IP_MULTICAST_IF` and `IPV6_MULTICAST_IF`: an interface's index, or zero.
    pub multicast_interface: PerFamily<u32>,
    /// The address that `IP_MULTICAST_IF` named, if it is specified.
    pub multicast_source: Ipv4Addr,
    /// `IP_MULTICAST_TTL` and `IPV6_MULTICAST_HOPS`.
    pub multicast_hop_limit: PerFamily<u8>,
    /// `IP_MULTICAST_LOOP` and `IPV6_MULTICAST_LOOP`.
    pub multicast_loop: PerFamily<bool>,
    /// `IP_MULTICAST_ALL` and `IPV6_MULTICAST_ALL`: it hears groups that other sockets joined.
    pub multicast_all: PerFamily<bool>,
    /// `IP_HDRINCL`: what a raw socket sends begins with an IPv4 header.
    pub includes_header: bool,
    /// `IPV6_CHECKSUM`: where the messages of a raw socket have their checksum.
    pub checksum_offset: Option<u16>,
    /// `TCP_CONGESTION`.
    pub congestion_control: CongestionControl,
    /// `TCP_NODELAY`.
    pub no_delay: bool,
    /// `TCP_CORK`.
    pub cork: bool,
    /// `TCP_MAXSEG`.
    pub max_segment_bytes: Option<u16>,
    /// `TCP_NOTSENT_LOWAT`.
    pub unsent_low_water_bytes: Option<u32>,
    /// `tcp_notsent_lowat`, which holds unless that is set.
    pub hosts_unsent_low_water_bytes: Option<u32>,
    /// `TCP_WINDOW_CLAMP`.
    pub window_clamp_bytes: Option<u32>,
    /// `TCP_USER_TIMEOUT`.
    pub user_timeout: Option<Span>,
    /// `TCP_SYNCNT`.
    pub syn_retries: u8,
    /// `TCP_LINGER2`: how long a closed socket waits for the peer's FIN.
    pub fin_timeout: Span,
    /// `TCP_DEFER_ACCEPT`: how long a connection without data is kept from `accept`.
    pub defer_accept: Span,
    /// `SO_KEEPALIVE`.
    pub keepalive: bool,
    /// `TCP_KEEPIDLE`.
    pub keepalive_idle: Span,
    /// `TCP_KEEPINTVL`.
    pub keepalive_interval: Span,
    /// `TCP_KEEPCNT`.
    pub keepalive_probes: u8,
}

/// An option that a dual-stack socket has once for each kind of packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PerFamily<T> {
    pub v4: T,
    pub v6: T,
}

impl<T: Copy> PerFamily<T> {
    pub(crate) const fn both(value: T) -> Self {
        Self { v4: value, v6: value }
    }

    pub(crate) fn towards(self, address: IpAddr) -> T {
        if address.is_ipv4() { self.v4 } else { self.v6 }
    }

    pub(crate) fn towards_mut(&mut self, address: IpAddr) -> &mut T {
        self.of_mut(Family::of(address))
    }

    pub fn of_mut(&mut self, family: Family) -> &mut T {
        if family == Family::V4 { &mut self.v4 } else { &mut self.v6 }
    }
}

impl Options {
    pub(crate) fn unsent_mark_bytes(&self) -> Option<u32> {
        self.unsent_low_water_bytes.or(self.hosts_unsent_low_water_bytes)
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            user: 0,
            tenant: 0,
            read_shut: false,
            write_shut: false,
            reuse_address: false,
            reuse_port: false,
            v6_only: false,
            free_bind: false,
            transparent: false,
            defer_port: false,
            device: 0,
            mark: 0,
            broadcast: false,
            dont_route: false,
            send_buffer_bytes: None,
            receive_buffer_bytes: None,
            initial_send_buffer_bytes: 16_384,
            initial_receive_buffer_bytes: 131_072,
            max_send_buffer_bytes: 4 << 20,
            max_receive_buffer_bytes: 6 << 20,
            starts_slowly_after_idle: true,
            is_paced: false,
            max_pacing_rate: u64::MAX,
            hosts_unsent_low_water_bytes: None,
            receive_low_water_bytes: 1,
            notes_segments: false,
            linger: None,
            urgent_inline: false,
            traffic_class: PerFamily::both(0),
            hop_limit: PerFamily::both(DEFAULT_HOP_LIMIT),
            dont_fragment: PerFamily::both(false),
            ignores_path_mtu: PerFamily::both(false),
            routers_may_fragment: false,
            v6_mtu: None,
            queue_errors: PerFamily::both(false),
            on_incoming_cpu: false,
            multicast_interface: PerFamily::both(0),
            multicast_source: Ipv4Addr::UNSPECIFIED,
            multicast_hop_limit: PerFamily::both(1),
            multicast_loop: PerFamily::both(true),
            multicast_all: PerFamily::both(true),
            includes_header: false,
            checksum_offset: None,
            congestion_control: CongestionControl::default(),
            no_delay: false,
            cork: false,
            max_segment_bytes: None,
            unsent_low_water_bytes: None,
            window_clamp_bytes: None,
            user_timeout: None,
            syn_retries: 6,
            fin_timeout: Span::from_secs(60),
            defer_accept: Span::ZERO,
            keepalive: false,
            keepalive_idle: Span::from_secs(7200),
            keepalive_interval: Span::from_secs(75),
            keepalive_probes: 9,
        }
    }
}
