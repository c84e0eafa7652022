//! Text is heard in every encoding, in binary files and in mappings. Copies of a history count once, and
//! lines that a correct program can write too blame nobody.

use tidelock_tests::contract::Verdict::{Passed, Report};
use tidelock_tests::contract::{RUNS_ON, check, python};
use tidelock_tests::{Bench, Ended};

/// Runs `script` in Python. `host` has further keys of its host, and `rest` of the scenario.
fn run(script: &str, host: &str, rest: &str) -> Ended {
    let bench = Bench::default();
    bench.write("app.py", format!("import os, threading, time, traceback\n{script}"));
    let process = format!("{{ path: python3, args: -u /scenario/app.py, {RUNS_ON} }}");
    let hosts = format!("hosts: {{ db: {{ processes: [{process}], {host} }} }}");
    bench.run(&format!("general: {{ stop_time: 9s }}\n{hosts}\n{rest}"), "run", "")
}

#[test]
fn a_check_hears_a_wide_word_behind_any_prefix() {
    let prefixes = ["b''", "b'>'", "b'12:00:00  '", r"b'12:00:00 \xff\xfe'", r"b'a\0b\0\n'"];
    for (word, encoding) in
        [("ошибка", "16-le"), ("失敗", "16-le"), ("上限", "16-be"), ("ошибка", "32-le")]
    {
        for prefix in prefixes {
            let script = format!(
                "os.write(1, {prefix} + '{word}\\n'.encode('utf-{encoding}')); time.sleep(99)"
            );
            run(&script, "", &format!("checks: [{{ must_not_print: {word} }}]"))
                .expect(1)
                .says("printed");
        }
    }
}

#[test]
fn a_wide_line_counts_once_and_is_shown_once() {
    for encoding in ["utf-16", "utf-16-le", "utf-16-be", "utf-32"] {
        let bench = Bench::default();
        let scenario = format!(
            "general: {{ stop_time: 9s }}
faults: [{{ do: kill, on_output: k, nth: 3, for: 1h }}]
hosts: {{ db: {{ processes: [{{ path: python3, environment: {{ PYTHONIOENCODING: {encoding} }}, {RUNS_ON},
  args: [-c, 'import time; [(print(\"tick\", n, flush=True), time.sleep(1)) for n in range(99)]'] }}] }} }}"
        );
        bench.run(&scenario, "run", "").expect(0);
        let shown = bench.tidelock("trace output run").expect(0).stdout;
        let lines = shown.lines().map(|line| line.rsplit(": ").next().unwrap());
        assert_eq!(Vec::from_iter(lines), ["tick 0", "tick 1", "tick 2"], "{encoding}");
    }
}

#[test]
fn a_report_is_heard_behind_a_binary_header_but_not_amid_binary_data() {
    let cases = [
        ("bytes(64)", Report),
        ("bytes(512)", Passed),
        ("bytes(64), b'a' * 300, bytes(1)", Passed),
    ];
    check(cases.map(|(earlier, expected)| {
        let script = format!(
            "log = open('log', 'wb', 0)\nfor data in {earlier}, b'\\nAssertionError: two leaders\\n': log.write(data)"
        );
        (earlier.into(), python(&script, "", ""), expected)
    }));
}

#[test]
fn to_store_a_row_a_program_or_an_archive_is_no_report() {
    let ways = [
        r"import sqlite3; db = sqlite3.connect('db'); db.execute('create table t(a)'); db.execute('insert into t values (?)', ['a\nDo not panic: a guide\n']); db.commit()",
        r"open('table.py', 'w').write('text = ' + repr('.' * 300 + '\nAssert') + repr('ionError: no table\n')); sys.path += [os.getcwd()]; import table",
        r"import mmap; file = open('db', 'w+b'); file.truncate(4096); mmap.mmap(file.fileno(), 0).write(b'\1\0\nDo not panic: a guide\n')",
        "import shutil; shutil.copy('/usr/lib/x86_64-linux-gnu/libc.so.6', 'copy')",
        "import doctest, py_compile; py_compile.compile(doctest.__file__, 'code')",
        "import doctest, tarfile; archive = tarfile.open('a', 'w'); archive.add(doctest.__file__); archive.close()",
        r"out = open('linked', 'wb', 0); out.write(bytes(99) + b'\npanic: %s\n'); out.seek(0); out.write(b'\x7fELF\2\1\1')",
    ];
    check(ways.map(|way| (way.into(), python(way, "", ""), Passed)));
}

const CLIENTS: &str = r#"copy = open('copy', 'w')
def line(process, kind, f, value): return f'history: {{"process": {process}, "type": "{kind}", "f": "{f}", "value": {value}}}'
def filed(*lines): [print(line, file=copy, flush=True) for line in lines]
def printed(*lines): [os.write(1, f'{line}\n'.encode()) for line in lines]; time.sleep(0.1)
a, b = line(0, 'invoke', 'write', 1), line(1, 'invoke', 'read', 'null')
c, d = line(0, 'ok', 'write', 1), line(1, 'ok', 'read', 1)
"#;

#[test]
fn a_copy_of_a_history_does_no_harm_unless_it_is_the_only_timely_one() {
    let cases = [
        ("for one in a, b, c, d: filed(one); printed(one)", true),
        ("for one in a, b, c, d: printed(one)\nfiled(a, b, c, d)", true),
        ("filed(a, b); printed(b, a); printed(c, d); filed(d, c)", true),
        ("filed(a, b); printed(b, a); filed(c)", true),
        ("filed(a, b, c, d); printed(a, b); printed(c, d)", false),
        ("filed(a, b, d); printed(a); printed(c)", false),
        ("filed(a)", false),
    ];
    for checks in ["{ history: linearizable }", "{ run: [sh, -c, 'test -s $TIDELOCK_HISTORY'] }"] {
        check(cases.map(|(steps, passes)| {
            let ended = run(
                &format!("{CLIENTS}{steps}\ntime.sleep(99)"),
                "",
                &format!("checks: [{checks}]"),
            );
            let is_refused = ended.stderr.contains("the time of a line of the history is unknown");
            (format!("{checks}: {steps}"), !is_refused, passes)
        }));
    }
}

#[test]
fn clients_may_take_other_turns_in_the_log_than_in_the_output() {
    let steps = "filed(a, b); printed(b, a); printed(c, d); filed(d)\ntime.sleep(99)";
    for logs in ["logs: [copy]", ""] {
        run(&format!("{CLIENTS}{steps}"), logs, "checks: [{ history: linearizable }]").expect(0);
    }
}

#[test]
fn a_traceback_that_may_be_harmless_is_undecided() {
    let at_top = |error| {
        format!(
            "threading.Thread(target=time.sleep, args=[99]).start()\n\
             try: raise {error}('stale')\nexcept Exception: traceback.print_exc()"
        )
    };
    let heading = "print('Exception in thread Thread-1:\\nTraceback (most recent call last):\\n  File \"a\", line 1, in f')";
    let cases = [
        (at_top("ValueError"), true),
        (at_top("AssertionError"), false),
        (format!("{heading}; print('OSErrorWARNING:root:tick'); time.sleep(99)"), true),
        (format!("{heading}; print('ValueError: stale'); time.sleep(99)"), false),
    ];
    check(cases.map(|(script, is_undecided)| {
        let said = run(&script, "", "").expect(1).stderr;
        (script, said.contains("could not be decided"), is_undecided)
    }));
}
