//! The seeds of chaos that have long outages, failures during recovery, or skewed choices.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use regex::Regex;
use tidelock_tests::Bench;

/// Runs a seed, and returns the scenario that it is written out as.
fn written(bench: &Bench, scenario: &str, seed: u64) -> String {
    bench.run(scenario, &format!("run{seed}"), &format!("--seed {seed} --workers 2")).expect(0);
    bench.tidelock(&format!("trace scenario run{seed}")).expect(0).stdout
}

fn assert_same_run(bench: &Bench, written: &str, seed: u64) {
    assert!(!written.contains("chaos:"), "{written}");
    bench.run(written, &format!("listed{seed}"), "--workers 1 --disturb").expect(0);
    assert_eq!(bench.digest(&format!("run{seed}")), bench.digest(&format!("listed{seed}")));
}

fn star(hub: u32, latency: &str, settings: &str) -> String {
    format!(
        "general: {{ stop_time: 10s }}
hosts:
  h: {{ count: 5, ip_addr: 11.0.0.1, latency: {latency}, processes: [{{ path: ./star, args: '{{index}} {hub}', expected_final_state: running }}] }}
  sink: {{ ip_addr: 11.0.0.101 }}
chaos: {{ may_fail: h, longest_delay: 1ms, longest_outage: 1s, {settings} }}"
    )
}

/// The kind, the host and the microseconds of each fault or survey that is set for a time, and is longer than a delay.
fn outages(written: &str) -> Vec<(String, String, Range<u64>)> {
    let entry =
        Regex::new(r"do: (\w+), at: (\d+)(\w+), for: (\d+)(\w+), hosts: \[(\w+)\]").unwrap();
    let micros = |number: &str, unit: &str| {
        let nanos =
            BTreeMap::from([("ns", 1), ("us", 1000), ("ms", 1_000_000), ("s", 1_000_000_000)]);
        number.parse::<u64>().unwrap() * nanos[unit] / 1000
    };
    let all = entry.captures_iter(written).map(|found| {
        let (_, [kind, at, at_unit, lasts, lasts_unit, host]) = found.extract();
        let at = micros(at, at_unit);
        (kind.to_owned(), host.to_owned(), at..at + micros(lasts, lasts_unit))
    });
    all.filter(|(.., time)| time.end - time.start > 1000).collect()
}

#[test]
fn long_outages_strike_the_hub_and_keep_to_the_limits() {
    for (hub, latency) in [(2, "1ms..5ms"), (4, "100ms..200ms")] {
        let bench = Bench::with_program("star");
        let scenario = star(hub, latency, "at_most: 1, failures: [network, pauses, crashes]");
        let (mut lags, mut uneven_ends, mut hubs) = (0, 0, 0);
        for seed in 1..=24 {
            let written = written(&bench, &scenario, seed);
            if !written.contains("do: survey") {
                continue;
            }
            let (surveys, outages): (Vec<_>, Vec<_>) =
                outages(&written).into_iter().partition(|(kind, ..)| kind == "survey");
            // This hub never changes, so it has sent the most unless it was itself a victim.
            for (.., survey) in &surveys {
                let mut later =
                    outages.iter().filter(|(.., time)| time.end + 50_000 > survey.start);
                if let Some((_, host, _)) =
                    later.next().filter(|(.., time)| time.start > survey.end)
                {
                    assert_eq!(*host, format!("h{hub}"), "{seed}: {survey:?}");
                    hubs += 1;
                }
            }
            for (kind, host, time) in &outages {
                assert!(time.end - time.start <= 1_000_000, "{seed}: {time:?}");
                let others = outages.iter().filter(|(.., other)| other.contains(&time.start));
                assert!(others.clone().all(|(_, other, _)| other == host), "{seed}: {time:?}");
                let together = others.clone().filter(|(.., other)| other.start == time.start);
                uneven_ends += u32::from(together.clone().any(|(.., other)| other.end != time.end));
                let mut earlier = others.filter(|(.., other)| other.start < time.start);
                lags += u32::from(kind != "hold" && earlier.any(|(kind, ..)| kind == "hold"));
            }
        }
        assert!(lags > 0 && uneven_ends > 0 && hubs > 20, "{lags} {uneven_ends} {hubs}");
    }
}

#[test]
fn a_run_with_surveys_is_written_out_branches_and_replays_one_host_alone() {
    let (bench, scenario) = (Bench::with_program("star"), star(2, "1ms..5ms", ""));
    let all = (1..).map(|seed| (seed, written(&bench, &scenario, seed)));
    for (seed, written) in all.take(40).filter(|(_, text)| text.contains("do: survey")).take(4) {
        assert_same_run(&bench, &written, seed);
        bench.tidelock(&format!("replay run{seed} --host h2")).expect(0);
        bench.tidelock(&format!("verify run{seed}")).expect(0);
        assert!(
            !bench.json(&format!("run{seed}/manifest.json"))["tested"]
                .to_string()
                .contains("survey")
        );
        let branch = format!("branch{seed}");
        bench.run(&scenario, &branch, &format!("--seed {seed} --branch 4s:{seed}")).expect(0);
        let past = |run: &str| bench.tidelock(&format!("trace syscalls {run} --to 3999ms")).stdout;
        assert!(past(&branch) == past(&format!("run{seed}")));
    }
    assert!((1..=40).any(|seed| bench.path(format!("branch{seed}")).exists()));
}

