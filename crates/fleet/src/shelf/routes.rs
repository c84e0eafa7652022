//! A shelf's HTTP routes, and which role may use each.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_RANGE, RANGE};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use tidelock_ledger::{Error, blocking};
use tracing::warn;

use super::copies::CopyName;
use super::{Shared, mending};
use crate::{Member, Role, upload};

/// The answer for a copy that is there, and that the shelf's disk has failed to read again and again.
pub const UNREADABLE: StatusCode = StatusCode::GONE;
/// Takes the names of copies, and gives the sizes of the first of them.
pub const SIZES: &str = "/sizes";
/// The same, and gives for each whether no file has that name.
pub const MISSING: &str = "/missing";
/// Takes a byte, and gives the names and sizes of the copies whose hashes begin with that.
pub const LIST: &str = "/list";
/// The same, for those whose first byte can be read.
pub const LIST_READABLE: &str = "/list-readable";
/// Takes the name of a copy. This and the next two are for [mending](super::mending).
pub const HASH: &str = "/hash";
pub const LEND: &str = "/lend";
pub const FETCH: &str = "/fetch";

const SYNC_POLL: std::time::Duration = std::time::Duration::from_millis(20);

pub(super) type Answer<T> = Result<T, StatusCode>;

pub(super) fn all(shelf: Arc<Shared>) -> Router {
    // The audit counts no copy until it has an answer to this.
    let state = async |State(shelf): State<Arc<Shared>>| {
        while !shelf.copies.folder.is_synced() {
            tokio::time::sleep(SYNC_POLL).await;
        }
        Json(blocking(move || shelf.state()).await)
    };
    let sizes =
        async |State(shelf): State<Arc<Shared>>, Json(names)| Json(shelf.copies.sizes(names).await);
    let missing = async |State(shelf): State<Arc<Shared>>, Json(names)| {
        Json(shelf.copies.missing(names).await)
    };
    let list = |tries_each| {
        post(move |State(shelf): State<Arc<Shared>>, Json(byte)| async move {
            Json(shelf.copies.list(byte, tries_each).await)
        })
    };
    let lend = async |State(shelf): State<Arc<Shared>>, Json(loan)| shelf.loans.grant(loan);
    Router::new()
        .route(LIST, list(false))
        .route(LIST_READABLE, list(true))
        .route(HASH, post(mending::hash))
        .route(LEND, post(lend))
        .route(FETCH, post(mending::fetch))
        .route("/state", get(state))
        .route(SIZES, post(sizes))
        .route(MISSING, post(missing))
        .route("/blobs/{*name}", get(read).put(write).delete(delete))
        .fallback(StatusCode::BAD_REQUEST)
        .layer(middleware::map_request(admit))
        .with_state(shelf)
}

async fn admit(Extension(role): Extension<Role>, request: Request) -> Answer<Request> {
    let roles: &[Role] = match *request.method() {
        // `read` requires a loan of a shelf.
        Method::GET if role == Role::Shelf && request.uri().path().starts_with("/blobs/") => {
            &[Role::Shelf]
        }
        Method::GET | Method::HEAD => &[Role::Keeper, Role::Owner, Role::Worker, Role::Reader],
        Method::PUT => &[Role::Keeper, Role::Owner, Role::Worker],
        Method::DELETE => &[Role::Keeper],
        Method::POST
            if [SIZES, MISSING, LIST, LIST_READABLE, HASH, LEND, FETCH]
                .contains(&request.uri().path()) =>
        {
            &[Role::Keeper]
        }
        _ => &[],
    };
    if roles.contains(&role) { Ok(request) } else { Err(StatusCode::FORBIDDEN) }
}

async fn read(
    State(shelf): State<Arc<Shared>>,
    Path(name): Path<CopyName>,
    Extension(Member { role, name: caller, .. }): Extension<Member>,
    headers: HeaderMap,
) -> Answer<Response> {
    if role == Role::Shelf && !shelf.loans.redeem(&name, &caller) {
        return Err(StatusCode::FORBIDDEN);
    }
    // An audit or `verify` reads a whole copy to check it. Workers do so for mirrors, many at once.
    let is_check = role != Role::Worker && !headers.contains_key(RANGE);
    let copy = shelf.copies.open(name, is_check).await.map_err(status_of)?;
    let (whole, mut response) = (copy.bytes, Response::builder());
    let range = match asked_range(&headers) {
        None => 0..whole,
        Some(range) if range.start >= whole => return Err(StatusCode::RANGE_NOT_SATISFIABLE),
        Some(Range { start, end }) => {
            let part = format!("bytes {start}-{}/{whole}", end.min(whole) - 1);
            response = response.status(StatusCode::PARTIAL_CONTENT).header(CONTENT_RANGE, part);
            start..end.min(whole)
        }
    };
    let response = response.header(CONTENT_LENGTH, range.end - range.start);
    let bytes = shelf.copies.read(copy, range).await.map_err(status_of)?;
    Ok(response.body(Body::from_stream(bytes)).expect("the headers are numbers"))
}

/// Reads `bytes=FIRST-LAST`. RFC 9110, 14.2, lets a server ignore any other form.
fn asked_range(headers: &HeaderMap) -> Option<Range<u64>> {
    let (first, last) =
        headers.get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    let range = first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1);
    (!range.is_empty()).then_some(range)
}

async fn write(
    State(shelf): State<Arc<Shared>>,
    Path(name): Path<CopyName>,
    headers: HeaderMap,
    body: Body,
) -> Answer<StatusCode> {
    let claim = shelf.copies.claim(name).ok_or(StatusCode::CONFLICT)?;
    if headers.contains_key(CONTENT_RANGE) {
        return Err(StatusCode::NOT_IMPLEMENTED);
    }
    require_room(&shelf).await?;
    claim
        .write(upload::receive(body, u64::MAX))
        .await
        .map_err(Error::io("write a copy"))
        .map_err(status_of)?;
    Ok(StatusCode::CREATED)
}

pub(super) async fn require_room(shelf: &Arc<Shared>) -> Answer<()> {
    let shelf = shelf.clone();
    let has_room = blocking(move || shelf.disk.free_bytes().unwrap_or(0) > shelf.keep_free_bytes);
    has_room.await.then_some(()).ok_or(StatusCode::INSUFFICIENT_STORAGE)
}

async fn delete(State(shelf): State<Arc<Shared>>, Path(name): Path<CopyName>) -> StatusCode {
    shelf.copies.delete(name).await.map_or_else(status_of, |()| StatusCode::NO_CONTENT)
}

pub(super) fn status_of(error: Error) -> StatusCode {
    let status = match &error {
        Error::Damaged(_) => UNREADABLE,
        Error::Io { cause, .. } => match cause.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => return StatusCode::NOT_FOUND,
            ErrorKind::AlreadyExists => StatusCode::METHOD_NOT_ALLOWED,
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StatusCode::INSUFFICIENT_STORAGE,
            // Something other than a regular file has the copy's name.
            ErrorKind::InvalidData | ErrorKind::IsADirectory => StatusCode::NOT_FOUND,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        },
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    warn!(%error, "a request has failed");
    status
}
