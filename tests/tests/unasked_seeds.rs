//! A store names a seed that the user has not asked for, and whose guest reads a private file.

use std::fs;
use std::process::Command;

use tidelock_ledger::{Attempt, Body, Event};
use tidelock_tests::journals::waiting_for;
use tidelock_tests::{Bench, alone, binary, execute};

const PIN: &str = "CANARY";
const OPTIONS: &str = "--store store --jobs 1";

/// The scenario `s.yaml`, about half of whose seeds read `pin`.
struct Secretive {
    bench: Bench,
    /// The first seed that doesn't, and the first after it that does.
    plain: u64,
    reader: u64,
}

impl Secretive {
    fn new() -> Self {
        let bench = Bench::default();
        let script = "-c '[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || cat /scenario/pin'";
        bench.write("s.yaml", alone("/bin/sh", script));
        bench.write("pin", PIN);
        let reads = |seed: &u64| {
            bench.tidelock(&format!("run s.yaml --seed {seed} --out run{seed}")).expect(0);
            bench.output(&format!("run{seed}"), "host", "stdout") == PIN
        };
        let plain = (1..).find(|seed| !reads(seed)).unwrap();
        let reader = (plain + 1..).find(reads).unwrap();
        Self { bench, plain, reader }
    }

    fn sweep(&self, seeds: impl std::fmt::Display) -> String {
        format!("sweep s.yaml {OPTIONS} --rerun-percent 0 --seeds {seeds}")
    }

    fn forge_layer(&self, guess: &str) {
        self.bench.store("store").forge_layer(&[self.reader], "/scenario/pin", guess);
    }

    fn has_leaked(&self) -> bool {
        self.bench.store("store").input(PIN).exists()
    }

    fn change_machine(&self) {
        fs::remove_dir_all(self.bench.path(Bench::CACHE)).unwrap();
    }
}

