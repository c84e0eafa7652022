//! Workers that share one machine's process ids.

use tidelock_tests::cgroup::{Group, NO_GROUPS};
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs};
use tidelock_tests::{Bench, eventually};

use crate::rig::{Rig, end, log, worker_command};

/// Six workers, each of which finds the ids for one run free at its start, and none for two. Returns their logs.
fn sweep_in_a_crowd(scenario: &str) -> Option<String> {
    let bench = Bench::default();
    bench.write("s.yaml", scenario);
    let group = Group::new(&bench, "pids", &["pids.max"], 650)?;
    let rig = Rig::with(bench);
    let worker = |name| {
        let words = format!("sh -c '{}; exec {}'", group.enter(), worker_command(name));
        rig.spawn_as(name, &words, "")
    };
    let workers = ["a", "b", "c", "d", "e", "f"].map(worker);
    eventually("all have called", || rig.fleet.status().stdout.contains("6 workers"));
    end(rig.sweep("1..13")).expect(0).says("13 passed");
    let results = by_seed(&rig.fleet.as_reader("results store --json"));
    compare_with_plain_runs(&rig.fleet.bench, "s.yaml", &results.into_iter().skip(12).collect());
    Some(workers.iter().map(log).collect())
}

#[test]
fn workers_pack_if_their_machine_lacks_the_ids_for_all_their_runs() {
    let scenario = "general: { stop_time: 2 s }\n\
                    hosts: { h: { count: 300, processes: [{ path: /bin/sleep, args: '1' }] } }";
    let Some(logs) = sweep_in_a_crowd(scenario) else { return eprintln!("{NO_GROUPS}") };
    assert!(!logs.contains("leaving the run") && !logs.contains("no result"), "{logs}");
}

/// Its guests fork, so nothing tells what a run needs before it has failed.
#[test]
fn a_run_that_lacks_ids_beside_other_workers_runs_counts_against_no_seed() {
    let scenario = "general: { stop_time: 9 s }\nhosts: { h: { processes: [{ path: /bin/sh,\n\
                    args: -c 'for part in $(seq 350); do sleep 5 & done; wait' }] } }";
    let Some(logs) = sweep_in_a_crowd(scenario) else { return eprintln!("{NO_GROUPS}") };
    assert!(!logs.contains("no result"), "{logs}");
}
