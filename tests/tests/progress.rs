//! A long run says what it is busy with.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tidelock_tests::Bench;

/// Returns the lines of progress of a run that never ends, until one has the `last` words.
fn progress_until(bench: &Bench, scenario: &str, last: &str) -> Vec<String> {
    bench.write("scenario.yaml", scenario);
    let mut command = bench.command(["run", "scenario.yaml", "--out", "run", "--workers", "2"]);
    let mut run = command.stderr(Stdio::piped()).spawn().unwrap();
    // A command shows no progress in its first two seconds.
    for (wait_ms, signal) in [(100, Signal::STOP), (2000, Signal::CONT)] {
        std::thread::sleep(Duration::from_millis(wait_ms));
        kill_process(Pid::from_child(&run), signal).unwrap();
    }
    let mut lines = Vec::new();
    for line in BufReader::new(run.stderr.take().unwrap()).lines().map_while(Result::ok) {
        let is_last = line.contains(last);
        lines.push(line);
        if is_last {
            break;
        }
    }
    run.kill().unwrap();
    run.wait().unwrap();
    assert!(lines.last().is_some_and(|line| line.contains(last)), "{lines:#?}");
    lines.retain(|line| line.starts_with("progress: ["));
    lines
}

/// The warning comes after 4 s of CPU time, and the error after 10.
#[test]
fn progress_names_the_busiest_host_and_its_last_line_once() {
    let scenario = r#"general: { stop_time: 10s, cpu_budget: 10s }
hosts:
  idle: { count: 3, processes: [{ path: echo, args: unseen }] }
  stuck:
    execution: native
    processes: [{ path: sh, args: [-c, 'echo first; printf "mak"; printf "ing \033[2Jkeys\n\n"; while :; do i=$((i + 1)); done'], start_time: 1s }]
"#;
    let lines = progress_until(&Bench::default(), scenario, "error:");
    let named = Vec::from_iter(lines.iter().filter(|line| line.contains("busiest: stuck")));
    let [line] = &named[..] else { panic!("{lines:#?}") };
    assert!(line.contains("last printed: making ") && line.ends_with("[2Jkeys"), "{line}");
    assert!(!line.contains('\x1b'), "{line}");
}

#[test]
fn progress_says_when_and_why_a_run_begins_again() {
    let scenario = "general: { stop_time: 10s }
hosts: { host: { processes: [{ path: ./computer, args: tightly, start_time: 3s }] } }";
    let lines = progress_until(&Bench::with_program("computer"), scenario, "begins again");
    assert!(
        lines.last().unwrap().contains("because host computed for so long, from 3.0"),
        "{lines:#?}"
    );
}
