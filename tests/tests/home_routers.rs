//! What stands between a peer and the network: a NAT's forwarded ports, a firewall, a line's MTU, and moves among them.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use tidelock_tests::Bench;

fn run(rest: &str) -> Bench {
    let bench = Bench::default();
    bench.run(&format!("general: {{ stop_time: 1min }}{rest}"), "run", "--workers 3").expect(0);
    bench.tidelock("verify run").expect(0);
    bench.tidelock("replay run --workers 1 --strict-lockstep").expect(0);
    bench
}

fn shell(script: &str) -> String {
    format!("processes: [{{ path: sh, args: [-ec, {script:?}] }}]")
}

/// Prints what port 8080 of `host` serves at each of these seconds, or `closed`.
fn outsider(host: &str, seconds: &[u32]) -> String {
    let fetch = |at| format!("(sleep {at}; curl -sm 1 http://{host}:8080/f || echo closed) &");
    shell(&format!("{} wait", Vec::from_iter(seconds.iter().map(fetch)).concat()))
}

const SERVE: &str = "echo open > f; busybox httpd -p 80; busybox httpd -p 8080";

#[test]
fn a_forwarded_port_outlasts_a_reboot_and_follows_new_addresses() {
    let bench = run(&format!(
        "
faults:
  - {{ do: crash, hosts: router, at: 2s, for: 1s }}
  - {{ do: new_address, hosts: home, at: 5s }}
  - {{ do: new_address, hosts: router, at: 7s }}
hosts:
  router: {{ nat: {{ type: symmetric, forward: [{{ port: 8080, to: home, to_port: 80 }}] }} }}
  home: {{ behind: router, {} }}
  outsider: {{ {} }}",
        shell(&format!("{SERVE}; sleep 20")),
        outsider("router", &[1, 4, 6, 8]),
    ));
    assert_eq!(bench.output("run", "outsider", "stdout"), "open\n".repeat(4));
}

/// `commands` ask for the port for 4 s, ask again at 8 s, and give it up at 10 s.
fn port_mapping(protocols: &str, commands: [&str; 2]) -> (String, String) {
    let [add, delete] = commands.map(|command| format!("{command} || true"));
    let script = format!("{SERVE}; (sleep 8; {add}) & (sleep 11; {delete}) & {add}; sleep 20");
    let bench = run(&format!(
        "
hosts:
  router: {{ nat: {{ port_mapping: {protocols} }}, ip_addr: 12.0.0.7 }}
  home: {{ behind: router, {} }}
  outsider: {{ {} }}",
        shell(&script),
        outsider("router", &[3, 7, 11, 15]),
    ));
    (bench.output("run", "outsider", "stdout"), bench.output("run", "home", "stdout"))
}

const NATPMPC: [&str; 2] = ["natpmpc -a 8080 80 tcp 4", "natpmpc -a 8080 80 tcp 0"];

#[test]
fn natpmpc_gets_a_port_for_its_lifetime() {
    let (seen, said) = port_mapping(
        "[nat_pmp]",
        ["natpmpc -a 8080 80 tcp 5", "sleep 1; natpmpc -a 8080 80 tcp 0"],
    );
    assert_eq!(seen, "open\nclosed\nopen\nclosed\n", "{said}");
    assert!(
        said.contains("gateway : 192.168.1.1") && said.contains("Public IP address : 12.0.0.7"),
        "{said}"
    );
}

#[test]
fn upnpc_gets_a_port_for_its_lifetime() {
    let (seen, said) = port_mapping(
        "[upnp]",
        ["upnpc -a 192.168.1.2 80 8080 tcp 4; upnpc -l", "upnpc -d 8080 tcp"],
    );
    assert_eq!(seen, "open\nclosed\nopen\nclosed\n", "{said}");
    for wanted in [
        "ExternalIPAddress = 12.0.0.7",
        "TCP  8080->192.168.1.2:80",
        "UPNP_DeletePortMapping() returned : 0",
    ] {
        assert!(said.contains(wanted), "{said}");
    }
}

