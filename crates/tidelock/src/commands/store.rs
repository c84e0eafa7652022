use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use tidelock_cluster::store::{Access, Condition, Node, NodeOptions, Plan};

use crate::error::{Error, Exit, Result};
use crate::output::{conclude, note, require_vacant};

/// Run an S3 store for sweeps on three or more machines, with Debian's Ceph
#[derive(clap::Subcommand)]
#[command(after_help = "\
Example:
  tidelock store plan store.json 10.0.0.1 10.0.0.2 10.0.0.3        # and copy it to all three
  tidelock store serve store.json /var/lib/tidelock --address 10.0.0.1 --size-gib 900
  tidelock store variables store.json > environment")]
pub enum StoreCommand {
    /// Write a new store's plan: its nodes, and the secret from which all its keys follow
    Plan {
        /// The file, which must not exist
        plan: PathBuf,
        /// From three to nine nodes
        #[arg(value_name = "ADDRESS", required = true, num_args = 3..=9)]
        nodes: Vec<Ipv4Addr>,
    },
    Serve(Serve),
    /// Print what each node is doing. Exits with 1 unless all serve, and all copies are there
    Status {
        /// The file that `store plan` wrote
        plan: PathBuf,
    },
    /// Print the variables that a client of the bucket s3://tidelock needs
    Variables {
        /// The file that `store plan` wrote
        plan: PathBuf,
        // Such a key can't damage the store. Off because workers and sweeps must write. Turn it on
        // for those who only read. Gain not measured. See journal/bugs/reader-key-writes.md.
        /// With a key that can't write, for `results`, `fetch`, `report` and `verify`
        #[arg(long)]
        read_only: bool,
        // Clients then use HTTPS. Off because nodes serve plain HTTP unless they have a
        // certificate. Turn it on if they do. Gain not measured; no journal entry.
        /// For nodes that were given a certificate
        #[arg(long)]
        tls: bool,
    },
}

/// Run one node until stopped. Whatever its folder holds, it catches up before it votes or answers
#[derive(clap::Args)]
pub struct Serve {
    /// The file that `store plan` wrote
    plan: PathBuf,
    /// For the node's data and logs; empty at first
    folder: PathBuf,
    /// Which node of the plan this is
    #[arg(long)]
    address: Ipv4Addr,
    /// The size of the node's disk, which is full at 90%. It can be raised later, and never lowered
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 30))]
    size_gib: u64,
    // Encrypts clients' traffic. Off because you must supply the certificate. Turn it on unless the
    // network is trusted. Gain not measured, and no journal entry is about it; the figures of
    // journal/window.md were taken with TLS on.
    /// Serve HTTPS with this certificate
    #[arg(long, value_name = "PEM", requires = "key")]
    certificate: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "PEM", requires = "certificate")]
    key: Option<PathBuf>,
    // Gives Ceph fewer threads, and sets the OSD's memory target to 1 GiB in place of 4. Off
    // because a node normally has a machine to itself. Turn it on when nodes share one, as
    // `tidelock cluster` does. Gain not measured; no journal entry.
    /// Take fewer threads and less memory, for nodes that share a machine
    #[arg(long)]
    frugal: bool,
    // Gets a store going while a node is gone. Off because nothing can then show that this disk is
    // current, and an old one loses results. Turn it on for one start, if you know that the disk is
    // the latest. Gain not measured. See journal/store.md, and
    // journal/bugs/dead-node-not-replaced.md for a safer way.
    /// Don't wait for nodes that are away. If the folder is out of date, results are lost
    #[arg(long)]
    trust_disk: bool,
}

impl StoreCommand {
    pub fn execute(self) -> Result<Exit> {
        match self {
            Self::Plan { plan, nodes } => {
                if BTreeSet::from_iter(&nodes).len() < nodes.len() {
                    return Err(bad_input("each node needs an address of its own"));
                }
                require_vacant(&plan)?;
                Plan::new(nodes)?.write(&plan)?;
                Ok(Exit::Passed)
            }
            Self::Serve(serve) => serve.execute(),
            Self::Status { plan } => status(&read(&plan)?),
            Self::Variables { plan, read_only, tls } => {
                let access = if read_only { Access::Read } else { Access::Write };
                let variables = read(&plan)?.variables(access, if tls { "https" } else { "http" });
                conclude(
                    Exit::Passed,
                    variables.map(|(name, it)| format!("{name}={it}")).join("\n"),
                )
            }
        }
    }
}

impl Serve {
    fn execute(self) -> Result<Exit> {
        let (plan, address) = (read(&self.plan)?, self.address);
        let index = plan.nodes.iter().position(|&node| node == address);
        let index =
            index.ok_or_else(|| bad_input(format_args!("the plan has no node {address}")))?;
        let find = |path: PathBuf| path.canonicalize().map_err(|error| cannot_read(&path, error));
        let options = NodeOptions {
            disk_bytes: self.size_gib << 30,
            tls: self.certificate.map(find).transpose()?.zip(self.key.map(find).transpose()?),
            is_frugal: self.frugal,
            is_trusted: self.trust_disk,
        };
        let node = Node::open(plan, index, &self.folder, options, |line| note(line));
        node.map_err(|error| bad_input(format_args!("can't serve at {address}: {error}")))?.serve()
    }
}

fn status(plan: &Plan) -> Result<Exit> {
    let mut exit = Exit::Passed;
    let mut lines = Vec::new();
    for (address, health) in plan.nodes.iter().zip(plan.health()) {
        let used = match health.used_percent {
            Some(percent) => format!("{percent:>3}% used"),
            None if health.condition == Condition::Silent => String::new(),
            None => "  ?% used".into(),
        };
        let mut line = format!("{address:<15} {used:<10} {}", health.condition);
        if health.is_full() {
            line += "; it is full, so writes are refused; restart it with a larger --size-gib";
        }
        if health.is_full() || health.condition != Condition::Serving {
            exit = Exit::Failed;
        }
        lines.push(line);
    }
    conclude(exit, lines.join("\n"))
}

fn read(path: &Path) -> Result<Plan> {
    Plan::read(path).map_err(|error| cannot_read(path, error))
}

fn cannot_read(path: &Path, error: std::io::Error) -> Error {
    bad_input(format_args!("can't read {}: {error}", path.display()))
}

fn bad_input(problem: impl Display) -> Error {
    Error::new(Exit::BadInput, problem)
}
