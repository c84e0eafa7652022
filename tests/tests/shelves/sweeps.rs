//! Real sweeps, whose traces the shelves then lose.

use std::fs;
use std::path::PathBuf;

use tidelock_ledger::Content;
use tidelock_tests::fleet::{Fleet, Node, Process, READER};
use tidelock_tests::loop_disk::LoopDisk;
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, hooked_bench};
use tidelock_tests::{Bench, alone, binary, eventually};

use crate::{Rig, audit, report};

pub fn bench() -> Bench {
    let bench = Bench::default();
    bench.write("scenario/s.yaml", alone("/usr/bin/od", "-An -N8 -tx8 /dev/urandom"));
    bench
}

fn start_worker(fleet: &mut Fleet) {
    fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=2"));
}

fn sweep(fleet: &Fleet, seeds: &str) {
    fleet.as_owner(&format!("sweep scenario/s.yaml --seeds {seeds} --store test")).expect(0);
}

#[test]
fn runs_that_every_shelf_has_lost_are_shown_as_lost_and_then_run_again() {
    let mut fleet = Fleet::plan(bench(), 1, 3).started();
    start_worker(&mut fleet);
    sweep(&fleet, "1..5");
    (0..3).for_each(|shelf| fleet.back_up(Node::Shelf(shelf), "old"));
    sweep(&fleet, "1..50");
    let before = by_seed(&fleet.as_reader("results test --json").expect(0));
    fleet.kill(Node::Worker(0));
    (0..3).for_each(|shelf| fleet.restore(Node::Shelf(shelf), "old"));
    (0..3).for_each(|shelf| fleet.start(Node::Shelf(shelf)));

    assert_ne!(fleet.as_reader("verify test").code, Some(0));
    eventually("45 runs are known to be lost", || report(&fleet)["lost_runs"] == 45);
    fleet.status().expect(1).says("45 runs");
    fleet.as_reader("verify test").expect(1).says("seed 6 is lost");
    let shown = fleet.as_reader("results test").expect(1).stdout;
    let states = Vec::from_iter(shown.lines().map(|line| line.split_whitespace().nth(1).unwrap()));
    assert_eq!(states, [["passed"; 5].as_slice(), &["lost"; 45]].concat());
    let finished = by_seed(&fleet.as_reader("results test --json"));
    assert!(
        finished
            .iter()
            .filter(|(_, line)| line["outcome"] == "passed")
            .map(|(seed, _)| *seed)
            .eq(1..=5)
    );

    start_worker(&mut fleet);
    fleet.wait_until_whole();
    fleet.as_reader("verify test").expect(0);
    let after = by_seed(&fleet.as_reader("results test --json").expect(0));
    assert!((1..=50).all(|seed| after[&seed]["digest"] == before[&seed]["digest"]));
    fleet.as_reader("fetch test --seed 50 --out fetched").expect(0);
    assert_eq!(before[&50]["digest"], fleet.bench.digest("fetched"));
}

#[test]
fn no_command_calls_a_run_finished_while_its_shelves_are_away() {
    let mut fleet = Fleet::plan(bench(), 1, 2).started();
    sweep(&fleet, "1 --rerun-percent 0");
    fleet.kill(Node::Shelf(0));
    fleet.as_reader("results test").expect(0).says("1 passed");
    fleet.kill(Node::Shelf(1));
    std::thread::scope(|scope| {
        for (command, status) in [
            ("results test", 4),
            ("results test --json", 4),
            ("report test --out -", 0),
            ("sweep --store test --rerun-percent 0", 4),
        ] {
            let fleet = &fleet;
            scope.spawn(move || {
                let ended = fleet.as_owner(command).expect(status).says("1 unreachable");
                let said = [&*ended.stdout, &ended.stderr].concat();
                assert!(!said.contains("1 passed") && !said.contains("\"finished\""), "{said}");
                ended.says("doesn't answer");
            });
        }
    });
    fleet.start(Node::Shelf(0));
    fleet.as_reader("results test").expect(0).says("1 passed");
}

