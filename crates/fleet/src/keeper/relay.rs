//! The elected keeper may reach the other keepers, and so stay elected, while some clients can't reach
//! it. Those ask any keeper to *relay* their calls to its duties.

use axum::extract::Request;
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::select_ok;
use tidelock_ledger::Result;

use super::decision::KeeperIndex;
use super::peers::{Peers, REPORT_TIMEOUT};
use super::{Standing, Status};
use crate::wire::{self, refused, unavailable};
use crate::{Member, Role};

/// A header with the caller for whom a keeper speaks, as percent-encoded JSON.
const CALLER: &str = "tidelock-caller";

/// Has the elected keeper answer `request` as if `caller` had sent it there.
pub async fn pass_on(
    peers: &Peers,
    caller: &Member,
    request: Request,
    limit_bytes: usize,
) -> Result<Response> {
    let keeper = elected(peers).await?;
    let onward = peers.request(Method::POST, keeper, request.uri().path());
    let body = axum::body::to_bytes(request.into_body(), limit_bytes).await.map_err(unavailable)?;
    let caller = serde_json::to_vec(caller).expect("it is plain data");
    let caller = String::from_iter(url::form_urlencoded::byte_serialize(&caller));
    let request = onward.header(CONTENT_TYPE, "application/json").header(CALLER, caller);
    // The client watches only this keeper, and would wait out its whole timeout for a paused one.
    let replaced = async {
        tokio::time::sleep(REPORT_TIMEOUT).await;
        while elected(peers).await.is_ok_and(|now| now == keeper) {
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

async fn elected(peers: &Peers) -> Result<KeeperIndex> {
    let nobody = || unavailable("it knows of no elected keeper");
    let ask = async |keeper: KeeperIndex| {
        let request = peers.request(Method::GET, keeper, wire::STATUS).timeout(REPORT_TIMEOUT);
        let status: Status =
            serde_json::from_slice(&wire::bytes(wire::send(request).await?).await?)
                .map_err(refused)?;
        matches!(status.standing, Standing::Elected).then_some(keeper).ok_or_else(nobody)
    };
    let asks =
        peers.others().map(|keeper| ask(keeper).boxed()).chain([async { Err(nobody()) }.boxed()]);
    select_ok(asks).await.map(|(keeper, _)| keeper).map_err(|_| nobody())
}
