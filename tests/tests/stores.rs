//! A local store that is raced for, damaged, or made by somebody else. Where they can, these tests
//! act on every file of the store, and so know nothing of its layout.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use rayon::prelude::*;
use tidelock_ledger::{Attempt, Body, Event};
use tidelock_tests::journals::waiting_for;
use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, alone, binary, execute};

const SWEEP: &str = "sweep a/s.yaml --store store --jobs 1 --rerun-percent 0 --seeds";

/// The scenario `a/s.yaml`, which prints its `conf`, swept with two seeds.
fn swept() -> Bench {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    fs::remove_dir_all(bench.path("store/cache")).unwrap();
    bench
}

fn checkouts(versions: &[(&str, &str)]) -> Bench {
    let bench = Bench::default();
    for (name, conf) in versions {
        bench.write(&format!("{name}/s.yaml"), alone("/bin/cat", "/scenario/conf"));
        bench.write(&format!("{name}/conf"), conf);
    }
    bench
}

fn store_holds(bench: &Bench, text: &str) -> bool {
    bench.files("store").iter().any(|file| {
        let bytes = fs::read(file).unwrap();
        let bytes = zstd::decode_all(&*bytes).unwrap_or(bytes);
        bytes.windows(text.len()).any(|window| window == text.as_bytes())
    })
}

/// The exit statuses of sweeps that start at once, each of one checkout and its own seed.
fn race(bench: &Bench, names: &[&str]) -> Vec<i32> {
    let sweep = |(seed, name)| {
        let sweep = format!("sweep {name}/s.yaml --store store --jobs 1 --seeds {seed}");
        bench.tidelock(&sweep).code.unwrap()
    };
    std::thread::scope(|scope| {
        let racers = names.iter().enumerate().map(|it| scope.spawn(move || sweep(it)));
        racers.collect::<Vec<_>>().into_iter().map(|racer| racer.join().unwrap()).collect()
    })
}

#[test]
fn checkouts_of_one_scenario_share_a_store_and_an_identity() {
    for _ in 0..4 {
        let bench = checkouts(&[("a", "same"), ("b", "same"), ("c/d", "same")]);
        assert_eq!(race(&bench, &["a", "b", "c/d"]), [0; 3]);
        bench.tidelock("verify store").expect(0).says("3 runs");
        bench.tidelock("sweep b/s.yaml --store other --seeds 1").expect(0);
        assert_eq!(bench.store("store").sweep(), bench.store("other").sweep());
    }
}

#[test]
fn of_racers_with_other_files_or_scenarios_exactly_one_wins() {
    for _ in 0..4 {
        let bench = checkouts(&[("a", "one"), ("b", "two"), ("c", "three")]);
        bench.write("d/s.yaml", alone("/bin/echo", "four"));
        let mut statuses = race(&bench, &["a", "b", "c", "d"]);
        statuses.sort();
        assert_eq!(statuses, [0, 2, 2, 2]);
        bench.tidelock("verify store").expect(0).says("1 runs");
    }
}

