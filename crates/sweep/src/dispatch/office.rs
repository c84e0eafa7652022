//! A fleet's dispatcher, together with its reading of the ledger.
//!
//! A fleet keeps its sweeps for good, so only those with something to do are held in memory. The others
//! are *dormant*: their facts are read and dropped, until one may give workers something to do.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelock_ledger::{Body, Fact, Follower, Hash, Ledger, OnDamage, Runs, Topic};
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::{Answer, Call, Desk, Overview, Scope, Standing};
use crate::feed::{Feed, News, lock};
use crate::job::{Order, OrderId, Terms};
use crate::layers::Layers;
use crate::watch::Fold;
use crate::{Result, RunName};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How often a sweep is asked whether it may become dormant.
const IDLE_PERIOD: Duration = Duration::from_secs(60);
/// How often the dispatcher is asked whether it has facts to commit, or runs that wait for an input.
const LOOK_PERIOD: Duration = Duration::from_millis(250);

pub struct Office {
    desk: Arc<Desk>,
    ledger: Arc<dyn Ledger>,
    /// Those of the sweeps that are awake.
    feeds: Mutex<BTreeMap<Hash, Arc<Feed>>>,
    /// Until the orders are known, a job from an earlier dispatcher would count as no user's.
    catalog_read: SetOnce<()>,
}

impl Office {
    pub fn new(ledger: Arc<dyn Ledger>) -> Arc<Self> {
        Arc::new(Self {
            desk: Desk::new(Scope::Fleet).into(),
            ledger,
            feeds: Mutex::default(),
            catalog_read: SetOnce::new(),
        })
    }

    /// Fails if the ledger can't be read. Without the facts of the jobs that have ended, their runs would
    /// be handed out again.
    pub async fn call(&self, call: Call) -> Result<Answer> {
        self.catalog_read.wait().await;
        for report in &call.ended {
            let sweep = self.desk.ask(|dispatcher, _| dispatcher.sweep_of(report.job));
            let feed = sweep.and_then(|sweep| lock(&self.feeds).get(&sweep).cloned());
            if let Some(feed) = feed {
                feed.catch_up().await?;
            }
        }
        Ok(self.desk.call(call).await)
    }

    pub fn standing(&self, sweep: Hash, order: OrderId, terms: &Terms) -> Standing {
        self.desk.ask(|dispatcher, now| dispatcher.standing(sweep, order, terms, now))
    }

    pub fn overview(&self) -> Overview {
        self.desk.ask(|dispatcher, now| dispatcher.overview(now))
    }

