//! How a run is judged: final states, each kind of check, and signatures.

use serde_json::json;
use tidelock_tests::{Bench, Ended, alone, cargo, execute, native, root};

/// Runs a shell script on hosts `h0` and `h1`. `$0` is the host's index.
fn judge(script: &str, rest: &str) -> (Bench, Ended) {
    let bench = Bench::default();
    let process = json!({ "path": "sh", "args": ["-c", script, "{index}"] });
    let scenario = format!(
        "general: {{ stop_time: 1min }}\nhosts: {{ h: {{ count: 2, processes: [{process}] }} }}\n{rest}"
    );
    let ended = bench.run(&scenario, "run", "");
    (bench, ended)
}

/// The run's signature, and the host and second of each failure.
#[track_caller]
fn assert_fails(script: &str, rest: &str, signature: &str, expected: &[(&str, u64)]) {
    let (bench, ended) = judge(script, rest);
    ended.expect(1);
    let manifest = bench.json("run/manifest.json");
    assert_eq!(manifest["signature"], signature);
    let failures = manifest["failures"].as_array().unwrap().iter();
    let places = failures
        .map(|it| (it["host"].as_str().unwrap(), it["at_ns"].as_u64().unwrap() / 1_000_000_000));
    assert_eq!(Vec::from_iter(places), expected);
}

#[track_caller]
fn assert_passes(script: &str, rest: &str) {
    judge(script, rest).1.expect(0);
}

#[test]
fn the_earliest_wrong_final_state_gives_the_signature() {
    let script = "sleep $((5 - $0)); exit $((3 + $0))";
    assert_fails(script, "", "h: exited with 4", &[("h1", 4), ("h0", 5)]);
    assert_fails("sleep $(($0 * 100))", "", "h: running", &[("h1", 60)]);
}

#[test]
fn a_process_is_not_blamed_for_what_a_fault_did() {
    let fault = |fault| format!("faults: [{{ at: 5s, {fault} }}]");
    for kind in ["kill", "kill, signal: SIGINT", "kill, for: 1s", "restart", "crash", "pause"] {
        assert_passes("sleep 10", &fault(format!("do: {kind}")));
    }
    let terminate = fault("do: kill, signal: SIGTERM, hosts: h0".into());
    assert_passes("trap 'exit 143' TERM; sleep 10 & wait", &terminate);
    assert_fails(
        "trap 'exit 1' TERM; sleep 10 & wait",
        &terminate,
        "h: exited with 1",
        &[("h0", 5)],
    );
    // It is blamed for what it does when it is back.
    let script = "test ! -e pid || exit 2; touch pid; sleep 10";
    assert_fails(script, &fault("do: restart, hosts: h1".into()), "h: exited with 2", &[("h1", 5)]);
}

#[test]
fn each_host_must_print_a_line_in_time() {
    let script = "printf rea; sleep $((5 + $0 * 10)); echo dy";
    assert_passes(script, "checks: [{ must_print: ^ready$ }]");
    assert_passes(r"printf 'ready\r\n'", "checks: [{ must_print: ^ready$ }]");
    assert_passes(script, "checks: [{ must_print: ^ready$, by: 9s, hosts: h0 }]");
    let check = "checks: [{ must_print: ^ready$, by: 9s, name: starts }]";
    assert_fails(script, check, "check `starts`", &[("h1", 9)]);
    let past_the_end = "checks: [{ must_print: never, by: 1h, hosts: h0, name: ends }]";
    assert_fails(script, past_the_end, "check `ends`", &[("h0", 60)]);
}

#[test]
fn a_forbidden_line_fails_on_either_stream_even_with_no_newline() {
    let check = "checks: [{ must_not_print: 'oops \\d' }]";
    assert_passes("echo oops; echo 1", check);
    let script = "sleep $((2 + $0)); printf 'oops 1' >&$((1 + $0))";
    assert_fails(script, check, "check `must not print /oops \\d/`", &[("h0", 2), ("h1", 3)]);
}

