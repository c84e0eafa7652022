//! The relays that a client knows. They have consecutive addresses, in order of popularity.

use std::net::{Ipv4Addr, SocketAddrV4};

use rand::Rng;
use rand_distr::Zipf;

const ZIPF_EXPONENT: f64 = 0.8;

pub struct Directory {
    first: SocketAddrV4,
    ranks: Zipf<f64>,
}

impl Directory {
    /// Gives nothing if there are too few relays for a circuit.
    pub fn new(first: SocketAddrV4, count: u16) -> Option<Self> {
        let ranks = Zipf::new(count.into(), ZIPF_EXPONENT).ok()?;
        (count >= 3).then_some(Self { first, ranks })
    }

    pub fn choose(&self, random: &mut impl Rng, except: &[SocketAddrV4]) -> SocketAddrV4 {
        loop {
            let relay = self.relay(random.sample(self.ranks) as u32 - 1);
            if !except.contains(&relay) {
                return relay;
            }
        }
    }

    /// Each /24 holds 254 relays, because no machine's address ends in 0 or 255.
    fn relay(&self, index: u32) -> SocketAddrV4 {
        let first = self.first.ip().to_bits();
        let place = (first & 255).saturating_sub(1) + index;
        let address = ((first >> 8) + place / 254) << 8 | (place % 254 + 1);
        SocketAddrV4::new(Ipv4Addr::from_bits(address), self.first.port())
    }
}
