//! What programs cost that don't wait, and what a replay saves by needing no confirmation.

use std::path::Path;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use super::lab::{Lab, on_one_core};
use super::scenarios::{self, Steady};

/// A relay spins for so many of the simulated seconds that are measured.
const SPIN_S: u32 = 2;

/// Returns the CPU time that a relay which counts its rounds adds to each simulated second of the full Driftnet.
pub fn relays(lab: &mut Lab) -> Result<Vec<f64>> {
    build_relays(&lab.shell, lab.folder())?;
    let without_s = lab.steady_cost(&scenarios::driftnet(), 1)?.cpu_s;
    let mut values = Vec::new();
    for program in
        ["./relay-c, args:", "./relay-go, args:", "python3, args: -BS /scenario/counting_relay.py"]
    {
        for way in ["epoll", "clock"] {
            let with_s =
                lab.steady_cost(&driftnet_with_relay(&format!("{program} {way}")), 1)?.cpu_s;
            values.push((with_s - without_s) / f64::from(SPIN_S));
        }
    }
    Ok(values)
}

/// Puts the counting relays in the folder `out`.
pub fn build_relays(shell: &Shell, out: &Path) -> Result<()> {
    cmd!(shell, "cc -O2 -o {out}/relay-c bench/counting_relay.c").quiet().run()?;
    cmd!(shell, "go build -o {out}/relay-go bench/counting_relay.go").quiet().run()?;
    Ok(shell.copy_file("bench/counting_relay.py", out)?)
}

/// The names sort after Driftnet's, and so change none of its addresses.
fn driftnet_with_relay(command: &str) -> Steady {
    let life = format!(
        "start_time: 6s, shutdown_time: {}s, expected_final_state: {{ signaled: SIGKILL }}, shutdown_signal: SIGKILL",
        6 + SPIN_S
    );
    let hosts = format!(
        "\nhosts:
  spinner: {{ processes: [{{ path: {command}, {life} }}] }}
  user: {{ latency: 5ms, processes: [{{ path: ./relay-c, args: ask spinner, {life} }}] }}\n"
    );
    let mut driftnet = scenarios::driftnet();
    driftnet.text = scenarios::edit(&driftnet.text, &[("\nhosts:\n", &hosts)]);
    driftnet
}

/// Returns what twelve relays of Tor cost to make their keys, against `execution: native`, and what a real spinner costs.
pub fn work_limit(lab: &mut Lab) -> Result<Vec<f64>> {
    lab.shell.write_file(lab.folder().join("torrc"), "")?;
    lab.shell.copy_file("tests/programs/spinners/spin.py", lab.folder())?;
    let tors = |execution| {
        format!(
            "general: {{ stop_time: 30s }}
hosts: {{ relay: {{ count: 12, execution: {execution}, processes: [{{ path: /usr/sbin/tor, start_time: 1s..10s, expected_final_state: running,
  args: --defaults-torrc /scenario/torrc -f /scenario/torrc --DataDirectory /var/tmp/data --ORPort 9001 --SocksPort 0 --Address 11.9.9.9 }}] }} }}"
        )
    };
    let keys = lab.cost(&tors("auto"))?.cpu_s / lab.cost(&tors("native"))?.cpu_s;
    Ok(vec![keys, lab.cost(&scenarios::one_process("python3", "-B /scenario/spin.py 20"))?.cpu_s])
}

/// Returns the CPU time of a whole replay against that with `--no-pack`, for each of the three Driftnets.
pub fn replays(lab: &mut Lab) -> Result<Vec<f64>> {
    let mut values = Vec::new();
    for driftnet in
        [scenarios::driftnet(), scenarios::driftnet_at_5_ms(), scenarios::driftnet_in_regions()]
    {
        lab.cost_of_file(&lab.save(&driftnet.unmarked())?, 1)?;
        values.push(cpu_of_replay_s(lab, None)? / cpu_of_replay_s(lab, Some("--no-pack"))?);
    }
    Ok(values)
}

fn cpu_of_replay_s(lab: &Lab, option: Option<&str>) -> Result<f64> {
    let [run, again] = ["run", "again"].map(|name| lab.folder().join(name));
    lab.shell.remove_path(&again)?;
    let mut replay = on_one_core()?;
    replay.arg(lab.tidelock()).arg("replay").arg(run).args(["--workers=1", "--out"]).arg(&again);
    super::lab::time(replay.args(option))?;
    cpu_in_stats_s(lab, &again)
}

fn cpu_in_stats_s(lab: &Lab, run: &Path) -> Result<f64> {
    let stats: serde_json::Value =
        serde_json::from_str(&lab.shell.read_file(run.join("stats.json"))?)?;
    stats["cpu_s"].as_f64().context("no cpu_s in stats")
}
