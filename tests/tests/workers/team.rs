//! One fleet for several users, scenarios, builds and sizes of machine.

use std::fs;
use std::process::Command;

use tidelock_tests::fleet::{OWNER, READER};
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, hooked_bench, make_another_build};
use tidelock_tests::{alone, binary, eventually, execute};

use crate::rig::{Client, HOLD, Rig, SWEEP, end, hear, log, worker_command};

#[test]
fn ten_seeds_behind_a_hundred_thousand_get_the_next_job() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write("other.yaml", alone("/bin/true", ""));
    bench.write("gate", "");
    let worker = rig.worker("one", HOLD);
    for store in ["first", "second", "third"] {
        // Shares go by time, so a rerun of one seed could earn Ann the next job too.
        let large = "sweep s.yaml --seeds 1..100000 --lease 1h --rerun-percent 0 --detach";
        bench.write("s.yaml", fs::read_to_string(bench.path("s.yaml")).unwrap() + "\n#");
        end(rig.submit("ann", &format!("{large} --user ann --store {store}"))).expect(0);
    }
    eventually("a job is held", || bench.path("held").exists());
    let small = "sweep other.yaml --seeds 1..10 --rerun-percent 0 --user bob --store small";
    end(rig.submit("bob", &format!("{small} --detach"))).expect(0);
    eventually("the order is seen", || rig.fleet.status().stdout.contains("bob"));
    fs::remove_file(bench.path("gate")).unwrap();

    // Ann's three sweeps have one share together, and so at least every other job is Bob's.
    let stores = || {
        let log = log(&worker);
        let started = log.lines().filter(|line| line.contains(r#""started""#));
        Vec::from_iter(started.map(|line| line.contains(r#""small""#)))
    };
    eventually("six jobs", || stores().len() >= 6);
    let is_bobs = &stores()[..6];
    assert!(is_bobs.windows(2).all(|pair| pair.contains(&true)), "{is_bobs:?}");
    eventually("Bob's last result", || rig.finished_in("small") == 10);
}

const ANNS: [&str; 3] = ["first", "second", "third"];

/// Ann has ordered three sweeps, and then Bob one. Each has more seeds than a test has time for.
fn two_busy_users() -> Rig {
    let rig = Rig::start();
    for (user, store) in ANNS.map(|store| ("ann", store)).into_iter().chain([("bob", "bobs")]) {
        let large = "sweep s.yaml --seeds 1..100000 --lease 1h --rerun-percent 0 --detach";
        end(rig.submit(user, &format!("{large} --user {user} --store {store}"))).expect(0);
    }
    eventually("the last order is seen", || rig.fleet.status().stdout.contains("bob"));
    rig
}

/// The store of each job that the worker has started.
fn jobs(worker: &Client) -> Vec<serde_json::Value> {
    let log = log(worker);
    let lines = log.lines().flat_map(serde_json::from_str::<serde_json::Value>);
    lines
        .filter(|line| line["message"] == "started")
        .map(|line| line["span"]["store"].clone())
        .collect()
}

#[test]
fn neither_a_user_nor_a_sweep_starves_on_one_worker() {
    let rig = two_busy_users();
    let worker = rig.worker("one", "");
    eventually("each sweep has had three jobs, and each user four turns", || {
        let jobs = jobs(&worker);
        let turns = jobs.chunk_by(|one, next| (one == "bobs") == (next == "bobs")).count();
        turns >= 8 && ANNS.iter().all(|store| jobs.iter().filter(|job| *job == store).count() >= 3)
    });
}

#[test]
fn two_users_get_half_of_the_workers_each_and_the_metrics_show_that() {
    let rig = two_busy_users();
    rig.fleet.bench.write("gate", "");
    let workers = ["one", "two", "three", "four"].map(|name| rig.worker(name, HOLD));
    workers.iter().for_each(|worker| hear(worker, r#""started""#));
    let held = Vec::from_iter(workers.iter().flat_map(jobs));
    assert_eq!((held.len(), held.iter().filter(|job| *job == "bobs").count()), (4, 2), "{held:?}");

    let audit = rig.fleet.bench.tidelock(&format!("fleet audit {OWNER}")).expect(0);
    audit.says("ann has 2 jobs").says("bob has 2 jobs").says("8 copies were read in full");
    let address = format!("{}:{}", rig.fleet.local.keepers[0].address.host(), crate::METRICS_PORT);
    let status =
        format!("{} fleet status {READER} --metrics {address}", binary("tidelock").display());
    let _server = rig.spawn_as("metrics", &status, "");
    let scrape = || execute(Command::new("curl").args(["--noproxy", "*", &address]));
    eventually("it listens", || scrape().code == Some(0));
    let page = scrape().says("tidelock_fleet_whole 1").says("tidelock_fleet_copies 8");
    page.says("tidelock_fleet_audit_age_seconds").says(r#"tidelock_user_jobs{user="bob"} 2"#);
}

#[test]
fn workers_take_the_sweep_of_a_rebuilt_program_and_the_old_results_stay() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    let (bench, _worker) = (&rig.fleet.bench, rig.worker("one", ""));
    let results = |store| by_seed(&rig.fleet.as_reader(&format!("results {store} --json")));
    bench.write("conf", "old");
    end(rig.sweep("1..4")).expect(0);
    let old = results("store");
    bench.write("conf", "new");
    end(rig.sweep("1..4")).expect(2).says("other files");
    end(rig.submit("sweep", &format!("{} 1..4", SWEEP.replace("store --", "rebuilt --"))))
        .expect(0);
    compare_with_plain_runs(bench, "s.yaml", &results("rebuilt"));
    assert_eq!((results("store"), results("rebuilt").len()), (old, 4));
}

#[test]
fn a_worker_fetches_another_build_only_if_its_owner_allows_that() {
    let rig = Rig::start();
    let hash = make_another_build(&rig.fleet.bench);
    let sweep = || end(rig.spawn_as("sweep", &format!("./other {SWEEP} 1..6 --fleet {OWNER}"), ""));
    let strict = rig.worker("strict", "");
    hear(&strict, "waiting for a sweep");
    sweep().expect(4).says(&format!("--allow-build {hash}"));
    assert_eq!(rig.finished(), 1);

    let open = rig.worker_with("open", &format!("--allow-checkers --allow-build {hash}"), "");
    hear(&open, r#""finished""#);
    sweep().expect(0).says("6 passed");
    assert!(!log(&strict).contains("started"));
    rig.fleet.as_reader("fetch store --seed 6 --out run").expect(0);
    assert!(fs::read_to_string(rig.fleet.bench.path("run/manifest.json")).unwrap().contains("+x"));
}

#[test]
fn a_sweep_whose_checkers_no_worker_may_run_says_so() {
    let rig = Rig::start();
    let strict = rig.worker_with("strict", "", "touch $BENCH/ran");
    hear(&strict, "waiting for a sweep");
    end(rig.sweep("1..3")).expect(4).says("--allow-checkers");
    end(rig.sweep("1..3 --detach")).expect(4).says("--allow-checkers");
    assert!(!rig.fleet.bench.path("ran").exists());
    // The order stands, and the worker still serves others.
    rig.fleet.bench.write("other.yaml", alone("/bin/true", ""));
    end(rig.submit("other", "sweep other.yaml --seeds 1..3 --store other")).expect(0);
    let _open = rig.worker("open", "");
    eventually("every result", || rig.finished() == 3);
}

fn set_memory(rig: &Rig, mib: u64) {
    let text = format!("MemTotal: {0:9} kB\nMemAvailable: {0:9} kB\nSwapFree: 0 kB\n", mib << 10);
    // A reader must never find it empty.
    let file = fs::File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(rig.fleet.bench.path("meminfo"));
    std::io::Write::write_all(&mut file.unwrap(), text.as_bytes()).unwrap();
}

/// Returns a fleet whose runs take 1,200 MiB, and its worker, which has 300.
fn with_a_small_worker() -> (Rig, Client) {
    // It computes for long enough to be measured.
    let script =
        "-c 'import time; block = b\"x\" * (1200 << 20); [sum(range(10 ** 7)) for _ in range(9)]'";
    let rig = Rig::with(hooked_bench("/usr/bin/python3", script));
    set_memory(&rig, 300);
    let inside = format!(
        "mount --bind meminfo /proc/meminfo && exec {} --allow-checkers",
        worker_command("small")
    );
    let small =
        rig.spawn_as("small", &format!("unshare --map-root-user --mount sh -c '{inside}'"), "");
    hear(&small, "waiting for a sweep");
    (rig, small)
}

#[test]
fn a_worker_leaves_large_runs_to_others_until_it_has_the_memory() {
    let (rig, small) = with_a_small_worker();
    rig.fleet.bench.write("gate", "");
    let _sound = rig.worker("sound", HOLD);
    eventually("both have called", || rig.fleet.status().stdout.contains("2 workers"));
    let sweep =
        rig.submit("sweep", "sweep s.yaml --lease 1h --rerun-percent 0 --store store --seeds 1..4");
    eventually("the sound one has a job", || rig.fleet.bench.path("held").exists());
    rig.fleet.status().says("MiB of memory");
    assert!(!log(&small).contains("started"));

    set_memory(&rig, 4096);
    hear(&small, "started");
    fs::remove_file(rig.fleet.bench.path("gate")).unwrap();
    end(sweep).expect(0).says("4 passed");
}

#[test]
fn a_worker_that_seems_too_small_tries_a_sweep_that_no_other_takes() {
    let (rig, small) = with_a_small_worker();
    end(rig.sweep("1..2 --detach")).expect(0);
    hear(&small, "started");
}

#[test]
fn a_worker_removes_no_runs_of_another_machine_that_shares_its_cache() {
    let rig = Rig::start();
    let bench = &rig.fleet.bench;
    bench.write("gate", "");
    bench.write("boot", "00000000-0000-0000-0000-000000000000\n");
    let inside = format!(
        "mount --bind boot /proc/sys/kernel/random/boot_id && exec {} --allow-checkers",
        worker_command("shared")
    );
    let far =
        rig.spawn_as("far", &format!("unshare --map-root-user --mount sh -c '{inside}'"), HOLD);
    end(rig.sweep("1..2 --detach")).expect(0);
    eventually("it has a run", || bench.path("held").exists());
    // That ends its lock, which on NFS no other machine would see anyway.
    drop(far);
    let scratch = fs::read_dir(bench.path(".tidelock-shared/.tidelock-scratch")).unwrap();
    let theirs = scratch.flatten().next().unwrap().path();
    let _near = rig.spawn_as("near", &(worker_command("shared") + " --allow-checkers"), "");
    end(rig.sweep("1..2")).expect(0);
    assert!(theirs.exists());
}
