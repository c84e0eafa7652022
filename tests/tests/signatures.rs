//! A signature stays when its program is edited and built again, and still tells different failures apart.

use std::collections::BTreeSet;
use std::process::Command;

use tidelock_tests::Bench;

/// Each way of dying is in a function of its own, which an optimiser inlines.
const PROGRAM: &str = r#"
#include <assert.h>
#include <stdio.h>
#include <string.h>
int *volatile nothing;
/* MORE */
static void apply(int count) { *nothing = count; }
static void compact(int count) { nothing[1] = count + 7; puts("compacted"); }
static void elect(int count) { assert(count > 9); }
int main(int count, char **words) {
    /* SOONER */
    if (!strcmp(words[1], "apply")) apply(count);
    if (!strcmp(words[1], "compact")) compact(count);
    if (!strcmp(words[1], "elect")) elect(count);
    return 0;
}
"#;

fn signatures(bench: &Bench, process: &str, checks: &str) -> Vec<String> {
    let scenario = format!(
        "general: {{ stop_time: 9s }}\nhosts: {{ h: {{ processes: [{process}] }} }}\nchecks: [{checks}]"
    );
    std::fs::remove_dir_all(bench.path("run")).ok();
    bench.run(&scenario, "run", "").expect(1);
    let manifest = tidelock_trace::Manifest::read(&bench.path("run")).unwrap();
    manifest.verdict.signatures()
}

fn crashes(bench: &Bench, source: &str, flags: &str) -> [String; 3] {
    bench.write("db.c", source);
    let mut compile = Command::new("gcc");
    compile.args(flags.split(' ')).args(["-o", "db", "db.c"]).current_dir(bench.path(""));
    assert!(compile.status().unwrap().success());
    ["apply", "compact", "elect"]
        .map(|way| signatures(bench, &format!("{{ path: ./db, args: {way} }}"), "").remove(0))
}

fn edited() -> String {
    PROGRAM
        .replace("/* MORE */", "\n\nint more(int n) { return printf(\"%d\", n * n); }\n")
        .replace("/* SOONER */", "more(count);\nmore(count + 1);")
}

#[test]
fn a_crash_keeps_its_signature_through_edits_and_inlining() {
    let bench = Bench::default();
    let first = crashes(&bench, PROGRAM, "-O0");
    assert_eq!(first[0], "h/db: killed by SIGSEGV in apply (db), writing");
    assert!(first[2].ends_with("Assertion `count > N' failed. (db.c, in elect)"), "{first:#?}");
    assert_eq!(crashes(&bench, &edited(), "-O0 -no-pie"), first);
    assert_eq!(crashes(&bench, &edited(), "-O2 -g -fno-plt"), first);
}

#[test]
fn a_stripped_programs_crash_keeps_its_signature_while_its_function_stays() {
    let bench = Bench::default();
    let first = crashes(&bench, PROGRAM, "-O0 -s");
    assert_eq!(BTreeSet::from_iter(&first).len(), 3, "{first:#?}");
    assert_eq!(crashes(&bench, &edited(), "-O0 -s"), first);
}

#[test]
fn a_script_keeps_its_signatures_when_its_lines_move() {
    let bench = Bench::default();
    let of = |start: &str| {
        let script = "import sys\ndef step(way):\n  assert way != 'a'\n  assert way != 'b'\nstep(sys.argv[1])";
        bench.write("app.py", format!("{start}{script}"));
        ["a", "b"].map(|way| {
            signatures(&bench, &format!("{{ path: python3, args: -S /scenario/app.py {way} }}"), "")
        })
    };
    let first = of("");
    assert_ne!(first[0], first[1]);
    assert_eq!(of("# A comment.\n\n"), first);
}

#[test]
fn a_historys_signatures_name_its_anomalies_and_the_first_hides_no_other() {
    let bench = Bench::default();
    let of = |operations: &str| {
        let script = r#"for step in "$@"; do for type in invoke ok; do
            echo "history: {\"process\": 0, \"type\": \"$type\", \"f\": \"${step%=*}\", \"value\": ${step#*=}}"
        done; done"#;
        bench.write("client.sh", script);
        let client = format!("{{ path: sh, args: /scenario/client.sh {operations} }}");
        signatures(&bench, &client, "{ history: linearizable, name: kept }")
    };
    assert_eq!(of("write=1 write=2 read=1 read=1"), ["check `kept`: stale read"]);
    assert_eq!(
        of("write=1 read=null write=2 read=1 read=3"),
        ["missing value", "stale read", "read of an unwritten value"]
            .map(|name| format!("check `kept`: {name}"))
    );
}
