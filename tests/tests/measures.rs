//! Measures, and the checks that bound them. The oracles are computed plainly from what `trace` prints.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, Ended, driftnet, edited};

/// Each peer gets each of five messages after a delay of its own drawing, and says how large it was.
const GOSSIP: &str = r#"
general: { stop_time: 30s }
hosts:
  source: { processes: [{ path: sh, args: [-c, 'for m in 1 2 3 4 5; do sleep 2; echo publish m$m; done'] }] }
  peer:
    count: 6
    processes:
      - path: bash
        args: [-c, 'for m in 1 2 3 4 5; do sleep 2; n=$((SRANDOM % 9000 + 100)); (sleep ${n}e-4; echo got m$m size=$n.5; echo got m$m) & done; wait']
measures:
  spread: { from: 'publish (\w+)', to: 'got (\w+)', hosts: peer }
  size: { value: 'size=(\S+)', unit: KiB }
"#;

const FIGURES: [(&str, usize); 7] =
    [("min", 0), ("p10", 10), ("p50", 50), ("p90", 90), ("p95", 95), ("p99", 99), ("max", 100)];

fn lines(ended: Ended) -> Vec<Value> {
    ended.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn measures(bench: &Bench, arguments: &str) -> BTreeMap<String, Value> {
    let rows = lines(bench.tidelock(&format!("measures {arguments} --json")));
    rows.into_iter().map(|row| (row["measure"].as_str().unwrap().into(), row)).collect()
}

#[track_caller]
fn assert_figures(row: &Value, mut samples: Vec<f64>, error: f64) {
    samples.sort_by(f64::total_cmp);
    assert_eq!(row["count"], samples.len(), "{row}");
    for (key, percent) in FIGURES {
        let has_enough = |&(place, _): &(usize, _)| (place + 1) * 100 >= percent * samples.len();
        let exact = samples.iter().enumerate().find(has_enough).unwrap().1;
        assert!(
            (row[key].as_f64().unwrap() - exact).abs() <= error * exact,
            "{key}: {exact} {row}"
        );
    }
    let mean = samples.iter().sum::<f64>() / samples.len() as f64;
    assert!((row["mean"].as_f64().unwrap() - mean).abs() <= 1e-9 * mean);
}

/// Returns the spreads and the sizes in the output of a run or a store of [`GOSSIP`].
fn gossip_samples(bench: &Bench, place: &str) -> (Vec<f64>, Vec<f64>) {
    let (mut published, mut spreads, mut sizes) = (BTreeMap::new(), Vec::new(), Vec::new());
    for line in lines(bench.tidelock(&format!("trace output {place} --json")).expect(0)) {
        let time = line["time_ns"].as_f64().unwrap();
        match Vec::from_iter(line["text"].as_str().unwrap().split([' ', '=']))[..] {
            ["publish", id] => _ = published.insert(format!("{} {id}", line["seed"]), time),
            ["got", id, "size", size] => {
                spreads.push(time - published[&format!("{} {id}", line["seed"])]);
                sizes.push(size.parse::<f64>().unwrap() * 1024.0);
            }
            _ => {}
        }
    }
    (spreads, sizes)
}

/// Each script is the one process of a host, which may be down at the end.
fn scripts(scripts: &[(&str, &str)], rest: &str) -> String {
    let host = |&(name, script): &(&str, &str)| {
        let args = json!(["-c", format!("{script}; exec sleep infinity")]);
        format!(
            "  {name}: {{ processes: [{{ path: sh, args: {args}, expected_final_state: running }}] }}\n"
        )
    };
    format!(
        "general: {{ stop_time: 20s }}\nhosts:\n{}{rest}",
        String::from_iter(scripts.iter().map(host))
    )
}

fn tally(row: &Value) -> [u64; 5] {
    ["count", "missed", "away", "cut_off", "repeated"].map(|key| row[key].as_u64().unwrap())
}

#[test]
fn a_run_has_the_exact_percentiles_of_its_output_and_its_digest_is_unchanged() {
    let bench = Bench::default();
    bench.run(GOSSIP.split("measures:").next().unwrap(), "plain", "--workers 1").expect(0);
    bench.tidelock("measures plain").expect(2).says("nothing was measured");
    bench.run(GOSSIP, "run", "--workers 3").expect(0).says("spread ");
    assert_eq!(bench.digest("run"), bench.digest("plain"));

    let (rows, (spreads, sizes)) = (measures(&bench, "run"), gossip_samples(&bench, "run"));
    assert_eq!(tally(&rows["spread"]), [30, 0, 0, 0, 0]);
    assert_figures(&rows["spread"], spreads, 0.0);
    assert_figures(&rows["size"], sizes, 0.0);
    assert_eq!(measures(&bench, "plain --with scenario.yaml"), rows);
    bench.tidelock("replay run").expect(0);

    let csv = bench.tidelock("measures run --csv").expect(0);
    assert!(csv.stdout.starts_with("measure,unit,count,min,p10,p50,"));
    csv.says(&format!("\nspread,ns,30,{},", rows["spread"]["min"]));
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "again", "").expect(0);
    assert_eq!(measures(&bench, "again"), rows);
}

