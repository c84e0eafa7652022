//! Revokes clients' certificates. A revocation is recorded beside the authority, committed to the
//! ledger, and then told to each server, which would otherwise take some seconds to learn of it.

use std::io;
use std::path::Path;

use futures_util::future::join_all;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use tidelock_ledger::{Body, Error, Fact, Ledger, Result, Revocation};

use crate::gate::{REVOKE, SERVER_PATIENCE};
use crate::tls::Dialer;
use crate::wire::{self, refused};
use crate::{Client, Member, Plan, Role, Server, audit, planner};

pub struct Revoker {
    /// All that the authority has ever made, since the ledger may have gone back.
    pub revocations: Vec<Revocation>,
    plan: Plan,
    keepers: Client,
}

impl Revoker {
    /// Revokes every certificate that the authority in `folder` has given to the clients with these `names`.
    /// No server knows of that yet.
    pub fn record(folder: &Path, names: &[String]) -> io::Result<Self> {
        let (revocations, plan) = planner::record_revocations(folder, names)?;
        Ok(Self { revocations, keepers: Client::new(&plan)?, plan })
    }

    pub async fn commit(&self) -> Result<()> {
        for (name, status) in self.keepers.keepers().await {
            if status.is_ok_and(|status| status.version.is_none()) {
                return Err(refused(format_args!(
                    "keeper {name} runs a Tidelock that can't read a revocation, so upgrade it first"
                )));
            }
        }
        let facts = self.revocations.iter().cloned().map(Body::Revoked).map(Fact::of_fleet);
        self.keepers.append(&Vec::from_iter(facts)).await
    }

    /// Returns the servers that haven't confirmed the revocations, each with the reason.
    pub async fn tell_servers(&self) -> Result<Vec<(Member, Error)>> {
        let shelves = audit::list(&self.keepers).await?.into_iter();
        let shelves = shelves.filter(|shelf| !shelf.is_retired);
        let shelves = shelves.map(|shelf| (Role::Shelf, shelf.server));
        let keepers = self.plan.keepers.iter().map(|keeper| (Role::Keeper, keeper.clone()));
        let tell = async |(role, server): (Role, Server)| {
            let error = self.tell(role, &server).await.err()?;
            Some((Member { role, name: server.name }, error))
        };
        Ok(join_all(keepers.chain(shelves).map(tell)).await.into_iter().flatten().collect())
    }

    async fn tell(&self, role: Role, server: &Server) -> Result<()> {
        let dialer = Dialer::new(&self.plan.credentials, role).map_err(refused)?;
        let request = dialer.request(Method::POST, server, REVOKE).timeout(SERVER_PATIENCE);
        let list = serde_json::json!(self.revocations).to_string();
        wire::send(request.header(CONTENT_TYPE, "application/json").body(list)).await.map(drop)
    }
}
