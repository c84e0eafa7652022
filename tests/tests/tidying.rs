//! Hosts give back the memory that they no longer use, and keep what is equal once. No guest can tell.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use tidelock_tests::circumstances::children_of;
use tidelock_tests::{Bench, binary, counted, execute};

const MIB: u64 = 1 << 20;

fn scenario(hosts: usize, arguments: &str) -> String {
    format!(
        "general: {{ stop_time: 1000 h }}
hosts: {{ node: {{ count: {hosts}, processes: [{{ path: ./twins, args: {arguments} }}] }} }}\n"
    )
}

fn merged_pages(bench: &Bench, run: &str) -> u64 {
    bench.json(&format!("{run}/stats.json"))["merged_pages"].as_u64().unwrap()
}

/// Returns what `look` finds of each real process, once the hosts have long been idle.
fn look_at_idle_guests<T>(
    bench: &Bench,
    hosts: usize,
    mode: &str,
    workers: usize,
    look: impl Fn(u32) -> Option<T>,
) -> Vec<T> {
    bench.write("it.yaml", scenario(hosts, &format!("{mode} stay")));
    let arguments = format!("run it.yaml --out run --workers {workers} --no-pack --follow");
    let mut command = bench.command(arguments.split(' '));
    let mut engine = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(engine.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().ends_with("idle")));
    let found = children_of(engine.id()).into_iter().filter_map(look).collect();
    engine.kill().and_then(|()| engine.wait()).unwrap();
    found
}

/// Returns what the heaps and the files of all hosts take then.
fn idle_bytes(hosts: usize, mode: &str) -> u64 {
    let memory_file = |guest| fs::metadata(format!("/proc/{guest}/fd/3")).ok();
    let files = look_at_idle_guests(&Bench::with_program("twins"), hosts, mode, 1, memory_file);
    assert_eq!(files.len(), hosts);
    files.iter().map(|file| file.blocks() * 512).sum()
}

#[test]
fn deleted_files_leave_little_of_their_text() {
    let bytes = idle_bytes(1, "deletes");
    assert!(bytes < 4 * MIB, "{bytes}");
}

/// The bursts take 256 MiB, and a run's heaps may keep 64.
#[test]
fn a_heap_gives_back_the_pages_of_a_burst() {
    let bytes = idle_bytes(16, "burst");
    assert!(bytes < 68 * MIB, "{bytes}");
}

#[test]
fn equal_files_leave_memory_even_with_room_to_spare() {
    let bytes = idle_bytes(100, "files");
    assert!(bytes < 40 * MIB, "{bytes}");
}

/// The disk has no room for even one copy of the file.
#[test]
fn equal_files_stay_in_memory_if_the_disk_is_nearly_full() {
    let bench = Bench::with_program("twins");
    bench.write("it.yaml", scenario(100, "files"));
    let script = r#"mkdir small && mount -t tmpfs -o size=1m small small && mount --bind small /var/tmp || exit
        "$0" run it.yaml --no-pack --workers 2 --digest-only --out small/run"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    execute(command.current_dir(bench.path(""))).expect(0);
}

/// A screen that crashed would be made again with translations, and `compiler` would then pass.
#[test]
fn a_screen_runs_code_from_equal_pages_though_the_disk_is_noexec() {
    let bench = Bench::with_program("twins");
    bench.compile("programs/compiler.c", &[]);
    let last =
        "last: { processes: [{ path: ./compiler, args: fail-in-place, start_time: 1 min }] }";
    bench
        .write("it.yaml", scenario(100, "code").replace("hosts: {", &format!("hosts: {{ {last},")));
    let script = r#"mkdir .tidelock-disk && mount --bind .tidelock-disk .tidelock-disk || exit
        mount -o remount,bind,noexec .tidelock-disk && export XDG_CACHE_HOME="$PWD/.tidelock-disk" || exit
        "$0" sweep it.yaml --seeds 1 --no-pack --screen --store .tidelock-disk/store"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    let ended = execute(command.current_dir(bench.path("")));
    if fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault") {
        ended.expect(1).says("unconfirmed: ").says("exited with 4");
    } else {
        ended.expect(0);
    }
}

/// A pack merges nothing, and so is the reference.
#[test]
fn equal_pages_are_kept_once() {
    let (bench, scenario) = (Bench::with_program("twins"), scenario(100, "pages 24"));
    bench.run(&scenario, "merged", "--workers 2 --no-pack").expect(0);
    bench.run(&scenario, "packed", "--workers 1 --pack").expect(0);
    assert_eq!(bench.digest("merged"), bench.digest("packed"));
    assert_eq!(merged_pages(&bench, "packed"), 0);
    assert!(merged_pages(&bench, "merged") >= 95 * 256, "{}", merged_pages(&bench, "merged"));
}

#[test]
fn merging_at_random_changes_nothing() {
    let bench = Bench::with_program("twins");
    let native = scenario(6, "pages 120 forks");
    for (index, scenario) in [counted(&scenario(3, "pages 40 forks")), native].iter().enumerate() {
        let [calm, disturbed] = ["--strict-lockstep", "--disturb"].map(|option| {
            let run = format!("run{index}{option}");
            bench.run(scenario, &run, &format!("--workers 2 --no-pack {option}")).expect(0);
            bench.digest(&run)
        });
        assert_eq!(calm, disturbed, "{scenario}");
    }
}

/// A disturbed run has a mirror for each four hosts. The late hosts' program is read after the mirrors were made.
#[test]
fn hosts_map_their_programs_from_different_copies_of_the_inputs() {
    let bench = Bench::with_program("twins");
    let late = "{ count: 8, processes: [{ path: sh, args: [-c, 'ls -l /usr/bin/env | sort'], start_time: 3s }] }";
    let scenario = scenario(8, "burst").replace("hosts: {", &format!("hosts: {{ late: {late},"));
    bench.run(&scenario, "calm", "--workers 1").expect(0);
    bench.run(&scenario, "mirrored", "--workers 4 --no-pack --disturb").expect(0);
    assert_eq!(bench.digest("mirrored"), bench.digest("calm"));

    let files = look_at_idle_guests(&bench, 960, "nothing", 2, |guest| {
        let maps = fs::read_to_string(format!("/proc/{guest}/maps")).ok()?;
        let line = maps.lines().find(|line| line.contains("tidelock-inputs"))?;
        line.split_whitespace().nth(4).map(String::from)
    });
    assert_eq!((files.len(), BTreeSet::from_iter(files).len()), (960, 2));
}
