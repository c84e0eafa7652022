//! A drawn population, with real programs.

use serde_json::Value;
use tidelock_tests::Bench;

const SCENARIO: &str = "general: { stop_time: 20s }
network: { graph: { type: world } }
hosts:
  server:
    region: uk_south
    processes: [{ path: busybox, args: 'httpd -f -v -p 0.0.0.0:8080 -h /scenario', expected_final_state: running }]
  peer:
    count: 24
    region: { uk_south: 70%, japan_east: 30% }
    bandwidth: { 10Mbit..50Mbit: 90%, 1Gbit: 10% }
    own_nat: { none: 50%, symmetric: 50% }
    version: [original, next]
    versions: { next: { environment: { V: next } } }
    environment: { V: original }
    user: root
    processes:
      - path: sh
        start_time: 1s
        args: [-c, 'echo $V {region}; busybox wget -qO /dev/null server:8080/scenario.yaml; busybox ping -c1 server']";

fn hosts(bench: &Bench, arguments: &str) -> Vec<Value> {
    let lines = bench.tidelock(&format!("trace hosts {arguments} --json")).expect(0).stdout;
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn hosts_behave_as_trace_hosts_says_that_they_were_drawn() {
    let bench = Bench::default();
    bench.run(SCENARIO, "run", "--seed 7 --workers 1").expect(0);
    bench.run(SCENARIO, "parallel", "--seed 7 --workers 4").expect(0);
    assert_eq!(bench.digest("run"), bench.digest("parallel"));
    bench.tidelock("replay run").expect(0);
    bench.tidelock("trace hosts run").expect(0).says("asia/japan_east");

    let (peers, requests) =
        (hosts(&bench, "run --host peer*"), bench.output("run", "server", "stderr"));
    assert_eq!(peers.len(), 24);
    for (index, peer) in peers.iter().enumerate() {
        let text = |key: &str| peer[key].as_str().unwrap();
        let output = bench.output("run", text("host"), "stdout");
        assert!(
            output.starts_with(&format!("{} {}\n", text("version"), text("region"))),
            "{output}"
        );
        let round_trip_ms: f64 =
            output.split("time=").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        let expected_ms = if text("region") == "asia" { 228.5 } else { 2.0 }
            + if text("own_nat") == "none" { 0.0 } else { 2.0 };
        assert!((expected_ms..expected_ms + 0.5).contains(&round_trip_ms), "{peer}: {output}");
        assert_eq!(text("address").starts_with("10."), text("own_nat") != "none");
        assert!(requests.contains(&format!("12.0.0.{}:", index + 1)), "{requests}");
    }
    assert!(!requests.contains("10.0.0."), "{requests}");
}

#[test]
fn routers_forward_although_a_process_may_give_orders() {
    let bench = Bench::default();
    let scenario =
        SCENARIO.replace("count: 24", "count: 4").replace("start_time: 1s", "may_order: true");
    bench
        .run(&scenario.replace("none: 50%, symmetric: 50%", "symmetric: 100%"), "run", "")
        .expect(0);
}

#[test]
fn a_shrunk_population_keeps_the_host_that_drew_the_failure() {
    let bench = Bench::default();
    let scenario = SCENARIO.replace("echo $V {region};", "[ $V{region} != nextasia ] || exit 9;");
    bench.run(&scenario, "run", "--seed 7").expect(1);
    bench.tidelock("shrink run --out small").says("exited with 9");
    let left = hosts(&bench, "small --host peer*");
    assert_eq!(left.len(), 1);
    assert_eq!(left, hosts(&bench, &format!("run --host {}", left[0]["host"].as_str().unwrap())));
}

#[test]
fn a_host_without_ipv6_has_no_such_address_and_no_such_record() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 9s }
hosts:
  peer:
    count: 8
    ipv6: { true: 50%, false: 50% }
    processes:
      - path: sh
        args: [-c, 'ip -6 -o addr show dev eth0 | wc -l; ip -6 -o addr show dev lo | wc -l']
        runs: at_each_boot
  asker: { processes: [{ path: sh, args: [-c, 'for peer in {each:peer: :{name}}; do getent ahosts $peer | grep -c STREAM; done'] }] }
faults: [{ do: crash, at: 3s, for: 1s, hosts: peer }]";
    bench.run(scenario, "run", "--seed 2").expect(0);
    let (peers, answers) =
        (hosts(&bench, "run --host peer*"), bench.output("run", "asker", "stdout"));
    assert!([true, false].iter().all(|&has| peers.iter().any(|peer| peer["ipv6"] == has)));
    for (peer, addresses) in peers.iter().zip(answers.lines()) {
        let (own, expected) = if peer["ipv6"] == true { ("2\n1\n", "2") } else { ("0\n1\n", "1") };
        assert_eq!(bench.output("run", peer["host"].as_str().unwrap(), "stdout"), own.repeat(2));
        assert_eq!(addresses, expected);
    }
}
