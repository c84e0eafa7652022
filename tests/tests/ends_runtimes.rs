//! Programs in C, Go, Java, Node.js and Rust that end for a defect, outlive one, or only copy an old report.
//! A copy is a report too, unless it goes straight from an open input to a file that `logs` doesn't list.

use std::process::Command;

use serde_json::json;
use tidelock_tests::contract::Verdict::{self, End, Passed, Report};
use tidelock_tests::contract::{RUNS_ON, check, verdict, verdict_in};
use tidelock_tests::{Bench, execute, root};

/// What other programs have reported, which some below copy.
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
        (command.as_ref().into(), verdict_in(&bench, command.as_ref(), ""), *expected)
    }));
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
        (java(&main("Runtime"), null), 1, Report),
        (java(&main("IllegalState"), refused), 1, End),
        (java("java.lang.IllegalStateException: fatal", refused), 1, End),
        ("Exception in thread \"a\" java.lang.AssertionError\n".into(), 2, Report),
        ("Error: fatal\n    at /a.js:1:1 {\n  [cause]: TypeError: a\n}\n".into(), 3, End),
        ("throw a ? new TypeError('a') : b\nTypeError: fetch failed\n".into(), 1, End),
        (assertion.clone(), 1, Report),
        (assertion.clone() + &passed_on, 101, Report),
        (assertion + &rust("value: Any { .. }"), 101, Report),
        (passed_on + &rust("value: Any { .. }"), 101, Report),
        ("12:00:00 runtime error: index out of range [1]\n".into(), 1, Report),
        (go("two leaders"), 1, End),
        (go("dial: connection refused"), 1, End),
        ("a: a.c:1: main: Assertion `0' failed.\n".into(), 3, Report),
        ("\x1b[1;35mTypeError\x1b[0m: \x1b[35ma\x1b[0m\n".into(), 1, Report),
        ("[TypeError('a'), KeyError('b'), OSError('Broken pipe')]\n".into(), 1, End),
        ("Assertion a *** OSError: ".repeat(40_000), 2, End),
        ("fatal error: no settings\n".into(), 1, Report),
    ];
    check(cases.map(|(text, status, expected)| {
        let script = format!("import sys; sys.stderr.write({}); exit({status})", json!(text));
        let found = verdict("python3 /scenario/app.py", &script, "");
        (text, found, expected)
    }));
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

#[test]
fn a_panic_is_found_wherever_its_hook_writes() {
    let hooks = ["whole", "pieces", "json", "stdout", "stderr", "log-panics", "logger"];
    let ends = ["main buggy", "thread buggy", "main right", "thread right"];
    // A panic that only passes on an error of the system is a report like any other.
    let cases = hooks
        .into_iter()
        .flat_map(|hook| ends.map(|end| (format!("/scenario/app {hook} {end}"), Report)));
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
    let cases = [(run("freed"), Report), (run("overflow"), Report), (run("copy"), End)];
    for linked in ["", " -static-libasan -static-libubsan"] {
        let build = format!("cc -g -fsanitize=address,undefined{linked} -o app");
        check_reports(&build, "sanitized.c", &cases);
    }
}

#[test]
fn gos_races_and_panics_are_found_wherever_it_logs() {
    let cases = [
        ("/scenario/app race", Report),
        ("env GORACE=log_path=race /scenario/app race", Report),
        ("env GORACE=halt_on_error=1 /scenario/app race", Report),
        ("/scenario/app panic", Report),
        ("/scenario/app copy", Report),
        ("/scenario/app lines", Report),
    ];
    check_reports("go build -race -trimpath -o app", "logs.go", &cases);
}

#[test]
fn a_java_program_that_copies_reports_to_a_log_needs_entries_for_them() {
    let bench = Bench::default();
    bench.write("old.log", OLD_LOG);
    let source = root().join("tests/programs/reports/Copier.java");
    execute(Command::new("javac").args(["-d", "."]).arg(source).current_dir(bench.path("")))
        .expect(0);
    let verdicts =
        ["logs: [copy]", ""].map(|host| verdict_in(&bench, "java -cp /scenario Copier", host));
    assert_eq!(verdicts, [Report, End]);
}

