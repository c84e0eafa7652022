//! Of two different bugs of one kind, to list or to allow the first lets only that one pass, even after its lines
//! have moved. The programs are in `tests/programs/pairs`.

use std::fs;
use std::process::Command;

use rayon::prelude::*;
use tidelock_tests::{Bench, execute, root};

/// `build` is a command in the folder of the `source`, and `start` is followed by the kind, and by `a` or `b`.
fn check(source: &str, build: &str, start: &str, kinds: &str) {
    let text = fs::read_to_string(root().join("tests/programs/pairs").join(source)).unwrap();
    let (first_line, rest) = text.split_once('\n').unwrap();
    let [old, new] =
        [text.clone(), format!("{first_line}{}{rest}", "\n".repeat(100))].map(|text| {
            let bench = Bench::default();
            bench.write(source, text);
            let mut shell = Command::new("sh");
            execute(shell.args(["-c", build]).current_dir(bench.path(""))).expect(0);
            bench
        });
    let kinds = Vec::from_iter(kinds.split(' '));
    let problems =
        kinds.par_iter().flat_map(|kind| try_pair(&copy_of(&old), &copy_of(&new), start, kind));
    let problems: Vec<String> = problems.collect();
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

/// A sweep's guests may list its folder, so no other command may write there meanwhile.
fn copy_of(build: &Bench) -> Bench {
    let copy = Bench::default();
    execute(Command::new("cp").arg("-a").arg(build.path(".")).arg(copy.path(""))).expect(0);
    copy
}

/// Lists and allows the bug `a` of the `old` build. Returns what is wrong with the verdicts on the `new` one.
fn try_pair(old: &Bench, new: &Bench, start: &str, kind: &str) -> Vec<String> {
    let (path, arguments) = start.split_once(' ').unwrap_or((start, ""));
    let write = |bench: &Bench, name: &str, way: &str, allow: &str| {
        let process = format!("{{ path: {path}, args: '{arguments} {kind} {way}' }}");
        let host = format!("{{ allow: [{allow}], processes: [{process}] }}");
        let scenario = format!("general: {{ stop_time: 60s }}\nhosts: {{ db: {host} }}");
        bench.write(&format!("{name}.yaml"), scenario);
    };
    let sweep = |name: &str| format!("sweep {name}.yaml --jobs 1 --store {name}.st");
    write(old, kind, "a", "");
    old.tidelock(&format!("{} --seeds 1", sweep(kind))).expect(1);
    let known = old.path(format!("{kind}.known")).display().to_string();
    old.tidelock(&format!("known add {known} {kind}.st")).expect(0);
    old.tidelock(&format!("fetch {kind}.st --seed 1 --out {kind}.run")).expect(0);
    let manifest = tidelock_trace::Manifest::read(&old.path(format!("{kind}.run"))).unwrap();
    let entries = manifest.verdict.failures.into_iter().flat_map(|failure| failure.allow);
    let entries = Vec::from_iter(entries).join(", ");

    let mut problems = Vec::new();
    for (way, expected) in [("a", 0), ("b", 1)] {
        let [listed, allowed] = ["listed", "allowed"].map(|how| format!("{kind}-{way}-{how}"));
        write(new, &listed, way, "");
        write(new, &allowed, way, &entries);
        for command in [
            format!("{} --seeds 2 --known {known}", sweep(&listed)),
            format!("run {allowed}.yaml --seed 2 --out {allowed}.run"),
        ] {
            let ended = new.tidelock(&command);
            if ended.code != Some(expected) {
                problems
                    .push(format!("{command}, with {entries}:\n{}{}", ended.stdout, ended.stderr));
            }
        }
    }
    problems
}

#[test]
fn crashes_of_c() {
    check(
        "pairs.c",
        "cc -w -pthread -rdynamic -o db pairs.c",
        "./db",
        "assert store abort free handler",
    );
}

#[test]
fn last_words_of_c() {
    let kinds = "aborting unmarked afterwards longer silent syslog slowly";
    check("pairs.c", "cc -w -pthread -o db pairs.c", "./db", kinds);
}

#[test]
fn reports_of_the_address_sanitizer() {
    let build = "cc -w -g -fsanitize=address -o db pairs.c";
    check("pairs.c", build, "./db", "store free copy leak freer");
}

#[test]
fn reports_of_the_thread_sanitizer() {
    check("pairs.c", "cc -w -g -fsanitize=thread -o db pairs.c", "./db", "race second-race");
}

#[test]
fn crashes_of_cpp() {
    check("pairs.cpp", "c++ -w -o db pairs.cpp", "./db", "throw range delete");
}

#[test]
fn panics_of_rust() {
    check(
        "pairs.rs",
        "rustc --edition 2024 -o db pairs.rs",
        "./db",
        "equal lines flush unwrap helper",
    );
}

#[test]
fn panics_of_go() {
    let kinds = "nil helper closure again logged json stackless handler fatal deadlock";
    check("pairs.go", "CGO_ENABLED=0 go build -o db pairs.go", "./db", kinds);
}

#[test]
fn races_of_go() {
    check("pairs.go", "go build -race -o db pairs.go", "./db", "race");
}

#[test]
fn exceptions_of_java() {
    let start = "java -XX:TieredStopAtLevel=1 -cp /scenario Pairs";
    check("Pairs.java", "javac Pairs.java", start, "uncaught future logged margin exit");
}

#[test]
fn exceptions_of_python() {
    let kinds =
        "thread crowd uncaught library chain group logged json margin long later file file-exit";
    check("pairs.py", "true", "/usr/bin/python3 -S /scenario/pairs.py", kinds);
}

#[test]
fn later_lines_of_a_message_count() {
    let kinds =
        "lines lines-flush lines-own-flush lines-thread lines-logged lines-chain-flush lines-group";
    check("pairs.py", "true", "/usr/bin/python3 -S /scenario/pairs.py", kinds);
}

#[test]
fn a_routine_line_before_an_exception_does_not_count() {
    check("pairs.py", "true", "/usr/bin/python3 -S /scenario/pairs.py", "routine routine-logged");
}

#[test]
fn errors_of_node() {
    check("pairs.js", "true", "node /scenario/pairs.js", "equal deep type plain cause json margin");
}

#[test]
fn crashes_of_erlang() {
    check("pairs.erl", "true", "escript /scenario/pairs.erl", "process main");
}
