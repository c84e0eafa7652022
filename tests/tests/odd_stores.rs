//! What happens to a sweep's files and folders while it is used.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use tidelock_tests::sweeps::{by_seed, hooked_bench};
use tidelock_tests::{Bench, Ended, alone, binary, execute};

#[test]
fn a_folder_among_the_blobs_that_can_not_be_listed_stops_nothing() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("true", ""));
    bench.tidelock("sweep s.yaml --seeds 1..2 --store store").expect(0);
    let foreign = bench.path("store/blobs/lost+found");
    fs::create_dir(&foreign).unwrap();
    let own = bench.store("store").blobs()[0].0.parent().unwrap().to_owned();
    for (folder, error) in [(foreign, "EACCES"), (own, "EIO")] {
        let mut strace = Command::new("strace");
        strace.args(["-fo", "calls", "-e", &format!("inject=getdents64:error={error}"), "-P"]);
        strace.arg(folder).arg(binary("tidelock")).args(["results", "store"]);
        strace.env("XDG_STATE_HOME", bench.path("state")).current_dir(bench.path(""));
        execute(&mut strace).expect(0).says("2 passed");
    }
}

#[test]
fn a_file_that_is_rebuilt_before_any_seed_has_read_it_stops_the_sweep() {
    let bench = hooked_bench("sh", "/scenario/app");
    (0..8).for_each(|number| bench.write(&format!("plugins/{number}"), "old"));
    let (plugins, done) = (bench.path("plugins"), bench.path(".tidelock-done"));
    let rebuild = format!(
        "mkdir {done:?} || exit 0; for file in {plugins:?}/*; do grep -rq \"^${{file##*/}}$\" . || echo new > $file; done"
    );
    bench.write(
        "app",
        "n=$(($(od -An -N1 -tu1 /dev/urandom) % 8)); echo $n; cat /scenario/plugins/$n",
    );
    let sweep = || {
        let arguments = "sweep s.yaml --seeds 1..16 --jobs 1 --store store".split(' ');
        execute(bench.command(arguments).env("HOOK", &rebuild))
    };
    sweep().expect(2).says("which has changed since the sweep began");
    sweep().expect(0).says("16 passed");
}

#[test]
fn a_file_that_is_only_linked_from_elsewhere_stops_no_sweep() {
    let bench = hooked_bench("sh", "/scenario/app");
    (0..8).for_each(|number| bench.write(&format!("plugins/{number}"), number.to_string()));
    bench.write("app", "cat /scenario/plugins/$(($(od -An -N1 -tu1 /dev/urandom) % 8))");
    let (plugins, backup) = (bench.path("plugins"), bench.path(".tidelock-backup"));
    let link = format!("test -e {backup:?} || cp -al {plugins:?} {backup:?}");
    let arguments = "sweep s.yaml --seeds 1..16 --jobs 1 --store store".split(' ');
    execute(bench.command(arguments).env("HOOK", link)).expect(0).says("16 passed");
    assert!(backup.exists());
}

#[test]
fn another_version_that_is_linked_into_place_stops_the_sweep() {
    let bench = hooked_bench("sh", "/scenario/app");
    for number in 0..8 {
        bench.write(&format!("plugins/{number}"), "old");
        bench.write(&format!("cache/{number}"), "new");
    }
    bench.write(
        "app",
        "n=$(($(od -An -N1 -tu1 /dev/urandom) % 8)); echo $n; cat /scenario/plugins/$n",
    );
    let [plugins, cache, done] = ["plugins", "cache", ".tidelock-done"].map(|it| bench.path(it));
    let install = format!(
        "mkdir {done:?} || exit 0; for n in $(seq 0 7); do grep -rq \"^$n$\" . || ln -f {cache:?}/$n {plugins:?}; done"
    );
    let arguments = "sweep s.yaml --seeds 1..16 --jobs 1 --store store".split(' ');
    execute(bench.command(arguments).env("HOOK", install))
        .expect(2)
        .says("which has changed since");
}

/// Sweeps seeds that each read one of eight files. After the first, `command` is run for each `$file` that is unread.
fn sweep_beside(bench: &Bench, command: &str) -> Ended {
    let (plugins, done) = (bench.path("plugins"), bench.path(".tidelock-done"));
    let hook = format!(
        "mkdir {done:?} || exit 0; for file in {plugins:?}/*; do grep -rq \"^${{file##*/}}$\" . || {command}; done"
    );
    let arguments = "sweep s.yaml --seeds 1..16 --jobs 1 --store store".split(' ');
    execute(bench.command(arguments).env("HOOK", hook).env("BENCH", bench.path("")))
}

fn bench_with_plugins() -> Bench {
    let bench = hooked_bench("sh", "/scenario/app");
    (0..8).for_each(|number| bench.write(&format!("plugins/{number}"), "old"));
    bench.write("new", "new");
    bench.write(
        "app",
        "n=$(($(od -An -N1 -tu1 /dev/urandom) % 8)); echo $n; cat /scenario/plugins/$n",
    );
    bench
}

