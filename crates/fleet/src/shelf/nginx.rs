//! Debian's nginx as a shelf. Its settings, keys and state are files in memory, so a shelf starts
//! on a full disk, and a backup of its folder has no secret.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{self, Pid, Resource, Signal, WaitOptions};

use super::State;
use crate::{Credentials, Process, find_program};

const SETTINGS: &str = include_str!("nginx.conf");
const PROCESSES: usize = 8;
/// The state is padded to this, so that a reader never meets a file that is being cut short.
const STATE_BYTES: usize = 256;

pub struct Nginx {
    pub master: Process,
    state: MemoryFile,
    // Declared after `master`, and so dropped after it.
    _workers: Orphans,
}

impl Nginx {
    /// Only one may run in a process, which must have no other children.
    pub fn start(
        folder: &Path,
        listen: SocketAddr,
        credentials: &Credentials,
        state: &State,
    ) -> io::Result<Self> {
        let program = find_program("nginx", "nginx-light")?;
        let state = MemoryFile::with(&padded(state)?)?;
        let Credentials { authority, certificate, key } = credentials;
        let files =
            [("authority", &**authority), ("certificate", certificate), ("key", key), ("pid", "")]
                .map(|(word, text)| MemoryFile::with(text).map(|file| (word, file)));
        let files = files.into_iter().collect::<io::Result<Vec<_>>>()?;

        let open_files = process::getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX).min(8192);
        // Under root, nginx would turn its workers into `nobody`, who can't enter the folder.
        let user = if process::geteuid().is_root() { "user root root;" } else { "" };
        let mut words = vec![
            ("user", user.into()),
            ("processes", PROCESSES.to_string()),
            ("files", open_files.to_string()),
            ("connections", (open_files / 2).to_string()),
            ("listen", listen.to_string()),
            ("state", state.path()),
        ];
        words.extend(files.iter().map(|(word, file)| (*word, file.path())));
        let fill =
            |text: String, (word, value): &(_, String)| text.replace(&format!("@{word}@"), value);
        let settings = MemoryFile::with(&words.iter().fold(SETTINGS.into(), fill))?;

        let workers = Orphans::adopt()?;
        // After SIGKILL the master's workers would go on, and after SIGTERM it ends them.
        let master = Process::start_with_last_signal("TERM", program.as_ref(), None, |command| {
            command.args(["-e", "stderr", "-p", "/proc/self/cwd", "-c", &settings.path()]);
            command.current_dir(folder)
        })?;
        Ok(Self { master, state, _workers: workers })
    }

    /// Serves `state` at `/state` from now on.
    pub fn publish(&self, state: &State) -> io::Result<()> {
        self.state.0.write_all_at(padded(state)?.as_bytes(), 0)
    }
}

fn padded(state: &State) -> io::Result<String> {
    Ok(format!("{:STATE_BYTES$}", serde_json::to_string(state)?))
}

/// A file that children inherit.
struct MemoryFile(File);

impl MemoryFile {
    fn with(text: &str) -> io::Result<Self> {
        let mut file = File::from(memfd_create("shelf", MemfdFlags::empty())?);
        file.write_all(text.as_bytes()).map(|()| Self(file))
    }

    fn path(&self) -> String {
        format!("/proc/self/fd/{}", self.0.as_raw_fd())
    }
}

/// The workers of a master that was killed, which would keep its port. Dropping this ends them.
struct Orphans;

impl Orphans {
    fn adopt() -> io::Result<Self> {
        process::set_child_subreaper(Some(process::getpid()))?;
        Ok(Self)
    }
}

impl Drop for Orphans {
    fn drop(&mut self) {
        for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            for child in children.split(' ').filter_map(|id| Pid::from_raw(id.parse().ok()?)) {
                process::kill_process(child, Signal::KILL).ok();
                process::waitpid(Some(child), WaitOptions::empty()).ok();
            }
        }
    }
}
