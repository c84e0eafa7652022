//! What programs see of the faults that strike the network. Hosts `a` and `b`, 20 ms apart, send
//! each other 200 datagrams a second.

use std::collections::BTreeSet;
use std::ops::Range;

use tidelock_tests::Bench;

/// The run must keep the link promises, and replay on other workers.
fn suffer(general: &str, faults: &str) -> Bench {
    let bench = Bench::with_program("beacon");
    let scenario = format!(
        "general: {{ {general} }}
host_option_defaults: {{ latency: 10ms }}
hosts:
  a: {{ processes: [{{ path: ./beacon, args: b, expected_final_state: running }}] }}
  b: {{ processes: [{{ path: ./beacon, args: a, expected_final_state: running }}] }}
faults: [{faults}]"
    );
    bench.run(&scenario, "run", "--workers 1").expect(0);
    bench.tidelock("verify run").expect(0);
    bench.tidelock("replay run --workers 2 --strict-lockstep").expect(0);
    bench
}

/// A fault of `a` that is in force from second 3 to second 6.
fn in_the_middle(fault: &str) -> Bench {
    suffer("stop_time: 12s", &format!("{{ at: 3s, for: 3s, hosts: a, {fault} }}"))
}

const BEFORE: Range<u64> = 500..2500;
const DURING: Range<u64> = 3500..5500;
const AFTER: Range<u64> = 9000..11_000;

/// When the datagrams that `host` got were sent, and when they arrived, in order of arrival.
fn heard(bench: &Bench, host: &str, sent_ms: Range<u64>) -> Vec<[u64; 2]> {
    let parse = |line: &str| {
        let (sent, arrived) = line.split_once(' ').unwrap();
        [sent, arrived].map(|micros| micros.parse::<u64>().unwrap())
    };
    let all = bench.output("run", host, "stdout");
    all.lines().map(parse).filter(|[sent, _]| sent_ms.contains(&(sent / 1000))).collect()
}

/// Of 400 datagrams each before, during and after, the percentage that `host` got.
fn percent_heard(bench: &Bench, host: &str) -> [usize; 3] {
    [BEFORE, DURING, AFTER].map(|sent| (heard(bench, host, sent).len() + 2) / 4)
}

fn delays_ms(bench: &Bench, sent_ms: Range<u64>) -> BTreeSet<u64> {
    heard(bench, "b", sent_ms).iter().map(|[sent, arrived]| (arrived - sent) / 1000).collect()
}

#[track_caller]
fn assert_shown(bench: &Bench, host: &str, expected: &[(u64, &str)]) {
    let shown = bench.tidelock(&format!("trace faults run --host {host} --json")).expect(0).stdout;
    let row = |&(at_s, fault): &(u64, &str)| serde_json::json!({ "time_ns": at_s * 1_000_000_000, "host": host, "fault": fault });
    let shown = shown.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    assert_eq!(Vec::from_iter(shown), Vec::from_iter(expected.iter().map(row)));
}

#[test]
fn a_partition_cuts_both_ways_until_it_heals() {
    let bench = in_the_middle("do: partition");
    for (host, other) in [("a", "b"), ("b", "a")] {
        assert_eq!(percent_heard(&bench, host), [100, 0, 100]);
        let [begins, heals] =
            ["begins", "heals"].map(|verb| format!("a partition {verb} (other side: {other})"));
        assert_shown(&bench, host, &[(3, &begins), (6, &heals)]);
    }
}

#[test]
fn a_one_way_partition_cuts_only_what_its_hosts_send() {
    let bench = in_the_middle("do: partition, one_way: true");
    assert_eq!(percent_heard(&bench, "a"), [100, 100, 100]);
    assert_eq!(percent_heard(&bench, "b"), [100, 0, 100]);
    let shown = bench.tidelock("trace faults run");
    shown.says("a a partition of what it sends").says("b a partition of what it receives");
}

#[test]
fn latency_changes_up_or_down_and_back() {
    for (latency, delay_ms) in [("0.200000000s", 210), ("0.001000000s", 11)] {
        let bench = in_the_middle(&format!("do: link, latency: {latency}"));
        let delays = [BEFORE, DURING, AFTER].map(|sent| delays_ms(&bench, sent));
        assert_eq!(delays, [20, delay_ms, 20].map(|delay| BTreeSet::from([delay])));
        assert_shown(
            &bench,
            "a",
            &[(3, &format!("latency {latency}")), (6, "latency 0.010000000s")],
        );
    }
}

