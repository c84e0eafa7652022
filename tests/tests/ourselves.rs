//! A short round of [`tidelock_tests::ourselves`] and [`tidelock_tests::spinners`]. For other seeds, or more of them:
//! `SEEDS=1..20000 cargo test --test ourselves -- --quiet`.

use std::env;

use libtest_mimic::{Arguments, Failed, Trial};
use tidelock_tests::ourselves::Fuzzer;
use tidelock_tests::{binary, spinners};

/// Each test compiles the guests for itself, since it may have a process of its own.
const SEEDS_PER_TEST: u64 = 20;
/// A seed of the spinners takes about as long as so many of the others.
const SEEDS_PER_SPINNER: usize = 5;

fn main() {
    let seeds = env::var("SEEDS").unwrap_or("1..360".into());
    let (first, last) = seeds.split_once("..").unwrap_or((&seeds, &seeds));
    let [first, last] = [first, last].map(|seed| seed.parse::<u64>().expect("a seed"));
    let mut trials = Vec::new();
    for from in (first..=last).step_by(SEEDS_PER_TEST as usize) {
        let to = last.min(from.saturating_add(SEEDS_PER_TEST - 1));
        trials.push(Trial::test(format!("seeds_{from}_to_{to}"), move || {
            let fuzzer = Fuzzer::new(&binary("tidelock"));
            report((from..=to).map(|seed| fuzzer.try_seed(seed)))
        }));
        trials.push(Trial::test(format!("spinners_{from}_to_{to}"), move || {
            report((from..=to).step_by(SEEDS_PER_SPINNER).map(spinners::try_seed))
        }));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}

fn report(outcomes: impl Iterator<Item = Result<(), String>>) -> Result<(), Failed> {
    let problems = Vec::from_iter(outcomes.filter_map(Result::err));
    if problems.is_empty() { Ok(()) } else { Err(problems.join("\n").into()) }
}
