//! Whatever a machine lacks, and whenever files are rebuilt, each stored result is that of a plain run.

use std::fs;
use std::process::Command;

use tidelock_tests::cgroup::{Group, NO_GROUPS};
use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, Ended, alone, binary, execute};

const SWEEP: &str = "sweep s.yaml --store store --rerun-percent 0 --seeds";

fn with_hook(bench: &Bench, hook: &str, arguments: &str) -> Ended {
    execute(bench.command(arguments.split(' ')).env("HOOK", hook).env("BENCH", bench.path("")))
}

/// Runs `tidelock` after the shell commands `before`, with mounts and process ids of its own.
fn contained(bench: &Bench, before: &str, hook: &str, arguments: &str) -> Ended {
    let mut command = Command::new("unshare");
    let script = format!("{before} && \"$0\" {arguments}; exit $?");
    command
        .args(["--pid", "--kill-child", "--mount-proc", "sh", "-c", &script])
        .arg(binary("tidelock"));
    command.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    execute(command.env("HOOK", hook))
}

/// Compares each stored result with a plain run, and then has a sound machine finish the sweep.
fn check_and_finish(bench: &Bench, hook: &str, seeds: usize) {
    let compare = || {
        let results = by_seed(&bench.tidelock("results store --json"));
        for (seed, result) in &results {
            if !bench.path(format!("plain{seed}")).exists() {
                with_hook(bench, hook, &format!("run s.yaml --seed {seed} --out plain{seed}"));
            }
            let plain = bench.json(&format!("plain{seed}/manifest.json"));
            assert_eq!(
                (&result["digest"], &result["outcome"]),
                (&plain["digest"], &plain["outcome"]),
                "seed {seed}"
            );
        }
        results.len()
    };
    compare();
    with_hook(bench, hook, &format!("{SWEEP} 1..{seeds} --jobs 2")).expect(1).says("1 failed");
    assert_eq!(compare(), seeds);
}

#[test]
fn under_any_limit_on_ids_each_result_is_a_plain_runs() {
    let mut random = fastrand::Rng::with_seed(1);
    for (guests, parts) in [(1, 60), (70, 1), (30, 50)] {
        let bench = hooked_bench("sh", "/scenario/fork.sh");
        let fork = |count| format!("for part in $(seq {count}); do sleep 0.2 & done; wait");
        bench.write("fork.sh", fork(guests));
        let hook = format!("{}; [ $TIDELOCK_SEED != {} ]", fork(parts), random.u64(1..=8));
        let Some(group) = Group::new(&bench, "pids", &["pids.max"], random.u64(150..200)) else {
            return eprintln!("{NO_GROUPS}");
        };
        let before = format!("export TOKIO_WORKER_THREADS=4 && {}", group.enter());
        contained(&bench, &before, &hook, &format!("{SWEEP} 1..8 --jobs 4"))
            .expect(1)
            .says("7 passed");
        check_and_finish(&bench, &hook, 8);
    }
}

#[test]
fn under_any_limit_on_disk_each_result_is_a_plain_runs() {
    let mut random = fastrand::Rng::with_seed(1);
    for (least_kib, jobs) in [(2000, 1), (4000, 1), (8000, 2), (11000, 3)] {
        let bench = hooked_bench("seq", "250000");
        let hook = format!(
            "sort host/*.stdout > all && sort -u all > distinct && cmp all distinct && [ $TIDELOCK_SEED != {} ]",
            random.u64(1..=3)
        );
        let size_kib = least_kib + random.u64(..2000);
        let before = format!(
            "mkdir -p $XDG_CACHE_HOME && mount -t tmpfs -o size={size_kib}k,mode=700 none $XDG_CACHE_HOME"
        );
        contained(&bench, &before, &hook, &format!("{SWEEP} 1..3 --jobs {jobs}"));
        check_and_finish(&bench, &hook, 3);
    }
}

#[test]
fn a_guest_that_is_killed_from_outside_is_its_workers_failure() {
    let bench = hooked_bench("sh", "/scenario/eat.sh");
    let endless = "dd if=/dev/urandom of=/dev/null bs=1M";
    bench.write("eat.sh", format!("[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || {endless}"));
    let ended = contained(&bench, "ulimit -t 2", "", &format!("{SWEEP} 1..5 --jobs 1"));
    ended.expect(4).says("killed from outside").says("set aside: on ");
}

