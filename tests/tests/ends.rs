//! The contract: which ends fail a run, what `allow` permits, and how failures are named and folded.

use serde_json::{Value, json};
use tidelock_tests::contract::Verdict::{End, Passed, Report};
use tidelock_tests::contract::{RUNS_ON, SHELLS, check, judge, python, verdict};
use tidelock_tests::{Bench, Ended};

/// A host's entry, with one shell. `keys` add to that process, and `rest` to the host.
fn shell(script: &str, keys: &str, rest: &str) -> String {
    format!("{{ processes: [{{ path: sh, args: {}, {keys} }}], {rest} }}", json!(["-c", script]))
}

fn scenario(hosts: &str) -> String {
    format!("general: {{ stop_time: 30s }}\nhosts: {{ {hosts} }}\n")
}

fn run(hosts: &str) -> Ended {
    Bench::default().run(&scenario(hosts), "run", "")
}

/// Each failure's signature, and the one that it follows from.
fn failures(text: &str) -> (Vec<(String, Value)>, Ended) {
    let bench = Bench::default();
    let ended = bench.run(text, "run", "").expect(1);
    let all = bench.json("run/manifest.json")["failures"].as_array().unwrap().clone();
    let pair = |failure: Value| {
        (failure["signature"].as_str().unwrap().into(), failure["follows"].clone())
    };
    (all.into_iter().map(pair).collect(), ended)
}

#[test]
fn a_restart_policy_excuses_no_death() {
    let deaths = ["raise RuntimeError", "raise ValueError", "raise OSError", "sys.exit", "print"];
    for policy in ["on_failure", "always"] {
        check(deaths.map(|death| {
            let script = format!("time.sleep(7); {death}('committed entry 7 is missing'); exit(3)");
            (script.clone(), python(&script, &format!("{RUNS_ON}, restart: {policy}"), ""), End)
        }));
    }
    assert_eq!(verdict("python3 /scenario/app.py", "exit(0)", ""), Passed);
    assert_eq!(verdict("sh /scenario/app.py", "kill $$", ""), End);
}

/// Each of these once passed, because its report was not found or seemed harmless.
#[test]
fn a_defect_that_is_unsaid_encrypted_or_quoted_fails_for_its_exit() {
    let caught = "import hashlib, socket, sys, traceback\ntry: assert False\n\
                  except Exception: text = traceback.format_exc()\n";
    let cases = [
        ("sys.exit('fatal error')", End),
        (
            "sealed = bytes(a ^ b for a, b in zip(text.encode(), hashlib.shake_128(b'key').digest(999)))\n\
             socket.socket(type=socket.SOCK_DGRAM).sendto(sealed, ('127.0.0.1', 12201)); sys.exit(1)",
            End,
        ),
        ("raise RuntimeError({'traceback': text})", Report),
        ("print('panic: a write was lost; last error: connection refused'); sys.exit(2)", Report),
    ];
    check(cases.map(|(end, expected)| {
        (end.into(), verdict("python3 /scenario/app.py", &format!("{caught}{end}"), ""), expected)
    }));
}

#[test]
fn an_assertion_that_a_framework_prints_and_goes_past_is_a_report() {
    let bench = Bench::default();
    let framework = "import traceback\ndef serve(handler):\n try: handler()\n except Exception: traceback.print_exc()";
    bench.write("framework.py", framework);
    let app = "import framework, time\ndef handle(): assert False, 'two leaders'\nframework.serve(handle); time.sleep(99)";
    bench.write("app.py", app);
    let hosts = format!("db: {}", shell("python3 -B /scenario/app.py", RUNS_ON, ""));
    assert_eq!(judge(&bench, &scenario(&hosts)), Report);
}

