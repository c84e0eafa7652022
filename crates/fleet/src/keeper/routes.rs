//! A keeper's HTTP routes: its status, the ledger, the other keepers' calls, and its duties.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::header::CONTENT_LENGTH;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use tidelock_ledger::{Error, Hash, Result, Revocation, Topic};
use tower::ServiceExt;
use tracing::warn;

use super::ledger::OwnLedger;
use super::peers::{
    Admit, Call, CatchUp, Confirm, Contribute, DigestOfInputs, FreeInputs, HasYourDiskFailed,
    HoldInputs, KeepInput, ListInputs, MarkInputs, OWN_INPUTS, OldestEtcd, Overrule, Promote, ROLL,
    ReadJournal, ServedJournal, WallClock, WhatAreYouDoing,
};
use super::rights::{self, forbidden};
use super::{Keeper, clocks, merge, relay, sponsor};
use crate::wire::{self, Appended, Position, Voucher, refused, unavailable};
use crate::{Certificate, Member, Role, gate, upload};

const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A client sends a batch of facts or of receipts, and at most one more receipt.
const MAX_LEDGER_MESSAGE_BYTES: usize = 4 * wire::BATCH_BYTES;
/// To send a smaller input costs a keeper little more than to name a mirror.
const MAX_SMALL_INPUT_BYTES: u64 = 256 << 10;
/// A reader only brings back a definition or a large fact, and no fact is larger than this.
const MAX_READERS_INPUT_BYTES: u64 = 256 << 20;

type Answer<T> = std::result::Result<T, Failure>;

enum Failure {
    Error(Error),
    ReceiptsWanted,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        match self {
            Self::ReceiptsWanted => wire::RECEIPTS_WANTED.into_response(),
            Self::Error(Error::Refused(text)) => (StatusCode::FORBIDDEN, text).into_response(),
            Self::Error(Error::Missing(what)) => (StatusCode::GONE, what).into_response(),
            // What is wrong with this keeper's disk is an outage to a client.
            Self::Error(error) => {
                (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response()
            }
        }
    }
}

pub fn all(keeper: &Arc<Keeper>) -> Router {
    let ledger = Router::new()
        .route(wire::APPEND, post(append))
        .route(wire::READ, post(read))
        .route(wire::LOOK_UP, post(look_up))
        .route(wire::RECEIPTS, post(restore))
        .route(wire::PROOF, post(prove))
        .route(wire::READ_INPUTS, post(read_inputs))
        .route(wire::LACKING_INPUTS, post(lacking_inputs))
        .route(wire::HOLD_INPUTS, post(hold_inputs))
        .route(
            &format!("{}/{{hash}}", wire::INPUTS),
            get(get_input).put(put_input).post(spread_input),
        )
        .route_layer(DefaultBodyLimit::max(MAX_LEDGER_MESSAGE_BYTES))
        .route_layer(middleware::from_fn_with_state(keeper.clone(), with_ledger));
    let status = async |State(keeper): State<Arc<Keeper>>| Json(keeper.status());
    let as_caller = async |Extension(sender): Extension<Role>, request: Request| {
        Answer::Ok(relay::unwrap_caller(request, sender)?)
    };
    Router::new()
        .route(wire::STATUS, get(status))
        .route(gate::REVOCATIONS, post(revocations))
        .merge(ledger)
        .merge(
            peer_routes()
                .route_layer(middleware::from_fn_with_state(keeper.clone(), between_keepers)),
        )
        .fallback(duty)
        .layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES))
        .layer(middleware::map_request(as_caller))
        .with_state(keeper.clone())
}

/// Returns the ledger, if it hasn't revoked the `client`, and has been at every position that the client says
/// it was told of.
async fn ledger_for(
    keeper: &Arc<Keeper>,
    client: &Certificate,
    headers: &HeaderMap,
) -> Answer<OwnLedger> {
    let ledger = OwnLedger::for_client(keeper)?;
    if client.member.role.is_client() {
        ledger.after_shelves().await;
    }
    ledger.catch_up_to_within(gate::SERVER_PATIENCE).await?;
    keeper.revocations.catch_up(&ledger.facts).await?;
    keeper.revocations.gate.admit(client).map_err(Error::from)?;
    let told = headers.get(wire::TOLD).map_or(Ok(""), |told| told.to_str()).map_err(refused)?;
    let told: Vec<Position> = told.split_terminator(',').map(str::parse).collect::<Result<_>>()?;
    let knows_all = || told.iter().all(|&position| ledger.facts.knows(position));
    // Another keeper may have told the client what this one is about to hear.
    if !knows_all() && ledger.barrier().await.map(|_| !knows_all())? {
        return Err(Failure::ReceiptsWanted);
    }
    Ok(ledger)
}

