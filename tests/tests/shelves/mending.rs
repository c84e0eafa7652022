//! The audit, against disks that go back, rot and die.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidelock_ledger::{BlobCopy, Fact};
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, eventually};

use crate::many_sweeps::{forged_blob, write_copy};
use crate::{Rig, audit, report, retire, rot, store};

/// Those of `copies` that are on the shelf with the most. On a busy machine any one shelf may be
/// passed over, and then have no copies, but files of late writes that the ledger never heard of.
fn on_fullest_shelf(copies: impl Iterator<Item = BlobCopy>) -> Vec<BlobCopy> {
    let mut by_shelf = BTreeMap::<String, Vec<BlobCopy>>::new();
    copies.for_each(|copy| by_shelf.entry(copy.shelf.clone()).or_default().push(copy));
    by_shelf.into_values().max_by_key(Vec::len).expect("something was stored")
}

#[test]
fn a_shelf_that_comes_back_with_an_old_or_an_empty_disk_is_filled_again() {
    let mut rig = Rig::with_shelves(3);
    rig.store_seeds(0..20);
    rig.back_up(Node::Shelf(0), "old");
    rig.store_seeds(20..40);
    rig.wait_until_whole();
    rig.restore(Node::Shelf(0), "old");
    rig.status().expect(1);
    rig.start(Node::Shelf(0));
    rig.wait_until_whole();
    rig.assert_all_are_there(40);
    rig.wipe(Node::Shelf(1));
    rig.start(Node::Shelf(1));
    rig.wait_until_whole();
    rig.assert_all_are_there(40);
}

/// The history of `memory-goes-back` and `unheld-writes-go-back`: the shelf never learns of it.
#[test]
fn a_disk_that_goes_back_beneath_a_running_shelf_is_found_out_unasked() {
    let rig = Rig::with_shelves(3);
    rig.store_seeds(0..10);
    let later = on_fullest_shelf((10..40).flat_map(|seed| rig.store(seed, 10_000, false)));
    audit(&rig).expect(0);
    later.iter().for_each(|copy| fs::remove_file(rig.file(copy)).unwrap());
    eventually("every blob has two copies that are there", || {
        let is_whole =
            |copies: &Vec<_>| copies.len() == 2 && copies.iter().all(|copy| rig.is_intact(copy));
        rig.sound_copies().iter().all(is_whole)
    });
    assert_eq!(rig.holdings().copies().count(), 80 + later.len());
}

#[test]
fn status_looks_before_it_says_that_all_is_whole() {
    let rig = Rig::with_shelves(2);
    let copies = rig.store(1, 1000, false);
    audit(&rig).expect(0);
    copies.iter().for_each(|copy| fs::remove_file(rig.file(copy)).unwrap());
    rig.status().expect(1);
}

/// The history of `stale-disk-first-loses-group` and `abandoned-backup-admitted`.
#[test]
fn a_disk_that_comes_late_only_adds_copies() {
    let mut rig = Rig::with_shelves(3);
    rig.store_seeds(0..10);
    rig.back_up(Node::Shelf(2), "old");
    rig.store_seeds(10..30);
    (0..2).for_each(|shelf| rig.back_up(Node::Shelf(shelf), "latest"));
    (0..2).for_each(|shelf| rig.wipe(Node::Shelf(shelf)));
    rig.restore(Node::Shelf(2), "old");
    (0..3).for_each(|shelf| rig.start(Node::Shelf(shelf)));
    eventually("the runs are known to be lost", || report(&rig)["lost_runs"].as_u64() >= Some(20));
    audit(&rig).expect(1).says("lost");

    for shelf in (0..2).map(Node::Shelf) {
        rig.restore(shelf, "latest");
        rig.start(shelf);
    }
    rig.wait_until_whole();
    rig.assert_all_are_there(30);
}

