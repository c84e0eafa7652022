//! Power cuts, full disks, damaged files and an etcd that fails.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tidelock_fleet::keeper::Standing;
use tidelock_ledger::{Content, Cursor, Error, Journal, Topic};
use tidelock_tests::fleet::{Fleet, Node, Process, READER, Role};
use tidelock_tests::loop_disk::LoopDisk;
use tidelock_tests::{eventually, execute};

use crate::rig::*;

/// The number of facts in the file, if it is sound.
fn facts_on_disk(fleet: &Fleet, keeper: Node) -> Option<usize> {
    let journal = Journal::over(File::open(fleet.journal(keeper)).ok()?, "journal");
    // A keeper's own notes come besides the test's facts.
    let records = journal.read(0, 1 << 30).ok()?.records;
    Some(records.iter().filter(|record| tidelock_ledger::Fact::is_attempt_or_blob(record)).count())
}

fn holders(fleet: &Fleet, input: &Content) -> usize {
    let size = |keeper| {
        fleet
            .local
            .disk(keeper)
            .join(format!("inputs/{}", input.hash))
            .metadata()
            .ok()
            .map(|file| file.len())
    };
    fleet.keepers().into_iter().filter(|&keeper| size(keeper) == Some(input.bytes)).count()
}

#[test]
fn a_power_cut_of_all_keepers_takes_nothing_that_was_confirmed() {
    let mut fleet = planned(3);
    let disks = [A, B, C].map(|keeper| LoopDisk::new(&fleet.local.disk(keeper), "512M"));
    // Linux may write back whenever it likes. Such a round shows less, so another follows it.
    let (mut round, mut losing_rounds) = (0, 0);
    while losing_rounds < 4 {
        round += 1;
        assert!(round <= 40, "the power cuts lose nothing that was not synced");
        fleet.restart(&[A, B, C]);
        let witness = fleet.local.disk(A).join(format!("unsynced{round}"));
        let input = Content::of_bytes(format!("input {round}"));
        let writer = ledger(&fleet.client(Role::Owner));
        let facts = (round * 10 - 10..round * 10).map(fact).collect();
        block_on(async { tokio::try_join!(writer.put_input(input.clone()), writer.commit(facts)) })
            .unwrap();
        [A, B, C].into_iter().for_each(|keeper| fleet.pause(keeper));
        fs::write(&witness, "lost").unwrap();
        disks.iter().for_each(LoopDisk::cut_power);
        [A, B, C].into_iter().for_each(|keeper| fleet.kill(keeper));
        disks.iter().for_each(LoopDisk::restore_power);

        losing_rounds += u32::from(fs::read(witness).unwrap_or_default().is_empty());
        let has_all = |&keeper: &Node| facts_on_disk(&fleet, keeper) == Some(round as usize * 10);
        assert!([A, B, C].into_iter().filter(has_all).count() >= 2 && holders(&fleet, &input) >= 2);
    }
    fleet.restart(&[A, B, C]);
    fleet.expect(&[A, B, C], 0..round * 10);
    [A, B, C].into_iter().for_each(|keeper| fleet.kill(keeper));
}

#[test]
fn a_keeper_with_a_full_disk_confirms_nothing_and_comes_back_when_there_is_room() {
    let mut fleet = planned(3);
    let _disk = LoopDisk::new(&fleet.local.disk(B), "256M");
    fleet.restart(&[A, B, C]);
    fleet.wait_for(&[A, B, C]);
    let ballast = fleet.local.disk(B).join("ballast");
    std::io::copy(&mut std::io::repeat(1), &mut File::create(&ballast).unwrap()).unwrap_err();
    // So many that the room which etcd gives back doesn't hold them.
    let large = |seed| fact_with(seed, tidelock_ledger::Event::SetAside("x".repeat(100_000)));
    fleet.pause(C);
    let writer = ledger(&fleet.client_of(A).with_patience(std::time::Duration::from_secs(5)));
    let outcome = block_on(writer.commit((0..50).map(large).collect()));
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    fleet.resume(C);
    block_on(ledger(&fleet.client(Role::Worker)).commit((0..50).map(large).collect())).unwrap();
    assert!(fleet.count(B, "starting again") > 0);
    tidelock_tests::eventually("the status says why", || {
        fleet.status().stdout.contains("its disk is full")
    });
    fs::remove_file(ballast).unwrap();
    fleet.expect(&[B], 0..50);
    fleet.kill(B);
}

/// Takes all the room that is left, even what etcd has given back.
fn fill(fleet: &Fleet, keeper: Node) {
    let ballast =
        File::options().create(true).append(true).open(fleet.local.disk(keeper).join("ballast"));
    std::io::copy(&mut std::io::repeat(1), &mut ballast.unwrap()).unwrap_err();
}

