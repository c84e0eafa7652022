//! Outputs that the user has not named.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use tidelock_tests::imports::with_input;
use tidelock_tests::{Bench, alone, execute};

use crate::bench_with;

/// It shows all that guests see of the scenario's folder, and fails.
const LISTS: &str = "ls -aR /scenario; echo took 5; exit 1";

const OUTPUTS: [(&str, i32, &str); 8] = [
    ("run s.yaml", 1, "s-1.run"),
    ("sweep s.yaml --seeds 2..3", 1, "s-sweep.store"),
    ("hunt s.yaml -j 1", 1, "s-hunt.store"),
    ("fetch s-sweep.store --seed 3", 0, "s-3.run"),
    ("report s-1.run", 0, "s-1.run.html"),
    ("report s-sweep.store/", 0, "s-sweep.store.html"),
    ("shrink s-1.run --tries 2", 0, "s-1.run.small"),
    ("coverage s-1.run", 0, "s-1.run.info"),
];

/// The program has debug information, so that `coverage` finds lines.
fn listing_bench() -> Bench {
    let bench = bench_with(&format!("/scenario/idle; {LISTS}"));
    bench.write("idle.c", "int main(void) { return 0; }");
    execute(
        std::process::Command::new("cc")
            .args(["-g", "-o", "idle", "idle.c"])
            .current_dir(bench.path("")),
    )
    .expect(0);
    bench
}

#[test]
fn each_is_named_and_none_changes_a_digest() {
    let bench = listing_bench();
    for (command, exit, name) in OUTPUTS {
        let said = bench.tidelock(command).expect(exit).stderr;
        assert!(said.contains(name) && bench.path(name).exists(), "{command}: {said}");
    }
    bench.tidelock("hunt s.yaml --like s-1.run --runs 1").expect(1).says("s-like.store");
    bench.tidelock("run s.yaml -o later").expect(1);
    assert_eq!(bench.digest("later"), bench.digest("s-1.run"));
}

#[test]
fn none_touches_a_file_or_a_folder_of_the_users() {
    let bench = listing_bench();
    for (command, exit, name) in OUTPUTS {
        for own in [name.to_owned(), format!("{name}/notes")] {
            bench.write(&own, "mine");
            bench.tidelock(command).expect(2).says(name);
            assert_eq!(bench.files(name), [bench.path(&own)], "{command}");
            assert_eq!(fs::read(bench.path(&own)).unwrap(), b"mine");
            fs::remove_file(bench.path(&own)).unwrap();
        }
        fs::remove_dir(bench.path(name)).unwrap();
        bench.tidelock(command).expect(exit);
    }
}

#[test]
fn a_default_store_goes_on_only_with_its_own_sweep() {
    let bench = bench_with("true");
    bench.tidelock("sweep s.yaml --seeds 1..2").expect(0);
    bench.tidelock("sweep s.yaml --seeds 1..3").expect(0).says("resuming");
    bench.tidelock("sweep s.yaml --seeds 1..4 --chaos").expect(2).says("s-sweep.store holds");
    assert_eq!(bench.tidelock("results s-sweep.store").expect(0).stdout.lines().count(), 3);
    bench.tidelock("sweep").expect(2).says("--store");
}

#[test]
fn a_fetched_run_is_named_as_by_run() {
    let bench = Bench::default();
    bench.write("my-db.v2.yaml", alone("/bin/true", ""));
    bench.tidelock("run my-db.v2.yaml --seed 1").expect(0).says("my-db.v2-1.run");
    bench.tidelock("sweep my-db.v2.yaml --seeds 2").expect(0);
    bench.tidelock("fetch my-db.v2-sweep.store --seed 2").expect(0).says("my-db.v2-2.run");
}

#[test]
fn no_store_is_made_for_a_scenario_whose_name_is_no_text() {
    let (bench, name) = (Bench::default(), OsStr::from_bytes(b"\xff.yaml"));
    fs::write(bench.path("").join(name), alone("/bin/true", "")).unwrap();
    let mut sweep = bench.command(["sweep", "--seeds", "1", "--store", "store"]);
    execute(sweep.arg(name)).expect(2).says("not UTF-8");
    assert!(!bench.path("store").exists());
}

#[test]
fn a_comparisons_folder_is_its_own_and_guests_do_not_see_it() {
    let bench = bench_with("ls -aR /scenario; echo took 5");
    let measured = fs::read_to_string(bench.path("s.yaml")).unwrap()
        + "measures: { took: { value: 'took (\\d+)' } }\n";
    ["s.yaml", "t.yaml"].iter().for_each(|name| bench.write(name, &measured));
    bench.tidelock("run s.yaml -o before").expect(0);
    let compare = || bench.tidelock("compare s.yaml t.yaml --seeds 1..8");
    bench.write("s-compare.store/notes", "mine");
    compare().expect(2).says("--store");
    assert_eq!(bench.files("s-compare.store").len(), 1);
    fs::remove_dir_all(bench.path("s-compare.store")).unwrap();
    compare().expect(0).says("in s-compare.store/2-t-yaml");
    compare().expect(0);
    bench.tidelock("run s.yaml -o after").expect(0);
    assert_eq!(bench.digest("after"), bench.digest("before"));
}

#[test]
fn nothing_is_put_inside_the_run_that_it_is_made_from() {
    let bench = bench_with("echo hello");
    bench.tidelock("run s.yaml -o run").expect(0);
    execute(bench.command(["report", ".."]).current_dir(bench.path("run/hosts"))).expect(0);
    assert!(bench.path("run.html").is_file());
    bench.tidelock("verify run").expect(0);
}

#[test]
fn guests_do_not_see_an_imported_scenario() {
    let bench =
        with_input("services: { a: { image: tools, command: [ls, /v], volumes: ['.:/v'] } }");
    bench.tidelock("import input.yaml").expect(0).says("wrote scenario.yaml");
    bench.tidelock("run scenario.yaml -o before").expect(0);
    bench.tidelock("import input.yaml").expect(2).says("scenario.yaml already exists");
    bench.tidelock("import input.yaml -o other.yaml").expect(0);
    bench.tidelock("run scenario.yaml -o after").expect(0).says(&bench.digest("before"));
    assert!(bench.output("after", "a", "stdout").contains("input.yaml"));
}
