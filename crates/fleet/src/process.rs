//! A child server, which outlives neither its handle nor the thread that started it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Dropping it kills the child, and returns when that can neither write nor hold a port.
pub struct Process {
    pub child: Child,
    /// For messages: its log, or else its program.
    label: String,
    leads_group: bool,
}

impl Process {
    /// Starts a server such as etcd in our own process group, so that it is paused and killed
    /// together with us. `prepare` adds the arguments. Output goes to `log`, or else to our own.
    ///
    /// Call it from a thread that lasts, and so not from `spawn_blocking`.
    pub fn start(
        program: impl AsRef<OsStr>,
        log: Option<&Path>,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> io::Result<Self> {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).arg(&program).stdin(Stdio::null());
        let mut label = program.as_ref().display().to_string();
        if let Some(log) = log {
            let file = File::options().create(true).append(true).open(log)?;
            command.stdout(file.try_clone()?).stderr(file);
            label = format!("the process that logs to {}", log.display());
        }
        Ok(Self { child: prepare(&mut command).spawn()?, label, leads_group: false })
    }

    /// As [`start`](Self::start), for a whole role, which leads a process group of its own.
    pub fn start_group(
        program: impl AsRef<OsStr>,
        log: &Path,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> io::Result<Self> {
        let mut process =
            Self::start(program, Some(log), |command| prepare(command.process_group(0)))?;
        process.leads_group = true;
        Ok(process)
    }

    pub fn pause(&mut self) -> io::Result<()> {
        self.signal(Signal::STOP)
    }

    pub fn resume(&mut self) -> io::Result<()> {
        self.signal(Signal::CONT)
    }

    /// Signals the child, with its group if it leads one. Fails if it has ended, since its id may
    /// then be another's.
    pub fn signal(&mut self, signal: Signal) -> io::Result<()> {
        self.check()?;
        let send = if self.leads_group { kill_process_group } else { kill_process };
        Ok(send(Pid::from_child(&self.child), signal)?)
    }

    /// Asks the child alone to end.
    pub fn terminate(&mut self) -> io::Result<()> {
        self.check()?;
        Ok(kill_process(Pid::from_child(&self.child), Signal::TERM)?)
    }

    /// Fails if the child has ended.
    pub fn check(&mut self) -> io::Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        Err(io::Error::other(format!("{} ended with {status}", self.label)))
    }

    /// Waits until the child ends, and says how it did.
    pub async fn ended(&mut self) -> io::Error {
        loop {
            match self.check() {
                Ok(()) => tokio::time::sleep(POLL_INTERVAL).await,
                Err(error) => return error,
            }
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let was_killed = self.signal(Signal::KILL).is_ok();
        while was_killed && self.leads_group && has_live_member(Pid::from_child(&self.child)) {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.child.wait().ok();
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

/// Looks for `name` on the `PATH`, and then where Debian puts servers. The error names its `package`.
pub fn find_program(name: &str, package: &str) -> io::Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let folders = std::env::split_paths(&path).chain(["/usr/sbin".into()]);
    let found = folders.map(|folder| folder.join(name)).find(|program| program.is_file());
    let problem = || format!("{name} is missing; run `apt-get install {package}`");
    found.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, problem()))
}