    pub async fn run(self: Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.desk.run() => never,
            never = self.follow_catalog() => never,
            never = self.commit_pardons() => never,
        }
    }

    /// A damaged fact can cost a run, or have it made again, and must hold up no other.
    fn follow(&self, topic: Topic) -> Follower {
        self.ledger.follow(topic).on_damage(OnDamage::GoOn)
    }

    async fn commit_pardons(&self) -> Infallible {
        loop {
            sleep(LOOK_PERIOD).await;
            let pardons = self.desk.ask(|dispatcher, _| dispatcher.take_pardons());
            while let Err(error) = self.ledger.commit(pardons.clone()).await {
                pause_after(error).await;
            }
        }
    }

    async fn follow_catalog(self: &Arc<Self>) -> Infallible {
        let (mut catalog, mut facts) = (self.follow(Topic::Catalog), Vec::new());
        while let Err(error) = catalog.catch_up(|fact| facts.push(fact)).await {
            pause_after(error).await;
        }
        let (mut tasks, mut alarms) = (JoinSet::new(), BTreeMap::<Hash, Arc<Notify>>::new());
        let mut is_inherited = true;
        loop {
            for sweep in self.take_in(facts, std::mem::take(&mut is_inherited)) {
                let alarm = alarms.entry(sweep).or_insert_with(|| {
                    let alarm = Arc::new(Notify::new());
                    tasks.spawn(self.clone().tend(sweep, alarm.clone()));
                    alarm
                });
                alarm.notify_one();
            }
            self.catalog_read.set(()).ok();
            facts = tokio::select! {
                facts = catalog.more() => match facts {
                    Ok(facts) => facts,
                    Err(error) => (pause_after(error).await, Vec::new()).1,
                },
                Some(Err(failure)) = tasks.join_next() => std::panic::resume_unwind(failure.into_panic()),
            };
        }
    }

    /// Tells the dispatcher of the catalog's `facts`. Returns the sweeps that have got an order.
    fn take_in(&self, facts: Vec<Fact>, is_inherited: bool) -> Vec<Hash> {
        let mut ordered = Vec::new();
        self.desk.tell(|dispatcher, _| {
            for fact in facts {
                match (fact.sweep, fact.body) {
                    (None, Body::ShelfJoined { .. }) => dispatcher.count_shelves(1),
                    (None, Body::ShelfRetired { .. }) => dispatcher.count_shelves(-1),
                    (Some(sweep), Body::Named(naming)) => dispatcher.name(sweep, naming.name),
                    (Some(sweep), Body::Order(order)) => {
                        ordered.push(sweep);
                        if let Runs::Seeds(ranges) = &order.runs {
                            dispatcher.agenda(sweep).ordered_seeds.extend(ranges);
                        }
                        Order::of_fact(&order)
                            .into_iter()
                            .for_each(|order| dispatcher.place(sweep, order, is_inherited));
                    }
                    (Some(sweep), Body::Withdrawn { orders }) => {
                        dispatcher.withdraw(sweep, &orders)
                    }
                    _ => {}
                }
            }
        });
        ordered
    }

    /// Lets one sweep wake and sleep. `alarm` rings for each of its orders.
    async fn tend(self: Arc<Self>, sweep: Hash, alarm: Arc<Notify>) -> Infallible {
        let mut follower = self.follow(Topic::Runs(sweep));
        loop {
            let has_order = async {
                alarm.notified().await;
                while !self.desk.ask(|dispatcher, _| dispatcher.has_orders(sweep)) {
                    alarm.notified().await;
                }
            };
            tokio::select! {
                () = has_order => {}
                () = self.until_news_of_work(sweep, &mut follower) => {}
            }
            follower = self.stay_awake(sweep).await;
        }
    }

    /// Returns where to go on reading, once the sweep is dormant again.
    async fn stay_awake(&self, sweep: Hash) -> Follower {
        loop {
            let feed = self.wake(sweep).await;
            tokio::select! {
                never = follow_runs(&feed) => match never {},
                never = self.follow_inputs(sweep) => match never {},
                () = until_fact_given_up(&feed) => self.desk.tell(|dispatcher, _| dispatcher.agenda(sweep).forget()),
                follower = self.until_idle(sweep, &feed) => {
                    lock(&self.feeds).remove(&sweep);
                    return follower;
                }
            }
        }
    }

    /// A run that has added to the sweep's files was made by its owner, though no order of an earlier version may name it.
    async fn learn_owners_runs(&self, sweep: Hash) {
        let (mut layers, mut made) = (self.follow(Topic::Inputs(sweep)), Vec::new());
        let mut take_in = |fact: Fact| {
            if let Body::Inputs { runs, .. } = fact.body {
                made.extend(runs.into_iter().map(RunName::from));
            }
        };
        while let Err(error) = layers.catch_up(&mut take_in).await {
            pause_after(error).await;
        }
        self.desk.tell(|dispatcher, _| dispatcher.agenda(sweep).ordered_runs.extend(made));
    }

    async fn wake(&self, sweep: Hash) -> Arc<Feed> {
        self.learn_owners_runs(sweep).await;
        let (mut follower, mut fold) = (self.follow(Topic::Runs(sweep)), Fold::default());
        let mut take_in = |fact: Fact| match &fact.body {
            Body::Order(order) => {
                let news =
                    News { orders: Vec::from_iter(Order::of_fact(order)), ..News::default() };
                self.desk.tell(|dispatcher, now| dispatcher.learn(sweep, news, now));
            }
            _ => fold.apply(fact),
        };
        while let Err(error) = follower.catch_up(&mut take_in).await {
            pause_after(error).await;
        }
        let desk = self.desk.clone();
        let listener = move |news| desk.tell(|dispatcher, now| dispatcher.learn(sweep, news, now));
        let feed = Arc::new(Feed::new(follower, fold, listener));
        lock(&self.feeds).insert(sweep, feed.clone());
        // Jobs may have ended while there was no feed to wait for.
        while let Err(error) = feed.catch_up().await {
            pause_after(error).await;
        }
        self.desk.tell(|dispatcher, now| dispatcher.wake(sweep, feed.fold.clone(), now));
        feed
    }

    /// A sweep's list of files may be large, and matters only to runs that wait.
    async fn follow_inputs(&self, sweep: Hash) -> Infallible {
        let mut layers = Layers::new(&self.ledger, sweep, Default::default());
        loop {
            while !self.desk.ask(|dispatcher, _| dispatcher.has_waiting_runs(sweep)) {
                sleep(LOOK_PERIOD).await;
            }
            match layers.more().await {
                Ok(()) => self.desk.tell(|dispatcher, now| {
                    dispatcher.learn_inputs(sweep, layers.listing.clone(), now);
                }),
                Err(error) => pause_after(error).await,
            }
        }
    }

    /// Returns where to go on reading, once the dispatcher has let the sweep go dormant.
    async fn until_idle(&self, sweep: Hash, feed: &Feed) -> Follower {
        loop {
            sleep(IDLE_PERIOD).await;
            let follower = feed.follower();
            if self.desk.ask(|dispatcher, _| dispatcher.let_sleep(sweep)) {
                return follower;
            }
        }
    }

    async fn until_news_of_work(&self, sweep: Hash, follower: &mut Follower) {
        let means_work = |fact: &Fact| match &fact.body {
            Body::Order(order) => {
                !self.desk.ask(|dispatcher, _| dispatcher.is_withdrawn(sweep, order.id))
            }
            body => matches!(body, Body::Lost { .. } | Body::Delete { .. }),
        };
        loop {
            match follower.more().await {
                Ok(facts) if facts.iter().any(means_work) => return,
                Ok(_) => {}
                Err(error) => pause_after(error).await,
            }
        }
    }
}

async fn follow_runs(feed: &Feed) -> Infallible {
    loop {
        if let Err(error) = feed.more().await {
            pause_after(error).await;
        }
    }
}

/// Returns when a repair has given up a fact. The `feed` may have read it before it rotted, and no other reader can.
async fn until_fact_given_up(feed: &Feed) {
    let before = feed.follower().given_up();
    while feed.follower().given_up() <= before {
        sleep(LOOK_PERIOD).await;
    }
}

async fn pause_after(error: impl std::fmt::Display) {
    warn!(%error, "the dispatcher can't use the ledger");
    sleep(RETRY_PAUSE).await;
}