#[test]
fn any_object_that_is_damaged_or_lost_is_found_and_mended() {
    let whole = swept();
    let results = by_seed(&whole.tidelock("results store --json"));
    let mut files = whole.files("store");
    files.retain(|file| file.metadata().unwrap().len() > 0);
    let cases: Vec<_> = files.iter().flat_map(|file| [(file, true), (file, false)]).collect();
    cases.par_iter().for_each(|&(file, is_lost)| {
        let bench = checkouts(&[("a", "one"), ("b", "two")]);
        bench.copy(whole.path("store").to_str().unwrap(), "store");
        let file = bench.path(file.strip_prefix(whole.path("")).unwrap());
        let mut bytes = fs::read(&file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        if is_lost { fs::remove_file(&file) } else { fs::write(&file, bytes) }.unwrap();

        assert_ne!(bench.tidelock("verify store").code, Some(0), "{file:?}");
        let other = bench.tidelock("sweep b/s.yaml --store store --seeds 3");
        assert_ne!(other.code, Some(0), "{file:?}");
        bench.tidelock(&format!("{SWEEP} 1..2 --verify")).expect(0);
        bench.tidelock("collect store").expect(0);
        bench.tidelock("verify store").expect(0).says("2 runs");
        bench.tidelock("fetch store --seed 2 --out run --bundle bundle").expect(0);
        assert_eq!(results[&2]["digest"], bench.digest("run"));
    });
}

#[test]
fn a_link_in_place_of_any_folder_of_a_store_leads_nowhere() {
    let whole = swept();
    whole.tidelock(&format!("{SWEEP} 3")).expect(0);
    let entries = walkdir::WalkDir::new(whole.path("store")).min_depth(1).into_iter().flatten();
    let folders: Vec<PathBuf> =
        entries.filter(|it| it.file_type().is_dir()).map(|it| it.into_path()).collect();
    folders.par_iter().for_each(|folder| {
        let bench = checkouts(&[("a", "one")]);
        bench.copy(whole.path("store").to_str().unwrap(), "store");
        let folder = bench.path(folder.strip_prefix(whole.path("")).unwrap());
        fs::rename(&folder, bench.path("home")).unwrap();
        symlink(bench.path("home"), &folder).unwrap();
        bench.write("home/worker-papers/thesis", "");
        let before = bench.files("home");
        bench.tidelock(&format!("{SWEEP} 1..4 --verify --retry"));
        bench.tidelock("collect store");
        assert_eq!(bench.files("home"), before, "{folder:?}");
    });
}

#[test]
fn collect_deletes_no_file_of_the_users() {
    let bench = swept();
    let neighbours = bench.files("store").into_iter().flat_map(|file| {
        ["#1", ".bak", ".json"].map(|suffix| format!("{}{suffix}", file.display()))
    });
    for file in neighbours {
        fs::File::create(file).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let before = bench.files("store");
    bench.tidelock("collect store").expect(0).says("deleted 0 objects");
    assert_eq!(bench.files("store"), before);

    bench.write("home/sweep/notes", "");
    bench.tidelock("sweep a/s.yaml --seeds 1 --store home").expect(2).says("not a sweep's store");
}

#[test]
fn a_forged_fact_makes_the_submitter_upload_nothing() {
    let bench = swept();
    bench.write("a/key", "CANARY");
    bench.store("store").forge_attempt(3, waiting_for("/scenario/key"));
    bench.tidelock("results store").says("waiting");
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0).says("3 passed");
    assert!(!store_holds(&bench, "CANARY"));
}

#[test]
fn a_file_that_guests_only_test_for_stays_here() {
    let bench = Bench::default();
    let script = "-c '[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || test -f /scenario/key'";
    bench.write("a/s.yaml", alone("/bin/sh", script));
    bench.write("a/key", "CANARY");
    let makes_others_wait = |first| {
        fs::remove_dir_all(bench.path("store")).ok();
        bench.tidelock(&format!("{SWEEP} {first}")).expect(0);
        bench.tidelock("sweep --store store --seeds 1..12").stdout.contains("waiting")
    };
    assert!((1..12).any(makes_others_wait));
    bench.tidelock(&format!("{SWEEP} 1..12")).expect(0).says("12 passed");
    assert!(!store_holds(&bench, "CANARY"));
}

#[test]
fn a_journal_or_a_blob_that_has_grown_by_a_hole_is_damaged_and_not_merely_absent() {
    for is_journal in [true, false] {
        let bench = swept();
        let file = if is_journal {
            bench.store("store").journal()
        } else {
            bench.files("store/blobs").remove(0)
        };
        fs::File::options().write(true).open(file).unwrap().set_len(1 << 32).unwrap();
        bench.tidelock("verify store").expect(1);
        bench.tidelock(&format!("{SWEEP} 1..2 --verify")).expect(0);
        bench.tidelock("collect store").expect(0);
        bench.tidelock("verify store").expect(0).says("2 runs");
    }
}

#[test]
fn holes_stay_holes() {
    let bench = Bench::default();
    let check = "checks: [{ run: [sh, -c, 'test $(du -sm . | cut -f1) -lt 10'] }]";
    bench.write("a/s.yaml", alone("/usr/bin/truncate", "-s 100M db") + check);
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
    let file = bench.path("run/hosts/host/db").metadata().unwrap();
    assert!(file.len() == 100 << 20 && file.blocks() < 2048);
    bench.tidelock("verify run").expect(0);
}

#[test]
fn a_full_disk_stops_a_sweep_and_sets_no_seed_aside() {
    let bench = Bench::default();
    bench.write("a/s.yaml", alone("/bin/dd", "if=/dev/urandom of=f bs=300k count=1"));
    let script = format!(
        r#"mkdir store && mount -t tmpfs -o size=100m none store && "$0" {SWEEP} 1 || exit 9
        mount -o remount,size=$(($(du -sk store | cut -f1) + 200))k store
        "$0" {SWEEP} 1..5; [ $? = 4 ] && mount -o remount,size=100m store && "$0" {SWEEP} 1..5"#
    );
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(binary("tidelock"));
    execute(shell.current_dir(bench.path(""))).expect(0).says("No space left").says("5 passed");
}

#[test]
fn a_rotten_trace_is_made_again_though_its_seed_once_had_a_failed_attempt() {
    let bench = hooked_bench("/bin/true", "");
    let sweep = "sweep s.yaml --store store --jobs 1 --rerun-percent 0 --seeds 1..2";
    let fail_once = format!("! mkdir {} || kill -KILL $$", bench.path("once").display());
    execute(bench.command(sweep.split(' ')).env("HOOK", fail_once)).expect(0);
    bench.store("store").rot(1);
    // What one command has found out holds for every later one.
    let mut verify = bench.command(format!("{sweep} --verify").split(' '));
    execute(verify.env("HOOK", "kill -KILL $$")).expect(4);
    assert!(by_seed(&bench.tidelock("results store --json")).into_keys().eq([2]));
    bench.tidelock(&format!("{sweep} --retry")).expect(0);
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
}

#[test]
fn seeds_that_failed_before_any_had_a_result_are_tried_again() {
    let bench = hooked_bench("/bin/true", "");
    let sweep = "sweep s.yaml --store store --jobs 1 --seeds 1..3";
    let with = |hook| execute(bench.command(sweep.split(' ')).env("HOOK", hook));
    with("kill -KILL $$").expect(4);
    with("[ $TIDELOCK_SEED != 3 ] || kill -KILL $$").expect(4).says("2 passed");
    // This time the machine has shown that it can run others.
    with("true").expect(4).says("2 passed");
}

#[test]
fn no_command_takes_a_trace_for_finished_that_is_gone_or_was_found_rotten() {
    let commands = ["sweep s.yaml --chaos --seeds 1..2", "hunt s.yaml --runs 2"];
    for (command, is_gone) in
        commands.into_iter().flat_map(|command| [(command, true), (command, false)])
    {
        let (bench, command) = (hooked_bench("/bin/true", ""), format!("{command} --store store"));
        bench.tidelock(&command).expect(0);
        let before = by_seed(&bench.tidelock("results store --json"));
        if is_gone {
            fs::remove_file(bench.store("store").trace(|held| held.run.seed == 1).0).unwrap();
        } else {
            bench.store("store").rot(1);
            bench.tidelock("verify store").expect(1);
        }
        let results = bench.tidelock("results store --json").expect(1);
        assert!(by_seed(&results).into_keys().eq([2]));
        results.says("seed 1 is lost");
        let lost = &by_seed(&bench.tidelock("results store --json --all"))[&1];
        assert_eq!((&lost["state"], &lost["digests"][0]), (&"lost".into(), &before[&1]["digest"]));
        bench.tidelock("report store --out -").expect(0).says("1 lost");
        bench.tidelock("verify store").expect(1).says("seed 1 is lost");
        bench.tidelock(&command).expect(0);
        bench.tidelock("fetch store --seed 1 --out run").expect(0);
        assert_eq!(before[&1]["digest"], bench.digest("run"));
        bench.tidelock("verify store").expect(0);
    }
}

#[test]
fn a_lost_run_that_comes_back_with_another_verdict_is_nondeterministic() {
    let (bench, sweep) = (hooked_bench("/bin/true", ""), "sweep s.yaml --store store --seeds 1");
    bench.tidelock(sweep).expect(0);
    fs::remove_dir_all(bench.path("store/blobs")).unwrap();
    execute(bench.command(sweep.split(' ')).env("HOOK", "exit 1"))
        .expect(1)
        .says("NONDETERMINISTIC");
    bench.tidelock("results store").expect(1).says("NONDETERMINISTIC");
}

#[test]
fn a_hunts_damaged_blob_is_not_collected_for_a_sweep_of_its_first_and_last_seed() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/echo", "hello"));
    bench.tidelock("hunt s.yaml --runs 600 --store store --jobs 2").expect(0);
    let blobs = bench.store("store").blobs();
    let (path, blob) = blobs.iter().max_by_key(|(_, blob)| blob.runs.len()).unwrap();
    fs::File::options().write(true).open(path).unwrap().set_len(blob.bytes - 1).unwrap();
    let (first, last) = (blob.runs[0].run.seed, blob.runs[blob.runs.len() - 1].run.seed);
    let sweep = format!("sweep s.yaml --chaos --store store --jobs 2 --seeds {first},{last}");
    bench.tidelock(&sweep).expect(0);
    bench.tidelock("collect store").expect(0);
    // How many runs share a blob depends on the machine's speed.
    let others = blob.runs.len().saturating_sub(2);
    assert_eq!(by_seed(&bench.tidelock("results store --json")).len(), 600 - others);
    assert_eq!(bench.tidelock("verify store").code, Some((others > 0).into()));
    bench.tidelock(&format!("{sweep} --verify")).expect(0);
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("600 runs");
    assert!(!path.exists());
}

