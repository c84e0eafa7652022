//! Runs every fuzzer far longer than the tests do, with new seeds, in a build that checks for
//! overflow. A target is cut into shares, which run side by side.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use rayon::prelude::*;
use tidelock_tests::forgery::Originals;
use tidelock_tests::networks::{self, EVERY_BYTE, LINK_AUDIT};
use tidelock_tests::ourselves::Fuzzer;
use tidelock_tests::{Bench, Ended, cargo, execute_within, fuzzers, root};

use crate::setup::run_cargo;

const PACKAGES: &str = "-p tidelock -p tidelock-consistency -p tidelock-inputs -p tidelock-kernel -p tidelock-net \
                        -p tidelock-patch -p tidelock-protocol -p tidelock-scenario -p tidelock-trace \
                        -p tidelock-translate -p tidelock-compose";
const PROPERTIES: [&str; 31] = [
    "supervisor::lines::tests::any_cutting_of_the_writes_gives_the_same_reports",
    "supervisor::lines::sieve::it_finds_what_a_search_for_each_needle_finds",
    "fuzz::programs::a_damaged_program_is_refused_or_loaded",
    "damage::a_forged_run_causes_no_panic",
    "formats::events::tests::any_column_gives_events_or_is_malformed",
    "tampering::no_damaged_packet_breaks_a_stack_in_use",
    "hostile::no_segment_breaks_a_connection_in_use",
    "hostile::no_bytes_break_a_stack",
    "dns::a_damaged_query_gets_an_answer_or_silence",
    "nats::no_request_for_a_port_makes_a_nat_panic",
    "tunnels::no_packet_in_a_tunnel_breaks_a_router",
    "env_file::tests::no_text_causes_a_panic",
    "variables::tests::no_text_causes_a_panic",
    "placeholders::any_text_can_be_escaped",
    "robustness::any_text",
    "robustness::a_damaged_scenario_and_graph",
    "robustness::a_damaged_sample",
    "robustness::a_damaged_graph",
    "robustness::damaged_faults",
    "robustness::a_damaged_order",
    "bundles::damage_gives_an_error_and_never_another_answer",
    "bundles::a_forged_index_does_no_harm",
    "images::damaged_archives_do_no_harm",
    "images::hostile_paths_do_no_harm",
    "memory::elf::tests::a_damaged_file_is_refused_or_stays_in_bounds",
    "any_edit_of_a_damaged_file_lies_within_it",
    "damage_causes_no_panic",
    "translations_do_what_the_processor_does",
    "the_search_agrees_with_trying_every_order",
    "damaged_manifests_cause_no_panic_and_bind_nothing",
    "damage::no_working_directory_is_exported_outside_its_folder",
];
/// Random syscalls on the fake platform. Each of its seeds makes this many.
const KERNEL_CALLS: (&str, u64) =
    ("fuzz::calls::random_calls_leave_the_same_records_wherever_the_horizons_fall", 1000);
/// The default number of cases thus gives 20,000 seeds.
const CASES_A_PAIR_OF_RUNS: u64 = 50;
/// A forgery is given to several commands, each a process, so it counts as this many cases.
const CASES_PER_FORGERY: u64 = 100;
/// A series has dozens of requests, each with damaged copies.
const CASES_PER_NETLINK_SERIES: u64 = 200;
const SHARES: u64 = 8;
/// A share that takes longer has hung.
const PATIENCE: &str = "30m";

#[derive(clap::Args)]
pub struct Fuzz {
    /// For each target
    #[arg(long, default_value_t = 1_000_000)]
    cases: u64,
    /// Only the targets whose names hold one of these
    only: Vec<String>,
}

