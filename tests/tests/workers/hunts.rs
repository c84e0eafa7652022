//! A hunt whose workers go on while its submitter is away.

use std::fs;

use tidelock_tests::eventually;
use tidelock_tests::sweeps::{by_seed, hooked_bench};

use crate::rig::{HOLD, Rig, end, hear, log, worker_command};

/// It fails for one random number. It then reads a file that no pass does, for which a worker must wait.
const SCRIPT: &str = "drawn=$(od -An -N4 -tx4 /dev/urandom); echo $drawn; read bad < /scenario/bad
[ $drawn != $bad ] || { read pin < /scenario/pin; exit 7; }";

#[test]
fn a_seed_that_came_to_wait_meanwhile_is_seen_through_whatever_the_budget() {
    for (planted, budget) in
        [(3, "--core-time 1us"), (6, "--runs 1 --allow-files"), (7, "--runs 8")]
    {
        let bench = hooked_bench("/bin/sh", "/scenario/app");
        [("app", SCRIPT), ("bad", "00000000\n"), ("pin", "7\n")]
            .iter()
            .for_each(|(name, text)| bench.write(name, text));
        bench.tidelock(&format!("run s.yaml --chaos --seed {planted} --out probe")).expect(0);
        let output = bench
            .files("probe/hosts")
            .into_iter()
            .find(|file| file.extension().is_some_and(|ending| ending == "stdout"));
        bench.write("bad", fs::read(output.unwrap()).unwrap());
        bench.write("gate", "");

        let rig = Rig::with(bench);
        let _worker = rig.worker("one", HOLD);
        let first = rig.submit("hunt", "hunt s.yaml --store store --jobs 8 --runs 8");
        eventually("the second seed is held", || rig.fleet.bench.path("held").exists());
        drop(first);
        fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
        let waits = || rig.fleet.as_reader("results store").stdout.contains("waiting");
        eventually("the planted seed waits", waits);
        // A seed beyond `--runs` may be shown no file, so it can only be named.
        let short = end(rig.submit("hunt", "hunt s.yaml --store store --runs 1"));
        short.expect(4).says(&format!("run {planted} waiting"));
        let ended =
            end(rig.submit("hunt", &format!("hunt s.yaml --store store --jobs 1 {budget}")));
        // With no core time left, it may only be able to name the seed.
        let is_named = ended.code == Some(4) && ended.stdout.contains("the core time is used up");
        assert!(ended.code == Some(1) || is_named, "{budget}: {}", ended.stdout);
    }
}

/// Only the first seed, which the submitter makes, ever ends.
const SPIN: &str = "while kill -0 $PPID; do :; done | cat";

#[test]
fn a_seed_that_spins_on_a_worker_uses_up_the_core_time_and_stays_owed() {
    let rig = Rig::start();
    let worker = rig.worker("one", SPIN);
    let hunt = || end(rig.submit("hunt", "hunt s.yaml --store store --runs 2 --core-time 5s"));
    hunt().expect(4).says("the core time is used up").says("unfinished");
    hear(&worker, "called off");
    drop(worker);
    let _worker = rig.worker("two", "[ $TIDELOCK_SEED = 1 ]");
    hunt().expect(1);
}

#[test]
fn a_hunt_whose_run_waits_is_not_charged_for_its_workers_other_jobs() {
    let rig = Rig::start();
    let hook = "case $TIDELOCK_SEED in
        2) touch $BENCH/held; until [ -e $BENCH/.tidelock-burnt ]; do sleep 1; done;;
        101) (ulimit -t 12; while :; do :; done); sleep 3; touch $BENCH/.tidelock-burnt;;
    esac";
    let words = worker_command("one").replace("--jobs 1", "--jobs 2 --allow-checkers");
    let _worker = rig.spawn_as("one", &words, hook);
    let hunt = rig.submit("hunt", "hunt s.yaml --store hunt --runs 2 --core-time 2s");
    eventually("the second seed waits", || rig.fleet.bench.path("held").exists());
    end(rig.sweep("100..101 --detach")).expect(0);
    end(hunt).expect(0);
}

