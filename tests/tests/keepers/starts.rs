//! Restarts, pauses and old disks. Most are histories that lost data, or hung, in the store that
//! keepers have replaced; those name their entry in `journal/bugs`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use tidelock_fleet::keeper::Standing;
use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{eventually, execute};

use crate::rig::*;

/// Returns with seeds 0..20 confirmed. The backup `old` of each keeper has only 0..10, and so has C's disk.
fn with_c_dead_and_behind() -> Fleet {
    let mut fleet = started(3);
    fleet.commit(0..10);
    fleet.expect(&[A, B, C], 0..10);
    [A, B, C].into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    fleet.kill(C);
    fleet.commit(10..20);
    fleet
}

fn wait_until_awaited(fleet: &Fleet, keeper: Node, names: &[&str]) {
    let waiting = Standing::WaitingFor(names.iter().map(|&name| name.into()).collect());
    eventually("it says whom it waits for", || fleet.standing(keeper).as_ref() == Some(&waiting));
}

#[test]
fn a_keeper_with_an_old_or_empty_disk_catches_up_before_it_answers() {
    let mut fleet = with_c_dead_and_behind();
    fleet.start(C);
    fleet.expect(&[C], 0..20);
    fleet.wipe(A);
    fleet.start(A);
    fleet.expect(&[A], 0..20);
    fleet.restore(B, "old");
    fleet.start(B);
    fleet.expect(&[B], 0..20);
    assert_eq!([A, B, C].map(|keeper| fleet.count(keeper, "founding a cluster")), [1; 3]);
}

/// Stock etcd loses every later write here.
#[test]
fn an_old_disk_and_a_lagging_keeper_make_no_majority() {
    let mut fleet = started(3);
    fleet.back_up(B, "old");
    fleet.pause(C);
    fleet.commit(0..10);
    fleet.pause(A);
    fleet.restore(B, "old");
    fleet.start(B);
    fleet.resume(C);
    fleet.expect_no_answer();
    fleet.resume(A);
    fleet.expect(&[B, C, A], 0..10);
}

#[test]
fn two_that_restart_found_a_new_cluster_with_the_third() {
    let mut fleet = with_c_dead_and_behind();
    fleet.wipe(B);
    fleet.restart(&[B, C]);
    fleet.expect(&[C, B, A], 0..20);
}

#[test]
fn a_keeper_that_was_paused_makes_a_majority_again_without_a_restart() {
    let mut fleet = started(3);
    fleet.pause(C);
    // More than the sockets to the paused keeper hold, and for longer than a lease.
    let mut seeds = 0;
    for _ in 0..10 {
        fleet.commit(seeds..seeds + 20_000);
        seeds += 20_000;
        std::thread::sleep(Duration::from_secs(1));
    }
    fleet.kill(A);
    fleet.resume(C);
    fleet.expect(&[C], 0..seeds);
}

/// etcd keeps 6,000 entries of its log at most. A member that lacks older ones gets a snapshot, which
/// has no block that was sealed.
#[test]
fn a_keeper_that_is_too_far_behind_for_etcd_catches_up_from_a_journal() {
    let mut fleet = started(3);
    fleet.pause(C);
    std::thread::scope(|scope| {
        for (keeper, seeds) in [(A, 0..3500), (B, 3500..7000)] {
            let client = fleet.client_of(keeper);
            scope.spawn(move || seeds.for_each(|seed| commit(&client, seed..seed + 1).unwrap()));
        }
    });
    fleet.kill(A);
    fleet.resume(C);
    fleet.expect(&[C], 0..7000);
    assert!(fleet.count(C, "caught up") > 0);
}

/// stale-disk-first-loses-group
#[test]
fn disks_that_come_back_late_add_their_facts() {
    let mut fleet = with_c_dead_and_behind();
    fleet.back_up(A, "late");
    [A, B].into_iter().for_each(|keeper| fleet.wipe(keeper));
    fleet.restart(&[A, B, C]);
    fleet.commit(20..30);
    fleet.restore(A, "late");
    fleet.start(A);
    fleet.expect(&[A, B, C], 0..30);
}

