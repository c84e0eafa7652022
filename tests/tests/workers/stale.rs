//! A worker outlives the ledger, and the sweep is started anew under its name with another file.

use std::fs;

use tidelock_tests::fleet::Node;
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, hooked_bench};
use tidelock_tests::{Bench, eventually};

use crate::rig::{HOLD, Rig, end, hear};

const KEEPER: Node = Node::Keeper(0);

fn rig_with_old_file() -> Rig {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    rig.fleet.bench.write("conf", "old");
    rig
}

/// The keeper is away, and starts once nobody has a receipt with which to mend it.
fn go_on_with_new_file(rig: &mut Rig, clients: &[&str]) {
    clients.iter().for_each(|client| fs::remove_dir_all(rig.receipts(client)).unwrap());
    fs::remove_dir_all(rig.fleet.bench.path(Bench::CACHE)).unwrap();
    rig.fleet.bench.write("conf", "new");
    rig.fleet.start(KEEPER);
}

fn assert_all_saw_the_new_file(rig: &Rig) {
    let results = by_seed(&rig.fleet.as_reader("results store --json"));
    assert!(results.keys().copied().eq(1..=4));
    compare_with_plain_runs(&rig.fleet.bench, "s.yaml", &results);
}

#[test]
fn a_worker_follows_a_ledger_that_is_emptied_and_uses_none_of_the_old_files() {
    let mut rig = rig_with_old_file();
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    rig.fleet.wipe(KEEPER);
    go_on_with_new_file(&mut rig, &["one", "sweep"]);
    end(rig.sweep("1..4")).expect(0);
    assert_all_saw_the_new_file(&rig);
}

#[test]
fn so_does_one_whose_ledger_goes_back_in_the_middle_of_a_run() {
    let mut rig = rig_with_old_file();
    rig.fleet.back_up(KEEPER, "old");
    let _worker = rig.worker("one", HOLD);
    rig.fleet.bench.write("gate", "");
    end(rig.sweep("1..4 --detach")).expect(0);
    eventually("a run is held", || rig.fleet.bench.path("held").exists());
    rig.fleet.restore(KEEPER, "old");
    go_on_with_new_file(&mut rig, &["one", "sweep"]);
    let sweep = rig.sweep("1..4");
    eventually("the submitter's own run", || rig.finished() == 1);
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    end(sweep).expect(0);
    assert_all_saw_the_new_file(&rig);
}

#[test]
fn a_result_that_receipts_bring_back_brings_the_list_of_its_files() {
    let mut rig = rig_with_old_file();
    rig.fleet.back_up(KEEPER, "old");
    let worker = rig.worker("one", HOLD);
    rig.fleet.bench.write("gate", "");
    let sweep = rig.submit("sweep", "sweep s.yaml --store store --rerun-percent 0 --seeds 1..2");
    eventually("a run is held", || rig.fleet.bench.path("held").exists());
    // The worker has read the layers, and loses its receipts for them.
    eventually("they are deleted", || fs::remove_dir_all(rig.receipts("one")).is_ok());
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    end(sweep).expect(0);
    hear(&worker, r#""finished""#);
    drop(worker);

    rig.fleet.restore(KEEPER, "old");
    go_on_with_new_file(&mut rig, &["sweep"]);
    end(rig.sweep("1")).expect(0);
    let worker = rig.worker("one", "");
    hear(&worker, "gone back");
    end(rig.sweep("1..2")).expect(1).says("SPLIT");
}
