//! One of a node's daemons, which is started again if it is stranded: left without a monitor, although
//! the monitors have a quorum.
//!
//! Ceph's client chooses a monitor as soon as that has authenticated it, but times it out only once the
//! rest of their handshake is over. If the monitor falls silent in between, the client dials it for
//! ever, and no option or command makes it choose again.
//!
//! To the gate that is a pause like any other, so a wrong decision here costs time and nothing else.
//! But the OSD must come back with the disk that it had: a backup put in its place must pass the gate.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use super::ceph::Ceph;
use super::disk::{self, Disk};
use super::plan::MONITOR_PORT;
use super::stamp;
use crate::Process;

pub const LOOK_PERIOD: Duration = Duration::from_secs(4);
/// So many looks in a row take longer than a sound client does to give up on a silent monitor.
const LOOKS: u32 = 4;
const OSD: &str = "ceph-osd";

pub struct Daemon {
    pub program: &'static str,
    pub process: Process,
    arguments: String,
    /// How many looks in a row have found it stranded.
    doubts: u32,
    /// That with which an OSD passed the gate, unless the system can't watch it.
    disk: Option<Disk>,
    /// Whether it has started again, and may still be reading its disk in.
    is_reopening: bool,
}

impl Daemon {
    pub fn start(
        ceph: &Ceph,
        program: &'static str,
        arguments: String,
        disk: Option<Disk>,
    ) -> io::Result<Self> {
        let process = ceph.start(program, &arguments, disk.as_ref())?;
        Ok(Self { program, process, arguments, doubts: 0, disk, is_reopening: false })
    }

    /// Fails if it has ended, or may have a disk that hasn't passed the gate.
    pub fn check(&mut self) -> io::Result<()> {
        if self.disk.is_some() {
            stamp::resume_stamper(self.process.child.id());
        }
        // The disk comes last, since it may be why the OSD has just ended.
        let is_running = self.process.check();
        self.disk.as_mut().map_or(Ok(()), Disk::check).and(is_running)
    }

    /// Takes one more look. `quorum` is empty if there is none.
    pub fn is_stranded(&mut self, quorum: &[Ipv4Addr]) -> bool {
        let process = PathBuf::from(format!("/proc/{}", self.process.child.id()));
        let is_short = || {
            let clients = self.monitor_clients(&process)?;
            Ok::<_, io::Error>(clients > 0 && connections(&process, quorum)? < clients)
        };
        let is_in_doubt = !quorum.is_empty() && is_short().unwrap_or(false);
        self.doubts = if is_in_doubt { self.doubts + 1 } else { 0 };
        self.doubts >= LOOKS
    }

    pub fn restart(&mut self, ceph: &Ceph) -> io::Result<()> {
        self.doubts = 0;
        self.process.child.kill().and_then(|()| self.process.child.wait())?;
        if self.program == OSD {
            self.disk.as_mut().ok_or_else(disk::changed)?.reserve()?;
            self.is_reopening = true;
        }
        self.process = ceph.start(self.program, &self.arguments, self.disk.as_ref())?;
        Ok(())
    }

    /// Lets others read the disk again, once the OSD that started again is up.
    pub fn finish_restart(&mut self, ceph: &Ceph) -> io::Result<()> {
        if self.is_reopening && ceph.osd_epoch().is_some() {
            self.disk.iter().try_for_each(Disk::admit_readers)?;
            self.is_reopening = false;
        }
        Ok(())
    }

    /// How many connections to monitors it should have. A daemon that is paused needs none, and nor does
    /// one that is still opening its disk: it has started no messenger yet.
    fn monitor_clients(&self, process: &Path) -> io::Result<usize> {
        let threads = fs::read_dir(process.join("task"))?.flatten();
        let stats = threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok());
        let is_running_messenger =
            |stat: &String| stat.contains("(ms_dispatch) ") && !stat.contains(") T ");
        let messengers = stats.filter(is_running_messenger).count();
        Ok(match self.program {
            "radosgw" => messengers,
            OSD => messengers.min(1),
            _ => 0,
        })
    }
}

/// How many connections a process has to the monitors at these addresses.
fn connections(process: &Path, monitors: &[Ipv4Addr]) -> io::Result<usize> {
    let files = fs::read_dir(process.join("fd"))?.flatten();
    let files: BTreeSet<_> = files.filter_map(|it| fs::read_link(it.path()).ok()).collect();
    let established =
        |it: &Ipv4Addr| format!(" {:08X}:{MONITOR_PORT:04X} 01 ", u32::from_ne_bytes(it.octets()));
    let peers: Vec<_> = monitors.iter().map(established).collect();
    let sockets = fs::read_to_string(process.join("net/tcp"))?;
    let to_monitors = sockets.lines().filter(|line| peers.iter().any(|peer| line.contains(peer)));
    let inodes = to_monitors.filter_map(|line| line.split_whitespace().nth(9));
    Ok(inodes.filter(|inode| files.contains(Path::new(&format!("socket:[{inode}]")))).count())
}
