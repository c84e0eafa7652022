//! A run that begins at a snapshot is the run that began at time zero, and a snapshot is only a cache.
//!
//! Every test that uses `--disturb` restores snapshots at random times too.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tidelock_tests::{Bench, alone, binary, counted, driftnet, edited, execute};

const FOLDER: &str = ".tidelock-cache/tidelock/snapshots";

fn snapshots(bench: &Bench) -> Vec<PathBuf> {
    let mut files = bench.files(FOLDER);
    files.retain(|file| !file.file_name().unwrap().to_string_lossy().starts_with('.'));
    files
}

/// Requires `out` to be the same run as `unbroken`. Returns the time in seconds at which it began.
fn start_of(bench: &Bench, out: &str) -> f64 {
    let [wanted, found] = ["unbroken", out].map(|run| bench.json(&format!("{run}/manifest.json")));
    // The files hold real times, and blocks in the order in which workers filled them.
    for (field, value) in wanted
        .as_object()
        .unwrap()
        .iter()
        .filter(|(field, _)| !["files", "checksum"].contains(&field.as_str()))
    {
        assert_eq!(*value, found[field], "{field}");
    }
    let [wanted, found] = ["unbroken", out].map(|run| {
        Vec::from_iter(
            bench.files(&format!("{run}/hosts")).iter().map(|file| fs::read(file).unwrap()),
        )
    });
    assert!(wanted == found, "the hosts' files differ");
    bench.tidelock(&format!("verify {out}")).expect(0);
    bench.json(&format!("{out}/stats.json"))["restored_s"].as_f64().unwrap_or(0.0)
}

fn run(bench: &Bench, scenario: &str, out: &str, options: &str) -> String {
    fs::remove_dir_all(bench.path(out)).ok();
    bench.forget_metering();
    bench.run(scenario, out, options).expect(0).stderr
}

fn start_with(bench: &Bench, scenario: &str, options: &str) -> f64 {
    run(bench, scenario, "run", options);
    start_of(bench, "run")
}

/// Saves the scenario at so many `seconds`, and restores it on another number of workers.
fn assert_is_restored(bench: &Bench, scenario: &str, seconds: f64, options: &str) {
    run(bench, scenario, "unbroken", "--workers 2");
    let options = format!("--snapshot {seconds}s {options}");
    let mut said = String::new();
    for (workers, start) in [(1, 0.0), (3, seconds)] {
        said += &run(bench, scenario, "run", &format!("{options} --workers {workers}"));
        assert_eq!(start_of(bench, "run"), start, "{scenario}\n{said}");
    }
}

fn sleeper() -> (Bench, String) {
    let bench = Bench::with_program("sleeper");
    bench.write("note", "first");
    (bench, alone("./sleeper", ""))
}

fn hosts(count: u32, program: &str, arguments: &str, general: &str) -> String {
    format!(
        "general: {{ stop_time: 10 min, {general} }}
hosts: {{ node: {{ count: {count}, user: root, processes: [{{ path: {program}, args: {arguments} }}] }} }}\n"
    )
}

#[test]
fn mappings_registers_and_generated_code_come_back_native_or_counted() {
    let (bench, scenario) = sleeper();
    assert_is_restored(&bench, &scenario, 0.5, "");
    assert_is_restored(&bench, &counted(&scenario), 0.5, "");
}

#[test]
fn packets_in_flight_come_back_packed_or_not_and_in_any_schedule() {
    for options in ["", "--pack", "--strict-lockstep", "--disturb --pack"] {
        let (bench, scenario) =
            (Bench::default(), edited(&driftnet("small.yaml"), &[("15 s", "3 s")]));
        assert_is_restored(&bench, &scenario, 1.25, options);
        assert_eq!(bench.json("run/stats.json")["packed_hosts"] == 15, options.contains("--pack"));
    }
}

#[test]
fn a_program_that_a_guest_wrote_comes_back() {
    let script = "-c 'cp /bin/sleep nap && echo >> nap && ./nap 1 && ./nap 1'";
    assert_is_restored(&Bench::default(), &alone("sh", script), 0.5, "");
}

#[test]
fn parked_pages_and_heaps_come_back_within_the_budget() {
    let bench = Bench::with_program("parked");
    for (count, arguments, options) in
        [(8, "table 32", ""), (8, "table 32", "--pack"), (2, "pipes 200", "")]
    {
        assert_is_restored(
            &bench,
            &hosts(count, "./parked", arguments, "memory_budget: 120 MiB"),
            50.0,
            options,
        );
    }
}

