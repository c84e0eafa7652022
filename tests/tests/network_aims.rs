//! A fault touches only its target, for its time, as real programs see it. `crates/net/tests/net/aims.rs` has the
//! oracle for faults that overlap.

use tidelock_tests::Bench;
use tidelock_tests::services::Script;

/// Runs `program` wherever the `scenario` says `PYTHON`, and returns what each of the `hosts` prints.
fn prints<const N: usize>(program: &str, scenario: &str, hosts: [&str; N]) -> [String; N] {
    let bench = Bench::default();
    let prelude = "from socket import *\nfrom time import sleep, time\nme = gethostname()\nnow = lambda: time() - 1798761600";
    bench.write("guest.py", format!("{prelude}\n{program}"));
    let python = "processes: [{ path: python3, args: -IBuS /scenario/guest.py }]";
    let scenario =
        format!("general: {{ stop_time: 20min }}\n{}", scenario.replace("PYTHON", python));
    bench.run(&scenario, "run", "").expect(0);
    bench.tidelock("verify run").expect(0);
    hosts.map(|host| {
        Vec::from_iter(bench.output("run", host, "stdout").split_whitespace()).join(" ")
    })
}

#[test]
fn a_partition_cuts_the_same_hops_whether_or_not_it_could_be_healed() {
    let program = "sleep(2)
ping = socket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP)
for host in 'server carrier router a b c'.split():
    ping.sendto(b'\\x08' + bytes(7) + host.encode(), (host, 0))
sleep(1)
ping.setblocking(False)
try:
    while True: print(ping.recv(99)[8:].decode())
except BlockingIOError: pass";
    let hosts = "hosts:
  server: { PYTHON }
  carrier: { nat: symmetric }
  router: { nat: symmetric, behind: carrier }
  a: { behind: router, PYTHON }
  b: { behind: router, PYTHON }
  c: { behind: carrier, PYTHON }";
    for seed in 0..12 {
        let (mut random, mut names) =
            (fastrand::Rng::with_seed(seed), ["server", "carrier", "router", "a", "b", "c"]);
        random.shuffle(&mut names);
        let (side, peers) = (&names[..random.usize(1..=3)], &names[random.usize(3..6)..]);
        let cut = format!(
            "do: partition, at: 1s, hosts: {side:?}, peers: {peers:?}, one_way: {}",
            random.bool()
        );
        let [plain, healable] = ["", "{ do: heal, at: 50s }"].map(|heal| {
            prints(
                program,
                &format!("{hosts}\nfaults: [{{ {cut} }}, {heal}]"),
                ["server", "a", "b", "c"],
            )
        });
        assert!(plain[0].contains("server"));
        assert_eq!(plain, healable, "{cut}");
    }
}

#[test]
fn a_large_datagram_waits_for_every_hold_and_passes_no_firewall() {
    let program = "udp = socket(AF_INET6, SOCK_DGRAM)
udp.bind(('', 7000))
if me == 'a':
    sleep(5)
    for peer in getaddrinfo('b', 7000, AF_INET6, SOCK_DGRAM, 0, AI_V4MAPPED | AI_ALL): udp.sendto(bytes(4000), peer[4])
udp.settimeout(99)
try:
    while udp.recv(9999): print(int(now()))
except TimeoutError: pass";
    for (faults, arrivals) in [
        ("{ do: firewall, hosts: b, ports: 7000, at: 1s }", ""),
        ("{ do: hold, hosts: b, ports: 7000, at: 1s, for: 49s }", "50 50"),
        (
            "{ do: hold, hosts: a, at: 1s, for: 9s }, { do: hold, hosts: a, at: 8s, for: 12s }",
            "20 20",
        ),
        (
            "{ do: hold, hosts: b, direction: in, at: 1s, for: 9s }, { do: crash, hosts: b, at: 2s, for: 1s }",
            "10 10",
        ),
    ] {
        let scenario = format!("hosts: {{ a: {{ PYTHON }}, b: {{ PYTHON }} }}\nfaults: [{faults}]");
        assert_eq!(prints(program, &scenario, ["b"]), [arrivals], "{faults}");
    }
}

#[test]
fn a_long_hold_on_a_port_loses_no_datagram_whose_fragments_pass_each_other() {
    let program = "udp = socket(AF_INET, SOCK_DGRAM)
udp.bind(('', 7000))
sleep(5)
for _ in range(16):
    udp.sendto(bytes(4000), ('b', 7000)) if me == 'a' else udp.recv(9999)
print(int(now()))";
    let scenario = "hosts: { a: { jitter: 5ms, PYTHON }, b: { PYTHON } }
faults: [{ do: hold, hosts: b, ports: 7000, at: 1s, for: 49s }]";
    assert_eq!(prints(program, scenario, ["b"]), ["50"]);
}

