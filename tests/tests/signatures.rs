//! A signature stays when its program is edited and built again, and still tells different failures apart.

use std::collections::BTreeSet;
use std::process::Command;

use tidelock_tests::{Bench, execute};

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

/// Builds the `source` as `db` by this `command`, in a `folder`. Returns how its ways `a` and `b` fail.
fn two_ways(bench: &Bench, folder: &str, command: &str, source: &str) -> [String; 2] {
    let (mut words, folder) = (command.split(' '), bench.path(folder));
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join(words.clone().next_back().unwrap()), source).unwrap();
    let mut compiler = Command::new(words.next().unwrap());
    execute(compiler.args(words).env("CGO_ENABLED", "0").current_dir(&folder)).expect(0);
    std::fs::rename(folder.join("db"), bench.path("db")).unwrap();
    ["a", "b"].map(|way| signatures(bench, &format!("{{ path: ./db, args: {way} }}"), "").remove(0))
}

#[test]
fn a_crash_in_a_standard_library_is_named_by_its_caller() {
    let bench = Bench::default();
    let rust = r#"fn apply() { std::process::abort() }
        fn elect() { std::process::abort() }
        fn main() { if std::env::args().any(|word| word == "a") { apply() } else { elect() } }"#;
    assert_eq!(
        two_ways(&bench, "rust", "rustc db.rs", rust),
        ["apply", "elect"]
            .map(|name| format!("h/db: killed by SIGABRT in db::{name} (db), calling abort"))
    );
    let cpp = "#include <vector>
        std::vector<int> *volatile nothing;
        int apply() { return nothing->size(); }
        int elect() { return nothing->size(); }
        int main(int, char **words) { return *words[1] == 'a' ? apply() : elect(); }";
    assert_eq!(
        two_ways(&bench, "cpp", "c++ -o db db.cpp", cpp),
        ["apply", "elect"].map(|name| format!("h/db: killed by SIGSEGV in {name}() (db), reading"))
    );
}

#[test]
fn a_panic_of_go_is_named_by_the_programs_function_wherever_that_was_built() {
    let bench = Bench::default();
    let go = r#"package main
        import ("os"; "strings")
        var nothing *strings.Builder
        func apply() { nothing.WriteString("a") }
        func elect() { nothing.WriteString("b") }
        func main() { if os.Args[1] == "a" { apply() } else { elect() } }"#;
    let first = two_ways(&bench, "here", "go build db.go", go);
    assert!(first[0].contains("(db.go, in main.apply) [evidence "), "{first:#?}");
    assert!(first[1].contains("(db.go, in main.elect) [evidence "), "{first:#?}");
    assert_eq!(two_ways(&bench, "there", "go build -trimpath db.go", go), first);
}

#[test]
fn durations_addresses_and_uuids_have_one_form_each() {
    let bench = Bench::default();
    let of = |words: &str| {
        let process = format!("{{ path: sh, args: [-c, 'echo \"fatal: {words}\"; exit 1'] }}");
        signatures(&bench, &process, "")
    };
    let first = of("[fd00::c00:9]:80 lost 1b4e28ba-2fa1-11d2-883f-0016d3cca427 after 950ms");
    assert_eq!(
        of("[fd00::c00:a]:80 lost 1b4e28ba-fade-11d2-beef-0016d3cca427 after 1m3.5s"),
        first
    );
    assert_ne!(
        of("[fd00::c00:a]:80 kept 1b4e28ba-fade-11d2-beef-0016d3cca427 after 1m3.5s"),
        first
    );
}

#[test]
fn an_anomaly_of_transactions_hides_no_other_at_its_key() {
    let bench = Bench::default();
    let mut lines = String::new();
    for (outcome, asked, answered) in [
        ("fail", r#"["append",1,7]"#, ""),
        ("ok", r#"["append",1,8]"#, ""),
        ("ok", r#"["r",1,null]"#, r#"["r",1,[7,8,8]]"#),
        ("ok", r#"["r",1,null]"#, r#"["r",1,[7]]"#),
    ] {
        let answered = if answered.is_empty() { asked } else { answered };
        for (kind, steps) in [("invoke", asked), (outcome, answered)] {
            lines +=
                &format!("history: {{\"type\":\"{kind}\",\"f\":\"txn\",\"value\":[{steps}]}}\n");
        }
    }
    bench.write("lines", lines);
    bench.write(
        "client.sh",
        r#"while read -r line; do echo "$line"; sleep 0.01; done < /scenario/lines"#,
    );
    let client = "{ path: sh, args: /scenario/client.sh }";
    let found = signatures(&bench, client, "{ history: strict_serializable, name: kept }");
    let names = ["G1a", "duplicate element", "G-single-realtime"];
    assert_eq!(found, names.map(|name| format!("check `kept`: {name}")));
}