/// abandoned-backup-admitted
#[test]
fn a_backup_of_a_history_that_was_given_up_replaces_nothing() {
    let mut fleet = with_c_dead_and_behind();
    fleet.back_up(B, "abandoned");
    [A, B, C].into_iter().for_each(|keeper| fleet.restore(keeper, "old"));
    fleet.restart(&[A, B, C]);
    fleet.commit(20..25);
    fleet.restore(B, "abandoned");
    fleet.wipe(C);
    fleet.restart(&[B, C]);
    fleet.expect(&[B, C, A], 0..25);
}

/// sound-osd-called-forked, damaged-monitor-loops
#[test]
fn whatever_is_in_etcds_folder_keeps_no_keeper_out() {
    let mut fleet = with_c_dead_and_behind();
    [A, B].into_iter().for_each(|keeper| fleet.kill(keeper));
    fs::remove_dir_all(fleet.local.disk(A).join("etcd")).unwrap();
    for file in fleet.bench.files(fleet.local.disk(B).join("etcd").to_str().unwrap()) {
        fs::write(file, "rubbish").unwrap();
    }
    fleet.restart(&[A, B, C]);
    fleet.expect(&[C, B, A], 0..20);
}

/// dead-node-not-replaced, restart-waits-for-dead
#[test]
fn of_five_keepers_none_that_restarts_waits_for_a_dead_or_paused_one() {
    let mut fleet = started(5);
    fleet.commit(0..10);
    fleet.kill(E);
    fleet.wipe(A);
    fleet.start(A);
    fleet.expect(&[A], 0..10);
    fleet.start(E);
    fleet.wait_for(&[E]);
    fleet.pause(D);
    fleet.restart(&[B]);
    fleet.expect(&[B], 0..10);
    fleet.resume(D);
    fleet.restart(&[A, C]);
    fleet.expect(&[A, B, C, D, E], 0..10);
}

/// dead-node-not-replaced, restart-waits-for-dead
#[test]
fn of_three_keepers_one_that_restarts_waits_for_a_dead_one_unless_told_not_to() {
    let mut fleet = with_c_dead_and_behind();
    fleet.restart(&[B]);
    fleet.expect_no_answer();
    fleet.start_with(B, |command| command.args(["--without", "c"]));
    fleet.expect(&[B, A], 0..20);
    assert_eq!(fleet.skipped(), ["c"]);
    fleet.start(C);
    fleet.expect(&[C], 0..20);
    assert!(fleet.skipped().is_empty());
}

#[test]
fn readers_are_told_of_a_skipped_journal_until_it_is_merged_or_given_up() {
    let mut fleet = with_c_dead_and_behind();
    fleet.kill(A);
    fleet.restore(B, "old");
    fleet.restart(&[B, C]);
    wait_until_awaited(&fleet, B, &["a"]);
    fleet.expect_no_answer();

    fleet.start_with(C, |command| command.args(["--without", "a"]));
    fleet.expect(&[B, C], 0..10);
    assert_eq!(fleet.skipped(), ["a"]);

    // A new machine under that name is not that journal.
    fleet.back_up(A, "late");
    fleet.wipe(A);
    fleet.start(A);
    fleet.wait_for(&[A]);
    fleet.restart(&[A]);
    fleet.wait_for(&[A]);
    assert_eq!(fleet.skipped(), ["a"]);
    fleet.start_with(B, |command| command.args(["--give-up", "a"]));
    eventually("it is given up", || fleet.skipped().is_empty());

    fleet.restore(A, "late");
    fleet.start(A);
    fleet.expect(&[A, B, C], 0..20);
}

