//! The sweep of a shrunk scenario passes once the bug is fixed, and fails while it is there.

use tidelock_tests::Bench;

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
fn a_strike_at_a_call_that_the_fix_removes_need_not_come() {
    let scenario = "general: { stop_time: 60s }
chaos: { between: 40s..50s }
faults: [{ do: kill, before_call: rmdir, nth: 1, for: 1s }]";
    let broken = format!("{BUG}sleep 2; mkdir lock; rmdir lock; exec sleep 999");
    assert!(shrink_and_fix(scenario, &broken, "exec sleep 999").contains("rmdir"));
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
