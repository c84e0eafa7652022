//! Uploads, which either end gives up only when they stand still. A slow link may take any time.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{RequestBuilder, Response};
use tidelock_ledger::{ByteStream, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::locked;
use crate::wire::{self, unavailable};

const STALL: Duration = Duration::from_secs(30);
/// A sender sees its progress in such steps.
const STEP_BYTES: usize = 64 << 10;
/// A receiver gathers so much for each write to its disk.
const WRITE_BYTES: usize = 256 << 10;

/// How many bytes of an upload its connection has taken, and when it last took any.
#[derive(Clone)]
pub struct Progress(Arc<Mutex<(u64, Instant)>>);

impl Progress {
    pub fn new() -> Self {
        Self(Arc::new((0, Instant::now()).into()))
    }

    pub fn add(&self, bytes: u64) {
        let mut progress = locked(&self.0);
        *progress = (progress.0 + bytes, Instant::now());
    }

    pub fn get(&self) -> (u64, Instant) {
        *locked(&self.0)
    }
}

/// Sends a `body` of so many `bytes` as that of `request`. Returns `None` if the server has fallen silent.
pub async fn send(
    request: RequestBuilder,
    body: ByteStream,
    bytes: u64,
    progress: Progress,
) -> Option<reqwest::Result<Response>> {
    let (body, silence) = watched(body, bytes);
    let body = body.inspect_ok(move |step| progress.add(step.len() as u64));
    let request = request.header(CONTENT_LENGTH, bytes);
    tokio::select! {
        response = request.body(reqwest::Body::wrap_stream(body)).send() => Some(response),
        () = silence => None,
    }
}

/// Returns the bytes, and a future that ends when their reader has stalled, or is late with its answer.
fn watched(body: ByteStream, bytes: u64) -> (ByteStream, impl Future<Output = ()>) {
    let (began, (counter, mut left)) = (Instant::now(), watch::channel(bytes));
    let count = move |step: &Bytes| counter.send_modify(|left| *left -= step.len() as u64);
    let body = body.map_ok(steps_of).try_flatten().inspect_ok(count);
    let silence = async move {
        while *left.borrow_and_update() > 0 {
            match timeout(STALL, left.changed()).await {
                Ok(Ok(())) => {}
                Ok(Err(_dropped)) => break,
                Err(_stalled) => return,
            }
        }
        // Sockets may still hold as much as the link has carried, and a sync gets a second for each megabyte.
        sleep(STALL + began.elapsed() + Duration::from_micros(bytes)).await;
    };
    (body.boxed(), silence)
}

fn steps_of(piece: Bytes) -> ByteStream {
    let steps = piece.chunks(STEP_BYTES).map(|step| Ok(piece.slice_ref(step)));
    stream::iter(Vec::from_iter(steps)).boxed()
}

/// The bytes of a request, which end in an error if its sender falls silent or sends over `limit_bytes`.
pub fn receive(body: axum::body::Body, limit_bytes: u64) -> ByteStream {
    let gather = async |(mut body, allowed): (ByteStream, u64)| {
        let mut piece = BytesMut::new();
        while piece.len() < WRITE_BYTES
            && let Some(more) = wire::within(STALL, "an upload", body.try_next()).await?
        {
            piece.extend_from_slice(&more);
        }
        let allowed = allowed.checked_sub(piece.len() as u64);
        let allowed = allowed.ok_or_else(|| wire::refused("the upload is too large"))?;
        Result::Ok((!piece.is_empty()).then(|| (piece.freeze(), (body, allowed))))
    };
    let body = body.into_data_stream().map_err(unavailable).fuse().boxed();
    stream::try_unfold((body, limit_bytes), gather).boxed()
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_given_up_only_when_it_stands_still() {
    let content = tidelock_ledger::Content::of_bytes(vec![0; 100 * STEP_BYTES]);
    for steps in [0, 1, 50, 99] {
        let (began, (mut body, silence)) =
            (Instant::now(), watched(content.stream(), content.bytes));
        let crawl = body.by_ref().take(steps).for_each(|_| sleep(STALL / 2));
        tokio::join!(crawl, silence);
        let last_step = STALL / 2 * steps.saturating_sub(1) as u32;
        assert_eq!(began.elapsed().as_secs(), (last_step + STALL).as_secs());
    }
}