#[test]
fn a_sweep_that_keeps_only_failures_still_replaces_a_rotten_trace() {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1 --keep-failing-only")).expect(0);
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    (1..=2).for_each(|seed| bench.store("store").rot(seed));
    let repair = bench.tidelock(&format!("{SWEEP} 3 --verify --keep-failing-only"));
    repair.expect(0).says("2 passed, 1 screened");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("2 runs");
}

#[test]
fn a_branch_and_an_input_that_only_it_has_read_are_repaired() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/sh", "-c 'read line < /scenario/conf; exit 1'"));
    bench.write("conf", "text\n");
    bench.tidelock("run s.yaml --chaos --seed 99 --out old").expect(1);
    bench.tidelock("hunt s.yaml --like old --store store --runs 1 --jobs 1").expect(1);
    bench.store("store").rot(1);
    // A repair finds an input again by the run that read it, which must be the branch.
    let is_branchs =
        |body: &Body| matches!(body, Body::Inputs { runs, .. } if !runs[0].branches.is_empty());
    assert!(bench.store("store").facts().iter().any(|fact| is_branchs(&fact.body)));
    fs::remove_dir_all(bench.path("store/cache")).unwrap();
    fs::remove_dir_all(bench.path("store/inputs")).unwrap();
    bench.tidelock("sweep s.yaml --chaos --seeds 2 --store store --verify").expect(1);
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("2 runs");
}

