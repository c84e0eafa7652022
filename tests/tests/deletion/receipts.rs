//! Every keeper goes back to a backup, and only receipts know what came after it.

use std::time::Duration;

use tidelock_fleet::audit;
use tidelock_ledger::{Body, Fact, Hash, Journal, Naming, Retention};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::user::{User, block_on};
use crate::{inputs, names};

const KEEPER: Node = Node::Keeper(0);

fn started() -> Fleet {
    Fleet::plan(Bench::default(), 1, 2).started()
}

fn go_back(fleet: &mut Fleet) {
    fleet.restore(KEEPER, "old");
    fleet.start(KEEPER);
}

#[test]
fn a_deletions_receipt_deletes_again_and_older_receipts_then_bring_nothing_back() {
    let mut fleet = started();
    let [filler, deleter, reader] = [(); 3].map(|()| User::new(&fleet));
    let (mut kept, mut doomed) = (filler.start("kept", &[]), filler.start("doomed", &[]));
    fleet.back_up(KEEPER, "old");
    filler.finish(&mut kept, 0..5);
    filler.finish(&mut doomed, 0..50);
    assert!(reader.finds(&doomed));
    deleter.delete(&doomed);
    eventually("it is compacted away", || fleet.log(KEEPER).contains("compacted the journal"));
    // The reader's position has gone with it, so the reader offers its receipts.
    assert!(!reader.finds(&doomed) && reader.client.restored_facts() == 0);

    go_back(&mut fleet);
    assert!(!deleter.finds(&doomed));
    assert!(filler.finds(&kept) && !filler.finds(&doomed) && !reader.finds(&doomed));
    filler.expect_traces(&kept);
    assert_eq!(names(&fleet), ["kept"]);
    eventually("its definition goes again", || inputs(&fleet, 0) == [kept.id].into());
}

#[test]
fn a_compaction_is_not_taken_for_a_rollback_and_a_rollback_is() {
    let mut fleet = started();
    let [user, other] = [(); 2].map(|()| User::new(&fleet));
    let mut doomed = other.start("doomed", &[]);
    other.finish(&mut doomed, 0..50);
    let (kept, job) = (user.start("kept", &[]), user.client.until_rollback());
    // The keeper remembers the positions that clients have named, and this one never is.
    User::new(&fleet).use_again(&doomed).unwrap();
    block_on(user.ledger.catalog_of_fleet()).unwrap();
    other.delete(&doomed);
    eventually("it is compacted away", || fleet.log(KEEPER).contains("compacted the journal"));
    assert!(user.finds(&kept) && !job.is_outdated());

    fleet.back_up(KEEPER, "old");
    other.use_again(&kept).unwrap();
    block_on(user.ledger.catalog_of_fleet()).unwrap();
    go_back(&mut fleet);
    assert!(user.finds(&kept) && job.is_outdated());
}

#[test]
fn a_client_that_starts_a_deleted_sweep_again_is_told_what_to_do() {
    let fleet = started();
    let user = User::new(&fleet);
    let store = user.start("nightly", &[]);
    user.delete(&store);
    let naming = Naming { name: "nightly".into(), scenario: "s.yaml".into(), start: 1 };
    let refusal = user.commit(&store, vec![Body::Named(naming)]).unwrap_err().to_string();
    assert!(refusal.contains("has been deleted") && refusal.contains("upgrade"), "{refusal}");
}

#[test]
fn nor_does_it_delete_a_store_that_has_been_started_or_used_since() {
    let mut fleet = started();
    let earlier = User::new(&fleet);
    let mut used = earlier.start("used", &[]);
    fleet.back_up(KEEPER, "old");
    let first = earlier.start("twice", &[]);
    [&first, &used].into_iter().for_each(|store| earlier.delete(store));

    // Their receipts would delete both stores before anybody could use them.
    let shelves = [0, 1].map(Node::Shelf);
    shelves.into_iter().for_each(|shelf| fleet.kill(shelf));
    go_back(&mut fleet);
    let later = User::new(&fleet);
    let mut second = later.start("twice", &[]);
    assert_eq!(first.id, second.id);
    later.use_again(&used).unwrap();
    shelves.into_iter().for_each(|shelf| fleet.start(shelf));
    later.finish(&mut second, 0..5);
    later.finish(&mut used, 0..5);
    for user in [&earlier, &later, &User::new(&fleet)] {
        assert!(user.finds(&second) && user.finds(&used));
    }
}

#[test]
fn receipts_for_later_results_overrule_the_deletion_in_a_backup_and_earlier_ones_do_not() {
    let mut fleet = started();
    let [earlier, deleter, later] = [(); 3].map(|()| User::new(&fleet));
    let later = User { date_lag_ms: 86_400_000, ..later };
    let [mut used, unused] = ["used", "unused"].map(|name| deleter.start(name, &[name]));
    fleet.back_up(KEEPER, "old");
    fleet.start(KEEPER);
    earlier.use_again(&unused).unwrap();
    block_on(earlier.ledger.catalog_of(unused.id)).unwrap();
    go_back(&mut fleet);
    [&used, &unused].into_iter().for_each(|store| deleter.delete(store));
    fleet.back_up(KEEPER, "late");

    // The wrong backup is restored, and the mistake shows only after the store has been used.
    let shelves = [0, 1].map(Node::Shelf);
    shelves.into_iter().for_each(|shelf| fleet.wipe(shelf));
    go_back(&mut fleet);
    shelves.into_iter().for_each(|shelf| fleet.start(shelf));
    later.use_again(&used).unwrap();
    later.finish(&mut used, 0..5);
    block_on(later.ledger.catalog_of(used.id)).unwrap();
    fleet.restore(KEEPER, "late");
    fleet.start(KEEPER);
    for user in [&later, &earlier, &deleter, &User::new(&fleet)] {
        assert!(user.finds(&used) && !user.finds(&unused));
    }
}

