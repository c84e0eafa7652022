//! Sweeps on one machine, with a folder as the store.

use std::fs;
use std::process::Stdio;

use tidelock_tests::sweeps::{
    TINY, by_seed, compare_with_plain_runs, hooked_bench, tiny_bench, write_poison,
};
use tidelock_tests::{Bench, alone, binary, eventually, execute};

const SWEEP: &str = "sweep tiny/scenario.yaml --store store --jobs 4 --seeds";

/// A program that fails in two ways, each for about a quarter of the seeds.
fn flaky_bench() -> Bench {
    let bench = Bench::default();
    let script = "-c 'n=$(od -An -N1 -tu1 /dev/urandom); exit $((n < 128 ? 0 : n / 64))'";
    bench.write("flaky.yaml", alone("/bin/sh", script));
    bench
}

#[test]
fn failures_are_grouped_and_the_printed_commands_replay_them() {
    let bench = flaky_bench();
    let swept = bench.tidelock("sweep flaky.yaml --seeds 1..40 --store store --jobs 4").expect(1);
    let groups = swept.stdout.lines().filter(|line| line.starts_with("failed: "));
    assert_eq!(groups.count(), 2, "{}", swept.stdout);
    let results = by_seed(&bench.tidelock("results store --json").expect(0));
    assert!(results.keys().copied().eq(1..=40));
    compare_with_plain_runs(&bench, "flaky.yaml", &results);

    let command = swept.stdout.lines().find(|line| line.contains("replay")).expect("a command");
    let (fetch, replay) = command.split_once(" && tidelock").expect("two commands");
    bench.tidelock(&fetch.replace("tidelock", "")).expect(0);
    bench.tidelock(replay).expect(0).says("identical");
    bench.tidelock(&replay.replace("replay", "verify")).expect(0);
    bench.tidelock(&fetch.replace("tidelock", "")).expect(2).says("already exists");
    bench.tidelock("fetch store --seed 41 --out none").expect(2);
    bench.tidelock("verify store").expect(0).says("40 runs");
    bench.tidelock("report store --out -").expect(0).says("exited with 3");
}

#[test]
fn it_can_stop_at_the_first_failure_and_keep_only_failures() {
    let bench = flaky_bench();
    let sweep = "sweep flaky.yaml --store store --jobs 2 --rerun-percent 0 --seeds";
    let first = format!("{sweep} 1..100000 --stop-at-first-failure --keep-failing-only");
    bench.tidelock(&first).expect(1).says("pending");
    bench.tidelock(&format!("{sweep} 1..20 --keep-failing-only")).expect(1).says("screened");
    let kept = by_seed(&bench.tidelock("results store --json"));
    assert!(kept.values().all(|result| result["outcome"] == "failed"));
    let screened = (1..=20).find(|seed| !kept.contains_key(seed)).expect("one passes");
    bench.tidelock(&format!("fetch store --seed {screened} --out run")).expect(2).says("screened");

    bench.tidelock(&format!("{sweep} 1..20")).expect(1);
    bench.tidelock(&format!("fetch store --seed {screened} --out run")).expect(0);
}

#[test]
fn killed_again_and_again_it_resumes_and_repeats_no_finished_seed() {
    let bench = tiny_bench();
    let arguments = format!("{SWEEP} 1..120 --rerun-percent 0");
    let results = || by_seed(&bench.tidelock("results store --json"));
    for goal in [1, 30, 60] {
        let mut command = bench.command(arguments.split(' '));
        let mut sweep = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        eventually("progress", || results().len() >= goal);
        sweep.kill().and_then(|()| sweep.wait()).unwrap();
    }
    bench.tidelock(&arguments).expect(0).says("resuming");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("120 runs");
    compare_with_plain_runs(&bench, "tiny/scenario.yaml", &results());
    let scratch = bench.path(Bench::CACHE).join("tidelock/.tidelock-scratch");
    assert_eq!(fs::read_dir(scratch).unwrap().count(), 0);

    // Were any seed run again, this would hold it for ever.
    bench.write("closed", "");
    execute(bench.command(arguments.split(' ')).env("GATE", bench.path("closed"))).expect(0);
}

#[test]
fn a_seed_that_kills_its_run_is_set_aside_until_it_is_retried() {
    let bench = tiny_bench();
    write_poison(&bench, 3);
    let mut poisoned = bench.command(format!("{SWEEP} 1..8").split(' '));
    execute(poisoned.env("POISON", bench.path("poison"))).expect(4).says("set aside: the run died");
    assert_eq!(by_seed(&bench.tidelock("results store --json")).len(), 7);
    bench.tidelock(&format!("{SWEEP} 1..8")).expect(4);
    bench.tidelock(&format!("{SWEEP} 1..8 --retry")).expect(0).says("8 passed");
}

