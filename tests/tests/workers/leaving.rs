//! Workers that drain or leave when idle, and orders that end with their submitters.

use std::fs;

use tidelock_tests::eventually;
use tidelock_tests::fleet::Node;

use crate::rig::{Client, HOLD, Rig, end, hear, log};

/// Returns a worker with these `options` that is held in the run of seed 2, of 3.
fn held_worker(rig: &Rig, options: &str) -> Client {
    let bench = &rig.fleet.bench;
    bench.write("gate", "");
    fs::remove_file(bench.path("held")).ok();
    end(rig.sweep("1..3 --detach")).expect(0);
    let worker = rig.worker_with("one", &format!("--allow-checkers {options}"), HOLD);
    eventually("a run is held", || bench.path("held").exists());
    worker
}

#[test]
fn a_worker_that_drains_stores_its_run_and_takes_no_other() {
    let rig = Rig::start();
    let mut worker = held_worker(&rig, "--drain 1h");
    worker.process.terminate().unwrap();
    eventually("it drains", || rig.fleet.status().stdout.contains("1 draining"));
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    let ended = end(worker).expect(0);
    assert_eq!((rig.finished(), ended.stdout.matches(r#""started""#).count()), (2, 1));
}

#[test]
fn a_drain_ends_with_its_time_or_with_a_second_signal() {
    let rig = Rig::start();
    for (drain, signals_again) in [("1s", false), ("1h", true)] {
        let mut worker = held_worker(&rig, &format!("--drain {drain}"));
        worker.process.terminate().unwrap();
        hear(&worker, "draining");
        if signals_again {
            worker.process.terminate().unwrap();
        }
        end(worker).expect(0).says("handed back");
    }
    assert_eq!(rig.finished(), 1);
}

#[test]
fn a_worker_exits_when_it_is_idle_but_not_during_a_run() {
    let mut rig = Rig::start();
    let mut worker = held_worker(&rig, "--exit-when-idle 5s");
    // This one may not run the sweep, and has begun later.
    end(rig.worker_with("unfit", "--exit-when-idle 6s", "")).expect(0).says("for lack of jobs");
    assert!(!worker.has_ended());
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    end(worker).expect(0).says("for lack of jobs");
    assert_eq!(rig.finished(), 3);

    rig.fleet.kill(Node::Keeper(0));
    end(rig.worker_with("lonely", "--exit-when-idle 1s", "")).expect(4).says("no keeper answers");
    end(rig.worker_with("hasty", "--exit-when-idle 0s", "")).expect(2).says("1s or more");
}

#[test]
fn an_order_that_ends_with_its_submitter_is_dropped_and_placed_again_if_that_lives() {
    let rig = Rig::start();
    rig.fleet.bench.write("gate", "");
    let worker = rig.worker("one", HOLD);
    let mut sweep = rig.sweep("1..4 --end-with-submitter --priority -3");
    let has_order = || rig.fleet.status().expect(0).stdout.contains("priority -3");
    eventually("it has a job", || rig.fleet.bench.path("held").exists());
    assert!(has_order());
    sweep.process.pause().unwrap();
    hear(&worker, "called off");
    assert!(!has_order());
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    sweep.process.resume().unwrap();
    end(sweep).expect(0).says("4 passed");
    assert_eq!(log(&worker).matches(r#""finished""#).count(), 3);
    end(rig.sweep("1..9 --end-with-submitter --detach")).expect(2).says("cannot be used with");
}
