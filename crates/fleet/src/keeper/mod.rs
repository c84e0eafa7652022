//! A keeper: one of the three or five servers that hold the ledger.
//!
//! Facts last because they are in a majority of the keepers' journals (`facts`). Stock etcd only
//! orders them and elects a keeper (`voter`, `election`), and never starts on an old folder. A keeper
//! that starts catches up with a cluster that runs, or else founds one with all the others on the
//! union of their journals (`decision`, `membership`).

mod apart;
mod clocks;
mod decision;
mod deletion;
#[cfg(test)]
mod deletion_model;
mod election;
mod etcd;
mod facts;
mod index;
mod inputs;
mod ledger;
mod membership;
mod merge;
#[cfg(test)]
mod model;
mod overruling;
mod peers;
mod read_only;
mod relay;
mod restoring;
mod revocations;
mod rights;
mod routes;
mod sponsor;
mod voter;
mod witness;

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tidelock_ledger::{Hash, Result};
use tidelock_untrusted::{Directory, invalid, private};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tracing::warn;

use self::apart::Apart;
use self::decision::{KeeperIndex, Phase, Report, Ticket};
pub(crate) use self::deletion::{FleetTime, Snapshot};
use self::election::Office;
pub use self::election::{Duty, MakeDuty, Standby, Term};
use self::facts::Facts;
pub(crate) use self::inputs::Inputs;
pub(crate) use self::ledger::OwnLedger;
use self::membership::Life;
use self::peers::Peers;
use self::revocations::Revocations;
use self::voter::Voter;
use crate::{KeeperSecrets, Plan, find_program, listener, wire};

#[derive(Default)]
pub struct Options {
    /// Keepers that aren't waited for, if they are silent or their disks have failed when a cluster must be founded.
    pub without: Vec<String>,
    /// Keepers whose skipped journals will never be merged.
    pub give_up: Vec<String>,
    /// In place of the plan's address.
    pub listen: Option<SocketAddr>,
    /// Of this Tidelock, for its status.
    pub version: &'static str,
}

/// What a keeper tells any member of the fleet about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub standing: Standing,
    /// In its own journal.
    pub facts: u64,
    #[serde(default)]
    pub journal_bytes: u64,
    /// Whether its disk has less room than a keeper needs to start.
    #[serde(default)]
    pub is_full: bool,
    /// Why its disk takes no writes.
    #[serde(default)]
    pub disk_problem: Option<String>,
    /// Why its last try to take part has failed, unless it votes by now.
    #[serde(default)]
    pub last_failure: Option<String>,
    /// Of its Tidelock. `None` if that is from before revocations.
    #[serde(default)]
    pub version: Option<String>,
    /// How often it has been elected since it started.
    #[serde(default)]
    pub elections: u64,
}

impl Status {
    pub fn is_well(&self) -> bool {
        self.standing.is_serving() && !self.is_full && self.disk_problem.is_none()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is reading its journal, or can't.
    Opening,
    /// No majority runs, and these keepers are needed to found a cluster.
    WaitingFor(Vec<String>),
    /// It can neither join nor found a cluster until its disk has room.
    OutOfRoom,
    /// Full disks keep the keepers from founding a cluster, and it answers reads meanwhile.
    ReadOnly,
    Joining,
    /// It is in a cluster, of which no majority answers.
    CutOff,
    Serving,
    Elected,
}

impl Standing {
    pub fn is_serving(&self) -> bool {
        matches!(self, Self::Serving | Self::Elected)
    }

    pub(crate) fn answers_reads(&self) -> bool {
        self.is_serving() || *self == Self::ReadOnly
    }
}

impl std::fmt::Display for Standing {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Opening => out.pad("opening its journal"),
            Self::WaitingFor(names) if names.is_empty() => out.pad("founding a cluster"),
            Self::WaitingFor(names) => out.pad(&format!("waiting for {}", names.join(", "))),
            Self::OutOfRoom => out.pad("waiting for room"),
            Self::ReadOnly => out.pad("answering only reads"),
            Self::Joining => out.pad("catching up"),
            Self::CutOff => out.pad("without a majority"),
            Self::Serving => out.pad("serving"),
            Self::Elected => out.pad("serving, elected"),
        }
    }
}

