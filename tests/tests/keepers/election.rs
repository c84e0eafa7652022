//! One keeper is elected, and only it answers for the duties.

use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use axum::routing::post;
use axum::{Extension, Json, Router};
use tidelock_fleet::keeper::{self, Duty, Options, Standby, Standing, Term};
use tidelock_tests::eventually;
use tidelock_tests::fleet::{Fleet, Node, Plan, Role};
use tokio::sync::oneshot;

use crate::rig::*;

fn elected(fleet: &Fleet, among: &[Node]) -> Node {
    let mut found = None;
    eventually("one is elected", || {
        found =
            among.iter().copied().find(|&keeper| fleet.standing(keeper) == Some(Standing::Elected));
        found.is_some()
    });
    found.unwrap()
}

#[test]
fn a_paused_keeper_is_replaced_and_knows_it_when_it_wakes() {
    let mut fleet = started(3);
    for turn in 0..3 {
        let old = elected(&fleet, &[A, B, C]);
        let others: Vec<_> = [A, B, C].into_iter().filter(|&keeper| keeper != old).collect();
        fleet.pause(old);
        elected(&fleet, &others);
        fleet.commit(turn..turn + 1);
        // With the others silent, nobody can tell it what it has missed.
        others.iter().for_each(|&keeper| fleet.pause(keeper));
        fleet.resume(old);
        assert_ne!(fleet.standing(old), Some(Standing::Elected));
        assert!(read(&fleet.client_of(old).with_patience(Duration::ZERO)).is_err());
        others.iter().for_each(|&keeper| fleet.resume(keeper));
        fleet.expect(&[old], 0..turn + 1);
    }
}

/// Commits the seed that is its keeper's number, and tells a caller its keeper's name and the caller's role.
fn duty(Term { keeper, ledger, .. }: Term) -> Duty {
    let seed = u64::from(keeper.as_bytes()[0] - b'a');
    let who = move |Extension(role): Extension<Role>| async move { Json((keeper, role)) };
    let task = async move {
        ledger.commit(vec![fact(seed)]).await.unwrap();
        std::future::pending().await
    };
    Duty { routes: Router::new().route("/who", post(who)), task: Box::pin(task) }
}

#[test]
fn the_elected_keeper_does_the_duties_and_calls_follow_it() {
    let fleet = planned(3);
    thread::scope(|scope| {
        let mut running = [A, B, C].map(|node| {
            let (plan, disk) = (Plan::read(&fleet.local.plan(node)).unwrap(), fleet.local.disk(node));
            let (stop, stopped) = oneshot::channel::<()>();
            scope.spawn(move || {
                block_on(async {
                    tokio::select! {
                        Err(error) = keeper::serve(&plan, &disk, Options::default(), vec![Standby::idle(duty)]) => panic!("{error}"),
                        _ = stopped => {}
                    }
                });
            });
            Some(stop)
        });
        let mut terms = Vec::new();
        for role in [Role::Worker, Role::Shelf] {
            let who = block_on(fleet.client(role).call("/who", &(), Duration::from_secs(60)));
            let (name, caller): (String, Role) = who.unwrap();
            let seed = u64::from(name.as_bytes()[0] - b'a');
            assert!(caller == role && !terms.contains(&seed));
            eventually("its task has run", || {
                read(&fleet.client(Role::Reader)).unwrap().contains(&seed)
            });
            terms.push(seed);
            running[seed as usize] = None;
        }
    });
}

/// As a scan under a lock would, the duty stops every thread that gets one of its tasks, until the test lets it go.
#[test]
fn a_duty_that_takes_all_the_threads_that_it_can_get_does_not_unseat_its_keeper() {
    static GATE: Mutex<()> = Mutex::new(());
    let hog = |_: Term| Duty {
        routes: Router::new(),
        task: Box::pin(async {
            let tasks = (0..64).map(|_| tokio::spawn(async { drop(GATE.lock()) }));
            futures_util::future::join_all(Vec::from_iter(tasks)).await;
            std::future::pending().await
        }),
    };
    let mut fleet = planned(3);
    let (plan, disk) = (Plan::read(&fleet.local.plan(A)).unwrap(), fleet.local.disk(A));
    thread::scope(|scope| {
        let ((_stop, stopped), _closed) = (oneshot::channel::<()>(), GATE.lock());
        scope.spawn(move || {
            block_on(async {
                tokio::select! {
                    Err(error) = keeper::serve(&plan, &disk, Options::default(), vec![Standby::idle(hog)]) => panic!("{error}"),
                    _ = stopped => {}
                }
            });
        });
        fleet.restart(&[B, C]);
        fleet.wait_for(&[A, B, C]);
        while let other @ (B | C) = elected(&fleet, &[A, B, C]) {
            fleet.restart(&[other]);
            fleet.wait_for(&[A, B, C]);
        }
        // Far longer than a lease.
        for seed in 0..100 {
            commit(&fleet.client_of(A), seed..seed + 1).unwrap();
            assert_eq!(fleet.standing(A), Some(Standing::Elected));
            thread::sleep(Duration::from_millis(100));
        }
    });
}

/// A call would be a second connection to the silent address, beside the one that asks for its status.
#[test]
fn a_new_client_sends_no_call_to_a_keeper_that_it_cannot_reach() {
    let fleet = started(3);
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut plan = fleet.plan_of(tidelock_tests::fleet::Role::Owner);
    plan.keepers[0].address = silent.local_addr().unwrap().to_string().parse().unwrap();
    commit(&fleet.client_by(&plan), 0..10).unwrap();
    silent.set_nonblocking(true).unwrap();
    assert!(silent.incoming().map_while(|connection| connection.ok()).count() <= 1);
}
