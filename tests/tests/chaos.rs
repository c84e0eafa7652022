//! Chaos, its branches, and the faults that calls and lines set off.

use std::collections::BTreeSet;

use serde_json::Value;
use tidelock_tests::{Bench, driftnet, edited};

/// Five hosts that keep files and exchange checked bytes, and then `rest`.
fn cluster(rest: &str) -> String {
    format!(
        "general: {{ stop_time: 8s }}
hosts:
  h:
    count: 5
    ip_addr: 11.0.0.1
    latency: 1ms..5ms
    bandwidth: 5Mbit
    processes:
    - {{ path: ./keeper, expected_final_state: running }}
    - {{ path: ./stamped_traffic, args: '{{index}} 5', expected_final_state: running }}
{rest}"
    )
}

const FAILURES: &str = "chaos: { longest_delay: 100ms, may_fail: [h], longest_outage: 500ms }";

fn bench() -> Bench {
    let bench = Bench::with_program("keeper");
    bench.compile("programs/stamped_traffic.c", &[]);
    bench
}

fn keepers(count: u32, rest: &str) -> String {
    format!(
        "general: {{ stop_time: 3s }}
hosts: {{ h: {{ count: {count}, processes: [{{ path: ./keeper, expected_final_state: running }}] }} }}
{rest}"
    )
}

/// The time in microseconds, the host and the text of each fault.
fn faults(bench: &Bench, run: &str) -> Vec<(u64, String, String)> {
    let listed = bench.tidelock(&format!("trace faults {run} --json")).expect(0).stdout;
    let row = |line: &str| {
        let row: Value = line.parse().unwrap();
        let text = |key: &str| row[key].as_str().unwrap().to_owned();
        (row["time_ns"].as_u64().unwrap() / 1000, text("host"), text("fault"))
    };
    listed.lines().map(row).collect()
}

/// The last number of each line of `host` that starts with `prefix`.
fn numbers(bench: &Bench, run: &str, host: &str, prefix: &str) -> Vec<u64> {
    let output = bench.output(run, host, "stdout");
    let lines = output.lines().filter(|line| line.starts_with(prefix));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).collect()
}

/// With some seeds the program waits to be held up, and then computes for ever. The full disk calls for a control.
#[test]
fn another_seed_of_a_written_scenario_meets_none_of_its_chaos() {
    let bench = Bench::default();
    let program = "import os, time
for _ in range(9999 * (os.urandom(1)[0] % 2)):
    began = time.monotonic()
    time.sleep(0.001)
    if time.monotonic() - began > 0.01:
        while True: began += 1";
    bench.write("app.py", program);
    let scenario = "general: { stop_time: 30s, cpu_budget: 10 s }
hosts:
  full: { processes: [{ path: sh, args: [-c, 'echo x > f'] }] }
  host: { processes: [{ path: python3, args: /scenario/app.py }] }
faults: [{ do: disk_full, at: 0s, hosts: full }]
chaos: { may_fail: [], without: [pause] }";
    bench.run(scenario, "run", "--seed 1").expect(0);
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    assert!(!written.contains("chaos"), "{written}");
    bench.run(&written, "given", "--seed 2").expect(0);
    bench.run(&tidelock_tests::edited(&written, &[("seed: 1", "seed: 2")]), "edited", "").expect(0);
    // Nor does the scenario's own seed, once the program has changed.
    bench.write("app.py", tidelock_tests::edited(program, &[(" * (os.urandom(1)[0] % 2)", "")]));
    bench.run(&written, "changed", "").expect(0);
}

#[test]
fn the_faults_that_a_chaotic_run_is_written_out_as_give_that_run_again() {
    let (bench, mut seen) = (bench(), String::new());
    for seed in 1..=10 {
        let (chaotic, explicit) = (format!("chaotic{seed}"), format!("explicit{seed}"));
        bench.run(&cluster(FAILURES), &chaotic, &format!("--seed {seed} --workers 2")).expect(0);
        let written = bench.tidelock(&format!("trace scenario {chaotic}")).expect(0).stdout;
        assert!(!written.contains("chaos:"));
        bench.run(&written, &explicit, "--workers 1 --strict-lockstep").expect(0);
        bench.tidelock(&format!("diff {chaotic} {explicit}")).expect(0);
        bench.tidelock(&format!("verify {chaotic}")).expect(0);
        seen += &written;
    }
    let kinds = "pause stall starve hold short_read short_write kill crash torn_writes firewall";
    kinds.split(' ').for_each(|kind| assert!(seen.contains(&format!("do: {kind},")), "{kind}"));
    for trigger in ["at", "before_call", "woken_in", "after_call", "on_output"] {
        assert!(seen.contains(&format!(" {trigger}: ")), "{trigger}");
    }
}

