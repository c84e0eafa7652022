//! Whether a seed is to blame for giving no result, or the workers that had it.

use std::fs;

use rustix::process::Signal;
use tidelock_tests::fleet::OWNER;
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{binary, eventually};

use crate::rig::{HOLD, KILL_WORKER, Rig, SWEEP, end, hear, log};

#[test]
fn a_machine_that_is_sick_in_an_unknown_way_sets_no_seed_aside_for_good() {
    let rig = Rig::start();
    let sick = rig.worker("sick", "kill -KILL $$");
    end(rig.sweep("1..3")).expect(4);
    drop(sick);
    let _worker = rig.worker("well", "");
    end(rig.sweep("1..3")).expect(0).says("3 passed");
}

#[test]
fn a_machine_that_lacks_the_checkers_interpreter_gives_no_verdict_and_needs_no_retry() {
    let rig = Rig::start();
    let bare = rig.worker("bare", "env no-such-interpreter");
    end(rig.sweep("1..2")).expect(4).says("could not be started");
    drop(bare);
    // It doesn't try every seed.
    let bare = rig.worker("bare", "env no-such-interpreter");
    end(rig.sweep("1..200")).expect(4).says("can't run seeds on any machine");
    drop(bare);
    let _worker = rig.worker("well", "");
    end(rig.sweep("1..6")).expect(0).says("6 passed");
}

#[test]
fn a_detached_sweep_whose_only_worker_is_unfit_is_finished_by_one_that_comes_later() {
    let rig = Rig::start();
    let bare = rig.worker("bare", "exit 127");
    end(rig.sweep("1..2 --detach")).expect(0);
    hear(&bare, "set aside");
    let _worker = rig.worker("well", "");
    eventually("both results", || rig.finished() == 2);
}

#[test]
fn a_sick_worker_leaves_its_seeds_to_one_that_is_busy() {
    let rig = Rig::start();
    rig.fleet.bench.write("gate", "");
    let (_well, mut sweep) = (rig.worker("well", HOLD), rig.sweep("1..5"));
    eventually("the first worker is busy", || rig.fleet.bench.path("held").exists());
    let sick = rig.worker("sick", "kill -KILL $$");
    eventually("three failures", || log(&sick).matches("no result").count() >= 3);
    assert!(!sweep.has_ended());
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    end(sweep).expect(0).says("5 passed");
}

#[test]
fn a_seed_outlasts_any_number_of_workers_that_would_have_died_of_any_seed() {
    let rig = Rig::start();
    let sweep = rig.sweep("1..2");
    for _ in 0..7 {
        let mut worker = rig.worker("doomed", KILL_WORKER);
        eventually("its end", || worker.has_ended() || log(&worker).contains("set aside"));
    }
    let _worker = rig.worker("well", "");
    end(sweep).expect(0).says("2 passed");
}

#[test]
fn a_seed_that_takes_the_keeper_down_with_each_worker_is_set_aside() {
    let mut rig = Rig::start();
    let mut sweep = rig.sweep("1..4");
    for deaths in 0.. {
        assert!(deaths < 10, "the seed goes on killing");
        let mut worker = rig.worker("one", &format!("[ $TIDELOCK_SEED != 2 ] || {KILL_WORKER}"));
        eventually("an end", || worker.has_ended() || sweep.has_ended());
        if sweep.has_ended() {
            break;
        }
        rig.replace_keeper();
    }
    end(sweep).expect(4).says("workers died or stalled").says("3 passed");
}

/// As when spot machines are taken back, and each in the middle of the same seed.
#[test]
fn workers_that_get_sigterm_hand_their_jobs_back_and_blame_no_seed() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write("gate", "");
    // No lease ends within the test, so only a job that is handed back reaches the next worker.
    let sweep =
        rig.submit("sweep", "sweep s.yaml --lease 1h --rerun-percent 0 --store store --seeds 1..2");
    for _ in 0..8 {
        let mut worker = rig.worker("spot", HOLD);
        eventually("the seed is held", || fs::remove_file(bench.path("held")).is_ok());
        hear(&worker, r#""started""#);
        worker.process.signal(Signal::TERM).unwrap();
        let ended = end(worker).expect(0).says("handed back").says("stopped");
        assert!(!ended.stdout.contains("taking over"), "{}", ended.stdout);
    }
    let _worker = rig.worker("well", "");
    end(sweep).expect(0).says("2 passed");
}

