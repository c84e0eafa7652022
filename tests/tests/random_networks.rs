//! A short round of the network's fuzzers. `cargo xtask fuzz every_byte link_audit` is the long one.
//! `SEEDS=41..42` chooses other seeds.

use rayon::prelude::*;
use tidelock_tests::binary;
use tidelock_tests::networks::{EVERY_BYTE, Fuzzer, LINK_AUDIT};

const SHARES: u64 = 3;

/// Returns how much a seed checked, on average.
fn fuzz(fuzzer: &Fuzzer) -> u64 {
    let seeds = std::env::var("SEEDS").unwrap_or("1..30".into());
    let (first, last) = seeds.split_once("..").expect("SEEDS is FIRST..LAST");
    let [first, last] = [first, last].map(|seed| seed.parse::<u64>().unwrap());
    let tidelock = binary("tidelock");
    let share = |index| fuzzer.run(&tidelock, (first + index..=last).step_by(SHARES as usize));
    let findings: Vec<_> = (0..SHARES).into_par_iter().map(share).collect();
    assert!(findings.iter().all(Result::is_ok), "{findings:#?}");
    let checked = findings.iter().flatten().sum::<u64>();
    println!("{} checked {checked}", fuzzer.name);
    checked / (last + 1 - first)
}

#[test]
fn every_byte_of_tcp_and_udp_is_right_under_any_overlap_of_faults() {
    assert!(fuzz(&EVERY_BYTE) > 100_000);
}

#[test]
fn links_keep_their_promises_by_the_guests_own_clocks() {
    assert!(fuzz(&LINK_AUDIT) > 1000);
}
