//! Why a wrapper or a Python program failed, and whether what a disk error ended was a daemon. Many
//! of these programs, right and wrong, make the very same calls.

use std::process::Command;

use serde_json::json;
use tidelock_tests::{Bench, alone, binary, execute, root};

use self::Verdict::{Defect, Passed, Undecided};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Passed,
    Defect,
    Undecided,
}

const SHELLS: [&str; 2] = ["dash", "bash"];

/// Words of the scripts, and the commands that they stand for.
const COMMANDS: [(&str, &str); 6] = [
    ("IS_UP", "python3 -Sc 'import os; assert os.path.exists(\"up\")'"),
    ("BUGGY", "python3 -Sc 'assert False'"),
    ("PROBE", "python3 -Sc 'assert False, \"no such feature\"'"),
    ("REFUSED", "python3 -Sc 'raise ConnectionRefusedError'"),
    ("RAISES", "python3 -Sc 'import os; os.remove(\"pid\")'"),
    ("MISSING", "cat missing"),
];

/// Runs `script` under a restart policy. Its second start only sleeps.
fn verdict(command: &str, script: &str, host: &str) -> Verdict {
    let bench = Bench::default();
    bench.write("app.py", script);
    verdict_in(&bench, command, host)
}

fn verdict_in(bench: &Bench, command: &str, host: &str) -> Verdict {
    let start = format!("mkdir old || exec sleep 99; exec {command}");
    let process = json!({
        "path": "sh", "args": ["-c", start], "restart": "always", "expected_final_state": "running",
        "environment": { "PYTHONPATH": "/scenario" },
    });
    let hosts = format!("{{ db: {{ processes: [{process}], {host} }} }}");
    let ended = bench.run(&format!("general: {{ stop_time: 30s }}\nhosts: {hosts}"), "run", "");
    if ended.code == Some(0) {
        return Passed;
    }
    ended.expect(1).says("reporting a defect");
    let manifest = bench.json("run/manifest.json");
    let mut failures = manifest["failures"].as_array().unwrap().iter();
    let is_plain = failures.any(|it| !it["signature"].to_string().contains("could not be decided"));
    if is_plain { Defect } else { Undecided }
}

/// Lists every case that is wrong, and not just the first.
fn check<T: PartialEq + std::fmt::Debug>(cases: impl IntoIterator<Item = (String, T, T)>) {
    let wrong = cases.into_iter().filter(|(_, found, expected)| found != expected);
    let wrong =
        wrong.map(|(case, found, expected)| format!("{found:?}, not {expected:?}: {case}\n"));
    assert_eq!(String::from_iter(wrong), "");
}

fn check_wrappers(cases: &[(&str, Verdict)]) {
    check_wrappers_on("", cases);
}

fn check_wrappers_on(host: &str, cases: &[(&str, Verdict)]) {
    check(SHELLS.into_iter().flat_map(|shell| {
        cases.iter().map(move |&(script, expected)| {
            let text = COMMANDS.iter().fold(script.to_owned(), |text, it| text.replace(it.0, it.1));
            let found = verdict(&format!("{shell} /scenario/app.py"), &text, host);
            (format!("{shell}: {script}"), found, expected)
        })
    }));
}

/// The scripts are right, but only the scenario can say so.
fn check_harmless(scripts: &[&str]) {
    let all = |verdict| Vec::from_iter(scripts.iter().map(|&script| (script, verdict)));
    check_wrappers(&all(Undecided));
    check_wrappers_on("may_crash: [python3]", &all(Passed));
}

#[test]
fn a_wrapper_that_fails_for_a_defect_is_blamed_whatever_it_does_meanwhile() {
    check_wrappers(&[
        ("BUGGY || exit 3", Defect),
        ("BUGGY 2> log; s=$?; RAISES; exit $s", Defect),
        ("BUGGY 2> log; s=$?; sleep 12; exit $s", Defect),
        ("BUGGY; s=$?; rm a; rm b; exit $s", Defect),
        ("BUGGY 2> /dev/null || { sleep 5; rm -f pid; exit 1; }", Defect),
        ("BUGGY 2> /dev/null || { sleep 5; rm pid; exit 1; }", Defect),
        ("BUGGY 2> log & sleep 3; rm pid; wait $!", Defect),
        ("(BUGGY 2> log; s=$?; rm pid; exit $s); s=$?; sleep 2; exit $s", Defect),
        ("set -e; trap 'sleep 2' EXIT; BUGGY 2> log", Defect),
        ("PROBE 2> /dev/null; BUGGY 2> log || exit", Defect),
        ("( (BUGGY 2> log; s=$?; sleep 2; exit $s) & ); sleep 99", Defect),
    ]);
}

#[test]
fn a_wrapper_that_fails_for_a_later_command_is_not_blamed_for_an_earlier_one() {
    check_harmless(&[
        "PROBE 2> /dev/null; MISSING || exit",
        "PROBE; MISSING || exit 1",
        "PROBE 2>&1 | cat; REFUSED || exit",
        "PROBE | grep -q ok; REFUSED || exit",
        "set -e; if PROBE; then option=-u; fi; sleep 2; REFUSED; true",
        "PROBE; REFUSED; s=$?; rm pid; exit $s",
        "PROBE; MISSING || exit; REFUSED || exit",
        "PROBE; MISSING || exit; exec REFUSED",
        "(PROBE; REFUSED || exit); exit",
        "until IS_UP; do touch up; done; rm up && MISSING; exit",
    ]);
    check_wrappers(&[("REFUSED; s=$?; RAISES; exit $s", Passed)]);
}

#[test]
fn a_harmless_assertion_is_not_blamed_however_its_wrapper_ends() {
    check_harmless(&[
        "PROBE; exec REFUSED",
        "PROBE && option=-u; exec REFUSED $option",
        "until IS_UP; do touch up; done; exec REFUSED",
        "PROBE; exec sleep 1",
        "PROBE; sleep 1",
        "PROBE; sleep 99",
        "PROBE; [ -f missing ] || exit 1",
        "PROBE; sh -c 'kill $$'; exit",
    ]);
}

#[test]
fn a_wrapper_that_goes_past_a_defect_does_not_hide_it() {
    check_wrappers(&[
        ("BUGGY; rm pid", Undecided),
        ("BUGGY; rm -f pid", Undecided),
        ("BUGGY | tee log; grep -q ok log", Undecided),
        ("while :; do BUGGY; sleep 9; done", Undecided),
        ("BUGGY; exec test $? = 0", Undecided),
        ("BUGGY & sleep 2; exec MISSING", Undecided),
        ("BUGGY & sleep 1; BUGGY; MISSING", Undecided),
        ("IS_UP; s=$?; touch up; IS_UP; [ $s = 0 ] || /bin/false", Undecided),
    ]);
}

#[test]
fn a_wrapper_that_heeds_no_status_or_several_is_undecided() {
    check_wrappers(&[
        ("BUGGY 2> log; sleep 5; exit 3", Undecided),
        ("BUGGY 2> log; s=$?; RAISES || exit; exit $s", Undecided),
        ("BUGGY 2> log || MISSING || exit", Undecided),
        ("PROBE || { MISSING || exit; REFUSED || exit; }", Undecided),
        ("if PROBE; then REFUSED; else MISSING; fi", Undecided),
    ]);
    let script = "python3 -Sc 'assert False'; exit 3";
    assert_eq!(verdict("sh /scenario/app.py", script, "may_crash: [python3]"), Passed);
}

#[test]
fn a_command_that_ran_beside_a_defect_or_only_after_one_does_not_excuse_it() {
    check_wrappers(&[
        ("BUGGY & sleep 2; MISSING || exit 1; wait", Undecided),
        ("BUGGY & sleep 2; MISSING; s=$?; wait; exit $s", Undecided),
        ("BUGGY | grep -q ok || exit 1; sleep 99", Undecided),
        ("BUGGY || { MISSING; exit; }; REFUSED || exit", Undecided),
    ]);
}

#[test]
fn a_wrapper_is_blamed_only_if_it_would_have_got_past_where_it_failed() {
    check_wrappers(&[
        ("set -e; BUGGY; sleep 99", Defect),
        ("set -e; trap 'rm pid || true' EXIT; BUGGY; sleep 1", Defect),
        ("set -e; BUGGY; exec REFUSED", Defect),
        ("set -e; BUGGY; REFUSED; true", Defect),
        ("set -e; trap 'rm pid || true' EXIT; BUGGY; REFUSED", Defect),
        ("PROBE && MISSING; exit 3", Undecided),
        ("s=0; for i in 1 2; do IS_UP || s=1; touch up; done; MISSING; exit $s", Defect),
    ]);
}

#[test]
fn a_wrapper_does_not_shed_a_defect_by_becoming_the_program_that_reports_it() {
    check_wrappers(&[
        ("BUGGY || exec false", Undecided),
        ("BUGGY || exec MISSING; exec REFUSED", Undecided),
        ("BUGGY || exec sh -c 'exit 1'", Undecided),
    ]);
}

#[test]
fn each_defect_of_a_wrapper_counts_however_that_ends() {
    check_wrappers(&[
        ("BUGGY; s=$?; PROBE; exit $s", Defect),
        ("BUGGY; s=$?; PROBE; MISSING || exit $s", Defect),
        ("BUGGY || kill $$", Defect),
        ("trap 'kill $$' EXIT; BUGGY", Undecided),
    ]);
}

#[test]
fn a_wrapper_that_ends_with_0_is_not_simply_restarted_if_its_last_command_met_a_defect() {
    check_wrappers(&[
        ("BUGGY 2>&1 | tee log", Undecided),
        ("BUGGY & wait", Undecided),
        ("BUGGY; echo the server has ended", Undecided),
        ("REFUSED 2>&1 | tee log", Passed),
    ]);
}

#[test]
fn one_wrapper_is_not_excused_for_what_another_heeds() {
    let processes = ["cat missing || exit", "s=$?; cat missing; exit $s"].map(|then| {
        let script = format!("mkdir ${{#0}} || exec sleep 99; python3 -Sc 'assert False'; {then}");
        json!({
            "path": "sh", "args": ["-c", script, then], "restart": "always", "expected_final_state": "running",
        })
    });
    let hosts = json!({ "db": { "processes": processes } });
    let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}");
    Bench::default().run(&scenario, "run", "").expect(1).says("reporting a defect");
}

#[test]
fn a_wrapper_is_not_excused_for_what_its_earlier_starts_ignored() {
    let script = "echo >> starts; n=$(wc -l < starts); [ $n = 10 ] && exec sleep 99; \
                  python3 -Sc 'assert False'; s=$?; cat missing; t=$?; [ $n = 9 ] && exit $s; exit $t";
    let process = json!({
        "path": "sh", "args": ["-c", script], "restart": "always", "expected_final_state": "running",
    });
    let hosts = json!({ "db": { "processes": [process] } });
    let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}");
    Bench::default().run(&scenario, "run", "").expect(1).says("reporting a defect");
}

