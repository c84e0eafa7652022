//! Which of the certificates that TLS accepts a server still admits: those that have neither expired
//! nor been revoked. A server never forgets a revocation while it runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Json, Router};
use tidelock_ledger::Revocation;
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::info;

use crate::{Certificate, Role};

/// On every server. It takes a list of revocations, which hold there once it has answered.
pub const REVOKE: &str = "/revoke";
/// On a keeper. It gives all the revocations that the ledger has.
pub const REVOCATIONS: &str = "/revocations";
/// A revoker waits so long for a silent server. No keeper admits a client by a journal that lags by more.
pub const SERVER_PATIENCE: Duration = Duration::from_secs(5);
/// The wall clock may be set meanwhile, so no wait for an expiry is longer.
const MAX_WAIT: Duration = Duration::from_secs(60);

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

    /// Fails with a message for the certificate's holder.
    pub fn admit(&self, certificate: &Certificate) -> Result<(), String> {
        let Certificate { member, serial, .. } = certificate;
        let is_revoked = self.revoked.borrow().get(&member.name).is_some_and(|last| serial <= last);
        if is_revoked && member.role.is_client() {
            return Err(format!(
                "the certificate of {member} has been revoked; ask the fleet's operator for a new file"
            ));
        }
        certificate.require_unexpired()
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
        let member = crate::Member { role, name: name.into() };
        let expires = std::time::SystemTime::now() + Duration::from_hours(1);
        gate.admit(&Certificate { member, serial, expires }).is_ok()
    };
    assert!(!admits(Role::Owner, "ann", 0) && !admits(Role::Owner, "ann", 5));
    assert!(admits(Role::Owner, "ann", 6) && admits(Role::Owner, "bob", 1));
    assert!(admits(Role::Shelf, "ann", 1));
}
