//! A command that is held up shows progress and obeys Ctrl-C, wherever it is, and leaves nothing behind.

use std::fs::{self, File};
use std::process::{Child, Command};

use tidelock_tests::{Bench, alone, eventually, execute};

fn start(bench: &Bench, arguments: &str) -> Child {
    let log = File::create(bench.path("log")).unwrap();
    bench.command(arguments.split(' ')).stderr(log).spawn().unwrap()
}

fn wait_for_log(bench: &Bench, text: &str) {
    eventually(text, || fs::read_to_string(bench.path("log")).unwrap().contains(text));
}

fn interrupt(bench: &Bench, mut command: Child) {
    execute(Command::new("sh").args(["-c", &format!("kill -INT {}", command.id())])).expect(0);
    eventually("the command ends", || command.try_wait().unwrap().is_some());
    assert_eq!(command.wait().unwrap().code(), Some(4));
    wait_for_log(bench, "interrupted");
    assert_eq!(fs::read_dir(bench.path("out")).unwrap().count(), 0);
}

#[test]
fn while_checks_are_judged() {
    let bench = Bench::default();
    // On text that isn't ASCII, boundaries of words leave only the slowest matcher. This would take hours.
    let checks = (0..300)
        .map(|number| format!("  - must_not_print: '\\b.*é.{{90}}\\b[x-z]{{{}}}'\n", number + 1));
    let hosts =
        r#"{ h: { processes: [{ path: /bin/sh, args: '-c "seq -f éééé%0200.0f 200000"' }] } }"#;
    let checks = String::from_iter(checks);
    bench.write(
        "s.yaml",
        format!("general: {{ stop_time: 10s }}\nhosts: {hosts}\nchecks:\n{checks}"),
    );
    let run = start(&bench, "run s.yaml --out out/run");
    wait_for_log(&bench, "] simulated ");
    let drafts = || fs::read_dir(bench.path("out")).unwrap().flatten();
    eventually("the trace is whole", || {
        drafts().any(|draft| draft.path().join("trace/talks.zst").exists())
    });
    interrupt(&bench, run);
}

#[test]
fn while_nobody_takes_the_output() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    fs::create_dir(bench.path("out")).unwrap();
    execute(Command::new("mkfifo").arg(bench.path("pipe"))).expect(0);
    let trace = start(&bench, "trace packets run --pcap pipe");
    wait_for_log(&bench, "] reading the run");
    interrupt(&bench, trace);
}