/// Runs a keeper until it is dropped. It fails only for what its owner must put right.
/// Call it on a thread that lasts, as etcd ends with the thread that has started it.
pub async fn serve(
    plan: &Plan,
    folder: &Path,
    options: Options,
    duties: Vec<MakeDuty>,
) -> io::Result<Infallible> {
    let peers = Peers::new(plan)?;
    let secrets =
        plan.keeper_secrets.clone().ok_or_else(|| invalid("the plan lacks a keeper's secrets"))?;
    let without = other_keepers(&peers, &options.without)?;
    if peers.all.len() - without.len() < peers.majority() {
        return Err(invalid(
            "--without can't skip a majority of the keepers, which may have facts that no other has",
        ));
    }
    let given_up = other_keepers(&peers, &options.give_up)?;
    let (etcd_program, tls) =
        (find_program("etcd", "etcd-server")?, plan.credentials.server_config()?);
    let folder = Folder::take(folder, &plan.fleet)?;
    let listener = listener::bind(&peers.all[peers.me].address, options.listen).await?;
    let mut etcd_address = listener.local_addr()?;
    etcd_address.set_port(
        etcd_address.port().checked_add(1).ok_or_else(|| invalid("etcd needs the next port"))?,
    );

    let apart = |duty| Ok((duty, Arc::new(Apart::new()?)));
    let duties = duties.into_iter().map(apart).collect::<io::Result<_>>()?;
    let keeper = Arc::new(Keeper {
        inputs: Inputs::new(&folder.path, &folder.label, peers.with_own_connections()),
        state: watch::Sender::new(State::Opening),
        office: watch::Sender::new(None),
        failure: watch::Sender::new(None),
        cannot_open: AtomicBool::new(false),
        overruled: Default::default(),
        revocations: Revocations::default(),
        relay: relay::Relay::new(&peers),
        elections: AtomicU64::new(0),
        version: options.version,
        authority: plan.credentials.authority_hash()?,
        peers,
        secrets,
        etcd_version: etcd::Version::of(&etcd_program)?,
        etcd_program,
        etcd_address,
        without,
        given_up,
        duties,
    });
    let routes = routes::all(&keeper);
    let (disk, (refusals, mut refused)) = (keeper.inputs.disk.clone(), mpsc::unbounded_channel());
    let journal = folder.path.join("journal");
    let life =
        Life { keeper: keeper.clone(), folder, journal, to_give_up: options.give_up, refusals };
    // A disk that hangs can block this thread, and the keeper must then still find that out and say so.
    let mut apart = JoinSet::new();
    let (clients, gate) = (Apart::for_clients()?, keeper.revocations.gate.clone());
    let serving =
        clients.run(listener::serve(listener, tls, gate, routes, Some(Handle::current())));
    apart.spawn(async { serving.await.expect("the listener has panicked") });
    apart.spawn(revocations::follow(keeper));
    apart.spawn(async move { disk.keep_trying().await });
    tokio::select! {
        Some(Err(failure)) = apart.join_next() => std::panic::resume_unwind(failure.into_panic()),
        never = life.run() => Ok(never),
        Some(refusal) = refused.recv() => Err(refusal),
    }
}

fn other_keepers(peers: &Peers, names: &[String]) -> io::Result<Vec<KeeperIndex>> {
    let others: Vec<_> = peers.others().collect();
    if let Some(unknown) =
        names.iter().find(|name| others.iter().all(|&other| peers.name(other) != *name))
    {
        return Err(invalid(format_args!(
            "`{unknown}` is none of the other keepers ({})",
            peers.names(&others)
        )));
    }
    Ok(others
        .into_iter()
        .filter(|&other| names.iter().any(|name| name == peers.name(other)))
        .collect())
}

/// A keeper's folder, locked. Any keeper's folder of the same fleet will do, however old.
struct Folder {
    path: PathBuf,
    /// The name of an empty file that says whose folder it is.
    label: String,
    lock: Option<Directory>,
}

impl Folder {
    fn take(path: &Path, fleet: &str) -> io::Result<Self> {
        let mut folder = Self {
            path: std::path::absolute(path)?,
            label: format!("keeper-of-{fleet}"),
            lock: None,
        };
        folder.take_again().map(|()| folder)
    }

    /// The folder may have been emptied or replaced since it was last taken.
    fn take_again(&mut self) -> io::Result<()> {
        self.lock = None;
        let directory = private::folder(&self.path, |folder| folder.file(&self.label).is_ok());
        let directory = directory.map_err(|error| match error.kind() {
            io::ErrorKind::DirectoryNotEmpty => {
                invalid("it is neither empty nor a keeper's folder of this fleet")
            }
            _ => error,
        })?;
        directory.as_file().try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => invalid("another keeper is running in that folder"),
            TryLockError::Error(error) => error,
        })?;
        crate::disk::require_lasting(directory.as_file())?;
        File::create(self.path.join(&self.label))?;
        directory.as_file().sync_all()?;
        self.lock = Some(directory);
        Ok(())
    }
}