/// Prints how many answers a search for everything gets, and the type of each argument of `AddPortMapping`.
const DESCRIBE: &str = r#"
import re, socket, time, urllib.parse, urllib.request, xml.etree.ElementTree as xml
s = socket.socket(type=socket.SOCK_DGRAM)
s.sendto(b"M-SEARCH * HTTP/1.1\r\nST: ssdp:all\r\n\r\n", ("239.255.255.250", 1900))
answers = [s.recv(2000).decode() for _ in range(10)]
location = re.search(r"LOCATION: (\S+)", answers[0])[1]
fetch = lambda path: xml.parse(urllib.request.urlopen(urllib.parse.urljoin(location, path)))
service = fetch(fetch("").findall(".//{*}SCPDURL")[-1].text)
types = {it.findtext("{*}name"): it.findtext("{*}dataType") for it in service.iterfind(".//{*}stateVariable")}
typed = {
    action.findtext("{*}name"): [types[it.text] for it in action.iterfind(".//{*}relatedStateVariable")]
    for action in service.iterfind(".//{*}action")
}
print(len(set(answers)), *typed["AddPortMapping"])
"#;

#[test]
fn a_nat_describes_its_devices_and_the_types_of_its_arguments() {
    let bench = Bench::default();
    bench.write("describe.py", DESCRIBE);
    let scenario = "
general: { stop_time: 9s }
hosts:
  router: { nat: { port_mapping: [upnp] } }
  home: { behind: router, processes: [{ path: python3, args: /scenario/describe.py }] }";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(
        bench.output("run", "home", "stdout"),
        "10 string ui2 string ui2 string boolean string ui4\n"
    );
}

#[test]
fn a_nat_grants_nothing_unless_it_is_told_to() {
    assert_eq!(port_mapping("[upnp]", NATPMPC).0, "closed\n".repeat(4));
}

#[test]
fn a_firewall_lets_in_only_answers() {
    let bench = run(&format!(
        "
hosts:
  office: {{ inbound: drop, {} }}
  outsider: {{ {} }}",
        shell(&format!(
            "{SERVE}; sleep 1; curl -s http://outsider/f; ping -c 1 -s 3000 outsider | grep -c ' 1 received'; sleep 9"
        )),
        shell(&format!(
            "{SERVE}; sleep 2; curl -sm 1 http://office/f || echo closed; ping -c 1 -W 1 office > /dev/null || echo silent"
        )),
    ));
    assert_eq!(bench.output("run", "office", "stdout"), "open\n1\n");
    assert_eq!(bench.output("run", "outsider", "stdout"), "closed\nsilent\n");
}

#[test]
fn both_ends_discover_the_mtu_of_a_nats_line() {
    let serve = "seq 30000 > f; busybox httpd -p 8080; sleep 1";
    let fetch = |host| {
        shell(&format!(
            "{serve}; curl -s http://{host}:8080/f | wc -l; ping -c 1 -t 1 {host} || true; sleep 5"
        ))
    };
    let bench = run(&format!(
        "
hosts:
  router: {{ mtu: 1280, nat: {{ forward: [{{ port: 8080, to: home }}] }} }}
  home: {{ behind: router, {} }}
  outsider: {{ {} }}",
        fetch("outsider"),
        fetch("router"),
    ));
    let printed = ["home", "outsider"].map(|host| bench.output("run", host, "stdout"));
    assert!(printed.iter().all(|text| text.starts_with("30000\n")), "{printed:?}");
    assert!(printed[0].contains("Time to live exceeded"), "{printed:?}");
    let listing = bench.tidelock("trace packets run --json").expect(0).stdout;
    let packets = listing.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    let longest = packets
        .filter(|packet| packet["src"] == "router")
        .filter_map(|packet| packet["bytes"].as_u64())
        .max();
    assert_eq!(longest, Some(1280));
}

const BEACON: &str = r#"
import socket, sys, time
link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
link.bind(("", 9))
for second in range(20):
    if sys.argv[1] == "server":
        link.settimeout(5)
        try:
            _, peer = link.recvfrom(9)
        except TimeoutError:
            break
        link.sendto(peer[0].encode(), peer)
        continue
    link.settimeout(0.5)
    try:
        link.sendto(b"", ("12.0.0.9", 9))
        print(second, link.recv(99).decode())
    except OSError as error:
        print(second, error.strerror)
    time.sleep(1)