/// Each of these is right, and was once blamed by a guess. Now the entries that it prints settle it.
#[test]
fn a_right_program_that_prints_a_report_fails_until_that_is_allowed() {
    let old = r#"b'Traceback (most recent call last):\n  File "/scenario/app.py", line 3, in <module>\nAssertionError\n'"#;
    let scripts = [
        "try: 1 + ''\nexcept TypeError: traceback.print_exc()".into(),
        format!("open('log.1', 'wb', 0).write(gzip.decompress(gzip.compress({old})))"),
        format!(
            "logging.basicConfig(filename='log')\ntry: raise ConnectionError('the server said:\\n' + {old}.decode())\n\
             except ConnectionError: logging.exception('giving up')"
        ),
        "os.system('python3 -Sc \"assert False\"'); os.kill(os.getpid(), 15)".into(),
    ];
    check(scripts.map(|script: String| {
        let script = format!(
            "import gzip, logging, os, sys, time, traceback\n{script}\ntime.sleep(3); sys.exit('the peer is away')"
        );
        (script.clone(), verdict("python3 /scenario/app.py", &script, ""), Report)
    }));
}

#[test]
fn a_daemon_fails_the_run_by_any_failure_of_its_own() {
    let cases = [
        ("(sleep 2; exit 3) &", "", End),
        ("(sleep 2; exit 0) &", "", Passed),
        ("( (sleep 2; exit 3) & ); sleep 99", RUNS_ON, End),
        ("(sleep 2; exit 3) & sleep 99", RUNS_ON, Passed),
        ("sh -c 'sleep 2; kill -PIPE $$' &", "", End),
        ("sh -c 'sleep 2; kill -KILL $$' &", "", End),
        ("sleep 99 & sleep 1; kill $!", "", Passed),
        ("(trap 'exit 143' TERM; while sleep 0.5; do :; done) & sleep 1; kill $!", "", Passed),
        ("sleep 99 & sleep 1; kill -USR1 $!", "", Passed),
        ("sleep 99 &", "shutdown_time: 5s", Passed),
        ("(trap 'exit 3' TERM; while sleep 1; do :; done) &", "shutdown_time: 5s", End),
    ];
    check(SHELLS.into_iter().flat_map(|program| {
        cases.map(|(script, keys, expected)| {
            let host = shell(script, keys, "").replace("path: sh", &format!("path: {program}"));
            let found = judge(&Bench::default(), &scenario(&format!("db: {host}")));
            (format!("{program}: {script}"), found, expected)
        })
    }));
}

#[test]
fn a_child_that_fails_is_a_daemon_if_its_parent_exits_without_waiting() {
    let ignore = "signal.signal(signal.SIGCHLD, signal.SIG_IGN)";
    let (fails, nap) = ("os.fork() or os._exit(3)", "time.sleep(0.1)");
    let adopt = "import ctypes; ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)";
    let grandchild = format!("if not os.fork(): {fails}; {nap}; os._exit(0)\ntime.sleep(1)");
    let cases = [
        (format!("{fails}; {nap}"), End),
        (format!("{fails}; time.sleep(3)"), End),
        (format!("{fails}; {nap}; os.wait()"), Passed),
        (format!("{ignore}; {fails}; {nap}"), End),
        (format!("{ignore}; {fails}; time.sleep(3)"), End),
        (format!("{ignore}; {fails}; time.sleep(3); os.fork() or time.sleep(99)"), End),
        (format!("os.fork() or os._exit(0); {nap}"), Passed),
        ("os.kill(os.fork() or time.sleep(9), signal.SIGTERM); time.sleep(3)".into(), Passed),
        (format!("{adopt}\n{grandchild}; os.wait(); os.wait()"), Passed),
        (format!("{adopt}\n{grandchild}"), End),
    ];
    check(cases.map(|(script, expected)| (script.clone(), python(&script, "", ""), expected)));
    for (seconds, expected) in [(0.0, End), (4.5, Passed)] {
        let serves = format!("time.sleep({seconds}); {fails}; time.sleep(99)");
        assert_eq!(python(&serves, RUNS_ON, "faults: [{ do: kill, at: 5s, for: 1s }]"), expected);
    }
}

