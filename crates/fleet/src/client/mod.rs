//! The keepers' client. It tries one keeper after another until one serves, keeps a receipt for
//! every fact that it is told, and offers those if the ledger turns out to lack any.

mod adoption;
mod ledger;
mod receipts;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};
use reqwest::header::{CONTENT_TYPE, HeaderValue};
use reqwest::{Method, RequestBuilder, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelock_ledger::{Error, Hash, Id, Result, blocking};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep};
use tracing::warn;

use self::adoption::Adoption;
use self::receipts::Receipts;
use crate::keeper::{Standing, Status};
use crate::shelves::Wire;
use crate::tls::Dialer;
use crate::wire::{self, Position, Restored, refused, unavailable};
use crate::{Certificate, Plan, Role, Server, locked};

/// How long a call is repeated while no keeper serves.
const PATIENCE: Duration = Duration::from_secs(60);
/// An outage is mentioned once it has lasted so long.
const QUIET_OUTAGE: Duration = Duration::from_secs(10);
const MAX_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// While a keeper works on a call, it is asked so often whether it still serves.
const PROBE_INTERVAL: Duration = Duration::from_millis(1500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A new client waits so long for the elected keeper, once another has answered.
const GREETING_GRACE: Duration = Duration::from_millis(250);
/// After no keeper has served a call, calls may be relayed for so long. The elected keeper is then
/// sought again.
const RELAY_TIME: Duration = Duration::from_secs(60);
/// For a call that waits for nothing, to a keeper that says that it serves.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Implements [`Ledger`](tidelock_ledger::Ledger). Its clones share their connections.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    receipts: Arc<Receipts>,
    adoption: Option<Arc<Adoption>>,
    patience: Duration,
    /// If set, it fails once the count of rollbacks is another.
    era: Option<u64>,
}

struct Shared {
    certificate: Certificate,
    dialer: Dialer,
    keepers: Vec<Server>,
    /// A worker's way to the shelves that mirror large inputs.
    mirrors: Option<Wire>,
    /// The keeper that served last. Calls to duties soon make this the elected one.
    favourite: AtomicUsize,
    /// Set once the keepers have been [greeted](Client::greet), or if there is no choice.
    greeted: OnceCell<()>,
    /// Until when keepers are asked to relay calls.
    relay_until: std::sync::Mutex<Instant>,
    /// For each keeper, when its last probe ended, and why it then didn't serve.
    probes: Vec<Mutex<(Instant, Option<String>)>>,
    /// Held while receipts are offered. For each batch of an offer that was cut short, it has how many
    /// lacking facts were reported, so that the next offer reports none twice.
    offering: Mutex<BTreeMap<Hash, u64>>,
    restored_facts: AtomicU64,
    /// How often the ledger was found to have gone back.
    rollbacks: AtomicU64,
    /// The clusters whose ledgers have answered since then. `None` stands for a keeper that doesn't say.
    foundings: std::sync::Mutex<BTreeSet<Option<HeaderValue>>>,
}

/// Why one keeper gave no answer.
enum Miss {
    Outage(Error),
    /// TLS has failed. If that happens with every keeper, the credentials are wrong.
    Stranger(Error),
    Final(Error),
}

impl From<Error> for Miss {
    fn from(error: Error) -> Self {
        if matches!(error, Error::Unavailable(_)) {
            Self::Outage(error)
        } else {
            Self::Final(error)
        }
    }
}

type Attempt<T> = std::result::Result<T, Miss>;