#[test]
fn bytes_that_are_not_utf8_hide_no_line() {
    let script = r"printf 'bad key \377\300 in block 7\n'";
    assert_passes(script, "checks: [{ must_print: '^bad key \\S+ in' }]");
    assert_passes(script, "checks: [{ must_not_print: 'bad.*page' }]");
    let check = "checks: [{ must_not_print: 'bad.*block', name: whole }]";
    assert_fails(script, check, "check `whole`", &[("h0", 0), ("h1", 0)]);
}

#[test]
fn a_deadline_holds_for_all_but_what_a_fault_starts_later() {
    let check = "checks: [{ deadline: 10s }]";
    assert_fails("sleep $((9 + $0 * 2))", check, "check `must end by 10s`", &[("h1", 10)]);
    assert_passes("sleep 1", &format!("{check}\nfaults: [{{ do: crash, at: 20s, for: 1s }}]"));
}

#[test]
fn a_checker_judges_the_outputs_and_cannot_change_the_run() {
    let script = "echo $0 > ledger";
    let (_, ended) = judge(script, "checks: [{ run: cmp h0/ledger h1/ledger, name: agree }]");
    ended.expect(1).says("check `agree`: exit status: 1").says("h0/ledger h1/ledger differ");

    let vandal = "test $TIDELOCK_SEED = 1 -a -f $TIDELOCK_SCENARIO_FOLDER/scenario.yaml \
                  && echo x >> h0/ledger && rm -r h1 && touch litter";
    let (bench, ended) = judge(script, &format!("checks: [{{ run: [sh, -c, '{vandal}'] }}]"));
    ended.expect(0);
    assert_eq!(std::fs::read_to_string(bench.path("run/hosts/h0/ledger")).unwrap(), "0\n");
    assert!(bench.path("run/hosts/h1/ledger").exists() && !bench.path("run/hosts/litter").exists());
}

#[test]
fn a_checker_that_is_missing_or_never_ends_gives_no_run() {
    let (bench, ended) = judge("", "checks: [{ run: ./absent }]");
    ended.expect(2).says("absent doesn't exist");
    assert!(!bench.path("run").exists());

    let (bench, ended) = judge("", "checks: [{ run: 'yes', timeout: 100ms }]");
    ended.expect(4).says("had not ended after 100ms");
    assert_eq!(bench.entries().len(), 1, "only the scenario is left");
}

#[test]
fn a_checker_is_not_held_up_by_what_it_leaves_running() {
    let check = "checks: [{ run: [sh, -c, 'sleep 100000 & echo wrong; exit 1'] }]";
    judge("", check).1.expect(1).says("wrong");
}

/// A bench with `tests/programs/asserter`, which uses the Antithesis SDK for Rust.
fn with_asserter() -> Bench {
    let (bench, target) = (Bench::default(), root().join("target/examples"));
    let mut cargo = cargo("build --locked --quiet --target-dir");
    cargo.arg(&target);
    execute(cargo.current_dir(root().join("tests/programs/asserter"))).expect(0);
    std::fs::copy(target.join("debug/asserter"), bench.path("asserter")).unwrap();
    bench
}

fn asserting(arguments: &str, faults: &str) -> String {
    format!(
        "general: {{ stop_time: 1min }}
hosts: {{ h: {{ processes: [{{ path: ./asserter, args: {arguments} }}] }} }}
checks: [{{ assertions: antithesis }}]
faults: [{faults}]"
    )
}