#[test]
fn nothing_is_reported_before_it_is_synced() {
    let bench = swept();
    // As if its writer had been killed before it synced the last commit.
    let (last, _) = bench.store("store").commits().pop().unwrap();
    let journal = fs::File::options().write(true).open(bench.store("store").journal());
    journal.unwrap().set_len(last.end as u64).unwrap();
    let mut results = Command::new("strace");
    results.args("-f -y -e trace=fdatasync,write -o calls".split(' ')).arg(binary("tidelock"));
    results.env("XDG_STATE_HOME", bench.path("state"));
    execute(results.args(["results", "store"]).current_dir(bench.path("")))
        .expect(0)
        .says("2 passed");
    let calls = fs::read_to_string(bench.path("calls")).unwrap();
    assert!(calls.split_once("write(1<").unwrap().0.contains("/ledger.journal>"), "{calls}");
}

#[test]
fn results_are_kept_when_the_journal_is_mended_and_not_when_the_store_is_emptied() {
    let bench = swept();
    let results = || by_seed(&bench.tidelock("results store --json"));
    let before = results();
    fs::remove_file(bench.store("store").journal()).unwrap();
    bench.tidelock(&format!("{SWEEP} 1")).expect(4).says("journal is missing").says("--verify");
    bench.tidelock("sweep --store store --seeds 1 --verify --rerun-percent 0").expect(0);
    assert_eq!(results(), before);

    fs::rename(bench.path("store"), bench.path("old")).unwrap();
    bench.write("a/conf", "two");
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    // As a command that still held the old sweep would store them.
    execute(Command::new("cp").args(["-r", "old/blobs", "store"]).current_dir(bench.path("")))
        .expect(0);
    bench.tidelock("collect store").expect(0).says("left alone").says("deleted 0");
    assert!(results().into_keys().eq([1]));
}

