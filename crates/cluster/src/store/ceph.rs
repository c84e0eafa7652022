//! Ceph's own tools and admin sockets, used from a node's folder.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::configuration::MIN_COPIES;
use crate::Process;

/// Ceph's tools wait for ever for a quorum.
const TOOL_TIMEOUT_S: &str = "60";
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Ceph {
    pub folder: PathBuf,
}

/// How far a monitor's log reaches: the last version that it committed, and then the last that it
/// accepted, with the number of that proposal.
pub type Freshness = [u64; 3];

#[derive(Debug, Deserialize)]
pub struct OsdMap {
    pub epoch: u64,
    osds: Vec<Osd>,
    pub pools: Vec<Pool>,
}

#[derive(Debug, Deserialize)]
struct Osd {
    osd: usize,
    up: u8,
}

#[derive(Debug, Deserialize)]
pub struct Pool {
    pub pool_name: String,
    min_size: u64,
}

impl OsdMap {
    pub fn has(&self, index: usize) -> bool {
        self.osds.iter().any(|it| it.osd == index)
    }

    pub fn is_up(&self, index: usize) -> bool {
        self.osds.iter().any(|it| it.osd == index && it.up == 1)
    }

    /// Whether some pool demands more copies than usual.
    pub fn is_held(&self) -> bool {
        self.pools.iter().any(|pool| pool.min_size != MIN_COPIES)
    }
}

impl Ceph {
    /// Runs a tool to its end, and returns what it printed. `secrets` are further arguments, which
    /// other users of the machine don't see.
    pub fn run_with(&self, words: &str, input: &str, secrets: &str) -> io::Result<Vec<u8>> {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "TERM", "timeout", "--foreground", "-k1", TOOL_TIMEOUT_S]);
        self.prepare(command.args(words.split(' '))).env("CEPH_ARGS", secrets);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        child.stdin.take().expect("a pipe").write_all(input.as_bytes()).ok();
        let output = child.wait_with_output()?;
        if output.status.success() {
            return Ok(output.stdout);
        }
        let (status, said) = (output.status, String::from_utf8_lossy(&output.stderr));
        Err(io::Error::other(format!("`{words}` ended with {status}: {}", said.trim())))
    }

    pub fn run(&self, words: &str) -> io::Result<Vec<u8>> {
        self.run_with(words, "", "")
    }

    /// Gives the monitors several commands in one session. Any of them may fail unnoticed.
    pub fn command_all(&self, commands: impl Iterator<Item = String>) -> io::Result<()> {
        self.run_with("ceph", &commands.map(|it| it + "\n").collect::<String>(), "").map(drop)
    }

    pub fn start(&self, daemon: &str, arguments: &str) -> io::Result<Process> {
        Process::start_in_our_group(daemon, &self.folder.join(format!("{daemon}.log")), |command| {
            self.prepare(command.arg("--foreground").args(arguments.split(' ')))
        })
    }

    fn prepare<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.current_dir(&self.folder).env("CEPH_CONF", "ceph.conf").env_remove("CEPH_ARGS")
    }

    pub fn osd_map(&self) -> io::Result<OsdMap> {
        Ok(serde_json::from_slice(&self.run("ceph osd dump --format json")?)?)
    }

    /// Has every pool stop unless `copies` of its copies are up.
    pub fn demand_copies(&self, copies: u64) -> io::Result<()> {
        loop {
            let mut pools = self.osd_map()?.pools;
            pools.retain(|pool| pool.min_size != copies);
            if pools.is_empty() {
                return Ok(());
            }
            let set = |pool: &Pool| format!("osd pool set {} min_size {copies}", pool.pool_name);
            self.command_all(pools.iter().map(set))?;
        }
    }

    /// The monitor must not be running.
    pub fn freshness(&self) -> io::Result<Freshness> {
        let tool = "ceph-kvstore-tool rocksdb mon/store.db";
        let keys = String::from_utf8_lossy(&self.run(&format!("{tool} list paxos"))?).into_owned();
        let read = |key: &str| -> io::Result<u64> {
            if !keys.split_whitespace().any(|it| it == key) {
                return Ok(0);
            }
            self.run(&format!("{tool} get paxos {key} out paxos.value"))?;
            let bytes = fs::read(self.folder.join("paxos.value"))?.try_into();
            Ok(u64::from_le_bytes(bytes.map_err(|_| io::ErrorKind::InvalidData)?))
        };
        Ok([read("last_committed")?, read("pending_v")?, read("pending_pn")?])
    }

    pub fn is_in_quorum(&self) -> bool {
        let status = self.ask::<Value>("mon", "mon_status");
        status.is_ok_and(|it| it["state"] == "leader" || it["state"] == "peon")
    }

    /// The OSD's state, and the epoch of the newest map that it has.
    pub fn osd_state(&self) -> Option<(String, u64)> {
        let status = self.ask::<Value>("osd", "status").ok()?;
        Some((status["state"].as_str()?.into(), status["newest_map"].as_u64()?))
    }

    /// For each of the OSD's placement groups, a state such as `Started/Primary/Active/Clean`.
    pub fn placement_group_states(&self) -> Option<Vec<String>> {
        let history = self.ask::<Value>("osd", "dump_pgstate_history").ok()?;
        let state = |group: &Value| Some(group["currently"].as_str()?.into());
        history["pgs"].as_array()?.iter().map(state).collect()
    }

    fn ask<T: DeserializeOwned>(&self, daemon: &str, request: &str) -> io::Result<T> {
        let folder = File::open(&self.folder)?;
        let short_path = format!("/proc/self/fd/{}/{daemon}.asok", folder.as_raw_fd());
        let mut socket = UnixStream::connect(short_path)?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        write!(socket, "{{\"prefix\": \"{request}\", \"format\": \"json\"}}\0")?;
        let (mut length, mut answer) = ([0; 4], Vec::new());
        socket.read_exact(&mut length)?;
        socket.take(u32::from_be_bytes(length).into()).read_to_end(&mut answer)?;
        Ok(serde_json::from_slice(&answer)?)
    }
}
