//! Ends of threads and tasks that no call shows for sure.

use tidelock_tests::{Bench, root};

/// Returns each failure's signature. `process` has all keys of the host's only process.
fn signatures(bench: &Bench, process: &str, seed: u32) -> Vec<String> {
    let scenario = format!(
        "general: {{ stop_time: 2 min }}\nhosts: {{ db: {{ processes: [{{ {process} }}] }} }}"
    );
    std::fs::remove_dir_all(bench.path(".tidelock-run")).ok();
    let ended = bench.run(&scenario, ".tidelock-run", &format!("--seed {seed}"));
    let manifest = bench.json(".tidelock-run/manifest.json");
    let failures = manifest["failures"].as_array().into_iter().flatten();
    let found =
        Vec::from_iter(failures.map(|failure| failure["signature"].as_str().unwrap().to_owned()));
    ended.expect((!found.is_empty()).into());
    found
}

#[test]
fn the_end_of_a_thread_of_perl_or_ruby_is_undecided() {
    for (program, script, reason) in [
        ("perl", "use threads; async { 1 / $parts }->join", Some("Illegal division by zero")),
        ("perl", "use threads; async { eval { 1 / $parts } }->join", None),
        ("ruby", "Thread.new { 1 / 0 }; sleep 1", Some("(ZeroDivisionError)")),
        ("ruby", "Thread.new { 1 / 0 rescue 0 }; sleep 1", None),
    ] {
        let bench = Bench::default();
        bench.write("script", script);
        let found = signatures(&bench, &format!("path: {program}, args: /scenario/script"), 1);
        let is_right = match (&found[..], reason) {
            ([only], Some(reason)) => {
                only.contains(reason) && only.ends_with("could not be decided")
            }
            _ => found.is_empty() && reason.is_none(),
        };
        assert!(is_right, "{script}: {found:?}");
    }
}

/// A defect can write the same bytes in each of these, so a question is right, and a sure failure is not.
#[test]
fn a_harmless_exception_whose_thread_cannot_be_told_is_at_most_undecided() {
    let (bench, mut blamed) = (Bench::default(), Vec::new());
    std::fs::copy(root().join("tests/programs/failures/fail.py"), bench.path("fail.py")).unwrap();
    for mode in ["ticks-refused", "ticks-link", "lookalikes-refused", "threads-busy"] {
        for (option, relay) in [("", ""), ("-u", "2>&1 | cat")] {
            bench.write(
                "script",
                format!("/usr/bin/python3 {option} /scenario/fail.py {mode} {relay}"),
            );
            for seed in 1..=16 {
                let found =
                    signatures(&bench, "path: bash, args: /scenario/script", seed).into_iter();
                let sure = found.filter(|signature| !signature.ends_with("could not be decided"));
                blamed.extend(
                    sure.map(|signature| format!("{mode} {relay}, seed {seed}: {signature}")),
                );
            }
        }
    }
    assert!(blamed.is_empty(), "{}", blamed.join("\n"));
}

#[test]
fn a_failed_task_that_is_kept_is_heard_when_its_server_is_interrupted() {
    let process = "path: /usr/bin/python3, args: /scenario/script, shutdown_time: 55s, shutdown_signal: SIGINT";
    for (work, failures) in [("[][0]", 1), ("pass", 0)] {
        let bench = Bench::default();
        let script = format!(
            "import asyncio\nasync def work(): {work}\n\
             async def main(): task = asyncio.create_task(work()); await asyncio.sleep(999)\n\
             try: asyncio.run(main())\nexcept KeyboardInterrupt: pass"
        );
        bench.write("script", script);
        let found = signatures(&bench, process, 1);
        assert!(
            found.len() == failures
                && found.iter().all(|signature| signature.contains("IndexError")),
            "{found:?}"
        );
    }
}