#[test]
fn less_bandwidth_holds_packets_back() {
    let bench = in_the_middle("do: link, bandwidth_up: 411200bit");
    let arrivals = heard(&bench, "b", 0..12_000);
    let during = arrivals.iter().filter(|[_, arrived]| DURING.contains(&(arrived / 1000)));
    // 50 packets of 1,028 bytes a second.
    assert_eq!(during.count(), 100);
    assert_eq!(delays_ms(&bench, AFTER), BTreeSet::from([20]));
    assert_eq!(percent_heard(&bench, "a"), [100, 100, 100]);
    assert_shown(&bench, "a", &[(3, "uplink 411200 bit/s"), (6, "uplink 1000000000 bit/s")]);
}

#[test]
fn loss_and_duplication_come_at_their_rates() {
    for (key, percent) in [("loss", 40..60), ("duplication", 140..160)] {
        let bench = in_the_middle(&format!("do: link, {key}: 50%"));
        for host in ["a", "b"] {
            let [before, during, after] = percent_heard(&bench, host);
            assert!(before == 100 && percent.contains(&during) && after == 100, "{key}: {during}");
        }
        assert_shown(&bench, "a", &[(3, &format!("{key} 50%")), (6, &format!("{key} 0%"))]);
    }
}

#[test]
fn reordering_lets_packets_pass_and_loses_none() {
    let bench = in_the_middle("do: link, reordering: 30%");
    let is_in_order = [BEFORE, DURING, AFTER].map(|sent| heard(&bench, "b", sent).is_sorted());
    assert_eq!(is_in_order, [true, false, true]);
    assert_eq!(percent_heard(&bench, "b"), [100, 100, 100]);
    assert_shown(&bench, "a", &[(3, "reordering 30%"), (6, "reordering 0%")]);
}

#[test]
fn dns_fails_only_for_its_hosts_and_its_time() {
    let bench = suffer("stop_time: 9s", "{ do: dns_failure, at: 2500ms, for: 2s, hosts: a }");
    assert_eq!(bench.output("run", "a", "stderr"), "no name at 3 s\nno name at 4 s\n");
    assert_eq!(bench.output("run", "b", "stderr"), "");
    bench.tidelock("trace faults run").says("a DNS fails").says("a DNS works");
}

#[test]
fn a_fault_at_time_zero_is_shown_too() {
    let bench = suffer("stop_time: 1s", "{ do: link, at: 0, hosts: a, loss: 1% }");
    assert_shown(&bench, "a", &[(0, "loss 1%")]);
}

#[test]
fn drawn_faults_of_every_kind_are_shown_and_end_before_the_quiet_period() {
    let kinds = [
        ("partition, for: 1s..9s", "a partition begins"),
        ("link, for: 1s..9s, latency: 1ms..90ms, bandwidth: 1Mbit..9Mbit, loss: 0..9%", "uplink"),
        ("dns_failure, for: 1s", "DNS fails"),
        ("kill, for: 1s", "kill beacon"),
        ("pause, for: 1s", "pause beacon"),
        ("restart", "restart beacon"),
        ("crash, for: 1s", "reboot"),
        ("clock_jump, for: 1s, by: 1s..5s", "clock jump"),
        ("clock_skew, for: 1s, rate: 1ppm..9ppm", "clock skew"),
    ];
    let faults = kinds.map(|(kind, _)| format!("{{ every: 6s, pick: 1, do: {kind} }}"));
    let bench = suffer("stop_time: 100s, quiet_period: 10s", &faults.join(","));
    let shown = bench.tidelock("trace faults run --json").expect(0);
    let shown = kinds.iter().fold(shown, |shown, (_, text)| shown.says(text)).stdout;
    let last: serde_json::Value = shown.lines().last().unwrap().parse().unwrap();
    assert!(last["time_ns"].as_u64().unwrap() <= 90_000_000_000, "{last}");
    for host in ["a", "b"] {
        assert!(heard(&bench, host, 97_000..99_000).len() >= 399);
    }
}

