//! What the tests need beyond Rust. A missing dependency is installed, or fails the run.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidelock_workspace::{cargo, root};
use xshell::{Shell, cmd};

/// What `target` takes once all is built, and what the tests take for a while on top of that.
const BUILD_GB: u64 = 16;
const SCRATCH_GB: u64 = 16;

/// A full disk would fail tests in ways that don't name it.
pub fn require_room(shell: &Shell) -> Result<()> {
    let built = cmd!(shell, "du --summarize --block-size=1GB target").ignore_status().read()?;
    let built_gb: u64 = built.split_whitespace().next().map_or(Ok(0), str::parse)?;
    let needed_gb = BUILD_GB.saturating_sub(built_gb) + SCRATCH_GB;
    let disk = rustix::fs::statvfs(shell.current_dir())?;
    let free_gb = disk.f_bavail * disk.f_frsize / 1_000_000_000;
    ensure!(free_gb >= needed_gb, "the tests need {needed_gb} GB of disk, and {free_gb} are free");
    Ok(())
}

pub fn install_packages(shell: &Shell) -> Result<()> {
    let list = shell.read_file("tests/packages.txt")?;
    install(shell, list.lines().filter(|line| !line.is_empty() && !line.starts_with('#')))
}

pub fn install<'a>(shell: &Shell, wanted: impl Iterator<Item = &'a str>) -> Result<()> {
    let is_installed = |package: &&str| {
        let format = "${db:Status-Status}";
        let query = cmd!(shell, "dpkg-query --show --showformat {format} {package}");
        query.ignore_stderr().read().is_ok_and(|status| status.starts_with("installed"))
    };
    let missing: Vec<&str> = wanted.filter(|package| !is_installed(package)).collect();
    if missing.is_empty() {
        return Ok(());
    }
    let sudo = (cmd!(shell, "id -u").read()? != "0").then_some("sudo");
    println!(
        "Installing these Debian packages, and leaving their services off: {}",
        missing.join(" ")
    );
    let advice = format!("this needs these packages of Debian 12: {}", missing.join(" "));
    let apt: Vec<&str> =
        sudo.into_iter().chain(["env", "DEBIAN_FRONTEND=noninteractive", "apt-get"]).collect();
    let run = |arguments: &[&str]| shell.cmd(apt[0]).args(&apt[1..]).args(arguments).run();
    run(&["update"]).context(advice.clone())?;
    // Debian starts a server when it is installed, and at every boot. The tests start their own.
    let before = enabled_units(shell);
    let _policy = NoServices::forbid(shell, sudo)?;
    run(&[&["install", "--yes", "--no-install-recommends"], &missing[..]].concat())
        .context(advice)?;
    let new: Vec<String> = enabled_units(shell).difference(&before).cloned().collect();
    if !new.is_empty() {
        cmd!(shell, "env {sudo...} systemctl disable {new...}").run()?;
    }
    Ok(())
}

/// None on a machine without systemd.
fn enabled_units(shell: &Shell) -> BTreeSet<String> {
    let list = cmd!(shell, "systemctl list-unit-files --state=enabled --no-legend");
    let list = list.ignore_stderr().read().unwrap_or_default();
    list.lines().filter_map(|line| Some(line.split_whitespace().next()?.into())).collect()
}

/// While it lasts, packages start no service. A policy that the machine has already is put back.
struct NoServices<'a> {
    shell: &'a Shell,
    sudo: Option<&'a str>,
}

impl<'a> NoServices<'a> {
    const POLICY: &'static str = "/usr/sbin/policy-rc.d";

    fn forbid(shell: &'a Shell, sudo: Option<&'a str>) -> Result<Self> {
        let (policy, keep) = (Self::POLICY, ["--backup=simple", "--suffix=.saved"]);
        let script = tempfile::NamedTempFile::new()?;
        std::fs::write(&script, "#!/bin/sh\nexit 101\n")?;
        let script = script.path();
        cmd!(shell, "env {sudo...} install {keep...} {script} {policy}").run()?;
        Ok(Self { shell, sudo })
    }
}

impl Drop for NoServices<'_> {
    fn drop(&mut self) {
        let (sudo, policy) = (self.sudo, Self::POLICY);
        let restore = format!("mv {policy}.saved {policy} 2>/dev/null || rm {policy}");
        cmd!(self.shell, "env {sudo...} sh -c {restore}").run().ok();
    }
}

pub fn run_cargo(mut command: Command) -> Result<()> {
    ensure!(command.status()?.success(), "this failed: {command:?}");
    Ok(())
}

/// Builds the binary that users install, with the guided shim, and returns its path.
pub fn build_release() -> Result<PathBuf> {
    run_cargo(cargo("build --locked --release --package tidelock"))?;
    Ok(root().join("target/release/tidelock"))
}

/// Leaves Driftnet's programs in `target/release`, where its scenarios look. They are built elsewhere, since
/// Cargo locks that folder for as long as the release takes.
pub fn build_driftnet() -> Result<()> {
    run_cargo(cargo("build --locked --release --package driftnet --target-dir target/driftnet"))?;
    let (built, release) = (root().join("target/driftnet/release"), root().join("target/release"));
    let mut install = Command::new("install");
    install.args(["-D", "--target-directory"]).arg(release);
    install.args(["driftnet-relay", "driftnet-client"].map(|name| built.join(name)));
    run_cargo(install)
}
