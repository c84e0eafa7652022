//! `--screen` runs generated code in place, and exact runs confirm what it reports.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, alone, counted};

const STOPS: &str = "screening stops";

/// A bench with `s.yaml`, in which `compiler.c` takes these `steps`.
fn bench_with(steps: &str) -> Bench {
    let bench = Bench::with_program("compiler");
    bench.write("s.yaml", alone("./compiler", steps));
    bench
}

/// Elsewhere a screen translates generated code, as any run does.
fn runs_in_place() -> bool {
    std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault")
}

fn all_seeds(bench: &Bench, store: &str) -> BTreeMap<u64, Value> {
    by_seed(&bench.tidelock(&format!("results {store} --json --all")))
}

/// The digest of each seed that has failed.
fn failures(bench: &Bench, store: &str) -> BTreeMap<u64, Value> {
    let failed =
        all_seeds(bench, store).into_iter().filter(|(_, line)| line["outcome"] == "failed");
    failed.map(|(seed, line)| (seed, line["digest"].clone())).collect()
}

/// Sweeps with and without a screen, which must find the same failures. Returns what the screened sweep said.
fn finds_what_exact_runs_do(bench: &Bench, options: &str) -> String {
    let sweep =
        |more: &str| bench.tidelock(&format!("sweep s.yaml --seeds 1..20 {options} {more}"));
    let screened = sweep("--store screened --screen").expect(1);
    sweep("--store exact").expect(1);
    assert_eq!(failures(bench, "screened"), failures(bench, "exact"));
    screened.stderr
}