#[test]
fn a_branch_changes_nothing_before_its_time_and_replays_from_nothing() {
    let bench = bench();
    let until = |run: &str, time: &str| {
        ["syscalls", "faults", "output"]
            .map(|view| bench.tidelock(&format!("trace {view} {run} --to {time}")).expect(0).stdout)
    };
    bench.run(&cluster(FAILURES), "root", "--workers 2").expect(0);
    bench.run(&cluster(FAILURES), "branch", "--workers 2 --branch 3s:7").expect(0);
    bench.run(&cluster(FAILURES), "calmed", "--branch 3s:7 --branch 5s:calm").expect(0);
    assert!(until("root", "2.999999999s") == until("branch", "2.999999999s"));
    assert!(until("root", "4s") != until("branch", "4s"));
    assert!(until("branch", "4.999999999s") == until("calmed", "4.999999999s"));
    let is_late = |(at, ..): &(u64, _, _)| *at > 5_500_000;
    assert!(faults(&bench, "branch").iter().any(is_late));
    assert!(!faults(&bench, "calmed").iter().any(is_late));
    let settings = &bench.json("calmed/manifest.json")["settings"];
    assert_eq!(settings["branches"], serde_json::json!(["3s:7", "5s:calm"]));
    bench.tidelock("replay calmed --workers 3 --disturb").expect(0);
    bench.tidelock("replay calmed --host h2").expect(0);
    bench.tidelock("bundle calmed --out calmed.bundle").expect(0);
    bench.tidelock("replay calmed.bundle").expect(0);
}

#[test]
fn a_calm_run_can_branch_into_chaos_and_chaos_that_is_calmed_at_once_is_none() {
    let bench = bench();
    bench.run(&keepers(2, ""), "plain", "").expect(0);
    bench.run(&keepers(2, FAILURES), "calmed", "--branch 0s:calm").expect(0);
    assert_eq!(bench.digest("plain"), bench.digest("calmed"));
    bench.run(&keepers(2, ""), "branch", "--branch 1s:3").expect(0);
    assert!(faults(&bench, "branch").first().is_some_and(|(at, ..)| *at >= 1_000_000));
}

#[test]
fn the_option_is_the_line_and_a_store_keeps_it() {
    let bench = bench();
    bench.run(&keepers(2, "chaos: true"), "line", "--seed 2").expect(0);
    bench.run(&keepers(2, "chaos: false"), "option", "--seed 2 --chaos").expect(0);
    bench.tidelock("sweep scenario.yaml --chaos --seeds 1..2 --store store").expect(0);
    bench.tidelock("fetch store --seed 2 --out fetched").expect(0);
    assert!(!faults(&bench, "line").is_empty());
    assert_eq!(BTreeSet::from(["line", "option", "fetched"].map(|it| bench.digest(it))).len(), 1);
    bench.tidelock("replay fetched").expect(0);
    bench.tidelock("sweep scenario.yaml --seeds 1..2 --store store").expect(2).says("--chaos");
}

#[test]
fn no_row_of_delays_is_longer_than_the_longest_and_none_is_outside_between() {
    let (bench, mut longest) = (bench(), 0);
    let scenario = keepers(8, "chaos: { longest_delay: 50ms, between: 500ms..2500ms }");
    for seed in 1..=8 {
        let run = format!("run{seed}");
        bench.run(&scenario, &run, &format!("--seed {seed} --workers 2")).expect(0);
        let late = (0..8).flat_map(|host| numbers(&bench, &run, &format!("h{host}"), "late"));
        longest = late.fold(longest, u64::max);
        assert!(faults(&bench, &run).iter().all(|(at, ..)| (500_000..=2_500_000).contains(at)));
    }
    assert!((40_000..50_100).contains(&longest), "{longest}");
}

