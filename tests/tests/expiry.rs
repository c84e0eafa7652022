//! Passing traces that their owner lets expire, and that `fetch` makes again.

use std::fs;

use tidelock_ledger::{Attempt, Body, Event, Hash};
use tidelock_tests::fleet::{Fleet, Node, OWNER};
use tidelock_tests::sweeps::{by_seed, hooked_bench, make_another_build};
use tidelock_tests::{Bench, alone, binary, execute};

const SWEEP: &str = "sweep s.yaml --store store --jobs 1 --rerun-percent 0 --seeds";
const EXPIRE: &str = "collect store --expire-after 0s";

/// A bench with `s.yaml`, which prints the file `conf` and then other bytes for each seed.
fn bench() -> Bench {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/usr/bin/head", "-qc8 /scenario/conf /dev/urandom"));
    bench.write("conf", "old");
    bench
}

#[test]
fn an_expired_run_is_shown_so_and_is_fetched_as_it_was_without_the_scenario() {
    let bench = bench();
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    bench.tidelock("fetch store --seed 2 --out before").expect(0);
    bench.tidelock("collect store").expect(0).says("deleted 0");
    bench.tidelock("collect store --expire-after 1h").expect(0).says("deleted 0");
    bench.tidelock(EXPIRE).expect(0).says("3 runs");
    bench.tidelock(EXPIRE).expect(0).says("0 runs");
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0).says("3 expired");
    bench.tidelock("results store").expect(0).says("3 expired");
    bench.tidelock("report store --out -").expect(0).says("3 expired");
    bench.tidelock("verify store").expect(0);
    let line = &by_seed(&bench.tidelock("results store --json --all"))[&2];
    assert!(line["state"] == "expired" && line["digests"][0] == bench.digest("before"));

    bench.write("conf", "new");
    fs::remove_file(bench.path("s.yaml")).unwrap();
    ["store/cache", &format!("{}/tidelock", Bench::CACHE)]
        .iter()
        .for_each(|name| fs::remove_dir_all(bench.path(name)).unwrap());
    bench.tidelock("fetch store --seed 2 --out after --digest x").expect(2);
    bench.tidelock("fetch store --seed 2 --out after --bundle bundle").expect(0);
    bench.tidelock("verify after").expect(0).says(&bench.digest("before"));
    bench.tidelock("replay bundle").expect(0).says("identical");
    assert!(bench.files("store/blobs").is_empty());
}

#[test]
fn a_run_that_failed_or_is_lost_does_not_expire() {
    let bench = hooked_bench("/bin/true", "");
    for (seed, hook) in [(1, "true"), (2, "false"), (3, "true")] {
        execute(bench.command(format!("{SWEEP} {seed}").split(' ')).env("HOOK", hook));
    }
    fs::remove_file(bench.store("store").trace(|held| held.run.seed == 3).0).unwrap();
    bench.tidelock(EXPIRE).expect(0);
    bench.tidelock("results store").expect(1).says("1 expired, 1 failed, 1 lost");
    bench.tidelock("fetch store --seed 2 --out failed").expect(0);
    bench.tidelock("fetch store --seed 1 --out passed").expect(2).says("--allow-checkers");
    bench.tidelock("fetch store --seed 1 --out passed --allow-checkers").expect(0);
}

#[test]
fn nothing_expires_while_an_input_is_damaged_and_a_lost_build_is_damage() {
    let bench = bench();
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    fs::write(bench.store("store").input("old"), "odd").unwrap();
    bench.tidelock(EXPIRE).expect(1).says("checksum");
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0).says("1 passed");
    bench.tidelock(EXPIRE).expect(0);
    fs::remove_file(bench.store("store").input(fs::read(binary("tidelock")).unwrap())).unwrap();
    bench.tidelock("verify store").expect(1).says("no whole binary");
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0).says("1 expired");
    bench.tidelock("verify store").expect(0);
}

