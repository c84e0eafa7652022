//! `hunt --like` calls a bug fixed only on trials that could have shown it.

use tidelock_tests::{Bench, alone};

const LIKE: &str = "hunt s.yaml --like bug --runs 16 --jobs 2";

/// Hunts in `s.yaml`, and fetches a failing run as `bug`.
fn find_bug(bench: &Bench) {
    bench.tidelock("hunt s.yaml --store old --runs 100 --jobs 1").expect(1);
    let results = tidelock_tests::sweeps::by_seed(&bench.tidelock("results old --json"));
    let (seed, _) = results.iter().find(|(_, result)| result["outcome"] == "failed").unwrap();
    bench.tidelock(&format!("fetch old --seed {seed} --out bug")).expect(0);
}

#[test]
fn trials_that_share_one_start_show_no_fix() {
    let bench = Bench::default();
    bench.write("s.yaml", alone("sh", "/scenario/app"));
    bench.write("app", "sleep 10; exit 3");
    find_bug(&bench);
    bench.tidelock(&format!("{LIKE} --store broken --fork-at 5s")).expect(1).says("\nnot fixed");
    bench.write("app", "sleep 10");
    bench.tidelock(&format!("{LIKE} --store plain")).expect(0).says("\nfixed");
    let forked = bench.tidelock(&format!("{LIKE} --store forked --fork-at 5s"));
    assert!(!forked.says("not shown: all trials shared one start").stdout.contains("confidence"));
}

#[test]
fn trials_that_end_before_their_faults_show_no_fix() {
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        "general: { stop_time: 10 min, stop_after: client }
chaos: { may_fail: [db], failures: [crashes], between: 20s..300s }
hosts:
  db: { processes: [{ path: sh, args: /scenario/db, expected_final_state: running }] }
  client: { processes: [{ path: sh, args: /scenario/client }] }",
    );
    bench.write("db", "test -e lock && exit 3; : > lock; sync; exec sleep 9999");
    bench.write("client", "exec sleep 400");
    find_bug(&bench);
    let like = LIKE.replace("16", "60");
    bench.write("client", "exec sleep 1");
    bench.tidelock(&format!("{like} --store quick")).says("not shown: only 0 had the kinds");
    bench.write("client", "exec sleep 400");
    bench.write("db", ": > lock; sync; exec sleep 9999");
    bench.tidelock(&format!("{like} --store fixed")).expect(0).says("\nfixed");
}

#[test]
fn the_faults_that_a_hang_collects_are_not_asked_of_its_fix() {
    let bench = Bench::with_program("lost_reply");
    let scenario = "general: { stop_time: 10 min, stop_after: client }
chaos: { may_fail: db }
hosts:
  client: { processes: [{ path: ./lost_reply, args: '0', start_time: 100ms }] }
  db: { processes: [{ path: ./lost_reply, expected_final_state: running }] }";
    bench.write("s.yaml", scenario);
    find_bug(&bench);
    bench.write("s.yaml", scenario.replace("'0'", "'1'"));
    let like = LIKE.replace("16", "300");
    bench.tidelock(&format!("{like} --store fixed")).expect(0).says("\nfixed");
}

#[test]
fn a_hang_whose_strike_no_longer_comes_is_not_fixed() {
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        "general: { stop_time: 300s, stop_after: db }
faults: [{ do: kill, on_output: compacting, nth: 1, for: 1s, must_strike: false }]
hosts: { db: { processes: [{ path: sh, args: /scenario/db }] } }",
    );
    let script = "test -e lock && exec sleep 9999
for i in $(seq 40); do sleep 0.5; done; : > lock; echo compacting; sleep 5; rm lock";
    bench.write("db", script);
    find_bug(&bench);
    bench.write("db", script.replace("compacting", "merging"));
    bench.tidelock(&format!("{LIKE} --store idle")).says("not shown: only 0 had the kinds");
    bench.write("db", script.replace("exec sleep 9999", "rm lock"));
    bench.tidelock(&format!("{LIKE} --store fixed")).expect(0).says("\nfixed");
}

/// Writes a program that does this before it prints `STALE` in this `share` of its runs.
fn write_reader(bench: &Bench, before: &str, share: f64) {
    let checks =
        "checks: [{ must_not_print: STALE, name: fresh }, { must_not_print: SLOW, name: fast }]";
    bench.write("s.yaml", alone("perl", "-l /scenario/app {seed}") + checks);
    bench.write("app", format!("$| = 1; {before}; sleep 1; print 'STALE' if rand() < {share}"));
}

#[test]
fn trials_that_a_known_failure_has_ended_show_no_fix() {
    let bench = Bench::default();
    write_reader(&bench, "1", 1.0);
    find_bug(&bench);
    bench.write("known.yaml", "- signature: 'host/perl: exited with 3'");
    write_reader(&bench, "exit 3", 1.0);
    let like = format!("{LIKE} --known known.yaml --store");
    bench.tidelock(&format!("{like} cut")).says("not shown: no trial passed");
    write_reader(&bench, "exit 3 if $ARGV[0] % 4 == 0", 0.0);
    bench.tidelock(&format!("{like} fixed")).expect(0).says("more don't count").says("\nfixed");
}

#[test]
fn a_known_failure_of_the_same_run_is_not_what_the_fix_is_for() {
    let bench = Bench::default();
    write_reader(&bench, "print 'SLOW'", 1.0);
    find_bug(&bench);
    bench.write("known.yaml", "- signature: check `fast`");
    write_reader(&bench, "print 'SLOW' if $ARGV[0] % 4 == 0", 0.0);
    let like = bench.tidelock(&format!("{LIKE} --known known.yaml --store fixed"));
    like.expect(0).says("ongoing: check `fast`").says("\nfixed");
}

#[test]
fn a_failure_that_the_store_has_from_another_search_refutes_a_fix() {
    let bench = Bench::default();
    let app = |fails: &str| {
        bench.write("s.yaml", alone("sh", "/scenario/app {seed}"));
        bench.write("app", format!("case $1 in {fails}) exit 3; esac"));
    };
    app("*");
    find_bug(&bench);
    app("101");
    bench.tidelock("sweep s.yaml --chaos --seeds 101 --store new").expect(1);
    bench.tidelock(&format!("{LIKE} --store new")).expect(1).says("\nnot fixed");
}