#[test]
fn a_wrapper_in_python_is_judged_in_the_same_way() {
    let head = "import os, sys, time\nfrom subprocess import *\n\
                buggy, missing = ['python3', '-Sc', 'assert False'], ['cat', 'missing']\n";
    check(
        [
            ("run(buggy, check=True, stderr=DEVNULL)", Defect),
            ("s = call(buggy); time.sleep(5); call(missing); sys.exit(s)", Defect),
            ("s = call(buggy); os.remove('pid'); sys.exit(s)", Undecided),
            ("call(buggy); sys.exit(call(missing))", Undecided),
            ("call(buggy); check_call(missing)", Undecided),
        ]
        .map(|(script, expected)| {
            let found = verdict("python3 /scenario/app.py", &format!("{head}{script}"), "");
            (script.into(), found, expected)
        }),
    );
}

#[test]
fn a_script_with_a_name_of_its_own_can_be_excused_without_its_interpreter() {
    let probe = "printf '#!/usr/bin/python3 -S\\nassert False' > probe; chmod +x probe; ./probe";
    let with = |then| {
        verdict("sh /scenario/app.py", &format!("{probe}; {then}"), "may_crash: [probe, sh]")
    };
    assert_eq!(with("sleep 99"), Passed);
    assert_eq!(with("python3 -Sc 'assert False'; sleep 99"), Undecided);
}

#[test]
fn a_defect_is_listed_once_and_needs_no_restart_policy_to_count() {
    let signatures = |script: &str| {
        let bench = Bench::default();
        bench.write("app", script.replace(COMMANDS[1].0, COMMANDS[1].1));
        bench.run(&tidelock_tests::alone("sh", "/scenario/app"), "run", "").expect(1);
        let failures = bench.json("run/manifest.json")["failures"].clone();
        Vec::from_iter(failures.as_array().unwrap().iter().map(|it| it["signature"].clone()))
    };
    let reason = r#"AssertionError ("<string>", line 1)"#;
    assert_eq!(signatures("BUGGY; exit"), [format!("sh: exited with 1: {reason}")]);
    assert_eq!(
        signatures("BUGGY; BUGGY; true"),
        [format!("python3: exited with 1: whether {reason} matters could not be decided")]
    );
}

#[test]
fn a_defect_that_may_be_the_reason_is_hidden_by_no_wrapper_thread_or_exit_handler() {
    let head = "import atexit, sys, threading, time, traceback\n\
                def fail(): time.sleep(1); raise OSError\n";
    let cases = [
        (
            "try: 1 + ''\nexcept TypeError: traceback.print_exc(); time.sleep(0.1); sys.exit(1)",
            Undecided,
        ),
        ("atexit.register(fail); assert False", Undecided),
        ("threading.Thread(target=fail).start(); assert False", Undecided),
        ("threading.Thread(target=fail).start(); raise ConnectionError", Passed),
    ];
    let commands = ["python3 /scenario/app.py", "sh -c 'python3 /scenario/app.py || exit'"];
    check(commands.into_iter().flat_map(|command| {
        cases.map(|(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, expected)
        })
    }));
}

