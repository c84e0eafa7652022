//! A submitter's dealings with whoever makes its runs: placing the order, asking how it fares, and
//! withdrawing it. A fleet's dispatcher reads orders in the ledger. One in this process is told directly,
//! and its ledger gets only the runs that a hunt has chosen.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidelock_inputs::{Hash, Listing};
use tidelock_ledger::{Body, Content};
use tidelock_untrusted::Escaped;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::hold::heartbeat_for;
use super::rollback::require_no_rollback;
use super::{CHECK_PERIOD, Submitter, tolerate};
use crate::builds::this_program;
use crate::dispatch::Standing;
use crate::job::{Build, Order, OrderId, Policy, Terms};
use crate::local::Local;
use crate::{Error, Result, RunName, Runner, Sweep};

/// A fleet's word that no worker may run an order, or that it has none, counts once it has held this
/// long. A keeper that has just been elected has yet to hear from most workers.
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// The inputs are read no more often than this, however many workers doubt them.
const INPUT_CHECK_PERIOD: Duration = Duration::from_secs(10);
const STALL_REMINDER_PERIOD: Duration = Duration::from_secs(300);
/// Keeps each fact of an order far below the ledger's limit.
const MAX_FACT_RUNS: usize = 1000;

/// Who makes a submitter's runs.
pub enum Workers {
    /// One worker in this process.
    Here(Box<Runner>),
    Fleet {
        keepers: Arc<dyn Inquiry>,
        placement: Placement,
    },
}

/// An order's place on a fleet. The fields are those of [`Terms`].
#[derive(Clone, Default)]
pub struct Placement {
    pub user: String,
    pub priority: i32,
    pub ends_with_submitter: bool,
}

/// A submitter's way to a fleet's dispatcher.
#[async_trait]
pub trait Inquiry: Send + Sync {
    async fn standing(&self, sweep: Hash, order: OrderId, terms: &Terms) -> Result<Standing>;
}

pub(super) enum Crew {
    Here(Arc<Local>),
    Fleet(Fleet),
}

pub(super) struct Fleet {
    keepers: Arc<dyn Inquiry>,
    placement: Placement,
    /// Shows the keepers that this submitter lives, even while it makes a run itself.
    heartbeat: JoinSet<()>,
    /// That of this program, once the ledger has it.
    binary: Option<Hash>,
    /// Since when all answers have said that the order can't be run.
    hopeless_since: Option<Instant>,
    /// The dispatcher in whose term the ledger was last found to have all that the submitter knows.
    dispatcher: Option<u64>,
    has_said_it_waits: bool,
    /// When it spoke of the workers' stall, if that was lately.
    stall_mentioned: Option<Instant>,
    inputs_checked: Option<Instant>,
}

impl Crew {
    pub fn fleet(keepers: Arc<dyn Inquiry>, placement: Placement) -> Self {
        Self::Fleet(Fleet {
            keepers,
            placement,
            heartbeat: JoinSet::new(),
            binary: None,
            hopeless_since: None,
            dispatcher: None,
            has_said_it_waits: false,
            stall_mentioned: None,
            inputs_checked: None,
        })
    }

    pub fn is_fleet(&self) -> bool {
        matches!(self, Self::Fleet(_))
    }

    /// Runs the worker in this process, if there is one, until it can't go on.
    pub fn serve(&self) -> BoxFuture<'static, Error> {
        match self {
            Self::Here(local) => local.clone().serve().boxed(),
            Self::Fleet(_) => std::future::pending().boxed(),
        }
    }

    pub fn tell_inputs(&self, sweep: Hash, inputs: Arc<Listing>) {
        if let Self::Here(local) = self {
            local.desk.tell(|dispatcher, now| dispatcher.learn_inputs(sweep, inputs, now));
        }
    }

    /// From now on keeps `order` standing, and no earlier one.
    fn attend(&mut self, order: &Order, sweep: Hash) {
        if let Self::Fleet(Fleet { keepers, heartbeat, .. }) = self {
            *heartbeat = heartbeat_for(keepers.clone(), sweep, order);
        }
    }

    pub fn standing(
        &self,
        sweep: Hash,
        order: OrderId,
        terms: Terms,
    ) -> BoxFuture<'static, Result<Standing>> {
        match self {
            Self::Here(local) => {
                let desk = local.desk.clone();
                async move {
                    Ok(desk.ask(|dispatcher, now| dispatcher.standing(sweep, order, &terms, now)))
                }
                .boxed()
            }
            Self::Fleet(Fleet { keepers, .. }) => {
                let keepers = keepers.clone();
                async move { keepers.standing(sweep, order, &terms).await }.boxed()
            }
        }
    }
}