#[test]
fn failures_keep_to_may_fail_and_at_most_and_the_longest_outage_across_branches() {
    let (bench, mut most_at_once) = (bench(), 0);
    let scenario = keepers(7, "chaos: { may_fail: [h1, h2, h3, h4, h5], longest_outage: 200ms }");
    for seed in 1..=10 {
        let (run, branches) = (format!("run{seed}"), "--branch 900ms:5 --branch 1500ms:6");
        bench.run(&scenario, &run, &format!("--seed {seed} --workers 2 {branches}")).expect(0);
        let mut outages = Vec::new();
        for (at, host, fault) in faults(&bench, &run) {
            let end_of = |start: &str, end: &str| {
                let is_end = |it: &(u64, String, String)| {
                    it.0 >= at && it.1 == host && it.2.starts_with(end)
                };
                fault
                    .starts_with(start)
                    .then(|| faults(&bench, &run).into_iter().find(is_end).unwrap().0)
            };
            let walled = fault.starts_with("drop packets").then(|| {
                let seconds = fault.split(" for ").nth(1).unwrap().split('s').next().unwrap();
                at + (seconds.parse::<f64>().unwrap() * 1e6) as u64
            });
            let end =
                end_of("crash", "reboot").or(end_of("kill keeper", "end the kill")).or(walled);
            outages.extend(end.map(|end| (at..end, host)));
        }
        for (time, host) in &outages {
            assert!(!["h0", "h6"].contains(&host.as_str()) && time.end - time.start <= 200_000);
            let overlapping = outages.iter().filter(|(other, _)| other.contains(&time.start));
            let hosts = BTreeSet::from_iter(overlapping.map(|(_, host)| host));
            most_at_once = most_at_once.max(hosts.len());
        }
    }
    assert_eq!(most_at_once, 2);
}

#[test]
fn chaos_waits_for_readiness() {
    let bench = bench();
    let ready = ("running }", "running, ready: { prints: 'saved a 100 ' } }");
    bench.run(&edited(&keepers(3, FAILURES), &[ready]), "run", "").expect(0);
    assert!(faults(&bench, "run").first().is_some_and(|(at, ..)| *at > 1_000_000));
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "explicit", "").expect(0);
    assert_eq!(bench.digest("run"), bench.digest("explicit"));
}

#[test]
fn whoever_prints_a_line_can_be_crashed() {
    let bench = bench();
    let fault = "faults: [{ do: crash, on_output: became leader, delay: 3ms, for: 1s }]";
    bench.run(&keepers(2, fault), "run", "").expect(0);
    for host in ["h0", "h1"] {
        let elections = numbers(&bench, "run", host, "became leader");
        let crashes =
            faults(&bench, "run").into_iter().filter(|it| it.1 == host && it.2 == "crash");
        let delays = Vec::from_iter(crashes.zip(&elections).map(|((at, ..), line)| at - line));
        assert!(
            delays.len() == 2 && delays.iter().all(|it| (3000..3100).contains(it)),
            "{delays:?}"
        );
    }
}

#[test]
fn a_call_site_sets_off_a_fault_before_the_call_or_after_it() {
    let bench = bench();
    let written = "faults:
- { do: stall, hosts: h0, before_call: write fsync, nth: 5, for: 70ms }
- { do: kill, hosts: h1, before_call: rename, nth: 1 }
- { do: kill, hosts: h2, after_call: rename, nth: 1 }
- { do: stall, hosts: h3, woken_in: clock_nanosleep, between: 1s..1100ms, for: 20ms }";
    bench.run(&keepers(4, written), "run", "").expect(0);
    assert!(matches!(numbers(&bench, "run", "h0", "late")[..], [70_000..70_100]));
    let has_renamed =
        |host| ["a", "b"].iter().any(|it| bench.path(format!("run/hosts/{host}/{it}")).exists());
    assert!(!has_renamed("h1") && has_renamed("h2"));
    assert!(numbers(&bench, "run", "h2", "saved").is_empty());
    assert!((6..=8).contains(&numbers(&bench, "run", "h3", "late").len()));
}

