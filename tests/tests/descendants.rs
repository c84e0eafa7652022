//! Which failures of descendants pass, which fail the run, and which it asks about. Whenever a run doesn't pass,
//! the same run with the entries that it prints must.

use serde_json::Value;
use tidelock_tests::Bench;
use tidelock_tests::contract::Ruling::{self, Asks, Fails, Passes};
use tidelock_tests::contract::{RUNS_ON, check, ruling_in};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::services::Script;

const PORT: &str = "ready: { port: 7000 }, expected_final_state: running";
const PRINTS: &str = "ready: { prints: up }, expected_final_state: running";
const LISTEN: &str = "$s = IO::Socket::INET->new(LocalPort => 7000, Listen => 1, ReuseAddr => 1)";

/// A command that listens, and then does `work`.
fn server(work: &str) -> String {
    format!("perl -MIO::Socket -e '$| = 1; {LISTEN}; {work}'")
}

/// Each case has a script of Bash, and the keys of its process.
#[track_caller]
fn check_scripts(cases: &[(&str, &str, Ruling)]) {
    check(cases.iter().map(|&(text, process, expected)| {
        (format!("{text} ({process})"), Script { process, ..Script::of(text) }.ruling(), expected)
    }));
}

#[test]
fn a_failure_that_nobody_collects_is_asked_about_whatever_it_wrote() {
    let popen = |then| {
        format!(
            "exec python3 -c 'import os, time; it = os.popen(\"exit 128\"); it.read(); {then} time.sleep(99)'"
        )
    };
    check_scripts(&[
        ("(sleep 2; echo no seed >&2; exit 1) & exec sleep 99", RUNS_ON, Asks),
        (
            "(sleep 2; grep -q seed /etc/hosts || { echo no seed >&2; exit 1; }) & exec sleep 99",
            RUNS_ON,
            Asks,
        ),
        ("(sleep 2; grep -q seed /etc/hosts && cat seed) & exec sleep 99", RUNS_ON, Passes),
        ("set -x; (sleep 2; grep -q seed /etc/hosts && cat seed) & exec sleep 99", RUNS_ON, Passes),
        ("(sleep 2; [ -f seed ] && cat seed) & exec sleep 99", RUNS_ON, Asks),
        ("set -x; (sleep 2; [ -f seed ] && cat seed) & exec sleep 99", RUNS_ON, Asks),
        (&popen(""), RUNS_ON, Asks),
        (&popen("it.close();"), RUNS_ON, Passes),
    ]);
}

#[test]
fn a_fork_may_exit_as_it_likes_only_inside_the_handler_of_an_ancestors_signal() {
    let forks = |handler: &str, then: &str| {
        format!(
            "perl -MPOSIX -e 'sigaction SIGUSR1, POSIX::SigAction->new(sub {{ {handler} }});
             if ($child = fork) {{ sleep 1; kill USR1, $child; exit 0 }} sleep 9; {then}'"
        )
    };
    check_scripts(&[
        (&forks("_exit 255", ""), "", Passes),
        (&forks("", "warn q(fatal: no data); exit 3"), "", Asks),
        (&forks("", "exit 0"), "", Passes),
    ]);
}

#[test]
fn whoever_writes_the_line_of_ready_is_a_server() {
    let shapes = [
        "mkfifo log; cat log & SERVER > log; sleep 1d",
        "touch log; tail -F log & SERVER >> log; sleep 1d",
        "mkfifo log; cat log & SERVER 3> log >&3; sleep 1d",
        "exec > >(tee log); echo up; SERVER; sleep 1d",
        "sleep 1d & SERVER; wait",
    ];
    for (work, expected) in [("exit 0", Passes), ("exit 1", Asks)] {
        let writer = format!("perl -le '$| = 1; print q(up); sleep 3; {work}'");
        let scripts = shapes.map(|shape| shape.replace("SERVER", &writer));
        check_scripts(&scripts.each_ref().map(|text| (text.as_str(), PRINTS, expected)));
    }
}

#[test]
fn only_the_holder_of_the_ready_port_is_blamed_outright() {
    let (dies, side) =
        (server("sleep 3; exit 3"), server("sleep 3; exit 3").replace("7000", "7001"));
    let probe = "ready: { run: [test, -e, /tmp/ok] }, expected_final_state: running";
    let local = "perl -MIO::Socket -e '$s = IO::Socket::UNIX->new(Local => q(socket), Listen => 1); exit 3'";
    let forked = server("fork and exit; sleep 3; exit 3");
    check_scripts(&[
        (&format!("{dies}; sleep 1d"), PORT, Fails),
        (&format!("timeout 1d {dies} | cat; sleep 1d"), PORT, Fails),
        (&format!("{forked}; sleep 1d"), PORT, Fails),
        (&format!("{dies}; sleep 1d"), RUNS_ON, Asks),
        (&format!("{local}; sleep 1d"), RUNS_ON, Asks),
        (&format!("{side} & touch /tmp/ok; wait $! || sleep 1d"), probe, Asks),
        (&format!("{side} & {}; sleep 1d", server("sleep 99")), PORT, Passes),
    ]);
}