#[test]
fn a_seed_that_gets_no_trace_or_no_rerun_is_named_though_it_has_a_result() {
    let bench = hooked_bench("/bin/true", "");
    let sweep = |options: &str, hook: &str| {
        let arguments = format!("sweep s.yaml --store store --seeds 1 {options}");
        execute(bench.command(arguments.split_whitespace()).env("HOOK", hook))
    };
    sweep("--keep-failing-only --rerun-percent 0", "").expect(0);
    for wish in ["--rerun-percent 0", "--rerun-percent 100"] {
        sweep(wish, "kill -KILL $$").expect(4).says("set aside: the checker").says("--retry");
        sweep(wish, "").expect(4).says("set aside");
        sweep(&format!("{wish} --retry"), "").expect(0).says("1 passed");
    }
}

#[test]
fn an_error_of_the_real_disk_while_a_run_is_judged_is_no_failure_of_the_run() {
    // Each thread has its own count of calls, and those that read inputs would be struck first.
    fail_reads_of("trace/blocks", &[]);
}

#[test]
fn nor_is_one_while_an_input_is_read_the_users_mistake() {
    // Only this file's reads count, since the real linker's number of reads depends on the machine.
    fail_reads_of("ld.so.cache", &["-f", "-b", "execve", "-P", "/etc/ld.so.cache"]);
}

#[test]
fn nor_does_a_failed_stat_leave_a_gap_in_a_stored_file() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/sh", "-c 'mkdir d; seq 200000 > d/x'"));
    bench.write(
        "fault.c",
        r#"int statx(int at, const char *path, int flags, unsigned mask, void *into) {
            static int seen;
            if (path && strlen(path) > 2 && !strcmp(path + strlen(path) - 2, "/d") && ++seen == 3)
                return errno = EIO, creat("struck", 0600), -1;
            return syscall(332, at, path, flags, mask, into);
        }"#,
    );
    let build = "-shared -fPIC -w -include errno.h -include string.h -o fault.so fault.c";
    execute(std::process::Command::new("cc").args(build.split(' ')).current_dir(bench.path("")))
        .expect(0);
    let mut run = bench.command("run s.yaml --workers 1 --out run".split(' '));
    execute(run.env("LD_PRELOAD", bench.path("fault.so"))).expect(0);
    assert!(bench.path("struck").exists());
    let expected: String = (1..=200_000).map(|number| format!("{number}\n")).collect();
    assert!(fs::read_to_string(bench.path("run/hosts/host/d/x")).unwrap() == expected);
}

fn fail_reads_of(file: &str, options: &[&str]) {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/echo", "hello") + "checks: [{ must_print: hello }]");
    let struck = (1..=12).filter(|number| {
        let mut run = std::process::Command::new("strace");
        run.args(options).args("-y -qq -o calls -e signal=none -e trace=pread64 -e".split(' '));
        run.arg(format!("inject=pread64:error=EIO:when={number}")).arg(binary("tidelock"));
        run.args(format!("run s.yaml --workers 1 --out run{number}").split(' '));
        let ended = execute(
            run.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE)),
        );
        let calls = fs::read_to_string(bench.path("calls")).unwrap();
        let is_struck = calls.lines().any(|it| it.contains(file) && it.contains("INJECTED"));
        assert!(!is_struck || ended.code == Some(4), "{ended:?}");
        is_struck
    });
    assert!(struck.count() > 0);
}

#[test]
fn another_scenario_or_program_never_mixes_in() {
    let bench = tiny_bench();
    let scenario = TINY.replace("/usr/bin/od", "./od");
    fs::copy("/usr/bin/od", bench.path("tiny/od")).unwrap();
    bench.write("tiny/scenario.yaml", &scenario);
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
    bench.tidelock("sweep tiny/scenario.yaml --seeds 1 --store run").expect(2);

    bench.write("tiny/scenario.yaml", scenario.replace("N8", "N9"));
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(2).says("another scenario");
    bench.write("tiny/scenario.yaml", &scenario);
    fs::copy(binary("driftnet-relay"), bench.path("tiny/od")).unwrap();
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(2).says("/od was");

    fs::remove_dir_all(bench.path("tiny")).unwrap();
    bench.tidelock("sweep --allow-checkers --store store --seeds 1..4").expect(0).says("4 passed");
    let mut fetch = bench.command("fetch store --seed 4 --out run4 --bundle bundle".split(' '));
    execute(fetch.env("XDG_CACHE_HOME", bench.path("cache"))).expect(0);
    bench.tidelock("replay bundle").expect(0).says("identical");
}