#[test]
fn nor_when_they_have_just_come_back_empty() {
    let mut fleet = Fleet::plan(bench(), 1, 2).started();
    sweep(&fleet, "1 --rerun-percent 0");
    let empty_all = |fleet: &mut Fleet| {
        (0..2).for_each(|shelf| fleet.wipe(Node::Shelf(shelf)));
        (0..2).for_each(|shelf| fleet.start(Node::Shelf(shelf)));
    };
    empty_all(&mut fleet);
    fleet.as_reader("results test").expect(1).says("1 lost");
    start_worker(&mut fleet);
    fleet.wait_until_whole();
    empty_all(&mut fleet);
    sweep(&fleet, "1 --rerun-percent 0");
    assert!(!fleet.copies(0).is_empty() && !fleet.copies(1).is_empty());
}

#[test]
fn a_power_cut_of_every_shelf_loses_no_copy_that_was_confirmed() {
    let fleet = Fleet::plan(bench(), 1, 2);
    let shelves = [0, 1].map(Node::Shelf);
    let disks = shelves.map(|shelf| LoopDisk::new(&fleet.local.disk(shelf), "2G"));
    let mut rig = Rig::around(fleet.started());
    let mut round = 0;
    for bytes in [100, 9 << 20, 30 << 20] {
        // Linux may write back whenever it likes. Such a round shows less, so another follows it.
        eventually("a power cut loses what was not synced", || {
            let witnesses =
                shelves.map(|shelf| rig.local.disk(shelf).join(format!("unsynced{round}")));
            rig.store_seeds(round * 10..round * 10 + 9);
            rig.store(round * 10 + 9, bytes, false);
            round += 1;
            witnesses.iter().for_each(|witness| fs::write(witness, "unsynced").unwrap());
            disks.iter().for_each(LoopDisk::cut_power);
            shelves.iter().for_each(|shelf| rig.kill(*shelf));
            disks.iter().for_each(LoopDisk::restore_power);
            let has_lost =
                witnesses.iter().all(|witness| fs::read(witness).unwrap_or_default().is_empty());
            assert!(rig.holdings().copies().all(|copy| rig.is_intact(copy)));
            // A backup has no attributes, and the shelf must need none.
            if bytes == 9 << 20 && has_lost {
                for shelf in shelves {
                    let mut strip = std::process::Command::new("chattr");
                    strip.args(["-R", "-S", "-D"]).arg(rig.local.disk(shelf).join("blobs"));
                    tidelock_tests::execute(&mut strip).expect(0);
                }
            }
            shelves.iter().for_each(|shelf| rig.start(*shelf));
            rig.wait_until_whole();
            has_lost
        });
    }
    audit(&rig).expect(0);
    rig.assert_all_are_there(round as usize * 10);
    shelves.iter().for_each(|shelf| rig.kill(*shelf));
    drop(disks);
}

