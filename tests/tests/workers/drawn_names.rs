//! Guests that create files with random names, in folders of the submitter's machine.

use std::fs;

use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs};
use tidelock_tests::{Bench, eventually};

use crate::rig::{Rig, end, log};

const PRIVATE_NAME: &str = "plans-for-the-merger.txt";
/// It has the form of the names that guests draw.
const LEFTOVER_NAME: &str = "state.backup";

/// One host runs `script`, in which `/scenario/data` is a folder with some files.
fn rig(script: &str) -> Rig {
    let bench = Bench::default();
    fs::create_dir(bench.path("data")).unwrap();
    for name in [PRIVATE_NAME, LEFTOVER_NAME] {
        bench.write(&format!("data/{name}"), "private");
    }
    bench.write("script", script);
    bench.write(
        "s.yaml",
        "general: { stop_time: 60 s }\n\
         hosts: { a: { processes: [{ path: /bin/sh, args: -e /scenario/script }] } }",
    );
    Rig::with(bench)
}

fn assert_like_plain_runs(rig: &Rig) {
    let results = by_seed(&rig.fleet.as_reader("results store --json"));
    compare_with_plain_runs(&rig.fleet.bench, "s.yaml", &results);
}

#[test]
fn workers_finish_a_detached_sweep_and_learn_no_name_in_the_folder() {
    let rig = rig("cd /scenario/data; mv $(mktemp state.XXXXXX) state; mktemp -d -p /var/log\n\
                   mktemp XXXXXXXX.part; touch $(cat /proc/sys/kernel/random/uuid)");
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..12 --detach")).expect(0);
    eventually("all are finished", || rig.finished() == 12);
    assert_like_plain_runs(&rig);
    rig.fleet.as_reader("verify store").expect(0);
    let keeper = rig.fleet.local.disk(tidelock_tests::fleet::Node::Keeper(0));
    let inputs = rig.fleet.bench.files(&keeper.join("inputs").to_string_lossy());
    for file in inputs.into_iter().chain([keeper.join("journal")]) {
        let bytes = fs::read(file).unwrap();
        for name in [PRIVATE_NAME, LEFTOVER_NAME] {
            assert!(!String::from_utf8_lossy(&bytes).contains(name), "{name}");
        }
    }

    // Another machine can tell that it has the same files, whatever else it has there.
    fs::remove_dir_all(rig.fleet.bench.path(Bench::CACHE)).unwrap();
    rig.fleet.bench.write("data/notes.txt", "");
    end(rig.sweep("1..14 --detach")).expect(0);
    eventually("the new seeds are finished", || rig.finished() == 14);
}

#[test]
fn the_second_run_is_of_another_seed_though_the_first_is_due_for_a_rerun() {
    let rig = rig("mktemp /scenario/data/state.XXXXXX");
    end(rig.submit("sweep", "sweep s.yaml --lease 1s --store store --seeds 1..6 --detach"))
        .expect(0);
    let _worker = rig.worker("one", "");
    eventually("none is pending", || {
        !rig.fleet.as_reader("results store --all").stdout.contains("pending")
    });
    assert_eq!(rig.finished(), 6);
}

#[test]
fn an_attached_submitter_makes_only_one_more_run() {
    let rig = rig("mktemp /scenario/data/state.XXXXXX");
    let _worker = rig.worker("one", "");
    let mut sweep = rig.sweep("1..12");
    eventually("it ends", || sweep.has_ended());
    assert_eq!(log(&sweep).matches("running it here").count(), 1);
    end(sweep).expect(0);
    assert_like_plain_runs(&rig);
}

/// Seeds after the second are likely to be the first that read the file, if it is there.
#[test]
fn a_real_file_with_such_a_name_is_never_taken_for_missing() {
    let rig = rig("cd /scenario/data; mktemp state.XXXXXX\n\
                   if [ $(od -An -N1 -tu1 /dev/urandom) -lt 64 ]; then cat state.backup state.new || :; fi");
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..16")).expect(0);
    assert_like_plain_runs(&rig);

    rig.fleet.bench.write("data/state.new", "some seeds have missed it");
    end(rig.sweep("1..20")).expect(2).says("/scenario/data/state.");
}

/// Gives the folder the name that `seed` draws first, and prints.
fn add_file_named_by(rig: &Rig, seed: u64) {
    let bench = &rig.fleet.bench;
    bench.tidelock(&format!("run s.yaml --seed {seed} --out .tidelock-run")).expect(0);
    let files = bench.files(".tidelock-run/hosts").into_iter();
    let name: String = files.map(|file| fs::read_to_string(file).unwrap()).collect();
    bench.write(&format!("data/{}", name.trim()), "");
}

#[test]
fn a_new_file_of_that_pattern_stops_no_sweep_and_is_shown_to_the_first_seed_that_asks() {
    let rig = rig("cd /scenario/data; mktemp state.XXXXXX");
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    add_file_named_by(&rig, 7);
    fs::remove_file(rig.fleet.bench.path(format!("data/{LEFTOVER_NAME}"))).unwrap();
    end(rig.sweep("1..7 --detach")).expect(0).says("reading 4 runs");
    eventually("seed 7 waits", || {
        rig.finished() == 6 && rig.fleet.as_reader("results store").stdout.contains("waiting")
    });
    assert!(!end(rig.sweep("1..9")).expect(0).stdout.contains("reading"));
    fs::remove_dir_all(rig.fleet.bench.path(Bench::CACHE)).unwrap();
    end(rig.sweep("1..10")).expect(0);
    assert_like_plain_runs(&rig);
    rig.fleet.as_reader("verify store").expect(0);
}

#[test]
fn a_new_file_that_only_a_workers_run_has_missed_stops_the_sweep_each_time() {
    let rig = rig("cd /scenario/data; mktemp state.XXXXXX");
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..5")).expect(0);
    add_file_named_by(&rig, 5);
    for seeds in ["1..6", "6..7 --detach"] {
        end(rig.sweep(seeds)).expect(2).says("seed 5 has missed /scenario/data/state.");
    }
}