/// A file of a process, and its field for anonymous memory. A pass over these takes milliseconds.
const SHARE: [&str; 2] = ["smaps_rollup", "Pss_Anon:"];
/// This one is never less, since a shared page counts in full, and takes microseconds.
const RESIDENT: [&str; 2] = ["status", "RssAnon:"];

/// Runs `tidelock` with these `arguments`. Returns the KiB that it and each guest had, in pass after pass.
fn sample_memory(
    bench: &Bench,
    arguments: &str,
    [file, field]: [&str; 2],
) -> Vec<BTreeMap<String, u64>> {
    let kib_of = |pid: &str| -> Option<(String, u64)> {
        let sizes = fs::read_to_string(format!("/proc/{pid}/{file}")).ok()?;
        Some((pid.into(), sizes.split_once(field)?.1.split_whitespace().next()?.parse().ok()?))
    };
    let mut tidelock = bench
        .command(arguments.split(' '))
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let (engine, mut passes) = (tidelock.id().to_string(), Vec::new());
    while tidelock.try_wait().unwrap().is_none() {
        let threads = fs::read_dir(format!("/proc/{engine}/task")).unwrap().flatten();
        let guests = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children")));
        let processes = String::from_iter(guests) + &engine;
        passes.push(processes.split(' ').filter_map(kib_of).collect());
    }
    assert!(tidelock.wait().unwrap().success());
    passes
}

/// With a copy of the table for each worker, it would take 2,300 MiB.
#[test]
fn a_preforking_server_that_could_not_be_restored_in_its_budget_does_without() {
    let bench = Bench::with_program("hoarder");
    run(&bench, &hosts(1, "./hoarder", "28 fork 80", "memory_budget: 250 MiB"), "unbroken", "");
    for out in ["first", "second"] {
        let arguments = format!("run scenario.yaml --workers 1 --snapshot 2s --out {out}");
        let passes = sample_memory(&bench, &arguments, SHARE);
        let mib = passes.iter().map(|pass| pass.values().sum::<u64>()).max().unwrap() >> 10;
        assert!(mib < 500, "{out}: {mib} MiB");
        assert_eq!(start_of(&bench, out), 0.0);
        let reason = bench.json(&format!("{out}/stats.json"))["snapshot_failure"].to_string();
        assert!(reason.contains("forked processes share"), "{reason}");
    }
}

/// Restored, it takes some 310 MiB, so pages are parked while other processes are still being made.
#[test]
fn a_smaller_preforking_server_comes_back_within_its_budget() {
    let scenario = hosts(1, "./hoarder", "28 fork 9", "memory_budget: 270 MiB");
    assert_is_restored(&Bench::with_program("hoarder"), &scenario, 2.0, "");
}

/// Restores the scenario at 2 s. Returns the most MiB that it had.
fn peak_of_restored(bench: &Bench) -> u64 {
    let restore = "run scenario.yaml --workers 3 --snapshot 2s --out restored";
    // A pass that is held up would add a page that is parked meanwhile to the one that takes its room.
    let in_both = |pair: &[BTreeMap<String, u64>]| -> u64 {
        pair[0].iter().filter_map(|(pid, kib)| Some(kib.min(pair[1].get(pid)?))).sum()
    };
    let passes = sample_memory(bench, restore, RESIDENT);
    assert_eq!(start_of(bench, "restored"), 2.0);
    passes.windows(2).map(in_both).max().unwrap() >> 10
}

fn restored_as_parked_mib(bench: &Bench, out: &str) -> u64 {
    bench.json(&format!("{out}/stats.json"))["restored_as_parked_pages"].as_u64().unwrap_or(0) >> 8
}

/// With no page parked, they would take over 400 MiB. Their pages must be copied, since the first snapshot's file is the larger.
#[test]
fn restoring_does_not_outrun_the_guard_of_memory() {
    for (count, arguments) in [(1, "200 fork 1"), (8, "25 fork 1")] {
        let bench = Bench::with_program("hoarder");
        bench.compile("programs/parked.c", &[]);
        let scenario = format!(
            "general: {{ stop_time: 10 min, memory_budget: 270 MiB }}
hosts:
  early: {{ processes: [{{ path: ./parked, args: table 16 }}] }}
  node: {{ count: {count}, processes: [{{ path: ./hoarder, args: {arguments}, start_time: 1500ms }}] }}"
        );
        run(&bench, &scenario, "unbroken", "--snapshot 1s --snapshot 2s");
        let mib = peak_of_restored(&bench);
        assert!((100..330).contains(&mib), "{count} of {arguments}: {mib} MiB");
        assert!(restored_as_parked_mib(&bench, "restored") < 20);
    }
}