#[test]
fn a_file_that_is_touched_or_rebuilt_as_it_was_stops_no_sweep() {
    for command in ["touch $file", "{ rm $file; printf old > $file; }"] {
        sweep_beside(&bench_with_plugins(), command).expect(0).says("16 passed");
    }
}

#[test]
fn a_linked_file_that_is_overwritten_and_backdated_stops_the_sweep() {
    let bench = bench_with_plugins();
    let folders = ["plugins", ".tidelock-backup"].map(|it| bench.path(it));
    execute(Command::new("cp").arg("-al").args(folders)).expect(0);
    sweep_beside(&bench, "cp -p $BENCH/new $file").expect(2).says("which has changed since");
}

#[test]
fn so_does_one_outside_the_scenarios_folder() {
    let bench = hooked_bench("sh", "/scenario/app {seed}");
    bench.write("app", "[ $1 -lt 4 ] || cat /opt/build/late");
    let script = r#"mount -t tmpfs none /opt && mkdir /opt/build && echo new > /opt/next || exit
        echo old > /opt/build/late && ln /opt/build/late /opt/build/link
        "$0" sweep s.yaml --seeds 1..5 --jobs 1 --store store; echo "first: $?"
        "$0" sweep s.yaml --seeds 1..5 --jobs 1 --store store"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(binary("tidelock"));
    command.env("HOOK", "mkdir /opt/done || exit 0; cp -p /opt/next /opt/build/late");
    for variable in ["XDG_CACHE_HOME", "XDG_STATE_HOME"] {
        command.env(variable, bench.path(Bench::CACHE));
    }
    let ended = execute(command.current_dir(bench.path("")));
    ended.expect(0).says("first: 2").says("which has changed since").says("5 passed");
}

#[test]
fn a_file_that_is_too_large_to_hash_is_missed_neither_when_it_is_backdated_nor_when_it_is_deleted()
{
    for command in ["cp -p $BENCH/new $file", "rm $file"] {
        let bench = bench_with_plugins();
        let resize = |path: String, bytes| {
            let file = fs::File::options().create(true).append(true).open(bench.path(&path));
            file.unwrap().set_len(bytes).unwrap();
        };
        (0..128).for_each(|number| resize(format!("ballast-{number}"), 1 << 20));
        (0..8).for_each(|number| resize(format!("plugins/{number}"), (1 << 20) + 1));
        let folders = ["plugins", ".tidelock-backup"].map(|it| bench.path(it));
        execute(Command::new("cp").arg("-al").args(folders)).expect(0);
        sweep_beside(&bench, command).expect(2).says("which has changed since");
    }
}

#[test]
fn a_file_that_a_build_has_deleted_fails_no_seed() {
    let bench = bench_with_plugins();
    sweep_beside(&bench, "rm $file").expect(2).says("which has changed since");
    (0..8).for_each(|number| bench.write(&format!("plugins/{number}"), "old"));
    sweep_beside(&bench, "true").expect(0).says("16 passed");
}

#[test]
fn a_file_that_is_back_when_the_seed_that_missed_it_ends_fails_no_seed() {
    for look in ["cat /scenario/plugins/$n/file", "ls /scenario/plugins/$n | grep -q file"] {
        let bench = hooked_bench("sh", "/scenario/app");
        (0..8).for_each(|number| bench.write(&format!("plugins/{number}/file"), "old"));
        // Guests never see these, and miss nothing by that.
        (0..8).for_each(|number| bench.write(&format!("plugins/{number}/.tidelock-note"), ""));
        bench.write(
            "app",
            format!("n=$(($(od -An -N1 -tu1 /dev/urandom) % 8)); echo $n; {look} || ! echo missed"),
        );
        let hook = r#"for folder in $BENCH/plugins/*; do
            if grep -rq missed .; then [ -e $folder/file ] || printf old > $folder/file
            elif [ $TIDELOCK_SEED = 1 ]; then grep -rq "^${folder##*/}$" . || rm $folder/file; fi
        done"#;
        let sweep = |hook| {
            let arguments =
                "sweep s.yaml --seeds 1..16 --jobs 1 --rerun-percent 0 --store store".split(' ');
            execute(bench.command(arguments).env("HOOK", hook).env("BENCH", bench.path("")))
        };
        sweep(hook).expect(2).says("which has changed since");
        sweep("true").expect(0).says("16 passed");
    }
}

#[test]
fn a_sweep_that_goes_on_with_a_rebuilt_file_has_the_results_of_the_present_files() {
    let bench = bench_with_plugins();
    let digests = || {
        sweep_beside(&bench, "true").expect(0);
        let results = by_seed(&bench.tidelock("results store --json"));
        fs::remove_dir_all(bench.path("store")).unwrap();
        Vec::from_iter(results.into_values().map(|result| result["digest"].clone()))
    };
    sweep_beside(&bench, "cp $BENCH/new $file").expect(2);
    let (resumed, fresh) = (digests(), digests());
    assert_eq!((resumed.len(), resumed), (16, fresh));
}

