//! A server's failure is judged alike behind any entry point, and whatever later ends that.

use tidelock_tests::Bench;
use tidelock_tests::contract::Ruling::{self, Asks, Fails, Passes};
use tidelock_tests::services::Script;

const RUNNING: &str = "ready: { port: 7000 }, expected_final_state: running";
const SHUT_DOWN: &str = "ready: { port: 7000 }, shutdown_time: 30s, may_exit: true, \
                         expected_final_state: { signaled: SIGTERM }";
const VERSIONS: &str = "versions: { next: { environment: { V: '2' } } }";

/// A command that listens, does `work` in its first start, and sleeps.
fn server(work: &str) -> String {
    let listen = "$s = IO::Socket::INET->new(LocalPort => 7000, Listen => 1, ReuseAddr => 1)";
    format!("perl -MIO::Socket -e '{listen}; if (time % 60 < 9) {{ {work} }} sleep 999 while 1'")
}

/// Shows `look` a script with this `text` under each way to stop it at 30 s.
fn for_each_stop(stops: &[&str], text: &str, look: impl Fn(Script)) {
    for &stop in stops {
        let fault = format!("faults: [{{ at: 30s, do: {stop} }}]");
        let (process, rest) = if stop == "shutdown" { (SHUT_DOWN, "") } else { (RUNNING, &*fault) };
        look(Script { process, rest, host: VERSIONS, ..Script::of(text) });
    }
}

fn after_each(stops: &[&str], text: &str, code: i32) {
    for_each_stop(stops, text, |script| {
        let ended = script.run();
        assert_eq!(ended.code, Some(code), "{}: {text}: {ended:?}", script.rest);
    });
}

fn ruling_after_each(stops: &[&str], text: &str, expected: Ruling) {
    for_each_stop(stops, text, |script| {
        assert_eq!(script.ruling(), expected, "{}: {text}", script.rest)
    });
}

const GRACEFUL: [&str; 3] = ["shutdown", "kill, signal: SIGTERM, for: 5s", "upgrade, to: next"];

#[test]
fn no_later_stop_excuses_a_child_that_nobody_has_waited_for() {
    for (work, code) in [("", 0), ("sleep 3; exit 3", 1), ("alarm 3", 1)] {
        let text = format!("{} & exec sleep 1d", server(work));
        after_each(&[&GRACEFUL[..], &["restart", "crash, for: 5s"]].concat(), &text, code);
    }
}

#[test]
fn no_later_stop_excuses_a_worker_whose_parent_has_become_another_program() {
    for (status, code) in [(0, 0), (3, 1)] {
        let text =
            format!("perl -e 'sleep 3; exit {status} if time % 60 < 9' & exec {}", server(""));
        after_each(&[&GRACEFUL[..], &["restart", "crash, for: 5s"]].concat(), &text, code);
    }
    let patient = server("fork or exit 3; sleep 40; wait");
    ruling_after_each(&["restart", "crash, for: 5s"], &format!("exec {patient}"), Asks);
}

#[test]
fn a_parent_that_is_killed_before_it_could_wait_excuses_all_but_a_server() {
    let late = "select undef, undef, undef, 29.5; exit 3";
    let with_helper = server(&format!("fork or do {{ {late} }}"));
    for (command, expected) in [(with_helper, Passes), (server(late), Fails)] {
        let text = format!("{command} & exec sleep 1d");
        ruling_after_each(&["restart", "crash, for: 5s"], &text, expected);
    }
}

#[test]
fn a_writer_whose_reader_has_had_enough_is_no_failure_though_nobody_waits_for_it() {
    let text = format!("exec {} < <(yes)", server("close STDIN"));
    after_each(&GRACEFUL, &text, 0);
}

#[test]
fn a_server_is_judged_by_its_answer_to_a_signal_that_its_script_has_passed_on() {
    let behind_trap = |answer: &str| {
        let server = server(&format!("$SIG{{TERM}} = sub {{ {answer} }}"));
        format!("trap 'kill $!; exit 0' TERM; {server} & wait")
    };
    after_each(&GRACEFUL, &behind_trap("sleep 2; exit 0"), 0);
    after_each(&GRACEFUL, &behind_trap("sleep 2; exit 3"), 1);
    after_each(&["shutdown"], &behind_trap("sleep 999"), 1);
}

