//! A whole fleet on one machine, in one folder: what `tidelock cluster` and the tests start. Each
//! server has a loopback address of its own, and so counts as a machine.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidelock_untrusted::{Directory, invalid, private};

use crate::listener::LISTENING;
use crate::{Layout, Plan, Process, Role, Server, plan_file, write_plans};

const PLANS: &str = "plans";
const OWNERS_PLAN: &str = "fleet.json";
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One process of a local fleet. Each role is numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Keeper(usize),
    Shelf(usize),
    Worker(usize),
}

pub struct LocalFleet {
    folder: PathBuf,
    /// Locked, so that the fleet isn't started twice.
    _directory: Directory,
    pub keepers: Vec<Server>,
    pub shelves: Vec<Server>,
}

impl LocalFleet {
    /// Starts nothing. An empty `folder` gets a fleet of `layout`, and any other keeps the one it has.
    pub fn open(folder: &Path, layout: &Layout) -> io::Result<Self> {
        let directory = private::folder(folder, |folder| folder.directory(PLANS).is_ok())?;
        directory
            .as_file()
            .try_lock()
            .map_err(|_| invalid("a cluster is running there already"))?;
        let folder = folder.canonicalize()?;
        let (plans, shared) = (folder.join(PLANS), folder.join(OWNERS_PLAN));
        let is_planned = plans.join(crate::planner::AUTHORITY_FILE).exists();
        let unchanged = Layout::default();
        write_plans(&plans, if is_planned { &unchanged } else { layout })?;
        private::write(&shared, std::fs::read(plan_file(&plans, Role::Owner, ""))?)?;
        let Plan { keepers, shelves, .. } = Plan::read(&shared)?;
        Ok(Self { folder, _directory: directory, keepers, shelves })
    }

    /// Returns a layout with servers on 127.X.Y.1, 127.X.Y.2 and so on, in a [network of its own](Self::loopback_network).
    pub fn loopback_layout(keepers: usize, shelves: usize) -> io::Result<Layout> {
        let network = Self::loopback_network()?;
        let site = |host| format!("{network}.{host}").parse().expect("it has no name");
        let sites = |count| (1..=count).map(site).collect();
        Ok(Layout { keepers: sites(keepers), shelves: sites(shelves), ..Layout::default() })
    }

    /// Returns `127.X.Y`, which nobody else is given while this process lives.
    pub fn loopback_network() -> io::Result<String> {
        Self::claim(|| format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(..)))
    }

    /// Draws names until one is free, and holds that one for as long as this process lives. A claim is an
    /// abstract socket, so it has the same scope as the loopback's addresses and ports: one network namespace.
    pub fn claim(mut draw: impl FnMut() -> String) -> io::Result<String> {
        loop {
            let name = draw();
            match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
                "tidelock {name}"
            ))?) {
                Ok(socket) => {
                    std::mem::forget(socket);
                    return Ok(name);
                }
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub fn servers(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.keepers.len()).map(Node::Keeper).chain((0..self.shelves.len()).map(Node::Shelf))
    }

    /// The folder that `tidelock fleet plan` takes.
    pub fn plans(&self) -> PathBuf {
        self.folder.join(PLANS)
    }

    pub fn owners_plan(&self) -> PathBuf {
        self.folder.join(OWNERS_PLAN)
    }

    pub fn plan(&self, node: Node) -> PathBuf {
        let (role, name) = match node {
            Node::Keeper(index) => (Role::Keeper, &*self.keepers[index].name),
            Node::Shelf(index) => (Role::Shelf, &*self.shelves[index].name),
            Node::Worker(_) => (Role::Worker, ""),
        };
        plan_file(&self.plans(), role, name)
    }

    /// All that `node` stores.
    pub fn disk(&self, node: Node) -> PathBuf {
        self.folder.join(node.to_string())
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.disk(node).with_extension("log")
    }

    /// Returns when the server `node` says that it has its port, after the first `earlier_bytes` of its log.
    /// An answer at its address doesn't show that, as it may come from a copy of this fleet.
    pub async fn until_listening(&self, node: Node, earlier_bytes: u64) -> io::Result<()> {
        let (mut log, mut news) = (File::open(self.log(node))?, Vec::new());
        log.seek(SeekFrom::Start(earlier_bytes))?;
        while memchr::memmem::find(&news, LISTENING.as_bytes()).is_none() {
            tokio::time::sleep(POLL_INTERVAL).await;
            log.read_to_end(&mut news)?;
        }
        Ok(())
    }

    /// What follows `tidelock` in the command of `node`.
    pub fn arguments(&self, node: Node) -> Vec<PathBuf> {
        let (plan, disk) = (self.plan(node), self.disk(node));
        match node {
            Node::Keeper(_) => vec!["fleet".into(), "keeper".into(), plan, disk],
            Node::Shelf(_) => vec!["fleet".into(), "shelf".into(), plan, disk],
            Node::Worker(_) => {
                vec!["worker".into(), "--fleet".into(), plan, "--cache".into(), disk]
            }
        }
    }

    /// Starts `node` as on a machine of its own, with further `options`.
    pub fn start(&self, node: Node, tidelock: &Path, options: &[&str]) -> io::Result<Process> {
        Process::start_group(tidelock, &self.log(node), |command| {
            command.args(self.arguments(node)).args(options)
        })
    }
}

impl Display for Node {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Keeper(index) => write!(out, "keeper{index}"),
            Self::Shelf(index) => write!(out, "shelf{index}"),
            Self::Worker(index) => write!(out, "worker{index}"),
        }
    }
}

#[test]
fn a_name_that_is_claimed_is_not_given_again() {
    let names = [0, 1].map(|number| format!("test {} {number}", fastrand::u64(..)));
    let claim = || {
        let mut drawn = names.iter().cloned();
        LocalFleet::claim(|| drawn.next().unwrap()).unwrap()
    };
    assert_eq!([claim(), claim()], names);
}
