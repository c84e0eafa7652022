//! `/proc/net` and `/sys/class/net`: the two interfaces, the routes, and the sockets.

use core::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidelock_net::{Family, Protocol, ShownTimer};

use super::Shape::{self, *};
use super::{Subject, line};
use crate::prelude::*;
use crate::socket;
use crate::socket::interfaces::{self, ETHERNET_INDEX, Interface, LOOPBACK_INDEX};
use crate::socket::statistics::{self, LINK_FIELDS};

const NO_NEIGHBOURS: &str =
    "IP address       HW type     Flags       HW address            Mask     Device";

pub const TABLES: &[(&str, Shape)] = &[
    ("arp", Shape::Fixed(NO_NEIGHBOURS)),
    ("dev", Composed(|kernel, _| Ok(statistics::dev(kernel).into()))),
    ("if_inet6", Composed(ipv6_addresses)),
    ("igmp", Composed(ipv4_groups)),
    ("igmp6", Composed(ipv6_groups)),
    ("ipv6_route", Composed(ipv6_routes)),
    ("netlink", Composed(|kernel, _| Ok(socket::netlink_listing(&kernel.sockets).into()))),
    ("protocols", Composed(|kernel, _| Ok(statistics::protocols(kernel).into()))),
    (
        "stat",
        Dir(&[
            ("arp_cache", Composed(neighbour_statistics)),
            ("ndisc_cache", Composed(neighbour_statistics)),
            ("", Lacking("rt_cache")),
        ]),
    ),
    ("netstat", Composed(|kernel, _| Ok(statistics::netstat(kernel).into()))),
    ("raw", Composed(|kernel, _| sockets(kernel, Family::V4, Protocol::RawIcmp))),
    ("raw6", Composed(|kernel, _| sockets(kernel, Family::V6, Protocol::RawIcmp))),
    ("route", Composed(routes)),
    ("snmp", Composed(|kernel, _| Ok(statistics::snmp(kernel).into()))),
    ("snmp6", Composed(|kernel, _| Ok(statistics::snmp6(kernel).into()))),
    ("sockstat", Composed(|kernel, _| Ok(statistics::sockstat(kernel).into()))),
    ("sockstat6", Composed(|kernel, _| Ok(statistics::sockstat6(kernel).into()))),
    ("tcp", Composed(|kernel, _| sockets(kernel, Family::V4, Protocol::Tcp))),
    ("tcp6", Composed(|kernel, _| sockets(kernel, Family::V6, Protocol::Tcp))),
    ("udp", Composed(|kernel, _| sockets(kernel, Family::V4, Protocol::Udp))),
    ("udp6", Composed(|kernel, _| sockets(kernel, Family::V6, Protocol::Udp))),
    ("unix", Composed(|kernel, _| Ok(kernel.sockets.unix().listing()))),
    ("icmp", Composed(|kernel, _| sockets(kernel, Family::V4, Protocol::Ping))),
    ("icmp6", Composed(|kernel, _| sockets(kernel, Family::V6, Protocol::Ping))),
    (
        "softnet_stat",
        Composed(|kernel, _| {
            Ok((0..kernel.plan.cpus)
                .flat_map(|cpu| format!("{}{cpu:08x}\n", "00000000 ".repeat(12)).into_bytes())
                .collect())
        }),
    ),
    (
        "",
        Shape::Lacking(
            "anycast6 dev_mcast dev_snmp6 fib_trie fib_triestat ip6_flowlabel mcfilter mcfilter6 ptype rt6_stats rt_cache",
        ),
    ),
];

pub const INTERFACES: &[(&str, Shape)] =
    &[("eth0", About(ETHERNET_INDEX, &INTERFACE)), ("lo", About(LOOPBACK_INDEX, &INTERFACE))];