/// They have 400 MiB, of which they read a sixty-fourth again.
#[test]
fn a_restored_run_takes_memory_only_for_the_pages_that_it_touches() {
    for (count, arguments) in [(1, "200 fork 1"), (8, "25 fork 1")] {
        let bench = Bench::with_program("hoarder");
        run(&bench, &hosts(count, "./hoarder", arguments, ""), "unbroken", "--snapshot 2s");
        let mib = peak_of_restored(&bench);
        assert!(mib < 200, "{count} of {arguments}: {mib} MiB");
        assert!(restored_as_parked_mib(&bench, "restored") >= 399);
    }
}

#[test]
fn damage_that_is_met_long_after_restoring_costs_only_time() {
    let (bench, scenario) = (Bench::with_program("parked"), hosts(5, "./parked", "table 16", ""));
    run(&bench, &scenario, "unbroken", "");
    for is_large in [false, true] {
        start_with(&bench, &scenario, "--snapshot 50s");
        assert_eq!(start_with(&bench, &scenario, "--snapshot 50s"), 50.0);
        assert!(restored_as_parked_mib(&bench, "run") >= 79);
        let [path] = &snapshots(&bench)[..] else { panic!("one snapshot is one file") };
        let file = fs::File::options().write(true).open(path).unwrap();
        let damage = if is_large { &[0; 1 << 16][..] } else { b"damaged" };
        file.write_all_at(damage, 8 << 20).unwrap();
        let said = run(&bench, &scenario, "run", "--snapshot 50s");
        assert!(said.contains("a page is damaged"), "{said}");
        assert_eq!(start_of(&bench, "run"), 0.0);
    }
}

/// A quarter of the disk is 10 MiB, and half is 20.
#[test]
fn a_snapshot_may_take_half_the_disk_and_a_larger_one_is_given_up_early() {
    let bench = Bench::with_program("parked");
    for mib in [1, 14, 200] {
        bench.write(&format!("{mib}.yaml"), hosts(1, "./parked", &format!("table {mib}"), ""));
    }
    let script = r#"mkdir .tidelock-disk && mount -t tmpfs -o size=40m small .tidelock-disk || exit
        export XDG_CACHE_HOME="$PWD/.tidelock-disk"
        "$0" run 14.yaml --snapshot 9s && "$0" run 200.yaml --snapshot 9s --out vast || exit
        for seed in 1 2 3 4 5 6 7 8 9; do "$0" run 1.yaml --seed $seed --snapshot 9s || exit; done
        "$0" run 14.yaml --snapshot 9s --out again"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    execute(command.current_dir(bench.path(""))).expect(0);
    assert_eq!(bench.json("again/stats.json")["restored_s"], 9.0);
    let failure = bench.json("vast/stats.json")["snapshot_failure"].to_string();
    let figure = |before: &str| -> u64 {
        let (_, rest) = failure.split_once(before).expect(&failure);
        rest.split(' ').next().unwrap().parse().unwrap()
    };
    assert!((160..260).contains(&figure("take about ")) && figure("its first ") <= 14, "{failure}");
}

#[test]
fn spilled_files_come_back() {
    let bench = Bench::with_program("spill");
    for way in ["own", "mapped", "grown"] {
        let scenario =
            hosts(2, "./spill", &format!("{way} /var/tmp/data 100"), "memory_budget: 80 MiB");
        assert_is_restored(&bench, &scenario, 0.8, "");
    }
}