/// full-keepers-block-reads, in `journal/bugs`.
#[test]
fn while_most_disks_are_full_reads_go_on_and_stay_right() {
    let mut fleet = planned(3);
    let _disks = [B, C].map(|keeper| LoopDisk::new(&fleet.local.disk(keeper), "256M"));
    fleet.restart(&[A, B, C]);
    fleet.wait_for(&[A, B, C]);
    let large = |seed| fact_with(seed, tidelock_ledger::Event::SetAside("x".repeat(100_000)));
    let commit_large = |client, seeds: std::ops::Range<u64>| {
        block_on(ledger(&client).commit(seeds.map(large).collect()))
    };
    // C misses more than it will ever have room for.
    fill(&fleet, C);
    commit_large(fleet.client(Role::Worker), 0..150).unwrap();
    eventually("its etcd is gone", || fleet.standing(C) == Some(Standing::OutOfRoom));
    [B, C].into_iter().for_each(|keeper| fill(&fleet, keeper));
    let outcome = commit_large(fleet.client_of(A).with_patience(Duration::from_secs(5)), 150..160);
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");

    // Facts of the commit that failed may be told, but only once a majority has them.
    let told = read(&fleet.client(Role::Reader)).unwrap().len();
    assert!(told >= 150, "{told}");
    assert!(facts_on_disk(&fleet, C) < Some(150));
    assert_eq!([A, B].map(|keeper| facts_on_disk(&fleet, keeper)), [Some(told); 2]);
    [B, C].into_iter().for_each(|keeper| fill(&fleet, keeper));
    // A is one block ahead, for which B has only its reserve.
    fleet.kill(A);
    Journal::open(&fleet.journal(A)).unwrap().append(&[large(told as u64).encode()]).unwrap();
    let told = told + 1;
    fleet.restart(&[A, B, C]);
    fleet.expect(&[A, B], 0..told as u64);
    assert_eq!(fleet.standing(A), Some(Standing::ReadOnly));
    assert!(read(&fleet.client_of(C).with_patience(Duration::ZERO)).is_err());

    // Two full keepers that agree on an old journal are not believed without the third.
    fleet.pause(A);
    fleet.kill(B);
    fs::copy(fleet.journal(C), fleet.journal(B)).unwrap();
    fleet.start(B);
    fleet.expect_no_answer();
    fleet.resume(A);
    fleet.expect(&[A, B], 0..told as u64);

    for keeper in [B, C] {
        fs::remove_file(fleet.local.disk(keeper).join("ballast")).unwrap();
    }
    commit_large(fleet.client(Role::Worker), 150..170).unwrap();
    fleet.expect(&[A, B, C], 0..170);
    [B, C].into_iter().for_each(|keeper| fleet.kill(keeper));
}

#[test]
fn results_are_listed_by_a_lone_keeper_that_starts_on_a_full_disk() {
    let fleet = planned(1);
    let _disk = LoopDisk::new(&fleet.local.disk(A), "400M");
    let mut fleet = fleet.started();
    fleet.bench.write("tiny.yaml", tidelock_tests::alone("od", "-N8 /dev/urandom"));
    fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=2"));
    fleet.as_owner("sweep tiny.yaml --seeds 1..5 --store s").expect(0);
    let results = fleet.as_reader("results s").expect(0).stdout;
    [Node::Worker(0), A].into_iter().for_each(|node| fleet.kill(node));
    fs::remove_dir_all(fleet.local.disk(A).join("etcd")).unwrap();
    fill(&fleet, A);
    fleet.start(A);
    assert_eq!(
        (results.lines().count(), &fleet.as_reader("results s").expect(0).stdout),
        (5, &results)
    );
    fleet.status().expect(1).says("answering only reads").says("its disk is full");
    // This reader's plan is from before the present shelves.
    let former = |host| serde_json::json!({"name": format!("old{host}"), "address": format!("127.0.0.{host}:1")});
    crate::impostors::forge(&fleet, READER, "shelves", [1, 2].map(former).into());
    fleet.as_reader("fetch s --seed 3 --out run").expect(0);
    fleet.kill(A);
}

#[test]
fn journals_that_are_all_damaged_in_different_places_mend_each_other() {
    let mut fleet = started(3);
    (0..8).for_each(|turn| fleet.commit(turn * 100..turn * 100 + 100));
    fleet.expect(&[A, B, C], 0..800);
    for keeper in [A, B, C] {
        fleet.kill(keeper);
        let journal = File::options().write(true).open(fleet.journal(keeper)).unwrap();
        journal
            .write_all_at(b"rot", journal.metadata().unwrap().len() / 3 * index(keeper) as u64)
            .unwrap();
    }
    fleet.restart(&[A, B, C]);
    fleet.expect(&[A, B, C], 0..800);
    assert_eq!([A, B, C].map(|keeper| fleet.count(keeper, "fill the gap")), [1; 3]);
}

