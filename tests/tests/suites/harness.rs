//! Runs a suite inside Tidelock, in batches and in parallel.
//!
//! A case that doesn't pass there is then run on real Linux, and if it passes it must be listed
//! as an exception. Running only those natively keeps the test short, and keeps the suites' own
//! races and timeouts out of it. Both sides run as an ordinary user.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rayon::prelude::*;
use serde_json::json;
use tidelock_tests::{Bench, Ended, execute};

use crate::exceptions::Exceptions;

/// A run starts in 2000, before the certificates in the suites were issued. This is to 2025.
const YEARS_AHEAD: &str = "9132d";
const NOBODY: u32 = 65534;

pub trait Suite: Sync {
    fn name(&self) -> &str;

    /// Every case, in batches that one command can run.
    fn batches(&self) -> Vec<Vec<String>>;

    /// The program and arguments that run `cases`, in order. The working directory is empty.
    fn command(&self, cases: &[String]) -> Vec<String>;

    /// What a line of that command's standard output says of a case, if anything.
    fn read(&self, line: &str) -> Option<(String, Status)>;

    /// Features that the suite probes for, and does without.
    fn absent(&self) -> &[&str];
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Started,
    Passed,
    /// Failed, or was skipped.
    NotPassed,
}

/// The cases that did not pass, each with the diagnostics of its run.
type Failures = BTreeMap<String, String>;

pub fn check(suite: &dyn Suite) {
    let batches = suite.batches();
    let exceptions = Exceptions::of(suite.name());
    let mut inside = failures(suite, &batches, |case| !exceptions.never_ends(case), simulate);
    let endless = batches.iter().flatten().filter(|case| exceptions.never_ends(case));
    inside.extend(endless.map(|case| (case.clone(), String::new())));
    let natively = failures(suite, &batches, |case| inside.contains_key(case), run_natively);

    let passed = batches.iter().map(Vec::len).sum::<usize>() - inside.len();
    let ours: Vec<_> = inside.keys().filter(|case| !natively.contains_key(*case)).collect();
    println!("{passed} cases pass, {} only natively, {} nowhere", ours.len(), natively.len());

    let regressed: Vec<_> = ours.iter().filter(|case| !exceptions.excuses(case)).collect();
    let diagnostics: BTreeSet<_> = regressed.iter().map(|case| &inside[**case]).collect();
    diagnostics.iter().for_each(|text| println!("{text}"));
    assert!(regressed.is_empty(), "these pass natively, but not inside: {regressed:#?}");
    let needless = exceptions.needless(&inside.keys().collect::<Vec<_>>());
    assert!(needless.is_empty(), "these exceptions are no longer needed: {needless:#?}");
    assert!(passed > 0, "the suite has no cases");
}

type Runner = fn(&dyn Suite, &[String]) -> Ended;

fn failures(
    suite: &dyn Suite,
    batches: &[Vec<String>],
    is_wanted: impl Fn(&str) -> bool + Sync,
    run: Runner,
) -> Failures {
    let wanted =
        |batch: &Vec<String>| batch.iter().filter(|case| is_wanted(case)).cloned().collect();
    batches.par_iter().with_max_len(1).flat_map(|it| run_batch(suite, wanted(it), run)).collect()
}

/// A case may end its whole run, so the rest of the batch then gets another.
fn run_batch(suite: &dyn Suite, mut waiting: Vec<String>, run: Runner) -> Failures {
    let mut failures = Failures::new();
    while !waiting.is_empty() {
        let ended = run(suite, &waiting);
        let statuses: BTreeMap<_, _> = ended.stdout.lines().flat_map(|it| suite.read(it)).collect();
        let has_begun = waiting.iter().any(|case| statuses.contains_key(case));
        let is_cut_short = has_begun && ended.code != Some(0);
        for case in waiting.extract_if(.., |case| !is_cut_short || statuses.contains_key(case)) {
            if statuses.get(&case) != Some(&Status::Passed) {
                failures.insert(case, ended.stderr.clone());
            }
        }
    }
    failures
}

fn environment(home: &str) -> BTreeMap<&'static str, &str> {
    [("PATH", "/usr/bin:/bin"), ("LANG", "C.UTF-8"), ("HOME", home)].into()
}

fn simulate(suite: &dyn Suite, cases: &[String]) -> Ended {
    let command = suite.command(cases);
    let process =
        json!({ "path": command[0], "args": command[1..], "environment": environment("/tmp") });
    let scenario = json!({
        "general": { "stop_time": "1 h" },
        "faults": [{ "do": "clock_jump", "at": 0, "by": YEARS_AHEAD }],
        "hosts": { "host": { "cpus": 4, "absent": suite.absent(), "processes": [process] } },
    });
    let bench = Bench::default();
    let ended = bench.run(&scenario.to_string(), "run", "--workers 1");
    assert_ne!(ended.code, Some(2), "{}", ended.stderr);
    Ended {
        code: ended.code,
        stdout: bench.output("run", "host", "stdout"),
        stderr: bench.output("run", "host", "stderr") + &ended.stderr,
    }
}

fn run_natively(suite: &dyn Suite, cases: &[String]) -> Ended {
    let bench = Bench::default();
    let home = bench.path("");
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", "300"]).args(suite.command(cases)).current_dir(&home);
    command.env_clear().envs(environment(home.to_str().expect("a plain path")));
    if fs::metadata(&home).expect("the folder exists").uid() == 0 {
        fs::set_permissions(&home, fs::Permissions::from_mode(0o777)).expect("the folder is ours");
        command.uid(NOBODY).gid(NOBODY);
    }
    execute(&mut command)
}
