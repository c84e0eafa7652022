//! What a power cut at each step of storing would leave. The real binary's calls are recorded, a
//! model of a disk gives the states that may remain after each, and the real binary judges those.

mod disk;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use rayon::prelude::*;
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, Ended, alone, binary, execute};

use self::disk::{CALLS, Disk, Remains, is_draft};

const FILES: &str = "-c 'echo said; mkdir -p a/b empty; echo kept > a/b/file; ln -s a/b link'";

/// Runs `tidelock ARGUMENTS` in the folder `disk`, beside `s.yaml`. Returns how it ended, that folder as
/// it was before, and the calls.
fn record(bench: &Bench, arguments: &str) -> (Ended, Disk, Vec<String>) {
    fs::create_dir_all(bench.path("disk")).unwrap();
    let root = bench.path("disk").canonicalize().unwrap();
    let disk = Disk::new(&root);
    // Guests and the runs of a sweep's seeds are other programs, and store nothing themselves.
    let mut strace = Command::new("strace");
    strace.args("-f -b execve -y -z -qq -s 0 -e signal=none -o ../calls -e".split(' ')).arg(CALLS);
    strace.envs(["XDG_CACHE_HOME", "XDG_STATE_HOME"].map(|name| (name, bench.path(Bench::CACHE))));
    let ended =
        execute(strace.arg(binary("tidelock")).args(arguments.split(' ')).current_dir(&root));
    let is_pid = |it: char| it.is_ascii_digit() || it == ' ';
    let calls = fs::read_to_string(bench.path("calls")).unwrap();
    (ended, disk, calls.lines().map(|line| line.trim_start_matches(is_pid).into()).collect())
}

/// Asserts that no power cut after the command can take any of the files below `folder`, or their bytes.
#[track_caller]
fn leaves_for_good(bench: &Bench, arguments: &str, folder: &str) -> Ended {
    let (ended, mut disk, calls) = record(bench, arguments);
    calls.iter().for_each(|call| disk.apply(call));
    let (states, files) = (disk.after_a_power_cut(), bench.files(&format!("disk/{folder}")));
    assert!(!files.is_empty());
    for file in &files {
        let path = file.strip_prefix(bench.path("disk")).unwrap();
        let is_whole = |remains: &Remains| remains.get(path).is_some_and(|it| it.1);
        assert!(states.iter().all(is_whole), "{path:?} may be lost");
    }
    ended
}

/// Records a command that works in an empty folder. Then calls `judge` with a bench for each state that
/// might remain, and whether the command had succeeded.
fn cut_at_each_step(bench: &Bench, arguments: &str, judge: impl Fn(&Bench, bool) + Sync) {
    let ((ended, mut disk, calls), mut states) = (record(bench, arguments), BTreeSet::new());
    ended.expect(0);
    for call in &calls {
        disk.apply(call);
        if (!call.contains("write") || call.contains("ledger.journal"))
            && !call.contains("O_RDONLY")
        {
            states.extend(disk.after_a_power_cut().into_iter().map(|remains| (remains, false)));
        }
    }
    states.extend(disk.after_a_power_cut().into_iter().map(|remains| (remains, true)));

    let whole = disk.whole();
    let unseen = bench.files("disk").into_iter().filter(|file| {
        let path = file.strip_prefix(bench.path("disk")).unwrap();
        !whole.contains_key(path) && !path.iter().any(|name| is_draft(name.as_ref()))
    });
    let unseen: Vec<_> = unseen.collect();
    assert!(unseen.is_empty(), "the model missed how these were made: {unseen:?}");
    println!("{arguments}: {} states", states.len());
    states.par_iter().for_each(|(remains, has_succeeded)| {
        judge(&restore(remains, &whole, bench), *has_succeeded);
    });
}