#[test]
fn a_journal_that_has_gone_back_is_noticed_and_gets_its_results_again() {
    let bench = swept();
    let (journal, results) =
        (bench.store("store").journal(), || bench.tidelock("results store --json").stdout);
    let earlier = fs::read(&journal).unwrap();
    bench.tidelock(&format!("{SWEEP} 3..5")).expect(0);
    let before = results();
    fs::write(journal, earlier).unwrap();
    bench.tidelock("verify store").expect(1).says("the ledger lacks");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0);
    assert_eq!(results(), before);
}

/// A build that knows no `--screen` would take a pass with no digest for a second result of its seed.
#[test]
fn a_screened_pass_is_a_fact_of_its_own_kind() {
    let bench = swept();
    bench.tidelock(&format!("{SWEEP} 3 --screen")).expect(0).says("1 screened");
    bench.tidelock(&format!("{SWEEP} 3")).expect(0).says("1 passed");
    bench.store("store").rewrite(|body| {
        if let Body::Attempt(Attempt { event: Event::Ran(ran), .. }) = body {
            assert_ne!(ran.digest.to_string(), "0".repeat(64));
        }
        true
    });
    bench.tidelock("results store").expect(0).says("3 passed");
}

fn put_back(bench: &Bench) {
    fs::remove_dir_all(bench.path("store")).unwrap();
    bench.copy("backup", "store");
}

#[test]
fn a_store_that_has_gone_back_is_named_until_its_seeds_are_run_again_or_it_is_accepted() {
    let bench = swept();
    bench.tidelock(&format!("{SWEEP} 3 --keep-failing-only")).expect(0);
    bench.copy("store", "backup");
    bench.tidelock(&format!("{SWEEP} 3..5")).expect(0);
    bench.tidelock("verify backup").expect(0);
    put_back(&bench);
    for command in ["results store", "verify store", "fetch store --seed 4 --out run"] {
        bench.tidelock(command).expect(1).says("has gone back").says("seeds 3..5");
    }
    bench.tidelock("report store --out -").says("has gone back");
    // The journal grows beyond its old length.
    bench.tidelock(&format!("{SWEEP} 5..12")).expect(0).says("has gone back");
    bench.tidelock("results store").expect(1).says("seeds 3..4");
    bench.tidelock(&format!("{SWEEP} 3..4")).expect(0);
    bench.tidelock("results store").expect(0);

    put_back(&bench);
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0).says("seeds 3..12");
    bench.tidelock("verify store").expect(0);
}

#[test]
fn a_store_that_is_deleted_and_made_anew_has_not_gone_back() {
    let bench = swept();
    fs::remove_dir_all(bench.path("store")).unwrap();
    assert!(!bench.tidelock(&format!("{SWEEP} 1")).expect(0).stderr.contains("gone back"));
    bench.tidelock("results store").expect(0);
    bench.tidelock("verify store").expect(0);
}

#[test]
fn a_sweep_whose_store_is_replaced_stops_and_adds_nothing_to_the_new_one() {
    let (bench, sweep) =
        (hooked_bench("/bin/true", ""), "sweep s.yaml --store store --jobs 1 --seeds");
    bench.tidelock(&format!("{sweep} 1")).expect(0);
    let swap = format!("cd {} && mv store old && cp -r old store", bench.path("").display());
    let mut swapped = bench.command(format!("{sweep} 2").split(' '));
    execute(swapped.env("HOOK", swap)).expect(4).says("emptied or replaced");
    assert_eq!(counted(&bench), [1]);
}

#[test]
fn a_copy_of_hard_links_is_a_store_of_its_own() {
    let bench = swept();
    execute(Command::new("cp").args(["-al", "store", "copy"]).current_dir(bench.path("")))
        .expect(0);
    bench.tidelock(&format!("{SWEEP} 3")).expect(0);
    bench.tidelock("verify copy").expect(0).says("2 runs");
    bench.tidelock("verify store").expect(0).says("3 runs");
}

