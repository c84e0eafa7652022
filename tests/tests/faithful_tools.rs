//! The tools that show a stored run agree with what happened in it.

use tidelock_tests::{Bench, alone};

fn stored(scenario: &str, code: i32) -> Bench {
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(code);
    bench
}

#[test]
fn a_shell_has_the_variables_of_the_installed_version() {
    let scenario = "
general: { stop_time: 10s }
hosts:
  db:
    processes: [{ path: sleep, args: 99, environment: { DATA: old }, expected_final_state: running }]
    versions: { two: { environment: { DATA: new } } }
faults: [{ do: upgrade, at: 3s, to: two }]";
    let bench = stored(scenario, 0);
    for (at, value) in [("2s", "old\n"), ("5s", "new\n")] {
        let shown = bench.tidelock(&format!("shell run --host db --at {at} -- printenv DATA"));
        assert_eq!(shown.expect(0).stdout, value);
    }
}

#[test]
fn a_shells_own_calls_set_off_no_fault() {
    let scenario = "
general: { stop_time: 10s }
hosts: { db: { processes: [{ path: sh, args: [-c, 'sleep 8; ls; exec sleep 99'], expected_final_state: running }] } }
faults: [{ do: crash, after_call: getdents64, nth: 1, for: 1s }]";
    stored(scenario, 0).tidelock("shell run --host db --at 3s -- ls").expect(0);
}

#[test]
fn a_shell_after_a_named_error_names_the_latest_time() {
    let scenario = "
general: { stop_time: 5s }
host_option_defaults: { latency: 300ms }
hosts:
  a: { processes: [{ path: sleep, args: 99, expected_final_state: running }] }
  b: { processes: [{ path: perl, args: [-e, 'sleep 2; syscall 323, 0'] }] }";
    let refused = stored(scenario, 3).tidelock("shell run --host a --at 2550ms -- true");
    refused.expect(2).says("the latest time for a shell is 2.0");
}

#[test]
fn a_written_out_version_keeps_its_empty_arguments() {
    let scenario = "
general: { stop_time: 10s }
hosts:
  logs: {}
  db:
    processes: [{ path: sleep, args: 99, expected_final_state: running }]
    versions: { two: { path: sleep, args: [] } }
faults: [{ do: upgrade, at: 3s, hosts: db, to: two }]";
    let bench = stored(scenario, 1);
    bench.run(&bench.tidelock("trace scenario run").expect(0).stdout, "again", "").expect(1);
    assert_eq!(bench.digest("run"), bench.digest("again"));
}

#[test]
fn a_replay_that_ends_between_clock_reads_has_not_diverged() {
    let bench = stored(
        &alone(
            "perl",
            "-e 'sleep 1; $end = time + 1; select undef, undef, undef, 0.9; 1 while time < $end'",
        ),
        0,
    );
    bench.tidelock("trace syscalls run --host host --replay --to 1960ms").expect(0);
}

#[test]
fn a_packet_that_was_still_queued_at_the_end_has_not_crossed() {
    let scenario = r#"
general: { stop_time: 2s }
hosts:
  a:
    bandwidth: 1Mbit
    processes: [{ path: bash, args: [-c, 'sleep 1.9; for i in $(seq 30); do printf %1000s > /dev/udp/b/9; done'] }]
  b: {}"#;
    let packets = stored(scenario, 0).tidelock("trace packets run --json").expect(0).stdout;
    let start =
        |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["up_start_ns"].as_u64();
    let starts = Vec::from_iter(packets.lines().map(start));
    assert!(
        starts.contains(&None) && starts.iter().max() <= Some(&Some(2_000_000_000)),
        "{starts:?}"
    );
}

#[test]
fn a_shrunk_power_cut_keeps_the_sync_before_it() {
    let scenario = "
general: { stop_time: 10s }
hosts:
  db: { processes: [{ path: sh, args: [-c, 'test $$ = 1000 && exec sleep 99'], expected_final_state: running }] }
faults: [{ do: sync, at: 1s }, { do: pause, at: 2s, for: 1s }, { do: crash, at: 4s, for: 1s }]";
    let small = stored(scenario, 1).tidelock("shrink run --jobs 2 --out small").expect(0).stdout;
    assert!(small.contains("do: sync") && !small.contains("do: pause"), "{small}");
}
