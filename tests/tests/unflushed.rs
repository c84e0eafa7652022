//! `must_not_print`, and a line that is still in the buffer of glibc or CPython when its process or the run ends.

use std::process::Command;

use serde_json::json;
use tidelock_tests::contract::{RUNS_ON, check};
use tidelock_tests::{Bench, execute};

const PASSES: &str = "";
const FAILS: &str = "check `clean`";
const ASKS: &str = "check `clean` could not be decided";

fn scenario(command: &str, faults: &str) -> String {
    let process = format!(
        "{{ path: sh, args: {}, {RUNS_ON} }}",
        json!(["-c", format!("{command}; sleep 99")])
    );
    format!(
        "general: {{ stop_time: 9s }}\nhosts: {{ db: {{ logs: [log], processes: [{process}] }} }}\n\
         checks: [{{ name: clean, must_not_print: ^the index is corrupt$ }}]\nfaults: [{faults}]"
    )
}

fn signature(bench: &Bench, command: &str, faults: &str) -> String {
    std::fs::remove_dir_all(bench.path("run")).ok();
    let ended = bench.run(&scenario(&format!(": > log; {command}"), faults), "run", "");
    let signature =
        bench.json("run/manifest.json")["signature"].as_str().unwrap_or(PASSES).to_owned();
    ended.expect((signature != PASSES).into());
    signature
}

const HEAD: &str = "import os, subprocess, sys, time\nbad = 'the index is corrupt'\n";

#[test]
fn a_line_in_pythons_buffer_is_undecided() {
    let cases = [
        ("print(bad)", ASKS),
        ("print(bad, flush=True)", FAILS),
        ("print('the index is sound')", PASSES),
        ("print('the index is correct', flush=True); print(bad)", ASKS),
        (
            "print('é'); time.sleep(1); print('the index', end=' '); time.sleep(1); print('is', 'corrupt')",
            ASKS,
        ),
        ("print(end=bad[:9], flush=True); print(bad[9:])", ASKS),
        ("print(end='not ', flush=True); print(bad)", PASSES),
        ("[print(n) or time.sleep(0.001) for n in range(5000)]; print(bad)", ASKS),
        ("sys.stdout.buffer.write(bad.encode() + b'\\n'); time.sleep(1); print('fine')", ASKS),
        ("print(bad); os._exit(0)", ASKS),
        ("print(bad); os.execlp('sleep', 'sleep', '99')", ASKS),
        ("os.fork() or print(bad)", ASKS),
        ("print(bad)\nwhile True: os.getppid(); time.sleep(0.01)", ASKS),
    ];
    check(cases.map(|(script, expected)| {
        let bench = Bench::default();
        bench.write("app.py", format!("{HEAD}{script}\ntime.sleep(99)"));
        (
            script.into(),
            signature(&bench, "/usr/bin/python3 -IS /scenario/app.py", ""),
            expected.into(),
        )
    }));
}

#[test]
fn it_counts_only_if_its_stdout_may_be_heard_and_whatever_ends_its_process() {
    let bench = Bench::default();
    bench.write(
        "app.py",
        format!("{HEAD}print(bad); subprocess.run('true'); time.sleep(int(sys.argv[1]))"),
    );
    let once = "[ -e seen ] || { touch seen; sync; APP 99; }";
    let cases = [
        ("APP 99 | cat", "", ASKS),
        ("APP 99 > log", "", ASKS),
        ("APP 99 > data", "", PASSES),
        ("APP 1 | wc", "", PASSES),
        ("APP 1", "", FAILS),
        (once, "{ do: crash, at: 2s, for: 1s }", ASKS),
        (once, "{ do: kill, at: 2s, for: 1s }", ASKS),
    ];
    check(cases.map(|(command, fault, expected)| {
        let found =
            signature(&bench, &command.replace("APP", "/usr/bin/python3 /scenario/app.py"), fault);
        (format!("{command} {fault}"), found, expected.into())
    }));
}

const PRINTER: &str = r#"#include <stdio.h>
#include <unistd.h>
int main(int count, char **lines) {
    while (*++lines) **lines == '!' ? fflush(stdout) : puts(*lines);
    pause();
}"#;

#[test]
fn a_line_in_glibcs_buffer_is_undecided() {
    let bench = Bench::default();
    bench.write("app.c", PRINTER);
    let build = "cc -o dynamic app.c && cc -static -s -o static app.c";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    let cases = [
        ("'the index is corrupt'", ASKS),
        ("'the index is corrupt' !", FAILS),
        ("'the index is correct' ! 'the index is corrupt'", ASKS),
        ("$(printf %04085d 0) 'the index is corrupt'", ASKS),
        ("'the index is correct'", PASSES),
    ];
    check(["dynamic", "static"].into_iter().flat_map(|program| {
        cases.map(|(lines, expected)| {
            let command = format!("/scenario/{program} {lines}");
            let found = signature(&bench, &command, "");
            (command, found, expected.into())
        })
    }));
}

#[test]
fn a_line_in_another_buffer_is_found_by_a_control_with_a_terminal() {
    let bench = Bench::default();
    bench.write("app.c", PRINTER);
    execute(
        Command::new("musl-gcc")
            .args(["-static", "-o", "musl", "app.c"])
            .current_dir(bench.path("")),
    )
    .expect(0);
    let perl = |script: &str| format!("perl -e '$bad = qq(the index is corrupt\\n); {script}'");
    let (holds, kill) = (perl("print $bad; sleep 99"), "{ do: kill, at: 2s, for: 1s }");
    let cases = [
        (holds.clone(), "", ASKS),
        (format!("{holds} | cat"), "", ASKS),
        (format!("{holds} > log"), "", ASKS),
        (format!("{holds} > data"), "", PASSES),
        (format!("[ -e old ] || {{ : > old; {holds}; }}"), kill, ASKS),
        (perl("print qq(up\\n); STDOUT->flush; sleep 2; print $bad; sleep 99"), "", ASKS),
        (perl("print qq(fine\\n); sleep 99; print $bad"), "", PASSES),
        (perl("print $bad"), "", FAILS),
        ("/scenario/musl up 'the index is corrupt'".into(), "", ASKS),
        ("/scenario/musl up 'the index is correct'".into(), "", PASSES),
    ];
    check(cases.map(|(command, fault, expected)| {
        let found = signature(&bench, &command, fault);
        (command, found, expected.into())
    }));
}

#[test]
fn a_run_with_such_a_line_has_one_digest() {
    let bench = Bench::default();
    bench.write("app.py", format!("{HEAD}for n in range(3000): print(n, time.time()); time.sleep(0.001)\nprint(bad); time.sleep(99)"));
    let process = format!("{{ path: /usr/bin/python3, args: -IS /scenario/app.py, {RUNS_ON} }}");
    let scenario = format!(
        "general: {{ stop_time: 9s }}\nhosts: {{ db: {{ count: 4, processes: [{process}] }} }}\nchecks: [{{ must_not_print: corrupt }}]"
    );
    let ways =
        ["--workers 1", "--workers 3", "--strict-lockstep", "--pack", "--disturb --no-fast-path"];
    let digests = Vec::from_iter(ways.iter().zip(0..).map(|(options, number): (_, u8)| {
        let out = format!(".tidelock-{number}");
        bench.run(&scenario, &out, options).expect(1).says("never left its buffer");
        bench.digest(&out)
    }));
    assert!(digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
    bench.tidelock("replay .tidelock-0 --host db2").says("identical");
}
