//! A local store that is raced for, damaged, or made by somebody else. Where they can, these tests
//! act on every file of the store, and so know nothing of its layout.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use rayon::prelude::*;
use serde_json::json;
use tidelock_tests::sweeps::{by_seed, hooked_bench, rot};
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
        let definition = |store| bench.files(store).pop().unwrap().file_name().unwrap().to_owned();
        assert_eq!(definition("store/sweep"), definition("other/sweep"));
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

        // A seed whose result is lost without a trace is merely pending.
        let is_pending = || bench.tidelock("results store").stderr.contains("pending");
        assert!(bench.tidelock("verify store").code != Some(0) || is_pending(), "{file:?}");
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
fn a_forged_note_makes_the_submitter_upload_nothing() {
    let bench = swept();
    bench.write("a/key", "CANARY");
    let definition = bench.files("store/sweep").remove(0);
    let note = json!({
        "sweep": definition.file_stem().unwrap().to_str(), "seed": 3,
        "attempt": { "started_ms": 1, "nonce": 1 },
        "event": { "waiting": { "question": "content", "path": "/scenario/key" } },
    });
    let note = note.to_string();
    bench.write(&format!("store/seeds/3/{}.json", blake3::hash(note.as_bytes())), note);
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
fn a_record_that_has_grown_by_a_hole_is_damaged_and_not_merely_absent() {
    let bench = swept();
    let record = bench.files("store").into_iter().find(|file| {
        let is_json = file.extension().is_some_and(|it| it == "json");
        file.starts_with(bench.path("store/batches"))
            || (file.starts_with(bench.path("store/seeds")) && is_json)
    });
    fs::File::options().write(true).open(record.unwrap()).unwrap().set_len(1 << 32).unwrap();
    bench.tidelock("verify store").expect(1);
    bench.tidelock(&format!("{SWEEP} 1..2 --verify")).expect(0);
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("2 runs");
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
    rot(&bench, "store/seeds/1");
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
fn no_command_takes_a_rotten_trace_for_finished_unless_it_is_told_not_to_look() {
    for command in ["sweep s.yaml --chaos --seeds 1..2", "hunt s.yaml --runs 2"] {
        let (bench, command) = (hooked_bench("/bin/true", ""), format!("{command} --store store"));
        bench.tidelock(&command).expect(0);
        rot(&bench, "store/seeds/1");
        let results = bench.tidelock("results store --json");
        assert!(by_seed(&results).into_keys().eq([2]));
        results.says("seed 1 must be run again");
        assert_eq!(by_seed(&bench.tidelock("results store --json --quick")).len(), 2);
        bench.tidelock(&command).expect(0);
        bench.tidelock("fetch store --seed 1 --out run").expect(0);
    }
}

#[test]
fn a_repair_makes_again_every_seed_of_a_batch_whose_index_is_damaged() {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    // Whether runs are batched depends on the machine's speed, so this batch is made by hand.
    (1..=3).for_each(|it| fs::remove_dir_all(bench.path(format!("store/seeds/{it}"))).unwrap());
    bench.write(&format!("store/batches/0/1..3.6.{}", "0".repeat(64)), "rotten");
    bench.tidelock(&format!("{SWEEP} 9 --verify")).expect(0).says("4 passed");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("4 runs");
}

#[test]
fn a_damaged_batch_is_not_collected_for_its_first_seed_alone() {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1..3")).expect(0);
    (2..=3).for_each(|it| fs::remove_dir_all(bench.path(format!("store/seeds/{it}"))).unwrap());
    bench.write(&format!("store/batches/0/1..3.6.{}", "0".repeat(64)), "rotten");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(1);
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0).says("3 passed");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("3 runs");
}

#[test]
fn a_sweep_that_keeps_only_failures_still_replaces_a_rotten_trace() {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1 --keep-failing-only")).expect(0);
    bench.tidelock(&format!("{SWEEP} 1..2")).expect(0);
    ["store/seeds/1", "store/seeds/2"].iter().for_each(|seed| rot(&bench, seed));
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
    rot(&bench, "store/seeds/1");
    // A repair finds an input again by the run that read it, which must be the branch.
    let layer = fs::read_to_string(bench.files("store/inputs").remove(0)).unwrap();
    assert!(layer.contains(r#""branches":[{"seed":1,"#), "{layer}");
    fs::remove_dir_all(bench.path("store/cache")).unwrap();
    fs::remove_dir_all(bench.path("store/contents")).unwrap();
    bench.tidelock("sweep s.yaml --chaos --seeds 2 --store store --verify").expect(1);
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("2 runs");
}

#[test]
fn nothing_is_reported_before_its_directory_is_synced() {
    let bench = swept();
    let mut results = Command::new("strace");
    results.args("-f -y -e trace=fsync,write -o calls".split(' ')).arg(binary("tidelock"));
    execute(results.args(["results", "store"]).current_dir(bench.path(""))).expect(0);
    let calls = fs::read_to_string(bench.path("calls")).unwrap();
    let (before_report, _) = calls.split_once("write(1<").unwrap();
    for directory in ["store", "store/seeds", "store/seeds/1", "store/seeds/2"] {
        assert!(before_report.contains(&format!("/{directory}>")), "{directory}: {calls}");
    }
}

#[test]
fn results_are_kept_when_the_head_is_mended_and_not_when_the_store_is_emptied() {
    let bench = swept();
    let results = || by_seed(&bench.tidelock("results store --json"));
    let before = results();
    fs::remove_file(bench.path("store/head.json")).unwrap();
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    assert_eq!(results(), before);

    fs::rename(bench.path("store"), bench.path("old")).unwrap();
    bench.write("a/conf", "two");
    bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    // As a worker of the old sweep would store it.
    bench.copy("old/seeds/2", "store/seeds/2");
    assert!(results().into_keys().eq([1]));
}

/// The seeds that have a result which `results` counts.
fn counted(bench: &Bench) -> Vec<u64> {
    let mut results = by_seed(&bench.tidelock("results store --json --all"));
    results.retain(|_, it| it["state"] == "finished" || it["state"] == "screened");
    results.into_keys().collect()
}

fn remove(bench: &Bench, folders: &[&str]) {
    for folder in folders {
        fs::remove_dir_all(bench.path("store").join(folder)).unwrap();
    }
}

/// Overwrites every layer, and keeps its witness.
fn damage_layers(bench: &Bench) {
    bench.files("store/inputs").iter().for_each(|layer| fs::write(layer, "rotten").unwrap());
}

#[test]
fn a_late_record_of_old_files_does_not_count_in_a_store_that_kept_its_head() {
    for policy in ["", " --keep-failing-only"] {
        let bench = checkouts(&[("a", "old")]);
        bench.tidelock(&format!("{SWEEP} 1..2{policy}")).expect(0);
        fs::rename(bench.path("store/seeds/2"), bench.path("late")).unwrap();
        remove(&bench, &["inputs", "witnesses", "seeds"]);
        bench.write("a/conf", "new");
        bench.tidelock(&format!("{SWEEP} 1")).expect(0);
        // As a worker that had stalled would store it.
        bench.copy("late", "store/seeds/2");
        assert_eq!(counted(&bench), [1]);
        damage_layers(&bench);
        assert_eq!(counted(&bench), [1]);
        bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
        assert_eq!(counted(&bench), [1]);
        bench.tidelock(&format!("{SWEEP} 1..2")).expect(0).says("2 passed");
        bench.tidelock("fetch store --seed 2 --out run").expect(0);
        assert_eq!(bench.output("run", "host", "stdout"), "new");
        bench.tidelock("verify store").expect(0);
    }
}

#[test]
fn nor_does_a_screened_one_after_a_repair_has_forgotten_its_files() {
    let bench = checkouts(&[("a", "old")]);
    bench.tidelock(&format!("{SWEEP} 1..2 --keep-failing-only")).expect(0);
    fs::rename(bench.path("store/seeds/2"), bench.path("late")).unwrap();
    damage_layers(&bench);
    bench.write("a/conf", "new");
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    bench.copy("late", "store/seeds/2");
    assert_eq!(counted(&bench), [1]);
    damage_layers(&bench);
    assert_eq!(counted(&bench), [1]);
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
    assert!(bench.files("store/inputs").len() > 1);
    let results = || by_seed(&bench.tidelock("results store --json"));
    let before = results();
    let repair = || {
        bench.tidelock("sweep --store store --rerun-percent 0 --verify").expect(0);
        bench.tidelock("collect store").expect(0);
        bench.tidelock("verify store").expect(0).says("12 runs");
        assert_eq!(results(), before);
    };
    for _ in 0..2 {
        damage_layers(&bench);
        assert_eq!(results(), before);
        repair();
    }
    remove(&bench, &["inputs", "witnesses"]);
    bench.tidelock("verify store").expect(1).says("inputs lack");
    repair();
}

#[test]
fn a_screened_result_outlasts_a_layer_that_is_repaired_as_it_was() {
    let bench = swept();
    bench.tidelock(&format!("{SWEEP} 3 --keep-failing-only")).expect(0);
    damage_layers(&bench);
    assert_eq!(counted(&bench), [1, 2, 3]);
    bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    assert_eq!(counted(&bench), [1, 2, 3]);
}

#[test]
fn a_repair_that_keeps_only_failures_brings_back_a_run_whose_record_is_damaged() {
    let bench = checkouts(&[("a", "one")]);
    bench.tidelock(&format!("{SWEEP} 1 --keep-failing-only")).expect(0);
    let screening = bench.files("store/seeds/1");
    bench.tidelock(&format!("{SWEEP} 1..4")).expect(0);
    for file in [bench.files("store/seeds/1"), bench.files("store/seeds/2")].concat() {
        if !screening.contains(&file) && file.extension().is_some_and(|it| it == "json") {
            fs::write(file, "rotten").unwrap();
        }
    }
    remove(&bench, &["seeds/3", "seeds/4"]);
    bench.write(&format!("store/batches/0/3..4.6.{}", "0".repeat(64)), "rotten");
    bench.tidelock("collect store").expect(0);
    let repair = bench.tidelock(&format!("{SWEEP} 5 --verify --keep-failing-only"));
    repair.expect(0).says("4 passed, 1 screened");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("4 runs");
}

/// Adds a layer, which says that the runs of `seeds` have read `text` at `path`.
fn forge_layer(bench: &Bench, seeds: &[u64], path: &str, text: &str) {
    let hash = blake3::hash(text.as_bytes()).to_string();
    let layer = json!({ "seeds": seeds, "listing": { path: { "content": { "blake3": hash } } } });
    let sealed = format!("{layer}\n\"{}\"\n", blake3::hash(layer.to_string().as_bytes()));
    bench.write(&format!("store/contents/{hash}"), zstd::encode_all(text.as_bytes(), 1).unwrap());
    let layers = bench.files("store/inputs");
    fs::write(layers[0].with_file_name(format!("{}.json", layers.len())), sealed).unwrap();
}

#[test]
fn a_guess_at_a_file_that_no_guest_reads_is_never_compared() {
    let [right, wrong] = ["1234", "4321"].map(|guess| {
        let bench = swept();
        bench.write("a/pin", "1234");
        forge_layer(&bench, &[1], "/scenario/pin", guess);
        let mut sweep = Command::new("strace");
        sweep.args("-f -b execve -e trace=%file -o calls".split(' ')).arg(binary("tidelock"));
        sweep.args(format!("{SWEEP} 1..4 --keep-failing-only --verify").split(' '));
        sweep.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).current_dir(bench.path(""));
        let ended = execute(&mut sweep).expect(0);
        let calls = fs::read_to_string(bench.path("calls")).unwrap();
        assert!(calls.contains("s.yaml") && !calls.contains("pin\""));
        (ended.stdout, bench.files("store").len())
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_sweep_runs_the_seed_of_a_layer_once_on_each_machine() {
    let bench = swept();
    let runs = || {
        let mut sweep = Command::new("strace");
        sweep.args("-f -b execve -e trace=execve -o calls".split(' ')).arg(binary("tidelock"));
        sweep.args(format!("{SWEEP} 1..2").split(' ')).current_dir(bench.path(""));
        execute(sweep.env("XDG_CACHE_HOME", bench.path(Bench::CACHE))).expect(0);
        fs::read_to_string(bench.path("calls")).unwrap().contains("run-for-worker")
    };
    assert!(!runs());
    fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
    assert_eq!([runs(), runs()], [true, false]);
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
        for path in bench.files("store/inputs") {
            let text = fs::read_to_string(&path).unwrap();
            let (_, rest) = text.lines().next().unwrap().split_once(']').unwrap();
            let layer = format!("{{\"seeds\":[]{rest}");
            fs::write(path, format!("{layer}\n\"{}\"\n", blake3::hash(layer.as_bytes()))).unwrap();
        }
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
    let lost = blake3::hash(b"guess");
    fs::remove_file(bench.path(format!("store/contents/{lost}"))).unwrap();
    assert!((1..15).contains(&runs(" --verify")));
}

#[test]
fn a_hunt_does_not_forget_a_failure_whose_layer_is_lost_with_its_witness() {
    let bench = choosy();
    fs::remove_file(bench.path("a/3")).unwrap();
    let hunt = "hunt a/s.yaml --store store --jobs 1 --keep-going";
    bench.tidelock(&format!("{hunt} --runs 30")).expect(1);
    let layers = bench.files("store/inputs");
    let last = layers.last().unwrap();
    assert!(layers.len() > 1 && fs::read_to_string(last).unwrap().contains("/scenario/3"));
    fs::remove_file(last).unwrap();
    fs::remove_file(bench.files("store/witnesses").pop().unwrap()).unwrap();
    bench.tidelock(&format!("{hunt} --core-time 1us")).expect(1);
    bench.tidelock("verify store").expect(0);
}

#[test]
fn rot_is_named_in_a_run_whose_mark_no_witness_has() {
    let bench = choosy();
    bench.tidelock(&format!("{SWEEP} 1..12")).expect(0);
    remove(&bench, &["inputs", "witnesses"]);
    let repair = || bench.tidelock(&format!("{SWEEP} 1 --verify")).expect(0);
    repair();
    rot(&bench, "store/seeds/4");
    bench.tidelock("verify store").expect(1).says("seed 4");
    repair().says("2 passed");
    bench.tidelock("collect store").expect(0);
    bench.tidelock("verify store").expect(0).says("12 runs");
}
