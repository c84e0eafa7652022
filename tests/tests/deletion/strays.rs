//! Copies that no kept store names.

use std::fs;

use tidelock_ledger::{BlobCopy, Body, Content, Hash};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::user::{User, block_on};
use crate::{fleet_command, shelved};

fn started() -> (Fleet, User) {
    let fleet = Fleet::plan(Bench::default(), 1, 2).started();
    let user = User::new(&fleet);
    (fleet, user)
}

fn blob_of(bodies: &[Body]) -> Hash {
    let Body::Blob(blob) = &bodies[0] else { unreachable!() };
    blob.hash
}

#[test]
fn a_stray_goes_only_if_its_runs_are_kept_elsewhere_or_it_is_a_mirror() {
    let (fleet, user) = started();
    let mut store = user.start("store", &["a build"]);
    user.finish(&mut store, 0..3);
    let first = fleet.copies(0).remove(0);
    let twin = first.with_extension(BlobCopy::new("", store.id, 0).id.to_string());
    fs::copy(&first, &twin).unwrap();
    user.finish(&mut store, 3..6);
    let (repeated, only) = (user.shelve(&store, 2..5), user.shelve(&store, 5..7));
    let judged_otherwise = blob_of(&user.shelve_with(&store, 0..1, &["a checker has failed it"]));
    let [_mirror, unknown] = ["a build", "anything else"]
        .map(|text| block_on(user.shelves.store(Content::of_bytes(text), false)).unwrap()[0].blob);

    fleet_command(&fleet, "audit", "").expect(0);
    assert!(!twin.exists());
    assert_eq!(
        shelved(&fleet),
        [store.blobs[0], store.blobs[1], blob_of(&only), judged_otherwise, unknown].into()
    );

    // Their workers had only stalled.
    store.blobs.push(blob_of(&only));
    [repeated, only].into_iter().for_each(|bodies| user.commit(&store, bodies).unwrap());
    fleet_command(&fleet, "audit", "").expect(0);
    user.expect_traces(&store);
}

#[test]
fn a_deleted_stores_uncommitted_copies_go_too() {
    let (fleet, user) = started();
    // The listings at the shelves' start are over when this is.
    fleet_command(&fleet, "audit", "").expect(0);
    let store = user.start("store", &[]);
    user.shelve(&store, 0..3);
    user.delete(&store);
    eventually("the shelves are empty", || shelved(&fleet).is_empty());
}

#[test]
fn copies_that_were_made_after_the_keepers_backup_count_again() {
    let (mut fleet, user) = started();
    let mut store = user.start("store", &[]);
    user.finish(&mut store, 0..3);
    fleet.back_up(Node::Keeper(0), "old");
    for shelf in [0, 1] {
        fleet.wipe(Node::Shelf(shelf));
        fleet.start(Node::Shelf(shelf));
        eventually("its copy is replaced", || fleet.copies(shelf).len() == 1);
        fleet.wait_until_whole();
    }
    fleet.restore(Node::Keeper(0), "old");
    fleet.start(Node::Keeper(0));
    fleet.wait_until_whole();
    User::new(&fleet).expect_traces(&store);
}

#[test]
fn a_stray_stays_while_the_other_copies_of_its_runs_are_rotten() {
    let (fleet, user) = started();
    let mut store = user.start("store", &[]);
    user.finish(&mut store, 0..3);
    for file in (0..2).flat_map(|shelf| fleet.copies(shelf)) {
        let mut bytes = fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    }
    let stray = blob_of(&user.shelve(&store, 0..3));
    fleet_command(&fleet, "audit", "").expect(1);
    assert!(shelved(&fleet).contains(&stray));
}

#[test]
fn a_deleted_stores_copies_go_from_a_shelf_that_was_away_or_has_gone_back() {
    let (mut fleet, user) = started();
    let (mut kept, mut doomed) = (user.start("kept", &[]), user.start("doomed", &[]));
    user.finish(&mut kept, 0..3);
    user.finish(&mut doomed, 0..50);
    fleet.back_up(Node::Shelf(0), "old");
    fleet.kill(Node::Shelf(1));
    user.delete(&doomed);
    eventually("its facts are gone", || {
        fleet.log(Node::Keeper(0)).contains("compacted the journal")
    });
    fleet.restore(Node::Shelf(0), "old");
    (0..2).for_each(|shelf| fleet.start(Node::Shelf(shelf)));
    eventually("its copies are gone", || shelved(&fleet) == [kept.blobs[0]].into());
    user.expect_traces(&kept);
}

#[test]
fn a_copy_that_a_worker_has_named_in_a_deleted_store_stays_for_its_own() {
    let (fleet, user) = started();
    let (mut kept, doomed) = (user.start("kept", &[]), user.start("doomed", &[]));
    let bodies = user.shelve(&kept, 0..3);
    kept.blobs.push(blob_of(&bodies));
    [&doomed, &kept].into_iter().for_each(|store| user.commit(store, bodies.clone()).unwrap());
    user.delete(&doomed);
    eventually("it is cleared", || fleet.log(Node::Keeper(0)).contains("cleared a deleted store"));
    fleet_command(&fleet, "audit", "").expect(0);
    user.expect_traces(&kept);
}
