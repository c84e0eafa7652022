//! A command that is held up shows progress and obeys Ctrl-C, wherever it is, and leaves nothing hidden.
//! A run keeps what it has simulated, which is no result.

use std::fs::{self, File};
use std::process::{Child, Command};
use std::time::Duration;

use tidelock_tests::{Bench, alone, eventually, execute, execute_within};

fn start(bench: &Bench, arguments: &str) -> Child {
    let log = File::create(bench.path("log")).unwrap();
    bench.command(arguments.split(' ')).stderr(log).spawn().unwrap()
}

fn wait_for_log(bench: &Bench, text: &str) {
    eventually(text, || fs::read_to_string(bench.path("log")).unwrap().contains(text));
}

fn interrupt(bench: &Bench, mut command: Child, kept: &[&str]) {
    execute(Command::new("sh").args(["-c", &format!("kill -INT {}", command.id())])).expect(0);
    eventually("the command ends", || command.try_wait().unwrap().is_some());
    assert_eq!(command.wait().unwrap().code(), Some(4));
    wait_for_log(bench, "interrupted");
    assert_eq!(names_in_out(bench), kept);
}

fn names_in_out(bench: &Bench) -> Vec<String> {
    let entries = fs::read_dir(bench.path("out")).unwrap().flatten();
    let mut names = Vec::from_iter(entries.map(|entry| entry.file_name().into_string().unwrap()));
    names.sort();
    names
}

/// Starts a run that would never end, and waits until its hosts have printed.
fn start_endless(bench: &Bench, body: &str, execution: &str, options: &str) -> Child {
    let scenario = format!(
        "general: {{ stop_time: 10000 h, cpu_budget: 10 h }}
host_option_defaults: {{ execution: {execution} }}
hosts:
  busy:
    processes:
    - path: perl
      args: [-e, '$| = 1; print qq(begun\\n); while (1) {{ {body} }}']
      start_time: 1s
      expected_final_state: running
  quiet: {{ count: 3, processes: [{{ path: sh, args: [-c, 'echo said; echo kept > file'] }}] }}"
    );
    bench.write("s.yaml", scenario);
    let run = start(bench, &format!("run s.yaml --follow {options}"));
    wait_for_log(bench, "busy: begun");
    run
}

#[test]
fn an_interrupted_run_can_be_read_and_is_no_result() {
    for (body, execution, options) in [
        ("sleep 1", "auto", "--workers 3"),
        ("sleep 1", "native", "--workers 1 --pack"),
        ("getppid", "native", "--workers 2 --disturb"),
        ("$i++", "native", "--workers 1"),
        ("$i++", "counted", "--workers 2 --strict-lockstep"),
    ] {
        let bench = Bench::default();
        let run = start_endless(&bench, body, execution, &format!("--out out/run {options}"));
        interrupt(&bench, run, &["run"]);
        assert_eq!(bench.output("out/run", "busy", "stdout"), "begun\n");
        assert_eq!(bench.output("out/run", "quiet2", "stdout"), "said\n");
        assert_eq!(fs::read(bench.path("out/run/hosts/quiet0/file")).unwrap(), b"kept\n");
        bench.tidelock("trace output out/run").expect(0).says("begun").says("no result");
        bench.tidelock("trace syscalls out/run --host quiet1").expect(0).says("exit_group");
        bench.tidelock("report out/run --out -").expect(0).says("no result");

        assert_eq!(bench.json("out/run/interrupted.json")["outcome"], "interrupted");
        assert!(!bench.path("out/run/manifest.json").exists());
        let [name, other] = ["interrupted", "manifest"].map(|name| format!("out/run/{name}.json"));
        for _ in ["as it is", "with a manifest"] {
            for command in ["verify", "replay", "bundle --out b", "shrink --out s"] {
                bench.tidelock(&format!("{command} out/run")).expect(4).says("no result");
            }
            fs::copy(bench.path(&name), bench.path(&other)).unwrap();
        }
    }
}

/// At this speed, the host would take many minutes for its turn.
#[test]
fn while_a_counted_host_hardly_moves() {
    let bench = Bench::default();
    let run =
        start_endless(&bench, "$i++", "counted, cpu_speed: 1000 GHz", "--out out/run --workers 1");
    wait_for_log(&bench, "A lower `cpu_speed`");
    wait_for_log(&bench, "`execution: native`");
    interrupt(&bench, run, &["run"]);
}

#[test]
fn the_next_run_removes_the_draft_of_one_that_was_killed_and_no_other() {
    let bench = Bench::default();
    let mut killed = start_endless(&bench, "sleep 1", "auto", "--out out/killed --workers 1");
    let [abandoned] = &names_in_out(&bench)[..] else { panic!("it has one draft") };
    let living = start_endless(&bench, "sleep 1", "auto", "--out out/living --workers 1");
    killed.kill().and_then(|()| killed.wait()).unwrap();
    assert!(names_in_out(&bench).contains(abandoned));
    bench.run(&alone("/bin/true", ""), "out/next", "").expect(0);
    interrupt(&bench, living, &["living", "next"]);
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
    interrupt(&bench, run, &["run"]);
    bench.tidelock("verify out/run").expect(4).says("no result");
}

#[test]
fn while_nobody_takes_the_output() {
    let bench = Bench::default();
    bench.run(&alone("/bin/true", ""), "run", "").expect(0);
    fs::create_dir(bench.path("out")).unwrap();
    execute(Command::new("mkfifo").arg(bench.path("pipe"))).expect(0);
    let trace = start(&bench, "trace packets run --pcap pipe");
    wait_for_log(&bench, "] reading the run");
    interrupt(&bench, trace, &[]);
}

#[test]
fn a_signal_that_also_ends_the_first_guest_ends_the_run() {
    let bench = Bench::with_program("stillborn_shim");
    bench.write("s.yaml", alone("sleep", "5"));
    let mut command = bench.command("run s.yaml --out run --workers 1".split(' '));
    command.env("TIDELOCK_SHIM", bench.path("stillborn_shim"));
    execute_within(Duration::from_mins(2), &mut command).expect(4);
}