#[test]
fn an_exception_that_was_handled_is_not_blamed_for_a_later_exit() {
    let head = "import atexit, sys, threading, time, traceback\n\
                def farewell(): time.sleep(3); print('bye', file=sys.stderr)\n";
    let handled = |then| format!("try: 1 + ''\nexcept TypeError: traceback.print_exc()\n{then}");
    let harmless = "try: raise OSError\nexcept OSError: traceback.print_exc()";
    let hook = "sys.excepthook = traceback.print_exception";
    let cases = [
        (handled("time.sleep(3); sys.exit('fatal')"), Undecided),
        (handled("time.sleep(3); raise ConnectionError"), Undecided),
        (handled("sys.exit(1)"), Defect),
        (handled("sys.exit('fatal')"), Defect),
        (handled("time.sleep(3); assert False"), Defect),
        (handled("farewell(); sys.exit(1)"), Undecided),
        (handled("atexit.register(farewell); sys.exit(1)"), Undecided),
        (handled("time.sleep(0.01); sys.exit('fatal')"), Undecided),
        (handled("time.sleep(3); sys.stderr.write('bye'); sys.exit(1)"), Undecided),
        (handled("time.sleep(3); atexit.register(print, file=sys.stderr); sys.exit(1)"), Undecided),
        (format!("{harmless}\ntime.sleep(3); sys.stderr = sys.stdout; assert False"), Undecided),
        ("atexit.register(farewell); 1 + ''".into(), Defect),
        ("sys.stdout = open('/dev/full', 'w'); print(); assert False".into(), Defect),
        ("threading.Thread(target=farewell).start(); 1 + ''".into(), Defect),
        (format!("{hook}; atexit.register(farewell); 1 + ''"), Defect),
    ];
    let commands = ["python3 /scenario/app.py", "python3 -m app 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
}

fn check_python(head: &str, cases: &[(&str, Verdict)]) {
    let head = format!(
        "import json, logging, os, sys, threading, time, traceback\n\
         def bug(): return {{}}['k']\n\
         def connect(): raise ConnectionRefusedError\n{head}"
    );
    let commands = ["python3 /scenario/app.py", "python3 -m app 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        let head = &head;
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
}

#[test]
fn a_defect_that_was_printed_is_hidden_by_no_later_exception_or_status() {
    check_python(
        "try: bug()\nexcept KeyError as error:\n ",
        &[
            ("traceback.print_exc(); raise RuntimeError('fatal')", Undecided),
            ("traceback.print_exc(); time.sleep(2); sys.exit(3)", Undecided),
            ("traceback.print_exc()", Undecided),
            ("traceback.print_exc(); os.kill(os.getpid(), 15)", Undecided),
            ("traceback.print_exc(); os.execlp('false', 'false')", Undecided),
            (
                "traceback.print_exc()\n try: connect()\n except OSError: traceback.print_exc(); exit(1)",
                Undecided,
            ),
            ("print(json.dumps({'error': traceback.format_exc()})); exit(1)", Undecided),
            ("sys.stderr.write(repr(error)); exit(2)", Undecided),
            ("logging.exception('fatal'); exit(1)", Defect),
            ("traceback.print_exc(); time.sleep(99)", Passed),
        ],
    );
    check_python(
        "def run(code): thread = threading.Thread(target=code); thread.start(); thread.join()\n",
        &[
            ("run(bug); time.sleep(2); exit('the worker is gone')", Undecided),
            ("run(bug); connect()", Undecided),
            ("run(connect); exit(1)", Passed),
        ],
    );
    let script = "import traceback\ntry: 1 + ''\nexcept TypeError: traceback.print_exc()";
    assert_eq!(verdict("sh -c 'python3 /scenario/app.py; exit'", script, ""), Undecided);
}

#[test]
fn a_link_of_a_chain_is_harmless_only_if_the_program_was_ready_for_it() {
    check_python(
        "",
        &[
            ("try: bug()\nexcept KeyError:\n raise ValueError('no such setting')", Passed),
            (
                "try: bug()\nexcept KeyError as error: raise ValueError(repr(error)) from error",
                Passed,
            ),
            ("try: os.environ['PEER']\nexcept KeyError: connect()", Passed),
            ("try: os.connection\nexcept AttributeError: connect()", Passed),
            ("try: int(None)\nexcept TypeError: raise ValueError('no port')", Passed),
            ("try: {}['k']\nexcept (OSError, LookupError): connect()", Passed),
            ("try: {}['k']\nfinally: connect()", Undecided),
            ("try: os.connection\nexcept Exception: connect(); raise", Undecided),
            ("try: [][0]\nexcept KeyError: pass\nfinally: connect()", Undecided),
            ("with open('/dev/full', 'w') as file: file.write('a'); {}['k']", Undecided),
            ("try: bug()\nexcept Exception as error: raise OSError from error", Undecided),
            (
                "try:\n try: {}['k']\n except KeyError: connect()\n\
                 except OSError: print(json.dumps(traceback.format_exc())); exit(1)",
                Passed,
            ),
            ("try: bug()\nfinally: os.remove('pid')", Undecided),
            ("try: 1 + ''\nfinally: connect()", Undecided),
            ("try: assert False\nexcept Exception as error: raise OSError from error", Undecided),
        ],
    );
}

/// Python opens the source of a compiled module only after it has printed the frame.
#[test]
fn a_link_of_a_chain_may_be_in_a_compiled_module() {
    let bench = Bench::default();
    bench.write("lookup.py", "try: {}['k']\nexcept KeyError: raise ConnectionRefusedError");
    let mut compile = Command::new("/usr/bin/python3");
    compile.args(["-m", "compileall", "--invalidation-mode=unchecked-hash"]);
    execute(compile.arg(bench.path("lookup.py"))).expect(0);
    let scenario = r#"general: { stop_time: 30s }
hosts: { db: { processes: [{ path: sh, restart: always, expected_final_state: running,
    args: [-c, "mkdir old || exec sleep 99; cd /scenario; exec python3 -c 'import lookup'"] }] } }"#;
    bench.run(scenario, "run", "").expect(0);
}

#[test]
fn a_file_that_is_only_named_in_a_traceback_is_no_input() {
    let bench = Bench::default();
    bench.write("script", "stat /bin/ls; printf '  File \"%s\", line 1\\n' /bin/ls /bin/sleep");
    bench.run(&alone("sh", "/scenario/script"), "run", "").expect(0);
    let manifest = bench.json("run/manifest.json").to_string();
    assert!(manifest.contains("bin/ls\":{\"stat\"") && !manifest.contains("sleep"), "{manifest}");
}

#[test]
fn a_traceback_that_has_waited_in_a_buffer_is_not_blamed() {
    check_python(
        "sys.stderr = open(2, 'w', 8192, closefd=False)\n\
         def go_on(file):\n try: bug()\n except KeyError: traceback.print_exc(file=file)\n time.sleep(3)\n",
        &[
            ("go_on(sys.stderr); exit(1)", Undecided),
            ("go_on(sys.stdout); exit(1)", Undecided),
            ("bug()", Defect),
            ("connect()", Passed),
        ],
    );
    let script = "import sys, time, traceback\nsys.stderr = open(2, 'w', 8192, closefd=False)\n\
                  try: 1 + ''\nexcept TypeError: traceback.print_exc()\ntime.sleep(3)\n";
    for end in ["exit('away')", "exit(1)", "print('away', file=sys.stderr, flush=True); exit(1)"] {
        let found = verdict("python3 /scenario/app.py", &format!("{script}{end}"), "");
        assert_eq!(found, Undecided, "{end}");
    }
}

#[test]
fn a_report_that_the_scenario_calls_harmless_hides_no_other() {
    let script = "import time, traceback\ntry: {}['colour']\nexcept KeyError: traceback.print_exc()\n\
                  time.sleep(3)\n";
    let with = |end, host| verdict("python3 /scenario/app.py", &format!("{script}{end}"), host);
    let harmless = "harmless_reports: [\"KeyError: 'colour'\"]";
    assert_eq!(with("exit('the peer is away')", ""), Undecided);
    assert_eq!(with("exit('the peer is away')", harmless), Passed);
    assert_eq!(with("exit('the peer is away')", "may_crash: [sh]"), Passed);
    assert_eq!(with("exit(repr(KeyError('b')))", harmless), Undecided);
    assert_eq!(with("{}['size']", harmless), Defect);
    assert_eq!(with("exit(str([TypeError('a'), \"KeyError: 'colour'\"]))", harmless), Undecided);
    let probe = "python3 -Sc 'assert False, \"no such feature\"'; exit 3";
    assert_eq!(verdict("sh /scenario/app.py", probe, "harmless_reports: [no such]"), Passed);
}

#[test]
fn a_harmless_report_that_fits_all_or_has_a_number_is_pointed_out() {
    let run = |text: &str| {
        let process = json!({ "path": "sh", "args": ["-c", "python3 -Sc '{}[17]'; exit 0"] });
        let host = json!({ "processes": [process], "harmless_reports": [text] });
        let scenario = json!({ "general": { "stop_time": "5s" }, "hosts": { "db": host } });
        Bench::default().run(&scenario.to_string(), "run", "")
    };
    run("").expect(2).says("could be in any report");
    run(": ").expect(2).says("could be in any report");
    run("KeyError: 17").expect(1).says("write `KeyError: N` for `KeyError: 17`");
    run("KeyError: N").expect(0);
}

/// What each runtime prints, and the status with which the program then ends.
#[test]
fn other_runtimes_defects_are_hidden_by_no_handler_or_thread_either() {
    let java = |first: &str, cause: &str| {
        format!("{first}\n\tat A.main(A.java:1)\nCaused by: {cause}\n\tat A.f(A.java:2)\n")
    };
    let (null, refused) =
        ("java.lang.NullPointerException", "java.net.ConnectException: Connection refused");
    let main = |kind| format!("Exception in thread \"main\" java.lang.{kind}Exception: fatal");
    let rust = |text| format!("thread 'a' panicked at src/a.rs:1:1:\n{text}\n");
    let (assertion, passed_on) = (rust("assertion failed: a"), rust("value: Os { code: 2 }"));
    let go = |text| {
        format!(
            "{text}\ngoroutine 1 [running]:\nmain.f()\n\t/a.go:1\npanic({{0x1}})\n\t/panic.go:1\n"
        )
    };
    let cases = [
        (java(&main("Runtime"), null), 1, Undecided),
        (java(&main("IllegalState"), refused), 1, Passed),
        (java("java.lang.IllegalStateException: fatal", refused), 1, Passed),
        ("Exception in thread \"a\" java.lang.AssertionError\n".into(), 2, Undecided),
        ("Error: fatal\n    at /a.js:1:1 {\n  [cause]: TypeError: a\n}\n".into(), 3, Undecided),
        ("throw a ? new TypeError('a') : b\nTypeError: fetch failed\n".into(), 1, Passed),
        (assertion.clone(), 1, Undecided),
        (assertion.clone() + &passed_on, 101, Undecided),
        (assertion + &rust("value: Any { .. }"), 101, Defect),
        (passed_on + &rust("value: Any { .. }"), 101, Passed),
        ("12:00:00 runtime error: index out of range [1]\n".into(), 1, Undecided),
        (go("two leaders"), 1, Undecided),
        (go("dial: connection refused"), 1, Passed),
        ("a: a.c:1: main: Assertion `0' failed.\n".into(), 3, Undecided),
        ("\x1b[1;35mTypeError\x1b[0m: \x1b[35ma\x1b[0m\n".into(), 1, Undecided),
        ("[TypeError('a'), KeyError('b'), OSError('Broken pipe')]\n".into(), 1, Undecided),
        ("Assertion a *** OSError: ".repeat(40_000), 2, Passed),
        ("fatal error: no settings\n".into(), 1, Passed),
    ];
    check(cases.map(|(text, status, expected)| {
        let script = format!("import sys; sys.stderr.write({}); exit({status})", json!(text));
        let found = verdict("python3 /scenario/app.py", &script, "");
        (text, found, expected)
    }));
}

#[test]
fn a_defect_that_ends_only_a_thread_does_not_pass() {
    let head = "import os, threading, time, traceback\n\
                def beside(code): threading.Thread(target=exec, args=[code]).start()\n";
    let says = |text: &str| format!("os.write(2, b{text:?}); time.sleep(99)");
    let cases = [
        ("beside('import time; time.sleep(99)'); assert False".into(), Undecided),
        ("beside('assert False'); time.sleep(99)".into(), Undecided),
        ("beside('assert False'); time.sleep(1); os.kill(os.getpid(), 9)".into(), Undecided),
        ("beside('assert False'); time.sleep(1); os.execlp('sleep', '', '99')".into(), Undecided),
        (says("\nthread 'worker' (7) panicked at src/a.rs:3:5:\ntwo leaders\n"), Undecided),
        (says("Exception in thread \"main\" java.lang.AssertionError\n"), Undecided),
        (says("a.c:3:5: runtime error: signed integer overflow\n"), Undecided),
        (says("SUMMARY: ThreadSanitizer: data race a.c:3 in f\n"), Undecided),
        (says("thread 'worker' is idle\n"), Passed),
        ("beside('raise ConnectionError'); time.sleep(99)".into(), Passed),
        ("beside('import time; time.sleep(99)'); raise ConnectionError".into(), Passed),
        (
            "beside('raise OSError'); time.sleep(1)\n\
             try: 1 + ''\nexcept TypeError: traceback.print_exc(); time.sleep(99)"
                .into(),
            Passed,
        ),
    ];
    let commands = ["python3 /scenario/app.py", "python3 /scenario/app.py 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
    for setting in ["may_crash: [python3]", "harmless_reports: [AssertionError]"] {
        assert_eq!(verdict(commands[0], &format!("{head}{}", cases[1].0), setting), Passed);
    }
}

#[test]
fn a_disk_error_excuses_a_threads_assertion_only_if_it_causes_that() {
    let answers = "threading.Thread(target=exec, args=['assert %d == 0' % status]).start()";
    let saves = "status = os.system('touch f')";
    let passes = |first, second| {
        let script = format!(
            "import os, threading, time; {first}; time.sleep(1); {second}; exit(status > 0)"
        );
        let script = format!("echo start; [ $(date +%S) != 00 ] || exec python3 -Bc \"{script}\"");
        starts(&Bench::default(), "sh", &script, 5).is_some()
    };
    assert!(passes(saves, answers));
    assert!(!passes(saves, THREAD_ASSERTS) && !passes(THREAD_ASSERTS, saves));
}

/// Runs Python, which only sleeps if it is started after 4 s. `process` adds to its entry.
fn python(script: &str, process: &str, rest: &str) -> Verdict {
    let bench = Bench::default();
    let head = "import os, signal, socket, sys, threading, time\n\
                if time.time() % 60 > 4: time.sleep(99)\n";
    bench.write("app.py", format!("{head}{script}"));
    let hosts = format!(
        "{{ db: {{ processes: [{{ path: python3, args: /scenario/app.py, {process} }}] }} }}"
    );
    let ended =
        bench.run(&format!("general: {{ stop_time: 40s }}\nhosts: {hosts}\n{rest}"), "run", "");
    if ended.code == Some(0) {
        return Passed;
    }
    ended.expect(1);
    let signature = bench.json("run/manifest.json")["signature"].to_string();
    if signature.contains("could not be decided") { Undecided } else { Defect }
}

const RUNS_ON: &str = "expected_final_state: running";
const THREAD_ASSERTS: &str = "threading.Thread(target=exec, args=['assert False']).start()";

#[test]
fn a_threads_defect_is_not_hidden_by_the_status_with_which_its_process_leaves() {
    let script =
        format!("signal.signal(15, lambda *_: os._exit(143)); {THREAD_ASSERTS}; time.sleep(99)");
    let cases = [
        (RUNS_ON, "faults: [{ do: kill, signal: SIGTERM, at: 5s, for: 1s }]"),
        (RUNS_ON, "faults: [{ do: kill, signal: SIGABRT, at: 5s, for: 1s }]"),
        ("shutdown_time: 5s, expected_final_state: { exited: 143 }", ""),
    ];
    check(
        cases.map(|(entry, rest)| {
            (format!("{entry} {rest}"), python(&script, entry, rest), Undecided)
        }),
    );
    assert_eq!(python("assert False", "expected_final_state: { exited: 1 }", ""), Passed);
}

#[test]
fn a_defect_that_ends_only_a_task_or_a_request_does_not_pass() {
    let asyncio = |start| {
        format!(
            "import asyncio\nasync def task(): fail()\n\
             async def main(): {start}; await asyncio.sleep(1)\nasyncio.run(main())"
        )
    };
    let server = |kind| {
        format!(
            "from socketserver import *\nserver = {kind}(('127.0.0.1', 80), lambda *_: fail())\n\
             client = socket.create_connection(('127.0.0.1', 80)); server.handle_request()"
        )
    };
    let scripts = [
        asyncio("asyncio.create_task(task())"),
        asyncio("asyncio.get_running_loop().call_soon(fail)"),
        server("TCPServer"),
        server("ThreadingTCPServer"),
    ];
    let handled = "import traceback\ntry: {}[1]\nexcept KeyError: traceback.print_exc()";
    check(scripts.iter().flat_map(|script| {
        [("AssertionError", Undecided), ("ConnectionError", Passed)].map(|(error, expected)| {
            let script = format!("def fail(): raise {error}\n{script}\n{handled}\ntime.sleep(99)");
            (script.clone(), python(&script, RUNS_ON, ""), expected)
        })
    }));
    let caught = "import ctypes; c = ctypes.CDLL(None); c.signal(6, c.pause)\n\
                  c.__assert_fail(b'term > 0', b'a.c', 3, b'f')";
    assert_eq!(python(caught, RUNS_ON, ""), Undecided);
}

#[test]
fn pythons_defect_is_found_wherever_it_has_pointed_its_stderr() {
    let setups = [
        "sys.stderr = open(os.devnull, 'w')",
        "sys.stderr = open('log', 'w', buffering=1)",
        "sys.stdout = sys.stderr = open('log', 'w'); print('up')",
        "import logging; logging.basicConfig(filename='log')\n\
         sys.excepthook = lambda *it: logging.error('died', exc_info=it)",
    ];
    let entry = format!("{RUNS_ON}, restart: always");
    check(setups.into_iter().flat_map(|setup| {
        [("assert False", Defect), ("raise OSError", Passed)].map(|(end, expected)| {
            let script = format!("{setup}; time.sleep(5); {end}");
            (script.clone(), python(&script, &entry, ""), expected)
        })
    }));
    let beside = format!("sys.stderr = sys.stdout; {THREAD_ASSERTS}; time.sleep(99)");
    assert_eq!(python(&beside, RUNS_ON, ""), Undecided);
    let closed = |script| verdict("python3 /scenario/app.py 2>&-", script, "");
    assert_eq!(["assert False", "exit(1)"].map(closed), [Undecided, Passed]);
}

#[test]
fn a_disk_error_excuses_no_end_that_comes_without_it() {
    let thread = format!("{THREAD_ASSERTS}; time.sleep(99)");
    let ends = [
        ("assert False", Defect),
        ("os.abort()", Defect),
        ("sys.exit('a write was lost')", Defect),
        ("os.fork() or os.abort()", Defect),
        ("os.system('python3 -Sc \"assert False\"')", Undecided),
        (&thread, Undecided),
    ];
    let fault = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
    check(ends.into_iter().flat_map(|(end, verdict)| {
        let is_slow = "failed and [os.system('touch g; sleep 1') for _ in range(12)]";
        [("True", verdict), ("failed", Passed), (is_slow, Passed)].map(|(condition, expected)| {
            let script =
                format!("failed = os.system('touch f')\nif {condition}: {end}\ntime.sleep(99)");
            (script.clone(), python(&script, RUNS_ON, fault), expected)
        })
    }));
}

#[test]
fn a_warning_about_the_disk_excuses_no_end_that_comes_without_it() {
    let fault = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
    check(["os.abort()", "os._exit(3)", "os.fork() or os.abort()"].into_iter().flat_map(|end| {
        [("True", Defect), ("error", Passed)].map(|(condition, expected)| {
            let script = format!(
                "error = None\ntry: open('log', 'w')\n\
                 except OSError as it: error = it; print(it, flush=True)\n\
                 if {condition}: {end}\ntime.sleep(99)"
            );
            (script.clone(), python(&script, RUNS_ON, fault), expected)
        })
    }));
}

/// With a control for each, the faulty run takes some two hundred times the CPU of the calm one.
#[test]
fn processes_that_give_up_for_one_fault_share_a_control() {
    let process = "{ path: sh, args: [-c, 'echo x > log$$'], expected_final_state: {exited: 0} }";
    let processes = [process; 200].join(", ");
    let [calm_s, faulty_s] = ["", "{ do: disk_full, at: 0s, for: 1s }"].map(|fault| {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 2s }}\nfaults: [{fault}]\n\
             hosts: {{ host: {{ processes: [{processes}] }} }}"
        );
        bench.run(&scenario, "run", "").expect(0);
        bench.json("run/stats.json")["cpu_s"].as_f64().unwrap()
    });
    assert!(faulty_s < 30.0 * calm_s, "{faulty_s} s for {calm_s} s");
}

