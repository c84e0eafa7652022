//! Users start, fill, read and delete stores that share their files, while servers fail in each way that the manual
//! promises to survive. A store that is kept must stay whole, and nothing of a deleted one may show or remain.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::user::{Store, User};
use crate::{fleet_command, inputs, names, shelved};

const USERS: u64 = 3;
/// Each is often needed by no store, just as the next user comes to need it.
const SHARED_FILES: [&str; 4] = ["build 1", "build 2", "build 3", "build 4"];
/// The users take so many steps while each fault lasts.
const STEPS_PER_FAULT: u64 = 12;

#[derive(Default)]
struct Record {
    kept: Vec<Store>,
    deleted: Vec<Store>,
}

fn use_stores(user: &User, seed: u64, steps: &AtomicU64, is_over: &AtomicBool) -> Record {
    let (mut random, mut record) = (fastrand::Rng::with_seed(seed), Record::default());
    while !is_over.load(SeqCst) {
        let Record { kept, deleted } = &mut record;
        match random.u8(..4) {
            0 if kept.len() < 3 => {
                let name = format!("store-{seed}-{}", kept.len() + deleted.len());
                let shared = SHARED_FILES[random.usize(..SHARED_FILES.len())];
                let dawdle = || thread::sleep(Duration::from_millis(random.u64(..300)));
                let mut store = user.start_after(&name, &[shared, &name], dawdle);
                user.finish(&mut store, 0..40);
                kept.push(store);
            }
            // The first store stays for good.
            1 if kept.len() > 1 => {
                let store = kept.remove(random.usize(1..kept.len()));
                user.delete(&store);
                deleted.push(store);
            }
            2 if let Some(store) = random.choice(deleted.iter()) => {
                assert!(!user.finds(store), "{} is back", store.name);
                assert!(user.use_again(store).is_err(), "{} has taken an order", store.name);
            }
            _ if let Some(store) = random.choice(kept.iter_mut()) => {
                user.finish(store, store.facts.len() as u64..store.facts.len() as u64 + 1);
                assert!(user.finds(store), "{} is gone", store.name);
                user.expect_inputs(store);
            }
            _ => {}
        }
        steps.fetch_add(1, SeqCst);
        thread::sleep(Duration::from_millis(100));
    }
    record
}

/// One server fails at a time, and the fleet is whole before the next does.
fn strike(fleet: &mut Fleet, random: &mut fastrand::Rng, let_users_work: impl Fn()) {
    let servers = Vec::from_iter(fleet.local.servers());
    let_users_work();
    servers.iter().for_each(|&server| fleet.back_up(server, "old"));
    let mut faults = Vec::from_iter((0..4).flat_map(|kind| [(kind, true), (kind, false)]));
    random.shuffle(&mut faults);
    for (kind, is_keepers) in faults {
        let_users_work();
        let node = match is_keepers {
            true => Node::Keeper(random.usize(..fleet.local.keepers.len())),
            false => Node::Shelf(random.usize(..fleet.local.shelves.len())),
        };
        match kind {
            0 => fleet.pause(node),
            1 => fleet.kill(node),
            2 => fleet.restore(node, "old"),
            _ => fleet.wipe(node),
        }
        let_users_work();
        if kind == 0 {
            fleet.resume(node)
        } else {
            fleet.start(node)
        }
        fleet.wait_until_whole();
    }
    // All keepers stop at once, and one comes back with a journal from before most deletions.
    let keepers = Vec::from_iter((0..fleet.local.keepers.len()).map(Node::Keeper));
    keepers.iter().for_each(|&keeper| fleet.kill(keeper));
    fleet.restore(keepers[random.usize(..keepers.len())], "old");
    keepers.iter().for_each(|&keeper| fleet.start(keeper));
    let_users_work();
}

fn check(keepers: usize, seed: u64) {
    let mut fleet = Fleet::plan(Bench::default(), keepers, 3).started();
    let users = Vec::from_iter((0..USERS).map(|_| User::new(&fleet)));
    let (steps, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let records = thread::scope(|scope| {
        let (steps, is_over) = (&steps, &is_over);
        let begin =
            |(user, number)| scope.spawn(move || use_stores(user, seed + number, steps, is_over));
        let threads = Vec::from_iter(users.iter().zip(0..).map(begin));
        let let_users_work = || {
            let enough = steps.load(SeqCst) + STEPS_PER_FAULT;
            let has_failed = || threads.iter().any(|thread| thread.is_finished());
            eventually("the users go on", || steps.load(SeqCst) >= enough || has_failed());
        };
        let faults = std::panic::AssertUnwindSafe(|| {
            strike(&mut fleet, &mut fastrand::Rng::with_seed(seed), let_users_work)
        });
        let struck = std::panic::catch_unwind(faults);
        is_over.store(true, SeqCst);
        let records = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
        struck.map(|()| records).unwrap()
    });
    let kept = Vec::from_iter(records.iter().flat_map(|record| &record.kept));
    let deleted = Vec::from_iter(records.iter().flat_map(|record| &record.deleted));
    assert!(deleted.len() >= 10, "only {} stores were deleted", deleted.len());

    let needed = BTreeSet::from_iter(kept.iter().flat_map(|store| store.inputs.iter().copied()));
    eventually("each keeper has just the inputs of the stores that are kept", || {
        (0..keepers).all(|keeper| inputs(&fleet, keeper) == needed)
    });
    fleet.wait_until_whole();
    fleet_command(&fleet, "audit", "").expect(0);
    assert_eq!(
        shelved(&fleet),
        kept.iter().flat_map(|store| store.blobs.iter().copied()).collect()
    );
    let logs = String::from_iter((0..keepers).map(|keeper| fleet.log(Node::Keeper(keeper))));
    assert!(logs.contains("compacted the journal") && !logs.contains("panicked"));

    let newcomer = User::new(&fleet);
    assert_eq!(BTreeSet::from_iter(names(&fleet)), kept.iter().map(|it| it.name.clone()).collect());
    for store in kept {
        assert!(newcomer.finds(store));
        newcomer.expect_inputs(store);
        newcomer.expect_traces(store);
    }
    assert!(deleted.into_iter().all(|store| !newcomer.finds(store)));
    assert!(users.iter().all(|user| user.client.restored_facts() == 0));
}

#[test]
fn no_fault_costs_a_kept_store_or_brings_back_a_deleted_one_on_three_keepers() {
    check(3, 100);
}

#[test]
fn nor_on_five() {
    check(5, 200);
}
