//! A check that is written as people write them does what they mean, or is refused.

use tidelock_tests::{Bench, Ended, alone};

fn judged(bench: &Bench, script: &str, check: &str) -> Ended {
    bench.write("guest.sh", script);
    std::fs::remove_dir_all(bench.path("run")).ok();
    bench.run(&format!("{}checks:\n  - {check}\n", alone("sh", "/scenario/guest.sh")), "run", "")
}

const SECRET: &str = "no run keeps this";

/// The run keeps a copy of each pinned file, such as the checker's script.
#[track_caller]
fn assert_secret_is_not_pinned(bench: &Bench) {
    let folder = std::fs::read_dir(bench.path("run/trace/attachments/side")).unwrap();
    let kept = Vec::from_iter(folder.map(|entry| std::fs::read(entry.unwrap().path()).unwrap()));
    assert!(kept.contains(&std::fs::read(bench.path("check")).unwrap()));
    assert!(!kept.contains(&SECRET.into()));
}

#[test]
fn what_yaml_or_the_lack_of_a_shell_would_turn_into_a_pass_is_refused() {
    for (check, reason) in [
        ("run: ! grep -q corrupt host/ledger", "is a tag"),
        ("must_print: !DONE corrupt", "is a tag"),
        (r#"run: test -n "$(grep paid host/ledger)""#, "no shell runs this"),
        (r#"run: 'test -n "`grep paid host/ledger`"'"#, "no shell runs this"),
        ("run: >-\n      test -n \"$(grep paid host/ledger)\"", "no shell runs this"),
        (r#"must_not_print: "\bcorrupt\b""#, "backspace"),
    ] {
        judged(&Bench::default(), "echo corrupt | tee ledger", check).expect(2).says(reason);
    }
}

#[test]
fn the_same_signs_count_where_they_mean_something() {
    for check in [
        r#"run: sh -c "test $(cat host/ledger) = sound""#,
        "run: [sh, -c, '! test $(cat host/ledger) = corrupt']",
        "run: grep -qvF '$(' host/ledger",
        r"must_print: !!str '\bsound\b'",
    ] {
        judged(&Bench::default(), "echo sound | tee ledger", check).expect(0);
    }
}

#[test]
fn a_folder_that_a_checker_joins_to_its_own_is_pinned() {
    let shell = |files| format!("#!/bin/sh\nhere=$(dirname $0)\ncat {files}; exit 1");
    let python = |folder| {
        format!(
            "#!/usr/bin/python3\nimport os, pathlib\nhere = pathlib.Path(__file__).parent\n\
             exit([file.read_text() for file in pathlib.Path({folder}).glob('*')])"
        )
    };
    for script in [
        shell("$TIDELOCK_SCENARIO_FOLDER/expected/*"),
        shell("\"$here\"/expected/*"),
        python("here / 'expected'"),
        python("os.path.join(here, 'expected')"),
        python("str(here) + '/expected'"),
    ] {
        let bench = Bench::default();
        bench.write("expected/host", "six coins");
        bench.write("check", script);
        judged(&bench, "", "run: ./check").expect(1).says("six coins");
    }
}

#[test]
fn a_folder_that_only_has_a_hosts_name_is_not_pinned() {
    let bench = Bench::default();
    bench.write("host/secret", SECRET);
    bench.write("check", "#!/bin/sh\ncat host/*.stdout\nfind $TIDELOCK_SCENARIO_FOLDER");
    judged(&bench, "", "run: ./check").expect(0);
    assert_secret_is_not_pinned(&bench);
}

#[test]
fn every_form_of_import_is_pinned() {
    let bench = Bench::default();
    bench.write("lib/__init__.py", "from . import base");
    ["rules.py", "lib/base.py", "lib/limits.py"].iter().for_each(|name| bench.write(name, ""));
    for line in [
        "import os, rules as r",
        "import lib; lib.base",
        "from lib import (\n limits,\n)",
        "from rules import *",
    ] {
        bench.write("check", format!("#!/usr/bin/python3\n{line}\n"));
        judged(&bench, "", "run: ./check").expect(0);
    }
}

#[test]
fn each_of_two_final_reads_at_once_is_judged() {
    for (first, second, set, code) in [(1, 2, "[7]", 0), (1, 2, "[]", 1), (2, 1, "[]", 1)] {
        let script = format!(
            r#"h() {{ printf 'history: {{"process":%s,"type":"%s","f":"%s","value":%s}}\n' "$@"; }}
            h 0 invoke add 7; h 0 ok add 7; sleep 9
            h {first} invoke read null; h {second} invoke read null; sleep 1
            h 2 ok read '[7]'; h 1 ok read '{set}'"#
        );
        judged(&Bench::default(), &script, "history: no_lost_writes").expect(code);
    }
}

#[test]
fn seeds_with_a_comma_for_thousands_are_refused() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("true", ""));
    bench
        .tidelock("sweep s.yaml --store store --seeds 1..2,000")
        .expect(2)
        .says("a comma separates");
}

#[test]
fn so_are_those_that_begin_with_zero() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("true", ""));
    bench
        .tidelock("sweep s.yaml --store store --seeds 0..2,000")
        .expect(2)
        .says("a comma separates");
}

#[test]
fn a_variable_pins_only_what_it_reaches_of_the_checkers_folder() {
    for line in [
        r#"for host in h*; do awk '{ print $0 }' "$host/data"; done"#,
        "bin=$(dirname \"$0\")/data\ncat \"$bin\"/tool $bin/tool",
    ] {
        let bench = Bench::default();
        bench.write("data/secret", SECRET);
        bench.write("data/tool", "");
        bench.write("check", format!("#!/bin/sh -e\n{line}\nfind $TIDELOCK_SCENARIO_FOLDER"));
        judged(&bench, "echo ok > data", "run: ./check").expect(0);
        assert_secret_is_not_pinned(&bench);
    }
}

#[test]
fn a_program_that_starts_a_shell_may_be_given_a_substitution() {
    let check = r#"run: flock lock -c "test $(cat host/ledger) = sound""#;
    judged(&Bench::default(), "echo sound > ledger", check).expect(0);
}
