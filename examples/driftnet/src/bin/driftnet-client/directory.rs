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
            let index = random.sample(self.ranks) as u32 - 1;
            let address = Ipv4Addr::from_bits(self.first.ip().to_bits().wrapping_add(index));
            let relay = SocketAddrV4::new(address, self.first.port());
            if !except.contains(&relay) {
                return relay;
            }
        }
    }
}
