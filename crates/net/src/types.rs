//! The vocabulary of [`Stack`](crate::Stack)'s interface.

use alloc::vec::Vec;
use core::net::{IpAddr, SocketAddr};

use bitflags::bitflags;
use tidelock_protocol::{Instant, Span};

use crate::Error;

/// A socket of one stack. Valid from `open` or `accept` until `close`; reused afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SocketId(pub(crate) u32);

impl From<SocketId> for u32 {
    fn from(id: SocketId) -> Self {
        id.0
    }
}

impl SocketId {
    /// Small and dense, so that it can index a table.
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    V4,
    V6,
}

impl Family {
    pub const fn of(address: IpAddr) -> Self {
        if address.is_ipv4() { Self::V4 } else { Self::V6 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Tcp,
    Udp,
    /// A socket that can bind and listen, and no more. No host can connect to it.
    Sctp,
    /// ICMP echo through a datagram socket. The port is the echo's identifier.
    Ping,
    /// Sends any message of one protocol and receives all, those of IPv4 behind their IP header. The port is
    /// the protocol's number, as on Linux.
    Raw,
}

impl Protocol {
    pub const fn is_stream(self) -> bool {
        matches!(self, Self::Tcp | Self::Sctp)
    }
}

bitflags! {
    /// Readiness, with the values of `poll`'s bits.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Events: u32 {
        const READABLE = 0x1;
        const URGENT = 0x2;
        const WRITABLE = 0x4;
        const ERROR = 0x8;
        const HANG_UP = 0x10;
        const READ_HANG_UP = 0x2000;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shutdown {
    Read,
    Write,
    Both,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SendFlags {
    /// `MSG_MORE`.
    pub more: bool,
    /// `MSG_OOB`: the last byte is urgent.
    pub urgent: bool,
    /// `MSG_EOR`: what is written later doesn't share a segment with this.
    pub end_of_record: bool,
}

/// What one datagram may override of its socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outgoing {
    /// Without one, the socket's peer.
    pub destination: Option<SocketAddr>,
    /// From `IP_PKTINFO` or `IPV6_PKTINFO`.
    pub source: Option<IpAddr>,
    /// Likewise: the index of the interface to send by, or zero.
    pub interface: u32,
    pub traffic_class: Option<u8>,
    pub hop_limit: Option<u8>,
    /// `UDP_SEGMENT`: the payload is cut into datagrams of this size. Zero means not at all.
    pub segment_bytes: u16,
    /// `MSG_MORE` or `UDP_CORK`: the payload is held, and the next is appended to it.
    pub more: bool,
    /// `MSG_PROBE`: the destination is checked, and nothing is sent.
    pub probe: bool,
    /// `MSG_DONTROUTE`.
    pub dont_route: bool,
}

/// What is known of a received datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incoming {
    /// In the socket's family, so mapped if need be.
    pub source: SocketAddr,
    /// As in the packet, never mapped: it tells which kind of packet this was.
    pub destination: IpAddr,
    /// Of the whole payload, even if less was copied.
    pub length: usize,
    pub traffic_class: u8,
    pub hop_limit: u8,
    /// The index of the interface that it came by.
    pub interface: u32,
    /// How many datagrams the socket had had no room for, when this one came.
    pub dropped_before: u32,
    pub arrival: Instant,
}

/// An entry of a datagram socket's error queue, for `MSG_ERRQUEUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueuedError {
    pub error: Error,
    pub origin: Origin,
    /// Where the datagram was going, in the socket's family.
    pub destination: SocketAddr,
    /// As much of the datagram as the message quoted.
    pub payload: Vec<u8>,
}

/// Who found a [`QueuedError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The `offender` sent the ICMP message, which came in `packet`, and is never mapped. The `mtu` is
    /// zero unless the datagram was too big.
    Icmp { offender: IpAddr, icmp_type: u8, code: u8, mtu: u32, packet: Incoming },
    /// The stack itself, because the datagram was too long for this MTU.
    Local { mtu: u32 },
}

/// Numbered as in `TCP_INFO` and `/proc/net/tcp`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum State {
    Established = 1,
    SynSent,
    SynReceived,
    FinWait1,
    FinWait2,
    TimeWait,
    #[default]
    Closed,
    CloseWait,
    LastAck,
    Listen,
    Closing,
}

