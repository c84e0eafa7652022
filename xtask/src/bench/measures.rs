//! What it costs to measure the full Driftnet, and to follow one of its cells.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::cmd;

use super::causes::{CHAOTIC_DRIFTNET, next_failure, on_the_clock};
use super::lab::Lab;
use super::scenarios::{FULL, edit};

const MEASURES: &str = r"
measures:
  cells: { value: ': (\d+) of \d+ cells', hosts: client }
  between_circuits: { from: finished, to: finished, same_host: true, hosts: client }
  up: { link: up }
  down: { link: down }
";

fn lines(printed: &str) -> Result<Vec<Value>> {
    Ok(printed.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

/// Returns the wall time and the processor time of the one pass, which `--with` makes as a run does.
pub fn measures(lab: &mut Lab) -> Result<Vec<f64>> {
    let (shell, tidelock, run) = (&lab.shell, lab.tidelock(), &lab.folder().join("measured"));
    let scenario =
        lab.save(&(edit(FULL, &[("delay-us 80", "delay-us 80 --fix-stall")]) + MEASURES))?;
    shell.remove_path(run)?;
    on_the_clock(cmd!(shell, "{tidelock} run {scenario} --out {run}"))?;
    let began = Instant::now();
    let (again, cpu_s) =
        on_the_clock(cmd!(shell, "{tidelock} measures {run} --with {scenario} --json"))?;
    let wall_s = began.elapsed().as_secs_f64();
    let (stored, _) = on_the_clock(cmd!(shell, "{tidelock} measures {run} --json"))?;
    ensure!(again == stored && lines(&again)?[2]["count"] == 3900 * 60, "a wrong answer: {again}");
    shell.remove_path(run)?;
    Ok(vec![wall_s, cpu_s])
}

/// Returns the processor time, with the replay, in which a cell of the client that stalls is followed.
pub fn follow(lab: &mut Lab) -> Result<Vec<f64>> {
    let (shell, tidelock, run) = (&lab.shell, lab.tidelock(), &lab.folder().join("failing"));
    next_failure(lab, &lab.save(CHAOTIC_DRIFTNET)?, &mut (1..=40), run)?;
    let manifest: Value = serde_json::from_str(&shell.read_file(run.join("manifest.json"))?)?;
    let client = manifest["failures"][0]["host"].as_str().context("the failure has no host")?;
    let calls =
        cmd!(shell, "{tidelock} trace syscalls {run} --host {client} --call read,recvfrom --json");
    let calls = lines(&calls.quiet().read()?)?;
    // The last read has the probe, and the one before it the last echo.
    let echo = calls.iter().rev().filter(|call| call["result"] == 512).nth(1).context("no echo")?;
    let at = format!("{}ns", echo["time_ns"]);
    let (printed, cpu_s) = on_the_clock(cmd!(
        shell,
        "{tidelock} trace follow {run} --host {client} --at {at} --json"
    ))?;
    let hops = lines(&printed)?;
    ensure!(
        hops.len() == 6 && hops[0]["from"] == client && hops[5]["to"] == client,
        "a wrong answer: {printed}"
    );
    Ok(vec![cpu_s])
}
