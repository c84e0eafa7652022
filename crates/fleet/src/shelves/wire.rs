//! One request to one shelf, tried once.

use std::future::ready;
use std::ops::Range;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::header::{CONTENT_RANGE, CONTENT_TYPE, RANGE};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tidelock_ledger::{BlobCopy, ByteStream, Content, Error, Hash, Result, checked, collect};
use tokio::time::timeout;

use crate::shelf::{
    FETCH, Fetch, HASH, LEND, LIST, LIST_READABLE, Loan, MISSING, PIECE_BYTES, SIZES, STEP, State,
    UNREADABLE,
};
use crate::tls::Dialer;
use crate::upload::{self, Progress};
use crate::{Credentials, Role, Server};

/// The longest that a shelf may say nothing, other than while it is being written to.
const SILENCE: Duration = Duration::from_secs(10);
const MAX_STATE_BYTES: u64 = 4096;
const MAX_SIZES_BYTES: u64 = 1 << 20;
/// For the copies of one subfolder, of which a cold disk seeks for each.
const MAX_LIST_BYTES: u64 = 256 << 20;
const LIST_PATIENCE: Duration = Duration::from_mins(10);

#[derive(Clone)]
pub(crate) struct Wire(Dialer);

impl Wire {
    pub fn new(credentials: &Credentials) -> std::io::Result<Self> {
        Dialer::new(credentials, Role::Shelf).map(Self)
    }

    pub async fn state(&self, shelf: &Server, patience: Duration) -> Result<State> {
        let ask = async {
            let response =
                send(shelf, self.0.request(Method::GET, shelf, "/state"), patience).await?;
            let body = body(shelf, expect(shelf, response, StatusCode::OK)?);
            let state = serde_json::from_slice(&collect(body, MAX_STATE_BYTES, "a state").await?);
            let state = state.ok().filter(|state: &State| state.name == shelf.name);
            state.ok_or_else(|| unavailable(shelf, "is not the server that answers there"))
        };
        timeout(patience, ask).await.unwrap_or_else(|_| Err(silent(shelf)))
    }

    /// Returns the size on `shelf` of each of the first of `copies`, if it is there and can be read.
    pub async fn sizes(
        &self,
        shelf: &Server,
        copies: &[BlobCopy],
        patience: Duration,
    ) -> Result<Vec<Option<u64>>> {
        self.ask_of_each(SIZES, shelf, copies, patience).await
    }

    /// Returns for each of the first of `copies` whether `shelf` has no such file. A shelf of an earlier version refuses.
    pub async fn missing(
        &self,
        shelf: &Server,
        copies: &[BlobCopy],
        patience: Duration,
    ) -> Result<Vec<bool>> {
        self.ask_of_each(MISSING, shelf, copies, patience).await
    }

    async fn ask_of_each<T: DeserializeOwned>(
        &self,
        path: &str,
        shelf: &Server,
        copies: &[BlobCopy],
        patience: Duration,
    ) -> Result<Vec<T>> {
        let names = Vec::from_iter(copies.iter().map(BlobCopy::key));
        let response = self.post(shelf, path, names, patience);
        let body = body(shelf, expect(shelf, response.await?, StatusCode::OK)?);
        let sizes = serde_json::from_slice(&collect(body, MAX_SIZES_BYTES, "sizes").await?);
        sizes.map_err(|error| unavailable(shelf, format_args!("gives no sizes: {error}")))
    }

    async fn post(
        &self,
        shelf: &Server,
        path: &str,
        question: impl serde::Serialize,
        patience: Duration,
    ) -> Result<Response> {
        let request = self.0.request(Method::POST, shelf, path);
        let body = serde_json::json!(question).to_string();
        send(shelf, request.header(CONTENT_TYPE, "application/json").body(body), patience).await
    }

