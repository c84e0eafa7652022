//! The runs that a sweep or a hunt makes twice unasked: its first, its first failure, and those that a sick checker may have failed.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use tidelock_tests::bucket::Bucket;
use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, Ended, alone, execute};

const SWEEP: &str = "sweep s.yaml --store store --seeds";
const NO_MODULE: &str = "echo no module; false";

fn with_hook(bench: &Bench, hook: &str, arguments: &str) -> Ended {
    execute(bench.command(arguments.split(' ')).env("HOOK", hook).env("BENCH", bench.path("")))
}

fn confirmed_in(results: &Ended) -> Vec<u64> {
    by_seed(results)
        .into_iter()
        .filter(|(_, line)| line["confirmed"] == true)
        .map(|(seed, _)| seed)
        .collect()
}

fn confirmed(bench: &Bench) -> Vec<u64> {
    confirmed_in(&bench.tidelock("results store --json"))
}

#[test]
fn a_sweep_runs_its_first_seed_and_its_first_failure_twice() {
    for options in ["", " --stop-at-first-failure", " --keep-failing-only"] {
        let bench = hooked_bench("true", "");
        with_hook(&bench, "[ $TIDELOCK_SEED -lt 6 ]", &format!("{SWEEP} 3..9 --jobs 1{options}"))
            .expect(1);
        assert_eq!(confirmed(&bench), [3, 6], "{options}");
    }
}

#[test]
fn so_does_one_in_a_bucket() {
    let (bench, bucket) = (hooked_bench("true", ""), Bucket::start());
    let tidelock = |arguments: &str| {
        let mut command = bench.command(arguments.split(' '));
        bucket.admit(&mut command);
        execute(command.env("HOOK", "[ $TIDELOCK_SEED != 6 ]"))
    };
    tidelock("sweep s.yaml --store s3://bucket/store --seeds 3..9 --jobs 3").expect(1);
    assert_eq!(confirmed_in(&tidelock("results s3://bucket/store --json")), [3, 6]);
}

#[test]
fn a_resumed_sweep_makes_the_second_runs_that_are_lacking_and_no_more() {
    let (bench, hook) = (hooked_bench("true", ""), "[ $TIDELOCK_SEED -lt 6 ]");
    with_hook(&bench, hook, &format!("{SWEEP} 3..9 --jobs 1 --rerun-percent 0")).expect(1);
    assert_eq!(confirmed(&bench), [0; 0]);
    with_hook(&bench, hook, &format!("{SWEEP} 3..9")).expect(1);
    assert_eq!(confirmed(&bench), [3, 6]);
    with_hook(&bench, "touch $BENCH/ran", &format!("{SWEEP} 3..9")).expect(1);
    assert!(!bench.path("ran").exists());
}

#[test]
fn progress_counts_the_stored_seeds_that_await_a_second_run() {
    let bench = hooked_bench("true", "");
    with_hook(&bench, "", &format!("{SWEEP} 1..3 --rerun-percent 0")).expect(0);
    let mut command = bench.command(format!("{SWEEP} 1..3 --rerun-percent 100").split(' '));
    command.env("HOOK", "until [ -e $BENCH/.tidelock-go ]; do sleep 0.1; done");
    command.env("BENCH", bench.path("")).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut sweep = command.spawn().unwrap();
    let mut lines = BufReader::new(sweep.stderr.take().unwrap()).lines().map(Result::unwrap);
    let progress = lines.find(|line| line.contains("of 3 seeds")).unwrap();
    bench.write(".tidelock-go", "");
    lines.for_each(drop);
    assert!(sweep.wait().unwrap().success());
    assert!(progress.starts_with("3 of 3 seeds"), "{progress}");
}

#[test]
fn a_hunt_runs_its_first_seed_and_its_first_failure_twice() {
    let bench = hooked_bench("true", "");
    with_hook(&bench, "[ $TIDELOCK_SEED != 4 ]", "hunt s.yaml --store store --runs 9 --jobs 1")
        .expect(1);
    assert_eq!(confirmed(&bench), [1, 4]);
}

#[test]
fn a_second_verdict_of_the_first_seed_is_found_unasked() {
    let bench = hooked_bench("true", "");
    with_hook(&bench, "mkdir $BENCH/.tidelock-once", &format!("{SWEEP} 1"))
        .expect(1)
        .says("NONDETERMINISTIC");
}

