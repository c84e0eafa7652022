//! Two keepers go back to backups, and go on without the one whose journal has some deletions or orders.

use tidelock_ledger::{Body, Id};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::fleet_command;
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

/// A store is deleted while the last keeper is skipped. All servers then go back to before that, and the store gets new
/// results. Returns it, and leaves the backups "late" of the first two keepers, which have the deletion.
fn use_after_a_lost_deletion(fleet: &mut Fleet) -> Store {
    let earlier = User::new(fleet);
    let mut store = earlier.start("nightly", &["nightly"]);
    fleet.wait_until_whole();
    KEEPERS.into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    go_back_and_skip_the_last(fleet);
    User::new(fleet).delete(&store);
    KEEPERS[..2].iter().for_each(|&keeper| fleet.back_up(keeper, "late"));

    SHELVES.into_iter().for_each(|shelf| fleet.wipe(shelf));
    KEEPERS.into_iter().for_each(|keeper| fleet.restore(keeper, "old"));
    fleet.local.servers().for_each(|server| fleet.start(server));
    let later = User::new(fleet);
    later.use_again(&store).unwrap();
    later.finish(&mut store, 0..5);
    fleet.wait_until_whole();
    fleet.local.servers().for_each(|server| fleet.kill(server));
    store
}

#[test]
fn a_deletion_from_the_time_of_a_skipping_takes_no_later_results() {
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    let store = use_after_a_lost_deletion(&mut fleet);
    fleet.restore(KEEPERS[0], "late");
    KEEPERS.into_iter().for_each(|keeper| fleet.start(keeper));
    wait_for_all(&fleet);
    assert!(User::new(&fleet).finds(&store));
}

#[test]
fn nor_if_it_is_in_the_cluster_that_their_only_keeper_joins() {
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    let store = use_after_a_lost_deletion(&mut fleet);
    KEEPERS[..2].iter().for_each(|&keeper| fleet.restore(keeper, "late"));
    fleet.start(KEEPERS[0]);
    fleet.start_with(KEEPERS[1], |command| command.args(["--without", "c"]));
    assert!(!User::new(&fleet).finds(&store));
    fleet.start(KEEPERS[2]);
    wait_for_all(&fleet);
    let user = User::new(&fleet);
    assert!(user.finds(&store));
    user.expect_inputs(&store);
}

#[test]
fn a_returning_journal_does_not_undo_a_later_setting_of_the_retention() {
    let mut fleet = Fleet::plan(Bench::default(), 3, 2).started();
    KEEPERS.into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    for _ in 0..2 {
        fleet_command(&fleet, "retention", "--delete-after 1d").expect(0);
    }
    fleet.wait_until_whole();
    go_back_and_skip_the_last(&mut fleet);
    fleet_command(&fleet, "retention", "--delete-after 90d --keep golden").expect(0);
    fleet.start(KEEPERS[2]);
    wait_for_all(&fleet);
    fleet_command(&fleet, "retention", "")
        .expect(0)
        .says("for 90d, unless its name matches golden");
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