#[test]
fn a_seed_that_spins_leaves_its_worker_once_its_sweep_is_cancelled() {
    let rig = Rig::start();
    let worker = rig.worker("one", &format!("[ $TIDELOCK_SEED != 2 ] || {SPIN}"));
    end(rig.sweep("1..2 --detach")).expect(0);
    hear(&worker, r#""started""#);
    rig.fleet.as_owner("sweep --store store --cancel").expect(0);
    end(rig.sweep("3..4")).expect(0);
}

#[test]
fn a_fleets_stores_are_compared_and_searched_by_their_names() {
    let rig = Rig::start();
    rig.fleet
        .bench
        .write("bad.yaml", tidelock_tests::alone("sh", "-c 'echo fatal: no quorum; exit 1'"));
    let _worker = rig.spawn_as("one", &worker_command("one"), "true");
    let monday =
        rig.submit("monday", "hunt bad.yaml --store monday --runs 2 --keep-going --shrink 50%");
    end(monday).expect(1).says("shrunk: ");
    let tuesday =
        rig.submit("tuesday", "hunt bad.yaml --store tuesday --runs 2 --seed 1 --known monday");
    end(tuesday).expect(0).says("0 new, 1 ongoing");
    let listed = rig.fleet.as_reader("results tuesday --failures --known monday").expect(0);
    listed.says("ongoing: ").says("last lines:").says("host: fatal: no quorum");
    rig.fleet
        .as_reader("trace output tuesday --grep quorum")
        .expect(0)
        .says("found in 2 of 2 failed runs");
}

#[test]
fn a_hunt_from_a_small_machine_has_every_idle_worker_busy_before_a_second_run_ends() {
    let rig = Rig::start();
    rig.fleet.bench.write("gate", "");
    fs::create_dir(rig.fleet.bench.path(".tidelock-begun")).unwrap();
    let hook = format!("touch $BENCH/.tidelock-begun/$TIDELOCK_SEED; {HOLD}");
    let worker = |name: &str| {
        let words = worker_command(name).replace("--jobs 1", "--jobs 3 --allow-checkers");
        rig.spawn_as(name, &words, &hook)
    };
    let _workers = ["one", "two", "three", "four"].map(worker);
    eventually("all have called", || rig.fleet.status().stdout.contains("4 workers"));
    let _hunt = rig.submit("hunt", "hunt s.yaml --store store --jobs 1 --core-time 9h");
    // Racers of the held jobs could fill the slots too, but with the same seeds.
    let begun = || fs::read_dir(rig.fleet.bench.path(".tidelock-begun")).unwrap().count();
    eventually("every slot has a seed of its own", || begun() == 12);
}

/// Unless it draws the number in `first`, it computes for seconds, and then reads a file for which a worker must wait.
const DEAR_WAIT: &str = "import os
drawn, first = os.urandom(4).hex(), open('/scenario/first').read().strip()
print(drawn)
if first not in ('', drawn):
    for _ in range(40):
        print(sum(range(10 ** 7)), flush=True)
    open('/scenario/late')";

#[test]
fn a_hunt_is_not_charged_for_a_run_of_another_sweep_that_left_no_result() {
    let bench = hooked_bench("/bin/echo", "hello");
    bench.write("dear.yaml", tidelock_tests::alone("/usr/bin/python3", "/scenario/app.py"));
    for (name, text) in [("app.py", DEAR_WAIT), ("first", "\n"), ("late", "")] {
        bench.write(name, text);
    }
    bench.tidelock("run dear.yaml --seed 1 --out probe").expect(0);
    bench.write("first", bench.output("probe", "host", "stdout"));
    let rig = Rig::with(bench);
    let _worker = rig.worker("one", "");
    let dear = "sweep dear.yaml --store dear --seeds 1..2 --rerun-percent 0 --detach";
    end(rig.submit("dear", dear)).expect(0);
    eventually("its seed waits", || rig.fleet.as_reader("results dear").stdout.contains("waiting"));
    end(rig.submit("hunt", "hunt s.yaml --store hunt --runs 2 --rerun-percent 0")).expect(0);
    let second = &by_seed(&rig.fleet.as_reader("results hunt --json"))[&2];
    assert!(second["cpu_s"].as_f64().unwrap() < 1.5, "{second}");
}

#[test]
fn a_comparison_takes_no_run_from_a_worker_that_is_well() {
    let bench = hooked_bench("/bin/echo", "'word {rounds}'");
    let measures = "parameters: { rounds: 1 }\nmeasures: { word: { value: 'word (\\d+)' } }\n";
    bench.write("s.yaml", measures.to_owned() + &fs::read_to_string(bench.path("s.yaml")).unwrap());
    let rig = Rig::with(bench);
    let workers = ["one", "two", "three"].map(|name| rig.worker(name, "sleep 1"));
    let compare = "compare s.yaml --set rounds=1,2 --seeds 1..6 --store store --end-with-submitter";
    end(rig.submit("compare", compare)).expect(0);
    assert!(workers.iter().all(|worker| !log(worker).contains("taking over")));
}
