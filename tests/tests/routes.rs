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
