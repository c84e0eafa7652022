//! Retries and failover: which of a store's addresses a request goes to, and what happens when it
//! fails or is slow.
//!
//! Every address leads to the same strongly consistent store, so one answer is enough. A client
//! stays with one address, and moves to another only when that one fails.
//!
//! Abandoning a request to a busy store and sending it again only makes the store busier. So a slow
//! request is left alone, unless its address fails a cheap health check that another address
//! passes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_ok;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::Bucket;
use super::endpoint::{Failure, StoreEndpoint, Try};
use tidelock_ledger::{Error, Result};

const PAUSE: Duration = Duration::from_millis(50);
/// How long a request is repeated.
const PATIENCE: Duration = Duration::from_secs(20);
/// The same for a command that has written to the store, and whose work is worth more than a prompt error.
const WRITERS_PATIENCE: Duration = Duration::from_secs(120);

/// The timeout of a request's first try. It is far longer than a store stalls when it loses a node,
/// and doubles each time that it expires.
const FIRST_SILENCE: Duration = Duration::from_secs(60);
/// An address gets a health check when a request has taken this much longer than usual.
const SUSPICION: Duration = Duration::from_secs(2);
const MAX_SUSPICION: Duration = Duration::from_secs(10);
/// An address fails its health check only if it takes at least this much longer than another.
const GRACE: Duration = Duration::from_secs(1);
/// The mean pause after a server has said that it is too busy.
const BUSY_PAUSE: Duration = Duration::from_secs(4);
const HOMECOMING_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct Addresses {
    pub endpoints: Vec<StoreEndpoint>,
    /// This client's preferred address. It is drawn at random, to spread clients over the servers.
    home: usize,
    current: AtomicUsize,
    /// For each, when it was last tested and whether it failed. Requests share their tests.
    tests: Vec<Mutex<Option<(Instant, bool)>>>,
}

impl Addresses {
    pub fn new(endpoints: Vec<StoreEndpoint>) -> Self {
        let (home, tests) = (fastrand::usize(..endpoints.len()), endpoints.iter());
        let tests = tests.map(|_| Mutex::default()).collect();
        Self { endpoints, home, current: home.into(), tests }
    }

    fn leave(self: &Arc<Self>, from: usize, to: usize) {
        let has_moved = self.current.compare_exchange(from, to, Relaxed, Relaxed).is_ok();
        if has_moved && from == self.home && to != from {
            tokio::spawn(self.clone().come_home());
        }
    }

    /// Moves back to the preferred address once that answers again. Otherwise a server that has
    /// been down would never regain its share of the clients.
    async fn come_home(self: Arc<Self>) {
        while self.current.load(Relaxed) != self.home {
            sleep(HOMECOMING_PERIOD.mul_f64(0.5 + fastrand::f64())).await;
            if let Ok(Ok(())) = timeout(MAX_SUSPICION, self.endpoints[self.home].ping()).await {
                self.current.store(self.home, Relaxed);
            }
        }
    }

    /// Returns when the address has been found dead, and left for another.
    async fn until_dead(self: &Arc<Self>, index: usize) {
        if self.endpoints.len() == 1 {
            return std::future::pending().await;
        }
        loop {
            let period = (SUSPICION + 2 * self.endpoints[index].delay()).min(MAX_SUSPICION);
            sleep(period).await;
            let mut test = self.tests[index].lock().await;
            if test.is_none_or(|(when, _)| when.elapsed() >= period) {
                let better = self.better_than(index).await;
                better.inspect(|&better| self.leave(index, better));
                *test = Some((Instant::now(), better.is_some()));
            }
            if test.is_some_and(|(_, has_failed)| has_failed) {
                return;
            }
        }
    }

    /// Another address that answers, if this one doesn't.
    async fn better_than(&self, index: usize) -> Option<usize> {
        let rival = async {
            sleep(GRACE).await;
            let others = (0..self.endpoints.len()).filter(|&other| other != index);
            let ping =
                |other: usize| self.endpoints[other].ping().map(move |it| it.map(|()| other));
            let (other, _) = select_ok(others.map(|other| ping(other).boxed())).await.ok()?;
            // The first answer may have ended a stall of the whole store, and so says little.
            let started = Instant::now();
            self.endpoints[other].ping().await.ok()?;
            sleep(GRACE + 4 * started.elapsed()).await;
            Some(other)
        };
        tokio::select! {
            Ok(()) | Err(Failure::Busy) = self.endpoints[index].ping() => None,
            better = rival => better,
        }
    }
}

impl Bucket {
    /// Sends `request` until it succeeds or the store's patience is used up. It is given an address
    /// and a timeout. Any request may be repeated, since repeating a write stores the same bytes.
    pub(super) async fn ask<'a, T, F: Future<Output = Try<T>>>(
        &'a self,
        request: impl Fn(&'a StoreEndpoint, Duration) -> F,
    ) -> Result<T> {
        let (addresses, started) = (&self.addresses, Instant::now());
        let patience = if self.has_written.load(Relaxed) { WRITERS_PATIENCE } else { PATIENCE };
        let mut silence = FIRST_SILENCE;
        for tries in 1.. {
            let (index, count) = (addresses.current.load(Relaxed), addresses.endpoints.len());
            let failure = tokio::select! {
                answer = request(&addresses.endpoints[index], silence) => match answer {
                    Ok(answer) => return Ok(answer),
                    Err(failure) => failure,
                },
                () = addresses.until_dead(index) => Failure::Dead,
            };
            let problem = failure.to_string();
            let has_tried_enough = tries > count || matches!(failure, Failure::Silent);
            let complaint = || format!("can't use the store {}: {problem}", self.location);
            if matches!(failure, Failure::Refused(_)) {
                return Err(Error::Refused(complaint()));
            } else if has_tried_enough && started.elapsed() > patience {
                return Err(Error::Unavailable(complaint()));
            }
            metrics::counter!("tidelock_store_retries_total").increment(1);
            tracing::info!(problem, "trying the store again");
            match failure {
                Failure::Dead => {}
                Failure::Busy => {
                    sleep(BUSY_PAUSE.mul_f64(0.5 + fastrand::f64())).await;
                    // A proxy says the same for ever if the server behind it is dead.
                    addresses.leave(index, (index + usize::from(tries > 1)) % count);
                }
                _ => {
                    silence *= if matches!(failure, Failure::Silent) { 2 } else { 1 };
                    addresses.leave(index, (index + 1) % count);
                    if tries % count == 0 {
                        // A store recovers only if its clients back off, and out of step.
                        let longest = PAUSE * (1 << (2 * tries / count).min(7));
                        sleep(longest.mul_f64(fastrand::f64())).await;
                    }
                }
            }
        }
        unreachable!("patience ends first")
    }
}
