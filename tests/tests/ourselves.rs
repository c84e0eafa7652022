//! A short round of [`tidelock_tests::ourselves`]. For other seeds, or more of them:
//! `SEEDS=1..20000 cargo test --test ourselves -- --quiet`. `TIDELOCK` names another build to try.

use std::env;
use std::sync::Arc;

use libtest_mimic::{Arguments, Trial};
use tidelock_tests::binary;
use tidelock_tests::ourselves::Fuzzer;

fn main() {
    let seeds = env::var("SEEDS").unwrap_or("1..300".into());
    let (first, last) = seeds.split_once("..").unwrap_or((&seeds, &seeds));
    let [first, last] = [first, last].map(|seed| seed.parse::<u64>().expect("a seed"));
    // `TIDELOCK` names another build, such as one with a fix taken out, to see that this test can
    // fail. Off so that it judges this checkout. journal/ourselves.md has such counts.
    let tidelock = env::var_os("TIDELOCK").map_or_else(|| binary("tidelock"), Into::into);
    let fuzzer = Arc::new(Fuzzer::new(&tidelock));
    let trials = (first..=last).map(|seed| {
        let fuzzer = fuzzer.clone();
        Trial::test(format!("seed_{seed}"), move || Ok(fuzzer.try_seed(seed)?))
    });
    let conclusion = libtest_mimic::run(&Arguments::from_args(), trials.collect());
    // `exit` would leave its folder behind.
    drop(fuzzer);
    conclusion.exit();
}
