//! A service is its whole family of processes. The states that the trace records for it, and the
//! verdict, are compared with a model for each form, fault, restart policy and ending.

use serde_json::{Value, json};
use tidelock_tests::services::lasting_states;
use tidelock_tests::{Bench, Ended};

/// Each begins in second 10, and those with a `for` end in second 14.
const FAULTS: [&str; 12] = [
    "clock_skew, rate: 1ppm",
    "kill, for: 4s",
    "kill",
    "kill, signal: SIGTERM, for: 4s",
    "kill, signal: SIGHUP",
    "kill, signal: SIGSTOP, for: 4s",
    "restart",
    "pause, for: 4s",
    "pause",
    "crash, for: 4s",
    "crash",
    "io_error, for: 4s",
];
/// Each comes in second 20.
const ENDINGS: [&str; 5] = ["none", "shutdown", "exit0", "exit1", "crash"];
const HELD_BY_KILL: &str = "is held down by a kill";

#[derive(Clone, Copy, Debug)]
struct Case {
    is_daemon: bool,
    fault: &'static str,
    /// `on_failure`, with a delay of 3 s.
    has_policy: bool,
    ending: &'static str,
}

impl Case {
    fn all() -> Vec<Self> {
        let pairs = FAULTS.into_iter().flat_map(|fault| ENDINGS.map(|ending| (fault, ending)));
        let forms = [(false, false), (false, true), (true, false), (true, true)];
        let cases = |(fault, ending)| {
            forms.map(|(is_daemon, has_policy)| Self { is_daemon, fault, has_policy, ending })
        };
        pairs.flat_map(cases).collect()
    }

    fn process(self) -> Value {
        let form = if self.is_daemon { "daemon" } else { "foreground" };
        let is_shut_down = self.ending == "shutdown";
        let mut process = json!({
            "path": "./service",
            "args": [form, self.ending],
            "ready": { "prints": "up" },
            "shutdown_time": is_shut_down.then_some("20s"),
            "restart": self.has_policy.then_some("on_failure"),
            "restart_delay": self.has_policy.then_some("3s"),
            "expected_final_state": match (self.is_daemon, is_shut_down) {
                (true, _) => json!({ "exited": 0 }),
                (false, true) => json!({ "signaled": "SIGTERM" }),
                (false, false) => json!("running"),
            },
        });
        process.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        process
    }