#[test]
fn a_store_merges_its_runs_whether_their_traces_are_kept_expired_or_screened() {
    let bench = Bench::default();
    bench.write("s.yaml", GOSSIP);
    bench.tidelock("sweep s.yaml --seeds 1..8 --store store --jobs 2").expect(0);
    let (rows, (spreads, sizes)) = (measures(&bench, "store"), gossip_samples(&bench, "store"));
    assert_figures(&rows["spread"], spreads, 0.004);
    assert_figures(&rows["size"], sizes, 0.004);

    bench.tidelock("run s.yaml --seed 8 --out run").expect(0);
    let each = lines(bench.tidelock("measures store --each-run --json").expect(0));
    assert_eq!((each.len(), &each[14]["p90"]), (16, &measures(&bench, "run")["spread"]["p90"]));

    bench.tidelock("collect store --expire-after 0s").expect(0);
    bench.tidelock("measures store").expect(0).says("8 expired");
    assert_eq!(measures(&bench, "store"), rows);
    bench.tidelock("sweep s.yaml --seeds 1..8 --store screened --screen --jobs 2").expect(0);
    assert_eq!(measures(&bench, "screened"), rows);
}

#[test]
fn a_fleet_gives_the_measures_that_a_folder_does_and_compares_too() {
    let mut fleet = Fleet::plan(Bench::default(), 1, 2).started();
    fleet.start(Node::Worker(0));
    let bench = &fleet.bench;
    bench.write("s.yaml", GOSSIP);
    fleet
        .as_owner("compare s.yaml s.yaml --seeds 1..6 --store twice")
        .expect(0)
        .says("no difference shown");
    bench.tidelock("sweep s.yaml --seeds 1..6 --store store --jobs 2").expect(0);
    let of_fleet = fleet.as_reader("measures twice/2-s-yaml --json").expect(0);
    assert_eq!(of_fleet.stdout, bench.tidelock("measures store --json").expect(0).stdout);
}

#[test]
fn a_host_that_churn_has_taken_away_is_counted_apart() {
    let gets = "sleep 3; echo got a";
    let hosts = [
        ("source", "sleep 2; echo publish a"),
        ("stays", gets),
        ("crashes", gets),
        ("stops", gets),
        ("deaf", "true"),
    ];
    let rest = r"
faults:
  - { do: churn, hosts: crashes, online: 2.5s, offline: 1s, between: 0s..3s }
  - { do: churn, hosts: stops, online: 2.5s, leave: stop }
  - { do: churn, hosts: [stays, deaf], online: 10s, offline: 1s }
measures: { spread: { from: 'publish (\w+)', to: 'got (\w+)' } }
";
    let bench = Bench::default();
    bench.run(&scripts(&hosts, rest), "run", "").expect(0);
    assert_eq!(tally(&measures(&bench, "run")["spread"]), [1, 1, 2, 0, 0]);
}