#[test]
fn commands_that_write_to_one_folder_at_once_lose_nothing() {
    let bench = checkouts(&[("a", "one")]);
    std::thread::scope(|scope| {
        for seeds in ["1..60", "40..100", "80..120"] {
            scope.spawn(|| bench.tidelock(&[SWEEP, seeds].join(" ")).expect(0));
        }
        (0..5).for_each(|_| _ = bench.tidelock("collect store"));
    });
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0);
    assert!(counted(&bench).into_iter().eq(1..=120));
}

#[test]
fn two_answers_for_one_path_split_a_sweep_for_every_command() {
    let bench = swept();
    bench.store("store").forge_layer(&[3], "/scenario/conf", "two");
    for command in
        ["results store", "verify store", "sweep --store store --seeds 3", &format!("{SWEEP} 1")]
    {
        bench.tidelock(command).expect(1).says("SPLIT").says("/scenario/conf");
    }
    bench.tidelock("report store --out -").says("SPLIT");
    bench.tidelock("fetch store --seed 1 --out run").expect(0);
}

/// The seeds that have a result which `results` counts.
fn counted(bench: &Bench) -> Vec<u64> {
    let mut results = by_seed(&bench.tidelock("results store --json --all"));
    results.retain(|_, it| it["state"] == "finished" || it["state"] == "screened");
    results.into_keys().collect()
}

fn is_layer(body: &Body) -> bool {
    matches!(body, Body::Inputs { .. } | Body::Offered { .. })
}

fn is_result(body: &Body) -> bool {
    matches!(body, Body::Attempt(Attempt { event: Event::Ran(_), .. }))
}

#[test]
fn a_run_of_old_files_does_not_count_in_a_store_whose_journal_went_back() {
    let bench = checkouts(&[("a", "old")]);
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    bench.store("store").rewrite(|body| matches!(body, Body::Named(_)));
    bench.write("a/conf", "new");
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    assert_eq!(counted(&bench), [1]);
    bench.store("store").damage(is_layer);
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    assert_eq!(counted(&bench), [1]);
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0).says("2 passed");
    bench.tidelock("fetch store --seed 2 --out run").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "new");
    bench.tidelock("verify store").expect(0);
}

#[test]
fn nor_does_a_screened_one_after_a_repair_has_forgotten_its_files() {
    let bench = checkouts(&[("a", "old")]);
    bench.tidelock(&format!("{SWEEP} 1..2 --keep-failing-only")).expect(0);
    bench.store("store").damage(is_layer);
    bench.write("a/conf", "new");
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    assert_eq!(counted(&bench), [1]);
    bench.store("store").damage(is_layer);
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    assert_eq!(counted(&bench), [1]);
}

#[test]
fn a_run_that_is_lost_with_its_list_of_files_is_not_called_nondeterministic() {
    for conf in ["one", "other"] {
        let bench = swept();
        let digest = || by_seed(&bench.tidelock("results store --json"))[&1]["digest"].clone();
        let before = digest();
        bench.store("store").blobs().iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        bench.store("store").damage(is_layer);
        let resumed = bench.tidelock("sweep --store store --rerun-percent 0 --seeds 1 --verify");
        assert!(!resumed.expect(4).says("waiting").stdout.contains("NONDETERMINISTIC"));
        bench.write("a/conf", conf);
        if conf == "other" {
            bench.tidelock(&format!("{SWEEP} 1..2")).expect(2).says("other files");
            bench.write("a/conf", "one");
        }
        bench.tidelock(&format!("{SWEEP} 1..2")).expect(0).says("2 passed");
        assert_eq!(digest(), before);
        bench.tidelock("verify store").expect(0).says("2 runs");
    }
}

/// The scenario `a/s.yaml`, each of whose seeds prints one of four files.
fn choosy() -> Bench {
    let bench = Bench::default();
    let script = "-c 'cat /scenario/$(($(od -An -N1 -tu1 /dev/urandom) % 4))'";
    bench.write("a/s.yaml", alone("/bin/sh", script));
    (0..4).for_each(|it| bench.write(&format!("a/{it}"), format!("old {it}")));
    bench
}