impl Client {
    /// Sends nothing yet.
    pub fn new(plan: &Plan) -> io::Result<Self> {
        let shared = Shared {
            certificate: plan.credentials.read_certificate()?,
            dialer: Dialer::new(&plan.credentials, Role::Keeper)?,
            keepers: plan.keepers.clone(),
            mirrors: (plan.member.role == Role::Worker)
                .then(|| Wire::new(&plan.credentials))
                .transpose()?,
            favourite: AtomicUsize::new(0),
            greeted: OnceCell::new_with((plan.keepers.len() == 1).then_some(())),
            relay_until: Instant::now().into(),
            probes: plan.keepers.iter().map(|_| Mutex::new((Instant::now(), None))).collect(),
            offering: Mutex::default(),
            restored_facts: AtomicU64::new(0),
            rollbacks: AtomicU64::new(0),
            foundings: Default::default(),
        };
        // A shelf keeps its few receipts on its own disk.
        let all = tidelock_store::receipts_folder().filter(|_| plan.member.role != Role::Shelf);
        let authority = plan.credentials.authority_hash()?;
        Ok(Self {
            shared: Arc::new(shared),
            adoption: all.as_ref().and_then(|all| Adoption::of(all.join(&plan.fleet), authority)),
            receipts: Receipts::new(all.map(|all| all.join(format!("fleet-{authority}")))),
            patience: PATIENCE,
            era: None,
        })
    }

    pub fn certificate(&self) -> &Certificate {
        &self.shared.certificate
    }

    /// A call then fails once no keeper has served it for `patience`, and each has been tried.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Keeps receipts in `folder`, and not in the user's own.
    pub fn with_receipts_in(self, folder: PathBuf) -> Self {
        Self { receipts: Receipts::new(Some(folder)), adoption: None, ..self }
    }

    /// A client for whoever remembers what it reads. If the ledger goes back, receipts may not restore
    /// all of that, so this client then commits and reads no more.
    pub fn until_rollback(&self) -> Self {
        Self { era: Some(self.shared.rollbacks.load(Ordering::SeqCst)), ..self.clone() }
    }

    /// Whether this came from [`until_rollback`](Self::until_rollback), and there has been one.
    pub fn is_outdated(&self) -> bool {
        self.era.is_some_and(|era| era != self.shared.rollbacks.load(Ordering::SeqCst))
    }

    /// How many confirmed facts the ledger had lost, and this client has given back to it.
    pub fn restored_facts(&self) -> u64 {
        self.shared.restored_facts.load(Ordering::Relaxed)
    }

    /// Asks every keeper about itself, once.
    pub async fn keepers(&self) -> Vec<(String, Result<Status>)> {
        let ask = async |keeper: &Server| (keeper.name.clone(), self.status(keeper).await);
        join_all(self.shared.keepers.iter().map(ask)).await
    }

    /// Has every keeper read and mend all its inputs, once for this `demand`. Returns for each whether it has.
    pub async fn read_inputs(&self, demand: Id) -> Vec<(String, Result<bool>)> {
        let ask = async |keeper: &Server| {
            let request = self.shared.dialer.request(Method::POST, keeper, wire::READ_INPUTS);
            let request = request.body(wire::encode(&demand)).timeout(CALL_TIMEOUT);
            wire::decode(&wire::bytes(wire::send(request).await?).await?)
        };
        let unless_silent = async |(index, keeper): (usize, &Server)| {
            tokio::select! {
                answer = ask(keeper) => (keeper.name.clone(), answer),
                error = self.stops_serving(index) => (keeper.name.clone(), Err(error)),
            }
        };
        join_all(self.shared.keepers.iter().enumerate().map(unless_silent)).await
    }

    /// Posts `question` as JSON to a duty of the elected keeper, which has `timeout` to answer. It is
    /// repeated after an outage, so it may arrive more than once.
    pub async fn call<Q: Serialize, A: DeserializeOwned>(
        &self,
        path: &str,
        question: &Q,
        timeout: Duration,
    ) -> Result<A> {
        let body = Bytes::from(serde_json::to_vec(question).map_err(refused)?);
        let fill = |request: RequestBuilder| {
            self.relayed(request.header(CONTENT_TYPE, "application/json").body(body.clone()))
        };
        let (answer, _) = self.post(path, timeout, &fill).await?;
        // A handler that returns nothing answers with an empty body.
        let answer = if answer.is_empty() { &b"null"[..] } else { &answer };
        serde_json::from_slice(answer)
            .map_err(|error| refused(format_args!("the answer to {path} is malformed: {error}")))
    }

