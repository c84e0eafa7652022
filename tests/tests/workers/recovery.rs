//! No mishap of a submitter or of the ledger leaves a sweep waiting for good.

use std::fs;

use rustix::process::Signal;
use tidelock_tests::fleet::{Node, OWNER};
use tidelock_tests::sweeps::make_another_build;
use tidelock_tests::{Bench, binary, eventually};

use crate::rig::*;

const KEEPER: Node = Node::Keeper(0);

#[test]
fn a_submitter_whose_order_has_gone_back_with_no_receipt_says_so() {
    let mut rig = Rig::start();
    end(rig.sweep("1")).expect(0);
    rig.fleet.back_up(KEEPER, "old");
    let sweep = rig.sweep("1..5");
    hear(&sweep, "the fleet has no worker");
    rig.fleet.restore(KEEPER, "old");
    fs::remove_dir_all(rig.receipts("sweep")).unwrap();
    rig.replace_keeper();
    end(sweep).expect(4).says("ledger has gone back");
    let _worker = rig.worker("worker", "");
    end(rig.sweep("1..5")).expect(0).says("5 passed");
}

#[test]
fn so_does_one_whose_results_go_back_after_the_last_has_come() {
    let mut rig = Rig::start();
    end(rig.sweep("1")).expect(0);
    rig.fleet.back_up(KEEPER, "old");
    let mut sweep = rig.sweep("2");
    hear(&sweep, "the fleet has no worker");
    sweep.process.signal(Signal::STOP).unwrap();
    let worker = rig.worker("worker", "");
    hear(&worker, r#""finished""#);
    drop(worker);
    // Silent shelves hold it between its last result and its verdict.
    [0, 1].into_iter().for_each(|shelf| rig.fleet.kill(Node::Shelf(shelf)));
    rig.replace_keeper();
    sweep.process.signal(Signal::CONT).unwrap();
    hear(&sweep, "no shelf shows");
    rig.fleet.restore(KEEPER, "old");
    fs::remove_dir_all(rig.receipts("sweep")).unwrap();
    rig.replace_keeper();
    [0, 1].into_iter().for_each(|shelf| rig.fleet.start(Node::Shelf(shelf)));
    end(sweep).expect(4).says("ledger has gone back");
}

#[test]
fn a_result_that_is_given_up_does_not_end_a_sweep_of_other_seeds() {
    const SCENARIO: &str = "general: {stop_time: 1 s}
checks: [{assertions: antithesis}]
hosts: {a: {processes: [{path: /usr/bin/perl, args: /scenario/large.pl}]}}";
    const LARGE: &str = r#"open F, ">>$ENV{ANTITHESIS_OUTPUT_DIR}/sdk.jsonl";
printf F qq({"antithesis_assert":{"hit":true,"must_hit":true,"assert_type":"always","message":"%s","condition":true,"location":{}}}\n), "$_ " . "x" x 70 for 1..2000;"#;
    let bench = Bench::default();
    fs::write(bench.path("s.yaml"), SCENARIO).unwrap();
    fs::write(bench.path("large.pl"), LARGE).unwrap();
    let rig = Rig::with(bench);
    end(rig.sweep("1")).expect(0);
    // It can keep no receipts, which would bring the result back.
    fs::write(rig.receipts("other"), "").unwrap();
    let other = rig.submit("other", &format!("{SWEEP} 2"));
    hear(&other, "the fleet has no worker");
    for input in fs::read_dir(rig.fleet.local.disk(KEEPER).join("inputs")).unwrap() {
        let input = input.unwrap().path();
        if fs::read(&input).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains("1999 xxx"))
        {
            fs::remove_file(input).unwrap();
        }
    }
    let copies = [0, 1].into_iter().flat_map(|shelf| rig.fleet.copies(shelf));
    copies.for_each(|copy| _ = fs::remove_file(copy));
    end(rig.submit("verify", &format!("{SWEEP} 2 --verify --detach")))
        .expect(0)
        .says("repairing the ledger");
    let _worker = rig.worker("worker", "");
    end(other).expect(0).says("1 passed");
}

#[test]
fn a_first_run_is_made_again_though_its_submitter_never_got_to_its_order() {
    for command in [&format!("{SWEEP} 1..3"), "hunt s.yaml --store store"] {
        let mut rig = Rig::start();
        // The submitter can't read its own binary to upload it, which it does between the two.
        let program = binary("tidelock").display().to_string();
        let strace =
            "strace -fqq -bexecve -o/dev/null -P/proc/self/exe -eopenat --inject=openat:error=EIO";
        end(rig.spawn_as("cut", &format!("{strace} {program} {command} --fleet {OWNER}"), ""))
            .expect(4);
        assert_eq!(rig.finished(), 1);
        for shelf in [0, 1].map(Node::Shelf) {
            rig.fleet.wipe(shelf);
        }
        [0, 1].into_iter().for_each(|shelf| rig.fleet.start(Node::Shelf(shelf)));
        let _worker = rig.worker("worker", "");
        eventually("it is stored again", || !rig.fleet.copies(0).is_empty());
        rig.fleet.wait_until_whole();
    }
}

#[test]
fn fetch_calls_a_run_lost_if_no_copy_is_left() {
    let rig = Rig::start();
    end(rig.sweep("1")).expect(0);
    // The audit may copy the last one before that is removed too.
    eventually("the run is lost", || {
        [0, 1]
            .into_iter()
            .flat_map(|shelf| rig.fleet.copies(shelf))
            .for_each(|copy| _ = fs::remove_file(copy));
        fs::remove_dir_all(rig.fleet.bench.path("run")).ok();
        let fetched = rig.fleet.as_reader("fetch store --seed 1 --out run");
        fetched.code != Some(0) && fetched.says("seed 1 is lost").code == Some(4)
    });
}

#[test]
fn a_build_that_the_keepers_have_lost_is_missed_and_uploaded_again() {
    let rig = Rig::start();
    let hash = make_another_build(&rig.fleet.bench);
    let sweep = rig.spawn_as("sweep", &format!("./other {SWEEP} 1..3 --fleet {OWNER}"), "");
    hear(&sweep, "the fleet has no worker");
    fs::remove_file(rig.fleet.local.disk(KEEPER).join(format!("inputs/{hash}"))).unwrap();
    eventually("it is missed", || rig.fleet.status().stdout.contains("lacks inputs"));
    let _worker = rig.worker_with("worker", "--allow-checkers --allow-any-build", "");
    end(sweep).expect(0).says("3 passed");
}

#[test]
fn collect_unpacks_no_run_to_free_a_lost_copy_that_has_been_replaced() {
    let mut rig = Rig::start();
    end(rig.sweep("1")).expect(0);
    rig.fleet.wipe(Node::Shelf(0));
    rig.fleet.start(Node::Shelf(0));
    rig.fleet.wait_until_whole();
    let collect = format!(
        "env TMPDIR=/dev/null {} collect store --fleet {OWNER}",
        binary("tidelock").display()
    );
    end(rig.spawn_as("collect", &collect, "")).expect(0).says("delete 1 ");
}
