//! Finds the commit, for `--version`. It is done in this crate, on which no other depends, so that
//! a new commit rebuilds nothing else.

use std::env;
use std::path::Path;
use std::process::Command;

/// For a build from an archive of the sources, whose maker knows the commit.
const GIVEN: &str = "TIDELOCK_COMMIT";

fn main() {
    println!("cargo::rerun-if-env-changed={GIVEN}");
    let commit = env::var(GIVEN).ok().or_else(checked_out);
    println!("cargo::rustc-env=COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

fn checked_out() -> Option<String> {
    // Sources that lie inside some other repository have no commit.
    Path::new("../../.git").exists().then_some(())?;
    for name in ["HEAD".into()].into_iter().chain(git(&["symbolic-ref", "--quiet", "HEAD"])) {
        let path = git(&["rev-parse", "--git-path", &name])?;
        // A packed branch has no file until its next commit, and Cargo takes a missing file for new.
        let watched = Path::new(&path).ancestors().find(|path| path.exists())?;
        println!("cargo::rerun-if-changed={}", watched.display());
    }
    git(&["rev-parse", "--short=12", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}
