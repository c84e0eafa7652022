//! Storing blobs while shelves are away, slow, full or new.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::TryStreamExt;
use tidelock_ledger::Error;
use tidelock_tests::eventually;
use tidelock_tests::fleet::{Node, OWNER, Plan, READER, WORKER};

use crate::access::{ask, begin_write, lone_shelf, new_name, uploads, wait_for_shelf};
use crate::{Rig, audit, report, retire};

#[test]
fn a_blob_gets_two_copies_and_that_of_a_failing_run_three() {
    let rig = Rig::with_shelves(4);
    rig.store_seeds(0..40);
    assert_eq!(rig.store(40, 10, true).len(), 3);
    assert!((0..4).all(|shelf| !rig.copies(shelf).is_empty()));
    audit(&rig).expect(0);
    assert_eq!(report(&rig)["copies"], 83);
    rig.assert_all_are_there(41);
}

#[test]
fn a_read_says_what_is_wrong_with_a_copy() {
    let mut rig = Rig::with_shelves(2);
    let copies = rig.store(1, 1000, false);
    rig.kill(Node::Keeper(0));
    let read = |rig: &Rig, range| {
        let pieces =
            async { rig.shelves.read(&copies[0], range).await?.try_collect::<Vec<_>>().await };
        rig.runtime.block_on(pieces).map(|pieces| pieces.concat())
    };
    let whole = std::fs::read(rig.file(&copies[0])).unwrap();
    assert_eq!(read(&rig, None).unwrap(), whole);
    assert_eq!(read(&rig, Some(10..999)).unwrap(), whole[10..999]);
    for bytes in [0, 5, 999] {
        std::fs::write(rig.file(&copies[0]), &whole[..bytes]).unwrap();
        for range in [None, Some(0..1), Some(10..999)] {
            assert!(matches!(read(&rig, range), Err(Error::Damaged(_))));
        }
    }
    std::fs::remove_file(rig.file(&copies[0])).unwrap();
    assert!(matches!(read(&rig, None), Err(Error::Missing(_))));
    let shelf = rig.node(&copies[0]);
    rig.kill(shelf);
    assert!(matches!(read(&rig, None), Err(Error::Unavailable(_))));
}

#[test]
fn shelves_that_are_paused_dead_or_full_are_passed_over() {
    let mut rig = Rig::with_shelves(5);
    rig.store_seeds(0..10);
    rig.start_with(Node::Shelf(2), |command| command.arg("--keep-free-mib=4000000000"));
    eventually("it is full", || report(&rig)["shelves"][2]["condition"] == "full");
    rig.status().expect(1).says("full");
    rig.pause(Node::Shelf(0));
    rig.kill(Node::Shelf(1));
    for seed in 10..30 {
        let copies = rig.store(seed, 10_000, seed % 2 == 0);
        assert!(copies.iter().all(|copy| *copy.shelf >= *"s4"), "{copies:?}");
    }
    let on_full_shelf = rig.sound_copies().concat().into_iter().filter(|copy| copy.shelf == "s3");
    on_full_shelf.for_each(|copy| rig.runtime.block_on(rig.shelves.check(&copy)).unwrap());
    (0..3).for_each(|shelf| rig.start(Node::Shelf(shelf)));
    rig.wait_until_whole();
    assert!(rig.sound_copies().iter().filter(|copies| copies.len() == 3).count() >= 10);
    rig.assert_all_are_there(30);
}

/// The history of `cut-destroys-large-object`: a large write is cut off, the same bytes are stored
/// again, many other writes follow, and then the first one goes on.
#[test]
fn a_large_write_that_was_cut_off_harms_no_other_when_it_goes_on() {
    let mut rig = Rig::with_shelves(3);
    let first = rig.store(1, 80 << 20, false);
    let mut cut = begin_write(&rig, &new_name());
    rig.pause(Node::Shelf(0));
    let second = rig.store(1, 80 << 20, true);
    assert_eq!(second.len(), 2);
    cut.kill().and_then(|()| cut.wait()).unwrap();
    rig.store_seeds(2..100);
    rig.resume(Node::Shelf(0));
    rig.wait_until_whole();
    audit(&rig).expect(0);
    assert!(first.iter().chain(&second).all(|copy| rig.is_intact(copy)));
    rig.assert_all_are_there(99);
}

