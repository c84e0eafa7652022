//! One of a node's daemons, which is started again if it is stranded: left without a monitor, although
//! the monitors have a quorum.
//!
//! Ceph's client chooses a monitor as soon as that has authenticated it, but times it out only once the
//! rest of their handshake is over. If the monitor falls silent in between, the client dials it for
//! ever, and no option or command makes it choose again.
//!
//! To the gate that is a pause like any other, so a wrong decision here costs time and nothing else.
//! But the OSD must come back with the disk that it had: a backup put in its place must pass the gate.

use std::collections::{BTreeMap, BTreeSet};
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
    connections: Connections,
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
        let connections = Connections::default();
        Ok(Self { program, process, arguments, doubts: 0, connections, disk, is_reopening: false })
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
        let mut is_short = || {
            let clients = self.monitor_clients(&process)?;
            Ok::<_, io::Error>(clients > 0 && !self.connections.has(clients, &process, quorum)?)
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

/// The monitor at the other end of each of a process's sockets, by the socket's name in `/proc`.
#[derive(Default)]
struct Connections(BTreeMap<PathBuf, Ipv4Addr>);

impl Connections {
    /// Whether `process` has `count` connections to the monitors at these addresses. Linux's table of
    /// sockets is the whole machine's, and can take seconds to read. Ceph closes a socket whose connection
    /// has ended, so the table is read only if too few are left of those that it showed the last time.
    fn has(&mut self, count: usize, process: &Path, monitors: &[Ipv4Addr]) -> io::Result<bool> {
        let files = fs::read_dir(process.join("fd"))?.flatten();
        let files: BTreeSet<_> = files.filter_map(|it| fs::read_link(it.path()).ok()).collect();
        let are_enough = |known: &Self| {
            let open = known.0.iter().filter(|(socket, _)| files.contains(*socket));
            open.filter(|(_, peer)| monitors.contains(peer)).count() >= count
        };
        if !are_enough(self) {
            let table = fs::read_to_string(process.join("net/tcp"))?;
            self.0 = table.lines().filter_map(connection_to_monitor).collect();
        }
        Ok(are_enough(self))
    }
}

fn connection_to_monitor(line: &str) -> Option<(PathBuf, Ipv4Addr)> {
    const ESTABLISHED: &str = "01";
    let mut fields = line.split_whitespace();
    let (address, port) = fields.nth(2)?.split_once(':')?;
    if u16::from_str_radix(port, 16) != Ok(MONITOR_PORT) || fields.next()? != ESTABLISHED {
        return None;
    }
    let address = u32::from_str_radix(address, 16).ok()?.to_ne_bytes();
    Some((format!("socket:[{}]", fields.nth(5)?).into(), address.into()))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn the_table_of_sockets_is_not_read_while_the_known_connections_last() {
        let [high, low, host] = crate::random().unwrap();
        let monitor = Ipv4Addr::new(127, high, low, host % 254 + 1);
        let _listener = TcpListener::bind((monitor, MONITOR_PORT)).unwrap();
        let client = TcpStream::connect((monitor, MONITOR_PORT)).unwrap();
        let (ours, without_table) = (Path::new("/proc/self"), tempfile::tempdir().unwrap());
        symlink(ours.join("fd"), without_table.path().join("fd")).unwrap();
        let mut connections = Connections::default();
        let mut has =
            |count, process, monitor| connections.has(count, process, &[monitor]).unwrap();
        // A read can skip a line while other sockets come and go.
        assert!((0..LOOKS).any(|_| has(1, ours, monitor)));
        assert!(has(1, without_table.path(), monitor));
        assert!(!has(1, ours, Ipv4Addr::BROADCAST) && !has(2, ours, monitor));
        drop(client);
        assert!(!has(1, ours, monitor));
    }
}