#[test]
fn an_instruction_of_generated_code_that_cannot_be_trapped_takes_no_time_and_no_turn() {
    let bench = Bench::with_program("compiler");
    bench.run(&alone("./compiler", "untrappable"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "0 ns, flag 0 then 0\n");
    bench.tidelock("replay run --disturb").expect(0);
}

#[test]
fn a_loop_of_such_instructions_still_lets_another_thread_run() {
    let bench = Bench::with_program("compiler");
    bench.run(&alone("./compiler", "wait"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "raised\n");
    bench.tidelock("replay run --disturb").expect(0);
}

#[test]
fn a_screen_that_agrees_leaves_passes_screened_and_failures_finished() {
    let bench = bench_with("untrappable may-fail");
    assert!(!finds_what_exact_runs_do(&bench, "--rerun-percent 25").contains(STOPS));
    let exact = all_seeds(&bench, "exact");
    for (seed, line) in all_seeds(&bench, "screened") {
        if exact[&seed]["outcome"] == "passed" {
            assert_eq!((&line["state"], &line["digests"]), (&json!("screened"), &json!([])));
        }
    }
}

#[test]
fn another_digest_stops_the_screening_and_has_its_passes_made_again() {
    let bench = bench_with("reveal may-fail-exactly");
    assert_eq!(finds_what_exact_runs_do(&bench, "--jobs 6").contains(STOPS), runs_in_place());
    let again = bench.tidelock("sweep s.yaml --seeds 1..24 --store screened --screen").expect(1);
    assert_eq!(again.stderr.contains(STOPS), runs_in_place());
    bench.tidelock("sweep s.yaml --seeds 1..24 --store exact").expect(1);
    assert_eq!(failures(&bench, "screened"), failures(&bench, "exact"));
}

#[test]
fn so_does_a_seed_of_the_sample_that_only_its_exact_run_fails() {
    let said = finds_what_exact_runs_do(&bench_with("may-fail-exactly"), "--rerun-percent 50");
    assert_eq!(said.contains(STOPS), runs_in_place());
}

#[test]
fn a_hunt_finds_the_failure_that_its_screens_have_passed() {
    let bench = bench_with("reveal may-fail-exactly");
    let hunt = |more: &str| bench.tidelock(&format!("hunt s.yaml --runs 12 --keep-going {more}"));
    hunt("--store screened --screen --jobs 6").expect(1);
    hunt("--store exact").expect(1);
    assert_eq!(failures(&bench, "screened"), failures(&bench, "exact"));
}

#[test]
fn a_failure_that_only_a_screen_has_is_listed_and_is_no_pass() {
    let bench = bench_with("may-fail-in-place");
    for command in
        ["sweep s.yaml --seeds 1..12 --store swept", "hunt s.yaml --runs 12 --store hunted"]
    {
        let ended = bench.tidelock(&format!("{command} --screen"));
        if !runs_in_place() {
            ended.expect(0);
            continue;
        }
        ended.expect(1).says(STOPS).says("unconfirmed: ").says("exited with 3");
        bench.tidelock(&format!("{command} --junit report.xml")).expect(1).says("unconfirmed: ");
        let report = std::fs::read_to_string(bench.path("report.xml")).unwrap();
        // A case of its own, since that of a known failure with the same signature is skipped.
        assert!(
            report.contains(r#" name="unconfirmed: host/compiler: exited with 3""#),
            "{report}"
        );
    }
    assert!(failures(&bench, "swept").is_empty());
    let lines = all_seeds(&bench, "swept");
    assert_eq!(lines.values().any(|line| line["unconfirmed"].is_array()), runs_in_place());
}

#[test]
fn a_screens_failure_outlasts_an_exact_run_that_gives_no_result() {
    let sweep = |steps: &str| {
        let bench = Bench::with_program("compiler");
        // The checker can't be started at its second turn, which is that of the exact run.
        let (first, second) = (bench.path("first"), bench.path("second"));
        let script = format!("mkdir {first:?} || ! mkdir {second:?} || exit 127");
        let checks = json!([{ "name": "any", "run": ["sh", "-c", script] }]);
        bench.write("s.yaml", format!("{}checks: {checks}", alone("./compiler", steps)));
        let ended = bench.tidelock("sweep s.yaml --seeds 1 --store store --screen --jobs 1");
        assert!(second.exists() || !runs_in_place());
        ended
    };
    if runs_in_place() {
        sweep("fail-in-place").expect(1).says("unconfirmed: host/compiler: exited with 4");
    }
    let confirmed = sweep("sleep fail-if-late").expect(1).says("exited with 5");
    let said = confirmed.stdout + &confirmed.stderr;
    assert!(!said.contains("unconfirmed") && !said.contains(STOPS), "{said}");
}

/// A bench whose checker fails a run in place, and does `at_second_turn` when it is shown the exact run.
fn checked_bench(at_second_turn: &str) -> Bench {
    let bench = Bench::with_program("compiler");
    let (first, second) = (bench.path("first"), bench.path("second"));
    let script = format!(
        "mkdir {first:?} || ! mkdir {second:?} || {at_second_turn}; ! grep -rq 'in place: 1' ."
    );
    let checks = json!([{ "name": "any", "run": ["sh", "-c", script] }]);
    bench.write("s.yaml", format!("{}checks: {checks}", alone("./compiler", "reveal")));
    bench
}

#[test]
fn so_does_a_failure_that_a_checker_has_found_in_a_screen() {
    let ended = checked_bench("exit 127").tidelock("sweep s.yaml --seeds 1 --store store --screen");
    if runs_in_place() {
        ended.expect(1).says("unconfirmed: check `any`");
    }
}

#[test]
fn a_checkers_failure_is_withdrawn_by_an_exact_pass_with_the_screens_digest() {
    let bench = Bench::with_program("compiler");
    let script = format!("! mkdir {:?}", bench.path("first"));
    let checks = json!([{ "name": "any", "run": ["sh", "-c", script] }]);
    bench.write("s.yaml", format!("{}checks: {checks}", alone("./compiler", "sleep")));
    let ended =
        bench.tidelock("sweep s.yaml --seeds 1..2 --store store --screen --jobs 1").expect(0);
    assert!(!ended.stderr.contains(STOPS), "{}", ended.stderr);
}

#[test]
fn no_exact_run_begins_at_the_snapshot_of_a_screen() {
    let bench = bench_with("start-slowly sleep may-fail reveal");
    finds_what_exact_runs_do(&bench, "--fork-at 4s --rerun-percent 0");
    // With a checker, a screen records all that an exact run does.
    let bench = Bench::with_program("compiler");
    let checker = "checks: [{ name: any, run: 'true' }]";
    bench.write("s.yaml", alone("./compiler", "start-slowly sleep reveal may-fail") + checker);
    let screened = "sweep s.yaml --seeds 1..12 --fork-at 4s --jobs 1 --no-pack --rerun-percent 0";
    bench.tidelock(&format!("{screened} --store screened --screen")).expect(1);
    let (seed, digest) = failures(&bench, "screened").pop_first().unwrap();
    bench.tidelock(&format!("run s.yaml --fork-at 4s --seed {seed} --out plain")).expect(1);
    assert_eq!(digest, bench.digest("plain"));
}

#[test]
fn a_long_stretch_or_a_counted_host_sends_the_seed_the_exact_way() {
    let bench = bench_with("count fail-in-place");
    bench.write("counted.yaml", counted(&alone("./compiler", "fail-in-place")));
    for name in ["s", "counted"] {
        let sweep =
            format!("sweep {name}.yaml --seeds 1..1 --store {name} --screen --rerun-percent 0");
        bench.tidelock(&sweep).expect(0).says("1 screened");
    }
}

#[test]
fn a_hunt_says_what_a_screen_would_save_if_it_would() {
    let hunt = |steps, options| {
        let hunt = format!("hunt s.yaml --store store --runs 1 --rerun-percent 0 {options}");
        bench_with(steps).tidelock(&hunt).expect(0).stderr.contains("`--screen` would save")
    };
    assert_eq!(hunt("keep-compiling", ""), runs_in_place());
    assert!(!hunt("keep-compiling", "--screen"));
    assert!(!hunt("start-slowly", ""));
}

/// In one seed of 16 the first start of the script exits with 1 even if its write works, and has said `words` then.
fn giving_up(words: &str) -> Bench {
    let script = format!(
        "mkdir /dev/shm/once || exit 0; if [ $(od -An -N1 -tu1 /dev/urandom) -ge 16 ]; then echo x > a || exit 1; \
         else echo x > a; {words} exit 1; fi"
    );
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        format!(
            "general: {{ stop_time: 30s }}\nchaos: {{ between: 20s..21s }}\n\
             faults: [{{ do: disk_full, at: 1s, for: 5s }}]\n\
             hosts: {{ db: {{ processes: [{{ path: sh, args: {}, start_time: 2s }}] }} }}",
            json!(["-c", script])
        ),
    );
    bench
}

#[test]
fn a_screened_hunt_makes_the_disks_control_for_each_end() {
    let hunt = |bench: &Bench, seed: u64, store: &str, options: &str| {
        let hunt = format!("hunt s.yaml --seed {seed} --runs 40 --keep-going --jobs 1 {options}");
        (bench.tidelock(&format!("{hunt} --store {store}")).stderr, failures(bench, store))
    };
    let (alike, unchecked) = (giving_up(""), "--screen --rerun-percent 0");
    // A hunt that has failures, but only after several seeds that rightly give up in the same way.
    let (seed, all) = (0..10)
        .map(|seed| (seed, hunt(&alike, seed, &format!("exact{seed}"), "").1))
        .find(|(_, all)| all.keys().next().is_some_and(|first| first % 1_000_000 > 3))
        .unwrap();
    assert_eq!(hunt(&alike, seed, "unchecked", unchecked).1, all);
    let (said, found) = hunt(&alike, seed, "checked", "--screen --rerun-percent 100");
    assert!(!said.contains(STOPS) && found == all, "{said}");

    let seeds = format!("{}..{}", seed * 1_000_000 + 1, seed * 1_000_000 + 40);
    alike.tidelock(&format!("sweep s.yaml --seeds {seeds} --jobs 1 --store swept {unchecked}"));
    assert_eq!(failures(&alike, "swept"), all);

    let unlike = giving_up("echo fatal: no space left for the index >&2;");
    assert_eq!(hunt(&unlike, seed, "unchecked", unchecked).1.len(), all.len());
}

/// Shrinks a run that takes these `steps`, and has two faults, of which one makes it late. Returns what `shrink` has said.
fn shrink(steps: &str) -> String {
    let bench = Bench::with_program("compiler");
    let faults = "faults: [{ do: pause, at: 100ms, for: 2s }, { do: pause, at: 20s, for: 1s }]";
    bench.run(&(alone("./compiler", steps) + faults), "run", "").expect(1);
    let shrunk =
        bench.tidelock("shrink run --out small").expect(0).says("to   hosts: 1, faults: 1");
    bench.tidelock("replay small").expect(0).says("identical");
    shrunk.stderr
}

#[test]
fn shrink_screens_its_candidates_if_a_screen_of_the_original_has_its_digest() {
    const SCREENS: &str = "candidates are screened";
    assert_eq!(shrink("much-code fail-if-late").contains(SCREENS), runs_in_place());
    assert!(!shrink("much-code reveal fail-if-late").contains(SCREENS));
}

#[test]
fn shrink_begins_again_exactly_if_only_a_screen_of_its_result_fails() {
    let said = shrink("much-code fail-if-late-or-in-place");
    assert_eq!(said.contains("with exact runs"), runs_in_place(), "{said}");
}