#[test]
fn links_are_measured_as_their_packets_show_even_if_no_trace_is_kept() {
    let bench = Bench::default();
    let links = "measures:
  up: { link: up, hosts: relay, between: 1s..4s, every: 500ms }
  down: { link: down, hosts: relay, between: 1s..4s, every: 500ms }\n";
    let scenario =
        edited(&driftnet("small.yaml"), &[("15 s", "5 s"), ("  seed: 41\n", "")]) + links;
    bench.run(&scenario, "run", "").expect(0);
    let (rows, packets) =
        (measures(&bench, "run"), lines(bench.tidelock("trace packets run --json")));
    let hosts = bench.json("run/manifest.json")["hosts"].as_array().unwrap().clone();
    let relays = hosts.iter().map(|host| &host["name"]);
    let relays = Vec::from_iter(relays.filter(|name| name.as_str().unwrap().starts_with("relay")));
    for (name, host, end) in [("up", "src", "up_end_ns"), ("down", "dst", "down_end_ns")] {
        let rate = |relay: &Value, half_second: u64| {
            let own = packets.iter().filter(|packet| {
                packet[host] == *relay
                    && packet[end].as_u64().map(|ns| ns / 500_000_000) == Some(half_second)
            });
            own.map(|packet| packet["bytes"].as_u64().unwrap() * 16).sum::<u64>() as f64
        };
        let rates = relays.iter().flat_map(|relay| (2..8).map(move |period| rate(relay, period)));
        assert_figures(&rows[name], rates.collect(), 0.0);
        assert!(rows[name]["max"].as_f64() > Some(0.0));
    }
    bench.run(&scenario, "brief", "--digest-only").expect(0);
    assert_eq!(measures(&bench, "brief"), rows);
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --store exact --jobs 2").expect(0);
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --store screened --screen --jobs 2").expect(0);
    assert_eq!(measures(&bench, "screened"), measures(&bench, "exact"));
}

#[test]
fn a_host_that_was_down_meanwhile_is_counted_apart_and_one_that_was_up_is_not_excused() {
    let hosts = [
        ("source", "sleep 2; echo publish a; sleep 17.5; echo publish b"),
        ("quick", "sleep 3; echo got a"),
        ("rebooted", "sleep 3; echo got a"),
        ("gone", "sleep 3; echo got a"),
        ("deaf", "true"),
        ("deaf-then-rebooted", "true"),
    ];
    let rest = r"
faults:
  - { do: crash, at: 2.5s, for: 1s, hosts: rebooted }
  - { do: crash, at: 1s, hosts: gone }
  - { do: crash, at: 10s, for: 1s, hosts: deaf-then-rebooted }
measures:
  spread: { from: 'publish (\w+)', to: 'got (\w+)' }
  early: { from: 'publish (\w+)', to: 'got (\w+)', between: 0s..10s, within: 400ms }
";
    let bench = Bench::default();
    bench.run(&scripts(&hosts, rest), "run", "").expect(0);
    let rows = measures(&bench, "run");
    assert_eq!(tally(&rows["spread"]), [1, 2, 3, 4, 0]);
    assert_eq!(tally(&rows["early"]), [0, 4, 1, 0, 0]);
}

#[test]
fn a_host_that_has_missed_a_span_is_not_excused_by_ending_it_after_a_reboot() {
    let hosts = [
        ("source", "sleep 2; echo publish a"),
        ("quick", "sleep 3; echo got a"),
        ("deaf", "true"),
        ("late", "sleep 12; echo got a"),
    ];
    let rest = r"
faults: [{ do: churn, hosts: [deaf, late], online: 6s, offline: 1s, between: 0s..7s }]
measures: { spread: { from: 'publish (\w+)', to: 'got (\w+)' } }
";
    let bench = Bench::default();
    bench.run(&scripts(&hosts, rest), "run", "").expect(0);
    assert_eq!(bench.output("run", "late", "stdout"), "got a\n");
    assert_eq!(tally(&measures(&bench, "run")["spread"]), [1, 2, 0, 0, 0]);
}

