//! How long each test takes, so that the longest start first and the queue ends evenly.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;
use tidelock_workspace::root;

/// Lines of seconds, program and test. A copy of [`MEASURED`] renews it.
const COMMITTED: &str = "tests/times.tsv";
const MEASURED: &str = "target/times.tsv";
/// Quicker tests fill the gaps in any order. The reports in `target/nextest` have their times too.
const LEAST_S: f64 = 5.0;
/// The highest priority that nextest knows.
const HIGHEST: u32 = 100;
const SECONDS_PER_PRIORITY: u32 = 3;

#[derive(Deserialize)]
struct Report {
    #[serde(default)]
    testsuite: Vec<Program>,
}

#[derive(Deserialize)]
struct Program {
    #[serde(default)]
    testcase: Vec<Test>,
}

#[derive(Deserialize)]
struct Test {
    #[serde(rename = "@classname")]
    program: String,
    #[serde(rename = "@name")]
    name: String,
    #[serde(rename = "@time", default)]
    time_s: f64,
}

/// Gathers the times of the last run of each of nextest's `profiles`.
pub fn record(profiles: &[&str]) -> Result<()> {
    let mut tests = Vec::new();
    for profile in profiles {
        let path = root().join(format!("target/nextest/{profile}/junit.xml"));
        let report: Report = quick_xml::de::from_str(&fs::read_to_string(path)?)?;
        tests.extend(report.testsuite.into_iter().flat_map(|program| program.testcase));
    }
    tests.sort_by(|first, second| second.time_s.total_cmp(&first.time_s));
    let mut lines = String::new();
    for Test { program, name, time_s } in tests.iter().filter(|test| test.time_s >= LEAST_S) {
        writeln!(lines, "{time_s:.0}\t{program}\t{name}")?;
    }
    let total_s: f64 = tests.iter().map(|test| test.time_s).sum();
    println!("{} tests took {total_s:.0} s in all. The longest are in {MEASURED}.", tests.len());
    Ok(fs::write(root().join(MEASURED), lines)?)
}

/// Writes nextest's settings for the committed times, and returns their path.
pub fn write_priorities() -> Result<PathBuf> {
    let path = root().join("target/test-priorities.toml");
    fs::write(&path, priorities(&fs::read_to_string(root().join(COMMITTED))?)?)?;
    Ok(path)
}

/// A test is chosen by its name alone, since nextest refuses a program that is no longer there.
fn priorities(times: &str) -> Result<String> {
    let mut settings = String::new();
    for line in times.lines() {
        let problem = || format!("{COMMITTED} has this line: {line}");
        let [seconds, _, name] = Vec::from_iter(line.split('\t'))[..] else {
            anyhow::bail!(problem())
        };
        let priority =
            (seconds.parse::<u32>().with_context(problem)? / SECONDS_PER_PRIORITY).min(HIGHEST);
        writeln!(
            settings,
            "[[profile.default.overrides]]\nfilter = 'test(={name})'\npriority = {priority}"
        )?;
    }
    Ok(settings)
}

#[test]
fn a_longer_test_gets_a_higher_priority_up_to_the_highest() {
    let settings = priorities("900\ta\tlong\n30\tb\tm::short\n").unwrap();
    let lines = Vec::from_iter(settings.lines().filter(|line| !line.starts_with('[')));
    let expected =
        ["filter = 'test(=long)'", "priority = 100", "filter = 'test(=m::short)'", "priority = 10"];
    assert_eq!(lines, expected);
    assert!(priorities("long\n").is_err());
}
