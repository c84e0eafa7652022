//! A fleet's dispatcher, together with its reading of the ledger.
//!
//! A fleet may have very many sweeps, so only those with something to do are held in memory. The others
//! are *dormant*, and cost nothing until the ledger's outline has a fact that may give workers something to do.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidelock_ledger::{Body, Cursor, Fact, Follower, Hash, Ledger, OnDamage, Runs, Topic};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce, mpsc};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::{Answer, Call, Desk, Dispatcher, Overview, Scope, Standing};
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
const OUTLINE_WAIT: Duration = Duration::from_secs(20);
/// Of the sweeps that an earlier dispatcher may have left unfinished, so many are read at a time.
const CHECKS_AT_ONCE: usize = 2;

/// Why a sweep is woken.
enum Alarm {
    /// More facts are likely to follow, so it stays awake for a while.
    News,
    /// It goes back to sleep at once if it lacks nothing. The turn is held until that is known.
    Check(Option<OwnedSemaphorePermit>),
}

type Alarms = mpsc::UnboundedSender<(Hash, Alarm)>;

pub struct Office {
    desk: Arc<Desk>,
    ledger: Arc<dyn Ledger>,
    /// Those of the sweeps that are awake.
    feeds: Mutex<BTreeMap<Hash, Arc<Feed>>>,
    /// The orders of all sweeps that are withdrawn, and the sweeps that are deleted. Any reader may still bring
    /// facts of those.
    withdrawn: Mutex<HashSet<OrderId>>,
    deleted: Mutex<HashSet<Hash>>,
    /// Until the orders are known, a job from an earlier dispatcher would count as no user's.
    catalog_read: SetOnce<()>,
}

