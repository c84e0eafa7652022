//! Workers that are sick, stale or killed, and users who share them, with a real keeper and shelves.

mod blame;
mod certificates;
mod drawn_names;
mod health;
mod hunts;
mod leaving;
mod neighbours;
mod recovery;
mod reruns;
mod rig;
mod rollbacks;
mod stale;
mod status;
mod team;
mod trial;

use std::fs;
use std::net::TcpStream;
use std::process::Command;

use rustix::process::Signal;
use tidelock_inputs::Hash;
use tidelock_tests::fleet::{Node, READER};
use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, eventually, execute};

use crate::rig::{HOLD, KILL_WORKER, Rig, SWEEP, end, hear, log};

const METRICS_PORT: u16 = 14334;

fn flip_a_bit(path: &std::path::Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_rotten_trace_is_made_again_by_a_worker() {
    let rig = Rig::start();
    let worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    (0..2).flat_map(|shelf| rig.fleet.copies(shelf)).for_each(|copy| flip_a_bit(&copy));
    let before = log(&worker).matches(r#""finished""#).count();
    end(rig.sweep("1..4 --verify")).expect(0).says("4 passed");
    assert!(log(&worker).matches(r#""started""#).count() > before);
    rig.fleet.as_reader("fetch store --seed 3 --out run").expect(0);
}

#[test]
fn workers_screen_seeds_and_later_finish_them() {
    let rig = Rig::start();
    let worker = rig.worker("one", "");
    end(rig.sweep("1..6 --screen")).expect(0).says("6 screened");
    assert!(log(&worker).contains(r#""screened""#) && !log(&worker).contains(r#""digest""#));
    assert!((0..2).all(|shelf| rig.fleet.copies(shelf).is_empty()));
    end(rig.sweep("1..6")).expect(0).says("6 passed");
}

#[test]
fn a_screen_that_disagrees_on_a_worker_has_all_screened_passes_made_again() {
    let bench = Bench::with_program("compiler");
    bench.write("s.yaml", tidelock_tests::alone("./compiler", "may-fail-exactly"));
    bench.tidelock("sweep s.yaml --seeds 2..25 --store .tidelock-exact").expect(1);
    let failed = |results| {
        let lines = by_seed(&results).into_iter().filter(|(_, line)| line["outcome"] == "failed");
        Vec::from_iter(lines.map(|(seed, line)| (seed, line["digest"].clone())))
    };
    let exact = failed(bench.tidelock("results .tidelock-exact --json"));
    let rig = Rig::with(bench);
    let _workers = ["one", "two"].map(|name| rig.worker(name, ""));
    end(rig.submit("sweep", "sweep s.yaml --store store --seeds 2..25 --screen --rerun-percent 50")).expect(1);
    assert_eq!(failed(rig.fleet.as_reader("results store --json")), exact);
}

#[test]
fn a_screen_that_disagrees_needs_no_submitter_to_end_the_screening() {
    if !fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault") {
        return eprintln!("this processor runs no code in place");
    }
    let bench = Bench::with_program("compiler");
    bench.write("s.yaml", tidelock_tests::alone("./compiler", "may-fail-exactly"));
    bench.tidelock("sweep s.yaml --seeds 2..25 --store .tidelock-exact").expect(1);
    let failed = |results| {
        let lines = by_seed(&results).into_values().filter(|line| line["outcome"] == "failed");
        Vec::from_iter(lines.map(|line| line["digest"].clone()))
    };
    let exact = failed(bench.tidelock("results .tidelock-exact --json"));
    let rig = Rig::with(bench);
    let _worker = rig.worker("one", "");
    let sweep = "sweep s.yaml --store store --screen --detach --seeds";
    end(rig.submit("sweep", &format!("{sweep} 2..25 --rerun-percent 0"))).expect(0);
    eventually("all are screened", || {
        rig.fleet.as_reader("results store").stderr.contains("24 screened")
    });
    end(rig.submit("sweep", &format!("{sweep} 26..40 --rerun-percent 100"))).expect(0);
    eventually("the screened seeds that fail are found", || {
        failed(rig.fleet.as_reader("results store --json")).starts_with(&exact)
    });
}

#[test]
fn a_screens_failure_outlasts_a_worker_that_is_killed_during_the_exact_run() {
    if !fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault") {
        return eprintln!("this processor runs no code in place");
    }
    let bench = hooked_bench("./compiler", "fail-in-place");
    fs::copy(Bench::with_program("compiler").path("compiler"), bench.path("compiler")).unwrap();
    let rig = Rig::with(bench);
    // The first seed is the submitter's, and this makes it an exact run.
    end(rig.sweep("1")).expect(0);
    let mut doomed = rig.worker("one", &format!(r#"mkdir "$BENCH/screened" || {KILL_WORKER}"#));
    let sweep = rig.sweep("2 --screen");
    eventually("the worker is killed", || doomed.has_ended());
    // The next screen need not fail again, since it sees the real processor.
    rig.fleet.as_reader("results store").says("unconfirmed: only the screen of seed 2 had");
    let _heir = rig.worker("two", "");
    end(sweep).expect(1).says("unconfirmed: host/compiler: exited with 4");
}

#[test]
fn a_sweep_does_not_detach_before_it_knows_that_the_files_are_its_own() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    let sweep = |arguments| {
        fs::remove_dir_all(rig.fleet.bench.path(Bench::CACHE)).ok();
        end(rig.sweep(arguments))
    };
    rig.fleet.bench.write("conf", "old");
    sweep("1 --detach").expect(0);
    sweep("1..2 --detach").expect(0);
    rig.fleet.bench.write("conf", "new");
    sweep("1..3 --detach").expect(2).says("/scenario/conf was");
    // It is the same if the run that first read the file is not among the seeds.
    sweep("2..3 --detach").expect(2).says("/scenario/conf was");
}

#[test]
fn nor_while_the_store_has_a_file_of_which_no_run_here_says_anything() {
    let script = "-c 'cat /scenario/data/$(od -An -N4 -tx4 /dev/urandom | tr -d \" \"); true'";
    let rig = Rig::with(hooked_bench("/bin/sh", script));
    rig.fleet.bench.write("data/other", "");
    end(rig.sweep("1 --detach")).expect(0);
    fs::remove_dir_all(rig.fleet.bench.path(Bench::CACHE)).unwrap();
    end(rig.sweep("2..3 --detach")).expect(2).says("leave out --detach");
}

#[test]
fn a_cache_that_is_cleaned_is_filled_again() {
    let rig = Rig::start();
    // The run's process has the files in memory, so it must go too.
    let clean = r#"mkdir "$BENCH/once" && rm -r "$BENCH"/.tidelock-one && kill -KILL $PPID; true"#;
    let _worker = rig.worker("one", clean);
    end(rig.sweep("1..4")).expect(0).says("4 passed");
}

#[test]
fn a_damaged_input_that_workers_need_ends_the_sweep_by_its_name() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    rig.fleet.bench.write("conf", "the one file");
    end(rig.sweep("1")).expect(0);
    let hash = Hash::of(b"the one file").to_string();
    let files = rig.fleet.bench.files(&rig.fleet.local.disk(Node::Keeper(0)).to_string_lossy());
    flip_a_bit(files.iter().find(|path| path.to_string_lossy().contains(&hash[2..])).unwrap());
    let _worker = rig.worker("one", "");
    // A keeper takes a damaged copy for a missing one, which a submitter with the scenario would supply.
    let resumed = rig.fleet.as_owner("sweep --store store --seeds 1..2 --allow-checkers");
    resumed.expect(4).says(&hash).says("--verify");
    end(rig.sweep("1..2 --verify")).expect(0);
}

#[test]
fn a_submitter_restores_an_input_that_it_misses_itself() {
    let script =
        "-c 'cd /scenario; cat conf data/$(od -An -N4 -tx4 /dev/urandom | tr -d \" \"); true'";
    let rig = Rig::with(hooked_bench("/bin/sh", script));
    rig.fleet.bench.write("conf", "the common file");
    rig.fleet.bench.write("data/other", "");
    let mut sweep = rig.sweep("1..2");
    hear(&sweep, "no worker");
    sweep.process.signal(Signal::STOP).unwrap();
    let _worker = rig.worker("one", "");
    eventually("a seed waits", || {
        let results = rig.fleet.as_reader("results store");
        (results.stdout + &results.stderr).contains("waiting")
    });
    let input = format!("inputs/{}", Hash::of(b"the common file"));
    fs::remove_file(rig.fleet.local.disk(Node::Keeper(0)).join(input)).unwrap();
    sweep.process.signal(Signal::CONT).unwrap();
    end(sweep).expect(0).says("repairing the input").says("2 passed");
}

#[test]
fn a_worker_gives_a_store_no_file_that_it_has_from_another() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/key"));
    rig.fleet.bench.write("key", "secret");
    let worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    drop(worker);
    // Now it is like somebody else's store, which knows only the hash.
    let hash = Hash::of(b"secret").to_string();
    let input = rig.fleet.local.disk(Node::Keeper(0)).join("inputs").join(&hash);
    fs::remove_file(&input).unwrap();
    let _worker = rig.worker("one", "");
    let without_scenario = SWEEP.replace(" s.yaml", "");
    end(rig.submit("sweep", &format!("{without_scenario} 1..8"))).expect(4).says(&hash);
    assert_eq!((rig.finished(), input.exists()), (4, false));
}

#[test]
fn a_new_keeper_goes_on_with_a_detached_sweep_but_not_with_one_that_was_stopped_or_cancelled() {
    let mut rig = Rig::start();
    end(rig.sweep("1")).expect(0);
    let stopped = rig.sweep("1001..2000 --stop-at-first-failure");
    let worker = rig.worker("one", "[ $TIDELOCK_SEED = 1 ]");
    end(stopped).expect(1);
    drop(worker);
    end(rig.sweep("3001..4000 --detach")).expect(0);
    rig.fleet.as_owner("sweep --store store --cancel").expect(0);

    end(rig.sweep("2..21 --detach")).expect(0);
    rig.replace_keeper();
    rig.fleet.wait_until_whole();
    let before = rig.finished();
    let _worker = rig.worker("one", "");
    // Any order that stood would have had its share of the worker by then.
    eventually("the order is carried out, and nothing is queued", || {
        rig.fleet.as_owner("collect store").expect(0);
        let status = rig.fleet.bench.tidelock(&format!("fleet status {READER} --json")).stdout;
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        rig.finished() >= before + 20 && status["work"]["shares"] == serde_json::json!([])
    });
    let results = by_seed(&rig.fleet.as_reader("results store --json"));
    assert_eq!((results.len(), results.range(2..=21).count()), (before + 20, 20));
}

#[test]
fn a_hunt_that_ends_leaves_the_jobs_of_a_detached_sweep() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write("gate", "");
    bench.write("later-gate", "");
    end(rig.sweep("500 --chaos")).expect(0);
    // The hunt's first seed fails for the second time once the sweep has been ordered, and the sweep's new seeds are held.
    // An open gate stays open, since a checker is run again if another program has walked through its copies.
    let hold_later = HOLD.replace("gate", "later-gate");
    let hook = format!(
        "case $TIDELOCK_SEED in
            1) mkdir $BENCH/.tidelock-once || {HOLD}; false;;
            50[1-5]) {hold_later};;
        esac"
    );
    let _worker = rig.worker("one", &hook);
    let hunt = rig.submit("hunt", "hunt s.yaml --store store --jobs 1");
    eventually("the hunt's first seed is held", || bench.path("held").exists());
    end(rig.sweep("501..505 --chaos --detach")).expect(0);
    fs::remove_file(bench.path("gate")).unwrap();
    end(hunt).expect(1);
    fs::remove_file(bench.path("later-gate")).unwrap();
    let is_done =
        || by_seed(&rig.fleet.as_reader("results store --json")).range(500..).count() == 6;
    eventually("the sweep's last result", is_done);
}