    /// Returns the copies on `shelf` of the blobs whose hashes begin with `first_byte`.
    pub async fn list(&self, shelf: &Server, first_byte: u8) -> Result<Vec<BlobCopy>> {
        self.list_by(LIST, shelf, first_byte).await
    }

    /// The same, without those whose first byte the shelf can't read. A shelf of an earlier version refuses.
    pub async fn list_readable(&self, shelf: &Server, first_byte: u8) -> Result<Vec<BlobCopy>> {
        self.list_by(LIST_READABLE, shelf, first_byte).await
    }

    async fn list_by(&self, path: &str, shelf: &Server, first_byte: u8) -> Result<Vec<BlobCopy>> {
        let response = self.post(shelf, path, first_byte, LIST_PATIENCE).await?;
        let body = body(shelf, expect(shelf, response, StatusCode::OK)?);
        let list = collect(body, MAX_LIST_BYTES, "a list").await?;
        let files: Vec<(&str, u64)> = serde_json::from_slice(&list)
            .map_err(|error| unavailable(shelf, format_args!("gives no list: {error}")))?;
        Ok(files
            .into_iter()
            .filter_map(|(key, bytes)| BlobCopy::of_key(key, &shelf.name, bytes))
            .collect())
    }

    /// Has `shelf` read all of `copy`, and fails unless that has its hash. [`Error::Refused`] means that the shelf
    /// can't do that.
    pub async fn check(
        &self,
        shelf: &Server,
        copy: &BlobCopy,
        on_progress: impl Fn(),
    ) -> Result<()> {
        let response = self.post(shelf, HASH, copy.key(), SILENCE).await?;
        let hash = match response.status() {
            StatusCode::OK => final_hash(shelf, response, |_| on_progress()).await?,
            StatusCode::NOT_FOUND => return Err(Error::Missing(name_of(copy))),
            UNREADABLE => return Err(Error::Damaged(name_of(copy))),
            StatusCode::FORBIDDEN | StatusCode::BAD_REQUEST | StatusCode::METHOD_NOT_ALLOWED => {
                return Err(Error::Refused(unexpected(shelf, &response).to_string()));
            }
            _ => return Err(unexpected(shelf, &response)),
        };
        if hash == copy.blob { Ok(()) } else { Err(Error::Damaged(name_of(copy))) }
    }

    /// Has the shelf `to` fetch `source` from the shelf `from`. Returns once the new copy is whole and synced.
    pub async fn transfer(
        &self,
        from: &Server,
        source: &BlobCopy,
        to: &Server,
        progress: Progress,
    ) -> Result<BlobCopy> {
        let loan = Loan { copy: source.key(), borrower: to.name.clone() };
        expect(from, self.post(from, LEND, loan, SILENCE).await?, StatusCode::OK)?;
        let copy = BlobCopy::new(&to.name, source.blob, source.bytes);
        let fetch = Fetch { from: from.clone(), source: source.clone(), copy: copy.key() };
        let response = expect(to, self.post(to, FETCH, fetch, SILENCE).await?, StatusCode::OK)?;
        final_hash(to, response, |steps| progress.add(steps * PIECE_BYTES)).await.map(|_| copy)
    }

    /// Returns once the new copy is synced. Each call writes another name, so none is ever repeated.
    pub async fn put(
        &self,
        shelf: &Server,
        blob: &Content,
        progress: Progress,
    ) -> Result<BlobCopy> {
        self.write(
            shelf,
            BlobCopy::new(&shelf.name, blob.hash, blob.bytes),
            blob.stream(),
            progress,
        )
        .await
    }

    /// The same for the blob of `source`, which flows from the shelf `from` through no disk of ours.
    pub async fn relay(
        &self,
        from: &Server,
        source: &BlobCopy,
        to: &Server,
        progress: Progress,
    ) -> Result<BlobCopy> {
        let bytes = self.get(from, source, Some(0..source.bytes)).await?;
        let bytes = one_piece_behind(checked(bytes, source.blob, &source.key()));
        self.write(to, BlobCopy::new(&to.name, source.blob, source.bytes), bytes, progress).await
    }