#[test]
fn the_commands_of_a_shell_are_no_daemons() {
    let scripts = [
        "false; true",
        "yes | head -1",
        "false | cat",
        "echo $(false)",
        "cat <(false)",
        "while read line; do :; done < <(false); sleep 1",
        "false & wait",
    ];
    check(scripts.map(|script| {
        let host = shell(script, "", "").replace("path: sh", "path: bash");
        (script.into(), judge(&Bench::default(), &scenario(&format!("db: {host}"))), Passed)
    }));
}

#[test]
fn a_daemon_that_fails_before_its_launcher_exits_has_last_words() {
    // Another daemon ends meanwhile, and its words are not those of the first.
    let other = "((sleep 2; echo no peer; exit 4) &);";
    let ways = ["", "> /tmp/log"]
        .map(|output| [(output, 0.5, ""), (output, 3.0, ""), (output, 3.0, other)]);
    for (output, seconds, other) in ways.concat() {
        let script = format!("{other} (echo bad file {output}; exit 3) & exec sleep {seconds}");
        for (says, code) in [("bad file", 0), ("no peer", 1)] {
            let host = shell(&script, "", "logs: [/tmp/log]");
            let allow = format!(
                "host_option_defaults: {{ allow: [{{ exit: 3, says: {says} }}, {{ exit: 4 }}] }}"
            );
            let text = scenario(&format!("db: {host}")) + &allow;
            Bench::default().run(&text, "run", "").expect(code);
        }
    }
}

#[test]
fn a_fault_that_ends_a_daemon_is_not_held_against_it() {
    for fault in ["restart", "kill, for: 1s", "kill, signal: SIGTERM, for: 1s", "crash, for: 1s"] {
        for (script, keys) in [("sleep 99 & sleep 99 &", ""), ("(sleep 99 &); sleep 99", RUNS_ON)] {
            let hosts = scenario(&format!("db: {}", shell(script, keys, "")));
            let text = format!("{hosts}faults: [{{ at: 5s, do: {fault} }}]");
            assert_eq!(judge(&Bench::default(), &text), Passed, "{text}");
        }
    }
}

#[test]
fn an_entry_permits_only_what_it_says() {
    let script = "echo starting; sleep 2; sh -c 'echo peer 17 refused >&2'; exit 3";
    let cases = [
        ("{ exit: 3 }", 0),
        ("{ exit: 4 }", 1),
        ("{ signal: SIGQUIT }", 1),
        ("{ exit: 3, program: sh }", 0),
        ("{ exit: 3, program: bash }", 1),
        ("{ exit: 3, says: peer 17 }", 0),
        ("{ exit: 3, says: peer N refused }", 0),
        ("{ exit: 3, says: peer 18 }", 1),
        ("{ exit: 3, says: starting }", 1),
        ("{ exit: 3, after: disk_error }", 1),
        ("{ report: refused }", 1),
    ];
    check(cases.map(|(entry, code)| {
        let host = shell(script, RUNS_ON, &format!("allow: [{entry}]"));
        (entry.into(), run(&format!("db: {host}")).code, Some(code))
    }));
    let (allowed, other) = (shell("exit 3", "", "allow: [{ exit: 3 }]"), shell("exit 3", "", ""));
    run(&format!("db: {allowed}, web: {other}")).expect(1).says("failed: web");
}

#[test]
fn an_entry_for_an_end_allows_no_report() {
    let allow = "allow: [{ exit: 1, says: connection refused }]";
    let with = |script| verdict("python3 /scenario/app.py", script, allow);
    assert_eq!(with("exit('connection refused')"), Passed);
    assert_eq!(with("assert False, 'lost after connection refused'"), Report);
}

