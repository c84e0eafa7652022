//! A poll that is answered from a remembered result, and recorded in bulk, leaves the trace that its handler would.

use tidelock_tests::{Bench, edited};

/// A host that lacks any feature takes no fast path, which makes it the reference.
const NO_FAST_PATH: &str = "absent: [io_uring_setup],";

fn scenario(seed: u64, execution: &str, rest: &str) -> String {
    format!(
        "general: {{ stop_time: 10 min, stop_after: host, seed: {seed} }}
host_option_defaults: {{ latency: 1ms }}
hosts:
  host: {{ execution: {execution}, processes: [{{ path: ./random_polls, args: '{seed}' }}] }}
  peer: {{ processes: [{{ path: ./random_polls, expected_final_state: running }}] }}
{rest}"
    )
}

fn assert_is_as_by_handlers(execution: &str, rest: &str) {
    let bench = Bench::with_program("random_polls");
    let seeds = std::env::var("SEEDS").map_or(2, |count| count.parse().unwrap());
    for seed in 1..=seeds {
        let (quick, plain) = (format!("quick{seed}"), format!("plain{seed}"));
        let scenario = scenario(seed, execution, rest);
        bench.run(&scenario, &quick, "").expect(0);
        let reference = edited(&scenario, &[("host: {", &format!("host: {{ {NO_FAST_PATH}"))]);
        bench.run(&reference, &plain, "").expect(0);
        let hosts = |run: &str| bench.json(&format!("{run}/manifest.json"))["hosts"].clone();
        assert_eq!(hosts(&quick), hosts(&plain), "seed {seed}");
        assert_eq!(bench.output(&quick, "host", "stdout").lines().count(), 100);
        for options in ["--disturb", "--strict-lockstep"] {
            bench.tidelock(&format!("replay {quick} {options}")).expect(0).says("identical");
        }
    }
}

#[test]
fn random_loops_of_polls_find_the_same_at_the_same_time() {
    assert_is_as_by_handlers("auto", "");
}

#[test]
fn so_they_do_when_they_are_slowed() {
    assert_is_as_by_handlers("native", "");
}

#[test]
fn so_they_do_when_they_are_counted() {
    assert_is_as_by_handlers("counted", "");
}

#[test]
fn so_they_do_when_their_host_is_paused_and_their_buffers_are_read() {
    let rest = "faults: [{ do: pause, hosts: host, at: 2ms, for: 3ms }]
checks: [{ must_not_print: never }]";
    assert_is_as_by_handlers("auto", rest);
}
