//! The keeper goes back, Bob goes on without knowing, and then Ann's receipts bring her facts back.

use std::fs;

use tidelock_tests::fleet::{Fleet, Node, OWNER};
use tidelock_tests::{Bench, Ended, alone, eventually, execute};

const KEEPER: Node = Node::Keeper(0);
const WORKER: Node = Node::Worker(0);
const SWEEP: &str = "sweep --store n --rerun-percent 0 --seeds";

/// A fleet with a backup, and a scenario that runs the script `script`.
fn backed_up() -> Fleet {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/sh", "/scenario/script"));
    let mut fleet = Fleet::plan(bench, 1, 2).started();
    fleet.back_up(KEEPER, "old");
    start_worker(&mut fleet);
    fleet
}

/// It is a new machine, with no receipts.
fn start_worker(fleet: &mut Fleet) {
    fleet.kill(WORKER);
    fs::remove_dir_all(fleet.local.disk(WORKER).with_extension("state")).ok();
    fleet.start_with(WORKER, |command| command.arg("--jobs=1"));
}

fn roll_back(fleet: &mut Fleet) {
    fleet.restore(KEEPER, "old");
    start_worker(fleet);
    fleet.start(KEEPER);
}

/// Each user has a cache and receipts of their own.
fn by(fleet: &Fleet, user: &str, arguments: &str) -> Ended {
    let mut command = fleet.bench.command(arguments.split(' '));
    let home = fleet.bench.path(format!(".tidelock-{user}"));
    command.env("XDG_STATE_HOME", home.join("state")).env("XDG_CACHE_HOME", home.join("cache"));
    execute(command.args(["--fleet", OWNER]))
}

#[test]
fn a_name_that_was_given_twice_is_split_and_each_sweep_can_still_be_reached() {
    let mut fleet = backed_up();
    fleet.bench.write("script", "exit 1");
    by(&fleet, "ann", &format!("{SWEEP} 1 s.yaml")).expect(1);
    roll_back(&mut fleet);
    fleet.bench.write("s.yaml", alone("/bin/true", ""));
    by(&fleet, "bob", &format!("{SWEEP} 1 s.yaml")).expect(0);

    let refusal = by(&fleet, "ann", "results n").expect(1).says("SPLIT").stderr;
    for command in ["verify n", "sweep --store n", &format!("{SWEEP} 1 s.yaml")] {
        by(&fleet, "bob", command).expect(1).says("SPLIT");
    }
    let names = refusal.split([' ', ',', '\n']).filter(|word| word.starts_with("n@"));
    let outcome = |name| by(&fleet, "bob", &format!("results {name}")).stdout;
    let outcomes = Vec::from_iter(names.map(outcome));
    let count = |word| outcomes.iter().filter(|shown| shown.to_lowercase().contains(word)).count();
    assert_eq!((outcomes.len(), count("passed"), count("failed")), (2, 1, 1), "{outcomes:?}");
    by(&fleet, "bob", "sweep s.yaml --seeds 1 --store n@none").expect(2).says("no sweep n@none");
}

#[test]
fn a_split_sweep_gets_no_verdict_and_no_more_runs() {
    let mut fleet = backed_up();
    fleet.bench.write("script", "echo ann");
    by(&fleet, "ann", &format!("{SWEEP} 1 s.yaml")).expect(0);
    by(&fleet, "ann", "results n").expect(0);
    roll_back(&mut fleet);
    fleet.bench.write("script", "echo bob");
    by(&fleet, "bob", &format!("{SWEEP} 2..3 s.yaml")).expect(0);
    // The worker has read the sweep's files, and gets an order that it can't begin before the split.
    fleet.pause(WORKER);
    by(&fleet, "bob", &format!("{SWEEP} 4 --detach")).expect(0);
    by(&fleet, "ann", "results n").says("SPLIT");
    fleet.resume(WORKER);

    for seeds in ["2..3", "2..9"] {
        by(&fleet, "bob", &format!("{SWEEP} {seeds}")).expect(1).says("SPLIT");
    }
    let has_fourth = || by(&fleet, "bob", "results n --json").stdout.contains(r#""seed":4"#);
    eventually("the worker has had the job", || {
        fleet.log(WORKER).contains("SPLIT") || has_fourth()
    });
    assert!(!has_fourth());
}

#[test]
fn inputs_that_went_back_are_missed_by_the_status_and_restored_by_a_plain_sweep() {
    let mut fleet = backed_up();
    fleet.bench.write("script", "echo ann");
    by(&fleet, "ann", &format!("{SWEEP} 1..2 s.yaml")).expect(0);
    for (user, seeds) in [("ann", "1..2"), ("bob", "1..4")] {
        roll_back(&mut fleet);
        by(&fleet, "ann", "results n").says("gone back");
        fleet.status().expect(1).says("sweep  n lacks inputs");
        by(&fleet, user, &format!("{SWEEP} {seeds} s.yaml")).expect(0);
        fleet.wait_until_whole();
        by(&fleet, user, "verify n").expect(0);
    }
}

#[test]
fn a_worker_that_outlives_a_rollback_uses_none_of_the_old_files() {
    let mut fleet = backed_up();
    fleet.bench.write("script", "exit 0");
    by(&fleet, "ann", &format!("{SWEEP} 1..4 s.yaml")).expect(0);
    fleet.restore(KEEPER, "old");
    fs::remove_dir_all(fleet.local.disk(WORKER).with_extension("state")).unwrap();
    fleet.start(KEEPER);
    fleet.bench.write("script", "exit 1");
    by(&fleet, "bob", &format!("{SWEEP} 1..4 s.yaml")).expect(1).says("4 failed");
    by(&fleet, "bob", "verify n").expect(0);
}
