//! Edges of the graph that have a bandwidth, which all who cross them share.

use tidelock_tests::{Bench, edited};

/// West, middle and east lie in a row, and each has a loop. Two TCP flows go east. What goes west is UDP, since
/// TCP's acknowledgments would wait in the eastward queue.
const ROW: &str = r#"
general: { stop_time: 20s, defaults: tidelock }
network:
  graph:
    type: gml
    inline: |
      graph [
        node [ id 0 label "west" ] node [ id 1 label "middle" ] node [ id 2 label "east" ]
        edge [ source 0 target 0 latency "1 ms" ] edge [ source 2 target 2 latency "1 ms" ]
        edge [ source 0 target 1 latency "5 ms" bandwidth "20 Mbit" queue "fifo 100" ]
        edge [ source 1 target 2 latency "15 ms" bandwidth "4 Mbit" ]
      ]
host_option_defaults: { bandwidth: 100Mbit }
hosts:
  sink: { count: 2, network_node_id: 2, processes: [{ path: python3, args: /scenario/flow.py tcp }] }
  source: { count: 2, network_node_id: 0, processes: [{ path: python3, args: '/scenario/flow.py tcp sink{index}', start_time: 1s }] }
  target: { network_node_id: 0, processes: [{ path: python3, args: /scenario/flow.py udp }] }
  returner: { network_node_id: 2, processes: [{ path: python3, args: /scenario/flow.py udp target, start_time: 1s }] }
"#;

fn run(scenario: &str) -> Bench {
    let bench = Bench::default();
    bench.write("flow.py", include_str!("../programs/routes/flow.py"));
    bench.run(scenario, "run", "--workers 4").expect(0);
    bench.tidelock("verify run").expect(0);
    bench
}

/// The rates of the two eastward flows and of the westward one, in kbit/s.
fn kilobits(bench: &Bench) -> [u64; 3] {
    ["sink0", "sink1", "target"]
        .map(|host| bench.output("run", host, "stdout").trim().parse().unwrap())
}

/// The network of [`ROW`], in which `a` in the west pings `b` in the east five times, once a second.
fn pings(more: &str) -> String {
    let network = &ROW[..ROW.find("\nhosts:").unwrap()];
    let ping = "{ path: sh, args: [-c, 'ping -c 5 -W 1 12.0.0.2; true'] }";
    format!(
        "{network}\nhosts:\n  a: {{ network_node_id: 0, processes: [{ping}] }}\n  b: {{ network_node_id: 2, ip_addr: 12.0.0.2 }}\n{more}"
    )
}

/// In whole milliseconds, by the number of the ping.
fn round_trips(bench: &Bench) -> Vec<(u32, u32)> {
    let printed = bench.output("run", "a", "stdout");
    let number =
        |line: &str, key: &str| line.split_once(key)?.1.split([' ', '.']).next()?.parse().ok();
    printed
        .lines()
        .filter_map(|line| Some((number(line, "icmp_seq=")?, number(line, "time=")?)))
        .collect()
}

#[test]
fn flows_share_the_slowest_edge_evenly_and_each_direction_is_its_own() {
    let bench = run(ROW);
    let [first, second, back] = kilobits(&bench);
    assert!((3500..=3860).contains(&(first + second)), "{first} and {second}");
    assert!(first.abs_diff(second) < 400, "{first} and {second}");
    assert!((3400..=3860).contains(&back), "{back}");
    bench.tidelock("replay run --workers 1 --strict-lockstep --pack").expect(0);
    bench.tidelock("replay run --workers 3 --disturb").expect(0);
    bench.tidelock("replay run --host edge-1-2").expect(0);
    bench.tidelock("report run --out report.html").expect(0);
}

#[test]
fn a_fault_narrows_one_direction_of_an_edge() {
    let fault =
        "faults: [{ do: link, edge: [middle, 2], one_way: true, at: 0s, bandwidth: 1Mbit }]";
    let bench = run(&format!("{ROW}{fault}"));
    let [first, second, back] = kilobits(&bench);
    assert!((700..=965).contains(&(first + second)) && back > 3400, "{first}, {second} and {back}");
}

#[test]
fn an_edge_keeps_its_latency_and_faults_add_to_it_or_cut_it() {
    let bench = run(&pings(
        "faults:
  - { do: link, edge: [west, middle], at: 0.5s, for: 1s, latency: 10ms }
  - { do: link, edge: [2, 1], at: 1.5s, for: 1s, loss: 100% }
  - { do: partition, hosts: a, peers: b, at: 2.5s, for: 1s }",
    ));
    assert_eq!(round_trips(&bench), [(1, 40), (2, 60), (5, 40)]);
}

