//! `tidelock compare`. The rate of false claims is tested beside the statistics, in `crates/report`.

use serde_json::Value;
use tidelock_tests::Bench;

/// `salt` changes only which random numbers the hosts get.
const NOISY: &str = r#"
parameters: { delay: 100, salt: 1 }
general: { stop_time: 10s }
hosts:
  peer:
    count: 4
    latency: 1ms..100ms
    processes:
      - path: bash
        args: [-c, 'for n in $(seq {salt}); do : $SRANDOM; done; echo took $((SRANDOM % 20 + {delay})) and $((SRANDOM % 50))']
measures:
  took: { value: 'took (\d+)', unit: ms }
  other: { value: 'and (\d+)' }
"#;

fn bench() -> Bench {
    let bench = Bench::default();
    bench.write("s.yaml", NOISY);
    bench
}

/// Returns the figures that are claimed to differ.
fn claims(bench: &Bench, options: &str) -> Vec<Value> {
    let ended = bench.tidelock(&format!("compare {options} --jobs 2 --json")).expect(0);
    let rows = ended.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    rows.filter(|row| row["verdict"] != "no_difference_shown").collect()
}

#[test]
fn a_true_difference_is_shown_within_its_interval_and_noise_is_not() {
    let bench = bench();
    let options = "s.yaml --set delay=100,150 --set salt=1 --seeds 1..8 --store ab";
    let found = claims(&bench, options);
    assert_eq!(found.len(), 4, "{found:?}");
    for row in found {
        assert_eq!((&row["measure"], &row["verdict"]), (&"took".into(), &"higher".into()));
        assert!(
            row["low"].as_f64() <= Some(50.000_001e6) && Some(49.999_999e6) <= row["high"].as_f64(),
            "{row}"
        );
    }
    let again = bench.tidelock(&format!("compare {options} --fail-on-difference --report ab.html"));
    again.expect(1).says("delay=150").says("higher").says("95% confidence");
    assert!(bench.path("ab.html").is_file());
    bench.tidelock("results ab/2-delay-150").expect(0).says("8 passed");

    assert!(
        claims(&bench, "s.yaml --set salt=1,2 --seeds 1..8 --store noise --fail-on-difference")
            .is_empty()
    );
}

#[test]
fn a_variant_equals_itself_and_two_files_are_variants_too() {
    let bench = bench();
    bench.write("new/s.yaml", NOISY.replace("delay: 100", "delay: 50"));
    let found = claims(&bench, "s.yaml s.yaml new/s.yaml --seeds 1..7 --store builds");
    assert_eq!(found.len(), 4);
    assert!(found.iter().all(|row| row["variant"] == "new/s.yaml" && row["verdict"] == "lower"));
}

#[test]
fn too_few_seeds_or_no_samples_decide_nothing_and_bad_input_runs_nothing() {
    let bench = bench();
    let few = bench.tidelock("compare s.yaml --set delay=1,900 --seeds 1..3 --store few --jobs 2");
    assert!(
        !few.expect(1)
            .says("it takes 6 seeds")
            .says("undecided: too few")
            .stdout
            .contains("higher")
    );
    bench.write("mute.yaml", NOISY.replace("'and ", "'or "));
    let mute = bench.tidelock("compare s.yaml mute.yaml --seeds 1..6 --store mute --jobs 2");
    mute.expect(1).says("undecided: no samples");

    bench.write("bare.yaml", NOISY.split("measures:").next().unwrap());
    bench.tidelock("compare s.yaml --store bad").expect(2).says("--set NAME=A,B");
    bench.tidelock("compare s.yaml --set dely=1,2 --store bad").expect(2).says("delay");
    bench.tidelock("compare s.yaml bare.yaml --store bad").expect(2).says("bare.yaml has nothing");
    assert!(!bench.path("bad/1-s-yaml").exists());
}

#[test]
fn seeds_that_share_their_start_are_refused() {
    let bench = bench();
    bench.write("forked.yaml", NOISY.replace("10s }", "10s, fork: { at: 5s, seed: 1 } }"));
    for variants in ["s.yaml --fork-at 5s", "s.yaml --fork-at ready", "forked.yaml"] {
        let ended = bench.tidelock(&format!("compare {variants} --set salt=1,2 --store forked"));
        ended.expect(2).says("share one start");
    }
}

#[test]
fn a_figure_with_no_bound_on_its_difference_is_undecided() {
    let bench = Bench::default();
    let script = "for _ in $(seq $2); do : $SRANDOM; done
(( $1 > 6 )) || echo rare $(( (100 + SRANDOM % 10) * $2 ))
for name in {a,b,c,d}{,,,,,,,}; do echo $name $(( SRANDOM % 1000 )); done";
    bench.write("node.sh", script);
    let measure = |name| format!("  {name}: {{ value: '^{name} (\\d+)' }}\n");
    let scenario = "parameters: { slowness: 1 }
general: { stop_time: 5s }
hosts: { node: { processes: [{ path: bash, args: '/scenario/node.sh {seed} {slowness}' }] } }
measures:\n";
    bench
        .write("s.yaml", scenario.to_owned() + &["rare", "a", "b", "c", "d"].map(measure).concat());
    let ended = bench.tidelock("compare s.yaml --set slowness=1,50 --store store --jobs 2");
    let table = ended.expect(1).stdout;
    let row = table.lines().find(|row| row.starts_with("rare mean")).unwrap();
    assert!(row.ends_with("undecided: too few seeds"), "{table}");
}

#[test]
fn seeds_that_are_all_equal_give_no_interval() {
    let ended = bench().tidelock("compare s.yaml s.yaml --seeds 1..6 --store same --jobs 2");
    let table = ended.expect(0).says("equal in each seed").says("up to 39.4% of all seeds").stdout;
    assert!(!table.contains("% to "), "{table}");
}
