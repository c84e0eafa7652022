//! A short round of [`tidelock_tests::ourselves`]. For other seeds, or more of them:
//! `SEEDS=1..20000 cargo test --test ourselves -- --quiet`.

use std::env;

use libtest_mimic::{Arguments, Failed, Trial};
use tidelock_tests::binary;
use tidelock_tests::ourselves::Fuzzer;

/// Each test compiles the guests for itself, since it may have a process of its own.
const SEEDS_PER_TEST: u64 = 20;

fn main() {
    let seeds = env::var("SEEDS").unwrap_or("1..360".into());
    let (first, last) = seeds.split_once("..").unwrap_or((&seeds, &seeds));
    let [first, last] = [first, last].map(|seed| seed.parse::<u64>().expect("a seed"));
    let trials = (first..=last).step_by(SEEDS_PER_TEST as usize).map(|from| {
        let to = last.min(from.saturating_add(SEEDS_PER_TEST - 1));
        Trial::test(format!("seeds_{from}_to_{to}"), move || try_seeds(from, to))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn try_seeds(from: u64, to: u64) -> Result<(), Failed> {
    let fuzzer = Fuzzer::new(&binary("tidelock"));
    let problems = Vec::from_iter((from..=to).filter_map(|seed| fuzzer.try_seed(seed).err()));
    if problems.is_empty() { Ok(()) } else { Err(problems.join("\n").into()) }
}