#[test]
fn a_server_that_ignores_its_shutdown_fails_behind_any_script() {
    for front in ["", "cd . &&", "sleep 1d |"] {
        for (work, code) in [("", 0), ("$SIG{TERM} = IGNORE", 1)] {
            let text = format!("{front} {} &", server(work));
            let process = "ready: { port: 7000 }, shutdown_time: 30s";
            Script { process, ..Script::of(&text) }.run().expect(code);
        }
    }
}

#[test]
fn sigstop_stops_the_server_behind_a_script_until_the_kill_ends() {
    let text = format!("{}; exit", server("$| = 1; sleep 15; print time % 60"));
    let rest = "faults: [{ do: kill, signal: SIGSTOP, at: 10s, for: 20s }]";
    assert_eq!(Script { process: RUNNING, rest, ..Script::of(&text) }.prints(0), "30");
}

#[test]
fn no_parent_hears_of_its_childs_stop_by_a_fault() {
    let rest = "faults: [{ do: kill, signal: SIGSTOP, at: 10s, for: 5s }]";
    let scenario = Script { rest, ..Script::of("set -m; sleep 20 & sleep 1; fg %1") }.scenario();
    for seed in 1..=12 {
        Bench::default().run(&scenario, "run", &format!("--seed {seed}")).expect(0);
    }
}

#[test]
fn a_script_that_goes_on_hides_no_failure_of_its_server() {
    let hung_up = "socketpair A, B, 1, 1, 0; close B; syswrite A, 1";
    for (work, code) in [("", 0), ("exit 3", 1), (hung_up, 1)] {
        let server = server(&format!("$SIG{{HUP}} = sub {{}}; sleep 2; sleep 2; {work}"));
        for script in [
            "SERVER & sleep 1; kill -HUP $!; sleep 1d; :",
            "SERVER & sleep 1; kill $!; wait; SERVER & sleep 1d; :",
            "sleep 1d | SERVER & sleep 1d; :",
            "exec > >(tee log); SERVER & exec sleep 1d",
        ] {
            let text = script.replace("SERVER", &server);
            let ended = Script { process: RUNNING, ..Script::of(&text) }.run();
            assert_eq!(ended.code, Some(code), "{text}: {ended:?}");
        }
    }
}

#[test]
fn a_file_that_a_server_may_do_without_is_asked_about() {
    ruling_after_each(&["pause, for: 1s"], &format!("exec {} < <(cat missing)", server("")), Asks);
}

#[test]
fn an_upgrade_does_not_blame_the_daemon_of_a_step_for_killing_it() {
    let rest = "faults: [{ do: upgrade, to: next, at: 10s }]";
    Script { process: "runs: once", host: VERSIONS, rest, ..Script::of("sleep 1d &") }
        .run()
        .expect(0);
}

/// Whether the last of the script's faults has struck, in a run that passes.
fn strikes(script: Script) -> bool {
    let bench = Bench::default();
    bench.run(&script.scenario(), "run", "").expect(0);
    let manifest = bench.json("run/manifest.json");
    manifest["sometimes"].as_object().unwrap().values().next_back().unwrap() == true
}

#[test]
fn a_kill_has_struck_only_if_it_was_felt() {
    for (faults, has_struck) in [
        ("{ do: kill, signal: SIGTERM, at: 10s, for: 5s }", true),
        ("{ do: kill, signal: SIGINT, at: 10s, for: 5s }", false),
        ("{ do: crash, at: 5s, for: 20s }, { do: kill, at: 10s, for: 5s }", false),
        ("{ do: crash, at: 5s, for: 20s }, { do: restart, at: 10s }", false),
        ("{ do: crash, at: 5s, for: 20s }, { do: kill, at: 10s, for: 25s }", true),
    ] {
        let rest = &format!("faults: [{faults}]");
        assert_eq!(strikes(Script { rest, ..Script::of("sleep 1d &") }), has_struck, "{faults}");
    }
}