#[test]
fn an_entry_that_could_permit_nothing_is_refused() {
    for (entry, problem) in [
        ("{ program: db }", "exactly one thing"),
        ("{ exit: 1, signal: SIGABRT }", "exactly one thing"),
        ("{ report: panic, says: lost }", "`says` goes with"),
        ("{ signal: SIGSEGV, after: disk_error }", "counts as giving up"),
        ("{ exit: 1, after: disk_eror }", "disk_error"),
        ("{ exit: 256 }", "not an exit code"),
        ("{ signal: ABRT }", "SIGABRT"),
        ("{ exit: 1, program: ./bin/db }", "write `db`"),
        ("{ exit: 1, says: '' }", "could be in any line"),
        ("{ exit: 1, say: lost }", "says"),
        ("exit 1", "a mapping belongs here"),
    ] {
        run(&format!("db: {}", shell(":", "", &format!("allow: [{entry}]"))))
            .expect(2)
            .says(problem);
    }
}

#[test]
fn an_expected_failure_covers_only_its_own_last_report() {
    let expects = "expected_final_state: { exited: 1 }";
    let cases = [
        ("assert False", Passed),
        ("os.system('python3 -Sc \"assert False\"'); exit(1)", Report),
        ("threading.Thread(target=lambda: {}[1]).start(); time.sleep(2); exit(1)", Report),
    ];
    check(cases.map(|(script, expected)| (script.into(), python(script, expects, ""), expected)));
}

#[test]
fn only_an_end_that_may_be_allowed_does_not_stop_the_run() {
    for (status, ended_s) in [(3, 30), (4, 2)] {
        let (bench, script) =
            (Bench::default(), format!("mkdir old || exec sleep 99; sleep 2; exit {status}"));
        let host = shell(&script, &format!("{RUNS_ON}, restart: always"), "allow: [{ exit: 3 }]");
        let text =
            scenario(&format!("db: {host}")).replace("30s", "30s, stop_at_first_failure: true");
        bench.run(&text, "run", "").expect(status - 3);
        let ended_ns = bench.json("run/manifest.json")["ended_ns"].as_u64().unwrap();
        assert_eq!(ended_ns / 1_000_000_000, ended_s);
    }
}

#[test]
fn a_signature_names_the_service_and_its_fatal_line() {
    let stamp = "2000-01-01 00:00:07.120 UTC [1003]";
    let postgres = format!(
        "echo '{stamp} FATAL:  lock file 17 is empty' >&2; echo '{stamp} LOG:  shut down' >&2; exit 1"
    );
    let (db, cache) =
        (shell(&postgres, "", "count: 2"), shell("sleep 2; exec cat missing", "", ""));
    let quiet = shell("echo serving; sleep 3; exit 1", "", "");
    let (found, _) = failures(&scenario(&format!("db: {db}, cache: {cache}, web: {quiet}")));
    assert_eq!(
        Vec::from_iter(found.iter().map(|failure| failure.0.as_str())),
        [
            "db: exited with 1: FATAL: lock file N is empty",
            "db: exited with 1: FATAL: lock file N is empty",
            "cache/cat: exited with 1: cat: missing: No such file or directory",
            "web: exited with 1",
        ]
    );
}

/// A server that crashes in a script, a client that needs it, one that doesn't, and a check that waits in vain.
fn one_bug_and_its_consequences() -> String {
    let db =
        shell("sleep 2; python3 -Sc 'import os; os.abort()' 2> /dev/null; exit 9", RUNS_ON, "");
    let client =
        shell("sleep 4; bash -c ': > /dev/tcp/db/80' 2> /dev/null; echo no answer; exit 3", "", "");
    let other = shell("sleep 5; exit 4", "", "");
    let hosts = scenario(&format!("db: {db}, client: {client}, other: {other}"));
    hosts + "checks: [{ must_print: done, hosts: client, name: done }]"
}

