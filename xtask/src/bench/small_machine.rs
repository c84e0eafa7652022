//! Real Tor on a small machine: what a budget of memory costs, and what one more seed of a fork does.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::cmd;

use super::lab::Lab;

const WORKERS: &str = "4";
/// When the clients begin to fetch.
pub const FORK_AT: &str = "150s";
const FULL_RELAYS: u64 = 900;
const FULL_CLIENTS: u64 = 3000;

pub fn third_of_tor(lab: &mut Lab) -> Result<Vec<f64>> {
    measure(lab, 3)
}

/// It needs 48 GiB, and takes most of an hour.
pub fn full_tor(lab: &mut Lab) -> Result<Vec<f64>> {
    measure(lab, 1)
}

struct Outcome {
    cpu_s: f64,
    wall_s: f64,
    is_restored: bool,
    digest: String,
}

/// The network and its budget are so many `times_smaller` than the full one's.
pub fn tor_scenario(lab: &Lab, times_smaller: u64, budget_gib: Option<u64>) -> Result<String> {
    let counts = [FULL_RELAYS, FULL_CLIENTS].map(|count| (count / times_smaller).to_string());
    let budget = budget_gib.map(|gib| format!("{}MiB", (gib << 10) / times_smaller));
    Ok(cmd!(lab.shell, "examples/tor/resize {counts...} {budget...}").quiet().read()?)
}

fn measure(lab: &Lab, times_smaller: u64) -> Result<Vec<f64>> {
    let (shell, tidelock) = (&lab.shell, lab.tidelock());
    let folder = tempfile::TempDir::with_prefix_in("tor-", shell.create_dir("target")?)?;
    let [scenario, out, cache] = ["tor.yaml", "run", "cache"].map(|name| folder.path().join(name));
    let run = |budget_gib: Option<u64>, options: &[&str]| -> Result<Outcome> {
        shell.write_file(&scenario, tor_scenario(lab, times_smaller, budget_gib)?)?;
        shell.remove_path(&out)?;
        let command = cmd!(shell, "{tidelock} run {scenario} --workers {WORKERS} --out {out}");
        command.args(options).env("XDG_CACHE_HOME", &cache).quiet().read()?;
        let read = |name| -> Result<Value> { Ok(shell.read_file(out.join(name))?.parse()?) };
        let (stats, manifest) = (read("stats.json")?, read("manifest.json")?);
        Ok(Outcome {
            cpu_s: stats["cpu_s"].as_f64().context("no cpu_s in stats")?,
            wall_s: stats["wall_s"].as_f64().context("no wall_s in stats")?,
            is_restored: !stats["restored_s"].is_null(),
            digest: manifest["digest"].to_string(),
        })
    };
    let (roomy, mut values) = (run(None, &[])?, Vec::new());
    for gib in [14, 12] {
        let tight = run(Some(gib), &[])?;
        ensure!(tight.digest == roomy.digest, "a budget has changed the digest");
        values.extend([tight.cpu_s / roomy.cpu_s, tight.cpu_s / tight.wall_s]);
    }
    run(Some(14), &["--fork-at", FORK_AT, "--snapshot", FORK_AT, "--seed", "1"])?;
    let forked = run(Some(14), &["--fork-at", FORK_AT, "--snapshot", FORK_AT, "--seed", "2"])?;
    ensure!(forked.is_restored, "the second seed has not begun at a snapshot");
    values.push(forked.cpu_s / roomy.cpu_s);
    Ok(values)
}