    async fn write(
        &self,
        shelf: &Server,
        copy: BlobCopy,
        bytes: ByteStream,
        progress: Progress,
    ) -> Result<BlobCopy> {
        let sent =
            upload::send(self.request(Method::PUT, shelf, &copy), bytes, copy.bytes, progress)
                .await;
        let response =
            sent.ok_or_else(|| silent(shelf))?.map_err(|error| unreachable(shelf, &error))?;
        expect(shelf, response, StatusCode::CREATED).map(|_| copy)
    }

    /// As [`Shelves::read`](tidelock_ledger::Shelves::read).
    pub async fn get(
        &self,
        shelf: &Server,
        copy: &BlobCopy,
        range: Option<Range<u64>>,
    ) -> Result<ByteStream> {
        let mut request = self.request(Method::GET, shelf, copy);
        if let Some(Range { start, end }) = range {
            if start >= end {
                return Ok(stream::empty().boxed());
            }
            request = request.header(RANGE, format!("bytes={start}-{}", end - 1));
        }
        let response = send(shelf, request, SILENCE).await?;
        let name = || name_of(copy);
        let (whole_bytes, wanted_bytes) = match (response.status(), range) {
            (StatusCode::NOT_FOUND, _) => return Err(Error::Missing(name())),
            (StatusCode::RANGE_NOT_SATISFIABLE | UNREADABLE, _) => {
                return Err(Error::Damaged(name()));
            }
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
        let response = send(shelf, self.request(Method::DELETE, shelf, copy), SILENCE).await?;
        match response.status() {
            StatusCode::NO_CONTENT | StatusCode::NOT_FOUND => Ok(()),
            _ => Err(unexpected(shelf, &response)),
        }
    }

    fn request(&self, method: Method, shelf: &Server, copy: &BlobCopy) -> RequestBuilder {
        self.0.request(method, shelf, &format!("/blobs/{}", copy.key()))
    }
}

fn name_of(copy: &BlobCopy) -> String {
    format!("the copy {} on shelf {}", copy.id, copy.shelf)
}

/// Reads an answer that has steps, and then a hash.
async fn final_hash(shelf: &Server, response: Response, on_steps: impl Fn(u64)) -> Result<Hash> {
    const DIGITS: usize = 64;
    let (mut body, mut digits) = (body(shelf, response), String::new());
    while let Some(piece) = body.try_next().await?.filter(|_| digits.len() <= DIGITS) {
        let steps = piece.iter().take_while(|&&byte| byte == STEP).count();
        on_steps(steps as u64);
        digits += &String::from_utf8_lossy(&piece[steps..]);
    }
    digits.parse().map_err(|_| unavailable(shelf, "has failed half way; its log says why"))
}

/// Gives no piece until the next has come, or the end. So a write never completes if its source ends in an error.
fn one_piece_behind(bytes: ByteStream) -> ByteStream {
    let with_end = bytes.map(Some).chain(stream::iter([None]));
    let earlier = with_end.scan(None, |held, next| {
        ready(Some(match next {
            Some(Err(error)) => {
                *held = None;
                Some(Err(error))
            }
            next => std::mem::replace(held, next),
        }))
    });
    earlier.filter_map(ready).boxed()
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

#[tokio::test]
async fn a_relay_withholds_the_last_piece_of_a_rotten_source() {
    let lengths = async |hash| {
        let pieces = stream::iter(["ab", "c"].map(|piece| Ok(piece.into()))).boxed();
        let relayed = one_piece_behind(checked(pieces, hash, "it"));
        relayed.map(|piece| Some(piece.ok()?.len())).collect::<Vec<_>>().await
    };
    assert_eq!(lengths(Content::of_bytes("abc").hash).await, [Some(2), Some(1)]);
    assert_eq!(lengths(Content::of_bytes("abd").hash).await, [Some(2), None]);
}
