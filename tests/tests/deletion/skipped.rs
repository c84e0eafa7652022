//! Two keepers go back to backups, and go on without the one whose journal has some deletions.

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