#[test]
fn nor_one_that_counts_after_its_server_was_restored_from_a_backup() {
    let fleet = Fleet::plan(bench(), 1, 2);
    let servers = [Node::Keeper(0), Node::Shelf(0)];
    let disks = servers.map(|server| LoopDisk::new(&fleet.local.disk(server), "2G"));
    fs::remove_dir(fleet.local.disk(servers[0]).join("lost+found")).unwrap();
    let mut rig = Rig::around(fleet.started());
    rig.store_seeds(0..10);
    let input = Content::of_bytes("an input");
    rig.runtime.block_on(rig.ledger.put_input(input.clone())).unwrap();
    let [keeper, shelf] = servers.map(|server| format!("{}/", rig.local.disk(server).display()));
    let files = [keeper.clone() + "journal", format!("{keeper}inputs/{}", input.hash)];
    for server in servers {
        rig.back_up(server, "old");
        rig.kill(server);
        let mut restore = std::process::Command::new("sh");
        restore.args(["-c", r#"rm -r "$0"/* && sync -f "$0" && cp -a "$0.old"/. "$0""#]);
        tidelock_tests::execute(restore.arg(rig.local.disk(server))).expect(0);
    }
    let files = [files.map(PathBuf::from).to_vec(), rig.bench.files(&(shelf + "blobs"))].concat();
    let restored = Vec::from_iter(files.iter().map(|file| fs::read(file).unwrap()));
    servers.iter().for_each(|server| rig.start(*server));
    rig.wait_until_whole();
    disks.iter().for_each(LoopDisk::cut_power);
    servers.iter().for_each(|server| rig.kill(*server));
    disks.iter().for_each(LoopDisk::restore_power);
    for (file, bytes) in files.iter().zip(restored) {
        assert!(fs::read(file).unwrap().starts_with(&bytes), "{file:?}");
    }
}

#[test]
fn fetch_and_verify_wait_for_shelves_that_restart() {
    let mut fleet = Fleet::plan(bench(), 1, 2).started();
    sweep(&fleet, "1");
    for command in ["fetch test --seed 1 --out run", "verify test"] {
        (0..2).for_each(|shelf| fleet.kill(Node::Shelf(shelf)));
        let mut command = fleet.bench.command(command.split(' '));
        command
            .args(["--fleet", READER])
            .stderr(fs::File::create(fleet.bench.path("log")).unwrap());
        let mut reader = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        eventually("it waits or ends", || {
            let log = fs::read_to_string(fleet.bench.path("log")).unwrap();
            log.contains("trying again") || reader.try_wait().unwrap().is_some()
        });
        (0..2).for_each(|shelf| fleet.start(Node::Shelf(shelf)));
        assert!(reader.wait().unwrap().success());
    }
}

#[test]
fn a_cluster_serves_a_sweep_and_still_has_it_after_a_restart() {
    let bench = bench();
    let start = |log: &str| {
        let cluster = Process::start_group(binary("tidelock"), &bench.path(log), |command| {
            command.args(["cluster", "rehearsal", "--workers=2"]).current_dir(bench.path(""));
            command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE))
        });
        let mut cluster = cluster.unwrap();
        eventually("it is ready", || {
            let log = fs::read_to_string(bench.path(log)).unwrap();
            cluster.check().expect(&log);
            log.contains("ready")
        });
        cluster
    };
    let mut cluster = start("first.log");
    let plan = "rehearsal/fleet.json";
    bench.tidelock("cluster rehearsal").expect(2).says("running there already");
    bench.tidelock("cluster scenario").expect(2).says("is not empty");
    bench
        .tidelock(&format!("sweep scenario/s.yaml --seeds 1..20 --fleet {plan} --store test"))
        .expect(0);
    cluster.terminate().unwrap();
    assert!(cluster.child.wait().unwrap().success());
    bench.tidelock(&format!("fleet status {plan}")).expect(1);

    let _cluster = start("second.log");
    let results =
        by_seed(&bench.tidelock(&format!("results test --json --fleet {plan}")).expect(0));
    assert_eq!(results.len(), 20);
    compare_with_plain_runs(&bench, "scenario/s.yaml", &results);
    bench.tidelock(&format!("verify test --fleet {plan}")).expect(0);
    bench.tidelock(&format!("fleet audit {plan}")).expect(0);
}

#[test]
fn a_fleet_that_has_lost_a_nondeterministic_run_says_so_and_becomes_whole() {
    let mut fleet = Fleet::plan(hooked_bench("/bin/true", ""), 1, 2).started();
    let lose_all = |fleet: &mut Fleet| {
        (0..2).for_each(|shelf| fleet.wipe(Node::Shelf(shelf)));
        (0..2).for_each(|shelf| fleet.start(Node::Shelf(shelf)));
    };
    fleet.as_owner("sweep s.yaml --seeds 1 --rerun-percent 0 --store test").expect(0);
    lose_all(&mut fleet);
    eventually("the run is known to be lost", || report(&fleet)["lost_runs"] == 1);
    fleet.start_with(Node::Worker(0), |it| it.arg("--allow-checkers").env("HOOK", "exit 1"));
    eventually("it differs", || {
        fleet.as_reader("results test").stdout.contains("NONDETERMINISTIC")
    });
    lose_all(&mut fleet);
    fleet.wait_until_whole();
    fleet.status().expect(0).says("1 nondeterministic runs");
    fleet.as_reader("results test").expect(1).says("NONDETERMINISTIC");
}