#[test]
fn a_late_result_that_disagrees_is_in_the_verdict() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write("gate", "");
    let _worker = rig.worker("one", &format!("[ $TIDELOCK_SEED != 3 ] || {HOLD}"));
    let patient = "sweep s.yaml --lease 1h --store store --rerun-percent";
    let sweep = rig.submit("sweep", &format!("{patient} 0 --seeds 1..3"));
    eventually("the last seed is held", || bench.path("held").exists());

    // The first sweep has long been content with seed 2.
    let _other = rig.worker("other", "[ $TIDELOCK_SEED != 2 ]");
    end(rig.submit("late", &format!("{patient} 100 --seeds 2"))).expect(1);
    fs::remove_file(bench.path("gate")).unwrap();
    end(sweep).expect(1).says("NONDETERMINISTIC");
}

#[test]
fn idle_connections_to_the_metrics_port_take_few_descriptors() {
    let rig = Rig::start();
    let metrics = format!("{}:{METRICS_PORT}", rig.fleet.local.keepers[0].address.host());
    let worker = rig.worker_with("one", &format!("--metrics {metrics}"), "");
    hear(&worker, "waiting for a sweep");
    let _idle = Vec::from_iter((0..300).map(|_| TcpStream::connect(&metrics).unwrap()));
    let mut scrape = Command::new("curl");
    scrape.args(["--noproxy", "*", &format!("http://{metrics}/metrics")]);
    execute(&mut scrape).expect(0).says("tidelock_jobs 0");
    assert!(fs::read_dir(format!("/proc/{}/fd", worker.process.child.id())).unwrap().count() < 100);
}