/// The 300 writes before them would take nearly all strikes, if each call had the same chance.
#[test]
fn each_step_of_a_start_meets_each_kind_of_failure() {
    let (bench, mut seen) = (Bench::with_program("five_steps"), BTreeSet::new());
    let scenario = "general: { stop_time: 20s }
hosts: { db: { processes: [{ path: ./five_steps, expected_final_state: running }] } }
chaos: { may_fail: db, failures: [crashes], longest_delay: 100us }";
    let entry = Regex::new(r"do: (kill|crash), before_call: \[\w+, \w+, (\w+)\]").unwrap();
    let mut most_in_one_run = 0;
    for seed in 1..=40 {
        let written = written(&bench, scenario, seed);
        let mut pairs = BTreeSet::new();
        for (_, [kind, call]) in entry.captures_iter(&written).map(|found| found.extract()) {
            if ["ftruncate", "fsync", "rename", "mkdir", "unlink"].contains(&call) {
                pairs.insert(format!("{kind} {call}"));
            }
        }
        if pairs.len() > most_in_one_run {
            most_in_one_run = pairs.len();
            assert_same_run(&bench, &written, seed);
        }
        seen.extend(pairs);
    }
    assert!(seen.len() == 10 && most_in_one_run >= 7, "{seen:?} {most_in_one_run}");
}

#[test]
fn some_seeds_skew_the_choices_of_the_sdk_and_no_other_random_number() {
    let (bench, mut skewed) = (Bench::with_program("many_choices"), 0);
    let scenario = "general: { stop_time: 10s }
hosts: { h: { processes: [{ path: ./many_choices }] } }
chaos: { longest_delay: 1ms }
checks: [{ assertions: antithesis }]";
    for seed in 1..=12 {
        let written = written(&bench, scenario, seed);
        let output = bench.output(&format!("run{seed}"), "h", "stdout");
        let counts = Vec::from_iter(output.split_whitespace().map(|it| it.parse::<u32>().unwrap()));
        let is_skewed = written.contains("do: skew_choices");
        assert!((counts[0] > 150) == is_skewed && counts[0] < 790, "{seed}: {output}");
        assert!(counts[1] < 150 && counts[2] == 0, "{seed}: {output}");
        assert_same_run(&bench, &written, seed);
        skewed += u32::from(is_skewed);
    }
    assert!((3..10).contains(&skewed), "{skewed}");
}

#[test]
fn a_clean_hunt_says_what_it_did_not_try() {
    let bench = Bench::with_program("star");
    bench.write("s.yaml", star(2, "1ms", "without: [clock_jump]"));
    let said = bench.tidelock("hunt s.yaml --store store --runs 3 --jobs 1").expect(0);
    said.says("not tried:\n  failures of sink (`may_fail`)")
        .says("more than 2 of the 5 hosts of h failing at once (`at_most`)")
        .says("an outage of more than 1s (`longest_outage`)")
        .says("the presets damage, memory, roaming, wipes (`also`)")
        .says("clock_jump (`without`)")
        .says("io_error, ")
        .says("(allowed, but struck in no run)");
    let alone = tidelock_tests::alone("sleep", "1");
    bench.write("calm.yaml", &alone);
    bench
        .tidelock("hunt calm.yaml --store calm --runs 1")
        .expect(0)
        .says("all other failures (`may_fail`)");
    bench.write("fails.yaml", tidelock_tests::alone("false", "x"));
    let failed = bench.tidelock("hunt fails.yaml --store fails --runs 1").expect(1);
    assert!(!failed.stdout.contains("not tried"));
}

#[test]
fn the_outages_of_one_host_join_to_no_more_than_the_longest() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 20s }
hosts:
  db: { processes: [{ path: sleep, args: infinity, expected_final_state: running }] }
  client: { processes: [{ path: sleep, args: infinity, expected_final_state: running }] }
chaos: { may_fail: db, longest_delay: 1ms, longest_outage: 1s, failures: [network, pauses, crashes] }";
    let mut full_rows = 0;
    for seed in 1..=24 {
        let mut times = outages(&written(&bench, scenario, seed));
        times.retain(|(kind, host, _)| {
            host == "db" && ["firewall", "hold", "pause", "kill", "crash"].contains(&&**kind)
        });
        times.sort_by_key(|(.., time)| time.start);
        let mut row = 0..0;
        for (.., time) in times {
            let is_joined = time.start < row.end + (row.end - row.start) / 5;
            row = if is_joined { row.start..row.end.max(time.end) } else { time };
            assert!(row.end - row.start <= 1_001_000, "{seed}: {row:?}");
            full_rows += u32::from(is_joined && row.end - row.start > 990_000);
        }
    }
    assert!(full_rows > 10, "{full_rows}");
}