    /// The model: each state that lasts, with the second in which it begins, and whether the host fails.
    fn model(self) -> (Vec<(u64, &'static str)>, bool) {
        let start = |at| vec![(at, "is starting"), (at + 1, "is ready")];
        let down = |state, until| [vec![(10, state)], start(until)].concat();
        let outage = match self.fault {
            "kill" | "restart" if self.has_policy => down("is held down until its restart", 13),
            "restart" => start(10),
            "kill" => vec![(10, HELD_BY_KILL)],
            "kill, for: 4s" | "kill, signal: SIGTERM, for: 4s" => down(HELD_BY_KILL, 14),
            "pause" => vec![(10, "is frozen")],
            "pause, for: 4s" | "kill, signal: SIGSTOP, for: 4s" => {
                vec![(10, "is frozen"), (14, "is ready")]
            }
            "crash" => vec![(10, "is held down by a power cut")],
            "crash, for: 4s" => down("is held down by a power cut", 14),
            "io_error, for: 4s" => down("is held down by a fault of the disk", 14),
            _ => Vec::new(),
        };
        let state = outage.last().map_or("is ready", |it| it.1);
        let retry = [vec![(20, "waits for its next try")], start(23)].concat();
        let (end, fails) = match self.ending {
            "shutdown" if state != "is frozen" => (vec![(20, "is shut down")], false),
            _ if state != "is ready" || self.ending == "none" => (Vec::new(), false),
            "exit0" if self.is_daemon => (vec![(20, "has finished")], false),
            "exit1" | "crash" if self.has_policy => (retry, true),
            _ => (vec![(20, "has failed")], true),
        };
        ([start(0), outage, end].concat(), fails)
    }
}

#[test]
fn states_and_verdicts_agree_with_a_model() {
    let (bench, cases) = (Bench::with_program("service"), Case::all());
    let named = || (0..).map(|number| format!("h{number}")).zip(&cases);
    let hosts =
        Value::from_iter(named().map(|(name, it)| (name, json!({ "processes": [it.process()] }))));
    let faults =
        named().map(|(name, it)| format!("- {{ at: 10s, hosts: {name}, do: {} }}\n", it.fault));
    let faults = String::from_iter(faults);
    bench
        .run(
            &format!("general: {{ stop_time: 30s }}\nhosts: {hosts}\nfaults:\n{faults}"),
            "run",
            "",
        )
        .expect(1);
    let manifest = bench.json("run/manifest.json");
    for (name, case) in named() {
        let (expected, fails) = case.model();
        let expected = Vec::from_iter(expected.into_iter().map(|(at, text)| (at, text.to_owned())));
        assert_eq!(lasting_states(&bench, &name), expected, "{case:?}");
        let mut failures = manifest["failures"].as_array().unwrap().iter();
        assert_eq!(failures.any(|it| it["host"] == *name), fails, "{case:?}");
    }
}

/// Runs the `hosts` for five minutes, and returns what they printed too.
fn run(hosts: &str, rest: &str) -> (Ended, String) {
    let bench = Bench::default();
    let ended = bench.run(
        &format!("general: {{ stop_time: 5 min }}\nhosts: {{ {hosts} }}\n{rest}"),
        "run",
        "",
    );
    assert!(matches!(ended.code, Some(0 | 1)), "{}", ended.stderr);
    let output = bench.tidelock("trace output run").expect(0).stdout;
    let words = output.lines().filter_map(|line| Some(line.split_once("stdout: ")?.1));
    (ended, Vec::from_iter(words).join(" "))
}

/// One host with one shell, and further `keys` of that.
fn shell(script: &str, keys: &str) -> String {
    format!("db: {{ processes: [{{ path: sh, args: [-c, '{script}'], {keys} }}] }}")
}

const RUNNING: &str = "expected_final_state: running";
const MAY_EXIT: &str = "host_option_defaults: { allow: [{ program: sh, exit: 1 }, { exit: 3 }] }";

#[test]
fn a_daemon_that_gives_up_is_started_again() {
    let serve = "while echo x > $$.$(date +%S); do sleep 1; done";
    let full = |at| format!("faults: [{{ do: disk_full, at: {at}, for: 5s }}");
    for (script, faults, starts) in [
        (format!("({serve}; exit 0) &"), full("9s"), "00 14"),
        (
            format!("({serve}; exit 1) & sleep 0.5"),
            full("9s") + ", { do: restart, at: 9s }",
            "00 09 14",
        ),
        ("setsid sh -c \"echo x > f && sleep 999\" & sleep 0.5".into(), full("0s"), "00 05"),
        ("(echo x > f && sleep 999) & sleep 0.5".into(), full("0s"), "00 05"),
        ("sh -c \"trap : INT; echo x > f && sleep 999\" & sleep 0.5".into(), full("0s"), "00 05"),
        (
            "exec perl -e \"fork or exec q(echo x > f && sleep 999); sleep 1\"".into(),
            full("0s"),
            "00 05",
        ),
        ("exec bash -c \"(echo x > f && sleep 999) & sleep 0.5\"".into(), full("0s"), "00 05"),
        ("(sleep 0.1; echo x > f && sleep 999) & sleep 0.5".into(), full("0s"), "00 05"),
    ] {
        let (ended, said) = run(&shell(&format!("date +%S; {script}"), ""), &(faults + "]"));
        ended.expect(0);
        assert_eq!(said, starts, "{script}");
    }
}

#[test]
fn a_daemon_that_the_disk_keeps_down_is_not_blamed_for_that_time() {
    let daemon =
        shell("(sleep 1; echo x > $$ || exit 1; echo up; sleep 999) &", "ready: { prints: up }");
    run(&daemon, "faults: [{ do: disk_full, at: 9s }, { do: restart, at: 10s }]").0.expect(0);
}

#[test]
fn to_see_no_room_is_a_reason_to_give_up() {
    let server = shell(
        "while [ $(stat -fc %a .) != 0 ]; do sleep 5; done; echo the disk is full; exit 1",
        RUNNING,
    );
    run(&server, "faults: [{ do: disk_full, at: 3s, for: 4s }]").0.expect(0);
}

#[test]
fn a_probe_is_tried_after_its_launcher_has_finished() {
    let launcher =
        shell("(sleep 1; : > up; sleep 999) &", "runs: once, ready: { run: test -e up }");
    run(&launcher, "").0.expect(0);
}

#[test]
fn a_launcher_that_a_fault_runs_again_has_its_time_to_recover() {
    let launcher = shell("mkdir old && sleep 1 || sleep 999; sleep 999 &", "");
    run(&launcher, "faults: [{ do: restart, at: 290s }]").0.expect(0);
    run(&launcher, "faults: [{ do: restart, at: 200s }]").0.expect(1).says("still running");
}

#[test]
fn a_daemon_gets_its_shutdown_signal_and_must_obey_it() {
    let daemon = |answer| {
        shell(
            &format!("(trap \"{answer}\" TERM; while :; do sleep 5; done) &"),
            "shutdown_time: 10s",
        )
    };
    let (ended, said) = run(&daemon("echo bye; exit"), "");
    assert_eq!((ended.code, &*said), (Some(0), "bye"));
    run(&daemon(":"), "").0.expect(1).says("still running after its shutdown");
}

#[test]
fn a_recovery_time_holds_for_a_start_that_gets_ready_in_the_end() {
    let keys = format!("ready: {{ prints: up, recovery_time: 5s }}, {RUNNING}");
    let after = |seconds| {
        let server = shell(&format!("mkdir old || sleep {seconds}; echo up; sleep 999"), &keys);
        run(&server, "faults: [{ do: restart, at: 10s }]").0
    };
    after(4).expect(0);
    after(6).expect(1).says("ready again too late");
}

#[test]
fn a_groups_own_step_is_awaited_again_after_a_reboot() {
    let hosts = format!(
        "db: {{ count: 2, processes: [{{ path: sleep, args: '1', runs: at_each_boot }},
            {{ path: sh, args: [-c, 'date +%S; sleep 999'], after: db/sleep, {RUNNING} }}] }}"
    );
    assert_eq!(run(&hosts, "faults: [{ do: crash, at: 5s, for: 1s, hosts: db0 }]").1, "01 01 07");
}

