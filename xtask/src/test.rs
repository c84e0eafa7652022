//! All that CI runs. `cargo test` takes the test programs one after another, and the longest of
//! them mostly wait, so this builds them with Cargo and then runs them side by side.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidelock_tests::cargo;
use xshell::Shell;

use crate::setup;

/// Each program runs its own tests in parallel, so it takes this many processors to add another.
const PROCESSORS_PER_LANE: usize = 8;
/// A program that takes longer has hung.
const PATIENCE: Duration = Duration::from_mins(60);
/// The longest by far, and light. It has a lane of its own.
const HISTORY_CHECK: &str = "faults";
/// Its clusters have leases of two seconds, so it waits until the heavy programs are done.
const FLEET: &str = "fleet";
/// These start first, so that the lanes end together.
const SLOWEST: [&str; 10] = [
    "known_bugs",
    "dist",
    "machines",
    "shelves",
    "shrink",
    "suites",
    "examples",
    "java",
    "docs",
    "engine",
];

const CHECKS: [&str; 5] = [
    "fmt --all --check",
    "clippy --locked --workspace --all-targets -- -D warnings",
    "clippy --locked --package=tidelock-shim --features=freestanding --profile=shim -- -D warnings",
    "clippy --locked --package=tidelock --no-default-features -- -D warnings",
    "test --locked --workspace --doc",
];

struct Job {
    name: String,
    command: Command,
}

pub fn test(shell: &Shell) -> Result<()> {
    let started = Instant::now();
    setup::require_room(shell)?;
    setup::install_packages(shell)?;
    tidelock_tests::debians_kernel();
    let mut jobs = build()?;
    println!("Built after {:.0?}.", started.elapsed());

    for task in ["dist", "python"] {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(task);
        jobs.push(Job { name: task.into(), command });
    }
    jobs.sort_by_key(|job| SLOWEST.iter().position(|name| *name == job.name).unwrap_or(usize::MAX));
    jobs.extend(CHECKS.map(|it| Job { name: format!("cargo {it}"), command: cargo(it) }));
    let failed = run_all(jobs);
    ensure!(failed.is_empty(), "these failed: {}", failed.join(", "));
    println!("All passed after {:.0?}.", started.elapsed());
    Ok(())
}

/// The release and the test programs, both at once.
fn build() -> Result<Vec<Job>> {
    thread::scope(|scope| {
        let release = scope.spawn(|| setup::run_cargo(cargo("build --locked --release")));
        let programs = test_programs();
        release.join().expect("no build panics")?;
        programs
    })
}

fn test_programs() -> Result<Vec<Job>> {
    let arguments = "test --locked --workspace --no-run --message-format=json-render-diagnostics";
    let built = cargo(arguments).stderr(Stdio::inherit()).output()?;
    ensure!(built.status.success(), "the tests did not build");
    let mut jobs = Vec::new();
    for message in serde_json::Deserializer::from_slice(&built.stdout).into_iter() {
        let message: serde_json::Value = message?;
        if message["profile"]["test"] == true {
            jobs.push(test_program(&message).with_context(|| format!("Cargo said {message}"))?);
        }
    }
    Ok(jobs)
}

fn test_program(artifact: &serde_json::Value) -> Option<Job> {
    let mut command = Command::new(artifact["executable"].as_str()?);
    command.current_dir(Path::new(artifact["manifest_path"].as_str()?).parent()?);
    // One commit gets one answer. `cargo test` and `cargo xtask fuzz` draw new cases.
    command.env("PROPTEST_RNG_SEED", "1");
    command.env("TIDELOCK_BINARY", tidelock_tests::root().join("target/release/tidelock"));
    command.env("TIDELOCK_BUILT", "1");
    Some(Job { name: artifact["target"]["name"].as_str()?.into(), command })
}

/// Returns the names of those that failed.
fn run_all(mut jobs: Vec<Job>) -> Vec<String> {
    let lanes = thread::available_parallelism().map_or(0, usize::from) / PROCESSORS_PER_LANE;
    if lanes < 2 {
        return run_in_lanes(jobs, 1);
    }
    let [history_check, fleet] =
        [HISTORY_CHECK, FLEET].map(|name| jobs.extract_if(.., |job| job.name == name).collect());
    thread::scope(|scope| {
        let history_check = scope.spawn(|| run_in_lanes(history_check, 1));
        let (most, fleet) = (run_in_lanes(jobs, lanes), run_in_lanes(fleet, 1));
        [most, fleet, history_check.join().expect("no lane panics")].concat()
    })
}

fn run_in_lanes(jobs: Vec<Job>, lanes: usize) -> Vec<String> {
    let waiting = Mutex::new(jobs.into_iter());
    let next = || waiting.lock().expect("no lane panics").next();
    let lane = || Vec::from_iter(std::iter::from_fn(next).filter_map(|job| job.run().err()));
    thread::scope(|scope| {
        let lanes: Vec<_> = (0..lanes).map(|_| scope.spawn(lane)).collect();
        lanes.into_iter().flat_map(|lane| lane.join().expect("no lane panics")).collect()
    })
}

impl Job {
    /// Prints all that it said in one piece. The error is its name.
    fn run(mut self) -> Result<(), String> {
        let started = Instant::now();
        let (has_passed, said) = self.execute().unwrap_or_else(|error| (false, error.to_string()));
        let (name, outcome) = (self.name, if has_passed { "passed" } else { "FAILED" });
        println!("=== {name} {outcome} in {:.1?}\n{}\n", started.elapsed(), said.trim());
        if has_passed { Ok(()) } else { Err(name) }
    }

    /// Into a file, because a process that a test left behind would keep a pipe open.
    fn execute(&mut self) -> std::io::Result<(bool, String)> {
        let log = tempfile::NamedTempFile::new()?;
        let appending = || File::options().append(true).open(&log);
        let command = self.command.stdin(Stdio::null()).stdout(appending()?).stderr(appending()?);
        let (mut child, give_up) = (command.spawn()?, Instant::now() + PATIENCE);
        while child.try_wait()?.is_none() && Instant::now() < give_up {
            thread::sleep(Duration::from_millis(50));
        }
        if child.try_wait()?.is_none() {
            child.kill()?;
            writeln!(appending()?, "\nIt was killed after {PATIENCE:?}.")?;
        }
        Ok((child.wait()?.success(), String::from_utf8_lossy(&fs::read(&log)?).into_owned()))
    }
}

#[test]
fn a_job_that_fails_or_cannot_start_is_named_in_any_lane() {
    let jobs = [("a", "true"), ("b", "false"), (FLEET, "false"), (HISTORY_CHECK, "/no/program")];
    let jobs =
        jobs.map(|(name, program)| Job { name: name.into(), command: Command::new(program) });
    assert_eq!(run_all(jobs.into()), ["b", FLEET, HISTORY_CHECK]);
}
