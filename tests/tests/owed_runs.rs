//! A hunt accounts for every run that it has chosen, and no command loses its verdict on the way out.

use std::fs;
use std::process::{Command, Stdio};

use tidelock_tests::sweeps::hooked_bench;
use tidelock_tests::{Bench, Ended, alone, eventually, execute};

const HANG: &str = "while kill -0 $PPID; do :; done";

/// A hunt whose checker notes each seed in `.tidelock-begun`, and does `trouble` for the `planted` one.
fn hunt(bench: &Bench, planted: u64, trouble: &str, options: &str) -> Command {
    let begun = bench.path(".tidelock-begun");
    let hook = format!(
        "echo $TIDELOCK_SEED >> {}; [ $TIDELOCK_SEED != {planted} ] || {trouble}",
        begun.display()
    );
    let mut command = bench.command(format!("hunt s.yaml --store store {options}").split(' '));
    command.env("HOOK", hook);
    command
}

fn begun(bench: &Bench) -> Vec<u64> {
    let text = fs::read_to_string(bench.path(".tidelock-begun")).unwrap_or_default();
    text.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn once_a_bad_seed_has_begun_no_hunt_passes_wherever_it_is_killed_and_whatever_its_budget() {
    let budgets = ["--runs 1", "--runs 30", "--runs 30 --screen", "--until never", "--seed 1"];
    for case in 0..9 {
        let (bench, mut random) = (hooked_bench("/bin/true", ""), fastrand::Rng::with_seed(case));
        let (planted, trouble) =
            (random.u64(2..12), ["exit 1", HANG, "kill -KILL $$"][case as usize % 3]);
        while !begun(&bench).contains(&planted) {
            let enough = begun(&bench).len() + random.usize(1..8);
            let mut hunt = hunt(&bench, planted, trouble, &format!("--jobs {}", random.u8(1..4)));
            let mut hunt = hunt.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
            let is_time = || begun(&bench).len() >= enough || begun(&bench).contains(&planted);
            eventually("more runs begin", is_time);
            hunt.kill().unwrap();
            hunt.wait().unwrap();
        }
        for core_time in ["1us", "1s"] {
            let budget = random.choice(budgets).unwrap();
            let options = format!("--jobs {} --core-time {core_time} {budget}", random.u8(1..4));
            let ended = execute(&mut hunt(&bench, planted, trouble, &options));
            assert!(matches!(ended.code, Some(1 | 4)), "case {case}: {options}: {}", ended.stdout);
        }
    }
}

#[test]
fn a_seed_that_is_dropped_is_named_and_owed_until_it_has_a_result() {
    let bench = hooked_bench("/bin/true", "");
    execute(&mut hunt(&bench, 3, HANG, "--runs 2 --jobs 1")).expect(0);
    let ended = execute(&mut hunt(&bench, 3, HANG, "--runs 3 --jobs 1 --core-time 5s"));
    ended.expect(4).says("unfinished: seed 3,").says("1 more without a result");
    let results = bench.tidelock("results store --junit -").says("2 passed, 1 pending");
    results.says(r#"errors="1""#);
    execute(&mut hunt(&bench, 3, "true", "--runs 1")).expect(0).says("3 runs");
}

#[test]
fn a_failure_is_stored_before_the_next_run_of_its_job() {
    // Runs that cost nothing make jobs as long as they can be.
    for failing in [5, 6] {
        let bench = hooked_bench("/bin/true", "");
        bench.tidelock("hunt s.yaml --store store --runs 3 --jobs 1").expect(0);
        bench.store("store").rewrite(|body| {
            use tidelock_ledger::{Attempt, Body, Event};
            if let Body::Attempt(Attempt { event: Event::Ran(ran), .. }) = body {
                ran.cpu_us = 1;
            }
            true
        });
        let next = failing + 1;
        let hook = format!("case $TIDELOCK_SEED in {failing}) exit 1;; {next}) {HANG};; esac");
        let mut hunt =
            bench.command("hunt s.yaml --store store --jobs 1 --core-time 9s".split(' '));
        execute(hunt.env("HOOK", hook)).expect(1).says("1 found");
    }
}

#[test]
fn a_sound_programs_hunt_passes_when_its_core_time_ends() {
    let bench = hooked_bench("/bin/true", "");
    for _ in 0..2 {
        bench.tidelock("hunt s.yaml --store store --jobs 4 --core-time 3s").expect(0);
        assert!(!bench.tidelock("results store").stderr.contains("pending"));
    }
}

#[test]
fn another_searchs_runs_use_up_no_budget() {
    let bench = hooked_bench("/bin/true", "");
    execute(&mut hunt(&bench, 3, "exit 1", "--runs 4 --seed 1")).expect(0);
    bench.tidelock("sweep s.yaml --chaos --store store --seeds 50..53").expect(0);
    execute(&mut hunt(&bench, 3, "exit 1", "--runs 4")).expect(1);
}

#[test]
fn a_hunt_in_which_no_run_could_be_made_goes_on_once_they_can() {
    let bench = hooked_bench("/bin/true", "");
    let hunt = "hunt s.yaml --store store --jobs 1 --runs 12";
    execute(bench.command(hunt.split(' ')).env("HOOK", "kill -KILL $$")).expect(4);
    bench.tidelock(hunt).expect(0).says("12 runs");
}

/// Checks the `fix` of a script that fails in every run.
fn check_fix(rest_of_scenario: &str, fix: &str, hook: &str) -> Ended {
    let bench = hooked_bench("/bin/sh", "/scenario/app");
    let scenario = fs::read_to_string(bench.path("s.yaml")).unwrap();
    bench.write("s.yaml", format!("{scenario}\n{rest_of_scenario}"));
    bench.write("app", "echo compacting; exit 7");
    bench.tidelock("hunt s.yaml --store old --runs 1").expect(1);
    bench.tidelock("fetch old --seed 1 --out bug").expect(0);
    bench.write("app", fix);
    let like =
        "hunt s.yaml --like bug --store new --runs 12 --jobs 1 --core-time 9s --allow-checkers";
    execute(bench.command(like.split(' ')).env("HOOK", hook))
}

#[test]
fn only_a_hunt_that_passes_calls_a_bug_fixed() {
    let in_last_new_trial =
        |trouble| format!("[ $TIDELOCK_SEED != 13 ] || ! grep -rq mended . || {trouble}");
    check_fix("", "echo mended", "").expect(0).says("fixed, or at least rarer");
    let fault = "faults: [{ do: pause, for: 1ms, on_output: compacting }]";
    for (rest, hook, status, words) in [
        ("", in_last_new_trial(HANG), 4, "more gave no result"),
        ("", in_last_new_trial("exit 1"), 1, "not shown: 1 failed in other ways"),
        (fault, String::new(), 1, "not shown: the trials did not test"),
    ] {
        let ended = check_fix(rest, "echo mended", &hook).expect(status).says(words);
        assert!(!ended.stdout.contains("fixed"), "{}", ended.stdout);
    }
}

#[test]
fn a_reader_that_has_gone_changes_no_exit_status() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/false", ""));
    let status_of = |arguments: &str| {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = bench.command(arguments.split(' '));
        command.stdout(writer).stderr(Stdio::null()).status().unwrap().code()
    };
    assert_eq!(status_of("hunt s.yaml --runs 2 --store hunted --junit -"), Some(1));
    assert_eq!(status_of("sweep s.yaml --seeds 1 --store store --junit -"), Some(1));
    assert_eq!(status_of("sweep s.yaml --seeds 2 --store store"), Some(1));
    assert_eq!(status_of("results store"), Some(0));
    fs::remove_file(bench.store("store").trace(|held| held.run.seed == 1).0).unwrap();
    assert_eq!(status_of("results store"), Some(1));
}

#[test]
fn an_undecided_seed_keeps_its_trace_where_passes_do_not() {
    let bench = Bench::default();
    let checks = "host_option_defaults: { logs: [log] }\nchecks: [{ must_not_print: oops }]";
    bench.write("s.yaml", alone("/bin/true", "") + checks);
    for option in ["keep-failing-only", "screen"] {
        bench.tidelock(&format!("sweep s.yaml --seeds 1 --store {option} --{option}")).expect(1);
        bench.tidelock(&format!("results {option}")).says("1 undecided");
        bench.tidelock(&format!("fetch {option} --seed 1 --out {option}.run")).expect(0);
    }
}

#[test]
fn an_old_rerun_does_not_confirm_files_that_have_changed() {
    let bench = Bench::default();
    let host = "{ execution: native, processes: [{ path: sh, args: /scenario/app }] }";
    let general = "general: { stop_time: 1s, cpu_budget: 1s }";
    bench.write("s.yaml", format!("{general}\nhosts: {{ h: {host} }}"));
    let sweep = "sweep s.yaml --seeds 1 --store store --rerun-percent 100";
    bench.write("app", "exit 0");
    bench.tidelock(sweep).expect(0);
    bench.write("app", "n=0; while :; do n=$((n + 1)); done");
    fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
    bench.tidelock(sweep).expect(4).says("was run with these files");
}

#[test]
fn an_old_junit_file_goes_though_the_scenario_is_refused() {
    let bench = Bench::default();
    for command in ["sweep --seeds 1 --chaos", "hunt --runs 1"] {
        let command = format!("{command} s.yaml --store store --junit results.xml");
        bench.write("s.yaml", alone("/bin/true", ""));
        bench.tidelock(&command).expect(0);
        bench.write("s.yaml", "hosts: 7");
        bench.tidelock(&command).expect(2);
        assert!(!bench.path("results.xml").exists());
    }
}
