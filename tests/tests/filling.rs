//! How sweeps and hunts use a machine: workers for each run, `--screen`, and the limit on core time.

use std::collections::BTreeMap;
use std::process::Command;

use serde_json::Value;
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, hooked_bench};
use tidelock_tests::{Bench, Ended, binary, execute};

/// Writes `s.yaml`, with so many hosts for each list of the lodger's actions. Their homes lie side by side.
fn lodgers(groups: &[(usize, &str)]) -> Bench {
    let mut next_home = 0;
    let group = |(name, (count, actions)): (char, &(usize, &str))| {
        let process = format!("{{ path: ./lodger, args: '{{index}} {actions}' }}");
        let home = next_home;
        next_home += count;
        format!("  {name}: {{ count: {count}, home: {home}, processes: [{process}] }}\n")
    };
    let (bench, hosts) =
        (Bench::with_program("lodger"), String::from_iter(('a'..).zip(groups).map(group)));
    bench.write("s.yaml", format!("general: {{ stop_time: 1 s }}\nhosts:\n{hosts}"));
    bench
}

fn all_seeds(bench: &Bench, store: &str) -> BTreeMap<u64, Value> {
    by_seed(&bench.tidelock(&format!("results {store} --json --all")).expect(0))
}

fn stats_of(bench: &Bench, store: &str, seed: u64) -> Value {
    bench.tidelock(&format!("fetch {store} --seed {seed} --out {store}{seed}")).expect(0);
    bench.json(&format!("{store}{seed}/stats.json"))
}

/// Runs a command that is told of a container with so many process ids.
fn with_ids(bench: &Bench, ids: u32, arguments: &str) -> Ended {
    bench.write("membership", "0::/\n");
    bench.write("groups/pids.max", ids.to_string());
    bench.write("groups/pids.current", "1");
    let script = format!(
        "mount --bind groups /sys/fs/cgroup && mount --bind membership /proc/$$/cgroup && exec \"$0\" {arguments}"
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(binary("tidelock"));
    execute(command.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE)))
}

#[test]
fn screening_finds_the_same_failures_and_finishes_no_pass() {
    let bench = lodgers(&[(1, "gamble"), (3, "file")]);
    let sweep = |options: &str| {
        bench.tidelock(&format!("sweep s.yaml --seeds 1..20 --jobs 2 --store {options}")).expect(1)
    };
    sweep("plain");
    sweep("store --screen --rerun-percent 100").says("screened");
    let (plain, screened) = (all_seeds(&bench, "plain"), all_seeds(&bench, "store"));
    for (&seed, result) in &plain {
        if result["outcome"] == "passed" {
            assert_eq!(screened[&seed]["state"], "screened");
            assert_eq!(screened[&seed]["digests"], Value::Array(Vec::new()));
        } else {
            assert_eq!(screened[&seed]["digest"], result["digest"]);
            assert_eq!(stats_of(&bench, "store", seed)["packed_hosts"], 0);
        }
    }
    sweep("store --keep-failing-only");
    for (seed, result) in all_seeds(&bench, "store") {
        assert!([&result["digest"], &result["digests"][0]].contains(&&plain[&seed]["digest"]));
    }
    sweep("store");
    compare_with_plain_runs(&bench, "s.yaml", &all_seeds(&bench, "store"));
    bench.tidelock("verify store").expect(0).says("20 runs");
}

/// The second host reads the first one's memory, which in a real process is a crash.
#[test]
fn what_only_a_pack_does_is_never_a_result() {
    let sweep = "sweep s.yaml --seeds 1..3 --jobs 1 --store store";
    let passes_packed = lodgers(&[(1, "rest"), (1, "peek"), (98, "rest")]);
    let unchecked = format!("{sweep} --screen --rerun-percent 0");
    passes_packed.tidelock(&unchecked).expect(0).says("3 screened");
    passes_packed.tidelock(sweep).expect(1).says("3 failed").says("SIGSEGV");
    let checked = passes_packed.tidelock(&format!("{sweep}2 --screen")).expect(1);
    checked.says("screening stops").says("3 failed").says("SIGSEGV");

    let exits_packed = lodgers(&[(1, "rest"), (1, "file stray"), (98, "rest")]);
    let ended = exits_packed.tidelock(&format!("{sweep} --screen")).expect(1).says("SIGSEGV");
    let said = ended.stdout.lines().chain(ended.stderr.lines());
    for line in said.filter(|line| line.contains("exited with")) {
        assert!(line.starts_with("unconfirmed: "), "{line}");
    }
    ended.says("unconfirmed: b/lodger: exited with");
    let results = by_seed(&exits_packed.tidelock("results store --json"));
    assert_eq!(results.len(), 3);
    assert!(results.values().all(|line| !line["failures"].to_string().contains("exited with")));
}

#[test]
fn a_checker_sees_the_output_of_a_screened_run() {
    let bench = hooked_bench("/bin/echo", "hello");
    let mut sweep =
        bench.command("sweep s.yaml --seeds 1..2 --jobs 1 --screen --store store".split(' '));
    execute(sweep.env("HOOK", "grep -rq hello .")).expect(0).says("2 screened");
    assert_eq!(all_seeds(&bench, "store")[&1]["digests"], Value::Array(Vec::new()));
}

#[test]
fn a_run_gets_the_workers_that_are_asked_for() {
    let bench = lodgers(&[(40, "file")]);
    for (store, options, workers) in [("one", "--jobs 1", 1), ("three", "--jobs 1 --workers 3", 3)]
    {
        bench.tidelock(&format!("sweep s.yaml --seeds 1..3 --store {store} {options}")).expect(0);
        assert_eq!(stats_of(&bench, store, 3)["workers"], workers);
        compare_with_plain_runs(&bench, "s.yaml", &all_seeds(&bench, store));
    }
}

#[test]
fn hosts_are_packed_unasked_if_the_machine_lacks_ids_for_them() {
    let bench = lodgers(&[(300, "file")]);
    with_ids(&bench, 200, "sweep s.yaml --seeds 1..4 --jobs 2 --store store").expect(0);
    // Each of the two runs may leave 55 hosts unpacked, which then need no confirmation.
    let stats = stats_of(&bench, "store", 1);
    assert_eq!([&stats["packed_hosts"], &stats["confirmed_hosts"]], [245, 245]);
    compare_with_plain_runs(&bench, "s.yaml", &all_seeds(&bench, "store"));
    with_ids(&bench, 200, "run s.yaml --workers 1 --out run --no-pack").expect(4).says("pids.max");
    with_ids(&bench, 200, "run s.yaml --workers 1 --out run").expect(0);
}

#[test]
fn screened_hosts_that_fork_get_their_ids_from_the_sweep() {
    let bench = lodgers(&[(120, "fork")]);
    with_ids(&bench, 400, "sweep s.yaml --seeds 1..6 --jobs 4 --screen --store store")
        .expect(0)
        .says("6 screened");
}

#[test]
fn a_hunt_drops_a_run_that_would_outlast_its_core_time() {
    let bench = hooked_bench("/bin/true", "");
    let mut hunt = bench.command("hunt s.yaml --store store --core-time 1s --jobs 2".split(' '));
    execute(hunt.env("HOOK", "while :; do :; done")).expect(4).says("the core time is used up");
}