static INTERFACE: Shape = Dir(&[
    ("addr_len", Fixed("6")),
    (
        "address",
        Composed(|kernel, subject| {
            line(
                interface(kernel, subject)?
                    .hardware_address
                    .map(|byte| format!("{byte:02x}"))
                    .join(":"),
            )
        }),
    ),
    ("carrier", Fixed("1")),
    (
        "flags",
        Composed(|kernel, subject| {
            line(format_args!("{:#x}", interface(kernel, subject)?.flags & 0xffbf))
        }),
    ),
    ("ifindex", Composed(|_, subject| line(subject.number))),
    ("iflink", Composed(|_, subject| line(subject.number))),
    ("mtu", Composed(|kernel, subject| line(interface(kernel, subject)?.mtu))),
    (
        "operstate",
        Composed(|_, subject| {
            line(if subject.number == LOOPBACK_INDEX { "unknown" } else { "up" })
        }),
    ),
    ("statistics", Dir(&COUNTERS)),
    ("tx_queue_len", Composed(|_, _| line(interfaces::TRANSMIT_QUEUE_PACKETS))),
    ("type", Composed(|kernel, subject| line(interface(kernel, subject)?.hardware_type))),
]);

/// Those that are left at zero count errors, which no interface of ours has.
static COUNTERS: [(&str, Shape); LINK_FIELDS.len()] = {
    let mut entries = [const { ("", Fixed("0")) }; LINK_FIELDS.len()];
    let mut field = 0;
    while field < entries.len() {
        entries[field].0 = LINK_FIELDS[field];
        field += 1;
    }
    entries[0].1 = Composed(counter::<0>);
    entries[1].1 = Composed(counter::<1>);
    entries[2].1 = Composed(counter::<2>);
    entries[3].1 = Composed(counter::<3>);
    entries[8].1 = Composed(counter::<8>);
    entries
};

fn counter<const FIELD: usize>(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    line(statistics::of_link(kernel, subject.number)[FIELD])
}

fn interface(kernel: &Kernel, subject: Subject) -> Result<Interface, Errno> {
    interfaces::with_index(kernel, subject.number).ok_or(Errno::ENODEV)
}

/// A host never looks for a neighbour's hardware address, so each processor's counts are zero.
fn neighbour_statistics(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    const HEAD: &str = "entries  allocs   destroys hash_grows lookups  hits     res_failed \
        rcv_probes_mcast rcv_probes_ucast periodic_gc_runs forced_gc_runs unresolved_discards table_fulls";
    let row = Vec::from_iter(HEAD.split_whitespace().map(|_| "00000000")).join(" ") + "\n";
    Ok(format!("{HEAD}\n{}", row.repeat(kernel.plan.cpus as usize)).into())
}

fn ipv6_addresses(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let mut text = String::new();
    for interface @ Interface { index, name, .. } in interfaces::all(kernel) {
        for (address, prefix_bits) in interface.addresses() {
            let IpAddr::V6(address) = address else { continue };
            let scope = match address.is_unicast_link_local() {
                true => 0x20,
                false => {
                    if interface.is_loopback() {
                        0x10
                    } else {
                        0
                    }
                }
            };
            text += &format!(
                "{:032x} {index:02x} {prefix_bits:02x} {scope:02x} 80 {name:>8}\n",
                address.to_bits()
            );
        }
    }
    Ok(text.into())
}

fn ipv4_groups(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let mut text = String::from("Idx\tDevice    : Count Querier\tGroup    Users Timer\tReporter\n");
    for Interface { index, name, .. } in interfaces::all(kernel) {
        let mut groups = kernel.network.stack.groups(index);
        groups.retain(|group, _| group.is_ipv4());
        text += &format!("{index}\t{name:<10}: {:5}      V3\n", groups.len());
        for (group, users) in groups.into_iter().rev() {
            text += &format!("\t\t\t\t{} {users:5} 0:00000000\t\t0\n", words(group));
        }
    }
    Ok(text.into())
}