    /// Lets any keeper pass `request` on to the elected one, if that has lately been out of reach.
    fn relayed(&self, request: RequestBuilder) -> RequestBuilder {
        if Instant::now() < *self.relay_until() {
            request.header(wire::RELAY, "yes")
        } else {
            request
        }
    }

    /// Returns the answer, and the positions that the keeper has said that it knows.
    async fn post(
        &self,
        path: &str,
        timeout: Duration,
        fill: &Fill<'_>,
    ) -> Result<(Bytes, Vec<Position>)> {
        self.on_any_keeper(|keeper| async move {
            let (response, told) = self
                .send(keeper, Method::POST, path, &|request| fill(request).timeout(timeout))
                .await?;
            Ok((wire::bytes(response).await?, told))
        })
        .await
    }

    async fn on_any_keeper<'a, T, F: Future<Output = Attempt<T>>>(
        &'a self,
        attempt: impl Fn(&'a Server) -> F,
    ) -> Result<T> {
        let Shared { keepers, favourite, greeted, certificate, .. } = &*self.shared;
        certificate.warn_if_due();
        greeted.get_or_init(|| self.greet()).await;
        let (mut outage_began, mut is_mentioned, mut pause) = (None, false, MAX_RETRY_PAUSE / 16);
        loop {
            let (mut problems, mut strangers, first) =
                (Vec::new(), 0, favourite.load(Ordering::Relaxed));
            for index in (first..keepers.len()).chain(0..first) {
                let outcome = tokio::select! {
                    outcome = attempt(&keepers[index]) => outcome,
                    error = self.stops_serving(index) => {
                        // The next round, in which others relay, must not wait for this keeper first.
                        favourite.store((index + 1) % keepers.len(), Ordering::Relaxed);
                        Err(Miss::Outage(error))
                    }
                };
                strangers += usize::from(matches!(outcome, Err(Miss::Stranger(_))));
                match outcome {
                    Ok(answer) => {
                        favourite.store(index, Ordering::Relaxed);
                        return Ok(answer);
                    }
                    Err(Miss::Final(error)) => return Err(error),
                    Err(Miss::Outage(error) | Miss::Stranger(error)) => {
                        problems.push(format!("{}: {error}", keepers[index].name))
                    }
                }
            }
            certificate.require_unexpired().map_err(refused)?;
            *self.relay_until() = Instant::now() + RELAY_TIME;
            problems.sort();
            let problems = problems.join("; ");
            if strangers > keepers.len() / 2 {
                return Err(refused(format_args!(
                    "the fleet's file doesn't fit its keepers ({problems})"
                )));
            }
            let outage = outage_began.get_or_insert_with(Instant::now).elapsed();
            if outage >= self.patience {
                return Err(unavailable(format_args!("no keeper serves ({problems})")));
            }
            if outage >= QUIET_OUTAGE && !std::mem::replace(&mut is_mentioned, true) {
                warn!("waiting for the keepers ({problems})");
            }
            sleep(pause.mul_f32(0.5 + fastrand::f32() / 2.0)).await;
            pause = MAX_RETRY_PAUSE.min(pause * 2);
        }
    }

    /// Asks all keepers at once, so that the first call waits for no silent one. The elected keeper becomes the
    /// favourite. If it is silent, the first that serves does, and relays.
    async fn greet(&self) {
        let Shared { keepers, favourite, .. } = &*self.shared;
        let ask = |index: usize| async move {
            let standing = self.status(&keepers[index]).await.ok()?.standing;
            standing.is_serving().then_some((index, matches!(standing, Standing::Elected)))
        };
        let mut serving =
            FuturesUnordered::from_iter((0..keepers.len()).map(ask)).filter_map(std::future::ready);
        let Some((first, is_elected)) = serving.next().await else { return };
        favourite.store(first, Ordering::Relaxed);
        let find_elected = async {
            while let Some((index, is_elected)) = serving.next().await {
                if is_elected {
                    return favourite.store(index, Ordering::Relaxed);
                }
            }
        };
        if !is_elected && tokio::time::timeout(GREETING_GRACE, find_elected).await.is_err() {
            *self.relay_until() = Instant::now() + RELAY_TIME;
        }
    }

