//! One keeper is elected, by a lease in etcd. It does the fleet's duties, and trims etcd.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, select_all};
use tidelock_ledger::{Error, Ledger};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::info;

use super::apart::Apart;
use super::etcd::Claim;
use super::ledger::OwnLedger;
use super::voter::Voter;
use super::{Inputs, Keeper};

const ELECTED_KEY: &str = "elected";
/// Longer than etcd takes to replace its own leader, which is one or two seconds.
const LEASE: Duration = Duration::from_secs(4);
/// A keeper counts on less than its lease, in case its clock is slower than etcd's.
const TENURE: Duration = Duration::from_millis(3600);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// etcd keeps a confirmed block for at least so long, so that a slow keeper need not ask a journal.
const TRIM_INTERVAL: Duration = Duration::from_secs(2);

/// What a duty is given for all the terms of its keeper in one cluster.
#[derive(Clone)]
pub struct Term {
    pub keeper: String,
    /// In the keeper's own process, and with its rights.
    pub ledger: Arc<dyn Ledger>,
    /// The same ledger.
    pub(crate) own: Arc<OwnLedger>,
    pub(crate) inputs: Inputs,
}

/// Work that only the elected keeper does. It is made anew for each term, and dropped with all
/// its calls in flight when that ends. Its facts must be harmless if the next term repeats them.
/// Its routes and its task run [apart](super::apart).
pub struct Duty {
    /// Each gets the caller as `Extension<Role>` and `Extension<Member>`, and must check it.
    pub routes: Router,
    /// The term ends if this returns.
    pub task: BoxFuture<'static, ()>,
}

/// A duty for as long as its keeper votes, elected or not.
pub struct Standby {
    /// Keeps up what a term needs, and commits nothing. If it returns, any term ends, and all is made anew.
    pub task: BoxFuture<'static, ()>,
    pub begin_term: BeginTerm,
}

pub type MakeDuty = Box<dyn Fn(Term) -> Standby + Send + Sync>;
type BeginTerm = Box<dyn Fn() -> Duty + Send + Sync>;

impl Standby {
    /// For a duty that does nothing until a term begins.
    pub fn idle(begin: fn(Term) -> Duty) -> MakeDuty {
        Box::new(move |term| Self {
            task: std::future::pending().boxed(),
            begin_term: Box::new(move || begin(term.clone())),
        })
    }
}

/// The duties' routes during one term.
pub struct Office {
    pub routes: Router,
    /// When the last renewal that has succeeded was begun.
    renewed: watch::Sender<Instant>,
    /// Asks for a renewal at once.
    hurry: Notify,
}

impl Office {
    fn tenure_end(&self) -> Instant {
        *self.renewed.borrow() + TENURE
    }

    /// Whether no other keeper can have been elected yet, by this machine's clock.
    pub fn is_held(&self) -> bool {
        Instant::now() < self.tenure_end()
    }

    /// Returns once the others have agreed that the office was still held at this call, and never
    /// if it wasn't. That needs no clock, which may have stood still with the whole machine.
    pub async fn confirm(&self) {
        let (now, mut renewed) = (Instant::now(), self.renewed.subscribe());
        self.hurry.notify_one();
        renewed.wait_for(|&begun| begun > now).await.expect("the sender is in `self`");
    }
}

/// Closes the office when the term ends, however it does.
struct Closer<'a>(&'a watch::Sender<Option<Arc<Office>>>);

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        self.0.send_replace(None);
    }
}

/// Stands for election, and serves each term that it wins. Never returns.
pub async fn stand(keeper: &Arc<Keeper>, voter: &Arc<Voter>) -> Error {
    if voter.cluster.0.contains(&None) {
        // The keeper that was skipped may still be in office in the cluster before.
        sleep(LEASE).await;
    }
    loop {
        while !voter.is_serving() {
            sleep(POLL_INTERVAL).await;
        }
        let (mut duties, mut tasks) = (Vec::new(), vec![std::future::pending().boxed()]);
        for (make, apart) in &keeper.duties {
            let (own, inputs) = (OwnLedger::of(keeper, voter), keeper.inputs.clone());
            let Standby { task, begin_term } =
                make(Term { keeper: keeper.name().into(), ledger: own.clone(), own, inputs });
            tasks.push(apart.run(task).map(drop).boxed());
            duties.push((begin_term, apart.clone()));
        }
        tokio::select! {
            never = campaign(keeper, voter, &duties) => match never {},
            _ = select_all(tasks) => sleep(POLL_INTERVAL).await,
        }
    }
}

async fn campaign(
    keeper: &Keeper,
    voter: &Voter,
    duties: &[(BeginTerm, Arc<Apart>)],
) -> Infallible {
    loop {
        let asked = Instant::now();
        if voter.is_serving()
            && let Ok(Some(claim)) = voter.etcd.claim(ELECTED_KEY, LEASE).await
            && voter.barrier().await.is_ok()
        {
            info!("elected");
            keeper.elections.fetch_add(1, Relaxed);
            serve_term(keeper, voter, duties, claim, asked).await;
            info!("no longer elected");
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn serve_term(
    keeper: &Keeper,
    voter: &Voter,
    duties: &[(BeginTerm, Arc<Apart>)],
    claim: Claim,
    asked: Instant,
) {
    let (mut routes, mut tasks) = (Router::new(), vec![trim(voter).boxed()]);
    for (begin_term, apart) in duties {
        let duty = begin_term();
        tasks.push(apart.run(duty.task).map(drop).boxed());
        let apart = apart.clone();
        let answer_apart = move |request: Request, next: Next| {
            apart.run(next.run(request)).map(|answer| answer.ok_or(StatusCode::SERVICE_UNAVAILABLE))
        };
        routes = routes.merge(duty.routes.layer(middleware::from_fn(answer_apart)));
    }
    let office =
        Arc::new(Office { routes, renewed: watch::Sender::new(asked), hurry: Notify::new() });
    let _closer = Closer(&keeper.office);
    keeper.office.send_replace(Some(office.clone()));
    let lapse = async {
        while office.is_held() {
            sleep_until(office.tenure_end()).await;
        }
    };
    tokio::select! {
        biased;
        () = lapse => {}
        () = renew(voter, claim, &office) => {}
        _ = select_all(tasks) => {}
    }
}

/// Prolongs the tenure while etcd and a majority of the keepers agree. Returns if the lease is gone.
async fn renew(voter: &Voter, claim: Claim, office: &Office) {
    let etcd = &voter.etcd;
    loop {
        let asked = Instant::now();
        // A leader of etcd that has been replaced still renews leases, but answers no read.
        match tokio::join!(etcd.renew(claim.lease), etcd.last_change(ELECTED_KEY), voter.barrier())
        {
            (Ok(false), ..) => return,
            (_, Ok(revision), _) if revision != claim.revision => return,
            (Ok(true), Ok(_), Ok(_)) => _ = office.renewed.send_replace(asked),
            _ => {}
        }
        timeout(POLL_INTERVAL, office.hurry.notified()).await.ok();
    }
}

/// A block that is in a majority of the journals is sealed: etcd may forget it.
async fn trim(voter: &Voter) {
    let mut trimmed = 0;
    loop {
        let sealed = voter.confirmed().map_or(0, |mark| mark.revision);
        sleep(TRIM_INTERVAL).await;
        if sealed > trimmed {
            // If this fails, the next one covers it.
            voter.etcd.compact(sealed).await.ok();
            trimmed = sealed;
        }
    }
}
