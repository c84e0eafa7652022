//! The retention under wrong dates, old backups and slips of the hand.

use std::fs;
use std::time::Duration;

use tidelock_fleet::audit;
use tidelock_ledger::{Body, Content, Fact, Id, Naming, Order, Retention, Runs};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::user::{User, block_on};
use crate::{fleet_command, names, stores};

const KEEPER: Node = Node::Keeper(0);
const SUSPENDED: &str = "the retention is suspended";

fn started() -> (Fleet, User) {
    let fleet = Fleet::plan(Bench::default(), 1, 2).started();
    let user = User::new(&fleet);
    (fleet, user)
}

fn retention(fleet: &Fleet, arguments: &str) -> String {
    fleet_command(fleet, "retention", arguments).expect(0).stdout
}

/// Returns once the keeper has twice been through all stores, which it does before it clears a deleted one away.
fn wait_for_looks(fleet: &Fleet) {
    let user = User::new(fleet);
    for _ in 0..3 {
        let store = user.start(&Id::random().to_string(), &[]);
        user.delete(&store);
        let cleared = format!("cleared a deleted store away\",\"sweep\":\"{}", store.id);
        eventually("it is cleared away", || fleet.log(KEEPER).contains(&cleared));
    }
}

/// The owner protects a store with a pattern. `back_up` comes before that, while only a standing order keeps the store
/// from the retention, and `restore` after it. The order is then withdrawn.
fn lose_a_keep(back_up: impl Fn(&mut Fleet), restore: impl Fn(&mut Fleet)) {
    let (mut fleet, user) = started();
    let mut store = user.start("release-1", &[]);
    user.finish(&mut store, 0..3);
    let (id, runs, policy) = (Id::random(), Runs::Seeds(Vec::new()), String::new());
    let order = Order { id, user: "ann".into(), runs, policy, build: None, placed_ms: 1 };
    user.commit(&store, vec![Body::Order(order)]).unwrap();
    let set = |fleet: &Fleet, version, kept| {
        let delete_after = Some(Duration::from_millis(1));
        let setting = Retention { version, delete_after, kept, succession: None };
        block_on(audit::retain(&User::new(fleet).client, &setting)).unwrap();
    };
    set(&fleet, 1, Vec::new());
    back_up(&mut fleet);
    set(&fleet, 2, vec!["release-*".into()]);
    restore(&mut fleet);

    eventually("the status says so", || fleet.status().stdout.contains(SUSPENDED));
    let colleague = User::new(&fleet);
    colleague.commit(&store, vec![Body::Withdrawn { orders: vec![id] }]).unwrap();
    colleague.start("scratch", &[]);
    wait_for_looks(&fleet);
    assert!(colleague.finds(&store) && retention(&fleet, "").contains(SUSPENDED));
    assert!(!retention(&fleet, "--delete-after 1ms --keep release-*").contains(SUSPENDED));
    eventually("it deletes again", || names(&fleet) == ["release-1"]);
}

#[test]
fn a_retention_from_a_backup_deletes_nothing_until_it_is_set_again() {
    let restore = |fleet: &mut Fleet| {
        [0, 1].map(Node::Shelf).into_iter().for_each(|shelf| fleet.kill(shelf));
        fleet.restore(KEEPER, "old");
        fleet.start(KEEPER);
        eventually("the restore is noted", || fleet.status().stdout.contains(SUSPENDED));
        fleet.start(KEEPER);
    };
    lose_a_keep(|fleet| fleet.back_up(KEEPER, "old"), restore);
}

#[test]
fn nor_does_one_from_a_snapshot_of_the_whole_disk_which_only_the_shelves_can_tell() {
    let restore = |fleet: &mut Fleet| {
        let receipts = fleet.local.disk(Node::Shelf(0)).join("receipts/receipts");
        eventually("a shelf has heard", || {
            let files = fleet.bench.files(&receipts.to_string_lossy());
            let mut all = files.iter().map(|file| fs::read(file).unwrap());
            all.any(|bytes| bytes.windows(9).any(|text| text == b"release-*"))
        });
        fleet.kill(KEEPER);
        // The files keep their inodes.
        let disk = fleet.local.disk(KEEPER);
        for name in ["journal", "voted-with"] {
            let old = fs::read(disk.with_extension("old").join(name)).unwrap();
            fs::write(disk.join(name), old).unwrap();
        }
        fleet.start(KEEPER);
    };
    lose_a_keep(|fleet| fleet.back_up(KEEPER, "old"), restore);
}

#[test]
fn no_store_is_idle_from_before_a_restore() {
    let (mut fleet, user) = started();
    user.start("nightly", &[]);
    wait_for_looks(&fleet);
    fleet.back_up(KEEPER, "old");
    let restored_ms = tidelock_store::unix_time_ms();
    fleet.restore(KEEPER, "old");
    fleet.start(KEEPER);
    retention(&fleet, "--delete-after 1d");
    wait_for_looks(&fleet);
    eventually("the audit has read it", || stores(&fleet)[0]["results"].is_u64());
    assert!(stores(&fleet)[0]["deleted_from_ms"].as_u64().unwrap() >= restored_ms + 86_400_000);
}

