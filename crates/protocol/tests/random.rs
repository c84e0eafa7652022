//! Random streams are independent across seeds, owners and purposes.

use std::collections::BTreeSet;

use tidelock_protocol::random::Random;

const SEEDS: u64 = 256;

/// Names of every length up to 20, that differ in their last byte as those of a group do.
fn names() -> Vec<String> {
    let group = |length| (0..8).map(move |index| format!("{}{index}", "d".repeat(length)));
    (0..20).flat_map(group).chain([String::new()]).collect()
}

#[test]
fn no_two_keys_share_a_stream() {
    let mut first_draws = BTreeSet::new();
    for seed in 0..SEEDS {
        for name in names() {
            // A name and a purpose may not change places, or trade the bytes where they meet.
            for (owner, purpose) in [(&*name, "ab"), ("ab", &*name), (&format!("{name}a"), "b")] {
                let is_new = first_draws.insert(Random::new(seed, owner, purpose).draw());
                assert!(is_new, "seed {seed}, {owner:?}, {purpose:?}");
            }
        }
    }
}

/// Pearson's test on the top and bottom four bits of two streams whose keys are neighbours.
#[test]
fn neighbouring_keys_give_uncorrelated_draws() {
    type Neighbours = fn(u64, &str) -> [Random; 2];
    let neighbours: [Neighbours; 3] = [
        |seed, name| [2 * seed, 2 * seed + 1].map(|seed| Random::new(seed, name, "loss")),
        |seed, name| ["0", "1"].map(|index| Random::new(seed, &format!("{name}{index}"), "loss")),
        |seed, name| ["up", "uq"].map(|purpose| Random::new(seed, name, purpose)),
    ];
    let names = names();
    for (pair, shift) in neighbours.iter().flat_map(|pair| [(pair, 0), (pair, 60)]) {
        let mut counts = [0_u64; 256];
        for (seed, name) in (0..SEEDS).flat_map(|seed| names.iter().map(move |name| (seed, name))) {
            let [left, right] = pair(seed, name).map(|mut stream| stream.draw() >> shift & 15);
            counts[(left * 16 + right) as usize] += 1;
        }
        let expected = counts.iter().sum::<u64>() / 256;
        let squares = counts.iter().map(|count| count.abs_diff(expected).pow(2));
        let chi_squared = squares.sum::<u64>() / expected;
        // With 255 degrees of freedom, these bounds are five standard deviations from the mean.
        assert!((142..368).contains(&chi_squared), "{chi_squared}");
    }
}
