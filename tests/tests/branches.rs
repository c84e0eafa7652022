//! A branch draws the programs' random bytes anew, and chaos restarts a host only so often.

use tidelock_tests::Bench;
use tidelock_tests::sweeps::by_seed;

/// Prints a random number at about 1, 2, 3 and 4 s, and the same after a reboot.
const DRAWS: &str = "general: { stop_time: 11s }
hosts:
  host:
    processes:
      - { path: sh, args: [-c, 'for n in 1 2 3 4; do sleep 1; od -An -N8 -tx8 /dev/urandom; done; sleep 1'] }
chaos: { longest_delay: 1ms }
faults: [{ do: crash, at: 4500ms, for: 100ms }]";

fn draws(bench: &Bench, run: &str, options: &str) -> Vec<String> {
    bench.run(DRAWS, run, options).expect(0);
    let draws = Vec::from_iter(bench.output(run, "host", "stdout").lines().map(String::from));
    assert_eq!(std::collections::BTreeSet::from_iter(&draws).len(), 8, "{draws:?}");
    draws
}

/// Returns how many draws the two have in common, which must be their first.
fn shared(first: &[String], second: &[String]) -> usize {
    let length = first.iter().zip(second).take_while(|(ours, theirs)| ours == theirs).count();
    assert!(first[length..].iter().all(|draw| !second.contains(draw)), "{first:?} {second:?}");
    length
}

#[test]
fn random_bytes_differ_from_a_branch_on_and_survive_writing_out() {
    let bench = Bench::default();
    let (plain, branch) = (draws(&bench, "plain", ""), draws(&bench, "branch", "--branch 1.5s:7"));
    assert_eq!(shared(&plain, &branch), 1);
    assert_eq!(shared(&plain, &draws(&bench, "calm", "--branch 1.5s:calm")), 8);
    assert_eq!(shared(&branch, &draws(&bench, "sibling", "--branch 1.5s:8")), 1);
    assert_eq!(shared(&branch, &draws(&bench, "deeper", "--branch 1.5s:7 --branch 3.5s:7")), 3);
    bench.tidelock("replay deeper --workers 1").expect(0).says("identical");

    let written_out = bench.tidelock("trace scenario deeper").expect(0).stdout;
    for (run, scenario) in [
        ("written", written_out),
        ("listed", DRAWS.replace("1ms }", "1ms, branches: ['1.5s:7', '3.5s:7'] }")),
    ] {
        bench.run(&scenario, run, "").expect(0);
        assert_eq!(bench.digest(run), bench.digest("deeper"), "{scenario}");
    }
}

#[test]
fn seeds_that_fork_after_a_branch_differ_from_the_fork_on() {
    let bench = Bench::default();
    let forked = |seed| {
        draws(
            &bench,
            &format!("run{seed}"),
            &format!("--branch 2.3s:7 --fork-at 2.6s --seed {seed}"),
        )
    };
    assert_eq!(shared(&forked(1), &forked(2)), 2);
}

/// The failure is one seed in 262,144. A hunt's branches start from snapshots, and a replay from nothing.
#[test]
fn a_hunt_steers_a_workload_that_draws_from_the_sdk() {
    let bench = Bench::with_program("six_picks");
    let scenario = "general: { stop_time: 20s }
hosts: { workload: { processes: [{ path: ./six_picks }] } }
chaos: { between: 1s..3s }
checks: [{ assertions: antithesis }]";
    bench.write("s.yaml", scenario);
    let hunt = "hunt s.yaml --store store --branches --runs 3000 --jobs 1";
    let said = bench.tidelock(hunt).expect(1).says("exited with 7").stdout;
    let commands = said.lines().find_map(|line| line.trim().strip_prefix("tidelock fetch"));
    let (fetch, replay) = commands.expect(&said).split_once(" && tidelock ").unwrap();
    bench.tidelock(&format!("fetch {fetch}"));
    bench.tidelock(replay).says("identical");
}

#[test]
fn no_seed_restarts_a_group_hundreds_of_times() {
    let bench = Bench::with_program("quick_starter");
    let scenario = "general: { stop_time: 60s }
hosts: { db: { count: 3, processes: [{ path: ./quick_starter, ready: { port: 7000 }, expected_final_state: running }] } }
chaos: { may_fail: db }
checks: [{ name: starts, run: [sh, -c, 'starts=$(cat db*/*.stdout | wc -l); [ $starts -le 195 ] && [ $starts -ge 3 ]'] }]";
    bench.write("s.yaml", scenario);
    bench.tidelock("sweep s.yaml --seeds 1..100 --store store --jobs 4").expect(0);
    assert_eq!(by_seed(&bench.tidelock("results store --json")).len(), 100);
}
