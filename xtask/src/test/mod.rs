//! All that CI runs. The guided shim takes minutes on one processor, so all that doesn't need the
//! release is done beside it. Then the tests of the whole run on the release, from one queue.

mod times;

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use tidelock_workspace::{cargo, debians_kernel, root};
use xshell::Shell;
use xtask::setup;

/// The tests that use the built binary.
const OF_THE_WHOLE: &str = "package(tidelock-tests) | package(tidelock-history)";
/// Installed only where there is no `cargo nextest`.
const NEXTEST: &str = "cargo-nextest@0.9.143";

const LINTS: [&str; 3] = [
    "--workspace --all-targets",
    "--package=tidelock-shim --features=freestanding --profile=shim",
    "--package=tidelock --no-default-features",
];

/// The names of the steps that have failed.
type Failed = Vec<String>;

pub fn test(shell: &Shell) -> Result<()> {
    let started = Instant::now();
    setup::require_room(shell)?;
    let mut failed = thread::scope(|scope| {
        let release = scope.spawn(setup::build_release);
        let driftnet = scope.spawn(setup::build_driftnet);
        let lints = scope.spawn(lint);
        let programs = scope.spawn(build_tests);
        setup::install_packages(shell)?;
        debians_kernel();
        let python = scope.spawn(|| step("python", xtask("python")));

        programs.join().expect("no build panics")?;
        let mut failed = nextest("crates", &format!("not ({OF_THE_WHOLE})"), "debug")?;
        // The compiler must not be able to change a digest.
        failed.extend(nextest("quick", "binary(=golden)", "debug")?);
        driftnet.join().expect("no build panics")?;
        let doc =
            scope.spawn(|| step("doc tests", beside_the_shim("test --locked --workspace --doc")));

        release.join().expect("no build panics")?;
        println!("Built after {:.0?}.", started.elapsed());
        let dist = scope.spawn(|| step("dist", xtask("dist")));
        failed.extend(nextest("whole", OF_THE_WHOLE, "release")?);
        for steps in [lints, python, doc, dist] {
            failed.extend(steps.join().expect("no step panics"));
        }
        anyhow::Ok(failed)
    })?;
    times::record(&["crates", "whole"])?;
    failed.sort();
    ensure!(failed.is_empty(), "these failed: {}", failed.join(", "));
    println!("All passed after {:.0?}.", started.elapsed());
    Ok(())
}

/// Cargo, giving way to the release. Incremental builds would double the size of `target`.
fn beside_the_shim(arguments: &str) -> Command {
    let plain = cargo(arguments);
    let mut command = Command::new("nice");
    command.arg(plain.get_program()).args(plain.get_args()).current_dir(root());
    for (removed, _) in plain.get_envs() {
        command.env_remove(removed);
    }
    command.env("CARGO_INCREMENTAL", "0");
    command
}

fn xtask(task: &str) -> Command {
    // A later build may replace this program's file.
    let mut command = Command::new(format!("/proc/{}/exe", std::process::id()));
    command.arg(task);
    command
}

fn lint() -> Failed {
    let mut failed = step("cargo fmt", cargo("fmt --all --check"));
    for what in LINTS {
        // In a folder of its own, since Cargo locks the one in which the tests are built.
        let arguments = format!("clippy --locked --target-dir target/lint {what} -- -D warnings");
        failed.extend(step(&format!("cargo clippy {what}"), beside_the_shim(&arguments)));
    }
    failed
}

/// Lists the test programs in a file, so that no later step has to wait for Cargo's lock.
fn build_tests() -> Result<()> {
    if !cargo("nextest --version").output()?.status.success() {
        setup::run_cargo(beside_the_shim(&format!("install --locked {NEXTEST}")))?;
    }
    let list = "nextest list --locked --workspace --list-type binaries-only --message-format json";
    let listed = beside_the_shim(list).stderr(Stdio::inherit()).output()?;
    ensure!(listed.status.success(), "the tests did not build");
    Ok(fs::write(root().join("target/test-programs.json"), listed.stdout)?)
}

/// Runs the tests that `filter` chooses, with the settings of `profile` in `.config/nextest.toml`, on the
/// `tidelock` in the folder `build`.
fn nextest(profile: &str, filter: &str, build: &str) -> Result<Failed> {
    let mut command = cargo("nextest run --binaries-metadata target/test-programs.json");
    command.args(["--profile", profile, "--filterset", filter, "--retries", "0"]);
    command.arg(format!("--tool-config-file=xtask:{}", times::write_priorities()?.display()));
    command.env("TIDELOCK_BINARY", root().join("target").join(build).join("tidelock"));
    // One commit gets one answer. `cargo test` and `cargo xtask fuzz` draw new cases.
    command.env("TIDELOCK_BUILT", "1").env("PROPTEST_RNG_SEED", "1");
    let has_passed = command.stdin(Stdio::null()).status()?.success();
    Ok(Vec::from_iter((!has_passed).then(|| format!("the tests of `{profile}`"))))
}

/// Prints all that `command` said in one piece, and returns `name` if it has failed.
fn step(name: &str, command: Command) -> Failed {
    let started = Instant::now();
    let (has_passed, said) = execute(command).unwrap_or_else(|error| (false, error.to_string()));
    let outcome = if has_passed { "passed" } else { "FAILED" };
    println!("=== {name} {outcome} in {:.1?}\n{}\n", started.elapsed(), said.trim());
    Vec::from_iter((!has_passed).then(|| name.into()))
}

/// Into a file, because a process that was left behind would keep a pipe open.
fn execute(mut command: Command) -> std::io::Result<(bool, String)> {
    let log = tempfile::NamedTempFile::new()?;
    let appending = |path: &Path| File::options().append(true).open(path);
    command.stdin(Stdio::null()).stdout(appending(log.path())?).stderr(appending(log.path())?);
    Ok((command.status()?.success(), String::from_utf8_lossy(&fs::read(&log)?).into_owned()))
}

#[test]
fn a_step_that_fails_or_cannot_start_is_named() {
    let steps = [("a", "true"), ("b", "false"), ("c", "/no/program")];
    assert_eq!(steps.map(|(name, program)| step(name, Command::new(program))).concat(), ["b", "c"]);
}
