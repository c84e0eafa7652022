//! The search for a failure, and the check of a fix. Hunts are limited by runs, never by time.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;
use tidelock_ledger::{Attempt, Body, Event, Moment, Ran};
use tidelock_tests::sweeps::hooked_bench;
use tidelock_tests::{Bench, Ended, alone, binary, eventually, execute, root};

/// A fresh seed picks the lock less than once in 7,776 runs.
const LOCK: &str = "\
general: { stop_time: 10s }
hosts: { h: { processes: [{ path: ./lock_picking, expected_final_state: running }] } }
";
const LEASE: &str = "\
general: { stop_time: 3s }
hosts: { h: { processes: [{ path: ./lease_holder, expected_final_state: running }] } }
";

fn bench(program: &str, scenario: &str) -> Bench {
    let bench = Bench::with_program(program);
    bench.write("s.yaml", scenario);
    bench
}

fn hunt(options: &str) -> String {
    format!("hunt s.yaml --store .tidelock-store --jobs 4 --branches {options}")
}

fn results(bench: &Bench) -> Vec<Value> {
    let lines = bench.tidelock("results .tidelock-store --json").stdout;
    lines.lines().map(|line| line.parse().unwrap()).collect()
}

fn branches(result: &Value) -> Vec<&str> {
    result["branches"].as_array().unwrap().iter().map(|it| it.as_str().unwrap()).collect()
}

/// An undecided run is `failed` to scripts, but is not what a hunt has found.
fn first_failure(bench: &Bench) -> Value {
    let mut results = results(bench).into_iter();
    results.find(|it| it["outcome"] == "failed" && it["undecided"] == false).unwrap()
}

