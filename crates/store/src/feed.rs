//! Keeps what is known of one sweep up to date with the ledger, for readers in several tasks.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tidelock_ledger::{Body, Fact, Follower};

use crate::job::Order;
use crate::watch::Fold;
use crate::{History, Result, RunName};

#[derive(Clone, Default)]
pub struct SharedFold(Arc<Mutex<Fold>>);

/// What some facts have changed.
#[derive(Clone, Default)]
pub struct News {
    pub runs: Vec<RunName>,
    /// Further runs for orders that grow.
    pub orders: Vec<Order>,
}

/// To fold a fact twice changes nothing. So each read works on a copy of the cursor, and none has to
/// wait for another.
pub struct Feed {
    pub fold: SharedFold,
    follower: Mutex<Follower>,
    listener: Box<dyn Fn(News) + Send + Sync>,
    /// How many catch-ups have been asked for, and how many of those have been served.
    asked: Mutex<u64>,
    served: tokio::sync::Mutex<u64>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl SharedFold {
    pub fn lock(&self) -> MutexGuard<'_, Fold> {
        lock(&self.0)
    }

    pub fn read<T>(&self, run: &RunName, reader: impl FnOnce(&History) -> T) -> T {
        reader(&self.history(run))
    }

    pub fn history(&self, run: &RunName) -> Arc<History> {
        self.lock().survey.history(run)
    }
}

impl Feed {
    /// `fold` has what `follower` has read. `listener` is told of each change once the fold has it.
    pub fn new(
        follower: Follower,
        fold: Fold,
        listener: impl Fn(News) + Send + Sync + 'static,
    ) -> Self {
        let (fold, listener) = (SharedFold(Arc::new(fold.into())), Box::new(listener));
        Self { fold, follower: follower.into(), listener, asked: 0.into(), served: 0.into() }
    }

    /// It would go on after facts of which the listener has been told.
    pub fn follower(&self) -> Follower {
        lock(&self.follower).clone()
    }

    /// Returns when the fold has every fact that was committed before the call. All the callers that
    /// wait at one time share one read.
    pub async fn catch_up(&self) -> Result<()> {
        let ticket = {
            let mut asked = lock(&self.asked);
            *asked += 1;
            *asked
        };
        let mut served = self.served.lock().await;
        if *served < ticket {
            let (asked, mut follower) = (*lock(&self.asked), self.follower());
            follower.catch_up(|fact| self.apply([fact])).await?;
            (*lock(&self.follower), *served) = (follower, asked);
        }
        Ok(())
    }

    /// Waits for at least one more fact.
    pub async fn more(&self) -> Result<()> {
        let mut follower = self.follower();
        self.apply(follower.more().await?);
        *lock(&self.follower) = follower;
        Ok(())
    }

    fn apply(&self, facts: impl IntoIterator<Item = Fact>) {
        let (mut news, mut fold) = (News::default(), self.fold.lock());
        fold.take_changed();
        for fact in facts {
            match &fact.body {
                Body::Order(order) => news.orders.extend(Order::of_fact(order)),
                _ => fold.apply(fact),
            }
        }
        news.runs.extend(fold.take_changed());
        drop(fold);
        if !(news.runs.is_empty() && news.orders.is_empty()) {
            (self.listener)(news);
        }
    }
}