#[test]
fn the_shelves_keep_a_deleted_store_away_though_its_deleter_never_calls_again() {
    let mut fleet = started();
    let user = User::new(&fleet);
    let (kept, mut doomed) = (user.start("kept", &[]), user.start("doomed", &[]));
    user.finish(&mut doomed, 0..5);
    fleet.back_up(KEEPER, "old");
    user.delete(&doomed);
    let receipts = fleet.local.disk(Node::Shelf(0)).join("receipts/receipts");
    eventually("a shelf has heard", || receipts.read_dir().is_ok_and(|files| files.count() > 0));
    eventually("it is cleared", || fleet.log(KEEPER).contains("cleared a deleted store away"));

    go_back(&mut fleet);
    let stranger = User::new(&fleet);
    eventually("it is deleted again", || {
        block_on(stranger.ledger.catalog_of(doomed.id)).unwrap().is_deleted(doomed.id)
    });
    assert!(stranger.finds(&kept) && !stranger.finds(&doomed));
}

#[test]
fn no_client_is_shown_any_of_many_deleted_stores() {
    let mut fleet = started();
    let user = User::new(&fleet);
    let doomed =
        Vec::from_iter((0..150).map(|number| user.start(&format!("job-{number}"), &[]).id));
    fleet.back_up(KEEPER, "old");
    let receipts = fleet.local.disk(Node::Shelf(0)).join("receipts/receipts");
    block_on(audit::delete(&user.client, "job-0", &doomed[..1], false)).unwrap();
    block_on(user.client.call::<_, ()>(
        "/stores/delete",
        &(&doomed, false),
        Duration::from_mins(5),
    ))
    .unwrap();
    eventually("a shelf has heard of all", || {
        let files = fleet.bench.files(&receipts.to_string_lossy());
        let bytes = Vec::from_iter(files.iter().flat_map(|file| std::fs::read(file).unwrap()));
        (0..150)
            .map(|number| format!("job-{number}\x01"))
            .all(|name| bytes.windows(name.len()).any(|text| text == name.as_bytes()))
    });

    fleet.kill(Node::Shelf(1));
    go_back(&mut fleet);
    let (journal, mut restored) = (fleet.local.disk(KEEPER).join("journal"), 0);
    eventually("the shelf has begun", || {
        let journal = Journal::over(std::fs::File::open(&journal).unwrap(), "journal");
        let records = journal.read(0, 1 << 30).map(|chunk| chunk.records).unwrap_or_default();
        let facts = records.iter().map(|record| Fact::decode(record).unwrap());
        restored = facts.filter(|fact| matches!(fact.body, Body::StoreDeleted(_))).count();
        restored > 0
    });
    assert_eq!(restored, doomed.len(), "they come with one commit");
    assert_eq!(names(&fleet), [""; 0]);
}

#[test]
fn a_deletion_in_a_drill_does_not_reach_the_original() {
    let mut fleet = started();
    let (user, operator) = (User::new(&fleet), User::new(&fleet));
    let mut store = user.start("store", &[]);
    user.finish(&mut store, 0..3);
    let servers = Vec::from_iter(fleet.local.servers());
    let disks = Vec::from_iter(servers.iter().map(|&server| fleet.local.disk(server)));
    for (&server, disk) in servers.iter().zip(&disks) {
        fleet.kill(server);
        fleet.back_up(server, "drill");
        std::fs::rename(disk, disk.with_extension("original")).unwrap();
        fleet.restore(server, "drill");
    }
    servers.iter().for_each(|&server| fleet.start(server));
    operator.delete(&store);

    for (&server, disk) in servers.iter().zip(&disks) {
        fleet.wipe(server);
        std::fs::rename(disk.with_extension("original"), disk).unwrap();
    }
    servers.iter().for_each(|&server| fleet.start(server));
    assert!(operator.finds(&store) && user.finds(&store));
    assert!(fleet.log(KEEPER).contains("made in a copy of this fleet"));
    fleet.wait_until_whole();
    user.expect_traces(&store);
}

#[test]
fn a_receipt_restores_only_a_retention_that_deletes_no_more() {
    let mut fleet = started();
    let retention = |version, days: u64| Retention {
        version,
        delete_after: Some(Duration::from_hours(24 * days)),
        kept: Vec::new(),
        succession: None,
    };
    let [strict, lenient] = [(); 2].map(|()| User::new(&fleet));
    let in_force =
        |user: &User| block_on(user.ledger.catalog_of_fleet()).unwrap().retentions().merged();
    block_on(audit::retain(&strict.client, &retention(1, 30))).unwrap();
    fleet.back_up(KEEPER, "old");
    block_on(audit::retain(&strict.client, &retention(2, 1))).unwrap();
    block_on(audit::retain(&lenient.client, &retention(3, 90))).unwrap();

    // They have receipts for both.
    [0, 1].map(Node::Shelf).into_iter().for_each(|shelf| fleet.kill(shelf));
    go_back(&mut fleet);
    assert_eq!(in_force(&strict), retention(1, 30));
    assert_eq!(in_force(&lenient), retention(3, 90));
}

#[test]
fn a_file_that_is_freed_just_before_a_new_store_names_it_is_stored_again() {
    let fleet = started();
    let (user, build) = (User::new(&fleet), Hash::of(b"build"));
    let first = user.start("first", &["build"]);
    let second = user.start_after("second", &["build"], || {
        user.delete(&first);
        eventually("the build is freed", || !inputs(&fleet, 0).contains(&build));
    });
    user.expect_inputs(&second);
}
