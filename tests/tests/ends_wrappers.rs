//! A command's report fails the run, whatever the script around it does next. Only the scenario can say that
//! it is harmless: `test-for-feature; server` is the same program as `server; cleanup`.

use serde_json::json;
use tidelock_tests::contract::Verdict::{self, End, Passed, Report};
use tidelock_tests::contract::{SHELLS, check, judge, verdict};
use tidelock_tests::{Bench, alone};

/// Words of the scripts, and the commands that they stand for.
const COMMANDS: [(&str, &str); 6] = [
    ("IS_UP", "python3 -Sc 'import os; assert os.path.exists(\"up\")'"),
    ("BUGGY", "python3 -Sc 'assert False'"),
    ("PROBE", "python3 -Sc 'assert False, \"no such feature\"'"),
    ("REFUSED", "python3 -Sc 'raise ConnectionRefusedError'"),
    ("RAISES", "python3 -Sc 'import os; os.remove(\"pid\")'"),
    ("MISSING", "cat missing"),
];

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
    check_wrappers(&all(Report));
    let allow = "allow: [{ exit: 1 }, { exit: 143 }, \
        { program: python3, crash: true }, { program: cat, crash: true }]";
    check_wrappers_on(allow, &all(Passed));
}

#[test]
fn a_wrapper_that_fails_for_a_defect_is_blamed_whatever_it_does_meanwhile() {
    check_wrappers(&[
        ("BUGGY || exit 3", Report),
        ("BUGGY 2> log; s=$?; RAISES; exit $s", Report),
        ("BUGGY 2> log; s=$?; sleep 12; exit $s", Report),
        ("BUGGY; s=$?; rm a; rm b; exit $s", Report),
        ("BUGGY 2> /dev/null || { sleep 5; rm -f pid; exit 1; }", Report),
        ("BUGGY 2> /dev/null || { sleep 5; rm pid; exit 1; }", Report),
        ("BUGGY 2> log & sleep 3; rm pid; wait $!", Report),
        ("(BUGGY 2> log; s=$?; rm pid; exit $s); s=$?; sleep 2; exit $s", Report),
        ("set -e; trap 'sleep 2' EXIT; BUGGY 2> log", Report),
        ("PROBE 2> /dev/null; BUGGY 2> log || exit", Report),
        ("( (BUGGY 2> log; s=$?; sleep 2; exit $s) & ); sleep 99", Report),
    ]);
}

#[test]
fn a_harmless_report_before_a_failing_command_needs_its_entry() {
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
    check_wrappers(&[("REFUSED; s=$?; RAISES; exit $s", End)]);
}

#[test]
fn a_harmless_report_needs_its_entry_however_its_wrapper_ends() {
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
        ("BUGGY; rm pid", Report),
        ("BUGGY; rm -f pid", Report),
        ("BUGGY | tee log; grep -q ok log", Report),
        ("while :; do BUGGY; sleep 9; done", Report),
        ("BUGGY; exec test $? = 0", Report),
        ("BUGGY & sleep 2; exec MISSING", Report),
        ("BUGGY & sleep 1; BUGGY; MISSING", Report),
        ("IS_UP; s=$?; touch up; IS_UP; [ $s = 0 ] || /bin/false", Report),
    ]);
}

#[test]
fn a_wrapper_that_heeds_no_status_or_several_hides_no_defect() {
    check_wrappers(&[
        ("BUGGY 2> log; sleep 5; exit 3", Report),
        ("BUGGY 2> log; s=$?; RAISES || exit; exit $s", Report),
        ("BUGGY 2> log || MISSING || exit", Report),
        ("PROBE || { MISSING || exit; REFUSED || exit; }", Report),
        ("if PROBE; then REFUSED; else MISSING; fi", Report),
    ]);
    let script = "python3 -Sc 'assert False'; exit 3";
    assert_eq!(
        verdict("sh /scenario/app.py", script, "allow: [{ program: python3, crash: true }]"),
        End
    );
}

#[test]
fn a_command_that_ran_beside_a_defect_or_only_after_one_does_not_excuse_it() {
    check_wrappers(&[
        ("BUGGY & sleep 2; MISSING || exit 1; wait", Report),
        ("BUGGY & sleep 2; MISSING; s=$?; wait; exit $s", Report),
        ("BUGGY | grep -q ok || exit 1; sleep 99", Report),
        ("BUGGY || { MISSING; exit; }; REFUSED || exit", Report),
    ]);
}