async fn revocations(State(keeper): State<Arc<Keeper>>) -> Answer<Json<Vec<Revocation>>> {
    let ledger = OwnLedger::for_client(&keeper)?;
    ledger.barrier().await?;
    keeper.revocations.catch_up(&ledger.facts).await?;
    Ok(Json(keeper.revocations.gate.revocations()))
}

async fn with_ledger(
    State(keeper): State<Arc<Keeper>>,
    Extension(client): Extension<Certificate>,
    Extension(role): Extension<Role>,
    mut request: Request,
    next: Next,
) -> Answer<Response> {
    // A shelf keeps receipts for the deletions and the retention.
    if role == Role::Shelf && ![wire::READ, wire::RECEIPTS].contains(&request.uri().path()) {
        return Err(forbidden(role, "use the ledger").into());
    }
    let ledger = ledger_for(&keeper, &client, request.headers()).await?;
    let founding = ledger.founding().ok().map(|number| [(wire::FOUNDING, number)]);
    request.extensions_mut().insert(ledger);
    // An idle keeper's rounds touch no disk, so it goes on serving, and its client would go on waiting.
    tokio::select! {
        response = next.run(request) => Ok((founding, response).into_response()),
        () = keeper.inputs.disk.until_hung() => Err(unavailable("its disk hangs").into()),
    }
}

async fn append(
    Extension(ledger): Extension<OwnLedger>,
    Extension(member): Extension<Member>,
    body: Bytes,
) -> Answer<Bytes> {
    if member.role == Role::Reader {
        return Err(forbidden(member.role, "commit a fact").into());
    }
    let facts: Vec<Bytes> = wire::decode(&body)?;
    for fact in &facts {
        rights::check(&member, fact, &ledger.keeper.inputs).await?;
    }
    let position = ledger.commit(ledger.with_notes(&facts)?).await?;
    ledger.require_kept(&facts, position)?;
    let Voucher { signature, ties } = ledger.vouch(&facts, None, position)?;
    Ok(wire::encode(&Appended { signature, ledger: position, ties }))
}

async fn read(
    Extension(ledger): Extension<OwnLedger>,
    Extension(role): Extension<Role>,
    body: Bytes,
) -> Answer<Bytes> {
    let question: wire::Read = wire::decode(&body)?;
    if role == Role::Shelf && ![Topic::Deletions, Topic::Retentions].contains(&question.topic) {
        return Err(forbidden(role, "use the ledger").into());
    }
    Ok(wire::encode(&ledger.page(question).await?))
}

async fn look_up(Extension(ledger): Extension<OwnLedger>, body: Bytes) -> Answer<Bytes> {
    Ok(wire::encode(&ledger.page_about(wire::decode(&body)?).await?))
}