    fn relay_until(&self) -> std::sync::MutexGuard<'_, Instant> {
        self.shared.relay_until.lock().expect("nothing panics while it is held")
    }

    async fn status(&self, keeper: &Server) -> Result<Status> {
        let request =
            self.shared.dialer.request(Method::GET, keeper, wire::STATUS).timeout(PROBE_TIMEOUT);
        serde_json::from_slice(&wire::bytes(wire::send(request).await?).await?).map_err(refused)
    }

    /// Returns when `keeper` is silent or has lost its majority. So a call may take long, and yet
    /// not wait long for a keeper that has been paused.
    /// All calls share their probes, or else a slow keeper would get a new connection for each.
    async fn stops_serving(&self, keeper: usize) -> Error {
        loop {
            let since = Instant::now();
            sleep(PROBE_INTERVAL).await;
            let mut probe = self.shared.probes[keeper].lock().await;
            if probe.0 <= since {
                let problem = match self.status(&self.shared.keepers[keeper]).await {
                    Ok(status) if status.standing.answers_reads() => None,
                    Ok(status) => Some(format!("it is {}", status.standing)),
                    Err(error) => Some(error.to_string()),
                };
                *probe = (Instant::now(), problem);
            }
            if let Some(problem) = &probe.1 {
                return unavailable(problem);
            }
        }
    }

    /// Sends one request to one keeper, after offering the receipts if that keeper wants them.
    async fn send(
        &self,
        keeper: &Server,
        method: Method,
        path: &str,
        fill: &Fill<'_>,
    ) -> Attempt<(Response, Vec<Position>)> {
        self.adopt_receipts(keeper).await?;
        loop {
            let told = self.receipts.told();
            // A rollback is counted before the positions move on, so either this or the keeper sees it.
            if self.is_outdated() {
                return Err(Miss::Final(unavailable("the fleet's ledger has gone back meanwhile")));
            }
            match self.send_once(keeper, method.clone(), path, &told, fill).await? {
                Some(response) => return Ok((response, told)),
                None => self.offer_receipts(keeper, told).await?,
            }
        }
    }

    /// Returns `None` if the ledger has never been at one of the positions `told`.
    async fn send_once(
        &self,
        keeper: &Server,
        method: Method,
        path: &str,
        told: &[Position],
        fill: &Fill<'_>,
    ) -> Attempt<Option<Response>> {
        let told = Vec::from_iter(told.iter().map(Position::to_string)).join(",");
        let request = self.shared.dialer.request(method, keeper, path).header(wire::TOLD, told);
        match fill(request).send().await.map_err(wire::transport) {
            Ok(response) if response.status() == wire::RECEIPTS_WANTED => Ok(None),
            Ok(response) => {
                let response = wire::successful(response).await?;
                if path.starts_with(wire::LEDGER) {
                    let founding = response.headers().get(wire::FOUNDING).cloned();
                    locked(&self.shared.foundings).insert(founding);
                }
                Ok(Some(response))
            }
            Err(error @ Error::Refused(_)) => Err(Miss::Stranger(error)),
            Err(error) => Err(Miss::Outage(error)),
        }
    }

    /// Gives the ledger all that it lacks of the receipts, after which `told` no longer matters.
    async fn offer_receipts(&self, keeper: &Server, told: Vec<Position>) -> Attempt<()> {
        let Ok(mut reported) = self.shared.offering.try_lock() else {
            // Another call is doing that.
            drop(self.shared.offering.lock().await);
            return Ok(());
        };
        let mut tally = Tally { client: self, facts: 0, forged: 0, withheld: 0 };
        let mut now = None;
        // Layers come first, each page after those before it, since facts about runs need them.
        let receipts = self.receipts.clone();
        let layers = blocking(move || receipts.of_layers()).await;
        // The first offer is empty, so that there is a position even with no receipt.
        let batches = std::iter::once(Vec::new()).chain(layers).chain(self.receipts.of_the_rest());
        let mut batches = pin!(off_thread(batches));
        while let Some(batch) = batches.next().await {
            let body = wire::encode(&batch);
            let reported = reported.entry(Hash::of(&body)).or_default();
            let mut offer = async |only_counts| {
                let restored = self.offer_batch(keeper, &body, now.as_slice(), only_counts).await?;
                tally.facts += restored.facts.saturating_sub(*reported);
                *reported = restored.facts.max(*reported);
                Attempt::Ok(restored)
            };
            // A commit may land and get no answer, and then nobody could tell that the facts had been lacking.
            offer(true).await?;
            let restored = offer(false).await?;
            tally.forged += restored.forged;
            tally.withheld += restored.withheld;
            now = Some(restored.ledger);
        }
        let mut inputs = pin!(off_thread(self.receipts.inputs()));
        while let Some(input) = inputs.next().await {
            match self.bring_input(keeper, &input).await {
                // Its receipt was damaged, so no fact needs it.
                Err(Miss::Final(_)) => {}
                brought => brought?,
            }
        }
        if self.has_met_other_cluster() || tally.facts > 0 {
            self.shared.rollbacks.fetch_add(1, Ordering::SeqCst);
        }
        self.receipts.note(told, now.expect("there was an offer"), None).await;
        reported.clear();
        Ok(())
    }

    /// Whether two clusters may have answered since this was last asked. If not, the keeper has only forgotten a position,
    /// as it does when it compacts its journal.
    fn has_met_other_cluster(&self) -> bool {
        let mut foundings = locked(&self.shared.foundings);
        let is_same = foundings.len() == 1 && !foundings.contains(&None);
        if !is_same {
            foundings.clear();
        }
        !is_same
    }

    async fn offer_batch(
        &self,
        keeper: &Server,
        batch: &Bytes,
        told: &[Position],
        only_counts: bool,
    ) -> Attempt<Restored> {
        let fill = |request: RequestBuilder| {
            let request = request.body(batch.clone()).timeout(CALL_TIMEOUT);
            if only_counts { request.header(wire::ONLY_COUNT, "yes") } else { request }
        };
        let response = self.send_once(keeper, Method::POST, wire::RECEIPTS, told, &fill).await?;
        let response = response.ok_or_else(|| unavailable("the ledger has gone back again"))?;
        Ok(wire::decode(&wire::bytes(response).await?)?)
    }
}