#[test]
fn a_wrapper_that_would_have_failed_anyway_hides_no_defect() {
    check_wrappers(&[
        ("set -e; BUGGY; sleep 99", Report),
        ("set -e; trap 'rm pid || true' EXIT; BUGGY; sleep 1", Report),
        ("set -e; BUGGY; exec REFUSED", Report),
        ("set -e; BUGGY; REFUSED; true", Report),
        ("set -e; trap 'rm pid || true' EXIT; BUGGY; REFUSED", Report),
        ("PROBE && MISSING; exit 3", Report),
        ("s=0; for i in 1 2; do IS_UP || s=1; touch up; done; MISSING; exit $s", Report),
    ]);
}

#[test]
fn a_wrapper_does_not_shed_a_defect_by_becoming_the_program_that_reports_it() {
    check_wrappers(&[
        ("BUGGY || exec false", Report),
        ("BUGGY || exec MISSING; exec REFUSED", Report),
        ("BUGGY || exec sh -c 'exit 1'", Report),
    ]);
}

#[test]
fn each_defect_of_a_wrapper_counts_however_that_ends() {
    check_wrappers(&[
        ("BUGGY; s=$?; PROBE; exit $s", Report),
        ("BUGGY; s=$?; PROBE; MISSING || exit $s", Report),
        ("BUGGY || kill $$", Report),
        ("trap 'kill $$' EXIT; BUGGY", Report),
    ]);
}

#[test]
fn a_wrapper_that_ends_with_0_is_not_simply_restarted_if_its_last_command_met_a_defect() {
    check_wrappers(&[
        ("BUGGY 2>&1 | tee log", Report),
        ("BUGGY & wait", Report),
        ("BUGGY; echo the server has ended", Report),
        ("REFUSED 2>&1 | tee log", Passed),
    ]);
}

#[test]
fn each_of_two_wrappers_fails_for_its_own_report() {
    let processes = ["cat missing || exit", "s=$?; cat missing; exit $s"].map(|then| {
        let script = format!("mkdir ${{#0}} || exec sleep 99; python3 -Sc 'assert False'; {then}");
        json!({
            "path": "sh", "args": ["-c", script, then], "restart": "always", "expected_final_state": "running",
        })
    });
    let hosts = json!({ "db": { "processes": processes } });
    let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}");
    assert_eq!(judge(&Bench::default(), &scenario), Report);
}

#[test]
fn a_wrapper_that_is_started_again_and_again_fails() {
    let script = "echo >> starts; n=$(wc -l < starts); [ $n = 10 ] && exec sleep 99; \
                  python3 -Sc 'assert False'; s=$?; cat missing; t=$?; [ $n = 9 ] && exit $s; exit $t";
    let process = json!({
        "path": "sh", "args": ["-c", script], "restart": "always", "expected_final_state": "running",
    });
    let hosts = json!({ "db": { "processes": [process] } });
    let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}");
    assert_eq!(judge(&Bench::default(), &scenario), Report);
}

#[test]
fn a_wrapper_in_python_is_judged_in_the_same_way() {
    let head = "import os, sys, time\nfrom subprocess import *\n\
                buggy, missing = ['python3', '-Sc', 'assert False'], ['cat', 'missing']\n";
    check(
        [
            ("run(buggy, check=True, stderr=DEVNULL)", Report),
            ("s = call(buggy); time.sleep(5); call(missing); sys.exit(s)", Report),
            ("s = call(buggy); os.remove('pid'); sys.exit(s)", Report),
            ("call(buggy); sys.exit(call(missing))", Report),
            ("call(buggy); check_call(missing)", Report),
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
        verdict(
            "sh /scenario/app.py",
            &format!("{probe}; {then}"),
            "allow: [{ program: probe, crash: true }, { program: sh, crash: true }]",
        )
    };
    assert_eq!(with("sleep 99"), Passed);
    assert_eq!(with("python3 -Sc 'assert False'; sleep 99"), Report);
}

#[test]
fn a_defect_is_listed_once_and_needs_no_restart_policy_to_count() {
    let signatures = |script: &str| {
        let bench = Bench::default();
        bench.write("app", script.replace(COMMANDS[1].0, COMMANDS[1].1));
        bench.run(&alone("sh", "/scenario/app"), "run", "").expect(1);
        let failures = bench.json("run/manifest.json")["failures"].clone();
        Vec::from_iter(failures.as_array().unwrap().iter().map(|it| it["signature"].clone()))
    };
    let reason = r#"AssertionError ("<string>", in <module>)"#;
    assert_eq!(signatures("BUGGY; exit"), [format!("host: exited with 1: {reason}")]);
    assert_eq!(signatures("BUGGY; BUGGY; true"), [format!("host/python3: reported: {reason}")]);
}
