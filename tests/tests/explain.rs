//! From a chaotic failure to its cause: `explain`, and `shrink` on a scenario that is too large to
//! shrink host by host. gdb, which knows where Driftnet's bug is, judges the answers.

use tidelock_tests::{Bench, Ended, driftnet, edited, execute};

/// The first seed of Driftnet with chaos that stalls, in the folder `stall`.
fn stall(relays: u32, clients: u32) -> Bench {
    let changes = [
        ("count: 900", format!("count: {relays}")),
        ("--relays 900", format!("--relays {relays}")),
        ("count: 3000", format!("count: {clients}")),
    ];
    let changes = changes.each_ref().map(|(old, new)| (*old, new.as_str()));
    let (bench, scenario) = (Bench::default(), edited(&driftnet("chaos.yaml"), &changes));
    let fails = |seed: &u32| {
        bench.run(&scenario, &format!("{seed}"), &format!("--seed {seed}")).code == Some(1)
    };
    let seed = (1..300).find(fails).expect("chaos finds the stall");
    std::fs::rename(bench.path(seed.to_string()), bench.path("stall")).unwrap();
    bench
}

/// What `explain` finds, once gdb has seen the race at that place.
fn explained_race(bench: &Bench, core_time: &str) -> serde_json::Value {
    let explained =
        bench.tidelock(&format!("explain stall --json --core-time {core_time}")).expect(0);
    let found: serde_json::Value = serde_json::from_str(&explained.stdout).unwrap();
    let (host, at_ns) =
        (found["place"]["host"].as_str().unwrap(), found["place"]["at_ns"].as_u64().unwrap());

    // A relay frees a circuit's slot while it holds credit for that circuit.
    let before = format!("{}ns", at_ns - 100_000_000);
    let mut gdb =
        bench.command(["debug", "stall", "--host", host, "--at", &before, "--", "-batch"]);
    for command in ["break router.rs:160 if self.held.length > 0", "continue", "when"] {
        gdb.args(["-ex", command]);
    }
    let stopped = execute(&mut gdb).expect(0).says("Breakpoint 1");
    let when = stopped.stderr.lines().find_map(|line| line.strip_suffix('s')?.parse::<f64>().ok());
    assert!((when.unwrap() - at_ns as f64 / 1e9).abs() <= 0.1, "{found}\n{stopped:?}");
    found
}

#[test]
fn a_race_among_many_hosts_is_found_in_an_excerpt() {
    let found = explained_race(&stall(90, 300), "2min");
    assert_eq!(found["conclusion"], "shown");
    assert!((4..130).contains(&found["excerpt_hosts"].as_u64().unwrap()), "{found}");
    let runs = |key: &str| found[key].as_u64().unwrap();
    assert!(
        0 < runs("excerpt_runs") && runs("excerpt_runs") + 4 <= runs("turning_point_runs"),
        "{found}"
    );
}

