//! Runs the commands of `docs/tutorial.md`, and looks for the output that it shows.

use std::process::Command;

use tidelock_tests::{Bench, binary, execute, root};

/// The contents of the fenced blocks in this language.
fn blocks<'a>(page: &'a str, language: &str) -> impl Iterator<Item = &'a str> {
    let blocks = page.split("```").skip(1).step_by(2);
    blocks.filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// Without the numbers, which move with the kernel, and without digests.
fn shape(line: &str) -> String {
    let words = line.split_whitespace().filter(|word| !word.ends_with('…'));
    words.map(|word| word.replace(|it: char| it.is_ascii_digit(), "")).collect::<Vec<_>>().join(" ")
}

#[test]
fn the_tutorial_leads_to_the_guilty_line() {
    let page = std::fs::read_to_string(root().join("docs/tutorial.md")).unwrap();
    let bench = Bench::default();
    assert!(binary("driftnet-relay").exists());
    let script: String = blocks(&page, "sh").collect();
    let mut bash = Command::new("bash");
    bash.args(["-euc", &format!("exec 2>&1\n{script}")]).current_dir(root());
    bash.env("TMPDIR", bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    let output = execute(&mut bash).expect(0).stdout;

    let mut printed = output.lines().map(shape);
    for shown in blocks(&page, "text").flat_map(str::lines) {
        let is_there = printed.any(|line| line.contains(&shape(shown)));
        assert!(is_there, "{shown:?} is missing, or out of order, in:\n{output}");
    }
}