#[test]
fn results_outlast_their_layers_and_repairs_that_build_others() {
    let bench = choosy();
    bench.tidelock(&format!("{SWEEP} 1..12")).expect(0);
    let results = || by_seed(&bench.tidelock("results store --json"));
    let before = results();
    let repair = || {
        bench.tidelock("sweep --store store --rerun-percent 0 --verify").expect(0);
        bench.tidelock("collect store").expect(0);
        bench.tidelock("verify store").expect(0).says("12 runs");
        assert_eq!(results(), before);
    };
    assert!(bench.store("store").damage(is_layer) > 2);
    bench.tidelock("results store").expect(1).says("ledger.journal at byte");
    repair();
    bench.store("store").damage(is_result);
    repair();
    bench.store("store").rewrite(|body| !is_layer(body));
    bench.tidelock("verify store").expect(1).says("inputs lack");
    repair();
}

#[test]
fn a_screened_result_outlasts_a_layer_that_is_repaired_as_it_was() {
    let bench = swept();
    bench.tidelock(&format!("{SWEEP} 3 --keep-failing-only")).expect(0);
    bench.store("store").damage(is_layer);
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    assert_eq!(counted(&bench), [1, 2, 3]);
}

#[test]
fn a_repair_that_keeps_only_failures_brings_back_a_run_whose_facts_are_damaged() {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1 --keep-failing-only")).expect(0);
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(0);
    bench.store("store").damage(|body| matches!(body, Body::Blob(_)));
    let before = bench.files("store");
    bench.tidelock("collect store").expect(1);
    assert_eq!(bench.files("store"), before);
    bench
        .tidelock(&format!("{SWEEP} 1..5 --verify --keep-failing-only"))
        .expect(0)
        .says("4 passed, 1 screened");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("4 runs");
}

/// Adds a layer, which says that the runs of `seeds` have read `text` at `path`.
fn forge_layer(bench: &Bench, seeds: &[u64], path: &str, text: &str) {
    bench.store("store").forge_layer(seeds, path, text);
    fs::write(bench.store("store").input(text), text).unwrap();
}

#[test]
fn a_guess_at_a_file_that_no_guest_reads_is_never_compared() {
    let guesses = [("pin", "1234"), ("pin", "4321"), ("other", "1234")];
    let [right, wrong, elsewhere] = guesses.map(|(file, guess)| {
        let bench = swept();
        bench.write("a/pin", "1234");
        forge_layer(&bench, &[1], &format!("/scenario/{file}"), guess);
        let mut sweep = Command::new("strace");
        sweep.args("-f -b execve -e trace=%file -o calls".split(' ')).arg(binary("tidelock"));
        sweep.args(format!("{SWEEP} 1..4 --keep-failing-only --verify").split(' '));
        sweep.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).current_dir(bench.path(""));
        let ended = execute(&mut sweep).expect(0);
        let calls = fs::read_to_string(bench.path("calls")).unwrap();
        // The scenario's folder is hashed before anything is known of the store.
        let (before, after) = calls.split_once("ledger.journal").unwrap();
        assert!(before.contains("s.yaml") && !after.contains("pin\""));
        (ended.stdout, bench.files("store").len(), before.matches("pin\"").count())
    });
    assert_eq!([&right; 2], [&wrong, &elsewhere]);
}

