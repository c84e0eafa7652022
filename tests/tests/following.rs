//! `trace follow`, `trace peers` and the names of descriptors. The oracle is a network whose hosts print each message's id.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use serde_json::Value;
use tidelock_tests::{Bench, driftnet, edited, root};

/// The homes are behind NATs, and the second of those is behind another.
const NETWORK: &str = "
general: { stop_time: 10s }
host_option_defaults: { latency: 5ms..40ms }
hosts:
  relay:
    count: 4
    processes: [{ path: python3, args: '/scenario/courier.py MODE relay{(index+1)%4}', expected_final_state: running }]
  carrier: { nat: port_restricted_cone }
  first: { nat: symmetric }
  second: { nat: port_restricted_cone, behind: carrier }
  home:
    count: 4
    behind: [first, second]
    processes: [{ path: python3, args: '/scenario/courier.py MODE relay0 relay2', expected_final_state: running }]
";
const NATS: [&str; 3] = ["carrier", "first", "second"];

fn run(mode: &str, rest: &str, options: &str) -> Bench {
    let bench = Bench::default();
    bench.write("courier.py", fs::read(root().join("tests/programs/courier.py")).unwrap());
    bench.run(&(NETWORK.replace("MODE", mode) + rest), "run", options).expect(0);
    bench
}

