//! The sweep of a shrunk scenario passes once the bug is fixed, and fails while it is there.

use tidelock_tests::Bench;
use tidelock_tests::sweeps::by_seed;

const SERVER: &str = "hosts: { db: { processes: [{ path: sh, args: /scenario/db, expected_final_state: running }] } }";
const BUG: &str = "test -e lock && exit 3\n";

/// Shrinks the failure of `scenario` with the script `broken`, and sweeps the result with both scripts.
fn shrink_and_fix(scenario: &str, broken: &str, fixed: &str) -> String {
    let bench = Bench::default();
    bench.write("db", broken);
    bench.run(&format!("{scenario}\n{SERVER}"), "run", "").expect(1);
    let shrunk = bench.tidelock("shrink run --out shrunk").expect(0).stdout;
    bench.write("small.yaml", &shrunk);
    bench.tidelock("sweep small.yaml --seeds 1..3 --store old").expect(1).says("exited with 3");
    bench.write("db", fixed);
    bench.tidelock("sweep small.yaml --seeds 1..3 --store new").expect(0);
    shrunk
}

#[test]
fn a_strike_at_a_call_that_the_fix_removes_need_not_come_and_shows_no_fix() {
    let bench = Bench::default();
    let build = |flag| bench.compile("programs/narrow_window.c", &[flag]);
    build("-DCALL=getppid");
    bench.write(
        "s.yaml",
        "general: { stop_time: 60s }\nhosts: { h: { processes: [{ path: ./narrow_window }] } }",
    );
    bench.tidelock("hunt s.yaml --store hunted --runs 5000 --jobs 1").expect(1);
    let results = by_seed(&bench.tidelock("results hunted --json"));
    let (seed, _) = results.iter().find(|(_, result)| result["outcome"] == "failed").unwrap();
    bench.tidelock(&format!("fetch hunted --seed {seed} --out run")).expect(0);
    let shrunk = bench.tidelock("shrink run --out small").expect(0).says("_call:").stdout;
    bench.write("small.yaml", shrunk);
    bench.tidelock("bundle small").expect(0);
    bench.tidelock("sweep small.yaml --seeds 1..3 --store old").expect(1).says("exited with 7");

    build("-DFIXED");
    bench.tidelock("sweep small.yaml --seeds 1..3 --store new").expect(0).says("struck in no run");
    bench.tidelock("run small.yaml --out idle").expect(0).says("never struck");

    build("-DCALL=getuid");
    let like = "hunt small.yaml --like small.bundle --store like --runs 40 --jobs 2";
    bench.tidelock(like).says("not shown: only 0 had").says("struck in no run");
}

#[test]
fn a_listed_trigger_must_still_strike_beside_chaos_unless_it_need_not() {
    for (keys, status) in [("", 1), ("must_strike: false", 0)] {
        let bench = Bench::default();
        let script =
            format!("{BUG}sleep 2; : > lock; echo compacting; sleep 5; rm lock; exec sleep 999");
        bench.write("db", &script);
        let twin = "{ do: kill, on_output: rare, for: 1s, must_strike: false }";
        let faults =
            format!("faults: [{twin}, {{ do: kill, on_output: compacting, for: 1s, {keys} }}]");
        let scenario = format!("general: {{ stop_time: 60s }}\n{faults}\n{SERVER}");
        bench.run(&scenario, "run", "--chaos").expect(1);
        bench.write("small.yaml", bench.tidelock("shrink run --out shrunk").expect(0).stdout);
        bench.write("db", script.replace(BUG, "sleep 0.2\n"));
        bench.tidelock("sweep small.yaml --seeds 1..3 --store slower").expect(0).says("kill in 3");
        bench.write("db", script.replace("compacting", "merging"));
        let swept = bench.tidelock("sweep small.yaml --seeds 1..3 --store store");
        swept.expect(status).says("(`do: kill`) struck in no");
    }
}

#[test]
fn the_assertion_that_failed_must_still_be_reached() {
    let bench = Bench::default();
    let broken = sometimes(false).replace("sometimes", "always");
    let declared = broken.replace(r#""hit":true"#, r#""hit":false"#);
    bench.write("db", format!("{declared}{broken}exec sleep 999"));
    let scenario = "general: { stop_time: 5s }\nchecks: [{ assertions: antithesis }]";
    bench.run(&format!("{scenario}\n{SERVER}"), "run", "").expect(1);
    bench.write("small.yaml", bench.tidelock("shrink run --out shrunk").expect(0).stdout);
    bench.write("db", format!("{declared}exec sleep 999"));
    bench.tidelock("sweep small.yaml --seeds 1..3 --store skipped").expect(1).says("no seed met");
    bench.write("db", sometimes(true).replace("compacts", "merges") + "exec sleep 999");
    bench.tidelock("sweep small.yaml --seeds 1..3 --store reworded").expect(1).says("no seed met");
    bench.write("db", format!("{declared}{}exec sleep 999", broken.replace("false", "true")));
    bench.tidelock("sweep small.yaml --seeds 1..3 --store fixed").expect(0);
}

fn sometimes(condition: bool) -> String {
    let fields = r#""hit":true,"must_hit":true,"assert_type":"sometimes","message":"compacts""#;
    let entry =
        format!(r#"{{"antithesis_assert":{{{fields},"condition":{condition},"location":{{}}}}}}"#);
    format!("echo '{entry}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl\n")
}

#[test]
fn an_assertion_that_is_met_only_late_fails_no_sweep() {
    let scenario = "general: { stop_time: 2 min }
faults: [{ do: kill, at: 3s, for: 1s }]
checks: [{ assertions: antithesis }]";
    // With nothing at the start, the check has no input until late.
    for start in [sometimes(false), String::new()] {
        let fixed = format!("{start}: > lock; sleep 40; {}exec sleep 999", sometimes(true));
        let shrunk = shrink_and_fix(scenario, &format!("{BUG}{fixed}"), &fixed);
        assert!(!shrunk.contains("must_strike"), "a listed fault must still strike");
    }
}

#[test]
fn a_place_that_must_not_be_reached_is_not_asked_for() {
    let bench = Bench::default();
    let reached = sometimes(false)
        .replace("sometimes", "reachability")
        .replace(r#""must_hit":true"#, r#""must_hit":false"#);
    bench.write("db", format!("{reached}exec sleep 999"));
    let scenario = "general: { stop_time: 5s }\nchecks: [{ assertions: antithesis }]";
    bench.run(&format!("{scenario}\n{SERVER}"), "run", "").expect(1);
    bench.write("small.yaml", bench.tidelock("shrink run --out shrunk").expect(0).stdout);
    bench.write("db", sometimes(true) + "exec sleep 999");
    bench.tidelock("sweep small.yaml --seeds 1..3 --store fixed").expect(0);
}