/// Takes each of the `items`, which block, on another thread.
fn off_thread<T: Send + 'static>(
    items: impl Iterator<Item = T> + Send + 'static,
) -> impl Stream<Item = T> {
    stream::unfold(items, |mut items| blocking(move || Some((items.next()?, items))))
}

/// Gives a request its body, each time that it is sent.
type Fill<'a> = dyn Fn(RequestBuilder) -> RequestBuilder + Send + Sync + 'a;

/// Reports what an offer of receipts has found, even if it is cut short.
struct Tally<'a> {
    client: &'a Client,
    facts: u64,
    forged: u64,
    withheld: u64,
}

impl Drop for Tally<'_> {
    fn drop(&mut self) {
        let Self { client, facts, forged, withheld } = *self;
        client.shared.restored_facts.fetch_add(facts, Ordering::Relaxed);
        if facts > 0 {
            warn!(
                "the fleet's ledger had gone back: it lacked {facts} facts that it had confirmed, which this machine's receipts restore"
            );
        }
        if withheld > 0 {
            warn!(
                "the fleet's ledger had gone back: {withheld} facts about runs can't be restored, as this machine lacks the receipts for their sweep's files; sweep again to make those runs"
            );
        }
        if forged > 0 {
            warn!("the keepers have refused {forged} receipts that they never signed");
        }
    }
}