impl Placement {
    /// The terms of an order for `sweep` of whose runs nothing is known yet.
    pub(super) fn terms(self, sweep: &Sweep, policy: Policy) -> Terms {
        Terms {
            user: self.user,
            policy,
            build: Build { version: sweep.definition.version.clone(), binary: None },
            has_checkers: sweep.definition.has_checkers(),
            memory_bytes: 0,
            job_runs: None,
            priority: self.priority,
            ends_with_submitter: self.ends_with_submitter,
            shares_reruns: true,
            is_hold: false,
        }
    }
}

impl Submitter {
    pub(super) fn terms(&self, job_runs: Option<usize>) -> Terms {
        let (placement, binary) = match &self.crew {
            Crew::Here(_) => Default::default(),
            Crew::Fleet(fleet) => (fleet.placement.clone(), fleet.binary),
        };
        let mut terms = placement.terms(&self.sweep, self.policy);
        terms.build.binary = binary;
        Terms { memory_bytes: self.memory_bytes, job_runs, ..terms }
    }

    /// Places a new order. A fleet gets one even if nothing is outstanding, since that also tells it on
    /// what terms to make lost runs again.
    pub(super) async fn place(&mut self) -> Result<()> {
        self.order = OrderId::random();
        if std::mem::take(&mut self.has_stale_order) {
            self.doubt_screened_passes();
        }
        let seeds = self.asked.as_ref().map(|asked| asked.seeds.ranges()).unwrap_or_default();
        let is_in_ranges =
            |run: &&RunName| self.asked.as_ref().is_some_and(|asked| !asked.lost.contains(run));
        let runs =
            Vec::from_iter(self.outstanding.iter().filter(|run| !is_in_ranges(run)).cloned());
        let (sweep, fold, is_wanted) = (self.sweep.id, self.feed.fold.clone(), !self.has_stopped());
        match &mut self.crew {
            Crew::Here(local) => {
                local.desk.tell(|dispatcher, now| dispatcher.wake(sweep, fold, now))
            }
            Crew::Fleet(fleet) if fleet.binary.is_none() => {
                let program = upload_this_program(&self.sweep).await?;
                while tolerate(self.sweep.add_build(program.clone()).await, true)?.is_none() {}
                fleet.binary = Some(program.hash);
            }
            Crew::Fleet(_) => {}
        }
        let (seeds, runs) = if is_wanted { (seeds, runs) } else { Default::default() };
        let order = Order { id: self.order, seeds, runs: Vec::new(), terms: self.terms(None) };
        self.crew.attend(&order, sweep);
        // A run that a hunt still owes may be one that hangs, and must then hold up no other.
        let additions = self.additions(&runs, self.asked.is_none().then_some(1));
        self.send([order].into_iter().chain(additions).collect()).await?;
        self.release_store().await;
        Ok(())
    }

    /// Tells a fleet how to make the `first` run again, before that can be lost. It takes an order, which is
    /// withdrawn from the start, since no worker is to make the run now.
    pub(super) async fn give_terms_for(&self, first: &RunName) -> Result<()> {
        let (id, terms) = (OrderId::random(), self.terms(None));
        let order = |runs| Order { id, seeds: Vec::new(), runs, terms: terms.clone() }.to_body();
        let mut bodies = vec![Body::Withdrawn { orders: vec![id] }, order(Vec::new())];
        // A sweep's seeds are in the ledger already.
        bodies.extend(self.asked.is_none().then(|| order(vec![first.clone()])));
        while tolerate(self.sweep.commit(bodies.clone()).await, true)?.is_none() {}
        Ok(())
    }

    /// Adds runs to the order, in the groups in which a guide has chosen them.
    pub(super) async fn order_more(&self, groups: Vec<Vec<RunName>>) -> Result<()> {
        let job_runs = groups.iter().map(Vec::len).max();
        self.send(self.additions(&groups.concat(), job_runs).collect()).await
    }

    fn additions(&self, runs: &[RunName], job_runs: Option<usize>) -> impl Iterator<Item = Order> {
        runs.chunks(MAX_FACT_RUNS).map(move |runs| Order {
            id: self.order,
            seeds: Vec::new(),
            runs: runs.into(),
            terms: self.terms(job_runs),
        })
    }

    async fn send(&self, orders: Vec<Order>) -> Result<()> {
        match &self.crew {
            _ if orders.is_empty() => {}
            Crew::Here(local) => {
                let is_chosen = |order: &&Order| self.asked.is_none() && !order.runs.is_empty();
                self.sweep
                    .commit(orders.iter().filter(is_chosen).map(Order::to_body).collect())
                    .await?;
                local.desk.tell(|dispatcher, _| {
                    orders
                        .into_iter()
                        .for_each(|order| dispatcher.place(self.sweep.id, order, false));
                });
            }
            Crew::Fleet(_) => {
                let bodies = Vec::from_iter(orders.iter().map(Order::to_body));
                while tolerate(self.sweep.commit(bodies.clone()).await, true)?.is_none() {}
            }
        }
        Ok(())
    }