#[test]
fn a_large_input_that_fits_a_plain_run_fits_a_sweep() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("head", "-c 1 /scenario/data"));
    bench.write("data", vec![1; 200 << 20]);
    let Some(group) =
        Group::new(&bench, "memory", &["memory.max", "memory.limit_in_bytes"], 512 << 20)
    else {
        return eprintln!("{NO_GROUPS}");
    };
    contained(
        &bench,
        &group.enter(),
        "",
        "sweep s.yaml --store store --seeds 1..2 --jobs 1 --rerun-percent 100",
    )
    .expect(0);
}

#[test]
fn second_runs_are_packed_where_no_other_fits() {
    for (program, options, status) in [("true", "--rerun-percent 100", 0), ("false", "--screen", 1)]
    {
        let bench = Bench::default();
        bench.write("s.yaml", alone(program, "").replace("processes", "count: 120, processes"));
        let Some(group) = Group::new(&bench, "pids", &["pids.max"], 150) else {
            return eprintln!("{NO_GROUPS}");
        };
        let sweep = format!("sweep s.yaml --store store --seeds 1 --jobs 1 --pack {options}");
        contained(&bench, &group.enter(), "", &sweep).expect(status).says("second runs are packed");
    }
}

#[test]
fn a_machine_whose_checker_fails_a_passed_seed_gives_no_verdict() {
    let bench = hooked_bench("true", "");
    with_hook(&bench, "", &format!("{SWEEP} 1..2")).expect(0);
    with_hook(&bench, "echo no module; false", &format!("{SWEEP} 1..3"))
        .expect(4)
        .says("no module");
    with_hook(&bench, "false", "sweep s.yaml --store store --seeds 1..2 --rerun-percent 100")
        .expect(4);
    with_hook(&bench, "", &format!("{SWEEP} 1..3")).expect(0).says("3 passed");
}

#[test]
fn a_readers_checker_leaves_an_expired_seed_as_it_was() {
    let bench = hooked_bench("true", "");
    with_hook(&bench, "", &format!("{SWEEP} 1")).expect(0);
    bench.tidelock("collect store --expire-after 0s").expect(0);
    let fetch = "fetch store --seed 1 --out run --allow-checkers";
    with_hook(&bench, "echo no module; false", fetch).expect(4).says("no module");
    bench.tidelock("results store").expect(0);
    with_hook(&bench, "", fetch).expect(0);
}

/// A bench whose `main.sh` reads `late.sh` in the seed that is returned, and not in the two before it.
fn bench_with_a_late_file() -> (Bench, u64) {
    let bench = hooked_bench("sh", "/scenario/main.sh");
    bench.write("main.sh", "ls /scenario > /dev/null; [ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || . /scenario/late.sh\n");
    bench.write("late.sh", "echo late\n");
    let mut early_seeds = 0;
    let is_first_late = |seed: &u64| {
        bench.tidelock(&format!("run s.yaml --seed {seed} --out runs/{seed}")).expect(0);
        let is_late = !bench.output(&format!("runs/{seed}"), "host", "stdout").is_empty();
        let is_found = is_late && early_seeds >= 2;
        early_seeds = if is_late { 0 } else { early_seeds + 1 };
        is_found
    };
    let seed = (1..100).find(is_first_late).unwrap();
    (bench, seed)
}

#[test]
fn a_rebuild_during_a_sweep_mixes_no_builds() {
    let (bench, late) = bench_with_a_late_file();
    let sweep = format!("{SWEEP} {}..{late} --jobs 1", late - 2);
    let rebuild = format!(
        "[ $TIDELOCK_SEED != {} ] || echo : | tee -a $BENCH/main.sh $BENCH/late.sh",
        late - 1
    );
    with_hook(&bench, &rebuild, &sweep).expect(2).says("have changed").says("main.sh");
    assert!(!by_seed(&bench.tidelock("results store --json")).contains_key(&late));
}

#[test]
fn a_file_that_is_only_added_during_a_sweep_stops_nothing() {
    let (bench, late) = bench_with_a_late_file();
    with_hook(&bench, "touch $BENCH/notes", &format!("{SWEEP} {}..{late} --jobs 1", late - 1))
        .expect(0);
}

#[test]
fn a_seed_whose_mapped_file_fills_the_disk_needs_no_retry() {
    let bench = Bench::default();
    bench.compile("programs/mapped_table.c", &[]);
    bench.write(
        "s.yaml",
        alone("./mapped_table", "").replace("10 min", "10 min, memory_budget: 100MiB"),
    );
    let before = "mkdir -p $XDG_CACHE_HOME && truncate -s 80M disk && mkfs.ext4 -q -b 4096 disk && \
                  mount -o loop disk $XDG_CACHE_HOME";
    let sweep = format!("{SWEEP} 1..4 --jobs 1");
    contained(&bench, before, "", &sweep).expect(4);
    bench.tidelock(&sweep).expect(0).says("4 passed");
}