"#;

#[test]
fn a_host_roams_while_its_programs_go_on_and_hear_of_it() {
    let beacon = |role| format!("{{ path: python3, args: [-c, {BEACON:?}, {role}] }}");
    let bench = run(&format!(
        "
faults:
  - {{ do: new_address, hosts: router, at: 2.5s }}
  - {{ do: move, hosts: phone, behind: carrier, at: 5.5s, gap: 2s }}
  - {{ do: move, hosts: phone, at: 10.5s }}
  - {{ do: new_address, hosts: phone, at: 13.5s }}
  - {{ do: move, hosts: phone, behind: router, at: 16.5s }}
hosts:
  router: {{ nat: full_cone }}
  carrier: {{ nat: symmetric, ip_addr: 12.0.0.8 }}
  server: {{ ip_addr: 12.0.0.9, processes: [{}] }}
  phone:
    behind: router
    processes: [{}, {{ path: ip, args: -o monitor, expected_final_state: running }}]",
        beacon("server"),
        beacon("phone"),
    ));
    let printed = bench.tidelock("trace output run --host phone").expect(0).stdout;
    let seen = Vec::from_iter(printed.lines().filter(|line| line.contains("[1000]")));
    let at = |second: usize| seen[second].rsplit(' ').next().unwrap();
    assert_eq!([at(6), at(7), at(8)], ["unreachable", "unreachable", "12.0.0.8"], "{printed}");
    assert_eq!(BTreeSet::from([0, 3, 8, 11, 14].map(at)).len(), 5, "{printed}");
    assert_eq!((at(17), at(19)), (at(3), at(3)), "{printed}");
    for heard in [
        "Deleted 2: eth0    inet 192.168.1.2/24",
        "NO-CARRIER",
        "inet 14.0.",
        "default via 192.168.",
    ] {
        assert!(printed.contains(heard), "{heard}: {printed}");
    }
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "again", "").expect(0);
    assert_eq!(bench.digest("again"), bench.digest("run"));
}

#[test]
fn chaos_gives_hosts_and_nats_new_addresses_if_it_is_told_to() {
    let beacon = |role| format!("[{{ path: python3, args: [-c, {BEACON:?}, {role}] }}]");
    for (roamer, behind) in [("phone", ""), ("router", "behind: router,")] {
        let bench = run(&format!(
            "
chaos: {{ may_fail: {roamer}, failures: [roaming], between: 2s..15s, longest_delay: 1ms }}
hosts:
  router: {{ nat: full_cone }}
  server: {{ ip_addr: 12.0.0.9, processes: {} }}
  phone: {{ {behind} processes: {} }}",
            beacon("server"),
            beacon("phone"),
        ));
        let printed = bench.output("run", "phone", "stdout");
        let answers = printed.lines().filter_map(|line| line.split_once(' '));
        let seen = BTreeSet::from_iter(answers.filter_map(|it| it.1.parse::<Ipv4Addr>().ok()));
        assert!(seen.len() > 1, "{printed}");
        let written = bench.tidelock("trace scenario run").expect(0).says("new_address").stdout;
        bench.run(&written, "again", "").expect(0);
        assert_eq!(bench.digest("again"), bench.digest("run"));
    }
}

#[test]
fn mistakes_about_routers_are_named() {
    for (rest, message) in [
        ("a: { mtu: 9000 } }", "no line has this MTU"),
        ("a: {}, n: { nat: { forward: [{ port: 1, to: a }] } } }", "a is behind no NAT"),
        (
            "a: { behind: n }, n: { nat: { forward: [{ port: 1, to: a }, { port: 1, to: a }] } } }",
            "forwarded twice",
        ),
        (
            "a: {}, b: {} }\nfaults: [{ do: move, hosts: a, behind: b, at: 1s }]",
            "this is not a NAT",
        ),
        ("n: { nat: symmetric } }\nfaults: [{ do: move, hosts: n, at: 1s }]", "a NAT can't move"),
    ] {
        let scenario = format!("general: {{ stop_time: 5s }}\nhosts: {{ {rest}");
        Bench::default().run(&scenario, "run", "").expect(2).says(message);
    }
}
