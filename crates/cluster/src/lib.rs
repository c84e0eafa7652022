//! A sweep's servers. [`store`] runs a node of the store, on any machine. A [`Cluster`] is three of
//! those and three NATS servers on this one, each with its own loopback address and its own folder.

mod nats;
mod process;
pub mod store;

use std::fs;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidelock_untrusted::{Directory, private};

pub use crate::process::{Machine, Process};
use crate::store::{Access, GATEWAY_PORT, Node, NodeOptions};

pub const NODES: usize = 3;
pub const BUCKET: &str = "tidelock";

const PLAN: &str = "cluster.json";
const START_TIMEOUT: Duration = Duration::from_secs(600);
/// The most that each node stores. Its file is sparse.
const DISK_GIB: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Server {
    Queue(usize),
    Store(usize),
}

pub struct Cluster {
    folder: PathBuf,
    plan: Plan,
    machines: Vec<Machine>,
}

/// Drawn when the folder is new, and kept there.
#[derive(Serialize, Deserialize)]
struct Plan {
    /// The two middle bytes of every address, so that clusters never compete for a port.
    network: [u8; 2],
    queue_token: String,
    store_secret: String,
}

impl Cluster {
    /// Starts nothing. `folder` must be empty, or have held a cluster before, which it gives again.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let read = |folder: &Directory| -> io::Result<Plan> {
            Ok(serde_json::from_slice(&folder.read(PLAN)?)?)
        };
        let directory = private::folder(folder, |folder| read(folder).is_ok())?;
        let folder = folder.canonicalize()?;
        if !folder.join(PLAN).exists() {
            let [high, low] = random()?;
            let plan = Plan {
                network: [high.clamp(1, 254), low],
                queue_token: secret()?,
                store_secret: secret()?,
            };
            private::write(&folder.join(PLAN), serde_json::to_string(&plan)?)?;
        }
        let plan = read(&directory)?;
        Ok(Self { folder, plan, machines: Vec::new() }.with_store_nodes(NODES))
    }

    /// The queue stays on the first three machines.
    pub fn with_store_nodes(self, count: usize) -> Self {
        let [high, low] = self.plan.network;
        let address = |node: usize| Ipv4Addr::new(127, high, low, node as u8 + 1);
        let machine = |node| Machine { address: address(node), namespace: None };
        Self { machines: (0..count).map(machine).collect(), ..self }
    }

    /// In place of loopback, so that the servers can be cut off from each other.
    pub fn on(self, machines: [Machine; NODES]) -> Self {
        Self { machines: machines.into(), ..self }
    }

    pub fn servers(&self) -> impl Iterator<Item = Server> + use<> {
        (0..NODES).map(Server::Queue).chain((0..self.machines.len()).map(Server::Store))
    }

    /// Returns when the bucket can be used. The store's nodes are threads of this process.
    pub fn start_within_this_process(&self) -> io::Result<Vec<Process>> {
        let options =
            NodeOptions { disk_bytes: DISK_GIB << 30, is_frugal: true, ..NodeOptions::default() };
        for index in 0..self.machines.len() {
            let disk = self.disk(Server::Store(index));
            let log =
                fs::File::options().create(true).append(true).open(disk.with_extension("log"))?;
            let log = move |line: &str| _ = writeln!(&log, "{line}");
            let node = Node::open(self.store(), index, &disk, options.clone(), log)?;
            std::thread::spawn(|| node.serve());
        }
        // After a power cut NATS may never agree on its old logs, and a submitter can fill it again.
        (0..NODES).for_each(|node| _ = fs::remove_dir_all(self.disk(Server::Queue(node))));
        let queue = (0..NODES).map(|node| nats::start(self, node));
        let mut queue: Vec<_> = queue.collect::<io::Result<_>>()?;
        self.wait_until_ready(&mut queue.iter_mut().collect::<Vec<_>>()).map(|()| queue)
    }

    /// Returns when the bucket can be used. Each server is a process, as [`start`](Self::start) says.
    pub fn start_all(&self, tidelock: &Path) -> io::Result<Vec<(Server, Process)>> {
        let started = self.servers().map(|server| Ok((server, self.start(server, tidelock)?)));
        let mut started: Vec<_> = started.collect::<io::Result<_>>()?;
        self.wait_until_ready(&mut started.iter_mut().map(|it| &mut it.1).collect::<Vec<_>>())?;
        Ok(started)
    }

    /// A node of the store is `tidelock store serve`, as on a real machine.
    pub fn start(&self, server: Server, tidelock: &Path) -> io::Result<Process> {
        let index = match server {
            Server::Queue(node) => return nats::start(self, node),
            Server::Store(index) => index,
        };
        let (disk, machine) = (self.disk(server), &self.machines[index]);
        let plan = disk.with_extension("json");
        self.store().write(&plan)?;
        machine.start(tidelock, &disk.with_extension("log"), |command| {
            command.args(["store", "serve"]).arg(plan).arg(&disk).arg("--frugal");
            command
                .args([format!("--address={}", machine.address), format!("--size-gib={DISK_GIB}")])
        })
    }

    fn wait_until_ready(&self, processes: &mut [&mut Process]) -> io::Result<()> {
        let give_up = Instant::now() + START_TIMEOUT;
        let listens = |server| TcpStream::connect(self.address(server)).is_ok();
        while !(self.store().is_ready() && self.servers().all(listens)) {
            processes.iter_mut().try_for_each(|process| process.check())?;
            if Instant::now() > give_up {
                let logs = self.folder.display();
                return Err(io::Error::other(format!("it didn't start; see the logs in {logs}")));
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    pub fn store(&self) -> store::Plan {
        let nodes = self.machines.iter().map(|machine| machine.address).collect();
        store::Plan { nodes, secret: self.plan.store_secret.clone() }
    }

    /// All that the server stores.
    pub fn disk(&self, server: Server) -> PathBuf {
        self.folder.join(match server {
            Server::Queue(node) => format!("queue{node}"),
            Server::Store(node) => format!("store{node}"),
        })
    }

    /// Where clients reach it.
    pub fn address(&self, server: Server) -> SocketAddrV4 {
        match server {
            Server::Queue(node) => self.socket(node, nats::CLIENT_PORT),
            Server::Store(node) => self.socket(node, GATEWAY_PORT),
        }
    }

    /// The argument of `--queue`.
    pub fn queue(&self) -> String {
        let urls = (0..NODES).map(|node| format!("nats://{}", self.address(Server::Queue(node))));
        urls.collect::<Vec<_>>().join(",")
    }

    /// What a client needs in its environment.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        let token = ("NATS_TOKEN", self.plan.queue_token.clone());
        self.store().variables(Access::Write, "http").into_iter().chain([token]).collect()
    }

    /// Writes [`variables`](Self::variables) for a shell to read, and returns the file's path.
    pub fn write_variables(&self) -> io::Result<PathBuf> {
        let lines = self.variables().into_iter().map(|(name, it)| format!("export {name}={it}\n"));
        let path = self.folder.join("environment");
        private::write(&path, lines.collect::<String>()).map(|()| path)
    }

    fn socket(&self, node: usize, port: u16) -> SocketAddrV4 {
        SocketAddrV4::new(self.machines[node].address, port)
    }
}

fn random<const BYTES: usize>() -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).map(|()| bytes).map_err(|error| io::Error::other(error.to_string()))
}

fn secret() -> io::Result<String> {
    Ok(hexadecimal(&random::<32>()?))
}

fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
