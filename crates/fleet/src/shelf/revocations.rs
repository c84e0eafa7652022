//! A shelf learns the revocations from the keepers. Its disk may be old, so it stores none, and
//! serves a client only if it has lately heard them all.

use std::convert::Infallible;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::{Extension, Router, middleware};
use tidelock_ledger::{Error, Result, Revocation};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::gate::{Gate, REVOCATIONS};
use crate::{Certificate, Client};

const INTERVAL: Duration = Duration::from_secs(2);
const KEEPER_PATIENCE: Duration = Duration::from_secs(5);
/// Longer than a client waits for the keepers, without which it has no use for a shelf.
const MAX_AGE: Duration = Duration::from_secs(120);
/// A client's request waits so long for the keepers' answer.
const CLIENT_PATIENCE: Duration = Duration::from_secs(5);

/// Its clones share what they know.
#[derive(Clone, Default)]
pub struct Revocations {
    pub gate: Gate,
    /// The gate knows all that were committed before this time.
    known_at: watch::Sender<Option<Instant>>,
}

impl Revocations {
    pub async fn follow(&self, keepers: &Client) -> Infallible {
        loop {
            let asked_at = Instant::now();
            match ask(keepers).await {
                Ok(revocations) => {
                    self.gate.learn(revocations);
                    self.known_at.send_replace(Some(asked_at));
                }
                Err(error) => warn!(%error, "can't learn which certificates are revoked"),
            }
            sleep(INTERVAL).await;
        }
    }

    /// Whether it knows enough to serve clients.
    pub fn are_known(&self) -> bool {
        is_recent(&self.known_at.borrow())
    }

    pub fn guard(&self, routes: Router) -> Router {
        routes.layer(middleware::map_request_with_state(self.clone(), admit))
    }
}

fn is_recent(known_at: &Option<Instant>) -> bool {
    known_at.is_some_and(|time| time.elapsed() < MAX_AGE)
}

async fn ask(keepers: &Client) -> Result<Vec<Revocation>> {
    match keepers.call(REVOCATIONS, &(), KEEPER_PATIENCE).await {
        // A keeper that isn't upgraded yet can't serve a ledger that has a revocation.
        Err(Error::Refused(text)) if text == StatusCode::NOT_FOUND.to_string() => Ok(Vec::new()),
        answer => answer,
    }
}

async fn admit(
    State(revocations): State<Revocations>,
    Extension(caller): Extension<Certificate>,
    request: Request,
) -> std::result::Result<Request, StatusCode> {
    if caller.member.role.is_client() {
        let mut known_at = revocations.known_at.subscribe();
        if timeout(CLIENT_PATIENCE, known_at.wait_for(is_recent)).await.is_err() {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
    }
    revocations.gate.admit(&caller).map(|()| request).map_err(|_| StatusCode::FORBIDDEN)
}
