//! Known failures: `--known` tells new ones from them, and none can hide a new one.

use std::fs;

use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, Ended};

const CHECKS: &str =
    "checks: [{ must_not_print: STALE, name: fresh }, { must_not_print: LOST, name: kept }]";

fn write(bench: &Bench, name: &str, general: &str, script: &str) {
    bench.write(
        &format!("{name}.yaml"),
        format!(
            "general: {{ stop_time: 5s, {general} }}\n\
             hosts: {{ db: {{ processes: [{{ path: perl, args: [-le, '$| = 1; {script}'] }}] }} }}\n{CHECKS}"
        ),
    );
}

fn hunt(bench: &Bench, name: &str, options: &str) -> Ended {
    bench.tidelock(&format!("hunt {name}.yaml --store {name}.st --jobs 1 {options}"))
}

/// A bench with the store `old.st`, all of whose runs have a stale read.
fn after_one_night() -> Bench {
    let bench = Bench::default();
    write(&bench, "old", "", "print q(STALE)");
    hunt(&bench, "old", "--runs 6 --keep-going").expect(1);
    bench
}

#[test]
fn only_a_new_failure_fails_the_night() {
    let bench = after_one_night();
    write(&bench, "same", "", "sleep 1; print q(STALE)");
    let same = hunt(&bench, "same", "--runs 4 --known old.st --junit same.xml").expect(0);
    same.says("ongoing: check `fresh`\n  in 4 of 4 runs; before, in 6 of 6")
        .says("0 found, 4 known");
    let xml = fs::read_to_string(bench.path("same.xml")).unwrap();
    assert!(
        xml.contains(r#"failures="0""#) && xml.contains(r#"<skipped message="ongoing: "#),
        "{xml}"
    );

    write(&bench, "worse", "", "print q(STALE); print q(LOST)");
    let worse = hunt(&bench, "worse", "--runs 4 --known old.st --junit worse.xml").expect(1);
    worse.says("new: check `kept`").says("failures: 1 new, 1 ongoing, 0 not seen");
    assert!(fs::read_to_string(bench.path("worse.xml")).unwrap().contains(r#"failures="1""#));

    write(&bench, "fixed", "", "1");
    let fixed = hunt(&bench, "fixed", "--runs 6 --known old.st").expect(0);
    fixed.says("not seen: check `fresh`\n  fixed, or at least rarer").says("once in 924 times");
    let few = bench.tidelock("sweep fixed.yaml --seeds 1 --store few.st --known old.st");
    few.expect(0)
        .says("it may still be there: an unchanged rate would give none in 1 runs 14% of the time");

    for (store, exit, standing) in [("same", 0, "ongoing"), ("worse", 1, "new")] {
        let results =
            bench.tidelock(&format!("results {store}.st --json --known old.st")).expect(exit);
        assert_eq!(by_seed(&results)[&1]["standing"], standing);
    }
    bench.tidelock("report worse.st --known old.st --out -").expect(0).says(r#""standing":"new""#);
}

#[test]
fn a_known_failure_ends_neither_a_run_nor_a_search() {
    let bench = after_one_night();
    let late = "print q(STALE); sleep 2; print q(LOST) if rand() < 0.1";
    write(&bench, "late", "stop_at_first_failure: true", late);
    let found =
        hunt(&bench, "late", "--runs 200 --known old.st").expect(1).says("new: check `kept`");
    assert!(!found.stdout.contains("in 1 of 1 runs"), "{}", found.stdout);
    let sweep = "sweep late.yaml --seeds 1..200 --jobs 1 --stop-at-first-failure";
    bench
        .tidelock(&format!("{sweep} --store swept.st --known old.st"))
        .expect(1)
        .says("new: check `kept`");

    // Runs that were made without `--known` can't show that nothing new came later.
    bench.tidelock(&format!("{sweep} --store cut.st")).expect(1);
    bench
        .tidelock("results cut.st --known old.st")
        .expect(1)
        .says("a known one may hide a new one");
}

#[test]
fn a_named_error_gives_its_own_status_whether_or_not_it_is_known() {
    let bench = after_one_night();
    write(&bench, "stops", "", "print q(STALE); sleep 1; syscall(101, 0, 0, 0, 0)");
    hunt(&bench, "stops", "--runs 2 --known old.st").expect(3);
    bench.tidelock("sweep stops.yaml --seeds 1 --store again.st --known stops.st").expect(3);
}

#[test]
fn only_an_explicit_command_adds_to_the_file() {
    let bench = Bench::default();
    write(&bench, "both", "", "print q(STALE); print q(LOST)");
    hunt(&bench, "both", "--runs 2 --known known.yaml").expect(2).says("give an empty file");
    bench.write("known.yaml", "# Ours.\n");
    hunt(&bench, "both", "--runs 2 --known known.yaml").expect(1).says("2 new");
    hunt(&bench, "both", "--runs 2 --known both.st").expect(2).says("this very store");
    assert_eq!(fs::read_to_string(bench.path("known.yaml")).unwrap(), "# Ours.\n");

    bench
        .tidelock("known add known.yaml both.st --failure check")
        .expect(2)
        .says("doesn't pick one");
    bench
        .tidelock("known add known.yaml both.st --failure fresh --note bug-7")
        .expect(0)
        .says("1 added");
    bench
        .tidelock("results both.st --known known.yaml")
        .expect(1)
        .says("; bug-7")
        .says("1 new, 1 ongoing");
    bench.tidelock("known add known.yaml both.st").expect(0).says("added: check `kept`\n1 added");
    bench.tidelock("results both.st --known known.yaml").expect(0);
    assert!(
        fs::read_to_string(bench.path("known.yaml")).unwrap().starts_with("# Ours.\n- signature")
    );

    bench.write("flow.yaml", "[{ signature: other }]");
    bench.tidelock("known add flow.yaml both.st").expect(2).says("can't add");
    bench
        .tidelock("results both.st --known both.yaml")
        .expect(2)
        .says("can't read the known failures");
    bench.write("old.yaml", "- signature: 'db: killed by SIGSEGV at /scenario/db+0x12a6'");
    bench.tidelock("results both.st --known old.yaml").expect(1).says("it can't be matched");
}

#[test]
fn a_fault_that_never_strikes_is_known_only_by_name() {
    let bench = Bench::default();
    write(&bench, "idle", "", "print q(STALE)");
    let scenario = fs::read_to_string(bench.path("idle.yaml")).unwrap();
    bench.write("idle.yaml", scenario + "\nfaults: [{ do: crash, on_output: never, for: 1s }]");
    hunt(&bench, "idle", "--runs 2").expect(1);
    bench.tidelock("known add known.yaml idle.st").expect(0).says("1 added");
    hunt(&bench, "idle", "--runs 2 --known known.yaml").expect(1).says("new: not met: fault");
    bench.tidelock("known add known.yaml idle.st --failure strikes").expect(0).says("1 added");
    hunt(&bench, "idle", "--runs 2 --known known.yaml").expect(0);
}

#[test]
fn a_check_that_is_known_to_be_undecided_at_times_must_be_decided_by_some_run() {
    let bench = Bench::default();
    bench.write("known.yaml", "- signature: check `kept` could not be decided");
    bench.write(
        "client.pl",
        r#"print qq(history: {"type": "$_", "f": "read", "value": null}\n) for "invoke", rand() < $ARGV[0] ? "ok" : "fail""#,
    );
    let night = |share: &str| {
        let client =
            format!("{{ path: perl, args: [-e, '$| = 1; do q(/scenario/client.pl)', '{share}'] }}");
        bench.write(
            &format!("{share}.yaml"),
            format!(
                "general: {{ stop_time: 5s }}\nhosts: {{ client: {{ processes: [{client}] }} }}\n\
                 checks: [{{ history: linearizable, name: kept }}]"
            ),
        );
        hunt(&bench, share, "--runs 12 --known known.yaml --junit night.xml")
    };
    night("0.5").expect(0).says("failures: 0 new, 1 ongoing");
    night("0").expect(1).says("new: not met: check `kept` has an answer");
    assert!(fs::read_to_string(bench.path("night.xml")).unwrap().contains(r#"failures="1""#));
    bench.tidelock("results 0.st --known 0.5.st").expect(1);
    bench.tidelock("known add known.yaml 0.st --failure answer").expect(0);
    bench.tidelock("results 0.st --known known.yaml").expect(0);
}

#[test]
fn no_number_of_known_reports_hides_a_new_one() {
    let bench = Bench::default();
    let night = |name: &str, tables: &str, options: &str| {
        let script = format!("print STDERR qq(AssertionError: table $_ is torn) for {tables}");
        write(&bench, name, "", &script);
        bench.tidelock(&format!("sweep {name}.yaml --seeds 1 --store {name}.st {options}"))
    };
    for (name, known) in [("full", "q(g)..q(v)"), ("flood", "q(g)..q(y)")] {
        night(name, known, "").expect(1);
        night(&format!("{name}-again"), known, &format!("--known {name}.st")).expect(0);
        let more = format!("{known}, q(z)");
        night(&format!("{name}-more"), &more, &format!("--known {name}.st")).expect(1);
    }
}

#[test]
fn a_consequence_is_known_only_beside_its_cause() {
    let bench = Bench::default();
    let night = |name: &str, server: &str, options: &str| {
        let scenario = format!(
            "general: {{ stop_time: 5s }}\nchecks: [{{ must_print: done, name: progress }}]\n\
             hosts: {{ db: {{ processes: [{{ path: perl, args: [-le, '$| = 1; {server}; sleep'], \
             expected_final_state: running }}] }} }}"
        );
        bench.write(&format!("{name}.yaml"), scenario);
        hunt(&bench, name, &format!("--runs 12 --keep-going {options}"))
    };
    let crashes = "die qq(fatal: no page\\n) if rand() < 0.5";
    night("old", &format!("{crashes}; print q(done)"), "").expect(1);
    bench.tidelock("known add known.yaml old.st").expect(0).says("2 added");
    for (name, list) in [("file", "--known known.yaml"), ("store", "--known old.st")] {
        let same = format!("{crashes}; sleep 1; print q(done)");
        night(&format!("{name}-same"), &same, list).expect(0).says("0 new, 2 ongoing");
        night(&format!("{name}-hangs"), "1", list).expect(1).says("new: check `progress`");
        night(&format!("{name}-both"), crashes, list).expect(1).says("1 new, 1 ongoing");
    }
    bench.tidelock("known add known.yaml file-hangs.st").expect(0).says("1 added");
    bench.tidelock("results file-both.st --known known.yaml").expect(0);
}

#[test]
fn only_an_entry_that_somebody_wrote_stands_for_a_whole_title() {
    let bench = Bench::default();
    let night = |name: &str, before: &str, options: &str| {
        write(&bench, name, "", &format!("{before}; print q(fatal: gone after 950ms); exit 1"));
        hunt(&bench, name, &format!("--runs 1 {options}"))
    };
    night("bare", "1", "").expect(1);
    bench.tidelock("known add known.yaml bare.st").expect(0);
    night("more", "print q(error: no page)", "--known known.yaml").expect(1).says("1 new");
    // As an earlier release wrote it.
    bench.write("old.yaml", "- signature: 'db/perl: exited with 1: fatal: gone after Nms'");
    bench.tidelock("results bare.st --known old.yaml").expect(0);
    bench.tidelock("results more.st --known old.yaml").expect(0).says("has only a title");
}

#[test]
fn a_run_that_a_known_failure_may_have_cut_short_shows_no_fix() {
    let bench = after_one_night();
    bench.write("known.yaml", "- signature: 'db/perl: exited with 3'");
    write(&bench, "cut", "", "exit 3; print q(STALE)");
    let night = hunt(&bench, "cut", "--runs 12 --known known.yaml --known old.st").expect(0);
    night.says("not seen: check `fresh`\n  it may still be there");
}