#[test]
fn held_packets_come_late_and_in_order_unless_their_host_loses_power() {
    let bench = bench();
    let hold = "faults:\n- { do: hold, hosts: h0, direction: out, at: 1s, for: 1s }";
    let crash = "\n- { do: crash, hosts: h0, at: 1900ms, for: 1s }";
    for (run, rest, survives) in [("held", "", true), ("lost", crash, false)] {
        bench.run(&cluster(&format!("{hold}{rest}")), run, "").expect(0);
        let mut held = 0;
        for host in 1..5 {
            let output = bench.output(run, &format!("h{host}"), "stdout");
            let times =
                |line: &str| Vec::from_iter(line.split(' ').map(|it| it.parse::<u64>().unwrap()));
            let datagrams =
                Vec::from_iter(output.lines().filter(|it| it.starts_with("0 ")).map(times));
            assert!(datagrams.is_sorted_by_key(|it| it[1]));
            for datagram in
                datagrams.iter().filter(|it| (1_000_000_000..2_000_000_000).contains(&it[1]))
            {
                assert!(datagram[2] > 2_000_000_000);
                held += 1;
            }
        }
        assert_eq!(held > 0, survives);
    }
}

#[test]
fn shrink_turns_chaos_into_the_one_fault_that_matters() {
    let bench = bench();
    let check = "chaos: { longest_delay: 200ms }\nchecks: [{ must_not_print: 'late 1[0-9]{5}' }]";
    let fails = |seed: &u64| {
        bench.run(&keepers(1, check), &format!("run{seed}"), &format!("--seed {seed}")).code
            == Some(1)
    };
    let seed = (1..50).find(fails).unwrap();
    let shrunk = bench.tidelock(&format!("shrink run{seed} --out small --jobs 2")).expect(0).stdout;
    assert!(
        !shrunk.contains("chaos:") && (1..=2).contains(&shrunk.matches("do: ").count()),
        "{shrunk}"
    );
}

#[test]
fn a_fixed_driftnet_passes_under_chaos() {
    let fixed = edited(&driftnet("small.yaml"), &[("10000", "10000 --fix-stall")]);
    let bench = Bench::default();
    bench.write("scenario.yaml", fixed);
    bench.tidelock("sweep scenario.yaml --chaos --seeds 1..10 --jobs 2 --store store").expect(0);
}

#[test]
fn a_partition_is_listed_with_its_other_side() {
    let bench = bench();
    let fault = "faults: [{ do: partition, hosts: h0, peers: [h2, h3], at: 1s, for: 1s }]";
    bench.run(&keepers(4, fault), "run", "").expect(0);
    let listed = bench.tidelock("trace faults run").expect(0);
    listed
        .says("h0 a partition begins (other side: h2, h3)")
        .says("h3 a partition heals (other side: h0)");
}

#[test]
fn an_idle_host_is_left_alone_and_struck_again_when_it_wakes() {
    let (bench, mut strikes) = (bench(), [0, 0]);
    let process = "{ path: sh, args: [-c, 'sleep 3000; timeout 5 /scenario/keeper; exit 0'] }";
    let scenario = format!(
        "general: {{ stop_time: 1h }}\nchaos: {{ between: 1s..1h }}
hosts: {{ h: {{ count: 4, processes: [{process}] }} }}"
    );
    bench.run(&scenario, "run", "").expect(0);
    for (at, _, fault) in faults(&bench, "run") {
        if at > 1_000_000_000 && (fault.starts_with("hold") || fault.starts_with("pause")) {
            strikes[usize::from(at > 3_000_000_000)] += 1;
        }
    }
    assert!(strikes[0] == 0 && strikes[1] > 0, "{strikes:?}");
}

#[test]
fn a_program_that_gives_up_after_a_disk_error_is_started_again_and_not_blamed() {
    let (bench, mut output) = (bench(), String::new());
    let script =
        "echo started; while sleep 0.01; do echo x > new && sync new && mv new old || exit 1; done";
    let scenario = format!(
        "general: {{ stop_time: 2s }}
chaos: {{ may_fail: h, at_most: 2, longest_outage: 100ms, without: [kill, crash] }}
hosts: {{ h: {{ count: 2, processes: [{{ path: sh, args: [-c, '{script}'], expected_final_state: running }}] }} }}"
    );
    for seed in 1..=8 {
        let run = format!("run{seed}");
        bench.run(&scenario, &run, &format!("--seed {seed}")).expect(0);
        assert!(faults(&bench, &run).iter().all(|it| it.2 != "crash" && !it.2.starts_with("kill")));
        output += &bench.tidelock(&format!("trace output {run}")).expect(0).stdout;
    }
    assert!(output.contains("No space left") && output.contains("Input/output error"), "{output}");
    assert!(output.matches("started").count() > 16);
}

