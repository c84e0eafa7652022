//! What it costs to get from a failing run to its cause, with `explain` and with `shrink`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::cmd;

use super::lab::Lab;

pub const CHAOTIC_DRIFTNET: &str = include_str!("../../../examples/driftnet/chaos.yaml");
const ETCD: &str = include_str!("../../../bench/stale_reads.yaml");
/// The search has much luck in it, so the figures are of so many failing seeds.
const SHRUNK_SEEDS: usize = 5;
const MAX_SEED: u32 = 40;

/// Returns the processor time until `explain` has shown the moment of a stall, on one of its circuit's relays.
pub fn explain(lab: &mut Lab) -> Result<Vec<f64>> {
    let (shell, tidelock, run) = (&lab.shell, lab.tidelock(), &lab.folder().join("failing"));
    let mut seeds = 1..=MAX_SEED;
    next_failure(lab, &lab.save(CHAOTIC_DRIFTNET)?, &mut seeds, run)?;
    let (printed, cpu_s) = on_the_clock(cmd!(shell, "{tidelock} explain {run} --json"))?;
    let found: Value = serde_json::from_str(&printed)?;
    let [host, text] = [&found["place"]["host"], &found["failure"]["text"]].map(Value::as_str);
    let relay = host.context("it names no place")?;
    let is_on_circuit = text.unwrap_or_default().split([' ', ',', ')']).any(|word| word == relay);
    ensure!(found["conclusion"] == "shown" && is_on_circuit, "a wrong answer: {found}");
    Ok(vec![cpu_s])
}

/// Returns the mean price of a whole `shrink` in runs of its original, the highest, and the most faults that were left.
pub fn shrink(lab: &mut Lab) -> Result<Vec<f64>> {
    let (shell, tidelock) = (&lab.shell, lab.tidelock());
    shell.copy_file("bench/stale_reads.py", lab.folder())?;
    let [run, small] = &["failing", "small"].map(|name| lab.folder().join(name));
    let (scenario, mut seeds) = (lab.save(ETCD)?, 1..=MAX_SEED);
    let (mut prices, mut most_faults) = (Vec::new(), 0);
    for _ in 0..SHRUNK_SEEDS {
        let run_s = next_failure(lab, &scenario, &mut seeds, run)?;
        shell.remove_path(small)?;
        let (text, cpu_s) = on_the_clock(cmd!(shell, "{tidelock} shrink {run} --out {small}"))?;
        prices.push(cpu_s / run_s);
        most_faults = most_faults.max(text.matches("- { do: ").count());
    }
    let mean = prices.iter().sum::<f64>() / prices.len() as f64;
    Ok(vec![mean, prices.into_iter().fold(0.0, f64::max), most_faults as f64])
}

/// Leaves the run of the next of the `seeds` that fails at `run`, and returns its processor time.
pub fn next_failure(
    lab: &Lab,
    scenario: &Path,
    seeds: &mut impl Iterator<Item = u32>,
    run: &Path,
) -> Result<f64> {
    let (shell, tidelock) = (&lab.shell, lab.tidelock());
    for seed in seeds.map(|seed| seed.to_string()) {
        shell.remove_path(run)?;
        let command =
            cmd!(shell, "{tidelock} run {scenario} --seed {seed} --workers 1 --out {run}");
        let (_, cpu_s) = on_the_clock(command.ignore_status())?;
        let manifest: Value = serde_json::from_str(&shell.read_file(run.join("manifest.json"))?)?;
        if manifest["outcome"] == "failed" {
            return Ok(cpu_s);
        }
    }
    anyhow::bail!("too few of the first {MAX_SEED} seeds fail")
}

/// Returns what the command printed, and the processor time of all its processes.
pub fn on_the_clock(command: xshell::Cmd<'_>) -> Result<(String, f64)> {
    /// `cutime` and `cstime`, counted from after the program's name, in hundredths of a second.
    const FIELDS: std::ops::Range<usize> = 13..15;
    let reaped_s = || {
        let stat = std::fs::read_to_string("/proc/self/stat")?;
        let fields = Vec::from_iter(stat.rsplit(')').next().unwrap_or_default().split_whitespace());
        anyhow::Ok(
            fields[FIELDS].iter().map(|ticks| ticks.parse::<f64>()).sum::<Result<f64, _>>()?
                / 100.0,
        )
    };
    let before_s = reaped_s()?;
    let printed = command.quiet().ignore_stderr().read()?;
    Ok((printed, reaped_s()? - before_s))
}