impl Fuzz {
    pub fn run(&self) -> Result<()> {
        run_cargo(checked_cargo("build"))?;
        run_cargo(checked_cargo("test --tests --no-run"))?;
        let guests = fuzzers::conformance_guests();
        let is_wanted =
            |name: &&str| self.only.is_empty() || self.only.iter().any(|it| name.contains(it));
        let targets = ["call_mutator", "random_calls", "random_programs", "ourselves", "readers"]
            .into_iter()
            .chain(["netlink", EVERY_BYTE.name, LINK_AUDIT.name, KERNEL_CALLS.0])
            .chain(PROPERTIES);
        let mut failures = 0;
        println!("| target | cases | failed shares | time |\n|---|---|---|---|");
        for target in targets.filter(is_wanted) {
            let started = Instant::now();
            let shares = if target == "call_mutator" { guests.len() as u64 } else { SHARES };
            let cases = self.cases.div_ceil(shares);
            let share = |index: u64| match target {
                "call_mutator" => in_guest(fuzzers::with_mutated_calls(
                    &guests[index as usize],
                    fastrand::u32(..),
                    cases,
                )),
                "random_calls" | "random_programs" => {
                    in_guest(fuzzers::random(target, fastrand::u32(..), cases))
                }
                "ourselves" => against_ourselves(cases.div_ceil(CASES_A_PAIR_OF_RUNS)),
                "netlink" => netlink(cases.div_ceil(CASES_PER_NETLINK_SERIES)),
                "every_byte" => on_networks(&EVERY_BYTE, cases),
                "link_audit" => on_networks(&LINK_AUDIT, cases),
                "readers" => readers(cases.div_ceil(CASES_PER_FORGERY)),
                _ if target == KERNEL_CALLS.0 => property(target, cases.div_ceil(KERNEL_CALLS.1))
                    .map(|seeds| seeds * KERNEL_CALLS.1),
                _ => property(target, cases),
            };
            let shares = (0..shares).into_par_iter().map(share);
            let done: Vec<_> = shares
                .map(|it| it.inspect_err(|error| eprintln!("{target}: {error}")).ok())
                .collect();
            let (cases, failed) =
                (done.iter().flatten().sum::<u64>(), done.iter().filter(|it| it.is_none()).count());
            println!("| {target} | {cases} | {failed} | {:.0?} |", started.elapsed());
            failures += failed;
        }
        ensure!(failures == 0, "{failures} shares failed");
        Ok(())
    }
}

/// The shim's profile inherits the checks, so the kernel has them too.
fn checked_cargo(command: &str) -> Command {
    let mut cargo =
        cargo(&format!("{command} --locked --release --target-dir target/fuzz {PACKAGES}"));
    cargo.env("CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS", "true");
    cargo.env("CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS", "true");
    cargo
}

fn execute_patiently(command: &Command) -> Ended {
    let mut limited = Command::new("timeout");
    limited.arg(PATIENCE).arg(command.get_program()).args(command.get_args());
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => limited.env(name, value),
            None => limited.env_remove(name),
        };
    }
    execute_within(Duration::MAX, limited.current_dir(command.get_current_dir().unwrap_or(root())))
}

/// Proptest draws its own seed, and keeps that of a failure in a file beside the test.
fn property(name: &str, cases: u64) -> Result<u64> {
    let mut test = checked_cargo("test --tests --quiet");
    test.args(["--", "--exact", name]).env("PROPTEST_CASES", cases.to_string());
    let Ended { code, stdout, stderr } = execute_patiently(&test);
    ensure!(code == Some(0) && stdout.contains("ok. 1 passed"), "{code:?}\n{stdout}{stderr}");
    Ok(cases)
}

fn against_ourselves(seeds: u64) -> Result<u64> {
    let fuzzer = Fuzzer::new(&checked_tidelock());
    (0..seeds).try_for_each(|_| fuzzer.try_seed(fastrand::u32(..).into())).map_err(Error::msg)?;
    Ok(seeds)
}

fn checked_tidelock() -> PathBuf {
    root().join("target/fuzz/release/tidelock")
}

/// Forged runs, bundles, stores and images.
fn readers(cases: u64) -> Result<u64> {
    let originals = Originals::new(checked_tidelock());
    let first = u64::from(fastrand::u32(..));
    let attack = |seed| match seed % 4 {
        0 => originals.attack_with_old_format(seed),
        _ => originals.attack(seed),
    };
    let problems: Vec<_> = (first..first + cases).filter_map(|seed| attack(seed).err()).collect();
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(cases)
}

fn netlink(series: u64) -> Result<u64> {
    let first = u64::from(fastrand::u32(..));
    simulate(fuzzers::damaged_netlink(first..=first + series - 1)).map(|_| series)
}

fn simulate(bench: Bench) -> Result<Bench> {
    let mut run = Command::new(checked_tidelock());
    run.args(["run", "scenario.yaml", "--out", "run"]).current_dir(bench.path(""));
    let Ended { code, stderr, .. } = execute_patiently(&run);
    ensure!(code == Some(0), "{code:?}, with the scenario in {}\n{stderr}", bench.keep().display());
    Ok(bench)
}

fn in_guest(bench: Bench) -> Result<u64> {
    let said = simulate(bench)?.output("run", "host", "stdout");
    said.split(' ').next().and_then(|count| count.parse().ok()).context(said)
}

/// A whole run of several hosts stands for many cases. Returns the number of runs.
fn on_networks(fuzzer: &networks::Fuzzer, cases: u64) -> Result<u64> {
    const CASES_PER_RUN: u64 = 200;
    let (first, runs) = (u64::from(fastrand::u32(..)), cases.div_ceil(CASES_PER_RUN));
    let found = fuzzer.run(&root().join("target/fuzz/release/tidelock"), first..first + runs);
    found.map(|_| runs).map_err(Error::msg)
}
