//! Runs a case on the clock. Each build has a folder and a cache of its own.

use std::net::TcpListener;
use std::path::{Path, PathBuf, absolute};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{WaitOptions, getpid, set_child_subreaper, wait};
use tempfile::TempDir;
use xshell::{Shell, cmd};

use super::super::lab::on_one_core;
use super::super::{memory, scenarios, spins};
use super::cases::{CLIENTS, Case, Figure, Server, fill_in};

#[derive(Clone, Copy, PartialEq)]
pub enum Build {
    Old,
    New,
}

pub struct Stand {
    shell: Shell,
    /// By [`Build`]: its binary, and a folder that is as deep as an example's.
    builds: [(PathBuf, TempDir); 2],
}

impl Stand {
    pub fn prepare(shell: &Shell, old: &Path, new: &Path) -> Result<Self> {
        set_child_subreaper(Some(getpid()))?;
        let prepare = |tidelock| -> Result<_> {
            let folder = TempDir::with_prefix_in("bench-", shell.create_dir("target")?)?;
            let out = folder.path();
            shell.copy_file("bench/regions.gml", out)?;
            cmd!(shell, "bench/servers/build {out}").quiet().run()?;
            spins::build_relays(shell, out)?;
            Ok((absolute(tidelock)?, folder))
        };
        Ok(Self { shell: shell.clone(), builds: [prepare(old)?, prepare(new)?] })
    }

    pub fn set_up(&self, case: &Case) -> Result<()> {
        for build in [Build::Old, Build::New] {
            let folder = self.folder(build);
            self.shell.remove_path(folder.join("kept"))?;
            self.shell.create_dir(folder.join("kept"))?;
            self.shell.write_file(folder.join("scenario.yaml"), &case.scenario)?;
            for command in &case.before {
                self.finish(&mut self.tidelock(build, command, Figure::Wall)?)?;
            }
        }
        Ok(())
    }

    pub fn measure(&self, case: &Case, build: Build) -> Result<f64> {
        let option = if build == Build::New { case.new_option } else { case.old_option };
        let option = option.unwrap_or_default();
        let command = || self.tidelock(build, &format!("{} {option}", case.command), case.figure);
        match case.figure {
            Figure::Wall => Ok(self.finish(&mut command()?)?.wall_s),
            Figure::Cpu | Figure::CpuOfAll => Ok(self.finish(&mut command()?)?.cpu_s),
            Figure::SteadyCpu { from_s, until_s } => {
                let cpu_s = |stop_s| -> Result<f64> {
                    let scenario = scenarios::stop_at(&case.scenario, Duration::from_secs(stop_s));
                    self.shell.write_file(self.folder(build).join("scenario.yaml"), scenario)?;
                    Ok(self.finish(&mut command()?)?.cpu_s)
                };
                Ok((cpu_s(until_s)? - cpu_s(from_s)?) / (until_s - from_s) as f64)
            }
            Figure::CpuOfHuntedSeed { first_runs, runs } => {
                let cpu_s = |runs: u32| -> Result<f64> {
                    self.shell.remove_path(self.folder(build).join(".cache/tidelock/snapshots"))?;
                    Ok(self.finish(command()?.args(["--runs", &runs.to_string()]))?.cpu_s)
                };
                Ok((cpu_s(first_runs + runs)? - cpu_s(first_runs)?) / f64::from(runs))
            }
            Figure::Memory => {
                let engine = command()?.stderr(Stdio::null()).spawn()?;
                Ok(memory::peak_bytes(engine)? / f64::from(1 << 20))
            }
        }
    }

    /// The server and its clients on loopback, and on one processor.
    pub fn native_cpu_s(&self, server: &Server) -> Result<f64> {
        const ADDRESS: &str = "127.0.0.1";
        let port = TcpListener::bind((ADDRESS, 0))?.local_addr()?.port();
        let start = |command, name| -> Result<_> {
            let command = fill_in(command, ".", ADDRESS, port, name);
            let mut process = on_one_core()?;
            process.args(command.split(' ')).current_dir(self.folder(Build::New));
            Ok(process.stdout(Stdio::null()).spawn()?)
        };
        let before_s = descendants_cpu_s()?;
        let mut serving = start(server.serve, "server")?;
        std::thread::sleep(Duration::from_millis(500));
        let ends =
            CLIENTS.map(|name| start(server.ask, name)).map(|client| anyhow::Ok(client?.wait()?));
        serving.kill()?;
        serving.wait()?;
        for end in ends {
            ensure!(end?.success(), "a native client has failed");
        }
        Ok(descendants_cpu_s()? - before_s)
    }

    fn folder(&self, build: Build) -> &Path {
        self.builds[build as usize].1.path()
    }

    fn tidelock(&self, build: Build, arguments: &str, figure: Figure) -> Result<Command> {
        let (tidelock, folder) = (&self.builds[build as usize].0, self.folder(build));
        self.shell.remove_path(folder.join("out"))?;
        let mut command = match figure {
            Figure::Wall | Figure::CpuOfAll | Figure::CpuOfHuntedSeed { .. } | Figure::Memory => {
                Command::new("env")
            }
            Figure::Cpu | Figure::SteadyCpu { .. } => on_one_core()?,
        };
        command.arg(tidelock).args(arguments.split_whitespace()).current_dir(folder);
        command.env("XDG_CACHE_HOME", folder.join(".cache")).stdout(Stdio::null());
        Ok(command)
    }

    /// Scenarios check their own answers, so only a success counts, or a `diff` or a `hunt` that finds something.
    fn finish(&self, command: &mut Command) -> Result<Times> {
        let complaints = tempfile::NamedTempFile::new()?;
        let (before_s, started) = (descendants_cpu_s()?, Instant::now());
        let status = command.stderr(complaints.reopen()?).status()?;
        let wall_s = started.elapsed().as_secs_f64();
        let cpu_s = descendants_cpu_s()? - before_s;
        let is = |name: &str| command.get_args().any(|argument| argument == name);
        let expected = i32::from(is("diff") || is("hunt") && status.code() == Some(1));
        let said = self.shell.read_file(&complaints)?;
        ensure!(status.code() == Some(expected), "{command:?}: {}\n{said}", status);
        Ok(Times { wall_s, cpu_s })
    }
}

struct Times {
    wall_s: f64,
    /// With that of all descendants.
    cpu_s: f64,
}

/// Waits until all descendants have ended, orphans too, and returns the CPU time of all so far.
fn descendants_cpu_s() -> Result<f64> {
    const TICKS_A_SECOND: f64 = 100.0;
    while wait(WaitOptions::empty()).is_ok() {}
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    // `cutime` and `cstime`. This program's name has no space.
    let ticks = stat.split(' ').skip(15).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / TICKS_A_SECOND)
}