/// The history of `dead-write-lists-folder`.
#[test]
fn a_write_whose_shelf_or_client_died_leaves_nothing() {
    let (mut fleet, name) = (lone_shelf(), new_name());
    let mut client = begin_write(&fleet, &name);
    client.kill().and_then(|()| client.wait()).unwrap();
    eventually("the upload is gone", || uploads(&fleet).is_empty());
    // A shelf frees the name after the file. It refuses a PUT with a range by 501, unless the name is held.
    let ranged_write = || ask(&fleet, WORKER, &name, "-T first -H Content-Range:bytes");
    eventually("the name is free", || ranged_write() == "501");

    let client = begin_write(&fleet, &name);
    fleet.start(Node::Shelf(0));
    assert_ne!(client.wait_with_output().unwrap().stdout, b"201");
    wait_for_shelf(&fleet);
    assert_eq!(ask(&fleet, READER, &name, ""), "404");
    assert_eq!((uploads(&fleet), fleet.copies(0)), (vec![], vec![]));
}

/// The history of `question-crashes-osd`: questions come without a pause while shelves come and go.
#[test]
fn questions_end_no_server_while_shelves_restart() {
    let (mut rig, is_done) = (Rig::with_shelves(3), AtomicBool::new(false));
    let (keepers, runtime) = (crate::keepers(&rig, READER), rig.runtime.handle().clone());
    let question = || {
        let answer = || runtime.block_on(tidelock_fleet::audit::report(&keepers)).unwrap();
        let reports = std::iter::repeat_with(answer).take_while(|_| !is_done.load(Relaxed));
        reports.for_each(|report| assert_eq!(report.lost_runs, 0));
    };
    std::thread::scope(|scope| {
        (0..8).for_each(|_| drop(scope.spawn(question)));
        let restarts = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for round in 0..9 {
                rig.start(Node::Shelf(round as usize % 3));
                rig.store_seeds(round * 10..round * 10 + 10);
                rig.wait_until_whole();
            }
        }));
        is_done.store(true, Relaxed);
        restarts.unwrap();
    });
    rig.local.servers().for_each(|server| rig.process(server).check().unwrap());
    rig.assert_all_are_there(90);
}

#[test]
fn of_retirements_at_once_only_those_succeed_that_leave_two_machines() {
    let rig = Rig::with_shelves(3);
    let keepers = crate::keepers(&rig, OWNER);
    let calls = ["s1", "s2", "s3"].map(|name| tidelock_fleet::audit::retire(&keepers, name));
    let outcomes = rig.runtime.block_on(futures_util::future::join_all(calls));
    assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    rig.store_seeds(0..2);
}

#[test]
fn a_shelf_joins_a_running_fleet_and_another_leaves_it() {
    let mut rig = Rig::with_shelves(2);
    rig.store_seeds(0..20);
    retire(&rig, "s1").expect(2).says("add another");
    retire(&rig, "s9").expect(2).says("it has: s1, s2");

    let host = rig.local.shelves[0].address.host() + "0";
    let plan = format!("fleet plan {} --shelves {host}", rig.local.plans().display());
    let plan = rig.bench.tidelock(&plan).expect(0).stdout;
    rig.local.shelves = Plan::read(plan.trim().as_ref()).unwrap().shelves;
    rig.start(Node::Shelf(2));
    eventually("it has joined", || report(&rig)["shelves"][2]["condition"] == "serving");
    let mut blobs = 20;
    eventually("a worker whose plan is older writes to it", || {
        blobs += 1;
        rig.store(blobs - 1, 100, false).iter().any(|copy| copy.shelf == "s3")
    });

    rig.drop_late_writes(0);
    retire(&rig, "s1").expect(0);
    assert!(rig.copies(0).is_empty());
    rig.wipe(Node::Shelf(0));
    rig.start(Node::Keeper(0));
    rig.wait_until_whole();
    rig.status().says("retired");
    rig.assert_all_are_there(blobs as usize);
}