/// The second is unheld-writes-go-back, in `journal/bugs`.
#[test]
fn a_running_keeper_notices_a_journal_that_rots_goes_back_or_vanishes() {
    let mut fleet = started(3);
    fleet.commit(0..10);
    fleet.expect(&[B], 0..10);
    let old = fs::read(fleet.journal(B)).unwrap();
    fleet.commit(10..20);
    let (journal, disk) = (fleet.journal(B), fleet.local.disk(B));
    let overwrite = |bytes: &[u8], at| {
        File::options().write(true).open(&journal).unwrap().write_all_at(bytes, at).unwrap()
    };
    let harms: [&dyn Fn(); 4] = [
        &|| overwrite(b"rot", 100),
        &|| fs::write(&journal, &old).unwrap(),
        &|| {
            overwrite(
                &vec![0; journal.metadata().unwrap().len() as usize - old.len()],
                old.len() as u64,
            )
        },
        &|| fs::remove_dir_all(&disk).unwrap(),
    ];
    for harm in harms {
        fleet.expect(&[B], 0..20);
        fleet.pause(B);
        harm();
        assert_ne!(facts_on_disk(&fleet, B), Some(20));
        fleet.resume(B);
        eventually("it is mended with no reader's help", || facts_on_disk(&fleet, B) == Some(20));
    }
    fleet.expect(&[B], 0..20);
}

#[test]
fn an_input_that_is_missing_or_damaged_comes_from_another_keeper() {
    let mut fleet = started(3);
    let input = Content::of_bytes("an input");
    fleet.kill(C);
    block_on(ledger(&fleet.client(Role::Owner)).put_input(input.clone())).unwrap();
    fleet.start(C);
    fleet.wait_for(&[C]);
    assert_eq!(holders(&fleet, &input), 3);
    let path = |keeper| fleet.local.disk(keeper).join(format!("inputs/{}", input.hash));
    fs::write(path(A), "an inpot").unwrap();
    fs::remove_file(path(B)).unwrap();
    for keeper in [A, B] {
        assert_eq!(
            block_on(ledger(&fleet.client_of(keeper)).document(input.hash)).unwrap(),
            b"an input"
        );
        assert_eq!(fs::read(path(keeper)).unwrap(), b"an input");
    }
}

#[test]
fn a_keeper_replaces_an_etcd_that_dies_or_hangs() {
    let mut fleet = started(3);
    for (turn, signal) in (0..).zip([Signal::KILL, Signal::STOP]) {
        let keeper = fleet.process(B).child.id();
        let children =
            fs::read_to_string(format!("/proc/{keeper}/task/{keeper}/children")).unwrap();
        kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), signal).unwrap();
        fleet.commit(turn..turn + 1);
        fleet.expect(&[B], 0..turn + 1);
    }
}

#[test]
fn a_keeper_steps_over_a_bad_sector_in_its_journal() {
    let mut fleet = started(3);
    (0..8).for_each(|turn| fleet.commit(turn * 100..turn * 100 + 100));
    fleet.expect(&[C], 0..800);
    fleet.kill(C);
    fleet.bench.compile("programs/stores/bad_disk.c", &["-shared", "-fPIC"]);
    let bad_disk = fleet.bench.path("bad_disk");
    fs::set_permissions(fleet.journal(C), PermissionsExt::from_mode(0o646)).unwrap();
    fleet.start_with(C, |command| command.env("LD_PRELOAD", bad_disk));
    fleet.expect(&[C], 0..800);
    assert_eq!(fleet.count(C, "fill the gap"), 1);
}

#[test]
fn two_keepers_found_a_cluster_beside_a_full_one_that_cannot_catch_up() {
    let mut fleet = planned(3);
    let _disk = LoopDisk::new(&fleet.local.disk(C), "16M");
    fleet.restart(&[A, B, C]);
    let large = |seed| fact_with(seed, tidelock_ledger::Event::SetAside("x".repeat(100_000)));
    block_on(ledger(&fleet.client(Role::Worker)).commit((0..170).map(large).collect())).unwrap();
    fleet.restart(&[A]);
    fleet.commit(170..171);
    fleet.expect(&[A, B], 0..171);
    assert!(fleet.skipped().is_empty());
    fleet.kill(C);
}

#[test]
fn an_upload_leaves_a_keeper_whose_disk_hangs() {
    let mut fleet = started(3);
    let (client, input) = (fleet.client_of(A), Content::of_bytes("an input"));
    block_on(ledger(&client).put_input(input.clone())).unwrap();
    let keeper = fleet.process(A).child.id().to_string();
    let _slow_syncs = Process::start("strace", Some(&fleet.bench.path("calls")), |command| {
        command.args(["-f", "-efsync", "--inject=fsync:delay_enter=600s", "-p", &keeper])
    });
    eventually("the status says so", || fleet.status().stdout.contains("a write hangs"));
    let impatient = ledger(&client.with_patience(Duration::ZERO));
    eventually("the client is sent away", || {
        block_on(impatient.put_input(input.clone())).unwrap_err().to_string().contains("disk hangs")
    });
    block_on(ledger(&fleet.client(Role::Owner)).put_input(Content::of_bytes("another"))).unwrap();
}

