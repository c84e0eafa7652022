//! Routers, tunnels and routing daemons. `routes_on_linux.rs` compares the details with Linux.

use serde_json::Value;
use tidelock_tests::{Bench, fuzzers};

/// Runs `rest` of a scenario whose hosts are all root's, and whose `script.sh` is this. The run must keep the link
/// promises, and be the same in lockstep.
fn run(script: &str, rest: &str) -> Bench {
    let bench = Bench::default();
    bench.write("script.sh", script);
    let defaults = "host_option_defaults: { user: root, latency: 5ms, accounts: [frr, frrvty] }";
    bench
        .run(&format!("general: {{ stop_time: 1min }}\n{defaults}\n{rest}"), "run", "--workers 3")
        .expect(0);
    bench.tidelock("verify run").expect(0);
    bench.tidelock("replay run --workers 1 --strict-lockstep").expect(0);
    bench
}

const TUNNEL: &str = r#"
import fcntl, os, select, socket, struct, subprocess, sys
own, peer = sys.argv[1:]
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH22x", b"mesh0", 0x1001))
subprocess.run(f"ip addr add {own}/24 dev mesh0 && ip link set mesh0 mtu 1300 up", shell=True, check=True)
udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
udp.bind(("", 4242))
while True:
    for ready in select.select([tun, udp], [], [])[0]:
        udp.sendto(os.read(tun, 2048), (peer, 4242)) if ready == tun else os.write(tun, udp.recv(2048))
"#;

/// Both ends of the connection offer segments for an MTU of 1,500, and only the routers know better.
#[test]
fn two_sites_find_the_mtu_of_the_tunnel_between_their_routers() {
    let script = format!(
        "set -e
tunnel() {{ python3 -c '{TUNNEL}' 10.99.0.$1 $2 & sleep 1; ip route add $3/32 dev mesh0; echo 1 > /proc/sys/net/ipv4/ip_forward; }}
site() {{ ip addr add $1/32 dev lo; ip route add $2/32 via $3 src $1; }}
case $1 in
east) tunnel 1 12.0.0.4 10.2.0.1; ip route add 10.1.0.1/32 via 12.0.0.1; sleep 20; kill $! ;;
west) tunnel 2 12.0.0.2 10.1.0.1; ip route add 10.2.0.1/32 via 12.0.0.3; sleep 20; kill $! ;;
server) site 10.2.0.1 10.1.0.1 12.0.0.4; seq 50000 > n; busybox httpd; sleep 20; ip route get 10.1.0.1 ;;
client) site 10.1.0.1 10.2.0.1 12.0.0.2; sleep 2
    ping -c 1 10.2.0.1; ping -c 1 -t 1 10.2.0.1 || true; busybox wget -qO- http://10.2.0.1/n | wc -l ;;
esac"
    );
    let host = "{ processes: [{ path: sh, args: '/scenario/script.sh {name}' }] }";
    let hosts = ["client", "east", "server", "west"].map(|name| format!("{name}: {host}"));
    let bench = run(&script, &format!("hosts: {{ {} }}", hosts.join(", ")));
    let printed = bench.output("run", "client", "stdout");
    for wanted in ["ttl=62 time=60.", "From 12.0.0.2 icmp_seq=1 Time to live exceeded", "\n50000\n"]
    {
        assert!(printed.contains(wanted), "{printed}");
    }
    assert!(bench.output("run", "server", "stdout").contains("mtu 1300"));

    let listing = bench.tidelock("trace packets run --device mesh0 --host west --json").expect(0);
    let inner = Vec::from_iter(listing.stdout.lines().map(|line| line.parse::<Value>().unwrap()));
    assert_eq!((&inner[0]["direction"], &inner[0]["dst_ip"]), (&"in".into(), &"10.2.0.1".into()));
    assert_eq!(inner.iter().filter_map(|packet| packet["bytes"].as_u64()).max(), Some(1300));
    bench.tidelock("trace packets run --device mesh0 --pcap inner.pcap").expect(0);
    assert!(bench.path("inner.pcap").metadata().unwrap().len() > 50 * inner.len() as u64);
}

#[test]
fn a_router_with_no_process_forwards_from_each_boot_on() {
    let bench = run(
        "ip route add 12.0.0.2 via 12.0.0.3 && ping -c 4 12.0.0.2",
        "hosts:
  near: { ip_addr: 12.0.0.1, processes: [{ path: sh, args: /scenario/script.sh }] }
  far: { ip_addr: 12.0.0.2 }
  router: { ip_addr: 12.0.0.3, sysctls: { net.ipv4.ip_forward: 1 } }
faults: [{ do: crash, hosts: router, at: 0.5s, for: 1s }]",
    );
    let printed = bench.output("run", "near", "stdout");
    let answered = [1, 2, 3, 4].map(|number| printed.contains(&format!("icmp_seq={number} ttl")));
    assert_eq!(answered, [true, false, true, true], "{printed}");
}

