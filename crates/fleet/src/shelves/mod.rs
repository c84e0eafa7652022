//! The client of a fleet's shelves. It learns from the keepers which there are, and then talks to the
//! shelves themselves.

mod placing;
mod wire;

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use tidelock_ledger::{
    BlobCopy, Body, ByteStream, Content, DeletionOrder, Error, Fact, Ledger, OnDamage, Result,
    Shelves, Stall, StallWatch, Topic,
};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::placing::place;
pub(crate) use self::wire::Wire;
use crate::{Client, Plan, Role, Server, audit};

/// A run is finished when its blob is on this many machines.
pub(crate) const COPIES: usize = 2;
/// The blob of a failing run gets one more, if there is a machine for it.
pub(crate) const PRECIOUS_COPIES: usize = 3;

/// How long `store` goes on trying while too few shelves take a blob.
const STORE_PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The list of shelves is fetched again when it is this old, and is not waited for any longer.
const LIST_AGE: Duration = Duration::from_secs(2);
/// How long a shelf that has failed us is the last choice.
const DISFAVOUR: Duration = Duration::from_secs(10);
/// A shelf that has failed us must answer a probe within this time before it is read from again.
const PROBE_PATIENCE: Duration = Duration::from_secs(1);

/// A shelf as the elected keeper lists it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub server: Server,
    pub is_retired: bool,
    /// Whether it answered the keeper just now, and had room.
    pub is_open: bool,
}

pub struct ShelfClient {
    wire: Wire,
    keepers: Client,
    role: Role,
    known: Mutex<Known>,
    writes: StallWatch,
    /// When the keepers were last asked for the list. Held while they are.
    asked_at: tokio::sync::Mutex<Option<Instant>>,
}

struct Known {
    list: Arc<[Listed]>,
    /// Those that the ledger was found to name.
    joined: HashMap<String, Server>,
    /// When each shelf last failed us, by name.
    failed_at: HashMap<String, Instant>,
    /// The shelves that have kept a reader waiting, with when each may next be probed.
    silent: HashMap<String, Instant>,
}

impl Known {
    fn server(&self, name: &str) -> Option<Server> {
        let listed = self.list.iter().map(|shelf| &shelf.server).find(|server| server.name == name);
        listed.or(self.joined.get(name)).cloned()
    }
}

impl ShelfClient {
    /// Sends nothing yet.
    pub fn new(plan: &Plan, keepers: Client) -> std::io::Result<Self> {
        let planned = |server| Listed { server, is_retired: false, is_open: true };
        let list = plan.shelves.iter().cloned().map(planned).collect();
        let (joined, failed_at, silent) = Default::default();
        let known = Known { list, joined, failed_at, silent }.into();
        let (wire, role) = (Wire::new(&plan.credentials)?, plan.member.role);
        Ok(Self {
            wire,
            keepers,
            role,
            known,
            writes: StallWatch::default(),
            asked_at: None.into(),
        })
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics while it is held")
    }

    /// The keepers' list, or the last one if they don't answer. A wrong list costs only time: the
    /// audit moves a copy that was written to a retired shelf.
    async fn list(&self) -> Arc<[Listed]> {
        let mut asked_at = self.asked_at.lock().await;
        if asked_at.is_none_or(|at| at.elapsed() > LIST_AGE) {
            if let Ok(Ok(list)) = timeout(LIST_AGE, audit::list(&self.keepers)).await {
                self.known().list = list.into();
            }
            *asked_at = Some(Instant::now());
        }
        self.known().list.clone()
    }

    /// The shelves to write to, the best first. Equals are shuffled, which spreads the load.
    async fn choices(&self) -> Vec<Server> {
        let mut list = self.list().await.to_vec();
        list.retain(|shelf| !shelf.is_retired);
        fastrand::shuffle(&mut list);
        let known = self.known();
        let has_failed =
            |name: &str| known.failed_at.get(name).is_some_and(|at| at.elapsed() < DISFAVOUR);
        list.sort_by_cached_key(|shelf| (!shelf.is_open, has_failed(&shelf.server.name)));
        list.into_iter().map(|shelf| shelf.server).collect()
    }