/// The history of `damage-counts-as-copy`: a copy rots unseen, and the disk with the other is replaced.
#[test]
fn a_shelf_is_not_retired_on_the_word_of_a_rotten_copy() {
    let mut rig = Rig::with_shelves(3);
    rig.store_seeds(0..20);
    let leaving = on_fullest_shelf(rig.sound_copies().into_iter().flatten());
    let Node::Shelf(index) = rig.node(&leaving[0]) else { unreachable!("a copy is on a shelf") };
    rig.drop_late_writes(index);
    audit(&rig).expect(0);
    let read = report(&rig);
    assert!(read["unread_copies"] == 0 && read["oldest_read_s"].is_u64(), "{read}");
    let shelf = &leaving[0].shelf;
    for copies in rig.sound_copies() {
        if copies.iter().any(|copy| copy.shelf == *shelf) {
            copies.iter().filter(|copy| copy.shelf != *shelf).for_each(|copy| rot(&rig.file(copy)));
        }
    }
    retire(&rig, shelf).expect(0);
    assert!(rig.copies(index).is_empty());
    rig.assert_all_are_there(20);
}

#[test]
fn rot_is_mended_when_an_owner_asks_and_after_a_restart_unasked() {
    let mut rig = Rig::with_shelves(2);
    rig.store_seeds(0..10);
    audit(&rig).expect(0);
    rig.copies(0).iter().for_each(|file| rot(file));
    audit(&rig).expect(0);
    rig.assert_all_are_there(10);
    assert_eq!(rig.copies(0).len(), 10, "a rotten copy is deleted once it is replaced");

    let rotten = rig.copies(1);
    rotten.iter().for_each(|file| rot(file));
    rig.start(Node::Shelf(1));
    eventually("the rotten copies are gone", || rotten.iter().all(|file| !file.exists()));
    rig.assert_all_are_there(10);
}

/// The history of `restart-waits-for-dead`.
#[test]
fn a_restart_waits_for_no_dead_shelf_whose_blobs_are_copied_elsewhere() {
    let mut rig = Rig::with_shelves(3);
    rig.store_seeds(0..30);
    rig.wipe(Node::Shelf(0));
    rig.start(Node::Shelf(1));
    rig.store_seeds(30..40);
    eventually("no copy is on the dead shelf", || {
        rig.sound_copies().concat().iter().all(|copy| copy.shelf != "s1")
    });
    rig.assert_all_are_there(40);
    rig.status().expect(1).says("s1");
    retire(&rig, "s1").expect(0);
    rig.wait_until_whole();
}

/// The history of `damaged-osd-loops`: the shelf's own record is damaged, and so are its copies.
#[test]
fn a_shelf_with_a_damaged_disk_starts_and_is_mended() {
    let mut rig = Rig::with_shelves(2);
    rig.store_seeds(0..10);
    rig.kill(Node::Shelf(0));
    let (disk, files) = (rig.local.disk(Node::Shelf(0)), rig.copies(0));
    fs::write(disk.join("shelf.json"), [0xff; 100]).unwrap();
    fs::write(disk.join("uploads/0000000001"), "left behind").unwrap();
    fs::write(&files[0], "").unwrap();
    fs::write(&files[1], [0; 20_000]).unwrap();
    rot(&files[2]);
    fs::remove_file(&files[3]).and_then(|()| fs::create_dir(&files[3])).unwrap();
    fs::remove_dir_all(files[9].parent().unwrap()).unwrap();
    rig.start(Node::Shelf(0));
    rig.wait_until_whole();
    audit(&rig).expect(0);
    rig.assert_all_are_there(10);
}

