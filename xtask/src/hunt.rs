//! The main job from start to finish, with the commands that a user would type.

use std::time::Instant;

use anyhow::{Context, Result};
use tidelock_tests::cargo;
use xshell::{Shell, cmd};

use crate::setup::run_cargo;

const FOLDER: &str = "target/hunt";

pub fn hunt(shell: &Shell) -> Result<()> {
    run_cargo(cargo("build --release"))?;
    shell.remove_path(FOLDER)?;
    let (started, tidelock) = (Instant::now(), "target/release/tidelock");
    let (store, run) = (format!("{FOLDER}/store"), format!("{FOLDER}/stall.run"));

    // One run has 3,900 processes, and keeps every processor busy.
    let options = ["--seeds", "1..20", "--jobs", "1", "--store", &store, "--stop-at-first-failure"];
    let sweep = cmd!(shell, "{tidelock} sweep examples/driftnet/chaos.yaml {options...}");
    // It exits with 1 when it finds what we are after.
    sweep.ignore_status().run()?;
    let results = cmd!(shell, "{tidelock} results {store}").ignore_stderr().read()?;
    let mut lines = results.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let failure = lines.find(|words| words.get(1) == Some(&"failed")).context("no seed stalled")?;
    let seed = failure[0];

    cmd!(shell, "{tidelock} fetch {store} --seed {seed} --out {run}").run()?;
    cmd!(shell, "grep --recursive stalled: {run}/hosts").run()?;
    cmd!(shell, "{tidelock} replay {run}").run()?;
    println!("Seed {seed} stalls, and replays byte for byte. That took {:.1?}.", started.elapsed());
    Ok(())
}