#[test]
fn an_upgrade_has_struck_only_once_its_new_version_is_ready() {
    let text = format!("[ $V ] && sleep 9; exec {}", server("$SIG{TERM} = sub { sleep 9; exit }"));
    for (at, has_struck) in [(30, true), (45, false), (55, false)] {
        let rest = &format!("faults: [{{ do: upgrade, to: next, hosts: db, at: {at}s }}]");
        let (other_hosts, general) =
            ("client: { processes: [{ path: sleep, args: '59' }] }", "stop_after: client");
        let script =
            Script { text: &text, process: RUNNING, host: VERSIONS, other_hosts, general, rest };
        assert_eq!(strikes(script), has_struck, "{at}");
    }
}

#[test]
fn an_upgrade_has_not_struck_if_a_shutdown_keeps_its_version_from_running() {
    let text = "trap 'sleep 9; exit 0' TERM; echo up; sleep 1d & wait";
    let rest = "faults: [{ do: upgrade, to: next, at: 20s }]";
    for (at, has_struck) in [(45, true), (25, false), (15, false), (5, false)] {
        let process = &format!("ready: {{ prints: up }}, shutdown_time: {at}s");
        let script = Script { process, host: VERSIONS, rest, ..Script::of(text) };
        assert_eq!(strikes(script), has_struck, "{at}");
    }
}

#[test]
fn a_server_answers_the_signal_that_its_script_has_sent_it() {
    for (status, code) in [(130, 0), (3, 1)] {
        let server = server(&format!("$SIG{{INT}} = sub {{ sleep 2; exit {status} }}"));
        after_each(&GRACEFUL, &format!("trap 'kill -INT $!; exit 0' TERM; {server} & wait"), code);
    }
}

#[test]
fn a_server_may_give_up_before_its_filter_has_printed_why() {
    let rest = "faults: [{ do: disk_full, at: 10s, for: 4s, files: data }]";
    for (words, code) in [("$!", 0), ("a record is missing", 1)] {
        let server = server(&format!(
            "open F, q(>data); sleep 1 while syswrite F, 1 x 4096; syswrite STDOUT, qq({words}\\n); syscall 231, 1"
        ));
        let text = &format!("{server} | while read -r line; do sleep 0.01; echo $line; done");
        Script { process: RUNNING, rest, ..Script::of(text) }.run().expect(code);
    }
}

#[test]
fn a_scripts_allowance_covers_only_the_status_that_it_passes_on() {
    let process = &format!("{RUNNING}, restart: on_failure");
    let (allow, general) = ("allow: [{ program: bash, exit: 3 }]", "stop_at_first_failure: true");
    for (then, host, code, words) in [
        ("exit", allow, 0, "up up"),
        ("sleep 1d", allow, 1, "up"),
        ("sleep 20; echo late; sleep 1d", "", 1, "up late"),
    ] {
        let text = &format!("echo up; {}; {then}", server("sleep 10; exit 3"));
        assert_eq!(Script { process, host, general, ..Script::of(text) }.prints(code), words);
    }
}

#[test]
fn a_guest_that_continues_a_stopped_script_continues_its_children() {
    let scenario = "general: { stop_time: 20s }
hosts:
  db:
    processes:
      - { path: bash, args: [-c, 'sleep 10; :'] }
      - { path: sh, args: [-c, 'kill -CONT -1'], start_time: 7s }
faults: [{ do: kill, process: bash, signal: SIGSTOP, at: 5s, for: 100s }]
checks: [{ deadline: 15s }]";
    Bench::default().run(scenario, "run", "").expect(0);
}

#[test]
fn a_scripts_allowance_covers_no_other_daemon() {
    let host = "allow: [{ program: bash, exit: 1 }]";
    for (status, code) in [(0, 0), (1, 1)] {
        let text = &format!("(perl -e 'sleep 2; exit {status}' &); sleep 20; exit 1");
        Script { host, ..Script::of(text) }.run().expect(code);
    }
}

