//! What a store's report, results and JUnit file say of each failure, and the search of all its runs' output.

use std::fs;

use serde_json::{Value, json};
use tidelock_tests::Bench;
use tidelock_tests::sweeps::by_seed;

/// In some seeds the power is cut, and the program then misses its file.
const SCENARIO: &str = "general: { stop_time: 9s }
hosts:
  db: { processes: [{ path: sh, args: /scenario/db.sh, expected_final_state: running }] }
  peer: { processes: [{ path: sh, args: [-c, 'echo peer is up; sleep 8; echo peer is done'] }] }
faults: [{ do: crash, hosts: db, on_output: risky, for: 1s, must_strike: false }]
checks: [{ must_not_print: LOST, name: kept }]";
const PROGRAM: &str =
    "[ -e started ] && { echo recovering; echo \"LOST key $(cat started)\"; exec sleep 99; }
n=$(od -An -N1 -tu1 /dev/urandom); echo $n > started; sync; sleep 1
[ $n -lt 100 ] && echo risky step; exec sleep 99";

/// Returns the bench, and the seeds that have failed.
fn swept(options: &str) -> (Bench, Vec<u64>) {
    let bench = Bench::default();
    bench.write("s.yaml", SCENARIO);
    bench.write("db.sh", PROGRAM);
    bench
        .tidelock(&format!("sweep s.yaml --seeds 1..16 --store st --junit r.xml {options}"))
        .expect(1);
    let mut results = by_seed(&bench.tidelock("results st --json"));
    results.retain(|_, result| result["outcome"] == "failed");
    assert!((2..15).contains(&results.len()));
    (bench, results.into_keys().collect())
}

#[test]
fn each_failure_has_its_text_its_last_lines_its_faults_and_its_smallest_run() {
    let (bench, failed) = swept("");
    let results = by_seed(&bench.tidelock("results st --json").expect(0));
    let finding = &results[&failed[0]]["findings"][0];
    assert_eq!(finding["runs"], failed.len());
    assert!(finding["text"].as_str().unwrap().contains("printed \"LOST key"), "{finding}");
    let lines = finding["last_lines"].as_array().unwrap().iter().map(|line| &line["text"]);
    assert_eq!(Vec::from_iter(lines)[..3], ["peer is up", "risky step", "recovering"]);
    assert_eq!(finding["last_lines"].as_array().unwrap().len(), 4);
    let others = 16 - failed.len();
    assert_eq!(
        finding["shared_faults"],
        json!([{ "kind": "crash", "in_its_runs": [failed.len(), failed.len()], "in_other_runs": [0, others] }])
    );
    assert_eq!(finding["last_faults"][0]["host"], "db");
    assert_ne!(finding["other_texts"], json!([]));
    let cpu = |seed: &u64| results[seed]["cpu_s"].as_f64().unwrap();
    assert!(failed.iter().all(|seed| cpu(seed) >= finding["smallest"]["cpu_s"].as_f64().unwrap()));

    let listed = bench.tidelock("results st --failures --json").expect(0).stdout;
    assert_eq!(listed.parse::<Value>().unwrap(), *finding);
    let fetch = format!("tidelock fetch st --seed {} ", finding["smallest"]["seed"]);
    for text in [
        bench.tidelock("results st --failures").expect(0).stdout,
        bench.tidelock("report st --out -").expect(0).stdout,
        fs::read_to_string(bench.path("r.xml")).unwrap(),
    ] {
        assert!(
            ["LOST key", "recovering", "crash", &fetch].iter().all(|part| text.contains(part)),
            "{text}"
        );
    }
}

#[test]
fn the_output_of_all_runs_is_searched() {
    let (bench, failed) = swept("");
    let (count, others) = (failed.len(), 16 - failed.len());
    let found = bench.tidelock("trace output st --grep ^risky --json").expect(0);
    let seeds =
        found.stdout.lines().map(|line| line.parse::<Value>().unwrap()["seed"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(seeds), failed);
    found.says(&format!("found in {count} of {count} failed runs, 0 of {others} passed runs"));

    let lines =
        |options: &str| bench.tidelock(&format!("trace output st {options}")).expect(0).stdout;
    assert_eq!(lines("--host peer").lines().count(), 32);
    assert_eq!(lines("--host peer --failure kept").lines().count(), 2 * count);
    let before = lines("--host peer --before-failure");
    assert!(
        before.lines().count() == count && before.starts_with(&format!("{} 0.", failed[0])),
        "{before}"
    );
    bench.tidelock("trace output st --host nobody").expect(2);

    bench.tidelock(&format!("fetch st --seed {} --out run", failed[0])).expect(0);
    let of_one = bench.tidelock("trace output run --grep peer --before-failure").expect(0).stdout;
    assert_eq!(of_one.lines().count(), 1);
}

#[test]
fn a_search_says_which_runs_it_could_not_read() {
    let (bench, _) = swept("--keep-failing-only --rerun-percent 0");
    bench.tidelock("trace output st --grep risky").expect(0).says("more passed, and have no trace");
    for file in bench
        .files("st")
        .iter()
        .filter(|file| fs::read(file).unwrap().starts_with(b"tidelock blob"))
    {
        fs::remove_file(file).unwrap();
    }
    bench.tidelock("trace output st --grep risky").expect(4).says("not searched: seed");
}

#[test]
fn a_hunt_shrinks_each_new_failure_and_the_report_shows_the_result() {
    let bench = Bench::default();
    let checks = "checks: [{ must_not_print: OLD, name: old }, { must_not_print";
    bench.write("s.yaml", SCENARIO.replace("checks: [{ must_not_print", checks));
    bench.write("db.sh", format!("echo OLD; {PROGRAM}"));
    bench.write("known.yaml", "- signature: check `old`");
    let hunt =
        "hunt s.yaml --store st --runs 16 --jobs 2 --known known.yaml --core-time 1h --shrink";
    bench.tidelock(&format!("{hunt} 20")).expect(2).says("such as 20%");
    let hunted = bench
        .tidelock(&format!("{hunt} 20%"))
        .expect(1)
        .says("shrunk: check `kept`")
        .says("- { do: crash");
    assert!(!hunted.stdout.contains("shrunk: check `old`"), "{}", hunted.stdout);
    let resumed = bench.tidelock(&format!("{hunt} 20%")).expect(1).says("shrunk: check `kept`");
    assert!(!resumed.stderr.contains("shrinking"), "{}", resumed.stderr);

    bench.tidelock("report st --out -").expect(0).says("{ do: crash");
    let listed = bench.tidelock("results st --failures --json --known known.yaml").expect(1).stdout;
    let new: Value = listed.lines().next().unwrap().parse().unwrap();
    assert_eq!(new["shrunk"]["faults"].as_array().unwrap().len(), 1, "{new}");
    bench.run(new["shrunk"]["scenario"].as_str().unwrap(), "small", "").expect(1).says("LOST key");
}

#[test]
fn a_new_failure_is_shrunk_though_it_follows_a_known_one() {
    let bench = Bench::default();
    bench.write(
        "s.yaml",
        "general: { stop_time: 5s }\nchecks: [{ must_print: done, name: progress }]\n\
         hosts: { db: { processes: [{ path: sh, args: [-c, 'exit 3'], expected_final_state: running }] } }",
    );
    bench.write("known.yaml", "- signature: 'db: exited with 3'");
    let hunt =
        "hunt s.yaml --store st --runs 1 --jobs 1 --known known.yaml --core-time 1h --shrink 20%";
    bench.tidelock(hunt).expect(1).says("shrunk: check `progress`");
}
