//! A shrunk scenario passes once its bug is fixed, though it ends before the original's fork.

use tidelock_tests::Bench;

#[test]
fn a_fork_that_is_no_longer_reached_is_left_out() {
    let bench = Bench::default();
    bench.write("server.sh", "test -e lock && exit 3; touch lock; sync; exec sleep 999");
    let scenario = "general: { stop_time: 60s, fork: { at: 30s, seed: 7 } }
hosts: { db: { processes: [{ path: sh, args: /scenario/server.sh, expected_final_state: running }] } }
faults: [{ do: crash, at: 5s, for: 1s }]";
    bench.run(scenario, "run", "").expect(1);
    let shrunk = bench.tidelock("shrink run --out shrunk").expect(0).stdout;
    bench.run(&shrunk, "broken", "").expect(1);
    bench.write("server.sh", "exec sleep 999");
    bench.run(&shrunk, "fixed", "").expect(0);
}
