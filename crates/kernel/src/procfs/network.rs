//! `/proc/net` and `/sys/class/net`: the interfaces, the routes, and the sockets.

use core::net::{IpAddr, SocketAddr};

use tidelock_net::routing::{Interface, Route, RouteKind, scope, table};
use tidelock_net::{Family, Protocol, ShownTimer};

use super::Shape::{self, *};
use super::{Subject, line};
use crate::prelude::*;
use crate::socket;
use crate::socket::interfaces;
use crate::socket::reconfiguring::{RTF_GATEWAY, RTF_HOST, RTF_REJECT, RTF_UP};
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
    ("raw", Composed(|kernel, _| sockets(kernel, Family::V4, Protocol::Raw))),
    ("raw6", Composed(|kernel, _| sockets(kernel, Family::V6, Protocol::Raw))),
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

pub const INTERFACES: &[(&str, Shape)] = &[("", Named(names, &INTERFACE))];

/// Each interface's name and index, by name.
pub fn names(kernel: &Kernel) -> Vec<(String, u32)> {
    let all = interfaces::routing(kernel).interfaces().iter();
    BTreeSet::from_iter(all.map(|each| (String::from(&*each.name), each.index)))
        .into_iter()
        .collect()
}

static INTERFACE: Shape = Dir(&[
    (
        "addr_len",
        Composed(|kernel, subject| {
            line(interfaces::hardware_address(interface(kernel, subject)?).len())
        }),
    ),
    (
        "address",
        Composed(|kernel, subject| {
            let bytes = interfaces::hardware_address(interface(kernel, subject)?).iter();
            line(Vec::from_iter(bytes.map(|byte| format!("{byte:02x}"))).join(":"))
        }),
    ),
    (
        "carrier",
        Composed(|kernel, subject| line(u8::from(interface(kernel, subject)?.is_running()))),
    ),
    (
        "flags",
        Composed(|kernel, subject| {
            line(format_args!("{:#x}", interfaces::flags(interface(kernel, subject)?) & 0xffbf))
        }),
    ),
    ("ifindex", Composed(|_, subject| line(subject.number))),
    ("iflink", Composed(|_, subject| line(subject.number))),
    ("mtu", Composed(|kernel, subject| line(interface(kernel, subject)?.mtu))),
    (
        "operstate",
        Composed(|kernel, subject| {
            line(interfaces::operational_state(interface(kernel, subject)?).1)
        }),
    ),
    ("statistics", Dir(&COUNTERS)),
    ("tx_queue_len", Composed(|kernel, subject| line(interface(kernel, subject)?.queue_packets))),
    (
        "type",
        Composed(|kernel, subject| line(interfaces::hardware_type(interface(kernel, subject)?))),
    ),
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
    entries[7].1 = Composed(counter::<7>);
    entries[8].1 = Composed(counter::<8>);
    entries
};

fn counter<const FIELD: usize>(kernel: &mut Kernel, subject: Subject) -> Result<Vec<u8>> {
    line(statistics::of_link(kernel, subject.number)[FIELD])
}

fn interface(kernel: &Kernel, subject: Subject) -> Result<&Interface, Errno> {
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
    for (Interface { index, name, .. }, address) in interfaces::addresses(kernel, false) {
        let scope = match address.scope {
            scope::HOST => 0x10,
            scope::LINK => 0x20,
            scope::SITE => 0x40,
            _ => 0,
        };
        let (digits, bits) = (digits(Some(address.local)), address.prefix_bits);
        let flags =
            address.flags as u8 | if address.valid_until == Instant::NEVER { 0x80 } else { 0 };
        text += &format!("{digits} {index:02x} {bits:02x} {scope:02x} {flags:02x} {name:>8}\n");
    }
    Ok(text.into())
}

fn ipv4_groups(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let mut text = String::from("Idx\tDevice    : Count Querier\tGroup    Users Timer\tReporter\n");
    for Interface { index, name, .. } in interfaces::routing(kernel).interfaces() {
        let mut groups = kernel.network.stack.groups(*index);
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
    for Interface { index, name, .. } in interfaces::routing(kernel).interfaces() {
        for (group, users) in kernel.network.stack.groups(*index).into_iter().rev() {
            let IpAddr::V6(group) = group else { continue };
            text +=
                &format!("{index:<4} {name:<15} {:032x} {users:5} 0000000C 0\n", group.to_bits());
        }
    }
    Ok(text.into())
}

/// An IPv6 address with no colons, or zeros.
fn digits(address: Option<IpAddr>) -> String {
    format!("{:032x}", if let Some(IpAddr::V6(address)) = address { address.to_bits() } else { 0 })
}

fn flags_of(route: &Route) -> u32 {
    let gateway = if route.hop.gateway.is_some() { RTF_GATEWAY } else { 0 };
    let rejects = matches!(route.kind, RouteKind::Unreachable | RouteKind::Prohibit);
    RTF_UP | gateway | if rejects { RTF_REJECT } else { 0 }
}

fn ipv6_routes(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    /// Linux's `RTF_LOCAL` and `RTF_NONEXTHOP`.
    const LOCAL: u32 = 0x8020_0000;
    let (routing, mut text) = (interfaces::routing(kernel), String::new());
    for route in routing.routes().iter().filter(|route| route.to.address.is_ipv6()) {
        let flags = flags_of(route) | if route.kind == RouteKind::Local { LOCAL } else { 0 };
        let (to, bits, metric) = (digits(Some(route.to.address)), route.to.bits, route.metric);
        for hop in route.hops() {
            let name = routing.interface(hop.interface).map_or("", |interface| &interface.name);
            let (from, gateway) = (digits(None), digits(hop.gateway));
            text += &format!(
                "{to} {bits:02x} {from} 00 {gateway} {metric:08x} 00000001 00000000 {flags:08x} {name:>8}\n"
            );
        }
    }
    Ok(text.into())
}

fn routes(kernel: &mut Kernel, _: Subject) -> Result<Vec<u8>> {
    let mut text = String::from(
        "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n",
    );
    let routing = interfaces::routing(kernel);
    let main = routing.routes().iter().filter(|route| route.table == table::MAIN);
    for route @ Route { to, hop, metric, .. } in main.filter(|route| route.to.address.is_ipv4()) {
        let name = routing.interface(hop.interface).map_or("*", |interface| &interface.name);
        let gateway = words(hop.gateway.filter(IpAddr::is_ipv4).unwrap_or([0; 4].into()));
        let flags = flags_of(route) | if to.bits == 32 { RTF_HOST } else { 0 };
        let (target, mask) = (words(to.address), words(to.netmask()));
        text +=
            &format!("{name}\t{target}\t{gateway}\t{flags:04X}\t0\t0\t{metric}\t{mask}\t0\t0\t0\n");
    }
    Ok(text.into())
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
