//! How a start of a service ends, what follows it, and that each start is judged.

use serde_json::json;
use tidelock_tests::contract::Ruling::{Asks, Passes};
use tidelock_tests::contract::{RUNS_ON, ruling_in};
use tidelock_tests::services::Script;

#[test]
fn a_daemon_that_fails_is_started_again_by_its_policy_however_soon_it_fails() {
    let once = "[ -e old ] && exec sleep 1d; : > old";
    for end in ["exit 3", "kill -SEGV $BASHPID"] {
        for launcher in [
            "(ONCE; sleep 1; END) &",
            "(ONCE; sleep 0.1; END) & exec sleep 1",
            "( (ONCE; sleep 0.1; END) & ); sleep 1",
        ] {
            let text =
                format!("echo start; {}", launcher.replace("ONCE", once).replace("END", end));
            let host = "allow: [{ exit: 3 }, { signal: SIGSEGV }]";
            let script = Script { process: "restart: on_failure", host, ..Script::of(&text) };
            assert_eq!(script.prints(0), "start start", "{text}");
        }
    }
}

#[test]
fn a_crashed_daemon_is_not_ready_and_a_reboot_starts_it_again() {
    let test = json!(["-c", "sleep 5; ! $0 ready db && $0 crash db for=1s", "/dev/tidelock/order"]);
    let other = format!("test: {{ processes: [{{ path: sh, args: {test}, may_order: true }}] }}");
    let crashes = Script::of("echo start; (sleep 1; kill -SEGV $BASHPID) &");
    let script = Script { host: "allow: [{ signal: SIGSEGV }]", other_hosts: &other, ..crashes };
    assert_eq!(script.prints(0), "start start");
    Script { host: "allow: [{ program: bash, crash: true }]", ..crashes }
        .run()
        .expect(1)
        .says("the daemon bash");
}

#[test]
fn a_probe_that_runs_out_of_time_goes_with_its_children_and_fails_nothing() {
    let probe = "{ test -e up || { sleep 3; : > late; false; } && echo PONG; } | grep -q PONG";
    let process = &format!("{RUNS_ON}, ready: {{ run: [sh, -c, '{probe}'], timeout: 2s }}");
    let server = Script::of("sleep 5; : > up; sleep 9; test -e late || echo gone; exec sleep 1d");
    assert_eq!(Script { process, ..server }.prints(0), "gone");
}

#[test]
fn a_worker_that_waits_for_its_next_try_has_not_ended() {
    let (process, host) = ("restart: on_failure, restart_delay: 25s", "allow: [{ exit: 1 }]");
    let worker = Script { process, host, ..Script::of("exit 1") };
    worker.run().expect(1).says("was still waiting for its next try");
    Script { rest: "checks: [{ deadline: 55s }]", ..worker }.run().expect(1).says("had not ended");
    let periodic =
        Script { process: "restart: always, restart_delay: 25s", ..Script::of("exit 0") };
    Script { rest: "checks: [{ deadline: 55s }]", ..periodic }.run().expect(0);
}

#[test]
fn a_start_in_the_instant_of_the_first_readiness_must_recover_too() {
    let process = &format!("{RUNS_ON}, ready: {{ prints: up, recovery_time: 5s }}");
    let rest = "faults: [{ do: restart, on_output: up, nth: 1 }]";
    let server = Script::of("[ -e lock ] || { : > lock; echo up; }; exec sleep 1d");
    Script { process, rest, ..server }.run().expect(1).says("never ready again");
}

#[test]
fn any_end_answers_a_request_to_end_whether_it_is_blamed_or_not() {
    let server = Script::of("trap 'exit 1' TERM; date +%S; while sleep 0.1; do :; done");
    for (fault, starts) in [("kill, for: 2s", "00 12"), ("restart", "00 10")] {
        let rest = &format!("faults: [{{ at: 10s, signal: SIGTERM, do: {fault} }}]");
        for (host, code) in [("allow: [{ exit: 1 }]", 0), ("", 1)] {
            assert_eq!(Script { process: RUNS_ON, host, rest, ..server }.prints(code), starts);
        }
    }
}

#[test]
fn a_reload_has_no_part_in_an_end_that_a_restart_has_asked_for() {
    let text = "trap : HUP; trap 'sleep 2; exit 0' TERM; date +%S; while sleep 0.1; do :; done";
    let rest = "faults: [{ do: restart, signal: SIGTERM, at: 10s }, { do: kill, signal: SIGHUP, at: 11.5s }]";
    assert_eq!(Script { process: RUNS_ON, rest, ..Script::of(text) }.prints(0), "00 12");
}

#[test]
fn a_signal_that_is_ignored_explains_no_end() {
    let rest = "faults: [{ do: kill, signal: SIGHUP, hosts: db, at: 5s }]";
    let beside_job = Script::of("trap '' HUP; (sleep 10; exit 1) & sleep 5.5 &");
    Script { rest, ..beside_job }.run().expect(1).says("exited with 1");
    let other_hosts = "next: { processes: [{ path: 'true', after: db }] }";
    Script { rest, other_hosts, ..Script::of("trap '' HUP; exec sleep 5.5") }.run().expect(0);
}