/// All that a keeper's routes and its main loop share.
struct Keeper {
    peers: Peers,
    authority: Hash,
    secrets: KeeperSecrets,
    etcd_program: PathBuf,
    etcd_version: etcd::Version,
    etcd_address: SocketAddr,
    without: Vec<KeeperIndex>,
    /// These aren't waited for either, until they have been replaced.
    given_up: Vec<KeeperIndex>,
    duties: Vec<(MakeDuty, Arc<Apart>)>,
    inputs: Inputs,
    state: watch::Sender<State>,
    /// While it is elected.
    office: watch::Sender<Option<Arc<Office>>>,
    /// As [`Status::last_failure`].
    failure: watch::Sender<Option<String>>,
    /// Whether its last try to open its journal has failed.
    cannot_open: AtomicBool,
    /// A deletion that it is to drop before it opens its journal again.
    overruled: std::sync::Mutex<Option<bytes::Bytes>>,
    revocations: Revocations,
    relay: relay::Relay,
    /// As [`Status::elections`].
    elections: AtomicU64,
    version: &'static str,
}

#[derive(Clone)]
enum State {
    Opening,
    Waiting { facts: Arc<Facts>, ticket: Ticket, awaited: Vec<KeeperIndex>, is_read_only: bool },
    Joining(Arc<Facts>),
    Voting(Arc<Voter>),
}

impl State {
    fn facts(&self) -> Option<&Arc<Facts>> {
        match self {
            Self::Opening => None,
            Self::Waiting { facts, .. } | Self::Joining(facts) => Some(facts),
            Self::Voting(voter) => Some(&voter.facts),
        }
    }

    fn voter(&self) -> Option<&Arc<Voter>> {
        if let Self::Voting(voter) = self { Some(voter) } else { None }
    }
}

impl Keeper {
    fn name(&self) -> &str {
        self.peers.name(self.peers.me)
    }

    fn note_failure(&self, failure: String) {
        warn!("{failure}");
        self.failure.send_replace(Some(failure));
    }

    fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.secrets.receipt_key)
    }

    fn voter(&self) -> Result<Arc<Voter>> {
        let voter = self.state.borrow().voter().cloned();
        voter.ok_or_else(|| wire::unavailable(format_args!("it is {}", self.status().standing)))
    }

    fn report(&self) -> Report {
        let phase = match &*self.state.borrow() {
            State::Opening => Phase::Opening,
            State::Waiting { ticket, .. } => Phase::Waiting(*ticket),
            State::Joining(_) => Phase::Joining,
            State::Voting(voter) => {
                Phase::Voting { cluster: voter.cluster.clone(), is_serving: voter.is_serving() }
            }
        };
        let is_full = matches!(phase, Phase::Waiting(_)) && self.inputs.is_disk_full();
        let without = self.without.iter().copied().chain(self.unreplaced()).collect();
        Report { phase, without, is_full }
    }

    /// Whether its disk keeps it from taking part, and not for lack of room.
    fn has_failed_disk(&self) -> bool {
        let fails = self.inputs.disk.has_failed() && !self.inputs.is_disk_full();
        fails || self.cannot_open.load(Relaxed)
    }

    /// The keepers that are given up, and under whose names none has answered.
    fn unreplaced(&self) -> impl Iterator<Item = KeeperIndex> {
        self.given_up.iter().copied().filter(|&keeper| !self.peers.has_answered(keeper))
    }

    fn status(&self) -> Status {
        let state = self.state.borrow().clone();
        let is_elected = self.office.borrow().as_ref().is_some_and(|office| office.is_held());
        let standing = match &state {
            State::Opening => Standing::Opening,
            State::Waiting { is_read_only: true, .. } => Standing::ReadOnly,
            State::Waiting { awaited, .. } if awaited.is_empty() && self.inputs.is_disk_full() => {
                Standing::OutOfRoom
            }
            State::Waiting { awaited, .. } => Standing::WaitingFor(
                awaited.iter().map(|&keeper| self.peers.name(keeper).into()).collect(),
            ),
            State::Joining(_) => Standing::Joining,
            State::Voting(voter) if !voter.is_serving() => Standing::CutOff,
            State::Voting(_) if is_elected => Standing::Elected,
            State::Voting(_) => Standing::Serving,
        };
        Status {
            standing,
            facts: state.facts().map_or(0, |facts| facts.position().facts()),
            journal_bytes: state.facts().map_or(0, |facts| facts.journal_bytes()),
            is_full: self.inputs.is_disk_full(),
            disk_problem: self.inputs.disk.problem(),
            last_failure: self.failure.borrow().clone(),
            version: Some(self.version.into()),
            elections: self.elections.load(Relaxed),
        }
    }
}