#[test]
fn a_backup_of_a_skipped_journal_does_not_end_the_warning() {
    for is_restored_in_place in [false, true] {
        let mut fleet = with_c_dead_and_behind();
        fleet.commit(20..21);
        fleet.kill(A);
        fleet.restore(B, "old");
        fleet.start(B);
        fleet.start_with(C, |command| command.args(["--without", "a"]));
        fleet.expect(&[B, C], 0..10);
        let backup = fleet.local.disk(A).with_extension("old").join("journal");
        match is_restored_in_place {
            true => _ = fs::copy(backup, fleet.journal(A)).unwrap(),
            false => fleet.restore(A, "old"),
        }
        fleet.start(A);
        fleet.expect(&[A], 0..10);
        assert_eq!(fleet.skipped(), ["a"]);
    }
}

#[test]
fn a_keeper_whose_etcd_cannot_join_says_why() {
    let mut fleet = started(3);
    let path = format!("{}:/usr/bin", fleet.bench.path("bin").display());
    let start_with_etcd = |fleet: &mut Fleet, version| {
        fleet.kill(C);
        fleet.bench.write("etcd", format!("#!/bin/sh\necho etcd Version: {version}"));
        // A file that we wrote ourselves could be open in another test's new child, and so too busy to run.
        let mut install = Command::new("install");
        execute(install.args(["-D", "etcd", "bin/etcd"]).current_dir(fleet.bench.path("")))
            .expect(0);
        fleet.start_with(C, |command| command.env("PATH", &path));
    };
    for (version, refusal) in [
        ("2.3.8", "is etcd 2.3, which can't join"),
        ("3.6.0", "is etcd 3.6, which is too new"),
        ("9.0.0", "is etcd 9.0, which is too new"),
    ] {
        start_with_etcd(&mut fleet, version);
        eventually("it ends", || fleet.process(C).check().is_err());
        assert_eq!(fleet.process(C).child.wait().unwrap().code(), Some(2));
        assert!(fleet.log(C).contains(refusal));
    }
    start_with_etcd(&mut fleet, "3.5.21");
    eventually("the status says why", || fleet.status().stdout.contains("etcd has stopped"));
}

#[test]
fn a_keeper_that_was_skipped_while_paused_never_answers_from_its_old_cluster() {
    let mut fleet = started(3);
    fleet.commit(0..10);
    fleet.pause(A);
    fleet.start_with(B, |command| command.args(["--without", "a"]));
    commit(&fleet.client_of(B), 10..20).unwrap();
    fleet.resume(A);
    fleet.expect(&[A], 0..20);
    assert!(fleet.skipped().is_empty());
}

#[test]
fn no_majority_can_be_skipped() {
    let mut fleet = planned(3);
    let keeper = format!("fleet keeper {} disk", fleet.local.plan(A).display());
    fleet
        .bench
        .tidelock(&format!("{keeper} --without b --without c"))
        .expect(2)
        .says("can't skip a majority");
    fleet
        .bench
        .tidelock(&format!("{keeper} --without x"))
        .expect(2)
        .says("none of the other keepers (b, c)");
    fleet.start_with(A, |command| command.args(["--without", "b"]));
    wait_until_awaited(&fleet, A, &["b", "c"]);
}

#[test]
fn a_keeper_joins_though_a_founder_fell_silent_when_it_was_asked_for_its_version() {
    let mut fleet = planned(3);
    fleet.bench.write("etcd", include_str!("../../programs/keepers/mute_etcd.py"));
    let mut install = Command::new("install");
    execute(install.args(["-D", "etcd", "mute/etcd"]).current_dir(fleet.bench.path(""))).expect(0);
    let path = format!("{}:{}", fleet.bench.path("mute").display(), std::env::var("PATH").unwrap());
    fleet.restart(&[A, C]);
    fleet.start_with(B, |command| command.env("PATH", path));
    fleet.wait_for(&[A, B, C]);
    assert!(fleet.log(B).contains("etcd has stopped"), "{}", fleet.log(B));
}
