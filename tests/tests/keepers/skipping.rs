//! When the warning about a skipped journal ends, and what `--give-up` does.

use std::fs;

use tidelock_tests::eventually;
use tidelock_tests::fleet::{Fleet, Node};

use crate::rig::*;

/// Puts the files of the backup `old` back in place, so that they keep their inodes as in a snapshot.
fn restore_whole_disk(fleet: &mut Fleet, keeper: Node) {
    fleet.kill(keeper);
    let disk = fleet.local.disk(keeper);
    for file in ["journal", "voted-with"] {
        fs::copy(disk.with_extension("old").join(file), disk.join(file)).unwrap();
    }
}

#[test]
fn a_snapshot_of_a_skipped_keepers_whole_disk_does_not_hide_a_loss() {
    let mut fleet = started(3);
    fleet.commit(0..10);
    fleet.expect(&[A, B, C], 0..10);
    [A, B].into_iter().for_each(|keeper| fleet.back_up(keeper, "old"));
    fleet.kill(C);
    fleet.commit(10..20);
    restore_whole_disk(&mut fleet, A);
    fleet.restore(B, "old");
    fleet.start(B);
    fleet.start_with(C, |command| command.args(["--without", "a"]));
    fleet.expect(&[B, C], 0..10);
    fleet.start(A);
    fleet.expect(&[A], 0..10);
    assert_eq!(fleet.skipped(), ["a"]);
}

#[test]
fn of_folders_from_before_stamps_only_the_skipped_one_itself_ends_the_warning() {
    for (is_backup, skipped) in [(false, &[][..]), (true, &["c"])] {
        let mut fleet = started(3);
        fleet.commit(0..10);
        fleet.expect(&[A, B, C], 0..10);
        for keeper in [A, B, C] {
            fleet.kill(keeper);
            fs::remove_file(fleet.local.disk(keeper).join("voted-with")).unwrap();
        }
        fleet.start(A);
        fleet.start_with(B, |command| command.args(["--without", "c"]));
        assert_eq!(fleet.skipped(), ["c"]);
        if is_backup {
            fleet.back_up(C, "old");
            fleet.restore(C, "old");
        }
        fleet.start(C);
        fleet.expect(&[C], 0..10);
        assert_eq!(fleet.skipped(), skipped);
    }
}

#[test]
fn a_keeper_that_is_given_up_is_not_waited_for_until_it_has_been_replaced() {
    let mut fleet = started(3);
    fleet.commit(0..10);
    fleet.wipe(C);
    fleet.start_with(A, |command| command.args(["--give-up", "c"]));
    fleet.wait_for(&[A, B]);
    eventually("it is given up", || fleet.skipped().is_empty());
    fleet.start(C);
    fleet.wait_for(&[C]);
    // Only C can confirm this to A.
    fleet.kill(B);
    fleet.expect(&[A], 0..10);
    fleet.kill(C);
    fleet.start(B);
    fleet.expect_no_answer();
}

#[test]
fn a_journal_stays_given_up_when_another_keeper_restarts() {
    let mut fleet = started(3);
    fleet.wipe(C);
    fleet.start_with(A, |command| command.args(["--give-up", "c"]));
    fleet.wait_for(&[A, B]);
    eventually("it is given up", || fleet.skipped().is_empty());
    fleet.restart(&[B]);
    fleet.wait_for(&[A, B]);
    eventually("it is still given up", || fleet.skipped().is_empty());
}