/// Each end is long before the stop time, and so would need a control of another length.
#[test]
fn so_do_those_that_give_up_one_after_another() {
    let process =
        |start| format!("{{ path: sh, args: [-c, 'echo x > log$$'], start_time: {start}ms }}");
    let processes = Vec::from_iter((0..200).map(process)).join(", ");
    let [calm_s, faulty_s] = ["", "{ do: disk_full, at: 0s, for: 1s }"].map(|fault| {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 1min }}\nfaults: [{fault}]\n\
             hosts: {{ host: {{ processes: [{processes}] }} }}"
        );
        bench.run(&scenario, "run", "").expect(0);
        bench.json("run/stats.json")["cpu_s"].as_f64().unwrap()
    });
    assert!(faulty_s < 30.0 * calm_s, "{faulty_s} s for {calm_s} s");
}

/// The second process ends with 1 either way, but `late` seconds later if it can write.
#[test]
fn a_shared_control_shows_each_process_only_its_own_ten_seconds() {
    for (late, exit) in [(9, 1), (11, 0)] {
        let scenario = format!(
            "general: {{ stop_time: 1min }}
faults: [{{ do: disk_full, at: 0s }}]
hosts:
  host:
    processes:
      - {{ path: sh, args: [-c, 'echo x > a'] }}
      - {{ path: sh, args: [-c, 'echo x > b && sleep {late}; exit 1'], start_time: 1s }}
      - {{ path: sh, args: [-c, 'echo x > c'], start_time: 30s }}"
        );
        Bench::default().run(&scenario, "run", "").expect(exit);
    }
}

/// Each `script` starts at its second, on a full disk.
fn give_up_in_turn(scripts: &[(u32, &str, &str)]) -> tidelock_tests::Ended {
    let process = |(start, script, rest): &(_, _, _)| {
        format!("{{ path: sh, args: [-c, '{script}'], start_time: {start}s, {rest} }}")
    };
    let processes = Vec::from_iter(scripts.iter().map(process)).join(", ");
    let scenario = format!(
        "general: {{ stop_time: 1min, cpu_budget: 5 s }}\nfaults: [{{ do: disk_full, at: 0s }}]\n\
         hosts: {{ host: {{ processes: [{processes}] }} }}"
    );
    Bench::default().run(&scenario, "run", "")
}

#[test]
fn a_control_that_a_close_neighbour_shares_shows_no_more_than_ten_seconds_either() {
    for (late, exit) in [(9, 1), (11, 0)] {
        let script = format!("echo x > b && sleep {late}; exit 1");
        give_up_in_turn(&[(0, "echo x > a", ""), (1, &script, ""), (5, "echo x > c", "")])
            .expect(exit);
    }
}

/// A control that went on for longer would meet a job that is too much for `cpu_budget`.
#[test]
fn a_shared_control_does_not_go_on_for_ends_that_are_in_no_doubt_or_far_off() {
    let (first, job) = ((0, "echo x > a", ""), "echo x > b && sleep 15 && while :; do :; done");
    give_up_in_turn(&[first, (1, job, ""), (9, "echo x > c", "restart: on_failure")]).expect(0);
    give_up_in_turn(&[first, (1, "echo x > c; exit 1", ""), (20, job, ""), (50, "echo x > d", "")])
        .expect(1);
}

#[test]
fn a_shared_control_that_is_too_much_gives_way_to_a_shorter_one() {
    let job = "echo x > b && sleep 9 && while :; do :; done";
    give_up_in_turn(&[(0, "echo x > a", ""), (1, "echo x > c; exit 1", ""), (5, job, "")])
        .expect(1);
}

#[test]
fn one_services_excuse_does_not_cover_another_that_makes_the_same_report() {
    let script = "is_bad = os.system('touch f') or sys.argv[1:]\n\
                  threading.Thread(target=exec, args=['assert not is_bad', globals()]).start()\n\
                  time.sleep(99)";
    let fault = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
    let verdicts = ["", "buggy"].map(|argument| {
        let second = format!("path: python3, args: /scenario/app.py {argument}, {RUNS_ON}");
        python(script, &format!("{RUNS_ON} }}, {{ {second}"), fault)
    });
    assert_eq!(verdicts, [Passed, Undecided]);
}

#[test]
fn javas_defect_is_found_wherever_it_has_pointed_its_stderr() {
    let bench = Bench::default();
    let source = r#"class App { public static void main(String[] arguments) throws Exception {
        System.setErr(new java.io.PrintStream(arguments[0]));
        new Thread(() -> {
            if (arguments.length > 1) throw new AssertionError("two leaders");
            throw new java.io.UncheckedIOException(new java.net.ConnectException());
        }).start();
        Thread.sleep(99_000);
    } }"#;
    bench.write("App.java", source);
    execute(Command::new("javac").arg(bench.path("App.java"))).expect(0);
    let run = |arguments, out| {
        let process = format!("path: java, args: -cp /scenario App {arguments}, {RUNS_ON}");
        let hosts = format!("{{ db: {{ processes: [{{ {process} }}] }} }}");
        bench.run(&format!("general: {{ stop_time: 30s }}\nhosts: {hosts}"), out, "")
    };
    run("log", "right").expect(0);
    run("log buggy", "wrong").expect(1).says("AssertionError: two leaders");
}

/// What other programs have reported, which the right ones below copy.
const OLD_LOG: &str = "2020/01/01 http: panic serving 10.0.0.1:5: two leaders
goroutine 7 [running]:
panic({0x1, 0x2})\n\truntime/panic.go:884 +0x212
main.f()\n\t/old/main.go:3 +0x1
Exception in thread \"main\" java.lang.AssertionError\n\tat Old.main(Old.java:3)
thread 'main' panicked at src/old.rs:7003:5:\nassertion failed: term > 0
old.c:3:5: runtime error: signed integer overflow
SUMMARY: AddressSanitizer: heap-use-after-free old.c:9 in main
Traceback (most recent call last):\n  File \"/old.py\", line 1, in <module>\nAssertionError
TypeError: a is null\n    at f (/old.js:1:1)
";

/// Builds a program of `programs/reports` with the command `build`, and runs each case's command.
fn check_reports(build: &str, source: &str, cases: &[(impl AsRef<str>, Verdict)]) {
    let (bench, mut words) = (Bench::default(), build.split(' '));
    bench.write("old.log", OLD_LOG);
    let source = root().join("tests/programs/reports").join(source);
    let mut compiler = Command::new(words.next().unwrap());
    execute(compiler.args(words).arg(source).current_dir(bench.path(""))).expect(0);
    check(cases.iter().map(|(command, expected)| {
        std::fs::remove_dir_all(bench.path("run")).ok();
        (command.as_ref().into(), verdict_in(&bench, command.as_ref(), ""), *expected)
    }));
}

#[test]
fn a_panic_is_found_wherever_its_hook_writes() {
    let hooks = ["whole", "pieces", "json", "stdout", "stderr", "log-panics", "logger"];
    let cases = hooks.into_iter().flat_map(|hook| {
        let is_plain = !["json", "log-panics"].contains(&hook);
        let ends = [
            ("main buggy", if is_plain { Defect } else { Undecided }),
            ("thread buggy", Undecided),
            ("main right", Passed),
            ("thread right", Passed),
        ];
        ends.map(|(end, expected)| (format!("/scenario/app {hook} {end}"), expected))
    });
    check_reports(
        "rustc --edition=2021 -Cstrip=symbols -O -o app",
        "hooks.rs",
        &Vec::from_iter(cases),
    );
}

#[test]
fn a_sanitizers_report_is_found_wherever_its_log_path_leads() {
    let run =
        |end| format!("env ASAN_OPTIONS=log_path=a UBSAN_OPTIONS=log_path=u /scenario/app {end}");
    let cases = [(run("freed"), Defect), (run("overflow"), Undecided), (run("copy"), Passed)];
    for linked in ["", " -static-libasan -static-libubsan"] {
        let build = format!("cc -g -fsanitize=address,undefined{linked} -o app");
        check_reports(&build, "sanitized.c", &cases);
    }
}

#[test]
fn gos_races_and_panics_are_found_wherever_it_logs() {
    let cases = [
        ("/scenario/app race", Undecided),
        ("env GORACE=log_path=race /scenario/app race", Undecided),
        ("env GORACE=halt_on_error=1 /scenario/app race", Defect),
        ("/scenario/app panic", Undecided),
        ("/scenario/app copy", Passed),
        ("/scenario/app lines", Passed),
    ];
    check_reports("go build -race -trimpath -o app", "logs.go", &cases);
}

#[test]
fn a_java_program_is_not_blamed_for_the_reports_that_it_copies() {
    check_reports("javac -d .", "Copier.java", &[("java -cp /scenario Copier", Passed)]);
}

