//! Only output and listed logs are what a server said. Text in another file never excuses an end, pushes out
//! a message or makes a signature. At most it leaves the verdict undecided, and names the file for `logs`.

use std::process::Command;

use serde_json::json;
use tidelock_tests::contract::{RUNS_ON, check};
use tidelock_tests::{Bench, Ended, execute};

const FULL_DISK: &str = "faults: [{ do: disk_full, at: 0s, for: 20s }]";
const UNDECIDED: &str = " could not be decided";
const IN_A_FILE: &str = "db: a report in a file that `logs` doesn't list could not be decided";

/// Runs a shell's `script`. `host` has further keys of its host, and `rest` of its scenario.
fn run(bench: &Bench, script: &str, host: &str, rest: &str) -> Ended {
    let script = format!("[ $(date +%S) = 00 ] || exec sleep 99\n{script}\n:");
    let process = format!("{{ path: bash, args: {}, {RUNS_ON} }}", json!(["-c", script]));
    let hosts = format!("hosts: {{ db: {{ processes: [{process}], {host} }} }}");
    std::fs::remove_dir_all(bench.path("run")).ok();
    bench.run(&format!("general: {{ stop_time: 30s }}\n{hosts}\n{rest}"), "run", "")
}

fn signatures(script: &str, host: &str, rest: &str) -> Vec<String> {
    let bench = Bench::default();
    bench.write("manual", "It then prints:\n\npanic: lost\n\nand ends.\n");
    execute(Command::new("tar").args(["cf", "all.tar", "manual"]).current_dir(bench.path("")))
        .expect(0);
    let ended = run(&bench, script, host, rest);
    let failures =
        bench.json("run/manifest.json")["failures"].as_array().cloned().unwrap_or_default();
    ended.expect((!failures.is_empty()).into());
    failures.iter().map(|failure| failure["signature"].as_str().unwrap().into()).collect()
}

/// Each case is a script, and its only signature unless it passes.
fn check_signatures<const N: usize>(head: &str, host: &str, rest: &str, cases: [(&str, &str); N]) {
    check(cases.map(|(script, expected)| {
        let expected = Vec::from_iter((!expected.is_empty()).then(|| expected.to_owned()));
        (script.into(), signatures(&format!("{head}{script}"), host, rest), expected)
    }));
}

/// The same for scripts whose evidence says more than their titles.
fn check_titles<const N: usize>(cases: [(&str, &str); N]) {
    check(cases.map(|(script, expected)| {
        let titles = signatures(script, "", "")
            .into_iter()
            .map(|one| tidelock_trace::Failure::title_of(&one));
        (script.into(), titles.collect(), vec![expected.to_owned()])
    }));
}

/// What follows is the answer to a failed write, which only `say` tells of.
const FAILS_TO_WRITE: &str = "say() { echo \"$@\"; }; python3 -Sc 'import os\ntry: open(\"f\", \"w\")\nexcept OSError: os._exit(0)\nexit(1)' || exec sleep 99\n";

#[test]
fn a_row_of_a_data_file_excuses_no_end() {
    let blamed = "db: exited with 1: FATAL: index and log disagree";
    let head = format!("{FAILS_TO_WRITE}say FATAL: index and log disagree >&2; ");
    check_signatures(
        &head,
        "",
        FULL_DISK,
        [
            ("say 7,done > /dev/shm/jobs; exit 1", blamed),
            ("say 7,failed,I/O error > /dev/shm/jobs; exit 1", &format!("{blamed}{UNDECIDED}")),
            ("say 7,fatal,ENOSPC > /dev/shm/jobs; exit 1", &format!("{blamed}{UNDECIDED}")),
        ],
    );
}

#[test]
fn rows_of_a_data_file_push_out_no_message() {
    let head =
        format!("{FAILS_TO_WRITE}say ERROR cannot append: No space left on device; sleep 0.05; ");
    check_signatures(
        &head,
        "",
        FULL_DISK,
        [
            ("printf 'member %s alive\\n' {a..z} > /dev/shm/members; exit 1", ""),
            (
                "say job 7: fatal error > /dev/shm/jobs; exit 1",
                &format!(
                    "db: exited with 1: ERROR cannot append: No space left on device{UNDECIDED}"
                ),
            ),
        ],
    );
    let crowd = "say fatal: ENOSPC > /dev/shm/log; for n in {1..300}; do say row > /dev/shm/$n; done; exit 1";
    check_signatures(FAILS_TO_WRITE, "logs: [/dev/shm/log]", FULL_DISK, [(crowd, "")]);
}

#[test]
fn a_message_counts_behind_the_header_that_a_collector_of_logs_wants() {
    let framed = |text: &str| {
        format!("exec 2> >(sleep 9); perl -e 'print STDERR qq(\\0\\0\\1\\0\\21{text}\\n)'; exit 1")
    };
    check_signatures(
        FAILS_TO_WRITE,
        "",
        FULL_DISK,
        [
            (&framed("PANIC: could not fsync: Input/output error"), ""),
            (
                &framed("PANIC: a record is missing"),
                "db: exited with 1: PANIC: a record is missing",
            ),
        ],
    );
}