/// A hunt for a failure that no run has. It may still come upon another.
#[track_caller]
fn hunt_in_vain(bench: &Bench, command: &str, store: &str) -> Ended {
    let ended = bench.tidelock(&format!("{command} --until never")).says(" 0 found");
    let results = bench.tidelock(&format!("results {store} --json")).stdout;
    ended.expect(results.contains(r#""outcome":"failed""#).into())
}

fn fetch(result: &Value, out: &str) -> String {
    let (seed, digest) = (&result["seed"], result["digest"].as_str().unwrap());
    format!("fetch .tidelock-store --seed {seed} --digest {digest} --out {out}")
}

#[test]
fn branches_find_what_takes_five_rare_steps_and_the_run_replays_from_nothing() {
    let bench = bench("lock_picking", LOCK);
    bench.tidelock(&hunt("--runs 5000")).expect(1).says("--digest").says("kinds of line");
    let failure = first_failure(&bench);
    assert!(!branches(&failure).is_empty(), "{failure}");

    bench.tidelock(&fetch(&failure, ".tidelock-found")).expect(0);
    bench.tidelock("verify .tidelock-found").expect(0);
    bench.tidelock("replay .tidelock-found").expect(0).says("identical");
    let points: String = branches(&failure).iter().map(|it| format!(" --branch {it}")).collect();
    let again = format!("run s.yaml --chaos --seed {}{points} --out again", failure["seed"]);
    bench.tidelock(&again).expect(1);
    assert_eq!(bench.digest("again"), failure["digest"]);

    bench.tidelock("verify .tidelock-store").expect(0);
    let page = bench.tidelock("report .tidelock-store --out -").expect(0);
    page.says(&failure["digest"].as_str().unwrap()[..12]);
    let runs = results(&bench).len();
    bench.tidelock(&hunt("")).expect(1).says("resuming");
    assert_eq!(results(&bench).len(), runs);
}

#[test]
fn it_branches_from_the_moments_of_screened_runs() {
    let bench = bench("lock_picking", LOCK);
    bench.tidelock(&hunt("--runs 5000 --screen")).expect(1);
    assert!(results(&bench).iter().all(|result| result["outcome"] == "failed"));
    let failure = first_failure(&bench);
    assert!(!branches(&failure).is_empty(), "{failure}");
    bench.tidelock(&fetch(&failure, ".tidelock-found")).expect(0);
    bench.tidelock("replay .tidelock-found").expect(0).says("identical");
}

#[test]
fn it_is_fresh_seeds_unless_branches_are_asked_for() {
    let bench = bench("lock_picking", LOCK);
    bench.tidelock("hunt s.yaml --store .tidelock-store --runs 100 --until never").expect(0);
    let results = results(&bench);
    assert!(results.iter().map(|it| it["seed"].as_u64().unwrap()).eq(1..=100));
    assert!(results.iter().all(|it| branches(it).is_empty()));
}

#[test]
fn assertions_guide_it_too() {
    let scenario =
        LOCK.replace("picking,", "picking, args: sdk,") + "checks: [{ assertions: antithesis }]";
    let bench = bench("lock_picking", &scenario);
    bench.tidelock(&hunt("--runs 5000")).expect(1);
    assert!(!branches(&first_failure(&bench)).is_empty());
}

#[test]
fn it_ends_at_the_failure_that_is_asked_for_or_with_its_budget() {
    let bench = bench("lease_holder", LEASE);
    bench.tidelock(&hunt("--until SIGSEGV --runs 40")).expect(1).says("failed: ").says(" 0 found");
    assert_eq!(results(&bench).len(), 40);
    bench.tidelock(&hunt("--until SIGSEGV --core-time 1ms")).expect(1).says("in other ways");
    assert!(!bench.tidelock(&hunt("--until 7")).expect(1).stdout.contains(" 0 found"));
    assert_eq!(results(&bench).len(), 40);
    bench.tidelock(&hunt("--keep-going --runs 50")).expect(1);
    assert_eq!(results(&bench).len(), 50);

    let spent =
        || results(&bench).iter().map(|run| run["cpu_total_s"].as_f64().unwrap()).sum::<f64>();
    let budget = spent() * 2.0;
    bench.tidelock(&hunt(&format!("--keep-going --core-time {:.0}us", budget * 1e6))).expect(1);
    assert!(spent() >= budget * 0.999);
    bench.tidelock(&hunt("--until (")).expect(2);
}

#[test]
fn it_goes_on_after_kill_9_and_keeps_every_result() {
    let bench = bench("lock_picking", LOCK);
    let mut known = BTreeSet::new();
    for _ in 0..3 {
        let mut command = bench.command(hunt("--until never").split_whitespace());
        let mut hunt = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        eventually("more results", || results(&bench).len() > known.len() + 40);
        hunt.kill().unwrap();
        hunt.wait().unwrap();
        let identity = |it: &Value| format!("{} {} {}", it["seed"], it["branches"], it["digest"]);
        let now = BTreeSet::from_iter(results(&bench).iter().map(identity));
        assert!(now.is_superset(&known));
        known = now;
    }
    let runs = known.len() + 100;
    hunt_in_vain(&bench, &hunt(&format!("--runs {runs}")), ".tidelock-store").says("resuming");
    assert_eq!(results(&bench).len(), runs);
    assert!(results(&bench).iter().any(|it| !branches(it).is_empty()));
    bench.tidelock("verify .tidelock-store").expect(0);
}

#[test]
fn a_branch_whose_trace_is_lost_is_no_result_until_it_is_made_again() {
    let bench = bench("lock_picking", LOCK);
    hunt_in_vain(&bench, &hunt("--runs 200"), ".tidelock-store");
    let before = results(&bench);
    let branch = before.iter().find(|it| !branches(it).is_empty()).unwrap();
    let digest = branch["digest"].as_str().unwrap();
    for (path, blob) in bench.store(".tidelock-store").blobs() {
        if blob.runs.iter().any(|held| held.digest.to_string() == digest) {
            let bytes = fs::read(&path).unwrap();
            fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        }
    }
    assert!(results(&bench).iter().all(|it| it["digest"] != digest));
    assert_ne!(bench.tidelock(&fetch(branch, ".tidelock-lost")).code, Some(0));
    bench.tidelock("verify .tidelock-store").expect(1);
    hunt_in_vain(&bench, &hunt("--runs 200"), ".tidelock-store");
    assert_eq!(results(&bench).len(), 200);
}

#[test]
fn a_true_fix_is_told_from_one_that_only_narrows_the_race() {
    let bench = bench("lease_holder", LEASE);
    bench.tidelock(&hunt("--keep-going --runs 8")).expect(1);
    bench.tidelock(&fetch(&first_failure(&bench), ".tidelock-bug")).expect(0);
    bench.tidelock(&format!(
        "run s.yaml --chaos --seed {} --out .tidelock-own",
        first_failure(&bench)["seed"]
    ));
    let check = |name: &str, run: &str| {
        bench.compile("programs/lease_holder.c", &[&format!("-D{name}")]);
        let options = format!("--like .tidelock-{run} --store .tidelock-{name}-{run} --runs 200");
        bench.tidelock(&format!("hunt s.yaml --jobs 4 {options}"))
    };
    check("NARROWED", "bug").expect(1).says("before: 20 of").says("not fixed");
    check("FIXED", "bug").expect(0).says("now:    0 of 200").says("fixed, or at least rarer");
    check("FIXED", "own").expect(0).says("the rate is unknown").says("not shown");

    bench.tidelock("run s.yaml --out .tidelock-passed").expect(0);
    check("FIXED", "passed").expect(2).says("did not fail");
}

#[test]
fn a_shrunk_run_does_not_make_an_unchanged_program_look_fixed() {
    let bench = bench("lease_holder", LEASE);
    bench.tidelock(&hunt("--keep-going --runs 8")).expect(1);
    bench.tidelock(&fetch(&first_failure(&bench), ".tidelock-bug")).expect(0);
    bench.tidelock("shrink .tidelock-bug --out .tidelock-small --jobs 4").expect(0);
    let like = "hunt s.yaml --jobs 4 --like .tidelock-small --runs 40 --store";
    bench.tidelock(&format!("{like} .tidelock-same")).expect(1).says("not fixed");
    bench.compile("programs/lease_holder.c", &["-DFIXED"]);
    let fixed = bench.tidelock(&format!("{like} .tidelock-fixed")).expect(0);
    fixed.says("no rates are compared").says("not shown");
}

#[test]
fn a_fix_after_which_runs_give_no_result_is_not_shown() {
    let bench = Bench::default();
    let checks = "checks: [{ run: ./check.sh }]";
    bench.write("s.yaml", alone("/bin/true", "") + checks);
    bench.write("check.sh", "#!/bin/sh\nexit 1");
    execute(Command::new("chmod").arg("+x").arg(bench.path("check.sh"))).expect(0);
    bench.tidelock("run s.yaml --out .tidelock-bug").expect(1);
    bench.write("check.sh", "#!/bin/sh\ntest $TIDELOCK_SEED != 3 || kill -9 $$");
    let like = "hunt s.yaml --like .tidelock-bug --store .tidelock-store --runs 9 --jobs 1";
    bench.tidelock(like).expect(4).says("not shown: 1 more gave no result");
}

#[test]
fn forged_results_neither_crash_it_nor_reach_the_terminal() {
    let bench = bench("lock_picking", LOCK);
    bench
        .tidelock("hunt s.yaml --store .tidelock-honest --runs 3 --jobs 3 --until never")
        .expect(0);
    const LINE: &str = "\u{1b}[2J\nFORGED LINE";
    fn moment(kind: u32) -> Moment {
        Moment { kind, at_ns: u64::MAX >> (kind % 64), host: u32::MAX }
    }
    type Forgery = fn(&mut Ran);
    let forgeries: [(_, Forgery); _] = [
        ("cpu_us", |ran| ran.cpu_us = u64::MAX),
        ("took_ms", |ran| ran.took_ms = u64::MAX),
        ("moments", |ran| ran.moments = (0..10_000).map(|kind| moment(kind * 7)).collect()),
        ("failures", |ran| ran.failures = vec![LINE.into()]),
        ("sometimes", |ran| ran.sometimes = vec![(LINE.into(), false)]),
    ];
    for (field, forge) in forgeries {
        let store = format!(".tidelock-{field}");
        bench.copy(".tidelock-honest", &store);
        bench.store(&store).rewrite(|body| {
            if let Body::Attempt(Attempt { run, event: Event::Ran(ran), .. }) = body
                && run.seed == 1
            {
                forge(ran);
            }
            true
        });
        let command = format!("hunt s.yaml --store {store} --runs 40 --branches");
        let ended = match field {
            "sometimes" => {
                bench.tidelock(&format!("{command} --until never")).expect(1).says("no run met")
            }
            _ => hunt_in_vain(&bench, &command, &store),
        };
        let ended = ended.says(" 0 found").says("resuming: 3 runs");
        let said = ended.stdout + &ended.stderr;
        assert!(!said.contains('\u{1b}') && !said.contains("\nFORGED"), "{said}");
    }
}

#[test]
fn a_hunt_in_which_a_run_gave_no_result_does_not_pass() {
    let bench = Bench::default();
    let checks = "checks: [{ run: [sh, -c, 'test $TIDELOCK_SEED != 1 || kill -9 $$'] }]";
    bench.write("s.yaml", tidelock_tests::alone("/bin/true", "") + checks);
    // It counts towards the budget, and is remembered when the hunt is resumed.
    for _ in 0..2 {
        let ended = bench.tidelock("hunt s.yaml --store store --runs 3 --jobs 1");
        ended.expect(4).says("2 runs").says("1 more without a result");
    }
}

#[test]
fn runs_that_give_no_result_use_up_the_core_time() {
    let bench = hooked_bench("/bin/true", "");
    let mut hunt = bench.command("hunt s.yaml --store store --core-time 1s --jobs 1".split(' '));
    execute(hunt.env("HOOK", "sleep 0.4; kill -KILL $$")).expect(4).says("1 more without");
}

#[test]
fn a_failure_counts_while_it_awaits_its_rerun() {
    let bench = hooked_bench("/bin/true", "");
    // Seed 89 is among the runs that a hunt makes twice, and this sweep doesn't.
    let sweep = "sweep s.yaml --chaos --store store --rerun-percent 0 --seeds 1,89";
    execute(bench.command(sweep.split(' ')).env("HOOK", "[ $TIDELOCK_SEED = 1 ]")).expect(1);
    bench.tidelock("hunt s.yaml --store store --core-time 1us").expect(1).says("1 found");
}

#[test]
fn a_hunt_that_only_meets_a_named_error_says_so_by_its_status() {
    let bench = bench("trouble", &alone("./trouble", "unsupported 1000"));
    bench.tidelock("run s.yaml --out run").expect(3);
    bench.tidelock("hunt s.yaml --store store --runs 2").expect(3).says("stopped: ");
}

#[test]
fn a_sweep_that_only_meets_a_named_error_says_so_by_its_status() {
    let bench = bench("trouble", &alone("./trouble", "unsupported 1000"));
    bench.tidelock("sweep s.yaml --store store --seeds 1..2").expect(3).says("2 stopped");
}

#[test]
fn trials_whose_check_had_no_input_show_no_fix() {
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        "general: { stop_time: 50s }
hosts: { a: { logs: [app.log], processes: [{ path: sh, args: /scenario/app }] } }
checks: [{ must_not_print: corrupt }]",
    );
    bench.write("app", "echo corrupt >> app.log");
    bench.tidelock("hunt s.yaml --store old --runs 1").expect(1);
    bench.tidelock("fetch old --seed 1 --out bug").expect(0);
    bench.write("app", "echo corrupt >> other.log");
    let ended = bench.tidelock("hunt s.yaml --like bug --store new --runs 10").expect(1);
    ended.says("not shown: 10 left a check undecided");
}

#[test]
fn a_fix_that_fails_in_another_way_does_not_pass_whatever_is_looked_for() {
    let bench = Bench::default();
    bench.write("app", "exit 7");
    bench.run(&tidelock_tests::alone("/bin/sh", "/scenario/app"), "bug", "").expect(1);
    bench.write("app", "kill -SEGV $$");
    for until in ["", "--until exited"] {
        let hunt = format!("hunt scenario.yaml --like bug --store store --runs 2 {until}");
        bench.tidelock(&hunt).expect(1).says("failed in other ways");
    }
}

#[test]
fn a_sweep_of_no_seeds_does_not_pass_for_a_hunt_that_failed() {
    let bench = Bench::default();
    bench.write("s.yaml", tidelock_tests::alone("/bin/false", ""));
    bench.tidelock("hunt s.yaml --store store --runs 1").expect(1);
    bench.tidelock("sweep --store store").expect(2).says("no seeds");
}

#[test]
fn the_script_for_ci_leaves_a_report_and_a_bundle_that_replays() {
    let step = |bench: &Bench, runs: &str| {
        let mut script = Command::new(root().join("docs/deploy/hunt.sh"));
        script
            .args(format!("s.yaml out --runs {runs} --jobs 4").split(' '))
            .current_dir(bench.path(""));
        script.env("TIDELOCK", binary("tidelock")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
        execute(&mut script)
    };
    let failing = bench("lease_holder", LEASE);
    step(&failing, "400").expect(1);
    assert_eq!(failing.files("out").len(), 5);
    let again = step(&failing, "400").expect(2).says("already exists");
    assert!(!(again.stdout + &again.stderr).contains("found"), "it must refuse before it hunts");
    fs::remove_file(failing.path("lease_holder")).unwrap();
    failing.tidelock("replay out/failure.bundle").expect(0).says("identical");

    let nightly = Bench::default();
    nightly.write("s.yaml", alone("false", ""));
    step(&nightly, "1 --seed 12345678901").expect(1);
    assert!(nightly.path("out/failure.bundle").exists());

    let passing = Bench::default();
    passing.write("s.yaml", alone("true", ""));
    step(&passing, "5").expect(0);
    assert!(
        passing.path("out/report.html").exists() && !passing.path("out/failure.bundle").exists()
    );
}

#[test]
fn a_hunt_names_what_has_passed_only_by_allow_or_by_its_parent() {
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        "general: { stop_time: 1s }
hosts: { h: { allow: [{ exit: 9 }], processes: [{ path: sh, args: [-c, 'perl -e \"exit 3\" | cat'] }] } }",
    );
    let ended = bench.tidelock("hunt s.yaml --store store --runs 3 --jobs 1").expect(0);
    ended.says("allowed 3 times: h/perl: exited with 3").says("never used: { exit: 9 }");
}