#[test]
fn javas_defect_is_found_wherever_it_logs_its_stack() {
    let bench = Bench::default();
    let source = std::fs::read_to_string(root().join("tests/programs/reports/Handler.java"));
    bench.write("Handler.java", format!("package db;\n{}", source.unwrap()));
    let build = "javac -d . Handler.java && jar cf app.jar db";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    let cases = [
        ("-cp /scenario db.Handler lines buggy", Undecided),
        ("-cp /scenario db.Handler lines refused", Passed),
        ("-cp /scenario db.Handler lines handled", Passed),
        ("-cp /scenario/app.jar db.Handler lines null", Undecided),
        ("-cp /scenario/app.jar db.Handler json buggy", Undecided),
        ("-cp /scenario/app.jar db.Handler logger buggy", Undecided),
        ("-cp /scenario/app.jar db.Handler logger refused", Passed),
        ("/scenario/Handler.java lines buggy", Undecided),
    ];
    check(cases.map(|(arguments, expected)| {
        std::fs::remove_dir_all(bench.path("run")).ok();
        (arguments.into(), verdict_in(&bench, &format!("java {arguments}"), ""), expected)
    }));
}

#[test]
fn a_stack_is_found_in_a_vector_of_buffers() {
    let found = ["AssertionError", "ConnectionError"].map(|error| {
        let script = format!(
            "import os, traceback\ntry: raise {error}\nexcept Exception: text = traceback.format_exc()\n\
             os.writev(os.open('log', os.O_CREAT | os.O_WRONLY), [b'failed\\n', text.encode()]); exit(1)"
        );
        verdict("python3 /scenario/app.py", &script, "")
    });
    assert_eq!(found, [Undecided, Passed]);
}