fn rows(bench: &Bench, arguments: &str) -> Vec<Value> {
    let ended = bench.tidelock(&format!("trace {arguments} --json")).expect(0);
    ended.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

/// A line of a host about a message.
struct Step {
    host: String,
    is_send: bool,
    time_ns: u64,
}

fn walks(bench: &Bench) -> BTreeMap<String, Vec<Step>> {
    let mut walks = BTreeMap::<_, Vec<_>>::new();
    for line in rows(bench, "output run") {
        let said = text(&line["text"]);
        let (verb, id) = said.split_once(' ').unwrap();
        let (host, time_ns) = (text(&line["host"]), line["time_ns"].as_u64().unwrap());
        walks.entry(id.into()).or_default().push(Step { host, is_send: verb == "send", time_ns });
    }
    walks
}

/// Returns the hosts of a walk: the first, and each that got the message.
fn hosts_of(walk: &[Step]) -> Vec<String> {
    walk[..1]
        .iter()
        .chain(walk.iter().filter(|step| !step.is_send))
        .map(|step| step.host.clone())
        .collect()
}

fn follow(bench: &Bench, step: &Step, options: &str) -> Vec<Value> {
    rows(bench, &format!("follow run --host {} --at {}ns {options}", step.host, step.time_ns))
}

/// Returns the hosts that a trail has reached, without the NATs, unless it branches.
fn way_of(hops: &[Value]) -> Option<Vec<String>> {
    let is_chain = hops.iter().enumerate().skip(1).all(|(place, hop)| hop["parent"] == place - 1);
    let reached =
        hops.iter().filter(|hop| !hop["delivered_ns"].is_null()).map(|hop| text(&hop["to"]));
    let hosts = [text(&hops[0]["from"])].into_iter().chain(reached);
    is_chain.then(|| hosts.filter(|host| !NATS.contains(&host.as_str())).collect())
}

/// Follows every other message from one of its sends. Returns how many trails are right, and how many of those are sure.
/// A wrong one must say that it is unsure.
fn follow_many(bench: &Bench) -> (usize, usize) {
    let (mut right, mut sure) = (0, 0);
    for (number, (id, walk)) in walks(bench).iter().step_by(2).enumerate() {
        let sends = Vec::from_iter(walk.iter().filter(|step| step.is_send));
        let hops = follow(bench, sends[number % sends.len()], "");
        let (is_right, is_sure) = (
            way_of(&hops) == Some(hosts_of(walk)),
            hops.iter().all(|hop| hop["unsure"].is_null() && hop["end"] != "indistinct"),
        );
        assert!(is_right || !is_sure, "{id} went by {:?}, and not {hops:#?}", hosts_of(walk));
        (right, sure) = (right + usize::from(is_right), sure + usize::from(is_right && is_sure));
    }
    println!("{right} of 48 right, {sure} of them sure");
    (right, sure)
}

#[test]
fn messages_on_tcp_are_followed_both_ways_through_nats_and_losses() {
    let bench =
        run("tcp 8", "faults: [{ do: link, at: 2s, hosts: relay0, loss: 10% }]", "--payloads");
    let (right, sure) = follow_many(&bench);
    assert!(right >= 46 && sure >= 24);
}

#[test]
fn datagrams_are_followed_to_where_they_were_lost() {
    let bench =
        run("udp 8", "faults: [{ do: link, at: 2s, hosts: relay0, loss: 10% }]", "--payloads");
    let (right, sure) = follow_many(&bench);
    assert!(right >= 46 && sure >= 24);
    let walks = walks(&bench);
    let lost = Vec::from_iter(walks.values().filter(|walk| walk.last().unwrap().is_send));
    assert!(lost.len() > 3);
    for walk in lost {
        let hops = follow(&bench, walk.last().unwrap(), "");
        let last = hops.last().unwrap();
        assert_eq!((&last["end"], &last["dropped"]), (&"lost".into(), &"loss".into()));
    }
}

#[test]
fn a_short_id_gives_a_doubtful_trail_unless_it_is_named() {
    let bench = run("tcp 2", "", "--payloads");
    assert!(follow_many(&bench).0 >= 24);
    for (id, walk) in walks(&bench).iter().step_by(8) {
        let hops = follow(&bench, walk.last().unwrap(), &format!("--containing id={id}"));
        assert_eq!(way_of(&hops), Some(hosts_of(walk)));
    }
}

#[test]
fn a_flood_is_followed_to_each_host_that_got_it_and_a_sure_hop_comes_from_the_first_copy() {
    let bench = run("flood 8", "", "--payloads");
    for walk in walks(&bench).values().step_by(12) {
        let hops = follow(&bench, &walk[0], "");
        let is_host = |name: &String| !NATS.contains(&name.as_str());
        let mut reached = Vec::from_iter(hops.iter().map(|hop| text(&hop["to"])).filter(is_host));
        let mut told = hosts_of(walk).split_off(1);
        reached.sort();
        told.sort();
        assert_eq!(reached, told);
        for hop in hops.iter().filter(|hop| hop["unsure"].is_null() && is_host(&text(&hop["from"])))
        {
            let arrivals = hops.iter().filter(|other| other["to"] == hop["from"]);
            let first = arrivals.min_by_key(|other| other["read_ns"].as_u64()).unwrap();
            assert!(hop["parent"] == first["hop"] || hop["from"] == *walk[0].host, "{hop}");
        }
    }
}

#[test]
fn a_replay_gives_the_same_trail_and_shows_what_was_never_read() {
    let pause = "faults: [{ do: pause, at: 3s, hosts: relay1 }]";
    let (bench, kept) = (run("tcp 8", pause, ""), run("tcp 8", pause, "--payloads"));
    let walks = walks(&bench);
    let stuck = &walks.values().find(|walk| walk.last().unwrap().is_send).unwrap()[0];
    let hops = follow(&bench, stuck, "--within 3s");
    assert_eq!(hops, follow(&kept, stuck, "--within 3s"));
    assert_eq!(
        (&hops.last().unwrap()["to"], &hops.last().unwrap()["end"]),
        (&"relay1".into(), &"unread".into())
    );

    let told =
        bench.tidelock(&format!("trace follow run --host {} --at {}ns", stuck.host, stuck.time_ns));
    told.expect(0).says("COURIER/1.0").says("relay1 never read it");
    kept.tidelock("trace follow run --host relay0 --at 0s --within 1ms")
        .expect(2)
        .says("no such data");
    kept.tidelock("trace follow run --host relay0 --at 11s").expect(2).says("the run ended at");
}

#[test]
fn a_cell_of_driftnet_is_followed_round_its_circuit() {
    let bench = Bench::default();
    bench
        .run(
            &edited(&driftnet("small.yaml"), &[("15 s", "4 s"), ("seed: 41", "seed: 1")]),
            "run",
            "--payloads",
        )
        .expect(0);
    let writes =
        rows(&bench, "syscalls run --host client3 --from 1s --to 1.5s --call write,sendto");
    let trails = writes.iter().map(|write| {
        rows(&bench, &format!("follow run --host client3 --at {}ns", write["time_ns"]))
    });
    let echoes = Vec::from_iter(trails.filter(|hops| hops.len() > 3));
    assert!(echoes.len() >= 8);
    for hops in echoes {
        let way = way_of(&hops).unwrap();
        assert!(
            way.len() == 7 && way[0] == "client3" && way.iter().eq(way.iter().rev()),
            "{way:?}"
        );
        assert!(hops.iter().all(|hop| hop["unsure"].is_null()), "{hops:#?}");
    }
}

#[test]
fn peers_are_those_that_were_dialled_and_a_crashed_host_has_none() {
    let ring =
        [[0, 1], [1, 2], [2, 3], [0, 3]].map(|pair| pair.map(|index| format!("relay{index}")));
    let homes = (0..4)
        .flat_map(|home| [0, 2].map(|relay| [format!("home{home}"), format!("relay{relay}")]));
    let dialled = BTreeSet::from_iter(ring.into_iter().chain(homes));
    for mode in ["tcp 8", "udp 8"] {
        let bench = run(mode, "faults: [{ do: crash, at: 9s, hosts: home1 }]", "");
        let pairs = |options: &str| {
            let rows = rows(&bench, &format!("peers run {options}")).into_iter();
            BTreeSet::from_iter(rows.map(|row| [text(&row["hosts"][0]), text(&row["hosts"][1])]))
        };
        assert_eq!((pairs(""), pairs("--at 8s")), (dialled.clone(), dialled.clone()));
        assert_eq!((pairs("--at 500ms").len(), pairs("--host relay1").len()), (0, 2));
        let late = bench.tidelock("trace peers run --at 9.5s").expect(0);
        late.says("8 hosts, 10 pairs")
            .says("2 components; the largest has 7 hosts, and lacks home1");
        bench
            .tidelock("trace peers run --dot")
            .expect(0)
            .says(r#""home3" -- "relay2" [style=dashed]"#);
    }
}

#[test]
fn descriptors_name_the_hosts_that_a_message_went_between() {
    let bench = run("tcp 8", "", "");
    let calls = rows(&bench, "syscalls run --host relay*,home* --call sendto,recvfrom");
    let mut checked = 0;
    for write in calls.iter().filter(|call| call["name"] == "sendto" && call["result"] == 96) {
        let is_its_read =
            |call: &&Value| call["name"] == "recvfrom" && call["data_hash"] == write["data_hash"];
        if let [read] = Vec::from_iter(calls.iter().filter(is_its_read))[..] {
            for (call, other) in [(write, read), (read, write)] {
                assert_eq!(
                    text(&call["peer"]).split(':').next(),
                    other["host"].as_str(),
                    "{call} {other}"
                );
            }
            checked += 1;
        }
    }
    assert!(checked > 300);
    bench.tidelock("trace syscalls run --host home1").expect(0).says("<relay2:7000>, ");
}

#[test]
fn a_descriptor_keeps_its_name_through_forks_and_loses_it_when_it_is_closed() {
    let scenario = r#"
general: { stop_time: 5s }
hosts:
  web: { processes: [{ path: busybox, args: httpd -f -p 8080, expected_final_state: running }] }
  user: { processes: [{ path: bash, start_time: 1s, args: [-c, 'exec 7<>/dev/tcp/web/8080; printf "GET / HTTP/1.0\r\n\r\n" >&7; cat <&7; exec 7</etc/passwd; head -c 3 <&7'] }] }
"#;
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(0);
    let reads = rows(&bench, "syscalls run --host user --call read --fd 0");
    assert_eq!(
        (&reads[0]["peer"], &reads.last().unwrap()["peer"]),
        (&"web:8080".into(), &Value::Null)
    );
    bench
        .tidelock("trace syscalls run --host web --call read --replay")
        .expect(0)
        .says("read(0<user:");
}

#[test]
fn an_accept_that_asks_for_no_address_is_named_by_the_order_of_handshakes() {
    let bench = Bench::default();
    let crowd = [
        ("15 s", "2 s"),
        ("count: 10", "count: 40"),
        ("0..500ms", "0..20ms"),
        ("seed: 41", "seed: 1"),
    ];
    bench.run(&edited(&driftnet("small.yaml"), &crowd), "run", "").expect(0);
    let calls =
        rows(&bench, "syscalls run --host relay*,client* --call read,write,sendto,recvfrom");
    let mut by_hash = BTreeMap::<_, Vec<_>>::new();
    for call in calls.iter().filter(|call| call["result"] == 512) {
        by_hash.entry(text(&call["data_hash"])).or_default().push(call);
    }
    let peer_of = |call: &Value| text(&call["peer"]).split(':').next().unwrap().to_owned();
    let of_clients = by_hash
        .values()
        .filter(|calls| calls.len() > 1 && text(&calls[0]["host"]).starts_with("client"));
    let is_pair = |calls: &&Vec<&Value>| {
        peer_of(calls[0]) == text(&calls[1]["host"])
            && calls
                .iter()
                .filter(|call| text(&call["host"]).starts_with("client"))
                .all(|call| call["host"] == calls[0]["host"])
    };
    let pairs = Vec::from_iter(of_clients.filter(is_pair));
    assert!(pairs.len() > 500);
    for calls in pairs {
        assert_eq!(peer_of(calls[1]), text(&calls[0]["host"]), "{calls:?}");
    }
}

#[test]
fn a_shared_edge_is_passed_like_a_nat() {
    let scenario = r#"
general: { stop_time: 10s }
network:
  graph:
    type: gml
    inline: |
      graph [
        node [ id 0 ] node [ id 1 ]
        edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "1 ms" ]
        edge [ source 0 target 1 latency "40 ms" bandwidth "200 Kbit" ]
      ]
hosts:
  relay:
    count: 4
    network_node_id: 0..1
    processes: [{ path: /usr/bin/python3, args: '/scenario/courier.py tcp 8 relay{(index+1)%4}', expected_final_state: running }]
"#;
    let bench = Bench::default();
    bench.write("courier.py", fs::read(root().join("tests/programs/courier.py")).unwrap());
    bench.run(scenario, "run", "--payloads").expect(0);
    for walk in walks(&bench).values().step_by(6) {
        let way = way_of(&follow(&bench, &walk[0], "")).unwrap();
        assert!(way.iter().skip(1).step_by(2).all(|host| host.starts_with("edge-")), "{way:?}");
        assert_eq!(Vec::from_iter(way.into_iter().step_by(2)), hosts_of(walk));
    }
    bench.tidelock("trace peers run").expect(0).says("4 hosts, 4 pairs");
    bench.tidelock("trace syscalls run --host relay0").expect(0).says("<relay1:7000>");
}

#[test]
fn a_datagram_arrives_only_if_all_its_fragments_do() {
    follow_fragments("", "");
}

#[test]
fn so_it_is_with_the_fragments_of_ipv6() {
    follow_fragments("socket.AF_INET6, ", "dns: { ipv6: true }");
}

fn follow_fragments(family: &str, rest: &str) {
    let scenario = r#"
general: { stop_time: 20s }
hosts:
  sender:
    loss: 15%
    processes:
      - path: python3
        args: [-c, 'import os, socket, time; s = socket.socket(type=2); [(time.sleep(1), s.sendto(b"%02d" % n + os.urandom(4998), ("sink", 9))) for n in range(1, 13)]']
  sink:
    processes:
      - path: python3
        args: [-uc, 'import socket; s = socket.socket(type=2); s.bind(("", 9)); [print(int(s.recv(9999)[:2])) for _ in range(99)]']
        expected_final_state: running
"#;
    let bench = Bench::default();
    let scenario = scenario.replace("type=2", &format!("{family}type=2")) + rest;
    bench.run(&scenario, "run", "--payloads").expect(0);
    let read = bench.output("run", "sink", "stdout");
    let read = BTreeSet::from_iter(read.lines().map(|line| line.parse::<u32>().unwrap()));
    assert!((2..=9).contains(&read.len()), "{read:?}");
    for second in 1..=12 {
        let hop = &rows(&bench, &format!("follow run --host sender --at {second}s"))[0];
        assert_eq!(hop["bytes"], 5000, "{hop}");
        assert_eq!(hop["end"] != "lost", read.contains(&second), "{hop}");
        assert_eq!(hop["read_ns"].is_u64(), read.contains(&second), "{hop}");
    }
}

#[test]
fn a_lone_message_is_surely_passed_on_only_if_no_byte_of_its_own_differs() {
    let scenario = r#"
general: { stop_time: 5s }
hosts:
  a: { processes: [{ path: bash, args: /scenario/send.sh a 1000 b, start_time: 1s }] }
  b:
    processes:
      - { path: python3, args: [-c, 'import socket; s = socket.socket(type=2); s.bind(("", 9)); s.recv(99)'] }
      - { path: bash, args: /scenario/send.sh FIELDS c, start_time: 2s }
  c: {}
"#;
    let send = r#"printf '{"type":"block","version":3,"origin":"%s","height":%d}' $1 $2 > /dev/udp/$3/9
        for beat in 1 2 3; do sleep 0.1; printf '{"type":"heartbeat","number":%d}' $beat > /dev/udp/$3/8; done"#;
    for (fields, is_sure) in [("a 1000", true), ("b 7777", false), ("a 1001", false)] {
        let bench = Bench::default();
        bench.write("send.sh", send);
        bench.run(&scenario.replace("FIELDS", fields), "run", "--payloads").expect(0);
        for start in ["--host a --at 1s", "--host b --at 2s"] {
            let hops = rows(&bench, &format!("follow run {start}"));
            assert_eq!(
                (hops.len(), hops[1]["unsure"].is_null()),
                (2, is_sure),
                "{fields}: {hops:#?}"
            );
        }
    }
}