#[test]
fn a_broken_assertion_fails_the_run_at_its_time_even_if_the_host_then_crashes() {
    let bench = with_asserter();
    let ended = bench.run(&asserting("overdraw", "{ do: crash, at: 3s }"), "always", "").expect(1);
    ended.says("h at 2.0").says("was false at src/main.rs:").says(r#"{"balance":-5}"#);
    let signature = &bench.json("always/manifest.json")["signature"];
    assert_eq!(signature, "assertion `the balance is never negative`");
    bench.tidelock("replay always").expect(0);
    bench.run(&asserting("stray", ""), "unreachable", "").expect(1).says("`lost` was reached");
}

#[test]
fn a_run_only_notes_what_must_happen_sometimes() {
    let bench = with_asserter();
    bench.run(&asserting("idle", ""), "run", "").expect(0).says("\"it retries\" was not met");
    let met = &bench.json("run/manifest.json")["sometimes"];
    assert_eq!(
        (&met["it retries"], &met["the balance is never negative"]),
        (&json!(false), &json!(true))
    );
    assert!(met["heads"].is_boolean() && met["lost"].is_null());
}

#[test]
fn a_sweep_fails_if_no_seed_meets_what_must_happen_sometimes() {
    let bench = with_asserter();
    let sweep = |plan: &str| {
        bench.write("scenario.yaml", asserting(plan, ""));
        bench.tidelock(&format!("sweep scenario.yaml --seeds 1..24 --jobs 4 --store {plan}"))
    };
    sweep("retry").expect(0).says("24 passed");
    let idle =
        sweep("idle").expect(1).says("24 passed").says("no seed met the assertion \"it retries\"");
    let mentions = Vec::from_iter(idle.stdout.lines().filter(|line| line.contains("heads")));
    let is_met = |line: &str| line.ends_with(" of 24 runs") && !line.contains(" in 0 ");
    assert!(matches!(mentions[..], [count] if is_met(count)), "half of the seeds meet it");
    bench.tidelock("results idle").says("no seed met");
}

#[test]
fn so_does_a_hunt() {
    let bench = with_asserter();
    let hunt = |plan: &str| {
        bench.write("scenario.yaml", asserting(plan, ""));
        bench.tidelock(&format!("hunt scenario.yaml --runs 24 --jobs 4 --store {plan}"))
    };
    hunt("retry").expect(0);
    hunt("idle").expect(1).says("failed: no run met the assertion \"it retries\"");
}

#[test]
fn a_command_that_is_written_for_a_shell_is_refused() {
    let hidden =
        ["true\nfalse", "true # it's\nfalse # it's", "true {each:host:,:'{name}'} && false"];
    for command in
        ["true && false", "true | false", "true x; false", "true > x"].iter().chain(&hidden)
    {
        judge("", &format!("checks: [{{ run: {command:?} }}]")).1.expect(2).says("no shell runs");
        let ready = format!("ready: {{ run: {command:?} }}, args:");
        let probed = alone("true", "").replace("args:", &ready);
        Bench::default().run(&probed, "run", "").expect(2).says("no shell runs");
    }
    let commented = [r##""# first\ntrue # a > b\n# last\n""##];
    for command in [r#""true '&&' \\; \"|\"\n""#, "[true, '&&']", "sh -c 'true && true'"]
        .iter()
        .chain(&commented)
    {
        judge("", &format!("checks: [{{ run: {command} }}]")).1.expect(0);
    }
}

/// The seeds that would open the log are too much for their budget.
#[test]
fn an_assertion_is_undecided_while_a_seed_has_no_result() {
    let bench = Bench::default();
    let script = "-c '[ $(od -An -N1 -tu1 /dev/urandom) -lt 128 ] || { : > log; /scenario/lodger 0 count; }'";
    bench.compile("programs/lodger.c", &[]);
    let checks = "host_option_defaults: { logs: [log] }\nchecks: [{ must_not_print: oops }]";
    let scenario = alone("/bin/sh", script).replace("10 min", "10 min, cpu_budget: 1 s");
    bench.write("s.yaml", native(&(scenario + checks)));
    let swept = bench.tidelock("sweep s.yaml --seeds 1..4 --jobs 4 --store store").expect(4);
    bench.tidelock("report store --out page.html").expect(0);
    let page = std::fs::read_to_string(bench.path("page.html")).unwrap();
    for said in [swept.stdout, bench.tidelock("results store").stderr, page] {
        assert!(said.contains("undecided: only a seed") && !said.contains("no seed met"), "{said}");
    }
}

/// As the SDK for Go does.
#[test]
fn truncating_the_file_takes_no_assertion_back() {
    let line = json!({ "antithesis_assert": {
        "assert_type": "always", "message": "m", "hit": true, "must_hit": true, "condition": false
    } });
    let file = "$ANTITHESIS_SDK_LOCAL_OUTPUT";
    let script = format!("sleep 1; echo '{line}' > {file}; truncate -s 0 {file}");
    let check = "checks: [{ assertions: antithesis, hosts: h1 }]";
    assert_fails(&format!("test $0 = 0 && exit; {script}"), check, "assertion `m`", &[("h1", 1)]);
}