#[test]
fn sigterm_acquits_a_seed_that_is_on_trial() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write("gate", "");
    let (sweep, hook) = (rig.sweep("1..2"), format!("[ $TIDELOCK_SEED != 2 ] || {HOLD}"));
    // Two deaths make it a suspect. A third, after the trials, makes the dispatcher count them.
    for signal in
        [Signal::KILL, Signal::KILL, Signal::TERM, Signal::TERM, Signal::TERM, Signal::KILL]
    {
        let mut worker = rig.worker("spot", &hook);
        hear(&worker, r#""purpose":"Run""#);
        worker.process.signal(signal).unwrap();
        let ended = end(worker);
        assert!(signal == Signal::KILL || ended.stdout.contains("Control"), "{ended:?}");
        rig.outlast_leases();
    }
    let worker = rig.worker("well", "");
    end(sweep).expect(0).says("2 passed");
    assert!(log(&worker).contains("Control"));
}

/// A file is in the way, which ends a job as a cleaning of the cache does.
#[test]
fn a_workers_first_error_is_not_taken_to_last() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write(".tidelock-one/contents", "");
    let worker = rig.worker("one", "");
    let sweep = rig.submit("sweep", "sweep s.yaml --lease 1h --store store --seeds 1..4");
    end(sweep).expect(4).says("a worker says");
    assert!(log(&worker).matches("putting the job back").count() > 1);
}

/// Each machine lives long enough for a control run or for the seed, and not for both.
#[test]
fn a_seed_needs_no_machine_that_lives_longer_than_the_seed_takes() {
    eventually("a worker gets a control at its turn", outlives_mortal_workers);
}

/// Returns false if the third worker is spared its control, as it is after a lapsed lease, and so finishes the seed.
fn outlives_mortal_workers() -> bool {
    let rig = Rig::start();
    let mut sweep = rig.sweep("1..2");
    // That is the second, unless a lease or the keeper's seat has lapsed on a busy machine.
    eventually("a worker dies that has taken the seed over with no control", || {
        let mut worker = rig.worker("brief", KILL_WORKER);
        eventually("its end", || worker.has_ended());
        rig.outlast_leases();
        log(&worker).contains("taking over") && !log(&worker).contains("Control")
    });
    let hook = format!(
        "[ $TIDELOCK_SEED = 1 ] && touch $BENCH/tired-$NUMBER || [ ! -e $BENCH/tired-$NUMBER ] || {KILL_WORKER}"
    );
    let mut tired = rig.worker("mortal", &format!("NUMBER=1; {hook}"));
    eventually("an end", || tired.has_ended() || sweep.has_ended());
    if !log(&tired).contains("Control") {
        if sweep.has_ended() {
            end(sweep).expect(0).says("2 passed");
        }
        return false;
    }
    assert!(tired.has_ended());
    rig.outlast_leases();
    let mut in_control = rig.worker("mortal", KILL_WORKER);
    eventually("its end", || in_control.has_ended());
    assert!(log(&in_control).contains("Control") && !sweep.has_ended());
    rig.outlast_leases();
    let last = rig.worker("mortal", &format!("NUMBER=2; {hook}"));
    end(sweep).expect(0).says("2 passed");
    assert!(!log(&last).contains("Control"));
    true
}

#[test]
fn a_detached_sweep_runs_its_first_seed_and_its_first_failure_twice() {
    let rig = Rig::start();
    end(rig.submit("sweep", "sweep s.yaml --lease 1s --store store --seeds 3..9 --detach"))
        .expect(0);
    let _worker = rig.worker("one", "[ $TIDELOCK_SEED -lt 6 ]");
    eventually("both second runs", || {
        let results = by_seed(&rig.fleet.as_reader("results store --json"));
        let confirmed = results.iter().filter(|(_, line)| line["confirmed"] == true);
        results.len() == 7 && confirmed.map(|(&seed, _)| seed).eq([3, 6])
    });
}

#[test]
fn a_first_seed_that_a_sick_submitter_has_failed_passes_on_a_sound_worker() {
    let rig = Rig::start();
    let _worker = rig.worker("well", "");
    let sweep = format!("{} {SWEEP} 1..3 --fleet {OWNER}", binary("tidelock").display());
    end(rig.spawn_as("sweep", &sweep, "echo no module; false")).expect(0).says("3 passed");
}