#[test]
fn hosts_that_number_their_own_requests_are_not_mixed_up() {
    let hosts = [
        ("a", "sleep 1; echo ask 1; sleep 1; echo answer 1; echo ask 1; sleep 3; echo answer 1"),
        (
            "b",
            r"sleep 4; echo ask 1; sleep 1; echo ask 1; sleep 1; printf '\033[1manswer 1\033[0m\n'; echo ask 2",
        ),
    ];
    let rest = r"measures: { wait: { from: 'ask (\S+)', to: 'answer (\S+)', same_host: true } }";
    let bench = Bench::default();
    bench.run(&scripts(&hosts, rest), "run", "").expect(0);
    let wait = &measures(&bench, "run")["wait"];
    assert_eq!(tally(wait), [3, 1, 0, 0, 1]);
    assert_eq!(
        ["min", "p50", "max"].map(|key| wait[key].as_u64().unwrap() / 1_000_000_000),
        [1, 2, 3]
    );
}

#[test]
fn a_bound_decides_the_run_and_no_samples_are_no_pass() {
    let judge = |to: &str, check: &str| {
        let scenario = format!(
            r"general: {{ stop_time: 10s }}
hosts:
  source: {{ processes: [{{ path: echo, args: publish m1, start_time: 1s }}] }}
  peer: {{ count: 10, processes: [{{ path: sh, args: [-c, 'sleep 1; sleep {{index+1}}e-1; echo got m1 v=x'] }}] }}
measures:
  spread: {{ from: 'publish (\w+)', to: '{to} (\w+)' }}
  never: {{ value: 'took (\d+)' }}
  garbled: {{ value: 'v=(\w+)' }}
checks: [{{ {check} }}]"
        );
        Bench::default().run(&scenario, "run", "")
    };
    judge("got", "measure: spread, p90: 850ms..950ms, reached: 100%.., count: 10..10").expect(0);
    judge("got", "measure: spread, p90: ..850ms").expect(1).says("p90 is 90");
    judge("got", "measure: spread, min: 0.2s..").expect(1).says("min is 10");
    judge("lost", "measure: spread, reached: 1%..").expect(1).says("reached is 0%");
    judge("lost", "measure: spread, p99: ..1h").expect(1).says("has no sample, and 10 were missed");
    judge("got", "measure: never, max: ..5").expect(1).says("seed 1 undecided");
    judge("got", "measure: never, count: ..5").expect(1).says("seed 1 undecided");
    judge("got", "measure: garbled, max: ..5")
        .expect(1)
        .says("10 values of garbled are no numbers");
    for (check, mistake) in [
        ("measure: spred, p90: ..1s", "spread"),
        ("measure: spread, p90: 1s", "`..2s` for at most that"),
        ("measure: spread, p90: ..950", "is no range for p90"),
        ("measure: spread, p90: ..3MB", "is no range for p90"),
        ("measure: spread", "sets no bound"),
        ("measure: never, reached: 9%..", "only a span or a scrape"),
        ("must_print: got, p90: ..1s", "`p90` goes with `measure`"),
    ] {
        judge("got", check).expect(2).says(mistake);
    }
}

#[test]
fn reached_is_undecided_if_the_run_is_too_short_for_any_span_to_be_missed() {
    let judge = |within: &str, bound: &str| {
        let hosts = [
            ("source", "sleep 1; echo publish a; sleep 18; echo publish b"),
            ("quick", "sleep 2; echo got a; sleep 17.5; echo got b"),
            ("tiring", "sleep 2; echo got a"),
        ];
        let rest = format!(
            r"measures: {{ spread: {{ from: 'publish (\w+)', to: 'got (\w+)', hosts: [quick, tiring], within: {within} }} }}
checks: [{{ measure: spread, {bound} }}]"
        );
        Bench::default().run(&scripts(&hosts, &rest), "run", "")
    };
    judge("30s", "reached: 99%..").expect(1).says("with 3 ended and 1 still open");
    judge("30s", "reached: 75%..").expect(0);
    judge("30s", "p99: ..2s").expect(0);
    judge("5s", "reached: 99%..").expect(0).says("\nspread: 1 cut off");
}

/// Two hosts get the message `a` after 1 s, and `slow` and `third` run these scripts.
fn judge_spread(slow: &str, third: &str, within: &str, rest: &str) -> Ended {
    let gets = "sleep 2; echo got a; sleep 11; echo got b";
    let source = "sleep 1; echo publish a; sleep 11; echo publish b";
    let hosts =
        [("source", source), ("first", gets), ("second", gets), ("slow", slow), ("third", third)];
    let measure =
        format!(r"measures: {{ spread: {{ from: 'publish (\w+)', to: 'got (\w+)', {within} }} }}");
    Bench::default().run(&scripts(&hosts, &format!("{measure}\n{rest}")), "run", "")
}