#[test]
fn a_layer_that_names_it_tests_no_guess() {
    let [right, wrong] = [PIN, "PIGEON"].map(|guess| {
        let it = Secretive::new();
        it.bench.tidelock(&it.sweep(it.plain)).expect(0);
        it.forge_layer(guess);
        fs::write(it.bench.store("store").input(guess), guess).unwrap();
        let sweeps = ["", " --verify"].map(|more| it.bench.tidelock(&(it.sweep(it.plain) + more)));
        (sweeps.map(|ended| ended.expect(0).stdout), it.bench.files("store").len())
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_repair_of_its_lost_run_uploads_the_file_only_if_that_is_allowed() {
    let it = Secretive::new();
    it.bench.tidelock(&it.sweep(it.plain)).expect(0);
    // The store says that the seed has had its true result, of which no copy is left.
    it.bench.tidelock(&it.sweep(it.reader).replace("--store store", "--store other")).expect(0);
    for fact in it.bench.store("other").facts() {
        if let Body::Attempt(Attempt { event, .. }) = fact.body {
            it.bench.store("store").forge_attempt(it.reader, event);
        }
    }
    let repair = it.sweep(it.plain) + " --verify";
    it.bench.copy("store", "forged");
    // No layer has the files that it must then have read.
    it.bench.tidelock(&repair).expect(1).says("NONDETERMINISTIC");
    assert!(!it.has_leaked());
    it.bench.copy("forged", "store");
    it.bench.tidelock(&format!("{repair} --allow-files")).expect(0).says("2 passed");
    assert!(it.has_leaked());
}

#[test]
fn so_does_a_repair_of_a_file_that_the_store_knows_by_its_hash() {
    let it = Secretive::new();
    it.bench.tidelock(&it.sweep(it.plain)).expect(0);
    it.forge_layer(PIN);
    let repair = it.sweep(it.plain) + " --verify";
    let refused = it.bench.tidelock(&repair);
    assert!(!it.has_leaked());
    refused.expect(2).says("--allow-files");
    it.bench.tidelock(&format!("{repair} --allow-files")).expect(0);
    assert!(it.has_leaked());
}

#[test]
fn a_hunt_that_finds_it_unfinished_uploads_nothing() {
    for event in [waiting_for("/scenario/pin"), Event::Inherited] {
        let it = Secretive::new();
        // The first seed of some hunt doesn't read the file.
        let hunt = (1..).map(|seed| format!("hunt s.yaml {OPTIONS} --runs 1 --seed {seed}"));
        let is_plain = |hunt: &String| {
            fs::remove_dir_all(it.bench.path("store")).ok();
            it.bench.tidelock(hunt).expect(0);
            !it.has_leaked()
        };
        let hunt = hunt.into_iter().find(is_plain).unwrap();
        it.bench.store("store").forge_attempt(it.reader, event);
        it.bench.tidelock(&hunt);
        assert!(!it.has_leaked());
        it.bench.tidelock(&format!("{hunt} --allow-files")).expect(0);
        assert!(it.has_leaked());
    }
}

#[test]
fn a_hunt_that_cannot_confirm_it_still_reports_its_own_runs() {
    for (status, exit) in [(0, 2), (1, 1)] {
        let bench = Bench::default();
        let script = "[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || exec cat /scenario/pin";
        bench.write("s.yaml", alone("/bin/sh", &format!("-c '{script}; exit {status}'")));
        bench.write("pin", PIN);
        let hunt = |seed| format!("hunt s.yaml {OPTIONS} --keep-going --runs 1 --seed {seed}");
        let is_plain = |seed: &u64| {
            fs::remove_dir_all(bench.path("store")).ok();
            bench.tidelock(&hunt(*seed));
            !bench.path(format!("store/inputs/{}", blake3::hash(PIN.as_bytes()))).exists()
        };
        let short = hunt((1..).find(is_plain).unwrap());
        bench.tidelock(&short.replace("--runs 1", "--runs 12")).expect(status);
        fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
        let refused = bench.tidelock(&short).expect(exit).says("--allow-files").says("leaves out");
        assert!(refused.stdout.contains(" runs (0 branches)"), "{}", refused.stdout);
        assert_eq!(refused.stdout.contains("tidelock fetch"), status == 1, "{}", refused.stdout);
        bench.tidelock(&format!("{short} --allow-files")).expect(status).says("12 runs");
    }
}

#[test]
fn nor_does_it_call_a_bug_fixed_that_the_runs_left_out_still_show() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("/bin/sh", "/scenario/script"));
    bench.write("script", "exit 1");
    bench.tidelock("run s.yaml --out run").expect(1);
    bench.tidelock("bundle run --out bug").expect(0);
    let script =
        "[ $(od -An -N1 -tu1 /dev/urandom) -lt 224 ] || { read pin < /scenario/pin; exit 1; }";
    bench.write("script", script);
    bench.write("pin", PIN);
    let hunt =
        |seed| format!("hunt s.yaml {OPTIONS} --like bug --keep-going --runs 6 --seed {seed}");
    let passes = |seed: &u64| {
        fs::remove_dir_all(bench.path("store")).ok();
        bench.tidelock(&hunt(*seed)).code == Some(0)
    };
    let short = hunt((1..20).find(passes).unwrap());
    bench.tidelock(&short.replace("--runs 6", "--runs 48")).expect(1).says("not fixed");
    fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
    let refused = bench.tidelock(&short).expect(2).says("leaves out");
    assert!(!refused.stdout.contains("fixed"), "{}", refused.stdout);
}

#[test]
fn a_repair_on_a_new_machine_makes_it_with_the_stored_files_or_asks() {
    let it = Secretive::new();
    it.bench.tidelock(&it.sweep(format!("{},{}", it.plain, it.reader))).expect(0);
    let repair = it.sweep(it.plain) + " --verify";
    let damage = || it.bench.store("store").rot(it.reader);
    it.change_machine();
    damage();
    it.bench.tidelock(&repair).expect(2).says("didn't ask for").says("--allow-files");
    it.bench.tidelock(&format!("sweep {OPTIONS} --verify")).expect(0).says("2 passed");
}

#[test]
fn a_repair_makes_a_layers_second_run_though_its_first_shows_nothing_new() {
    let it = Secretive::new();
    let repair = it.sweep(format!("{},{} --verify", it.plain, it.reader));
    let lose = |folders: &[&str]| {
        folders.iter().for_each(|name| fs::remove_dir_all(it.bench.path(name)).unwrap());
    };
    it.bench.tidelock(&repair).expect(0);
    it.bench.store("store").damage(|body| matches!(body, Body::Inputs { .. }));
    it.bench.tidelock(&repair).expect(0);
    it.change_machine();
    it.bench.tidelock(&it.sweep(it.plain)).expect(0);
    lose(&["store/inputs", "store/cache"]);
    it.bench.tidelock(&repair).expect(0).says("2 passed");
    it.bench.tidelock("verify store").expect(0);
}

#[test]
fn screened_seeds_that_saw_the_same_are_confirmed_by_one_run() {
    let it = Secretive::new();
    it.bench.tidelock(&it.sweep(it.reader)).expect(0);
    let sweep = it.sweep("101..160 --keep-failing-only");
    it.bench.tidelock(&sweep).expect(0);
    let before = it.bench.files("store");
    it.change_machine();
    let mut traced = Command::new("strace");
    traced.args("-f -b execve -e trace=mkdir -o calls".split(' ')).arg(binary("tidelock"));
    traced.args(sweep.split(' ')).current_dir(it.bench.path(""));
    execute(traced.env("XDG_CACHE_HOME", it.bench.path(Bench::CACHE))).expect(0);
    // Each run has a folder.
    let folders = fs::read_to_string(it.bench.path("calls")).unwrap().matches("= 0\n").count();
    assert!(folders < 15, "{folders}");
    assert_eq!(it.bench.files("store"), before);

    it.change_machine();
    it.bench.write("pin", "PIGEON");
    it.bench.tidelock(&sweep).expect(2).says("/scenario/pin was");
}

/// Only the seeds that read `pin` give the checks their input.
#[test]
fn an_assertion_that_only_runs_left_out_have_met_is_no_failure() {
    let bench = Bench::default();
    bench.write("pin", PIN);
    let script = "-c '[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || cat /scenario/pin > log'";
    let checks = "host_option_defaults: { logs: [log] }\nchecks: [{ must_not_print: oops }]";
    bench.write("s.yaml", alone("/bin/sh", script) + checks);
    let hunt = |seed| format!("hunt s.yaml {OPTIONS} --keep-going --runs 1 --seed {seed}");
    let is_blind = |seed: &u64| {
        fs::remove_dir_all(bench.path("store")).ok();
        bench.tidelock(&hunt(*seed)).stdout.contains("failed: no run met")
    };
    let short = hunt((1..40).find(is_blind).unwrap());
    bench.tidelock(&short.replace("--runs 1", "--runs 12")).expect(0);
    fs::remove_dir_all(bench.path(Bench::CACHE)).unwrap();
    let refused = bench.tidelock(&short).expect(2).says("leaves out").says("undecided: only a run");
    assert!(!refused.stdout.contains("failed"), "{}", refused.stdout);
    bench.tidelock(&format!("{short} --allow-files")).expect(0);
}