#[test]
fn failures_that_follow_from_another_are_shown_beneath_it() {
    let (found, ended) = failures(&one_bug_and_its_consequences());
    let crash = &found[0].0;
    assert!(crash.starts_with("db/python3: killed by SIGABRT"), "{crash}");
    let follows = Vec::from_iter(found.iter().map(|failure| failure.1.as_str()));
    assert_eq!(follows, [None, Some(&**crash), Some(crash), None, Some(crash)], "{found:?}");
    let lines = ended.stderr.lines().map(str::trim).filter(|line| line.contains(" at "));
    let lines = lines.filter(|line| !line.starts_with("evidence: "));
    let heads = Vec::from_iter(lines.map(|line| line.split(" at ").next().unwrap()));
    assert_eq!(
        heads[..5],
        ["failed: db", "and then: db", "and then: client", "and then: client", "failed: other"]
    );
}

#[test]
fn a_sweep_shows_them_beneath_it_too_and_lists_them_all_for_scripts() {
    let bench = Bench::default();
    bench.write("s.yaml", one_bug_and_its_consequences());
    let swept = bench.tidelock("sweep s.yaml --seeds 1..3 --jobs 2 --store store").expect(1);
    let swept = swept.says("  and then, in 3 of them: client: exited with 3: no answer\n");
    assert_eq!(swept.stdout.matches("failed: ").count(), 2, "{}", swept.stdout);
    let results = bench.tidelock("results store --json").stdout;
    let first: Value = results.lines().next().unwrap().parse().unwrap();
    assert_eq!(first["failures"].as_array().unwrap().len(), 5);
}

#[test]
fn a_sweep_counts_the_uses_of_each_entry_and_names_those_never_used() {
    let bench = Bench::default();
    let db =
        shell("exit 3", "", "count: 2, allow: [{ exit: 3 }, { program: helper, crash: true }]");
    let defaults = "host_option_defaults: { allow: [{ signal: SIGBUS }] }";
    bench.write("s.yaml", scenario(&format!("db: {db}")) + defaults);
    bench
        .tidelock("sweep s.yaml --seeds 1..3 --jobs 2 --store store")
        .expect(0)
        .says("allowed 6 times: { exit: 3 } in `allow` of db\n")
        .says("never used: { program: helper, crash: true } in `allow` of db\n")
        .says("never used: { signal: SIGBUS } in `allow` of host_option_defaults\n");
}

#[test]
fn a_failure_that_cannot_be_decided_says_so_in_a_field() {
    let bench = Bench::default();
    let hosts = scenario(&format!("db: {}", shell("echo 'history: {'; exit 3", "", "")));
    bench.run(&(hosts + "checks: [{ history: linearizable }]"), "run", "").expect(1);
    let all = bench.json("run/manifest.json")["failures"].as_array().unwrap().clone();
    let mut flags = Vec::from_iter(all.iter().map(|failure| failure["undecided"].as_bool()));
    flags.sort();
    assert_eq!(flags, [None, Some(true)], "{all:?}");
}

#[test]
fn an_end_is_excused_only_by_what_its_own_start_said_just_before() {
    let keys = format!("restart: on_failure, {RUNS_ON}");
    let starts = |second: &str| {
        format!(
            "mkdir 1 && {{ echo connection refused; exit 1; }}; mkdir 2 && {{ echo {second}; exit 1; }}; sleep 99"
        )
    };
    let allow = "allow: [{ exit: 1, says: connection refused }]";
    run(&format!("db: {}", shell(&starts("connection refused"), &keys, allow))).expect(0);
    run(&format!("db: {}", shell(&starts("log is corrupt"), &keys, allow)))
        .expect(1)
        .says("log is corrupt");

    let exits_after = |seconds| {
        format!("mkdir 1 && {{ echo 'KeyError: 1'; sleep {seconds}; exit 7; }}; sleep 99")
    };
    run(&format!("db: {}", shell(&exits_after(0), &keys, "allow: [{ program: sh, crash: true }]")))
        .expect(0);
    run(&format!(
        "db: {}",
        shell(&exits_after(10), &keys, "allow: [{ program: sh, crash: true }]")
    ))
    .expect(1)
    .says("exited with 7");
}
