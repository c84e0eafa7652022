//! A shelf: one machine's disk, on which others store, read and delete files by name. It turns to
//! another shelf only at a keeper's order, and vouches for nothing but that a write which it confirms is synced.

mod copies;
mod folder;
mod mending;
mod revocations;
mod routes;
mod tampering;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tidelock_ledger::{Error, Topic, blocking};
use tokio::net::TcpListener;
use tracing::warn;

use self::copies::Copies;
pub(crate) use self::copies::PIECE_BYTES;
use self::folder::Folder;
pub(crate) use self::mending::{Fetch, Loan, STEP};
use self::revocations::Revocations;
pub(crate) use self::routes::{FETCH, HASH, LEND, LIST, LIST_READABLE, MISSING, SIZES, UNREADABLE};
use crate::disk::Disk;
use crate::shelves::Wire;
use crate::{Address, Client, Plan, Role, audit, listener, random_hex};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(20);

pub struct Options {
    /// With less room on its file system, the shelf refuses writes.
    pub keep_free_bytes: u64,
    /// In place of the plan's address, if that is not one of this machine's own.
    pub listen: Option<SocketAddr>,
}

/// What a shelf serves at `/state`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub name: String,
    /// Drawn at each start, since the disk may then be another. It also changes when somebody tampers with a copy.
    pub start: String,
    pub free_bytes: u64,
    pub has_room: bool,
    /// Why its disk takes no writes. It then has no room either.
    #[serde(default)]
    pub disk_problem: Option<String>,
    /// Whether somebody could tamper with a copy unnoticed.
    #[serde(default)]
    pub is_unwatched: bool,
    /// Whether it turns all clients away, since it hasn't lately heard the revocations.
    #[serde(default)]
    pub lacks_revocations: bool,
    /// That of its machine, by which it judges clients' certificates.
    #[serde(default)]
    pub date: Option<SystemTime>,
}

pub struct Shelf {
    shared: Arc<Shared>,
    listener: TcpListener,
    tls: rustls::ServerConfig,
    keepers: Client,
    /// A client of its own, since a keeper of an earlier version refuses a shelf's receipts.
    witness: Client,
    address: Address,
}

/// What the routes use.
struct Shared {
    name: String,
    start: String,
    copies: Arc<Copies>,
    disk: Disk,
    loans: mending::Loans,
    revocations: Revocations,
    /// To the other shelves.
    wire: Wire,
    keep_free_bytes: u64,
}

impl Shelf {
    /// Takes the folder and the port. An error is the user's to mend.
    pub async fn start(plan: &Plan, folder: &Path, options: &Options) -> io::Result<Self> {
        let server = plan.own_server(Role::Shelf)?.clone();
        let (keepers, tls) = (Client::new(plan)?, plan.credentials.server_config()?);
        let folder = Folder::open(folder, plan)?;
        let witness = Client::new(plan)?.with_receipts_in(folder.path.join(folder::RECEIPTS));
        let shared = Arc::new(Shared {
            name: server.name,
            start: random_hex::<8>()?,
            disk: Disk::new(&folder.path, folder.written_folders()),
            copies: Copies::new(folder),
            loans: Default::default(),
            revocations: Revocations::default(),
            wire: Wire::new(&plan.credentials)?,
            keep_free_bytes: options.keep_free_bytes,
        });
        let listener = listener::bind(&server.address, options.listen).await?;
        Ok(Self { shared, listener, tls, keepers, witness, address: server.address })
    }

    /// Returns only if the folder has been changed, or can't be synced.
    pub async fn serve(self) -> io::Error {
        let Self { shared, listener, tls, keepers, witness, address } = self;
        let watching = async {
            let copies = shared.copies.clone();
            if let Err(error) = blocking(move || copies.folder.sync()).await {
                return error;
            }
            loop {
                tokio::time::sleep(WATCH_INTERVAL).await;
                if let Err(error) = shared.copies.folder.check() {
                    return error;
                }
            }
        };
        let revocations = &shared.revocations;
        let routes = revocations.guard(routes::all(shared.clone()));
        tokio::select! {
            never = listener::serve(listener, tls, revocations.gate.clone(), routes, None) => match never {},
            never = revocations.follow(&keepers) => match never {},
            never = announce(keepers.clone(), address) => match never {},
            never = keep_receipts(&witness, Topic::Deletions) => match never {},
            never = keep_receipts(&witness, Topic::Retentions) => match never {},
            never = shared.disk.keep_trying() => match never {},
            error = watching => error,
        }
    }
}

/// Tells the keepers of this shelf again and again, since their ledger may go back.
async fn announce(keepers: Client, address: Address) -> Infallible {
    loop {
        let joined = audit::join(&keepers, &address).await;
        let pause = joined.inspect_err(|error| warn!(%error, "can't join the fleet yet"));
        tokio::time::sleep(pause.map_or(ANNOUNCE_INTERVAL / 10, |()| ANNOUNCE_INTERVAL)).await;
    }
}

/// Keeps a receipt for every fact of `topic`, so that keepers which go back to backups bring back no deleted store, and
/// go by no old retention.
async fn keep_receipts(keepers: &Client, topic: Topic) -> Infallible {
    loop {
        if let Err(Error::Refused(_)) = keepers.keep_receipts_for(topic).await {
            tokio::time::sleep(ANNOUNCE_INTERVAL).await;
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

impl Shared {
    /// Blocks.
    fn state(&self) -> State {
        let (free_bytes, disk_problem) = match self.disk.free_bytes() {
            Ok(free_bytes) => (free_bytes, self.disk.problem()),
            Err(error) => (0, Some(error.to_string())),
        };
        let has_room = free_bytes > self.keep_free_bytes && disk_problem.is_none();
        let (name, start) =
            (self.name.clone(), format!("{}-{}", self.start, self.copies.tampering.count()));
        let is_unwatched = self.copies.tampering.is_blind();
        let (lacks_revocations, date) = (!self.revocations.are_known(), Some(SystemTime::now()));
        State {
            name,
            start,
            free_bytes,
            has_room,
            disk_problem,
            is_unwatched,
            lacks_revocations,
            date,
        }
    }
}
