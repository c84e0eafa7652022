//! Ends a submitter whose fleet's ledger has gone back further than receipts have mended. It would
//! otherwise wait for an order that nobody has, or report results that are no longer stored.

use std::io;

use crate::feed::Feed;
use crate::job::OrderId;
use crate::watch::Located;
use crate::{Error, History, Result, Sweep, Watch};

/// Fails unless a new reading of the ledger has the `order`, and all results of `feed`.
pub(super) async fn require_no_rollback(sweep: &Sweep, order: OrderId, feed: &Feed) -> Result<()> {
    require_results(sweep, feed).await?;
    match sweep.store.ledger.catalog().await?.orders_of(sweep.id).any(|placed| placed.id == order) {
        true => Ok(()),
        false => Err(gone_back("this command's order")),
    }
}

/// Fails unless a new reading of the ledger has a result for each run that has one in `feed`.
pub(super) async fn require_results(sweep: &Sweep, feed: &Feed) -> Result<()> {
    let has_result = |history: &History| history.results().next().is_some();
    let known = Vec::from_iter(
        (feed.fold.lock().survey.values())
            .filter(|history| has_result(history))
            .map(|history| history.name.clone()),
    );
    let mut watch = Watch::locating(Located::None, &sweep.store.ledger, sweep.id);
    watch.read().await?;
    let lacking = known.iter().find(|run| !has_result(&watch.history(run)));
    lacking.map_or(Ok(()), |run| Err(gone_back(&format!("the result of seed {run}"))))
}

fn gone_back(lacking: &str) -> Error {
    let cause = io::Error::other(format!(
        "the fleet's ledger has gone back, and no receipt restores {lacking}. Give the same command again"
    ));
    Error::Machine { action: "go on".into(), cause }
}
