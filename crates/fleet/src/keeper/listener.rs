//! Accepts connections over mutual TLS, and tells the routes who is calling.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use tracing::warn;

use crate::Member;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a client keeps a connection that it doesn't use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn serve(listener: TcpListener, tls: rustls::ServerConfig, routes: Router) -> Infallible {
    let (acceptor, mut connections) = (TlsAcceptor::from(Arc::new(tls)), JoinSet::new());
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                _ = connections.spawn(converse(stream, acceptor.clone(), routes.clone()))
            }
            Err(error) => {
                warn!("can't accept a connection: {error}");
                sleep(Duration::from_secs(1)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn converse(stream: TcpStream, acceptor: TlsAcceptor, routes: Router) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let stream =
        match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream).into_fallible()).await.ok()? {
            Ok(stream) => stream,
            Err((_, stream)) => return linger(stream).await,
        };
    let member = Member::of(stream.get_ref().1.peer_certificates()?.first()?)?;
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(member.role);
        request.extensions_mut().insert(member.clone());
        routes.clone().oneshot(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    http.serve_connection(TokioIo::new(stream), service).await.ok()
}

/// Lets a rejected client read why. To close with its request unread would reset the connection,
/// which it would take for an outage.
async fn linger(mut stream: TcpStream) -> Option<()> {
    stream.shutdown().await.ok()?;
    timeout(HANDSHAKE_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink()))
        .await
        .ok()?
        .ok()
        .map(drop)
}