#[test]
fn a_waiter_is_not_blamed_for_the_time_that_a_fault_cost_what_it_waits_for() {
    let own = "db: { processes: [{ path: sleep, args: '2' }, { path: echo, after: ./sleep }] }";
    let other = |seconds| {
        format!(
            "db: {{ processes: [{{ path: sleep, args: '{seconds}' }}] }},
            client: {{ processes: [{{ path: echo, after: db }}] }}"
        )
    };
    let with = |hosts: &str, fault: &str, checked: &str| {
        let faults = format!("faults: [{{ at: 1s, hosts: db, do: {fault} }}]");
        run(hosts, &format!("{faults}\nchecks: [{{ deadline: 10s, hosts: {checked} }}]")).0
    };
    with(own, "crash, for: 20s", "db").expect(0);
    with(own, "crash", "db").expect(0);
    with(own, "kill, process: 0, for: 20s", "db").expect(0);
    with(&other(2), "crash, for: 20s", "client").expect(0);
    with(&other(12), "crash, for: 1s", "client").expect(1).says("had not ended");
}

#[test]
fn nothing_waits_for_a_sidecar_that_was_shut_down_during_an_outage() {
    let hosts = format!(
        "db: {{ processes: [{{ path: sh, args: [-c, 'date +%S; sleep 999'], after: ./sleep, {RUNNING} }},
            {{ path: sleep, args: '999', shutdown_time: 20s, expected_final_state: {{ signaled: SIGTERM }} }}] }}"
    );
    assert_eq!(run(&hosts, "faults: [{ do: crash, at: 18s, for: 5s }]").1, "00 23");
}

