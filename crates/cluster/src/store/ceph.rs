//! Ceph's own tools and admin sockets, used from a node's folder.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use socket2::{Domain, SockAddr, Socket, Type};

use super::disk::Disk;
use super::restores::Restores;
use crate::Process;

/// Ceph's tools wait for ever for a quorum.
const TOOL_TIMEOUT_S: &str = "60";
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);
const MONITOR_TOOL: &str = "ceph-kvstore-tool rocksdb mon/store.db";

#[derive(Clone)]
pub struct Ceph {
    pub folder: PathBuf,
    pub restores: Restores,
}

/// How far a monitor's log reaches: the last version that it committed, and then the last that it
/// accepted, with the number of that proposal.
pub type Freshness = [u64; 3];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    /// The epoch of the election that made it.
    pub election: u64,
    /// The nodes whose monitors are in it.
    pub members: Vec<usize>,
}

#[derive(Debug, Deserialize)]
pub struct OsdMap {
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
    pub min_size: u64,
}

#[derive(Debug, Deserialize)]
pub struct GroupQuery {
    /// Such as `active+undersized+degraded`.
    pub state: String,
    /// Of the newest map that the group has acted on.
    pub epoch: u64,
    /// The OSDs that take part in it, even those that are still being filled.
    pub acting_recovery_backfill: Vec<String>,
    info: Value,
}

impl GroupQuery {
    pub fn is(&self, state: &str) -> bool {
        self.state.split('+').any(|it| it == state)
    }

    /// The epoch since which none of its OSDs has come or gone.
    pub fn interval(&self) -> u64 {
        self.info["history"]["same_interval_since"].as_u64().unwrap_or(self.epoch)
    }

    /// When its last deep scrub ended.
    pub fn deep_scrub_stamp(&self) -> &str {
        self.info["stats"]["last_deep_scrub_stamp"].as_str().unwrap_or_default()
    }
}

impl OsdMap {
    pub fn has(&self, index: usize) -> bool {
        self.osds.iter().any(|it| it.osd == index)
    }

    pub fn is_up(&self, index: usize) -> bool {
        self.osds.iter().any(|it| it.osd == index && it.up == 1)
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

    pub fn start(&self, daemon: &str, arguments: &str, disk: Option<&Disk>) -> io::Result<Process> {
        let log = self.folder.join(format!("{daemon}.log"));
        let prepare = |command: &mut Command| {
            self.prepare(command.arg("--foreground").args(arguments.split(' ')));
            disk.map_or(Ok(()), |disk| disk.hand_to(command))
        };
        self.restores.start(daemon, || Process::start_in_our_group(daemon, &log, prepare))
    }

    fn prepare<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.current_dir(&self.folder).env("CEPH_CONF", "ceph.conf").env_remove("CEPH_ARGS")
    }

    pub fn osd_map(&self) -> io::Result<OsdMap> {
        Ok(serde_json::from_slice(&self.run("ceph osd dump --format json")?)?)
    }

    /// The OSD must not be running. A disk never shrinks.
    pub fn grow_disk(&self, bytes: u64) -> io::Result<()> {
        let (disk, unfinished) = (self.folder.join("osd/block"), self.folder.join("osd/growing"));
        if disk.metadata()?.len() < bytes {
            File::create(&unfinished)?.sync_all()?;
            let disk = File::options().write(true).open(disk)?;
            disk.set_len(bytes).and_then(|()| disk.sync_all())?;
        }
        if unfinished.exists() {
            self.run("ceph-bluestore-tool bluefs-bdev-expand --path osd")?;
            fs::remove_file(unfinished)?;
        }
        Ok(())
    }

    /// The monitor must not be running.
    pub fn freshness(&self) -> io::Result<Freshness> {
        let list = |prefix| self.run(&format!("{MONITOR_TOOL} list {prefix}"));
        // A monitor that was stopped while it copied another's store throws all away as it starts.
        if String::from_utf8_lossy(&list("mon_sync")?).contains("in_sync") {
            return Ok(Freshness::default());
        }
        let keys = String::from_utf8_lossy(&list("paxos")?).into_owned();
        let read = |key: &str| -> io::Result<u64> {
            if !keys.split_whitespace().any(|it| it == key) {
                return Ok(0);
            }
            let bytes = self.stored_value(&format!("paxos {key}"))?.try_into();
            Ok(u64::from_le_bytes(bytes.map_err(|_| io::ErrorKind::InvalidData)?))
        };
        Ok([read("last_committed")?, read("pending_v")?, read("pending_pn")?])
    }

    /// By a prefix and a key, from the disk of a monitor that is not running.
    pub fn stored_value(&self, name: &str) -> io::Result<Vec<u8>> {
        self.run(&format!("{MONITOR_TOOL} get {name} out paxos.value"))?;
        fs::read(self.folder.join("paxos.value"))
    }

