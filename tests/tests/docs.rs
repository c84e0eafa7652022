//! Follows the how-to pages as a reader would. In those pages:
//!
//! - an `sh` block is run. Each command must succeed, or end with the comment `# exits with N`.
//!   After `# exits with N if …`, it may do either;
//! - a `yaml`, `bash` or `python` block that begins with the comment `# NAME` is saved as that file;
//! - the lines of a `text` block must be printed, in that order.
//!
//! `xtask/src/book/tests.rs` checks the links and scenarios of all pages.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use tidelock_tests::markdown::{blocks, pages};
use tidelock_tests::{Bench, alone, binary, edited, execute, root};

fn page(path: &str) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

fn script(page: &str) -> String {
    let command = |line: &str| match line.split_once("# exits with ") {
        Some((command, status)) => match status.split_once(" if ") {
            Some((status, _)) => format!("{command} || [ $? = {status} ]\n"),
            None => format!("{command} && exit 1 || [ $? = {status} ]\n"),
        },
        None => format!("{line}\n"),
    };
    let step = |(language, block): (&str, &str)| match language {
        "sh" => Some(block.lines().map(command).collect::<String>()),
        "yaml" | "bash" | "python" => {
            let name = block.lines().next()?.strip_prefix("# ")?;
            Some(format!("cat > {name} <<'END_OF_FILE'\n{block}END_OF_FILE\n"))
        }
        _ => None,
    };
    blocks(page).filter_map(step).collect()
}

/// Numbers, their units and hashes such as `#5e80` may differ, because they move with the kernel
/// and the machine, but a count of 0 may not. A word that ends with `…` stands for anything.
fn shows(printed: &str, shown: &str) -> bool {
    let has_zero = shown.split_whitespace().any(|word| word == "0");
    let is_digit = |character: char| character.is_ascii_digit();
    let shape = |line: &str| {
        let words = line.split_whitespace().filter(|word| !word.ends_with('…'));
        let words = words.map(|word| match word {
            "0" if has_zero => word.into(),
            _ if word.starts_with(is_digit) || word.starts_with('#') => "N".into(),
            _ => word.replace(is_digit, ""),
        });
        words.collect::<Vec<String>>().join(" ")
    };
    shape(printed).contains(&shape(shown))
}