#[test]
fn the_restart_delay_goes_by_the_fault_that_ended_the_service() {
    let keys = format!("restart: always, restart_delay: 20s, {RUNNING}");
    let server = shell("date +%S; sleep 2; echo x > $$; exec sleep 999", &keys);
    let starts = |lasts, other| {
        run(
            &server,
            &format!("faults: [{{ do: disk_full, at: 1s, for: {lasts} }}, {{ do: {other} }}]"),
        )
        .1
    };
    assert_eq!(starts("2s", "repair, at: 3500ms, for: 1s"), "00 04");
    assert_eq!(starts("30s", "kill, at: 15s"), "00 35");
}

#[test]
fn a_daemon_that_fails_fails_the_run() {
    let daemon = |statement| shell(&format!("python3 -c \"{statement}\" &"), "");
    run(&daemon("assert False"), "").0.expect(1).says("AssertionError");
    run(&daemon("exit(1)"), "").0.expect(1).says("the daemon python3");
    run(&daemon("exit(0)"), "").0.expect(0);
    for redirection in ["2>&1", "2> errors"] {
        let daemon = shell(&format!("python3 -c \"assert False\" {redirection} &"), "");
        run(&daemon, "host_option_defaults: { logs: [errors] }").0.expect(1).says("AssertionError");
    }
}

#[test]
fn the_tries_of_a_step_that_a_reboot_runs_again_add_up() {
    let keys = "runs: at_each_boot, restart: on_failure";
    let step = shell("mkdir old && sync || { sleep 7; exit 1; }", keys);
    let crash = |at| format!("{MAY_EXIT}\nfaults: [{{ do: crash, at: {at}, for: 1s }}]");
    run(&step, &crash("280s")).0.expect(0);
    run(&step, &crash("180s")).0.expect(1).says("still running");
}

/// Prints what Go does for a nil pointer, and exits as Go does.
const NIL_POINTER: &str = "(echo panic: runtime error: nil pointer dereference >&2; exit 2)";

#[test]
fn a_child_whose_runtime_turns_its_crash_into_an_exit_fails_the_run() {
    let master = |child: &str| shell(&format!("{child}; sleep 999"), RUNNING);
    run(&master(NIL_POINTER), "").0.expect(1).says("reported: panic");
    run(&master(NIL_POINTER), "host_option_defaults: { allow: [{ crash: true }] }").0.expect(0);
    let asserts = master("python3 -c \"assert False\"");
    run(&asserts, "").0.expect(1).says("reported: AssertionError");
    run(&asserts, "host_option_defaults: { allow: [{ program: python3, crash: true }] }")
        .0
        .expect(0);
}

#[test]
fn a_wrapper_that_may_exit_hides_no_assertion_of_its_child() {
    let wrapper = |then: &str| {
        let script = format!("mkdir old || exec sleep 999; python3 -c \"assert False\"; {then}");
        run(&shell(&script, &format!("restart: on_failure, {RUNNING}")), MAY_EXIT).0
    };
    for then in ["exit 3", "sleep 5; exit 3", "sleep 5; cat missing || exit 3", "exec false"] {
        wrapper(then).expect(1).says("AssertionError");
    }
}

#[test]
fn a_server_is_not_blamed_for_the_assertion_of_a_probe() {
    let keys = format!("restart: on_failure, {RUNNING}");
    let probe = r#"ready: { run: 'python3 -c "import os; assert os.path.exists(\"up\")"' }"#;
    let script = "mkdir old && sleep 3 && exit 1; touch up; sleep 999";
    run(&shell(script, &format!("{keys}, {probe}")), MAY_EXIT).0.expect(0);
}

#[test]
fn no_cleanup_hides_an_assertion() {
    let keys = format!("restart: on_failure, {RUNNING}");
    let server = r#"mkdir old || exec sleep 999; python3 -c "assert False" 2> /dev/null"#;
    for then in ["exit 1", "cat missing; exit 3", "rm pid; exit 1", "rm pid 2> /dev/null; exit 1"] {
        let (ended, _) = run(&shell(&format!("{server}; {then}"), &keys), MAY_EXIT);
        ended.expect(1).says("reported: AssertionError");
    }
}