#[test]
fn a_span_that_was_overdue_when_it_was_excused_leaves_reached_undecided() {
    let (both, tires) = ("sleep 2; echo got a; sleep 11; echo got b", "sleep 2; echo got a");
    let slow = "sleep 13; echo got a; echo got b";
    let check = "checks: [{ measure: spread, reached: 99%.. }]";
    let leaves = |at: &str| format!("{check}\nfaults: [{{ do: crash, at: {at}, hosts: third }}]");
    for (slow, within) in [(slow, ""), (both, "within: 15s")] {
        judge_spread(slow, both, within, check).expect(0);
        judge_spread(slow, "true", within, &leaves("1.5s")).expect(0);
        judge_spread(slow, "true", within, &leaves("10s"))
            .expect(1)
            .says("1 spans of spread were overdue");
        judge_spread(slow, tires, within, check).expect(1).says("1 spans of spread were overdue");
        judge_spread(slow, tires, within, &check.replace("99%", "80%")).expect(0);
    }
}

#[test]
fn spans_that_a_steady_workload_has_under_way_at_the_end_are_not_overdue() {
    let judge = |last: u32| {
        let source = "for m in $(seq 999); do echo publish m$m; sleep 0.1; done";
        // A message takes from 0.1 to 0.9 s, so at any time some are older than the median.
        let peer = |last: u32| {
            format!(
                "for m in $(seq {last}); do (sleep 0.$((m % 9 + 1)); echo got m$m) & sleep 0.1; done; sleep 99"
            )
        };
        let process = |script: &str| json!({ "path": "bash", "args": ["-c", script], "expected_final_state": "running" });
        let slow = "sleep 6; echo got m0; sleep 99";
        let scenario = json!({
            "general": { "stop_time": "9.95s" },
            "hosts": {
                "source": { "processes": [process(&format!("echo publish m0; {source}"))] },
                "peer": { "processes": [process(&peer(last)), process(slow)] },
            },
            "measures": { "spread": { "from": r"publish (\w+)", "to": r"got (\w+)", "hosts": "peer" } },
            "checks": [{ "measure": "spread", "reached": "100%.." }],
        });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    judge(999).expect(0).says("cut off");
    judge(80).expect(1).says("spans of spread were overdue");
}

#[test]
fn a_percentile_is_undecided_if_spans_were_missed_and_nothing_bounds_those() {
    let both = "sleep 2; echo got a; sleep 11; echo got b";
    let checks = |more: &str| format!("checks: [{{ measure: spread, p99: ..2s }}, {more}]");
    judge_spread(both, both, "", &checks("")).expect(0);
    judge_spread(both, "true", "", &checks("")).expect(1).says("2 spans of spread were missed");
    judge_spread(both, "true", "", &checks("{ measure: spread, reached: 75%.. }")).expect(0);
}

#[test]
fn a_share_of_the_hosts_may_be_enough_and_early_lines_need_not_count() {
    let judge = |check: &str| {
        let scenario = format!(
            "general: {{ stop_time: 60s }}
hosts: {{ peer: {{ count: 20, processes: [{{ path: sh, args: [-c, 'echo it; sleep 20; echo got it; exec sleep infinity'], expected_final_state: running }}] }} }}
faults: [{{ do: crash, at: 10s, hosts: peer, pick: 1 }}]
checks: [{{ must_print: it, by: 30s }}, {{ must_print: it, by: 30s, {check} }}]"
        );
        Bench::default().run(&scenario, "run", "")
    };
    judge("at_least: 100%").expect(0);
    judge("from: 15s, at_least: 95%").expect(0);
    judge("from: 15s, at_least: 19").expect(0);
    judge("from: 15s, at_least: 95.1%").expect(1).says("19 of 20 hosts printed one, and 20 must");
    judge("from: 25s, at_least: 1").expect(1).says("0 of 20 hosts");
    judge("at_least: 90").expect(2).says("more than this check's 20 hosts");
    judge("at_least: 0%").expect(2).says("above zero");
    judge("from: 31s").expect(2).says("`by` is before `from`");
}

#[test]
fn metrics_are_scraped_from_each_host_through_its_power_cuts() {
    const SERVER: &str = r#"
import http.server, sys, time
class Metrics(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        page = 'peers_total 99\n# HELP peers\npeers{way="in",note="a} b"} 3\npeers{way="out"} 4e0 17\n'
        page += 'peers{way="no"} 0\n' * 500 + f'sent {round(time.time()) * 1000}\n'
        self.send_response(200 if self.path == '/metrics' else 404)
        if sys.argv[1] == '1':
            self.send_header('Transfer-Encoding', 'chunked')
            page = ''.join(f'{len(part):x}\r\n{part}\r\n' for part in (page[:33], page[33:], ''))
        self.end_headers()
        self.wfile.write(page.encode())
http.server.HTTPServer(('', 9090), Metrics).serve_forever()
"#;
    let scenario = r#"
general: { stop_time: 45s }
hosts: { node: { count: 2, processes: [{ path: python3, args: 'server.py {index}', working_directory: /scenario, expected_final_state: running }] } }
faults: [{ do: crash, at: 15s, for: 10s, hosts: node0 }]
measures:
  peers: { scrape: 'http://localhost:9090/metrics', metric: peers }
  inbound: { scrape: 'http://{address}:9090/metrics', metric: 'peers{way="in"}', every: 20s }
  sent: { scrape: 'http://localhost:9090/metrics', metric: sent, rate: true, unit: B }
  misspelt: { scrape: 'http://localhost:9090/metric', metric: peers }
"#;
    let bench = Bench::default();
    bench.write("server.py", SERVER);
    bench.run(scenario, "run", "--workers 1").expect(0);
    bench.tidelock("measures run").expect(1).says("misspelt: undecided");
    let rows = measures(&bench, "run");
    let seen =
        |name: &str| (tally(&rows[name]), rows[name]["min"].as_u64(), rows[name]["max"].as_u64());
    assert_eq!(seen("peers"), ([7, 0, 1, 0, 0], Some(7), Some(7)));
    assert_eq!(seen("inbound"), ([3, 0, 1, 0, 0], Some(3), Some(3)));
    assert_eq!(seen("sent"), ([4, 0, 2, 0, 0], Some(1000), Some(1000)));
    assert_eq!(seen("misspelt"), ([0, 7, 1, 0, 0], None, None));
    bench.tidelock("replay run --workers 2 --disturb").expect(0);
}

#[test]
fn an_id_that_comes_again_begins_a_new_span() {
    let judge = |later: &str| {
        let db = format!("sleep 0.5; echo leads; {later}");
        let hosts = [("test", "for _ in 1 2 3; do echo killed; sleep 6; done"), ("db", &db)];
        let rest = "measures: { failover: { from: killed, to: leads, hosts: db } }
checks: [{ measure: failover, max: ..2s, reached: 100%.. }]";
        Bench::default().run(&scripts(&hosts, rest), "run", "")
    };
    judge("sleep 6; echo leads; sleep 6; echo leads").expect(0);
    judge("sleep 9; echo leads; sleep 3; echo leads").expect(1).says("max is 3.5");
    judge("sleep 6; echo leads").expect(1).says("reached is 66.66%");
}

#[test]
fn a_request_that_is_never_answered_is_missed_with_or_without_same_host() {
    for same_host in [false, true] {
        let judge = |answered: u32| {
            let client = format!(
                "for n in 1 2 3 4; do echo send $n; sleep 0.1; [ $n -gt {answered} ] || echo done $n; done"
            );
            let rest = format!(
                r"measures: {{ wait: {{ from: 'send (\d)', to: 'done (\d)', same_host: {same_host} }} }}
checks: [{{ measure: wait, reached: 99%.. }}]"
            );
            let hosts = [("early", &*client), ("late", &format!("sleep 1; {client}"))];
            Bench::default().run(&scripts(&hosts, &rest), "run", "")
        };
        judge(4).expect(0);
        judge(1).expect(1).says("reached is 25%");
        judge(0).expect(1).says("reached is 0%");
    }
}

#[test]
fn what_is_under_way_at_the_end_counts_as_far_as_it_has_come() {
    let hosts = [("client", "echo ask 1; sleep 1; echo answer 1; sleep 14; echo ask 2")];
    let judge = |bound: &str| {
        let rest = format!(
            r"measures: {{ wait: {{ from: 'ask (\d)', to: 'answer (\d)', within: 10s }} }}
checks: [{{ measure: wait, max: {bound} }}]"
        );
        Bench::default().run(&scripts(&hosts, &rest), "run", "")
    };
    judge("..6s").expect(0);
    judge("..2s").expect(1).says("max is at least");
}

#[test]
fn one_slow_sample_does_not_excuse_many_hosts_that_left() {
    let quick = "sleep 2; echo got a";
    let mut hosts = vec![("source", "sleep 1; echo publish a"), ("slow", "sleep 10; echo got a")];
    hosts.extend([("first", quick), ("second", quick), ("deaf", "true"), ("mute", "true")]);
    let judge = |online: &str| {
        let rest = format!(
            r"faults: [{{ do: churn, hosts: [deaf, mute], online: {online} }}]
measures: {{ spread: {{ from: 'publish (\w+)', to: 'got (\w+)' }} }}
checks: [{{ measure: spread, reached: 99%.. }}]"
        );
        Bench::default().run(&scripts(&hosts, &rest), "run", "")
    };
    judge("1.5s").expect(0);
    judge("9s").expect(1).says("spans of spread were overdue");
}

/// Scrapes a server whose `page` is a Python expression of `step`, which counts tens of seconds.
fn judge_scrapes(page: &str, keys: &str, bounds: &str) -> Ended {
    let bench = Bench::default();
    let server = format!(
        "import http.server, time
began = time.time()
class Metrics(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        step = round((time.time() - began) / 10)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(({page}).encode())
http.server.HTTPServer(('', 80), Metrics).serve_forever()"
    );
    bench.write("server.py", server);
    let scenario = format!(
        "general: {{ stop_time: 45s }}
hosts: {{ node: {{ processes: [{{ path: python3, args: /scenario/server.py, expected_final_state: running }}] }} }}
measures: {{ m: {{ scrape: 'http://localhost/', metric: m, {keys} }} }}
checks: [{{ measure: m, {bounds} }}]"
    );
    bench.run(&scenario, "run", "")
}

#[test]
fn a_bound_is_undecided_if_scrapes_were_missed_and_nothing_bounds_those() {
    let falls_silent = "'m 0' if step < 2 else ''";
    judge_scrapes("'m 0'", "", "max: ..9").expect(0);
    judge_scrapes(falls_silent, "", "max: ..9").expect(1).says("3 scrapes of m were missed");
    judge_scrapes(falls_silent, "", "max: ..9, count: ..9").expect(1).says("were missed");
    judge_scrapes(falls_silent, "", "max: ..9, reached: 25%..").expect(0);
}

#[test]
fn a_rate_is_that_of_each_series_added_up() {
    let page = |peers: &str, value: &str| {
        format!(r#"''.join('m{{peer="%d"}} %d\n' % (peer, {value}) for peer in {peers})"#)
    };
    for (peers, value, bounds) in [
        ("range(step, 9)", "1000", "max: ..0"),
        ("range(step % 2, 2)", "1000 * peer", "max: ..0"),
        ("range(step, 9)", "1000 + 10 * step", "min: 5..5, max: 7..7"),
        ("[0, 1]", "[100 * step, 10 * (step % 2)][peer]", "min: 10..10, max: 11..11"),
    ] {
        judge_scrapes(&page(peers, value), "rate: true", bounds).expect(0);
    }
}

#[test]
fn measures_are_taken_again_with_the_runs_own_parameters() {
    let bench = Bench::default();
    let rest = "parameters: { limit: 1s }
measures: { job: { from: go, to: done, within: {limit} } }";
    let scenario = scripts(&[("a", "echo go; sleep 2; echo done")], rest);
    bench.run(&scenario, "run", "--set limit=5s").expect(0);
    assert_eq!(measures(&bench, "run --with scenario.yaml"), measures(&bench, "run"));
}
