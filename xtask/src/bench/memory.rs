//! What processes take of the machine's memory: their share of every page that they map, and
//! their page tables.

use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use xshell::Shell;

use super::processes::{bytes_of, children_of};

/// The most that an engine and its guests are seen to take at once.
pub fn peak_bytes(mut engine: Child) -> Result<f64> {
    let (pid, mut peak) = (engine.id(), 0);
    loop {
        if let Some(status) = engine.try_wait()? {
            ensure!(status.success(), "the run ended with {status}");
            return Ok(peak as f64);
        }
        let processes = children_of(pid)?.into_iter().chain([pid]);
        peak = peak.max(processes.map(bytes_of).sum());
        sleep(Duration::from_millis(100));
    }
}

/// What a Driftnet process takes with no simulator, in a busy network of the full one's
/// proportions.
pub fn native_driftnet_bytes(shell: &Shell) -> Result<f64> {
    const RELAYS: usize = 30;
    const CLIENTS: usize = 100;
    let programs = shell.current_dir().join("target/release");
    let start = |program: &str, arguments: String| {
        let mut command = Command::new(programs.join(program));
        command.args(arguments.split(' ')).env_clear().stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn().map(KillOnDrop)
    };
    let relay = |number| start("driftnet-relay", format!("--listen 127.6.0.{number}:9001"));
    let mut processes = (1..=RELAYS).map(relay).collect::<Result<Vec<_>, _>>()?;
    sleep(Duration::from_millis(500));
    for _ in 0..CLIENTS {
        let arguments = format!("--first-relay 127.6.0.1:9001 --relays {RELAYS} --cell-gap-ms 125");
        processes.push(start("driftnet-client", arguments)?);
    }
    sleep(Duration::from_secs(1));
    let mut total = 0;
    for KillOnDrop(process) in &mut processes {
        ensure!(process.try_wait()?.is_none(), "Driftnet doesn't run natively");
        total += bytes_of(process.id());
    }
    Ok(total as f64 / processes.len() as f64)
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}
