//! What others may ask of the audit: each call's route, and the function that makes it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use tidelock_ledger::{BlobCopy, Body, Error, Fact, Hash, Id, Result, Standing};
use tidelock_store::Auditor;
use tokio::time::{Instant, sleep, timeout};

use super::inventory::{BlobKey, Finding, Inventory};
use super::mirrors::Mirror;
use super::report::unvouched_blobs;
use super::rotation::Rotation;
use super::shelves::Reach;
use super::steps::{Case, Step};
use super::{Audit, PROBE_INTERVAL, PROBE_PATIENCE, Report};
use crate::shelves::{COPIES, Listed};
use crate::{Address, Client, Member, Role, locked};

const JOIN: &str = "/shelves/join";
const LIST: &str = "/shelves/list";
const MIRROR: &str = "/shelves/mirror";
const RETIRE: &str = "/shelves/retire";
const REPORT: &str = "/shelves/report";
const READ_EVERYTHING: &str = "/shelves/read";
const UNVOUCHED: &str = "/shelves/unvouched";

pub(super) const CLIENTS: [Role; 4] = [Role::Owner, Role::Worker, Role::Reader, Role::Keeper];
/// For a keeper that is silent. It may take [`REPORT_WAIT`] over a report.
const CALL_PATIENCE: Duration = Duration::from_secs(7);
const REPORT_WAIT: Duration = PROBE_INTERVAL.saturating_add(PROBE_PATIENCE).saturating_add(POLL);
/// The mirror may have to be written first, and others before it.
const MIRROR_PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(10);
/// A shelf that takes longer over a probe is not vouched for, and the client asks it for itself.
const VOUCHING_WAIT: Duration = Duration::from_secs(1);
/// A report first looks at the sizes of this many copies, which in a small fleet are all.
const REPORT_SAMPLE: u32 = 1000;
/// The same for any command that lists results from a bucket.
const BUCKET_SAMPLE: u32 = 32;

pub(super) type Answer<T> = std::result::Result<Json<T>, Refusal>;
pub(super) type Refusal = (StatusCode, String);

/// Tells the keepers that the calling shelf is at `address`.
pub(crate) async fn join(keepers: &Client, address: &Address) -> Result<()> {
    keepers.call(JOIN, address, CALL_PATIENCE).await
}

pub(crate) async fn list(keepers: &Client) -> Result<Vec<Listed>> {
    keepers.call(LIST, &(), Duration::from_secs(1)).await
}

/// Returns a shelf that has `input` for now, if the caller is not to read it from the keepers.
pub(crate) async fn mirror(keepers: &Client, input: Hash) -> Option<Mirror> {
    timeout(MIRROR_PATIENCE, keepers.call(MIRROR, &input, MIRROR_PATIENCE)).await.ok()?.ok()?
}

/// Has the shelf called `name` emptied. That is done when a [`report`] shows it as retired.
pub async fn retire(keepers: &Client, name: &str) -> Result<()> {
    keepers.call(RETIRE, &name.to_owned(), CALL_PATIENCE).await
}

/// It covers every copy that was committed before the call.
pub async fn report(keepers: &Client) -> Result<Report> {
    keepers.call(REPORT, &None::<Id>, CALL_PATIENCE).await
}

