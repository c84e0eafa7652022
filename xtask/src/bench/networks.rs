//! Networks of hundreds and thousands of real programs: their CPU, wall time and memory.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use xshell::cmd;

use super::lab::Lab;
use super::processes::{children_of, private_bytes_of};
use super::scenarios::edit;

const PEERS: &str = include_str!("../../../bench/peers/scenario.yaml");
const PYTHON_PEER: &str = "path: /usr/bin/python3, args: /scenario/peer.py";
const FORKS: usize = 20_000;
const GIB: f64 = (1 << 30) as f64;

/// Runs a scenario, which checks its own answers. Returns its core-seconds, its peak in GiB, and its seconds.
fn measure(lab: &Lab, scenario: &str, workers: usize) -> Result<[f64; 3]> {
    let out = lab.folder().join("run");
    lab.shell.remove_path(&out)?;
    let mut command = Command::new(lab.tidelock());
    command.arg("run").arg(lab.save(scenario)?).arg(format!("--workers={workers}"));
    let mut engine = command.arg("--out").arg(&out).stdout(Stdio::null()).spawn()?;
    let mut peak_bytes = 0;
    while engine.try_wait()?.is_none() {
        let began = Instant::now();
        peak_bytes = peak_bytes.max(bytes_of_run(engine.id())?);
        sleep(Duration::from_millis(100).max(began.elapsed() * 4));
    }
    ensure!(engine.wait()?.success(), "{command:?} has failed");
    let stats: serde_json::Value = serde_json::from_slice(&fs::read(out.join("stats.json"))?)?;
    let stat = |name: &str| stats[name].as_f64().with_context(|| format!("no {name} in stats"));
    Ok([stat("cpu_s")?, peak_bytes as f64 / GIB, stat("wall_s")?])
}

/// Private pages and page tables, and all of each nameless file, even of one that is on a disk.
fn bytes_of_run(engine: u32) -> Result<u64> {
    let (mut bytes, mut files) = (0, BTreeMap::new());
    for pid in children_of(engine)?.into_iter().chain([engine]) {
        bytes += private_bytes_of(pid);
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        for file in descriptors.flat_map(|descriptor| fs::metadata(descriptor.path())) {
            if file.is_file() && file.nlink() == 0 {
                files.insert((file.dev(), file.ino()), file.blocks() * 512);
            }
        }
    }
    Ok(bytes + files.values().sum::<u64>())
}

fn tor(lab: &Lab, relays: &str, clients: &str, workers: usize) -> Result<Vec<f64>> {
    let scenario = cmd!(lab.shell, "examples/tor/resize {relays} {clients}").quiet().read()?;
    Ok(measure(lab, &scenario, workers)?.into())
}

pub fn tor_400(lab: &mut Lab) -> Result<Vec<f64>> {
    tor(lab, "90", "307", 4)
}

pub fn tor_3900(lab: &mut Lab) -> Result<Vec<f64>> {
    tor(lab, "900", "3000", 16)
}

/// CPU and memory in Go, Node.js and Python.
pub fn peers(lab: &mut Lab) -> Result<Vec<f64>> {
    let (folder, mut values) = (lab.folder(), Vec::new());
    cmd!(lab.shell, "go build -o {folder}/peer bench/peers/peer.go").quiet().run()?;
    lab.shell.copy_file("bench/peers/peer.js", folder)?;
    lab.shell.copy_file("bench/peers/peer.py", folder)?;
    for program in ["path: ./peer, args:", "path: node, args: /scenario/peer.js", PYTHON_PEER] {
        values.extend(&measure(lab, &edit(PEERS, &[(PYTHON_PEER, program)]), 4)?[..2]);
    }
    Ok(values)
}

/// What a fork and an exit cost beside 5,000 sleeping hosts, over what they cost beside one.
pub fn exits(lab: &mut Lab) -> Result<Vec<f64>> {
    let cpu_s = |sleepers: usize, forks: usize| -> Result<f64> {
        let scenario = format!(
            "general: {{ stop_time: 1h }}
hosts:
  idle: {{ count: {sleepers}, processes: [{{ path: sleep, args: 2h, expected_final_state: running }}] }}
  busy: {{ processes: [{{ path: sh, args: [-c, 'for i in $(seq {forks}); do (:); done'], start_time: 1s }}] }}\n"
        );
        Ok(lab.cost(&scenario)?.cpu_s)
    };
    let of_forks = |sleepers| -> Result<f64> { Ok(cpu_s(sleepers, FORKS)? - cpu_s(sleepers, 0)?) };
    Ok(vec![of_forks(5000)? / of_forks(1)?])
}
