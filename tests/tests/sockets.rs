//! What the conformance guests can't show of sockets: other hosts, and the stops at our gaps.

use std::process::Command;

use tidelock_tests::{Bench, Ended, alone, execute, root};

/// Runs `programs/sockets.c` on a host with `settings`, 40 ms there and back from 11.1.1.1.
fn run(arguments: &str, settings: &str) -> (Ended, String) {
    let bench = Bench::with_program("sockets");
    let scenario = format!(
        "general: {{ stop_time: 1 s }}
host_option_defaults: {{ latency: 10ms }}
hosts:
  far: {{ ip_addr: 11.1.1.1, processes: [{{ path: ./sockets, args: nothing }}] }}
  near: {{ ip_addr: 11.2.2.2, processes: [{{ path: ./sockets, args: '{arguments}' }}], {settings} }}
"
    );
    (bench.run(&scenario, "run", ""), bench.output("run", "near", "stdout"))
}

#[test]
fn an_ordinary_user_can_ping() {
    let (ended, output) = run("ping 11.1.1.1 fd00::11.1.1.1", "");
    ended.expect(0);
    assert_eq!(
        output,
        "type 0, sequence 41, echo after 40 ms\nfrom: length 16 11.1.1.1, no port\n\
         type 129, sequence 41, echo after 40 ms\nfrom: length 28 fd00::b01:101, no port\n"
    );
}

#[test]
fn a_host_lists_its_own_addresses() {
    let (ended, output) = run("addresses", "");
    ended.expect(0);
    assert_eq!(
        output,
        "lo: length 16 127.0.0.1, no port\neth0: length 16 11.2.2.2, no port\n\
         lo: length 16 ::1, no port\neth0: length 16 fd00::b02:202, no port\n\
         eth0: length 16 fe80::b02:202, no port\n"
    );
}

#[test]
fn a_gap_stops_the_run_unless_it_is_listed_as_absent() {
    for (probe, feature, errno) in [
        ("family", "socket:AF_VSOCK", "EAFNOSUPPORT"),
        ("option", "setsockopt:TCP_MD5SIG", "ENOPROTOOPT"),
        ("labels", "setsockopt:IPV6_FLOWINFO_SEND", "ENOPROTOOPT"),
        ("stamps", "recvmsg:SOCK_STREAM+SO_TIMESTAMP", "EINVAL"),
        ("interface", "sendmsg:other_interface", "ENETUNREACH"),
        ("device", "connect:other_interface", "ENETUNREACH"),
        ("stamped", "sendmsg:SOF_TIMESTAMPING_TX_SOFTWARE", "EINVAL"),
        ("mark", "splice:MSG_OOB", "EINVAL"),
    ] {
        run(probe, "").0.expect(3).says(feature);
        let (ended, output) = run(probe, &format!("absent: [{feature:?}]"));
        ended.expect(0);
        assert!(output.ends_with(&format!(": {errno}\n")), "{output}");
    }
}

#[test]
fn packet_sockets_are_a_gap_only_for_root() {
    let (ended, output) = run("packets", "");
    ended.expect(0);
    assert!(output.ends_with(": EPERM\n"), "{output}");
    run("packets", "user: root").0.expect(3).says("socket:AF_PACKET");
}

#[test]
fn a_multicast_or_broadcast_that_no_other_host_could_hear_is_heard_at_home() {
    for arguments in ["cast 239.1.1.1 0", "cast ff01::1 1", "cast 127.255.255.255 1"] {
        let (ended, output) = run(arguments, "");
        ended.expect(0);
        assert_eq!(output, "heard 1\n", "{arguments}");
    }
    let bench = Bench::with_program("sockets");
    for target in ["239.1.1.1", "255.255.255.255", "12.0.0.255"] {
        bench.run(&alone("./sockets", &format!("cast {target} 1")), target, "").expect(0);
        assert_eq!(bench.output(target, "host", "stdout"), "heard 1\n", "{target}");
    }
}

#[test]
fn shadows_options_for_socket_buffers_are_obeyed() {
    for (options, expected) in [
        ("", "212992 212992, 16384 131072, grown\n"),
        (
            "socket_send_buffer: 64 KiB, socket_recv_buffer: 50000",
            "65536 50000, 65536 50000, grown\n",
        ),
        (
            "socket_send_autotune: false, socket_recv_autotune: false",
            "131072 174760, 131072 174760, fixed\n",
        ),
    ] {
        let bench = Bench::with_program("sockets");
        let scenario = format!("{}experimental: {{ {options} }}", alone("./sockets", "buffers"));
        assert!(!bench.run(&scenario, "run", "").expect(0).stderr.contains("ignored"));
        assert_eq!(bench.output("run", "host", "stdout"), expected);
    }
}

