//! Serves metrics, or the page of a fleet, over HTTP. Anybody may connect, so connections are few and short: they
//! must never take the descriptors that a worker needs for its runs.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use metrics_exporter_prometheus::PrometheusBuilder;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::error::{Error, Exit, Result};

const BUCKETS_S: [f64; 10] = [0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 10.0, 60.0, 600.0, 3600.0];
/// A further connection ends the oldest, so that idle ones can't keep a scraper out.
const MAX_CONNECTIONS: usize = 32;
const MAX_CONNECTION_TIME: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: u64 = 16 << 10;
/// Samples of histograms take memory until they are put in their buckets.
const UPKEEP_PERIOD: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

fn refusal(address: SocketAddr, cause: impl std::fmt::Display) -> Error {
    Error::new(Exit::BadInput, format_args!("can't serve metrics at {address}: {cause}"))
}

/// What matters of a request.
pub struct Request {
    pub method: String,
    pub path: String,
    pub host: String,
}

pub struct Response {
    /// Such as `200 OK`.
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

/// From now on, answers each request at `address` with the metrics that `page` returns, but for `/health`.
pub async fn serve_text(
    address: SocketAddr,
    page: impl Fn() -> String + Clone + Send + 'static,
) -> Result<()> {
    let listener = TcpListener::bind(address).await.map_err(|error| refusal(address, error))?;
    tokio::spawn(accept(listener, move |request: Request| {
        let body = if request.path == "/health" { "OK".into() } else { page() };
        Response { status: "200 OK", content_type: "text/plain; version=0.0.4", body }
    }));
    Ok(())
}

/// Serves those of this process's worker.
pub async fn serve_metrics(address: SocketAddr) -> Result<()> {
    let builder = PrometheusBuilder::new().set_buckets(&BUCKETS_S);
    let metrics = builder.and_then(PrometheusBuilder::install_recorder);
    let metrics = metrics.map_err(|error| refusal(address, error))?;
    tidelock_sweep::describe_metrics();
    let same_metrics = metrics.clone();
    serve_text(address, move || same_metrics.render()).await?;
    tokio::spawn(async move {
        loop {
            sleep(UPKEEP_PERIOD).await;
            metrics.run_upkeep();
        }
    });
    Ok(())
}

pub async fn accept(
    listener: TcpListener,
    page: impl Fn(Request) -> Response + Clone + Send + 'static,
) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTIONS
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            oldest.await.ok();
        }
        let answering = timeout(MAX_CONNECTION_TIME, answer(stream, page.clone()));
        connections.push_back(tokio::spawn(answering));
    }
}

async fn answer(mut stream: TcpStream, page: impl Fn(Request) -> Response) -> io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    let Some(request) = lines.next_line().await? else { return Ok(()) };
    let mut host = String::new();
    while let Some(header) = lines.next_line().await?.filter(|header| !header.is_empty()) {
        if let Some(value) = header.to_ascii_lowercase().strip_prefix("host:") {
            host = value.trim().into();
        }
    }
    let mut words = request.split(' ');
    let [method, path] = std::array::from_fn(|_| words.next().unwrap_or_default().into());
    let Response { status, content_type, body } = page(Request { method, path, host });
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}
