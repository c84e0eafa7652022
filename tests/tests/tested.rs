//! Sweeps and hunts say which faults struck and which assertions were reached, also as JUnit XML.

use std::fs;
use std::process::Command;

use tidelock_tests::{Bench, execute};

const ASSERTER: &str = r#"say() {
        printf '{"antithesis_assert": {"assert_type": "%s", "message": "%s", "must_hit": %s, "hit": %s, "condition": %s}}\n' \
            "$@" >> "$ANTITHESIS_SDK_LOCAL_OUTPUT"
    }
    [ $(($(od -An -N1 -tu1 /dev/urandom) % 2)) = 0 ] && heads=true || heads=false
    say always 'a <b> & \u001b\uffff' true true true
    say sometimes heads true true $heads
    say always optional false false false
    echo "heads: $heads"
    sleep 99"#;

const SCENARIO: &str = "general: { stop_time: 20s }
hosts:
  coin: { processes: [{ path: sh, args: /scenario/asserter, expected_final_state: running }] }
  peer: { processes: [{ path: bash, args: [-c, 'sleep 2.5; echo > /dev/udp/coin/9; exec sleep 99'], expected_final_state: running }] }
faults:
  - { do: partition, at: 2s, for: 1s, hosts: coin }
  - { do: crash, at: 5s, for: 1s, hosts: peer }
  - { do: pause, on_output: 'heads: true', for: 1s, hosts: coin }
checks:
  - { assertions: antithesis, hosts: coin }
  - { must_not_print: corrupt }
";

fn bench(more_checks: &str) -> Bench {
    let bench = Bench::default();
    bench.write("asserter", ASSERTER);
    bench.write("scenario.yaml", SCENARIO.to_owned() + more_checks);
    bench
}

/// Returns a line for each test case, as another parser than ours reads them.
fn cases(bench: &Bench, file: &str) -> String {
    let script = "import sys, xml.etree.ElementTree as tree
suite = tree.parse(sys.argv[1]).find('testsuite')
for total, tag in [('tests', 'testcase'), ('failures', 'failure'), ('errors', 'error'), ('skipped', 'skipped')]:
    assert int(suite.get(total)) == len(list(suite.iter(tag)))
for case in suite.iter('testcase'): print(case[0].tag.replace('system-out', 'passed'), case.get('name'), case[0].text)";
    execute(Command::new("python3").args(["-c", script]).arg(bench.path(file))).expect(0).stdout
}

fn assert_has(text: &str, parts: &[&str]) {
    parts.iter().for_each(|part| assert!(text.contains(part), "no {part:?} in {text}"));
}

#[test]
fn a_sweep_with_no_trace_says_what_it_has_tested() {
    let bench = bench("");
    let heads = (1..=8).filter(|seed| {
        bench.tidelock(&format!("run scenario.yaml --seed {seed} --out run{seed}"));
        bench.output(&format!("run{seed}"), "coin", "stdout").contains("true")
    });
    let heads = heads.count();
    let swept = bench.tidelock(
        "sweep scenario.yaml --seeds 1..8 --store store --screen --junit sweep.xml --jobs 2",
    );
    swept
        .expect(0)
        .says(&format!("faults that struck, of 8 runs: crash in 8, partition in 8, pause in {heads}\n"))
        .says(&format!("assertions reached: 2 of 3\n  \"optional\" in 0 of 8 runs\n  \"heads\" in {heads} of 8 runs"));
    let found = cases(&bench, "sweep.xml");
    assert_has(
        &found,
        &[
            "passed assertion `a <b> &",
            "skipped assertion `optional`",
            "passed check `must not print /corrupt/`",
        ],
    );
    assert!(!found.contains("failure") && !found.contains("error"), "{found}");
    bench.tidelock("results store --junit results.xml").expect(0);
    assert_eq!(cases(&bench, "results.xml"), found);
    bench.tidelock("report store --out -").expect(0).says(r#""faults":{"crash":8,"partition":8"#);
}

#[test]
fn a_hunt_reports_its_failure_however_often_it_is_resumed() {
    let bench = bench("  - { must_print: 'heads: true', hosts: coin, name: luck }");
    let hunt = "hunt scenario.yaml --store store --runs 12 --keep-going --jobs 2 --junit";
    let reports = [0, 1].map(|_| {
        bench
            .tidelock(&format!("{hunt} hunt.xml"))
            .expect(1)
            .says("of 12 runs: ")
            .says("crash in 12")
            .says("stall in ");
        cases(&bench, "hunt.xml")
    });
    assert_has(
        &reports[0],
        &["failure check `luck` tidelock fetch", "passed every run has a result"],
    );
    assert_eq!(reports[0], reports[1]);
    bench.tidelock(&format!("{hunt} asserter")).expect(2).says("exists");
    assert_eq!(fs::read_to_string(bench.path("asserter")).unwrap(), ASSERTER);
}

#[test]
fn an_assertion_that_no_run_meets_is_a_failed_case() {
    let bench = bench("");
    bench.write("asserter", ASSERTER.replace("true true $heads", "true true false"));
    bench
        .tidelock("sweep scenario.yaml --seeds 1..8 --store store --junit out.xml --jobs 2")
        .expect(1);
    assert_has(&cases(&bench, "out.xml"), &["failure assertion `heads`"]);
}

#[test]
fn a_fault_that_finds_nothing_to_strike_is_not_counted() {
    let faults =
        "faults: [{ do: kill, at: 2s }, { do: reset, at: 3s }, { do: clock_jump, at: 4s, by: 1s }]";
    let bench = Bench::default();
    bench.run(&(tidelock_tests::alone("true", "") + faults), "run", "");
    assert_eq!(
        bench.json("run/manifest.json")["tested"]["faults"],
        serde_json::json!(["clock_jump"])
    );
}