#[test]
fn a_virtual_address_fails_over() {
    let script = "set -e
case $1 in
client) for at in 1 2 3; do sleep 2; busybox wget -qO- http://12.0.0.99/name || echo nobody; done ;;
*) echo $1 > name; busybox httpd; sleep $2; ip addr add 12.0.0.99/24 dev eth0; sleep 2; ip addr del 12.0.0.99/24 dev eth0 ;;
esac";
    let host = |arguments| {
        format!("{{ processes: [{{ path: sh, args: /scenario/script.sh {arguments} }}] }}")
    };
    let [client, first, second] = ["client", "first 1", "second 2.5"].map(host);
    let bench =
        run(script, &format!("hosts: {{ client: {client}, first: {first}, second: {second} }}"));
    assert_eq!(bench.output("run", "client", "stdout"), "first\nsecond\nnobody\n");
}

/// Servers say their names at a virtual address. Clients ask it once a second, and print each change of the answer.
const FAILOVER: &str = r#"
case $1 in
serve) echo $2 > name; busybox httpd ;;
ask) for second in $(seq 58); do (timeout 0.9 busybox wget -qO- http://$2/name 2> /dev/null || echo nobody) & sleep 1; done | uniq ;;
esac"#;

/// An edge with a bandwidth joins the nodes 0 and 1.
const TWO_SITES: &str = "network:
  graph:
    type: gml
    inline: |
      graph [
        node [ id 0 ] node [ id 1 ]
        edge [ source 0 target 0 latency \"1 ms\" ] edge [ source 1 target 1 latency \"1 ms\" ]
        edge [ source 0 target 1 latency \"5 ms\" bandwidth \"20 Mbit\" ]
      ]";

/// Each of `a` and `b` has its `commands` after the server has begun. Returns what each kind of client hears.
fn fail_over(address: &str, commands: [&str; 2], rest: &str) -> [String; 3] {
    let [a, b] = commands.map(|commands| {
        let script = format!("sh /scenario/script.sh serve {{name}}; {commands}; sleep 99");
        format!(
            "processes: [{{ path: sh, args: [-c, '{script}'], expected_final_state: running }}]"
        )
    });
    let ask = format!(
        "processes: [{{ path: sh, args: '/scenario/script.sh ask {address}', start_time: 0.5s }}]"
    );
    let scenario = format!(
        "hosts:
  a: {{ ip_addr: 12.0.0.1, network_node_id: 0, {a} }}
  b: {{ ip_addr: 12.0.0.2, network_node_id: 0, {b} }}
  near: {{ ip_addr: 12.0.0.3, network_node_id: 0, {ask} }}
  far: {{ ip_addr: 12.0.1.1, network_node_id: 1, lan: other, {ask} }}
  router: {{ nat: symmetric, network_node_id: 0 }}
  home: {{ behind: router, network_node_id: 0, {ask} }}
{TWO_SITES}
{rest}"
    );
    let bench = run(FAILOVER, &scenario);
    bench.tidelock("replay run --workers 4").expect(0);
    ["near", "far", "home"].map(|client| bench.output("run", client, "stdout").replace('\n', " "))
}

const ADD: &str = "ip addr add 12.0.0.200/24 dev eth0";

#[test]
fn each_side_of_a_partition_has_its_own_holder_of_a_virtual_address() {
    let partition = "faults: [{ do: partition, hosts: [b, near], at: 3s }]";
    let heard = fail_over("12.0.0.200", [ADD, &format!("sleep 10; {ADD}")], partition);
    assert_eq!(heard, ["a nobody b ", "a ", "a "]);
}

#[test]
fn the_first_holder_of_a_virtual_address_is_found_again_when_the_second_goes() {
    let ends = [
        ("ip addr del 12.0.0.200/24 dev eth0", ""),
        ("ip link set eth0 down", ""),
        ("true", "faults: [{ do: crash, hosts: b, at: 5s }]"),
    ];
    for (command, faults) in ends {
        let heard =
            fail_over("12.0.0.200", [ADD, &format!("sleep 3; {ADD}; sleep 2; {command}")], faults);
        assert_eq!(heard, ["a b nobody a "; 3], "{command}");
    }
}

/// The client has found the first holder before the distant second one hears of that.
#[test]
fn the_later_of_two_claims_that_cross_holds() {
    let script = "case $1 in
client) sleep 0.1; ping -c 1 12.0.0.200 > /dev/null; sleep 3; busybox wget -qO- http://12.0.0.200/name ;;
*) echo $1 > name; busybox httpd; sleep $2; ip addr add 12.0.0.200/24 dev eth0; sleep 9 ;;
esac";
    let host = |latency, arguments| {
        format!(
            "{{ latency: {latency}, processes: [{{ path: sh, args: /scenario/script.sh {arguments} }}] }}"
        )
    };
    let [client, first, second] =
        [host("5ms", "client"), host("5ms", "first 0"), host("300ms", "second 0.2")];
    let bench =
        run(script, &format!("hosts: {{ client: {client}, first: {first}, second: {second} }}"));
    assert_eq!(bench.output("run", "client", "stdout"), "second\n");
}

#[test]
fn a_host_that_moves_in_learns_of_earlier_virtual_addresses() {
    let script = "case $1 in
server) ip addr add 192.168.1.200/24 dev eth0; sleep 9 ;;
*) sleep 5; ping -c 1 192.168.1.200 ;;
esac";
    let processes = "processes: [{ path: sh, args: '/scenario/script.sh {name}' }]";
    let hosts = format!(
        "router: {{ nat: symmetric }}, server: {{ behind: router, {processes} }}, guest: {{ {processes} }}"
    );
    let moves = "faults: [{ do: move, hosts: guest, behind: router, at: 2s }]";
    let bench = run(script, &format!("hosts: {{ {hosts} }}\n{moves}"));
    assert!(bench.output("run", "guest", "stdout").contains("1 received"));
}

