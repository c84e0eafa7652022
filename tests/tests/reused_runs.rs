//! A run can be made again from what Tidelock has stored or printed of it.

use tidelock_tests::{Bench, alone};

#[test]
fn a_written_scenario_gives_the_same_digest_beside_the_original() {
    let bench = Bench::default();
    bench.run(&(alone("ls", "/scenario") + "chaos: true"), "first", "").expect(0);
    bench.write("beside.yaml", bench.tidelock("trace scenario first").expect(0).stdout);
    bench.tidelock("run beside.yaml --out second").expect(0);
    assert_eq!(bench.digest("first"), bench.digest("second"));
}

#[test]
fn the_originals_manifest_does_not_count_against_a_replays_memory() {
    let bench = Bench::default();
    bench.write("spool/.keep", "");
    bench.write("look.pl", r#"-e "/spool/job$_" for 1..150_000"#);
    let scenario = "general: { stop_time: 100s, memory_budget: 300 MiB }
hosts: { queue: { files: { /spool: { bind: spool } }, processes: [{ path: perl, args: /scenario/look.pl }] } }";
    bench.run(scenario, "run", "").expect(0);
    bench.tidelock("replay run --workers 1").expect(0);
}