    /// A shelf that has joined since the plan is sought in the ledger, which can be read while no keeper is elected.
    async fn find(&self, name: &str) -> Result<Server> {
        if let Some(server) = self.known().server(name) {
            return Ok(server);
        }
        let ledger: Arc<dyn Ledger> = Arc::new(self.keepers.clone());
        let note = |fact: Fact| {
            if let Body::ShelfJoined { name, address } = fact.body
                && let Ok(address) = address.parse()
            {
                self.known().joined.insert(name.clone(), Server { name, address });
            }
        };
        ledger.follow(Topic::Fleet).on_damage(OnDamage::GoOn).catch_up(note).await?;
        self.known()
            .server(name)
            .ok_or_else(|| Error::Unavailable(format!("the keepers name no shelf {name}")))
    }

    /// Fails at once for a shelf that has kept a reader waiting, so that the next copy is tried. Now
    /// and then a caller probes it.
    async fn unless_silent(&self, shelf: &Server) -> Result<()> {
        match self.known().silent.get_mut(&shelf.name) {
            None => return Ok(()),
            Some(next) if Instant::now() < *next => return Err(wire::silent(shelf)),
            Some(next) => *next = Instant::now() + 2 * PROBE_PATIENCE,
        }
        self.wire.state(shelf, PROBE_PATIENCE).await?;
        self.known().silent.remove(&shelf.name);
        Ok(())
    }

    fn require(&self, roles: &[Role], deed: &str) -> Result<()> {
        let refusal = || Error::Refused(format!("the role {} may not {deed} a copy", self.role));
        if roles.contains(&self.role) { Ok(()) } else { Err(refusal()) }
    }
}

#[async_trait]
impl Shelves for ShelfClient {
    async fn store(&self, blob: Content, is_precious: bool) -> Result<Vec<BlobCopy>> {
        self.require(&[Role::Owner, Role::Worker, Role::Keeper], "store")?;
        let wanted = if is_precious { PRECIOUS_COPIES } else { COPIES };
        let (give_up, mut stored) = (Instant::now() + STORE_PATIENCE, Vec::<(Server, _)>::new());
        loop {
            let mut choices = self.choices().await;
            choices.retain(|shelf| stored.iter().all(|(has, _)| !has.shares_machine_with(shelf)));
            let counts = (COPIES - stored.len(), wanted - stored.len());
            let put = |shelf, progress| self.wire.put(shelf, &blob, progress);
            let placed = place(&choices, counts, blob.bytes, put).await;
            let failures =
                placed.passed_over.iter().map(|shelf| (shelf.name.clone(), Instant::now()));
            self.known().failed_at.extend(failures);
            stored.extend(placed.copies.into_iter().map(|(shelf, copy)| (shelf.clone(), copy)));
            if stored.len() >= COPIES {
                self.writes.succeeded();
                return Ok(stored.into_iter().map(|(_, copy)| copy).collect());
            }
            let causes: String = placed.errors.iter().map(|error| format!("; {error}")).collect();
            let problem = format!("fewer than {COPIES} machines' shelves take a run{causes}");
            self.writes.failed(problem.clone());
            if Instant::now() > give_up {
                return Err(Error::Unavailable(problem));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn stall(&self) -> Option<Stall> {
        self.writes.stall()
    }

    async fn read(&self, copy: &BlobCopy, range: Option<Range<u64>>) -> Result<ByteStream> {
        let shelf = self.find(&copy.shelf).await?;
        self.unless_silent(&shelf).await?;
        let asked_at = Instant::now();
        let read = self.wire.get(&shelf, copy, range).await;
        if matches!(read, Err(Error::Unavailable(_))) && asked_at.elapsed() > PROBE_PATIENCE {
            self.known().silent.insert(shelf.name, Instant::now() + PROBE_PATIENCE);
        }
        read
    }

    async fn delete(&self, order: &DeletionOrder) -> Result<()> {
        self.require(&[Role::Keeper], "delete")?;
        self.wire.delete(&self.find(&order.copy().shelf).await?, order.copy()).await
    }
}