#[test]
fn short_seeds_share_objects_and_each_is_fetched_whole() {
    let bench = flaky_bench();
    bench.tidelock("sweep flaky.yaml --seeds 1..800 --store store --jobs 4").expect(1);
    assert!(bench.files("store/blobs").len() < 800);
    let mut results = by_seed(&bench.tidelock("results store --json").expect(0));
    assert!(results.keys().copied().eq(1..=800));
    bench.tidelock("verify store").expect(0).says("800 runs");
    bench.tidelock("fetch store --seed 799 --out run").expect(0);
    bench.tidelock("replay run").expect(0).says("identical");
    compare_with_plain_runs(&bench, "flaky.yaml", &results.split_off(&790));
}

#[test]
fn a_damaged_trace_does_not_count_and_is_run_again() {
    let bench = tiny_bench();
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    bench.store("store").rot(2);

    bench.tidelock("verify store").expect(1).says("seed 2");
    bench.tidelock("fetch store --seed 2 --out run").expect(1);
    assert!(!bench.path("run").exists());
    bench.tidelock(&format!("{SWEEP} 1..3 --verify")).expect(0);
    bench.tidelock("collect store").expect(0).says("deleted 1 objects");
    bench.tidelock("verify store").expect(0).says("3 runs");
}

#[test]
fn a_sweep_that_verifies_also_runs_the_seeds_that_are_new() {
    let bench = tiny_bench();
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    bench.tidelock(&format!("{SWEEP} 2..9 --verify")).expect(0).says("8 seeds: 8 passed");
    bench.tidelock("verify store").expect(0).says("9 runs");
}

#[test]
fn what_the_store_lacks_for_now_is_no_failure_of_the_sweep() {
    let bench = tiny_bench();
    bench.tidelock(&format!("{SWEEP} 1..1")).expect(0);
    fs::remove_dir_all(bench.path("store/cache")).unwrap();
    let program = bench.store("store").input(fs::read("/usr/bin/od").unwrap());
    fs::rename(&program, bench.path("away")).unwrap();
    bench
        .tidelock("sweep --allow-checkers --store store --seeds 1..2")
        .expect(4)
        .says("is missing from the store");
    bench.tidelock("verify store").expect(1);
    fs::rename(bench.path("away"), program).unwrap();
    bench.tidelock("sweep --allow-checkers --store store --seeds 1..2").expect(0);
}

/// Each seed reads another file, leaves one of its own, and runs a program that it has written.
const MESSY: &str = r#"
general: { stop_time: 1 min }
hosts:
  a:
    processes:
      - path: /bin/sh
        args:
          - -c
          - |
            n=$(od -An -N1 -tu1 /dev/urandom)
            ls . /tmp; cat ../../../$((n % 3)).txt; echo $n >> /tmp/left
            cp /bin/dash own; echo $n >> own; ./own -c 'echo $$'
"#;

#[test]
fn a_seed_is_the_same_after_others_as_in_a_new_process_with_no_cache() {
    let bench = Bench::default();
    bench.write("messy/scenario.yaml", MESSY);
    (0..3).for_each(|number| bench.write(&format!("messy/{number}.txt"), number.to_string()));
    let mut sweep = std::process::Command::new("strace");
    sweep.args(["-f", "-e", "trace=execve", "-o", "starts"]).arg(binary("tidelock"));
    sweep.args("sweep messy/scenario.yaml --store store --jobs 1 --seeds 1..12".split(' '));
    sweep.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    execute(sweep.args(["--rerun-percent", "0"])).expect(0);
    let starts = fs::read_to_string(bench.path("starts")).unwrap();
    assert!((1..6).contains(&starts.matches(r#""run-for", "worker""#).count()), "{starts}");

    for seed in 1..=12 {
        fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
        bench
            .tidelock(&format!("run messy/scenario.yaml --seed {seed} --out cold{seed}"))
            .expect(0);
        bench.tidelock(&format!("fetch store --seed {seed} --out warm{seed}")).expect(0);
        let [warm, cold] =
            ["warm", "cold"].map(|it| bench.json(&format!("{it}{seed}/manifest.json")));
        assert_eq!((&warm["digest"], &warm["inputs"]), (&cold["digest"], &cold["inputs"]));
    }
}