#[test]
fn a_firewall_beyond_an_edge_tells_the_holders_of_a_virtual_address_apart() {
    let script = r#"exec python3 -c 'import os, select, socket, sys, time
name, udp = sys.argv[1], socket.socket(type=socket.SOCK_DGRAM)
if name == "client":
    udp.bind(("", 7))
    while select.select([udp], [], [], 9)[0]:
        print(udp.recv(9).decode())
else:
    os.system("ip addr add 12.0.0.200/24 dev eth0")
    udp.bind(("12.0.0.200", 7))
    time.sleep(3)
    udp.sendto(name.encode(), ("client", 7))' $1"#;
    let processes = "processes: [{ path: sh, args: '/scenario/script.sh {name}' }]";
    for (target, heard) in [("a", "b\n"), ("b", "a\n")] {
        let scenario = format!(
            "hosts:
  a: {{ network_node_id: 0, {processes} }}
  b: {{ network_node_id: 0, {processes} }}
  client: {{ network_node_id: 1, {processes} }}
faults: [{{ do: firewall, hosts: client, peers: {target}, at: 2s }}]
{TWO_SITES}"
        );
        assert_eq!(run(script, &scenario).output("run", "client", "stdout"), heard);
    }
}

#[test]
fn a_host_with_no_lan_claims_only_the_addresses_of_its_own_subnet() {
    let sleep = "processes: [{ path: sleep, args: '1' }]";
    let records = |address: &str| {
        let processes = format!("[{{ path: ip, args: 'addr add {address}/32 dev eth0' }}]");
        let hosts = format!(
            "h: {{ ip_addr: 12.0.0.1, lan: none, processes: {processes} }}, other: {{ count: 50, lan: none, {sleep} }}"
        );
        let bench = run("", &format!("hosts: {{ {hosts} }}"));
        let found = bench.tidelock("verify run --json").expect(0).stdout;
        serde_json::from_str::<Value>(&found).unwrap()["records"].as_u64().unwrap()
    };
    assert_eq!(records("12.0.0.200"), records("10.90.0.20") + 2 * 50);
}