#[test]
fn a_host_is_counted_from_the_same_point_whether_that_comes_before_the_snapshot_or_after() {
    let scenario = alone("sh", "-c 'sleep 1.1; /scenario/computer counting; sleep 1'");
    for seconds in [0.5, 1.125] {
        let bench = Bench::with_program("computer");
        run(&bench, &scenario, "unbroken", "");
        // The first run begins again once it has learnt that the host must be metered.
        start_with(&bench, &scenario, &format!("--snapshot {seconds}s"));
        assert_eq!(start_with(&bench, &scenario, &format!("--snapshot {seconds}s")), seconds);
    }
    // Work that went unmetered in this period can't be counted after all.
    let bench = Bench::with_program("computer");
    run(&bench, &scenario, "unbroken", "");
    assert_eq!(start_with(&bench, &scenario, "--snapshot 0.5s --snapshot 1.05s"), 0.5);
    assert_eq!(start_with(&bench, &scenario, "--snapshot 1.05s"), 1.05);
}

#[test]
fn the_latest_snapshot_serves_that_has_the_runs_past() {
    let bench = Bench::default();
    let calm = edited(&driftnet("small.yaml"), &[("15 s", "6 s")]);
    let with_pause =
        |at| format!("{calm}\nfaults: [{{ do: pause, hosts: relay0, at: {at}, for: 100ms }}]");
    run(&bench, &with_pause("5s"), "run", "--snapshot 1s --snapshot 2s --snapshot 3s");
    for (at, seed, start) in
        [("4s", 41, 3.0), ("2500ms", 41, 2.0), ("1s", 41, 1.0), ("500ms", 41, 0.0), ("5s", 42, 0.0)]
    {
        run(&bench, &with_pause(at), "unbroken", &format!("--seed {seed}"));
        assert_eq!(
            start_with(&bench, &with_pause(at), &format!("--seed {seed} --snapshot 1s")),
            start
        );
    }
}

#[test]
fn a_file_that_has_changed_is_seen_even_with_its_old_size_and_time() {
    let (bench, scenario) = sleeper();
    assert_is_restored(&bench, &scenario, 0.5, "");
    let modified = bench.path("note").metadata().unwrap().modified().unwrap();
    bench.write("note", "other");
    fs::File::open(bench.path("note")).unwrap().set_modified(modified).unwrap();
    assert_is_restored(&bench, &scenario, 0.5, "");
    assert_eq!(bench.output("run", "host", "stdout"), "other\n");
}

#[test]
fn a_damaged_snapshot_is_seen_and_made_again() {
    let (bench, scenario) = sleeper();
    run(&bench, &scenario, "unbroken", "");
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..24 {
        fs::remove_dir_all(bench.path(FOLDER)).ok();
        start_with(&bench, &scenario, "--snapshot 0.5s");
        let [path] = &snapshots(&bench)[..] else { panic!("one snapshot is one file") };
        let file = fs::File::options().write(true).open(path).unwrap();
        let offset = random.u64(..file.metadata().unwrap().len());
        match round % 3 {
            0 => file.set_len(offset).unwrap(),
            // Less than this might hit only the room between two pages.
            _ => file.write_all_at(&[0x5a; 256], offset).unwrap(),
        }
        assert_eq!(start_with(&bench, &scenario, "--snapshot 0.5s"), 0.0, "at {offset}");
        assert_eq!(start_with(&bench, &scenario, "--snapshot 0.5s"), 0.5);
    }
}

