//! Two keepers go back to backups, and go on without the one whose journal has some deletions or orders.

use tidelock_ledger::{Body, Id};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::user::{Store, User, block_on};

const KEEPERS: [Node; 3] = [Node::Keeper(0), Node::Keeper(1), Node::Keeper(2)];
const SHELVES: [Node; 2] = [Node::Shelf(0), Node::Shelf(1)];

fn wait_for_all(fleet: &Fleet) {
    let client = User::new(fleet).client;
    eventually("all keepers serve", || {
        let keepers = block_on(client.keepers());
        keepers.iter().all(|(_, status)| status.as_ref().is_ok_and(|it| it.standing.is_serving()))
    });
}

/// Only the last keeper's journal and the first user's receipts outlast this.
fn go_back_and_skip_the_last(fleet: &mut Fleet) {
    let [first, second, last] = KEEPERS;
    SHELVES.into_iter().for_each(|shelf| fleet.wipe(shelf));
    fleet.kill(last);
    [first, second].into_iter().for_each(|keeper| fleet.restore(keeper, "old"));
    fleet.start(first);
    fleet.start_with(second, |command| command.args(["--without", "c"]));
    SHELVES.into_iter().for_each(|shelf| fleet.start(shelf));
}

/// The last keeper returns, and joins the others' cluster or `founds` a new one with them.
fn check(founds: bool) {
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    let earlier = User::new(&fleet);
    let [mut used, idle, late] = ["used", "idle", "late"].map(|name| earlier.start(name, &[name]));
    fleet.wait_until_whole();
    KEEPERS.into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    let first = earlier.start("twice", &[]);
    [&first, &used, &idle].into_iter().for_each(|store| earlier.delete(store));
    earlier.use_again(&late).unwrap();
    fleet.wait_until_whole();

    go_back_and_skip_the_last(&mut fleet);
    let later = User::new(&fleet);
    let mut second = later.start("twice", &[]);
    assert_eq!(first.id, second.id);
    later.use_again(&used).unwrap();
    [&mut second, &mut used].into_iter().for_each(|store| later.finish(store, 0..5));
    later.delete(&late);

    let returning = &KEEPERS[if founds { 0 } else { 2 }..];
    returning.iter().for_each(|&keeper| fleet.kill(keeper));
    returning.iter().for_each(|&keeper| fleet.start(keeper));
    wait_for_all(&fleet);
    let expect = |user: &User| {
        let found = [&second, &used, &idle, &late].map(|store: &Store| user.finds(store));
        assert_eq!(found, [true, true, false, false]);
        for store in [&second, &used] {
            user.expect_inputs(store);
            user.expect_traces(store);
        }
    };
    [&User::new(&fleet), &later, &earlier].into_iter().for_each(expect);
    fleet.wipe(KEEPERS[0]);
    expect(&User::new(&fleet));
}

#[test]
fn a_journal_that_joins_deletes_no_store_that_has_been_started_or_used_since() {
    check(false);
}

#[test]
fn nor_does_one_with_which_a_cluster_is_founded() {
    check(true);
}

/// The others delete a store, of which only the last keeper's journal has an order. Several pages of their journals lie
/// between the note of the skipping and that deletion.
fn delete_behind_an_order(fleet: &mut Fleet) -> Store {
    let earlier = User::new(fleet);
    let [store, ballast] = ["deleted", "ballast"].map(|name| earlier.start(name, &[name]));
    fleet.wait_until_whole();
    KEEPERS.into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    earlier.use_again(&store).unwrap();
    fleet.wait_until_whole();
    go_back_and_skip_the_last(fleet);
    let later = User::new(fleet);
    for _ in 0..40 {
        let (copy, loss, problem) = (Id::random(), Id::random(), "x".repeat(100_000));
        later.commit(&ballast, vec![Body::Lost { copy, loss, problem }]).unwrap();
    }
    later.delete(&store);
    // The shelves have receipts for it.
    SHELVES.into_iter().for_each(|shelf| fleet.wipe(shelf));
    store
}

#[test]
fn a_skipped_keeper_that_crashes_in_the_middle_of_its_merge_brings_back_no_deleted_store() {
    const LIMIT_BYTES: u64 = 3 << 20;
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    let store = delete_behind_an_order(&mut fleet);
    fleet.start_below(&["prlimit", &format!("--fsize={LIMIT_BYTES}")], KEEPERS[2], |line| line);
    eventually("it has merged what it can", || crate::journal_bytes(&fleet, 2) > LIMIT_BYTES / 2);
    KEEPERS.into_iter().for_each(|keeper| fleet.kill(keeper));
    KEEPERS.into_iter().for_each(|keeper| fleet.start(keeper));
    wait_for_all(&fleet);
    assert!(!User::new(&fleet).finds(&store));
}

#[test]
fn nor_does_an_empty_keeper_that_merges_the_skipped_journal_first() {
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    let store = delete_behind_an_order(&mut fleet);
    KEEPERS.into_iter().for_each(|keeper| fleet.kill(keeper));
    // Journals are merged in the order of the plan.
    let [first, last] = [KEEPERS[0], KEEPERS[2]].map(|keeper| fleet.local.disk(keeper));
    std::fs::rename(last.join("journal"), first.join("journal")).unwrap();
    KEEPERS.into_iter().for_each(|keeper| fleet.start(keeper));
    wait_for_all(&fleet);
    assert!(!User::new(&fleet).finds(&store));
}
