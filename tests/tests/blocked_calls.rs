//! For every call that can block, a second thread closes, stops, removes, signals or reconfigures
//! something meanwhile. `programs/blocked_calls.c` generates the cases, and Linux has the answers.

use std::process::Command;

use rayon::prelude::*;
use tidelock_tests::{Bench, alone, edited, execute};

/// `BLOCKED_CALLS=full` tries every pair of disturbances.
#[test]
fn every_blocked_call_takes_every_disturbance_as_on_linux() {
    // `full` had 20,583 cases in place of 4,836, and is off because it takes longer. Set it after a
    // change to any wait. See journal/blocked-calls.md.
    let round = std::env::var("BLOCKED_CALLS").unwrap_or("short".into());
    let bench = Bench::with_program("blocked_calls");
    let objects = execute(&mut Command::new(bench.path("blocked_calls"))).expect(0).stdout;
    let differences: Vec<_> =
        objects.par_lines().filter_map(|object| compare(&bench, object, &round)).collect();
    assert!(objects.lines().count() > 40, "{objects}");
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// The first few cases of one object that end otherwise than on Linux.
fn compare(bench: &Bench, object: &str, round: &str) -> Option<String> {
    let empty = Bench::default();
    let mut native = Command::new(bench.path("blocked_calls"));
    let linux = execute(native.args([object, round]).current_dir(empty.path(""))).expect(0).stdout;
    // Were a call to return at once on both, its cases would agree and prove nothing.
    assert!(
        linux.lines().count() > 10 && linux.lines().all(|case| case.contains(": blocked")),
        "{linux}"
    );

    // A case may have listened, and tells its parent with 7 that one disturbance was enough. Some kill a
    // child that they never collect. The program itself fails for any other end of a case.
    let allow = [("processes:", "allow: [{ exit: 7 }, { signal: SIGKILL }], processes:")];
    let scenario = edited(&alone("./blocked_calls", &format!("{object} {round}")), &allow);
    bench.write(&format!("{object}.yaml"), scenario);
    let ended = bench.tidelock(&format!("run {object}.yaml --workers 1 --out {object}"));
    let ours = bench.output(object, "host", "stdout");
    if ours != linux || ended.code != Some(0) {
        let pairs = linux.lines().zip(ours.lines()).filter(|(linux, ours)| linux != ours);
        let shown =
            pairs.take(5).map(|(linux, ours)| format!("Linux:    {linux}\nTidelock: {ours}\n"));
        return Some(shown.collect::<String>() + &ended.stderr);
    }
    bench.tidelock(&format!("replay {object} --workers 1 --strict-lockstep")).expect(0);
    None
}

/// Runs one part of `programs/waiter.c` under `faults`. The program checks what it sees.
fn waits_well(part: &str, faults: &str) {
    let bench = Bench::with_program("waiter");
    bench.run(&format!("{}faults: [{faults}]\n", alone("./waiter", part)), "run", "").expect(0);
}

#[test]
fn a_timeout_ends_on_time_by_a_clock_whose_rate_changes_meanwhile() {
    waits_well("timeouts", "{ do: clock_skew, at: 1800ms, rate: 10% }");
    waits_well("timeouts", "{ do: clock_skew, at: 1800ms, rate: -10% }");
}

#[test]
fn a_timerfd_remembers_an_expiry_and_a_step_that_the_calendar_takes_back() {
    waits_well("steps", "{ do: clock_jump, at: 3s, for: 3s, by: -30s }");
}

#[test]
fn a_send_timeout_starts_anew_for_each_piece_of_a_unix_stream() {
    waits_well("slow_reader", "");
}

#[test]
fn timer_slack_delays_a_sleep_and_is_inherited() {
    waits_well("slack", "");
}

#[test]
fn a_paused_waiter_lets_the_next_one_be_woken_and_is_not_interrupted() {
    let bench = Bench::with_program("waiter");
    std::fs::copy(bench.path("waiter"), bench.path("sleeper")).expect("a copy");
    let scenario = "general: { stop_time: 1min }
hosts: { host: { processes: [{ path: ./sleeper, args: paused }, { path: ./waiter, args: rival, start_time: 1s }] } }
faults: [{ do: pause, process: sleeper, at: 2s, for: 3s }]";
    bench.run(scenario, "run", "").expect(0);
}
