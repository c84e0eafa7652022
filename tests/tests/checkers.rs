//! Checkers run on the real machine: which files they run from, when they may run, and when they end.

use std::fs;
use std::process::Stdio;

use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, alone, eventually};

/// A bench whose `s/s.yaml` has the script `s/check` as its checker. `$BENCH` is its folder.
fn with_checker(script: &str, more_keys: &str) -> Bench {
    let bench = Bench::default();
    bench.write(
        "s/s.yaml",
        alone("true", "") + &format!("checks: [{{ run: ./check, {more_keys} }}]"),
    );
    bench.write("s/check", format!("#!/bin/sh\nBENCH={}\n{script}\n", bench.path("").display()));
    bench
}

const SWEEP: &str = "sweep s/s.yaml --store store --jobs 1 --seeds";

#[test]
fn a_checker_that_is_rebuilt_during_a_sweep_changes_no_verdict() {
    let rebuild = "echo 'exit 0' > $BENCH/s/lib.sh; printf '#!/bin/sh\\n' > $BENCH/s/check";
    let bench = with_checker(&format!("{rebuild}; . $(dirname $0)/lib.sh"), "");
    bench.write("s/lib.sh", "exit 7");
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(1).says("3 failed");
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(2).says("another checker");
    bench.tidelock("fetch store --seed 3 --out run").expect(0);
    bench.tidelock("replay run --allow-checkers").expect(0).says("exit status: 7");
}

#[test]
fn all_that_a_checker_finds_in_the_scenarios_folder_is_pinned() {
    let script = "python3 -B $TIDELOCK_SCENARIO_FOLDER/judge.py && cd $TIDELOCK_SCENARIO_FOLDER &&
                  test -f data/*/a";
    let bench = with_checker(script, "files: [data]");
    let files = [("s/judge.py", "import rules"), ("s/rules.py", ""), ("s/data/deep/a", "")];
    files.iter().for_each(|(name, text)| bench.write(name, text));
    bench.write("s/secret", "no checker gets this");
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    assert!(!bench.store("store").input("no checker gets this").exists());
    bench.write("s/secret", "nor this");
    for (name, text) in files {
        bench.write(name, format!("{text} "));
        bench.tidelock(&format!("{SWEEP} 1")).expect(2).says("another checker");
        bench.write(name, text);
    }
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);

    let bench =
        with_checker("cat $TIDELOCK_SCENARIO_FOLDER/$(echo terces | rev) > $BENCH/seen", "");
    bench.write("s/secret", "words");
    bench.tidelock(&format!("{SWEEP} 1")).expect(1).says("could not be decided");
    assert_eq!(std::fs::read(bench.path("seen")).unwrap(), [0; 5]);
}

#[test]
fn a_stored_checker_runs_only_when_it_is_allowed_and_a_skipped_one_is_no_pass() {
    let bench = with_checker("touch $BENCH/ran; exit 1", "");
    bench.tidelock("run s/s.yaml --out run").expect(1);
    bench.tidelock("bundle run --out bundle").expect(0);
    bench.tidelock(&format!("{SWEEP} 1")).expect(1);
    bench.tidelock("fetch store --seed 1 --out fetched").expect(0);
    fs::remove_file(bench.path("s/check")).and(fs::remove_file(bench.path("s/s.yaml"))).unwrap();
    fs::remove_file(bench.path("ran")).unwrap();
    bench.tidelock("replay bundle --host host").expect(0);

    let ways = [
        ("replay run", 0, 0),
        ("replay bundle", 0, 0),
        ("shrink run --out small", 2, 0),
        ("shrink fetched --out smaller", 2, 0),
        ("sweep --store store --seeds 2", 2, 1),
    ];
    for (command, refused, allowed) in ways {
        bench.tidelock(command).expect(refused).says("\n  ./check\n").says("--allow-checkers");
        assert!(!bench.path("ran").exists(), "{command}");
        bench.tidelock(&format!("{command} --allow-checkers")).expect(allowed);
        fs::remove_file(bench.path("ran")).expect(command);
    }
    bench.tidelock("replay bundle --out again").expect(0);
    assert_eq!(bench.json("again/manifest.json")["outcome"], "unchecked");
}

#[test]
fn a_checker_that_is_killed_from_outside_gives_no_result_and_one_that_crashes_fails() {
    for (script, exit) in
        [("kill -TERM $$", 4), ("sh -c 'kill -HUP $$'; exit", 4), ("kill -ABRT $$", 1)]
    {
        with_checker(script, "").tidelock("run s/s.yaml --out run").expect(exit);
    }
}

#[test]
fn two_verdicts_of_one_digest_are_reported() {
    let bench = with_checker("test -e $BENCH/once && exit; touch $BENCH/once; exit 1", "");
    let swept = bench.tidelock(&format!("{SWEEP} 1 --rerun-percent 100"));
    swept.expect(1).says("a checker judged them differently");
    assert!(by_seed(&bench.tidelock("results store --json").expect(1)).is_empty());
    bench.tidelock("run s/s.yaml --out run").expect(0);
    fs::remove_file(bench.path("once")).unwrap();
    bench.tidelock("replay run --allow-checkers").expect(1).says("the same digest, but");
}

#[test]
fn nothing_that_a_checker_started_outlives_a_run_that_is_killed() {
    let bench = with_checker("sleep 1000 & echo $! > $BENCH/p; mv $BENCH/p $BENCH/pid; wait", "");
    let mut run = bench.command(["run", "s/s.yaml"]).stderr(Stdio::null()).spawn().unwrap();
    eventually("the checker starts", || bench.path("pid").exists());
    let pid = fs::read_to_string(bench.path("pid")).unwrap();
    let is_there = || {
        let command = fs::read(format!("/proc/{}/cmdline", pid.trim()));
        command.is_ok_and(|command| command.starts_with(b"sleep"))
    };
    eventually("its child starts", is_there);
    run.kill().and_then(|()| run.wait()).unwrap();
    eventually("its child ends", || !is_there());
}

#[test]
fn a_checker_sees_all_that_the_hosts_left_or_can_not_pass() {
    let judge = |script: &str, check: &str| {
        let bench = with_checker(&format!("cd host; {check}"), "");
        bench.write("s/app", script);
        bench.write("s/s.yaml", alone("sh", "-e /scenario/app") + "checks: [{ run: ./check }]");
        bench.tidelock("run s/s.yaml --out run")
    };
    let far = "printf a | dd of=data bs=1 seek=5G; printf b | dd of=data bs=1 seek=6G";
    let both = "test $(dd if=data bs=1 skip=5G count=1)$(tail -c 1 data) = ab";
    judge(far, both).expect(0).says("can't hold \"data\"");
    let links =
        "mkdir v; echo a > a; ln -s ../a v/up; ln -s $PWD/a v/absolute; ln -s /etc/passwd out";
    judge(links, "cmp a v/up && cmp a v/absolute && test -L out -a ! -e out").expect(0);
    judge(": > sh.$$.stdout", "true").expect(1).says("could not be shown");
    judge("ln -s a/../../b odd", "true").expect(1).says("could not be shown \"host/odd\"");
}