impl Office {
    pub fn new(ledger: Arc<dyn Ledger>) -> Arc<Self> {
        Arc::new(Self {
            desk: Desk::new(Scope::Fleet).into(),
            ledger,
            feeds: Mutex::default(),
            withdrawn: Mutex::default(),
            deleted: Mutex::default(),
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
        let standing =
            self.desk.ask(|dispatcher, now| dispatcher.standing(sweep, order, terms, now));
        Standing { is_withdrawn: lock(&self.withdrawn).contains(&order), ..standing }
    }

    pub fn overview(&self) -> Overview {
        self.desk.ask(|dispatcher, now| dispatcher.overview(now))
    }

    pub async fn run(self: Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.desk.run() => never,
            never = self.follow_ledger() => never,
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

    async fn follow_ledger(self: &Arc<Self>) -> Infallible {
        let mut catalog = self.follow(Topic::Catalog);
        let ordered = self.take_in(self.read_standing_orders(&mut catalog).await, true);
        self.catalog_read.set(()).ok();
        let ((alarms, rung), turns) = (mpsc::unbounded_channel(), Semaphore::new(CHECKS_AT_ONCE));
        let turns = Arc::new(turns);
        let check = async |sweeps: Vec<Hash>| {
            // The latest orders are the likeliest to be under way.
            for sweep in sweeps.into_iter().rev() {
                let turn = turns.clone().acquire_owned().await.ok();
                alarms.send((sweep, Alarm::Check(turn))).ok();
            }
        };
        let outline = async {
            let (mut cursor, mut suspects) = (Cursor::default(), BTreeSet::new());
            while !self.read_outline(&mut cursor, Duration::ZERO, &mut suspects).await {}
            tokio::join!(check(Vec::from_iter(suspects)), self.follow_outline(cursor, &alarms)).1
        };
        tokio::select! {
            never = async { tokio::join!(check(ordered), outline).1 } => never,
            never = self.follow_catalog(catalog, &alarms) => never,
            never = self.wake_sweeps(rung) => never,
        }
    }

    /// Returns of all the `catalog` only the facts about the fleet, and the standing orders with their sweeps' names.
    async fn read_standing_orders(&self, catalog: &mut Follower) -> Vec<Fact> {
        let (mut facts, mut names, mut standing) = (Vec::new(), HashMap::new(), HashMap::new());
        let mut places = 0..;
        let mut sift = |fact: Fact| match &fact.body {
            Body::Named(_) => _ = names.insert(fact.sweep, fact),
            Body::Order(order) if lock(&self.withdrawn).contains(&order.id) => {}
            Body::Order(order) => _ = standing.insert(order.id, (places.next(), fact)),
            Body::Withdrawn { orders } => {
                for order in orders {
                    standing.remove(order);
                    lock(&self.withdrawn).insert(*order);
                }
            }
            _ => facts.push(fact),
        };
        while let Err(error) = catalog.catch_up(&mut sift).await {
            pause_after(error).await;
        }
        for (_, order) in BTreeMap::<Option<u64>, Fact>::from_iter(standing.into_values()) {
            facts.extend(names.remove(&order.sweep));
            facts.push(order);
        }
        facts
    }

    async fn follow_catalog(&self, mut catalog: Follower, alarms: &Alarms) -> Infallible {
        loop {
            match catalog.more().await {
                Ok(facts) => ring(alarms, self.take_in(facts, false)),
                Err(error) => pause_after(error).await,
            }
        }
    }

    async fn follow_outline(&self, mut cursor: Cursor, alarms: &Alarms) -> Infallible {
        loop {
            let mut sweeps = BTreeSet::new();
            self.read_outline(&mut cursor, OUTLINE_WAIT, &mut sweeps).await;
            ring(alarms, sweeps);
        }
    }

    /// Adds the `sweeps` for whose runs the next page may mean work. Returns whether that page was the last.
    async fn read_outline(
        &self,
        cursor: &mut Cursor,
        wait: Duration,
        sweeps: &mut BTreeSet<Hash>,
    ) -> bool {
        let page = match self.ledger.read_outline(*cursor, wait).await {
            Ok(page) => page,
            Err(error) => return (pause_after(error).await, false).1,
        };
        for fact in page.facts {
            if let (Some(sweep), Body::StoreDeleted(_)) = (fact.sweep, &fact.body) {
                lock(&self.deleted).insert(sweep);
                self.desk.tell(|dispatcher, _| dispatcher.drop_orders(sweep));
            }
            let Topic::Runs(sweep) = fact.topic() else { continue };
            let means_work = match fact.body {
                Body::Order(order) => !lock(&self.withdrawn).contains(&order.id),
                body => {
                    matches!(body, Body::Lost { .. } | Body::Delete { .. } | Body::Large { .. })
                }
            };
            sweeps.extend(means_work.then_some(sweep));
        }
        *cursor = page.next;
        page.is_last
    }

    /// Gives each sweep a task for as long as it is awake.
    async fn wake_sweeps(
        self: &Arc<Self>,
        mut rung: mpsc::UnboundedReceiver<(Hash, Alarm)>,
    ) -> Infallible {
        // For each, whether news has come since it was woken, which it may have fallen asleep without.
        let (mut awake, mut tasks) = (BTreeMap::<Hash, bool>::new(), JoinSet::new());
        loop {
            let (sweep, alarm) = tokio::select! {
                Some(rung) = rung.recv() => rung,
                Some(ended) = tasks.join_next() => match ended {
                    Ok((sweep, again)) if awake.remove(&sweep) == Some(true) => (sweep, again),
                    Ok(_) => continue,
                    Err(failure) => std::panic::resume_unwind(failure.into_panic()),
                },
            };
            let is_news = matches!(alarm, Alarm::News);
            match awake.entry(sweep) {
                Entry::Occupied(mut has_news) => *has_news.get_mut() |= is_news,
                Entry::Vacant(place) => {
                    place.insert(false);
                    let again = if is_news { Alarm::Check(None) } else { Alarm::News };
                    let this = self.clone();
                    tasks.spawn(async move {
                        this.stay_awake(sweep, alarm).await;
                        (sweep, again)
                    });
                }
            }
        }
    }

    /// Tells the dispatcher of the catalog's `facts`. Returns the sweeps that have got an order, unless all their
    /// orders are withdrawn.
    fn take_in(&self, facts: Vec<Fact>, is_inherited: bool) -> Vec<Hash> {
        let mut ordered = Vec::new();
        self.desk.tell(|dispatcher, _| {
            for fact in facts {
                match (fact.sweep, fact.body) {
                    (Some(sweep), _) if lock(&self.deleted).contains(&sweep) => {}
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
                        lock(&self.withdrawn).extend(&orders);
                        dispatcher.withdraw(sweep, &orders)
                    }
                    _ => {}
                }
            }
            let mut seen = BTreeSet::new();
            ordered.reverse();
            ordered.retain(|&sweep| seen.insert(sweep) && dispatcher.has_orders(sweep));
            ordered.reverse();
        });
        ordered
    }

    /// Returns once the sweep is dormant again.
    async fn stay_awake(&self, sweep: Hash, alarm: Alarm) {
        self.read_entry(sweep, matches!(alarm, Alarm::Check(_))).await;
        let mut feed = self.wake(sweep).await;
        let mut is_dormant = match alarm {
            Alarm::News => false,
            Alarm::Check(_turn) => {
                self.desk.ask(|dispatcher, _| dispatcher.let_sleep_if_done(sweep))
            }
        };
        while !is_dormant {
            is_dormant = tokio::select! {
                never = follow_runs(&feed) => match never {},
                never = self.follow_inputs(sweep) => match never {},
                () = until_fact_given_up(&feed) => false,
                () = self.until_idle(sweep) => true,
                () = self.until_deleted(sweep) => true,
            };
            if !is_dormant {
                self.desk.tell(|dispatcher, _| dispatcher.agenda(sweep).forget());
                feed = self.wake(sweep).await;
            }
        }
        lock(&self.feeds).remove(&sweep);
        let is_deleted = lock(&self.deleted).contains(&sweep);
        self.desk.tell(|dispatcher, _| {
            if is_deleted {
                dispatcher.drop_orders(sweep);
            }
            dispatcher.shed(sweep);
        });
    }

    /// Tells the dispatcher of the name and all the orders of a sweep that was dormant.
    async fn read_entry(&self, sweep: Hash, is_inherited: bool) {
        let (mut entry, mut facts) = (self.follow(Topic::Entry(sweep)), Vec::new());
        while let Err(error) = entry.catch_up(|fact| facts.push(fact)).await {
            pause_after(error).await;
        }
        // Withdrawals come first, so that no order stands even for a moment.
        facts.sort_by_key(|fact| !matches!(fact.body, Body::Withdrawn { .. }));
        self.take_in(facts, is_inherited);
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

    async fn until_deleted(&self, sweep: Hash) {
        while !lock(&self.deleted).contains(&sweep) {
            sleep(LOOK_PERIOD).await;
        }
    }

    /// Returns once the dispatcher has let the sweep go dormant.
    async fn until_idle(&self, sweep: Hash) {
        sleep(IDLE_PERIOD).await;
        while !self.desk.ask(|dispatcher, _| dispatcher.let_sleep(sweep)) {
            sleep(IDLE_PERIOD).await;
        }
    }
}

impl Dispatcher {
    /// Hands out nothing more of a deleted `sweep`, not even its lost runs.
    fn drop_orders(&mut self, sweep: Hash) {
        let Some(agenda) = self.agendas.get_mut(&sweep) else { return };
        let orders = Vec::from_iter(std::mem::take(&mut agenda.lanes).into_keys());
        agenda.forget();
        self.withdraw(sweep, &orders);
    }

    /// Frees what a dormant `sweep` has of its entry in the catalog, unless an order stands.
    fn shed(&mut self, sweep: Hash) {
        if !self.has_orders(sweep) {
            let agenda = self.agenda(sweep);
            (agenda.lanes, agenda.ordered_seeds) = Default::default();
        }
    }
}

fn ring(alarms: &Alarms, sweeps: impl IntoIterator<Item = Hash>) {
    for sweep in sweeps {
        alarms.send((sweep, Alarm::News)).ok();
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
