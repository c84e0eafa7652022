//! Judges small programs by the contract of docs/verdicts.md. Whenever one fails, the entries of `allow` that
//! Tidelock prints are pasted into its scenario, and then the very same run must pass.

use std::fmt::Debug;

use serde_json::json;

use crate::Bench;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    /// It fails only for how some process ends.
    End,
    /// It fails for a report, and perhaps for an end too.
    Report,
}

/// Whether a run passes, has a sure failure, or has only undecided ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Passes,
    Fails,
    Asks,
}

pub const SHELLS: [&str; 2] = ["dash", "bash"];
pub const RUNS_ON: &str = "expected_final_state: running";
pub const THREAD_ASSERTS: &str = "threading.Thread(target=exec, args=['assert False']).start()";

/// Runs `scenario`, which has no `host_option_defaults`, into the folder `run`.
pub fn judge(bench: &Bench, scenario: &str) -> Verdict {
    for old in ["run", "allowed"] {
        std::fs::remove_dir_all(bench.path(old)).ok();
    }
    let ended = bench.run(scenario, "run", "");
    if ended.code == Some(0) {
        return Verdict::Passed;
    }
    let said = ended.expect(1).stderr;
    let entries =
        Vec::from_iter(said.lines().map(str::trim).filter(|line| line.starts_with("- {")));
    let pasted = String::from_iter(entries.iter().map(|entry| format!("  {entry}\n")));
    let allowing = format!("{scenario}\nhost_option_defaults:\n  allow:\n{pasted}");
    let again = bench.run(&allowing, "allowed", "");
    assert_eq!(again.code, Some(0), "{allowing}\nAt first:\n{said}\nAnd then:\n{}", again.stderr);
    assert_eq!(bench.digest("run"), bench.digest("allowed"), "{allowing}");
    if entries.iter().any(|entry| entry.contains(" report: ")) {
        Verdict::Report
    } else {
        Verdict::End
    }
}

/// As [`judge`], but it tells a question from a sure failure.
pub fn ruling_in(bench: &Bench, scenario: &str) -> Ruling {
    if judge(bench, scenario) == Verdict::Passed {
        return Ruling::Passes;
    }
    let manifest = bench.json("run/manifest.json");
    let mut failures = manifest["failures"].as_array().unwrap().iter();
    if failures.all(|failure| failure["undecided"] == true) { Ruling::Asks } else { Ruling::Fails }
}

/// Runs `command` under a restart policy, with `script` as `/scenario/app.py`. Its second start only sleeps.
/// `host` has further keys of its host.
pub fn verdict(command: &str, script: &str, host: &str) -> Verdict {
    let bench = Bench::default();
    bench.write("app.py", script);
    verdict_in(&bench, command, host)
}

pub fn verdict_in(bench: &Bench, command: &str, host: &str) -> Verdict {
    let start = format!("mkdir old || exec sleep 99; exec {command}");
    let process = json!({
        "path": "sh", "args": ["-c", start], "restart": "always", "expected_final_state": "running",
        "environment": { "PYTHONPATH": "/scenario" },
    });
    let hosts = format!("{{ db: {{ processes: [{process}], {host} }} }}");
    judge(bench, &format!("general: {{ stop_time: 30s }}\nhosts: {hosts}"))
}

/// Runs Python, which only sleeps if it is started after 4 s. `process` adds to its entry.
pub fn python(script: &str, process: &str, rest: &str) -> Verdict {
    let bench = Bench::default();
    let head = "import os, signal, socket, sys, threading, time\n\
                if time.time() % 60 > 4: time.sleep(99)\n";
    bench.write("app.py", format!("{head}{script}"));
    let process = format!("{{ path: python3, args: /scenario/app.py, {process} }}");
    let hosts = format!("{{ db: {{ processes: [{process}] }} }}");
    judge(&bench, &format!("general: {{ stop_time: 40s }}\nhosts: {hosts}\n{rest}"))
}

/// Takes each case's name, what was found and what is expected. Lists all that are wrong, and not just the first.
#[track_caller]
pub fn check<T: PartialEq + Debug>(cases: impl IntoIterator<Item = (String, T, T)>) {
    let wrong = cases.into_iter().filter(|(_, found, expected)| found != expected);
    let wrong =
        wrong.map(|(case, found, expected)| format!("{found:?}, not {expected:?}: {case:?}\n"));
    let wrong = String::from_iter(wrong);
    assert!(wrong.is_empty(), "\n{wrong}");
}