/// Each inode's bytes are those that it had in the end, or half of them. A journal has all that was
/// synced, and half of the rest.
fn restore(remains: &Remains, whole: &Remains, recorded: &Bench) -> Bench {
    let bench = Bench::default();
    let by_inode: BTreeMap<_, _> = whole.iter().map(|(path, (inode, ..))| (inode, path)).collect();
    for (path, (inode, has_all_bytes, length)) in remains {
        let place = bench.path(path);
        let Some(end) = by_inode.get(inode).map(|it| recorded.path("disk").join(it)) else {
            panic!("{path:?} was there for a while, and its bytes are not known");
        };
        match end.read_link() {
            Ok(target) => symlink(target, place).unwrap(),
            Err(_) if end.is_dir() => fs::create_dir_all(place).unwrap(),
            Err(_) => {
                let bytes = fs::read(end).unwrap();
                let whole_or_half = bytes.len() / if *has_all_bytes { 1 } else { 2 };
                fs::write(place, &bytes[..length.map_or(whole_or_half, |length| length as usize)])
                    .unwrap();
            }
        }
    }
    bench
}

fn is_whole_or_absent(run: &'static str) -> impl Fn(&Bench, bool) + Sync {
    move |after, has_succeeded| {
        if has_succeeded || after.path(run).exists() {
            after.tidelock(&format!("verify {run}")).expect(0);
        }
    }
}

fn bench_with(arguments: &str) -> Bench {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/sh", arguments));
    bench
}

#[test]
fn a_run_is_whole_or_absent() {
    let run = "run ../s.yaml --out new/folders/run";
    cut_at_each_step(&bench_with(FILES), run, is_whole_or_absent("new/folders/run"));
}

#[test]
fn so_is_a_run_with_too_many_files_to_sync_one_by_one() {
    let bench = bench_with("-c 'for name in $(seq 260); do echo $name > $name; done'");
    cut_at_each_step(&bench, "run ../s.yaml --out run", is_whole_or_absent("run"));
}

#[test]
fn so_are_a_fetched_run_and_its_bundle() {
    let bench = bench_with(FILES);
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    let fetch = "fetch ../store --seed 1 --out new/run --bundle bundle";
    cut_at_each_step(&bench, fetch, |after, has_succeeded| {
        is_whole_or_absent("new/run")(after, has_succeeded);
        if has_succeeded || after.path("bundle").exists() {
            after.tidelock("replay bundle").expect(0);
        }
    });
}

#[test]
fn a_store_is_sound_and_its_sweep_goes_on() {
    let bench = bench_with("-c 'echo said'");
    let options = "--seeds 1..2 --jobs 1 --rerun-percent 0 --store new/store";
    let resume = format!("sweep {} {options}", bench.path("s.yaml").display());
    cut_at_each_step(&bench, &format!("sweep ../s.yaml {options}"), |after, has_succeeded| {
        let results = after.tidelock("results new/store --json");
        let (finished, has_begun) = (by_seed(&results).len(), results.code != Some(2));
        assert!(finished == 2 || !has_succeeded, "a result was lost after it was reported");
        if has_begun {
            after.tidelock("verify new/store").expect(0).says(&format!("{finished} runs"));
        }
        after.tidelock(&resume).expect(0).says("2 passed");
        after.tidelock("verify new/store").expect(0).says("2 runs");
    });
}

#[test]
fn a_blob_that_is_adopted_lasts_though_its_writer_was_killed_before_it_synced() {
    let bench = bench_with("-c true");
    bench.tidelock("sweep s.yaml --seeds 1..2 --store disk").expect(0);
    bench.store("disk").rewrite(|body| matches!(body, tidelock_ledger::Body::Named(_)));
    leaves_for_good(&bench, "collect .", "blobs").expect(0);
    bench.tidelock("results disk").says("2 passed");
}

#[test]
fn a_fleets_plans_last() {
    let plan = "fleet plan new/plans --keepers 127.0.0.1 --shelves 127.0.0.1,127.0.0.2";
    leaves_for_good(&Bench::default(), plan, "new").expect(0);
}
