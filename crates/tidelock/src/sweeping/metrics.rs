//! Serves a worker's metrics over HTTP. Anybody may connect, so connections are few and short: they
//! must never take the descriptors that the worker needs for its runs.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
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

pub async fn serve_metrics(address: SocketAddr) -> Result<()> {
    let refusal = |cause: &dyn std::fmt::Display| {
        Error::new(Exit::BadInput, format_args!("can't serve metrics at {address}: {cause}"))
    };
    let listener = TcpListener::bind(address).await.map_err(|error| refusal(&error))?;
    let builder = PrometheusBuilder::new().set_buckets(&BUCKETS_S);
    let metrics =
        builder.and_then(PrometheusBuilder::install_recorder).map_err(|it| refusal(&it))?;
    tidelock_sweep::describe_metrics();
    tokio::spawn(accept(listener, metrics.clone()));
    tokio::spawn(async move {
        loop {
            sleep(UPKEEP_PERIOD).await;
            metrics.run_upkeep();
        }
    });
    Ok(())
}

async fn accept(listener: TcpListener, metrics: PrometheusHandle) {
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
        let answering = timeout(MAX_CONNECTION_TIME, answer(stream, metrics.clone()));
        connections.push_back(tokio::spawn(answering));
    }
}

/// Every path gives the metrics, but for `/health`.
async fn answer(mut stream: TcpStream, metrics: PrometheusHandle) -> io::Result<()> {
    let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    let Some(request) = lines.next_line().await? else { return Ok(()) };
    while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}
    let is_health = request.split(' ').nth(1) == Some("/health");
    let body = if is_health { "OK".into() } else { metrics.render() };
    let response = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n\
         Connection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}
