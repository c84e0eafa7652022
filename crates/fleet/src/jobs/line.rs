//! How workers and submitters reach the dispatcher, whichever keeper has it.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use metrics::counter;
use tidelock_dispatch::{Answer, Call, Overview, Standing};
use tidelock_ledger::{Error, Hash};
use tidelock_sweep::{Inquiry, Line, OrderId, Result, Terms};
use tracing::warn;

use super::{CALL, INCOMPLETE, OVERVIEW, SHORT_KEEPERS, STANDING};
use crate::Client;
use crate::wire::unavailable;

/// A keeper whose answer is this late is taken to be gone, and the others are asked.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Keepers(pub Client);

impl Keepers {
    pub async fn overview(&self) -> tidelock_ledger::Result<Overview> {
        self.0.call(OVERVIEW, &(), PATIENCE).await
    }

    /// The names of the sweeps of which the keepers lack an input.
    pub async fn incomplete_sweeps(&self) -> tidelock_ledger::Result<Vec<String>> {
        self.0.call(INCOMPLETE, &(), 2 * PATIENCE).await
    }

    /// The keepers that haven't shown every needed input that another has, each with how many it hasn't.
    pub async fn short_keepers(&self) -> tidelock_ledger::Result<BTreeMap<String, usize>> {
        self.0.call(SHORT_KEEPERS, &(), 4 * PATIENCE).await
    }
}

#[async_trait]
impl Line for Keepers {
    async fn call(&self, call: Call) -> Result<Answer> {
        loop {
            let answer = self.0.call(CALL, &call, call.longest_wait() + PATIENCE).await;
            let unreadable =
                |error| unavailable(format_args!("their answer can't be read: {error}"));
            match answer.and_then(|answer| Answer::read(answer).map_err(unreadable)) {
                Err(error @ Error::Unavailable(_)) => {
                    counter!("tidelock_queue_errors_total").increment(1);
                    warn!(%error, "waiting for the keepers");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                answer => return Ok(answer?),
            }
        }
    }
}

#[async_trait]
impl Inquiry for Keepers {
    async fn standing(&self, sweep: Hash, order: OrderId, terms: &Terms) -> Result<Standing> {
        Ok(self.0.call(STANDING, &(sweep, order, terms), PATIENCE).await?)
    }
}