/// The packets of a run in which `a` floods `b` from the start, and is ready after a second.
fn flooded(general: &str, links: [&str; 2], faults: &str) -> (Bench, Vec<serde_json::Value>) {
    let (bench, [up, down]) = (Bench::default(), links);
    let flood = "for i in {1..200}; do printf %1000s > /dev/udp/b/9; done & sleep 1; echo up; wait";
    let listen = "socket(S, 2, 2, 0); bind(S, pack(q(S n x12), 2, 9)); $| = 1; print time % 60, $/ while sysread(S, $_, 9)";
    let scenario = format!(
        "general: {{ stop_time: 9s, {general} }}
hosts:
  a: {{ {up}, processes: [{{ path: bash, args: [-c, '{flood}'], ready: {{ prints: up }}, may_exit: true, expected_final_state: running }}] }}
  b: {{ {down}, processes: [{{ path: perl, args: [-e, '{listen}'], expected_final_state: running }}] }}
faults: [{faults}]"
    );
    bench.run(&scenario, "run", "--workers 2 --payloads").expect(0);
    bench.tidelock("verify run").expect(0);
    bench.tidelock("replay run --workers 1 --strict-lockstep").expect(0);
    bench.tidelock("replay run --host b").expect(0);
    let packets = bench.tidelock("trace packets run --json").expect(0).stdout;
    let packets = packets.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    let packets = packets.filter(|packet| packet["src"] == "a").collect();
    (bench, packets)
}

fn first_fault_ns(bench: &Bench) -> Option<u64> {
    let listed = bench.tidelock("trace faults run --json").expect(0).stdout;
    listed.lines().next()?.parse::<serde_json::Value>().unwrap()["time_ns"].as_u64()
}

#[test]
fn a_partition_or_loss_holds_for_what_was_queued_before_it_was_known() {
    for fault in ["partition", "link, loss: 100%"] {
        let fault = format!("{{ at: 0, hosts: a, do: {fault} }}");
        let (bench, packets) =
            flooded("faults_after: a", ["bandwidth: 100Kbit", "queue: fair"], &fault);
        let begins = first_fault_ns(&bench);
        assert!(begins < Some(1_100_000_000));
        let late = packets.iter().filter(|packet| packet["up_end_ns"].as_u64() >= begins);
        assert!(late.clone().count() > 9 && late.clone().all(|it| it["down_end_ns"].is_null()));
    }
}

#[test]
fn faults_wait_only_for_the_queues_that_a_change_of_a_link_touches() {
    let links = ["queue: fair", "bandwidth: 1Mbit, queue: codel"];
    let (bench, _) =
        flooded("faults_after: a", links, "{ do: link, at: 0, hosts: a, latency: 20ms }");
    assert!(first_fault_ns(&bench).is_some_and(|at| at < 2_500_000_000));
}

#[test]
fn a_firewall_drops_what_was_queued_or_held_when_it_began() {
    let firewall = "{ do: firewall, at: 1s, hosts: b }";
    let held = format!("{firewall}, {{ do: hold, direction: in, at: 500ms, for: 5s, hosts: b }}");
    for faults in [firewall, &held] {
        let (bench, packets) =
            flooded("", ["queue: fair", "bandwidth: 500Kbit, queue: fifo"], faults);
        let heard = bench.output("run", "b", "stdout");
        assert!(heard.lines().count() > 9 && heard.lines().all(|second| second == "0"), "{heard}");
        let delivered = packets.iter().filter(|packet| packet["dropped"].is_null()).count();
        let limit_ns = if faults == firewall { 1_000_000_000 } else { 500_000_000 };
        let in_time =
            packets.iter().filter(|it| it["down_end_ns"].as_u64().is_some_and(|at| at < limit_ns));
        assert_eq!(delivered, in_time.count());
    }
}

#[test]
fn packets_that_a_host_holds_when_its_power_is_cut_are_shown_as_lost() {
    for hold in ["100ms", "2s", "9s"] {
        let faults = format!(
            "{{ do: hold, direction: in, at: 1002ms, for: {hold}, hosts: b }}, \
             {{ do: crash, at: 3002ms, hosts: b }}"
        );
        let bench = suffer("stop_time: 4s", &faults);
        let packets = bench.tidelock("trace packets run --json").expect(0).stdout;
        let packets = packets.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
        let is_delivered = |it: &serde_json::Value| {
            it["src"] == "a" && it["dropped"].is_null() && !it["down_end_ns"].is_null()
        };
        let (shown, heard) = (packets.filter(is_delivered).count(), heard(&bench, "b", 0..4000));
        // The first may come before `b` listens.
        assert!(heard.len() > 150 && shown.abs_diff(heard.len()) <= 1, "{shown}, {}", heard.len());
    }
}