#[test]
fn a_seed_that_jq_would_round_is_also_a_string() {
    let (bench, seed) = (Bench::default(), u64::MAX - 1);
    bench.write("s.yaml", alone("true", ""));
    for (options, state) in [(" --screen", "screened"), ("", "finished")] {
        bench.tidelock(&format!("{SWEEP} {seed}{options}")).expect(0);
        let line = &by_seed(&bench.tidelock("results store --json --all"))[&seed];
        assert_eq!((&line["seed_text"], &line["state"]), (&seed.to_string().into(), &state.into()));
    }
}

#[test]
fn seeds_that_a_sick_checker_failed_before_any_had_passed_pass_on_the_mended_machine() {
    let (bench, sweep) = (hooked_bench("echo", "hello"), format!("{SWEEP} 1..4 --jobs 2"));
    let hook = "[ $TIDELOCK_SEED != 3 ]";
    with_hook(&bench, NO_MODULE, &sweep).expect(1).says("4 failed");
    let sweep = format!("{sweep} --retry");
    with_hook(&bench, NO_MODULE, &sweep).expect(1).says("4 failed");
    with_hook(&bench, hook, &sweep).expect(1).says("1 failed, 3 passed").says("passes it now");
    // A pass has vouched for this failure.
    with_hook(&bench, "", &sweep).expect(1).says("1 failed, 3 passed");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0);
    for (seed, outcome) in [(1, "passed"), (2, "passed"), (3, "failed"), (4, "passed")] {
        bench.tidelock(&format!("fetch store --seed {seed} --out {seed}.run")).expect(0);
        assert_eq!(bench.json(&format!("{seed}.run/manifest.json"))["outcome"], outcome);
    }
}

#[test]
fn an_overruled_failure_stays_so_when_the_journal_is_rebuilt() {
    let (bench, sweep) = (hooked_bench("echo", "hello"), format!("{SWEEP} 1..3 --jobs 2"));
    let hook = "[ $TIDELOCK_SEED != 3 ]";
    with_hook(&bench, NO_MODULE, &sweep).expect(1).says("3 failed");
    with_hook(&bench, hook, &format!("{sweep} --retry")).expect(1).says("1 failed, 2 passed");
    std::fs::remove_file(bench.path("store/ledger.journal")).unwrap();
    with_hook(&bench, hook, &format!("{sweep} --verify")).expect(1).says("1 failed, 2 passed");
    bench.tidelock("verify store").expect(0);
}

#[test]
fn a_machine_that_is_mended_during_a_sweep_leaves_no_false_failure() {
    let bench = hooked_bench("true", "");
    let hook =
        "[ $TIDELOCK_SEED != 3 ] || touch $BENCH/.tidelock-module; test -e $BENCH/.tidelock-module";
    with_hook(&bench, hook, &format!("{SWEEP} 1..4 --jobs 1 --rerun-percent 0"))
        .expect(0)
        .says("4 passed");
}

#[test]
fn a_checkers_failure_that_has_been_reported_gives_way_to_no_pass_unasked() {
    let (bench, hunt) = (hooked_bench("true", ""), "hunt s.yaml --store store --runs 1 --jobs 1");
    with_hook(&bench, NO_MODULE, hunt).expect(1);
    with_hook(&bench, "", hunt).expect(1);

    let (bench, sweep) = (hooked_bench("true", ""), |seeds| format!("{SWEEP} {seeds} --jobs 1"));
    with_hook(&bench, "false", &sweep("1..2")).expect(1);
    with_hook(&bench, "", &sweep("1..2")).expect(1).says("2 failed").says("--retry");
    with_hook(&bench, "", &sweep("1..4")).expect(1).says("2 failed, 2 passed");
}

#[test]
fn a_run_that_has_failed_by_itself_is_not_made_again_for_its_checker() {
    let (bench, sweep) = (hooked_bench("false", ""), format!("{SWEEP} 1..2"));
    with_hook(&bench, NO_MODULE, &sweep).expect(1);
    with_hook(&bench, "touch $BENCH/ran", &format!("{sweep} --retry")).expect(1).says("2 failed");
    assert!(!bench.path("ran").exists());
}