/// The first seven are steps, and the last three have lost a daemon. Only the scenario can tell.
#[test]
fn a_step_that_may_have_lost_a_daemon_is_run_again_unless_it_runs_once() {
    let (save, quit) = ("until echo x > f; do sleep 1; done", "sleep 0.2; exit 0");
    for (script, starts) in [
        ("(sleep 0.1; echo x > f) & wait; sleep 0.5".into(), "00 05"),
        ("(echo x > f); sleep 0.5".into(), "00 05"),
        ("(echo x > f) | sleep 0.5".into(), "00 05"),
        ("(echo x > f) & sleep 0.5 & wait".into(), "00 05"),
        ("(echo x > f || exit 1) & wait".into(), "00 05"),
        (format!("sleep 1 & {save}; sleep 1; wait"), "00 06"),
        (format!("({save}) & sleep 8; wait"), "00 08"),
        ("(echo x > f && sleep 999; exit 0) & sleep 0.5".into(), "00 05"),
        (
            format!("(echo x > f && sleep 999; {quit}) & sleep 0.1; echo 1 > pid; sleep 0.5"),
            "00 05",
        ),
        (format!("( ( (echo x > f); exit) && sleep 999; {quit}) & sleep 0.5"), "00 05"),
    ] {
        for (keys, starts) in [("", starts), ("runs: once", "00")] {
            let faults = "faults: [{ do: disk_full, at: 0s, for: 5s }]";
            let (ended, said) = run(&shell(&format!("date +%S; {script}"), keys), faults);
            ended.expect(0);
            assert_eq!(said, starts, "{script}");
        }
    }
}

#[test]
fn the_default_recovery_time_holds_once_nothing_is_wrong() {
    let keys = format!("ready: {{ prints: up }}, {RUNNING}");
    let after = |seconds, fault: &str| {
        let server = shell(&format!("mkdir old || sleep {seconds}; echo up; sleep 999"), &keys);
        let hosts =
            format!("{server}, peer: {{ processes: [{{ path: sleep, args: '999', {RUNNING} }}] }}");
        run(&hosts, &format!("faults: [{{ do: restart, at: 10s, hosts: db }}, {fault}]")).0
    };
    after(59, "").expect(0);
    after(61, "").expect(1).says("ready again too late");
    for fault in ["kill", "crash", "disk_full", "link, loss: 0.5"] {
        let lasting = |time| format!("{{ do: {fault}, hosts: peer, at: 5s, for: {time} }}");
        after(200, &lasting("100s")).expect(0);
        after(200, &lasting("20s")).expect(1).says("ready again too late");
    }
}

#[test]
fn a_defect_is_not_excused_for_being_reported_where_nobody_looks() {
    let twice = "import ctypes as c; l = c.CDLL(None); l.malloc.restype = c.c_void_p; p = c.c_void_p(l.malloc(9)); l.free(p); l.free(p)";
    for place in ["/dev/null", "&-"] {
        let after_error = |code: &str| {
            let script = format!(
                "exec sh -c ''echo x > f && exec sleep 999; python3 -c \"$0\"'' \"{code}\" 2>{place}"
            );
            run(&shell(&script, RUNNING), "faults: [{ do: disk_full, at: 0s, for: 5s }]").0
        };
        after_error(twice).expect(1).says("double free");
        after_error("import os; os.abort()").expect(0);
    }
    for place in ["2> /dev/null", "2> errors"] {
        let with_policy = |code: &str| {
            let script =
                format!("mkdir old || exec sleep 999; python3 -c \"{code}\" {place}; exit 3");
            run(&shell(&script, &format!("restart: on_failure, {RUNNING}")), MAY_EXIT).0
        };
        with_policy("assert False").expect(1).says("AssertionError");
        with_policy("raise ConnectionError").expect(0);
    }
}
