//! The main job from start to finish, with the commands that a user would type.

use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use serde_json::Value;
use tidelock_workspace::cargo;
use xshell::{Shell, cmd};
use xtask::setup::{build_driftnet, run_cargo};

const FOLDER: &str = "target/hunt";

pub fn hunt(shell: &Shell) -> Result<()> {
    println!(
        "This is a quick build. `cargo build --release` takes longer, and runs about twice as fast."
    );
    thread::scope(|scope| {
        let driftnet = scope.spawn(build_driftnet);
        run_cargo(cargo("build --locked --package tidelock"))?;
        driftnet.join().expect("no build panics")
    })?;
    shell.remove_path(FOLDER)?;
    let (started, tidelock) = (Instant::now(), "target/debug/tidelock");
    let (store, run) = (format!("{FOLDER}/store"), format!("{FOLDER}/stall.run"));

    // One run has 3,900 processes, and keeps every processor busy.
    let workers = thread::available_parallelism()?.to_string();
    let options = ["--store", &store, "--runs", "20", "--jobs", "1", "--workers", &workers];
    let hunt = cmd!(shell, "{tidelock} hunt examples/driftnet/chaos.yaml {options...}");
    // It exits with 1 when it finds what we are after.
    hunt.ignore_status().run()?;
    let results = cmd!(shell, "{tidelock} results {store} --json").ignore_stderr().read()?;
    let mut lines = results.lines().filter_map(|line| line.parse::<Value>().ok());
    let failure = lines.find(|line| line["outcome"] == "failed").context("no run stalled")?;
    let (seed, digest) =
        (failure["seed"].to_string(), failure["digest"].as_str().unwrap_or_default());

    cmd!(shell, "{tidelock} fetch {store} --seed {seed} --digest {digest} --out {run}").run()?;
    cmd!(shell, "grep --recursive stalled: {run}/hosts").run()?;
    cmd!(shell, "{tidelock} replay {run}").run()?;
    println!("Seed {seed} stalls, and replays byte for byte. That took {:.1?}.", started.elapsed());
    Ok(())
}