#[test]
fn data_in_a_scripts_pipe_is_no_last_word() {
    let rest = "faults: [{ do: disk_full, at: 10s, for: 4s, files: data }]";
    for (words, cleanup, code) in [
        ("cannot write: $!", "sleep 0.01; rm -f $(dirname /tmp/pid)/lock", 0),
        ("fatal: a record is missing", "n=$(cat old | wc -l)", 1),
    ] {
        let text = &format!(
            "set -e; trap '{cleanup}' EXIT; echo No space left on device > old
            perl -e 'open F, q(>data); sleep 1 while syswrite F, 1 x 4096; warn qq({words}\\n); exit 1'"
        );
        let process = "expected_final_state: running";
        Script { process, rest, ..Script::of(text) }.run().expect(code);
    }
}

#[test]
fn a_tools_answer_is_no_failure_though_nobody_waits_for_it() {
    for (script, expected) in [
        ("(sleep 2; [ -f seed ] && cat seed) & exec SERVER", Asks),
        ("(sleep 2; grep -q seed /etc/hosts && cat seed) & exec SERVER", Passes),
        ("timeout 5 sleep 1d & exec SERVER", Passes),
        ("exec SERVER < <(sleep 1; grep -hs . conf.d/*; exit)", Asks),
        ("(sleep 2; cd missing && sleep 1d) & exec SERVER", Asks),
        ("(perl -e 'sleep 2; exit 1' && echo loaded) & exec SERVER", Asks),
        ("timeout 5 perl -e 'sleep 2; exit 1' & exec SERVER", Asks),
    ] {
        ruling_after_each(
            &["shutdown", "pause, for: 1s"],
            &script.replace("SERVER", &server("")),
            expected,
        );
    }
}

#[test]
fn a_filter_that_repeats_the_sign_and_fails_is_not_blamed_outright() {
    let text = "(echo up; sleep 1d) > log & sleep 1; grep -hs up log log.1; wait";
    let process = "ready: { prints: up }, expected_final_state: running";
    assert_eq!(Script { process, ..Script::of(text) }.ruling(), Asks);
}

#[test]
fn an_upgrade_has_struck_though_its_last_host_has_nothing_left_to_run() {
    let other_hosts =
        &format!("step: {{ {VERSIONS}, processes: [{{ path: sleep, args: 1s, runs: once }}] }}");
    let rest = "faults: [{ do: upgrade, to: next, at: 20s }]";
    let text = &server("");
    assert!(strikes(Script {
        process: RUNNING,
        host: VERSIONS,
        other_hosts,
        rest,
        ..Script::of(text)
    }));
}

#[test]
fn a_shells_trace_hides_no_complaint() {
    for shell in ["bash", "dash"] {
        let text = &format!("exec {shell} -xc '(sleep 2; cd missing && sleep 1d) & exec sleep 1d'");
        Script { process: "expected_final_state: running", ..Script::of(text) }.run().expect(1);
    }
}

#[test]
fn a_worker_that_has_printed_the_sign_is_judged_whatever_runs_beside_it() {
    let process = "ready: { prints: up }, expected_final_state: running";
    for (other, work) in [(&*server(""), "sleep 5"), ("sleep 1d", "")] {
        let text =
            &format!("{other} & sleep 1; perl -le '$| = 1; print q(up); {work}; exit 1'; wait");
        Script { process, ..Script::of(text) }.run().expect(1);
    }
}

#[test]
fn a_helpers_complaint_counts_however_it_begins() {
    let text = "exec bash -c '(sleep 2; cd missing) & exec sleep 1d' +name";
    Script { process: "expected_final_state: running", ..Script::of(text) }.run().expect(1);
}