#[test]
fn rows_of_a_data_file_make_no_signature() {
    let named = "db: exited with 3: FATAL: the term went backwards";
    check_signatures(
        "",
        "",
        "",
        [
            (
                "echo FATAL: the term went backwards; printf '%s,paid\\n' {a..z} > table; exit 3",
                named,
            ),
            ("echo FATAL: the term went backwards; echo 'panic: a row' > table; exit 3", named),
            ("echo FATAL: the term went backwards > table; exit 3", "db: exited with 3"),
            ("exec > log 2>&1; echo FATAL: the term went backwards; exit 3", named),
        ],
    );
}

#[test]
fn an_undecided_failure_gives_the_line_for_logs_that_decides_it() {
    let gives_up =
        |words: &str| format!("exec 3> own.log; echo up >&3; sleep 2; {FAILS_TO_WRITE}{words}");
    let later = "faults: [{ do: disk_full, at: 1s, for: 20s }]";
    for (script, host, rest, code) in [
        (gives_up("say fatal: No space left on device >&3; exit 1"), "", later, 0),
        (
            gives_up("say cannot save: ENOSPC >&3; say 'panic: cannot save' >&2; exit 2"),
            "",
            later,
            0,
        ),
        (gives_up("(say PANIC: ENOSPC >&3; exit 1); sleep 5; exit 1"), "", later, 0),
        (
            "echo peer away > own.log; exit 3".into(),
            "allow: [{ exit: 3, says: peer away }],",
            "",
            0,
        ),
        ("echo 'panic: lost' > own.log; sleep 99".into(), "", "", 1),
    ] {
        let bench = Bench::default();
        run(&bench, &script, host, rest).expect(1).says("logs: [\"own.log\"]");
        let manifest = bench.json("run/manifest.json");
        let failures = manifest["failures"].as_array().unwrap();
        assert!(
            failures.iter().all(|failure| failure["undecided"] == true),
            "{script}: {failures:?}"
        );
        let decided =
            run(&bench, &script, &format!("{host} logs: [\"own.log\"]"), rest).expect(code);
        assert!(!decided.stderr.contains(UNDECIDED), "{script}: {decided:?}");
    }
}

#[test]
fn a_report_in_a_file_does_not_let_a_program_that_may_crash_exit() {
    let script = "(sleep 1; echo 'panic: lost' > FILE; exit 3) & exit 0";
    let verdict = |file: &str| {
        let process = json!({ "path": "sh", "args": ["-c", format!("sleep 99 & {}", script.replace("FILE", file))] });
        let host = format!("{{ processes: [{process}], allow: [{{ program: sh, crash: true }}] }}");
        Bench::default().run(
            &format!("general: {{ stop_time: 9s }}\nhosts: {{ db: {host} }}"),
            "run",
            "",
        )
    };
    verdict("/dev/stdout").expect(0);
    verdict("rows").expect(1).says(UNDECIDED.trim());
}

#[test]
fn a_report_in_an_unlisted_file_is_undecided_unless_it_was_also_said() {
    let said = "db: reported: panic: lost";
    check_signatures(
        "say() { echo 'panic: lost'; }; ",
        "logs: [log]",
        "",
        [
            ("say > rows; sleep 99", IN_A_FILE),
            ("say > log; sleep 99", said),
            ("say 2> errors >&2; sleep 99", said),
            ("say > rows; say; sleep 99", said),
            ("say; say > rows; sleep 99", said),
        ],
    );
}

#[test]
fn a_line_that_is_copied_from_an_input_to_a_file_is_no_report() {
    let python = |code: &str| format!("python3 -Sc \"{code}\"; sleep 99");
    check_signatures(
        "",
        "logs: [log]",
        "",
        [
            ("cp /scenario/manual .; sleep 99", ""),
            ("cat /scenario/manual /etc/hosts /scenario/manual > all; sleep 99", ""),
            ("dd if=/scenario/manual of=copy bs=3; sleep 99", ""),
            ("tar xf /scenario/all.tar; sleep 99", ""),
            (&python("import shutil; shutil.copy('/scenario/manual', '.')"), ""),
            ("exec < /scenario/manual; read; echo 'panic: los' > rows; sleep 99", IN_A_FILE),
            ("read < /scenario/manual; echo 'panic: lost' > rows; sleep 99", IN_A_FILE),
            ("cp /scenario/manual .; echo 'panic: lost' > rows; sleep 99", IN_A_FILE),
            ("cat /scenario/manual; sleep 99", "db/cat: reported: panic: lost"),
            ("cat /scenario/manual > log; sleep 99", "db/cat: reported: panic: lost"),
        ],
    );
}