/// A Python program must print the same on a host as in a new network namespace, after `setup` there.
fn assert_as_on_linux(program: &str, setup: &str, settings: &str) {
    let (bench, script) = (Bench::default(), root().join("tests/programs").join(program));
    let mut native = Command::new("unshare");
    native.args(["--map-root-user", "--net", "--mount", "sh", "-ec"]);
    native.arg(format!(r#"ip link set lo up; {setup}; /usr/bin/python3 "$0""#)).arg(&script);
    bench.write(program, std::fs::read(script).unwrap());
    let scenario = alone("/usr/bin/python3", &format!("/scenario/{program}"));
    let scenario = scenario.replace("processes:", &format!("{settings} processes:"));
    bench.run(&scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), execute(&mut native).expect(0).stdout);
}

#[test]
fn counters_are_those_of_linux() {
    assert_as_on_linux("counters.py", "mount -t sysfs none /sys", "");
}

#[test]
fn link_local_addresses_take_their_scope_as_on_linux() {
    let setup = "ip link add eth0 index 2 type veth peer name other index 3
        ip link set eth0 addrgenmode none up; ip link set other addrgenmode none up
        ip addr add fe80::1234/64 dev eth0 nodad";
    assert_as_on_linux("scopes.py", setup, "");
}

#[test]
fn an_interface_counts_the_packets_that_the_trace_has() {
    let bench = Bench::with_program("stream");
    let scenario = "
general: { stop_time: 10 min }
hosts:
  server: { ip_addr: 12.0.0.1, loss: 3%, processes: [{ path: ./stream, args: receive 1 }] }
  client:
    processes:
      - { path: ./stream, args: send 12.0.0.1 300000, start_time: 1s }
      - { path: sh, args: [-c, 'cat /sys/class/net/eth0/statistics/tx_packets /proc/net/snmp; ip -s link'], start_time: 9 min }";
    bench.run(scenario, "run", "").expect(0);
    let (listing, told) = (
        bench.tidelock("trace packets run --json").stdout,
        bench.output("run", "client", "stdout"),
    );
    let sent =
        Vec::from_iter(listing.lines().filter(|line| line.starts_with(r#"{"src":"client""#)));
    let bytes = |line: &&str| line.parse::<serde_json::Value>().unwrap()["bytes"].as_u64().unwrap();
    let words = Vec::from_iter(told.split_whitespace());
    let [packets, framed] =
        [sent.len() as u64, sent.iter().map(|it| bytes(it) + 14).sum()].map(|it| it.to_string());
    assert!(words[0] == packets && words.windows(2).any(|it| it == [&framed, &packets]), "{told}");
    let tcp = told.lines().rfind(|line| line.starts_with("Tcp:")).unwrap();
    let [first_time, again] =
        [11, 12].map(|at| tcp.split(' ').nth(at).unwrap().parse::<usize>().unwrap());
    assert!(again > 0 && first_time + again == sent.len(), "{tcp}");
}

#[test]
fn what_the_network_lacks_stops_by_name() {
    let sctp = "import socket; socket.socket(2, 1, 132).connect(('127.0.0.1', 9))";
    for (path, arguments, feature) in [
        ("ip", vec!["link", "add", "type", "veth"], "sendmsg:RTM_NEWLINK"),
        ("ip", vec!["route", "add", "1/8", "dev", "lo", "congctl", "bbr"], "sendmsg:RTM_NEWROUTE"),
        ("ip", vec!["tuntap", "add", "mode", "tap"], "ioctl:IFF_TAP"),
        ("busybox", vec!["arp", "-s", "10.0.0.1", "2:0:0:0:0:1"], "ioctl:SIOCSARP"),
        ("python3", vec!["-c", sctp], "connect:IPPROTO_SCTP"),
    ] {
        let process = format!("{{ path: {path}, args: {arguments:?}, user: root }}");
        let scenario = format!(
            "{{ general: {{ stop_time: 1s }}, hosts: {{ a: {{ processes: [{process}] }} }} }}"
        );
        Bench::default().run(&scenario, "run", "").expect(3).says(feature);
    }
}

#[test]
fn a_second_address_is_used_as_on_linux() {
    let setup = "ip link add eth0 type veth; ip link set veth0 up; ip link set eth0 up
        ip address add 12.0.0.1/24 dev eth0; ip address add 12.0.0.9/24 dev eth0";
    assert_as_on_linux("secondary.py", setup, "ip_addr: 12.0.0.1, secondary_ip_addr: 12.0.0.9,");
}

#[test]
fn a_hosts_own_datagrams_come_by_the_interface_that_they_do_on_linux() {
    let setup = "ip link add eth0 index 2 type veth peer name other index 3; ip link set other up
        ip link set eth0 up; ip address add 12.0.0.1/24 dev eth0";
    assert_as_on_linux("own_traffic.py", setup, "");
}

#[test]
fn to_join_both_interfaces_through_a_chosen_one_stops_the_run() {
    let begin = "from socket import *
a, b, u = socket(), socket(), socket(type=SOCK_DGRAM)
a.bind(('', 9)); a.listen(); b.bind(('127.0.0.1', 0)); u.bind(('12.0.0.1', 0))";
    for (call, rest) in [
        (
            "connect",
            "a.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b'eth0'); b.connect(('12.0.0.1', 9))",
        ),
        (
            "connect",
            "b.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b'eth0'); b.connect(('12.0.0.1', 9))",
        ),
        (
            "sendmsg",
            "u.setsockopt(SOL_IP, IP_MULTICAST_IF, inet_aton('127.0.0.1')); u.sendto(b'x', ('224.0.0.1', 9))",
        ),
    ] {
        let bench = Bench::default();
        bench.write("app.py", format!("{begin}\n{rest}"));
        let ended = bench.run(&alone("python3", "-S /scenario/app.py"), "run", "");
        ended.expect(3).says(&format!("{call}:other_interface"));
    }
}

#[test]
fn an_option_or_a_family_that_works_can_be_absent_too() {
    let bench = Bench::default();
    let scenario = tidelock_tests::alone("python3", "-S /scenario/app.py");
    bench.write(
        "app.py",
        "from socket import *\nsocket(AF_INET6).setsockopt(SOL_TCP, TCP_FASTOPEN, 1)",
    );
    bench.run(&scenario, "present", "").expect(0);
    for (feature, error) in
        [("setsockopt:TCP_FASTOPEN", "[Errno 92]"), ("socket:AF_INET6", "[Errno 97]")]
    {
        let absent = format!("{scenario}host_option_defaults: {{ absent: ['{feature}'] }}");
        bench.run(&absent, feature, "").expect(1);
        assert!(bench.output(feature, "host", "stderr").contains(error));
    }
}

#[test]
fn counts_and_narrowed_dumps_are_those_of_linux() {
    let setup =
        "ip link add eth0 type veth; ip link set eth0 up; ip address add 12.0.0.1/24 dev eth0";
    assert_as_on_linux("inventory.py", setup, "");
}

#[test]
fn a_socket_belongs_to_the_user_that_opened_it() {
    let (ended, output) = run("users", "user: root");
    ended.expect(0);
    assert_eq!(output, "sharing with another user: EADDRINUSE\nowner 0\nowner 1234\n");
}

#[test]
fn connecting_from_a_foreign_address_stops_the_run() {
    run("foreign", "user: root").0.expect(3).says("connect:IP_TRANSPARENT");
}

#[test]
fn the_settings_of_buffers_show_what_the_scenario_has_chosen() {
    let bench = Bench::default();
    let scenario = alone("cat", "/proc/sys/net/ipv4/tcp_rmem /proc/sys/net/core/rmem_default");
    bench.run(&(scenario + "experimental: { socket_recv_buffer: 50000 }"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "4096\t50000\t6291456\n50000\n");
}

#[test]
fn a_file_that_is_sent_is_read_only_when_its_bytes_leave_the_host_or_reach_their_reader() {
    let bench = Bench::with_program("overwriter");
    let scenario = "general: { stop_time: 5 s }
host_option_defaults: { latency: 10ms }
hosts:
  far: { ip_addr: 11.1.1.1, processes: [{ path: ./overwriter }] }
  near: { processes: [{ path: ./overwriter, args: 11.1.1.1 }] }
";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "far", "stdout"), "datagram: nnn\nstream: on");
}