#[test]
fn a_script_cannot_drop_the_failure_of_a_real_server() {
    let redis = "redis-server --port 7000; echo cleaned";
    check_scripts(&[
        (&format!("echo rubbish > dump.rdb; {redis}"), "", Asks),
        (&format!("(sleep 2; redis-cli -p 7000 shutdown) & {redis}"), "", Passes),
    ]);
}

#[test]
fn a_built_in_entry_is_for_the_installed_file_and_not_for_a_name() {
    let own = "printf '#!/bin/sh\\nexit 1' > test; chmod +x test";
    let after = |command: &str| {
        format!("{own}; ln -s /usr/bin/false grep; (sleep 1; exec {command}) & exec sleep 1d")
    };
    check_scripts(&[
        (&after("/usr/bin/test -f seed"), RUNS_ON, Passes),
        (&after("which missing"), RUNS_ON, Passes),
        (&after("busybox grep -q seed /etc/hosts"), RUNS_ON, Passes),
        (&after("./test"), RUNS_ON, Asks),
        (&after("./grep"), RUNS_ON, Asks),
        (&after("-a grep false"), RUNS_ON, Asks),
        (&after("busybox false grep"), RUNS_ON, Asks),
    ]);
    for (path, files) in
        [("/scenario/test", ""), ("/usr/bin/test", "files: { /usr/bin/test: { bind: test } }")]
    {
        let bench = Bench::default();
        std::fs::copy("/usr/bin/false", bench.path("test")).unwrap();
        let text = &after(path);
        let scenario = Script { process: RUNS_ON, host: files, ..Script::of(text) }.scenario();
        assert_eq!(ruling_in(&bench, &scenario), Asks, "{path}");
    }
}

#[test]
fn the_tools_of_an_image_are_installed_files() {
    let bench = Bench::default();
    let mut layer = Layer::default();
    layer.file("bin/busybox", 0o755, 0, std::fs::read("/bin/busybox").unwrap());
    layer.link("bin/sh", "busybox").link("bin/sleep", "busybox").link("bin/grep", "busybox");
    layer.hard_link("bin/test", "bin/busybox").link("bin/false", "busybox");
    bench.write("tools.tar", save("tools", &[layer.finish()], Value::Object(Default::default())));
    for (command, expected) in
        [("/bin/grep -q a /dev/null", Passes), ("/bin/test -f seed", Passes), ("/bin/false", Asks)]
    {
        let args =
            serde_json::json!(["-c", format!("(sleep 1; exec {command}) & exec /bin/sleep 99")]);
        let host =
            format!("image: tools.tar, processes: [{{ path: /bin/sh, args: {args}, {RUNS_ON} }}]");
        let scenario = format!("general: {{ stop_time: 9s }}\nhosts: {{ db: {{ {host} }} }}");
        assert_eq!(ruling_in(&bench, &scenario), expected, "{command}");
    }
}

#[test]
fn a_dropped_status_is_named_and_strict_children_asks_about_it() {
    for text in ["perl -e 'exit 3' | tee log", "perl -e 'exit 3' & wait"] {
        let named = "allowed once: db/perl: exited with 3, which its parent collected";
        Script::of(text).run().expect(0).says(named);
        assert_eq!(Script { host: "strict_children: true", ..Script::of(text) }.ruling(), Asks);
    }
    let searches = Script::of("grep -q seed /etc/hosts; yes | head -1");
    let ended = Script { host: "strict_children: true", ..searches }.run().expect(0);
    ended.says("allowed once: a silent 1 from `grep`").says("allowed once: a filter's SIGPIPE");
}

#[test]
fn an_undecided_end_fails_its_sweep_and_keeps_its_trace() {
    let bench = Bench::default();
    bench.write("s.yaml", Script::of("(sleep 1; echo no seed; exit 3) &").scenario());
    let signature = "db: exited with 3: no seed could not be decided";
    bench.tidelock("sweep s.yaml --seeds 1..2 --jobs 2 --store store").expect(1).says(signature);
    for line in bench.tidelock("results store --json").stdout.lines() {
        assert_eq!(line.parse::<Value>().unwrap()["outcome"], "failed", "{line}");
    }
    bench.tidelock("fetch store --seed 2 --out kept").expect(0);
    bench.tidelock("trace syscalls kept").expect(0).says("exited with 3");
    assert_eq!(bench.json("kept/manifest.json")["failures"][0]["undecided"], true);
}

