//! One request to one shelf, tried once.

use std::ops::Range;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use reqwest::header::{CONTENT_LENGTH, CONTENT_RANGE, RANGE};
use reqwest::{Body, RequestBuilder, Response, StatusCode};
use tidelock_ledger::{BlobCopy, ByteStream, Content, Error, Result, collect};
use tokio::time::timeout;

use crate::shelf::State;
use crate::{Credentials, Server};

/// The longest that a shelf may say nothing, other than while it is being written to.
const SILENCE: Duration = Duration::from_secs(10);
/// A write may take this long, and a second for each megabyte. Others overtake a slow one far sooner.
const WRITE_TIME: Duration = Duration::from_secs(20);
const MAX_STATE_BYTES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct Wire(reqwest::Client);

impl Wire {
    pub fn new(credentials: &Credentials) -> std::io::Result<Self> {
        // nginx closes an idle connection after 75 s.
        let client = credentials.http_client()?.pool_idle_timeout(Duration::from_secs(30));
        client.build().map(Self).map_err(std::io::Error::other)
    }

    pub async fn state(&self, shelf: &Server, patience: Duration) -> Result<State> {
        let ask = async {
            let response = send(shelf, self.0.get(shelf.address.url("/state")), patience).await?;
            let body = body(shelf, expect(shelf, response, StatusCode::OK)?);
            let state = serde_json::from_slice(&collect(body, MAX_STATE_BYTES, "a state").await?);
            let state = state.ok().filter(|state: &State| state.name == shelf.name);
            state.ok_or_else(|| unavailable(shelf, "is not the server that answers there"))
        };
        timeout(patience, ask).await.unwrap_or_else(|_| Err(silent(shelf)))
    }

    /// Returns once the new copy is synced. Each call writes another name, so none is ever repeated.
    pub async fn put(&self, shelf: &Server, blob: &Content) -> Result<BlobCopy> {
        let copy = BlobCopy::new(&shelf.name, blob.hash, blob.bytes);
        let request = self.0.put(url(shelf, &copy)).header(CONTENT_LENGTH, blob.bytes);
        let patience = WRITE_TIME + Duration::from_micros(blob.bytes);
        let response =
            send(shelf, request.body(Body::wrap_stream(blob.stream())), patience).await?;
        expect(shelf, response, StatusCode::CREATED).map(|_| copy)
    }

    /// As [`Shelves::read`](tidelock_ledger::Shelves::read).
    pub async fn get(
        &self,
        shelf: &Server,
        copy: &BlobCopy,
        range: Option<Range<u64>>,
    ) -> Result<ByteStream> {
        let mut request = self.0.get(url(shelf, copy));
        if let Some(Range { start, end }) = range {
            if start >= end {
                return Ok(stream::empty().boxed());
            }
            request = request.header(RANGE, format!("bytes={start}-{}", end - 1));
        }
        let response = send(shelf, request, SILENCE).await?;
        let name = || format!("the copy {} on shelf {}", copy.id, shelf.name);
        let (whole_bytes, wanted_bytes) = match (response.status(), range) {
            (StatusCode::NOT_FOUND, _) => return Err(Error::Missing(name())),
            (StatusCode::RANGE_NOT_SATISFIABLE, _) => return Err(Error::Damaged(name())),
            (StatusCode::PARTIAL_CONTENT, Some(range)) => {
                (size_in_range(&response), range.end - range.start)
            }
            (StatusCode::OK, _) => (response.content_length(), copy.bytes),
            _ => return Err(unexpected(shelf, &response)),
        };
        if whole_bytes != Some(copy.bytes) || response.content_length() != Some(wanted_bytes) {
            return Err(Error::Damaged(name()));
        }
        Ok(body(shelf, response))
    }

    pub async fn delete(&self, shelf: &Server, copy: &BlobCopy) -> Result<()> {
        let response = send(shelf, self.0.delete(url(shelf, copy)), SILENCE).await?;
        match response.status() {
            StatusCode::NO_CONTENT | StatusCode::NOT_FOUND => Ok(()),
            _ => Err(unexpected(shelf, &response)),
        }
    }
}

fn url(shelf: &Server, copy: &BlobCopy) -> String {
    shelf.address.url(&format!("/blobs/{}", copy.key()))
}

fn size_in_range(response: &Response) -> Option<u64> {
    response.headers().get(CONTENT_RANGE)?.to_str().ok()?.rsplit_once('/')?.1.parse().ok()
}

async fn send(shelf: &Server, request: RequestBuilder, patience: Duration) -> Result<Response> {
    let sent = timeout(patience, request.send()).await.map_err(|_| silent(shelf))?;
    sent.map_err(|error| unreachable(shelf, &error))
}

fn body(shelf: &Server, response: Response) -> ByteStream {
    let next = async |(shelf, mut response): (Server, Response)| {
        let piece = timeout(SILENCE, response.chunk()).await.map_err(|_| silent(&shelf))?;
        let piece = piece.map_err(|error| unreachable(&shelf, &error))?;
        Ok(piece.map(|piece| (piece, (shelf, response))))
    };
    stream::try_unfold((shelf.clone(), response), next).boxed()
}

fn expect(shelf: &Server, response: Response, status: StatusCode) -> Result<Response> {
    if response.status() == status { Ok(response) } else { Err(unexpected(shelf, &response)) }
}

fn unexpected(shelf: &Server, response: &Response) -> Error {
    match response.status() {
        StatusCode::INSUFFICIENT_STORAGE => unavailable(shelf, "is full"),
        status => unavailable(shelf, format_args!("answers {status}")),
    }
}

fn unreachable(shelf: &Server, error: &dyn std::error::Error) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    unavailable(shelf, format_args!("can't be reached: {cause}"))
}

pub(super) fn silent(shelf: &Server) -> Error {
    unavailable(shelf, "doesn't answer")
}

fn unavailable(shelf: &Server, problem: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("shelf {} at {} {problem}", shelf.name, shelf.address))
}