#[test]
fn the_trace_says_when_a_fault_let_an_incoming_packet_go_or_why_it_never_did() {
    let rest = "faults:
  - { do: link, hosts: peer, peers: db, at: 0s, latency: 2s }
  - { do: crash, hosts: peer, at: 11s, for: 1s }
  - { do: firewall, hosts: peer, at: 16s, for: 2s }";
    let script = Script::of("for i in 1 2 3; do sleep 5; echo > /dev/udp/peer/9; done");
    let bench = Bench::default();
    bench.run(&Script { other_hosts: "peer: {}", rest, ..script }.scenario(), "run", "").expect(0);
    let rows = bench.tidelock("trace packets run --json").expect(0).stdout;
    let rows = rows.lines().map(|row| serde_json::from_str::<serde_json::Value>(row).unwrap());
    let fates = rows.filter(|row| row["src"] == "db").map(|row| {
        format!("{:?} {}", row["released_ns"].as_u64().map(|ns| ns / 1_000_000_000), row["dropped"])
    });
    assert_eq!(Vec::from_iter(fates), ["Some(7) null", "None \"host_down\"", "None \"partition\""]);
    bench.tidelock("trace packets run").says("released at 7.");
}

#[test]
fn a_hold_on_a_flood_leaves_heartbeats_to_another_peer_alone() {
    let program = "from threading import Thread
def flood():
    udp, sink = socket(AF_INET, SOCK_DGRAM), gethostbyname('sink')
    while now() < 4: udp.sendto(bytes(1400), (sink, 9))
if me == 'leader':
    sleep(0.5)
    beats = create_connection(('follower', 7000))
    Thread(target=flood).start()
    while now() < 8: beats.send(b'.'); sleep(0.1)
else:
    beats = create_server(('', 7000)).accept()[0]
    beats.settimeout(0.2)
    while beats.recv(99): pass
    print('steady')";
    for aim in ["ports: 9", "peers: sink, direction: out"] {
        let scenario = format!(
            "hosts: {{ leader: {{ bandwidth: 10Mbit, PYTHON }}, follower: {{ PYTHON }}, sink: {{}} }}
faults: [{{ do: hold, hosts: leader, at: 2s, for: 1s, {aim} }}]"
        );
        assert_eq!(prints(program, &scenario, ["follower"]), ["steady"]);
    }
}

#[test]
fn a_record_follows_the_host_that_it_names_and_a_literal_one_stays() {
    let program = "sleep(5)
find = lambda name, family: getaddrinfo(name, 1, family)[0][4]
print(find('shop.example', AF_INET) == find('proxy', AF_INET), find('shop.example', AF_INET6) == find('proxy', AF_INET6))
print(gethostbyname('fixed.example'))";
    let scenario = "dns:
  records:
    - { name: shop.example, type: A, value: '{address:proxy}' }
    - { name: shop.example, type: AAAA, value: '{address6:proxy}' }
    - { name: fixed.example, type: A, value: 11.0.0.9 }
hosts: { proxy: { ip_addr: 11.0.0.9 }, client: { PYTHON } }
faults: [{ do: crash, hosts: proxy, at: 2s, for: 1s, new_address: true }]";
    assert_eq!(prints(program, scenario, ["client"]), ["True True 11.0.0.9"]);
}

#[test]
fn a_vacant_address_of_the_subnet_is_unreachable_and_any_other_times_out() {
    let program = "def call(address, family=AF_INET):
    began, tcp = now(), socket(family)
    tcp.settimeout(5)
    print(f'{tcp.connect_ex((address, 80))}/{now() - began:.0f}')
call('11.0.0.200'); call('fd00::b00:c8', AF_INET6); call('12.0.0.1')
for at in 12, 50, 101:
    sleep(at - now()); call('11.0.0.2'); call('11.0.0.3')
for reports in 0, 1:
    udp = socket(AF_INET, SOCK_DGRAM)
    udp.setsockopt(IPPROTO_IP, 11, reports); udp.connect(('11.0.0.200', 7)); udp.send(b'x'); sleep(4)
    print(udp.getsockopt(SOL_SOCKET, SO_ERROR))";
    let scenario = "hosts:
  client: { ip_addr: 11.0.0.1, PYTHON }
  down: { ip_addr: 11.0.0.2 }
  moved: { ip_addr: 11.0.0.3 }
faults: [{ do: crash, hosts: down, at: 10s, for: 90s }, { do: crash, hosts: moved, at: 10s, for: 1s, new_address: true }]";
    let expected = ["113/3 113/3 11/5", "11/5 11/5", "113/3 113/3", "111/0 113/3", "0 113"];
    assert_eq!(prints(program, scenario, ["client"]), [expected.join(" ")]);
}

