//! How a keeper gets the inputs that it has missed, reads those that it has, and learns what the others lack.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{StreamExt, TryStreamExt};
use tidelock_ledger::{Error, Hash, Id, Result, blocking};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{FETCHES_AT_ONCE, Inputs};
use crate::disk::uncache;
use crate::keeper::decision::KeeperIndex;
use crate::keeper::peers::{Call, CatchUp, ListInputs};
use crate::{locked, wire};

/// How long a list of inputs is waited for, if enough others have come.
const LIST_GRACE: Duration = Duration::from_millis(500);
/// Each time, a keeper fetches the inputs that it has missed, and checks one in 256 of its own.
const REPAIR_INTERVAL: Duration = Duration::from_secs(30);
/// How long a caller is kept waiting for inputs to be fetched or read.
const CALLERS_WAIT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Upkeep {
    catch_up_now: Notify,
    /// For each demand of an owner that all inputs be read, the outcome once there is one.
    readings: Mutex<HashMap<Id, watch::Receiver<Option<Result<()>>>>>,
}

impl Inputs {
    /// Fetches what the others have, as far as it fits. Fails unless `needed` of them say what that is.
    /// An input is confirmed before any fact names it, so the ledger can't say which to fetch.
    pub async fn catch_up(&self, needed: usize) -> Result<()> {
        let own = self.list().await?;
        let ask = |keeper| self.list_of(keeper, &own);
        let (mut answers, mut lists) =
            (FuturesUnordered::from_iter(self.peers.others().map(ask)), Vec::new());
        let patience =
            |lists: &Vec<_>| if lists.len() < needed { ListInputs::TIMEOUT } else { LIST_GRACE };
        while let Ok(Some(answer)) = timeout(patience(&lists), answers.next()).await {
            lists.extend(answer.ok());
        }
        if lists.len() < needed {
            return Err(wire::unavailable("too few keepers list their inputs"));
        }
        let others = lists.iter().filter(|list| list.digest != own.digest);
        let missed = others.flat_map(|list| list.hashes.iter().copied());
        self.mend(missed.filter(|&hash| !own.has(hash)).collect()).await
    }

    /// An input that is lost to all, or doesn't fit, is no reason for a keeper to stay away. The fleet's
    /// status shows it if it is needed.
    async fn mend(&self, hashes: BTreeSet<Hash>) -> Result<()> {
        let mend = |hash| async move {
            let path = self.path(hash);
            // A file that can't be opened fails in the next step.
            blocking(move || uncache(&File::open(path)?)).await.ok();
            match self.keep(hash).await {
                Err(error @ (Error::Missing(_) | Error::Io { .. }))
                    if !self.path(hash).exists() =>
                {
                    warn!("going on without an input: {error}");
                    Ok(())
                }
                kept => kept,
            }
        };
        stream::iter(hashes).map(Ok).try_for_each_concurrent(FETCHES_AT_ONCE, mend).await
    }

    pub fn catch_up_soon(&self) {
        self.upkeep.catch_up_now.notify_one();
    }

    pub async fn repair_forever(&self) -> Error {
        let mut turn = fastrand::u8(..);
        loop {
            timeout(REPAIR_INTERVAL, self.upkeep.catch_up_now.notified()).await.ok();
            turn = turn.wrapping_add(1);
            if let Err(error) = self.repair(turn).await {
                warn!("can't repair the inputs: {error}");
            }
        }
    }

    async fn repair(&self, first_byte: u8) -> Result<()> {
        self.catch_up(self.peers.majority() - 1).await?;
        let has_turn = |hash: &Hash| blake3::Hash::from(*hash).as_bytes()[0] == first_byte;
        self.mend(self.list().await?.hashes.iter().copied().filter(has_turn).collect()).await
    }

    /// Has every input read, and mended or else put aside, once for this `demand`. Returns whether that is done.
    pub async fn read_all(&self, demand: Id) -> Result<bool> {
        let begin = || {
            let (this, (sender, receiver)) = (self.clone(), watch::channel(None));
            let read =
                async move { this.mend(this.list().await?.hashes.iter().copied().collect()).await };
            tokio::spawn(async move { sender.send_replace(Some(read.await)) });
            receiver
        };
        let mut reading = locked(&self.upkeep.readings).entry(demand).or_insert_with(begin).clone();
        timeout(CALLERS_WAIT, reading.wait_for(Option::is_some)).await.ok();
        match &*reading.borrow() {
            Some(Err(error)) => {
                locked(&self.upkeep.readings).remove(&demand);
                Err(wire::unavailable(error))
            }
            outcome => Ok(outcome.is_some()),
        }
    }

    /// Returns the keepers that have not shown all of the `needed` inputs, each with how many it hasn't.
    pub async fn short_keepers(&self, needed: &[Hash]) -> BTreeMap<String, usize> {
        let count =
            async |keeper| (self.peers.name(keeper).into(), self.shortage(keeper, needed).await);
        let counts = join_all((0..self.peers.all.len()).map(count)).await;
        counts.into_iter().filter(|(_, shortage)| *shortage > 0).collect()
    }

    /// A keeper that lacks some is told to fetch them, and given a moment for that.
    async fn shortage(&self, keeper: KeeperIndex, needed: &[Hash]) -> usize {
        let mut unshown = needed.len();
        let ask = async {
            while unshown > 0 {
                let listed = self.list_of(keeper, &self.list().await?).await?;
                unshown = needed.iter().filter(|&&hash| !listed.has(hash)).count();
                if unshown > 0 {
                    self.peers.ask(keeper, &CatchUp).await?;
                    sleep(POLL_INTERVAL).await;
                }
            }
            Result::Ok(())
        };
        timeout(CALLERS_WAIT, ask).await.ok();
        unshown
    }
}
