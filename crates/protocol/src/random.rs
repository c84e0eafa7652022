//! Random streams. Each is keyed by seed, owner and purpose, so that one more draw for one
//! purpose, or one host fewer in the scenario, shifts no other stream.

use rand_xoshiro::Xoshiro256PlusPlus;
use rand_xoshiro::rand_core::{RngCore, SeedableRng};
use xxhash_rust::xxh3::xxh3_128;
use zerocopy::IntoBytes;

#[derive(Clone, Debug)]
pub struct Random(Xoshiro256PlusPlus);

impl Random {
    /// `owner` is usually a host's name.
    pub fn new(seed: u64, owner: &str, purpose: &str) -> Self {
        // The seed is hashed as data. XXH3's own seed is only XORed into a short input, so a change
        // of seed could undo a change of name, and neighbouring seeds would swap their streams.
        let [owner, purpose] = [owner, purpose].map(|text| xxh3_128(text.as_bytes()));
        let state = [0, 1].map(|half| xxh3_128([seed.into(), owner, purpose, half].as_bytes()));
        Self(Xoshiro256PlusPlus::from_seed(zerocopy::transmute!(state)))
    }

    pub fn draw(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// A number in `0..bound`, or 0 if that range is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw()) * u128::from(bound)) >> 64) as u64
    }

    /// A number in `least..=most`, with each doubling of that range about as likely as the next.
    pub fn log_uniform(&mut self, least: u64, most: u64) -> u64 {
        let least = least.max(1);
        if least >= most {
            return most;
        }
        loop {
            let start = least << self.below(u64::from((most / least).ilog2()) + 1);
            if let Some(value) = start.checked_add(self.below(start)).filter(|&it| it <= most) {
                return value;
            }
        }
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }
}
