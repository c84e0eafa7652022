//! A program that writes to a log, and outlives neither its handle nor the thread that started it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

pub struct Process {
    pub child: Child,
    pub log: PathBuf,
}

impl Process {
    /// `prepare` adds the arguments. It leads a process group, so that it can be paused together
    /// with what it starts.
    pub fn start(
        program: impl AsRef<OsStr>,
        log: &Path,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> io::Result<Self> {
        Self::start_in_our_group(program, log, |command| {
            prepare(command.process_group(0));
            Ok(())
        })
    }

    pub(crate) fn start_in_our_group(
        program: impl AsRef<OsStr>,
        log: &Path,
        prepare: impl FnOnce(&mut Command) -> io::Result<()>,
    ) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).arg(program);
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
        prepare(&mut command)?;
        Ok(Self { child: command.spawn()?, log: log.into() })
    }

    pub fn pause(&self) -> io::Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.child), Signal::STOP)?)
    }

    pub fn resume(&self) -> io::Result<()> {
        Ok(kill_process_group(Pid::from_child(&self.child), Signal::CONT)?)
    }

    /// To it alone. It must not have been seen to end.
    pub(crate) fn signal(&self, signal: Signal) -> io::Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Fails if it has ended.
    pub fn check(&mut self) -> io::Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        Err(io::Error::other(format!("a process ended with {status}; see {}", self.log.display())))
    }
}

impl Drop for Process {
    /// Returns when nothing of its group can write to a disk or hold a port any more.
    fn drop(&mut self) {
        let group = Pid::from_child(&self.child);
        // Once it has been waited for, its id may be another's.
        let leads = self.check().is_ok() && kill_process_group(group, Signal::KILL).is_ok();
        while leads && has_live_member(group) {
            std::thread::sleep(Duration::from_millis(10));
        }
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

/// A process is a zombie as soon as its first thread has ended, and dead only when all have.
fn has_live_member(group: Pid) -> bool {
    let is_live_member = |process: fs::DirEntry| {
        let stat = fs::read_to_string(process.path().join("stat")).ok()?;
        let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let (state, its_group, threads) = (fields[0], fields[2], fields[17]);
        (its_group.parse() == Ok(group.as_raw_pid()) && (state, threads) != ("Z", "1"))
            .then_some(())
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().find_map(is_live_member).is_some()
}

/// Where one queue node and one store node run.
#[derive(Clone, Debug)]
pub struct Machine {
    pub address: Ipv4Addr,
    /// Its network namespace, unless it shares ours.
    pub namespace: Option<PathBuf>,
}

impl Machine {
    /// As [`Process::start`], but there.
    pub fn start(
        &self,
        program: impl AsRef<OsStr>,
        log: &Path,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> io::Result<Process> {
        let Some(namespace) = &self.namespace else { return Process::start(program, log, prepare) };
        let there = format!("--net={}", namespace.display());
        Process::start("nsenter", log, |command| prepare(command.arg(there).arg(program)))
    }
}

/// Looks on the `PATH`, and then where Debian puts servers.
pub(crate) fn find(name: &str, how_to_install: &str) -> io::Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let folders = std::env::split_paths(&path).chain(["/usr/sbin".into()]);
    let found = folders.map(|folder| folder.join(name)).find(|program| program.is_file());
    found.ok_or_else(|| io::Error::other(format!("{name} is missing; run `{how_to_install}`")))
}