/// The flood takes 3 s to leave, and the partition becomes known after one.
#[test]
fn a_partition_holds_for_what_was_queued_for_an_edge_before_it_was_known() {
    let flood = "for i in {1..40}; do printf %1000s > /dev/udp/b/9; done & sleep 1; echo up; wait";
    let network = edited(&ROW[..ROW.find("\nhosts:").unwrap()], &[("20s", "9s, faults_after: a")]);
    let bench = run(&format!(
        "{network}
hosts:
  a: {{ network_node_id: 0, bandwidth: 100Kbit, processes: [{{ path: bash, args: [-c, '{flood}'], ready: {{ prints: up }} }}] }}
  b: {{ network_node_id: 2 }}
faults: [{{ do: partition, at: 0, hosts: a, peers: b }}]"
    ));
    let lines = |command| {
        let printed = bench.tidelock(command).expect(0).stdout;
        Vec::from_iter(printed.lines().map(|line| line.parse::<serde_json::Value>().unwrap()))
    };
    let begins = lines("trace faults run --json")[0]["time_ns"].as_u64();
    let mut late = lines("trace packets run --json");
    late.retain(|packet| packet["src"] == "a" && packet["up_end_ns"].as_u64() >= begins);
    assert!(late.len() > 9, "{begins:?}");
    assert!(late.iter().all(|packet| packet["down_end_ns"].is_null()), "{late:?}");
    bench.tidelock("replay run --workers 1 --strict-lockstep").expect(0);
}

#[test]
fn a_nat_works_with_edges_on_both_of_its_sides() {
    let behind = edited(
        &pings("  nat: { nat: symmetric, network_node_id: 1 }"),
        &[("a: {", "a: { behind: nat,")],
    );
    assert_eq!(round_trips(&run(&behind)), [1, 2, 3, 4, 5].map(|number| (number, 40)));
}

#[test]
fn a_packet_crosses_edges_to_the_gateway_that_its_route_names() {
    let through = |forwards: u8| {
        let router = format!(
            "  router: {{ network_node_id: 2, ip_addr: 12.0.0.3, sysctls: {{ net.ipv4.ip_forward: {forwards} }} }}"
        );
        let route = "'ip route add 12.0.0.2 via 12.0.0.3 && ping";
        edited(
            &pings(&router),
            &[("a: {", "a: { user: root, ip_addr: 12.0.0.1,"), ("'ping", route)],
        )
    };
    assert_eq!(round_trips(&run(&through(0))), []);
    let bench = Bench::default();
    bench.run(&through(1), "run", "--payloads").expect(0);
    assert_eq!(round_trips(&bench), [1, 2, 3, 4, 5].map(|number| (number, 41)));
    for host in ["edge-0-1", "edge-1-2", "router"] {
        bench.tidelock(&format!("replay run --host {host}")).expect(0);
    }
}

#[test]
fn a_packet_in_an_edge_does_not_go_round_the_nat_that_its_sender_has_left() {
    let more = "  nat: { nat: symmetric, network_node_id: 2 }
faults:
  - { do: link, edge: [0, 1], at: 0s, latency: 400ms }
  - { do: move, at: 1.2s, hosts: a }";
    let bench = run(&edited(&pings(more), &[("a: {", "a: { behind: nat,")]));
    let seen = bench.tidelock("trace packets run --host b --json").expect(0).stdout;
    assert!(seen.contains(r#""src":"nat""#) && !seen.contains("192.168."), "{seen}");
}

#[test]
fn edges_survive_chaos_forks_and_shrinking() {
    let bench = Bench::default();
    let scenario = pings(
        "faults: [{ do: link, edge: [1, 2], at: 2.5s, loss: 100% }]\nchecks: [{ must_print: 5 received, hosts: a }]",
    );
    bench.run(&scenario, "run", "--chaos").expect(1);
    bench.tidelock("shrink run --out small").expect(0);
    bench.tidelock("trace scenario small").expect(0).says("edge: [");
    bench.write("scenario.yaml", pings(""));
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --chaos --fork-at 1s --store store").expect(0);
    bench.tidelock("verify store").expect(0);
}

#[test]
fn mistakes_about_edges_are_named() {
    for (scenario, message) in [
        (
            pings("faults: [{ do: link, edge: [0, 2], at: 1s, loss: 1% }]"),
            "no edge from 0 to 2 has a `bandwidth`",
        ),
        (pings("faults: [{ do: link, edge: [0], at: 1s, loss: 1% }]"), "an edge has two ends"),
        (
            pings("faults: [{ do: link, edge: [0, 1], hosts: a, at: 1s, loss: 1% }]"),
            "all of an edge's traffic",
        ),
        (edited(&pings(""), &[("fifo 100", "lifo")]), "`lifo` is not a queue"),
        (
            edited(&pings(""), &[(r#"bandwidth "20 Mbit""#, "")]),
            "only an edge with a `bandwidth` has a `queue`",
        ),
    ] {
        Bench::default().run(&scenario, "run", "").expect(2).says(message);
    }
}