/// The reader starts in `folder`, with `tidelock` on their `PATH`. Returns all that was printed.
fn follow(page: &str, bench: &Bench, folder: &Path) -> String {
    let programs = binary("tidelock").with_file_name("");
    let script = format!("exec 2>&1\nPATH='{}':$PATH\n{}", programs.display(), script(page));
    assert!(script.contains("tidelock "), "the page has no commands");
    let mut bash = Command::new("bash");
    bash.args(["-euc", &script]).current_dir(folder);
    bash.env("TMPDIR", bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
    let output = execute(&mut bash).expect(0).stdout;

    let mut printed = output.lines();
    let shown = blocks(page).filter(|(language, _)| *language == "text");
    for shown in shown.flat_map(|(_, block)| block.lines()) {
        let is_there = printed.any(|line| shows(line, shown));
        assert!(is_there, "{shown:?} is missing, or out of order, in:\n{output}");
    }
    output
}

fn follow_in_an_empty_folder(page: &str) -> String {
    let bench = Bench::default();
    bench.write("reader/.keep", "");
    follow(page, &bench, &bench.path("reader"))
}

#[test]
fn output_may_differ_only_in_its_numbers() {
    assert!(shows("client2 ran in 1.2s, with 0 drops", "client0 ran in 310.5ms, with 4 drops"));
    assert!(!shows("now: 3 of 30 runs failed", "now: 0 of 30 runs failed"));
    assert!(!shows("9 seeds: 1 failed, 8 passed", "9 seeds: 9 passed"));
}

fn section(path: &str, heading: &str) -> String {
    page(path).split("\n## ").find(|section| section.starts_with(heading)).unwrap().into()
}

#[test]
fn the_readmes_scenario_runs() {
    follow_in_an_empty_folder(&section("README.md", "Your own programs"));
}

#[test]
fn a_first_run_goes_as_it_is_shown() {
    follow_in_an_empty_folder(&page("docs/first-run.md"));
}

#[test]
fn measures_and_comparisons_go_as_they_are_shown() {
    follow_in_an_empty_folder(&section("docs/population.md", "Measures"));
}

#[test]
fn nightly_hunts_go_as_they_are_shown() {
    follow_in_an_empty_folder(&section("docs/ci.md", "Known failures"));
}

#[test]
fn your_own_system_loses_a_write_until_it_is_fixed() {
    let status =
        [("# exits with 1 if any run fails", "&& status=0 || status=$?; echo exit $status")];
    let output = follow_in_an_empty_folder(&edited(&page("docs/own-system.md"), &status));
    // That no run fails now shows a fix only if some did before.
    assert!(!output.contains("before: 0 of"), "{output}");
    // A run may meet the second problem that the page tells of, and only then is the status 1.
    let totals = output.lines().rfind(|line| line.starts_with("30 runs ")).expect(&output);
    let has_others = output.contains("\nbut runs failed in other ways");
    let status = u8::from(has_others || !totals.ends_with(", 0 found"));
    assert!(output.ends_with(&format!("exit {status}\n")), "{output}");
}

#[test]
fn the_tutorial_leads_to_the_guilty_line() {
    // The page copies Driftnet's programs, so they must be built.
    binary("driftnet-relay");
    follow(&page("docs/tutorial.md"), &Bench::default(), root());
}

#[test]
fn the_recipe_for_ci_keeps_a_failure_that_replays() {
    let bench = Bench::default();
    bench.write("simulation/scenario.yaml", alone("false", ""));
    let page = section("docs/ci.md", "In any other CI");
    // These two commands find the failure.
    let page = page.replace("hunt.store --runs 200", "hunt.store --runs 200 # exits with 1");
    let page = page.replace("--store sweep.store", "--store sweep.store # exits with 1");
    follow(&page.replace("1..200", "1..4"), &bench, &bench.path(""));
}

#[test]
fn a_sweep_on_one_machine_can_be_read_resumed_and_replayed() {
    follow_in_an_empty_folder(&section("docs/sweeps.md", "On one machine"));
}

#[test]
fn a_script_and_pytest_drive_a_cluster() {
    let bench = Bench::default();
    bench.install_wheel();
    bench.write("reader/.keep", "");
    let page = format!("```sh\n. ../venv/bin/activate\n```\n{}", page("docs/driving.md"));
    let output = follow(&page, &bench, &bench.path("reader"));
    assert!(output.contains("db0 has ''\ndb1 has 'green'\n"), "{output}");
}

#[test]
fn a_run_reads_as_it_is_shown() {
    follow_in_an_empty_folder(&page("docs/trace.md"));
}

#[test]
fn one_host_replays_alone_and_under_gdb() {
    follow_in_an_empty_folder(&page("docs/debugging.md"));
}

#[test]
fn a_run_that_began_at_a_snapshot_replays_from_nothing() {
    follow_in_an_empty_folder(&section("docs/performance.md", "Snapshots"));
}

#[test]
fn a_packed_run_replays_unpacked() {
    follow_in_an_empty_folder(&section("docs/performance.md", "Packing"));
}

/// Most pages' commands need files or servers that only the reader has. Their words must exist.
#[test]
fn every_command_on_every_page_has_the_options_that_it_is_given() {
    let (bench, mut helps, mut unknown) = (Bench::default(), BTreeMap::new(), Vec::new());
    for (path, text) in pages().filter(|(path, _)| !path.starts_with("journal")) {
        let code = text.replace("```", "`");
        let lines = code.split('`').skip(1).step_by(2).flat_map(str::lines);
        for line in lines.flat_map(|line| line.split(['&', '|', '(', ';'])) {
            let Some(line) = line.trim_start_matches(['$', ' ']).strip_prefix("tidelock ") else {
                continue;
            };
            let words = line.split_whitespace().take_while(|word| !["--", "#"].contains(word));
            let words: Vec<&str> = words.collect();
            let depth = if ["trace", "fleet", "known"].contains(&words[0]) { 2 } else { 1 };
            let is_name = |word: &&&str| word.bytes().all(|it| it.is_ascii_lowercase());
            let command = Vec::from_iter(words.iter().take(depth).take_while(is_name).copied());
            let help = helps
                .entry(command.join(" "))
                .or_insert_with_key(|command| bench.tidelock(&format!("{command} --help")).stdout);
            let is_known = |option: &&str| help.split_whitespace().any(|it| it == *option);
            if help.is_empty() || !words.iter().filter(|it| it.starts_with("--")).all(is_known) {
                unknown.push(format!("{}: tidelock {line}", path.display()));
            }
        }
    }
    assert!(helps.len() > 15, "only {} commands were found", helps.len());
    assert_eq!(unknown, [""; 0]);
}