#[test]
fn a_run_that_comes_back_with_another_digest_is_nondeterministic() {
    let bench = bench();
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    bench.tidelock(EXPIRE).expect(0);
    bench.store("store").rewrite(|body| {
        match body {
            Body::Attempt(Attempt { event: Event::Ran(ran), .. }) => ran.digest = Hash::of(b""),
            Body::Blob(blob) => blob.runs[0].digest = Hash::of(b""),
            _ => {}
        }
        true
    });
    bench.tidelock("fetch store --seed 1 --out run").expect(1).says("NONDETERMINISM");
    assert!(!bench.path("run").exists());
    bench.tidelock("results store").expect(1).says("NONDETERMINISTIC");
}

#[test]
fn a_later_version_fetches_with_the_build_that_was_kept_if_that_is_allowed() {
    let bench = bench();
    make_another_build(&bench);
    // Like the first release, it lacks an option of this one.
    let mut sed = std::process::Command::new("sed");
    execute(
        sed.args(["-i", "s/allow-guests/allow-ghosts/g"])
            .arg(bench.path("other"))
            .env("LC_ALL", "C"),
    )
    .expect(0);
    let hash = Hash::of(&fs::read(bench.path("other")).unwrap());
    for arguments in [&format!("{SWEEP} 1"), EXPIRE] {
        let (own, mut other) =
            (bench.command([""]), std::process::Command::new(bench.path("other")));
        other.envs(own.get_envs().filter_map(|(name, value)| Some((name, value?))));
        execute(other.args(arguments.split(' ')).current_dir(bench.path(""))).expect(0);
    }
    fs::remove_file(bench.path("other")).unwrap();
    let (fetch, allowance) = ("fetch store --seed 1 --out run", format!("--allow-build {hash}"));
    bench.tidelock(fetch).expect(2).says(&allowance);
    bench.tidelock(&format!("{fetch} --allow-build {}", Hash::of(b"old"))).expect(2);
    bench.tidelock(&format!("{fetch} {allowance}")).expect(0);
    bench.tidelock(&format!("{fetch}-too {allowance} --allow-guests")).expect(0);
    bench.tidelock("results store").expect(0).says(&bench.digest("run"));
}

#[test]
fn on_a_fleet_only_the_owner_lets_traces_expire_and_the_fleet_stays_whole() {
    let mut fleet = Fleet::plan(bench(), 1, 2).started();
    fleet.start(Node::Worker(0));
    fleet.as_owner(&format!("{SWEEP} 1..4")).expect(0);
    // The runs now also have blobs that are lost for good.
    (0..2).for_each(|shelf| fleet.wipe(Node::Shelf(shelf)));
    (0..2).for_each(|shelf| fleet.start(Node::Shelf(shelf)));
    fleet.wait_until_whole();
    let before = by_seed(&fleet.as_reader("results store --json").expect(0));
    fleet.as_reader(EXPIRE).expect(2);
    fleet.as_owner(EXPIRE).expect(0);
    fleet.bench.tidelock(&format!("fleet audit {OWNER}")).expect(0);
    assert!(fleet.copies(0).is_empty() && fleet.copies(1).is_empty());
    fleet.kill(Node::Worker(0));
    fleet.as_reader("results store").expect(0).says("4 expired");
    fleet.as_reader("verify store").expect(0);
    fleet.as_reader("fetch store --seed 4 --out run").expect(0);
    assert_eq!(before[&4]["digest"], fleet.bench.digest("run"));
}

#[test]
fn another_user_makes_an_expired_run_again_only_by_leave() {
    let bench = Bench::default();
    bench.write("s.yaml", tidelock_tests::alone("/bin/echo", "hello"));
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    bench.tidelock("collect store --expire-after 0s").expect(0);
    let as_other = |arguments: &str| {
        let mut command = bench.command(arguments.split(' '));
        tidelock_tests::execute(command.env("XDG_STATE_HOME", bench.path(".tidelock-other")))
    };
    // To have read the store doesn't make it theirs.
    as_other("results store").expect(0);
    as_other("fetch store --seed 1 --out theirs").expect(2).says("--allow-guests");
    as_other("fetch store --seed 1 --out theirs --allow-guests").expect(0);
    bench.copy("store", "moved");
    bench.tidelock("fetch moved --seed 1 --out ours").expect(0);
}
