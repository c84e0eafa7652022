//! Runs a suite inside Tidelock, in batches and in parallel.
//!
//! A case that doesn't pass there is then run on real Linux, and if it passes it must be listed
//! as an exception. Running only those natively keeps the test short, and keeps the suites' own
//! races and timeouts out of it. Both sides run as an ordinary user.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use rayon::prelude::*;
use serde_json::json;
use tidelock_tests::{Bench, Ended, execute};

use crate::exceptions::Exceptions;

/// The certificates in the suites are valid then.
const DATE: &str = "2025-01-01";
/// However many exceptions are listed.
const MIN_PERCENT: usize = 98;
const NOBODY: u32 = 65534;

pub trait Suite: Sync {
    fn name(&self) -> &str;

    /// Every case, in batches that one command can run.
    fn batches(&self) -> Vec<Vec<String>>;

    /// The program and arguments that run `cases`, in order. It prints `@ start CASE` before each,
    /// and `@ pass CASE` after one that passes.
    fn command(&self, cases: &[String]) -> Vec<String>;

    /// Files that the command needs. It finds them in the folder `$PROGRAMS`.
    fn programs(&self) -> Vec<PathBuf> {
        Vec::new()
    }

    /// Features that the suite probes for, and does without.
    fn absent(&self) -> &[&str];

    /// The words before the command on real Linux, which make it lack what is absent inside.
    fn native_launcher(&self, _bench: &Bench) -> Vec<&str> {
        Vec::new()
    }
}

/// The cases that did not pass, each with the diagnostics of its run.
type Failures = BTreeMap<String, String>;

/// `execution` is `native` or `counted`.
pub fn check(suite: &dyn Suite, execution: &str) {
    let batches = suite.batches();
    let exceptions = Exceptions::of(suite.name());
    let inside = failures(suite, &batches, |_| true, &|it, cases| simulate(it, cases, execution));
    let natively = failures(suite, &batches, |case| inside.contains_key(case), &run_natively);

    let passed = batches.iter().map(Vec::len).sum::<usize>() - inside.len();
    let ours: Vec<_> = inside.keys().filter(|case| !natively.contains_key(*case)).collect();
    println!("{passed} cases pass, {} only natively, {} nowhere", ours.len(), natively.len());

    let regressed: Vec<_> = ours.iter().filter(|case| !exceptions.excuses(case)).collect();
    let diagnostics: BTreeSet<_> = regressed.iter().map(|case| &inside[**case]).collect();
    diagnostics.iter().for_each(|text| println!("{text}"));
    assert!(regressed.is_empty(), "these pass natively, but not inside: {regressed:#?}");
    let needless = exceptions.needless(&inside.keys().collect::<Vec<_>>());
    // Some are needed only by native execution.
    assert!(
        needless.is_empty() || execution != "native",
        "these exceptions are no longer needed: {needless:#?}"
    );
    assert!(passed > 0, "the suite has no cases");
    let percent = 100 * passed / (passed + ours.len());
    assert!(percent >= MIN_PERCENT, "only {percent}% of what passes natively passes inside");
}

type Runner<'a> = &'a (dyn Fn(&dyn Suite, &[String]) -> Ended + Sync);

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
        let statuses: BTreeMap<_, _> = ended.stdout.lines().filter_map(read_status).collect();
        let has_begun = waiting.iter().any(|case| statuses.contains_key(&**case));
        let is_cut_short = has_begun && ended.code != Some(0);
        for case in waiting.extract_if(.., |case| !is_cut_short || statuses.contains_key(&**case)) {
            if statuses.get(&*case) != Some(&"pass") {
                failures.insert(case, ended.stderr.clone());
            }
        }
    }
    failures
}

/// A case, and what the line says of it.
fn read_status(line: &str) -> Option<(&str, &str)> {
    line.strip_prefix("@ ")?.split_once(' ').map(|(word, case)| (case, word))
}

fn environment<'a>(home: &'a str, programs: &'a str) -> BTreeMap<&'static str, &'a str> {
    [("PATH", "/usr/bin:/bin"), ("LANG", "C.UTF-8"), ("HOME", home), ("PROGRAMS", programs)].into()
}

fn bench_for(suite: &dyn Suite) -> Bench {
    let bench = Bench::default();
    for program in suite.programs() {
        let link = bench.path(program.file_name().expect("a file"));
        fs::hard_link(program, link).expect("both are temporary files");
    }
    bench
}

fn simulate(suite: &dyn Suite, cases: &[String], execution: &str) -> Ended {
    let command = suite.command(cases);
    let environment = environment("/tmp", "/scenario");
    let process = json!({ "path": command[0], "args": command[1..], "environment": environment });
    let scenario = json!({
        // The suite gets the words and the variables that it gets natively, and no others.
        "general": { "stop_time": "1 h", "defaults": "shadow", "date": DATE },
        "host_option_defaults": { "execution": execution },
        "hosts": { "host": { "cpus": 4, "allow": [{ "crash": true }], "absent": suite.absent(), "processes": [process] } },
    });
    let bench = bench_for(suite);
    let ended = bench.run(&scenario.to_string(), "run", "--workers 1");
    assert_ne!(ended.code, Some(2), "{}", ended.stderr);
    Ended {
        code: ended.code,
        stdout: bench.output("run", "host", "stdout"),
        stderr: bench.output("run", "host", "stderr") + &ended.stderr,
    }
}

fn run_natively(suite: &dyn Suite, cases: &[String]) -> Ended {
    let bench = bench_for(suite);
    let home = bench.path("");
    let folder = home.to_str().expect("a plain path");
    let mut command = Command::new("timeout");
    command.args(["--signal=KILL", "300"]).args(suite.native_launcher(&bench));
    command.args(suite.command(cases)).current_dir(&home);
    command.env_clear().envs(environment(folder, folder));
    if fs::metadata(&home).expect("the folder exists").uid() == 0 {
        fs::set_permissions(&home, fs::Permissions::from_mode(0o777)).expect("the folder is ours");
        command.uid(NOBODY).gid(NOBODY);
    }
    execute(&mut command)
}