/// A socket's buffers, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queues {
    /// `FIONREAD`: of a stream up to its urgent mark, or of the next datagram.
    pub readable: usize,
    /// `SIOCOUTQ`.
    pub unacknowledged: usize,
    /// `SIOCOUTQNSD`.
    pub unsent: usize,
    /// `SO_SNDBUF`.
    pub send_capacity: u32,
    /// `SO_RCVBUF`.
    pub receive_capacity: u32,
}

/// A line of `/proc/net/tcp` or its neighbours.
#[derive(Clone, Copy, Debug)]
pub struct Listing {
    /// `None` if no descriptor refers to it: not yet accepted, or closed.
    pub id: Option<SocketId>,
    pub family: Family,
    pub protocol: Protocol,
    pub state: State,
    pub local: SocketAddr,
    pub remote: SocketAddr,
    pub queues: Queues,
    /// Bytes of a stream, connections that wait for `accept`, or what datagrams take of the buffer.
    pub receive_queue: usize,
    /// Datagrams for which the buffer had no room.
    pub drops: u32,
    pub user: u32,
    pub timer: Option<ShownTimer>,
}

/// A connection's most pressing timer.
#[derive(Clone, Copy, Debug)]
pub struct ShownTimer {
    /// Numbered as in `/proc/net/tcp` and sock_diag(7).
    pub kind: u8,
    pub at: Instant,
    /// The retransmissions or probes so far.
    pub attempts: u8,
}

impl ShownTimer {
    pub const RETRANSMIT: u8 = 1;
    pub const KEEPALIVE: u8 = 2;
    pub const TIME_WAIT: u8 = 3;
    pub const PROBE: u8 = 4;
}

/// The fields of Linux's `tcp_info`. Counts are in segments unless they say bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    pub state: State,
    /// 0 open, 1 disorder, 3 recovery, 4 loss.
    pub ca_state: u8,
    pub retransmits: u8,
    pub probes: u8,
    pub backoff: u8,
    pub send_window_scale: u8,
    pub receive_window_scale: u8,
    pub rto: Span,
    pub ato: Span,
    pub snd_mss: u32,
    pub rcv_mss: u32,
    pub advmss: u32,
    pub path_mtu: u32,
    /// For a listener, how many connections wait for `accept`.
    pub unacknowledged: u32,
    /// For a listener, its backlog.
    pub sacked: u32,
    pub lost: u32,
    pub retransmitted: u32,
    pub since_data_sent: Span,
    pub since_data_received: Span,
    pub since_ack_received: Span,
    pub rtt: Span,
    pub rttvar: Span,
    pub min_rtt: Span,
    pub ssthresh: u32,
    pub cwnd: u32,
    pub receive_space_bytes: u32,
    pub snd_wnd: u32,
    pub rcv_wnd: u32,
    pub unsent_bytes: u32,
    pub total_retransmits: u32,
    pub segments_out: u32,
    pub segments_in: u32,
    pub data_segments_out: u32,
    pub data_segments_in: u32,
    pub bytes_sent: u64,
    pub bytes_retransmitted: u64,
    pub bytes_acknowledged: u64,
    pub bytes_received: u64,
    pub delivery_bytes_per_second: u64,
    pub is_app_limited: bool,
    /// In bytes a second, or `u64::MAX` if it is not paced.
    pub pacing_rate: u64,
    pub max_pacing_rate: u64,
    pub delivered: u32,
    /// How long it has had something to send, and how much of that it was held up by each buffer.
    pub busy: Span,
    pub rwnd_limited: Span,
    pub sndbuf_limited: Span,
    pub dsack_dups: u32,
    pub reord_seen: u32,
    pub out_of_order_in: u32,
    /// The widest window that it would offer: `TCP_WINDOW_CLAMP`.
    pub window_clamp_bytes: u32,
    /// Whether acknowledgements are being sent at once: `TCP_QUICKACK`.
    pub quick_ack: bool,
}

/// Which packets the link can take now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    None,
    /// Acknowledgments, resets, SYNs and the stack's own ICMP.
    ForControl,
    ForAll,
}