#[test]
fn a_server_is_told_to_end_though_su_tells_only_its_shell() {
    let rest = "faults: [{ do: kill, signal: SIGTERM, at: 30s, for: 9s }]";
    for (status, code) in [(0, 0), (3, 1)] {
        let server = server(&format!("$SIG{{TERM}} = sub {{ print q(bye); exit {status} }}"));
        let text = &format!("exec su -s /bin/sh nobody -c \"{}; :\"", server.replace('$', "\\$"));
        let script = Script { process: RUNNING, host: "user: root", rest, ..Script::of(text) };
        assert_eq!(script.prints(code), "bye");
    }
}

#[test]
fn what_goes_to_a_copy_of_stderr_is_heard() {
    let rest = "faults: [{ do: disk_full, at: 10s, for: 4s, files: data }]";
    for (words, code) in [("write: $!", 0), ("a record is missing", 1)] {
        let text = &format!(
            "exec perl -e 'open F, q(>data); sleep 1 while syswrite F, 1 x 4096; $said = qq({words}\\n);
            open E, q(>&STDERR); syswrite E, $said; exit 1' 2<> /dev/null"
        );
        let process = "expected_final_state: running";
        Script { process, rest, ..Script::of(text) }.run().expect(code);
    }
}

#[test]
fn a_server_is_judged_by_its_answer_though_it_ends_before_its_script() {
    for (status, code) in [(0, 0), (143, 0), (3, 1)] {
        let server = server(&format!("$SIG{{TERM}} = sub {{ exit {status} }}"));
        after_each(&GRACEFUL, &format!("trap 'kill $!; wait; exit 0' TERM; {server} & wait"), code);
    }
}

#[test]
fn a_filter_of_a_clients_output_may_find_nothing() {
    for (text, code) in [
        ("echo fine | tee >(grep ERROR > errors)", 0),
        // A subshell that outlives its parent shares no tool's entry.
        ("sleep 1 2> >(grep -v noise | grep -v more >&2)", 1),
        ("sleep 1 2> >(grep -v noise | grep -v more >&2 || true)", 0),
        ("echo fine | tee >(diff - /etc/hosts > changes)", 1),
        ("sleep 1 2> >(grep ERROR > missing/errors)", 1),
        ("echo fine | tee >(sort | grep ERROR > errors)", 1),
        ("echo fine | tee >(sort | grep ERROR > errors || true)", 0),
        ("echo fine | tee >(diff - /etc/hosts > changes; exit)", 1),
        ("echo fine | tee >(read line; sleep 1; exit 1)", 1),
        ("sleep 5 | (echo fine | grep -q ERROR; sleep 9; exit 1) &", 1),
    ] {
        assert_eq!(Script::of(text).run().code, Some(code), "{text}");
    }
}

#[test]
fn a_helper_that_its_script_has_told_to_end_may_take_its_time() {
    for (status, code) in [(143, 0), (3, 1)] {
        let helper = server(&format!("$SIG{{TERM}} = sub {{ sleep 3; exit {status} }}"));
        Script::of(&format!("{helper} & sleep 5; kill $!")).run().expect(code);
    }
}

#[test]
fn a_server_whose_sign_a_relay_prints_is_judged_as_without_that() {
    let shapes = [
        "SERVER | tee log",
        "SERVER 2> >(cat) >&2; sleep 9",
        "SERVER | sed -u 's/^/db: /' | tee log",
        "SERVER | (sleep 5; cat)",
        "exec > >(tee log); SERVER; echo cleaned",
    ];
    for (work, code) in [("sleep 2", 0), ("sleep 2; exit 3", 1), ("exit 3", 1)] {
        for shape in shapes {
            let server = format!("perl -e '$| = 1; print q(u); print qq(p\\n); {work}'");
            let text = &shape.replace("SERVER", &server);
            let ended = Script { process: "ready: { prints: up }", ..Script::of(text) }.run();
            assert_eq!(ended.code, Some(code), "{text}: {ended:?}");
        }
    }
}

#[test]
fn a_command_whose_sign_no_relay_prints_is_not_blamed_outright() {
    let failing = "perl -le 'print q(up); exit 1'";
    for before in ["STATUS | grep -q up", "said=$(STATUS)", "STATUS | cat > file"] {
        let text = &format!("{}; echo up | tee log", before.replace("STATUS", failing));
        assert_eq!(Script { process: "ready: { prints: up }", ..Script::of(text) }.ruling(), Asks);
    }
}