#[test]
fn full_keepers_that_have_kept_running_are_read_without_a_dead_one() {
    for (full, silence) in [(&[A][..], Fleet::kill as fn(&mut _, _)), (&[A, B], Fleet::pause)] {
        let mut fleet = planned(3);
        let _disks = [A, B].map(|keeper| LoopDisk::new(&fleet.local.disk(keeper), "256M"));
        fleet.restart(&[A, B, C]);
        fleet.commit(0..10);
        fleet.expect(&[A, B, C], 0..10);
        silence(&mut fleet, C);
        fleet.commit(10..20);
        full.iter().for_each(|&keeper| fill(&fleet, keeper));
        let large = |seed| fact_with(seed, tidelock_ledger::Event::SetAside("x".repeat(100_000)));
        let writer = ledger(&fleet.client(Role::Worker).with_patience(Duration::ZERO));
        eventually("A leaves its cluster", || {
            block_on(writer.commit((20..40).map(large).collect())).unwrap_err();
            matches!(fleet.standing(A), Some(Standing::WaitingFor(_) | Standing::ReadOnly))
        });

        let told =
            read(&fleet.client(Role::Reader).with_patience(Duration::from_secs(100))).unwrap();
        assert!((0..20).all(|seed| told.contains(&seed)), "{told:?}");
        assert!([A, B].iter().all(|&keeper| facts_on_disk(&fleet, keeper) >= Some(told.len())));
        // Its disk may be an old one now, and C may have confirmed facts with it.
        fleet.restart(&[B]);
        fleet.expect_no_answer();
        [A, B].into_iter().for_each(|keeper| fleet.kill(keeper));
    }
}

#[test]
fn a_keeper_that_runs_on_a_failed_disk_is_skipped_only_when_the_owner_says_so() {
    let mut fleet = planned(3);
    let disk = LoopDisk::new(&fleet.local.disk(C), "400M");
    fleet.restart(&[A, B, C]);
    fleet.wait_for(&[A, B, C]);
    disk.cut_power();
    fleet.commit(0..10);
    eventually("C leaves its cluster", || fleet.standing(C) == Some(Standing::Opening));
    fleet.restart(&[A]);
    fleet.expect_no_answer();
    fleet.start_with(A, |command| command.args(["--without", "c"]));
    fleet.wait_for(&[A, B]);
    fleet.commit(10..20);
    fleet.expect(&[A, B], 0..20);
    assert_eq!(fleet.skipped(), ["c"]);
    fleet.kill(C);
}

#[test]
fn a_long_read_from_a_full_keeper_is_not_broken_off() {
    let mut fleet = planned(1);
    let _disk = LoopDisk::new(&fleet.local.disk(A), "16M");
    fleet.start(A);
    eventually("it answers reads", || fleet.standing(A) == Some(Standing::ReadOnly));
    let reader = ledger(&fleet.client(Role::Reader).with_patience(Duration::from_secs(30)));
    block_on(reader.read(Topic::Catalog, Cursor::default(), Duration::from_secs(2))).unwrap();
    fleet.kill(A);
}

/// A file system on which every write hangs until this is dropped.
struct Frozen(std::path::PathBuf);

impl Frozen {
    fn at(folder: std::path::PathBuf) -> Self {
        // Anywhere else it would freeze the machine's own disk.
        execute(Command::new("mountpoint").arg(&folder)).expect(0);
        execute(Command::new("fsfreeze").arg("--freeze").arg(&folder)).expect(0);
        Self(folder)
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        execute(Command::new("fsfreeze").arg("--unfreeze").arg(&self.0));
    }
}

#[test]
fn a_keeper_whose_etcd_hangs_on_its_disk_says_so_and_can_be_skipped() {
    let mut fleet = planned(3);
    let _disk = LoopDisk::new(&fleet.local.disk(C), "400M");
    fleet.restart(&[A, B, C]);
    fleet.wait_for(&[A, B, C]);
    let frozen = Frozen::at(fleet.local.disk(C));
    fleet.commit(0..10);
    eventually("C leaves its cluster", || fleet.standing(C) == Some(Standing::Opening));
    fleet.start_with(A, |command| command.args(["--without", "c"]));
    fleet.wait_for(&[A, B]);
    fleet.commit(10..20);
    assert_eq!(fleet.skipped(), ["c"]);
    drop(frozen);
    fleet.expect(&[A, B, C], 0..20);
    fleet.kill(C);
}