/// Each shelf in turn loses its disk under load, and the keeper that is mending it fails. There are no
/// workers, so a blob that the status had wrongly called whole would stay lost.
#[test]
fn no_blob_is_lost_if_disks_are_replaced_on_the_word_of_the_status_under_load() {
    const WRITERS: u64 = 4;
    let mut rig = Rig::around(Fleet::plan(Bench::default(), 3, 4).started());
    let is_done = Arc::new(AtomicBool::new(false));
    let writers = Vec::from_iter((0..WRITERS).map(|writer| {
        let (ledger, shelves, is_done) = (rig.ledger.clone(), rig.shelves.clone(), is_done.clone());
        rig.runtime.spawn(async move {
            let mut stored = 0;
            while !is_done.load(Relaxed) {
                let run = (stored * WRITERS + writer, stored % 5 == 0);
                store(&ledger, &shelves, run, 20_000).await;
                stored += 1;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            stored as usize
        })
    }));
    for round in 0..4 {
        let (shelf, other) = (Node::Shelf(round), Node::Shelf((round + 1) % 4));
        let status = rig.status().stdout;
        let elected =
            Node::Keeper(status.lines().position(|line| line.contains("elected")).unwrap_or(0));
        let seen = rig.log(elected).len();
        rig.wipe(shelf);
        rig.start(shelf);
        rig.pause(other);
        eventually("the audit has begun", || {
            rig.log(elected)[seen..].contains("a copy is lost") || rig.copies(round).len() > 20
        });
        if round % 2 == 0 {
            rig.start(elected)
        } else {
            rig.pause(elected)
        }
        rig.resume(other);
        eventually("a keeper is elected", || report(&rig).is_object());
        rig.resume(elected);
        rig.wait_until_whole();
    }
    is_done.store(true, Relaxed);
    let stored = writers.into_iter().map(|writer| rig.runtime.block_on(writer).unwrap()).sum();
    audit(&rig).expect(0);
    rig.assert_all_are_there(stored);
}

/// Returns a whole fleet with more copies than a status samples, and their files, two for each blob.
fn with_many_copies() -> (Rig, Vec<std::path::PathBuf>) {
    with_tiny_blobs(5000)
}

fn with_tiny_blobs(count: u64) -> (Rig, Vec<std::path::PathBuf>) {
    let rig = Rig::with_shelves(2);
    let (mut facts, mut files) = (Vec::new(), Vec::new());
    for seed in 0..count {
        facts.extend(forged_blob(seed, &["s1", "s2"], |copy, bytes| {
            write_copy(&rig, copy, bytes);
            files.push(rig.file(copy));
        }));
    }
    for facts in facts.chunks(300) {
        let facts = facts.iter().map(|body| Fact::of_sweep(crate::sweep(), body.clone()));
        rig.runtime.block_on(rig.ledger.commit(facts.collect())).unwrap();
    }
    rig.wait_until_whole();
    (rig, files)
}

#[test]
fn the_status_misses_no_loss_among_many_copies() {
    let (rig, files) = with_many_copies();
    files[..2].iter().for_each(|file| fs::remove_file(file).unwrap());
    rig.status().expect(1);
    eventually("the loss is known", || report(&rig)["lost_runs"] == 1);
}

#[test]
fn the_status_misses_no_copy_that_another_file_has_replaced() {
    let (rig, files) = with_many_copies();
    for file in &files[..2] {
        rig.bench.write("other", "short");
        fs::rename(rig.bench.path("other"), file).unwrap();
    }
    rig.status().expect(1);
    eventually("the loss is known", || report(&rig)["lost_runs"] == 1);
}

#[test]
fn an_emptied_shelfs_copies_go_from_shelf_to_shelf() {
    let mut rig = Rig::with_shelves(3);
    (0..12).for_each(|seed| drop(rig.store(seed, 600_000, false)));
    let lost = rig.sound_copies().concat().iter().filter(|copy| copy.shelf == "s1").count() as u64;
    rig.wipe(Node::Shelf(0));
    rig.start(Node::Shelf(0));
    rig.wait_until_whole();
    rig.assert_all_are_there(12);
    assert!(!rig.log(Node::Keeper(0)).contains(r#""is_relayed":true"#));
    let report = report(&rig);
    assert!(lost > 0 && report["repaired_bytes"].as_u64() >= Some(lost * 600_000), "{report}");
}

/// With a commit for each loss and one for each new copy, the keepers' rounds would bound a repair.
#[test]
fn many_small_copies_that_are_lost_share_their_commits() {
    const LOST: u64 = 1000;
    let (mut rig, _) = with_tiny_blobs(LOST);
    rig.kill(Node::Keeper(0));
    rig.wipe(Node::Shelf(0));
    let earlier_bytes = rig.log(Node::Keeper(0)).len();
    rig.start(Node::Shelf(0));
    rig.start(Node::Keeper(0));
    let sizes_of_commits = || {
        let log = rig.log(Node::Keeper(0)).split_off(earlier_bytes);
        let lines = log.lines().filter(|line| line.contains("committed lost or new copies"));
        let lines = lines.filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok());
        Vec::from_iter(lines.filter_map(|line| line["copies"].as_u64()))
    };
    for tenth in 1..=10 {
        let recorded = LOST + LOST * tenth / 10;
        eventually("the repair goes on", || sizes_of_commits().iter().sum::<u64>() >= recorded);
    }
    let commits = sizes_of_commits();
    assert!(commits.len() as u64 <= LOST / 5, "{commits:?}");
    rig.wait_until_whole();
    rig.assert_all_are_there(LOST as usize);
}