/// The same, and the size of each copy that nothing watches has been checked since the call, unless the report shows
/// a flaw anyway.
pub async fn checked_report(keepers: &Client) -> Result<Report> {
    let demand = Some(Id::random());
    loop {
        let mut report: Report = keepers.call(REPORT, &demand, CALL_PATIENCE).await?;
        report.judge_for(keepers.certificate());
        if report.is_whole() || !report.shows_no_flaw() {
            return Ok(report);
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Has every byte read that was stored before the first call with this `demand`. Returns for how many
/// of those blobs something can still be done.
pub async fn read_everything(keepers: &Client, demand: Id) -> Result<usize> {
    keepers.call(READ_EVERYTHING, &demand, CALL_PATIENCE).await
}

#[async_trait]
impl Auditor for Client {
    async fn unvouched_blobs(&self, sweep: Hash) -> tidelock_store::Result<Vec<Hash>> {
        Ok(self.call(UNVOUCHED, &sweep, 2 * VOUCHING_WAIT).await?)
    }
}

pub(super) fn routes(audit: Arc<Audit>) -> Router {
    Router::new()
        .route(JOIN, post(on_join))
        .route(LIST, post(on_list))
        .route(MIRROR, post(on_mirror))
        .route(RETIRE, post(on_retire))
        .route(REPORT, post(on_report))
        .route(READ_EVERYTHING, post(on_read_everything))
        .route(UNVOUCHED, post(on_unvouched))
        .merge(super::stores::routes())
        .with_state(audit)
}

async fn on_join(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(address): Json<Address>,
) -> Answer<()> {
    admit(&caller, &[Role::Shelf])?;
    audit.catch_up().await.map_err(try_again)?;
    let known =
        audit.inventory().shelves.get(&caller.name).map(|shelf| shelf.server.address.clone());
    if let Some(known) = known.filter(|known| *known != address) {
        return Err(refuse(format!("the keepers know {caller} at {known}")));
    }
    // A client's plan may lack a shelf that this keeper's has. The ledger keeps each fact once.
    let joined = Body::ShelfJoined { name: caller.name, address: address.to_string() };
    audit.commit(vec![Fact::of_fleet(joined)]).await.map(Json).map_err(try_again)
}

async fn on_list(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
) -> Answer<Vec<Listed>> {
    admit(&caller, &CLIENTS)?;
    audit.catalog_read.wait().await;
    Ok(Json(audit.inventory().list()))
}

async fn on_mirror(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(input): Json<Hash>,
) -> Answer<Option<Mirror>> {
    admit(&caller, &[Role::Worker])?;
    let open_shelves = audit.inventory().capacity().open;
    Ok(Json(audit.mirrors.find(input, open_shelves).await))
}

async fn on_retire(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(name): Json<String>,
) -> Answer<()> {
    admit(&caller, &[Role::Owner])?;
    let _retiring = audit.retiring.lock().await;
    audit.catch_up().await.map_err(try_again)?;
    let mut others = audit.inventory().list();
    if !others.iter().any(|shelf| shelf.server.name == name) {
        let names = Vec::from_iter(others.iter().map(|shelf| &*shelf.server.name)).join(", ");
        return Err(refuse(format!("the fleet has no shelf {name}; it has: {names}")));
    }
    others.retain(|shelf| !shelf.is_retired && shelf.server.name != name);
    if BTreeSet::from_iter(others.iter().map(|shelf| shelf.server.address.host())).len() < COPIES {
        let rule = "a fleet needs shelves on two or more hosts";
        return Err(refuse(format!("{rule}, so add another before you retire {name}")));
    }
    let retired = Fact::of_fleet(Body::ShelfRetired { name });
    audit.commit(vec![retired]).await.map(Json).map_err(try_again)
}

async fn on_report(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(demand): Json<Option<Id>>,
) -> Answer<Report> {
    admit(&caller, &CLIENTS)?;
    let asked_at = audit.catch_up().await.map_err(try_again)?;
    let (checked_since, is_new) = match demand {
        Some(demand) => {
            let since = *locked(&audit.size_demands).entry(demand).or_insert(asked_at);
            (since, since == asked_at)
        }
        None => (audit.inventory().began, true),
    };
    if is_new {
        let mut inventory = audit.inventory();
        Rotation::sample(&mut inventory, None, REPORT_SAMPLE, asked_at);
        inventory.want_sizes(checked_since);
        audit.has_work.notify_one();
    }
    let looked = timeout(REPORT_WAIT, until_looked_at(&audit, asked_at, checked_since));
    let (of_reads, of_writes, _) =
        tokio::join!(bucket_problem(&audit), bucket_write_problem(&audit), looked);
    let bucket_problem = of_reads.or(of_writes);
    let (mut inventory, now) = (audit.inventory(), Instant::now());
    inventory.heed_shelves(now);
    let report = Report { bucket_problem, ..Report::new(&inventory, asked_at, checked_since, now) };
    if let Some(demand) = demand.filter(|_| report.is_whole() || !report.shows_no_flaw()) {
        locked(&audit.size_demands).remove(&demand);
    }
    Ok(Json(report))
}

async fn on_unvouched(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(sweep): Json<Hash>,
) -> Answer<Vec<Hash>> {
    admit(&caller, &CLIENTS)?;
    let asked_at = audit.catch_up().await.map_err(try_again)?;
    let probed = timeout(VOUCHING_WAIT, until_probed(&audit, asked_at));
    if let (Some(problem), _) = tokio::join!(bucket_problem(&audit), probed) {
        return Err(refuse(problem));
    }
    loop {
        {
            let mut inventory = audit.inventory();
            if !inventory.is_known(sweep) {
                return Err(refuse("the fleet has no such sweep".into()));
            }
            inventory.heed_shelves(Instant::now());
            if let Some(blobs) = unvouched_blobs(&inventory, sweep, asked_at) {
                if audit.bucket.is_some() {
                    // The caller will look for itself, but only the audit can record what a reader would miss.
                    Rotation::sample(&mut inventory, Some(sweep), BUCKET_SAMPLE, asked_at);
                }
                return Ok(Json(blobs));
            }
            audit.read_soon(&mut inventory, sweep);
        }
        sleep(POLL).await;
    }
}

/// Asks the fleet's bucket, if it has one, for a copy that was never written.
async fn bucket_problem(audit: &Audit) -> Option<String> {
    let (bucket, unknown) = (audit.bucket.as_ref()?, BlobCopy::new("", Hash::of(b""), 1));
    match timeout(PROBE_PATIENCE, bucket.read(&unknown, None)).await {
        Ok(Ok(_) | Err(Error::Missing(_))) => None,
        Ok(Err(error)) => Some(error.to_string()),
        Err(_) => Some("it doesn't answer".into()),
    }
}

/// Has the fleet's bucket, if it has one, take a write.
async fn bucket_write_problem(audit: &Audit) -> Option<String> {
    let bucket = audit.bucket.as_ref()?;
    let problem = match timeout(PROBE_PATIENCE, bucket.try_writing()).await {
        Ok(tried) => tried.err()?.to_string(),
        Err(_) => bucket.stall().map_or("it doesn't answer".into(), |stall| stall.problem),
    };
    Some(format!("it takes no writes: {problem}"))
}

async fn on_read_everything(
    State(audit): State<Arc<Audit>>,
    Extension(caller): Extension<Member>,
    Json(demand): Json<Id>,
) -> Answer<usize> {
    admit(&caller, &[Role::Owner])?;
    let now = audit.catch_up().await.map_err(try_again)?;
    let time_of_demand = |now| {
        audit.inventory().time_of_demand(demand, now).map_err(|shelf| {
            (
                StatusCode::CONFLICT,
                format!("shelf {shelf} keeps going away, so some of its copies are unread"),
            )
        })
    };
    // A shelf that has not been probed yet would seem to need nothing.
    until_probed(&audit, time_of_demand(now)?).await;
    let asked_at = time_of_demand(Instant::now())?;
    let has_listed = locked(&audit.strays).listed_at >= Some(asked_at);
    if !has_listed {
        audit.want_strays(asked_at);
    }
    if has_listed {
        // The orders to delete strays may be among the latest facts.
        timeout(VOUCHING_WAIT, audit.until_all_claims_known()).await.ok();
    }
    let (mut inventory, now) = (audit.inventory(), Instant::now());
    inventory.heed_shelves(now);
    let capacity = inventory.capacity();
    let is_needy = |key: &BlobKey| {
        let step = Case::new(&inventory, &capacity, *key, now).promising_step();
        step.is_some_and(|step| inventory.knew(*key, asked_at) || matches!(step, Step::Delete(_)))
    };
    let unread = inventory.unaudited(asked_at).map(|sweep| {
        inventory.summaries.get(&sweep).map_or(1, |summary| summary.tally.blobs.max(1) as usize)
    });
    let unfinished = inventory.summaries.values().map(|summary| summary.unfinished_blobs);
    let closed: usize = unread.chain(unfinished).sum();
    Ok(Json(unsettled(&inventory).filter(is_needy).count() + closed + usize::from(!has_listed)))
}

/// The blobs of the open sweeps that may need a step.
fn unsettled(inventory: &Inventory) -> impl Iterator<Item = BlobKey> {
    inventory.sweeps.iter().flat_map(|(&sweep, open)| {
        BTreeSet::from_iter(open.unsettled()).into_iter().map(move |blob| BlobKey { sweep, blob })
    })
}

/// Returns when every shelf that is not retired has been probed since `time`.
async fn until_probed(audit: &Audit, time: Instant) {
    let is_done = |inventory: &Inventory| {
        inventory.shelves.iter().all(|(name, shelf)| {
            shelf.probed_at >= Some(time) || inventory.retired.contains_key(name)
        })
    };
    audit.probe_now.notify_waiters();
    while !is_done(&audit.inventory()) {
        sleep(POLL).await;
    }
}

/// Returns when the shelves have been probed since `time`, all sweeps have been read, and every size is known that
/// was due then. A size that nothing watches is due unless it has been `checked_since`.
async fn until_looked_at(audit: &Audit, time: Instant, checked_since: Instant) {
    let is_awaited = |inventory: &Inventory, sweep: Hash, copy: &BlobCopy| {
        let open = &inventory.sweeps[&sweep];
        let record = &open.records[&copy.id];
        let is_stale = |finding: Finding| {
            finding.at < time && record.due.is_some()
                || finding.at < checked_since && inventory.is_unwatched(&copy.shelf)
        };
        record.known_at <= time
            && open.holdings.standing(copy.id) == Standing::Sound
            && matches!(inventory.reach(&copy.shelf, time), Reach::Answers { .. })
            && inventory.failure(sweep, copy).is_none()
            && inventory.finding(sweep, copy).is_none_or(is_stale)
    };
    let awaits_any = |inventory: &mut Inventory| {
        inventory.heed_shelves(Instant::now());
        inventory.unaudited(time).next().is_some()
            || inventory.sweeps.iter().any(|(&sweep, open)| {
                let holdings = open.unsettled().filter_map(|blob| open.holdings.get(blob));
                let mut copies = holdings.flat_map(|holding| &holding.copies);
                copies.any(|copy| is_awaited(inventory, sweep, copy))
            })
    };
    until_probed(audit, time).await;
    loop {
        let began = Instant::now();
        if !awaits_any(&mut audit.inventory()) {
            return;
        }
        sleep(POLL.max(4 * began.elapsed())).await;
    }
}

pub(super) fn admit(caller: &Member, roles: &[Role]) -> std::result::Result<(), Refusal> {
    let refusal = || (StatusCode::FORBIDDEN, format!("the role {} may not ask that", caller.role));
    if roles.contains(&caller.role) { Ok(()) } else { Err(refusal()) }
}

pub(super) fn refuse(problem: String) -> Refusal {
    (StatusCode::BAD_REQUEST, problem)
}

pub(super) fn try_again(error: tidelock_ledger::Error) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, error.to_string())
}