/// An honest layer and a forged guess look the same until a guest has looked, so it can't be fewer.
#[test]
fn a_sweep_runs_the_seed_of_a_layer_once_on_each_machine() {
    let bench = swept();
    let runs = |arguments: &str| {
        let mut sweep = Command::new("strace");
        sweep.args("-f -b execve -e trace=execve -o calls".split(' ')).arg(binary("tidelock"));
        sweep.args(arguments.split(' ')).current_dir(bench.path(""));
        execute(sweep.env("XDG_CACHE_HOME", bench.path(Bench::CACHE))).expect(0);
        fs::read_to_string(bench.path("calls")).unwrap().contains(r#""run-for", "worker""#)
    };
    let with_scenario = &format!("{SWEEP} 1..2");
    assert!(!runs(with_scenario));
    fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
    assert!(!runs("sweep --store store --rerun-percent 0"));
    assert_eq!([runs(with_scenario), runs(with_scenario)], [true, false]);
}

#[test]
fn a_changed_file_that_only_finished_seeds_read_is_found_on_any_machine() {
    for policy in ["", " --keep-failing-only"] {
        let bench = choosy();
        let here = || bench.tidelock(&format!("{SWEEP} 1..12{policy}"));
        let sweep = || {
            fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
            here()
        };
        here().expect(0);
        bench.write("a/3", "new 3");
        here().expect(2).says("/scenario/3 was");
        sweep().expect(2).says("/scenario/3 was");
        bench.write("a/3", "old 3");
        sweep().expect(0).says("0 run twice");

        // Now no layer says which run has read it.
        bench.store("store").rewrite(|body| {
            if let Body::Inputs { runs, .. } = body {
                runs.clear();
            }
            true
        });
        sweep().expect(0);
        bench.write("a/3", "new 3");
        sweep().expect(2).says("/scenario/3 was");
    }
}

#[test]
fn a_sweep_on_a_new_machine_changes_nothing_in_the_store() {
    for policy in ["", " --keep-failing-only"] {
        let bench = choosy();
        let sweep = || {
            bench.tidelock(&format!("{SWEEP} 1..12{policy}")).expect(0).says("0 run twice");
            fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
            Vec::from_iter(bench.files("store").into_iter().map(|it| (fs::read(&it).unwrap(), it)))
        };
        assert!(sweep() == sweep());
    }
}

#[test]
fn forged_layers_get_one_run_however_many_they_name() {
    let bench = swept();
    for number in 0..3 {
        forge_layer(&bench, &Vec::from_iter(1..20), &format!("/scenario/{number}"), "guess");
    }
    let runs = |options: &str| {
        let mut sweep = Command::new("strace");
        sweep.args("-f -b execve -e trace=mkdir -o calls".split(' ')).arg(binary("tidelock"));
        sweep.args(format!("{SWEEP} 1{options}").split(' ')).current_dir(bench.path(""));
        execute(sweep.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)));
        fs::read_to_string(bench.path("calls")).unwrap().matches("= 0\n").count()
    };
    // Each run has a folder.
    assert!((1..15).contains(&runs("")));
    fs::remove_file(bench.store("store").input("guess")).unwrap();
    assert!((1..15).contains(&runs(" --verify")));
}

#[test]
fn a_hunt_does_not_forget_a_failure_whose_layer_is_lost() {
    let bench = choosy();
    fs::remove_file(bench.path("a/3")).unwrap();
    let hunt = "hunt a/s.yaml --store store --jobs 1 --keep-going";
    bench.tidelock(&format!("{hunt} --runs 30")).expect(1);
    let has_it = |body: &Body| matches!(body, Body::Inputs { listing, .. } | Body::Offered { listing } if listing.contains("/scenario/3"));
    assert!(bench.store("store").damage(has_it) > 0);
    bench.tidelock(&format!("{hunt} --core-time 1us")).expect(1).says("ledger.journal");
    bench.tidelock("sweep --store store --seeds 1 --verify");
    bench.tidelock(&format!("{hunt} --core-time 1us")).expect(1).says("tidelock fetch");
    bench.tidelock("verify store").expect(0);
}

#[test]
fn damage_to_any_object_of_an_earlier_store_is_named() {
    let whole = Bench::with_sample(4);
    let holds_runs = |file: &&PathBuf| {
        let path = file.to_string_lossy();
        file.metadata().unwrap().len() > 0
            && !path.contains("/cache/")
            && !path.contains("/.tidelock")
    };
    let files = [whole.files("stores/sweep"), whole.files("stores/hunt/batches")].concat();
    Vec::from_iter(files.iter().filter(holds_runs)).par_iter().for_each(|file| {
        let (bench, name) = (Bench::default(), file.strip_prefix(whole.path("stores")).unwrap());
        bench.copy(whole.path("stores").to_str().unwrap(), "stores");
        let mut bytes = fs::read(file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(bench.path("stores").join(name), bytes).unwrap();
        let store = name.iter().next().unwrap().display();
        assert_eq!(bench.tidelock(&format!("verify stores/{store}")).code, Some(1), "{name:?}");
    });
}

#[test]
fn rot_that_nothing_has_read_yet_is_found_by_any_command_that_calls_seeds_finished() {
    for command in ["results store", "report store --out -", &format!("{SWEEP} 1..2")] {
        let bench = swept();
        bench.tidelock("results store").expect(0);
        bench.store("store").rot(1);
        bench.tidelock(command).says(" lost");
        assert!(
            bench.store("store").facts().iter().any(|fact| matches!(fact.body, Body::Lost { .. }))
        );
        bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);
        bench.tidelock("fetch store --seed 1 --out run").expect(0);
    }
}
