//! Ends a submitter whose fleet's ledger has gone back further than receipts have mended. It would
//! otherwise wait for an order that nobody has, or report results that are no longer stored.

use std::io;

use super::Asked;
use crate::feed::Feed;
use crate::job::OrderId;
use crate::watch::Located;
use crate::{Error, History, Result, Sweep, Watch};

/// Fails unless a new reading of the ledger has the `order`, and passes [`require_results`].
pub(super) async fn require_no_rollback(
    sweep: &Sweep,
    order: OrderId,
    asked: Option<&Asked>,
    feed: &Feed,
) -> Result<()> {
    require_results(sweep, asked, feed).await?;
    match sweep.catalog().await?.orders_of(sweep.id).any(|placed| placed.id == order) {
        true => Ok(()),
        false => Err(gone_back("this command's order")),
    }
}

/// Fails unless a new reading of the ledger has a result for each run that has one in `feed`, and that is `asked`.
/// A hunt speaks of all runs.
pub(super) async fn require_results(
    sweep: &Sweep,
    asked: Option<&Asked>,
    feed: &Feed,
) -> Result<()> {
    let has_result = |history: &History| history.results().next().is_some();
    let known = Vec::from_iter(
        (feed.fold.lock().survey.values())
            .filter(|history| {
                has_result(history) && asked.is_none_or(|asked| asked.includes(&history.name))
            })
            .map(|history| history.name.clone()),
    );
    let mut watch = Watch::locating(Located::None, &sweep.store.ledger, sweep.id);
    watch.read().await?;
    let Some(run) = known.iter().find(|run| !has_result(&watch.history(run))) else {
        return Ok(());
    };
    let lacking = format!("the result of seed {run}");
    Err(match watch.damage().next() {
        Some(damaged) => damaged.error().into(),
        None if watch.has_given_up_facts() => {
            cannot_go_on(&format!("has given up a damaged fact, and no longer has {lacking}"))
        }
        None => gone_back(&lacking),
    })
}

fn gone_back(lacking: &str) -> Error {
    cannot_go_on(&format!("has gone back, and no receipt restores {lacking}"))
}

fn cannot_go_on(mishap: &str) -> Error {
    let cause =
        io::Error::other(format!("the fleet's ledger {mishap}. Give the same command again"));
    Error::Machine { action: "go on".into(), cause }
}