#[test]
fn javas_defect_is_found_wherever_it_logs_its_stack() {
    let bench = Bench::default();
    let source = std::fs::read_to_string(root().join("tests/programs/reports/Handler.java"));
    bench.write("Handler.java", format!("package db;\n{}", source.unwrap()));
    let build = "javac -d . Handler.java && jar cf app.jar db";
    execute(Command::new("sh").args(["-c", build]).current_dir(bench.path(""))).expect(0);
    let cases = [
        ("-cp /scenario db.Handler lines buggy", Report),
        ("-cp /scenario db.Handler lines refused", End),
        ("-cp /scenario db.Handler lines handled", Report),
        ("-cp /scenario/app.jar db.Handler lines null", Report),
        ("-cp /scenario/app.jar db.Handler json buggy", Report),
        ("-cp /scenario/app.jar db.Handler logger buggy", Report),
        ("-cp /scenario/app.jar db.Handler logger refused", End),
        ("/scenario/Handler.java lines buggy", Report),
    ];
    check(cases.map(|(arguments, expected)| {
        (arguments.into(), verdict_in(&bench, &format!("java {arguments}"), ""), expected)
    }));
}

#[test]
fn an_old_panic_counts_with_or_without_a_new_one() {
    let bench = Bench::default();
    let source = root().join("tests/programs/reports/replays.go");
    let build = format!("go build -o app {} && ./app fail; mv log old.log", source.display());
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    check([("copy", Report), ("fail", Report)].map(|(way, expected)| {
        (way.into(), verdict_in(&bench, &format!("/scenario/app {way}"), ""), expected)
    }));
}

#[test]
fn a_report_counts_whichever_loader_its_class_has() {
    let bench = Bench::default();
    let source = root().join("tests/programs/reports/Loader.java");
    let build = format!("javac -d . {} && mv Plugin.class plugin", source.display());
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    let cases = [("buggy", Report), ("refused", End), ("quoted", Report)];
    check(cases.map(|(way, expected)| {
        (way.into(), verdict_in(&bench, &format!("java -cp /scenario Loader {way}"), ""), expected)
    }));
}

#[test]
fn a_copy_of_a_programs_own_old_report_counts_like_a_new_one() {
    let bench = Bench::default();
    let source = root().join("tests/programs/reports/rotates.rs");
    let build = format!("rustc -o app {} && ./app old.log fail; mv log old.log", source.display());
    execute(Command::new("sh").args(["-c", &build]).current_dir(bench.path(""))).expect(0);
    let cases = [
        ("copy", Report),
        ("lines", Report),
        ("fail", Report),
        ("copy fail", Report),
        ("check fail", Report),
    ];
    check(cases.map(|(steps, expected)| {
        let command = format!("/scenario/app /scenario/old.log {steps}");
        (steps.into(), verdict_in(&bench, &command, ""), expected)
    }));
    let script = "import os, sys, traceback\n\
                  if sys.argv[1:]: open('log', 'w').write('old: ' + open(sys.argv[1]).read()); exit(1)\n\
                  try: assert False\nexcept AssertionError: traceback.print_exc()";
    bench.write("app.py", script);
    let old = "Traceback (most recent call last):\n  File \"/scenario/app.py\", line 3, in <module>\nAssertionError\n";
    bench.write("old.log", old);
    assert_eq!(verdict_in(&bench, "python3 /scenario/app.py /scenario/old.log", ""), Report);
}

#[test]
fn a_panic_counts_whatever_the_language_of_its_writer() {
    let copy = "/scenario/app \"thread 'main' panicked at src/raft.rs:12:5:\ntwo leaders\"";
    check_reports("cc -o app", "places.c", &[(copy, Report)]);
    check_reports("cc -DRUST -o app", "places.c", &[(copy, Report)]);
}

#[test]
fn a_scripts_defect_is_found_wherever_it_logs_its_stack() {
    let task = "import asyncio\nasync def task(): fail()\n\
                async def main(): asyncio.create_task(task()); await asyncio.sleep(1)\n\
                asyncio.run(main()); time.sleep(99)";
    let handler = "try: fail()\nexcept Exception: logging.exception('failed')\ntime.sleep(1)";
    let ends = [
        (task.into(), Passed),
        (format!("{handler}; exit(1)"), End),
        (format!("{handler}; time.sleep(99)"), Passed),
    ];
    check(ends.iter().flat_map(|(end, if_right)| {
        let cases = [
            ("filename='log'", "AssertionError", Report),
            ("stream=sys.stdout", "AssertionError", Report),
            ("filename='log'", "ConnectionError", *if_right),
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
    assert_eq!(verdict("python3 /scenario/app.py", &copier, ""), Report);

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
    assert_eq!(ends.map(node), [Report, End, Report]);
}