async fn restore(
    Extension(ledger): Extension<OwnLedger>,
    Extension(member): Extension<Member>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Bytes> {
    let only_counts = headers.contains_key(wire::ONLY_COUNT);
    let restored = ledger.restore(wire::decode(&body)?, only_counts).await?;
    if restored.facts > 0 && only_counts {
        warn!(facts = restored.facts, by = %member, "the ledger has gone back, and lacks facts that receipts hold");
    } else if restored.facts > 0 {
        warn!(facts = restored.facts, by = %member, "the ledger had gone back, and receipts have restored facts");
    }
    Ok(wire::encode(&restored))
}

async fn prove(Extension(ledger): Extension<OwnLedger>, body: Bytes) -> Answer<Bytes> {
    let (facts, ties): (Vec<Bytes>, _) = wire::decode(&body)?;
    Ok(wire::proof_of(ledger.signature(&facts, &ties).as_bytes(), ledger.keeper.authority))
}

async fn get_input(
    Extension(ledger): Extension<OwnLedger>,
    Path(hash): Path<Hash>,
    headers: HeaderMap,
) -> Answer<Response> {
    let content = ledger.keeper.inputs.obtain(hash).await?;
    if content.bytes > MAX_SMALL_INPUT_BYTES && headers.contains_key(wire::IF_SMALL) {
        return Ok(wire::LARGE.into_response());
    }
    Ok(Body::from_stream(content.stream()).into_response())
}

async fn lacking_inputs(Extension(ledger): Extension<OwnLedger>, body: Bytes) -> Answer<Bytes> {
    let hashes: Vec<Hash> = wire::decode(&body)?;
    Ok(wire::encode(&ledger.keeper.inputs.lacking(&hashes).await?))
}

async fn hold_inputs(
    Extension(ledger): Extension<OwnLedger>,
    Extension(role): Extension<Role>,
    body: Bytes,
) -> Answer<Bytes> {
    if role == Role::Reader {
        return Err(forbidden(role, "store an input").into());
    }
    // Only a deletion before the caller's fact can have freed an input.
    let holds = ledger.barrier().await?.deletions() == 0
        || ledger.keeper.inputs.hold_on_majority(wire::decode(&body)?).await?;
    Ok(wire::encode(&holds))
}

async fn read_inputs(
    Extension(ledger): Extension<OwnLedger>,
    Extension(role): Extension<Role>,
    body: Bytes,
) -> Answer<Bytes> {
    if role != Role::Owner {
        return Err(forbidden(role, "have all inputs read").into());
    }
    Ok(wire::encode(&ledger.keeper.inputs.read_all(wire::decode(&body)?).await?))
}

fn may_store(ledger: &OwnLedger, role: Role, hash: Hash) -> Result<()> {
    let may = role != Role::Reader || ledger.facts.needs_input(hash);
    may.then_some(()).ok_or_else(|| forbidden(role, "store an input"))
}

async fn put_input(
    Extension(ledger): Extension<OwnLedger>,
    Extension(role): Extension<Role>,
    Path(hash): Path<Hash>,
    body: Body,
) -> Answer<()> {
    may_store(&ledger, role, hash)?;
    let inputs = &ledger.keeper.inputs;
    let limit_bytes = if role == Role::Reader { MAX_READERS_INPUT_BYTES } else { u64::MAX };
    if inputs.own(hash).await.is_err() {
        inputs.require_room(body.size_hint().lower())?;
        match inputs.receive(hash, upload::receive(body, limit_bytes)).await {
            Err(damage @ Error::Damaged(_)) => Err(refused(damage))?,
            received => received?,
        };
    }
    Ok(inputs.spread(hash).await?)
}

async fn spread_input(
    Extension(ledger): Extension<OwnLedger>,
    Extension(role): Extension<Role>,
    Path(hash): Path<Hash>,
) -> Answer<()> {
    may_store(&ledger, role, hash)?;
    ledger.keeper.inputs.own(hash).await?;
    Ok(ledger.keeper.inputs.spread(hash).await?)
}

/// Refuses any caller but a keeper, and stamps the answer with this keeper's clock.
async fn between_keepers(
    State(keeper): State<Arc<Keeper>>,
    Extension(role): Extension<Role>,
    request: Request,
    next: Next,
) -> Answer<Response> {
    if role != Role::Keeper {
        return Err(forbidden(role, "act as a keeper").into());
    }
    if request.headers().get(ROLL).is_some_and(|roll| *roll != keeper.peers.roll) {
        return Err(unavailable("its plan has other addresses for the keepers").into());
    }
    let asker = request.headers().get(clocks::HEADER).and_then(|id| id.to_str().ok()?.parse().ok());
    let asked_ms = keeper.peers.clocks.now_ms();
    let response = next.run(request).await;
    let stamp = serde_json::json!(keeper.peers.clocks.stamp(asker, asked_ms));
    Ok(([(clocks::HEADER, stamp.to_string())], response).into_response())
}

/// The route that answers one kind of [`Call`].
fn call<C, F>(
    answer: impl Fn(Arc<Keeper>, C) -> F + Copy + Send + Sync + 'static,
) -> Router<Arc<Keeper>>
where
    C: Call + Send + 'static,
    F: Future<Output = Result<C::Answer>> + Send + 'static,
{
    let handler = move |State(keeper), body: Bytes| async move {
        let question = wire::decode(&body)?;
        Answer::Ok(wire::encode(&answer(keeper, question).await?))
    };
    Router::new().route(C::PATH, post(handler))
}

fn peer_routes() -> Router<Arc<Keeper>> {
    let own_input = async |State(keeper): State<Arc<Keeper>>, Path(hash)| {
        let content = keeper.inputs.own(hash).await?;
        Answer::Ok(([(CONTENT_LENGTH, content.bytes)], Body::from_stream(content.stream())))
    };
    let read_journal = async |keeper: Arc<Keeper>, ReadJournal(known)| {
        let state = keeper.state.borrow().clone();
        let vote = state.voter().map(|voter| (voter.cluster.clone(), voter.mark()));
        let facts = state.facts().ok_or_else(|| unavailable("it is opening its journal"))?;
        merge::journal_page(facts, &known, vote).await
    };
    Router::new()
        .route(&format!("{OWN_INPUTS}/{{hash}}"), get(own_input))
        .merge(call(read_journal))
        .merge(call(async |keeper: Arc<Keeper>, WhatAreYouDoing| Ok(keeper.report())))
        .merge(call(async |keeper: Arc<Keeper>, HasYourDiskFailed| Ok(keeper.has_failed_disk())))
        .merge(call(async |keeper: Arc<Keeper>, ServedJournal| {
            Ok(keeper.state.borrow().facts().and_then(|facts| facts.served_position()))
        }))
        .merge(call(async |keeper: Arc<Keeper>, question: Confirm| {
            keeper.voter()?.confirm(question).await
        }))
        .merge(call(async |keeper: Arc<Keeper>, Contribute(facts)| {
            OwnLedger::of(&keeper, &keeper.voter()?).take_contribution(facts).await
        }))
        .merge(call(async |keeper: Arc<Keeper>, Overrule(deletion)| {
            keeper.drop_deletion(deletion);
            Ok(())
        }))
        .merge(call(async |keeper: Arc<Keeper>, request: Admit| {
            sponsor::admit(&keeper, &*keeper.voter()?, request).await
        }))
        .merge(call(async |keeper: Arc<Keeper>, Promote(learner)| {
            sponsor::promote(&*keeper.voter()?, learner).await
        }))
        .merge(call(async |keeper: Arc<Keeper>, OldestEtcd| {
            keeper.voter()?.etcd.cluster_version().await
        }))
        .merge(call(async |keeper: Arc<Keeper>, CatchUp| {
            keeper.inputs.catch_up_soon();
            Ok(())
        }))
        .merge(call(async |keeper: Arc<Keeper>, ListInputs| {
            Ok(keeper.inputs.list().await?.hashes.clone())
        }))
        .merge(call(async |keeper: Arc<Keeper>, DigestOfInputs| {
            Ok(keeper.inputs.list().await?.digest)
        }))
        .merge(call(async |keeper: Arc<Keeper>, mark: MarkInputs| {
            keeper.inputs.mark(mark).await;
            Ok(())
        }))
        .merge(call(async |keeper: Arc<Keeper>, free: FreeInputs| {
            keeper.inputs.free_marked(free).await;
            Ok(())
        }))
        .merge(call(async |keeper: Arc<Keeper>, HoldInputs(hashes)| {
            Ok(keeper.inputs.hold(hashes).await)
        }))
        .merge(call(async |_, WallClock| Ok(super::deletion::wall_clock_ms())))
        .merge(call(async |keeper: Arc<Keeper>, KeepInput(hash)| keeper.inputs.keep(hash).await))
}

/// Passes a call on to the duties, and gives their answer only if the term outlasted it.
async fn duty(
    State(keeper): State<Arc<Keeper>>,
    Extension(caller): Extension<Member>,
    Extension(client): Extension<Certificate>,
    request: Request,
) -> Answer<Response> {
    let not_elected = || Failure::from(unavailable("it is not the elected keeper"));
    ledger_for(&keeper, &client, request.headers()).await?;
    let mut offices = keeper.office.subscribe();
    let office = offices.borrow_and_update().clone().filter(|office| office.is_held());
    let Some(office) = office else {
        if !request.headers().contains_key(wire::RELAY) {
            return Err(not_elected());
        }
        return Ok(relay::pass_on(&keeper.relay, &caller, request, MAX_MESSAGE_BYTES).await?);
    };
    let answer = async {
        let Ok(response) = office.routes.clone().oneshot(request).await;
        office.confirm().await;
        response
    };
    tokio::select! {
        response = answer => Ok(response),
        _ = offices.changed() => Err(not_elected()),
    }
}
