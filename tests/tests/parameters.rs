//! `--set` goes wherever a run's scenario goes.

use tidelock_tests::Bench;

const SCENARIO: &str = "parameters: { status: 0, peers: 1 }
general: { stop_time: 5s }
hosts:
  peer:
    count: {peers}
    latency: 5ms..80ms
    processes: [{ path: sh, args: [-c, 'echo {status}; exit {status}'] }]";

#[test]
fn replays_stores_and_shrunk_runs_keep_the_values() {
    let bench = Bench::default();
    bench.run(SCENARIO, "plain", "").expect(0);
    bench.run(SCENARIO, "set", "--set status=7 --set peers=3").expect(1).says("exited with 7");
    assert_eq!(bench.output("set", "peer2", "stdout"), "7\n");

    bench
        .tidelock("sweep scenario.yaml --seeds 1 --store store --set peers=3 --set status=7")
        .expect(1);
    bench.tidelock("fetch store --seed 1 --out fetched").expect(0);
    assert_eq!(bench.digest("fetched"), bench.digest("set"));
    bench.tidelock("sweep scenario.yaml --seeds 2 --store store --set status=8").expect(2);
    bench
        .tidelock("hunt scenario.yaml --runs 1 --store hunted --set status=9")
        .expect(1)
        .says("exited with 9");

    bench.tidelock("replay set --out again");
    assert_eq!(bench.digest("again"), bench.digest("set"));
    bench.tidelock("shrink set --out small").says("exited with 7");
}

#[test]
fn an_unknown_parameter_is_bad_input() {
    let bench = Bench::default();
    bench.run(SCENARIO, "run", "--set staus=7").expect(2).says("did you mean `status`?");
    bench.tidelock("doctor scenario.yaml --set status").expect(2).says("write NAME=VALUE");
    assert!(!bench.path("run").exists());
}

#[test]
fn the_checkers_of_a_run_with_other_values_are_still_the_users_own() {
    let bench = Bench::default();
    let scenario =
        SCENARIO.replace("; exit {status}", "") + "\nchecks: [{ run: [sh, -c, 'exit {status}'] }]";
    bench.run(&scenario, "run", "--set status=1").expect(1);
    bench.tidelock("shrink run --out small");
    assert!(bench.path("small/manifest.json").exists());
    bench.write("scenario.yaml", scenario + " # edited");
    bench.tidelock("shrink run --out again").expect(2).says("--allow-checkers");
}
