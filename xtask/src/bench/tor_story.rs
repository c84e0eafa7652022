//! The main job on real Tor: a forked, chaotic sweep through a fleet whose two workers have four processors and 16 GiB each.
//! A seed in which a client's fetch fails is then replayed from time zero, on another number of workers.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::Value;
use tidelock_tests::fleet::{LocalFleet, Node, Process};

use super::lab::Lab;
use super::large_ledger::Site;
use super::small_machine::{FORK_AT, tor_scenario};

const SEEDS: u64 = 8;
const MACHINES: usize = 2;
const PROCESSORS_A_MACHINE: usize = 4;
/// What a machine of 16 GiB has to spare.
const BUDGET_GIB: u64 = 14;
const REPLAY_WORKERS: usize = 12;
const CHAOS: &str =
    "chaos: { may_fail: [guard, middle, exit], failures: [network, crashes], between: 150s..185s }";

pub fn third(lab: &mut Lab) -> Result<Vec<f64>> {
    measure(lab, 3)
}

/// It needs 48 GiB of memory and 40 GiB of disk, and takes an hour.
pub fn full(lab: &mut Lab) -> Result<Vec<f64>> {
    measure(lab, 1)
}

/// The network and the workers' memory are so many `times_smaller` than the full one's.
fn measure(lab: &Lab, times_smaller: u64) -> Result<Vec<f64>> {
    let folder = tempfile::TempDir::with_prefix_in("tor-", lab.shell.create_dir("target")?)?;
    let fleet =
        LocalFleet::open(&folder.path().join("fleet"), &LocalFleet::loopback_layout(1, 2)?)?;
    let site = Site { tidelock: lab.tidelock(), folder: folder.path(), fleet };
    let scenario = tor_scenario(lab, times_smaller, Some(BUDGET_GIB))?;
    lab.shell
        .write_file(site.folder.join("scenario/tor.yaml"), format!("{scenario}\n{CHAOS}\n"))?;
    let mut processes = Vec::new();
    for server in [Node::Keeper(0), Node::Shelf(0), Node::Shelf(1)] {
        processes.push(site.start(server)?);
    }
    site.until_whole()?;
    for machine in 0..MACHINES {
        processes.push(start_worker(&site, machine)?);
    }

    let began = Instant::now();
    let sweep =
        format!("sweep scenario/tor.yaml --seeds 1..{SEEDS} --fork-at {FORK_AT} --store tor");
    let (status, said) = at_desk(&site, &format!("{sweep} --rerun-percent 0 --fleet"))?;
    let sweep_s = began.elapsed().as_secs_f64();
    ensure!(status == Some(1), "no seed has failed, or the sweep has: {said}");

    let (mut restored_cpu_s, mut failed_fetch) = (Vec::new(), None);
    for seed in 1..=SEEDS {
        let (status, said) =
            at_desk(&site, &format!("fetch tor --seed {seed} --out {seed} --fleet"))?;
        ensure!(status == Some(0), "seed {seed} has no run: {said}");
        let run = site.folder.join(seed.to_string());
        let stats: Value = fs::read_to_string(run.join("stats.json"))?.parse()?;
        if !stats["restored_s"].is_null() {
            restored_cpu_s.push(stats["cpu_s"].as_f64().context("no cpu_s in stats")?);
        }
        if failed_fetch.is_none() && has_failed_fetch(&run)? {
            failed_fetch = Some(seed);
        } else {
            fs::remove_dir_all(run)?;
        }
    }
    let seed = failed_fetch.context("no client's fetch has failed")?;
    let began = Instant::now();
    let (_, said) = at_desk(&site, &format!("replay {seed} --workers {REPLAY_WORKERS}"))?;
    ensure!(said.contains("identical: digest"), "seed {seed} doesn't replay: {said}");

    let starts = SEEDS as f64 - restored_cpu_s.len() as f64;
    let seed_cpu_s = restored_cpu_s.iter().sum::<f64>() / restored_cpu_s.len() as f64;
    let reruns = (0..MACHINES).map(|machine| site.count(Node::Worker(machine), "\"Rerun\""));
    Ok(vec![
        sweep_s,
        starts,
        reruns.sum::<usize>() as f64,
        seed_cpu_s,
        began.elapsed().as_secs_f64(),
    ])
}

/// It has processors of its own, if there are enough, and makes one run at a time on all of them.
fn start_worker(site: &Site<'_>, machine: usize) -> Result<Process> {
    let (node, allowed) = (Node::Worker(machine), sched_getaffinity(None)?);
    let processors = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).cycle();
    let own = processors.skip(machine * PROCESSORS_A_MACHINE).take(PROCESSORS_A_MACHINE);
    let own = Vec::from_iter(own.map(|cpu| cpu.to_string())).join(",");
    Ok(Process::start_group("taskset", &site.fleet.log(node), |command| {
        site.as_on(&node.to_string(), command);
        command.args(["-c", &own]).arg(site.tidelock).args(site.fleet.arguments(node));
        command.arg("--jobs=1").arg(format!("--workers={PROCESSORS_A_MACHINE}"))
    })?)
}

/// The owner's plan follows `words` that end in `--fleet`. Returns the exit status, and all that was printed.
fn at_desk(site: &Site<'_>, words: &str) -> Result<(Option<i32>, String)> {
    let mut command = Command::new(site.tidelock);
    let plan = words.ends_with("--fleet").then(|| site.fleet.owners_plan());
    site.as_on("desk", command.args(words.split(' ')).args(plan));
    let output = command.output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    Ok((output.status.code(), said))
}

fn has_failed_fetch(run: &Path) -> Result<bool> {
    for file in walkdir::WalkDir::new(run.join("hosts")) {
        let file = file?;
        let is_stderr = file.file_name().to_string_lossy().ends_with("stderr");
        if is_stderr && String::from_utf8_lossy(&fs::read(file.path())?).contains("curl: (") {
            return Ok(true);
        }
    }
    Ok(false)
}