#[test]
fn a_sweep_that_gives_up_on_its_machine_still_reports_the_failure_that_it_has() {
    let bench = hooked_bench("true", "");
    let hook = "[ $TIDELOCK_SEED = 1 ] && exit 1; exit 127";
    with_hook(&bench, hook, &format!("{SWEEP} 1..20 --jobs 1 --junit results.xml"))
        .expect(1)
        .says("can't run seeds on any machine")
        .says("1 failed");
    assert!(fs::read_to_string(bench.path("results.xml")).unwrap().contains("<failure"));
}

#[test]
fn a_checker_whose_tools_meet_a_full_disk_passes_no_seed() {
    let bench = hooked_bench("sh", "/scenario/twice.sh");
    bench.write("twice.sh", "seq 100000; echo 7");
    let hook = "! sort -S 64k host/*.stdout | uniq -d | grep .";
    let before = "export TMPDIR=$PWD/.tidelock-tmp; mkdir $TMPDIR && mount -t tmpfs -o size=64k none $TMPDIR";
    contained(&bench, before, hook, &format!("{SWEEP} 1")).expect(4).says("nearly full");
    with_hook(&bench, hook, &format!("{SWEEP} 1")).expect(1).says("1 failed");
}

#[test]
fn a_checker_is_right_whatever_the_temporary_folder_is_like() {
    let bench = hooked_bench("sh", "/scenario/app");
    let hook = "! sort -S 64k host/*.stdout | uniq -d | grep .";
    let on = |options: &str, arguments: &str| {
        let before = format!(
            "export TMPDIR=$PWD/.tidelock-tmp; mkdir -p $TMPDIR && mount -t tmpfs -o {options} none $TMPDIR"
        );
        contained(&bench, &before, hook, arguments)
    };
    for (program, status) in [("seq 100000; echo 7", 1), ("seq 100000", 0)] {
        bench.write("app", program);
        for (case, options) in ["size=64k", "nr_inodes=1", "ro", "size=0"].iter().enumerate() {
            on(options, &format!("run s.yaml --out run-{status}-{case}")).expect(status);
        }
        on("size=0", &format!("sweep s.yaml --seeds 1 --store store-{status}")).expect(status);
    }
}

#[test]
fn a_checkers_pass_beside_a_full_disk_is_no_verdict_in_a_plain_run() {
    let bench = hooked_bench("true", "");
    let before = "mkdir runs && mount -t tmpfs -o size=16m none runs";
    let hook = "cat /dev/zero > sorted; ! grep wrong sorted";
    contained(&bench, before, hook, "run s.yaml --out runs/run").expect(4).says("nearly full");
}

#[test]
fn a_relative_temporary_folder_passes_no_wrong_run() {
    let bench = hooked_bench("sh", "/scenario/app");
    bench.write("app", "seq 100000; echo 7");
    let hook = "! sort -S 64k host/*.stdout | uniq -d | grep .";
    contained(&bench, "export TMPDIR=tmp; mkdir tmp", hook, "run s.yaml --out run").expect(1);
}

#[test]
fn a_checker_that_is_short_of_inodes_passes_no_wrong_run() {
    let bench = hooked_bench("sh", "/scenario/app");
    bench.write("app", "seq 100000; echo 7");
    let hook = "! sort -S 64k host/*.stdout | uniq -d | grep .";
    let mount = "mkdir -p .tidelock-few && mount -t tmpfs -o nr_inodes";
    let before = format!("export TMPDIR=$PWD/.tidelock-few; {mount}=3 none $TMPDIR");
    contained(&bench, &before, hook, "run s.yaml --out run").expect(1);
    let before = format!("export TMPDIR=$PWD/.tidelock-few; {mount}=100 none $TMPDIR");
    contained(&bench, &before, hook, "run s.yaml --out .tidelock-few/run")
        .expect(4)
        .says("nearly full");
}

#[test]
fn a_disk_that_is_full_only_while_the_checker_runs_gives_no_verdict() {
    let bench = hooked_bench("true", "");
    let before = "mkdir -p runs && mount -t tmpfs -o size=16m none runs";
    for answer in ["true", "false"] {
        let hook = format!("cat /dev/zero > sorted; sleep 1; rm sorted; {answer}");
        contained(&bench, before, &hook, "run s.yaml --out runs/run").expect(4).says("nearly full");
    }
}