#[test]
fn expiry_needs_no_room_for_a_build_that_the_store_has() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("true", ""));
    let inode_of_build_after_expiry = |seeds: &str| {
        bench.tidelock(&format!("sweep s.yaml --seeds {seeds} --store store")).expect(0);
        bench.tidelock("collect store --expire-after 0s").expect(0);
        let files = bench.files("store/inputs").into_iter().map(|file| file.metadata().unwrap());
        files.max_by_key(fs::Metadata::len).unwrap().ino()
    };
    assert_eq!(inode_of_build_after_expiry("1"), inode_of_build_after_expiry("2"));
}

#[test]
fn a_file_that_is_away_only_while_the_first_seed_runs_fails_no_seed() {
    let bench = hooked_bench("cat", "/scenario/plugin");
    bench.write("plugin", "same");
    // The first try gives no result, so the second is still the store's first run.
    let hook = "cd $BENCH; mkdir .tidelock-once && rm plugin && exit 127; printf same > plugin";
    let sweep = |hook| {
        let arguments = "sweep s.yaml --seeds 1..2 --jobs 1 --store store".split(' ');
        execute(bench.command(arguments).env("HOOK", hook).env("BENCH", bench.path("")))
    };
    sweep(hook).expect(2).says("which has changed since");
    sweep("true").expect(0).says("2 passed");
}

#[test]
fn a_file_that_stays_away_beyond_the_first_seed_fails_no_seed() {
    let bench = hooked_bench("cat", "/scenario/plugin");
    bench.write("plugin", "same");
    let sweep = |hook| {
        let arguments = "sweep s.yaml --seeds 1..2 --jobs 1 --store store".split(' ');
        execute(bench.command(arguments).env("HOOK", hook).env("BENCH", bench.path("")))
    };
    sweep("! rm $BENCH/plugin || exit 127").expect(2).says("which has changed since");
    bench.write("plugin", "same");
    sweep("true").expect(0).says("2 passed");
}

/// The plugins have a second link, and come after `crowd` files that are nearer the top.
fn bench_with_crowded_plugins(crowd: usize) -> Bench {
    let bench = bench_with_plugins();
    let folders = ["plugins", ".tidelock-backup"].map(|it| bench.path(it));
    execute(Command::new("cp").arg("-al").args(folders)).expect(0);
    for number in 0..crowd {
        let name = bench.path(format!("crowd-{number}"));
        // Links are quicker to make than files, up to a limit for each file.
        if number % 1000 == 0 {
            fs::write(name, "").unwrap();
        } else {
            fs::hard_link(bench.path(format!("crowd-{}", number - 1)), name).unwrap();
        }
    }
    bench
}

/// The first crowd leaves the plugins unhashed, and the second unlisted.
#[test]
fn no_number_of_files_hides_one_that_is_overwritten_or_deleted() {
    let backdate = "{ touch -r $file $BENCH/new; cp -p $BENCH/new $file; }";
    for (crowd, command) in
        [4096, 100_000].into_iter().flat_map(|crowd| [(crowd, backdate), (crowd, "rm $file")])
    {
        sweep_beside(&bench_with_crowded_plugins(crowd), command)
            .expect(2)
            .says("which has changed since");
    }
}

#[test]
fn an_unhashed_file_that_is_only_linked_from_elsewhere_stops_no_sweep() {
    let link = "ln $file $BENCH/.tidelock-backup/again-${file##*/}";
    sweep_beside(&bench_with_crowded_plugins(4096), link).expect(0).says("16 passed");
}

#[test]
fn a_new_file_that_is_only_named_like_those_that_guests_draw_stops_no_sweep() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("mktemp", "/scenario/XXXXXX.log"));
    bench.tidelock("sweep s.yaml --seeds 1..4 --store store").expect(0);
    bench.write("sweep.log", "no guest has asked for it");
    bench.tidelock("sweep s.yaml --seeds 1..6 --store store").expect(0).says("6 passed");
}

#[test]
fn the_names_that_guests_draw_do_not_grow_a_store_with_every_seed() {
    let bench = Bench::default();
    let script = "import os\n\
                  for _ in range(200): open('/scenario/upload.' + os.urandom(6).hex(), 'x')";
    bench.write("app.py", script);
    bench.write("s.yaml", alone("/usr/bin/python3", "/scenario/app.py"));
    let journal_bytes_after = |seeds: u64| {
        let sweep = format!("sweep s.yaml --seeds 1..{seeds} --jobs 2 --store store");
        bench.tidelock(&sweep).expect(0).says(&format!("{seeds} passed"));
        bench.path("store/ledger.journal").metadata().unwrap().len()
    };
    let (early, late) = (journal_bytes_after(10), journal_bytes_after(40));
    assert!(late < 2 * early, "{early} {late}");
    bench.tidelock("verify store").expect(0);
    bench.write("upload.log", "no guest has asked for it");
    journal_bytes_after(42);
}
