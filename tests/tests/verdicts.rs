//! Verdicts fail closed: what couldn't be checked is no pass, and no failure hides another.

use std::collections::BTreeSet;
use std::fs;

use serde_json::{Value, json};
use tidelock_tests::sweeps::by_seed;
use tidelock_tests::{Bench, alone};

/// A scenario in which one host runs a Python program.
fn python(bench: &Bench, program: &str, check: &str) -> String {
    bench.write("app.py", program);
    alone("python3", "/scenario/app.py") + &format!("checks: [{check}]")
}

fn signatures(bench: &Bench, run: &str) -> Vec<String> {
    let failures = bench.json(&format!("{run}/manifest.json"))["failures"].clone();
    let failures = failures.as_array().unwrap().iter();
    failures.map(|failure| failure["signature"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_check_that_can_never_fail_is_refused() {
    let bench = Bench::default();
    let scenario = "general: { stop_time: 1s }
hosts: { a: { processes: [{ path: echo, args: cost $5 }] }, b: { count: 0, processes: [] } }";
    let with = |check: &str, out| bench.run(&format!("{scenario}\nchecks:\n- {check}\n"), out, "");
    for pattern in [
        ">\n    cost",
        "|\n    none|cost",
        "'cost $5'",
        "'2^32'",
        r"'$\d+'",
        "'$(5)'",
        r"'\w^2'",
        "'(?i)t $five'",
    ] {
        with(&format!("must_not_print: {pattern}"), "run").expect(2).says("can never match");
    }
    with("{ must_print: synced, hosts: b }", "run").expect(2).says("has no host");
    with("must_not_print: |\n    (?x) cost\n    \\s \\$5 \\n? $", "run").expect(1);
}

#[test]
fn a_long_line_is_matched_whole_or_fails_the_check() {
    let bench = Bench::default();
    let program = "import os; os.write(1, b'.' * (2**20 - 3) + b'panicked\\n')";
    let scenario = python(&bench, program, "{ must_not_print: panicked }");
    bench.run(&scenario, "long", "").expect(1).says("..panicked");
    let scenario = python(&bench, program, "{ must_print: ^icked }");
    bench.run(&scenario, "part", "").expect(1);
    let program = "import os\nfor _ in range(65): os.write(1, b'.' * 2**20)";
    let scenario = python(&bench, program, "{ must_not_print: panicked }");
    bench.run(&scenario, "endless", "").expect(1).says("too long to be checked");
}

#[test]
fn an_assertion_is_judged_whatever_its_details_and_one_that_cannot_be_read_fails() {
    let program = r#"
import json, os
out = open(os.environ["ANTITHESIS_SDK_LOCAL_OUTPUT"], "a")
deep = {}
for _ in range(200): deep = {"next": deep}
cases = dict(long="x" * 1200000, deep=deep, odd="\udcff", huge=10**400, nan=float("nan"))
for condition in True, False:
    for name, details in cases.items():
        fact = dict(assert_type="always", message=f"{name} {condition} \udcff", hit=True,
                    must_hit=True, condition=condition, details={"it": details})
        print(json.dumps({"antithesis_assert": fact}), end="" if name == "odd" else "\n", file=out)
print('{"antithesis_setup": {}}\n{"antithesis_assert": {"assert_ty', file=out, flush=True)
"#;
    let bench = Bench::default();
    bench.run(&python(&bench, program, "{ assertions: antithesis }"), "run", "").expect(1);
    let broken = ["long", "deep", "odd", "huge", "nan"];
    let broken = broken.map(|name| format!("assertion `{name} False \u{fffd}`"));
    assert_eq!(
        signatures(&bench, "run"),
        [&broken[..], &["an assertion can't be read".into()]].concat()
    );
}

#[test]
fn a_named_error_keeps_the_failures_before_it_and_invents_none() {
    let bench = Bench::default();
    let unsupported = "import ctypes; ctypes.CDLL(None).syscall(323, 0)";
    let scenario = json!({
        "general": { "stop_time": "5s" },
        "hosts": {
            "a": { "processes": [{ "path": "sh", "args": ["-c", "echo panicked; exit 3"] }] },
            "b": { "processes": [{ "path": "python3", "args": ["-c", unsupported], "start_time": "2s" }] },
            "c": { "processes": [{ "path": "sleep", "args": "3" }] },
        },
        "checks": [
            { "must_not_print": "panicked", "name": "calm" },
            { "must_print": "done" },
            { "run": "false" },
        ],
    });
    let ended = bench.run(&scenario.to_string(), "run", "").expect(3);
    ended.says("error: UnsupportedSyscall").says("failed: a at").says("skipped: check `false`");
    let expected =
        ["check `calm`", "a: exited with 3: panicked", "UnsupportedSyscall: userfaultfd"];
    assert_eq!(signatures(&bench, "run"), expected);
}

#[test]
fn a_hosts_folder_keeps_odd_names_apart_and_a_renamed_folder_whole() {
    let bench = Bench::default();
    bench.write("template/hosts/host/old/deep/file", "ledger");
    let program = "import os
for number, name in enumerate([b'k\\xfe', b'k\\xff', 'k\\ufffdff']): open(name, 'w').write(str(number))
os.rename('old', 'new')";
    let scenario =
        python(&bench, program, "").replace("10 min", "1s, template_directory: template");
    bench.run(&scenario, "run", "").expect(0);
    let read = |name: &str| fs::read_to_string(bench.path("run/hosts/host").join(name)).unwrap();
    let names =
        ["k\u{fffd}fe", "k\u{fffd}ff", "k\u{fffd}ef\u{fffd}bf\u{fffd}bdff", "new/deep/file"];
    assert_eq!(names.map(read), ["0", "1", "2", "ledger"]);
    bench.tidelock("replay run").expect(0);
}

#[test]
fn a_damaged_run_is_identical_to_nothing() {
    let bench = Bench::default();
    for (run, file) in [("a", "trace/blocks"), ("b", "hosts/host/echo.1000.stdout")] {
        bench.run(&alone("echo", "hello"), run, "").expect(0);
        bench.write(&format!("{run}/notes.txt"), "no damage");
        bench.tidelock(&format!("diff {run} {run}")).expect(0);
        bench.write(&format!("{run}/{file}"), "");
        bench.tidelock(&format!("diff {run} {run}")).expect(1).says(file);
        bench.tidelock(&format!("replay {run}")).expect(1).says(file);
    }
}

#[test]
fn different_deaths_have_different_signatures_in_the_programs_own_code() {
    let bench = Bench::with_program("deaths");
    let signature = |way: &str| {
        bench.run(&alone("./deaths", way), way, "").expect(1);
        signatures(&bench, way).remove(0)
    };
    let all = ["first", "second", "store", "load", "call", "library"].map(signature);
    assert!(all.iter().all(|it| it.contains(" in main (deaths), ")), "{all:#?}");
    assert!(all[1].contains("Assertion `strcmp(way, \"second\") != N' failed"), "{all:#?}");
    assert_eq!(BTreeSet::from_iter(&all).len(), all.len(), "{all:#?}");
}

#[test]
fn a_sweep_lists_every_failure_of_each_seed() {
    let bench = Bench::default();
    let checks =
        "checks: [{ must_not_print: harmless, name: calm }, { must_not_print: lost, name: kept }]";
    bench.write("s.yaml", alone("sh", "-c 'echo harmless; sleep 1; echo lost'") + checks);
    let swept = bench.tidelock("sweep s.yaml --seeds 1..2 --store store").expect(1);
    swept.says("failed: check `calm`\n  2 seeds").says("failed: check `kept`\n  2 seeds");
    let results = by_seed(&bench.tidelock("results store --json"));
    assert_eq!(results[&2]["failures"], json!(["check `calm`", "check `kept`"]));
    bench.tidelock("results store").says("check `calm`; check `kept`");
    bench.tidelock("report store --out -").expect(0).says("check `calm`").says("check `kept`");
}

#[test]
fn a_sweep_in_which_no_assertion_is_ever_written_fails() {
    let bench = Bench::default();
    let scenario = python(&bench, "pass", "{ assertions: antithesis }");
    bench
        .run(&scenario, "run", "")
        .expect(1)
        .says("undecided: this seed can't be fully judged unless the SDK writes something");
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --store store").expect(1).says("no seed met");
    bench
        .tidelock("hunt scenario.yaml --runs 3 --store hunted")
        .expect(1)
        .says("failed: no run met");
}

#[test]
fn a_log_that_no_run_opens_leaves_its_check_undecided() {
    let bench = Bench::default();
    let with = |log| {
        let script = "-c 'test $(od -An -N1 -tu1 /dev/urandom) -lt 128 || echo fine > db.log'";
        let logs = format!("host_option_defaults: {{ logs: [{log}] }}\n");
        alone("sh", script) + &logs + "checks: [{ must_not_print: PANIC }]"
    };
    bench.run(&with("bd.log"), "run", "").expect(1).says("undecided").says("bd.log");
    bench.tidelock("sweep scenario.yaml --seeds 1..3 --store swept").expect(1).says("bd.log");
    bench.tidelock("hunt scenario.yaml --runs 3 --store hunted").expect(1).says("bd.log");
    bench.write("right.yaml", with("db.log"));
    bench.tidelock("sweep right.yaml --seeds 1..16 --store right").expect(0);
}

#[test]
fn scripts_are_told_that_an_undecided_run_has_failed() {
    let bench = Bench::default();
    let rest = "host_option_defaults: { logs: [db.log] }\nchecks: [{ must_not_print: PANIC }]";
    bench.write("scenario.yaml", alone("touch", "bd.log") + rest);
    let unopened = "a program writes to the log db.log";
    let run = bench.tidelock("run scenario.yaml --out run").expect(1);
    run.says(&format!("undecided: this seed can't be fully judged unless {unopened}"));
    let sweep = bench.tidelock("sweep scenario.yaml --seeds 1..1 --store store").expect(1);
    sweep.says(&format!("failed: no seed met the condition for a verdict, that {unopened}"));
    let line: Value = bench.tidelock("results store --json").expect(0).stdout.parse().unwrap();
    assert_eq!(line["outcome"], "failed");
    assert_eq!(line["failures"], json!(["not met: a program writes to the log db.log"]));
    assert_eq!(line["undecided"], true);
}

#[test]
fn half_an_assertion_is_forgiven_only_if_a_fault_cut_it_and_it_shows_nothing_false() {
    let judge = |condition: &str, then: &str, fault: &str| {
        let bench = Bench::default();
        let fields = r#""assert_type":"always","message":"m","hit":true,"must_hit":true"#;
        let half =
            format!(r#"{{"antithesis_assert":{{{fields},"condition":{condition},"details":"x"#);
        let script = format!(
            "test -e once || printf '{half}' > $ANTITHESIS_SDK_LOCAL_OUTPUT; : > once; sync; {then}"
        );
        bench.write("app", script);
        let rest = format!("checks: [{{ assertions: antithesis }}]\nfaults: [{fault}]");
        bench.run(&(alone("sh", "/scenario/app") + &rest), "run", "")
    };
    for fault in ["{ do: restart, at: 1s }", "{ do: crash, at: 1s, for: 1s }"] {
        judge("true", "sleep 5", fault).expect(0);
        judge("false", "sleep 5", fault).expect(1).says("can't be read");
        judge("true", "exit", fault).expect(1).says("can't be read");
    }
}

#[test]
fn a_worker_under_another_account_can_assert() {
    let program = r#"import json, os
def always(message, condition):
    fact = dict(assert_type="always", message=message, hit=True, must_hit=True, condition=condition)
    try: print(json.dumps({"antithesis_assert": fact}), file=open(os.environ["ANTITHESIS_SDK_LOCAL_OUTPUT"], "a"), flush=True)
    except OSError: pass
always("master", True); os.setuid(65534); always("worker", False)"#;
    let bench = Bench::default();
    let scenario = python(&bench, program, "{ assertions: antithesis }");
    bench.run(&(scenario + "\nhost_option_defaults: { user: root }"), "run", "").expect(1);
    assert_eq!(signatures(&bench, "run"), ["assertion `worker`"]);
}

#[test]
fn a_signature_has_a_descendants_reason_and_no_hosts_name() {
    let bench = Bench::default();
    bench.write(
        "app.py",
        "import os, sys\nsys.stderr.write('free(): invalid pointer\\n'); os.abort()",
    );
    bench.run(&alone("sh", "-c 'python3 /scenario/app.py; true'"), "child", "").expect(1);
    let title = tidelock_trace::Failure::title_of(&signatures(&bench, "child")[0]);
    assert!(title.ends_with("free(): invalid pointer"), "{title}");
    let scenario = "general: { stop_time: 5s }
hosts: { db: { count: 2, files: { a.py: { text: 1/0 } }, processes: [{ path: python3, args: a.py }] } }";
    bench.run(scenario, "own", "").expect(1);
    let signature = r#"db/python3: exited with 1: ZeroDivisionError: division by zero ("./a.py", in <module>: 1/0)"#;
    assert_eq!(signatures(&bench, "own"), [signature; 2]);
}

#[test]
fn a_log_that_another_entry_lists_and_opens_is_not_found_by_that() {
    let bench = Bench::default();
    let with = |log| {
        let host =
            |log| format!("{{ logs: [app.log], processes: [{{ path: touch, args: {log} }}] }}");
        let (db, web) = (host("app.log"), host(log));
        format!(
            "general: {{ stop_time: 1s }}\nhosts: {{ db: {db}, web: {web} }}\nchecks: [{{ must_not_print: PANIC }}]"
        )
    };
    bench.run(&with("app.log"), "right", "").expect(0);
    bench.run(&with("web.log"), "wrong", "").expect(1).says("app.log on web");
}

#[test]
fn each_host_of_a_group_must_open_its_log_or_the_manifest_says_undecided() {
    let bench = Bench::default();
    let with = |log| {
        format!(
            "general: {{ stop_time: 1s }}
hosts: {{ db: {{ count: 2, logs: ['{log}'], processes: [{{ path: sh, args: [-c, 'touch $(hostname).log'] }}] }} }}
checks: [{{ must_not_print: PANIC }}]"
        )
    };
    bench.run(&with("*.log"), "right", "").expect(0);
    bench.run(&with("db0.log"), "wrong", "").expect(1).says("db0.log on each host of db");
    let manifest = std::fs::read_to_string(bench.path("wrong/manifest.json")).unwrap();
    assert!(manifest.contains(r#""outcome": "undecided""#), "{manifest}");
    bench.tidelock("sweep scenario.yaml --seeds 1..2 --store swept").expect(1).says("2 undecided");
}
