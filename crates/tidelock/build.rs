//! Builds the shim, hashes the sources and finds the commit. That is done in this crate, on which no
//! other depends, so that no library waits for the shim, and a new commit rebuilds nothing else.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use tidelock_shim_build::{Shim, Sources, run_if_called_as_wrapper};

/// For a build from an archive of the sources, whose maker knows the commit.
const GIVEN: &str = "TIDELOCK_COMMIT";
/// A run rests on the crate that lays out a store, on the one that runs in the guests, and on all below them.
const ROOTS: [&str; 2] = ["sweep", "shim"];

fn main() {
    run_if_called_as_wrapper();
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");

    // Two builds between releases must not pass for one version.
    let sources = Sources::of(&workspace, &ROOTS).expect("the sources can be read");
    for path in sources.paths() {
        println!("cargo::rerun-if-changed={}", workspace.join(path).display());
    }
    println!("cargo::rustc-env=HASHED_FOLDERS={}", sources.folders.join(" "));
    println!("cargo::rustc-env=SOURCES_HASH={:.12}", sources.hash.to_hex());

    // `OUT_DIR` is TARGET/PROFILE/build/PACKAGE/out.
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    let target = out.ancestors().nth(4).expect("Cargo's layout");
    let is_release = env::var("PROFILE").is_ok_and(|profile| profile == "release");
    let build = if is_release { Shim::for_release } else { Shim::quick };
    let shim =
        build(&workspace, target).unwrap_or_else(|said| panic!("no shim was built:\n{said}"));
    if let Some(warning) = &shim.warning {
        println!("cargo::warning={warning}");
    }
    println!("cargo::rustc-env=SHIM_KIND={}", shim.kind);
    fs::write(out.join("shim"), shim.loaded_bytes()).expect("there is room");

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
