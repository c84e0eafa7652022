//! What programs see of the faults that strike their own host.

use tidelock_tests::Bench;

/// Runs `victim` on the host `server` and, if that serves, on a `client` too. The run must replay
/// on other workers.
fn suffer(watched: &str, stop_time: &str, faults: &str) -> Bench {
    let bench = Bench::with_program("victim");
    let host = |name, watched, start| {
        let process = format!("path: ./victim, args: {watched}, start_time: {start}");
        format!("  {name}: {{ processes: [{{ {process}, expected_final_state: running }}] }}\n")
    };
    let client = if watched == "serve" { host("client", "call", "1s") } else { String::new() };
    let server = host("server", watched, "0s");
    let scenario = format!(
        "general: {{ stop_time: {stop_time} }}\nhosts:\n{server}{client}\
         faults: [{{ hosts: server, {faults} }}]\n"
    );
    bench.run(&scenario, "run", "--workers 1").expect(0);
    bench.tidelock("replay run --workers 4 --strict-lockstep").expect(0);
    bench
}

/// The numbers that the server printed after `word`.
fn printed(bench: &Bench, word: &str) -> Vec<u64> {
    let output = bench.output("run", "server", "stdout");
    let numbers = output.lines().filter_map(|line| line.strip_prefix(word));
    numbers.map(|number| number.trim().parse().expect("a number")).collect()
}

#[test]
fn a_pause_freezes_a_process_and_its_children() {
    let bench = suffer("tick", "7200ms", "do: pause, at: 2500ms, for: 3s");
    assert_eq!(printed(&bench, "parent"), [0, 1, 2, 5, 6]);
    assert_eq!(printed(&bench, "child"), [0, 1, 2, 5, 6]);
    bench.tidelock("trace syscalls run").expect(0).says("pause victim").says("resume victim");
}

#[test]
fn a_kill_takes_the_children_too() {
    let bench = suffer("tick", "5200ms", "do: kill, at: 1500ms, for: 2s");
    assert_eq!(printed(&bench, "parent"), [0, 1, 3, 4]);
    assert_eq!(printed(&bench, "child"), [0, 1, 3, 4]);
}

#[test]
fn a_restart_keeps_unsynced_writes_and_a_crash_may_lose_them() {
    assert_eq!(printed(&suffer("ledger", "9s", "do: restart, at: 2s"), "found"), [0, 2]);
    let bench = Bench::with_program("victim");
    let scenario = "
general: { stop_time: 9s }
hosts: { host: { count: 40, processes: [{ path: ./victim, args: ledger, expected_final_state: running }] } }
faults: [{ do: crash, at: 2s, for: 1s }]";
    bench.run(scenario, "run", "--workers 1").expect(0);
    bench.tidelock("replay run --workers 4 --strict-lockstep").expect(0);
    let found = (0..40).map(|host| bench.output("run", &format!("host{host}"), "stdout"));
    let found = Vec::from_iter(std::collections::BTreeSet::from_iter(found));
    assert_eq!(found, ["found 0\nfound 1\n", "found 0\nfound 2\n"]);
}

#[test]
fn a_peer_hears_of_a_restart_at_once() {
    let bench = suffer("serve", "30s", "do: restart, at: 5s");
    assert_eq!(bench.output("run", "client", "stdout"), "read = 0\n");
}

#[test]
fn a_peer_hears_of_a_crash_only_from_the_rebooted_host() {
    let bench = suffer("serve", "30s", "do: crash, at: 5s, for: 5s");
    assert_eq!(bench.output("run", "client", "stdout"), "silence\nread: ECONNRESET\n");
}

#[test]
fn a_clock_jump_moves_dates_but_not_lengths_of_time() {
    for (by, wait_s) in [("30s", 20), ("-30s", 80)] {
        let bench = suffer("wait", "100s", &format!("do: clock_jump, at: 5s, by: {by}"));
        let waits = ["date", "timer", "length"].map(|way| printed(&bench, way));
        assert_eq!(waits, [[wait_s], [wait_s], [50]]);
    }
}

#[test]
fn a_skewed_host_keeps_time_by_its_own_clock() {
    let fast = suffer("tick", "20200ms", "do: clock_skew, at: 0s, rate: 100000ppm");
    assert_eq!(printed(&fast, "parent"), Vec::from_iter(0..=22));
    let slow = suffer("tick", "20200ms", "do: clock_skew, at: 0s, rate: -100000ppm");
    assert_eq!(printed(&slow, "parent"), Vec::from_iter(0..=18));
}

#[test]
fn a_time_daemon_can_steer_slew_and_step_the_clock() {
    let bench = Bench::with_program("steer");
    let scenario = "
general: { stop_time: 1 h }
hosts: { host: { user: root, processes: [{ path: ./steer }] } }";
    bench.run(scenario, "run", "").expect(0);
    let expected = "99980 100100 100000 99970 100050 100020 100000 \n\
        stepped -60, state 5, error 16000000\nadjtimex(&bad): EINVAL\n\
        told 37, ahead by 37, slept 5\nadjtimex(&step): EPERM\n";
    assert_eq!(bench.output("run", "host", "stdout"), expected);
}

#[test]
fn the_end_of_a_skew_leaves_an_earlier_one_in_force() {
    let faults = "do: clock_skew, at: 10s, for: 30s, rate: 7ppb },
        { do: clock_skew, at: 20s, for: 5s, rate: 9ppb";
    let listed = suffer("idle", "50s", faults).tidelock("trace faults run").expect(0).stdout;
    let rates = listed.lines().filter_map(|line| line.split(' ').nth_back(1));
    assert_eq!(Vec::from_iter(rates), ["7", "9", "7", "0"]);
}
