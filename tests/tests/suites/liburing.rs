//! The tests of liburing 2.3, which is of Linux 6.1's time. They are never run natively: some were
//! written to crash a kernel. So every one must pass, or be listed as an exception.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::sync::LazyLock;

use rayon::prelude::*;
use serde_json::json;
use tidelock_tests::{Bench, execute, root};

use crate::exceptions::Exceptions;

const BUILD: &str = include_str!("../../suites/liburing.sh");
const CASES: usize = 145;

/// Fetched and built once.
static PROGRAMS: LazyLock<PathBuf> = LazyLock::new(|| {
    let programs = root().join("target/liburing-2.3");
    if !programs.exists() {
        let (bench, mut shell) = (Bench::default(), Command::new("bash"));
        shell.args(["-eo", "pipefail", "-c", BUILD, "liburing.sh"]).arg(&programs);
        execute(shell.current_dir(bench.path(""))).expect(0);
    }
    programs
});

/// What the run said, unless it passed.
fn failure(case: &str, execution: &str) -> Option<String> {
    let bench = Bench::default();
    for program in [case, "exec-target"].map(|name| format!("{name}.t")) {
        std::fs::copy(PROGRAMS.join(&program), bench.path(&program)).expect("it has been built");
    }
    let script = format!("cp /scenario/exec-target.t . && exec /scenario/{case}.t");
    let process = json!({ "path": "/bin/sh", "args": ["-c", script] });
    let host = json!({ "cpus": 4, "execution": execution, "allow": [{ "crash": true }], "processes": [process] });
    let scenario = json!({ "general": { "stop_time": "1 h" }, "hosts": { "host": host } });
    let ended = bench.run(&scenario.to_string(), "run", "--workers 1");
    (ended.code != Some(0)).then_some(ended.stderr)
}

fn check(execution: &str) {
    let files = PROGRAMS.read_dir().expect("it has been built").flatten();
    let cases = Vec::from_iter(
        files.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(".t")?.to_owned())),
    );
    assert_eq!(cases.len(), CASES);
    let mut failures: BTreeMap<_, _> =
        cases.par_iter().filter_map(|case| Some((case, failure(case, execution)?))).collect();
    let exceptions = Exceptions::of("liburing");
    let needless = exceptions.needless(&Vec::from_iter(failures.keys().copied()));
    assert!(needless.is_empty(), "these exceptions are no longer needed: {needless:#?}");
    failures.retain(|case, _| !exceptions.excuses(case));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn liburing() {
    check("native");
}

#[test]
fn liburing_counted() {
    check("counted");
}