fn ipv6_groups(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let mut text = String::new();
    for Interface { index, name, .. } in interfaces::all(kernel) {
        for (group, users) in kernel.network.stack.groups(index).into_iter().rev() {
            let IpAddr::V6(group) = group else { continue };
            text +=
                &format!("{index:<4} {name:<15} {:032x} {users:5} 0000000C 0\n", group.to_bits());
        }
    }
    Ok(text.into())
}

fn ipv6_routes(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let [loopback, ethernet] = interfaces::all(kernel);
    let row = |(target, bits, name): (u128, u8, &str)| {
        let (gateway, flags) =
            if bits == 0 { (interfaces::GATEWAY_V6.to_bits(), 3) } else { (0, 1) };
        format!(
            "{target:032x} {bits:02x} {:032x} 00 {gateway:032x} 00000100 00000001 00000000 {flags:08x} {name:>8}\n",
            0
        )
    };
    let rows = [
        (1, 128, loopback.name),
        (ethernet.v6.to_bits() >> 64 << 64, 64, ethernet.name),
        (0xfe80 << 112, 64, ethernet.name),
        (0, 0, ethernet.name),
    ];
    Ok(rows.map(row).concat().into())
}

fn routes(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    const HEAD: &str =
        "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n";
    let [_, ethernet] = interfaces::all(kernel);
    let rows = [Ipv4Addr::UNSPECIFIED, ethernet.netmask()].map(|mask| {
        let (gateway, flags) = match mask.is_unspecified() {
            true => (words(interfaces::GATEWAY_V4.into()), 3),
            false => (words(Ipv4Addr::UNSPECIFIED.into()), 1),
        };
        let (target, mask) = (words((ethernet.v4 & mask).into()), words(mask.into()));
        format!("{}\t{target}\t{gateway}\t{flags:04X}\t0\t0\t0\t{mask}\t0\t0\t0\n", ethernet.name)
    });
    Ok([HEAD, &rows.concat()].concat().into())
}

fn sockets(kernel: &mut Kernel, family: Family, protocol: Protocol) -> Result<Vec<u8>> {
    let ends = match family {
        Family::V4 => "local_address rem_address  ",
        Family::V6 => "local_address                         remote_address                       ",
    };
    let more = if protocol == Protocol::Tcp { "" } else { " ref pointer drops" };
    let mut text = format!(
        "  sl  {ends} st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode{more}\n"
    );
    let end = |end: SocketAddr| format!("{}:{:04X}", words(end.ip()), end.port());
    let chosen = kernel
        .network
        .stack
        .list()
        .filter(|socket| (socket.family, socket.protocol) == (family, protocol));
    for (row, socket) in chosen.enumerate() {
        let drops =
            if protocol == Protocol::Tcp { String::new() } else { format!(" {}", socket.drops) };
        let ShownTimer { kind, at, attempts } =
            socket.timer.unwrap_or(ShownTimer { kind: 0, at: kernel.now, attempts: 0 });
        let ticks = (at - kernel.now).as_millis() / 10;
        let (retransmits, probes) =
            if kind == ShownTimer::RETRANSMIT { (attempts, 0) } else { (0, attempts) };
        text += &format!(
            "{row:4}: {} {} {:02X} {:08X}:{:08X} {kind:02X}:{ticks:08X} {retransmits:08X} {:5} {probes:8} {} 1 0000000000000000{drops}\n",
            end(socket.local),
            end(socket.remote),
            socket.state as u8,
            socket.queues.unacknowledged,
            socket.receive_queue,
            socket.user,
            socket.id.map_or(0, |id| socket::inode_of(&kernel.sockets, id)),
        );
    }
    Ok(text.into())
}

/// An address as Linux prints it here: its bytes read as little-endian words.
fn words(address: IpAddr) -> String {
    let word = |bytes: &[u8; 4]| format!("{:08X}", u32::from_le_bytes(*bytes));
    match address {
        IpAddr::V4(address) => word(&address.octets()),
        IpAddr::V6(address) => address.octets().as_chunks().0.iter().map(word).collect(),
    }
}