#[test]
fn a_receipt_restores_the_patterns_of_a_shorter_retention() {
    let (mut fleet, _) = started();
    retention(&fleet, "--delete-after 90d");
    fleet.back_up(KEEPER, "old");
    retention(&fleet, "--delete-after 3d --keep golden");
    fleet.restore(KEEPER, "old");
    fleet.start(KEEPER);
    let restored = retention(&fleet, "");
    assert!(restored.contains(SUSPENDED) && restored.contains("90d"), "{restored}");
    assert!(retention(&fleet, "--delete-after 3d").contains("3d, unless its name matches golden"));
    retention(&fleet, "--delete-after 2d --unkeep golden");
    fleet.start(KEEPER);
    assert!(!retention(&fleet, "").contains("golden"));
}

#[test]
fn a_keepers_slow_date_does_not_make_a_store_idle() {
    let (mut fleet, user) = started();
    fleet.bench.compile("programs/shifted_date.c", &["-shared", "-fPIC"]);
    let [library, offset] = ["shifted_date", "offset"].map(|name| fleet.bench.path(name));
    fs::write(&offset, (-8 * 86_400).to_string()).unwrap();
    fleet.start_with(KEEPER, |it| it.env("LD_PRELOAD", &library).env("DATE_OFFSET", &offset));
    let store = user.start("new", &[]);
    wait_for_looks(&fleet);
    fs::remove_file(&offset).unwrap();
    retention(&fleet, "--delete-after 7d");
    wait_for_looks(&fleet);
    assert!(user.finds(&store));
}

#[test]
fn a_restart_does_not_suspend_it() {
    let (mut fleet, user) = started();
    retention(&fleet, "--delete-after 1s");
    fleet.start(KEEPER);
    user.start("scratch", &[]);
    eventually("it is deleted", || names(&fleet).is_empty());
}

#[test]
fn a_submitters_date_does_not_make_a_store_idle() {
    let (fleet, user) = started();
    retention(&fleet, "--delete-after 7d");
    let late = User { date_lag_ms: 8 * 86_400_000, ..user };
    let store = late.start("new", &[]);
    wait_for_looks(&fleet);
    assert!(late.finds(&store));
}

#[test]
fn a_jump_of_the_only_keepers_date_suspends_it() {
    let (mut fleet, user) = started();
    fleet.bench.compile("programs/shifted_date.c", &["-shared", "-fPIC"]);
    let [library, offset] = ["shifted_date", "offset"].map(|name| fleet.bench.path(name));
    let start = |fleet: &mut Fleet| {
        fleet.start_with(KEEPER, |it| it.env("LD_PRELOAD", &library).env("DATE_OFFSET", &offset));
    };
    start(&mut fleet);
    let store = user.start("new", &[]);
    retention(&fleet, "--delete-after 7d");
    wait_for_looks(&fleet);
    fs::write(&offset, (8 * 86_400).to_string()).unwrap();
    wait_for_looks(&fleet);
    assert!(user.finds(&store) && retention(&fleet, "").contains(SUSPENDED));

    // The same while it is down.
    assert!(!retention(&fleet, "--delete-after 30d").contains(SUSPENDED));
    fleet.kill(KEEPER);
    fs::write(&offset, (31 * 86_400).to_string()).unwrap();
    start(&mut fleet);
    wait_for_looks(&fleet);
    assert!(user.finds(&store) && retention(&fleet, "").contains(SUSPENDED));
}

#[test]
fn no_pattern_is_dropped_unasked_or_taken_though_it_can_match_nothing() {
    let (fleet, user) = started();
    let [.., pinned] = ["release-1", "golden", "scratch", "pinned"].map(|it| user.start(it, &[]));
    for pattern in ["{release,golden}*", "a|b", "golden,"] {
        let arguments = format!("--delete-after 1ms --keep {pattern}");
        fleet_command(&fleet, "retention", &arguments).expect(2).says("matches no store");
    }
    fleet_command(&fleet, "retention", "--delete-after 6m").expect(2).says("months");
    fleet_command(&fleet, "retention", "--delete-after 1ms --unkeep golden").expect(2);
    retention(&fleet, "--delete-after 90d --keep release-*,golden");
    retention(&fleet, "--off");
    retention(&fleet, &format!("--delete-after 1ms --keep pinned@{:.12}", pinned.id.to_string()));
    eventually("it deletes", || !names(&fleet).contains(&"scratch".into()));
    assert_eq!(names(&fleet), ["golden", "pinned", "release-1"]);
    retention(&fleet, "--delete-after 1ms --unkeep golden");
    eventually("it deletes", || names(&fleet) == ["pinned", "release-1"]);
}

#[test]
fn a_sweep_that_has_lost_the_race_for_a_name_goes_with_the_winner() {
    let (fleet, user) = started();
    user.start("raced", &[]);
    // The second is alone with its name, as an earlier version has left it.
    for name in ["raced", "inherited"] {
        let definition = Content::of_bytes(format!("a definition for {name}"));
        let naming = Naming { name: name.into(), scenario: "s.yaml".into(), start: 1 };
        let fact = Fact::of_sweep(definition.hash, Body::Named(naming));
        block_on(user.ledger.put_input(definition)).unwrap();
        block_on(user.ledger.commit(vec![fact])).unwrap();
    }
    retention(&fleet, "--delete-after 1ms");
    eventually("both names are free", || names(&fleet).is_empty());
}
