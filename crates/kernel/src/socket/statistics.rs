//! The stack's counters in Linux's formats: `/proc/net/dev`, `snmp`, `snmp6`, `netstat`, `sockstat`,
//! `sockstat6` and `protocols`, and an interface's statistics for netlink and `/sys`.
//!
//! Errors that we don't count are zero. Nearly all of them can't happen, as a bad checksum can't. Most
//! of what Linux counts of TCP's inner workings is left out.

use core::fmt::Write;

use linux_raw_sys::net::{SOCK_STREAM, SOL_TCP};
use tidelock_net::counters::{FamilyCounters, IcmpCounters, InterfaceCounters, Traffic};
use tidelock_net::{DEFAULT_HOP_LIMIT, Family, Listing, Protocol, State};

use super::Socket;
use super::interfaces;
use crate::prelude::*;

type Columns = Vec<(&'static str, u64)>;

/// The fields of `rtnl_link_stats64` in order, by their names in `/sys/class/net/*/statistics`.
#[rustfmt::skip]
pub const LINK_FIELDS: [&str; 24] = [
    "rx_packets", "tx_packets", "rx_bytes", "tx_bytes", "rx_errors", "tx_errors", "rx_dropped", "tx_dropped",
    "multicast", "collisions", "rx_length_errors", "rx_over_errors", "rx_crc_errors", "rx_frame_errors",
    "rx_fifo_errors", "rx_missed_errors", "tx_aborted_errors", "tx_carrier_errors", "tx_fifo_errors",
    "tx_heartbeat_errors", "tx_window_errors", "rx_compressed", "tx_compressed", "rx_nohandler",
];

/// `rtnl_link_stats64`. What a link loses or its queue drops is unknown to the host.
pub fn of_link(kernel: &Kernel, index: u32) -> [u64; 25] {
    let InterfaceCounters { received, sent, multicasts, sent_dropped } =
        kernel.network.stack.interface_counters(index);
    let ethernet_header_bytes = if index == tidelock_net::ETHERNET_INDEX { 14 } else { 0 };
    let bytes = |traffic: Traffic| traffic.bytes + traffic.packets * ethernet_header_bytes;
    let mut fields = [0; 25];
    fields[..4].copy_from_slice(&[received.packets, sent.packets, bytes(received), bytes(sent)]);
    (fields[7], fields[8]) = (sent_dropped, multicasts);
    fields
}

pub fn dev(kernel: &Kernel) -> String {
    let mut text = String::from(
        "Inter-|   Receive                                                |  Transmit\n \
        face |bytes    packets errs drop fifo frame compressed multicast|\
        bytes    packets errs drop fifo colls carrier compressed\n",
    );
    for interface in interfaces::routing(kernel).interfaces() {
        let [rx_packets, tx_packets, rx_bytes, tx_bytes, _, _, _, dropped, multicasts, ..] =
            of_link(kernel, interface.index);
        text += &format!(
            "{:>6}: {rx_bytes:7} {rx_packets:7}    0    0    0     0          0 {multicasts:9} \
             {tx_bytes:8} {tx_packets:7}    0 {dropped:4}    0     0       0          0\n",
            interface.name
        );
    }
    text
}

/// A line of the names in `all`, and a line of their values. Those that aren't `counted` are zero.
fn section(title: &str, all: &str, counted: &[(&str, u64)]) -> String {
    let mut text = format!("{title}: {all}\n{title}:");
    for name in all.split(' ') {
        // `MaxConn` is -1.
        write!(text, " {}", value_of(name, counted) as i64).expect("a string takes anything");
    }
    text + "\n"
}

/// The same as [`section`], with a line for each name.
fn rows(title: &str, all: &str, counted: &[(&str, u64)]) -> String {
    let row = |name| format!("{:32}\t{}\n", format!("{title}{name}"), value_of(name, counted));
    all.split(' ').map(row).collect()
}

fn value_of(name: &str, counted: &[(&str, u64)]) -> u64 {
    counted.iter().find(|column| column.0 == name).map_or(0, |column| column.1)
}

pub fn snmp(kernel: &Kernel) -> String {
    const IP: &str = "Forwarding DefaultTTL InReceives InHdrErrors InAddrErrors ForwDatagrams InUnknownProtos \
        InDiscards InDelivers OutRequests OutDiscards OutNoRoutes ReasmTimeout ReasmReqds ReasmOKs \
        ReasmFails FragOKs FragFails FragCreates OutTransmits";
    const ICMP: &str = "InMsgs InErrors InCsumErrors InDestUnreachs InTimeExcds InParmProbs InSrcQuenchs \
        InRedirects InEchos InEchoReps InTimestamps InTimestampReps InAddrMasks InAddrMaskReps OutMsgs \
        OutErrors OutRateLimitGlobal OutRateLimitHost OutDestUnreachs OutTimeExcds OutParmProbs \
        OutSrcQuenchs OutRedirects OutEchos OutEchoReps OutTimestamps OutTimestampReps OutAddrMasks \
        OutAddrMaskReps";
    const TCP: &str = "RtoAlgorithm RtoMin RtoMax MaxConn ActiveOpens PassiveOpens AttemptFails EstabResets \
        CurrEstab InSegs OutSegs RetransSegs InErrs OutRsts InCsumErrors";
    let v4 = kernel.network.stack.counters().family(Family::V4);
    let forwarding = if interfaces::routing(kernel)
        .settings(tidelock_net::routing::ALL_INTERFACES)
        .is_some_and(|all| all.forwards.v4)
    {
        1
    } else {
        2
    };
    let settings = [("Forwarding", forwarding), ("DefaultTTL", DEFAULT_HOP_LIMIT.into())];
    let (ip, udp) = ([&settings[..], &ip_columns(kernel, Family::V4)].concat(), udp_columns(v4));
    [
        section("Ip", IP, &ip),
        section("Icmp", ICMP, &icmp_columns(v4, ["InEchoReps", "OutEchoReps"])),
        section("Tcp", TCP, &tcp_columns(kernel)),
        section("Udp", &names_of(&udp), &udp),
        section("UdpLite", &names_of(&udp), &[]),
    ]
    .concat()
}

pub fn snmp6(kernel: &Kernel) -> String {
    const IP: &str = "InReceives InHdrErrors InTooBigErrors InNoRoutes InAddrErrors InUnknownProtos \
        InTruncatedPkts InDiscards InDelivers OutForwDatagrams OutRequests OutDiscards OutNoRoutes \
        ReasmTimeout ReasmReqds ReasmOKs ReasmFails FragOKs FragFails FragCreates InMcastPkts \
        OutMcastPkts InOctets OutOctets InMcastOctets OutMcastOctets InBcastOctets OutBcastOctets \
        InNoECTPkts InECT1Pkts InECT0Pkts InCEPkts OutTransmits";
    const ICMP: &str = "InMsgs InErrors OutMsgs OutErrors InCsumErrors OutRateLimitHost InDestUnreachs \
        InPktTooBigs InTimeExcds InParmProblems InEchos InEchoReplies InGroupMembQueries \
        InGroupMembResponses InGroupMembReductions InRouterSolicits InRouterAdvertisements \
        InNeighborSolicits InNeighborAdvertisements InRedirects InMLDv2Reports OutDestUnreachs \
        OutPktTooBigs OutTimeExcds OutParmProblems OutEchos OutEchoReplies OutGroupMembQueries \
        OutGroupMembResponses OutGroupMembReductions OutRouterSolicits OutRouterAdvertisements \
        OutNeighborSolicits OutNeighborAdvertisements OutRedirects OutMLDv2Reports";
    let v6 = kernel.network.stack.counters().family(Family::V6);
    let (ip, udp) =
        ([ip_columns(kernel, Family::V6), traffic_columns(v6)].concat(), udp_columns(v6));
    [
        rows("Ip6", IP, &ip),
        rows("Icmp6", ICMP, &icmp_columns(v6, ["InEchoReplies", "OutEchoReplies"])),
        rows("Udp6", &names_of(&udp), &udp),
        rows("UdpLite6", &names_of(&udp).replace(" IgnoredMulti", ""), &[]),
    ]
    .concat()
}

pub fn netstat(kernel: &Kernel) -> String {
    const IP: &str = "InNoRoutes InTruncatedPkts InMcastPkts OutMcastPkts InBcastPkts OutBcastPkts InOctets \
        OutOctets InMcastOctets OutMcastOctets InBcastOctets OutBcastOctets InCsumErrors InNoECTPkts \
        InECT1Pkts InECT0Pkts InCEPkts ReasmOverlaps";
    let counters = kernel.network.stack.counters();
    let tcp = [
        ("SyncookiesSent", 0),
        ("SyncookiesRecv", 0),
        ("SyncookiesFailed", 0),
        ("ListenOverflows", counters.tcp.listen_overflows),
        ("ListenDrops", counters.tcp.listen_overflows),
        ("TCPSynRetrans", counters.tcp.syn_retrans),
    ];
    let ip = traffic_columns(counters.family(Family::V4));
    section("TcpExt", &names_of(&tcp), &tcp) + &section("IpExt", IP, &ip)
}

fn names_of(columns: &[(&str, u64)]) -> String {
    Vec::from_iter(columns.iter().map(|column| column.0)).join(" ")
}

fn ip_columns(kernel: &Kernel, family: Family) -> Columns {
    let stack = &kernel.network.stack;
    let (ip, failures) =
        (stack.counters().family(family), stack.reassembly_failures(kernel.now, family));
    vec![
        ("InReceives", ip.received.packets),
        ("InDelivers", ip.in_delivers),
        ("InAddrErrors", ip.in_addr_errors),
        ("ForwDatagrams", ip.forwarded),
        ("OutForwDatagrams", ip.forwarded),
        ("OutRequests", ip.out_requests),
        ("OutDiscards", ip.out_discards),
        ("ReasmTimeout", failures.0),
        ("ReasmFails", failures.1),
        ("ReasmReqds", ip.reasm_reqds),
        ("ReasmOKs", ip.reasm_oks),
        ("FragOKs", ip.frag_oks),
        ("FragCreates", ip.frag_creates),
        ("OutTransmits", ip.sent.packets),
    ]
}

fn traffic_columns(ip: &FamilyCounters) -> Columns {
    vec![
        ("InMcastPkts", ip.in_mcast.packets),
        ("OutMcastPkts", ip.out_mcast.packets),
        ("InBcastPkts", ip.in_bcast.packets),
        ("OutBcastPkts", ip.out_bcast.packets),
        ("InOctets", ip.received.bytes),
        ("OutOctets", ip.sent.bytes),
        ("InMcastOctets", ip.in_mcast.bytes),
        ("OutMcastOctets", ip.out_mcast.bytes),
        ("InBcastOctets", ip.in_bcast.bytes),
        ("OutBcastOctets", ip.out_bcast.bytes),
    ]
}

/// The two families spell the columns for echo replies differently.
fn icmp_columns(ip: &FamilyCounters, [replies_in, replies_out]: [&'static str; 2]) -> Columns {
    let values = |it: &IcmpCounters| [it.msgs, it.dest_unreachs, it.echos, it.echo_reps];
    let incoming =
        ["InMsgs", "InDestUnreachs", "InEchos", replies_in].into_iter().zip(values(&ip.icmp_in));
    let outgoing = ["OutMsgs", "OutDestUnreachs", "OutEchos", replies_out]
        .into_iter()
        .zip(values(&ip.icmp_out));
    incoming.chain(outgoing).collect()
}

fn udp_columns(FamilyCounters { udp, .. }: &FamilyCounters) -> Columns {
    vec![
        ("InDatagrams", udp.in_datagrams),
        ("NoPorts", udp.no_ports),
        ("InErrors", udp.rcvbuf_errors),
        ("OutDatagrams", udp.out_datagrams),
        ("RcvbufErrors", udp.rcvbuf_errors),
        ("SndbufErrors", 0),
        ("InCsumErrors", 0),
        ("IgnoredMulti", udp.ignored_multi),
        ("MemErrors", 0),
    ]
}

fn tcp_columns(kernel: &Kernel) -> Columns {
    let stack = &kernel.network.stack;
    let is_established = |socket: &Listing| {
        socket.protocol == Protocol::Tcp
            && matches!(socket.state, State::Established | State::CloseWait)
    };
    let tcp = &stack.counters().tcp;
    vec![
        ("RtoAlgorithm", 1),
        ("RtoMin", 200),
        ("RtoMax", 120_000),
        ("MaxConn", u64::MAX),
        ("ActiveOpens", tcp.active_opens),
        ("PassiveOpens", tcp.passive_opens),
        ("AttemptFails", tcp.attempt_fails),
        ("EstabResets", tcp.estab_resets),
        ("CurrEstab", stack.list().filter(is_established).count() as u64),
        ("InSegs", tcp.in_segs),
        ("OutSegs", tcp.out_segs),
        ("RetransSegs", tcp.retrans_segs),
        ("OutRsts", tcp.out_rsts),
    ]
}

fn in_use(kernel: &Kernel, family: Family, protocol: Protocol) -> usize {
    let is_meant = |it: &Listing| (it.family, it.protocol) == (family, protocol);
    kernel.network.stack.list().filter(|it| is_meant(it) && it.state != State::TimeWait).count()
}

/// The memory that a protocol's sockets of both families have queued.
fn pages(kernel: &Kernel, protocol: Protocol) -> usize {
    let sockets = kernel.network.stack.list().filter(|socket| socket.protocol == protocol);
    sockets.map(|it| it.receive_queue + it.queues.unacknowledged).sum::<usize>().div_ceil(4096)
}

pub fn sockstat(kernel: &Kernel) -> String {
    let all = Vec::from_iter(kernel.network.stack.list());
    let of = |protocol| all.iter().filter(move |socket| socket.protocol == protocol);
    let waiting = of(Protocol::Tcp).filter(|it| it.state == State::TimeWait).count();
    let is_closing = |it: &&Listing| {
        matches!(it.state, State::FinWait1 | State::FinWait2 | State::Closing | State::LastAck)
    };
    let orphans = of(Protocol::Tcp).filter(is_closing).filter(|it| it.id.is_none()).count();
    let used = super::all(kernel).count();
    let is_tcp =
        |it: &Rc<Socket>| (it.identity.kind, it.identity.protocol) == (SOCK_STREAM, SOL_TCP);
    let fileless = of(Protocol::Tcp).filter(|it| it.id.is_none() && it.state != State::TimeWait);
    let [tcp, udp, raw] =
        [Protocol::Tcp, Protocol::Udp, Protocol::Raw].map(|it| in_use(kernel, Family::V4, it));
    format!(
        "sockets: used {used}\nTCP: inuse {tcp} orphan {orphans} tw {waiting} alloc {} mem {}\n\
         UDP: inuse {udp} mem {}\nRAW: inuse {raw}\n",
        super::all(kernel).filter(is_tcp).count() + fileless.count(),
        pages(kernel, Protocol::Tcp),
        pages(kernel, Protocol::Udp),
    )
}

pub fn sockstat6(kernel: &Kernel) -> String {
    let [tcp, udp, raw] =
        [Protocol::Tcp, Protocol::Udp, Protocol::Raw].map(|it| in_use(kernel, Family::V6, it));
    format!("TCP6: inuse {tcp}\nUDP6: inuse {udp}\nRAW6: inuse {raw}\n")
}

/// The counts are ours. The sizes of Linux's structures, and the columns that say which methods each
/// protocol has there, mean nothing here and are the same in every row.
pub fn protocols(kernel: &Kernel) -> String {
    const METHODS: &str = "cl co di ac io in de sh ss gs se re bi br ha uh gp em";
    let mut text =
        format!("protocol  size sockets  memory press maxhdr  slab module     {METHODS}\n");
    let mut row = |name: &str, sockets: usize, memory: Option<usize>| {
        let pressure = if name.starts_with("TCP") { "no" } else { "NI" };
        let (memory, methods) = (memory.map_or(-1, |it| it as i64), "  n".repeat(18));
        text += &format!(
            "{name:<9} 1024 {sockets:6}  {memory:6}   {pressure:<3}      0   yes  kernel    {methods}\n"
        );
    };
    for (family, suffix) in [(Family::V6, "v6"), (Family::V4, "")] {
        for (name, protocol, is_accounted) in [
            ("PING", Protocol::Ping, false),
            ("RAW", Protocol::Raw, false),
            ("UDP", Protocol::Udp, true),
            ("TCP", Protocol::Tcp, true),
        ] {
            let memory = is_accounted.then(|| pages(kernel, protocol));
            row(&format!("{name}{suffix}"), in_use(kernel, family, protocol), memory);
        }
    }
    for (name, is_stream) in [("UNIX-STREAM", true), ("UNIX", false)] {
        let all = kernel.sockets.unix.summaries();
        row(name, all.filter(|it| (it.kind == SOCK_STREAM) == is_stream).count(), None);
    }
    row("NETLINK", kernel.sockets.netlink_ports.len(), None);
    text
}