#[test]
fn explain_points_at_the_relay_and_the_moment_of_the_race() {
    let bench = stall(5, 20);
    let found = explained_race(&bench, "1h");
    let at_ns = &found["place"]["at_ns"];
    let odds = found["odds"].as_array().unwrap();
    let share = |odds: &serde_json::Value| {
        odds["failures"].as_f64().unwrap() / odds["runs"].as_f64().unwrap()
    };
    assert!(share(&odds[0]) < 0.2 && share(odds.last().unwrap()) > 0.8, "{found}");
    bench.tidelock("report stall --out -").expect(0).says(&format!(r#""at_ns":{at_ns}"#));
}

#[test]
fn explain_says_when_nothing_decides_or_time_runs_out() {
    let bench = Bench::default();
    bench.run(&tidelock_tests::alone("/bin/sh", "-c 'sleep 2; exit 1'"), "run", "").expect(1);
    bench.tidelock("explain run").expect(0).says("No one fault or packet decides it");
    bench.tidelock("explain run --core-time 1ms").expect(0).says("Raise --core-time");
}

#[test]
fn a_large_chaotic_run_shrinks_to_a_few_hosts_and_faults_that_pass_once_fixed() {
    let bench = stall(30, 100);
    let shrunk =
        bench.tidelock("shrink stall --out small").expect(0).says("of the 130 hosts").stdout;
    let hosts = bench.json("small/manifest.json")["hosts"].as_array().unwrap().len();
    assert!(
        hosts <= 30 && !shrunk.contains("chaos:") && !shrunk.contains("--relays, 30"),
        "{shrunk}"
    );
    bench.run(&shrunk, "again", "").expect(1).says("stalled:");
    let fixed = edited(&shrunk, &[("--credit-delay-us", "--fix-stall, --credit-delay-us")]);
    bench.run(&fixed, "fixed", "").expect(0);
}

/// What `explain` says of a failing run of `known_causes.c`, whose arguments each host is given.
fn explained(hosts: &[(&str, &str)], rest: &str) -> Ended {
    failed(hosts, rest).tidelock("explain run --jobs 2 --core-time 1h").expect(0)
}

fn failed(hosts: &[(&str, &str)], rest: &str) -> Bench {
    let bench = Bench::with_program("known_causes");
    let host = |(name, arguments): &(&str, &str)| {
        format!("  {name}: {{ processes: [{{ path: ./known_causes, args: '{arguments}' }}] }}\n")
    };
    let hosts = String::from_iter(hosts.iter().map(host));
    bench
        .run(&format!("general: {{ stop_time: 60s }}\nhosts:\n{hosts}{rest}"), "run", "")
        .expect(1);
    bench
}

fn stars(ended: &Ended) -> Vec<&str> {
    ended.stdout.lines().filter(|line| line.starts_with('*')).collect()
}

#[test]
fn a_failure_that_is_only_put_off_is_no_rescue() {
    let hosts = [("server", "answer"), ("client", "ask {address:server}")];
    let said = explained(&hosts, "faults: [{ do: clock_jump, at: 2s, by: -1h, hosts: server }]");
    let said = said.says("gone well until 2.000000000s").says("--host server");
    assert!(matches!(stars(&said)[..], [only] if only.contains("set the clock")), "{said:?}");
}

const RACE: [(&str, &str); 3] = [
    ("server", "race"),
    ("a", "send 2000 a {address:server}"),
    ("b", "send 2005 b {address:server}"),
];

#[test]
fn the_place_is_where_the_packet_is_read_however_often_its_reader_is_stalled() {
    let hosts = [("server", "race-briefly"), ("b", "send 2000 b {address:server}")];
    let stall = |cue: &str| format!("{{ do: stall, {cue}, for: 300ms, hosts: server }}");
    for (second, read_ms) in [("before_call: recvfrom", 2600), ("after_call: recvfrom", 2300)] {
        let faults = format!("faults: [{}, {}]", stall("woken_in: poll"), stall(second));
        let said = failed(&hosts, &faults).tidelock("explain run --json --core-time 1h").expect(0);
        let found: serde_json::Value = serde_json::from_str(&said.stdout).unwrap();
        let at_ms = found["place"]["at_ns"].as_u64().unwrap() / 1_000_000;
        assert!((read_ms..read_ms + 100).contains(&at_ms), "{found}");
    }
}

#[test]
fn a_needed_fault_is_named_or_more_time_is_asked_for() {
    let bench = failed(&RACE, "faults: [{ do: pause, at: 1900ms, for: 500ms, hosts: a }]");
    for ms in std::iter::successors(Some(100), |ms| Some(ms * 11 / 10)).take(40) {
        let said = bench.tidelock(&format!("explain run --jobs 2 --core-time {ms}ms")).expect(0);
        if !stars(&said).iter().any(|it| it.contains("a: pause")) {
            said.says("Raise --core-time");
        }
    }
}

#[test]
fn a_search_for_a_fault_that_ran_out_of_time_is_noted_though_nothing_else_was_shown() {
    let bench = failed(&RACE, "faults: [{ do: pause, at: 1900ms, for: 500ms, hosts: a }]");
    let said = bench.tidelock("explain run --jobs 2 --core-time 1ms --json").expect(0);
    let found: serde_json::Value = serde_json::from_str(&said.stdout).unwrap();
    assert_eq!(found["may_lack_fault"], true);
}

#[test]
fn a_scenario_that_allows_no_early_end_is_explained_all_the_same() {
    for late in [
        "  late: { processes: [{ path: 'true', start_time: 0s..30s }] }",
        "chaos: { between: 20s..40s }",
    ] {
        let rest = format!("{late}\nfaults: [{{ do: pause, at: 1900ms, for: 500ms, hosts: a }}]");
        let said = explained(&RACE, &rest);
        assert!(stars(&said).iter().any(|it| it.contains("a: pause")), "{said:?}");
    }
}

#[test]
fn packets_are_held_back_when_they_are_sent() {
    let hosts = [
        ("server", "bind-late 3010"),
        ("client", "send 3000 x {address:server}"),
        ("early", "send 100 x {address:client}"),
    ];
    let said = explained(&hosts, "");
    assert!(matches!(stars(&said)[..], [only] if only.contains("client: send")), "{said:?}");
}

#[test]
fn of_several_strikes_at_one_instant_none_is_starred() {
    let hosts = [("idle", "sleep"), ("victim", "watch-clock")];
    let said = explained(&hosts, "faults: [{ do: clock_jump, at: 2s, by: -30s }]");
    let said = said.says("victim: set the clock").says("--host victim").says("only the likeliest");
    assert_eq!(stars(&said), [""; 0]);
}

#[test]
fn a_partition_is_not_blamed_on_the_packet_before_it() {
    let hosts = [
        ("server", "bind-late 2000"),
        ("client", "send 3000 x {address:server}"),
        ("early", "send 100 x {address:client}"),
    ];
    let said = explained(&hosts, "faults: [{ do: partition, at: 1s, hosts: server }]");
    assert!(matches!(stars(&said)[..], [only] if only.contains("do: partition")), "{said:?}");
}

#[test]
fn a_packet_of_the_quiet_period_can_be_the_cause() {
    let bench = Bench::with_program("known_causes");
    let scenario = "general: { stop_time: 20s, quiet_period: 18s }
hosts:
  server: { processes: [{ path: ./known_causes, args: bind-late 3010 }] }
  client: { processes: [{ path: ./known_causes, args: 'send 3000 x {address:server}' }] }";
    bench.run(scenario, "run", "").expect(1);
    let said = bench.tidelock("explain run --jobs 2").expect(0);
    assert!(matches!(stars(&said)[..], [only] if only.contains("client: send")), "{said:?}");
}

#[test]
fn a_future_that_fails_in_another_way_has_not_gone_well() {
    let bench = Bench::default();
    bench.write("app", "sleep 2; echo > f || kill -9 $$; exit 3");
    let scenario = tidelock_tests::alone("sh", "/scenario/app");
    bench.run(&(scenario + "faults: [{ do: disk_full, at: 1s, for: 5s }]"), "run", "").expect(1);
    let said = bench.tidelock("explain run --jobs 2").expect(0).says("goes wrong in another way");
    assert_eq!(stars(&said), [""; 0]);
}

#[test]
fn what_the_holding_of_packets_itself_sets_off_is_not_the_cause() {
    let hosts = [
        ("server", "in-order"),
        ("a", "count 1 {address:server}"),
        ("b", "count 2 {address:server}"),
    ];
    for at in ["0.550", "2.550"] {
        let fault = format!("faults: [{{ do: pause, at: {at}s, for: 200ms, hosts: b }}]");
        let said = explained(&hosts, &fault).says(&format!("gone well until {at}"));
        assert!(matches!(stars(&said)[..], [only] if only.contains("b: pause")), "{said:?}");
    }
}

#[test]
fn a_dear_run_is_shrunk_before_it_is_explained() {
    let harmless =
        (1..12).map(|second| format!("{{ do: pause, at: {second}s, for: 1ms, hosts: b }}, "));
    let faults = format!(
        "faults: [{}{{ do: pause, at: 1900ms, for: 500ms, hosts: a }}]",
        String::from_iter(harmless.skip(2))
    );
    let bench = failed(&RACE, &faults.replace("s, for: 1ms", "00ms, for: 1ms"));
    // The run's cost is outside its digest, and decides only what is tried.
    let cost_s = bench.json("run/stats.json")["cpu_s"].as_f64().unwrap();
    let explain = format!("explain run --json --jobs 2 --core-time {}us", (cost_s * 60e6) as u64);
    let found = |options: &str| {
        bench
            .tidelock(&format!("{explain}{options}"))
            .expect(0)
            .stdout
            .parse::<serde_json::Value>()
            .unwrap()
    };
    assert!(found(" --no-shrink")["shrunk"].is_null() && !bench.path("run.small").exists());
    assert_eq!(found("")["shrunk"]["run"], "run.small");
    assert_eq!(
        bench.json("run.small/manifest.json")["signature"],
        bench.json("run/manifest.json")["signature"]
    );
}

#[test]
fn an_interrupted_explanation_gives_its_best_so_far() {
    use std::io::{BufRead, BufReader};
    use std::process::Stdio;

    let bench = stall(10, 30);
    let mut command = bench.command(["explain", "stall", "--jobs", "1", "--core-time", "1h"]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(
        progress.any(|line| line.contains("likeliest so far") && line.ends_with("of 3600 core-s"))
    );
    rustix::process::kill_process(
        rustix::process::Pid::from_child(&child),
        rustix::process::Signal::INT,
    )
    .unwrap();
    let ended = child.wait_with_output().unwrap();
    let printed = String::from_utf8_lossy(&ended.stdout);
    assert_eq!(ended.status.code(), Some(4), "{printed}");
    assert!(
        printed.contains("That rests on") && printed.contains("tidelock debug stall --host"),
        "{printed}"
    );
}