#[test]
fn no_file_passes_for_another_snapshot_and_nobody_else_can_add_one() {
    let (bench, scenario) = sleeper();
    run(&bench, &scenario, "run", "--seed 2 --snapshot 0.5s");
    fs::rename(&snapshots(&bench)[0], bench.path(".tidelock-cache/other")).unwrap();
    assert_is_restored(&bench, &scenario, 0.5, "");
    fs::rename(bench.path(".tidelock-cache/other"), &snapshots(&bench)[0]).unwrap();
    assert_eq!(start_with(&bench, &scenario, "--snapshot 0.5s"), 0.0);
    assert_eq!(bench.path(FOLDER).metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn unchanged_pages_are_stored_once_and_a_snapshot_that_has_lost_them_is_passed_over() {
    let (bench, scenario) = (Bench::with_program("parked"), hosts(4, "./parked", "table 16", ""));
    let options = "--workers 1 --snapshot 10s --snapshot 20s --snapshot 30s";
    run(&bench, &scenario, "unbroken", "");
    assert_eq!(start_with(&bench, &scenario, options), 0.0);
    let mib =
        Vec::from_iter(snapshots(&bench).iter().map(|file| file.metadata().unwrap().len() >> 20));
    assert!(matches!(mib[..], [16 | 17, 0, 0]), "{mib:?}");
    assert_eq!(start_with(&bench, &scenario, options), 30.0);
    fs::remove_file(&snapshots(&bench)[0]).unwrap();
    assert_eq!(start_with(&bench, &scenario, options), 0.0);
}

/// The cache may take a quarter of its disk, which has 16 MiB here. Each seed's snapshot takes over 1.
#[test]
fn the_cache_keeps_to_its_share_of_the_disk_and_a_run_needs_no_room_there() {
    let bench = Bench::with_program("parked");
    bench.write("small.yaml", hosts(1, "./parked", "table 1", ""));
    bench.write("large.yaml", hosts(1, "./parked", "table 32", ""));
    let script = r#"mkdir .tidelock-disk && mount -t tmpfs -o size=16m small .tidelock-disk || exit
        export XDG_CACHE_HOME="$PWD/.tidelock-disk"
        for seed in 1 2 3 4 5 6 7 8; do "$0" run small.yaml --seed $seed --snapshot 9s > /dev/null || exit; done
        "$0" run small.yaml --seed 8 --out again --snapshot 9s > /dev/null &&
        "$0" run large.yaml --snapshot 9s > /dev/null && du -sk .tidelock-disk/tidelock/snapshots"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    let ended = execute(command.current_dir(bench.path(""))).expect(0);
    let ended = ended.says("began at its snapshot").says("has no room");
    let kib: u32 = ended.stdout.split_whitespace().next().unwrap().parse().unwrap();
    assert!((2048..=4096).contains(&kib), "{kib}");
}

#[test]
fn the_draft_of_a_killed_run_is_removed_and_that_of_a_live_one_is_not() {
    let (bench, scenario) = sleeper();
    run(&bench, &scenario, "run", "--snapshot 0.1s");
    let is_draft = |file: &&PathBuf| file.to_string_lossy().contains(".tidelock-unfinished-");
    let draft_count = || bench.files(FOLDER).iter().filter(is_draft).count();
    let endless = hosts(1, "sh", "[-c, 'while sleep 0.1; do :; done']", "");
    bench.write("endless.yaml", endless.replace("10 min", "100 h"));
    let arguments = "run endless.yaml --workers 1 --out killed --snapshot 99h".split(' ');
    let mut child = bench.command(arguments).stderr(Stdio::null()).spawn().unwrap();
    while draft_count() == 0 {
        assert!(child.try_wait().unwrap().is_none());
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let beside = bench.run(&scenario, "beside", "--snapshot 0.2s");
    let count_beside = draft_count();
    child.kill().and_then(|()| child.wait()).unwrap();
    beside.expect(0);
    run(&bench, &scenario, "run", "--snapshot 0.3s");
    assert_eq!((count_beside, draft_count()), (1, 0));
}

#[test]
fn runs_that_share_the_cache_and_are_killed_spoil_nothing() {
    let (bench, scenario) = (Bench::default(), edited(&driftnet("small.yaml"), &[("15 s", "4 s")]));
    run(&bench, &scenario, "unbroken", "");
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..6 {
        let children = [0, 1, 2, 3].map(|number| {
            let times =
                [(); 4].map(|()| format!("--snapshot={}us", random.u32(1..600_000 * (round + 1))));
            let arguments = format!(
                "run scenario.yaml --workers 1 --out run{round}-{number} {}",
                times.join(" ")
            );
            bench
                .command(arguments.split(' '))
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap()
        });
        for (number, mut child) in children.into_iter().enumerate() {
            if number < 2 {
                std::thread::sleep(std::time::Duration::from_millis(random.u64(..100)));
                child.kill().unwrap();
                random.choice(snapshots(&bench)).map(fs::remove_file);
            }
            if child.wait().unwrap().success() || number >= 2 {
                start_of(&bench, &format!("run{round}-{number}"));
            }
        }
    }
}

#[test]
fn a_disturbed_run_is_restored_and_leaves_no_snapshot() {
    let (bench, scenario) = sleeper();
    run(&bench, &scenario, "unbroken", "");
    let before = bench.files(Bench::CACHE);
    assert!(!run(&bench, &scenario, "run", "--disturb").contains("began again"));
    assert!(start_of(&bench, "run") > 0.0);
    assert!(bench.json("run/stats.json")["snapshot_failure"].is_null());
    // Every stored run leaves these two marks.
    let (kept, added): (Vec<_>, Vec<_>) =
        bench.files(Bench::CACHE).into_iter().partition(|file| before.contains(file));
    let folders = Vec::from_iter(added.iter().flat_map(|file| file.parent()?.file_name()));
    assert!(kept == before && folders == ["allowed", "own"], "{added:?}");
}

/// Faults for a Driftnet, to which a time is added.
const FAULTS: &[&str] = &[
    "do: link, latency: 1ms..80ms, loss: 5%, for: 300ms",
    "do: link, bandwidth: 100Kbit, for: 300ms",
    "do: link, peers: relay, jitter: 5ms, reordering: 20%, for: 300ms",
    "do: partition, for: 300ms",
    "do: firewall, for: 300ms",
    "do: hold, for: 300ms",
    "do: reset",
    "do: dns_failure, for: 300ms",
    "do: crash, for: 300ms",
    "do: crash, new_address: true, for: 300ms",
    "do: wipe, for: 300ms",
    "do: kill, for: 300ms",
    "do: restart, signal: SIGTERM",
    "do: pause, for: 300ms",
    "do: clock_jump, by: 1s",
    "do: clock_skew, rate: 5%, for: 300ms",
    "do: failed_sync, for: 300ms",
    "do: slow_disk, latency: 5ms, for: 300ms",
    "do: memory_limit, size: 64MiB, for: 300ms",
];

/// Each seed keeps a cache while it edits a list of faults, so runs meet snapshots of other pasts and other futures.
#[test]
fn a_snapshot_serves_whatever_faults_follow_it_and_never_another_past() {
    let mut restored_runs = 0;
    for seed in 0..12 {
        let (bench, mut random) = (Bench::default(), fastrand::Rng::with_seed(seed));
        let calm = edited(&driftnet("small.yaml"), &[("15 s", "4 s")]);
        let (chaos, mut faults) = (if seed % 3 == 0 { "--chaos" } else { "" }, Vec::new());
        for _ in 0..8 {
            while faults.len() < 4 {
                let (fault, host) = (random.choice(FAULTS).unwrap(), random.u8(..2));
                faults.push(format!(
                    "{{ {fault}, hosts: client{host}, at: {}ms }}",
                    random.u32(1000..3000)
                ));
            }
            let scenario = format!("{calm}\nfaults: [{}]", faults.join(", "));
            let times =
                [(); 3].map(|()| format!("--snapshot {}us", random.u32(1..3_000_000))).join(" ");
            let mode = random.choice(["--workers 1", "--workers 1 --pack", "--workers 3"]).unwrap();
            let codes = [("unbroken", "--workers 1".into()), ("run", format!("{mode} {times}"))]
                .map(|(out, options)| {
                    fs::remove_dir_all(bench.path(out)).ok();
                    let ended =
                        bench.run(&scenario, out, &format!("--seed {seed} {chaos} {options}"));
                    assert!(bench.path(out).exists(), "{scenario}\n{}", ended.stderr);
                    ended.code
                });
            assert_eq!(
                (codes[0], bench.digest("unbroken")),
                (codes[1], bench.digest("run")),
                "{scenario}"
            );
            restored_runs += usize::from(start_of(&bench, "run") > 0.0);
            faults.remove(random.usize(..faults.len()));
        }
    }
    assert!(restored_runs >= 12, "only {restored_runs} runs were restored");
}

#[test]
fn a_later_change_of_a_slowed_link_is_part_of_the_past_when_faults_wait_for_readiness() {
    let scenario = |change_at: &str| {
        format!(
            "general: {{ stop_time: 20s, faults_after: b }}
hosts:
  a: {{ processes: [{{ path: bash, args: [-c, 'sleep 1; for i in {{1..60}}; do printf %1000s >/dev/udp/b/9; done'] }}] }}
  b: {{ processes: [{{ path: sh, args: [-c, 'echo up; exec sleep 99'], ready: {{ prints: up }}, expected_final_state: running }}] }}
faults:
  - {{ do: link, hosts: b, at: 0s, bandwidth: 100kbit }}
  - {{ do: link, hosts: b, at: {change_at}, bandwidth: 20kbit }}"
        )
    };
    let bench = Bench::default();
    bench.run(&scenario("15s"), "first", "--snapshot 2s").expect(0);
    bench.run(&scenario("4s"), "second", "--snapshot 2s").expect(0);
    bench.run(&scenario("4s"), "plain", "").expect(0);
    assert_eq!(bench.digest("second"), bench.digest("plain"));
}