#[test]
fn a_question_does_not_end_the_run_early_and_no_entry_changes_the_life_cycle() {
    let script = Script::of("( (sleep 1; exit 3) & ); sleep 9; echo late");
    let script = Script { general: "stop_at_first_failure: true", ..script };
    assert_eq!((script.ruling(), script.prints(1)), (Asks, "late".into()));
    let client = Script::of("echo start; echo fine | tee >(sleep 1; grep ERROR) > /dev/null");
    assert_eq!(Script { process: "restart: on_failure", ..client }.prints(0), "start");
}

#[test]
fn a_pause_is_no_time_in_which_a_parent_could_have_waited() {
    let text = "exec perl -e 'fork or do { sleep 5; exit 3 if time % 60 < 9; exit }; sleep 99'";
    for (pause, expected) in [("at: 5.5s", Passes), ("at: 6.5s", Asks)] {
        for cut in ["", "{ do: crash, at: 20s }", "{ do: kill, at: 20s }"] {
            let rest = &format!("faults: [{{ do: pause, {pause} }}, {cut}]");
            let found = Script { process: RUNS_ON, rest, ..Script::of(text) }.ruling();
            assert_eq!(found, expected, "{rest}");
        }
    }
}

#[test]
fn a_command_of_a_start_script_may_answer_a_stop_as_it_likes_and_a_worker_may_not() {
    let command = "perl -e '$SIG{TERM} = sub { exit 1 }; sleep 5'";
    let rest = "faults: [{ do: restart, signal: SIGTERM, at: 2s }]";
    for (then, expected) in [(";", Passes), ("&", Asks)] {
        let text = &format!("{command} {then} {}; exit", server("sleep 99"));
        assert_eq!(Script { process: PORT, rest, ..Script::of(text) }.ruling(), expected, "{text}");
    }
}

#[test]
fn a_server_may_go_into_the_background() {
    let early =
        "perl -MIO::Socket -e 'fork and exit; sleep 1; $| = 1; LISTEN; print qq(up\\n); WORK'";
    let early = |work| early.replace("LISTEN", LISTEN).replace("WORK", work);
    let late = |work| server(&format!("fork and exit; {work}"));
    let probe =
        "ready: { run: [bash, -c, ': > /dev/tcp/127.0.0.1/7000'] }, expected_final_state: running";
    let always = &format!("{PORT}, restart: always");
    for (process, expected) in
        [(PORT, Passes), (PRINTS, Passes), (RUNS_ON, Asks), (probe, Asks), (always, Passes)]
    {
        check_scripts(&[(&early("sleep 99"), process, expected)]);
        for rest in ["kill, for: 1s", "kill, signal: SIGTERM, for: 1s", "restart", "crash, for: 1s"]
        {
            // The second comes before the next start's server has listened.
            let rest = &format!("faults: [{{ at: 9s, do: {rest} }}, {{ at: 10.5s, do: restart }}]");
            let text = &early("sleep 99");
            assert_eq!(
                Script { process, rest, ..Script::of(text) }.ruling(),
                expected,
                "{process} {rest}"
            );
        }
    }
    let text = &format!("echo start; {}", early("sleep 99"));
    assert_eq!(Script { process: always, ..Script::of(text) }.prints(0), "start up");
    check_scripts(&[
        (&late("sleep 99"), PORT, Asks),
        (
            &late("sleep 99"),
            "ready: { port: 7000 }, shutdown_time: 9s, expected_final_state: { signaled: SIGTERM }",
            Asks,
        ),
        ("redis-server --port 7000 --daemonize yes", PORT, Passes),
        (&late("sleep 9"), PORT, Fails),
        (&format!("sleep 1d & {}", early("sleep 9")), PRINTS, Fails),
        (&early("sleep 9; exit 3"), RUNS_ON, Fails),
    ]);
}

#[test]
fn a_helper_that_runs_on_does_not_stand_in_for_a_server_that_has_exited() {
    let (side, worker) =
        (server("sleep 99").replace("7000", "7001"), "perl -le '$| = 1; print q(up); sleep 9'");
    check_scripts(&[
        ("sleep 1d &", RUNS_ON, Fails),
        (&format!("{side} & exec {}", server("sleep 9")), PORT, Fails),
        (&format!("{side} & {}", server("sleep 9")), PORT, Fails),
        (&format!("{side} & sleep 1; exec {}", server("sleep 0")), RUNS_ON, Fails),
        (&format!("{side} & {worker}"), PRINTS, Fails),
        (&format!("{side} & {worker}"), RUNS_ON, Fails),
        (&format!("touch log; tail -F log & {worker} >> log"), PRINTS, Fails),
    ]);
}
