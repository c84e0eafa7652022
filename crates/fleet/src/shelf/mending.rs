//! What a shelf does for the audit, so that no copy's bytes pass through a keeper: it hashes a copy, and it fetches
//! one from another shelf.
//!
//! Both take as long as the copy is large. So the answer is a stream, with a [`STEP`] for each piece that is done,
//! and then the copy's hash. A stream that ends without the hash has failed.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidelock_ledger::{BlobCopy, Error, Hash, Result, checked};
use tokio::sync::mpsc;
use tracing::warn;

use super::Shared;
use super::copies::{CopyName, PIECE_BYTES};
use super::routes::{Answer, require_room, status_of};
use crate::{Server, locked};

/// Stands for another [`PIECE_BYTES`].
pub const STEP: u8 = b'.';
/// The borrower must have begun to read by then.
const LOAN_TIME: Duration = Duration::from_secs(60);

/// A keeper's leave for the shelf `borrower` to read one copy. Shelves can read no others of each other.
#[derive(Serialize, Deserialize)]
pub struct Loan {
    pub copy: String,
    pub borrower: String,
}

/// A keeper's order to write `copy` with the bytes of `source`, which is on the shelf `from`.
#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub from: Server,
    pub source: BlobCopy,
    pub copy: String,
}

#[derive(Default)]
pub struct Loans(Mutex<HashMap<(String, String), Instant>>);

impl Loans {
    pub fn grant(&self, Loan { copy, borrower }: Loan) {
        let mut loans = locked(&self.0);
        loans.retain(|_, granted| granted.elapsed() < LOAN_TIME);
        loans.insert((copy, borrower), Instant::now());
    }

    /// Returns whether `borrower` had leave to read `copy`, which it then has no longer.
    pub fn redeem(&self, copy: &CopyName, borrower: &str) -> bool {
        let granted = locked(&self.0).remove(&(copy.as_str().into(), borrower.into()));
        granted.is_some_and(|granted| granted.elapsed() < LOAN_TIME)
    }
}

/// Counts bytes, and has a step sent for each piece.
struct Steps {
    sender: mpsc::UnboundedSender<Bytes>,
    bytes: u64,
}

impl Steps {
    fn add(&mut self, bytes: usize) {
        let before = self.bytes / PIECE_BYTES;
        self.bytes += bytes as u64;
        if let steps @ 1.. = self.bytes / PIECE_BYTES - before {
            self.sender.send(vec![STEP; steps as usize].into()).ok();
        }
    }
}

/// Does `work` until the caller hangs up, and answers with its steps and its hash.
fn answer_with<F: Future<Output = Result<Hash>> + Send + 'static>(
    work: impl FnOnce(Steps) -> F,
) -> Body {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let work = work(Steps { sender: sender.clone(), bytes: 0 });
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            done = work => match done {
                Ok(hash) => _ = sender.send(hash.to_string().into()),
                Err(error) => warn!(%error, "a request has failed"),
            },
        }
    });
    Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)).map(Result::Ok))
}

/// Reads the copy from the disk, past the cache.
pub(super) async fn hash(
    State(shelf): State<Arc<Shared>>,
    Json(name): Json<CopyName>,
) -> Answer<Body> {
    let copy = shelf.copies.open(name, true).await.map_err(status_of)?;
    let whole = 0..copy.bytes;
    let pieces = shelf.copies.read(copy, whole).await.map_err(status_of)?;
    Ok(answer_with(async |mut steps| {
        let (mut hasher, mut pieces) = (blake3::Hasher::new(), std::pin::pin!(pieces));
        while let Some(piece) = pieces.try_next().await? {
            hasher.update(&piece);
            steps.add(piece.len());
        }
        Ok(hasher.finalize().into())
    }))
}

/// The new copy gets its name only if its bytes have the blob's hash.
pub(super) async fn fetch(
    State(shelf): State<Arc<Shared>>,
    Json(order): Json<Fetch>,
) -> Answer<Body> {
    let Fetch { from, source, copy } = order;
    let name = CopyName::try_from(copy).map_err(|_| axum::http::StatusCode::BAD_REQUEST)?;
    let claim = shelf.copies.claim(name).ok_or(axum::http::StatusCode::CONFLICT)?;
    require_room(&shelf).await?;
    Ok(answer_with(async move |mut steps| {
        let bytes =
            checked(shelf.wire.get(&from, &source, None).await?, source.blob, &source.key());
        let bytes = bytes.inspect_ok(move |piece| steps.add(piece.len())).boxed();
        claim.write(bytes).await.map_err(Error::io("fetch a copy"))?;
        Ok(source.blob)
    }))
}
