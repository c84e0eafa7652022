//! Priorities, orders that end with their submitters, and what an operator and a hunt are told.

use std::collections::BTreeSet;

use super::*;

const LONG: Model = Model { run_time: |_, _| 100 * SECOND, spread: 0.0, ..PLAIN };

impl Fleet {
    async fn order_on(&self, terms: Terms, last_seed: u64) -> OrderId {
        let (id, store) = (OrderId::random(), sweep(&terms.user));
        let order = Order { id, seeds: vec![(0, last_seed)], runs: Vec::new(), terms };
        self.commit(store, vec![result(0, "submitter", 100 * SECOND, false), order.to_body()])
            .await;
        id
    }

    fn running(&self) -> Vec<(String, usize)> {
        let orders = self.office.borrow().overview().orders;
        orders.into_iter().map(|order| (order.user, order.running_runs)).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_higher_priority_gets_every_worker_that_comes_free_and_leaves_the_rest() {
    let fleet = Fleet::new(LONG, 10).await;
    fleet.order_on(Terms { priority: -1, ..terms("nightly") }, 1000).await;
    sleep(50 * SECOND).await;
    fleet.order_on(Terms { priority: 5, ..terms("ci") }, 13).await;
    sleep(100 * SECOND).await;
    assert_eq!(fleet.running(), [("ci".into(), 10), ("nightly".into(), 0)]);
    sleep(100 * SECOND).await;
    assert_eq!(fleet.running(), [("ci".into(), 3), ("nightly".into(), 7)]);
}

#[tokio::test(start_paused = true)]
async fn an_order_ends_with_its_submitter_and_not_with_a_keeper() {
    let fleet = Fleet::new(LONG, 2).await;
    let attended = Terms { ends_with_submitter: true, ..terms("ci") };
    let order = fleet.order_on(attended.clone(), 1000).await;
    fleet.order_on(terms("ann"), 1000).await;
    for turn in 0..20 {
        if turn == 10 {
            fleet.replace_keeper();
        }
        sleep(2 * LEASE).await;
        assert!(!fleet.office.borrow().standing(sweep("ci"), order, &attended).is_withdrawn);
    }
    sleep(4 * LEASE).await;
    assert_eq!(fleet.running(), [("ann".into(), 2)]);
    fleet.replace_keeper();
    sleep(2 * LEASE).await;
    assert_eq!(fleet.running(), [("ann".into(), 2)]);
}

#[tokio::test(start_paused = true)]
async fn an_order_that_lacks_nothing_is_withdrawn_once_its_submitter_is_silent() {
    let fleet = Fleet::new(LONG, 2).await;
    let standing = async || {
        let catalog = fleet.ledger.catalog().await.unwrap();
        BTreeSet::from_iter(catalog.standing().map(|(_, order)| order.user.clone()))
    };
    let users = |users: &[&str]| BTreeSet::from_iter(users.iter().map(|user| user.to_string()));
    let attended = fleet.order_on(terms("attended"), 0).await;
    fleet.order_on(terms("detached"), 1).await;
    fleet.order_on(Terms { has_checkers: true, ..terms("refused") }, 1).await;
    for second in 0..150 {
        if second == 90 {
            assert_eq!(standing().await, users(&["attended", "detached", "refused"]));
        }
        sleep(SECOND).await;
        fleet.office.borrow().standing(sweep("attended"), attended, &terms("attended"));
    }
    assert_eq!(standing().await, users(&["attended", "refused"]));
    fleet.replace_keeper();
    sleep(30 * SECOND).await;
    assert_eq!(standing().await, users(&["refused"]));
}

#[tokio::test(start_paused = true)]
async fn the_overview_tells_an_orders_progress_and_its_time_left() {
    let fleet = Fleet::new(LONG, 10).await;
    fleet.order_on(terms("ann"), 100).await;
    fleet.order_on(Terms { has_checkers: true, ..terms("bob") }, 5).await;
    sleep(250 * SECOND).await;
    let overview = fleet.office.borrow().overview();
    let order = |user: &str| overview.orders.iter().find(|order| order.user == user).unwrap();
    let ann = order("ann");
    assert_eq!(
        (ann.runs, ann.done_runs, ann.running_runs, ann.queued_runs),
        (101, Some(21), 10, 70)
    );
    assert_eq!((ann.runs_per_hour, ann.seconds_left.unwrap() / 10), (Some(360), 75));
    assert!(order("bob").refusal.as_ref().unwrap().contains("--allow-checkers"));
    assert_eq!(order("bob").seconds_left, None);
    sleep(755 * SECOND).await;
    assert_eq!(fleet.running(), [("bob".into(), 0)]);
}

#[tokio::test(start_paused = true)]
async fn the_first_rate_allows_for_workers_with_fewer_processors_than_the_submitter() {
    let (fleet, mut first) =
        (Fleet::new(LONG, 10).await, result(0, "submitter", 20 * SECOND, false));
    if let Body::Attempt(attempt) = &mut first
        && let tidelock_ledger::Event::Ran(ran) = &mut attempt.event
    {
        // Each worker has eight processors.
        ran.cpu_us = 8 * 100_000_000;
    }
    let order = Order {
        id: OrderId::random(),
        seeds: vec![(0, 100)],
        runs: Vec::new(),
        terms: terms("ann"),
    };
    fleet.commit(sweep("ann"), vec![first, order.to_body()]).await;
    sleep(10 * SECOND).await;
    assert_eq!(fleet.office.borrow().overview().orders[0].runs_per_hour, Some(360));
}

#[tokio::test(start_paused = true)]
async fn orders_for_the_same_seeds_show_the_same_progress() {
    let fleet = Fleet::new(LONG, 10).await;
    for priority in [1, 1, 0] {
        fleet.order_on(Terms { priority, ..terms("ann") }, 100).await;
    }
    sleep(250 * SECOND).await;
    let orders = fleet.office.borrow().overview().orders.into_iter().map(|order| {
        let runs = (order.done_runs, order.running_runs, order.queued_runs);
        (runs, order.runs_per_hour, order.seconds_left.map(|seconds| seconds / 10))
    });
    assert_eq!(Vec::from_iter(orders), [((Some(21), 10, 70), Some(360), Some(75)); 3]);
}

#[tokio::test(start_paused = true)]
async fn a_hunt_is_told_of_the_idle_workers_or_else_of_its_share() {
    let fleet = Fleet::new(LONG, 100).await;
    let capacity =
        |terms| fleet.office.borrow().standing(sweep("hunt"), OrderId::random(), &terms).capacity;
    assert_eq!(capacity(terms("hunter")), 100);
    assert_eq!(capacity(Terms { has_checkers: true, ..terms("hunter") }), 0);
    fleet.order_on(terms("ann"), 10_000).await;
    // The window opens for long jobs without waiting for one to end.
    sleep(3 * SECOND).await;
    assert_eq!(fleet.workers_used(), 100);
    assert_eq!(capacity(terms("hunter")), 50);
    assert_eq!(capacity(Terms { priority: 1, ..terms("hunter") }), 100);
}
