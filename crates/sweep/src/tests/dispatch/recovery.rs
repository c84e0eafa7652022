//! Workers that hang, and runs that are lost.

use super::*;
use crate::attempt::FailedAttempt;
use crate::dispatch::{Dispatcher, Obstacle, Scope};

const EVER: Duration = Duration::from_secs(1 << 24);
const HEALTHY: WorkerId = 99;
const ALL_BUT_ONE_HANG: Model =
    Model { run_time: |_, worker| if worker == HEALTHY { SECOND } else { EVER }, ..PLAIN };

fn killed_on_the_healthy_worker(seed: u64) -> Body {
    let (worker, reason) = (HEALTHY, "it was killed".into());
    let attempt =
        FailedAttempt { worker, reason, is_machines_fault: true, lacks_control: false, run_ms: 0 };
    Entry::now(Event::NoResult(attempt)).to_body(&seed.into())
}

#[tokio::test(start_paused = true)]
async fn one_healthy_worker_finishes_a_sweep_however_many_hang() {
    for case in 0..40 {
        let mut random = fastrand::Rng::with_seed(case);
        let (fleet, last) =
            (Fleet::new(ALL_BUT_ONE_HANG, random.u64(1..5)).await, random.u64(1..6));
        fleet.order("ann", last, SECOND).await;
        let killed = (1..=last).filter(|_| random.bool()).map(killed_on_the_healthy_worker);
        fleet.commit(sweep("ann"), killed.collect()).await;
        sleep(random.u32(1..30) * SECOND).await;
        if random.bool() {
            let catalog = fleet.ledger.catalog().await.unwrap();
            let orders = catalog.standing().map(|(_, order)| order.id).collect();
            fleet.commit(sweep("ann"), vec![Body::Withdrawn { orders }]).await;
            fleet.order("ann", last, SECOND).await;
        }
        fleet.start_worker(HEALTHY, "healthy");
        sleep(20 * LEASE).await;
        assert_eq!(fleet.outcome("ann").await, (vec![], last as usize + 1), "case {case}");
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_that_is_merely_long_takes_few_racers() {
    let fleet = Fleet::new(Model { run_time: |_, _| 100 * LEASE, ..PLAIN }, 50).await;
    fleet.order("ann", 1, SECOND).await;
    sleep(130 * LEASE).await;
    assert_eq!((fleet.outcome("ann").await.1, fleet.workers_used()), (2, 7));
}

#[tokio::test(start_paused = true)]
async fn a_sweep_whose_workers_hang_does_not_wait_for_another_sweep() {
    for last in [3, 20] {
        let fleet = Fleet::new(ALL_BUT_ONE_HANG, 3).await;
        fleet.order("ann", last, SECOND).await;
        sleep(SECOND).await;
        fleet.order("bob", 100_000, SECOND).await;
        fleet.start_worker(HEALTHY, "healthy");
        sleep(20 * LEASE).await;
        assert_eq!(fleet.outcome("ann").await, (vec![], last as usize + 1));
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_an_order_wait_for_another_of_its_own_sweep() {
    // In the second case her seeds hang in jobs of his order.
    for orders in [[("ann", 1, 3), ("bob", 1000, 100_000)], [("bob", 1, 100_000), ("ann", 1, 3)]] {
        let fleet = Fleet::new(ALL_BUT_ONE_HANG, 1).await;
        fleet.commit(sweep("both"), vec![result(0, "submitter", SECOND, false)]).await;
        for (user, first, last) in orders {
            let (id, seeds) = (OrderId::random(), vec![(first, last)]);
            let order = Order { id, seeds, runs: Vec::new(), terms: terms(user) };
            fleet.commit(sweep("both"), vec![order.to_body()]).await;
            sleep(SECOND).await;
        }
        fleet.start_worker(HEALTHY, "healthy");
        sleep(20 * LEASE).await;
        let mut watch = Watch::new(&fleet.ledger, sweep("both"));
        watch.read().await.unwrap();
        let has_result = |seed: u64| watch.history(&seed.into()).results().next().is_some();
        assert!((1..=3).all(has_result), "{orders:?}");
        fleet.end();
    }
}

#[tokio::test(start_paused = true)]
async fn runs_that_are_merely_long_take_few_workers_from_another_sweep() {
    let run_time = |seed, _| if seed <= 10 { EVER } else { 4 * SECOND };
    let fleet = Fleet::new(Model { run_time, ..PLAIN }, 30).await;
    fleet.order("ann", 10, SECOND).await;
    let done = (1..=10).map(|seed| result(seed, "submitter", 4 * SECOND, false));
    fleet.commit(sweep("bob"), done.collect()).await;
    fleet.order("bob", 100_000, 4 * SECOND).await;
    sleep(40 * LEASE).await;
    let anns = lock(&fleet.begun).iter().filter(|(.., job)| job.sweep == sweep("ann")).count();
    assert!((11..=16).contains(&anns), "{anns}");
}

#[tokio::test(start_paused = true)]
async fn many_lost_runs_are_counted_once_and_made_again_in_few_jobs() {
    let fleet =
        Fleet::new(Model { run_time: |_, _| SECOND / 20, latency: SECOND, ..PLAIN }, 0).await;
    for _ in 0..3 {
        fleet.order("ann", 2000, SECOND / 20).await;
    }
    let inherited =
        (1..=2000).step_by(3).map(|seed| Entry::now(Event::Inherited).to_body(&seed.into()));
    let lost = (1..=2000).map(|seed| lost_result(seed, SECOND / 20));
    fleet.commit(sweep("ann"), inherited.chain(lost).collect()).await;
    sleep(SECOND).await;
    (0..8).for_each(|id| fleet.start_worker(id, &id.to_string()));
    sleep(SECOND).await;
    let queued = fleet.office.borrow().overview().shares[0].queued_runs;
    sleep(400 * SECOND).await;
    let jobs = lock(&fleet.begun).iter().take(20).map(|(.., begun)| begun.job.tasks.len()).min();
    assert!((1000..=2000).contains(&queued) && jobs > Some(50), "{queued} {jobs:?}");
    fleet.end();
}

#[tokio::test(start_paused = true)]
async fn a_lost_run_that_only_a_layer_names_is_made_again() {
    let fleet = Fleet::new(PLAIN, 1).await;
    let layer = Body::Inputs { runs: vec![7.into()], listing: "{}".into() };
    fleet.commit(sweep("ann"), vec![layer, lost_result(7, SECOND)]).await;
    fleet.order("ann", 0, SECOND).await;
    sleep(2 * SECOND).await;
    assert_eq!(fleet.runs_begun(), 1);
    fleet.end();
}

#[tokio::test(start_paused = true)]
async fn a_large_result_that_has_rotted_and_been_given_up_is_made_again() {
    let (fleet, ann) = (Fleet::new(PLAIN, 1).await, sweep("ann"));
    fleet.commit(ann, vec![result(1, &"large".repeat(50_000), SECOND, false)]).await;
    fleet.order("ann", 1, SECOND).await;
    sleep(SECOND).await;
    let (input, _) = fleet.memory.inputs().pop_first().unwrap();
    fleet.commit(ann, vec![Body::LargeGivenUp { input, topic: Topic::Runs(ann) }]).await;
    assert_eq!(fleet.outcome("ann").await.1, 1);
    sleep(LEASE).await;
    assert_eq!(fleet.outcome("ann").await.1, 2);
}

#[test]
fn a_job_of_an_unknown_kind_is_declined() {
    let answer = serde_json::json!({
        "job": {"id": 7, "job": {"purpose": "Novel"}}, "overtaken": [3], "waited": SECOND,
    });
    let Answer { job: None, declined: Some(report), overtaken, .. } = Answer::read(answer).unwrap()
    else {
        panic!("the job was not declined");
    };
    assert!(report.job == 7 && !report.rest.is_zero() && overtaken == [3]);
    assert!(matches!(report.obstacle, Some(Obstacle::Lasting(_))));
}

#[test]
fn a_worker_keeps_room_for_the_largest_run_so_far_or_else_all_that_it_has() {
    let (now, mut dispatcher) = (Instant::now(), Dispatcher::new(Scope::Fleet, Instant::now()));
    let order =
        Order { id: OrderId::random(), seeds: vec![(1, 9)], runs: Vec::new(), terms: terms("ann") };
    dispatcher.place(sweep("ann"), order, false);
    dispatcher.wake(sweep("ann"), Default::default(), now);
    let mut ask = |id, memory_bytes, free_bytes, ended| {
        let worker = Workplace::of_worker(id, String::new(), 1)
            .profile(Allowed::of_version(tidelock_runner::version(), false), memory_bytes);
        let (wish, (sequence, held, storing, spent)) =
            (Wish::Job { free_bytes }, Default::default());
        dispatcher.hear(
            Call {
                worker,
                sequence,
                wish,
                held,
                storing,
                cpu: Vec::new(),
                ended,
                spent,
                has_idle_processor: true,
                stall: None,
            },
            now,
        );
        dispatcher.answer(id, now)?.job
    };
    let mut job = ask(0, None, u64::MAX, Vec::new()).unwrap();
    let cost = Some(JobCost { simulation: SECOND, storing: SECOND, bytes: 0 });
    for memory_bytes in [100, 1000, 100] {
        job = ask(
            0,
            None,
            u64::MAX,
            vec![Report { job: job.id, cost, memory_bytes, ..Report::default() }],
        )
        .unwrap();
    }
    assert_eq!(job.memory_bytes, 1000);
    assert!(ask(1, Some(2000), 900, Vec::new()).is_none());
    assert_eq!(ask(2, Some(600), u64::MAX, Vec::new()).unwrap().memory_bytes, 600);
    // The average run takes 400, and may fit into a third of that by parking pages.
    assert_eq!(ask(3, Some(140), u64::MAX, Vec::new()).unwrap().memory_bytes, 140);
    assert!(ask(4, Some(130), u64::MAX, Vec::new()).is_none());
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_comes_during_an_election_gets_the_postponed_runs() {
    let fleet = Fleet::new(PLAIN, 0).await;
    fleet.order("ann", 1, SECOND).await;
    let postponed = Entry::now(Event::Postponed("no room".into())).to_body(&1.into());
    fleet.commit(sweep("ann"), vec![killed_on_the_healthy_worker(1), postponed]).await;
    let office = Office::new(fleet.ledger.clone());
    lock(&fleet.term).abort();
    fleet.office.send_replace(office.clone());
    fleet.start_worker(1, "new");
    sleep(SECOND).await;
    *lock(&fleet.term) = tokio::spawn(office.run()).abort_handle();
    sleep(20 * LEASE).await;
    assert_eq!(fleet.outcome("ann").await, (vec![], 2));
    fleet.end();
}
