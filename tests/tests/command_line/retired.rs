//! Options and keys of earlier releases.

use std::fs;

use tidelock_ledger::{Body, Fact, Hash, Journal};
use tidelock_tests::forgery::Members;
use tidelock_tests::{Bench, edited};

const SCENARIO: &str = r#"
general: { stop_time: 10s }
hosts:
  db:
    KEYS
    processes: [{ path: sh, args: [-c, "bash -c 'kill -SEGV $$'; echo panic: fine >&2; sleep 5; exit 1"] }]
  idle: { count: 2 }
"#;
const OLD_KEYS: &str = "may_crash: [bash]\n    harmless_reports: ['panic: fine']";
const ALLOW: &str = "allow: [{ program: bash, crash: true }, { report: 'panic: fine' }]";

#[test]
fn an_option_that_is_gone_names_its_replacement() {
    let bench = Bench::default();
    bench.tidelock("hunt s.yaml --chaos").expect(2).says("leave it out");
    for command in ["import c.yaml --images x", "-q import --images=x c.yaml"] {
        bench.tidelock(command).expect(2).says("write `--image` in its place");
    }
    assert!(!bench.tidelock("replay run --chaos").expect(2).stderr.contains("is gone"));
}

#[test]
fn a_file_with_a_key_that_is_gone_is_refused_before_anything_is_made() {
    let bench = Bench::default();
    bench.write("s.yaml", SCENARIO.replace("KEYS", OLD_KEYS));
    for command in ["run s.yaml", "sweep s.yaml --seeds 1", "hunt s.yaml", "doctor s.yaml"] {
        let ended = bench.tidelock(command).expect(2).says("s.yaml:5: `may_crash` is gone");
        ended.says("write `allow: [{ program: bash, crash: true }]` in its place");
    }
    assert_eq!(bench.entries(), [bench.path("s.yaml")]);
}

#[test]
fn a_stored_run_with_such_keys_replays_and_shrinks() {
    let bench = Bench::default();
    bench.run(&SCENARIO.replace("KEYS", ALLOW), "run", "").expect(1).says("allowed once");
    // This is what the run was while those keys were accepted.
    let mut run = Members::of_folder(&bench.path("run"));
    run.replace("trace/attachments/scenario.yaml", SCENARIO.replace("KEYS", OLD_KEYS).into());
    run.edit("manifest.json", &mut |bytes| {
        let names = [
            ("{ program: bash, crash: true } in `allow`", r#"\"bash\" in `may_crash`"#),
            (
                r#"{ report: \"panic: fine\" } in `allow`"#,
                r#"\"panic: fine\" in `harmless_reports`"#,
            ),
        ];
        let text = String::from_utf8(bytes).unwrap();
        if text.contains(names[0].0) { edited(&text, &names).into() } else { text.into() }
    });
    bench.copy("run", "old");
    run.write_folder(&bench.path("old"));

    bench.tidelock("verify old").expect(0);
    bench.tidelock("replay old").expect(0).says("identical").says("\"bash\" in `may_crash` of db");
    let small = bench.tidelock("shrink old --allow-files").expect(0).stdout;
    assert!(!small.contains("idle"), "{small}");
    bench.run(&small, "small", "").expect(1).says("{ program: bash, crash: true } in `allow`");
    let signatures = |run: &str| bench.json(&format!("{run}/manifest.json"))["signature"].clone();
    assert_eq!(signatures("small"), signatures("old"));
}

#[test]
fn a_store_with_such_keys_resumes() {
    let bench = Bench::default();
    bench.write("s.yaml", SCENARIO.replace("KEYS", ALLOW).replace("exit 1", "exit 0"));
    bench.tidelock("sweep s.yaml --seeds 1 --store store").expect(0);
    // This is what the store was before its first result, while those keys were accepted.
    bench.copy("store", "old");
    let store = bench.store("old");
    let definition =
        fs::read_to_string(bench.path(format!("old/inputs/{}", store.sweep()))).unwrap();
    let definition = edited(&definition, &[(ALLOW, &OLD_KEYS.replace('\n', "\\n"))]);
    fs::write(store.input(&definition), &definition).unwrap();
    let (sweep, bodies) =
        (Hash::of(definition.as_bytes()), store.facts().into_iter().map(|fact| fact.body));
    let kept = bodies
        .enumerate()
        .filter(|(place, body)| *place == 0 || matches!(body, Body::Inputs { .. }));
    let records = Vec::from_iter(kept.map(|(_, body)| Fact::of_sweep(sweep, body).encode()));
    fs::write(store.journal(), Journal::encode(&records)).unwrap();

    let resumed = bench.tidelock("sweep --store old --seeds 1").expect(0).says("1 passed");
    resumed.says("allowed once: \"bash\" in `may_crash` of db");
}
