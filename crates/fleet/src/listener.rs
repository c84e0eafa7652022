//! Accepts connections over mutual TLS, and tells the routes who is calling.
//!
//! Connections that have shown no certificate get 10 s, and at most half of the server's descriptors.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidelock_untrusted::invalid;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tower::ServiceExt;
use tracing::{info, warn};

use crate::gate::Gate;
use crate::tls::BULK;
use crate::{Address, Certificate, Member, Role};

/// What a server logs once its port is its own.
pub const LISTENING: &str = "listening for the fleet";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// More than a thousand workers open at once.
const MAX_HANDSHAKES: u64 = 16_384;
/// Longer than a client keeps a connection that it doesn't use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Listens at `instead`, or else at the `planned` address.
pub async fn bind(planned: &Address, instead: Option<SocketAddr>) -> io::Result<TcpListener> {
    let address = instead.map_or_else(|| planned.to_string(), |address| address.to_string());
    let listener = TcpListener::bind(&address)
        .await
        .map_err(|error| invalid(format_args!("can't listen on {address}: {error}")))?;
    // Each worker holds a few connections.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    info!(address, "{LISTENING}");
    Ok(listener)
}

/// Anybody can connect, so those that have yet to show a certificate get only a part of the descriptors.
/// Beyond that, each takes the place of the oldest.
///
/// Connections that carry a keeper's rounds are served by the threads of `rounds`, where no client delays them.
pub async fn serve(
    listener: TcpListener,
    tls: rustls::ServerConfig,
    gate: Gate,
    routes: Router,
    rounds: Option<Handle>,
) -> Infallible {
    let routes = gate.routes().fallback_service(routes);
    let (acceptor, mut connections) = (TlsAcceptor::from(Arc::new(tls)), JoinSet::new());
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_handshakes = (descriptors / 2).min(MAX_HANDSHAKES) as usize;
    let (mut handshakes, mut by_age) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        tokio::select! {
            Some(ended) = handshakes.join_next() => if let Ok(Some(stream)) = ended {
                let (gate, routes) = (gate.clone(), routes.clone());
                if let Some(rounds) = rounds.as_ref().filter(|_| carries_rounds(&stream)) {
                    connections.spawn_on(async { converse(adopt(stream).ok()?, gate, routes).await }, rounds);
                } else {
                    connections.spawn(converse(stream, gate, routes));
                }
            },
            accepted = listener.accept(), if handshakes.len() <= max_handshakes => match accepted {
                Ok((stream, _)) => by_age.push_back(handshakes.spawn(greet(stream, acceptor.clone()))),
                Err(error) => {
                    warn!("can't accept a connection: {error}");
                    sleep(Duration::from_secs(1)).await;
                }
            },
        }
        while by_age.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
        if let Some(oldest) = by_age.pop_front_if(|_| handshakes.len() > max_handshakes) {
            oldest.abort();
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn greet(stream: TcpStream, acceptor: TlsAcceptor) -> Option<TlsStream<TcpStream>> {
    stream.set_nodelay(true).ok()?;
    match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream).into_fallible()).await.ok()? {
        Ok(stream) => Some(stream),
        Err((_, stream)) => linger(stream).await.and(None),
    }
}

fn carries_rounds(stream: &TlsStream<TcpStream>) -> bool {
    let session = stream.get_ref().1;
    let member = session.peer_certificates().and_then(|chain| Member::of(chain.first()?));
    member.is_some_and(|member| member.role == Role::Keeper)
        && session.alpn_protocol() != Some(BULK)
}

/// Has the calling runtime wait for the socket, in place of the one that has accepted it.
fn adopt(mut stream: TlsStream<TcpStream>) -> io::Result<TlsStream<TcpStream>> {
    let socket = stream.get_mut().0;
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(stream)
}

/// The connection is cut, with any transfer on it, as soon as the `gate` refuses its certificate. The client then
/// connects again, and is told why.
async fn converse(mut stream: TlsStream<TcpStream>, gate: Gate, routes: Router) -> Option<()> {
    let certificate = Certificate::read(stream.get_ref().1.peer_certificates()?.first()?)?;
    let was_admitted = gate.admit(&certificate).is_ok();
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(certificate.member.role);
        request.extensions_mut().insert(certificate.member.clone());
        request.extensions_mut().insert(certificate.clone());
        let (admission, routes) = (gate.admit(&certificate), routes.clone());
        async move {
            match admission {
                Ok(()) => routes.oneshot(request).await,
                Err(denial) => Ok(denial.into_response()),
            }
        }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    http.keep_alive(was_admitted);
    tokio::select! {
        served = http.serve_connection(TokioIo::new(&mut stream), service) => served.ok()?,
        () = gate.until_refused(&certificate), if was_admitted => return None,
    }
    linger(stream.into_inner().0).await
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