    pub(super) fn inquire_now(&self) -> BoxFuture<'static, Result<Standing>> {
        self.crew.standing(self.sweep.id, self.order, self.terms(None))
    }

    /// Asks how the order fares, after a pause.
    pub(super) fn inquire(&self) -> BoxFuture<'static, Result<Standing>> {
        let standing = self.inquire_now();
        sleep(CHECK_PERIOD).then(|()| standing).boxed()
    }

    /// Fails if the order can't be carried out as things are. It stands all the same.
    pub(super) async fn heed(&mut self, standing: Result<Standing>) -> Result<Standing> {
        let standing = tolerate(standing, self.crew.is_fleet())?;
        self.bottleneck.send_replace(standing.as_ref().and_then(|standing| standing.bottleneck));
        let Crew::Fleet(fleet) = &mut self.crew else { return Ok(standing.unwrap_or_default()) };
        let is_hopeless = |standing: &Standing| standing.workers == 0 || standing.refusal.is_some();
        let since = fleet.hopeless_since.unwrap_or_else(Instant::now);
        fleet.hopeless_since = standing.as_ref().is_some_and(is_hopeless).then_some(since);
        let standing = standing.unwrap_or_default();
        self.slow_cpu.send_replace(standing.slow_cpu);
        self.capacity.send_replace(standing.capacity);
        if standing.dispatcher.is_some() && standing.dispatcher != fleet.dispatcher {
            let checking =
                require_no_rollback(&self.sweep, self.order, self.asked.as_ref(), &self.feed);
            let checked = tolerate(checking.await, true)?;
            fleet.dispatcher = checked.and(standing.dispatcher);
        }
        if fleet.hopeless_since.is_some_and(|since| since.elapsed() > SETTLING_TIME) {
            if let Some(refusal) = &standing.refusal {
                // Workers also refuse a sweep that is split, which is no fault of theirs.
                tolerate(self.local_runner.bundle.refresh().await, true)?;
                let cause =
                    io::Error::other(format!("{refusal}. The order stands until one is fit"));
                return Err(Error::Machine {
                    action: "have any of the fleet's workers make the runs".into(),
                    cause,
                });
            }
            if !std::mem::replace(&mut fleet.has_said_it_waits, true) {
                warn!("the fleet has no worker; waiting for one");
            }
        }
        fleet.stall_mentioned.take_if(|time| time.elapsed() > STALL_REMINDER_PERIOD);
        if let Some(stall) = standing.stall.as_ref().filter(|_| fleet.stall_mentioned.is_none()) {
            fleet.stall_mentioned = Some(Instant::now());
            warn!("waiting for the fleet's workers, whose {}", Escaped::field(stall.to_string()));
        }
        // Workers put a job back for as long as an input is damaged, and can't mend it.
        if standing.doubts_inputs
            && fleet.inputs_checked.is_none_or(|time| time.elapsed() > INPUT_CHECK_PERIOD)
        {
            fleet.inputs_checked = Some(Instant::now());
            upload_this_program(&self.sweep).await?;
            tolerate(self.local_runner.restore_lacking_inputs().await, true)?;
            tolerate(self.sweep.check_inputs().await, true)?;
        }
        // Another command has withdrawn it, and this one still wants it.
        if standing.is_withdrawn {
            self.place().await?;
        }
        Ok(standing)
    }

    /// Withdraws its order, and the others that it has carried out. A sweep that `is_stopped` also
    /// withdraws those of the same user that ask for none but its seeds, as when it had been detached.
    pub async fn withdraw(&self, is_stopped: bool) {
        let Crew::Fleet(Fleet { placement: Placement { user, .. }, .. }) = &self.crew else {
            return;
        };
        let is_over = |order: &Order| {
            let is_called_off = is_stopped && order.terms.user == *user;
            let is_over = |run: RunName| {
                let is_done = || {
                    let (history, policy) = (self.feed.fold.history(&run), &order.terms.policy);
                    history.need(policy).is_none() || self.is_covered(&history, policy)
                };
                self.follows(&run) && (is_called_off || is_done())
            };
            order.id == self.order
                || self.asked.is_some() && !order.seeds.is_empty() && order.seed_runs().all(is_over)
        };
        if let Err(error) = self.sweep.withdraw(is_over).await {
            warn!("can't withdraw the order: {error}");
        }
    }
}

/// Lets workers of other versions fetch this program, and returns it.
async fn upload_this_program(sweep: &Sweep) -> Result<Content> {
    let content = this_program().await?;
    while tolerate(sweep.store.ledger.put_input(content.clone()).await.map_err(Error::from), true)?
        .is_none()
    {}
    Ok(content)
}
