//! What a stack has sent, received and dropped since it booted. The names are those of Linux's
//! `/proc/net/snmp`, which takes them from RFCs 4293, 4022 and 4113.

use core::net::IpAddr;

use tidelock_protocol::Instant;

use super::Stack;
use crate::Family;
use crate::wire::IpHeader;

/// What every TCP segment adds to comes first, so that it touches few cache lines.
#[derive(Default)]
#[repr(C)]
pub struct Counters {
    pub ethernet: InterfaceCounters,
    pub tcp: TcpCounters,
    families: [FamilyCounters; 2],
    pub loopback: InterfaceCounters,
}

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub packets: u64,
    /// Of whole IP packets.
    pub bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub struct InterfaceCounters {
    pub received: Traffic,
    pub sent: Traffic,
    /// Of the packets received.
    pub multicasts: u64,
    /// What found a tunnel's queue full.
    pub sent_dropped: u64,
}

#[derive(Default)]
#[repr(C)]
pub struct TcpCounters {
    pub active_opens: u64,
    pub passive_opens: u64,
    pub attempt_fails: u64,
    pub estab_resets: u64,
    pub out_rsts: u64,
    pub listen_overflows: u64,
    pub syn_retrans: u64,
    pub retrans_segs: u64,
    pub in_segs: u64,
    /// Without retransmissions.
    pub out_segs: u64,
}

#[derive(Default)]
#[repr(C)]
pub struct FamilyCounters {
    /// Each fragment counts.
    pub received: Traffic,
    pub sent: Traffic,
    /// Whole datagrams that went to a protocol, and that came from one.
    pub in_delivers: u64,
    pub out_requests: u64,
    pub in_mcast: Traffic,
    pub out_mcast: Traffic,
    pub in_bcast: Traffic,
    pub out_bcast: Traffic,
    /// What found the host's own queue full.
    pub out_discards: u64,
    /// What was for another host, and has been passed on or dropped.
    pub forwarded: u64,
    pub in_addr_errors: u64,
    pub reasm_reqds: u64,
    pub reasm_oks: u64,
    pub frag_oks: u64,
    pub frag_creates: u64,
    pub udp: UdpCounters,
    pub icmp_in: IcmpCounters,
    pub icmp_out: IcmpCounters,
}

#[derive(Default)]
pub struct UdpCounters {
    /// Those that a program has read.
    pub in_datagrams: u64,
    pub no_ports: u64,
    pub out_datagrams: u64,
    pub rcvbuf_errors: u64,
    /// Multicasts and broadcasts that no socket wanted.
    pub ignored_multi: u64,
}

#[derive(Default)]
pub struct IcmpCounters {
    pub msgs: u64,
    pub dest_unreachs: u64,
    pub echos: u64,
    pub echo_reps: u64,
}

impl Traffic {
    #[inline]
    pub(super) fn add(&mut self, packet_bytes: usize) {
        self.packets += 1;
        self.bytes += packet_bytes as u64;
    }
}

impl IcmpCounters {
    /// `kind` is the message's first two bytes, its type and code.
    pub(super) fn add(&mut self, header: &IpHeader, kind: &[u8]) {
        let version = crate::wire::icmp::version_of(header.destination);
        self.msgs += 1;
        self.dest_unreachs += u64::from(kind.first() == version.port_unreachable.first());
        self.echos += u64::from(kind.starts_with(&version.echo_request));
        self.echo_reps += u64::from(kind.starts_with(&version.echo_reply));
    }
}

impl Counters {
    pub fn family(&self, family: Family) -> &FamilyCounters {
        &self.families[usize::from(family == Family::V6)]
    }

    #[inline]
    pub(super) fn towards(&mut self, address: IpAddr) -> &mut FamilyCounters {
        &mut self.families[usize::from(address.is_ipv6())]
    }
}

impl Stack {
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// `ReasmTimeout` and `ReasmFails`.
    pub fn reassembly_failures(&self, now: Instant, family: Family) -> (u64, u64) {
        self.reassembly.failures(now, family)
    }
}