#[test]
fn a_fork_may_answer_its_parents_parting_signal_only_inside_the_handler() {
    let (parts, lingers) = ("kill USR1, $child", "kill USR1, $child; sleep 3");
    // Perl runs a handler in `%SIG` only after the real one has returned.
    let (deferred, real) =
        ("$SIG{USR1} = $answer", "sigaction SIGUSR1, POSIX::SigAction->new($answer)");
    for (handler, answer, parent, expected) in [
        (real, "_exit 255", parts, Passes),
        (real, "_exit 255", "kill USR1, $child; select undef, undef, undef, 0.1", Passes),
        (deferred, "exit 255", parts, Asks),
        (deferred, "exit 255", "kill USR1, $child; select undef, undef, undef, 0.1", Asks),
        (deferred, "exit 255", lingers, Asks),
        (deferred, "sleep 3; exit 255", parts, Asks),
        (deferred, "kill SEGV, $$", parts, Fails),
    ] {
        let text = &format!(
            "perl -MPOSIX -e '$answer = sub {{ {answer} }}; {handler}; $child = fork or sleep 99; sleep 5; {parent}'; sleep 9"
        );
        assert_eq!(Script::of(text).ruling(), expected, "{text}");
    }
}

#[test]
fn a_filter_may_lose_its_reader_and_a_server_may_not() {
    for (writer, code) in
        [("tail -f log", 0), ("yes up", 0), ("perl -le '$| = 1; print q(up) while sleep 1'", 1)]
    {
        let text = &format!(
            "echo up > log; ({writer} &) | grep -q up; sleep 3; echo more >> log; sleep 3"
        );
        assert_eq!(Script::of(text).run().code, Some(code), "{text}");
    }
}

#[test]
fn each_listener_beside_a_probe_may_be_the_server() {
    let process = "ready: { run: [bash, -c, ': > /dev/tcp/127.0.0.1/7000'] }";
    let tool = server("sleep 5; exit 1").replace("7000", "7001");
    for (before, status, expected) in
        [("", 0, Passes), ("", 3, Asks), (&format!("{tool} &"), 0, Asks)]
    {
        let text =
            &format!("{before} {}; wait; echo cleaned", server(&format!("sleep 9; exit {status}")));
        assert_eq!(Script { process, ..Script::of(text) }.ruling(), expected, "{text}");
    }
}

#[test]
fn a_worker_that_dies_soon_after_its_sign_is_no_status_command() {
    let process = "ready: { prints: up }, expected_final_state: running";
    for (other, work) in
        [("", "select undef, undef, undef, 0.5"), ("", "warn q(lost)"), ("exit", ""), ("", "")]
    {
        let worker = format!("perl -le '$| = 1; print q(up); {work}; exit 1'");
        let text = &format!("{} & sleep 1; {worker}; sleep 1d", server(other));
        assert_eq!(Script { process, ..Script::of(text) }.run().code, Some(1), "{text}");
    }
}

#[test]
fn a_script_may_end_what_runs_beside_its_server_as_it_likes() {
    let listener = server("$SIG{TERM} = sub { exit 1 }").replace("7000", "7001");
    for side in [&*listener, "(while :; do perl -e '$SIG{TERM} = sub { exit 1 }; sleep 99'; done)"]
    {
        let text = format!(
            "{side} & side=$!; {} & trap 'kill $side $!; wait; exit 0' TERM; wait",
            server("")
        );
        after_each(&GRACEFUL[1..], &text, 0);
    }
}

#[test]
fn a_request_that_a_daemon_has_survived_excuses_no_other_signal() {
    let daemon = server("$SIG{QUIT} = sub {}");
    let text = &format!(
        "({daemon} & it=$!; sleep 1; kill -QUIT $it; (sleep 30; kill -9 $it) &); exec sleep 1d"
    );
    Script { process: RUNNING, ..Script::of(text) }.run().expect(1);
}