#[test]
fn the_copies_of_an_added_subnets_broadcast_keep_the_link_promises() {
    let script = "ip addr add 10.0.0.$1/29 dev eth0; sleep 1
exec python3 -c 'import socket, time
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
s.bind((\"\", 7)); time.sleep(1); s.sendto(b\"x\", (\"10.0.0.7\", 7))
print(len({s.recvfrom(9)[1] for _ in range(3)}))'";
    let hosts = "hosts: { h: { count: 3, processes: [{ path: sh, args: '/scenario/script.sh {index+1}' }] } }";
    assert_eq!(run(script, hosts).output("run", "h0", "stdout"), "3\n");
}

#[test]
fn a_routes_preference_and_a_random_link_local_address_stop_the_run_by_name() {
    for (command, name) in [
        ("ip route add fd09::/64 dev eth0 pref high", "RTM_NEWROUTE"),
        ("echo 3 > /proc/sys/net/ipv6/conf/eth0/addr_gen_mode", "addr_gen_mode"),
    ] {
        let host =
            format!("{{ user: root, processes: [{{ path: sh, args: [-c, '{command}'] }}] }}");
        let scenario = format!("{{ general: {{ stop_time: 9s }}, hosts: {{ a: {host} }} }}");
        Bench::default().run(&scenario, "run", "").expect(3).says(name);
    }
}

#[test]
fn an_address_is_no_source_once_its_preferred_lifetime_is_over() {
    let script =
        "ip addr add 2001:db8::1/64 dev eth0; ip addr add 2001:db8::2/64 dev eth0 preferred_lft 2
for _ in 1 2; do ip route get 2001:db8::3 | grep -o 'src [^ ]*'; sleep 3; done";
    let bench =
        run(script, "hosts: { a: { processes: [{ path: sh, args: /scenario/script.sh }] } }");
    assert_eq!(bench.output("run", "a", "stdout"), "src 2001:db8::2\nsrc 2001:db8::1\n");
}

#[test]
fn ifconfig_and_route_change_the_tables_until_the_power_fails() {
    let script = "set -e
ip route | grep -c '^10\\.' || true
busybox ifconfig eth0:1 10.3.0.1 netmask 255.255.0.0
busybox route add -net 10.4.0.0 netmask 255.255.255.0 gw 10.3.0.9 metric 7
ip route | grep '^10\\.'
busybox route del -net 10.4.0.0 netmask 255.255.255.0
ip route | grep -c '^10\\.'
exec sleep 100";
    let process = "{ path: sh, args: /scenario/script.sh, expected_final_state: running }";
    let bench = run(
        script,
        &format!(
            "hosts: {{ a: {{ processes: [{process}] }} }}\nfaults: [{{ do: crash, at: 5s, for: 1s }}]"
        ),
    );
    let once = "0\n10.3.0.0/16 dev eth0 proto kernel scope link src 10.3.0.1 \n10.4.0.0/24 via 10.3.0.9 dev eth0 metric 7 \n1\n";
    let printed = bench.tidelock("trace output run").expect(0).stdout;
    for line in once.lines() {
        assert_eq!(
            printed
                .lines()
                .filter(|it| it.trim_end().ends_with(&format!(" {}", line.trim_end())))
                .count(),
            2,
            "{printed}"
        );
    }
}

/// Each of three hosts has a network of its own, and must learn the way to the next one's from `daemon`.
fn learns_routes(daemon: &str) {
    let script = format!(
        "set -e
ip link add own type dummy; ip link set own up; ip addr add 10.5.$1.1/24 dev own
{daemon}
sleep 25; ping -c 1 10.5.$((($1 + 1) % 3)).1; wait"
    );
    let process =
        "{ path: sh, args: '/scenario/script.sh {index}', expected_final_state: running }";
    run(
        &script,
        &format!(
            "hosts: {{ node: {{ count: 3, processes: [{process}] }} }}\nchecks: [{{ must_print: 1 received }}]"
        ),
    );
}

#[test]
fn babeld_learns_routes() {
    learns_routes("babeld -I pid -S state eth0 &");
}

#[test]
fn bird_learns_routes_by_ospf() {
    learns_routes(
        r#"echo 'protocol device {} protocol direct { ipv4; interface "own"; } protocol kernel { ipv4 { export all; }; }
protocol ospf { ipv4 { export all; }; area 0 { interface "eth0" { hello 1; wait 3; }; }; }' > bird.conf
bird -f -c bird.conf -s control &"#,
    );
}

#[test]
fn frr_learns_routes_by_ospf() {
    learns_routes(
        r"printf 'interface eth0\n ip ospf hello-interval 1\n ip ospf dead-interval 4\nrouter ospf\n network 0.0.0.0/0 area 0\n' > ospfd.conf
: > zebra.conf
for daemon in zebra ospfd; do
    /usr/lib/frr/$daemon -f $PWD/$daemon.conf -i /tmp/$daemon.pid -z /tmp/zebra.api --vty_socket /tmp -P 0 &
    sleep 1
done",
    );
}

#[test]
fn no_damaged_request_of_netlink_breaks_the_kernel() {
    fuzzers::damaged_netlink(1..=60).tidelock("run scenario.yaml --out run").expect(0);
}