#[test]
fn a_stack_is_found_at_an_offset_and_in_syslog_and_in_a_last_call_but_not_in_a_reply() {
    let syslog = "log = logging.getLogger(); log.addHandler(logging.handlers.SysLogHandler(address))\n\
                  log.error(text.decode().strip()); log.error('leaving')";
    let ways = [
        ("os.pwrite(file, text, 9)", Undecided),
        ("os.pwritev(file, [b'failed\\n', text], 9)", Undecided),
        ("os.pwritev(file, [text], 9, os.RWF_DSYNC)", Undecided),
        (syslog, Undecided),
        ("udp.sendmsg([b'<1', b'1>failed\\n', text[:9], text[9:]], [], 0, address)", Undecided),
        ("client.sendall(b'%d <11>failed\\n%s' % (len(text) + 11, text))", Undecided),
        ("udp.sendto(text, address)", Undecided),
        ("client.sendall(text)", Undecided),
        ("client.sendmsg([b'<fault>\\n', text])", Undecided),
        ("server.accept()[0].sendall(text)", Passed),
    ];
    check(ways.into_iter().flat_map(|(way, if_buggy)| {
        [("AssertionError", if_buggy), ("ConnectionError", Passed)].map(|(error, expected)| {
            let script = format!(
                "import logging.handlers, os, socket, traceback\n\
                 file, address = os.open('log', os.O_CREAT | os.O_WRONLY), ('127.0.0.1', 514)\n\
                 udp, server = socket.socket(type=socket.SOCK_DGRAM), socket.create_server(('', 5000))\n\
                 client = socket.create_connection(('127.0.0.1', 5000))\n\
                 try: raise {error}\nexcept Exception: text = traceback.format_exc().encode()\n\
                 {way}; exit(1)"
            );
            (format!("{error}: {way}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

/// Runs each of the `ways` after Python has caught an exception, and then exits with 1.
fn check_senders(ways: &[(&str, Verdict)]) {
    let head = std::fs::read_to_string(root().join("tests/programs/reports/senders.py")).unwrap();
    check(ways.iter().flat_map(|&(way, if_buggy)| {
        [("AssertionError", if_buggy), ("ConnectionError", Passed)].map(|(error, expected)| {
            let script = format!(
                "{head}try: raise {error}\nexcept Exception:\n text = traceback.format_exc().encode()\n {way}\nexit(1)"
            );
            (format!("{error}: {way}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn a_stack_is_found_on_its_way_to_a_collector_or_through_a_ring() {
    check_senders(&[
        ("log_to(logging.handlers.DatagramHandler('127.0.0.1', 9021))", Undecided),
        ("log_to(logging.handlers.SocketHandler('127.0.0.1', 5000)); time.sleep(2)", Undecided),
        ("client.send(json.dumps({'stack': text.decode(), 'level': 3}).encode())", Undecided),
        ("client.send(b'\\0\\1\\xda' + text + b'\\xa1'); client.send(b'bye')", Undecided),
        ("os.write(client.fileno(), b'\\0\\1' + text)", Undecided),
        ("client.send(text); answer(b'ok'); client.recv(9)", Undecided),
        (
            "udp.sendto(b'MESSAGE\\n' + struct.pack('Q', len(text)) + text, ('127.0.0.1', 1)); time.sleep(12)",
            Undecided,
        ),
        ("aio(text)", Undecided),
        ("ring(WRITE, file, text)", Undecided),
        ("ring(WRITEV, file, text)", Undecided),
        ("ring(SEND, client.fileno(), text)", Undecided),
    ]);
}

#[test]
fn a_stack_is_found_though_it_is_packed() {
    check_senders(&[
        ("udp.sendto(zlib.compress(text), ('127.0.0.1', 12201))", Undecided),
        ("gelf(zlib.compress(noise(500) + text))", Undecided),
        ("client.send(zlib.compress(text)[2:-4])", Undecided),
        ("client.send(b'\\0\\1' + zstd(noise(9) * 99 + text))", Undecided),
        ("os.write(client.fileno(), post(gzip.compress(text)))", Undecided),
        (
            "with gzip.GzipFile('name', 'w', 9, client.makefile('wb')) as it: it.write(text)",
            Undecided,
        ),
        ("client.send(post(gzip.compress(sentrys_event())))", Undecided),
        ("client.send(zlib.compress(text + bytes(20 << 20)))", Undecided),
        ("client.send(zlib.compress(text + b'all is well\\n' * 40000))", Undecided),
        ("client.send(zstd(text + b'all is well\\n' * 40000))", Undecided),
        (
            "client.send(b'x\\x9c\\x1f\\x8b\\x08\\x1e(\\xb5/\\xfd' * 3000 + zlib.compress(text))",
            Undecided,
        ),
        ("client.send(gzip.compress(text.replace(b'app.py', b'other.py')))", Passed),
        ("client.send(gzip.compress(sentrys_event().replace(b'app.py', b'other.py')))", Passed),
        ("client.send(gzip.compress(text)); select.select([client], [], [], 0.2)", Passed),
        ("peer.send(gzip.compress(text))", Passed),
    ]);
}

#[test]
fn a_worker_that_sends_the_stack_of_a_job_and_serves_on_is_not_blamed() {
    check_senders(&[
        ("client.send(text); answer(b'job'); client.recv(9); client.send(b'done')", Passed),
        ("client.send(text); answer(b''); client.recv(9)", Passed),
        ("client.send(text); select.select([client], [], [], 0.2)", Passed),
        ("client.send(text); client.settimeout(2); attempt(client.recv, 9)", Passed),
        ("client.send(text); attempt(socket.create_connection, ('127.0.0.1', 1))", Passed),
        ("client.send(text); time.sleep(12)", Passed),
        ("client.send(text); threading.Event().wait(5)", Passed),
    ]);
}

#[test]
fn a_handler_that_logs_to_a_file_and_exits_hides_no_defect_by_naming_it() {
    let cases = [
        ("KeyError", "logging.exception('fatal'); sys.exit(1)", Undecided),
        ("KeyError", "logging.exception('fatal')\n time.sleep(2)\n sys.exit(1)", Undecided),
        ("KeyError", "logging.exception('fatal'); is_done = True", Undecided),
        ("AssertionError", "logging.error('fatal: %r', error); sys.exit(1)", Undecided),
        ("KeyError", "logging.error('bad request: %r', error)", Passed),
        ("KeyError", "logging.exception('bad request')\n if is_done:\n  sys.exit(1)", Passed),
        ("KeyError", "logging.exception('bad request'); is_done = lacks_peer()", Passed),
        ("OSError", "logging.error('fatal: %r', error); sys.exit(1)", Passed),
    ];
    check(cases.map(|(kind, handler, expected)| {
        let script = format!(
            "import logging, socket, sys, time; logging.basicConfig(filename='log'); is_done = False\n\
             def lacks_peer(): return socket.socket().connect_ex(('127.0.0.1', 1))\n\
             try:\n raise {kind}('a')\nexcept {kind} as error:\n {handler}\n\
             is_done or time.sleep(1); sys.exit(1)"
        );
        (format!("{kind}: {handler}"), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn a_server_that_logs_bad_input_may_fail_at_once_for_a_peer() {
    let head = std::fs::read_to_string(root().join("tests/programs/reports/senders.py")).unwrap();
    let cases = [
        ("pass", Undecided),
        ("peer.send(b'400')", Passed),
        ("threading.Timer(0.1, client.close).start(); peer.recv(9)", Passed),
        ("answer(b'newer term'); select.select([client], [], [])", Passed),
        ("attempt(socket.socket(socket.AF_UNIX).connect, 'db.sock')", Passed),
        ("attempt(socket.create_connection, ('nowhere', 1))", Passed),
        ("raise ConnectionRefusedError", Passed),
    ];
    check(cases.map(|(next, expected)| {
        let script = format!(
            "{head}logging.basicConfig(filename='log')\n\
             try: {{}}['colour']\nexcept KeyError: logging.exception('bad request')\n{next}\nexit(1)"
        );
        (next.into(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn a_report_of_this_run_is_no_old_copy_for_having_been_in_a_file() {
    let reads = "text = open('spool', 'rb').read().strip(b'\\0')";
    let ways = [
        "open('spool', 'wb').write(bytes(8) + text)",
        "spool = open('spool', 'wb', 0); [spool.write(bytes([it])) for it in text]",
        "spool = open('spool', 'wb'); [os.pwrite(spool.fileno(), text[at:at + 1], at) for at in range(len(text))[::-1]]",
        "spool = open('spool', 'w+b'); spool.truncate(4096); mmap.mmap(spool.fileno(), 0).write(text)",
        "os.wait() if os.fork() else [open('spool', 'wb').write(text), os._exit(0)]",
    ];
    let ways = ways.map(|way| format!("{way}; {reads}; os.write(file, text)"));
    check_senders(&ways.each_ref().map(|way| (way.as_str(), Undecided)));
}

#[test]
fn a_report_of_this_run_is_no_old_copy_after_a_power_cut() {
    let bench = Bench::default();
    let script = "import os, time, traceback\nif not os.path.exists('spool'):\n try: assert False\n \
                  except Exception: open('spool', 'wb', 0).write(bytes(8) + traceback.format_exc().encode())\n \
                  os.sync()\ntime.sleep(20)\nopen('log', 'wb', 0).write(open('spool', 'rb').read()[8:])\nos._exit(1)";
    bench.write("app.py", script);
    let process = "{ path: python3, args: -BS /scenario/app.py, restart: always, expected_final_state: running }";
    let scenario = format!(
        "general: {{ stop_time: 30s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
         faults: [{{ do: crash, at: 2s, for: 1s, hosts: db }}]"
    );
    bench.run(&scenario, "run", "").expect(1).says("could not be decided");
}

#[test]
fn a_new_traceback_is_found_behind_a_strangers_in_the_same_write() {
    let batches = ["old + new", "f'ERROR {old}ERROR {new}'", "json.dumps([old, new])"];
    check(batches.iter().flat_map(|batch| {
        [("AssertionError", Undecided), ("ConnectionError", Passed)].map(|(error, expected)| {
            let script = format!(
                "import json, traceback\ntry: raise {error}\nexcept Exception: new = traceback.format_exc()\n\
                 old = new.replace('app.py', 'other.py').replace('Connection', 'Assertion')\n\
                 open('log', 'wb', 0).write(({batch}).encode())\nexit(1)"
            );
            (script.clone(), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

/// Defines `old`, the traceback of another script's failed assertion.
const STRANGER: &str = "import json, logging, sys, traceback\ntry: assert False\n\
                        except Exception: old = traceback.format_exc().replace('app.py', 'other.py')\n";

#[test]
fn a_strangers_traceback_hides_no_later_link_of_a_chain_and_no_group() {
    let ways = [
        ("try: raise OSError('it said:\\n' + old)\n except OSError: raise KIND", "new"),
        ("try: raise OSError('it said: ' + old)\n except OSError: raise KIND", "json.dumps(new)"),
        ("raise KIND from OSError(old)", "new"),
        ("raise KIND", "f'ERROR | {old}ERROR | {new}ERROR | {old}'"),
        ("raise ExceptionGroup('tasks', [KIND('a')])", "old + new"),
    ];
    check(ways.iter().flat_map(|(way, text)| {
        [("AssertionError", Undecided), ("ConnectionError", Passed)].map(|(kind, expected)| {
            let way = way.replace("KIND", kind);
            let script = format!(
                "{STRANGER}try:\n {way}\nexcept Exception: new = traceback.format_exc()\n\
                 open('log', 'wb', 0).write(({text}).encode())\nexit(1)"
            );
            (format!("{way}: {text}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn a_strangers_traceback_that_an_exception_quotes_is_no_defect_on_any_stream() {
    let ways = [
        ("logging.exception('giving up')", "", Defect),
        ("logging.basicConfig(stream=sys.stdout); logging.exception('giving up')", "", Undecided),
        (
            "logging.basicConfig(filename='log'); logging.exception('giving up')",
            "logs: [log]",
            Undecided,
        ),
        ("raise", "", Defect),
    ];
    check(ways.iter().flat_map(|&(way, host, if_buggy)| {
        [("AssertionError", if_buggy), ("ConnectionError", Passed)].map(|(kind, expected)| {
            let script = format!(
                "{STRANGER}try: raise {kind}('it said:\\n' + old)\nexcept Exception: {way}\nexit(1)"
            );
            (format!("{kind}: {way}"), verdict("python3 /scenario/app.py", &script, host), expected)
        })
    }));
}

#[test]
fn a_traceback_of_its_own_worker_that_an_exception_quotes_is_no_strangers() {
    check([("AssertionError", false), ("OSError", true)].map(|(kind, passes)| {
        let script = format!(
            "import os, sys, traceback; sys.path += [os.getcwd()]; reader, writer = os.pipe()\n\
             os.system('echo raise {kind} > logic.py')\nif not os.fork():\n try: import logic\n \
             except Exception: os.write(writer, b'\\0' * 32 + traceback.format_exc().encode()); os._exit(0)\n\
             raise RuntimeError('the worker failed:\\n' + os.read(reader, 9999)[32:].decode())"
        );
        (kind.into(), verdict("python3 /scenario/app.py", &script, "") == Passed, passes)
    }));
}

#[test]
fn a_database_is_not_searched_whole_for_each_process_that_maps_a_page_of_it() {
    let bench = Bench::default();
    let script = "import mmap, os\nfile = os.open('db', os.O_CREAT | os.O_RDWR)\n\
                  os.write(file, b'\\1\\2\\3\\4\\0 a file that is locked\\0' * 2000000)\nfor _ in range(30):\n \
                  if not os.fork(): mmap.mmap(file, 4096)[0] = 1; os._exit(0)\n os.wait()\nos.unlink('db')";
    bench.write("app.py", script);
    let hosts = "{ db: { processes: [{ path: python3, args: /scenario/app.py }] } }";
    let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}");
    bench.run(&scenario, "run", "").expect(0);
    assert!(bench.json("run/stats.json")["cpu_s"].as_f64().unwrap() < 10.0);
}

#[test]
fn a_stack_is_a_programs_own_though_it_has_not_opened_the_source() {
    let setups = [
        "zipfile.PyZipFile('lib.zip', 'w').writestr('logic.py', code); sys.path += [here + '/lib.zip']",
        "open('a', 'w').write(code); py_compile.compile('a', 'logic.pyc', '/build/logic.py'); sys.path += [here]",
        "os.system(f'echo {code} > logic.py'); sys.path += [here]; pool = futures.ProcessPoolExecutor(1)",
    ];
    check(setups.iter().flat_map(|setup| {
        [("AssertionError", Undecided), ("ConnectionError", Passed)].map(|(kind, expected)| {
            let script = format!(
                "import logging, os, py_compile, sys, zipfile; from concurrent import futures\n\
                 code, here, pool = 'raise {kind}', os.getcwd(), None; logging.basicConfig(filename='log')\n\
                 def job(): import logic\n{setup}\n\
                 try: pool.submit(job).result() if pool else job()\nexcept Exception: logging.exception('fatal')\nexit(1)"
            );
            (format!("{kind}: {setup}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn a_new_panic_is_found_behind_an_old_one_in_the_same_write() {
    let bench = Bench::default();
    let source = root().join("tests/programs/reports/replays.go");
    let build = format!("go build -o app {} && ./app fail; mv log old.log", source.display());
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    check([("copy", Passed), ("fail", Undecided)].map(|(way, expected)| {
        std::fs::remove_dir_all(bench.path("run")).ok();
        (way.into(), verdict_in(&bench, &format!("/scenario/app {way}"), ""), expected)
    }));
}

#[test]
fn a_server_may_call_an_exception_unhandled_and_run_on() {
    let found = ["request", "event loop", "thread started by f"].map(|place| {
        let script = format!(
            "import logging\ntry: {{}}[1]\n\
             except Exception: logging.exception('Unhandled exception in {place}')\ntime.sleep(99)"
        );
        python(&script, RUNS_ON, "")
    });
    assert_eq!(found, [Passed, Undecided, Undecided]);
}

#[test]
fn a_defect_that_only_a_library_has_caught_is_no_pass() {
    let serve = |handler: &str| {
        format!(
            "import wsgiref.simple_server\ndef handle(request, respond):\n {handler}\n\
             server = wsgiref.simple_server.make_server('127.0.0.1', 80, handle)\n\
             client = socket.create_connection(('127.0.0.1', 80))\n\
             client.send(b'GET / HTTP/1.0\\r\\n\\r\\n'); server.serve_forever()"
        )
    };
    let job = |rest: &str| {
        format!(
            "import concurrent.futures, logging, multiprocessing, traceback\ndef work(*_): None.name\n\
             job = concurrent.futures.ThreadPoolExecutor().submit(work)\n{rest}\ntime.sleep(99)"
        )
    };
    let gathered = "from asyncio import *\nasync def fail(): work()\n\
                    async def main(): return await gather(wait_for(fail(), 5), return_exceptions=True)\n\
                    logging.error('a task', exc_info=run(main())[0])";
    let handled = "import traceback\n try: None.name\n except Exception: traceback.print_exc()\n \
                   respond('400 Bad', []); return []";
    let cases = [
        (serve("None.name"), Undecided),
        (serve("try: None.name\n finally: raise OSError()"), Undecided),
        (serve("raise ConnectionRefusedError()"), Passed),
        (serve(handled), Passed),
        (job("job.add_done_callback(work)"), Undecided),
        (job("logging.basicConfig(filename='log'); job.add_done_callback(work)"), Undecided),
        (job("traceback.print_exception(job.exception())"), Passed),
        (job(gathered), Passed),
        (job("try: job.result()\nexcept Exception: logging.exception('a job')"), Passed),
        (
            job(
                "try: multiprocessing.Pool(1).apply(work)\nexcept Exception: traceback.print_exc()",
            ),
            Passed,
        ),
    ];
    check(cases.map(|(script, expected)| (script.clone(), python(&script, RUNS_ON, ""), expected)));
}

#[test]
fn a_subclass_of_assertion_error_is_an_assertion() {
    let classes = "class Broken(AssertionError): pass\nclass Lost(OSError): pass\n\
                   class Worse(\n Broken,\n): pass\n";
    check([("Broken", true), ("Worse", true), ("Lost", false)].map(|(class, is_defect)| {
        let script = format!("{classes}def fail(): raise {class}('two leaders')\n");
        let in_thread = format!("{script}threading.Thread(target=fail).start(); time.sleep(99)");
        let in_main = verdict("python3 -u /scenario/app.py", &(script + "fail()"), "");
        let expected = if is_defect { [Undecided, Defect] } else { [Passed, Passed] };
        (class.into(), [python(&in_thread, RUNS_ON, ""), in_main], expected)
    }));
}

#[test]
fn a_subclass_of_assertion_error_needs_no_source() {
    let cases = [
        ("kind = type('Broken', (AssertionError,), {})", true),
        ("kind = type('Worse', (ValueError, type('Broken', (AssertionError,), {})), {})", true),
        ("base = type('Broken', (AssertionError,), {})\nclass kind(base): pass", true),
        (
            "other = type('Broken', (AssertionError,), {}); kind = type('Lost', (OSError,), {})",
            false,
        ),
        ("other = type('Lost', (AssertionError,), {}); kind = type('Lost', (OSError,), {})", false),
        ("other = type('OSError', (AssertionError,), {}); kind = OSError", false),
    ];
    check(cases.map(|(classes, is_defect)| {
        let script = format!("{classes}\ndef fail(): raise kind('two leaders')\n");
        let in_thread = format!("{script}threading.Thread(target=fail).start(); time.sleep(99)");
        let in_main = verdict("python3 -u /scenario/app.py", &(script + "fail()"), "");
        let expected = if is_defect { [Undecided, Defect] } else { [Passed, Passed] };
        (classes.into(), [python(&in_thread, RUNS_ON, ""), in_main], expected)
    }));
}

#[test]
fn a_subclass_of_assertion_error_counts_in_a_message_and_in_a_mapping() {
    let head = std::fs::read_to_string(root().join("tests/programs/reports/senders.py")).unwrap();
    let ways = [
        "client.send(text)",
        "os.ftruncate(file, 9999); mmap.mmap(os.open('log', 2), 0).write(text)",
    ];
    check(ways.into_iter().flat_map(|way| {
        [("AssertionError", Undecided), ("OSError", Passed)].map(|(base, expected)| {
            let script = format!(
                "{head}class Lost({base}): pass\ntry: raise Lost\n\
                 except Exception: text = traceback.format_exc().encode()\n{way}\nexit(1)"
            );
            (format!("{base}: {way}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn a_library_that_catches_the_defect_of_a_program_with_no_file_hides_nothing() {
    check([("None.term", Undecided), ("open('missing')", Passed)].map(|(step, expected)| {
        let script = format!(
            "import concurrent.futures, time\nfuture = concurrent.futures.Future()\n\
             future.add_done_callback(lambda _: {step}); future.set_result(1); time.sleep(99)"
        );
        (step.into(), verdict("python3 -Sc \"$(cat /scenario/app.py)\"", &script, ""), expected)
    }));
    let script = "import concurrent.futures, time\nfuture = concurrent.futures.Future()\n\
                  class Done:\n def __call__(self, _): None.term\n\
                  future.add_done_callback(Done()); future.set_result(1); time.sleep(99)";
    let found = verdict("python3 -Sc 'exec(open(\"/scenario/app.py\").read())'", script, "");
    assert_eq!(found, Undecided);
}

#[test]
fn a_package_may_handle_the_errors_of_text_that_it_evaluates() {
    let package = "import dataclasses, time, traceback\n@dataclasses.dataclass(order=True)\n\
                   class Box: size: object\ndef main(text):\n try: eval(text)\n \
                   except Exception: traceback.print_exc()\n time.sleep(99)";
    let spawn = "import calc, multiprocessing\nif __name__ == '__main__':\n \
                 multiprocessing.get_context('spawn').Process(target=calc.main, args=['(lambda: 1/0)()']).start()";
    let texts = ["1/0", "Box(1) < Box(None)", "sum(1/0 for _ in [0])"];
    let inline = texts.map(|text| format!("-c 'import calc; calc.main({text:?})'"));
    check(["/scenario/app.py", &inline[0], &inline[1], &inline[2]].map(|arguments| {
        let bench = Bench::default();
        std::fs::create_dir(bench.path("site-packages")).unwrap();
        bench.write("site-packages/calc.py", package);
        bench.write("app.py", spawn);
        let command =
            format!("env A=__lt__.py PYTHONPATH=/scenario/site-packages python3 {arguments}");
        (arguments.into(), verdict_in(&bench, &command, ""), Passed)
    }));
}

#[test]
fn a_mapped_log_may_be_renamed_binary_or_large() {
    let ways = [
        (
            "log = mapped(); log.write(stack); log.close(); os.rename('logs/log', 'old.log')",
            Undecided,
        ),
        ("log = mapped(); os.rename('logs', 'moved'); log.write(stack)", Undecided),
        ("mapped().write(stack); os.rename('logs/log', 'old.log'); mapped()", Undecided),
        ("mapped().write(noise + stack + noise)", Undecided),
        (
            "file = os.open('logs/log', os.O_CREAT | os.O_RDWR); os.ftruncate(file, 1 << 20)\n\
             mmap.mmap(file, 4096).write(stack); mapped()",
            Undecided,
        ),
        ("mapped().write(b'all is well\\n' * 6000000 + stack)", Undecided),
        ("mapped().write(noise + stack.replace(b'app.py', b'other.py') + noise)", Passed),
        (
            "log = mapped(); os.link('logs/log', 'new'); os.unlink('logs/log'); log.write(stack)",
            Undecided,
        ),
        (
            "mapped().close(); os.link('logs/log', 'new'); os.unlink('logs/log')\n\
             mmap.mmap(os.open('new', os.O_RDWR), 0).write(stack)",
            Undecided,
        ),
        (
            "if not os.fork(): mapped().write(noise + stack.replace(b'Assertion', b'Timeout')); os._exit(0)\n\
             os.wait(); mapped().write(noise * 2 + stack + noise)",
            Undecided,
        ),
        (
            "lines = b''.join(b' served %d\\n' % it for it in range(6000))\n\
             if not os.fork(): open('logs/log', 'wb', 0).write(lines + b'\\n' + stack + lines); os._exit(0)\n\
             os.wait(); mmap.mmap(os.open('logs/log', os.O_RDWR), 0)",
            Passed,
        ),
        // A database moves an old record.
        (
            "if not os.fork(): mapped().write(noise + stack + noise); os._exit(0)\n\
             os.wait(); mapped().write(noise * 2 + b'\\0 ' + stack + noise)",
            Passed,
        ),
    ];
    check(ways.map(|(way, expected)| {
        let script = format!(
            "import mmap, os, random, sys, traceback\nos.mkdir('logs'); noise = random.randbytes(1 << 20)\n\
             def mapped():\n file = os.open('logs/log', os.O_CREAT | os.O_RDWR)\n \
             os.ftruncate(file, 1 << 30); return mmap.mmap(file, 0)\n\
             try: assert False\nexcept Exception: stack = traceback.format_exc().encode()\n\
             {way}\nsys.exit(1)"
        );
        let found = verdict("python3 /scenario/app.py", &script, "");
        (way.into(), found, expected)
    }));
}

#[test]
fn a_stack_is_heard_in_a_mapping_in_a_long_write_and_with_escaped_newlines() {
    let ways = [
        ("mmap.mmap(file, 0).write(stack)", Undecided),
        ("mmap.mmap(file, 0).write(filler + stack + filler)", Undecided),
        (
            "log = mmap.mmap(file, 0)\nif os.fork(): os.wait(); os._exit(1)\nlog.write(stack)",
            Undecided,
        ),
        ("mmap.mmap(file, 0).write(stack.replace(b'app.py', b'other.py'))", Passed),
        ("mmap.mmap(file, 0).write(stack.replace(b'Assertion', b'Timeout'))", Passed),
        // What a child that succeeded has left there is not news.
        (
            "if os.fork(): os.wait(); mmap.mmap(file, 0)[0] = 84\nelse: os.write(file, stack); os._exit(0)",
            Passed,
        ),
        ("os.write(file, stack + filler)", Undecided),
        ("os.write(file, filler[:32700] + stack + filler)", Undecided),
        ("os.write(file, filler + stack.replace(b'Assertion', b'Timeout') + filler)", Passed),
        ("os.writev(file, [filler, stack, filler])", Undecided),
        (
            "pipe = os.pipe2(os.O_NONBLOCK)[1]; import fcntl; fcntl.fcntl(pipe, 1031, 1 << 20)\n\
             os.write(pipe, filler + stack + filler)",
            Undecided,
        ),
        ("os.writev(os.pipe2(os.O_NONBLOCK)[1], [filler, filler, stack])", Undecided),
        ("os.write(file, stack.replace(b'\\n', b'#012'))", Undecided),
        ("import syslog; syslog.syslog(stack.decode().replace('\\n', '#012'))", Undecided),
    ];
    check(ways.map(|(way, expected)| {
        let script = format!(
            "import mmap, os, sys, traceback\nfiller = b'all is well\\n' * 9000\n\
             file = os.open('log', os.O_CREAT | os.O_RDWR); os.ftruncate(file, 1 << 30)\n\
             try: assert False\nexcept Exception: stack = traceback.format_exc().encode()\n\
             {way}\nsys.exit(1)"
        );
        (way.into(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn text_that_a_call_cannot_move_is_not_searched_at_every_try() {
    let bench = Bench::with_program("offers");
    for way in ["terminal", "vectored", "blocking"] {
        bench.write("s.yaml", alone("./offers", way));
        // Each takes under a second of CPU time, and took over half a minute.
        let mut run = Command::new("prlimit");
        run.arg("--cpu=15").arg(binary("tidelock")).args(["run", "s.yaml", "--out", way]);
        execute(run.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE)))
            .expect(0);
    }
}

#[test]
fn a_class_from_no_known_file_is_its_loaders_own() {
    let bench = Bench::default();
    let source = root().join("tests/programs/reports/Loader.java");
    let build = format!("javac -d . {} && mv Plugin.class plugin", source.display());
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    let cases = [("buggy", Undecided), ("refused", Passed), ("quoted", Passed)];
    check(cases.map(|(way, expected)| {
        std::fs::remove_dir_all(bench.path("run")).ok();
        (way.into(), verdict_in(&bench, &format!("java -cp /scenario Loader {way}"), ""), expected)
    }));
}

#[test]
fn a_copy_of_its_own_old_report_is_no_defect_but_the_same_report_anew_is() {
    let bench = Bench::default();
    let source = root().join("tests/programs/reports/rotates.rs");
    let build = format!("rustc -o app {} && ./app old.log fail; mv log old.log", source.display());
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    let cases = [
        ("copy", Passed),
        ("lines", Passed),
        ("fail", Undecided),
        ("copy fail", Undecided),
        ("check fail", Undecided),
    ];
    check(cases.map(|(steps, expected)| {
        std::fs::remove_dir_all(bench.path("run")).ok();
        let command = format!("/scenario/app /scenario/old.log {steps}");
        (steps.into(), verdict_in(&bench, &command, ""), expected)
    }));
    let script = "import os, sys, traceback\n\
                  if sys.argv[1:]: open('log', 'w').write('old: ' + open(sys.argv[1]).read()); exit(1)\n\
                  try: assert False\nexcept AssertionError: traceback.print_exc()";
    bench.write("app.py", script);
    let old = "Traceback (most recent call last):\n  File \"/scenario/app.py\", line 3, in <module>\nAssertionError\n";
    bench.write("old.log", old);
    std::fs::remove_dir_all(bench.path("run")).ok();
    assert_eq!(verdict_in(&bench, "python3 /scenario/app.py /scenario/old.log", ""), Passed);
}

#[test]
fn a_defect_that_needs_data_like_a_frame_is_no_old_copy() {
    let bench = Bench::default();
    let script = "import logging\nlogging.basicConfig(filename='log')\n\
                  try:\n assert '.go' not in open('/scenario/job').read()\n raise ConnectionError\n\
                  except Exception: logging.exception('failed')\nexit(1)";
    bench.write("app.py", script);
    bench.write("job", "main.go:12: unused");
    assert_eq!(verdict_in(&bench, "python3 /scenario/app.py", ""), Undecided);
}

#[test]
fn such_a_defect_is_no_old_copy_though_as_many_bytes_are_logged_without_it() {
    let bench = Bench::default();
    let script = "import logging\nlogging.basicConfig(filename='log')\n\
                  try: raise AssertionError() if '.go' in open('/scenario/job').read() else OSError('again')\n\
                  except Exception: logging.exception('failed')\nexit(1)";
    bench.write("app.py", script);
    bench.write("job", "main.go:12: unused");
    assert_eq!(verdict_in(&bench, "python3 /scenario/app.py", ""), Undecided);
}

/// Each place costs a search of the whole file. The verdict shows whether there was one, as the place is there.
#[test]
fn only_a_program_in_rust_is_searched_for_the_places_of_panics() {
    let copy = "/scenario/app \"thread 'main' panicked at src/raft.rs:12:5:\ntwo leaders\"";
    check_reports("cc -o app", "places.c", &[(copy, Passed)]);
    check_reports("cc -DRUST -o app", "places.c", &[(copy, Defect)]);
}

#[test]
fn a_scripts_defect_is_found_wherever_it_logs_its_stack() {
    let task = "import asyncio\nasync def task(): fail()\n\
                async def main(): asyncio.create_task(task()); await asyncio.sleep(1)\n\
                asyncio.run(main()); time.sleep(99)";
    let handler = "try: fail()\nexcept Exception: logging.exception('failed')\ntime.sleep(1)";
    let ends = [
        (task.into(), Undecided),
        (format!("{handler}; exit(1)"), Undecided),
        (format!("{handler}; time.sleep(99)"), Passed),
    ];
    check(ends.iter().flat_map(|(end, if_buggy)| {
        let cases = [
            ("filename='log'", "AssertionError", *if_buggy),
            ("stream=sys.stdout", "AssertionError", *if_buggy),
            ("filename='log'", "ConnectionError", Passed),
        ];
        cases.map(|(log, error, expected)| {
            let script = format!(
                "import logging, sys, time; logging.basicConfig({log})\n\
                 def fail(): raise {error}\n{end}"
            );
            (script.clone(), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
    let copier = format!("open('copy', 'w').write({OLD_LOG:?}); exit(1)");
    assert_eq!(verdict("python3 /scenario/app.py", &copier, ""), Passed);

    let node = |end: &str| {
        let bench = Bench::default();
        let script = format!(
            "const log = text => {{ require('fs').appendFileSync('log', text); process.exit(1) }}\n\
             process.on('uncaughtException', error => log(error.stack)); {end}"
        );
        bench.write("app.js", script);
        verdict_in(&bench, "node /scenario/app.js", "")
    };
    let ends = ["null.leader", "throw Error('refused')", &format!("log({OLD_LOG:?})")];
    assert_eq!(ends.map(node), [Undecided, Passed, Passed]);
}

#[test]
fn bad_input_that_was_caught_by_name_and_logged_to_a_file_is_no_defect() {
    let cases = [
        ("{}['name']", "KeyError", Passed),
        ("int(None)", "(TypeError, ValueError)", Passed),
        ("{}['name']", "Exception", Undecided),
        ("serve()", "KeyError", Undecided),
        ("assert False", "AssertionError", Undecided),
    ];
    check(cases.map(|(action, kinds, expected)| {
        let script = format!(
            "import logging, time; logging.basicConfig(filename='log')\ndef serve(): {{}}[1]\n\
             try:\n {action}\nexcept {kinds}:\n logging.exception('bad request')\n\
             time.sleep(1); exit('the peer is away')"
        );
        (script.clone(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn a_stack_in_a_reply_is_no_defect_but_one_for_a_collector_may_be() {
    let sent_by = |socket: &str| {
        let bench = Bench::default();
        let script = format!(
            "const net = require('net'); const server = net.createServer(accepted => {{\n\
               try {{ new URL('?') }} catch (error) {{ {socket}.write(error.stack) }}\n\
             }}).listen(80)\n\
             const client = net.connect(80); setTimeout(() => process.exit(1), 1000)"
        );
        bench.write("app.js", script);
        verdict_in(&bench, "node /scenario/app.js", "")
    };
    assert_eq!(["accepted", "client"].map(sent_by), [Passed, Undecided]);
}

#[test]
fn an_ignored_exception_draws_no_handled_one_into_its_report() {
    let cases = [("BrokenPipeError", Passed), ("AssertionError", Undecided)];
    check(["", "-u"].into_iter().flat_map(|option| {
        cases.map(|(error, expected)| {
            let script = format!(
                "import logging, time\nclass A:\n def __del__(self): raise {error}\nA()\n\
                 try: {{}}[1]\nexcept KeyError: logging.exception('bad request')\ntime.sleep(99)"
            );
            let found = verdict(&format!("python3 {option} /scenario/app.py"), &script, "");
            (format!("{option} {error}"), found, expected)
        })
    }));
}

#[test]
fn a_threads_defect_is_not_buried_under_later_words() {
    let script = format!(
        "import os, threading, time; {THREAD_ASSERTS}; time.sleep(1)\n\
         for _ in range(99): os.write(2, b'busy\\n' * 999)\nexit(1)"
    );
    assert_eq!(verdict("python3 /scenario/app.py 2> log", &script, ""), Undecided);
}

/// Runs `script` with a disk that is full for its first `seconds`, and counts its starts if it passes.
fn starts(bench: &Bench, program: &str, script: &str, seconds: u32) -> Option<usize> {
    let process = json!({ "path": program, "args": ["-c", script] });
    let scenario = format!(
        "general: {{ stop_time: 30s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
         faults: [{{ do: disk_full, at: 0s, for: {seconds}s }}]"
    );
    let has_passed = bench.run(&scenario, "run", "").code == Some(0);
    has_passed.then(|| bench.output("run", "db", "stdout").matches("start").count())
}

#[test]
fn a_launcher_is_run_again_for_its_daemon_and_a_step_never_for_its_job() {
    let cases = [
        ("(echo x > f && sleep 99) & i=0; while [ $((i += 1)) != 999 ]; do echo; done", 5, 2),
        ("(echo x > f && sleep 99; sleep 2; exit 0) & sleep 3", 1, 2),
        ("(sh -c '(echo x > f) && sleep 99; true'; sleep 1; echo done) & sleep 2", 5, 2),
        ("(echo x > f && sleep 9) & sleep 1", 5, 2),
        ("mkdir run && { sleep 99 & }; true", 5, 2),
        ("(until echo x > f; do sleep 0.005; done) 2> /dev/null & sleep 8; wait", 5, 1),
        ("(sh -c '(echo x > f); true'; sleep 1; echo done) & sleep 2; wait", 5, 1),
        ("(echo x > f; sleep 1) & sleep 2; wait", 5, 1),
        ("(echo x > f) & sleep 1; wait", 5, 1),
        ("setsid -w touch f; true", 5, 1),
        ("sleep 2 & until touch f; do sleep 1; done", 5, 1),
        ("until touch f; do sleep 1; done; (sleep 0.5; echo late) &", 5, 1),
        ("(sleep 8; echo too slow) & sleep 1; touch f; kill $!", 5, 1),
        ("(sleep 2; echo x > f && sleep 99; exit 0) &", 5, 2),
    ];
    let shells = SHELLS.into_iter().flat_map(|shell| {
        cases.map(|(script, seconds, expected)| {
            (shell, format!("echo start; {script}"), seconds, expected)
        })
    });
    let python = [("sleep 99", 2), ("true", 1)].map(|(then, expected)| {
        let job = format!("subprocess.Popen('touch f && {then}', shell=True)");
        let script = format!(
            "import subprocess, time; print('start'); job = {job}; time.sleep(1); job.poll()"
        );
        ("python3", script, 5, expected)
    });
    check(shells.chain(python).map(|(program, script, seconds, expected)| {
        let found = starts(&Bench::default(), program, &script, seconds);
        (format!("{program}: {script}"), found, Some(expected))
    }));
}

#[test]
fn one_of_several_daemons_that_gives_up_is_started_again_at_once() {
    let cases = [
        ("sleep 99 & (sleep 2; echo x > f && sleep 99; exit 0) &", 2),
        ("sleep 99 & (sleep 2; echo x > f && sleep 99) &", 2),
        ("sleep 99 & (echo x > f && sleep 99) & sleep 1", 2),
        ("sleep 99 & sleep 99 & (echo x > f && sleep 99; exit 0) & sleep 1", 2),
        ("(sleep 1; sleep 99 & (sleep 1; echo x > f && sleep 99; exit 0) &) &", 2),
        ("(sleep 2; touch f && sleep 99; exit 0) & (sleep 3; touch g && sleep 99; exit 0) &", 2),
        ("sleep 99 & touch f; true", 1),
        ("sleep 99 & (sleep 1; touch f; sleep 1) &", 1),
        ("sleep 99 & (until touch f; do sleep 1; done) &", 1),
        ("(while sleep 1; do ( (touch f && sleep 3; exit 0) &); done) &", 1),
    ];
    check(SHELLS.into_iter().flat_map(|shell| {
        cases.map(|(script, expected)| {
            let found = starts(&Bench::default(), shell, &format!("echo start; {script}"), 5);
            (format!("{shell}: {script}"), found, Some(expected))
        })
    }));
}

#[test]
fn an_assertion_that_answers_a_disk_error_is_no_defect_of_a_slow_wrapper() {
    let server = "python3 -Sc 'import os; assert os.system(\"touch f\") == 0'";
    let script = format!("{server} && exec sleep 99; sleep 12; exit 1");
    let process = json!({
        "path": "sh", "args": ["-c", script], "restart": "always", "expected_final_state": "running",
    });
    let scenario = format!(
        "general: {{ stop_time: 30s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
         faults: [{{ do: disk_full, at: 0s, for: 5s }}]"
    );
    Bench::default().run(&scenario, "run", "").expect(0).says("was started again");
}

#[test]
fn a_run_that_needed_a_control_replays_as_a_whole_and_alone() {
    let bench = Bench::default();
    let script = "echo start; (echo x > f && sleep 99; sleep 2; exit 0) & sleep 3";
    assert_eq!(starts(&bench, "bash", script, 1), Some(2));
    bench.tidelock("replay run").expect(0);
    bench.tidelock("replay run --host db --out alone").expect(0);
    assert_eq!(bench.output("alone", "db", "stdout"), "start\nstart\n");
}

/// The job puts up with the first full disk, and gives up on the second.
#[test]
fn a_daemon_that_is_lost_later_changes_nothing_before() {
    let job = "sleep 0.5; echo x > f || test $(date +%S) -lt 5 || exit 0; sleep 2";
    let scenario = format!(
        "general: {{ stop_time: 12s }}
hosts: {{ host: {{ processes: [{{ path: sh, args: [-c, 'date +%S; ({job}) & sleep 999 &'] }}] }} }}
faults: [{{ do: disk_full, at: 0s, for: 1s }}, {{ do: crash, at: 6s, for: 100ms }}, {{ do: disk_full, at: 6200ms, for: 1s }}]"
    );
    let bench = Bench::default();
    bench.run(&scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "00\n06\n07\n");
    bench.tidelock("replay run --host host").expect(0);
}

#[test]
fn a_launchers_control_has_no_fault_that_a_line_sets_off() {
    let scenario = "general: { stop_time: 10s }
hosts: { db: { processes: [{ path: sh, args: [-c, 'echo start; (sleep 1; echo x > f && sleep 99; exit 0) &'] }] } }
faults: [{ do: disk_full, on_output: start, nth: 1, for: 5s }]";
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), "start\nstart\n");
}

/// The first launcher loses its daemon, so the run begins again. Only in the run that is abandoned does
/// the second one lose its job at 2.5 s. That job's proper end at 5.5 s follows an error too.
#[test]
fn a_run_that_was_abandoned_makes_no_launcher_start_again() {
    let scenario = "general: { stop_time: 8s }
hosts:
  host:
    processes:
      - { path: sh, args: [-c, '(sleep 0.5; echo x > f || exit 0; sleep 99) &'] }
      - { path: sh, args: [-c, 'echo start; sleep 99 & (sleep 2.5; echo x > g || exit 0; sleep 3; echo x > h; true) &'] }
      - { path: sh, args: [-c, 'sleep 2; test -s f || echo alone'] }
faults:
  - { do: disk_full, at: 100ms, for: 900ms }
  - { do: disk_full, at: 5s, for: 1s }
  - { do: disk_full, on_output: alone, for: 1s }";
    let bench = Bench::default();
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "start\n");
    bench.tidelock("replay run --host host").expect(0);
}