#[test]
fn a_server_behind_a_script_gets_the_shutdown_signal() {
    let text = "(trap 'date +%S; exit' TERM; while sleep 0.1; do :; done); exit $?";
    let process = "shutdown_time: 10s, expected_final_state: { signaled: SIGTERM }";
    assert_eq!(Script { process, ..Script::of(text) }.prints(0), "10");
}

#[test]
fn an_early_end_waits_for_the_last_lines_but_not_for_daemons() {
    let client = Script::of("(sleep 9; echo late) & exec > >(tee log); sleep 3; echo last");
    let rest = "faults: [{ do: stall, woken_in: read, for: 20ms }]";
    assert_eq!(Script { general: "stop_after: db", rest, ..client }.prints(0), "last");
}

#[test]
fn an_early_end_does_not_excuse_a_daemon_from_its_shutdown() {
    let other_hosts = "client: { processes: [{ path: sleep, args: '30' }] }";
    let (general, process) = ("stop_after: client", "shutdown_time: 10s");
    let daemon = Script { general, process, other_hosts, ..Script::of("trap '' TERM; sleep 1d &") };
    daemon.run().expect(1).says("still running after its shutdown");
    Script { text: "sleep 1d &", ..daemon }.run().expect(0);
}

#[test]
fn a_child_that_breaks_a_budget_of_memory_fails_the_run() {
    let master = Script::of("python3 -Sc 'bytearray(500 << 20)'; sleep 1d");
    let limit = |lasts| format!("faults: [{{ do: memory_limit, at: 0s, size: 100 MiB, {lasts} }}]");
    let with = |rest: &str| Script { process: RUNS_ON, rest, ..master }.run();
    with(&limit("")).expect(1).says("has broken its `memory_limit`");
    with(&limit("for: 9s")).expect(0);
}

#[test]
fn a_failure_that_nobody_ever_sees_fails_the_run() {
    let zombie = Script::of("(sleep 1; exit 3) & exec sleep 1d");
    Script { process: RUNS_ON, ..zombie }.run().expect(1).says("exited with 3");
    let recent = Script::of("(sleep 59.5; exit 3) & exec sleep 1d");
    Script { process: RUNS_ON, ..recent }.run().expect(0);
    Script::of("(sleep 0.5; kill -KILL $BASHPID) &").run().expect(1).says("killed by signal 9");
}

#[test]
fn only_a_tool_that_has_found_nothing_may_stay_a_zombie() {
    for (end, expected) in [("exit 1", Asks), ("exec grep word /dev/null", Passes)] {
        let text = &format!("exec sleep 1d < <(sleep 1; {end})");
        assert_eq!(Script { process: RUNS_ON, ..Script::of(text) }.ruling(), expected);
    }
}

#[test]
fn a_helper_that_may_fail_leaves_the_server_alone() {
    let text = "(echo up; sleep 9; echo alive; sleep 1d) & (sleep 1; exit 1) &";
    let (process, host) = ("ready: { prints: up }, restart: on_failure", "allow: [{ exit: 1 }]");
    assert_eq!(Script { process, host, ..Script::of(text) }.prints(0), "up alive");
}

#[test]
fn a_server_has_its_grace_and_is_judged_however_the_signal_reaches_it() {
    let rest = "faults: [{ do: kill, signal: SIGTERM, at: 10s }]";
    let server = |code| {
        format!("(trap 'sleep 1; echo saved; exit {code}' TERM; while sleep 0.1; do :; done)")
    };
    let forwarded = &format!("trap 'kill $!' TERM; {} & wait", server(0));
    assert_eq!(Script { process: RUNS_ON, rest, ..Script::of(forwarded) }.prints(0), "saved");
    for (shape, code) in ["sleep 1d | SERVER &", "(SERVER; exit) &"]
        .into_iter()
        .flat_map(|shape| [(shape, 0), (shape, 1)])
    {
        let text = &shape.replace("SERVER", &server(code));
        assert_eq!(Script { rest, ..Script::of(text) }.prints(code), "saved", "{text}");
        assert_eq!(
            Script { process: "shutdown_time: 10s", ..Script::of(text) }.prints(code),
            "saved",
            "{text}"
        );
    }
}

#[test]
fn a_later_stage_that_nobody_has_told_to_end_is_left_over() {
    let text = "n=$(sleep 1d | wc -l); exec sleep 1d";
    let rest = "faults: [{ do: kill, signal: SIGTERM, at: 1s, for: 1s }]";
    assert_eq!(Script { process: RUNS_ON, rest, ..Script::of(text) }.ruling(), Passes);
}

#[test]
fn a_pipeline_whose_reader_a_stop_has_ended_is_not_blamed_outright() {
    let bench = tidelock_tests::Bench::default();
    bench.write("app", "line=$(trap 'echo late; exit' TERM; sleep 9 > /dev/null & wait)");
    let stops = [
        ("expected_final_state: running", "{ do: kill, signal: SIGTERM, at: 1s, for: 1s }"),
        ("shutdown_time: 1s, expected_final_state: { signaled: SIGTERM }", ""),
    ];
    for (end, fault) in stops {
        let scenario = format!(
            "general: {{ stop_time: 5s }}
hosts: {{ h: {{ processes: [{{ path: sh, args: /scenario/app, {end} }}] }} }}
faults: [{fault}]"
        );
        assert_eq!(ruling_in(&bench, &scenario), Asks);
    }
}