#[test]
fn the_default_routes_have_a_gateway_and_the_subnets_none() {
    let program = "import os
os.system('ip route; ip -6 route show default; ip route get 12.0.0.1; ip route get 11.0.0.7; grep -m1 eth0 /proc/net/route')";
    let [routes] = prints(program, "hosts: { a: { ip_addr: 11.0.0.1, PYTHON } }", ["a"]);
    for route in [
        "default via 169.254.0.1 dev eth0",
        "11.0.0.0/24 dev eth0",
        "default via fe80::1 dev eth0",
        "12.0.0.1 via 169.254.0.1 dev eth0 src 11.0.0.1",
        "11.0.0.7 dev eth0 src 11.0.0.1",
        "eth0 00000000 0100FEA9 0003",
    ] {
        assert!(routes.contains(route), "{route} in {routes}");
    }
}

#[test]
fn crashes_that_overlap_make_one_absence() {
    let program = "for at in 30, 50, 71:
    sleep(at - now()); tcp = socket(); tcp.settimeout(5); print(tcp.connect_ex(('11.0.0.2', 80)))";
    let scenario = "hosts: { client: { ip_addr: 11.0.0.1, PYTHON }, down: { ip_addr: 11.0.0.2 } }
faults: [{ do: crash, hosts: down, at: 10s, for: 30s }, { do: crash, hosts: down, at: 35s, for: 30s }]";
    assert_eq!(prints(program, scenario, ["client"]), ["11 113 111"]);
}

#[test]
fn a_link_that_is_slow_during_a_hold_blocks_no_socket_afterwards() {
    let program = "udp = socket(type=SOCK_DGRAM)
for _ in range(1200):
    udp.sendto(bytes(1400), ('11.0.0.2', 9)); udp.sendto(bytes(1400), ('11.0.0.3', 9)); sleep(.003)
print(now() < 5.1)";
    let scenario = "hosts:
  s: { ip_addr: 11.0.0.1, bandwidth: 25Mbit, PYTHON }
  a: { ip_addr: 11.0.0.2 }
  b: { ip_addr: 11.0.0.3 }
faults:
  - { do: hold, hosts: s, peers: a, at: 1s, for: 1s }
  - { do: link, hosts: s, bandwidth: 10Kbit, at: 1.1s, for: 100ms }";
    assert_eq!(prints(program, scenario, ["s"]), ["True"]);
}

/// These are the answers of Linux with the same routes.
#[test]
fn what_may_not_be_routed_reaches_only_the_subnet() {
    let program = "from socket import *
def show(call, *arguments):
    try: call(*arguments); print(0)
    except OSError as error: print(error.errno)
def opened(kind, *options, family=AF_INET):
    new = socket(family, kind | SOCK_NONBLOCK)
    for name, value in options: new.setsockopt(SOL_SOCKET, name, value)
    return new
near, eth0 = (SO_DONTROUTE, 1), (SO_BINDTODEVICE, b'eth0')
for to in ('12.0.0.1', 9), ('11.0.0.7', 9):
    show(opened(SOCK_DGRAM).sendto, b'', MSG_DONTROUTE, to)
    show(opened(SOCK_DGRAM, near).sendto, b'', to)
    show(opened(SOCK_DGRAM, near).connect, to)
    show(opened(SOCK_STREAM, near).connect, to)
    show(opened(SOCK_DGRAM, near, eth0).sendto, b'', to)
for to in '127.0.0.1', '224.0.0.1', '255.255.255.255', '11.0.0.255':
    udp = opened(SOCK_DGRAM, near, (SO_BROADCAST, 1)); udp.bind(('11.0.0.1', 0)); show(udp.sendto, b'', (to, 9))
show(opened(SOCK_DGRAM, near, family=AF_INET6).sendto, b'', ('fd01::1', 9))";
    let answers = prints(program, "hosts: { a: { ip_addr: 11.0.0.1, PYTHON } }", ["a"]);
    assert_eq!(answers, ["101 101 101 101 0 0 0 0 115 0 0 0 0 0 0"]);
}

/// Linux takes as much with `gso_max_segs 1`, and more without.
#[test]
fn a_low_mark_of_unsent_bytes_does_not_count_the_first_flight() {
    let program =
        "if me == 'server': listener = create_server(('', 80)); sleep(9); raise SystemExit
sleep(1)
tcp = create_connection(('server', 80))
tcp.setsockopt(SOL_TCP, TCP_NOTSENT_LOWAT, 1000)
print(tcp.send(bytes(100000), MSG_DONTWAIT))";
    let hosts = "hosts: { server: { PYTHON }, client: { PYTHON } }";
    assert_eq!(prints(program, hosts, ["client"]), ["15928"]);
}
