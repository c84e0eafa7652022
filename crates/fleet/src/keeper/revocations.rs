//! A keeper's [`Gate`] learns the revocations from its own journal.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelock_ledger::{Body, Cursor, Fact, Result, Topic};

use super::Keeper;
use super::facts::{Facts, Reader};
use super::index::Part;
use crate::gate::Gate;
use crate::locked;

/// Every call brings the gate up to date. An idle keeper does so this often, for the sake of open connections.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Revocations {
    pub gate: Gate,
    /// How far the gate knows the journal.
    known: Mutex<Cursor>,
}

impl Revocations {
    pub async fn catch_up(&self, journal: &Arc<Facts>) -> Result<()> {
        let (part, mut from) = (Part::Topic(Topic::Revocations), *locked(&self.known));
        while journal.has_more(part, from, Reader::Duty) {
            let page = journal.read_part(part, from, Reader::Duty, journal.position()).await?;
            for fact in &page.facts {
                if let Body::Revoked(revocation) = Fact::decode_checksummed(fact)?.body {
                    self.gate.learn([revocation]);
                }
            }
            from = page.next;
            *locked(&self.known) = from;
        }
        Ok(())
    }
}

pub async fn follow(keeper: Arc<Keeper>) -> Infallible {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let journal = keeper.state.borrow().facts().cloned();
        if let Some(journal) = journal {
            // A journal that fails is reported, and opened again, elsewhere.
            keeper.revocations.catch_up(&journal).await.ok();
        }
    }
}