#[test]
fn mistakes_are_refused_with_advice() {
    let bench = bench();
    for (text, advice) in [
        ("chaos: { may_fail: [nobody] }", "nobody"),
        ("chaos: { longest_dealy: 1s }", "longest_delay"),
        ("chaos: { between: 5s..6s }", "too late"),
        ("chaos: { branches: [1s] }", "12s:calm"),
        ("faults: [{ do: stall, at: 1s, for: 1s }]", "before_call"),
        ("faults: [{ do: kill, before_call: fsink }]", "no syscall"),
        ("faults: [{ do: kill, before_call: fsync, at: 1s }]", "more than one"),
        ("chaos: { without: [partition] }", "firewall"),
        ("faults: [{ do: kill, on_output: '(' }]", "regular expression"),
    ] {
        bench.run(&keepers(2, text), "run", "").expect(2).says(advice);
    }
}

/// The pause comes between the start of a call and the attempt at it.
#[test]
fn a_fault_that_is_never_set_off_changes_nothing() {
    let bench = Bench::with_program("poller");
    let scenario =
        tidelock_tests::native(&tidelock_tests::alone("./poller", "yield")) + "faults:\n";
    let paused = scenario + "  - { do: pause, at: 1ms, for: 1ms }\n";
    bench.run(&paused, "without", "").expect(0);
    bench
        .run(&(paused + "  - { do: stall, before_call: reboot, for: 1ms }\n"), "with", "")
        .expect(0);
    assert_eq!(bench.digest("with"), bench.digest("without"));
}

/// A server that is ready after 1 s, a client, and a spare that joins after 30 s of a minute.
fn with_late_spare(general: &str, rest: &str) -> String {
    let server = "path: sh, args: [-c, 'date +%Y; sleep 1; echo up; while sleep 0.1; do :; done'],
        ready: { prints: up }, expected_final_state: running";
    format!(
        "general: {{ stop_time: 60s, {general} }}
hosts:
  db: {{ processes: [{{ {server} }}] }}
  spare: {{ processes: [{{ {server}, start_time: 30s }}] }}
  client: {{ processes: [{{ path: sleep, args: '10', after: db }}] }}
{rest}"
    )
}

#[test]
fn chaos_neither_moves_nor_drops_a_listed_fault() {
    let bench = Bench::default();
    let listed = "faults:
- { do: clock_jump, at: 0, by: 10000d }
- { do: restart, hosts: db, on_output: up, nth: 1, delay: 1s }
- { do: restart, hosts: db, at: 40s }";
    bench.run(&with_late_spare("", listed), "run", "--chaos").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), "2054\nup\n".repeat(3));
    assert!(faults(&bench, "run").contains(&(40_000_000, "db".into(), "restart sh".into())));
    let written = bench.tidelock("trace scenario run").expect(0).stdout;
    bench.run(&written, "explicit", "").expect(0);
    assert_eq!(bench.digest("run"), bench.digest("explicit"));
}

#[test]
fn chaos_does_not_wait_for_a_spare_and_spares_it_until_it_is_ready() {
    let bench = Bench::default();
    let scenario = with_late_spare("stop_after: client", "").replace("60s", "1h");
    bench.run(&(scenario + "chaos: { between: 0s..10s }"), "short", "").expect(0);
    assert!(faults(&bench, "short").first().is_some_and(|(at, ..)| *at > 1_000_000));
    bench.run(&with_late_spare("", "chaos: { between: 30001ms..33s }"), "long", "").expect(0);
    let first = faults(&bench, "long").into_iter().find(|it| it.1 == "spare");
    assert!(first.is_some_and(|(at, ..)| at > 31_000_000));
}

#[test]
fn the_steps_before_a_late_server_are_spared_too() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 60s }
hosts:
  db:
    processes:
      - { path: sh, args: [-ec, 'mkdir data; sleep 2'], runs: once, start_time: 20s }
      - { path: bash, args: [-ec, 'mkdir data/more; sleep 2'], runs: once, after: ./sh }
      - { path: dash, args: [-c, 'echo up; exec sleep 99'], after: ./bash, ready: { prints: up }, expected_final_state: running }
chaos: { may_fail: [db], failures: [crashes] }";
    bench.write("s.yaml", scenario);
    bench.tidelock("sweep s.yaml --seeds 1..20 --store store --jobs 2").expect(0);
    let output = bench.tidelock("trace output store").expect(0).stdout;
    assert!(output.lines().filter(|line| line.ends_with("up")).count() > 40, "{output}");
}
