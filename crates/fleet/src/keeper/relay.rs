//! The elected keeper may reach the other keepers, and so stay elected, while some clients can't reach
//! it. Those ask any keeper to *relay* their calls to its duties.

use std::time::Duration;

use axum::extract::Request;
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::select_ok;
use tidelock_ledger::Result;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::decision::KeeperIndex;
use super::peers::{Peers, REPORT_TIMEOUT};
use super::{Standing, Status};
use crate::wire::{self, refused, unavailable};
use crate::{Member, Role};

/// A header with the caller for whom a keeper speaks, as percent-encoded JSON.
const CALLER: &str = "tidelock-caller";

/// An answer to who is elected serves all the calls of so long. After an election a thousand workers may relay theirs.
const FINDING_AGE: Duration = Duration::from_millis(250);

pub struct Relay {
    peers: Peers,
    /// When the other keepers were last asked, and which was elected.
    finding: Mutex<Option<(Instant, Option<KeeperIndex>)>>,
}

impl Relay {
    pub fn new(peers: &Peers) -> Self {
        Self { peers: peers.with_own_connections(), finding: Mutex::default() }
    }

    async fn elected(&self) -> Result<KeeperIndex> {
        let (began, mut finding) = (Instant::now(), self.finding.lock().await);
        if finding.is_none_or(|(time, _)| time + FINDING_AGE < began) {
            let keeper = ask_who_is_elected(&self.peers).await;
            *finding = Some((Instant::now(), keeper));
        }
        finding
            .and_then(|(_, keeper)| keeper)
            .ok_or_else(|| unavailable("it knows of no elected keeper"))
    }
}

/// Has the elected keeper answer `request` as if `caller` had sent it there.
pub async fn pass_on(
    relay: &Relay,
    caller: &Member,
    request: Request,
    limit_bytes: usize,
) -> Result<Response> {
    let keeper = relay.elected().await?;
    let onward = relay.peers.request(Method::POST, keeper, request.uri().path());
    let body = axum::body::to_bytes(request.into_body(), limit_bytes).await.map_err(unavailable)?;
    let caller = serde_json::to_vec(caller).expect("it is plain data");
    let caller = String::from_iter(url::form_urlencoded::byte_serialize(&caller));
    let request = onward.header(CONTENT_TYPE, "application/json").header(CALLER, caller);
    // The client watches only this keeper, and would wait out its whole timeout for a paused one.
    let replaced = async {
        tokio::time::sleep(REPORT_TIMEOUT).await;
        while relay.elected().await.is_ok_and(|now| now == keeper) {
            tokio::time::sleep(REPORT_TIMEOUT).await;
        }
    };
    let response = tokio::select! {
        response = request.body(body).send() => response.map_err(unavailable)?,
        () = replaced => return Err(unavailable("the elected keeper is silent, or another by now")),
    };
    Ok((response.status(), wire::bytes(response).await?).into_response())
}

/// Puts the caller that a keeper names in the place of that keeper. Nobody else may name one.
///
/// It must come before every route: the caller chooses the path, and so any route may be reached.
pub fn unwrap_caller(mut request: Request, sender: Role) -> Result<Request> {
    let Some(header) = request.headers().get(CALLER).filter(|_| sender == Role::Keeper) else {
        return Ok(request);
    };
    let (json, _) = url::form_urlencoded::parse(header.as_bytes()).next().unwrap_or_default();
    let caller: Member = serde_json::from_str(&json).map_err(refused)?;
    request.extensions_mut().insert(caller.role);
    request.extensions_mut().insert(caller);
    Ok(request)
}

async fn ask_who_is_elected(peers: &Peers) -> Option<KeeperIndex> {
    let nobody = || unavailable("it isn't elected");
    let ask = async |keeper: KeeperIndex| {
        let request = peers.request(Method::GET, keeper, wire::STATUS).timeout(REPORT_TIMEOUT);
        let status: Status =
            serde_json::from_slice(&wire::bytes(wire::send(request).await?).await?)
                .map_err(refused)?;
        matches!(status.standing, Standing::Elected).then_some(keeper).ok_or_else(nobody)
    };
    let asks =
        peers.others().map(|keeper| ask(keeper).boxed()).chain([async { Err(nobody()) }.boxed()]);
    select_ok(asks).await.map(|(keeper, _)| keeper).ok()
}
