//! Which of the certificates that TLS accepts a server still admits: those that have neither expired
//! nor been revoked. A server never forgets a revocation while it runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Json, Router};
use tidelock_ledger::{Error, Revocation};
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::info;

use crate::{Certificate, Member, Role};

/// On every server. It takes a list of revocations, which hold there once it has answered.
pub const REVOKE: &str = "/revoke";
/// On a keeper. It gives all the revocations that the ledger has.
pub const REVOCATIONS: &str = "/revocations";
/// A revoker waits so long for a silent server. No keeper admits a client by a journal that lags by more.
pub const SERVER_PATIENCE: Duration = Duration::from_secs(5);
/// The wall clock may be set meanwhile, so no wait for an expiry is longer.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// Why a certificate is not admitted. It displays a message for the holder.
#[derive(Debug, thiserror::Error)]
pub enum Denial {
    #[error("the certificate of {0} has been revoked; ask the fleet's operator for a new file")]
    Revoked(Member),
    /// This server's date may be wrong, so the client tries on until its own agrees.
    #[error("by its clock, {0}")]
    Expired(String),
}

impl IntoResponse for Denial {
    fn into_response(self) -> Response {
        let retry = matches!(self, Self::Expired(_)).then_some([(RETRY_AFTER, "1")]);
        (StatusCode::FORBIDDEN, retry, self.to_string()).into_response()
    }
}

impl From<Denial> for Error {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Revoked(_) => Self::Refused(denial.to_string()),
            Denial::Expired(_) => Self::Unavailable(denial.to_string()),
        }
    }
}

/// Its clones share what they know.
#[derive(Clone, Default)]
pub struct Gate {
    /// The highest revoked serial number of each client.
    revoked: Arc<watch::Sender<BTreeMap<String, u64>>>,
}

impl Gate {
    pub fn learn(&self, revocations: impl IntoIterator<Item = Revocation>) {
        for Revocation { name, serial } in revocations {
            self.revoked.send_if_modified(|revoked| {
                let is_news = revoked.get(&name).is_none_or(|&known| known < serial);
                if is_news {
                    info!(name, serial, "refusing a client's revoked certificates");
                    revoked.insert(name, serial);
                }
                is_news
            });
        }
    }

    pub fn revocations(&self) -> Vec<Revocation> {
        let revoked = self.revoked.borrow().clone();
        revoked.into_iter().map(|(name, serial)| Revocation { name, serial }).collect()
    }

    pub fn admit(&self, certificate: &Certificate) -> Result<(), Denial> {
        let Certificate { member, serial, .. } = certificate;
        let is_revoked = self.revoked.borrow().get(&member.name).is_some_and(|last| serial <= last);
        if is_revoked && member.role.is_client() {
            return Err(Denial::Revoked(member.clone()));
        }
        certificate.require_unexpired().map_err(Denial::Expired)
    }

    /// Returns when `certificate` is no longer admitted.
    pub async fn until_refused(&self, certificate: &Certificate) {
        let mut changes = self.revoked.subscribe();
        while self.admit(certificate).is_ok() {
            timeout(certificate.time_left().min(MAX_WAIT), changes.changed()).await.ok();
        }
    }

    pub fn routes(&self) -> Router {
        let revoke = async |State(gate): State<Self>,
                            Extension(role): Extension<Role>,
                            Json(revocations): Json<Vec<Revocation>>| {
            if role != Role::Keeper {
                return StatusCode::FORBIDDEN;
            }
            gate.learn(revocations);
            StatusCode::NO_CONTENT
        };
        Router::new().route(REVOKE, post(revoke)).with_state(self.clone())
    }
}

#[test]
fn a_revocation_covers_only_that_clients_earlier_certificates() {
    let gate = Gate::default();
    gate.learn([5, 3].map(|serial| Revocation { name: "ann".into(), serial }));
    let admits = |role, name: &str, serial| {
        let member = Member { role, name: name.into() };
        let expires = std::time::SystemTime::now() + Duration::from_hours(1);
        gate.admit(&Certificate { member, serial, expires }).is_ok()
    };
    assert!(!admits(Role::Owner, "ann", 0) && !admits(Role::Owner, "ann", 5));
    assert!(admits(Role::Owner, "ann", 6) && admits(Role::Owner, "bob", 1));
    assert!(admits(Role::Shelf, "ann", 1));
}