#[test]
fn an_indented_line_is_heard_unless_it_is_a_part_of_a_stack_or_of_an_error() {
    let ends = |lines: &str| format!("printf '==> starting\\n{lines}\\n'; exit 1");
    let (corrupt, stale) =
        ("db: exited with 1: [ERROR] agent: the log is corrupt", "db: exited with 1: Error: stale");
    check_titles([
        (
            &ends("    12:00:00 [INFO] agent: up\\n    12:00:00 [ERROR] agent: the log is corrupt"),
            corrupt,
        ),
        (&ends("\\t[ERROR] agent: the log is corrupt\\n\\t[INFO] agent: leaving"), corrupt),
        (&ends("  [ERROR] agent: the log is corrupt\\n    while handling an error"), corrupt),
        (&ends("  two leaders"), "db: exited with 1: two leaders"),
        (
            &ends("Error: stale\\n    at error (a.js:1:2) {\\n  code: error"),
            "db: exited with 1: Error: stale",
        ),
        (
            &ends("Error: stale\\n\\ngoroutine 1 [running]:\\nmain.f()\\n\\t/src/panic.go:3 +0x1"),
            stale,
        ),
        (
            &ends("lost\\n  File \"error.py\", line 1, in f\\n    raise error"),
            "db: exited with 1: lost",
        ),
    ]);
}

#[test]
fn a_parent_may_take_its_time_once_its_child_has_announced_the_end_and_named_the_error() {
    let blamed = |line: &str| format!("db: exited with 1: {line}");
    check_signatures(
        FAILS_TO_WRITE,
        "",
        FULL_DISK,
        [
            ("(say PANIC: ENOSPC; exit 1); sleep 5; say shutting down; exit 1", ""),
            ("( (say PANIC: ENOSPC; exit 1); true); sleep 5; say shutting down; exit 1", ""),
            (
                "(say PANIC: ENOSPC; exit 1); sleep 5; say fatal: a record is missing; exit 1",
                &blamed("fatal: a record is missing"),
            ),
            ("(say PANIC: ENOSPC; exit 1); sleep 11; say done; exit 1", &blamed("done")),
            ("(say PANIC: no leader; exit 1); sleep 5; say done; exit 1", &blamed("done")),
            ("touch f; sleep 5; say done; exit 1", &blamed("done")),
        ],
    );
}

#[test]
fn an_error_that_a_script_discards_excuses_no_end() {
    let asks = &format!("db: exited with 1{UNDECIDED}");
    let server = "perl -e 'socket S, 2, 1, 0; listen S, 1; open F, q(>f) or die $!; sleep'";
    check_signatures(
        "",
        "",
        FULL_DISK,
        [
            ("echo x > f && sleep 99; exit 1", ""),
            ("echo x 2> /dev/null > f && sleep 99; exit 1", asks),
            ("echo x 2>&- > f && sleep 99; exit 1", asks),
            ("exec 2> /dev/null; echo x > f && sleep 99; exit 1", asks),
            ("touch f 2> /dev/null && sleep 99; exit 1", asks),
            (
                "echo x 2> /dev/null > f && sleep 99; echo a record is missing; exit 1",
                &format!("db: exited with 1: a record is missing{UNDECIDED}"),
            ),
            ("echo x 2> /dev/null > f || { echo no space left; exit 1; }; sleep 99", ""),
            ("exec perl -e 'open F, q(>f) or die $!; sleep' 2> /dev/null", ""),
            (&format!("{server} 2> /dev/null || exit 1"), ""),
            (&format!("{} 2> /dev/null || exit 1", server.replace("listen S, 1;", "")), asks),
            ("exec bash -c 'echo x > f && sleep 99; exit 1' 2> /dev/null", ""),
            ("echo x 2> /dev/shm/errors > f && sleep 99; exit 1", asks),
            ("exec 2> /dev/shm/errors; echo x > f && sleep 99; exit 1", ""),
        ],
    );
}

#[test]
fn a_report_just_before_exec_is_the_old_programs() {
    let report = |end: &str| format!("print STDERR q(panic: lost){end}");
    let execs = |words: &str, next: &str| format!("perl -e '{words}; exec @ARGV' {next}");
    let (whole, unfinished) = (&report(", $/"), &report(""));
    let cases = [
        (&*execs(whole, "sleep 99"), "db/perl: reported: panic: lost"),
        (&execs(unfinished, "sleep 99"), "db/perl: reported: panic: lost"),
    ];
    check_signatures("", "allow: [{ program: sleep, report: lost }]", "", cases);
    let repeats = execs(whole, "sh -c 'echo panic: lost >&2; sleep 99'");
    check_signatures(
        "",
        "allow: [{ program: perl, report: lost }]",
        "",
        [(&execs(whole, "sleep 99"), ""), (&repeats, "db: reported: panic: lost")],
    );
}