    /// The quorum that the monitor believes it is in, and whether it leads that.
    pub fn role(&self) -> Option<(Quorum, bool)> {
        let status = self.ask::<Value>("mon", json!({ "prefix": "mon_status" })).ok()?;
        let node = |rank: &Value| {
            let mut monitors = status["monmap"]["mons"].as_array()?.iter();
            monitors.find(|it| it["rank"] == *rank)?["name"].as_str()?.parse().ok()
        };
        let members = status["quorum"].as_array()?.iter().map(node).collect::<Option<_>>()?;
        let quorum = Quorum { election: status["election_epoch"].as_u64()?, members };
        let leads = status["state"] == "leader";
        (leads || status["state"] == "peon").then_some((quorum, leads))
    }

    pub fn quorum(&self) -> Option<Quorum> {
        self.role().map(|(quorum, _)| quorum)
    }

    /// When the store was made, in UTC. Until the monitors have agreed on a map, each has its own.
    pub fn creation_time(&self) -> Option<String> {
        let map = &self.ask::<Value>("mon", json!({ "prefix": "mon_status" })).ok()?["monmap"];
        map["created"].as_str().filter(|_| map["epoch"].as_u64() > Some(0)).map(Into::into)
    }

    /// The same, from the disk of a monitor that is not running.
    pub fn stored_creation_time(&self) -> io::Result<Option<String>> {
        let versions = self.run(&format!("{MONITOR_TOOL} list monmap"))?;
        if !String::from_utf8_lossy(&versions).split_whitespace().any(|it| it == "1") {
            return Ok(None);
        }
        self.run(&format!("{MONITOR_TOOL} get monmap 1 out monmap.first"))?;
        let map = self.run("env TZ=UTC monmaptool --print monmap.first")?;
        let map = String::from_utf8_lossy(&map);
        Ok(map.lines().find_map(|line| line.strip_prefix("created ")).map(Into::into))
    }

    /// Since the monitor started.
    pub fn monitor_counter(&self, logger: &str, name: &str) -> Option<u64> {
        let request = json!({ "prefix": "perf dump", "logger": logger });
        self.ask::<Value>("mon", request).ok()?[logger][name].as_u64()
    }

    /// Changes an option of a running daemon, until that ends.
    pub fn set(&self, daemon: &str, option: &str, value: u64) -> io::Result<()> {
        let request = json!({ "prefix": "config set", "var": option, "val": [value.to_string()] });
        let answer = self.ask::<Value>(daemon, request)?;
        answer.get("success").map(drop).ok_or_else(|| io::Error::other(answer.to_string()))
    }

    pub fn has_gateway(&self) -> bool {
        self.ask::<Value>("gateway", json!({ "prefix": "version" })).is_ok()
    }

    /// The epoch of the newest map that the OSD has, if it has been marked up.
    pub fn osd_epoch(&self) -> Option<u64> {
        let status = self.ask::<Value>("osd", json!({ "prefix": "status" })).ok()?;
        status["newest_map"].as_u64().filter(|_| status["state"] == "active")
    }

    /// How many bytes of its file the OSD uses, and how many that has.
    pub fn usage(&self) -> Option<(u64, u64)> {
        let request = json!({ "prefix": "perf dump", "logger": "osd" });
        let counters = &self.ask::<Value>("osd", request).ok()?["osd"];
        counters["stat_bytes_used"].as_u64().zip(counters["stat_bytes"].as_u64())
    }

    /// Each of the OSD's placement groups by its ID, with a state such as `Started/Primary/Active/Clean`.
    pub fn placement_groups(&self) -> Option<Vec<(String, String)>> {
        let history = self.ask::<Value>("osd", json!({ "prefix": "dump_pgstate_history" })).ok()?;
        let group =
            |it: &Value| Some((it["pg"].as_str()?.into(), it["currently"].as_str()?.into()));
        history["pgs"].as_array()?.iter().map(group).collect()
    }

    /// Only the group's primary answers.
    pub fn query(&self, placement_group: &str) -> Option<GroupQuery> {
        self.ask("osd", json!({ "prefix": "query", "pgid": placement_group })).ok()
    }

    /// Makes one overdue, by dating the last back. Returns what the group's primary says then.
    pub fn order_deep_scrub(&self, placement_group: &str) -> Option<GroupQuery> {
        for command in ["deep_scrub", "scrub"] {
            self.ask::<Value>("osd", json!({ "prefix": command, "pgid": placement_group })).ok()?;
        }
        self.query(placement_group)
    }

    fn ask<T: DeserializeOwned>(&self, daemon: &str, mut request: Value) -> io::Result<T> {
        request["format"] = "json".into();
        let folder = File::open(&self.folder)?;
        let short_path = format!("/proc/self/fd/{}/{daemon}.asok", folder.as_raw_fd());
        let mut socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        // This also limits the wait for a place in a stalled daemon's backlog.
        socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
        socket.connect(&SockAddr::unix(short_path)?)?;
        socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        socket.write_all(format!("{request}\0").as_bytes())?;
        let (mut length, mut answer) = ([0; 4], Vec::new());
        socket.read_exact(&mut length)?;
        socket.take(u32::from_be_bytes(length).into()).read_to_end(&mut answer)?;
        Ok(serde_json::from_slice(&answer)?)
    }
}
